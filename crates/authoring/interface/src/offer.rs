//! Offers, settlements and receipts. `R` is the type of a reference.

use alloc::string::String;
use core::time::Duration;

use crate::{Amount, Data, Decode, Encode, Handle, PurseId, SettlementId};

/// Names an open offer at its escrow and its agent. It confers no authority.
pub type OfferId = u64;

/// What an offer gives and wants. It needs `timeout_us`, `deadline_us` or both; the earlier one applies.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, compact)]
pub struct Terms {
    pub give: Amount,
    /// The least that the offer accepts, from the ledger of its destination purse.
    pub want: Amount,
    /// A value for the agent, such as a swap id.
    pub data: Data,
    /// Microseconds since the Unix epoch.
    pub deadline_us: Option<u64>,
    /// Microseconds from the offer's arrival at the escrow.
    pub timeout_us: Option<u64>,
    /// Whether the offer may be cancelled before its deadline. The default is true.
    pub is_cancellable: Option<bool>,
    /// Lets the offer settle in parts, each of which pays at least this many units or items of `want`, at the offer's price.
    pub min_fill: Option<u64>,
    /// Lets the offer settle only together with the other offers of this group.
    pub group: Option<Group>,
}

/// Offers of one user to one agent that settle together or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct Group {
    /// The user chooses a new one for each group.
    pub id: u64,
    /// The number of its offers.
    pub size: u32,
}

impl Terms {
    pub fn new(give: impl Into<Amount>, want: impl Into<Amount>) -> Self {
        let (give, want) = (give.into(), want.into());
        let data = Data::default();
        Self {
            give,
            want,
            data,
            deadline_us: None,
            timeout_us: None,
            is_cancellable: None,
            min_fill: None,
            group: None,
        }
    }

    pub fn with_data(self, data: &(impl Encode + ?Sized)) -> Self {
        Self { data: Data::new(data), ..self }
    }

    pub fn with_deadline_us(self, deadline_us: u64) -> Self {
        Self { deadline_us: Some(deadline_us), ..self }
    }

    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout_us: Some(timeout.as_micros().try_into().unwrap_or(u64::MAX)), ..self }
    }

    /// Binds the offer until its deadline, as an auction requires of a bid.
    pub fn forbid_cancel(self) -> Self {
        Self { is_cancellable: Some(false), ..self }
    }

    pub fn with_min_fill(self, min_fill: u64) -> Self {
        Self { min_fill: Some(min_fill), ..self }
    }

    pub fn with_group(self, id: u64, size: u32) -> Self {
        Self { group: Some(Group { id, size }), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum Outcome {
    Paid,
    Refunded,
}

/// The end of an offer. It is sent after every purse that it mentions was credited.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Receipt<R = Handle> {
    pub outcome: Outcome,
    /// The payout to the destination purse, summed over all fills, or the refund to the source purse.
    pub amount: Amount,
    /// The part of a paid offer's `give` that returned to the source purse.
    pub change: Option<Amount>,
    /// Why the offer, or its rest after a fill, was refunded: `cancelled`, `expired`, `rejected: ...` or `declined: ...`.
    pub reason: Option<String>,
    /// The new purse that holds the payout, if the destination was unusable.
    pub purse: Option<R>,
    /// The last entry of the operator's feed that has paid the offer. A refund has none.
    pub settlement: Option<SettlementId>,
}

/// An offer as its agent sees it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, positional, extensible)]
pub struct OfferView {
    pub id: OfferId,
    /// The account that made the offer.
    pub account: u64,
    /// The vat id of the ledger that holds `give`.
    pub give_ledger: u64,
    pub give: Amount,
    pub want_ledger: u64,
    pub want: Amount,
    pub deadline_us: u64,
    pub is_cancellable: bool,
    /// The end user for whom `account` acts, if the offer came through that user's wallet.
    pub subject: Option<String>,
    pub min_fill: Option<u64>,
    pub group: Option<Group>,
    /// Distinguishes the groups of restricted tokens without a `subject`. Other offers have none.
    pub token_id: Option<u64>,
}

/// Why an offer ended without its agent's decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum CloseReason {
    Cancelled,
    Expired,
}

/// One offer's share of a settlement.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, compact)]
pub struct Allocation {
    pub offer_id: OfferId,
    /// What the offer receives from the ledger that it names. It must cover the offer's `want`.
    pub payout: Amount,
    /// The part of the offer's `give` that returns to its source purse.
    pub change: Option<Amount>,
}

/// One offer's share of a settlement, relative to its earlier fills. An offer without `min_fill` has only one.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, compact)]
pub struct Fill {
    pub offer_id: OfferId,
    /// What the offer receives from the ledger that it names.
    pub payout: Amount,
    /// The part of the offer's `give` that pays for it.
    pub spent: Amount,
    /// Whether the offer ends, and the rest of its `give` returns as change. It also ends if there is no rest.
    pub is_last: Option<bool>,
}

impl Fill {
    pub fn new(offer_id: OfferId, payout: impl Into<Amount>, spent: impl Into<Amount>) -> Self {
        Self { offer_id, payout: payout.into(), spent: spent.into(), is_last: None }
    }

    pub fn end_offer(self) -> Self {
        Self { is_last: Some(true), ..self }
    }
}

/// A share of a settlement that goes to a purse of the agent's choice.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, compact)]
pub struct Fee<R = Handle> {
    pub destination: R,
    pub amount: Amount,
}

/// What an offer is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum OfferState {
    /// The issuer's policy has not answered for this offer or for an earlier operation of its purse. No hold exists.
    AwaitingPolicy,
    /// The escrow waits for the agent, a cancel or the deadline.
    Open,
    /// The escrow has decided, and its payout or refund is on the way to the ledger.
    AwaitingPayout,
}

/// An offer as its ledger knows it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct HoldInfo {
    /// The name that the caller gave the offer.
    pub offer_key: u64,
    pub amount: Amount,
    /// The vat id of the escrow. It is absent while the offer awaits the policy.
    pub escrow: Option<u64>,
}

/// The result of inspecting one offer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct OfferInfo {
    pub state: OfferState,
    /// The vat id of the policy, agent or ledger that acts next.
    pub waiting_for: u64,
    pub give_ledger: u64,
    pub purse: PurseId,
    pub offer_key: u64,
    pub give: Amount,
    /// This field and the following ones are known while the offer is open.
    pub id: Option<OfferId>,
    pub want_ledger: Option<u64>,
    pub want: Option<Amount>,
    pub deadline_us: Option<u64>,
    /// The account that made the offer.
    pub account: Option<u64>,
    /// A suspended agent decides nothing until the operator resumes it.
    pub is_agent_suspended: Option<bool>,
    pub subject: Option<String>,
    pub min_fill: Option<u64>,
    /// The sum of the payouts of an offer with `min_fill`. Its `give` and `want` are what remains.
    pub received: Option<Amount>,
    pub group: Option<Group>,
    /// Only the ledger knows it, so the escrow's own methods omit it.
    pub is_cancellable: Option<bool>,
    /// Only the operator's `inspect_offer` reveals it.
    pub data: Data,
}

/// Selects the offers that match every field which is present.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct OfferFilter {
    /// A ledger that the offer gives or wants.
    pub ledger: Option<u64>,
    pub account: Option<u64>,
    /// The agent's vat id.
    pub agent: Option<u64>,
}
