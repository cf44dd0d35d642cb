//! Finds the account that holds the most of a worker's vat memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use kenvat_protocol::AccountId;

/// Smaller charges are ignored, which keeps ordinary vats off this path. Eviction always keeps up with those.
pub const MIN_TRACKED_BYTES: usize = 128 << 10;

/// An account's contracts, or its system contracts. Others depend on those, so they are judged apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemoryOwner {
    pub account: AccountId,
    pub is_system: bool,
}

/// A multiset of sizes.
#[derive(Default)]
struct Sizes(BTreeMap<usize, usize>);

impl Sizes {
    /// Zero stands for no element.
    fn replace_size(&mut self, previous_bytes: usize, current_bytes: usize) {
        if current_bytes > 0 {
            *self.0.entry(current_bytes).or_default() += 1;
        }
        if let Entry::Occupied(mut entry) = self.0.entry(previous_bytes) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    fn get_max_bytes(&self) -> usize {
        self.0.last_key_value().map_or(0, |(&size_bytes, _)| size_bytes)
    }
}

#[derive(Default)]
pub struct MemoryHolders {
    bytes_by_owner: BTreeMap<MemoryOwner, usize>,
    /// Indexed by [`MemoryOwner::is_system`].
    owner_sizes: [Sizes; 2],
    system_bytes: usize,
    charge_sizes: Sizes,
}

impl MemoryHolders {
    /// Changes the size of one vat or module of `owner`.
    pub fn update_charge(&mut self, owner: MemoryOwner, previous_bytes: usize, current_bytes: usize) {
        let [previous_bytes, current_bytes] =
            [previous_bytes, current_bytes].map(|bytes| if bytes < MIN_TRACKED_BYTES { 0 } else { bytes });
        self.charge_sizes.replace_size(previous_bytes, current_bytes);
        let owner_bytes = self.bytes_by_owner.entry(owner).or_default();
        let previous_owner_bytes = std::mem::replace(owner_bytes, *owner_bytes + current_bytes - previous_bytes);
        self.owner_sizes[usize::from(owner.is_system)].replace_size(previous_owner_bytes, *owner_bytes);
        if owner.is_system {
            self.system_bytes = self.system_bytes + current_bytes - previous_bytes;
        }
    }

    pub fn get_max_charge_bytes(&self) -> usize {
        self.charge_sizes.get_max_bytes()
    }

    /// Returns whether `owner` holds more than half as much as any other of its kind. With a threshold of the maximum
    /// itself, two accounts could raise it in turns. System contracts count only once they fill half of `budget_bytes`.
    pub fn is_major_holder(&self, owner: MemoryOwner, budget_bytes: usize) -> bool {
        let max_bytes = self.owner_sizes[usize::from(owner.is_system)].get_max_bytes();
        (!owner.is_system || self.system_bytes > budget_bytes / 2 + self.get_max_charge_bytes())
            && self.bytes_by_owner.get(&owner).is_some_and(|&bytes| bytes > max_bytes / 2)
    }
}
