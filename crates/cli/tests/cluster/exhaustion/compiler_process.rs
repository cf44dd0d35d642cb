//! The limits of the process in which a node compiles a module.

use std::process::Command;

use kenvat_protocol::AccountId;
use kenvat_sandbox::{CompileError, CompileJob, CompileLane, Engine, EngineOptions, Module};

use crate::fixture::BINARY;

fn build_module(function: &str) -> Vec<u8> {
    let fields = r#"(memory (export "memory") 1) (func (export "kenvat_turn") (param i32))"#;
    wat::parse_str(format!("(module {fields} {function})")).unwrap()
}

fn queue_module(code: &[u8]) -> (Engine, Module, CompileJob) {
    let engine = Engine::new(EngineOptions::default());
    let module = engine.load_module(code).unwrap();
    engine.request_compilation(&module, AccountId(1));
    let job = engine.poll_compile_job(CompileLane::Simple).unwrap();
    (engine, module, job)
}

fn run_job(job: CompileJob) -> Result<(), CompileError> {
    let mut command = Command::new(BINARY);
    command.arg(kenvat_sandbox::COMPILER_SUBCOMMAND);
    job.run_in_child_process(command)
}

/// Returns a module of 63 KB for which Cranelift needs over 12 GiB.
fn build_wide_blocks() -> Vec<u8> {
    let values = "i32 ".repeat(16);
    build_module(&format!(
        "(type $wide (func (param {values}) (result {values}))) (func (param i32) {} {} unreachable)",
        "local.get 0 ".repeat(16),
        "block (type $wide) end ".repeat(21_000)
    ))
}

#[test]
fn largest_released_module_compiles_within_the_memory_limit() {
    let (_, module, mut job) = queue_module(include_bytes!("../../../../core/vats/wasm/ledger-0.3.0.wasm"));
    job.limits.max_cpu_time_s = 60;
    run_job(job).unwrap();
    assert!(module.is_compiled());
}

#[test]
fn module_beyond_the_memory_limit_stays_on_the_interpreter() {
    let (engine, module, mut job) = queue_module(&build_wide_blocks());
    job.limits.max_cpu_time_s = 60;
    let result = run_job(job);
    assert!(matches!(result, Err(CompileError::Failed { .. })), "{result:?}");
    engine.request_compilation(&module, AccountId(1));
    let mut lanes = [CompileLane::Simple, CompileLane::Complex].into_iter();
    assert!(!module.is_compiled() && lanes.all(|lane| engine.poll_compile_job(lane).is_none()));
}

#[test]
fn module_beyond_the_time_limit_gets_one_more_attempt_in_the_complex_lane() {
    let function = format!("(func (local {}) {})", "i32 ".repeat(500), "(loop (br_if 0 (local.get 0)))".repeat(2_000));
    let (engine, module, mut job) = queue_module(&build_module(&function.repeat(60)));
    for _ in 0..2 {
        (job.limits.max_cpu_time_s, job.limits.max_memory_bytes) = (1, 4 << 30);
        let result = run_job(job);
        assert!(matches!(result, Err(CompileError::TimeLimitExceeded { limit_s: 1 })), "{result:?}");
        match engine.poll_compile_job(CompileLane::Complex) {
            Some(next_job) => job = next_job,
            None => return assert!(!module.is_compiled() && get_failure_count(&engine) == 1),
        }
        assert_eq!(get_failure_count(&engine), 0);
    }
    panic!("the module got a third attempt");
}

#[test]
fn module_whose_compiler_was_killed_gets_another_attempt() {
    for signal in ["KILL", "TERM"] {
        let (engine, module, job) = queue_module(&build_module(""));
        let mut command = Command::new("sh");
        command.args(["-c", &format!("kill -{signal} $$")]);
        assert!(job.run_in_child_process(command).is_err());
        engine.request_compilation(&module, AccountId(1));
        run_job(engine.poll_compile_job(CompileLane::Simple).expect("the module is queued again")).unwrap();
        assert!(module.is_compiled());
    }
}

fn get_failure_count(engine: &Engine) -> u64 {
    let mut metrics = Default::default();
    engine.collect_metrics(&mut metrics);
    metrics["sandbox_failed_compilations_total"]
}

#[test]
fn oversized_native_code_is_refused() {
    let (_, module, mut job) = queue_module(kenvat_modules::SWAP_AGENT);
    // The time limit has its own test, and must not end this compilation on a slow machine.
    (job.limits.max_artifact_bytes, job.limits.max_cpu_time_s) = (10_000, 60);
    let result = run_job(job);
    assert!(matches!(result, Err(CompileError::ArtifactTooLarge { .. })) && !module.is_compiled(), "{result:?}");
}
