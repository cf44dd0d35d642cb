//! Chooses and injects faults. Each run enables a random subset, so that rare combinations are not diluted.

mod backup;
mod data_loss;
mod duplicates;
mod membership;
mod read_errors;
mod zones;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

pub use backup::run_disturbed_backup;
use kenvat_protocol::{Timestamp, WorkerId};
pub use membership::MAX_ADDED_NODE_COUNT;
use rand::Rng;
#[cfg(test)]
pub use read_errors::fail_reads;
pub use zones::{ZoneOutage, inject_zone_outage};

use crate::cluster::{Cluster, Partition};
use crate::configuration::RandomChoices;
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::Result;

/// Clocks that need the operator are corrected once the last fault has ended, and at most this long after the load.
const CLOCK_REPAIR_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Transient(TransientFault),
    DataLoss(data_loss::DataLoss),
    Membership(membership::Change),
    FullDisk,
    TwoUnmountedDisks,
    ReadErrors,
    Backup,
    Zone(ZoneOutage),
    Leaders(zones::LeaderChoice),
}

/// A fault that takes effect at once and ends by itself.
#[derive(Clone, Copy, Debug)]
pub enum TransientFault {
    Crash,
    PowerLoss,
    CrashDuringRecovery,
    StopOfAllNodes,
    Pause,
    Isolation,
    Partition,
    OneWayPartition,
    BrokenLink,
    ClosedConnections,
    UnreliableNetwork,
    ClockJump,
    SlowDisk,
    StalledDisk,
    FailedSync,
}

fn list_faults(has_zones: bool) -> impl Iterator<Item = Fault> {
    use TransientFault::*;
    let zone_faults = ZoneOutage::ALL.map(Fault::Zone).into_iter().chain(zones::LeaderChoice::ALL.map(Fault::Leaders));
    let process_faults = [Crash, PowerLoss, CrashDuringRecovery, StopOfAllNodes, Pause, ClockJump];
    let network_faults = [Isolation, Partition, OneWayPartition, BrokenLink, ClosedConnections, UnreliableNetwork];
    let transient_faults = process_faults.into_iter().chain(network_faults).chain([SlowDisk, StalledDisk, FailedSync]);
    (transient_faults.map(Fault::Transient))
        .chain(data_loss::DataLoss::ALL.map(Fault::DataLoss))
        .chain(membership::Change::ALL.map(Fault::Membership))
        .chain([Fault::FullDisk, Fault::TwoUnmountedDisks, Fault::ReadErrors, Fault::Backup])
        .chain(zone_faults.filter(move |_| has_zones))
}

/// Returns the fault whose coverage counter is `fault {name}`.
pub fn find_fault(name: &str) -> std::result::Result<Fault, String> {
    let list_names = || Vec::from_iter(list_faults(true).map(|fault| format!("{fault:?}"))).join(", ");
    list_faults(true)
        .find(|fault| format!("{fault:?}") == name)
        .ok_or_else(|| format!("expected one of {}", list_names()))
}

pub struct FaultInjector<'a> {
    simulation: &'a Simulation,
    enabled_faults: Vec<Fault>,
    /// Whether a node is being drained, removed or declared lost. An operator does these one at a time.
    is_operator_busy: Cell<bool>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(simulation: &'a Simulation) -> Self {
        let probability = simulation.random().choose_value(&[0.15, 0.4, 1.0]);
        let mut enabled_faults: Vec<_> = list_faults(simulation.configuration.zone_count.is_some())
            .filter(|_| simulation.random().random_bool(probability))
            .collect();
        enabled_faults.push(Fault::Transient(TransientFault::PowerLoss));
        // One wrong clock must have no effect. Several may move the time, but must break no other promise.
        let has_one_wrong_clock = simulation.random().random_ratio(3, 4);
        let wrong_clock_index = simulation.random().random_range(0..3);
        simulation.cluster.borrow_mut().wrong_clock_index = has_one_wrong_clock.then_some(wrong_clock_index);
        Self { simulation, enabled_faults, is_operator_busy: Cell::new(false) }
    }

    /// Injects faults while the load runs, and returns when all have ended.
    pub async fn inject_faults(&self) -> Result {
        let inject_sequence = async |_| {
            while self.simulation.is_load_running() {
                self.simulation.sleep_randomly(2000..self.simulation.configuration.max_fault_interval_us).await;
                let fault = self.simulation.random().choose_value(&self.enabled_faults);
                self.inject_fault(fault).await?;
            }
            Ok(())
        };
        // It needs three intact nodes, which the other faults soon rule out, so it also gets an attempt before most of them.
        let unmount_early = async {
            let is_enabled = self.enabled_faults.iter().any(|fault| matches!(fault, Fault::TwoUnmountedDisks));
            let is_chosen =
                is_enabled && self.simulation.is_load_running() && self.simulation.random().random_ratio(2, 3);
            if is_chosen { self.inject_fault(Fault::TwoUnmountedDisks).await } else { Ok(()) }
        };
        let sequences = (0..self.simulation.configuration.concurrent_fault_count).map(&inject_sequence);
        let mut faults = std::pin::pin!(futures::future::try_join(run_concurrently(sequences), unmount_early));
        // A fault that needs a shard waits for the operator if that shard does.
        let timeout = self.simulation.load_end.get().max(self.simulation.now()) - self.simulation.now();
        let result = self.simulation.run_with_timeout(timeout + CLOCK_REPAIR_DELAY, faults.as_mut()).await;
        self.correct_ambiguous_clocks();
        if result.transpose()?.is_none() {
            faults.await?;
            self.correct_ambiguous_clocks();
        }
        Ok(())
    }

    /// Leaves one wrong clock as it is while two others can outvote it, so that a stall that it causes ends no phase.
    fn correct_ambiguous_clocks(&self) {
        let cluster = &mut *self.simulation.cluster.borrow_mut();
        let member_count = cluster.nodes.iter().filter(|node| node.id.is_some() && !node.is_decommissioned).count();
        if cluster.wrong_clock_index.is_none() || member_count < 3 {
            cluster.correct_clocks();
        }
    }

    /// Injects the run's forced fault at the first node that permits it.
    pub async fn inject_forced_fault(&self) -> Result {
        let Some(fault) = self.simulation.configuration.forced_fault else { return Ok(()) };
        let node_count = self.simulation.cluster.borrow().nodes.len();
        for node_index in 0..node_count {
            if self.inject_fault_at(fault, node_index).await? {
                break;
            }
        }
        Ok(())
    }

    async fn inject_fault(&self, fault: Fault) -> Result {
        let node_count = self.simulation.cluster.borrow().nodes.len();
        let node_index = self.simulation.random().random_range(0..node_count);
        self.inject_fault_at(fault, node_index).await.map(drop)
    }

    /// Returns whether the fault was possible.
    async fn inject_fault_at(&self, fault: Fault, node_index: usize) -> Result<bool> {
        let simulation = self.simulation;
        let duration_us = 30_000..simulation.configuration.max_fault_duration_us;
        let duration =
            (simulation.load_end.get() - simulation.now()).min(simulation.random().draw_duration(duration_us));
        let end = simulation.now() + duration;
        tracing::info!(?fault, node = ?simulation.cluster.borrow().nodes[node_index].id, ?duration, "injecting");
        let is_injected = match fault {
            Fault::Transient(fault) => {
                inject_transient_fault(&mut simulation.cluster.borrow_mut(), fault, node_index, end);
                simulation.sleep(duration).await;
                true
            }
            Fault::Zone(outage) => {
                inject_zone_outage(&mut simulation.cluster.borrow_mut(), outage, node_index, end);
                simulation.sleep(duration).await;
                true
            }
            Fault::Leaders(choice) => self.choose_leaders(choice, node_index, duration).await,
            Fault::FullDisk => {
                let disks = simulation.cluster.borrow().nodes[node_index].disks.clone();
                disks.iter().for_each(|disk| disk.set_full(true));
                simulation.sleep(duration).await;
                disks.iter().for_each(|disk| disk.set_full(false));
                true
            }
            Fault::Backup => run_disturbed_backup(simulation, node_index, duration).await?.is_some(),
            Fault::ReadErrors => {
                read_errors::inject_read_errors(simulation, duration).await;
                true
            }
            Fault::TwoUnmountedDisks => self.unmount_two_disks(node_index, duration).await,
            Fault::DataLoss(fault) => self.inject_data_loss(fault, node_index, duration).await?,
            Fault::Membership(change) => self.change_membership(change, node_index, duration).await?,
        };
        simulation.record_coverage(&format!("fault {fault:?}"), is_injected.into());
        Ok(is_injected)
    }
}

fn inject_transient_fault(cluster: &mut Cluster, fault: TransientFault, node_index: usize, end: Timestamp) {
    let (random, node_count) = (&mut cluster.random, cluster.nodes.len());
    let node = &mut cluster.nodes[node_index];
    let extend = |until: &mut Timestamp| *until = end.max(*until);
    let is_first_variant: bool = random.random();
    match fault {
        TransientFault::Crash | TransientFault::PowerLoss => {
            extend(&mut node.stopped_until);
            cluster.stop_node(node_index, matches!(fault, TransientFault::PowerLoss));
        }
        TransientFault::CrashDuringRecovery => {
            let max_operation_count = random.choose_value(&[6, 40]);
            let (disk, operation_count) =
                (random.choose_value(&node.disks), random.random_range(0..max_operation_count));
            cluster.stop_node(node_index, is_first_variant);
            disk.set_crash_point(Some(operation_count));
        }
        TransientFault::StopOfAllNodes => stop_all_nodes(cluster, is_first_variant),
        TransientFault::Pause => extend(&mut node.paused_until),
        TransientFault::Isolation => isolate_nodes(cluster, [node_index].into(), end),
        TransientFault::Partition => {
            let side = (0..node_count).filter(|&index| index == node_index || random.random_ratio(1, 4)).collect();
            isolate_nodes(cluster, side, end);
        }
        TransientFault::OneWayPartition => {
            isolate_nodes(cluster, [node_index].into(), end);
            let partitions = &mut cluster.network.partitions;
            partitions.swap_remove(partitions.len() - 1 - usize::from(is_first_variant));
        }
        TransientFault::BrokenLink => {
            let peer_index = (node_index + random.random_range(1..node_count)) % node_count;
            separate_nodes(cluster, [node_index].into(), [peer_index].into(), end);
        }
        TransientFault::ClosedConnections => cluster.disconnect_node(node_index),
        TransientFault::UnreliableNetwork => {
            extend(&mut cluster.network.unreliable_until);
            cluster.network.fault_probability = random.choose_value(&[0.02, 0.1, 0.3]);
        }
        TransientFault::ClockJump => {
            let offset_us = random.draw_duration(100_000..86_400_000_000).as_micros() as i64;
            let node_index = cluster.wrong_clock_index.unwrap_or(node_index);
            cluster.nodes[node_index].clock_offset_us = if is_first_variant { offset_us } else { -offset_us };
        }
        TransientFault::SlowDisk => extend(&mut node.disk_slow_until),
        TransientFault::StalledDisk => extend(&mut node.disk_stalled_until),
        TransientFault::FailedSync => random.choose_value(&node.disks).fail_next_sync(),
    }
}

/// Makes one zone, node or link fail until `end`, if no shard or node is degraded already. Returns whether it did.
pub fn inject_single_fault(cluster: &mut Cluster, end: Timestamp) -> bool {
    use TransientFault::*;
    let is_running =
        |&worker: &WorkerId| cluster.find_node_index(worker).is_some_and(|index| cluster.nodes[index].is_running());
    let count_replicas = |shard| Some(cluster.find_newest_map()?.get_placement(shard)?.replicas.len());
    let is_degraded = cluster.iter_workers().map(|(_, worker)| worker.get_status()).any(|status| {
        status.replicas.iter().any(|replica| {
            Some(replica.voters.len()) != count_replicas(replica.shard)
                || !replica.lagging_followers.is_empty()
                || !replica.voters.iter().all(is_running)
        }) || status.alarms.iter().any(|alarm| alarm.cause.contains("disk is full"))
    });
    if is_degraded {
        return false;
    }
    // A crash point that a recovery has not reached yet would be a second fault.
    cluster.nodes.iter().flat_map(|node| &node.disks).for_each(|disk| disk.set_crash_point(None));
    // A faulty disk may hold damage that has not been found yet, which would be a second fault.
    let faulty_index = cluster.nodes.iter().position(|node| node.has_faulty_disk && node.is_running());
    let node_index = faulty_index.unwrap_or_else(|| cluster.random.random_range(0..cluster.nodes.len()));
    if !cluster.nodes[node_index].descriptor.zone.is_empty() {
        let outage = cluster.random.choose_value(&ZoneOutage::ALL);
        tracing::info!(?outage, node = ?cluster.nodes[node_index].id, "injecting the outage of a zone");
        inject_zone_outage(cluster, outage, node_index, end);
        return true;
    }
    let fault =
        cluster.random.choose_value(&[Crash, PowerLoss, Pause, Isolation, OneWayPartition, BrokenLink, StalledDisk]);
    tracing::info!(?fault, node = ?cluster.nodes[node_index].id, "injecting a single fault");
    inject_transient_fault(cluster, fault, node_index, end);
    true
}

pub fn stop_all_nodes(cluster: &mut Cluster, is_power_loss: bool) {
    for node_index in 0..cluster.nodes.len() {
        let restart_time = cluster.now + cluster.random.draw_duration(1000..1_000_000);
        cluster.nodes[node_index].stopped_until = restart_time;
        cluster.stop_node(node_index, is_power_loss);
    }
}

/// Separates `side` from all other nodes.
pub fn isolate_nodes(cluster: &mut Cluster, side: BTreeSet<usize>, end: Timestamp) {
    let others = (0..cluster.nodes.len()).filter(|index| !side.contains(index)).collect();
    separate_nodes(cluster, side, others, end);
}

/// Adds one partition for each direction.
fn separate_nodes(cluster: &mut Cluster, left: BTreeSet<usize>, right: BTreeSet<usize>, end: Timestamp) {
    for (senders, receivers) in [(left.clone(), right.clone()), (right, left)] {
        cluster.network.partitions.push(Partition { senders, receivers, end });
    }
}
