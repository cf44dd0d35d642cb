//! The global allocator. `journal/allocator.md` has the measurements behind its setting.
#![allow(unsafe_code)]

mod block_cache;

#[global_allocator]
static ALLOCATOR: block_cache::CachingAllocator = block_cache::CachingAllocator;

/// `mi_option_minimal_purge_size` in `mimalloc.h`. The bindings omit it, which is why their version is pinned.
const MINIMAL_PURGE_SIZE_OPTION: libmimalloc_sys::mi_option_t = 44;
const HUGE_PAGE_KIB: std::ffi::c_long = 2048;
/// `mi_option_purge_delay`.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// Longer than the time between two flushes of a busy worker's memtables, whose buffers the next flush reuses.
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Returns free memory to the kernel only in whole huge pages. The default of 64 KiB splits most of them.
/// It does so only for memory that stays unused, because the kernel must zero each page that is needed again.
pub fn preserve_huge_pages() {
    // SAFETY: the function only stores an integer in a table, after checking the index. It is not thread-safe, and
    // `main` calls this before it starts any thread.
    unsafe {
        libmimalloc_sys::mi_option_set_default(MINIMAL_PURGE_SIZE_OPTION, HUGE_PAGE_KIB);
        libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS);
    }
}
