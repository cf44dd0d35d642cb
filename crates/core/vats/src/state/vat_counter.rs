//! Counts a shard's vats, and assigns their indices.

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_shard_state::StateOverlay;
use kenvat_shard_state::keys::{LAST_VAT_INDEX_KEY, VAT_COUNT_KEY};

pub struct VatCounter {
    last_index: u64,
    vat_count: u64,
}

impl VatCounter {
    pub fn open(overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            last_index: overlay.read_record(state, LAST_VAT_INDEX_KEY)?.unwrap_or(0),
            vat_count: overlay.read_record(state, VAT_COUNT_KEY)?.unwrap_or(0),
        })
    }

    pub fn vat_count(&self) -> u64 {
        self.vat_count
    }

    /// Returns an index that no vat of the shard has had.
    pub fn allocate_index(&mut self, overlay: &mut StateOverlay) -> u64 {
        self.last_index += 1;
        overlay.put_record(LAST_VAT_INDEX_KEY, &self.last_index);
        self.last_index
    }

    pub fn update_count(&mut self, difference: i64, overlay: &mut StateOverlay) {
        self.vat_count = self.vat_count.strict_add_signed(difference);
        overlay.put_record(VAT_COUNT_KEY, &self.vat_count);
    }
}
