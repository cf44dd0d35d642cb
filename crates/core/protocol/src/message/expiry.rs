//! When a reference expires. One that has expired stays so, even if an operator sets its target's shard back in time.
//!
//! Each `reset-time` gives all shards the next *generation*. An expiry records the generation in which it was set, so a shard can
//! tell one that its earlier time has passed from an equal one that is newer than the reset.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// Bounds the size of an expiry that is shortened on many shards.
const MAX_GENERATION_LIMIT_COUNT: usize = 8;

/// As the last limit, says that the earliest one is [inherited](Expiry::is_inherited). It never passes, so version 0.4.0 ignores it.
const INHERITANCE_MARKER: ExpiryLimit =
    ExpiryLimit { time_us: u64::MAX, origin: ExpiryOrigin { shard: ShardId(0), generation: u32::MAX } };

/// Where and when an expiry was set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryOrigin {
    pub shard: ShardId,
    pub generation: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryLimit {
    pub time_us: u64,
    pub origin: ExpiryOrigin,
}

/// A limit that counts as older than every reset.
impl From<u64> for ExpiryLimit {
    fn from(time_us: u64) -> Self {
        Self { time_us, origin: ExpiryOrigin::default() }
    }
}

/// The first two variants are encoded like the `Option<u64>` of version 0.2.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    #[default]
    Never,
    WithoutOrigin(u64),
    /// Those of one generation have ascending shards and descending times.
    Limits(Vec<ExpiryLimit>),
}

/// A decrease of one shard's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeReset {
    /// The generation that began with it.
    pub generation: u32,
    /// Shards that are added later do not know that generation.
    pub shard_count: u32,
    pub previous_time_us: u64,
}

/// What a shard needs to set an expiry, and to check one.
#[derive(Clone, Debug, Default)]
pub struct ShardTime {
    pub time_us: u64,
    pub origin: ExpiryOrigin,
    /// `None` spares each turn of most shards an atomic operation.
    pub resets: Option<Arc<[TimeReset]>>,
}

impl ShardTime {
    pub fn create_limit(&self, expiry_us: u64) -> ExpiryLimit {
        ExpiryLimit { time_us: expiry_us, origin: self.origin }
    }

    fn has_passed(&self, ExpiryLimit { time_us, origin }: ExpiryLimit) -> bool {
        time_us <= self.time_us
            || self.resets.as_deref().unwrap_or_default().iter().any(|reset| {
                time_us <= reset.previous_time_us
                    && origin.generation < reset.generation
                    && origin.shard.0 <= reset.shard_count
            })
    }
}

impl Expiry {
    pub(super) fn iter_limits(&self) -> impl Iterator<Item = ExpiryLimit> {
        let (time_us, limits) = match self {
            Self::Never => (None, &[][..]),
            Self::WithoutOrigin(time_us) => (Some(*time_us), &[][..]),
            Self::Limits(limits) => (None, &limits[..]),
        };
        time_us.map(ExpiryLimit::from).into_iter().chain(limits.iter().copied())
    }

    pub fn get_time_us(&self) -> Option<u64> {
        self.iter_limits().map(|limit| limit.time_us).min()
    }

    pub fn has_passed(&self, time: &ShardTime) -> bool {
        self.iter_limits().any(|limit| time.has_passed(limit))
    }

    /// Returns whether the earliest limit comes from the reference that has returned this one, and not from an attenuation.
    pub fn is_inherited(&self) -> bool {
        matches!(self, Self::Limits(limits) if limits.last() == Some(&INHERITANCE_MARKER))
    }

    pub(super) fn inherit_limits(&mut self, source: &Self) {
        let old_time_us = self.get_time_us();
        source.iter_limits().for_each(|limit| self.add_limit(limit));
        if self.get_time_us() != old_time_us
            && let Self::Limits(limits) = self
        {
            limits.push(INHERITANCE_MARKER);
        }
    }

    /// Keeps the earlier limits too, because only the target's shard knows whether one of them has passed.
    pub(super) fn add_limit(&mut self, limit: ExpiryLimit) {
        if self.get_time_us().is_some_and(|time_us| time_us <= limit.time_us) {
            return;
        }
        let mut limits = Vec::from_iter(self.iter_limits().filter(|&limit| limit != INHERITANCE_MARKER));
        let is_same_generation = |other: &ExpiryLimit| other.origin.generation == limit.origin.generation;
        // A limit from a lower shard can be older than a reset that the new limit's shard, which was added later, has not seen.
        limits.retain(|other| !is_same_generation(other) || other.origin.shard < limit.origin.shard);
        let indexes = Vec::from_iter((0..limits.len()).filter(|&index| is_same_generation(&limits[index])));
        if indexes.len() >= MAX_GENERATION_LIMIT_COUNT {
            // The result passes no later than either of the two.
            limits[indexes[0]].time_us = limits.remove(indexes[1]).time_us;
        }
        limits.push(limit);
        *self = Self::Limits(limits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn decodes_the_expiry_of_earlier_versions() {
        for expiry_us in [None, Some(7), Some(u64::MAX)] {
            assert_eq!(decode_value::<Expiry>(&encode_value(&expiry_us)).unwrap().get_time_us(), expiry_us);
        }
    }

    /// Returns the expiry that results from limits of generation 0, each with its time and shard.
    fn create_expiry(limits: impl IntoIterator<Item = (u64, u32)>) -> Expiry {
        let mut expiry = Expiry::Never;
        for (time_us, shard) in limits {
            expiry.add_limit(ExpiryLimit { time_us, origin: ExpiryOrigin { shard: ShardId(shard), generation: 0 } });
        }
        expiry
    }

    #[test]
    fn limit_from_an_added_shard_neither_expires_nor_revives_an_older_reference() {
        let reset = TimeReset { generation: 1, shard_count: 30, previous_time_us: 1000 };
        let time = ShardTime { time_us: 10, origin: ExpiryOrigin::default(), resets: Some([reset].into()) };
        for (first_time_us, is_expired) in [(2000, false), (1010, true)] {
            let old_limits = (1..=30).map(|shard| (first_time_us - u64::from(shard), shard));
            let expiry = create_expiry(old_limits.chain([(40, 32), (30, 31), (20, 33)]));
            assert_eq!((expiry.has_passed(&time), expiry.get_time_us()), (is_expired, Some(20)));
            assert_eq!(expiry.iter_limits().count(), MAX_GENERATION_LIMIT_COUNT);
        }
    }

    #[test]
    fn reset_keeps_only_the_limits_of_earlier_generations_and_existing_shards_expired() {
        let reset = TimeReset { generation: 1, shard_count: 3, previous_time_us: 1000 };
        let time = ShardTime { time_us: 10, origin: ExpiryOrigin::default(), resets: Some([reset].into()) };
        for (time_us, shard, generation, is_expired) in
            [(1000, 3, 0, true), (1001, 3, 0, false), (20, 3, 1, false), (20, 4, 0, false), (10, 4, 1, true)]
        {
            let limit = ExpiryLimit { time_us, origin: ExpiryOrigin { shard: ShardId(shard), generation } };
            assert_eq!(time.has_passed(limit), is_expired, "{limit:?}");
        }
    }
}
