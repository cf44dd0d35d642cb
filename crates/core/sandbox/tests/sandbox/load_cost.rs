//! The memory that loading a module takes is bounded by its size, and what it keeps is charged exactly.

use kenvat_sandbox::{Engine, EngineOptions};
use proptest::prelude::*;

use crate::arbitrary_modules::generate_arbitrary_contract;
use crate::fixture::build_contract;
use crate::repeated_forms::build_repeated_forms;

/// These bounds are documented in docs/internals/sandbox.md.
const MAX_RESIDENT_BYTES_PER_BYTE: usize = 24;
const MAX_PEAK_BYTES_PER_BYTE: usize = 160;
/// Covers the table, and the analyses of one function with the largest count of locals.
const FIXED_BYTES: usize = 256 << 10;
/// The engine's cache entry.
const MAX_UNCHARGED_BYTES: usize = 1 << 10;

#[track_caller]
fn assert_load_is_bounded(name: &str, code: &[u8]) {
    let (engine, mut result) = (Engine::new(EngineOptions::default()), None);
    let allocations = allocation_counter::measure(|| result = Some(engine.load_module(code)));
    let (kept_bytes, peak_bytes) = (allocations.bytes_current as usize, allocations.bytes_max as usize);
    let charged_bytes = result.unwrap().map_or(0, |module| module.resident_bytes());
    let figures = format!("{name}: size {}, charged {charged_bytes}, kept {kept_bytes}, peak {peak_bytes}", code.len());
    println!("{figures}");
    assert!(kept_bytes <= charged_bytes + MAX_UNCHARGED_BYTES, "{figures}");
    assert!(charged_bytes <= FIXED_BYTES + code.len() * MAX_RESIDENT_BYTES_PER_BYTE, "{figures}");
    assert!(peak_bytes <= FIXED_BYTES + code.len() * MAX_PEAK_BYTES_PER_BYTE, "{figures}");
}

#[test]
fn repeated_instruction_forms_load_in_bounded_memory() {
    for (name, code) in build_repeated_forms(17_000) {
        Engine::new(EngineOptions::default()).load_module(&code).expect(name);
        assert_load_is_bounded(name, &code);
    }
}

#[test]
fn image_of_sparse_data_is_charged() {
    let code = build_contract(r#"(memory 100) (data (i32.const 65536) "x") (data (i32.const 4000000) "x")"#, "");
    assert!(Engine::new(EngineOptions::default()).load_module(&code).unwrap().resident_bytes() > 3_900_000);
}

proptest! {
    #[test]
    fn arbitrary_module_loads_in_bounded_memory(entropy in prop::collection::vec(any::<u8>(), 8_000).no_shrink()) {
        if let Some(code) = generate_arbitrary_contract(&entropy) {
            assert_load_is_bounded("arbitrary module", &code);
        }
    }
}
