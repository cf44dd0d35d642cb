//! The problems that `kenvat status`, the console and the metrics report.
//!
//! To add one, add a [`ProblemKind`], and raise an [`Alarm`] in the status of the worker or the shard that detects it. A
//! problem that only a comparison of several workers reveals belongs in `kenvat_server::health` instead.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const MAX_LISTED_ID_COUNT: usize = 12;

/// Scripts and alerts match on the snake-case names of these variants. `docs/monitoring.md` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    // Membership and replication.
    NotFormed,
    NotRestored,
    UnreachableNode,
    UnreachableZone,
    UnhealthyShard,
    ForkedShard,
    ForkedMap,
    CriticalZone,
    NodeWithoutZone,
    RequestedExclusion,
    ExcludedLeader,
    RepeatedElections,
    RemovedNode,
    JoinTokenRotation,
    UnfinalizedUpgrade,
    LedgerConversion,

    // The host and its process.
    CrashLoop,
    WrongClock,

    // Warnings, which do not change the cluster's condition.
    DiskFilling,
    WorkingSetExceedsMemory,

    // Storage.
    DiskNearlyFull,
    IndexMemoryFull,
    StorageFault,
    ArchiveBehind,

    // One shard.
    StoppedShard,
    StoppedChannel,
    ShardTimeAhead,

    // Vats and accounts. These come last, for `concerns_accounts`.
    AccountCannotGrow,
    BlockedLedger,
    BlockedVat,
    CrashingVat,
    DiscardedPayouts,
}

impl ProblemKind {
    /// Returns whether the problem makes `kenvat status` fail although every shard is available. The exceptions are the
    /// ordinary steps of a restart, an update, a rotation or a change of zones, and an exclusion, which ends by itself.
    pub fn needs_operator(self) -> bool {
        use ProblemKind::*;
        !matches!(
            self,
            UnreachableNode
                | UnreachableZone
                | UnhealthyShard
                | JoinTokenRotation
                | UnfinalizedUpgrade
                | CriticalZone
                | NodeWithoutZone
                | RequestedExclusion
                | ExcludedLeader
        )
    }

    pub fn concerns_accounts(self) -> bool {
        self >= Self::AccountCannotGrow
    }
}

impl Display for ProblemKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A problem that one worker has detected. The cluster is degraded for as long as a status contains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub kind: ProblemKind,
    /// A sentence without a full stop that names the node, shard or vat. Equal summaries are reported once.
    pub summary: String,
    pub cause: String,
    /// What the operator should do, as an imperative.
    pub remedy: String,
}

impl Alarm {
    pub fn new(kind: ProblemKind, summary: impl Display, cause: impl Display, remedy: impl Display) -> Self {
        Self { kind, summary: summary.to_string(), cause: cause.to_string(), remedy: remedy.to_string() }
    }
}

/// Joins the first few `ids` with commas.
pub fn format_ids(ids: impl IntoIterator<Item = impl Display>) -> String {
    let ids: Vec<String> = ids.into_iter().map(|id| id.to_string()).collect();
    match ids.split_at_checked(MAX_LISTED_ID_COUNT) {
        Some((listed, omitted @ [_, ..])) => format!("{} and {} more", listed.join(", "), omitted.len()),
        _ => ids.join(", "),
    }
}

/// Rounds to seconds, or below 10 s to milliseconds.
pub fn format_duration(duration: Duration) -> String {
    let unit_us = if duration.as_secs() < 10 { 1000 } else { 1_000_000 };
    let rounded_us = (duration.as_micros() + unit_us / 2) / unit_us * unit_us;
    humantime::format_duration(Duration::from_micros(rounded_us as u64)).to_string()
}
