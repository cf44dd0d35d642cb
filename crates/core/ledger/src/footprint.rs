//! The table of what each method reads and writes. Every wait of a call for an earlier one follows from it.
//!
//! Two calls of one caller that name one purse keep their order. The only exception is a call that conflicts with no payment, which
//! need not wait for a payment's verdict.

use crate::call::{Call, Method};
use crate::ids::LedgerObject;

/// A set of the following parts of a ledger's state. All but the last two are those of the purses that the call names.
type Parts = u8;

/// Whether the purse or the spending facet is open.
const STATUS: Parts = 1;
/// The amount, the limits of the spending facets, the keys and the history.
const BALANCE: Parts = 1 << 1;
/// The listed offers. An offer is among them from its arrival on, so its verdict and its funding do not count as writes.
const OFFERS: Parts = 1 << 2;
const LISTENER: Parts = 1 << 3;
const FREEZE: Parts = 1 << 4;
/// That of the ledger's items, which belongs to its treasury.
const METADATA: Parts = 1 << 5;
/// Every call reads them.
const SETTINGS: Parts = 1 << 6;
const ALL_PURSES: Parts = 1 << 7;

const PAYMENT: Footprint = Footprint::new(STATUS | BALANCE | LISTENER | FREEZE | METADATA, BALANCE | METADATA);

#[derive(Clone, Copy)]
pub struct Footprint {
    reads: Parts,
    writes: Parts,
}

/// What a call waits for among the earlier calls of its caller in its ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// It conflicts with a payment, and follows the calls that name one of its purses.
    Balance,
    /// As [`Self::Balance`]. But after a call that asks a policy, it follows only the next kind and its own, of its purse.
    Light,
    /// As [`Self::Balance`]. It writes what a [`Self::Light`] call reads, so none overtakes it.
    Close,
    /// It follows all earlier calls and precedes all later ones, for a limited time each. Consecutive ones start together.
    Setting,
    /// As [`Self::Setting`].
    Query,
    /// It follows only settings and queries.
    Independent,
    /// An account's home or the operator has sent it. It waits for nothing, and needs no quota.
    Privileged,
}

impl Footprint {
    const fn new(reads: Parts, writes: Parts) -> Self {
        Self { reads, writes }
    }

    #[inline]
    fn conflicts_with(self, other: Self) -> bool {
        self.writes & (other.reads | other.writes) != 0 || self.reads & other.writes != 0
    }

    /// Returns whether the answer depends on the exact balance, and so on the purse's reservations.
    #[inline]
    pub fn reads_balance(self) -> bool {
        self.reads & BALANCE != 0
    }

    /// Returns whether a payout can change the answer.
    #[inline]
    pub fn observes_payouts(self) -> bool {
        self.reads & (BALANCE | ALL_PURSES) != 0
    }

    pub fn is_read_only(self) -> bool {
        self.writes == 0
    }
}

impl Call {
    #[inline]
    pub fn get_footprint(&self) -> Footprint {
        use Method::*;
        let (reads, writes) = match self.method {
            _ if self.argument_error.is_some() && self.get_key().is_none() => (STATUS, 0),
            Transfer(_) | Withdraw(_) | Offer(_) => return PAYMENT,
            GetBalance | ListItems { .. } | GetSpendingLimit | GetStatement { .. } => (STATUS | BALANCE, 0),
            FindOutcome { .. } => (STATUS | BALANCE | OFFERS, 0),
            GetItemMetadata { .. } => (METADATA, 0),
            // No call can name a new facet before it has that answer.
            Invalid(_) | GetId | GetLedger | GetFacet(_) | CreateSpendingFacet { .. } => (STATUS, 0),
            WithExpiry(..) if matches!(self.target, LedgerObject::Purse(_)) => (STATUS, 0),
            ListHolds { .. } | InspectOffer { .. } | WaitForReceipt(_) => (STATUS | OFFERS, 0),
            // Its refund can cover a debit.
            CancelOffer { .. } => (STATUS, OFFERS | BALANCE),
            SetListener(_) => (STATUS, LISTENER),
            SetPurseFrozen { .. } => (STATUS, FREEZE),
            Close if self.get_spending_facet().is_some() => (STATUS, STATUS),
            Close => (STATUS | BALANCE | OFFERS | FREEZE, STATUS),
            Configure(_) => (0, SETTINGS),
            Query(_) | RecoverPurses { .. } => (ALL_PURSES, 0),
            RevokeMint | RevokePurse(_) => (0, STATUS),
            CreatePurse(_) | GetInfo | GetTreasury | GetAuditor | RecoverMint | AwaitFacets(_) | WithExpiry(..) => {
                (0, 0)
            }
        };
        Footprint::new(reads, writes)
    }

    #[inline]
    pub fn get_order(&self) -> Order {
        match self.get_footprint() {
            _ if matches!(self.target, LedgerObject::Recovery | LedgerObject::Administration) => Order::Privileged,
            Footprint { reads: 0, writes: 0 } => Order::Independent,
            Footprint { writes: SETTINGS, .. } => Order::Setting,
            Footprint { reads: ALL_PURSES, .. } => Order::Query,
            Footprint { writes, .. } if writes & (STATUS | OFFERS) != 0 => Order::Close,
            footprint if footprint.conflicts_with(PAYMENT) => Order::Balance,
            _ => Order::Light,
        }
    }
}
