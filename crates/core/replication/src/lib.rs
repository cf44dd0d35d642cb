//! The Raft groups of one worker: commit, failover, rejoin and membership. See `docs/internals/replication.md`.

mod budget;
mod consensus;
mod context;
mod disk;
mod election;
mod fencing;
mod follower;
mod forks;
mod incarnation;
mod leader;
pub mod lineage;
mod log;
pub mod membership;
mod message;
mod options;
mod participant;
mod peers;
mod rejoin;
pub mod rejoin_rule;
mod replica;
mod replicator;
pub mod resume_rule;
mod snapshot;
mod source;
mod summary;

pub use fencing::{Epoch, EpochList, FencingError, FencingRecord};
use kenvat_protocol::{BatchId, ShardId, WorkerId};
pub use options::ReplicationOptions;
pub use replicator::Replicator;
pub use summary::{LogSummary, read_log_summary};

/// Carries messages to other workers. A message may be lost, duplicated or reordered.
pub trait Transport {
    /// Sends the concatenation of `parts` as one message.
    fn send_message(&mut self, to: WorkerId, parts: &[&[u8]]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This worker leads `shard`, and the stored state includes every committed entry.
    BecameLeader { shard: ShardId, term: u64 },
    /// The outcome of every batch that is not yet reported as committed is unknown.
    LostLeadership { shard: ShardId },
    /// All batches through `batch` are committed and applied.
    Committed { shard: ShardId, batch: BatchId },
    /// A hand-over waits for [`Replicator::confirm_successor`]. The event repeats until the hand-over starts.
    SuccessorChosen { shard: ShardId, successor: WorkerId },
    /// The local replica has learned that `leader`, which may be this worker, leads `shard` in `term`.
    LeaderChanged { shard: ShardId, leader: WorkerId, term: u64 },
    /// A peer rejoins, and no third voter has stayed reachable. If both were rolled back, commits that the local replica has
    /// missed are lost.
    UnwitnessedRejoin { shard: ShardId },
}
