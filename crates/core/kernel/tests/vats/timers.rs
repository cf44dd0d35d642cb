//! Durable timers and the shard's clock.

use std::collections::BTreeSet;

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::tables::VAT_DATA;
use kenvat_protocol::{Status, Timestamp};
use kenvat_shard_state::Quotas;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::*;

pub fn create_timer_handlers() -> [(InputKind, Program); 1] {
    [(InputKind::Timer, Program::new().report_word(INPUT_ID))]
}

#[test]
fn timers_fire_once_and_in_order_across_failovers() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&create_timer_handlers());
    let initial_keys = harness.get_stored_keys();
    let set_timer = |program: Program, id| program.set_timer(Literal(id), START_TIME_US + id * SECOND_US);
    harness.run_program(vat, [4, 2, 3, 2, 1].into_iter().fold(Program::new(), set_timer));
    harness.run_program(vat, Program::new().cancel_timer(Literal(1), START_TIME_US + SECOND_US));
    harness.fail_over();
    assert_eq!(harness.collect_reports_after(2 * SECOND_US - 1), []);
    assert_eq!(harness.collect_reports_after(1), [2]);

    harness.advance_time(2 * SECOND_US);
    harness.run_slice();
    harness.take_batch();
    harness.fail_over();
    assert_eq!(harness.collect_reports_after(0), [3, 4]);
    // The usage counters are saved by then.
    assert_eq!(harness.collect_reports_after(10 * SECOND_US), []);
    assert_eq!(harness.vats.next_deadline(), Timestamp::MAX);
    assert_eq!(harness.get_stored_keys(), initial_keys);
}

#[test]
fn timer_that_is_set_again_in_the_past_starves_no_other_timer() {
    // The second count makes each turn a long one.
    for iteration_count in [1, 100_000] {
        let mut harness = Harness::new();
        let handler = Program::new().spin_loop(iteration_count).report_word(INPUT_ID).set_timer(Literal(1), 0);
        let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
        let set_timer = |program: Program, id| program.set_timer(Literal(id), START_TIME_US + id * SECOND_US);
        let program = [3, 2, 100].into_iter().fold(Program::new().set_timer(Literal(1), 0), set_timer);
        harness.deliver(create_call(vat, &program).without_reply());
        for _ in 0..40 {
            harness.run_iteration();
            harness.advance_time(SECOND_US / 2);
        }
        let mut reports = get_reports(&harness.output);
        assert_eq!(reports.last(), Some(&1));
        reports.retain(|&id| id != 1);
        assert_eq!(reports, [2, 3], "the other timers are starved with iteration_count {iteration_count}");
    }
}

#[test]
fn periodic_timer_catches_up_before_a_later_one_after_an_outage() {
    // The second count makes each turn a long one.
    for iteration_count in [1, 100_000] {
        let mut harness = Harness::new();
        // Every timer adds a period to the counter, and sets timer 1 to that deadline.
        let handler =
            Program::new().spin_loop(iteration_count).report_word(INPUT_ID).add_to_counter(Literal(SECOND_US));
        let handler = handler.call_kernel(Syscall::SetTimer, &[&[Literal(1), Load(HEAP_ADDRESS)]]);
        let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
        let program = Program::new().add_to_counter(Literal(START_TIME_US + SECOND_US));
        let program = program.set_timer(Literal(1), START_TIME_US + SECOND_US);
        harness.run_program(vat, program.set_timer(Literal(2), START_TIME_US + 10 * SECOND_US + 1));
        harness.fail_over();
        let reports = harness.collect_reports_after(20 * SECOND_US);
        assert_eq!(reports.iter().position(|&id| id == 2), Some(10), "{reports:?}");
    }
}

#[test]
fn chain_of_passed_deadlines_that_falls_behind_starves_no_other_timer() {
    let mut harness = Harness::new();
    let handler = Program::new().spin_loop(100_000).report_word(INPUT_ID).add_to_counter(Literal(1));
    let handler = handler.call_kernel(Syscall::SetTimer, &[&[Literal(1), Load(HEAP_ADDRESS)]]);
    let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
    let program = Program::new().add_to_counter(Literal(START_TIME_US + SECOND_US));
    let program = program.set_timer(Literal(1), START_TIME_US + SECOND_US);
    harness.run_program(vat, program.set_timer(Literal(2), START_TIME_US + 3 * SECOND_US));
    for _ in 0..40 {
        harness.advance_time(SECOND_US / 2);
        harness.run_iteration();
    }
    assert!(get_reports(&harness.output).contains(&2));
}

#[test]
fn passed_deadline_counts_as_the_time_at_which_it_is_set() {
    for has_failover in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&create_timer_handlers());
        let set_timer = |program: Program, id| program.set_timer(Literal(id), START_TIME_US + id * SECOND_US);
        harness.run_program(vat, [1, 2, 3, 4, 9].into_iter().fold(Program::new(), set_timer));
        // The call precedes the second of the overdue timers.
        harness.advance_time(5 * SECOND_US);
        let program = Program::new().set_timer(Literal(5), 0).set_timer(Literal(6), 0).cancel_timer(Literal(6), 0);
        harness.deliver(create_call(vat, &program).without_reply());
        harness.deliver(create_call(vat, &Program::new().spin_loop(100_000)).without_reply());
        harness.run_iteration();
        if has_failover {
            harness.fail_over();
        }
        assert_eq!(harness.collect_reports_after(5 * SECOND_US), [1, 2, 3, 4, 5, 9]);
    }
}

/// Returns handlers whose `Continue` turn adds 1 to the counter, reports it, and runs `program`.
fn create_continue_handlers(program: impl FnOnce(Program) -> Program) -> [(InputKind, Program); 2] {
    let handler = program(Program::new().add_to_counter(Literal(1)).report_word(Load(HEAP_ADDRESS)));
    [(InputKind::Continue, handler), (InputKind::Timer, Program::new().report_word(INPUT_ID))]
}

#[test]
fn continuation_precedes_every_other_input_across_failovers() {
    for has_failover in [false, true] {
        let mut harness = Harness::new();
        harness.set_quotas(ALICE, Quotas { max_timers: 1, ..Quotas::default() });
        // The `Continue` turn is a long one, so a batch commits while it is pending.
        let vat = harness.spawn_contract(&create_continue_handlers(|program| program.spin_loop(100_000)));
        let initial_keys = harness.get_stored_keys();
        let program =
            Program::new().call_kernel(Syscall::Continue, &[&[Literal(1)]]).repeat(2).set_timer(Literal(7), 0);
        harness.deliver(create_call(vat, &program).without_reply());
        harness.deliver(create_report_message(vat, 8));
        harness.run_iteration();
        assert_eq!(harness.output, []);
        if has_failover {
            harness.fail_over();
        }
        let mut reports = harness.collect_reports_after(0);
        reports[1..].sort_unstable();
        assert_eq!(reports, [1, 7, 8]);
        assert!(harness.get_stored_keys().iter().all(|key| initial_keys.contains(key) || key.table == VAT_DATA));
    }
}

#[test]
fn endless_chain_of_continuations_fails_after_the_fuel_of_one_turn() {
    let mut harness = Harness::new();
    harness.set_quotas(ALICE, Quotas { max_turn_fuel: 1_000_000, ..Quotas::default() });
    let request_turn = |program: Program| program.call_kernel(Syscall::Continue, &[&[Literal(0)]]);
    let [handler, _] = create_continue_handlers(request_turn);
    let vat = harness.spawn_contract(&[handler, (InputKind::Cleanup, Program::new().report_word(Literal(0)))]);
    harness.deliver(create_call(vat, &request_turn(Program::new())).without_reply());
    harness.deliver(create_report_message(vat, u64::MAX));
    let reports = Vec::from_iter((0..10).flat_map(|_| harness.collect_reports_after(SECOND_US)));
    assert!(reports.len() > 50 && reports.ends_with(&[0, u64::MAX]), "{reports:?}");
}

#[test]
fn chain_of_timers_that_are_set_at_one_time_runs_in_the_order_of_deadlines() {
    let mut harness = Harness::new();
    // Each timer sets one with half of its id as id and deadline, down to 1.
    let handler = Program::new()
        .divide_words(INPUT_ID, Literal(2))
        .call_kernel(Syscall::SetTimer, &[&[load_result(0), load_result(0)]])
        .cancel_timer(Literal(0), 0)
        .report_word(INPUT_ID);
    let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
    // The later rounds have no deadline after those of the first.
    for _ in 0..3 {
        let program = Program::new().set_timer(Literal(8), 8).set_timer(Literal(12), 12).set_timer(Literal(1), 20);
        let output = harness.run_message(create_call(vat, &program).without_reply());
        assert_eq!(get_reports(&output), [8, 4, 2, 1, 12, 6, 3, 1, 1]);
        harness.advance_time(10 * SECOND_US);
    }
}

#[test]
fn timers_that_are_set_in_the_past_keep_their_order_and_can_be_cancelled() {
    for has_failover in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&create_timer_handlers());
        harness.run_program(vat, Program::new().set_timer(Literal(9), START_TIME_US + SECOND_US));
        harness.run_message(create_call(vat, &Program::new().set_timer(Literal(0), START_TIME_US)));
        let set_timer = |program: Program, id| program.set_timer(Literal(id), id);
        let program = [4, 2, 1, 3].into_iter().fold(Program::new().set_timer(Literal(5), START_TIME_US), set_timer);
        let program = program.cancel_timer(Literal(3), 3);
        harness.deliver(create_call(vat, &program).without_reply());
        harness.deliver(create_call(vat, &Program::new().cancel_timer(Literal(4), 4)).without_reply());
        harness.run_iteration();
        if has_failover {
            harness.fail_over();
        }
        assert_eq!(harness.collect_reports_after(2 * SECOND_US), [1, 2, 5, 9]);
    }
}

#[test]
fn failed_cleanup_is_repeated_only_on_request_and_at_most_twice() {
    for (syscall, expected_count) in [(Syscall::GetOverloadCause, 2), (Syscall::RepeatCleanup, 4)] {
        // The second count makes each `Cleanup` a long turn.
        for iteration_count in [1, 100_000] {
            let mut harness = Harness::new();
            let cleanup = Program::new().spin_loop(iteration_count).call_kernel(syscall, &[]).abort_turn("cleanup");
            let timer = Program::new().call_kernel(syscall, &[]).abort_turn("timer");
            let vat = harness.spawn_contract(&[(InputKind::Timer, timer), (InputKind::Cleanup, cleanup)]);
            harness.run_program(vat, Program::new().set_timer(Literal(1), START_TIME_US));
            (0..10).for_each(|_| _ = harness.collect_reports_after(SECOND_US));
            assert_error(
                &harness.run_message(create_call(vat, &Program::new().abort_turn("call"))),
                Status::TurnFailed,
                "call",
            );
            assert_eq!(harness.get_metric("failed_turns_total"), expected_count + 1);
        }
    }
}

#[test]
fn timer_quota_counts_pending_timers() {
    let mut harness = Harness::new();
    harness.set_quotas(ALICE, Quotas { max_timers: 2, ..Quotas::default() });
    let vat = harness.spawn_contract(&[]);
    harness.run_program(vat, Program::new().set_timer(REPETITION, u64::MAX).repeat(2));
    harness.fail_over();
    let program = Program::new().set_timer(Literal(3), u64::MAX).cancel_timer(Literal(1), u64::MAX).repeat(2);
    let program = program.set_timer(Literal(3), u64::MAX).set_timer(Literal(4), u64::MAX);
    let refused = negate_status(Status::QuotaExceeded);
    assert_eq!(harness.run_program(vat, program), [refused, 0, 0, refused]);
}

/// A ledger has more timers than it keeps in memory, and changes them while batches are uncommitted.
#[test]
fn system_timers_match_a_model() {
    for seed in 0..4 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut harness = Harness::with_options(VatOptions::default(), &create_timer_handlers());
        let (ledger, mut model) = (harness.spawn_ledger(), BTreeSet::new());
        let mut expected_reports = Vec::new();
        for step in 0..50 {
            let deadline_us = harness.clock.unix_time_us + rng.random_range(1..10) * SECOND_US;
            let timer_count = rng.random_range(1..12_000);
            let timers = (1..=u64::from(timer_count)).map(|id| (deadline_us, id));
            let program = if rng.random_bool(0.6) {
                model.extend(timers);
                Program::new().set_timer(REPETITION, deadline_us)
            } else {
                timers.for_each(|timer| _ = model.remove(&timer));
                Program::new().cancel_timer(REPETITION, deadline_us)
            };
            harness.deliver(create_call(ledger, &program.repeat(timer_count)));
            harness.run_slice();
            harness.take_batch();
            harness.advance_time(if step == 49 { 10 } else { u64::from(rng.random_bool(0.3)) } * SECOND_US);
            while harness.vats.next_deadline() <= harness.clock.now {
                harness.run_slice();
            }
            let due_timers = model.extract_if(..(harness.clock.unix_time_us + 1, 0), |_| true);
            expected_reports.extend(due_timers.map(|(_, id)| id));
            if rng.random_bool(0.2) {
                harness.run_iteration();
                if rng.random_bool(0.3) {
                    harness.fail_over();
                }
            }
        }
        assert!(harness.collect_reports_after(0) == expected_reports, "seed {seed}");
    }
}

#[test]
fn pending_timers_do_not_slow_a_failover() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    harness.run_program(ledger, Program::new().set_timer(REPETITION, u64::MAX).repeat(50_000));
    harness.state.read_key_count = 0;
    harness.fail_over();
    assert_eq!(harness.read_counter(ledger), 0);
    assert!(harness.state.read_key_count < 2000, "the failover read {} keys", harness.state.read_key_count);
}

#[test]
fn deadlines_pass_after_the_wall_clock_jumps_back() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&create_timer_handlers());
    harness.run_program(vat, Program::new().set_timer(Literal(5), START_TIME_US + SECOND_US));
    harness.clock.unix_time_us -= 86_400 * SECOND_US;
    harness.fail_over();
    assert!(harness.run_program(vat, Program::new().get_word(INPUT_TIME))[0] as u64 >= START_TIME_US);
    assert_eq!(harness.collect_reports_after(2 * SECOND_US), [5]);
}

#[test]
fn continuation_waits_during_a_suspension_and_ends_with_its_vat() {
    let mut harness = Harness::new();
    let request_turn = |program: Program| program.call_kernel(Syscall::Continue, &[&[Literal(1)]]);
    let vat = harness.spawn_contract(&create_continue_handlers(request_turn));
    harness.deliver(create_call(vat, &request_turn(Program::new())).without_reply());
    let count_reports = |harness: &mut Harness| {
        harness.advance_time(SECOND_US);
        harness.run_iteration();
        std::mem::take(&mut harness.output).len()
    };
    assert!(count_reports(&mut harness) > 0);
    for is_suspended in [true, false] {
        harness.apply(|vats, context| vats.set_suspended(vat, is_suspended, context)).unwrap();
        assert_eq!(count_reports(&mut harness) == 0, is_suspended);
    }
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(count_reports(&mut harness), 0);
}
