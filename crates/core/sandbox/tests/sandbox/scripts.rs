//! Script modules, which share an engine.

use kenvat_protocol::CodeHash;
use kenvat_sandbox::{CompileLane, Engine, EngineOptions};
use kenvat_script_engines::{find_engine, get_newest_hash};
use wasm_encoder::{CustomSection, MemorySection};

fn build_script(engine_hash: &[u8], sections: &[(&str, &[u8])]) -> wasm_encoder::Module {
    let mut module = wasm_encoder::Module::new();
    for &(name, data) in [("kenvat.engine", engine_hash)].iter().chain(sections) {
        module.section(&CustomSection { name: name.into(), data: data.into() });
    }
    module
}

#[test]
fn scripts_have_their_own_identity_and_share_one_compilation() {
    let (engine, engine_hash) = (Engine::new(EngineOptions::default()), get_newest_hash());
    let codes = [b"1", b"2"].map(|source| build_script(&engine_hash.0, &[("kenvat.script", source)]).finish());
    assert_eq!(engine.get_load_bytes(&codes[0]), codes[0].len() + find_engine(engine_hash).unwrap().len());
    let modules = codes.each_ref().map(|code| engine.load_module(code).unwrap());
    assert_eq!(engine.get_load_bytes(&codes[0]), codes[0].len());
    assert_eq!(modules.each_ref().map(|module| module.hash()), codes.each_ref().map(|code| CodeHash::from_code(code)));
    assert_eq!(modules[1].find_custom_section("kenvat.script").as_deref(), Some(&b"2"[..]));
    assert!(modules[1].resident_bytes() < 200);

    let job = engine.poll_compile_job(CompileLane::Simple).unwrap();
    assert_eq!((job.module().hash(), job.limits.max_cpu_time_s), (engine_hash, 30));
    assert!(engine.poll_compile_job(CompileLane::Simple).is_none());
    job.run_without_limits().unwrap();
    assert!(modules.iter().all(|module| module.is_compiled()));
}

#[test]
fn long_section_takes_less_memory_than_its_content() {
    let source = String::from_iter((0..1000).map(|index| format!("const value{index} = {};\n", index * index)));
    let code =
        build_script(&get_newest_hash().0, &[("kenvat.script", source.as_bytes()), ("kenvat.script", b"")]).finish();
    let module = Engine::new(EngineOptions::default()).load_module(&code).unwrap();
    assert_eq!(module.find_custom_section("kenvat.script").as_deref(), Some(source.as_bytes()));
    assert_eq!(["kenvat.script", "absent"].map(|name| module.get_section_length(name)), [Some(source.len()), None]);
    assert!(module.resident_bytes() < source.len() / 2);
}

#[test]
fn malformed_scripts_are_refused() {
    let (engine, hash) = (Engine::new(EngineOptions::default()), get_newest_hash().0);
    let mut truncated_code = build_script(&hash, &[("kenvat.script", b"text")]).finish();
    truncated_code.pop();
    for (code, expected_text) in [
        (build_script(&[7; 32], &[]).finish(), "which this version of kenvat lacks"),
        (build_script(&hash[1..], &[]).finish(), "is not a SHA-256 hash"),
        (build_script(&hash, &[("", &[][..]); 16]).finish(), "section count 17"),
        (build_script(&hash, &[(&"n".repeat(65), &[])]).finish(), "section name"),
        (build_script(&hash, &[("", &vec![0; 4 << 20])]).finish(), "size in bytes"),
        (build_script(&hash, &[]).section(&MemorySection::new()).as_slice().to_vec(), "only custom sections"),
        (truncated_code, "invalid Wasm module"),
    ] {
        let error = engine.load_module(&code).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}
