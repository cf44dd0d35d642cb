//! Finds, installs and runs the tools that build contracts.

mod project;
mod typescript;

use std::env;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
pub use project::build_project;
pub use typescript::{TypeScriptTools, write_files};

pub const TARGET: &str = "wasm32-unknown-unknown";
/// The version that builds the committed modules.
pub const PINNED_VERSION: &str = "1.96.0";
/// Names a directory with `bin/cargo` and `bin/rustc`, which is then the only toolchain that is considered.
pub const TOOLCHAIN_VARIABLE: &str = "KENVAT_CONTRACT_TOOLCHAIN";

/// A Rust installation that has the standard library for [`TARGET`].
pub struct Toolchain {
    directory: PathBuf,
}

/// Runs `command` with inherited output, and fails unless it succeeds.
pub fn run_command(command: &mut Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let command_line = Vec::from_iter(words.map(|word| word.to_string_lossy().into_owned())).join(" ");
    let status = command.status().with_context(|| format!("cannot run `{command_line}`"))?;
    ensure!(status.success(), "`{command_line}` failed with {status}");
    Ok(())
}

/// Returns the trimmed output of `command`, or `None` if it is missing or fails. It never lets rustup download.
pub fn read_output(command: &mut Command) -> Option<String> {
    let output = command.env("RUSTUP_AUTO_INSTALL", "0").stderr(Stdio::null()).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Returns the flags for `rustc` that put a module's stack in the memory that is not checkpointed.
fn list_stack_flags() -> [String; 2] {
    ["-Clink-arg=--stack-first".to_owned(), format!("-Clink-arg=-zstack-size={}", kenvat_abi::SCRATCH_BYTES)]
}

fn get_cache_directory() -> Result<PathBuf> {
    let cache_home = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(cache_home.context("neither XDG_CACHE_HOME nor HOME is set")?.join("kenvat"))
}

/// Returns the user's cache directory, and a lock that keeps concurrent builds from using a half-installed `tool_name`.
pub fn lock_cache_directory(tool_name: &str) -> Result<(PathBuf, File)> {
    let directory = get_cache_directory()?;
    let lock_file = std::fs::create_dir_all(&directory)
        .and_then(|()| File::create(directory.join(format!("{tool_name}.lock"))))
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    lock_file.lock()?;
    Ok((directory, lock_file))
}

/// Installs conda-forge's `packages` in `directory`.
pub fn install_conda_packages(directory: &Path, packages: &[String]) -> Result<()> {
    let options = ["create", "--yes", "--quiet", "--override-channels", "--channel", "conda-forge", "--prefix"];
    run_command(Command::new("micromamba").args(options).arg(directory).args(packages).stdout(std::io::stderr()))
}

fn install_pinned_toolchain(directory: &Path) -> Result<()> {
    let is_installed = |program: &str| read_output(Command::new(program).arg("--version")).is_some();
    eprintln!("Installing Rust {PINNED_VERSION} with the target {TARGET}");
    if is_installed("micromamba") {
        let packages = [format!("rust={PINNED_VERSION}"), format!("rust-std-{TARGET}={PINNED_VERSION}")];
        install_conda_packages(directory, &packages)
    } else if is_installed("rustup") {
        let options = ["--profile", "minimal", "--component", "clippy,rustfmt", "--target", TARGET, "--no-self-update"];
        let mut command = Command::new("rustup");
        run_command(command.args(["toolchain", "install", PINNED_VERSION]).args(options).stdout(std::io::stderr()))
    } else {
        bail!(
            "install rustup or micromamba, or set {TOOLCHAIN_VARIABLE} to a Rust installation with the target {TARGET}"
        )
    }
}

impl Toolchain {
    fn open(directory: impl Into<PathBuf>) -> Option<Self> {
        let directory = directory.into();
        let required_paths = [directory.join("bin/cargo"), directory.join("lib/rustlib").join(TARGET)];
        required_paths.iter().all(|path| path.exists()).then_some(Self { directory })
    }

    fn open_sysroot(rustc_arguments: &[&str]) -> Option<Self> {
        Self::open(read_output(Command::new("rustc").args(rustc_arguments).args(["--print", "sysroot"]))?)
    }

    /// Returns the user's default toolchain if it has the target, and otherwise the pinned one.
    pub fn find_or_install() -> Result<Self> {
        let default_toolchain = env::var_os(TOOLCHAIN_VARIABLE).is_none().then(|| Self::open_sysroot(&[])).flatten();
        default_toolchain.map_or_else(Self::find_or_install_pinned, Ok)
    }

    /// Returns the toolchain that [`TOOLCHAIN_VARIABLE`] names, or else [`PINNED_VERSION`], which it installs with
    /// micromamba or rustup if necessary.
    pub fn find_or_install_pinned() -> Result<Self> {
        if let Some(directory) = env::var_os(TOOLCHAIN_VARIABLE) {
            let message =
                format!("{TOOLCHAIN_VARIABLE}={} lacks bin/cargo or the target {TARGET}", directory.display());
            return Self::open(std::path::absolute(directory)?).context(message);
        }
        let (cache_directory, _lock_file) = lock_cache_directory("toolchain")?;
        let directory = cache_directory.join("toolchain");
        let find_toolchain = || Self::open(&directory).or_else(|| Self::open_sysroot(&[&format!("+{PINNED_VERSION}")]));
        if find_toolchain().is_none() {
            install_pinned_toolchain(&directory)?;
        }
        find_toolchain().with_context(|| format!("Rust {PINNED_VERSION} with the target {TARGET} was not installed"))
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns a field of `rustc -vV`, such as `release` or `commit-hash`.
    pub fn get_version_field(&self, name: &str) -> Result<String> {
        let rustc = self.directory.join("bin/rustc");
        let output = read_output(Command::new(&rustc).arg("-vV")).unwrap_or_default();
        let value = output.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        value.map(str::to_owned).with_context(|| format!("`{} -vV` reports no {name}", rustc.display()))
    }

    /// Returns `cargo` set up to build for [`TARGET`], with the stack in the memory that is not checkpointed.
    /// `extra_flags` are passed to `rustc`; the flags in the environment are not.
    pub fn create_cargo_command(&self, extra_flags: &[String]) -> Result<Command> {
        let mut command = self.create_plain_cargo_command()?;
        command.env("CARGO_ENCODED_RUSTFLAGS", [&list_stack_flags(), extra_flags].concat().join("\x1f"));
        Ok(command)
    }

    /// Returns `cargo` set up to build for [`TARGET`], with the rustflags of the project and the environment.
    fn create_plain_cargo_command(&self) -> Result<Command> {
        let bin_directory = self.directory.join("bin");
        let inherited_path = env::var_os("PATH").unwrap_or_default();
        let mut command = Command::new(bin_directory.join("cargo"));
        command
            .env("PATH", env::join_paths([bin_directory.clone()].into_iter().chain(env::split_paths(&inherited_path)))?)
            .env("CARGO", bin_directory.join("cargo"))
            .env("RUSTC", bin_directory.join("rustc"))
            // Cargo may find `cargo-clippy` among rustup's proxies, which then select this toolchain.
            .env("RUSTUP_TOOLCHAIN", &self.directory)
            .env("CARGO_BUILD_TARGET", TARGET);
        Ok(command)
    }
}
