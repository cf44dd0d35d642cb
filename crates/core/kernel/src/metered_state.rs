//! Measures what an operation reads from a shard's state.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::state::{ScanVisitor, StateError, StateKey, StateReader};

use crate::work_budget::{LOOKUP_COST, PAYLOAD_BYTE_COST};

pub struct MeteredState<'a> {
    state: &'a mut dyn StateReader,
    key_count: u32,
    size_bytes: u32,
}

impl<'a> MeteredState<'a> {
    pub fn new(state: &'a mut dyn StateReader) -> Self {
        Self { state, key_count: 0, size_bytes: 0 }
    }

    pub fn get_cost(&self) -> Duration {
        LOOKUP_COST * self.key_count + PAYLOAD_BYTE_COST * self.size_bytes
    }

    fn run_scan<T>(
        &mut self,
        visit: &mut ScanVisitor<'_>,
        scan: impl FnOnce(&mut dyn StateReader, &mut ScanVisitor<'_>) -> T,
    ) -> T {
        scan(self.state, &mut |key, value| {
            self.key_count += 1;
            self.size_bytes = self.size_bytes.saturating_add(value.len() as u32);
            visit(key, value)
        })
    }
}

impl StateReader for MeteredState<'_> {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        let value = self.state.read_value(key)?;
        self.key_count += 1;
        self.size_bytes = self.size_bytes.saturating_add(value.as_ref().map_or(0, Bytes::len) as u32);
        Ok(value)
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        self.run_scan(visit, |state, visit| state.scan_range(range, visit))
    }

    fn scan_part(
        &mut self,
        range: RangeInclusive<StateKey>,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<Option<StateKey>, StateError> {
        self.run_scan(visit, |state, visit| state.scan_part(range, visit))
    }
}
