//! Builds the script engine, and the TypeScript contracts that kenvat embeds.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use kenvat_toolchain::{TypeScriptTools, run_command};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use walkdir::WalkDir;

use crate::Checkout;
use crate::modules::{MODULE_DIRECTORY, build_module};
use crate::quickjs::compile_quickjs;

pub const ENGINE_WORKSPACE: &str = "sdk/typescript/engine";
const ENGINE_PACKAGE: &str = "script-engine";
const ENGINE_DIRECTORY: &str = "crates/core/script-engines/wasm";
const SDK_DIRECTORY: &str = "sdk/typescript";
/// Each `.ts` file directly in these is a contract.
const CONTRACT_DIRECTORIES: [&str; 2] = ["contracts/typescript", "examples/typescript"];

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    version: String,
    manifest_path: PathBuf,
}

fn install_tools(checkout: &Checkout) -> Result<TypeScriptTools> {
    let (directory, mut files) = (checkout.root_directory.join(SDK_DIRECTORY), Vec::new());
    for name in TypeScriptTools::SDK_PATHS {
        for entry in WalkDir::new(directory.join(name)).sort_by_file_name() {
            let path = entry?.into_path();
            if path.is_file() {
                files.push((path.strip_prefix(&directory)?.display().to_string(), fs::read(&path)?));
            }
        }
    }
    TypeScriptTools::find_or_install(&Vec::from_iter(files.iter().map(|(path, contents)| (&**path, &**contents))))
}

/// Returns the engine's path and content.
fn build_engine(checkout: &Checkout, tools: &TypeScriptTools, cargo_options: &[&str]) -> Result<(PathBuf, Vec<u8>)> {
    let mut command = checkout.create_cargo_command(ENGINE_WORKSPACE, &[])?;
    command.args(["metadata", "--quiet", "--format-version=1"]).args(cargo_options);
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "`cargo metadata` failed in {ENGINE_WORKSPACE}");
    let packages = serde_json::from_slice::<Metadata>(&output.stdout)?.packages;
    let find_package =
        |name| packages.iter().find(|package| package.name == name).with_context(|| format!("no package {name}"));
    let crate_directory = find_package("rquickjs-sys")?.manifest_path.parent().context("no directory")?;
    let patch_path = checkout.root_directory.join(ENGINE_WORKSPACE).join("quickjs.patch");
    let objects = compile_quickjs(crate_directory, &patch_path)?;

    // A declaration whose signature differs from QuickJS's is only a warning for the linker.
    let linker_arguments = objects.iter().map(|path| path.display().to_string()).chain(["--fatal-warnings".into()]);
    let module =
        build_module(checkout, ENGINE_WORKSPACE, ENGINE_PACKAGE, &Vec::from_iter(linker_arguments), cargo_options)?;
    let path = checkout.get_target_directory().join("script-engine.wasm");
    fs::write(&path, module)?;
    run_command(tools.create_command("snapshot").args([&path, &path]))?;
    let major_version = find_package(ENGINE_PACKAGE)?.version.split('.').next().unwrap_or_default();
    Ok((Path::new(ENGINE_DIRECTORY).join(format!("engine-{major_version}.wasm")), fs::read(path)?))
}

/// Returns the path and the content of the engine and of each contract.
pub fn build_script_modules(checkout: &Checkout, cargo_options: &[&str]) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let tools = install_tools(checkout)?;
    let engine = build_engine(checkout, &tools, cargo_options)?;
    let engine_hash = format!("{:x}", Sha256::digest(&engine.1));
    let mut entry_paths = Vec::new();
    for directory in CONTRACT_DIRECTORIES {
        for entry in fs::read_dir(checkout.root_directory.join(directory))? {
            entry_paths
                .extend(Some(entry?.path()).filter(|path| path.extension().is_some_and(|extension| extension == "ts")));
        }
    }
    entry_paths.sort();
    let build_contract = |entry_path: &PathBuf| {
        let name = format!("typescript-{}.wasm", entry_path.file_stem().unwrap_or_default().display());
        let (directory, path) =
            (entry_path.parent().context("no directory")?, checkout.get_target_directory().join(&name));
        tools.build_contract(directory, entry_path, &engine_hash, &path)?;
        Ok((Path::new(MODULE_DIRECTORY).join(name), fs::read(path)?))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(entry_paths.iter().map(|path| scope.spawn(|| build_contract(path))));
        [Ok(engine)]
            .into_iter()
            .chain(threads.into_iter().map(|thread| thread.join().expect("a build does not panic")))
            .collect()
    })
}
