//! Runs each worker's uploader against one store in memory, with outages, and checks the cuts that the store then has.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, select};
use kenvat_backup::archive::{
    Archive, ArchiveOptions, ArchiveSource, RestorableRange, UploadLimits, run_uploader, start_archive,
};
use kenvat_backup::{BackupStore, Progress};
use kenvat_protocol::Timestamp;
use kenvat_protocol::archive::ShardLogs;
use kenvat_protocol::problem::ProblemKind;
use kenvat_storage::DiskSpace;
use rand::Rng;

use crate::cluster::Cluster;
use crate::configuration::RandomChoices;
use crate::faults::MAX_ADDED_NODE_COUNT;
use crate::simulation::Simulation;
use crate::violation::{Check, Result, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// One worker of one process. Its calls wait while that process is paused, dormant or gone.
struct WorkerSource<'a> {
    archive: &'a SimulatedArchive<'a>,
    node_index: usize,
    worker_index: usize,
    start_time: Timestamp,
}

impl ArchiveSource for WorkerSource<'_> {
    async fn call_logs<T: Send + 'static>(&self, call: impl FnOnce(&mut dyn ShardLogs) -> T + Send + 'static) -> T {
        let simulation = self.archive.simulation;
        let is_running = |cluster: &Cluster| {
            let node = &cluster.nodes[self.node_index];
            node.find_start_time() == Some(self.start_time) && node.paused_until <= cluster.now
        };
        simulation.wait_until(is_running).await;
        simulation.cluster.borrow_mut().call_worker(self.node_index, self.worker_index, call)
    }

    async fn sleep(&self, duration: Duration) {
        self.archive.simulation.sleep(duration).await;
    }

    fn open_store(&self, _: &str) -> anyhow::Result<Rc<BackupStore>> {
        Ok(self.archive.store.clone())
    }

    fn open_spool(&self) -> anyhow::Result<Rc<BackupStore>> {
        let spools = &mut *self.archive.spools.borrow_mut();
        let spool = spools.entry((self.node_index, self.worker_index));
        Ok(spool.or_insert_with(|| Rc::new(BackupStore::new_in_memory())).clone())
    }
}

pub struct SimulatedArchive<'a> {
    simulation: &'a Simulation,
    pub store: Rc<BackupStore>,
    /// Each process draws the size of its queue from these.
    pub queue_sizes_bytes: &'static [u32],
    /// By the indexes of the node and the worker. No fault of a disk reaches them.
    spools: RefCell<BTreeMap<(usize, usize), Rc<BackupStore>>>,
    is_started: Cell<bool>,
}

fn describe_error(error: anyhow::Error) -> Violation {
    Violation::new(Check::Delivery, format!("archive: {error:#}"))
}

impl<'a> SimulatedArchive<'a> {
    pub fn new(simulation: &'a Simulation) -> Self {
        let (store, queue_sizes_bytes) = (Rc::new(BackupStore::new_in_memory()), &[1, 4 << 10, 1 << 20, 1 << 20]);
        Self { simulation, store, queue_sizes_bytes, spools: RefCell::default(), is_started: Cell::new(false) }
    }

    /// Runs the nodes' uploaders beside `script`.
    pub async fn run_beside<T>(&self, script: impl Future<Output = T>) -> T {
        let node_count = self.simulation.configuration.settings.initial_node_count as usize + MAX_ADDED_NODE_COUNT;
        let uploaders = join_all((0..node_count).map(|node_index| self.run_node_uploaders(node_index)));
        match select(std::pin::pin!(script), uploaders).await {
            futures::future::Either::Left((result, _)) => result,
            futures::future::Either::Right(_) => unreachable!("a cluster has nodes, whose uploaders never return"),
        }
    }

    async fn run_node_uploaders(&self, node_index: usize) -> Infallible {
        let simulation = self.simulation;
        let find_start_time = |cluster: &Cluster| cluster.nodes.get(node_index)?.find_start_time();
        loop {
            simulation.wait_until(|cluster| self.is_started.get() && find_start_time(cluster).is_some()).await;
            let start_time = find_start_time(&simulation.cluster.borrow()).expect("the node is running");
            let worker_count = simulation.cluster.borrow().nodes[node_index].disks.len();
            let limits = UploadLimits::new(simulation.random().choose_value(self.queue_sizes_bytes), 1);
            let create_source = |worker_index| WorkerSource { archive: self, node_index, worker_index, start_time };
            let sources = Vec::from_iter((0..worker_count).map(create_source));
            let uploaders = join_all(sources.iter().map(|source| run_uploader(source, &limits)));
            let exit = simulation.wait_until(|cluster| find_start_time(cluster) != Some(start_time));
            select(std::pin::pin!(exit), uploaders).await;
        }
    }

    pub async fn start(&self, retention_s: Option<u64>) -> Result {
        let options = ArchiveOptions { new_id: self.simulation.random().random(), interval_s: None, retention_s };
        start_archive(self.simulation, &self.store, options).await.map_err(describe_error)?;
        self.is_started.set(true);
        Ok(())
    }

    /// In half of the runs, the disks are also too full for a log to exceed its size, so that the load can cause gaps.
    pub async fn inject_outages(&self) {
        if self.simulation.random().random() {
            let (cluster, space) =
                (self.simulation.cluster.borrow(), DiskSpace { available_bytes: 1 << 50, total_bytes: 1 << 53 });
            cluster.nodes.iter().flat_map(|node| &node.disks).for_each(|disk| disk.set_reported_space(space));
        }
        while self.simulation.is_load_running() {
            self.simulation.sleep_randomly(500_000..8_000_000).await;
            self.store.simulate_outage(self.simulation.is_load_running());
            self.simulation.sleep_randomly(10_000..4_000_000).await;
            self.store.simulate_outage(false);
        }
    }

    pub async fn list_ranges(&self) -> Result<Vec<RestorableRange>> {
        let archive = Archive::find(&self.store).await.map_err(describe_error)?.expect("the archive is started");
        archive.list_ranges().await.map_err(describe_error)
    }

    #[cfg(test)]
    pub async fn list_restorable_times_s(&self) -> Result<Vec<u64>> {
        let ranges = self.list_ranges().await?;
        // A jump of the clocks can make a range as long as a day.
        let times_s = ranges.iter().flat_map(|range| (range.first_unix_time_s..=range.last_unix_time_s).take(60));
        Ok(times_s.collect())
    }

    /// Waits until the store has a time after this call, and no worker says that it is behind.
    pub async fn wait_until_current(&self) -> Result {
        let start_s = self.simulation.cluster.borrow().get_true_time_us() / 1_000_000;
        let has_alarm = |cluster: &Cluster| {
            let mut alarms = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().alarms);
            alarms.any(|alarm| alarm.kind == ProblemKind::ArchiveBehind)
        };
        loop {
            let newest_s = self.list_ranges().await?.pop().map(|range| range.last_unix_time_s);
            if newest_s > Some(start_s) && !has_alarm(&self.simulation.cluster.borrow()) {
                return Ok(());
            }
            self.simulation.sleep(POLL_INTERVAL).await;
        }
    }

    /// Requires every object to be intact, and the shards of every cut to agree on their channels.
    pub async fn verify_cuts(&self) -> Result {
        let archive = Archive::find(&self.store).await.map_err(describe_error)?.expect("the archive is started");
        let summary = archive.verify_all(&Progress::default()).await.map_err(describe_error)?;
        self.simulation.record_coverage("archive gaps", summary.ranges.len() as u64 - 1);
        let cut_count = archive.verify_each_cut().await.map_err(describe_error)?;
        self.simulation.record_coverage("verified archive cuts", cut_count as u64);
        Ok(())
    }

    /// A quarter of the archives delete their old objects during the run.
    pub fn draw_retention_s(&self) -> Option<u64> {
        self.simulation.random().random_ratio(1, 4).then_some(4)
    }
}
