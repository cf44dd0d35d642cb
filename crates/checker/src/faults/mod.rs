//! Random, overlapping faults on a local cluster, within the limits under which the guarantees hold.

mod damage;
mod recovery;

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_local_cluster::{LocalCluster, PartitionId};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::history::Entry;
use crate::recorder::Recorder;

const MAX_OVERLAPPING_FAULT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    Kill,
    KillAll,
    /// A graceful shutdown.
    Stop,
    Pause,
    Partition,
    OneWayPartition,
    SlowDisk,
    Wipe,
    Rollback,
    FlipBits,
    TruncateFile,
    DeleteFile,
}

impl FaultKind {
    fn is_data_loss(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::FlipBits | Self::TruncateFile | Self::DeleteFile)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    /// How many faults to inject
    #[arg(long = "faults", default_value_t = 200)]
    pub fault_count: usize,
    /// The kinds of faults, which occur equally often [default: all]
    #[arg(long, value_delimiter = ',')]
    pub kinds: Vec<FaultKind>,
    /// Determines the sequence of faults, but not their effect on the processes
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
}

#[derive(Debug)]
enum Repair {
    Restart(usize),
    Resume(usize),
    Heal(PartitionId),
    ResetSyncDelay(usize),
}

pub(crate) struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    recorder: &'a Recorder,
    random: StdRng,
    /// The only node that may lose data, until the cluster has recovered and the node has no damaged file.
    data_loss_node: Option<usize>,
    /// A node notices damage only when it reads it, so a damaged file counts until its directory is replaced.
    has_damaged_file: bool,
}

impl<'a> FaultInjector<'a> {
    /// Blocks until all faults have ended and the cluster has recovered.
    pub fn inject_faults(cluster: &'a LocalCluster, recorder: &'a Recorder, options: &FaultOptions) -> Result<()> {
        let random = StdRng::seed_from_u64(options.seed);
        let mut injector = Self { cluster, recorder, random, data_loss_node: None, has_damaged_file: false };
        let kinds = if options.kinds.is_empty() { clap::ValueEnum::value_variants() } else { &options.kinds[..] };
        let mut schedule: Vec<FaultKind> = kinds.iter().copied().cycle().take(options.fault_count).collect();
        schedule.shuffle(&mut injector.random);
        (0..cluster.node_count()).try_for_each(|node_index| cluster.save_data_copy(node_index))?;
        while !schedule.is_empty() {
            let overlapping_count = injector.random.random_range(1..=MAX_OVERLAPPING_FAULT_COUNT);
            injector.run_round(&schedule.split_off(schedule.len().saturating_sub(overlapping_count)))?;
            // Otherwise the next faults hit a cluster that is still recovering.
            if schedule.is_empty() || injector.random.random_ratio(2, 3) {
                injector.wait_for_recovery()?;
            }
            injector.sleep_up_to(1000);
        }
        cluster.check_processes()
    }

    fn run_round(&mut self, kinds: &[FaultKind]) -> Result<()> {
        let mut repairs = Vec::new();
        for &kind in kinds {
            // A kill would hide that the process had crashed.
            self.cluster.check_processes()?;
            repairs.extend(self.inject_fault(kind).with_context(|| format!("cannot inject {kind:?}"))?);
            self.sleep_up_to(1000);
        }
        if self.random.random_ratio(1, 6) {
            // Around the time after which a silent voter is demoted.
            thread::sleep(Duration::from_secs(4));
            self.sleep_up_to(3000);
        }
        repairs.shuffle(&mut self.random);
        for repair in repairs {
            self.sleep_up_to(400);
            self.cluster.check_processes()?;
            match repair {
                Repair::Restart(node_index) => self.cluster.restart_node(node_index)?,
                Repair::Resume(node_index) => self.cluster.resume_node(node_index)?,
                Repair::Heal(partition_id) => self.cluster.heal_partition(partition_id)?,
                Repair::ResetSyncDelay(node_index) => self.cluster.set_sync_delay(node_index, Duration::ZERO)?,
            }
            self.recorder.write_entry(Entry::FaultEnded(format!("{repair:?}")));
        }
        Ok(())
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<Vec<Repair>> {
        let (cluster, node_indexes) = (self.cluster, self.choose_nodes(kind));
        let node_index = node_indexes[0];
        let mut description = format!("{kind:?} {node_indexes:?}");
        let mut repairs = node_indexes.iter().copied().map(Repair::Restart).collect();
        match kind {
            FaultKind::Kill | FaultKind::KillAll => {
                // No node may outlive another by the time that a kill takes.
                node_indexes.iter().try_for_each(|&index| cluster.pause_node(index))?;
                node_indexes.iter().try_for_each(|&index| cluster.kill_node(index))?;
            }
            FaultKind::Stop => cluster.stop_nodes([node_index])?,
            FaultKind::Pause => {
                cluster.pause_node(node_index)?;
                repairs = vec![Repair::Resume(node_index)];
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                repairs = vec![Repair::Heal(cluster.partition_nodes(&node_indexes, kind != FaultKind::Partition)?)];
            }
            FaultKind::SlowDisk => {
                let sync_delay = Duration::from_millis(10 << self.random.random_range(0..9));
                cluster.set_sync_delay(node_index, sync_delay)?;
                description += &format!(" by {sync_delay:?}");
                repairs = vec![Repair::ResetSyncDelay(node_index)];
            }
            FaultKind::Wipe => cluster.wipe_node(node_index)?,
            FaultKind::Rollback => cluster.roll_back_node(node_index)?,
            FaultKind::FlipBits | FaultKind::TruncateFile | FaultKind::DeleteFile => {
                cluster.kill_node(node_index)?;
                // The files differ between runs, so they get their own generator.
                let mut random = StdRng::from_rng(&mut self.random);
                description += &damage::damage_files(&cluster.get_data_directory(node_index), kind, &mut random)?;
            }
        }
        if kind.is_data_loss() {
            self.has_damaged_file = !matches!(kind, FaultKind::Wipe | FaultKind::Rollback);
        }
        self.recorder.write_entry(Entry::FaultInjected(description));
        Ok(repairs)
    }

    fn choose_nodes(&mut self, kind: FaultKind) -> Vec<usize> {
        let node_count = self.cluster.node_count();
        let chosen_count = match kind {
            FaultKind::KillAll => node_count,
            FaultKind::Partition | FaultKind::OneWayPartition => self.random.random_range(1..node_count),
            _ => 1,
        };
        let node_indexes = rand::seq::index::sample(&mut self.random, node_count, chosen_count).into_vec();
        if kind.is_data_loss() { vec![*self.data_loss_node.get_or_insert(node_indexes[0])] } else { node_indexes }
    }

    fn wait_for_recovery(&mut self) -> Result<()> {
        recovery::wait_until_replicated(self.cluster)?;
        self.recorder.write_entry(Entry::FaultEnded("every shard has three voters".to_owned()));
        if !self.has_damaged_file {
            self.data_loss_node = None;
        }
        let node_index = self.random.random_range(0..self.cluster.node_count());
        if self.data_loss_node != Some(node_index) && self.random.random() {
            self.cluster.save_data_copy(node_index)?;
        }
        Ok(())
    }

    fn sleep_up_to(&mut self, max_delay_ms: u64) {
        thread::sleep(Duration::from_millis(self.random.random_range(0..=max_delay_ms)));
    }
}
