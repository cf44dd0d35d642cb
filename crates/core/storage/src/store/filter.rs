//! A Bloom filter whose probe reads one word. It holds a table's keys, and their prefixes of table and first part.

use std::ops::RangeInclusive;

use kenvat_protocol::state::StateKey;
use serde::{Deserialize, Serialize};

/// 16 bits per element, which gives about 0.5% false positives.
const ELEMENTS_PER_WORD: usize = 4;
/// A filter takes no more keys, which bounds the memory for building it. That of a larger table answers only for prefixes.
pub const MAX_FILTERED_KEY_COUNT: u64 = 8_000_000;

/// The hash of a key or prefix. It is part of the disk format, so it does not come from a library that may change it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Probe(u64);

fn mix_hash(hash: u64, value: u64) -> u64 {
    let product = u128::from(hash ^ value) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

impl Probe {
    pub fn for_prefix(key: &StateKey) -> Self {
        Self(mix_hash(mix_hash(0x243f_6a88_85a3_08d3, key.parts[0]), key.table.into()))
    }

    pub fn for_key(key: &StateKey) -> Self {
        Self([key.parts[1], key.parts[2], 0].into_iter().fold(Self::for_prefix(key).0, mix_hash))
    }

    /// Returns `None` if the keys of `range` share no prefix.
    pub fn for_range(range: &RangeInclusive<StateKey>) -> Option<Self> {
        let (start, end) = (range.start(), range.end());
        if start == end {
            return Some(Self::for_key(start));
        }
        (start.table == end.table && start.parts[0] == end.parts[0]).then(|| Self::for_prefix(start))
    }

    fn get_mask(self) -> u64 {
        (0..5).fold(0, |mask, index| mask | 1 << (self.0 >> (6 * index) & 63))
    }

    fn get_word_index(self, word_count: usize) -> usize {
        (((self.0 >> 32) * word_count as u64) >> 32) as usize
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Filter {
    words: Vec<u64>,
}

impl Filter {
    pub fn new(probes: &[Probe]) -> Self {
        let word_count = probes.len().div_ceil(ELEMENTS_PER_WORD);
        let mut words = vec![0; word_count];
        for probe in probes {
            words[probe.get_word_index(word_count)] |= probe.get_mask();
        }
        Self { words }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    #[inline]
    pub fn may_contain(&self, probe: Probe) -> bool {
        let mask = probe.get_mask();
        self.words.get(probe.get_word_index(self.words.len())).is_some_and(|word| word & mask == mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_its_keys_and_rejects_most_sequential_neighbours() {
        let create_probe = |index: u64| Probe::for_key(&StateKey::new(33, [index % 50, 0, index / 50]));
        let probes: Vec<_> = (0..50_000).map(create_probe).collect();
        let filter = Filter::new(&probes);
        assert!(probes.iter().all(|&probe| filter.may_contain(probe)));
        let false_positive_count = (50_000..150_000).filter(|&index| filter.may_contain(create_probe(index))).count();
        assert!(false_positive_count < 1000, "{false_positive_count} false positives in 100,000 probes");
    }
}
