//! A large heap, which has its own mapping and instance. It grows in place, and its turns copy only what they write.

use kenvat_protocol::patch::PAGE_BYTES;

use super::compact::CompactHeap;
use crate::cpu::compare_words;
use crate::instrument::Image;
use crate::layout::{Block, SCRATCH_BLOCK_COUNT};
use crate::memory::GuestMemory;
use crate::native::Instance;
use crate::undo_log::WriteHistory;
use crate::{Module, TurnFailure};

/// The page tables.
const OVERHEAD_BYTES: usize = 12 << 10;
/// The capacity of a change list that is kept after a large batch.
const RETAINED_CHANGE_COUNT: usize = 4_096;
const MAX_PREFETCHED_COUNT: usize = 64;

pub struct MappedHeap {
    /// Present once a turn has run as native code.
    pub instance: Option<Instance>,
    pub memory: GuestMemory,
    pub changes: ChangeList,
    pub history: WriteHistory,
}

/// Block indexes with masks of their changed words. An index may repeat.
#[derive(Default)]
pub struct ChangeList(Vec<(u32, u16)>);

impl MappedHeap {
    /// Copies `compact_heap`. Success takes over its undrained changes.
    #[cold]
    pub fn new(module: &Module, page_count: u32, compact_heap: &mut CompactHeap) -> Result<Box<Self>, TurnFailure> {
        let mut memory = GuestMemory::new(page_count)?;
        module.image().copy_to(memory.blocks_mut());
        compact_heap.copy_to(memory.blocks_mut());
        let mut changes = ChangeList::default();
        compact_heap.drain_changes(|index, word_mask, _| changes.record_change(index, word_mask));
        Ok(Box::new(Self { instance: None, memory, changes, history: WriteHistory::default() }))
    }

    #[inline]
    pub fn prefetch_memory(&self) {
        self.instance.iter().for_each(Instance::prefetch_state);
        self.history.prefetch_blocks(&self.memory);
    }

    pub fn resident_bytes(&self, module: &Module) -> usize {
        self.memory.page_count() as usize * PAGE_BYTES + OVERHEAD_BYTES + module.get_instance_bytes()
    }

    pub fn mark_all_changed(&mut self, image: &Image) {
        let blocks = self.memory.bytes().as_chunks().0.iter().enumerate().skip(SCRATCH_BLOCK_COUNT);
        let changes = blocks.map(|(index, block)| (index as u32, compare_words(block, image.get_block(index))));
        self.changes.0 = changes.filter(|&(_, word_mask)| word_mask != 0).collect();
    }

    /// Calls `visit` with the index, the changed words and the content of each changed block, in index order.
    #[inline]
    pub fn drain_changes(&mut self, mut visit: impl FnMut(u32, u16, &Block)) {
        // The turns may be a whole slice old.
        self.changes
            .0
            .iter()
            .take(MAX_PREFETCHED_COUNT)
            .for_each(|&(index, _)| self.memory.prefetch_block(index as usize));
        self.changes.merge_duplicates();
        let blocks = self.memory.bytes().as_chunks().0;
        self.changes.0.drain(..).for_each(|(index, word_mask)| visit(index, word_mask, &blocks[index as usize]));
        self.changes.0.shrink_to(RETAINED_CHANGE_COUNT);
    }
}

impl ChangeList {
    #[inline]
    pub fn record_change(&mut self, index: u32, word_mask: u16) {
        if self.0.len() == self.0.capacity() && self.0.len() >= RETAINED_CHANGE_COUNT {
            self.merge_duplicates();
            self.0.reserve(self.0.len());
        }
        self.0.push((index, word_mask));
    }

    fn merge_duplicates(&mut self) {
        self.0.sort_unstable_by_key(|&(index, _)| index);
        self.0.dedup_by(|(index, word_mask), (retained_index, retained_mask)| {
            let is_duplicate = index == retained_index;
            if is_duplicate {
                *retained_mask |= *word_mask;
            }
            is_duplicate
        });
    }
}
