//! Nodes that fail to read their intact disks.

use std::time::Duration;

use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::faults::{fail_reads, isolate_nodes, stop_all_nodes};
use crate::scenario::set_up_workloads;
use crate::simulation::Simulation;

#[test]
fn cluster_whose_logs_are_all_unreadable_waits_and_recovers_at_the_next_start() {
    for seed in 0..5 {
        run_script_with_seed(3, seed, async |simulation| {
            let workloads = set_up_workloads(simulation).await?;
            stop_all_nodes(&mut simulation.cluster.borrow_mut(), false);
            let expect_no_leader = async {
                simulation.sleep(Duration::from_secs(15)).await;
                let cluster = simulation.cluster.borrow();
                let mut replicas = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().replicas);
                assert!(replicas.all(|replica| replica.last_index == 0), "seed {seed}: a group formed again");
            };
            futures::join!(fail_reads(simulation, &[0, 1, 2], u64::MAX, Duration::from_secs(20)), expect_no_leader);
            simulation.wait_until(Cluster::is_ready).await;
            workloads[0].run_probe().await?;
            workloads[0].verify_final_state().await
        });
    }
}

/// Restarts node index 2 with an unreadable log, on a disk that is then full. Returns the names of the kept files.
async fn discard_log_on_full_disk(simulation: &Simulation) -> Vec<String> {
    let disk = simulation.cluster.borrow().nodes[2].disks[0].clone();
    simulation.cluster.borrow_mut().nodes[2].has_faulty_disk = true;
    simulation.cluster.borrow_mut().stop_node(2, false);
    let kept_names = disk.copy_image().into_keys().filter(|name| name.ends_with(".table")).collect();
    disk.fail_next_reads(u64::MAX);
    simulation.wait_until(|cluster| cluster.nodes[2].is_running()).await;
    disk.fail_next_reads(0);
    disk.set_full(true);
    kept_names
}

#[test]
fn full_disk_gives_up_damaged_files_only_while_two_other_replicas_are_intact() {
    for seed in 0..3 {
        run_script_with_seed(3, seed, async |simulation| {
            let workloads = set_up_workloads(simulation).await?;
            let disk = simulation.cluster.borrow().nodes[2].disks[0].clone();
            let partition_end = simulation.now() + Duration::from_secs(20);
            isolate_nodes(&mut simulation.cluster.borrow_mut(), [1].into(), partition_end);
            let kept_names = discard_log_on_full_disk(simulation).await;
            let count_kept_files = || disk.copy_image().keys().filter(|name| kept_names.contains(name)).count();
            simulation.sleep(Duration::from_secs(19)).await;
            assert!(!kept_names.is_empty() && count_kept_files() == kept_names.len());
            simulation.sleep(Duration::from_secs(15)).await;
            assert_eq!(count_kept_files(), 0, "the kept files still fill the disk");

            disk.set_full(false);
            simulation.wait_until(Cluster::is_ready).await;
            workloads[0].run_probe().await?;
            workloads[0].verify_final_state().await
        });
    }
}
