//! Compacts patches with one expand or compress instruction per record.
//!
//! The portable loop over a record's words mispredicts its exit on most records. See `journal/page-store.md`.
#![allow(unsafe_code)]

use std::arch::x86_64::{
    _mm512_loadu_epi32, _mm512_mask_expandloadu_epi32, _mm512_maskz_compress_epi32, _mm512_storeu_epi32,
};

use kenvat_protocol::patch::{BLOCK_BYTES, WORD_BYTES};

use super::Combiner;

/// Appends the result to `combiner.output`. Returns false if the processor lacks AVX-512 or a patch is malformed.
pub fn try_compact_patches<'a>(combiner: &mut Combiner, mut patches: impl Iterator<Item = &'a [u8]>) -> bool {
    if !(is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt")) {
        return false;
    }
    // SAFETY: The processor has both target features.
    unsafe {
        let is_valid = patches.all(|patch| add_patch(combiner, patch).is_some());
        write_records(combiner);
        is_valid
    }
}

fn get_data_length(word_mask: u16) -> usize {
    word_mask.count_ones() as usize * WORD_BYTES
}

#[target_feature(enable = "avx512f,popcnt")]
fn add_patch(combiner: &mut Combiner, mut patch: &[u8]) -> Option<()> {
    let blocks = combiner.page.as_chunks_mut::<BLOCK_BYTES>().0;
    while !patch.is_empty() {
        let header = patch.split_off(..4)?.as_chunks().0;
        let (block_index, word_mask) = (usize::from(u16::from_le_bytes(header[0])), u16::from_le_bytes(header[1]));
        let data = patch.split_off(..get_data_length(word_mask))?;
        let block = blocks.get_mut(block_index)?.as_mut_ptr().cast();
        // SAFETY: `block` has 64 bytes, and the expanding load reads one word per mask bit, which is all of `data`.
        unsafe {
            let words = _mm512_mask_expandloadu_epi32(_mm512_loadu_epi32(block), word_mask, data.as_ptr().cast());
            _mm512_storeu_epi32(block, words);
        }
        combiner.written_words.insert_words(block_index, word_mask);
    }
    Some(())
}

#[target_feature(enable = "avx512f,popcnt")]
fn write_records(Combiner { page, written_words, output }: &mut Combiner) {
    let blocks = page.as_chunks::<BLOCK_BYTES>().0;
    written_words.drain_blocks(|block_index, word_mask| {
        let mut words = blocks[block_index];
        let pointer = words.as_mut_ptr().cast();
        // SAFETY: `words` has 64 bytes.
        unsafe { _mm512_storeu_epi32(pointer, _mm512_maskz_compress_epi32(word_mask, _mm512_loadu_epi32(pointer))) };
        output.extend_from_slice(&(block_index as u32 | u32::from(word_mask) << 16).to_le_bytes());
        // Appending all 64 bytes takes one store.
        output.extend_from_slice(&words);
        output.truncate(output.len() - BLOCK_BYTES + get_data_length(word_mask));
    });
}
