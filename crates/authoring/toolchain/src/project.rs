//! Builds one contract's Cargo project.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::{Toolchain, list_stack_flags};

/// Returns the path of the module. Cargo's progress and diagnostics go to standard error.
pub fn build_project(directory: &Path) -> Result<PathBuf> {
    ensure!(
        directory.join("Cargo.toml").exists(),
        "{} has no Cargo.toml and no src/contract.ts; create a project with `kenvat new`",
        directory.display()
    );
    let toolchain = Toolchain::find_or_install()?;
    let run_cargo = |arguments: &[&str]| {
        let mut cargo = toolchain.create_plain_cargo_command()?;
        cargo.args(arguments).current_dir(directory).stderr(Stdio::inherit());
        let output = cargo.output().context("cannot run cargo")?;
        ensure!(output.status.success(), "cargo failed with {}", output.status);
        Ok(String::from_utf8(output.stdout)?)
    };
    let metadata: Value = serde_json::from_str(&run_cargo(&["metadata", "--no-deps", "--format-version=1"])?)?;
    let package = select_contract_package(&metadata)?;
    // Cargo takes rustflags from one source only, so the stack flags must not be one. `cargo rustc` adds its own.
    let [stack_position_flag, stack_size_flag] = &list_stack_flags();
    let options = ["rustc", "--package", package, "--lib", "--release", "--message-format=json-render-diagnostics"];
    // Cargo ignores the profiles of a workspace's member, so the project's manifest cannot guarantee this.
    let profile_options = ["--config", "profile.release.overflow-checks=true"];
    let messages =
        run_cargo(&[&options[..], &profile_options, &["--", stack_position_flag, stack_size_flag]].concat())?;
    // A dependency that is a contract too is built first.
    messages.lines().rev().find_map(find_module_path).context("the build gave no .wasm file")
}

/// Returns the id of the only package with a `cdylib` among those that Cargo builds by default.
fn select_contract_package(metadata: &Value) -> Result<&str> {
    fn list_items(array: &Value) -> impl Iterator<Item = &Value> {
        array.as_array().into_iter().flatten()
    }
    let is_module = |target: &Value| list_items(&target["crate_types"]).any(|crate_type| crate_type == "cdylib");
    let package_ids = list_items(&metadata["packages"])
        .filter(|package| list_items(&metadata["workspace_default_members"]).any(|id| *id == package["id"]))
        .filter(|package| list_items(&package["targets"]).any(is_module))
        .filter_map(|package| package["id"].as_str());
    match Vec::from_iter(package_ids).as_slice() {
        [id] => Ok(id),
        [] => bail!("the project has no module; set crate-type = [\"cdylib\"] under [lib]"),
        ids => bail!("the workspace has {} modules; name the directory of one contract", ids.len()),
    }
}

fn find_module_path(cargo_message: &str) -> Option<PathBuf> {
    let message: Value = serde_json::from_str(cargo_message).ok()?;
    let mut file_names = message["filenames"].as_array()?.iter().filter_map(Value::as_str);
    file_names.find(|name| name.ends_with(".wasm")).map(PathBuf::from)
}
