//! A replica's page store: a memtable of applied batches over immutable sorted tables.

mod combiner;
mod empty_ranges;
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

use empty_ranges::DeletedRun;
pub use empty_ranges::EmptyRanges;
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
    /// Returns the number of deleted keys that it has passed, and the last of them if that is `max_deleted_count`, at which it
    /// stops. `empty_ranges` must have got every batch of this store.
    pub fn scan_range(
        &mut self,
        files: &FileCache,
        empty_ranges: &mut EmptyRanges,
        range: RangeInclusive<StateKey>,
        max_deleted_count: u64,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(u64, Option<StateKey>), StorageError> {
        let ((mut start, end), mut buffer) = (range.into_inner(), Vec::new());
        let (mut run, mut deleted_count, mut stop_key) = (DeletedRun::default(), 0, None);
        while start <= end {
            let mut merger = self.open_runs(files, start..=end)?;
            let mut visit_key = |key, versions: &[Operation<'_>]| {
                if key > end {
                    return ControlFlow::Break(Ok(None));
                }
                match combiner::concatenate_versions(versions, &mut buffer) {
                    Operation::Put(value) | Operation::Patch(value) => {
                        run.finish(empty_ranges);
                        visit(key, value).map_break(|()| Ok(None))
                    }
                    Operation::Delete => {
                        deleted_count += 1;
                        match run.push_key(key, empty_ranges) {
                            Ok(_) if deleted_count == max_deleted_count => {
                                stop_key = Some(key);
                                ControlFlow::Break(Ok(None))
                            }
                            Ok(None) => ControlFlow::Continue(()),
                            result => ControlFlow::Break(result),
                        }
                    }
                }
            };
            let next_start = loop {
                match merger.visit_next_key(&mut visit_key)? {
                    Some(ControlFlow::Continue(())) => {}
                    Some(ControlFlow::Break(result)) => break result.map_err(describe_malformed_batch)?,
                    None => break None,
                }
            };
            let Some(next_start) = next_start else { break };
            start = next_start;
        }
        run.finish(empty_ranges);
        Ok((deleted_count, stop_key))
    }

    #[inline]
    fn open_runs(&mut self, files: &FileCache, range: RangeInclusive<StateKey>) -> Result<RunMerger<'_>, StorageError> {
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
        Ok(merger)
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
