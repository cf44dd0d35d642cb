//! Embeds the contract SDK and the test harness as a Cargo workspace, which `kenvat new` copies into each project.
//!
//! A project therefore builds without a checkout or a published crate, against the SDK of the installed version.
//! The copy has every crate at `crates/NAME`, without this repository's groups, because projects' manifests name those paths.
//! It also embeds the TypeScript SDK.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use kenvat_toolchain::TypeScriptTools;
use toml::{Table, Value};
use walkdir::WalkDir;

const REPOSITORY_ROOT: &str = "../..";
/// Their path dependencies are embedded too.
const EMBEDDED_CRATES: &[&str] = &["crates/authoring/sdk", "crates/authoring/toolchain", "crates/testing/harness"];

fn main() -> Result<()> {
    let root = fs::canonicalize(REPOSITORY_ROOT)?;
    let mut root_manifest = read_manifest(&root)?;
    root_manifest.retain(|key, _| key == "workspace");
    let workspace = root_manifest["workspace"].as_table_mut().context("the root manifest has no workspace")?;
    workspace.retain(|key, _| !["default-members", "exclude"].contains(&key));
    workspace.insert("members".to_owned(), vec!["crates/*"].into());
    let mut files = BTreeMap::from([("Cargo.toml".to_owned(), format_manifest(&root_manifest))]);

    let mut pending_directories: Vec<PathBuf> = EMBEDDED_CRATES.iter().map(|path| root.join(path)).collect();
    let mut visited_directories = BTreeSet::new();
    while let Some(directory) = pending_directories.pop() {
        if visited_directories.insert(directory.clone()) {
            pending_directories.extend(embed_crate(&directory, &mut files)?);
        }
    }
    write_file_list("sdk_files.rs", &files)?;

    let (sdk_directory, mut typescript_files) = (root.join("sdk/typescript"), BTreeMap::new());
    for name in TypeScriptTools::SDK_PATHS {
        embed_path(&sdk_directory, name, "", &mut typescript_files)?;
    }
    write_file_list("typescript_files.rs", &typescript_files)
}

fn write_file_list(name: &str, files: &BTreeMap<String, String>) -> Result<()> {
    let output_path = Path::new(&env::var("OUT_DIR")?).join(name);
    let entries: String = files.iter().map(|(path, expression)| format!("({path:?}, {expression}),\n")).collect();
    Ok(fs::write(output_path, format!("&[{entries}]"))?)
}

/// Adds a Rust expression for the bytes of each of the crate's files to `files`, and returns the directories of its path
/// dependencies.
fn embed_crate(crate_directory: &Path, files: &mut BTreeMap<String, String>) -> Result<Vec<PathBuf>> {
    let embedded_directory = format!("crates/{}", get_crate_name(crate_directory)?);
    let mut manifest = read_manifest(crate_directory)?;
    manifest.retain(|key, _| !["dev-dependencies", "test", "bench", "example"].contains(&key));
    let mut dependency_directories = Vec::new();
    for (_, dependency) in manifest.get_mut("dependencies").and_then(Value::as_table_mut).into_iter().flatten() {
        if let Some(Value::String(path)) = dependency.get_mut("path") {
            let directory = fs::canonicalize(crate_directory.join(&path))?;
            *path = format!("../{}", get_crate_name(&directory)?);
            dependency_directories.push(directory);
        }
    }
    files.insert(format!("{embedded_directory}/Cargo.toml"), format_manifest(&manifest));

    for name in ["src", "wasm"].into_iter().filter(|name| crate_directory.join(name).exists()) {
        embed_path(crate_directory, name, &format!("{embedded_directory}/"), files)?;
    }
    Ok(dependency_directories)
}

/// Adds the file or the directory `name` of `base_directory` to `files`, with `prefix` before each path.
fn embed_path(base_directory: &Path, name: &str, prefix: &str, files: &mut BTreeMap<String, String>) -> Result<()> {
    println!("cargo::rerun-if-changed={}", base_directory.join(name).display());
    for entry in WalkDir::new(base_directory.join(name)) {
        let path = entry?.into_path();
        if path.is_file() {
            files.insert(
                format!("{prefix}{}", path.strip_prefix(base_directory)?.display()),
                format!("include_bytes!({path:?})"),
            );
        }
    }
    Ok(())
}

fn get_crate_name(crate_directory: &Path) -> Result<&str> {
    let name = crate_directory.file_name().and_then(|name| name.to_str());
    name.with_context(|| format!("{} is not the directory of a crate", crate_directory.display()))
}

fn format_manifest(manifest: &Table) -> String {
    format!("{:?}.as_bytes()", manifest.to_string())
}

fn read_manifest(directory: &Path) -> Result<Table> {
    let path = directory.join("Cargo.toml");
    println!("cargo::rerun-if-changed={}", path.display());
    Ok(fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?.parse()?)
}
