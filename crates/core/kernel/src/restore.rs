//! What a backup, a salvage and a restore need to know about a shard's state. All other tables are opaque to them.

use std::collections::BTreeSet;

pub use kenvat_channels::{ChannelPosition, read_channel_positions};
use kenvat_channels::{is_channel_key, write_channel_repair};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{LAST_SERIAL, create_key};
use kenvat_protocol::{ShardId, VatId};
pub use kenvat_shard_state::build_id_skip_batch;
use kenvat_shard_state::keys::read_counter;
use kenvat_vats::{is_suspension_key, write_accepted_losses, write_suspensions};
use rand::Rng;

use crate::built_in::{LOSS_COUNT_KEY, create_stale_shard_key, write_control_revocation, write_token_revocations};
pub use crate::migrations::LedgerFormat;

/// The last serial of the sessions that a restore has ended.
const LAST_ENDED_SESSION_KEY: StateKey = create_key(LAST_SERIAL, 1);

/// Returns the writes that make a restored state ready to serve. With `revoked_serials`, which has the [last
/// serial](read_last_serial) of each shard of the backup, they revoke every token.
///
/// All sessions end, because a client may hold sequence numbers and slots that the backup lacks.
pub fn build_final_batch(
    shard: ShardId,
    revoked_serials: Option<&[u64]>,
    state: &mut dyn StateReader,
    rng: &mut impl Rng,
) -> Result<WriteBatch, StateError> {
    let mut batch = build_id_skip_batch(state, rng)?;
    batch.put(LAST_ENDED_SESSION_KEY, &encode_value(&read_last_serial(state)?));
    write_token_revocations(shard, revoked_serials, state, &mut batch)?;
    Ok(batch)
}

pub fn read_last_serial(state: &mut dyn StateReader) -> Result<u64, StateError> {
    read_counter(state, create_key(LAST_SERIAL, 0))
}

pub(crate) fn read_last_ended_session(state: &mut dyn StateReader) -> Result<u64, StateError> {
    read_counter(state, LAST_ENDED_SESSION_KEY)
}

/// Returns whether [`read_channel_positions`], [`read_last_serial`] or [`LedgerFormat::read_from`] needs `key`.
pub fn is_counter_key(key: StateKey) -> bool {
    is_channel_key(key) || key.table == LAST_SERIAL || LedgerFormat::needs_key(key)
}

/// Makes the state of `shard` agree with the others again, after `damaged_shards` have lost committed turns.
pub struct ShardRepair<'a> {
    pub shard: ShardId,
    /// For each peer from shard 1, the last message that counts as received.
    pub accepted_sequences: Vec<u64>,
    pub damaged_shards: &'a BTreeSet<ShardId>,
}

impl ShardRepair<'_> {
    fn is_damaged(&self) -> bool {
        self.damaged_shards.contains(&self.shard)
    }

    /// Returns whether [`Self::build_batch`] needs `key`.
    pub fn needs_key(&self, key: StateKey) -> bool {
        is_channel_key(key) || self.is_damaged() && (is_suspension_key(key) || key == LOSS_COUNT_KEY)
    }

    /// Returns the writes, and the contracts that they suspend.
    pub fn build_batch(&self, state: &mut dyn StateReader) -> Result<(WriteBatch, Vec<VatId>), StateError> {
        let (mut batch, peers) = (WriteBatch::default(), (1..=self.accepted_sequences.len() as u32).map(ShardId));
        write_channel_repair(
            self.shard,
            peers.clone().zip(self.accepted_sequences.iter().copied()),
            state,
            &mut batch,
        )?;
        // Either side can have a payout without a hold: a ledger has lost the hold, or an escrow repeats a decision.
        let affected_peers = peers.filter(|peer| self.is_damaged() || self.damaged_shards.contains(peer));
        write_accepted_losses(affected_peers.clone(), self.is_damaged(), &mut batch);
        if !self.is_damaged() {
            return Ok((batch, Vec::new()));
        }
        if self.shard == ShardId::ROOT {
            affected_peers.skip(1).for_each(|peer| batch.put(create_stale_shard_key(peer), &[]));
        }
        write_control_revocation(state, &mut batch)?;
        let suspended_vats = write_suspensions(self.shard, state, &mut batch)?;
        Ok((batch, suspended_vats))
    }
}
