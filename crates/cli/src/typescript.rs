//! TypeScript projects, which this binary builds with its own copy of the SDK.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kenvat_toolchain::{TypeScriptTools, write_files};

/// Relative paths and contents, from `build.rs`.
const SDK_FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/typescript_files.rs"));
pub const ENTRY_PATH: &str = "src/contract.ts";
/// A project's copy of the SDK. Only editors read it.
const DECLARATION_DIRECTORY: &str = ".kenvat";

pub fn install_tools() -> Result<TypeScriptTools> {
    TypeScriptTools::find_or_install(SDK_FILES)
}

/// Returns the contract's file, if `source` is one or is a TypeScript project.
pub fn find_entry(source: &Path) -> Option<PathBuf> {
    match source.extension() {
        Some(extension) if extension == "ts" && !source.is_dir() => Some(source.to_owned()),
        _ => Some(source.join(ENTRY_PATH)).filter(|path| path.exists()),
    }
}

pub fn write_declarations(directory: &Path) -> Result<()> {
    let is_declared = |path: &str| ["runtime/", "src/", "testing/"].iter().any(|prefix| path.starts_with(prefix));
    write_files(&directory.join(DECLARATION_DIRECTORY), SDK_FILES.iter().filter(|(path, _)| is_declared(path)))
}

/// Returns the path of the module. The project is the nearest directory above `entry_path` with a `tsconfig.json`.
pub fn build_contract(entry_path: &Path) -> Result<PathBuf> {
    let entry_path = entry_path.canonicalize().with_context(|| format!("cannot read {}", entry_path.display()))?;
    let project_directory = entry_path.ancestors().find(|directory| directory.join("tsconfig.json").exists());
    let directory = project_directory.or(entry_path.parent()).context("the file has no directory")?;
    if project_directory.is_some() && directory.join(ENTRY_PATH).exists() {
        write_declarations(directory)?;
    }
    let output_path = directory.join("build").join(entry_path.strip_prefix(directory)?.with_extension("wasm"));
    let output_path =
        if entry_path == directory.join(ENTRY_PATH) { directory.join("build/contract.wasm") } else { output_path };
    let engine_hash = kenvat_script_engines::get_newest_hash().to_string();
    install_tools()?.build_contract(directory, &entry_path, &engine_hash, &output_path)?;
    Ok(output_path)
}
