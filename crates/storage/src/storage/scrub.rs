//! Reads all stored data back at a low rate, so that damage is repaired before a second replica has some.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::Timestamp;

use super::Storage;
use crate::disk::FileName;
use crate::job::Task;
use crate::log::BLOCK_BYTES;

/// One step runs per tick, which gives about 5 MB/s.
const STEP_BYTES: usize = 512 << 10;
/// Shorter than `scrub_interval`, so that a node that restarts often still scrubs.
const MAX_FIRST_PASS_DELAY: Duration = Duration::from_secs(10);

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
}

impl Scrubber {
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
                return Some(task);
            }
            self.scrubber.finish_file();
        }
        let interval = self.options.scrub_interval;
        let delay = if self.scrubber.pass_count == 0 { interval.min(MAX_FIRST_PASS_DELAY) } else { interval };
        if *self.scrubber.next_pass_time.get_or_insert(self.now + delay) <= self.now {
            let tables = self.replicas.values().flat_map(|replica| &replica.store.tables).map(|table| table.name());
            // Tables come first, because a restart may end the pass, and recovery reads the segments anyway.
            self.scrubber.files = tables.chain(self.log.segment_numbers().map(FileName::Segment)).collect();
            self.scrubber.next_pass_time = None;
            self.scrubber.pass_count += 1;
        }
        None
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
