//! Limits how often balancing moves each shard. A shard that itself makes every leader slow would otherwise move for ever.
//! The cluster's copies for successors have a budget too, because the set of slow machines never stops changing.

use std::collections::BTreeMap;

use kenvat_protocol::ShardId;

/// A shard may move this many times in a row, and then once in this many rounds. Repairs and exclusions do not count.
const MAX_BURST_MOVE_COUNT: u32 = 6;
const ROUNDS_PER_MOVE: u32 = 300;
/// The cluster may make one copy for a successor per this many shards in a row, and then as many in this many rounds.
const SHARDS_PER_COPY: u32 = 3;
const COPY_BUDGET_ROUND_COUNT: u32 = 3_600;

#[derive(Default)]
pub(crate) struct MoveBudgets {
    /// The rounds until each shard has its whole budget again.
    debts: BTreeMap<ShardId, u32>,
    /// The rounds until the cluster has its whole budget of copies again.
    copy_debt: u32,
}

impl MoveBudgets {
    pub fn begin_round(&mut self) {
        self.debts.values_mut().for_each(|debt| *debt -= 1);
        self.debts.retain(|_, debt| *debt > 0);
        self.copy_debt = self.copy_debt.saturating_sub(1);
    }

    pub fn permits_move(&self, shard: ShardId) -> bool {
        self.debts.get(&shard).is_none_or(|&debt| debt <= (MAX_BURST_MOVE_COUNT - 1) * ROUNDS_PER_MOVE)
    }

    pub fn record_move(&mut self, shard: ShardId) {
        *self.debts.entry(shard).or_default() += ROUNDS_PER_MOVE;
    }

    pub fn permits_copy(&self) -> bool {
        self.copy_debt < COPY_BUDGET_ROUND_COUNT
    }

    /// Records that a replica of `shard` moves for a successor, in a cluster of `shard_count` shards.
    pub fn record_copy(&mut self, shard: ShardId, shard_count: u32) {
        self.record_move(shard);
        if self.permits_copy() {
            self.copy_debt += (COPY_BUDGET_ROUND_COUNT * SHARDS_PER_COPY).div_ceil(shard_count);
        }
    }
}
