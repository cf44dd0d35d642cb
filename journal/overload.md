# Overload: refusing at the entry

All figures are single runs of three one-worker nodes, `--scale 0.02`, on a host with a load average of 30 to 48 on 32 cores.
Saturated throughput varied from 7,000 to 14,000 swaps/s between runs, so only large differences mean anything. The rows
with shedding kept their data on tmpfs, because the disk was shared too.

## Problem

The first open-loop overload, 80,000 swaps/s, settled 65 per second and refused nothing, while 945,000 messages accumulated
in outboxes. Client calls need no credit, but the later hops of a swap do, so new work displaced work in progress. Inboxes
stayed short, and the outbox limit was per account, which no single one of the many accounts reached.

## Options

A burst of 60,000 to 70,000 swaps/s over a base of 7,000:

| Design | Settled/s in the burst | Recovery | Notes |
|---|---|---|---|
| Outbox limit on the channel's total, at twice its credit | 440 | 2 s | Refuses in the middle of a swap. It also rejected swaps of a merely saturated cluster. |
| Shed client calls while a worker's iterations are long | 1,060 | 5 s | The workers that were not the bottleneck saw short iterations and reopened. |
| The same, and the other party cancels after 1 s instead of at once | 1,670 | 5 s | Cancels are never refused, and were being sent for offers that had been refused too. |
| Shed by the worker's unacknowledged messages, sampled every 250 ms | 2,210 | 2 s | A saturated cluster beside it settled 9,700. |
| The same, sampled every 25 ms | 1,450 | 5 s | Beside 7,400, so the base load alone nearly saturated it. |
| The same, with clients that skip swaps beyond 3,072 in flight | 7,610 | 0 s | Beside 7,400. The cluster refused nothing. |

## Choice

Shedding by unacknowledged messages, and a limit on the channel's total at 16 times its credit. If each side of a swap is
admitted independently with probability *p*, only *p* of the admitted work settles, so all workers admit in the same part
of each period of the wall clock. That alignment was not measured by itself.

Transfers have one side, and fare better. A burst of 400,000 per second on one ledger completed 243,000 per second and
recovered in 1 s, beside a closed loop that reached 146,000. Before the change (debug build), it completed 27,000, refused
nothing and was still 10 s behind at the end.

An agent's decision can be refused like any call, and the SDK used to drop it, which left both offers open until their
deadlines. The SDK now retries with backoff. Exempting calls to the escrow would let any agent flood it.

## Why swaps still got a fifth of the peak

These are single runs on a shared host, of `kenvat bench swap --scale 0.03 --local-nodes 3 --workers-per-node 2 --warmup-s 10
--duration-s 15 --threads 6`. It saturated at 44,786 swaps/s. With `--rate 22400 --burst-rate 179000`, generator threads were
40% busy and workers 89 to 99%. Temporary counters of refusals by cause showed:

1. The channel limit, which ignores the window, often refused nearly as many calls as the shedder had admitted.
2. Without that limit, the workers' backlogs diverged from 9,000 to 44,000, and the calls that they admitted twelvefold.

The rows between the first and the last two had a 5 s warm-up. The load average of 10 to 37 makes small differences meaningless.

| Design | Settled/s in the burst | Notes |
|---|---|---|
| Before | 7,356 | |
| Channel limit 16 times higher | 23,143 | |
| The same, with a smoothed backlog and no reopening within a period | 20,585 | 24,034 with a threshold of 4,000 |
| Higher limit only while shedding, and not for one account's part | 10,054 | Busy host |
| The same, and shedding by the mean of reported backlogs | 18,713 | Busy host, tmpfs. Windows now agreed. |
| The same, with 4 or 16 times the credit | 27,480; 35,402 | tmpfs. With 4 times and no reopening, 33,896. |
| 8 times the credit, and twice the channel limit | 47,343 | Quiet host, tmpfs; no peak was measured beside it. |
| 8 times the credit, and a window exponent of 4 | 41,102 | Likewise. The window oscillated. |
| **Chosen:** limit while shedding, mean backlog, normal credit weighted by use | 24,390 | Recovery in 2 s |
| The same, with 8 times the credit while shedding | 24,701 | Recovery in 3 s. Dropped. |

The last two rows include other changes of the same hour, such as two shards per worker. A limit that is always higher would
let floods queue 16 times as much before honest messages. A lower threshold would refuse calls below capacity where
acknowledgments are slow.

The final build saturated at 29,781 swaps/s at a load average of 25. At about 22, with `--rate 14900 --burst-rate 119000
--drain-timeout-s 3`, the new, old and new builds settled 25,575, 4,426 and 21,998 per second. The new one recovered in 2 and 3 s.
At a load average of 40 to 52, it settled 10,070 and 14,940 of a burst of 111,200, and had not recovered 5 s later.

`bench hot-mint` saturated at 179,031 transfers/s. With `--rate 83000 --burst-rate 664000` it completed 263,338 per second and
recovered in 1 s, so its closed loop understates the peak.

**Not solved by this design:** swaps reach 74 to 86% of the peak measured at a similar host load, not 90%. Most of the loss is in the first
second, while queues fill. A worker with under 10,000 client calls per second never sheds, so it gains nothing from these changes.

The shedder above, its backlog reports and the 1 s cancel delay have since been removed. The rest of this entry says why,
and [Bursts](#bursts) has the results of the replacement.

## The collapse at scale 1

All runs below shared the host with builds and simulators, at load averages up to 80. Each row is one run.

A saved scale-1 deployment was restarted cold under `--local-nodes 6 --rate 66500`, and the hot mint's node was killed midway.
Every worker's counters were recorded each second. The first four rows got only 13 to 20 cores, so they were truly overloaded.

| Build | Settled/s | Refunded swaps | Most in outboxes | Most in inboxes |
|---|---|---|---|---|
| Before | 450 | 986,515 | 3.2 million | 580,000 |
| Credit by backlog, alone | 15,936 | 391,485 | 1.7 million | 681,000 |
| Also shedding by pressure | 21,127 | 164,029 | 759,000 | 607,000 |
| Also input that waits while a slice is behind (13 cores) | 15,750 | 92,477 | 559,000 | 96,000 |
| Also background module loads and a damped balancer, on a quieter host | 56,689 | 261,084 | 222,000 | 47,000 |

The last run stopped refusing 3 s after the cold start, and 13 s after the kill. A tenth of the workload is refunded by design.

1. **Credit starved the busiest channel.** A shard's channel to itself carries the three messages between escrow and agent, about
   30% of all. Its credit was half its share of the *delivered* messages. Once credit limited every channel, that share halved in
   each period, down to an equal 1/96. Escrows then declined most offers after their holds, which costs nearly as much as
   settling, so the saturation never ended. This was inferred from the code and the refusal counters; row 2 is the test.
2. **Inboxes absorbed the backlog.** A receiver acknowledged whatever it could write to an inbox, so credit did not follow its CPU.
   One escrow queued 125,000 messages. Notices per account and vat do not stop 1,445 light accounts, and refused the agents'
   decisions instead. The first fix took one packet per slice, which could still exceed the slice. It now counts messages.
3. **The shedder never ran,** at 5,500 calls per second and worker.
4. **Balancing moved a leadership about every second.** Each move made a cold shard, and slow workers looked underloaded.

Wrong guesses: client retries, session reopening and the compile queue. Nothing in the counters pointed to them, and none was changed.

A later complete run with a kill and a pause, at a load average near 80 and with 15 cores for the nodes, settled 54,856/s, refused
10% and checked all 20 million purses. Its worst second settled 26,630. **Scale 1 was not measured on a quiet host.**

## Bursts

A shard must replicate each refusal, and decides up to an iteration later than its neighbour, which separates the two sides of a
swap. So shards now advise a window, and the client library refuses the other calls. In the benchmark one process makes both sides.
Separate clients agree only as well as their clocks and their advice do, and that was not measured.

`swap --scale 0.03 --local-nodes 3 --workers-per-node 2 --threads 4`, with a 5 s burst. The peak is that of `--in-flight 12000`; the
default closed loop understates it. The old build ran after the new one at 80% of its rates, with the easier 1 s cancel delay.

| Build | Peak | In the burst | Without its first second | Recovery | Old build |
|---|---|---|---|---|---|
| Arithmetic mean of the advice | 53,653 | 90% | 104% | 1 s | 35,693/s |
| Geometric mean | 61,236 | 77% | 88% | 2 s | 37,958/s |
| The same | 55,175 | 82% | 101% | 1 s | 32,906/s |
| Also a threshold of 35% once shedding has started | 52,952 | 91% | 105% | 2 s | |
| The final build | 51,723 | 93% | 110% | 1 s | |

Another run of the final build settled 54,024/s in its burst, but its peak run was disturbed (39,099/s, with 2,928 refusals), so
that burst was only about threefold.

The geometric mean cut the shards' own refusals about fivefold, with no visible gain in throughput. The first second fills the queues
with work that settles after the burst. The largest node had about 900 MB, against 800 MB at the peak.

`hot-mint --local-nodes 3 --workers-per-node 3`, as a share of its closed loop:

| Pressure is | In the burst | Why |
|---|---|---|
| Backlog over credit | 45% | The mint drains a whole credit in 10 ms, and idled while the window was closed. |
| Also limited by the measured wait | 86% | A measured wait lags. Without the channel limit, 1.4 million messages queued. |
| Limited by backlog times round trip, judged by the session's account | About 75% | A contract sends as its owner, so the session's account looked harmless. |
| The same, judged by the contract's owner | 104%, 116% | |
| With the threshold of 35% | 86%, 107% | The closed loops gave 559,000 and 419,000/s. |

Fair shares per account were not built. With Zipf traffic they give the two sides of most swaps different windows. The price is
that more than sixteen accounts that overload the cluster together get other accounts' calls refused too.

## Refusals below capacity

With `--sync-delay-ms 100 --rate 20000` on six workers, a fixed budget per round trip was the limit, with workers 25% busy.

| Build | Settled/s, of 18,000 |
|---|---|
| Before | 933 |
| The budget grows while the typical *message* arrives in a small slice | 9,884. Slow commits deliver in clumps, so it did not grow. |
| The budget grows while the mean *slice* is small | About 18,300, with refusals only in the first 4 s |

A mint with a policy and 18,432 transfers in flight settled 69,000 to 82,000/s, and refused 31,000 in the last run. With 3,000 in flight an earlier build settled 120,000/s.
Packets of at most 512 messages emptied its inbox but did not close that gap. The later runs on 200 and 1,000 nodes are in
[earlier-fleet-figures](earlier-fleet-figures.md).

## A controller that does not oscillate

The host was shared, and the peak of one build varied from 53,000 to 71,000 swaps/s within an hour. Unless noted, runs are single, of
`swap --scale 0.03 --local-nodes 3 --workers-per-node 2 --threads 6` with a burst of 5 s. The peak is that of `--in-flight 12000`.

A fourfold burst settled 71% of the peak. Temporary traces of each shard every 25 ms, and of the outcomes every 100 ms, showed:

1. The window closed after 300 ms, when 84,000 swaps had been admitted.
2. The cubic law then cycled every 0.9 s. Below the credit, pressure grew with the square of the backlog, which doubled the gain again.
3. Latency stayed near 600 ms, so an eighth of the burst's work settled after its end.
4. About 8,700 swaps had only one side admitted, nearly all at the start, when workers began to advise and to enforce at different times.

| Design | Result |
|---|---|
| A proportional-integral law, with a lower target | 84%. Still cycled, every 0.6 s. |
| Also linear pressure, an exponent of 0.8, and advice that skips the output gate | Stable, at 180 ms. But the closed loop fell to 29,700/s: some workers had passed the start threshold and others not, so half of the swaps were one-sided. |
| No start threshold; busy workers advise open windows | One-sided swaps fell from 5,700 to 890 in the burst, and to 48 in the closed loop. |
| An integral exponent of 8 | The workers' windows diverged. Dropped. |
| The harmonic mean of the advice, six nodes | 82% against 73%, at different host loads. The busiest worker's backlog still grew. Dropped. |
| The whole credit budget for a shard's channel to itself, six nodes | The workers' pressures went from 40-370% to 55-120%. The backlog had collected where no sender saw it. |
| A target of 38% instead of 65%, six nodes | Lower latency, and no more throughput |
| The wait predicted from the messages per round trip | Closed the window after about 220 ms, but took one quick batch for overload. Dropped. |
| Enforcement at 110% | It refused calls that had been sent before the advice: 47,000 one-sided swaps in a tenfold burst. Now 300%. |

The traces also showed the pressure standing still for 250 ms at a burst's start. The code suggested that the credit budget had
doubled, because the small slices before the burst made the worker look idle. Those no longer count, and the next trace had no such pause.

The chosen design, alternating with the old one. Each burst is a multiple of the peak measured just before it, over a base of half that peak.
The new build ran without the limit on an account's share of system contracts, which then refused honest swaps.

| | New | Old |
|---|---|---|
| Peak | 65,428; 59,261; 61,296 | 54,298; 60,512; 61,844 |
| Fourfold | 74%, 90%, 98% | 88%, 86%, 87% |
| Calls that shards refused in it | 0, 0, 0 | 20,961; 8,462; 12,779 |
| Eightfold | 71%, 79%, 74% | 85%, 69%, 75% |
| Calls that shards refused in it | 33,684; 2,150; 17,671 | 117,648; 160,699; 181,796 |
| Recovery | 1 s | 1 to 2 s |

**The gain in throughput is within the host's noise, and 90% is not met reliably.** Two generator processes, on six warm one-worker nodes,
got 106%. Six default nodes at scale 0.1 got 81% of the 164,000/s of `--in-flight 36000`, and recovered in 2 s. The hot mint got 132% on an
intermediate build. The largest node grew by at most 22%.

Three later rounds of the complete build, on a quieter host, had peaks of 74,100 to 75,600. They got 105%, 90.5% and 89.9% of fourfold bursts,
and two of them 77% and 78% of eightfold ones. Six default nodes got 81% again, of 220,000/s.

Slow commits gained clearly. With `--sync-delay-ms 100`, rates of 20,000 and 40,000 rejected 0 and 87 swaps, against 9,022 and 140,050. A kill, a
pause, a forced grid and the closed loops rejected none.

What remains:

- **The start.** The calls of the first 250 ms pass each stage together. An eightfold burst settles almost nothing for 2 s, and then over
  100,000 swaps in one. While that backlog drains, the message rate falls by about a quarter. Holding client calls at the entry is untried.
- **The end.** Latency is about 300 ms, and 500 to 700 ms on six nodes, whose many channels each get a minimum of credit. That is 6 to 12% of 5 s.
- **Cancels of refused offers,** which the benchmark sends for its racing swaps. They are the likely reason for 7% more messages per settled swap.
- **The generators,** which take about 7 of the 32 cores in the six-node burst, against 3 at the peak. Their profile is flat.

The integral term has a price. After the queues empty, the window reopens fully in about 350 ms instead of 30, and the test of that was relaxed
accordingly. Advice that an event causes at first skipped the output gate too. That revealed uncommitted replies, so it waits again.

The closed loop of `bench hot-mint --local-nodes 6 --purses 4000000` had 538,260 refusals and 383,000 transfers/s at `afcfc53`, against none and 444,000
at `13e5e0f`, in one run each. That regression is open. The window controller is the suspect, since a build with an earlier version of the
shares of system contracts, and the old controller, refused none.

## Bursts that collapsed

The load is `swap --local-nodes 6 --scale 0.1 --rate 66500 --warmup-s 8 --duration-s 27 --burst-rate 600000 --threads 8` on one 32-core host, without an execution profile. Temporary traces recorded
every shard each 100 ms. In all but the last of these runs the host withheld 3 to 8 cores, and its disk slows for seconds at a time. Thousands of settled swaps by second:

| Build | In the burst | After it | Unfinished | What the trace showed |
|---|---|---|---|---|
| Before | 14 34 44 41 65 54 33 13 5 | 1 1 0 1 0 2 3 | 3.2 million | Up to 80% of the shards were recovering from the burst's own slow commits. The window never closed, and the queues were full from its third second. |
| Before | 41 85 35 22 13 23 30 27 6 | 4 1 8 23 12 12 15 | 756,000 | 20% were recovering. The window stayed open beside full request queues. |
| Before | 73 99 80 118 119 128 124 104 130 | 141 87 61 60 60 60 60 | 0 | No recovery, and shedding worked. |
| Request pressure and the send window | 56 112 128 129 73 52 41 27 82 | 158 69 66 59 60 61 57 | 0 | Commits rose to 900 ms in the fifth second. The closed loop reached 110,000 just before. |
| The same | 139 259 216 207 208 121 99 31 45 | 41 88 168 67 59 60 61 | 0 | Commits rose to 1.3 s in the sixth second, and the window *opened* from 28 to 67%. |
| The same, with a leader killed | 81 92 166 104 74 68 53 103 46 | 137 88 72 75 60 53 68 | 0 | Rejections ended in the fourth second. |
| The same, with `--http` | 40 75 175 123 94 83 75 62 74 | 74 105 75 78 60 60 61 | 0 | The generator was 1.6 s late. Rejections ended in the fourth second. |

So the collapse on one host has both suspected causes, and slow commits trigger it. The last rows led to the pause of the credit's growth, and to the faster opening of the window.

| Decision | Alternatives |
|---|---|
| Packets name the account whose requests wait, so all workers compute the same window for it. | The wait as shared pressure lets one account's flood shed all others. A window from each worker's own queue differs between workers, and one busy shard would shed at 60 ms. |
| A busy shard narrows its own sessions' window by a linear law without state. | The mean over workers hides such a shard, and its own refusals cost it a replicated event each. The advice uses the session's id as its account, so older clients follow it. |
| That account's calls are shed from a mean wait of 240 ms on. | At 90 ms, a closed loop on a starved host had 1,007 swaps rejected in its first two seconds. |
| That account's window is only advice. | Enforced at 300%, it refused the calls that were sent before the advice arrived. |
| A report of queued requests lasts for a second. | When the timeout of a probe cleared it, a pause of all commits opened the window in the middle of a burst. |
| The prediction is at most eight times the queue's age. | The first samples predicted waits of 200 s when packets had taken a whole slice. |
| No limit of 256 calls per slice, which the prototype had. | Not measured again. It would bound a busy shard by its thread's iterations. |
| A doubled rate of commands rules out an outage. | Requiring that no input waited was not enough: the slices took all requests, 15 of 36 shards started a recovery, and 370,000 messages collected in outboxes. With the rate, none did, and the outboxes peaked at 170,000. |
| A half-full send window probes the shard. | With replies as its only acknowledgments, the window hid the start of a burst from the shard. |
| After 3 s, a queue falls back to the limit of 500 ms until it is short. | Otherwise a client that ignores the advice overflows the queue of a fast shard before any call is refused. |

On 100 two-core machines, with `--scale 0.1 --rate 165000 --burst-rate 1000000` and the first two changes, about 500,000 swaps/s settled, but rejections went on for 13 s. The request queues were no longer the
place of the backlog: 4 million messages were in channels, and 1.15 million offers waited for their windows, at a mean pressure of 88%. The tail was one machine's 67,000 open offers. Each flow may have about 16 messages
in flight without a grant, and 29,000 flows lead to a busy agent's shard, so an offer is now refused by its channel's wait while the cluster sheds.

What remains, from single runs of three nodes on 12 cores of a host with a load average of 120:

- **Sessions that call rarely** get no advice in time, so `--realistic` still collapses: a tenfold burst settled half of the normal rate, and rejections outlasted it by over 6 s. A client could apply a shard's advice to all
  of its sessions there, but must then spare the calls of built-in objects.
- **Over HTTP, advice arrives only with a page,** which waits for a probe behind the shard's queue. One of two tenfold bursts was shed 2 s late, and left 10 s of work. The gateway could answer a batch at once when the window closes.
