//! The recently used chunks of items. A read of one from the disk costs about as much as the rest of a swap's work in the ledger.

use std::collections::BTreeMap;

use kenvat_protocol::HashMap;
use smallvec::SmallVec;

use crate::ids::PurseKey;

/// What an entry takes besides its content.
const ENTRY_BYTES: usize = 96;

struct CachedChunk {
    /// The items from this one through the chunk's bound are known to belong to the chunk.
    first_item: u64,
    encoded_ranges: SmallVec<[u8; 24]>,
}

#[derive(Default)]
struct Generation {
    /// The chunks whose bound is `u64::MAX`. Most purses have no other, and a search of the tree takes several cache misses.
    last_chunks: HashMap<PurseKey, CachedChunk>,
    /// By purse and bound.
    other_chunks: BTreeMap<(PurseKey, u64), CachedChunk>,
}

/// Every write of a chunk passes through it. When the newer generation is full, the older one is dropped.
pub struct ChunkCache {
    max_generation_bytes: usize,
    newer_bytes: usize,
    newer: Generation,
    older: Generation,
}

impl Generation {
    fn find_bound(&self, purse: PurseKey, item: u64) -> Option<(u64, &CachedChunk)> {
        if let Some(chunk) = self.last_chunks.get(&purse).filter(|chunk| chunk.first_item <= item) {
            return Some((u64::MAX, chunk));
        }
        let (&(_, bound), chunk) = self.other_chunks.range((purse, item)..=(purse, u64::MAX)).next()?;
        (chunk.first_item <= item).then_some((bound, chunk))
    }

    /// Inserts `chunk` or, without one, removes the entry. Returns the previous chunk.
    fn replace_chunk(&mut self, purse: PurseKey, bound: u64, chunk: Option<CachedChunk>) -> Option<CachedChunk> {
        match (bound, chunk) {
            (u64::MAX, Some(chunk)) => self.last_chunks.insert(purse, chunk),
            (u64::MAX, None) => self.last_chunks.remove(&purse),
            (_, Some(chunk)) => self.other_chunks.insert((purse, bound), chunk),
            (_, None) => self.other_chunks.remove(&(purse, bound)),
        }
    }
}

impl ChunkCache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_generation_bytes: max_bytes / 2,
            newer_bytes: 0,
            newer: Generation::default(),
            older: Generation::default(),
        }
    }

    /// Returns the first known item, the bound and the content of the chunk to which `item` belongs.
    pub fn find_chunk(&self, purse: PurseKey, item: u64) -> Option<(u64, u64, &[u8])> {
        let (bound, chunk) = self.newer.find_bound(purse, item).or_else(|| self.older.find_bound(purse, item))?;
        Some((chunk.first_item, bound, &chunk.encoded_ranges))
    }

    /// Records the content of the chunk with `bound`, which is empty if the chunk no longer exists.
    pub fn store_chunk(&mut self, purse: PurseKey, (first_item, bound): (u64, u64), encoded_ranges: &[u8]) {
        self.older.replace_chunk(purse, bound, None);
        let chunk = (!encoded_ranges.is_empty()).then(|| {
            self.newer_bytes += ENTRY_BYTES + encoded_ranges.len();
            CachedChunk { first_item, encoded_ranges: SmallVec::from_slice(encoded_ranges) }
        });
        let old_chunk = self.newer.replace_chunk(purse, bound, chunk);
        self.newer_bytes -= old_chunk.map_or(0, |chunk| ENTRY_BYTES + chunk.encoded_ranges.len());
        if self.newer_bytes > self.max_generation_bytes {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
    }
}
