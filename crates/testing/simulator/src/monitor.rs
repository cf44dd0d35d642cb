//! Samples every worker's status, for what clients cannot see and for the coverage counters.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::status::{Metric, Metrics, ReplicaRole, ReplicaStatus, ShardStatus, WorkerStatus};
use kenvat_protocol::{HashMap, ShardId, WorkerId};

use crate::cluster::Cluster;
use crate::simulation::Simulation;
use crate::violation::{Result, Violation, ensure};

/// A worker whose disk has no injected damage must keep these at zero.
const DAMAGE_METRICS: [&str; 2] = ["storage_damage_reports_total", "replication_repairs_total"];

/// Each failover may advance a shard's time by its reservation of 10 ms.
pub const MAX_TIME_ERROR: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Monitor {
    is_rolled_back: bool,
    leaders: HashMap<(ShardId, u64), WorkerId>,
    /// By shard and term: the highest index that a replica in that term had applied.
    applied_indexes: BTreeMap<(ShardId, u64), u64>,
    /// The last sample of each worker, and of each shard that it leads.
    metrics: HashMap<(WorkerId, Option<ShardId>), Metrics>,
}

/// Returns only with a violation. An unexplained alarm goes to `first_alarm` instead, so that the run continues and
/// shows whether clients are affected.
pub async fn monitor_workers(simulation: &Simulation, first_alarm: &OnceCell<Violation>) -> Result {
    let mut monitor = Monitor::default();
    loop {
        simulation.sleep(simulation.configuration.monitor_interval).await;
        if simulation.is_history_reset.take() {
            monitor = Monitor { is_rolled_back: true, ..Monitor::default() };
        }
        let cluster = &mut *simulation.cluster.borrow_mut();
        let samples = cluster.iter_workers().map(|(node, worker)| (node.may_report_damage(), worker.get_status()));
        for (has_faulty_disk, mut status) in samples.collect::<Vec<_>>() {
            if simulation.is_loss_accepted.get() {
                let is_unexplained =
                    |alarm: &Alarm| !matches!(alarm.kind, ProblemKind::NotRestored | ProblemKind::DiscardedPayouts);
                status.shards.iter_mut().for_each(|shard| shard.alarms.retain(is_unexplained));
            }
            check_shard_times(&status, cluster)?;
            check_zones(&status, cluster)?;
            status.replicas.iter().try_for_each(|replica| monitor.check_replica(status.worker, replica))?;
            if let Err(alarm) = check_alarms(
                &status,
                has_faulty_disk,
                cluster.wrong_clock_index.is_none(),
                monitor.is_rolled_back,
                simulation.expects_fork.get(),
            ) && first_alarm.set(alarm).is_ok()
            {
                tracing::warn!(?first_alarm);
            }
            monitor.add_counters(status, &mut cluster.coverage);
        }
    }
}

/// Returns once no shard holds a reply or waits for the release of one.
pub async fn wait_for_empty_reply_windows(simulation: &Simulation) {
    let is_empty = |shard: &ShardStatus| shard.metrics.get_value(Metric::WaitingBytes) == 0;
    while !simulation.cluster.borrow().iter_workers().all(|(_, worker)| worker.get_status().shards.iter().all(is_empty))
    {
        simulation.sleep(simulation.configuration.monitor_interval).await;
    }
}

/// Logs what the diagnosis of a violation starts from.
pub fn log_statuses(cluster: &Cluster) {
    for (_, worker) in cluster.iter_workers() {
        let WorkerStatus { worker, map_version, replicas, shards, alarms, metrics, .. } = worker.get_status();
        tracing::info!(%worker, map_version, ?alarms);
        replicas.iter().for_each(|replica| tracing::info!(%worker, ?replica));
        tracing::debug!(%worker, ?metrics, ?shards);
    }
    if let Some(map) = cluster.find_newest_map() {
        tracing::info!(node_states = ?map.nodes.iter().map(|node| node.state).collect::<Vec<_>>());
        map.shards().for_each(|(shard, placement)| tracing::info!(%shard, ?placement));
    }
}

/// Spilling and holding have only gauges, whose increases count.
fn is_coverage_metric(name: &str) -> bool {
    name.ends_with("_total") || ["outbox_spilled_bytes", "waiting_bytes"].contains(&name)
}

fn check_shard_times(status: &WorkerStatus, cluster: &Cluster) -> Result {
    for ShardStatus { shard, time_us, .. } in status.shards.iter().filter(|_| cluster.wrong_clock_index.is_some()) {
        let lead = Duration::from_micros(time_us.saturating_sub(cluster.get_true_time_us()));
        ensure!(lead <= MAX_TIME_ERROR, Deadline, "the time of shard {shard} is {lead:?} ahead");
    }
    Ok(())
}

fn check_zones(status: &WorkerStatus, cluster: &Cluster) -> Result {
    let get_zone =
        |&voter: &WorkerId| cluster.find_node_index(voter).map(|index| &cluster.nodes[index].descriptor.zone);
    for ReplicaStatus { shard, voters, .. } in &status.replicas {
        for zone in voters.iter().filter_map(get_zone).filter(|zone| !zone.is_empty()) {
            let voter_count = voters.iter().filter(|voter| get_zone(voter) == Some(zone)).count();
            ensure!(
                voter_count <= voters.len() / 2,
                Availability,
                "zone {zone} has most of {voters:?} in shard {shard}"
            );
        }
    }
    Ok(())
}

fn check_alarms(
    status: &WorkerStatus,
    has_faulty_disk: bool,
    has_several_wrong_clocks: bool,
    is_rolled_back: bool,
    expects_fork: bool,
) -> Result {
    let WorkerStatus { worker, alarms, .. } = status;
    let has_found_fork = status.metrics["replication_forks_total"] > 0;
    ensure!(!has_found_fork || expects_fork, NoUnexpectedError, "worker {worker} has found a fork");
    for name in DAMAGE_METRICS {
        let is_explained = has_faulty_disk || status.metrics[name] == 0;
        ensure!(is_explained, NoUnexpectedError, "worker {worker} has an intact disk, but counts {name}: {alarms:?}");
    }
    let has_forked_map = alarms.iter().any(|alarm| alarm.kind == ProblemKind::ForkedMap);
    ensure!(!has_forked_map || is_rolled_back, NoUnexpectedError, "worker {worker} has refused a map: {alarms:?}");
    let has_stopped_channel = alarms.iter().any(|alarm| alarm.kind == ProblemKind::StoppedChannel);
    ensure!(!has_stopped_channel, NoUnexpectedError, "worker {worker} has stopped a channel: {alarms:?}");
    for ShardStatus { shard, alarms, stopped_channels, .. } in &status.shards {
        let is_explained =
            alarms.iter().all(|alarm| has_several_wrong_clocks && alarm.kind == ProblemKind::ShardTimeAhead);
        ensure!(is_explained, NoUnexpectedError, "shard {shard} has alarms: {alarms:?}");
        ensure!(stopped_channels.is_empty(), NoUnexpectedError, "shard {shard} stopped channels {stopped_channels:?}");
    }
    Ok(())
}

impl Monitor {
    fn check_replica(&mut self, worker: WorkerId, replica: &ReplicaStatus) -> Result {
        let &ReplicaStatus { shard, term, last_index, applied_index, .. } = replica;
        let highest_index = self.applied_indexes.entry((shard, term)).or_default();
        *highest_index = applied_index.max(*highest_index);
        if replica.role != ReplicaRole::Leader {
            return Ok(());
        }
        let leader = *self.leaders.entry((shard, term)).or_insert(worker);
        ensure!(leader == worker, Durability, "workers {leader} and {worker} both led shard {shard} in term {term}");
        for (_, &committed_index) in self.applied_indexes.range((shard, 1)..(shard, term)) {
            ensure!(
                committed_index <= last_index,
                Durability,
                "shard {shard} had committed index {committed_index}, but the log of {worker}, its leader in term \
                 {term}, ends at {last_index}"
            );
        }
        Ok(())
    }

    fn add_counters(&mut self, status: WorkerStatus, coverage: &mut Metrics) {
        let shards = status.shards.into_iter().map(|shard| (Some(shard.shard), shard.metrics));
        for (shard, metrics) in shards.chain([(None, status.metrics)]) {
            let previous = self.metrics.entry((status.worker, shard)).or_default();
            for (name, &value) in metrics.iter().filter(|&(name, &value)| value > 0 && is_coverage_metric(name)) {
                // A smaller value means that the counter has restarted.
                let increase = previous.get(name).and_then(|&previous| value.checked_sub(previous)).unwrap_or(value);
                if increase > 0 {
                    coverage.add_by_name(name, increase);
                }
            }
            *previous = metrics;
        }
    }
}
