//! Wall clocks that jump, on one node and on most.

use std::time::Duration;

use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::problem::ProblemKind;

use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::stop_all_nodes;
use crate::scenario::{form_cluster, set_up_workloads};
use crate::simulation::Simulation;

const YEAR_US: i64 = 365 * 86_400_000_000;
/// Longer than a reading of a peer's clock stays valid.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

fn list_alarm_summaries(simulation: &Simulation, kind: ProblemKind) -> Vec<String> {
    let statuses = Vec::from_iter(simulation.cluster.borrow().iter_workers().map(|(_, worker)| worker.get_status()));
    let alarms = statuses
        .iter()
        .flat_map(|status| status.alarms.iter().chain(status.shards.iter().flat_map(|shard| &shard.alarms)));
    alarms.filter(|alarm| alarm.kind == kind).map(|alarm| alarm.summary.clone()).collect()
}

fn assert_true_shard_times(cluster: &Cluster) {
    let shards = Vec::from_iter(cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().shards));
    assert_eq!(shards.len(), 6);
    for shard in shards {
        assert!(shard.time_us.abs_diff(cluster.get_true_time_us()) < 200_000, "shard {}", shard.shard);
    }
}

async fn restart_nodes(simulation: &Simulation) {
    stop_all_nodes(&mut simulation.cluster.borrow_mut(), true);
    simulation.wait_until(Cluster::is_ready).await;
    simulation.sleep(SETTLING_DURATION).await;
}

#[test]
fn one_wrong_clock_is_named_and_moves_no_shard() {
    for offset_us in [YEAR_US, -YEAR_US] {
        run_script_with_seed(3, 0, async |simulation| {
            simulation.cluster.borrow_mut().wrong_clock_index = Some(0);
            let workloads = set_up_workloads(simulation).await?;
            simulation.cluster.borrow_mut().nodes[0].clock_offset_us = offset_us;
            for _ in 0..2 {
                workloads[0].run_probe().await?;
                assert_true_shard_times(&simulation.cluster.borrow());
                assert_eq!(list_alarm_summaries(simulation, ProblemKind::WrongClock), ["Node 1 has a wrong clock"]);
                restart_nodes(simulation).await;
            }

            // With one peer left, the last median breaks the tie.
            let restart_time = simulation.now() + 2 * SETTLING_DURATION;
            simulation.cluster.borrow_mut().nodes[2].stopped_until = restart_time;
            simulation.cluster.borrow_mut().stop_node(2, true);
            simulation.sleep(SETTLING_DURATION).await;
            assert_true_shard_times(&simulation.cluster.borrow());
            assert_eq!(list_alarm_summaries(simulation, ProblemKind::WrongClock), ["Node 1 has a wrong clock"]);
            Ok(())
        });
    }
}

#[test]
fn no_minority_of_wrong_clocks_misleads_a_worker() {
    let minorities = Vec::from_iter((0..1_u32 << 8).filter(|nodes| nodes.count_ones() == 3));
    // A script has a time limit.
    for chunk in minorities.chunks(14) {
        run_script_with_seed(8, 0, async |simulation| {
            form_cluster(simulation).await;
            simulation.wait_until(Cluster::is_ready).await;
            for wrong_nodes in chunk {
                // No more than three clocks are wrong in any worker's readings.
                for offset_us in [YEAR_US, 0] {
                    for (index, node) in simulation.cluster.borrow_mut().nodes.iter_mut().enumerate() {
                        node.clock_offset_us = offset_us * i64::from(wrong_nodes >> index & 1);
                    }
                    simulation.sleep(Duration::from_millis(1500)).await;
                    let cluster = simulation.cluster.borrow();
                    for (_, worker) in cluster.iter_workers() {
                        let error_us = worker.get_status().cluster_time_us.abs_diff(cluster.get_true_time_us());
                        assert!(error_us < 1_000_000, "the wrong clocks {wrong_nodes:08b} mislead a worker");
                    }
                }
            }
            Ok(())
        });
    }
}

#[test]
fn reset_of_shards_that_are_ahead_survives_a_power_loss() {
    run_script_with_seed(3, 0, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        for offset_us in [YEAR_US, 0] {
            simulation.cluster.borrow_mut().nodes.iter_mut().for_each(|node| node.clock_offset_us = offset_us);
            simulation.sleep(SETTLING_DURATION).await;
            workloads[0].run_probe().await?;
        }
        restart_nodes(simulation).await;
        assert_ne!(list_alarm_summaries(simulation, ProblemKind::ShardTimeAhead), [""; 0]);

        let statuses =
            Vec::from_iter(simulation.cluster.borrow().iter_workers().map(|(_, worker)| worker.get_status()));
        for status in statuses {
            for shard in status.shards {
                let request = OperatorRequest::ResetTime { worker: status.worker, shard: shard.shard, generation: 1 };
                while simulation.send_operator_request(ADMIN_TOKEN.secret, request.clone()).await
                    != Ok(Box::new(OperatorResponse::Done))
                {}
            }
        }
        restart_nodes(simulation).await;
        assert_true_shard_times(&simulation.cluster.borrow());
        assert_eq!(list_alarm_summaries(simulation, ProblemKind::ShardTimeAhead), [""; 0]);
        workloads[0].run_probe().await
    });
}

#[test]
fn third_clock_causes_no_step_and_ends_no_offer_early_after_a_start_with_one_slightly_late_clock() {
    run_script_with_seed(3, 0, async |simulation| {
        simulation.cluster.borrow_mut().wrong_clock_index = Some(0);
        let workloads = set_up_workloads(simulation).await?;
        let stop_node = |node_index: usize, duration: Duration| {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.stop_node(node_index, false);
            cluster.nodes[node_index].stopped_until = cluster.now + duration;
        };
        stop_node(2, Duration::from_secs(20));
        simulation.sleep(Duration::from_secs(8)).await;
        simulation.cluster.borrow_mut().nodes[0].clock_offset_us = -450_000;
        (0..2).for_each(|node_index| stop_node(node_index, Duration::from_secs(2)));
        simulation.sleep(Duration::from_secs(8)).await;
        let list_lags_us = || {
            let cluster = simulation.cluster.borrow();
            let statuses = cluster.iter_workers().map(|(_, worker)| worker.get_status());
            Vec::from_iter(statuses.map(|status| cluster.get_true_time_us() as i64 - status.cluster_time_us as i64))
        };
        workloads[0].run_one_sided_swap(Duration::from_secs(10)).await?;
        // A status has the time of the worker's last iteration, which is at most a tick old.
        let lags_us = list_lags_us();
        assert!(lags_us.len() == 3 && lags_us.iter().all(|lag_us| (425_000..560_000).contains(lag_us)), "{lags_us:?}");
        simulation.sleep(Duration::from_secs(60)).await;
        let lags_us = list_lags_us();
        assert!(lags_us.iter().all(|lag_us| (365_000..500_000).contains(lag_us)), "{lags_us:?}");
        workloads[0].verify_final_state().await
    });
}

#[test]
fn two_starting_replicas_whose_clocks_disagree_ask_a_node_outside_their_shards() {
    run_script_with_seed(9, 0, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        simulation.sleep(Duration::from_secs(2)).await;
        let map = simulation.cluster.borrow().find_newest_map().expect("nodes are running").clone();
        let (replicas, find_index) =
            (&map.placements[1].replicas, |worker| simulation.cluster.borrow().find_node_index(worker).unwrap());
        let stop_node = |node_index: usize| {
            simulation.cluster.borrow_mut().nodes[node_index].is_decommissioned = true;
            simulation.cluster.borrow_mut().stop_node(node_index, false);
        };
        stop_node(find_index(replicas[2]));
        simulation.sleep(Duration::from_secs(7)).await;
        let shards = map.placements.iter().filter(|shard| shard.members().any(|id| replicas[..2].contains(&id)));
        let peers = shards.flat_map(|shard| shard.members()).filter(|peer| !replicas.contains(peer));
        peers.map(find_index).for_each(stop_node);
        for (node_index, clock_offset_us) in [(find_index(replicas[0]), 0), (find_index(replicas[1]), 60_000_000)] {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.nodes[node_index].clock_offset_us = clock_offset_us;
            cluster.stop_node(node_index, false);
        }
        // Their first answers are too slow to be used.
        let pause_end = simulation.now() + Duration::from_millis(1500);
        let mut other_nodes = Vec::from_iter(0..9);
        other_nodes.retain(|&node_index| replicas.iter().all(|&replica| find_index(replica) != node_index));
        other_nodes.into_iter().for_each(|index| simulation.cluster.borrow_mut().nodes[index].paused_until = pause_end);
        let is_served = |cluster: &Cluster| {
            let mut shards = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().shards);
            shards.any(|status| status.shard == ShardId(1))
        };
        simulation.wait_until(is_served).await;
        Ok(())
    });
}

/// Restarts two of three nodes while the third stays down. The clock of one is ahead by `clock_offset_us`.
fn restart_two_nodes_without_a_third(clock_offset_us: i64) {
    run_script_with_seed(3, 0, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        simulation.sleep(Duration::from_secs(2)).await;
        simulation.cluster.borrow_mut().nodes[2].is_decommissioned = true;
        simulation.cluster.borrow_mut().stop_node(2, false);
        // The third voter is demoted, so no rejoin waits for it.
        simulation.sleep(Duration::from_secs(8)).await;
        simulation.cluster.borrow_mut().nodes[1].clock_offset_us = clock_offset_us;
        (0..2).for_each(|node_index| simulation.cluster.borrow_mut().stop_node(node_index, false));
        let is_serving =
            |cluster: &Cluster| cluster.iter_workers().any(|(_, worker)| !worker.get_status().shards.is_empty());
        let result = simulation.run_with_timeout(Duration::from_secs(30), simulation.wait_until(is_serving)).await;
        assert!(result.is_some(), "two nodes serve no shard with clock_offset_us {clock_offset_us}");
        Ok(())
    });
}

#[test]
fn two_starting_nodes_whose_clocks_agree_serve_without_a_third() {
    restart_two_nodes_without_a_third(0);
}

#[test]
#[should_panic(expected = "two nodes serve no shard with clock_offset_us 60000000")]
fn known_issue_two_starting_nodes_whose_clocks_disagree_serve_without_a_third() {
    restart_two_nodes_without_a_third(60_000_000);
}
