//! The supervising thread of a run: starts the cluster and the generators, observes the load, and merges the results.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use kenvat_client::{Client, ClientOptions, Profile, Token};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Barrier, SetOnce, oneshot};

use crate::deployment::{Deployment, Store, poll_until};
use crate::faults::{FaultInjector, FaultPlan, RECOVERY_PERIOD_US};
use crate::generator::Generator;
use crate::load::{RunClock, SECOND_US, get_unix_time_us};
use crate::market::{History, MarketLayout};
use crate::measure::observer::Observer;
use crate::measure::report::{Observations, Report};
use crate::measure::stalls::StallProbes;
use crate::measure::{AffectedShards, Measurements, Recorder};
use crate::options::{LoadOptions, RunOptions, Target};
use crate::progress::Progress;

/// Marks a deployment whose set-up has finished.
const COMPLETE_KEY: &str = "complete";
/// The time for all processes to learn the start time.
const START_DELAY_US: u64 = SECOND_US;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// Limits the status requests per second in a run without external faults.
const WORKERS_PER_SAMPLE_SECOND: usize = 100;

pub trait Workload: Send + Sync + 'static {
    /// Describes what the set-up creates. Only a run with the same description can reuse it.
    fn describe_deployment(&self) -> String;

    /// Returns `None` if the workload is measured until its load ends, and not for a set time.
    fn get_load_options(&self) -> Option<&LoadOptions>;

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
    pub thread_count: usize,
    pub deployment: Deployment,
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
            if let Some(reason) = store.find_value::<String>(&self.get_run_key("failure")).await? {
                bail!("another process failed: {reason}");
            }
            Ok((values.len() == count).then(|| std::mem::take(&mut values)))
        })
        .await
    }

    fn get_run_key(&self, name: &str) -> String {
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
        ("--sync-delay-ms", options.sync_delay_ms.is_some()),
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
    cluster_options.workers_per_node = options.workers_per_node;
    cluster_options.shards_per_worker = options.shards_per_worker;
    if let Some(path) = &options.node_config {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        cluster_options.node_configuration = text;
    }
    let start_time = Instant::now();
    let cluster = LocalCluster::start(cluster_options)?;
    eprintln!("{} node processes started in {:.1} s", cluster.node_count(), start_time.elapsed().as_secs_f64());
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

/// Runs a generator on a thread of its own, until it ends or the returned future is dropped.
fn spawn_generator<W: Workload>(
    workload: Arc<W>,
    run: Arc<Run>,
    thread_index: usize,
) -> Result<impl Future<Output = Result<Measurements>>> {
    let (mut sender, receiver) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run_thread = async move || {
        let run_generator = async {
            let generator = Generator::connect(run, thread_index).await?;
            let measurements = workload.run_generator(&generator).await?;
            generator.close_sessions().await?;
            Ok(measurements)
        };
        tokio::select! {
            result = run_generator => drop(sender.send(result)),
            () = sender.closed() => {}
        }
    };
    std::thread::Builder::new()
        .name(format!("generator-{thread_index}"))
        .spawn(move || runtime.block_on(run_thread()))?;
    Ok(async move { receiver.await.map_err(|_| anyhow!("generator thread {thread_index} panicked"))? })
}

struct Supervisor {
    run: Arc<Run>,
    store: Store,
    observer: Observer,
    probes: StallProbes,
    injector: FaultInjector,
    start_time: Instant,
}

impl Supervisor {
    async fn connect(
        workload: &impl Workload,
        profile: Profile,
        local_cluster: Option<Arc<LocalCluster>>,
        options: RunOptions,
        history: Option<History>,
        plan: FaultPlan,
    ) -> Result<Self> {
        let start_time = Instant::now();
        let admin_token = profile.token.context("the profile has no token")?;
        let client = connect_client(&profile).await?;
        let (name, is_first) = (options.deployment.as_deref().unwrap_or_default(), options.process_index == 0);
        let (deployment, is_created) =
            Deployment::open(&client, admin_token, name, &workload.describe_deployment(), is_first).await?;
        let store = deployment.open_main_store(&client).await?;
        let is_reused = store.find_value::<()>(COMPLETE_KEY).await?.is_some();
        ensure!(
            is_reused || is_created || !is_first,
            "the set-up of deployment {name} never finished; choose another name"
        );
        let observer = Observer::new(client.clone(), admin_token).await?;

        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let spare_core_count = if local_cluster.is_some() { core_count / 8 } else { core_count };
        let thread_count = options.threads.unwrap_or(spare_core_count.clamp(1, MAX_DEFAULT_THREAD_COUNT));
        let has_faults = options.has_faults() || !plan.is_empty();
        let run = Arc::new(Run {
            profile,
            admin_token,
            local_cluster: local_cluster.as_ref().map(Arc::downgrade).unwrap_or_default(),
            worker_count: observer.view().list_workers().len(),
            thread_count,
            is_reused,
            progress: Progress::new(thread_count),
            history,
            affected_shards: has_faults.then(|| AffectedShards::new(deployment.shard_count)),
            market_layout: SetOnce::new(),
            barrier: Barrier::new(thread_count + 1),
            clock: SetOnce::new(),
            own_unfinished_count: Mutex::new(0),
            total_unfinished_count: SetOnce::new(),
            deployment,
            options,
        });
        let probes = StallProbes::open(&run, &client).await?;
        Ok(Self { injector: FaultInjector::new(run.clone(), plan), run, store, observer, probes, start_time })
    }

    async fn run_generators(&self, workload: Arc<impl Workload>) -> Result<Report> {
        let run = &self.run;
        let settings =
            format!("{} threads, seed {}, {:?}", run.thread_count, run.options.seed, workload.get_load_options());
        if let Some(other) =
            self.gather_values("settings", settings.clone()).await?.iter().find(|&other| *other != settings)
        {
            bail!("this process has {settings}, but another has {other}");
        }
        let generators =
            (0..run.thread_count).map(|thread_index| spawn_generator(workload.clone(), run.clone(), thread_index));
        let generators = try_join_all(generators.collect::<Result<Vec<_>>>()?);
        let (measurements, (observations, setup_s)) =
            tokio::try_join!(generators, self.supervise_load(workload.get_load_options()))?;
        run.history.as_ref().map_or(Ok(()), History::flush)?;
        let merge_all = |parts: Vec<Measurements>| parts.into_iter().fold(Measurements::default(), Measurements::merge);
        let measurements = merge_all(self.gather_values("measurements", merge_all(measurements)).await?);
        Ok(Report::new(measurements, observations, setup_s))
    }

    /// Tells the other processes of a failure, so that they stop waiting, and closes this thread's sessions.
    async fn leave_run(&self, error: Option<&anyhow::Error>) {
        let leave = async {
            if let Some(error) = error.filter(|_| self.run.options.process_count > 1) {
                self.store.put_value(&self.run.get_run_key("failure"), &format!("{error:#}")).await?;
            }
            self.probes.close_sessions().await?;
            anyhow::Ok(self.store.home.0.session().close().await?)
        };
        _ = tokio::time::timeout(Duration::from_secs(3), leave).await;
    }

    async fn gather_values<T: Serialize + DeserializeOwned>(&self, name: &str, value: T) -> Result<Vec<T>> {
        let RunOptions { process_index, process_count, .. } = self.run.options;
        self.run.gather_values(&self.store, name, process_index, process_count, value).await
    }

    /// Starts the load once all generators are set up, and releases them for their checks when the load and the faults
    /// have ended. Also returns the seconds that the set-up took.
    async fn supervise_load(&self, load_options: Option<&LoadOptions>) -> Result<(Observations, f64)> {
        let run = &self.run;
        run.barrier.wait().await;
        let setup_s = self.start_time.elapsed().as_secs_f64();
        self.injector.prepare_nodes().await?;
        let start_delay_us = if run.options.process_count > 1 { START_DELAY_US } else { 0 };
        let start_times = self.gather_values("start", get_unix_time_us() + start_delay_us).await?;
        self.store.put_value(COMPLETE_KEY, &()).await?;
        let warmup_us = load_options.map_or(0, |options| u64::from(options.warmup_s) * SECOND_US);
        let clock = RunClock::new(start_times.into_iter().max().unwrap_or_default(), warmup_us);
        _ = run.clock.set(clock);

        let load_end = SetOnce::new();
        let wait_for_load = async {
            run.barrier.wait().await;
            Ok(load_end.set(clock.get_time_us()))
        };
        let duration_us = load_options.map(|options| options.duration_s as u64 * SECOND_US);
        let measure_usage = async { Ok(self.measure_usage(clock, duration_us, &load_end).await) };
        let inject_faults = self.injector.inject_faults(&self.observer, clock, &load_end);
        let mut observations = tokio::select! {
            results = async { tokio::try_join!(measure_usage, inject_faults, wait_for_load) } => results?.0,
            never = self.sample_periodically(clock) => match never {},
            never = self.print_periodically(clock) => match never {},
            never = self.probes.probe_shards(clock) => match never {},
        };
        let silences = self.probes.list_silences(clock.get_time_us());
        let own_result = (self.injector.compute_max_stall_us(&silences), *run.own_unfinished_count.lock());
        let results = self.gather_values("end", own_result).await?;
        _ = run.total_unfinished_count.set(results.iter().map(|(_, unfinished_count)| unfinished_count).sum());
        observations.max_stall_us =
            run.affected_shards.as_ref().and(results.iter().map(|&(stall_us, _)| stall_us).max());
        observations.faults = self.injector.list_faults();
        Ok((observations, setup_s))
    }

    /// Measures the nodes from the end of the warm-up, for `duration_us` or else until `load_end`.
    async fn measure_usage(&self, clock: RunClock, duration_us: Option<u64>, load_end: &SetOnce<u64>) -> Observations {
        // Unlike the statuses, this includes all the time of processes that are killed.
        let get_local_cpu_time = || self.run.local_cluster.upgrade().map(|cluster| cluster.get_cpu_time());
        clock.sleep_until(clock.warmup_us).await;
        let start_cpu_time = get_local_cpu_time();
        self.observer.sample_workers(&self.injector.list_stopped_nodes()).await;
        self.observer.take_usage();
        let duration_us = match duration_us {
            Some(duration_us) => duration_us,
            None => *load_end.wait().await,
        };
        clock.sleep_until(clock.warmup_us + duration_us).await;
        let local_cpu_time = get_local_cpu_time().zip(start_cpu_time).map(|(end, start)| end.saturating_sub(start));
        self.observer.sample_workers(&self.injector.list_stopped_nodes()).await;
        let usage = self.observer.take_usage();
        let reported_cpu_us = usage.counters.get("process_cpu_microseconds_total").copied().unwrap_or_default();
        let cpu_s = local_cpu_time.unwrap_or(Duration::from_micros(reported_cpu_us)).as_secs_f64();
        Observations { duration_us, usage, cpu_s, max_stall_us: None, faults: Vec::new() }
    }

    /// Keeps the usage current across restarts and leader changes, and notices external faults.
    async fn sample_periodically(&self, clock: RunClock) -> Infallible {
        let external_fault_shards = self.run.affected_shards.as_ref().filter(|_| self.run.options.external_faults);
        let interval_s =
            if external_fault_shards.is_some() { 1 } else { self.run.worker_count.div_ceil(WORKERS_PER_SAMPLE_SECOND) };
        loop {
            tokio::time::sleep(Duration::from_secs(interval_s as u64)).await;
            for shard in self.observer.sample_workers(&self.injector.list_stopped_nodes()).await {
                external_fault_shards
                    .inspect(|shards| shards.mark_shard(shard, clock.get_time_us() + RECOVERY_PERIOD_US));
            }
        }
    }

    async fn print_periodically(&self, clock: RunClock) -> Infallible {
        let mut time_us = 0;
        loop {
            time_us += SECOND_US;
            tokio::time::sleep(clock.get_delay(time_us)).await;
            self.run.progress.print_outcomes((time_us as i64 - clock.warmup_us as i64) / SECOND_US as i64);
        }
    }
}
