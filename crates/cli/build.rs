//! Embeds the contract SDK and the test harness as a Cargo workspace, which `kenvat new` copies into each project.
//!
//! A project therefore builds without a checkout or a published crate, against the SDK of the installed version.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result};
use toml::{Table, Value};
use walkdir::WalkDir;

const REPOSITORY_ROOT: &str = "../..";
/// Directories under `crates`. Their path dependencies are embedded too.
const EMBEDDED_CRATES: &[&str] = &["sdk", "harness", "toolchain"];

fn main() -> Result<()> {
    let mut root_manifest = read_manifest("Cargo.toml")?;
    root_manifest.retain(|key, _| key == "workspace");
    let mut files = BTreeMap::from([("Cargo.toml".to_owned(), format_manifest(&root_manifest))]);

    let mut pending_crates: Vec<String> = EMBEDDED_CRATES.iter().map(|&name| name.to_owned()).collect();
    let mut visited_crates = BTreeSet::new();
    while let Some(crate_name) = pending_crates.pop() {
        if visited_crates.insert(crate_name.clone()) {
            pending_crates.extend(embed_crate(&crate_name, &mut files)?);
        }
    }
    let output_path = Path::new(&env::var("OUT_DIR")?).join("sdk_files.rs");
    let entries: String = files.iter().map(|(path, expression)| format!("({path:?}, {expression}),\n")).collect();
    Ok(fs::write(output_path, format!("&[{entries}]"))?)
}

/// Adds a Rust expression for the bytes of each of the crate's files to `files`, and returns its path dependencies.
fn embed_crate(crate_name: &str, files: &mut BTreeMap<String, String>) -> Result<Vec<String>> {
    let manifest_path = format!("crates/{crate_name}/Cargo.toml");
    let mut manifest = read_manifest(&manifest_path)?;
    manifest.retain(|key, _| !["dev-dependencies", "test", "bench", "example"].contains(&key));
    files.insert(manifest_path, format_manifest(&manifest));

    let root = fs::canonicalize(REPOSITORY_ROOT)?;
    let directories = ["src", "wasm"].map(|name| root.join("crates").join(crate_name).join(name));
    for directory in directories.into_iter().filter(|directory| directory.exists()) {
        println!("cargo::rerun-if-changed={}", directory.display());
        for entry in WalkDir::new(directory) {
            let path = entry?.into_path();
            if path.is_file() {
                files.insert(path.strip_prefix(&root)?.display().to_string(), format!("include_bytes!({path:?})"));
            }
        }
    }
    let dependencies = manifest.get("dependencies").and_then(Value::as_table).into_iter().flat_map(Table::values);
    Ok(dependencies.filter_map(|entry| Some(entry.get("path")?.as_str()?.strip_prefix("../")?.to_owned())).collect())
}

fn format_manifest(manifest: &Table) -> String {
    format!("{:?}.as_bytes()", manifest.to_string())
}

fn read_manifest(relative_path: &str) -> Result<Table> {
    let path = format!("{REPOSITORY_ROOT}/{relative_path}");
    println!("cargo::rerun-if-changed={path}");
    Ok(fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?.parse()?)
}
