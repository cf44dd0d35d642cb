//! One worker's replica of one shard. It rejoins, then takes part in Raft, and in both phases serves its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::cluster::{Placement, ResumeRequest};
use kenvat_protocol::replica_storage::WriteSequence;
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{ReplicaRole, ReplicaStatus};
use kenvat_protocol::{NodeId, ShardId, Timestamp, WorkerId};

use crate::Event;
use crate::consensus::StateRole;
use crate::context::{Context, WorkerState};
use crate::fencing::Claim;
use crate::forks::{Forks, Verdict};
use crate::leader::Leader;
use crate::lineage::Evidence;
use crate::log::ReplicaLog;
use crate::message::{GroupMessage, LeaderEligibility, RaftEnvelope, RaftMessage};
use crate::participant::Participant;
use crate::rejoin::{Rejoin, answer_query};
use crate::rejoin_rule::{list_initial_reports, precedes_version};
use crate::snapshot::{Download, DownloadState};
use crate::source::Source;

/// A peer that has been reachable for a shorter time may have restarted, and not have sent its query yet.
const MIN_WITNESS_DURATION: Duration = Duration::from_secs(2);
/// The time after which a snapshot for which the disk had no room is requested again.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(3);

pub struct Replica {
    pub placement: Placement,
    log: ReplicaLog,
    phase: Phase,
    source: Source,
    download: Option<Download>,
    /// The time without a download since a snapshot was refused. After twice the retry delay, no snapshot is needed any more.
    refusal_age: Option<Duration>,
    forks: Forks,
    /// Since when the group has served nothing, or this replica's rejoin has depended on other replicas.
    pub waiting_since: Option<Timestamp>,
    /// The `nonce` and `evidence` of each peer's latest query, while its report waits for the fence to be durable.
    pending_queries: BTreeMap<WorkerId, (u64, Evidence)>,
    /// The nonce of each peer's last rejoin for which [`Event::UnwitnessedRejoin`] was emitted.
    unwitnessed_nonces: BTreeMap<WorkerId, u64>,
}

enum Phase {
    Rejoining(Box<Rejoin>),
    Participating(Box<Participant>),
}

impl Replica {
    /// Returns an empty replica, on which [`Self::load_log`] is due.
    pub fn new(placement: Placement, context: &mut Context) -> Self {
        let reports = list_initial_reports(context.worker.id, context.worker.fencing.own_epoch(), &placement);
        let phase = Phase::Rejoining(Box::new(Rejoin::new(reports, context)));
        let (log, source, download, forks, pending_queries, unwitnessed_nonces) = Default::default();
        Self {
            placement,
            log,
            phase,
            source,
            download,
            refusal_age: None,
            forks,
            waiting_since: None,
            pending_queries,
            unwitnessed_nonces,
        }
    }

    pub fn load_log(&mut self, context: &mut Context) -> Result<(), StateError> {
        self.log = ReplicaLog::read(context)?;
        self.log.raise_term(context);
        self.forks = Forks::from_log(&self.log);
        if let Phase::Rejoining(rejoin) = &mut self.phase {
            rejoin.set_initial_log(&self.log, context);
            rejoin.clean_stop_epoch = self.log.clean_stop_epoch();
        }
        Ok(())
    }

    /// A replica that has not rejoined knows nothing about its disk, so it records nothing.
    pub fn save_clean_stop(&mut self, context: &mut Context) -> Option<WriteSequence> {
        (!self.is_rejoining() && !self.is_installing()).then(|| self.log.save_clean_stop(context))
    }

    pub fn vouch_for_disk(&mut self, absent_nodes: &BTreeSet<NodeId>) {
        if let Phase::Rejoining(rejoin) = &mut self.phase {
            rejoin.absent_nodes.extend(absent_nodes);
        }
    }

    /// Returns what the control group must record so that this replica can stop waiting.
    pub fn get_resume_request(&self) -> Option<ResumeRequest> {
        let Phase::Rejoining(rejoin) = &self.phase else { return None };
        let request = rejoin.get_resume_request().filter(|_| !rejoin.awaited_peers.is_empty());
        request.or(rejoin.is_awaiting_permit.then_some(ResumeRequest::UnsyncedPeer))
    }

    /// Erases the stored replica, and rejoins as a new, empty incarnation.
    pub fn erase(&mut self, context: &mut Context) {
        (self.log, self.forks) = Default::default();
        self.restart_rejoin(context);
        self.source.close(context);
        if let Some(download) = self.download.take() {
            download.close(context);
        }
        context.storage.remove_replica(context.shard);
        context.worker.peers.is_stale = true;
    }

    /// Rejoins if the lost node may have left entries on a replica that does not campaign, and no leader replaces them.
    pub fn handle_lost_node(&mut self, context: &mut Context) {
        let has_lost_voter = self.log.membership().voters.iter().any(|&id| context.worker.peers.is_lost(id));
        let is_quorum_lost = self.log.membership().is_quorum_lost(|id| context.worker.peers.is_lost(id));
        if self.log.is_sole_survivor(context) || is_quorum_lost || has_lost_voter && self.get_leader_id().is_none() {
            self.restart_rejoin(context);
        }
    }

    pub fn handle_message(
        &mut self,
        from: WorkerId,
        message: GroupMessage,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if self.is_installing() && !matches!(message, GroupMessage::Query { .. } | GroupMessage::Report { .. }) {
            return Ok(());
        }
        match (message, &mut self.phase) {
            (GroupMessage::Raft(envelope), Phase::Participating(participant)) => {
                if let Some(envelope) = participant.request_filter.admit_message(from, envelope, &self.log, context) {
                    self.handle_admitted_message(from, &envelope, context)?;
                }
            }
            (GroupMessage::Raft(envelope), Phase::Rejoining(rejoin)) => {
                if let RaftMessage::Append(_) = envelope.message {
                    rejoin.leader = Some((from, envelope.term));
                }
                rejoin.add_peer(from, context);
            }
            // A replica that has restarted since its request may have lost the log about which it is asked.
            (GroupMessage::Compare { nonce, term, evidence }, Phase::Participating(_))
                if term >= self.log.hard_state().term =>
            {
                let (comparison, last) = (self.log.compare_evidence(&evidence, context)?, self.log.last());
                context.send_message(from, GroupMessage::Compared { nonce, comparison, last });
            }
            (GroupMessage::Compared { nonce, comparison, last }, Phase::Participating(participant)) => {
                match participant.request_filter.handle_comparison(from, nonce, comparison) {
                    Some(Verdict::Admitted(envelope)) => self.handle_admitted_message(from, &envelope, context)?,
                    Some(Verdict::Forked) => {
                        self.forks.report_fork(from, last, &mut self.log, context);
                        self.stop_for_fork(from, context);
                    }
                    None => {}
                }
            }
            (GroupMessage::Compare { .. } | GroupMessage::Compared { .. }, _) => {}
            (GroupMessage::Fork { last, map_disk }, _) => {
                self.forks.record_fork(from, last, map_disk, &mut self.log, context);
                self.stop_for_fork(from, context);
            }
            (GroupMessage::Query { nonce, claim, disk, evidence }, _) => {
                self.pending_queries.insert(from, (nonce, *evidence));
                context.worker.fencing.learn_disk(from, disk, context.storage);
                self.handle_query(from, nonce, claim, context)
            }
            (GroupMessage::Report { nonce, report, checksum }, Phase::Rejoining(rejoin)) => {
                rejoin.handle_report(from, nonce, *report, checksum, &self.log, context)?
            }
            _ if !self.forks.is_empty() => {}
            (GroupMessage::Fetched { request, segment }, Phase::Rejoining(rejoin)) => {
                if rejoin.handle_segment(request, &segment, &mut self.log, context)? {
                    let source = rejoin.choose_snapshot_source(from);
                    self.request_snapshot(source, context);
                }
            }
            (GroupMessage::Report { .. } | GroupMessage::Fetched { .. }, Phase::Participating(_)) => {}
            (GroupMessage::Fetch { request, evidence }, _) => self.source.handle_fetch(from, request, *evidence),
            (GroupMessage::ChunkRequest(request), _) => self.source.handle_chunk_request(from, request, context)?,
            // The state must not be replaced under a running kernel.
            (GroupMessage::Chunk(_) | GroupMessage::UploadStatus(_), Phase::Participating(participant))
                if participant.leader.is_some() => {}
            (GroupMessage::UploadStatus(status), _) => {
                self.download.iter_mut().for_each(|download| download.handle_status(status))
            }
            (GroupMessage::Chunk(chunk), _) => {
                if let Some(download) = &mut self.download {
                    download.handle_chunk(chunk, &self.log, context);
                }
            }
        }
        Ok(())
    }

    fn handle_admitted_message(
        &mut self,
        from: WorkerId,
        envelope: &RaftEnvelope,
        context: &mut Context,
    ) -> Result<(), StateError> {
        let Phase::Participating(participant) = &mut self.phase else { return Ok(()) };
        participant.handle_message(from, envelope, &self.placement, &mut self.log, context)?;
        if let RaftMessage::Append(segment) = &envelope.message
            && segment.is_compacted
            && !self.log.contains(segment.previous, context)
        {
            self.request_snapshot(from, context);
        }
        Ok(())
    }

    fn request_snapshot(&mut self, source: WorkerId, context: &mut Context) {
        if self.download.is_none() && self.refusal_age.is_none_or(|age| age >= REFUSAL_RETRY_DELAY) {
            self.download = Some(Download::open(source, context));
        }
    }

    /// Returns whether the replica needs a snapshot, and its disk had no room for the last one.
    pub fn has_refused_snapshot(&self) -> bool {
        self.refusal_age.is_some()
    }

    /// Leaves Raft, and queries `peer` so that the fork is found again for as long as it lasts.
    fn stop_for_fork(&mut self, peer: WorkerId, context: &mut Context) {
        if !self.is_rejoining() {
            self.restart_rejoin(context);
        }
        if let Phase::Rejoining(rejoin) = &mut self.phase {
            rejoin.add_peer(peer, context);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if !self.is_installing() {
            self.forks.handle_tick(&mut self.log, context);
            self.log.handle_tick(context);
        }
        if let Some(download) = &mut self.download {
            download.handle_tick(context);
        } else {
            self.refusal_age = self
                .refusal_age
                .map(|age| age + context.worker.options.tick_interval)
                .filter(|&age| age < 2 * REFUSAL_RETRY_DELAY);
        }
        match &mut self.phase {
            Phase::Rejoining(rejoin) => {
                let is_on_new_disk = !self.log.is_complete() && !context.storage.may_have_kept_entries(context.shard);
                if rejoin.is_waiting && is_on_new_disk && rejoin.is_reported_elector(context.worker.id) {
                    context.worker.fencing.yield_to_rivals();
                }
                if self.download.is_none() {
                    rejoin.handle_tick(&self.log, context);
                }
                self.source.handle_tick(|_| false, context);
            }
            Phase::Participating(participant) => {
                participant.handle_tick(&self.log, context);
                self.source.handle_tick(|peer| participant.is_catching_up(peer, &self.log), context);
            }
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Result<(), StateError> {
        self.advance_download(context)?;
        self.send_reports(context)?;
        if self.is_installing() {
            return Ok(());
        }
        if let Phase::Rejoining(rejoin) = &self.phase
            && rejoin.has_missed_accepted_loss(&self.log)
        {
            let (shard, last) = (context.shard, self.log.last());
            tracing::warn!(%shard, ?last, "discarding the replica, whose log is from before an accepted loss of data");
            context.storage.discard_outdated_replica(shard);
            self.erase(context);
            context.worker.counters.repairs += 1;
        }
        // Either this leader was deposed, or its whole group has returned to before a move. A rejoin tells which.
        if self.leader().is_some()
            && self.placement.is_initialized
            && precedes_version(self.log.membership(), self.placement.reached_version)
        {
            self.restart_rejoin(context);
        }
        if self.forks.is_empty() && !matches!(&self.phase, Phase::Rejoining(rejoin) if rejoin.has_unverified_end) {
            self.source.advance(&self.placement, &self.log, context)?;
        }
        if let Phase::Rejoining(rejoin) = &mut self.phase
            && rejoin.advance(&self.placement, &mut self.log, &mut self.forks, context)?
        {
            tracing::debug!(shard = %context.shard, last = ?self.log.last(), "rejoined");
            context.worker.counters.rejoins += 1;
            context.worker.fencing.record_rejoin();
            self.phase = Phase::Participating(Box::new(Participant::new(&self.log, context)));
        }
        let is_waiting = match &mut self.phase {
            Phase::Rejoining(rejoin) => rejoin.is_waiting,
            Phase::Participating(participant) => {
                participant.advance(&self.placement, &mut self.log, context)?;
                participant.consensus.leader().is_none() || self.needs_replacement_voter(context.worker)
            }
        };
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(context.now));
        Ok(())
    }

    /// A replica that `placement` excludes leaves Raft, and asks the group whether it is still needed.
    pub fn set_placement(&mut self, placement: Placement, context: &mut Context) {
        self.placement = placement;
        if !self.is_placed(context.worker.id) && !self.is_rejoining() {
            self.restart_rejoin(context);
        }
    }

    /// Returns whether the replica can be erased. The placement alone does not show that, because a directory that returns after a
    /// rollback of several disks spreads the placements of an abandoned history.
    pub fn is_obsolete(&self, id: WorkerId) -> bool {
        !self.is_placed(id)
            && self.forks.is_empty()
            && (!self.log.is_complete() || matches!(&self.phase, Phase::Rejoining(rejoin) if rejoin.has_successor(id)))
    }

    fn is_placed(&self, id: WorkerId) -> bool {
        self.placement.members().any(|member| member == id)
    }

    /// Returns whether the replica needs no ticks.
    pub fn is_idle(&self, context: &Context) -> bool {
        self.download.is_none()
            && self.refusal_age.is_none()
            && self.pending_queries.is_empty()
            && self.source.is_idle()
            && self.log.is_commit_saved()
            && self.participant().is_some_and(|Participant { leader, consensus, .. }| {
                leader.as_ref().is_none_or(|leader| leader.is_idle(consensus, &self.log, context))
            })
    }

    /// Returns whether this replica takes part in its group, and no follower of it is behind.
    pub fn has_current_followers(&self) -> bool {
        self.participant().is_some_and(|Participant { leader, consensus, .. }| {
            leader
                .as_ref()
                .map_or(consensus.leader().is_some(), |leader| leader.has_current_followers(consensus, &self.log))
        })
    }

    pub fn is_rejoining(&self) -> bool {
        self.participant().is_none()
    }

    /// Returns whether this replica is complete, or two reachable ones are.
    pub fn has_sources(&self, worker: &WorkerState) -> bool {
        match &self.phase {
            Phase::Rejoining(rejoin) if !self.log.is_complete() => rejoin.has_complete_quorum(worker),
            _ => true,
        }
    }

    pub fn adopt_later_term(&mut self, term: u64, context: &mut Context) -> Result<(), StateError> {
        match &mut self.phase {
            Phase::Participating(participant) => participant.adopt_later_term(term, &mut self.log, context),
            Phase::Rejoining(_) => Ok(()),
        }
    }

    pub fn leader(&self) -> Option<&Leader> {
        self.participant()?.leader.as_ref()
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        match &mut self.phase {
            Phase::Rejoining(_) => None,
            Phase::Participating(participant) => participant.leader.as_mut(),
        }
    }

    /// Returns the workers whose failure matters to this replica, possibly with repetitions.
    pub fn list_peers(&self) -> impl Iterator<Item = WorkerId> {
        let members = self.placement.members().chain(self.log.membership().members());
        members.chain(self.get_leader_id()).chain(self.log.forked_peers().keys().copied())
    }

    /// Returns whether this replica leads, but cannot commit until a learner has replaced the other, lost voter.
    pub fn needs_replacement_voter(&self, worker: &WorkerState) -> bool {
        self.leader().is_some()
            && self.log.membership().find_sole_survivor(|id| worker.peers.is_lost(id)) == Some(worker.id)
    }

    pub fn is_placement_reached(&self) -> bool {
        let membership = self.log.membership();
        self.leader().is_some_and(Leader::is_serving)
            && self.log.is_membership_applied()
            && membership.placement_version == self.placement.version
            && membership.is_target_reached()
    }

    /// Returns whether the group has another leader, or has no replica to which this worker could hand over.
    pub fn can_shut_down(&self, worker: &WorkerState) -> bool {
        let is_successor = |id| {
            id != worker.id
                && worker.peers.is_reachable(id)
                && worker.peers.get_eligibility(id) != LeaderEligibility::Resigning
        };
        let has_other_leader = self.get_leader_id().is_some_and(|leader| leader != worker.id);
        self.is_rejoining() || has_other_leader || !self.log.membership().has_quorum(is_successor)
    }

    pub fn get_status(&self, shard: ShardId, id: WorkerId) -> ReplicaStatus {
        let membership = self.log.membership();
        let (mut awaited_peers, mut empty_replicas) = Default::default();
        let role = match &self.phase {
            Phase::Rejoining(rejoin) => {
                (awaited_peers, empty_replicas) = (rejoin.awaited_peers.to_vec(), rejoin.empty_replicas.to_vec());
                ReplicaRole::Rejoining
            }
            Phase::Participating(participant) => match participant.consensus.role() {
                StateRole::Leader => ReplicaRole::Leader,
                StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
                StateRole::Follower if membership.voters.contains(&id) => ReplicaRole::Follower,
                StateRole::Follower => ReplicaRole::Learner,
            },
        };
        let lagging_followers = (self.participant().zip(self.leader()))
            .map(|(participant, leader)| leader.list_lagging_followers(&participant.consensus, &self.log));
        ReplicaStatus {
            shard,
            role,
            term: self.log.hard_state().term,
            leader: self.get_leader_id(),
            last_index: self.log.last().index,
            applied_index: self.log.applied_index(),
            voters: membership.voters.to_vec(),
            learners: membership.learners().collect(),
            lagging_followers: lagging_followers.unwrap_or_default(),
            awaited_peers,
            empty_replicas,
            forked_peers: self.forks.list_peers(),
            is_behind: self.participant().is_none_or(|participant| {
                participant.consensus.leader().is_none() || participant.leader_commit_index > self.log.last().index
            }),
        }
    }

    fn participant(&self) -> Option<&Participant> {
        match &self.phase {
            Phase::Rejoining(_) => None,
            Phase::Participating(participant) => Some(participant),
        }
    }

    fn get_leader_id(&self) -> Option<WorkerId> {
        self.participant()?.consensus.leader()
    }

    fn is_installing(&self) -> bool {
        self.download.as_ref().is_some_and(Download::is_installing)
    }

    pub fn restart_rejoin(&mut self, context: &mut Context) {
        if let Phase::Participating(participant) = &mut self.phase {
            participant.end_leadership(context);
        }
        let mut rejoin = Box::new(Rejoin::new(Vec::new(), context));
        rejoin.set_initial_log(&self.log, context);
        self.phase = Phase::Rejoining(rejoin);
    }

    fn handle_query(&mut self, from: WorkerId, nonce: u64, claim: Claim, context: &mut Context) {
        context.worker.fencing.learn_claim(from, claim);
        let (membership, WorkerState { id, peers, .. }) = (self.log.membership(), &*context.worker);
        let is_witness = |&voter: &WorkerId| {
            ![from, *id].contains(&voter) && peers.get_reachable_duration(voter) >= MIN_WITNESS_DURATION
        };
        if membership.electors().any(|elector| elector == from)
            && !membership.voters.iter().any(is_witness)
            && self.unwitnessed_nonces.insert(from, nonce) != Some(nonce)
        {
            context.emit_event(Event::UnwitnessedRejoin { shard: context.shard });
        }
        match &mut self.phase {
            Phase::Rejoining(rejoin) => rejoin.handle_query(from, context),
            Phase::Participating(participant) => participant.handle_query(from, nonce, context),
        }
    }

    fn send_reports(&mut self, context: &mut Context) -> Result<(), StateError> {
        if !context.worker.fencing.is_durable() && !context.worker.fencing.is_sync_stalled() {
            return Ok(());
        }
        // A peer never acknowledges its own demotion before that is committed, so its rejoin need not copy it.
        let hides_demotion = !self.is_rejoining();
        // A crash may have lost an epoch for which a stalled disk had already reported.
        let knows_all_epochs = !matches!(&self.phase, Phase::Rejoining(rejoin) if rejoin.clean_stop_epoch.is_none());
        while let Some((peer, (nonce, evidence))) = self.pending_queries.pop_first() {
            let mut answer = answer_query(peer, nonce, &evidence, hides_demotion, &self.log, &self.placement, context)?;
            if let GroupMessage::Report { report, .. } = &mut answer {
                report.previous_epoch = context.worker.fencing.get_previous_epoch(peer).filter(|_| knows_all_epochs);
            }
            context.send_message(peer, answer);
        }
        Ok(())
    }

    fn advance_download(&mut self, context: &mut Context) -> Result<(), StateError> {
        let Some(state) = self.download.as_mut().map(|download| download.advance(context)) else { return Ok(()) };
        if let Some(download) = self
            .download
            .take_if(|_| matches!(state, DownloadState::Installed | DownloadState::Abandoned | DownloadState::Refused))
        {
            download.close(context);
        }
        if state == DownloadState::Refused && self.refusal_age.replace(Duration::ZERO).is_none() {
            tracing::warn!(shard = %context.shard, "the disk has no room for a snapshot");
        } else if state == DownloadState::Installed {
            self.refusal_age = None;
            self.source.close(context);
            self.log.reset_to_applied_state(context)?;
            self.log.raise_term(context);
            match &mut self.phase {
                Phase::Rejoining(rejoin) => rejoin.handle_snapshot(),
                Phase::Participating(participant) => **participant = Participant::new(&self.log, context),
            }
        }
        Ok(())
    }
}
