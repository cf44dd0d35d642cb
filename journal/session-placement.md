# The short path for an ordinary account

A session lives on the shard of its token's target, which for an account's token is the home. The standard workload avoids the
consequence with one session on each trader's shard. A real user has a wallet on some other shard, so each call and each receipt crosses
a channel, and a swap takes two more commits.

## Options

| Option | Why not, or result |
|---|---|
| The client opens a hidden session on each shard that it calls | Slots, events, the fence and `resume_session` all belong to one session. Every reference in an argument would first have to move between sessions, which costs the hop that it saves. Not built. |
| Move a session to the shard that it calls most | Its id names its shard, and pending replies are addressed to it. Not built. |
| Put all of an account's vats on its home's shard | An account with thousands of vats would be limited to one thread. |
| Put its first few there | An operator's busiest contracts are often its first, and would share a thread. |
| Put its first contract there | Chosen. It needs no change in any client, and homes rotate over the shards already. |

An account with several vats still pays the hop for the others, unless it opens a session with a token exported for that vat. Existing
vats do not move.

## Measurements

`bench swap --local-nodes 3 --workers-per-node 1 --shards-per-worker 4 --scale 0.001 --rate 100 --warmup-s 1 --duration-s 6
--sync-delay-ms 40`, three runs of each. The host was overloaded, and the delay makes commits dominate its noise. p50 in ms:

| | Standard | `--realistic` | Ratio of the medians |
|---|---|---|---|
| Rotation | 479, 481, 483 | 647, 692, 696 | 1.44 |
| First contract at home | 465, 492, 504 | 467, 479, 485 | 0.97 |

Before the change, on an idle 32-core host with two workers on each of three nodes, at scale 0.02 and 10,000 swaps/s, six runs gave:

| | CPU µs per swap | p50 ms | p99 ms | Log bytes per swap |
|---|---|---|---|---|
| Standard | 398 to 442 | 18.0 to 19.3 | 25 to 30 | 1,550 |
| `--realistic` | 482 to 530 | 24.2 to 26.9 | 33 to 40 | 2,950 |
| `--http` | 635 to 678 | 19.1 to 20.5 | 36 to 39 | 1,550 |

Three of those runs were meant to measure the change. The two checkouts shared a target directory, and cargo reused the first build.

## What remains

Sessions are not the cost that was expected. In a profile of `--realistic`, `find_session` had under 1% of the workers' samples, so
the confirmation delay and the probes of resting offers were left as they are. The largest increases were guest code, heap deltas, and
cache misses on accounts. An awaiting task keeps its arguments in the heap and its agent in the c-list, which nearly doubles the log.
