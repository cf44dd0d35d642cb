//! The object that lists a backup's parts. It is written last, so a location without one holds no backup.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use kenvat_protocol::backup::RestoreSettings;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::replica_storage::LogPosition;
use kenvat_protocol::{ShardId, VatId};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::EncryptionKey;

/// Covers the manifest and the parts. From 0.4.0 on, the shard state in them names [its own version](kenvat_protocol::versions).
const FORMAT_VERSION: u32 = 3;
/// Versions 1 and 2 have the same layout, without `loss`. Their shard states lack the records that later releases added.
const OLDEST_FORMAT_VERSION: u32 = 1;
/// Exceeds the rotations that the root shard has adopted, and that the cluster map has lost without starting an era.
pub(crate) const SKIPPED_TOKEN_GENERATION_COUNT: u64 = 1 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Random, and part of the name of every part.
    #[serde(with = "hex")]
    pub(crate) id: [u8; 8],
    pub(crate) kenvat_version: String,
    pub(crate) unix_time_s: u64,
    pub(crate) admin_token_generation: u64,
    /// From shard 1.
    pub(crate) shards: Vec<ShardManifest>,
    /// Omitting `None` keeps the checksums of the earlier versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<AcceptedLoss>,
}

/// What a forced salvage has accepted. The parts include its repairs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// They have lost committed turns.
    pub damaged_shards: BTreeSet<ShardId>,
    /// The contracts on those shards that could give a new object the id of a lost one.
    pub suspended_vats: Vec<VatId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardManifest {
    pub position: LogPosition,
    pub parts: Vec<Part>,
}

/// An object that holds length-prefixed write batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub size_bytes: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// The size and the checksum are those of the stored bytes. Omitting `false` keeps the checksums of the earlier versions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_encrypted: bool,
}

/// What operators are told about a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub id: String,
    /// The backup has every turn that was saved before this time, by the clock of the machine that made it.
    pub unix_time_s: u64,
    pub shard_count: u32,
    pub size_bytes: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_encrypted: bool,
}

#[derive(Serialize, Deserialize)]
struct ManifestFile<T> {
    format_version: u32,
    /// Of the `postcard` encoding of `backup`, so that reformatting the JSON does not change it.
    #[serde(with = "hex")]
    sha256: [u8; 32],
    /// The HMAC-SHA256 of `sha256`, in hexadecimal, if its writer had a key. Release 0.4.0 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signature: Option<String>,
    backup: T,
}

/// The parts of one shard, with the id in their names.
pub(crate) type PartList<'a> = ([u8; 8], ShardId, &'a [Part]);

impl Manifest {
    pub(crate) fn list_parts(&self) -> Vec<PartList<'_>> {
        (1..).zip(&self.shards).map(|(shard, manifest)| (self.id, ShardId(shard), &manifest.parts[..])).collect()
    }

    pub fn to_summary(&self) -> Summary {
        Summary {
            id: hex::encode(self.id),
            unix_time_s: self.unix_time_s,
            shard_count: self.shards.len() as u32,
            size_bytes: self.shards.iter().flat_map(|shard| &shard.parts).map(|part| part.size_bytes).sum(),
            is_encrypted: self.shards.iter().flat_map(|shard| &shard.parts).any(|part| part.is_encrypted),
        }
    }

    /// Returns the setting of a cluster into which this backup can be restored.
    pub fn to_restore_settings(&self) -> RestoreSettings {
        RestoreSettings { backup_id: u64::from_be_bytes(self.id), shard_count: self.shards.len() as u32 }
    }

    /// Returns the generation with which such a cluster's administrator token replaces the one in the backup.
    pub fn get_next_token_generation(&self) -> u64 {
        self.admin_token_generation + SKIPPED_TOKEN_GENERATION_COUNT
    }
}

pub(crate) fn convert_to_unix_time_s(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Encodes a [`Manifest`], or the description of a node's copy, with the format version and a checksum.
pub(crate) fn encode_file(backup: &impl Serialize) -> Result<Vec<u8>> {
    encode_signed_file(backup, None)
}

pub(crate) fn encode_signed_file(backup: &impl Serialize, key: Option<&EncryptionKey>) -> Result<Vec<u8>> {
    let sha256 = compute_checksum(backup);
    let signature = key.map(|key| hex::encode(key.sign_checksum(&sha256)));
    Ok(serde_json::to_vec_pretty(&ManifestFile { format_version: FORMAT_VERSION, sha256, signature, backup })?)
}

/// Returns whether `key` has signed the checksum that [`decode_file`] has compared, or `None` without a signature.
pub(crate) fn find_signature_validity(contents: &[u8], key: &EncryptionKey) -> Result<Option<bool>> {
    // Like `decode_file`, it takes the last of two equal fields.
    let file: ManifestFile<IgnoredAny> = serde_json::from_value(serde_json::from_slice(contents)?)?;
    let is_valid = |signature| hex::decode(signature).is_ok_and(|bytes| key.is_signature_valid(&file.sha256, &bytes));
    Ok(file.signature.map(is_valid))
}

pub(crate) fn decode_file<T: Serialize + DeserializeOwned>(contents: &[u8]) -> Result<T> {
    let file: serde_json::Value = serde_json::from_slice(contents).context("it is damaged")?;
    let version = &file["format_version"];
    ensure!(
        (OLDEST_FORMAT_VERSION..=FORMAT_VERSION).any(|supported_version| *version == supported_version),
        "it has format version {version}; this build reads versions {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}"
    );
    let file: ManifestFile<T> = serde_json::from_value(file).context("it is damaged")?;
    ensure!(file.sha256 == compute_checksum(&file.backup), "it is damaged: its checksum does not match");
    Ok(file.backup)
}

fn compute_checksum(value: &impl Serialize) -> [u8; 32] {
    Sha256::digest(encode_value(value)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_changed_manifest_and_an_unknown_version() {
        let (kenvat_version, shards, loss) = Default::default();
        let manifest =
            Manifest { id: [7; 8], kenvat_version, unix_time_s: 1234, admin_token_generation: 0, shards, loss };
        let text = String::from_utf8(encode_file(&manifest).unwrap()).unwrap();
        assert_eq!(decode_file::<Manifest>(text.replace('\n', "\r\n").as_bytes()).unwrap(), manifest);
        for (old_text, new_text, expected_text) in [
            (": 1234", ": 1235", "checksum"),
            ("version\": 3", "version\": 4", "format version 4"),
            ("}", "", "damaged"),
        ] {
            let message = decode_file::<Manifest>(text.replace(old_text, new_text).as_bytes()).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
