//! The outage of a zone, alone and together with a further fault, and its replacement.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join;
use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::status::Metric;
use kenvat_protocol::{Timestamp, WorkerId};
use kenvat_storage::DiskImage;

use super::membership::{destroy_node, is_fully_replicated};
use super::simulate_script_with_options;
use crate::RunOptions;
use crate::cluster::{Cluster, Node, WorkerThread};
use crate::configuration::JOIN_SECRET;
use crate::faults::{ZoneOutage, inject_zone_outage};
use crate::scenario::set_up_workloads;
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::Result;
use crate::workload::Workload;

/// A probe takes several failovers' time, and far less than a demotion or a rebuild.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

fn run_script(node_count: usize, zone_count: usize, seed: u64, script: impl AsyncFnOnce(&Simulation) -> Result) {
    let options = RunOptions { node_count: Some(node_count), zone_count: Some(zone_count), ..RunOptions::default() };
    assert_eq!(simulate_script_with_options(&options, seed, script).violation, None, "seed {seed}");
}

async fn run_probes(simulation: &Simulation, workloads: &[Workload<'_>]) -> Result {
    let probes = run_concurrently(workloads.iter().map(Workload::run_paid_probe));
    let start = simulation.now();
    simulation.run_with_timeout(PROBE_TIMEOUT, probes).await.expect("a shard is unavailable")?;
    println!("{} probes took {:?}", workloads.len(), simulation.now() - start);
    run_concurrently(workloads.iter().map(Workload::run_probe)).await
}

fn list_replicas(simulation: &Simulation) -> Vec<Vec<WorkerId>> {
    let cluster = simulation.cluster.borrow();
    cluster.find_newest_map().expect("nodes run").placements.iter().map(|shard| shard.replicas.clone()).collect()
}

#[test]
fn zone_outage_stops_no_shard_and_moves_no_replica() {
    for (seed, (outage, zone_count)) in (0..).zip(ZoneOutage::ALL.into_iter().zip([3, 4].into_iter().cycle())) {
        run_script(3 * zone_count, zone_count, seed, async |simulation| {
            let workloads = set_up_workloads(simulation).await?;
            simulation.sleep(Duration::from_secs(10)).await;
            let (expected_replicas, end) = (list_replicas(simulation), simulation.now() + Duration::from_secs(60));
            inject_zone_outage(&mut simulation.cluster.borrow_mut(), outage, seed as usize, end);
            run_probes(simulation, &workloads).await?;
            simulation.sleep(end - simulation.now() - 3 * PROBE_TIMEOUT).await;
            let zone = simulation.cluster.borrow().nodes[seed as usize].descriptor.zone.clone();
            let is_ready =
                |(node, worker): (&Node, &WorkerThread)| node.descriptor.zone == zone || worker.can_serve_clients();
            assert!(simulation.cluster.borrow().iter_workers().all(is_ready), "a load balancer would drop a survivor");
            run_probes(simulation, &workloads).await?;
            simulation.wait_until(|cluster| is_fully_replicated(cluster, 6 * zone_count) && cluster.is_ready()).await;
            assert_eq!(list_replicas(simulation), expected_replicas, "{outage:?}");
            Ok(())
        });
    }
}

#[derive(Clone, Copy, Debug)]
enum SecondFault {
    Pause,
    Restart,
    LostDisk,
    RolledBackDisk,
}

/// The workloads and the monitor check that no turn is lost. A zone's voters are demoted after 5 s.
#[test]
fn further_fault_during_a_zone_outage_loses_no_turn() {
    use SecondFault::*;
    let cases = [Pause, Restart, LostDisk, RolledBackDisk].into_iter().flat_map(|fault| [(fault, 1), (fault, 8)]);
    for (seed, (fault, delay_s)) in (0..).zip(cases) {
        run_script(6, 3, seed, async |simulation| {
            let (workloads, open_offer_count) = (set_up_workloads(simulation).await?, Cell::new(0));
            let disk = simulation.cluster.borrow().nodes[1].disks[0].clone();
            let (image, end) = (disk.copy_image(), simulation.now() + Duration::from_secs(40));
            simulation.load_end.set(simulation.now() + simulation.configuration.load_duration);
            inject_zone_outage(&mut simulation.cluster.borrow_mut(), ZoneOutage::PowerLoss, 0, end);
            let inject_second_fault = async {
                simulation.sleep(Duration::from_secs(delay_s)).await;
                let cluster = &mut *simulation.cluster.borrow_mut();
                match fault {
                    Pause => cluster.nodes[1].paused_until = cluster.now + Duration::from_secs(3),
                    Restart | LostDisk | RolledBackDisk => cluster.stop_node(1, true),
                }
                match fault {
                    LostDisk => disk.restore_image(&DiskImage::new()),
                    RolledBackDisk => disk.restore_image(&image),
                    Pause | Restart => {}
                }
                Ok(())
            };
            try_join(workloads[0].run_load(&open_offer_count), inject_second_fault).await?;
            let has_waited = simulation.now() > end;
            assert_eq!(has_waited, delay_s < 5 || matches!(fault, LostDisk), "{fault:?} after {delay_s} s");
            simulation.wait_until(|cluster| is_fully_replicated(cluster, 12)).await;
            workloads[0].verify_final_state().await
        });
    }
}

#[test]
fn destroyed_zone_is_replaced_by_new_nodes() {
    // The second fault makes shards wait for the zone, until it is declared lost.
    for (seed, is_node_restarted) in [(0, false), (1, true), (2, true)] {
        run_script(6, 3, seed, async |simulation| {
            let (workloads, lost_indexes) = (set_up_workloads(simulation).await?, [seed as usize, seed as usize + 3]);
            let (lost_nodes, workers) = {
                let cluster = &mut *simulation.cluster.borrow_mut();
                lost_indexes.into_iter().for_each(|index| destroy_node(cluster, index));
                if is_node_restarted {
                    cluster.stop_node(3, false);
                }
                let nodes = cluster.nodes.iter().filter(|node| !node.is_decommissioned);
                let workers = Vec::from_iter(nodes.flat_map(|node| node.list_workers()));
                for index in 6..8 {
                    cluster.add_node();
                    cluster.nodes[index].descriptor.zone = "new".to_owned();
                }
                (lost_indexes.map(|index| cluster.nodes[index].id.expect("it has joined")), workers)
            };
            simulation.sleep(Duration::from_secs(10)).await;
            for (node, &worker) in lost_nodes.into_iter().flat_map(|node| workers.iter().map(move |id| (node, id))) {
                let request = OperatorRequest::DeclareLost { worker, nodes: vec![node] };
                simulation.send_operator_request(JOIN_SECRET, request).await.expect("the request is valid");
            }
            simulation.wait_until(|cluster| is_fully_replicated(cluster, 12) && cluster.is_ready()).await;
            // The new zone is a full substitute.
            inject_zone_outage(
                &mut simulation.cluster.borrow_mut(),
                ZoneOutage::Crash,
                seed as usize + 1,
                Timestamp::MAX,
            );
            run_probes(simulation, &workloads).await
        });
    }
}

/// Returns the most links that a worker has used since `start`.
fn count_max_links(cluster: &Cluster, start: Timestamp) -> usize {
    cluster
        .iter_workers()
        .map(|(_, worker)| cluster.count_active_links(worker.get_status().worker, start))
        .max()
        .unwrap_or(0)
}

/// A worker whose relays were both down would open direct links.
fn check_grid_in_zone_outage(node_count: usize) {
    run_script(node_count, 3, 0, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        run_probes(simulation, &workloads).await?;
        let (start, expected_replicas) = (simulation.now(), list_replicas(simulation));
        inject_zone_outage(&mut simulation.cluster.borrow_mut(), ZoneOutage::PowerLoss, 0, Timestamp::MAX);
        run_probes(simulation, &workloads).await?;
        simulation.sleep(Duration::from_secs(5)).await;
        run_probes(simulation, &workloads).await?;
        let cluster = simulation.cluster.borrow();
        let led_counts =
            cluster.iter_workers().map(|(_, worker)| worker.get_status().metrics.get_value(Metric::LedShards));
        let (max_led_count, max_link_count) = (led_counts.max(), count_max_links(&cluster, start));
        println!(
            "{node_count} nodes: a worker leads at most {max_led_count:?} shards, and uses {max_link_count} links"
        );
        assert!(
            max_led_count <= Some(3 + u64::from(!node_count.is_multiple_of(3)))
                && max_link_count <= 2 * node_count.isqrt() + 8
        );
        assert_eq!(list_replicas(simulation), expected_replicas);
        Ok(())
    });
}

#[test]
fn zone_outage_breaks_no_route_of_a_grid() {
    check_grid_in_zone_outage(66);
}

#[test]
#[ignore = "large"]
fn zone_outage_breaks_no_route_on_200_nodes() {
    check_grid_in_zone_outage(200);
}

#[test]
#[ignore = "large"]
fn zone_outage_breaks_no_route_on_1000_nodes() {
    check_grid_in_zone_outage(1000);
}
