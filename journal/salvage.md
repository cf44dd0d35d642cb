# Salvage

## Problem

After a loss beyond the fault model, version 0.3.0 repaired the running cluster: `accept-data-loss` started a new *era* of terms, and
`reopen-channels` raised the counters of the shard that was behind. Two histories then shared the cluster's, the nodes' and the messages' ids, and turns ran during
the repair. Each fix exposed another case, and six stayed open:

| Bug | Cause |
|---|---|
| [A newer map was dropped](bugs/accepted-loss-drops-newer-map.md) | Only running nodes were asked. |
| [New messages were discarded](bugs/reopening-discards-new-messages.md) | The sender's counter was raised past them. |
| [Two lost directories served their old state](bugs/both-lost-directories-return.md) | They belonged to the same cluster. |
| [A rollback elected no leader](bugs/rollback-across-era-hangs.md), and [a stalled disk paused a shard](bugs/stalled-leader-starts-era.md) | The repair needed Raft. |
| [An object id recurred](bugs/lost-object-id-recurs.md) | Contracts ran at once on the old state. |

Two destroyed control nodes could also be replaced only at their old addresses.

## Options

| Option | Result |
|---|---|
| Keep eras, and fix each case | Two of the six have no fix while both histories are one cluster. |
| Nodes enter a read-only mode, and one command reads them over the network | One command, and it copies each shard once. But every remaining node must start, at an address that the command can find, and the start recovers and so writes to its directory. A superseded directory, a crash loop, a detached volume and two snapshots of one node each need a special case. It also needs the join token, and new requests in the worker. |
| Each machine copies its stopped directory to a shared location, and one command chooses among the copies | Chosen. It needs a command on each machine, as stopping the nodes does, and copies three times the state, in parallel. It needs no protocol, address or secret, takes any number of copies of a node, and can be repeated with other choices. |

Users lose the online recovery of one shard: the whole cluster stops, sessions end, and clients need a new `ca.pem`.

## Decisions

**The directory is not written.** Recovery rewrites the log's last frame and deletes unused files, so it runs on an overlay in memory. The
only change is the marker `retired`. Without it, a loop that stops, collects and restarts one node after another would confirm turns behind the copies.

**The highest log, to its end.** A replica does not store its commit index, so the entries after its tables are replayed whether or not they had committed. That is
safe: an uncommitted batch has consumed only committed messages, and has revealed nothing. If at most one elector of the log's membership is unread, the log has every committed entry.

**Only receivers change.** A forced salvage sets each receiver's counter to the nearest value between the sender's last discarded message and the last that it
may have transmitted. The messages after a channel's verification mark were never transmitted, so they are delivered even if their numbers were used before. Raising
the sender's counter, as reopening did, drops those. The cost is that a lost turn that runs again sends its message again: both sides keep only a counter, so a repeat equals a
new message. Reopening hid that in one case, and dropped new payments in the others. The command therefore refuses without `--force`.

**The repair is part of the backup.** It is one more chunk of each shard, so the result passes the same check of its channels as any backup, and the restore has
no special case. It retires the channel log, because a leader takes the maximum of the accepted numbers there and in the counters. It suspends contracts in the same chunk,
so none runs a turn first. What needs running ledgers, such as the audit and the freeze, is marked as due in the state, and runs until it has once completed.

**A damaged log is read around its gaps.** A running node discards a log with an invalid frame, because any replica may lack a vote or an entry. In a salvage that
gave up every replica of the last disk for one bad block. `collect` instead replays across each gap, and keeps for each replica the highest log that verifies: as of a gap, or as of
the end. An entry after a gap continues the earlier ones only if its predecessor there has its term. The result counts as incomplete, so it proves no other copy current.

**A damaged shard ends its control references.** It may have lost a rotation, which revived the references from before it, and made the next rotation revive those from after it. Copying the
home's count fails if that shard is damaged too, so each loss skips 4,096 generations for all accounts. A damaged home may have forgotten a contract, so its rotations go to every shard.

**A shard whose channel stops, stops.** It used to serve its old state to every other shard, which widened the loss with each turn.

## What a forced salvage cannot repair

The lost turns are on no disk. A peer keeps only their effects and a count, so the salvage cannot tell which debit paid a credit, or which of the calls that will run again has run before. Undoing the
peers' turns too would lose confirmed turns of intact shards, and their replicas keep no earlier state. It can only freeze the ledgers that do not balance. `known_issue_forced_salvage_creates_no_units` shows it.

A loss during the conversion of the ledgers is refused, because a shard that is behind the others could never finish it. A shard that had frozen could
import on a late command. One that was still draining has messages of the old protocol for ledgers that no longer exist, and that is the state of any snapshot from before the update. The cluster serves nothing
while it converts, so a backup from just before has every confirmed turn. No fix was built:
`known_issue_loss_during_the_conversion_of_ledgers_is_salvaged`.

## Measurements

Six nodes with two workers each ran `kenvat bench swap --scale 0.1 --rate 4000` and were killed under that load. These are single runs of a development build,
on six cores that other programs shared. Each collection took 2 to 4 s per node, each salvage of about 500 MiB 3 to 6 s, and each restore was to four nodes.

| Fault | Ledgers | Result | Restore, s |
|---|---|---|---|
| One disk erased | Wasm | All shards agreed. All 1,000 ledgers balanced, and every hold ended. | 7 |
| Five disks rolled back by about 6 s | Wasm | 12 of 24 shards were damaged. All ledgers balanced, and discarded the payouts without a hold. | 16 |
| The same | Native | 12 of 24 shards were damaged. 13 ledgers balanced, and the others were frozen, one at a time. | 37 |

## Tokens

A backup cannot know of later revocations, so `kenvat restore` has no default. `--revoke-tokens` deletes the tokens and their lists. A serial number below which tokens are
invalid would be a smaller write, but would leave dead tokens in the lists and the quotas. An export that is in flight in the backup would then create a token that no list
has, so each shard also stores the last serial of every other, and refuses such an export. The root shard's request to create or rotate an account
carries its serial for the same purpose. A call of `export_token` has no serial, and can come from any contract that holds the home, so a home exports nothing until its first rotation.

## A drill

An operator followed the manual on five nodes under load, two of which were destroyed, among them both seeds and two replicas of the control group. The salvage and the restore worked. But `kenvat status`
named only a restart and a drain, of which neither can work there; it told a cluster that awaited its restore to run `cluster form`; and `declare-lost` reached only the dead seeds.

Clients then recorded each confirmed transfer, beside `kenvat bench swap` at 100 to 300 swaps/s, and the balances were compared afterwards. Each row is one run of a development build.

| Faults | Result |
|---|---|
| Six nodes stopped and collected one by one during a drain and `add-shards`; the restore and its nodes killed midway | No transfer lost. A salvage of the half-restored cluster needed `--force`. |
| 40 pauses of 1 to 5 s of one, two and all four nodes | No transfer lost, and no fork reported. |
| A wiped and a rolled-back disk while another node was down; `declare-lost` of a control node | The shards waited and said for whom. No transfer lost. |
| All disks rolled back, and one directory returned | Every shard stopped. `--prefer` restored exactly that side. |
| A replica moved to a full file system, and then another node killed | One shard waited until either ended. No transfer lost. |
| Directories of 0.3.0 after `accept-data-loss` | Both the update and a salvage kept every transfer. |
| Directories of 0.3.0 with partitioned ledgers, three of them rolled back | The forced restore converted all 16 ledgers, and froze the 6 that did not balance. |
| The same, with ledgers that were created after the copies | The restore named the lost ledger, but kept it listed because other partitions might have survived, so the audit of all ledgers stayed incomplete for good. It is now unlisted, like any ledger whose home has lost it. |
| The returning directory had a newer cluster map | [The map spread](bugs/abandoned-map-spreads.md). A salvage kept every transfer. |
