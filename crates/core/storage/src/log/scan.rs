//! Reads the log after a start, and tells a torn tail from corruption.
//!
//! A frame is written only after the previous one is durable. An invalid frame is therefore corrupt if any block of a
//! later frame exists, and otherwise it is the torn tail.

use std::ops::Range;

use kenvat_protocol::codec::{DecodeError, Reader};

use super::block::{BLOCK_BYTES, Block, decode_block, get_block_offset};
use super::frame::locate_payload;
use super::{LogAddress, Record};
use crate::disk::{Disk, FileName};
use crate::file_system::AlignedBuffer;
use crate::{Caching, StorageError};

pub trait RecordVisitor {
    fn visit_record(&mut self, record: Record, data: &[u8], address: LogAddress) -> Result<(), DecodeError>;

    /// Reports that records are missing between those visited so far and those that follow.
    fn handle_gap(&mut self);

    /// Returns whether the frames that follow an invalid one in its segment are visited too, after a gap.
    fn skips_invalid_frames(&self) -> bool {
        false
    }
}

/// The result of reading every segment file.
#[derive(Default)]
pub struct LogScan {
    /// The number and used block count of the segments since the last gap.
    pub(super) chain: Vec<(u64, u32)>,
    /// The oldest segment that recovery needs.
    pub(super) first_segment: u64,
    last_frame: Range<u32>,
    /// The newest damaged segment.
    damage: Option<(u64, StorageError)>,
}

impl LogScan {
    /// Visits the records of the segments `numbers`, which are in ascending order.
    pub fn run(disk: &Disk, numbers: &[u64], visitor: &mut impl RecordVisitor) -> Result<Self, StorageError> {
        let mut scan = Self::default();
        let mut contents = Vec::new();
        for &number in numbers {
            let result = disk
                .open_file(FileName::Segment(number), Caching::Buffered)
                .and_then(|file| file.read_in_steps(0..file.get_size()?, &mut contents))
                .and_then(|()| scan.scan_segment(number, contents.as_chunks().0, visitor));
            match result {
                Err(error @ StorageError::Damaged { .. }) => scan.damage = Some((number, error)),
                result => result?,
            }
        }
        Ok(scan)
    }

    /// Returns the segment that holds the last frame.
    pub fn last_segment(&self) -> Option<u64> {
        self.chain.last().map(|&(number, _)| number)
    }

    /// Returns why the visited records are incomplete, if they are.
    pub fn take_damage(&mut self) -> Option<StorageError> {
        if let Some((_, error)) = self.damage.take().filter(|(number, _)| *number >= self.first_segment) {
            return Some(error);
        }
        let chain_start = self.chain.first()?.0;
        (chain_start > self.first_segment)
            .then(|| StorageError::from_damage(FileName::Segment(chain_start - 1), "it is missing or ends too early"))
    }

    /// Makes the last frame durable. It may be only in a cache, where a failed sync has even marked it as clean.
    pub(super) fn rewrite_last_frame(&self, disk: &Disk) -> Result<(), StorageError> {
        let Some(name) = self.last_segment().map(FileName::Segment) else { return Ok(()) };
        let (offset, length) = (get_block_offset(self.last_frame.start), self.last_frame.len() * BLOCK_BYTES);
        let (mut contents, mut aligned) = (Vec::new(), AlignedBuffer::default());
        disk.open_file(name, Caching::Buffered)?.read_range(offset, length, &mut contents)?;
        aligned.get_slice(length).copy_from_slice(&contents);
        let file = disk.open_file(name, Caching::Direct)?;
        file.write_all_at(aligned.get_slice(length), offset)?;
        file.sync_data()
    }

    fn scan_segment(
        &mut self,
        number: u64,
        blocks: &[Block],
        visitor: &mut impl RecordVisitor,
    ) -> Result<(), StorageError> {
        let name = FileName::Segment(number);
        let mut payload = Vec::new();
        let mut start = 0;
        loop {
            while let Some(end) = read_frame(number, blocks, start, &mut payload)? {
                self.last_frame = start..end;
                self.visit_frame(number, &payload, visitor).map_err(|error| StorageError::from_damage(name, error))?;
                self.chain.pop_if(|(last_number, _)| *last_number == number);
                self.chain.push((number, end));
                start = end;
            }
            let Some(later_start) = find_later_frame(number, blocks, start)? else { return Ok(()) };
            if !visitor.skips_invalid_frames() {
                let reason = format!("the frame at block {start} is invalid, but a later frame exists");
                return Err(StorageError::from_damage(name, reason));
            }
            visitor.handle_gap();
            start = later_start;
        }
    }

    fn visit_frame(
        &mut self,
        number: u64,
        payload: &[u8],
        visitor: &mut impl RecordVisitor,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(payload);
        while !reader.is_empty() {
            let (record, data) = (reader.read_value()?, reader.read_bytes()?);
            if let Record::SegmentStart { previous_block_count, .. } = record
                && self.chain.last() != Some(&(number.wrapping_sub(1), previous_block_count))
            {
                self.chain.clear();
                visitor.handle_gap();
            }
            if let Record::SegmentStart { first_segment, .. } | Record::Truncation { first_segment } = record {
                self.first_segment = first_segment.min(number);
            }
            let data_offset = payload.len() - reader.remaining().len() - data.len();
            visitor.visit_record(record, data, locate_payload(number, self.last_frame.start, data_offset))?;
        }
        Ok(())
    }
}

/// Returns the start of the first frame after block `start` that has a valid block.
fn find_later_frame(segment: u64, blocks: &[Block], start: u32) -> Result<Option<u32>, StorageError> {
    for (block_index, block) in (start..).zip(&blocks[start as usize..]) {
        if let Some(block) = decode_block(block, segment, block_index)?.filter(|block| block.header.frame_start > start)
        {
            return Ok(Some(block.header.frame_start));
        }
    }
    Ok(None)
}

/// Copies the payload of the frame at block `start`, and returns its end if all its blocks are valid.
fn read_frame(segment: u64, blocks: &[Block], start: u32, payload: &mut Vec<u8>) -> Result<Option<u32>, StorageError> {
    payload.clear();
    let mut previous_checksum = 0;
    for (block_index, block) in (start..).zip(&blocks[start as usize..]) {
        let Some(block) = decode_block(block, segment, block_index)? else { break };
        if block.header.frame_start != start || block.header.previous_checksum != previous_checksum {
            break;
        }
        payload.extend_from_slice(block.payload);
        if block.header.frame_end == block_index + 1 {
            return Ok(Some(block.header.frame_end));
        }
        previous_checksum = block.checksum;
    }
    Ok(None)
}
