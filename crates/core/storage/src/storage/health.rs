//! Damage, alarms, a full disk and fatal errors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, Timestamp};

use crate::StorageError;

const ALARM_DURATION: Duration = Duration::from_secs(3600);
const MAX_ALARM_COUNT: usize = 16;
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Longer than the retry delay, so that the alarm stays on while the disk stays full.
const DISK_FULL_ALARM_DURATION: Duration = Duration::from_secs(3);
/// A disk is failing once this many copies of one shard were discarded, each within [`DISCARD_WINDOW`] of the one before.
const MAX_DISCARD_COUNT: u32 = 3;
const DISCARD_WINDOW: Duration = Duration::from_secs(60);
/// It then counts as failing for this long, since a disk without replicas shows no damage.
const FAILURE_DURATION: Duration = Duration::from_secs(600);

struct Alarm {
    text: String,
    duration: Duration,
    /// Set by the first tick, because recovery has no clock.
    start: Option<Timestamp>,
}

#[derive(Default)]
pub struct Health {
    alarms: VecDeque<Alarm>,
    pub damage_count: u64,
    last_tick_time: Timestamp,
    /// The number of each shard's recent discards, and the time of the last.
    discards: BTreeMap<ShardId, (u32, Timestamp)>,
    failing_until: Timestamp,
    damaged_replicas: BTreeSet<ShardId>,
    unreported_replicas: BTreeSet<ShardId>,
    /// While it is set, no job that needs free space starts.
    disk_full_retry_time: Option<Timestamp>,
    /// Once set, nothing more is written.
    pub has_failed: bool,
    /// A fatal error of a read, which no completion has returned yet.
    pub unreported_failure: Option<StorageError>,
}

impl Health {
    pub fn handle_tick(&mut self, now: Timestamp) {
        self.last_tick_time = now;
        self.discards.retain(|_, (_, time)| now - *time <= DISCARD_WINDOW);
        self.alarms.retain_mut(|alarm| now - *alarm.start.get_or_insert(now) < alarm.duration);
        self.disk_full_retry_time.take_if(|retry_time| *retry_time <= now);
    }

    pub fn list_alarms(&self) -> Vec<String> {
        self.alarms.iter().map(|alarm| alarm.text.clone()).collect()
    }

    fn raise_alarm(&mut self, text: String, duration: Duration) {
        self.alarms.retain(|alarm| alarm.text != text);
        if self.alarms.len() == MAX_ALARM_COUNT {
            self.alarms.pop_front();
        }
        self.alarms.push_back(Alarm { text, duration, start: None });
    }

    pub fn report_damage(&mut self, error: &StorageError, consequence: &str) {
        tracing::error!(%error, consequence, "found damage on the disk");
        self.damage_count += 1;
        self.raise_alarm(format!("{error}; {consequence}; check the disk"), ALARM_DURATION);
    }

    pub fn report_lost_replica(&mut self, shard: ShardId, error: &StorageError) {
        self.report_damage(error, &format!("shard {shard} is copied again from its other replicas"));
    }

    pub fn mark_damaged(&mut self, shard: ShardId, error: &StorageError) {
        if self.damaged_replicas.insert(shard) {
            self.unreported_replicas.insert(shard);
            self.report_lost_replica(shard, error);
        }
    }

    pub fn record_discard(&mut self, shard: ShardId) {
        let (count, time) = self.discards.entry(shard).or_default();
        (*count, *time) = (*count + 1, self.last_tick_time);
        if *count >= MAX_DISCARD_COUNT {
            self.failing_until = self.last_tick_time + FAILURE_DURATION;
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.last_tick_time < self.failing_until
    }

    pub fn is_damaged(&self, shard: ShardId) -> bool {
        self.damaged_replicas.contains(&shard)
    }

    pub fn poll_damaged_replica(&mut self) -> Option<ShardId> {
        self.unreported_replicas.pop_first()
    }

    pub fn forget_replica(&mut self, shard: ShardId) {
        self.damaged_replicas.remove(&shard);
        self.unreported_replicas.remove(&shard);
    }

    /// The caller discards the replica after any failed read. If the data is in fact intact, storage fails instead, so
    /// that the removal never reaches the disk.
    pub fn handle_read_error(&mut self, shard: Option<ShardId>, error: StorageError) -> StateError {
        let state_error = StateError(error.to_string());
        if !matches!(error, StorageError::Damaged { .. }) {
            self.has_failed = true;
            self.unreported_failure = Some(error);
        } else if let Some(shard) = shard {
            self.mark_damaged(shard, &error);
        }
        state_error
    }

    pub fn handle_disk_full(&mut self, error: &StorageError, now: Timestamp) {
        self.disk_full_retry_time = Some(now + DISK_FULL_RETRY_DELAY);
        self.alarms.retain(|alarm| alarm.duration != DISK_FULL_ALARM_DURATION);
        self.raise_alarm(error.to_string(), DISK_FULL_ALARM_DURATION);
    }

    /// Unlike [`Self::is_disk_full`], this stays true during the retries.
    pub fn has_disk_full_alarm(&self) -> bool {
        self.alarms.iter().any(|alarm| alarm.duration == DISK_FULL_ALARM_DURATION)
    }

    pub fn is_disk_full(&self) -> bool {
        self.disk_full_retry_time.is_some()
    }
}
