//! Tracks the writes that are not durable yet, and from their age the speed of the disk.

use std::collections::VecDeque;

use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::WriteSequence;

use crate::message::Fitness;

const SLOW_WRITE_TICKS: u64 = 2;
const STALLED_WRITE_TICKS: u64 = 20;
/// The age of a pending write at which the operator is told.
const OVERDUE_WRITE_TICKS: u64 = 50;
/// How long a disk counts as slow after its last slow write.
const RECOVERY_TICKS: u64 = 10;

#[derive(Default)]
pub struct DiskMonitor {
    pending_writes: VecDeque<PendingWrite>,
    tick: u64,
    slow_until_tick: u64,
}

struct PendingWrite {
    sequence: WriteSequence,
    shard: ShardId,
    tick: u64,
}

impl DiskMonitor {
    pub fn record_write(&mut self, shard: ShardId, sequence: WriteSequence) {
        self.pending_writes.push_back(PendingWrite { sequence, shard, tick: self.tick });
    }

    /// Returns the shard of the next write that is at or before `durable`.
    pub fn poll_durable_shard(&mut self, durable: WriteSequence) -> Option<ShardId> {
        self.pending_writes.pop_front_if(|write| write.sequence <= durable).map(|write| write.shard)
    }

    pub fn is_stalled(&self) -> bool {
        self.get_age_ticks() >= STALLED_WRITE_TICKS
    }

    pub fn has_overdue_write(&self) -> bool {
        self.get_age_ticks() >= OVERDUE_WRITE_TICKS
    }

    fn get_age_ticks(&self) -> u64 {
        self.pending_writes.front().map_or(0, |write| self.tick - write.tick)
    }

    pub fn handle_tick(&mut self) -> Fitness {
        self.tick += 1;
        if self.get_age_ticks() >= SLOW_WRITE_TICKS {
            self.slow_until_tick = self.tick + RECOVERY_TICKS;
        }
        if self.is_stalled() {
            Fitness::Resigning
        } else if self.tick < self.slow_until_tick {
            Fitness::SlowDisk
        } else {
            Fitness::Healthy
        }
    }
}
