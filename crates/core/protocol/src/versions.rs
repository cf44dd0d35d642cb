//! Format versions, which let adjacent releases share a cluster. `docs/internals/formats.md` has the design, and the steps for a
//! change of a format.
//!
//! One number covers all that nodes and Rust clients send and store.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

use crate::codec::decode_value;
use crate::state::{Operation, StateError, StateKey};
use crate::tables::{FORMAT_VERSION, create_key};

pub type FormatVersion = u16;

/// The version of 0.4.0. Earlier releases connect only to their own, and their data is raised to this one when it is opened.
pub const FIRST_NEGOTIATED_VERSION: FormatVersion = 4;
/// The version of 0.5.0. What 0.4.0 cannot read is written or sent only from this version on.
pub const FORMAT_VERSION_5: FormatVersion = 5;
/// What this release reads, writes and speaks.
pub const RELEASE_VERSIONS: VersionRange = VersionRange { oldest: FIRST_NEGOTIATED_VERSION, newest: FORMAT_VERSION_5 };

/// Holds the version of a shard's state, unless that is [`FIRST_NEGOTIATED_VERSION`]. Backups and archives carry it along.
pub const SHARD_VERSION_KEY: StateKey = create_key(FORMAT_VERSION, 0);

/// It begins every hello, so its encoding never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// It is first, where the releases before 0.4.0 have their only version.
    pub newest: FormatVersion,
    pub oldest: FormatVersion,
}

/// The cluster's versions, as the cluster map has them. They differ only during `kenvat cluster finalize-upgrade`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersions {
    /// Every node raises its data directory to this version, and then refuses peers that have not.
    pub required: FormatVersion,
    /// What nodes may write and send. It is raised only after every node has the `required` one.
    pub active: FormatVersion,
}

/// Returns [`RELEASE_VERSIONS`], except in a [test of updates](crate::test_version).
pub fn get_supported_versions() -> VersionRange {
    let newest = if crate::test_version::is_enabled() { crate::test_version::VERSION } else { RELEASE_VERSIONS.newest };
    VersionRange { newest, ..RELEASE_VERSIONS }
}

/// Fails if the operation marks a shard's state with a version after `newest`, which `reader` supports.
#[inline]
pub fn check_shard_version(
    key: StateKey,
    operation: Operation<'_>,
    newest: FormatVersion,
    reader: &str,
) -> Result<(), StateError> {
    let version = if key == SHARD_VERSION_KEY { decode_value(operation.value())? } else { newest };
    if version > newest {
        return Err(StateError(format!("it has format version {version}, but {reader} has version {newest}")));
    }
    Ok(())
}

impl VersionRange {
    pub fn contains(self, version: FormatVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Returns the newest version of both.
    pub fn find_common_version(self, other: Self) -> Option<FormatVersion> {
        Some(self.newest.min(other.newest)).filter(|&version| self.contains(version) && other.contains(version))
    }

    /// Fails unless a node whose executable supports these versions can be a member of a cluster that requires `version`.
    pub fn check_cluster_version(self, version: FormatVersion) -> Result<(), String> {
        let remedy = match version {
            _ if version > self.newest => "use the release to which the cluster was updated",
            _ if version < self.oldest => {
                "update the cluster to each release in between, and run `kenvat cluster finalize-upgrade` after each"
            }
            _ => return Ok(()),
        };
        Err(format!("the cluster has format version {version}, but this executable supports {self}; {remedy}"))
    }
}

impl Default for VersionRange {
    fn default() -> Self {
        RELEASE_VERSIONS
    }
}

impl Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(formatter, "{newest}"),
            Self { oldest, newest } => write!(formatter, "{oldest} to {newest}"),
        }
    }
}

impl ClusterVersions {
    pub fn new(version: FormatVersion) -> Self {
        Self { required: version, active: version }
    }

    /// Neither version ever decreases, so a delayed duplicate changes nothing.
    pub fn raise_versions(&mut self, Self { required, active }: Self) -> Result<(), String> {
        let supported = get_supported_versions();
        if required > supported.newest {
            return Err(format!("the control group's leader supports format version {supported}, not {required}"));
        } else if active > self.required {
            return Err(format!("format version {active} must be required before it becomes active"));
        }
        *self = Self { required: self.required.max(required), active: self.active.max(active) };
        Ok(())
    }
}

impl Default for ClusterVersions {
    fn default() -> Self {
        Self::new(FIRST_NEGOTIATED_VERSION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(oldest: FormatVersion, newest: FormatVersion) -> VersionRange {
        VersionRange { oldest, newest }
    }

    #[test]
    fn common_version_is_the_newest_of_both() {
        let others = [(3, 3), (3, 4), (4, 5), (5, 6), (6, 7), (5, 4)];
        let versions =
            others.map(|(oldest, newest)| create_range(4, 5).find_common_version(create_range(oldest, newest)));
        assert_eq!(versions, [None, Some(4), Some(5), Some(5), None, None]);
    }

    #[test]
    fn refusal_of_a_node_names_the_versions_and_the_remedy() {
        let [too_old, supported, too_new] = [4, 5, 7].map(|version| create_range(5, 6).check_cluster_version(version));
        assert!(too_old.unwrap_err().contains("version 4, but this executable supports 5 to 6; update the cluster"));
        assert_eq!(supported, Ok(()));
        assert!(too_new.unwrap_err().contains("version 7, but this executable supports 5 to 6; use the release"));
    }

    #[test]
    fn cluster_versions_rise_in_two_steps_and_never_fall() {
        let (newest, earlier) = (RELEASE_VERSIONS.newest, RELEASE_VERSIONS.newest - 1);
        let mut versions = ClusterVersions::new(earlier);
        assert!(versions.raise_versions(ClusterVersions::new(newest)).unwrap_err().contains("must be required"));
        assert!(versions.raise_versions(ClusterVersions { required: newest + 1, active: earlier }).is_err());
        assert_eq!(versions, ClusterVersions::new(earlier));
        let first_step = ClusterVersions { required: newest, active: earlier };
        for step in [first_step, ClusterVersions::new(newest), first_step] {
            versions.raise_versions(step).unwrap();
        }
        assert_eq!(versions, ClusterVersions::new(newest));
    }
}
