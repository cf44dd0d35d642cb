//! The keys of the values that a shard stores once, and helpers that read committed state.

use std::ops::{ControlFlow, RangeInclusive};

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{self, LAST_SERIAL, create_key};

/// An upper bound of every time that the shard has revealed.
pub const TIME_LIMIT_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0; 3]);
/// The index of the newest vat.
pub const LAST_VAT_INDEX_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [1, 0, 0]);
pub const VAT_COUNT_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [2, 0, 0]);
/// The disk space that the shard's accounts can fill without passing a quota again.
pub const GRANTED_BYTES_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [3, 0, 0]);
/// The shard's time and its [steady time](crate::SteadyClock) at one recent instant.
pub const STEADY_TIME_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0, 1, 0]);
/// What the operator's resets of the shard's time have left.
pub const TIME_RESETS_KEY: StateKey = StateKey::new(tables::SHARD_VALUES, [0, 2, 0]);
/// The `id_epoch` of all inputs. A contract skips ids of its own when that changes.
pub const ID_EPOCH_KEY: StateKey = create_key(LAST_SERIAL, 3);

/// Returns the number under `key`, or 0 if there is none.
pub fn read_counter(state: &mut dyn StateReader, key: StateKey) -> Result<u64, StateError> {
    Ok(state.read_value(key)?.map(|encoded| decode_value(&encoded)).transpose()?.unwrap_or(0))
}

/// Visits the first `limit` keys of `range`, and stops at the first error of `visit`.
pub fn scan_keys(
    state: &mut dyn StateReader,
    range: RangeInclusive<StateKey>,
    mut limit: usize,
    mut visit: impl FnMut(StateKey, &[u8]) -> Result<(), StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(());
    state.scan_range(range, &mut |key, value| {
        result = visit(key, value);
        limit -= 1;
        if result.is_ok() && limit > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    result
}
