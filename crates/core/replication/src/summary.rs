//! Reads what a stored replica's log proves, without running its group.

use std::convert::Infallible;

use kenvat_protocol::replica_storage::{LogPosition, ReplicaStorage};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, Timestamp, WorkerId};
use serde::{Deserialize, Serialize};

use crate::context::{Context, WorkerState};
use crate::lineage::{Comparison, Evidence, LogPrefix};
use crate::log::ReplicaLog;
use crate::membership::Membership;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSummary {
    pub last: LogPosition,
    /// Whether the replica has finished a rejoin since it was last empty. If not, it may have lost committed entries.
    pub is_complete: bool,
    /// That of the log's last membership entry.
    pub membership: Membership,
    pub evidence: Evidence,
    /// The log through the last entry of each leadership, newest first.
    leadership_ends: Vec<LogPrefix>,
}

impl LogSummary {
    /// Returns whether the two logs contradict each other, or the higher one lacks entries that the other has seen committed.
    pub fn is_forked_from(&self, other: &Self) -> bool {
        self.contradicts(other) || other.contradicts(self)
    }

    fn contradicts(&self, other: &Self) -> bool {
        let find_end = |term| self.leadership_ends.iter().copied().find(|end| end.leadership.term == term);
        let Ok(comparison) = other.evidence.compare_log::<Infallible>(&self.evidence, |term| Ok(find_end(term)));
        comparison == Comparison::Forked || comparison == Comparison::LacksCommitted && self.last >= other.last
    }
}

/// Writes nothing. The data of every entry is a write batch, so the entries after the applied state can be replayed on it.
pub fn read_log_summary(storage: &mut dyn ReplicaStorage, shard: ShardId) -> Result<LogSummary, StateError> {
    // Reading a log teaches a worker the epochs of its peers, which nothing needs here.
    let worker = &mut WorkerState::new(WorkerId::default(), 0, Default::default(), Default::default());
    let context = &mut Context { shard, now: Timestamp::ZERO, storage, worker };
    let log = ReplicaLog::read(context)?;
    Ok(LogSummary {
        last: log.last(),
        is_complete: log.is_complete(),
        membership: log.membership().clone(),
        evidence: log.get_evidence(context),
        leadership_ends: log.list_leadership_ends(context)?,
    })
}
