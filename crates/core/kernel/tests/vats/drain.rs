//! Upgrades of code that does not report its tasks, while it awaits a call.

use kenvat_kernel::StorageAllowance;
use kenvat_kernel::vats::DrainPolicy;
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::{Role, ShardId, Status, VatId};

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade_with_policy;

const CALLEE: VatId = VatId::new(ShardId(9), Role::Contract, 1);
const OLD_REPLY_REPORT: u64 = 100;
const NEW_REPLY_REPORT: u64 = 200;

/// Returns a vat with an unanswered call, which its export does not reveal, and a default upgrade.
fn start_upgrade(call_id: u64) -> (Harness, VatId) {
    start_upgrade_with_sections(call_id, &[])
}

/// `sections` are appended to the old module.
fn start_upgrade_with_sections(call_id: u64, sections: &[u8]) -> (Harness, VatId) {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let create_handler = |report| (InputKind::Reply, Program::new().report_word(Literal(report)));
    let mut harness = Harness::new();
    let old_module = build_module(&[(InputKind::Export, export), create_handler(OLD_REPLY_REPORT)]);
    let (vat, _) = harness.spawn_with([&old_module, sections].concat().into(), |request| request.is_upgradable = true);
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
fn reply_behind_an_uncommitted_call_does_not_end_the_wait_for_the_heap() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().add_to_counter(Literal(1)))]);
    let program = Program::new().add_to_counter(Literal(1000)).set_timer(Literal(5), START_TIME_US + SECOND_US);
    harness.run_program(vat, program.grow_memory(64).fill_memory(3 << 16, 1, 64 << 16));
    harness.apply(|vats, context| vats.begin_module_wait(vat, context)).unwrap();
    assert!(harness.run_message(create_report_message(vat, 1)).is_empty());
    // The new leader has no instance, and its deferred inbox is spilled.
    harness.fail_over();
    harness.are_jobs_paused = true;
    harness.deliver(create_report_message(vat, 2).with_sender(CALLEE));
    harness.run_slice();
    // The timer starts the job that maps the heap.
    harness.advance_time(SECOND_US);
    harness.deliver(create_reply(CALLEE, vat, 4));
    harness.run_slice();
    let mut output = harness.run_until_idle();
    output.extend(harness.resume_jobs());
    harness.vats.end_module_wait(vat);
    output.extend(harness.run_until_idle());
    assert_eq!(harness.read_counter(vat), 1001);
    assert_eq!(get_reports(&output), [2, 1]);
}

#[test]
fn reply_of_a_session_lets_none_of_its_deferred_calls_reach_the_old_code() {
    let session = VatId::new(ShardId(9), Role::Session, 1);
    for has_failover in [false, true] {
        let (mut harness, vat) = start_upgrade(4);
        let create_session_call =
            |value| create_call(vat, &Program::new().report_word(Literal(value))).with_sender(session);
        (1..=2).for_each(|value| assert!(harness.run_message(create_session_call(value)).is_empty()));
        if has_failover {
            harness.fail_over();
        }
        harness.deliver(create_reply(session, vat, 4));
        let output = harness.run_message(create_session_call(3));
        assert_eq!(get_reports(&output), [OLD_REPLY_REPORT, 3]);
        assert_eq!(get_replies(&output[..2]), [(1, Status::Overloaded); 2]);
        assert_eq!(get_replies(&output[3..4]), [(2, Status::Ok)]);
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

#[test]
fn deferred_calls_wait_for_the_new_code_across_a_failover() {
    let (mut harness, vat) = start_upgrade(4);
    for value in 1..=3 {
        assert!(harness.run_message(create_report_message(vat, value)).is_empty());
        harness.fail_over();
        assert_eq!(harness.run_until_idle(), []);
    }
    let output = harness.run_message(create_reply(CALLEE, vat, 4));
    assert_eq!(get_reports(&output), [OLD_REPLY_REPORT, 1, 2, 3]);
    assert_eq!(get_replies(&output[1..2]), [(2, Status::Ok)]);
}

#[test]
fn reply_releases_only_the_earlier_calls_of_its_own_sender() {
    for has_failover in [false, true] {
        let (mut harness, vat) = start_upgrade(4);
        harness.deliver(create_report_message(vat, 1000));
        (0..99).for_each(|value| harness.deliver(create_report_message(vat, value).with_sender(CALLEE)));
        assert_eq!(harness.run_until_idle(), []);
        if has_failover {
            harness.fail_over();
        }
        harness.deliver(create_report_message(vat, 99).with_sender(CALLEE));
        harness.deliver(create_reply(CALLEE, vat, 6));
        harness.deliver(create_report_message(vat, 1001).with_sender(CALLEE));
        assert_eq!(get_reports(&harness.run_until_idle()), Vec::from_iter(0..=OLD_REPLY_REPORT));

        let output = harness.run_message(create_reply(VatId::new(ShardId(9), Role::Contract, 2), vat, 4));
        assert_eq!(get_replies(&output[1..2]), [(2, Status::Ok)]);
        let mut reports = get_reports(&output);
        reports.sort();
        assert_eq!(reports, [OLD_REPLY_REPORT, 1000, 1001]);
    }
}

#[test]
fn suspension_fails_the_deferred_calls_and_keeps_the_one_way_messages_in_order() {
    const CALL_COUNT: u64 = 1000;
    for iteration_count in 0..6 {
        let (mut harness, vat) = start_upgrade(4);
        for value in 0..CALL_COUNT {
            harness.deliver(create_report_message(vat, value));
            harness.deliver(create_call(vat, &Program::new()));
        }
        assert_eq!(harness.run_until_idle(), []);
        harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
        (0..=iteration_count).for_each(|_| _ = harness.run_iteration());
        if iteration_count > 0 {
            harness.fail_over();
        }
        let replies = get_replies(&harness.run_until_idle());
        assert_eq!(replies.len() as u64, 1 + CALL_COUNT);
        assert!(replies.iter().all(|&(_, status)| status == Status::VatSuspended));

        harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
        let output = harness.run_until_idle();
        assert_eq!((get_reports(&output), output.len() as u64), (Vec::from_iter(0..CALL_COUNT), CALL_COUNT));
        assert_eq!(harness.get_metric("deferred_messages"), 0);
    }
}

#[test]
fn failover_keeps_the_order_of_messages_that_were_deferred_before_the_upgrade() {
    let session = VatId::new(ShardId(9), Role::Session, 1);
    for sender in [CALLEE, session, VatId::new(ShardId(9), Role::Escrow, 1)] {
        for (iteration_count, has_reply) in (0..6).flat_map(|count| [(count, false), (count, true)]) {
            let (mut harness, vat) = start_upgrade(4);
            let create_message = |value| {
                create_call(vat, &Program::new().report_word(Literal(value))).with_sender(sender).without_reply()
            };
            harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
            (1000..3000).for_each(|value| harness.deliver(create_message(value)));
            if has_reply {
                harness.deliver(create_reply(sender, vat, 6));
            }
            (3000..4000).for_each(|value| harness.deliver(create_message(value)));
            assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::VatSuspended)]);

            harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
            request_upgrade_with_policy(&mut harness, vat, build_module(&[]), DrainPolicy::default()).unwrap();
            harness.deliver(create_message(4000));
            (0..=iteration_count).for_each(|_| _ = harness.run_iteration());
            harness.fail_over();
            harness.deliver(create_message(4001));
            let mut output = harness.run_until_idle();
            output.extend(harness.run_message(create_reply(VatId::new(ShardId(9), Role::Contract, 2), vat, 4)));
            let mut reports = get_reports(&output);
            assert_eq!(reports.iter().position(|&value| value == OLD_REPLY_REPORT) == Some(2000), has_reply);
            reports.retain(|&value| value != OLD_REPLY_REPORT);
            assert!(reports.into_iter().eq(1000..4002), "sender {sender}, iteration_count {iteration_count}");
            output.retain(|message| matches!(message.kind, MessageKind::Reply { .. }));
            assert_eq!(get_replies(&output), [(2, Status::Ok)]);
        }
    }
}

#[test]
fn blocked_sender_of_a_deferred_message_delays_no_other_sender() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
    harness.run_message(create_call(vat, &Program::new().grow_memory(100).report_word(Literal(1))).without_reply());
    harness.vats.set_storage_allowance(StorageAllowance::new_smallest());
    harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
    harness.deliver(create_report_message(vat, 2));
    harness.deliver(create_report_message(vat, 3).with_sender(CALLEE));
    assert_eq!(harness.collect_reports_after(0), [3]);
    harness.vats.set_storage_allowance(StorageAllowance::default());
    assert_eq!(harness.collect_reports_after(SECOND_US), [1, 2]);
}

#[test]
fn deferred_calls_of_the_owner_do_not_stop_the_large_replies_that_its_tasks_await() {
    let (mut harness, vat) = start_upgrade(4);
    let call = Message { payload: vec![0; 1 << 20].into(), ..create_report_message(vat, 1) };
    (0..40).for_each(|_| _ = harness.run_message(call.clone()));
    assert_eq!(harness.find_stop(vat, ALICE), None);
}

/// Version 0.1.0 recorded no awaited calls, and code built with its SDK does not report its tasks.
#[test]
fn upgrade_drops_no_task_whose_call_was_sent_under_the_first_release() {
    let (mut harness, vat) = start_upgrade_with_sections(4, b"\x00\x11\x10kenvat.interface");
    harness.take_batch();
    while harness.commit_batch() {}
    harness.state.stored.values.retain(|key, _| key.table != kenvat_protocol::tables::AWAITED_CALLS);
    harness.fail_over();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::LimitExceeded)]);
    assert_eq!(get_reports(&harness.run_message(create_reply(CALLEE, vat, 4))), [OLD_REPLY_REPORT]);
}

#[test]
fn failover_holds_no_call_that_was_deferred_before_the_upgrade() {
    for (is_own_call, iteration_count) in (0..3).flat_map(|count| [(false, count), (true, count)]) {
        let (mut harness, vat) = start_upgrade(4);
        let sender = if is_own_call { vat } else { VatId::new(ShardId(9), Role::Escrow, 1) };
        harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
        (1000..4000).for_each(|value| harness.deliver(create_report_message(vat, value).with_sender(sender)));
        assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::VatSuspended)]);
        harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
        request_upgrade_with_policy(&mut harness, vat, build_module(&[]), DrainPolicy::default()).unwrap();
        (0..=iteration_count).for_each(|_| _ = harness.run_iteration());
        harness.fail_over();
        let reports = get_reports(&harness.run_until_idle());
        assert!(reports.iter().copied().eq(1000..4000), "{} of 3000 calls have run", reports.len());

        // A call that the drain itself defers still waits for the new code.
        assert_eq!(harness.run_message(create_report_message(vat, 1)), []);
        harness.fail_over();
        assert_eq!(harness.run_until_idle(), []);
        assert_eq!(get_reports(&harness.run_message(create_reply(CALLEE, vat, 4))), [OLD_REPLY_REPORT, 1]);
        assert!(harness.get_stored_keys().iter().all(|key| key.table != kenvat_protocol::tables::DRAIN_POLICIES));
    }
}

#[test]
fn module_that_arrives_during_a_suspension_holds_no_call_from_before_the_upgrade() {
    let (mut harness, vat) = start_upgrade(4);
    harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
    (1000..1010).for_each(|value| harness.deliver(create_report_message(vat, value).with_sender(vat)));
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::VatSuspended)]);
    harness.apply(|vats, context| vats.begin_module_wait(vat, context)).unwrap();
    request_upgrade_with_policy(&mut harness, vat, build_module(&[]), DrainPolicy::default()).unwrap();
    harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
    assert_eq!(get_reports(&harness.run_until_idle()), Vec::from_iter(1000..1010));
}
