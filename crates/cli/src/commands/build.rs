//! `kenvat build`: compiles a contract project, and checks the module as a node would.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kenvat_protocol::CodeHash;
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_toolchain::build_project;
use serde_json::json;

use crate::output::Output;
use crate::typescript::{build_contract, find_entry};

#[derive(clap::Args)]
pub struct Arguments {
    /// The contract's project directory, or its .ts file
    #[arg(default_value = ".")]
    source: PathBuf,
}

pub fn run(Arguments { source }: Arguments, output: Output) -> Result<()> {
    let path = build_source(&source)?;
    let code = load_module(&path)?;
    Engine::new(EngineOptions::default()).load_module(&code).context("a node would refuse this module")?;
    let (size_bytes, code_hash) = (code.len(), CodeHash::from_code(&code).to_string());
    let text = format!("Built {} ({size_bytes} bytes, code hash {code_hash}).", path.display());
    output.print_result(&json!({ "module": path, "size_bytes": size_bytes, "code_hash": code_hash }), text)
}

fn build_source(source: &Path) -> Result<PathBuf> {
    find_entry(source).map_or_else(|| build_project(source), |entry_path| build_contract(&entry_path))
}

/// Reads a module file, or builds a project directory or a TypeScript file.
pub fn load_module(source: &Path) -> Result<Vec<u8>> {
    let path = if source.is_dir() || find_entry(source).is_some() { &build_source(source)? } else { source };
    fs::read(path).with_context(|| format!("cannot read module {}", path.display()))
}
