# No last commit for a ledger's reply

## Problem

A ledger's reply has committed on the ledger's shard before it reaches the caller's session. The session's shard then saved it as an
event, and sent it only after that commit too. On a fleet a commit takes about 10 ms.

## Options

| Option | Result |
|---|---|
| Send the event itself before its commit | A new leader can give the same reply another index, and a confirmation would then discard an event that the client never saw. |
| Send a copy with its tentative index and the leader's identity | Keeps the order, but one reply that must wait breaks the chain, and a busy session never restarts it. |
| Send a copy without an index, unless an earlier message of the same ledger is uncommitted | Chosen. The copy names an event index that covers that ledger's committed messages, and the client ignores it until it has those. |

The saved event still follows, so a lost copy needs no retransmission, and a resumed session sees what it saw before. A reply with a
reference waits, because its slot is not committed. So does a reply from a ledger on the session's own shard, which arrives before
its turn has committed. Replies of built-in objects are left out, because some follow messages that change the session's shard.

A review against the output gate found one hole. The rule first looked at the sender's shard, but a shard also creates refusals in the name of
a remote receiver: a large reply to a ledger is shortened, and the rights to reply inside it are answered with `Abandoned` at once. A client could
see that answer, and its call could run again after a failover. The rule now looks at the shard from which the message arrived.

## Result

One executable with a temporary switch, alternating, on a loaded machine. Three local nodes with two workers each.

| Load | Without | With |
|---|---|---|
| `bench hot-mint --rate 50 --sync-delay-ms 10`, p50 in ms | 41.5; 42.0; 42.2 | 28.2; 27.0; 26.5 |
| `bench hot-mint`, saturated, per CPU-second | 104,292; 85,773; 85,738 | 96,900; 82,303; 91,178 |
| `bench swap --rate 100 --sync-delay-ms 10`, p50 in ms | 106.0; 107.0; 105.0 | 106.0; 107.5; 105.5 |

The expected gain for the standard swap, a fifth, was a wrong guess. Its traders take each receipt in a turn of their own and then
answer the client. That turn must commit before anyone sees its output, so no such scheme can remove the commit while P1 holds. The
gain goes to clients that call a purse themselves, or through a contract that forwards the right to reply: 0.65 times the latency of a
transfer. The cost in CPU time is within the noise of these runs.

The HTTP API reads events by their index, and does not use early replies.
