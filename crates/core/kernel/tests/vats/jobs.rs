//! Long turns, module loads and heap loads leave the worker free, and change no result.

use std::collections::BTreeSet;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::vats::{ThreadTimer, Validation, VatOptions};
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::status::RecentLoad;
use kenvat_protocol::{Status, Timestamp, VatId, tables};
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode};
use kenvat_shard_state::{Payer, Quotas, WorkKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade;

/// Needs more than the default `max_inline_fuel`.
fn create_long_program() -> Program {
    Program::new().spin_loop(100_000)
}

/// Reports the counter after increasing it.
fn append_count_report(program: Program) -> Program {
    program.add_to_counter(Literal(1)).report_word(Load(HEAP_ADDRESS))
}

/// Returns a vat whose long turn has a job that has not run.
fn start_long_turn() -> (Harness, VatId) {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.are_jobs_paused = true;
    assert_eq!(harness.run_message(create_call(vat, &append_count_report(create_long_program()))), []);
    (harness, vat)
}

#[test]
fn long_turn_delays_only_its_own_vat() {
    let (mut harness, busy_vat) = start_long_turn();
    harness.deliver(create_report_message(busy_vat, 7));
    for account in [ALICE, BOB] {
        let vat = harness.spawn_for_account(account);
        assert_eq!(get_reports(&harness.run_message(create_report_message(vat, 5))), [5]);
    }
    assert_eq!(get_reports(&harness.resume_jobs()), [1, 7]);
}

#[test]
fn long_turns_run_once_and_in_order_through_failovers_evictions_and_suspensions() {
    const MESSAGE_COUNT: u64 = 40;
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 0, ..VatOptions::default() }, &[]);
        let vat = harness.spawn_contract(&[(InputKind::Timer, append_count_report(create_long_program()))]);
        for index in 0..MESSAGE_COUNT {
            let program = append_count_report(if rng.random() { create_long_program() } else { Program::new() });
            let program = program.report_word(Literal(1000 + index)).set_timer(Literal(index), 0);
            harness.deliver(create_call(vat, &program).without_reply());
        }
        harness.take_batch();
        harness.commit_batch();
        for _ in 0..600 {
            harness.are_jobs_paused = rng.random();
            match rng.random_range(0..40) {
                0 => harness.fail_over(),
                1..5 => harness.apply(|vats, context| vats.set_suspended(vat, rng.random_bool(0.25), context)).unwrap(),
                5..14 => _ = harness.take_batch(),
                14..24 => _ = harness.commit_batch(),
                _ => harness.run_slice(),
            }
        }
        harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
        let reports = get_reports(&harness.resume_jobs());
        let (counts, indexes): (Vec<u64>, Vec<u64>) = reports.into_iter().partition(|&report| report < 1000);
        assert_eq!(counts, Vec::from_iter(1..=2 * MESSAGE_COUNT), "seed {seed}");
        assert_eq!(indexes, Vec::from_iter(1000..1000 + MESSAGE_COUNT), "seed {seed}");
    }
}

#[test]
fn results_do_not_depend_on_the_engine_or_on_where_a_turn_runs() {
    let run_programs = |mode, max_inline_fuel| {
        let engine = Engine::new(EngineOptions { mode, ..EngineOptions::default() });
        let mut harness = Harness::with_engine(engine, VatOptions { max_inline_fuel, ..VatOptions::default() }, &[]);
        harness.set_quotas(ALICE, Quotas { max_turn_fuel: 20_000_000, ..Quotas::default() });
        let vat = harness.spawn_contract(&[
            (InputKind::Timer, append_count_report(Program::new()).spin_loop(u32::MAX)),
            (InputKind::Cleanup, append_count_report(create_long_program())),
        ]);
        let programs = [
            append_count_report(create_long_program()),
            append_count_report(Program::new()).spin_loop(u32::MAX),
            append_count_report(create_long_program()).abort_turn("late failure"),
            Program::new().grow_memory(60).fill_memory(3 << 16, 1, 60 << 16).get_word(Load(50 << 16)),
            create_long_program().set_timer(Literal(1), 0),
            append_count_report(Program::new()),
        ];
        let output: Vec<Message> = programs.map(|program| harness.run_message(create_call(vat, &program))).concat();
        (output, ["turns_total", "failed_turns_total", "fuel_total"].map(|name| harness.get_metric(name)))
    };
    let expected = run_programs(ExecutionMode::Interpreted, u64::MAX);
    assert_eq!(get_reports(&expected.0), [1, 2, 3]);
    for mode in [ExecutionMode::Interpreted, ExecutionMode::Compiled] {
        for max_inline_fuel in [1, VatOptions::default().max_inline_fuel] {
            assert_eq!(run_programs(mode, max_inline_fuel), expected, "{mode:?} with {max_inline_fuel} inline fuel");
        }
    }
}

#[test]
fn long_turn_that_drops_a_reply_without_space_runs_once() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.sink.is_reply_space_full = true;
    let program = create_long_program().drop_handle(load_handle(REPLY_ADDRESS));
    harness.deliver(create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &program));
    (0..20).for_each(|_| _ = harness.run_iteration());
    assert_eq!(get_replies(&harness.output), [(1, Status::Abandoned)]);
}

#[test]
fn random_bytes_do_not_depend_on_the_cost_of_their_turn() {
    let append_draw = |program: Program| {
        program.call_kernel(Syscall::GetRandom, &[&[Literal(HEAP_ADDRESS), Literal(8)]]).report_word(Load(HEAP_ADDRESS))
    };
    // The turn runs on the worker, as a job, and as an extended job.
    let draws = [1, 100_000, 3_000_000].map(|iteration_count| {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[]);
        let program = append_draw(append_draw(Program::new()).spin_loop(iteration_count));
        let words = get_reports(&[(); 3].map(|()| harness.run_message(create_call(vat, &program))).concat());
        assert_eq!(BTreeSet::from_iter(&words).len(), 6, "a word recurs in {words:?}");
        [words[0], words[1]]
    });
    assert_eq!(draws, [draws[0]; 3]);
}

#[test]
fn recent_load_lists_a_vat_whose_turn_is_still_running() {
    const JOB_THREAD_NAME: &str = "extended";
    const JOB_START: Timestamp = Timestamp(7 * SECOND_US);
    static BARRIER: Barrier = Barrier::new(2);
    // The job reads its CPU time before and after the contract's code, and pauses each time.
    let read_cpu_time = || {
        if thread::current().name() == Some(JOB_THREAD_NAME) {
            (0..2).for_each(|_| _ = BARRIER.wait());
        }
        Duration::ZERO
    };
    let start_thread_timer =
        || ThreadTimer { started_at: JOB_START, read_cpu_time: Box::new(|| Duration::from_millis(500)) };
    let options = VatOptions {
        read_cpu_time: Some(read_cpu_time),
        start_thread_timer: Some(start_thread_timer),
        ..VatOptions::default()
    };
    let mut harness = Harness::with_options(options, &[]);
    let vat = harness.spawn_contract(&[]);
    let get_rates = |RecentLoad { vats, accounts }| {
        assert_eq!(vats, Vec::from_iter(accounts.iter().map(|&(account, load)| ((vat, account), load))));
        vats.first().map(|(_, load)| (load.turns_per_s, load.fuel_per_s))
    };
    harness.are_jobs_paused = true;
    harness.run_message(create_call(vat, &Program::new().spin_loop(3_000_000)));
    assert!(harness.runtime.run_next_job(), "the turn first runs in the long lane");
    assert_eq!(harness.run_until_idle(), []);
    harness.advance_time(JOB_START.0 - harness.clock.now.0);
    assert_eq!(get_rates(harness.vats.get_recent_load(JOB_START)), None, "a job that waits is no load");

    harness.advance_time(10 * SECOND_US);
    let (initial_fuel, now) = (harness.vats.get_used_fuel(), harness.clock.now);
    let [running_load, _] = thread::scope(|scope| {
        let builder = thread::Builder::new().name(JOB_THREAD_NAME.into());
        builder.spawn_scoped(scope, || harness.runtime.run_next_job()).unwrap();
        [(); 2].map(|()| {
            BARRIER.wait();
            let load = harness.vats.get_recent_load(now);
            BARRIER.wait();
            load
        })
    });
    assert_eq!(get_rates(running_load), Some((0, 50_000_000)), "the thread has run for 0.5 s of 10 s");
    let unapplied_rates = get_rates(harness.vats.get_recent_load(now)).unwrap();
    assert_eq!(get_replies(&harness.resume_jobs()), [(1, Status::Ok)]);
    let (turns_per_s, fuel_per_s) = get_rates(harness.vats.get_recent_load(now)).unwrap();
    let expected_fuel_per_s = (harness.vats.get_used_fuel() - initial_fuel) / 10;
    assert!(fuel_per_s.abs_diff(expected_fuel_per_s) <= 1, "fuel_per_s is {fuel_per_s}, not {expected_fuel_per_s}");
    assert_eq!((turns_per_s, unapplied_rates), (1, (0, fuel_per_s)));
    assert_eq!(get_rates(harness.vats.get_recent_load(now + Duration::from_secs(4))), None);
}

#[test]
fn long_turn_cannot_evade_admission_control() {
    let (mut harness, vat) = start_long_turn();
    harness.sink.is_overloaded = true;
    let [reply] = &harness.resume_jobs()[..] else { panic!("the refused call must not be sent") };
    assert_eq!(get_results(reply)[1..], [1, negate_status(Status::Overloaded)]);
    assert_eq!(harness.read_counter(vat), 1);
}

#[test]
fn deletion_discards_a_running_long_turn() {
    let (mut harness, vat) = start_long_turn();
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(get_replies(&harness.resume_jobs()), [(1, Status::VatDeleted)]);
    assert_eq!(["resident_vats", "resident_vat_bytes"].map(|name| harness.get_metric(name)), [0, 0]);
}

#[test]
fn deleted_vat_keeps_no_instance_from_a_turn_that_was_cut_short() {
    // The lane limits the fuel and the growth of the heap.
    for handler in [Program::new().spin_loop(3_000_000), create_long_program().grow_memory(200)] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
        harness.are_jobs_paused = true;
        harness.run_program(vat, Program::new().set_timer(Literal(1), 0));
        harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
        assert_eq!(harness.run_until_idle(), []);
        assert_eq!(harness.resume_jobs(), []);
        assert_eq!(["resident_vats", "resident_vat_bytes"].map(|name| harness.get_metric(name)), [0, 0]);
    }
}

#[test]
fn deletion_during_any_job_answers_each_call_once_and_leaves_nothing() {
    const HELD_REPLY_ADDRESS: u64 = HEAP_ADDRESS + 8;
    let drop_held_reply = || Program::new().drop_handle(load_handle(HELD_REPLY_ADDRESS));
    let work_programs = [
        drop_held_reply().spin_loop(100_000),
        drop_held_reply().spin_loop(3_000_000),
        drop_held_reply().spin_loop(100_000).grow_memory(200).fill_memory(1 << 20, 1, 9 << 20),
    ];
    let mut harness = Harness::new();
    harness.spawn_contract(&[]);
    // The shard creates some of its own counters later.
    let list_keys = |harness: &Harness| {
        Vec::from_iter(
            harness
                .get_stored_keys()
                .into_iter()
                .filter(|key| ![tables::SHARD_VALUES, tables::STORED_SIZES].contains(&key.table)),
        )
    };
    let initial_keys = list_keys(&harness);
    for seed in 0..300 {
        harness.fail_over();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [call, timer, export, import] = [(); 4].map(|()| work_programs[rng.random_range(0..3)].clone());
        let export = export.call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(24), Literal(1)]]);
        let vat = harness.spawn_contract(&[(InputKind::Timer, timer), (InputKind::Export, export)]);
        // A job maps the heap of the larger vat after a failover.
        let hold = Program::new().copy_bytes(HELD_REPLY_ADDRESS, REPLY_ADDRESS, 16).grow_memory(64 * (seed % 2));
        harness.run_message(create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &hold));
        let mut expected_ids = vec![1, 1];
        match rng.random_range(0..3) {
            0 => harness.deliver(create_call(vat, &call)),
            1 => harness.deliver(create_call(vat, &Program::new().set_timer(Literal(1), 0))),
            _ => {
                request_upgrade(&mut harness, vat, build_module(&[(InputKind::Import, import)])).unwrap();
                expected_ids = vec![1, 2];
            }
        }
        let deletion_index = rng.random_range(0..30);
        for index in 0..60 {
            if index == deletion_index {
                harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
            }
            if index == 0 || index == deletion_index {
                harness.take_batch();
                while harness.commit_batch() {}
            }
            harness.are_jobs_paused = rng.random_bool(0.7);
            harness.advance_time(SECOND_US);
            match rng.random_range(0..30) {
                0 => harness.fail_over(),
                1..3 => _ = harness.apply(|vats, context| vats.set_suspended(vat, rng.random_bool(0.3), context)),
                3..15 => _ = harness.run_iteration(),
                _ => harness.run_slice(),
            }
        }
        let mut output = harness.resume_jobs();
        harness.advance_time(100 * SECOND_US);
        output.extend(harness.run_until_idle());
        let mut call_ids = Vec::from_iter(get_replies(&output).into_iter().map(|(call_id, _)| call_id));
        call_ids.sort_unstable();
        assert_eq!(call_ids, expected_ids, "seed {seed}");
        assert_eq!(list_keys(&harness), initial_keys, "seed {seed}");
        assert_eq!(harness.get_metric("resident_vats"), 0, "seed {seed}");
    }
}

#[test]
fn vats_beyond_the_job_limit_of_their_account_wait_without_holding_memory() {
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 0, ..VatOptions::default() }, &[]);
    let vats = [(); 100].map(|()| harness.spawn_contract(&[]));
    harness.are_jobs_paused = true;
    vats.into_iter().for_each(|vat| harness.deliver(create_call(vat, &append_count_report(create_long_program()))));
    (0..3).for_each(|_| assert_eq!(harness.collect_reports_after(SECOND_US), []));
    assert_eq!(harness.get_metric("resident_vats"), 32);
    assert_eq!(get_reports(&harness.resume_jobs()), [1; 100]);
}

#[test]
fn large_heap_is_loaded_in_steps_between_the_turns_of_others() {
    let mut harness = Harness::with_options(VatOptions { slice_fuel: 1, ..VatOptions::default() }, &[]);
    let [large_vat, small_vat] = [(); 2].map(|()| harness.spawn_contract(&[]));
    harness.run_program(large_vat, Program::new().grow_memory(64).fill_memory(3 << 16, 1, 64 << 16));
    harness.fail_over();
    harness.deliver(create_call(large_vat, &Program::new().report_word(Load(66 << 16))).without_reply());
    for _ in 0..10 {
        harness.deliver(create_report_message(small_vat, 5));
        (0..2).for_each(|_| _ = harness.run_iteration());
    }
    assert_eq!(get_reports(&harness.run_until_idle()), [[5; 10].as_slice(), &[u64::from_le_bytes([1; 8])]].concat());
}

#[test]
fn large_heap_is_loaded_completely_when_a_timer_and_a_message_are_both_due() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().add_to_counter(Literal(1)))]);
    let program = Program::new().add_to_counter(Literal(1000)).set_timer(Literal(5), START_TIME_US + SECOND_US);
    harness.run_program(vat, program.grow_memory(64).fill_memory(3 << 16, 1, 64 << 16));
    harness.fail_over();
    harness.advance_time(SECOND_US);
    harness.deliver(create_report_message(vat, 5));
    assert_eq!(get_reports(&harness.run_until_idle()), [5]);
    assert_eq!(harness.read_counter(vat), 1001);
}

#[test]
fn invalid_module_fails_its_spawn_upgrade_and_validation() {
    for size_bytes in [100, 1 << 20] {
        let (mut harness, code) = (Harness::new(), Bytes::from(vec![1; size_bytes]));
        let vat = harness.spawn_contract(&[]);
        assert_error(&[harness.spawn_with(code.clone(), |_| {}).1], Status::InvalidArgument, "invalid Wasm");
        request_upgrade(&mut harness, vat, code.clone()).unwrap();
        assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::InvalidArgument)]);

        let hash = harness.store_module(code);
        let validation = Validation { hash, account: ALICE, reply: create_reply_target(1) };
        harness.apply(|vats, context| vats.validate_module(validation, context)).unwrap();
        harness.apply(|vats, context| vats.release_module(hash, context));
        harness.take_batch();
        harness.commit_batch();
        harness.run_slice();
        harness.fail_over();
        assert_error(&harness.run_until_idle(), Status::InvalidArgument, "invalid Wasm");
        harness.fail_over();
        assert_eq!(harness.run_until_idle(), []);
        assert!(!harness.apply(|vats, context| vats.has_module(hash, context)));
    }
}

#[test]
fn validation_of_a_large_module_delays_the_requests_of_its_account_beside_a_busy_one() {
    let mut harness = Harness::new();
    let hash = harness.store_module(Bytes::from(vec![1; 1 << 20]));
    harness.add_busy_neighbor();
    let validation = Validation { hash, account: ALICE, reply: create_reply_target(1) };
    harness.apply(|vats, context| vats.validate_module(validation, context)).unwrap();
    assert_eq!(harness.run_until_idle().len(), 1);
    let wait = harness.runtime.cost_limiter.estimate_wait(Payer(ALICE, WorkKind::Requests));
    assert!((100..500).contains(&wait.as_millis()), "the requests wait for {wait:?}");
}

#[test]
fn new_leader_answers_many_validations_once_and_in_steps() {
    let mut harness = Harness::new();
    let hash = harness.store_module(build_module(&[]));
    let request_validation = |harness: &mut Harness, call_id| {
        let validation = Validation { hash, account: ALICE, reply: create_reply_target(call_id) };
        harness.apply(|vats, context| vats.validate_module(validation, context)).unwrap();
    };
    (0..2_000).for_each(|call_id| request_validation(&mut harness, call_id));
    harness.take_batch();
    harness.commit_batch();
    harness.fail_over();
    request_validation(&mut harness, 2_000);
    harness.run_iteration();
    assert_eq!(harness.output.len(), 256);
    assert_eq!(
        get_replies(&harness.run_until_idle()),
        Vec::from_iter((0..=2_000).map(|call_id| (call_id, Status::Ok)))
    );
}

#[test]
fn log_entries_and_restrictions_count_towards_the_open_batch() {
    let methods = Vec::from_iter((0..32).map(|index| format!("{index:064}"))).join(",");
    let own_handle = create_own_handle(Literal(0));
    for program in [Program::new().log_text(&methods[..1000]), Program::new().attenuate_handle(own_handle, &methods, 0)]
    {
        let (mut harness, program) = (Harness::new(), program.repeat(200));
        let vats = [(); 300].map(|()| harness.spawn_contract(&[]));
        vats.into_iter().for_each(|vat| harness.deliver(create_call(vat, &program)));
        while harness.output.len() < vats.len() {
            harness.run_slice();
            let (estimated_bytes, batch_bytes) = (harness.vats.estimate_unwritten_bytes(), harness.take_batch());
            assert!(
                batch_bytes < 2 * estimated_bytes + (1 << 20) && batch_bytes < 8 << 20,
                "{estimated_bytes}, {batch_bytes}"
            );
            harness.commit_batch();
        }
    }
}
