//! A bump allocator with a LIFO free list per size class.
//!
//! Every heap word that a turn changes is replicated, so the allocator changes few: one to allocate and two to free.
//! LIFO reuse also puts a record where a similar one was, whose equal words then do not change. Blocks are never split
//! or merged, so the heap is the sum of each class's peak.
#![allow(unsafe_code)]

const ALIGNMENT_BYTES: usize = 8;
/// Up to this size every multiple of the alignment is a class. Above it, there are four classes per doubling.
const MAX_SMALL_BYTES: usize = 256;
const SMALL_CLASS_COUNT: usize = MAX_SMALL_BYTES / ALIGNMENT_BYTES;
const CLASS_COUNT: usize = 128;

/// Returns the class index and the block size for a non-zero `size` of at most 2 GiB.
#[inline(always)]
fn select_class(size: usize) -> (usize, usize) {
    let last_offset = size.wrapping_sub(1);
    if last_offset < MAX_SMALL_BYTES {
        return (last_offset / ALIGNMENT_BYTES, (last_offset | (ALIGNMENT_BYTES - 1)) + 1);
    }
    let shift = last_offset.ilog2() - 2;
    let doubling_count = (last_offset.ilog2() - MAX_SMALL_BYTES.ilog2()) as usize;
    (SMALL_CLASS_COUNT + 4 * doubling_count + (last_offset >> shift & 3), ((last_offset >> shift) + 1) << shift)
}

#[cfg(target_arch = "wasm32")]
mod global {
    use core::alloc::{GlobalAlloc, Layout};
    use core::arch::wasm32;
    use core::cell::Cell;
    use core::ptr;

    use super::{ALIGNMENT_BYTES, CLASS_COUNT, select_class};
    use crate::local::VatLocal;

    const PAGE_BYTES: usize = 65_536;

    unsafe extern "C" {
        /// The linker's symbol for the end of the static data.
        static __heap_base: u8;
    }

    struct Allocator {
        /// The end of the last block, or zero before the first allocation.
        end_address: Cell<usize>,
        /// The first word of a free block points to the next one.
        free_lists: [Cell<*mut u8>; CLASS_COUNT],
    }

    #[global_allocator]
    static ALLOCATOR: VatLocal<Allocator> = VatLocal::new(Allocator {
        end_address: Cell::new(0),
        free_lists: [const { Cell::new(ptr::null_mut()) }; CLASS_COUNT],
    });

    #[cold]
    #[inline(never)]
    fn extend_heap(size: usize, alignment: usize) -> Option<ptr::NonNull<u8>> {
        let start = ALLOCATOR.end_address.get().max((&raw const __heap_base).addr());
        let start = start.checked_next_multiple_of(alignment.max(ALIGNMENT_BYTES))?;
        let end = start.checked_add(select_class(size).1)?;
        let missing_page_count = end.div_ceil(PAGE_BYTES).saturating_sub(wasm32::memory_size(0));
        if missing_page_count > 0 && wasm32::memory_grow(0, missing_page_count) == usize::MAX {
            return None;
        }
        ALLOCATOR.end_address.set(end);
        ptr::NonNull::new(ptr::with_exposed_provenance_mut(start))
    }

    #[inline(never)]
    fn allocate_block(size: usize, alignment: usize) -> *mut u8 {
        let free_list = &ALLOCATOR.free_lists[select_class(size).0 % CLASS_COUNT];
        let block = free_list.get();
        if block.is_null() || block.addr() & alignment.wrapping_sub(1) != 0 {
            return extend_heap(size, alignment).map_or(ptr::null_mut(), ptr::NonNull::as_ptr);
        }
        // SAFETY: `free_block` wrote the link into this free block.
        free_list.set(unsafe { block.cast::<*mut u8>().read() });
        block
    }

    /// # Safety
    ///
    /// `block` must come from `allocate_block` with the same `size`, and must not be used again.
    #[inline(never)]
    unsafe fn free_block(block: *mut u8, size: usize) {
        let free_list = &ALLOCATOR.free_lists[select_class(size).0 % CLASS_COUNT];
        // SAFETY: every block has the size and alignment of a pointer.
        unsafe { block.cast::<*mut u8>().write(free_list.replace(block)) };
    }

    // SAFETY: blocks are disjoint, aligned and as large as any size of their class, and each is either allocated or in
    // one free list.
    unsafe impl GlobalAlloc for VatLocal<Allocator> {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            allocate_block(layout.size(), layout.align())
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the contract of `dealloc` is that of `free_block`.
            unsafe { free_block(block, layout.size()) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_are_dense_and_waste_at_most_a_quarter() {
        let (mut smallest_size, mut expected_class) = (1, 0);
        while smallest_size <= 1 << 31 {
            let (class, block_bytes) = select_class(smallest_size);
            assert_eq!(class, expected_class);
            assert_eq!(select_class(block_bytes), (class, block_bytes));
            assert!(block_bytes.is_multiple_of(ALIGNMENT_BYTES));
            assert!(block_bytes - smallest_size <= (smallest_size / 4).max(ALIGNMENT_BYTES));
            (smallest_size, expected_class) = (block_bytes + 1, class + 1);
        }
        assert!(expected_class <= CLASS_COUNT);
    }
}
