//! Reproducible builds of the committed modules.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use kenvat_toolchain::{TARGET, run_command};
use serde::Deserialize;

use crate::script_modules::build_script_modules;
use crate::{CONTRACT_WORKSPACES, Checkout, rustc_wrapper};

pub const MODULE_DIRECTORY: &str = "crates/modules/wasm";
const SCRIPT_MODULES_NAME: &str = "typescript";

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    targets: Vec<Target>,
}

#[derive(Deserialize)]
struct Target {
    crate_types: Vec<String>,
}

/// Returns the workspace of each contract, by package name.
fn list_contracts(checkout: &Checkout) -> Result<BTreeMap<String, &'static str>> {
    let mut contracts = BTreeMap::new();
    for workspace in CONTRACT_WORKSPACES {
        let mut command = checkout.create_cargo_command(workspace, &[])?;
        let output = command.args(["metadata", "--no-deps", "--format-version=1"]).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "`cargo metadata` failed in {workspace}");
        for Package { name, targets } in serde_json::from_slice::<Metadata>(&output.stdout)?.packages {
            if targets.iter().flat_map(|target| &target.crate_types).any(|crate_type| crate_type == "cdylib") {
                ensure!(contracts.insert(name.clone(), workspace).is_none(), "two contracts are named {name}");
            }
        }
    }
    Ok(contracts)
}

/// Builds one package at a time, because Cargo would otherwise unify the SDK's features across contracts.
pub fn build_module(
    checkout: &Checkout,
    workspace: &str,
    name: &str,
    linker_arguments: &[String],
    cargo_options: &[&str],
) -> Result<Vec<u8>> {
    let library_sources = checkout.toolchain.directory().join("lib/rustlib/src/rust");
    let commit_hash = checkout.toolchain.get_version_field("commit-hash")?;
    let mut rustc_flags = vec![
        "-Clink-arg=--compress-relocations".to_owned(),
        format!("--remap-path-prefix={}/=", checkout.root_directory.display()),
        format!("--remap-path-prefix={}=/rustc/{commit_hash}", library_sources.display()),
    ];
    rustc_flags.extend(linker_arguments.iter().map(|argument| format!("-Clink-arg={argument}")));
    let mut command = checkout.create_cargo_command(workspace, &rustc_flags)?;
    rustc_wrapper::enable_wrapper(&mut command)?;
    // A profile in the user's Cargo configuration or environment overrides the manifest's, but not that of `--config`.
    command.args(["--config", "Cargo.toml"]);
    command.env("CARGO_INCREMENTAL", "0").args(["build", "--quiet", "--release", "--package", name]);
    run_command(command.args(cargo_options))?;
    let path = checkout.get_target_directory().join(format!("{TARGET}/release/{}.wasm", name.replace('-', "_")));
    fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the path and the content of the modules in `names`, or of all if it is empty.
fn build_modules(checkout: &Checkout, names: &[String], cargo_options: &[&str]) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let contracts = list_contracts(checkout)?;
    for name in names.iter().filter(|&name| name != SCRIPT_MODULES_NAME) {
        let known_names = contracts.keys();
        ensure!(
            contracts.contains_key(name),
            "unknown contract {name}; expected {SCRIPT_MODULES_NAME} or one of {known_names:?}"
        );
    }
    let is_selected = |name: &str| names.is_empty() || names.iter().any(|selected_name| selected_name == name);
    let mut modules = Vec::new();
    for (name, workspace) in contracts.iter().filter(|(name, _)| is_selected(name)) {
        let module = build_module(checkout, workspace, name, &[], cargo_options)?;
        modules.push((Path::new(MODULE_DIRECTORY).join(format!("{name}.wasm")), module));
    }
    if is_selected(SCRIPT_MODULES_NAME) {
        modules.extend(build_script_modules(checkout, cargo_options)?);
    }
    Ok(modules)
}

/// Rebuilds the modules in `names`, or all if it is empty.
pub fn update_modules(checkout: &Checkout, names: &[String]) -> Result<()> {
    for (relative_path, module) in build_modules(checkout, names, &[])? {
        let path = checkout.root_directory.join(&relative_path);
        // An untouched file does not make Cargo rebuild the crates that embed it.
        let is_changed = fs::read(&path).ok().as_ref() != Some(&module);
        if is_changed {
            fs::write(&path, &module).with_context(|| format!("cannot write {}", path.display()))?;
        }
        println!("{}: {} bytes{}", relative_path.display(), module.len(), if is_changed { ", updated" } else { "" });
    }
    Ok(())
}

pub fn check_modules(checkout: &Checkout) -> Result<()> {
    let mut modules = build_modules(checkout, &[], &["--locked"])?;
    modules.retain(|(path, module)| fs::read(checkout.root_directory.join(path)).ok().as_ref() != Some(module));
    let stale_paths = Vec::from_iter(modules.iter().map(|(path, _)| path.display().to_string()));
    ensure!(stale_paths.is_empty(), "stale modules: {}; run `cargo xtask build-modules`", stale_paths.join(", "));
    Ok(())
}
