//! The host's half of the write barrier: the blocks that the current turn may have changed.

use std::ops::Range;

use kenvat_protocol::patch::{BLOCK_BYTES, WORD_BYTES};

use crate::layout::{BLOCK_CLEAN, BLOCK_SAVED, BLOCK_WRITABLE, Block, SCRATCH_BLOCK_COUNT};
use crate::memory::MemoryView;

/// Scratch memory becomes writable from the top, in steps of this many blocks.
const SCRATCH_STEP_BLOCKS: usize = 16;
/// The capacity that is kept after a large turn.
const RETAINED_BLOCK_COUNT: usize = 16_384;

#[derive(Default)]
pub struct UndoLog {
    saved_blocks: Vec<(u32, Block)>,
    /// Scratch memory is not saved. It is writable from this block up, and zeroed when the turn ends.
    first_scratch_block: usize,
}

impl UndoLog {
    /// Starts a turn in `memory`, whose blocks must all be clean. The top of the stack is writable from the start.
    pub fn begin_turn(&mut self, memory: MemoryView<'_>) {
        self.first_scratch_block = SCRATCH_BLOCK_COUNT;
        self.prepare_blocks(memory, SCRATCH_BLOCK_COUNT - 1..SCRATCH_BLOCK_COUNT + 1);
    }

    pub fn saved_block_count(&self) -> usize {
        self.saved_blocks.len()
    }

    pub fn scratch_bytes(&self) -> usize {
        (SCRATCH_BLOCK_COUNT - self.first_scratch_block) * BLOCK_BYTES
    }

    /// Permits writes to the non-empty range `blocks`. Its last block may lie beyond the accessible memory. It is
    /// saved as zeros, because the turn may yet grow the memory and write to it.
    #[inline]
    pub fn prepare_blocks(&mut self, memory: MemoryView<'_>, blocks: Range<usize>) {
        if blocks.start < self.first_scratch_block {
            let first_block = blocks.start - blocks.start % SCRATCH_STEP_BLOCKS;
            memory.block_states[first_block..self.first_scratch_block].fill(BLOCK_WRITABLE);
            self.first_scratch_block = first_block;
        }
        for index in blocks.start.max(SCRATCH_BLOCK_COUNT)..blocks.end {
            let state = &mut memory.block_states[index];
            if *state == BLOCK_CLEAN {
                self.saved_blocks.push((index as u32, *memory.blocks.get(index).unwrap_or(&[0; BLOCK_BYTES])));
            }
            *state = if index + 1 < blocks.end { BLOCK_WRITABLE } else { BLOCK_SAVED.max(*state) };
        }
    }

    /// Ends the turn, and calls `visit` with the index, the mask of changed words and the content of each changed block.
    #[inline]
    pub fn commit_turn(&mut self, memory: MemoryView<'_>, mut visit: impl FnMut(u32, u16, &Block)) {
        self.end_turn(memory, |index, saved_block, block| match compare_words(saved_block, block) {
            0 => {}
            word_mask => visit(index, word_mask, block),
        });
    }

    /// Ends the turn and restores what it wrote.
    pub fn undo_turn(&mut self, memory: MemoryView<'_>) {
        self.end_turn(memory, |_, saved_block, block| *block = *saved_block);
    }

    #[inline]
    fn end_turn(&mut self, memory: MemoryView<'_>, mut visit: impl FnMut(u32, &Block, &mut Block)) {
        for (index, saved_block) in &self.saved_blocks {
            memory.block_states[*index as usize] = BLOCK_CLEAN;
            if let Some(block) = memory.blocks.get_mut(*index as usize) {
                visit(*index, saved_block, block);
            }
        }
        self.saved_blocks.clear();
        self.saved_blocks.shrink_to(RETAINED_BLOCK_COUNT);
        memory.block_states[self.first_scratch_block..SCRATCH_BLOCK_COUNT].fill(BLOCK_CLEAN);
        memory.blocks[self.first_scratch_block..SCRATCH_BLOCK_COUNT].as_flattened_mut().fill(0);
    }
}

/// Returns a mask of the words that differ.
#[inline]
fn compare_words(left: &Block, right: &Block) -> u16 {
    let word_pairs = left.as_chunks::<WORD_BYTES>().0.iter().zip(right.as_chunks::<WORD_BYTES>().0);
    word_pairs.enumerate().fold(0, |mask, (index, (left, right))| mask | u16::from(left != right) << index)
}
