//! Where the messages go that flow control lets pass.

use std::collections::VecDeque;

use kenvat_channels::Channels;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{HashMap, Role, ShardId};
use kenvat_shard_state::is_service_vat;

use crate::queues::Pair;

const MIN_PURGE_LENGTH: usize = 256;

pub struct Transport {
    pub shard: ShardId,
    pub channels: Channels,
    /// Messages for this shard that must be delivered within the open batch.
    pub immediate_messages: VecDeque<Message>,
    /// For a ledger and a contract of this shard, the sequence number of their last message in the shard's channel to itself.
    ledger_sequences: HashMap<Pair, u64>,
    /// The highest of those numbers.
    last_ledger_sequence: u64,
    /// The size of `ledger_sequences` at which its accepted messages are removed.
    purge_length: usize,
    /// The last message in that channel that an earlier leader has sent. Its sender and receiver are unknown.
    inherited_sequence: u64,
}

impl Transport {
    pub fn new(shard: ShardId, channels: Channels) -> Self {
        let (_, inherited_sequence) = channels.get_loopback_sequences(shard);
        let (immediate_messages, ledger_sequences) = Default::default();
        Self {
            shard,
            channels,
            immediate_messages,
            ledger_sequences,
            last_ledger_sequence: 0,
            purge_length: MIN_PURGE_LENGTH,
            inherited_sequence,
        }
    }

    /// Appends `message` to its channel, and returns its sequence number.
    #[inline]
    pub(crate) fn send_message(&mut self, message: &Message) -> u64 {
        let (sequence, pair) = (self.channels.send_message(message), (message.sender, message.receiver()));
        if self.is_from_ledger_to_own_contract(pair) {
            self.ledger_sequences.insert(pair, sequence);
            self.last_ledger_sequence = sequence;
            if self.ledger_sequences.len() >= self.purge_length {
                let (accepted_sequence, _) = self.channels.get_loopback_sequences(self.shard);
                self.ledger_sequences.retain(|_, sequence| *sequence > accepted_sequence);
                self.purge_length = MIN_PURGE_LENGTH.max(2 * self.ledger_sequences.len());
            }
        }
        sequence
    }

    #[inline]
    fn is_from_ledger_to_own_contract(&self, (sender, receiver): Pair) -> bool {
        receiver.shard() == self.shard && (sender.role(), receiver.role()) == (Some(Role::Ledger), Some(Role::Contract))
    }

    /// Returns whether `pair` is a ledger and a contract of this shard, and no message of theirs is in a channel.
    #[inline]
    pub(crate) fn can_bypass_channel(&self, pair: Pair) -> bool {
        let (accepted_sequence, _) = self.channels.get_loopback_sequences(self.shard);
        self.is_from_ledger_to_own_contract(pair)
            && self.inherited_sequence <= accepted_sequence
            && (self.last_ledger_sequence <= accepted_sequence
                || self.ledger_sequences.get(&pair).is_none_or(|&sequence| sequence <= accepted_sequence))
    }
}

/// A vat sees another vat's turn only after it has committed, so such messages take a channel even within a shard.
/// A session's calls and replies carry nothing of a turn, and a session or the kernel shows what it receives only to gated output.
/// An agent and its escrow call each other within one batch, and the escrow shows a contract only committed turns and
/// that contract's own decisions. The ledger service shows a contract nothing of the batch in which the escrow calls it.
/// The kind of pair decides, never the message, or messages would overtake each other.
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
            || (message.sender.role() == Some(Role::Escrow) && message.sender != receiver && is_service_vat(receiver))
            || (receiver.role() == Some(Role::Kernel) && (is_reply || message.sender == receiver))
            || (is_injected(Defect::ImmediateBalance) && is_reply && message.sender.role() == Some(Role::Ledger))
            || message.sender.role() == Some(Role::Session))
}
