//! Reduces the versions of one key to a single operation.
//!
//! Versions are listed from newest to oldest, and all but the oldest are patches.

#[cfg(target_arch = "x86_64")]
mod avx512;

use kenvat_protocol::patch::{BLOCK_BYTES, BLOCKS_PER_PAGE, PAGE_BYTES, apply_patch, write_record};
use kenvat_protocol::state::Operation;

fn iter_values<'a>(versions: &[Operation<'a>]) -> impl Iterator<Item = &'a [u8]> + Clone {
    versions.iter().rev().map(|version| version.value())
}

/// Returns the operation for a combined `value`. It replaces older versions unless `oldest_version` is a patch.
pub fn wrap_value<'a>(oldest_version: Operation<'_>, value: &'a [u8]) -> Operation<'a> {
    if oldest_version.is_patch() { Operation::Patch(value) } else { Operation::Put(value) }
}

/// Combines `versions` without decoding them, which suits a reader that applies the result once.
pub fn concatenate_versions<'a>(versions: &[Operation<'a>], buffer: &'a mut Vec<u8>) -> Operation<'a> {
    let [_, .., oldest_version] = *versions else { return versions[0] };
    buffer.clear();
    iter_values(versions).for_each(|value| buffer.extend_from_slice(value));
    wrap_value(oldest_version, buffer)
}

/// Combines versions so that the result holds each word once.
pub struct Combiner {
    page: Box<[u8; PAGE_BYTES]>,
    written_words: WordSet,
    output: Vec<u8>,
}

struct WordSet {
    word_masks: [u16; BLOCKS_PER_PAGE],
    /// One bit per block whose word mask is in use.
    used_blocks: [u64; BLOCKS_PER_PAGE / 64],
}

impl WordSet {
    #[inline(always)]
    fn insert_words(&mut self, block_index: usize, word_mask: u16) {
        self.word_masks[block_index] |= word_mask;
        self.used_blocks[block_index / 64] |= 1 << (block_index % 64);
    }

    /// Empties the set, and passes each block index and word mask to `visit_block`.
    #[inline(always)]
    fn drain_blocks(&mut self, mut visit_block: impl FnMut(usize, u16)) {
        for (group_index, bits) in self.used_blocks.iter_mut().enumerate() {
            let mut bits = std::mem::take(bits);
            while bits != 0 {
                let block_index = group_index * 64 + bits.trailing_zeros() as usize;
                visit_block(block_index, std::mem::take(&mut self.word_masks[block_index]));
                bits &= bits - 1;
            }
        }
    }
}

impl Combiner {
    pub fn new() -> Self {
        let written_words = WordSet { word_masks: [0; _], used_blocks: [0; _] };
        Self { page: Box::new([0; _]), written_words, output: Vec::new() }
    }

    #[inline]
    pub fn combine_versions<'a>(&'a mut self, versions: &[Operation<'a>]) -> Operation<'a> {
        let [_, .., oldest_version] = *versions else { return versions[0] };
        wrap_value(oldest_version, self.compact_patches(iter_values(versions)))
    }

    /// Returns one patch with the effect of `patches`, which are ordered from oldest to newest.
    pub fn compact_patches<'a>(&mut self, patches: impl Iterator<Item = &'a [u8]> + Clone) -> &[u8] {
        self.output.clear();
        #[cfg(target_arch = "x86_64")]
        if avx512::try_compact_patches(self, patches.clone()) {
            return &self.output;
        }
        self.compact_patches_portably(patches)
    }

    fn compact_patches_portably<'a>(&mut self, patches: impl Iterator<Item = &'a [u8]> + Clone) -> &[u8] {
        let Self { page, written_words, output } = self;
        let add_patch = |patch| apply_patch(patch, page, |index, mask| written_words.insert_words(index, mask));
        let result = patches.clone().try_for_each(add_patch);
        output.clear();
        let blocks = page.as_chunks::<BLOCK_BYTES>().0;
        written_words.drain_blocks(|index, mask| write_record(output, index as u16, mask, &blocks[index]));
        // Every replica holds the same malformed patch, so it is no reason to discard this one.
        if result.is_err() {
            output.clear();
            patches.for_each(|patch| output.extend_from_slice(patch));
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn gives_the_same_result_with_and_without_vector_instructions() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut combiner = Combiner::new();
        for _ in 0..5000 {
            let mut patch = Vec::new();
            for _ in 0..random.random_range(1..12) {
                let block_index = [0, 1, 1, 2, 63, 64, 64, 1023, 1023, 1024][random.random_range(0..10)];
                let word_mask = [0, u16::MAX, random.random(), random.random()][random.random_range(0..4)];
                write_record(&mut patch, block_index, word_mask, &random.random());
            }
            patch.truncate(patch.len() - usize::from(random.random_ratio(1, 10)));
            let expected = combiner.compact_patches_portably([patch.as_slice()].into_iter()).to_vec();
            assert_eq!(combiner.compact_patches([patch.as_slice()].into_iter()), expected);
        }
    }
}
