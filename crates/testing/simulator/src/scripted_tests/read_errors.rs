//! Every node fails to read its intact disk.

use std::time::Duration;

use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::faults::{fail_reads, stop_all_nodes};
use crate::scenario::set_up_workloads;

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
