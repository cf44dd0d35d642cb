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

One gap remains. A founder that is rolled back to its first state can give a new node an id that is in use. That node stops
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
