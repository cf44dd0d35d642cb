//! Installs and runs the tools of the TypeScript SDK. They need only Node.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{lock_cache_directory, read_output, run_command};

const MIN_NODE_VERSION: u32 = 20;
const PACKAGE_FILES: [&str; 2] = ["package.json", "package-lock.json"];

/// A copy of `sdk/typescript` in the user's cache, below the pinned npm packages that it needs.
pub struct TypeScriptTools {
    directory: PathBuf,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Writes those of `files`, which are relative paths and contents, that differ from what `directory` has.
pub fn write_files<'a>(directory: &Path, files: impl IntoIterator<Item = &'a (&'a str, &'a [u8])>) -> Result<()> {
    for &(relative_path, contents) in files {
        let path = directory.join(relative_path);
        if fs::read(&path).ok().as_deref() != Some(contents) {
            let result = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&path, contents));
            result.with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}

fn install_packages(directory: &Path) -> Result<()> {
    let version = read_output(Command::new("node").arg("--version")).unwrap_or_default();
    let major_version = version.trim_start_matches('v').split('.').next().and_then(|text| text.parse().ok());
    ensure!(
        major_version >= Some(MIN_NODE_VERSION),
        "TypeScript contracts need Node {MIN_NODE_VERSION} or later, and npm"
    );
    eprintln!("Installing TypeScript and esbuild in {}", directory.display());
    let options = ["ci", "--ignore-scripts", "--no-audit", "--no-fund", "--loglevel=error"];
    run_command(Command::new("npm").args(options).current_dir(directory).stdout(std::io::stderr()))
}

impl TypeScriptTools {
    /// The files and directories of `sdk/typescript` that the tools need.
    pub const SDK_PATHS: [&str; 6] = ["package.json", "package-lock.json", "runtime", "src", "testing", "tools"];

    /// `sdk_files` are the relative paths and the contents of the SDK's files.
    pub fn find_or_install(sdk_files: &[(&str, &[u8])]) -> Result<Self> {
        let (cache_directory, _lock_file) = lock_cache_directory("typescript")?;
        let mut sdk_files = sdk_files.to_vec();
        sdk_files.sort_unstable();
        let package_files = Vec::from_iter(sdk_files.iter().filter(|(path, _)| PACKAGE_FILES.contains(path)));
        let package_directory = cache_directory.join(format!("typescript-{:016x}", compute_hash(&package_files)));
        // npm writes this file last.
        if !package_directory.join("node_modules/.package-lock.json").exists() {
            write_files(&package_directory, package_files)?;
            install_packages(&package_directory)?;
        }
        let directory = package_directory.join(format!("sdk-{:016x}", compute_hash(&sdk_files)));
        write_files(&directory, &sdk_files)?;
        Ok(Self { directory })
    }

    /// Returns the command that runs `tools/TOOL.ts`. Its arguments follow.
    pub fn create_command(&self, tool: &str) -> Command {
        let mut command = Command::new("node");
        command.arg(self.directory.join("tools/main.js")).arg(tool);
        command
    }

    /// Builds the contract `entry_path` of the project in `directory`. Diagnostics go to standard error.
    pub fn build_contract(
        &self,
        directory: &Path,
        entry_path: &Path,
        engine_hash: &str,
        output_path: &Path,
    ) -> Result<()> {
        let mut command = self.create_command("build");
        let status = command.args([directory, entry_path, engine_hash.as_ref(), output_path]).status();
        ensure!(status.context("cannot run node")?.success(), "cannot build {}", entry_path.display());
        Ok(())
    }
}
