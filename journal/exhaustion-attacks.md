# Attacks on memory and disk

No test had tried to exhaust a real node within the default quotas. `crates/cli/tests/cluster/exhaustion` runs sixteen attacks by one
account against three nodes of one worker, beside another account's sequential swaps. Each node has `vat_memory_mib = 256`.
All figures are single runs of the test profile, at idle priority on a busy shared machine.

| Attack | Peak MiB of memory in 20 s, before | After | Swaps, before | After | Peak MiB of a 2,048 MiB tmpfs in 30 s, after |
|---|---|---|---|---|---|
| Large replies to abandoned sessions | 715 | 540 | 662 | 598 | 1,831 |
| Large replies to suspended contracts | 449 | 717 | 1,364 | 474 | 1,810 |
| Small replies | 393 | 621 | 75 | 410 | 1,603 |
| Busy heaps that grow towards 256 MiB | 443 | 416 | 1,014 | 1,576 | 120 |
| Restricted references | Stopped at 2,080 | 921 | 0 | 190 | 1,698 |
| Timers | 1,375 | 1,547 | 65 | 140 | 655 |
| Log entries | 1,457 | 1,005 | 6 | 48 | 1,143 |
| Uploads used on every shard | 624 | 648 | 75 | 348 | 1,241 |
| Large start arguments | 686 | 250 | 671 | 1,126 | 888 |
| Connections with 8 MiB requests | 623 | 640 | 21 | 37 | 24 |
| All sixteen | 1,012 | 988 | 3 | 15 | 664 |

"Before" already had the first [reply windows](reply-windows.md). Timers peaked at 1,709 MiB in a run of 90 s, and at 1,808 in another of 20 s.
Heaps that were reserved first and written for 150 s reached 889 MiB of disk. With one or all disks filled by another file, no node
exited, and balances matched the receipts once it was removed. Several attacks still slow the swaps 20 to 100 times.

## Defects

- **Batches above the frame limit.** Only this one showed in the runs. Log entries and restrictions counted towards neither a slice
  nor the open batch, so frames reached 81 to 150 MB. Every link then failed repeatedly, and the shards stopped. One confirmation
  of millions of events, or calls that carry restricted references, could have done the same.
- **Vats that cannot be evicted.** Nothing stopped loads or growth while all vats were half loaded or had uncommitted turns. Real nodes
  committed fast enough to hide it. The account that holds the most now yields. Ledgers are ranked apart, or an honest large ledger would be
  the first victim.
- **Indexes of tables.** 448 MB of timers had 53 MB of index, so memory would end long before the disk. Indexes now have a budget.
- **Outside every quota** were start arguments, the copies of uploads whose use a shard had refused, and repeated or removed uploads
  that waited for validation.
- **Loading a session** read all of its unconfirmed events, up to 4 GiB, in one step.

Spare table files were bounded as documented, except that a recycled file can be twice its table's size.

One of the fixes caused a worse defect. Reading a large heap's header first made a load's first step start the mapping job. With a due timer
and a message, a second step then read pages into the placeholder heap, and the vat ran on without them. The history checker found
it; the simulator did not, since its heaps are too small to be mapped by a job.

## The full-disk test's size

The test failed twice on a fast machine after its space was freed: the log's 128 MiB of segments left a 256 MiB disk nearly full, with
59 MiB to spare, so the alarm was true. It now uses 2 GiB. That alone would hide a leak, so it also asserts at most 192 MiB in use and no granted bytes.
