//! The calls of a random program and their observable results, without the ids and handles of one cluster.

use std::collections::BTreeMap;

use kenvat_interface::{EntryKind, Outcome};

pub const UNIT_LEDGER: usize = 0;
pub const ITEM_LEDGER: usize = 1;
pub const LEDGER_COUNT: usize = 2;
pub const ITEM_COUNT: u64 = 12;
pub const SUPPLIES: [Quantity; LEDGER_COUNT] = [1000, (1 << ITEM_COUNT) - 1];

pub const ISSUER_ACCOUNT: usize = 0;
/// The policy vetoes its calls of `create_purse`.
pub const CUSTOMER_ACCOUNT: usize = 1;
pub const AGENT_ACCOUNT: usize = 2;
/// The account of each caller. The first two callers are sessions, and the others are contracts.
pub const CALLER_ACCOUNTS: [usize; 4] = [ISSUER_ACCOUNT, CUSTOMER_ACCOUNT, ISSUER_ACCOUNT, CUSTOMER_ACCOUNT];
/// The policy vetoes every request for this many units or items.
pub const VETOED_COUNT: u64 = 3;
pub const GROUP_SIZE: u32 = 2;

/// A number of units, or a bit for each item. Disjoint sets of items add and subtract like numbers.
pub type Quantity = u64;
/// Counts the purses of all ledgers in the order in which the test has found them. Purse `n` is the treasury of ledger `n`.
pub type PurseIndex = usize;
/// Stands for each purse of a payout that the policy has vetoed. No reference reaches those.
pub const UNAPPROVED_PURSE: PurseIndex = PurseIndex::MAX;
/// Counts the calls of a program.
pub type CallId = u64;
/// The id of the first call with an offer's terms. The agent receives it as `data`.
pub type OfferTag = u64;

pub fn count_quantity(ledger: usize, quantity: Quantity) -> u64 {
    if ledger == ITEM_LEDGER { quantity.count_ones().into() } else { quantity }
}

pub fn is_covered(ledger: usize, quantity: Quantity, balance: Quantity) -> bool {
    if ledger == ITEM_LEDGER { quantity & !balance == 0 } else { quantity <= balance }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Facet {
    Full,
    Deposit,
    ReadOnly,
    /// With the call that has created it.
    Spending(CallId),
    /// This facet and the next one belong to the treasury.
    Mint,
    Public,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reference {
    pub purse: PurseIndex,
    /// How often the purse had been revoked when the reference was made.
    pub epoch: u32,
    pub facet: Facet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OfferTerms {
    pub tag: OfferTag,
    pub give: Quantity,
    pub want: Quantity,
    pub destination: Reference,
    pub is_cancellable: bool,
    /// Whether the offer expires within the phase that makes it. Other offers never expire.
    pub is_short_lived: bool,
    pub min_fill: Option<u64>,
    /// The id of a group of [`GROUP_SIZE`] offers.
    pub group: Option<u64>,
}

/// A `position` selects the partition or the shard of a new purse, if the run places purses explicitly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Method {
    CreatePurse { position: u32 },
    Withdraw { amount: Quantity, position: u32 },
    Transfer { destination: Reference, amount: Quantity, memo: u64 },
    Deposit { source: Reference, amount: Quantity, memo: u64 },
    Issue { destination: Reference, amount: Quantity },
    Redeem { source: Reference, amount: Quantity },
    MakeOffer { offer_key: u64, terms: OfferTerms },
    SubmitOffer(OfferTerms),
    WaitForReceipt,
    CancelOffer(u64),
    InspectOffer(u64),
    FindOutcome(u64),
    GetId,
    GetBalance,
    GetStatement,
    ListHolds,
    CreateSpendingFacet { limit: u64 },
    GetSpendingLimit,
    SetListener(bool),
    Close,
    SetFrozen(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerCall {
    pub caller: usize,
    pub target: Reference,
    pub method: Method,
    pub key: Option<u64>,
}

/// The two sides of a call that moves or holds an amount.
pub struct Movement {
    pub source: Reference,
    /// `None` for a new purse or a hold.
    pub destination: Option<Reference>,
    pub amount: Quantity,
    pub memo: Option<u64>,
}

impl LedgerCall {
    pub fn get_account(&self) -> usize {
        CALLER_ACCOUNTS[self.caller]
    }

    pub fn get_movement(&self) -> Option<Movement> {
        let treasury = Reference { facet: Facet::Full, ..self.target };
        let (source, destination, amount, memo) = match self.method {
            Method::Withdraw { amount, .. } => (self.target, None, amount, None),
            Method::Transfer { destination, amount, memo } => (self.target, Some(destination), amount, Some(memo)),
            Method::Deposit { source, amount, memo } => (source, Some(self.target), amount, Some(memo)),
            Method::Issue { destination, amount } => (treasury, Some(destination), amount, None),
            Method::Redeem { source, amount } => (source, Some(treasury), amount, None),
            Method::MakeOffer { terms, .. } | Method::SubmitOffer(terms) => (self.target, None, terms.give, None),
            _ => return None,
        };
        Some(Movement { source, destination, amount, memo })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub tag: OfferTag,
    pub payout: Quantity,
    pub change: Quantity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartialFill {
    pub tag: OfferTag,
    pub payout: Quantity,
    pub spent: Quantity,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Swap([OfferTag; 2]),
    Settle { shares: Vec<Share>, fills: Vec<PartialFill>, fees: Vec<(Reference, Quantity)> },
    Reject(OfferTag),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    Ledger(LedgerCall),
    /// `revoke_purse` on the home of the purse's account, or `revoke_mint` for a treasury.
    Revoke(Reference),
    /// The agent's call of its escrow.
    Decide(Decision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Failure {
    InsufficientFunds,
    Veto,
    Frozen,
    Retired,
    Forbidden,
    InvalidArgument,
    Conflict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RefundReason {
    Cancelled,
    Expired,
    Rejected,
}

/// Where a payout has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Payee {
    Destination,
    NewPurse(PurseIndex),
    /// The policy has vetoed the new purse.
    UnapprovedPurse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Receipt {
    /// `reason` is why the rest of a partly filled offer has returned.
    Paid {
        amount: Quantity,
        change: Quantity,
        payee: Payee,
        reason: Option<RefundReason>,
    },
    Refunded(Quantity, RefundReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub kind: EntryKind,
    pub amount: Quantity,
    pub counterparty: Option<PurseIndex>,
    pub offer_key: Option<u64>,
    pub memo: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Done,
    Failed(Failure),
    /// An error that the model never gives.
    Unexpected(String),
    Purse(PurseIndex),
    Number(u64),
    /// What an offer gives, or what the newest entry of a statement moves.
    OptionalAmount(Option<Quantity>),
    /// A statement whose newest entry is a `reversal`.
    Reversal,
    Holds(BTreeMap<u64, Quantity>),
    Receipt(Receipt),
    Submitted {
        offer_key: u64,
        receipt: Option<Receipt>,
    },
    /// `is_paid` is `None` if the search has not found the end of an offer. It may then be incomplete.
    Search {
        is_open: bool,
        is_paid: Option<bool>,
        is_complete: bool,
    },
}

impl Answer {
    pub fn from_search(is_open: bool, outcome: Option<Outcome>, has_next_page: bool) -> Self {
        let is_paid = outcome.map(|outcome| outcome == Outcome::Paid);
        Self::Search { is_open, is_paid, is_complete: is_paid.is_some() || !has_next_page }
    }
}

/// Something that a phase makes visible outside the ledgers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Answer(CallId, Answer),
    /// A journal entry of a purse. A `release` has no counterparty here.
    Entry(PurseIndex, Entry),
    /// A `reversal` entry, which can follow later entries of its caller.
    Reversal(PurseIndex, Quantity),
    /// The counterparty in the `release` entry of a purse's offer.
    Release {
        purse: PurseIndex,
        offer_key: u64,
        counterparty: PurseIndex,
    },
    /// The agent's `handle_offer_closed`.
    OfferClosed(OfferTag, RefundReason),
    Notification {
        destination: PurseIndex,
        source: PurseIndex,
        amount: Quantity,
        memo: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PurseState {
    pub ledger: usize,
    pub account: usize,
    pub balance: Quantity,
    /// By offer key.
    pub holds: BTreeMap<u64, Quantity>,
}

/// The fields of an audit's report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub purse_total: u64,
    pub hold_total: u64,
    pub purse_count: u64,
    pub hold_count: u64,
}

/// What can be read while no call is in progress.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The open purses.
    pub purses: BTreeMap<PurseIndex, PurseState>,
    /// What remains of the limit of each usable spending facet.
    pub limits: BTreeMap<CallId, u64>,
    pub totals: [Totals; LEDGER_COUNT],
    pub is_frozen: [bool; LEDGER_COUNT],
}

pub struct RecordedCall {
    pub id: CallId,
    pub call: Call,
    /// The calls of the phase whose answers had arrived when this one was sent.
    pub answered_calls: Vec<CallId>,
}

/// Pipelined calls, and everything that has happened until the cluster was idle again.
pub struct Phase {
    pub calls: Vec<RecordedCall>,
    /// The entries and the notifications of one purse are in their order.
    pub outputs: Vec<Output>,
    pub snapshot: Snapshot,
    /// All offers that the agent has received by the end of the phase.
    pub announced_offers: Vec<OfferTag>,
}

impl Phase {
    /// Returns whether each of two calls of the phase was sent before the other was answered.
    pub fn are_concurrent(&self, left: CallId, right: CallId) -> bool {
        let later = self.calls.iter().find(|recorded| recorded.id == left.max(right));
        later.is_some_and(|later| !later.answered_calls.contains(&left.min(right)))
    }

    pub fn find_answer(&self, call: CallId) -> Option<&Answer> {
        self.outputs.iter().find_map(|output| match output {
            Output::Answer(id, answer) if *id == call => Some(answer),
            _ => None,
        })
    }
}
