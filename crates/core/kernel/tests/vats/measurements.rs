//! The figures in the journal. Run them with
//! `cargo test --release -p kenvat-kernel --test vats -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::Status;
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::*;

fn create_compiled_harness(options: VatOptions) -> Harness {
    let engine = Engine::new(EngineOptions { mode: ExecutionMode::Compiled, ..EngineOptions::default() });
    Harness::with_engine(engine, options, &[])
}

#[test]
#[ignore = "a measurement"]
fn measure_turn_cost() {
    const BATCH_COUNT: usize = 20_000;
    const TURNS_PER_BATCH: usize = 32;
    for vat_count in [1, 2000, 40_000] {
        let mut harness = create_compiled_harness(VatOptions::default());
        let code = build_module(&[]);
        let vats: Vec<_> = (0..vat_count).map(|_| harness.spawn_with(code.clone(), |_| {}).0).collect();
        let program = Program::new().add_to_counter(Literal(1));
        let (mut rng, mut elapsed, mut log_bytes) = (ChaCha8Rng::seed_from_u64(0), Duration::ZERO, 0);
        for _ in 0..BATCH_COUNT {
            let calls = [(); TURNS_PER_BATCH].map(|()| create_call(vats[rng.random_range(0..vat_count)], &program));
            let start = Instant::now();
            calls.into_iter().for_each(|call| harness.deliver(call));
            harness.run_slice();
            log_bytes += harness.take_batch();
            elapsed += start.elapsed();
            assert_eq!(harness.run_until_idle().len(), TURNS_PER_BATCH);
        }
        let turn_count = BATCH_COUNT * TURNS_PER_BATCH;
        let (turn_time, turn_bytes) = (elapsed / turn_count as u32, log_bytes as f64 / turn_count as f64);
        let vat_bytes = harness.get_metric("resident_vat_bytes") / vat_count as u64;
        println!("{vat_count} vats of {vat_bytes} bytes: {turn_time:?} and {turn_bytes:.1} log bytes per turn");
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_two_million_timers() {
    let mut harness = create_compiled_harness(VatOptions::default());
    let ledger = harness.spawn_ledger();
    let (start, mut log_bytes) = (Instant::now(), 0);
    for index in 1..=2000 {
        let program = Program::new().set_timer(REPETITION, START_TIME_US + index * SECOND_US).repeat(1000);
        harness.deliver(create_call(ledger, &program));
        log_bytes += harness.run_iteration();
    }
    let resident_bytes = harness.get_metric("resident_vat_bytes");
    println!("set in {:?} with {log_bytes} log bytes and {resident_bytes} resident bytes", start.elapsed());
    let start = Instant::now();
    harness.fail_over();
    harness.read_counter(ledger);
    println!("failover and first call in {:?}", start.elapsed());
    harness.collect_reports_after(2000 * SECOND_US);
    println!("fired in {:?}", start.elapsed());
    assert_eq!(harness.get_metric("turns_total"), 2_000_001);
}

#[test]
#[ignore = "a measurement"]
fn measure_time_of_a_whole_fuel_limit() {
    let dependent_load = "(local.set $seed (i32.add (i32.mul (local.get $seed) (i32.const 1664525))
        (i32.load offset=65536 (i32.shr_u (local.get $seed) (i32.const 5)))))";
    for (name, body) in [("empty loop", ""), ("dependent loads over 128 MiB", dependent_load)] {
        // The first 33 turns fill the memory.
        let text = format!(
            r#"(memory (export "memory") 1) (global $end (mut i32) (i32.const 65536))
            (func (export "kenvat_turn") (param $seed i32)
              (if (i32.lt_u (global.get $end) (i32.const 0x8400000)) (then
                (drop (memory.grow (i32.const 64)))
                (memory.fill (global.get $end) (i32.const 1) (i32.const 0x400000))
                (global.set $end (i32.add (global.get $end) (i32.const 0x400000)))
                (return)))
              (loop $again {body} (br $again)))"#
        );
        let mut harness = create_compiled_harness(VatOptions::default());
        let call = create_call(harness.spawn_with(wat::parse_str(text).unwrap().into(), |_| {}).0, &Program::new());
        (0..32).for_each(|_| assert_eq!(harness.run_message(call.clone()), []));
        let durations = [(); 3].map(|()| {
            let start = Instant::now();
            assert_error(&harness.run_message(call.clone()), Status::TurnFailed, "max_fuel");
            start.elapsed()
        });
        println!("{name}: {durations:?}");
    }
}

/// Runs until idle. Returns the longest time of one quantum with its batch, which excludes the jobs.
fn measure_longest_step_ms(harness: &mut Harness) -> f64 {
    let mut longest_ms = 0.0;
    harness.are_jobs_paused = true;
    while harness.vats.next_deadline() <= harness.clock.now {
        let start = Instant::now();
        harness.run_slice();
        harness.take_batch();
        longest_ms = (start.elapsed().as_secs_f64() * 1000.0).max(longest_ms);
        while harness.commit_batch() || harness.runtime.run_next_job() {}
    }
    longest_ms
}

#[test]
#[ignore = "a measurement"]
fn measure_worker_stall_of_interpreted_turns() {
    let fill_heap = |page_count: u64| Program::new().grow_memory(page_count).fill_memory(3 << 16, 1, page_count << 16);
    for (name, program) in [
        ("endless loop", Program::new().spin_loop(u32::MAX)),
        ("endless growth", Program::new().grow_memory(16).repeat(1_000)),
        ("stack overflow", Program::new().overflow_stack()),
        ("2,000 messages", Program::new().report_word(Literal(1)).repeat(2_000)),
        ("6 MiB written and undone", fill_heap(96).abort_turn("failure")),
        ("6 MiB written", fill_heap(96)),
    ] {
        for max_inline_fuel in [u64::MAX, VatOptions::default().max_inline_fuel] {
            let times_ms = [(); 3].map(|()| {
                let options = VatOptions { max_inline_fuel, slice_fuel: 1, ..VatOptions::default() };
                let mut harness = Harness::with_options(options, &[]);
                let vat = harness.spawn_contract(&[]);
                harness.deliver(create_call(vat, &program));
                let turn_ms = measure_longest_step_ms(&mut harness);
                harness.fail_over();
                harness.deliver(create_call(vat, &Program::new()));
                (turn_ms, measure_longest_step_ms(&mut harness))
            });
            println!("{name}, max_inline_fuel {max_inline_fuel}: (turn, reload) {times_ms:.1?} ms");
        }
    }
}
