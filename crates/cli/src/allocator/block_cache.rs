//! Reuses each thread's last freed small blocks, which are still in the processor's cache.
//!
//! `mimalloc` reuses a freed block only after all other free blocks of its page. A worker's turns evict those meanwhile,
//! so nearly every allocation would miss the cache (journal/cache-misses.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The difference between the sizes of two classes. It is also the largest cached alignment.
const CLASS_STEP_BYTES: usize = 8;
const CLASS_COUNT: usize = 32;
const MAX_CLASS_BLOCK_COUNT: usize = 16;

pub struct CachingAllocator;

/// The first word of each block points to the next.
struct FreeList {
    first_block: Cell<*mut u8>,
    block_count: Cell<usize>,
}

struct BlockCache([FreeList; CLASS_COUNT]);

thread_local! {
    static CACHE: BlockCache = const {
        BlockCache([const { FreeList { first_block: Cell::new(ptr::null_mut()), block_count: Cell::new(0) } }; _])
    };
}

#[inline(always)]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / CLASS_STEP_BYTES;
    (class < CLASS_COUNT && layout.align() <= CLASS_STEP_BYTES).then_some(class)
}

#[inline(always)]
fn get_class_layout(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES).expect("the step is a power of two")
}

impl FreeList {
    #[inline(always)]
    fn pop_block(&self) -> Option<*mut u8> {
        self.block_count.set(self.block_count.get().checked_sub(1)?);
        let block = self.first_block.get();
        // SAFETY: the list was not empty, and `push_block` wrote the link into a block that the list still owns.
        self.first_block.set(unsafe { block.cast::<*mut u8>().read() });
        Some(block)
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    ///
    /// `block` must be an unused allocation of [`MiMalloc`] with the layout of the list's class.
    #[inline(always)]
    unsafe fn push_block(&self, block: *mut u8) -> bool {
        let has_space = self.block_count.get() < MAX_CLASS_BLOCK_COUNT;
        if has_space {
            // SAFETY: every class has the size and the alignment for a pointer.
            unsafe { block.cast::<*mut u8>().write(self.first_block.replace(block)) };
            self.block_count.set(self.block_count.get() + 1);
        }
        has_space
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for (class, list) in self.0.iter().enumerate() {
            while let Some(block) = list.pop_block() {
                // SAFETY: the list owned the block, which has its class's layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

// SAFETY: a layout with a class is always served by a block of `MiMalloc` with that class's layout, which covers it. A block
// is in at most one list, from its deallocation to its next allocation. All other layouts go to `MiMalloc` unchanged.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        let cached_block = class.and_then(|class| CACHE.try_with(|cache| cache.0[class].pop_block()).ok()?);
        // SAFETY: the size is not zero.
        cached_block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, get_class_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        unsafe { MiMalloc.alloc_zeroed(find_class(layout).map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = find_class(layout);
        // SAFETY: the caller no longer uses the block, which was allocated with this layout or with that of its class.
        unsafe {
            if class.is_none_or(|class| CACHE.try_with(|cache| cache.0[class].push_block(block)) != Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, get_class_layout));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and that `block` holds `layout.size()` bytes.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if find_class(layout).or(find_class(new_layout)).is_none() {
                return MiMalloc.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_the_last_freed_block_of_a_class() {
        let first = std::hint::black_box(Vec::<u8>::with_capacity(33));
        let address = first.as_ptr().addr();
        drop(first);
        let second = std::hint::black_box(Vec::<u64>::with_capacity(5));
        assert_eq!(second.as_ptr().addr(), address);
    }

    #[test]
    fn blocks_keep_their_content_through_every_size_and_across_threads() {
        let create_vectors = || {
            Vec::from_iter((1..2 * CLASS_COUNT * CLASS_STEP_BYTES).map(|length| {
                let mut vector = vec![length as u8; length / 2];
                vector.resize(length, length as u8);
                vector.shrink_to_fit();
                vector
            }))
        };
        for _ in 0..2 * MAX_CLASS_BLOCK_COUNT {
            for vector in std::thread::spawn(create_vectors).join().unwrap().into_iter().chain(create_vectors()) {
                assert!(vector.iter().all(|&byte| byte == vector.len() as u8));
            }
        }
    }
}
