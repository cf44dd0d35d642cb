//! Modules that must be refused, each with an error that names the cause.

use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode, limits};
use proptest::prelude::*;

use crate::fixture::{TestVat, build_contract, create_executor};
use crate::generator::generate_contract;

#[track_caller]
fn assert_refused(code: &[u8], expected_cause: &str) {
    match Engine::new(EngineOptions::default()).load_module(code) {
        Ok(_) => panic!("the module was accepted, expected an error with {expected_cause:?}"),
        Err(error) => assert!(error.to_string().contains(expected_cause), "{error} lacks {expected_cause:?}"),
    }
}

#[test]
fn refuses_input_that_is_not_a_core_module() {
    for code in [&b""[..], b"(module)", b"\0asm", b"\0asm\x0d\0\x01\0"] {
        assert_refused(code, "header of a binary core module");
    }
    assert_refused(&build_contract("(memory 1)", "")[..30], "unexpected end");
}

#[test]
fn refuses_modules_that_break_the_abi() {
    let (memory, turn) = (r#"(memory (export "memory") 2)"#, r#"(func $turn (export "kenvat_turn") (param i32))"#);
    let syscall = r#"(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))"#;
    for (fields, expected_cause) in [
        (turn.to_owned(), "exports no memory"),
        (memory.to_owned(), "exports no function kenvat_turn"),
        (format!(r#"{memory} (func (export "kenvat_turn"))"#), "exports no function kenvat_turn"),
        (format!(r#"{syscall} {memory} (export "kenvat_turn" (func $syscall))"#), "exports no function kenvat_turn"),
        (format!(r#"(import "wasi_snapshot_preview1" "fd_write" (func)) {memory} {turn}"#), "fd_write"),
        (format!(r#"(import "__wbindgen_placeholder__" "f" (func)) {memory} {turn}"#), "default-features = false"),
        (format!("{} {memory} {turn}", syscall.replace("v1", "v2")), "kenvat_v2.syscall"),
        (format!(r#"(import "kenvat_v1" "syscall" (func)) {memory} {turn}"#), "(i32, i32) -> i64"),
        (format!(r#"(import "env" "memory" (memory 1)) (export "memory" (memory 0)) {turn}"#), "env.memory"),
        (format!(r#"(memory (export "memory") 0) {turn}"#), "0 pages"),
        (format!(r#"{memory} {turn} (data (i32.const 1024) "x")"#), "--stack-first"),
        (format!(r#"{memory} {turn} (data (i32.const -1) "xy")"#), "beyond the initial memory"),
        (format!("{memory} {turn} (table 1 funcref) (elem (i32.const -1) $turn)"), "beyond table length 1"),
    ] {
        assert_refused(&wat::parse_str(format!("(module {fields})")).unwrap(), expected_cause);
    }
}

#[test]
fn refuses_features_that_would_change_untracked_state() {
    let zeros = "(i32.const 0) (i32.const 0) (i32.const 0)";
    for (definitions, body) in [
        ("(memory 1)", ""),
        ("", "(i32.store 1 (i32.const 0) (i32.const 0))"),
        ("", &format!("(memory.copy 1 0 {zeros})")),
        ("", &format!("(memory.copy 0 1 {zeros})")),
        ("", &format!("(memory.fill 1 {zeros})")),
        ("", "(v128.store (i32.const 0) (v128.const i64x2 1 1))"),
        ("", "(i32.atomic.store (i32.const 0) (i32.const 0))"),
        ("", "(local v128)"),
        ("", "(local funcref)"),
        ("", "(return_call $turn (i32.const 0))"),
        ("(tag $tag)", "(throw $tag)"),
        ("(global (mut funcref) (ref.null func))", ""),
        ("(type (func (param externref)))", ""),
        ("(type (struct))", ""),
        (r#"(data "passive")"#, ""),
        (r#"(data (i32.const 65536) "x")"#, "(data.drop 0)"),
        (r#"(data (i32.const 65536) "x")"#, &format!("(memory.init 0 {zeros})")),
        ("(elem func $turn)", ""),
        ("(elem (i32.const 0) $turn)", "(elem.drop 0)"),
        ("(elem (i32.const 0) $turn)", &format!("(table.init 0 {zeros})")),
        ("(table 1 funcref)", ""),
        ("", &format!("(table.copy {zeros})")),
        ("", "(table.set (i32.const 0) (ref.null func))"),
        ("", "(drop (table.grow (ref.null func) (i32.const 1)))"),
    ] {
        println!("{definitions} {body}");
        assert_refused(&build_contract(&format!("(memory 2) (table 1 funcref) {definitions}"), body), "invalid Wasm");
    }
    for memory in ["(memory i64 1)", "(memory 1 1 shared)", "(memory 1 (pagesize 1))"] {
        assert_refused(&build_contract(memory, ""), "invalid Wasm");
    }
}

#[test]
fn refuses_modules_beyond_each_limit() {
    let exceed = |text: &str, limit: usize| text.repeat(limit + 1);
    let large_function = format!("(func {})", "(drop (f64.const 1))".repeat(25_000));
    for (definitions, expected_cause) in [
        (exceed("(func)", limits::MAX_FUNCTION_COUNT), "function count"),
        (exceed("(type (func))", limits::MAX_TYPE_COUNT), "type count"),
        (exceed("(global i32 (i32.const 0))", limits::MAX_GLOBAL_COUNT), "global count 65"),
        (exceed(r#"(data (i32.const 65536) "")"#, limits::MAX_SEGMENT_COUNT), "data segment count"),
        (exceed(r#"(@custom "x" "")"#, limits::MAX_SEGMENT_COUNT), "custom section count"),
        (format!("(func (param {}))", exceed("i32 ", limits::MAX_PARAMETER_COUNT)), "parameter count"),
        (format!("(type (func (result {})))", exceed("i32 ", limits::MAX_RESULT_COUNT)), "result count"),
        (format!("(func (local {}))", exceed("i32 ", limits::MAX_LOCAL_COUNT)), "local count"),
        (format!("(func {} return)", exceed("i32.const 0 ", limits::MAX_OPERAND_STACK_HEIGHT)), "operand stack"),
        (
            format!("(func {})", ["block ", "end "].map(|text| exceed(text, limits::MAX_BLOCK_DEPTH)).concat()),
            "nesting",
        ),
        (format!("(func {})", exceed("nop ", limits::MAX_FUNCTION_BYTES)), "a function with size"),
        (large_function.repeat(5), "code size"),
        ("(table 1000000 funcref)".into(), "table length"),
        (r#"(data (i32.const 65536) "x") (data (i32.const 16000000) "x")"#.into(), "data span"),
    ] {
        assert_refused(&build_contract(&format!("(memory 256) {definitions}"), ""), expected_cause);
    }
    assert_refused(&build_contract("(memory 257)", ""), "initial memory page count 257");
    assert_refused(&vec![0; limits::MAX_MODULE_BYTES + 1], "size in bytes");
}

#[test]
fn finds_a_custom_section() {
    let code = build_contract(r#"(memory 1) (@custom "kenvat.interface" "description")"#, "");
    let module = Engine::new(EngineOptions::default()).load_module(&code).unwrap();
    assert_eq!(module.find_custom_section("kenvat.interface").as_deref(), Some(&b"description"[..]));
    assert_eq!(module.find_custom_section("absent"), None);
}

proptest! {
    #[test]
    fn corrupt_module_is_refused_or_runs_without_an_internal_failure(
        entropy in prop::collection::vec(any::<u8>(), 200),
        corruptions in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 20),
    ) {
        let mut executor = create_executor(ExecutionMode::Interpreted);
        let valid_code = generate_contract(&mut arbitrary::Unstructured::new(&entropy)).unwrap();
        for (index, byte) in corruptions {
            let mut code = valid_code.clone();
            *index.get_mut(&mut code) = byte;
            if executor.engine().load_module(&code).is_ok() {
                let result = TestVat::new(&executor, &code).run_turn(&mut executor, 0).0.result;
                prop_assert!(!matches!(result, Err(kenvat_sandbox::TurnFailure::Internal(_))), "{result:?}");
            }
        }
    }
}
