//! The turn in which a policy's approval arrives counts for the account whose operation it approves.

use std::collections::BTreeMap;

use kenvat_interface::{Decode, Handle, NoArguments, Result, Status};
use kenvat_modules::CURRENCY_ISSUER;

use crate::market::{Market, UNITS};

/// The ledger's heap grows several times for this many purses.
const PURSE_COUNT: usize = 10_000;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct UsageReport {
    pub usage: BTreeMap<String, u64>,
}

pub fn get_ledger_bytes(market: &mut Market, home: Handle) -> u64 {
    market.query::<UsageReport>(home, "get_usage").usage["ledger_bytes"]
}

/// Returns the home of `bob`, and its reference to a ledger of `alice` that has a policy.
fn share_ledger(market: &mut Market) -> (Handle, Handle) {
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let (ledger, home) = (market.open_ledger_with_policy(UNITS, Some(policy)), market.create_account("bob"));
    (home, market.share_reference(ledger.public_facet, home).unwrap())
}

fn create_purses(market: &mut Market, ledger: Handle) -> Result {
    for _ in 0..PURSE_COUNT / 100 {
        let calls = [(); 100].map(|()| market.start_call(ledger, "create_purse", &NoArguments));
        calls.into_iter().try_for_each(|call| market.wait_for_reply::<Handle>(call).map(drop))?;
    }
    Ok(())
}

#[test]
fn approved_purses_count_for_their_account_and_need_no_quota_of_the_issuer() -> Result {
    let mut market = Market::default();
    let ((home, ledger), issuer_home) = (share_ledger(&mut market), market.home);
    let issuer_bytes = get_ledger_bytes(&mut market, issuer_home);
    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    create_purses(&mut market, ledger)?;
    assert_eq!(get_ledger_bytes(&mut market, issuer_home), issuer_bytes);
    assert!(get_ledger_bytes(&mut market, home) > 0);
    Ok(())
}

#[test]
fn account_that_reaches_its_quota_is_refused_and_loses_no_approval() {
    let mut market = Market::default();
    let (home, ledger) = share_ledger(&mut market);
    market.set_quota("bob", "max_shard_ledger_bytes", 100_000);
    let error = create_purses(&mut market, ledger).unwrap_err();
    assert_eq!(error.status(), Status::QuotaExceeded, "{error}");
    assert!(get_ledger_bytes(&mut market, home) < 1 << 20);
}
