//! The host's half of the write barrier: the blocks that the current turn may have changed.

use std::ops::Range;

use kenvat_protocol::patch::{BLOCK_BYTES, WORD_BYTES};

use crate::layout::{BLOCK_CLEAN, BLOCK_SAVED, BLOCK_WRITABLE, Block, SCRATCH_BLOCK_COUNT};
use crate::memory::MemoryView;

/// Scratch memory becomes writable in chunks of this many blocks.
pub const SCRATCH_CHUNK_BLOCKS: usize = SCRATCH_BLOCK_COUNT / u64::BITS as usize;
/// The capacity that is kept after a large turn.
const RETAINED_BLOCK_COUNT: usize = 16_384;

/// Between turns the log is empty, and every block of every memory is clean.
#[derive(Default)]
pub struct UndoLog {
    saved_blocks: Vec<(u32, Block)>,
    /// One bit for each writable chunk of scratch memory. They are not saved, but zeroed when the turn ends.
    scratch_chunks: u64,
}

impl UndoLog {
    pub fn saved_block_count(&self) -> usize {
        self.saved_blocks.len()
    }

    /// Permits writes to the non-empty range `blocks`. Its last block may lie beyond the accessible memory. It is
    /// saved as zeros, because the turn may yet grow the memory and write to it.
    #[inline]
    pub fn prepare_blocks(&mut self, memory: MemoryView<'_>, blocks: Range<usize>) {
        for index in blocks.clone() {
            if memory.block_states[index] == BLOCK_CLEAN {
                if index < SCRATCH_BLOCK_COUNT {
                    self.open_scratch_chunk(memory.block_states, index / SCRATCH_CHUNK_BLOCKS);
                } else {
                    self.saved_blocks.push((index as u32, *memory.blocks.get(index).unwrap_or(&[0; BLOCK_BYTES])));
                    memory.block_states[index] = BLOCK_SAVED;
                }
            }
            if index + 1 < blocks.end {
                memory.block_states[index] = BLOCK_WRITABLE;
            }
        }
    }

    fn open_scratch_chunk(&mut self, block_states: &mut [u8], chunk_index: usize) {
        let mut chunk_states = [BLOCK_WRITABLE; SCRATCH_CHUNK_BLOCKS];
        chunk_states[SCRATCH_CHUNK_BLOCKS - 1] = BLOCK_SAVED;
        block_states.as_chunks_mut().0[chunk_index] = chunk_states;
        self.scratch_chunks |= 1 << chunk_index;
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
        while self.scratch_chunks != 0 {
            let chunk_index = self.scratch_chunks.trailing_zeros() as usize;
            memory.block_states.as_chunks_mut().0[chunk_index] = [BLOCK_CLEAN; SCRATCH_CHUNK_BLOCKS];
            memory.blocks.as_chunks_mut().0[chunk_index] = [[0; BLOCK_BYTES]; SCRATCH_CHUNK_BLOCKS];
            self.scratch_chunks &= self.scratch_chunks - 1;
        }
    }
}

/// Returns a mask of the words that differ.
#[inline]
fn compare_words(left: &Block, right: &Block) -> u16 {
    let word_pairs = left.as_chunks::<WORD_BYTES>().0.iter().zip(right.as_chunks::<WORD_BYTES>().0);
    word_pairs.enumerate().fold(0, |mask, (index, (left, right))| mask | u16::from(left != right) << index)
}
