//! The interfaces of the ledger and the escrow. `docs/rights.md` specifies their behavior.

use alloc::string::String;
use alloc::vec::Vec;

pub use kenvat_interface::{
    AccountUsage, Allocation, Amount, Audit, AuditReport, CloseReason, Deposit, EntryKind, Fill, Group, HoldInfo,
    IdempotencyKey, ItemRange, JournalEntry, JournalPage, LedgerInfo, OfferId, OfferInfo, OfferState, OfferView,
    Operation, Outcome, OutcomeSearch, PolicyRequest, PurseId, PurseInfo, SettlementId, Statement, Supply, Terms,
    choose_partition, limits,
};

pub use crate::agent::{Agent, Offer, propose_settlement, reject_offer, settle_fills, settle_offers, settle_swap};
pub use crate::groups::OfferGroups;
pub use crate::sale::{StandingOffer, fill_offer, fill_offer_with_payout};
use crate::{Encode, EncodeAs, Page, Reference, Reply, Request, Result};

pub type Receipt = kenvat_interface::Receipt<PurseRef>;
pub type SubmittedOffer = kenvat_interface::SubmittedOffer<PurseRef>;
pub type Fee = kenvat_interface::Fee<PurseRef>;
pub type Placement<'a> = kenvat_interface::Placement<&'a Reference>;
pub type LedgerOptions = kenvat_interface::LedgerOptions<PolicyRef>;

/// A purse, or one of its facets. Check `purse.get_vat()` against a known ledger before trusting its answers.
#[kenvat::interface]
pub trait Purse {
    /// Returns the id that names this purse in notifications, policy requests and audits.
    fn get_id(&self) -> Result<PurseId>;
    /// Returns the public facet of the purse's ledger.
    fn get_ledger(&self) -> Result<LedgerRef>;
    /// Returns the balance, without the amounts of open offers.
    fn get_balance(&mut self, reply: &mut Reply<Amount>) -> Result;
    /// Lists the items of a non-fungible purse in ascending order.
    fn list_items(&self, cursor: Option<u64>) -> Result<Page<ItemRange>>;
    /// Lists the open offers.
    fn list_holds(&self, cursor: Option<u64>) -> Result<Page<HoldInfo>>;
    /// Tells what an offer is waiting for, or returns null if it has ended.
    fn inspect_offer(&self, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result;
    /// Moves an amount to another purse of the same ledger.
    fn transfer(&mut self, destination: PurseRef, amount: Amount, memo: Option<&str>, reply: &mut Reply) -> Result;
    /// Moves an amount from another purse of the same ledger into this one.
    fn deposit(&mut self, source: PurseRef, amount: Amount, memo: Option<&str>, reply: &mut Reply) -> Result;
    /// Moves an amount into a new purse of the caller's account.
    fn withdraw(&mut self, amount: Amount, reply: &mut Reply<PurseRef>) -> Result;
    /// Escrows `terms.give` for an agent, and returns the receipt when the offer ends. The payout goes to `destination`.
    fn make_offer(
        &mut self,
        offer_key: u64,
        agent: Reference,
        destination: PurseRef,
        terms: Terms,
        reply: &mut Reply<Receipt>,
    ) -> Result;
    /// Requests the refund of an offer. Its receipt tells whether the cancel came in time.
    #[urgent]
    fn cancel_offer(&mut self, offer_key: u64) -> Result;
    /// Returns a facet that can only receive.
    fn get_deposit_facet(&self) -> Result<PurseRef>;
    /// Returns a facet that can only read.
    fn get_read_only_facet(&self) -> Result<PurseRef>;
    /// Creates a facet that can spend `limit` units or items in all. Closing that facet revokes it.
    fn create_spending_facet(&mut self, limit: u64) -> Result<PurseRef>;
    /// Returns what a spending facet can still spend.
    fn get_spending_limit(&self) -> Result<u64>;
    /// Sets or removes the object that is told of each transfer into this purse.
    fn set_listener(&mut self, listener: Option<DepositListenerRef>) -> Result;
    /// Retires an empty purse without open offers, or revokes a spending facet.
    fn close(&mut self) -> Result;
    /// Lists the purse's journal entries, newest first.
    fn get_statement(&self, cursor: Option<u64>, reply: &mut Reply<Statement>) -> Result;
    /// Searches the statement for the end of an offer. Repeat the call while the result has a `next`.
    fn find_outcome(&self, offer_key: u64, cursor: Option<u64>) -> Result<OutcomeSearch>;
    /// Makes an offer once for each `idempotency_key`, and answers as soon as it is open at `agent` or has ended.
    fn submit_offer(
        &mut self,
        idempotency_key: IdempotencyKey<'_>,
        agent: Reference,
        destination: PurseRef,
        terms: Terms,
        reply: &mut Reply<SubmittedOffer>,
    ) -> Result;
    /// Returns the receipt of the offer that was submitted under `idempotency_key`, when that offer has ended.
    fn wait_for_receipt(&mut self, idempotency_key: IdempotencyKey<'_>, reply: &mut Reply<Receipt>) -> Result;
}

/// The public facet of a ledger.
#[kenvat::interface]
pub trait Ledger {
    fn get_info(&self) -> LedgerInfo;
    /// Creates an empty purse of the caller's account.
    fn create_purse(&mut self, reply: &mut Reply<PurseRef>);
    /// Returns the text that the item was issued with.
    fn get_item_metadata(&self, item: u64) -> Option<String>;
    /// Advances an audit. Repeat the call with the returned `run` until the result has a report.
    fn audit(&mut self, run: Option<u64>) -> Audit;
}

impl PurseRef {
    /// As [`Self::create_spending_facet`]. The limit is renewed after each `period_us`, and agents and policies see `subject`.
    pub fn create_spending_facet_with_terms(
        &self,
        limit: u64,
        period_us: Option<u64>,
        subject: Option<&str>,
    ) -> Request<'_, impl Encode, Self> {
        self.0.create_request("create_spending_facet", (limit, period_us, subject))
    }

    /// As [`Self::withdraw`], into a new purse in `partition`, which is below the ledger's `partition_count`.
    pub fn withdraw_to_partition(
        &self,
        amount: impl EncodeAs<Amount>,
        partition: u32,
    ) -> Request<'_, impl Encode, Self> {
        self.0.create_request("withdraw", (amount, partition))
    }

    /// As [`Self::withdraw`], or with a `key` as [`Self::withdraw_once`], into a new purse at `placement`.
    pub fn withdraw_to(
        &self,
        key: Option<IdempotencyKey<'_>>,
        amount: impl EncodeAs<Amount>,
        placement: Placement<'_>,
    ) -> Request<'_, impl Encode, Self> {
        self.0.create_request("withdraw", (amount, placement, key))
    }

    /// As [`Self::transfer`], but a repeat with the same `key` has no effect and gets the first outcome.
    pub fn transfer_once(
        &self,
        key: IdempotencyKey<'_>,
        destination: impl EncodeAs<Self>,
        amount: impl EncodeAs<Amount>,
        memo: Option<&str>,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("transfer", (destination, amount, memo, key))
    }

    /// As [`Self::withdraw`], but a repeat with the same `key` has no effect and gets the same purse.
    pub fn withdraw_once(
        &self,
        key: IdempotencyKey<'_>,
        amount: impl EncodeAs<Amount>,
        partition: Option<u32>,
    ) -> Request<'_, impl Encode, Self> {
        self.0.create_request("withdraw", (amount, partition, key))
    }
}

impl MintRef {
    /// As [`Self::issue`], but a repeat with the same `key` has no effect and gets the first outcome.
    pub fn issue_once(
        &self,
        key: IdempotencyKey<'_>,
        destination: impl EncodeAs<PurseRef>,
        amount: impl EncodeAs<Amount>,
        metadata: Option<&str>,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("issue", (destination, amount, metadata, key))
    }

    /// As [`Self::redeem`], but a repeat with the same `key` has no effect and gets the first outcome.
    pub fn redeem_once(
        &self,
        key: IdempotencyKey<'_>,
        source: impl EncodeAs<PurseRef>,
        amount: impl EncodeAs<Amount>,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("redeem", (source, amount, key))
    }

    /// As [`Self::issue`], or with a `key` as [`Self::issue_once`]. The listener and the journal get `memo`.
    pub fn issue_with_memo(
        &self,
        key: Option<IdempotencyKey<'_>>,
        destination: impl EncodeAs<PurseRef>,
        amount: impl EncodeAs<Amount>,
        metadata: Option<&str>,
        memo: &str,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("issue", (destination, amount, metadata, key, memo))
    }

    /// As [`Self::redeem`], or with a `key` as [`Self::redeem_once`]. The listener and the journal get `memo`.
    pub fn redeem_with_memo(
        &self,
        key: Option<IdempotencyKey<'_>>,
        source: impl EncodeAs<PurseRef>,
        amount: impl EncodeAs<Amount>,
        memo: &str,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("redeem", (source, amount, key, memo))
    }

    /// In a seizable ledger, stops or resumes the debits of one purse. Its open offers still end as usual.
    pub fn set_purse_frozen(&self, purse_id: PurseId, is_frozen: bool) -> Request<'_, impl Encode, ()> {
        self.0.create_request("set_purse_frozen", (purse_id, is_frozen))
    }

    /// In a seizable ledger, moves an amount from any purse into the treasury, once for each `key`.
    pub fn seize(
        &self,
        key: Option<IdempotencyKey<'_>>,
        purse_id: PurseId,
        amount: impl EncodeAs<Amount>,
        memo: &str,
    ) -> Request<'_, impl Encode, ()> {
        self.0.create_request("seize", (purse_id, amount, memo, key))
    }

    /// Sets whether the calls of the ledger's policy skip their approval.
    pub fn set_policy_exempt(&self, is_exempt: bool) -> Request<'_, impl Encode, ()> {
        self.0.create_request("set_policy_exempt", (is_exempt,))
    }
}

impl LedgerRef {
    /// As [`Self::create_purse`], at `placement`.
    pub fn create_purse_at(&self, placement: Placement<'_>) -> Request<'_, impl Encode, PurseRef> {
        self.0.create_request("create_purse", (placement,))
    }

    /// As [`Self::create_purse`], in `partition`, which is below the ledger's `partition_count`.
    pub fn create_purse_in_partition(&self, partition: u32) -> Request<'_, impl Encode, PurseRef> {
        self.0.create_request("create_purse", (partition,))
    }
}

/// The issuer's facet of a ledger.
#[kenvat::interface]
pub trait Mint {
    fn get_ledger(&self) -> LedgerRef;
    /// Returns the purse that holds everything that is not issued.
    fn get_treasury(&self) -> PurseRef;
    fn get_auditor(&self) -> AuditorRef;
    /// Moves an amount out of the treasury, and attaches `metadata` to each of its items for good.
    fn issue(&mut self, destination: PurseRef, amount: Amount, metadata: Option<&str>) -> Result;
    /// Moves an amount back into the treasury.
    fn redeem(&mut self, source: PurseRef, amount: Amount, reply: &mut Reply) -> Result;
    /// Gives the ledger a new policy. It fails unless the ledger has a policy whose vat is deleted.
    fn replace_policy(&mut self, policy: PolicyRef, reply: &mut Reply) -> Result;
    /// Stops or resumes all new debits. Open offers still end as usual.
    fn set_frozen(&mut self, is_frozen: bool, reply: &mut Reply);
    /// Starts a journal that retains the newest `entry_count` entries of each partition, up to an age of `max_age_us`.
    /// A later call can change only that age.
    fn enable_journal(&mut self, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply) -> Result;
}

/// The read-only facet of a whole ledger.
#[kenvat::interface]
pub trait Auditor {
    fn get_info(&self) -> LedgerInfo;
    /// Advances an audit. Repeat the call with the returned `run` until the result has a report.
    fn audit(&mut self, run: Option<u64>) -> Audit;
    fn list_holds(&self, purse_id: PurseId, cursor: Option<u64>) -> Result<Page<HoldInfo>>;
    fn inspect_offer(&self, purse_id: PurseId, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result;
    fn get_usage(&self, account: u64) -> AccountUsage;
    /// Lists the open purses of `partition`, which is 0 in an ordinary ledger.
    fn list_purses(&self, partition: u32, cursor: Option<u64>, reply: &mut Reply<Page<PurseInfo>>) -> Result;
    /// Lists the journal entries of `partition` from the number `cursor`.
    fn read_journal(&self, partition: u32, cursor: Option<u64>, reply: &mut Reply<JournalPage>) -> Result;
}

/// The methods of an account's home that recover from a leak. Restrict a home to them before giving it to a contract.
#[kenvat::interface]
pub trait RecoveryHome {
    /// Returns the mint of a ledger that the account has created. `ledger` is its vat id.
    fn recover_mint(&self, ledger: u64) -> Result<MintRef>;
    /// Invalidates every reference to that mint, its treasury and its auditor facet, and returns a new mint.
    fn revoke_mint(&mut self, ledger: u64) -> Result<MintRef>;
    /// Invalidates every reference to a purse that the account has created, and returns a new one.
    fn revoke_purse(&mut self, purse: PurseRef) -> Result<PurseRef>;
}

/// An issuer's veto over new purses, transfers and offers. `kenvat::get_sender_vat()` identifies the calling ledger.
#[kenvat::interface]
pub trait Policy {
    /// Approves an operation, or vetoes it with an error. An approved operation can still fail.
    fn approve(&mut self, request: PolicyRequest) -> Result;
}

/// Is told of the transfers into a purse. `kenvat::get_sender_vat()` identifies the calling ledger.
#[kenvat::interface]
pub trait DepositListener {
    fn handle_deposit(&mut self, deposit: Deposit) -> Result;
}

/// An escrow as its agents call it. Each method accepts only offers that were made to the calling vat.
#[kenvat::interface]
pub trait Escrow {
    /// Pays each of two offers all that the other gives.
    fn swap(&mut self, left_id: OfferId, right_id: OfferId, reply: &mut Reply);
    /// Distributes exactly what the allocated offers give.
    fn settle(&mut self, allocations: Vec<Allocation>, fees: Vec<Fee>, reply: &mut Reply);
    /// Refunds an offer, if it is still open.
    fn reject(&mut self, offer_id: OfferId, reason: &str);
}
