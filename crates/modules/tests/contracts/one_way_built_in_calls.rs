//! A contract's one-way call of a built-in method is reported if it fails, on whichever shard that happens.

use std::collections::BTreeMap;

use kenvat_harness::{ShardId, SpawnOptions, SpawnedVat};
use kenvat_interface::{
    ByteString, Decode, Encode, Handle, LedgerOptions, NoArguments, Result, Status, encode_payload,
};
use kenvat_modules::{COUNTER, REGISTRY};
use kenvat_protocol::session::{ClientHandle, Command};
use kenvat_protocol::{CodeHash, tables};

use crate::market::{Market, UNITS, assert_error};
use crate::relay::build_relay;

/// Has `relay` send the call, replaces every leader while it is in progress, and returns the new entries of the relay's log.
fn send_one_way_call(
    market: &mut Market,
    relay: SpawnedVat,
    (target, method, arguments): (Handle, &str, &dyn Encode),
) -> Result<Vec<String>> {
    let entry_count = market.read_logs(relay.control)?.len();
    let (payload, handles) = encode_payload(&arguments);
    let handles = handles.into_iter().chain([target]).map(|handle| ClientHandle::Slot(handle.value)).collect();
    let (target_slot, method, payload) = (relay.root.value, method.into(), payload.into());
    let call = market.submit_command(target, Command::Call { target_slot, method, payload, handles, is_urgent: false });
    assert_error(market.wait_for_reply::<()>(call), Status::Abandoned, "dropped");
    market.crash_all_shards();
    market.run_until_idle();
    for shard in market.cluster().shard_ids() {
        assert!(market.cluster().get_state(shard).values.keys().all(|key| key.table != tables::PENDING_CALLS));
    }
    Ok(market.read_logs(relay.control)?.split_off(entry_count))
}

fn create_code_options(module: &[u8]) -> (BTreeMap<&'static str, ByteString>,) {
    (BTreeMap::from([("code", ByteString(module.into()))]),)
}

#[test]
fn sender_finds_a_failure_that_follows_the_built_in_method_in_its_log() -> Result {
    let mut market = Market::default();
    let (home, relay) = (market.home, market.spawn_example(&build_relay(None)));
    let [fixed, deleted] = [(); 2].map(|()| market.spawn_example(COUNTER).control);
    market.call::<()>(deleted, "delete", &NoArguments)?;
    let other_home = market.create_account("other");
    let foreign_mint = market.create_ledger(other_home, &LedgerOptions::<Handle>::new("coin", UNITS))?;
    let foreign_mint = market.share_reference(foreign_mint, home)?;
    let calls: [(_, _, &dyn Encode, _); 7] = [
        (home, "spawn", &create_code_options(b"no module"), "module"),
        (home, "upload", &(ByteString(b"no module".into()),), "module"),
        (home, "create_ledger", &(1,), ""),
        (home, "unpublish", &("missing",), "no reference is named"),
        (home, "revoke_mint", &(foreign_mint,), ""),
        (fixed, "upgrade", &create_code_options(COUNTER), "was not created as upgradable"),
        (deleted, "delete", &NoArguments, "is deleted"),
    ];
    for (target, method, arguments, expected_text) in calls {
        let entries = send_one_way_call(&mut market, relay, (target, method, arguments))?;
        let is_expected =
            |entry: &String| entry.starts_with(&format!("one-way call of {method} ")) && entry.contains(expected_text);
        assert!(entries.len() == 1 && is_expected(&entries[0]), "{method}: {entries:?}");
    }
    Ok(())
}

#[test]
fn successful_one_way_upgrade_is_not_reported() -> Result {
    let mut market = Market::default();
    let (home, relay) = (market.home, market.spawn_example(&build_relay(None)));
    let hash: String = market.call(home, "upload", &(ByteString(REGISTRY.into()),))?;
    // A custom section without a name changes only the hash.
    let old_module = [REGISTRY, &[0, 1, 0]].concat();
    let options: [&dyn Encode; 2] = [&create_code_options(REGISTRY), &(BTreeMap::from([("code", &hash)]),)];
    for (shard, arguments) in [1, 2].into_iter().flat_map(|shard| options.map(|arguments| (shard, arguments))) {
        let spawn_options = SpawnOptions { shard: Some(ShardId(shard)), is_upgradable: true };
        let control = market.spawn_with_options(home, &old_module, &NoArguments, spawn_options)?.control;
        assert_eq!(send_one_way_call(&mut market, relay, (control, "upgrade", arguments))?, [""; 0]);
        let description: Description = market.call(control, "describe", &NoArguments)?;
        assert_eq!(description.code_hash, CodeHash::from_code(REGISTRY).to_string());
    }
    Ok(())
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Description {
    code_hash: String,
}
