//! The escrow's part of the shard state, tables 99 to 104. Each comment gives the key parts and the value.

use kenvat_interface::OfferId;
use kenvat_protocol::state::StateKey;

/// `[0, slot index]`: the record of a resident offer.
pub const RESIDENT_OFFERS: u8 = 99;
/// `[high half of the id, low half]`: the record of an archived offer.
pub const OFFERS_BY_ID: u8 = 100;
/// `[account, deadline_us, id]`: a copy of that record, so that expiry reads sequentially.
pub const OFFERS_BY_DEADLINE: u8 = 101;
/// `[agent, id]`: nothing, for each archived offer.
pub const OFFERS_BY_AGENT: u8 = 102;
/// `[account]`: the summary of the account's archived offers.
pub const ACCOUNT_SUMMARIES: u8 = 103;
/// `[0, agent]`: a deleted agent that may still have offers.
pub const DELETED_AGENTS: u8 = 104;

/// A ledger counts its ids up from a random base, so its offers share a prefix.
pub fn get_id_key(id: OfferId) -> StateKey {
    StateKey::new(OFFERS_BY_ID, [id >> 32, id & u64::from(u32::MAX), 0])
}
