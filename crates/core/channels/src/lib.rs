//! Exactly-once, ordered message streams between this shard and every other, itself included.
//!
//! The durable state of a channel is a few counters and its unacknowledged messages. Recent changes live in the
//! [log]; when a log record is retired, the counters and any messages that still need it are saved per channel.

mod backlog;
mod credit;
mod log;
mod outbox;
mod packet;
mod pressure;
mod receiver;
mod sender;
mod stored_state;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader, write_value};
use kenvat_protocol::message::Message;
use kenvat_protocol::prefetch::{LOOKAHEAD_COUNT, prefetch_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::tables::{CHANNEL_COUNTERS, UNVERIFIED_CHANNELS, create_key};
use kenvat_protocol::{BatchId, ShardId, Timestamp};
use kenvat_shard_state::StateOverlay;
use serde::{Deserialize, Serialize};

pub use self::backlog::{Backlog, MAX_WAIT, MAX_WAIT_ROUND_TRIP_COUNT};
pub use self::credit::{CreditBudget, IMPLICIT_CREDIT_BYTES};
use self::log::{ChannelLog, Entry};
use self::outbox::{Outbox, SavedOutbox};
use self::packet::PacketHeader;
pub use self::packet::{InputState, RequestPressure};
pub use self::pressure::{MAX_PRESSURE, MIN_ROUND_TRIP_LENGTH, Pressure, compute_pressure};
use self::receiver::{Feedback, Receiver};
use self::sender::{ProbeCause, Sender};
pub use self::stored_state::{ChannelPosition, is_channel_key, read_channel_positions, write_channel_repair};

/// The period of lazy acknowledgments and probe timers. Ticks fall on its multiples, so that the acknowledgments of
/// all shards of a worker share frames.
const TICK_US: u64 = 50_000;
/// A longer log retires its acknowledged records at once, so that flushes do not write them to tables. Each channel's
/// counters are saved once per log length, and this keeps them below 1% of it.
const MIN_LOG_BYTES_PER_CHANNEL: usize = 2 << 10;

/// The directions of a packet that [`Channels::handle_packet`] applies. They are independent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketPart {
    Whole,
    /// What it says about this shard's messages.
    Acknowledgment,
    /// The peer's messages.
    Segment,
}

#[derive(Serialize, Deserialize)]
struct SavedChannel {
    outbox: SavedOutbox,
    accepted_sequence: u64,
    is_stopped: bool,
}

/// Both directions between this shard and one peer.
#[derive(Default)]
struct Channel {
    sender: Sender,
    receiver: Receiver,
    /// The saved counters include the log records before this index.
    saved_record_index: u64,
    needs_save: bool,
    /// A packet in the open batch was ahead of this shard's counters.
    is_regression_suspected: bool,
    /// After a possible loss of data, the last message that may be sent until the peer has answered. The peer may have
    /// received later numbers, and would drop their new messages as duplicates.
    unverified_sequence: Option<u64>,
    is_stopped: bool,
    is_dirty: bool,
    is_ready: bool,
    is_ticking: bool,
}

impl Channel {
    fn save_counters(&mut self, peer: ShardId, record_index: u64, batch: &mut WriteBatch, buffer: &mut Vec<u8>) {
        let (outbox, accepted_sequence) = (self.sender.outbox.to_saved(), self.receiver.accepted_sequence());
        write_value(buffer, &SavedChannel { outbox, accepted_sequence, is_stopped: self.is_stopped });
        batch.put(create_key(CHANNEL_COUNTERS, peer.0.into()), buffer);
        buffer.clear();
        (self.saved_record_index, self.needs_save) = (record_index, false);
    }

    /// Lets the open batch release the later messages. The caller marks the channel as dirty.
    fn end_verification(&mut self, peer: ShardId, overlay: &mut StateOverlay) {
        if self.unverified_sequence.take().is_some() {
            overlay.delete(create_key(UNVERIFIED_CHANNELS, peer.0.into()));
            self.needs_save = true;
        }
    }

    fn has_output(&self) -> bool {
        self.sender.has_unsent_messages() || self.sender.due_probe.is_some() || self.receiver.owes_credit()
    }
}

/// What a channel may reveal once `batch` has committed.
struct GatedUpdate {
    batch: BatchId,
    peer: ShardId,
    last_sequence: u64,
    feedback: Feedback,
    is_regression_suspected: bool,
}

#[derive(Default)]
struct Counters {
    sent_messages: u64,
    transmitted_messages: u64,
    packets: u64,
    packet_bytes: u64,
    timeouts: u64,
}

#[derive(Default)]
pub struct Channels {
    /// The state of this shard's queued input. Every packet reports it, because a large cluster's many channels can overload a
    /// shard without any of them exceeding its implicit credit.
    pub input_state: InputState,
    /// Whether a channel has stopped under this leader.
    pub has_found_loss: bool,
    /// Indexed by the peer's shard id.
    channels: Vec<Channel>,
    log: ChannelLog,
    chunks: StateOverlay,
    /// The channels that have changed in the open batch.
    dirty_peers: Vec<ShardId>,
    /// The channels that may have a packet to send.
    ready_peers: Vec<ShardId>,
    /// The channels that have messages in flight or owe an acknowledgment.
    ticking_peers: Vec<ShardId>,
    gated_updates: VecDeque<GatedUpdate>,
    committed_batch: BatchId,
    next_tick: Timestamp,
    buffer: Vec<u8>,
    counters: Counters,
}

fn get_channel(channels: &mut Vec<Channel>, peer: ShardId) -> &mut Channel {
    let index = peer.0 as usize;
    if index >= channels.len() {
        channels.resize_with(index + 1, Channel::default);
    }
    &mut channels[index]
}

/// Adds `peer` to `peers` unless `is_member` says that it is there.
fn insert_peer(peers: &mut Vec<ShardId>, is_member: &mut bool, peer: ShardId) {
    if !std::mem::replace(is_member, true) {
        peers.push(peer);
    }
}

/// Empties a reused buffer, and frees the capacity that a large message has left.
fn reset_buffer(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(256 << 10);
}

impl Channels {
    pub fn open(shard: ShardId, state: &mut dyn StateReader, now: Timestamp) -> Result<Self, StateError> {
        let mut this = Self::default();
        get_channel(&mut this.channels, shard).receiver.demand.is_loopback = true;
        let range = StateKey::get_prefix_range(CHANNEL_COUNTERS, &[]);
        for (key, saved) in this.chunks.scan_records::<SavedChannel>(state, range, usize::MAX)? {
            let channel = get_channel(&mut this.channels, ShardId(key.parts[0] as u32));
            channel.sender.outbox = Outbox::restore(&saved.outbox);
            channel.receiver.restore_sequence(saved.accepted_sequence);
            channel.is_stopped = saved.is_stopped;
        }
        this.log = ChannelLog::open(state, now, |entry, message| {
            let Channel { sender, receiver, .. } = get_channel(&mut this.channels, entry.peer);
            match message {
                Some(location) => sender.outbox.restore_message(entry.sequence, location),
                None => receiver.restore_sequence(entry.sequence),
            }
        })?;
        let range = StateKey::get_prefix_range(UNVERIFIED_CHANNELS, &[]);
        for (key, sequence) in this.chunks.scan_records::<u64>(state, range, usize::MAX)? {
            get_channel(&mut this.channels, ShardId(key.parts[0] as u32)).unverified_sequence = Some(sequence);
        }
        for (peer, channel) in (0..).map(ShardId).zip(&mut this.channels) {
            channel.sender.finish_restore();
            if let Some(sequence) = channel.unverified_sequence {
                channel.sender.committed_sequence = sequence;
                insert_peer(&mut this.ticking_peers, &mut channel.is_ticking, peer);
            }
            if channel.has_output() {
                insert_peer(&mut this.ready_peers, &mut channel.is_ready, peer);
            }
        }
        Ok(this)
    }

    /// Makes the channel with `peer` compare its counters before it sends a new message.
    pub fn start_verification(&mut self, peer: ShardId) {
        let channel = get_channel(&mut self.channels, peer);
        if channel.unverified_sequence.is_none() && !channel.is_stopped {
            let sequence = channel.unverified_sequence.insert(channel.sender.committed_sequence);
            self.chunks.put_record(create_key(UNVERIFIED_CHANNELS, peer.0.into()), sequence);
            for update in self.gated_updates.iter_mut().filter(|update| update.peer == peer) {
                update.last_sequence = *sequence;
            }
            insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
            insert_peer(&mut self.ticking_peers, &mut channel.is_ticking, peer);
        }
    }

    pub fn list_stopped_peers(&self) -> impl Iterator<Item = ShardId> {
        (0..).zip(&self.channels).filter(|(_, channel)| channel.is_stopped).map(|(peer, _)| ShardId(peer))
    }

    /// Starts to load the channel with `peer` into the cache.
    #[inline]
    pub fn prefetch_channel(&self, peer: ShardId) {
        self.channels.get(peer.0 as usize).into_iter().for_each(prefetch_value);
    }

    #[inline]
    fn find_sender(&self, peer: ShardId) -> Option<&Sender> {
        self.channels.get(peer.0 as usize).map(|channel| &channel.sender)
    }

    /// Returns the size of the backlog for `peer` that is too old for the log.
    #[inline]
    pub fn get_spilled_bytes(&self, peer: ShardId) -> u64 {
        self.find_sender(peer).map_or(0, |sender| sender.outbox.spilled_bytes())
    }

    /// Iterates over the peers that have been sent a message, each with the sequence number of the last.
    pub fn iterate_sent_sequences(&self) -> impl Iterator<Item = (ShardId, u64)> {
        let sequences = self.channels.iter().map(|channel| channel.sender.outbox.last_sequence());
        (0..).map(ShardId).zip(sequences).filter(|&(_, sequence)| sequence > 0)
    }

    #[inline]
    pub fn get_acknowledged_sequence(&self, peer: ShardId) -> u64 {
        self.find_sender(peer).map_or(0, |sender| sender.outbox.acknowledged_sequence())
    }

    /// Returns whether every message that this shard has sent is acknowledged.
    pub fn is_drained(&self) -> bool {
        self.iterate_sent_sequences().all(|(peer, sequence)| self.get_acknowledged_sequence(peer) >= sequence)
    }

    /// Returns the sequence numbers of the last message that `shard` has accepted from itself, and of the last that it has sent.
    #[inline]
    pub fn get_loopback_sequences(&self, shard: ShardId) -> (u64, u64) {
        let channel = self.channels.get(shard.0 as usize);
        channel.map_or((0, 0), |channel| (channel.receiver.accepted_sequence(), channel.sender.outbox.last_sequence()))
    }

    /// Returns whether `peer` or this shard has just had an outage, whose backlog is no sign of overload.
    pub fn is_recovering(&self, peer: ShardId, now: Timestamp) -> bool {
        self.input_state.is_recovering || self.find_sender(peer).is_some_and(|sender| sender.is_recovering(now))
    }

    /// Returns whether messages reach `peer`. A stopped or unverified channel sends none, so none is unacknowledged.
    pub fn is_live(&self, peer: ShardId, now: Timestamp) -> bool {
        self.channels.get(peer.0 as usize).is_some_and(|channel| {
            !channel.is_stopped && channel.unverified_sequence.is_none() && channel.sender.is_live(now)
        })
    }

    /// Returns whether a new message would wait for credit more than `factor` times as long as it may.
    #[inline]
    pub fn is_backlog_too_long(&self, peer: ShardId, factor: u64) -> bool {
        self.find_sender(peer).is_some_and(|sender| sender.is_backlog_too_long(factor))
    }

    /// Estimates how long a new message to `peer` would wait for credit.
    pub fn estimate_wait(&self, peer: ShardId, now: Timestamp) -> std::time::Duration {
        self.find_sender(peer).map(|sender| sender.estimate_wait(now)).unwrap_or_default()
    }

    /// Has `peer` acknowledge the messages so far right after its commit.
    pub fn request_acknowledgment(&mut self, peer: ShardId) {
        let sender = &mut get_channel(&mut self.channels, peer).sender;
        sender.awaited_sequence = sender.outbox.last_sequence();
    }

    /// Returns the pressure of each channel that has been used since the last tick, after its peer.
    pub fn list_pressures(&self, now: Timestamp) -> impl Iterator<Item = (ShardId, Pressure)> {
        self.ticking_peers.iter().map(move |&peer| (peer, self.channels[peer.0 as usize].sender.get_pressure(now)))
    }

    /// Returns what `peer` has last reported of its clients' requests.
    pub fn get_request_pressure(&self, peer: ShardId, now: Timestamp) -> RequestPressure {
        self.find_sender(peer).map(|sender| sender.get_request_pressure(now)).unwrap_or_default()
    }

    /// Saves `message` with the open batch, and transmits it once that has committed. Returns its sequence number.
    pub fn send_message(&mut self, message: &Message) -> u64 {
        let peer = message.receiver().shard();
        let channel = get_channel(&mut self.channels, peer);
        let outbox = &mut channel.sender.outbox;
        let location = self.log.append_message(peer, outbox.last_sequence() + 1, message);
        outbox.push_message(location);
        insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
        self.counters.sent_messages += 1;
        outbox.last_sequence()
    }

    /// Appends the packet's new messages to `messages`. The open batch acknowledges them, so the caller must consume or
    /// save them in it. After an error the caller discards them instead.
    pub fn handle_packet(
        &mut self,
        peer: ShardId,
        (packet, part): (&Bytes, PacketPart),
        credit: &mut CreditBudget,
        now: Timestamp,
        messages: &mut Vec<Message>,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(packet);
        let header = PacketHeader::decode(&mut reader)?;
        let channel = get_channel(&mut self.channels, peer);
        if channel.is_stopped {
            return Ok(());
        }
        if header.acknowledged_sequence > channel.sender.committed_sequence
            || header.segment.is_some_and(|segment| segment.discarded_sequence > channel.receiver.accepted_sequence())
        {
            // Either this shard has lost committed state or it has a newer leader. A commit rules out the second.
            channel.is_regression_suspected = true;
            insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
            return Ok(());
        }
        let segment = header.segment.filter(|_| part != PacketPart::Acknowledgment);
        if let Some(segment) = segment {
            channel.receiver.handle_segment(segment, packet, reader, messages)?;
            if let Some(requested_bytes) = segment.requested_bytes {
                credit.record_request(&mut channel.receiver.demand, requested_bytes, now);
            }
        }
        if part != PacketPart::Segment {
            channel.end_verification(peer, &mut self.chunks);
            // The peer may have lost messages that it has acknowledged. Only a segment tells it so.
            if header.acknowledged_sequence < channel.sender.outbox.acknowledged_sequence()
                && header.segment.is_some_and(|segment| segment.requested_bytes.is_some())
            {
                channel.sender.due_probe.get_or_insert(ProbeCause::LeaderChange);
            }
            channel.needs_save |= channel.sender.handle_acknowledgment(&header, peer, &mut self.chunks, now);
        }
        if self.input_state.is_recovering {
            channel.sender.start_recovery(now);
        }
        if segment.is_some() || channel.needs_save {
            insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
        }
        if channel.has_output() {
            insert_peer(&mut self.ready_peers, &mut channel.is_ready, peer);
        }
        Ok(())
    }

    pub fn handle_leader_change(&mut self, peer: ShardId, now: Timestamp) {
        let Some(channel) = self.channels.get_mut(peer.0 as usize) else { return };
        channel.sender.handle_leader_change(now);
        if channel.has_output() {
            insert_peer(&mut self.ready_peers, &mut channel.is_ready, peer);
        }
    }

    /// Returns the size of what the open batch has sent.
    pub fn open_bytes(&self) -> usize {
        self.log.open_bytes()
    }

    pub fn has_changes(&self, now: Timestamp) -> bool {
        !self.dirty_peers.is_empty() || self.log.next_deadline(self.committed_batch) <= now
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId, now: Timestamp) {
        self.seal_log_record(batch, batch_id, now);
        while self.save_due_entries(batch, now) {
            self.log.retire_record(batch);
        }
        for peer in self.dirty_peers.drain(..) {
            let channel = &mut self.channels[peer.0 as usize];
            channel.is_dirty = false;
            if channel.needs_save {
                channel.save_counters(peer, self.log.next_index(), batch, &mut self.buffer);
            }
            self.gated_updates.push_back(GatedUpdate {
                batch: batch_id,
                peer,
                last_sequence: channel.unverified_sequence.unwrap_or(channel.sender.outbox.last_sequence()),
                feedback: channel.receiver.take_feedback(),
                is_regression_suspected: std::mem::take(&mut channel.is_regression_suspected),
            });
        }
        self.chunks.write_changes(batch, batch_id);
    }

    fn seal_log_record(&mut self, batch: &mut WriteBatch, batch_id: BatchId, now: Timestamp) {
        for &peer in &self.dirty_peers {
            let receiver = &mut self.channels[peer.0 as usize].receiver;
            if std::mem::take(&mut receiver.has_accepted) {
                self.log.append_accepted_sequence(peer, receiver.accepted_sequence());
            }
        }
        self.log.seal_record(batch, batch_id, now);
    }

    /// If the oldest log record is due for retirement, saves what depends on it and returns true.
    fn save_due_entries(&mut self, batch: &mut WriteBatch, now: Timestamp) -> bool {
        let Some(entries) = self.log.get_oldest_entries(self.committed_batch) else { return false };
        let is_needed = |entry: &Entry| {
            entry.is_message && self.channels[entry.peer.0 as usize].sender.outbox.depends_on_log(entry.sequence)
        };
        let is_short = self.log.retained_bytes() < MIN_LOG_BYTES_PER_CHANNEL * self.channels.len();
        if !self.log.is_retirement_due(now) && (is_short || entries.clone().any(is_needed)) {
            return false;
        }
        for entry in entries {
            let channel = &mut self.channels[entry.peer.0 as usize];
            let must_spill = entry.is_message && channel.sender.outbox.depends_on_log(entry.sequence);
            if must_spill {
                channel.sender.outbox.spill_messages(entry.peer, &self.log, &mut self.chunks);
            }
            if must_spill || channel.saved_record_index <= self.log.first_index() {
                channel.save_counters(entry.peer, self.log.next_index(), batch, &mut self.buffer);
            }
        }
        true
    }

    pub fn handle_commit(&mut self, batch: BatchId) {
        self.committed_batch = self.committed_batch.max(batch);
        self.chunks.handle_commit(batch);
        self.release_output(batch);
    }

    /// Opens the output gate for the batches through `batch`.
    pub fn release_output(&mut self, batch: BatchId) {
        let updates = self.gated_updates.iter().take_while(|update| update.batch <= batch);
        updates.take(LOOKAHEAD_COUNT).for_each(|update| self.prefetch_channel(update.peer));
        while let Some(update) = self.gated_updates.pop_front_if(|update| update.batch <= batch) {
            self.gated_updates.get(LOOKAHEAD_COUNT - 1).inspect(|later| self.prefetch_channel(later.peer));
            self.has_found_loss |= update.is_regression_suspected;
            let channel = &mut self.channels[update.peer.0 as usize];
            channel.sender.committed_sequence = update.last_sequence;
            channel.receiver.handle_commit(update.feedback);
            if update.is_regression_suspected {
                (channel.is_stopped, channel.needs_save) = (true, true);
                insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, update.peer);
            }
            if channel.has_output() {
                insert_peer(&mut self.ready_peers, &mut channel.is_ready, update.peer);
            }
            insert_peer(&mut self.ticking_peers, &mut channel.is_ticking, update.peer);
        }
    }

    fn handle_tick(&mut self, now: Timestamp) {
        self.next_tick = Timestamp((now.0 / TICK_US + 1) * TICK_US);
        self.ticking_peers.retain(|&peer| {
            let channel = &mut self.channels[peer.0 as usize];
            let is_unverified = channel.unverified_sequence.is_some();
            channel.sender.handle_tick(is_unverified, now);
            if channel.sender.due_probe.is_some() || channel.receiver.owes_acknowledgment() {
                insert_peer(&mut self.ready_peers, &mut channel.is_ready, peer);
            }
            channel.is_ticking = (channel.sender.has_messages_in_flight() || is_unverified) && !channel.is_stopped;
            channel.is_ticking
        });
    }

    /// Passes each due packet to `send_packet`, after its peer and whether it follows a timeout.
    pub fn drain_packets(
        &mut self,
        state: &mut dyn StateReader,
        credit: &CreditBudget,
        now: Timestamp,
        mut send_packet: impl FnMut(ShardId, bool, &[u8]),
    ) -> Result<(), StateError> {
        if self.next_tick <= now {
            self.handle_tick(now);
        }
        self.ready_peers.iter().for_each(|peer| self.channels[peer.0 as usize].sender.prefetch_next_message(&self.log));
        while let Some(peer) = self.ready_peers.pop() {
            self.drain_packet(peer, state, credit, now, &mut send_packet)?;
        }
        Ok(())
    }

    /// Like [`Self::drain_packets`], for one peer.
    pub fn drain_packet(
        &mut self,
        peer: ShardId,
        state: &mut dyn StateReader,
        credit: &CreditBudget,
        now: Timestamp,
        send_packet: impl FnOnce(ShardId, bool, &[u8]),
    ) -> Result<(), StateError> {
        let Some(channel) = self.channels.get_mut(peer.0 as usize) else { return Ok(()) };
        if !std::mem::take(&mut channel.is_ready) || channel.is_stopped {
            return Ok(());
        }
        let is_retry = channel.sender.due_probe == Some(ProbeCause::Timeout);
        let segment = channel.sender.poll_segment(peer, &self.chunks, state, now)?;
        if segment.is_none() && !channel.receiver.owes_credit() && !channel.receiver.owes_acknowledgment() {
            return Ok(());
        }
        let credit_bytes = credit.get_share_bytes(&channel.receiver.demand);
        channel.receiver.take_header(segment, credit_bytes, self.input_state).encode(&mut self.buffer);
        if let Some(segment) = segment {
            self.counters.transmitted_messages += channel.sender.write_messages(segment, &self.log, &mut self.buffer);
            insert_peer(&mut self.ticking_peers, &mut channel.is_ticking, peer);
            if channel.sender.is_segment_full(segment) {
                insert_peer(&mut self.ready_peers, &mut channel.is_ready, peer);
            }
        }
        send_packet(peer, is_retry, &self.buffer);
        self.counters.packets += 1;
        self.counters.packet_bytes += self.buffer.len() as u64;
        self.counters.timeouts += u64::from(is_retry);
        reset_buffer(&mut self.buffer);
        Ok(())
    }

    /// Returns when [`Self::drain_packets`] has work.
    pub fn next_output_deadline(&self) -> Timestamp {
        match (self.ready_peers.is_empty(), self.ticking_peers.is_empty()) {
            (false, _) => Timestamp::ZERO,
            (true, false) => self.next_tick,
            (true, true) => Timestamp::MAX,
        }
    }

    /// Returns when [`Self::has_changes`] becomes true without input.
    pub fn next_write_deadline(&self) -> Timestamp {
        self.log.next_deadline(self.committed_batch)
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        let sum_outboxes = |measure: fn(&Outbox) -> u64| -> u64 {
            self.channels.iter().map(|channel| measure(&channel.sender.outbox)).sum()
        };
        for (metric, value) in [
            (Metric::OutboxMessages, sum_outboxes(Outbox::message_count)),
            (Metric::OutboxSpilledBytes, sum_outboxes(Outbox::spilled_bytes)),
            (Metric::OutboxResidentBytes, self.log.retained_bytes() as u64 + sum_outboxes(Outbox::get_loaded_bytes)),
            (Metric::ChannelSentMessagesTotal, self.counters.sent_messages),
            (Metric::ChannelTransmittedMessagesTotal, self.counters.transmitted_messages),
            (Metric::ChannelPacketsTotal, self.counters.packets),
            (Metric::ChannelPacketBytesTotal, self.counters.packet_bytes),
            (Metric::ChannelTimeoutsTotal, self.counters.timeouts),
        ] {
            status.metrics.add(metric, value);
        }
        status.stopped_channels = self.list_stopped_peers().collect();
    }
}
