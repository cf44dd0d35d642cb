//! One account fills the disk under default quotas.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::interface::OverloadCause;
use kenvat_harness::{PendingCall, ShardId, SpawnOptions, StorageAllowance, create_own_handle};
use kenvat_interface::{ByteString, Encode, Handle, NoArguments, Result, Status, Supply};
use kenvat_modules::{REGISTRY, SWAP_AGENT, TRADER};

use crate::market::{
    ITEMS, Market, OFFER_TIMEOUT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};

const SHARD: ShardId = ShardId(1);
const DISK_BYTES: u64 = 48 << 20;

/// Reports what the state of [`SHARD`] leaves of the disk, as its worker would.
fn report_spare_bytes(market: &mut Market) {
    let used_bytes: usize = market.cluster().get_state(SHARD).values.values().map(Vec::len).sum();
    let spare_bytes = DISK_BYTES.checked_sub(used_bytes as u64).expect("the state fits on the disk");
    market.cluster().set_spare_disk_bytes(Some(spare_bytes));
}

/// Returns the call if it waits for disk space.
fn store_value(market: &mut Market, registry: Handle, key: u32) -> Option<PendingCall> {
    report_spare_bytes(market);
    let call =
        market.start_call(registry, "put", &(key.to_string(), ByteString(vec![7; 500_000]), Vec::<Handle>::new()));
    market.advance_time(Duration::from_secs(2));
    market.poll_reply::<()>(call).map(Result::unwrap).is_none().then_some(call)
}

fn list_alarms(market: &mut Market) -> Vec<String> {
    market
        .cluster()
        .get_statuses()
        .flat_map(|status| status.alarms)
        .map(|alarm| format!("{}: {}", alarm.summary, alarm.cause))
        .collect()
}

#[test]
fn largest_account_stops_growing_until_it_deletes_data() -> Result {
    let mut market = Market::default();
    let homes = [market.home, market.home, market.create_account("bob")];
    let [large_vat, second_vat, bob_vat] = homes.map(|home| {
        let options = SpawnOptions { shard: Some(SHARD), ..SpawnOptions::default() };
        market.spawn_with_options(home, REGISTRY, &NoArguments, options).unwrap()
    });
    let large_call = (0..200).find_map(|key| store_value(&mut market, large_vat.root, key)).unwrap();
    let second_call = store_value(&mut market, second_vat.root, 0).unwrap();

    assert_eq!((0..8).find_map(|key| store_value(&mut market, bob_vat.root, key)), None);
    let (alarms, account) = (list_alarms(&mut market), kenvat_protocol::AccountId(market.get_vat_id(homes[0]).0));
    assert!(alarms[0].contains(&format!("Account {account} cannot grow")), "{alarms:?}");
    assert!(alarms.len() == 3 && alarms[1..].iter().all(|alarm| alarm.contains("disk is nearly full")), "{alarms:?}");

    // The first session's calls wait behind the one that is kept.
    let home = market.home;
    let other_root = market.export_token(home, large_vat.root).and_then(|token| market.open_session(token))?;
    market.call::<()>(other_root, "remove", &("0",))?;
    market.call::<()>(large_vat.control, "delete", &NoArguments)?;
    market.advance_time(Duration::from_secs(30));
    report_spare_bytes(&mut market);
    market.wait_for_reply::<()>(second_call)?;
    assert!(market.poll_reply::<()>(large_call).is_some());
    assert_eq!(list_alarms(&mut market), [""; 0]);
    Ok(())
}

#[test]
fn open_offers_end_when_the_disk_has_nothing_to_spare() -> Result {
    let mut market = Market::default();
    let ledgers = [market.open_ledger(UNITS), market.open_ledger(UNITS)];
    let ([purse, other_purse], agent) = (ledgers.map(|ledger| ledger.treasury), market.spawn_example(SWAP_AGENT).root);
    let [settled, cancelled, expired] = [0u64, 1, 2]
        .map(|swap_id| market.make_offer(purse, agent, other_purse, create_terms(10, 20).with_data(&swap_id)));
    for swap_id in 3..10_000u64 {
        market.make_offer(purse, agent, other_purse, create_terms(0, 1).with_data(&swap_id));
        if swap_id.is_multiple_of(500) {
            market.run_until_idle();
        }
    }
    let bob = market.create_account("bob");
    let [source, bob_agent, destination] =
        [other_purse, agent, purse].map(|handle| market.share_reference(handle, bob).unwrap());
    market.cluster().set_spare_disk_bytes(Some(0));

    let refused = market.make_offer(purse, agent, other_purse, create_terms(1, 1));
    assert_error(market.wait_for_receipt(refused), Status::QuotaExceeded, "max_pending_calls");
    market.cancel_offer(cancelled)?;
    assert_eq!(market.wait_for_receipt(cancelled)?, create_refund_receipt(10, "cancelled"));
    let bob_offer = market.make_offer(source, bob_agent, destination, create_terms(20, 10).with_data(&0u64));
    assert_eq!(market.wait_for_receipt(bob_offer)?, create_payout_receipt(10));
    assert_eq!(market.wait_for_receipt(settled)?, create_payout_receipt(20));
    assert_eq!(market.wait_for_receipt(expired)?, create_refund_receipt(10, "expired"));
    market.advance_time(Duration::from_secs(30));
    assert_eq!(ledgers.map(|ledger| market.audit_ledger(ledger).hold_count), [0, 0]);
    Ok(())
}

#[test]
fn another_accounts_large_spawns_neither_fill_the_channel_nor_get_an_offer_refused() -> Result {
    const MODULE_BYTES: usize = 3 << 20;
    let mut market = Market::default();
    let (home, treasury) = (market.home, market.open_ledger(UNITS).treasury);
    let ledger_shard = market.get_vat_id(treasury).shard();
    let homes = ["bob", "carol", "dave"].map(|name| market.create_account(name));
    let attacker = homes.into_iter().find(|&home| market.get_vat_id(home).shard() == ledger_shard).unwrap();
    let shard = ShardId(ledger_shard.0 % 3 + 1);
    let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
    let agent = market.spawn_with_options(home, SWAP_AGENT, &NoArguments, options)?.root;

    market.cluster().set_commits_paused(shard, true);
    for byte in 0..5 {
        let code = ByteString(vec![byte; MODULE_BYTES]);
        let options = BTreeMap::<_, &dyn Encode>::from([("code", &code as _), ("shard", &shard.0 as _)]);
        market.start_call(attacker, "spawn", &(options,));
    }
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.cluster().sum_metric("outbox_spilled_bytes") as usize / MODULE_BYTES, 1);

    market.cluster().set_storage_allowance(StorageAllowance::new_smallest());
    let offer = market.make_offer(treasury, agent, treasury, create_terms(10, 20).with_data(&0u64));
    market.advance_time(Duration::from_secs(1));
    market.cluster().set_commits_paused(shard, false);
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "expired"));
    Ok(())
}

#[test]
fn burst_of_large_receipts_reaches_a_client_whose_shard_was_down() -> Result {
    let mut market = Market::default();
    let (bob, treasury) = (market.create_account("bob"), market.open_ledger(ITEMS).treasury);
    let (carol, home, shard) = (market.create_account("carol"), market.home, market.get_vat_id(treasury).shard());
    let client_home = if market.get_vat_id(bob).shard() == shard { carol } else { bob };
    let [trader, agent] = [TRADER, SWAP_AGENT].map(|module| {
        let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
        market.spawn_with_options(home, module, &NoArguments, options).unwrap().root
    });
    market.call::<()>(trader, "add_purse", &(0, treasury))?;
    // The trader forwards another account's rights to reply, which a ledger keeps in slots.
    let [client_trader, client_agent] =
        [trader, agent].map(|handle| market.share_reference(handle, client_home).unwrap());
    let list_items = |key: u64| Vec::from_iter((0..120).map(|index| (key + 1) << 32 | index));
    let calls = Vec::from_iter((0..5_000).map(|key| {
        let terms = create_terms(list_items(key), [0]).with_data(&key);
        let call = market.start_call(client_trader, "make_offer", &(key, client_agent, 0, 0, terms));
        if key % 50 == 49 {
            market.run_until_idle();
        }
        call
    }));
    market.crash_all_shards();

    let client_shard = market.get_vat_id(client_home).shard();
    market.cluster().set_storage_allowance(StorageAllowance { spare_bytes: None, ..StorageAllowance::new_smallest() });
    market.cluster().stop_shard(client_shard);
    market.advance_time(2 * OFFER_TIMEOUT);
    assert!(market.cluster().sum_metric("waiting_bytes") > 4 << 20);
    market.cluster().start_shard(client_shard);
    for (key, call) in (0..).zip(calls) {
        assert_eq!(market.wait_for_reply(call), Ok(create_refund_receipt(list_items(key), "expired")));
    }
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn every_deposit_reaches_a_listener_whose_session_is_full() -> Result {
    let mut market = Market::default();
    market.set_quota("alice", "max_session_event_bytes", 100_000);
    let (ledger, bob) = (market.open_ledger(Supply::Units(1_000_000)), market.create_account("bob"));
    let purse = market.open_purse(ledger, 0);
    let [source, destination] = [ledger.treasury, purse].map(|handle| market.share_reference(handle, bob).unwrap());
    market.call::<()>(purse, "set_listener", &(create_own_handle(1),))?;
    // The harness confirms a session's events with its next request.
    let (mut remaining_count, mut deposit_counts) = (2_000, Vec::new());
    while remaining_count > 0 {
        let arguments = (destination, 1, "m".repeat(256));
        let calls = Vec::from_iter((0..remaining_count).map(|_| market.start_call(source, "transfer", &arguments)));
        let errors = Vec::from_iter(calls.into_iter().filter_map(|call| market.wait_for_reply::<()>(call).err()));
        assert!(errors.iter().all(|error| error.overload_cause() == Some(OverloadCause::QueueFull)), "{errors:?}");
        let deposit_count = remaining_count - errors.len();
        market.run_until_idle();
        assert!(deposit_count > 0, "no deposit has succeeded after {deposit_counts:?}");
        assert_eq!(std::iter::from_fn(|| market.poll_message(purse)).count(), deposit_count);
        deposit_counts.push(deposit_count);
        remaining_count = errors.len();
        assert_eq!(market.call(purse, "get_balance", &NoArguments), Ok(2_000 - remaining_count));
        market.advance_time(Duration::from_secs(2));
    }
    // The quota covers about 250 notifications. Those on their way exceed it, and then the ledger refuses deposits.
    let min_count = 250;
    assert!((min_count..1_000).contains(&deposit_counts[0]), "{deposit_counts:?} deposits have succeeded");
    Ok(())
}
