//! Steps of all clocks, and the operator's reset of a shard's time.

use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{Handle, IdempotencyKey, NoArguments, Receipt, Result, Statement, Status, Terms};
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::usage::{UsageAnswer, UsageKey, UsageQuery};

use crate::market::{Market, TEST_AGENT, UNITS, assert_error};

const MINUTE: Duration = Duration::from_secs(60);
const TWO_DAYS_US: i64 = 48 * 3_600_000_000;

/// Sets the clocks two days ahead for 4 s.
pub fn jump_ahead(market: &mut Market, has_failover: bool, while_ahead: impl FnOnce(&mut Market)) {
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

#[test]
fn idle_shard_that_is_ahead_keeps_its_elapsed_time_across_leaders() {
    for is_step_before_offer in [true, false] {
        let mut market = Market::default();
        let purse = market.open_ledger(UNITS).treasury;
        if is_step_before_offer {
            market.cluster().set_clock_offset(-TWO_DAYS_US);
        }
        let offer = market.make_offer(purse, TEST_AGENT, purse, Terms::new(1, 1).with_timeout(10 * MINUTE));
        market.run_until_idle();
        market.cluster().set_clock_offset(-TWO_DAYS_US);
        for _ in 0..3 {
            market.advance_time(6 * MINUTE);
            market.crash_all_shards();
        }
        market.advance_time(MINUTE);
        assert!(market.poll_reply::<Receipt>(offer.call).is_none());
        market.advance_time(MINUTE + Duration::from_secs(30));
        let receipt = market.poll_reply::<Receipt>(offer.call);
        assert!(receipt.is_some(), "the offer is still open with is_step_before_offer {is_step_before_offer}");
    }
}

pub fn reset_time(market: &mut Market) {
    market.cluster().reset_time();
    market.advance_time(Duration::from_millis(100));
}

#[test]
fn reference_that_has_expired_stays_expired_after_a_reset() -> Result {
    let mut market = Market::default();
    let (purse, home) = (market.open_ledger(UNITS).treasury, market.home);
    let fixture = market.spawn_fixture().root;
    let set_expiry = |market: &mut Market, reference, lifetime: Duration| {
        let expiry_us = market.get_time_us() + lifetime.as_micros() as u64;
        let methods = ["get_balance", "deposit", "get_usage"];
        let restricted = market.call(fixture, "restrict_reference", &(reference, methods, expiry_us)).unwrap();
        [market.attenuate(reference, None, Some(expiry_us)).unwrap(), restricted]
    };
    let lasting_purses = set_expiry(&mut market, purse, 10_000 * MINUTE);
    let mut expired_purses = set_expiry(&mut market, purse, 60 * MINUTE).to_vec();
    let expired_homes = set_expiry(&mut market, home, 60 * MINUTE);
    jump_ahead(&mut market, false, |market| expired_purses.extend(set_expiry(market, purse, Duration::from_secs(1))));
    reset_time(&mut market);
    for _ in 0..2 {
        let narrowed_purses = set_expiry(&mut market, expired_purses[0], MINUTE);
        for &reference in expired_purses.iter().chain(&narrowed_purses) {
            assert_error(market.call::<u64>(reference, "get_balance", &NoArguments), Status::Forbidden, "expired");
            assert!(market.transfer(purse, reference, 1).is_err());
        }
        for reference in expired_homes {
            assert_error(market.call::<()>(reference, "get_usage", &NoArguments), Status::Forbidden, "expired");
        }
        let new_purses = [purse, lasting_purses[0]].map(|reference| set_expiry(&mut market, reference, MINUTE));
        for &reference in new_purses.as_flattened().iter().chain(&lasting_purses) {
            market.assert_balance(reference, 1000);
        }
        market.crash_all_shards();
    }
    Ok(())
}

#[test]
fn reset_does_not_extend_the_retention_of_a_key() -> Result {
    for has_failover in [false, true] {
        let mut market = Market::default();
        let ledger = market.open_ledger(UNITS);
        let purse = market.open_purse(ledger, 0);
        let arguments = (purse, 1, None::<&str>, IdempotencyKey::new("rent").with_retention(MINUTE));
        market.call::<()>(ledger.treasury, "transfer", &arguments)?;
        jump_ahead(&mut market, false, |_| {});
        reset_time(&mut market);
        if has_failover {
            market.crash_all_shards();
        }
        for (delay_s, expected_balance) in [(50, 1), (25, 2)] {
            market.advance_time(Duration::from_secs(delay_s));
            market.call::<()>(ledger.treasury, "transfer", &arguments)?;
            market.assert_balance(purse, expected_balance);
        }
    }
    Ok(())
}

#[test]
fn offers_end_on_time_after_a_reset() -> Result {
    for (max_resident_offer_count, has_failover) in [(1000, false), (2, false), (2, true)] {
        let mut options = HarnessOptions::default();
        options.kernel.max_resident_offer_count = max_resident_offer_count;
        let mut market = Market::new(options);
        let purse = market.open_ledger(UNITS).treasury;
        let mut offers = Vec::new();
        let mut make_offers = |market: &mut Market, terms: Terms, expected_end: Duration| {
            offers.extend((0..40).map(|_| (market.make_offer(purse, TEST_AGENT, purse, terms.clone()), expected_end)));
            market.run_until_idle();
        };
        let (lifetime, deadline_us) = (4000 * MINUTE, market.get_time_us() + (4000 * MINUTE).as_micros() as u64);
        make_offers(&mut market, Terms::new(1, 1).with_timeout(lifetime), lifetime);
        make_offers(&mut market, Terms { deadline_us: Some(deadline_us), ..Terms::new(1, 1) }, lifetime);
        jump_ahead(&mut market, false, |market| make_offers(market, Terms::new(1, 1).with_timeout(MINUTE), MINUTE));
        reset_time(&mut market);
        if has_failover {
            market.crash_all_shards();
        }
        let (mut elapsed, margin) = (Duration::ZERO, Duration::from_secs(10));
        for time in [MINUTE - margin, MINUTE + margin, lifetime - margin, lifetime + margin] {
            market.advance_time(time - std::mem::replace(&mut elapsed, time));
            offers.retain(|(offer, expected_end)| {
                let receipt = market.poll_reply::<Receipt>(offer.call);
                assert_eq!(receipt.is_some(), *expected_end < time, "after {time:?} of {expected_end:?}");
                receipt.is_none()
            });
        }
        market.assert_balance(purse, 1000);
    }
    Ok(())
}

#[test]
fn reference_that_has_expired_on_one_shard_stays_expired_on_an_idle_one() -> Result {
    for offset_us in [0, TWO_DAYS_US] {
        let mut market = Market::default();
        let (purse, idle_home) = (market.open_ledger(UNITS).treasury, market.create_account("bob"));
        // The shard of a purse's caller checks the expiry.
        let idle_shard = market.get_vat_id(idle_home).shard();
        market.cluster().set_clock_offset(offset_us);
        let expiry_us = market.get_time_us() + 3_600_000_000;
        let expiring_purse = market.attenuate(purse, None, Some(expiry_us))?;
        let [passed_purse, lasting_purse] =
            [expiring_purse, purse].map(|reference| market.share_reference(reference, idle_home).unwrap());
        market.assert_balance(passed_purse, 1000);
        market.cluster().stop_shard(idle_shard);
        market.cluster().set_clock_offset(TWO_DAYS_US);
        market.advance_time(61 * MINUTE * u32::from(offset_us > 0) + MINUTE);
        assert_error(market.call::<u64>(expiring_purse, "get_balance", &NoArguments), Status::Forbidden, "expired");

        market.cluster().set_clock_offset(0);
        market.cluster().start_shard(idle_shard);
        reset_time(&mut market);
        market.crash_all_shards();
        assert_error(market.call::<u64>(passed_purse, "get_balance", &NoArguments), Status::Forbidden, "expired");
        let expiry_us = market.get_time_us() + 60_000_000;
        let new_purse = market.attenuate(lasting_purse, None, Some(expiry_us))?;
        market.assert_balance(new_purse, 1000);
    }
    Ok(())
}

fn sum_stored_byte_hours(market: &mut Market) -> u64 {
    let query = ShardQuery::Usage(UsageQuery {
        account: None,
        is_by_vat: false,
        first_hour: 0,
        end_hour: u64::MAX,
        period_hours: 1,
        start: UsageKey::default(),
        max_row_count: 1000,
        awaited_serial: Some(0),
    });
    let shards = market.cluster().shard_ids();
    let read_shard = |shard| match market.cluster().query_shard(shard, &query) {
        Some(ShardAnswer::Usage(UsageAnswer::Page { stored_byte_hours, .. })) => stored_byte_hours,
        answer => panic!("{answer:?}"),
    };
    shards.flat_map(read_shard).map(|(_, byte_hours)| byte_hours).sum()
}

#[test]
fn size_that_changes_while_the_clocks_are_ahead_is_billed_from_the_reset() {
    const JOURNAL_BYTES: u64 = 512 * 10_000;
    for (has_failover, journal_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut market = Market::default();
        let enable_journal = |market: &mut Market| {
            let mint = market.open_ledger(UNITS).mint;
            market.call::<()>(mint, "enable_journal", &(10_000,)).unwrap();
        };
        jump_ahead(&mut market, false, enable_journal);
        market.cluster().reset_time();
        market.advance_time(Duration::from_secs(1));
        // The operator's command repeats its request until the reset has committed.
        if has_failover {
            market.crash_all_shards()
        } else {
            market.cluster().repeat_time_reset()
        }
        (1..journal_count).for_each(|_| enable_journal(&mut market));
        market.advance_time(180 * MINUTE);
        let hourly_bytes = sum_stored_byte_hours(&mut market) / 3;
        assert!(hourly_bytes.abs_diff(journal_count * JOURNAL_BYTES) < JOURNAL_BYTES / 100, "{hourly_bytes}");
    }
}

/// See `journal/bugs/reset-revives-facet-of-idle-shard.md`.
#[test]
#[should_panic(expected = "the call must fail")]
fn known_issue_idle_shard_keeps_a_reference_expired_between_a_restart_and_the_reset() {
    let mut market = Market::default();
    let (purse, idle_home) = (market.open_ledger(UNITS).treasury, market.create_account("bob"));
    let (idle_shard, expiry_us) = (market.get_vat_id(idle_home).shard(), market.get_time_us() + 3_600_000_000);
    let expiring_purse = market.attenuate(purse, None, Some(expiry_us)).unwrap();
    let passed_purse = market.share_reference(expiring_purse, idle_home).unwrap();
    market.cluster().stop_shard(idle_shard);
    market.cluster().set_clock_offset(TWO_DAYS_US);
    market.advance_time(MINUTE);
    assert!(market.call::<u64>(expiring_purse, "get_balance", &NoArguments).is_err());

    market.cluster().set_clock_offset(0);
    market.cluster().start_shard(idle_shard);
    assert_error(market.call::<u64>(passed_purse, "get_balance", &NoArguments), Status::Forbidden, "expired");
}
