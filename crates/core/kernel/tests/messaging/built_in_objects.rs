//! Names, restrictions and argument checks of built-in objects.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_harness::interface::{ByteString, Decode, Encode, encode_payload};
use kenvat_harness::{Handle, Harness, NoArguments, Status, create_own_handle};
use kenvat_protocol::session::{ClientHandle, Command};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Description, Page, assert_error, create_map, get_usage, list_items};

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct NamedEntry {
    name: Option<String>,
    path: Option<String>,
}

#[test]
fn named_references_are_private_and_listed_in_pages() {
    let mut harness = Harness::default();
    let homes = ["a", "b", "c", "d"].map(|name| harness.create_account(name));
    let (home, same_shard_home) = (homes[0], homes[3]);
    let expected_names: BTreeSet<String> = (0..600).map(|index| format!("name-{index}")).collect();
    expected_names.iter().for_each(|name| _ = harness.start_call(home, "set_reference", &(name, home)));
    let entries: Vec<NamedEntry> = list_items(&mut harness, home, "list_references");
    assert_eq!(entries.len(), 600);
    assert_eq!(entries.into_iter().filter_map(|entry| entry.name).collect::<BTreeSet<_>>(), expected_names);
    assert!(list_items::<NamedEntry>(&mut harness, same_shard_home, "list_references").is_empty());
    let result = harness.call::<Handle>(same_shard_home, "get_reference", &("name-1",));
    assert_error(result, Status::InvalidArgument, "name-1");
}

#[test]
fn taken_name_keeps_its_reference_unless_the_caller_replaces_it() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    for (write_method, read_method, path) in [("set_reference", "get_reference", "a"), ("publish", "lookup", "alice/a")]
    {
        let mut write_and_read = |object_id, may_replace: Option<bool>| {
            let result =
                harness.call::<Option<String>>(home, write_method, &("a", create_own_handle(object_id), may_replace));
            let object = harness.call(home, read_method, &(path,)).unwrap();
            harness.call::<()>(object, "notify", &NoArguments).unwrap();
            (result, harness.wait_for_message(home).object_id)
        };
        assert!(matches!(write_and_read(1, None), (Ok(_), 1)));
        for may_replace in [None, Some(false)] {
            let (result, object_id) = write_and_read(2, may_replace);
            assert_error(result, Status::InvalidArgument, "\"a\" is taken");
            assert_eq!(object_id, 1);
        }
        assert!(matches!(write_and_read(3, Some(true)), (Ok(_), 3)));
    }
}

#[test]
fn each_account_publishes_under_its_own_name() {
    let mut harness = Harness::default();
    let (alice, bob) = (harness.create_account("alice"), harness.create_account("bob"));
    assert_eq!(harness.call::<String>(alice, "publish", &("inbox", create_own_handle(5))).unwrap(), "alice/inbox");
    assert_error(harness.call::<String>(bob, "publish", &("alice/inbox", bob)), Status::InvalidArgument, "characters");
    assert_error(harness.call::<()>(bob, "unpublish", &("inbox",)), Status::InvalidArgument, "inbox");
    let entries: Vec<NamedEntry> = list_items(&mut harness, bob, "list_directory");
    assert_eq!(entries.iter().map(|entry| entry.path.as_deref()).collect::<Vec<_>>(), [Some("alice/inbox")]);

    let inbox = harness.call(bob, "lookup", &("alice/inbox",)).unwrap();
    harness.call::<()>(inbox, "notify", &(42,)).unwrap();
    let message = harness.wait_for_message(alice);
    assert_eq!((message.object_id, message.method.as_str(), message.arguments.decode()), (5, "notify", Ok((42,))));

    harness.call::<()>(alice, "unpublish", &("inbox",)).unwrap();
    assert_error(harness.call::<Handle>(bob, "lookup", &("alice/inbox",)), Status::InvalidArgument, "alice/inbox");
    let narrowed_inbox = harness.attenuate(inbox, Some(&["other"]), None).unwrap();
    assert_error(harness.call::<()>(narrowed_inbox, "notify", &(42,)), Status::Forbidden, "notify");
    harness.close_session(alice);
    assert_error(harness.call::<()>(inbox, "notify", &(42,)), Status::VatDeleted, "session");
}

#[test]
fn restriction_on_a_home_travels_with_it_and_never_widens() {
    let mut harness = Harness::default();
    let (alice, bob) = (harness.create_account("alice"), harness.create_account("bob"));
    let expiry_us = harness.get_time_us() + 60_000_000;
    let narrowed = harness.attenuate(alice, Some(&["get_usage", "describe"]), Some(expiry_us)).unwrap();
    let shared = harness.share_reference(narrowed, bob).unwrap();
    let widened = harness.attenuate(shared, Some(&["get_usage", "spawn"]), Some(u64::MAX)).unwrap();
    let description: Description = harness.call(bob, "describe", &(widened,)).unwrap();
    assert_eq!((description.role.as_str(), description.methods), ("account", Some(vec!["get_usage".into()])));

    let token = harness.export_token(bob, widened).unwrap();
    let root = harness.open_session(token).unwrap();
    get_usage(&mut harness, root);
    assert_error(harness.call::<()>(root, "spawn", &NoArguments), Status::Forbidden, "spawn");
    harness.advance_time(Duration::from_secs(60));
    assert_error(harness.call::<()>(widened, "get_usage", &NoArguments), Status::Forbidden, "expired");
    assert_error(harness.call::<()>(root, "get_usage", &NoArguments), Status::Abandoned, "session");
}

#[test]
fn invalid_arguments_name_the_cause_and_the_signature() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let (unknown_hash, invalid_module) = ("ab".repeat(32), ByteString(vec![1, 2, 3]));
    let cases: [(&str, &dyn Encode, &str); 10] = [
        ("set_reference", &("name",), "set_reference(name, reference, replace?): too few arguments"),
        ("get_account", &(1,), "too many arguments"),
        ("set_reference", &("name", 1), "expected a reference"),
        ("get_reference", &("",), "1 to 128 characters"),
        ("revoke_token", &("abc",), "64 hexadecimal digits"),
        ("list_tokens", &("x",), "cursor"),
        ("spawn", &(create_map([("cod", &1)]),), "unknown field \"cod\""),
        ("spawn", &(create_map([("code", &unknown_hash)]),), "has not uploaded"),
        ("spawn", &(create_map([("code", &unknown_hash), ("shard", &4)]),), "between 1 and 3"),
        ("spawn", &(create_map([("code", &invalid_module)]),), "module"),
    ];
    for (method, arguments, expected_text) in cases {
        assert_error(harness.call::<()>(home, method, arguments), Status::InvalidArgument, expected_text);
    }
}

#[test]
fn every_call_with_mutated_arguments_is_answered() {
    let (mut harness, mut rng) = (Harness::default(), ChaCha8Rng::seed_from_u64(0));
    let home = harness.create_account("alice");
    let (hash, account, options) = ("ab".repeat(32), harness.get_vat_id(home).0, create_map([("code", &"x")]));
    let values: [&dyn Encode; 9] = [&"alice", &hash, &account, &0x24, &0x26, &2, &home, &options, &()];
    for target in [home, harness.administration()] {
        let error = harness.call::<()>(target, "", &NoArguments).unwrap_err();
        let methods: Vec<&str> = error.message().split(' ').filter_map(|word| Some(word.split_once('(')?.0)).collect();
        assert!(methods.len() > 15, "{error}");
        for _ in 0..10_000 {
            let arguments: Vec<_> = (0..rng.random_range(0..3)).map(|_| values.choose(&mut rng)).collect();
            let mut payload = encode_payload(&arguments).0;
            if let Some(byte) = payload.get_mut(rng.random_range(0..16)) {
                *byte = rng.random();
            }
            let (method, handles) = (methods.choose(&mut rng).unwrap().to_string(), [ClientHandle::Slot(0); 2].into());
            let call = harness.submit_command(
                target,
                Command::Call { target_slot: 0, method, payload: payload.into(), handles, is_urgent: false },
            );
            let result = harness.wait_for_reply::<()>(call);
            assert!(!result.is_err_and(|error| error.status() == Status::Abandoned));
        }
    }
    harness.run_until_idle();
}

#[test]
fn flood_of_built_in_calls_is_refused_for_its_account_only() {
    let mut harness = Harness::default();
    let homes = ["a", "b", "c", "d"].map(|name| harness.create_account(name));
    (0..25_000).for_each(|_| _ = harness.start_call(homes[0], "list_references", &NoArguments));
    let calls = [homes[0], homes[3]].map(|home| harness.start_call(home, "list_references", &NoArguments));
    assert_error(harness.wait_for_reply::<()>(calls[0]), Status::Overloaded, "over_rate");
    harness.wait_for_reply::<Page<NamedEntry>>(calls[1]).unwrap();
    harness.advance_time(Duration::from_secs(1));
    get_usage(&mut harness, homes[0]);
}
