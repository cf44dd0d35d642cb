//! Writes frames. A frame is one group commit: it is atomic, starts on a fresh block, and takes one `fdatasync`.

use bytes::Bytes;
use kenvat_protocol::codec::{write_value, write_varint};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::WriteSequence;

use super::block::{BLOCK_BYTES, BlockHeader, PAYLOAD_BYTES, get_block_offset, get_payload_mut, seal_block};
use super::{LogAddress, Record};
use crate::disk::{Disk, DiskFile, FileName};
use crate::file_system::AlignedBuffer;
use crate::{Caching, StorageError};

/// A larger frame takes several writes.
const MAX_WRITE_BYTES: usize = 2 << 20;

/// The records of one group commit. Their data is shared, and is copied only by the log's thread.
pub struct Frame {
    pub segment: u64,
    pub start_block: u32,
    pub last_sequence: WriteSequence,
    pub payload_length: usize,
    /// The empty files whose names become durable before the records.
    pub created_files: Vec<FileName>,
    headers: Vec<u8>,
    /// Each record's header length in `headers`, and its data.
    records: Vec<(usize, Bytes)>,
}

impl Frame {
    pub fn new(segment: u64, start_block: u32) -> Self {
        let (headers, records) = (Vec::with_capacity(512), Vec::with_capacity(24));
        let (last_sequence, payload_length, created_files) = Default::default();
        Self { segment, start_block, last_sequence, payload_length, created_files, headers, records }
    }

    pub fn push_record(&mut self, record: Record, data: Bytes) -> LogAddress {
        let header_start = self.headers.len();
        write_value(&mut self.headers, &record);
        write_varint(&mut self.headers, data.len() as u64);
        let header_length = self.headers.len() - header_start;
        let address = locate_payload(self.segment, self.start_block, self.payload_length + header_length);
        self.payload_length += header_length + data.len();
        self.records.push((header_length, data));
        address
    }

    pub fn block_count(&self) -> u32 {
        self.payload_length.div_ceil(PAYLOAD_BYTES) as u32
    }

    pub fn end_block(&self) -> u32 {
        self.start_block + self.block_count()
    }

    fn iter_payload_parts(&self) -> impl Iterator<Item = &[u8]> {
        let mut headers = self.headers.as_slice();
        self.records.iter().flat_map(move |(header_length, data)| {
            [headers.split_off(..*header_length).expect("every record has a header"), data]
        })
    }
}

/// Returns the address of byte `payload_offset` of the frame at `start_block`.
pub fn locate_payload(segment: u64, start_block: u32, payload_offset: usize) -> LogAddress {
    LogAddress { segment, offset: u64::from(start_block) * PAYLOAD_BYTES as u64 + payload_offset as u64 }
}

/// The open segment and the buffer that one log job passes to the next.
#[derive(Default)]
pub struct FrameWriter {
    file: Option<DiskFile>,
    buffer: AlignedBuffer,
}

impl FrameWriter {
    pub fn write_frame(&mut self, disk: &Disk, frame: &Frame) -> Result<(), StorageError> {
        if !frame.created_files.is_empty() {
            frame.created_files.iter().try_for_each(|&name| disk.create_file(name, Caching::Buffered).map(drop))?;
            disk.sync_directory()?;
        }
        let name = FileName::Segment(frame.segment);
        let file = match &mut self.file {
            Some(file) if file.name == name => file,
            slot => slot.insert(open_segment(disk, name, frame.start_block)?),
        };
        let mut header = BlockHeader {
            segment: frame.segment,
            frame_start: frame.start_block,
            frame_end: frame.end_block(),
            previous_checksum: 0,
            payload_length: 0,
        };
        let mut payload = PayloadCursor { parts: frame.iter_payload_parts(), part: &[] };
        let end_offset = get_block_offset(header.frame_end);
        for offset in (get_block_offset(frame.start_block)..end_offset).step_by(MAX_WRITE_BYTES) {
            let buffer = self.buffer.get_slice(MAX_WRITE_BYTES.min((end_offset - offset) as usize));
            for block in buffer.as_chunks_mut::<BLOCK_BYTES>().0 {
                header.payload_length = payload.fill_buffer(get_payload_mut(block)) as u16;
                header.previous_checksum = seal_block(block, header);
            }
            file.write_all_at(buffer, offset)?;
        }
        if is_injected(Defect::SkippedSync) {
            return Ok(());
        }
        file.sync_data()
    }
}

/// A prepared segment holds nothing yet, so one whose file is lost is created again.
fn open_segment(disk: &Disk, name: FileName, start_block: u32) -> Result<DiskFile, StorageError> {
    match disk.open_file(name, Caching::Direct) {
        Err(StorageError::Damaged { .. }) if start_block == 0 => {
            let file = disk.create_file(name, Caching::Direct)?;
            disk.sync_directory().map(|()| file)
        }
        result => result,
    }
}

struct PayloadCursor<'a, Parts> {
    parts: Parts,
    part: &'a [u8],
}

impl<'a, Parts: Iterator<Item = &'a [u8]>> PayloadCursor<'a, Parts> {
    /// Returns the number of bytes copied, which is less than `buffer.len()` only at the end.
    fn fill_buffer(&mut self, buffer: &mut [u8]) -> usize {
        let mut length = 0;
        while length < buffer.len() {
            if self.part.is_empty() {
                let Some(part) = self.parts.next() else { break };
                self.part = part;
            }
            let (copied, rest) = self.part.split_at(self.part.len().min(buffer.len() - length));
            buffer[length..length + copied.len()].copy_from_slice(copied);
            length += copied.len();
            self.part = rest;
        }
        length
    }
}
