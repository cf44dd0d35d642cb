//! `kenvat new`: a contract project with its own copy of the SDK.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use kenvat_toolchain::write_files;
use serde_json::json;

use crate::output::Output;
use crate::typescript::{ENTRY_PATH, write_declarations};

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
    #[arg(long, value_enum, ignore_case = true, default_value = "rust")]
    language: Language,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Rust,
    #[value(alias = "ts")]
    Typescript,
}

pub fn run(Arguments { directory, language }: Arguments, output: Output) -> Result<()> {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    let has_valid_characters =
        name.chars().all(|character| character.is_ascii_alphanumeric() || "-_".contains(character));
    ensure!(
        has_valid_characters && name.starts_with(char::is_alphabetic),
        "package name {name:?} must start with a letter and have only ASCII letters, digits, - and _"
    );
    let is_occupied = fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!is_occupied, "directory {} is not empty", directory.display());

    let entry_path = match language {
        Language::Rust => write_rust_project(&directory, &name)?,
        Language::Typescript => write_typescript_project(&directory, &name)?,
    };
    let text = format!(
        "Created {0}/{entry_path}. With `kenvat dev` running, try:\n  kenvat deploy {name} {0}\n  kenvat call {name} add 5",
        directory.display()
    );
    output.print_result(&json!({ "name": name, "directory": directory }), text)
}

/// Returns the path of the contract's file.
fn write_rust_project(directory: &Path, name: &str) -> Result<&'static str> {
    let manifest = MANIFEST_TEMPLATE.replace("PACKAGE_NAME", name);
    let files = [
        ("Cargo.toml", &*manifest),
        ("Cargo.lock", LOCK_FILE),
        (".gitignore", "/target\n"),
        ("src/lib.rs", STARTER_CONTRACT),
        ("tests/contract.rs", STARTER_TEST),
    ];
    write_files(directory, &files.map(|(path, text)| (path, text.as_bytes())))?;
    write_files(&directory.join("vendor/kenvat"), SDK_FILES).map(|()| "src/lib.rs")
}

fn write_typescript_project(directory: &Path, name: &str) -> Result<&'static str> {
    let manifest =
        include_str!("../../template/typescript/package.json.in").replace("PACKAGE_NAME", &name.to_lowercase());
    let files = [
        ("package.json", &*manifest),
        ("tsconfig.json", include_str!("../../template/typescript/tsconfig.json")),
        (".gitignore", "/.kenvat\n/build\n/node_modules\n"),
        (ENTRY_PATH, include_str!("../../../../examples/typescript/counter.ts")),
        ("test/tsconfig.json", include_str!("../../template/typescript/test-tsconfig.json")),
        ("test/contract.test.ts", include_str!("../../template/typescript/contract.test.ts.in")),
    ];
    write_files(directory, &files.map(|(path, text)| (path, text.as_bytes())))?;
    write_declarations(directory).map(|()| ENTRY_PATH)
}
