//! Turns applied batches into a table.

use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::HashMap;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::state::{Operation, StateKey, read_operation};

use super::combiner::Combiner;
use super::filter::Probe;
use super::table::Table;
use super::table_writer::TableWriter;
use crate::StorageError;
use crate::disk::Disk;

pub struct Flush {
    pub table_number: u64,
    pub batches: Vec<Bytes>,
    /// The state before the first batch.
    pub older_tables: Vec<Arc<Table>>,
}

/// An operation and, for a patch, the index of the version that it applies to.
type Version<'a> = (Operation<'a>, Option<u32>);

impl Flush {
    /// Returns `None` if the batches change nothing.
    pub fn run(&self, disk: &Disk) -> Result<Option<Arc<Table>>, StorageError> {
        let batch_bytes: usize = self.batches.iter().map(Bytes::len).sum();
        let mut versions = Vec::with_capacity(batch_bytes / 64);
        let newest_versions = self.group_by_key(&mut versions).map_err(super::describe_malformed_batch)?;
        let mut keys: Vec<_> = newest_versions.into_iter().collect();
        keys.sort_unstable_by_key(|&(key, _)| key);

        let mut writer = TableWriter::new(self.table_number, batch_bytes / 2);
        let (mut combiner, mut key_versions) = (Combiner::new(), Vec::new());
        for (key, newest_index) in keys {
            let indexes = std::iter::successors(Some(newest_index), |&index| versions[index as usize].1);
            key_versions.clear();
            key_versions.extend(indexes.map(|index| versions[index as usize].0));
            writer.add_operation(key, combiner.combine_versions(&key_versions));
        }
        writer.finish_table(disk)
    }

    /// Returns the index of each key's newest version. A key that is deleted and in no older table is dropped at once,
    /// so short-lived keys are never sorted or written.
    fn group_by_key<'a>(&'a self, versions: &mut Vec<Version<'a>>) -> Result<HashMap<StateKey, u32>, DecodeError> {
        let mut newest_versions = HashMap::with_capacity_and_hasher(versions.capacity() / 16, Default::default());
        for batch in &self.batches {
            let mut reader = Reader::new(batch);
            while !reader.is_empty() {
                let (key, operation) = read_operation(&mut reader)?;
                if matches!(operation, Operation::Delete) && !self.may_be_stored(&key) {
                    newest_versions.remove(&key);
                    continue;
                }
                let previous_index = newest_versions.insert(key, versions.len() as u32);
                versions.push((operation, previous_index.filter(|_| operation.is_patch())));
            }
        }
        Ok(newest_versions)
    }

    fn may_be_stored(&self, key: &StateKey) -> bool {
        let probe = Probe::for_key(key);
        self.older_tables.iter().any(|table| table.may_contain(probe))
    }
}
