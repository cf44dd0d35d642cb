//! What a backup and an accepted loss of data need to know about the stored channels of a shard without a leader.

use kenvat_protocol::codec::encode_value;
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{CHANNEL_COUNTERS, CHANNEL_LOG, UNVERIFIED_CHANNELS, create_key};
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_shard_state::build_id_skip_batch;
use kenvat_shard_state::keys::{FOUND_LOSS_KEY, LAST_LOSS_KEY, read_counter};
use rand::Rng;

use crate::Channels;

/// Returns the writes that prepare a state that may lack committed turns, or `None` if it needs none. It needs them once for
/// the `loss_id` that an operator has accepted, and once for a loss that a leader has found.
///
/// Each channel then sends no new message until its peer has shown that it has not received that message's number.
pub fn build_loss_batch(
    (shard, shard_count): (ShardId, u32),
    loss_id: Option<u64>,
    state: &mut dyn StateReader,
    rng: &mut impl Rng,
) -> Result<Option<WriteBatch>, StateError> {
    let is_prepared = loss_id.map_or(Ok(true), |loss_id| is_prepared_for_loss(loss_id, state))?;
    if is_prepared && state.read_value(FOUND_LOSS_KEY)?.is_none() {
        return Ok(None);
    }
    let mut batch = build_id_skip_batch(state, rng)?;
    loss_id.inspect(|loss_id| batch.put(LAST_LOSS_KEY, &encode_value(loss_id)));
    for (peer, position) in (1..).zip(read_channel_positions(shard, shard_count, state)?) {
        let key = create_key(UNVERIFIED_CHANNELS, peer);
        // The messages since an earlier loss may have reused numbers too.
        if peer != u64::from(shard.0) && state.read_value(key)?.is_none() {
            batch.put(key, &encode_value(&position.last_sequence));
        }
    }
    Ok(Some(batch))
}

pub fn is_prepared_for_loss(loss_id: u64, state: &mut dyn StateReader) -> Result<bool, StateError> {
    Ok(read_counter(state, LAST_LOSS_KEY)? == loss_id)
}

/// Returns whether [`read_channel_positions`] needs `key`.
pub fn is_channel_key(key: StateKey) -> bool {
    [CHANNEL_LOG, CHANNEL_COUNTERS].contains(&key.table)
}

/// Returns the side that `shard` has of its channels with shards 1 to `shard_count`.
pub fn read_channel_positions(
    shard: ShardId,
    shard_count: u32,
    state: &mut dyn StateReader,
) -> Result<Vec<ChannelPosition>, StateError> {
    let mut channels = Channels::open(shard, state, Timestamp::ZERO)?;
    let peers = (1..=shard_count).map(ShardId);
    peers.map(|peer| channels.handle_operator_request(peer, ChannelRequest::GetPosition, state)).collect()
}
