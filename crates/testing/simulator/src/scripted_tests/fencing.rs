//! Two processes of one node, resumed snapshots and unmounted disks.

use std::cell::RefCell;
use std::time::Duration;

use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::status::{ReplicaRole, ReplicaStatus};
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_storage::{DiskImage, SimulatedFileSystem};

use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::{isolate_nodes, stop_all_nodes};
use crate::scenario::set_up_workloads;
use crate::simulation::Simulation;
use crate::violation::Result;

const SEED_COUNT: u64 = 3;
const SUPERSEDED: &str = "superseded processes";
const RESUMED: &str = "exits of resumed snapshots";

fn run_script(script: impl AsyncFn(&Simulation) -> Result) {
    (0..SEED_COUNT).for_each(|seed| run_script_with_seed(3, seed, &script));
}

fn list_replicas(cluster: &Cluster, node_index: usize) -> Vec<ReplicaStatus> {
    let workers = cluster.iter_workers().filter(|(node, _)| node.id == cluster.nodes[node_index].id);
    workers.flat_map(|(_, worker)| worker.get_status().replicas).collect()
}

fn get_count(simulation: &Simulation, name: &str) -> u64 {
    simulation.cluster.borrow().coverage.get(name).copied().unwrap_or(0)
}

async fn sleep_seconds(simulation: &Simulation, count: u64) {
    simulation.sleep(Duration::from_secs(count)).await;
}

/// Node index 2 hangs, and is replaced from an empty or a copied directory.
async fn replace_node(simulation: &Simulation, is_copy: bool) {
    {
        let cluster = &mut *simulation.cluster.borrow_mut();
        let image = is_copy.then(|| SimulatedFileSystem::copy_image(&cluster.nodes[2].disks[0]));
        cluster.nodes[2].was_duplicated = true;
        cluster.start_duplicate(2, &[image.unwrap_or_default()]);
    }
    simulation.wait_until(Cluster::is_ready).await;
}

#[test]
fn replaced_process_exits_at_its_first_contact_although_its_peers_have_restarted() {
    for is_copy in [false, true] {
        run_script(async |simulation| {
            let workloads = set_up_workloads(simulation).await?;
            replace_node(simulation, is_copy).await;
            workloads[0].run_probe().await?;
            {
                // Without the replacement and node index 1, no group can finish its rejoin.
                let cluster = &mut *simulation.cluster.borrow_mut();
                cluster.swap_processes(2);
                (0..2).for_each(|node_index| cluster.stop_node(node_index, true));
                cluster.nodes[1].stopped_until = cluster.now + Duration::from_secs(3);
            }
            sleep_seconds(simulation, 2).await;
            assert_eq!(get_count(simulation, SUPERSEDED), 1);
            simulation.wait_until(Cluster::is_ready).await;
            workloads[0].run_probe().await?;
            workloads[0].verify_final_state().await
        });
    }
}

#[test]
fn replaced_directory_takes_over_only_if_its_replacement_is_silent() {
    for is_replacement_running in [false, true] {
        run_script(async |simulation| {
            let workloads = set_up_workloads(simulation).await?;
            simulation.cluster.borrow_mut().stop_node(2, true);
            replace_node(simulation, false).await;
            workloads[0].run_probe().await?;
            simulation.cluster.borrow_mut().swap_processes(2);
            // The two share their links, as they would with one address.
            for _ in 0..if is_replacement_running { 6 } else { 0 } {
                simulation.sleep(Duration::from_millis(250)).await;
                let cluster = &mut *simulation.cluster.borrow_mut();
                cluster.swap_processes(2);
            }
            sleep_seconds(simulation, 3).await;
            simulation.wait_until(Cluster::is_ready).await;
            assert_eq!(get_count(simulation, SUPERSEDED), u64::from(is_replacement_running));
            workloads[0].run_probe().await?;
            workloads[0].verify_final_state().await
        });
    }
}

/// Takes a snapshot of node index 2, lets it commit with node index 0 alone, and resumes the snapshot. If
/// `is_clock_restored`, node index 0 is then cut off, so that the snapshot meets only the node that missed those commits.
fn resume_snapshot(seed: u64, is_clock_restored: bool) {
    // A worker cannot be cloned, but a run with the same seed reaches the same state.
    let snapshot = RefCell::new(None);
    run_script_with_seed(3, seed, async |simulation| {
        set_up_workloads(simulation).await?;
        sleep_seconds(simulation, 1).await;
        let cluster = &mut *simulation.cluster.borrow_mut();
        cluster.start_duplicate(2, &[DiskImage::new()]);
        snapshot.replace(cluster.nodes[2].dormant.take());
        Ok(())
    });
    run_script_with_seed(3, seed, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        sleep_seconds(simulation, 1).await;
        let (snapshot_time, mut snapshot) = (simulation.now(), snapshot.take().expect("the first run took it"));
        isolate_nodes(&mut simulation.cluster.borrow_mut(), [1].into(), Timestamp::MAX);
        workloads[0].run_probe().await?;
        sleep_seconds(simulation, 3).await;
        {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.network.partitions.clear();
            if is_clock_restored {
                snapshot.start_time = snapshot.start_time + (cluster.now - snapshot_time);
                isolate_nodes(cluster, [0].into(), cluster.now + Duration::from_secs(6));
            }
            (cluster.nodes[2].dormant, cluster.nodes[2].was_duplicated) = (Some(snapshot), true);
            cluster.restore_dormant_process(2);
        }
        sleep_seconds(simulation, 4).await;
        if is_clock_restored {
            let replicas = list_replicas(&simulation.cluster.borrow(), 2);
            assert!(replicas.iter().all(|replica| replica.role == ReplicaRole::Rejoining), "{replicas:?}");
        }
        simulation.wait_until(Cluster::is_ready).await;
        assert_eq!(get_count(simulation, RESUMED), 1);
        workloads[0].run_probe().await?;
        workloads[0].verify_final_state().await
    });
}

#[test]
fn resumed_snapshot_exits_when_it_meets_a_peer_that_saw_its_future() {
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, false));
}

#[test]
fn resumed_snapshot_makes_no_quorum_with_a_peer_that_was_cut_off() {
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, true));
}

/// Runs node indexes 0 and 1 on empty directories, and requires every replica to wait and to name them.
async fn unmount_two_disks(simulation: &Simulation) {
    for node_index in 0..2 {
        let cluster = &mut *simulation.cluster.borrow_mut();
        cluster.stop_node(node_index, false);
        cluster.start_duplicate(node_index, &[DiskImage::new()]);
    }
    // A restart must not make a replica that waits look intact.
    for _ in 0..2 {
        stop_all_nodes(&mut simulation.cluster.borrow_mut(), true);
        sleep_seconds(simulation, 5).await;
        let cluster = simulation.cluster.borrow();
        let expected_nodes = Vec::from_iter(cluster.nodes[..2].iter().filter_map(|node| node.id));
        for replica in (0..3).flat_map(|node_index| list_replicas(&cluster, node_index)) {
            assert_eq!((replica.role, replica.empty_replicas.len()), (ReplicaRole::Rejoining, 2), "{replica:?}");
            assert!(replica.empty_replicas.iter().all(|worker| expected_nodes.contains(&worker.node())));
        }
    }
}

#[test]
fn shards_wait_for_two_unmounted_disks_and_recover_with_them() {
    run_script(async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        isolate_nodes(&mut simulation.cluster.borrow_mut(), [2].into(), Timestamp::MAX);
        workloads[0].run_probe().await?;
        simulation.cluster.borrow_mut().network.partitions.clear();
        unmount_two_disks(simulation).await;
        (0..2).for_each(|node_index| simulation.cluster.borrow_mut().restore_dormant_process(node_index));
        workloads[0].run_probe().await?;
        workloads[0].verify_final_state().await
    });
}

#[test]
fn accepting_the_loss_of_two_disks_continues_from_the_third() {
    run_script(async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        workloads[0].run_probe().await?;
        sleep_seconds(simulation, 2).await;
        unmount_two_disks(simulation).await;
        let worker = simulation.cluster.borrow().nodes[0].list_workers().next().expect("the node has joined");
        for shard in (0..=6).map(ShardId) {
            let request = OperatorRequest::AcceptDataLoss { worker, shard };
            simulation.send_operator_request(ADMIN_TOKEN.secret, request).await.expect("the request is valid");
        }
        simulation.wait_until(Cluster::is_ready).await;
        workloads[0].verify_final_state().await
    });
}
