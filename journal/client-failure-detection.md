# How the client notices failures

A shard that has failed over must answer within 1 s, a client may have 370,000 sessions, and a call may rightly wait for
weeks. A short timer for each session would meet the first need and fail the other two.

## Choice

- The unit of detection is the shard. One waiting session probes a silent shard every 100 ms, and the others resume when it
  answers, gets a new leader or changes its connection. Each session keeps a slow timer, for a single lost record.
- A connection that misses a ping is avoided but kept, so a false suspicion costs little. Time during which the client
  itself did not run is not held against the node.
- `Resume` carries an id that `Resumed` echoes. Without it, the answer to a probe cannot be told from the report of a gap,
  and a gateway that serves many users on one connection cannot tell whose key was accepted.

## What was wrong at first

| Mistake | How it was found | Correction |
|---|---|---|
| A partitioned node still answers pings, so its clients never left it. | Reading the code against the fault list | Each unanswered probe takes another gateway, and up to three more are dialed. |
| Any event postponed a session's timer, so steady events hid a lost command. | The same | Only progress on admission postpones it. |
| The node list was refreshed every 30 s only. | The simulator, 1 seed in 1,200: two of three nodes were replaced within 20 s and the third was isolated. | A closed connection or an unknown leader refreshes it. |
| Silent connections were kept for 10 s, and some delays kept their backoff after an outage. | On 20 machines, the last swaps after a power loss on all ended 2.5 s after the bulk. TCP's retransmission backoff is the suspected cause. | Redial after 2 s, and reset the delays. Not measured by itself; [docs/performance.md](../docs/performance.md#many-machines) has a later power loss on 200 machines. |

## Cost

One thread, 2 million pipelined calls, on a shared host at a load average of about 50, one run each:

| Sessions in use | Client CPU per call | Client memory, with 370,000 sessions open |
|---|---|---|
| 192 | 2.6 µs | 235 MiB |
| 370,000 | 9.9 µs | 841 MiB |

In the second row a session made a call every 4.6 s, so each reply also needed a confirmation of its own.
