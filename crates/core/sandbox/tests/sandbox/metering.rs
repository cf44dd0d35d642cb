//! Fuel covers every instruction that runs, and little that does not.

use arbitrary::{Result, Unstructured};
use proptest::prelude::*;

use crate::fixture::{MODES, TestVat, build_contract, create_executor};

const FUNCTION_COUNT: u32 = 3;
const MAX_DEPTH: u32 = 4;
const COUNTING_INSTRUCTION_COUNT: u32 = 4;
/// Leaves a random number below 8 on the operand stack.
const RANDOM_CHOICE: &str =
    "(global.set $state (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (i32.const 1013904223)))
    (i32.shr_u (global.get $state) (i32.const 29))";
const RANDOM_CHOICE_INSTRUCTION_COUNT: u32 = 9;
/// The calls and the syscall with which a turn reports its count.
const MIN_REPORT_FUEL: u64 = 64;

/// Returns `instruction_count` instructions, which add their number and `following_count` to `$count`.
fn format_work(instruction_count: u32, following_count: u32) -> String {
    let total = COUNTING_INSTRUCTION_COUNT + instruction_count + following_count;
    format!(
        "(global.set $count (i32.add (global.get $count) (i32.const {total}))) {}",
        "nop ".repeat(instruction_count as usize)
    )
}

/// Generates terminating code that counts the instructions which it runs, except for some that only structure it.
fn generate_statements(entropy: &mut Unstructured<'_>, function_index: u32, depth: u32) -> Result<String> {
    let mut text = String::new();
    for _ in 0..entropy.int_in_range(1..=4)? {
        let choice = format!("{} {RANDOM_CHOICE}", format_work(0, RANDOM_CHOICE_INSTRUCTION_COUNT + 1));
        let condition = format!("{choice} i32.const 1 i32.and");
        let labels = [(); 3].map(|()| format!("$l{}", entropy.int_in_range(0..=depth).unwrap_or(0)));
        let (label, counter, kind) = (format!("$l{}", depth + 1), depth, entropy.int_in_range(0..=15)?);
        let mut generate_body = || generate_statements(entropy, function_index, depth + 1);
        text += &match kind {
            0 | 1 if depth < MAX_DEPTH => format!("(block {label} {})", generate_body()?),
            2 if depth < MAX_DEPTH => format!("{condition} if {label} {} end ", generate_body()?),
            3 if depth < MAX_DEPTH => {
                format!("{condition} if {label} {} else {} end ", generate_body()?, generate_body()?)
            }
            4 if depth < MAX_DEPTH => format!(
                "(local.set {counter} (i32.const 3)) (block {label} (loop {}
                    (br_if 0 (local.tee {counter} (i32.sub (local.get {counter}) (i32.const 1)))) {}))",
                generate_body()?,
                generate_body()?
            ),
            5 | 6 => format!("{condition} br_if {} ", labels[0]),
            7 => format!("{choice} br_table {} ", labels.join(" ")),
            8 if depth > 1 => format!("(br {})", labels[0]),
            9 if depth > 1 => "(return)".into(),
            10 if function_index > 0 => format!("(call $f{})", entropy.int_in_range(0..=function_index - 1)?),
            _ => format_work(*entropy.choose(&[0, 5, 20, 28, 40, 300, 2_000])?, 0),
        };
    }
    Ok(text)
}

fn generate_counting_contract(entropy: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let mut definitions =
        "(memory 1) (global $state (mut i32) (i32.const 0)) (global $count (mut i32) (i32.const 0))".to_owned();
    for index in 0..FUNCTION_COUNT {
        let (locals, body) = (" i32".repeat(MAX_DEPTH as usize), generate_statements(entropy, index, 0)?);
        definitions += &format!("(func $f{index} (local{locals}) (block $l0 {body}))");
    }
    let body = format!(
        "(global.set $count (i32.const 0)) (call $f{})
         (i32.store (i32.const 0) (global.get $count)) (drop (call $syscall (i32.const 4) (i32.const 0)))",
        FUNCTION_COUNT - 1
    );
    Ok(build_contract(&definitions, &body))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn fuel_is_close_above_the_count_of_executed_instructions(entropy in prop::collection::vec(any::<u8>(), 2_000)) {
        let code = generate_counting_contract(&mut Unstructured::new(&entropy)).unwrap();
        let mut executor = create_executor(MODES[0]);
        let mut vat = TestVat::new(&executor, &code);
        for _ in 0..8 {
            let (outcome, messages) = vat.run_turn(&mut executor, 0);
            let count = u64::from(u32::from_le_bytes(messages[0][..].try_into().unwrap()));
            prop_assert!(outcome.fuel_used >= count + MIN_REPORT_FUEL, "fuel {} for {count} instructions", outcome.fuel_used);
            prop_assert!(outcome.fuel_used <= 5 * count + 400, "fuel {} for {count} instructions", outcome.fuel_used);
        }
    }
}

#[test]
fn dispatch_loop_pays_only_for_the_cases_that_run() {
    let (case_count, iteration_count) = (250, 1_000);
    let targets = String::from_iter((0..case_count).map(|depth| format!("{depth} ")));
    let cases = String::from_iter((0..case_count).map(|index| format!("end {} br $next ", "nop ".repeat(5 * index))));
    let body = format!(
        "(loop $next (if (i32.eqz (local.tee $input (i32.sub (local.get $input) (i32.const 1)))) (then return))
            {} i32.const 1 br_table {targets} {cases})",
        "block ".repeat(case_count)
    );
    let fuel_by_mode = MODES.map(|mode| {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, &build_contract("(memory 1)", &body));
        vat.run_turn(&mut executor, iteration_count);
        vat.run_turn(&mut executor, iteration_count).0.fuel_used
    });
    assert_eq!(fuel_by_mode, [fuel_by_mode[0]; 3]);
    let fuel_per_iteration = fuel_by_mode[0] / u64::from(iteration_count);
    assert!((13..80).contains(&fuel_per_iteration), "an iteration of 13 instructions costs {fuel_per_iteration} fuel");
}
