//! Properties over generated contracts, and agreement between the engines.

use proptest::prelude::*;

use crate::arbitrary_modules::{assert_engines_agree, generate_arbitrary_contract};
use crate::fixture::{MODES, TestVat, build_contract, create_executor};
use crate::oracle::check_generated_contract;

proptest! {
    #[test]
    fn live_rebuilt_and_undone_heaps_match_the_reference_on_both_engines(
        entropy in prop::collection::vec(any::<u8>(), 1_500).no_shrink(),
    ) {
        check_generated_contract(&entropy).unwrap();
    }

    #[test]
    fn engines_agree_on_arbitrary_modules(entropy in prop::collection::vec(any::<u8>(), 8_000).no_shrink()) {
        let engine = create_executor(MODES[0]).engine().clone();
        if let Some(code) = generate_arbitrary_contract(&entropy).filter(|code| engine.load_module(code).is_ok()) {
            assert_engines_agree(&code);
        }
    }
}

#[test]
fn engines_agree_on_the_bits_of_float_results() {
    let operands = ["nan:0x12345", "-nan:0x400001", "inf", "-0", "-1.5"];
    let unary_operators = ["sqrt", "ceil", "floor", "trunc", "nearest", "neg", "abs"];
    let binary_operators = ["add", "sub", "mul", "div", "min", "max", "copysign"];
    let mut expressions =
        vec!["f32.demote_f64 (global.get $f64)".to_owned(), "f64.promote_f32 (global.get $f32)".into()];
    for name in ["f32", "f64"] {
        expressions.extend(unary_operators.map(|operator| format!("{name}.{operator} (global.get ${name})")));
        for operand in operands {
            let arguments = format!("(global.get ${name}) ({name}.const {operand})");
            expressions.extend(binary_operators.map(|operator| format!("{name}.{operator} {arguments}")));
        }
    }
    for operand in operands {
        let definitions = format!(
            "(memory 1) (global $f32 (mut f32) (f32.const {operand})) (global $f64 (mut f64) (f64.const {operand}))"
        );
        let send_result = |expression: &String| {
            let value_type = &expression[..3];
            format!(
                "({value_type}.store (i32.const 0) ({expression})) (drop (call $syscall (i32.const 8) (i32.const 0)))"
            )
        };
        let code = build_contract(&definitions, &expressions.iter().map(send_result).collect::<String>());
        let [interpreted, paths, compiled] = MODES.map(|mode| {
            let mut executor = create_executor(mode);
            TestVat::new(&executor, &code).run_turn(&mut executor, 0);
            TestVat::new(&executor, &code).run_turn(&mut executor, 0).1
        });
        assert_eq!(interpreted, paths);
        for (index, expression) in expressions.iter().enumerate() {
            assert_eq!(interpreted[index], compiled[index], "{expression} with the global {operand}");
        }
    }
}
