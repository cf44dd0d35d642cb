# One Python client for asyncio and blocking code

## Problem

Backends in Python are written both ways. About 90 typed methods and a pipeline with retries must exist once, and a type checker must know each result.

## Options

| Option | Why not, or why |
|---|---|
| An asyncio client, and a blocking copy that a tool generates | Generated code in the repository, and a blocking call cannot be pipelined. |
| An asyncio client behind a proxy object that blocks | Its types need a second set of stubs. |
| A sans-IO core with two drivers | The wrappers still need two return types, and timeouts and cancellation are written twice. |
| One I/O thread, and results that can be awaited or blocked on | Chosen. Each method has one signature, blocking code pipelines too, and a session progresses while its caller computes. |

Only the chosen design was built. Its cost is two changes of thread for each call. A queue in each direction wakes the other thread once for a whole burst.
With one call in flight the client is as fast as the TypeScript one, and with 200 it reaches 10,500–16,400 calls/s against about 22,000 ([figures](earlier-figures.md#speed-of-the-python-client)).

The library is aiohttp: the client needs cancellable requests and the progress of a download, and nothing blocking.

## The pipeline

It follows the TypeScript client's, in which one request carries commands and waits for events. One sender and a separate poller would be shorter. Behind a load balancer,
however, each request directs the session's events to its own node, so the poller would get most replies only after its node's probe delay of 100 ms.

Confirmations of single replies always have their own request, after at most 100 ms. A proxy's URL limit then cannot be mistaken for its refusal of a command.

## Tests

A driver for each client reads operations from its input, so one pytest suite runs against Python, TypeScript and Rust. It showed that TypeScript's `detach`
could succeed after a takeover had discarded a call.

The first proof that `close` had reached a node was a second `DELETE`, which was expected to get 410. A node that has the ended session cached answers 204 again, so the proof is a `GET`.
