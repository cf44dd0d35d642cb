//! Moves kernels between the [groups](super::kernel_groups) of a worker, so that their jobs take equally long.

use kenvat_control::{ShardLoad, compute_congestion_factor};
use kenvat_protocol::ShardId;

use super::Worker;
use super::leadership::LedShard;

/// A group whose jobs take less of each second delays nothing, and its measurements are mostly noise.
const MIN_BUSY_US_PER_S: u64 = 50_000;
/// A move leaves both groups with at most this share of the load that its source had, so that noise reverses none.
const MAX_LOAD_PERCENT: u64 = 90;

/// Returns the move from the busiest to the least busy group that evens them best. `shards` has each one's group and load.
fn choose_move(shards: &[(ShardId, usize, u64)], group_count: usize) -> Option<(ShardId, usize)> {
    let mut loads = vec![0u64; group_count];
    shards.iter().for_each(|&(_, group_index, load)| loads[group_index] += load);
    let source =
        (0..group_count).max_by_key(|&index| loads[index]).filter(|&index| loads[index] >= MIN_BUSY_US_PER_S)?;
    let target = (0..group_count).min_by_key(|&index| loads[index])?;
    let candidates = shards.iter().filter(|&&(_, group_index, _)| group_index == source);
    let (max_load, shard) =
        candidates.map(|&(shard, _, load)| ((loads[source] - load).max(loads[target] + load), shard)).min()?;
    (100 * max_load <= MAX_LOAD_PERCENT * loads[source]).then_some((shard, target))
}

impl Worker {
    /// Returns the load of `led_shard` by which the control leader compares workers.
    pub(super) fn compute_reported_load(&self, led_shard: &LedShard) -> ShardLoad {
        let group_shards = self.led_shards.values().filter(|other| other.group_index == led_shard.group_index);
        let mut load = led_shard.load.clone();
        if self.router.uses_grid() {
            let group_busy_us: u64 = group_shards.map(|other| other.load.busy_us_per_s).sum();
            load.busy_us_per_s =
                (load.busy_us_per_s as f64 * compute_congestion_factor(group_busy_us as f64 / 1e6)) as u64;
        }
        load
    }

    /// Call it when the loads have been sampled.
    pub(super) fn plan_kernel_move(&mut self) {
        let shards = self.led_shards.iter().map(|(&shard, led)| (shard, led.group_index, led.load.busy_us_per_s));
        self.planned_kernel_move = choose_move(&Vec::from_iter(shards), self.kernel_groups.len());
    }

    /// Waits until no job has the kernel, and no deferred action expects it in its old group.
    pub(super) fn move_planned_kernel(&mut self) {
        if let Some((shard, target)) = self.planned_kernel_move
            && self.find_busy_group(shard).is_none()
            && !self.is_visiting_groups()
        {
            self.planned_kernel_move = None;
            self.led_shards.entry(shard).and_modify(|led_shard| led_shard.group_index = target);
            self.kernel_groups[target].is_due = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies moves until there is none, and returns each group's load in percent of a thread.
    fn balance_groups(shards: &[(usize, u64)], group_count: usize) -> Vec<u64> {
        let mut shards =
            Vec::from_iter((0..).zip(shards).map(|(id, &(group, percent))| (ShardId(id), group, percent * 10_000)));
        while let Some((shard, target)) = choose_move(&shards, group_count) {
            shards[shard.0 as usize].1 = target;
        }
        let sum_loads = |group| shards.iter().filter(|shard| shard.1 == group).map(|shard| shard.2 / 10_000).sum();
        (0..group_count).map(sum_loads).collect()
    }

    #[test]
    fn separates_hot_shards_and_leaves_light_or_even_groups() {
        assert_eq!(balance_groups(&[(0, 40), (0, 45), (1, 5), (1, 5)], 2), [45, 50]);
        assert_eq!(balance_groups(&[(0, 20), (0, 20), (0, 20)], 3), [20, 20, 20]);
        assert_eq!(balance_groups(&[(0, 80), (1, 5), (1, 5)], 2), [80, 10]);
        assert_eq!(balance_groups(&[(0, 2), (0, 2)], 2), [4, 0]);
        assert_eq!(balance_groups(&[(0, 30), (0, 3), (1, 27)], 2), [33, 27]);
    }
}
