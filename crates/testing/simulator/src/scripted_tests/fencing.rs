//! Two processes of one node, resumed snapshots and unmounted disks.

use std::cell::RefCell;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::status::{ReplicaRole, ReplicaStatus};
use kenvat_storage::{DiskImage, SimulatedFileSystem};

use super::run_script_with_seed;
use crate::cluster::{Cluster, Partition};
use crate::faults::{isolate_nodes, stop_all_nodes};
use crate::scenario::set_up_workloads;
use crate::simulation::Simulation;
use crate::violation::{Result, ensure};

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

/// Adds node index 3 with `worker_count` workers, and returns as soon as its first process runs.
async fn add_node(simulation: &Simulation, worker_count: u8) {
    {
        let cluster = &mut *simulation.cluster.borrow_mut();
        cluster.add_node();
        let node = &mut cluster.nodes[3];
        (node.descriptor.worker_count, node.was_duplicated) = (worker_count, true);
        node.disks = (0..worker_count.into()).map(SimulatedFileSystem::new).collect();
    }
    simulation.wait_until(|cluster| cluster.nodes[3].is_running()).await;
}

async fn wait_for_replicas_of_added_node(simulation: &Simulation) {
    let has_replicas = |cluster: &Cluster| {
        let mut workers = cluster.iter_workers().filter(|(node, _)| node.id == cluster.nodes[3].id);
        cluster.is_ready() && workers.all(|(_, worker)| !worker.get_status().replicas.is_empty())
    };
    simulation.wait_until(has_replicas).await;
    sleep_seconds(simulation, 3).await;
}

/// Runs the two processes of node index 3 in turn, as they would with one address, until one has exited.
async fn alternate_processes(simulation: &Simulation) {
    while get_count(simulation, SUPERSEDED) == 0 {
        simulation.cluster.borrow_mut().swap_processes(3);
        simulation.sleep(Duration::from_millis(250)).await;
    }
    sleep_seconds(simulation, 3).await;
    assert_eq!(get_count(simulation, SUPERSEDED), 1, "both processes have exited");
}

#[test]
fn one_of_two_clones_with_several_workers_keeps_running() {
    run_script(async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        add_node(simulation, 3).await;
        wait_for_replicas_of_added_node(simulation).await;
        {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.stop_node(3, false);
            let images = Vec::from_iter(cluster.nodes[3].disks.iter().map(SimulatedFileSystem::copy_image));
            cluster.start_duplicate(3, &images);
        }
        alternate_processes(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        workloads[0].run_probe().await
    });
}

#[test]
fn process_that_hangs_before_its_first_rejoin_yields_to_its_replacement() {
    let get_incarnation = |simulation: &Simulation| {
        let cluster = simulation.cluster.borrow();
        let worker = cluster.iter_workers().find(|(node, _)| node.id == cluster.nodes[3].id);
        worker.map(|(_, worker)| worker.get_status().incarnation)
    };
    for (worker_count, is_itself_a_replacement) in [(1, false), (2, false), (1, true)] {
        run_script(async |simulation| {
            let (workloads, images) =
                (set_up_workloads(simulation).await?, vec![DiskImage::new(); worker_count.into()]);
            add_node(simulation, worker_count).await;
            if is_itself_a_replacement {
                wait_for_replicas_of_added_node(simulation).await;
                simulation.cluster.borrow_mut().start_duplicate(3, &images);
                simulation.wait_until(|cluster| cluster.nodes[3].is_running()).await;
            }
            simulation.cluster.borrow_mut().nodes[3].stopped_until = simulation.now() + Duration::from_secs(3);
            simulation.cluster.borrow_mut().start_duplicate(3, &images);
            wait_for_replicas_of_added_node(simulation).await;
            let expected_incarnation = get_incarnation(simulation);
            alternate_processes(simulation).await;
            assert_eq!(get_incarnation(simulation), expected_incarnation, "the replacement has exited");
            workloads[0].run_probe().await
        });
    }
}

/// Node index 1 hangs while it and node index 0 are the only voters, and is replaced. Node index 2 then returns.
/// Finally node index 0 loses its disk and the old process wakes, while node index 2 is paused for `witness_pause`.
fn wake_replaced_voter_beside_an_empty_disk(witness_pause: Duration) {
    run_script(async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        isolate_nodes(&mut simulation.cluster.borrow_mut(), [2].into(), Timestamp::MAX);
        sleep_seconds(simulation, 8).await;
        simulation.cluster.borrow_mut().nodes[1].was_duplicated = true;
        simulation.cluster.borrow_mut().start_duplicate(1, &[DiskImage::new()]);
        // The replacement is empty, so it rejoins only with the report of node index 2.
        sleep_seconds(simulation, 3).await;
        let replicas = list_replicas(&simulation.cluster.borrow(), 1);
        assert!(replicas.iter().all(|replica| replica.role == ReplicaRole::Rejoining), "{replicas:?}");
        simulation.cluster.borrow_mut().network.partitions.clear();
        workloads[0].run_probe().await?;
        sleep_seconds(simulation, 3).await;
        simulation.wait_until(Cluster::is_ready).await;
        {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.stop_node(0, false);
            cluster.nodes[0].disks[0].restore_image(&DiskImage::new());
            cluster.nodes[0].stopped_until = cluster.now + Duration::from_secs(1);
            cluster.nodes[2].paused_until = cluster.nodes[0].stopped_until + witness_pause;
            let end = cluster.nodes[0].stopped_until + witness_pause + Duration::from_secs(3);
            for (sender, receiver) in [(1, 2), (2, 1)] {
                cluster.network.partitions.push(Partition {
                    senders: [sender].into(),
                    receivers: [receiver].into(),
                    end,
                });
            }
        }
        // The old process must not receive the frames that are still in flight to its replacement.
        simulation.sleep(Duration::from_millis(100)).await;
        simulation.cluster.borrow_mut().swap_processes(1);
        simulation.wait_until(|cluster| cluster.nodes[0].is_running()).await;
        simulation.cluster.borrow_mut().nodes[2].paused_until = simulation.now() + witness_pause;
        simulation.sleep(witness_pause).await;
        let replicas = list_replicas(&simulation.cluster.borrow(), 0);
        let is_waiting = replicas.iter().all(|replica| replica.role == ReplicaRole::Rejoining);
        ensure!(is_waiting, Durability, "a replica has rejoined through the superseded process");
        simulation.wait_until(Cluster::is_ready).await;
        workloads[0].run_probe().await?;
        workloads[0].verify_final_state().await
    });
}

#[test]
fn rejoin_of_one_of_two_voters_waits_for_a_reachable_third_replica() {
    wake_replaced_voter_beside_an_empty_disk(Duration::from_millis(180));
}

#[test]
fn empty_disk_does_not_rejoin_through_a_superseded_voter_that_alone_answers() {
    wake_replaced_voter_beside_an_empty_disk(Duration::from_secs(5));
}

/// Takes a snapshot of node index 2, lets it commit with node index 0 alone, and resumes the snapshot `delay_s` later. If
/// `is_witness_cut_off`, node index 0 is then cut off, so that the snapshot meets only the node that missed those commits.
fn resume_snapshot(seed: u64, is_clock_restored: bool, is_witness_cut_off: bool, delay_s: u64) {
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
        sleep_seconds(simulation, delay_s).await;
        {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.network.partitions.clear();
            if is_clock_restored {
                snapshot.start_time = snapshot.start_time + (cluster.now - snapshot_time);
            }
            if is_witness_cut_off {
                isolate_nodes(cluster, [0].into(), cluster.now + Duration::from_secs(6));
            }
            (cluster.nodes[2].dormant, cluster.nodes[2].was_duplicated) = (Some(snapshot), true);
            cluster.restore_dormant_process(2);
        }
        sleep_seconds(simulation, 4).await;
        if is_witness_cut_off {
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
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, false, false, 3));
}

#[test]
fn resumed_snapshot_makes_no_quorum_with_a_peer_that_was_cut_off() {
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, true, true, 3));
}

#[test]
fn snapshot_with_an_advanced_clock_makes_no_quorum_with_a_peer_that_was_cut_off() {
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, false, true, 3));
}

#[test]
#[should_panic(expected = "check: Durability")]
fn known_issue_snapshot_that_is_resumed_at_once_makes_no_quorum_with_a_peer_that_was_cut_off() {
    (0..SEED_COUNT).for_each(|seed| resume_snapshot(seed, false, true, 0));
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

/// The empty processes keep running, and each shares its links with the one that has the data.
#[test]
fn intact_directory_takes_over_from_a_running_replacement_that_waits_for_it() {
    run_script(async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        unmount_two_disks(simulation).await;
        simulation.cluster.borrow_mut().nodes[0].was_duplicated = true;
        simulation.cluster.borrow_mut().swap_processes(0);
        while get_count(simulation, SUPERSEDED) == 0 {
            simulation.sleep(Duration::from_millis(250)).await;
            simulation.cluster.borrow_mut().swap_processes(0);
        }
        let recovery = simulation.run_with_timeout(Duration::from_secs(30), simulation.wait_until(Cluster::is_ready));
        recovery.await.expect("the intact directory is superseded, and the shards wait");
        workloads[0].run_probe().await?;
        workloads[0].verify_final_state().await
    });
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
