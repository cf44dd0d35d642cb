use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeDescriptor, NodeRecord, NodeState, Placement};
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::status::{ReplicaRole, ReplicaStatus, WorkerStatus};
use kenvat_protocol::{NodeId, ShardId, WorkerId};

use crate::health::{ClusterHealth, Condition, Problem};

/// Returns the map of a control group on at least three nodes, and statuses with `roles` for the first nodes.
fn create_cluster(roles: &[ReplicaRole]) -> (ClusterMap, Vec<WorkerStatus>) {
    let nodes = Vec::from_iter((1..=roles.len().max(3) as u32).map(|id| {
        NodeRecord::new(
            NodeId(id),
            NodeDescriptor {
                address: format!("10.0.0.{id}:1"),
                machine: String::new(),
                zone: String::new(),
                worker_count: 1,
            },
        )
    }));
    let replicas = Vec::from_iter(nodes.iter().map(|node| WorkerId::new(node.id, 0)));
    let statuses = Vec::from_iter(replicas.iter().zip(roles).map(|(&worker, &role)| {
        let replica = ReplicaStatus {
            shard: ShardId::CONTROL,
            role,
            term: 1,
            leader: (roles[0] == ReplicaRole::Leader).then_some(replicas[0]),
            last_index: 9,
            applied_index: 9,
            voters: replicas.clone(),
            learners: Vec::new(),
            lagging_followers: Vec::new(),
            awaited_peers: Vec::new(),
            empty_replicas: Vec::new(),
            forked_peers: Vec::new(),
            is_behind: false,
        };
        WorkerStatus { worker, replicas: vec![replica], ..WorkerStatus::default() }
    }));
    let placements = vec![Placement { replicas, is_initialized: true, ..Placement::default() }];
    (ClusterMap { nodes, placements, ..ClusterMap::default() }, statuses)
}

fn diagnose_cluster(map: &ClusterMap, statuses: &[WorkerStatus]) -> ClusterHealth {
    ClusterHealth::diagnose(&ClusterSettings::default(), map, statuses)
}

#[test]
fn reports_replicas_on_the_host_to_which_a_node_has_moved() {
    let (mut map, statuses) = create_cluster(&[ReplicaRole::Leader, ReplicaRole::Follower, ReplicaRole::Follower]);
    assert_eq!(diagnose_cluster(&map, &statuses).condition, Condition::Healthy);
    map.nodes[1].descriptor.address = "10.0.0.1:2".to_owned();
    let health = diagnose_cluster(&map, &statuses);
    assert_eq!(health.condition, Condition::Degraded);
    assert!(health.problems[0].cause.contains("nodes 1, 2 share a machine"), "{health:?}");
}

#[test]
fn suggests_a_rollback_only_if_no_rejoining_replica_awaits_a_peer() {
    for (third_state, status_count) in [(NodeState::Active, 3), (NodeState::Active, 2), (NodeState::Removed, 2)] {
        let (mut map, mut statuses) = create_cluster(&[ReplicaRole::Rejoining; 3][..status_count]);
        map.nodes[2].state = third_state;
        let get_remedy = |statuses: &[WorkerStatus]| diagnose_cluster(&map, statuses).problems.remove(0).remedy;
        assert!(get_remedy(&statuses).contains("rolled back"), "{}", get_remedy(&statuses));
        statuses[0].replicas[0].awaited_peers.push(WorkerId::new(NodeId(2), 0));
        assert!(!get_remedy(&statuses).contains("rolled back"), "{}", get_remedy(&statuses));
    }
}

#[test]
fn names_the_unreachable_one_of_two_voters() {
    let (map, mut statuses) = create_cluster(&[ReplicaRole::Candidate; 2]);
    let get_problem = |statuses: &[WorkerStatus]| diagnose_cluster(&map, statuses).problems.remove(0);
    assert!(!get_problem(&statuses).remedy.contains("declare-lost"));

    // Node 2 has been demoted, and its own log ends before that entry.
    statuses[0].replicas[0].voters.remove(1);
    statuses[1].replicas[0].last_index -= 1;
    let problem = get_problem(&statuses);
    assert!(problem.cause.contains("node 3 is one of only two voters"), "{problem:?}");
    assert!(problem.remedy.contains("`kenvat cluster declare-lost 3 --yes --join-token-file FILE`"), "{problem:?}");

    // Node 2 has been promoted again, and the log of node 1 ends before that entry.
    statuses[1].replicas[0].last_index += 2;
    assert!(!get_problem(&statuses).remedy.contains("declare-lost"));
}

#[test]
fn suggests_a_rollback_if_the_replicas_await_only_a_reachable_former_replica() {
    let (map, mut statuses) = create_cluster(&[ReplicaRole::Rejoining; 3]);
    let former_replica = WorkerId::new(NodeId(4), 0);
    statuses.iter_mut().for_each(|status| status.replicas[0].awaited_peers.push(former_replica));
    statuses.push(WorkerStatus { worker: former_replica, ..WorkerStatus::default() });
    let problem = diagnose_cluster(&map, &statuses).problems.remove(0);
    assert!(problem.remedy.contains("rolled back"), "{problem:?}");
}

#[test]
fn suggests_a_salvage_for_two_empty_disks_only_if_the_other_voters_are_no_quorum() {
    for voter_count in [3, 5] {
        let (map, mut statuses) = create_cluster(&vec![ReplicaRole::Rejoining; voter_count]);
        statuses[0].replicas[0].empty_replicas = map.placements[0].replicas[1..3].to_vec();
        let remedy = diagnose_cluster(&map, &statuses).problems.remove(0).remedy;
        assert_eq!(remedy.contains("salvage"), voter_count == 3, "{remedy}");
        assert_eq!(remedy.contains("declare-lost 2,3 --yes"), voter_count == 5, "{remedy}");
    }
}

#[test]
fn suggests_no_resumption_for_an_empty_disk() {
    for last_index in [9, 0] {
        let (map, mut statuses) = create_cluster(&[ReplicaRole::Rejoining; 2]);
        statuses.iter_mut().for_each(|status| status.replicas[0].awaited_peers.push(WorkerId::new(NodeId(3), 0)));
        statuses[1].replicas[0].last_index = last_index;
        let remedy = diagnose_cluster(&map, &statuses).problems.remove(0).remedy;
        assert_eq!(remedy.contains("resume-without 3"), last_index > 0, "{remedy}");
    }
}

#[test]
fn suggests_no_salvage_while_one_of_two_voters_is_left() {
    for voter_count in [3, 2] {
        let (mut map, mut statuses) = create_cluster(&[ReplicaRole::Candidate]);
        map.placements.push(map.placements[0].clone());
        let mut replica = ReplicaStatus { shard: ShardId(1), ..statuses[0].replicas[0].clone() };
        replica.voters.truncate(voter_count);
        statuses[0].replicas.push(replica);
        let problems = diagnose_cluster(&map, &statuses).problems;
        let is_for_shard =
            |problem: &&Problem| problem.kind == ProblemKind::UnhealthyShard && problem.summary.ends_with('1');
        let remedy = &problems.iter().find(is_for_shard).unwrap().remedy;
        assert_eq!(remedy.contains("salvage"), voter_count == 3, "{remedy}");
        assert_eq!(remedy.contains("declare-lost 2,3 --yes"), voter_count == 2, "{remedy}");
    }
}

#[test]
fn names_both_sides_of_a_fork() {
    let (map, mut statuses) = create_cluster(&[ReplicaRole::Rejoining; 3]);
    let workers = map.placements[0].replicas.clone();
    for (status, peers) in statuses.iter_mut().zip([&[1][..], &[0, 2], &[1]]) {
        status.replicas[0].forked_peers = peers.iter().map(|&index| workers[index]).collect();
    }
    let problem = diagnose_cluster(&map, &statuses).problems.remove(0);
    assert_eq!((problem.kind, problem.condition), (ProblemKind::ForkedShard, Condition::Unavailable));
    assert!(problem.cause.starts_with("nodes 1, 3 hold another history than nodes 2,"), "{problem:?}");
}

#[test]
fn names_the_salvage_while_two_replicas_of_the_control_group_are_unreachable() {
    let (map, statuses) = create_cluster(&[ReplicaRole::Candidate]);
    let problems = diagnose_cluster(&map, &statuses).problems;
    assert!(problems[0].remedy.contains("`kenvat backup salvage`"), "{problems:?}");
    assert!(problems[1].remedy.contains("wait until shard 0 (control) is available"), "{problems:?}");
}

#[test]
fn names_all_replicas_on_one_side_of_a_fork_whose_other_side_has_no_replica() {
    let (map, mut statuses) = create_cluster(&[ReplicaRole::Rejoining; 3]);
    statuses.iter_mut().for_each(|status| status.replicas[0].forked_peers = vec![WorkerId::new(NodeId(4), 0)]);
    let problem = diagnose_cluster(&map, &statuses).problems.remove(0);
    assert!(problem.cause.starts_with("nodes 1, 2, 3 hold another history than nodes 4,"), "{problem:?}");
}

#[test]
fn exclusion_that_ends_by_itself_needs_no_operator() {
    let (mut map, mut statuses) = create_cluster(&[ReplicaRole::Leader, ReplicaRole::Follower, ReplicaRole::Follower]);
    map.formats.active = kenvat_protocol::versions::RELEASE_VERSIONS.newest;
    statuses[2].leader_exclusion = Some(kenvat_protocol::leadership::LeaderExclusion::RepeatedOutages);
    let health = diagnose_cluster(&map, &statuses);
    let [problem] = &health.problems[..] else { panic!("{:?}", health.problems) };
    assert_eq!((problem.kind, health.condition), (ProblemKind::ExcludedLeader, Condition::Healthy));
    assert!(!problem.kind.needs_operator());
}
