//! A rotation ends the control references of the account's contracts, and what they have started.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::interface::{ByteString, Data, Decode, Encode};
use kenvat_harness::{
    Handle, Harness, HarnessOptions, NoArguments, PendingCall, Result, ShardId, SpawnOptions, SpawnedVat, Status,
};
use kenvat_modules::{COUNTER, REGISTRY, SDK_FIXTURE};
use kenvat_protocol::{Token, tables};

use crate::support::assert_error;

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Spawned {
    control: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Description {
    code_hash: String,
}

/// Alice has a contract outside the shards of the root, of her home and of the thief's.
struct Setup {
    harness: Harness,
    home: Handle,
    thief: Handle,
    vat: SpawnedVat,
    shard: ShardId,
}

fn create_setup() -> Result<Setup> {
    let mut harness = Harness::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
    let (home, thief, shard) = (harness.create_account("alice"), harness.create_account("mallory"), ShardId(4));
    let options = SpawnOptions { is_upgradable: true, shard: Some(shard) };
    let vat = harness.spawn_with_options(home, SDK_FIXTURE, &(0,), options)?;
    Ok(Setup { harness, home, thief, vat, shard })
}

fn rotate_token(harness: &mut Harness) -> Result<Handle> {
    let token = harness.request_token(harness.administration(), "rotate_token", &"alice")?;
    harness.open_session(token)
}

/// Returns the call, and the token that it issues for `home`.
fn start_rotation(harness: &mut Harness, home: Handle) -> (PendingCall, Token) {
    let token = Token { shard: harness.get_vat_id(home).shard(), secret: [9; 32] };
    let arguments = ("alice", ByteString(token.to_hash().0.into()));
    (harness.start_call(harness.administration(), "rotate_token", &arguments), token)
}

fn assert_retired(harness: &mut Harness, control: Handle) {
    let upgrade_options = (BTreeMap::from([("code", ByteString(REGISTRY.into()))]),);
    let calls: [(_, &dyn Encode); 4] = [
        ("describe", &NoArguments),
        ("get_logs", &NoArguments),
        ("upgrade", &upgrade_options),
        ("delete", &NoArguments),
    ];
    for (method, arguments) in calls {
        assert_error(harness.call::<Data>(control, method, arguments), Status::Retired, "rotation");
    }
}

#[test]
fn each_rotation_ends_the_controls_of_its_account_and_the_new_home_recovers_them() -> Result {
    let Setup { mut harness, thief, vat, shard, .. } = create_setup()?;
    let options = SpawnOptions { is_upgradable: false, shard: Some(shard) };
    let other_control = harness.spawn_with_options(thief, COUNTER, &NoArguments, options)?.control;
    let vat_text = harness.get_vat_id(vat.root).to_string();
    let mut leaked_controls = vec![harness.share_reference(vat.control, thief)?];
    harness.call::<Data>(harness.administration(), "rotate_token", &("alice", ByteString(vec![7; 32]), true))?;
    harness.call::<Description>(leaked_controls[0], "describe", &NoArguments)?;
    for _ in 0..5 {
        let home = rotate_token(&mut harness)?;
        harness.crash_all_shards();
        leaked_controls.iter().for_each(|&control| assert_retired(&mut harness, control));
        let result = harness.call::<Handle>(thief, "recover_control", &(leaked_controls[0],));
        assert_error(result, Status::Forbidden, "is not a contract of");
        let old_control = harness.share_reference(leaked_controls[0], home)?;
        let new_controls = [
            harness.call(home, "recover_control", &(old_control,))?,
            harness.call(home, "recover_control", &(&vat_text,))?,
            harness.spawn_with_options(home, COUNTER, &NoArguments, options)?.control,
        ];
        for control in new_controls {
            harness.call::<Description>(control, "describe", &NoArguments)?;
            leaked_controls.push(harness.share_reference(control, thief)?);
        }
    }
    harness.call(other_control, "delete", &NoArguments)
}

#[test]
fn controls_that_were_requested_before_a_rotation_end_when_their_shard_returns() -> Result {
    let Setup { mut harness, home, thief, vat, shard } = create_setup()?;
    let (leaked_home, vat_id) = (harness.share_reference(home, thief)?, harness.get_vat_id(vat.root).0);
    harness.cluster().stop_shard(shard);
    let code = ByteString(COUNTER.into());
    let options = BTreeMap::<_, &dyn Encode>::from([("code", &code as _), ("shard", &shard.0 as _)]);
    let spawn = harness.start_call(leaked_home, "spawn", &(options,));
    let recovery = harness.start_call(leaked_home, "recover_control", &(vat_id,));
    harness.advance_time(Duration::from_secs(1));

    let (rotation, token) = start_rotation(&mut harness, home);
    harness.advance_time(Duration::from_secs(5));
    assert_error(harness.call::<Data>(leaked_home, "get_account", &NoArguments), Status::Retired, "rotation");
    harness.open_session(token)?;
    assert!(harness.poll_reply::<Data>(rotation).is_none(), "the rotation was answered before its shard returned");
    harness.cluster().start_shard(shard);
    harness.wait_for_reply::<Data>(rotation)?;
    for control in [harness.wait_for_reply::<Spawned>(spawn)?.control, harness.wait_for_reply(recovery)?] {
        assert_retired(&mut harness, control);
    }
    Ok(())
}

#[test]
fn rotation_cancels_an_upgrade_that_waits_for_a_task_or_for_its_module() -> Result {
    for is_uploaded in [false, true] {
        let Setup { mut harness, home, thief, vat, .. } = create_setup()?;
        let (vat_id, home_shard) = (harness.get_vat_id(vat.root).0, harness.get_vat_id(home).shard());
        let (control, root) = (harness.share_reference(vat.control, thief)?, harness.share_reference(vat.root, thief)?);
        let old_hash = harness.call::<Description>(control, "describe", &NoArguments)?.code_hash;
        // A custom section gives the module another hash.
        let code = ByteString([SDK_FIXTURE, b"\x00\x02\x01x"].concat());
        let hash: String = harness.call(home, "upload", &(&code,))?;
        let task = harness.start_call(root, "relay_add", &(root, 1, 60_000));
        harness.advance_time(Duration::from_secs(1));
        harness.cluster().set_commits_paused(home_shard, true);
        let (rotation, token) = start_rotation(&mut harness, home);
        harness.advance_time(Duration::from_secs(1));
        let source: &dyn Encode = if is_uploaded { &hash } else { &code };
        let options = BTreeMap::from([("code", source), ("drain_timeout_ms", &3_600_000)]);
        let upgrade = harness.start_call(control, "upgrade", &(options,));
        harness.advance_time(Duration::from_secs(1));
        harness.cluster().set_commits_paused(home_shard, false);
        harness.wait_for_reply::<Data>(rotation)?;
        harness.crash_all_shards();

        let error = harness.wait_for_reply::<()>(upgrade).unwrap_err();
        assert!(error.message().contains("token was rotated"), "{error}");
        harness.wait_for_reply::<u64>(task)?;
        let home = harness.open_session(token)?;
        let control = harness.call(home, "recover_control", &(vat_id,))?;
        assert_eq!(harness.call::<Description>(control, "describe", &NoArguments)?.code_hash, old_hash);
        harness.upgrade_vat(control, &code.0)?;
    }
    Ok(())
}

#[test]
fn rotation_waits_for_no_shard_without_a_contract_of_the_account() -> Result {
    let Setup { mut harness, thief, .. } = create_setup()?;
    let thief_shard = harness.get_vat_id(thief).shard();
    harness.cluster().stop_shard(thief_shard);
    rotate_token(&mut harness).map(drop)
}

#[test]
fn rotation_ends_the_controls_of_an_account_from_before_the_list_of_shards() -> Result {
    let Setup { mut harness, home, thief, vat, .. } = create_setup()?;
    let (control, home_shard) = (harness.share_reference(vat.control, thief)?, harness.get_vat_id(home).shard());
    harness.run_until_idle();
    harness.cluster().stop_shard(home_shard);
    harness.cluster().get_state(home_shard).values.retain(|key, _| key.table != tables::CONTROL_GENERATIONS);
    harness.cluster().start_shard(home_shard);
    rotate_token(&mut harness)?;
    assert_retired(&mut harness, control);
    Ok(())
}

#[test]
fn returning_shard_runs_no_control_call_before_it_has_heard_of_a_rotation() -> Result {
    for is_upgrade in [false, true] {
        let Setup { mut harness, home, thief, vat, shard } = create_setup()?;
        let (home_shard, vat_id) = (harness.get_vat_id(home).shard(), harness.get_vat_id(vat.root).0);
        let control = harness.share_reference(vat.control, thief)?;
        let old_hash = harness.call::<Description>(control, "describe", &NoArguments)?.code_hash;
        harness.cluster().stop_shard(shard);
        let (rotation, token) = start_rotation(&mut harness, home);
        harness.advance_time(Duration::from_secs(1));
        let call = match is_upgrade {
            true => {
                let code = ByteString([SDK_FIXTURE, b"\x00\x02\x01x"].concat());
                harness.start_call(control, "upgrade", &(BTreeMap::from([("code", code)]),))
            }
            false => harness.start_call(control, "delete", &NoArguments),
        };
        harness.advance_time(Duration::from_secs(1));
        // The thief's call thus arrives long before the home's request.
        harness.cluster().stop_shard(home_shard);
        harness.cluster().start_shard(shard);
        harness.advance_time(Duration::from_secs(5));
        harness.cluster().start_shard(home_shard);
        harness.wait_for_reply::<Data>(rotation)?;

        assert!(harness.wait_for_reply::<Data>(call).unwrap_err().message().contains("rotat"));
        let home = harness.open_session(token)?;
        let control = harness.call(home, "recover_control", &(vat_id,))?;
        assert_eq!(harness.call::<Description>(control, "describe", &NoArguments)?.code_hash, old_hash);
    }
    Ok(())
}
