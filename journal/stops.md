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
- An event handler's call beyond its session's reserve is refused, because a handler that waits never confirms its event.

## Results

A result's size is unknown when its call is admitted, and a callee can collect millions of rights to reply. Bounded storage therefore needs one of these:

| Option | Outcome |
|---|---|
| Reserve the largest size with each call | On paper: 4,096 calls in flight for a quota of 4 GiB, where a client has 2 million open offers. |
| Hold the result until the caller has space (0.3.0) | Deadlocks: an event's handler awaits the result before it confirms anything. The callee's turns waited from 1 GiB, and with them its other callers. |
| Replace it by `Abandoned` from 1 GiB beyond the quota | Built, and removed. It lost the results and references of calls that had run. One account could destroy another's results, which took a further margin and a table. |
| Fail the turn that produces it | On paper: a caller chooses the point at which an honest contract's task dies. |
| Save it at the receiver, and refuse the producer's new work | On paper: replies to its own earlier calls still start turns, so it is no bound unless all of the producer's calls are refused. |
| Hold it, but let the flow continue at a low rate | Chosen. |

The rate makes every queue drain with time alone. No wait then depends on another message, whatever the bounds are, so a turn can wait for a
queue. Results beyond the caller's space count towards a quota of their producer, of 8 GiB. An honest callee therefore waits only after it has
deferred that much for callers that consume nothing: their further calls are refused before they run. The price is that a colluding pair exceeds the caller's quota at
that rate, 2 MiB/s from all shards together, until the calls that it had made are answered.

A receiver with less than 2 GiB to spare used to hold accepted calls, which brought the old cycles back. It now paces them too. With that alone a ring
would drain at the paced rate, so a forwarder does not wait for a paced flow: it only moves a call from its inbox to a queue on the same disk.

A new leader first charges a paced flow for one message of the largest size. Without that, 60 failovers passed 12 MB.

## What remains

- Refusals are saved too. A handler that repeats refused calls without confirming its event waits once they fill a further 8 MiB.
