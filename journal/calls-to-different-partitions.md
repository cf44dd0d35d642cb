# Calls to different partitions lost their order

**Found by** reading the manual, which excepted it.

**Symptom.** `issue(a, 5)` followed at once by `a.transfer(b, 5)` could fail for lack of funds.

**Cause.** The two calls take different channels. When the second arrives, the first may still be at its sender, so no partition
can know that it exists.

**Fix.** The sender's kernel gives each payment between two partitions a position in both (`partition_order.rs`). It sends `lock` to
the partition of the argument, and `finish` behind the payment. The reply to `finish` goes to the other partition, and releases the
purse. If an earlier call of that purse through another partition may be unfinished, a `wait` also holds the payment until `lock` is
answered. In the ledger, these messages pass through the existing lanes (`queue/barriers.rs`). This orders all calls that name the same
purse. [A freeze is still not ordered](freeze-across-partitions.md).

| Risk | Answer |
|---|---|
| A payment is refused, or a partition has the code of 0.2.0. | `finish` is a call of its own, and an error is a reply too. Old code gives no order. |
| The release precedes its `lock`, perhaps with an upgrade between them. | The partition's kernel saves the release, and then skips both. |
| Deadlock | A call waits only for its own sender's earlier ones. It waits in the heap, so no flow stays stopped, and outside the lane that senders share. |
| An outage spreads. | Barriers are per purse, and admit covered debits. The kernel remembers a sender's unfinished calls, so that most payments need no `wait`. A cancel overtakes after 3 s, and a revocation at once. |
| Barriers fill a heap during an outage. | The sender refuses payments beyond 2 MiB. At the ledger's limit the kernel keeps the sender's messages; its oldest payment needs no capacity. |
| A shard loses a release. | A reset ends all barriers, and those of the next 60 s end after 60 s. The kernel's record of such a barrier stays. |

| Rejected design | Why |
|---|---|
| A marker whenever a caller changes partition | One unavailable partition would stop all purses of that caller. |
| The payment debits at once, and the other partition holds its units. | Two callers that each read one purse and then pay into it from the other would deadlock. |
| All calls go through the first partition. | That is the single thread that partitions remove. |

**Cost.**

- A transfer between partitions takes up to 6 turns instead of 3, and up to 8 and two more commits with a `wait`. Its throughput was
  not measured. Offers get no barrier.
- During an outage, a caller's calls that depend on its own waiting payment now wait too. So do its payments to that partition, and later
  ones from the same purse, if the kernel cannot rule out a dependency. `docs/partitioned-ledgers.md`, "Outages", has the cases and limits.
- A payment between partitions counts 256 more bytes towards a turn's limits, which roughly halves the number that one turn can send.
- A contract that awaits calls of a partitioned ledger writes one more record in each such batch.
- A swap of ordinary ledgers takes 76,733 fuel instead of 76,681, and no further message or write.
- The ledger's state has version 6, and a shard has two more tables.

**Tests.** `transfer_follows_the_issue_from_another_partition`, the four `pipelines_across_partitions_*` comparisons, `ledgers/barriers.rs`,
and the simulator's `run_pipeline`. The comparisons showed that the kernel must also remember a purse argument in the call's own
partition. `flood_of_payments_from_an_unavailable_partition_stops_no_other_partition` showed the need for the limit of 2 MiB.
