//! FIFO queues of record slots, by key. A slot can be in several lanes, and can leave any of them in constant time.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use kenvat_protocol::HashMap;
use kenvat_protocol::prefetch::{Lookahead, prefetch_value};
use smallvec::SmallVec;

/// The index of a record in a `SlotTable`.
pub type Slot = u32;
type NodeIndex = u32;

struct Node<K> {
    key: K,
    slot: Slot,
    previous: Option<NodeIndex>,
    next: Option<NodeIndex>,
}

pub struct Lanes<K> {
    /// The first and the last node of each lane that is not empty.
    ends: HashMap<K, (NodeIndex, NodeIndex)>,
    nodes: Vec<Node<K>>,
    free_nodes: Vec<NodeIndex>,
    nodes_by_slot: Vec<SmallVec<[NodeIndex; 4]>>,
}

impl<K> Default for Lanes<K> {
    fn default() -> Self {
        Self { ends: HashMap::default(), nodes: Vec::new(), free_nodes: Vec::new(), nodes_by_slot: Vec::new() }
    }
}

impl<K: Copy + Eq + Hash> Lanes<K> {
    #[inline]
    pub fn is_empty(&self, key: K) -> bool {
        !self.ends.contains_key(&key)
    }

    /// Starts to load the last node of a lane, or the position that the lane would have in the table.
    #[inline]
    pub fn prefetch_lane(&self, key: K) {
        self.ends.get(&key).inspect(|&&(_, last)| prefetch_value(&self.nodes[last as usize]));
    }

    /// Loads what the removal of `slots` reads. Each loop follows one more pointer for all of them.
    pub fn prefetch_slots(&self, slots: &[Slot]) {
        let indexes = slots.iter().filter_map(|&slot| self.nodes_by_slot.get(slot as usize)).flatten();
        let nodes = Lookahead::from_iter(
            indexes.map(|&index| &self.nodes[index as usize]).inspect(|&node| prefetch_value(node)),
        );
        nodes.into_iter().for_each(|node| self.prefetch_lane(node.key));
    }

    pub fn get_first(&self, key: K) -> Option<Slot> {
        self.ends.get(&key).map(|&(first, _)| self.nodes[first as usize].slot)
    }

    fn find_node(&self, key: K, slot: Slot) -> Option<&Node<K>> {
        let indexes = self.nodes_by_slot.get(slot as usize)?;
        indexes.iter().map(|&index| &self.nodes[index as usize]).find(|node| node.key == key)
    }

    pub fn contains(&self, key: K, slot: Slot) -> bool {
        self.find_node(key, slot).is_some()
    }

    /// Returns the slot before `slot`. For one that is not in the lane, that is the lane's last slot.
    pub fn get_previous(&self, key: K, slot: Slot) -> Option<Slot> {
        let previous = match self.find_node(key, slot) {
            Some(node) => node.previous,
            None => self.ends.get(&key).map(|&(_, last)| last),
        };
        previous.map(|index| self.nodes[index as usize].slot)
    }

    pub fn get_next(&self, key: K, slot: Slot) -> Option<Slot> {
        self.iterate_after(key, slot).next()
    }

    pub fn iterate(&self, key: K) -> impl Iterator<Item = Slot> {
        self.iterate_from(self.ends.get(&key).map(|&(first, _)| first))
    }

    pub fn iterate_backwards(&self, key: K) -> impl Iterator<Item = Slot> {
        std::iter::successors(self.ends.get(&key).map(|&(_, last)| last), |&index| self.nodes[index as usize].previous)
            .map(|index| self.nodes[index as usize].slot)
    }

    pub fn iterate_after(&self, key: K, slot: Slot) -> impl Iterator<Item = Slot> {
        self.iterate_from(self.find_node(key, slot).and_then(|node| node.next))
    }

    fn iterate_from(&self, first: Option<NodeIndex>) -> impl Iterator<Item = Slot> {
        std::iter::successors(first, |&index| self.nodes[index as usize].next)
            .map(|index| self.nodes[index as usize].slot)
    }

    /// Iterates over the lanes of `slot`, each with the slots before and after it.
    pub fn iterate_neighbors(&self, slot: Slot) -> impl Iterator<Item = (K, Option<Slot>, Option<Slot>)> {
        let get_slot = |index: Option<NodeIndex>| index.map(|index| self.nodes[index as usize].slot);
        self.nodes_by_slot.get(slot as usize).into_iter().flatten().map(move |&index| {
            let Node { key, previous, next, .. } = self.nodes[index as usize];
            (key, get_slot(previous), get_slot(next))
        })
    }

    /// Appends `slot` to a lane, unless it is in that lane.
    pub fn push(&mut self, key: K, slot: Slot) {
        if self.contains(key, slot) {
            return;
        }
        let index = self.free_nodes.pop().unwrap_or(self.nodes.len() as NodeIndex);
        let previous = match self.ends.entry(key) {
            Entry::Occupied(mut ends) => Some(std::mem::replace(&mut ends.get_mut().1, index)),
            Entry::Vacant(ends) => {
                ends.insert((index, index));
                None
            }
        };
        if let Some(previous) = previous {
            self.nodes[previous as usize].next = Some(index);
        }
        let node = Node { key, slot, previous, next: None };
        match self.nodes.get_mut(index as usize) {
            Some(free_node) => *free_node = node,
            None => self.nodes.push(node),
        }
        if self.nodes_by_slot.len() <= slot as usize {
            self.nodes_by_slot.resize_with(slot as usize + 1, SmallVec::new);
        }
        self.nodes_by_slot[slot as usize].push(index);
    }

    /// Removes `slot` from the lanes that `is_selected`, and calls `visit_next` with each slot that followed it.
    pub fn remove(&mut self, slot: Slot, is_selected: impl Fn(K) -> bool, mut visit_next: impl FnMut(K, Slot)) {
        let Self { ends, nodes, free_nodes, nodes_by_slot } = self;
        let Some(indexes) = nodes_by_slot.get_mut(slot as usize) else { return };
        indexes.retain(|&mut index| {
            let Node { key, previous, next, .. } = nodes[index as usize];
            if !is_selected(key) {
                return true;
            }
            match (previous, next) {
                (None, None) => _ = ends.remove(&key),
                (None, Some(next)) => _ = ends.entry(key).and_modify(|ends| ends.0 = next),
                (Some(previous), None) => _ = ends.entry(key).and_modify(|ends| ends.1 = previous),
                (Some(_), Some(_)) => {}
            }
            if let Some(previous) = previous {
                nodes[previous as usize].next = next;
            }
            if let Some(next) = next {
                nodes[next as usize].previous = previous;
                visit_next(key, nodes[next as usize].slot);
            }
            free_nodes.push(index);
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_leaves_any_position_of_the_selected_lanes_only() {
        for removed_slot in 0..3 {
            let (mut lanes, mut next_slots) = (Lanes::default(), Vec::new());
            for (key, slot) in [('a', 0), ('a', 1), ('b', 1), ('a', 2), ('a', 2), ('b', 0)] {
                lanes.push(key, slot);
            }
            lanes.remove(removed_slot, |key| key == 'a', |_, next| next_slots.push(next));
            assert_eq!(next_slots, Vec::from_iter((removed_slot + 1..3).take(1)));
            lanes.push('a', 7);
            let expected_slots = Vec::from_iter([0, 1, 2, 7].into_iter().filter(|&slot| slot != removed_slot));
            assert_eq!(Vec::from_iter(lanes.iterate('a')), expected_slots);
            assert_eq!(lanes.get_previous('a', 7), Some(expected_slots[1]));
            assert_eq!(lanes.get_previous('a', 9), Some(7), "a slot outside the lane follows its last one");
            assert_eq!(Vec::from_iter(lanes.iterate('b')), [1, 0]);
        }
    }
}
