//! What a backup, a restore and an accepted loss of data need to know about a shard's state. All other tables are opaque
//! to them.

pub use kenvat_channels::{build_loss_batch, is_channel_key, is_prepared_for_loss, read_channel_positions};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{LAST_SERIAL, create_key};
pub use kenvat_shard_state::build_id_skip_batch;
use kenvat_shard_state::keys::read_counter;
use rand::Rng;

/// The last serial of the sessions that a restore has ended.
const LAST_ENDED_SESSION_KEY: StateKey = create_key(LAST_SERIAL, 1);

/// Returns the writes that make a restored state ready to serve.
///
/// All sessions end, because a client may hold sequence numbers and slots that the backup lacks.
pub fn build_final_batch(state: &mut dyn StateReader, rng: &mut impl Rng) -> Result<WriteBatch, StateError> {
    let mut batch = build_id_skip_batch(state, rng)?;
    batch.put(LAST_ENDED_SESSION_KEY, &encode_value(&read_counter(state, create_key(LAST_SERIAL, 0))?));
    Ok(batch)
}

pub(crate) fn read_last_ended_session(state: &mut dyn StateReader) -> Result<u64, StateError> {
    read_counter(state, LAST_ENDED_SESSION_KEY)
}
