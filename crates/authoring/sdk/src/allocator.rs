//! A bump allocator with a LIFO free list per size class.
//!
//! Every heap word that a turn changes is replicated, so the allocator changes few: one to allocate and two to free.
//! LIFO reuse also puts a record where a similar one was, whose equal words then do not change. Blocks of up to 16 KiB
//! are never split or merged. Larger ones are, so that inputs of many sizes do not each leave a block behind.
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
    /// A larger block is freed to [`Allocator::free_ranges`].
    const MAX_CLASS_BYTES: usize = 16 << 10;

    /// The start of free memory that any class can use.
    #[repr(C)]
    struct FreeRange {
        next: Link,
        size: Cell<usize>,
    }

    type Link = Cell<*mut FreeRange>;

    unsafe extern "C" {
        /// The linker's symbol for the end of the static data.
        static __heap_base: u8;
    }

    struct Allocator {
        /// The end of the last block, or zero before the first allocation.
        end_address: Cell<usize>,
        /// The first word of a free block points to the next one.
        free_lists: [Cell<*mut u8>; CLASS_COUNT],
        /// In ascending order. No range touches another one or `end_address`.
        free_ranges: Link,
    }

    #[global_allocator]
    static ALLOCATOR: VatLocal<Allocator> = VatLocal::new(Allocator {
        end_address: Cell::new(0),
        free_lists: [const { Cell::new(ptr::null_mut()) }; CLASS_COUNT],
        free_ranges: Cell::new(ptr::null_mut()),
    });

    fn follow_link(link: &Link) -> Option<&'static FreeRange> {
        // SAFETY: a link is null or points to a header that `write_range` wrote into memory that is still free.
        unsafe { link.get().as_ref() }
    }

    /// # Safety
    ///
    /// The `size` bytes at `address` must be free and in no other range. Both must be positive multiples of the alignment.
    unsafe fn write_range(link: &Link, address: usize, size: usize, next: *mut FreeRange) {
        link.set(ptr::with_exposed_provenance_mut(address));
        // SAFETY: a header has the size of the alignment.
        unsafe { link.get().write(FreeRange { next: Cell::new(next), size: Cell::new(size) }) };
    }

    /// Cuts a block from the first range that is large enough.
    fn take_from_range(block_bytes: usize) -> Option<ptr::NonNull<u8>> {
        let mut link = &ALLOCATOR.free_ranges;
        loop {
            let (range, block) = (follow_link(link)?, link.get().cast::<u8>());
            let (size, next) = (range.size.get(), range.next.get());
            if size > block_bytes {
                // SAFETY: the rest of the range stays free.
                unsafe { write_range(link, block.addr() + block_bytes, size - block_bytes, next) };
                return ptr::NonNull::new(block);
            } else if size == block_bytes {
                link.set(next);
                return ptr::NonNull::new(block);
            } else if size <= MAX_CLASS_BYTES {
                // A remainder joins the largest class that it can hold, so that no search passes it again.
                link.set(next);
                // SAFETY: the range is free, and at least as large as a block of that class.
                unsafe { push_free_block(block, select_class(size + 1).0 - 1) };
            } else {
                link = &range.next;
            }
        }
    }

    /// # Safety
    ///
    /// See [`write_range`].
    #[cold]
    #[inline(never)]
    unsafe fn free_range(mut start: usize, size: usize) {
        let (mut link, mut end) = (&ALLOCATOR.free_ranges, start + size);
        while let Some(range) = follow_link(link).filter(|_| link.get().addr() <= end) {
            let (range_start, range_end) = (link.get().addr(), link.get().addr() + range.size.get());
            if range_end < start {
                link = &range.next;
            } else {
                (start, end) = (start.min(range_start), end.max(range_end));
                link.set(range.next.get());
            }
        }
        if end == ALLOCATOR.end_address.get() {
            ALLOCATOR.end_address.set(start);
        } else {
            // SAFETY: the memory is the caller's block, and the ranges next to it, which are unlinked.
            unsafe { write_range(link, start, end - start, link.get()) };
        }
    }

    /// # Safety
    ///
    /// `block` must be free, aligned and at least as large as the blocks of `class`.
    #[inline(always)]
    unsafe fn push_free_block(block: *mut u8, class: usize) {
        // SAFETY: every block has the size and alignment of a pointer.
        unsafe { block.cast::<*mut u8>().write(ALLOCATOR.free_lists[class % CLASS_COUNT].replace(block)) };
    }

    #[cold]
    #[inline(never)]
    fn extend_heap(size: usize) -> Option<ptr::NonNull<u8>> {
        if let Some(block) = take_from_range(select_class(size).1) {
            return Some(block);
        }
        let start = ALLOCATOR.end_address.get().max((&raw const __heap_base).addr());
        let start = start.checked_next_multiple_of(ALIGNMENT_BYTES)?;
        let end = start.checked_add(select_class(size).1)?;
        let missing_page_count = end.div_ceil(PAGE_BYTES).saturating_sub(wasm32::memory_size(0));
        if missing_page_count > 0 && wasm32::memory_grow(0, missing_page_count) == usize::MAX {
            return None;
        }
        ALLOCATOR.end_address.set(end);
        ptr::NonNull::new(ptr::with_exposed_provenance_mut(start))
    }

    #[inline(never)]
    fn allocate_block(size: usize) -> *mut u8 {
        let free_list = &ALLOCATOR.free_lists[select_class(size).0 % CLASS_COUNT];
        let block = free_list.get();
        if block.is_null() {
            return extend_heap(size).map_or(ptr::null_mut(), ptr::NonNull::as_ptr);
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
        let (class, block_bytes) = select_class(size);
        // SAFETY: the caller gives up the block, whose size is that of its class.
        unsafe {
            if size > MAX_CLASS_BYTES {
                free_range(block.expose_provenance(), block_bytes)
            } else {
                push_free_block(block, class)
            }
        }
    }

    /// Places a value whose alignment exceeds [`ALIGNMENT_BYTES`] within an ordinary block that is larger by that alignment.
    /// The word before the value points to the block.
    #[cold]
    #[inline(never)]
    fn allocate_aligned_block(layout: Layout) -> *mut u8 {
        let block = allocate_block(layout.size() + layout.align());
        if block.is_null() {
            return block;
        }
        let value = block.map_addr(|address| (address | (layout.align() - 1)) + 1);
        // SAFETY: `value` is between `ALIGNMENT_BYTES` and `layout.align()` bytes into the block.
        unsafe { value.cast::<*mut u8>().sub(1).write(block) };
        value
    }

    // SAFETY: blocks are disjoint, aligned and as large as any size of their class, and each is either allocated, in
    // one free list or in one range.
    unsafe impl GlobalAlloc for VatLocal<Allocator> {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            if layout.align() <= ALIGNMENT_BYTES {
                allocate_block(layout.size())
            } else {
                allocate_aligned_block(layout)
            }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the contract of `dealloc` is that of `free_block`, and `layout` selects the function that allocated it.
            unsafe {
                if layout.align() <= ALIGNMENT_BYTES {
                    free_block(block, layout.size())
                } else {
                    free_block(block.cast::<*mut u8>().sub(1).read(), layout.size() + layout.align())
                }
            }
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
