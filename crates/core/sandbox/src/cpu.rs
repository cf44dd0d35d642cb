//! Processor-specific operations, with portable equivalents.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

pub use kenvat_protocol::prefetch::{prefetch_line, prefetch_value};

use crate::layout::Block;

/// Starts to load machine code into the second-level cache, which holds instructions too.
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[inline(always)]
pub fn prefetch_instructions(start: *const u8, size_bytes: usize) {
    for offset in (0..size_bytes.min(24 << 10)).step_by(64) {
        // SAFETY: as in `prefetch_line`.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset).cast()) };
    }
}

/// Returns a mask of the 4-byte words that differ.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn compare_words(left: &Block, right: &Block) -> u16 {
    // SAFETY: every x86-64 processor has SSE2, and any 64 bytes are four valid vectors.
    unsafe {
        let [left, right] = [left, right].map(|block| std::mem::transmute::<Block, [__m128i; 4]>(*block));
        let compare_half = |index: usize| {
            _mm_packs_epi32(
                _mm_cmpeq_epi32(left[index], right[index]),
                _mm_cmpeq_epi32(left[index + 1], right[index + 1]),
            )
        };
        !(_mm_movemask_epi8(_mm_packs_epi16(compare_half(0), compare_half(2))) as u16)
    }
}

/// Returns a mask of the 4-byte words that differ.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub fn compare_words(left: &Block, right: &Block) -> u16 {
    let word_pairs = left.as_chunks::<4>().0.iter().zip(right.as_chunks::<4>().0);
    word_pairs.enumerate().fold(0, |mask, (index, (left, right))| mask | u16::from(left != right) << index)
}
