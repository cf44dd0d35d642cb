//! Reads all stored data back at a low rate, so that damage is repaired before a second replica has some.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::codec::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

use super::Storage;
use crate::disk::FileName;
use crate::job::Task;
use crate::log::{BLOCK_BYTES, Record};
use crate::replica::SavedRecord;

/// One step runs per tick, which gives about 5 MB/s.
const STEP_BYTES: usize = 512 << 10;
/// Shorter than `scrub_interval`, so that a node that restarts often still scrubs.
const MAX_FIRST_PASS_DELAY: Duration = Duration::from_secs(10);
/// A restart repeats at most this many steps.
const STEPS_PER_SAVE: u32 = 8;

/// The tables that a pass has not verified yet. Segments need no entry, because recovery reads them.
#[derive(Serialize, Deserialize)]
struct ScrubProgress {
    table_numbers: RangeInclusive<u64>,
    /// In the first table.
    next_block: usize,
}

#[derive(Default)]
pub struct Scrubber {
    pub is_step_due: bool,
    /// The number of passes that have started.
    pub pass_count: u64,
    /// The files that existed when the pass started and are not verified yet.
    files: VecDeque<FileName>,
    /// The next block of the first file.
    pub next_block: usize,
    next_pass_time: Option<Timestamp>,
    /// Holds an `Option<ScrubProgress>`.
    pub record: Option<SavedRecord>,
    unsaved_step_count: u32,
}

impl Scrubber {
    pub fn new(record: Option<SavedRecord>) -> Self {
        Self { record, ..Self::default() }
    }

    fn get_saved_progress(&self) -> Option<ScrubProgress> {
        decode_value(&self.record.as_ref()?.data).ok()?
    }

    /// Returns `None` once the pass has verified all its tables.
    fn get_progress(&self) -> Option<ScrubProgress> {
        let mut numbers = self.files.iter().filter_map(|name| match *name {
            FileName::Table(number) => Some(number),
            _ => None,
        });
        let first_number = numbers.next()?;
        let table_numbers = first_number..=numbers.next_back().unwrap_or(first_number);
        Some(ScrubProgress { table_numbers, next_block: self.next_block })
    }

    pub fn finish_file(&mut self) {
        self.files.pop_front();
        self.next_block = 0;
    }
}

impl Storage {
    pub(super) fn plan_scrub(&mut self) -> Option<Task> {
        if !std::mem::take(&mut self.scrubber.is_step_due) {
            return None;
        }
        while let Some(&name) = self.scrubber.files.front() {
            if let Some(task) = self.plan_scrub_step(name, self.scrubber.next_block) {
                self.save_scrub_progress();
                return Some(task);
            }
            self.scrubber.finish_file();
        }
        let interval = self.options.scrub_interval;
        let delay = if self.scrubber.pass_count == 0 { interval.min(MAX_FIRST_PASS_DELAY) } else { interval };
        if *self.scrubber.next_pass_time.get_or_insert(self.now + delay) <= self.now {
            self.start_scrub_pass();
        }
        None
    }

    /// Continues the pass that a restart interrupted, if there is one.
    fn start_scrub_pass(&mut self) {
        let interrupted_pass = self.scrubber.get_saved_progress().filter(|_| self.scrubber.pass_count == 0);
        let ScrubProgress { table_numbers, next_block } =
            interrupted_pass.unwrap_or(ScrubProgress { table_numbers: 0..=u64::MAX, next_block: 0 });
        let tables = self.replicas.values().flat_map(|replica| &replica.store.tables);
        let mut numbers: Vec<u64> =
            tables.map(|table| table.descriptor.number).filter(|number| table_numbers.contains(number)).collect();
        numbers.sort_unstable();
        self.scrubber.next_block = if numbers.first() == Some(table_numbers.start()) { next_block } else { 0 };
        let segments = self.log.segment_numbers().map(FileName::Segment);
        self.scrubber.files = numbers.into_iter().map(FileName::Table).chain(segments).collect();
        self.scrubber.next_pass_time = None;
        self.scrubber.pass_count += 1;
    }

    fn save_scrub_progress(&mut self) {
        self.scrubber.unsaved_step_count += 1;
        let progress = self.scrubber.get_progress();
        let is_save_due = match progress {
            Some(_) => self.scrubber.unsaved_step_count >= STEPS_PER_SAVE,
            None => self.scrubber.get_saved_progress().is_some(),
        };
        if is_save_due {
            let data = encode_value(&progress).into();
            self.scrubber.record = Some(SavedRecord::append(&mut self.log, Record::ScrubProgress, data));
            self.scrubber.unsaved_step_count = 0;
        }
    }

    /// Returns `None` if the file is verified to its end or no longer in use.
    fn plan_scrub_step(&self, name: FileName, next_block: usize) -> Option<Task> {
        if let FileName::Segment(number) = name {
            let end = self.log.get_durable_block_count(number).min((next_block + STEP_BYTES / BLOCK_BYTES) as u32);
            let block_indexes = next_block as u32..end;
            return (!block_indexes.is_empty()).then_some(Task::ScrubSegment { number, block_indexes });
        }
        self.iter_healthy_replicas().find_map(|(owner, replica)| {
            let mut tables = replica.store.tables.iter();
            let table = tables.find(|table| table.name() == name && next_block < table.block_count())?.clone();
            Some(Task::ScrubTable { owner, table, next_block, max_bytes: STEP_BYTES })
        })
    }
}
