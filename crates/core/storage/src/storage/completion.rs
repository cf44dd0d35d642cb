//! Applies the results of disk jobs.

use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::replica_storage::LogPosition;

use super::Storage;
use super::scheduler::sum_table_bytes;
use crate::StorageError;
use crate::job::{DiskCompletion, DiskQueue, Owner, Task, TaskOutput};
use crate::log::{BLOCK_BYTES, Frame, FrameWriter, Record, ReplicaRecord};
use crate::store::{Flush, Install, Installer, Merge, Table};

impl Storage {
    /// An error is fatal. In particular a failed sync is never retried, because its writes may already be lost.
    pub fn handle_completion(&mut self, completion: DiskCompletion) -> Result<(), StorageError> {
        let DiskCompletion { task, result } = completion;
        self.is_background_job_running &= task.queue() != DiskQueue::Background;
        self.is_flush_running &= task.queue() != DiskQueue::Flush;
        self.is_planning_due |= task.queue() != DiskQueue::Log;
        match result {
            Ok(output) => self.handle_success(*task, output),
            Err(error) => self.handle_failure(*task, error).inspect_err(|_| self.health.get_mut().has_failed = true)?,
        }
        Ok(())
    }

    fn handle_success(&mut self, task: Task, output: TaskOutput) {
        if let Task::Merge(_, merge) = &task {
            self.merge_pacer.record_step(merge.step_bytes);
        }
        match (task, output) {
            (Task::WriteFrame(writer, frame), _) => self.handle_frame_durable(writer, &frame),
            (Task::PrepareSegment(preparation), _) => self.log.handle_segment_prepared(&preparation),
            (Task::Flush(owner, position, flush), tables) => {
                self.commit_flush(owner, position, &flush, tables.unwrap_or_default());
            }
            (Task::Merge(owner, merge), _) if self.find_replica(owner).is_none() => {
                self.discard_tables([merge.table_number]);
            }
            (Task::Merge(owner, merge), Some(tables)) => self.commit_merge(owner, &merge, tables),
            (Task::Merge(owner, merge), None) => self.merges.push((owner, merge)),
            (Task::Sample(owner, position, sampling), _) => self.request_merge(owner, position, &sampling),
            (Task::Install(owner, _), Some(tables)) => self.commit_install(owner, tables),
            (Task::Install(owner, installer), None) => self.return_installer(owner, installer),
            (Task::ScrubSegment { block_indexes, .. }, _) => self.scrubber.next_block = block_indexes.end as usize,
            (Task::ScrubTable { next_block, .. }, _) => self.scrubber.next_block = next_block,
            (Task::PrefetchEntries(locations), _) => self.finish_prefetch(locations.len()),
            (Task::RemoveFiles(_) | Task::ReportFailure(_), _) => {}
        }
    }

    fn handle_failure(&mut self, task: Task, error: StorageError) -> Result<(), StorageError> {
        match &task {
            Task::Flush(_, _, Flush { table_number, .. }) | Task::Merge(_, Merge { table_number, .. }) => {
                self.discard_tables([*table_number]);
            }
            Task::ScrubSegment { .. } | Task::ScrubTable { .. } => self.scrubber.finish_file(),
            _ => {}
        }
        match error {
            StorageError::Damaged { .. } => return self.handle_damage(&task, error),
            StorageError::DiskFull { .. } => {
                self.health.get_mut().handle_disk_full(&error, self.now);
                // A partial merge ranks below the failed task, so it would keep its space for as long as that fails.
                let merges = std::mem::take(&mut self.merges);
                self.discard_tables(merges.iter().map(|(_, merge)| merge.table_number));
                self.is_planning_due = true;
            }
            _ => return Err(error),
        }
        match task {
            Task::WriteFrame(writer, frame) => self.log.handle_frame_refused(writer, frame),
            Task::Install(owner, _) if self.find_install(owner).is_some() => self.refuse_install(owner.shard),
            // Other tasks are planned again.
            _ => {}
        }
        Ok(())
    }

    fn handle_damage(&mut self, task: &Task, error: StorageError) -> Result<(), StorageError> {
        let damaged_shard = match *task {
            Task::Flush(owner, ..)
            | Task::Merge(owner, _)
            | Task::Sample(owner, ..)
            | Task::ScrubTable { owner, .. } => self.find_replica(owner).map(|_| owner.shard),
            Task::Install(owner, _) => self.find_install(owner).map(|_| owner.shard),
            Task::ScrubSegment { number, .. } => {
                self.health.get_mut().report_damage(&error, "its contents are written again from memory");
                self.log.mark_damaged(number);
                None
            }
            _ => return Err(error),
        };
        if let Some(shard) = damaged_shard {
            self.health.get_mut().mark_damaged(shard, &error);
        }
        Ok(())
    }

    fn handle_frame_durable(&mut self, writer: FrameWriter, frame: &Frame) {
        self.log.handle_frame_durable(writer, frame);
        self.counters.log_bytes += frame.payload_length as u64;
        self.counters.log_disk_bytes += u64::from(frame.block_count()) * BLOCK_BYTES as u64;
        self.counters.log_sync_count += 1;
        self.is_planning_due |= frame.start_block == 0;
        self.evict_entries();
    }

    fn commit_flush(&mut self, owner: Owner, position: LogPosition, flush: &Flush, tables: Vec<Arc<Table>>) {
        if self.find_replica(owner).is_none() {
            return self.discard_tables([flush.table_number]);
        }
        self.discard_tables(tables.is_empty().then_some(flush.table_number));
        self.counters.flush_count += 1;
        let table_bytes = sum_table_bytes(&tables);
        self.counters.flushed_bytes += table_bytes;
        let (replica, log) = self.open_replica(owner.shard);
        replica.store.last_flush_bytes = table_bytes;
        replica.store.tables.extend(tables);
        replica.flushed = position;
        replica.save_manifest(log, owner.shard);
        let batch_bytes = replica.store.memtable.remove_batches(flush.batches.len());
        self.memtable_bytes -= batch_bytes;
        self.merge_pacer.record_flush(batch_bytes, table_bytes, self.get_max_table_count(), &self.options);
    }

    fn commit_merge(&mut self, owner: Owner, merge: &Merge, tables: Vec<Arc<Table>>) {
        self.discard_tables(tables.is_empty().then_some(merge.table_number));
        self.counters.merge_count += 1;
        self.counters.merged_bytes += sum_table_bytes(&tables);
        let (replica, log) = self.open_replica(owner.shard);
        let start = replica.store.tables.iter().position(|table| Arc::ptr_eq(table, &merge.inputs[0]));
        let start = start.expect("no two merges share an input");
        replica.store.tables.splice(start..start + merge.inputs.len(), tables);
        replica.save_manifest(log, owner.shard);
        self.retire_tables(&merge.inputs, self.options.spare_file_retention);
    }

    fn find_install(&mut self, owner: Owner) -> Option<&mut Install> {
        self.installs.get_mut(&owner.shard).filter(|(current, _)| *current == owner).map(|(_, install)| install)
    }

    fn return_installer(&mut self, owner: Owner, installer: Installer) {
        if let Some(install) = self.find_install(owner) {
            install.return_installer(installer);
        }
    }

    fn commit_install(&mut self, owner: Owner, tables: Vec<Arc<Table>>) {
        let Some(position) = self.find_install(owner).and_then(|install| install.position) else { return };
        self.counters.install_count += 1;
        self.installs.remove(&owner.shard);
        self.log.append_record(Record::Replica(owner.shard, ReplicaRecord::LogReset), Bytes::new());
        let metadata = self.discard_replica(owner.shard);
        let (replica, log) = self.open_replica(owner.shard);
        (replica.compacted, replica.flushed, replica.applied) = (position, position, position);
        (replica.metadata, replica.store.tables) = (metadata, tables);
        replica.save_manifest(log, owner.shard);
        replica.install_sequence = log.last_sequence();
    }
}
