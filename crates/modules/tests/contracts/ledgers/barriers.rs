//! The order of one caller's calls that name the same purse and go to different partitions.

use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, SpawnOptions};
use kenvat_interface::{Data, Handle, NoArguments, Result, Status, encode_payload};
use kenvat_modules::{CURRENCY_ISSUER, SDK_FIXTURE};
use kenvat_protocol::session::{ClientHandle, Command};
use kenvat_protocol::tables::{PARTITION_BARRIERS, PURSE_CALLS};

use super::lost_turns::{lose_turns, reset_partitions};
use super::mixed_versions::start_upgrade;
use super::quotas::open_token_session;
use super::{find_stoppable_partition, open_purse};
use crate::escrow::stranded_holds::open_released_market;
use crate::market::{Market, TEST_AGENT, assert_error, create_refund_receipt, create_terms};
use crate::partitions::list_partitions;
use crate::policy::answer_request;
use crate::relay::build_relay;

pub fn count_records(market: &mut Market, table: u8) -> usize {
    market.advance_time(Duration::from_secs(2));
    let cluster = market.cluster();
    cluster
        .shard_ids()
        .map(|shard| cluster.get_state(shard).values.keys().filter(|key| key.table == table).count())
        .sum()
}

/// Returns a contract on the shard of the test's sessions.
fn spawn_available_contract(market: &mut Market, module: &[u8]) -> Handle {
    let home = market.home;
    let options = SpawnOptions { shard: Some(market.get_vat_id(home).shard()), ..SpawnOptions::default() };
    let arguments = Vec::from_iter((module == SDK_FIXTURE).then_some(0_u64));
    market.spawn_with_options(home, module, &arguments, options).unwrap().root
}

/// Makes `relay` send a one-way payment of 5 units to `target`.
fn relay_payment(market: &mut Market, relay: Handle, method: &str, purse: Handle, target: Handle) {
    let (method, payload) = (method.into(), encode_payload(&(purse, 5)).0.into());
    let handles = [purse, target].into_iter().map(|handle| ClientHandle::Slot(handle.value)).collect();
    market
        .submit_command(relay, Command::Call { target_slot: relay.value, method, payload, handles, is_urgent: false });
}

#[test]
fn one_way_payments_of_a_contract_pass_through_all_partitions_in_order() -> Result {
    for seed in 0..20 {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
        let purses = [1, 2, 3, 0, 2, 1].map(|partition| open_purse(&mut market, ledger, 0, partition));
        let relay = market.spawn(home, &build_relay(None), &NoArguments)?;
        market.cluster().set_faults(Faults::FREQUENT);
        for _ in 0..10 {
            relay_payment(&mut market, relay.root, "issue", purses[0], ledger.mint);
            for (index, pair) in purses.windows(2).enumerate() {
                match index % 2 {
                    0 => relay_payment(&mut market, relay.root, "transfer", pair[1], pair[0]),
                    _ => relay_payment(&mut market, relay.root, "deposit", pair[0], pair[1]),
                };
                market.advance_time(Duration::from_millis(1));
            }
        }
        market.advance_time(Duration::from_secs(60));
        market.cluster().set_faults(Faults::default());
        market.assert_balance(purses[5], 50);
        market.query::<()>(relay.control, "delete");
        assert_eq!([PARTITION_BARRIERS, PURSE_CALLS].map(|table| count_records(&mut market, table)), [0, 0]);
    }
    Ok(())
}

#[test]
fn order_survives_a_failover_of_the_sender() -> Result {
    for is_contract in [false, true] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [payer, wallet, till] =
            [(5, partition), (0, 3), (0, 0)].map(|(amount, index)| open_purse(&mut market, ledger, amount, index));
        let fixture = spawn_available_contract(&mut market, SDK_FIXTURE);
        let [payer, till] = [payer, till].map(|purse| {
            if is_contract { market.call(fixture, "create_forwarder", &(purse,)).unwrap() } else { purse }
        });
        market.cluster().stop_shard(shard);
        market.start_call(payer, "transfer", &(wallet, 5));
        market.advance_time(Duration::from_secs(1));
        market.crash_shard_of(home);
        let deposit = market.start_call(till, "deposit", &(wallet, 5));
        market.advance_time(Duration::from_secs(100));
        market.cluster().start_shard(shard);
        market.wait_for_reply::<()>(deposit)?;
    }
    Ok(())
}

#[test]
fn answered_calls_of_a_contract_leave_no_record() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    for _ in 0..4 {
        let fixture = market.spawn_fixture().root;
        market.call::<(Handle, Data)>(fixture, "use_keys", &(ledger.mint, TEST_AGENT))?;
    }
    assert_eq!([PARTITION_BARRIERS, PURSE_CALLS].map(|table| count_records(&mut market, table)), [0, 0]);
    Ok(())
}

#[test]
fn refused_payment_releases_its_purse() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(2, None);
    let purse = open_purse(&mut market, ledger, 1, 1);
    let restricted_mint = market.attenuate(ledger.mint, Some(&["get_ledger"]), None)?;
    market.start_call(purse, "get_balance", &NoArguments);
    let calls = [
        market.start_call(restricted_mint, "issue", &(purse, 5)),
        market.start_call(ledger.mint, "redeem", &(purse, "five")),
        market.start_call(ledger.mint, "transfer", &(purse, 5)),
        market.start_call(ledger.mint, "issue", &(purse, 5000)),
        market.start_call(purse, "transfer", &(ledger.mint, 1)),
    ];
    market.assert_balance(purse, 1);
    assert!(calls.into_iter().all(|call| market.wait_for_reply::<()>(call).is_err()));
    assert_eq!(count_records(&mut market, PARTITION_BARRIERS), 0);
    Ok(())
}

#[test]
fn payment_from_an_unavailable_partition_delays_only_the_calls_that_depend_on_it() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [payee, source, other_purse, remote_purse] =
        [3, 3, 3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let other_caller = open_token_session(&mut market, payee)?;
    let offer = market.open_offer(source, source, create_terms(1, 1)).made;
    market.cluster().stop_shard(shard);
    market.start_call(remote_purse, "transfer", &(payee, 5));
    let deposit = market.start_call(remote_purse, "deposit", &(source, 5));
    market.transfer(payee, other_purse, 1)?;
    let balance = market.start_call(payee, "get_balance", &NoArguments);
    market.transfer(other_purse, ledger.treasury, 1)?;
    market.assert_balance(other_caller, 9);
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
    let source = market.call(home, "revoke_purse", &(source,))?;
    market.assert_balance(source, 10);
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(balance), Ok(14));
    assert_error(market.wait_for_reply::<()>(deposit), Status::Retired, "revoked");
    Ok(())
}

#[test]
fn payment_to_an_unavailable_partition_delays_no_other_payment_of_its_source() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let remote_purses = [(); 50].map(|()| open_purse(&mut market, ledger, 0, partition));
    let (purse, issuer) =
        (open_purse(&mut market, ledger, 0, 3), spawn_available_contract(&mut market, CURRENCY_ISSUER));
    market.call::<Handle>(issuer, "set_mint", &(ledger.mint,))?;
    market.cluster().stop_shard(shard);
    market.start_call(remote_purses[0], "get_balance", &NoArguments);
    for target in [ledger.mint, issuer] {
        remote_purses[1..].iter().for_each(|payee| _ = market.start_call(target, "issue", &(payee, 1)));
        market.call::<()>(target, "issue", &(purse, 1))?;
    }
    Ok(())
}

#[test]
fn barriers_survive_an_upgrade() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, remote_purse, till] = [3, partition, 0].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let vat = list_partitions(&mut market)[3].0;
    market.cluster().stop_shard(shard);
    let calls = [
        market.start_call(purse, "deposit", &(remote_purse, 5)),
        market.start_call(remote_purse, "transfer", &(purse, 5)),
        market.start_call(till, "deposit", &(purse, 20)),
        market.start_call(purse, "deposit", &(till, 30)),
    ];
    market.advance_time(Duration::from_secs(1));
    let upgrade = start_upgrade(&mut market, vat);
    market.wait_for_reply::<()>(upgrade)?;
    market.cluster().start_shard(shard);
    market.assert_balance(purse, 30);
    calls.into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
fn upgrade_from_the_old_code_leaves_no_barrier_without_an_end() -> Result {
    for first_step in 0..20 {
        let mut market = open_released_market();
        let (ledger, fixture) = (market.open_partitioned_ledger(3, None), market.spawn_fixture());
        let purses = [0, 1, 2].map(|partition| open_purse(&mut market, ledger, 300, partition));
        let forwarders =
            purses.map(|purse| market.call::<Handle>(fixture.root, "create_forwarder", &(purse,)).unwrap());
        let (vat, mut calls) = (market.get_vat_id(ledger.mint).0, Vec::new());
        market.cluster().set_faults(Faults { crash_probability: 0.0, ..Faults::FREQUENT });
        for step in 0..60 {
            calls.extend((step == first_step).then(|| start_upgrade(&mut market, vat)));
            for (targets, method) in [(purses, "transfer"), (forwarders, "deposit")] {
                calls.push(market.start_call(targets[step % 3], method, &(purses[(step + 1) % 3], 1)));
            }
            market.advance_time(Duration::from_millis(20));
        }
        calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        purses.into_iter().chain(forwarders).for_each(|purse| market.assert_balance(purse, 300));
        market.run_until_idle();
        assert_eq!(count_records(&mut market, PARTITION_BARRIERS), 0);
        assert_eq!(market.read_logs(fixture.control)?, [""; 0]);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn reset_ends_a_barrier_whose_end_was_lost() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, payer_shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let shard = list_partitions(&mut market)[3].shard();
    market.cluster().stop_shard(payer_shard);
    let transfer = market.start_call(payer, "transfer", &(purse, 0));
    lose_turns(&mut market, shard, |market| {
        market.cluster().start_shard(payer_shard);
        market.wait_for_reply::<()>(transfer)
    })?;
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply::<u64>(balance), None);
    reset_partitions(&mut market, ledger)?;
    assert_eq!(market.wait_for_reply(balance), Ok(10));
    Ok(())
}

/// The test plays the policy, and calls through forwarders in its vat.
#[test]
fn policy_keeps_the_order_of_its_payments_and_can_still_give_its_verdicts() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(3, Some(policy));
    let [wallet, till] = [1, 2].map(|partition| {
        let creation = market.start_call(ledger.public_facet, "create_purse", &(partition,));
        answer_request(&mut market, policy, partition - 1, None);
        market.wait_for_reply::<Handle>(creation).unwrap()
    });
    let [mint, own_wallet, own_till] = [ledger.mint, wallet, till]
        .map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());
    let calls = [
        market.start_call(mint, "issue", &(wallet, 5)),
        market.start_call(own_wallet, "transfer", &(till, 5)),
        market.start_call(mint, "redeem", &(till, 5)),
    ];
    // A verdict can depend on these calls.
    market.assert_balance(own_till, 0);
    market.call::<()>(mint, "issue", &(till, 1))?;
    answer_request(&mut market, policy, 2, None);
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;

    let redemption = market.start_call(mint, "redeem", &(till, 1));
    let transfer = market.start_call(own_till, "transfer", &(wallet, 1));
    answer_request(&mut market, policy, 3, None);
    assert_error(market.wait_for_reply::<()>(transfer), Status::InvalidArgument, "insufficient funds");
    market.wait_for_reply(redemption)
}

#[test]
fn flood_of_payments_from_an_unavailable_partition_stops_no_other_partition() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [payee, other_purse, payer] = [3, 3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    let mut calls = Vec::new();
    for _ in 0..150 {
        calls.extend((0..1000).map(|_| market.start_call(payer, "transfer", &(payee, 0))));
        market.advance_time(Duration::from_millis(100));
    }
    market.transfer(other_purse, ledger.treasury, 1)?;
    assert_error(market.wait_for_reply::<()>(calls[calls.len() - 1]), Status::Overloaded, "queue_size");
    market.cluster().start_shard(shard);
    market.wait_for_reply::<()>(calls[0])?;
    market.advance_time(Duration::from_secs(30));
    market.assert_balance(payee, 10);
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn partition_at_its_limit_of_barriers_serves_other_accounts_and_keeps_the_order() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 14, ..HarnessOptions::default() });
    let (ledger, home, bob) = (market.open_partitioned_ledger(14, None), market.home, market.create_account("bob"));
    let purses = Vec::from_iter((0..14).map(|partition| open_purse(&mut market, ledger, 1, partition)));
    let bobs_purse = market.share_reference(ledger.treasury, bob)?;
    let required_shards = [home, bob, ledger.mint].map(|reference| market.get_vat_id(reference).shard());
    let shards = list_partitions(&mut market).into_iter().map(|vat| vat.shard());
    let payers = Vec::from_iter(shards.zip(&purses).filter(|(shard, _)| !required_shards.contains(shard)).take(11));
    for &(shard, &payer) in &payers {
        market.cluster().stop_shard(shard);
        market.advance_time(Duration::from_secs(2));
        for _ in 0..15 {
            (0..795).for_each(|_| _ = market.start_call(payer, "transfer", &(purses[0], 0)));
            market.advance_time(Duration::from_millis(100));
        }
        market.start_call(payer, "transfer", &(purses[0], 1));
    }
    let balance = market.start_call(purses[0], "get_balance", &NoArguments);
    market.advance_time(Duration::from_millis(1500));
    market.transfer(bobs_purse, bobs_purse, 1)?;
    let alarms = Vec::from_iter(market.cluster().get_statuses().flat_map(|status| status.alarms));
    assert!(alarms.iter().any(|alarm| alarm.cause.contains("waiting payments between partitions")), "{alarms:?}");
    payers.iter().for_each(|&(shard, _)| market.cluster().start_shard(shard));
    assert_eq!(market.wait_for_reply(balance), Ok(12));
    assert_eq!(count_records(&mut market, PARTITION_BARRIERS), 0);
    Ok(())
}

/// A freeze names no purse, and the sender's kernel does not know the ledger's partitions.
#[test]
#[should_panic(expected = "the transfer has overtaken the freeze")]
fn known_issue_freeze_is_not_ordered_with_calls_to_other_partitions() {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(2, None);
    let purse = open_purse(&mut market, ledger, 5, 1);
    market.start_call(ledger.mint, "set_frozen", &(true,));
    assert!(market.transfer(purse, purse, 5).is_err(), "the transfer has overtaken the freeze");
}
