//! Contracts that try to exhaust the node or to keep part of a failed turn.

use kenvat_protocol::Status;
use kenvat_protocol::abi::{InputKind, MAX_PAYLOAD_BYTES, SEND_ADMIT_NOW, SEND_PRE_ADMITTED, Syscall};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_shard_state::Quotas;
use proptest::prelude::*;

use crate::harness::*;
use crate::program::*;

#[test]
fn exceeded_limit_fails_only_that_turn() {
    let own_object = || create_own_handle(Literal(0));
    let large_send = Send { payload: [Literal(0), Literal(150_000)], ..Send::to(own_object()) };
    let start = || Program::new().add_to_counter(Literal(100)).report_word(Literal(1));
    let cases = [
        (start().spin_loop(u32::MAX), "max_fuel"),
        (start().overflow_stack(), "call stack"),
        (start().grow_memory(5000), "max_heap_bytes"),
        (start().grow_memory(100).fill_memory(HEAP_ADDRESS, 1, 2 << 20), "max_written_bytes"),
        (start().divide_words(Literal(1), Literal(0)), "division by zero"),
        (start().abort_turn("panicked at src/lib.rs:7"), "panicked at src/lib.rs:7"),
        (start().call_kernel(Syscall::ReadInput, &[&[Literal(u64::MAX)]]), "out of bounds"),
        (start().report_word(Literal(2)).repeat(u32::MAX), "max_fuel"),
        (start().send_call(large_send).repeat(u32::MAX), "max_fuel"),
        (start().set_timer(REPETITION, 0).repeat(u32::MAX), "max_fuel"),
        (start().log_text("flood").repeat(u32::MAX), "max_fuel"),
        (start().attenuate_handle(own_object(), "a,b", 0).repeat(u32::MAX), "max_fuel"),
        (start().call_kernel(Syscall::GetRandom, &[&[Literal(HEAP_ADDRESS), Literal(u64::MAX)]]), "max_fuel"),
    ];
    let mut harness = Harness::new();
    harness.set_quotas(ALICE, Quotas { max_turn_written_bytes: 1 << 20, ..Quotas::default() });
    let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().report_word(INPUT_ID))]);
    for (program, expected_text) in cases {
        assert_error(&harness.run_message(create_call(vat, &program)), Status::TurnFailed, expected_text);
        assert_eq!(harness.read_counter(vat), 0, "{expected_text}");
    }
}

#[test]
fn failed_turn_keeps_its_neighbours_in_the_batch() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let add = |amount| Program::new().add_to_counter(Literal(amount));
    for program in [add(1), add(10).abort_turn("failure"), add(100)] {
        harness.deliver(create_call(vat, &program));
    }
    harness.run_iteration();
    assert_eq!(get_replies(&harness.output), [(1, Status::Ok), (1, Status::TurnFailed), (1, Status::Ok)]);
    assert_eq!(harness.read_counter(vat), 101);
    harness.fail_over();
    assert_eq!(harness.run_until_idle(), [], "the failed message is consumed");
    assert_eq!(harness.read_counter(vat), 101);
}

#[test]
fn failed_turn_restores_references_and_timers() {
    for is_failover in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().report_word(INPUT_ID))]);
        let deadline_us = START_TIME_US + SECOND_US;
        let save = Program::new().copy_bytes(HEAP_ADDRESS, CONTENT_ADDRESS, 16).set_timer(Literal(5), deadline_us);
        harness.run_message(create_call(vat, &save).with_reference(create_remote_object(9)));

        let change = Program::new().drop_handle(load_handle(HEAP_ADDRESS));
        let change = change.attenuate_handle(create_own_handle(Literal(0)), "a", 0);
        let change = change.cancel_timer(Literal(5), deadline_us).set_timer(Literal(6), deadline_us).abort_turn("x");
        let output =
            harness.run_message(create_call(vat, &change).with_reference(Reference::Reply(create_reply_target(2))));
        assert_eq!(get_replies(&output), [(1, Status::TurnFailed), (2, Status::Abandoned)]);
        if is_failover {
            harness.fail_over();
        }
        harness.deliver(create_call(vat, &Program::new().send_call(Send::to(load_handle(HEAP_ADDRESS)))));
        assert_eq!(harness.collect_reports_after(0), [9]);
        assert_eq!(harness.collect_reports_after(SECOND_US), [5]);
    }
}

#[test]
fn failed_resumption_runs_a_cleanup_turn() {
    let text_slice = [Literal(CONTENT_ADDRESS), Literal(4)];
    let arguments = [&load_handle(HEAP_ADDRESS)[..], &[Literal(Status::TurnFailed as u64)], &text_slice];
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[
        (InputKind::Reply, Program::new().abort_turn("boom")),
        (InputKind::Timer, Program::new().abort_turn("late")),
        (InputKind::Cleanup, Program::new().report_word(INPUT_ID).call_kernel(Syscall::Reply, &arguments)),
    ]);
    let wait = Program::new().copy_bytes(HEAP_ADDRESS, REPLY_ADDRESS, 16).set_timer(Literal(8), START_TIME_US + 1);
    assert_eq!(harness.run_message(create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &wait)), []);

    let reply = Message::new_reply(
        CALLER,
        BOB,
        ReplyTarget { vat, call_id: 7, account: ALICE },
        Status::Ok,
        Default::default(),
    );
    let output = harness.run_message(reply);
    assert_eq!(get_reports(&output), [7]);
    assert_error(&output[1..], Status::TurnFailed, "boom");
    assert_eq!(harness.collect_reports_after(1), [8]);
    assert_eq!(harness.collect_reports_after(10 * SECOND_US), []);
}

#[test]
fn refused_syscall_has_no_effect() {
    let send = || Send::to(create_own_handle(Literal(0)));
    let start = Program::new;
    let large_payload = [Literal(0), Literal(MAX_PAYLOAD_BYTES as u64 + 1)];
    let cases = [
        (start().send_call(Send { flags: SEND_PRE_ADMITTED, ..send() }), Status::Forbidden),
        (start().send_call(Send { flags: SEND_ADMIT_NOW, ..send() }), Status::Forbidden),
        (start().send_call(Send { flags: 16, ..send() }), Status::InvalidArgument),
        (start().send_call(Send { method: create_slice([b'a'; 65]), ..send() }), Status::LimitExceeded),
        (start().send_call(Send { method: create_slice([0xff]), ..send() }), Status::InvalidArgument),
        (start().send_call(Send { payload: large_payload, ..send() }), Status::LimitExceeded),
        (start().send_call(Send { handles: [Literal(0), Literal(1025)], ..send() }), Status::LimitExceeded),
        (start().send_call(Send { call_id: 1, reply: load_handle(REPLY_ADDRESS), ..send() }), Status::InvalidArgument),
        (start().send_call(Send { reply: load_handle(REPLY_ADDRESS), ..send() }), Status::Overloaded),
        (start().attenuate_handle(create_own_handle(Literal(0)), &"a,".repeat(40), 0), Status::LimitExceeded),
        (start().call_kernel(Syscall::Reply, &[&load_handle(REPLY_ADDRESS), &[Literal(99)]]), Status::InvalidArgument),
        (start().call_kernel(Syscall::GetVatId, &[&load_handle(REPLY_ADDRESS)]), Status::InvalidReference),
        (start().call_kernel(Syscall::GetQuota, &[&[Literal(BOB.0), Literal(1)]]), Status::Forbidden),
        (start().call_kernel(Syscall::SetAccount, &[&[Literal(BOB.0)]]), Status::Forbidden),
        (start().call_kernel(Syscall::WriteState, &[]), Status::Forbidden),
        (start().push_instruction(99, &[]), Status::UnknownMethod),
    ];
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.sink.is_overloaded = true;
    for (program, expected_status) in cases {
        let output = harness.run_message(create_call(vat, &program));
        assert_eq!((output.len(), get_results(&output[0])), (1, vec![negate_status(expected_status)]));
    }
}

#[test]
fn reference_quota_fails_growth_but_allows_calls() {
    let mut harness = Harness::new();
    harness.set_quotas(ALICE, Quotas { max_references: 1, ..Quotas::default() });
    let vat = harness.spawn_contract(&[]);
    let give = |program| create_call(vat, &program).with_reference(create_remote_object(9));
    assert_eq!(get_replies(&harness.run_message(give(Program::new()))), [(1, Status::Ok)]);
    harness.fail_over();
    let output = harness.run_message(give(Program::new().add_to_counter(Literal(1))));
    assert_error(&output, Status::TurnFailed, "exceeds max_references 1");
    assert_eq!(harness.read_counter(vat), 0, "the failed turn's heap is undone too");
    let drop_argument = Program::new().drop_handle(load_handle(CONTENT_ADDRESS));
    assert_eq!(get_replies(&harness.run_message(give(drop_argument))), [(1, Status::Ok)]);
}

#[test]
fn more_vats_gain_no_heap_quota() {
    let mut harness = Harness::new();
    harness.set_quotas(ALICE, Quotas { max_shard_heap_bytes: 8 << 16, ..Quotas::default() });
    let vats = [harness.spawn_contract(&[]), harness.spawn_contract(&[])];
    assert_eq!(harness.run_program(vats[0], Program::new().grow_memory(2)), [3]);
    harness.fail_over();
    let grow = create_call(vats[1], &Program::new().grow_memory(1));
    assert_error(&harness.run_message(grow.clone()), Status::TurnFailed, "max_heap_bytes");
    assert_error(&[harness.spawn_with(build_module(&[]), |_| {}).1], Status::TurnFailed, "max_heap_bytes");

    harness.apply(|shard, context| shard.delete(vats[0], context)).unwrap();
    assert_eq!(get_replies(&harness.run_message(grow)), [(1, Status::Ok)]);
    let usage = harness.apply(|shard, context| shard.get_usage(ALICE, context));
    assert_eq!((usage.vat_count, usage.heap_bytes), (1, 4 << 16));
}

fn generate_word() -> impl Strategy<Value = (bool, u64)> {
    prop_oneof![
        6 => (Just(false), 0..3_u64),
        1 => (Just(false), prop_oneof![any::<u64>(), Just(u64::MAX), Just(REPLY_ADDRESS), Just(CONTENT_ADDRESS)]),
        1 => (Just(true), (0..14_u64).prop_map(|index| INPUT_ADDRESS + 8 * index)),
    ]
}

#[test]
fn random_syscalls_forge_no_reference_and_answer_at_most_once() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let harness = std::cell::RefCell::new(harness);
    let handle_addresses = prop::sample::select(vec![0, REPLY_ADDRESS, CONTENT_ADDRESS, CONTENT_ADDRESS + 16]);
    let syscall = (0..16_u32, handle_addresses, prop::collection::vec(generate_word(), 0..=10));
    proptest!(ProptestConfig::with_cases(4000), |(syscalls in prop::collection::vec(syscall, 1..8))| {
        let program = syscalls.into_iter().fold(Program::new(), |program, (operation, handle_address, words)| {
            let words: Vec<_> = words.iter().map(|&(is_load, word)| if is_load { Load(word) } else { Literal(word) }).collect();
            let handle = load_handle(handle_address);
            program.push_instruction(operation, &[if handle_address == 0 { &[] } else { &handle }, &words])
        });
        let call = create_call(vat, &program).with_reference(create_remote_object(9));
        let output = harness.borrow_mut().run_message(call.with_reference(Reference::Reply(create_reply_target(2))));
        let mut unused_rights = vec![create_reply_target(1), create_reply_target(2)];
        for reference in output.into_iter().flat_map(list_references).filter(|reference| reference.vat() != vat) {
            match reference {
                Reference::Reply(target) => prop_assert_eq!(unused_rights.extract_if(.., |right| *right == target).count(), 1),
                Reference::Object(object) => prop_assert_eq!((object.vat, object.object_id), (CALLER, 9)),
            }
        }
    });
}

fn list_references(message: Message) -> impl Iterator<Item = Reference> {
    let (target, reply) = match message.kind {
        MessageKind::Call { target, reply, .. } => (Some(target), reply),
        MessageKind::Reply { target, .. } => (None, Some(target)),
    };
    message.references.into_iter().chain(target.map(Reference::Object)).chain(reply.map(Reference::Reply))
}
