//! One run of a workload: its cluster, and the state that its threads share.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use kenvat_client::objects::Home;
use kenvat_client::{Client, ClientOptions, Profile, Reference, Token};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Barrier, OnceCell, SetOnce};

use crate::deployment::{Deployment, Store, poll_until};
use crate::faults::FaultPlan;
use crate::generator::Generator;
use crate::load::RunClock;
use crate::market::{History, MarketLayout};
use crate::measure::report::Report;
use crate::measure::{AffectedShards, Measurements, Recorder};
use crate::options::{LoadOptions, RunOptions, Target};
use crate::progress::{Progress, print_diagnostic};
use crate::supervisor::Supervisor;

pub trait Workload: Send + Sync + 'static {
    /// Describes what the set-up creates. Only a run with the same description can reuse it.
    fn describe_deployment(&self) -> String;

    /// Returns `None` if the workload is measured until its load ends, and not for a set time.
    fn get_load_options(&self) -> Option<&LoadOptions>;

    /// Returns whether something disturbs the load during [`LoadOptions::get_disturbed_seconds`].
    fn has_disturbance(&self) -> bool {
        self.get_load_options().is_some_and(|options| options.burst_rate.is_some())
    }

    /// Runs one generator's share: the set-up, [`Generator::wait_for_start`], the load, [`Generator::wait_for_end`],
    /// and the final check.
    async fn run_generator(&self, generator: &Generator) -> Result<Measurements>;
}

/// What the threads of one process share.
pub struct Run {
    pub options: RunOptions,
    pub profile: Profile,
    pub admin_token: Token,
    /// Is weak so that the nodes stop when the supervising thread returns, whatever the generators are doing.
    pub local_cluster: Weak<LocalCluster>,
    pub worker_count: usize,
    pub kernel_thread_count: usize,
    pub thread_count: usize,
    pub deployment: Deployment,
    /// With several processes, the one session through which this process's threads make the set-up. Every such session
    /// holds a reference to every vat, all on one shard, which a session for each of a hundred threads would overload.
    pub shared_home: Option<Home>,
    /// By group name, the vats as `shared_home` holds them.
    pub shared_groups: Mutex<BTreeMap<&'static str, Arc<OnceCell<Vec<Reference>>>>>,
    /// Whether an earlier run made the set-up.
    pub is_reused: bool,
    pub progress: Progress,
    pub history: Option<History>,
    /// `None` in a run without faults.
    pub affected_shards: Option<AffectedShards>,
    /// Is set during the set-up of a market, for fault targets.
    pub market_layout: SetOnce<MarketLayout>,
    /// All threads meet here after the set-up, and again after the load.
    pub barrier: Barrier,
    /// The Unix time before which the load must not start.
    pub earliest_start_us: AtomicU64,
    pub clock: SetOnce<RunClock>,
    pub own_unfinished_count: Mutex<u64>,
    pub total_unfinished_count: SetOnce<u64>,
}

impl Run {
    /// The result must not be kept across an `await` in a generator.
    pub fn get_local_cluster(&self) -> Result<Arc<LocalCluster>> {
        self.local_cluster.upgrade().context("this benchmark needs --local-nodes")
    }

    pub fn create_recorder(&self, clock: RunClock) -> Recorder<'_> {
        Recorder::new(&self.progress, self.affected_shards.as_ref(), clock.warmup_us)
    }

    /// Contributes `value` as participant `index` of `count`, and waits for the values of all.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(
        &self,
        store: &Store,
        name: &str,
        index: usize,
        count: usize,
        value: T,
    ) -> Result<Vec<T>> {
        if count == 1 {
            return Ok(vec![value]);
        }
        let get_key = |index| self.get_run_key(&format!("{name}/{index}"));
        let is_new = store.find_value::<T>(&get_key(index)).await?.is_none();
        ensure!(is_new, "this --run-name and --process-index have been used before");
        store.put_value(&get_key(index), &value).await?;
        let mut values = Vec::new();
        poll_until(&format!("the other generators to reach \"{name}\""), async || {
            let keys = Vec::from_iter((values.len()..count).map(get_key));
            let found_values = try_join_all(keys.iter().map(|key| store.find_value(key))).await?;
            values.extend(found_values.into_iter().map_while(|value| value));
            self.check_other_processes(store).await?;
            Ok((values.len() == count).then(|| std::mem::take(&mut values)))
        })
        .await
    }

    /// Makes [`Self::gather_values`] fail in the other processes, which would otherwise wait for this one.
    pub async fn report_failure(&self, store: &Store, error: &anyhow::Error) -> Result<()> {
        store.put_value(&self.get_run_key("failure"), &format!("{error:#}")).await
    }

    /// Fails if another process has called [`Self::report_failure`].
    pub async fn check_other_processes(&self, store: &Store) -> Result<()> {
        match store.find_value::<String>(&self.get_run_key("failure")).await? {
            Some(reason) => bail!("another process failed: {reason}"),
            None => Ok(()),
        }
    }

    pub fn get_run_key(&self, name: &str) -> String {
        format!("run/{}/{name}", self.options.run_name.as_deref().unwrap_or_default())
    }
}

pub async fn connect_client(profile: &Profile) -> Result<Client> {
    let timeout = Duration::from_secs(120);
    let mut options =
        ClientOptions { request_timeout: timeout, connect_timeout: timeout / 8, ..ClientOptions::default() };
    options.routing.gateway_count = 4;
    Ok(Client::connect_with_options(profile, options).await?)
}

pub async fn run_workload(
    workload: impl Workload,
    target: Target,
    mut options: RunOptions,
    plan: FaultPlan,
) -> Result<Report> {
    check_options(&options, &target)?;
    if let Some(LoadOptions { duration_s, .. }) = workload.get_load_options().filter(|_| workload.has_disturbance()) {
        ensure!(
            *duration_s >= 3,
            "--burst-rate, --hostile and --mass-offers need --duration-s 3 or more, not {duration_s}"
        );
    }
    for name in [&mut options.deployment, &mut options.run_name] {
        name.get_or_insert_with(|| format!("{:08x}", rand::random::<u32>()));
    }
    let history = options.history.as_deref().map(History::create).transpose()?;
    let (mut interrupt, mut termination) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (profile, local_cluster) = match target {
        Target::Remote(profile) => (profile, None),
        Target::Local { binary, node_count } => {
            let cluster = start_local_cluster(LocalClusterOptions::new(binary, node_count), &options)?;
            (cluster.admin_profile(), Some(Arc::new(cluster)))
        }
    };
    let supervise_run = async {
        let supervisor = Supervisor::connect(&workload, profile, local_cluster.clone(), options, history, plan).await?;
        let result = supervisor.run_generators(Arc::new(workload)).await;
        supervisor.leave_run(result.as_ref().err()).await;
        result
    };
    tokio::select! {
        result = supervise_run => result,
        error = wait_for_crash(local_cluster.clone()) => Err(error),
        _ = interrupt.recv() => bail!("interrupted"),
        _ = termination.recv() => bail!("terminated"),
    }
}

fn check_options(options: &RunOptions, target: &Target) -> Result<()> {
    let RunOptions { process_index, process_count, .. } = *options;
    let is_local = matches!(target, Target::Local { .. });
    ensure!(
        process_index < process_count,
        "--process-index {process_index} is not below --process-count {process_count}"
    );
    ensure!(
        process_count == 1 || (!is_local && options.deployment.is_some() && options.run_name.is_some()),
        "--process-count {process_count} needs a running cluster, --deployment and --run-name"
    );
    let local_flags = [
        ("--faults", options.faults.is_some()),
        ("--random-faults", options.random_faults.is_some()),
        ("--archive", options.archive.is_some()),
        ("--sync-delay-ms", options.sync_delay_ms.is_some()),
        ("--local-zones", options.local_zones.is_some()),
        ("--workers-per-node", options.workers_per_node.is_some()),
        ("--shards-per-worker", options.shards_per_worker.is_some()),
        ("--node-config", options.node_config.is_some()),
    ];
    match local_flags.iter().find(|(_, is_set)| *is_set && !is_local) {
        Some((flag, _)) => bail!("{flag} needs --local-nodes"),
        None => Ok(()),
    }
}

fn start_local_cluster(mut cluster_options: LocalClusterOptions, options: &RunOptions) -> Result<LocalCluster> {
    cluster_options.zone_count = options.local_zones;
    cluster_options.workers_per_node = options.workers_per_node;
    cluster_options.shards_per_worker = options.shards_per_worker;
    if let Some(path) = &options.node_config {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        cluster_options.node_configuration = text;
    }
    let start_time = Instant::now();
    let cluster = LocalCluster::start(cluster_options)?;
    let (node_count, elapsed_s) = (cluster.node_count(), start_time.elapsed().as_secs_f64());
    print_diagnostic(format!("{node_count} node processes started in {elapsed_s:.1} s"));
    Ok(cluster)
}

/// Resolves if a local node exits although no fault stopped it.
async fn wait_for_crash(local_cluster: Option<Arc<LocalCluster>>) -> anyhow::Error {
    while let Some(cluster) = local_cluster.clone() {
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || cluster.check_processes()).await {
            return error;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    std::future::pending().await
}
