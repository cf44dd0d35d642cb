//! What a call that cannot advance must not delay.

use kenvat_interface::{Handle, NoArguments, Receipt};
use kenvat_protocol::Status;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{ACCOUNT, Cluster, POLICY, get_caller};
use crate::order::get_seeds;
use crate::waits::{open_purses, start_transfer};

const SECOND_US: u64 = 1_000_000;

#[test]
fn early_debits_behind_calls_that_end_out_of_turn_do_not_deadlock() {
    for seed in get_seeds(300) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, _, [_, second, third]) = open_purses(false);
        for is_repeat in [false, true] {
            for (shard, local_purse, remote_purse) in [(2, &second, &third), (3, &third, &second)] {
                cluster.start_call(get_caller(shard), remote_purse, "get_balance", &NoArguments, &[]);
                start_transfer(&mut cluster, get_caller(shard), [remote_purse, local_purse], 1, Some("order"));
                if is_repeat {
                    start_transfer(&mut cluster, get_caller(shard), [local_purse, remote_purse], 5, None);
                }
            }
            while cluster.run_random_event(random, |_| true) {}
            cluster.assert_nothing_waits();
        }
    }
}

#[test]
fn early_debit_behind_an_unavailable_shard_is_released() {
    for source_shard in [1, 2] {
        let (mut cluster, mint, [_, _, customer]) = open_purses(false);
        let [till, supplier] = [(); 2].map(|()| cluster.open_purse(&mint, source_shard, 10));
        cluster.stopped_shards.insert(3);
        let calls = [[&customer, &till], [&till, &supplier], [&supplier, &till]]
            .map(|purses| start_transfer(&mut cluster, get_caller(1), purses, 5, None));
        cluster.run_until_idle();
        cluster.fail_over(source_shard);
        cluster.advance_time(SECOND_US);
        assert_eq!([&till, &supplier].map(|purse| cluster.get_balance(purse)), [10; 2]);
        cluster.stopped_shards.clear();
        cluster.run_until_idle();
        assert_eq!(calls.map(|call| cluster.get_status(call)), [Some(Status::Ok); 3]);
    }
}

#[test]
fn read_that_waits_for_an_unavailable_shard_stops_no_covered_debit_but_a_freeze_does() {
    let (mut cluster, mint, [first, second, third]) = open_purses(false);
    let id: u64 = cluster.call(&second, "get_id", &NoArguments, &[]).decode();
    cluster.stopped_shards.insert(3);
    start_transfer(&mut cluster, get_caller(1), [&second, &third], 1, None);
    cluster.run_until_idle();
    let read = cluster.start_call(get_caller(4), &second, "get_balance", &NoArguments, &[]);
    cluster.run_until_idle();
    let debits = [&first, &second].map(|payee| start_transfer(&mut cluster, get_caller(2), [&second, payee], 2, None));
    cluster.advance_time(SECOND_US);
    assert_eq!((debits.map(|call| cluster.get_status(call)), cluster.get_status(read)), ([Some(Status::Ok); 2], None));
    cluster.start_call(ACCOUNT.home_vat(), &mint, "set_purse_frozen", &(id, true), &[]);
    cluster.run_until_idle();
    let late_debit = start_transfer(&mut cluster, get_caller(2), [&second, &first], 1, None);
    cluster.advance_time(SECOND_US);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!((cluster.replies[&read].decode::<u64>(), cluster.get_status(late_debit)), (7, Some(Status::Forbidden)));
}

#[test]
fn cancel_ends_an_offer_that_is_held_behind_a_facet_of_an_unavailable_shard() {
    let (mut cluster, _, [_, till, customer]) = open_purses(false);
    let facet = cluster.call(&customer, "create_spending_facet", &(5,), &[]).get_reference();
    cluster.stopped_shards.insert(3);
    start_transfer(&mut cluster, get_caller(1), [&facet, &till], 1, None);
    let offer = cluster.start_offer(get_caller(1), &till, 7, &till, 10);
    let cancel = cluster.start_call(get_caller(1), &till, "cancel_offer", &(7,), &[]);
    let later_offer = cluster.start_offer(get_caller(1), &till, 7, &till, 3);
    cluster.advance_time(3 * SECOND_US);
    assert_eq!([cancel, later_offer].map(|call| cluster.get_status(call)), [Some(Status::Ok), None]);
    assert_eq!(cluster.replies[&offer].decode::<Receipt<Handle>>().reason.as_deref(), Some("cancelled"));
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!((cluster.offers.len(), cluster.get_balance(&till)), (1, 8));
    cluster.assert_nothing_waits();
}

#[test]
fn read_of_the_policy_overtakes_its_own_payment_whose_verdict_does_not_come() {
    for (caller, expected_status) in [(POLICY.vat, Some(Status::Ok)), (get_caller(1), None)] {
        let (mut cluster, _, [first, second, _]) = open_purses(true);
        let payment = start_transfer(&mut cluster, caller, [&first, &second], 1, None);
        let read = cluster.start_call(caller, &second, "get_balance", &NoArguments, &[]);
        cluster.advance_time(3 * SECOND_US);
        assert_eq!(cluster.get_status(read), expected_status);
        cluster.answer_request(0, true);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(payment), Some(Status::Ok));
        cluster.assert_nothing_waits();
    }
}

#[test]
fn auditor_read_of_the_policy_overtakes_its_own_payment_before_the_verdict_times_out() {
    for (caller, expected_status) in [(POLICY.vat, Some(Status::Ok)), (get_caller(2), None)] {
        let mut cluster = Cluster::new();
        cluster.policy_timeout_us = Some(2 * SECOND_US);
        let mint = cluster.create_ledger(true);
        let (purse, auditor) = (cluster.open_purse(&mint, 2, 1), cluster.call(&mint, "get_auditor", &NoArguments, &[]));
        start_transfer(&mut cluster, caller, [&purse, &purse], 1, None);
        let reads = [(); 2].map(|()| cluster.start_call(caller, &auditor.get_reference(), "get_usage", &(1,), &[]));
        cluster.advance_time(SECOND_US);
        assert_eq!(reads.map(|read| cluster.get_status(read)), [expected_status; 2]);
        cluster.answer_request(0, true);
        cluster.run_until_idle();
        cluster.assert_nothing_waits();
    }
}

#[test]
fn cancel_overtakes_verdicts_that_keep_arriving() {
    let (mut cluster, _, [first, second, _]) = open_purses(true);
    (0..5).for_each(|_| _ = start_transfer(&mut cluster, get_caller(1), [&first, &second], 1, None));
    let cancel = cluster.start_call(get_caller(1), &first, "cancel_offer", &(7,), &[]);
    for _ in 0..3 {
        cluster.advance_time(SECOND_US);
        cluster.answer_request(0, true);
    }
    assert_eq!(cluster.get_status(cancel), Some(Status::Ok));
}

/// See `journal/bugs/second-transfer-seen-first.md`.
#[test]
#[should_panic(expected = "another caller has seen only the second transfer")]
fn known_issue_pipelined_transfers_of_different_purses_become_visible_in_call_order() {
    let (mut cluster, mint, [first, second, third]) = open_purses(false);
    let payee = cluster.open_purse(&mint, 2, 0);
    cluster.stopped_shards.insert(3);
    start_transfer(&mut cluster, get_caller(4), [&third, &first], 1, None);
    start_transfer(&mut cluster, get_caller(4), [&second, &payee], 1, None);
    cluster.run_until_idle();
    let balances = [&payee, &first].map(|purse| cluster.get_balance(purse));
    assert_ne!(balances, [1, 10], "another caller has seen only the second transfer");
}
