//! `kenvat build`: compiles a contract project, and checks the module as a node would.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kenvat_protocol::CodeHash;
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_toolchain::build_project;
use serde_json::json;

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
