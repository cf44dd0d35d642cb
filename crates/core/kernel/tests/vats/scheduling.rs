//! No vat, sender or timer can take the others' share.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kenvat_kernel::Quotas;
use kenvat_kernel::vats::{VatCode, VatOptions};
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::message::{ObjectReference, Reference};
use kenvat_protocol::usage::UsageQuery;
use kenvat_protocol::{AccountId, CodeHash, Role, Timestamp, VatId};
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::*;

#[test]
fn more_vats_gain_no_share() {
    assert_equal_shares(VatCode::Contract(CodeHash::from_code(&build_module(&[]))));
    assert_equal_shares(VatCode::Ledger);
}

fn assert_equal_shares(code: VatCode) {
    let mut harness = Harness::new();
    let mut spawn_vat =
        |account| harness.spawn_with(build_module(&[]), |request| (request.code, request.account) = (code, account)).0;
    let honest_vat = spawn_vat(ALICE);
    let hostile_vats = [BOB; 20].map(spawn_vat);
    for _ in 0..1000 {
        hostile_vats.iter().for_each(|&vat| harness.deliver(create_report_message(vat, 0)));
        harness.deliver(create_report_message(honest_vat, 1));
    }
    // Both accounts have messages left during these turns.
    let reports = &get_reports(&harness.run_until_idle())[..1000];
    let honest_percentage = 100 * reports.iter().sum::<u64>() / reports.len() as u64;
    assert!((45..=55).contains(&honest_percentage), "{honest_percentage}% of {} turns", reports.len());
}

/// Like a worker, this gives each shard a slice in turn, with one runtime. Each account of `accounts_by_shard` has a busy vat there.
/// Returns the account of each turn, by shard.
fn run_shards_on_one_thread<const N: usize>(
    accounts_by_shard: [&[AccountId]; N],
    slice_fuel: u64,
    round_us: u64,
) -> [Vec<u64>; N] {
    let create_harness = || Harness::with_options(VatOptions { slice_fuel, ..VatOptions::default() }, &[]);
    let mut runtime = create_harness().runtime;
    let mut shards = accounts_by_shard.map(|accounts| {
        let mut harness = create_harness();
        std::mem::swap(&mut harness.runtime, &mut runtime);
        for (vat, account) in
            Vec::from_iter(accounts.iter().map(|&account| (harness.spawn_for_account(account), account)))
        {
            (0..5_000).for_each(|_| harness.deliver(create_report_message(vat, account.0)));
        }
        std::mem::swap(&mut harness.runtime, &mut runtime);
        harness
    });
    for _ in 0..200 {
        for harness in &mut shards {
            std::mem::swap(&mut harness.runtime, &mut runtime);
            harness.advance_time(round_us);
            harness.run_iteration();
            std::mem::swap(&mut harness.runtime, &mut runtime);
        }
    }
    shards.map(|harness| get_reports(&harness.output))
}

#[track_caller]
fn assert_equal_turn_counts(accounts_by_turn: &[u64], account_count: usize) {
    let counts = Vec::from_iter(
        BTreeSet::from_iter(accounts_by_turn)
            .into_iter()
            .map(|account| accounts_by_turn.iter().filter(|&other_account| other_account == account).count()),
    );
    let mean_count = accounts_by_turn.len() / account_count;
    assert!(
        counts.len() == account_count && counts.iter().all(|count| 10 * count.abs_diff(mean_count) <= mean_count),
        "the accounts ran {counts:?} turns"
    );
}

#[test]
fn more_shards_gain_no_share() {
    let turns = run_shards_on_one_thread([&[ALICE], &[BOB], &[BOB], &[BOB]], 1, SECOND_US);
    assert_equal_turn_counts(&turns.concat(), 2);
    assert!(turns[1..].iter().all(|shard_turns| 4 * shard_turns.len() > turns[0].len()), "a shard has starved");
}

#[test]
fn accounts_that_share_one_shard_get_as_much_as_one_that_is_on_all() {
    let accounts = Vec::from_iter((0..7).map(|index| AccountId(100 + index)).chain([BOB]));
    assert_equal_turn_counts(
        &run_shards_on_one_thread([&accounts, &[BOB], &[BOB], &[BOB]], 2_000_000, 5_000).concat(),
        8,
    );
}

#[test]
fn account_that_keeps_returning_from_idleness_starves_nobody() {
    let mut harness = Harness::with_options(VatOptions { slice_fuel: 1, ..VatOptions::default() }, &[]);
    let [intermittent_vat, busy_vat] = [ALICE, BOB].map(|account| harness.spawn_for_account(account));
    (0..1000).for_each(|_| harness.deliver(create_report_message(busy_vat, 1)));
    for _ in 0..500 {
        if harness.vats.get_inbox_length(intermittent_vat) == 0 {
            harness.deliver(create_report_message(intermittent_vat, 0));
        }
        harness.run_iteration();
    }
    let busy_turn_count: u64 = get_reports(&harness.output).iter().sum();
    assert!(busy_turn_count > 200, "{busy_turn_count} of {} turns", harness.output.len());
}

#[test]
fn timers_and_messages_do_not_starve_each_other() {
    let mut harness = Harness::with_options(VatOptions { slice_fuel: 1, ..VatOptions::default() }, &[]);
    let endless_timer = Program::new().report_word(Literal(7)).set_timer(Literal(7), 0);
    let vat = harness.spawn_contract(&[(InputKind::Timer, endless_timer)]);
    harness.deliver(create_call(vat, &Program::new().set_timer(Literal(7), 0)));
    (0..1000).for_each(|_| harness.deliver(create_report_message(vat, 8)));
    harness.run_iteration();
    harness.output.clear();
    harness.run_iteration();
    assert_eq!(get_reports(&harness.output)[..6], [7, 8, 7, 8, 7, 8]);
}

/// A model of one worker, in which time passes with the fuel that turns use.
const FUEL_PER_US: u64 = 5000;
/// A slice and a job of the long lane. More comes only from an extended turn, which has a thread of its own.
const MAX_ITERATION_FUEL: u64 = 25_000_000;
const ITERATION_US: u64 = 100;
/// The commit and the network between two turns of one request.
const HOP_US: u64 = 1000;
const HOP_COUNT: u64 = 7;

/// Returns the p99 latency of requests that take [`HOP_COUNT`] turns, beside another account's endless `program`.
fn simulate_p99_us(harness: Harness, program: Option<Program>, duration_us: u64) -> u64 {
    simulate_p99_us_with_jobs(harness, program, duration_us, JobModel::ExtendedOnOwnThread)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum JobModel {
    /// Every job runs at once, and all of its fuel delays the worker.
    OnWorkerThread,
    /// Only [`MAX_ITERATION_FUEL`] of an iteration delays the worker.
    ExtendedOnOwnThread,
    /// No job ends, and all other fuel delays the worker.
    NeverFinished,
}

fn simulate_p99_us_with_jobs(mut harness: Harness, program: Option<Program>, duration_us: u64, jobs: JobModel) -> u64 {
    let vats: [VatId; 2] = [ALICE, BOB].map(|account| harness.spawn_for_account(account));
    harness.are_jobs_paused = jobs == JobModel::NeverFinished;
    let hostile_message = program.map(|program| create_call(vats[1], &program).without_reply());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    // A request is its start time and the number of turns that it has had.
    let mut hops = BTreeSet::new();
    for _ in 0..duration_us / 1000 {
        let start_us = harness.clock.now.0 + rng.random_range(0..duration_us);
        hops.insert((start_us, start_us << 8));
    }
    let mut latencies_us = Vec::new();
    let request_count = hops.len();
    while latencies_us.len() < request_count {
        for (_, request) in hops.extract_if(..(harness.clock.now.0, 0), |_| true) {
            harness.deliver(create_report_message(vats[0], request + 1));
        }
        while let Some(message) = hostile_message.as_ref().filter(|_| harness.vats.get_inbox_length(vats[1]) < 1000) {
            harness.deliver(message.clone());
        }
        let get_fuel =
            |harness: &Harness| harness.get_metric("fuel_total") + 10_000 * harness.get_metric("turns_total");
        let initial_fuel = get_fuel(&harness);
        harness.run_iteration();
        let max_fuel = if jobs == JobModel::ExtendedOnOwnThread { MAX_ITERATION_FUEL } else { u64::MAX };
        harness.advance_time(ITERATION_US + (get_fuel(&harness) - initial_fuel).min(max_fuel) / FUEL_PER_US);
        let next_hop_us = harness.clock.now.0 + HOP_US;
        for request in get_reports(&std::mem::take(&mut harness.output)) {
            if request & 0xff == HOP_COUNT {
                latencies_us.push(next_hop_us - (request >> 8));
            } else {
                hops.insert((next_hop_us, request));
            }
        }
    }
    latencies_us.sort_unstable();
    latencies_us[request_count * 99 / 100]
}

/// The clock is virtual, so the result does not depend on the machine.
#[test]
fn hostile_account_does_not_double_the_p99_of_its_neighbour() {
    let normal_us = simulate_p99_us(Harness::new(), None, SECOND_US / 2);
    let finite_turns = [1, 20_000, 200_000, 1_000_000].map(|count| (count, JobModel::OnWorkerThread));
    let endless_turns = [JobModel::ExtendedOnOwnThread, JobModel::NeverFinished].map(|jobs| (u32::MAX, jobs));
    for (iteration_count, jobs) in finite_turns.into_iter().chain(endless_turns) {
        let program = Program::new().spin_loop(iteration_count);
        let p99_us = simulate_p99_us_with_jobs(Harness::new(), Some(program), SECOND_US / 2, jobs);
        assert!(
            p99_us < 2 * normal_us,
            "{iteration_count} iterations per turn, {jobs:?}: p99 {p99_us} µs, normally {normal_us} µs"
        );
    }
}

#[test]
fn slow_turn_is_paced_by_its_time_whatever_its_fuel() {
    static CPU_TIME_MS: AtomicU64 = AtomicU64::new(0);
    let read_cpu_time = || Duration::from_millis(CPU_TIME_MS.fetch_add(20, Ordering::Relaxed));
    let options = VatOptions { read_cpu_time: Some(read_cpu_time), ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let [small_vat, large_vat] = [ALICE, BOB].map(|account| harness.spawn_for_account(account));
    harness.run_program(large_vat, Program::new().grow_memory(40));
    harness.add_busy_neighbor();
    for _ in 0..2 {
        harness.deliver(create_report_message(small_vat, 1));
        harness.deliver(create_report_message(large_vat, 2));
    }
    assert_eq!(harness.collect_reports_after(0), [1, 1, 2]);
    let pause_ms = measure_pause_ms(&mut harness, 2);
    // The pool lends at least a sixteenth of the thread.
    assert!((21..=320).contains(&pause_ms), "a turn of 20 ms has paused its account for {pause_ms} ms");
}

/// Returns the time until a program reports `expected_word`.
fn measure_pause_ms(harness: &mut Harness, expected_word: u64) -> u64 {
    let has_reported = |_: &u64| harness.collect_reports_after(1_000) == [expected_word];
    (1..10_000).find(has_reported).expect("the account stays paused")
}

#[test]
fn raised_reservation_ends_the_pause_that_a_debt_has_caused() {
    static CPU_TIME_MS: AtomicU64 = AtomicU64::new(0);
    let pauses_ms = [0, 3_000_000_000].map(|fuel_per_second| {
        let read_cpu_time = || Duration::from_millis(CPU_TIME_MS.fetch_add(200, Ordering::Relaxed));
        let options = VatOptions { read_cpu_time: Some(read_cpu_time), ..VatOptions::default() };
        let mut harness = Harness::with_options(options, &[]);
        let vat = harness.spawn_for_account(BOB);
        harness.run_program(vat, Program::new().grow_memory(40));
        harness.add_busy_neighbor();
        (1..=2).for_each(|word| harness.deliver(create_report_message(vat, word)));
        assert_eq!(harness.collect_reports_after(0), [1]);
        harness.set_quotas(BOB, Quotas { fuel_per_second, ..Quotas::default() });
        measure_pause_ms(&mut harness, 2)
    });
    // The reservation is a whole thread, which repays the 200 ms in at most as long.
    assert!(
        pauses_ms[0] > 400 && pauses_ms[1] <= 200,
        "the pauses without and with a reservation took {pauses_ms:?} ms"
    );
}

#[test]
fn status_names_the_hottest_vats() {
    let mut harness = Harness::new();
    let vats: Vec<_> = (0..12).map(|_| harness.spawn_contract(&[])).collect();
    for (index, &vat) in vats.iter().enumerate() {
        (0..index * 5 % 12).for_each(|_| harness.deliver(create_report_message(vat, 0)));
    }
    harness.run_until_idle();
    let hottest_vats = harness.get_status().hottest_vats;
    assert_eq!(hottest_vats[0].vat, vats[7]);
    assert!(hottest_vats.iter().map(|activity| activity.turn_count).eq((5..=12).rev()), "{hottest_vats:?}");
}

#[test]
fn hostile_accounts_share_one_pool_beside_a_busy_account() {
    let count_failed_turns = |account_count: u64| {
        let mut harness = Harness::new();
        let vats = Vec::from_iter((0..account_count).map(|index| harness.spawn_for_account(AccountId(100 + index))));
        harness.add_busy_neighbor();
        for &vat in &vats {
            (0..4_000).for_each(|_| harness.deliver(create_call(vat, &Program::new().abort_turn("failure"))));
        }
        count_output_of_one_second(&mut harness)
    };
    let [single_count, shared_count] = [1, 30].map(count_failed_turns);
    assert!(
        single_count < 2_500 && shared_count < single_count + 90,
        "{shared_count} turns, and {single_count} of one account"
    );
}

/// Each account's first step runs before anything is charged to it.
#[test]
fn first_steps_of_many_accounts_are_spread_and_delay_no_client() {
    for is_timer in [false, true] {
        let engine = Engine::new(EngineOptions { mode: ExecutionMode::Interpreted, ..EngineOptions::default() });
        let mut harness = Harness::with_engine(engine, VatOptions::default(), &[]);
        let step = Program::new().spin_loop(60_000).report_word(Literal(1));
        let vats = Vec::from_iter((100..200).map(|id| {
            let code = build_module(&[(InputKind::Timer, step.clone())]);
            harness.spawn_with(code, |request| request.account = AccountId(id)).0
        }));
        let honest_vat = harness.spawn_for_account(ALICE);
        for &vat in vats.iter().filter(|_| is_timer) {
            harness.run_program(vat, Program::new().set_timer(Literal(7), START_TIME_US + SECOND_US / 20));
        }
        harness.add_busy_neighbor();
        vats.iter().filter(|_| !is_timer).for_each(|&vat| harness.deliver(create_call(vat, &step).without_reply()));
        let mut step_counts = vec![harness.collect_reports_after(0).len()];
        let client_call = create_report_message(honest_vat, 2).with_sender(VatId::new(SHARD, Role::Session, 9));
        assert_eq!(get_reports(&harness.run_message(client_call)), [2]);
        step_counts.extend((0..600).map(|_| harness.collect_reports_after(5_000).len()));
        assert_eq!(step_counts.iter().sum::<usize>(), vats.len());
        let max_count = step_counts.into_iter().max().unwrap();
        assert!(max_count <= 12, "is_timer {is_timer}: {max_count} steps ran at once");
    }
}

/// A worker leaves its rounds for work whose deadline is zero.
#[test]
fn removal_of_many_vats_takes_few_slices_and_waits_for_the_rounds_beside_a_busy_account() {
    let mut harness = Harness::new();
    let vats = Vec::from_iter((0..200).map(|_| harness.spawn_for_account(BOB)));
    harness.add_busy_neighbor();
    vats.into_iter().for_each(|vat| harness.apply(|vats, context| vats.delete(vat, context)).unwrap());
    let mut deadlines = Vec::new();
    while deadlines.is_empty() || harness.vats.next_deadline() < harness.clock.now + Duration::from_millis(50) {
        harness.advance_time(4_000);
        harness.run_iteration();
        deadlines.push(harness.vats.next_deadline());
    }
    let leftover_count = deadlines.iter().filter(|&&deadline| deadline == Timestamp::ZERO).count();
    assert!(deadlines.len() < 100 && leftover_count <= 2, "{leftover_count} of {} slices left work", deadlines.len());
}

#[test]
fn usage_report_folds_its_rows_at_the_pace_of_the_pool_beside_a_busy_account() {
    let count_immediate_steps = |has_neighbor| {
        let mut harness = Harness::new();
        (0..8_000).for_each(|_| _ = harness.spawn_for_account(ALICE));
        if has_neighbor {
            harness.add_busy_neighbor();
        }
        let (start, awaited_serial) = Default::default();
        let (first_hour, end_hour, period_hours, max_row_count) = (0, u64::MAX, 1, 1);
        let query = UsageQuery {
            account: None,
            is_by_vat: true,
            first_hour,
            end_hour,
            period_hours,
            start,
            max_row_count,
            awaited_serial,
        };
        harness.apply(|vats, context| vats.query_usage(&query, context));
        let mut step_count = 0;
        while harness.vats.next_deadline() <= harness.clock.now {
            harness.apply(|vats, context| vats.maintain_usage_log(context));
            harness.run_iteration();
            assert!(!has_neighbor || harness.vats.next_deadline() > Timestamp::ZERO, "the fold has left work");
            step_count += 1;
        }
        step_count
    };
    let [idle_count, busy_count] = [false, true].map(count_immediate_steps);
    assert!(idle_count > 70 && busy_count < 50, "{busy_count} steps ran at once, and {idle_count} on an idle thread");
}

fn count_output_of_one_second(harness: &mut Harness) -> usize {
    let run_step = |_| {
        harness.advance_time(5_000);
        harness.run_until_idle().len()
    };
    (0..200).map(run_step).sum()
}

/// Its followers run on workers that other accounts use.
#[test]
fn flood_of_log_entries_is_paced_on_a_worker_without_other_accounts() {
    let count_immediate_turns = |entry_count| {
        let mut harness = Harness::new();
        let vat = harness.spawn_for_account(ALICE);
        let program = Program::new().log_text(&"x".repeat(1000)).repeat(entry_count);
        (0..200).for_each(|_| harness.deliver(create_call(vat, &program)));
        harness.run_until_idle().len()
    };
    assert_eq!(count_immediate_turns(10), 200);
    assert!(count_immediate_turns(1000) < 100);
}

#[test]
fn rate_buys_fewer_instructions_on_the_interpreter() {
    let [compiled_count, interpreted_count] = [ExecutionMode::Compiled, ExecutionMode::Interpreted].map(|mode| {
        let engine = Engine::new(EngineOptions { mode, ..EngineOptions::default() });
        let mut harness = Harness::with_engine(engine, VatOptions::default(), &[]);
        let [_, vat] = [ALICE, BOB].map(|account| harness.spawn_for_account(account));
        harness.add_busy_neighbor();
        (0..2_000).for_each(|_| harness.deliver(create_call(vat, &Program::new().spin_loop(15_000))));
        harness.run_until_idle().len()
    });
    assert!(3 * interpreted_count < compiled_count, "{interpreted_count} and {compiled_count} turns in one burst");
}

#[test]
fn rate_buys_fewer_bytes_and_ledger_calls_beside_a_busy_account() {
    let ledger = ObjectReference::new(VatId::new(SHARD, Role::Ledger, 99), 1);
    let send = || Send::to(load_handle(CONTENT_ADDRESS));
    let large_call = Program::new().send_call(Send { payload: [Literal(0), Literal(16_000)], ..send() });
    let many_calls = (0..20).fold(Program::new(), |program, _| program.send_call(send()));
    for (program, min_factor) in [(large_call, 3), (many_calls, 2)] {
        let count_messages = |has_neighbor| {
            let mut harness = Harness::new();
            let vat = harness.spawn_for_account(BOB);
            if has_neighbor {
                harness.add_busy_neighbor();
            }
            let mut call = create_call(vat, &program);
            call.references.push(Reference::Object(ledger.clone()));
            (0..100).for_each(|_| harness.deliver(call.clone()));
            harness.run_until_idle().iter().filter(|message| message.receiver() == ledger.vat).count()
        };
        let [whole_count, reduced_count] = [false, true].map(count_messages);
        assert!(
            min_factor * reduced_count < whole_count,
            "{reduced_count} calls beside a busy account, otherwise {whole_count}"
        );
    }
}

#[test]
fn calls_of_clients_and_offers_of_other_accounts_never_wait_for_the_pool() {
    for (role, account, is_paid) in [
        (Role::Session, BOB, true),
        (Role::Escrow, ALICE, true),
        (Role::Escrow, BOB, false),
        (Role::Contract, ALICE, false),
    ] {
        let mut harness = Harness::new();
        let vat = harness.spawn_for_account(BOB);
        harness.add_busy_neighbor();
        let call = create_call(vat, &Program::new().spin_loop(20_000)).with_sender(VatId::new(SHARD, role, 9));
        (0..2_000).for_each(|_| harness.deliver(kenvat_protocol::message::Message { account, ..call.clone() }));
        assert_eq!(harness.run_until_idle().len() == 2_000, is_paid, "{role:?} of {account}");
    }
}
