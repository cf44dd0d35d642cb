//! Promotion, and the bounds of the module and instance caches.

use kenvat_protocol::CodeHash;
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode, Executor};

use crate::fixture::{MODES, TestVat, build_contract, create_executor};

/// Returns a contract that adds `step` to a counter as often as its input says, and sends the counter.
fn build_counter(step: u32) -> Vec<u8> {
    let body = format!(
        "(loop
            (i32.store (i32.const 70000) (i32.add (i32.load (i32.const 70000)) (i32.const {step})))
            (br_if 0 (local.tee $input (i32.sub (local.get $input) (i32.const 1)))))
         (drop (call $syscall (i32.const 4) (i32.const 70000)))"
    );
    build_contract("(memory 2)", &body)
}

#[test]
fn busy_module_is_compiled_once_and_its_vat_continues() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    let engine = executor.engine().clone();
    let mut vat = TestVat::new(&executor, &build_counter(1));
    vat.run_turn(&mut executor, 10);
    assert!(engine.poll_compile_job().is_none(), "an idle module has not earned compilation");

    vat.run_turn(&mut executor, 500_000);
    let job = engine.poll_compile_job().unwrap();
    vat.run_turn(&mut executor, 500_000);
    assert!(engine.poll_compile_job().is_none());
    assert!(!vat.heap.module().is_compiled());

    std::thread::spawn(|| job.run()).join().unwrap();
    assert!(vat.heap.module().is_compiled());
    let messages = std::thread::spawn(move || vat.run_turn(&mut executor, 1).1).join().unwrap();
    assert_eq!(messages, [1_000_011u32.to_le_bytes()]);
}

#[test]
fn system_module_is_compiled_before_busy_modules() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    TestVat::new(&executor, &build_counter(1)).run_turn(&mut executor, 500_000);
    let system_module = executor.engine().load_system_module(&build_counter(2)).unwrap();
    executor.engine().poll_compile_job().unwrap().run();
    assert!(system_module.is_compiled());
}

#[test]
fn module_built_to_compile_slowly_stays_on_the_interpreter() {
    let assign_local = |index| format!("(if (local.get 0) (then (local.set {} (local.get 0))))", index % 2_000);
    let definitions = format!(
        "(memory 2) (func (local {}) {})",
        "i32 ".repeat(2_000),
        (0..25_000).map(assign_local).collect::<String>()
    );
    let mut executor = create_executor(ExecutionMode::Tiered);
    let code = build_contract(&definitions, "(call 1)");
    executor.engine().load_system_module(&code).unwrap();
    assert_eq!(TestVat::new(&executor, &code).run_turn(&mut executor, 0).0.result, Ok(()));
    assert!(executor.engine().poll_compile_job().is_none());
}

#[test]
fn module_cache_evicts_only_unused_modules() {
    let engine = Engine::new(EngineOptions { module_cache_bytes: 200_000, ..EngineOptions::default() });
    let used_module = engine.load_module(&build_counter(0)).unwrap();
    (1..=100).for_each(|step| _ = engine.load_module(&build_counter(step)).unwrap());
    let is_cached = |step: &u32| engine.find_module(CodeHash::from_code(&build_counter(*step))).is_some();
    assert!(is_cached(&0) && is_cached(&100));
    assert!((1..=100).filter(is_cached).count() * used_module.resident_bytes() <= 225_000);
}

#[test]
fn vats_keep_their_state_when_instances_are_evicted() {
    for (mode, instance_cache_bytes) in MODES.into_iter().flat_map(|mode| [(mode, 0), (mode, 9 << 20)]) {
        let mut executor =
            Executor::new(Engine::new(EngineOptions { mode, instance_cache_bytes, ..Default::default() }));
        let mut vats: Vec<_> = (0..20).map(|step| TestVat::new(&executor, &build_counter(step))).collect();
        for round in 1..=3u32 {
            for (step, vat) in (0..).zip(&mut vats) {
                assert_eq!(vat.run_turn(&mut executor, 1).1, [u32::to_le_bytes(round * step)]);
            }
        }
    }
}
