//! Carries out the rejoin rule: collects reports and copies the highest log.

use std::collections::BTreeSet;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::{DiskId, LogEntry, LogPosition, get_next_era_term};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::context::{Context, WorkerState};
use crate::fencing::EpochList;
use crate::log::{MEMBERSHIP_KIND, ReplicaLog, encode_membership};
use crate::membership::{MIN_VOTER_COUNT, Membership, WorkerList};
use crate::message::{Fetch, GroupMessage, LogSegment};
use crate::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};

/// The ticks without a response after which a fetch is repeated, and the peers are queried again.
const FETCH_TIMEOUT_TICKS: u32 = 3;
/// The ticks after which a wait for lost disks is logged. A shorter one may come from an old report.
const DISK_WAIT_LOG_TICKS: u32 = 10;
/// How long a rejoin with only one other elector waits for the first message of a further member, and for its report.
const WITNESS_CONTACT_TICKS: u32 = 3;
const WITNESS_REPORT_TICKS: u32 = 20;

pub struct Rejoin {
    nonce: u64,
    /// The latest report of each peer, newest first, so that of two equal logs the copy uses one that responds.
    reports: Vec<(WorkerId, Report)>,
    queried_peers: BTreeSet<WorkerId>,
    /// The peers whose query has been answered with another since the last tick. Two rejoins could otherwise do that forever.
    requeried_peers: BTreeSet<WorkerId>,
    pub awaited_peers: WorkerList,
    /// The replicas whose disks the rejoin waits for, and the ticks since it began to.
    pub empty_replicas: WorkerList,
    disk_wait_ticks: u32,
    /// The least term in which the group continues, once an operator has accepted the loss of those disks.
    accepted_term: Option<u64>,
    /// The term of the log's last entry or of the last vote, whichever was later when the rejoin began. `None` if it was empty.
    /// An election starts an era, so its voters belong to the era before they store an entry of it.
    initial_term: Option<u64>,
    /// The disks of the peers with which this replica has last waited for the acceptance of a loss. The era that they start
    /// continues the highest of their logs and this one.
    waiting_disks: Vec<DiskId>,
    /// [`ReplicaLog::get_led_end`], until every elector has had the chance to contradict that entry.
    pub led_end: Option<LogPosition>,
    /// The ticks since the rule first allowed the rejoin to finish.
    witness_wait_ticks: Option<u32>,
    copy: Option<LogCopy>,
}

struct LogCopy {
    source: WorkerId,
    request: Fetch,
    is_request_due: bool,
    unanswered_ticks: u32,
}

pub fn create_report(log: &ReplicaLog, placement: &Placement, context: &Context) -> Report {
    let (fencing, storage) = (&context.worker.fencing, &*context.storage);
    let electors = BTreeSet::from_iter(log.membership().electors().chain(placement.replicas.iter().copied()));
    Report {
        term: log.ballot().term,
        last: log.last(),
        membership: log.membership().clone(),
        reached_version: placement.is_initialized.then_some(placement.reached_version),
        is_incomplete: !log.is_complete(),
        epochs: fencing.list_epochs(placement.members().chain(log.membership().members()).chain([context.worker.id])),
        disk: (!storage.may_have_kept_entries(context.shard)).then(|| storage.get_disk_id()),
        first_disks: electors.into_iter().filter_map(|peer| Some((peer, storage.get_first_disk(peer)?))).collect(),
        is_unsynced: !fencing.is_durable(),
    }
}

impl Rejoin {
    pub fn new(reports: Vec<(WorkerId, Report)>, context: &mut Context) -> Self {
        Self {
            nonce: context.worker.random.random(),
            reports,
            queried_peers: BTreeSet::new(),
            requeried_peers: BTreeSet::new(),
            awaited_peers: WorkerList::new(),
            empty_replicas: WorkerList::new(),
            disk_wait_ticks: 0,
            accepted_term: None,
            initial_term: None,
            waiting_disks: Vec::new(),
            led_end: None,
            witness_wait_ticks: None,
            copy: None,
        }
    }

    /// Makes a rejoin that has sent nothing yet start from `log`.
    pub fn set_initial_log(&mut self, log: &ReplicaLog) {
        self.led_end = log.get_led_end();
        self.initial_term = (log.last().index > 0).then(|| log.last().term.max(log.voted_term()));
    }

    pub fn create_own_report(&self, log: &ReplicaLog, placement: &Placement, context: &Context) -> Report {
        let report = create_report(log, placement, context);
        match self.accepted_term {
            Some(term) => Report { is_incomplete: false, term: term.max(report.term), ..report },
            None => report,
        }
    }

    pub fn accept_data_loss(&mut self, era_term: u64, log: &ReplicaLog) {
        if !self.empty_replicas.is_empty() {
            let terms = self.reports.iter().map(|(_, report)| report.last.term);
            self.accepted_term.get_or_insert(get_next_era_term(terms.fold(log.last().term, u64::max)).max(era_term));
        }
    }

    /// Fails if the initial log may have entries that the group of `report` has given up. They may already be applied.
    pub fn check_era(&self, report: &Report) -> Result<(), StateError> {
        if report.disk.is_some_and(|disk| self.waiting_disks.contains(&disk)) {
            return Ok(());
        }
        match self.initial_term.filter(|&term| get_next_era_term(term) <= report.last.term) {
            Some(term) => Err(StateError(format!("its log ends in term {term}, before an accepted loss of data"))),
            None => Ok(()),
        }
    }

    fn send_query(&self, peer: WorkerId, context: &mut Context) {
        let (claim, disk) = (context.worker.fencing.own_claim().clone(), context.storage.get_disk_id());
        context.send_message(peer, GroupMessage::Query { nonce: self.nonce, claim, disk, led_end: self.led_end });
    }

    /// Queries `peer` unless that was done before. A stale disk and a stale placement may not name the current members.
    pub fn add_peer(&mut self, peer: WorkerId, context: &mut Context) {
        if peer != context.worker.id && self.queried_peers.insert(peer) {
            self.send_query(peer, context);
        }
    }

    /// Repeats the query to `peer`, which has just started, if the first one came too early.
    pub fn handle_query(&mut self, peer: WorkerId, context: &mut Context) {
        self.discard_fenced_reports(context);
        if self.reports.iter().all(|(reporter, _)| *reporter != peer) && self.requeried_peers.insert(peer) {
            self.queried_peers.remove(&peer);
            self.add_peer(peer, context);
        }
    }

    pub fn handle_report(&mut self, from: WorkerId, nonce: u64, report: Report, context: &mut Context) {
        if nonce == self.nonce {
            context.worker.fencing.learn_epochs(report.epochs.iter().copied());
            if let Some(disk) = report.disk {
                context.worker.fencing.learn_disk(from, disk, context.storage);
            }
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
        self.requeried_peers.clear();
        self.witness_wait_ticks = self.witness_wait_ticks.map(|ticks| ticks.saturating_add(1));
        self.disk_wait_ticks = if self.empty_replicas.is_empty() { 0 } else { self.disk_wait_ticks.saturating_add(1) };
        if self.disk_wait_ticks == DISK_WAIT_LOG_TICKS {
            tracing::error!(
                shard = %context.shard,
                empty_replicas = Vec::from_iter(self.empty_replicas.iter().map(WorkerId::to_string)).join(", "),
                "the shard waits, because its newest turns may be only on the disks that these replicas have lost; \
                 start their nodes with the intact data directories, or see `kenvat status`"
            );
        }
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
            self.send_query(peer, context);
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
        self.discard_fenced_reports(context);
        let is_lost = |peer| context.worker.peers.is_lost(peer);
        self.awaited_peers.clear();
        self.empty_replicas.clear();
        let own_report = self.create_own_report(log, placement, context);
        let copy = self.copy.take();
        let step = decide_rejoin_step(context.worker.id, &own_report, &self.reports, placement, is_lost);
        if self.led_end.take_if(|_| !matches!(step, RejoinStep::Await(_))).is_some() {
            // Fetches may be waiting for this.
            context.set_timer(context.now);
        }
        if let RejoinStep::AwaitDisks(_) | RejoinStep::AwaitAcceptance { .. } = step {
            self.waiting_disks = self.reports.iter().filter_map(|(_, report)| report.disk).collect();
        }
        match step {
            RejoinStep::Await(peers) => self.awaited_peers = peers,
            RejoinStep::AwaitDisks(replicas) => self.empty_replicas = replicas,
            RejoinStep::AwaitAcceptance { lost, survivor, term }
                if self.accepted_term.is_some() && survivor == context.worker.id =>
            {
                let voters = WorkerList::from_slice(&[survivor, lost[0]]);
                let membership = Membership { voters, transitional: None, ..log.membership().clone() };
                tracing::warn!(shard = %context.shard, ?membership, "continuing without a quorum of lost replicas");
                let position = LogPosition { term: term + 1, index: log.last().index + 1 };
                let data = encode_membership(&membership, &context.worker.fencing.list_epochs(membership.members()));
                log.adopt_term(position.term, context);
                log.append_entries(&[LogEntry { position, kind: MEMBERSHIP_KIND, data }], context)?;
                log.mark_complete(context);
                // This log starts the era, and may be its only complete copy.
                self.initial_term = None;
            }
            RejoinStep::AwaitAcceptance { lost, .. } => self.empty_replicas = lost,
            RejoinStep::Form if placement.replicas.len() < MIN_VOTER_COUNT => {}
            // The group may have formed although the placement does not show it.
            RejoinStep::Form if context.storage.may_have_kept_entries(context.shard) => {}
            RejoinStep::Form => {
                let position = LogPosition { term: 1, index: 1 };
                let data = encode_membership(&Membership::from_placement(placement), &EpochList::new());
                log.adopt_term(position.term.max(log.ballot().term), context);
                log.append_entries(&[LogEntry { position, kind: MEMBERSHIP_KIND, data }], context)?;
                log.mark_complete(context);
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
            RejoinStep::Finish { .. } if self.is_awaiting_witness(log.membership(), context.worker) => {}
            RejoinStep::Finish { term } => {
                log.adopt_term(term, context);
                log.mark_complete(context);
                return Ok(log.is_durable(context) && context.worker.fencing.is_durable());
            }
        }
        Ok(false)
    }

    /// Returns whether two reachable voters have reported complete logs, from which the rule allows a copy.
    pub fn has_complete_quorum(&self, worker: &WorkerState) -> bool {
        let sources = self.reports.iter().filter(|(peer, report)| {
            !report.is_incomplete && report.membership.voters.contains(peer) && worker.peers.is_reachable(*peer)
        });
        self.awaited_peers.is_empty() && self.empty_replicas.is_empty() && sources.count() >= MIN_VOTER_COUNT
    }

    /// The only other elector may be a superseded process, whose successor this disk has forgotten. A member that does not
    /// vote in that process's membership may know the successor, so it gets the time to say so.
    fn is_awaiting_witness(&mut self, membership: &Membership, worker: &WorkerState) -> bool {
        let wait_ticks = *self.witness_wait_ticks.get_or_insert(0);
        let is_awaited = |&peer: &WorkerId| {
            let has_sent_message = worker.peers.has_sent_message(peer);
            worker.peers.is_reachable(peer)
                && wait_ticks < if has_sent_message { WITNESS_REPORT_TICKS } else { WITNESS_CONTACT_TICKS }
                && self.reports.iter().all(|(reporter, _)| *reporter != peer)
        };
        membership.electors().count() == MIN_VOTER_COUNT && self.queried_peers.iter().any(is_awaited)
    }

    fn discard_fenced_reports(&mut self, context: &Context) {
        let WorkerState { peers, fencing, .. } = &*context.worker;
        self.reports
            .retain(|(peer, report)| !peers.is_lost(*peer) && !report.is_superseded(*peer, fencing.get_epoch(*peer)));
    }
}
