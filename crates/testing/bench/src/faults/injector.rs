//! Resolves each fault's target when it is due, and applies and undoes it.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_local_cluster::{LocalCluster, PartitionId};
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{Mutex, SetOnce};

use super::quorum::compute_stall_us;
use super::{Action, Fault, FaultPlan, FaultTarget, InjectedFault};
use crate::deployment::poll_until;
use crate::load::{RunClock, SECOND_US};
use crate::measure::observer::{ClusterView, Observer};
use crate::measure::stalls::Stall;
use crate::run::Run;

/// For how long after a fault the shards that the node led still count as affected, since they move back to it.
pub const RECOVERY_PERIOD_US: u64 = 10 * SECOND_US;
const SLOW_SYNC_DELAY: Duration = Duration::from_millis(200);
/// The undisturbed load between a recovery and the next random fault.
const RANDOM_FAULT_GAP: Duration = Duration::from_millis(500);

pub struct FaultInjector {
    run: Arc<Run>,
    plan: FaultPlan,
    random: RefCell<SmallRng>,
    faults: RefCell<Vec<InjectedFault>>,
    /// Is held from the resolution of a target until the fault is in effect, so that faults begin in order.
    start_lock: Mutex<()>,
}

impl FaultInjector {
    pub fn new(run: Arc<Run>, plan: FaultPlan) -> Self {
        let random = RefCell::new(SmallRng::seed_from_u64(run.options.seed));
        Self { run, plan, random, faults: RefCell::default(), start_lock: Mutex::new(()) }
    }

    /// Saves the copies that rollbacks restore, and applies `--sync-delay-ms`. Call it between set-up and load.
    pub async fn prepare_nodes(&self) -> Result<()> {
        let Some(cluster) = self.run.local_cluster.upgrade() else { return Ok(()) };
        let may_roll_back = |&node_index: &usize| match &self.plan {
            FaultPlan::Random { .. } => true,
            FaultPlan::Scheduled(faults) => faults.iter().any(|fault| {
                fault.action == Action::Rollback
                    && !matches!(fault.target, FaultTarget::Node(other) if other != node_index)
            }),
        };
        let copied_nodes = Vec::from_iter((0..cluster.node_count()).filter(may_roll_back));
        let (has_copies, sync_delay) = (!copied_nodes.is_empty(), self.get_base_sync_delay());
        let prepare = move || {
            copied_nodes.into_iter().try_for_each(|node_index| cluster.save_data_copy(node_index))?;
            (0..cluster.node_count()).try_for_each(|node_index| cluster.set_sync_delay(node_index, sync_delay))
        };
        tokio::task::spawn_blocking(prepare).await??;
        if has_copies {
            // Copying pauses a node, which moves leaders for a moment.
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        Ok(())
    }

    /// Returns when every fault has been undone. Random faults stop at `load_end`.
    pub async fn inject_faults(&self, observer: &Observer, clock: RunClock, load_end: &SetOnce<u64>) -> Result<()> {
        match self.plan {
            FaultPlan::Scheduled(ref faults) => {
                try_join_all(faults.iter().map(|fault| self.inject_fault(fault, observer, clock))).await?;
            }
            FaultPlan::Random { max_count } => {
                for _ in 0..max_count {
                    tokio::select! {
                        result = wait_for_recovery(observer) => result?,
                        _ = load_end.wait() => break,
                    }
                    let fault = Fault::draw(&mut *self.random.borrow_mut(), self.run.get_local_cluster()?.node_count());
                    self.inject_fault(&fault, observer, clock).await?;
                }
            }
        }
        Ok(())
    }

    pub fn list_faults(&self) -> Vec<InjectedFault> {
        self.faults.borrow().clone()
    }

    pub fn list_stopped_nodes(&self) -> Vec<NodeId> {
        let (faults, cluster) = (self.faults.borrow(), self.run.local_cluster.upgrade());
        let active_faults = faults.iter().filter(|fault| fault.action.is_stopping() && fault.period_us.end == u64::MAX);
        active_faults.flat_map(|fault| &fault.nodes).filter_map(|&index| cluster.as_ref()?.get_node_id(index)).collect()
    }

    pub fn find_longest_stall(&self, silences: &[(ShardId, Range<u64>)]) -> Option<Stall> {
        let faults = self.faults.borrow();
        let measure_stall = |&(shard, ref silence): &(ShardId, Range<u64>)| Stall {
            duration_us: compute_stall_us(shard, silence, &faults),
            shard,
            silence_start_us: silence.start,
        };
        silences.iter().map(measure_stall).max()
    }

    fn get_base_sync_delay(&self) -> Duration {
        Duration::from_millis(self.run.options.sync_delay_ms.unwrap_or_default().into())
    }

    async fn inject_fault(&self, fault: &Fault, observer: &Observer, clock: RunClock) -> Result<()> {
        let Fault { action, one_way, duration_s, .. } = *fault;
        let start_guard = self.start_lock.lock().await;
        tokio::time::sleep(clock.get_delay(clock.warmup_us + (fault.at_s * 1e6) as u64)).await;
        // The periodic samples cover a worker that is slow to answer this one.
        _ = tokio::time::timeout(Duration::from_millis(200), observer.sample_workers(&self.list_stopped_nodes())).await;
        let injected = self.resolve_fault(fault, &observer.view(), clock)?;
        let (fault_index, nodes, start_us) =
            (self.faults.borrow().len(), injected.nodes.clone(), injected.period_us.start);
        self.faults.borrow_mut().push(injected);
        let description = format!("{} of nodes {nodes:?}", serde_json::to_value(action)?.as_str().unwrap_or_default());
        self.run.progress.print_line(format!("fault begins: {description} for {duration_s} s"));
        let (cluster, faulted_nodes) = (self.run.get_local_cluster()?, nodes.clone());
        let partition =
            tokio::task::spawn_blocking(move || apply_fault(&cluster, action, &faulted_nodes, one_way)).await??;
        drop(start_guard);

        tokio::time::sleep(clock.get_delay(start_us + (duration_s * 1e6) as u64)).await;
        let (cluster, sync_delay) = (self.run.get_local_cluster()?, self.get_base_sync_delay());
        tokio::task::spawn_blocking(move || undo_fault(&cluster, action, &nodes, partition, sync_delay)).await??;
        self.faults.borrow_mut()[fault_index].period_us.end = clock.get_time_us();
        self.run.progress.print_line(format!("fault ends: {description}"));
        Ok(())
    }

    /// Finds the fault's nodes, and marks the shards that they lead as affected.
    fn resolve_fault(&self, fault: &Fault, view: &ClusterView, clock: RunClock) -> Result<InjectedFault> {
        let (cluster, start_us) = (self.run.get_local_cluster()?, clock.get_time_us());
        let nodes = self.resolve_target(fault.target, &cluster, view);
        let nodes = nodes.with_context(|| format!("cannot find the nodes of fault target {:?}", fault.target))?;
        let affected_end_us = start_us + (fault.duration_s * 1e6) as u64 + RECOVERY_PERIOD_US;
        for shard in
            nodes.iter().filter_map(|&index| cluster.get_node_id(index)).flat_map(|node| view.list_led_shards(node))
        {
            self.run.affected_shards.as_ref().inspect(|shards| shards.mark_shard(shard, affected_end_us));
        }
        let list_nodes =
            |workers: &[WorkerId]| workers.iter().filter_map(|worker| cluster.find_node(worker.node())).collect();
        Ok(InjectedFault {
            at_s: start_us.saturating_sub(clock.warmup_us) as f64 / 1e6,
            action: fault.action,
            nodes,
            duration_s: fault.duration_s,
            one_way: fault.one_way,
            period_us: start_us..u64::MAX,
            replica_nodes: view.map.placements.iter().map(|placement| list_nodes(&placement.replicas)).collect(),
        })
    }

    fn resolve_target(&self, target: FaultTarget, cluster: &LocalCluster, view: &ClusterView) -> Option<Vec<usize>> {
        // During an election the preferred leader stands for the leader.
        let find_replica = |shards: &[ShardId], index: u32, is_leader: bool| {
            let shard = *shards.get(index as usize)?;
            let replicas = &view.map.get_placement(shard)?.replicas;
            let leader = view.find_leader(shard).or(replicas.first().copied())?;
            let stopped_nodes = self.list_stopped_nodes();
            let followers = replicas.iter().filter(|&&worker| worker != leader);
            let worker = if is_leader {
                leader
            } else {
                *followers.min_by_key(|worker| stopped_nodes.contains(&worker.node()))?
            };
            Some(vec![cluster.find_node(worker.node())?])
        };
        let layout = self.run.market_layout.get();
        match target {
            FaultTarget::Node(index) => Some(vec![index]),
            FaultTarget::LeaderOfIssuer(index) => find_replica(&layout?.ledger_shards, index, true),
            FaultTarget::FollowerOfIssuer(index) => find_replica(&layout?.ledger_shards, index, false),
            FaultTarget::LeaderOfAgent(index) => find_replica(&layout?.agent_shards, index, true),
            FaultTarget::RandomNodes(count) => {
                Some(rand::seq::index::sample(&mut *self.random.borrow_mut(), cluster.node_count(), count).into_vec())
            }
            FaultTarget::Zone(index) => Some(cluster.list_zone_nodes(index)),
            FaultTarget::Previous => self.faults.borrow().last().map(|fault| fault.nodes.clone()),
            FaultTarget::All => Some((0..cluster.node_count()).collect()),
        }
    }
}

async fn wait_for_recovery(observer: &Observer) -> Result<()> {
    poll_until("the cluster to recover", async || {
        observer.sample_workers(&[]).await;
        Ok(observer.view().is_healthy().then_some(()))
    })
    .await?;
    tokio::time::sleep(RANDOM_FAULT_GAP).await;
    Ok(())
}

fn apply_fault(
    cluster: &LocalCluster,
    action: Action,
    nodes: &[usize],
    is_one_way: bool,
) -> Result<Option<PartitionId>> {
    let apply_to_node = match action {
        Action::Partition => return cluster.partition_nodes(nodes, is_one_way).map(Some),
        Action::Kill => LocalCluster::kill_node,
        Action::Wipe => LocalCluster::wipe_node,
        Action::Rollback => LocalCluster::roll_back_node,
        Action::Pause => LocalCluster::pause_node,
        Action::SlowDisk => |cluster: &LocalCluster, node_index| cluster.set_sync_delay(node_index, SLOW_SYNC_DELAY),
    };
    // Killing a node waits for its exit, and the nodes of one fault must fail together.
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(nodes.iter().map(|&node_index| scope.spawn(move || apply_to_node(cluster, node_index))));
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })?;
    Ok(None)
}

fn undo_fault(
    cluster: &LocalCluster,
    action: Action,
    nodes: &[usize],
    partition: Option<PartitionId>,
    base_sync_delay: Duration,
) -> Result<()> {
    if let Some(partition) = partition {
        return cluster.heal_partition(partition);
    }
    nodes.iter().try_for_each(|&node_index| match action {
        Action::Pause => cluster.resume_node(node_index),
        Action::SlowDisk => cluster.set_sync_delay(node_index, base_sync_delay),
        _ => cluster.restart_node(node_index),
    })
}
