//! Modules from `wasm-smith`, and the check that all engines agree on them.

use arbitrary::Unstructured;
use kenvat_sandbox::{Executor, TurnFailure};

use crate::fixture::{MODES, TestVat, assert_memory_eq, build_contract, create_executor};

const MODULE_SHAPE: &str = r#"(module
    (import "kenvat_v1" "syscall" (func (param i32 i32) (result i64)))
    (memory (export "memory") 2 8)
    (func (export "entry") (param i32)))"#;
/// Sends the 8 bytes at address 0.
pub const SEND_WORD: &str = "(drop (call $syscall (i32.const 8) (i32.const 0)))";

/// Generates a module and replaces its import and exports with those of a test contract. A turn calls the module's
/// entry, or, if the top byte of its input is not zero, the function with that index.
pub fn generate_arbitrary_contract(entropy: &[u8]) -> Option<Vec<u8>> {
    let mut entropy = Unstructured::new(entropy);
    let config = wasm_smith::Config {
        module_shape: Some(wat::parse_str(MODULE_SHAPE).unwrap()),
        // Most other modules trap within a few instructions.
        disallow_traps: entropy.ratio(3, 4).ok()?,
        min_funcs: 4,
        max_funcs: 8,
        min_globals: 8,
        max_globals: 16,
        max_memories: 1,
        max_tables: 1,
        max_table_elements: 100,
        max_data_segments: 0,
        max_instructions: 500,
        // The generator ties `memory.copy` to table instructions. `generator.rs` covers it.
        bulk_memory_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..wasm_smith::Config::default()
    };
    let module = wasm_smith::Module::new(config, &mut entropy).ok()?;
    let text = wasmprinter::print_bytes(module.to_bytes()).unwrap();
    let lines = text.trim_end().strip_prefix("(module")?.strip_suffix(')')?.lines().map(str::trim);
    let entry_index =
        lines.clone().find_map(|line| line.strip_prefix(r#"(export "entry" (func "#)?.strip_suffix("))"))?;
    let fields = Vec::from_iter(lines.filter(|line| !line.starts_with("(import") && !line.starts_with("(export")));
    let calls = String::from_iter(fields.iter().filter_map(|line| build_call(line)));
    Some(build_contract(
        &fields.join("\n"),
        &format!("(local $bits i64) {calls} (call {entry_index} (local.get $input))"),
    ))
}

/// If `line` starts a function, returns the code that calls it with arguments derived from the input, and sends its results.
fn build_call(line: &str) -> Option<String> {
    let (function_index, signature) = line.strip_prefix("(func (;")?.split_once(";)")?;
    let list_types = |keyword| {
        let types = signature.split_once(keyword).and_then(|(_, rest)| rest.split(')').next());
        types.unwrap_or_default().split_whitespace()
    };
    let arguments = String::from_iter(list_types("(param").enumerate().map(|(index, value_type)| {
        let conversion = match value_type {
            "i32" => String::new(),
            "i64" => "i64.extend_i32_s".into(),
            _ => format!("{value_type}.convert_i32_s"),
        };
        format!("(i32.shr_s (i32.shl (local.get $input) (i32.const 8)) (i32.const {})) {conversion} ", 8 + 5 * index)
    }));
    let sends = String::from_iter(list_types("(result").rev().map(|value_type| {
        let conversion = match value_type {
            "i32" => "i64.extend_i32_u",
            "f32" => "i32.reinterpret_f32 i64.extend_i32_u",
            "f64" => "i64.reinterpret_f64",
            _ => "",
        };
        format!("{conversion} local.set $bits (i64.store (i32.const 0) (local.get $bits)) {SEND_WORD} ")
    }));
    let is_selected = format!("(i32.eq (i32.shr_u (local.get $input) (i32.const 24)) (i32.const {function_index}))");
    Some(format!("(if {is_selected} (then {arguments} call {function_index} {sends} return))"))
}

/// Checks that the valid `code` gives the same outcomes and heaps on all engines, and that checkpoints equal heaps.
pub fn assert_engines_agree(code: &[u8]) {
    let [interpreted, other_engines @ ..] = MODES.map(|mode| {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, code);
        vat.limits.max_fuel = 1_000_000;
        [70_000, 70_000, 0, 131_070, 0].map(|input| {
            let (outcome, messages) = vat.run_turn(&mut executor, input);
            assert!(!matches!(outcome.result, Err(TurnFailure::Internal(_))), "{outcome:?}");
            assert!(vat.save_checkpoint(&mut executor) == 0 || outcome.result.is_ok(), "a failed turn left changes");
            if vat.header.is_empty() {
                // This turn may run the start function, and would then show that function's scratch memory.
                vat.try_dump_memory(&mut executor);
            }
            let memory = vat.try_dump_memory(&mut executor);
            // A write that evaded the barrier would remain in this executor's workspace, but not be in a new one's.
            executor = Executor::new(executor.engine().clone());
            vat.rebuild_heap(&mut executor);
            assert_memory_eq(&vat.try_dump_memory(&mut executor), &memory);
            (outcome, (messages, memory, vat.header.clone()))
        })
    });
    for ((outcome, output), (other_outcome, other_output)) in
        other_engines.iter().flat_map(|turns| interpreted.iter().zip(turns))
    {
        assert_eq!(outcome, other_outcome);
        assert!(output == other_output, "the engines differ in messages, memory or globals");
    }
}
