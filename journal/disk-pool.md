# Reservations and one pool for disk space

## Problem

[Quotas that fall with the spare space](nearly-full-disks.md) had four faults:

- The limit applied to each quota and shard. One account with several kinds of data on many shards took nearly all of a disk, and lowered every other account's quotas.
- The largest accounts were refused first, and those are the established honest ones.
- Every account kept a minimum of each quota, and its first 8 MiB of heaps were not even counted. Nothing bounded their sum.
- A heap was granted its whole size. Spawns failed at 336,000 vats of 128 KiB with 56 GB free, although each node stored 166 MiB.

## Options

| Option | Outcome |
|---|---|
| Divide the pool by the disk's replicas | On paper: it needs no reports, but one busy shard gets a fortieth of the disk, which forbids 2 million open offers. |
| Add up each account's use per disk, and stop it where that exceeds the rest of the pool | Chosen. One account takes half: 512 MiB of 1 GiB, within 40, on one shard or three. The price is that a cluster with one tenant needs a reservation to use more. |
| Earn a reservation at once while the disk has room | On paper: a burst earns as much as years of use, and then borrows half of the rest. |
| Earn over a day | Chosen. An earned reservation still counts as borrowed, or an account would take half of the rest again every day. |
| Lower the minimums with the free part of the reserve | On paper: another program that fills one follower's disk would stop all shards of that node. |
| Lower them by the node's own growth since the pool became empty | Chosen. A restart renews that count. |
| Grant no heap, and stop the turns of large accounts on a full disk | On paper: an account that only rewrites its data would stop too. |
| Grant a small heap a multiple of its written blocks | Chosen. The blocks of a [compact heap](heap-storage.md) are counted anyway. The limit on a turn's writes enforces the grant, so no turn is undone after it has succeeded. |

Growing a heap writes nothing, so one account could take the pool between two reports. Its heaps therefore grow in steps. Each shard's step can still end with a heap of 256 MiB, which on a disk of 2 GiB
exceeds the pool. The first version counted that as a use of the reserve, so one account took all others' minimums, and `no_attack_fills_a_small_disk` got an honest offer refused. Borrowed grants now count only
once they are written, and their owner stops writing before the minimums are gone.

Reservations had the same fault. With 1 GiB reserved on each of three shards of a disk of 2 GiB, which was 38% full, the reports of the second and third shard counted as the node's growth, and every account's calls were
refused. Reserved space now also counts as growth only once it is written.

## Reservations that a disk cannot hold

Such a reservation still emptied the pool, and the node's next growth by half of the reserve took all minimums, although the disk had room.

| Option | Outcome |
|---|---|
| Refuse the quota | The home knows no disk, and disks and replica counts change later. |
| Set aside at most half of the free space | On paper: that half shrinks as others grow, so they can take a reservation that fitted. |
| The same, but never lower the amount | On paper: each restart forgets it, and it depends on the order of the shards' reports. |
| Set each account's reservation aside whole or not at all, the smallest first | Chosen. It needs no state, and one wrong value costs no other account its reservation. |

A reservation fits if the disk's free space holds it, even at the cost of the reserve. The node's own growth stops within the reserve, so other accounts cannot make it cease to fit.
A shard lists its 16 largest reservations, and the others count as one.

## What is not counted

An account's use omits its queued calls, names, tokens, uploads and offers in escrows. Their default quotas permit about 3 GiB per shard and 6 GiB at the home, and they fall with the allowance. A shard reports its 16 largest
borrowers from 16 MiB. The accounts of earlier versions are listed, and their vats' grants reduced, when they next change.

## A million vats

`kenvat bench swap --local-nodes 3 --workers-per-node 1 --scale 0.25 --rate 20000 --idle-vats 900000`, with `vat_memory_mib = 192` on nine kernel threads, holds 1,002,536 vats. They are granted 7.9 GB on each
node instead of 131, and take 0.3 GB more in the three nodes' tables than the 102,536 active ones alone.

The first run loaded 30,000 vats during its load while 165,000 idle ones stayed resident. The second-chance algorithm examines nothing until memory is short, and then clears every vat's flag in one pass, so
it cannot tell those that were idle for minutes from those of the last second. Eviction now follows the time of each vat's last turn. A turn still only stores that time, and the queue is corrected when the vat reaches its head.

Before that change, one run each on a heavily loaded host had a p99 of 2,195 ms with the idle vats and 117 ms without, and 0.96 times the swaps per CPU-second. Its warm-up of 5 s did not cover the loads of the
5,000 evicted agents, each of which has its own module. The p99 after the change, and after a longer warm-up, is not measured.
