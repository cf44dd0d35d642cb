//! What the kernel does differently for ledgers.

use std::mem::offset_of;

use kenvat_kernel::vats::{VatContext, VatOptions};
use kenvat_protocol::abi::{InputHeader, InputKind, PEER_OBJECT, Quota, SEND_ADMIT_NOW, SEND_PRE_ADMITTED, Syscall};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::operator::PayoutRequest;
use kenvat_protocol::{Role, ShardId, Status, VatId};
use kenvat_shard_state::{Flow, Quotas};

use crate::harness::*;
use crate::program::*;

const REMOTE_LEDGER: VatId = VatId::new(ShardId(9), Role::Ledger, 1);

/// Returns a program that traps until the counter is increased.
fn create_faulty_program(report: Word) -> Program {
    Program::new().report_word(report).divide_words(Literal(1), Load(HEAP_ADDRESS))
}

fn create_peer_call(vat: VatId, program: &Program) -> Message {
    create_object_call(ObjectReference::new(vat, PEER_OBJECT), program).with_sender(REMOTE_LEDGER)
}

#[test]
fn turn_that_meets_a_read_error_leaves_no_effect_to_the_next_vat_of_its_worker() {
    for does_next_turn_fail in [false, true] {
        let mut harness = Harness::new();
        let (contract, ledger) = (harness.spawn_contract(&[]), harness.spawn_ledger());
        let program = Program::new().copy_bytes(HEAP_ADDRESS, CONTENT_ADDRESS, 16);
        harness.run_message(create_call(contract, &program).without_reply().with_reference(create_remote_object(9)));
        let arguments = [Literal(0), Literal(1), Literal(HEAP_ADDRESS), Literal(HEAP_ADDRESS + 8)];
        let program = Program::new().report_word(Literal(7)).call_kernel(Syscall::ReadRecords, &[&arguments]);
        harness.deliver(create_call(ledger, &program).with_reference(create_remote_object(8)));
        harness.state.do_scans_fail = true;
        let Harness { vats, clock, state, runtime, sink, .. } = &mut harness;
        assert!(vats.run_turns(&mut VatContext { clock: *clock, state, runtime, shard_count: 1 }, sink).is_err());
        harness.state.do_scans_fail = false;
        harness.fail_over();
        if does_next_turn_fail {
            harness.run_message(create_call(contract, &Program::new().abort_turn("failure")).without_reply());
        }
        let call = create_call(contract, &Program::new().send_call(Send::to(load_handle(HEAP_ADDRESS))));
        assert_eq!(get_reports(&harness.run_message(call.without_reply())), [9]);
    }
}

#[test]
fn sender_is_revealed_only_to_or_about_system_contracts() {
    let mut harness = Harness::new();
    let (contract, ledger) = (harness.spawn_contract(&[]), harness.spawn_ledger());
    let sender_address = INPUT_ADDRESS + offset_of!(InputHeader, sender_vat) as u64;
    let program = Program::new().get_word(Load(sender_address)).get_word(Load(sender_address + 8));
    for (sender, receiver, expected_results, expected_account) in [
        (CALLER, contract, [0, 0], ALICE),
        (REMOTE_LEDGER, contract, [REMOTE_LEDGER.0, 0], ALICE),
        (CALLER, ledger, [CALLER.0, BOB.0], BOB),
    ] {
        let output = harness.run_message(Message { sender, account: BOB, ..create_call(receiver, &program) });
        assert_eq!(get_results(&output[0]), expected_results.map(|word| word as i64));
        assert_eq!(output[0].account, expected_account);
    }
    assert_eq!(harness.apply(|vats, context| vats.report_usage(BOB, context)).turn_count, 1);
}

#[test]
fn pre_admitted_send_passes_an_overload() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    let send = |flags| Program::new().send_call(Send { flags, ..Send::to([Literal(REMOTE_LEDGER.0), Literal(5)]) });
    for (is_overloaded, flags) in [(false, SEND_ADMIT_NOW), (true, SEND_PRE_ADMITTED)] {
        harness.sink.is_overloaded = is_overloaded;
        let output = harness.run_message(create_call(ledger, &send(flags)));
        assert_eq!(output[0].receiver(), REMOTE_LEDGER);
        assert!(matches!(output[0].kind, MessageKind::Call { is_pre_admitted: true, .. }));
    }
    for flags in [0, SEND_ADMIT_NOW] {
        assert_eq!(harness.run_program(ledger, send(flags)), [negate_status(Status::Overloaded)]);
    }
}

#[test]
fn ledger_reads_the_quotas_of_any_account() {
    let mut harness = Harness::new();
    harness.set_quotas(BOB, Quotas { max_purses: 3, max_open_offers: u64::MAX, ..Quotas::default() });
    let ledger = harness.spawn_ledger();
    harness.fail_over();
    let get_quota =
        |program: Program, quota| program.call_kernel(Syscall::GetQuota, &[&[BOB.0, quota as u64].map(Literal)]);
    let program = [Quota::Purses, Quota::OpenOffers].into_iter().fold(Program::new(), get_quota);
    assert_eq!(harness.run_program(ledger, program), [3, i64::MAX]);
}

#[test]
fn failed_guaranteed_inputs_are_kept_in_order_with_an_alarm() {
    for is_failover in [false, true] {
        let handlers = [(InputKind::Timer, create_faulty_program(INPUT_ID))];
        let mut harness = Harness::with_options(VatOptions::default(), &handlers);
        let ledger = harness.spawn_ledger();
        for program in [create_faulty_program(Literal(11)), Program::new().report_word(Literal(12))] {
            harness.deliver(create_peer_call(ledger, &program).without_reply().into_pre_admitted());
        }
        harness.deliver(create_call(ledger, &Program::new().report_word(Literal(20)).set_timer(Literal(30), 0)));
        harness.run_slice();
        assert_eq!(harness.collect_reports_after(0), [20], "other senders continue");
        assert_eq!(harness.collect_reports_after(SECOND_US), []);
        assert!(harness.get_status().alarms[0].cause.contains("division by zero"));

        harness.run_program(ledger, Program::new().add_to_counter(Literal(1)));
        if is_failover {
            harness.fail_over();
        }
        let (timers, messages): (Vec<_>, _) =
            harness.collect_reports_after(SECOND_US).into_iter().partition(|&id| id == 30);
        assert_eq!((timers, messages), (vec![30], vec![11, 12]));
        assert_eq!(harness.get_status().alarms, []);
    }
}

#[test]
fn aborted_payout_is_discarded_only_after_the_operator_accepts_the_loss() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    let send_request = |harness: &mut Harness, request: PayoutRequest| {
        harness.apply(|vats, context| vats.handle_payout_request(&request, context.state))
    };
    let deliver_payouts = |harness: &mut Harness, first_program: Program| {
        for program in [first_program, Program::new().report_word(Literal(12))] {
            harness.deliver(create_peer_call(ledger, &program).without_reply().into_pre_admitted());
        }
        harness.collect_reports_after(SECOND_US)
    };
    assert_eq!(deliver_payouts(&mut harness, Program::new().abort_turn("no hold")), []);
    let accept_loss = |peer| PayoutRequest { accepted_peers: vec![peer], ..PayoutRequest::default() };
    assert_eq!(send_request(&mut harness, accept_loss(ShardId(3))).blocked[0].cause, "no hold");
    assert_eq!(harness.collect_reports_after(SECOND_US), [], "the loss on another channel changes nothing");

    assert!(!send_request(&mut harness, accept_loss(REMOTE_LEDGER.shard())).is_committed);
    assert_eq!(harness.collect_reports_after(SECOND_US), [12]);
    harness.fail_over();
    assert_eq!(deliver_payouts(&mut harness, Program::new().abort_turn("a later one")), [12]);
    let report = send_request(&mut harness, PayoutRequest::default());
    assert_eq!(Vec::from_iter(report.discarded.iter().map(|payout| &payout.cause)), ["no hold", "a later one"]);
    assert!(report.is_committed && report.blocked.is_empty());
    assert!(harness.get_status().alarms[0].summary.ends_with("has discarded 2 payouts"));
    send_request(&mut harness, PayoutRequest { acknowledged_count: 2, ..PayoutRequest::default() });
    assert_eq!(harness.get_status().alarms, []);

    assert_eq!(deliver_payouts(&mut harness, create_faulty_program(Literal(11))), [], "a trap is still retried");
}

#[test]
fn third_party_cannot_block_a_system_contract() {
    let trap = Program::new().abort_turn("bad input");
    let mut harness = Harness::with_options(VatOptions::default(), &[(InputKind::Reply, trap.clone())]);
    let (contract, ledger) = (harness.spawn_contract(&[]), harness.spawn_ledger());
    for call in [
        create_peer_call(ledger, &trap),
        create_peer_call(ledger, &trap).with_sender(CALLER).into_pre_admitted(),
        create_peer_call(contract, &trap).into_pre_admitted(),
        create_call(ledger, &trap).with_sender(REMOTE_LEDGER).into_pre_admitted(),
    ] {
        assert_error(&harness.run_message(call), Status::TurnFailed, "bad input");
    }
    let target = ReplyTarget { vat: ledger, call_id: 1, account: ALICE };
    harness.run_message(Message::new_reply(REMOTE_LEDGER, BOB, target, Status::Ok, Default::default()));
    assert_eq!(
        ["failed_turns_total", "inbox_messages", "blocked_vats"].map(|name| harness.get_metric(name)),
        [5, 0, 0]
    );
}

#[test]
fn system_contracts_cannot_be_suspended_or_deleted() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    for vat in [ledger, VatId::new(SHARD, Role::Escrow, 0)] {
        assert_eq!(harness.apply(|vats, context| vats.delete(vat, context)).unwrap_err().status, Status::Forbidden);
    }
    let refusal = harness.apply(|vats, context| vats.set_suspended(ledger, true, context)).unwrap_err();
    assert_eq!(refusal.status, Status::Forbidden);
    assert_eq!(harness.read_counter(ledger), 0);
}

#[test]
fn unused_reference_does_not_exempt_a_cancel_from_postponement() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    harness.sink.overdrawn_flow = Some(Flow { target: VatId::new(ShardId(3), Role::Escrow, 0), account: BOB });
    for (index, vat) in [CALLER, REMOTE_LEDGER].into_iter().enumerate() {
        let message = Message { account: BOB, ..create_report_message(ledger, 1) }.with_method("cancel_offer");
        let sender = VatId::new(ShardId(8), Role::Contract, 100 + index as u64);
        harness.deliver(message.with_sender(sender).with_reference(Reference::Object(ObjectReference::new(vat, 1))));
    }
    assert_eq!(harness.collect_reports_after(0), []);
    harness.sink.overdrawn_flow = None;
    harness.run_slice();
    assert_eq!(harness.collect_reports_after(0), [1, 1]);
}
