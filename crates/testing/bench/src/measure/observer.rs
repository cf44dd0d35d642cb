//! Samples the workers' statuses, for resource figures and to know who leads which shard.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::{Client, Token};
use kenvat_protocol::cluster::{ClusterMap, NodeRecord};
use kenvat_protocol::status::{Metric, Metrics, ReplicaRole, WorkerStatus};
use kenvat_protocol::{HashMap, NodeId, ShardId, VatId, WorkerId};

const STATUS_TIMEOUT: Duration = Duration::from_millis(1_500);

/// What the nodes did between samples. The last moments of a process that is killed are missing.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// The increase of every counter, summed over the workers and shards.
    pub counters: Metrics,
    /// The last value of every gauge, summed likewise.
    pub gauges: Metrics,
    pub vat_turn_counts: HashMap<VatId, u64>,
    pub max_resident_bytes: BTreeMap<NodeId, u64>,
    /// `None` without an archive.
    pub max_archive_lag_us: Option<u64>,
}

/// Every worker of a node reports the same process figures, so only the first worker's count.
fn list_worker_metrics(status: &WorkerStatus) -> impl Iterator<Item = (&String, &u64)> {
    status.metrics.iter().filter(|(name, _)| status.worker.index() == 0 || !name.starts_with("process_"))
}

impl Usage {
    fn add_counters<'a>(&mut self, previous: Option<&Metrics>, current: impl Iterator<Item = (&'a String, &'a u64)>) {
        for (name, value) in current.filter(|(name, _)| name.ends_with("_total")) {
            let previous_value = previous.and_then(|previous| previous.get(name)).unwrap_or(&0);
            self.counters.add_by_name(name, value.saturating_sub(*previous_value));
        }
    }

    fn add_sample(&mut self, previous: &WorkerStatus, current: &WorkerStatus) {
        let previous = Some(previous).filter(|previous| previous.incarnation == current.incarnation);
        self.add_counters(previous.map(|previous| &previous.metrics), list_worker_metrics(current));
        self.max_archive_lag_us =
            self.max_archive_lag_us.max(current.metrics.find_value(Metric::ArchiveLagMicroseconds));
        let max_bytes = self.max_resident_bytes.entry(current.worker.node()).or_default();
        *max_bytes = current.metrics.get_value(Metric::ProcessResidentBytes).max(*max_bytes);
        for shard in &current.shards {
            let previous_shard =
                previous.and_then(|status| status.shards.iter().find(|other| other.shard == shard.shard));
            self.add_counters(previous_shard.map(|previous_shard| &previous_shard.metrics), shard.metrics.iter());
            for activity in &shard.hottest_vats {
                // A vat that has just entered the list has an unknown count before this sample.
                let previous_count = previous_shard.map_or(0, |previous_shard| {
                    let mut previous_vats = previous_shard.hottest_vats.iter();
                    previous_vats.find(|other| other.vat == activity.vat).unwrap_or(activity).turn_count
                });
                *self.vat_turn_counts.entry(activity.vat).or_default() +=
                    activity.turn_count.saturating_sub(previous_count);
            }
        }
    }
}

/// The newest known state of a cluster.
#[derive(Default)]
pub struct ClusterView {
    pub map: ClusterMap,
    /// Each worker's last status, and whether the worker answered the last request.
    statuses: BTreeMap<WorkerId, (WorkerStatus, bool)>,
    usage: Usage,
}

impl ClusterView {
    pub fn list_workers(&self) -> Vec<WorkerId> {
        self.map.members().flat_map(NodeRecord::workers).collect()
    }

    pub fn list_current_statuses(&self) -> impl Iterator<Item = &WorkerStatus> {
        self.statuses.values().filter(|(_, is_current)| *is_current).map(|(status, _)| status)
    }

    pub fn find_leader(&self, shard: ShardId) -> Option<WorkerId> {
        let find_claim = |status: &WorkerStatus| {
            let replica = status.replicas.iter().find(|replica| replica.shard == shard)?;
            (replica.role == ReplicaRole::Leader).then_some((replica.term, status.worker))
        };
        self.list_current_statuses().filter_map(find_claim).max().map(|(_, worker)| worker)
    }

    /// Returns the shards that `node` led when it last answered.
    pub fn list_led_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        let statuses = self.statuses.range(WorkerId::new(node, 0)..=WorkerId::new(node, u8::MAX));
        statuses.flat_map(|(_, (status, _))| &status.shards).map(|shard| shard.shard)
    }

    /// Returns whether every worker answers, and every replica votes in a group that has a leader.
    pub fn is_healthy(&self) -> bool {
        let mut replicas = self.list_current_statuses().flat_map(|status| &status.replicas);
        self.list_current_statuses().count() == self.list_workers().len()
            && self.list_current_statuses().all(|status| !status.replicas.is_empty())
            && replicas.all(|replica| {
                matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower)
                    && replica.leader.is_some()
                    && replica.list_current_voters().count() >= 3
            })
    }
}

pub struct Observer {
    client: Client,
    admin_token: Token,
    view: RefCell<ClusterView>,
    /// One request at a time for each worker, so that its counters never appear to run backwards.
    worker_locks: RefCell<HashMap<WorkerId, Rc<tokio::sync::Mutex<()>>>>,
}

impl Observer {
    pub async fn new(client: Client, admin_token: Token) -> Result<Self> {
        let (map, _) = client.get_cluster_map(&admin_token).await?;
        let view = RefCell::new(ClusterView { map, ..ClusterView::default() });
        Ok(Self { client, admin_token, view, worker_locks: RefCell::default() })
    }

    pub fn view(&self) -> Ref<'_, ClusterView> {
        self.view.borrow()
    }

    /// A worker that does not answer counts as one thread.
    pub async fn count_kernel_threads(&self) -> usize {
        let count_threads = async |worker| {
            let response =
                tokio::time::timeout(STATUS_TIMEOUT, self.client.get_worker_status(&self.admin_token, worker));
            let status = response.await.ok().and_then(Result::ok);
            status.map_or(1, |status| status.metrics.get_value(Metric::KernelThreads).max(1) as usize)
        };
        let workers = self.view().list_workers();
        join_all(workers.into_iter().map(count_threads)).await.into_iter().sum()
    }

    /// Returns the usage that samples have shown since the previous call.
    pub fn take_usage(&self) -> Usage {
        let view = &mut *self.view.borrow_mut();
        let mut usage = std::mem::take(&mut view.usage);
        for status in view.list_current_statuses() {
            let metrics =
                list_worker_metrics(status).chain(status.shards.iter().flat_map(|shard| shard.metrics.iter()));
            for (name, &value) in metrics.filter(|(name, _)| !name.ends_with("_total")) {
                usage.gauges.add_by_name(name, value);
            }
        }
        usage
    }

    /// Requests the status of every worker outside `stopped_nodes`. Returns the shards whose last known leader did not
    /// answer or has restarted.
    pub async fn sample_workers(&self, stopped_nodes: &[NodeId]) -> Vec<ShardId> {
        let workers = self.view().list_workers();
        let samples =
            workers.into_iter().map(|worker| self.sample_worker(worker, stopped_nodes.contains(&worker.node())));
        let faulted_shards = join_all(samples).await.concat();
        let newest_version = self.view().list_current_statuses().map(|status| status.map_version).max();
        let is_map_stale = newest_version > Some(self.view().map.version);
        if is_map_stale
            && let Ok(Ok((map, _))) =
                tokio::time::timeout(STATUS_TIMEOUT, self.client.get_cluster_map(&self.admin_token)).await
            && map.version > self.view().map.version
        {
            self.view.borrow_mut().map = map;
        }
        faulted_shards
    }

    async fn sample_worker(&self, worker: WorkerId, is_stopped: bool) -> Vec<ShardId> {
        let lock = self.worker_locks.borrow_mut().entry(worker).or_default().clone();
        let request_status = async {
            let _guard = lock.lock().await;
            self.client.get_worker_status(&self.admin_token, worker).await.ok()
        };
        let current =
            if is_stopped { None } else { tokio::time::timeout(STATUS_TIMEOUT, request_status).await.ok().flatten() };

        let view = &mut *self.view.borrow_mut();
        let mut faulted_shards = Vec::new();
        if let Some((previous, is_current)) = view.statuses.get_mut(&worker) {
            *is_current = false;
            if current.as_ref().is_none_or(|current| current.incarnation != previous.incarnation) {
                faulted_shards.extend(previous.shards.iter().map(|shard| shard.shard));
            }
        }
        if let Some(current) = current {
            view.usage.add_sample(view.statuses.get(&worker).map_or(&current, |(previous, _)| previous), &current);
            view.statuses.insert(worker, (current, true));
        }
        faulted_shards
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_spans_restarts_and_counts_each_process_once() {
        let create_status = |worker_index, incarnation, value| WorkerStatus {
            worker: WorkerId::new(NodeId(1), worker_index),
            incarnation,
            metrics: Metrics::from_iter([(Metric::TurnsTotal, value), (Metric::ProcessCpuMicrosecondsTotal, value)]),
            ..WorkerStatus::default()
        };
        let mut usage = Usage::default();
        for worker_index in 0..2 {
            usage.add_sample(&create_status(worker_index, 1, 100), &create_status(worker_index, 1, 130));
            usage.add_sample(&create_status(worker_index, 1, 130), &create_status(worker_index, 2, 5));
        }
        assert_eq!((usage.counters["turns_total"], usage.counters["process_cpu_microseconds_total"]), (70, 35));
    }
}
