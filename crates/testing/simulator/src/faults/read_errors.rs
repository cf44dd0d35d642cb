//! Reads that fail although no byte is damaged. They destroy nothing, so they may strike all nodes at once.

use std::time::Duration;

use rand::Rng;

use crate::simulation::Simulation;

/// Fails the reads of a random set of nodes for `duration`. Their operator then restarts them.
pub async fn inject_read_errors(simulation: &Simulation, duration: Duration) {
    let node_indexes: Vec<usize> = {
        let cluster = &mut *simulation.cluster.borrow_mut();
        let probability = if cluster.random.random() { 1.0 } else { 0.5 };
        // An unreadable replica counts as lost meanwhile, and the promises do not cover a rolled-back one beside it.
        match cluster.nodes.iter().position(|node| node.has_faulty_disk) {
            Some(node_index) => vec![node_index],
            None => (0..cluster.nodes.len()).filter(|_| cluster.random.random_bool(probability)).collect(),
        }
    };
    let read_count = if simulation.random().random() { u64::MAX } else { simulation.random().random_range(1..10) };
    fail_reads(simulation, &node_indexes, read_count, duration).await;
}

pub async fn fail_reads(simulation: &Simulation, node_indexes: &[usize], read_count: u64, duration: Duration) {
    // A node may run on other disks by the end of the fault.
    let mut disks = Vec::new();
    for &node_index in node_indexes {
        let cluster = &mut *simulation.cluster.borrow_mut();
        cluster.nodes[node_index].read_fault_count += 1;
        cluster.nodes[node_index].had_read_fault = true;
        disks.extend(cluster.nodes[node_index].disks.clone());
        cluster.nodes[node_index].disks.iter().for_each(|disk| disk.fail_next_reads(read_count));
        if cluster.random.random_ratio(2, 3) {
            cluster.stop_node(node_index, false);
        }
    }
    simulation.sleep(duration).await;
    for &node_index in node_indexes {
        let cluster = &mut *simulation.cluster.borrow_mut();
        cluster.stop_node(node_index, false);
        cluster.nodes[node_index].read_fault_count -= 1;
    }
    disks.iter().for_each(|disk| disk.fail_next_reads(0));
}
