//! Modules that repeat one form of instruction in its costliest context.

use crate::fixture::build_contract;

/// Returns the name of each form, and a contract with about `repetition_count` uses of it in a function.
pub fn build_repeated_forms(repetition_count: usize) -> Vec<(&'static str, Vec<u8>)> {
    let (wide, narrow) = ("i64 ".repeat(64), "i64 ".repeat(16));
    let [wide_values, narrow_values] = [64, 16].map(|count| "i64.const 0x100000001 ".repeat(count));
    let (wide_loop, narrow_block) = (
        format!("{wide_values} loop (param {wide}) {wide_values}"),
        format!("block (result {narrow}) {narrow_values} {narrow_values}"),
    );
    let assignments =
        String::from_iter((1..2_000).map(|local| format!("(local.set {local} (i32.load (local.get 0)))")));
    let (deep_stack, nested_loops) = ("local.get 0 ".repeat(1_000), "loop ".repeat(1_000));
    let (table_end, nested_end) = ("unreachable end", "end ".repeat(1_000));
    let forms = [
        ("nop", "", "nop", ""),
        ("unary operator", "local.get 0", "i32.clz", ""),
        ("binary operator", "local.get 0", "local.get 0 i32.div_s", ""),
        ("float operator", "f64.const 1", "f64.sqrt", ""),
        ("conversion", "f32.const 1", "i64.trunc_f32_u f32.convert_i64_u", ""),
        ("wide constant", "", "i64.const -1 i64.const -1 i64.rem_u drop", ""),
        ("immutable global", "", "global.get $constant global.get $constant i64.div_u drop", ""),
        ("mutable global", "", "global.get $variable global.set $variable", ""),
        ("select", "local.get 0", "i32.const 1 i32.const 2 select", ""),
        ("assignment under a deep stack", &deep_stack, "local.tee 0", ""),
        ("load", "local.get 0", "i32.load", ""),
        ("store", "", "memory.size memory.size i32.store", ""),
        ("checked store", "", "local.get 0 local.tee 0 i32.const 1 i32.store", ""),
        ("memory.copy", "", "local.get 0 i32.const 1 i32.const 128 local.tee 0 memory.copy", ""),
        ("memory.fill", "", "local.get 0 local.tee 0 i32.const 1 i32.const 128 memory.fill", ""),
        ("memory.grow", "local.get 0", "memory.grow", ""),
        ("recursive call", "", "call $repeated", ""),
        ("call with many values", &narrow_values, "call $identity", ""),
        ("indirect call", &narrow_values, "i32.const 0 call_indirect (type $narrow)", ""),
        ("syscall", "", "i32.const 1 i32.const 1 call $syscall drop", ""),
        ("block with many values", &narrow_values, "block (type $narrow) end", ""),
        ("loop with many values", &narrow_values, "loop (type $narrow) end", ""),
        ("if with many values", &narrow_values, "local.get 0 if (type $narrow) else end", ""),
        ("branch to a loop with many values", &wide_loop, "local.get 0 br_if 0", table_end),
        ("branch with many values", &narrow_block, "local.get 0 br_if 0", table_end),
        ("branch table with many values", &format!("{wide_loop} local.get 0 br_table"), "0", table_end),
        ("branch past many locals", &format!("block {assignments}"), "local.get 0 br_if 0", "end"),
        ("branch in nested loops", &nested_loops, "local.get 0 br_if 999", &nested_end),
    ];
    let build_module = |&(name, prefix, form, suffix): &(&'static str, &str, &str, &str)| {
        let definitions = format!(
            "(memory 2) (type $narrow (func (param {narrow}) (result {narrow}))) (table funcref (elem $identity))
             (global $constant i64 (i64.const -1)) (global $variable (mut i64) (i64.const 0))
             (func $identity (type $narrow) unreachable)
             (func $repeated (local {}) {prefix} {} {suffix} unreachable)",
            "i32 ".repeat(2_000),
            format!("{form} ").repeat(repetition_count)
        );
        (name, build_contract(&definitions, ""))
    };
    let mut modules = Vec::from_iter(forms.iter().map(build_module));
    let functions = format!("(func (local {}))", "i32 ".repeat(2_000)).repeat(repetition_count.min(9_000) / 10);
    modules.push(("function with many locals", build_contract(&format!("(memory 2) {functions}"), "")));
    modules
}
