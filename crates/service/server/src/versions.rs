//! The [format versions](kenvat_protocol::versions) that a node accepts from its peers and clients.

use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::{Context, Error, Result};
use kenvat_protocol::versions::{ClusterVersions, FormatVersion, VersionRange, get_supported_versions};

type RaiseDirectory = Box<dyn Fn(FormatVersion) -> Result<()> + Send + Sync>;

/// Two nodes have a link only if their data directories had the same version when it opened. A node with an older directory
/// therefore raises it before it receives anything of a later format.
pub(crate) struct NodeVersions {
    directory_version: AtomicU16,
    /// That of the newest cluster map.
    active_version: AtomicU16,
    /// Returns once the version is durable.
    raise_directory: RaiseDirectory,
    stop_node: Box<dyn Fn(Error) + Send + Sync>,
}

impl NodeVersions {
    pub fn new(
        versions: ClusterVersions,
        raise_directory: impl Fn(FormatVersion) -> Result<()> + Send + Sync + 'static,
        stop_node: impl Fn(Error) + Send + Sync + 'static,
    ) -> Self {
        Self {
            directory_version: versions.required.into(),
            active_version: versions.active.into(),
            raise_directory: Box::new(raise_directory),
            stop_node: Box::new(stop_node),
        }
    }

    pub fn get_peer_versions(&self) -> VersionRange {
        VersionRange { oldest: self.directory_version.load(Ordering::Acquire), ..get_supported_versions() }
    }

    /// Follows a map or a peer that shows that the cluster requires `version`. It stops a node that does not support it.
    /// Once for each update, it blocks on the disk.
    pub fn require_version(&self, version: FormatVersion) -> Result<()> {
        if version <= self.get_peer_versions().oldest {
            return Ok(());
        }
        if let Err(reason) = get_supported_versions().check_cluster_version(version) {
            (self.stop_node)(Error::msg(reason.clone()));
            return Err(Error::msg(reason));
        }
        (self.raise_directory)(version).context("cannot raise the data directory's format version")?;
        self.directory_version.fetch_max(version, Ordering::Release);
        Ok(())
    }

    pub fn adopt_cluster_versions(&self, versions: ClusterVersions) -> Result<()> {
        self.require_version(versions.required)?;
        self.active_version.fetch_max(versions.active, Ordering::Relaxed);
        Ok(())
    }

    /// Any node may get a client's requests, so a connection uses no version after the active one.
    pub fn choose_client_version(&self, client_versions: VersionRange) -> Result<FormatVersion> {
        let versions = VersionRange { newest: self.active_version.load(Ordering::Relaxed), ..get_supported_versions() };
        versions.find_common_version(client_versions).with_context(|| {
            let remedy = if client_versions.newest < versions.oldest {
                "update the client"
            } else {
                "use an earlier client until the nodes are updated and `kenvat cluster finalize-upgrade` has run"
            };
            format!("wire version {client_versions} is not supported; this node uses {versions}; {remedy}")
        })
    }
}
