//! `kenvat test`: runs the tests of a TypeScript project.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::typescript::install_tools;

#[derive(clap::Args)]
pub struct Arguments {
    /// The project directory, whose tests are test/**/*.test.ts
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// Options of `node --test`, such as --test-name-pattern=bid
    #[arg(last = true)]
    node_options: Vec<String>,
}

pub fn run(Arguments { directory, node_options }: Arguments) -> Result<()> {
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    ensure!(
        !directory.join("Cargo.toml").exists(),
        "{} is a Rust project; run `cargo test` in it",
        directory.display()
    );
    let mut command = install_tools()?.create_command("test");
    command.arg(directory).args(node_options).env("KENVAT_BINARY", env::current_exe()?);
    ensure!(command.status().context("cannot run node")?.success(), "the tests failed");
    Ok(())
}
