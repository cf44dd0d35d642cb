//! Reduces the versions of one key to a single operation.
//!
//! Versions are listed from newest to oldest, and all but the oldest are patches.

use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::patch::{BLOCK_BYTES, BLOCKS_PER_PAGE, PAGE_BYTES, apply_patch, write_record};
use kenvat_protocol::state::Operation;

fn iter_values<'a>(versions: &[Operation<'a>]) -> impl Iterator<Item = &'a [u8]> {
    versions.iter().rev().map(|version| version.value())
}

/// The result replaces older versions unless the oldest of `versions` is itself a patch.
fn wrap_value<'a>(versions: &[Operation<'_>], value: &'a [u8]) -> Operation<'a> {
    if versions.last().is_some_and(Operation::is_patch) { Operation::Patch(value) } else { Operation::Put(value) }
}

/// Combines `versions` without decoding them, which suits a reader that applies the result once.
pub fn concatenate_versions<'a>(versions: &[Operation<'a>], buffer: &'a mut Vec<u8>) -> Operation<'a> {
    if let [version] = versions {
        return *version;
    }
    buffer.clear();
    iter_values(versions).for_each(|value| buffer.extend_from_slice(value));
    wrap_value(versions, buffer)
}

/// Combines versions so that the result holds each word once.
pub struct Combiner {
    page: Box<[u8; PAGE_BYTES]>,
    word_masks: Box<[u16; BLOCKS_PER_PAGE]>,
    /// One bit per block whose word mask is in use.
    touched_blocks: [u64; BLOCKS_PER_PAGE / 64],
    output: Vec<u8>,
}

impl Combiner {
    pub fn new() -> Self {
        Self { page: Box::new([0; _]), word_masks: Box::new([0; _]), touched_blocks: [0; _], output: Vec::new() }
    }

    #[inline]
    pub fn combine_versions<'a>(&'a mut self, versions: &[Operation<'a>]) -> Operation<'a> {
        if let [version] = versions {
            return *version;
        }
        let result = iter_values(versions).try_for_each(|patch| self.add_patch(patch));
        self.drain_page();
        match result {
            Ok(()) => wrap_value(versions, &self.output),
            // Every replica holds the same malformed patch, so it is no reason to discard this one.
            Err(_) => concatenate_versions(versions, &mut self.output),
        }
    }

    fn add_patch(&mut self, patch: &[u8]) -> Result<(), DecodeError> {
        apply_patch(patch, &mut self.page, |block_index, word_mask| {
            self.word_masks[block_index] |= word_mask;
            self.touched_blocks[block_index / 64] |= 1 << (block_index % 64);
        })
    }

    fn drain_page(&mut self) {
        self.output.clear();
        let blocks = self.page.as_chunks::<BLOCK_BYTES>().0;
        for (group_index, bits) in self.touched_blocks.iter_mut().enumerate() {
            while *bits != 0 {
                let block_index = group_index * 64 + bits.trailing_zeros() as usize;
                let word_mask = std::mem::take(&mut self.word_masks[block_index]);
                write_record(&mut self.output, block_index as u16, word_mask, &blocks[block_index]);
                *bits &= *bits - 1;
            }
        }
    }
}
