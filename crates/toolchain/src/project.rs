//! Builds one contract's Cargo project.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::Toolchain;

/// Returns the path of the module. Cargo's progress and diagnostics go to standard error.
pub fn build_project(directory: &Path) -> Result<PathBuf> {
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
