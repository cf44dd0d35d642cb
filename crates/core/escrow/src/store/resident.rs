//! The offers in memory, each in a slot that is stored under its index.
//!
//! Slots are reused, so the stored keys are few and short, and deletions leave no growing range of deleted keys. A slot keeps
//! its buffer, so an offer allocates nothing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use kenvat_interface::OfferId;
use kenvat_ledger::ids::Owner;
use kenvat_protocol::prefetch::prefetch_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::RESIDENT_OFFERS;
use kenvat_protocol::{AccountId, HashMap, HashSet, VatId};
use smallvec::SmallVec;

use super::{StoredOffer, scan_table};
use crate::offer::{Offer, get_weight};

/// An upper bound of what a slot's key and length add to a batch.
const KEY_BYTES: usize = 10;
/// `deadlines` is rebuilt when it has this many more entries than twice the slots.
const MIN_STALE_DEADLINE_COUNT: usize = 256;
/// Covers an ordinary offer, whose lookup then follows no further pointer.
const INLINE_RECORD_BYTES: usize = 96;

#[derive(Default)]
struct Slot {
    /// Empty in a free slot.
    record: SmallVec<[u8; INLINE_RECORD_BYTES]>,
    id: OfferId,
    account: AccountId,
    agent: VatId,
    deadline_us: u64,
    /// Whether the offer has been returned by [`ResidentOffers::pop_due_offer`].
    is_due: bool,
    /// Whether the written batches have a record under this index.
    is_stored: bool,
    is_dirty: bool,
}

#[derive(Default)]
pub struct ResidentOffers {
    max_count: usize,
    slots: Vec<Slot>,
    /// The last is used next, so that a put often replaces a deletion.
    free_indexes: Vec<u32>,
    /// Ledgers choose the ids, and no third party does.
    indexes_by_id: HashMap<OfferId, u32>,
    /// An entry stays when its offer ends, and is ignored unless its slot has that deadline.
    deadlines: BinaryHeap<Reverse<(u64, u32)>>,
    /// Passes over the slots in rotation.
    eviction_index: usize,
    dirty_indexes: Vec<u32>,
    unwritten_bytes: usize,
}

impl Slot {
    fn awaits_deadline(&self, deadline_us: u64) -> bool {
        !self.record.is_empty() && !self.is_due && self.deadline_us == deadline_us
    }
}

impl ResidentOffers {
    pub fn open(
        max_count: usize,
        state: &mut dyn StateReader,
        mut add_weight: impl FnMut(Owner, u64),
    ) -> Result<Self, StateError> {
        let mut offers = Self { max_count: max_count.max(1), ..Self::default() };
        scan_table(state, RESIDENT_OFFERS, &[0], |[_, index, _], record| {
            let index = u32::try_from(index).map_err(|_| StateError(format!("an offer has slot index {index}")))?;
            let offer = Offer::decode(record)?;
            offers.slots.resize_with(index as usize, Slot::default);
            offers.slots.push(Slot { is_stored: true, ..Slot::default() });
            offers.assign_slot(index, &offer, record);
            add_weight(offer.get_owner(), get_weight(record));
            Ok(())
        })?;
        let indexes = (0..offers.slots.len() as u32).rev();
        offers.free_indexes = indexes.filter(|&index| offers.slots[index as usize].record.is_empty()).collect();
        Ok(offers)
    }

    pub fn len(&self) -> usize {
        self.indexes_by_id.len()
    }

    pub fn contains_id(&self, id: OfferId) -> bool {
        self.indexes_by_id.contains_key(&id)
    }

    #[inline]
    pub fn find_offer(&self, id: OfferId) -> Result<Option<StoredOffer>, StateError> {
        let decode_slot = |&index: &u32| StoredOffer::decode(&self.slots[index as usize].record, Some(index));
        self.indexes_by_id.get(&id).map(decode_slot).transpose()
    }

    /// Starts to load the slots of `ids`, or the positions that new ones would have in the index.
    #[inline]
    pub fn prefetch_offers(&self, ids: &[OfferId]) {
        let indexes = ids.iter().filter_map(|id| self.indexes_by_id.get(id));
        indexes.for_each(|&index| prefetch_value(&self.slots[index as usize]));
        self.free_indexes.iter().rev().take(ids.len()).for_each(|&index| prefetch_value(&self.slots[index as usize]));
    }

    /// Returns the ids from `first_id` on, in any order.
    pub fn list_ids(&self, first_id: OfferId) -> Vec<OfferId> {
        Vec::from_iter(self.indexes_by_id.keys().copied().filter(|&id| id >= first_id))
    }

    /// Returns the deadline and the id of each offer of `accounts`.
    pub fn iterate_account_positions(&self, accounts: &HashSet<AccountId>) -> impl Iterator<Item = (u64, OfferId)> {
        let slots = self.slots.iter().filter(|slot| !slot.record.is_empty() && accounts.contains(&slot.account));
        slots.map(|slot| (slot.deadline_us, slot.id))
    }

    /// Returns the first offer to `agent` in a slot from `first_index` on, and the index of that slot.
    pub fn find_agent_offer(&self, agent: VatId, first_index: usize) -> Option<(usize, OfferId)> {
        let mut slots = self.slots.iter().enumerate().skip(first_index);
        slots.find(|(_, slot)| slot.agent == agent && !slot.record.is_empty()).map(|(index, slot)| (index, slot.id))
    }

    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// Frees one slot if none is left, and returns its record.
    #[inline]
    pub fn evict_if_full(&mut self) -> Option<Bytes> {
        if !self.free_indexes.is_empty() || self.slots.len() < self.max_count {
            return None;
        }
        self.eviction_index = (self.eviction_index + 1) % self.slots.len();
        let record = Bytes::copy_from_slice(&self.slots[self.eviction_index].record);
        self.remove_offer(self.eviction_index as u32);
        Some(record)
    }

    /// Must follow [`Self::evict_if_full`].
    #[inline]
    pub fn insert_offer(&mut self, offer: &Offer, record: &[u8]) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        self.fill_slot(index, offer, record);
    }

    /// Writes to a slot that is free, or holds an earlier version of `offer`.
    #[inline]
    pub fn fill_slot(&mut self, index: u32, offer: &Offer, record: &[u8]) {
        self.assign_slot(index, offer, record);
        self.mark_dirty(index);
        if self.deadlines.len() > 2 * self.slots.len() + MIN_STALE_DEADLINE_COUNT {
            let slots = (0..).zip(&self.slots).filter(|(_, slot)| slot.awaits_deadline(slot.deadline_us));
            self.deadlines.clear();
            self.deadlines.extend(slots.map(|(index, slot)| Reverse((slot.deadline_us, index))));
        }
    }

    #[inline]
    fn assign_slot(&mut self, index: u32, offer: &Offer, record: &[u8]) {
        let slot = &mut self.slots[index as usize];
        slot.record.clear();
        slot.record.reserve_exact(record.len());
        slot.record.extend_from_slice(record);
        (slot.id, slot.account, slot.agent) = (offer.id, offer.account, offer.agent.vat);
        (slot.deadline_us, slot.is_due) = (offer.deadline_us, false);
        self.indexes_by_id.insert(offer.id, index);
        self.deadlines.push(Reverse((offer.deadline_us, index)));
    }

    #[inline]
    pub fn remove_offer(&mut self, index: u32) {
        let slot = &mut self.slots[index as usize];
        slot.record.clear();
        self.indexes_by_id.remove(&slot.id);
        self.free_indexes.push(index);
        self.mark_dirty(index);
    }

    fn mark_dirty(&mut self, index: u32) {
        let slot = &mut self.slots[index as usize];
        self.unwritten_bytes += KEY_BYTES + slot.record.len();
        if !std::mem::replace(&mut slot.is_dirty, true) {
            self.dirty_indexes.push(index);
        }
    }

    /// Returns a lower bound of the earliest deadline that [`Self::pop_due_offer`] has not returned.
    pub fn next_deadline_us(&self) -> Option<u64> {
        self.deadlines.peek().filter(|_| self.len() > 0).map(|entry| entry.0.0)
    }

    /// Returns each offer once, after its deadline has passed.
    pub fn pop_due_offer(&mut self, time_us: u64) -> Option<(AccountId, OfferId)> {
        while let Some(&Reverse((deadline_us, index))) = self.deadlines.peek().filter(|entry| entry.0.0 <= time_us) {
            self.deadlines.pop();
            let slot = &mut self.slots[index as usize];
            if slot.awaits_deadline(deadline_us) {
                slot.is_due = true;
                return Some((slot.account, slot.id));
            }
        }
        None
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.unwritten_bytes = 0;
        for index in self.dirty_indexes.drain(..) {
            let (slot, key) = (&mut self.slots[index as usize], StateKey::new(RESIDENT_OFFERS, [0, index.into(), 0]));
            if !slot.record.is_empty() {
                batch.put(key, &slot.record);
            } else if slot.is_stored {
                batch.delete(key);
            }
            (slot.is_stored, slot.is_dirty) = (!slot.record.is_empty(), false);
        }
    }
}
