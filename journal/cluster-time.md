# The cluster's time

## Problem

A shard's time followed its leader's wall clock and never decreased. One node whose clock was a day ahead for one second
therefore moved every shard that it led a day ahead, durably. Offers with an hour to run expired at once, and the half-speed
recovery took two days. `kenvat status` showed nothing.

## Options

- **Limit the size of a step**, by comparing the wall clock with the monotonic clock. It cannot judge a clock that is wrong when
  the process starts, and after an outage of all nodes a large step is correct.
- **Let followers refuse a batch whose time is too far ahead.** The turns have run by then, and the leader would lose each
  election only after it had won it. It also puts the kernel's encoding into replication.
- **Take the time from the control group.** Swaps must continue without that group.
- **Stop a node whose clock disagrees.** It turns a harmless fault into a lost replica, and with two nodes left nobody knows
  which should stop.
- **The median of the machines' clocks.** Chosen. A worker asks the nodes with which it shares a shard, once a second, over
  links that replication keeps open anyway. A wrong clock is then outvoted, and its node keeps leading.

## Details that matter

- A reading is kept as an offset from the monotonic clock, so the median is known at every instant. The own clock is read
  anew each time and clamped between two votes, so its jump has no effect even before the next exchange.
- A vote is the lower bound of a peer's clock: its answer, counted from the answer's arrival. A delay can then only postpone
  a deadline. A slow answer does not lower an earlier vote, or overload would make the time fall behind and then jump.
- The alarm uses the other bound too, so a pause or a slow link raises none.
- Machines vote, not nodes, since the nodes of one machine share a clock.
- With an even number of clocks, as when one of three nodes is down, the last median breaks the tie. Keeping the dead node's
  last vote was the first idea. It fails when that node was the wrong one, and another clock goes wrong days later.
- A starting worker has no last median, and takes its peer's. If neither has one and they disagree, their shards wait for a third
  clock, with an alarm. The first version took the earlier clock after 2 s, on the guess that a late time is always safe. Five of
  8,000 seeds refuted that: when the third node arrived, the time jumped forward and shortened the running timeouts.
- For the same reason a starting worker ignores slow answers for 2 s.
- No kernel opens before a peer has answered. Running on the stored time instead would make a timeout that begins then expire
  early, by the length of the outage.

## Repair

If most clocks were wrong, a shard is still ahead afterwards. Resetting it automatically would be wrong when most clocks are
*behind*, which looks the same, so `kenvat cluster reset-time` needs an operator. Timers keep their deadlines: the kernel cannot
tell one that came from a timeout from an absolute one, and a late expiry is safe.

## Checks

In three quarters of the simulator's runs only one node's clock jumps. Those runs fail if a shard is more than 50 ms ahead, or
an offer expires more than 50 ms early, plus any jump back that was within the tolerance of 0.5 s. The deliberate defect `UncheckedClock` restores the old behavior, and is caught.

## A stall set the time back

On 66 local nodes, one run had a p99 that fell from 131 to 109 ms in 16 s, beside a normal p50. That is the rate of a slew, and 5% of the swaps wait for a deadline.

A worker answered a request with the clock of its iteration's start. If it stalled before it read its sockets, that reading was older than the request, which breaks the upper bound. The
sender took it for a peer that is slewing and adopted its time, and so did the sender's peers. The whole cluster then lagged by the longest stall of any node, for a thousand times as long. Readings are now taken after
the frame has arrived. The simulator could not find it, since no time passes within its iterations. `cluster_time_lag_microseconds` shows what lag remains, such as that of a starting worker's first answers.
