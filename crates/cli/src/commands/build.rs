//! `kenvat build`: compiles a contract project, and checks the module as a node would.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use kenvat_protocol::CodeHash;
use kenvat_protocol::abi::SCRATCH_BYTES;
use kenvat_sandbox::{Engine, EngineOptions};
use serde_json::{Value, json};

use crate::output::Output;

const WASM_TARGET: &str = "wasm32-unknown-unknown";
/// Names a directory with `bin/cargo` and `bin/rustc`, to use instead of those on the search path.
const TOOLCHAIN_VARIABLE: &str = "KENVAT_CONTRACT_TOOLCHAIN";

#[derive(clap::Args)]
pub struct Arguments {
    /// The contract's project directory
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments, output: Output) -> Result<()> {
    let path = build_project(&directory)?;
    let code = load_module(&path)?;
    Engine::new(EngineOptions::default()).load_module(&code).context("a node would refuse this module")?;
    let (size_bytes, code_hash) = (code.len(), CodeHash::from_code(&code).to_string());
    let text = format!("Built {} ({size_bytes} bytes, code hash {code_hash}).", path.display());
    output.print_result(&json!({ "module": path, "size_bytes": size_bytes, "code_hash": code_hash }), text)
}

/// Reads a module file, or builds a project directory.
pub fn load_module(source: &Path) -> Result<Vec<u8>> {
    let path = if source.is_dir() { &build_project(source)? } else { source };
    fs::read(path).with_context(|| format!("cannot read module {}", path.display()))
}

fn build_project(directory: &Path) -> Result<PathBuf> {
    ensure!(
        directory.join("Cargo.toml").exists(),
        "{} has no Cargo.toml; create a project with `kenvat new`",
        directory.display()
    );
    let rustc = find_tool("rustc")?;
    let library_directory = capture_output(Command::new(&rustc).args(["--print", "target-libdir"]), directory, &[])?;
    ensure!(
        Path::new(library_directory.trim()).exists(),
        "Rust lacks the {WASM_TARGET} target; run `rustup target add {WASM_TARGET}`, \
         or set {TOOLCHAIN_VARIABLE} to the directory of a toolchain that has it"
    );

    let mut cargo = Command::new(find_tool("cargo")?);
    cargo.env("RUSTC", rustc).args(["rustc", "--lib", "--release", "--message-format=json-render-diagnostics"]);
    // The stack must be exactly the memory that is not checkpointed.
    let stack_size_flag = format!("-Clink-arg=-zstack-size={SCRATCH_BYTES}");
    let messages = capture_output(&mut cargo, directory, &["--", "-Clink-arg=--stack-first", &stack_size_flag])?;
    messages
        .lines()
        .rev()
        .find_map(find_module_path)
        .context("the build gave no module; set crate-type = [\"cdylib\"] under [lib]")
}

fn find_tool(name: &str) -> Result<PathBuf> {
    let Some(toolchain) = env::var_os(TOOLCHAIN_VARIABLE).filter(|value| !value.is_empty()) else {
        return Ok(name.into());
    };
    Ok(std::path::absolute(toolchain)?.join("bin").join(name))
}

/// Runs `command` for the Wasm target. Its diagnostics and progress go to the terminal.
fn capture_output(command: &mut Command, directory: &Path, trailing_arguments: &[&str]) -> Result<String> {
    let program = command.get_program().display().to_string();
    command.args(["--target", WASM_TARGET]).args(trailing_arguments).current_dir(directory).stderr(Stdio::inherit());
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} failed with {}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

fn find_module_path(cargo_message: &str) -> Option<PathBuf> {
    let message: Value = serde_json::from_str(cargo_message).ok()?;
    let mut file_names = message["filenames"].as_array()?.iter().filter_map(Value::as_str);
    file_names.find(|name| name.ends_with(".wasm")).map(PathBuf::from)
}
