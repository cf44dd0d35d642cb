//! A small market whose swaps are the load of other tests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::Reference;
use kenvat_client::interface::{Amount, LedgerOptions, NoArguments, Outcome, Supply, Terms};
use kenvat_client::objects::{self, Purse, audit_ledger};
use kenvat_modules::SWAP_AGENT;
use kenvat_test_market::{Ledger, MarketClient};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::fixture::{Fixture, with_timeout};

pub const SUPPLY: u64 = 1_000_000_000;
/// The timeout of an offer that must not expire during a test.
pub const LONG_OFFER_TIMEOUT: Duration = Duration::from_secs(3600);
/// What each side of a swap gives.
const GIVEN_UNITS: [u64; 2] = [3, 7];
const SWAPS_PER_ROUND: u64 = 30;

/// Two ledgers and an agent. Side `i` pays from treasury `i` into the other side's purse of that ledger.
#[derive(Clone)]
pub struct Market {
    pub agent: Reference,
    pub treasuries: Vec<Purse>,
    payee_purses: Vec<Purse>,
    next_swap_id: Arc<AtomicU64>,
    /// For each side, the number of receipts with the outcome `Paid`.
    paid_counts: Arc<[AtomicU64; 2]>,
}

impl MarketClient for &Fixture {
    type Reference = Reference;
    type Error = anyhow::Error;

    async fn spawn_vat(&mut self, module: &[u8]) -> Result<Reference> {
        Fixture::spawn_vat(self, module, None).await
    }

    async fn create_ledger(&mut self, options: &LedgerOptions<Reference>) -> Result<Reference> {
        Ok(self.home.create_ledger(options).await?.root.0)
    }

    async fn fetch_reference(&mut self, target: &Reference, method: &'static str) -> Result<Reference> {
        Ok(target.call_typed(method, &NoArguments).await?)
    }
}

impl Market {
    pub async fn create(fixture: &Fixture) -> Result<Self> {
        let agent = fixture.spawn_vat(SWAP_AGENT, None).await?;
        let (mut treasuries, mut payee_purses) = (Vec::new(), Vec::new());
        for name in ["first", "second"] {
            let ledger = Ledger::create(&mut &*fixture, &LedgerOptions::new(name, Supply::Units(SUPPLY))).await?;
            treasuries.push(Purse(ledger.treasury));
            payee_purses.push(objects::Ledger(ledger.public_facet).create_purse().await?);
        }
        Ok(Self { agent, treasuries, payee_purses, next_swap_id: Arc::default(), paid_counts: Arc::default() })
    }

    pub fn allocate_swap_id(&self) -> u64 {
        self.next_swap_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Sends the offer at once, and returns its outcome.
    pub fn make_offer(&self, side: usize, swap_id: u64, timeout: Duration) -> impl Future<Output = Result<Outcome>> {
        let terms = Terms::new(GIVEN_UNITS[side], GIVEN_UNITS[1 - side]).with_data(&swap_id).with_timeout(timeout);
        let receipt = self.treasuries[side].make_offer(swap_id, &self.agent, &self.payee_purses[1 - side], &terms);
        async move {
            let outcome = with_timeout(receipt).await??.outcome;
            self.paid_counts[side].fetch_add(u64::from(outcome == Outcome::Paid), Ordering::Relaxed);
            Ok(outcome)
        }
    }

    pub async fn assert_swap_is_paid(&self) -> Result<()> {
        let swap_id = self.allocate_swap_id();
        let outcomes = try_join_all([0, 1].map(|side| self.make_offer(side, swap_id, LONG_OFFER_TIMEOUT))).await?;
        assert_eq!(outcomes, [Outcome::Paid; 2]);
        Ok(())
    }

    /// A third of the swaps race a cancel against the second offer, and a third race their deadline.
    async fn run_racing_swap(&self, swap_id: u64) -> Result<[Outcome; 2]> {
        let timeout =
            if swap_id % 3 == 2 { Duration::from_millis(swap_id % 20 + 1) } else { Duration::from_millis(300) };
        let [first, second] = [0, 1].map(|side| self.make_offer(side, swap_id, timeout));
        if swap_id % 3 == 1 {
            tokio::time::sleep(Duration::from_millis(swap_id % 10)).await;
            self.treasuries[0].cancel_offer(swap_id).await?;
        }
        let outcomes = [first.await?, second.await?];
        assert_eq!(outcomes[0], outcomes[1], "swap {swap_id} paid one side");
        Ok(outcomes)
    }

    pub async fn run_round(&self) -> Result<Vec<[Outcome; 2]>> {
        try_join_all((0..SWAPS_PER_ROUND).map(|_| self.run_racing_swap(self.allocate_swap_id()))).await
    }

    /// Runs rounds of swaps on another thread until `disturbance`, which may block, has ended.
    pub async fn run_swaps_during(
        &self,
        fixture: &Fixture,
        disturbance: impl Future<Output = Result<()>>,
    ) -> Result<Vec<[Outcome; 2]>> {
        let market = self.clone();
        let run_round = move |_| {
            let market = market.clone();
            async move { market.run_round().await }
        };
        let disturb = |_: &Fixture| block_in_place(|| Handle::current().block_on(disturbance));
        Ok(fixture.run_under_load(run_round, disturb).await?.concat())
    }

    /// No offer may be open.
    pub async fn assert_balances_match_receipts(&self) -> Result<()> {
        for (side, given_units) in GIVEN_UNITS.into_iter().enumerate() {
            let paid_units = self.paid_counts[side].load(Ordering::Relaxed) * given_units;
            assert_eq!(with_timeout(self.payee_purses[side].get_balance()).await??, Amount::Units(paid_units));
            assert_eq!(with_timeout(self.treasuries[side].get_balance()).await??, Amount::Units(SUPPLY - paid_units));
        }
        Ok(())
    }

    pub async fn assert_conserved(&self) -> Result<()> {
        for treasury in &self.treasuries {
            let report = audit_ledger(&treasury.get_ledger().await?.0).await?;
            assert_eq!(report.purse_total + report.hold_total, SUPPLY.into(), "{report:?}");
        }
        Ok(())
    }
}
