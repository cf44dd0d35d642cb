//! Starts the threads of a node, and waits for its end.

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, iter};

use anyhow::{Context, Result};
use kenvat_node::{Worker, WorkerConfig};
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::problem::Alarm;
use kenvat_protocol::status::WorkerStatus;
use kenvat_protocol::versions::ClusterVersions;
use kenvat_protocol::{NodeId, TokenHash, WorkerId};
use kenvat_sandbox::{CompileLane, Engine, EngineOptions};
use kenvat_storage::FileSystem;
use mio::Poll;
use socket2::{Domain, Socket, Type};
use tracing::{error_span, info, warn};

use crate::archiver::run_archiver;
use crate::crash_activity::{CrashEvidence, record_activity, start_recording, stop_recording};
use crate::data_directory::{DataDirectory, Identity};
use crate::event_loop::EventLoop;
use crate::faults::SlowDisk;
use crate::kernel_threads::{KernelThreads, prepare_turn_thread};
use crate::mailbox::{Input, Mailbox};
use crate::membership::{describe_node, join_cluster, update_descriptor};
use crate::memory_limit::MemoryLimit;
use crate::monitor::{MonitorInput, MonitorThread};
use crate::network::{Acceptor, Network};
use crate::pacer::LoopPacer;
use crate::process::{get_file_limit, read_clock};
use crate::readiness::{Readiness, ReadinessFlags};
use crate::relocation::Relocation;
use crate::run_history::RunHistory;
use crate::spare_cores::SpareCore;
use crate::threads::{DiskThreads, LifecycleEvent, Supervisor, run_compile_jobs, spawn_job_threads};
use crate::versions::NodeVersions;
use crate::{Address, Faults, JoinToken, NodeConfig, TlsMaterial, superseded};

/// Lets 1,000 nodes join at once. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 4096;
const CLEAN_STOP_TIMEOUT: Duration = Duration::from_secs(2);
const CLEAN_STOP_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A running node. Its threads end only with the process, which must exit after [`Node::wait_for_exit`].
pub struct Node {
    handle: NodeHandle,
    lifecycle_events: mpsc::Receiver<LifecycleEvent>,
    monitor_inputs: mpsc::Sender<MonitorInput>,
    config: NodeConfig,
    identity: Identity,
    join_token_hashes: Vec<TokenHash>,
    data_directory: Arc<DataDirectory>,
    versions: Arc<NodeVersions>,
    engine: Engine,
    run_history: RunHistory,
    /// If this start continues a crash loop, its alarm and that alarm's duration.
    crash_loop: Option<(Alarm, Duration)>,
    crash_evidence: CrashEvidence,
    /// Whether an operator has chosen this directory over a copy that may have moved the node.
    reclaims_address: bool,
    /// Whether this process tells the control group its address, machine and zone.
    is_relocating: bool,
    faults: Option<Arc<Faults>>,
}

/// What other services in the process may know about the node.
#[derive(Clone)]
pub struct NodeHandle {
    cluster_id: Arc<str>,
    id: NodeId,
    address: Address,
    listen_address: SocketAddr,
    tls_material: Arc<TlsMaterial>,
    mailboxes: Arc<[Mailbox]>,
    threads_per_worker: usize,
    worker_readiness: Arc<[Arc<ReadinessFlags>]>,
    is_shutting_down: Arc<AtomicBool>,
    supervisor: Supervisor,
}

impl Node {
    /// Joins the cluster if the data directory has no identity, which blocks until a seed answers, and starts serving.
    pub fn start(mut config: NodeConfig, join_token: &JoinToken, faults: Option<Arc<Faults>>) -> Result<Self> {
        let data_directory = DataDirectory::open(config.get_data_directory()?, join_token.cluster_id())?;
        crate::retirement::check_marker(config.get_data_directory()?)?;
        superseded::check_marker(config.get_data_directory()?)?;
        let reclaims_address = superseded::is_displaced(config.get_data_directory()?);
        let stored_identity = data_directory.load_identity()?;
        let descriptor = match &stored_identity {
            Some(identity) => update_descriptor(identity, &config)?,
            None => describe_node(&config)?,
        };
        let has_changed_descriptor = stored_identity.as_ref().is_some_and(|identity| identity.descriptor != descriptor);
        let address: Address = descriptor.address.parse()?;
        let tls_material = Arc::new(join_token.issue_certificate(address.host())?);
        // Binding before the join reports a taken port before the cluster counts on this node. Listening only after it
        // makes other joining nodes move on to their next seed at once.
        let listen_address = config.listen_address.unwrap_or_else(|| address.to_listen_address());
        let describe_listen_error = || format!("cannot listen on {listen_address}");
        let socket = bind_socket(listen_address).with_context(describe_listen_error)?;
        let identity = match stored_identity {
            Some(identity) if has_changed_descriptor => {
                let identity = Identity { descriptor, ..identity };
                data_directory.save_identity(&identity).map(|()| identity)?
            }
            Some(identity) => identity,
            None => join_cluster(&config, descriptor, join_token, &tls_material, &data_directory)?,
        };
        let mapped_descriptor = identity.initial_map.get_node(identity.node).map(|node| &node.descriptor);
        let has_moved = has_changed_descriptor || mapped_descriptor != Some(&identity.descriptor);
        limit_client_connections(&mut config, identity.descriptor.worker_count);
        socket.listen(LISTEN_BACKLOG).with_context(describe_listen_error)?;

        let start_time_us = read_clock(None).unix_time_us;
        let (run_history, crash_loop) =
            RunHistory::record_start(config.get_data_directory()?, identity.node, start_time_us);
        run_history.record_panics();
        let crash_evidence = start_recording(config.get_data_directory()?, start_time_us);

        let polls: Vec<Poll> = (0..identity.descriptor.worker_count).map(|_| Poll::new()).collect::<io::Result<_>>()?;
        let (supervisor, lifecycle_events) = Supervisor::new();
        let handle = NodeHandle {
            cluster_id: join_token.cluster_id().into(),
            id: identity.node,
            address,
            listen_address,
            tls_material,
            mailboxes: polls.iter().map(Mailbox::new).collect::<io::Result<_>>()?,
            threads_per_worker: config.get_threads_per_worker(identity.descriptor.worker_count).into(),
            worker_readiness: polls.iter().map(|_| Arc::default()).collect(),
            is_shutting_down: Arc::default(),
            supervisor,
        };
        let engine = Engine::new(EngineOptions::default());
        let join_token_hashes =
            join_token.derive_request_secrets().map(|secret| TokenHash::from_secret(&secret)).collect();
        let (monitor_inputs, monitor_receiver) = mpsc::channel();
        let data_directory = Arc::new(data_directory);
        let versions = Arc::new(create_versions(&identity, data_directory.clone(), &handle));
        let node = Self {
            handle,
            lifecycle_events,
            monitor_inputs,
            config,
            identity,
            join_token_hashes,
            data_directory,
            versions,
            engine,
            run_history,
            crash_loop,
            crash_evidence,
            reclaims_address,
            is_relocating: has_moved || reclaims_address,
            faults,
        };
        node.spawn_threads(socket.into(), polls, monitor_receiver)?;
        if node.is_relocating {
            let (seeds, secrets) = (node.config.seeds.clone(), join_token.derive_request_secrets().collect());
            let (mailboxes, descriptor) = (node.handle.mailboxes.clone(), node.identity.descriptor.clone());
            let relocation = Relocation {
                node: node.handle.clone(),
                descriptor,
                mailboxes,
                versions: node.versions.clone(),
                seeds,
                secrets,
            };
            let directory = node.config.get_data_directory()?.to_owned();
            let relocate = move || relocation.run().map(|()| superseded::clear_displacement(&directory));
            node.handle.supervisor.spawn_thread("relocation", relocate)?;
        }
        Ok(node)
    }

    pub fn handle(&self) -> &NodeHandle {
        &self.handle
    }

    /// Blocks until a requested shutdown is complete or has timed out, or until a thread fails.
    pub fn wait_for_exit(&self) -> Result<()> {
        let result = self.wait_for_workers();
        self.run_history.record_exit(result.as_ref().err().map(|error| format!("{error:#}")).as_deref());
        result
    }

    fn wait_for_workers(&self) -> Result<()> {
        let mut running_worker_count = self.handle.mailboxes.len();
        let mut shutdown_start: Option<Instant> = None;
        let shutdown_timeout = Duration::from_millis(self.config.shutdown_timeout_ms.into());
        let map_sender = self.spawn_map_saver()?;
        let mut unsaved_map_count = 0;
        while running_worker_count > 0 || unsaved_map_count > 0 {
            let timeout =
                shutdown_start.map_or(Duration::MAX, |start| shutdown_timeout.saturating_sub(start.elapsed()));
            match self.lifecycle_events.recv_timeout(timeout) {
                // A send fails only if its receiver has panicked, which that reports.
                Ok(LifecycleEvent::MapChanged(map)) => {
                    _ = self.monitor_inputs.send(MonitorInput::Map(map.clone()));
                    unsaved_map_count += usize::from(map_sender.send(map).is_ok());
                }
                Ok(LifecycleEvent::MapsSaved { map_count }) => unsaved_map_count -= map_count,
                Ok(LifecycleEvent::ShutdownRequested) if shutdown_start.is_none() => {
                    info!("shutting down");
                    shutdown_start = Some(Instant::now());
                    self.handle.mailboxes.iter().for_each(|mailbox| mailbox.send(Input::BeginShutdown));
                }
                Ok(LifecycleEvent::WorkerStopped) => running_worker_count -= 1,
                Ok(LifecycleEvent::ThreadFailed(error)) => {
                    superseded::record_exit(self.config.get_data_directory()?, &error);
                    return Err(error);
                }
                Ok(LifecycleEvent::ShutdownRequested) | Err(_) => {
                    warn!(running_worker_count, unsaved_map_count, "stopping before all leadership is handed over");
                    break;
                }
            }
        }
        if running_worker_count == 0 {
            self.record_clean_stop();
        }
        stop_recording(self.config.get_data_directory()?);
        info!("node stopped");
        Ok(())
    }

    /// The next start can then resume a shard although one of its other replicas stays away.
    fn record_clean_stop(&self) {
        let (start, (sender, replies)) = (Instant::now(), mpsc::channel());
        while let Some(timeout) = CLEAN_STOP_TIMEOUT.checked_sub(start.elapsed()) {
            for (mailbox, sender) in iter::zip(&*self.handle.mailboxes, iter::repeat(sender.clone())) {
                mailbox.send(Input::Call(Box::new(move |worker| _ = sender.send(worker.record_clean_stop()))));
            }
            let results = iter::from_fn(|| replies.recv_timeout(timeout).ok()).take(self.handle.mailboxes.len());
            if results.filter(|&is_durable| is_durable).count() == self.handle.mailboxes.len() {
                return;
            }
            std::thread::sleep(CLEAN_STOP_POLL_INTERVAL);
        }
        warn!("the disk has not recorded the clean stop in time");
    }

    /// A worker that loses its log starts from the saved map, and so knows which shards must not form again. The saver
    /// has its own thread, so that a stalled disk delays no other [`LifecycleEvent`].
    fn spawn_map_saver(&self) -> Result<mpsc::Sender<ClusterMap>> {
        let (sender, maps) = mpsc::channel::<ClusterMap>();
        let (data_directory, mut identity) = (self.data_directory.clone(), self.identity.clone());
        let (supervisor, versions, is_relocating) =
            (self.handle.supervisor.clone(), self.versions.clone(), self.is_relocating);
        self.handle.supervisor.spawn_thread("map-saver", move || {
            while let Ok(map) = maps.recv() {
                let (map_count, newest_map) = maps.try_iter().fold((1, map), |(count, _), map| (count + 1, map));
                identity.initial_map = newest_map;
                // A rolled-back directory has an earlier machine and zone, to which the next start would move the node.
                if let Some(record) = identity.initial_map.get_node(identity.node).filter(|_| !is_relocating) {
                    identity.descriptor.machine.clone_from(&record.descriptor.machine);
                    identity.descriptor.zone.clone_from(&record.descriptor.zone);
                }
                let result = versions.adopt_cluster_versions(identity.initial_map.formats);
                if let Err(error) = result.and_then(|()| data_directory.save_identity(&identity)) {
                    warn!(error = format!("{error:#}"), "cannot save the cluster map in the identity file");
                }
                supervisor.report_event(LifecycleEvent::MapsSaved { map_count });
            }
            Ok(())
        })?;
        Ok(sender)
    }

    fn spawn_threads(
        &self,
        listener: TcpListener,
        polls: Vec<Poll>,
        monitor_inputs: mpsc::Receiver<MonitorInput>,
    ) -> Result<()> {
        let NodeHandle { id, address, listen_address, tls_material, mailboxes, supervisor, .. } = &self.handle;
        let memory_limit_mib = MemoryLimit::read().map_or(0, |limit| limit.size_bytes) >> 20;
        info!(node = %id, cluster = %self.identity.cluster_id, %address, %listen_address, worker_count = polls.len(), memory_limit_mib, "starting");
        let thread_count = self.handle.threads_per_worker;
        let spare_cores =
            Vec::from_iter(SpareCore::assign_cores(self.config.get_core_count(), polls.len() * thread_count));
        let incarnation = rand::random();
        for ((poll, spare_cores), worker_index) in
            polls.into_iter().zip(spare_cores.chunks(thread_count)).zip(0..=u8::MAX)
        {
            self.spawn_worker(WorkerId::new(*id, worker_index), incarnation, poll, spare_cores.to_vec())?;
        }
        let monitor_mailboxes = self.spawn_monitor(incarnation, monitor_inputs)?;
        let acceptor = Acceptor::new(
            *id,
            listener,
            tls_material.build_acceptor_config()?,
            self.versions.clone(),
            mailboxes.clone(),
            monitor_mailboxes,
        )?;
        supervisor.spawn_thread("acceptor", || acceptor.run())?;
        let (archived_workers, data_directory) = (mailboxes.clone(), self.config.get_data_directory()?.to_owned());
        supervisor.spawn_thread("archive", move || run_archiver(&archived_workers, &data_directory))?;
        [CompileLane::Simple, CompileLane::Complex].into_iter().try_for_each(|lane| {
            let engine = self.engine.clone();
            supervisor.spawn_thread(&format!("compiler-{}", lane as u8), move || run_compile_jobs(&engine, lane))
        })
    }

    fn create_network(&self, worker: WorkerId, poll: Poll, mailboxes: Arc<[Mailbox]>) -> Result<Network> {
        let (tls_config, versions) = (self.handle.tls_material.build_dialer_config()?, self.versions.clone());
        Ok(Network::new(worker, poll, mailboxes, tls_config, versions, self.faults.clone(), &self.config)?)
    }

    fn spawn_monitor(&self, incarnation: u64, inputs: mpsc::Receiver<MonitorInput>) -> Result<Arc<[Mailbox]>> {
        let NodeHandle { id, mailboxes: worker_mailboxes, supervisor, .. } = self.handle.clone();
        let poll = Poll::new()?;
        let mailboxes: Arc<[Mailbox]> = Arc::new([Mailbox::new(&poll)?]);
        let network = self.create_network(WorkerId::new(id, 0), poll, mailboxes.clone())?;
        let map = self.identity.initial_map.clone();
        let thread = MonitorThread::new(network.into_monitor_network(), map, inputs, worker_mailboxes);
        supervisor.spawn_thread("monitor", move || thread.run(id, incarnation)).map(|()| mailboxes)
    }

    fn spawn_worker(&self, id: WorkerId, incarnation: u64, poll: Poll, spare_cores: Vec<SpareCore>) -> Result<()> {
        let NodeHandle { mailboxes, supervisor, worker_readiness, .. } = self.handle.clone();
        let directory = self.data_directory.open_worker_directory(id)?;
        let file_system: Arc<dyn FileSystem> = match self.faults.clone() {
            Some(faults) => Arc::new(SlowDisk { inner: directory, faults }),
            None => Arc::new(directory),
        };
        let mut options = self.config.build_worker_options(self.identity.descriptor.worker_count)?;
        options.kernel.vats.record_activity = Some(record_activity);
        options.kernel.vats.crash_suspects = self.crash_evidence.suspects.clone();
        options.kernel.vats.interrupted_activities = self.crash_evidence.interrupted_activities.clone();
        let thread_count = options.kernel_thread_count;
        let kernel_threads = KernelThreads::spawn(&supervisor, &mailboxes, &self.monitor_inputs, id, thread_count)?;
        let worker_config = WorkerConfig {
            id,
            settings: self.identity.settings.clone(),
            join_token_hashes: self.join_token_hashes.clone(),
            initial_map: self.identity.initial_map.clone(),
            seed: rand::random(),
            incarnation,
            options,
        };
        let disk_threads = DiskThreads::spawn(&supervisor, &mailboxes, id.index())?;
        let network = self.create_network(id, poll, mailboxes.clone())?;
        let [pacer, grid_pacer] = [self.config.loop_period_us, self.config.grid_loop_period_us]
            .map(|period_us| LoopPacer::new(Duration::from_micros(period_us.into())));
        let readiness = Readiness::new(worker_readiness[usize::from(id.index())].clone());
        let (engine, faults) = (self.engine.clone(), self.faults.clone());
        let (crash_loop, monitor_inputs) = (self.crash_loop.clone(), self.monitor_inputs.clone());
        let directory_version = self.data_directory.get_version();
        let reported_engine = (id.index() == 0).then(|| engine.clone());
        let (address, reclaims_address) = (self.identity.descriptor.address.clone(), self.reclaims_address);
        let saved_map_version = (id.index() == 0).then_some(self.identity.initial_map.version);
        self.handle.supervisor.spawn_thread(&format!("worker-{}", id.index()), move || {
            let _span = error_span!("worker", %id).entered();
            prepare_turn_thread(&monitor_inputs, id, false);
            // Each worker recovers its log on its own thread, in parallel with the others.
            let mut worker = Worker::new(worker_config, file_system, engine.clone(), read_clock(faults.as_deref()))?;
            if let Some((alarm, duration)) = crash_loop {
                warn!(cause = alarm.cause, "this node is in a crash loop");
                worker.raise_process_alarm(alarm, duration);
            }
            worker.record_directory_version(directory_version);
            worker.set_address(address, reclaims_address);
            for spare_core in &spare_cores {
                spawn_job_threads(&supervisor, worker.job_queues(), &engine, spare_core, &mailboxes, id.index())?;
            }
            EventLoop {
                worker,
                network,
                disk_threads,
                kernel_threads,
                pacer,
                grid_pacer,
                supervisor,
                reported_engine,
                saved_map_version,
                readiness,
                spare_cores,
                faults,
            }
            .run()
        })
    }
}

impl NodeHandle {
    pub fn cluster_id(&self) -> &str {
        &self.cluster_id
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    pub fn tls_material(&self) -> &TlsMaterial {
        &self.tls_material
    }

    pub fn worker_count(&self) -> usize {
        self.mailboxes.len()
    }

    pub fn kernel_thread_count(&self) -> usize {
        self.mailboxes.len() * self.threads_per_worker
    }

    /// Returns whether every replica has caught up, and no shutdown has been requested. It never blocks.
    pub fn is_ready(&self) -> bool {
        !self.is_shutting_down.load(Ordering::Relaxed)
            && self.worker_readiness.iter().all(|flags| flags.is_ready.load(Ordering::Relaxed))
    }

    /// Like [`Self::is_ready`], but ignores the shards that wait for other nodes while others serve.
    pub fn can_serve_clients(&self) -> bool {
        !self.is_shutting_down.load(Ordering::Relaxed)
            && self.worker_readiness.iter().all(|flags| flags.can_serve_clients.load(Ordering::Relaxed))
    }

    /// Blocks for at most `timeout`, and omits the workers that have not answered by then.
    pub fn get_worker_statuses(&self, timeout: Duration) -> Vec<WorkerStatus> {
        let (sender, replies) = mpsc::channel();
        for (mailbox, sender) in iter::zip(&*self.mailboxes, vec![sender; self.mailboxes.len()]) {
            let request_status = |worker: &mut Worker| worker.request_status(move |_, status| _ = sender.send(status));
            mailbox.send(Input::Call(Box::new(request_status)));
        }
        let start = Instant::now();
        let mut statuses: Vec<WorkerStatus> =
            iter::from_fn(|| replies.recv_timeout(timeout.saturating_sub(start.elapsed())).ok()).collect();
        statuses.sort_by_key(|status| status.worker);
        statuses
    }

    /// Hands over leadership, and then makes [`Node::wait_for_exit`] return. A second request ends the wait at once.
    pub fn request_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
        self.supervisor.report_event(LifecycleEvent::ShutdownRequested);
    }
}

fn create_versions(identity: &Identity, directory: Arc<DataDirectory>, handle: &NodeHandle) -> NodeVersions {
    let NodeHandle { mailboxes, supervisor, .. } = handle.clone();
    let versions = ClusterVersions { required: directory.get_version(), ..identity.initial_map.formats };
    let raise_directory = move |version| {
        directory.raise_version(version)?;
        info!(version, "the data directory has a new format version, which earlier releases refuse");
        for mailbox in &*mailboxes {
            mailbox.send(Input::Call(Box::new(move |worker| worker.record_directory_version(version))));
        }
        Ok(())
    };
    NodeVersions::new(versions, raise_directory, move |error| {
        supervisor.report_event(LifecycleEvent::ThreadFailed(error))
    })
}

/// Makes `max_client_connections` the limit of a whole worker. It keeps half of the file limit from clients,
/// because a worker that cannot open a log segment stops the node.
fn limit_client_connections(config: &mut NodeConfig, worker_count: u8) {
    let thread_count =
        NonZeroUsize::new(config.get_threads_per_worker(worker_count).into()).unwrap_or(NonZeroUsize::MIN);
    config.max_client_connections = config.max_client_connections.saturating_mul(thread_count);
    let file_limit = get_file_limit();
    let connection_limit = NonZeroUsize::new(file_limit / 2 / usize::from(worker_count)).unwrap_or(NonZeroUsize::MIN);
    if connection_limit < config.max_client_connections {
        warn!(file_limit, connection_limit, "the limit on open files lowers max_client_connections");
        config.max_client_connections = connection_limit;
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}
