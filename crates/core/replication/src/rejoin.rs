//! Carries out the rejoin rule: collects reports and copies the highest log.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_protocol::cluster::{Placement, ResumeRequest};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::eras::ERA_TERM_COUNT;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use rand::Rng;

use crate::context::{Context, WorkerState};
use crate::fencing::{Epoch, EpochList};
use crate::forks::Forks;
use crate::lineage::{Comparison, Evidence};
use crate::log::{MEMBERSHIP_KIND, ReplicaLog, encode_membership};
use crate::membership::{MIN_VOTER_COUNT, Membership, MembershipRecord, WorkerList};
use crate::message::{EntryChecksum, Fetch, GroupMessage, LogSegment};
use crate::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};
use crate::resume_rule::{Attestation, decide_resume_step};

/// The time without a response after which a fetch is repeated, or the peers are queried again if its source is unreachable.
const FETCH_INTERVAL: Duration = Duration::from_millis(300);
/// The time without a response after which a reachable source is presumed to have no replica any more.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The time after which a wait for lost disks is logged. A shorter one may come from an old report.
const DISK_WAIT_LOG_DELAY: Duration = Duration::from_secs(1);
/// How long a rejoin with only one other elector waits for the first message of a further member, and for its report.
const WITNESS_CONTACT_TIMEOUT: Duration = Duration::from_millis(300);
const WITNESS_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// After a clean stop, a rejoin waits this long for all its peers, which usually start together.
const RESUME_DELAY: Duration = Duration::from_secs(2);

pub struct Rejoin {
    nonce: u64,
    /// The latest report of each peer, newest first, so that of two equal logs the copy uses one that responds.
    reports: Vec<(WorkerId, Report)>,
    queried_peers: BTreeSet<WorkerId>,
    /// The peers whose query has been answered with another since the last tick. Two rejoins could otherwise do that forever.
    requeried_peers: BTreeSet<WorkerId>,
    pub awaited_peers: WorkerList,
    /// The replicas whose disks the rejoin waits for, and the time since it began to.
    pub empty_replicas: WorkerList,
    disk_wait_duration: Duration,
    /// Whether the last step depended on other replicas, and not on this one's copy.
    pub is_waiting: bool,
    /// That of the log at the start. A later commit could be missing from the highest of the earlier reports.
    evidence: Evidence,
    /// [`ReplicaLog::has_led_end`], until every elector has had the chance to contradict that entry.
    pub has_unverified_end: bool,
    /// The time since the rule first allowed the rejoin to finish.
    witness_wait_duration: Option<Duration>,
    copy: Option<LogCopy>,
    elapsed_duration: Duration,
    /// The process whose clean stop has left the log. Only the first rejoin after a start has one.
    pub clean_stop_epoch: Option<Epoch>,
    /// The nodes without which the operator has vouched for the disk, as it is during this rejoin.
    pub absent_nodes: BTreeSet<NodeId>,
    /// Whether the rule allows the rejoin to finish, but the control group must first record it for a peer with a stalled disk.
    pub is_awaiting_permit: bool,
    /// The sender of the last append since the last request for a snapshot, and its term.
    pub leader: Option<(WorkerId, u64)>,
}

struct LogCopy {
    source: WorkerId,
    request: Fetch,
    is_request_due: bool,
    unanswered_duration: Duration,
}

fn create_report(log: &ReplicaLog, placement: &Placement, context: &Context) -> Report {
    let (fencing, storage) = (&context.worker.fencing, &*context.storage);
    let electors = BTreeSet::from_iter(log.membership().electors().chain(placement.replicas.iter().copied()));
    Report {
        term: log.hard_state().term,
        last: log.last(),
        membership: log.membership().clone(),
        reached_version: placement.is_initialized.then_some(placement.reached_version),
        is_incomplete: !log.is_complete(),
        epochs: fencing.list_epochs(placement.members().chain(log.membership().members()).chain([context.worker.id])),
        disk: (!storage.may_have_kept_entries(context.shard)).then(|| storage.get_disk_id()),
        first_disks: electors.into_iter().filter_map(|peer| Some((peer, storage.get_first_disk(peer)?))).collect(),
        previous_epoch: None,
        is_unsynced: !fencing.is_durable(),
        has_clean_stop: log.clean_stop_epoch().is_some(),
        evidence: log.get_evidence(context),
        comparison: Comparison::Consistent,
    }
}

/// Returns the report for the rejoin of `peer`, which has started with `evidence`.
pub fn answer_query(
    peer: WorkerId,
    nonce: u64,
    evidence: &Evidence,
    hides_demotion: bool,
    log: &ReplicaLog,
    placement: &Placement,
    context: &mut Context,
) -> Result<GroupMessage, StateError> {
    let comparison = log.compare_evidence(evidence, context)?;
    let mut report = Box::new(Report { comparison, ..create_report(log, placement, context) });
    if let Some(end) = log.find_end_before_demotion(peer, context).filter(|_| hides_demotion) {
        (report.last, report.membership) = end;
    }
    Ok(GroupMessage::Report { nonce, report, checksum: log.compute_checksum(evidence.last.position(), context)? })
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
            disk_wait_duration: Duration::ZERO,
            is_waiting: false,
            evidence: Evidence::default(),
            has_unverified_end: false,
            witness_wait_duration: None,
            copy: None,
            elapsed_duration: Duration::ZERO,
            clean_stop_epoch: None,
            absent_nodes: BTreeSet::new(),
            is_awaiting_permit: false,
            leader: None,
        }
    }

    /// Makes a rejoin that has sent nothing yet start from `log`.
    pub fn set_initial_log(&mut self, log: &ReplicaLog, context: &Context) {
        (self.evidence, self.has_unverified_end) = (log.get_evidence(context), log.has_led_end());
    }

    /// Returns whether a peer's log continues after a loss of data that an operator of an earlier version has accepted, and
    /// that this replica has missed. `log` may then hold lost entries, and has no leadership ids that would show them.
    pub fn has_missed_accepted_loss(&self, log: &ReplicaLog) -> bool {
        let own_era = log.hard_state().term / ERA_TERM_COUNT;
        log.last().index > 0
            && log.get_lineage().current.id == 0
            && self.reports.iter().any(|(_, report)| report.last.term / ERA_TERM_COUNT > own_era)
    }

    fn find_report(&self, peer: WorkerId) -> Option<&Report> {
        self.reports.iter().find(|(reporter, _)| *reporter == peer).map(|(_, report)| report)
    }

    fn send_query(&self, peer: WorkerId, context: &mut Context) {
        let (claim, disk) = (context.worker.fencing.own_claim().clone(), context.storage.get_disk_id());
        let evidence = Box::new(self.evidence);
        context.send_message(peer, GroupMessage::Query { nonce: self.nonce, claim, disk, evidence });
    }

    /// Queries `peer` unless that was done before. A stale disk and a stale placement may not name the current members.
    pub fn add_peer(&mut self, peer: WorkerId, context: &mut Context) {
        if peer != context.worker.id && self.queried_peers.insert(peer) {
            self.send_query(peer, context);
        }
    }

    /// Repeats the query to `peer` if the first one came before its start.
    pub fn handle_query(&mut self, peer: WorkerId, context: &mut Context) {
        self.discard_fenced_reports(context);
        if self.find_report(peer).is_none() && self.requeried_peers.insert(peer) {
            self.queried_peers.remove(&peer);
            self.add_peer(peer, context);
        }
    }

    pub fn handle_report(
        &mut self,
        from: WorkerId,
        nonce: u64,
        mut report: Report,
        checksum: Option<EntryChecksum>,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if nonce != self.nonce {
            return Ok(());
        }
        // The leaderships come first, because another entry within one leadership may make this replica discard its log.
        if report.comparison == Comparison::Forked
            || log.compare_evidence(&report.evidence, context)? == Comparison::Forked
            || checksum.map_or(Ok(false), |checksum| log.has_other_entry(checksum, context))?
        {
            report.comparison = Comparison::Forked;
        }
        context.worker.fencing.learn_epochs(report.epochs.iter().copied());
        if let Some(disk) = report.disk {
            context.worker.fencing.learn_disk(from, disk, context.storage);
        }
        report.membership.members().for_each(|member| self.add_peer(member, context));
        self.reports.retain(|(reporter, _)| *reporter != from);
        self.reports.insert(0, (from, report));
        Ok(())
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
            (copy.is_request_due, copy.unanswered_duration) = (true, Duration::ZERO);
        }
        Ok(false)
    }

    pub fn handle_tick(&mut self, log: &ReplicaLog, context: &mut Context) {
        let tick_interval = context.worker.options.tick_interval;
        self.elapsed_duration += tick_interval;
        self.requeried_peers.clear();
        self.witness_wait_duration = self.witness_wait_duration.map(|duration| duration + tick_interval);
        self.disk_wait_duration = if self.empty_replicas.is_empty() {
            Duration::ZERO
        } else {
            self.disk_wait_duration.saturating_add(tick_interval)
        };
        if self.disk_wait_duration == DISK_WAIT_LOG_DELAY {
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
            copy.unanswered_duration += tick_interval;
            let timeout = if context.worker.peers.is_reachable(copy.source) { FETCH_TIMEOUT } else { FETCH_INTERVAL };
            if copy.unanswered_duration < timeout {
                copy.is_request_due |= context.worker.options.is_period_start(copy.unanswered_duration, FETCH_INTERVAL);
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

    /// Returns the leader instead of `source` if it has reported the term that is being copied. Only the sender of a snapshot
    /// keeps the entries after it, so the leader might otherwise have to send a second one.
    pub fn choose_snapshot_source(&mut self, source: WorkerId) -> WorkerId {
        let (leader, copied_term) = (self.leader.take(), self.copy.as_ref().map(|copy| copy.request.target.term));
        let is_suitable = |&(leader, term): &(WorkerId, u64)| {
            let is_consistent =
                |report: &Report| report.comparison == Comparison::Consistent && report.last.term == term;
            Some(term) == copied_term && self.find_report(leader).is_some_and(is_consistent)
        };
        leader.filter(is_suitable).map_or(source, |(leader, _)| leader)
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
        forks: &mut Forks,
        context: &mut Context,
    ) -> Result<bool, StateError> {
        let members = placement.members().chain(log.membership().members());
        members.chain(log.forked_peers().keys().copied()).for_each(|peer| self.add_peer(peer, context));
        if is_injected(Defect::VoteFromRolledBackDisk) && log.last().index > 0 {
            return Ok(log.is_durable(context));
        }
        log.apply_committed(context)?;
        self.discard_fenced_reports(context);
        self.awaited_peers.clear();
        self.empty_replicas.clear();
        let copy = self.copy.take();
        let mut step = self.decide_step(placement, log, forks, context)?;
        if placement.members().all(|member| member != context.worker.id) {
            // The replica only waits for `has_successor`.
            step = RejoinStep::Await(WorkerList::new());
        }
        self.is_awaiting_permit = matches!(step, RejoinStep::Finish { .. }) && self.needs_permit(context);
        self.is_waiting = !forks.is_empty()
            || self.is_awaiting_permit
            || matches!(step, RejoinStep::Await(_) | RejoinStep::AwaitDisks(_));
        if !forks.is_empty() {
            return Ok(false);
        }
        if !matches!(step, RejoinStep::Await(_)) && std::mem::take(&mut self.has_unverified_end) {
            // Fetches may be waiting for this.
            context.set_timer(context.now);
        }
        match step {
            RejoinStep::Await(peers) => self.awaited_peers = peers,
            RejoinStep::AwaitDisks(replicas) => self.empty_replicas = replicas,
            RejoinStep::Forked(_) => unreachable!("`decide_step` has moved it to `forks`"),
            RejoinStep::Form if placement.replicas.len() < MIN_VOTER_COUNT => {}
            // The group may have formed although the placement does not show it.
            RejoinStep::Form if context.storage.may_have_kept_entries(context.shard) => {}
            RejoinStep::Form => {
                let position = LogPosition { term: 1, index: 1 };
                let record = MembershipRecord {
                    membership: Membership::from_placement(placement),
                    former_voters: WorkerList::new(),
                };
                let data = encode_membership(&record, &EpochList::new());
                log.adopt_term(position.term.max(log.hard_state().term), context);
                log.append_entries(&[LogEntry { position, kind: MEMBERSHIP_KIND, data }], context)?;
                log.mark_complete(context);
            }
            RejoinStep::Copy { term, source, target } => {
                log.adopt_term(term, context);
                let next_index = target.index.min(log.last().index + 1);
                let request = Fetch { nonce: self.nonce, target, next_index };
                let copy = self.copy.insert(
                    copy.filter(|copy| (copy.source, copy.request.target) == (source, target)).unwrap_or(LogCopy {
                        source,
                        request,
                        is_request_due: true,
                        unanswered_duration: Duration::ZERO,
                    }),
                );
                // Waiting for the disk bounds the memory of the copy.
                if log.is_durable(context) && std::mem::take(&mut copy.is_request_due) {
                    context.send_message(
                        source,
                        GroupMessage::Fetch { request: copy.request, evidence: Box::new(self.evidence) },
                    );
                }
            }
            RejoinStep::Finish { .. }
                if self.is_awaiting_permit || self.is_awaiting_witness(log.membership(), context.worker) => {}
            RejoinStep::Finish { term } => {
                log.adopt_term(term, context);
                log.mark_complete(context);
                return Ok(log.is_durable(context) && context.worker.fencing.is_durable());
            }
        }
        Ok(false)
    }

    /// Returns the step that the rule permits, after moving the reports that contradict `log` to `forks`.
    fn decide_step(
        &mut self,
        placement: &Placement,
        log: &mut ReplicaLog,
        forks: &mut Forks,
        context: &mut Context,
    ) -> Result<RejoinStep, StateError> {
        let own_report = create_report(log, placement, context);
        loop {
            let is_lost = |peer| context.worker.peers.is_lost(peer);
            let step = decide_rejoin_step(context.worker.id, &own_report, &self.reports, placement, is_lost);
            let step = self.try_resuming(&own_report, placement, context).unwrap_or(step);
            let forked_peer = match step {
                RejoinStep::Forked(peer) => Some(peer),
                // The copied log may contradict a report that the initial one did not.
                RejoinStep::Finish { .. } => self.find_contradicted_peer(log, context)?,
                _ => None,
            };
            let Some((peer, report)) = self.reports.extract_if(.., |(peer, _)| Some(*peer) == forked_peer).next()
            else {
                return Ok(step);
            };
            forks.report_fork(peer, report.last, log, context);
        }
    }

    /// Returns why this rejoin may do without a peer.
    pub fn get_resume_request(&self) -> Option<ResumeRequest> {
        if !self.absent_nodes.is_empty() {
            return Some(ResumeRequest::Operator);
        }
        let epoch = self.clean_stop_epoch.filter(|_| self.elapsed_duration >= RESUME_DELAY)?;
        Some(ResumeRequest::CleanStop { epoch: epoch.0 })
    }

    fn try_resuming(&self, own_report: &Report, placement: &Placement, context: &Context) -> Option<RejoinStep> {
        let (request, worker) = (self.get_resume_request()?, &*context.worker);
        // The control group cannot record its own resumption, so it never relies on that record.
        let is_control_group = context.shard == ShardId::CONTROL;
        let is_recorded = !is_control_group && worker.resume_permit.covers(worker.fencing.own_epoch().0, request);
        let is_absent = |peer: WorkerId| self.absent_nodes.contains(&peer.node());
        let attestation = match request {
            ResumeRequest::Operator => {
                (is_recorded || is_control_group).then_some(Attestation::Operator { is_absent: &is_absent })?
            }
            ResumeRequest::CleanStop { epoch } => Attestation::CleanStop { epoch: Epoch(epoch), is_recorded },
            ResumeRequest::UnsyncedPeer => return None,
        };
        decide_resume_step(
            worker.id,
            own_report,
            &self.reports,
            placement,
            |peer| worker.peers.is_lost(peer),
            attestation,
        )
    }

    /// After a crash, a peer whose disk has stalled since its clean stop would confirm this worker's earlier stop, as an absent
    /// one would. The control group resumes from a clean stop only with enough voters for another witness.
    fn needs_permit(&self, context: &Context) -> bool {
        let WorkerState { resume_permit, fencing, .. } = &*context.worker;
        context.shard != ShardId::CONTROL
            && self.reports.iter().any(|(_, report)| report.needs_permit())
            && !resume_permit.covers(fencing.own_epoch().0, ResumeRequest::UnsyncedPeer)
    }

    fn find_contradicted_peer(&self, log: &ReplicaLog, context: &mut Context) -> Result<Option<WorkerId>, StateError> {
        for (peer, report) in &self.reports {
            if log.compare_evidence(&report.evidence, context)? == Comparison::Forked {
                return Ok(Some(*peer));
            }
        }
        Ok(None)
    }

    /// Returns whether a peer's log has all that this one has seen committed, and a membership without worker `id`.
    pub fn has_successor(&self, id: WorkerId) -> bool {
        self.reports.iter().any(|(_, report)| {
            !report.is_incomplete
                && report.comparison == Comparison::Consistent
                && report.membership.members().all(|member| member != id)
        })
    }

    /// Returns whether a peer's log names worker `id` as an elector.
    pub fn is_reported_elector(&self, id: WorkerId) -> bool {
        self.reports.iter().any(|(_, report)| report.membership.electors().any(|elector| elector == id))
    }

    /// Returns whether two reachable voters have reported complete logs, from which the rule allows a copy.
    pub fn has_complete_quorum(&self, worker: &WorkerState) -> bool {
        let sources = self.reports.iter().filter(|(peer, report)| {
            !report.is_incomplete && report.membership.voters.contains(peer) && worker.peers.is_reachable(*peer)
        });
        self.awaited_peers.is_empty() && self.empty_replicas.is_empty() && sources.count() >= MIN_VOTER_COUNT
    }

    /// The only other elector may be a superseded process, whose successor a rollback has erased from this disk. A member that does not
    /// vote in that process's membership may know the successor, so it gets the time to say so.
    fn is_awaiting_witness(&mut self, membership: &Membership, worker: &WorkerState) -> bool {
        let wait_duration = *self.witness_wait_duration.get_or_insert_default();
        let is_awaited = |&peer: &WorkerId| {
            let has_sent_message = worker.peers.has_sent_message(peer);
            worker.peers.is_reachable(peer)
                && wait_duration < if has_sent_message { WITNESS_REPORT_TIMEOUT } else { WITNESS_CONTACT_TIMEOUT }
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
