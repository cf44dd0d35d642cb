//! Keeps two processes from acting as one worker. See "Fencing" in `docs/internals/replication.md`.
//!
//! Safety rests on epochs alone. A worker stores the highest [`Epoch`] of each peer before it reports to a rejoin, and drops
//! the messages of lower ones. A process that learns of a higher epoch of its own worker falls silent.
//!
//! The rest decides what that process does next. If the other one is known to have outlived its start, it exits. Otherwise
//! it may be the newer one, on an old or empty disk, so it takes a higher epoch and rejoins. The workers of a process share
//! their epoch, so that the same process wins for all of them.

mod continuity;
mod empty_starts;
mod epoch;

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use continuity::{Continuity, Discontinuity};
pub use continuity::{MAX_PAUSE, Stamp};
use empty_starts::{EmptyStarts, is_younger};
pub use epoch::{Epoch, EpochList};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::{DiskId, ReplicaStorage, WriteSequence};
use kenvat_protocol::{Timestamp, WorkerId};
use serde::{Deserialize, Serialize};

use crate::message::Heartbeat;

/// The time that a process with a higher epoch has to show that it is still running.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);
/// The time after which an unsynced record no longer holds back reports.
const STALLED_SYNC_AGE: Duration = Duration::from_secs(1);
const MAX_PREDECESSOR_COUNT: usize = 8;

/// Why a process must exit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FencingError {
    /// Another process runs as this worker. This one must not start again from the same disk.
    Superseded,
    /// The memory of this process is older than what its peers have received from it. Its disk must be erased,
    /// because as a leader it may have written other entries under the terms and indexes of the committed ones.
    ResumedFromSnapshot,
}

/// A process's claim to be a worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    epoch: Epoch,
    /// The nonces of the latest other processes whose start this one has outlived, oldest first.
    predecessors: Vec<u64>,
}

impl Claim {
    /// A lower epoch with the claim's own nonce is that of its past, or of a copy of its process.
    fn has_outlived(&self, nonce: u64) -> bool {
        self.epoch.nonce() == nonce || self.predecessors.contains(&nonce)
    }

    fn add_predecessors(&mut self, nonces: impl IntoIterator<Item = u64>) {
        for nonce in nonces {
            if !self.has_outlived(nonce) {
                self.predecessors.push(nonce);
            }
        }
        self.predecessors.drain(..self.predecessors.len().saturating_sub(MAX_PREDECESSOR_COUNT));
    }

    fn succeed(&mut self, predecessor: &Self, epoch: Epoch) {
        self.epoch = epoch;
        self.add_predecessors(predecessor.predecessors.iter().copied().chain([predecessor.epoch.nonce()]));
    }
}

/// What a worker keeps on its disk: the highest claim that it knows for itself and for each peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FencingRecord {
    claims: BTreeMap<WorkerId, Claim>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FencingMessage {
    /// The sender's own claim.
    Claim(Claim),
    /// The recipient's epoch is lower than that of `claim`.
    Rejected {
        claim: Claim,
        /// The age of the newest other process that has started as the recipient on an empty disk.
        replacement_age_ms: Option<i64>,
    },
    /// A process with this lower `epoch` runs, or has run, as the recipient.
    Rival {
        epoch: Epoch,
        replacement_age_ms: Option<i64>,
    },
    Discontinuity(Discontinuity),
    /// The claim of another worker of the recipient's process.
    SiblingClaim(Claim),
    /// Another worker of the recipient's process waits for the disk that its own has replaced.
    SiblingAwaitsDisk,
}

pub struct Fencing {
    id: WorkerId,
    own_claim: Claim,
    peer_claims: BTreeMap<WorkerId, Claim>,
    /// The highest epoch of each peer before its current one, if it has risen since this process started.
    previous_epochs: BTreeMap<WorkerId, Epoch>,
    /// The last lower epoch of each peer that its claim may not name yet. The two processes share one link, so the offer
    /// answers a message of the higher one.
    rivals: BTreeMap<WorkerId, Epoch>,
    pub continuity: Continuity,
    empty_starts: EmptyStarts,
    /// The other workers of this process.
    siblings: Vec<WorkerId>,
    /// The claim of a sibling, whose epoch is higher than the own one.
    sibling_claim: Option<Claim>,
    /// The claim that this process must exceed, and the time until it does.
    takeover: Option<(Claim, Duration)>,
    /// Whether the process started on an empty disk, and has since neither met a higher claim, nor finished a rejoin, nor
    /// been replaced itself.
    is_replacement: bool,
    /// For this long, the process shows no rival that it is running, because that may have the disk for which it waits.
    yield_duration: Duration,
    error: Option<FencingError>,
    is_record_changed: bool,
    /// The last write of the record until it is durable, and the time since the first such write.
    pending_write: Option<(WriteSequence, Duration)>,
    outbox: Vec<(WorkerId, FencingMessage)>,
}

impl Fencing {
    pub fn new(id: WorkerId, random_bits: u64, mut record: FencingRecord) -> Self {
        let mut own_claim = Claim { epoch: Epoch::create_first(random_bits), predecessors: Vec::new() };
        let previous_claim = record.claims.remove(&id);
        if let Some(claim) = &previous_claim {
            own_claim.succeed(claim, own_claim.epoch.succeed(claim.epoch));
        }
        Self {
            id,
            own_claim,
            peer_claims: record.claims,
            previous_epochs: BTreeMap::new(),
            rivals: BTreeMap::new(),
            continuity: Continuity::default(),
            empty_starts: EmptyStarts::default(),
            siblings: Vec::new(),
            sibling_claim: None,
            takeover: None,
            is_replacement: previous_claim.is_none(),
            yield_duration: Duration::ZERO,
            error: None,
            is_record_changed: true,
            pending_write: None,
            outbox: Vec::new(),
        }
    }

    /// All workers of the process must have got the same `random_bits`.
    pub fn set_worker_count(&mut self, worker_count: u8) {
        let workers = (0..worker_count).map(|index| WorkerId::new(self.id.node(), index));
        self.siblings = workers.filter(|&worker| worker != self.id).collect();
        self.share_claim();
    }

    fn share_claim(&mut self) {
        self.outbox.extend(self.siblings.iter().map(|&id| (id, FencingMessage::SiblingClaim(self.own_claim.clone()))));
    }

    pub fn own_claim(&self) -> &Claim {
        &self.own_claim
    }

    pub fn own_epoch(&self) -> Epoch {
        self.own_claim.epoch
    }

    pub fn get_epoch(&self, worker: WorkerId) -> Option<Epoch> {
        if worker == self.id { Some(self.own_epoch()) } else { self.peer_claims.get(&worker).map(|claim| claim.epoch) }
    }

    pub fn get_previous_epoch(&self, peer: WorkerId) -> Option<Epoch> {
        self.previous_epochs.get(&peer).copied()
    }

    /// `workers` may have repetitions.
    pub fn list_epochs(&self, workers: impl Iterator<Item = WorkerId>) -> EpochList {
        let mut epochs: EpochList = workers.filter_map(|worker| Some((worker, self.get_epoch(worker)?))).collect();
        epochs.sort_unstable();
        epochs.dedup();
        epochs
    }

    pub fn error(&self) -> Option<FencingError> {
        self.error
    }

    /// Returns whether this process knows that its epoch is not the highest. Its replicas must then stay silent.
    pub fn is_fenced(&self) -> bool {
        self.takeover.is_some() || self.error.is_some()
    }

    /// Lets a rival take over. Call it at every tick while a replica waits for data that an earlier disk of this worker has held.
    pub fn yield_to_rivals(&mut self) {
        self.yield_duration = TAKEOVER_DELAY;
        self.outbox.extend(self.siblings.iter().map(|&id| (id, FencingMessage::SiblingAwaitsDisk)));
    }

    pub fn record_rejoin(&mut self) {
        self.is_replacement = false;
    }

    /// Adopts what another worker knows, which includes higher epochs of this one.
    pub fn learn_epochs(&mut self, epochs: impl IntoIterator<Item = (WorkerId, Epoch)>) {
        for (worker, epoch) in epochs {
            self.learn_claim(worker, Claim { epoch, predecessors: Vec::new() });
        }
    }

    pub fn learn_claim(&mut self, worker: WorkerId, claim: Claim) {
        if worker == self.id {
            return self.handle_competing_claim(claim);
        }
        let known_claim = self.peer_claims.entry(worker).or_default();
        if claim.epoch > known_claim.epoch {
            let previous_epoch = std::mem::replace(known_claim, claim).epoch;
            self.is_record_changed = true;
            if previous_epoch != Epoch::default() {
                self.rivals.insert(worker, previous_epoch);
                self.previous_epochs.insert(worker, previous_epoch);
            }
        } else if claim.epoch == known_claim.epoch && !claim.predecessors.is_empty() && claim != *known_claim {
            *known_claim = claim;
            self.is_record_changed = true;
        }
    }

    /// Returns whether the message with `stamp` may be handled. Otherwise its sender is told why.
    pub fn admit_message(&mut self, from: WorkerId, stamp: Stamp, now: Timestamp) -> bool {
        self.empty_starts.record_stamp(from, stamp, now);
        let known_claim = self.peer_claims.get(&from);
        if let Some(claim) = known_claim.filter(|claim| claim.epoch > stamp.epoch) {
            if is_injected(Defect::FencingDisabled) {
                return true;
            }
            let replacement_age_ms = self.empty_starts.get_age_ms(from, stamp.epoch, now);
            self.send_notice(from, FencingMessage::Rejected { claim: claim.clone(), replacement_age_ms });
            self.rivals.insert(from, stamp.epoch);
            return false;
        }
        let is_known = known_claim.is_some_and(|claim| claim.epoch == stamp.epoch);
        if let Err(notice) = self.continuity.check_stamp(from, stamp, now)
            && !is_injected(Defect::FencingDisabled)
        {
            self.send_notice(from, FencingMessage::Discontinuity(notice));
            return false;
        }
        if !is_known {
            self.learn_epochs([(from, stamp.epoch)]);
        }
        if let Some(&rival) = self.rivals.get(&from) {
            if self.peer_claims[&from].has_outlived(rival.nonce()) {
                self.rivals.remove(&from);
            } else {
                let replacement_age_ms = self.empty_starts.get_age_ms(from, stamp.epoch, now);
                self.send_notice(from, FencingMessage::Rival { epoch: rival, replacement_age_ms });
            }
        }
        true
    }

    /// These messages need no admission, so two workers that have each fenced the other still make progress.
    pub fn handle_message(&mut self, from: WorkerId, message: FencingMessage, now: Timestamp) {
        match message {
            FencingMessage::Claim(claim) => self.learn_claim(from, claim),
            FencingMessage::Rejected { claim, replacement_age_ms } => {
                self.is_replacement &= !is_younger(replacement_age_ms, now);
                self.handle_competing_claim(claim);
            }
            // Its epoch is higher than its replacement's by the nonce alone, so it lets that one take over.
            FencingMessage::Rival { replacement_age_ms, .. }
                if self.own_epoch().generation() == 0 && is_younger(replacement_age_ms, now) =>
            {
                self.is_replacement = false;
            }
            FencingMessage::SiblingAwaitsDisk => self.yield_duration = TAKEOVER_DELAY,
            FencingMessage::Rival { .. } if !self.is_replacement && !self.yield_duration.is_zero() => {}
            FencingMessage::Rival { epoch, .. } if epoch < self.own_epoch() && !self.is_fenced() => {
                self.is_record_changed |= !self.own_claim.has_outlived(epoch.nonce());
                self.own_claim.add_predecessors([epoch.nonce()]);
                self.outbox.push((from, FencingMessage::Claim(self.own_claim.clone())));
                // It has won by its nonce alone, and would lose to the next start from the replaced disk.
                self.takeover = self.is_replacement.then(|| (self.own_claim.clone(), Duration::ZERO));
            }
            FencingMessage::Discontinuity(notice) if notice.stamp.epoch == self.own_epoch() => {
                if self.continuity.handle_discontinuity(from, notice, now) {
                    self.error.get_or_insert(FencingError::ResumedFromSnapshot);
                }
            }
            FencingMessage::SiblingClaim(claim) if claim.epoch.nonce() == self.own_epoch().nonce() => {
                if claim.epoch > self.sibling_claim.as_ref().unwrap_or(&self.own_claim).epoch {
                    self.sibling_claim = Some(claim);
                }
            }
            FencingMessage::Rival { .. } | FencingMessage::Discontinuity(_) | FencingMessage::SiblingClaim(_) => {}
        }
    }

    pub fn handle_heartbeat(&mut self, from: WorkerId, heartbeat: Heartbeat, storage: &mut dyn ReplicaStorage) {
        self.continuity.handle_repeated_round(from, heartbeat.peer_round);
        self.learn_disk(from, heartbeat.disk, storage);
    }

    /// Stores the first disk that is seen of `peer`. Reports wait for it as for an epoch.
    pub fn learn_disk(&mut self, peer: WorkerId, disk: DiskId, storage: &mut dyn ReplicaStorage) {
        self.is_record_changed |= storage.record_first_disk(peer, disk);
    }

    pub fn create_stamp(&self, to: WorkerId, now: Timestamp) -> Stamp {
        self.continuity.create_stamp(self.own_epoch(), to, now)
    }

    pub fn drain_messages(&mut self) -> impl Iterator<Item = (WorkerId, FencingMessage)> {
        self.outbox.drain(..)
    }

    pub fn handle_tick(&mut self, tick_interval: Duration, now: Timestamp) {
        if let Some((_, remaining_duration)) = &mut self.takeover {
            *remaining_duration = remaining_duration.saturating_sub(tick_interval);
        }
        self.yield_duration = self.yield_duration.saturating_sub(tick_interval);
        if let Some((_, elapsed_duration)) = &mut self.pending_write {
            *elapsed_duration = elapsed_duration.saturating_add(tick_interval);
        }
        if self.continuity.handle_tick(now) && self.takeover.is_none() {
            tracing::warn!("the monotonic clock has lost time, as after a suspension or a snapshot; rejoining");
            self.takeover = Some((self.own_claim.clone(), Duration::ZERO));
        }
    }

    /// Takes a higher epoch if that is due. If so, every replica must start a new rejoin.
    pub fn poll_takeover(&mut self) -> bool {
        if self.error.is_some() {
            return false;
        } else if let Some(claim) = self.sibling_claim.take() {
            self.own_claim.succeed(&claim, claim.epoch);
            if let Some((predecessor, _)) = self.takeover.take_if(|(predecessor, _)| predecessor.epoch < claim.epoch) {
                self.own_claim.succeed(&predecessor, claim.epoch);
            }
        } else if let Some((claim, _)) = self.takeover.take_if(|(_, remaining_duration)| remaining_duration.is_zero()) {
            self.own_claim.succeed(&claim, self.own_epoch().replace(claim.epoch));
            self.share_claim();
        } else {
            return false;
        }
        (self.is_replacement, self.is_record_changed) = (false, true);
        tracing::info!(generation = self.own_epoch().generation(), "superseding an earlier process of this worker");
        true
    }

    pub fn is_record_changed(&self) -> bool {
        self.is_record_changed
    }

    pub fn create_record(&self) -> FencingRecord {
        let mut claims = self.peer_claims.clone();
        claims.insert(self.id, self.own_claim.clone());
        FencingRecord { claims }
    }

    pub fn record_write(&mut self, sequence: WriteSequence) {
        self.is_record_changed = false;
        self.pending_write.get_or_insert((sequence, Duration::ZERO)).0 = sequence;
    }

    /// Returns whether the record has just become durable.
    pub fn handle_durable(&mut self, durable: WriteSequence) -> bool {
        self.pending_write.take_if(|(sequence, _)| *sequence <= durable).is_some()
    }

    pub fn is_durable(&self) -> bool {
        !self.is_record_changed && self.pending_write.is_none()
    }

    pub fn is_sync_stalled(&self) -> bool {
        self.pending_write.is_some_and(|(_, elapsed_duration)| elapsed_duration >= STALLED_SYNC_AGE)
    }

    /// One notice of each kind answers all the messages of an iteration.
    fn send_notice(&mut self, to: WorkerId, notice: FencingMessage) {
        self.outbox.retain(|(recipient, message)| *recipient != to || discriminant(message) != discriminant(&notice));
        self.outbox.push((to, notice));
    }

    fn handle_competing_claim(&mut self, claim: Claim) {
        if claim.epoch <= self.own_epoch() || is_injected(Defect::FencingDisabled) {
            return;
        }
        if !self.is_replacement && claim.has_outlived(self.own_epoch().nonce()) {
            self.error = Some(FencingError::Superseded);
        } else if self.takeover.as_ref().is_none_or(|(known_claim, _)| known_claim.epoch < claim.epoch) {
            self.takeover = Some((claim, if self.is_replacement { Duration::ZERO } else { TAKEOVER_DELAY }));
        }
    }
}
