//! A durable message queue with bounded memory, served round-robin across senders and in order per sender.
//!
//! Each sender's messages are in up to three places, oldest first: its queue in memory, the disk alone ("spilled"),
//! and the tail. The tail holds messages that will be spilled once they commit. When the reader catches up with it,
//! the tail moves into the queues, which ends the spilling even under constant input.
//!
//! A sender that has no message here need not pass through the inbox, however full it is: see [`Inbox::holds_sender`].

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::ops::ControlFlow;

use bytes::Bytes;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, VatId, tables};
use kenvat_shard_state::Flow;
use serde::{Deserialize, Serialize};

use super::postponed_senders::PostponedSenders;
use super::spill_index::SpillIndex;
use crate::state::batches::{BatchNumber, BatchTracker};

/// The memory that a queued message needs beyond its encoding.
const MESSAGE_OVERHEAD_BYTES: u64 = 96;
/// The most messages of one sender that a read takes before it moves on to the next sender.
const READ_MESSAGES_PER_SENDER: usize = 64;
/// Spilled messages are read after at least this many postponed senders have resumed, even if the rotation is not empty.
const MIN_RESUMPTIONS_PER_READ: usize = 64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct InboxCounters {
    pub message_count: u64,
    pub encoded_bytes: u64,
    /// The part of `encoded_bytes` that is not replies.
    pub call_bytes: u64,
    next_sequence: u64,
}

impl InboxCounters {
    pub fn get_reply_bytes(&self) -> i64 {
        (self.encoded_bytes - self.call_bytes) as i64
    }
}

#[derive(Clone)]
struct QueuedMessage {
    sender: VatId,
    sequence: u64,
    encoded: Bytes,
}

fn get_memory_bytes(encoded: &[u8]) -> u64 {
    encoded.len() as u64 + MESSAGE_OVERHEAD_BYTES
}

fn get_call_bytes(encoded: &[u8]) -> u64 {
    if Message::is_encoded_call(encoded) { encoded.len() as u64 } else { 0 }
}

/// Returns whether the caller of `message` would hear of a refusal, and could repeat it.
fn is_refusable(message: &Message) -> bool {
    matches!(message.kind, MessageKind::Call { reply: Some(_), is_pre_admitted: false, .. })
}

/// The progress of [`Inbox::remove_refusable_calls`].
#[derive(Clone, Copy, Default)]
enum Sweep {
    /// The inbox has no such call.
    #[default]
    Complete,
    Required,
    /// None is stored before this key, and nothing else has changed the inbox since the last step.
    Running(StateKey),
}

/// The result of [`Inbox::peek_sender`].
#[expect(clippy::large_enum_variant, reason = "it is only returned, never stored")]
pub enum SenderHead {
    Absent,
    Ready(Message),
    Blocked,
    /// The message can be read after the next commit.
    Uncommitted,
}

#[derive(Default)]
struct SenderQueue {
    messages: VecDeque<QueuedMessage>,
    /// Stored messages before this sequence number are in `messages`, or consumed with an uncommitted deletion.
    first_unread_sequence: u64,
    last_deletion: BatchNumber,
}

/// The messages in memory that are ready to run.
#[derive(Default)]
struct SenderQueues {
    queues: HashMap<VatId, SenderQueue>,
    /// The senders that have messages and are not blocked. The first one is served next.
    rotation: VecDeque<VatId>,
    memory_bytes: u64,
    /// Empty queues are freed when there are more queues than this, which amortizes the scan.
    prune_threshold: usize,
}

impl SenderQueues {
    fn prune_queues(&mut self, batches: &BatchTracker) {
        if self.queues.len() > self.prune_threshold {
            self.queues.retain(|_, queue| !queue.messages.is_empty() || !batches.is_committed(queue.last_deletion));
            self.prune_threshold = 2 * self.queues.len() + 16;
        }
    }

    fn push_message(&mut self, message: QueuedMessage) {
        let queue = self.queues.entry(message.sender).or_default();
        if queue.messages.is_empty() {
            self.rotation.push_back(message.sender);
        }
        self.memory_bytes += get_memory_bytes(&message.encoded);
        queue.first_unread_sequence = message.sequence + 1;
        queue.messages.push_back(message);
    }

    fn is_full(&self, sender: u64) -> bool {
        self.queues.get(&VatId(sender)).is_some_and(|queue| queue.messages.len() >= READ_MESSAGES_PER_SENDER)
    }

    fn get_first_unread_sequence(&self, sender: u64) -> u64 {
        self.queues.get(&VatId(sender)).map_or(0, |queue| queue.first_unread_sequence)
    }
}

/// The messages that are spilled once their batches commit.
#[derive(Default)]
struct Tail {
    messages: VecDeque<(BatchNumber, QueuedMessage)>,
    sender_counts: HashMap<VatId, u64>,
}

impl Tail {
    fn push_message(&mut self, batch: BatchNumber, message: QueuedMessage) {
        *self.sender_counts.entry(message.sender).or_default() += 1;
        self.messages.push_back((batch, message));
    }

    fn pop_message_if(&mut self, is_due: impl FnOnce(BatchNumber) -> bool) -> Option<QueuedMessage> {
        let (_, message) = self.messages.pop_front_if(|(batch, _)| is_due(*batch))?;
        decrement_count(&mut self.sender_counts, message.sender);
        if self.messages.is_empty() {
            *self = Self::default();
        }
        Some(message)
    }
}

/// Returns whether `key` had a count.
fn decrement_count<K: Eq + Hash>(counts: &mut HashMap<K, u64>, key: K) -> bool {
    let Entry::Occupied(mut entry) = counts.entry(key) else { return false };
    *entry.get_mut() -= 1;
    if *entry.get() == 0 {
        entry.remove();
    }
    true
}

#[derive(Default)]
pub struct Inbox {
    id: u64,
    counters: InboxCounters,
    ready: SenderQueues,
    blocked_senders: Vec<VatId>,
    postponed_senders: PostponedSenders,
    /// The postponed senders that have returned to the rotation since the last read.
    resumption_count: usize,
    spilled_count: u64,
    /// The sender at which the next read of spilled messages starts.
    read_cursor: u64,
    spill_index: SpillIndex,
    /// Whether the last read found only blocked senders, and no message has been spilled since.
    has_only_blocked_spills: bool,
    tail: Tail,
    /// Alternates, so that neither the inbox nor the messages that pass it starve the other.
    pub is_arrival_next: bool,
    /// The newest messages by sequence number, or `None` for those that are already consumed.
    unwritten: Vec<Option<QueuedMessage>>,
    deleted_keys: Vec<StateKey>,
    /// Queued messages by the account that caused them. A new leader counts only those that it receives.
    account_counts: HashMap<AccountId, u64>,
    account_count_sum: u64,
    sweep: Sweep,
}

impl Inbox {
    /// Returns inbox `id`, whose stored messages `counters` describes.
    pub fn new(id: u64, counters: InboxCounters) -> Self {
        let spilled_count = counters.message_count;
        let sweep = if counters.call_bytes > 0 { Sweep::Required } else { Sweep::Complete };
        Self { id, counters, spilled_count, spill_index: SpillIndex::new(spilled_count == 0), sweep, ..Self::default() }
    }

    pub fn counters(&self) -> InboxCounters {
        self.counters
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.ready.memory_bytes
    }

    /// Returns whether [`Self::handle_commit`] must be called when the current batch commits.
    pub fn has_tail(&self) -> bool {
        !self.tail.messages.is_empty()
    }

    /// Returns false only if no message of `sender` is queued, so that its next one can run without being written.
    pub fn holds_sender(&self, sender: VatId) -> bool {
        self.ready.queues.get(&sender).is_some_and(|queue| !queue.messages.is_empty())
            || self.tail.sender_counts.contains_key(&sender)
            || (self.spilled_count > 0 && self.spill_index.may_contain_sender(sender.0))
    }

    /// Returns how many messages `account` has queued, and the mean over the accounts that have any.
    pub fn get_account_share(&self, account: AccountId) -> (u64, u64) {
        let mean_count = self.account_count_sum / self.account_counts.len().max(1) as u64;
        (self.account_counts.get(&account).copied().unwrap_or(0), mean_count)
    }

    fn get_key(&self, sender: u64, sequence: u64) -> StateKey {
        StateKey::new(tables::INBOX_MESSAGES, [self.id, sender, sequence])
    }

    /// Numbers and counts `message`, and adds it to the next batch.
    fn count_message(&mut self, message: &Message) -> QueuedMessage {
        let mut encoded = Vec::with_capacity(message.payload.len() + 96);
        message.encode(&mut encoded);
        let sequence = self.counters.next_sequence;
        self.counters.next_sequence += 1;
        self.counters.message_count += 1;
        self.counters.encoded_bytes += encoded.len() as u64;
        self.counters.call_bytes += get_call_bytes(&encoded);
        *self.account_counts.entry(message.account).or_default() += 1;
        self.account_count_sum += 1;
        if is_refusable(message) || self.needs_sweep() {
            self.sweep = Sweep::Required;
        }

        let queued = QueuedMessage { sender: message.sender, sequence, encoded: encoded.into() };
        self.unwritten.push(Some(queued.clone()));
        queued
    }

    pub fn push_message(&mut self, message: &Message, is_memory_full: bool, batches: &BatchTracker) {
        let queued = self.count_message(message);
        if is_memory_full || self.spilled_count > 0 || self.has_tail() {
            self.tail.push_message(batches.get_current(), queued);
        } else {
            self.ready.push_message(queued);
        }
    }

    /// Queues `message` as the next one. The inbox must not hold its sender.
    pub fn push_next_message(&mut self, message: &Message) {
        let queued = self.count_message(message);
        self.ready.push_message(queued);
        self.ready.rotation.rotate_right(1);
    }

    /// Returns the next message, after reading about `read_bytes` of spilled ones if none is in memory. It stays
    /// queued until [`Self::consume_message`].
    pub fn peek_message(
        &mut self,
        state: &mut dyn StateReader,
        read_bytes: u64,
        is_memory_full: bool,
    ) -> Result<Option<Message>, StateError> {
        if let Some(sender) = self.postponed_senders.poll_sender() {
            self.ready.rotation.push_back(sender);
            self.has_only_blocked_spills = false;
            self.resumption_count += 1;
        }
        // A read can visit every queue, so its cost is spread over as many resumptions.
        if self.ready.rotation.is_empty()
            || self.resumption_count >= MIN_RESUMPTIONS_PER_READ.max(self.ready.queues.len())
        {
            self.resumption_count = 0;
            let mut rotation = std::mem::take(&mut self.ready.rotation);
            self.refill_queues(state, read_bytes, is_memory_full)?;
            // The read has not seen the senders that can run, whose later messages may be spilled.
            self.has_only_blocked_spills &= rotation.is_empty();
            rotation.append(&mut self.ready.rotation);
            self.ready.rotation = rotation;
        }
        self.decode_next_message()
    }

    fn decode_next_message(&mut self) -> Result<Option<Message>, StateError> {
        if self.needs_sweep() {
            self.sweep = Sweep::Required;
        }
        let queued = self.ready.rotation.front().and_then(|sender| self.ready.queues[sender].messages.front());
        Ok(queued.map(|queued| Message::decode(&queued.encoded)).transpose()?)
    }

    /// Like [`Self::peek_message`], for the oldest message of `sender`. It reads no other.
    pub fn peek_sender(&mut self, sender: VatId, state: &mut dyn StateReader) -> Result<SenderHead, StateError> {
        let has_ready = |inbox: &Self| inbox.ready.queues.get(&sender).is_some_and(|queue| !queue.messages.is_empty());
        if !has_ready(self) && self.spilled_count > 0 && self.spill_index.may_contain_sender(sender.0) {
            let first_sequence = self.ready.get_first_unread_sequence(sender.0);
            let first_tail_sequence = self.get_first_tail_sequence();
            let range = self.get_key(sender.0, first_sequence)..=self.get_key(sender.0, u64::MAX);
            state.scan_range(range, &mut |StateKey { parts: [.., sequence], .. }, encoded| {
                if sequence < first_tail_sequence {
                    self.ready.push_message(QueuedMessage {
                        sender,
                        sequence,
                        encoded: Bytes::copy_from_slice(encoded),
                    });
                    self.spilled_count -= 1;
                }
                ControlFlow::Break(())
            })?;
        }
        if !has_ready(self) {
            let is_in_tail = self.tail.sender_counts.contains_key(&sender);
            return Ok(if is_in_tail { SenderHead::Uncommitted } else { SenderHead::Absent });
        }
        let Some(index) = self.ready.rotation.iter().rposition(|&other| other == sender) else {
            return Ok(SenderHead::Blocked);
        };
        self.ready.rotation.rotate_left(index);
        Ok(self.decode_next_message()?.map_or(SenderHead::Absent, SenderHead::Ready))
    }

    /// Returns whether the inbox may hold a call that expects a reply.
    pub fn needs_sweep(&self) -> bool {
        !matches!(self.sweep, Sweep::Complete)
    }

    /// Examines about `read_bytes` of messages, and removes the calls that expect a reply. Returns each with its encoded
    /// size. Everything must have committed between two calls.
    pub fn remove_refusable_calls(
        &mut self,
        state: &mut dyn StateReader,
        read_bytes: u64,
    ) -> Result<Vec<(Message, u64)>, StateError> {
        let Sweep::Running(first_key) = self.sweep else {
            self.sweep = Sweep::Running(self.get_key(0, 0));
            return Ok(Vec::new());
        };
        let (mut entries, mut total_bytes, mut sweep) = (Vec::new(), 0, Sweep::Complete);
        state.scan_range(first_key..=self.get_key(u64::MAX, u64::MAX), &mut |key, encoded| {
            if total_bytes >= read_bytes {
                sweep = Sweep::Running(key);
                return ControlFlow::Break(());
            }
            total_bytes += get_memory_bytes(encoded);
            entries.push((key, Bytes::copy_from_slice(encoded)));
            ControlFlow::Continue(())
        })?;
        let mut calls = Vec::new();
        for (key, encoded) in entries {
            let message = Message::decode(&encoded)?;
            if is_refusable(&message) {
                self.uncount_message(&encoded, message.account);
                self.deleted_keys.push(key);
                calls.push((message, encoded.len() as u64));
            }
        }
        // The copies in memory may be those of removed calls, so all messages count as spilled again.
        let Self { id, counters, deleted_keys, account_counts, account_count_sum, .. } = std::mem::take(self);
        *self = Self { deleted_keys, account_counts, account_count_sum, sweep, ..Self::new(id, counters) };
        Ok(calls)
    }

    fn uncount_message(&mut self, encoded: &[u8], account: AccountId) {
        self.counters.message_count -= 1;
        self.counters.encoded_bytes -= encoded.len() as u64;
        self.counters.call_bytes -= get_call_bytes(encoded);
        self.account_count_sum -= u64::from(decrement_count(&mut self.account_counts, account));
    }

    fn get_first_tail_sequence(&self) -> u64 {
        self.tail.messages.front().map_or(u64::MAX, |(_, message)| message.sequence)
    }

    /// Removes the message that [`Self::peek_message`] returned, which `account` caused.
    pub fn consume_message(&mut self, account: AccountId, batches: &BatchTracker) {
        let sender = self.ready.rotation.pop_front().expect("a message was peeked");
        let queue = self.ready.queues.get_mut(&sender).expect("a sender in the rotation has a queue");
        let message = queue.messages.pop_front().expect("a sender in the rotation has a message");
        queue.last_deletion = batches.get_current();
        if queue.messages.is_empty() {
            queue.messages = VecDeque::new();
        } else {
            self.ready.rotation.push_back(sender);
        }
        self.ready.memory_bytes -= get_memory_bytes(&message.encoded);
        self.uncount_message(&message.encoded, account);
        match message.sequence.checked_sub(self.counters.next_sequence - self.unwritten.len() as u64) {
            Some(index) => self.unwritten[index as usize] = None,
            None => self.deleted_keys.push(self.get_key(sender.0, message.sequence)),
        }
    }

    /// Skips the sender of the next message until [`Self::unblock_senders`].
    pub fn block_next_sender(&mut self) {
        self.blocked_senders.extend(self.ready.rotation.pop_front());
    }

    /// Skips the sender of the next message until [`Self::resume_flow`].
    pub fn postpone_next_sender(&mut self, flow: Flow) {
        let sender = self.ready.rotation.pop_front().expect("a message was peeked");
        self.postponed_senders.push_sender(flow, sender);
    }

    pub fn resume_flow(&mut self, flow: Flow) {
        self.postponed_senders.resume_flow(flow);
    }

    pub fn unblock_senders(&mut self) {
        self.ready.rotation.extend(self.blocked_senders.drain(..));
        self.has_only_blocked_spills = false;
    }

    fn refill_queues(
        &mut self,
        state: &mut dyn StateReader,
        read_bytes: u64,
        is_memory_full: bool,
    ) -> Result<(), StateError> {
        if self.spilled_count == 0 {
            // The queues of waiting senders would grow without limit. The tail's commit spills it, and schedules the vat.
            if is_memory_full && self.ready.memory_bytes > 0 {
                return Ok(());
            }
            let limit_bytes = self.ready.memory_bytes + read_bytes;
            while (self.ready.rotation.is_empty() || self.ready.memory_bytes < limit_bytes)
                && let Some(message) = self.tail.pop_message_if(|_| true)
            {
                self.ready.push_message(message);
            }
            return Ok(());
        }
        if self.has_only_blocked_spills {
            return Ok(());
        }
        // The second pass starts again at the first sender.
        for _ in 0..2 {
            self.read_spilled_messages(state, self.ready.memory_bytes + read_bytes)?;
            if !self.ready.rotation.is_empty() {
                return Ok(());
            }
        }
        if self.ready.memory_bytes == 0 {
            return Err(StateError(format!("inbox {} lacks {} stored messages", self.id, self.spilled_count)));
        }
        self.has_only_blocked_spills = true;
        Ok(())
    }

    /// Reads from `read_cursor` until the queues hold `limit_bytes` or the last sender is passed.
    fn read_spilled_messages(&mut self, state: &mut dyn StateReader, limit_bytes: u64) -> Result<(), StateError> {
        let first_tail_sequence = self.get_first_tail_sequence();
        if self.read_cursor == 0 {
            self.spill_index.start_pass();
        }
        let mut next_sender = Some(std::mem::take(&mut self.read_cursor));
        while self.spilled_count > 0
            && let Some(senders) = next_sender.and_then(|sender| self.spill_index.find_next_senders(sender))
        {
            let (first_sender, last_sender) = senders.into_inner();
            if self.ready.is_full(first_sender) && self.spill_index.contains_sender(first_sender) {
                next_sender = first_sender.checked_add(1);
                continue;
            }
            next_sender = last_sender.checked_add(1);
            let position = self.spill_index.take_position(first_sender);
            let first_sequence = position.max(self.ready.get_first_unread_sequence(first_sender));
            let range = self.get_key(first_sender, first_sequence)..=self.get_key(last_sender, u64::MAX);
            state.scan_range(range, &mut |key, encoded| {
                let [_, sender, sequence] = key.parts;
                if sequence >= first_tail_sequence {
                    next_sender = sender.checked_add(1);
                } else if sequence < self.ready.get_first_unread_sequence(sender) {
                    next_sender = Some(sender);
                } else if self.ready.is_full(sender) {
                    self.spill_index.insert_position(sender, sequence);
                    next_sender = sender.checked_add(1);
                } else if let Some(last_sender) = self.ready.rotation.back()
                    && self.ready.memory_bytes + get_memory_bytes(encoded) > limit_bytes
                {
                    self.spill_index.insert_position(sender, sequence);
                    (self.read_cursor, next_sender) = (last_sender.0 + 1, None);
                } else {
                    let encoded = Bytes::copy_from_slice(encoded);
                    self.ready.push_message(QueuedMessage { sender: VatId(sender), sequence, encoded });
                    self.spilled_count -= 1;
                    if self.spilled_count > 0 {
                        return ControlFlow::Continue(());
                    }
                }
                ControlFlow::Break(())
            })?;
        }
        if self.spilled_count == 0 {
            self.spill_index = SpillIndex::new(true);
        } else if self.read_cursor == 0 {
            self.spill_index.finish_pass();
        }
        Ok(())
    }

    /// Adds the net changes since the last call to `batch`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batches: &BatchTracker) {
        self.ready.prune_queues(batches);
        let initial_length = batch.len();
        for message in std::mem::take(&mut self.unwritten).into_iter().flatten() {
            batch.put(self.get_key(message.sender.0, message.sequence), &message.encoded);
        }
        std::mem::take(&mut self.deleted_keys).into_iter().for_each(|key| batch.delete(key));
        if batch.len() == initial_length {
            return;
        }
        let counters_key = StateKey::new(tables::INBOX_COUNTERS, [self.id, 0, 0]);
        if self.counters.message_count > 0 {
            batch.put(counters_key, &encode_value(&self.counters));
        } else {
            batch.delete(counters_key);
        }
    }

    /// Frees the messages of the tail that can now be read from the state.
    pub fn handle_commit(&mut self, batches: &BatchTracker) {
        while let Some(message) = self.tail.pop_message_if(|batch| batches.is_committed(batch)) {
            self.spill_index.record_spill(message.sender.0, message.sequence);
            self.spilled_count += 1;
            self.has_only_blocked_spills = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::RangeInclusive;

    use kenvat_protocol::message::ReplyTarget;
    use kenvat_protocol::state::{MemoryState, ScanVisitor};
    use kenvat_protocol::{BatchId, Status};

    use super::*;

    /// A store that never compacts, so its scans pass every key that was ever written.
    #[derive(Default)]
    struct UncompactedState {
        state: MemoryState,
        written_keys: BTreeSet<StateKey>,
        scanned_key_count: u64,
    }

    impl StateReader for UncompactedState {
        fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
            self.state.read_value(key)
        }

        fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor) -> Result<(), StateError> {
            _ = self.written_keys.range(range).try_for_each(|key| {
                self.scanned_key_count += 1;
                self.state.values.get(key).map_or(ControlFlow::Continue(()), |value| visit(*key, value))
            });
            Ok(())
        }
    }

    #[test]
    fn draining_scans_each_key_a_bounded_number_of_times() {
        const MESSAGE_COUNT: u64 = 30_000;
        for sender_count in [1, 3, 50] {
            let (mut inbox, mut batches, mut store) =
                (Inbox::default(), BatchTracker::default(), UncompactedState::default());
            for call_id in 0..MESSAGE_COUNT {
                let sender = VatId(call_id % sender_count);
                let target = ReplyTarget { vat: VatId(0), call_id, account: AccountId(0) };
                let payload = Bytes::copy_from_slice(&(call_id / sender_count).to_le_bytes());
                inbox.push_message(
                    &Message::new_reply(sender, AccountId(0), target, Status::Ok, payload),
                    true,
                    &batches,
                );
            }
            let mut received_counts = vec![0u64; sender_count as usize];
            for batch_id in (1..=MESSAGE_COUNT).map(BatchId) {
                let mut batch = WriteBatch::default();
                inbox.write_changes(&mut batch, &batches);
                store.state.apply_batch(&batch.into_bytes()).unwrap();
                if store.written_keys.is_empty() {
                    store.written_keys.extend(store.state.values.keys());
                }
                batches.handle_batch(batch_id);
                batches.handle_commit(batch_id);
                inbox.handle_commit(&batches);

                let message = inbox.peek_message(&mut store, 16 << 10, false).unwrap().unwrap();
                let received_count = &mut received_counts[message.sender.0 as usize];
                assert_eq!(message.payload[..], received_count.to_le_bytes());
                *received_count += 1;
                inbox.consume_message(message.account, &batches);
            }
            assert!(store.scanned_key_count < 2 * MESSAGE_COUNT, "{} keys were scanned", store.scanned_key_count);
        }
    }

    #[test]
    fn recovering_flows_cost_a_bounded_number_of_peeks_for_each_message() {
        const SENDER_COUNT: u64 = 2_000;
        let (mut inbox, batches, state) = (Inbox::default(), BatchTracker::default(), &mut MemoryState::default());
        let get_flow = |account| Flow { target: VatId(0), account };
        for call_id in 0..2 * SENDER_COUNT {
            let (sender, account) = (VatId(call_id % SENDER_COUNT), AccountId(call_id % 2));
            let target = ReplyTarget { vat: VatId(0), call_id, account };
            inbox.push_message(&Message::new_reply(sender, account, target, Status::Ok, Bytes::new()), false, &batches);
        }
        let mut peek_count = 0;
        // Each recovery admits five calls of each account.
        for _ in 0..SENDER_COUNT / 5 {
            let mut remaining_counts = [5, 5];
            (0..2).for_each(|account| inbox.resume_flow(get_flow(AccountId(account))));
            while let Some(Message { account, .. }) = inbox.peek_message(state, 0, false).unwrap() {
                peek_count += 1;
                match &mut remaining_counts[account.0 as usize] {
                    0 => inbox.postpone_next_sender(get_flow(account)),
                    remaining_count => {
                        *remaining_count -= 1;
                        inbox.consume_message(account, &batches);
                    }
                }
            }
            assert_eq!(remaining_counts, [0, 0], "a flow left a part of its window unused");
        }
        assert_eq!(inbox.counters().message_count, 0);
        assert!(peek_count < 4 * 2 * SENDER_COUNT, "{peek_count} messages were peeked");
    }

    #[test]
    fn spilled_message_is_read_while_resumed_senders_keep_the_rotation_busy() {
        const SPILLED_SENDER: u64 = 1 << 20;
        let (mut inbox, mut batches, mut state) = (Inbox::default(), BatchTracker::default(), MemoryState::default());
        let (account, mut batch) = (AccountId(0), WriteBatch::default());
        let target = ReplyTarget { vat: VatId(0), call_id: 0, account };
        let create_message = |sender| Message::new_reply(VatId(sender), account, target, Status::Ok, Bytes::new());
        inbox.push_message(&create_message(SPILLED_SENDER), true, &batches);
        inbox.write_changes(&mut batch, &batches);
        state.apply_batch(&batch.into_bytes()).unwrap();
        batches.handle_batch(BatchId(1));
        batches.handle_commit(BatchId(1));
        inbox.handle_commit(&batches);
        let flow = Flow { target: VatId(0), account };
        let is_served = (0..1_000).any(|sender| {
            inbox.push_next_message(&create_message(sender));
            inbox.postpone_next_sender(flow);
            inbox.resume_flow(flow);
            let message = inbox.peek_message(&mut state, 0, false).unwrap().unwrap();
            inbox.consume_message(account, &batches);
            message.sender.0 == SPILLED_SENDER
        });
        assert!(is_served);
    }

    #[test]
    fn senders_that_resume_together_receive_all_their_spilled_messages() {
        for sender_count in [50, 64, 70, 200] {
            let (mut inbox, mut batches, mut state) =
                (Inbox::default(), BatchTracker::default(), MemoryState::default());
            let (account, mut batch) = (AccountId(0), WriteBatch::default());
            let target = ReplyTarget { vat: VatId(0), call_id: 0, account };
            for sender in (0..100).flat_map(|_| 0..sender_count).map(VatId) {
                let message = Message::new_reply(sender, account, target, Status::Ok, vec![0; 1_000].into());
                inbox.push_message(&message, true, &batches);
            }
            inbox.write_changes(&mut batch, &batches);
            state.apply_batch(&batch.into_bytes()).unwrap();
            batches.handle_batch(BatchId(1));
            batches.handle_commit(BatchId(1));
            inbox.handle_commit(&batches);
            let flow = Flow { target: VatId(0), account };
            while inbox.peek_message(&mut state, 16 << 10, false).unwrap().is_some() {
                inbox.postpone_next_sender(flow);
            }
            inbox.resume_flow(flow);
            while inbox.peek_message(&mut state, 16 << 10, false).unwrap().is_some() {
                inbox.consume_message(account, &batches);
            }
            assert_eq!(inbox.counters().message_count, 0, "sender_count {sender_count}");
        }
    }

    /// A blocked sender keeps the inbox spilled, so every other message passes through the store.
    #[test]
    fn messages_beside_a_blocked_sender_arrive_in_order_without_a_scan_of_consumed_keys() {
        const BLOCKED_SENDER: u64 = 500;
        let (mut inbox, mut batches, mut store) =
            (Inbox::default(), BatchTracker::default(), UncompactedState::default());
        let (mut sent_counts, mut received_counts) = ([0u64; 1_000], [0u64; 1_000]);
        for round in 1..=300 {
            for index in 0..50 {
                let sender = if round <= 4 { BLOCKED_SENDER } else { (round * 50 + index) * 7 % 1_000 };
                let target = ReplyTarget { vat: VatId(0), call_id: 0, account: AccountId(0) };
                let payload = Bytes::copy_from_slice(&sent_counts[sender as usize].to_le_bytes());
                sent_counts[sender as usize] += 1;
                let message = Message::new_reply(VatId(sender), AccountId(0), target, Status::Ok, payload);
                inbox.push_message(&message, true, &batches);
            }
            let mut batch = WriteBatch::default();
            inbox.write_changes(&mut batch, &batches);
            store.state.apply_batch(&batch.into_bytes()).unwrap();
            store.written_keys.extend(store.state.values.keys());
            batches.handle_batch(BatchId(round));
            batches.handle_commit(BatchId(round));
            inbox.handle_commit(&batches);
            if round == 150 {
                // A new leader knows only the counters.
                inbox = Inbox::new(0, inbox.counters());
            }
            inbox.unblock_senders();
            while let Some(message) = inbox.peek_message(&mut store, 2 << 10, false).unwrap() {
                if message.sender.0 == BLOCKED_SENDER && round < 300 {
                    inbox.block_next_sender();
                    continue;
                }
                let received_count = &mut received_counts[message.sender.0 as usize];
                assert_eq!(message.payload[..], received_count.to_le_bytes());
                *received_count += 1;
                inbox.consume_message(message.account, &batches);
            }
        }
        assert_eq!(received_counts, sent_counts);
        assert!(store.scanned_key_count < 3 * 300 * 50, "{} keys were scanned", store.scanned_key_count);
    }
}
