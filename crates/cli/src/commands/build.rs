//! `kenvat build`: compiles a contract project, and checks the module as a node would.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use kenvat_protocol::CodeHash;
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_toolchain::Toolchain;
use serde_json::{Value, json};

use crate::output::Output;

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
    let mut cargo = Toolchain::find_or_install()?.create_cargo_command(&[])?;
    cargo.args(["build", "--lib", "--release", "--message-format=json-render-diagnostics"]);
    let output = cargo.current_dir(directory).stderr(Stdio::inherit()).output().context("cannot run cargo")?;
    ensure!(output.status.success(), "cargo failed with {}", output.status);
    let module_paths: Vec<_> = String::from_utf8(output.stdout)?.lines().filter_map(find_module_path).collect();
    match module_paths.as_slice() {
        [path] => Ok(path.clone()),
        [] => bail!("the build gave no module; set crate-type = [\"cdylib\"] under [lib]"),
        _ => bail!("the build gave {} modules; name the directory of one contract", module_paths.len()),
    }
}

fn find_module_path(cargo_message: &str) -> Option<PathBuf> {
    let message: Value = serde_json::from_str(cargo_message).ok()?;
    let mut file_names = message["filenames"].as_array()?.iter().filter_map(Value::as_str);
    file_names.find(|name| name.ends_with(".wasm")).map(PathBuf::from)
}
