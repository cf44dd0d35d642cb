//! Measures the time to load and to compile modules that are built to be slow, per byte of code.
//!
//! `cargo run --release -p kenvat-sandbox --example module_cost [REPETITION_COUNT] [MODULE_FILE]...`

#[allow(dead_code)]
#[path = "../tests/sandbox/arbitrary_modules.rs"]
mod arbitrary_modules;
#[allow(dead_code)]
#[path = "../tests/sandbox/fixture.rs"]
mod fixture;
#[path = "../tests/sandbox/repeated_forms.rs"]
mod repeated_forms;

use std::io;
use std::process::Command;
use std::time::Instant;

use kenvat_protocol::AccountId;
use kenvat_sandbox::{COMPILER_SUBCOMMAND, CompileLane, Engine, EngineOptions, serve_compilation};
use rand::{RngCore, SeedableRng};

fn main() -> io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let repetition_count = match arguments.next().as_deref() {
        Some(COMPILER_SUBCOMMAND) => return serve_compilation(),
        count => count.map_or(Ok(17_000), str::parse).map_err(io::Error::other)?,
    };
    println!("{:<36}{:>10}{:>10}{:>16}{:>12}  outcome", "module", "bytes", "resident", "load ns/byte", "compile ms");
    for path in arguments {
        measure_module(path.rsplit('/').next().unwrap_or_default(), &std::fs::read(&path)?)?;
    }
    for (name, code) in repeated_forms::build_repeated_forms(repetition_count) {
        measure_module(name, &code)?;
    }
    let (mut random, mut entropy) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), vec![0; 1 << 16]);
    for _ in 0..8 {
        random.fill_bytes(&mut entropy);
        arbitrary_modules::generate_arbitrary_contract(&entropy)
            .map_or(Ok(()), |code| measure_module("wasm-smith", &code))?;
    }
    Ok(())
}

fn measure_module(name: &str, code: &[u8]) -> io::Result<()> {
    let (engine, start) = (Engine::new(EngineOptions::default()), Instant::now());
    let Ok(module) = engine.load_module(code) else { return Ok(()) };
    let load_ns_per_byte = start.elapsed().as_nanos() / code.len() as u128;
    engine.request_compilation(&module, AccountId(1));
    let (mut command, start) = (Command::new(std::env::current_exe()?), Instant::now());
    command.arg(COMPILER_SUBCOMMAND);
    let result = engine.poll_compile_job(CompileLane::Simple).expect("it was requested").run_in_child_process(command);
    let (compile_ms, outcome) =
        (start.elapsed().as_millis(), result.map_or_else(|error| error.to_string(), |()| "compiled".into()));
    println!(
        "{name:<36}{:>10}{:>10}{load_ns_per_byte:>16}{compile_ms:>12}  {outcome}",
        code.len(),
        module.resident_bytes()
    );
    Ok(())
}
