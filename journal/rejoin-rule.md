# The rejoin rule

## Problem

Raft assumes that a disk never forgets. A replica with an empty or rolled-back disk can elect a leader that lacks a
committed entry; the model finds that in 7 steps.

## Decisions

**Memberships take effect when appended.** The starting rule applied them on commit, as the raft crate does, and so had
to copy and store the commit index. Now the log alone decides. A pending addition and a demotion without its marker
became one state, the transitional replica, and a marker proves by its presence that the demotion is committed.

**A token replaces ordered incarnations.** A rolled-back disk cannot count its starts, and of two random incarnations a
peer cannot tell which is newer. So each request carries a token that its response repeats, and any new nonce changes the
token for good. A delayed query costs one probe. Delayed requests of an old incarnation are harmless: they equal a
leader's lost unsynced tail.

**A removed replica is silent.** Tombstones would grow without bound and must be written atomically with the removal.
Silence is always safe. A worker that erased a replica and is then placed again does answer, as empty, so placements
carry `reached_version`, and a rejoin refuses any older membership.

**The first placement is fixed.** I tried on paper to form a group while its placement changes, by comparing versions in
the reports. Reports are collected at different times, and two replicas could still form groups with disjoint quorums.

**The log is copied before the replica votes.** Remembering only the highest position and refusing lower candidates would
need no copy protocol, but the replica would vote before it has caught up.

## A wrong guess that the model caught

While four voters become three, the demoted replica may hold the only surviving copy of its demotion. The others then
need its vote and cannot get it. Following the usual advice for Raft, I let it campaign. 8,000 seeds of random faults
passed. The model then found a loss in 18 steps: the transitional replica collects a vote, the voter's disk is rolled
back, the leader drops the transitional replica, and the voter rejoins without learning that term.

Now only voters campaign, and a leader sends a replica its demotion only after it is committed. A rejoin can still copy
the entry early. If the leader fails at that moment, the group waits until it returns or is declared lost.

## Queries that answered each other

A worker that starts later than its peer has missed that peer's query. So a rejoin that lacks a report from the sender of a query
answers with a query of its own, which saves up to a tick when all nodes restart. Two rejoins that both lacked the report, because it
waited for a sync or was discarded as fenced, did that without end. It cost a message per round trip, and one simulator test never ended.

Removing the answer would have delayed every cold start by up to 100 ms. It is now sent at most once per tick and peer.

## States checked

Every run has one disk fault and one campaign unless stated. All passed.

| Start | Further events | States |
|---|---|---|
| 3 voters | 2 campaigns, 1 proposal, 1 restart | 8,217,387 |
| 3 voters | 1 proposal, 2 restarts | 3,651,756 |
| 3 voters | 2 disk faults, 1 proposal, 1 snapshot | 170,239 |
| 3 voters | 4 membership changes, 1 snapshot | 3,412,721 |
| 3 voters | 2 campaigns, 2 membership changes | 1,111,052 |
| 2 voters, 1 learner | 3 membership changes, 1 restart | 3,450,189 |
| 4 voters | 2 membership changes | 7,277,963 |
| 3 voters, 1 learner | 3 membership changes | 28,608,804 |
| 3 empty replicas, none older than the group | 2 campaigns | 670,477 |
| 3 empty replicas, all older than the group | 2 campaigns, 1 restart | 7,541,725 |
| The same | 2 campaigns, 2 disk faults | 1,662,702 |
| The same | 2 campaigns, 2 membership changes | 12,147,266 |

## The price of demotion

After a demotion, both remaining voters are needed. If one then fails, the returning third replica cannot help. An
operator's declaration ends that wait: the survivor was in every quorum, so it elects itself and replaces the lost voter
in one step, and still commits nothing without a second copy.

The whole-cluster simulator showed a demotion 190 ms after the remaining follower had been cut off, which turned a brief
outage into such a wait. A demotion to two voters now needs a response from that follower after the timeout.
