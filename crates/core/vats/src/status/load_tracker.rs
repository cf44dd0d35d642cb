//! Finds the keys with the most recent work, in constant time and memory (journal/load-ranking.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use kenvat_protocol::prefetch::prefetch_value;
use kenvat_protocol::status::Load;
use kenvat_protocol::{HashMap, Timestamp};

use crate::execution::turn::TURN_OVERHEAD_FUEL;

/// A report covers the current window and the one before it.
const WINDOW_US: u64 = 2_000_000;
const SET_COUNT: usize = 32;
const ENTRIES_PER_SET: usize = 4;
const REPORTED_KEY_COUNT: usize = 16;

#[derive(Clone, Copy, Default)]
struct Entry<Key> {
    key: Key,
    /// Includes the weight of the entry that this one replaced, so that a new busy key is not replaced in turn.
    weight: u64,
    turn_count: u64,
    fuel: u64,
}

/// One window's counts. Each set runs the Space-Saving algorithm, which keeps any key with over a quarter of its work.
#[derive(Clone)]
struct Window<Key> {
    index: u64,
    sets: [[Entry<Key>; ENTRIES_PER_SET]; SET_COUNT],
}

#[derive(Clone)]
pub struct LoadTracker<Key> {
    /// Indexed by the parity of the window's index.
    windows: Box<[Window<Key>; 2]>,
}

impl<Key: Copy + Default> Window<Key> {
    fn new(index: u64) -> Self {
        Self { index, sets: [[Entry::default(); ENTRIES_PER_SET]; SET_COUNT] }
    }
}

impl<Key: Copy + Default> Default for LoadTracker<Key> {
    fn default() -> Self {
        Self { windows: Box::new([0, 1].map(Window::new)) }
    }
}

#[inline]
fn get_set_index<Key: Hash>(key: Key) -> usize {
    HashMap::<Key, ()>::default().hasher().hash_one(key) as usize % SET_COUNT
}

impl<Key: Copy + Default + Hash + Ord> LoadTracker<Key> {
    /// Starts to load what [`Self::record_turn`] changes.
    #[inline]
    pub fn prefetch_set(&self, key: Key, now: Timestamp) {
        prefetch_value(&self.windows[(now.0 / WINDOW_US) as usize % 2].sets[get_set_index(key)]);
    }

    #[inline]
    pub fn record_turn(&mut self, key: Key, fuel: u64, now: Timestamp) {
        self.record_work(key, 1, fuel, now.0 / WINDOW_US);
    }

    /// Spreads `fuel` evenly over the `duration` before `now`, at which `turn_count` turns have ended.
    pub fn record_period(&mut self, key: Key, turn_count: u64, fuel: u64, duration: Duration, now: Timestamp) {
        let (index, duration_us) = (now.0 / WINDOW_US, duration.as_micros().max(1));
        let get_fuel_within =
            |period_us: u64| (u128::from(fuel) * duration_us.min(period_us.into()) / duration_us) as u64;
        let current_us = (now.0 % WINDOW_US).max(1);
        let current_fuel = get_fuel_within(current_us);
        let previous_fuel = get_fuel_within(current_us + WINDOW_US) - current_fuel;
        if previous_fuel > 0 && index > 0 {
            self.record_work(key, 0, previous_fuel, index - 1);
        }
        if turn_count > 0 || current_fuel > 0 {
            self.record_work(key, turn_count, current_fuel, index);
        }
    }

    /// Adds to the window with number `index`.
    #[inline]
    fn record_work(&mut self, key: Key, turn_count: u64, fuel: u64, index: u64) {
        let window = &mut self.windows[index as usize % 2];
        if window.index != index {
            *window = Window::new(index);
        }
        let set = &mut window.sets[get_set_index(key)];
        let entry = match set.iter().position(|entry| entry.key == key) {
            Some(position) => &mut set[position],
            None => {
                let entry = set.iter_mut().min_by_key(|entry| entry.weight).expect("a set has entries");
                (entry.key, entry.turn_count, entry.fuel) = (key, 0, 0);
                entry
            }
        };
        entry.weight += fuel + turn_count * TURN_OVERHEAD_FUEL;
        entry.turn_count += turn_count;
        entry.fuel += fuel;
    }

    /// Returns the keys with the most work, busiest first. Their rates are lower bounds, rounded up.
    pub fn list_busiest_keys(&self, now: Timestamp) -> Vec<(Key, Load)> {
        let first_index = (now.0 / WINDOW_US).saturating_sub(1);
        let mut totals = BTreeMap::<Key, (u64, u64)>::new();
        let recent_windows = self.windows.iter().filter(|window| window.index >= first_index);
        for entry in recent_windows.flat_map(|window| window.sets.as_flattened()).filter(|entry| entry.weight > 0) {
            let (turn_count, fuel) = totals.entry(entry.key).or_default();
            (*turn_count, *fuel) = (*turn_count + entry.turn_count, *fuel + entry.fuel);
        }
        let duration_ms = (now.0 - first_index * WINDOW_US).max(WINDOW_US) / 1000;
        let compute_rate = |total: u64| total.saturating_mul(1000).div_ceil(duration_ms);
        let mut loads = Vec::from_iter(totals.into_iter().map(|(key, (turn_count, fuel))| {
            let [turns_per_s, fuel_per_s, work_per_s] =
                [turn_count, fuel, fuel + turn_count * TURN_OVERHEAD_FUEL].map(compute_rate);
            (key, Load { turns_per_s, fuel_per_s, work_per_s })
        }));
        loads.sort_by_key(|(_, load)| Reverse(load.work_per_s));
        loads.truncate(REPORTED_KEY_COUNT);
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_keys_with_the_most_turns_and_the_most_fuel_among_many() {
        let mut tracker = LoadTracker::<u64>::default();
        for step in 0..100_000 {
            let now = Timestamp(10 * WINDOW_US + step * 20);
            tracker.record_turn(100 + step, 1000, now);
            if step % 20 == 0 {
                tracker.record_turn(1, 1000, now);
            }
            if step == 50_000 {
                tracker.record_turn(2, 100_000_000, now);
            }
        }
        let loads = tracker.list_busiest_keys(Timestamp(11 * WINDOW_US));
        assert_eq!(loads.len(), REPORTED_KEY_COUNT);
        assert_eq!((loads[0].0, loads[0].1.turns_per_s, loads[0].1.fuel_per_s), (2, 1, 50_000_000));
        assert!(loads[1].0 == 1 && (2450..=2500).contains(&loads[1].1.turns_per_s), "{loads:?}");
    }

    #[test]
    fn forgets_old_work_also_without_new_turns() {
        let mut tracker = LoadTracker::<u64>::default();
        let list_keys = |tracker: &LoadTracker<u64>, window_index| {
            Vec::from_iter(tracker.list_busiest_keys(Timestamp(window_index * WINDOW_US)).iter().map(|(key, _)| *key))
        };
        (0..1000).for_each(|_| tracker.record_turn(1, 1_000_000, Timestamp(0)));
        tracker.record_turn(2, 1, Timestamp(WINDOW_US));
        assert_eq!(list_keys(&tracker, 1), [1, 2]);
        assert_eq!(list_keys(&tracker, 2), [2]);
        tracker.record_turn(3, 1, Timestamp(2 * WINDOW_US));
        assert_eq!(list_keys(&tracker, 3), [3]);
        assert!(list_keys(&tracker, 4).is_empty());
    }
}
