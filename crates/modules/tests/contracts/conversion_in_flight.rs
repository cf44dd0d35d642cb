//! What clients of the releases with Wasm ledgers can have begun when the ledgers are converted: calls, lists and keys.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_harness::{ShardId, SpawnOptions};
use kenvat_interface::{Data, Encode, Handle, HoldInfo, LedgerOptions, NoArguments, Page, PurseInfo, Result, Status};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::Timestamp;

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{Market, UNITS, assert_error, create_terms};
use crate::partitions::list_partitions;

const ENTRY_COUNT: usize = 600;

/// Converts the ledgers after each number of steps that `start_calls` needs, and checks the outcome with `check_replies`.
fn convert_at_each_step<T>(
    release: usize,
    start_calls: impl Fn(&mut Market) -> T,
    check_replies: impl Fn(&mut Market, T),
) {
    for step_count in 1.. {
        let mut market = open_released_market(release);
        let calls = start_calls(&mut market);
        (0..step_count).for_each(|_| market.cluster().run_step(Timestamp::MAX));
        let is_last = market.cluster().is_idle();
        convert_ledgers(&mut market);
        check_replies(&mut market, calls);
        assert_eq!(market.cluster().sum_metric("unbalanced_converted_ledgers"), 0);
        if is_last {
            return assert!(step_count > 3, "the calls took only {step_count} steps");
        }
    }
}

#[derive(kenvat_interface::Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedLedger {
    root: Handle,
}

#[test]
fn ledger_that_is_being_created_is_converted() {
    for (release, partition_count) in [(1, None), (2, None), (2, Some(3)), (3, None), (3, Some(3))] {
        let options = LedgerOptions { partition_count, ..LedgerOptions::<Handle>::new("coin", UNITS) };
        let start_calls = |market: &mut Market| {
            let home = market.home;
            let calls = [(); 3].map(|()| market.start_call(home, "create_ledger", &(&options,)));
            market.advance_time(Duration::from_micros(1));
            calls
        };
        convert_at_each_step(release, start_calls, |market, calls| {
            for call in calls {
                let CreatedLedger { root } = market.wait_for_reply(call).unwrap();
                let treasury = market.query(root, "get_treasury");
                let purse = market.call(treasury, "withdraw", &(10, partition_count.map(|count| count - 1))).unwrap();
                market.assert_balance(purse, 10);
                market.assert_balance(treasury, 990);
            }
        });
    }
}

#[test]
fn built_in_method_that_calls_a_ledger_is_answered() {
    for release in 2..=3 {
        let start_calls = |market: &mut Market| {
            let (ledger, home) = (market.open_partitioned_ledger(3, None), market.home);
            let purse: Handle = market.call(ledger.treasury, "withdraw", &(10, 2)).unwrap();
            let calls = [
                ("recover_purses", ledger.mint),
                ("revoke_purse", purse),
                ("recover_mint", ledger.mint),
                ("revoke_mint", ledger.public_facet),
            ];
            let calls = calls.map(|(method, argument)| market.start_call(home, method, &(argument,)));
            market.advance_time(Duration::from_micros(1));
            (ledger.mint, purse, calls)
        };
        convert_at_each_step(release, start_calls, |market, (old_mint, old_purse, [page, purse, mint, new_mint])| {
            market.wait_for_reply::<Page<Handle>>(page).unwrap();
            market.wait_for_reply::<Handle>(mint).unwrap();
            let [purse, new_mint] = [purse, new_mint].map(|call| market.wait_for_reply::<Handle>(call).unwrap());
            market.assert_balance(purse, 10);
            market.query::<Handle>(new_mint, "get_treasury");
            assert_error(market.call::<Data>(old_purse, "get_balance", &NoArguments), Status::Retired, "");
            assert_error(market.call::<Data>(old_mint, "get_treasury", &NoArguments), Status::Retired, "");
        });
    }
}

/// Returns the ids of the entries from `cursor` on.
fn read_pages(mut cursor: Option<u64>, mut read_page: impl FnMut(Option<u64>) -> Page<u64>) -> Vec<u64> {
    let mut ids = Vec::new();
    loop {
        let page = read_page(cursor);
        ids.extend(page.entries);
        cursor = page.next;
        if cursor.is_none() {
            return ids;
        }
    }
}

#[track_caller]
fn assert_same_ids(mut actual: Vec<u64>, expected: &BTreeSet<u64>) {
    actual.sort_unstable();
    assert!(actual.iter().eq(expected), "{} ids instead of {}", actual.len(), expected.len());
}

fn read_holds(market: &mut Market, purse: Handle, cursor: Option<u64>) -> Page<u64> {
    let Page::<HoldInfo> { entries, next } = market.call(purse, "list_holds", &(cursor,)).unwrap();
    Page { entries: entries.iter().map(|hold| hold.offer_key).collect(), next }
}

#[test]
fn list_of_holds_continues_after_the_conversion() -> Result {
    for release in 1..=3 {
        let mut market = open_released_market(release);
        let purse = market.open_ledger(UNITS).treasury;
        let make_offers = |market: &mut Market, count| {
            let terms = create_terms(1, 1).with_timeout(Duration::from_secs(3600));
            Vec::from_iter((0..count).map(|_| market.open_offer(purse, purse, terms.clone()).made))
        };
        let offers = make_offers(&mut market, ENTRY_COUNT);
        let mut keys = BTreeSet::from_iter(offers.iter().map(|offer| offer.key));
        let first_page = read_holds(&mut market, purse, None);
        convert_ledgers(&mut market);
        let other_keys = read_pages(first_page.next, |cursor| read_holds(&mut market, purse, cursor));
        assert_same_ids([first_page.entries, other_keys].concat(), &keys);

        keys.extend(make_offers(&mut market, 300).iter().map(|offer| offer.key));
        for &offer in &offers[..400] {
            market.cancel_offer(offer)?;
            market.wait_for_receipt(offer)?;
            keys.remove(&offer.key);
        }
        for _ in 0..2 {
            assert_same_ids(read_pages(None, |cursor| read_holds(&mut market, purse, cursor)), &keys);
        }
    }
    Ok(())
}

fn open_purses(market: &mut Market, treasury: Handle, partition: u32) {
    (0..ENTRY_COUNT).for_each(|_| _ = market.call::<Handle>(treasury, "withdraw", &(0, partition)).unwrap());
}

#[test]
fn auditors_list_of_purses_continues_after_the_conversion() {
    for partition in 0..3 {
        let mut market = open_released_market(3);
        let ledger = market.open_partitioned_ledger(3, None);
        open_purses(&mut market, ledger.treasury, partition);
        let auditor = market.query(ledger.mint, "get_auditor");
        let read_page = |market: &mut Market, cursor: Option<u64>| {
            let Page::<PurseInfo> { entries, next } =
                market.call(auditor, "list_purses", &(partition, cursor)).unwrap();
            Page { entries: entries.iter().map(|info| info.purse).collect(), next }
        };
        let ids = BTreeSet::from_iter(read_pages(None, |cursor| read_page(&mut market, cursor)));
        let first_page = read_page(&mut market, None);
        convert_ledgers(&mut market);
        let other_ids = read_pages(first_page.next, |cursor| read_page(&mut market, cursor));
        assert_same_ids([first_page.entries, other_ids].concat(), &ids);
    }
}

#[test]
fn recovery_of_purses_starts_again_after_the_conversion() {
    let mut market = open_released_market(3);
    let (ledger, home) = (market.open_partitioned_ledger(3, None), market.home);
    [0, 2].into_iter().for_each(|partition| open_purses(&mut market, ledger.treasury, partition));
    let request_page = |market: &mut Market, cursor: Option<u64>| {
        market.call::<Page<Handle>>(home, "recover_purses", &(ledger.mint, cursor) as &dyn Encode)
    };
    let read_page = |market: &mut Market, cursor| {
        let Page { entries, next } = request_page(market, cursor).unwrap();
        Page { entries: entries.into_iter().map(|purse| market.query(purse, "get_id")).collect(), next }
    };
    let mut old_cursors = Vec::new();
    let mut ids = BTreeSet::from_iter(read_pages(None, |cursor| {
        old_cursors.extend(cursor);
        read_page(&mut market, cursor)
    }));
    convert_ledgers(&mut market);
    for cursor in old_cursors {
        assert_error(request_page(&mut market, Some(cursor)), Status::InvalidArgument, "start again without it");
    }
    for purse in market.open_purses(ledger, std::iter::repeat_n(0.into(), ENTRY_COUNT)) {
        ids.insert(market.query(purse, "get_id"));
    }
    assert_same_ids(read_pages(None, |cursor| read_page(&mut market, cursor)), &ids);
}

fn withdraw_with_key(market: &mut Market, purse: Handle) -> Result<Handle> {
    market.call(purse, "withdraw", &(0, None::<u32>, "key"))
}

#[test]
fn converted_key_returns_no_purse_after_a_revocation() -> Result {
    for (release, earlier_revocation_count) in [(2, 0), (2, 2), (3, 0), (3, 2)] {
        let mut market = open_released_market(release);
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let mut purse = market.open_purse(ledger, 100);
        for _ in 0..earlier_revocation_count {
            purse = market.call(home, "revoke_purse", &(purse,))?;
        }
        withdraw_with_key(&mut market, purse)?;
        convert_ledgers(&mut market);
        withdraw_with_key(&mut market, purse)?;
        purse = market.call(home, "revoke_purse", &(purse,))?;
        assert_error(withdraw_with_key(&mut market, purse), Status::Conflict, "before the source was revoked");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the call must fail")]
fn known_issue_converted_key_returns_no_purse_after_a_revocation_by_the_wasm_ledger() {
    let mut market = open_released_market(3);
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let purse = market.open_purse(ledger, 100);
    withdraw_with_key(&mut market, purse).unwrap();
    let purse = market.call(home, "revoke_purse", &(purse,)).unwrap();
    convert_ledgers(&mut market);
    assert_error(withdraw_with_key(&mut market, purse), Status::Conflict, "before the source was revoked");
}

#[test]
fn calls_that_wait_for_a_verdict_are_not_admitted_again() -> Result {
    const CALL_COUNT: u64 = 20_000;
    let (mut market, options) =
        (open_released_market(3), SpawnOptions { shard: Some(ShardId(1)), ..Default::default() });
    let home = market.home;
    let policy = market.spawn_with_options(home, CURRENCY_ISSUER, &NoArguments, options)?.root;
    let ledger = market.open_partitioned_ledger(3, Some(policy));
    let partition = list_partitions(&mut market).iter().position(|vat| vat.shard() != ShardId(1)).unwrap();
    let [source, destination]: [Handle; 2] =
        [1000, 0].map(|amount| market.call(ledger.treasury, "withdraw", &(amount, partition)).unwrap());
    market.cluster().stop_shard(ShardId(1));
    let calls = Vec::from_iter((0..CALL_COUNT).map(|index| {
        market.advance_time(Duration::from_micros(200));
        market.start_call(source, "transfer", &(destination, u64::from(index % 20 == 0)))
    }));
    market.advance_time(Duration::from_secs(1));
    convert_ledgers(&mut market);
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    market.assert_balance(destination, 1000);
    Ok(())
}
