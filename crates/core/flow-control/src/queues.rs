//! The durable queues of the messages that wait for a window or a stop, one for each sender and receiver.
//!
//! A message gets its channel sequence number in the batch that removes it from here. A queue per pair keeps the order
//! of a pair whose messages belong to several accounts, and lets the other pairs of a flow pass a stopped one.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use kenvat_protocol::codec::{Reader, write_bytes};
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{WAITING_BYTES, WAITING_CHUNKS, WAITING_PAIRS};
use kenvat_protocol::{AccountId, BatchId, HashMap, Role, VatId};
use kenvat_shard_state::{Charge, Class, Flow, SYSTEM_ACCOUNT, StateOverlay};
use serde::{Deserialize, Serialize};

const CHUNK_BYTES: usize = 16 << 10;
/// What a queue counts besides its messages, which bounds the memory for queues.
const QUEUE_OVERHEAD_BYTES: u64 = 4096;
/// No forwarder waits for a queue that holds at most this much.
const MAX_SHORT_QUEUE_BYTES: u64 = 1 << 20;

/// A sender and a receiver.
pub type Pair = (VatId, VatId);

/// Whose space a waiting message takes: that of the account that made the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SpaceOwner {
    flow: Flow,
    /// The owner of a contract that replies. Each gets only a part of the caller's space.
    callee: AccountId,
}

impl SpaceOwner {
    #[inline]
    pub fn from_call(flow: Flow) -> Self {
        Self { flow: flow.widen_to_shard(), callee: flow.account }
    }

    /// `sender` replies to `target` in a turn that is charged to `account`.
    #[inline]
    pub fn from_reply(sender: VatId, account: AccountId, target: ReplyTarget) -> Self {
        let is_system = sender.role() != Some(Role::Contract) && account == target.account;
        let flow = Flow { target: target.vat, account: target.account }.widen_to_shard();
        Self { flow, callee: if is_system { SYSTEM_ACCOUNT } else { account } }
    }

    fn from_message(message: &Message) -> Self {
        match message.kind {
            MessageKind::Call { .. } => Self::from_call(Flow { target: message.receiver(), account: message.account }),
            MessageKind::Reply { target, .. } => Self::from_reply(message.sender, message.account, target),
        }
    }

    fn to_key(self) -> StateKey {
        StateKey::new(WAITING_BYTES, [self.flow.account.0, self.flow.target.0, self.callee.0])
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct QueueRecord {
    /// Who is charged [`QUEUE_OVERHEAD_BYTES`].
    owner: SpaceOwner,
    /// The indexes of the stored chunks.
    first_index: u64,
    end_index: u64,
    /// Where the first message starts in the first chunk.
    offset: u32,
    message_count: u64,
}

struct Queue {
    record: QueueRecord,
    /// The messages of the open batch that are in no chunk yet.
    open_chunk: Vec<u8>,
    is_dirty: bool,
    /// Whether inputs may be waiting for its end, because it has sent a large reply or has not been short.
    has_delayed_inputs: bool,
    /// `None` for a queue of an earlier leader.
    size_bytes: Option<u64>,
}

fn create_chunk_key((sender, receiver): Pair, index: u64) -> StateKey {
    StateKey::new(WAITING_CHUNKS, [sender.0, receiver.0, index])
}

fn create_pair_key((sender, receiver): Pair) -> StateKey {
    StateKey::new(WAITING_PAIRS, [sender.0, receiver.0, 0])
}

impl Queue {
    fn new(record: QueueRecord, size_bytes: Option<u64>) -> Self {
        Self { record, open_chunk: Vec::new(), is_dirty: false, has_delayed_inputs: false, size_bytes }
    }

    fn seal_chunk(&mut self, pair: Pair, overlay: &mut StateOverlay) {
        if !self.open_chunk.is_empty() {
            overlay
                .put_bytes(create_chunk_key(pair, self.record.end_index), std::mem::take(&mut self.open_chunk).into());
            self.record.end_index += 1;
        }
    }

    fn mark_dirty(&mut self, pair: Pair, dirty_pairs: &mut Vec<Pair>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty_pairs.push(pair);
        }
    }
}

#[derive(Default)]
struct Space {
    /// The size of each owner's messages, and whether the open batch has changed it.
    sizes: HashMap<SpaceOwner, (u64, bool)>,
    /// The sums of `sizes` by the calling account, and by the account that has produced the messages.
    account_sizes: HashMap<AccountId, u64>,
    producer_sizes: HashMap<AccountId, u64>,
    dirty_owners: Vec<SpaceOwner>,
}

impl Space {
    fn change_size(&mut self, owner: SpaceOwner, difference_bytes: i64) {
        let (size_bytes, is_dirty) = self.sizes.entry(owner).or_default();
        *size_bytes = size_bytes.strict_add_signed(difference_bytes);
        if !std::mem::replace(is_dirty, true) {
            self.dirty_owners.push(owner);
        }
        self.change_sums(owner, difference_bytes);
    }

    fn change_sums(&mut self, owner: SpaceOwner, difference_bytes: i64) {
        for (sizes, account) in
            [(&mut self.account_sizes, owner.flow.account), (&mut self.producer_sizes, owner.callee)]
        {
            let size_bytes = sizes.entry(account).or_default();
            *size_bytes = size_bytes.strict_add_signed(difference_bytes);
            if *size_bytes == 0 {
                sizes.remove(&account);
            }
        }
    }
}

#[derive(Default)]
pub struct WaitingQueues {
    pub overlay: StateOverlay,
    /// Set when a queue that has held a large reply or many bytes becomes empty.
    pub has_freed_reply_space: bool,
    queues: HashMap<Pair, Queue>,
    space: Space,
    dirty_pairs: Vec<Pair>,
    /// The size of the open chunks.
    open_bytes: usize,
    buffer: Vec<u8>,
}

impl WaitingQueues {
    /// Reads one record per queue and owner, and no message.
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (mut this, get_range) = (Self::default(), |table| StateKey::get_prefix_range(table, &[]));
        for (key, encoded) in this.overlay.scan_bytes(state, get_range(WAITING_PAIRS), usize::MAX)? {
            let pair = (VatId(key.parts[0]), VatId(key.parts[1]));
            // Version 0.3.0 wrote a further field.
            this.queues.insert(pair, Queue::new(Reader::new(&encoded).read_value()?, None));
        }
        for (key, size_bytes) in this.overlay.scan_records::<u64>(state, get_range(WAITING_BYTES), usize::MAX)? {
            let [account, target, callee] = key.parts;
            let flow = Flow { target: VatId(target), account: AccountId(account) };
            let owner = SpaceOwner { flow, callee: AccountId(callee) };
            this.space.sizes.insert(owner, (size_bytes, false));
            this.space.change_sums(owner, size_bytes as i64);
        }
        Ok(this)
    }

    /// Returns each queue with the account whose message has started it, in a reproducible order.
    pub fn list_queues(&self) -> Vec<(Pair, AccountId)> {
        let mut queues =
            Vec::from_iter(self.queues.iter().map(|(&pair, queue)| (pair, queue.record.owner.flow.account)));
        queues.sort_unstable();
        queues
    }

    /// Returns the number of messages that wait for `pair`.
    #[inline]
    pub fn get_length(&self, pair: Pair) -> u64 {
        self.queues.get(&pair).map_or(0, |queue| queue.record.message_count)
    }

    pub fn count_messages(&self) -> u64 {
        self.queues.values().map(|queue| queue.record.message_count).sum()
    }

    pub fn sum_bytes(&self) -> u64 {
        self.space.account_sizes.values().sum()
    }

    #[inline]
    pub fn get_produced_bytes(&self, account: AccountId) -> u64 {
        self.space.producer_sizes.get(&account).copied().unwrap_or(0)
    }

    pub fn list_produced_bytes(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.space.producer_sizes.iter().map(|(&account, &size_bytes)| (account, size_bytes))
    }

    /// Returns whether `owner` may add a message. An account has twice `limit_bytes`, of which each of its owners gets half
    /// of what the others leave, so that one unavailable shard or one callee does not take all of it.
    #[inline]
    pub fn has_space(&self, owner: SpaceOwner, limit_bytes: u64, divisor: u64) -> bool {
        self.space.sizes.get(&owner).is_none_or(|&(size_bytes, _)| {
            let other_bytes = self.space.account_sizes.get(&owner.flow.account).map_or(0, |bytes| bytes - size_bytes);
            size_bytes <= limit_bytes.saturating_sub(other_bytes / 2) / divisor
        })
    }

    pub fn push_message(&mut self, message: &Message) {
        let (pair, owner) = ((message.sender, message.receiver()), SpaceOwner::from_message(message));
        let queue = self.queues.entry(pair).or_insert_with(|| {
            self.space.change_size(owner, QUEUE_OVERHEAD_BYTES as i64);
            let record = QueueRecord { owner, first_index: 0, end_index: 0, offset: 0, message_count: 0 };
            Queue::new(record, Some(0))
        });
        message.encode(&mut self.buffer);
        if queue.open_chunk.len() + self.buffer.len() > CHUNK_BYTES {
            self.open_bytes -= queue.open_chunk.len();
            queue.seal_chunk(pair, &mut self.overlay);
        }
        self.open_bytes -= queue.open_chunk.len();
        write_bytes(&mut queue.open_chunk, &self.buffer);
        self.open_bytes += queue.open_chunk.len();
        queue.record.message_count += 1;

        queue.size_bytes = queue.size_bytes.map(|size_bytes| size_bytes + self.buffer.len() as u64);
        queue.has_delayed_inputs |= queue.size_bytes > Some(MAX_SHORT_QUEUE_BYTES);
        queue.mark_dirty(pair, &mut self.dirty_pairs);
        self.space.change_size(owner, self.buffer.len() as i64);
        self.buffer.clear();
        self.buffer.shrink_to(CHUNK_BYTES);
    }

    /// Offers the messages in the first chunk of `pair` to `take_message`, and removes each until that returns false.
    pub fn pop_messages(
        &mut self,
        pair: Pair,
        state: &mut dyn StateReader,
        mut take_message: impl FnMut(Message) -> bool,
    ) -> Result<(), StateError> {
        let Entry::Occupied(mut entry) = self.queues.entry(pair) else { return Ok(()) };
        let queue = entry.get_mut();
        if queue.record.first_index == queue.record.end_index {
            self.open_bytes -= queue.open_chunk.len();
            queue.seal_chunk(pair, &mut self.overlay);
        }
        let key = create_chunk_key(pair, queue.record.first_index);
        let chunk: Option<Bytes> = self.overlay.read_bytes(state, key)?;
        let chunk = chunk.ok_or_else(|| StateError(format!("the waiting messages of {pair:?} are missing")))?;
        let mut reader = Reader::new(chunk.get(queue.record.offset as usize..).unwrap_or_default());
        while !reader.is_empty() {
            let encoded = reader.read_bytes()?;
            let message = Message::decode_slice(&chunk, encoded)?;
            let owner = SpaceOwner::from_message(&message);
            let is_large_reply = matches!(message.kind, MessageKind::Reply { .. })
                && Charge::from_message(&message).class == Class::Stoppable;
            if !take_message(message) {
                return Ok(());
            }
            self.space.change_size(owner, -(encoded.len() as i64));
            queue.record.offset = (chunk.len() - reader.remaining().len()) as u32;
            queue.record.message_count -= 1;

            queue.size_bytes = queue.size_bytes.map(|size_bytes| size_bytes - encoded.len() as u64);
            queue.has_delayed_inputs |= is_large_reply;
            queue.mark_dirty(pair, &mut self.dirty_pairs);
        }
        self.overlay.delete(key);
        (queue.record.first_index, queue.record.offset) = (queue.record.first_index + 1, 0);
        if queue.record.message_count == 0 {
            self.has_freed_reply_space |= queue.has_delayed_inputs;
            self.space.change_size(entry.remove().record.owner, -(QUEUE_OVERHEAD_BYTES as i64));
        }
        Ok(())
    }

    /// Returns an estimate of what the next [`Self::write_changes`] adds to its batch.
    #[inline]
    pub fn dirty_bytes(&self) -> usize {
        self.open_bytes + self.overlay.dirty_bytes() + self.dirty_pairs.len() * 2 * size_of::<QueueRecord>()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        for pair in self.dirty_pairs.drain(..) {
            match self.queues.get_mut(&pair) {
                Some(queue) => {
                    queue.is_dirty = false;
                    queue.seal_chunk(pair, &mut self.overlay);
                    self.overlay.put_record(create_pair_key(pair), &queue.record);
                }
                None => self.overlay.delete(create_pair_key(pair)),
            }
        }
        for owner in self.space.dirty_owners.drain(..) {
            match self.space.sizes.remove(&owner).map_or(0, |(size_bytes, _)| size_bytes) {
                0 => self.overlay.delete(owner.to_key()),
                size_bytes => {
                    self.space.sizes.insert(owner, (size_bytes, false));
                    self.overlay.put_record(owner.to_key(), &size_bytes);
                }
            }
        }
        self.open_bytes = 0;
        self.overlay.write_changes(batch, batch_id);
    }
}
