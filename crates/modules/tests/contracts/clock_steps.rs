//! Steps of all clocks, and the operator's reset of a shard's time.

use std::time::Duration;

use kenvat_interface::{Handle, IdempotencyKey, Result, Statement};

use crate::market::{Market, UNITS};

const MINUTE: Duration = Duration::from_secs(60);
const TWO_DAYS_US: i64 = 48 * 3_600_000_000;

/// Sets the clocks two days ahead for 4 s.
fn jump_ahead(market: &mut Market, has_failover: bool, while_ahead: impl FnOnce(&mut Market)) {
    market.cluster().set_clock_offset(TWO_DAYS_US);
    if has_failover {
        market.crash_all_shards();
    }
    market.advance_time(Duration::from_secs(2));
    while_ahead(market);
    market.advance_time(Duration::from_secs(2));
    market.cluster().set_clock_offset(0);
}

fn count_entries(market: &mut Market, purse: Handle) -> usize {
    market.query::<Statement>(purse, "get_statement").entries.len()
}

#[test]
fn step_of_the_clocks_shortens_no_retention_of_a_key_or_a_journal_entry() -> Result {
    for has_failover in [false, true] {
        let mut market = Market::default();
        let ledger = market.open_ledger(UNITS);
        let purse = market.open_purse(ledger, 0);
        market.call::<()>(ledger.mint, "enable_journal", &(100, 10 * MINUTE.as_micros() as u64))?;
        let pay_once = |market: &mut Market, text: &str| {
            let key = IdempotencyKey::new(text).with_retention(10 * MINUTE);
            market.call::<()>(ledger.treasury, "transfer", &(purse, 1, None::<&str>, key)).unwrap();
        };
        pay_once(&mut market, "before");
        jump_ahead(&mut market, has_failover, |market| pay_once(market, "during"));
        market.advance_time(9 * MINUTE + Duration::from_secs(50));
        ["before", "during"].into_iter().for_each(|text| pay_once(&mut market, text));
        market.assert_balance(purse, 2);
        assert_eq!(count_entries(&mut market, purse), 2);

        // The shard's time runs at half speed while it is ahead.
        market.advance_time(11 * MINUTE);
        assert_eq!(count_entries(&mut market, purse), 0);
        ["before", "during"].into_iter().for_each(|text| pay_once(&mut market, text));
        market.assert_balance(purse, 4);
    }
    Ok(())
}
