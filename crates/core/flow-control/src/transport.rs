//! Where the messages go that flow control lets pass.

use std::collections::VecDeque;

use kenvat_channels::Channels;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{Role, ShardId};

pub struct Transport {
    pub shard: ShardId,
    pub channels: Channels,
    /// Messages for this shard that must be delivered within the open batch.
    pub immediate_messages: VecDeque<Message>,
}

impl Transport {
    pub fn new(shard: ShardId, channels: Channels) -> Self {
        Self { shard, channels, immediate_messages: VecDeque::new() }
    }
}

/// A vat sees another vat's turn only after it has committed, so such messages take a channel even within a shard.
/// A session's calls and replies carry nothing of a turn, and a session or the kernel shows what it receives only to gated output.
/// An agent and its escrow call each other within one batch, and the escrow shows a contract only committed turns and
/// that contract's own decisions. The kind of pair decides, never the message, or messages would overtake each other.
#[inline]
pub fn is_immediate(message: &Message, shard: ShardId) -> bool {
    let receiver = message.receiver();
    let is_reply = matches!(message.kind, MessageKind::Reply { .. });
    receiver.shard() == shard
        && (receiver.role() == Some(Role::Session)
            || matches!(
                (message.sender.role(), receiver.role()),
                (Some(Role::Escrow), Some(Role::Contract)) | (Some(Role::Contract), Some(Role::Escrow))
            )
            || (receiver.role() == Some(Role::Kernel) && (is_reply || message.sender == receiver))
            || message.sender.role() == Some(Role::Session))
}
