//! Sets up the ledgers of the markets on which kenvat's tests trade.
//!
//! The contract tests, the fuzzer, the simulator, the tests of real processes and the history checker each reach a
//! cluster through their own client. Each implements [`MarketClient`], and shares the rest.

#[cfg(feature = "harness")]
mod harness;
pub mod sale;

use std::ops::Range;

use kenvat_interface::{Amount, ItemRange, LedgerOptions, Supply};
use kenvat_modules::CURRENCY_ISSUER;

#[cfg(feature = "harness")]
pub use self::harness::{HarnessClient, run_audit};

/// Longer than any outage or clock jump of a test, so that every `Forbidden` is a veto.
const POLICY_TIMEOUT_US: u64 = 7 * 86_400_000_000;

/// The calls that the set-up makes as the account that owns the ledgers.
#[expect(async_fn_in_trait, reason = "no caller needs the futures to be Send")]
pub trait MarketClient {
    type Reference: Clone;
    type Error;

    /// Returns the vat's root object.
    async fn spawn_vat(&mut self, module: &[u8]) -> Result<Self::Reference, Self::Error>;

    /// Returns the mint.
    async fn create_ledger(&mut self, options: &LedgerOptions<Self::Reference>)
    -> Result<Self::Reference, Self::Error>;

    /// Calls a method that has no arguments and returns a reference.
    async fn fetch_reference(
        &mut self,
        target: &Self::Reference,
        method: &'static str,
    ) -> Result<Self::Reference, Self::Error>;
}

/// The facets of one ledger.
#[derive(Clone, Copy, Debug)]
pub struct Ledger<R> {
    pub mint: R,
    pub treasury: R,
    /// Creates purses, and runs audits.
    pub public_facet: R,
}

impl<R: Clone> Ledger<R> {
    pub async fn create<C: MarketClient<Reference = R>>(
        client: &mut C,
        options: &LedgerOptions<R>,
    ) -> Result<Self, C::Error> {
        let mint = client.create_ledger(options).await?;
        Self::fetch_facets(client, mint).await
    }

    pub async fn fetch_facets<C: MarketClient<Reference = R>>(client: &mut C, mint: R) -> Result<Self, C::Error> {
        let treasury = client.fetch_reference(&mint, "get_treasury").await?;
        let public_facet = client.fetch_reference(&mint, "get_ledger").await?;
        Ok(Self { mint, treasury, public_facet })
    }
}

/// A ledger whose supply numbered traders divide into equal allocations.
#[derive(Clone, Copy, Debug)]
pub struct LedgerPlan {
    pub is_fungible: bool,
    /// The units or items that each trader starts with.
    pub allocation_count: u64,
    /// Whether a new [`CURRENCY_ISSUER`] vat approves the ledger's operations.
    pub has_policy: bool,
    /// Only a fungible ledger can have more than 1.
    pub partition_count: u32,
}

impl LedgerPlan {
    /// Returns what the traders with these indexes start with.
    pub fn get_allocation(&self, trader_indexes: Range<u64>) -> Amount {
        let items = trader_indexes.start * self.allocation_count..trader_indexes.end * self.allocation_count;
        if self.is_fungible { Amount::Units(items.end - items.start) } else { Amount::from_items(items) }
    }

    /// Creates the ledger with the allocations of `trader_count` traders in its treasury. Returns it and its policy.
    pub async fn deploy<C: MarketClient>(
        &self,
        client: &mut C,
        name: String,
        trader_count: u64,
    ) -> Result<(Ledger<C::Reference>, Option<C::Reference>), C::Error> {
        let supply_count = trader_count * self.allocation_count;
        let supply = match self.is_fungible {
            true => Supply::Units(supply_count),
            false => Supply::Items(ItemRange { first: 0, last: supply_count - 1 }),
        };
        let mut options = LedgerOptions::new(name, supply).with_partition_count(self.partition_count);
        if self.has_policy {
            options.policy = Some(client.spawn_vat(CURRENCY_ISSUER).await?);
            options.policy_timeout_us = Some(POLICY_TIMEOUT_US);
        }
        Ok((Ledger::create(client, &options).await?, options.policy))
    }
}
