//! A small heap, stored as the blocks that have differed from the module's image. They are copied into a workspace for
//! each turn: one sequential read, instead of a cache miss and a TLB miss for each pointer that the guest follows.

use crate::cpu::{compare_words, prefetch_line, prefetch_value};
use crate::instrument::Image;
use crate::layout::Block;
use crate::undo_log::iterate_bits;

struct StoredBlock {
    index: u32,
    /// The words that changed since the last `drain_changes`.
    changed_words: u16,
    content: Block,
}

#[derive(Default)]
pub struct CompactHeap {
    /// Ordered by index, except between `record_change` and `sort_blocks`.
    blocks: Vec<StoredBlock>,
    /// Bit `position % 64` is set for each block with changed words. A drain finds the heap cold, and reads no others.
    changed_positions: u64,
}

impl CompactHeap {
    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    #[inline]
    pub fn prefetch_memory(&self) {
        prefetch_value(self.blocks.as_slice());
    }

    #[inline]
    pub fn prefetch_first_block(&self) {
        prefetch_line(self.blocks.as_ptr());
    }

    pub fn resident_bytes(&self) -> usize {
        self.blocks.capacity() * size_of::<StoredBlock>()
    }

    pub fn get_block_mut(&mut self, block_index: usize, image: &Image) -> &mut Block {
        let index = block_index as u32;
        let position = self.blocks.binary_search_by_key(&index, |block| block.index).unwrap_or_else(|position| {
            self.insert_block(
                position,
                StoredBlock { index, changed_words: 0, content: *image.get_block(block_index) },
            );
            position
        });
        &mut self.blocks[position].content
    }

    /// Turns `memory` from the module's image into this heap.
    #[inline]
    pub fn copy_to(&self, memory: &mut [Block]) {
        self.blocks.iter().for_each(|block| memory[block.index as usize] = block.content);
    }

    /// Turns `memory` from this heap into `image`.
    #[inline]
    pub fn erase_from(&self, memory: &mut [Block], image: &Image) {
        self.blocks.iter().for_each(|block| memory[block.index as usize] = *image.get_block(block.index as usize));
    }

    /// Stores a block that a turn changed. `sorted_count` is the block count before that turn.
    #[inline]
    pub fn record_change(&mut self, sorted_count: usize, index: u32, changed_words: u16, content: &Block) {
        match self.blocks[..sorted_count].binary_search_by_key(&index, |block| block.index) {
            Ok(position) => {
                self.blocks[position].changed_words |= changed_words;
                self.blocks[position].content = *content;
                self.changed_positions |= 1 << (position % 64);
            }
            Err(_) => self.insert_block(self.blocks.len(), StoredBlock { index, changed_words, content: *content }),
        }
    }

    pub fn mark_all_changed(&mut self, image: &Image) {
        for block in &mut self.blocks {
            block.changed_words = compare_words(&block.content, image.get_block(block.index as usize));
        }
        self.changed_positions = u64::MAX;
    }

    /// Restores the order after the changes of a turn.
    #[inline]
    pub fn sort_blocks(&mut self, sorted_count: usize) {
        if self.blocks.len() > sorted_count {
            self.blocks.sort_by_key(|block| block.index);
        }
    }

    /// Calls `visit` with the index, the changed words and the content of each changed block, in index order.
    #[inline]
    pub fn drain_changes(&mut self, mut visit: impl FnMut(u32, u16, &Block)) {
        let changed_positions = std::mem::take(&mut self.changed_positions);
        for chunk in self.blocks.chunks_mut(64) {
            for offset in iterate_bits(changed_positions & u64::MAX >> (64 - chunk.len())) {
                let block = &mut chunk[offset];
                if block.changed_words != 0 {
                    visit(block.index, std::mem::take(&mut block.changed_words), &block.content);
                }
            }
        }
    }

    /// Grows by a quarter: doubling would waste more memory, over many heaps that rarely grow.
    fn insert_block(&mut self, position: usize, block: StoredBlock) {
        if self.blocks.len() == self.blocks.capacity() {
            self.blocks.reserve_exact(8.max(self.blocks.len() / 4));
        }
        self.blocks.insert(position, block);
        self.changed_positions = u64::MAX;
    }
}
