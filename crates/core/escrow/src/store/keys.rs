//! The keys of the escrow's [tables](kenvat_protocol::tables).

use kenvat_interface::OfferId;
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables::OFFERS_BY_ID;

/// A ledger counts its ids up from a random base, so its offers share a prefix.
pub fn get_id_key(id: OfferId) -> StateKey {
    StateKey::new(OFFERS_BY_ID, [id >> 32, id & u64::from(u32::MAX), 0])
}
