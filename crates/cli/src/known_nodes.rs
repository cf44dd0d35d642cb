//! The addresses that `kenvat status` has last seen of a cluster, for the time when the nodes of its profile are down.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;

use anyhow::Result;
use kenvat_client::{Profile, write_private_file};

use crate::connection::get_home_directory;

/// The certificate authority identifies the cluster, and no node of another cluster passes its check.
fn get_cache_path(profile: &Profile) -> Result<PathBuf> {
    let mut hasher = DefaultHasher::new();
    profile.ca_certificate.hash(&mut hasher);
    Ok(get_home_directory()?.join("known-nodes").join(format!("{:016x}", hasher.finish())))
}

pub fn load_addresses(profile: &Profile) -> Vec<String> {
    let text = get_cache_path(profile).and_then(|path| Ok(fs::read_to_string(path)?));
    text.unwrap_or_default().lines().map(str::to_owned).collect()
}

/// Returns `profile` with the known nodes after its own.
pub fn extend_profile(mut profile: Profile) -> Profile {
    let mut addresses = load_addresses(&profile);
    addresses.retain(|address| !profile.addresses.contains(address));
    profile.addresses.extend(addresses);
    profile
}

pub fn save_addresses(profile: &Profile, addresses: &[String]) -> Result<()> {
    if load_addresses(profile) != addresses {
        write_private_file(&get_cache_path(profile)?, addresses.join("\n").as_bytes())?;
    }
    Ok(())
}
