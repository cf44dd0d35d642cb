//! The worker's state and its loop iteration.

mod alarms;
mod archive;
mod authorization;
mod backup;
mod capacity;
mod control;
mod disk_space;
mod dispatch;
mod group_balancing;
mod kept_files;
mod kernel_groups;
mod kernel_job;
mod leader_exclusion;
mod leadership;
mod liveness;
mod map_forks;
mod membership;
mod opening;
mod operator;
mod readiness;
mod restore;
mod standby;
#[cfg(test)]
mod tests;
mod time;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use archive::Archiving;
use authorization::TokenLease;
use backup::Backups;
use disk_space::DiskReports;
use kenvat_kernel::{JobQueues, Runtime};
use kenvat_protocol::client::GRID_CLIENT_FRAME_INTERVAL;
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings};
use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::events::{AdministrativeEvent, EventKey};
use kenvat_protocol::problem::Alarm;
use kenvat_protocol::replica_storage::{DiskId, ReplicaStorage, WriteSequence};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{LatencyHistogram, Metrics};
use kenvat_protocol::versions::{VersionRange, get_supported_versions};
use kenvat_protocol::{Clock, ConnectionId, HashSet, NodeId, ShardId, Timestamp, TokenHash, WorkerId};
use kenvat_replication::{FencingError, Replicator};
use kenvat_sandbox::Engine;
use kenvat_storage::{DiskCompletion, DiskJob, FileSystem, Storage, StorageError};
use kernel_groups::{DeferredAction, KernelGroup};
use leadership::LedShard;
use liveness::Liveness;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use restore::RestoringShard;
use standby::StandbyShard;

use crate::clients::Clients;
use crate::cluster_clock::ClusterClock;
use crate::control_leader::ControlLeader;
use crate::elections::ElectionHistory;
use crate::routing::PeerRouter;
use crate::{FrameSink, Round, WorkerOptions};
pub use backup::read_stored_map;
pub use kernel_groups::MAX_KERNEL_THREAD_COUNT;
pub use kernel_job::{KernelCompletion, KernelJob};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A worker that no other node has answered for this long is cut off. It probes all its neighbors after half of it.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    pub id: WorkerId,
    pub settings: ClusterSettings,
    /// Each authorizes a join. There are two while the join token is being rotated.
    pub join_token_hashes: Vec<TokenHash>,
    /// The map from the node's join, or the founding map. A newer map on the worker's disk takes precedence.
    pub initial_map: ClusterMap,
    /// Secret, and different on every start.
    pub seed: [u8; 32],
    /// Random, different on every start, and the same for all workers of the process.
    pub incarnation: u64,
    pub options: WorkerOptions,
}

/// The worker cannot continue. Its process stops, and recovers from disk and peers on the next start.
#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the stored cluster map is unreadable: {0}")]
    StoredMap(#[from] DecodeError),
    #[error(
        "node id {0} belongs to another node, because the cluster was formed a second time; \
         erase this node's data directory and start it again"
    )]
    ConflictingNodeId(NodeId),
    #[error(
        "node {node} now runs at {address}, from a copy of this data directory or in a cluster that was formed a second time; \
         leave this one stopped, and keep its directory until `kenvat status` is healthy"
    )]
    Moved { node: NodeId, address: String },
    #[error(
        "this process is superseded: another one has taken over node {0}, from a replaced or copied data directory; \
         leave this one stopped"
    )]
    Superseded(NodeId),
    #[error(
        "this process was resumed from a snapshot of its machine: the peers of node {0} have received later messages \
         from it; erase its data directory and start it again"
    )]
    ResumedFromSnapshot(NodeId),
}

pub struct Worker {
    id: WorkerId,
    incarnation: u64,
    settings: ClusterSettings,
    join_token_hashes: Vec<TokenHash>,
    options: WorkerOptions,
    /// The monotonic time and the cluster's time.
    clock: Clock,
    /// The moment of `clock` on this machine's wall clock, which may be wrong.
    own_clock: Clock,
    cluster_clock: ClusterClock,
    storage: Storage,
    replicator: Replicator,
    router: PeerRouter,
    clients: Clients,
    /// Serves the standbys, and is the parent of the groups' runtimes.
    runtime: Runtime,
    kernel_groups: Vec<KernelGroup>,
    deferred_actions: Vec<DeferredAction>,
    /// A shard, and the group that it is about to join.
    planned_kernel_move: Option<(ShardId, usize)>,
    opened_kernel_count: u64,
    led_shards: BTreeMap<ShardId, LedShard>,
    /// Shards that this worker leads, but whose state the kernel could not read.
    stopped_shards: BTreeMap<ShardId, StateError>,
    /// The time and the cause of the last stop of a running kernel, which its reopening has not cured if it recurs.
    recent_stops: BTreeMap<ShardId, (Timestamp, StateError)>,
    /// The terms of the leaderships whose kernels wait until the cluster's time is known, the map shows their shards
    /// as initialized, and their group is not busy.
    deferred_leaderships: BTreeMap<ShardId, u64>,
    /// Those of them whose kernels a job opens, with the serials of those kernels.
    opening_serials: BTreeMap<ShardId, u64>,
    restoring_shards: BTreeMap<ShardId, RestoringShard>,
    /// The shards that this worker leads without a kernel, because their channels with these peers show a loss of committed state.
    stopped_channels: BTreeMap<ShardId, Vec<ShardId>>,
    backups: Backups,
    archiving: Archiving,
    standby_shards: BTreeMap<ShardId, StandbyShard>,
    control_leader: Option<ControlLeader>,
    /// The nodes that are removed or declared lost. Their frames are ignored.
    fenced_nodes: BTreeSet<NodeId>,
    /// The administrative actions that this process has taken without the control group.
    own_events: Vec<(EventKey, AdministrativeEvent)>,
    /// The nodes that were declared lost on this worker.
    lost_nodes: BTreeSet<NodeId>,
    unstored_declarations: std::collections::VecDeque<membership::Declaration>,
    token_lease: TokenLease,
    /// Where this process listens, which differs from the map's address until a change has committed.
    address: Option<String>,
    /// Whether the process takes its address back from a copy of its data directory.
    reclaims_address: bool,
    /// The other address to which a newer map has moved this node.
    foreign_address: Option<String>,
    /// Whether a newer map has contradicted this node's identity. No frame leaves afterwards.
    has_conflicting_id: bool,
    map_forks: map_forks::MapForks,
    /// No frame leaves until this write is durable. It covers the decisions that no Raft group commits.
    output_barrier: WriteSequence,
    /// The workers that were told a shard's leader during this tick, or as removed ones were sent the map.
    corrected_senders: HashSet<(WorkerId, ShardId)>,
    disk_reports: DiskReports,
    elections: ElectionHistory,
    liveness: Liveness,
    clean_stop_write: Option<WriteSequence>,
    /// The alarm of this node's process and those of its peers', each with its end.
    process_alarms: BTreeMap<NodeId, (Alarm, Timestamp)>,
    /// Since when the replicas have been rebuilt, while storage keeps damaged files.
    rebuilt_since: Option<Timestamp>,
    next_tick_at: Timestamp,
    last_report_at: Timestamp,
    /// When a worker of another node last answered a frame.
    last_peer_answer_at: Option<Timestamp>,
    format_versions: VersionRange,
    process_metrics: Metrics,
    commit_latency: LatencyHistogram,
}

impl Worker {
    pub fn new(
        config: WorkerConfig,
        file_system: Arc<dyn FileSystem>,
        engine: Engine,
        clock: Clock,
    ) -> Result<Self, WorkerError> {
        let WorkerConfig { id, settings, join_token_hashes, initial_map, seed, incarnation, options } = config;
        let mut rng = ChaCha12Rng::from_seed(seed);
        let mut storage = Storage::open(file_system, options.storage.clone())?;
        storage.assign_disk_id(DiskId(rng.random()))?;
        let (membership, fencing_record) = membership::read_worker_record(&storage)?;
        let mut runtime = Runtime::new(engine, options.kernel.clone(), initial_map.admin_token.hash, rng.random());
        let group_count = options.kernel_thread_count.clamp(1, MAX_KERNEL_THREAD_COUNT);
        let kernel_groups = (0..group_count).map(|_| KernelGroup::new(runtime.fork_runtime())).collect();
        let mut worker = Self {
            id,
            incarnation,
            clock: Clock { now: clock.now, unix_time_us: 0 },
            own_clock: clock,
            cluster_clock: ClusterClock::new(incarnation),
            storage,
            replicator: Replicator::new(id, incarnation, fencing_record, options.replication.clone(), clock.now),
            router: PeerRouter::new(id, options.routing.clone()),
            clients: Clients::default(),
            runtime,
            kernel_groups,
            deferred_actions: Vec::new(),
            planned_kernel_move: None,
            opened_kernel_count: 0,
            led_shards: BTreeMap::new(),
            stopped_shards: BTreeMap::new(),
            recent_stops: BTreeMap::new(),
            deferred_leaderships: BTreeMap::new(),
            opening_serials: BTreeMap::new(),
            restoring_shards: BTreeMap::new(),
            stopped_channels: BTreeMap::new(),
            backups: Backups::default(),
            archiving: Archiving::default(),
            standby_shards: BTreeMap::new(),
            control_leader: None,
            fenced_nodes: BTreeSet::new(),
            own_events: Vec::new(),
            lost_nodes: BTreeSet::new(),
            unstored_declarations: Default::default(),
            token_lease: TokenLease::default(),
            address: None,
            reclaims_address: false,
            foreign_address: None,
            has_conflicting_id: false,
            map_forks: Default::default(),
            output_barrier: WriteSequence::default(),
            corrected_senders: HashSet::default(),
            disk_reports: DiskReports::default(),
            elections: ElectionHistory::default(),
            liveness: Liveness::default(),
            clean_stop_write: None,
            process_alarms: BTreeMap::new(),
            rebuilt_since: None,
            next_tick_at: clock.now,
            last_report_at: clock.now,
            last_peer_answer_at: None,
            format_versions: get_supported_versions(),
            process_metrics: Metrics::new(),
            commit_latency: LatencyHistogram::default(),
            settings,
            join_token_hashes,
            options,
        };
        worker.load_membership(membership, initial_map);
        let worker_count = worker.cluster_map().get_node(id.node()).map_or(1, |node| node.descriptor.worker_count);
        worker.replicator.set_worker_count(worker_count);
        Ok(worker)
    }

    pub fn cluster_map(&self) -> &ClusterMap {
        self.router.map()
    }

    /// Returns whether the cluster has more than `max_direct_workers` workers.
    pub fn uses_grid(&self) -> bool {
        self.router.uses_grid()
    }

    /// Returns the cluster's round that contains `now`.
    pub fn get_round(&self, now: Timestamp) -> Round {
        self.router.links.pacer.round_clock.get_round(now)
    }

    /// Returns when this worker next sends a burst of frames or proposes batches, if it is on a grid and so loaded that
    /// those follow the rounds. Clients' requests can wait until then too.
    pub fn get_next_step(&self) -> Option<Timestamp> {
        self.router.links.pacer.get_next_step(self.clock.now)
    }

    pub fn handle_link_opened(&mut self, peer: WorkerId) {
        if !self.is_removed(peer.node()) {
            self.router.links.send_probe(peer);
            self.request_first_clock_reading(peer);
            self.send_process_alarm(peer);
            self.send_declarations(peer);
            self.replicator.handle_link_opened(peer);
        }
    }

    /// Reports that a part of a frame has arrived.
    pub fn handle_link_progress(&mut self, peer: WorkerId, clock: Clock) {
        self.replicator.handle_link_progress(peer, clock.now);
    }

    /// Reports a closed connection or a failed attempt to connect.
    pub fn handle_link_closed(&mut self, peer: WorkerId, clock: Clock) {
        if !self.fenced_nodes.contains(&peer.node()) {
            self.router.links.handle_closure(peer, clock.now);
            self.elections.record_disconnection(peer.node(), clock.now);
            self.replicator.handle_link_closed(peer);
        }
    }

    pub fn handle_client_closed(&mut self, connection: ConnectionId) {
        self.clients.remove_connection(connection);
    }

    pub fn handle_disk_completion(&mut self, completion: DiskCompletion) -> Result<(), WorkerError> {
        Ok(self.storage.handle_completion(completion)?)
    }

    /// Fails once the worker has learned that its node id is another node's or another process's.
    pub fn check_identity(&self) -> Result<(), WorkerError> {
        if let Some(address) = &self.foreign_address {
            return Err(WorkerError::Moved { node: self.id.node(), address: address.clone() });
        }
        match self.replicator.fencing_error() {
            _ if self.has_conflicting_id => Err(WorkerError::ConflictingNodeId(self.id.node())),
            Some(FencingError::Superseded) => Err(WorkerError::Superseded(self.id.node())),
            Some(FencingError::ResumedFromSnapshot) => Err(WorkerError::ResumedFromSnapshot(self.id.node())),
            None => Ok(()),
        }
    }

    /// Prepares the acknowledgments and the committed output that need not wait for the turns of [`Self::advance`]. Then
    /// drain the frames.
    pub fn release_output_early(&mut self, clock: Clock) {
        self.set_clock(clock);
        self.advance_replication();
        // A group with leftover work can be busy again at every `advance`.
        self.start_deferred_leaderships();
    }

    /// Does the work that the inputs since the last call have made possible. Then drain the kernel jobs, the disk jobs
    /// and the frames.
    pub fn advance(&mut self, clock: Clock) {
        self.set_clock(clock);
        if clock.now >= self.next_tick_at {
            self.handle_tick();
        }
        self.check_links();
        self.expire_backups();
        // Commits come first, so that the messages they release run in this iteration's turns.
        self.advance_replication();
        self.start_deferred_leaderships();
        self.dispatch_local_records();
        self.run_control_leader();
        self.advance_replication();
        self.run_standbys();
        self.kernel_groups.iter_mut().for_each(|group| group.is_due = true);
    }

    /// Like [`Self::advance`], and runs the kernel jobs on the calling thread.
    pub fn advance_with_turns(&mut self, clock: Clock) {
        self.advance(clock);
        for job in Vec::from_iter(std::iter::from_fn(|| self.poll_kernel_job())) {
            self.handle_kernel_completion(job.run(), clock);
        }
        self.advance_replication();
    }

    pub fn poll_disk_job(&mut self) -> Option<DiskJob> {
        self.storage.poll_job()
    }

    /// The kernels depend on these jobs. Run them on other threads, or with [`Self::run_next_job`].
    pub fn job_queues(&self) -> &JobQueues {
        self.runtime.job_queues()
    }

    /// Runs one of the kernels' jobs on the calling thread. Returns false if there is none.
    pub fn run_next_job(&mut self) -> bool {
        self.runtime.run_next_job()
    }

    pub fn drain_frames(&mut self, sink: &mut dyn FrameSink) {
        if !self.is_output_blocked() {
            let map_version = self.router.map().version;
            self.router.links.drain_frames(map_version, self.clock.now, sink);
            let frame_interval = if self.router.uses_grid() { GRID_CLIENT_FRAME_INTERVAL } else { Duration::ZERO };
            self.clients.drain_frames(frame_interval, self.clock.now, sink);
        }
    }

    /// Like [`Self::drain_frames`], but only for the frames that replication needs. The others wait, and grow.
    pub fn drain_urgent_frames(&mut self, sink: &mut dyn FrameSink) {
        if !self.is_output_blocked() {
            self.router.links.drain_urgent_frames(self.router.map().version, self.clock.now, sink);
        }
    }

    /// Returns whether a shard has a slice in progress or an uncommitted batch, and so will soon have more output.
    pub fn expects_output(&self) -> bool {
        self.has_busy_kernels() || self.led_shards.values().any(|led_shard| !led_shard.proposal_times.is_empty())
    }

    /// Returns when [`Self::advance`] must be called if no input arrives earlier.
    pub fn next_deadline(&self) -> Timestamp {
        if self.router.has_local_records() {
            return Timestamp::ZERO;
        }
        let link_deadline = if self.is_output_blocked() {
            Timestamp::MAX
        } else {
            self.router.links.next_deadline().min(self.clients.next_deadline())
        };
        let link_deadline = link_deadline.min(self.get_next_step().unwrap_or(Timestamp::MAX));
        let deadline =
            self.next_tick_at.min(self.replicator.next_deadline()).min(link_deadline).min(self.backups.next_deadline());
        let standby_deadlines = self.standby_shards.values().map(|shard| shard.standby.next_deadline(self.clock.now));
        standby_deadlines.fold(deadline.min(self.get_kernel_deadline()), Timestamp::min)
    }

    /// Sets measurements of the whole process, which every status of this worker includes.
    pub fn set_process_metrics(&mut self, metrics: Metrics) {
        self.process_metrics = metrics;
    }

    /// Starts to hand over all leaderships.
    pub fn begin_shutdown(&mut self) {
        self.visit_groups(Self::propose_last_batches, |worker| worker.replicator.begin_shutdown());
    }

    pub fn is_shutdown_complete(&self) -> bool {
        self.replicator.is_shutdown_complete()
    }

    /// Ends replication for good, and records a clean stop in the logs. Returns whether that is durable; repeat it until then.
    pub fn record_clean_stop(&mut self) -> bool {
        let write =
            *self.clean_stop_write.get_or_insert_with(|| self.replicator.stop(self.clock.now, &mut self.storage));
        self.storage.get_durable_sequence() >= write
    }

    fn has_peer_answer_within(&self, duration: Duration) -> bool {
        self.last_peer_answer_at.is_some_and(|time| self.clock.now - time < duration)
    }

    /// Returns whether other nodes may have a map that this worker lacks.
    fn may_have_outdated_map(&self) -> bool {
        self.router.is_awaiting_map(self.clock.now)
            || self.cluster_map().is_formed() && !self.has_peer_answer_within(ISOLATION_TIMEOUT / 2)
    }

    fn is_output_blocked(&self) -> bool {
        self.has_conflicting_id || self.storage.get_durable_sequence() < self.output_barrier
    }

    fn handle_tick(&mut self) {
        let now = self.clock.now;
        self.next_tick_at = now + TICK_INTERVAL;
        self.corrected_senders.clear();
        self.request_clock_readings();
        self.retry_held_requests();
        self.storage.set_peers_current(self.replicator.are_peers_current(self.options.storage.log_retention));
        self.storage.handle_tick(now);
        self.handle_kernel_tick();
        self.check_disk_space();
        self.send_due_working_set();
        self.release_rebuilt_files();
        self.handle_archive_tick();
        self.stop_rolled_back_replicas();
        self.apply_stored_declarations();
        if now - self.last_report_at >= self.options.control.report_interval || self.leads_uninitialized_shard() {
            self.retry_stopped_shards();
            self.start_report();
            self.router.probe_next_neighbor();
            if !self.has_peer_answer_within(ISOLATION_TIMEOUT / 2) {
                self.router.probe_all_neighbors();
            }
        }
    }

    /// Makes channels retransmit at once when their route changes, instead of after a timeout.
    fn check_links(&mut self) {
        self.router.links.handle_timeouts(self.clock.now);
        let changed_peers = self.router.links.take_changed_peers();
        if !changed_peers.is_empty() {
            for shard in self.router.list_shards_behind(&changed_peers) {
                self.probe_channels_to(shard);
            }
        }
    }
}
