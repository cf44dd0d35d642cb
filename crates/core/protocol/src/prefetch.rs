//! Loads memory into the processor's cache ahead of its use. `journal/cache-misses.md` has the measurements.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

/// The messages whose records are loaded together. A core has about as many cache misses in flight.
pub const LOOKAHEAD_COUNT: usize = 16;

/// The keys that such messages will look up. A loop that only looks them up overlaps its misses, although a hash table offers
/// no address to prefetch.
pub type Lookahead<T> = smallvec::SmallVec<[T; 2 * LOOKAHEAD_COUNT]>;

/// Starts to load the cache line at `pointer`, so that its cache and TLB misses overlap with other work.
#[inline(always)]
pub fn prefetch_line<T>(pointer: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is harmless.
    unsafe {
        _mm_prefetch::<_MM_HINT_T0>(pointer.cast())
    };
    #[cfg(not(target_arch = "x86_64"))]
    let _ = pointer;
}

/// Prefetches the first 8 KiB of `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, misalignment) = (std::ptr::from_ref(value).cast::<u8>(), std::ptr::from_ref(value).addr() % 64);
    for offset in (0..misalignment + size_of_val(value).min(8 << 10)).step_by(64) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}
