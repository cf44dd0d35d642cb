//! Prints the nanoseconds per unit of fuel of endless loops that are built to be slow for their fuel, on each engine.

use std::time::Instant;

use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode, Executor, Guest, Heap, Host, TurnFailure, TurnLimits};

const LIMITS: TurnLimits =
    TurnLimits { max_fuel: 200_000_000, is_fuel_scaled: true, max_heap_bytes: 64 << 20, max_written_bytes: 64 << 20 };
/// Leaves 32 unpredictable bits on the operand stack.
const RANDOM_BITS: &str = "(i32.wrap_i64 (i64.shr_u (local.tee $state
    (i64.add (i64.mul (local.get $state) (i64.const 6364136223846793005)) (i64.const 1))) (i64.const 32)))";

struct IdleHost;

impl Host for IdleHost {
    fn handle_syscall(&mut self, _: u32, _: u32, _: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        Ok(0)
    }
}

/// Returns a jump to a random one of `case_count` cases, each of which runs `case` and repeats the loop.
fn format_switch(case_count: usize, case: &str) -> String {
    let targets = String::from_iter((0..case_count).map(|depth| format!("{depth} ")));
    let (blocks, cases) = ("block ".repeat(case_count), format!("end {case} br $next ").repeat(case_count));
    format!("{blocks} {RANDOM_BITS} i32.const {} i32.and br_table {targets} {cases}", case_count - 1)
}

fn list_loop_bodies() -> Vec<(&'static str, String)> {
    let increment = "(local.set $count (i32.add (local.get $count) (i32.const 1)))";
    let test_bit = |bit| format!("(block (br_if 0 (i32.and (local.get $bits) (i32.const {bit}))) {increment})");
    let branches = String::from_iter((0..30).map(|index| test_bit(1 << index)));
    let random_load = format!(
        "(local.set $count (i32.load (i32.and (i32.add (local.get $count) {RANDOM_BITS}) (i32.const 0x1ffffc))))"
    );
    vec![
        ("empty loop", String::new()),
        ("1,000 nested blocks", format!("{} br $next {}", "block ".repeat(1_000), "end ".repeat(1_000))),
        ("30 random branches", format!("(local.set $bits {RANDOM_BITS}) {branches}")),
        ("random switch of 2", format_switch(2, increment)),
        ("random switch of 16", format_switch(16, increment)),
        ("random switch of 512", format_switch(512, increment)),
        ("random switch of 512 long cases", format_switch(512, &increment.repeat(10))),
        ("dependent random loads", random_load.repeat(8)),
        (
            "divisions",
            "(local.set $state (i64.div_u (i64.const -1) (i64.or (local.get $state) (i64.const 3))))".repeat(8),
        ),
    ]
}

fn measure_loop(body: &str, mode: ExecutionMode) -> f64 {
    let text = format!(
        r#"(module (memory (export "memory") 32)
            (func (export "kenvat_turn") (param $count i32) (local $state i64) (local $bits i32)
                (loop $next (i32.store (i32.const 0) (local.get $count)) {body} (br $next))))"#
    );
    let mut executor = Executor::new(Engine::new(EngineOptions { mode, ..EngineOptions::default() }));
    let module =
        executor.engine().load_module(&wat::parse_str(text).expect("the text is valid")).expect("it is allowed");
    let rates = (0..3).map(|_| {
        let start = Instant::now();
        let outcome = executor.run_turn(&mut Heap::new(&module), 0, LIMITS, &mut IdleHost);
        start.elapsed().as_nanos() as f64 / outcome.fuel_used as f64
    });
    rates.fold(f64::INFINITY, f64::min)
}

fn main() {
    println!("{:32} interpreter  path code  Cranelift", "ns per fuel");
    for (name, body) in list_loop_bodies() {
        let modes = [ExecutionMode::Interpreted, ExecutionMode::EagerPaths, ExecutionMode::Compiled];
        let [interpreted, paths, compiled] = modes.map(|mode| measure_loop(&body, mode));
        println!("{name:32} {interpreted:11.2} {paths:10.2} {compiled:10.2}");
    }
}
