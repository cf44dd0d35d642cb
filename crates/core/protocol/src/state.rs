//! A shard's replicated state: an ordered key-value map that changes only through write batches.

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::test_version;

/// A key, ordered by table and then by parts. [`crate::tables`] lists the tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateKey {
    pub table: u8,
    pub parts: [u64; 3],
}

impl StateKey {
    pub const fn new(table: u8, parts: [u64; 3]) -> Self {
        Self { table, parts }
    }

    /// Returns the range of the keys in `table` whose parts start with `prefix`.
    pub fn get_prefix_range(table: u8, prefix: &[u64]) -> RangeInclusive<Self> {
        let pad_prefix = |padding| std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(padding));
        Self::new(table, pad_prefix(0))..=Self::new(table, pad_prefix(u64::MAX))
    }
}

/// A change to one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    Put(&'a [u8]),
    /// Appends a [patch](crate::patch) to the value, which is absent or a patch. A read returns an equivalent patch.
    Patch(&'a [u8]),
    Delete,
}

impl<'a> Operation<'a> {
    pub fn is_patch(&self) -> bool {
        matches!(self, Self::Patch(_))
    }

    /// Returns the value or patch. That of a deletion is empty.
    pub fn value(self) -> &'a [u8] {
        match self {
            Self::Put(value) | Self::Patch(value) => value,
            Self::Delete => &[],
        }
    }

    /// Returns the same kind of operation with another value.
    pub fn with_value(self, value: &[u8]) -> Operation<'_> {
        match self {
            Self::Put(_) => Operation::Put(value),
            Self::Patch(_) => Operation::Patch(value),
            Self::Delete => Operation::Delete,
        }
    }
}

/// No kernel builds a larger batch, and every link between workers carries one of this size.
pub const MAX_BATCH_BYTES: usize = 240 << 20;

/// Operations that commit atomically and apply in order. The encoding is the content of a log entry.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    encoded: Vec<u8>,
}

impl WriteBatch {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(capacity_bytes) }
    }

    #[inline]
    pub fn put(&mut self, key: StateKey, value: &[u8]) {
        self.push(key, Operation::Put(value));
    }

    #[inline]
    pub fn patch(&mut self, key: StateKey, patch: &[u8]) {
        self.push(key, Operation::Patch(patch));
    }

    #[inline]
    pub fn delete(&mut self, key: StateKey) {
        self.push(key, Operation::Delete);
    }

    #[inline]
    pub fn push(&mut self, key: StateKey, operation: Operation<'_>) {
        write_operation(&mut self.encoded, key, operation);
    }

    /// Moves the operations of `other`, which keeps some of its capacity.
    pub fn append(&mut self, other: &mut Self) {
        self.encoded.append(&mut other.encoded);
        other.encoded.shrink_to(64 << 10);
    }

    /// Returns the encoded size in bytes.
    pub fn len(&self) -> usize {
        self.encoded.len()
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    pub fn into_bytes(self) -> Bytes {
        self.encoded.into()
    }
}

/// Appends one operation: its kind and part count, the table, the parts without trailing zeros, and the value.
#[inline]
pub fn write_operation(output: &mut Vec<u8>, key: StateKey, operation: Operation<'_>) {
    let (kind, value) = match operation {
        Operation::Put(value) => (0, Some(value)),
        Operation::Patch(patch) => (1, Some(patch)),
        Operation::Delete => (2, None),
    };
    let part_count = key.parts.iter().rposition(|&part| part != 0).map_or(0, |index| index + 1);
    output.extend_from_slice(&[kind << 2 | part_count as u8, key.table]);
    for &part in &key.parts[..part_count] {
        write_varint(output, part);
    }
    if let Some(value) = value {
        write_bytes(output, value);
    }
}

/// Reads what [`write_operation`] wrote.
#[inline(always)]
pub fn read_operation<'a>(reader: &mut Reader<'a>) -> Result<(StateKey, Operation<'a>), DecodeError> {
    let header = reader.read_u8()?;
    let table = reader.read_u8()?;
    // Without a loop the parts stay in registers.
    let parts = match header & 3 {
        0 => [0; 3],
        1 => [reader.read_varint()?, 0, 0],
        2 => [reader.read_varint()?, reader.read_varint()?, 0],
        _ => [reader.read_varint()?, reader.read_varint()?, reader.read_varint()?],
    };
    let key = StateKey::new(table, parts);
    let operation = match header >> 2 {
        0 => Operation::Put(reader.read_bytes()?),
        1 => Operation::Patch(reader.read_bytes()?),
        2 => Operation::Delete,
        test_version::PUT_KIND if test_version::is_enabled() => Operation::Put(reader.read_bytes()?),
        kind => return Err(DecodeError::InvalidValue { field: "operation kind", value: kind.into() }),
    };
    Ok((key, operation))
}

/// A shard's state cannot be read, so it stops serving. If storage found damage, the replica is repaired.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("replica state is unreadable: {0}")]
pub struct StateError(pub String);

impl From<DecodeError> for StateError {
    fn from(error: DecodeError) -> Self {
        Self(error.to_string())
    }
}

/// Receives the keys and values of a scan.
pub type ScanVisitor<'a> = dyn FnMut(StateKey, &[u8]) -> ControlFlow<()> + 'a;

/// Reads one shard's state. A batch is visible at the latest when its commit is reported, and never before it commits.
pub trait StateReader {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError>;

    /// Visits the keys in `range` in ascending order.
    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError>;

    /// Like [`Self::scan_range`], but takes a bounded time for deleted keys. If it stops for them, it returns a later key of `range`
    /// at which to continue.
    fn scan_part(
        &mut self,
        range: RangeInclusive<StateKey>,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<Option<StateKey>, StateError> {
        self.scan_range(range, visit).map(|()| None)
    }
}

/// Shard state in memory, for harnesses that run a kernel without a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    pub values: std::collections::BTreeMap<StateKey, Vec<u8>>,
}

impl MemoryState {
    pub fn apply_batch(&mut self, batch: &[u8]) -> Result<(), DecodeError> {
        let mut reader = Reader::new(batch);
        while !reader.is_empty() {
            match read_operation(&mut reader)? {
                (key, Operation::Put(value)) => _ = self.values.insert(key, value.to_vec()),
                (key, Operation::Patch(patch)) => self.values.entry(key).or_default().extend_from_slice(patch),
                (key, Operation::Delete) => _ = self.values.remove(&key),
            }
        }
        Ok(())
    }
}

impl StateReader for MemoryState {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        Ok(self.values.get(&key).map(|value| Bytes::copy_from_slice(value)))
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        _ = self.values.range(range).try_for_each(|(key, value)| visit(*key, value));
        Ok(())
    }
}
