//! Holds the methods and payloads of small messages, most of which are encoded and freed as soon as their turn ends.

use bytes::{Bytes, BytesMut};

/// A message that stays in memory keeps at most this much alive.
const CHUNK_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct MessageArena(BytesMut);

impl MessageArena {
    /// Reuses the same chunk, which is in the cache, for as long as no earlier copy outlives it.
    #[inline]
    pub fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > CHUNK_BYTES / 4 {
            return Bytes::copy_from_slice(bytes);
        }
        if !self.0.try_reclaim(bytes.len()) {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}
