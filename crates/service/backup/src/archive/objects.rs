//! An archive in a store: its descriptor, and the encoding and the lists of its objects.

use std::io::{Read, Write};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use kenvat_protocol::ShardId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::layout::{Base, DIRECTORY_CUT_COUNT, STOP_DIRECTORY, Segment, Stop};
use super::layout::{get_directory_number, get_shard_directory, parse_shard_directory};
use crate::BackupStore;
use crate::encryption::{EncryptionKey, KEY_FILE_VARIABLE};
use crate::manifest::{decode_file, encode_file};
use crate::store::ARCHIVE_DESCRIPTOR_NAME;

const COMPRESSION_LEVEL: u32 = 2;

/// It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Descriptor {
    #[serde(with = "hex")]
    id: [u8; 8],
    /// The key with which every object is encrypted.
    key_id: Option<String>,
}

impl Descriptor {
    fn new(store: &BackupStore, id: u64) -> Self {
        Self { id: id.to_be_bytes(), key_id: store.key().map(EncryptionKey::compute_id) }
    }
}

/// A location that holds an archive.
pub struct Archive<'a> {
    pub(super) store: &'a BackupStore,
    descriptor: Descriptor,
}

/// Converts between write batches and objects, on any thread. An object is compressed, then encrypted if the archive has a
/// key, and ends with a checksum that also covers the archive's id and its name.
#[derive(Clone)]
pub(super) struct ObjectCodec {
    archive_id: [u8; 8],
    key: Option<EncryptionKey>,
}

impl ObjectCodec {
    /// Returns the codec of the archive `id`, provided that [`Archive::open`] succeeds. It needs no request.
    pub fn for_writing(store: &BackupStore, id: u64) -> Self {
        Self { archive_id: id.to_be_bytes(), key: store.key().cloned() }
    }

    pub fn encode_object(&self, name: &str, operations: &[u8]) -> Vec<u8> {
        let output = Vec::with_capacity(operations.len() / 2 + 128);
        let mut encoder = DeflateEncoder::new(output, Compression::new(COMPRESSION_LEVEL));
        let mut contents =
            encoder.write_all(operations).and_then(|()| encoder.finish()).expect("a Vec takes any write");
        if let Some(key) = &self.key {
            contents = key.encrypt_object(&self.qualify_name(name), contents);
        }
        contents.extend(self.compute_checksum(name, &contents));
        contents
    }

    pub fn decode_object(&self, name: &str, contents: &[u8]) -> Result<Bytes> {
        let (mut contents, checksum) = contents.split_last_chunk().context("it is truncated")?;
        ensure!(*checksum == self.compute_checksum(name, contents), "its checksum does not match");
        let decrypted;
        if let Some(key) = &self.key {
            decrypted = key.decrypt_object(&self.qualify_name(name), contents.to_vec());
            contents = decrypted.as_deref().context("the key has not encrypted it")?;
        }
        let mut operations = Vec::with_capacity(3 * contents.len());
        DeflateDecoder::new(contents).read_to_end(&mut operations)?;
        Ok(operations.into())
    }

    fn qualify_name(&self, name: &str) -> String {
        format!("{}/{name}\n", hex::encode(self.archive_id))
    }

    fn compute_checksum(&self, name: &str, contents: &[u8]) -> [u8; 32] {
        Sha256::new().chain_update(self.qualify_name(name)).chain_update(contents).finalize().into()
    }
}

impl<'a> Archive<'a> {
    /// Returns `None` if the location holds no archive.
    pub async fn find(store: &'a BackupStore) -> Result<Option<Self>> {
        let descriptor = store.read_object(ARCHIVE_DESCRIPTOR_NAME).await?.map(|contents| decode_file(&contents));
        let descriptor = descriptor.transpose();
        let descriptor =
            descriptor.with_context(|| format!("cannot use {}", store.describe_object(ARCHIVE_DESCRIPTOR_NAME)))?;
        Ok(descriptor.map(|descriptor| Self { store, descriptor }))
    }

    /// Opens the archive `id` for writing.
    pub(super) async fn open(store: &'a BackupStore, id: u64) -> Result<Self> {
        let descriptor_path = store.describe_object(ARCHIVE_DESCRIPTOR_NAME);
        let archive = Self::find(store).await?;
        let archive =
            archive.with_context(|| format!("{descriptor_path} is missing; every node needs the same store; if it was deleted, repeat `kenvat archive start`"))?;
        ensure!(archive.id() == id, "{descriptor_path} is that of another archive");
        ensure!(
            archive.is_encrypted() || store.key().is_none(),
            "the archive is not encrypted, but {KEY_FILE_VARIABLE} is set; start one with that key in a new location"
        );
        archive.create_codec().map(|_| archive)
    }

    /// Writes the descriptor of a new archive, which is encrypted if `store` has a key.
    pub(super) async fn create(store: &'a BackupStore, id: u64) -> Result<Self> {
        let descriptor = Descriptor::new(store, id);
        let result = store.create_object(ARCHIVE_DESCRIPTOR_NAME, encode_file(&descriptor)?.into()).await;
        result.with_context(|| format!("cannot write {}", store.describe_object(ARCHIVE_DESCRIPTOR_NAME)))?;
        Self::open(store, id).await
    }

    /// Like [`Self::find`], but writes a deleted descriptor again if the objects are those of the archive `id`. It refuses any
    /// others, because a new archive would continue their chains, and could not read them.
    pub(super) async fn find_or_repair(store: &'a BackupStore, id: u64) -> Result<Option<Self>> {
        if let Some(archive) = Self::find(store).await? {
            return Ok(Some(archive));
        }
        let archive = Self { store, descriptor: Descriptor::new(store, id) };
        for shard in archive.list_shards().await? {
            let Some(base) = archive.list_bases(shard).await?.pop() else { continue };
            let name = base.get_name(shard);
            let contents = store.read_object(&name).await?.unwrap_or_default();
            // Without its key, an encrypted object has a valid checksum too, but is longer.
            ensure!(
                archive.create_codec()?.decode_object(&name, &contents).is_ok()
                    && contents.len() == archive.create_codec()?.encode_object(&name, &[]).len(),
                "{} holds objects of another archive or key; choose another location, or delete them",
                store.location()
            );
            return Self::create(store, id).await.map(Some);
        }
        Ok(None)
    }

    pub fn id(&self) -> u64 {
        u64::from_be_bytes(self.descriptor.id)
    }

    pub fn is_encrypted(&self) -> bool {
        self.descriptor.key_id.is_some()
    }

    pub(super) fn create_codec(&self) -> Result<ObjectCodec> {
        let (location, store_key) = (self.store.location(), self.store.key());
        let key = match (&self.descriptor.key_id, store_key.map(EncryptionKey::compute_id)) {
            (None, _) => None,
            (Some(key_id), Some(own_id)) if *key_id == own_id => store_key.cloned(),
            (Some(_), Some(_)) => bail!("{location} is encrypted with another key than that in {KEY_FILE_VARIABLE}"),
            (Some(_), None) => bail!("{location} is encrypted; set {KEY_FILE_VARIABLE} to the file with its key"),
        };
        Ok(ObjectCodec { archive_id: self.descriptor.id, key })
    }

    /// Returns the shards that have any object, in order.
    pub(super) async fn list_shards(&self) -> Result<Vec<ShardId>> {
        let directories = self.store.list_directory("").await?.directories;
        let mut shards = Vec::from_iter(directories.iter().filter_map(|name| parse_shard_directory(name)));
        shards.sort();
        Ok(shards)
    }

    /// Records that the archive was stopped from the end of its stored log until `end_time_us`.
    pub(super) async fn record_stop(&self, end_time_us: u64) -> Result<()> {
        let directory = self.list_log_directories(ShardId::ROOT).await?.pop().unwrap_or(0);
        let cuts = directory.saturating_mul(DIRECTORY_CUT_COUNT)..=u64::MAX;
        let last_segment = self.list_segments(ShardId::ROOT, cuts).await?.pop();
        let start_time_us = last_segment.map_or(0, |segment| segment.end.unix_time_us);
        let name = Stop { start_time_us, end_time_us }.get_name();
        self.store.put_archive_object(&name, self.create_codec()?.encode_object(&name, &[]).into()).await
    }

    pub(super) async fn list_stops(&self) -> Result<Vec<Stop>> {
        let objects = self.store.list_directory(STOP_DIRECTORY).await?.objects;
        Ok(objects.iter().filter_map(|(name, _)| Stop::parse(name)).collect())
    }

    /// Returns the complete bases, oldest first.
    pub(super) async fn list_bases(&self, shard: ShardId) -> Result<Vec<Base>> {
        let objects = self.store.list_directory(&format!("{}/bases", get_shard_directory(shard))).await?.objects;
        let mut bases = Vec::from_iter(objects.iter().filter_map(|(name, _)| Base::parse(name)));
        bases.sort();
        Ok(bases)
    }

    /// Returns the numbers of the directories that have segments, in order.
    pub(super) async fn list_log_directories(&self, shard: ShardId) -> Result<Vec<u64>> {
        let directories = self.store.list_directory(&format!("{}/log", get_shard_directory(shard))).await?.directories;
        let mut numbers = Vec::from_iter(directories.iter().filter_map(|name| name.parse().ok()));
        numbers.sort();
        Ok(numbers)
    }

    /// Returns the segments that start in `cuts`, oldest first.
    pub(super) async fn list_segments(&self, shard: ShardId, cuts: RangeInclusive<u64>) -> Result<Vec<Segment>> {
        let log_directory = format!("{}/log", get_shard_directory(shard));
        let numbers = get_directory_number(*cuts.start())..=get_directory_number(*cuts.end());
        let mut segments = Vec::new();
        for number in self.list_log_directories(shard).await?.into_iter().filter(|number| numbers.contains(number)) {
            let objects = self.store.list_directory(&format!("{log_directory}/{number}")).await?.objects;
            let listed = objects.iter().filter_map(|(name, size_bytes)| Segment::parse(name, *size_bytes));
            segments.extend(listed.filter(|segment| cuts.contains(&segment.start.cut)));
        }
        segments.sort();
        Ok(segments)
    }
}
