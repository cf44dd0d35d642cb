//! Ledgers with several partitions.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, create_own_handle};
use kenvat_interface::{
    AccountUsage, Allocation, Amount, Audit, Data, Decode, Deposit, Fee, Handle, HoldInfo, LedgerInfo, LedgerOptions,
    NoArguments, OfferInfo, Page, PolicyRequest, PurseId, Receipt, Result, Status,
};
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::{ShardId, VatId};
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{
    ITEMS, Ledger, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};
use crate::policy::{answer_request, open_governed_ledger};

const RELEASED_FIXTURE: &[u8] = include_bytes!("../released/sdk-fixture-0.1.0.wasm");
/// One more than the harness has shards, so the first and the last share one.
const PARTITION_COUNT: u32 = 4;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct LedgerList {
    items: Vec<LedgerEntry>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct LedgerEntry {
    partitions: Option<Vec<u64>>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Description {
    vat: u64,
}

fn open_ledger(market: &mut Market) -> Ledger {
    market.open_partitioned_ledger(PARTITION_COUNT, None)
}

fn open_purse(market: &mut Market, ledger: Ledger, amount: u64, partition: u32) -> Handle {
    market.call(ledger.treasury, "withdraw", &(amount, partition)).unwrap()
}

/// Returns the partitions of the oldest ledger.
pub fn list_partitions(market: &mut Market) -> Vec<VatId> {
    let administration = market.administration();
    let entry = market.query::<LedgerList>(administration, "list_ledgers").items.remove(0);
    entry.partitions.unwrap().into_iter().map(VatId).collect()
}

/// Returns a partition that shares no shard with the first one or with the test's sessions.
pub fn find_stoppable_partition(market: &Market, partitions: &[VatId]) -> usize {
    let session_shards = [market.get_vat_id(market.home).shard(), ShardId::ROOT];
    (1..3).find(|&index| !session_shards.contains(&partitions[index].shard())).unwrap()
}

#[test]
fn kernel_attests_the_ledger_for_every_partition() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (open_ledger(&mut market), market.home);
    let (ledger_vat, partitions) = (market.get_vat_id(ledger.mint), list_partitions(&mut market));
    assert_eq!(market.query::<LedgerInfo>(ledger.public_facet, "get_info").partition_count, Some(PARTITION_COUNT));
    assert_eq!((partitions[0], BTreeSet::from_iter(&partitions).len()), (ledger_vat, 4));
    assert_eq!(BTreeSet::from_iter(partitions.iter().map(|vat| vat.shard())).len(), 3);
    let other_ledger = open_ledger(&mut market);
    for partition in 0..PARTITION_COUNT {
        let purse: Handle = market.call(ledger.public_facet, "create_purse", &(partition,))?;
        let public_facet = market.query(purse, "get_ledger");
        let description: Description = market.call(home, "describe", &(purse,))?;
        assert_eq!(
            [market.get_vat_id(purse), market.get_vat_id(public_facet), VatId(description.vat)],
            [ledger_vat; 3]
        );
        assert_error(market.transfer(other_ledger.treasury, purse, 1), Status::InvalidReference, "this ledger");

        let offer = market.open_offer(purse, purse, create_terms(0, 1));
        assert_eq!([offer.view.give_ledger, offer.view.want_ledger], [ledger_vat.0; 2]);
        let (auditor, purse_id): (Handle, PurseId) =
            (market.query(ledger.mint, "get_auditor"), market.query(purse, "get_id"));
        let info: OfferInfo = market.call(auditor, "inspect_offer", &(purse_id, offer.made.key))?;
        assert_eq!((info.give_ledger, info.purse), (ledger_vat.0, purse_id));
        assert_eq!(market.call::<Page<HoldInfo>>(auditor, "list_holds", &(purse_id,))?.entries.len(), 1);
        let usage: AccountUsage = market.call(auditor, "get_usage", &(offer.view.account,))?;
        assert_eq!(usage, AccountUsage { offer_weight: partition + 1, purse_count: partition + 2, key_weight: None });
    }
    Ok(())
}

#[test]
fn refuses_invalid_partitioning_and_counts_each_partition_as_a_vat() -> Result {
    let mut market = Market::default();
    let (home, options) = (market.home, LedgerOptions::<Handle>::new("test", UNITS));
    for (options, expected_text) in [
        (options.clone().with_partition_count(0), "is not from 1 to 256"),
        (options.clone().with_partition_count(49), "exceeds 16 for each of the 3 shards"),
        (LedgerOptions::new("test", ITEMS).with_partition_count(2), "needs a supply of units"),
    ] {
        assert_error(market.create_ledger(home, &options), Status::InvalidArgument, expected_text);
    }
    let ledger = open_ledger(&mut market);
    assert_error(
        market.call::<Handle>(ledger.treasury, "withdraw", &(1, 4)),
        Status::InvalidArgument,
        "partition_count 4",
    );
    let forged_arguments = (&options, Vec::from_iter(list_partitions(&mut market).iter().map(|vat| vat.0)));
    assert_error(market.call::<Data>(home, "create_ledger", &forged_arguments), Status::InvalidArgument, "too many");

    market.set_quota("alice", "max_vats", 7);
    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    let options = options.with_partition_count(3);
    assert_error(market.create_ledger(home, &options), Status::QuotaExceeded, "max_shard_ledger_bytes");
    market.set_quota("alice", "max_shard_ledger_bytes", 1 << 30);
    market.create_ledger(home, &options)?;
    assert_error(market.create_ledger(home, &options), Status::QuotaExceeded, "max_vats");
    Ok(())
}

#[test]
fn callers_are_spread_over_the_partitions_and_recover_all_their_purses() -> Result {
    let mut market = Market::default();
    let ledger = open_ledger(&mut market);
    let mut partitions = BTreeSet::new();
    for index in 0..24 {
        let home = market.create_account(&format!("account-{index}"));
        let treasury = market.share_reference(ledger.treasury, home)?;
        let mut open_purse = |partition: Option<u32>| {
            let purse = market.call(treasury, "withdraw", &(1, partition)).unwrap();
            market.query::<PurseId>(purse, "get_id")
        };
        let expected_ids = BTreeSet::from([None, None, Some(index % PARTITION_COUNT)].map(&mut open_purse));
        let get_partition = |purse_id: PurseId| (purse_id >> 25) % u64::from(PARTITION_COUNT);
        assert!(BTreeSet::from_iter(expected_ids.iter().copied().map(get_partition)).len() <= 2);
        let mut page = Page::<Handle> { entries: Vec::new(), next: None };
        let mut ids = BTreeSet::new();
        loop {
            page = market.call(home, "recover_purses", &(treasury, page.next))?;
            ids.extend(page.entries.iter().map(|&purse| market.query::<PurseId>(purse, "get_id")));
            if page.next.is_none() {
                break;
            }
        }
        assert_eq!(ids, expected_ids);
        let purse = market.call(treasury, "withdraw", &(0,))?;
        partitions.insert(get_partition(market.query(purse, "get_id")));
    }
    assert_eq!(partitions.len(), 4);
    Ok(())
}

/// Pipelines random calls to one purse, and returns the result of each, and then all balances.
fn run_random_calls(partition_count: u32, seed: u8) -> Vec<Result<Data>> {
    let mut random = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]);
    let mut market = Market::new(HarnessOptions { seed: seed.into(), ..HarnessOptions::default() });
    let ledger = market.open_partitioned_ledger(partition_count, None);
    let [purse, local_purse, payee, payer, empty_payer, closed_purse] =
        [(20, 1), (0, 1), (0, 2), (300, 3), (0, 2), (0, 3)]
            .map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition % partition_count));
    market.query::<()>(closed_purse, "close");
    market.cluster().set_faults(Faults::FREQUENT);
    let calls = Vec::from_iter((0..60).map(|_| {
        let amount = random.random_range(1..12_u64);
        match random.random_range(0..7) {
            0 => market.start_call(purse, "get_balance", &NoArguments),
            choice @ 1..=3 => {
                market.start_call(purse, "transfer", &([local_purse, payee, closed_purse][choice - 1], amount))
            }
            choice => market.start_call(purse, "deposit", &([payer, payer, empty_payer][choice - 4], amount)),
        }
    }));
    let mut results = Vec::from_iter(calls.into_iter().map(|call| market.wait_for_reply(call)));
    results.extend([purse, local_purse, payee, payer].map(|purse| market.call(purse, "get_balance", &NoArguments)));
    // A crash resets the counters of turns, so none may come between the audit and their check.
    market.cluster().set_faults(Faults::default());
    market.audit_ledger(ledger);
    market.assert_no_turn_failed();
    results
}

#[test]
fn pipelined_calls_of_a_purse_get_the_answers_of_an_ordinary_ledger() {
    for seed in 0..12 {
        assert_eq!(run_random_calls(PARTITION_COUNT, seed), run_random_calls(1, seed), "seed {seed}");
    }
}

#[test]
fn only_what_depends_on_a_transfer_waits_for_its_partition() -> Result {
    let mut market = Market::default();
    let ledger = open_ledger(&mut market);
    let partitions = list_partitions(&mut market);
    let remote_partition = find_stoppable_partition(&market, &partitions);
    let [source, local_purse, remote_purse] = [(10, 0), (0, 0), (0, remote_partition as u32)]
        .map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition));
    market.query::<()>(remote_purse, "close");
    let open_offer = market.open_offer(source, source, create_terms(1, 1)).made;
    market.cluster().stop_shard(partitions[remote_partition].shard());

    let failing_transfer = market.start_call(source, "transfer", &(remote_purse, 6));
    market.transfer(source, local_purse, 3)?;
    let waiting_offer = market.make_offer(source, TEST_AGENT, source, create_terms(5, 1));
    let [waiting_transfer, close] =
        [market.start_call(source, "transfer", &(local_purse, 7)), market.start_call(source, "close", &NoArguments)];
    for (offer, amount) in [(open_offer, 1), (waiting_offer, 5)] {
        market.cancel_offer(offer)?;
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(amount, "cancelled"));
    }
    assert!([failing_transfer, waiting_transfer, close].iter().all(|&call| market.poll_reply::<()>(call).is_none()));

    market.cluster().start_shard(partitions[remote_partition].shard());
    assert_error(market.wait_for_reply::<()>(failing_transfer), Status::Retired, "`destination`");
    market.wait_for_reply::<()>(waiting_transfer)?;
    market.wait_for_reply::<()>(close)?;
    market.assert_balance(local_purse, 10);
    Ok(())
}

#[test]
fn purses_that_deposit_from_each_other_do_not_deadlock() {
    let mut market = Market::default();
    let ledger = open_ledger(&mut market);
    let purses = [1, 2].map(|partition| open_purse(&mut market, ledger, 5, partition));
    let mut calls = Vec::new();
    for side in [0, 1, 0, 1] {
        calls.push(market.start_call(purses[side], "deposit", &(purses[1 - side], 1)));
        calls.push(market.start_call(purses[side], "get_balance", &NoArguments));
    }
    calls.into_iter().for_each(|call| _ = market.wait_for_reply::<Data>(call).unwrap());
    purses.into_iter().for_each(|purse| market.assert_balance(purse, 5));
}

#[test]
fn mint_facets_listeners_and_quotas_work_across_partitions() -> Result {
    let mut market = Market::default();
    let ledger = open_ledger(&mut market);
    let [payer, payee] = [1, 2].map(|partition| open_purse(&mut market, ledger, 0, partition));
    market.call::<()>(payee, "set_listener", &(create_own_handle(7),))?;
    market.call::<()>(ledger.mint, "issue", &(payer, 100))?;
    let spending_facet: Handle = market.call(payer, "create_spending_facet", &(30,))?;
    let restricted_payee = market.attenuate(payee, Some(&["deposit"]), None)?;
    market.call::<()>(restricted_payee, "deposit", &(spending_facet, 20, "rent"))?;
    let (source, destination) = (market.query(payer, "get_id"), market.query(payee, "get_id"));
    let expected_deposit = Deposit { source, destination, amount: 20.into(), memo: Some("rent".into()) };
    assert_eq!(market.wait_for_message(payee).arguments.decode(), Ok((expected_deposit,)));
    market.transfer(spending_facet, restricted_payee, 4)?;
    assert_error(market.call::<()>(payee, "deposit", &(spending_facet, 7)), Status::InvalidArgument, "spending limit");
    let read_only_facet: Handle = market.query(payee, "get_read_only_facet");
    for destination in [read_only_facet, market.attenuate(payee, Some(&["get_id"]), None)?] {
        assert_error(market.transfer(payer, destination, 1), Status::Forbidden, "`destination`");
    }
    assert_error(market.call::<()>(payer, "deposit", &(read_only_facet, 1)), Status::Forbidden, "`source`");
    market.call::<()>(ledger.mint, "redeem", &(payee, 10))?;

    market.set_quota("alice", "max_purses", 1);
    assert_error(market.call::<Handle>(spending_facet, "withdraw", &(6, 2)), Status::QuotaExceeded, "purses");
    assert_eq!(market.query::<u64>(spending_facet, "get_spending_limit"), 6);
    [(payer, 76), (payee, 14), (ledger.treasury, 910)]
        .into_iter()
        .for_each(|(purse, units)| market.assert_balance(purse, units));
    assert_eq!(market.audit_ledger(ledger).purse_count, 3);
    Ok(())
}

#[test]
fn policy_approves_each_operation_once_with_the_ids_of_both_purses() -> Result {
    let mut market = Market::default();
    let home = market.home;
    // It was built with the SDK of 0.1.0, which knows no partitions.
    let policy = market.spawn(home, RELEASED_FIXTURE, &(0,))?.root;
    let ledger = market.open_partitioned_ledger(PARTITION_COUNT, Some(policy));
    let [source, destination] = [1, 2].map(|partition| {
        let call = market.start_call(ledger.treasury, "withdraw", &(10, partition));
        answer_request(&mut market, policy, partition - 1, None);
        market.wait_for_reply::<Handle>(call).unwrap()
    });
    for (index, target, method, argument) in [(2, source, "transfer", destination), (3, destination, "deposit", source)]
    {
        let call = market.start_call(target, method, &(argument, 3));
        answer_request(&mut market, policy, index, None);
        market.wait_for_reply::<()>(call)?;
    }
    let requests: Vec<PolicyRequest> = market.query(policy, "list_policy_requests");
    let expected_ids = [source, destination].map(|purse| Some(market.query(purse, "get_id")));
    assert_eq!(
        Vec::from_iter(requests[2..].iter().map(|request| [request.source, request.destination])),
        [expected_ids; 2]
    );
    market.call::<()>(ledger.mint, "redeem", &(destination, 16))?;
    market.assert_balance(ledger.treasury, 996);
    Ok(())
}

#[test]
fn swap_pays_across_partitions_also_to_a_closed_purse() -> Result {
    let mut market = Market::default();
    let (coins, tickets) = (open_ledger(&mut market), market.open_ledger(ITEMS));
    let agent = market.spawn_example(SWAP_AGENT).root;
    let buyer = open_purse(&mut market, coins, 100, 1);
    for (ticket, is_closed) in [(1, false), (2, true)] {
        let seller = open_purse(&mut market, coins, 0, 2);
        let ask = market.make_offer(tickets.treasury, agent, seller, create_terms([ticket], 30).with_data(&ticket));
        if is_closed {
            market.query::<()>(seller, "close");
        }
        let bid = market.make_offer(buyer, agent, tickets.treasury, create_terms(30, [ticket]).with_data(&ticket));
        assert_eq!(market.wait_for_receipt(bid)?, create_payout_receipt([ticket]));
        let receipt = market.wait_for_receipt(ask)?;
        assert_eq!(receipt.purse.is_some(), is_closed);
        market.assert_balance(receipt.purse.unwrap_or(seller), 30);
    }
    market.assert_balance(buyer, 40);
    Ok(())
}

#[test]
fn settlement_pools_the_holds_of_several_partitions() -> Result {
    for seed in 0..8 {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let ledger = open_ledger(&mut market);
        let sources = [1, 2, 3].map(|partition| open_purse(&mut market, ledger, 50, partition));
        let [first_payee, second_payee, fee_purse] =
            [3, 2, 0].map(|partition| open_purse(&mut market, ledger, 0, partition));
        let payees = [first_payee, second_payee, second_payee];
        let offers = [0, 1, 2].map(|index| market.open_offer(sources[index], payees[index], create_terms(50, 0)));
        // The second hold contributes nothing, and the first payout needs both others.
        let shares = [(70, 5), (3, 50), (10, 10)];
        let allocations = Vec::from_iter(offers.iter().zip(shares).map(|(offer, (payout, change))| Allocation {
            offer_id: offer.view.id,
            payout: Amount::Units(payout),
            change: Some(Amount::Units(change)),
        }));
        market.cluster().set_faults(Faults::FREQUENT);
        market.start_call(
            offers[0].escrow,
            "settle",
            &(allocations, [Fee { destination: fee_purse, amount: 2.into() }]),
        );
        for ((offer, source), (payout, change)) in offers.iter().zip(sources).zip(shares) {
            let expected_receipt = Receipt { change: Some(change.into()), ..create_payout_receipt(payout) };
            assert_eq!(market.wait_for_receipt(offer.made)?, expected_receipt);
            market.assert_balance(source, change);
        }
        market.run_until_idle();
        [(first_payee, 70), (second_payee, 13), (fee_purse, 2)]
            .into_iter()
            .for_each(|(purse, units)| market.assert_balance(purse, units));
        assert_eq!(market.audit_ledger(ledger).hold_total, 0);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn audit_is_exact_while_units_are_in_transit_and_shards_crash() -> Result {
    let mut random = TestRng::from_seed(RngAlgorithm::ChaCha, &[1; 32]);
    let mut market = Market::default();
    let ledger = open_ledger(&mut market);
    // The scan of the caller's partition then takes several steps.
    market.open_purses(ledger, (0..4500).map(|_| Amount::Units(0)));
    let purses = Vec::from_iter((0..8).map(|index| open_purse(&mut market, ledger, 100, index % PARTITION_COUNT)));
    market.cluster().set_faults(Faults { crash_probability: 0.002, ..Faults::FREQUENT });
    let (mut reports, mut calls, mut balances) = (Vec::new(), Vec::new(), [100; 8]);
    let mut audit_call = market.start_call(ledger.public_facet, "audit", &NoArguments);
    for round in 0.. {
        if reports.len() >= 12 && round > 200 {
            break;
        }
        // The higher balance pays, because a random walk of this many rounds can empty a purse.
        let mut indexes = [(); 2].map(|()| random.random_range(0..purses.len()));
        indexes.sort_by_key(|&index| balances[index]);
        let [destination, source] = indexes;
        balances[source] -= 1;
        balances[destination] += 1;
        calls.push(market.start_call(purses[source], "transfer", &(purses[destination], 1)));
        market.advance_time(Duration::from_micros(700));
        if let Some(audit) = market.poll_reply::<Audit>(audit_call).transpose()? {
            reports.extend(audit.report);
            audit_call =
                market.start_call(ledger.public_facet, "audit", &(audit.report.is_none().then_some(audit.run),));
        }
    }
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    assert!(reports.iter().all(|report| report.is_balanced && report.purse_count == 4509), "{reports:?}");
    assert!(reports.iter().any(|report| report.hold_total > 0), "no audit found units in transit");
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn ledger_of_the_first_release_is_converted_with_its_holds_and_pending_operations() -> Result {
    let mut market = open_released_market(1);
    let (ledger, policy) = open_governed_ledger(&mut market);
    let agent = market.spawn_fixture().root;
    let offer = market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(10, [1, 2, 3]));
    answer_request(&mut market, policy, 0, None);
    let withdrawal = market.start_call(ledger.treasury, "withdraw", &(7,));
    market.run_until_idle();
    convert_ledgers(&mut market);
    // The conversion repeats the request.
    answer_request(&mut market, policy, 2, None);
    let purse = market.wait_for_reply(withdrawal)?;
    market.assert_balance(purse, 7);
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));
    let (auditor, account) = (market.query(ledger.mint, "get_auditor"), market.get_vat_id(market.home).0);
    assert_eq!(
        market.call(auditor, "get_usage", &(account,)),
        Ok(AccountUsage { offer_weight: 0, purse_count: 2, key_weight: None })
    );
    Ok(())
}

#[test]
fn reset_releases_what_waits_for_a_partition_that_never_answers() -> Result {
    let mut market = Market::default();
    let (ledger, administration) = (open_ledger(&mut market), market.administration());
    let partitions = list_partitions(&mut market);
    let remote_partition = find_stoppable_partition(&market, &partitions);
    let [source, remote_purse] =
        [0, remote_partition as u32].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.run_until_idle();
    market.cluster().stop_shard(partitions[remote_partition].shard());
    market.start_call(source, "transfer", &(remote_purse, 4));
    let [balance, audit] = [(source, "get_balance"), (ledger.public_facet, "audit")]
        .map(|(target, method)| market.start_call(target, method, &NoArguments));
    market.advance_time(Duration::from_secs(1));
    assert!(market.poll_reply::<u64>(balance).is_none() && market.poll_reply::<Audit>(audit).is_none());
    let reset = market.start_call(administration, "reset_partitions", &(partitions[0].0,));
    // The ledger gives a transfer up only when its destination's shard has said that it has no result.
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.poll_reply::<u64>(balance), None);
    market.cluster().start_shard(partitions[remote_partition].shard());
    market.advance_time(Duration::from_secs(2));
    market.cluster().stop_shard(partitions[remote_partition].shard());
    assert_eq!(market.wait_for_reply::<u64>(balance), Ok(6));
    assert_eq!(market.wait_for_reply::<Audit>(audit)?.report, None);

    market.cluster().start_shard(partitions[remote_partition].shard());
    market.wait_for_reply::<()>(reset)?;
    market.run_until_idle();
    market.assert_balance(remote_purse, 14);
    assert_eq!(market.audit_ledger(ledger).purse_total, 1000);
    market.assert_no_turn_failed();
    Ok(())
}
