//! The supervising thread of a run: starts the generators together, observes the load, and merges the results.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use kenvat_client::Profile;
use kenvat_local_cluster::LocalCluster;
use kenvat_protocol::status::Metric;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Barrier, SetOnce, oneshot};

use crate::archive::start_archive_if_requested;
use crate::deployment::{Deployment, Store};
use crate::faults::{FaultInjector, FaultPlan, RECOVERY_PERIOD_US};
use crate::generator::Generator;
use crate::load::{RunClock, SECOND_US, get_unix_time_us};
use crate::market::History;
use crate::measure::disturbance::measure_disturbance;
use crate::measure::observer::Observer;
use crate::measure::report::{Observations, Report};
use crate::measure::stalls::StallProbes;
use crate::measure::{AffectedShards, Measurements};
use crate::options::{LoadOptions, RunOptions};
use crate::progress::Progress;
use crate::run::{Run, Workload, connect_client};

/// Marks a deployment whose set-up has finished.
const COMPLETE_KEY: &str = "complete";
/// The time for all processes to learn the start time.
const START_DELAY_US: u64 = SECOND_US;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// Limits the status requests per second in a run without external faults.
const WORKERS_PER_SAMPLE_SECOND: usize = 100;

fn get_own_cpu_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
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
        // On that core a generator falls 50 ms behind its schedule. If this hint fails, latencies can only be higher.
        let _ = kenvat_server::avoid_disk_interrupt_core();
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

pub struct Supervisor {
    run: Arc<Run>,
    store: Store,
    observer: Observer,
    probes: StallProbes,
    injector: FaultInjector,
    start_time: Instant,
}

impl Supervisor {
    pub async fn connect(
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
            kernel_thread_count: observer.count_kernel_threads().await,
            worker_count: observer.view().list_workers().len(),
            thread_count,
            shared_home: (options.process_count > 1).then(|| store.home.clone()),
            shared_groups: Mutex::default(),
            is_reused,
            progress: Progress::new(thread_count),
            history,
            affected_shards: has_faults.then(|| AffectedShards::new(deployment.shard_count)),
            market_layout: SetOnce::new(),
            barrier: Barrier::new(thread_count + 1),
            earliest_start_us: AtomicU64::new(0),
            clock: SetOnce::new(),
            own_unfinished_count: Mutex::new(0),
            total_unfinished_count: SetOnce::new(),
            deployment,
            options,
        });
        let probes = StallProbes::open(&run, &client).await?;
        Ok(Self { injector: FaultInjector::new(run.clone(), plan), run, store, observer, probes, start_time })
    }

    pub async fn run_generators(&self, workload: Arc<impl Workload>) -> Result<Report> {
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
        let mut measurements = merge_all(self.gather_values("measurements", merge_all(measurements)).await?);
        if let Some(options) = workload.get_load_options().filter(|_| workload.has_disturbance()) {
            measure_disturbance(&mut measurements, options.get_disturbed_seconds());
        }
        Ok(Report::new(measurements, observations, setup_s))
    }

    /// Tells the other processes of a failure, so that they stop waiting, and closes this thread's sessions.
    pub async fn leave_run(&self, error: Option<&anyhow::Error>) {
        let leave = async {
            if let Some(error) = error.filter(|_| self.run.options.process_count > 1) {
                self.run.report_failure(&self.store, error).await?;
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
        start_archive_if_requested(run).await?;
        self.injector.prepare_nodes().await?;
        let start_delay_us = if run.options.process_count > 1 { START_DELAY_US } else { 0 };
        let start_us = (get_unix_time_us() + start_delay_us).max(run.earliest_start_us.load(Ordering::Relaxed));
        let start_us = start_us.max(run.options.start_time.unwrap_or(0).saturating_mul(SECOND_US));
        let start_times = self.gather_values("start", start_us).await?;
        self.store.put_value(COMPLETE_KEY, &()).await?;
        let warmup_us = load_options.map_or(0, |options| u64::from(options.warmup_s) * SECOND_US);
        // Several processes must use the same time, even if one learns it late.
        let own_start_us = (run.options.process_count == 1).then(get_unix_time_us);
        let start_us = start_times.into_iter().chain(own_start_us).max().unwrap_or_default();
        if run.options.external_faults || run.options.start_time.is_some() {
            run.progress.print_line(format!("the load starts at Unix time {:.1}", start_us as f64 / 1e6));
        }
        let clock = RunClock::new(start_us, warmup_us);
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
        let own_result = (self.injector.find_longest_stall(&silences), *run.own_unfinished_count.lock());
        let results = self.gather_values("end", own_result).await?;
        _ = run.total_unfinished_count.set(results.iter().map(|(_, unfinished_count)| unfinished_count).sum());
        observations.longest_stall = results.iter().filter_map(|&(stall, _)| stall).max();
        observations.faults = self.injector.list_faults();
        Ok((observations, setup_s))
    }

    /// Measures the nodes from the end of the warm-up, for `duration_us` or else until `load_end`.
    async fn measure_usage(&self, clock: RunClock, duration_us: Option<u64>, load_end: &SetOnce<u64>) -> Observations {
        // Unlike the statuses, this includes all the time of processes that are killed.
        let get_local_cpu_time = || self.run.local_cluster.upgrade().map(|cluster| cluster.get_cpu_time());
        clock.sleep_until(clock.warmup_us).await;
        let (start_cpu_time, start_own_cpu_s) = (get_local_cpu_time(), get_own_cpu_s());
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
        let reported_cpu_us = usage.counters.get_value(Metric::ProcessCpuMicrosecondsTotal);
        let cpu_s = local_cpu_time.unwrap_or(Duration::from_micros(reported_cpu_us)).as_secs_f64();
        let generator_cpu_s = get_own_cpu_s() - start_own_cpu_s;
        Observations { duration_us, usage, cpu_s, generator_cpu_s, longest_stall: None, faults: Vec::new() }
    }

    /// Keeps the usage current across restarts and leader changes, and notices external faults.
    async fn sample_periodically(&self, clock: RunClock) -> Infallible {
        let external_fault_shards = self.run.affected_shards.as_ref().filter(|_| self.run.options.external_faults);
        let interval_s =
            if external_fault_shards.is_some() { 1 } else { self.run.worker_count.div_ceil(WORKERS_PER_SAMPLE_SECOND) };
        // An archive's lag has a period of one second, whose every phase is sampled.
        let shift = Duration::from_millis(if self.run.options.archive.is_some() { 130 } else { 0 });
        loop {
            tokio::time::sleep(Duration::from_secs(interval_s as u64) - shift).await;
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
