//! A shard leader's part in a backup: it withholds output around one point in time, and serves its snapshot of that point.
//!
//! The kernel is not involved. A hold only delays the news of commits, as a slow disk would, so it covers every kind of
//! output that waits for one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::backup::{BackupRequest, BackupResponse, MAX_FRAGMENT_BYTES, MAX_FRAGMENT_WINDOW};
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::operator::{OperatorError, OperatorResponse};
use kenvat_protocol::replica_storage::{LogPosition, ReplicaStorage, SnapshotId};
use kenvat_protocol::{BatchId, ShardId, Timestamp};
use kenvat_storage::Storage;

use super::Worker;
use super::membership::read_worker_record;

const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// A snapshot keeps obsolete tables on disk, so it ends this long after its last request.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
/// Per shard. The second lets a new backup start before the snapshot of a killed one has expired.
const MAX_SNAPSHOT_COUNT: usize = 2;

/// A request that is answered after a commit.
#[derive(Clone, Copy)]
pub(super) struct Requester {
    pub client: ClientAddress,
    pub request_id: u64,
}

/// `Ok(None)` defers the answer.
pub(super) type BackupResult = Result<Option<BackupResponse>, String>;

#[derive(Default)]
pub(super) struct Backups {
    holds: BTreeMap<ShardId, Hold>,
    /// By shard and attempt. A closed attempt stays until its expiry, so that a delayed `Hold` does not stall the shard.
    attempts: BTreeMap<(ShardId, u64), Attempt>,
}

struct Hold {
    attempt: u64,
    deadline: Timestamp,
    withheld_commit: Option<BatchId>,
}

struct Attempt {
    expiry: Timestamp,
    /// `None` once the attempt is closed or has failed.
    snapshot: Option<Snapshot>,
}

struct Snapshot {
    id: SnapshotId,
    position: LogPosition,
    size_bytes: u64,
    phase: Phase,
    fragment_count: u64,
    /// Their requests may be repeated or reordered.
    last_fragments: VecDeque<Option<Bytes>>,
    /// The rest of the last chunk from storage, none of which is empty.
    unsent: Bytes,
}

#[derive(Clone, Copy)]
enum Phase {
    Holding,
    /// The commit of this batch proves that no other leader revealed anything during the hold.
    Fencing(BatchId, Requester),
    Confirmed,
}

/// Returns the last cluster map that a stopped worker has stored, or an empty one.
pub fn read_stored_map(storage: &Storage) -> Result<ClusterMap, DecodeError> {
    Ok(read_worker_record(storage)?.0.0)
}

impl Backups {
    pub fn next_deadline(&self) -> Timestamp {
        self.holds.values().map(|hold| hold.deadline).min().unwrap_or(Timestamp::MAX)
    }

    /// Returns whether the kernel must not learn of the commit yet.
    pub fn withhold_commit(&mut self, shard: ShardId, batch: BatchId) -> bool {
        self.holds.get_mut(&shard).map(|hold| hold.withheld_commit = Some(batch)).is_some()
    }

    fn list_snapshots(&self, shard: ShardId) -> impl Iterator<Item = (u64, Phase)> {
        let attempts = self.attempts.range((shard, 0)..=(shard, u64::MAX));
        attempts.filter_map(|(&(_, number), attempt)| Some((number, attempt.snapshot.as_ref()?.phase)))
    }
}

impl Worker {
    pub(super) fn handle_backup_request(&mut self, requester: Requester, shard: ShardId, request: BackupRequest) {
        let result = match request {
            BackupRequest::CheckLeader => self.check_leadership(shard).map(|()| Some(BackupResponse::Done)),
            BackupRequest::Hold { attempt, timeout_ms } => {
                self.hold_output(shard, attempt, Duration::from_millis(timeout_ms.into()))
            }
            BackupRequest::Release { attempt, snapshot } => self.release_output(requester, shard, attempt, snapshot),
            BackupRequest::ReadFragment { attempt, snapshot, fragment_index } => {
                self.read_fragment(shard, attempt, snapshot, fragment_index)
            }
            BackupRequest::Close { attempt } => {
                self.close_attempt(shard, attempt);
                Ok(Some(BackupResponse::Done))
            }
            BackupRequest::Restore { backup_id, step } => self.handle_restore_step(requester, shard, backup_id, step),
        };
        self.send_backup_result(requester, result);
    }

    pub(super) fn send_backup_result(&mut self, Requester { client, request_id }: Requester, result: BackupResult) {
        if let Some(result) = result.transpose() {
            let result = result.map(OperatorResponse::Backup).map_err(OperatorError::Refused);
            self.send_operator_result(client, request_id, result);
        }
    }

    /// Ends the holds and the snapshots whose time is up.
    pub(super) fn expire_backups(&mut self) {
        let (Backups { holds, attempts }, now) = (&mut self.backups, self.clock.now);
        for (_, attempt) in attempts.extract_if(.., |_, attempt| attempt.expiry <= now) {
            attempt.snapshot.into_iter().for_each(|snapshot| self.storage.close_snapshot(snapshot.id));
        }
        let expired_holds = holds.iter().filter(|(_, hold)| hold.deadline <= now);
        for (shard, attempt) in expired_holds.map(|(&shard, hold)| (shard, hold.attempt)).collect::<Vec<_>>() {
            self.close_attempt(shard, attempt);
        }
    }

    /// Confirms the snapshots that waited for `committed_batch`.
    pub(super) fn confirm_snapshots(&mut self, shard: ShardId, committed_batch: BatchId) {
        for (attempt, phase) in self.backups.list_snapshots(shard).collect::<Vec<_>>() {
            if let Phase::Fencing(batch, requester) = phase
                && batch <= committed_batch
                && let Some(Attempt { snapshot: Some(snapshot), .. }) = self.backups.attempts.get_mut(&(shard, attempt))
            {
                snapshot.phase = Phase::Confirmed;
                self.send_backup_result(requester, Ok(Some(BackupResponse::Done)));
            }
        }
    }

    /// Fails the attempts that depend on a leadership that has ended. A confirmed snapshot stays readable.
    pub(super) fn fail_unconfirmed_attempts(&mut self, shard: ShardId) {
        self.backups.holds.remove(&shard);
        for (attempt, phase) in self.backups.list_snapshots(shard).collect::<Vec<_>>() {
            if !matches!(phase, Phase::Confirmed) {
                self.close_attempt(shard, attempt);
            }
        }
    }

    fn check_leadership(&self, shard: ShardId) -> Result<(), String> {
        let is_leading = self.led_shards.contains_key(&shard);
        if is_leading { Ok(()) } else { Err(format!("worker {} does not lead shard {shard}", self.id)) }
    }

    fn hold_output(&mut self, shard: ShardId, attempt: u64, timeout: Duration) -> BackupResult {
        if !self.backups.attempts.contains_key(&(shard, attempt)) {
            self.check_leadership(shard)?;
            if self.backups.holds.contains_key(&shard)
                || self.backups.list_snapshots(shard).count() >= MAX_SNAPSHOT_COUNT
            {
                return Err(format!("other backups of shard {shard} are in progress"));
            }
            let (id, position) = self.storage.open_snapshot(shard).map_err(|error| error.to_string())?;
            let (size_bytes, phase) = (self.storage.get_state_bytes(shard), Phase::Holding);
            let snapshot = Some(Snapshot {
                id,
                position,
                size_bytes,
                phase,
                fragment_count: 0,
                last_fragments: VecDeque::new(),
                unsent: Bytes::new(),
            });
            self.backups.attempts.insert((shard, attempt), Attempt { expiry: Timestamp::MAX, snapshot });
            let deadline = self.clock.now + timeout.min(MAX_HOLD_TIMEOUT);
            self.backups.holds.insert(shard, Hold { attempt, deadline, withheld_commit: None });
        }
        let &mut Snapshot { id, position, size_bytes, .. } = self.renew_snapshot(shard, attempt, None)?;
        Ok(Some(BackupResponse::Held { snapshot: self.incarnation ^ id.0, position, size_bytes }))
    }

    fn release_output(&mut self, requester: Requester, shard: ShardId, attempt: u64, snapshot: u64) -> BackupResult {
        let batch = match self.renew_snapshot(shard, attempt, Some(snapshot))?.phase {
            Phase::Confirmed => return Ok(Some(BackupResponse::Done)),
            Phase::Fencing(batch, _) => batch,
            Phase::Holding => {
                self.led_shards.get_mut(&shard).expect("only a leader holds").kernel_mut().request_batch()
            }
        };
        self.renew_snapshot(shard, attempt, None)?.phase = Phase::Fencing(batch, requester);
        self.end_hold(shard, attempt);
        Ok(None)
    }

    fn read_fragment(&mut self, shard: ShardId, attempt: u64, snapshot: u64, fragment_index: u64) -> BackupResult {
        let &mut Snapshot { id, fragment_count, .. } = self.renew_snapshot(shard, attempt, Some(snapshot))?;
        let window = MAX_FRAGMENT_WINDOW as u64;
        if !(fragment_count.saturating_sub(window)..fragment_count + window).contains(&fragment_index) {
            return Err(format!("fragment_index {fragment_index} is too far from the next one, {fragment_count}"));
        }
        for _ in fragment_count..=fragment_index {
            let mut unsent = self.renew_snapshot(shard, attempt, None)?.unsent.clone();
            if unsent.is_empty() {
                let chunk = self.storage.read_snapshot_operations(id, MAX_FRAGMENT_BYTES / 2).map_err(|error| {
                    self.close_attempt(shard, attempt);
                    error.to_string()
                });
                unsent = chunk?.unwrap_or_default();
            }
            let fragment = (!unsent.is_empty()).then(|| unsent.split_to(unsent.len().min(MAX_FRAGMENT_BYTES)));
            let snapshot = self.renew_snapshot(shard, attempt, None)?;
            snapshot.last_fragments.push_front(fragment);
            snapshot.last_fragments.truncate(MAX_FRAGMENT_WINDOW);
            (snapshot.fragment_count, snapshot.unsent) = (snapshot.fragment_count + 1, unsent);
        }
        let Snapshot { fragment_count, last_fragments, .. } = self.renew_snapshot(shard, attempt, None)?;
        Ok(Some(BackupResponse::Fragment(last_fragments[(*fragment_count - 1 - fragment_index) as usize].clone())))
    }

    /// Returns the open snapshot of `attempt`, and postpones its expiry. `expected_snapshot` is from its `Held` response.
    fn renew_snapshot(
        &mut self,
        shard: ShardId,
        attempt: u64,
        expected_snapshot: Option<u64>,
    ) -> Result<&mut Snapshot, String> {
        let is_expected = |id: SnapshotId| expected_snapshot.is_none_or(|expected| expected == self.incarnation ^ id.0);
        match self.backups.attempts.get_mut(&(shard, attempt)) {
            Some(Attempt { expiry, snapshot: Some(snapshot) }) if is_expected(snapshot.id) => {
                *expiry = self.clock.now + SNAPSHOT_TIMEOUT;
                Ok(snapshot)
            }
            _ => {
                Err(format!("worker {} gave up its snapshot of shard {shard}, after a timeout or a failover", self.id))
            }
        }
    }

    fn close_attempt(&mut self, shard: ShardId, attempt: u64) {
        let closed_attempt = Attempt { expiry: self.clock.now + SNAPSHOT_TIMEOUT, snapshot: None };
        if let Some(Attempt { snapshot: Some(snapshot), .. }) =
            self.backups.attempts.insert((shard, attempt), closed_attempt)
        {
            self.storage.close_snapshot(snapshot.id);
        }
        self.end_hold(shard, attempt);
    }

    fn end_hold(&mut self, shard: ShardId, attempt: u64) {
        if self.backups.holds.get(&shard).is_some_and(|hold| hold.attempt == attempt)
            && let Some(Hold { withheld_commit: Some(batch), .. }) = self.backups.holds.remove(&shard)
        {
            self.report_commit(shard, batch);
        }
    }
}
