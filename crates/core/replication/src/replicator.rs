//! Routes a worker's inputs to its replicas, and advances only those that have work.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::cluster::{Placement, ResumePermit, ResumeRequest};
use kenvat_protocol::replica_storage::{LogPosition, ReplicaStorage, WriteSequence};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, Metrics, ReplicaStatus};
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{BatchId, HashMap, HashSet, NodeId, ShardId, Timestamp, WorkerId};

use crate::context::{Context, WorkerState};
use crate::fencing::{Epoch, FencingError, FencingRecord, MAX_PAUSE};
use crate::leader::Leader;
use crate::message::{GroupMessage, LeaderEligibility, Message};
use crate::replica::Replica;
use crate::{Event, ReplicationOptions, Transport};

/// All Raft groups of one worker.
///
/// After any input, including a disk completion, call [`Self::advance`]. Drain [`Self::poll_event`] before proposing.
/// Store [`Self::create_fencing_record`] whenever [`Self::is_fencing_record_changed`], and exit on [`Self::fencing_error`].
pub struct Replicator {
    worker: WorkerState,
    replicas: HashMap<ShardId, Replica>,
    /// The replicas that the next `advance` runs.
    ready_shards: ShardQueue,
    /// The replicas that the next tick runs: those that have advanced since they were last found idle.
    active_shards: ShardQueue,
    next_tick: Timestamp,
    has_started: bool,
    is_shutting_down: bool,
    is_node_degraded: bool,
    are_kernels_stalled: bool,
    has_stopped: bool,
    has_new_lost_node: bool,
    header_buffer: Vec<u8>,
}

/// A queue without duplicates.
#[derive(Default)]
struct ShardQueue {
    order: VecDeque<ShardId>,
    members: HashSet<ShardId>,
}

impl ShardQueue {
    fn push(&mut self, shard: ShardId) {
        if self.members.insert(shard) {
            self.order.push_back(shard);
        }
    }

    fn pop(&mut self) -> Option<ShardId> {
        self.order.pop_front().inspect(|shard| _ = self.members.remove(shard))
    }
}

impl Replicator {
    /// `incarnation` must be random, differ on every start, and be the same for all workers of the process. `record` is the
    /// last one stored, if there is one.
    pub fn new(
        id: WorkerId,
        incarnation: u64,
        record: FencingRecord,
        options: ReplicationOptions,
        now: Timestamp,
    ) -> Self {
        Self {
            next_tick: now + options.tick_interval,
            worker: WorkerState::new(id, incarnation, record, options),
            replicas: HashMap::default(),
            ready_shards: ShardQueue::default(),
            active_shards: ShardQueue::default(),
            has_started: false,
            is_shutting_down: false,
            is_node_degraded: false,
            are_kernels_stalled: false,
            has_stopped: false,
            has_new_lost_node: false,
            header_buffer: Vec::new(),
        }
    }

    /// Makes this worker share its epoch with the others of its process.
    pub fn set_worker_count(&mut self, worker_count: u8) {
        self.worker.fencing.set_worker_count(worker_count);
    }

    /// Lets leaders keep every failure domain from holding a quorum while they change the membership.
    pub fn set_topology(&mut self, topology: Topology) {
        self.worker.topology = topology;
    }

    pub fn topology(&self) -> &Topology {
        &self.worker.topology
    }

    /// Identifies this process in [`Placement::founding_incarnations`].
    pub fn epoch(&self) -> Epoch {
        self.worker.fencing.own_epoch()
    }

    /// Returns whether a replica has rejoined, or none had to. Until then, the process may run on a disk that is not its own.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    pub fn fencing_error(&self) -> Option<FencingError> {
        self.worker.fencing.error()
    }

    pub fn is_fencing_record_changed(&self) -> bool {
        self.worker.fencing.is_record_changed()
    }

    pub fn create_fencing_record(&self) -> FencingRecord {
        self.worker.fencing.create_record()
    }

    /// Reports that the write `sequence` stores the current [`Self::create_fencing_record`].
    pub fn handle_fencing_record_write(&mut self, sequence: WriteSequence) {
        if self.is_fencing_record_changed() {
            self.worker.fencing.record_write(sequence);
        }
    }

    /// Reports that some worker has seen `term` of `shard`. A local leader of an earlier term resigns. Either it has been
    /// deposed, or the group has lost that term with its data and must elect a leader in a later one.
    pub fn handle_known_term(&mut self, shard: ShardId, term: u64, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        self.run_replica(shard, now, storage, |replica, context| replica.adopt_later_term(term, context));
        self.ready_shards.push(shard);
    }

    /// Starts the local replica of `shard` if it is not running, and sets the placement to which its group converges. A
    /// replica that `placement` excludes is erased once a peer's log has continued without it.
    ///
    /// `replicas` and `version` must not change before `is_initialized`, since every replica writes the first entry.
    pub fn set_placement(
        &mut self,
        shard: ShardId,
        placement: &Placement,
        now: Timestamp,
        storage: &mut dyn ReplicaStorage,
    ) {
        // A founder asks nobody for a report, so its placement must fence its predecessors.
        let founders = placement.replicas.iter().zip(&placement.founding_incarnations);
        self.worker.fencing.learn_epochs(founders.map(|(&founder, &epoch)| (founder, Epoch(epoch))));
        for (founder, disk) in placement.list_founding_disks() {
            self.worker.fencing.learn_disk(founder, disk, storage);
        }
        match self.replicas.get_mut(&shard) {
            Some(replica) if replica.placement == *placement => return,
            Some(replica) => {
                replica.set_placement(placement.clone(), &mut Context { shard, now, storage, worker: &mut self.worker })
            }
            None => {
                let context = &mut Context { shard, now, storage, worker: &mut self.worker };
                self.replicas.insert(shard, Replica::new(placement.clone(), context));
                self.run_replica(shard, now, storage, Replica::load_log);
            }
        }
        self.worker.peers.is_stale = true;
        self.ready_shards.push(shard);
    }

    /// Erases the local replica at once.
    pub fn remove_replica(&mut self, shard: ShardId, storage: &mut dyn ReplicaStorage) {
        match self.replicas.remove(&shard) {
            Some(mut replica) => {
                replica.erase(&mut Context { shard, now: Timestamp::ZERO, storage, worker: &mut self.worker })
            }
            None => _ = storage.remove_replica(shard),
        }
    }

    /// Discards the damaged local replica and copies it again from its peers.
    pub fn repair_replica(&mut self, shard: ShardId, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        if !self.replicas.contains_key(&shard) {
            storage.discard_damaged_replica(shard);
        }
        self.run_replica(shard, now, storage, |_, _| Err(StateError("it was reported as damaged".into())));
    }

    /// Stops the replica of `shard` on `peer`, whose group lacks entries that this worker knows to be committed, although it may
    /// have no replica. Repeat the call at every tick. The effect lasts until this worker runs on another disk, or is declared lost.
    pub fn report_fork(&mut self, shard: ShardId, peer: WorkerId, storage: &dyn ReplicaStorage) {
        let fork = GroupMessage::Fork { last: LogPosition::default(), map_disk: Some(storage.get_disk_id()) };
        let message = Message::Group(shard, fork);
        self.worker.outbox.push((peer, message));
    }

    /// Fences `node` and stops waiting for it. It must have stopped for good. Repeat the call after every start.
    pub fn declare_lost(&mut self, node: NodeId) {
        self.has_new_lost_node |= self.worker.peers.declare_lost(node);
    }

    pub fn handle_message(&mut self, from: WorkerId, message: Bytes, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        if from == self.worker.id || self.worker.peers.is_lost(from) || self.has_stopped {
            return;
        }
        match Message::decode(&message) {
            Ok((_, Message::Fencing(message))) => self.worker.fencing.handle_message(from, message, now),
            Ok((stamp, _)) if !self.worker.fencing.admit_message(from, stamp, now) => {}
            Ok((_, message)) => {
                self.worker.peers.record_message(from, &message, now);
                match message {
                    Message::Heartbeat(heartbeat) => {
                        self.worker.fencing.handle_heartbeat(from, heartbeat, storage);
                    }
                    // The rejoin may wait for the end of a fork with a replica that this worker no longer has.
                    Message::Group(shard, GroupMessage::Query { .. })
                        if !self.replicas.contains_key(&shard) && !self.worker.peers.contains(from) =>
                    {
                        let WorkerState { peers, eligibility, fencing, outbox, .. } = &mut self.worker;
                        let heartbeat = peers.create_heartbeat(from, *eligibility, fencing, storage.get_disk_id());
                        outbox.push((from, heartbeat));
                    }
                    Message::Group(shard, message) if !self.worker.fencing.is_fenced() => {
                        self.run_replica(shard, now, storage, |replica, context| {
                            replica.handle_message(from, message, context)
                        });
                        self.ready_shards.push(shard);
                    }
                    _ => {}
                }
            }
            Err(error) => {
                tracing::warn!(%from, %error, "dropped a malformed replication message");
                self.worker.counters.malformed_messages += 1;
            }
        }
    }

    pub fn handle_link_opened(&mut self, peer: WorkerId) {
        self.worker.peers.set_link_closed(peer, false);
        self.worker.fencing.continuity.handle_link_opened(peer);
    }

    /// Reports that a part of a long message has arrived, behind which the heartbeats of `peer` wait.
    pub fn handle_link_progress(&mut self, peer: WorkerId, now: Timestamp) {
        self.worker.peers.record_partial_message(peer, now);
    }

    /// Treats `peer` as failed until its link opens or a message from it arrives.
    pub fn handle_link_closed(&mut self, peer: WorkerId) {
        self.worker.peers.set_link_closed(peer, true);
    }

    /// Reports that the heartbeats of `node` are overdue. Its workers then need not reach the election timeout to be unreachable.
    /// Pass in the messages that have arrived first, because any later one disproves the report.
    pub fn handle_silent_node(&mut self, node: NodeId) {
        self.worker.peers.suspect_node(node);
    }

    /// While `is_degraded`, this worker leads only groups that have no more eligible replica in sync.
    pub fn set_node_degraded(&mut self, is_degraded: bool) {
        self.is_node_degraded = is_degraded;
    }

    /// While `is_excluded`, this worker hands its leaderships to earlier replicas of their placements even if those have slow disks.
    pub fn set_leader_excluded(&mut self, is_excluded: bool) {
        self.worker.is_excluded = is_excluded;
    }

    /// While `are_stalled`, this worker hands over all leaderships, as with a stalled disk.
    pub fn set_kernels_stalled(&mut self, are_stalled: bool) {
        self.are_kernels_stalled = are_stalled;
    }

    pub fn next_deadline(&self) -> Timestamp {
        let peers = &self.worker.peers;
        if self.has_stopped {
            return Timestamp::MAX;
        }
        if !self.ready_shards.order.is_empty() || peers.is_stale || peers.has_changed || peers.is_heartbeat_due {
            return Timestamp::ZERO;
        }
        let next_timer = self.worker.timers.peek().map_or(Timestamp::MAX, |Reverse((deadline, _))| *deadline);
        self.next_tick.min(next_timer).min(self.worker.budget.next_deadline()).min(peers.next_deadline())
    }

    /// Queues the encoded write batch `data`. It commits after all earlier ones, unless [`Event::LostLeadership`] follows.
    ///
    /// The caller bounds the queue with [`Self::get_uncommitted`].
    pub fn propose(&mut self, shard: ShardId, batch: BatchId, data: Bytes) {
        if let Some(leader) = self.replicas.get_mut(&shard).and_then(Replica::leader_mut) {
            leader.propose(batch, data);
            self.ready_shards.push(shard);
        }
    }

    /// Answers [`Event::SuccessorChosen`]: `successor` is prepared to lead `shard`.
    pub fn confirm_successor(&mut self, shard: ShardId, successor: WorkerId) {
        if let Some(leader) = self.replicas.get_mut(&shard).and_then(Replica::leader_mut) {
            leader.confirm_successor(successor);
            self.ready_shards.push(shard);
        }
    }

    /// Returns the count and the total bytes of the batches that are proposed and not yet reported as committed.
    pub fn get_uncommitted(&self, shard: ShardId) -> (usize, usize) {
        self.replicas.get(&shard).and_then(Replica::leader).map_or((0, 0), Leader::get_uncommitted)
    }

    /// Runs timers, appends proposals, applies committed entries and sends messages.
    pub fn advance(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage, transport: &mut dyn Transport) {
        if self.has_stopped {
            return;
        }
        let durable = storage.get_durable_sequence();
        while let Some(shard) = self.worker.disk.poll_durable_shard(durable) {
            self.ready_shards.push(shard);
        }
        // Reports and rejoins wait for the record.
        self.worker.peers.has_changed |= self.worker.fencing.handle_durable(durable);
        while let Some(&Reverse((deadline, shard))) = self.worker.timers.peek()
            && deadline <= now
        {
            self.worker.timers.pop();
            self.ready_shards.push(shard);
        }
        // Storage has no event for the progress of an installation.
        self.worker.list_active_downloads().for_each(|shard| self.ready_shards.push(shard));
        if now >= self.next_tick {
            self.handle_tick(now, storage);
        }
        if self.worker.fencing.poll_takeover() {
            self.worker.counters.takeovers += 1;
            self.restart_rejoins(now, storage);
        }
        self.advance_peers(now, storage);
        while let Some(shard) = self.worker.budget.poll_waiting_shard(now).or_else(|| self.ready_shards.pop()) {
            self.run_replica(shard, now, storage, Replica::advance);
            self.active_shards.push(shard);
            if self.replicas.get(&shard).is_some_and(|replica| replica.is_obsolete(self.worker.id)) {
                tracing::info!(%shard, "removing replica");
                self.remove_replica(shard, storage);
            }
        }
        self.has_started |= self.replicas.is_empty() || self.worker.counters.rejoins > 0;
        self.send_messages(now, transport);
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.worker.events.pop_front()
    }

    /// Returns whether this worker leads `shard`, and the committed voters are exactly the replicas of its placement.
    pub fn is_placement_reached(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(Replica::is_placement_reached)
    }

    /// Returns the shards that this worker leads as the sole survivor. They commit nothing until they have a learner.
    pub fn list_sole_survivor_shards(&self) -> BTreeSet<ShardId> {
        let replicas = self.replicas.iter().filter(|(_, replica)| replica.needs_replacement_voter(&self.worker));
        replicas.map(|(&shard, _)| shard).collect()
    }

    /// Returns the shards whose local replicas have been waiting for other replicas for at least `min_duration`.
    pub fn list_waiting_shards(&self, min_duration: Duration, now: Timestamp) -> BTreeSet<ShardId> {
        let is_waiting = |replica: &Replica| replica.waiting_since.is_some_and(|start| start + min_duration <= now);
        self.replicas.iter().filter(|(_, replica)| is_waiting(replica)).map(|(&shard, _)| shard).collect()
    }

    /// Returns the shards whose local replicas need a snapshot, and have no room for it.
    pub fn list_refused_shards(&self) -> BTreeSet<ShardId> {
        self.replicas.iter().filter(|(_, replica)| replica.has_refused_snapshot()).map(|(&shard, _)| shard).collect()
    }

    /// Returns whether a write has been waiting for seconds, as on a disk that hangs or is full.
    pub fn is_disk_stalled(&self) -> bool {
        self.worker.disk.is_stalled()
    }

    /// Returns whether a write has been waiting for as long as a leader takes to report a follower as lagging.
    pub fn has_overdue_write(&self) -> bool {
        self.worker.disk.has_overdue_write()
    }

    /// Returns whether this worker has replicas, and each is complete or can be copied from two complete ones.
    pub fn has_sources_for_all_replicas(&self) -> bool {
        !self.replicas.is_empty() && self.replicas.values().all(|replica| replica.has_sources(&self.worker))
    }

    /// Returns whether no peer is known to need older entries. Only leaders know, so one that has been unreachable within
    /// `catch_up_time` may need them.
    pub fn are_peers_current(&self, catch_up_time: Duration) -> bool {
        self.worker.peers.are_all_reachable_for(catch_up_time)
            && self.replicas.values().all(Replica::has_current_followers)
    }

    /// Hands over all leaderships.
    pub fn begin_shutdown(&mut self) {
        (self.is_shutting_down, self.worker.is_stopping) = (true, true);
        self.set_eligibility(LeaderEligibility::Resigning);
    }

    /// Returns whether every group that can continue without this worker has another leader.
    pub fn is_shutdown_complete(&self) -> bool {
        self.is_shutting_down && self.replicas.values().all(|replica| replica.can_shut_down(&self.worker))
    }

    /// Ends all activity for good, and records that in each log. Returns the last write.
    pub fn stop(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage) -> WriteSequence {
        self.has_stopped = true;
        let worker = &mut self.worker;
        // The record implies that the peers' epochs are stored.
        if worker.fencing.is_fenced() || worker.fencing.is_record_changed() {
            return WriteSequence::default();
        }
        let writes = self
            .replicas
            .iter_mut()
            .filter_map(|(&shard, replica)| replica.save_clean_stop(&mut Context { shard, now, storage, worker }));
        writes.max().unwrap_or_default()
    }

    /// Lets the rejoins in progress finish without `absent_nodes`. The operator has asserted that this disk is current.
    pub fn vouch_for_disk(&mut self, absent_nodes: &BTreeSet<NodeId>) {
        self.replicas.values_mut().for_each(|replica| replica.vouch_for_disk(absent_nodes));
    }

    /// Returns what the control group must record in this node's [`ResumePermit`] so that replicas can stop waiting.
    pub fn get_resume_request(&self) -> Option<ResumeRequest> {
        let replicas = self.replicas.iter().filter(|(shard, _)| **shard != ShardId::CONTROL);
        replicas.filter_map(|(_, replica)| replica.get_resume_request()).max()
    }

    pub fn set_resume_permit(&mut self, permit: ResumePermit) {
        self.worker.resume_permit = permit;
    }

    pub fn get_status(&self) -> Vec<ReplicaStatus> {
        self.list_shards().into_iter().map(|shard| self.replicas[&shard].get_status(shard, self.worker.id)).collect()
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        self.worker.counters.collect_metrics(metrics);
        let leaders = self.replicas.values().filter_map(Replica::leader);
        for (metric, value) in [
            (Metric::ReplicationReplicas, self.replicas.len()),
            (Metric::ReplicationActiveReplicas, self.active_shards.order.len()),
            (
                Metric::ReplicationRejoiningReplicas,
                self.replicas.values().filter(|replica| replica.is_rejoining()).count(),
            ),
            (Metric::ReplicationLeaders, leaders.clone().count()),
            (Metric::ReplicationUncommittedBytes, leaders.map(|leader| leader.get_uncommitted().1).sum()),
            (Metric::ReplicationSnapshotDownloads, self.worker.download_queue.len()),
            (Metric::ReplicationUnreachablePeers, self.worker.peers.count_unreachable()),
        ] {
            metrics.add(metric, value as u64);
        }
    }

    fn send_messages(&mut self, now: Timestamp, transport: &mut dyn Transport) {
        let WorkerState { outbox, fencing, peers, counters, .. } = &mut self.worker;
        if fencing.is_fenced() {
            outbox.retain(|(_, message)| !matches!(message, Message::Group(..)));
        }
        // A replacement must meet its rival before it finishes a rejoin, so these come first.
        let notices = fencing.drain_messages().map(|(to, message)| (to, Message::Fencing(message)));
        outbox.splice(..0, notices);
        for (to, message) in outbox.drain(..).filter(|(to, _)| !peers.is_lost(*to)) {
            let parts = message.encode(fencing.create_stamp(to, now), &mut self.header_buffer);
            counters.sent_messages += 1;
            counters.sent_bytes += parts.iter().map(|part| part.len() as u64).sum::<u64>();
            transport.send_message(to, &parts);
        }
    }

    /// Nothing that the replicas did before may leave afterwards.
    fn restart_rejoins(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        self.worker.outbox.clear();
        (self.worker.peers.has_changed, self.worker.peers.is_heartbeat_due) = (true, true);
        for (&shard, replica) in &mut self.replicas {
            replica.restart_rejoin(&mut Context { shard, now, storage, worker: &mut self.worker });
        }
    }

    fn list_shards(&self) -> BTreeSet<ShardId> {
        self.replicas.keys().copied().collect()
    }

    /// Runs `action` on the replica of `shard`, if there is one, and repairs the replica if the action fails.
    fn run_replica(
        &mut self,
        shard: ShardId,
        now: Timestamp,
        storage: &mut dyn ReplicaStorage,
        action: impl FnOnce(&mut Replica, &mut Context) -> Result<(), StateError>,
    ) {
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        let context = &mut Context { shard, now, storage, worker: &mut self.worker };
        if let Err(error) = action(replica, context) {
            tracing::error!(%shard, %error, "discarding the replica to repair it from its peers");
            context.storage.discard_damaged_replica(shard);
            replica.erase(context);
            self.worker.counters.repairs += 1;
            self.ready_shards.push(shard);
        }
    }

    fn handle_tick(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        let tick_interval = self.worker.options.tick_interval;
        let duration = (now - self.next_tick) + tick_interval;
        // Opening the storage may take as long, before anything is sent.
        if duration > MAX_PAUSE && self.worker.counters.sent_messages > 0 {
            tracing::warn!(?duration, "the worker has paused, and may have been resumed from a snapshot; rejoining");
            self.restart_rejoins(now, storage);
        }
        self.worker.budget.record_stall(now - self.next_tick);
        self.next_tick = now + tick_interval;
        self.worker.has_started_handover = false;
        self.worker.peers.handle_tick(tick_interval);
        self.worker.fencing.handle_tick(tick_interval, now);
        let disk_eligibility = self.worker.disk.handle_tick(tick_interval);
        // A worker that receives a snapshot is neither idle nor ready.
        if self.worker.disk.is_probe_due() && self.worker.download_queue.is_empty() {
            self.worker.disk.record_write(ShardId::CONTROL, storage.write_probe());
        }
        if !self.is_shutting_down {
            let node_eligibility = match (self.are_kernels_stalled, self.is_node_degraded) {
                (true, _) => LeaderEligibility::Resigning,
                (false, true) => LeaderEligibility::Degraded,
                (false, false) => LeaderEligibility::Healthy,
            };
            self.worker.is_stopping = self.are_kernels_stalled;
            self.set_eligibility(disk_eligibility.max(node_eligibility));
        }
        while let Some(shard) = self.active_shards.pop() {
            let context = &mut Context { shard, now, storage, worker: &mut self.worker };
            if let Some(replica) = self.replicas.get_mut(&shard).filter(|replica| !replica.is_idle(context)) {
                replica.handle_tick(context);
                self.ready_shards.push(shard);
            }
        }
    }

    fn set_eligibility(&mut self, eligibility: LeaderEligibility) {
        if std::mem::replace(&mut self.worker.eligibility, eligibility) != eligibility {
            self.worker.peers.has_changed = true;
            self.worker.peers.is_heartbeat_due = true;
        }
    }

    fn advance_peers(&mut self, now: Timestamp, storage: &mut dyn ReplicaStorage) {
        if std::mem::take(&mut self.has_new_lost_node) {
            for (&shard, replica) in &mut self.replicas {
                replica.handle_lost_node(&mut Context { shard, now, storage, worker: &mut self.worker });
            }
        }
        let WorkerState { id, peers, eligibility, fencing, outbox, .. } = &mut self.worker;
        if peers.is_stale {
            peers.set_peers(self.replicas.values().flat_map(Replica::list_peers).filter(|peer| peer != id).collect());
        }
        peers.confirm_suspicions(now);
        if std::mem::take(&mut peers.has_changed) {
            self.replicas.keys().for_each(|&shard| self.ready_shards.push(shard));
        }
        if peers.is_heartbeat_due {
            peers.send_heartbeats(*eligibility, fencing, storage.get_disk_id(), outbox);
        }
    }
}
