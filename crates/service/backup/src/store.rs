//! The objects of one backup, in a directory or an S3-compatible store.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use kenvat_protocol::ShardId;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use sha2::{Digest, Sha256};

use crate::directory_writer::DirectoryWriter;
use crate::manifest::{Manifest, Part};

const MANIFEST_NAME: &str = "manifest.json";

pub struct BackupStore {
    objects: Arc<dyn ObjectStore>,
    prefix: Path,
    location: String,
    /// Writes the parts if the location is a directory.
    directory_writer: Option<DirectoryWriter>,
}

impl BackupStore {
    /// Opens a directory, or `s3://BUCKET/PREFIX` with the settings in the `AWS_*` environment variables.
    pub fn open(location: &str) -> Result<Self> {
        let open_objects = || -> Result<(Arc<dyn ObjectStore>, Path)> {
            match location.split_once("://") {
                None => Ok((Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true)), Path::default())),
                Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => {
                    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                    ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
                    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                    check_credentials(&builder)?;
                    // The error means that the process has chosen a provider already.
                    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
                    let _ = rustls::crypto::ring::default_provider().install_default();
                    Ok((Arc::new(builder.build()?), Path::parse(prefix)?))
                }
                Some(_) => bail!("expected a directory or s3://BUCKET/PREFIX"),
            }
        };
        let (objects, prefix) = open_objects().with_context(|| format!("cannot open {location}"))?;
        let directory_writer = (!location.contains("://")).then(|| DirectoryWriter::new(location.into()));
        Ok(Self { objects, prefix, location: location.to_owned(), directory_writer })
    }

    /// Like [`Self::open`], but creates a missing directory, which only its owner can read.
    pub fn create(location: &str) -> Result<Self> {
        if !location.contains("://") {
            let result = DirBuilder::new().recursive(true).mode(0o700).create(location);
            result.with_context(|| format!("cannot create {location}"))?;
        }
        Self::open(location)
    }

    pub fn new_in_memory() -> Self {
        let (objects, location) = (Arc::new(InMemory::new()), "memory".to_owned());
        Self { objects, prefix: Path::default(), location, directory_writer: None }
    }

    pub async fn read_manifest(&self) -> Result<Manifest> {
        let location = &self.location;
        let contents = self.read_object(MANIFEST_NAME).await?;
        let contents =
            contents.with_context(|| format!("{location} holds no complete backup: it has no {MANIFEST_NAME}"))?;
        Manifest::decode(&contents).with_context(|| format!("cannot use {}", self.describe_object(MANIFEST_NAME)))
    }

    pub(crate) async fn check_unused(&self) -> Result<()> {
        let is_unused = self.read_object(MANIFEST_NAME).await?.is_none();
        ensure!(is_unused, "{} holds a backup already; choose another location", self.location);
        Ok(())
    }

    pub(crate) async fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.check_unused().await?;
        self.write_object(MANIFEST_NAME, manifest.encode()?).await
    }

    pub(crate) async fn write_part(
        &self,
        id: [u8; 8],
        shard: ShardId,
        index: usize,
        contents: Vec<u8>,
    ) -> Result<Part> {
        let (part, name) = (describe_part(&contents), get_part_name(id, shard, index));
        let Some(writer) = &self.directory_writer else {
            return self.write_object(&name, contents).await.map(|()| part);
        };
        let result = writer.write_file(&name, contents).await;
        result.map(|()| part).with_context(|| format!("cannot write {}", self.describe_object(&name)))
    }

    pub(crate) async fn read_part(&self, id: [u8; 8], shard: ShardId, index: usize, expected: &Part) -> Result<Bytes> {
        let name = get_part_name(id, shard, index);
        let object = self.describe_object(&name);
        let contents = self.read_object(&name).await?.with_context(|| format!("{object} is missing"))?;
        ensure!(describe_part(&contents) == *expected, "{object} is damaged: its checksum is not the manifest's");
        Ok(contents)
    }

    /// Deletes what a failed attempt has written.
    pub(crate) async fn delete_parts(&self, id: [u8; 8]) -> Result<()> {
        let paths = self.objects.list(Some(&self.get_path(&hex::encode(id)))).map_ok(|object| object.location);
        Ok(self.objects.delete_stream(paths.boxed()).map_ok(drop).try_collect().await?)
    }

    async fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&self.get_path(name)).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {}", self.describe_object(name))),
        }
    }

    async fn write_object(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        let result = self.objects.put(&self.get_path(name), contents.into()).await;
        result.map(drop).with_context(|| format!("cannot write {}", self.describe_object(name)))
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    fn describe_object(&self, name: &str) -> String {
        format!("{}/{name}", self.location.trim_end_matches('/'))
    }
}

fn get_part_name(id: [u8; 8], shard: ShardId, index: usize) -> String {
    format!("{}/shard-{:05}.{index:06}", hex::encode(id), shard.0)
}

fn describe_part(contents: &[u8]) -> Part {
    Part { size_bytes: contents.len() as u64, sha256: Sha256::digest(contents).into() }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_a_source_of_credentials() {
        assert!(check_credentials(&AmazonS3Builder::new()).unwrap_err().to_string().contains("AWS_ACCESS_KEY_ID"));
        assert!(check_credentials(&AmazonS3Builder::new().with_config(AmazonS3ConfigKey::RoleArn, "role")).is_err());
        assert!(check_credentials(&AmazonS3Builder::new().with_access_key_id("key")).is_ok());
    }

    #[test]
    fn names_an_invalid_location() {
        for location in ["ftp://host/path", "s3://", "/missing/directory"] {
            assert!(BackupStore::open(location).err().unwrap().to_string().contains(location));
        }
    }
}
