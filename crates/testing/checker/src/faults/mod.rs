//! Random, overlapping faults on a local cluster, within the limits under which the guarantees hold.

mod damage;
mod join_tokens;
mod procedures;
mod recovery;

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use kenvat_client::Profile;
use kenvat_local_cluster::{LocalCluster, PartitionId};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::join_tokens::JoinTokens;
use self::procedures::Procedure;
use crate::history::Entry;
use crate::operator::{MIN_NODE_COUNT_FOR_DRAIN, RetryingOperator};
use crate::recorder::Recorder;

const MAX_OVERLAPPING_FAULT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    Kill,
    KillAll,
    /// A graceful shutdown.
    Stop,
    Pause,
    Partition,
    OneWayPartition,
    SlowDisk,
    ClockSkew,
    Wipe,
    Rollback,
    FlipBits,
    TruncateFile,
    DeleteFile,
    AddShard,
    /// A drain that is cancelled after a random time.
    Drain,
    /// A node is drained and removed, and joins as a new one.
    ReplaceNode,
    /// A node is wiped and declared lost, and joins as a new one.
    LoseNode,
    /// A node hangs and is replaced, and its first process resumes while another node is paused.
    DuplicateNode,
    /// One of the two rolling restarts that replace the join token.
    JoinToken,
    KillZone,
    PartitionZone,
    /// A node is cordoned for a random time.
    Cordon,
}

impl FaultKind {
    fn is_data_loss(self) -> bool {
        matches!(
            self,
            Self::Wipe
                | Self::Rollback
                | Self::FlipBits
                | Self::TruncateFile
                | Self::DeleteFile
                | Self::LoseNode
                | Self::DuplicateNode
        )
    }

    fn is_procedure(self) -> bool {
        self.needs_spare_node() || matches!(self, Self::AddShard | Self::JoinToken | Self::DuplicateNode | Self::Cordon)
    }

    fn is_zone_outage(self) -> bool {
        matches!(self, Self::KillZone | Self::PartitionZone)
    }

    fn needs_spare_node(self) -> bool {
        matches!(self, Self::Drain | Self::ReplaceNode | Self::LoseNode)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    /// How many faults to inject
    #[arg(long = "faults", default_value_t = 200)]
    pub fault_count: usize,
    /// The kinds of faults, which occur equally often [default: all that the numbers of nodes and zones permit]
    #[arg(long, value_delimiter = ',')]
    pub kinds: Vec<FaultKind>,
    /// Determines the sequence of faults, but not their effect on the processes
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
    /// Archive the cluster, and after the load restore this many random times into new clusters
    #[arg(long = "restores", default_value_t = 0)]
    pub restore_count: usize,
}

#[derive(Debug)]
enum Repair {
    Restart(usize),
    Resume(usize),
    Heal(PartitionId),
    ResetSyncDelay(usize),
    ResetClock(usize),
}

pub(crate) struct FaultPlan {
    /// The last fault comes first.
    schedule: Vec<FaultKind>,
    random: StdRng,
    join_tokens: JoinTokens,
    profile: Profile,
}

impl FaultPlan {
    /// Adds the certificate authorities that the run will use to `profile`.
    pub fn new(cluster: &LocalCluster, options: &FaultOptions, profile: &mut Profile) -> Result<Self> {
        // With three zones, a node's replicas can move only within its own.
        let min_node_count = if cluster.zone_count() == Some(3) { 6 } else { MIN_NODE_COUNT_FOR_DRAIN };
        let is_possible = |kind: &FaultKind| {
            (!kind.needs_spare_node() || cluster.node_count() >= min_node_count)
                && (!kind.is_zone_outage() || cluster.zone_count().is_some())
        };
        let mut kinds = options.kinds.clone();
        if let Some(kind) = kinds.iter().find(|kind| !is_possible(kind)) {
            let requirement =
                if kind.is_zone_outage() { "--zones".to_owned() } else { format!("at least {min_node_count} nodes") };
            bail!("the fault kind {kind:?} needs {requirement}");
        }
        if kinds.is_empty() {
            kinds.extend(FaultKind::value_variants().iter().copied().filter(is_possible));
        }
        let mut random = StdRng::seed_from_u64(options.seed);
        let mut schedule = Vec::from_iter(kinds.into_iter().cycle().take(options.fault_count));
        schedule.shuffle(&mut random);
        let step_count = schedule.iter().filter(|&&kind| kind == FaultKind::JoinToken).count();
        let join_tokens = JoinTokens::generate(cluster, step_count, profile)?;
        Ok(Self { schedule, random, join_tokens, profile: profile.clone() })
    }
}

pub(crate) struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    recorder: &'a Recorder,
    operator: RetryingOperator,
    profile: Profile,
    random: StdRng,
    join_tokens: JoinTokens,
    procedure: Option<Procedure>,
    /// The sum of the skews since the last recovery, because a paused node's clock is reset only when it resumes.
    clock_skew_us: u64,
    /// The only node that may lose data, until the cluster has recovered and the node has no damaged file.
    data_loss_node: Option<usize>,
    /// A node notices damage only when it reads it, so a damaged file counts until its directory is replaced.
    has_damaged_file: bool,
}

impl<'a> FaultInjector<'a> {
    /// Blocks until all faults have ended and the cluster has recovered.
    pub fn inject_faults(
        cluster: &'a LocalCluster,
        recorder: &'a Recorder,
        operator: RetryingOperator,
        plan: FaultPlan,
    ) -> Result<()> {
        let FaultPlan { mut schedule, random, join_tokens, profile } = plan;
        let (procedure, clock_skew_us, data_loss_node, has_damaged_file) = Default::default();
        let mut injector = Self {
            cluster,
            recorder,
            operator,
            profile,
            random,
            join_tokens,
            procedure,
            clock_skew_us,
            data_loss_node,
            has_damaged_file,
        };
        (0..cluster.node_count()).try_for_each(|node_index| cluster.save_data_copy(node_index))?;
        while !schedule.is_empty() {
            let overlapping_count = injector.random.random_range(1..=MAX_OVERLAPPING_FAULT_COUNT);
            injector.run_round(&schedule.split_off(schedule.len().saturating_sub(overlapping_count)))?;
            // Otherwise the next faults hit a cluster that is still recovering, or a procedure in progress.
            let numerator = if injector.procedure.is_some() { 1 } else { 2 };
            if schedule.is_empty() || injector.random.random_ratio(numerator, 3) {
                injector.wait_for_recovery()?;
            }
            injector.sleep_up_to(1000);
        }
        cluster.check_processes()
    }

    fn run_round(&mut self, kinds: &[FaultKind]) -> Result<()> {
        let (procedure_kinds, kinds): (Vec<_>, Vec<_>) = kinds.iter().partition(|kind| kind.is_procedure());
        procedure_kinds.into_iter().try_for_each(|kind| self.start_procedure(kind))?;
        let mut repairs = Vec::new();
        for kind in kinds {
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
                Repair::Restart(node_index) if self.is_node_lost(node_index) => continue,
                Repair::ResetClock(node_index) => self.cluster.set_clock_skew(node_index, 0)?,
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
            FaultKind::Kill | FaultKind::KillAll | FaultKind::KillZone => {
                // No node may outlive another by the time that a kill takes.
                node_indexes.iter().try_for_each(|&index| cluster.pause_node(index))?;
                node_indexes.iter().try_for_each(|&index| cluster.kill_node(index))?;
            }
            FaultKind::Stop => cluster.stop_nodes([node_index])?,
            FaultKind::Pause => {
                cluster.pause_node(node_index)?;
                repairs = vec![Repair::Resume(node_index)];
            }
            FaultKind::Partition | FaultKind::OneWayPartition | FaultKind::PartitionZone => {
                repairs =
                    vec![Repair::Heal(cluster.partition_nodes(&node_indexes, kind == FaultKind::OneWayPartition)?)];
            }
            FaultKind::SlowDisk => {
                let sync_delay = Duration::from_millis(10 << self.random.random_range(0..9));
                cluster.set_sync_delay(node_index, sync_delay)?;
                description += &format!(" by {sync_delay:?}");
                repairs = vec![Repair::ResetSyncDelay(node_index)];
            }
            FaultKind::ClockSkew => {
                description += &format!(" by {} µs", self.skew_clock(node_index)?);
                repairs = vec![Repair::ResetClock(node_index)];
            }
            FaultKind::Wipe => cluster.wipe_node(node_index)?,
            FaultKind::Rollback => cluster.roll_back_node(node_index)?,
            FaultKind::FlipBits | FaultKind::TruncateFile | FaultKind::DeleteFile => {
                cluster.kill_node(node_index)?;
                // The files differ between runs, so they get their own generator.
                let mut random = StdRng::from_rng(&mut self.random);
                description += &damage::damage_files(&cluster.get_data_directory(node_index), kind, &mut random)?;
            }
            _ => unreachable!("{kind:?} is a procedure"),
        }
        if kind.is_data_loss() {
            self.has_damaged_file = !matches!(kind, FaultKind::Wipe | FaultKind::Rollback);
        }
        self.recorder.write_entry(Entry::FaultInjected(description));
        Ok(repairs)
    }

    /// Returns the skew.
    fn skew_clock(&mut self, node_index: usize) -> Result<i64> {
        let skew_us: i64 = (10_000 << self.random.random_range(0..11)) * if self.random.random() { 1 } else { -1 };
        self.clock_skew_us += skew_us.unsigned_abs();
        self.recorder.write_entry(Entry::ClockSkew(self.clock_skew_us));
        self.cluster.set_clock_skew(node_index, skew_us).map(|()| skew_us)
    }

    fn choose_nodes(&mut self, kind: FaultKind) -> Vec<usize> {
        if let Some(zone_count) = self.cluster.zone_count().filter(|_| kind.is_zone_outage()) {
            return self.cluster.list_zone_nodes(self.random.random_range(0..zone_count));
        }
        let node_count = self.cluster.node_count();
        let chosen_count = match kind {
            FaultKind::KillAll => node_count,
            FaultKind::Partition | FaultKind::OneWayPartition | FaultKind::JoinToken => {
                self.random.random_range(1..node_count)
            }
            _ => 1,
        };
        let node_indexes = rand::seq::index::sample(&mut self.random, node_count, chosen_count).into_vec();
        if kind.is_data_loss() { vec![*self.data_loss_node.get_or_insert(node_indexes[0])] } else { node_indexes }
    }

    fn wait_for_recovery(&mut self) -> Result<()> {
        self.complete_procedure()?;
        self.wait_until_replicated()?;
        if std::mem::take(&mut self.clock_skew_us) > 0 {
            self.recorder.write_entry(Entry::ClockSkew(0));
        }
        self.recorder.write_entry(Entry::FaultEnded("every shard has all its voters".to_owned()));
        if !self.has_damaged_file {
            self.data_loss_node = None;
        }
        let node_index = self.random.random_range(0..self.cluster.node_count());
        if self.data_loss_node != Some(node_index) && self.random.random() {
            self.cluster.save_data_copy(node_index)?;
        }
        Ok(())
    }

    fn wait_until_replicated(&self) -> Result<()> {
        recovery::wait_until_replicated(self.cluster, &self.profile, &self.operator)
    }

    fn choose_delay(&mut self, max_delay_ms: u64) -> Duration {
        Duration::from_millis(self.random.random_range(0..=max_delay_ms))
    }

    fn sleep_up_to(&mut self, max_delay_ms: u64) {
        thread::sleep(self.choose_delay(max_delay_ms));
    }
}
