//! What a backup and a restore need to know about a shard's state. They copy all other tables as opaque keys.

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{ShardId, Timestamp};

use crate::channels::Channels;
use crate::tables::{ACCOUNT_COUNT, CHANNEL_COUNTERS, CHANNEL_JOURNAL, LAST_SERIAL, LEDGER_PARTITIONS, create_key};
use crate::vats::LAST_VAT_INDEX_KEY;

/// The last serial of the sessions that a restore has ended.
const LAST_ENDED_SESSION_KEY: StateKey = create_key(LAST_SERIAL, 1);
/// Clients and logs may name vats and accounts that were created after the backup. Skipping this many ids keeps those
/// names from meaning new ones.
const SKIPPED_ID_COUNT: u64 = 1 << 20;
/// A shard has only a million serial numbers for partitioned ledgers.
const SKIPPED_LEDGER_COUNT: u64 = 1 << 12;

/// Returns the writes that make a restored state ready to serve.
///
/// All sessions end, because a client may hold sequence numbers and slots that the backup lacks.
pub fn build_final_batch(state: &mut dyn StateReader) -> Result<WriteBatch, StateError> {
    let (mut batch, serial_key) = (WriteBatch::default(), create_key(LAST_SERIAL, 0));
    batch.put(LAST_ENDED_SESSION_KEY, &encode_value(&read_counter(state, serial_key)?));
    let counters = [serial_key, LAST_VAT_INDEX_KEY, create_key(ACCOUNT_COUNT, 0)].map(|key| (key, SKIPPED_ID_COUNT));
    for (key, skipped_count) in counters.into_iter().chain([(create_key(LEDGER_PARTITIONS, 0), SKIPPED_LEDGER_COUNT)]) {
        batch.put(key, &encode_value(&(read_counter(state, key)? + skipped_count)));
    }
    Ok(batch)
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
