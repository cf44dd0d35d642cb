//! `reset_partitions` during random transfers, with and without a loss of turns.

use kenvat_interface::{NoArguments, Terms};
use kenvat_ledger::ids::LedgerObject;
use kenvat_protocol::Status;
use kenvat_protocol::message::ObjectReference;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{AGENT, CallId, Cluster, REFERENCE, SHARD_COUNT, get_caller};

const BALANCE: u64 = 10;

/// Returns a mint, a purse on each shard, and 20 transfers from vats of `entry_shard`, of which some have ended.
fn start_transfers(
    cluster: &mut Cluster,
    entry_shard: u32,
    random: &mut impl Rng,
) -> (ObjectReference, Vec<ObjectReference>, Vec<CallId>) {
    let mint = cluster.create_ledger(false);
    let purses = Vec::from_iter((1..=SHARD_COUNT).map(|shard| cluster.open_purse(&mint, shard, BALANCE)));
    (1..=SHARD_COUNT).for_each(|shard| cluster.fail_over(shard));
    let calls = Vec::from_iter((0..20).map(|_| {
        let [source, destination] = [(); 2].map(|()| &purses[random.random_range(0..purses.len())]);
        let call = cluster.start_call(
            get_caller(entry_shard),
            source,
            "transfer",
            &(REFERENCE, random.random_range(1..8_u64)),
            &[destination],
        );
        (0..random.random_range(0..6)).for_each(|_| _ = cluster.run_random_event(random, |_| true));
        call
    }));
    (mint, purses, calls)
}

fn reset_ledger(cluster: &mut Cluster, mint: &ObjectReference, random: &mut impl Rng) {
    let facet = LedgerObject::Administration.to_reference(mint.vat);
    let reset = cluster.start_call(get_caller(2), &facet, "reset_partitions", &NoArguments, &[]);
    while cluster.run_random_event(random, |_| true) {}
    assert_eq!(cluster.get_status(reset), Some(Status::Ok));
    cluster.assert_nothing_waits();
}

#[test]
fn reset_of_an_intact_cluster_loses_no_unit_and_answers_each_call_once() {
    let mut abandoned_count = 0;
    for seed in 0..300 {
        let (random, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let (mint, purses, calls) = start_transfers(&mut cluster, 3, random);
        reset_ledger(&mut cluster, &mint, random);
        assert!(calls.iter().all(|&call| cluster.get_status(call).is_some()), "seed {seed}");
        abandoned_count += calls.iter().filter(|&&call| cluster.get_status(call) == Some(Status::Abandoned)).count();
        assert_eq!(purses.iter().map(|purse| cluster.get_balance(purse)).sum::<u64>(), 4 * BALANCE, "seed {seed}");
    }
    assert!(abandoned_count > 0, "no reset has met an unfinished call");
}

#[test]
fn reset_ends_every_wait_for_a_lost_message() {
    let mut blocked_count = 0;
    for seed in 0..600 {
        let (random, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let (mint, purses, _) = start_transfers(&mut cluster, 3, random);
        cluster.lose_turns(1 + seed as u32 % SHARD_COUNT);
        cluster.run_until_idle();
        blocked_count += usize::from(cluster.shards.iter().any(|shard| shard.service.step_count() > 0));
        reset_ledger(&mut cluster, &mint, random);
        for (source, destination) in purses.iter().zip(purses.iter().rev()) {
            let transfer = cluster.start_call(get_caller(3), source, "transfer", &(REFERENCE, 0), &[destination]);
            cluster.run_until_idle();
            assert_eq!(cluster.get_status(transfer), Some(Status::Ok), "seed {seed}");
        }
    }
    assert!(blocked_count > 0, "no loss has blocked a step");
}

#[test]
fn reset_registers_the_shards_that_the_home_has_forgotten() {
    let (random, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(0), Cluster::new());
    let mint = cluster.create_ledger(false);
    cluster.fail_over(1);
    let purse = cluster.open_purse(&mint, 2, BALANCE);
    cluster.lose_turns(1);
    reset_ledger(&mut cluster, &mint, random);
    cluster.call(&mint, "set_frozen", &(true,), &[]).decode::<()>();
    assert_eq!(cluster.call(&purse, "transfer", &(REFERENCE, 1), &[&purse]).status, Status::Forbidden);
}

#[test]
fn receipt_waiter_still_sees_its_offer_after_a_failover_with_a_parked_repeat() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(true);
    let [purse, remote_purse] = [2, 3].map(|shard| cluster.open_purse(&mint, shard, 10));
    let arguments = ("order", REFERENCE, REFERENCE, Terms { timeout_us: Some(1), ..Terms::new(1, 0) });
    cluster.start_call(get_caller(1), &purse, "submit_offer", &arguments, &[&AGENT, &purse]);
    let waiter = cluster.start_call(get_caller(1), &purse, "wait_for_receipt", &("order",), &[]);
    cluster.start_call(get_caller(1), &remote_purse, "transfer", &(REFERENCE, 1), &[&purse]);
    cluster.start_call(get_caller(1), &purse, "submit_offer", &arguments, &[&AGENT, &purse]);
    cluster.run_until_idle();
    cluster.fail_over(2);
    cluster.run_until_idle();
    assert_eq!(cluster.get_status(waiter), None);
    while !cluster.requests.is_empty() {
        cluster.answer_request(0, true);
        cluster.run_until_idle();
    }
    cluster.refund_offer(0);
    assert_eq!(cluster.get_status(waiter), Some(Status::Ok));
}
