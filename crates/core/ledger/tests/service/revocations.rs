//! The calls in progress through a mint that is revoked, or through a spending facet that is closed.

use kenvat_interface::NoArguments;
use kenvat_ledger::ids::LedgerObject;
use kenvat_protocol::Status;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{ACCOUNT, CallId, Cluster, REFERENCE, SHARD_COUNT, get_caller, place_on};
use crate::order::get_seeds;
use crate::waits::{open_purses, start_transfer};

fn start_mint_revocation(cluster: &mut Cluster, mint: &ObjectReference) -> CallId {
    let facet = LedgerObject::Recovery.to_reference(mint.vat);
    cluster.start_call(ACCOUNT.home_vat(), &facet, "revoke_mint", &NoArguments, &[])
}

/// The cluster fails on a second answer.
#[test]
fn mint_has_no_effect_after_its_revocation_and_answers_each_call_once() {
    for seed in get_seeds(3000) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, mint, [payee, _, purse]) = open_purses(false);
        let id: u64 = cluster.call(&purse, "get_id", &NoArguments, &[]).decode();
        cluster.call(&mint, "set_purse_frozen", &(id, true), &[]).decode::<()>();
        let has_outage = seed % 2 == 0;
        cluster.stopped_shards.extend(has_outage.then_some(3));
        let unfreeze = cluster.start_call(get_caller(2), &mint, "set_purse_frozen", &(id, false), &[]);
        // An older version of the settings is on its way too.
        cluster.start_call(get_caller(1), &mint, "set_frozen", &(false,), &[]);
        (0..random.random_range(0..20)).for_each(|_| _ = cluster.run_random_event(random, |_| true));
        start_mint_revocation(&mut cluster, &mint);
        let late_calls = [
            cluster.start_call(get_caller(4), &mint, "set_purse_frozen", &(id, false), &[]),
            cluster.start_call(get_caller(4), &mint, "seize", &(id, 1), &[]),
        ];
        cluster.stopped_shards.clear();
        let transfer = start_transfer(&mut cluster, get_caller(3), [&purse, &payee], 1, None);
        while cluster.run_random_event(random, |_| true) {}
        assert_eq!(late_calls.map(|call| cluster.get_status(call)), [Some(Status::Retired); 2], "seed {seed}");
        let [is_unfrozen, is_paid] = [unfreeze, transfer].map(|call| cluster.replies[&call].status == Status::Ok);
        assert_eq!(is_unfrozen, is_paid, "seed {seed}: the purse was unfrozen after the revocation");
        assert!(!(has_outage && is_unfrozen), "seed {seed}");
        cluster.assert_nothing_waits();
    }
}

#[test]
fn close_of_a_facet_stops_its_debits_at_once_and_is_answered_after_its_credits() {
    let (mut cluster, _, [first, second, third]) = open_purses(false);
    let facets = [(); 2].map(|()| cluster.call(&second, "create_spending_facet", &(5,), &[]).get_reference());
    cluster.stopped_shards.insert(3);
    let payment = start_transfer(&mut cluster, get_caller(4), [&facets[0], &third], 1, None);
    cluster.run_until_idle();
    let closes = [0, 0, 1].map(|index| cluster.start_call(get_caller(1), &facets[index], "close", &NoArguments, &[]));
    let later_calls =
        [&facets[0], &second].map(|source| start_transfer(&mut cluster, get_caller(1), [source, &first], 1, None));
    cluster.run_until_idle();
    cluster.fail_over(2);
    cluster.run_until_idle();
    assert_eq!(closes.map(|call| cluster.get_status(call)), [None, None, Some(Status::Ok)]);
    assert_eq!(later_calls.map(|call| cluster.get_status(call)), [Status::Retired, Status::Ok].map(Some));
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    let statuses = [payment, closes[0], closes[1]].map(|call| cluster.replies[&call].status);
    assert_eq!(statuses, [Status::Ok, Status::Ok, Status::Retired]);
}

/// An earlier release would run a waiting `close` again, and fail it.
#[test]
fn close_of_a_facet_does_not_wait_before_the_finalization() {
    let (mut cluster, _, [first, _, third]) = open_purses(false);
    cluster.shards.iter_mut().for_each(|shard| shard.host.format_version = FORMAT_VERSION_5 - 1);
    let facet = cluster.call(&first, "create_spending_facet", &(5,), &[]).get_reference();
    cluster.stopped_shards.insert(3);
    start_transfer(&mut cluster, get_caller(1), [&facet, &third], 1, None);
    cluster.call(&facet, "close", &NoArguments, &[]).decode::<()>();
}

#[test]
fn repeat_of_a_withdrawal_precedes_the_later_close_of_its_facet() {
    for shard in 1..=SHARD_COUNT {
        let (mut cluster, _, [_, purse, _]) = open_purses(false);
        let facet = cluster.call(&purse, "create_spending_facet", &(5,), &[]).get_reference();
        cluster.call(&facet, "transfer", &(REFERENCE, 0), &[&purse]).decode::<()>();
        let arguments = (1, place_on(3), "order");
        let calls = [(); 2].map(|()| cluster.start_call(get_caller(shard), &facet, "withdraw", &arguments, &[]));
        cluster.start_call(get_caller(shard), &facet, "close", &NoArguments, &[]);
        cluster.run_until_idle();
        assert_eq!(cluster.replies[&calls[0]].get_reference(), cluster.replies[&calls[1]].get_reference());
    }
}
