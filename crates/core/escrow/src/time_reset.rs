//! Ends the timeouts of offers on time after an operator has set the shard's time back.
//!
//! A timeout that began while the shard was ahead has a deadline that is late by the lead. A scan in bounded steps computes each
//! such deadline again from the steady time. An absolute deadline stays.

use kenvat_interface::OfferId;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::DELETED_AGENTS;

use crate::Escrow;
use crate::operation::{ARCHIVE_FUEL, Operation};

/// Exists until the scan has ended. A new leader repeats it from the start.
const SCAN_KEY: StateKey = StateKey::new(DELETED_AGENTS, [1, 0, 0]);
const READ_OFFER_COUNT: usize = 32;
/// A smaller difference is not worth a write.
const MIN_CORRECTION_US: u64 = 1_000_000;

/// It takes the resident offers first, because they can move to the archive.
pub struct TimeoutScan {
    resident_ids: Option<Vec<OfferId>>,
    next_archived_id: OfferId,
}

impl TimeoutScan {
    const START: Self = Self { resident_ids: None, next_archived_id: 0 };

    pub fn open(state: &mut dyn StateReader) -> Result<Option<Self>, StateError> {
        Ok(state.read_value(SCAN_KEY)?.map(|_| Self::START))
    }
}

impl Escrow {
    /// Must follow each decrease of the shard's time. `put_key` must store its key with an empty value.
    pub fn handle_time_reset(&mut self, put_key: impl FnOnce(StateKey)) {
        put_key(SCAN_KEY);
        self.timeout_scan = Some(TimeoutScan::START);
    }
}

impl Operation<'_> {
    pub fn correct_timeouts(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while let Some(scan) = &mut self.escrow.timeout_scan {
            let offers = &self.escrow.offers;
            let stored_offers = match scan.resident_ids.get_or_insert_with(|| offers.resident.list_ids(0)).pop() {
                Some(id) => Vec::from_iter(offers.resident.find_offer(id)?),
                None => {
                    let stored_offers =
                        offers.archive.read_offers(scan.next_archived_id, READ_OFFER_COUNT, self.host)?;
                    match stored_offers.get(READ_OFFER_COUNT - 1).and_then(|stored| stored.offer.id.checked_add(1)) {
                        Some(id) => scan.next_archived_id = id,
                        None => {
                            self.escrow.timeout_scan = None;
                            self.host.delete_value(SCAN_KEY);
                        }
                    }
                    self.fuel_used += ARCHIVE_FUEL;
                    stored_offers
                }
            };
            for stored in stored_offers {
                self.charge_offer(&stored);
                let Some(steady_deadline_us) = stored.offer.steady_deadline_us else { continue };
                let remaining_us = steady_deadline_us.saturating_sub(self.host.get_steady_time_us());
                let deadline_us = self.time_us.saturating_add(remaining_us);
                if stored.offer.deadline_us.saturating_sub(deadline_us) >= MIN_CORRECTION_US {
                    self.escrow.offers.modify_offer(stored, |offer| offer.deadline_us = deadline_us, self.host);
                }
            }
            if self.must_yield(max_fuel) {
                break;
            }
        }
        Ok(())
    }
}
