//! The text that each item was issued with, on the ledger's home shard. It outlives the item's redemption.
//!
//! The items of one call share one record of the text, so the call writes bytes in proportion to its own size.

use bytes::Bytes;
use kenvat_interface::limits::MAX_METADATA_BYTES;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ITEM_METADATA_IDS, METADATA_MEASUREMENTS, METADATA_TEXTS};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{Failure, Host};

use super::Store;
use super::failures::require;
use super::records::{get_range_from, put_record, read_record};
use crate::ids::Owner;
use crate::ids::{PurseKey, TREASURY};

/// What a record is charged besides its text.
const RECORD_BYTES: usize = 32;

fn get_item_key(ledger: VatId, item: u64) -> StateKey {
    StateKey::new(ITEM_METADATA_IDS, [ledger.0, item, 0])
}

/// The id of a text is the first item that got it.
fn get_text_key(ledger: VatId, text_id: u64) -> StateKey {
    StateKey::new(METADATA_TEXTS, [ledger.0, text_id, 0])
}

fn get_charged_bytes(item_count: usize, text: &str) -> u64 {
    ((item_count + 1) * RECORD_BYTES + text.len()) as u64
}

impl Store {
    fn get_issuer(&mut self, ledger: VatId, host: &mut dyn Host) -> Result<Owner, StateError> {
        Ok(self.get_purse_row(PurseKey::new(ledger, TREASURY), host)?.account().into())
    }

    /// Succeeds if each of `items` has `text` or no metadata, and the issuer has room for the new records.
    pub fn check_metadata(
        &mut self,
        ledger: VatId,
        items: &[u64],
        text: &str,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        let (size, limit) = (text.len(), MAX_METADATA_BYTES);
        require!(size <= limit, LimitExceeded, "`metadata` of {size} bytes exceeds the limit of {limit}");
        require!(!items.is_empty(), InvalidArgument, "`metadata` needs an amount with at least one item");
        let (mut new_count, mut equal_text_id) = (0, None);
        for &item in items {
            match read_record(get_item_key(ledger, item), host)? {
                None => new_count += 1,
                Some(text_id) if equal_text_id == Some(text_id) => {}
                Some(text_id) => {
                    let is_equal = host.read_value(get_text_key(ledger, text_id))?.is_some_and(|stored| stored == text);
                    require!(is_equal, InvalidArgument, "item {item} already has different metadata");
                    equal_text_id = Some(text_id);
                }
            }
        }
        if new_count == 0 {
            return Ok(());
        }
        self.get_issuer(ledger, host)?.check_bytes(get_charged_bytes(new_count, text), host)
    }

    /// Gives `text` to those of `items` that have no metadata, at the issuer's expense.
    pub fn insert_metadata(
        &mut self,
        ledger: VatId,
        items: &[u64],
        text: &str,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let (mut new_count, mut text_id) = (0, None);
        for &item in items {
            if host.read_value(get_item_key(ledger, item))?.is_none() {
                put_record(get_item_key(ledger, item), text_id.get_or_insert(item), host);
                new_count += 1;
            }
        }
        let Some(text_id) = text_id else { return Ok(()) };
        host.put_value(get_text_key(ledger, text_id), Bytes::copy_from_slice(text.as_bytes()));
        self.get_issuer(ledger, host)?.charge_bytes(get_charged_bytes(new_count, text) as i64, host)
    }

    /// Adds up to `limit` records to the size of the metadata of `ledger`, whose issuer `account` is deleted. Returns the size once it is
    /// complete, and then forgets it.
    pub fn measure_metadata(
        &mut self,
        (ledger, account): (VatId, AccountId),
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Option<u64>, StateError> {
        let progress_key = StateKey::new(METADATA_MEASUREMENTS, [ledger.0, account.0, 0]);
        let (mut table, mut first_id, mut size_bytes) =
            read_record(progress_key, host)?.unwrap_or((ITEM_METADATA_IDS, 0_u64, 0_u64));
        loop {
            let page = host.scan_page(get_range_from(StateKey::new(table, [ledger.0, first_id, 0]), 1), limit)?;
            let get_text_bytes = |value: &Bytes| if table == METADATA_TEXTS { value.len() } else { 0 };
            size_bytes +=
                page.entries.iter().map(|(_, value)| (RECORD_BYTES + get_text_bytes(value)) as u64).sum::<u64>();
            if let Some(next_key) = page.next_key {
                put_record(progress_key, &(table, next_key.parts[1], size_bytes), host);
                return Ok(None);
            }
            if table == METADATA_TEXTS {
                host.delete_value(progress_key);
                return Ok(Some(size_bytes));
            }
            (table, first_id) = (METADATA_TEXTS, 0);
        }
    }

    pub fn read_metadata(&self, ledger: VatId, item: u64, host: &mut dyn Host) -> Result<Option<String>, StateError> {
        let Some(text_id) = read_record(get_item_key(ledger, item), host)? else { return Ok(None) };
        let text = host.read_value(get_text_key(ledger, text_id))?.and_then(|text| String::from_utf8(text.into()).ok());
        text.ok_or_else(|| StateError(format!("item {item} of ledger {ledger} has no valid metadata text"))).map(Some)
    }
}
