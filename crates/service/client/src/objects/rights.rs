//! Ledgers, purses, offers and the audit.

use std::time::{Duration, Instant};

use kenvat_interface::{
    AccountUsage, Amount, AuditReport, Encode, HoldInfo, IdempotencyKey, ItemRange, JournalPage, LedgerInfo, OfferId,
    OfferInfo, OutcomeSearch, Page, Placement, PurseId, PurseInfo, Receipt, Statement, SubmittedOffer, Terms,
};

use crate::audit::audit_ledger_with_timeout;
use crate::{ClientError, Reference, define_object};

define_object! {
    /// The issuer's facet of a ledger.
    pub struct Mint {
        fn get_ledger() -> Ledger;
        fn get_treasury() -> Purse;
        fn get_auditor() -> Auditor;
        fn issue(destination: &Purse, amount: &Amount, metadata: Option<&str>) -> ();
        fn redeem(source: &Purse, amount: &Amount) -> ();
        /// Stops or resumes all new debits. Open offers still end as usual.
        fn set_frozen(is_frozen: bool) -> ();
        /// In a seizable ledger, stops or resumes the debits of one purse.
        fn set_purse_frozen(purse_id: PurseId, is_frozen: bool) -> ();
        /// In a seizable ledger, moves `amount` from any purse into the treasury, once for each `key`.
        fn seize(purse_id: PurseId, amount: &Amount, memo: Option<&str>, key: Option<IdempotencyKey<'_>>) -> ();
        /// Sets whether the calls of the ledger's policy skip their approval.
        fn set_policy_exempt(is_exempt: bool) -> ();
        /// Fails unless the ledger has a policy whose vat is deleted.
        fn replace_policy(policy: &Reference) -> ();
        /// Starts a journal that retains the newest `entry_count` entries of each partition, up to an age of `max_age_us`.
        /// A later call can change only that age.
        fn enable_journal(entry_count: u64, max_age_us: Option<u64>) -> ();
    }

    /// The public facet of a ledger.
    pub struct Ledger {
        fn get_info() -> LedgerInfo;
        fn create_purse() -> Purse;
        fn get_item_metadata(item: u64) -> Option<String>;
    }

    /// The facet with which an issuer or operator inspects a ledger.
    pub struct Auditor {
        fn get_info() -> LedgerInfo;
        fn list_holds(purse_id: PurseId, cursor: Option<u64>) -> Page<HoldInfo>;
        fn inspect_offer(purse_id: PurseId, offer_key: u64) -> Option<OfferInfo>;
        fn get_usage(account: u64) -> AccountUsage;
        /// `partition` is 0, unless the ledger has a `partition_count`.
        fn list_purses(partition: u32, cursor: Option<u64>) -> Page<PurseInfo>;
        /// Lists the journal entries of `partition` from the number `cursor`.
        fn read_journal(partition: u32, cursor: Option<u64>) -> JournalPage;
    }

    /// Any facet of a purse. Every error reply means that nothing changed.
    pub struct Purse {
        fn get_id() -> PurseId;
        fn get_ledger() -> Ledger;
        fn get_balance() -> Amount;
        fn list_items(cursor: Option<u64>) -> Page<ItemRange>;
        fn list_holds(cursor: Option<u64>) -> Page<HoldInfo>;
        fn inspect_offer(offer_key: u64) -> Option<OfferInfo>;
        fn transfer(destination: &Purse, amount: &Amount, memo: Option<&str>) -> ();
        fn deposit(source: &Purse, amount: &Amount, memo: Option<&str>) -> ();
        fn withdraw(amount: &Amount) -> Purse;
        /// Resolves when the offer ends. [`Self::cancel_offer`] works as soon as this function has returned.
        fn make_offer(offer_key: u64, agent: &Reference, destination: &Purse, terms: &Terms) -> Receipt<Purse>;
        fn get_deposit_facet() -> Purse;
        fn get_read_only_facet() -> Purse;
        fn create_spending_facet(limit: u64) -> Purse;
        fn get_spending_limit() -> u64;
        /// `listener` is a [`Reference`] or a [`crate::OwnObject`].
        fn set_listener(listener: Option<&(dyn Encode + Sync)>) -> ();
        fn close() -> ();
        /// Lists the purse's journal entries, newest first.
        fn get_statement(cursor: Option<u64>) -> Statement;
        /// Searches the statement for the end of an offer. Repeat the call while the result has a `next`.
        fn find_outcome(offer_key: u64, cursor: Option<u64>) -> OutcomeSearch;
        /// Makes an offer once for each `key`, and resolves as soon as it is open at `agent` or has ended.
        fn submit_offer(key: IdempotencyKey<'_>, agent: &Reference, destination: &Purse, terms: &Terms) -> SubmittedOffer<Purse>;
        /// Resolves when the offer that was submitted under `key` has ended.
        fn wait_for_receipt(key: IdempotencyKey<'_>) -> Receipt<Purse>;
    }

    /// The operator's view of one shard's escrow.
    pub struct EscrowInspector {
        fn list_offers(cursor: Option<u64>) -> Page<OfferInfo>;
        fn inspect_offer(offer_id: OfferId) -> Option<OfferInfo>;
        fn get_usage(account: u64) -> AccountUsage;
    }
}

impl Ledger {
    /// As [`Self::create_purse`], at `placement`.
    pub fn create_purse_at(
        &self,
        placement: Placement<&Reference>,
    ) -> impl Future<Output = Result<Purse, ClientError>> + Send + use<> {
        self.0.call_typed("create_purse", &(placement,))
    }

    /// As [`Self::create_purse`], in `partition`, which is below the ledger's `partition_count`.
    pub fn create_purse_in_partition(
        &self,
        partition: u32,
    ) -> impl Future<Output = Result<Purse, ClientError>> + Send + use<> {
        self.0.call_typed("create_purse", &(partition,))
    }
}

impl Purse {
    /// As [`Self::create_spending_facet`]. The limit is renewed after each `period_us`, and agents and policies see `subject`.
    pub fn create_spending_facet_with_terms(
        &self,
        limit: u64,
        period_us: Option<u64>,
        subject: Option<&str>,
    ) -> impl Future<Output = Result<Self, ClientError>> + Send + use<> {
        self.0.call_typed("create_spending_facet", &(limit, period_us, subject))
    }

    /// As [`Self::withdraw`], into a new purse in `partition`, which is below the ledger's `partition_count`.
    pub fn withdraw_to_partition(
        &self,
        amount: &Amount,
        partition: u32,
    ) -> impl Future<Output = Result<Self, ClientError>> + Send + use<> {
        self.0.call_typed("withdraw", &(amount, partition))
    }

    /// As [`Self::withdraw`], or with a `key` as [`Self::withdraw_once`], into a new purse at `placement`.
    pub fn withdraw_to(
        &self,
        key: Option<IdempotencyKey<'_>>,
        amount: &Amount,
        placement: Placement<&Reference>,
    ) -> impl Future<Output = Result<Self, ClientError>> + Send + use<> {
        self.0.call_typed("withdraw", &(amount, placement, key))
    }

    /// As [`Self::transfer`], but a repeat with the same `key`, from any session, has no effect and gets the first outcome.
    pub fn transfer_once(
        &self,
        key: IdempotencyKey<'_>,
        destination: &Self,
        amount: &Amount,
        memo: Option<&str>,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("transfer", &(destination, amount, memo, key))
    }

    /// As [`Self::withdraw`], but a repeat with the same `key` has no effect and gets the same purse.
    pub fn withdraw_once(
        &self,
        key: IdempotencyKey<'_>,
        amount: &Amount,
        partition: Option<u32>,
    ) -> impl Future<Output = Result<Self, ClientError>> + Send + use<> {
        self.0.call_typed("withdraw", &(amount, partition, key))
    }
}

impl Mint {
    /// As [`Self::issue`], but a repeat with the same `key` has no effect and gets the first outcome.
    pub fn issue_once(
        &self,
        key: IdempotencyKey<'_>,
        destination: &Purse,
        amount: &Amount,
        metadata: Option<&str>,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("issue", &(destination, amount, metadata, key))
    }

    /// As [`Self::redeem`], but a repeat with the same `key` has no effect and gets the first outcome.
    pub fn redeem_once(
        &self,
        key: IdempotencyKey<'_>,
        source: &Purse,
        amount: &Amount,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("redeem", &(source, amount, key))
    }

    /// As [`Self::issue`], or with a `key` as [`Self::issue_once`]. The listener and the journal get `memo`.
    pub fn issue_with_memo(
        &self,
        key: Option<IdempotencyKey<'_>>,
        destination: &Purse,
        amount: &Amount,
        metadata: Option<&str>,
        memo: &str,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("issue", &(destination, amount, metadata, key, memo))
    }

    /// As [`Self::redeem`], or with a `key` as [`Self::redeem_once`]. The listener and the journal get `memo`.
    pub fn redeem_with_memo(
        &self,
        key: Option<IdempotencyKey<'_>>,
        source: &Purse,
        amount: &Amount,
        memo: &str,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("redeem", &(source, amount, key, memo))
    }
}

impl Auditor {
    /// Returns the number that the next entry of `partition` gets. An export that stops there ends although the ledger is in use.
    /// It fails if a shard that may have earlier entries is unavailable for `request_timeout`.
    pub fn get_journal_end(&self, partition: u32) -> impl Future<Output = Result<u64, ClientError>> + Send + use<> {
        let (auditor, first_attempt, start_time) = (self.clone(), self.query_journal_end(partition), Instant::now());
        async move {
            let mut answer = first_attempt.await?;
            while let (_, Some(shards)) = answer {
                if start_time.elapsed() >= auditor.0.session().request_timeout() {
                    let reason = format!("shards {shards:?} are unavailable, so their newest entries may be missing");
                    return Err(ClientError::Unavailable { reason });
                }
                answer = auditor.query_journal_end(partition).await?;
            }
            Ok(answer.0)
        }
    }

    /// As [`Self::get_journal_end`], but returns the `missing_shards` of a [`JournalPage`] instead of waiting for them.
    pub fn query_journal_end(
        &self,
        partition: u32,
    ) -> impl Future<Output = Result<(u64, Option<Vec<u32>>), ClientError>> + Send + use<> {
        // Every version of the ledger refuses a cursor beyond the end with a message that ends with that number.
        let page = self.read_journal(partition, Some(i64::MAX as u64));
        async move {
            let Err(error) = page.await else {
                return Err(ClientError::from_unexpected_reply("`read_journal` accepted a cursor beyond its end"));
            };
            let message = error.to_string();
            let parse_message = || {
                let (prefix, number) = message.split_once("exceeds the next entry number ")?;
                let shards = prefix.split_once(" are unavailable; ").and_then(|(text, _)| text.rsplit_once("shards "));
                Some((number.parse().ok()?, shards.and_then(|(_, list)| serde_json::from_str(list).ok())))
            };
            parse_message().ok_or(error)
        }
    }
}

/// Recomputes a ledger's total from its actual purses and holds on all shards, while it keeps serving.
/// `ledger` is the reference of a [`Ledger`] or an [`Auditor`].
pub async fn audit_ledger(ledger: &Reference) -> Result<AuditReport, ClientError> {
    audit_ledger_with_timeout(ledger, Duration::MAX).await
}

impl Purse {
    /// Requests the refund of an offer, with an [urgent](Reference::call_urgent) call. The offer's receipt tells whether
    /// it came in time.
    pub fn cancel_offer(&self, offer_key: u64) -> impl Future<Output = Result<(), crate::ClientError>> + Send + use<> {
        self.0.call_typed_urgent("cancel_offer", &(offer_key,))
    }
}
