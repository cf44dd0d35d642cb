//! Saves a turn that has changed too much of its heap for one batch, such as the rehash of a large table.
//!
//! The whole heap is written to a new section, one bounded step per commit, while the turn's input stays queued. The
//! batch that consumes the input then switches the vat's record to that section. Until then the section is marked for
//! deletion, so a new leader discards it and runs the turn again.

use kenvat_protocol::tables;
use kenvat_sandbox::{Executor, Heap, HeapChange};
use kenvat_shard_state::cost::{Credit, get_output_cost};

use super::long_turn::OUTPUT_BYTE_FUEL;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::keys::{HEAP_HEADER_INDEX, get_data_key};

/// A turn that changes more than this is saved in steps.
pub const MAX_SINGLE_BATCH_BYTES: u64 = 8 << 20;
const _: () = assert!(MAX_SINGLE_BATCH_BYTES <= kenvat_shard_state::batch_limits::MAX_TURN_WRITTEN_BYTES);
const STEP_BYTES: usize = 1 << 20;

/// The part of a heap that has not been written yet.
pub struct LargeCheckpoint {
    /// The header and the page patches, with their indexes in the section, last index first.
    entries: Vec<(u64, Vec<u8>)>,
    /// An upgrade's new heap already has a section of its own, so only its changes are written.
    is_import: bool,
    has_section: bool,
}

impl LargeCheckpoint {
    /// Takes the changes of `heap`. The time is proportional to its size, so it belongs in a job.
    pub fn new(heap: &mut Heap, is_import: bool, executor: &mut Executor) -> Self {
        if !is_import {
            heap.mark_all_changed();
        }
        let mut entries = Vec::new();
        executor.drain_changes(heap, |change| match change {
            HeapChange::Header(header) => entries.push((HEAP_HEADER_INDEX, header.to_vec())),
            HeapChange::Page { page_index, patch } => entries.push((page_index.into(), patch.to_vec())),
        });
        entries.reverse();
        Self { entries, is_import, has_section: false }
    }

    pub fn is_written(&self) -> bool {
        self.entries.is_empty()
    }
}

impl Dispatcher<'_, '_> {
    /// Adds one step of `checkpoint` to the next batch, and makes the vat wait for that to commit.
    pub fn write_checkpoint_step(&mut self, checkpoint: &mut LargeCheckpoint) {
        let id = self.vat.id;
        if !checkpoint.is_import && !std::mem::replace(&mut checkpoint.has_section, true) {
            self.vat.record.last_heap_section += 1;
            self.shared.save_record(self.vat);
            self.shared.reclamation.mark_range(id, self.vat.record.last_heap_section, &mut self.shared.overlay);
        }
        let mut written_bytes = 0;
        while written_bytes < STEP_BYTES
            && let Some((index, value)) = checkpoint.entries.pop()
        {
            let (key, batch) = (
                get_data_key(id, self.vat.record.last_heap_section, index),
                &mut self.shared.open_batch.detached_changes,
            );
            if index == HEAP_HEADER_INDEX {
                batch.put(key, &value)
            } else {
                batch.patch(key, &value)
            }
            written_bytes += value.len();
        }
        let written_bytes = written_bytes as u64;
        self.shared.open_batch.unwritten_bytes += written_bytes;
        self.fuel_used += written_bytes * OUTPUT_BYTE_FUEL;
        self.charge_owner(get_output_cost(written_bytes), Credit::NONE);
        self.shared.wait_for_commit(self.vat);
    }

    /// Makes the new section the vat's heap if the turn `is_applied`, and deletes the section that is then unused.
    pub fn finish_checkpoint(&mut self, checkpoint: &LargeCheckpoint, is_applied: bool) {
        if !checkpoint.has_section {
            return;
        }
        let (id, shared) = (self.vat.id, &mut *self.shared);
        let mut unused_section = self.vat.record.last_heap_section;
        if is_applied {
            shared.reclamation.unmark_range(id, unused_section, &mut shared.overlay);
            std::mem::swap(&mut self.vat.record.heap_section, &mut unused_section);
            shared.save_record(self.vat);
        }
        shared.reclamation.add_range(tables::VAT_DATA, id, unused_section, &shared.batches, &mut shared.overlay);
    }
}
