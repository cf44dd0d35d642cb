//! A failed turn gives its caller no new random bytes, and reveals none of another account's or of a later turn.

use std::collections::BTreeSet;

use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::{AccountId, Status, VatId, tables};

use crate::harness::*;
use crate::program::*;

const DRAW_BYTES: [Word; 2] = [Literal(HEAP_ADDRESS), Literal(8)];
/// The turn runs on the worker, as a job, and as an extended job.
const ITERATION_COUNTS: [u32; 3] = [1, 100_000, 3_000_000];

/// Draws 8 bytes after `iteration_count` iterations, and ends with `syscall`, whose text is those bytes. Returns that text.
fn draw_and_fail(harness: &mut Harness, vat: VatId, iteration_count: u32, syscall: Syscall) -> String {
    let status = Vec::from_iter((syscall == Syscall::Reject).then_some(Literal(Status::Application as u64)));
    let program = Program::new().spin_loop(iteration_count).call_kernel(Syscall::GetRandom, &[&DRAW_BYTES]);
    let output = harness.run_message(create_call(vat, &program.call_kernel(syscall, &[&status, &DRAW_BYTES])));
    assert_ne!(get_replies(&output), [(1, Status::Ok)]);
    String::from_utf8_lossy(&output[0].payload).into_owned()
}

/// Returns the 8 bytes of a successful turn, as the text of an error would have them.
fn draw_bytes(harness: &mut Harness, vat: VatId, account: AccountId, iteration_count: u32) -> String {
    let program = Program::new().call_kernel(Syscall::GetRandom, &[&DRAW_BYTES]).spin_loop(iteration_count);
    let output = harness.run_message(Message { account, ..create_call(vat, &program.get_word(Load(HEAP_ADDRESS))) });
    String::from_utf8_lossy(&get_results(&output[0])[2].to_le_bytes()).into_owned()
}

#[test]
fn failed_turn_keeps_its_draw_for_the_next_one_of_the_same_account() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let mut draws = BTreeSet::new();
    for first_count in ITERATION_COUNTS {
        let mut errors = vec![draw_and_fail(&mut harness, vat, first_count, Syscall::Reject)];
        assert!(draws.insert(draw_bytes(&mut harness, vat, BOB, 1)));
        // Neither a turn without a draw nor a new leader discards it.
        harness.read_counter(vat);
        harness.fail_over();
        errors.extend(ITERATION_COUNTS.map(|count| draw_and_fail(&mut harness, vat, count, Syscall::Abort)));

        let draw = draw_bytes(&mut harness, vat, ALICE, first_count);
        assert!(errors.iter().all(|error| error.ends_with(&draw)), "{draw:?} is not the draw of {errors:?}");
        assert!(draws.insert(draw));
        assert!(draws.insert(draw_bytes(&mut harness, vat, ALICE, 1)));
    }
}

#[test]
fn retained_draw_belongs_to_one_vat_and_is_deleted_with_it() {
    let mut harness = Harness::new();
    let vats = [(); 2].map(|()| harness.spawn_contract(&[]));
    let error = draw_and_fail(&mut harness, vats[0], 1, Syscall::Reject);
    assert_ne!(draw_bytes(&mut harness, vats[1], ALICE, 1), error);
    for vat in vats {
        harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    }
    harness.run_until_idle();
    assert!(harness.get_stored_keys().iter().all(|key| key.table != tables::VAT_DATA));
}

/// For each of `callers`, runs a call whose reply turn draws and fails. Returns the distinct beginnings of the draws.
fn collect_failed_draws_after_replies(callers: [AccountId; 2]) -> BTreeSet<u64> {
    let draw = Program::new().call_kernel(Syscall::GetRandom, &[&DRAW_BYTES]);
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[
        (InputKind::Reply, draw.call_kernel(Syscall::Abort, &[&DRAW_BYTES])),
        (InputKind::Cleanup, Program::new().report_word(Load(CONTENT_ADDRESS))),
    ]);
    let mut draws = BTreeSet::new();
    for (call_id, account) in (1..=8).zip(callers.into_iter().cycle()) {
        let call = Program::new().send_call(Send { call_id, ..Send::to(create_own_handle(Literal(SILENT_OBJECT))) });
        harness.run_message(Message { account, ..create_call(vat, &call) });
        let target = ReplyTarget { vat, call_id, account: ALICE };
        harness.deliver(Message::new_reply(CALLER, BOB, target, Status::Ok, Default::default()));
        let reports = harness.collect_reports_after(0);
        assert_eq!(reports.len(), 1);
        draws.extend(reports);
    }
    draws
}

#[test]
fn failed_draw_after_a_reply_does_not_pass_to_another_caller() {
    assert!(collect_failed_draws_after_replies([ALICE, BOB]).len() > 1);
}

#[test]
fn failed_draw_after_a_reply_is_kept_for_its_caller() {
    assert_eq!(collect_failed_draws_after_replies([BOB, BOB]).len(), 1, "the caller got new draws");
}

/// See `journal/bugs/failed-draw-passes-to-other-account.md`.
#[test]
#[should_panic(expected = "the caller got new draws")]
fn known_issue_failed_draw_after_a_reply_is_kept_for_a_caller_of_the_owner() {
    assert_eq!(collect_failed_draws_after_replies([ALICE, ALICE]).len(), 1, "the caller got new draws");
}
