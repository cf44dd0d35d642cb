//! What the shards and the root tell each other during a conversion.
//!
//! These packets bypass the channels, which must become empty. They leave only after a commit, and may be lost, duplicated and
//! reordered: each report is repeated, and the root answers it with its current command.

use kenvat_ledger::conversion::{LedgerPart, ROUND_COUNT};
use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::{GatedOutput, OutputGate};
use serde::{Deserialize, Serialize};

/// The first byte of such a packet. No packet of a channel or of flow control starts with it.
const MARKER: u8 = 0x81;

pub const LAST_ROUND: u8 = ROUND_COUNT - 1;

/// The root gives them in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Command {
    /// With `is_freezing`, an idle shard freezes until a later `wave`.
    Drain {
        wave: u64,
        is_freezing: bool,
    },
    Import,
    /// With the round of the staged messages.
    Forward(u8),

    Resume,
}

/// How far one shard is. It is saved with the changes that it describes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// The shard is new, and takes no input until the root says whether the cluster has Wasm ledgers.
    Undecided,
    Draining,
    /// With the wave. The shard has no work, and takes no input.
    Frozen(u64),
    /// It deletes the records of an earlier attempt, from this table on.
    Clearing(u8),
    /// It resets `ledger_bytes`, from this account on.
    Resetting(AccountId),
    /// It has imported the ledgers before this vat, and this many actions of that one.
    Importing(VatId, u64),
    Verified(Vec<LedgerPart>),
    /// It sends the staged messages of this round, from this position on.
    Forwarding(u8, [u64; 2]),
    /// It has sent those of this round, and retires the Wasm ledgers from this vat on.
    Retiring(u8, VatId),
    /// Its staged messages of this round have been accepted.
    Forwarded(u8),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The latest one that the shard has followed.
    pub command: Option<Command>,
    pub stage: Stage,
    pub is_idle: bool,
    pub record_count: u64,
    /// The number of shards that the sender knows of.
    pub shard_count: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Packet {
    /// With whether the root's answers are missing.
    Report(Report, bool),
    Command(Command),
}

#[inline]
pub fn is_conversion_packet(packet: &[u8]) -> bool {
    packet.first() == Some(&MARKER)
}

impl Packet {
    /// Decodes a packet for which [`is_conversion_packet`] holds.
    pub fn decode(packet: &[u8]) -> Result<Self, DecodeError> {
        decode_value(&packet[1..])
    }

    pub fn send(&self, to: ShardId, is_retry: bool, gate: &mut OutputGate) {
        let mut packet = vec![MARKER];
        write_value(&mut packet, self);
        gate.push_output(GatedOutput::Migration { to, is_retry, packet });
    }
}
