//! Nodes that join, or are lost, at the worst moment.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use kenvat_protocol::cluster::NodeDescriptor;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::status::ReplicaRole;
use kenvat_protocol::{NodeId, ShardId, Status, Timestamp, Token};
use kenvat_storage::DiskImage;

use super::run_script_with_seed;
use crate::cluster::{Cluster, Partition};
use crate::configuration::{ADMIN_TOKEN, JOIN_SECRET};
use crate::scenario::{form_cluster, set_up_workloads};
use crate::simulation::Simulation;
use crate::violation::Result;

const SEED_COUNT: u64 = 5;

fn run_script(node_count: usize, script: impl AsyncFn(&Simulation) -> Result) {
    (0..SEED_COUNT).for_each(|seed| run_script_with_seed(node_count, seed, &script));
}

pub(super) async fn send_control_request(simulation: &Simulation, request: ControlRequest) {
    let secret = if matches!(request, ControlRequest::Join(_)) { JOIN_SECRET } else { ADMIN_TOKEN.secret };
    simulation.send_operator_request(secret, OperatorRequest::Control(request)).await.expect("the request is valid");
}

pub(super) fn destroy_node(cluster: &mut Cluster, node_index: usize) {
    cluster.nodes[node_index].is_decommissioned = true;
    cluster.stop_node(node_index, true);
}

/// Returns whether the control group and `shard_count` shards each have a leader with as many running voters as its placement has replicas.
pub(super) fn is_fully_replicated(cluster: &Cluster, shard_count: usize) -> bool {
    let is_running = |&voter: &_| cluster.find_node_index(voter).is_some_and(|index| cluster.nodes[index].is_running());
    let replicas = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().replicas);
    let leaders = replicas.filter(|replica| replica.role == ReplicaRole::Leader);
    let count_replicas = |shard| Some(cluster.find_newest_map()?.get_placement(shard)?.replicas.len());
    leaders
        .filter(|leader| {
            Some(leader.voters.len()) == count_replicas(leader.shard) && leader.voters.iter().all(is_running)
        })
        .count()
        == 1 + shard_count
}

#[test]
fn nodes_that_join_through_a_pristine_founder_get_their_ids_from_the_real_cluster() {
    run_script(4, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        {
            let cluster = &mut *simulation.cluster.borrow_mut();
            for node_index in 0..4 {
                cluster.stop_node(node_index, false);
            }
            let restart_time = cluster.now + Duration::from_secs(10);
            cluster.nodes[1..].iter_mut().for_each(|node| node.stopped_until = restart_time);
            cluster.nodes[0].disks[0].restore_image(&DiskImage::new());
            cluster.add_node();
            cluster.add_node();
        }
        let has_tentative_ids =
            |cluster: &Cluster| cluster.find_newest_map().is_some_and(|map| !map.is_formed() && map.nodes.len() == 3);
        simulation.wait_until(has_tentative_ids).await;
        simulation.wait_until(Cluster::is_ready).await;
        assert!(simulation.cluster.borrow().nodes[4..].iter().all(|node| node.id > Some(NodeId(4))));
        workloads[0].run_probe().await
    });
}

#[test]
fn new_shards_avoid_a_node_that_joined_and_never_ran() {
    run_script(3, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        let descriptor =
            NodeDescriptor { address: "3".into(), machine: "3".into(), zone: String::new(), worker_count: 1 };
        simulation.cluster.borrow_mut().add_node();
        destroy_node(&mut simulation.cluster.borrow_mut(), 3);
        send_control_request(simulation, ControlRequest::Join(descriptor)).await;
        send_control_request(simulation, ControlRequest::GrowShards { shard_count: 8 }).await;
        let replication = simulation.wait_until(|cluster| is_fully_replicated(cluster, 8));
        simulation.run_with_timeout(Duration::from_secs(5), replication).await.expect("no replica needs replacement");
        workloads[0].run_probe().await
    });
}

#[test]
fn new_shards_start_and_are_repaired_when_a_chosen_node_is_destroyed_at_once() {
    run_script(5, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        simulation.sleep(Duration::from_secs(3)).await;
        destroy_node(&mut simulation.cluster.borrow_mut(), 4);
        send_control_request(simulation, ControlRequest::GrowShards { shard_count: 15 }).await;
        {
            let cluster = simulation.cluster.borrow();
            let new_placements = &cluster.find_newest_map().expect("nodes are running").placements[11..];
            let mut replicas = new_placements.iter().flat_map(|placement| &placement.replicas);
            assert!(replicas.any(|replica| Some(replica.node()) == cluster.nodes[4].id));
        }
        simulation.wait_until(|cluster| is_fully_replicated(cluster, 15)).await;
        workloads[0].run_probe().await
    });
}

#[test]
fn worker_with_an_old_map_refuses_no_token_of_an_added_shard() {
    run_script(4, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        // The last node serves clients, but receives no map.
        let partition = Partition { senders: (0..3).collect(), receivers: [3].into(), end: Timestamp::MAX };
        simulation.cluster.borrow_mut().network.partitions.push(partition);
        simulation.sleep(Duration::from_secs(10)).await;
        send_control_request(simulation, ControlRequest::GrowShards { shard_count: 16 }).await;
        for shard in 9..=17 {
            let result = simulation.open_session(&Token { shard: ShardId(shard), secret: [0; 32] }).await;
            // Only the token's own shard answers `Forbidden`.
            let expected_status = if shard <= 16 { Status::Forbidden } else { Status::InvalidReference };
            assert_eq!(result.err().and_then(|error| error.status()), Some(expected_status), "shard {shard}");
        }
        Ok(())
    });
}

#[test]
fn declaring_a_node_lost_completes_a_formation_during_which_it_was_destroyed() {
    run_script(4, async |simulation| {
        simulation.wait_until(|cluster| cluster.find_newest_map().is_some_and(|map| map.nodes.len() == 4)).await;
        let lost_node = {
            let cluster = &mut *simulation.cluster.borrow_mut();
            // Node 2 is in the control group, which therefore cannot form either.
            let record = cluster.find_newest_map().expect("the founder runs").nodes[1].clone();
            destroy_node(cluster, record.descriptor.address.parse().expect("an address is a node index"));
            record.id
        };
        form_cluster(simulation).await;
        simulation.wait_until(|cluster| cluster.iter_workers().count() == 3).await;
        let workers =
            Vec::from_iter(simulation.cluster.borrow().iter_workers().flat_map(|(node, _)| node.list_workers()));
        for worker in workers {
            let request = OperatorRequest::DeclareLost { worker, nodes: vec![lost_node] };
            simulation.send_operator_request(JOIN_SECRET, request).await.expect("the request is valid");
        }
        simulation.wait_until(|cluster| is_fully_replicated(cluster, 8)).await;
        set_up_workloads(simulation).await?[0].run_probe().await
    });
}

/// The stalled node stays a voter, so each rejoin needs its report.
#[test]
fn node_whose_disk_stays_stalled_keeps_no_other_from_restarting() {
    run_script(3, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        simulation.cluster.borrow_mut().nodes[1].disk_stalled_until = simulation.now() + Duration::from_secs(3600);
        for node_index in [0, 2, 0] {
            workloads[0].run_probe().await?;
            simulation.cluster.borrow_mut().stop_node(node_index, true);
        }
        workloads[0].run_probe().await
    });
}

#[test]
fn node_whose_disk_stays_stalled_raises_an_alarm_and_is_not_ready() {
    run_script(3, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        let stall_end = simulation.now() + Duration::from_secs(30);
        simulation.cluster.borrow_mut().nodes[1].disk_stalled_until = stall_end;
        let list_faulty_nodes = |cluster: &Cluster| {
            let statuses = cluster.iter_workers().map(|(_, worker)| worker.get_status());
            let has_fault = |alarm: &Alarm| alarm.kind == ProblemKind::StorageFault;
            let faulty_statuses = statuses.filter(|status| status.alarms.iter().any(has_fault));
            BTreeSet::from_iter(faulty_statuses.map(|status| status.worker.node()))
        };
        workloads[0].run_probe().await?;
        simulation.sleep(Duration::from_secs(8)).await;
        {
            let cluster = simulation.cluster.borrow();
            assert!(simulation.now() < stall_end);
            assert_eq!(list_faulty_nodes(&cluster), BTreeSet::from_iter(cluster.nodes[1].id));
            assert!(!cluster.is_ready());
        }
        simulation.wait_until(|cluster| cluster.is_ready() && list_faulty_nodes(cluster).is_empty()).await;
        Ok(())
    });
}

#[test]
fn idle_node_whose_disk_hangs_is_not_ready() {
    run_script_with_seed(3, 0, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        // The writes of the formation end.
        simulation.sleep(Duration::from_secs(20)).await;
        simulation.cluster.borrow_mut().nodes[1].disk_stalled_until = simulation.now() + Duration::from_secs(60);
        simulation.sleep(Duration::from_secs(30)).await;
        assert!(!simulation.cluster.borrow().is_ready(), "an idle node is ready although its disk has hung for 30 s");
        Ok(())
    });
}

#[test]
fn replicas_leave_a_node_whose_disk_is_too_full_for_their_snapshots() {
    run_script(4, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        let disks = simulation.cluster.borrow().nodes[3].disks.clone();
        // The logs are truncated, so that an empty replica needs a snapshot.
        simulation.sleep(Duration::from_secs(5)).await;
        simulation.cluster.borrow_mut().stop_node(3, true);
        disks.iter().for_each(|disk| disk.restore_image(&DiskImage::new()));
        disks.iter().for_each(|disk| disk.set_table_files_refused(true));
        simulation.sleep(Duration::from_secs(8)).await;
        assert!(!is_fully_replicated(&simulation.cluster.borrow(), 8));
        let replication = simulation.wait_until(|cluster| is_fully_replicated(cluster, 8));
        simulation.run_with_timeout(Duration::from_secs(60), replication).await.expect("a shard keeps two replicas");
        workloads[0].run_probe().await
    });
}

#[test]
fn rebuild_avoids_a_disk_that_is_too_full_for_the_snapshot() {
    run_script(5, async |simulation| {
        set_up_workloads(simulation).await?;
        simulation.sleep(Duration::from_secs(5)).await;
        destroy_node(&mut simulation.cluster.borrow_mut(), 3);
        simulation.cluster.borrow().nodes[4].disks.iter().for_each(|disk| disk.set_table_files_refused(true));
        let replication = simulation.wait_until(|cluster| is_fully_replicated(cluster, 10));
        simulation.run_with_timeout(Duration::from_secs(100), replication).await.expect("a shard keeps two replicas");
        Ok(())
    });
}

#[test]
fn replicas_leave_a_node_whose_disk_stays_stalled() {
    run_script(4, async |simulation| {
        let workloads = set_up_workloads(simulation).await?;
        let stalled_node = simulation.cluster.borrow().nodes[1].id;
        simulation.cluster.borrow_mut().nodes[1].disk_stalled_until = simulation.now() + Duration::from_secs(3600);
        workloads[0].run_probe().await?;
        let is_evacuated = |cluster: &Cluster| {
            let placements = &cluster.find_newest_map().expect("nodes are running").placements;
            placements.iter().flat_map(|shard| shard.members()).all(|worker| Some(worker.node()) != stalled_node)
        };
        simulation.wait_until(is_evacuated).await;
        simulation.cluster.borrow_mut().nodes[2].is_decommissioned = true;
        simulation.cluster.borrow_mut().stop_node(2, true);
        workloads[0].run_probe().await
    });
}

#[test]
fn node_whose_disk_is_stalled_still_answers_after_a_declaration() {
    run_script(5, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        let (lost_node, workers) = {
            let cluster = &mut *simulation.cluster.borrow_mut();
            destroy_node(cluster, 4);
            cluster.nodes[1].disk_stalled_until = Timestamp::MAX;
            let find_worker = |index: usize| cluster.nodes[index].list_workers().next().expect("it has joined");
            (cluster.nodes[4].id.expect("it has joined"), [0, 1].map(find_worker))
        };
        let declare_lost = |worker| {
            simulation
                .send_operator_request(JOIN_SECRET, OperatorRequest::DeclareLost { worker, nodes: vec![lost_node] })
        };
        let sleep = pin!(simulation.sleep(Duration::from_secs(3)));
        let is_confirmed = matches!(select(pin!(declare_lost(workers[1])), sleep).await, Either::Left((Ok(_), _)));
        assert!(!is_confirmed, "the worker has confirmed a declaration that it has not stored");
        declare_lost(workers[0]).await.expect("the request is valid");
        let request = OperatorRequest::GetWorkerStatus { worker: workers[1] };
        simulation.send_operator_request(JOIN_SECRET, request).await.expect("the worker answers");
        Ok(())
    });
}

#[test]
fn control_leader_in_a_crash_loop_postpones_no_rebuild() {
    run_script_with_seed(6, 0, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        simulation.sleep(Duration::from_secs(10)).await;
        let get_map = || simulation.cluster.borrow().find_newest_map().expect("nodes run").clone();
        let find_node_index = |worker| simulation.cluster.borrow().find_node_index(worker).expect("it has joined");
        let lost_worker = get_map().placements[0].replicas[2];
        let lost_index = find_node_index(lost_worker);
        destroy_node(&mut simulation.cluster.borrow_mut(), lost_index);
        for _ in 0..4 {
            simulation.sleep(Duration::from_secs(20)).await;
            let leader_index = find_node_index(get_map().placements[0].replicas[0]);
            simulation.cluster.borrow_mut().stop_node(leader_index, true);
        }
        assert!(get_map().placements.iter().all(|placement| !placement.replicas.contains(&lost_worker)));
        Ok(())
    });
}
