//! Finds the slots of the resident holds.
//!
//! Most purses have at most one, which takes a single lookup. Callers choose the offer keys, so a hash table of those with a fixed seed
//! would not be safe.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use kenvat_protocol::HashMap;

use crate::ids::{HoldKey, PurseKey};
use crate::lanes::Slot;

/// By offer key.
enum PurseHolds {
    One(u64, Slot),
    /// It is not empty.
    Several(BTreeMap<u64, Slot>),
}

#[derive(Default)]
pub struct HoldIndex(HashMap<PurseKey, PurseHolds>);

impl HoldIndex {
    #[inline]
    pub fn get(&self, HoldKey { purse, offer_key }: HoldKey) -> Option<Slot> {
        match self.0.get(&purse)? {
            &PurseHolds::One(own_key, slot) => (own_key == offer_key).then_some(slot),
            PurseHolds::Several(slots) => slots.get(&offer_key).copied(),
        }
    }

    /// Returns whether the key is new.
    #[inline]
    pub fn insert(&mut self, HoldKey { purse, offer_key }: HoldKey, slot: Slot) -> bool {
        let holds = match self.0.entry(purse) {
            Entry::Vacant(entry) => {
                entry.insert(PurseHolds::One(offer_key, slot));
                return true;
            }
            Entry::Occupied(entry) => entry.into_mut(),
        };
        match *holds {
            PurseHolds::One(own_key, own_slot) => {
                *holds = PurseHolds::Several([(own_key, own_slot), (offer_key, slot)].into());
                own_key != offer_key
            }
            PurseHolds::Several(ref mut slots) => slots.insert(offer_key, slot).is_none(),
        }
    }

    #[inline]
    pub fn remove(&mut self, HoldKey { purse, offer_key }: HoldKey) {
        let Entry::Occupied(mut entry) = self.0.entry(purse) else { return };
        let was_last = match entry.get_mut() {
            PurseHolds::One(own_key, _) => *own_key == offer_key,
            PurseHolds::Several(slots) => slots.remove(&offer_key).is_some() && slots.is_empty(),
        };
        if was_last {
            entry.remove();
        }
    }

    /// Iterates over the slots of the purse of `first_key`, by offer key from that of `first_key` on.
    pub fn iterate_from(&self, first_key: HoldKey) -> impl Iterator<Item = Slot> {
        let (only_slot, slots) = match self.0.get(&first_key.purse) {
            Some(&PurseHolds::One(offer_key, slot)) => ((offer_key >= first_key.offer_key).then_some(slot), None),
            Some(PurseHolds::Several(slots)) => (None, Some(slots.range(first_key.offer_key..))),
            None => (None, None),
        };
        only_slot.into_iter().chain(slots.into_iter().flatten().map(|(_, &slot)| slot))
    }
}
