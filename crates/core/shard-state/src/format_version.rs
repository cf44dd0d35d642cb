//! The format version of a shard's state, which follows the cluster's.

use bytes::Bytes;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{Operation, StateError, StateReader, WriteBatch};
use kenvat_protocol::test_version;
use kenvat_protocol::versions::{
    FIRST_NEGOTIATED_VERSION, FormatVersion, SHARD_VERSION_KEY, check_shard_version, get_supported_versions,
};

/// The stored version. A batch that may use a newer one also stores that, so the version never decreases, even under a new leader
/// whose cluster map is outdated.
pub struct ShardFormat(FormatVersion);

impl ShardFormat {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let Some(encoded) = state.read_value(SHARD_VERSION_KEY)? else { return Ok(Self(FIRST_NEGOTIATED_VERSION)) };
        check_shard_version(SHARD_VERSION_KEY, Operation::Put(&encoded), get_supported_versions().newest, "this node")?;
        Ok(Self(decode_value(&encoded)?))
    }

    /// Returns what the open batch and its messages may use, if the worker knows the cluster's `active_version`.
    #[inline]
    pub fn get_version(&self, active_version: FormatVersion) -> FormatVersion {
        self.0.max(active_version)
    }

    /// Encodes `batch`, which may have used `active_version`.
    pub fn finish_batch(&mut self, mut batch: WriteBatch, active_version: FormatVersion) -> Bytes {
        let batch_version = self.0;
        if active_version > batch_version {
            batch.put(SHARD_VERSION_KEY, &encode_value(&active_version));
            self.0 = active_version;
        }
        test_version::encode_batch(batch_version, batch.into_bytes())
    }
}
