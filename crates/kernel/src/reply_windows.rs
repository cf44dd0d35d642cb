//! Flow control for large replies, on the shard that sends them.
//!
//! A reply that was sent is always saved and delivered, and its size is unknown when its call is admitted. A pending call
//! therefore reserves only [`MAX_SMALL_REPLY_BYTES`]. A larger reply occupies a window of the caller's account until the
//! receiver's shard releases it, which that does while the account is within its quota. Beyond the window, the reply is
//! held on this shard's disk, and so are its sender's later messages to the same receiver.
//!
//! All of this is saved and releases are ordinary messages, so the bound holds across failovers and partitions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, HashMap, Role, VatId};
use serde::{Deserialize, Serialize};

use crate::admission::Flow;
use crate::overlay::StateOverlay;
use crate::tables::{HELD_MESSAGES, HELD_PAIRS, REPLY_WINDOWS};
use crate::vats::{SYSTEM_ACCOUNT, get_content_bytes};

/// A reply of up to this size needs no window. It covers every receipt for fungible units.
pub const MAX_SMALL_REPLY_BYTES: u64 = 512;
/// What a sender and a receiver with held messages count, which bounds the memory for such pairs.
const HELD_PAIR_BYTES: u64 = 4096;

/// The replies of one account's contracts to another account's sessions, or contracts, on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplyFlow {
    pub caller: AccountId,
    /// [`SYSTEM_ACCOUNT`] for system contracts and built-in objects, unless another account has forwarded the call to them.
    pub callee: AccountId,
    /// The shard and the role of the receivers, with index 0.
    pub receivers: VatId,
}

impl ReplyFlow {
    /// Returns the flow of a reply that `sender` sends to `target` in a turn that is charged to `account`.
    #[inline]
    pub fn new(sender: VatId, account: AccountId, target: ReplyTarget) -> Self {
        let is_system = sender.role() != Some(Role::Contract) && account == target.account;
        let callee = if is_system { SYSTEM_ACCOUNT } else { account };
        let caller = target.account;
        Self { caller, callee, receivers: Flow { target: target.vat, account: caller }.widen_to_shard().target }
    }

    /// The flows of a pool share its limits. No contract takes from the system's pool, which carries the receipts.
    fn get_pool(self) -> (AccountId, bool) {
        (self.caller, self.callee == SYSTEM_ACCOUNT)
    }
}

/// What one large reply occupies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplyCharge {
    pub flow: ReplyFlow,
    pub size_bytes: u64,
}

impl ReplyCharge {
    /// Returns `None` unless `message` is a large reply. The kernel consumes its own replies at once, so they are exempt.
    #[inline]
    pub fn from_message(message: &Message) -> Option<Self> {
        let MessageKind::Reply { target, .. } = message.kind else { return None };
        let size_bytes = get_content_bytes(message);
        (size_bytes > MAX_SMALL_REPLY_BYTES && target.vat.role() != Some(Role::Kernel))
            .then(|| Self { flow: ReplyFlow::new(message.sender, message.account, target), size_bytes })
    }
}

/// Where a flow's bytes are.
#[derive(Clone, Copy)]
pub enum Stage {
    /// Sent, and not released.
    Sent = 0,
    Held = 1,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct FlowRecord {
    /// Indexed by [`Stage`].
    sizes: [u64; 2],
    /// Names the flow's queue, which holds the indexes from `first_index` up to `end_index`.
    queue_id: u64,
    first_index: u64,
    end_index: u64,
}

#[derive(Default)]
pub struct ReplyWindows {
    pub overlay: StateOverlay,
    flows: BTreeMap<ReplyFlow, FlowRecord>,
    pool_sizes: BTreeMap<(AccountId, bool), [u64; 2]>,
    /// For each sender and receiver with held messages, the flow that queues them and the index of the last.
    held_pairs: HashMap<(VatId, VatId), (ReplyFlow, u64)>,
    /// Each flow with held messages is either here or in `blocked_flows`.
    due_flows: VecDeque<ReplyFlow>,
    /// By the caller for whose release they wait.
    blocked_flows: BTreeMap<AccountId, BTreeSet<ReplyFlow>>,
    last_queue_id: u64,
}

/// A large reply counts for its own flow, in whichever queue it waits.
fn get_charged_flow(message: &Message, holding_flow: ReplyFlow) -> ReplyFlow {
    ReplyCharge::from_message(message).map_or(holding_flow, |charge| charge.flow)
}

fn create_pair_key((sender, receiver): (VatId, VatId)) -> StateKey {
    StateKey::new(HELD_PAIRS, [sender.0, receiver.0, 0])
}

impl ReplyWindows {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (mut windows, get_range) = (Self::default(), |table| StateKey::get_prefix_range(table, &[]));
        for (key, record) in windows.overlay.scan_records::<FlowRecord>(state, get_range(REPLY_WINDOWS), usize::MAX)? {
            let [caller, callee, receivers] = key.parts;
            let flow = ReplyFlow { caller: AccountId(caller), callee: AccountId(callee), receivers: VatId(receivers) };
            windows.update_flow(flow, |current| *current = record);
            windows.due_flows.extend((record.first_index < record.end_index).then_some(flow));
            windows.last_queue_id = windows.last_queue_id.max(record.queue_id);
        }
        for (key, position) in windows.overlay.scan_records(state, get_range(HELD_PAIRS), usize::MAX)? {
            windows.held_pairs.insert((VatId(key.parts[0]), VatId(key.parts[1])), position);
        }
        Ok(Self { overlay: StateOverlay::default(), ..windows })
    }

    /// Returns whether `flow` may add to `stage`.
    #[inline]
    pub fn has_capacity(&self, flow: ReplyFlow, stage: Stage, limit_bytes: u64) -> bool {
        let (flow_bytes, capacity_bytes) = self.measure_flow(flow, stage, limit_bytes);
        flow_bytes < capacity_bytes
    }

    /// New calls can fill half of the space for held messages. The rest is for the replies to calls that have run.
    #[inline]
    pub fn admits_calls(&self, flow: ReplyFlow, max_held_bytes: u64) -> bool {
        let (flow_bytes, capacity_bytes) = self.measure_flow(flow, Stage::Held, max_held_bytes);
        flow_bytes < capacity_bytes / 2
    }

    /// Returns the size and the capacity of `flow`. A pool has twice `limit_bytes`, of which each flow gets half of what
    /// the others leave.
    #[inline]
    fn measure_flow(&self, flow: ReplyFlow, stage: Stage, limit_bytes: u64) -> (u64, u64) {
        let Some(pool_sizes) = self.pool_sizes.get(&flow.get_pool()) else { return (0, limit_bytes) };
        let flow_bytes = self.flows.get(&flow).map_or(0, |record| record.sizes[stage as usize]);
        (flow_bytes, limit_bytes.saturating_sub((pool_sizes[stage as usize] - flow_bytes) / 2))
    }

    /// Returns the flow whose queue holds messages from `sender` to `receiver`.
    #[inline]
    pub fn find_holding_flow(&self, sender: VatId, receiver: VatId) -> Option<ReplyFlow> {
        self.held_pairs.get(&(sender, receiver)).map(|&(flow, _)| flow)
    }

    pub fn sum_bytes(&self, stage: Stage) -> u64 {
        self.pool_sizes.values().map(|sizes| sizes[stage as usize]).sum()
    }

    pub fn add_charge(&mut self, ReplyCharge { flow, size_bytes }: ReplyCharge) {
        self.update_flow(flow, |record| record.sizes[Stage::Sent as usize] += size_bytes);
    }

    /// A release can exceed the charges only after this shard has lost committed state.
    pub fn release_charge(&mut self, ReplyCharge { flow, size_bytes }: ReplyCharge) {
        self.update_flow(flow, |FlowRecord { sizes: [sent_bytes, _], .. }| {
            *sent_bytes = sent_bytes.saturating_sub(size_bytes)
        });
        self.due_flows.extend(self.blocked_flows.remove(&flow.caller).into_iter().flatten());
    }

    /// Appends `message` to the queue of `flow`, which must be the result of [`Self::find_holding_flow`] if there is one.
    pub fn hold_message(&mut self, flow: ReplyFlow, message: &Message) {
        let (mut record, mut encoded) = (self.flows.get(&flow).copied().unwrap_or_default(), Vec::new());
        if record.first_index == record.end_index {
            self.last_queue_id += 1;
            record.queue_id = self.last_queue_id;
            self.due_flows.push_back(flow);
        }
        let (pair, position) = ((message.sender, message.receiver()), (flow, record.end_index));
        let pair_bytes = if self.held_pairs.insert(pair, position).is_none() { HELD_PAIR_BYTES } else { 0 };
        self.overlay.put_record(create_pair_key(pair), &position);
        message.encode(&mut encoded);
        let size_bytes = encoded.len() as u64;
        record.sizes[Stage::Held as usize] += pair_bytes;
        self.overlay.put_bytes(StateKey::new(HELD_MESSAGES, [record.queue_id, record.end_index, 0]), encoded.into());
        record.end_index += 1;
        self.update_flow(flow, |current| *current = record);
        self.update_flow(get_charged_flow(message, flow), |record| record.sizes[Stage::Held as usize] += size_bytes);
    }

    pub fn has_due_flows(&self) -> bool {
        !self.due_flows.is_empty()
    }

    /// Examines the next due flow, and removes its first message if that fits its window. The caller charges and sends it.
    pub fn poll_message(
        &mut self,
        window_bytes: u64,
        state: &mut dyn StateReader,
    ) -> Result<Option<Message>, StateError> {
        let Some(flow) = self.due_flows.pop_front() else { return Ok(None) };
        let mut record = self.flows[&flow];
        // A full window is known without reading the message.
        if self.block_if_full(flow, flow, window_bytes) {
            return Ok(None);
        }
        let key = StateKey::new(HELD_MESSAGES, [record.queue_id, record.first_index, 0]);
        let encoded = self.overlay.read_bytes(state, key)?;
        let encoded = encoded.ok_or_else(|| StateError(format!("a held message of {flow:?} is missing")))?;
        let message = Message::decode(&encoded)?;
        let charged_flow = get_charged_flow(&message, flow);
        if self.block_if_full(flow, charged_flow, window_bytes) {
            return Ok(None);
        }
        self.overlay.delete(key);
        let pair = (message.sender, message.receiver());
        if self.held_pairs[&pair].1 == record.first_index {
            self.held_pairs.remove(&pair);
            self.overlay.delete(create_pair_key(pair));
            record.sizes[Stage::Held as usize] -= HELD_PAIR_BYTES;
        }
        record.first_index += 1;
        self.due_flows.extend((record.first_index < record.end_index).then_some(flow));
        self.update_flow(flow, |current| *current = record);
        self.update_flow(charged_flow, |record| record.sizes[Stage::Held as usize] -= encoded.len() as u64);
        Ok(Some(message))
    }

    fn block_if_full(&mut self, flow: ReplyFlow, charged_flow: ReplyFlow, window_bytes: u64) -> bool {
        let is_full = !self.has_capacity(charged_flow, Stage::Sent, window_bytes);
        if is_full {
            self.blocked_flows.entry(charged_flow.caller).or_default().insert(flow);
        }
        is_full
    }

    fn update_flow(&mut self, flow: ReplyFlow, update: impl FnOnce(&mut FlowRecord)) {
        let (record, pool_sizes) =
            (self.flows.entry(flow).or_default(), self.pool_sizes.entry(flow.get_pool()).or_default());
        let previous_sizes = record.sizes;
        update(record);
        *pool_sizes = std::array::from_fn(|stage| pool_sizes[stage] + record.sizes[stage] - previous_sizes[stage]);
        if *pool_sizes == [0, 0] {
            self.pool_sizes.remove(&flow.get_pool());
        }
        let key = StateKey::new(REPLY_WINDOWS, [flow.caller.0, flow.callee.0, flow.receivers.0]);
        if record.sizes == [0, 0] {
            self.flows.remove(&flow);
            self.overlay.delete(key);
        } else {
            self.overlay.put_record(key, record);
        }
    }
}
