//! Upgrades of code that does not report its tasks, while it awaits a call.

use kenvat_kernel::vats::DrainPolicy;
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::{Role, ShardId, Status, VatId};

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade_with_policy;

const CALLEE: VatId = VatId::new(ShardId(9), Role::Contract, 1);
const OLD_REPLY_REPORT: u64 = 100;
const NEW_REPLY_REPORT: u64 = 200;

/// Returns a vat with an unanswered call, which its export does not reveal, and a default upgrade.
fn start_upgrade(call_id: u64) -> (Harness, VatId) {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let create_handler = |report| (InputKind::Reply, Program::new().report_word(Literal(report)));
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Export, export), create_handler(OLD_REPLY_REPORT)]);
    harness.run_program(vat, Program::new().send_call(Send { call_id, ..Send::to(create_own_handle(Literal(7))) }));
    harness.fail_over();
    let new_module = build_module(&[create_handler(NEW_REPLY_REPORT)]);
    request_upgrade_with_policy(&mut harness, vat, new_module, DrainPolicy::default()).unwrap();
    (harness, vat)
}

fn create_reply(sender: VatId, vat: VatId, call_id: u64) -> Message {
    Message::new_reply(sender, BOB, ReplyTarget { vat, call_id, account: ALICE }, Status::Ok, Default::default())
}

#[test]
fn old_code_gets_the_awaited_reply_and_new_code_the_calls_that_arrived_meanwhile() {
    let (mut harness, vat) = start_upgrade(4);
    assert!(harness.run_message(create_report_message(vat, 1)).is_empty());
    let output = harness.run_message(create_reply(CALLEE, vat, 4));
    assert_eq!(get_reports(&output), [OLD_REPLY_REPORT, 1]);
    assert_eq!(get_replies(&output[1..2]), [(2, Status::Ok)]);
    assert_eq!(harness.get_metric("failed_turns_total"), 0);
}

#[test]
fn reply_does_not_overtake_the_deferred_calls_of_its_sender() {
    for has_failover in [false, true] {
        let (mut harness, vat) = start_upgrade(4);
        assert!(harness.run_message(create_report_message(vat, 1).with_sender(CALLEE)).is_empty());
        if has_failover {
            harness.fail_over();
        }
        let output = harness.run_message(create_reply(CALLEE, vat, 4));
        assert_eq!(get_reports(&output), [1, OLD_REPLY_REPORT]);
        assert_eq!(get_replies(&output[2..]), [(2, Status::Ok)]);
    }
}

#[test]
fn timeout_names_the_call_and_releases_the_deferred_calls() {
    let (mut harness, vat) = start_upgrade(4);
    assert!(harness.run_message(create_report_message(vat, 1)).is_empty());
    harness.advance_time(10 * SECOND_US);
    let output = harness.run_until_idle();
    assert_eq!(get_replies(&output[..1]), [(2, Status::LimitExceeded)]);
    let text = String::from_utf8_lossy(&output[0].payload);
    assert!(text.contains(&format!("a call of \"run\" to vat {vat} is unanswered")), "{text}");
    assert_eq!(get_reports(&output), [1]);
    assert_eq!(get_reports(&harness.run_message(create_reply(CALLEE, vat, 4))), [OLD_REPLY_REPORT]);
}

#[test]
fn call_that_no_task_awaits_passes_to_the_new_code() {
    let (mut harness, vat) = start_upgrade(6);
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::Ok)]);
    assert_eq!(get_reports(&harness.run_message(create_reply(CALLEE, vat, 6))), [NEW_REPLY_REPORT]);
}

#[test]
fn deletion_ends_the_drain_and_leaves_no_record() {
    let (mut harness, vat) = start_upgrade(4);
    harness.run_until_idle();
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::VatDeleted)]);
    assert!(harness.get_stored_keys().iter().all(|key| ![10, 13, 14].contains(&key.table)));
}
