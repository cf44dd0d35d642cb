//! Makes symbol names independent of the checkout's path and of the host.
//!
//! Cargo hashes the absolute path of a dependency outside the workspace, such as the SDK, into `-C metadata`. That
//! changes symbol names, and with them the order of a module's functions. As Cargo's `RUSTC_WRAPPER`, this program
//! replaces the hash by the package's name and version.

use std::env;
use std::ffi::OsString;
use std::process::{Command, exit};

use anyhow::{Context, Result};

const MARKER_VARIABLE: &str = "KENVAT_XTASK_IS_RUSTC_WRAPPER";

pub fn enable_wrapper(cargo: &mut Command) -> Result<()> {
    cargo.env("RUSTC_WRAPPER", env::current_exe()?).env(MARKER_VARIABLE, "1");
    Ok(())
}

pub fn is_requested() -> bool {
    env::var_os(MARKER_VARIABLE).is_some()
}

pub fn run_rustc() -> Result<()> {
    let mut arguments: Vec<OsString> = env::args_os().skip(1).collect();
    if arguments.iter().any(|argument| argument == kenvat_toolchain::TARGET) {
        for argument in arguments.iter_mut().filter(|argument| argument.as_encoded_bytes().starts_with(b"metadata=")) {
            *argument = format!("metadata={}-{}", env::var("CARGO_PKG_NAME")?, env::var("CARGO_PKG_VERSION")?).into();
        }
    }
    let (rustc, arguments) = arguments.split_first().context("Cargo passed no compiler to its wrapper")?;
    exit(Command::new(rustc).args(arguments).status()?.code().unwrap_or(1))
}
