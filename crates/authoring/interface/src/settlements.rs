//! The entries of an escrow's settlement feed.

use alloc::string::String;
use alloc::vec::Vec;

use crate::{Amount, Decode, Encode, Group, PurseId};

/// One page of a shard's settlements, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct SettlementPage {
    /// Empty if the reader has caught up.
    pub entries: Vec<SettlementEntry>,
    /// The cursor of the next call.
    pub next: u64,
    /// The entries between the cursor and `entries` that are no longer retained.
    pub missed_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct SettlementEntry {
    /// Identifies the settlement among those of the agent's shard.
    pub number: u64,
    pub time_us: u64,
    /// The vat that decided the settlement.
    pub agent: u64,
    /// The agent's account.
    pub account: u64,
    pub offers: Vec<SettledOffer>,
    pub fees: Vec<SettledFee>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct SettledOffer {
    pub account: u64,
    pub give_ledger: u64,
    /// The purse that funded the offer.
    pub purse: PurseId,
    pub offer_key: u64,
    /// What has left the offer's hold in this settlement, including `change`.
    pub give: Amount,
    /// What returned to `purse`.
    pub change: Option<Amount>,
    pub payout_ledger: u64,
    /// The purse that the offer named. If that was unusable, the offer's receipt has the purse that was paid instead.
    pub destination: PurseId,
    pub payout: Amount,
    /// The units or items that the offer still gives, if it has stayed open after this fill.
    pub remainder_count: Option<u64>,
    pub subject: Option<String>,
    pub group: Option<Group>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct SettledFee {
    pub ledger: u64,
    pub destination: PurseId,
    pub amount: Amount,
}
