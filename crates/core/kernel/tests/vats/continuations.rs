//! `Continue` turns that are postponed, or pending at an upgrade.

use kenvat_kernel::vats::DrainPolicy;
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, ObjectReference, ReplyTarget};
use kenvat_protocol::{Role, ShardId, Status, VatId};

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade_with_policy;

const CONTINUATION_REPORT: u64 = 100;
const REPLY_REPORT: u64 = 200;
const OTHER_SENDER: VatId = VatId::new(ShardId(9), Role::Contract, 1);

fn request_continuation(program: Program) -> Program {
    program.call_kernel(Syscall::Continue, &[&[Literal(1)]])
}

/// Returns a vat whose `Continue` turn waits for space for its large reply. `program` runs in the turn that requests it.
fn postpone_continuation(program: Program) -> (Harness, VatId) {
    let reply_arguments = [Literal(Status::Ok as u64), Literal(HEAP_ADDRESS), Literal(1024)];
    let continuation = Program::new()
        .call_kernel(Syscall::Reply, &[&load_handle(HEAP_ADDRESS), &reply_arguments])
        .report_word(Literal(CONTINUATION_REPORT));
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[
        (InputKind::Continue, continuation),
        (InputKind::Reply, Program::new().report_word(Literal(REPLY_REPORT))),
    ]);
    harness.sink.is_reply_space_full = true;
    let program = request_continuation(program.copy_bytes(HEAP_ADDRESS, REPLY_ADDRESS, 16));
    let call = create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &program);
    assert_eq!(get_reports(&harness.run_message(call)), []);
    (harness, vat)
}

#[test]
fn postponed_continuation_survives_a_failover() {
    for program in [Program::new(), Program::new().set_timer(Literal(1), START_TIME_US + 3600 * SECOND_US)] {
        let (mut harness, _) = postpone_continuation(program);
        harness.fail_over();
        harness.sink.is_reply_space_full = false;
        let output = harness.run_until_idle();
        assert_eq!(get_reports(&output), [CONTINUATION_REPORT]);
        assert_eq!(get_replies(&output[..1]), [(1, Status::Ok)]);
    }
}

#[test]
fn no_call_overtakes_a_postponed_continuation() {
    for has_failover in [false, true] {
        let (mut harness, vat) = postpone_continuation(Program::new());
        harness.deliver(create_report_message(vat, 1));
        harness.deliver(Message { sender: OTHER_SENDER, ..create_report_message(vat, 1) });
        for _ in 0..3 {
            assert_eq!(harness.collect_reports_after(SECOND_US), []);
            if has_failover {
                harness.fail_over();
            }
        }
        harness.sink.is_reply_space_full = false;
        assert_eq!(harness.collect_reports_after(SECOND_US), [CONTINUATION_REPORT, 1, 1]);
        assert_eq!(harness.get_status().alarms, []);
    }
}

/// The results that fill the space can be those for the vat itself.
#[test]
fn vat_with_a_postponed_continuation_consumes_its_replies_and_its_own_calls() {
    let (mut harness, vat) = postpone_continuation(Program::new());
    let target = ReplyTarget { vat, call_id: 4, account: ALICE };
    harness.deliver(Message { sender: vat, ..create_report_message(vat, 1) });
    harness.deliver(Message::new_reply(vat, ALICE, target, Status::Ok, Default::default()));
    assert_eq!(harness.collect_reports_after(0), [1, REPLY_REPORT]);
}

/// Returns the output of an upgrade that finds a continuation pending. Both modules report a `Continue` turn.
fn upgrade_with_continuation(policy: DrainPolicy) -> Vec<Message> {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    // The turn is a long one, so a batch commits while it is pending.
    let continuation = Program::new().spin_loop(100_000).report_word(Literal(CONTINUATION_REPORT));
    let handlers = [(InputKind::Continue, continuation), (InputKind::Export, export)];
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&handlers);
    harness.deliver(create_call(vat, &request_continuation(Program::new())).without_reply());
    harness.run_iteration();
    request_upgrade_with_policy(&mut harness, vat, build_module(&handlers[..1]), policy).unwrap();
    harness.take_batch();
    while harness.commit_batch() {}
    harness.fail_over();
    harness.run_until_idle()
}

#[test]
fn draining_upgrade_drops_no_continuation_of_code_that_reports_no_tasks() {
    let output = upgrade_with_continuation(DrainPolicy::default());
    assert_eq!(get_reports(&output[..1]), [CONTINUATION_REPORT]);
    assert_eq!(get_replies(&output[1..]), [(2, Status::Ok)]);
}

#[test]
fn new_code_gets_no_continuation_of_the_dropped_tasks() {
    assert_eq!(get_replies(&upgrade_with_continuation(DrainPolicy::DROP_AT_ONCE)), [(2, Status::Ok)]);
}
