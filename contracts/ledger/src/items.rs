//! Which purse has which items.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;

use kenvat::rights::{ItemRange, PurseId};

use crate::item_leaf::{Entry, ItemKey, LEAF_CAPACITY, Leaf};

const LAST_KEY: ItemKey = (PurseId::MAX, u64::MAX);
/// A leaf with fewer entries is merged into the next one, which bounds the memory of an entry.
const MIN_LEAF_LENGTH: usize = LEAF_CAPACITY / 4;

/// The items of all purses as sorted ranges, so that a treasury of any size is one entry.
///
/// The methods take items in ascending order, and search the tree once for all those that fall into one leaf.
pub struct ItemTable {
    /// By the highest key that the leaf can hold. The last has [`LAST_KEY`], and none is full.
    leaves: BTreeMap<ItemKey, Box<Leaf>>,
    /// The items outside the treasury. There are about twice as many entries at most.
    pub issued_count: u32,
}

impl Default for ItemTable {
    fn default() -> Self {
        Self { leaves: BTreeMap::from([(LAST_KEY, Box::default())]), issued_count: 0 }
    }
}

impl ItemTable {
    /// Iterates over the items of all purses that follow `start_item` of `purse`, including that one. A range can be
    /// adjacent to the next.
    pub fn iterate_from(&self, purse: PurseId, start_item: u64) -> impl Iterator<Item = (PurseId, ItemRange)> {
        let start = (purse, start_item);
        let entries = self.leaves.range(start..).flat_map(move |(_, leaf)| leaf.iterate_from(leaf.find_index(start)));
        entries.map(move |entry| (entry.purse, ItemRange { first: entry.first_key().max(start).1, last: entry.last }))
    }

    /// Iterates over the items of one purse from `start_item`, as maximal ranges.
    pub fn iterate_purse(&self, purse: PurseId, start_item: u64) -> impl Iterator<Item = ItemRange> {
        let ranges = self.iterate_from(purse, start_item);
        let mut ranges = ranges.map_while(move |(owner, range)| (owner == purse).then_some(range));
        let mut next_range = ranges.next();
        core::iter::from_fn(move || {
            let mut range = next_range?;
            loop {
                next_range = ranges.next();
                match next_range {
                    Some(next) if next.first - 1 == range.last => range.last = next.last,
                    _ => return Some(range),
                }
            }
        })
    }

    /// Returns the first of `items` that `purse` lacks.
    pub fn find_absent_item(&self, purse: PurseId, items: &[u64]) -> Option<u64> {
        let find_position = |key| {
            let (&last_key, leaf) = self.leaves.range(key..).next().expect("the last leaf has the highest key");
            (last_key, leaf, leaf.find_index(key))
        };
        let (mut last_key, mut leaf, mut index) = find_position((purse, *items.first()?));
        items.iter().copied().find(|&item| {
            if (purse, item) > last_key {
                (last_key, leaf, index) = find_position((purse, item));
            }
            index = leaf.advance_index(index, (purse, item));
            !leaf.contains_item(index, (purse, item))
        })
    }

    /// Adds a range that follows all others.
    pub fn append_range(&mut self, purse: PurseId, ItemRange { first, last }: ItemRange) {
        self.insert_entries(&mut [Entry { purse, first, last }].into_iter());
    }

    /// Adds items that no purse has.
    pub fn insert_items(&mut self, purse: PurseId, items: &[u64]) {
        self.update_leaves(create_entries(purse, items), Leaf::insert_entry);
    }

    /// Removes items that `purse` has.
    pub fn remove_items(&mut self, purse: PurseId, items: &[u64]) {
        self.update_leaves(create_entries(purse, items), |leaf, index, entry| {
            leaf.remove_item(index, entry.first_key())
        });
    }

    /// No entry may span two leaves.
    fn insert_entries(&mut self, entries: &mut dyn Iterator<Item = Entry>) {
        self.update_leaves(entries, Leaf::insert_entry);
    }

    /// Calls `update`, which lengthens a leaf by at most one, for each of `entries` with its leaf and its index there.
    fn update_leaves(&mut self, mut entries: impl Iterator<Item = Entry>, update: impl Fn(&mut Leaf, usize, Entry)) {
        let mut next_entry = entries.next();
        while let Some(first_entry) = next_entry {
            let found = self.leaves.range_mut(first_entry.first_key()..).next();
            let (&last_key, leaf) = found.expect("the last leaf has the highest key");
            let mut index = leaf.find_index(first_entry.first_key());
            while let Some(entry) =
                next_entry.filter(|entry| entry.first_key() <= last_key && leaf.len() < LEAF_CAPACITY)
            {
                index = leaf.advance_index(index, entry.first_key());
                update(leaf, index, entry);
                next_entry = entries.next();
            }
            if leaf.len() == LEAF_CAPACITY {
                let (lower_key, lower_leaf) = leaf.split_off_lower_half();
                self.leaves.insert(lower_key, lower_leaf);
            } else if leaf.len() < MIN_LEAF_LENGTH
                && last_key != LAST_KEY
                && let Some(leaf) = self.leaves.remove(&last_key)
            {
                self.insert_entries(&mut leaf.iterate_from(0));
            }
        }
    }
}

fn create_entries(purse: PurseId, items: &[u64]) -> impl Iterator<Item = Entry> {
    items.iter().map(move |&item| Entry { purse, first: item, last: item })
}
