//! The workload and its checker. A shard's state is a list of unique values, and each batch appends one.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{Timestamp, WorkerId};

const LIST_TABLE: u8 = 1;
const PADDING_TABLE: u8 = 2;

/// What the leaders of one shard have reported. A value is the term of the leader that proposed it.
#[derive(Default)]
pub struct History {
    leaders: BTreeMap<u64, WorkerId>,
    committed_values: BTreeMap<u64, u64>,
    pub last_commit_time: Timestamp,
    pub max_commit_gap: Duration,
}

impl History {
    pub fn commit_count(&self) -> usize {
        self.committed_values.len()
    }

    pub fn election_count(&self) -> usize {
        self.leaders.len()
    }

    /// Forgets all leaders, and the values after the first `kept_count`, which a rollback of several disks has lost.
    pub fn forget_values(&mut self, kept_count: usize) {
        self.leaders.clear();
        self.committed_values = std::mem::take(&mut self.committed_values).into_iter().take(kept_count).collect();
    }

    pub fn record_leader(&mut self, term: u64, leader: WorkerId) {
        assert_eq!(*self.leaders.entry(term).or_insert(leader), leader, "term {term} has two leaders");
    }

    pub fn record_commit(&mut self, index: u64, value: u64, now: Timestamp) {
        assert_eq!(
            self.committed_values.insert(index, value),
            None,
            "committed value {index} is lost: it was replaced"
        );
        self.max_commit_gap = self.max_commit_gap.max(now - self.last_commit_time);
        self.last_commit_time = now;
    }

    /// Asserts that `values` include everything that was committed before `term`.
    pub fn check_values(&self, values: &[u64], term: u64) {
        for (&index, value) in self.committed_values.iter().filter(|(_, value)| **value < term) {
            assert_eq!(values.get(index as usize), Some(value), "committed value {index} is lost in term {term}");
        }
    }
}

pub fn encode_batch(index: u64, value: u64, padding_bytes: usize) -> Bytes {
    let mut batch = WriteBatch::default();
    batch.put(StateKey::new(LIST_TABLE, [index, 0, 0]), &value.to_le_bytes());
    batch.put(StateKey::new(PADDING_TABLE, [index % 32, 0, 0]), &vec![1; padding_bytes]);
    batch.into_bytes()
}

pub fn read_values(state: &mut dyn StateReader) -> Result<Vec<u64>, StateError> {
    let mut values = Vec::new();
    state.scan_range(StateKey::get_prefix_range(LIST_TABLE, &[]), &mut |key, value| {
        assert_eq!(key.parts[0], values.len() as u64, "the list has a gap");
        values.push(u64::from_le_bytes(value.try_into().unwrap()));
        ControlFlow::Continue(())
    })?;
    Ok(values)
}
