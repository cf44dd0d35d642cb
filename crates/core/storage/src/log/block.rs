//! The 4 KiB blocks of a log segment.
//!
//! Every block starts with a header. The contents of an entry, which a contract controls, can therefore never be
//! mistaken for one, even in a recycled segment.

use std::ops::Range;

use crate::disk::{DiskFile, FileName};
use crate::{FORMAT_VERSION, OLDEST_FORMAT_VERSION, StorageError};

pub const BLOCK_BYTES: usize = crate::DIRECT_ALIGNMENT_BYTES;
pub const PAYLOAD_BYTES: usize = BLOCK_BYTES - HEADER_BYTES;
const HEADER_BYTES: usize = 28;

pub type Block = [u8; BLOCK_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    pub segment: u64,
    /// The index of the frame's first block.
    pub frame_start: u32,
    /// The index after the frame's last block.
    pub frame_end: u32,
    /// The checksum of the frame's preceding block, or zero. It keeps the blocks of a torn frame from combining with
    /// those of the frame that overwrites it.
    pub previous_checksum: u32,
    pub payload_length: u16,
}

pub struct ValidBlock<'a> {
    pub header: BlockHeader,
    pub checksum: u32,
    pub payload: &'a [u8],
}

pub fn get_block_offset(block_index: u32) -> u64 {
    u64::from(block_index) * BLOCK_BYTES as u64
}

pub fn get_payload_mut(block: &mut Block) -> &mut [u8] {
    &mut block[HEADER_BYTES..]
}

/// Writes `header` before the payload that `block` already holds, and returns the checksum.
pub fn seal_block(block: &mut Block, header: BlockHeader) -> u32 {
    block[4..6].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    block[6..8].copy_from_slice(&header.payload_length.to_le_bytes());
    block[8..16].copy_from_slice(&header.segment.to_le_bytes());
    block[16..20].copy_from_slice(&header.frame_start.to_le_bytes());
    block[20..24].copy_from_slice(&header.frame_end.to_le_bytes());
    block[24..28].copy_from_slice(&header.previous_checksum.to_le_bytes());
    get_payload_mut(block)[header.payload_length.into()..].fill(0);
    let checksum = crc32fast::hash(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

fn read_field<const LENGTH: usize>(block: &Block, offset: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| block[offset + index])
}

/// Returns `None` for a block that is unwritten, torn, corrupt or left from the file's previous use.
///
/// Every format version keeps the checksum and the version in place, so that a flipped bit in the version is damage
/// and another version is not.
pub fn decode_block(block: &Block, segment: u64, block_index: u32) -> Result<Option<ValidBlock<'_>>, StorageError> {
    let checksum = u32::from_le_bytes(read_field(block, 0));
    if checksum != crc32fast::hash(&block[4..]) {
        return Ok(None);
    }
    let version = u16::from_le_bytes(read_field(block, 4));
    if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
        return Err(StorageError::UnsupportedVersion { file: FileName::Segment(segment).to_string(), version });
    }
    let header = BlockHeader {
        payload_length: u16::from_le_bytes(read_field(block, 6)),
        segment: u64::from_le_bytes(read_field(block, 8)),
        frame_start: u32::from_le_bytes(read_field(block, 16)),
        frame_end: u32::from_le_bytes(read_field(block, 20)),
        previous_checksum: u32::from_le_bytes(read_field(block, 24)),
    };
    let is_current = header.segment == segment && (header.frame_start..header.frame_end).contains(&block_index);
    let payload = block[HEADER_BYTES..].get(..header.payload_length.into()).filter(|_| is_current);
    Ok(payload.map(|payload| ValidBlock { header, checksum, payload }))
}

/// Reads and verifies durable blocks, and returns their concatenated payloads.
pub fn read_payloads(file: &DiskFile, segment: u64, block_indexes: Range<u32>) -> Result<Vec<u8>, StorageError> {
    let mut blocks = Vec::new();
    file.read_range(get_block_offset(block_indexes.start), block_indexes.len() * BLOCK_BYTES, &mut blocks)?;
    let mut payloads = Vec::with_capacity(blocks.len());
    for (block_index, block) in block_indexes.zip(blocks.as_chunks().0) {
        let Some(block) = decode_block(block, segment, block_index)? else {
            return Err(StorageError::from_damage(file.name, format!("block {block_index} is invalid")));
        };
        payloads.extend_from_slice(block.payload);
    }
    Ok(payloads)
}
