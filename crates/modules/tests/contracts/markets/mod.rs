//! Partial fills, and groups of offers.

mod fills;
mod groups;
mod order_book;
mod records;
mod sales;
mod upgrades;

use kenvat_harness::{Faults, HarnessOptions};
use kenvat_interface::{
    Amount, Fee, Fill, Handle, NoArguments, Placement, Receipt, Result, SettlementEntry, SettlementPage,
};

use crate::market::{Ledger, Market, OpenOffer, create_payout_receipt};

fn create_faulty_market(seed: u64) -> Market {
    Market::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() })
}

/// Opens a purse on the shard with index `shard_index`, modulo their number.
fn open_spread_purse(market: &mut Market, ledger: Ledger, amount: impl Into<Amount>, shard_index: u64) -> Handle {
    market.call(ledger.treasury, "withdraw", &(amount.into(), Placement::<Handle>::Spread(shard_index))).unwrap()
}

fn create_fill(offer: &OpenOffer, payout: impl Into<Amount>, spent: impl Into<Amount>) -> Fill {
    Fill::new(offer.view.id, payout, spent)
}

fn settle_fills(market: &mut Market, escrow: Handle, fills: &[Fill], fees: &[Fee]) -> Result {
    market.call(escrow, "settle", &(NoArguments, fees, fills))
}

fn create_partial_receipt(amount: impl Into<Amount>, change: impl Into<Amount>, reason: Option<&str>) -> Receipt {
    Receipt { change: Some(change.into()), reason: reason.map(Into::into), ..create_payout_receipt(amount) }
}

/// Returns the settlements of the escrow of the test's own agent.
fn read_settlements(market: &mut Market) -> Vec<SettlementEntry> {
    market.run_until_idle();
    let inspection = market.get_escrow_inspection(market.home);
    market.query::<SettlementPage>(inspection, "read_settlements").entries
}
