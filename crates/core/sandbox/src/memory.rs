//! The virtual memory in which turns run.
//!
//! A mapping reserves 4 GiB of address space and a guard region. Only a guest's current pages are accessible, so compiled
//! code needs no bounds checks. The control memory holds nothing between turns, so all turns of an executor share one,
//! which then stays in the processor's caches.
#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kenvat_protocol::patch::{BLOCKS_PER_PAGE, PAGE_BYTES};
use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};

use crate::TurnFailure;
use crate::cpu::prefetch_line;
use crate::layout::{BLOCK_MAP_OFFSET, Block, CONTROL_BYTES};
use crate::limits::MAX_PAGE_COUNT;

pub const ADDRESS_SPACE_BYTES: usize = 1 << 32;
pub const GUARD_BYTES: usize = 32 << 20;
/// Wasmtime assumes that every memory has such a reservation, and panics if two of them overlap.
const MAPPING_BYTES: usize = ADDRESS_SPACE_BYTES + GUARD_BYTES;
const MAPPING_FLAGS: MapFlags = MapFlags::PRIVATE.union(MapFlags::NORESERVE);
/// From this size on, guest memory asks for huge pages.
const MIN_HUGE_PAGE_COUNT: u32 = 64;
const FREE_STEP_BYTES: usize = 2 << 20;
#[cfg(target_os = "linux")]
const FREE_ADVICE: mm::Advice = mm::Advice::LinuxDontNeed;
#[cfg(not(target_os = "linux"))]
const FREE_ADVICE: mm::Advice = mm::Advice::DontNeed;

/// Each mapping takes 2 of the 65,530 memory areas that Linux allows a process by default. Native code and the
/// allocator need the rest.
pub const MAX_MAPPING_COUNT: usize = 16_000;

static MAPPING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns the number of mappings in the process. The operating system limits them per process.
pub fn get_mapping_count() -> usize {
    MAPPING_COUNT.load(Ordering::Relaxed)
}

/// Owns the address range. Instances hold it so that their pointers never dangle.
pub struct Mapping(NonNull<u8>);

// SAFETY: a `Mapping` gives no access to its memory, and `munmap` may be called from any thread.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is the one that `GuestMemory::new` mapped, and its last user is gone.
        _ = unsafe { mm::munmap(self.0.as_ptr().cast(), MAPPING_BYTES) };
        MAPPING_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The exclusive right to access a mapping. Wasm code runs only while it is borrowed by a [`TurnMemory`].
pub struct GuestMemory {
    mapping: Arc<Mapping>,
    /// The exposed address of `mapping`. The copy saves a cache miss per turn.
    address: usize,
    page_count: u32,
}

/// The registers and the block map that [`crate::layout`] describes.
pub struct ControlMemory(GuestMemory);

/// The two memories of the running turn.
pub struct TurnMemory<'a> {
    pub guest: &'a mut GuestMemory,
    control: &'a mut ControlMemory,
}

pub struct MemoryView<'a> {
    pub registers: &'a mut [[u8; 8]],
    pub block_states: &'a mut [u8],
    pub blocks: &'a mut [Block],
}

impl GuestMemory {
    /// Maps `page_count` pages of zeros.
    pub fn new(page_count: u32) -> Result<Self, TurnFailure> {
        if get_mapping_count() >= MAX_MAPPING_COUNT {
            return Err(TurnFailure::Internal(format!(
                "the process has reached {MAX_MAPPING_COUNT} guest memory mappings"
            )));
        }
        // SAFETY: the kernel chooses an unused range.
        let pointer = unsafe { mm::mmap_anonymous(ptr::null_mut(), MAPPING_BYTES, ProtFlags::empty(), MAPPING_FLAGS) };
        let pointer = pointer.map_err(|error| describe_error("mmap", error))?.cast::<u8>();
        MAPPING_COUNT.fetch_add(1, Ordering::Relaxed);
        let mapping = Arc::new(Mapping(NonNull::new(pointer).expect("mmap does not choose address 0")));
        let mut memory = Self { mapping, address: pointer.expose_provenance(), page_count: 0 };
        memory.advise_page_size(0..MAPPING_BYTES, false);
        memory.resize(page_count)?;
        Ok(memory)
    }

    pub fn mapping(&self) -> &Arc<Mapping> {
        &self.mapping
    }

    #[inline]
    pub fn as_ptr(&self) -> *mut u8 {
        self.get_pointer(0)
    }

    /// The number of accessible guest pages.
    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    /// Adds pages of zeros, or releases the pages from `page_count` on.
    #[inline]
    pub fn resize(&mut self, page_count: u32) -> Result<(), TurnFailure> {
        if page_count == self.page_count {
            return Ok(());
        }
        assert!(page_count <= MAX_PAGE_COUNT, "page count {page_count} exceeds the address space");
        let [old_end, new_end] = [self.page_count, page_count].map(|count| count as usize * PAGE_BYTES);
        if new_end > old_end {
            self.allow_access(old_end..new_end)?;
        } else {
            self.free_pages(new_end..old_end);
            self.forbid_access(new_end..old_end)?;
        }
        self.page_count = page_count;
        if page_count >= MIN_HUGE_PAGE_COUNT {
            self.advise_page_size(0..MAPPING_BYTES, true);
        }
        Ok(())
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: the pages are accessible, and nothing writes to them while `self` is borrowed.
        unsafe { std::slice::from_raw_parts(self.get_pointer(0), self.page_count as usize * PAGE_BYTES) }
    }

    #[inline]
    pub fn blocks_mut(&mut self) -> &mut [Block] {
        // SAFETY: the pages are accessible, and nothing else uses them while `self` is mutably borrowed.
        unsafe { std::slice::from_raw_parts_mut(self.get_pointer(0), self.page_count as usize * BLOCKS_PER_PAGE) }
    }

    #[inline]
    pub fn prefetch_block(&self, block_index: usize) {
        prefetch_line(self.get_pointer::<u8>(block_index * size_of::<Block>()));
    }

    #[inline]
    fn get_pointer<T>(&self, offset: usize) -> *mut T {
        ptr::with_exposed_provenance_mut(self.address + offset)
    }

    fn allow_access(&mut self, range: Range<usize>) -> Result<(), TurnFailure> {
        // SAFETY: the range lies within the mapping.
        unsafe { mm::mprotect(self.get_pointer(range.start), range.len(), MprotectFlags::READ | MprotectFlags::WRITE) }
            .map_err(|error| describe_error("mprotect", error))
    }

    /// Frees the physical pages of `range` in steps. `mmap` would hold the address space's lock for all of them, and so
    /// block every thread that maps or grows a heap meanwhile.
    fn free_pages(&mut self, range: Range<usize>) {
        for start in range.clone().step_by(FREE_STEP_BYTES) {
            let length = FREE_STEP_BYTES.min(range.end - start);
            // SAFETY: the range lies within the mapping, and the mutable borrow excludes references into it.
            _ = unsafe { mm::madvise(self.get_pointer(start), length, FREE_ADVICE) };
        }
    }

    /// The pages hold zeros when they become accessible again.
    fn forbid_access(&mut self, range: Range<usize>) -> Result<(), TurnFailure> {
        // SAFETY: the range lies within the mapping, and the mutable borrow excludes references into it.
        unsafe {
            mm::mmap_anonymous(
                self.get_pointer(range.start),
                range.len(),
                ProtFlags::empty(),
                MAPPING_FLAGS | MapFlags::FIXED,
            )
        }
        .map_err(|error| describe_error("mmap", error))?;
        self.advise_page_size(range, false);
        Ok(())
    }

    /// Huge pages save TLB misses in a large heap, but would waste memory in a small one.
    #[cfg(target_os = "linux")]
    fn advise_page_size(&mut self, range: Range<usize>, is_huge: bool) {
        let advice = if is_huge { mm::Advice::LinuxHugepage } else { mm::Advice::LinuxNoHugepage };
        // SAFETY: the advice changes no content. It fails harmlessly on a kernel without huge pages.
        _ = unsafe { mm::madvise(self.get_pointer(range.start), range.len(), advice) };
    }

    #[cfg(not(target_os = "linux"))]
    fn advise_page_size(&mut self, _range: Range<usize>, _is_huge: bool) {}
}

impl ControlMemory {
    pub fn new() -> Result<Self, TurnFailure> {
        let mut memory = GuestMemory::new(0)?;
        memory.allow_access(0..CONTROL_BYTES)?;
        Ok(Self(memory))
    }
}

impl<'a> TurnMemory<'a> {
    #[inline]
    pub fn new(guest: &'a mut GuestMemory, control: &'a mut ControlMemory) -> Self {
        Self { guest, control }
    }

    #[inline]
    pub fn reborrow(&mut self) -> TurnMemory<'_> {
        TurnMemory { guest: self.guest, control: self.control }
    }

    pub fn control_mapping(&self) -> &Arc<Mapping> {
        self.control.0.mapping()
    }

    #[inline]
    pub fn control_pointer(&self) -> *mut u8 {
        self.control.0.as_ptr()
    }

    #[inline]
    pub fn view(&mut self) -> MemoryView<'_> {
        // SAFETY: the range is accessible, and nothing else uses it while `self` is mutably borrowed.
        let control = unsafe { std::slice::from_raw_parts_mut(self.control_pointer(), CONTROL_BYTES) };
        let (registers, block_states) = control.split_at_mut(BLOCK_MAP_OFFSET);
        MemoryView { registers: registers.as_chunks_mut().0, block_states, blocks: self.guest.blocks_mut() }
    }

    #[inline]
    pub fn get_register(&mut self, register: usize) -> i64 {
        i64::from_le_bytes(self.view().registers[register])
    }

    #[inline]
    pub fn set_register(&mut self, register: usize, value: i64) {
        self.view().registers[register] = value.to_le_bytes();
    }
}

fn describe_error(system_call: &str, error: rustix::io::Errno) -> TurnFailure {
    TurnFailure::Internal(format!("{system_call} of guest memory with {} mappings: {error}", get_mapping_count()))
}
