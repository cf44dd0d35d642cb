//! `cargo xtask`: builds and checks the contracts that kenvat embeds.

mod modules;
mod quickjs;
mod rustc_wrapper;
mod script_modules;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kenvat_toolchain::{PINNED_VERSION, Toolchain, run_command};

/// The Cargo workspaces whose `cdylib` packages are contracts.
const CONTRACT_WORKSPACES: [&str; 2] = ["contracts", "examples"];

/// Each command first installs the pinned contract toolchain, if it is missing.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Print the directory of the contract toolchain.
    InstallToolchain,
    /// Build contracts into crates/modules/wasm.
    BuildModules {
        /// Package names, or `typescript` for the script engine and its contracts. The default is all.
        names: Vec<String>,
    },
    /// Fail if a committed module differs from a fresh build.
    CheckModules,
    /// Check the format of the contracts, and run Clippy on them and on the SDK's Wasm-only code.
    LintContracts,
}

struct Checkout {
    root_directory: PathBuf,
    toolchain: Toolchain,
}

impl Checkout {
    fn get_target_directory(&self) -> PathBuf {
        self.root_directory.join("target/contracts")
    }

    fn create_cargo_command(&self, workspace: &str, rustc_flags: &[String]) -> Result<Command> {
        let mut command = self.toolchain.create_cargo_command(rustc_flags)?;
        command.current_dir(self.root_directory.join(workspace)).env("CARGO_TARGET_DIR", self.get_target_directory());
        Ok(command)
    }

    fn lint_contracts(&self) -> Result<()> {
        let run_clippy = |workspace: &str, selection: &str| {
            let arguments = ["clippy", "--quiet", "--locked", selection, "--", "-D", "warnings"];
            run_command(self.create_cargo_command(workspace, &[])?.args(arguments))
        };
        for workspace in CONTRACT_WORKSPACES.into_iter().chain([script_modules::ENGINE_WORKSPACE]) {
            run_command(self.create_cargo_command(workspace, &[])?.args(["fmt", "--check"]))?;
            run_clippy(workspace, "--workspace")?;
        }
        run_clippy(".", "--package=kenvat-sdk")
    }
}

fn main() -> Result<()> {
    if rustc_wrapper::is_requested() {
        return rustc_wrapper::run_rustc();
    }
    let task = Task::parse();
    let root_directory = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).context("no checkout")?.to_owned();
    let toolchain = Toolchain::find_or_install_pinned()?;
    let (version, directory) = (toolchain.get_version_field("release")?, toolchain.directory().display().to_string());
    ensure!(
        version == PINNED_VERSION,
        "{directory} has Rust {version}, but the modules are built with {PINNED_VERSION}"
    );
    let checkout = Checkout { root_directory, toolchain };
    match task {
        Task::InstallToolchain => println!("{directory}"),
        Task::BuildModules { names } => modules::update_modules(&checkout, &names)?,
        Task::CheckModules => modules::check_modules(&checkout)?,
        Task::LintContracts => checkout.lint_contracts()?,
    }
    Ok(())
}
