//! The open offers, in two tiers.
//!
//! A new offer is resident: it is in memory, and in one stored record whose key is a slot index. Most offers end there, having
//! cost one put and at most one deletion, or nothing if they end in their first batch. When all slots are in use, an offer moves
//! to the archive, which is on disk only and has indexes. A large offer starts there.

mod archive;
mod group_items;
pub mod keys;
mod resident;
mod usage;

use std::ops::ControlFlow;

use bytes::Bytes;
use kenvat_interface::OfferId;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, BatchId};
use kenvat_shard_state::Host;

use self::archive::Archive;
pub use self::group_items::GroupItems;
use self::resident::ResidentOffers;
use self::usage::Usage;
use crate::offer::{Offer, get_weight};

/// A larger record is never resident, which bounds the memory of a slot.
const MAX_RESIDENT_RECORD_BYTES: usize = 512;
const MAX_FEW_ITEM_COUNT: usize = 128;

/// An offer that is in the store.
pub struct StoredOffer {
    pub offer: Offer,
    pub record_bytes: usize,
    /// `None` in the archive.
    slot_index: Option<u32>,
}

impl StoredOffer {
    fn decode(record: &[u8], slot_index: Option<u32>) -> Result<Self, StateError> {
        Ok(Self { offer: Offer::decode(record)?, record_bytes: record.len(), slot_index })
    }

    /// Returns whether its refund can fill a flow's window by itself.
    pub fn has_many_items(&self) -> bool {
        self.offer.give.items().len() > MAX_FEW_ITEM_COUNT
    }

    pub fn is_archived(&self) -> bool {
        self.slot_index.is_none()
    }

    pub fn into_weighed_offer(self) -> (Offer, u64) {
        let weight = self.get_weight();
        (self.offer, weight)
    }

    pub fn get_weight(&self) -> u64 {
        self.record_bytes.div_ceil(crate::BYTES_PER_WEIGHT) as u64
    }
}

pub struct OfferStore {
    pub resident: ResidentOffers,
    pub archive: Archive,
    pub usage: Usage,
    /// The record of the offer that was last passed to [`Self::prepare_record`].
    record: Vec<u8>,
}

impl OfferStore {
    pub fn open(max_resident_count: usize, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut usage = Usage::default();
        let archive = Archive::open(state, &mut usage)?;
        let resident =
            ResidentOffers::open(max_resident_count, state, |owner, weight| usage.add_weight(owner, weight))?;
        Ok(Self { resident, archive, usage, record: Vec::new() })
    }

    pub fn get_count(&self) -> u64 {
        self.resident.len() as u64 + self.archive.offer_count()
    }

    #[inline]
    pub fn find_offer(&self, id: OfferId, host: &mut dyn Host) -> Result<Option<StoredOffer>, StateError> {
        match self.resident.find_offer(id)? {
            None => self.archive.find_offer(id, host),
            found => Ok(found),
        }
    }

    /// Returns whether an open offer has `id`.
    #[inline]
    pub fn contains_id(&mut self, id: OfferId, host: &mut dyn Host) -> Result<bool, StateError> {
        Ok(self.resident.contains_id(id) || self.archive.contains_id(id, host)?)
    }

    /// Encodes `offer` for [`Self::insert_prepared`], and returns its weight.
    #[inline]
    pub fn prepare_record(&mut self, offer: &Offer) -> u64 {
        self.record.clear();
        offer.encode(&mut self.record);
        get_weight(&self.record)
    }

    /// Stores `offer`, whose id is not in use, and charges its account. Returns whether it has written to the archive.
    #[inline]
    pub fn insert_prepared(&mut self, offer: &Offer, host: &mut dyn Host) -> Result<bool, StateError> {
        self.usage.add_weight(offer.get_owner(), get_weight(&self.record));
        if let Some(items) = GroupItems::from_offer(offer, host) {
            items.insert_row(host);
        }
        if self.record.len() > MAX_RESIDENT_RECORD_BYTES {
            self.archive.insert_offer(offer, Bytes::copy_from_slice(&self.record), host);
            return Ok(true);
        }
        let evicted_record = self.resident.evict_if_full();
        self.resident.insert_offer(offer, &self.record);
        let Some(record) = evicted_record else { return Ok(false) };
        self.archive.insert_offer(&Offer::decode(&record)?, record, host);
        Ok(true)
    }

    /// Its account is charged until the removal has committed.
    #[inline]
    pub fn remove_offer(&mut self, stored: &StoredOffer, host: &mut dyn Host) {
        self.usage.release_after_commit(stored.offer.get_owner(), stored.get_weight());
        if let Some(items) = GroupItems::from_offer(&stored.offer, host) {
            items.delete_row(host);
        }
        match stored.slot_index {
            Some(slot_index) => self.resident.remove_offer(slot_index),
            None => self.archive.remove_offer(stored, host),
        }
    }

    /// Changes the flags or the deadline of an offer, or records a fill. It keeps its tier, as it grows by a few bytes at most.
    pub fn modify_offer(&mut self, mut stored: StoredOffer, modify: impl FnOnce(&mut Offer), host: &mut dyn Host) {
        if stored.is_archived() {
            self.archive.remove_offer(&stored, host);
        }
        modify(&mut stored.offer);
        let (owner, old_weight, weight) =
            (stored.offer.get_owner(), stored.get_weight(), self.prepare_record(&stored.offer));
        if weight < old_weight {
            self.usage.release_after_commit(owner, old_weight - weight);
        } else {
            self.usage.add_weight(owner, weight - old_weight);
        }
        match stored.slot_index {
            Some(slot_index) => self.resident.fill_slot(slot_index, &stored.offer, &self.record),
            None => self.archive.insert_offer(&stored.offer, Bytes::copy_from_slice(&self.record), host),
        }
    }

    /// Returns a lower bound of the earliest deadline that has not been reported as due.
    pub fn next_deadline_us(&self) -> Option<u64> {
        [self.resident.next_deadline_us(), self.archive.next_deadline_us()].into_iter().flatten().min()
    }

    pub fn get_usage(&self, account: AccountId) -> u64 {
        self.usage.get_weight(account)
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.resident.unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        self.resident.write_changes(batch);
        self.usage.handle_batch(batch_id);
    }

    pub fn handle_commit(&mut self, batch_id: BatchId) {
        self.usage.handle_commit(batch_id);
    }
}

/// Visits every committed entry of `table`, and stops at the first error of `visit`.
pub fn scan_table(
    state: &mut dyn StateReader,
    table: u8,
    prefix: &[u64],
    mut visit: impl FnMut([u64; 3], &[u8]) -> Result<(), StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(());
    state.scan_range(StateKey::get_prefix_range(table, prefix), &mut |key, value| {
        result = visit(key.parts, value);
        if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    result
}
