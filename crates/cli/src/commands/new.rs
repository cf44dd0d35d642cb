//! `kenvat new`: a contract project with its own copy of the SDK.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::output::Output;

/// Relative paths and contents, from `build.rs`.
const SDK_FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/sdk_files.rs"));
const MANIFEST_TEMPLATE: &str = include_str!("../../template/Cargo.toml.in");
/// Pins the SDK's dependencies to the tested versions. On the first build, Cargo adds the project and drops unused entries.
const LOCK_FILE: &str = include_str!("../../../../Cargo.lock");
const STARTER_TEST: &str = include_str!("../../template/contract_test.rs");
const STARTER_CONTRACT: &str = include_str!("../../../../examples/counter/src/lib.rs");

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory to create; its last component names the package
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments, output: Output) -> Result<()> {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    let has_valid_characters =
        name.chars().all(|character| character.is_ascii_alphanumeric() || "-_".contains(character));
    ensure!(
        has_valid_characters && name.starts_with(char::is_alphabetic),
        "package name {name:?} must start with a letter and have only ASCII letters, digits, - and _"
    );
    let is_occupied = fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!is_occupied, "directory {} is not empty", directory.display());

    write_file(&directory.join("Cargo.toml"), MANIFEST_TEMPLATE.replace("PACKAGE_NAME", &name))?;
    write_file(&directory.join("Cargo.lock"), LOCK_FILE)?;
    write_file(&directory.join(".gitignore"), "/target\n")?;
    write_file(&directory.join("src/lib.rs"), STARTER_CONTRACT)?;
    write_file(&directory.join("tests/contract.rs"), STARTER_TEST)?;
    for (path, contents) in SDK_FILES {
        write_file(&directory.join("vendor/kenvat").join(path), contents)?;
    }
    let text = format!(
        "Created {0}/src/lib.rs. With `kenvat dev` running, try:\n  kenvat deploy {name} {0}\n  kenvat call {name} add 5",
        directory.display()
    );
    output.print_result(&json!({ "name": name, "directory": directory }), text)
}

fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let result = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, contents));
    result.with_context(|| format!("cannot write {}", path.display()))
}
