//! The host's half of the write barrier: the blocks that the current turn may have changed.

use std::ops::Range;

use kenvat_protocol::patch::BLOCK_BYTES;

use crate::cpu::compare_words;
use crate::layout::{BLOCK_CLEAN, BLOCK_SAVED, BLOCK_WRITABLE, Block, SCRATCH_BLOCK_COUNT};
use crate::memory::{GuestMemory, MemoryView};

/// Scratch memory becomes writable in chunks of this many blocks.
pub const SCRATCH_CHUNK_BLOCKS: usize = SCRATCH_BLOCK_COUNT / u64::BITS as usize;
/// Nearly every turn uses this many chunks at the top of the stack, so they are opened without a call of the host.
const OPEN_CHUNK_COUNT: usize = 2;
/// The capacity that is kept after a large turn.
const RETAINED_BLOCK_COUNT: usize = 16_384;

/// Where a turn wrote. The next turn of the same vat usually starts in the same places.
#[derive(Clone, Copy, Default)]
pub struct WriteHistory {
    scratch_chunks: u64,
    /// The first saved blocks, padded with zeros.
    block_indexes: [u32; 16],
}

impl WriteHistory {
    #[inline]
    pub fn prefetch_blocks(&self, memory: &GuestMemory) {
        for first_block in iterate_bits(self.scratch_chunks).map(|chunk_index| chunk_index * SCRATCH_CHUNK_BLOCKS) {
            (0..SCRATCH_CHUNK_BLOCKS).for_each(|offset| memory.prefetch_block(first_block + offset));
        }
        for &index in self.block_indexes.iter().take_while(|&&index| index != 0) {
            memory.prefetch_block(index as usize);
        }
    }
}

/// Returns the indexes of the set bits.
pub fn iterate_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

/// Between turns the log is empty, and every block of every memory is clean.
#[derive(Default)]
pub struct UndoLog {
    saved_blocks: Vec<(u32, Block)>,
    /// One bit for each writable chunk of scratch memory. They are not saved, but zeroed when the turn ends.
    scratch_chunks: u64,
    last_turn: WriteHistory,
}

impl UndoLog {
    pub fn last_turn(&self) -> WriteHistory {
        self.last_turn
    }

    pub fn saved_block_count(&self) -> usize {
        self.saved_blocks.len()
    }

    #[inline]
    pub fn begin_turn(&mut self, memory: MemoryView<'_>) {
        let chunk_count = SCRATCH_BLOCK_COUNT / SCRATCH_CHUNK_BLOCKS;
        (chunk_count - OPEN_CHUNK_COUNT..chunk_count)
            .for_each(|index| self.open_scratch_chunk(memory.block_states, index));
        memory.block_states[SCRATCH_BLOCK_COUNT - OPEN_CHUNK_COUNT * SCRATCH_CHUNK_BLOCKS..SCRATCH_BLOCK_COUNT - 1]
            .fill(BLOCK_WRITABLE);
    }

    /// Permits writes to the non-empty range `blocks`.
    #[inline(always)]
    pub fn prepare_blocks(&mut self, mut memory: MemoryView<'_>, blocks: Range<usize>) {
        for index in blocks.start..blocks.end - 1 {
            self.save_block(&mut memory, index);
            memory.block_states[index] = BLOCK_WRITABLE;
        }
        self.save_block(&mut memory, blocks.end - 1);
    }

    /// The block after the accessible memory is saved as zeros, because the turn may yet grow and write to it.
    #[inline(always)]
    fn save_block(&mut self, memory: &mut MemoryView<'_>, index: usize) {
        if memory.block_states[index] != BLOCK_CLEAN {
            return;
        }
        if index < SCRATCH_BLOCK_COUNT {
            return self.open_scratch_chunk(memory.block_states, index / SCRATCH_CHUNK_BLOCKS);
        }
        memory.block_states[index] = BLOCK_SAVED;
        self.saved_blocks.push((index as u32, *memory.blocks.get(index).unwrap_or(&[0; BLOCK_BYTES])));
    }

    #[inline(always)]
    fn open_scratch_chunk(&mut self, block_states: &mut [u8], chunk_index: usize) {
        let mut chunk_states = [BLOCK_WRITABLE; SCRATCH_CHUNK_BLOCKS];
        chunk_states[SCRATCH_CHUNK_BLOCKS - 1] = BLOCK_SAVED;
        block_states.as_chunks_mut().0[chunk_index] = chunk_states;
        self.scratch_chunks |= 1 << chunk_index;
    }

    /// Ends the turn, and calls `visit` with the index, the changed words and the content of each changed block.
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
        let get_index = |position: usize| self.saved_blocks.get(position).map_or(0, |(index, _)| *index);
        self.last_turn =
            WriteHistory { scratch_chunks: self.scratch_chunks, block_indexes: std::array::from_fn(get_index) };
        self.saved_blocks.clear();
        self.saved_blocks.shrink_to(RETAINED_BLOCK_COUNT);
        for chunk_index in iterate_bits(std::mem::take(&mut self.scratch_chunks)) {
            memory.block_states.as_chunks_mut().0[chunk_index] = [BLOCK_CLEAN; SCRATCH_CHUNK_BLOCKS];
            memory.blocks.as_chunks_mut().0[chunk_index] = [[0; BLOCK_BYTES]; SCRATCH_CHUNK_BLOCKS];
        }
    }
}
