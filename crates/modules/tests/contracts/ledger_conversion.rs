//! The conversion of the Wasm ledgers of each release to the ledger service.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, PendingCall, ShardId, SpawnOptions};
use kenvat_interface::{
    Allocation, Amount, Data, Encode, Handle, JournalPage, LedgerInfo, NoArguments, Outcome, PolicyRequest, Receipt,
    Result, Statement, Status, SubmittedOffer, encode_payload,
};
use kenvat_modules::{CURRENCY_ISSUER, SWAP_AGENT};
use kenvat_protocol::defect::{Defect, inject_defect};
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::session::{ClientHandle, Command};
use kenvat_protocol::state::{StateKey, StateReader};
use kenvat_protocol::tables;
use kenvat_test_market::run_audit;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::escrow::stranded_holds::{lose_transfer_answer, remove_records};
use crate::ledgers::released_code::open_ledger_with_duplicate_partitions;
use crate::market::{
    ITEMS, Ledger, Market, OpenOffer, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_terms,
};
use crate::partitions::{find_stoppable_partition, list_partitions};
use crate::policy::{answer_request, open_governed_ledger};
use crate::relay::build_relay;
use crate::seeds::run_seeds;

/// The minor versions of the releases.
const RELEASES: RangeInclusive<usize> = 1..=3;
pub const RELEASED_LEDGERS: [&[u8]; 3] = [
    include_bytes!("../released/ledger-0.1.0.wasm"),
    include_bytes!("../released/ledger-0.2.0.wasm"),
    include_bytes!("../../../core/vats/wasm/ledger-0.3.0.wasm"),
];
const DEFAULT_SEEDS: Range<u64> = 0..48;
const NO_MEMO: Option<&str> = None;

fn open_market(release: usize, seed: u64) -> Market {
    let mut options = HarnessOptions { seed, shard_count: 4, ..HarnessOptions::default() };
    options.kernel.vats.legacy_ledger_module = Some(RELEASED_LEDGERS[release - 1].into());
    Market::new(options)
}

/// Returns a market whose ledgers run the module of the minor version `release`.
pub fn open_released_market(release: usize) -> Market {
    let mut options = HarnessOptions::default();
    options.kernel.vats.legacy_ledger_module = Some(RELEASED_LEDGERS[release - 1].into());
    Market::new(options)
}

fn wait_for_conversion(market: &mut Market) {
    market.wait_until("the conversion ends", |harness| {
        (harness.cluster().sum_metric("converting_shards") == 0).then_some(())
    });
}

pub fn convert_ledgers(market: &mut Market) {
    market.cluster().restart_with_native_ledger();
    wait_for_conversion(market);
}

fn list_alarms(market: &mut Market) -> Vec<String> {
    let alarms = market.cluster().get_statuses().flat_map(|status| status.alarms);
    let alarms = alarms.inspect(|alarm| assert_eq!(alarm.kind, ProblemKind::LedgerConversion));
    alarms.map(|alarm| format!("{}: {}", alarm.summary, alarm.cause)).collect()
}

fn count_keys(market: &mut Market, table: u8) -> usize {
    let mut key_count = 0;
    for shard in market.cluster().shard_ids() {
        let count_key = &mut |_, _: &[u8]| {
            key_count += 1;
            std::ops::ControlFlow::Continue(())
        };
        market.cluster().get_state(shard).scan_range(StateKey::get_prefix_range(table, &[]), count_key).unwrap();
    }
    key_count
}

/// Returns the encoded answers of `target` to `methods`, which have no arguments.
fn read_answers(market: &mut Market, target: Handle, methods: &[&str]) -> Vec<Result<Data>> {
    methods.iter().map(|method| market.call(target, method, &NoArguments)).collect()
}

#[test]
fn references_answer_as_before() -> Result {
    for release in RELEASES {
        let mut market = open_market(release, 0);
        let (units, items, home) = (market.open_ledger(UNITS), market.open_ledger(ITEMS), market.home);
        let [purse, closed_purse] = [100, 0].map(|amount| market.open_purse(units, amount));
        market.query::<()>(closed_purse, "close");
        let [reused_purse, item_purse] = [market.open_purse(units, 7), market.open_purse(items, [u64::MAX, 3])];
        // Several chunks of the export, and of the stored ranges.
        let many_items = market.open_purse(items, Amount::from_items((10..4000).step_by(2)));
        market.open_purses(items, (10_000..13_000).map(|item| [item].into()));
        market.call::<()>(items.mint, "issue", &(item_purse, Amount::from([5]), "row 5"))?;
        let spending_facet: Handle = market.call(purse, "create_spending_facet", &(30,))?;
        let [deposit_facet, read_facet] =
            ["get_deposit_facet", "get_read_only_facet"].map(|method| market.query(purse, method));
        market.call::<()>(purse, "set_listener", &(TEST_AGENT,))?;
        let purchase = market.open_offer(spending_facet, item_purse, create_terms(20, [3]));
        let sale = market.open_offer(item_purse, purse, create_terms([3], 20));
        let cancelled = market.open_offer(purse, item_purse, create_terms(1, [4]));

        let references = [units.treasury, items.treasury, purse, closed_purse, reused_purse, item_purse, many_items];
        let read_all = |market: &mut Market| {
            let methods = ["get_id", "get_balance", "list_holds", "get_spending_limit"];
            let targets = references.into_iter().chain([spending_facet, deposit_facet, read_facet]);
            let answers = targets.flat_map(|target| read_answers(market, target, &methods));
            Vec::from_iter(answers.map(|answer| answer.map_err(|error| error.status())))
        };
        let answers = read_all(&mut market);
        convert_ledgers(&mut market);
        for (index, (actual, expected)) in read_all(&mut market).iter().zip(&answers).enumerate() {
            assert_eq!(actual, expected, "release {release}, reference {}, method {}", index / 4, index % 4);
        }
        assert_eq!(market.call(items.public_facet, "get_item_metadata", &(5,)), Ok("row 5".to_owned()));
        assert_eq!(market.query::<LedgerInfo>(units.public_facet, "get_info").supply, UNITS);
        assert_eq!(market.audit_ledger(units).hold_total, 21);

        market.cancel_offer(cancelled.made)?;
        assert_eq!(market.wait_for_receipt(cancelled.made)?.outcome, Outcome::Refunded);
        market.call::<()>(sale.escrow, "swap", &(sale.view.id, purchase.view.id))?;
        assert_eq!(market.wait_for_receipt(purchase.made)?, create_payout_receipt([3]));
        assert_eq!(market.wait_for_receipt(sale.made)?, create_payout_receipt(20));
        market.assert_balance(purse, 100);
        assert_eq!(market.query::<u64>(spending_facet, "get_spending_limit"), 10);
        market.transfer(reused_purse, deposit_facet, 7)?;
        market.wait_until("the listener is called", |harness| {
            std::iter::from_fn(|| harness.poll_message(purse))
                .find(|message| !message.method.starts_with("handle_offer"))
        });
        let new_purse = market.open_purse(units, 1);
        assert_error(market.transfer(new_purse, closed_purse, 1), Status::Retired, "");
        market.call::<Handle>(home, "revoke_purse", &(purse,))?;
        assert_error(market.transfer(spending_facet, new_purse, 1), Status::Retired, "");
        [units, items].into_iter().for_each(|ledger| _ = market.audit_ledger(ledger));

        market.advance_time(Duration::from_secs(1));
        let remaining_tables = [tables::VAT_DATA, tables::TIMERS, tables::WAKEUPS, tables::STAGED_MESSAGES];
        assert_eq!(remaining_tables.map(|table| count_keys(&mut market, table)), [0; 4]);
        assert_eq!(market.cluster().sum_metric("unbalanced_converted_ledgers"), 0);
        assert_eq!(list_alarms(&mut market), [""; 0]);
    }
    Ok(())
}

#[test]
fn keys_history_revocations_and_freezes_stay() -> Result {
    for release in 2..=3 {
        let mut market = open_market(release, 0);
        let (ledger, frozen_ledger, home) =
            (market.open_partitioned_ledger(3, None), market.open_ledger(UNITS), market.home);
        market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        market.call::<()>(frozen_ledger.mint, "set_frozen", &(true,))?;
        let withdraw =
            |market: &mut Market| market.call::<Handle>(ledger.treasury, "withdraw", &(100, 2, "withdrawal"));
        let (purse, leaked_purse) = (withdraw(&mut market)?, market.call(ledger.treasury, "withdraw", &(50, 1))?);
        let revoked_purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
        let transfer = |market: &mut Market, amount: u64, key: &str| {
            market.call::<()>(purse, "transfer", &(revoked_purse, amount, "memo", key))
        };
        transfer(&mut market, 10, "paid")?;
        let failure = transfer(&mut market, 500, "failed");
        let submit = |market: &mut Market, key: &str| {
            market.call::<SubmittedOffer>(purse, "submit_offer", &(key, TEST_AGENT, revoked_purse, create_terms(5, 5)))
        };
        let (open_offer, ended_offer) = (submit(&mut market, "open")?, submit(&mut market, "ended")?);
        market.call::<()>(purse, "cancel_offer", &(ended_offer.offer_key,))?;
        let ended_receipt: Receipt = market.call(purse, "wait_for_receipt", &("ended",))?;
        let waiter = market.start_call(purse, "wait_for_receipt", &("open",));
        let auditor = market.query(ledger.mint, "get_auditor");
        let read_history = |market: &mut Market| {
            let pages = [0, 1, 2]
                .map(|partition| market.call::<JournalPage>(auditor, "read_journal", &(partition,)).unwrap().entries);
            (pages, [purse, revoked_purse].map(|purse| market.query::<Statement>(purse, "get_statement").entries))
        };
        let history = read_history(&mut market);

        convert_ledgers(&mut market);
        assert_eq!(read_history(&mut market), history);
        let repeated_purse = withdraw(&mut market)?;
        assert_eq!(market.query::<u64>(repeated_purse, "get_id"), market.query::<u64>(purse, "get_id"));
        assert_eq!((transfer(&mut market, 10, "paid"), transfer(&mut market, 500, "failed")), (Ok(()), failure));
        assert_error(transfer(&mut market, 11, "paid"), Status::Conflict, "");
        assert_eq!(submit(&mut market, "open")?, open_offer);
        assert_eq!(submit(&mut market, "ended")?.receipt, Some(ended_receipt));
        assert_error(market.transfer(leaked_purse, purse, 1), Status::Retired, "");
        assert_error(market.call::<Handle>(frozen_ledger.treasury, "withdraw", &(1,)), Status::Forbidden, "frozen");
        market.call::<()>(purse, "cancel_offer", &(open_offer.offer_key,))?;
        assert_eq!(market.wait_for_reply::<Receipt>(waiter)?.outcome, Outcome::Refunded);
        market.assert_balance(purse, 90);
        market.assert_balance(revoked_purse, 60);
        let (pages, [statement, _]) = read_history(&mut market);
        assert_eq!((&pages[2][..pages[2].len() - 1], &statement[1..]), (&history.0[2][..], &history.1[0][..]));

        market.advance_time(Duration::from_secs(25 * 3600));
        transfer(&mut market, 11, "paid")?;
        market.audit_ledger(ledger);
    }
    Ok(())
}

#[test]
fn disk_without_spare_space_loses_nothing_that_exceeds_the_lowered_quotas() -> Result {
    const OFFER_COUNT: u64 = 1_500;
    let mut market = open_released_market(3);
    let (ledger, items) = (market.open_ledger(kenvat_interface::Supply::Units(1 << 20)), market.open_ledger(ITEMS));
    market.call::<()>(ledger.mint, "enable_journal", &(20_000,))?;
    let purses = market.open_purses(ledger, (0..OFFER_COUNT).map(|_| Amount::Units(2)));
    let item_purse = market.open_purse(items, Amount::from_items((0..4000).map(|item| 2 * item)));
    let transfer = |market: &mut Market| market.call::<()>(purses[0], "transfer", &(purses[1], 1, NO_MEMO, "key"));
    transfer(&mut market)?;
    let offers = Vec::from_iter(purses.iter().map(|&purse| market.open_offer(purse, purse, create_terms(1, 2)).made));
    let reports = [ledger, items].map(|ledger| market.audit_ledger(ledger));

    market.cluster().restart_with_native_ledger();
    market.cluster().set_spare_disk_bytes(Some(0));
    wait_for_conversion(&mut market);
    assert_eq!([ledger, items].map(|ledger| market.audit_ledger(ledger)), reports);
    assert_eq!(market.query::<Amount>(item_purse, "get_balance").count(), 4000);
    transfer(&mut market)?;
    for offer in offers {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?.outcome, Outcome::Refunded);
    }
    market.assert_balance(purses[1], 3);
    let result = market.call::<()>(items.mint, "enable_journal", &(1_000_000,));
    assert_error(result, Status::QuotaExceeded, "disk");
    Ok(())
}

#[test]
fn calls_that_wait_for_a_verdict_continue_in_their_order() -> Result {
    for release in RELEASES {
        let mut market = open_market(release, 0);
        let ((ledger, policy), home) = (open_governed_ledger(&mut market), market.home);
        let relay = market.spawn(home, &build_relay(None), &NoArguments)?.root;
        let creation = market.start_call(ledger.public_facet, "create_purse", &NoArguments);
        answer_request(&mut market, policy, 0, None);
        let purse: Handle = market.wait_for_reply(creation)?;
        // The relay sends it as a one-way call to its last reference, which the payload does not mention.
        let (payload, mut handles) = encode_payload(&(purse, 1));
        handles.push(ledger.treasury);
        let handles = handles.iter().map(|handle| ClientHandle::Slot(handle.value)).collect();
        let (target_slot, method, payload) = (relay.value, "transfer".into(), payload.into());
        market.submit_command(relay, Command::Call { target_slot, method, payload, handles, is_urgent: false });
        market.run_until_idle();
        let [first, second] = [600, 500].map(|amount| market.start_call(ledger.treasury, "transfer", &(purse, amount)));
        market.run_until_idle();

        market.cluster().restart_with_native_ledger();
        let last = market.start_call(ledger.treasury, "transfer", &(purse, 400));
        wait_for_conversion(&mut market);
        market.advance_time(Duration::from_secs(1));
        assert_eq!(market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests").len(), 8);
        // The verdicts on the Wasm ledger's requests do not count.
        (1..4).for_each(|index| answer_request(&mut market, policy, index, Some("too late")));
        (4..8).rev().for_each(|index| answer_request(&mut market, policy, index, None));
        market.wait_for_reply::<()>(first)?;
        assert_error(market.wait_for_reply::<()>(second), Status::InvalidArgument, "insufficient funds");
        assert_error(market.wait_for_reply::<()>(last), Status::InvalidArgument, "insufficient funds");
        market.assert_balance(purse, 601);
    }
    Ok(())
}

#[test]
fn no_shard_resumes_before_all_have_equal_totals() -> Result {
    let mut market = open_market(3, 0);
    let ledger = market.open_partitioned_ledger(4, None);
    let purses = [0, 1, 2, 3].map(|partition| market.call(ledger.treasury, "withdraw", &(100, partition)).unwrap());
    let partitions = list_partitions(&mut market);
    let offer = market.open_offer(purses[1], purses[2], create_terms(30, 1));
    market.run_until_idle();
    let heap_key_count = count_keys(&mut market, tables::VAT_DATA);

    inject_defect(Some(Defect::DroppedImportedHold));
    market.cluster().restart_with_native_ledger();
    let transfer = market.start_call(purses[0], "transfer", &(purses[3], 1));
    market.advance_time(Duration::from_secs(15));
    market.crash_all_shards();
    market.advance_time(Duration::from_secs(1));
    let (alarms, shard) = (list_alarms(&mut market), partitions[1].shard());
    assert!(alarms.len() == 2 && alarms[0].ends_with(&format!("waits for shards {shard}")), "{alarms:?}");
    assert!(alarms[1].contains("hold_total: 30") && alarms[1].contains("hold_total: 0"), "{alarms:?}");
    assert_eq!(market.cluster().sum_metric("converting_shards"), 4);
    assert_eq!((market.poll_reply::<()>(transfer), count_keys(&mut market, tables::VAT_DATA)), (None, heap_key_count));

    inject_defect(None);
    market.wait_for_reply::<()>(transfer)?;
    market.cancel_offer(offer.made)?;
    market.wait_for_receipt(offer.made)?;
    purses.into_iter().zip([99, 100, 100, 101]).for_each(|(purse, balance)| market.assert_balance(purse, balance));
    market.audit_ledger(ledger);
    assert_eq!(list_alarms(&mut market), [""; 0]);
    Ok(())
}

/// See `journal/ledger-conversion.md`.
#[test]
#[should_panic(expected = "one ledger's difference stops the other ledgers")]
fn known_issue_lasting_difference_in_one_ledger_stops_no_other_ledger() {
    let mut market = open_market(3, 0);
    let [damaged_ledger, other_ledger] = [(); 2].map(|()| market.open_ledger(UNITS));
    let [purse, other_purse] = [damaged_ledger, other_ledger].map(|ledger| market.open_purse(ledger, 100));
    market.open_offer(purse, purse, create_terms(30, 1));
    market.run_until_idle();

    inject_defect(Some(Defect::DroppedImportedHold));
    market.cluster().restart_with_native_ledger();
    let call = market.start_call(other_purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(600));
    inject_defect(None);
    let alarms = list_alarms(&mut market);
    assert!(alarms.iter().any(|alarm| alarm.contains("hold_total: 30")), "{alarms:?}");
    assert_eq!(market.poll_reply(call), Some(Ok(100_u64)), "one ledger's difference stops the other ledgers");
}

#[test]
fn offer_reaches_a_revoked_destination_only_if_it_was_open_at_the_revocation() -> Result {
    let mut market = open_market(3, 0);
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let destination = market.open_purse(ledger, 0);
    let earlier_offer = market.open_offer(ledger.treasury, destination, create_terms(1, 1));
    let purse: Handle = market.call(home, "revoke_purse", &(destination,))?;
    let later_offer = market.open_offer(ledger.treasury, destination, create_terms(2, 2));
    let last_offer = market.open_offer(ledger.treasury, purse, create_terms(4, 4));
    convert_ledgers(&mut market);
    let purse: Handle = market.call(home, "revoke_purse", &(purse,))?;
    for offer in [earlier_offer, later_offer, last_offer] {
        pay_offer_to_itself(&mut market, offer)?;
    }
    market.assert_balance(purse, 5);
    Ok(())
}

fn pay_offer_to_itself(market: &mut Market, offer: OpenOffer) -> Result<Receipt> {
    let allocation = Allocation { offer_id: offer.view.id, payout: offer.view.give, change: None };
    market.call::<()>(offer.escrow, "settle", &([allocation], NoArguments))?;
    market.wait_for_receipt(offer.made)
}

/// Only the code of 0.2.0 accepts these offers.
#[test]
fn payout_to_an_object_that_is_no_purse_becomes_a_new_purse() -> Result {
    for partition_count in [1, 2] {
        let mut market = open_market(2, 0);
        let ledger = market.open_partitioned_ledger(partition_count, None);
        let offers = [ledger.mint, ledger.public_facet, market.query(ledger.mint, "get_auditor")]
            .map(|destination| market.open_offer(ledger.treasury, destination, create_terms(5, 5)));
        convert_ledgers(&mut market);
        for offer in offers {
            let purse = pay_offer_to_itself(&mut market, offer)?.purse.expect("the receipt has the new purse");
            market.assert_balance(purse, 5);
        }
        assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    }
    Ok(())
}

#[test]
fn holds_without_an_offer_or_an_agent_are_refunded() -> Result {
    let mut market = open_market(2, 0);
    let (ledger, home, shop) = (market.open_partitioned_ledger(2, None), market.home, market.create_account("shop"));
    let purses = [0, 1].map(|partition| market.call::<Handle>(ledger.treasury, "withdraw", &(400, partition)).unwrap());
    let facet = market.call(purses[1], "create_spending_facet", &(300,))?;
    for purse in [purses[0], facet] {
        (0..300).for_each(|_| _ = market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1).forbid_cancel()));
    }
    let shard = market.get_vat_id(home).shard();
    remove_records(&mut market, shard, tables::RESIDENT_OFFERS, |_| true);
    purses.into_iter().for_each(|purse| _ = market.make_offer(purse, TEST_AGENT, purse, create_terms(7, 1)));
    let path: String = market.call(shop, "publish", &("agent", TEST_AGENT))?;
    let agent = market.call(home, "lookup", &(path,))?;
    market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(100, 1).forbid_cancel());
    let session = market.get_vat_id(agent);
    remove_records(&mut market, session.shard(), tables::SESSIONS, |[index, ..]| index == session.index());

    convert_ledgers(&mut market);
    market.advance_time(Duration::from_secs(1));
    purses.into_iter().for_each(|purse| market.assert_balance(purse, 393));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 300);
    assert_eq!(market.audit_ledger(ledger).hold_count, 2);
    assert_eq!(list_alarms(&mut market), [""; 0]);
    Ok(())
}

#[test]
fn purse_whose_transfer_was_never_answered_continues() -> Result {
    let mut market = open_market(2, 0);
    let (ledger, partitions) = (market.open_partitioned_ledger(4, None), list_partitions(&mut market));
    let payee_partition = find_stoppable_partition(&market, &partitions);
    let [source, destination] = [3, payee_partition].map(|partition| {
        (market.call(ledger.treasury, "withdraw", &(10, partition as u32)).unwrap(), partitions[partition].shard())
    });
    lose_transfer_answer(&mut market, source, destination);
    let balance = market.start_call(source.0, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.poll_reply::<u64>(balance), None);
    convert_ledgers(&mut market);
    assert_eq!(market.wait_for_reply(balance), Ok(9));
    market.transfer(source.0, destination.0, 9)
}

#[test]
fn unbalanced_ledger_converts_as_it_is_and_is_counted() -> Result {
    let mut market = open_market(3, 0);
    let (ledger, partitions) = (market.open_partitioned_ledger(2, None), list_partitions(&mut market));
    market.call::<Handle>(ledger.treasury, "withdraw", &(100, 1))?;
    remove_records(&mut market, partitions[1].shard(), tables::VAT_RECORDS, |[vat, ..]| {
        vat >> 2 == partitions[1].index()
    });
    convert_ledgers(&mut market);
    market.assert_balance(ledger.treasury, 900);
    assert_eq!(market.cluster().sum_metric("unbalanced_converted_ledgers"), 1);
    assert_eq!(run_audit(&mut market, ledger)?.purse_total, 900);
    Ok(())
}

#[test]
fn ledger_that_calls_itself_without_end_does_not_stop_the_conversion() -> Result {
    let mut market = open_market(2, 0);
    let ledger = open_ledger_with_duplicate_partitions(&mut market)?;
    let purses: [Handle; 2] =
        [0, 1].map(|partition| market.call(ledger.treasury, "withdraw", &(100, partition)).unwrap());
    let auditor = market.query(ledger.mint, "get_auditor");
    let calls = [
        (ledger.mint, "set_frozen", &(false,) as &dyn Encode),
        (ledger.mint, "enable_journal", &(10,)),
        (auditor, "get_usage", &(2,)),
        (auditor, "audit", &NoArguments),
    ];
    let calls = calls.map(|(target, method, arguments)| market.start_call(target, method, arguments));
    market.advance_time(Duration::from_millis(100));
    convert_ledgers(&mut market);
    calls.into_iter().for_each(|call| _ = market.wait_for_reply::<Data>(call));
    market.transfer(purses[0], purses[1], 30)?;
    market.assert_balance(purses[1], 130);
    assert_eq!(market.audit_ledger(ledger).purse_total, 1000);
    Ok(())
}

/// A call of a random program, with the indexes of its purses.
#[derive(Debug)]
enum RandomCall {
    Transfer(usize, usize, u64),
    Withdrawal(usize, u64),
    /// Gives the amount for as much of the other ledger.
    Offer(usize, usize, u64),
}

struct Program {
    market: Market,
    rng: ChaCha8Rng,
    release: usize,
    ledgers: [Ledger; 2],
    agent: Handle,
    /// Those of each ledger alternate.
    purses: Vec<Handle>,
    calls: Vec<(RandomCall, PendingCall)>,
}

impl Program {
    const PURSE_COUNT: usize = 8;
    const BALANCE: u64 = 100;

    fn new(seed: u64) -> Self {
        let (release, mut rng) = (seed as usize % 3 + 1, ChaCha8Rng::seed_from_u64(seed));
        let mut market = open_market(release, seed);
        let [agent, policy] = [SWAP_AGENT, CURRENCY_ISSUER].map(|module| {
            let (options, home) = (
                SpawnOptions { shard: Some(ShardId(rng.random_range(1..=4))), ..SpawnOptions::default() },
                market.home,
            );
            market.spawn_with_options(home, module, &NoArguments, options).unwrap().root
        });
        let partition_count = if release == 1 { 1 } else { 3 };
        let ledgers = [(); 2].map(|()| {
            let policy = rng.random_bool(0.6).then_some(policy);
            match release {
                1 => market.open_ledger_with_policy(UNITS, policy),
                _ => market.open_partitioned_ledger(partition_count, policy),
            }
        });
        let purses = Vec::from_iter((0..Self::PURSE_COUNT).map(|index| match release {
            1 => market.open_purse(ledgers[index % 2], Self::BALANCE),
            _ => market.call(ledgers[index % 2].treasury, "withdraw", &(Self::BALANCE, index % 3)).unwrap(),
        }));
        Self { market, rng, release, ledgers, agent, purses, calls: Vec::new() }
    }

    fn start_random_calls(&mut self) {
        let Self { market, rng, purses, calls, .. } = self;
        let source = rng.random_range(0..Self::PURSE_COUNT);
        let destination = (source + 2 * rng.random_range(1..Self::PURSE_COUNT / 2)) % Self::PURSE_COUNT;
        let (amount, key) = (rng.random_range(1..60_u64), calls.len().to_string());
        let key = (self.release > 1 && rng.random_bool(0.5)).then_some(key);
        let transfer = RandomCall::Transfer(source, destination, amount);
        calls.push(match (rng.random_range(0..6), key) {
            (0 | 1, Some(key)) => {
                (transfer, market.start_call(purses[source], "transfer", &(purses[destination], amount, NO_MEMO, key)))
            }
            (0 | 1, None) => (transfer, market.start_call(purses[source], "transfer", &(purses[destination], amount))),
            (2, _) => (transfer, market.start_call(purses[destination], "deposit", &(purses[source], amount))),
            (3, Some(key)) => (
                RandomCall::Withdrawal(source, 1),
                market.start_call(purses[source], "withdraw", &(1, amount % 3, key)),
            ),
            (3, None) => (RandomCall::Withdrawal(source, 1), market.start_call(purses[source], "withdraw", &(1,))),
            _ => {
                let terms = create_terms(amount, amount).with_data(&calls.len()).with_timeout(Duration::from_secs(20));
                let offers = [(source, destination ^ 1), (source ^ 1, destination)].map(|(source, destination)| {
                    let offer = market.make_offer(purses[source], self.agent, purses[destination], terms.clone());
                    (RandomCall::Offer(source, destination, amount), offer.call)
                });
                return calls.extend(offers);
            }
        });
    }

    fn run_calls(&mut self, call_count: usize) {
        for _ in 0..call_count {
            self.start_random_calls();
            self.market.advance_time(Duration::from_micros(self.rng.random_range(0..600)));
        }
    }

    /// Checks that each call is answered, and that exactly the successful ones have had their effect.
    fn check_answers(mut self) {
        let mut balances = BTreeMap::from_iter((0..Self::PURSE_COUNT).map(|index| (index, Self::BALANCE as i64)));
        let mut add_units = |index, difference: i64| *balances.get_mut(&index).unwrap() += difference;
        for (index, (call, pending_call)) in self.calls.into_iter().enumerate() {
            let result = match call {
                RandomCall::Transfer(source, destination, amount) => {
                    self.market.wait_for_reply(pending_call).map(|()| {
                        add_units(source, -(amount as i64));
                        add_units(destination, amount as i64);
                    })
                }
                RandomCall::Withdrawal(source, amount) => self.market.wait_for_reply(pending_call).map(|purse| {
                    add_units(source, -(amount as i64));
                    self.market.assert_balance(purse, amount);
                }),
                RandomCall::Offer(source, destination, amount) => {
                    self.market.wait_for_reply(pending_call).map(|receipt: Receipt| {
                        if receipt.outcome == Outcome::Paid {
                            add_units(source, -(amount as i64));
                            add_units(destination, amount as i64);
                        }
                    })
                }
            };
            assert!(
                result.as_ref().err().is_none_or(|error| error.message().contains("insufficient funds")),
                "call {index}, {call:?}: {result:?}"
            );
        }
        balances
            .into_iter()
            .for_each(|(index, balance)| self.market.assert_balance(self.purses[index], balance as u64));
        self.ledgers.into_iter().for_each(|ledger| assert_eq!(self.market.audit_ledger(ledger).hold_count, 0));
        assert_eq!(self.market.cluster().sum_metric("unbalanced_converted_ledgers"), 0);
        assert_eq!(
            (list_alarms(&mut self.market), count_keys(&mut self.market, tables::CONVERTED_DEPOSITS)),
            (vec![], 0)
        );
    }
}

#[test]
fn each_call_in_flight_has_its_effect_once_despite_crashes() {
    run_seeds(DEFAULT_SEEDS, |seed| {
        let mut program = Program::new(seed);
        let faults = if seed & 4 == 0 { Faults::default() } else { Faults::FREQUENT };
        program.market.cluster().set_faults(faults);
        let call_count = program.rng.random_range(1..60);
        program.run_calls(call_count);
        program.market.cluster().restart_with_native_ledger();
        program.run_calls(10);
        wait_for_conversion(&mut program.market);
        program.run_calls(10);
        program.market.cluster().set_faults(Faults::default());
        program.check_answers();
    });
}
