# Forming a cluster

## Problem

Nodes get their ids from the control group, and the control group needs three nodes with ids.

## Options

1. The founder starts the control group as its only voter and adds the others. This was the first plan. It fails on
   paper: a founder whose disk is rolled back to its first state forms a second control group alone, with the same
   terms and indexes as the real one.
2. Operators list all initial nodes with ids. This is safe, but no longer one short command per machine.
3. Until the initial nodes have joined, the founder keeps the map on its own disk, and no Raft group exists. Then all
   groups, control included, start with three replicas under the ordinary rejoin rule.

## Choice

The third. A rolled-back founder has no group to form, and adopts the newer map from the first frame that it receives.

One gap remained, which [Ids come only from a formed map](#ids-come-only-from-a-formed-map) closes. A founder that was
rolled back to its first state could give a new node an id that was in use. Such a node stops
when it sees the real map. The simulator routes frames by id, not by address, so there such a node also takes the real one's
traffic, which is the probable cause of a rare liveness failure (seed 42284 at 573fd02).

Two faults of the first draft were found by reading it against the rejoin rule:

- If all three nodes restart and one is wiped, the other two wait for it (rejoin needs every voter), while it waits for
  the control group to tell it its id. Any worker therefore answers the join of a known address from its stored map.
- A leader's report that a placement is reached was matched to the map's version. It is now matched to a version of
  that placement, which replication also uses to ignore placements older than the one that it has carried out.

## A node that joins through a rolled-back founder

Until it hears from a peer, such a founder admits nodes again, and gives the first one id 2. That node would later adopt
the real map and act as a second node 2. A worker now stops when a newer map has another descriptor for its id.

The first run of the test for this hung for 90 s. The join had raised the founder's map to version 2, which a cluster
that is a second old can have too, so the founder had no newer map to fetch. Maps with shards now start above version
10,000, and the test takes 3 s.

## Formation is an operator's request

At first, the join that completed `--nodes` formed the cluster. That left a known gap, which simulator seed 42547 (at
e9b30f4) reached: the founder's disk was rolled back to its pristine state, two new nodes joined through it, and it
formed a second cluster with the same credentials.

No flag on the founder's disk can prevent this, because the rollback restores the flag too. Formation is therefore
`ControlRequest::Form`, which needs the administrator token. Nodes store only that token's hash, so no disk can replay
it. The cost is one more command, `kenvat cluster form`. No stored format changed.

The first draft counted only current members. In seed 86 an operator removed one of four nodes before formation, which
was then refused forever. Every node that has joined now counts; three active machines are still required.

Not covered: an operator who runs that command again, against a rolled-back founder that is cut off from every real node
and has admitted `--nodes` minus one new ones, forms a second cluster.

## Ids come only from a formed map

Seeds 42284, 46071 and 56599 (at 3d6f23b) each ran two nodes with id 2. A damaged log is enough to make a founder pristine,
because it falls back to the map in its identity file.

| Option | Result |
|---|---|
| Deliver the simulator's frames by address | The seeds would reach the guard, but a real node would still exit on every start until an operator erased it. If its id is that of a removed node, its frames are ignored and it never learns. |
| The node discards a contradicted identity and joins again | Not built. It needs a restart from within, still takes the real node's links until then, and misses the removed id. |
| The founder records a join, but reveals the id only once the map is formed | Chosen. No id is ever used twice, so nothing needs repair. |

A waiting node repeats its join every 150 ms, which also tells the formation who is still running. The price is that nodes
open their logs and ports only after `kenvat cluster form`. On a shared machine, 10 and 100 processes were healthy 1.1 s and
2.4 s after the last one was started. The simulator now fails a run as soon as two nodes get one id. The guard stays, for an operator's
second formation.

## A new shard with a dead replica

In seed 47631 a shard was placed on a member that had joined and never ran. A group formed only when all three replicas had
reported, and only a leader can replace a replica, so it waited for good. Placing shards only on workers that have reported fixes that
seed, but not a node that dies just after its report.

| Option | Result |
|---|---|
| The controller replaces a replica of an uninitialized shard | Rejected on paper. The group may have formed without its report arriving, so there could be two first entries. Fencing the old one needs generations in every log and message. |
| Two empty replicas form the group | Unsafe: one of them may have been wiped after committing with the third. |
| The placement names the incarnations that its workers had reported | Chosen. |

A process that reported before the shard existed knows that no earlier process was in the group, which is all that the rejoin
rule protects against. Its rejoin starts with the empty reports that its peers would have given at the creation, so the rule
itself is unchanged. A restarted process has another incarnation and waits as before.

This was at first only an argument. The model now starts from three empty replicas too, and [finds no violation](rejoin-rule.md#states-checked).
If restarted processes may use the empty reports, it finds two leaders of one term in 12 steps and a lost entry in 14.
Adding four shards to each run of the random fault test passed 4,000 seeds. But its usual 100 seeds also passed with that flaw,
because a shard is uninitialized only briefly, so it was replaced by a scripted test that withholds the newer placement.

The shards of the formation have no such incarnations, because their workers have not started. A machine that is lost in those
seconds needs `declare-lost`, which `kenvat status` names. Each case has a scripted simulator test, and with the three fixes
disabled their three tests failed.
