//! A map for the tables that every offer searches.

use alloc::boxed::Box;

use kenvat::IdMap;

/// An [`IdMap`] that is divided into `BUCKET_COUNT` buckets, a power of two. Up to about that many entries, an operation
/// reads one node and changes one pointer, instead of missing the cache at each level of a tree.
pub struct IdTable<V, const BUCKET_COUNT: usize> {
    /// Selected by the highest bits of a key's position.
    buckets: Box<[IdMap<V>; BUCKET_COUNT]>,
}

impl<V, const BUCKET_COUNT: usize> Default for IdTable<V, BUCKET_COUNT> {
    fn default() -> Self {
        Self { buckets: Box::new([const { IdMap::new() }; BUCKET_COUNT]) }
    }
}

impl<V, const BUCKET_COUNT: usize> IdTable<V, BUCKET_COUNT> {
    #[inline(always)]
    fn get_bucket_index(position: u64) -> usize {
        (position >> (u64::BITS - BUCKET_COUNT.ilog2())) as usize
    }

    #[inline(always)]
    fn get_bucket_mut(&mut self, key: u64) -> &mut IdMap<V> {
        &mut self.buckets[Self::get_bucket_index(IdMap::<V>::get_position(key))]
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<&V> {
        self.buckets[Self::get_bucket_index(IdMap::<V>::get_position(key))].get(key)
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        self.get_bucket_mut(key).get_mut(key)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: u64, create_value: impl FnOnce() -> V) -> &mut V {
        self.get_bucket_mut(key).get_or_insert_with(key, create_value)
    }
}
