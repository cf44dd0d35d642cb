//! A replaced administrator token, presented to a worker that has not heard of the rotation.

use std::time::Duration;

use kenvat_protocol::cluster::{AdminToken, NodeState};
use kenvat_protocol::operator::{ControlRequest, OperatorError, OperatorRequest};
use kenvat_protocol::{NodeId, Timestamp, TokenHash};

use super::run_script_with_seed;
use crate::cluster::{Cluster, Partition};
use crate::configuration::ADMIN_TOKEN;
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
        let request = OperatorRequest::DeclareLost { worker, node };
        while simulation.send_operator_request(ADMIN_TOKEN.secret, request.clone()).await.is_err() {}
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
