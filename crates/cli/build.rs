//! Embeds the contract SDK as a self-contained Cargo workspace, which `kenvat new` copies into each project.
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
const EMBEDDED_CRATES: &[&str] = &["sdk"];

fn main() -> Result<()> {
    let mut root_manifest: Table = read_source("Cargo.toml")?.parse()?;
    root_manifest.retain(|key, _| key == "workspace");
    let mut files = BTreeMap::from([("Cargo.toml".to_owned(), root_manifest.to_string())]);

    let mut pending_crates: Vec<String> = EMBEDDED_CRATES.iter().map(|&name| name.to_owned()).collect();
    let mut visited_crates = BTreeSet::new();
    while let Some(crate_name) = pending_crates.pop() {
        if visited_crates.insert(crate_name.clone()) {
            pending_crates.extend(embed_crate(&crate_name, &mut files)?);
        }
    }
    let output_path = Path::new(&env::var("OUT_DIR")?).join("sdk_files.rs");
    Ok(fs::write(output_path, format!("&{:?}", Vec::from_iter(files)))?)
}

/// Adds the crate's manifest and sources to `files`, and returns its path dependencies.
fn embed_crate(crate_name: &str, files: &mut BTreeMap<String, String>) -> Result<Vec<String>> {
    let manifest_path = format!("crates/{crate_name}/Cargo.toml");
    let mut manifest: Table = read_source(&manifest_path)?.parse()?;
    manifest.retain(|key, _| !["dev-dependencies", "test", "bench", "example"].contains(&key));
    files.insert(manifest_path, manifest.to_string());

    let source_directory = format!("{REPOSITORY_ROOT}/crates/{crate_name}/src");
    println!("cargo::rerun-if-changed={source_directory}");
    for entry in WalkDir::new(source_directory) {
        let entry = entry?;
        if entry.file_type().is_file() {
            let path = entry.path().strip_prefix(REPOSITORY_ROOT)?.display().to_string();
            files.insert(path.clone(), read_source(&path)?);
        }
    }
    let dependencies = manifest.get("dependencies").and_then(Value::as_table).into_iter().flat_map(Table::values);
    Ok(dependencies.filter_map(|entry| Some(entry.get("path")?.as_str()?.strip_prefix("../")?.to_owned())).collect())
}

fn read_source(relative_path: &str) -> Result<String> {
    let path = format!("{REPOSITORY_ROOT}/{relative_path}");
    println!("cargo::rerun-if-changed={path}");
    fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
}
