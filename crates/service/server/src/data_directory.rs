//! A node's data directory: an `identity` file with its copy, and one subdirectory per worker.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeDescriptor};
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::stored_map::{DescriptorWithoutZone, read_map};
use kenvat_protocol::versions::{FIRST_NEGOTIATED_VERSION, FormatVersion, get_supported_versions};
use kenvat_protocol::{NodeId, WorkerId};
use kenvat_storage::{FileSystem, OsFileSystem};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tracing::warn;

const OLDEST_FORMAT_VERSION: FormatVersion = 1;
/// A SHA-256 checksum of the rest, then the format version, then the [`Identity`].
const IDENTITY_FILE: &str = "identity";
/// It is written first, so it is never the older of the two. A join could replace both, but only at the node's last address.
const IDENTITY_COPY_FILE: &str = "identity.copy";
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
    /// The version in the identity file. It follows the one that the cluster requires, and never decreases. Each write of the
    /// file holds the lock.
    version: Mutex<FormatVersion>,
}

impl DataDirectory {
    /// Creates the directory if it is absent. Fails if it holds another cluster's data.
    pub fn open(path: &Path, cluster_id: String) -> Result<Self> {
        let root = OsFileSystem::new(path).context("cannot open the data directory")?;
        let directory = Self { path: path.to_owned(), cluster_id, root, version: FIRST_NEGOTIATED_VERSION.into() };
        directory.check_worker_directories("", "cluster")?;
        Ok(directory)
    }

    /// Returns `None` if both files are absent or damaged. If one is not intact, both are written again. So is that of a release
    /// before 0.4.0, which refuses the directory from now on.
    pub fn load_identity(&self) -> Result<Option<Identity>> {
        let [original, copy] = [IDENTITY_FILE, IDENTITY_COPY_FILE].map(|name| self.read_identity_body(name));
        let (body, are_both_intact) = match (original, copy) {
            (Ok(Some(body)), Ok(Some(_))) => (body, true),
            (Ok(Some(body)), _) | (_, Ok(Some(body))) => (body, false),
            (Ok(None), Ok(None)) => return Ok(None),
            // The file may be intact, and a join from another address would add a member.
            (Err(error), _) | (_, Err(error)) => bail!(
                "{error:#}; if the error persists, delete {IDENTITY_FILE} and {IDENTITY_COPY_FILE}, \
                 and start the node with its last address and a --seed"
            ),
        };
        let mut reader = Reader::new(&body);
        let (version, supported): (FormatVersion, _) = (reader.read_value()?, get_supported_versions());
        ensure!(
            (OLDEST_FORMAT_VERSION..=supported.newest).contains(&version),
            "data directory {} has format version {version}; this build supports versions {OLDEST_FORMAT_VERSION} to {}; \
             a node cannot return to an earlier release after `kenvat cluster finalize-upgrade`",
            self.path.display(),
            supported.newest
        );
        supported.check_cluster_version(version.max(FIRST_NEGOTIATED_VERSION)).map_err(anyhow::Error::msg)?;
        let mut identity =
            if version < 4 { read_identity_without_zone(&mut reader, version)? } else { reader.read_value()? };
        if identity.cluster_id != self.cluster_id {
            return self.refuse_foreign_entry(IDENTITY_FILE, "cluster");
        }
        if version < 4 && has_default_machine(&identity) {
            identity.descriptor.machine.clear();
        }
        *self.version.lock() = version.max(FIRST_NEGOTIATED_VERSION);
        if version < FIRST_NEGOTIATED_VERSION {
            self.save_identity(&identity)?;
        } else if !are_both_intact && let Err(error) = self.save_identity(&identity) {
            warn!(error = format!("{error:#}"), "the identity has only one intact copy");
        }
        Ok(Some(identity))
    }

    /// Returns what follows the checksum, or `None` if the file is absent or damaged.
    fn read_identity_body(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.path.join(name);
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result
                .inspect_err(|error| warn!(path = %path.display(), %error, "an identity file is unreadable"))
                .with_context(|| format!("cannot read {}", path.display()))?,
        };
        let parts =
            contents.split_first_chunk::<32>().filter(|(checksum, body)| Sha256::digest(body)[..] == checksum[..]);
        if parts.is_none() {
            warn!(path = %path.display(), "an identity file is damaged");
        }
        Ok(parts.map(|(_, body)| body.to_vec()))
    }

    pub fn get_version(&self) -> FormatVersion {
        *self.version.lock()
    }

    /// Also raises the directory to the version that the identity's map requires, which this executable must support.
    pub fn save_identity(&self, identity: &Identity) -> Result<()> {
        self.write_identity(identity, identity.initial_map.formats.required, &mut self.version.lock())
    }

    /// Makes the releases before `version` refuse the directory.
    pub fn raise_version(&self, version: FormatVersion) -> Result<()> {
        let stored_version = &mut *self.version.lock();
        let mut bodies =
            [IDENTITY_FILE, IDENTITY_COPY_FILE].into_iter().filter_map(|name| self.read_identity_body(name).ok()?);
        let (_, identity): (FormatVersion, _) = decode_value(&bodies.next().context("no identity file is intact")?)?;
        self.write_identity(&identity, version, stored_version)
    }

    fn write_identity(
        &self,
        identity: &Identity,
        min_version: FormatVersion,
        version: &mut FormatVersion,
    ) -> Result<()> {
        self.check_worker_directories(&format!("{}.", identity.node), "node")?;
        let contents = encode_identity(min_version.max(*version), identity);
        for name in [IDENTITY_COPY_FILE, IDENTITY_FILE] {
            write_private_file(&self.path.join(name), &contents)?;
        }
        *version = min_version.max(*version);
        Ok(())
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

/// Before format version 4, the host of a node's first join was stored like a configured machine, possibly with a suffix `#N`.
/// Returns whether the stored name is such a default, or separates no replicas that the node's host would not.
fn has_default_machine(Identity { descriptor, initial_map, node, .. }: &Identity) -> bool {
    let name = descriptor.machine.split_once('#').map_or(&*descriptor.machine, |(name, _)| name);
    let others = initial_map.members().filter(|member| member.id != *node).map(|member| &member.descriptor);
    let remote_members = Vec::from_iter(others.filter(|other| other.get_host() != descriptor.get_host()));
    // The nodes of a test on one host need their names.
    name == descriptor.get_host()
        || !remote_members.is_empty()
            && (name.parse::<IpAddr>().is_ok()
                || remote_members.iter().all(|other| other.machine != descriptor.machine))
}

fn read_identity_without_zone(reader: &mut Reader<'_>, version: FormatVersion) -> Result<Identity> {
    let (cluster_id, node, descriptor): (_, _, DescriptorWithoutZone) = reader.read_value()?;
    let (initial_node_count, shards_per_worker) = reader.read_value()?;
    let restore = if version == 1 { None } else { reader.read_value()? };
    let settings = ClusterSettings { initial_node_count, shards_per_worker, restore };
    Ok(Identity { cluster_id, node, descriptor: descriptor.into(), settings, initial_map: read_map(reader)? })
}

fn encode_identity(version: FormatVersion, identity: &impl Serialize) -> Vec<u8> {
    let body = encode_value(&(version, identity));
    [&Sha256::digest(&body)[..], &body].concat()
}

/// Like [`kenvat_client::write_private_file`], with `path` in the error.
pub(crate) fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    kenvat_client::write_private_file(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::cluster::NodeRecord;
    use tempfile::TempDir;

    use super::*;

    fn create_directory() -> (TempDir, DataDirectory, Identity) {
        let root = TempDir::new().unwrap();
        let directory = DataDirectory::open(root.path(), "c1".to_owned()).unwrap();
        let identity = Identity {
            cluster_id: "c1".to_owned(),
            node: NodeId(1),
            descriptor: NodeDescriptor {
                address: "a:1".to_owned(),
                machine: "rack".to_owned(),
                zone: String::new(),
                worker_count: 1,
            },
            settings: ClusterSettings::default(),
            initial_map: ClusterMap::default(),
        };
        directory.save_identity(&identity).unwrap();
        (root, directory, identity)
    }

    fn encode_old_identity(
        version: FormatVersion,
        Identity { cluster_id, node, descriptor, initial_map: map, .. }: &Identity,
    ) -> Vec<u8> {
        let omit_zone = |node: &NodeDescriptor| (node.address.clone(), node.machine.clone(), node.worker_count);
        let nodes = Vec::from_iter(map.nodes.iter().map(|node| (node.id, omit_zone(&node.descriptor), node.state)));
        let (prefix, map) =
            ((cluster_id, node, omit_zone(descriptor)), (map.version, nodes, &map.placements, map.admin_token));
        match version {
            1 => encode_identity(version, &(prefix, 0u32, 0u32, map)),
            _ => encode_identity(version, &(prefix, ClusterSettings::default(), map)),
        }
    }

    #[test]
    fn repairs_one_damaged_file_and_treats_two_as_a_missing_identity() {
        let (root, directory, identity) = create_directory();
        let paths = [IDENTITY_FILE, IDENTITY_COPY_FILE].map(|name| root.path().join(name));
        let original = fs::read(&paths[0]).unwrap();
        for index in 0..original.len() {
            let mut flipped = original.clone();
            flipped[index] ^= 1 << (index % 8);
            for damaged in [&flipped, &original[..index]] {
                paths.iter().for_each(|path| fs::write(path, damaged).unwrap());
                assert_eq!(directory.load_identity().unwrap(), None);
            }
        }
        for path in &paths {
            paths.iter().for_each(|path| fs::write(path, &original).unwrap());
            fs::write(path, "damaged").unwrap();
            assert_eq!(directory.load_identity().unwrap().as_ref(), Some(&identity));
            assert_eq!(fs::read(path).unwrap(), original);
        }
    }

    #[test]
    fn upgrade_keeps_a_stored_machine_only_if_it_may_be_configured_and_matters() {
        // The first node is the own one. Each has a host and a stored machine.
        for (nodes, expected_machine) in [
            ([("a", "a"), ("b", "b"), ("c", "c")], ""),
            ([("a", "a#4"), ("b", "a"), ("c", "c")], ""),
            ([("b", "a"), ("b", "b"), ("c", "c")], ""),
            ([("b", "10.0.0.1"), ("10.0.0.1", "10.0.0.1"), ("c", "c")], ""),
            ([("a", "rack"), ("b", "rack"), ("c", "c")], "rack"),
            ([("a", "test-1"), ("a", "test-2"), ("a", "test-3")], "test-1"),
        ] {
            let (root, directory, mut identity) = create_directory();
            identity.initial_map.nodes = Vec::from_iter((1..).zip(nodes).map(|(id, (host, machine))| {
                NodeRecord::new(
                    NodeId(id),
                    NodeDescriptor {
                        address: format!("{host}:{id}"),
                        machine: machine.into(),
                        zone: String::new(),
                        worker_count: 1,
                    },
                )
            }));
            identity.descriptor = identity.initial_map.nodes[0].descriptor.clone();
            fs::write(root.path().join(IDENTITY_FILE), encode_old_identity(3, &identity)).unwrap();
            assert_eq!(directory.load_identity().unwrap().unwrap().descriptor.machine, expected_machine, "{nodes:?}");
        }
    }

    #[test]
    fn refuses_an_unknown_version() {
        let (root, directory, identity) = create_directory();
        fs::write(root.path().join(IDENTITY_FILE), encode_identity(6, &identity)).unwrap();
        assert!(directory.load_identity().unwrap_err().to_string().contains("has format version 6"));
    }

    #[test]
    fn raised_version_outlasts_the_saving_of_an_earlier_map() {
        let (_root, directory, identity) = create_directory();
        directory.raise_version(6).unwrap();
        directory.save_identity(&identity).unwrap();
        assert!(directory.load_identity().unwrap_err().to_string().contains("has format version 6"));
    }

    #[test]
    fn raises_the_version_of_an_older_directory() {
        let (root, directory, identity) = create_directory();
        let path = root.path().join(IDENTITY_FILE);
        fs::write(&path, encode_old_identity(1, &identity)).unwrap();
        assert_eq!(directory.load_identity().unwrap().as_ref(), Some(&identity));
        assert_eq!(fs::read(&path).unwrap(), encode_identity(FIRST_NEGOTIATED_VERSION, &identity));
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
