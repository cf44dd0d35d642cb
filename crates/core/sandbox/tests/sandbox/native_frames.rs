//! Compilation does not change the depth at which a turn overflows the stack.
#![cfg(target_arch = "x86_64")]

use kenvat_sandbox::{CompileError, CompileLane, ExecutionMode, Trap};

use crate::fixture::{TestVat, build_contract, create_executor};

/// The recursive function has one local, but the optimizer keeps `product_count` products in its frame across the call.
fn build_recursive_contract(product_count: u32, result_count: usize) -> Vec<u8> {
    let stores = String::from_iter((0..product_count).map(|index| {
        format!("(i32.store (i32.const {}) (i32.mul (local.get $depth) (i32.const {})))", 4 * index, 1_001 + 2 * index)
    }));
    let [types, results, drops] = ["i64 ", "i64.const 0 ", "drop "].map(|text| text.repeat(result_count));
    let definitions = format!(
        "(memory 1) (func $recurse (param $depth i32) (result {types}) {stores}
            (if (local.get $depth) (then (call $recurse (i32.sub (local.get $depth) (i32.const 1))) {drops}))
            {stores} {results})"
    );
    build_contract(&definitions, &format!("(call $recurse (local.get $input)) {drops}"))
}

#[test]
fn module_is_compiled_only_if_its_deepest_recursion_fits_the_native_stack() {
    // The cases cover the largest accepted frames, results in memory, and the prologue of frames above 32 KiB.
    for (product_count, result_count, is_accepted) in
        [(0, 0, true), (62, 0, true), (70, 0, false), (62, 16, true), (300, 16, false), (4_200, 0, false)]
    {
        let code = build_recursive_contract(product_count, result_count);
        let mut executor = create_executor(ExecutionMode::Tiered);
        let mut vat = TestVat::new(&executor, &code);
        vat.limits.max_fuel = u64::MAX;
        let depths = Vec::from_iter(0..4_096);
        let depth_limit = depths.partition_point(|&depth| vat.run_turn(&mut executor, depth).0.result.is_ok()) as u32;

        executor.engine().load_system_module(&code).unwrap();
        match executor.engine().poll_compile_job(CompileLane::Simple).unwrap().run_without_limits() {
            Ok(()) | Err(CompileError::FrameTooLarge { .. }) => {}
            Err(error) => panic!("{error}"),
        }
        let results = [depth_limit - 1, depth_limit].map(|depth| vat.run_turn(&mut executor, depth).0.result);
        assert_eq!(results, [Ok(()), Err(Trap::StackOverflow.into())], "product_count {product_count}");
        assert_eq!(vat.heap.module().is_compiled(), is_accepted, "product_count {product_count}");
    }
}
