//! The encoding of changed bytes within one heap page.
//!
//! A patch is a sequence of records: a `u16` block index, a `u16` mask of the block's 4-byte words, and the words whose
//! bits are set. Later records override earlier ones, so concatenating two patches merges them.

use crate::codec::DecodeError;

pub const PAGE_BYTES: usize = 65_536;
pub const BLOCK_BYTES: usize = 64;
pub const WORD_BYTES: usize = 4;
pub const BLOCKS_PER_PAGE: usize = PAGE_BYTES / BLOCK_BYTES;

/// Appends a record with the words of `block` that `word_mask` selects.
#[inline]
pub fn write_record(patch: &mut Vec<u8>, block_index: u16, word_mask: u16, block: &[u8; BLOCK_BYTES]) {
    patch.reserve(4 + BLOCK_BYTES);
    patch.extend_from_slice(&(u32::from(block_index) | u32::from(word_mask) << 16).to_le_bytes());
    if word_mask == u16::MAX {
        return patch.extend_from_slice(block);
    }
    let words = block.as_chunks::<WORD_BYTES>().0;
    let mut remaining_mask = word_mask;
    while remaining_mask != 0 {
        patch.extend_from_slice(&words[remaining_mask.trailing_zeros() as usize]);
        remaining_mask &= remaining_mask - 1;
    }
}

/// One record of a patch.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Less than [`BLOCKS_PER_PAGE`].
    pub block_index: usize,
    word_mask: u16,
    words: &'a [u8],
}

impl Record<'_> {
    /// Writes the record's words into `block`.
    #[inline]
    pub fn apply(&self, block: &mut [u8; BLOCK_BYTES]) {
        if self.word_mask == u16::MAX {
            return block.copy_from_slice(self.words);
        }
        let words = block.as_chunks_mut::<WORD_BYTES>().0;
        let mut remaining_mask = self.word_mask;
        for word in self.words.as_chunks::<WORD_BYTES>().0 {
            words[remaining_mask.trailing_zeros() as usize] = *word;
            remaining_mask &= remaining_mask - 1;
        }
    }
}

/// Removes the first record from `patch`.
#[inline]
pub fn read_record<'a>(patch: &mut &'a [u8]) -> Result<Record<'a>, DecodeError> {
    let (header, rest) = patch.split_first_chunk::<4>().ok_or(DecodeError::Truncated)?;
    let header = u32::from_le_bytes(*header);
    let (block_index, word_mask) = ((header & 0xffff) as usize, (header >> 16) as u16);
    let words_length = word_mask.count_ones() as usize * WORD_BYTES;
    let (words, rest) = rest.split_at_checked(words_length).ok_or(DecodeError::Truncated)?;
    if block_index >= BLOCKS_PER_PAGE {
        return Err(DecodeError::InvalidValue { field: "block index", value: block_index as u64 });
    }
    *patch = rest;
    Ok(Record { block_index, word_mask, words })
}

/// Writes `patch` into `page`, and calls `visit_record` with each record's block index and word mask.
#[inline]
pub fn apply_patch(
    mut patch: &[u8],
    page: &mut [u8; PAGE_BYTES],
    mut visit_record: impl FnMut(usize, u16),
) -> Result<(), DecodeError> {
    while !patch.is_empty() {
        let record = read_record(&mut patch)?;
        record.apply(&mut page.as_chunks_mut().0[record.block_index]);
        visit_record(record.block_index, record.word_mask);
    }
    Ok(())
}
