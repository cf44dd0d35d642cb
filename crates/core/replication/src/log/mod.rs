//! One replica's stored term, vote, entries and memberships.

mod leaderships;

use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::WorkerId;
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, WriteSequence};
use kenvat_protocol::state::{Operation, StateError, StateKey, WriteBatch, read_operation};
use kenvat_protocol::tables::REPLICATION;
use leaderships::{LINEAGE_KIND, Lineages};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fencing::{Epoch, EpochList};
use crate::forks::ForkedPeers;
use crate::lineage::LogPrefix;
use crate::membership::{Membership, MembershipRecord};
use crate::message::{EntryChecksum, LogSegment};

/// An entry whose data is a write batch of the kernel. Kind 2, with which version 0.3.0 has put the key `[2, 0, 0]` of
/// [`REPLICATION`], is applied in the same way.
pub const BATCH_KIND: u8 = 0;
/// An entry whose data is a write batch that puts [`MEMBERSHIP_KEY`], so that snapshots include the membership.
pub const MEMBERSHIP_KIND: u8 = 1;
const MEMBERSHIP_KEY: StateKey = StateKey::new(REPLICATION, [0; 3]);
/// The epochs of the members, as the leader knew them. With these, a new voter fences processes that it never met.
const EPOCHS_KEY: StateKey = StateKey::new(REPLICATION, [1, 0, 0]);
/// Bounds the time for which one replica's backlog of committed entries delays the worker's other work.
const MAX_APPLY_BYTES: usize = 1 << 20;
/// The time between two writes of the committed prefix.
const COMMIT_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The start of the replica's metadata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<WorkerId>,
}

/// The end of the replica's metadata, apart from the forked peers, which 0.4.0 ignores.
#[derive(Serialize, Deserialize)]
enum MetadataEnd {
    /// Versions 0.2.0 and 0.3.0 wrote this one,
    Empty,
    /// or this one and further bytes, which have no meaning any more.
    Acceptance,
    Committed(LogPrefix),
    /// The process with this epoch has stopped for good, with a log that ends at this position.
    CleanStop(LogPrefix, Epoch, LogPosition),
}

#[derive(Default)]
pub struct ReplicaLog {
    hard_state: HardState,
    /// Whether the replica has finished a rejoin since it was last empty. If not, it may have lost committed entries.
    is_complete: bool,
    /// The last term in which this replica has led, or 0.
    led_term: u64,
    last: LogPosition,
    /// After a start it is the applied index.
    commit_index: u64,
    applied_index: u64,
    applied_membership: MembershipRecord,
    /// The membership entries after `applied_index`, with their indexes.
    unapplied_memberships: Vec<(u64, MembershipRecord)>,
    lineages: Lineages,
    /// Only the evidence uses it. It shows a fork although a restart has moved the applied index back.
    saved_commit: LogPrefix,
    unsaved_commit_duration: Duration,
    last_write: WriteSequence,
    clean_stop_epoch: Option<Epoch>,
    forked_peers: ForkedPeers,
}

impl ReplicaLog {
    /// Writes nothing. Before the log is used in a group, [`Self::raise_term`] is due.
    pub fn read(context: &mut Context) -> Result<Self, StateError> {
        let stored = context.storage.get_replica(context.shard);
        let (mut log, mut clean_stop) = (Self::default(), None);
        if !stored.metadata.is_empty() {
            let mut reader = Reader::new(&stored.metadata);
            log.hard_state = reader.read_value()?;
            // Version 1 of the log has no such field.
            log.is_complete = reader.is_empty() || reader.read_value()?;
            // Version 2 lacks these.
            log.led_term = if reader.is_empty() { 0 } else { reader.read_value()? };
            let end = if reader.is_empty() { MetadataEnd::Empty } else { reader.read_value()? };
            if !matches!(end, MetadataEnd::Acceptance) && !reader.is_empty() {
                log.forked_peers = reader.read_value()?;
            }
            match end {
                MetadataEnd::Empty | MetadataEnd::Acceptance => {}
                MetadataEnd::Committed(prefix) => log.saved_commit = prefix,
                MetadataEnd::CleanStop(prefix, epoch, last) => {
                    (log.saved_commit, clean_stop) = (prefix, Some((epoch, last)))
                }
            }
        }
        log.reset_to_applied_state(context)?;
        while log.last.index < stored.last.index {
            let indexes = log.last.index + 1..stored.last.index + 1;
            log.record_entries(&context.storage.read_entries(context.shard, indexes, MAX_APPLY_BYTES)?, context)?;
        }
        log.is_complete &= log.last.index > 0;
        log.clean_stop_epoch = clean_stop.filter(|(_, last)| *last == log.last).map(|(epoch, _)| epoch);
        Ok(log)
    }

    /// Makes the log end at the stored state, as it does after a snapshot is installed.
    pub fn reset_to_applied_state(&mut self, context: &mut Context) -> Result<(), StateError> {
        self.last = context.storage.get_replica(context.shard).applied;
        self.commit_index = self.last.index;
        self.applied_index = self.last.index;
        self.unapplied_memberships.clear();
        if self.applied_index > 0 {
            let value = context.storage.read_state(context.shard, MEMBERSHIP_KEY)?;
            let value = value.ok_or_else(|| StateError(format!("no membership at index {}", self.applied_index)))?;
            self.applied_membership = MembershipRecord::decode(&value)?;
            self.lineages = Lineages::read_applied(context)?;
            if let Some(value) = context.storage.read_state(context.shard, EPOCHS_KEY)? {
                context.worker.fencing.learn_epochs(decode_value::<EpochList>(&value)?);
            }
        }
        context.worker.peers.is_stale = true;
        Ok(())
    }

    /// Adopts the term of the last entry if that is later than the stored one, as a snapshot's can be.
    pub fn raise_term(&mut self, context: &mut Context) {
        if self.last.term > self.hard_state.term {
            self.adopt_term(self.last.term, context);
        }
    }

    pub fn hard_state(&self) -> HardState {
        self.hard_state
    }

    pub fn forked_peers(&self) -> &ForkedPeers {
        &self.forked_peers
    }

    pub fn save_forked_peers(&mut self, peers: ForkedPeers, context: &mut Context) {
        (self.forked_peers, context.worker.peers.is_stale) = (peers, true);
        self.save_metadata(context);
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn last(&self) -> LogPosition {
        self.last
    }

    pub fn commit_index(&self) -> u64 {
        self.commit_index
    }

    pub fn applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn last_write(&self) -> WriteSequence {
        self.last_write
    }

    pub fn membership(&self) -> &Membership {
        &self.membership_record().membership
    }

    pub fn membership_record(&self) -> &MembershipRecord {
        self.unapplied_memberships.last().map_or(&self.applied_membership, |(_, record)| record)
    }

    pub fn is_membership_applied(&self) -> bool {
        self.unapplied_memberships.is_empty()
    }

    /// Returns the last index that `follower` may receive, which excludes its own uncommitted demotion.
    ///
    /// With the only surviving copy of that entry, it could neither campaign nor vote for a replica that needs its vote.
    pub fn get_send_limit(&self, follower: WorkerId) -> u64 {
        match self.unapplied_memberships.last() {
            Some((index, record))
                if record.membership.is_demotion_of(follower, &self.applied_membership.membership) =>
            {
                index - 1
            }
            _ => self.last.index,
        }
    }

    /// If the last membership is an unapplied demotion of `peer`, returns the position and the membership before it.
    pub fn find_end_before_demotion(&self, peer: WorkerId, context: &Context) -> Option<(LogPosition, Membership)> {
        let ((demotion_index, record), earlier) = self.unapplied_memberships.split_last()?;
        let (index, previous) = (demotion_index - 1, earlier.last().map_or(&self.applied_membership, |entry| &entry.1));
        let position = LogPosition { term: context.storage.get_term(context.shard, index)?, index };
        record.membership.is_demotion_of(peer, &previous.membership).then(|| (position, previous.membership.clone()))
    }

    /// Returns whether this replica is one of two voters, and the other is declared lost.
    pub fn is_sole_survivor(&self, context: &Context) -> bool {
        self.membership().find_sole_survivor(|id| context.worker.peers.is_lost(id)) == Some(context.worker.id)
    }

    pub fn is_durable(&self, context: &Context) -> bool {
        self.last_write <= context.storage.get_durable_sequence()
    }

    /// Returns whether this log agrees through `position` with a log that holds it and every committed entry.
    pub fn contains(&self, position: LogPosition, context: &Context) -> bool {
        position.index <= self.commit_index
            || context.storage.get_term(context.shard, position.index) == Some(position.term)
    }

    pub fn save_hard_state(&mut self, hard_state: HardState, context: &mut Context) {
        if hard_state != self.hard_state {
            self.hard_state = hard_state;
            self.save_metadata(context);
        }
    }

    /// Records that the writes so far include every entry that an earlier incarnation may have acknowledged.
    pub fn mark_complete(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_complete, true) {
            self.save_metadata(context);
        }
    }

    /// Returns the epoch of the process whose clean stop has left exactly the log that this process has read.
    pub fn clean_stop_epoch(&self) -> Option<Epoch> {
        self.clean_stop_epoch
    }

    /// Records that this process will neither change the log again, nor vote or acknowledge. Any later write erases the record.
    pub fn save_clean_stop(&mut self, context: &mut Context) -> WriteSequence {
        let end =
            MetadataEnd::CleanStop(self.get_committed_prefix(context), context.worker.fencing.own_epoch(), self.last);
        self.write_metadata_with_end(end, context)
    }

    /// Returns whether the last entry is unapplied, and this replica has written it as the leader.
    ///
    /// A position does not identify such an entry: a leader that was resumed from a snapshot uses positions a second time.
    pub fn has_led_end(&self) -> bool {
        self.last.term == self.led_term && self.last.index > self.applied_index
    }

    /// Returns the checksum of the last stored entry that has the term of `end` and is not after it.
    pub fn compute_checksum(&self, end: LogPosition, context: &Context) -> Result<Option<EntryChecksum>, StateError> {
        let (storage, shard) = (&*context.storage, context.shard);
        let compacted_index = storage.get_replica(shard).compacted.index;
        let mut indexes = compacted_index + 1..end.index.min(self.last.index) + 1;
        // Terms never decrease, so a binary search finds the first entry of a later one.
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            let is_later = storage.get_term(shard, middle).is_none_or(|term| term > end.term);
            indexes = if is_later { indexes.start..middle } else { middle + 1..indexes.end };
        }
        let index = indexes.start - 1;
        if index == compacted_index || storage.get_term(shard, index) != Some(end.term) {
            return Ok(None);
        }
        let entries = storage.read_entries(shard, index..index + 1, MAX_APPLY_BYTES)?;
        Ok(entries.first().map(|entry| EntryChecksum { position: entry.position, value: crc32fast::hash(&entry.data) }))
    }

    /// Returns whether this log has another entry at the position of a peer's `checksum`. Fails instead if this replica has
    /// written that entry as the leader and never seen it committed, so that the peer's is the one to keep.
    pub fn has_other_entry(&self, checksum: EntryChecksum, context: &Context) -> Result<bool, StateError> {
        let EntryChecksum { position, value } = checksum;
        let own_checksum = self.compute_checksum(position, context)?.filter(|own| own.position == position);
        let has_other_entry = own_checksum.is_some_and(|own| own.value != value);
        if has_other_entry
            && position.term == self.led_term
            && position.index > self.get_committed_prefix(context).index
        {
            return Err(StateError(format!("a peer has another entry at {position:?}, as after a resumed snapshot")));
        }
        Ok(has_other_entry)
    }

    pub fn is_commit_saved(&self) -> bool {
        self.commit_index <= self.saved_commit.index
    }

    /// Stores the committed prefix once it has been unsaved for [`COMMIT_SAVE_INTERVAL`].
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.unsaved_commit_duration += context.worker.options.tick_interval * u32::from(!self.is_commit_saved());
        if self.unsaved_commit_duration >= COMMIT_SAVE_INTERVAL {
            // No message depends on this write, so none waits for it.
            self.write_metadata(context);
        }
    }

    fn get_committed_prefix(&self, context: &Context) -> LogPrefix {
        match context.storage.get_term(context.shard, self.commit_index).filter(|_| !self.is_commit_saved()) {
            Some(term) => self.lineages.get_prefix(LogPosition { term, index: self.commit_index }),
            None => self.saved_commit,
        }
    }

    /// Enters `term` with its vote spent, because an earlier incarnation may have voted in it.
    pub fn adopt_term(&mut self, term: u64, context: &mut Context) {
        self.save_hard_state(HardState { term, vote: Some(context.worker.id) }, context);
    }

    /// Replaces the uncommitted entries from the first of `entries` onwards.
    pub fn append_entries(&mut self, entries: &[LogEntry], context: &mut Context) -> Result<(), StateError> {
        if !entries.is_empty() {
            self.record_entries(entries, context)?;
            let sequence = context.storage.append_entries(context.shard, entries);
            self.record_write(sequence, context);
        }
        Ok(())
    }

    pub fn commit_through(&mut self, index: u64) {
        assert!(index <= self.last.index, "commit index {index} is after the last entry {:?}", self.last);
        self.commit_index = self.commit_index.max(index);
    }

    /// Applies a bounded part of the committed entries, and sets a timer for the rest.
    pub fn apply_committed(&mut self, context: &mut Context) -> Result<(), StateError> {
        if self.applied_index == self.commit_index {
            return Ok(());
        }
        let indexes = self.applied_index + 1..context.prefetch_entries(self.applied_index, self.commit_index) + 1;
        if indexes.is_empty() {
            return Ok(());
        }
        for entry in context.storage.read_entries(context.shard, indexes, MAX_APPLY_BYTES)? {
            if entry.kind == MEMBERSHIP_KIND {
                self.applied_membership = self.unapplied_memberships.remove(0).1;
            } else if entry.kind == LINEAGE_KIND {
                self.lineages.apply_next();
            }
            self.applied_index = entry.position.index;
            context.storage.apply_entry(context.shard, entry.position, entry.data);
            context.worker.counters.applied_entries += 1;
        }
        if self.applied_index < self.commit_index {
            context.set_timer(context.now);
        }
        Ok(())
    }

    /// Reads one message of the entries after `previous_index`, through `last_index` at most.
    pub fn read_segment(
        &self,
        previous_index: u64,
        last_index: u64,
        context: &Context,
    ) -> Result<LogSegment, StateError> {
        let Context { shard, storage, worker, .. } = context;
        let (commit_index, mut entries) = (self.commit_index, Vec::new());
        let Some(term) = storage.get_term(*shard, previous_index) else {
            let previous = storage.get_replica(*shard).compacted;
            return Ok(LogSegment { previous, commit_index, is_compacted: true, entries });
        };
        if previous_index < last_index {
            entries =
                storage.read_entries(*shard, previous_index + 1..last_index + 1, worker.options.max_message_bytes)?;
        }
        Ok(LogSegment {
            previous: LogPosition { term, index: previous_index },
            commit_index,
            is_compacted: false,
            entries,
        })
    }

    fn record_entries(&mut self, entries: &[LogEntry], context: &mut Context) -> Result<(), StateError> {
        for entry in entries {
            let index = entry.position.index;
            assert!(
                index > self.commit_index,
                "entry {index} replaces the log before commit index {}",
                self.commit_index
            );
            while self.unapplied_memberships.pop_if(|(replaced_index, _)| *replaced_index >= index).is_some() {
                context.worker.peers.is_stale = true;
            }
            if entry.kind == MEMBERSHIP_KIND {
                let (membership, epochs) = decode_membership(&entry.data)?;
                self.unapplied_memberships.push((index, membership));
                context.worker.fencing.learn_epochs(epochs);
                context.worker.peers.is_stale = true;
            }
            self.lineages.record_entry(entry)?;
            self.last = entry.position;
        }
        Ok(())
    }

    fn save_metadata(&mut self, context: &mut Context) {
        let sequence = self.write_metadata(context);
        self.record_write(sequence, context);
    }

    fn write_metadata(&mut self, context: &mut Context) -> WriteSequence {
        (self.saved_commit, self.unsaved_commit_duration) = (self.get_committed_prefix(context), Duration::ZERO);
        self.write_metadata_with_end(MetadataEnd::Committed(self.saved_commit), context)
    }

    fn write_metadata_with_end(&self, end: MetadataEnd, context: &mut Context) -> WriteSequence {
        let metadata = (self.hard_state, self.is_complete, self.led_term, end, &self.forked_peers);
        context.storage.save_metadata(context.shard, encode_value(&metadata).into())
    }

    fn record_write(&mut self, sequence: WriteSequence, context: &mut Context) {
        self.last_write = sequence;
        context.worker.disk.record_write(context.shard, sequence);
    }
}

/// Returns the data of an entry of [`MEMBERSHIP_KIND`].
pub fn encode_membership(record: &MembershipRecord, epochs: &EpochList) -> Bytes {
    let mut batch = WriteBatch::default();
    batch.put(MEMBERSHIP_KEY, &record.encode());
    if !epochs.is_empty() {
        batch.put(EPOCHS_KEY, &encode_value(epochs));
    }
    batch.into_bytes()
}

fn decode_membership(data: &[u8]) -> Result<(MembershipRecord, EpochList), StateError> {
    let mut reader = Reader::new(data);
    let membership = MembershipRecord::decode(read_put(&mut reader, MEMBERSHIP_KEY)?)?;
    let epochs = if reader.is_empty() { EpochList::new() } else { decode_value(read_put(&mut reader, EPOCHS_KEY)?)? };
    Ok((membership, epochs))
}

fn read_put<'a>(reader: &mut Reader<'a>, expected_key: StateKey) -> Result<&'a [u8], StateError> {
    match read_operation(reader)? {
        (key, Operation::Put(value)) if key == expected_key => Ok(value),
        (key, _) => Err(StateError(format!("an entry changes {key:?} instead of {expected_key:?}"))),
    }
}
