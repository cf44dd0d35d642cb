//! Nodes that read their frames later than their peers.

use super::*;

const NORMAL_DELAY_US: u32 = 2_000;

/// Returns 30 nodes in three zones under an even load.
fn create_cluster() -> TestCluster {
    let mut cluster = TestCluster::with_zones(&[10, 10, 10]);
    cluster.loads = (1..=cluster.map.shard_count()).map(|shard| (ShardId(shard), 5_000)).collect();
    cluster.default_delay_us = Some(NORMAL_DELAY_US);
    cluster.run_seconds(30);
    cluster
}

fn list_slow_nodes(cluster: &TestCluster) -> Vec<u32> {
    cluster.map.members().filter(|node| node.is_slow).map(|node| node.id.0).collect()
}

#[test]
fn slow_nodes_lead_nothing_after_three_seconds_and_are_the_last_successors() {
    let mut cluster = create_cluster();
    cluster.delays_us = [1, 16].map(|node| (NodeId(node), 3 * NORMAL_DELAY_US)).into();
    cluster.run_seconds(4);
    assert_eq!(list_slow_nodes(&cluster), [1, 16]);
    for placement in &cluster.map.placements[1..] {
        assert!(placement.replicas[..2].iter().all(|id| ![1, 16].contains(&id.node().0)), "{placement:?}");
    }
    cluster.run_seconds(60);
    cluster.assert_stable();
    assert_eq!([1, 16].map(|node| cluster.count_led_shards(NodeId(node))), [0, 0]);
}

#[test]
fn noise_stalls_and_a_delay_of_all_nodes_mark_none() {
    let (mut cluster, mut random) = (create_cluster(), ChaCha8Rng::seed_from_u64(1));
    let expected_version = cluster.map.version;
    for second in 0..300 {
        let delay_us = [100, NORMAL_DELAY_US, 50_000][second / 100];
        cluster.delays_us =
            (1..=30).map(|node| (NodeId(node), random.random_range(delay_us * 6 / 10..delay_us * 14 / 10))).collect();
        cluster.delays_us.insert(NodeId(1 + second as u32 / 2 % 30), 100_000);
        cluster.run_seconds(1);
    }
    assert_eq!(cluster.map.version, expected_version);
}

#[test]
fn marks_only_the_slowest_eighth() {
    let mut cluster = create_cluster();
    cluster.delays_us = (1..=12).map(|node| (NodeId(node), 10_000 + node * 100)).collect();
    cluster.run_seconds(60);
    assert_eq!(list_slow_nodes(&cluster), [10, 11, 12]);
    cluster.delays_us.insert(NodeId(20), 30_000);
    cluster.run_seconds(4);
    assert_eq!(list_slow_nodes(&cluster), [11, 12, 20]);
}

#[test]
fn idle_period_neither_sets_nor_ends_a_mark() {
    let mut cluster = create_cluster();
    cluster.delays_us = [(NodeId(5), 20_000)].into();
    cluster.run_seconds(10);
    (cluster.loads, cluster.delays_us) = (BTreeMap::new(), [(NodeId(6), 20_000)].into());
    cluster.run_seconds(300);
    assert_eq!(list_slow_nodes(&cluster), [5]);
}

/// The case of 200 machines: the slow ones had joined last, and the busiest vats were on consecutive shards.
#[test]
fn run_of_slow_nodes_and_run_of_busy_shards_overload_no_worker() {
    let mut cluster = TestCluster::join_with_shards(200, 2, |index| {
        zones::describe_zoned_node(index, ["a", "b", "c"][index as usize % 3])
    });
    cluster.send_request(ControlRequest::Form).unwrap();
    let get_load = |shard: u32| if (251..=258).contains(&shard) { 40_000 } else { 9_000 };
    cluster.loads = (1..=400).map(|shard| (ShardId(shard), get_load(shard))).collect();
    cluster.default_delay_us = Some(NORMAL_DELAY_US);
    cluster.delays_us = (186..=200).map(|node| (NodeId(node), 30_000)).collect();
    cluster.run_seconds(30);
    let count_slow_leaders = |node| cluster.count_led_shards(NodeId(node));
    assert_eq!((186..=200).map(count_slow_leaders).sum::<usize>(), 0);
    for shard in 251..=258 {
        assert_eq!(cluster.count_led_shards(cluster.map.placements[shard].replicas[0].node()), 1, "shard {shard}");
    }
    assert!(cluster.map.members().all(|node| cluster.count_led_shards(node.id) <= 3));
}

#[test]
fn hot_shard_that_makes_each_of_its_leaders_slow_does_not_move() {
    let (mut cluster, hot_shard) = (create_cluster(), ShardId(5));
    cluster.loads.insert(hot_shard, 80_000);
    cluster.run_seconds(120);
    let expected_leader = cluster.map.get_placement(hot_shard).unwrap().replicas[0];
    for _ in 0..600 {
        cluster.delays_us = [(expected_leader.node(), 100_000)].into();
        cluster.run_seconds(1);
        assert_eq!(cluster.map.get_placement(hot_shard).unwrap().replicas[0], expected_leader);
    }
    assert_eq!(list_slow_nodes(&cluster), [expected_leader.node().0], "it must not relay");
}

#[test]
fn node_that_is_slow_only_under_load_is_tried_ever_less_often() {
    let (mut cluster, mut trial_count) = (create_cluster(), 0);
    for _ in 0..1_200 {
        let was_slow = cluster.map.nodes[4].is_slow;
        cluster.delays_us = [(NodeId(5), if was_slow { NORMAL_DELAY_US } else { 20_000 })].into();
        cluster.run_seconds(1);
        trial_count += usize::from(was_slow && !cluster.map.nodes[4].is_slow);
    }
    assert_eq!(trial_count, 2);
}

#[test]
fn recovered_node_leads_again_also_under_a_new_control_leader() {
    let mut cluster = create_cluster();
    cluster.delays_us.insert(NodeId(5), 20_000);
    cluster.run_seconds(10);
    cluster.delays_us.clear();
    cluster.controller = Controller::new(cluster.map.clone(), Default::default(), Default::default(), cluster.now);
    cluster.run_seconds(60);
    assert_eq!(list_slow_nodes(&cluster), [5]);
    cluster.run_seconds(90);
    assert!(list_slow_nodes(&cluster).is_empty() && cluster.count_led_shards(NodeId(5)) >= 2);
}

#[test]
fn slow_node_leads_nothing_while_a_zone_is_down() {
    let mut cluster = create_cluster();
    cluster.delays_us.insert(NodeId(15), 20_000);
    cluster.silent_nodes.extend(cluster.list_zone_nodes("c"));
    cluster.run_seconds(120);
    cluster.assert_stable();
    let find_leader = |placement: &Placement| placement.replicas.iter().map(|id| id.node()).find(|node| node.0 <= 20);
    assert!(cluster.map.placements.iter().all(|placement| find_leader(placement) != Some(NodeId(15))));
}
