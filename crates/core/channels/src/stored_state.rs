//! What a backup and a salvage need to know about the stored channels of a shard without a leader.

use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{CHANNEL_COUNTERS, CHANNEL_LOG, UNVERIFIED_CHANNELS};
use kenvat_protocol::{BatchId, ShardId, Timestamp};

use crate::receiver::Receiver;
use crate::{Channel, Channels, get_channel};

/// One shard's sequence numbers for a channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChannelPosition {
    /// The last message that the shard has received from its peer.
    pub accepted_sequence: u64,
    /// The last message to the peer that the shard has discarded, because it was acknowledged.
    pub discarded_sequence: u64,
    /// The last message that the shard has saved for its peer.
    pub last_sequence: u64,
    /// The last message that the shard may have transmitted. Later ones wait for the channel's verification.
    pub transmitted_sequence: u64,
    pub is_stopped: bool,
}

impl ChannelPosition {
    /// Returns the sequence number nearest to the peer's `accepted_sequence` that agrees with this sender. From there, the
    /// peer receives each message of the outbox that it lacks, and no other. It differs only after a loss of committed state.
    pub fn clamp_accepted_sequence(self, accepted_sequence: u64) -> u64 {
        accepted_sequence.min(self.transmitted_sequence).max(self.discarded_sequence)
    }
}

impl Channel {
    fn get_position(&self) -> ChannelPosition {
        let last_sequence = self.sender.outbox.last_sequence();
        ChannelPosition {
            accepted_sequence: self.receiver.accepted_sequence(),
            discarded_sequence: self.sender.outbox.acknowledged_sequence(),
            last_sequence,
            transmitted_sequence: self.unverified_sequence.unwrap_or(last_sequence),
            is_stopped: self.is_stopped,
        }
    }
}

impl Channels {
    pub fn get_position(&self, peer: ShardId) -> ChannelPosition {
        self.channels.get(peer.0 as usize).map(Channel::get_position).unwrap_or_default()
    }
}

/// Returns whether the functions of this module need `key`.
pub fn is_channel_key(key: StateKey) -> bool {
    [CHANNEL_LOG, CHANNEL_COUNTERS, UNVERIFIED_CHANNELS].contains(&key.table)
}

/// Returns the side that `shard` has of its channels, from shard 1 to the last peer that it knows.
pub fn read_channel_positions(shard: ShardId, state: &mut dyn StateReader) -> Result<Vec<ChannelPosition>, StateError> {
    Ok(Channels::open(shard, state, Timestamp::ZERO)?.channels.iter().skip(1).map(Channel::get_position).collect())
}

/// Appends the writes that resume every channel of `shard` with its peer's entry of `accepted_sequences`. No outbox loses a
/// message.
pub fn write_channel_repair(
    shard: ShardId,
    accepted_sequences: impl IntoIterator<Item = (ShardId, u64)>,
    state: &mut dyn StateReader,
    batch: &mut WriteBatch,
) -> Result<(), StateError> {
    let Channels { mut channels, mut log, mut chunks, mut buffer, .. } = Channels::open(shard, state, Timestamp::ZERO)?;
    for (peer, accepted_sequence) in accepted_sequences {
        let channel = get_channel(&mut channels, peer);
        channel.receiver = Receiver::default();
        channel.receiver.restore_sequence(accepted_sequence);
        channel.is_stopped = false;
        channel.end_verification(peer, &mut chunks);
    }
    // A leader takes the maximum of the accepted numbers in the counters and the log, so the whole log is retired.
    for (peer, channel) in (0..).map(ShardId).zip(&mut channels).skip(1) {
        let outbox = &mut channel.sender.outbox;
        if outbox.depends_on_log(outbox.last_sequence()) {
            outbox.spill_messages(peer, &log, &mut chunks);
        }
        channel.save_counters(peer, log.next_index(), batch, &mut buffer);
    }
    (log.first_index()..log.next_index()).for_each(|_| log.retire_record(batch));
    chunks.write_changes(batch, BatchId(1));
    Ok(())
}
