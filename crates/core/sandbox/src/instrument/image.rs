//! The initial content of a module's memory.

use std::ops::Range;

use kenvat_protocol::abi::SCRATCH_BYTES;
use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES};

use crate::ModuleError;
use crate::layout::Block;
use crate::limits::{MAX_DATA_SPAN_BYTES, check_limit};

/// The blocks from the first to the last byte of the data segments. All other memory starts as zeros.
#[derive(Debug, Default)]
pub struct Image {
    first_block: usize,
    blocks: Box<[Block]>,
}

impl Image {
    /// Applies the non-empty `segments`, given as (address, bytes), in order.
    pub(super) fn from_segments(segments: &[(usize, &[u8])], page_count: u32) -> Result<Self, ModuleError> {
        let Some(start) = segments.iter().map(|&(address, _)| address).min() else { return Ok(Self::default()) };
        let end = segments.iter().map(|(address, bytes)| address + bytes.len()).fold(start, usize::max);
        if start < SCRATCH_BYTES as usize {
            return Err(ModuleError::Abi(format!(
                "a data segment starts at address {start}, in the scratch memory below {SCRATCH_BYTES}; \
                 link with --stack-first -z stack-size={SCRATCH_BYTES}"
            )));
        }
        if end > page_count as usize * PAGE_BYTES {
            return Err(ModuleError::Invalid(format!(
                "a data segment ends at address {end}, beyond the initial memory of {page_count} pages"
            )));
        }
        check_limit("data span in bytes", end - start, MAX_DATA_SPAN_BYTES)?;
        let first_block = start / BLOCK_BYTES;
        let mut blocks = vec![[0; BLOCK_BYTES]; end.div_ceil(BLOCK_BYTES) - first_block];
        for (address, bytes) in segments {
            blocks.as_flattened_mut()[address - first_block * BLOCK_BYTES..][..bytes.len()].copy_from_slice(bytes);
        }
        Ok(Self { first_block, blocks: blocks.into() })
    }

    pub fn block_range(&self) -> Range<usize> {
        self.first_block..self.first_block + self.blocks.len()
    }

    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    pub fn size_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }

    /// Returns the initial content of any block.
    #[inline]
    pub fn get_block(&self, block_index: usize) -> &Block {
        self.blocks.get(block_index.wrapping_sub(self.first_block)).unwrap_or(&[0; BLOCK_BYTES])
    }

    /// Gives the blocks of `memory` in `range` their initial content.
    #[inline]
    pub fn restore_range(&self, memory: &mut [Block], range: Range<usize>) {
        range.clone().zip(&mut memory[range]).for_each(|(index, block)| *block = *self.get_block(index));
    }

    /// Initializes `memory`, which must hold only zeros.
    pub fn copy_to(&self, memory: &mut [Block]) {
        memory[self.block_range()].copy_from_slice(&self.blocks);
    }
}
