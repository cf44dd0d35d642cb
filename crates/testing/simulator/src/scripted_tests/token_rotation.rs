//! A replaced administrator token, presented to a worker that has not heard of the rotation.

use std::time::Duration;

use kenvat_protocol::cluster::{AdminToken, NodeState};
use kenvat_protocol::operator::{ADMIN_TOKEN_LEASE, ControlRequest, OperatorError, OperatorRequest, OperatorResponse};
use kenvat_protocol::{NodeId, ShardId, Timestamp, TokenHash};

use super::run_script_with_seed;
use crate::cluster::{Cluster, Partition};
use crate::configuration::ADMIN_TOKEN;
use crate::faults::isolate_nodes;
use crate::scenario::form_cluster;

#[test]
fn worker_with_an_old_map_lends_no_authority_to_a_replaced_token() {
    run_script_with_seed(4, 0, async |simulation| {
        let send_with_old_token =
            |request| simulation.send_operator_request(ADMIN_TOKEN.secret, OperatorRequest::Control(request));
        let count_updated_workers = |cluster: &Cluster| {
            cluster.iter_workers().filter(|(_, worker)| worker.cluster_map().admin_token.generation == 1).count()
        };
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        // The last node can still forward requests, but receives no map.
        let partition = Partition { senders: (0..3).collect(), receivers: [3].into(), end: Timestamp::MAX };
        simulation.cluster.borrow_mut().network.partitions.push(partition);
        let token = AdminToken { generation: 1, hash: TokenHash::from_secret(b"new") };
        _ = send_with_old_token(ControlRequest::RotateAdminToken(token)).await;
        simulation.wait_until(|cluster| count_updated_workers(cluster) == 3).await;

        // Consecutive requests start at different workers.
        for _ in 0..8 {
            let drain = ControlRequest::SetDraining { node: NodeId(2), is_draining: true, map_version: u64::MAX };
            assert_eq!(send_with_old_token(drain).await, Err(OperatorError::Unauthorized));
        }
        assert_eq!(count_updated_workers(&simulation.cluster.borrow()), 3);

        let worker = simulation.cluster.borrow().nodes[3].list_workers().next().expect("the node has joined");
        let node = simulation.cluster.borrow().nodes[2].id.expect("the node has joined");
        let request = OperatorRequest::DeclareLost { worker, nodes: vec![node] };
        for _ in 0..8 {
            let result = simulation.send_operator_request(ADMIN_TOKEN.secret, request.clone()).await;
            assert_eq!(result, Err(OperatorError::Unauthorized));
        }
        simulation.cluster.borrow_mut().network.partitions.clear();
        simulation.sleep(Duration::from_secs(10)).await;
        let cluster = simulation.cluster.borrow();
        let nodes = &cluster.find_newest_map().expect("nodes are running").nodes;
        assert!(nodes.iter().all(|node| node.state == NodeState::Active), "{nodes:?}");
        let alarms = Vec::from_iter(cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().alarms));
        assert!(alarms.is_empty(), "{alarms:?}");
        let replicas = Vec::from_iter(cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().replicas));
        assert!(replicas.iter().all(|replica| !replica.is_behind && replica.voters.len() == 3), "{replicas:?}");
        Ok(())
    });
}

#[test]
fn worker_that_is_cut_off_obeys_the_administrator_token_only_until_its_lease_ends() {
    run_script_with_seed(4, 0, async |simulation| {
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        let worker = simulation.cluster.borrow().nodes[3].list_workers().next().expect("the node has joined");
        // The client sends such requests directly to `worker`.
        let is_redacted = async || {
            let request = OperatorRequest::GetWorkerStatus { worker };
            let result = simulation.send_operator_request(ADMIN_TOKEN.secret, request).await;
            let Ok(OperatorResponse::WorkerStatus(status)) = result.as_deref() else { panic!("{result:?}") };
            status.is_redacted
        };
        let get_refusal = async || {
            let request = OperatorRequest::ResetTime { worker, shard: ShardId::ROOT, generation: 1 };
            simulation.send_operator_request(ADMIN_TOKEN.secret, request).await.unwrap_err().to_string()
        };
        // The first request makes the client connect to `worker`.
        for _ in 0..2 {
            assert!(!is_redacted().await);
            simulation.sleep(Duration::from_secs(1)).await;
        }

        isolate_nodes(&mut simulation.cluster.borrow_mut(), [3].into(), Timestamp::MAX);
        let lease_end = simulation.now() + ADMIN_TOKEN_LEASE;
        simulation.sleep(Duration::from_secs(2)).await;
        assert_eq!(get_refusal().await, format!("worker {worker} does not lead shard 1"));
        simulation.sleep(lease_end - simulation.now()).await;
        assert!(get_refusal().await.contains("has not confirmed the administrator token"));
        assert!(is_redacted().await);

        simulation.cluster.borrow_mut().network.partitions.clear();
        simulation.wait_until(Cluster::is_ready).await;
        simulation.sleep(Duration::from_secs(1)).await;
        assert!(!is_redacted().await);
        Ok(())
    });
}
