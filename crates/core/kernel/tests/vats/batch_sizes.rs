//! No turn, refusal or upgrade makes a batch that could not be replicated.

use kenvat_protocol::abi::{Handle, InputKind, Syscall};
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::{Status, VatId};
use kenvat_shard_state::Quotas;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade;

fn create_unlimited_harness() -> Harness {
    let mut harness = Harness::new();
    let (max_turn_fuel, max_references, max_timers) = (u64::MAX, u64::MAX, u64::MAX);
    harness.set_quotas(ALICE, Quotas { max_turn_fuel, max_references, max_timers, ..Quotas::default() });
    harness
}

fn create_call_with_rights_to_reply(vat: VatId, program: &Program) -> Message {
    let references = (0..1024).map(|call_id| Reference::Reply(create_reply_target(call_id))).collect();
    Message { references, ..create_call(vat, program) }
}

#[test]
fn turn_with_too_many_effects_fails_whatever_its_quotas() {
    let methods = Vec::from_iter((0..32).map(|index| format!("{index:064}"))).join(",");
    for program in [
        Program::new().attenuate_handle(create_own_handle(Literal(1)), &methods, 0).repeat(20_000),
        Program::new().log_text(&"x".repeat(1024)).repeat(30_000),
        Program::new().report_word(Literal(1)).repeat(150_000),
    ] {
        let mut harness = create_unlimited_harness();
        let vat = harness.spawn_contract(&[]);
        assert_error(&harness.run_message(create_call(vat, &program)), Status::TurnFailed, "exceed the limit");
    }
}

#[test]
fn refusals_of_many_rights_to_reply_are_spread_over_batches() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let methods = Vec::from_iter((0..32).map(|index| format!("{index:064}")));
    let target = ObjectReference::new(vat, 0).attenuate(Some(methods), None).unwrap();
    let kind = create_object_call(target, &Program::new()).kind;
    for _ in 0..50 {
        harness.deliver(Message { kind: kind.clone(), ..create_call_with_rights_to_reply(vat, &Program::new()) });
    }
    let mut reply_count = 0;
    while reply_count < 50 * 1025 {
        harness.run_iteration();
        let output = std::mem::take(&mut harness.output);
        let size_bytes: usize = output.iter().map(|reply| reply.payload.len()).sum();
        assert!((1..8 << 20).contains(&size_bytes), "one batch has {size_bytes} bytes of refusals");
        reply_count += output.len();
    }
}

#[test]
fn upgrade_fails_if_its_switch_would_drop_too_much() {
    // Each chunk cancels 1,000 timers, and there is no last one.
    let export = Program::new().cancel_timer(REPETITION, START_TIME_US).repeat(1000);
    let export = export.call_kernel(Syscall::WriteState, &[&EMPTY, &[Literal(Handle::NONE.kind)]]);
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Export, export)]);
    request_upgrade(&mut harness, vat, build_module(&[])).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::LimitExceeded)]);
    assert_eq!(harness.read_counter(vat), 0);
}

#[test]
fn export_turn_fails_once_it_has_dropped_too_many_rights_to_reply() {
    for (call_count, expected_text) in [(90, "did not call WriteState"), (128, "exceed the limit")] {
        let mut harness = create_unlimited_harness();
        let code = wat::parse_str(include_str!("reference_dropper.wat")).unwrap();
        let vat = harness.spawn_with(code.into(), |_| {}).0;
        for _ in 0..call_count {
            harness.advance_time(SECOND_US);
            assert_eq!(harness.run_message(create_call_with_rights_to_reply(vat, &Program::new())), []);
        }
        request_upgrade(&mut harness, vat, build_module(&[])).unwrap();
        let output = Vec::from_iter((0..10).flat_map(|_| {
            harness.advance_time(SECOND_US);
            harness.run_until_idle()
        }));
        assert_eq!(get_replies(&output), [(2, Status::TurnFailed)]);
        let text = String::from_utf8_lossy(&output[0].payload);
        assert!(text.contains(expected_text), "{text}");
    }
}
