//! The objects of one backup, collection or archive, in a directory or an S3-compatible store.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use crate::directory::{create_directory, create_file, delete_staging_files, list_directory};
use crate::directory_writer::DirectoryWriter;
use crate::encryption::{EncryptionKey, KEY_FILE_VARIABLE};
use crate::manifest::{Manifest, Part, PartList, decode_file, encode_signed_file, find_signature_validity};
use crate::response_check::CheckingConnector;
use crate::retry::{RESPONSE_TIMEOUT, is_not_implemented, retry_request, upload_object};
use crate::{MAX_CONCURRENT_SHARD_COUNT, NodeCopy};

const MANIFEST_NAME: &str = "manifest.json";
/// In an object store, the id of the last backup that was about to write the manifest.
const CANDIDATE_NAME: &str = "candidate";
/// In an object store without conditional writes, it exists once a backup may have written the manifest.
const LOCK_NAME: &str = "lock";
/// In a collection, the directory with one description for each copy of a node.
const COPIES_NAME: &str = "copies";
/// Marks a location as an archive.
pub(crate) const ARCHIVE_DESCRIPTOR_NAME: &str = "archive.json";

/// The names directly under one directory. Each object has its size.
#[derive(Default)]
pub(crate) struct Listing {
    pub objects: Vec<(String, u64)>,
    pub directories: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    /// Fails with [`Error::AlreadyExists`] if the object exists.
    Create,
    Replace,
    /// For parts. In a directory, it leaves the disk to the nodes' logs, and a failure may leave some of the contents.
    Paced,
}

pub struct BackupStore {
    objects: Arc<dyn ObjectStore>,
    prefix: Path,
    location: String,
    writer: Writer,
    /// Encrypts what is written, and decrypts what was encrypted.
    key: Option<EncryptionKey>,
}

enum Writer {
    Directory(DirectoryWriter),
    /// A client without a read timeout, because that would include the time to send a request.
    Bucket(Arc<dyn ObjectStore>),
    Memory {
        has_outage: AtomicBool,
        /// Whether the next upload of a part never ends.
        is_stall_due: AtomicBool,
    },
}

impl BackupStore {
    /// Opens a directory, or `s3://BUCKET/PREFIX` with the settings in the `AWS_*` environment variables, and with the
    /// key in [`KEY_FILE_VARIABLE`] if that is set. It blocks on the file system.
    pub fn open(location: &str) -> Result<Self> {
        let open_objects = || -> Result<(Arc<dyn ObjectStore>, Path, Writer)> {
            match location.split_once("://") {
                None => {
                    let objects = LocalFileSystem::new_with_prefix(location)?;
                    let objects = Arc::new(objects.with_fsync(true).with_automatic_cleanup(true));
                    Ok((objects, Path::default(), Writer::Directory(DirectoryWriter::new(location.into()))))
                }
                Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => {
                    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                    ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
                    // A bulk delete panics if the store's response names a key that the request does not.
                    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_disable_bulk_delete(true);
                    let builder = builder.with_http_connector(CheckingConnector);
                    check_credentials(&builder)?;
                    // The error means that the process has chosen a provider already.
                    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
                    let _ = rustls::crypto::ring::default_provider().install_default();
                    // The total timeout would end transfers that progress. Only `with_client_options` can disable it, which
                    // discards the options of the environment.
                    let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year");
                    let writer = Writer::Bucket(Arc::new(builder.clone().build()?));
                    let read_timeout = format!("{}s", RESPONSE_TIMEOUT.as_secs());
                    let builder =
                        builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), read_timeout);
                    Ok((Arc::new(builder.build()?), Path::parse(prefix)?, writer))
                }
                Some(_) => bail!("expected a directory or s3://BUCKET/PREFIX"),
            }
        };
        let (objects, prefix, writer) = open_objects().with_context(|| format!("cannot open {location}"))?;
        Ok(Self {
            objects,
            prefix,
            location: location.to_owned(),
            writer,
            key: EncryptionKey::load_from_environment()?,
        })
    }

    /// Like [`Self::open`], but creates a missing directory, which only its owner can read.
    pub fn create(location: &str) -> Result<Self> {
        if !location.contains("://") {
            create_directory(location.as_ref()).with_context(|| format!("cannot create {location}"))?;
        }
        Self::open(location)
    }

    /// Writes to a directory at full speed, for a cluster that is stopped.
    pub fn disable_pacing(mut self) -> Self {
        if let Writer::Directory(writer) = &mut self.writer {
            writer.is_paced = false;
        }
        self
    }

    /// Like [`Self::open`], but returns `None` for a directory that does not exist.
    pub fn open_if_present(location: &str) -> Result<Option<Self>> {
        let is_present =
            location.contains("://") || std::fs::exists(location).with_context(|| format!("cannot open {location}"))?;
        is_present.then(|| Self::open(location)).transpose()
    }

    pub fn new_in_memory() -> Self {
        let (objects, location) = (Arc::new(InMemory::new()), "memory".to_owned());
        Self {
            objects,
            prefix: Path::default(),
            location,
            writer: Writer::Memory { has_outage: false.into(), is_stall_due: false.into() },
            key: None,
        }
    }

    /// Makes the requests to a store in memory fail, or succeed again.
    pub fn simulate_outage(&self, is_unavailable: bool) {
        if let Writer::Memory { has_outage, .. } = &self.writer {
            has_outage.store(is_unavailable, Ordering::Relaxed);
        }
    }

    #[cfg(test)]
    pub(crate) fn simulate_stalled_part(&self) {
        if let Writer::Memory { is_stall_due, .. } = &self.writer {
            is_stall_due.store(true, Ordering::Relaxed);
        }
    }

    fn check_simulated_outage(&self) -> Result<(), Error> {
        match &self.writer {
            Writer::Memory { has_outage, .. } if has_outage.load(Ordering::Relaxed) => {
                Err(Error::Generic { store: "memory", source: "simulated outage".into() })
            }
            _ => Ok(()),
        }
    }

    /// Replaces the key of the environment.
    pub fn with_key(self, key: Option<EncryptionKey>) -> Self {
        Self { key, ..self }
    }

    pub(crate) fn key(&self) -> Option<&EncryptionKey> {
        self.key.as_ref()
    }

    pub fn location(&self) -> &str {
        &self.location
    }

    /// Returns the location in a form that does not depend on the working directory.
    pub(crate) fn resolve_location(&self) -> Result<String> {
        let Writer::Directory(_) = self.writer else { return Ok(self.location.clone()) };
        let path = std::path::absolute(&self.location)?;
        path.to_str().map(str::to_owned).with_context(|| format!("{} is not valid UTF-8", path.display()))
    }

    /// Runs `compute` on another thread, except for a store in memory, whose simulation must be deterministic.
    pub(crate) async fn run_computation<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        match self.writer {
            Writer::Memory { .. } => compute(),
            _ => tokio::task::spawn_blocking(compute).await.expect("the computation does not panic"),
        }
    }

    pub async fn read_manifest(&self) -> Result<Manifest> {
        let contents = self.read_object(MANIFEST_NAME).await?.with_context(|| {
            format!(
                "{} holds no complete backup: it has no {MANIFEST_NAME}, and no {ARCHIVE_DESCRIPTOR_NAME}",
                self.location
            )
        })?;
        let manifest: Manifest = self.decode_object(MANIFEST_NAME, &contents)?;
        self.check_encryption("backup", manifest.to_summary().is_encrypted)?;
        self.authenticate_file(MANIFEST_NAME, &contents, manifest.list_parts()).await.map(|()| manifest)
    }

    /// With a key, it refuses plain text, which anyone who can write to the store could have substituted.
    pub(crate) fn check_encryption(&self, kind: &str, is_encrypted: bool) -> Result<()> {
        ensure!(
            is_encrypted || self.key.is_none(),
            "{}: the {kind} is not encrypted, but {KEY_FILE_VARIABLE} is set; if you trust it, unset that variable to read it, \
             and choose a new location to write with the key",
            self.location
        );
        Ok(())
    }

    /// With a key, it refuses a list of parts that was written without that key. Release 0.4.0 signed none, which its parts show.
    async fn authenticate_file(&self, name: &str, contents: &[u8], lists: Vec<PartList<'_>>) -> Result<()> {
        let Some(key) = &self.key else { return Ok(()) };
        let validity = find_signature_validity(contents, key)?;
        let (mut is_authentic, mut checked_ids) = (validity != Some(false), BTreeSet::new());
        for (id, shard, parts) in lists.into_iter().filter(|_| validity.is_none()) {
            if let Some(part) = parts.first().filter(|_| checked_ids.insert(id)) {
                let name = get_part_name(id, shard, 0);
                let contents = self.read_stored_part(&name, part).await?;
                is_authentic &= !EncryptionKey::requires_signature(&contents);
                self.decrypt_part(&name, contents, part)?;
            }
        }
        ensure!(
            is_authentic,
            "{} is encrypted with another key than that in {KEY_FILE_VARIABLE}, or its {name} was changed without that key",
            self.location
        );
        Ok(())
    }

    /// Returns `None` only if the store has answered that it has no manifest. It does not wait for the end of an outage.
    pub async fn find_manifest(&self) -> Result<Option<Manifest>> {
        let result = self.download_object(&self.get_path(MANIFEST_NAME)).await;
        let contents = self.interpret_download(MANIFEST_NAME, result)?;
        contents.map(|contents| self.decode_object(MANIFEST_NAME, &contents)).transpose()
    }

    pub(crate) fn decode_object<T: Serialize + DeserializeOwned>(&self, name: &str, contents: &[u8]) -> Result<T> {
        decode_file(contents).with_context(|| format!("cannot use {}", self.describe_object(name)))
    }

    pub(crate) async fn check_unused(&self) -> Result<()> {
        ensure!(self.read_object(MANIFEST_NAME).await?.is_none(), self.describe_conflict());
        let is_archive = self.read_object(ARCHIVE_DESCRIPTOR_NAME).await?.is_some();
        ensure!(!is_archive, "{} holds an archive; choose another location", self.location);
        Ok(())
    }

    /// Completes the backup, unless the location holds another one. It deletes the parts of `manifest` only with proof that
    /// no request for it can still take effect: none was sent, or the location has another manifest.
    pub(crate) async fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.check_parts_exist(manifest.list_parts()).await?;
        let contents = Bytes::from(encode_signed_file(manifest, self.key())?);
        if let Writer::Bucket(_) = self.writer
            && !self.claim_location(manifest.id).await.with_context(|| format!("cannot claim {}", self.location))?
        {
            self.discard_parts(manifest.id).await;
            self.check_unused().await?;
            bail!(
                "another backup has claimed {}; choose another location, or delete it if that one failed",
                self.location
            );
        }
        let is_created = self.create_object(MANIFEST_NAME, contents.clone()).await;
        let is_created = is_created.with_context(|| format!("cannot write {}", self.describe_object(MANIFEST_NAME)))?;
        if is_created {
            return Ok(());
        }
        match self.read_object(MANIFEST_NAME).await? {
            // The retry of a request whose response was lost finds its own manifest.
            Some(stored_contents) if stored_contents == contents => Ok(()),
            Some(_) => {
                self.discard_parts(manifest.id).await;
                bail!(self.describe_conflict())
            }
            None => bail!(
                "the store has refused {} as a duplicate, but does not have it yet; the backup is complete only if \
                 `kenvat backup verify` succeeds later",
                self.describe_object(MANIFEST_NAME)
            ),
        }
    }

    /// Returns whether the backup `id` may create the manifest. If the store refuses or ignores conditional writes, this
    /// is Lamport's splitter: with plain reads and writes, it admits at most one caller, and always one that runs alone.
    async fn claim_location(&self, id: [u8; 8]) -> Result<bool> {
        let id = Bytes::from(hex::encode(id));
        self.write_with_retries(CANDIDATE_NAME, id.clone(), WriteMode::Replace).await?;
        match self.write_with_retries(CANDIDATE_NAME, id.clone(), WriteMode::Create).await {
            Err(Error::AlreadyExists { .. }) => return Ok(true),
            Err(error) if !is_not_implemented(&error) => return Err(error.into()),
            _ => {}
        }
        if self.read_object(LOCK_NAME).await?.is_some() {
            return Ok(false);
        }
        self.write_with_retries(LOCK_NAME, id.clone(), WriteMode::Replace).await?;
        Ok(self.read_object(CANDIDATE_NAME).await? == Some(id))
    }

    /// Detects a directory that was moved or deleted during the backup, and which a later part has created again.
    async fn check_parts_exist(&self, lists: Vec<PartList<'_>>) -> Result<()> {
        for (id, shard, parts) in lists {
            for index in 0..parts.len() {
                self.check_file_exists(&get_part_name(id, shard, index)).await?;
            }
        }
        Ok(())
    }

    /// Only a directory can be moved or unmounted, so that other stores need no request.
    async fn check_file_exists(&self, name: &str) -> Result<()> {
        if matches!(self.writer, Writer::Directory(_)) {
            let result = self.objects.head(&self.get_path(name)).await;
            result.with_context(|| format!("cannot find {} any longer", self.describe_object(name)))?;
        }
        Ok(())
    }

    /// An unmounted directory looks empty, and a write would create its objects again under the mount point.
    pub(crate) async fn check_archive_is_mounted(&self) -> Result<()> {
        let result = self.check_file_exists(ARCHIVE_DESCRIPTOR_NAME).await;
        result.context(
            "the archive's directory is not mounted; if its descriptor was deleted, repeat `kenvat archive start`",
        )
    }

    /// Returns false, and writes nothing, if the object exists.
    pub(crate) async fn create_object(&self, name: &str, contents: Bytes) -> Result<bool> {
        match (self.write_with_retries(name, contents.clone(), WriteMode::Create).await, &self.writer) {
            (Ok(()), _) => Ok(true),
            (Err(Error::AlreadyExists { .. }), _) => Ok(false),
            // The file system may have no hard links.
            (Err(link_error), Writer::Directory(_)) => {
                let (directory, owned_name) = (self.location.clone(), name.to_owned());
                let create = move || create_file(directory.as_ref(), &owned_name, &contents);
                match tokio::task::spawn_blocking(create).await? {
                    // If only the sync after the link has failed, the object is not known to be durable.
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                        Err(anyhow::Error::new(link_error).context(self.describe_conflict()))
                    }
                    result => Ok(result.map(|()| true)?),
                }
            }
            (Err(error), _) if is_not_implemented(&error) => {
                let is_absent = self.read_object(name).await?.is_none();
                if is_absent {
                    self.write_with_retries(name, contents, WriteMode::Replace).await?;
                }
                Ok(is_absent)
            }
            (Err(error), _) => Err(error.into()),
        }
    }

    pub(crate) async fn write_part(
        &self,
        id: [u8; 8],
        shard: ShardId,
        index: usize,
        contents: Vec<u8>,
    ) -> Result<Part> {
        let name = get_part_name(id, shard, index);
        let contents = match &self.key {
            Some(key) => key.encrypt_object(&name, contents),
            None => contents,
        };
        let part = describe_part(&contents, self.key.is_some());
        let result = self.write_with_retries(&name, contents.into(), WriteMode::Paced).await;
        result.map(|()| part).with_context(|| format!("cannot write {}", self.describe_object(&name)))
    }

    /// Makes one attempt without a timeout. It succeeds only if the object is where the archive's descriptor is.
    pub(crate) async fn put_archive_object(&self, name: &str, contents: Bytes, mode: WriteMode) -> Result<()> {
        let put_object = async {
            self.check_archive_is_mounted().await?;
            self.write_object(name, contents, mode).await?;
            self.check_archive_is_mounted().await?;
            self.check_file_exists(name).await
        };
        put_object.await.with_context(|| format!("cannot write {}", self.describe_object(name)))
    }

    pub(crate) async fn read_part(&self, id: [u8; 8], shard: ShardId, index: usize, expected: &Part) -> Result<Bytes> {
        let name = get_part_name(id, shard, index);
        self.decrypt_part(&name, self.read_stored_part(&name, expected).await?, expected)
    }

    async fn read_stored_part(&self, name: &str, expected: &Part) -> Result<Bytes> {
        let object = self.describe_object(name);
        let contents = self.read_object(name).await?.with_context(|| format!("{object} is missing"))?;
        let is_intact = describe_part(&contents, expected.is_encrypted) == *expected;
        ensure!(is_intact, "{object} is damaged: its checksum is not the manifest's");
        Ok(contents)
    }

    fn decrypt_part(&self, name: &str, contents: Bytes, part: &Part) -> Result<Bytes> {
        self.check_encryption(&format!("part {name}"), part.is_encrypted)?;
        if !part.is_encrypted {
            return Ok(contents);
        }
        let (location, object) = (&self.location, self.describe_object(name));
        let key = self
            .key()
            .with_context(|| format!("{location} is encrypted; set {KEY_FILE_VARIABLE} to the file with its key"))?;
        let contents = key.decrypt_object(name, contents.into()).map(Bytes::from);
        contents.with_context(|| format!("{object} is encrypted with another key than that in {KEY_FILE_VARIABLE}"))
    }

    /// A directory that does not exist is empty. It omits the names that kenvat cannot have written.
    pub(crate) async fn list_directory(&self, name: &str) -> Result<Listing> {
        let list_names = async {
            if let Writer::Directory(_) = self.writer {
                let path = std::path::Path::new(&self.location).join(name);
                return anyhow::Ok(self.run_computation(move || list_directory(&path)).await?);
            }
            let path = &self.get_path(name);
            let list = self.send_request(path, || self.objects.list_with_delimiter(Some(path))).await?;
            let get_name = |path: &Path| path.filename().filter(|name| is_own_name(name)).map(str::to_owned);
            let objects = list.objects.iter().filter_map(|object| Some((get_name(&object.location)?, object.size)));
            let directories = list.common_prefixes.iter().filter_map(get_name);
            Ok(Listing { objects: objects.collect(), directories: directories.collect() })
        };
        list_names.await.with_context(|| format!("cannot list {}", self.describe_object(name)))
    }

    /// Deletes what interrupted writes have left in the directory `name`, and then the directory if it is empty.
    pub(crate) async fn delete_staging_files(&self, name: &str) -> Result<()> {
        let Writer::Directory(_) = self.writer else { return Ok(()) };
        let path = std::path::Path::new(&self.location).join(name);
        let result = self.run_computation(move || delete_staging_files(&path)).await;
        result.with_context(|| format!("cannot delete the staging files in {}", self.describe_object(name)))
    }

    /// Succeeds if the object does not exist.
    pub(crate) async fn delete_object(&self, name: &str) -> Result<()> {
        let path = &self.get_path(name);
        match self.send_request(path, || self.objects.delete(path)).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result.with_context(|| format!("cannot delete {}", self.describe_object(name))),
        }
    }

    pub async fn write_node_copy(&self, copy: &NodeCopy) -> Result<()> {
        let name = format!("{COPIES_NAME}/{}.json", copy.name);
        self.check_parts_exist(copy.list_parts()).await?;
        let contents = encode_signed_file(copy, self.key())?.into();
        let result = self.write_with_retries(&name, contents, WriteMode::Replace).await;
        result.with_context(|| format!("cannot write {}", self.describe_object(&name)))
    }

    /// Returns the copies in the order of their names.
    pub async fn read_node_copies(&self) -> Result<Vec<NodeCopy>> {
        let objects = self.list_directory(COPIES_NAME).await?.objects;
        let names = objects.iter().map(|(name, _)| name).filter(|name| name.ends_with(".json"));
        let read_copy = async |name: String| {
            let object = self.describe_object(&name);
            let contents = self.read_object(&name).await?.with_context(|| format!("{object} is missing"))?;
            let copy: NodeCopy = self.decode_object(&name, &contents)?;
            self.authenticate_file(&name, &contents, copy.list_parts()).await.map(|()| copy)
        };
        let names = BTreeSet::from_iter(names.map(|name| format!("{COPIES_NAME}/{name}")));
        stream::iter(names).map(&read_copy).buffered(MAX_CONCURRENT_SHARD_COUNT).try_collect().await
    }

    /// Deletes what a failed attempt has written.
    pub(crate) async fn discard_parts(&self, id: [u8; 8]) {
        let paths = self.objects.list(Some(&self.get_path(&hex::encode(id)))).map_ok(|object| object.location);
        if let Err(error) = self.objects.delete_stream(paths.boxed()).map_ok(drop).try_collect::<()>().await {
            tracing::warn!(%error, "cannot delete the parts of a failed backup");
        }
    }

    pub(crate) async fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        let path = &self.get_path(name);
        self.interpret_download(name, self.send_request(path, || self.download_object(path)).await)
    }

    async fn download_object(&self, path: &Path) -> Result<Bytes, Error> {
        self.objects.get(path).await?.bytes().await
    }

    /// Only a request to a bucket is repeated, because the errors of a directory last.
    async fn send_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        path: &Path,
        send_request: impl Fn() -> F,
    ) -> Result<T, Error> {
        self.check_simulated_outage()?;
        match self.writer {
            Writer::Bucket(_) => retry_request(path, send_request).await,
            _ => send_request().await,
        }
    }

    fn interpret_download(&self, name: &str, result: Result<Bytes, Error>) -> Result<Option<Bytes>> {
        match result {
            Err(Error::NotFound { .. }) => Ok(None),
            // Without the second permission, S3 gives this answer for a missing object too.
            Err(error @ Error::PermissionDenied { .. }) => Err(error).with_context(|| {
                format!(
                    "cannot read {}; the credentials need s3:GetObject and s3:ListBucket",
                    self.describe_object(name)
                )
            }),
            result => result.map(Some).with_context(|| format!("cannot read {}", self.describe_object(name))),
        }
    }

    async fn write_with_retries(&self, name: &str, contents: Bytes, mode: WriteMode) -> Result<(), Error> {
        let write_object = || self.write_object(name, contents.clone(), mode);
        match self.writer {
            Writer::Bucket(_) => upload_object(&self.get_path(name), contents.len(), write_object).await,
            _ => write_object().await,
        }
    }

    /// Every write to the store. It makes one attempt without a timeout.
    pub(crate) async fn write_object(&self, name: &str, contents: Bytes, mode: WriteMode) -> Result<(), Error> {
        self.check_simulated_outage()?;
        let objects = match (&self.writer, mode) {
            (Writer::Directory(writer), WriteMode::Paced) => {
                let result = writer.write_file(name, contents).await;
                return result.map_err(|error| Error::Generic { store: "directory", source: error.into() });
            }
            (Writer::Memory { is_stall_due, .. }, WriteMode::Paced) if is_stall_due.swap(false, Ordering::Relaxed) => {
                std::future::pending().await
            }
            (Writer::Bucket(objects), _) => objects,
            _ => &self.objects,
        };
        let mode = if mode == WriteMode::Create { PutMode::Create } else { PutMode::Overwrite };
        objects.put_opts(&self.get_path(name), contents.into(), mode.into()).await.map(drop)
    }

    fn describe_conflict(&self) -> String {
        format!("{} holds a backup already; choose another location", self.location)
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    pub(crate) fn describe_object(&self, name: &str) -> String {
        format!("{}/{name}", self.location.trim_end_matches('/'))
    }
}

/// Excludes hidden files, staging files, and what needs an escape in an object's path.
pub(crate) fn is_own_name(name: &str) -> bool {
    !name.starts_with('.') && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(&byte))
}

fn get_part_name(id: [u8; 8], shard: ShardId, index: usize) -> String {
    format!("{}/shard-{:05}.{index:06}", hex::encode(id), shard.0)
}

fn describe_part(contents: &[u8], is_encrypted: bool) -> Part {
    Part { size_bytes: contents.len() as u64, sha256: Sha256::digest(contents).into(), is_encrypted }
}

/// Without any credentials, `object_store` asks the instance metadata service, which only some machines have. Elsewhere
/// that ends in a timeout that does not name the cause.
fn check_credentials(builder: &AmazonS3Builder) -> Result<()> {
    use AmazonS3ConfigKey::*;
    let sources: [&[AmazonS3ConfigKey]; 5] = [
        &[AccessKeyId],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ];
    ensure!(
        sources.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some())),
        "there are no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT to use \
         the machine's role"
    );
    Ok(())
}
