//! A ledger's journal, and the statements and outcomes that are read from it.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions};
use kenvat_interface::{
    Allocation, Amount, EntryKind, Fee, Handle, JournalEntry, JournalPage, NoArguments, Outcome, OutcomeSearch, Page,
    PurseInfo, Result, Statement, Status,
};
use kenvat_modules::SWAP_AGENT;

use crate::market::{ITEMS, Ledger, Market, UNITS, assert_error, create_terms};

/// Returns the entries of `purse`, oldest first, and whether older ones are missing.
pub fn read_statement(market: &mut Market, purse: Handle) -> (Vec<JournalEntry>, bool) {
    let mut statement: Statement = market.query(purse, "get_statement");
    while let Some(cursor) = statement.next {
        let page: Statement = market.call(purse, "get_statement", &(cursor,)).unwrap();
        statement = Statement { entries: [statement.entries, page.entries].concat(), ..page };
    }
    (statement.entries.into_iter().rev().collect(), statement.is_truncated)
}

/// Replays all journals from the supply, and checks the result against each entry's balance and the actual purses.
fn assert_journal_explains_balances(market: &mut Market, ledger: Ledger, partition_count: u32) {
    let auditor = market.query(ledger.mint, "get_auditor");
    let (mut balances, mut held_count) = (BTreeMap::from([(0, 1000)]), 0);
    for partition in 0..partition_count {
        let mut cursor = 1;
        while let page = market.call::<JournalPage>(auditor, "read_journal", &(partition, cursor)).unwrap()
            && !page.entries.is_empty()
        {
            for entry in page.entries {
                let (balance, count) = (balances.entry(entry.purse).or_insert(0), entry.amount.count());
                (*balance, held_count) = match entry.kind {
                    EntryKind::Debit => (*balance - count, held_count),
                    EntryKind::Hold => (*balance - count, held_count + count),
                    EntryKind::Release => (*balance, held_count - count),
                    EntryKind::Refund => (*balance + count, held_count - count),
                    _ => (*balance + count, held_count),
                };
                assert_eq!((entry.number, entry.balance), (cursor, Some(*balance)));
                cursor += 1;
            }
            assert_eq!((page.next, page.missed_count), (cursor, 0));
        }
        let purses: Page<PurseInfo> = market.call(auditor, "list_purses", &(partition,)).unwrap();
        for PurseInfo { purse, balance, .. } in purses.entries {
            assert_eq!(balance, Some(balances.remove(&purse).unwrap_or(0)));
        }
    }
    assert!(balances.values().all(|&balance| balance == 0), "{balances:?}");
    assert_eq!(u128::from(held_count), market.audit_ledger(ledger).hold_total);
}

/// Swaps with an offer whose destination is a closed purse of the last partition. Returns the `counterparty` of the release
/// that pays it, and the id of the purse that was paid.
fn swap_to_closed_purse(partition_count: u32) -> Result<(Option<u64>, u64)> {
    let mut market = Market::default();
    let (ledger, other_ledger) = (market.open_partitioned_ledger(partition_count, None), market.open_ledger(UNITS));
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let closed_purse: Handle = market.call(ledger.public_facet, "create_purse", &(partition_count - 1,))?;
    market.query::<()>(closed_purse, "close");
    let sale = market.open_offer(ledger.treasury, other_ledger.treasury, create_terms(5, 5));
    let purchase = market.open_offer(other_ledger.treasury, closed_purse, create_terms(5, 5));
    market.call::<()>(sale.escrow, "swap", &(sale.view.id, purchase.view.id))?;
    let paid_purse = market.wait_for_receipt(purchase.made)?.purse.expect("the receipt has the new purse");
    let search: OutcomeSearch = market.call(ledger.treasury, "find_outcome", &(sale.made.key,))?;
    Ok((search.entry.expect("the hold is released").counterparty, market.query(paid_purse, "get_id")))
}

#[test]
fn release_names_the_new_purse_that_replaces_a_closed_destination() -> Result {
    let (counterparty, paid_purse) = swap_to_closed_purse(1)?;
    assert_eq!(counterparty, Some(paid_purse));
    Ok(())
}

#[test]
fn release_names_the_paid_purse_if_a_destination_of_another_partition_is_closed() {
    let (counterparty, paid_purse) = swap_to_closed_purse(2).unwrap();
    assert!(counterparty.is_none_or(|purse| purse == paid_purse), "the release names a purse that was not paid");
}

#[test]
fn statement_lists_every_kind_of_change_and_the_end_of_each_offer() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(partition_count, None);
        market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        let purse: Handle = market.call(ledger.treasury, "withdraw", &(100, partition_count - 1))?;
        market.call::<()>(purse, "transfer", &(ledger.treasury, 10, "rent"))?;
        let cancelled = market.open_offer(purse, purse, create_terms(5, 1)).made;
        assert!(market.call::<OutcomeSearch>(purse, "find_outcome", &(cancelled.key,))?.is_open);
        market.cancel_offer(cancelled)?;
        market.wait_for_receipt(cancelled)?;
        market.crash_all_shards();
        let offers = [purse, ledger.treasury].map(|purse| market.open_offer(purse, purse, create_terms(20, 1)));
        let allocations =
            Vec::from_iter(offers.iter().zip([(7, Some(3)), (29, None)]).map(|(offer, (payout, change))| Allocation {
                offer_id: offer.view.id,
                payout: Amount::Units(payout),
                change: change.map(Amount::Units),
            }));
        let fee = Fee { destination: ledger.treasury, amount: Amount::Units(1) };
        market.call::<()>(offers[0].escrow, "settle", &(allocations, [fee]))?;
        market.run_until_idle();

        let (reader, paid_key) = (market.query(purse, "get_read_only_facet"), offers[0].made.key);
        let (entries, is_truncated) = read_statement(&mut market, reader);
        let summaries = Vec::from_iter(entries.iter().map(|entry| {
            (entry.kind, entry.amount.count(), entry.counterparty, entry.offer_key, entry.memo.as_deref())
        }));
        let expected_summaries = [
            (EntryKind::Credit, 100, Some(0), None, None),
            (EntryKind::Debit, 10, Some(0), None, Some("rent")),
            (EntryKind::Hold, 5, None, Some(cancelled.key), None),
            (EntryKind::Refund, 5, None, Some(cancelled.key), Some("cancelled")),
            (EntryKind::Hold, 20, None, Some(paid_key), None),
            (EntryKind::Release, 20, None, Some(paid_key), None),
            (EntryKind::Change, 3, None, Some(paid_key), None),
            (EntryKind::Payout, 7, None, Some(paid_key), None),
        ];
        assert_eq!((&summaries[..], is_truncated), (&expected_summaries[..], false));
        for (key, expected) in [(cancelled.key, Some(Outcome::Refunded)), (paid_key, Some(Outcome::Paid)), (99, None)] {
            let search: OutcomeSearch = market.call(reader, "find_outcome", &(key,))?;
            assert_eq!((search.outcome, search.next, search.is_truncated), (expected, None, false));
        }
        // A transfer to a closed purse of another partition returns.
        let closed_purse: Handle = market.call(ledger.public_facet, "create_purse", &(0,))?;
        market.call::<()>(closed_purse, "close", &NoArguments)?;
        assert_error(market.transfer(purse, closed_purse, 1), Status::Retired, "closed");
        assert_journal_explains_balances(&mut market, ledger, partition_count);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn each_change_is_recorded_once_while_leaders_fail() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, agent) = (market.open_partitioned_ledger(partition_count, None), market.spawn_example(SWAP_AGENT));
        market.call::<()>(ledger.mint, "enable_journal", &(10_000,))?;
        let purses: [Handle; 2] = [0, partition_count - 1]
            .map(|partition| market.call(ledger.treasury, "withdraw", &(400, partition)).unwrap());
        market.cluster().set_faults(Faults { crash_probability: 0.002, ..Faults::FREQUENT });
        for round in 0..60 {
            let offers =
                purses.map(|purse| market.make_offer(purse, agent.root, purse, create_terms(3, 3).with_data(&round)));
            let transfer = market.start_call(purses[0], "transfer", &(purses[1], 1));
            if round % 10 == 0 {
                market.crash_shard_of(purses[0]);
            }
            market.wait_for_reply::<()>(transfer)?;
            for offer in offers {
                assert_eq!(market.wait_for_receipt(offer)?.outcome, Outcome::Paid);
            }
        }
        assert_eq!(read_statement(&mut market, purses[0]).0.len(), 1 + 60 * 4);
        let search: OutcomeSearch = market.call(purses[0], "find_outcome", &(1,))?;
        assert_eq!(search.outcome, None);
        let search: OutcomeSearch = market.call(purses[0], "find_outcome", &(1, search.next))?;
        assert_eq!(search.outcome, Some(Outcome::Paid));
        assert_journal_explains_balances(&mut market, ledger, partition_count);
    }
    Ok(())
}

#[test]
fn readers_learn_of_expired_entries_and_see_only_their_own() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let (auditor, purse) = (market.query(ledger.mint, "get_auditor"), market.open_purse(ledger, 0));
    assert_error(market.call::<Statement>(purse, "get_statement", &NoArguments), Status::Forbidden, "enable_journal");
    assert_error(market.call::<()>(ledger.mint, "enable_journal", &(0,)), Status::InvalidArgument, "at least 1");
    (0..2).try_for_each(|_| market.call::<()>(ledger.mint, "enable_journal", &(6,)))?;
    assert_error(market.call::<()>(ledger.mint, "enable_journal", &(7,)), Status::InvalidArgument, "cannot be changed");
    (0..5).try_for_each(|_| market.transfer(ledger.treasury, purse, 1))?;

    let page: JournalPage = market.call(auditor, "read_journal", &(0, 2))?;
    assert_eq!((page.missed_count, page.entries[0].number, page.entries.len(), page.next), (3, 5, 6, 11));
    let (entries, is_truncated) = read_statement(&mut market, purse);
    assert_eq!((Vec::from_iter(entries.iter().map(|entry| entry.number)), is_truncated), (vec![6, 8, 10], true));
    assert!(market.call::<OutcomeSearch>(purse, "find_outcome", &(1,))?.is_truncated);
    for cursor in [9, 11, u64::MAX] {
        assert_error(market.call::<Statement>(purse, "get_statement", &(cursor,)), Status::InvalidArgument, "cursor");
    }
    for (arguments, text) in [((0, 12), "cursor"), ((1, 1), "partition")] {
        assert_error(market.call::<JournalPage>(auditor, "read_journal", &arguments), Status::InvalidArgument, text);
    }
    let deposit_facet = market.query(purse, "get_deposit_facet");
    let spending_facet = market.call(purse, "create_spending_facet", &(1,))?;
    for facet in [deposit_facet, spending_facet] {
        assert_error(market.call::<Statement>(facet, "get_statement", &NoArguments), Status::Forbidden, "read-only");
        assert_error(market.call::<OutcomeSearch>(facet, "find_outcome", &(1,)), Status::Forbidden, "read-only");
    }
    assert_eq!(market.call::<Page<PurseInfo>>(auditor, "list_purses", &(0,))?.entries.len(), 2);
    Ok(())
}

#[test]
fn full_quota_blocks_no_refund_and_a_refused_call_leaves_no_entry() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    market.set_quota("alice", "max_shard_ledger_bytes", 16 << 20);
    let [ledger, other_ledger] = [(); 2].map(|()| market.open_ledger(ITEMS));
    // The issuer is charged, whoever calls the mint.
    let other_home = market.create_account("bob");
    let shared_mint = market.share_reference(ledger.mint, other_home)?;
    market.call::<()>(shared_mint, "enable_journal", &(20_000,))?;
    market.crash_all_shards();
    let result = market.call::<()>(other_ledger.mint, "enable_journal", &(20_000,));
    assert_error(result, Status::QuotaExceeded, "max_shard_ledger_bytes");

    // The largest amount, key and reason make the largest records.
    let items = Amount::from_items(u64::MAX - 4095..=u64::MAX);
    let offer = market.open_offer(ledger.treasury, ledger.treasury, create_terms(items.clone(), 0));
    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    market.run_until_idle();
    // `issue` stores its metadata after its entries, and that needs more heap.
    let mut issued_count = 0;
    while market.call::<()>(ledger.mint, "issue", &(ledger.treasury, [issued_count], "m".repeat(1000))).is_ok() {
        issued_count += 1;
    }
    assert_eq!(market.cluster().sum_metric("failed_turns_total"), 0);
    market.call::<()>(offer.escrow, "reject", &(offer.view.id, "r".repeat(300)))?;
    let receipt = market.wait_for_receipt(offer.made)?;
    market.crash_all_shards();
    let (entries, _) = read_statement(&mut market, ledger.treasury);
    assert_eq!(entries.len() as u64, 256 + 2 * issued_count + 256);
    let refunds = &entries[entries.len() - 256..];
    assert!(refunds.iter().all(|entry| entry.kind == EntryKind::Refund && entry.memo == receipt.reason));
    assert_eq!(Amount::from_items(refunds.iter().flat_map(|entry| entry.amount.items().to_vec())), items);
    Ok(())
}

#[test]
fn payout_names_its_offer_if_only_the_paying_ledger_has_a_journal() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let [money, goods] = [(); 2].map(|()| market.open_partitioned_ledger(partition_count, None));
        market.call::<()>(goods.mint, "enable_journal", &(100,))?;
        let purse: Handle = market.call(goods.public_facet, "create_purse", &(partition_count - 1,))?;
        let bid = market.open_offer(money.treasury, purse, create_terms(5, 2));
        let ask = market.open_offer(goods.treasury, money.treasury, create_terms(2, 5));
        market.call::<()>(bid.escrow, "swap", &(bid.view.id, ask.view.id))?;
        market.wait_for_receipt(bid.made)?;
        let entries = read_statement(&mut market, purse).0;
        let summaries = Vec::from_iter(entries.iter().map(|entry| (entry.kind, entry.counterparty, entry.offer_key)));
        assert_eq!(summaries, [(EntryKind::Payout, Some(0), Some(bid.made.key))]);
    }
    Ok(())
}

#[test]
fn entries_are_erased_at_their_maximum_age() -> Result {
    const HOUR: Duration = Duration::from_secs(3600);
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let (ledger, partition) = (market.open_partitioned_ledger(partition_count, None), partition_count - 1);
        let set_max_age = |market: &mut Market, age: Option<Duration>| {
            market.call::<()>(ledger.mint, "enable_journal", &(700, age.map(|age| age.as_micros() as u64)))
        };
        assert_error(set_max_age(&mut market, Some(Duration::from_secs(59))), Status::InvalidArgument, "1 minute");
        set_max_age(&mut market, Some(HOUR))?;
        let purse: Handle = market.call(ledger.public_facet, "create_purse", &(partition,))?;
        let transfer_repeatedly = |market: &mut Market, count: usize, memo: &str| {
            let calls = Vec::from_iter((0..count).map(|_| market.start_call(purse, "transfer", &(purse, 0, memo))));
            calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))
        };
        let is_stored = |market: &mut Market, memo: &str| {
            let shards = Vec::from_iter(market.cluster().shard_ids());
            let has_memo =
                |value: &Vec<u8>| value.len() < 100 && value.windows(memo.len()).any(|bytes| bytes == memo.as_bytes());
            shards.into_iter().any(|shard| market.cluster().get_state(shard).values.values().any(has_memo))
        };
        transfer_repeatedly(&mut market, 400, "first memo")?;
        market.advance_time(HOUR / 2);
        transfer_repeatedly(&mut market, 10, "second memo")?;
        market.crash_all_shards();
        market.advance_time(HOUR / 2 - Duration::from_secs(60));
        assert_eq!((read_statement(&mut market, purse).0.len(), is_stored(&mut market, "first memo")), (700, true));

        market.advance_time(Duration::from_secs(70));
        let (entries, is_truncated) = read_statement(&mut market, purse);
        assert_eq!((entries.len(), is_truncated, is_stored(&mut market, "first memo")), (20, true, false));
        let auditor = market.query(ledger.mint, "get_auditor");
        assert_eq!(market.call::<JournalPage>(auditor, "read_journal", &(partition,))?.missed_count, 800);

        set_max_age(&mut market, None)?;
        market.advance_time(2 * HOUR);
        assert_eq!(read_statement(&mut market, purse).0.len(), 20);
        set_max_age(&mut market, Some(HOUR))?;
        market.advance_time(Duration::from_secs(1));
        // An entry in an empty journal starts the timer again.
        for expected_number in [821, 823] {
            assert_eq!(read_statement(&mut market, purse), (vec![], true));
            transfer_repeatedly(&mut market, 1, "third memo")?;
            assert_eq!(read_statement(&mut market, purse).0[0].number, expected_number);
            market.advance_time(HOUR + Duration::from_secs(2));
        }
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn statement_is_complete_at_any_density_and_cheap_when_dense() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let [purse, other_purse] = [(); 2].map(|()| market.open_purse(ledger, 0));
    market.call::<()>(ledger.mint, "enable_journal", &(9001,))?;
    // The retained entries include a wrap of the ring.
    let (mut expected_numbers, mut last_number) = (Vec::new(), 0);
    for (gap_count, run_length) in [(0, 1000), (40, 70), (15, 20), (16, 20), (3, 50), (0, 200)] {
        for _ in 0..run_length {
            let calls =
                Vec::from_iter((0..gap_count).map(|_| market.start_call(other_purse, "transfer", &(other_purse, 0))));
            calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
            market.transfer(purse, purse, 0)?;
            last_number += 2 * gap_count + 2;
            expected_numbers.extend([last_number - 1, last_number]);
        }
    }
    expected_numbers.retain(|number| number + 9001 > last_number);
    let entries = read_statement(&mut market, purse).0;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.number)), expected_numbers);

    let initial_fuel = market.sum_fuel();
    let entry_count = market.query::<Statement>(purse, "get_statement").entries.len() as u64;
    let fuel = (market.sum_fuel() - initial_fuel) / entry_count;
    assert!(entry_count == 128 && fuel < 10_000, "{entry_count} entries took {fuel} fuel each");
    Ok(())
}

#[test]
#[ignore = "a measurement"]
fn measure_journal_cost_per_swap() -> Result {
    const SWAP_COUNT: u64 = 10_000;
    for has_journal in [false, true].repeat(5) {
        let mut market = Market::default();
        let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
        let purses = [(); 2].map(|()| market.open_purse(ledger, 400));
        if has_journal {
            market.call::<()>(ledger.mint, "enable_journal", &(20_000,))?;
        }
        let metrics = ["fuel_total", "batch_bytes_total"];
        let (initial_totals, start) =
            (metrics.map(|name| market.cluster().sum_metric(name)), std::time::Instant::now());
        for _ in 0..SWAP_COUNT / 100 {
            let offers = Vec::from_iter((0..200).map(|index| {
                let purse = purses[index % 2];
                market.make_offer(purse, agent, purse, create_terms(1, 1).with_data(&(index as u64 / 2)))
            }));
            for offer in offers {
                assert_eq!(market.wait_for_receipt(offer)?.outcome, Outcome::Paid);
            }
        }
        let duration = start.elapsed() / SWAP_COUNT as u32;
        let [fuel, bytes] =
            [0, 1].map(|index| (market.cluster().sum_metric(metrics[index]) - initial_totals[index]) / SWAP_COUNT);
        println!("has_journal {has_journal}: {duration:?}, {fuel} fuel and {bytes} bytes per swap");
    }
    Ok(())
}
