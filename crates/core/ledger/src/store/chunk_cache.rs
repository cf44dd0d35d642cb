//! The recently used chunks of items. A read of one from the disk costs about as much as the rest of a swap's work in the ledger.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::ids::PurseKey;

/// What an entry takes besides its content.
const ENTRY_BYTES: usize = 96;

struct CachedChunk {
    /// The items from this one through the chunk's bound are known to belong to the chunk.
    first_item: u64,
    encoded_ranges: SmallVec<[u8; 24]>,
}

/// By purse and bound.
type Generation = BTreeMap<(PurseKey, u64), CachedChunk>;

/// Every write of a chunk passes through it. When the newer generation is full, the older one is dropped.
pub struct ChunkCache {
    max_generation_bytes: usize,
    newer_bytes: usize,
    newer: Generation,
    older: Generation,
}

fn find_bound(generation: &Generation, purse: PurseKey, item: u64) -> Option<(u64, &CachedChunk)> {
    let (&(_, bound), chunk) = generation.range((purse, item)..=(purse, u64::MAX)).next()?;
    (chunk.first_item <= item).then_some((bound, chunk))
}

impl ChunkCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_generation_bytes: max_bytes / 2, newer_bytes: 0, newer: Generation::new(), older: Generation::new() }
    }

    /// Returns the first known item, the bound and the content of the chunk to which `item` belongs.
    pub fn find_chunk(&self, purse: PurseKey, item: u64) -> Option<(u64, u64, &[u8])> {
        let (bound, chunk) = find_bound(&self.newer, purse, item).or_else(|| find_bound(&self.older, purse, item))?;
        Some((chunk.first_item, bound, &chunk.encoded_ranges))
    }

    /// Records the content of the chunk with `bound`, which is empty if the chunk no longer exists.
    pub fn store_chunk(&mut self, purse: PurseKey, (first_item, bound): (u64, u64), encoded_ranges: &[u8]) {
        self.older.remove(&(purse, bound));
        let old_chunk = if encoded_ranges.is_empty() {
            self.newer.remove(&(purse, bound))
        } else {
            self.newer_bytes += ENTRY_BYTES + encoded_ranges.len();
            self.newer.insert(
                (purse, bound),
                CachedChunk { first_item, encoded_ranges: SmallVec::from_slice(encoded_ranges) },
            )
        };
        self.newer_bytes -= old_chunk.map_or(0, |chunk| ENTRY_BYTES + chunk.encoded_ranges.len());
        if self.newer_bytes > self.max_generation_bytes {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
    }
}
