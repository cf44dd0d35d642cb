//! Remembers a formation in a file beside the administrator's profile, because a founder whose disk is rolled back forgets it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use kenvat_client::write_private_file;
use kenvat_protocol::TokenHash;
use kenvat_protocol::cluster::ClusterMap;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct FormationRecord {
    /// Tells the cluster from a later one whose profile has the same path.
    admin_token_hash: TokenHash,
    addresses: BTreeSet<String>,
}

impl FormationRecord {
    fn from_map(map: &ClusterMap) -> Self {
        let addresses = map.members().map(|node| node.descriptor.address.clone()).collect();
        Self { admin_token_hash: map.admin_token.hash, addresses }
    }
}

fn get_record_path(profile_path: &Path) -> PathBuf {
    profile_path.with_added_extension("formed")
}

/// Fails if `map` is not formed although the cluster was, unless nodes without data have taken all its addresses. Besides the
/// record, the `known_addresses` that `kenvat status` has seen show a formation.
pub fn check_formation_record(profile_path: &Path, known_addresses: Vec<String>, map: &ClusterMap) -> Result<()> {
    let (path, current) = (get_record_path(profile_path), FormationRecord::from_map(map));
    let mut addresses = BTreeSet::from_iter(known_addresses);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => {
            let contents = result.with_context(|| format!("cannot read {}", path.display()))?;
            let recorded: FormationRecord =
                serde_json::from_slice(&contents).with_context(|| format!("cannot parse {}", path.display()))?;
            if recorded.admin_token_hash == current.admin_token_hash {
                addresses.extend(recorded.addresses);
            }
        }
    }
    let missing_addresses = Vec::from_iter(addresses.difference(&current.addresses).map(String::as_str));
    ensure!(
        map.is_formed() || missing_addresses.is_empty(),
        "the cluster was already formed, as {} or an earlier `kenvat status` shows, so its founder's disk was rolled back; \
         start or reconnect the nodes at {}, or else run `kenvat cluster create` for a new cluster",
        path.display(),
        missing_addresses.join(", ")
    );
    Ok(())
}

pub fn save_formation_record(profile_path: &Path, map: &ClusterMap) -> Result<()> {
    let path = get_record_path(profile_path);
    write_private_file(&path, &serde_json::to_vec(&FormationRecord::from_map(map))?)
        .with_context(|| format!("cannot write {}", path.display()))
}
