//! Continues the lists whose cursors a Wasm ledger has issued.
//!
//! A Wasm ledger listed a purse's offers by a hash of their keys. The converted ones keep that *position*, and any other offer has
//! its key as its position, so a cursor means the same before and after the conversion.

use std::collections::BTreeMap;

use kenvat_interface::HoldInfo;
use kenvat_interface::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat_protocol::VatId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::CONVERTED_LISTS;
use kenvat_shard_state::Host;

use crate::ids::{HoldKey, PurseKey, is_local_purse};
use crate::operation::Operation;
use crate::steps::Viewer;
use crate::store::records::{get_range_from, put_record};

const WASM_KEY_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The offers of a purse in a range of positions.
pub struct OfferRange {
    /// By position and key.
    pub offers: BTreeMap<(u64, u64), HoldInfo>,
    /// The first position after the range, unless that has all further offers.
    pub end: Option<u64>,
}

fn get_ledger_key(ledger: VatId) -> StateKey {
    StateKey::new(CONVERTED_LISTS, [0, ledger.0, 0])
}

fn get_position_key(purse: PurseKey, position: u64) -> StateKey {
    StateKey::new(CONVERTED_LISTS, [purse.vat.0, purse.id, position])
}

fn get_offer_key(HoldKey { purse, offer_key }: HoldKey) -> StateKey {
    get_position_key(purse, offer_key.wrapping_mul(WASM_KEY_MULTIPLIER))
}

pub(super) fn insert_offer_position(key: HoldKey, host: &mut dyn Host) {
    put_record(get_offer_key(key), &key.offer_key, host);
}

pub(super) fn mark_converted_ledger(ledger: VatId, host: &mut dyn Host) {
    put_record(get_ledger_key(ledger), &(), host);
}

/// Returns whether this shard has converted purses of `ledger`, and no node of 0.4.0 has issued cursors for them.
pub fn has_wasm_cursors(ledger: VatId, host: &mut dyn Host) -> Result<bool, StateError> {
    Ok(host.read_value(get_ledger_key(ledger))?.is_some())
}

impl Operation<'_> {
    /// Moves the converted offers in `range`, which starts at `start`, from their keys to their positions.
    pub fn reorder_converted_offers(
        &mut self,
        purse: PurseKey,
        start: u64,
        range: &mut OfferRange,
        viewer: Viewer,
    ) -> Result<(), StateError> {
        let get_range = |position| get_range_from(get_position_key(purse, position), 2);
        if is_local_purse(purse.id) || self.host.scan_values(get_range(0), 1)?.is_empty() {
            return Ok(());
        }
        for (position, offer_key) in Vec::from_iter(range.offers.keys().copied()) {
            if self.host.read_value(get_offer_key(HoldKey { purse, offer_key }))?.is_some() {
                range.offers.remove(&(position, offer_key));
            }
        }
        let mut rows = self.host.scan_values(get_range(start), MAX_PAGE_ENTRY_COUNT + 1)?;
        let unread_position = rows.get(MAX_PAGE_ENTRY_COUNT).map(|(key, _)| key.parts[2]);
        range.end = range.end.into_iter().chain(unread_position).min();
        rows.retain(|(key, _)| range.end.is_none_or(|end| key.parts[2] < end));
        for (row_key, value) in rows {
            let offer_key = decode_value(&value)?;
            match self.find_listed_offer(HoldKey { purse, offer_key }, viewer)? {
                Some(info) => _ = range.offers.insert((row_key.parts[2], offer_key), info),
                None if self.service.steps.find_offer_key(purse, offer_key) == Some(offer_key) => {}
                None => self.host.delete_value(row_key),
            }
        }
        Ok(())
    }
}
