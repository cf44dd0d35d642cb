//! The keys of the vats' [`tables`].

use std::ops::{ControlFlow, RangeInclusive};

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{CodeHash, Role, ShardId, VatId, tables};

pub const PAYOUT_COUNTERS_KEY: StateKey = StateKey::new(tables::PAYOUT_COUNTERS, [0; 3]);

/// An upper bound of every time that the shard has revealed.
pub const TIME_LIMIT_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0; 3]);
/// The index of the newest vat.
pub const LAST_VAT_INDEX_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [1, 0, 0]);
pub const VAT_COUNT_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [2, 0, 0]);
/// The disk space that the shard's accounts can fill without passing a quota again.
pub const GRANTED_BYTES_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [3, 0, 0]);
/// The shard's time and its [steady time](super::steady_clock) at one recent instant.
pub const STEADY_TIME_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0, 1, 0]);
/// What the operator's resets of the shard's time have left.
pub const TIME_RESETS_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0, 2, 0]);

/// Indexed by the position in the ring of log entries.
pub const SECTION_LOG: u64 = 1;
/// Indexed by c-list page.
pub const SECTION_CLIST: u64 = 2;
/// Indexed by c-list slot.
pub const SECTION_RESTRICTION: u64 = 3;
/// The section of a vat's first heap. Each upgrade attempt uses the next one. It is indexed by page.
pub const SECTION_FIRST_HEAP: u64 = 4;
/// Page 0 is the stack, which is never stored, so its index holds the heap's header.
pub const HEAP_HEADER_INDEX: u64 = 0;

/// Returns the key part for `vat`. It omits the shard, which saves three bytes in every operation.
pub fn encode_vat(vat: VatId) -> u64 {
    vat.index() << 2 | vat.0 & 3
}

/// Reverses [`encode_vat`].
pub fn decode_vat(shard: ShardId, part: u64) -> VatId {
    VatId(VatId::new(shard, Role::Contract, part >> 2).0 | part & 3)
}

pub fn get_vat_key(table: u8, vat: VatId) -> StateKey {
    StateKey::new(table, [encode_vat(vat), 0, 0])
}

pub fn get_data_key(vat: VatId, section: u64, index: u64) -> StateKey {
    StateKey::new(tables::VAT_DATA, [encode_vat(vat), section, index])
}

pub fn get_section_range(vat: VatId, section: u64) -> RangeInclusive<StateKey> {
    StateKey::get_prefix_range(tables::VAT_DATA, &[encode_vat(vat), section])
}

/// Returns a key made of the first 192 bits of `hash`.
pub fn get_module_key(table: u8, hash: CodeHash) -> StateKey {
    let words = hash.0.as_chunks::<8>().0;
    StateKey::new(table, std::array::from_fn(|index| u64::from_le_bytes(words[index])))
}

/// Visits the first `limit` keys of `range`, and stops at the first error of `visit`.
pub fn scan_keys(
    state: &mut dyn StateReader,
    range: RangeInclusive<StateKey>,
    mut limit: usize,
    mut visit: impl FnMut(StateKey, &[u8]) -> Result<(), StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(());
    state.scan_range(range, &mut |key, value| {
        result = visit(key, value);
        limit -= 1;
        if result.is_ok() && limit > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    result
}
