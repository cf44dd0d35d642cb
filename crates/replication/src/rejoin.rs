//! Carries out the rejoin rule: collects reports and copies the highest log.

use std::collections::BTreeSet;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::context::Context;
use crate::log::{MEMBERSHIP_KIND, ReplicaLog, encode_membership};
use crate::membership::{MIN_VOTER_COUNT, Membership, WorkerList};
use crate::message::{Fetch, GroupMessage, LogSegment};
use crate::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};

/// The ticks without a response after which a fetch is repeated, and the peers are queried again.
const FETCH_TIMEOUT_TICKS: u32 = 3;

pub struct Rejoin {
    nonce: u64,
    /// The latest report of each peer, newest first, so that of two equal logs the copy uses one that responds.
    reports: Vec<(WorkerId, Report)>,
    queried_peers: BTreeSet<WorkerId>,
    pub awaited_peers: WorkerList,
    copy: Option<LogCopy>,
}

struct LogCopy {
    source: WorkerId,
    request: Fetch,
    is_request_due: bool,
    unanswered_ticks: u32,
}

pub fn create_report(log: &ReplicaLog, placement: &Placement) -> Report {
    Report {
        term: log.ballot().term,
        last: log.last(),
        membership: log.membership().clone(),
        reached_version: placement.is_initialized.then_some(placement.reached_version),
    }
}

impl Rejoin {
    pub fn new(reports: Vec<(WorkerId, Report)>, context: &mut Context) -> Self {
        Self {
            nonce: context.worker.random.random(),
            reports,
            queried_peers: BTreeSet::new(),
            awaited_peers: WorkerList::new(),
            copy: None,
        }
    }

    /// Queries `peer` unless that was done before. A stale disk and a stale placement may not name the current members.
    pub fn add_peer(&mut self, peer: WorkerId, context: &mut Context) {
        if peer != context.worker.id && self.queried_peers.insert(peer) {
            context.send_message(peer, GroupMessage::Query { nonce: self.nonce });
        }
    }

    /// Repeats the query to `peer`, which has just started, if the first one came too early.
    pub fn handle_query(&mut self, peer: WorkerId, context: &mut Context) {
        if self.reports.iter().all(|(reporter, _)| *reporter != peer) {
            self.queried_peers.remove(&peer);
            self.add_peer(peer, context);
        }
    }

    pub fn handle_report(&mut self, from: WorkerId, nonce: u64, report: Report, context: &mut Context) {
        if nonce == self.nonce {
            report.membership.members().for_each(|member| self.add_peer(member, context));
            self.reports.retain(|(reporter, _)| *reporter != from);
            self.reports.insert(0, (from, report));
        }
    }

    /// Stores the response to `request`, and returns whether a snapshot must be downloaded first.
    pub fn handle_segment(
        &mut self,
        request: Fetch,
        segment: &LogSegment,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<bool, StateError> {
        let Some(copy) = self.copy.as_mut().filter(|copy| copy.request == request) else { return Ok(false) };
        if log.contains(segment.previous, context) {
            let known_count = segment.entries.iter().take_while(|entry| log.contains(entry.position, context)).count();
            log.append_entries(&segment.entries[known_count..], context)?;
            log.commit_through(segment.commit_index.min(segment.last_index()));
            copy.request.next_index = segment.last_index() + 1;
        } else if segment.is_compacted {
            return Ok(true);
        } else {
            copy.request.next_index = log.commit_index() + 1;
        }
        if copy.request != request {
            (copy.is_request_due, copy.unanswered_ticks) = (true, 0);
        }
        Ok(false)
    }

    pub fn handle_tick(&mut self, log: &ReplicaLog, context: &mut Context) {
        // New reports would move the target of a rejoin that makes progress, so that it might never end.
        if !log.is_durable(context) {
            return;
        }
        if let Some(copy) = &mut self.copy {
            copy.unanswered_ticks += 1;
            if copy.unanswered_ticks < FETCH_TIMEOUT_TICKS {
                return;
            }
            // The rule does not need a learner's report, so a failed learner must not remain the source.
            self.reports
                .retain(|(peer, report)| *peer != copy.source || report.membership.electors().any(|id| id == *peer));
            self.copy = None;
        }
        for &peer in &self.queried_peers {
            context.send_message(peer, GroupMessage::Query { nonce: self.nonce });
        }
    }

    /// Restarts the copy from the end of the log, which a snapshot has replaced.
    pub fn handle_snapshot(&mut self) {
        self.copy = None;
    }

    /// Returns whether the replica may take part in Raft.
    pub fn advance(
        &mut self,
        placement: &Placement,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<bool, StateError> {
        placement.members().chain(log.membership().members()).for_each(|member| self.add_peer(member, context));
        if is_injected(Defect::VoteFromRolledBackDisk) && log.last().index > 0 {
            return Ok(log.is_durable(context));
        }
        log.apply_committed(context)?;
        let is_lost = |peer| context.worker.peers.is_lost(peer);
        self.reports.retain(|(peer, _)| !is_lost(*peer));
        self.awaited_peers.clear();
        let copy = self.copy.take();
        match decide_rejoin_step(context.worker.id, &create_report(log, placement), &self.reports, placement, is_lost) {
            RejoinStep::Await(peers) => self.awaited_peers = peers,
            RejoinStep::Form if placement.replicas.len() < MIN_VOTER_COUNT => {}
            // The group may have formed although the placement does not show it.
            RejoinStep::Form if context.storage.may_have_kept_entries(context.shard) => {}
            RejoinStep::Form => {
                let position = LogPosition { term: 1, index: 1 };
                let data = encode_membership(&Membership::from_placement(placement));
                log.adopt_term(position.term.max(log.ballot().term), context);
                log.append_entries(&[LogEntry { position, kind: MEMBERSHIP_KIND, data }], context)?;
            }
            RejoinStep::Copy { term, source, target } => {
                log.adopt_term(term, context);
                let request = Fetch { nonce: self.nonce, target, next_index: target.index.min(log.last().index + 1) };
                let copy = self.copy.insert(
                    copy.filter(|copy| (copy.source, copy.request.target) == (source, target)).unwrap_or(LogCopy {
                        source,
                        request,
                        is_request_due: true,
                        unanswered_ticks: 0,
                    }),
                );
                // Waiting for the disk bounds the memory of the copy.
                if log.is_durable(context) && std::mem::take(&mut copy.is_request_due) {
                    context.send_message(source, GroupMessage::Fetch(copy.request));
                }
            }
            RejoinStep::Finish { term } => {
                log.adopt_term(term, context);
                return Ok(log.is_durable(context));
            }
        }
        Ok(false)
    }
}
