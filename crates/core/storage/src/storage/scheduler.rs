//! Chooses the next disk job.

use std::sync::Arc;

use super::Storage;
use crate::disk::FileName;
use crate::job::{DiskJob, Owner, Task};
use crate::replica::Replica;
use crate::store::{Flush, Merge, Table, choose_merge_start};

/// A merge interrupts another only if it is this many times smaller.
const MERGE_PREEMPTION_RATIO: u64 = 4;
/// Each started merge keeps its inputs open.
const MAX_STARTED_MERGE_COUNT: usize = 3;

pub(super) fn sum_table_bytes(tables: &[Arc<Table>]) -> u64 {
    tables.iter().map(|table| table.size_bytes()).sum()
}

impl Storage {
    /// Returns the next job. Call it until it returns `None`.
    pub fn poll_job(&mut self) -> Option<DiskJob> {
        let task = self.poll_background_task().or_else(|| self.poll_log_task())?;
        Some(DiskJob { disk: self.disk.clone(), task })
    }

    fn poll_log_task(&mut self) -> Option<Box<Task>> {
        let health = self.health.get_mut();
        if !self.log.is_frame_ready() || health.has_failed || health.is_disk_full() && self.log.has_refused_frame() {
            return None;
        }
        // Withholding durability stops this worker's acknowledgments, and with them its input. On a full disk, a frame
        // that lets files be removed is still written.
        let frees_space = health.is_disk_full() && self.table_files.is_awaiting_write(self.log.durable_sequence());
        if self.is_backlogged() && !frees_space {
            return None;
        }
        let (writer, frame) = self.log.take_frame()?;
        Some(Box::new(Task::WriteFrame(writer, frame)))
    }

    /// Returns whether flushes have fallen so far behind that log writes must wait.
    pub(super) fn is_backlogged(&self) -> bool {
        let excess_log_bytes =
            self.log.get_sealed_bytes().saturating_sub(3 * self.options.max_log_bytes + self.pinned_log_bytes);
        self.memtable_bytes > 2 * self.options.total_memtable_bytes
            || excess_log_bytes > 0 && excess_log_bytes > 2 * self.get_irreducible_bytes()
    }

    /// Planning stays due until both queues have a job or no work. The completion of a job makes it due again.
    fn poll_background_task(&mut self) -> Option<Box<Task>> {
        if !self.is_planning_due {
            return None;
        }
        if !self.is_background_job_running
            && let Some(task) = self.plan_background_task()
        {
            self.is_background_job_running = true;
            return Some(Box::new(task));
        }
        self.is_planning_due = false;
        let health = self.health.get_mut();
        if self.is_flush_running
            || health.has_failed
            || health.is_disk_full()
            || self.is_background_job_running && self.is_merge_urgent()
        {
            return None;
        }
        let task = self.plan_flush()?;
        self.is_flush_running = true;
        Some(Box::new(task))
    }

    /// Reads slow down with the number of tables, so past a limit flushes wait for merges.
    fn is_merge_urgent(&self) -> bool {
        self.get_max_table_count() > 4 * self.options.merge_fan_in
    }

    pub(super) fn get_max_table_count(&self) -> usize {
        self.iter_healthy_replicas().map(|(_, replica)| replica.store.tables.len()).max().unwrap_or(0)
    }

    fn plan_background_task(&mut self) -> Option<Task> {
        let health = self.health.get_mut();
        if health.has_failed {
            return health.unreported_failure.take().map(|error| Task::ReportFailure(Some(error)));
        }
        self.blocking_shard = self.truncate_log();
        if self.health.get_mut().is_disk_full() {
            return self.plan_removal();
        }
        self.plan_removal()
            .or_else(|| self.plan_preparation())
            .or_else(|| if self.is_merge_urgent() { self.plan_merge() } else { None })
            .or_else(|| if self.is_backlogged() { None } else { self.plan_prefetch().or_else(|| self.plan_install()) })
            .or_else(|| self.plan_scrub())
            .or_else(|| self.plan_sampling())
            .or_else(|| self.plan_merge())
    }

    pub(super) fn iter_healthy_replicas(&self) -> impl Iterator<Item = (Owner, &Replica)> {
        let replicas = self.replicas.iter().filter(|(shard, _)| !self.health.borrow().is_damaged(**shard));
        replicas.map(|(&shard, replica)| (Owner { shard, generation: replica.generation }, replica))
    }

    fn plan_removal(&mut self) -> Option<Task> {
        let mut names = self.take_surplus_tables();
        names.extend(std::iter::from_fn(|| self.log.take_surplus_segment()).map(FileName::Segment));
        names.iter().for_each(|&name| self.files.close_file(name));
        (!names.is_empty()).then_some(Task::RemoveFiles(names))
    }

    fn plan_preparation(&mut self) -> Option<Task> {
        let preparation = self.log.plan_preparation(&self.options)?;
        if let Some(number) = preparation.recycled {
            self.files.close_file(FileName::Segment(number));
        }
        Some(Task::PrepareSegment(preparation))
    }

    fn plan_install(&mut self) -> Option<Task> {
        self.installs.values_mut().find_map(|(owner, install)| Some(Task::Install(*owner, install.take_installer()?)))
    }

    fn plan_flush(&mut self) -> Option<Task> {
        let blocking_shard = self.blocking_shard.take();
        let is_total_full = self.memtable_bytes > self.options.total_memtable_bytes;
        let min_bytes = if is_total_full { 1 } else { self.options.replica_memtable_bytes };
        let (owner, replica) = self
            .iter_healthy_replicas()
            .filter(|(owner, replica)| {
                replica.store.memtable.size_bytes() >= min_bytes
                    || Some(owner.shard) == blocking_shard && replica.applied != replica.flushed
                    || replica.store.merge_request.is_some_and(|request| request.entry_index > replica.flushed.index)
            })
            .max_by_key(|(_, replica)| replica.store.memtable.size_bytes())?;
        let (batches, older_tables) = (replica.store.memtable.batches().to_vec(), replica.store.tables.clone());
        let position = replica.applied;
        let table_number = self.allocate_table_number(replica.store.last_flush_bytes);
        Some(Task::Flush(owner, position, Flush { table_number, batches, older_tables }))
    }

    /// Merges are not paced if flushes wait for them, or the disk needs the space that they free.
    fn plan_merge(&mut self) -> Option<Task> {
        let is_paced = !self.is_merge_urgent() && !self.table_files.reclamation.is_disk_nearly_full;
        let step_bytes =
            if is_paced { self.merge_pacer.poll_step_bytes(&self.options)? } else { self.options.job_step_bytes };
        let Some((owner, mut merge)) = self.take_next_merge() else {
            self.merge_pacer.discard_excess_credit(&self.options);
            return None;
        };
        merge.step_bytes = step_bytes;
        Some(Task::Merge(owner, merge))
    }

    /// Starts the smallest merge that is due if it is much smaller than the current one, or else continues that one.
    fn take_next_merge(&mut self) -> Option<(Owner, Merge)> {
        let max_bytes = match self.merges.last() {
            Some(_) if self.merges.len() == MAX_STARTED_MERGE_COUNT => 0,
            Some((_, merge)) => sum_table_bytes(&merge.inputs) / MERGE_PREEMPTION_RATIO,
            None => u64::MAX,
        };
        let candidates = self.iter_healthy_replicas().flat_map(|(owner, replica)| {
            let tables = &replica.store.tables;
            let reserved_count = self.count_reserved_tables(owner, tables);
            let due_merge = choose_merge_start(tables, reserved_count, &self.options)
                .map(|start| (sum_table_bytes(&tables[start..]), owner, start));
            // It ranks by its output, so it precedes any merge that keeps failing for lack of space.
            let requested_merge = replica
                .store
                .merge_request
                .filter(|request| request.start >= reserved_count && request.entry_index <= replica.flushed.index)
                .map(|request| (request.estimated_output_bytes, owner, request.start));
            due_merge
                .into_iter()
                .chain(requested_merge)
                .filter(move |&(_, _, start)| sum_table_bytes(&tables[start..]) < max_bytes)
        });
        let Some((_, owner, start)) = candidates.min_by_key(|candidate| candidate.0) else {
            return self.merges.pop();
        };
        self.open_replica(owner.shard).0.store.merge_request.take_if(|request| request.start >= start);
        // The oldest input is usually the largest, and the others mostly overwrite its keys.
        let number = self.allocate_table_number(self.replicas[&owner.shard].store.tables[start].size_bytes());
        let tables = &self.replicas[&owner.shard].store.tables;
        Some((owner, Merge::new(number, tables, start, self.options.job_step_bytes)))
    }

    /// Returns the number of `tables` through the newest input of a started merge.
    fn count_reserved_tables(&self, owner: Owner, tables: &[Arc<Table>]) -> usize {
        let merge = self.merges.iter().rfind(|(merge_owner, _)| *merge_owner == owner);
        let Some(newest_input) = merge.and_then(|(_, merge)| merge.inputs.last()) else { return 0 };
        tables.iter().position(|table| Arc::ptr_eq(table, newest_input)).map_or(0, |index| index + 1)
    }
}
