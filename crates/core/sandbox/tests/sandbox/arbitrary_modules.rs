//! Modules from `wasm-smith`, and the check that all engines agree on them.

use arbitrary::Unstructured;
use kenvat_sandbox::{Executor, TurnFailure};

use crate::fixture::{MODES, TestVat, assert_memory_eq, build_contract, create_executor};

const MODULE_SHAPE: &str = r#"(module
    (import "kenvat_v1" "syscall" (func (param i32 i32) (result i64)))
    (memory (export "memory") 2 8)
    (func (export "entry") (param i32)))"#;

/// Generates a module and replaces its import and exports with those of a test contract.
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
    Some(build_contract(&fields.join("\n"), &format!("(call {entry_index} (local.get $input))")))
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
