//! The log of administrative actions, and the counters of usage, across failovers.

use kenvat_harness::interface::{ByteString, Decode, decode_payload};
use kenvat_harness::{Faults, Handle, Harness, NoArguments, ShardId};
use kenvat_modules::COUNTER;
use kenvat_protocol::events::{AdministrativeEvent, read_events};
use kenvat_protocol::{Role, Token, VatId};

use crate::support::{NamedValues, get_usage};

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct EscrowEntry {
    inspection: Handle,
}

fn list_events(harness: &mut Harness) -> Vec<AdministrativeEvent> {
    harness.run_until_idle();
    let page = read_events((0, 0), harness.cluster().get_state(ShardId::ROOT)).unwrap();
    page.events.into_iter().map(|(_, event)| event).collect()
}

#[test]
fn turns_are_counted_exactly_although_every_leader_fails_at_once() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, COUNTER, &NoArguments).unwrap().root;
    let initial_count = get_usage(&mut harness, home)["turn_count"];
    harness.cluster().set_faults(Faults::FREQUENT);
    for count in 1..=200 {
        assert_eq!(harness.call(counter, "add", &(1,)), Ok(count));
        if count % 20 == 0 {
            harness.crash_all_shards();
        }
    }
    assert_eq!(get_usage(&mut harness, home)["turn_count"], initial_count + 200);
}

#[test]
fn each_accepted_action_leaves_one_event_and_no_read_does() {
    let mut harness = Harness::default();
    let administration = harness.administration();
    harness.create_account("alice");
    harness.cluster().set_faults(Faults::FREQUENT);
    let EscrowEntry { inspection } = harness.call(administration, "get_escrow", &(2,)).unwrap();
    let reader = harness.attenuate(inspection, Some(&["list_offers"]), None).unwrap();
    for index in 0..20_u64 {
        let quotas = NamedValues::from([("max_names".into(), index)]);
        harness.call::<NamedValues>(administration, "set_quotas", &("alice", &quotas)).unwrap();
        assert_eq!(harness.call(inspection, "refund_offer", &(index,)), Ok(false));
        harness.crash_all_shards();
        harness.call::<NamedValues>(administration, "set_quotas", &("nobody", &quotas)).unwrap_err();
        harness.call::<bool>(reader, "refund_offer", &(index,)).unwrap_err();
        harness.call::<Vec<u32>>(administration, "list_stale_shards", &NoArguments).unwrap();
    }
    let events = list_events(&mut harness);
    let expected_actions = [&["create_account"], &["set_quotas", "refund_offer"].repeat(20)[..]].concat();
    assert_eq!(Vec::from_iter(events.iter().map(|event| &*event.action)), expected_actions);
    assert!(events.iter().all(|event| event.actor.token_label.as_deref() == Some("administrator")), "{events:?}");
    let [(name, value)] = &events[40].arguments[..] else { panic!("{events:?}") };
    assert_eq!((&**name, decode_payload(value, &mut [])), ("offer_id", Ok(19)));
}

#[test]
fn action_that_another_shard_refuses_gets_a_second_event() {
    let mut harness = Harness::default();
    let (administration, vat) = (harness.administration(), VatId::new(ShardId(2), Role::Contract, 77));
    let error = harness.call::<()>(administration, "delete_vat", &(vat.0,)).unwrap_err();
    let events = list_events(&mut harness);
    assert_eq!(Vec::from_iter(events.iter().map(|event| &*event.action)), ["delete_vat", "delete_vat_failed"]);
    let [vat_argument, (name, value)] = &events[1].arguments[..] else { panic!("{events:?}") };
    assert_eq!((vat_argument, &events[1].actor), (&events[0].arguments[0], &events[0].actor));
    assert_eq!((&**name, decode_payload(value, &mut [])), ("error", Ok(error.message())));
}

#[test]
fn unknown_method_of_an_escrow_leaves_no_event() {
    let mut harness = Harness::default();
    let EscrowEntry { inspection } = harness.call(harness.administration(), "get_escrow", &(2,)).unwrap();
    harness.call::<()>(inspection, "refund_all", &NoArguments).unwrap_err();
    assert_eq!(list_events(&mut harness), []);
}

#[test]
fn event_of_a_token_that_revokes_itself_has_its_label() {
    let mut harness = Harness::default();
    let (administration, token) = (harness.administration(), Token { shard: ShardId::ROOT, secret: [7; 32] });
    let hash = ByteString(token.to_hash().0.into());
    harness.call::<NamedValues>(administration, "export_token", &(administration, &hash, "support")).unwrap();
    let support = harness.open_session(token).unwrap();
    harness.start_call(support, "revoke_token", &(hash,));
    let event = list_events(&mut harness).pop().unwrap();
    assert_eq!((&*event.action, event.actor.token_label.as_deref()), ("revoke_token", Some("support")));
}

#[test]
fn event_of_a_new_account_has_its_name_and_its_id() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let (event, id) = (list_events(&mut harness).remove(0), harness.get_vat_id(home).0);
    let find_argument = |name: &str| &event.arguments.iter().find(|(other, _)| other == name).expect(name).1;
    assert_eq!(decode_payload(find_argument("name"), &mut []), Ok("alice"));
    assert_eq!(decode_payload(find_argument("account"), &mut []), Ok(id));
}
