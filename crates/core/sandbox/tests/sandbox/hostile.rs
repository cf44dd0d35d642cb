//! Contracts that try to exceed their limits, evade the barrier or observe other vats.

use kenvat_sandbox::{Trap, TurnFailure, TurnOutcome};

use crate::fixture::{LIMITS, MODES, TestVat, WRITE_FLAG, assert_memory_eq, build_contract, create_executor};

const OUT_OF_FUEL: TurnFailure = TurnFailure::OutOfFuel { limit: LIMITS.max_fuel };

/// Runs `body` after a write, on all engines. They must agree, and a failure must leave no change.
#[track_caller]
fn run_on_all_engines(definitions: &str, body: &str) -> TurnOutcome {
    let definitions = format!("(memory 2) (global $count (mut i32) (i32.const 0)) (func $body {body}) {definitions}");
    let code = build_contract(
        &definitions,
        "(global.set $count (i32.const 1)) (i32.store (i32.const 70000) (i32.const 1)) (call $body)",
    );
    let [interpreted, paths, compiled] = MODES.map(|mode| {
        let mut executor = create_executor(mode);
        // Path code exists only for what has run before.
        TestVat::new(&executor, &code).run_turn(&mut executor, 0);
        let mut vat = TestVat::new(&executor, &code);
        let initial_memory = vat.dump_memory(&mut executor);
        let (outcome, _) = vat.run_turn(&mut executor, 0);
        if outcome.result.is_err() {
            assert_memory_eq(&vat.dump_memory(&mut executor), &initial_memory);
            assert_eq!(vat.save_checkpoint(&mut executor), 0);
        }
        outcome
    });
    assert_eq!([&interpreted, &paths], [&compiled; 2], "{body:.200}");
    compiled
}

#[track_caller]
fn assert_fails(definitions: &str, body: &str, expected_failure: impl Into<TurnFailure>) {
    assert_eq!(run_on_all_engines(definitions, body).result, Err(expected_failure.into()), "{body:.200}");
}

#[test]
fn endless_loops_run_out_of_fuel() {
    for body in [
        "(loop (br 0))",
        "(loop (block (br_table 0 1 (i32.const 5))))",
        "(i32.const 0) (loop (param i32) (br 0))",
        "(loop (block (result i32 i32 i32) (i32.const 0) (block (result i32 i32 i32)
            (br_table 0 1 (memory.size) (memory.size) (memory.size) (global.get $count))) (drop)) (br 0))",
        "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 131072)) (br 0))",
        "(loop (memory.copy (i32.const 0) (i32.const 1) (i32.const 65000)) (br 0))",
        "(loop (drop (memory.grow (i32.const 0))) (br 0))",
        &format!("(loop (drop (call $syscall (i32.const {}) (i32.const 0))) (br 0))", WRITE_FLAG | 131_072),
    ] {
        assert_fails("", body, OUT_OF_FUEL);
    }
}

#[test]
fn exponential_call_tree_without_loops_runs_out_of_fuel() {
    let callers = (1..=200).map(|index| format!("(func $f{index} (call $f{0}) (call $f{0}))", index - 1));
    assert_fails(&format!("(func $f0) {}", callers.collect::<String>()), "(call $f200)", OUT_OF_FUEL);
}

#[test]
fn fuel_covers_the_executed_path_whichever_branch_takes_it() {
    let work = "nop ".repeat(5_000);
    for body in [
        format!("(if (global.get $count) (then {work}) (else nop)) {work}"),
        format!("(if (i32.eqz (global.get $count)) (then return) (else {work})) {work}"),
        format!("{work} (if (i32.eqz (global.get $count)) (then unreachable)) {work}"),
        format!("(block {work} (br_if 0 (global.get $count)) unreachable) {work}"),
        format!("(block (block {work} (br_table 0 1 (global.get $count))) return) {work}"),
        format!("(block {work} (loop (loop (br 2))) unreachable) {work}"),
        format!("(loop {work} (loop {work}))"),
        "(call $small)".repeat(100),
    ] {
        let outcome = run_on_all_engines(&format!("(func $small {})", "nop ".repeat(100)), &body);
        assert_eq!(outcome.result, Ok(()));
        assert!((10_000..12_000).contains(&outcome.fuel_used), "{} for {body:.60}", outcome.fuel_used);
    }
}

#[test]
fn pointer_chasing_costs_more_in_a_large_heap() {
    let body = format!("i32.const 0 {} drop", "i32.load ".repeat(1_000));
    let mut executor = create_executor(MODES[0]);
    for (page_count, is_fuel_scaled, fuel_per_load) in
        [(32, true, 12), (33, true, 24), (300, true, 48), (513, true, 96), (513, false, 12)]
    {
        let growth = format!("(drop (memory.grow (i32.sub (i32.const {page_count}) (memory.size))))");
        let mut vat = TestVat::new(&executor, &build_contract("(memory 1)", &(growth + &body)));
        vat.limits.is_fuel_scaled = is_fuel_scaled;
        vat.run_turn(&mut executor, 0);
        assert_eq!(vat.run_turn(&mut executor, 0).0.fuel_used / 1_000, fuel_per_load);
    }
}

#[test]
fn unbounded_recursion_overflows_at_the_same_depth() {
    let load_floats = (0..900).map(|index| format!("(f64.load (i32.const {}))", index * 8)).collect::<String>();
    let large_frame = format!("(func $f (result f64) {load_floats} (call $f) {})", "f64.add ".repeat(900));
    for definitions in [
        "(func $f (call $f))",
        "(func $f (call $g)) (func $g (call $h)) (func $h (call $f))",
        "(table funcref (elem $f)) (func $f (call $g)) (func $g (call_indirect (i32.const 0)))",
        &large_frame,
    ] {
        assert_fails(definitions, "(call $f) return", Trap::StackOverflow);
    }
}

#[test]
fn overflow_of_the_stack_in_scratch_memory_is_reported_as_one() {
    let allocate_frame = "(global.set $pointer (i32.sub (global.get $pointer) (i32.const 2048)))";
    let definitions = format!(
        "(memory 2) (global $pointer (mut i32) (i32.const 65536))
         (func $recurse {allocate_frame} (i32.store offset=8 (global.get $pointer) (i32.const 1)) (call $recurse))
         (func $recurse_with_leaf {allocate_frame}
            (drop (i32.load (i32.sub (global.get $pointer) (i32.const 16)))) (call $recurse_with_leaf))"
    );
    for (body, expected_trap) in [
        ("(call $recurse)", Trap::ScratchStackOverflow),
        ("(call $recurse_with_leaf)", Trap::ScratchStackOverflow),
        (&format!("{allocate_frame} (drop (i32.load (i32.const -16)))"), Trap::MemoryOutOfBounds),
    ] {
        for mode in MODES {
            let mut executor = create_executor(mode);
            let (outcome, _) = TestVat::new(&executor, &build_contract(&definitions, body)).run_turn(&mut executor, 0);
            assert_eq!(outcome.result, Err(expected_trap.into()), "{body} in mode {mode:?}");
        }
    }
}

#[test]
fn long_call_chain_without_recursion_overflows() {
    let locals = " i64".repeat(200);
    let callers = (1..=200).map(|index| format!("(func $f{index} (local{locals}) (call $f{}))", index - 1));
    assert_fails(&format!("(func $f0) {}", callers.collect::<String>()), "(call $f200)", Trap::StackOverflow);
}

#[test]
fn indirect_recursion_through_a_deeply_called_function_counts_only_its_frames() {
    let locals = " i64".repeat(200);
    let callers =
        String::from_iter((1..=8).map(|index| format!("(func $f{index} (local{locals}) (call $f{}))", index - 1)));
    let definitions = format!(
        "(table funcref (elem $recurse)) (func $f0 (call $dispatch (i32.const 0))) {callers}
         (func $dispatch (param i32) (call_indirect (param i32) (local.get 0) (i32.const 0)))
         (func $recurse (param i32) (if (local.get 0) (then (call $dispatch (i32.sub (local.get 0) (i32.const 1))))))"
    );
    assert_eq!(run_on_all_engines(&definitions, "(call $f8) (call $dispatch (i32.const 1000))").result, Ok(()));
    assert_fails(&definitions, "(call $f8) (call $dispatch (i32.const 2000))", Trap::StackOverflow);
}

#[test]
fn repeated_recursion_within_the_stack_limit_succeeds() {
    let function = "(func $f (param i32) (if (local.get 0) (then (call $f (i32.sub (local.get 0) (i32.const 1))))))";
    assert_eq!(run_on_all_engines(function, &"(call $f (i32.const 2500))".repeat(3)).result, Ok(()));
}

#[test]
fn accesses_beyond_the_memory_trap() {
    for address in [131_069u32, 131_072, 5 << 20, 1 << 31, u32::MAX - 3, u32::MAX] {
        let unknown_address = format!("(i32.mul (global.get $count) (i32.const {address}))");
        for body in [
            format!("(drop (i32.load {unknown_address}))"),
            format!("(i32.store (i32.const {address}) (i32.const -1))"),
            format!("(i32.store {unknown_address} (i32.const -1))"),
            format!("(i32.store offset={} {unknown_address} (i32.const -1))", 70_000u32.wrapping_sub(address)),
            format!("(memory.fill {unknown_address} (i32.const 1) (i32.const 4))"),
            format!("(memory.fill (i32.const 65000) (i32.const 1) {unknown_address})"),
            format!("(memory.copy (i32.const 70000) {unknown_address} (i32.const 4))"),
            format!("(drop (call $syscall (i32.const 4) {unknown_address}))"),
            format!("(drop (call $syscall (i32.const {}) {unknown_address}))", WRITE_FLAG | 4),
        ] {
            assert_fails("", &body, Trap::MemoryOutOfBounds);
        }
    }
}

#[test]
fn traps_are_reported_by_kind() {
    assert_fails("", "unreachable", Trap::Unreachable);
    assert_fails("", "(drop (i32.div_u (i32.const 1) (i32.const 0)))", Trap::Arithmetic);
    assert_fails("", "(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", Trap::Arithmetic);
    assert_fails("", "(drop (i32.trunc_f32_s (f32.const nan)))", Trap::Arithmetic);
    for index in 0..3 {
        let body = format!("(call_indirect (i32.const {index}))");
        assert_fails("(table 2 funcref) (elem (i32.const 0) $syscall)", &body, Trap::InvalidIndirectCall);
    }
}

#[test]
fn growth_and_writes_beyond_the_limits_fail_the_turn() {
    let limit_bytes = LIMITS.max_heap_bytes;
    let failure = TurnFailure::HeapLimitExceeded { requested_bytes: 1_102 << 16, limit_bytes };
    assert_fails("", "(loop (drop (memory.grow (i32.const 100))) (br 0))", failure);
    let failure = TurnFailure::HeapLimitExceeded { requested_bytes: u64::from(u32::MAX) << 16, limit_bytes };
    assert_fails("", "(drop (memory.grow (i32.const -1)))", failure);
    let body = "(drop (memory.grow (i32.const 500))) (memory.fill (i32.const 0) (i32.const 1) (i32.const 30000000))";
    assert_fails("", body, TurnFailure::WriteLimitExceeded { limit_bytes: LIMITS.max_written_bytes });
}

#[test]
fn no_memory_carries_data_to_another_vat() {
    let writer_code = build_contract(
        r#"(memory 2) (data (i32.const 100000) "secret constant")"#,
        "(drop (memory.grow (i32.and (local.get $input) (i32.const 1))))
         (i64.store (i32.const 0) (i64.const -1))
         (memory.fill (i32.const 60000) (i32.const 255) (i32.const 8000))
         (i64.store (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 8)) (i64.const -1))
         (if (i32.and (local.get $input) (i32.const 2)) (then unreachable))",
    );
    for mode in MODES {
        let mut executor = create_executor(mode);
        // Enough distinct modules that some share the writer's workspace for each input.
        for index in 0..200 {
            TestVat::new(&executor, &writer_code).run_turn(&mut executor, index / 50);
            let body = format!(
                "(drop (i32.const {index})) (drop (memory.grow (i32.const 1)))
                 (drop (call $syscall (i32.const 196608) (i32.const 0)))"
            );
            let (_, messages) =
                TestVat::new(&executor, &build_contract("(memory 2)", &body)).run_turn(&mut executor, 0);
            assert_memory_eq(&messages[0], &vec![0; 196_608]);
        }
    }
}

#[test]
fn memory_of_undone_growth_cannot_be_written() {
    let size_bytes = 40 << 16;
    let code = build_contract(
        "(memory 40)",
        "(if (i32.eqz (local.get $input)) (then (drop (memory.grow (i32.const 1))) unreachable))
         (i64.store (local.get $input) (i64.const -1))",
    );
    for mode in MODES {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, &code);
        let initial_memory = vat.dump_memory(&mut executor);
        assert_eq!(vat.run_turn(&mut executor, 0).0.result, Err(Trap::Unreachable.into()));
        for address in [size_bytes - 4, size_bytes, size_bytes + 1_000] {
            assert_eq!(vat.run_turn(&mut executor, address).0.result, Err(Trap::MemoryOutOfBounds.into()));
        }
        assert_memory_eq(&vat.dump_memory(&mut executor), &initial_memory);
        assert_eq!(vat.save_checkpoint(&mut executor), 0);
    }
}

#[test]
fn address_may_be_computed_before_the_growth_that_makes_it_valid() {
    let (function, address) = ("(func $grow (result i32) (memory.grow (i32.const 1)))", "(i32.const 140000)");
    for value in ["(memory.grow (i32.const 1))", "(call $grow)", "(local.set $pointer (i32.const 0)) (call $grow)"] {
        let body = format!("(local $pointer i32) (i32.store (local.tee $pointer {address}) {value})");
        assert_eq!(run_on_all_engines(function, &body).result, Ok(()));
    }
}
