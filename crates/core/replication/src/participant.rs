//! A replica that has rejoined and takes part in Raft. It orders the protocol's writes and messages.

use std::collections::VecDeque;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, WriteSequence};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::Event;
use crate::consensus::{Consensus, ProgressState, StateRole};
use crate::context::Context;
use crate::election::Election;
use crate::follower::Follower;
use crate::forks::RequestFilter;
use crate::incarnation::Incarnations;
use crate::leader::Leader;
use crate::log::ReplicaLog;
use crate::message::{GroupMessage, LeaderEligibility, RaftEnvelope, RaftMessage};

/// Beyond this, the disk has stalled and further responses are dropped, as the network might drop them.
const MAX_HELD_MESSAGE_COUNT: usize = 4096;

pub struct Participant {
    pub consensus: Consensus,
    pub leader: Option<Leader>,
    pub request_filter: RequestFilter,
    election: Election,
    incarnations: Incarnations,
    /// Votes, vote requests and acknowledgments, which wait until the writes before them are durable.
    held_messages: VecDeque<HeldMessage>,
    /// The end of the log as of each write that is not durable yet.
    pending_positions: VecDeque<(WriteSequence, LogPosition)>,
    /// The last term for which [`Event::LeaderChanged`] was emitted.
    announced_term: u64,
    /// The term whose leader has asked this replica to succeed it.
    succession_term: Option<u64>,
    resignation: Option<Resignation>,
    /// The highest commit index that a leader has sent, which may be after the end of the log.
    pub leader_commit_index: u64,
}

/// A leadership that has ended with the adoption of a later term. The followers learn of it only once `sequence` is durable.
struct Resignation {
    sequence: WriteSequence,
    term: u64,
    /// The other voters that have the whole log.
    successors: Vec<WorkerId>,
}

struct HeldMessage {
    sequence: WriteSequence,
    to: WorkerId,
    envelope: RaftEnvelope,
}

impl Participant {
    pub fn new(log: &ReplicaLog, context: &mut Context) -> Self {
        let mut election = Election::default();
        // When a group forms or all its replicas restart, the preferred one wins and no hand-over is needed.
        if log.membership().get_preference(context.worker.id) != 0 {
            election.delay_campaign(context.worker.options.tick_interval * 2, context);
        }
        Self {
            consensus: Consensus::new(log, context),
            leader: None,
            request_filter: RequestFilter::default(),
            election,
            incarnations: Incarnations::new(context.worker.random.random()),
            held_messages: VecDeque::new(),
            pending_positions: VecDeque::new(),
            announced_term: 0,
            succession_term: None,
            resignation: None,
            leader_commit_index: 0,
        }
    }

    pub fn end_leadership(&mut self, context: &mut Context) {
        if let Some(leader) = self.leader.take() {
            leader.close(context);
        }
    }

    /// Fences the earlier incarnations of the rejoining `peer`. It must precede the report to that peer.
    pub fn handle_query(&mut self, peer: WorkerId, nonce: u64, context: &mut Context) {
        if self.consensus.leader() == Some(peer) {
            self.consensus.become_follower();
        }
        if self.incarnations.record_nonce(peer, nonce) {
            self.reset_follower(peer, context);
        }
    }

    /// Makes a leader resign and adopt `next_term`, if that is later than its own.
    pub fn adopt_later_term(
        &mut self,
        next_term: u64,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if self.leader.is_none() || next_term <= self.consensus.term() {
            return Ok(());
        }
        let is_successor =
            |&id: &WorkerId| id != context.worker.id && self.consensus.get_progress(id).matched == log.last().index;
        let successors = log.membership().voters.iter().copied().filter(is_successor).collect();
        let term = self.consensus.term();
        self.consensus.start_term(next_term);
        self.store_changes(&[], log, context)?;
        self.resignation = Some(Resignation { sequence: log.last_write(), term, successors });
        Ok(())
    }

    /// Hands over the previous term's leadership if a stalled disk holds back the messages of the adopted term.
    fn advance_resignation(&mut self, log: &ReplicaLog, context: &mut Context) {
        self.resignation.take_if(|resignation| {
            resignation.sequence <= context.storage.get_durable_sequence() || self.consensus.leader().is_some()
        });
        if let Some(Resignation { term, successors, .. }) = &self.resignation
            && context.worker.eligibility == LeaderEligibility::Resigning
            && let Some(&successor) = successors.iter().find(|&&id| {
                context.worker.peers.is_reachable(id)
                    && context.worker.peers.get_eligibility(id) != LeaderEligibility::Resigning
            })
        {
            let (token, message) =
                (self.incarnations.get_token(successor), RaftMessage::TimeoutNow { last: log.last() });
            context.send_message(
                successor,
                GroupMessage::Raft(RaftEnvelope { token, term: *term, lineage: None, message }),
            );
        }
    }

    fn reset_follower(&mut self, peer: WorkerId, context: &mut Context) {
        if let Some(follower) = self.find_follower(peer) {
            follower.release_window(u64::MAX, context);
            *follower = Follower::new(peer);
            self.consensus.reset_progress(peer);
        }
    }

    pub fn handle_message(
        &mut self,
        from: WorkerId,
        envelope: &RaftEnvelope,
        placement: &Placement,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        let RaftEnvelope { token, term, ref message, .. } = *envelope;
        let is_admitted = if message.is_response() {
            token == self.incarnations.get_token(from)
        } else {
            self.admit_request(from, term, message, log, context)
        };
        if !is_admitted {
            return Ok(());
        }
        self.consensus.handle_message(from, term, message);
        let mut entries: &[LogEntry] = &[];
        match message {
            RaftMessage::Append(segment) => {
                entries = &segment.entries;
                self.leader_commit_index = self.leader_commit_index.max(segment.commit_index);
            }
            RaftMessage::AppendAccepted { .. } | RaftMessage::AppendRejected { .. } => {
                if (term, StateRole::Leader) == (self.consensus.term(), self.consensus.role())
                    && let Some(follower) = self.leader.as_mut().and_then(|leader| leader.find_follower(from))
                {
                    let progress = self.consensus.get_progress_mut(from);
                    follower.handle_response(message, progress, context);
                    // It has lost acknowledged entries, and has rejoined by a membership that does not name this leader.
                    if matches!(message, RaftMessage::AppendRejected { hint, .. } if hint.index < progress.matched) {
                        self.reset_follower(from, context);
                    }
                }
            }
            RaftMessage::TimeoutNow { last } if *last == log.last() => self.succession_term = Some(term),
            _ => {}
        }
        self.store_changes(entries, log, context)?;
        self.hold_messages(Some(token), placement, log, context);
        Ok(())
    }

    pub fn handle_tick(&mut self, log: &ReplicaLog, context: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.handle_tick(&mut self.consensus, log, context);
        }
        if self.consensus.role() != StateRole::Leader {
            self.end_leadership(context);
        }
    }

    pub fn advance(
        &mut self,
        placement: &Placement,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        self.handle_durable(log, context);
        self.advance_resignation(log, context);
        if self.leader.is_none() {
            self.advance_election(log, context);
            self.store_changes(&[], log, context)?;
            self.hold_messages(None, placement, log, context);
            self.handle_durable(log, context);
        }
        log.commit_through(self.consensus.commit_index());
        log.apply_committed(context)?;
        if let Some(leader) = &mut self.leader {
            leader.report_applied(log, context);
            leader.append_proposals(&mut self.consensus, log, context)?;
            leader.converge_to_placement(placement, &mut self.consensus, log, context)?;
            leader.send_appends(&mut self.consensus, &self.incarnations, log, context)?;
            self.record_pending_position(log, context);
            self.hold_messages(None, placement, log, context);
        }
        Ok(())
    }

    /// Returns whether this replica leads, and has committed entries that it has yet to send to `peer`.
    pub fn is_catching_up(&self, peer: WorkerId, log: &ReplicaLog) -> bool {
        self.leader.is_some() && log.membership().members().any(|member| member == peer) && {
            let progress = self.consensus.get_progress(peer);
            progress.state != ProgressState::Replicate || progress.next_idx <= log.commit_index()
        }
    }

    fn find_follower(&mut self, id: WorkerId) -> Option<&mut Follower> {
        self.leader.as_mut()?.find_follower(id)
    }

    fn admit_request(
        &mut self,
        from: WorkerId,
        term: u64,
        request: &RaftMessage,
        log: &ReplicaLog,
        context: &Context,
    ) -> bool {
        // A peer that receives no responses can neither commit nor win, and must not keep others from doing so.
        if !context.worker.peers.is_reachable(from) {
            return false;
        }
        let next_term = self.consensus.term() + 1;
        let RaftMessage::VoteRequest { is_pre_vote: true, last } = *request else { return true };
        if term < next_term {
            return true;
        }
        if let Some(follower) = self.find_follower(from) {
            follower.is_probe_due = true;
        }
        // Heartbeats say nothing about groups, so this is how an idle follower learns that its leader has resigned.
        if self.leader.is_none() && self.consensus.leader().is_some_and(|leader| leader == from || term > next_term) {
            self.consensus.become_follower();
        }
        self.consensus.leader().is_none()
            && (term > next_term || !self.election.contest_pre_vote(from, last, &self.consensus, log, context))
    }

    fn advance_election(&mut self, log: &ReplicaLog, context: &mut Context) {
        if self.consensus.leader().is_some_and(|leader| !context.worker.peers.is_reachable(leader)) {
            self.consensus.become_follower();
        }
        let is_durable = log.is_durable(context);
        let is_successor = self.succession_term.take_if(|_| is_durable) == Some(self.consensus.term());
        if is_successor {
            self.consensus.start_campaign(false);
            self.election.await_result(log, context);
        } else if self.consensus.leader().is_some() {
            self.election = Election::default();
        } else if !log.is_sole_survivor(context) {
            self.election.advance(&mut self.consensus, log, context);
        } else if is_durable && self.consensus.role() != StateRole::Candidate {
            self.consensus.start_campaign(false);
        } else if is_durable {
            // The operator's declaration stands in for the lost voter's vote, though never for its acknowledgments.
            let vote = RaftMessage::VoteResponse { is_pre_vote: false, is_granted: true };
            for &voter in log.membership().voters.iter().filter(|&&voter| voter != context.worker.id) {
                self.consensus.handle_message(voter, self.consensus.term(), &vote);
            }
        }
    }

    /// Writes what the last step of `consensus` changed, the hard state first. `entries` are those that it was offered.
    fn store_changes(
        &mut self,
        entries: &[LogEntry],
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        log.save_hard_state(self.consensus.hard_state(), context);
        let is_leader = self.consensus.role() == StateRole::Leader;
        if !is_leader {
            self.end_leadership(context);
        }
        if let Some(position) = self.consensus.take_appended(context) {
            if is_leader {
                log.start_leadership(position, context)?;
                self.leader =
                    Some(Leader::new(std::mem::take(&mut self.election).rival, &mut self.consensus, log, context));
            } else {
                log.append_entries(&entries[(position.index - entries[0].position.index) as usize..], context)?;
                self.consensus.set_membership(log.membership());
            }
            self.record_pending_position(log, context);
        }
        log.commit_through(self.consensus.commit_index());
        if let Some(leader) = self.consensus.leader() {
            context.worker.peers.is_stale |= !is_leader && !context.worker.peers.contains(leader);
            let term = self.consensus.term();
            if std::mem::replace(&mut self.announced_term, term) != term {
                context.emit_event(Event::LeaderChanged { shard: context.shard, leader, term });
            }
        }
        Ok(())
    }

    fn record_pending_position(&mut self, log: &ReplicaLog, context: &Context) {
        if log.is_durable(context) {
            self.consensus.handle_durable(log.last());
        } else if self.pending_positions.back().is_none_or(|(_, position)| *position != log.last()) {
            self.pending_positions.push_back((log.last_write(), log.last()));
        }
    }

    /// Queues the output of `consensus`. Its responses answer the request that carried `request_token`.
    fn hold_messages(
        &mut self,
        request_token: Option<u64>,
        placement: &Placement,
        log: &ReplicaLog,
        context: &mut Context,
    ) {
        let mut has_granted_vote = false;
        let misses_voter = log.membership().voters.iter().any(|&voter| !context.worker.peers.is_reachable(voter));
        for (to, term, message) in self.consensus.drain_messages(placement.version, misses_voter) {
            has_granted_vote |= matches!(message, RaftMessage::VoteResponse { is_granted: true, .. });
            let token =
                request_token.filter(|_| message.is_response()).unwrap_or_else(|| self.incarnations.get_token(to));
            let lineage = matches!(message, RaftMessage::VoteRequest { .. }).then(|| Box::new(log.get_lineage()));
            if self.held_messages.len() < MAX_HELD_MESSAGE_COUNT {
                self.held_messages.push_back(HeldMessage {
                    sequence: log.last_write(),
                    to,
                    envelope: RaftEnvelope { token, term, lineage, message },
                });
            }
        }
        if has_granted_vote {
            self.election.await_result(log, context);
            if self.consensus.role() == StateRole::PreCandidate {
                self.consensus.become_follower();
            }
        }
    }

    fn handle_durable(&mut self, log: &ReplicaLog, context: &mut Context) {
        let durable = context.storage.get_durable_sequence();
        while let Some((_, position)) = self.pending_positions.pop_front_if(|(sequence, _)| *sequence <= durable) {
            self.consensus.handle_durable(position);
        }
        while let Some(HeldMessage { to, envelope, .. }) =
            self.held_messages.pop_front_if(|held| held.sequence <= durable)
        {
            if self
                .held_messages
                .front()
                .is_some_and(|next| next.sequence <= durable && next.to == to && next.envelope.supersedes(&envelope))
            {
                continue;
            }
            // The time for an election excludes the local sync. A replica that refuses its vote waits too, because
            // the candidate may win without it, and then the two would depose each other in turn.
            if let RaftMessage::VoteRequest { is_pre_vote: false, .. }
            | RaftMessage::VoteResponse { is_pre_vote: false, .. } = envelope.message
            {
                self.election.await_result(log, context);
            }
            context.send_message(to, GroupMessage::Raft(envelope));
        }
    }
}
