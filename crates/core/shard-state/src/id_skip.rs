//! Keeps a state that lacks committed turns from reusing their ids.

use kenvat_protocol::abi::MAX_PARTITIONED_LEDGERS_PER_SHARD;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::tables::{ACCOUNT_COUNT, LAST_SERIAL, LEDGER_PARTITIONS, create_key};
use rand::Rng;

use crate::keys::{ID_EPOCH_KEY, LAST_VAT_INDEX_KEY, read_counter};

/// The lower bound exceeds the ids that a shard is likely to have lost. The random excess separates two restores of one
/// backup, which cannot know of each other. The upper bound keeps vat ids below 2^53 for at least seven restores in a row.
const SKIPPED_ID_COUNTS: std::ops::Range<u64> = 1 << 20..1 << 26;

/// Returns the writes that keep the ids of objects that the state lacks, which clients and logs may hold, from recurring.
pub fn build_id_skip_batch(state: &mut dyn StateReader, rng: &mut impl Rng) -> Result<WriteBatch, StateError> {
    let mut batch = WriteBatch::default();
    for key in [create_key(LAST_SERIAL, 0), LAST_VAT_INDEX_KEY, create_key(ACCOUNT_COUNT, 0)] {
        batch.put(key, &encode_value(&(read_counter(state, key)? + rng.random_range(SKIPPED_ID_COUNTS))));
    }
    batch.put(ID_EPOCH_KEY, &encode_value(&rng.random_range(1..=u32::MAX)));
    // Partitioned ledgers have few serial numbers, so they skip a fraction of those that are left.
    let key = create_key(LEDGER_PARTITIONS, 0);
    let serial = read_counter(state, key)?;
    let unused_count = u64::from(MAX_PARTITIONED_LEDGERS_PER_SHARD).saturating_sub(serial);
    batch.put(key, &encode_value(&(serial + rng.random_range(unused_count / 256..=unused_count / 8))));
    Ok(batch)
}

pub fn read_id_epoch(state: &mut dyn StateReader) -> Result<u32, StateError> {
    Ok(read_counter(state, ID_EPOCH_KEY)? as u32)
}

/// Returns where a sequence that readers follow continues in the new `id_epoch`, instead of at `next_number`.
///
/// The time exceeds the numbers of the lost turns and of every other restore, because no sequence advances once per microsecond. It
/// is too low only if the clocks have been set back since an earlier restore. The skip is then random.
pub fn choose_restored_number(next_number: u64, time_us: u64, id_epoch: u32) -> u64 {
    if time_us > next_number { time_us } else { next_number + (1 << 32) + (u64::from(id_epoch) << 8) }
}
