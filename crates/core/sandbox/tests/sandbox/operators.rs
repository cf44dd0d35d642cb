//! Every numeric operator and every way to pass values gives the same bits on all engines.

use crate::fixture::{MODES, TestVat, build_contract, create_executor};

const INTEGERS: [&str; 12] =
    ["0", "1", "-1", "31", "33", "128", "4095", "4096", "0x7fffffff", "0x80000000", "0xffffffff", "-0x80000000"];
const FLOATS: [&str; 10] =
    ["0", "-0", "2.5", "-1.5", "nan:0x12345", "-nan:0x400001", "inf", "2147483648", "-2147483649", "1.9e19"];

fn list_operands(value_type: &str) -> Vec<&'static str> {
    match value_type {
        "i32" => INTEGERS.into(),
        "i64" => [&INTEGERS[..], &["0x100000000", "0x8000000000000000", "0x7fffffffffffffff"]].concat(),
        _ => FLOATS.into(),
    }
}

/// Runs each expression of `result_type` in a turn of its own, so that one trap hides no other result.
fn assert_same_results(definitions: &str, result_type: &str, expressions: &[String]) {
    // Path code finds only 16 targets of one indirect call.
    if expressions.len() > 16 {
        return expressions.chunks(16).for_each(|chunk| assert_same_results(definitions, result_type, chunk));
    }
    let functions = expressions.iter().map(|expression| {
        format!("(func (type $case) (local $a i32) (local $b i32) ({result_type}.store (i32.const 0) {expression}))")
    });
    let identities =
        ["i32", "i64", "f32", "f64"].map(|name| format!("(func ${name} (param {name}) (result {name}) local.get 0)"));
    let indexes = String::from_iter((1..=expressions.len()).map(|index| format!("{index} ")));
    let definitions = format!(
        "(memory 1) (type $case (func)) {} (table funcref (elem {indexes})) {} {definitions}",
        String::from_iter(functions),
        identities.concat()
    );
    let body = "(call_indirect (type $case) (local.get $input)) (drop (call $syscall (i32.const 8) (i32.const 0)))";
    let code = build_contract(&definitions, body);
    let [mut interpreted, mut paths, mut compiled] = MODES.map(|mode| {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, &code);
        move |index| (vat.run_turn(&mut executor, index), executor.was_last_turn_interpreted())
    });
    for (index, expression) in (0..).zip(expressions) {
        let (expected, results) = (compiled(index).0, [interpreted(index), paths(index), paths(index)]);
        assert_eq!(results.each_ref().map(|result| &result.0), [&expected; 3], "{expression}");
        // The second turn has path code, which it leaves only for a trap or near the end of the memory.
        let is_supported = cfg!(all(target_arch = "x86_64", target_os = "linux")) && !expression.contains("load");
        assert!(!(is_supported && expected.0.result.is_ok() && results[2].1), "{expression}");
    }
}

/// The right operand is once a constant and once computed, and a comparison also decides each kind of branch.
fn check_binary_operators(value_type: &str, names: &str, is_comparison: bool) {
    let operands = list_operands(value_type);
    for name in names.split(' ') {
        let mut expressions = Vec::new();
        for (left, right) in operands.iter().flat_map(|left| operands.iter().map(move |right| (left, right))) {
            let [left, right] = [left, right].map(|operand| format!("({value_type}.const {operand})"));
            for right in [format!("(call ${value_type} {right})"), right] {
                let result = format!("({value_type}.{name} (call ${value_type} {left}) {right})");
                expressions.push(match is_comparison {
                    false => result,
                    true => format!(
                        "(block (br_if 0 {result}) (local.set $a (i32.const 4)))
                         (i32.add (i32.add {result} (local.get $a)) (if (result i32) {result} (then i32.const 2) (else i32.const 0)))"
                    ),
                });
            }
        }
        assert_same_results("", if is_comparison { "i32" } else { value_type }, &expressions);
    }
}

#[test]
fn engines_agree_on_binary_operators() {
    for value_type in ["i32", "i64"] {
        let names = "add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr";
        check_binary_operators(value_type, names, false);
    }
    for value_type in ["f32", "f64"] {
        check_binary_operators(value_type, "add sub mul div min max copysign", false);
    }
}

#[test]
fn engines_agree_on_comparisons() {
    for value_type in ["i32", "i64"] {
        check_binary_operators(value_type, "eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u", true);
    }
    for value_type in ["f32", "f64"] {
        check_binary_operators(value_type, "eq ne lt gt le ge", true);
    }
}

#[test]
fn engines_agree_on_unary_operators_and_conversions() {
    let truncations = "trunc_@_s trunc_@_u trunc_sat_@_s trunc_sat_@_u";
    let (conversions, roundings) = ("convert_@_s convert_@_u", "abs neg sqrt ceil floor trunc nearest");
    for (result_type, operand_types, names) in [
        ("i32", "i32", "clz ctz popcnt eqz extend8_s extend16_s"),
        ("i64", "i64", "clz ctz popcnt extend8_s extend16_s extend32_s"),
        ("i32", "i64", "wrap_@"),
        ("i64", "i32", "extend_@_s extend_@_u"),
        ("i32", "f32 f64", truncations),
        ("i64", "f32 f64", truncations),
        ("f32", "i32 i64", conversions),
        ("f64", "i32 i64", conversions),
        ("f32", "f32", roundings),
        ("f64", "f64", roundings),
        ("f32", "f64", "demote_@"),
        ("f64", "f32", "promote_@"),
        ("i32", "f32", "reinterpret_@"),
        ("f64", "i64", "reinterpret_@"),
    ] {
        let mut expressions = Vec::new();
        for (operand_type, name) in
            operand_types.split(' ').flat_map(|left| names.split(' ').map(move |name| (left, name)))
        {
            expressions.extend(list_operands(operand_type).iter().map(|operand| {
                let name = name.replace('@', operand_type);
                let result = format!("({result_type}.{name} (call ${operand_type} ({operand_type}.const {operand})))");
                // The interpreter relies on the upper half of a 32-bit result being zero.
                if result_type == "i32" { format!("(i64.extend_i32_u {result})") } else { result }
            }));
        }
        assert_same_results("", &result_type.replace("i32", "i64"), &expressions);
    }
}

#[test]
fn engines_agree_on_loads() {
    let mut expressions = Vec::new();
    for load in ["i32.load8_s", "i32.load8_u", "i32.load16_s", "i32.load16_u", "i32.load", "i64.load8_s", "i64.load8_u"]
        .into_iter()
        .chain(["i64.load16_s", "i64.load16_u", "i64.load32_s", "i64.load32_u", "i64.load"])
    {
        for (base, offset) in [(65_528, 0), (65_000, 532), (0, 65_535), (u32::MAX, 1), (1, u32::MAX)] {
            let extension = if load.starts_with("i32") { "i64.extend_i32_u" } else { "" };
            for address in [format!("i32.const {base}"), format!("i32.const {base} call $i32")] {
                expressions.push(format!(
                    "(i64.store (i32.const 65528) (i64.const 0x8182838485868788))
                     (block (result i64) {address} {load} offset={offset} {extension})"
                ));
            }
        }
    }
    assert_same_results("", "i64", &expressions);
}

#[test]
fn bounds_check_of_a_local_covers_no_other_value() {
    let (load, move_out) =
        ("(i32.load offset=8 (local.get $a))", "(local.set $a (i32.add (local.get $a) (i32.const 65000)))");
    let bodies = [
        move_out.to_owned(),
        "(local.set $a (call $i32 (i32.const 70000)))".into(),
        "(local.set $a (i32.div_u (i32.const 70000) (i32.const 1)))".into(),
        format!("(loop (drop {load}) {move_out} (br_if 0 (local.tee $b (i32.eqz (local.get $b)))))"),
        "(drop (i32.load offset=65000 (local.get $a)))".into(),
        "(drop (i32.load (i32.const 8))) (drop (i32.load (call $i32 (i32.const 8)))) (drop (i32.load (call $i32 (i32.const -8))))".into(),
    ];
    let expressions =
        bodies.map(|body| format!("(block (result i32) (local.set $a (i32.const 1000)) (drop {load}) {body} {load})"));
    assert_same_results("", "i32", &expressions);
}

#[test]
fn engines_agree_on_values_that_cross_assignments_branches_and_calls() {
    let definitions = "(func $rotate (param i32 i32 i32) (result i32 i32 i32)
            local.get 1 local.get 2 local.get 0 (br_if 0 (local.get 0)) i32.const 77 return)
        (func $combine (param i32 i32 i32) (result i32)
            (i32.add (i32.mul (local.get 0) (i32.const 10000)) (i32.add (i32.mul (local.get 1) (i32.const 100)) (local.get 2))))";
    let (three, deep_reads) = ("(result i32 i32 i32)", "local.get $a ".repeat(12));
    let bodies = [
        "local.get $a (local.set $a (i32.const 9)) local.get $a (local.tee $a (i32.add (local.get $a) (i32.const 1)))".into(),
        "local.get $a local.get $b (if (local.get $a) (then (local.set $b (i32.const 8)))) local.get $b".into(),
        format!("{deep_reads} (local.set $a (i32.const 50)) {}", "i32.add ".repeat(9)),
        "local.get $a (i32.add (local.get $b) (i32.const 1)) drop (local.tee $b) local.get $b i32.const 3".into(),
        "(block (result i32) (br_if 0 (i32.const 4) (local.get $a)) i32.const 1 i32.add) local.set $b local.get $b i32.const 1 i32.const 2".into(),
        format!("(block {three} i32.const 9 local.get $b i32.const 2 local.get $a (br_if 0 (local.get $a)) i32.add)"),
        format!(
            "(block {three} i32.const 7 (block {three} i32.const 8 local.get $b i32.const 2 local.get $a
                (br_table 0 1 0 (local.get $a))) i32.add)"
        ),
        format!(
            "i32.const 1 i32.const 2 i32.const 3 (loop (param i32 i32 i32) {three} local.get $b
                (br_if 0 (i32.lt_u (local.tee $a (i32.add (local.get $a) (i32.const 1))) (i32.const 4))) i32.add)"
        ),
        "local.get $b i32.const 1 (if (param i32 i32) (result i32 i32) (local.get $a) (then i32.add i32.const 6)) i32.const 3".into(),
        "local.get $b (if (param i32) (result i32 i32) (local.get $a) (then i32.const 1 br 0) (else i32.const 2)) i32.const 3".into(),
        "local.get $a local.get $b i32.const 3 call $rotate call $rotate".into(),
        "(select (i32.const 0) (local.get $b) (local.get $a)) (select (local.get $a) (i32.const 7) (i32.const 0)) i32.const 1".into(),
        "(block br 0 (block (if (i32.const 1) (then unreachable) (else)))) i32.const 1 i32.const 2 local.get $a".into(),
    ];
    let expressions = (0..4).flat_map(|input| {
        bodies.iter().map(move |body: &String| {
            format!("(block (result i32) (local.set $a (i32.const {input})) (local.set $b (i32.const 5)) {body} call $combine)")
        })
    });
    assert_same_results(definitions, "i32", &Vec::from_iter(expressions));
}
