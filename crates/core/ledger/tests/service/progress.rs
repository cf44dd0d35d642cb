//! One account's waiting work is bounded, and delays no other account.

use kenvat_interface::{Amount, ItemRange, NoArguments, Supply, Terms};
use kenvat_ledger::ids::get_service_vat;
use kenvat_ledger::settlement::{FeeShare, OfferShare, build_settlement};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::tables::LEDGER_PURSE_APPROVALS;
use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use kenvat_shard_state::{Flow, Quotas};

use crate::cluster::{ACCOUNT, AGENT, Cluster, ESCROW, REFERENCE, get_caller, place_on};

const OTHER_ACCOUNT: AccountId = AccountId(ACCOUNT.0 + (1 << 32));

/// Returns the treasury of a new ledger with a policy.
fn open_governed_treasury(cluster: &mut Cluster) -> (ObjectReference, ObjectReference) {
    let mint = cluster.create_ledger(true);
    (cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference(), mint)
}

/// Pays `count` fees of `account` from `treasury` to its read-only facet.
fn pay_diverted_fees(cluster: &mut Cluster, treasury: &ObjectReference, account: AccountId, count: u64) {
    let destination = &cluster.call(treasury, "get_read_only_facet", &NoArguments, &[]).get_reference();
    cluster.start_offer(get_caller(1), treasury, 1, treasury, count);
    cluster.run_until_idle();
    cluster.answer_request(cluster.requests.len() - 1, true);
    cluster.run_until_idle();
    let (offer, payout) = (cluster.offers.pop().unwrap(), &Amount::Units(0));
    let share =
        OfferShare { remainder_count: None, offer: offer.to_decided_offer(), payout, change: None, payer_index: None };
    let fees = (0..count).map(|_| FeeShare { destination, amount: &Amount::Units(1), account, is_delegated: false });
    for (shard, apply) in build_settlement(ESCROW.shard(), 1, &[share], &Vec::from_iter(fees)) {
        cluster.send_message(ESCROW.shard(), apply.into_message(ESCROW, shard, 0));
    }
    cluster.run_until_idle();
}

fn count_stored_approvals(cluster: &mut Cluster) -> usize {
    cluster.fail_over(1);
    cluster.shards[0].host.state.values.keys().filter(|key| key.table == LEDGER_PURSE_APPROVALS).count()
}

#[test]
fn unanswered_approvals_of_new_purses_are_bounded_for_each_account() {
    let mut cluster = Cluster::with_quotas(Quotas { max_pending_calls: 160_000, ..Quotas::default() });
    let (treasury, _) = open_governed_treasury(&mut cluster);
    (0..100).for_each(|_| pay_diverted_fees(&mut cluster, &treasury, ACCOUNT, 64));
    assert_eq!(cluster.requests.len(), 5_000);
    pay_diverted_fees(&mut cluster, &treasury, OTHER_ACCOUNT, 2);
    cluster.answer_request(0, true);
    pay_diverted_fees(&mut cluster, &treasury, ACCOUNT, 64);
    assert_eq!([cluster.requests.len(), count_stored_approvals(&mut cluster)], [5_002; 2]);
}

#[test]
fn new_leader_ends_the_approvals_that_an_earlier_release_has_stored_beyond_the_bounds() {
    let mut cluster = Cluster::new();
    let (treasury, _) = open_governed_treasury(&mut cluster);
    pay_diverted_fees(&mut cluster, &treasury, ACCOUNT, 1);
    assert_eq!(count_stored_approvals(&mut cluster), 1);
    let values = &mut cluster.shards[0].host.state.values;
    let (&key, value) = values.iter().find(|(key, _)| key.table == LEDGER_PURSE_APPROVALS).unwrap();
    let (mut key, value) = (key, value.clone());
    for index in 6_000_000..6_005_000 {
        key.parts[1] = index;
        values.insert(key, value.clone());
    }
    cluster.fail_over(1);
    cluster.run_until_idle();
    assert_eq!(count_stored_approvals(&mut cluster), 1);
}

#[test]
fn large_waiting_calls_of_several_accounts_are_bounded_by_their_size() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger_with_supply(Supply::Items(ItemRange { first: 0, last: 9_999 }), true);
    let treasury = cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference();
    let items = Amount::from_items(0..4_096);
    for index in 1..=6 {
        cluster.account = AccountId(ACCOUNT.0 + (index << 32));
        let caller = VatId::new(ShardId(1), Role::Contract, index);
        cluster.start_call(caller, &treasury, "transfer", &(REFERENCE, Amount::from_items([])), &[&treasury]);
        (0..600)
            .for_each(|_| _ = cluster.start_call(caller, &treasury, "transfer", &(REFERENCE, &items), &[&treasury]));
    }
    let call_count = cluster.shards[0].service.waiting_call_count();
    assert!((1_200..2_200).contains(&call_count), "{call_count} calls of 32 KiB wait");
}

/// Each offer that fails wakes all calls that wait for a receipt with its key.
#[test]
fn steps_that_wake_each_other_do_not_starve_the_calls_of_another_account() {
    let mut cluster = Cluster::new();
    let (treasury, _) = open_governed_treasury(&mut cluster);
    let other_mint = cluster.create_ledger(false);
    let [remote_purse, till] = [2, 1].map(|shard| cluster.open_purse(&other_mint, shard, 5));
    cluster.start_call(get_caller(1), &treasury, "transfer", &(REFERENCE, 0), &[&treasury]);
    for _ in 0..500 {
        let arguments = ("key", REFERENCE, REFERENCE, Terms::new(1, 1));
        cluster.start_call(get_caller(1), &treasury, "submit_offer", &arguments, &[&AGENT, &treasury]);
    }
    for index in 2..1_000 {
        let caller = VatId::new(ShardId(1), Role::Contract, index);
        cluster.start_call(caller, &treasury, "wait_for_receipt", &("key",), &[]);
    }
    cluster.run_until_idle();
    cluster.answer_request(0, true);
    cluster.account = OTHER_ACCOUNT;
    let caller = VatId::new(ShardId(1), Role::Contract, 5_000);
    cluster.start_call(caller, &remote_purse, "transfer", &(REFERENCE, 5), &[&till]);
    let read = cluster.start_call(caller, &till, "get_balance", &NoArguments, &[]);
    (0..12).for_each(|_| cluster.run_slices());
    assert_eq!(cluster.get_status(read), Some(Status::Ok));
    assert!(cluster.shards[0].service.step_count() > 1_000, "the first account's steps have ended");
}

#[test]
fn repeated_wakeups_of_the_same_steps_do_not_accumulate() {
    let mut cluster = Cluster::new();
    let (treasury, mint) = open_governed_treasury(&mut cluster);
    let purse = cluster.open_purse(&mint, 3, 1);
    cluster.start_call(get_caller(3), &purse, "transfer", &(REFERENCE, 0), &[&treasury]);
    (0..5_000).for_each(|_| _ = cluster.start_call(get_caller(3), &treasury, "close", &NoArguments, &[]));
    cluster.run_until_idle();
    let recovery = kenvat_ledger::ids::LedgerObject::Recovery.to_reference(mint.vat);
    (0..100).for_each(|_| _ = cluster.start_call(ACCOUNT.home_vat(), &recovery, "revoke_mint", &NoArguments, &[]));
    (0..20).for_each(|_| cluster.run_slices());
    let service = &cluster.shards[0].service;
    assert_eq!(service.step_count(), 5_000);
    assert_ne!(service.next_deadline_us(), Some(0), "woken steps remain");
}

#[test]
fn late_expiry_of_keys_catches_up_within_a_slice() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let purse = cluster.open_purse(&mint, 1, 1);
    for index in 0..3_000 {
        cluster.start_call(get_caller(1), &purse, "transfer", &(REFERENCE, 1, (), index.to_string()), &[&purse]);
    }
    cluster.run_until_idle();
    cluster.shards[0].host.steady_time_us = cluster.shards[0].service.next_deadline_us().unwrap() + 60_000_000;
    cluster.run_slices();
    assert_eq!(cluster.shards[0].service.next_deadline_us(), None);
}

#[test]
fn calls_of_a_slow_account_from_another_shard_wait_in_the_backlog_and_keep_their_order() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let [source, destination] = [3, 0].map(|amount| cluster.open_purse(&mint, 2, amount));
    let calls =
        [(); 4].map(|()| cluster.start_call(get_caller(1), &source, "transfer", &(REFERENCE, 1), &[&destination]));
    cluster.shards[1].host.remaining_step_count = 0;
    cluster.run_slices();
    assert_eq!(cluster.shards[1].service.step_count(), 3, "the slice has run more than its one step");
    cluster.run_until_idle();
    let expected_statuses = [Status::Ok, Status::Ok, Status::Ok, Status::InvalidArgument];
    assert_eq!(calls.map(|call| cluster.get_status(call)), expected_statuses.map(Some));
}

#[test]
fn credits_of_many_items_wait_for_the_window_of_their_destination() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger_with_supply(Supply::Items(ItemRange { first: 0, last: 9_999 }), false);
    let treasury = cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference();
    let destination = cluster.call(&treasury, "withdraw", &(Amount::from_items([]), place_on(3)), &[]).get_reference();
    let flow = Flow { target: get_service_vat(ShardId(3)), account: ACCOUNT };
    cluster.shards[1].host.congested_flows.push(flow);
    let calls = [(1, 0), (1, 100), (2, 200)].map(|(index, first_item)| {
        let (caller, amount) = (VatId::new(ShardId(2), Role::Contract, index), first_item..first_item + 100);
        cluster.start_call(caller, &treasury, "transfer", &(REFERENCE, Amount::from_items(amount)), &[&destination])
    });
    cluster.advance_time(5_000_000);
    assert_eq!(calls.map(|call| cluster.get_status(call)), [None; 3]);
    cluster.fail_over(2);
    cluster.run_until_idle();
    cluster.shards[1].host.congested_flows.clear();
    cluster.advance_time(1_000);
    assert_eq!(calls.map(|call| cluster.get_status(call)), [Some(Status::Ok); 3]);
    cluster.assert_nothing_waits();
}
