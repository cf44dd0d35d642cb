//! Tracks the writes that are not durable yet, and from their age the speed of the disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kenvat_protocol::replica_storage::WriteSequence;
use kenvat_protocol::{ShardId, Timestamp};

use crate::message::LeaderEligibility;

const SLOW_WRITE_AGE: Duration = Duration::from_millis(200);
const STALLED_WRITE_AGE: Duration = Duration::from_secs(2);
/// A disk whose writes take long, but end, has stalled only if one is this many times as old as the last has taken.
const STALLED_DURATION_FACTOR: u32 = 4;
/// The age of a pending write at which the operator is told.
const OVERDUE_WRITE_AGE: Duration = Duration::from_secs(5);
/// How long a disk counts as slow after its last slow write.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);
/// The time without a write after which an empty one shows whether the disk still works. A slow disk waits [`RECOVERY_DELAY`].
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DiskMonitor {
    pending_writes: VecDeque<PendingWrite>,
    /// Advances with the ticks.
    time: Timestamp,
    slow_until: Timestamp,
    /// The submission and the completion of the last write that has become durable.
    last_write: Range<Timestamp>,
}

struct PendingWrite {
    sequence: WriteSequence,
    shard: ShardId,
    time: Timestamp,
}

impl DiskMonitor {
    pub fn record_write(&mut self, shard: ShardId, sequence: WriteSequence) {
        self.pending_writes.push_back(PendingWrite { sequence, shard, time: self.time });
    }

    /// Returns the shard of the next write that is at or before `durable`.
    pub fn poll_durable_shard(&mut self, durable: WriteSequence) -> Option<ShardId> {
        let write = self.pending_writes.pop_front_if(|write| write.sequence <= durable)?;
        self.last_write = write.time..self.time;
        Some(write.shard)
    }

    /// Returns the whole ticks that the last durable write has taken.
    pub fn get_last_write_duration(&self) -> Duration {
        self.last_write.end - self.last_write.start
    }

    pub fn is_probe_due(&self) -> bool {
        let interval = if self.get_last_write_duration() >= SLOW_WRITE_AGE { RECOVERY_DELAY } else { PROBE_INTERVAL };
        self.pending_writes.is_empty() && self.time - self.last_write.end >= interval
    }

    pub fn is_stalled(&self) -> bool {
        self.get_oldest_write_age() >= STALLED_WRITE_AGE
    }

    pub fn has_overdue_write(&self) -> bool {
        self.get_oldest_write_age() >= OVERDUE_WRITE_AGE
    }

    pub fn get_oldest_write_age(&self) -> Duration {
        self.pending_writes.front().map_or(Duration::ZERO, |write| self.time - write.time)
    }

    pub fn handle_tick(&mut self, tick_interval: Duration) -> LeaderEligibility {
        self.time = self.time + tick_interval;
        if self.get_oldest_write_age().max(self.get_last_write_duration()) >= SLOW_WRITE_AGE {
            self.slow_until = self.time + RECOVERY_DELAY;
        }
        let usual_duration = self.get_last_write_duration().min(OVERDUE_WRITE_AGE);
        if self.is_stalled() && self.get_oldest_write_age() >= STALLED_DURATION_FACTOR * usual_duration {
            LeaderEligibility::Resigning
        } else if self.time < self.slow_until {
            LeaderEligibility::SlowDisk
        } else {
            LeaderEligibility::Healthy
        }
    }
}
