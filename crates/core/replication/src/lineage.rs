//! Identifies the leaderships that wrote a log, and decides whether two logs are branches of a fork. The model checker runs
//! this code too.
//!
//! Raft identifies an entry by its term and index. A quorum that has returned to an earlier state uses both a second time, so
//! each leadership also draws a random id.

use kenvat_protocol::replica_storage::LogPosition;
use serde::{Deserialize, Serialize};

/// One leader's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leadership {
    pub term: u64,
    /// It is 0 for a group's first entry, and for the terms that versions before 0.4.0 have led.
    pub id: u64,
}

/// A log through `index`, whose entry `leadership` has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPrefix {
    pub leadership: Leadership,
    pub index: u64,
}

impl LogPrefix {
    pub fn position(self) -> LogPosition {
        LogPosition { term: self.leadership.term, index: self.index }
    }
}

/// The latest leaderships of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    pub current: Leadership,
    /// The log before the first entry of `current`.
    pub previous: LogPrefix,
    /// The last leadership whose first entry was committed in its own term. It says so before its first batch.
    pub served: Leadership,
}

/// What one replica's log proves about the group's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Evidence {
    /// As in [`Lineage`]. Every log that reaches its term contains it.
    pub served: Leadership,
    /// Every later leader's log contains it. A deposed leader's higher log may not.
    pub committed: LogPrefix,
    pub last: LogPrefix,
}

/// How a log relates to another replica's [`Evidence`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    #[default]
    Consistent,
    /// The log lacks [`Evidence::committed`]. That is a fork only if it is to replace the other replica's log.
    LacksCommitted,
    /// No run within the fault model produces both logs.
    Forked,
}

impl Evidence {
    /// Compares another log, which has `log_evidence`. `find_end` returns that log through its last entry of a term, if it has one.
    pub fn compare_log<E>(
        &self,
        log_evidence: &Self,
        mut find_end: impl FnMut(u64) -> Result<Option<LogPrefix>, E>,
    ) -> Result<Comparison, E> {
        let Self { served, committed, last } = *self;
        let lacks_served = served.id != 0
            && log_evidence.last.leadership.term >= served.term
            && find_end(served.term)?.is_none_or(|end| end.leadership != served);
        if lacks_served || find_end(last.leadership.term)?.is_some_and(|end| end.leadership != last.leadership) {
            return Ok(Comparison::Forked);
        }
        let lacks_committed = committed.leadership.id != 0
            && find_end(committed.leadership.term)?
                .is_none_or(|end| end.leadership != committed.leadership || end.index < committed.index);
        // Committed entries are all on one history.
        let has_committed_beyond = log_evidence.committed.index >= committed.index
            || log_evidence.served.term.max(log_evidence.committed.leadership.term) > committed.leadership.term;
        Ok(match (lacks_committed, has_committed_beyond) {
            (false, _) => Comparison::Consistent,
            (true, false) => Comparison::LacksCommitted,
            (true, true) => Comparison::Forked,
        })
    }

    /// Returns whether `lineage` alone shows that its log is consistent. That log must be a leader's, or at least as high as
    /// [`Self::last`].
    pub fn is_continued_by(&self, lineage: &Lineage) -> bool {
        self.last.leadership == lineage.current
            || self.last.leadership == lineage.previous.leadership && self.committed.index <= lineage.previous.index
    }
}
