//! Tracks the writes that are not durable yet, and from their age the speed of the disk.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::replica_storage::WriteSequence;
use kenvat_protocol::{ShardId, Timestamp};

use crate::message::LeaderEligibility;

const SLOW_WRITE_AGE: Duration = Duration::from_millis(200);
const STALLED_WRITE_AGE: Duration = Duration::from_secs(2);
/// The age of a pending write at which the operator is told.
const OVERDUE_WRITE_AGE: Duration = Duration::from_secs(5);
/// How long a disk counts as slow after its last slow write.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct DiskMonitor {
    pending_writes: VecDeque<PendingWrite>,
    /// Advances with the ticks.
    time: Timestamp,
    slow_until: Timestamp,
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
        self.pending_writes.pop_front_if(|write| write.sequence <= durable).map(|write| write.shard)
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
        if self.get_oldest_write_age() >= SLOW_WRITE_AGE {
            self.slow_until = self.time + RECOVERY_DELAY;
        }
        if self.is_stalled() {
            LeaderEligibility::Resigning
        } else if self.time < self.slow_until {
            LeaderEligibility::SlowDisk
        } else {
            LeaderEligibility::Healthy
        }
    }
}
