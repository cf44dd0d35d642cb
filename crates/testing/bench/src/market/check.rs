//! The final check: every purse against the outcomes that clients saw, and every ledger against its supply.

use std::cell::RefCell;

use anyhow::{Context, Result};
use kenvat_client::objects::{Purse, audit_ledger};
use kenvat_client::{ClientError, Status};
use kenvat_interface::{Amount, AuditReport};
use kenvat_protocol::HashMap;

use super::history::HistoryLine;
use super::setup::get_trader_concurrency;
use super::{JsonAmount, Market, MarketShare, PurseName};
use crate::contracts::Trader;
use crate::deployment::{poll_until, retry_overloaded};
use crate::generator::{Generator, map_concurrently};
use crate::measure::Measurements;

const BALANCES_PER_CALL: u32 = 64;
const CONCURRENT_AUDIT_COUNT: usize = 512;
const MAX_DESCRIPTION_CHARACTERS: usize = 400;

/// Returns the amounts of the trader's purses `keys`, as their ledgers report them.
pub(super) async fn read_purses(trader: &Trader, keys: &[u32]) -> Result<Vec<Amount>> {
    let (mut listed_amounts, mut next_cursor) = (HashMap::default(), Some(0));
    // A purse with very many items fails its page, and then the remaining purses are read one at a time.
    while let Some(cursor) = next_cursor
        && let Ok(page) = retry_overloaded(|| trader.get_balances(cursor, BALANCES_PER_CALL)).await
    {
        listed_amounts.extend(page.entries);
        next_cursor = page.next;
    }
    let mut amounts = Vec::with_capacity(keys.len());
    for &key in keys {
        amounts.push(match listed_amounts.remove(&u64::from(key)) {
            Some(amount) => amount,
            None => read_purse(&retry_overloaded(|| trader.get_purse(key.into())).await?).await?,
        });
    }
    Ok(amounts)
}

async fn read_purse(purse: &Purse) -> Result<Amount> {
    let result = retry_overloaded(|| purse.get_balance()).await;
    if result.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>()?.status())
        != Some(Status::LimitExceeded)
    {
        return result;
    }
    let (mut items, mut cursor) = (Vec::new(), None);
    loop {
        let page = retry_overloaded(|| purse.list_items(cursor)).await?;
        items.extend(page.entries.iter().flat_map(|range| range.first..=range.last));
        cursor = page.next;
        if cursor.is_none() {
            return Ok(Amount::Items(items));
        }
    }
}

pub(super) async fn check_purses(
    generator: &Generator,
    market: &Market,
    share: &MarketShare,
    measurements: &mut Measurements,
) -> Result<()> {
    let measurements = RefCell::new(measurements);
    let check_trader = async |trader: u32| {
        let keys = share.balances.list_keys(trader);
        let amounts = read_purses(&Trader(share.traders[&trader].reference.clone()), keys).await;
        let amounts = amounts.with_context(|| format!("cannot read the purses of trader {trader}"))?;
        let mut measurements = measurements.borrow_mut();
        for (&key, amount) in keys.iter().zip(amounts) {
            let purse = PurseName { trader, key };
            let is_uncertain = share.balances.is_uncertain(purse);
            measurements.add_count(if is_uncertain { "unchecked_purse_count" } else { "checked_purse_count" }, 1);
            if !is_uncertain && !share.balances.is_expected(purse, &amount) {
                let expected_balance = share.balances.get_balance(purse);
                let text = format!("purse {key} of trader {trader} holds {amount:?}, expected {expected_balance:?}");
                measurements.record_violation(text.chars().take(MAX_DESCRIPTION_CHARACTERS).collect());
            }
            if let Some(history) = &generator.run.history {
                let issuer = market.get_purse_issuer(key);
                let key = Some(key).filter(|&key| key != issuer);
                history.write_line(&HistoryLine::Purse { trader, issuer, key, amount: JsonAmount(amount) })?;
            }
        }
        Ok(())
    };
    let traders = share.traders.keys().copied().filter(|&trader| share.balances.has_trader(trader));
    let limit = get_trader_concurrency(generator);
    let count_purses = |&trader: &u32| share.balances.list_keys(trader).len();
    generator.run_phase("purses checked", traders, limit, count_purses, check_trader).await.map(drop)
}

async fn audit_issuer(market: &Market, issuer: usize) -> Result<AuditReport> {
    let ledger = retry_overloaded(|| market.treasuries[issuer].get_ledger()).await?;
    retry_overloaded(|| audit_ledger(&ledger.0)).await.with_context(|| format!("cannot audit issuer {issuer}"))
}

/// Waits until no ledger has a hold. A balance excludes holds, so a later refund would look like created units.
pub(super) async fn wait_for_earlier_offers(generator: &Generator, market: &Market) -> Result<()> {
    let wait_for_issuer = async |issuer: usize| {
        let subject = format!("the end of the offers that an earlier run has left open at issuer {issuer}");
        poll_until(&subject, async || Ok((audit_issuer(market, issuer).await?.hold_count == 0).then_some(()))).await
    };
    let issuers = generator.select_share(0..market.treasuries.len());
    map_concurrently(issuers, CONCURRENT_AUDIT_COUNT, wait_for_issuer).await?;
    generator.gather_values("earlier offers ended", ()).await.map(drop)
}

/// Audits this generator's share of the ledgers. If `has_every_offer_ended`, no hold may remain.
pub(super) async fn audit_ledgers(
    generator: &Generator,
    market: &Market,
    has_every_offer_ended: bool,
    measurements: &mut Measurements,
) -> Result<()> {
    let audit_issuer = async |issuer: usize| Ok((issuer, audit_issuer(market, issuer).await?));
    let issuers = generator.select_share(0..market.treasuries.len());
    for (issuer, report) in map_concurrently(issuers, CONCURRENT_AUDIT_COUNT, audit_issuer).await? {
        measurements.add_count("audited_ledger_count", 1);
        if !report.is_balanced || (has_every_offer_ended && report.hold_count > 0) {
            measurements.record_violation(format!("the audit of issuer {issuer} found {report:?}"));
        }
    }
    Ok(())
}
