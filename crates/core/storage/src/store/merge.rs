//! Merges consecutive tables of one replica in bounded steps, and decides when to.

use std::sync::Arc;

use kenvat_protocol::state::Operation;

use super::combiner::Combiner;
use super::run_merger::RunMerger;
use super::table::{Table, TableRun, may_be_stored};
use super::table_writer::TableWriter;
use crate::disk::Disk;
use crate::{Caching, StorageError, StorageOptions};

/// The work that a step counts for each version besides its value.
const VERSION_COST_BYTES: usize = 16;
/// This many deletions slow a scan by milliseconds, so they justify a full merge even if it frees little space.
const MANY_DELETION_COUNT: u64 = 1 << 16;

/// Returns the index from which `tables`, ordered from oldest to newest, should be merged into one.
///
/// The tables before `first_available` are not considered.
pub fn choose_merge_start(tables: &[Arc<Table>], first_available: usize, options: &StorageOptions) -> Option<usize> {
    if first_available == 0 && is_full_merge_due(tables, options) {
        return Some(0);
    }
    // A table is rewritten only with enough newer data to multiply its size, which bounds the write amplification.
    let fan_in = options.merge_fan_in.max(2);
    let (mut total_bytes, mut largest_bytes, mut start) = (0, 0, None);
    for (index, table) in tables.iter().enumerate().skip(first_available).rev() {
        total_bytes += table.size_bytes();
        largest_bytes = table.size_bytes().max(largest_bytes);
        if tables.len() - index >= fan_in && 2 * total_bytes >= fan_in as u64 * largest_bytes {
            start = Some(index);
        }
    }
    start.or_else(|| (tables.len() - first_available >= 3 * fan_in).then(|| tables.len() - fan_in))
}

/// Returns whether the newer tables may have made a large part of the oldest one obsolete.
fn is_full_merge_due(tables: &[Arc<Table>], options: &StorageOptions) -> bool {
    let Some((base, newer_tables)) = tables.split_first() else { return false };
    let bytes_per_key = base.size_bytes() / base.index.key_count.max(1);
    // Deletions count double, so that deleting most keys passes every threshold.
    let get_weight = |table: &Arc<Table>| table.size_bytes() + 2 * table.index.deletion_count * bytes_per_key;
    let newer_bytes: u64 = newer_tables.iter().map(get_weight).sum();
    // From 50% to 150%. Replicas with equal load would otherwise all reach their largest size together.
    let threshold_percent = 50 + u64::from(base.descriptor.index_checksum % 101);
    let deletion_count: u64 = newer_tables.iter().map(|table| table.index.deletion_count).sum();
    newer_bytes >= base.size_bytes() * threshold_percent / 100
        && (newer_bytes >= options.replica_memtable_bytes as u64 || deletion_count >= MANY_DELETION_COUNT)
}

pub struct Merge {
    pub table_number: u64,
    /// From oldest to newest.
    pub inputs: Vec<Arc<Table>>,
    /// The tables before the inputs. A deletion is dropped unless one of them may have its key.
    older_tables: Vec<Arc<Table>>,
    /// How much input the next step may merge, and afterwards how much it has merged.
    pub step_bytes: usize,
    merger: Option<RunMerger<'static>>,
    writer: TableWriter,
}

impl Merge {
    pub fn new(table_number: u64, tables: &[Arc<Table>], start: usize, step_bytes: usize) -> Self {
        let writer = TableWriter::new(table_number, step_bytes + step_bytes / 8);
        let (older_tables, inputs) = (tables[..start].to_vec(), tables[start..].to_vec());
        Self { table_number, inputs, older_tables, step_bytes, merger: None, writer }
    }

    /// Merges about `step_bytes` of input. The last step returns the zero or one tables that replace the inputs.
    pub fn run_step(&mut self, disk: &Disk) -> Result<Option<Vec<Arc<Table>>>, StorageError> {
        let merger = match &mut self.merger {
            Some(merger) => merger,
            slot => slot.insert(open_tables(disk, &self.inputs)?),
        };
        let mut combiner = Combiner::new();
        let mut input_bytes = 0;
        while input_bytes < self.step_bytes {
            let visited = merger.visit_next_key(|key, versions| {
                input_bytes += versions.iter().map(|version| version.value().len() + VERSION_COST_BYTES).sum::<usize>();
                match combiner.combine_versions(versions) {
                    Operation::Delete if !may_be_stored(&self.older_tables, &key) => {}
                    operation => self.writer.add_operation(key, operation),
                }
            })?;
            if visited.is_none() {
                self.step_bytes = input_bytes;
                return Ok(Some(self.writer.finish_table(disk)?.into_iter().collect()));
            }
        }
        if self.writer.buffered_bytes() > 0 {
            self.writer.write_blocks(disk)?;
        }
        Ok(None)
    }
}

fn open_tables(disk: &Disk, tables: &[Arc<Table>]) -> Result<RunMerger<'static>, StorageError> {
    let mut merger = RunMerger::default();
    for table in tables {
        let file = disk.open_file(table.name(), Caching::Buffered)?;
        merger.push_newer_run(TableRun::new(table.clone(), file, 0..table.block_count()))?;
    }
    Ok(merger)
}
