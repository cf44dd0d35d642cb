# The load generator

All figures here come from a 32-core host that was shared, at a load average of 40 to 50. They compare options and say
little about the cluster's speed.

## Which traders have which purses

A swap draws two of 10,000 issuers and then two traders with purses of both, but a trader has only 54 purses. With holdings
drawn by popularity, most pairs of rare issuers have no two common traders, and redrawing would bend the distribution.
So issuers form blocks of 26, and a trader holds two blocks (a cell).

- First attempt: cells of equal size, with a Zipf exponent inside them found by bisection. It failed its own test. Even
  then the busiest 5% of traders made 57% of the offers at scale 0.1, against 49% for Zipf 0.8, because the cells alone
  are too uneven.
- Chosen: give traders true Zipf weights and pack them into cells greedily. The busiest 5% are within 3 points at scales
  0.01, 0.1 and 1. At scale 1 the busiest trader got only 65% of its weight and the busiest ten 81%: a trader takes one
  side of a swap only, and the largest cell had 2.3% of the swaps. At first the test's tolerance was doubled to pass.
- Repair: a swap with issuer 0, or within one block, may use any cell of its block, so it now favors the heavy cells. No
  issuer's share changes. With the second block drawn by weight to the power of 1.5, 1.7 and 2, the busiest trader gets 79%,
  84% and 87%, and the largest cell 3.6%, 4.1% and 4.9% of the swaps. One load thread serves that cell, so the power is 1.7.
  The tolerance is 20% again, and also covers the busiest 10, 100 and 1,000.

Cells also divide the work. A thread owns whole cells, so it alone changes those purses and checks them exactly. That made
two designs unnecessary that were considered first: exchanging per-purse changes between generators, and comparing linear
fingerprints of them.

## Sessions

A session must be on its trader's shard, or each side pays two more messages. It must also hold the agent's reference. One
session for each trader would need 370,000 × 20,000 slots. One session for each thread and shard, with the agents divided
among the threads, needs shards × 20,000 slots however many generators run.

## Realistic sessions

With one session for each trader, a client would look an agent up when it first needs it. At Zipf 0.8 over 20,000 agents nearly every
offer would then pay for a `lookup` on the root shard, and the run would measure the directory. Limiting each trader to a few agents
would change who meets whom. So the swaps' parties are drawn before the load, and each session gets exactly the agents that it will use.

## Operations that span generators

A trace pairs any two traders, so it has no cells. Giving each swap to one generator would reorder a trader's operations. Traders
therefore keep one generator each, and the right side reports its receipt to the left. Collecting those reports at the end would need
memory for the whole trace, so they stream through the registries, one batch per pair of processes every 250 ms.

The same exchange splits the busiest cell. With 4.1% of the swaps it would need 41,000 swaps/s from one thread at a million in all.
From 16 generators on, others make its swaps between currencies and report their net changes. Swaps of items stay with the owner, who
alone knows which items are free.

## Coordination

Processes meet through registry vats instead of sockets of their own. That reuses TLS and tokens, needs no listener, and
is also where a set-up is kept for later runs.

Every thread read all 400,000 references into a session of the main account. For 96 threads that is 38 million slots on one shard, and
3.7 of the account's 4 GiB for references. The threads of a process now share that session. A single process keeps one per thread, since
`operations` and `backlog` time calls through it.

## The generator's own cost

`swap --local-nodes 3 --workers-per-node 2 --scale 0.02 --threads 1`, three alternating runs of 5 s each:

| Version | In flight per worker | Generator µs per settled swap | Settled/s | Settled per node CPU-second |
|---|---|---|---|---|
| Woken for each frame; binary search in a trader's purses | 256 | 38-44 | 13,400-14,600 | 2,540-2,720 |
| Replies read in rounds; one hash table of purses | 256 | 26 | 11,500-14,600 | 2,480-2,560 |
| The same | 1,024 | 21-23 | 18,000-25,100 | 3,500-3,930 |

The two changes of the second row were timed together only. Before them, the profile had 37% in the kernel, much of it
wake-ups, and 7% in the purse lookup. Rounds lengthen a closed loop, which costs throughput when too few swaps are in
flight. The first default of 256 for each worker was a guess from an idle cluster's latency, and did not saturate.

## Measuring stalls

A late swap does not say which of its five to seven shards was silent, so stalls are measured by probes that involve one
shard. They run only with faults, since they add load.

## A wrong guess

Opening 2 million offers first seemed to hang. The client's own limit of 1,048,576 unanswered calls was refusing the rest.
With that raised, it took 242 s against 11 s for 600,000 offers. The profile showed the agent's worker in the page store's
range scan, called from the refill of a durable inbox. [scans-over-deleted-keys.md](scans-over-deleted-keys.md) has the fix.
