//! The purses that were paid in place of unusable destinations. Their shards report them after the settlement has been recorded,
//! so each has a row of its own, which readers apply to the record.

use std::ops::Range;

use bytes::Bytes;
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::settlement_feed::{Diversion, apply_diversion};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{SETTLEMENT_DIVERSIONS, create_key};
use kenvat_shard_state::keys::scan_keys;

use crate::operation::{ARCHIVE_FUEL, Operation};

fn get_diversion_key(number: u64) -> StateKey {
    create_key(SETTLEMENT_DIVERSIONS, number)
}

/// Puts the paid purses into the consecutive `records`, which end before `end_number`.
pub fn apply_diversions(records: &mut [Bytes], end_number: u64, state: &mut dyn StateReader) -> Result<(), StateError> {
    let get_first_number = |record: &Bytes| Reader::new(record).read_varint().unwrap_or(0);
    let Some(first_number) = records.first().map(get_first_number) else { return Ok(()) };
    scan_keys(state, get_diversion_key(first_number)..=get_diversion_key(end_number - 1), usize::MAX, |key, value| {
        let number = key.parts[0];
        let index = records.partition_point(|record| get_first_number(record) <= number) - 1;
        for diversion in decode_value::<Vec<Diversion>>(value)? {
            records[index] = apply_diversion(records[index].clone(), number, diversion)?;
        }
        Ok(())
    })
}

impl Operation<'_> {
    #[cold]
    pub fn record_diversion(&mut self, number: u64, diversion: Diversion) -> Result<(), StateError> {
        let (summary, key) = (&self.escrow.feed.summary, get_diversion_key(number));
        if (summary.first_number..summary.next_number).contains(&number) {
            let stored = self.host.read_value(key)?.map(|value| decode_value(&value)).transpose()?;
            let mut diversions: Vec<Diversion> = stored.unwrap_or_default();
            diversions.push(diversion);
            self.host.put_value(key, encode_value(&diversions).into());
        }
        Ok(())
    }

    pub(super) fn delete_diversions(&mut self, numbers: Range<u64>) -> Result<(), StateError> {
        if !numbers.is_empty() {
            let range = get_diversion_key(numbers.start)..=get_diversion_key(numbers.end - 1);
            for (key, _) in self.host.scan_values(range, usize::MAX)? {
                self.fuel_used += ARCHIVE_FUEL;
                self.host.delete_value(key);
            }
        }
        Ok(())
    }
}
