//! What a backup, a restore and an accepted loss of data need to know about a shard's state. All other tables are opaque
//! to them.

use kenvat_protocol::abi::MAX_PARTITIONED_LEDGERS_PER_SHARD;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{ShardId, Timestamp};
use rand::Rng;

use crate::channels::Channels;
use crate::tables::{
    ACCOUNT_COUNT, CHANNEL_COUNTERS, CHANNEL_JOURNAL, LAST_SERIAL, LEDGER_PARTITIONS, UNVERIFIED_CHANNELS, create_key,
};
use crate::vats::LAST_VAT_INDEX_KEY;

/// The last serial of the sessions that a restore has ended.
const LAST_ENDED_SESSION_KEY: StateKey = create_key(LAST_SERIAL, 1);
/// The id of the last accepted loss of data for which the shard's state has been prepared.
const LAST_LOSS_KEY: StateKey = create_key(LAST_SERIAL, 2);
/// The `id_epoch` of all inputs. A contract skips ids of its own when that changes.
const ID_EPOCH_KEY: StateKey = create_key(LAST_SERIAL, 3);
/// Exists from the stop of a channel, which proves a loss of data, until the state has been prepared for that loss.
pub(crate) const FOUND_LOSS_KEY: StateKey = create_key(LAST_SERIAL, 4);
/// The lower bound exceeds the ids that a shard is likely to have lost. The random excess separates two restores of one
/// backup, which cannot know of each other. The upper bound keeps vat ids below 2^53 for at least seven restores in a row.
const SKIPPED_ID_COUNTS: std::ops::Range<u64> = 1 << 20..1 << 26;

/// Returns the writes that make a restored state ready to serve.
///
/// All sessions end, because a client may hold sequence numbers and slots that the backup lacks.
pub fn build_final_batch(state: &mut dyn StateReader, rng: &mut impl Rng) -> Result<WriteBatch, StateError> {
    let mut batch = build_id_skip_batch(state, rng)?;
    batch.put(LAST_ENDED_SESSION_KEY, &encode_value(&read_counter(state, create_key(LAST_SERIAL, 0))?));
    Ok(batch)
}

/// Returns the writes that keep the ids of objects that the state lacks, which clients and logs may hold, from recurring.
pub fn build_id_skip_batch(state: &mut dyn StateReader, rng: &mut impl Rng) -> Result<WriteBatch, StateError> {
    let mut batch = WriteBatch::default();
    for key in [create_key(LAST_SERIAL, 0), LAST_VAT_INDEX_KEY, create_key(ACCOUNT_COUNT, 0)] {
        batch.put(key, &encode_value(&(read_counter(state, key)? + rng.random_range(SKIPPED_ID_COUNTS))));
    }
    batch.put(ID_EPOCH_KEY, &encode_value(&rng.random_range(1..=u32::MAX)));
    batch.delete(FOUND_LOSS_KEY);
    // Partitioned ledgers have few serial numbers, so they skip a fraction of those that are left.
    let key = create_key(LEDGER_PARTITIONS, 0);
    let serial = read_counter(state, key)?;
    let unused_count = u64::from(MAX_PARTITIONED_LEDGERS_PER_SHARD).saturating_sub(serial);
    batch.put(key, &encode_value(&(serial + rng.random_range(unused_count / 256..=unused_count / 8))));
    Ok(batch)
}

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

pub(crate) fn read_id_epoch(state: &mut dyn StateReader) -> Result<u32, StateError> {
    Ok(read_counter(state, ID_EPOCH_KEY)? as u32)
}

pub(crate) fn read_last_ended_session(state: &mut dyn StateReader) -> Result<u64, StateError> {
    read_counter(state, LAST_ENDED_SESSION_KEY)
}

fn read_counter(state: &mut dyn StateReader, key: StateKey) -> Result<u64, StateError> {
    Ok(state.read_value(key)?.map(|encoded| decode_value(&encoded)).transpose()?.unwrap_or(0))
}

/// Returns whether [`read_channel_positions`] needs `key`.
pub fn is_channel_key(key: StateKey) -> bool {
    [CHANNEL_JOURNAL, CHANNEL_COUNTERS].contains(&key.table)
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
