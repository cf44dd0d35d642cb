//! Erases the entries that have reached their journal's maximum age. All times here are steady times.

use bytes::Bytes;
use kenvat_protocol::VatId;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::JOURNAL_EXPIRIES;
use kenvat_shard_state::Host;

use super::rings::{Journals, Ring};
use crate::store::records::{find_first_key, get_range_from};

/// The entries that one step erases.
const MAX_ERASED_COUNT: u64 = 256;
/// Lets entries collect, so that a busy ledger does not run a step for each.
const EXPIRY_DELAY_US: u64 = 1_000_000;

/// The journals that have a maximum age and entries, in the order of their next expiry.
pub struct ExpiryQueue {
    /// No stored key is before it. A scan starts here, because it takes time for every deleted key that it passes.
    first_key: Option<StateKey>,
}

fn get_queue_key(expiry_us: u64, vat: VatId) -> StateKey {
    StateKey::new(JOURNAL_EXPIRIES, [expiry_us, vat.0, 0])
}

impl Ring {
    /// Returns when an entry from `time_us` is erased.
    pub fn get_expiry_us(&self, time_us: u64) -> Option<u64> {
        self.size.max_age_us.map(|max_age_us| time_us.saturating_add(max_age_us).saturating_add(EXPIRY_DELAY_US))
    }
}

impl ExpiryQueue {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self { first_key: find_first_key(StateKey::get_prefix_range(JOURNAL_EXPIRIES, &[]), state)? })
    }

    /// Replaces the expiry of `ring`, which the caller must then save.
    pub fn schedule_expiry(&mut self, ring: &mut Ring, expiry_us: Option<u64>, host: &mut dyn Host) {
        if let Some(previous_us) = std::mem::replace(&mut ring.expiry_us, expiry_us) {
            host.delete_value(get_queue_key(previous_us, ring.vat));
        }
        if let Some(key) = expiry_us.map(|expiry_us| get_queue_key(expiry_us, ring.vat)) {
            host.put_value(key, Bytes::new());
            self.first_key = Some(self.first_key.map_or(key, |first_key| first_key.min(key)));
        }
    }

    /// Returns a journal whose expiry is due.
    fn find_due_journal(&mut self, host: &mut dyn Host) -> Result<Option<VatId>, StateError> {
        let time_us = host.get_steady_time_us();
        let Some(first_key) = self.first_key.filter(|key| key.parts[0] <= time_us) else { return Ok(None) };
        let page = host.scan_page(get_range_from(first_key, 0), 1)?;
        let stored_key = page.entries.first().map(|(key, _)| *key);
        self.first_key = stored_key.or(page.next_key);
        Ok(stored_key.filter(|key| key.parts[0] <= time_us).map(|key| VatId(key.parts[1])))
    }
}

impl Journals {
    /// Returns the steady time at which [`Self::erase_expired_entries`] next has work.
    pub fn next_expiry_steady_us(&self) -> Option<u64> {
        self.expiries.first_key.map(|key| key.parts[0])
    }

    /// Erases some of the expired entries of one journal.
    pub fn erase_expired_entries(&mut self, host: &mut dyn Host) -> Result<(), StateError> {
        let Some(vat) = self.expiries.find_due_journal(host)? else { return Ok(()) };
        let create_error = || StateError(format!("vat {vat} has an expiry but no journal"));
        let ring = self.rings.find_ring(vat, host)?.ok_or_else(create_error)?;
        let cutoff_us = host.get_steady_time_us().checked_sub(ring.size.max_age_us.unwrap_or(u64::MAX));
        let (first_number, mut expiry_us) = (ring.get_first_number(), None);
        for record in
            ring.read_records(first_number..ring.get_next_number().min(first_number + MAX_ERASED_COUNT + 1), host)?
        {
            let time_us = record.get_steady_time_us();
            if Some(time_us) > cutoff_us || record.number == first_number + MAX_ERASED_COUNT {
                expiry_us = ring.get_expiry_us(time_us);
                break;
            }
            host.delete_value(ring.get_record_key(record.number));
            ring.position.last_erased_number = record.number;
        }
        self.expiries.schedule_expiry(ring, expiry_us, host);
        ring.save(host);
        Ok(())
    }
}
