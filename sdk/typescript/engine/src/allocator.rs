//! An allocator whose memory after a temporary allocation equals its memory before it, so that a turn replicates nothing
//! for its garbage.
//!
//! The heap is a sequence of runs of 1 KiB units. A run is free, holds one large allocation, or is a slab of small ones
//! with an occupancy mask. All free memory is zero, except for the header of each free run.

use core::alloc::{GlobalAlloc, Layout};
use core::arch::wasm32;
use core::cell::Cell;
use core::ffi::c_void;
use core::ptr;

use crate::VatLocal;
use crate::quickjs::AllocatorFunctions;

const UNIT_BYTES: usize = 1024;
const PAGE_BYTES: usize = 65_536;
const HEADER_BYTES: usize = size_of::<Run>();
const SLAB_BYTES: usize = UNIT_BYTES - HEADER_BYTES;
const ALIGNMENT: usize = 8;
/// A slab has at most 64 items.
const MIN_ITEM_BYTES: usize = 16;
const MAX_ITEM_BYTES: usize = SLAB_BYTES / 2;
/// Larger items share a size with all others of which a slab holds as many.
const MAX_EXACT_ITEM_BYTES: usize = 96;
const MAX_ALLOCATION_BYTES: usize = 1 << 31;
/// The `item_bytes` of a free run.
const FREE: usize = 0;

type Link = Cell<Option<&'static Run>>;

#[repr(C)]
struct Run {
    /// The free items of a slab.
    free_mask: Cell<u64>,
    /// The neighbors in a list of free runs, or of slabs with a free item.
    next: Link,
    previous: Link,
    item_bytes: Cell<usize>,
    size_bytes: Cell<usize>,
    /// The size of the preceding run if that is free, and otherwise zero.
    preceding_free_bytes: Cell<usize>,
    /// The capacity of a slab.
    item_count: Cell<u32>,
}

struct Heap {
    /// Where the unused memory starts. No free run precedes it.
    end: Cell<usize>,
    /// By `item_bytes / ALIGNMENT`.
    slabs: [Link; MAX_ITEM_BYTES / ALIGNMENT + 1],
    /// By the base-2 logarithm of the unit count.
    free_runs: [Link; 22],
    /// The non-empty lists of `free_runs`.
    free_run_mask: Cell<u32>,
}

static HEAP: VatLocal<Heap> = VatLocal(Heap {
    end: Cell::new(0),
    slabs: [const { Cell::new(None) }; _],
    free_runs: [const { Cell::new(None) }; _],
    free_run_mask: Cell::new(0),
});

unsafe extern "C" {
    static __heap_base: u8;
}

impl Run {
    fn from_address(address: usize) -> &'static Self {
        // SAFETY: each caller passes the start of a unit of the heap, whose memory is never returned. Zeros are a valid run.
        unsafe { &*ptr::with_exposed_provenance(address) }
    }

    fn from_allocation(pointer: *mut u8) -> &'static Self {
        Self::from_address(pointer.addr() & !(UNIT_BYTES - 1))
    }

    fn address(&self) -> usize {
        ptr::from_ref(self).addr()
    }

    fn link_into(&'static self, list: &Link) {
        self.next.set(list.replace(Some(self)));
        self.next.get().inspect(|next| next.previous.set(Some(self)));
    }

    fn unlink_from(&self, list: &Link) {
        let (previous, next) = (self.previous.take(), self.next.take());
        previous.map_or(list, |previous| &previous.next).set(next);
        next.inspect(|next| next.previous.set(previous));
    }

    fn get_list_index(&self) -> usize {
        (self.size_bytes.get() / UNIT_BYTES).ilog2() as usize
    }

    /// Removes a free run, whose memory becomes all zeros. Returns its size.
    fn take_free_run(&self) -> usize {
        let (index, size_bytes) = (self.get_list_index(), self.size_bytes.get());
        self.unlink_from(&HEAP.free_runs[index]);
        HEAP.free_run_mask.update(|mask| mask & !(u32::from(HEAP.free_runs[index].get().is_none()) << index));
        Self::from_address(self.address() + size_bytes).preceding_free_bytes.set(0);
        self.size_bytes.take()
    }
}

fn add_free_run(address: usize, size_bytes: usize) {
    let run = Run::from_address(address);
    run.size_bytes.set(size_bytes);
    run.link_into(&HEAP.free_runs[run.get_list_index()]);
    HEAP.free_run_mask.update(|mask| mask | 1 << run.get_list_index());
    Run::from_address(address + size_bytes).preceding_free_bytes.set(size_bytes);
}

/// Grows the memory to at least `size_bytes`. The kernel fails the turn if that exceeds a quota.
fn reserve_memory(size_bytes: usize) {
    let missing_page_count = size_bytes.div_ceil(PAGE_BYTES).saturating_sub(wasm32::memory_size(0));
    if missing_page_count > 0 && wasm32::memory_grow(0, missing_page_count) == usize::MAX {
        report_exhaustion();
    }
}

fn report_exhaustion() -> ! {
    crate::kernel::abort_turn("an allocation exceeds the memory that a vat can have")
}

#[inline(never)]
fn allocate_run(size_bytes: usize, item_bytes: usize) -> &'static Run {
    // Every run from this list on is large enough.
    let min_index = (size_bytes / UNIT_BYTES).next_power_of_two().ilog2();
    let index = (HEAP.free_run_mask.get() >> min_index << min_index).trailing_zeros() as usize;
    let run = if let Some(run) = HEAP.free_runs.get(index).and_then(Cell::get) {
        let rest_bytes = run.take_free_run() - size_bytes;
        if rest_bytes > 0 {
            add_free_run(run.address() + size_bytes, rest_bytes);
        }
        run
    } else {
        let address = HEAP.end.get().max((&raw const __heap_base).addr().next_multiple_of(UNIT_BYTES));
        HEAP.end.set(address.checked_add(size_bytes).unwrap_or_else(|| report_exhaustion()));
        reserve_memory(HEAP.end.get());
        Run::from_address(address)
    };
    run.size_bytes.set(size_bytes);
    run.item_bytes.set(item_bytes);
    run
}

/// Merges `run`, whose content is already zero, with its free neighbors.
#[inline(never)]
fn free_run(run: &Run) {
    let (address, end) = (run.address() - run.preceding_free_bytes.take(), run.address() + run.size_bytes.take());
    run.item_bytes.set(FREE);
    run.item_count.set(0);
    run.free_mask.set(0);
    if address != run.address() {
        Run::from_address(address).take_free_run();
    }
    if end == HEAP.end.get() {
        return HEAP.end.set(address);
    }
    let following_run = Run::from_address(end);
    let following_bytes = if following_run.item_bytes.get() == FREE { following_run.take_free_run() } else { 0 };
    add_free_run(address, end + following_bytes - address);
}

#[inline(never)]
fn add_slab(item_bytes: usize) -> &'static Run {
    let slab = allocate_run(UNIT_BYTES, item_bytes);
    slab.item_count.set((SLAB_BYTES / item_bytes) as u32);
    slab.free_mask.set((1 << slab.item_count.get()) - 1);
    slab.link_into(&HEAP.slabs[item_bytes / ALIGNMENT]);
    slab
}

/// Returns zeroed memory.
extern "C" fn allocate_memory(_: *mut c_void, size_bytes: usize) -> *mut u8 {
    if size_bytes > MAX_ITEM_BYTES {
        if size_bytes > MAX_ALLOCATION_BYTES {
            report_exhaustion();
        }
        let run_bytes = (size_bytes + HEADER_BYTES).next_multiple_of(UNIT_BYTES);
        return ptr::with_exposed_provenance_mut(allocate_run(run_bytes, size_bytes).address() + HEADER_BYTES);
    }
    let mut item_bytes = size_bytes.next_multiple_of(ALIGNMENT).max(MIN_ITEM_BYTES);
    if item_bytes > MAX_EXACT_ITEM_BYTES {
        item_bytes = (SLAB_BYTES / (SLAB_BYTES / item_bytes)) & !(ALIGNMENT - 1);
    }
    let list = &HEAP.slabs[item_bytes / ALIGNMENT];
    let slab = list.get().unwrap_or_else(|| add_slab(item_bytes));
    let mask = slab.free_mask.get();
    slab.free_mask.set(mask & (mask - 1));
    if slab.free_mask.get() == 0 {
        slab.unlink_from(list);
    }
    ptr::with_exposed_provenance_mut(slab.address() + HEADER_BYTES + mask.trailing_zeros() as usize * item_bytes)
}

extern "C" fn allocate_array(opaque: *mut c_void, count: usize, size_bytes: usize) -> *mut u8 {
    allocate_memory(opaque, count.saturating_mul(size_bytes))
}

unsafe extern "C" fn free_memory(_: *mut c_void, pointer: *mut u8) {
    if pointer.is_null() {
        return;
    }
    let run = Run::from_allocation(pointer);
    let item_bytes = run.item_bytes.get();
    // SAFETY: the allocation has that size.
    unsafe { pointer.write_bytes(0, item_bytes) };
    if item_bytes > MAX_ITEM_BYTES {
        return free_run(run);
    }
    let list = &HEAP.slabs[item_bytes / ALIGNMENT];
    let item_mask = 1 << ((pointer.addr() - run.address() - HEADER_BYTES) / item_bytes);
    if run.free_mask.replace(run.free_mask.get() | item_mask) == 0 {
        run.link_into(list);
    } else if run.free_mask.get() == (1 << run.item_count.get()) - 1 {
        run.unlink_from(list);
        free_run(run);
    }
}

unsafe extern "C" fn get_usable_size(pointer: *mut u8) -> usize {
    if pointer.is_null() { 0 } else { Run::from_allocation(pointer).item_bytes.get() }
}

unsafe extern "C" fn resize_memory(opaque: *mut c_void, pointer: *mut u8, size_bytes: usize) -> *mut u8 {
    // SAFETY: `pointer` is null or an allocation, and the new one has room for what is copied.
    unsafe {
        let old_bytes = get_usable_size(pointer);
        if !pointer.is_null() {
            let run = Run::from_allocation(pointer);
            if old_bytes > MAX_ITEM_BYTES && (old_bytes..=run.size_bytes.get() - HEADER_BYTES).contains(&size_bytes) {
                run.item_bytes.set(size_bytes);
                return pointer;
            } else if (old_bytes / 2..=old_bytes).contains(&size_bytes) {
                return pointer;
            }
        }
        let new_pointer = allocate_memory(opaque, size_bytes);
        if !pointer.is_null() {
            new_pointer.copy_from_nonoverlapping(pointer, old_bytes.min(size_bytes));
            free_memory(opaque, pointer);
        }
        new_pointer
    }
}

/// Gives up the free memory between the image's allocations. A vat's own ones are then dense, and need few stored blocks.
pub fn abandon_gaps() {
    for list in &HEAP.slabs {
        while let Some(slab) = list.get() {
            slab.unlink_from(list);
            slab.free_mask.set(0);
        }
    }
    for list in &HEAP.free_runs {
        while let Some(run) = list.get() {
            run.take_free_run();
            run.item_bytes.set(usize::MAX);
        }
    }
}

pub fn get_used_bytes() -> usize {
    HEAP.end.get()
}

pub static QUICKJS_ALLOCATOR: AllocatorFunctions = AllocatorFunctions {
    allocate_array,
    allocate: allocate_memory,
    free: free_memory,
    resize: resize_memory,
    get_usable_size,
};

struct RustAllocator;

#[global_allocator]
static RUST_ALLOCATOR: RustAllocator = RustAllocator;

// SAFETY: allocations do not overlap, and no type of this crate needs more than `ALIGNMENT`.
unsafe impl GlobalAlloc for RustAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocate_memory(ptr::null_mut(), layout.size())
    }

    unsafe fn dealloc(&self, pointer: *mut u8, _: Layout) {
        // SAFETY: the caller passes an allocation.
        unsafe { free_memory(ptr::null_mut(), pointer) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, _: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller passes an allocation.
        unsafe { resize_memory(ptr::null_mut(), pointer, size_bytes) }
    }
}

// QuickJS links the C library's allocator, which would claim the same memory.

#[unsafe(no_mangle)]
extern "C" fn malloc(size_bytes: usize) -> *mut u8 {
    allocate_memory(ptr::null_mut(), size_bytes)
}

#[unsafe(no_mangle)]
extern "C" fn calloc(count: usize, size_bytes: usize) -> *mut u8 {
    allocate_array(ptr::null_mut(), count, size_bytes)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(pointer: *mut u8, size_bytes: usize) -> *mut u8 {
    // SAFETY: the caller passes null or an allocation.
    unsafe { resize_memory(ptr::null_mut(), pointer, size_bytes) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(pointer: *mut u8) {
    // SAFETY: the caller passes null or an allocation.
    unsafe { free_memory(ptr::null_mut(), pointer) }
}
