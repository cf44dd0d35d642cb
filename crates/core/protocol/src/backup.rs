//! Operator requests that copy a shard's state out of a cluster, and into a new one. `docs/internals/backup.md` has the protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::replica_storage::LogPosition;
use crate::state::StateKey;

/// The most data in one request or response. One batch, and even one value, can be larger than a client's frame.
pub const MAX_FRAGMENT_BYTES: usize = 512 << 10;
/// The most fragments of one shard that are in flight at once.
pub const MAX_FRAGMENT_WINDOW: usize = 16;

/// On a restored shard, `[]`: its [`RestoreProgress`].
pub const RESTORE_PROGRESS_KEY: StateKey = StateKey::new(u8::MAX, [0; 3]);

/// On a restored shard, `[1]`: the [`TokenPolicy`] with which it was started.
pub const TOKEN_POLICY_KEY: StateKey = StateKey::new(u8::MAX, [1, 0, 0]);

/// On a shard that is restored from an archive, `[3]`: the `source` of [`RestoreStep::Begin`].
pub const RESTORE_SOURCE_KEY: StateKey = StateKey::new(u8::MAX, [3, 0, 0]);

/// Returns whether `key` belongs in a backup. The others describe one cluster's replicas, or its own restore.
pub fn is_portable_key(key: StateKey) -> bool {
    key.table != 0 && key.table != RESTORE_PROGRESS_KEY.table
}

/// Makes a cluster form with the shards of a backup, each of which serves only once it is restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSettings {
    pub backup_id: u64,
    pub shard_count: u32,
}

/// What a restore does with the accounts' tokens. A backup cannot know which of them were revoked after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenPolicy {
    Keep,
    Revoke,
}

/// Every request may be repeated. `attempt` is random, and the same for all shards of one point in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Succeeds on the shard's leader.
    CheckLeader,
    /// Retains a snapshot, and withholds the output of all later commits until a `Release` or the timeout.
    Hold { attempt: u64, timeout_ms: u32 },
    /// Ends the hold. Succeeds if the hold was still in force, once a commit has proved that the leader was too.
    /// A repetition keeps the snapshot from expiring.
    Release { attempt: u64, snapshot: u64 },
    /// Reads a fragment that is less than [`MAX_FRAGMENT_WINDOW`] from the highest one so far.
    ReadFragment { attempt: u64, snapshot: u64, fragment_index: u64 },
    /// Ends the hold, and discards the snapshot.
    Close { attempt: u64 },
    /// Is answered with the committed progress of the shard's leader.
    Restore { backup_id: u64, step: RestoreStep },
}

/// A step is ignored unless it is the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    GetProgress,
    /// Stores a description of the chunks that follow, unless the shard has one.
    Begin {
        source: Bytes,
    },
    /// A chunk is an encoded write batch of `size_bytes`. It is committed once all its fragments have arrived. The next
    /// chunks need not wait for that.
    WriteChunk {
        chunk_index: u64,
        size_bytes: u64,
        offset: u64,
        fragment: Bytes,
    },
    /// Starts the shard.
    Finish {
        chunk_count: u64,
        /// For [`TokenPolicy::Revoke`], the last serial number of each shard of the backup.
        revoked_serials: Option<Vec<u64>>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProgress {
    pub chunk_count: u64,
    pub is_finished: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupResponse {
    Done,
    /// `snapshot` identifies this hold among those of all processes.
    Held {
        snapshot: u64,
        position: LogPosition,
        size_bytes: u64,
    },
    /// `None` after the last. Joined, the fragments are an encoded write batch that gives the shard's state.
    Fragment(Option<Bytes>),
    Progress {
        committed: RestoreProgress,
        /// What this leader has of the next chunk.
        received_bytes: u64,
        /// Known once the shard has started.
        token_policy: Option<TokenPolicy>,
        source: Option<Bytes>,
    },
}
