//! Copyset placement of new shards.
//!
//! Workers form a ring on which neighbors are on different machines and in different zones. A shard's followers are the next
//! two workers on one side of its leader, so a worker shares shards with four others, and its failure spreads over all four.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::{ClusterMap, Placement};
use kenvat_protocol::topology::{MIN_ZONE_COUNT, Topology};

use crate::occupancy::Occupancy;
use crate::{CONTROL_REPLICA_COUNT, REPLICA_COUNT};

/// Dedup state and the cluster map grow with the shard count.
pub(crate) const MAX_SHARD_COUNT: u32 = 16_384;

/// With two, a failed worker's shards go to different successors. Each further one makes batches and packets smaller.
const MIN_SHARDS_PER_THREAD: u32 = 2;
/// A smaller cluster gets the shards with which it can grow to this many nodes: one per thread, and three per node, since fewer
/// cannot be balanced. See `journal/growth.md`.
const GROWN_NODE_COUNT: u32 = 12;
const MIN_SHARDS_PER_GROWN_NODE: u32 = 3;

/// Up to this many workers, a worker's four partners are a large part of all, so their order does not matter.
const MAX_UNSCATTERED_COUNT: usize = 12;

/// Returns the default for a cluster of `node_count` nodes, each with `worker_count` workers of `thread_count` kernel threads.
pub fn choose_shards_per_worker(node_count: u32, worker_count: u8, thread_count: u8) -> u32 {
    let (worker_count, thread_count) = (u32::from(worker_count), u32::from(thread_count));
    let grown_shard_count = GROWN_NODE_COUNT * (worker_count * thread_count).max(MIN_SHARDS_PER_GROWN_NODE);
    grown_shard_count.div_ceil(node_count * worker_count).max(MIN_SHARDS_PER_THREAD * thread_count)
}

/// Adds placements until the map has the control group and `shard_count` shards.
pub(crate) fn grow_shards(map: &mut ClusterMap, occupancy: &Occupancy, shard_count: u32) -> Result<(), String> {
    if !(map.shard_count()..=MAX_SHARD_COUNT).contains(&shard_count) {
        return Err(format!("shard_count {shard_count} is outside {}..={MAX_SHARD_COUNT}", map.shard_count()));
    }
    let ring = build_ring(occupancy)?;
    let get_exclusion = |index: usize| occupancy.get_exclusion(ring[index]);
    let mut placements = Vec::new();
    if map.placements.is_empty() {
        let leader_index = (0..ring.len()).min_by_key(|&index| get_exclusion(index)).expect("the ring is not empty");
        let place_group = |replica_count| place_shard(&ring, occupancy, leader_index, 0, replica_count);
        placements.push(place_group(CONTROL_REPLICA_COUNT).or_else(|_| place_group(REPLICA_COUNT))?);
    }
    let mut led_counts = BTreeMap::<WorkerId, usize>::new();
    map.placements.iter().skip(1).for_each(|shard| *led_counts.entry(shard.replicas[0]).or_default() += 1);
    let get_led_count = |worker| led_counts.get(worker).copied().unwrap_or(0);
    let mut ranks =
        Vec::from_iter(ring.iter().enumerate().map(|(index, id)| (get_exclusion(index), get_led_count(id))));
    // Vats that were created together, and so are on consecutive shards, are often busy together.
    let ring_indexes = scatter_items(Vec::from_iter(0..ring.len()), 0.0);
    for _ in map.shard_count()..shard_count {
        let get_rank = |&index: &usize| (ranks[index].0, occupancy.compute_density(ring[index], ranks[index].1));
        let leader_index = ring_indexes.iter().copied().min_by_key(get_rank).expect("the ring is not empty");
        placements.push(place_shard(&ring, occupancy, leader_index, ranks[leader_index].1, REPLICA_COUNT)?);
        ranks[leader_index].1 += 1;
    }
    map.placements.extend(placements);
    Ok(())
}

/// Orders the workers so that those of one zone, and within it those of one machine, are evenly spaced.
fn build_ring(occupancy: &Occupancy) -> Result<Vec<WorkerId>, String> {
    let (topology, mut zones) = (&occupancy.topology, BTreeMap::<_, BTreeMap<_, Vec<WorkerId>>>::new());
    for &worker in occupancy.zones.values().flatten() {
        let machines = zones.entry(topology.get_zone_index(worker)).or_default();
        machines.entry(topology.get_machine_index(worker)).or_default().push(worker);
    }
    let machine_count = BTreeSet::from_iter(zones.values().flat_map(BTreeMap::keys)).len();
    if machine_count < REPLICA_COUNT {
        return Err(format!("new shards need {REPLICA_COUNT} responsive machines, and there are {machine_count}"));
    }
    if topology.enforces_zones() && zones.len() < MIN_ZONE_COUNT {
        return Err(format!("new shards need {MIN_ZONE_COUNT} responsive zones, and there are {}", zones.len()));
    }
    // Machines that joined together are often slow together, since the slow ones join last.
    let zone_count = zones.len() as f64;
    Ok(interleave_workers(zones.into_values().enumerate().map(|(rank, machines)| {
        interleave_workers(scatter_items(machines.into_values().collect(), rank as f64 / zone_count).into_iter())
    })))
}

/// Reorders `items` so that any run of them is evenly spread. A leadership can move only to a neighbor on the ring, so a run of
/// busy shards or slow machines would find no relief there. The result is rotated by the fraction `phase` of its length.
fn scatter_items<T>(items: Vec<T>, phase: f64) -> Vec<T> {
    const GOLDEN_RATIO_FRACTION: u32 = 0x9e37_79b9;
    let mut items = Vec::from_iter((0_u32..).zip(items));
    if items.len() > MAX_UNSCATTERED_COUNT {
        items.sort_by_key(|(index, _)| index.wrapping_mul(GOLDEN_RATIO_FRACTION));
        let offset = (phase * items.len() as f64) as usize;
        items.rotate_left(offset);
    }
    items.into_iter().map(|(_, item)| item).collect()
}

fn interleave_workers(groups: impl ExactSizeIterator<Item = Vec<WorkerId>>) -> Vec<WorkerId> {
    let (group_count, mut positions) = (groups.len(), Vec::new());
    for (group_rank, workers) in groups.enumerate() {
        let offset = group_rank as f64 / group_count as f64;
        let get_position = |rank: usize| (rank as f64 + offset) / workers.len() as f64;
        positions.extend(workers.iter().enumerate().map(|(rank, &worker)| (get_position(rank), worker)));
    }
    positions.sort_by(|left, right| left.0.total_cmp(&right.0));
    positions.into_iter().map(|(_, worker)| worker).collect()
}

/// Places the shard that is number `rank` among those that `ring[leader_index]` leads.
fn place_shard(
    ring: &[WorkerId],
    occupancy: &Occupancy,
    leader_index: usize,
    rank: usize,
    replica_count: usize,
) -> Result<Placement, String> {
    let step = if rank.is_multiple_of(2) { 1 } else { ring.len() - 1 };
    let candidates = (0..ring.len()).map(|distance| ring[(leader_index + distance * step) % ring.len()]);
    let mut replicas = select_replicas(&occupancy.topology, candidates, replica_count).ok_or_else(|| {
        format!("the machine of node {} is in several zones; correct --machine or --zone", ring[leader_index].node())
    })?;
    if rank % 4 >= 2 {
        replicas.swap(1, 2);
    }
    replicas[1..].sort_by_key(|&follower| occupancy.get_exclusion(follower));
    Ok(Placement { replicas, ..Placement::default() })
}

/// Returns the first `replica_count` of `candidates` that may be in one group.
pub(crate) fn select_replicas(
    topology: &Topology,
    candidates: impl Iterator<Item = WorkerId>,
    replica_count: usize,
) -> Option<Vec<WorkerId>> {
    let mut replicas = Vec::with_capacity(replica_count);
    for worker in candidates {
        if topology.permits_replica(worker, &replicas, replica_count) {
            replicas.push(worker);
        }
        if replicas.len() == replica_count {
            return Some(replicas);
        }
    }
    None
}
