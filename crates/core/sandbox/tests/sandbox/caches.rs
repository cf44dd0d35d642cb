//! Promotion, and the bounds of the module and instance caches.

use kenvat_protocol::{AccountId, CodeHash};
use kenvat_sandbox::{
    CompileLane, Engine, EngineOptions, ExecutionMode, Executor, Guest, Host, Module, TurnFailure, TurnLimits,
};

use crate::fixture::{LIMITS, MODES, TestVat, build_contract, create_executor};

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

/// Makes one turn count as hours of work.
struct CostlyHost(AccountId);

impl Host for CostlyHost {
    fn handle_syscall(&mut self, _operation: u32, _arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        guest.charge_fuel(1 << 44).map(|()| 0)
    }

    fn account(&self) -> AccountId {
        self.0
    }
}

fn earn_compilation(executor: &mut Executor, code: &[u8], account: AccountId) -> Module {
    let (mut heap, limits) = (TestVat::new(executor, code).heap, TurnLimits { max_fuel: u64::MAX, ..LIMITS });
    assert_eq!(executor.run_turn(&mut heap, 1, limits, &mut CostlyHost(account)).result, Ok(()));
    heap.module().clone()
}

#[test]
fn busy_module_is_compiled_once_and_its_vat_continues() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    let engine = executor.engine().clone();
    let mut vat = TestVat::new(&executor, &build_counter(1));
    vat.run_turn(&mut executor, 10);
    assert!(engine.poll_compile_job(CompileLane::Simple).is_none(), "an idle module has not earned compilation");

    vat.run_turn(&mut executor, 500_000);
    let job = engine.poll_compile_job(CompileLane::Simple).unwrap();
    vat.run_turn(&mut executor, 500_000);
    assert!(engine.poll_compile_job(CompileLane::Simple).is_none());
    assert!(!vat.heap.module().is_compiled());

    std::thread::spawn(|| job.run_without_limits().unwrap()).join().unwrap();
    assert!(vat.heap.module().is_compiled());
    let messages = std::thread::spawn(move || vat.run_turn(&mut executor, 1).1).join().unwrap();
    assert_eq!(messages, [1_000_011u32.to_le_bytes()]);
}

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[test]
fn module_gets_path_code_after_a_few_turns_and_leaves_it_for_new_paths() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    let mut vat = TestVat::new(&executor, &build_counter(1));
    for turn_count in 1..=20u32 {
        assert_eq!(vat.run_turn(&mut executor, 1).1, [turn_count.to_le_bytes()]);
        assert_eq!(executor.was_last_turn_interpreted(), turn_count <= 8);
    }
    assert_eq!(vat.dump_memory(&mut executor)[70_000], 20);
    assert!(executor.was_last_turn_interpreted());
}

#[test]
fn system_module_is_compiled_before_busy_modules() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    let _busy_module = earn_compilation(&mut executor, &build_counter(1), AccountId(1));
    let system_module = executor.engine().load_system_module(&build_counter(2)).unwrap();
    executor.engine().poll_compile_job(CompileLane::Simple).unwrap().run_without_limits().unwrap();
    assert!(system_module.is_compiled());
}

#[test]
fn account_with_many_busy_modules_neither_fills_nor_blocks_the_compile_queue() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    let _busy_modules =
        Vec::from_iter((1..=2_000).map(|step| earn_compilation(&mut executor, &build_counter(step), AccountId(1))));
    let honest_module = earn_compilation(&mut executor, &build_counter(0), AccountId(2));
    let mut jobs = std::iter::from_fn(|| executor.engine().poll_compile_job(CompileLane::Simple));
    jobs.by_ref().take(2).for_each(|job| job.run_without_limits().unwrap());
    assert!(honest_module.is_compiled());
    assert!(jobs.count() <= 5_000 / 3);
}

#[test]
fn module_without_a_vat_leaves_the_compile_queue_until_it_is_busy_again() {
    let mut executor = create_executor(ExecutionMode::Tiered);
    drop(earn_compilation(&mut executor, &build_counter(1), AccountId(1)));
    assert!(executor.engine().poll_compile_job(CompileLane::Simple).is_none());
    let _module = earn_compilation(&mut executor, &build_counter(1), AccountId(1));
    assert!(executor.engine().poll_compile_job(CompileLane::Simple).is_some());
}

#[test]
fn module_cache_evicts_only_unused_modules() {
    let engine = Engine::new(EngineOptions { module_cache_bytes: 100_000, ..EngineOptions::default() });
    let used_module = engine.load_module(&build_counter(0)).unwrap();
    (1..=100).for_each(|step| _ = engine.load_module(&build_counter(step)).unwrap());
    let is_cached = |step: &u32| engine.find_module(CodeHash::from_code(&build_counter(*step))).is_some();
    assert!(is_cached(&0) && is_cached(&100));
    assert!((1..=100).filter(is_cached).count() * used_module.resident_bytes() <= 112_500);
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
