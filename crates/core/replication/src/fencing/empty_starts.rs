//! When the peers' processes started that had an empty disk. Their epochs say nothing about their order.

use std::collections::BTreeMap;

use kenvat_protocol::{Timestamp, WorkerId};

use super::continuity::to_milliseconds;
use super::{Epoch, Stamp};

const MAX_START_COUNT_PER_PEER: usize = 8;
/// The error that the delays of messages may cause in a comparison of two starts.
const TOLERANCE_MS: i64 = 1000;

/// The nonce of each such process, and the local time of its start.
#[derive(Default)]
pub struct EmptyStarts(BTreeMap<WorkerId, Vec<(u64, i64)>>);

impl EmptyStarts {
    pub fn record_stamp(&mut self, from: WorkerId, stamp: Stamp, now: Timestamp) {
        if stamp.epoch.generation() > 0 {
            return;
        }
        let (starts, start_ms) = (self.0.entry(from).or_default(), to_milliseconds(now) - stamp.time_ms);
        match starts.iter_mut().find(|(nonce, _)| *nonce == stamp.epoch.nonce()) {
            Some((_, known_start_ms)) => *known_start_ms = start_ms.min(*known_start_ms),
            None => starts.push((stamp.epoch.nonce(), start_ms)),
        }
        starts.drain(..starts.len().saturating_sub(MAX_START_COUNT_PER_PEER));
    }

    /// Returns the age of the newest such process of `peer`, apart from the one with `excluded_epoch`.
    pub fn get_age_ms(&self, peer: WorkerId, excluded_epoch: Epoch, now: Timestamp) -> Option<i64> {
        let starts = self.0.get(&peer)?.iter().filter(|(nonce, _)| *nonce != excluded_epoch.nonce());
        starts.map(|(_, start_ms)| to_milliseconds(now) - start_ms).min()
    }
}

/// Returns whether a process with `age_ms` has started after this one, whose monotonic clock reads `now`.
pub fn is_younger(age_ms: Option<i64>, now: Timestamp) -> bool {
    age_ms.is_some_and(|age_ms| age_ms < to_milliseconds(now) - TOLERANCE_MS)
}
