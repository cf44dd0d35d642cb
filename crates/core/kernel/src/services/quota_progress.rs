//! How far the quota overrides have been copied to this shard, and from it to the added ones.

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{LEDGER_SETTINGS, QUOTA_OVERRIDES};
use kenvat_protocol::{AccountId, HashSet, ShardId};
use kenvat_shard_state::StateOverlay;
use serde::{Deserialize, Serialize};

pub const COVERED_SHARD_COUNT_KEY: StateKey = StateKey::new(QUOTA_OVERRIDES, [0, 1, 0]);
pub const PROGRESS_KEY: StateKey = StateKey::new(QUOTA_OVERRIDES, [0, 2, 0]);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// No shard that has created something here had any overrides then. A later copy holds nothing.
    NotStarted,
    Running,
    Complete,
}

pub struct QuotaCopy {
    pub progress: Progress,
    /// The shards to which this leader has sent the first page, or for which it had none.
    pub offered_shards: HashSet<ShardId>,
    /// The shards that this leader has asked for their first page.
    pub asked_shards: HashSet<ShardId>,
    /// False once this leader knows that the shard has all overrides, or gets them from their homes.
    pub may_lack_overrides: bool,
}

impl QuotaCopy {
    pub fn open(shard: ShardId, overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<Self, StateError> {
        // Every change reaches the root shard.
        let initial_progress = if shard == ShardId::ROOT { Progress::Complete } else { Progress::NotStarted };
        let progress = overlay.read_record(state, PROGRESS_KEY)?.unwrap_or(initial_progress);
        let (offered_shards, asked_shards) = Default::default();
        let may_lack_overrides = progress == Progress::Running
            || progress == Progress::NotStarted
                && overlay.scan_bytes(state, StateKey::get_prefix_range(LEDGER_SETTINGS, &[]), 1)?.is_empty();
        Ok(Self { progress, offered_shards, asked_shards, may_lack_overrides })
    }

    pub fn is_in_progress(&self) -> bool {
        self.progress == Progress::Running
    }
}

/// One visit of all overrides. A new leader repeats an unfinished one.
#[derive(Clone, Copy)]
pub struct Pass {
    pub shard_count: u32,
    pub next_account: AccountId,
    pub has_sent_request: bool,
}

pub struct QuotaDistribution {
    /// The shards through this id have been sent every override of the homes on this shard.
    pub covered_shard_count: u32,
    pub pass: Option<Pass>,
}

impl QuotaDistribution {
    pub fn open(overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self { covered_shard_count: overlay.read_record(state, COVERED_SHARD_COUNT_KEY)?.unwrap_or(0), pass: None })
    }
}
