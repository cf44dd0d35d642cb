//! A cluster of workers, the faults that can be injected, and a stand-in for the control group.

mod history;
mod network;
mod process;

use std::collections::BTreeMap;
use std::time::Duration;

use history::History;
pub use history::encode_batch;
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRecord, Placement, ResumePermit};
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::status::{Metrics, ReplicaRole, ReplicaStatus};
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{NodeId, ShardId, Timestamp, WorkerId};
use kenvat_replication::ReplicationOptions;
use kenvat_storage::SimulatedFileSystem;
pub use network::Input;
use network::Network;
use process::{Environment, Process};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SHARD: ShardId = ShardId(1);

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn get_worker_id(index: usize) -> WorkerId {
    WorkerId::new(NodeId(index as u32), 0)
}

pub fn get_worker_index(id: WorkerId) -> usize {
    id.node().0 as usize
}

pub struct Machine {
    pub disk: SimulatedFileSystem,
    pub sync_duration: Duration,
    pub process: Option<Process>,
    pub is_paused: bool,
    /// The worker's stored copy of the placements.
    pub placements: BTreeMap<ShardId, Placement>,
    pub receives_placements: bool,
    /// The control group's record of it.
    resume_permit: ResumePermit,
}

pub struct Cluster {
    pub environment: Environment,
    pub machines: Vec<Machine>,
    pub placements: BTreeMap<ShardId, Placement>,
    pub lost_workers: Vec<usize>,
    pub options: ReplicationOptions,
    pub topology: Topology,
    pub random: ChaCha8Rng,
}

impl Cluster {
    /// Returns stopped workers. Shard `n + 1` is placed on workers `n`, `n + 1` and `n + 2`, modulo `worker_count`.
    pub fn new(seed: u64, worker_count: usize, shard_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let create_machine = |_| Machine {
            disk: SimulatedFileSystem::new(random.random()),
            sync_duration: milliseconds(1),
            process: None,
            is_paused: false,
            placements: BTreeMap::new(),
            receives_placements: true,
            resume_permit: ResumePermit::default(),
        };
        let create_placement = |first: usize| {
            let replicas = (first..first + 3).map(|index| get_worker_id(index % worker_count)).collect();
            (ShardId(first as u32 + 1), Placement { replicas, ..Placement::default() })
        };
        Self {
            environment: Environment {
                now: Timestamp::ZERO,
                network: Network::new(seed),
                histories: BTreeMap::new(),
                proposal_interval: Some(milliseconds(5)),
                batch_bytes: 100,
                confirms_successors: true,
            },
            machines: (0..worker_count).map(create_machine).collect(),
            placements: (0..shard_count).map(create_placement).collect(),
            lost_workers: Vec::new(),
            options: ReplicationOptions::default(),
            topology: Topology::default(),
            random,
        }
    }

    /// Returns a cluster under load in which worker 0 leads [`SHARD`], and workers 1 and 2 follow.
    pub fn with_one_shard(worker_count: usize) -> Self {
        let mut cluster = Self::new(1, worker_count, 1);
        cluster.start_all();
        cluster.wait_until_converged();
        cluster
    }

    /// Puts worker `n` into zone `n % 3`, except worker 0, since node ids start at 1. Call it before the workers start.
    pub fn assign_zones(&mut self) {
        let nodes = (1..self.machines.len()).map(|index| {
            let (machine, zone) = (index.to_string(), (index % 3).to_string());
            NodeRecord::new(get_worker_id(index).node(), NodeDescriptor { machine, zone, ..NodeDescriptor::default() })
        });
        self.topology = Topology::new(&ClusterMap { nodes: nodes.collect(), ..ClusterMap::default() });
    }

    pub fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|index| self.start_worker(index));
    }

    /// Does nothing if the worker is running or lost.
    pub fn start_worker(&mut self, index: usize) {
        let (machine, now) = (&mut self.machines[index], self.environment.now);
        if machine.process.is_some() || self.lost_workers.contains(&index) {
            return;
        }
        let mut process =
            Process::start(get_worker_id(index), self.random.random(), &machine.disk, self.options.clone(), now);
        self.lost_workers.iter().for_each(|&lost| process.replicator.declare_lost(get_worker_id(lost).node()));
        process.replicator.set_topology(self.topology.clone());
        process.set_placements(&machine.placements, now);
        machine.process = Some(process);
        while self.environment.network.poll_input(get_worker_id(index), now).is_some() {}
        self.notify_peers(index, || Input::LinkOpened);
    }

    /// Stops the worker and loses its unsynced writes, without closing its links.
    pub fn cut_power(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        (machine.process, machine.is_paused) = (None, false);
        machine.disk.lose_power();
    }

    pub fn kill_worker(&mut self, index: usize) {
        self.cut_power(index);
        self.notify_peers(index, || Input::LinkClosed);
    }

    /// Stops the workers as a shutdown does.
    pub fn stop_cleanly(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let process = self.machines[index].process.as_mut().expect("the worker is running");
            process.replicator.stop(self.environment.now, &mut process.storage);
        }
        self.run_for(milliseconds(20));
        indexes.iter().for_each(|&index| self.kill_worker(index));
    }

    pub fn vouch_for_disks(&mut self, absent_index: usize) {
        for process in self.machines.iter_mut().flat_map(|machine| &mut machine.process) {
            process.replicator.vouch_for_disk(&[get_worker_id(absent_index).node()].into());
        }
    }

    pub fn wipe_worker(&mut self, index: usize) {
        self.kill_worker(index);
        self.machines[index].disk = SimulatedFileSystem::new(self.random.random());
    }

    pub fn repair_replica(&mut self, index: usize, shard: ShardId) {
        if let Some(process) = &mut self.machines[index].process {
            process.replicator.repair_replica(shard, self.environment.now, &mut process.storage);
        }
    }

    pub fn declare_lost(&mut self, index: usize) {
        self.lost_workers.push(index);
        for process in self.machines.iter_mut().flat_map(|machine| &mut machine.process) {
            process.replicator.declare_lost(get_worker_id(index).node());
        }
    }

    /// Tells worker `index` that the heartbeats of the node of `silent_index` are overdue.
    pub fn report_silent_node(&mut self, index: usize, silent_index: usize) {
        if let Some(process) = &mut self.machines[index].process {
            process.replicator.handle_silent_node(get_worker_id(silent_index).node());
        }
    }

    pub fn block_link(&mut self, from: usize, to: usize) {
        self.environment.network.blocked_links.insert((get_worker_id(from), get_worker_id(to)));
    }

    pub fn heal_network(&mut self) {
        self.environment.network.blocked_links.clear();
    }

    /// Adds a shard whose founders are the processes that now run on `replicas`.
    pub fn add_shard(&mut self, replicas: &[usize]) {
        let processes = replicas.iter().map(|&index| self.get_process(index));
        let founders = processes.map(|process| (process.replicator.epoch().0, process.storage.get_disk_id()));
        let mut placement =
            Placement { replicas: replicas.iter().copied().map(get_worker_id).collect(), ..Placement::default() };
        placement.set_founders(&Vec::from_iter(founders));
        self.placements.insert(ShardId(self.placements.len() as u32 + 1), placement);
    }

    pub fn move_shard(&mut self, shard: ShardId, replicas: &[usize]) {
        let placement = self.placements.get_mut(&shard).unwrap();
        assert!(placement.is_initialized);
        let replicas: Vec<_> = replicas.iter().copied().map(get_worker_id).collect();
        placement.outgoing = placement.members().filter(|member| !replicas.contains(member)).collect();
        placement.replicas = replicas;
        placement.version += 1;
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.environment.now + duration;
        while self.environment.now < end {
            self.run_control();
            self.run_workers(end.min(self.environment.now + milliseconds(20)));
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, is_complete: impl Fn(&Self) -> bool) {
        let deadline = self.environment.now + seconds(60);
        while !is_complete(self) {
            assert!(self.environment.now < deadline, "timed out:\n{}", self.describe_state());
            self.run_for(milliseconds(1));
        }
    }

    /// Waits until every shard has the replicas and the leader of its placement.
    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.wait_until(|cluster| {
            cluster.placements.iter().all(|(&shard, placement)| {
                let leader = get_worker_index(placement.replicas[0]);
                cluster.find_leader(shard) == Some(leader)
                    && cluster.get_process(leader).replicator.is_placement_reached(shard)
                    && placement.is_initialized
                    && placement.outgoing.is_empty()
                    && placement.replicas[1..].iter().all(|&follower| {
                        cluster.find_status(get_worker_index(follower), shard).is_some_and(|status| {
                            status.role == ReplicaRole::Follower && status.leader == Some(placement.replicas[0])
                        })
                    })
            })
        });
    }

    /// Returns the longest time without a commit of [`SHARD`] during the next `duration`.
    pub fn measure_stall(&mut self, duration: Duration) -> Duration {
        let history = self.environment.histories.get_mut(&SHARD).unwrap();
        (history.max_commit_gap, history.last_commit_time) = (Duration::ZERO, self.environment.now);
        self.run_for(duration);
        self.history().max_commit_gap.max(self.environment.now - self.history().last_commit_time)
    }

    #[track_caller]
    pub fn assert_unavailable(&mut self) {
        self.run_for(milliseconds(100));
        assert_eq!(self.measure_stall(seconds(10)), seconds(10), "{}", self.describe_state());
    }

    /// Asserts that every shard converges and commits, and that all its replicas then hold every committed value.
    #[track_caller]
    pub fn assert_recovery(&mut self) {
        self.wait_until_converged();
        let start = self.environment.now;
        let interval = self.environment.proposal_interval.replace(milliseconds(20));
        self.wait_until(|cluster| {
            cluster.environment.histories.values().all(|history| history.last_commit_time > start)
        });
        self.environment.proposal_interval = None;
        self.wait_until_idle();
        for (&shard, placement) in &self.placements {
            let mut states = placement.replicas.iter().map(|&replica| {
                let process = self.machines[get_worker_index(replica)].process.as_mut().unwrap();
                history::read_values(&mut process.storage.state_reader(shard)).unwrap()
            });
            let expected_values = states.next().unwrap();
            self.environment.histories[&shard].check_values(&expected_values, u64::MAX);
            assert!(states.all(|values| values == expected_values), "the replicas of shard {shard} differ");
        }
        self.environment.proposal_interval = interval;
    }

    #[track_caller]
    pub fn wait_until_idle(&mut self) {
        let deadline = self.environment.now + seconds(60);
        while self.sum_metric("replication_active_replicas") > 0 {
            assert!(self.environment.now < deadline, "replicas stay active:\n{}", self.describe_state());
            self.run_for(milliseconds(100));
        }
    }

    pub fn read_values(&mut self, index: usize) -> Vec<u64> {
        let process = self.machines[index].process.as_mut().expect("the worker is running");
        history::read_values(&mut process.storage.state_reader(SHARD)).unwrap()
    }

    pub fn history(&self) -> &History {
        &self.environment.histories[&SHARD]
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.machines[index].process.as_ref().expect("the worker is running")
    }

    /// Returns the serving leader with the highest term.
    pub fn find_leader(&self, shard: ShardId) -> Option<usize> {
        let terms =
            self.list_processes().filter_map(|(index, process)| Some((process.leaderships.get(&shard)?.term, index)));
        terms.max().map(|(_, index)| index)
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.find_status(index, SHARD).expect("the worker has a replica")
    }

    /// Returns the sorted voters of [`SHARD`] according to worker `index`.
    pub fn get_voters(&self, index: usize) -> Vec<usize> {
        let mut voters: Vec<_> = self.get_status(index).voters.into_iter().map(get_worker_index).collect();
        voters.sort_unstable();
        voters
    }

    pub fn sum_metric(&self, name: &str) -> u64 {
        let get_value = |process: &Process| {
            let mut metrics = Metrics::new();
            process.replicator.collect_metrics(&mut metrics);
            metrics[name]
        };
        self.list_processes().map(|(_, process)| get_value(process)).sum()
    }

    fn find_status(&self, index: usize, shard: ShardId) -> Option<ReplicaStatus> {
        self.machines[index].process.as_ref()?.replicator.get_status().into_iter().find(|status| status.shard == shard)
    }

    fn list_processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.machines.iter().enumerate().filter_map(|(index, machine)| Some((index, machine.process.as_ref()?)))
    }

    pub fn describe_state(&self) -> String {
        let mut lines = vec![format!("at {:?}, lost {:?}", self.environment.now, self.lost_workers)];
        for (&shard, placement) in &self.placements {
            lines.push(format!("{placement:?}"));
            lines.extend(
                (0..self.machines.len())
                    .filter_map(|index| Some(format!("  {index}: {:?}", self.find_status(index, shard)?))),
            );
        }
        lines.join("\n")
    }

    fn notify_peers(&mut self, index: usize, create_input: impl Fn() -> Input) {
        for peer in (0..self.machines.len()).filter(|&peer| peer != index) {
            let now = self.environment.now;
            self.environment.network.send_input(get_worker_id(index), get_worker_id(peer), create_input(), now);
        }
    }

    fn run_control(&mut self) {
        for machine in self.machines.iter_mut().filter(|machine| !machine.is_paused) {
            let Some(process) = &mut machine.process else { continue };
            if let Some(request) = process.replicator.get_resume_request().filter(|_| machine.receives_placements) {
                machine.resume_permit.handle_request(process.replicator.epoch().0, request);
                process.replicator.set_resume_permit(machine.resume_permit);
            }
            if machine.receives_placements && machine.placements != self.placements {
                machine.placements = self.placements.clone();
                process.set_placements(&machine.placements, self.environment.now);
            }
            for (shard, placement) in &mut self.placements {
                if process.replicator.is_placement_reached(*shard)
                    && machine.placements[shard].version == placement.version
                {
                    placement.outgoing.clear();
                    placement.founding_incarnations.clear();
                    (placement.is_initialized, placement.reached_version) = (true, placement.version);
                }
            }
        }
    }

    fn run_workers(&mut self, end: Timestamp) {
        for _ in 0..100_000 {
            let running = self.list_processes().filter(|(index, _)| !self.machines[*index].is_paused);
            let next = running.map(|(index, process)| (process.get_next_deadline(&self.environment), index)).min();
            let Some((deadline, index)) = next.filter(|(deadline, _)| *deadline <= end) else {
                self.environment.now = end;
                return;
            };
            self.environment.now = self.environment.now.max(deadline);
            let machine = &mut self.machines[index];
            machine.process.as_mut().unwrap().run_iteration(machine.sync_duration, &mut self.environment);
        }
        panic!("the workers never wait:\n{}", self.describe_state());
    }
}
