# Partitioned ledgers

The [native ledger](native-ledger.md) has replaced this design. Partitions remain only in ids and as separate journals.

## Problem

A ledger is one vat, and so one thread. That capped 200 two-core machines near 240,000 swaps/s when one currency was in a
fifth of the swaps, and far lower with one currency in all of them. [The manual](../docs/placement-and-order.md#partitions) describes the
result. This entry has the choices.

## Ids

Contracts compare `get_vat()` with a ledger that they trust, and old ledgers read a role from the low four bits of a raw id. So
a partition's id must have the ledger's role, its own shard, and in the remaining 39 bits the ledger's id.

| Option | Why not |
|---|---|
| A role of its own | A stored ledger would refuse a partition's purse as a destination. |
| A table from partition to ledger | Every shard would need it before it can attest a reference. |
| The ledger keeps an ordinary id | Its index comes from the counter of all vats, which does not fit beside a shard number. |
| At most one partition per shard | It saves four bits, but a small development cluster could not run a production configuration. |

Partitioned ledgers therefore have their own serial numbers. The price is an id above 2^53, which takes 9 bytes in a message.

A purse id names its partition at no cost: a record's generation starts at the partition's index and grows by the partition
count. Ordinary ledgers keep their ids.

The `Start` turn of a partition cannot be refused. The first shard checks the quotas for all, so there is no half-created ledger
to clean up, and failed creations cannot use up the serial numbers.

## Settlements with holds in several partitions

| Option | Result |
|---|---|
| The escrow splits each credit by source partition | A receipt must follow all its parts, which needs state at the payee. |
| One message visits the partitions in turn and collects the units | No state, but up to 64 hops, and a receipt that follows its change through the escrow can overtake the chain. |
| Each partition contributes to one collector | Chosen. Two hops. The collector pays when the units cover the credits, so it counts no messages. |

A first version skipped the relay of a receipt when the payee's partition was also the one with the change, as an ordinary
ledger does. That is wrong if the whole hold is change: the collector then does not wait for that partition.

## Order

A transfer that debits and may return differed from one ledger in 39% of random schedules of a prototype, so reads and
uncovered debits wait. They use the queue that the policy already had.

The prototype had no `deposit`, which is called at the destination. A pipelined `deposit` and `get_balance` must keep their
order, so the destination waits too, and two purses that deposit from each other then deadlock. The request to the source
therefore overtakes operations that wait only for a deposit. The model finds the deadlock without that rule in six steps.

The design had the source answer every transfer. The destination now answers a successful one, which saves a hop, and the
source stores only two counters for each purse.

## Audit

Markers between all pairs (Chandy-Lamport) cost 65,000 messages for 256 partitions, for one call that anyone can make. Counting
messages instead cannot tell a lost credit from a slow one. So each message with units carries the sender's cut number, and a
partition flushes only the channels that it has used since the last cut. An idle ledger's audit takes six messages for each
partition. Callers drive the scan, as before, so no timer does unpaid work.

## Balancing

A shard reports the partitioned ledgers among its eight busiest vats. No move joins two partitions, unless the ledger has
more of them than there are workers: with a partition on every shard, that rule would forbid every move.

## Measurement

`bench swap --local-nodes 3 --workers-per-node 4 --scale 0.05 --duration-s 8 --warmup-s 4 --hot-share 1`, saturated, alternating, on
a 32-core host whose other load was 60 to 95. That load limits both rows, so they show a direction and not a ratio.

| `--partitions` | Swaps/s | Rejected | Turns/s of the busiest vat | Seconds to fund a million purses |
|---|---|---|---|---|
| 1 | 8,956, 14,516, 9,500 | 2,440, 2,241, 1,881 | 19,636, 31,957, 20,538 | 10.4, 3.9, 6.5 |
| 12 | 32,718, 15,830, 11,753 | 0 | 10,935, 5,210, 4,548 | 7.0, 6.2, 8.7 |

The busiest vat runs 2.2 turns per settled swap without partitions, and 0.33 to 0.39 with 12. An earlier pair of runs, with three
workers per node, gave 23,142 swaps/s and, with 8 partitions, 57,756. No run had a violation.

## Checks

The models visit 1.9 million states for transfers and 61,000 for the audit. A test compares pipelined random calls with an
ordinary ledger's answers. It first compared error statuses too, and failed where a transfer has two faults: an ordinary ledger
reports the closed destination, and a partition the missing funds.

## After a loss of committed state

A lost confirmation would block a purse's reads, and a lost step the ledger's audits, for good. Timeouts cannot fix that, because a
slow transfer may still return. `reopen-channels`, with which the operator accepts such a loss, therefore resets the partitions.
