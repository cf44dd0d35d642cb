//! An archive in a store: its descriptor, and the encoding and the lists of its objects.

use std::collections::HashMap;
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
use super::layout::{get_directory_number, get_log_directory, get_shard_directory, parse_shard_directory};
use crate::BackupStore;
use crate::encryption::{EncryptionKey, KEY_FILE_VARIABLE};
use crate::manifest::encode_file;
use crate::store::{ARCHIVE_DESCRIPTOR_NAME, Listing, WriteMode};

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
    /// False only during the repair of a deleted one.
    is_descriptor_stored: bool,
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

    /// Returns `contents` without the checksum.
    pub fn check_object<'a>(&self, name: &str, contents: &'a [u8]) -> Result<&'a [u8]> {
        let (contents, checksum) = contents.split_last_chunk().context("it is truncated")?;
        ensure!(*checksum == self.compute_checksum(name, contents), "its checksum does not match");
        Ok(contents)
    }

    pub fn decode_object(&self, name: &str, contents: &[u8]) -> Result<Bytes> {
        let mut contents = self.check_object(name, contents)?;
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
        let Some(contents) = store.read_object(ARCHIVE_DESCRIPTOR_NAME).await? else { return Ok(None) };
        let descriptor = store.decode_object(ARCHIVE_DESCRIPTOR_NAME, &contents)?;
        let archive = Self { store, descriptor, is_descriptor_stored: true };
        store.check_encryption("archive", archive.is_encrypted()).map(|()| Some(archive))
    }

    /// Opens the archive `id` for writing.
    pub(super) async fn open(store: &'a BackupStore, id: u64) -> Result<Self> {
        let descriptor_path = store.describe_object(ARCHIVE_DESCRIPTOR_NAME);
        let archive = Self::find(store).await?;
        let archive =
            archive.with_context(|| format!("{descriptor_path} is missing; every node needs the same store; if it was deleted, repeat `kenvat archive start`"))?;
        ensure!(archive.id() == id, "{descriptor_path} is that of another archive");
        archive.create_codec().map(|_| archive)
    }

    /// Writes the descriptor of a new archive, which is encrypted if `store` has a key.
    pub(crate) async fn create(store: &'a BackupStore, id: u64) -> Result<Self> {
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
        let archive = Self { store, descriptor: Descriptor::new(store, id), is_descriptor_stored: false };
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

    /// Returns a codec that needs no key, and is only good for [`ObjectCodec::check_object`].
    pub(super) fn create_checksum_codec(&self) -> ObjectCodec {
        ObjectCodec { archive_id: self.descriptor.id, key: None }
    }

    /// Fails instead of listing the mount point of an unmounted directory.
    pub(super) async fn list_directory(&self, name: &str) -> Result<Listing> {
        let listing = self.store.list_directory(name).await?;
        if self.is_descriptor_stored {
            self.store.check_archive_is_mounted().await?;
        }
        Ok(listing)
    }

    /// Describes why the listed parts of `base` are not those that its name records.
    pub(super) async fn find_base_defect(&self, shard: ShardId, base: &Base) -> Result<Option<String>> {
        if base.part_count == 0 {
            return Ok(None);
        }
        let directory = base.get_part_directory(shard);
        let objects = self.list_directory(&directory).await?.objects.into_iter();
        let sizes = HashMap::<_, _>::from_iter(objects.map(|(name, size)| (format!("{directory}/{name}"), size)));
        let mut size_bytes = 0;
        for name in (0..base.part_count).map(|index| base.get_part_name(shard, index)) {
            let Some(part_bytes) = sizes.get(&name) else {
                return Ok(Some(format!("{} is missing", self.store.describe_object(&name))));
            };
            size_bytes += part_bytes;
        }
        Ok((size_bytes != base.size_bytes).then(|| {
            let name = if base.part_count == 1 { base.get_part_name(shard, 0) } else { directory };
            let (path, expected_bytes) = (self.store.describe_object(&name), base.size_bytes);
            format!("{path} is damaged: it has {size_bytes} bytes instead of {expected_bytes}")
        }))
    }

    /// Returns the shards that have any object, in order.
    pub(super) async fn list_shards(&self) -> Result<Vec<ShardId>> {
        let directories = self.list_directory("").await?.directories;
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
        let contents = self.create_codec()?.encode_object(&name, &[]).into();
        self.store.put_archive_object(&name, contents, WriteMode::Replace).await
    }

    pub(super) async fn list_stops(&self) -> Result<Vec<Stop>> {
        let objects = self.list_directory(STOP_DIRECTORY).await?.objects;
        Ok(objects.iter().filter_map(|(name, _)| Stop::parse(name)).collect())
    }

    /// Returns the complete bases, oldest first.
    pub(super) async fn list_bases(&self, shard: ShardId) -> Result<Vec<Base>> {
        let objects = self.list_directory(&format!("{}/bases", get_shard_directory(shard))).await?.objects;
        let mut bases = Vec::from_iter(objects.iter().filter_map(|(name, _)| Base::parse(name)));
        bases.sort();
        Ok(bases)
    }

    /// Returns the numbers of the directories that have segments, in order.
    pub(super) async fn list_log_directories(&self, shard: ShardId) -> Result<Vec<u64>> {
        let directories = self.list_directory(&format!("{}/log", get_shard_directory(shard))).await?.directories;
        let mut numbers = Vec::from_iter(directories.iter().filter_map(|name| name.parse().ok()));
        numbers.sort();
        Ok(numbers)
    }

    /// Returns the segments that start in `cuts`, oldest first.
    pub(super) async fn list_segments(&self, shard: ShardId, cuts: RangeInclusive<u64>) -> Result<Vec<Segment>> {
        let numbers = get_directory_number(*cuts.start())..=get_directory_number(*cuts.end());
        let mut segments = Vec::new();
        for number in self.list_log_directories(shard).await?.into_iter().filter(|number| numbers.contains(number)) {
            let listed = self.list_directory_segments(shard, number).await?.into_iter();
            segments.extend(listed.filter(|segment| cuts.contains(&segment.start.cut)));
        }
        segments.sort();
        Ok(segments)
    }

    /// Returns the segments of the directory `number`, oldest first.
    pub(super) async fn list_directory_segments(&self, shard: ShardId, number: u64) -> Result<Vec<Segment>> {
        let objects = self.list_directory(&get_log_directory(shard, number)).await?.objects;
        let mut segments = Vec::from_iter(objects.iter().filter_map(|(name, size)| Segment::parse(name, *size)));
        segments.sort();
        Ok(segments)
    }
}
