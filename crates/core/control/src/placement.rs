//! Copyset placement of new shards.
//!
//! Workers form a ring on which neighbors are on different machines. A shard's followers are the next two workers
//! on one side of its leader, so a worker shares shards with four others, and its failure spreads over all four.

use std::collections::BTreeMap;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::{ClusterMap, Placement};

use crate::REPLICA_COUNT;
use crate::occupancy::Occupancy;

/// Dedup state and the cluster map grow with the shard count.
pub(crate) const MAX_SHARD_COUNT: u32 = 16_384;

/// Adds placements until the map has the control group and `shard_count` shards.
pub(crate) fn grow_shards(map: &mut ClusterMap, occupancy: &Occupancy, shard_count: u32) -> Result<(), String> {
    if !(map.shard_count()..=MAX_SHARD_COUNT).contains(&shard_count) {
        return Err(format!("shard_count {shard_count} is outside {}..={MAX_SHARD_COUNT}", map.shard_count()));
    }
    let ring = build_ring(occupancy)?;
    if map.placements.is_empty() {
        map.placements.push(place_shard(&ring, occupancy, 0, 0));
    }
    let count_led_shards = |worker| map.placements[1..].iter().filter(|shard| shard.replicas[0] == worker).count();
    let mut led_counts: Vec<usize> = ring.iter().copied().map(count_led_shards).collect();
    while map.shard_count() < shard_count {
        let leader_index = (0..ring.len()).min_by_key(|&index| led_counts[index]).expect("the ring is not empty");
        map.placements.push(place_shard(&ring, occupancy, leader_index, led_counts[leader_index]));
        led_counts[leader_index] += 1;
    }
    Ok(())
}

/// Orders the workers so that those of one machine are evenly spaced.
fn build_ring(occupancy: &Occupancy) -> Result<Vec<WorkerId>, String> {
    let mut machines: BTreeMap<usize, Vec<WorkerId>> = BTreeMap::new();
    for &worker in occupancy.workers.keys() {
        machines.entry(occupancy.get_machine_index(worker)).or_default().push(worker);
    }
    if machines.len() < REPLICA_COUNT {
        return Err(format!("new shards need {REPLICA_COUNT} responsive machines, and there are {}", machines.len()));
    }
    let mut positions = Vec::new();
    for (machine_rank, workers) in machines.values().enumerate() {
        let offset = machine_rank as f64 / machines.len() as f64;
        let get_position = |rank: usize| (rank as f64 + offset) / workers.len() as f64;
        positions.extend(workers.iter().enumerate().map(|(rank, &worker)| (get_position(rank), worker)));
    }
    positions.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(positions.into_iter().map(|(_, worker)| worker).collect())
}

/// Places the shard that is number `rank` among those that `ring[leader_index]` leads.
fn place_shard(ring: &[WorkerId], occupancy: &Occupancy, leader_index: usize, rank: usize) -> Placement {
    let step = if rank.is_multiple_of(2) { 1 } else { ring.len() - 1 };
    let mut replicas = Vec::with_capacity(REPLICA_COUNT);
    let mut index = leader_index;
    while replicas.len() < REPLICA_COUNT {
        if !occupancy.shares_machine(ring[index], &replicas) {
            replicas.push(ring[index]);
        }
        index = (index + step) % ring.len();
    }
    if rank % 4 >= 2 {
        replicas.swap(1, 2);
    }
    Placement { replicas, ..Placement::default() }
}
