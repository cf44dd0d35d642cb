//! A call through a reference that the caller was never given is refused.

use kenvat_protocol::Status;
use kenvat_protocol::abi::{ATTEST_METHOD, Handle, MAX_MESSAGE_REFERENCES, Syscall};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference};

use crate::harness::*;
use crate::program::*;

#[test]
fn guessed_and_stale_handles_are_refused() {
    let mut harness = Harness::new();
    let (holder, other) = (harness.spawn_contract(&[]), harness.spawn_contract(&[]));
    let give_object = |harness: &mut Harness, vat, object_id| {
        let call = create_call(vat, &Program::new().get_word(Load(CONTENT_ADDRESS + 8)));
        get_results(&harness.run_message(call.with_reference(create_remote_object(object_id)))[0])[0] as u64
    };
    let send_to = |kind, value| Program::new().send_call(Send::to([Literal(kind), Literal(value)]));
    let stale_slot = give_object(&mut harness, holder, 5);
    harness.run_program(holder, Program::new().drop_handle(create_slot_handle(Literal(stale_slot))));
    let slots = [6, 7].map(|object_id| give_object(&mut harness, holder, object_id));
    assert!(slots.iter().any(|&slot| slot as u32 == stale_slot as u32), "the index is reused");
    harness.fail_over();

    for (vat, kind, value) in [
        (holder, Handle::SLOT, stale_slot),
        (holder, Handle::SLOT, 0),
        (holder, Handle::SLOT, u64::MAX),
        (other, Handle::SLOT, slots[0]),
        (other, CALLER.0, 6),
        (other, CALLER.0 | Handle::REPLY_FLAG, 1),
        (other, 0, 0),
    ] {
        assert_eq!(harness.run_program(vat, send_to(kind, value)), [negate_status(Status::InvalidReference)]);
    }
    assert_eq!(get_reports(&harness.run_message(create_call(holder, &send_to(Handle::SLOT, slots[0])))), [6]);
}

#[test]
fn large_clist_survives_a_failover() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let create_reference = |object_id| {
        let expiry_us = (object_id % 7 == 0).then_some(object_id + 1);
        Reference::Object(ObjectReference::new(CALLER, object_id).attenuate(None, expiry_us.map(u64::into)).unwrap())
    };
    let list_references = |group: u64| (group * 1000..(group + 1) * 1000).map(create_reference);
    for group in 0..3 {
        let save = Program::new().copy_bytes(HEAP_ADDRESS + group * 16_000, CONTENT_ADDRESS, 16_000);
        harness.run_message(list_references(group).fold(create_call(vat, &save), CallExt::with_reference));
        harness.fail_over();
    }
    for group in 0..3 {
        let handles = [Literal(HEAP_ADDRESS + group * 16_000), Literal(1000)];
        let send = Program::new().send_call(Send { handles, ..Send::to(create_own_handle(Literal(0))) });
        assert!(harness.run_message(create_call(vat, &send))[0].references.iter().cloned().eq(list_references(group)));
    }
}

#[test]
fn temporary_slots_and_timers_cost_no_log() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let first = Program::new().drop_handle(load_handle(CONTENT_ADDRESS)).set_timer(Literal(1), u64::MAX);
    harness.deliver(create_call(vat, &first).with_reference(create_remote_object(5)));
    harness.deliver(create_call(vat, &Program::new().cancel_timer(Literal(1), u64::MAX)));
    assert_eq!(harness.run_iteration(), 0);
    assert_eq!(get_replies(&harness.output), [(1, Status::Ok); 2]);
}

#[test]
fn right_to_reply_is_used_once() {
    let reply = || load_handle(REPLY_ADDRESS);
    let send = || Send::to(create_own_handle(Literal(0)));
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let mut run = |program: Program| {
        let result_index = 1;
        let output =
            harness.run_message(create_call(vat, &program.send_reply(reply()).report_word(load_result(result_index))));
        assert_eq!(output.len(), 2, "{output:?}");
        assert_eq!(get_reports(&output[1..]), [negate_status(Status::InvalidReference) as u64]);
        output[0].clone()
    };
    assert_eq!(get_replies(&[run(Program::new().send_reply(reply()))]), [(1, Status::Ok)]);
    assert_eq!(get_replies(&[run(Program::new().drop_handle(reply()))]), [(1, Status::Abandoned)]);
    let forwarded = run(Program::new().send_call(Send { reply: reply(), ..send() }));
    assert!(matches!(forwarded.kind, MessageKind::Call { reply, .. } if reply == Some(create_reply_target(1))));
    let passed = run(Program::new().send_call(Send { handles: [Literal(REPLY_ADDRESS), Literal(1)], ..send() }));
    assert_eq!(passed.references[..], [Reference::Reply(create_reply_target(1))]);

    let duplicate = Send { reply: reply(), handles: [Literal(REPLY_ADDRESS), Literal(1)], ..send() };
    let program = Program::new().send_call(duplicate).attenuate_handle(reply(), "", 0);
    assert_eq!(harness.run_program(vat, program), [negate_status(Status::InvalidReference); 2]);
}

#[test]
fn attenuation_never_widens() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let narrow =
        ObjectReference::new(CALLER, 5).attenuate(Some(vec!["a".into(), "b".into()]), Some(100.into())).unwrap();
    for (methods, expiry_us, expected_methods, expected_expiry_us) in
        [("", 0, &["a", "b"][..], 100), ("b,c", 200, &["b"], 100), ("c", 50, &[], 50)]
    {
        let program = Program::new().attenuate_handle(load_handle(CONTENT_ADDRESS), methods, expiry_us);
        let program = program.send_call(Send::to(create_slot_handle(load_result(0))));
        let output = harness.run_message(create_call(vat, &program).with_reference(Reference::Object(narrow.clone())));
        let MessageKind::Call { target, .. } = &output[0].kind else { panic!("{output:?}") };
        let methods = Some(expected_methods.iter().map(|name| name.to_string()).collect());
        let restriction = target.restriction.as_deref().unwrap();
        assert_eq!((&restriction.methods, restriction.expiry.get_time_us()), (&methods, Some(expected_expiry_us)));
    }
}

#[test]
fn receiver_enforces_the_restriction() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let target =
        ObjectReference::new(vat, 0).attenuate(Some(vec!["run".into()]), Some((START_TIME_US + 10).into())).unwrap();
    let call = create_object_call(target, &Program::new().add_to_counter(Literal(1)));
    assert_eq!(get_results(&harness.run_message(call.clone())[0]), [1]);
    assert_error(&harness.run_message(call.clone().with_method("withdraw")), Status::Forbidden, "permits [\"run\"]");
    harness.advance_time(10);
    assert_error(&harness.run_message(call.clone()), Status::Forbidden, "expired");

    harness.clock.unix_time_us -= SECOND_US;
    harness.fail_over();
    assert_error(&harness.run_message(call), Status::Forbidden, "expired");
    assert_eq!(harness.read_counter(vat), 1);
}

#[test]
fn restriction_binds_an_own_object_that_is_passed_back() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let deposit_only = ObjectReference::new(vat, 42).attenuate(Some(vec!["deposit".into()]), None).unwrap();
    for (object, method, expected_results) in [
        (
            ObjectReference::new(CALLER, 42),
            "deposit",
            [Handle::SLOT as i64, negate_status(Status::InvalidReference), 0],
        ),
        (deposit_only.clone(), "withdraw", [Handle::SLOT as i64, negate_status(Status::Forbidden), 0]),
        (deposit_only, "deposit", [Handle::SLOT as i64, 0, 42]),
        (ObjectReference::new(vat, 43), "withdraw", [Handle::OWN as i64, 0, 43]),
    ] {
        let arguments = [&load_handle(CONTENT_ADDRESS)[..], &create_slice(method), &[Literal(HEAP_ADDRESS)]];
        let program = Program::new().get_word(Load(CONTENT_ADDRESS)).call_kernel(Syscall::ResolveOwn, &arguments);
        let call = create_call(vat, &program.get_word(Load(HEAP_ADDRESS))).with_reference(Reference::Object(object));
        assert_eq!(get_results(&harness.run_message(call)[0]), expected_results);
    }
}

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Attestation {
    role: String,
    code_hash: String,
    is_upgradable: bool,
}

#[test]
fn kernel_attests_the_code_without_a_turn() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let target = ObjectReference::new(vat, 5).attenuate(Some(Vec::new()), None).unwrap();
    let output = harness.run_message(create_object_call(target, &Program::new()).with_method(ATTEST_METHOD));
    let attestation: Attestation = minicbor_serde::from_slice(&output[0].payload).unwrap();
    let code_hash = kenvat_protocol::CodeHash::from_code(&build_module(&[])).to_string();
    assert_eq!(attestation, Attestation { role: "contract".into(), code_hash, is_upgradable: true });
    assert_eq!(harness.get_metric("turns_total"), 1);
}

#[test]
fn contract_passes_on_a_message_with_the_most_references_of_the_largest_restriction() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let methods = Some((0..32).map(|index| format!("{index:064}")).collect());
    let reference = Reference::Object(ObjectReference::new(CALLER, 1).attenuate(methods, None).unwrap());
    let handles = [Literal(CONTENT_ADDRESS), Literal(MAX_MESSAGE_REFERENCES as u64)];
    let program = Program::new().send_call(Send { handles, ..Send::to(create_own_handle(Literal(5))) });
    let references = vec![reference; MAX_MESSAGE_REFERENCES].into();
    let output = harness.run_message(Message { references, ..create_call(vat, &program) });
    assert_eq!(get_results(output.last().unwrap()), [0]);
    assert_eq!(output[0].references.len(), MAX_MESSAGE_REFERENCES);
}
