//! Carries out the rejoin rule: collects reports and copies the highest log.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, get_era, get_next_era_term};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, WorkerId};
use rand::Rng;

use crate::context::{Context, WorkerState};
use crate::fencing::{Epoch, EpochList};
use crate::log::{MEMBERSHIP_KIND, ReplicaLog, create_era_entry, encode_membership};
use crate::membership::{MIN_VOTER_COUNT, Membership, WorkerList};
use crate::message::{Fetch, GroupMessage, LogSegment};
use crate::rejoin_rule::{Acceptance, RejoinStep, Report, decide_rejoin_step};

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
    /// The latest one that this replica knows. It outlasts a discarded log.
    pub acceptance: Option<Acceptance>,
    /// Whether `acceptance` is valid, and its era has not started.
    is_awaiting_era: bool,
    /// Whether `acceptance` has become invalid before its era has started.
    is_acceptance_expired: bool,
    /// The era of the term in this replica's own report.
    own_era: u64,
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
    let era = log.get_era();
    Report {
        // No peer may discard its log for a partial copy, or get an era's term without that era's log.
        term: if get_era(log.ballot().term) > era { log.last().term } else { log.ballot().term },
        last: log.last(),
        membership: log.membership().clone(),
        reached_version: placement.is_initialized.then_some(placement.reached_version),
        is_incomplete: !log.is_complete(),
        epochs: fencing.list_epochs(placement.members().chain(log.membership().members()).chain([context.worker.id])),
        disk: (!storage.may_have_kept_entries(context.shard)).then(|| storage.get_disk_id()),
        first_disks: electors.into_iter().filter_map(|peer| Some((peer, storage.get_first_disk(peer)?))).collect(),
        is_unsynced: !fencing.is_durable(),
        era,
        acceptance: log.acceptance(),
    }
}

/// Returns `report` as the rule must see it once `era` has started. A log of an earlier era counts as a lost disk, and a
/// loss that was accepted for this era does not.
fn adjust_report(mut report: Report, era: u64) -> Report {
    if report.era < era && report.last.index > 0 {
        report.disk = report.disk.filter(|_| report.is_incomplete);
        (report.last, report.membership, report.is_incomplete) = (LogPosition::default(), Membership::default(), true);
    }
    report.is_incomplete &= report.acceptance.as_ref().is_none_or(|acceptance| get_era(acceptance.term) != era);
    report
}

/// Returns whether the survivor of `acceptance` must still start its era, given the `reports` of all replicas.
fn is_acceptance_valid(acceptance: &Acceptance, reports: &[(WorkerId, Report)]) -> bool {
    let Some((_, survivor_report)) = reports.iter().find(|(id, _)| *id == acceptance.survivor) else { return true };
    let intact_electors = reports.iter().filter(|(id, report)| {
        *id != acceptance.survivor
            && !report.is_incomplete
            && survivor_report.membership.electors().any(|elector| elector == *id)
    });
    // Only the survivor's knowledge of a later process proves that it will never start the era.
    let is_superseded = |&(worker, epoch): &(WorkerId, Epoch)| {
        survivor_report.epochs.iter().any(|&(id, known_epoch)| id == worker && known_epoch > epoch)
    };
    if acceptance.epochs.iter().any(is_superseded) {
        return false;
    }
    // Otherwise the chosen log is gone, or the group has got its disks back and may have committed further entries.
    survivor_report.last.term == acceptance.last_term && intact_electors.count() < MIN_VOTER_COUNT
}

/// Makes `log` the initial log of the era of `term`. The ballot follows the entry, so that no crash leaves it without one.
fn start_era(term: u64, log: &mut ReplicaLog, context: &mut Context) -> Result<(), StateError> {
    let (position, membership) = (LogPosition { term, index: log.last().index + 1 }, log.membership());
    let is_lost = |peer| context.worker.peers.is_lost(peer);
    let entry = match membership.electors().find(|&peer| is_lost(peer)).filter(|_| membership.is_quorum_lost(is_lost)) {
        Some(lost_elector) => {
            let voters = WorkerList::from_slice(&[context.worker.id, lost_elector]);
            let membership = Membership { voters, transitional: None, ..membership.clone() };
            tracing::warn!(shard = %context.shard, ?membership, "continuing without a quorum of lost replicas");
            let data = encode_membership(&membership, &context.worker.fencing.list_epochs(membership.members()));
            LogEntry { position, kind: MEMBERSHIP_KIND, data }
        }
        None => create_era_entry(position, get_era(term)),
    };
    log.append_entries(&[entry], context)?;
    log.adopt_term(term, context);
    log.mark_complete(context);
    log.record_era_start();
    Ok(())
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
            acceptance: None,
            is_awaiting_era: false,
            is_acceptance_expired: false,
            own_era: 0,
            led_end: None,
            witness_wait_ticks: None,
            copy: None,
        }
    }

    /// Makes a rejoin that has sent nothing yet start from `log`.
    pub fn set_initial_log(&mut self, log: &ReplicaLog) {
        (self.led_end, self.acceptance) = (log.get_led_end(), log.acceptance());
    }

    pub fn accept_data_loss(&mut self, era_term: u64, log: &ReplicaLog, context: &Context) {
        // The cluster map spreads the control group's era. A shard that entered it after its acceptance has lapsed would
        // take the empty disks with that acceptance for complete ones.
        let era_term = if context.shard == ShardId::CONTROL { era_term } else { get_next_era_term(era_term) };
        let previous_term = self.acceptance.as_ref().map(|acceptance| acceptance.term);
        if self.empty_replicas.is_empty() || previous_term >= Some(era_term) && !self.is_acceptance_expired {
            return;
        }
        let era_term = era_term.max(previous_term.map_or(0, get_next_era_term));
        // The rule does not need a learner's report, so a failed learner must not be the survivor.
        self.reports.retain(|(peer, report)| {
            context.worker.peers.is_reachable(*peer) || report.membership.electors().any(|id| id == *peer)
        });
        let logs = self.reports.iter().map(|(peer, report)| (report.last, !report.is_incomplete, Reverse(*peer)));
        let (last, _, Reverse(survivor)) =
            logs.fold((log.last(), log.is_complete(), Reverse(context.worker.id)), Ord::max);
        // A log that ends in `era_term` itself has started the era for this command.
        let term = if last.term > era_term { get_next_era_term(last.term) } else { era_term };
        if last.index > 0 {
            let WorkerState { peers, fencing, .. } = &*context.worker;
            let workers = BTreeSet::from_iter(self.empty_replicas.iter().copied().chain([survivor]));
            let epochs = fencing.list_epochs(workers.into_iter().filter(|&worker| !peers.is_lost(worker)));
            self.acceptance = Some(Acceptance { term, survivor, last_term: last.term, epochs });
            self.is_acceptance_expired = false;
        }
    }

    /// Returns the latest era that has started according to the peers' reports.
    pub fn get_reported_era(&self) -> u64 {
        self.reports.iter().map(|(_, report)| get_era(report.term)).max().unwrap_or(0)
    }

    fn find_report(&self, peer: WorkerId) -> Option<&Report> {
        self.reports.iter().find(|(reporter, _)| *reporter == peer).map(|(_, report)| report)
    }

    /// Adopts the latest valid acceptance after `era` among `reports`, which include this replica's. Returns the peers for
    /// which the start of its era waits. The survivor starts it once every empty elector has stored the acceptance.
    fn advance_acceptance(
        &mut self,
        reports: &[(WorkerId, Report)],
        era: u64,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<Option<WorkerList>, StateError> {
        // Such a replica may have taken part in a commit since the acceptance.
        let may_have_later_entries = |&(worker, _): &(WorkerId, Epoch)| {
            context.worker.peers.is_lost(worker)
                || reports.iter().any(|(id, report)| *id == worker && report.last > log.last())
        };
        let is_pending = |acceptance: &Acceptance| {
            get_era(acceptance.term) > era
                && !context.worker.peers.is_lost(acceptance.survivor)
                && is_acceptance_valid(acceptance, reports)
                && !(acceptance.survivor == context.worker.id && acceptance.epochs.iter().any(may_have_later_entries))
        };
        let latest = reports.iter().filter_map(|(_, report)| report.acceptance.clone()).filter(is_pending).max();
        // A replica names only one survivor for each era.
        if let Some(latest) = latest
            && self
                .acceptance
                .as_ref()
                .is_none_or(|own| latest.term > own.term || (latest.term, latest.survivor) == (own.term, own.survivor))
        {
            self.acceptance = Some(latest);
        }
        let pending = self.acceptance.clone().filter(is_pending);
        self.is_acceptance_expired =
            pending.is_none() && self.acceptance.as_ref().is_some_and(|acceptance| get_era(acceptance.term) > era);
        let was_awaiting_era = std::mem::replace(&mut self.is_awaiting_era, pending.is_some());
        log.save_acceptance(self.acceptance.clone(), context);
        let Some(Acceptance { term, survivor, .. }) = pending else { return Ok(None) };
        let mut awaited_peers = WorkerList::from_slice(&[survivor]);
        if survivor == context.worker.id {
            let is_awaited = |&peer: &WorkerId| {
                peer != survivor
                    && !context.worker.peers.is_lost(peer)
                    && self.find_report(peer).is_none_or(|report| report.is_incomplete && report.acceptance != pending)
            };
            awaited_peers = log.membership().electors().filter(is_awaited).collect();
        }
        if awaited_peers.is_empty() {
            start_era(term, log, context)?;
        } else if !was_awaiting_era {
            awaited_peers.iter().for_each(|&peer| self.send_query(peer, context));
        }
        Ok(Some(awaited_peers))
    }

    fn send_query(&self, peer: WorkerId, context: &mut Context) {
        let (claim, disk) = (context.worker.fencing.own_claim().clone(), context.storage.get_disk_id());
        let acceptance =
            self.acceptance.as_ref().filter(|acceptance| acceptance.survivor == peer && self.is_awaiting_era);
        let era = acceptance.map_or(0, |acceptance| get_era(acceptance.term)).max(self.own_era);
        context.send_message(peer, GroupMessage::Query { nonce: self.nonce, claim, disk, led_end: self.led_end, era });
    }

    /// Queries `peer` unless that was done before. A stale disk and a stale placement may not name the current members.
    pub fn add_peer(&mut self, peer: WorkerId, context: &mut Context) {
        if peer != context.worker.id && self.queried_peers.insert(peer) {
            self.send_query(peer, context);
        }
    }

    /// Repeats the query to `peer` if the first one came before its start, or its report precedes the `era` of its query.
    pub fn handle_query(&mut self, peer: WorkerId, era: u64, context: &mut Context) {
        self.discard_fenced_reports(context);
        if self.find_report(peer).is_none_or(|report| report.era < era) && self.requeried_peers.insert(peer) {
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
        let own_report = create_report(log, placement, context);
        let copy = self.copy.take();
        self.own_era = get_era(own_report.term);
        let era = self.own_era.max(self.get_reported_era());
        let all_reports = [(context.worker.id, own_report)].into_iter().chain(self.reports.iter().cloned());
        let reports = Vec::from_iter(all_reports.map(|(id, report)| (id, adjust_report(report, era))));
        let mut step = decide_rejoin_step(context.worker.id, &reports[0].1, &reports[1..], placement, is_lost);
        if self.led_end.take_if(|_| !matches!(step, RejoinStep::Await(_))).is_some() {
            // Fetches may be waiting for this.
            context.set_timer(context.now);
        }
        if let Some(peers) = self.advance_acceptance(&reports, era, log, context)?
            && !matches!(step, RejoinStep::AwaitDisks(_) | RejoinStep::AwaitAcceptance { .. })
        {
            step = RejoinStep::Await(peers);
        }
        match step {
            RejoinStep::Await(peers) => self.awaited_peers = peers,
            RejoinStep::AwaitDisks(replicas) | RejoinStep::AwaitAcceptance { lost: replicas } => {
                self.empty_replicas = replicas
            }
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
                let next_index = target.index.min(log.last().index + 1);
                let request = Fetch { nonce: self.nonce, target, next_index, era };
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
                self.acceptance = None;
                log.save_acceptance(None, context);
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
