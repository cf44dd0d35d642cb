# Stops refuse only new calls

## Problem

A receiver's stop made its senders hold accepted messages. A held message could be the one that frees the receiver's space, so
forwarders, event handlers and relays deadlocked. Each fix added a reserve with a bound, and the deadlock returned at that bound.

## Choice

Every accepted message is delivered and saved. A stop refuses new calls, and the senders' queues bound what can follow it. In a cluster of
more than 16 shards each sender has a smaller queue, so that their sum stays the same. This replaced the wait graph, three reserves for
forwarders, the reserve for urgent calls and the reserve for a session's replies. Eleven causes of a refusal became five.

- A forwarded call inherits the space of the call that it passes on, so the stop must reach the first sender. The forwarder's shard
  reports it with the stopped flow as its origin. Without the origin, the stops of a ring sustained each other after the ring had drained.
- A result's size is unknown when its call is admitted. Reserving the largest size would allow few calls in flight, and waiting for space blocks the callee's other callers.
  A caller therefore has 1 GiB beyond its quota. From half of that its calls are refused before they run, and beyond it a large result becomes `Abandoned`.
- That margin alone let one account destroy another's results: its one-way calls, which nothing holds any more, filled a victim's session, and a third account's result became
  `Abandoned`. Each callee's account therefore has 64 MiB beyond the margin. That costs one read for each large result of a contract, which was not timed.
- An event handler's call beyond its session's reserve is refused, because a handler that waits never confirms its event.

## What remains

- A receiver with less than 2 GiB to spare still makes its senders hold messages, so the old cycles are possible there until space is freed.
- Refusals are saved too. A handler that repeats refused calls without confirming its event waits once they fill a further 8 MiB.
- The remaining calls of a dropped Rust `Session` still [wait](bugs/rust-dropped-calls-stall.md).
