# The cost limiter

**Not adopted.** It protects honest accounts against colluding floods, but throttles honest load that grows quickly.
`cost-limiter.patch.gz` has the code and its description, `docs/internals/cost-limiter.md`. It applies to commit `feb93ce2`, followed by
`cargo xtask build-modules`. Its [stops](stops.md), refusal causes, default quotas and benchmark changes are already in the tree.

## Problem

Shares and penalties are per account, so nothing bounds the sum of colluding accounts. Some work is uncharged, and equal shares throttle honest heavy accounts.

## Design

All work has a price in microseconds. An account's *reservation* is set by the operator, or is four times its mean use, which grows only while none of its
work waits. One *pool* per worker pays for the rest, in equal shares. Grants carry the decision to the senders, and calls are refused only at the entry.
The limiter sees only accounts, costs, times and commit latencies, and no shard or thread.

- The **capped** pool, which is not in the patch, gets the time that keeps a worker below 55% busy.
- The **work-conserving** pool grows while it defers work, and halves while commits are slower than usual.

## Measurements

Six local nodes on 32 cores, `--scale 0.1`, one run each. The attack is 8 accounts per behavior at 66,500 swaps/s. The last column had a newer base and another host, so its throughput is not comparable.

| Load | Without the limiter | Capped | Work-conserving, first version | Second version, in the patch |
|---|---|---|---|---|
| Saturated, swaps/s | 153,419 | 62,846, with 4,212 rejected | 113,486 | About 210,000; the run timed out |
| Its p99 | 240 ms | 9,500 ms | 2,277 ms | |
| Set-up of the workload | 14 s | | 25 s | 47 s to over 68 s |
| Attack: honest swaps rejected | 105,000 in 0.3.0 | 53,660, some before the attack | 0; 77,731 with `--realistic` | 0 |
| Attack: p99 before and during | | | 47, 881 ms | 41, 189 ms; 67 ms in its fifth second |
| Only the attacks on the disk | | | | 34, 56 ms; 0 rejected |
| Burst of four times the capacity | | | Refusals for 3 s or more after it | |
| One idle agent gets 45,000 swaps/s | 22,000 in 0.3.0 | | | Under 4,000 settled per second |
| A sale of 40,000 attempts/s beside ordinary load | | | | 236,605 rejected; others' p99 30 to 41 ms, and once 106 |

`scripts/bench-sale` runs the last two. The capped pool loses every row that was run for it. The second version also collapsed on three nodes at 20,000 swaps/s.

The first version let an attack's first second through, because nothing bounded written bytes before a turn was charged, an extended job was charged only
at its end, the usual commit latency followed the attack upward, and discarded requests were read at full speed. The second bounds all four.

In the fleet model it passes 12 of 16 scenarios. Eight colluders raise the p99 from 17 to 45 ms, mixed floods get calls shed, urgent cancels are never refused, and
with purses near their ledger a fourfold burst waits for 4.5 s. The expected failures for shares across shards, many floods, slow commits and the audit's scan pass.

## Why honest load starves

These causes come from reading the code against the runs. No fix has been measured.

1. A sender marks its grant request as borrowed, and the receiver counts that as a deferral. The account then earns on neither shard, so it stays a borrower, and
   it shrinks the other borrowers' shares. It needs a separate mark that does not stop earning.
2. An inbox counts as full in proportion to its owner's rate. A new agent's escrow therefore declines offers before the agent has earned anything. Remove that scaling.
3. The pool reacts to the slowest commit, which is noisy, so it stays near its minimum.
4. That minimum falls to a quarter once reserved work takes 0.8% of the worker. Try `PROTECTION_SCALE` 0.03, and a minimum of 0.25 + 1 / max(1, *n* / 4) workers for *n* borrowers.

Check the set-up time, the sale and the single agent first. They are short, and neither the fleet model nor the attack shows their failure.

## Not built

- Reservations of disk space. Many accounts can still fill a disk, and one can lower the others' quotas. An idle vat still reserves its address space.
- Isolation tests on real workers.
- Refusal of a flood of urgent cancels. Refusing them at the ledger's entry once 256 of an overloaded account wait did not make the test pass.
