# Fencing a superseded process

## Problem

A node hung, was replaced under its address from an empty directory, and woke up. Both processes then voted as one replica.
Two leaders were elected in one term, and 100 units were withdrawn twice from a supply of 100. The rejoin's token only
invalidated the responses that were in flight, because it assumed that an earlier incarnation had stopped. The model, given a
second process, elects two leaders in 8 steps.

## Options

| Option | Result |
|---|---|
| The control group gives each start a number | Rejected: the control group may itself be waiting for that node. |
| The replacement gets a new node id | The same, and a copied directory or a snapshot never joins. |
| Each peer accepts only the nonce that queried it last | Unsafe on paper: two processes query two peers in opposite orders, and each is left with a quorum. |
| The start time orders the processes | A node whose clock was once a day ahead could not start for a day. |
| A generation from the disk, raised when a peer knows a higher one | Chosen. A rejoin is then Paxos's first phase, with every elector as its quorum. |

## What safety needs

Each item but the first is a flawed variant of the model, with a counterexample.

- **The fence is durable before the report.** Otherwise two restarts admit the old process again. The search for that
  counterexample was stopped at 10 GB, and a scripted simulator test covers it.
- **Reports carry the members' epochs.** A peer that loses its disk learns the fence from the other, and discards a report
  that it had from the old process.
- **Membership entries carry them too.** I first thought that the electors at the time of the rejoin were enough. A learner that
  is promoted later has never met the replacement, and takes the old process's vote. Epochs in every append would miss a
  promotion that arrives in a snapshot, so they are a key of the replicated state.
- **A process that learns of its successor falls silent.** I took this for a courtesy, and left it out of the model. The model
  answered in 16 steps: the old process receives a promotion before the promoted replica does, and is elected by it.

The founders of a new shard ask nobody, so their placement names their epochs. That is why an epoch is one `u64`: the stored
field `founding_incarnations` could keep its encoding.

Waiting for every peer's sync would let one stalled disk block the restart of another node, which worked before. After 1 s
such a peer reports anyway and says so, and one other report must be durable.

## Who exits

A lower epoch does not mean an older process: an empty or rolled-back disk starts low too, and must take over.

| Rule | Why not |
|---|---|
| The latest start wins | With `Restart=always` the two depose each other for ever, and an old machine that boots evicts its replacement. |
| Exit if a peer first accepted the epoch and then rejects it | A delayed frame of a dead process with a higher epoch would stop a valid one. |
| Exit if the peer has heard from the other recently | Delayed frames again. |
| Exit only if the higher process names this one's nonce | Chosen. It can know the nonce only if it was alive after this process started, so there is no false positive. |

A process that is not named waits 1 s, during which the peers offer its nonce to the other, and then takes over. The first version
sent that offer in answer to the lower process, on the one link that both share, so the higher one never got it. An empty directory
takes over at once, because that is the documented replacement. A takeover adds 256 generations: with 1, the next start from the
replaced disk would tie with its replacement and win half of the time.

## Resumed snapshots

A snapshot with memory keeps its epoch and never rejoins. To a peer that was cut off since the snapshot, it looks exactly like a
paused process.

| Option | Result |
|---|---|
| Rejoin after every pause or lost link | A pause of one node and the failure of another would stall a shard that survives them today. |
| A counter per message | A copy that runs alone catches up with it. |
| A round that advances only on the peer's echo | Kept. It is certain, but needs a peer that saw the future. |
| The monotonic clock lost time against a peer's | Kept. It needs no such peer. It also fires after a suspension, so it causes a rejoin and no exit. |
| The hypervisor's generation id | Not built: there was no hypervisor to test it on. |

The rounds alone lost a race in the simulator: a snapshot with an advanced clock committed with the peer that was cut off before
the other one's notice arrived. After a gap of 2 s between its ticks, a process therefore waits up to 300 ms for all its peers.

I first let such a process start again from its disk, as after a rollback. The scripted test then lost a committed turn, although the
process had sent nothing and lived for 3 ms. As a leader it had appended a batch to its own log, under a term and index that the
original had used for another, and log matching took the two for equal. Its directory is now refused until it is erased.

Two false positives were found on paper. Checking the clock on every message would drop all traffic of a link that queues for
2 s, so only the start of a link is checked. And a process that is stopped between reading its clock and its sockets would
record an offset that is too low for good, so samples use the clock of the following tick.

## What remains

- A snapshot whose monotonic clock is advanced on resumption, or that is resumed within 2 s, and that meets only replicas that
  never heard from the original afterwards. Likewise one that is restarted before it meets a replica that did.
- A group of two voters, in which the other one loses its disk while the superseded process is the only one that answers it.

## Two empty disks

The rule took an empty report for a short log, so two of them made the stale third replica the highest. Counting empty reports is
not enough: a replica that has copied part of a log is not empty. A replica is therefore *incomplete*, durably, from its
creation to the end of its first rejoin, and a group with two incomplete or lost electors waits.

A first voter of a new group that never received an entry is incomplete too. I took that for too rare to matter, and 2 of 600
simulator seeds then waited for good after the loss of one disk. Each disk now has a random id, and a worker remembers the one with
which it first saw each peer. An incomplete replica that is still on that disk never had data, and does not count. A worker whose
replicas are older than this record vouches for nobody, so that a release's first start with two unmounted volumes waits too.
