//! The control leader's state: the working copy of the map, and what workers have reported.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeRecord, NodeState, ResumeRequest};
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::map_lineage::MapPosition;
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::replica_storage::DiskId;
use kenvat_protocol::{NodeId, ShardId, Timestamp, WorkerId};
use serde::{Deserialize, Serialize};

use crate::balancing::{Balancer, ShardCondition};
use crate::checkpoint::Checkpoint;
use crate::disk_space::{DiskObservations, DiskReport};
use crate::load::{AverageLoad, CostModel, ShardLoad};
use crate::map_forks::{ForkResolution, MapReports};
use crate::move_budgets::MoveBudgets;
use crate::occupancy::{Occupancy, WorkerObservation};
use crate::outages::{Outages, Silence};
use crate::partition_spread::PartitionSpread;
use crate::settings::Settings;
use crate::slow_nodes::SlowNodes;
use crate::{REPLICA_COUNT, membership, placement};

/// A node or leader counts as responsive for this many report intervals after its last report.
const RESPONSIVE_INTERVAL_COUNT: u32 = 5;
/// A new leader's caches count as cold for this many report intervals. Its shard's rate says little meanwhile.
const WARM_UP_INTERVAL_COUNT: u32 = 10;
/// Every map with shards has a higher version than this, and so replaces any map that a founder builds anew after its
/// disk was rolled back. Joins alone cannot reach it, because there are fewer node ids.
const MAX_FOUNDING_MAP_VERSION: u64 = 10_000;

#[derive(Clone, Debug)]
pub struct ControlOptions {
    /// How often workers report, and how often the controller balances.
    pub report_interval: Duration,
    /// How long a node may be silent, or have a stalled disk, before its replicas are replaced.
    pub replacement_timeout: Duration,
    /// Loads are sampled only while some worker runs this many turns per second, so an idle period does not undo the
    /// balance that was found under load.
    pub busy_turns_per_s: u64,
}

impl Default for ControlOptions {
    fn default() -> Self {
        Self {
            report_interval: Duration::from_secs(1),
            replacement_timeout: Duration::from_secs(40),
            busy_turns_per_s: 15_000,
        }
    }
}

/// What every worker sends to the control leader once per report interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// Changes on every start of the worker.
    pub incarnation: u64,
    pub map_position: MapPosition,
    /// `None` until a replica has rejoined, because the worker may run on an empty directory while its volume is not mounted.
    pub disk: Option<DiskId>,
    /// Whether its replicas store nothing: its writes have been waiting for seconds, or one copy after another is unreadable.
    pub is_disk_stalled: bool,
    pub disk_space: DiskReport,
    /// The mean time for which received frames have waited. It is `None` without a grid.
    pub queueing_delay_us: Option<u32>,
    /// The threads on which the kernels of its shards run.
    pub kernel_thread_count: u8,
    pub leader_exclusion: Option<LeaderExclusion>,
    pub led_shards: Vec<LeaderReport>,
    /// Nodes that an operator declared lost and that the map does not show as removed yet.
    pub lost_nodes: Vec<NodeId>,
    pub resume_request: Option<ResumeRequest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderReport {
    pub shard: ShardId,
    pub load: ShardLoad,
    /// The size of a snapshot.
    pub size_bytes: u64,
    /// The version of the reporter's placement, if the Raft group's members match it.
    pub reached_version: Option<u64>,
}

#[derive(Clone, Default)]
struct ShardObservation {
    last_report: Option<(WorkerId, Timestamp)>,
    is_placement_reached: bool,
    cold_until: Timestamp,
    size_bytes: u64,
    last_load: ShardLoad,
    average_load: AverageLoad,
}

/// Edits the cluster map. The caller commits each map from [`Controller::take_changed_map`] before it reveals that
/// map, or any result of an earlier request, to anyone.
pub struct Controller {
    options: ControlOptions,
    settings: ClusterSettings,
    map: ClusterMap,
    /// The last map that was handed to the caller.
    proposed_map: ClusterMap,
    /// `None` on the founder, before the control group exists.
    leadership_id: Option<u32>,
    map_reports: MapReports,
    operator_settings: Settings,
    /// In microseconds since the Unix epoch, or 0 while it is unknown.
    cluster_time_us: u64,
    started_at: Timestamp,
    next_balancing_at: Timestamp,
    /// When each worker last sent a report, or its node a join request.
    last_contact_times: BTreeMap<WorkerId, Timestamp>,
    /// The workers that have reported to this controller.
    workers: BTreeMap<WorkerId, WorkerObservation>,
    /// Since when each worker has reported a stalled disk. A stall in its first report counts from `started_at`.
    disk_stall_times: BTreeMap<WorkerId, Timestamp>,
    /// The silences before `started_at`, of the nodes that have not been heard since.
    inherited_silences_s: BTreeMap<NodeId, u64>,
    /// The whole silences as of the last round.
    silences_s: BTreeMap<NodeId, u64>,
    outages: Outages,
    slow_nodes: SlowNodes,
    disks: DiskObservations,
    move_budgets: MoveBudgets,
    shards: Vec<ShardObservation>,
    /// For how many consecutive rounds each worker has had a leadership that should move.
    imbalance_round_counts: BTreeMap<WorkerId, u32>,
    /// For how many consecutive rounds each shard has had no follower that can lead it.
    successor_round_counts: BTreeMap<ShardId, u32>,
}

impl Controller {
    pub fn new(map: ClusterMap, settings: ClusterSettings, options: ControlOptions, now: Timestamp) -> Self {
        Self {
            next_balancing_at: now + options.report_interval * RESPONSIVE_INTERVAL_COUNT,
            options,
            settings,
            shards: vec![ShardObservation::default(); map.placements.len()],
            proposed_map: map.clone(),
            operator_settings: Settings::new(map.version),
            leadership_id: None,
            map_reports: MapReports::default(),
            cluster_time_us: 0,
            map,
            started_at: now,
            last_contact_times: BTreeMap::new(),
            workers: BTreeMap::new(),
            disk_stall_times: BTreeMap::new(),
            inherited_silences_s: BTreeMap::new(),
            silences_s: BTreeMap::new(),
            outages: Outages::default(),
            slow_nodes: SlowNodes::default(),
            disks: DiskObservations::default(),
            move_budgets: MoveBudgets::default(),
            imbalance_round_counts: BTreeMap::new(),
            successor_round_counts: BTreeMap::new(),
        }
    }

    /// Replaces the working copy by `map`, whose next version is then due even without a change. That version follows those of
    /// both, since a worker adopts only higher ones.
    pub fn resume_from_map(&mut self, map: ClusterMap, now: Timestamp) {
        let map = ClusterMap { version: map.version.max(self.map.version), ..map };
        let controller = Self::new(map, self.settings.clone(), self.options.clone(), now);
        let leadership_id = self.leadership_id;
        *self = Self { proposed_map: ClusterMap::default(), ..controller };
        leadership_id.into_iter().for_each(|id| self.begin_leadership(id));
    }

    /// Marks the next version, which is then due, and all later ones with a random `leadership_id` that is not 0. From then on,
    /// this history differs from any that a rollback of disks has abandoned.
    pub fn begin_leadership(&mut self, leadership_id: u32) {
        self.leadership_id = Some(leadership_id);
        self.map.lineage.add_leadership(MapPosition { version: self.map.version + 1, leadership_id });
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint {
            silences_s: self.silences_s.clone(),
            maintenance_time_us: self.operator_settings.maintenance_time_us,
        }
    }

    /// Continues from the last `checkpoint` of the previous leader.
    pub fn restore_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.operator_settings.maintenance_time_us = checkpoint.maintenance_time_us;
        (self.inherited_silences_s, self.silences_s) = (checkpoint.silences_s.clone(), checkpoint.silences_s);
    }

    /// Call it before [`Self::take_changed_map`]. A correction raises the map's version above those that it replaces.
    pub fn take_fork_resolution(&mut self) -> Option<ForkResolution> {
        let resolution = self.map_reports.take_resolution(&self.map, self.leadership_id?)?;
        if let ForkResolution::Correct(corrections) = &resolution {
            let versions = corrections.iter().map(|(_, position)| position.version + 1);
            self.map.version = versions.fold(self.map.version, u64::max);
        }
        Some(resolution)
    }

    /// Continues from `map`, which contradicts the current one, if most nodes have it. Returns whether it does.
    pub fn adopt_majority_map(&mut self, map: &ClusterMap, now: Timestamp) -> bool {
        let is_adopted = self.map_reports.prefers_other_map(&self.map, map);
        if is_adopted {
            // A token that either history has replaced stays invalid.
            let admin_token = std::cmp::max_by_key(map.admin_token, self.map.admin_token, |token| token.generation);
            self.resume_from_map(ClusterMap { admin_token, ..map.clone() }, now);
        }
        is_adopted
    }

    pub fn set_cluster_time(&mut self, unix_time_us: u64, now: Timestamp) {
        self.cluster_time_us = unix_time_us;
        self.operator_settings.compensate_clock_step(&mut self.map, unix_time_us, now);
    }

    /// Includes changes that have not committed yet.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// Includes a rotation that has not committed yet.
    pub fn admin_token_generation(&self) -> u64 {
        self.map.admin_token.generation
    }

    /// Includes added shards that have not committed yet.
    pub fn shard_count(&self) -> u32 {
        self.map.shard_count()
    }

    /// Returns whether `request` must wait, because it would leave out nodes that have not reported their disks yet, or
    /// needs the time. The caller drops such a request, and its client repeats it.
    pub fn is_premature(&self, request: &ControlRequest, now: Timestamp) -> bool {
        let is_awaited = |node: &NodeRecord| self.is_responsive(node, now) && !self.has_reported_disks(node);
        match request {
            ControlRequest::GrowShards { .. } => self.map.is_formed() && self.map.members().any(is_awaited),
            ControlRequest::SetMaintenance { .. } => self.map.is_formed() && self.cluster_time_us == 0,
            _ => false,
        }
    }

    /// Applies `request`. Returns the node's id for a join, or the reason for a refusal.
    pub fn handle_request(&mut self, request: &ControlRequest, now: Timestamp) -> Result<Option<NodeId>, String> {
        match *request {
            ControlRequest::Join(ref descriptor) => {
                let node = membership::join_node(&mut self.map, descriptor)?;
                self.last_contact_times
                    .extend((0..descriptor.worker_count).map(|index| (WorkerId::new(node, index), now)));
                return Ok(Some(node));
            }
            ControlRequest::SetDraining { node, is_draining, map_version } => {
                self.operator_settings.set_draining(&mut self.map, node, is_draining, map_version)?
            }
            ControlRequest::SetCordoned { ref nodes, is_cordoned, map_version } => {
                self.operator_settings.set_cordoned(&mut self.map, nodes, is_cordoned, map_version)?
            }
            ControlRequest::SetLeaderZones { ref zones, map_version } => {
                self.operator_settings.set_leader_zones(&mut self.map, zones, map_version)?
            }
            ControlRequest::Remove(node) => membership::remove_node(&mut self.map, node)?,
            ControlRequest::GrowShards { .. }
            | ControlRequest::RotateAdminToken(_)
            | ControlRequest::SetMaintenance { .. }
                if !self.map.is_formed() =>
            {
                return Err("the cluster is not formed; run `kenvat cluster form` first".to_owned());
            }
            ControlRequest::SetMaintenance { ref nodes, duration, map_version } => {
                let time_us = self.cluster_time_us;
                self.operator_settings.set_maintenance(&mut self.map, nodes, duration, time_us, map_version)?
            }
            ControlRequest::GrowShards { shard_count } => self.add_shards(shard_count, now)?,
            ControlRequest::ConfirmMap { shard_count, token_generation } => {
                if (shard_count, token_generation) != (self.shard_count(), self.admin_token_generation()) {
                    return Err("shards were added, or the administrator token was replaced".to_owned());
                }
            }
            ControlRequest::ChangeAddress { node, ref address, ref machine, ref zone } => {
                self.operator_settings.change_address(&mut self.map, node, [address, machine, zone], u64::MAX)?;
            }
            ControlRequest::ChangeAddressAfter { node, ref address, ref machine, ref zone, map_version } => {
                self.operator_settings.change_address(&mut self.map, node, [address, machine, zone], map_version)?;
            }
            ControlRequest::GetCurrentMap | ControlRequest::ReadEvents { .. } => {}
            ControlRequest::SetArchive(ref settings) => settings.replace_settings(&mut self.map.archive)?,
            ControlRequest::RaiseFormatVersions(versions) => self.map.formats.raise_versions(versions)?,
            ControlRequest::Form => self.form_cluster(now)?,
            ControlRequest::RotateAdminToken(token) => membership::rotate_admin_token(&mut self.map, token)?,
        }
        Ok(None)
    }

    pub fn handle_report(&mut self, worker: WorkerId, report: &WorkerReport, now: Timestamp) {
        self.last_contact_times.insert(worker, now);
        self.map_reports.handle_report(worker, report.map_position, &self.map);
        let observation = WorkerObservation {
            incarnation: report.incarnation,
            disk: report.disk,
            thread_count: report.kernel_thread_count,
            fault: report.leader_exclusion.filter(|exclusion| !exclusion.is_requested()),
        };
        let is_first_report = self.workers.insert(worker, observation).is_none();
        if report.is_disk_stalled {
            self.disk_stall_times.entry(worker).or_insert(if is_first_report { self.started_at } else { now });
        } else {
            self.disk_stall_times.remove(&worker);
        }
        if let Some(delay_us) = report.queueing_delay_us {
            self.slow_nodes.record_delay(worker, delay_us, report.led_shards.iter().map(|shard| &shard.load));
        }
        self.disks.handle_report(worker, &report.disk_space, now);
        self.remove_lost_nodes(&report.lost_nodes);
        if let Some(request) = report.resume_request
            && let Some(node) = self.map.nodes.iter_mut().find(|node| node.id == worker.node())
        {
            node.resume_permit.handle_request(report.incarnation, request);
        }
        // The placements of another history have the same versions.
        let is_same_history = self.map.lineage.agrees_with(report.map_position);
        for led_shard in report.led_shards.iter().filter(|_| is_same_history) {
            let Some(shard) = self.shards.get_mut(led_shard.shard.0 as usize) else { continue };
            if shard.last_report.replace((worker, now)).is_some_and(|(previous_leader, _)| previous_leader != worker) {
                shard.cold_until = now + self.options.report_interval * WARM_UP_INTERVAL_COUNT;
            }
            shard.size_bytes = led_shard.size_bytes;
            shard.last_load.clone_from(&led_shard.load);
            let placement = &mut self.map.placements[led_shard.shard.0 as usize];
            shard.is_placement_reached = led_shard.reached_version == Some(placement.version);
            placement.is_initialized = true;
            placement.founding_incarnations.clear();
            if shard.is_placement_reached {
                placement.reached_version = placement.version;
                placement.outgoing.clear();
            }
        }
    }

    /// Repairs and balances, at most once per report interval.
    pub fn handle_tick(&mut self, now: Timestamp) {
        if now < self.next_balancing_at {
            return;
        }
        if now - self.next_balancing_at > self.options.report_interval * RESPONSIVE_INTERVAL_COUNT {
            // This process was paused, so the silence of the others says nothing about them.
            self.started_at = now;
            self.inherited_silences_s.clear();
        }
        self.next_balancing_at = now + self.options.report_interval;
        self.sample_loads(now);
        self.move_budgets.begin_round();
        self.slow_nodes.update_marks(&mut self.map);
        self.operator_settings.end_expired_maintenance(&mut self.map, self.cluster_time_us);

        let evacuated_nodes = self.list_evacuated_nodes(now);
        let occupancy = self.build_occupancy(now);
        let conditions = self.shards.iter().zip(self.map.shards()).map(|(observation, (shard, placement))| {
            let is_refusing = |&worker: &WorkerId| self.disks.is_refusing(worker, shard, now);
            let leader = self.get_leader(observation, now);
            let is_down = |&worker: &WorkerId| !occupancy.is_responsive(worker);
            let is_steady = observation.is_placement_reached
                || placement.outgoing.is_empty() && placement.replicas.iter().any(is_down);
            ShardCondition {
                is_leader_settled: is_steady && leader == Some(occupancy.find_leader(&placement.replicas)),
                leader,
                is_settled: observation.is_placement_reached && leader == Some(placement.replicas[0]),
                is_cold: now < observation.cold_until,
                size_bytes: observation.size_bytes,
                refusing_replicas: placement.replicas.iter().copied().filter(is_refusing).collect(),
                load: &observation.average_load,
            }
        });
        let conditions = Vec::from_iter(conditions);
        let costs = CostModel::new(conditions.iter().map(|shard| shard.load), self.slow_nodes.list_sustained_ratios());
        let spread = PartitionSpread::new(
            self.shards.iter().map(|shard| &shard.last_load.partitioned_ledgers[..]),
            occupancy.workers.len(),
        );
        let mut balancer = Balancer::new(
            &mut self.map,
            occupancy,
            self.disks.measure_spare_space(now),
            conditions,
            costs,
            &mut self.move_budgets,
            spread,
        );
        balancer.resize_control_group(&evacuated_nodes);
        balancer.evacuate_nodes(&evacuated_nodes);
        balancer.relieve_excluded_leaders();
        balancer.relieve_slow_leaders();
        balancer.balance_leaders(&mut self.imbalance_round_counts);
        balancer.choose_successors(&mut self.successor_round_counts);
        balancer.balance_replicas();
    }

    /// Returns the next version of the map, if anything changed since the last call.
    pub fn take_changed_map(&mut self) -> Option<ClusterMap> {
        (self.operator_settings.needs_next_version(&self.map) || self.map != self.proposed_map).then(|| {
            self.map.version += 1;
            // The map's lineage then tells which history has made a move.
            for (placement, previous) in self.map.placements.iter_mut().zip(&self.proposed_map.placements) {
                if placement.version != previous.version {
                    placement.version = placement.version.max(self.map.version);
                }
            }
            self.proposed_map = self.map.clone();
            self.map.clone()
        })
    }

    fn remove_lost_nodes(&mut self, lost_nodes: &[NodeId]) {
        for &node in lost_nodes {
            if let Err(reason) = membership::set_node_state(&mut self.map, node, NodeState::Removed) {
                tracing::warn!(reason, "ignoring a lost node");
            }
        }
    }

    fn form_cluster(&mut self, now: Timestamp) -> Result<(), String> {
        if self.map.is_formed() {
            return Ok(());
        }
        // A waiting node repeats its join. One that has stopped gets no replicas, because its groups would wait for it.
        let is_running = |node: NodeId| {
            node == NodeId::FOUNDER
                || self.last_contact_times.get(&WorkerId::new(node, 0)).is_some_and(|&time| self.is_recent(time, now))
        };
        // Removed nodes count, so that removing one before formation does not block it.
        let is_counted = |node: &&NodeRecord| is_running(node.id) || node.state == NodeState::Removed;
        let node_count = self.map.nodes.iter().filter(is_counted).count();
        let initial_node_count = self.settings.initial_node_count as usize;
        let machine_count = membership::count_active_machines(&self.map, is_running);
        if node_count < initial_node_count || machine_count < REPLICA_COUNT {
            let stopped_node = self.map.members().find(|node| !is_running(node.id));
            let remedy = stopped_node.map(|NodeRecord { id, descriptor, .. }| {
                format!("; start node {id} at {} again, or run `kenvat cluster remove {id}`", descriptor.address)
            });
            let remedy = remedy.or_else(|| {
                (node_count >= initial_node_count).then(|| {
                    "; the replicas of a shard need different machines, so add nodes on other machines or, for a test, \
                     create the cluster again with a different --machine for each node"
                        .to_owned()
                })
            });
            return Err(format!(
                "{node_count} of {initial_node_count} nodes are running, \
                 on {machine_count} of at least {REPLICA_COUNT} machines{}",
                remedy.unwrap_or_default()
            ));
        }
        membership::check_founding_zones(&self.map, is_running)?;
        let occupancy = Occupancy::new(&self.map, &self.workers, |node| is_running(node.id));
        let shard_count = self.settings.shards_per_worker.saturating_mul(occupancy.workers.len() as u32);
        let shard_count = self.settings.restore.map_or(shard_count, |restore| restore.shard_count);
        self.grow_shards(&occupancy, shard_count.clamp(1, placement::MAX_SHARD_COUNT))?;
        self.map.version = self.map.version.max(MAX_FOUNDING_MAP_VERSION);
        Ok(())
    }

    fn add_shards(&mut self, shard_count: u32, now: Timestamp) -> Result<(), String> {
        let first_index = self.map.placements.len();
        let occupancy = Occupancy::new(&self.map, &self.workers, |node| {
            self.is_responsive(node, now) && self.has_reported_disks(node)
        });
        self.grow_shards(&occupancy, shard_count)?;
        for placement in &mut self.map.placements[first_index..] {
            let founders = placement.replicas.iter().map(|id| &self.workers[id]);
            let founders =
                founders.map(|worker| (worker.incarnation, worker.disk.expect("the worker has reported it")));
            placement.set_founders(&Vec::from_iter(founders));
        }
        Ok(())
    }

    fn grow_shards(&mut self, occupancy: &Occupancy, shard_count: u32) -> Result<(), String> {
        placement::grow_shards(&mut self.map, occupancy, shard_count)?;
        self.shards.resize(self.map.placements.len(), ShardObservation::default());
        Ok(())
    }

    fn is_recent(&self, time: Timestamp, now: Timestamp) -> bool {
        now - time <= self.options.report_interval * RESPONSIVE_INTERVAL_COUNT
    }

    /// Returns the start of the longest current silence among the node's workers. A stalled disk counts as silence.
    fn get_last_contact_time(&self, node: &NodeRecord) -> Timestamp {
        let get_time = |worker| self.disk_stall_times.get(&worker).or(self.last_contact_times.get(&worker));
        node.workers().map(get_time).min().flatten().map_or(self.started_at, |&time| time.max(self.started_at))
    }

    fn is_responsive(&self, node: &NodeRecord, now: Timestamp) -> bool {
        let has_old_stall = |worker| self.disk_stall_times.get(&worker).is_some_and(|&time| time <= self.started_at);
        self.is_recent(self.get_last_contact_time(node), now) && !node.workers().any(has_old_stall)
    }

    fn has_reported(&self, node: &NodeRecord) -> bool {
        node.workers().all(|worker| self.workers.contains_key(&worker))
    }

    fn has_reported_disks(&self, node: &NodeRecord) -> bool {
        node.workers().all(|worker| self.workers.get(&worker).is_some_and(|worker| worker.disk.is_some()))
    }

    fn get_leader(&self, shard: &ShardObservation, now: Timestamp) -> Option<WorkerId> {
        shard.last_report.filter(|&(_, time)| self.is_recent(time, now)).map(|(leader, _)| leader)
    }

    fn build_occupancy(&self, now: Timestamp) -> Occupancy {
        Occupancy::new(&self.map, &self.workers, |node| self.is_responsive(node, now) && self.has_reported(node))
    }

    fn list_evacuated_nodes(&mut self, now: Timestamp) -> BTreeSet<NodeId> {
        let (mut outages, mut inherited_silences_s) =
            (std::mem::take(&mut self.outages), std::mem::take(&mut self.inherited_silences_s));
        let is_unheard = |node: &NodeRecord| self.get_last_contact_time(node) == self.started_at;
        inherited_silences_s.retain(|&node, _| self.map.get_node(node).is_some_and(is_unheard));
        let get_silence = |node: &NodeRecord| {
            let is_unresponsive = !self.is_responsive(node, now);
            let inherited_s = inherited_silences_s.get(&node.id).copied().unwrap_or(0);
            let duration = now - self.get_last_contact_time(node) + Duration::from_secs(inherited_s);
            Silence { duration, is_unresponsive: is_unresponsive || inherited_s > 0 }
        };
        let timeout = self.options.replacement_timeout;
        let nodes = outages.list_evacuated_nodes(&self.map, get_silence, timeout, now);
        let silences =
            self.map.members().filter(|node| !outages.includes_zone_of(node)).map(|node| (node.id, get_silence(node)));
        self.silences_s = silences
            .filter(|(_, silence)| silence.is_unresponsive)
            .map(|(node, silence)| (node, silence.duration.min(timeout).as_secs()))
            .collect();
        (self.outages, self.inherited_silences_s) = (outages, inherited_silences_s);
        nodes
    }

    fn sample_loads(&mut self, now: Timestamp) {
        let mut worker_loads: BTreeMap<WorkerId, u64> = BTreeMap::new();
        for shard in &self.shards {
            if let Some(leader) = self.get_leader(shard, now) {
                *worker_loads.entry(leader).or_default() += shard.last_load.get_demand_per_s();
            }
        }
        if worker_loads.values().any(|&load| load >= self.options.busy_turns_per_s) {
            for (shard, placement) in self.shards.iter_mut().zip(&self.map.placements) {
                match shard.last_report {
                    Some(_) if now < shard.cold_until => shard.average_load.raise_demand(&shard.last_load),
                    Some((leader, _)) => shard.average_load.add_sample(&shard.last_load, leader, &placement.replicas),
                    None => {}
                }
            }
        }
    }
}
