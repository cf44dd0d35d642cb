//! One term of leadership: proposals, their replication and their commit.

mod maintenance;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::replica_storage::LogEntry;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{BatchId, Timestamp, WorkerId};
use maintenance::Handover;

use crate::Event;
use crate::consensus::{Consensus, ProgressState};
use crate::context::Context;
use crate::follower::Follower;
use crate::incarnation::Incarnations;
use crate::log::{BATCH_KIND, ReplicaLog};
use crate::message::{GroupMessage, RaftEnvelope, RaftMessage};

pub struct Leader {
    /// The index of the term's first entry. Once it is applied, the state includes every committed entry.
    first_index: u64,
    is_serving: bool,
    /// Whether the log marks this leadership as served.
    has_served: bool,
    followers: Vec<Follower>,
    /// Batches that are not in the log yet.
    proposals: VecDeque<(BatchId, Bytes)>,
    appended_batches: VecDeque<AppendedBatch>,
    uncommitted_bytes: usize,
    /// The time from the append of the last committed batch until it was applied.
    commit_latency: Duration,
    handover: Option<Handover>,
    duration_without_quorum: Duration,
}

struct AppendedBatch {
    id: BatchId,
    index: u64,
    size_bytes: usize,
    appended_at: Timestamp,
}

impl Leader {
    /// `log` must end with the term's first entry. `rival` is a follower whose last index is known from the election.
    pub fn new(
        rival: Option<(WorkerId, u64)>,
        consensus: &mut Consensus,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Self {
        let mut leader = Self {
            first_index: log.last().index,
            is_serving: false,
            has_served: false,
            followers: Vec::new(),
            proposals: VecDeque::new(),
            appended_batches: VecDeque::new(),
            uncommitted_bytes: 0,
            commit_latency: Duration::ZERO,
            handover: None,
            duration_without_quorum: Duration::ZERO,
        };
        leader.update_followers(consensus, log, context);
        // Starting at the end of a shorter log saves the round trip of a rejection.
        if let Some((id, last_index)) = rival.filter(|&(id, _)| leader.find_follower(id).is_some()) {
            consensus.get_progress_mut(id).next_idx = last_index.min(leader.first_index - 1) + 1;
        }
        context.worker.counters.elections_won += 1;
        tracing::info!(shard = %context.shard, term = log.last().term, "elected leader");
        leader
    }

    pub fn close(mut self, context: &mut Context) {
        for follower in &mut self.followers {
            follower.release_window(u64::MAX, context);
        }
        context.worker.budget.set_exempt(context.shard, false);
        if self.is_serving {
            context.emit_event(Event::LostLeadership { shard: context.shard });
        }
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving
    }

    pub fn propose(&mut self, batch: BatchId, data: Bytes) {
        if self.is_serving {
            self.uncommitted_bytes += data.len();
            self.proposals.push_back((batch, data));
        }
    }

    pub fn get_uncommitted(&self) -> (usize, usize) {
        (self.proposals.len() + self.appended_batches.len(), self.uncommitted_bytes)
    }

    pub fn find_follower(&mut self, id: WorkerId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.id == id)
    }

    pub fn has_current_followers(&self, consensus: &Consensus, log: &ReplicaLog) -> bool {
        self.followers.iter().all(|follower| follower.is_current(consensus.get_progress(follower.id), log))
    }

    pub fn list_lagging_followers(&self, consensus: &Consensus, log: &ReplicaLog) -> Vec<WorkerId> {
        let is_overdue = |follower: &&Follower| follower.is_catch_up_overdue(consensus.get_progress(follower.id), log);
        self.followers.iter().filter(is_overdue).map(|follower| follower.id).collect()
    }

    /// Moves the proposals into the log. During a hand-over they wait, so none is dropped if it fails.
    pub fn append_proposals(
        &mut self,
        consensus: &mut Consensus,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if self.is_serving && !std::mem::replace(&mut self.has_served, true) {
            log.mark_served(consensus.append_entry(context), context)?;
        }
        while let Some((id, data)) = self.proposals.pop_front_if(|_| self.handover.is_none()) {
            let (position, size_bytes) = (consensus.append_entry(context), data.len());
            log.append_entries(&[LogEntry { position, kind: BATCH_KIND, data }], context)?;
            self.appended_batches.push_back(AppendedBatch {
                id,
                index: position.index,
                size_bytes,
                appended_at: context.now,
            });
            context.worker.budget.record_proposal(size_bytes);
            context.worker.counters.proposed_batches += 1;
            context.worker.counters.proposed_bytes += size_bytes as u64;
        }
        Ok(())
    }

    /// Sends appends without waiting for the local disk. The term is durable, since the vote requests waited for it.
    pub fn send_appends(
        &mut self,
        consensus: &mut Consensus,
        incarnations: &Incarnations,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        let term = consensus.term();
        let send_request = |to, lineage, message, context: &mut Context| {
            let envelope = RaftEnvelope { token: incarnations.get_token(to), term, lineage, message };
            context.send_message(to, GroupMessage::Raft(envelope));
        };
        let needs_catch_up = !self.has_current_quorum(consensus, log, context);
        context.worker.budget.set_exempt(context.shard, needs_catch_up);
        for follower in &mut self.followers {
            let progress = consensus.get_progress_mut(follower.id);
            while let Some(segment) = follower.poll_append(progress, log, context)? {
                let lineage = (progress.state == ProgressState::Probe).then(|| Box::new(log.get_lineage()));
                send_request(follower.id, lineage, RaftMessage::Append(segment), context);
            }
        }
        // The request follows the last append on the same link, which saves waiting for its acknowledgment.
        if let Some(handover) = &mut self.handover
            && consensus.get_progress(handover.successor).next_idx > log.last().index
            && std::mem::take(&mut handover.is_request_due)
        {
            send_request(handover.successor, None, RaftMessage::TimeoutNow { last: log.last() }, context);
        }
        Ok(())
    }

    pub fn report_applied(&mut self, log: &ReplicaLog, context: &mut Context) {
        let shard = context.shard;
        if !self.is_serving && log.applied_index() >= self.first_index {
            self.is_serving = true;
            context.emit_event(Event::BecameLeader { shard, term: log.hard_state().term });
        }
        let mut last_batch = None;
        while let Some(batch) = self.appended_batches.pop_front_if(|batch| batch.index <= log.applied_index()) {
            self.uncommitted_bytes -= batch.size_bytes;
            self.commit_latency = context.now - batch.appended_at;
            context.worker.budget.record_commit(self.commit_latency, context.now);
            last_batch = Some(batch.id);
        }
        if let Some(batch) = last_batch {
            context.emit_event(Event::Committed { shard, batch });
        }
    }

    /// Returns whether a majority of the voters is reachable, and has been sent every committed entry.
    fn has_current_quorum(&self, consensus: &Consensus, log: &ReplicaLog, context: &Context) -> bool {
        let is_current = |&&voter: &&WorkerId| {
            voter == context.worker.id
                || consensus.get_progress(voter).next_idx > log.commit_index()
                    && context.worker.peers.is_reachable(voter)
        };
        let voters = &log.membership().voters;
        voters.iter().filter(is_current).count() > voters.len() / 2
    }

    fn update_followers(&mut self, consensus: &mut Consensus, log: &ReplicaLog, context: &mut Context) {
        let membership = log.membership();
        for mut follower in self.followers.extract_if(.., |follower| membership.members().all(|id| id != follower.id)) {
            follower.release_window(u64::MAX, context);
        }
        for id in membership.members() {
            if id != context.worker.id && self.find_follower(id).is_none() {
                // The raft crate has paused the progress for its own append of the first entry, which is not sent.
                consensus.get_progress_mut(id).resume();
                self.followers.push(Follower::new(id));
            }
        }
    }
}
