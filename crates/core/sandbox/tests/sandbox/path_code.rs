//! Sequences of turns in which path code exists, and hands over to the interpreter at varying instructions.

use kenvat_sandbox::{Trap, TurnFailure, TurnOutcome};
use proptest::prelude::*;

use crate::arbitrary_modules::{SEND_WORD, generate_arbitrary_contract};
use crate::fixture::{LIMITS, MODES, TestVat, assert_memory_eq, build_contract, create_executor};

/// Runs `turns`, each an input and a fuel limit, on all engines. Compares the outcome, the messages and the checkpoint
/// after each turn, and the memory at the end. Returns the outcomes.
fn compare_turns(code: &[u8], turns: impl IntoIterator<Item = (u32, u64)>) -> Vec<TurnOutcome> {
    let mut workers = MODES.map(create_executor).map(|executor| (TestVat::new(&executor, code), executor));
    let outcomes = Vec::from_iter(turns.into_iter().map(|(input, max_fuel)| {
        let [interpreted, other_engines @ ..] = workers.each_mut().map(|(vat, executor)| {
            vat.limits.max_fuel = max_fuel;
            let (outcome, messages) = vat.run_turn(executor, input);
            vat.save_checkpoint(executor);
            (outcome, messages, (&vat.header, &vat.patches))
        });
        for (mode, other) in MODES[1..].iter().zip(other_engines) {
            assert_eq!(other.0, interpreted.0, "outcome of input {input} with max_fuel {max_fuel} in mode {mode:?}");
            assert_eq!(other.1, interpreted.1, "messages of input {input} in mode {mode:?}");
            assert!(other.2 == interpreted.2, "the checkpoint after input {input} differs in mode {mode:?}");
        }
        assert!(!matches!(interpreted.0.result, Err(TurnFailure::Internal(_))), "{:?}", interpreted.0);
        interpreted.0
    }));
    let memories = workers.map(|(mut vat, mut executor)| {
        vat.limits = LIMITS;
        let memory = vat.try_dump_memory(&mut executor);
        let mut executor = create_executor(MODES[0]);
        vat.rebuild_heap(&mut executor);
        assert_memory_eq(&vat.try_dump_memory(&mut executor), &memory);
        memory
    });
    memories[1..].iter().for_each(|memory| assert_memory_eq(memory, &memories[0]));
    outcomes
}

fn compare_inputs(code: &[u8], inputs: impl IntoIterator<Item = u32>) -> Vec<TurnOutcome> {
    compare_turns(code, inputs.into_iter().map(|input| (input, LIMITS.max_fuel)))
}

proptest! {
    #[test]
    fn engines_agree_on_every_function_of_arbitrary_modules(
        entropy in prop::collection::vec(any::<u8>(), 8_000).no_shrink(),
        turns in prop::collection::vec((0..10_u32, 0..1_u32 << 24, 0..24_u32, 0..17_u32), 64).no_shrink(),
    ) {
        let engine = create_executor(MODES[0]).engine().clone();
        if let Some(code) = generate_arbitrary_contract(&entropy).filter(|code| engine.load_module(code).is_ok()) {
            compare_turns(&code, turns.into_iter().map(|(function_index, bits, shift, fuel_shift)| {
                (function_index << 24 | bits >> shift, 100_000 >> fuel_shift.saturating_sub(8))
            }));
        }
    }
}

#[test]
fn accesses_trap_exactly_at_the_end_of_the_memory() {
    // The first access lets path code omit the bounds check of the second.
    for (store, load, width) in [("i64.store", "i64.load", 8), ("i64.store8", "i64.load8_s", 1)] {
        for offset in [0, 119, 120, 121, 128, 65_536, 0x7fff_ffff, 0x8000_0000, u32::MAX - 7, u32::MAX] {
            let body = format!(
                "(if (i32.eqz (local.get $input)) (then return))
                 (i64.store (i32.const 0) (i64.load8_u (local.get $input)))
                 (i64.store (i32.const 0) ({load} offset={offset} (local.get $input)))
                 ({store} offset={offset} (local.get $input) (i64.extend_i32_u (local.get $input))) {SEND_WORD}"
            );
            let first_invalid = 131_073_u32.wrapping_sub(offset).wrapping_sub(width);
            let near_end = (0..140).rev().map(|distance| (first_invalid + 2).wrapping_sub(distance));
            let inputs = Vec::from_iter([8, 8, u32::MAX - 1, 1 << 31].into_iter().chain(near_end));
            let outcomes = compare_inputs(&build_contract("(memory 2)", &body), inputs.iter().copied());
            for (&input, outcome) in inputs.iter().zip(outcomes) {
                let is_valid = u64::from(input) + u64::from(offset) + u64::from(width) <= 131_072;
                let expected = if is_valid { Ok(()) } else { Err(Trap::MemoryOutOfBounds.into()) };
                assert_eq!(outcome.result, expected, "{store} offset={offset} at address {input}");
            }
        }
    }
}

#[test]
fn bounds_follow_growth_in_a_callee_and_its_undoing() {
    let definitions = "(memory 2) (func $grow (param i32) (drop (memory.grow (local.get 0))))";
    let body = "(local $address i32)
        (local.set $address (i32.shl (memory.size) (i32.const 16)))
        (call $grow (i32.and (local.get $input) (i32.const 1)))
        (i32.store offset=100 (local.get $address) (i32.const 7))
        (if (i32.and (local.get $input) (i32.const 2)) (then unreachable))";
    let outcomes = compare_inputs(&build_contract(definitions, body), [1, 1, 0, 3, 0, 3, 1, 2]);
    assert_eq!(
        Vec::from_iter(outcomes.iter().map(|outcome| u8::from(outcome.result.is_ok()))),
        [1, 1, 0, 0, 0, 0, 1, 0]
    );
}

#[test]
fn nested_frames_survive_an_exit_at_any_depth_and_any_fuel_limit() {
    // Each input takes another of 40 branches and table entries, which is more than path code has cases for.
    let leaves = String::from_iter((0..40).map(|index| {
        format!(
            "(func (type $leaf) (i64.store (i32.const {}) (local.get 0)) local.get 0 i64.const {index})",
            65_536 + 60 * index
        )
    }));
    let [indexes, labels] = [1..41, 0..40].map(|range| String::from_iter(range.map(|index| format!("{index} "))));
    let definitions = format!(
        "(memory 2) (type $leaf (func (param i64) (result i64 i64))) {leaves} (table funcref (elem {indexes}))
         (func $recurse (param $depth i32) (param $case i32) (result i64) (local $saved i64) (local {})
            (local.set $saved (i64.extend_i32_u (i32.mul (local.get $depth) (i32.const 77))))
            (if (result i64) (local.get $depth)
                (then (call $recurse (i32.sub (local.get $depth) (i32.const 1)) (local.get $case)))
                (else {} (br_table {labels} (i64.const 5) (local.get $case)) {}))
            (i64.add (local.get $saved)) (call_indirect (type $leaf) (local.get $case)) i64.rotl)",
        "i64 ".repeat(70),
        "i64.const 9 block (result i64) ".repeat(40),
        "end i64.mul ".repeat(40),
    );
    let body = format!(
        "(i64.store (i32.const 0) (call $recurse (i32.shr_u (local.get $input) (i32.const 8))
            (i32.and (local.get $input) (i32.const 255)))) {SEND_WORD}"
    );
    let code = build_contract(&definitions, &body);
    let outcomes = compare_inputs(&code, (0..500).map(|depth| depth << 8 | (depth * 7 % 41)));
    assert_eq!(outcomes[100].result, Ok(()));
    assert_eq!(outcomes[499].result, Err(Trap::StackOverflow.into()));

    let fuel_used = compare_inputs(&code, [3 << 8])[0].fuel_used;
    let outcomes = compare_turns(&code, (0..=fuel_used).rev().map(|max_fuel| (3 << 8, max_fuel)));
    assert_eq!(outcomes.iter().filter(|outcome| outcome.result.is_ok()).count(), 1);
}

#[test]
fn largest_frames_overflow_at_the_same_depth() {
    let definitions = format!(
        "(memory 1) (func $recurse (param $depth i32) (result i32) (local {})
            {} (if (result i32) (local.get $depth)
                (then (call $recurse (i32.sub (local.get $depth) (i32.const 1)))) (else (i32.const 0)))
            {} (local.set 2047 (i32.const 1)))",
        "i32 ".repeat(2_047),
        "(i32.add (local.get 2047) (i32.const 1)) ".repeat(1_020),
        "i32.add ".repeat(1_020),
    );
    let body = format!("(i32.store (i32.const 0) (call $recurse (local.get $input))) {SEND_WORD}");
    let outcomes = compare_inputs(&build_contract(&definitions, &body), 0..14);
    assert_eq!((&outcomes[9].result, &outcomes[13].result), (&Ok(()), &Err(Trap::StackOverflow.into())));
}
