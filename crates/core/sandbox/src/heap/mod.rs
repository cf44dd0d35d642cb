//! A vat between turns: its memory, relative to the module's initial image, and its globals.

mod compact;
mod header;
mod mapped;

use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::patch::{BLOCKS_PER_PAGE, PAGE_BYTES, read_record, write_record};

use self::compact::CompactHeap;
pub(crate) use self::header::HeapHeader;
use self::mapped::MappedHeap;
use crate::cpu::prefetch_value;
use crate::interpreter::CallStack;
use crate::layout::{Block, SCRATCH_BLOCK_COUNT};
use crate::memory::{ControlMemory, MAX_MAPPING_COUNT, TurnMemory, get_mapping_count};
use crate::runner::Runner;
use crate::turn::{Turn, TurnRequest};
use crate::undo_log::UndoLog;
use crate::workspace::WorkspaceCache;
use crate::{Module, TurnFailure, TurnOutcome};

/// Above this, copying the blocks for each turn costs more than a mapping's cache misses (journal/heap-storage.md).
const MAX_COMPACT_BLOCK_COUNT: usize = 256;
/// The same for a script, whose mapping would also hold a copy of its engine's large image (journal/typescript-contracts.md).
const MAX_COMPACT_SCRIPT_BLOCK_COUNT: usize = 2_048;
/// Above this size a heap gets a mapping however few blocks it has.
const MAX_COMPACT_PAGE_COUNT: u32 = 32;
/// With this many mappings in the process, heaps of up to `MAX_COMPACT_PAGE_COUNT` pages stay compact.
const MAX_SMALL_MAPPING_COUNT: usize = MAX_MAPPING_COUNT * 5 / 8;
/// With this many, all heaps stay compact. The rest is reserved for workspaces.
const MAX_LARGE_MAPPING_COUNT: usize = MAX_MAPPING_COUNT * 7 / 8;

/// A part of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeapChange<'a> {
    /// The memory size and the globals. It replaces the previous header.
    Header(&'a [u8]),
    /// A [patch](kenvat_protocol::patch) that follows the page's previous patches.
    Page { page_index: u32, patch: &'a [u8] },
}

enum Storage {
    Compact(CompactHeap),
    Mapped(Box<MappedHeap>),
}

/// The state of one vat.
pub struct Heap {
    module: Module,
    header: HeapHeader,
    storage: Storage,
}

impl Heap {
    /// Returns the module's initial state. It allocates no memory for the heap's content.
    pub fn new(module: &Module) -> Self {
        let header = module.initial_header().clone();
        Self { module: module.clone(), header, storage: Storage::Compact(CompactHeap::default()) }
    }

    /// Follows a [`HeapChange::Header`] of the heap that this one copies. After an error, the heap must be dropped.
    pub fn apply_header(&mut self, header: &[u8]) -> Result<(), DecodeError> {
        self.header = HeapHeader::decode(header, self.module.initial_header())?;
        let page_count = self.header.page_count;
        match &mut self.storage {
            Storage::Mapped(heap) => heap.memory.resize(page_count).map_err(|_| DecodeError::InvalidValue {
                field: "page count of a mapped heap",
                value: page_count.into(),
            }),
            Storage::Compact(_) => Ok(()),
        }
    }

    pub fn apply_page_patch(&mut self, page_index: u32, mut patch: &[u8]) -> Result<(), DecodeError> {
        // Page 0 is scratch memory.
        if !(1..self.header.page_count).contains(&page_index) {
            return Err(DecodeError::InvalidValue { field: "heap page index", value: page_index.into() });
        }
        while !patch.is_empty() {
            let record = read_record(&mut patch)?;
            let block_index = page_index as usize * BLOCKS_PER_PAGE + record.block_index;
            record.apply(match &mut self.storage {
                Storage::Compact(heap) => heap.get_block_mut(block_index, self.module.image()),
                Storage::Mapped(heap) => &mut heap.memory.blocks_mut()[block_index],
            });
        }
        self.map_if_large();
        Ok(())
    }

    pub fn module(&self) -> &Module {
        &self.module
    }

    /// The size of the linear memory, which `max_heap_bytes` bounds.
    pub fn size_bytes(&self) -> u64 {
        u64::from(self.header.page_count) * PAGE_BYTES as u64
    }

    /// Returns the size of the blocks that have differed from the module's image. A heap with its own mapping does not know it.
    #[inline]
    pub fn get_stored_bytes(&self) -> Option<u64> {
        match &self.storage {
            Storage::Compact(heap) => Some((heap.block_count() * size_of::<Block>()) as u64),
            Storage::Mapped(_) => None,
        }
    }

    /// An upper estimate of the memory that dropping the heap frees.
    pub fn resident_bytes(&self) -> usize {
        match &self.storage {
            Storage::Compact(heap) => heap.resident_bytes(),
            Storage::Mapped(heap) => heap.resident_bytes(&self.module),
        }
    }

    /// Starts to load what [`Self::prefetch_memory`] reads.
    #[inline]
    pub fn prefetch_metadata(&self) {
        self.module.prefetch_fields();
        if let Storage::Mapped(heap) = &self.storage {
            prefetch_value(&**heap);
        }
    }

    /// Starts the address translation of the heap, which takes several misses. It follows [`Self::prefetch_metadata`].
    #[inline]
    pub fn prefetch_page_tables(&self) {
        match &self.storage {
            Storage::Mapped(heap) => heap.memory.prefetch_block(SCRATCH_BLOCK_COUNT - 1),
            Storage::Compact(heap) => heap.prefetch_first_block(),
        }
    }

    /// Starts to load what the next turn needs into the processor's caches. It helps most if other work follows first,
    /// but should precede even a turn that starts at once.
    #[inline]
    pub fn prefetch_memory(&self) {
        match &self.storage {
            Storage::Compact(heap) => heap.prefetch_memory(),
            Storage::Mapped(heap) => heap.prefetch_memory(),
        }
        if !self.module.is_compiled() {
            prefetch_value(self.module.image().blocks());
            self.module.program().prefetch_code();
        }
    }

    /// Returns an error if the turn could not start.
    #[inline]
    pub(crate) fn run_turn(
        &mut self,
        request: TurnRequest<'_>,
        workspaces: &mut WorkspaceCache,
        control: &mut ControlMemory,
        undo_log: &mut UndoLog,
        call_stack: &mut CallStack,
    ) -> Result<TurnOutcome, TurnFailure> {
        let (module, page_count) = (&self.module, self.header.page_count);
        let outcome = match &mut self.storage {
            Storage::Compact(heap) => {
                let (runner, mut memory, occupant) =
                    workspaces.acquire_workspace(module, page_count, control, call_stack)?;
                heap.replace_occupant(memory.guest.blocks_mut(), occupant, module.image());
                let mut added_blocks = Vec::new();
                let record =
                    |index, word_mask, block: &Block| heap.record_change(&mut added_blocks, index, word_mask, block);
                let outcome = Turn::run(request, module, &mut self.header, runner, memory.reborrow(), undo_log, record);
                heap.finish_turn(added_blocks, memory.guest.blocks_mut(), occupant, module.image());
                // Releases grown pages early. If that fails, the next use of the workspace retries and reports it.
                _ = memory.guest.resize(page_count);
                outcome
            }
            Storage::Mapped(heap) => {
                let MappedHeap { instance, memory, changes, history } = &mut **heap;
                memory.resize(page_count)?;
                let turn_memory = TurnMemory::new(memory, control);
                let runner = Runner::new(module, &turn_memory, call_stack, || instance)?;
                let record = |index, word_mask, _: &Block| changes.record_change(index, word_mask);
                let outcome = Turn::run(request, module, &mut self.header, runner, turn_memory, undo_log, record);
                *history = undo_log.last_turn();
                // Undoes the growth of a failed turn. If that fails, the next turn retries and reports it.
                _ = memory.resize(self.header.page_count);
                outcome
            }
        };
        self.map_if_large();
        Ok(outcome)
    }

    /// Makes the next changes that are drained describe the whole heap, relative to [`Heap::new`].
    pub fn mark_all_changed(&mut self) {
        self.header.mark_changed();
        match &mut self.storage {
            Storage::Compact(heap) => heap.mark_all_changed(self.module.image()),
            Storage::Mapped(heap) => heap.mark_all_changed(self.module.image()),
        }
    }

    /// Reports and forgets the changes since the last call. `buffer` is working space.
    #[inline]
    pub(crate) fn drain_changes(&mut self, buffer: &mut Vec<u8>, mut visit: impl FnMut(HeapChange<'_>)) {
        buffer.clear();
        if self.header.take_change(buffer) {
            visit(HeapChange::Header(buffer));
            buffer.clear();
        }
        let mut page_index = 0;
        let mut flush_page = |page_index, patch: &mut Vec<u8>| {
            if !patch.is_empty() {
                visit(HeapChange::Page { page_index, patch });
                patch.clear();
            }
        };
        let write_block = |block_index: u32, word_mask, block: &Block| {
            if block_index / BLOCKS_PER_PAGE as u32 != page_index {
                flush_page(page_index, buffer);
                page_index = block_index / BLOCKS_PER_PAGE as u32;
            }
            write_record(buffer, (block_index % BLOCKS_PER_PAGE as u32) as u16, word_mask, block);
        };
        match &mut self.storage {
            Storage::Compact(heap) => heap.drain_changes(write_block),
            Storage::Mapped(heap) => heap.drain_changes(write_block),
        }
        flush_page(page_index, buffer);
    }

    /// Returns whether the heap needs its own mapping, however few blocks it has.
    #[inline]
    pub fn is_large(&self) -> bool {
        self.header.page_count > MAX_COMPACT_PAGE_COUNT
    }

    /// Returns whether the next turn or patch may take time in proportion to the heap's size, unless
    /// [`Self::map_if_large`] runs first.
    #[inline]
    pub fn is_slow_to_map(&self) -> bool {
        self.is_large() && matches!(self.storage, Storage::Compact(_))
    }

    /// Gives a large heap its own mapping. If the operating system refuses, the heap stays compact, which is slower.
    #[inline]
    pub fn map_if_large(&mut self) {
        let is_large = self.is_large();
        let max_block_count =
            if self.module.is_script() { MAX_COMPACT_SCRIPT_BLOCK_COUNT } else { MAX_COMPACT_BLOCK_COUNT };
        if let Storage::Compact(heap) = &mut self.storage
            && (is_large || heap.block_count() > max_block_count)
            && get_mapping_count() < if is_large { MAX_LARGE_MAPPING_COUNT } else { MAX_SMALL_MAPPING_COUNT }
            && let Ok(mapped_heap) = MappedHeap::new(&self.module, self.header.page_count, heap)
        {
            self.storage = Storage::Mapped(mapped_heap);
        }
    }
}
