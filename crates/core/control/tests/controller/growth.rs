//! The spread of existing shards over added nodes.

use kenvat_control::choose_shards_per_worker;

use super::*;

/// Forms three nodes with the default number of shards, whose loads differ by up to a factor of two.
fn create_small_cluster(thread_count: u8, has_zones: bool, seed: u64) -> TestCluster {
    let shards_per_worker = choose_shards_per_worker(3, 1, thread_count);
    let mut cluster =
        TestCluster::join_with_shards(3, shards_per_worker, |index| describe_added_node(index, has_zones));
    cluster.send_request(ControlRequest::Form).unwrap();
    cluster.thread_counts = (1..=12).map(|node| (NodeId(node), thread_count)).collect();
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    cluster.loads = (1..=3 * shards_per_worker).map(|id| (ShardId(id), random.random_range(7_000..14_000))).collect();
    cluster.run_seconds(30);
    cluster
}

fn describe_added_node(index: u32, has_zones: bool) -> NodeDescriptor {
    zones::describe_zoned_node(index, if has_zones { ["a", "b", "c"][index as usize % 3] } else { "" })
}

/// Returns the load of the busiest node over the mean.
fn compute_imbalance(cluster: &TestCluster) -> f64 {
    let mut node_loads = BTreeMap::<_, u64>::new();
    for (shard, load) in &cluster.loads {
        *node_loads.entry(cluster.map.get_placement(*shard).unwrap().replicas[0].node()).or_default() += load;
    }
    *node_loads.values().max().unwrap() as f64 * cluster.map.nodes.len() as f64
        / node_loads.values().sum::<u64>() as f64
}

#[test]
fn three_nodes_spread_their_load_over_twelve() {
    for (thread_count, has_zones) in [(1, false), (1, true), (4, false), (4, true)] {
        for seed in 0..10 {
            let mut cluster = create_small_cluster(thread_count, has_zones, seed);
            for index in 3..12 {
                cluster.send_request(ControlRequest::Join(describe_added_node(index, has_zones))).unwrap();
            }
            cluster.run_seconds(150);
            cluster.assert_stable();
            let imbalance = compute_imbalance(&cluster);
            assert!(imbalance < 1.5, "imbalance {imbalance}, thread_count {thread_count}, seed {seed}");
        }
    }
}

#[test]
fn follower_passes_a_shard_on_to_make_room_for_one_of_an_overloaded_worker() {
    let mut cluster = TestCluster::new(10, 1, 1);
    // Worker 1 shares shards with workers 2, 3, 9 and 10, and only worker 5 has room for one of them.
    let get_load =
        |shard: u32| [(1, 9_000), (5, 4_500)].into_iter().find(|pair| pair.0 == shard % 10).map(|pair| pair.1);
    cluster.loads = (1..=40).map(|shard| (ShardId(shard), get_load(shard).unwrap_or(6_000))).collect();
    cluster.run_seconds(60);
    cluster.assert_stable();
    assert_eq!([1, 3, 5].map(|node| cluster.count_led_shards(NodeId(node))), [3, 4, 5]);
}

#[test]
fn default_shard_count_allows_for_growth_only_in_a_small_cluster() {
    for (node_count, worker_count, thread_count, expected_count) in
        [(3, 1, 1, 36), (6, 1, 1, 36), (3, 1, 4, 48), (6, 1, 4, 48), (3, 6, 4, 288), (18, 1, 1, 36), (200, 1, 1, 400)]
    {
        let shards_per_worker = choose_shards_per_worker(node_count, worker_count, thread_count);
        assert_eq!(shards_per_worker * node_count * u32::from(worker_count), expected_count, "node_count {node_count}");
    }
}

#[test]
fn worker_with_more_threads_gets_more_replicas_and_leaderships() {
    let mut cluster = TestCluster::new(6, 1, 4);
    cluster.loads = (1..=96).map(|shard| (ShardId(shard), 5_000)).collect();
    cluster.thread_counts.insert(NodeId(7), 4);
    cluster.send_request(ControlRequest::Join(describe_node(6, 6, 1))).unwrap();
    cluster.run_seconds(300);
    cluster.assert_stable();
    let counts = (cluster.count_replicas(NodeId(7)), cluster.count_led_shards(NodeId(7)));
    assert!((38..=44).contains(&counts.0) && (8..=16).contains(&counts.1), "a seventh is (42, 14), not {counts:?}");
}
