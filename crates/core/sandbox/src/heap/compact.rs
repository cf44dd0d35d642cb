//! A small heap, stored as the blocks that have differed from the module's image. They are copied into a workspace for
//! a turn: one sequential read, instead of a cache miss and a TLB miss for each pointer that the guest follows.

use std::ops::Range;

use crate::cpu::{compare_words, prefetch_line, prefetch_value};
use crate::instrument::Image;
use crate::layout::Block;
use crate::undo_log::iterate_bits;
use crate::workspace::{ContentId, Occupant};

/// A larger heap is erased at the end of its own turn, so that no other vat's turn pays for that.
const MAX_OCCUPANT_BLOCK_COUNT: usize = 2_048;

/// Blocks with consecutive indexes. An allocator leaves few gaps, so a heap has few runs.
#[derive(Clone, Copy)]
struct Run {
    first_index: u32,
    /// Where its first block is in [`CompactHeap::blocks`].
    position: u32,
    block_count: u32,
}

impl Run {
    fn get_indexes(self) -> Range<usize> {
        self.first_index as usize..(self.first_index + self.block_count) as usize
    }

    fn get_positions(self) -> Range<usize> {
        self.position as usize..(self.position + self.block_count) as usize
    }
}

/// The index and the changed words of each block that a turn has added to its heap.
pub type AddedBlocks = Vec<(u32, u16)>;

#[derive(Default)]
pub struct CompactHeap {
    /// In index order.
    blocks: Vec<Block>,
    runs: Vec<Run>,
    /// For each block, the words that changed since the last `drain_changes`.
    changed_words: Vec<u16>,
    /// Bit `position % 64` is set for each block with changed words. A drain finds the heap cold, and reads no others.
    changed_positions: u64,
    /// Set while the workspace of the last turn may still hold this heap.
    content_id: Option<ContentId>,
}

impl CompactHeap {
    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    #[inline]
    pub fn prefetch_memory(&self) {
        prefetch_value(self.runs.as_slice());
        prefetch_value(self.blocks.as_slice());
        prefetch_value(self.changed_words.as_slice());
    }

    #[inline]
    pub fn prefetch_first_block(&self) {
        prefetch_line(self.runs.as_ptr());
        prefetch_line(self.blocks.as_ptr());
    }

    pub fn resident_bytes(&self) -> usize {
        self.blocks.capacity() * (size_of::<Block>() + size_of::<u16>()) + self.runs.capacity() * size_of::<Run>()
    }

    /// Returns the position of block `index`, or else the number of runs before it.
    #[inline]
    fn find_position(&self, index: u32) -> Result<usize, usize> {
        let run_count = self.runs.partition_point(|run| run.first_index <= index);
        let run = self.runs[..run_count].last().filter(|run| index - run.first_index < run.block_count);
        run.map(|run| (run.position + (index - run.first_index)) as usize).ok_or(run_count)
    }

    pub fn get_block_mut(&mut self, block_index: usize, image: &Image) -> &mut Block {
        self.content_id = None;
        let index = block_index as u32;
        let position = self
            .find_position(index)
            .unwrap_or_else(|run_count| self.insert_block(run_count, index, 0, image.get_block(block_index)));
        &mut self.blocks[position]
    }

    /// Turns `memory` from the module's image into this heap.
    #[inline]
    pub fn copy_to(&self, memory: &mut [Block]) {
        for run in &self.runs {
            match &self.blocks[run.get_positions()] {
                // It needs no call of `memcpy`.
                [block] => memory[run.first_index as usize] = *block,
                blocks => memory[run.get_indexes()].copy_from_slice(blocks),
            }
        }
    }

    /// Turns the `memory` of a workspace from its `occupant` into this heap. It erases only what it does not overwrite.
    #[inline]
    pub fn replace_occupant(&self, memory: &mut [Block], occupant: &Occupant, image: &Image) {
        if self.content_id.is_some_and(|content_id| occupant.has_content(content_id)) {
            return;
        }
        let mut own_ranges = self.runs.iter().map(|run| run.get_indexes()).peekable();
        for range in occupant.ranges() {
            // The occupant may have grown beyond this workspace.
            let (mut start, end) = (range.start, range.end.min(memory.len()));
            while start < end {
                while own_ranges.next_if(|own_range| own_range.end <= start).is_some() {}
                let own_range = own_ranges.peek().cloned().unwrap_or(end..end);
                if start < own_range.start {
                    image.restore_range(memory, start..own_range.start.min(end));
                }
                start = own_range.end;
            }
        }
        self.copy_to(memory);
    }

    /// Stores a block that a turn changed, or leaves it to [`Self::finish_turn`] if it is new.
    #[inline]
    pub fn record_change(&mut self, added_blocks: &mut AddedBlocks, index: u32, changed_words: u16, content: &Block) {
        let Ok(position) = self.find_position(index) else { return added_blocks.push((index, changed_words)) };
        self.blocks[position] = *content;
        self.changed_words[position] |= changed_words;
        self.changed_positions |= 1 << (position % 64);
    }

    /// Follows the changes of a turn, after which this heap is in `memory`, and makes it the `occupant`.
    #[inline]
    pub fn finish_turn(
        &mut self,
        added_blocks: AddedBlocks,
        memory: &mut [Block],
        occupant: &mut Occupant,
        image: &Image,
    ) {
        if !added_blocks.is_empty() {
            self.add_blocks(added_blocks, memory);
        }
        let ranges = self.runs.iter().map(|run| run.get_indexes());
        if self.blocks.len() <= MAX_OCCUPANT_BLOCK_COUNT {
            self.content_id = Some(occupant.replace_content(ranges));
        } else {
            ranges.for_each(|range| image.restore_range(memory, range));
            occupant.replace_content(std::iter::empty());
        }
    }

    /// Takes at most time in proportion to the heap, however many blocks are added and wherever they are.
    #[cold]
    fn add_blocks(&mut self, mut blocks: AddedBlocks, memory: &[Block]) {
        self.reserve_blocks(blocks.len());
        // An allocator usually adds blocks after all others, which then stay where they are.
        let end_index = self.runs.last().map_or(0, |run| run.get_indexes().end);
        if blocks.iter().any(|&(index, _)| (index as usize) < end_index) {
            let indexes = self.runs.drain(..).flat_map(Run::get_indexes).map(|index| index as u32);
            blocks.extend(indexes.zip(self.changed_words.drain(..)));
            self.blocks.clear();
        }
        blocks.sort_by_key(|&(index, _)| index);
        for (index, changed_words) in blocks {
            self.insert_block(self.runs.len(), index, changed_words, &memory[index as usize]);
        }
    }

    /// Grows by an eighth: doubling would waste more memory, over many heaps that rarely grow.
    fn reserve_blocks(&mut self, added_count: usize) {
        if self.blocks.len() + added_count > self.blocks.capacity() {
            let added_count = added_count.max(self.blocks.len() / 8).max(4);
            self.blocks.reserve_exact(added_count);
            self.changed_words.reserve_exact(added_count);
        }
    }

    /// Inserts a block that follows `run_count` runs, and returns its position.
    fn insert_block(&mut self, run_count: usize, index: u32, changed_words: u16, content: &Block) -> usize {
        self.reserve_blocks(1);
        let (earlier_runs, later_runs) = self.runs.split_at_mut(run_count);
        later_runs.iter_mut().for_each(|run| run.position += 1);
        let position = earlier_runs.last().map_or(0, |run| run.get_positions().end);
        match earlier_runs.last_mut().filter(|run| run.get_indexes().end == index as usize) {
            Some(run) => run.block_count += 1,
            None => self.runs.insert(run_count, Run { first_index: index, position: position as u32, block_count: 1 }),
        }
        self.blocks.insert(position, *content);
        self.changed_words.insert(position, changed_words);
        self.changed_positions = u64::MAX;
        position
    }

    pub fn mark_all_changed(&mut self, image: &Image) {
        let indexes = self.runs.iter().flat_map(|run| run.get_indexes());
        for ((index, block), changed_words) in indexes.zip(&self.blocks).zip(&mut self.changed_words) {
            *changed_words = compare_words(block, image.get_block(index));
        }
        self.changed_positions = u64::MAX;
    }

    /// Calls `visit` with the index, the changed words and the content of each changed block, in index order.
    #[inline]
    pub fn drain_changes(&mut self, mut visit: impl FnMut(u32, u16, &Block)) {
        let (changed_positions, mut run_index) = (std::mem::take(&mut self.changed_positions), 0);
        for (chunk_index, chunk) in self.changed_words.chunks_mut(64).enumerate() {
            for offset in iterate_bits(changed_positions & u64::MAX >> (64 - chunk.len())) {
                let (position, changed_words) = (64 * chunk_index + offset, std::mem::take(&mut chunk[offset]));
                if changed_words != 0 {
                    while self.runs[run_index].get_positions().end <= position {
                        run_index += 1;
                    }
                    let run = self.runs[run_index];
                    visit(run.first_index + (position as u32 - run.position), changed_words, &self.blocks[position]);
                }
            }
        }
    }
}
