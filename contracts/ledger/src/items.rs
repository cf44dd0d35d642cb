//! Which purse has which items.

use alloc::collections::BTreeMap;

use kenvat::rights::{ItemRange, PurseId};

/// The items of all purses as maximal ranges, so that a treasury of any size is one entry.
#[derive(Default)]
pub struct ItemTable {
    /// Maps a purse and the last item of a range to its first item.
    ranges: BTreeMap<(PurseId, u64), u64>,
    /// The items outside the treasury. There are at most twice as many ranges, plus one.
    pub issued_count: u32,
}

impl ItemTable {
    /// Iterates over the items of all purses that follow `start_item` of `purse`, including that one.
    pub fn iterate_from(&self, purse: PurseId, start_item: u64) -> impl Iterator<Item = (PurseId, ItemRange)> {
        self.ranges.range((purse, start_item)..).map(move |(&(owner, last), &first)| {
            (owner, ItemRange { first: if owner == purse { first.max(start_item) } else { first }, last })
        })
    }

    /// Iterates over the items of one purse from `start_item`.
    pub fn iterate_purse(&self, purse: PurseId, start_item: u64) -> impl Iterator<Item = ItemRange> {
        self.iterate_from(purse, start_item).map_while(move |(owner, range)| (owner == purse).then_some(range))
    }

    pub fn contains_item(&self, purse: PurseId, item: u64) -> bool {
        self.iterate_purse(purse, item).next().is_some_and(|range| range.first == item)
    }

    /// Adds a range that touches no other range of the purse.
    pub fn insert_range(&mut self, purse: PurseId, range: ItemRange) {
        self.ranges.insert((purse, range.last), range.first);
    }

    /// Adds an item that no purse has.
    pub fn insert_item(&mut self, purse: PurseId, item: u64) {
        let first = item.checked_sub(1).and_then(|previous| self.ranges.remove(&(purse, previous))).unwrap_or(item);
        match self.ranges.range_mut((purse, item)..).next() {
            Some((&(owner, _), next_first)) if owner == purse && *next_first - 1 == item => *next_first = first,
            _ => self.insert_range(purse, ItemRange { first, last: item }),
        }
    }

    /// Removes an item that the purse has.
    pub fn remove_item(&mut self, purse: PurseId, item: u64) {
        let entry = self.ranges.range_mut((purse, item)..).next();
        let entry = entry.filter(|((owner, _), first)| *owner == purse && **first <= item);
        let (&(_, last), range_first) = entry.expect("the item was checked in this turn");
        let first = *range_first;
        if item < last {
            *range_first = item + 1;
        } else {
            self.ranges.remove(&(purse, last));
        }
        if first < item {
            self.insert_range(purse, ItemRange { first, last: item - 1 });
        }
    }
}
