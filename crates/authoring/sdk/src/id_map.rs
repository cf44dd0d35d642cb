//! A map from 64-bit keys that changes few heap words.

use alloc::boxed::Box;

use crate::Page;

/// A map from `u64` keys in which no operation moves or rehashes another entry.
///
/// An insertion changes one pointer besides the new entry, and an empty map is one null pointer. By comparison, a
/// `BTreeMap` shifts about half a node and a `HashMap` sometimes rewrites itself whole, all of which is replicated.
///
/// It is a digital search tree over a bijective hash of the key. The depth is about log2 of the entry count, and at most
/// 65 for any choice of keys. Iteration follows the hash, which is a fixed order that is useful for paging.
pub struct IdMap<V> {
    root: Link<V>,
}

type Link<V> = Option<Box<Node<V>>>;

/// The fields that a search reads share a cache line. The allocator's link overwrites a null child, not the key, whose
/// upper half often stays the same when the block is reused.
#[repr(C)]
struct Node<V> {
    children: [Link<V>; 2],
    key: u64,
    value: V,
}

/// The bits of the result, from the highest, choose the child at each depth.
#[inline(always)]
fn hash_key(key: u64) -> u64 {
    key.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl<V> Default for IdMap<V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<V> IdMap<V> {
    pub const fn new() -> Self {
        Self { root: None }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.get(key).is_some()
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        let (mut node, mut path) = (self.root.as_deref()?, hash_key(key));
        while node.key != key {
            node = node.children[(path >> 63) as usize].as_deref()?;
            path <<= 1;
        }
        Some(&node.value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        self.find_link(key).as_deref_mut().map(|node| &mut node.value)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: u64, create_value: impl FnOnce() -> V) -> &mut V {
        let create_node = || Box::new(Node { children: [None, None], key, value: create_value() });
        &mut self.find_link(key).get_or_insert_with(create_node).value
    }

    /// Returns the value that `key` had before.
    #[inline]
    pub fn insert(&mut self, key: u64, value: V) -> Option<V> {
        let link = self.find_link(key);
        match link {
            Some(node) => return Some(core::mem::replace(&mut node.value, value)),
            None => _ = link.get_or_insert_with(|| Box::new(Node { children: [None, None], key, value })),
        }
        None
    }

    #[inline]
    pub fn remove(&mut self, key: u64) -> Option<V> {
        let Node { children, value, .. } = *Self::detach_node(self.find_link(key))?;
        // Both are empty; this omits the recursive destructor.
        core::mem::forget(children);
        Some(value)
    }

    /// Returns the link to the node of `key`, or the empty link at which that node belongs.
    fn find_link(&mut self, key: u64) -> &mut Link<V> {
        let (mut link, mut path) = (&mut self.root, hash_key(key));
        while link.as_ref().is_some_and(|node| node.key != key) {
            let Some(node) = link else { unreachable!() };
            link = &mut node.children[(path >> 63) as usize];
            path <<= 1;
        }
        link
    }

    /// Replaces the node at `link` by any leaf below it, whose path has the same prefix. The result has no children.
    fn detach_node(link: &mut Link<V>) -> Link<V> {
        let mut leaf_link = &mut *link;
        while let Some(child_index) = leaf_link.as_ref()?.children.iter().position(Option::is_some) {
            leaf_link = &mut leaf_link.as_mut()?.children[child_index];
        }
        let mut detached = leaf_link.take()?;
        if let Some(node) = link {
            core::mem::swap(&mut node.children, &mut detached.children);
            core::mem::swap(node, &mut detached);
        }
        Some(detached)
    }

    /// Returns the position of `key` in the iteration order, which is the same for every map.
    #[inline]
    pub fn get_position(key: u64) -> u64 {
        hash_key(key)
    }

    /// Returns the node with the lowest position that is at least `start`.
    fn find_from(&self, start: u64) -> Option<&Node<V>> {
        let mut best: Option<&Node<V>> = None;
        // The candidates are the nodes on the path of `start`, and those on the leftmost path of the deepest subtree
        // to its right.
        let (mut current, mut right_subtree, mut path) = (self.root.as_deref(), None, start);
        while let Some(node) = current {
            let position = hash_key(node.key);
            if position >= start && best.is_none_or(|best| position < hash_key(best.key)) {
                best = Some(node);
            }
            if path >> 63 == 0 && node.children[1].is_some() {
                right_subtree = node.children[1].as_deref();
            }
            (current, path) = match node.children[(path >> 63) as usize].as_deref() {
                Some(child) => (Some(child), path << 1),
                None => (right_subtree.take(), 0),
            };
        }
        best
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.iter_from(0)
    }

    /// Iterates over the entries whose position is at least `start`. See [`IdMap::get_position`].
    pub fn iter_from(&self, start: u64) -> impl Iterator<Item = (u64, &V)> {
        let mut next_position = Some(start);
        core::iter::from_fn(move || {
            let node = self.find_from(next_position?)?;
            next_position = hash_key(node.key).checked_add(1);
            Some((node.key, &node.value))
        })
    }

    /// Lists the entries from `cursor`. `describe_entry` returns each one with its weight; see [`Page::from_entries`].
    pub fn create_page<T>(&self, cursor: Option<u64>, describe_entry: impl Fn(u64, &V) -> (T, usize)) -> Page<T> {
        Page::from_entries(self.iter_from(cursor.unwrap_or(0)).map(|(key, value)| {
            let (entry, weight) = describe_entry(key, value);
            (hash_key(key), entry, weight)
        }))
    }
}

#[cfg(test)]
mod tests {
    use alloc::collections::BTreeMap;
    use alloc::vec::Vec;

    use proptest::prelude::*;

    use super::*;

    /// The multiplicative inverse of the hash's factor, with which an adversary chooses positions.
    const INVERSE_FACTOR: u64 = 0xf1de_83e1_9937_733d;

    fn measure_depth<V>(link: &Link<V>) -> usize {
        link.as_ref().map_or(0, |node| 1 + node.children.iter().map(measure_depth).max().unwrap_or(0))
    }

    fn generate_key() -> impl Strategy<Value = u64> {
        let colliding_key = (-40_i64..40).prop_map(|position| (position as u64).wrapping_mul(INVERSE_FACTOR));
        prop_oneof![0_u64..60, colliding_key]
    }

    proptest! {
        #[test]
        fn matches_btree_map(operations in prop::collection::vec((0..3, generate_key(), generate_key()), 0..300)) {
            let (mut map, mut expected) = (IdMap::new(), BTreeMap::new());
            for (value, (operation, key, start_key)) in operations.into_iter().enumerate() {
                let (old_value, expected_entry) = match operation {
                    0 => (map.remove(key), expected.remove(&hash_key(key))),
                    _ => (map.insert(key, value), expected.insert(hash_key(key), (key, value))),
                };
                prop_assert_eq!(old_value, expected_entry.map(|(_, value)| value));
                let start = hash_key(start_key);
                prop_assert_eq!(map.get(start_key), expected.get(&start).map(|(_, value)| value));
                let entries = Vec::from_iter(map.iter_from(start).map(|(key, value)| (key, *value)));
                prop_assert_eq!(entries, Vec::from_iter(expected.range(start..).map(|(_, entry)| *entry)));
            }
        }
    }

    #[test]
    fn bounds_depth_for_sequential_and_adversarial_keys() {
        assert_eq!(hash_key(INVERSE_FACTOR), 1);
        for (factor, max_depth) in [(1, 20), (INVERSE_FACTOR, 65)] {
            let mut map = IdMap::new();
            for index in 0..100_000_u64 {
                map.insert(index.wrapping_mul(factor), ());
            }
            assert!(measure_depth(&map.root) <= max_depth);
        }
    }
}
