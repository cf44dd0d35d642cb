//! The traffic and the links of a node in a cluster without load.

use std::time::Duration;

use super::run_script_with_seed;
use crate::cluster::Cluster;
use crate::scenario::form_cluster;

const SETTLING_DURATION: Duration = Duration::from_secs(10);
/// As long as the server keeps an unused link open.
const MEASURED_DURATION: Duration = Duration::from_secs(60);
const QUANTITY_NAMES: [&str; 3] = ["frames", "bytes", "links"];

/// Returns each of [`QUANTITY_NAMES`] for the median node and for the busiest one, over [`MEASURED_DURATION`].
fn measure_idle_cost(node_count: usize) -> [[u64; 2]; 3] {
    let mut samples = Vec::new();
    run_script_with_seed(node_count, 0, async |simulation| {
        let get_statuses =
            || Vec::from_iter(simulation.cluster.borrow().iter_workers().map(|(_, worker)| worker.get_status()));
        form_cluster(simulation).await;
        simulation.wait_until(Cluster::is_ready).await;
        simulation.sleep(SETTLING_DURATION).await;
        let (start, initial_statuses) = (simulation.now(), get_statuses());
        simulation.sleep(MEASURED_DURATION).await;
        for (initial, status) in initial_statuses.iter().zip(get_statuses()) {
            let [frame_count, sent_bytes] = ["peer_frames_sent_total", "peer_bytes_sent_total"]
                .map(|name| status.metrics[name] - initial.metrics[name]);
            let link_count = simulation.cluster.borrow().count_active_links(status.worker, start);
            samples.push([frame_count, sent_bytes, link_count as u64]);
        }
        Ok(())
    });
    std::array::from_fn(|index| {
        samples.sort_unstable_by_key(|sample| sample[index]);
        let values = [samples[node_count / 2][index], samples[node_count - 1][index]];
        println!("{node_count} nodes, {}: median and maximum {values:?}", QUANTITY_NAMES[index]);
        values
    })
}

/// Links grow with the square root of the node count, and the median node's traffic hardly at all.
fn assert_sublinear_growth(node_count: usize) {
    let (small_costs, large_costs) = (measure_idle_cost(node_count), measure_idle_cost(10 * node_count));
    for ((name, [small_median, _]), [large_median, _]) in QUANTITY_NAMES.into_iter().zip(small_costs).zip(large_costs) {
        let max_factor = if name == "links" { 4 } else { 2 };
        assert!(large_median <= max_factor * small_median, "{name} grew from {small_median} to {large_median}");
    }
}

#[test]
fn idle_cost_is_sublinear_from_10_to_100_nodes() {
    assert_sublinear_growth(10);
}

#[test]
#[ignore = "simulates 1,000 nodes"]
fn idle_cost_is_sublinear_from_100_to_1000_nodes() {
    assert_sublinear_growth(100);
}
