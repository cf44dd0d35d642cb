//! Random sequences of all faults. `REPLICATION_SEEDS=START..END` selects the seeds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use kenvat_protocol::ShardId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, inject_defect};
use kenvat_protocol::status::ReplicaRole;
use kenvat_storage::DiskImage;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::handover::assert_elections_end;
use crate::harness::{Cluster, Input, get_worker_id, get_worker_index, milliseconds, seconds};

const WORKER_COUNT: usize = 5;
const SHARD_COUNT: usize = 3;
const FAULT_COUNT: usize = 60;

struct Scenario {
    cluster: Cluster,
    backups: Vec<Backup>,
    /// The one worker whose data may be incomplete. No other loses data until it is repaired or replaced.
    damaged_worker: Option<usize>,
    /// Whether half of the faults stop all workers, and start all but one.
    has_absences: bool,
    /// The workers are in three zones, and a move may give a shard five replicas.
    has_zones: bool,
}

struct Backup {
    worker: usize,
    image: DiskImage,
    placements: BTreeMap<ShardId, Placement>,
}

impl Scenario {
    fn new(seed: u64, has_zones: bool) -> Self {
        let mut scenario = Self {
            cluster: Cluster::new(seed, WORKER_COUNT, SHARD_COUNT),
            backups: Vec::new(),
            damaged_worker: None,
            has_absences: false,
            has_zones,
        };
        scenario.cluster.options.demotion_timeout = milliseconds(scenario.choose_value(&[600, 1200, 5000]));
        scenario.cluster.options.handover_delay = milliseconds(scenario.choose_value(&[200, 3000]));
        scenario.cluster.options.max_message_bytes = scenario.choose_value(&[2000, 16 << 10, 256 << 10]);
        scenario.cluster.options.max_peer_inflight_bytes = scenario.choose_value(&[256 << 10, 8 << 20]);
        scenario.cluster.options.catch_up_bytes_per_s = scenario.choose_value(&[1 << 20, 48 << 20]);
        scenario.cluster.options.max_download_count = scenario.choose_value(&[1, 4]);
        scenario.cluster.environment.network.round_trip = milliseconds(scenario.choose_value(&[1, 2, 10, 50]));
        scenario.cluster.environment.batch_bytes = scenario.choose_value(&[10, 3000]);
        scenario.cluster.environment.proposal_interval = Some(milliseconds(30));
        if has_zones {
            scenario.cluster.assign_zones();
        }
        scenario.cluster.start_all();
        scenario
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.cluster.random).unwrap()
    }

    fn inject_fault(&mut self) {
        let [worker, peer] = [(); 2].map(|()| self.cluster.random.random_range(0..WORKER_COUNT));
        let shard = ShardId(self.cluster.random.random_range(1..=SHARD_COUNT as u32));
        if self.has_absences && self.cluster.random.random() {
            return self.restart_without(worker, peer, shard);
        }
        // The monitors' results are hints, so any may be wrong.
        self.cluster.report_silent_node(worker, peer);
        if let Some(process) = &mut self.cluster.machines[peer].process {
            process.replicator.set_node_degraded(worker == 0);
        }
        match self.cluster.random.random_range(0..28) {
            0 | 1 => self.cluster.kill_worker(worker),
            2 => self.cluster.cut_power(worker),
            3 => {
                (0..WORKER_COUNT).for_each(|index| self.cluster.cut_power(index));
                self.damage_disk(worker, shard);
                self.cluster.start_all();
            }
            4..=7 => self.cluster.start_all(),
            8 => self.cluster.machines[worker].is_paused = true,
            9 => (0..WORKER_COUNT).for_each(|other| self.cluster.block_link(worker, other)),
            10 => (0..WORKER_COUNT).for_each(|other| self.cluster.block_link(other, worker)),
            11 => self.cluster.block_link(worker, peer),
            12..=14 => self.restore_communication(),
            15 => self.cluster.environment.network.fault_probability = self.choose_value(&[0.0, 0.01, 0.1]),
            16 => self.cluster.machines[worker].sync_duration = milliseconds(self.choose_value(&[1, 1, 20, 200, 2500])),
            17 => self.cluster.machines[worker].receives_placements = false,
            18 => {
                let environment = &mut self.cluster.environment;
                environment.network.send_input(
                    get_worker_id(worker),
                    get_worker_id(peer),
                    Input::LinkClosed,
                    environment.now,
                );
            }
            19 => {
                self.cluster.environment.proposal_interval =
                    self.choose_value(&[None, Some(15), Some(60)]).map(milliseconds)
            }
            20 | 21 => self.move_shard(shard),
            22 => self.shut_down_worker(worker),
            23 => self.copy_disks(),
            _ => self.damage_disk(worker, shard),
        }
    }

    /// Copies the disks at a clean stop, and may roll one back to an earlier copy.
    fn restart_without(&mut self, absent_worker: usize, worker: usize, shard: ShardId) {
        let running_workers =
            Vec::from_iter((0..WORKER_COUNT).filter(|&index| self.cluster.machines[index].process.is_some()));
        self.cluster.stop_cleanly(&running_workers);
        self.backups = self.backups.split_off(self.backups.len().saturating_sub(WORKER_COUNT));
        self.copy_disks();
        if self.cluster.random.random() {
            self.damage_disk(worker, shard);
        }
        self.restore_communication();
        (0..WORKER_COUNT).filter(|&index| index != absent_worker).for_each(|index| self.cluster.start_worker(index));
        self.cluster.run_for(milliseconds(100));
        if self.damaged_worker.is_none() && self.cluster.random.random() {
            self.cluster.vouch_for_disks(absent_worker);
        }
        self.cluster.run_for(milliseconds(2_500));
    }

    fn copy_disks(&mut self) {
        self.backups.extend(self.cluster.machines.iter().enumerate().map(|(worker, machine)| Backup {
            worker,
            image: machine.disk.copy_image(),
            placements: machine.placements.clone(),
        }));
    }

    fn restore_communication(&mut self) {
        self.cluster.heal_network();
        for machine in &mut self.cluster.machines {
            machine.process.iter_mut().for_each(|process| process.replicator.set_node_degraded(false));
            (machine.is_paused, machine.receives_placements) = (false, true);
            machine.sync_duration = machine.sync_duration.min(milliseconds(200));
        }
    }

    fn shut_down_worker(&mut self, worker: usize) {
        if let Some(process) = &mut self.cluster.machines[worker].process {
            process.replicator.begin_shutdown();
            let duration = milliseconds(self.choose_value(&[1, 5, 200]));
            self.cluster.run_for(duration);
            self.cluster.kill_worker(worker);
            self.cluster.start_worker(worker);
        }
    }

    fn move_shard(&mut self, shard: ShardId) {
        let mut workers: Vec<_> =
            (0..WORKER_COUNT).filter(|index| !self.cluster.lost_workers.contains(index)).collect();
        workers.shuffle(&mut self.cluster.random);
        if self.cluster.placements[&shard].is_initialized {
            let has_five_replicas = self.has_zones && workers.len() == 5 && self.cluster.random.random();
            self.cluster.move_shard(shard, &workers[..if has_five_replicas { 5 } else { 3 }]);
        }
    }

    fn damage_disk(&mut self, worker: usize, shard: ShardId) {
        let worker = *self.damaged_worker.get_or_insert(worker);
        let can_destroy = self.cluster.lost_workers.is_empty()
            && self.cluster.placements.values().all(|placement| placement.is_initialized);
        match self.cluster.random.random_range(0..12) {
            0 if can_destroy => {
                self.cluster.wipe_worker(worker);
                self.cluster.declare_lost(worker);
                (1..=SHARD_COUNT as u32).for_each(|shard| self.move_shard(ShardId(shard)));
            }
            0..=2 => self.cluster.wipe_worker(worker),
            3..=5 => self.cluster.repair_replica(worker, shard),
            _ => {
                self.cluster.cut_power(worker);
                let backups: Vec<_> = self.backups.iter().filter(|backup| backup.worker == worker).collect();
                if let Some(backup) = backups.choose(&mut self.cluster.random) {
                    self.cluster.machines[worker].disk.restore_image(&backup.image);
                    self.cluster.machines[worker].placements = backup.placements.clone();
                }
            }
        }
        self.cluster.start_worker(worker);
    }

    fn is_repaired(&self, worker: usize) -> bool {
        let (machine, placements) = (&self.cluster.machines[worker], &self.cluster.placements);
        if self.cluster.lost_workers.contains(&worker) {
            return placements.values().flat_map(Placement::members).all(|member| get_worker_index(member) != worker);
        }
        machine.placements == *placements
            && machine.process.as_ref().is_some_and(|process| {
                process.replicator.get_status().iter().all(|status| status.role != ReplicaRole::Rejoining)
            })
    }
}

fn run_seed(seed: u64) {
    run_scenario(Scenario::new(seed, false));
}

fn inject_faults(scenario: &mut Scenario, fault_count: usize) {
    for _ in 0..fault_count {
        let max_delay_ms = scenario.choose_value(&[5, 30, 200, 1000, 2000]);
        let delay = milliseconds(scenario.cluster.random.random_range(0..=max_delay_ms));
        scenario.cluster.run_for(delay);
        scenario.damaged_worker = scenario.damaged_worker.filter(|&worker| !scenario.is_repaired(worker));
        assert_eq!(scenario.cluster.sum_metric("replication_forks_total"), 0, "one disk's fault counts as a fork");
        scenario.inject_fault();
    }
    scenario.restore_communication();
    scenario.cluster.environment.network.fault_probability = 0.0;
}

fn run_scenario(mut scenario: Scenario) {
    inject_faults(&mut scenario, FAULT_COUNT);
    scenario.cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(1));
    scenario.cluster.start_all();
    // Delayed messages and slow syncs end within this time.
    scenario.cluster.run_for(milliseconds(3000));
    scenario.cluster.assert_recovery();
    assert_eq!(scenario.cluster.sum_metric("replication_forks_total"), 0, "one disk's fault counts as a fork");
}

pub fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("REPLICATION_SEEDS") else { return 0..100 };
    let parse_range = || text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    parse_range().unwrap_or_else(|| panic!("REPLICATION_SEEDS is {text:?}; expected START..END"))
}

#[test]
fn keeps_committed_entries_and_recovers_from_random_faults() {
    let failed_seeds: Vec<_> = get_seeds().filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()).take(3).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

#[test]
fn keeps_committed_entries_and_recovers_with_zones_and_five_replicas() {
    let has_failed = |&seed: &u64| catch_unwind(|| run_scenario(Scenario::new(seed, true))).is_err();
    let failed_seeds: Vec<_> = get_seeds().filter(has_failed).take(3).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

/// After the faults, each worker keeps a random duration of its syncs, and one is distant.
fn run_with_lasting_delays(seed: u64) {
    let mut scenario = Scenario::new(seed, false);
    (scenario.cluster.options.demotion_timeout, scenario.cluster.environment.batch_bytes) = (seconds(5), 10);
    (0..WORKER_COUNT).for_each(|index| scenario.cluster.kill_worker(index));
    scenario.cluster.start_all();
    inject_faults(&mut scenario, FAULT_COUNT / 6);
    let durations_ms = [(); WORKER_COUNT].map(|()| scenario.choose_value(&[1, 1, 90, 400, 1300, 2500]));
    let delay_ms = scenario.choose_value(&[0, 150, 350, 700]);
    let cluster = &mut scenario.cluster;
    (0..WORKER_COUNT).for_each(|index| cluster.machines[index].sync_duration = milliseconds(durations_ms[index]));
    cluster.environment.network.input_delays.insert(get_worker_id(2), milliseconds(delay_ms));
    cluster.start_all();
    cluster.run_for(seconds(120));
    let input = format!("seed {seed}, syncs of {durations_ms:?} ms, a delay of {delay_ms} ms");
    assert_elections_end(cluster, &input);
    let have_moves_ended = cluster.placements.values().all(|placement| placement.outgoing.is_empty());
    assert!(have_moves_ended, "{input}: a move goes on\n{}", cluster.describe_state());
}

#[test]
fn elections_and_moves_end_after_random_faults_although_workers_stay_slow_or_distant() {
    let has_failed = |&seed: &u64| catch_unwind(|| run_with_lasting_delays(seed)).is_err();
    let failed_seeds = Vec::from_iter(get_seeds().step_by(5).filter(has_failed).take(3));
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

#[test]
fn random_faults_detect_a_vote_from_a_rolled_back_disk() {
    inject_defect(Some(Defect::VoteFromRolledBackDisk));
    let mut failures = (0..2000).filter_map(|seed| catch_unwind(|| run_seed(seed)).err()?.downcast::<String>().ok());
    assert!(failures.any(|message| message.contains("is lost")));
}

#[test]
fn keeps_committed_entries_through_resumptions_without_a_replica() {
    let run_seed = |seed| run_scenario(Scenario { has_absences: true, ..Scenario::new(seed, seed % 2 == 0) });
    let failed_seeds =
        Vec::from_iter(get_seeds().step_by(3).filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()).take(3));
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}
