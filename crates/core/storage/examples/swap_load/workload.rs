//! Write batches shaped like those of swaps: about 60 operations and 3 KiB each, on Zipf 0.8 vats.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::patch::{BLOCK_BYTES, BLOCKS_PER_PAGE, write_record};
use kenvat_protocol::state::{StateKey, WriteBatch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const VAT_TABLE: u8 = 1;
pub const PAGE_TABLE: u8 = 2;
pub const REFERENCE_TABLE: u8 = 3;
const MESSAGE_TABLE: u8 = 33;
pub const VAT_COUNT: u64 = 5000;
const SHORT_LIVED_KEY_COUNT: usize = 200;

pub struct ShardWorkload {
    random: ChaCha8Rng,
    last_sequence: u64,
    short_lived_keys: VecDeque<StateKey>,
}

pub fn create_key(table: u8, vat_index: u64, part: u64) -> StateKey {
    StateKey::new(table, [vat_index << 24, part, 0])
}

fn create_full_patch(block_count: usize) -> Vec<u8> {
    let mut patch = Vec::new();
    (0..block_count).for_each(|index| write_record(&mut patch, index as u16, u16::MAX, &[7; BLOCK_BYTES]));
    patch
}

/// Creates a vat with a 6 KiB heap and 50 references.
pub fn create_vat_batch(vat_index: u64) -> Bytes {
    let mut batch = WriteBatch::default();
    batch.put(create_key(VAT_TABLE, vat_index, 0), &[1; 40]);
    batch.patch(create_key(PAGE_TABLE, vat_index, 1), &create_full_patch(96));
    (0..50).for_each(|slot| batch.put(create_key(REFERENCE_TABLE, vat_index, slot), &[2; 10]));
    batch.into_bytes()
}

pub fn create_page_batch(vat_index: u64, page_index: u64) -> Bytes {
    let mut batch = WriteBatch::default();
    batch.patch(create_key(PAGE_TABLE, vat_index, page_index), &create_full_patch(BLOCKS_PER_PAGE));
    batch.into_bytes()
}

impl ShardWorkload {
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), last_sequence: 100, short_lived_keys: VecDeque::new() }
    }

    pub fn create_swap_batch(&mut self) -> Bytes {
        let mut batch = WriteBatch::with_capacity(4096);
        let mut vat_indexes = [(); 6].map(|()| (VAT_COUNT as f64 * self.random.random::<f64>().powi(5)) as u64);
        vat_indexes[0] = 0;
        for &vat_index in vat_indexes.iter().cycle().take(13) {
            let mut patch = Vec::with_capacity(256);
            for _ in 0..5 {
                let word_mask = self.random.random::<u16>() & self.random.random::<u16>();
                write_record(&mut patch, self.random.random_range(0..32), word_mask, &[9; BLOCK_BYTES]);
            }
            batch.patch(create_key(PAGE_TABLE, vat_index, 1), &patch);
            batch.put(create_key(VAT_TABLE, vat_index, 0), &[1; 12]);
        }
        for key_index in 0..17 {
            self.last_sequence += 1;
            let (key, value_bytes) = match key_index {
                0..10 => (StateKey::new(MESSAGE_TABLE, [self.random.random_range(0..80), self.last_sequence, 0]), 80),
                _ => (create_key(REFERENCE_TABLE, vat_indexes[key_index % 6], self.last_sequence), 10),
            };
            batch.put(key, &[3; 80][..value_bytes]);
            self.short_lived_keys.push_back(key);
        }
        let expired_count = self.short_lived_keys.len().saturating_sub(SHORT_LIVED_KEY_COUNT);
        self.short_lived_keys.drain(..expired_count).for_each(|key| batch.delete(key));
        batch.into_bytes()
    }
}
