use std::collections::BTreeSet;

use kenvat_harness::create_own_handle;
use kenvat_interface::{
    Amount, Audit, Deposit, Handle, ItemRange, LedgerOptions, NoArguments, Page, PurseId, Result, Status, Supply,
};
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::market::{ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms};

#[test]
fn transfers_move_exactly_the_amount_or_nothing() -> Result {
    let mut market = Market::default();
    let (ledger, other_ledger) = (market.open_ledger(Supply::Units(u64::MAX)), market.open_ledger(UNITS));
    let (source, destination) =
        (market.open_purse(ledger, u64::MAX), market.query(ledger.public_facet, "create_purse"));
    market.transfer(source, source, u64::MAX)?;
    market.transfer(source, destination, u64::MAX - 10)?;
    market.call::<()>(destination, "deposit", &(source, 3))?;
    assert_error(market.transfer(source, destination, 8), Status::InvalidArgument, "amount 8 exceeds the balance 7");
    assert_error(market.transfer(source, destination, [1]), Status::InvalidArgument, "is an integer");
    for wrong_destination in [other_ledger.treasury, ledger.mint, ledger.public_facet, create_own_handle(8)] {
        assert!(market.transfer(source, wrong_destination, 1).unwrap_err().message().contains("`destination`"));
    }
    market.assert_balance(source, 7);
    market.assert_balance(destination, u64::MAX - 7);
    assert_eq!(market.audit_ledger(ledger).purse_count, 3);
    Ok(())
}

#[test]
fn items_move_between_ranges_at_both_ends_of_the_id_space() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(ITEMS);
    let purse: Handle = market.call(ledger.treasury, "withdraw", &([u64::MAX, 6, 0, 5],))?;
    market.assert_balance(purse, [0, 5, 6, u64::MAX]);
    let expected_ranges = [ItemRange { first: 1, last: 4 }, ItemRange { first: 7, last: u64::MAX - 1 }];
    assert_eq!(market.list_entries::<ItemRange>(ledger.treasury, "list_items"), expected_ranges);
    assert_error(market.transfer(purse, ledger.treasury, [5, 7]), Status::InvalidArgument, "item 7 is absent");
    assert_error(market.transfer(purse, ledger.treasury, 1), Status::InvalidArgument, "is an array of items");
    let result = market.call::<()>(purse, "transfer", &(ledger.treasury, [5, 0, 5]));
    assert_error(result, Status::InvalidArgument, "item 5 is listed twice");
    let result = market.call::<Amount>(ledger.treasury, "get_balance", &NoArguments);
    assert_error(result, Status::LimitExceeded, "use list_items");
    market.audit_ledger(ledger);
    market.transfer(purse, ledger.treasury, [0, 5, 6, u64::MAX])?;
    assert_eq!(
        Vec::from_iter(market.list_entries(ledger.treasury, "list_items").into_iter().map(Supply::Items)),
        [ITEMS]
    );
    Ok(())
}

#[test]
fn invalid_options_create_no_ledger() {
    let mut market = Market::default();
    let (home, supply) = (market.home, Supply::Items(ItemRange { first: 2, last: 1 }));
    let error = market.create_ledger(home, &LedgerOptions::<Handle>::new("seats", supply)).unwrap_err();
    assert!(error.message().contains("first item 2 exceeds its last item 1"), "{error}");
}

#[test]
fn metadata_is_immutable() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(ITEMS);
    let purse = market.open_purse(ledger, []);
    market.call::<()>(ledger.mint, "issue", &(purse, [1, 2], "row A"))?;
    market.call::<()>(ledger.mint, "redeem", &(purse, [2]))?;
    let result = market.call::<()>(ledger.mint, "issue", &(purse, [2, 3], "row B"));
    assert_error(result, Status::InvalidArgument, "item 2 already has different metadata");
    assert_eq!(market.call(ledger.public_facet, "get_item_metadata", &(2,)), Ok(Some("row A".to_owned())));
    assert_eq!(market.call(ledger.public_facet, "get_item_metadata", &(3,)), Ok(None::<String>));
    market.assert_balance(purse, [1]);
    Ok(())
}

#[test]
fn facets_and_restrictions_bind_targets_and_arguments() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let (purse, other_purse) = (market.open_purse(ledger, 10), market.open_purse(ledger, 10));
    let depositors = [market.query(purse, "get_deposit_facet"), market.attenuate(purse, Some(&["deposit"]), None)?];
    let readers = [market.query(purse, "get_read_only_facet"), market.attenuate(purse, Some(&["get_balance"]), None)?];
    for (depositor, reader) in depositors.into_iter().zip(readers) {
        market.transfer(other_purse, depositor, 1)?;
        assert_error(market.transfer(other_purse, reader, 1), Status::Forbidden, "`destination`");
        assert_error(market.call::<Handle>(reader, "get_deposit_facet", &NoArguments), Status::Forbidden, "");
        for method in ["get_balance", "get_read_only_facet", "list_holds", "list_items"] {
            assert_error(market.call::<()>(depositor, method, &NoArguments), Status::Forbidden, "");
        }
    }
    for facet in depositors.into_iter().chain(readers) {
        assert_error(market.transfer(facet, other_purse, 1), Status::Forbidden, "");
        assert_error(market.call::<()>(other_purse, "deposit", &(facet, 1)), Status::Forbidden, "`source`");
        assert_error(market.call::<()>(ledger.mint, "redeem", &(facet, 1)), Status::Forbidden, "`source`");
        let offer = market.make_offer(facet, TEST_AGENT, other_purse, create_terms(1, 0));
        assert_error(market.wait_for_receipt(offer), Status::Forbidden, "");
        for method in ["withdraw", "create_spending_facet", "cancel_offer"] {
            assert_error(market.call::<()>(facet, method, &(1,)), Status::Forbidden, "");
        }
        for method in ["close", "set_listener"] {
            assert_error(market.call::<()>(facet, method, &NoArguments), Status::Forbidden, "");
        }
    }
    readers.into_iter().for_each(|reader| market.assert_balance(reader, 12));
    Ok(())
}

#[test]
fn spending_facet_keeps_its_limit_until_revoked() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 100);
    let facet: Handle = market.call(purse, "create_spending_facet", &(30,))?;
    market.transfer(facet, ledger.treasury, 10)?;
    let facet_offer = market.open_offer(facet, purse, create_terms(15, 1)).made;
    assert_error(market.call::<Handle>(facet, "withdraw", &(6,)), Status::InvalidArgument, "spending limit 5");
    assert_error(market.call::<Handle>(facet, "create_spending_facet", &(99,)), Status::Forbidden, "");
    let owner_offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    assert_error(market.call::<()>(facet, "cancel_offer", &(owner_offer.key,)), Status::Forbidden, "spending facet");
    market.cancel_offer(facet_offer)?;
    market.wait_for_receipt(facet_offer)?;
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 20);

    let last_offer = market.open_offer(facet, purse, create_terms(20, 1)).made;
    market.query::<()>(facet, "close");
    let next_facet: Handle = market.call(purse, "create_spending_facet", &(1,))?;
    assert_error(market.transfer(facet, ledger.treasury, 1), Status::Retired, "closed");
    assert_eq!(market.wait_for_receipt(last_offer)?, create_refund_receipt(20, "expired"));
    assert_eq!(market.query::<u64>(next_facet, "get_spending_limit"), 1);
    market.assert_balance(purse, 90);
    Ok(())
}

#[test]
fn closed_purse_stays_closed_when_its_record_is_reused() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 5);
    assert_error(market.call::<()>(purse, "close", &NoArguments), Status::Forbidden, "not empty");
    let offer = market.open_offer(purse, purse, create_terms(5, 5)).made;
    assert_error(market.call::<()>(purse, "close", &NoArguments), Status::Forbidden, "open offers");
    market.wait_for_receipt(offer)?;
    market.transfer(purse, ledger.treasury, 5)?;
    market.query::<()>(purse, "close");
    let next_purse = market.open_purse(ledger, 9);
    assert_error(market.transfer(purse, ledger.treasury, 9), Status::Retired, "closed");
    market.assert_balance(next_purse, 9);
    Ok(())
}

#[test]
fn listener_receives_transfers_with_their_memo() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 0);
    market.call::<()>(purse, "set_listener", &(create_own_handle(7),))?;
    let result = market.call::<()>(ledger.treasury, "transfer", &(purse, 1, "x".repeat(257)));
    assert_error(result, Status::LimitExceeded, "`memo` of 257 bytes");
    market.call::<()>(ledger.treasury, "transfer", &(purse, 4, "invoice 12"))?;
    let message = market.wait_for_message(purse);
    let (destination, memo) = (market.query(purse, "get_id"), Some("invoice 12".into()));
    assert_eq!((message.object_id, message.method.as_str()), (7, "handle_deposit"));
    assert_eq!(message.arguments.decode(), Ok((Deposit { source: 0, destination, amount: 4.into(), memo },)));
    Ok(())
}

#[test]
fn quota_and_recovery_apply_per_account() -> Result {
    let mut market = Market::default();
    let (ledger, bob) = (market.open_ledger(UNITS), market.create_account("bob"));
    let public_facet = market.share_reference(ledger.public_facet, bob)?;
    market.set_quota("bob", "max_purses", 300);
    let calls = Vec::from_iter((0..300).map(|_| market.start_call(public_facet, "create_purse", &NoArguments)));
    let mut purses: Vec<Handle> = calls.into_iter().map(|call| market.wait_for_reply(call)).collect::<Result<_>>()?;
    let result = market.call::<Handle>(public_facet, "create_purse", &NoArguments);
    assert_error(result, Status::QuotaExceeded, "limit of 300 purses");
    market.open_purse(ledger, 1);
    for index in [299, 150, 0] {
        market.query::<()>(purses.remove(index), "close");
    }
    purses.push(market.query(public_facet, "create_purse"));

    let mut pages = vec![market.call::<Page<Handle>>(bob, "recover_purses", &(public_facet,))?];
    while let Some(cursor) = pages[pages.len() - 1].next {
        pages.push(market.call(bob, "recover_purses", &(public_facet, cursor))?);
    }
    // The ledger's first page is that of its home.
    assert_eq!(pages.len(), 3);
    let mut get_ids = |purses: Vec<Handle>| {
        std::collections::BTreeSet::<PurseId>::from_iter(purses.into_iter().map(|purse| market.query(purse, "get_id")))
    };
    assert_eq!(get_ids(pages.into_iter().flat_map(|page| page.entries).collect()), get_ids(purses));
    Ok(())
}

/// The table splits and merges its leaves as the items are scattered and collected again.
#[test]
fn bundles_of_items_move_as_in_a_model_of_sets() -> Result {
    const ITEM_COUNT: u64 = 4_000;
    let mut market = Market::default();
    let ledger = market.open_ledger(Supply::Items(ItemRange { first: 0, last: ITEM_COUNT - 1 }));
    let purses = [ledger.treasury, market.open_purse(ledger, []), market.open_purse(ledger, [])];
    let mut models = [BTreeSet::from_iter(0..ITEM_COUNT), BTreeSet::new(), BTreeSet::new()];
    let mut random = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    for step in 0..400 {
        let (source, destination) = (random.random_range(0..3), random.random_range(0..3));
        let density = [0.001, 0.1, 0.5, 0.95, 1.0][random.random_range(0..5)];
        let candidates = models[source].range(random.random_range(0..2 * ITEM_COUNT).saturating_sub(ITEM_COUNT)..);
        let items = Vec::from_iter(candidates.copied().filter(|_| random.random_bool(density)));
        if let Some(&absent_item) = models[(source + 1) % 3].range(random.random_range(0..ITEM_COUNT)..).next() {
            let result = market.transfer(purses[source], purses[destination], [&items[..], &[absent_item]].concat());
            assert_error(result, Status::InvalidArgument, &format!("item {absent_item} is absent"));
        }
        market.transfer(purses[source], purses[destination], items.clone())?;
        items.iter().for_each(|item| _ = models[source].remove(item));
        models[destination].extend(items);
        if step % 100 == 50 {
            market.crash_all_shards();
        }
        for index in [source, destination] {
            let expected_items = Vec::from_iter(models[index].iter().copied());
            let runs = expected_items.chunk_by(|item, next_item| item + 1 == *next_item);
            let expected_ranges = Vec::from_iter(runs.map(|run| ItemRange { first: run[0], last: run[run.len() - 1] }));
            assert_eq!(market.list_entries::<ItemRange>(purses[index], "list_items"), expected_ranges, "step {step}");
            market.assert_balance(purses[index], expected_items);
        }
        market.audit_ledger(ledger);
    }
    Ok(())
}

#[test]
fn audit_is_exact_while_balances_move_across_its_cursor() -> Result {
    for supply in [Supply::Units(1_000_000), ITEMS] {
        let mut market = Market::default();
        let ledger = market.open_ledger(supply);
        let get_amount = |index: usize| if supply == ITEMS { Amount::from([2 * index as u64]) } else { 1.into() };
        let purses = market.open_purses(ledger, (0..9000).map(get_amount));
        let create_offer = |market: &mut Market, purse, index| {
            market.make_offer(purse, TEST_AGENT, purse, create_terms(get_amount(index), 0))
        };
        let mut offers = Vec::from_iter((9000..9800).map(|index| create_offer(&mut market, ledger.treasury, index)));
        let (mut call, mut step) = (market.start_call(ledger.public_facet, "audit", &NoArguments), 0);
        let report = loop {
            // The ledger scans while the call waits.
            let audit: Option<Audit> = market.poll_reply(call).transpose()?;
            if let Some(report) = audit.as_ref().and_then(|audit| audit.report) {
                break report;
            }
            step += 1;
            for (source, destination) in [(step, 8999), (8999 - step, 0)] {
                market.transfer(purses[source], purses[destination], get_amount(source))?;
            }
            offers.extend([100 + step, 8000 + step].map(|index| create_offer(&mut market, purses[index], index)));
            for offer in offers.drain(..1) {
                market.cancel_offer(offer).and_then(|()| market.wait_for_receipt(offer))?;
            }
            if let Some(audit) = audit {
                call = market.start_call(ledger.public_facet, "audit", &(audit.run,));
            }
        };
        assert!(step >= 2, "the audit took only {step} further calls");
        let expected_report = market.audit_ledger(ledger);
        // The report is of the start of its scan.
        assert!(report.is_balanced && report.purse_count == 9001, "{report:?}");
        assert_eq!([report.supply_total, report.purse_total + report.hold_total], [supply.count(); 2]);
        assert_eq!(report.hold_total, report.hold_count.into());
        assert!((800..=801 + step as u64).contains(&report.hold_count), "{report:?}");
        assert_eq!([expected_report.hold_count.into(), expected_report.hold_total], [offers.len() as u128; 2]);
        assert_eq!(
            [expected_report.purse_total + expected_report.hold_total, expected_report.supply_total],
            [supply.count(); 2]
        );
    }
    Ok(())
}
