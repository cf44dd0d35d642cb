//! An input whose turn meets a quota that only a nearly full disk has lowered is kept, and runs once space is freed.

use kenvat_kernel::StorageAllowance;
use kenvat_protocol::Status;
use kenvat_protocol::abi::{InputKind, SEND_FORWARDED};
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::problem::ProblemKind;
use kenvat_shard_state::Quotas;

use crate::harness::*;
use crate::program::*;

/// Permits 1 MiB of heap, 16,384 references or timers, and 256 unanswered calls.
const FULL_DISK: StorageAllowance = StorageAllowance::new_smallest();

fn list_growing_programs() -> [Program; 3] {
    let own_object = || create_own_handle(Literal(0));
    [
        Program::new().grow_memory(100),
        Program::new().set_timer(REPETITION, u64::MAX / 2).repeat(17_000),
        Program::new().attenuate_handle(own_object(), "a", 0).repeat(6_000),
    ]
}

#[test]
fn calls_replies_and_timers_that_a_full_disk_fails_run_later_and_once() {
    for (index, program) in list_growing_programs().into_iter().enumerate() {
        for kind in [InputKind::Call, InputKind::Reply, InputKind::Timer] {
            let mut harness = Harness::new();
            harness.set_quotas(ALICE, Quotas { max_turn_fuel: 100_000_000, ..Quotas::default() });
            let program = program.clone().report_word(Literal(1));
            let cleanup = (InputKind::Cleanup, Program::new().report_word(Literal(9)));
            let vat = harness.spawn_contract(&[
                (InputKind::Reply, program.clone()),
                (InputKind::Timer, program.clone()),
                cleanup,
            ]);
            harness.vats.set_storage_allowance(FULL_DISK);
            let target = ReplyTarget { vat, call_id: 7, account: ALICE };
            harness.deliver(match kind {
                InputKind::Call => create_call(vat, &program).without_reply(),
                InputKind::Reply => Message::new_reply(CALLER, BOB, target, Status::Ok, Default::default()),
                _ => create_call(vat, &Program::new().set_timer(Literal(u64::MAX), START_TIME_US)),
            });
            assert_eq!(harness.collect_reports_after(0), [], "{kind:?} with program {index}");
            harness.deliver(create_report_message(vat, 2));
            let mut reports = harness.collect_reports_after(3 * SECOND_US);
            assert_eq!(harness.get_metric("blocked_vats"), 1, "{kind:?} with program {index}");

            harness.fail_over();
            reports.extend(harness.collect_reports_after(3 * SECOND_US));
            // A sender's later messages wait behind its kept one. A timer delays none.
            let expected_reports = if kind == InputKind::Timer { [2, 1] } else { [1, 2] };
            assert_eq!(reports, expected_reports, "{kind:?} with program {index}");
        }
    }
}

#[test]
fn status_lists_a_blocked_vat_during_its_retries() {
    for kind in [InputKind::Call, InputKind::Timer] {
        let mut harness = Harness::new();
        // Each retry is a long turn, and so spans several slices.
        let program = Program::new().spin_loop(100_000).grow_memory(100).report_word(Literal(1));
        let vat = harness.spawn_contract(&[(InputKind::Timer, program.clone())]);
        harness.vats.set_storage_allowance(FULL_DISK);
        harness.run_message(match kind {
            InputKind::Call => create_call(vat, &program).without_reply(),
            _ => create_call(vat, &Program::new().set_timer(Literal(1), START_TIME_US)),
        });
        for step in 0..50 {
            harness.advance_time(SECOND_US / 10);
            harness.run_iteration();
            let alarms = harness.get_status().alarms;
            assert!(alarms.iter().any(|alarm| alarm.kind == ProblemKind::BlockedVat), "{kind:?} at step {step}");
            assert_eq!(harness.get_metric("blocked_vats"), 1, "{kind:?} at step {step}");
        }

        // The alarm ends although another sender keeps the vat busy.
        harness.vats.set_storage_allowance(StorageAllowance::default());
        let busy_call = create_call(vat, &Program::new().spin_loop(100_000)).without_reply();
        (0..1000).for_each(|_| harness.deliver(busy_call.clone().with_sender(vat)));
        for _ in 0..50 {
            harness.advance_time(SECOND_US / 10);
            harness.run_iteration();
        }
        assert!(harness.vats.get_inbox_length(vat) > 0);
        assert_eq!(get_reports(&harness.output), [1]);
        assert_eq!(harness.get_metric("blocked_vats"), 0, "{kind:?}");
    }
}

#[test]
fn status_omits_a_vat_whose_blocked_timer_was_cancelled() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().grow_memory(100))]);
    harness.vats.set_storage_allowance(FULL_DISK);
    harness.run_program(vat, Program::new().set_timer(Literal(1), START_TIME_US));
    assert_eq!(harness.get_metric("blocked_vats"), 1);
    harness.run_program(vat, Program::new().cancel_timer(Literal(1), START_TIME_US));
    harness.collect_reports_after(2 * SECOND_US);
    assert_eq!(harness.get_metric("blocked_vats"), 0);
}

#[test]
fn full_disk_keeps_no_input_that_exceeds_a_configured_quota() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.vats.set_storage_allowance(FULL_DISK);
    let output = harness.run_message(create_call(vat, &Program::new().grow_memory(5_000)));
    assert_error(&output, Status::TurnFailed, "max_heap_bytes");
}

#[test]
fn input_that_traps_after_a_full_disk_has_refused_its_call_is_kept() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.vats.set_storage_allowance(FULL_DISK);
    let call = Send { call_id: 1, ..Send::to(create_own_handle(Literal(0))) };
    let program = Program::new().send_call(call).repeat(600).abort_turn("a call was refused");
    assert_eq!(harness.run_message(create_call(vat, &program)), []);
    harness.vats.set_storage_allowance(StorageAllowance::default());
    harness.advance_time(SECOND_US);
    assert_error(&harness.run_until_idle(), Status::TurnFailed, "a call was refused");
}

#[test]
fn relay_far_beyond_the_quota_of_pending_calls_is_sent_and_stops_new_calls() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let call = || Send { call_id: 1, ..Send::to(create_own_handle(Literal(0))) };
    harness.run_program(vat, Program::new().send_call(call()).repeat(1000));
    assert_eq!(harness.find_stop(vat, BOB), None);
    harness.set_quotas(ALICE, Quotas { max_pending_calls: 100, ..Quotas::default() });
    let relay = Program::new().send_call(Send { flags: SEND_FORWARDED, ..call() });
    let output = harness.run_message(create_call(vat, &relay).without_reply());
    assert!(matches!(output[..], [Message { kind: MessageKind::Call { reply: Some(_), .. }, .. }]), "{output:?}");
    assert_eq!(harness.find_stop(vat, BOB), Some(kenvat_protocol::OverloadCause::QueueFull));
}

/// Each hop's input has the size and the growth of the previous hop's output, and the sink refuses every new call.
#[test]
fn forwarded_call_does_not_grow_with_each_hop() {
    for (added_bytes, expected_size_bytes) in [(4000, 5000), (1000, 5000), (500, 5000), (0, 1000)] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[]);
        harness.sink.is_overloaded = true;
        let (mut size_bytes, mut kind) = (1000, create_call(vat, &Program::new()).without_reply().kind);
        let mut hop_count = 0;
        while hop_count < 20 {
            let payload = [Literal(0), Literal(size_bytes as u64 + added_bytes)];
            let send = Send { flags: SEND_FORWARDED, payload, ..Send::to(create_own_handle(Literal(0))) };
            let program = Program::new().send_call(send);
            let mut input = program.encode().to_vec();
            input.resize(size_bytes, 0);
            let call = Message { kind, payload: input.into(), ..create_call(vat, &program) };
            let mut encoded = Vec::new();
            call.encode(&mut encoded);
            let Some(output) = harness.run_message(Message::decode(&encoded.into()).unwrap()).pop() else { break };
            (size_bytes, kind, hop_count) = (output.payload.len(), output.kind, hop_count + 1);
        }
        assert_eq!((size_bytes, hop_count == 20), (expected_size_bytes, added_bytes == 0), "{added_bytes} per hop");
    }
}

#[test]
fn relay_keeps_its_right_to_reply_on_a_full_disk() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let call = || Send { call_id: 1, ..Send::to(create_own_handle(Literal(0))) };
    harness.run_program(vat, Program::new().send_call(call()).repeat(600));
    harness.vats.set_storage_allowance(FULL_DISK);
    let relay = Program::new().send_call(Send { flags: SEND_FORWARDED, ..call() });
    assert_eq!(harness.run_message(create_call(vat, &relay).without_reply()), []);
    harness.vats.set_storage_allowance(StorageAllowance::default());
    harness.advance_time(SECOND_US);
    let output = harness.run_until_idle();
    assert!(matches!(output[..], [Message { kind: MessageKind::Call { reply: Some(_), .. }, .. }]), "{output:?}");
}

/// The turn would drop its arguments, fail or not run at all, each of which answers 1000 rights.
#[test]
fn rights_to_reply_in_an_inbox_are_answered_only_once_the_replies_have_space() {
    for is_deleted in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[]);
        if is_deleted {
            harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
        }
        harness.sink.is_reply_space_full = true;
        let call = create_call(vat, &Program::new().abort_turn("failure")).without_reply();
        for index in 0..100u64 {
            let create_right =
                |offset: u64| ReplyTarget { vat: CALLER, call_id: 1 + 1000 * index + offset, account: ALICE };
            let references = (0..1000).map(create_right).map(Reference::Reply).collect();
            assert_eq!(harness.run_message(Message { references, ..call.clone() }).len(), 0, "is_deleted {is_deleted}");
        }
        harness.fail_over();
        harness.sink.is_reply_space_full = false;
        harness.advance_time(SECOND_US);
        let output = harness.run_until_idle();
        let is_abandoned =
            |reply: &&Message| matches!(reply.kind, MessageKind::Reply { status: Status::Abandoned, .. });
        assert_eq!(output.iter().filter(is_abandoned).count(), 100_000, "is_deleted {is_deleted}");
    }
}

#[test]
fn turn_with_a_small_reply_waits_for_its_space() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.sink.is_reply_space_full = true;
    assert_eq!(harness.run_message(create_call(vat, &Program::new().send_reply(load_handle(REPLY_ADDRESS)))), []);
    harness.sink.is_reply_space_full = false;
    harness.advance_time(SECOND_US);
    assert!(matches!(
        harness.run_until_idle()[..],
        [Message { kind: MessageKind::Reply { status: Status::Ok, .. }, .. }]
    ));
}

#[test]
fn small_vat_is_granted_a_multiple_of_its_written_blocks() {
    let mut harness = Harness::new();
    let vats = Vec::from_iter((0..5_000).map(|_| harness.spawn_for_account(ALICE)));
    // The reserve covers 8 MiB of 5,000 times 8 KiB. The heaps' size is at least 16 times as much.
    assert_eq!(harness.get_metric("granted_disk_bytes") >> 20, 31);
    for &vat in &vats[..1024] {
        harness.run_program(vat, Program::new().fill_memory(HEAP_ADDRESS + 4096, 1, 10_000));
    }
    harness.fail_over();
    assert_eq!(harness.get_metric("granted_disk_bytes") >> 20, 31 + 24);
    for vat in vats {
        harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    }
    harness.run_until_idle();
    assert_eq!(harness.apply(|vats, context| vats.get_usage(ALICE, context)).get_disk_bytes(), 0);
}

#[test]
fn full_disk_keeps_the_writes_beyond_the_grant_of_a_small_vat() {
    let mut harness = Harness::new();
    // Their grants exceed the allowance.
    let vats = Vec::from_iter((0..200).map(|_| harness.spawn_for_account(ALICE)));
    harness.vats.set_storage_allowance(FULL_DISK);
    let fill_kib = |index: u64| {
        Program::new().fill_memory(HEAP_ADDRESS + 4096 + 1024 * index, 1, 1024).report_word(Literal(index))
    };
    (0..40).for_each(|index| harness.deliver(create_call(vats[0], &fill_kib(index)).without_reply()));
    // Rewriting takes no space.
    (0..40).for_each(|_| harness.deliver(create_call(vats[1], &fill_kib(0)).without_reply()));
    let report_count = harness.collect_reports_after(3 * SECOND_US).len();
    assert!((44..=48).contains(&report_count), "{report_count} turns have run");
    harness.vats.set_storage_allowance(StorageAllowance::default());
    assert_eq!(harness.collect_reports_after(3 * SECOND_US), Vec::from_iter(report_count as u64 - 40..40));
}

#[test]
fn account_beyond_its_allowance_writes_no_granted_heap_once_the_reserve_is_in_use() {
    let mut harness = Harness::new();
    let vats = [ALICE, BOB].map(|account| harness.spawn_for_account(account));
    harness.run_program(vats[0], Program::new().grow_memory(100));
    for (used_reserve_percent, expected_reports) in [(20, &[0, 1][..]), (30, &[1])] {
        harness.vats.set_storage_allowance(StorageAllowance { used_reserve_percent, ..FULL_DISK });
        for (index, vat) in (0..).zip(vats) {
            harness.deliver(
                create_call(vat, &Program::new().add_to_counter(Literal(1)).report_word(Literal(index)))
                    .without_reply(),
            );
        }
        let mut reports = harness.collect_reports_after(SECOND_US);
        reports.sort_unstable();
        assert_eq!(reports, expected_reports);
    }
    harness.vats.set_storage_allowance(FULL_DISK);
    assert_eq!(harness.collect_reports_after(SECOND_US), [0]);
}

#[test]
fn heaps_take_a_part_of_the_pool_between_two_reports_of_the_disks() {
    let mut harness = Harness::new();
    let vats = Vec::from_iter((0..40).map(|_| harness.spawn_for_account(ALICE)));
    harness
        .vats
        .set_storage_allowance(StorageAllowance { shard_pool_bytes: Some(1 << 28), ..StorageAllowance::default() });
    let program = Program::new().grow_memory(64).report_word(Literal(1));
    vats.iter().for_each(|&vat| harness.deliver(create_call(vat, &program).without_reply()));
    // 64 MiB are 16 times the growth of one vat.
    let counts = [0, SECOND_US, SECOND_US].map(|duration_us| harness.collect_reports_after(duration_us).len());
    assert!((16..=17).contains(&counts[0]) && counts.iter().sum::<usize>() == 40, "{counts:?} vats have grown");
}

/// Returns the indexes that a log retains of 100 failed turns, if its owner has `vat_count` vats.
fn list_retained_log_indexes(vat_count: usize) -> Vec<u64> {
    let mut harness = Harness::new();
    let vats = Vec::from_iter((0..vat_count).map(|_| harness.spawn_for_account(ALICE)));
    harness.vats.set_storage_allowance(FULL_DISK);
    (0..100).for_each(|_| harness.deliver(create_call(vats[0], &Program::new().abort_turn("failure")).without_reply()));
    harness.run_until_idle();
    let entries = harness.apply(|vats_of_shard, context| vats_of_shard.read_logs(vats[0], 0, context));
    entries.into_iter().map(|entry| entry.index).collect()
}

#[test]
fn logs_of_many_vats_keep_their_newest_entries() {
    assert_eq!(list_retained_log_indexes(100), Vec::from_iter(91..=100));
}

#[test]
fn logs_of_more_vats_than_entries_fit_keep_an_entry() {
    assert_eq!(list_retained_log_indexes(1_025), [100]);
}
