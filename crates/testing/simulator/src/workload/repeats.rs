//! Transfers and offers that two sessions of one account request under the same idempotency key.

use std::fmt::Debug;

use futures::future::try_join;
use kenvat_interface::limits::MAX_KEY_RETENTION_US;
use kenvat_interface::{IdempotencyKey, Receipt, SubmittedOffer, Terms};
use rand::Rng;

use super::market::{Market, NON_FUNGIBLE_LEDGER, TRADER_COUNT};
use crate::client::Object;
use crate::configuration::RandomChoices;
use crate::violation::{Result, ensure};

/// The index in a [`super::market::SharedObject`] of each session that uses the keys.
const SESSION_INDEXES: [usize; 2] = [1, 2];
/// A request is repeated while it is in progress, or long after it.
pub const EARLY_REPEAT_DELAY_US: u64 = 50_000;
pub const LATE_REPEAT_DELAY_US: u64 = 3_000_000;

/// No clock jump of a run ends this retention.
fn create_key(text: &str) -> IdempotencyKey<'_> {
    IdempotencyKey { text, retention_us: MAX_KEY_RETENTION_US }
}

impl<'a> Market<'a> {
    /// Returns two purses, each given by its trader and its ledger, in both sessions. Returns `None` if a trader refuses.
    async fn fetch_purse_pairs(&self, purses: [(usize, usize); 2]) -> Result<Option<[(Object<'a>, Object<'a>); 2]>> {
        let fetch_pair = |session_index: usize| {
            let [first, second] = purses.map(|(trader, ledger)| async move {
                self.traders[trader][session_index].fetch_object("get_purse", &(ledger,)).await
            });
            try_join(first, second)
        };
        match try_join(fetch_pair(SESSION_INDEXES[0]), fetch_pair(SESSION_INDEXES[1])).await {
            Err(error) if error.is_temporary_refusal() => Ok(None),
            pairs => Ok(Some(pairs?.into())),
        }
    }

    /// Runs `request` with 0, and with 1 at most `max_delay_us` later. Both must get one outcome.
    async fn request_twice<T: Debug + PartialEq>(
        &self,
        key: &str,
        max_delay_us: u64,
        request: impl AsyncFn(usize) -> Result<T>,
    ) -> Result<T> {
        let repeat = async {
            let max_delay_us = self.simulation.random().choose_value(&[1000, EARLY_REPEAT_DELAY_US, max_delay_us]);
            self.simulation.sleep_randomly(1..max_delay_us).await;
            request(1).await
        };
        let (outcome, repeated_outcome) = try_join(request(0), repeat).await?;
        ensure!(outcome == repeated_outcome, Delivery, "key {key} gave {outcome:?} and {repeated_outcome:?}");
        self.simulation.record_coverage("keyed repeats", 1);
        Ok(outcome)
    }

    /// The final balances reveal a second effect.
    pub async fn run_keyed_transfer(&self) -> Result {
        let [payer, payee] = [(); 2].map(|()| self.simulation.random().random_range(0..TRADER_COUNT));
        let ledger = self.simulation.random().random_range(0..=NON_FUNGIBLE_LEDGER);
        let Some(pairs) = self.fetch_purse_pairs([(payer, ledger), (payee, ledger)]).await? else { return Ok(()) };
        let amount = self.debit_random_amount(payer, ledger);
        let key = format!("transfer-{}", self.simulation.random().random::<u64>());
        self.request_twice(&key, LATE_REPEAT_DELAY_US, async |index| {
            let (source, destination) = pairs[index];
            Ok(source.call_until_admitted::<()>("transfer", &(destination, &amount, (), create_key(&key))).await?)
        })
        .await?;
        self.credit_amount(payee, ledger, &amount);
        Ok(())
    }

    /// Returns `None` if no offer was made. `ledgers` are the one that the trader gives and the one that it wants.
    pub async fn make_keyed_offer(
        &self,
        key: &str,
        (trader, agent): (usize, usize),
        ledgers: [usize; 2],
        terms: &Terms,
        max_repeat_delay_us: u64,
    ) -> Result<Option<Receipt>> {
        let Some(pairs) = self.fetch_purse_pairs(ledgers.map(|ledger| (trader, ledger))).await? else {
            return Ok(None);
        };
        let submit_offer = async |index: usize| {
            let ((source, destination), agent) = (pairs[index], self.agents[agent][SESSION_INDEXES[index]]);
            let arguments = (create_key(key), agent, destination, terms);
            let offer: SubmittedOffer = source.call_until_admitted("submit_offer", &arguments).await?;
            let receipt: Receipt = source.call_until_admitted("wait_for_receipt", &(key,)).await?;
            let is_consistent = offer.receipt.as_ref().is_none_or(|early_receipt| *early_receipt == receipt);
            ensure!(is_consistent, EscrowOutcome, "key {key} gave {offer:?} and then {receipt:?}");
            Ok((offer.offer_key, receipt))
        };
        Ok(Some(self.request_twice(key, max_repeat_delay_us, submit_offer).await?.1))
    }
}
