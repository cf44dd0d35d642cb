//! No holder of a token takes a whole quota of its account, and each quota is released exactly once.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Data, OverloadCause};
use kenvat_harness::{Faults, Handle, Harness, HarnessOptions, NoArguments, ShardId, SpawnOptions, SpawnedVat, Status};
use kenvat_modules::COUNTER;
use kenvat_protocol::{Role, Token, VatId};

use crate::support::{Page, assert_error, create_map, get_usage, set_quota};

fn spawn_counter_at_home(harness: &mut Harness, home: Handle) -> SpawnedVat {
    let options = SpawnOptions { shard: Some(harness.get_vat_id(home).shard()), is_upgradable: false };
    harness.spawn_with_options(home, COUNTER, &NoArguments, options).unwrap()
}

fn open_all_sessions(harness: &mut Harness, token: Token) -> Vec<Handle> {
    std::iter::from_fn(|| harness.open_session(token).ok()).collect()
}

#[test]
fn each_token_gets_half_of_the_free_sessions_and_the_owner_always_some() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let (counter, owner_token) =
        (spawn_counter_at_home(&mut harness, home).root, harness.export_token(home, home).unwrap());
    set_quota(&mut harness, "max_sessions", 17);
    let tokens = [(); 6].map(|()| harness.export_token(home, counter).unwrap());
    let sessions = tokens.map(|token| open_all_sessions(&mut harness, token));
    assert_eq!(sessions.each_ref().map(Vec::len), [8, 4, 2, 1, 1, 0]);
    harness.crash_all_shards();
    let owner = harness.open_session(owner_token).unwrap();
    harness.close_session(owner);

    sessions.into_iter().flatten().for_each(|session| harness.close_session(session));
    assert_eq!(open_all_sessions(&mut harness, tokens[0]).len(), 8);
}

#[test]
fn token_holder_leaves_half_of_the_pending_calls() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let counter = spawn_counter_at_home(&mut harness, home).root;
    set_quota(&mut harness, "max_pending_calls", 1000);
    let token = harness.export_token(home, counter).unwrap();
    let holder = harness.open_session(token).unwrap();
    let [holder_count, owner_count] = [holder, counter].map(|target| {
        let calls = Vec::from_iter((0..1000).map(|_| harness.start_call(target, "add_later", &(1, 1_000_000))));
        harness.run_until_idle();
        calls.into_iter().filter(|&call| harness.poll_reply::<u64>(call).is_none()).count()
    });
    assert!((450..550).contains(&holder_count) && owner_count >= 450, "{holder_count} and {owner_count} calls wait");
}

#[test]
fn token_holder_cannot_keep_the_owner_from_built_in_calls() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let read_only_home = harness.attenuate(home, Some(&["list_references"]), None).unwrap();
    let token = harness.export_token(home, read_only_home).unwrap();
    let holder = harness.open_session(token).unwrap();
    (0..10_000).for_each(|_| _ = harness.start_call(holder, "list_references", &NoArguments));
    assert_error(harness.call::<()>(holder, "list_references", &NoArguments), Status::Overloaded, "over_rate");
    // These fit into one slice, so the owner's call does not pass them.
    let calls = Vec::from_iter((0..500).map(|_| harness.start_call(holder, "list_references", &NoArguments)));
    let owner_call = harness.start_call(home, "revoke_token", &(ByteString(token.to_hash().0.into()),));
    assert_error(harness.wait_for_reply::<()>(calls[499]), Status::Overloaded, "over_rate");
    assert_eq!(harness.wait_for_reply(owner_call), Ok(()));
}

#[test]
fn vat_that_is_deleted_while_it_starts_is_released_once() {
    let mut harness = Harness::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let last_vat = spawn_counter_at_home(&mut harness, home);
    let shard = harness.get_vat_id(home).shard();
    let next_vat = VatId::new(shard, Role::Contract, harness.get_vat_id(last_vat.root).index() + 1);
    // Both requests reach the shard before its next slice of turns.
    let spawn =
        harness.start_call(home, "spawn", &(create_map([("code", &ByteString(COUNTER.into())), ("shard", &shard.0)]),));
    let delete = harness.start_call(harness.administration(), "delete_vat", &(next_vat.0,));
    assert_eq!(harness.wait_for_reply(delete), Ok(()));
    assert_error(harness.wait_for_reply::<SpawnedVat>(spawn), Status::VatDeleted, "deleted");
    set_quota(&mut harness, "max_vats", 1);
    assert_error(harness.spawn(home, COUNTER, &NoArguments), Status::QuotaExceeded, "max_vats");
}

#[test]
fn usage_returns_to_its_start_despite_faults() {
    for seed in 0..5 {
        let mut harness = Harness::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let home = harness.create_account("alice");
        let initial_usage = get_usage(&mut harness, home);
        let hash: String = harness.call(home, "upload", &(ByteString(COUNTER.into()),)).unwrap();
        for shard in 1..=3 {
            let vat: SpawnedVat =
                harness.call(home, "spawn", &(create_map([("code", &hash), ("shard", &shard)]),)).unwrap();
            let token = harness.export_token(home, vat.root).unwrap();
            let holder = harness.open_session(token).unwrap();
            (0..200).for_each(|_| _ = harness.start_call(holder, "add_later", &(1, 1_000_000)));
            harness.call::<u64>(holder, "get_count", &NoArguments).unwrap();
            harness.call::<String>(home, "publish", &("counter", vat.root)).unwrap();
            harness.call::<()>(home, "unpublish", &("counter",)).unwrap();
            harness.call::<()>(home, "revoke_token", &(ByteString(token.to_hash().0.into()),)).unwrap();
            harness.call::<()>(vat.control, "delete", &NoArguments).unwrap();
        }
        harness.call::<()>(home, "remove_upload", &(hash,)).unwrap();
        harness.advance_time(Duration::from_secs(10));
        let mut usage = get_usage(&mut harness, home);
        for name in ["turn_count", "fuel_used", "written_bytes", "used_ns_per_s", "reserved_ns_per_s"] {
            usage.insert(name.into(), initial_usage[name]);
        }
        assert_eq!(usage, initial_usage);
    }
}

#[test]
fn listings_of_a_delegated_token_leave_work_for_the_owner_on_the_root_shard() {
    let mut harness = Harness::default();
    let homes = ["alice", "bob"].map(|name| harness.create_account(name));
    let home = homes.into_iter().find(|&home| harness.get_vat_id(home).shard() != ShardId::ROOT).unwrap();
    let counter = spawn_counter_at_home(&mut harness, home).root;
    let paths = Vec::from_iter(
        (0..256).map(|index| harness.call::<String>(home, "publish", &(format!("entry-{index}"), counter)).unwrap()),
    );
    let reader = harness.attenuate(home, Some(&["list_directory"]), None).unwrap();
    let reader = harness.export_token(home, reader).and_then(|token| harness.open_session(token)).unwrap();
    // A listing costs the root shard more than the home's shard.
    let (mut listings, mut owner_calls) = (Vec::new(), Vec::new());
    for _ in 0..3_000 {
        listings.extend([(); 10].map(|()| harness.start_call(reader, "list_directory", &NoArguments)));
        let lookup = harness.start_call(home, "lookup", &(&paths[0],));
        owner_calls.push((lookup, harness.start_call(home, "publish", &("entry-0", counter, true))));
        harness.advance_time(Duration::from_millis(1));
    }
    for (lookup, publication) in owner_calls {
        harness.wait_for_reply::<Handle>(lookup).unwrap();
        harness.wait_for_reply::<String>(publication).unwrap();
    }
    let errors =
        Vec::from_iter(listings.into_iter().filter_map(|call| harness.wait_for_reply::<Page<Data>>(call).err()));
    assert!(!errors.is_empty(), "the listings have not used up their half of the work");
    assert!(errors.iter().all(|error| error.overload_cause() == Some(OverloadCause::OverRate)), "{}", errors[0]);
}
