//! Lets a test that compares stored keys omit the usage journal, which has one record per batch until it is folded.

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{MemoryState, StateKey};
use kenvat_protocol::tables::USAGE_JOURNAL;

use super::{FOLDED_BYTES, PROGRESS_KEY, RECORD_OVERHEAD_BYTES, TAIL_KEY, Tail};

/// Panics unless the journal has only records that count towards its next fold, and that fold is not due.
pub fn assert_bounded_usage_journal(state: &MemoryState) {
    let tail: Tail = state.values.get(&TAIL_KEY).map_or_else(Tail::default, |value| decode_value(value).unwrap());
    let is_record = |key: StateKey| key != PROGRESS_KEY && key != TAIL_KEY && key.table == USAGE_JOURNAL;
    let records = state.values.iter().filter(|&(&key, _)| is_record(key));
    let size_bytes: u64 = records.map(|(_, record)| RECORD_OVERHEAD_BYTES + record.len() as u64).sum();
    assert_eq!(size_bytes, tail.size_bytes, "the usage journal has records that no fold will delete");
    assert!(size_bytes < FOLDED_BYTES, "the usage journal has {size_bytes} bytes, and is not folded");
}
