//! Each vat's most recent log entries, in a durable ring.

use kenvat_protocol::VatId;
use kenvat_protocol::abi::MAX_LOG_BYTES;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::StateError;
use kenvat_shard_state::keys::scan_keys;
use serde::{Deserialize, Serialize};

use super::keys::{SECTION_LOG, get_data_key, get_section_range};
use super::vat::Vat;
use crate::{Shared, VatContext, Vats};

pub const RETAINED_ENTRY_COUNT: u64 = 256;
pub const LEVEL_ERROR: u8 = 1;
pub const LEVEL_DEBUG: u8 = 4;

/// A line that a contract logged, or the failure of one of its turns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Counts the vat's entries from 1.
    pub index: u64,
    pub time_us: u64,
    /// From 1 (error) to 4 (debug).
    pub level: u8,
    /// Chosen by the contract. It may contain control characters.
    pub text: String,
}

impl Vats {
    /// Returns the retained entries after `after_index`, oldest first. Only committed turns appear.
    pub fn read_logs(
        &self,
        vat: VatId,
        after_index: u64,
        context: &mut VatContext,
    ) -> Result<Vec<LogEntry>, StateError> {
        let mut entries = Vec::<LogEntry>::new();
        if self.shared.is_local_vat(vat) {
            scan_keys(context.state, get_section_range(vat, SECTION_LOG), usize::MAX, |_, value| {
                entries.push(decode_value(value)?);
                Ok(())
            })?;
        }
        entries.retain(|entry| entry.index > after_index);
        entries.sort_unstable_by_key(|entry| entry.index);
        Ok(entries)
    }
}

impl Shared {
    /// Shortens the ring until full logs of all of the owner's vats fit into the storage allowance. One entry always fits into
    /// the least grant of the vat's heap.
    pub fn append_log(&mut self, vat: &mut Vat, level: u8, mut text: String) {
        let vat_count = self.accounts.get_usage(vat.record.account).vat_count.max(1);
        let ring_length = self
            .accounts
            .get_allowance(vat.record.account)
            .lower_limit(RETAINED_ENTRY_COUNT, vat_count * MAX_LOG_BYTES as u64)
            .max(1);
        text.truncate(text.floor_char_boundary(MAX_LOG_BYTES));
        vat.record.log_entry_count += 1;
        let entry = LogEntry { index: vat.record.log_entry_count, time_us: self.clock.time_us(), level, text };
        self.overlay.put_record(get_data_key(vat.id, SECTION_LOG, entry.index % ring_length), &entry);
        self.save_record(vat);
    }
}
