//! A replica's page store: a memtable of applied batches over immutable sorted tables.

mod combiner;
mod filter;
mod flush;
mod install;
mod memtable;
mod merge;
mod run_merger;
mod sampling;
mod snapshot;
mod table;
mod table_writer;

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

pub use flush::{Flush, compact_batches};
pub use install::{Install, Installer};
use kenvat_protocol::state::{Operation, ScanVisitor, StateKey};
use memtable::Memtable;
pub use merge::{Merge, choose_merge_start};
use run_merger::RunMerger;
pub use sampling::Sampling;
pub use snapshot::Snapshot;
use table::TableRun;
pub use table::{Table, TableDescriptor};
pub use table_writer::MAX_FILE_SIZE_RATIO;

use crate::StorageError;
use crate::disk::FileCache;

#[derive(Default)]
pub struct PageStore {
    pub memtable: Memtable,
    /// From oldest to newest.
    pub tables: Vec<Arc<Table>>,
    /// The size of the table that the last flush wrote, which predicts the next.
    pub last_flush_bytes: u64,
    pub merge_request: Option<MergeRequest>,
}

/// A merge that frees the space of obsolete values.
#[derive(Clone, Copy)]
pub struct MergeRequest {
    /// The index of the oldest input among the replica's tables.
    pub start: usize,
    /// The entries through this index hold the deletions, and must be flushed first.
    pub entry_index: u64,
    pub estimated_output_bytes: u64,
}

impl PageStore {
    pub fn scan_range(
        &mut self,
        files: &FileCache,
        range: RangeInclusive<StateKey>,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        if range.is_empty() {
            return Ok(());
        }
        let mut merger = RunMerger::default();
        let probe = filter::Probe::for_range(&range);
        for table in
            self.tables.iter().filter(|table| probe.is_none_or(|probe| table.may_contain(range.start(), probe)))
        {
            let block_indexes = table.find_blocks(&range);
            if !block_indexes.is_empty() {
                merger.push_newer_run(TableRun::new(table.clone(), files.open_file(table.name())?, block_indexes))?;
            }
        }
        merger.push_newer_run(self.memtable.open_run(range.clone())?)?;
        merger.skip_to(*range.start())?;

        let mut buffer = Vec::new();
        let mut visit_key = |key, versions: &[Operation<'_>]| {
            if key > *range.end() {
                return ControlFlow::Break(());
            }
            match combiner::concatenate_versions(versions, &mut buffer) {
                Operation::Put(value) | Operation::Patch(value) => visit(key, value),
                Operation::Delete => ControlFlow::Continue(()),
            }
        };
        while merger.visit_next_key(&mut visit_key)?.is_some_and(|flow| flow.is_continue()) {}
        Ok(())
    }
}

/// Reads one byte of each cache line, so that the misses overlap. A decoder would take them one after another, because
/// each operation's address depends on the previous one's length.
fn load_into_cache(batch: &[u8]) {
    std::hint::black_box(batch.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
}

fn describe_malformed_batch(error: kenvat_protocol::codec::DecodeError) -> StorageError {
    StorageError::from_damage("a write batch", error)
}
