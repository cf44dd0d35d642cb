//! The nodes, their processes and their disks.

mod dormant;
mod network;
mod node;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kenvat_node::{Worker, WorkerConfig, WorkerError};
use kenvat_protocol::archive::ShardLogs;
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor};
use kenvat_protocol::status::Metrics;
use kenvat_protocol::{ConnectionId, HashMap, NodeId, Timestamp, TokenHash, WorkerId};
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode};
use kenvat_storage::{DiskCompletion, DiskQueue, StorageError};
pub use network::{ClientInput, Network, Partition};
use node::Schedule;
pub use node::{Node, WorkerThread};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::configuration::{ADMIN_TOKEN, Configuration, JOIN_SECRET, RandomChoices};
use crate::violation::{Result, ensure};

/// The time from a worker's input or deadline to its next loop iteration.
const SCHEDULING_DELAY_US: std::ops::Range<u64> = 30..500;
/// The time from a loop iteration to the end of the kernel's jobs.
const JOB_DELAY_US: std::ops::Range<u64> = 50..5_000;
/// For a slice of turns on another thread. Commits and elections happen meanwhile.
const SLICE_DURATION_US: std::ops::Range<u64> = 20..5_000;

pub fn create_engine() -> Engine {
    Engine::new(EngineOptions { mode: ExecutionMode::Interpreted, ..EngineOptions::default() })
}

enum WorkerInput {
    LinkOpened(WorkerId),
    LinkClosed(WorkerId),
    PeerFrame(WorkerId, Bytes),
    ClientFrame(ConnectionId, Bytes),
    ClientClosed(ConnectionId),
    DiskCompletion(Box<DiskCompletion>),
}

enum Event {
    RunWorker(WorkerId),
    FinishDiskJob(WorkerId, DiskQueue),
    RunKernelJobs(WorkerId),
    DeliverToWorker(WorkerId, WorkerInput),
    DeliverToClient(ConnectionId, ClientInput),
}

pub struct Cluster {
    pub now: Timestamp,
    pub random: ChaCha8Rng,
    /// In order of creation, which differs from the order of their ids.
    pub nodes: Vec<Node>,
    pub network: Network,
    pub client_inputs: VecDeque<(ConnectionId, ClientInput)>,
    pub coverage: Metrics,
    /// The only node whose clock may jump, or `None` if any may.
    pub wrong_clock_index: Option<usize>,
    configuration: Rc<Configuration>,
    engine: Engine,
    events: crate::event_queue::EventQueue<Event>,
    node_indexes: HashMap<NodeId, usize>,
}

impl Cluster {
    pub fn new(configuration: Rc<Configuration>, random: ChaCha8Rng, engine: Engine) -> Self {
        let (now, nodes, network, client_inputs, coverage, wrong_clock_index, events, node_indexes) =
            Default::default();
        let mut cluster = Self {
            now,
            random,
            nodes,
            network,
            client_inputs,
            coverage,
            wrong_clock_index,
            configuration,
            engine,
            events,
            node_indexes,
        };
        for _ in 0..cluster.configuration.settings.initial_node_count {
            cluster.add_node();
        }
        let founding_map = kenvat_node::create_founding_map(cluster.nodes[0].descriptor.clone(), ADMIN_TOKEN.to_hash());
        cluster.set_identity(0, NodeId::FOUNDER, founding_map).expect("no node has an id yet");
        cluster
    }

    /// Adds a stopped node that has not joined.
    pub fn add_node(&mut self) {
        let name = self.nodes.len().to_string();
        let zone =
            self.configuration.zone_count.map(|count| (self.nodes.len() % count).to_string()).unwrap_or_default();
        let worker_count = self.random.random_range(1..=self.configuration.max_worker_count);
        self.nodes.push(Node::new(
            NodeDescriptor { address: name.clone(), machine: name, zone, worker_count },
            &mut self.random,
        ));
    }

    /// Fails if another node has had `id`. Frames can therefore be delivered by id instead of by address.
    pub fn set_identity(&mut self, node_index: usize, id: NodeId, initial_map: ClusterMap) -> Result {
        let owner_index = *self.node_indexes.entry(id).or_insert(node_index);
        ensure!(
            owner_index == node_index,
            NoUnexpectedError,
            "node indexes {owner_index} and {node_index} both got id {id}"
        );
        (self.nodes[node_index].id, self.nodes[node_index].initial_map) = (Some(id), Some(initial_map));
        Ok(())
    }

    /// Returns the indexes of the nodes in the zone of node `node_index`, or only that if it has no zone.
    pub fn list_zone_nodes(&self, node_index: usize) -> Vec<usize> {
        let zone = &self.nodes[node_index].descriptor.zone;
        let is_in_zone =
            |&index: &usize| index == node_index || !zone.is_empty() && self.nodes[index].descriptor.zone == *zone;
        (0..self.nodes.len()).filter(is_in_zone).collect()
    }

    pub fn find_node_index(&self, worker: WorkerId) -> Option<usize> {
        self.node_indexes.get(&worker.node()).copied()
    }

    fn find_thread(&mut self, worker: WorkerId) -> Option<&mut WorkerThread> {
        let node_index = self.find_node_index(worker)?;
        self.nodes[node_index].threads.get_mut(usize::from(worker.index()))
    }

    /// Runs `call` between two iterations of a running worker.
    pub fn call_worker<T>(
        &mut self,
        node_index: usize,
        worker_index: usize,
        call: impl FnOnce(&mut dyn ShardLogs) -> T,
    ) -> T {
        let id = self.nodes[node_index].list_workers().nth(worker_index).expect("a running node has joined");
        self.schedule_worker(id, self.now);
        call(&mut self.nodes[node_index].threads[worker_index].worker)
    }

    pub fn iter_workers(&self) -> impl Iterator<Item = (&Node, &WorkerThread)> {
        self.nodes.iter().flat_map(|node| node.threads.iter().map(move |thread| (node, thread)))
    }

    pub fn find_newest_map(&self) -> Option<&ClusterMap> {
        self.iter_workers().map(|(_, worker)| worker.cluster_map()).max_by_key(|map| map.version)
    }

    pub fn correct_clocks(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.clock_offset_us = 0);
    }

    pub fn get_true_time_us(&self) -> u64 {
        node::START_UNIX_TIME_US + self.now.0
    }

    pub fn is_ready(&self) -> bool {
        let is_ready = |node: &Node| node.is_running() && node.threads.iter().all(|thread| thread.worker.is_ready());
        self.nodes.iter().all(|node| node.is_decommissioned || is_ready(node))
    }

    /// Starts the process of a node that has joined. It may fail during recovery, and then stays stopped.
    pub fn start_node(&mut self, node_index: usize) -> Result {
        let Configuration { settings, worker_options, has_cold_engines, .. } = &*self.configuration.clone();
        let engine = if *has_cold_engines { create_engine() } else { self.engine.clone() };
        let node = &mut self.nodes[node_index];
        let Some(initial_map) = node.initial_map.clone() else { return Ok(()) };
        tracing::info!(node = ?node.id, "starting");
        node.start_time = self.now;
        let incarnation = self.random.random();
        for (id, disk) in node.list_workers().zip(node.disks.clone()) {
            let (settings, initial_map, options) = (settings.clone(), initial_map.clone(), worker_options.clone());
            let join_token_hashes = vec![TokenHash::from_secret(&JOIN_SECRET)];
            let config = WorkerConfig {
                id,
                settings,
                join_token_hashes,
                initial_map,
                seed: self.random.random(),
                incarnation,
                options,
            };
            match Worker::new(config, std::sync::Arc::new(disk), engine.clone(), node.read_clock(self.now)) {
                Ok(worker) => node.threads.push(WorkerThread::new(worker)),
                Err(error) => return self.handle_process_failure(node_index, &error),
            }
        }
        node.list_workers().for_each(|id| self.schedule_worker(id, self.now));
        Ok(())
    }

    /// Ends the node's process at a random point of its disk jobs. Only a crash closes its connections.
    pub fn stop_node(&mut self, node_index: usize, is_power_loss: bool) {
        let node = &mut self.nodes[node_index];
        tracing::info!(node = ?node.id, is_power_loss, "stopping");
        let map = node.threads.first().map(|thread| thread.worker.cluster_map());
        if let Some(map) = map.filter(|map| self.configuration.saves_maps && map.is_formed()) {
            node.initial_map.iter_mut().for_each(|initial_map| initial_map.clone_from(map));
        }
        for (thread, disk) in node.threads.drain(..).zip(&node.disks) {
            for (_, job) in thread.disk_jobs.into_iter().flatten() {
                disk.set_crash_point(Some(self.random.random_range(0..5)));
                drop(job.run());
            }
        }
        for disk in &node.disks {
            disk.set_crash_point(None);
            if is_power_loss {
                disk.lose_power();
            }
        }
        node.is_powered_off = is_power_loss;
        self.disconnect_node(node_index);
    }

    fn handle_process_failure(&mut self, node_index: usize, error: &WorkerError) -> Result {
        let node = &self.nodes[node_index];
        let is_injected = match error {
            WorkerError::Storage(StorageError::DiskFull { .. }) => true,
            WorkerError::Storage(StorageError::Damaged { .. }) => node.may_report_damage(),
            WorkerError::Superseded(_) | WorkerError::ResumedFromSnapshot(_) => node.was_duplicated,
            _ => error.to_string().contains("simulated"),
        };
        ensure!(is_injected, NoUnexpectedError, "{:?} failed: {error}", node.id);
        tracing::info!(node = ?node.id, %error, "process failed");
        let is_power_loss = self.random.random();
        self.stop_node(node_index, is_power_loss);
        match error {
            // If the other process has ended too, the operator starts this directory again.
            WorkerError::Superseded(_) => {
                self.coverage.add_by_name("superseded processes", 1);
                self.restore_dormant_process(node_index);
            }
            WorkerError::ResumedFromSnapshot(_) => {
                self.coverage.add_by_name("exits of resumed snapshots", 1);
                self.nodes[node_index].disks.iter().for_each(|disk| disk.restore_image(&Default::default()));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.events.next_deadline()
    }

    /// Returns whether an event was due.
    pub fn handle_due_event(&mut self) -> Result<bool> {
        match self.events.pop_due_event(self.now) {
            Some(Event::RunWorker(worker)) => self.run_worker(worker)?,
            Some(Event::FinishDiskJob(worker, queue)) => self.finish_disk_job(worker, queue),
            Some(Event::RunKernelJobs(worker)) => self.run_kernel_jobs(worker),
            Some(Event::DeliverToWorker(worker, input)) => self.deliver_input(worker, input),
            Some(Event::DeliverToClient(connection, input)) => self.client_inputs.push_back((connection, input)),
            None => return Ok(false),
        }
        Ok(true)
    }

    fn deliver_input(&mut self, worker: WorkerId, input: WorkerInput) {
        if let Some(thread) = self.find_thread(worker) {
            thread.inputs.push(input);
            self.schedule_worker(worker, self.now);
        }
    }

    fn schedule_worker(&mut self, worker: WorkerId, deadline: Timestamp) {
        let time = deadline.max(self.now + Duration::from_micros(self.random.random_range(SCHEDULING_DELAY_US)));
        if let Some(thread) = self.find_thread(worker).filter(|thread| time < thread.next_run_time) {
            thread.next_run_time = time;
            self.events.schedule_event(time, Event::RunWorker(worker));
        }
    }

    fn run_worker(&mut self, id: WorkerId) -> Result {
        let _span = tracing::error_span!("worker", %id).entered();
        let (now, node_index) = (self.now, self.node_indexes[&id.node()]);
        let node = &self.nodes[node_index];
        let (clock, paused_until) = (node.read_clock(now), node.paused_until);
        let runs_turns = self.random.random_ratio(7, 8);
        let job_end = now + self.random.draw_duration(SLICE_DURATION_US);
        let schedule = Schedule { now, runs_turns, offloaded_groups: self.random.random(), job_end };
        let Some(thread) = self.find_thread(id).filter(|thread| thread.next_run_time == now) else { return Ok(()) };
        thread.next_run_time = Timestamp::MAX;
        if now < paused_until {
            self.schedule_worker(id, paused_until);
            return Ok(());
        }
        let (jobs, frames) = match thread.run_iteration(clock, schedule) {
            Ok(output) => output,
            Err(error) => return self.handle_process_failure(node_index, &error),
        };
        let deadline = if runs_turns { now + (thread.worker.next_deadline() - clock.now) } else { now };
        let deadline = thread.kernel_jobs.iter().map(|&(end, _)| end).fold(deadline, Timestamp::min);
        if thread.worker.job_queues().has_jobs() && !std::mem::replace(&mut thread.has_job_event, true) {
            self.events.schedule_event(now + self.random.draw_duration(JOB_DELAY_US), Event::RunKernelJobs(id));
        }
        self.schedule_worker(id, deadline);
        self.send_worker_output(id, frames);
        for job in jobs {
            let is_slow = now < self.nodes[node_index].disk_slow_until;
            let delay_us = if is_slow { 100_000..400_000 } else { 100..self.configuration.max_disk_delay_us };
            let (time, queue) = (now + self.random.draw_duration(delay_us), job.queue());
            self.nodes[node_index].threads[usize::from(id.index())].disk_jobs[queue as usize] = Some((time, job));
            self.events.schedule_event(time, Event::FinishDiskJob(id, queue));
        }
        Ok(())
    }

    fn run_kernel_jobs(&mut self, id: WorkerId) {
        if let Some(thread) = self.find_thread(id) {
            thread.has_job_event = false;
            while thread.worker.run_next_job() {}
            self.schedule_worker(id, self.now);
        }
    }

    fn finish_disk_job(&mut self, id: WorkerId, queue: DiskQueue) {
        let (now, stalled_until) = (self.now, self.nodes[self.node_indexes[&id.node()]].disk_stalled_until);
        if now < stalled_until {
            return self.events.schedule_event(stalled_until, Event::FinishDiskJob(id, queue));
        }
        let slot = self.find_thread(id).map(|thread| &mut thread.disk_jobs[queue as usize]);
        if let Some((_, job)) = slot.and_then(|slot| slot.take_if(|(time, _)| *time <= now)) {
            self.deliver_input(id, WorkerInput::DiskCompletion(Box::new(job.run())));
        }
    }
}
