//! Ledgers, purses, offers and the audit.

use std::collections::VecDeque;

use kenvat_interface::{
    AccountUsage, Amount, Audit, AuditReport, Encode, HoldInfo, ItemRange, LedgerInfo, OfferId, OfferInfo, Page,
    PurseId, Receipt, Terms,
};

use crate::{ClientError, Reference, define_object};

const MAX_CONCURRENT_AUDIT_STEP_COUNT: usize = 64;

define_object! {
    /// The issuer's facet of a ledger.
    pub struct Mint {
        fn get_ledger() -> Ledger;
        fn get_treasury() -> Purse;
        fn get_auditor() -> Auditor;
        fn issue(destination: &Purse, amount: &Amount, metadata: Option<&str>) -> ();
        fn redeem(source: &Purse, amount: &Amount) -> ();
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
        fn cancel_offer(offer_key: u64) -> ();
        fn get_deposit_facet() -> Purse;
        fn get_read_only_facet() -> Purse;
        fn create_spending_facet(limit: u64) -> Purse;
        fn get_spending_limit() -> u64;
        /// `listener` is a [`Reference`] or a [`crate::OwnObject`].
        fn set_listener(listener: Option<&(dyn Encode + Sync)>) -> ();
        fn close() -> ();
    }

    /// The operator's view of one shard's escrow.
    pub struct EscrowInspector {
        fn list_offers(cursor: Option<u64>) -> Page<OfferInfo>;
        fn inspect_offer(offer_id: OfferId) -> Option<OfferInfo>;
        fn get_usage(account: u64) -> AccountUsage;
    }
}

/// Recomputes a ledger's total from its actual purses and holds, in bounded turns, while it keeps serving.
/// `ledger` is the reference of a [`Ledger`] or an [`Auditor`].
pub async fn audit_ledger(ledger: &Reference) -> Result<AuditReport, ClientError> {
    let start_step = |run: Option<u64>| ledger.call_typed::<Audit>("audit", &(run,));
    let mut steps = VecDeque::from([start_step(None)]);
    loop {
        let Audit { run, report } = steps.pop_front().expect("each unfinished step starts another").await?;
        if let Some(report) = report {
            return Ok(report);
        }
        // Any call advances the scan, so the window doubles in each round trip.
        steps.extend((steps.len()..MAX_CONCURRENT_AUDIT_STEP_COUNT).take(2).map(|_| start_step(Some(run))));
    }
}
