//! The write-ahead log that all replicas of a worker share.

mod block;
mod frame;
mod preparation;
mod record;
mod scan;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

pub use block::{BLOCK_BYTES, read_payloads};
use block::{PAYLOAD_BYTES, get_block_offset};
use bytes::Bytes;
pub use frame::{Frame, FrameWriter};
use kenvat_protocol::Timestamp;
use kenvat_protocol::replica_storage::WriteSequence;
pub use preparation::SegmentPreparation;
pub use record::{LogAddress, Record, ReplicaRecord};
pub use scan::{LogScan, RecordVisitor};

use crate::disk::{Disk, FileCache, FileName};
use crate::{StorageError, StorageOptions};

/// How many truncated segments are kept for recycling.
const MAX_RECYCLABLE_SEGMENT_COUNT: usize = 2;
/// Reading this much between two entries costs the device less than another request.
const MAX_PREFETCH_GAP_BYTES: u64 = 64 << 10;

struct Segment {
    used_block_count: u32,
    /// When the next segment became active. Segments that were recovered get the time of the first tick.
    sealed_at: Option<Timestamp>,
}

/// The positions in the log. Jobs do the writing.
#[derive(Default)]
pub struct Log {
    first_segment: u64,
    sealed_segments: VecDeque<Segment>,
    /// The blocks of the active segment before the open frame.
    used_block_count: u32,
    /// The active segment's prepared size. A frame may run past it and extend the file.
    prepared_block_count: u32,
    /// The sizes of the prepared segments that follow the active one.
    spare_block_counts: VecDeque<u32>,
    /// Segments before `first_segment` whose files exist, with the write that must be durable before their reuse.
    truncated_segments: VecDeque<(u64, WriteSequence)>,
    /// This segment and all before it are truncated as soon as possible.
    damaged_segment: Option<u64>,
    /// The files of this segment and all before it are neither recycled nor removed.
    last_kept_segment: Option<u64>,
    /// The segments before `first_segment` whose files are kept.
    pub kept_segments: Vec<u64>,
    open_frame: Option<Frame>,
    /// A frame that did not fit on the disk.
    refused_frame: Option<Frame>,
    last_frame_block_count: u32,
    /// `None` while a job has it.
    writer: Option<FrameWriter>,
    last_sequence: WriteSequence,
    durable_sequence: WriteSequence,
    /// The segment and block after the last durable frame.
    durable_end: (u64, u32),
    now: Option<Timestamp>,
}

impl Log {
    /// Starts an empty log in the new segment `number`.
    pub fn create(disk: &Disk, number: u64, options: &StorageOptions) -> Result<Self, StorageError> {
        let mut log = Self { first_segment: number, writer: Some(FrameWriter::default()), ..Self::default() };
        log.prepared_block_count = log.choose_block_count(options);
        SegmentPreparation { number, block_count: log.prepared_block_count, recycled: None }.run(disk)?;
        Ok(log)
    }

    /// Continues after the last frame of an undamaged, non-empty `scan`.
    pub fn resume(disk: &Disk, scan: &LogScan) -> Result<Self, StorageError> {
        scan.rewrite_last_frame(disk)?;
        let (&(active_segment, used_block_count), sealed) = scan.chain.split_last().expect("scan found a frame");
        let sealed = sealed.iter().filter(|(number, _)| *number >= scan.first_segment);
        let size_bytes = disk.open_file(FileName::Segment(active_segment), crate::Caching::Buffered)?.get_size()?;
        Ok(Self {
            first_segment: scan.first_segment,
            sealed_segments: sealed
                .map(|&(_, used_block_count)| Segment { used_block_count, sealed_at: None })
                .collect(),
            used_block_count,
            prepared_block_count: (size_bytes / BLOCK_BYTES as u64) as u32,
            writer: Some(FrameWriter::default()),
            durable_end: (active_segment, used_block_count),
            ..Self::default()
        })
    }

    pub fn segment_numbers(&self) -> RangeInclusive<u64> {
        self.first_segment..=self.active_segment()
    }

    pub fn first_segment(&self) -> u64 {
        self.first_segment
    }

    fn active_segment(&self) -> u64 {
        self.first_segment + self.sealed_segments.len() as u64
    }

    pub fn last_sequence(&self) -> WriteSequence {
        self.last_sequence
    }

    pub fn durable_sequence(&self) -> WriteSequence {
        self.durable_sequence
    }

    pub fn get_sealed_bytes(&self) -> u64 {
        self.sealed_segments.iter().map(|segment| get_block_offset(segment.used_block_count)).sum()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.get_sealed_bytes() + get_block_offset(self.used_block_count)
    }

    /// Returns zero for a segment that is not part of the log.
    pub fn get_durable_block_count(&self, segment: u64) -> u32 {
        match segment.checked_sub(self.first_segment) {
            Some(_) if segment == self.durable_end.0 => self.durable_end.1,
            Some(index) if segment < self.durable_end.0 => self.sealed_segments[index as usize].used_block_count,
            _ => 0,
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        if self.now.replace(now).is_none() {
            self.sealed_segments.iter_mut().for_each(|segment| segment.sealed_at = Some(now));
        }
    }

    /// Adds a record to the open frame. Records appended with no `take_frame` between them become durable atomically.
    pub fn append_record(&mut self, record: Record, data: Bytes) -> LogAddress {
        let mut frame = self.open_frame.take().unwrap_or_else(|| self.begin_frame());
        self.last_sequence.0 += 1;
        frame.last_sequence = self.last_sequence;
        self.open_frame.insert(frame).push_record(record, data)
    }

    /// Adds a record that changes nothing, so that a frame is written.
    pub fn append_no_op(&mut self) {
        self.append_record(Record::Truncation { first_segment: self.first_segment }, Bytes::new());
    }

    /// Creates the empty file `name` before the open frame is written.
    pub fn create_file_with_frame(&mut self, name: FileName) {
        self.append_no_op();
        self.open_frame.as_mut().expect("a record was appended").created_files.push(name);
    }

    fn begin_frame(&mut self) -> Frame {
        let previous_block_count = self.used_block_count;
        let is_full = self.used_block_count + self.last_frame_block_count.max(1) > self.prepared_block_count;
        if previous_block_count > 0
            && (is_full || self.is_damaged(self.active_segment()))
            && let Some(block_count) = self.spare_block_counts.pop_front()
        {
            self.sealed_segments.push_back(Segment { used_block_count: previous_block_count, sealed_at: self.now });
            (self.used_block_count, self.prepared_block_count) = (0, block_count);
        }
        let mut frame = Frame::new(self.active_segment(), self.used_block_count);
        if self.used_block_count == 0 {
            let record = Record::SegmentStart { first_segment: self.first_segment, previous_block_count };
            frame.push_record(record, Bytes::new());
        }
        frame
    }

    /// Returns whether a frame waits and none is being written.
    pub fn is_frame_ready(&self) -> bool {
        self.writer.is_some() && (self.open_frame.is_some() || self.has_refused_frame())
    }

    pub fn has_refused_frame(&self) -> bool {
        self.refused_frame.is_some()
    }

    /// Returns the next frame to write, unless one is being written.
    pub fn take_frame(&mut self) -> Option<(FrameWriter, Frame)> {
        self.writer.as_ref()?;
        let frame = self.refused_frame.take().or_else(|| {
            let frame = self.open_frame.take()?;
            (self.used_block_count, self.last_frame_block_count) = (frame.end_block(), frame.block_count());
            Some(frame)
        })?;
        Some((self.writer.take()?, frame))
    }

    pub fn handle_frame_durable(&mut self, writer: FrameWriter, frame: &Frame) {
        self.writer = Some(writer);
        self.durable_sequence = frame.last_sequence;
        self.durable_end = (frame.segment, frame.end_block());
    }

    pub fn handle_frame_refused(&mut self, writer: FrameWriter, frame: Frame) {
        self.writer = Some(writer);
        self.refused_frame = Some(frame);
    }

    /// Grows segments with the log, so that a small cluster starts at once and a busy one rotates rarely.
    fn choose_block_count(&self, options: &StorageOptions) -> u32 {
        let size_bytes = (self.get_size_bytes() / 4).next_power_of_two();
        size_bytes.min(options.max_segment_bytes).max(options.min_segment_bytes).div_ceil(BLOCK_BYTES as u64) as u32
    }

    /// Returns the segment to prepare next, if one is needed. It has no effect until `handle_segment_prepared`.
    pub fn plan_preparation(&self, options: &StorageOptions) -> Option<SegmentPreparation> {
        let spare_count = if self.get_size_bytes() > 2 * options.max_segment_bytes { 2 } else { 1 };
        (self.spare_block_counts.len() < spare_count).then(|| SegmentPreparation {
            number: self.active_segment() + 1 + self.spare_block_counts.len() as u64,
            block_count: self.choose_block_count(options),
            recycled: self.find_reusable_segment(),
        })
    }

    pub fn handle_segment_prepared(&mut self, preparation: &SegmentPreparation) {
        self.truncated_segments.pop_front_if(|(number, _)| Some(*number) == preparation.recycled);
        self.spare_block_counts.push_back(preparation.block_count);
    }

    fn find_reusable_segment(&self) -> Option<u64> {
        let &(number, sequence) = self.truncated_segments.front()?;
        (sequence <= self.durable_sequence).then_some(number)
    }

    /// Returns a truncated segment whose file should be removed instead of recycled.
    pub fn take_surplus_segment(&mut self) -> Option<u64> {
        let number = self.find_reusable_segment()?;
        let is_surplus = self.truncated_segments.len() > MAX_RECYCLABLE_SEGMENT_COUNT || self.is_damaged(number);
        self.truncated_segments.pop_front_if(|_| is_surplus).map(|_| number)
    }

    pub fn mark_damaged(&mut self, segment: u64) {
        self.damaged_segment = self.damaged_segment.max(Some(segment));
    }

    /// Sets which files outlast their truncation. `None` removes the kept ones once the open frame is durable.
    pub fn keep_segments_through(&mut self, last_segment: Option<u64>) {
        self.last_kept_segment = last_segment;
        if last_segment.is_none() {
            for number in std::mem::take(&mut self.kept_segments) {
                self.mark_damaged(number);
                self.truncated_segments.push_back((number, self.last_sequence));
            }
        }
    }

    pub fn is_kept(&self, segment: u64) -> bool {
        self.last_kept_segment >= Some(segment)
    }

    fn is_damaged(&self, segment: u64) -> bool {
        self.damaged_segment >= Some(segment)
    }

    /// Starts a new segment if the active one is damaged, even though nothing else is being written.
    pub fn rotate_if_damaged(&mut self) {
        if self.is_damaged(self.active_segment()) && self.open_frame.is_none() && !self.spare_block_counts.is_empty() {
            self.append_no_op();
        }
    }

    /// Returns whether the first segment should be truncated. `is_pinned` says that an open snapshot needs it.
    pub fn is_truncation_due(&self, is_pinned: bool, exempt_bytes: u64, options: &StorageOptions) -> bool {
        let Some(segment) = self.sealed_segments.front() else { return false };
        let size_bytes = self.get_size_bytes().saturating_sub(exempt_bytes);
        let is_expired = self.now.zip(segment.sealed_at).is_some_and(|(now, time)| now - time >= options.log_retention);
        let limit_bytes = match (is_pinned, is_expired) {
            (true, _) => 2 * options.max_log_bytes,
            (false, true) => options.min_log_bytes + get_block_offset(segment.used_block_count),
            (false, false) => options.max_log_bytes,
        };
        size_bytes > limit_bytes.min(2 * options.max_log_bytes) || self.is_damaged(self.first_segment)
    }

    /// Returns whether the first segment is intact, and was sealed less than `age` ago.
    pub fn is_first_segment_younger(&self, age: Duration) -> bool {
        let sealed_at = self.sealed_segments.front().and_then(|segment| segment.sealed_at);
        self.now.zip(sealed_at).is_some_and(|(now, time)| now - time < age) && !self.is_damaged(self.first_segment)
    }

    /// Drops the first segment. The caller has already appended again whatever recovery needs from it.
    pub fn truncate_first_segment(&mut self) {
        self.sealed_segments.pop_front().expect("the active segment is never truncated");
        self.first_segment += 1;
        self.append_record(Record::Truncation { first_segment: self.first_segment }, Bytes::new());
        let number = self.first_segment - 1;
        if self.is_kept(number) {
            self.kept_segments.push(number);
        } else {
            self.truncated_segments.push_back((number, self.last_sequence));
        }
    }
}

fn get_block_index(payload_offset: u64) -> u32 {
    (payload_offset / PAYLOAD_BYTES as u64) as u32
}

/// Reads the data of a durable record.
pub fn read_data(files: &FileCache, address: LogAddress, length: usize) -> Result<Bytes, StorageError> {
    if length == 0 {
        return Ok(Bytes::new());
    }
    let block_indexes = get_block_index(address.offset)..get_block_index(address.offset + length as u64 - 1) + 1;
    let file = files.open_file(FileName::Segment(address.segment))?;
    let payloads = read_payloads(&file, address.segment, block_indexes)?;
    let start = (address.offset % PAYLOAD_BYTES as u64) as usize;
    let data = payloads.get(start..start + length).map(Bytes::copy_from_slice);
    data.ok_or_else(|| StorageError::from_damage(file.name, format!("no record at offset {}", address.offset)))
}

/// Reads and discards the data at each address, which leaves it in the operating system's cache.
pub fn prefetch_data(disk: &Disk, locations: &[(LogAddress, u32)]) -> Result<(), StorageError> {
    let (files, mut buffer) = (FileCache::new(disk.clone(), 1), Vec::new());
    let get_end = |&(address, length): &(LogAddress, u32)| address.offset + u64::from(length);
    for run in locations.chunk_by(|previous, (next, _)| {
        let gap_bytes = next.offset.checked_sub(get_end(previous));
        next.segment == previous.0.segment && gap_bytes.is_some_and(|gap_bytes| gap_bytes <= MAX_PREFETCH_GAP_BYTES)
    }) {
        let [start, last] = [run[0].0.offset, get_end(&run[run.len() - 1]).saturating_sub(1)].map(get_block_index);
        let file = files.open_file(FileName::Segment(run[0].0.segment))?;
        file.read_in_steps(get_block_offset(start)..get_block_offset(last + 1), &mut buffer)?;
    }
    Ok(())
}
