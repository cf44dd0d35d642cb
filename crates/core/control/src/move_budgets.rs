//! Limits how often balancing moves each shard. A shard that itself makes every leader slow would otherwise move for ever.

use std::collections::BTreeMap;

use kenvat_protocol::ShardId;

/// A shard may move this many times in a row, and then once in this many rounds. Repairs and exclusions do not count.
const MAX_BURST_MOVE_COUNT: u32 = 6;
const ROUNDS_PER_MOVE: u32 = 300;

#[derive(Default)]
pub(crate) struct MoveBudgets {
    /// The rounds until each shard has its whole budget again.
    debts: BTreeMap<ShardId, u32>,
}

impl MoveBudgets {
    pub fn begin_round(&mut self) {
        self.debts.values_mut().for_each(|debt| *debt -= 1);
        self.debts.retain(|_, debt| *debt > 0);
    }

    pub fn permits_move(&self, shard: ShardId) -> bool {
        self.debts.get(&shard).is_none_or(|&debt| debt <= (MAX_BURST_MOVE_COUNT - 1) * ROUNDS_PER_MOVE)
    }

    pub fn record_move(&mut self, shard: ShardId) {
        *self.debts.entry(shard).or_default() += ROUNDS_PER_MOVE;
    }
}
