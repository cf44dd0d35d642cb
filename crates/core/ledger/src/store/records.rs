//! Reading and writing the records that have one key each.

use std::ops::{ControlFlow, RangeInclusive};

use kenvat_interface::Amount;
use kenvat_protocol::codec::{DecodeError, Reader, decode_value, encode_value, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_shard_state::Host;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_record<T: DeserializeOwned>(key: StateKey, host: &mut dyn Host) -> Result<Option<T>, StateError> {
    Ok(host.read_value(key)?.map(|value| decode_value(&value)).transpose()?)
}

pub fn put_record<T: Serialize + ?Sized>(key: StateKey, record: &T, host: &mut dyn Host) {
    host.put_value(key, encode_value(record).into());
}

/// Changes a record whose default value is stored as no record.
pub fn modify_record<T: Default + PartialEq + Serialize + DeserializeOwned>(
    key: StateKey,
    modify: impl FnOnce(&mut T),
    host: &mut dyn Host,
) -> Result<(), StateError> {
    let mut record = read_record(key, host)?.unwrap_or_default();
    modify(&mut record);
    if record == T::default() {
        host.delete_value(key)
    } else {
        put_record(key, &record, host)
    }
    Ok(())
}

/// Returns the keys from `first` on that share its table and its first `prefix_length` parts.
pub fn get_range_from(first: StateKey, prefix_length: usize) -> RangeInclusive<StateKey> {
    first..=*StateKey::get_prefix_range(first.table, &first.parts[..prefix_length]).end()
}

/// Visits the committed entries of `range` until `visit` breaks or fails.
pub fn scan_committed(
    state: &mut dyn StateReader,
    range: RangeInclusive<StateKey>,
    mut visit: impl FnMut(StateKey, &[u8]) -> Result<ControlFlow<()>, StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(());
    state.scan_range(range, &mut |key, value| {
        visit(key, value).unwrap_or_else(|error| {
            result = Err(error);
            ControlFlow::Break(())
        })
    })?;
    result
}

/// Returns a key before which `range` has none, unless it is known to be empty.
pub fn find_first_key(
    range: RangeInclusive<StateKey>,
    state: &mut dyn StateReader,
) -> Result<Option<StateKey>, StateError> {
    let mut first_key = None;
    let stop_key = state.scan_part(range, &mut |key, _| {
        first_key = Some(key);
        ControlFlow::Break(())
    })?;
    Ok(first_key.or(stop_key))
}

/// Writes 0 and the units, or the number of items plus 1 and the difference of each item from the previous one.
#[inline]
pub fn write_amount(output: &mut Vec<u8>, amount: &Amount) {
    match amount {
        Amount::Units(unit_count) => {
            output.push(0);
            write_varint(output, *unit_count);
        }
        Amount::Items(items) => {
            write_varint(output, items.len() as u64 + 1);
            items.iter().fold(0, |previous_item, &item| {
                write_varint(output, item.wrapping_sub(previous_item));
                item
            });
        }
    }
}

pub fn read_amount(reader: &mut Reader<'_>) -> Result<Amount, DecodeError> {
    let Some(item_count) = reader.read_varint()?.checked_sub(1) else { return reader.read_varint().map(Amount::Units) };
    let mut item = 0_u64;
    let items = (0..item_count).map(|_| {
        item = item.wrapping_add(reader.read_varint()?);
        Ok(item)
    });
    items.collect::<Result<_, _>>().map(Amount::Items)
}
