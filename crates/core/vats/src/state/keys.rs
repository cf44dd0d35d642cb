//! The keys of the vats' [`tables`].

use std::ops::RangeInclusive;

use kenvat_protocol::state::StateKey;
use kenvat_protocol::{CodeHash, Role, ShardId, VatId, tables};

pub const PAYOUT_COUNTERS_KEY: StateKey = StateKey::new(tables::PAYOUT_COUNTERS, [0; 3]);

/// Indexed by account, or by its complement for the turn of a reply: the seed of the random bytes that a failed turn has drawn. Version 0.4.0 only deletes it with the vat.
pub const SECTION_RETAINED_DRAW: u64 = 0;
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
