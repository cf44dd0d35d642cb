//! How many shards the built-in objects know of. A worker that is cut off from the control group has an old cluster map.
//!
//! Shard ids are dense and no shard is removed, so an earlier leader's map, or a message that comes from a shard or points
//! into it, proves that all shards through that one exist.

use kenvat_protocol::message::{Message, Reference};

use super::BuiltInObjects;
use crate::services::KNOWN_SHARD_COUNT_KEY;

impl BuiltInObjects<'_, '_> {
    /// Records that at least `shard_count` shards exist, and returns the highest such count.
    pub(super) fn record_shard_count(&mut self, shard_count: u32) -> u32 {
        if shard_count > self.services.known_shard_count {
            self.services.known_shard_count = shard_count;
            self.services.overlay.put_record(KNOWN_SHARD_COUNT_KEY, &shard_count);
        }
        self.services.known_shard_count
    }

    /// Like [`Self::record_shard_count`], for the worker's map and the shards that `message` names.
    pub(super) fn record_named_shards(&mut self, message: &Message) -> u32 {
        let vats = message.references.iter().map(Reference::vat).chain([message.sender]);
        self.record_shard_count(vats.map(|vat| vat.shard().0).fold(self.context.shard_count, u32::max))
    }
}
