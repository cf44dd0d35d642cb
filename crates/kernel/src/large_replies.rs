//! Keeps large replies from filling a disk. A reply that is sent is always saved, so it must be refused at its sender.
//!
//! A shard with a nearly full disk answers a large reply with a [notice](crate::admission) for [`get_reply_flow`], and renews
//! it until space is freed. Under [`Congestion::AllButCancels`] the sender bounds each account's backlog, which therefore is
//! all that can still arrive once [`Congestion::All`] refuses every large reply.

use std::collections::VecDeque;

use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::{AccountId, HashMap, Role, ShardId, VatId};

use crate::admission::{Congestion, Flow};
use crate::storage_allowance::StorageAllowance;
use crate::vats::{BYTES_PER_WEIGHT, get_weight};

/// A reply up to this size is never refused, so each pending call is assumed to need this much disk space.
pub const MAX_SMALL_REPLY_BYTES: u64 = 4096;
/// Bounds an account's unacknowledged large replies in one channel, while the disk at either end is nearly full.
const MAX_REPLY_BACKLOG_BYTES: u64 = 8 << 20;
/// The spare space that large replies cannot use.
const RESERVED_BYTES: u64 = 128 << 20;

#[inline]
pub fn is_large_reply(message: &Message) -> bool {
    let weights = message.references.iter().map(|reference| match reference {
        Reference::Object(object) => get_weight(object.restriction.as_deref()),
        Reference::Reply(_) => get_weight(None),
    });
    matches!(message.kind, MessageKind::Reply { .. })
        && message.payload.len() as u64 + weights.sum::<u64>() * BYTES_PER_WEIGHT > MAX_SMALL_REPLY_BYTES
}

/// Returns the flow that stands for all large replies to `shard`. Its account does not exist, so no call belongs to it.
pub fn get_reply_flow(shard: ShardId) -> Flow {
    Flow { target: VatId::new(shard, Role::Session, 0), account: AccountId(u64::MAX) }
}

/// Returns the congestion of the reply flow of a shard with `allowance`.
pub fn get_reply_congestion(allowance: StorageAllowance) -> Congestion {
    match allowance.get_bytes() {
        None => Congestion::None,
        Some(RESERVED_BYTES..) => Congestion::AllButCancels,
        Some(_) => Congestion::All,
    }
}

pub fn describe_refused_reply(reply: &Message) -> String {
    let shard = reply.receiver().shard();
    format!("a reply to shard {shard} exceeds {MAX_SMALL_REPLY_BYTES} bytes while a disk is nearly full")
}

/// The unacknowledged large replies in one channel. A new leader starts from zero.
#[derive(Default)]
pub struct ReplyBacklog {
    /// The sequence number, account and size of each reply.
    replies: VecDeque<(u64, AccountId, u64)>,
    bytes_by_account: HashMap<AccountId, u64>,
}

impl ReplyBacklog {
    pub fn has_capacity(&self, account: AccountId) -> bool {
        self.bytes_by_account.get(&account).is_none_or(|&bytes| bytes < MAX_REPLY_BACKLOG_BYTES)
    }

    /// Omits a reply beyond the capacity, which bounds the memory while no disk is nearly full.
    pub fn record_reply(&mut self, sequence: u64, account: AccountId, size_bytes: u64) {
        if self.has_capacity(account) {
            self.replies.push_back((sequence, account, size_bytes));
            *self.bytes_by_account.entry(account).or_default() += size_bytes;
        }
    }

    /// Discards the replies through `last_sequence`, and returns whether none remains.
    pub fn discard_replies(&mut self, last_sequence: u64) -> bool {
        while let Some((_, account, size_bytes)) =
            self.replies.pop_front_if(|(sequence, ..)| *sequence <= last_sequence)
        {
            self.bytes_by_account.entry(account).and_modify(|bytes| *bytes -= size_bytes);
        }
        self.replies.is_empty()
    }
}
