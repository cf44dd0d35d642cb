//! A node's data directory: an `identity` file, and one subdirectory per worker.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeDescriptor};
use kenvat_protocol::codec::{Reader, encode_value};
use kenvat_protocol::{NodeId, WorkerId};
use kenvat_storage::{FileSystem, OsFileSystem};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tracing::warn;

/// Covers the directory's layout and the identity file. The workers' files carry their own version.
const FORMAT_VERSION: u32 = 4;
const OLDEST_FORMAT_VERSION: u32 = 1;
/// A SHA-256 checksum of the rest, then the format version, then the [`Identity`].
const IDENTITY_FILE: &str = "identity";
const WORKER_PREFIX: &str = "worker-";

/// What a node learns when it joins. All of it can be obtained again by joining again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster_id: String,
    pub node: NodeId,
    pub descriptor: NodeDescriptor,
    pub settings: ClusterSettings,
    /// The map of the join, and later the newest formed one.
    pub initial_map: ClusterMap,
}

/// Holds an exclusive lock on the directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    cluster_id: String,
    root: OsFileSystem,
}

impl DataDirectory {
    /// Creates the directory if it is absent. Fails if it holds another cluster's data.
    pub fn open(path: &Path, cluster_id: String) -> Result<Self> {
        let root = OsFileSystem::new(path).context("cannot open the data directory")?;
        let directory = Self { path: path.to_owned(), cluster_id, root };
        directory.check_worker_directories("", "cluster")?;
        Ok(directory)
    }

    /// Returns `None` if the file is absent or damaged. An older version is raised, so that the release that wrote it
    /// refuses the directory from now on.
    pub fn load_identity(&self) -> Result<Option<Identity>> {
        let path = self.path.join(IDENTITY_FILE);
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // The file may be intact, and a join from another address would add a member.
            Err(error) if error.raw_os_error() == Some(libc::EIO) => bail!(
                "cannot read {}: {error}; if the error persists, delete the file, \
                 and start the node with its last address and a --seed",
                path.display()
            ),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let parts = contents.split_first_chunk::<32>();
        let Some((_, body)) = parts.filter(|(checksum, body)| Sha256::digest(body)[..] == checksum[..]) else {
            warn!(path = %path.display(), "the identity file is damaged; joining the cluster again");
            return Ok(None);
        };
        let mut reader = Reader::new(body);
        let version: u32 = reader.read_value()?;
        ensure!(
            (OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
            "data directory {} has format version {version}; \
             this build supports versions {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}",
            self.path.display()
        );
        let identity = if version == 1 { read_identity_of_version_1(&mut reader)? } else { reader.read_value()? };
        if identity.cluster_id != self.cluster_id {
            return self.refuse_foreign_entry(IDENTITY_FILE, "cluster");
        }
        if version < FORMAT_VERSION {
            self.save_identity(&identity)?;
        }
        Ok(Some(identity))
    }

    pub fn save_identity(&self, identity: &Identity) -> Result<()> {
        self.check_worker_directories(&format!("{}.", identity.node), "node")?;
        write_private_file(&self.path.join(IDENTITY_FILE), &encode_identity(FORMAT_VERSION, identity))
    }

    /// The name holds the cluster and the worker, so that even without the identity file no worker opens another's log.
    fn get_worker_path(&self, worker: WorkerId) -> PathBuf {
        self.path.join(format!("{WORKER_PREFIX}{}-{worker}", self.cluster_id))
    }

    pub fn has_worker(&self, worker: WorkerId) -> bool {
        self.get_worker_path(worker).is_dir()
    }

    pub fn open_worker_directory(&self, worker: WorkerId) -> io::Result<OsFileSystem> {
        let directory = OsFileSystem::new(self.get_worker_path(worker))?;
        // A killed process may have left this name, or that of the identity file, only in the page cache.
        self.root.sync_directory()?;
        Ok(directory)
    }

    fn check_worker_directories(&self, worker_id_prefix: &str, owner_kind: &str) -> Result<()> {
        let expected_prefix = format!("{WORKER_PREFIX}{}-{worker_id_prefix}", self.cluster_id);
        let names = self.root.list_files()?;
        let foreign_name =
            names.iter().find(|name| name.starts_with(WORKER_PREFIX) && !name.starts_with(&expected_prefix));
        foreign_name.map_or(Ok(()), |name| self.refuse_foreign_entry(name, owner_kind))
    }

    fn refuse_foreign_entry<T>(&self, name: &str, owner_kind: &str) -> Result<T> {
        bail!(
            "{} belongs to another {owner_kind}; use that {owner_kind}'s join token and address, or an empty directory",
            self.path.join(name).display()
        )
    }
}

/// Its settings lack `restore`.
fn read_identity_of_version_1(reader: &mut Reader<'_>) -> Result<Identity> {
    let (cluster_id, node, descriptor, initial_node_count, shards_per_worker, initial_map) = reader.read_value()?;
    let settings = ClusterSettings { initial_node_count, shards_per_worker, restore: None };
    Ok(Identity { cluster_id, node, descriptor, settings, initial_map })
}

fn encode_identity(version: u32, identity: &impl Serialize) -> Vec<u8> {
    let body = encode_value(&(version, identity));
    [&Sha256::digest(&body)[..], &body].concat()
}

/// Like [`kenvat_client::write_private_file`], with `path` in the error.
pub(crate) fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    kenvat_client::write_private_file(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn create_directory() -> (TempDir, DataDirectory, Identity) {
        let root = TempDir::new().unwrap();
        let directory = DataDirectory::open(root.path(), "c1".to_owned()).unwrap();
        let identity = Identity {
            cluster_id: "c1".to_owned(),
            node: NodeId(1),
            descriptor: NodeDescriptor { address: "a:1".to_owned(), machine: "a".to_owned(), worker_count: 1 },
            settings: ClusterSettings::default(),
            initial_map: ClusterMap::default(),
        };
        directory.save_identity(&identity).unwrap();
        (root, directory, identity)
    }

    #[test]
    fn treats_every_bit_flip_and_truncation_as_a_missing_identity() {
        let (root, directory, identity) = create_directory();
        assert_eq!(directory.load_identity().unwrap(), Some(identity));
        let path = root.path().join(IDENTITY_FILE);
        let original = fs::read(&path).unwrap();
        for index in 0..original.len() {
            let mut flipped = original.clone();
            flipped[index] ^= 1 << (index % 8);
            for damaged in [&flipped, &original[..index]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(directory.load_identity().unwrap(), None);
            }
        }
    }

    #[test]
    fn refuses_an_unknown_version() {
        let (root, directory, identity) = create_directory();
        fs::write(root.path().join(IDENTITY_FILE), encode_identity(5, &identity)).unwrap();
        assert!(directory.load_identity().unwrap_err().to_string().contains("has format version 5"));
    }

    #[test]
    fn raises_the_version_of_an_older_directory() {
        let (root, directory, identity) = create_directory();
        let path = root.path().join(IDENTITY_FILE);
        let fields = (&identity.cluster_id, identity.node, &identity.descriptor, 0u32, 0u32, &identity.initial_map);
        fs::write(&path, encode_identity(1, &fields)).unwrap();
        assert_eq!(directory.load_identity().unwrap().as_ref(), Some(&identity));
        assert_eq!(fs::read(&path).unwrap(), encode_identity(FORMAT_VERSION, &identity));
    }

    #[test]
    fn refuses_data_of_another_node_or_cluster_without_an_identity() {
        let (root, directory, identity) = create_directory();
        directory.open_worker_directory(WorkerId::new(NodeId(12), 0)).unwrap();
        fs::remove_file(root.path().join(IDENTITY_FILE)).unwrap();
        assert!(directory.save_identity(&identity).unwrap_err().to_string().contains("another node"));
        drop(directory);
        let error = DataDirectory::open(root.path(), "c2".to_owned()).err().unwrap();
        assert!(error.to_string().contains("another cluster"));
    }
}
