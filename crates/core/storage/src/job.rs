//! The disk work that storage hands to other threads.

use std::ops::Range;
use std::sync::Arc;

use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::LogPosition;

use crate::disk::{Disk, FileName};
use crate::log::{Frame, FrameWriter, LogAddress, SegmentPreparation, prefetch_data, read_payloads};
use crate::store::{Flush, Installer, Merge, Sampling, Table};
use crate::{Caching, StorageError};

/// Each queue has at most one job in flight, and should have a thread of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskQueue {
    /// Group commits, on which replies wait.
    Log,
    Background,
    /// The log waits when these fall behind, so they do not queue behind merges and new segments.
    Flush,
}

impl DiskQueue {
    pub const ALL: [Self; 3] = [Self::Log, Self::Background, Self::Flush];
}

/// Blocking disk work. Run it, and pass the result to [`crate::Storage::handle_completion`].
#[must_use]
pub struct DiskJob {
    pub(crate) disk: Disk,
    pub(crate) task: Box<Task>,
}

#[must_use]
pub struct DiskCompletion {
    pub(crate) task: Box<Task>,
    pub(crate) result: Result<TaskOutput, StorageError>,
}

/// The new tables of a flush, merge or install that has finished.
pub(crate) type TaskOutput = Option<Vec<Arc<Table>>>;

/// The replica state or the install that a task works for. Either may be gone when the task completes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Owner {
    pub shard: ShardId,
    pub generation: u64,
}

pub(crate) enum Task {
    WriteFrame(FrameWriter, Frame),
    /// Carries a fatal error of a read to the caller.
    ReportFailure(Option<StorageError>),
    PrepareSegment(SegmentPreparation),
    RemoveFiles(Vec<FileName>),
    /// The address and the length of each entry.
    PrefetchEntries(Vec<(LogAddress, u32)>),
    Flush(Owner, LogPosition, Flush),
    Merge(Owner, Merge),
    Sample(Owner, LogPosition, Sampling),
    Install(Owner, Installer),
    ScrubSegment {
        number: u64,
        block_indexes: Range<u32>,
    },
    /// Verifies about `max_bytes` from `next_block`, and advances it.
    ScrubTable {
        owner: Owner,
        table: Arc<Table>,
        next_block: usize,
        max_bytes: usize,
    },
}

impl DiskJob {
    pub fn queue(&self) -> DiskQueue {
        self.task.queue()
    }

    pub fn run(mut self) -> DiskCompletion {
        let result = self.task.run(&self.disk);
        DiskCompletion { task: self.task, result }
    }
}

impl Task {
    pub fn queue(&self) -> DiskQueue {
        match self {
            Self::WriteFrame(..) => DiskQueue::Log,
            Self::Flush(..) => DiskQueue::Flush,
            _ => DiskQueue::Background,
        }
    }

    fn run(&mut self, disk: &Disk) -> Result<TaskOutput, StorageError> {
        match self {
            Self::Flush(_, _, flush) => return Ok(Some(flush.run(disk)?.into_iter().collect())),
            Self::Merge(_, merge) => return merge.run_step(disk),
            Self::Install(_, installer) => return installer.run_steps(disk),
            Self::Sample(_, _, sampling) => sampling.estimate_obsolete_bytes(disk)?,
            Self::WriteFrame(writer, frame) => writer.write_frame(disk, frame)?,
            Self::ReportFailure(error) => error.take().map_or(Ok(()), Err)?,
            Self::PrepareSegment(preparation) => preparation.run(disk)?,
            Self::RemoveFiles(names) => names.iter().try_for_each(|&name| disk.remove_if_present(name))?,
            // The read that follows on the worker reports any error.
            Self::PrefetchEntries(locations) => _ = prefetch_data(disk, locations),
            // Scrubbing bypasses the page cache, whose copy may be intact when the disk's is not.
            Self::ScrubSegment { number, block_indexes } => {
                let file = disk.open_file(FileName::Segment(*number), Caching::Direct)?;
                read_payloads(&file, *number, block_indexes.clone())?;
            }
            Self::ScrubTable { table, next_block, max_bytes, .. } => {
                let file = disk.open_file(table.name(), Caching::Direct)?;
                if *next_block == 0 {
                    table.descriptor.read_index(&file)?;
                }
                let mut block_indexes = *next_block..table.block_count();
                table.read_blocks(&file, &mut block_indexes, *max_bytes, &mut Vec::new())?;
                *next_block = block_indexes.start;
            }
        }
        Ok(None)
    }
}
