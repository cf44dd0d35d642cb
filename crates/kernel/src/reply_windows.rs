//! Flow control for large replies, on the shard that sends them.
//!
//! A reply that was sent is always saved and delivered, and its size is unknown when its call is admitted. A pending call
//! therefore reserves only [`MAX_SMALL_REPLY_BYTES`]. A larger reply occupies a window of the caller's account on the
//! sender's shard until the receiver's shard releases it, which that does while the receiver is within its quota.
//! The windows are saved and releases are ordinary messages, so the bound holds across failovers and partitions.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, Role};
use serde::{Deserialize, Serialize};

use crate::overlay::StateOverlay;
use crate::tables::REPLY_WINDOWS;
use crate::vats::{SYSTEM_ACCOUNT, get_content_bytes};

/// A reply of up to this size needs no window. It covers every receipt for fungible units.
pub const MAX_SMALL_REPLY_BYTES: u64 = 512;

/// The replies of one account's contracts to the calls of another account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplyFlow {
    pub caller: AccountId,
    /// [`SYSTEM_ACCOUNT`] for system contracts and built-in objects.
    pub callee: AccountId,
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
        let MessageKind::Reply { target, .. } = &message.kind else { return None };
        let size_bytes = get_content_bytes(message);
        (size_bytes > MAX_SMALL_REPLY_BYTES && target.vat.role() != Some(Role::Kernel)).then(|| {
            let callee = if message.sender.role() == Some(Role::Contract) { message.account } else { SYSTEM_ACCOUNT };
            Self { flow: ReplyFlow { caller: target.account, callee }, size_bytes }
        })
    }
}

/// The large replies that this shard has sent and their receivers have not released.
#[derive(Default)]
pub struct ReplyWindows {
    bytes_by_flow: BTreeMap<ReplyFlow, u64>,
    /// The sum over all callees but [`SYSTEM_ACCOUNT`].
    contract_bytes_by_caller: BTreeMap<AccountId, u64>,
    dirty_flows: BTreeSet<ReplyFlow>,
}

fn get_bytes<Key: Ord>(map: &BTreeMap<Key, u64>, key: Key) -> u64 {
    map.get(&key).copied().unwrap_or(0)
}

fn set_bytes<Key: Ord>(map: &mut BTreeMap<Key, u64>, key: Key, size_bytes: u64) {
    _ = if size_bytes == 0 { map.remove(&key) } else { map.insert(key, size_bytes) };
}

impl ReplyWindows {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (mut windows, range) = (Self::default(), StateKey::get_prefix_range(REPLY_WINDOWS, &[]));
        for (key, size_bytes) in StateOverlay::default().scan_records(state, range, usize::MAX)? {
            let flow = ReplyFlow { caller: AccountId(key.parts[0]), callee: AccountId(key.parts[1]) };
            windows.add_charge(ReplyCharge { flow, size_bytes });
        }
        Ok(Self { dirty_flows: BTreeSet::new(), ..windows })
    }

    /// Returns whether `flow` can send another large reply.
    pub fn can_send_reply(&self, flow: ReplyFlow, window_bytes: u64) -> bool {
        get_bytes(&self.bytes_by_flow, flow) < self.get_capacity(flow, window_bytes)
    }

    /// Returns whether a new call of `flow` may run. The other half of the window is for the calls that have run already.
    #[inline]
    pub fn can_run_call(&self, flow: ReplyFlow, window_bytes: u64) -> bool {
        self.bytes_by_flow.is_empty()
            || 2 * get_bytes(&self.bytes_by_flow, flow) < self.get_capacity(flow, window_bytes)
    }

    /// All contracts share twice `window_bytes`, of which each owner gets half of what the others leave. No contract
    /// takes anything from the system's window, which carries the receipts.
    fn get_capacity(&self, flow: ReplyFlow, window_bytes: u64) -> u64 {
        if flow.callee == SYSTEM_ACCOUNT {
            return window_bytes;
        }
        let other_bytes = get_bytes(&self.contract_bytes_by_caller, flow.caller) - get_bytes(&self.bytes_by_flow, flow);
        window_bytes.saturating_sub(other_bytes / 2)
    }

    pub fn add_charge(&mut self, ReplyCharge { flow, size_bytes }: ReplyCharge) {
        self.update_flow(flow, |bytes| bytes + size_bytes);
    }

    /// A release can exceed the charges only after this shard has lost committed state.
    pub fn release_charge(&mut self, ReplyCharge { flow, size_bytes }: ReplyCharge) {
        self.update_flow(flow, |bytes| bytes.saturating_sub(size_bytes));
    }

    fn update_flow(&mut self, flow: ReplyFlow, update: impl FnOnce(u64) -> u64) {
        let previous_bytes = get_bytes(&self.bytes_by_flow, flow);
        let current_bytes = update(previous_bytes);
        set_bytes(&mut self.bytes_by_flow, flow, current_bytes);
        if flow.callee != SYSTEM_ACCOUNT {
            let total_bytes = get_bytes(&self.contract_bytes_by_caller, flow.caller) + current_bytes - previous_bytes;
            set_bytes(&mut self.contract_bytes_by_caller, flow.caller, total_bytes);
        }
        self.dirty_flows.insert(flow);
    }

    /// A window changes only with a message that is sent or received, so it never needs a batch of its own.
    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        while let Some(flow) = self.dirty_flows.pop_first() {
            let key = StateKey::new(REPLY_WINDOWS, [flow.caller.0, flow.callee.0, 0]);
            match self.bytes_by_flow.get(&flow) {
                Some(size_bytes) => batch.put(key, &encode_value(size_bytes)),
                None => batch.delete(key),
            }
        }
    }
}
