//! Reads the counters of a backup's shards, and checks that they agree on every channel, as the states of one point in time must.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use kenvat_kernel::restore::{ChannelPosition, LedgerFormat, is_counter_key, read_channel_positions, read_last_serial};
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::Reader;
use kenvat_protocol::state::{MemoryState, StateKey, WriteBatch, read_operation};
use kenvat_protocol::versions::{check_shard_version, get_supported_versions};

/// Applies the operations of `chunk` whose keys pass `is_needed`. Fails if any operation is malformed.
pub(crate) fn apply_operations(
    state: &mut MemoryState,
    chunk: &[u8],
    is_needed: impl Fn(StateKey) -> bool,
) -> Result<()> {
    Ok(state.apply_batch(&filter_batch(chunk, is_needed)?)?)
}

/// A shard's state is that of a later release.
#[derive(Debug, thiserror::Error)]
#[error("a shard's state is from a later release: {0}; use the `kenvat` of that release")]
pub(crate) struct LaterFormat(String);

/// Returns the operations of `chunk` whose keys pass `is_needed`.
pub(crate) fn filter_batch(chunk: &[u8], is_needed: impl Fn(StateKey) -> bool) -> Result<Bytes> {
    let (mut reader, mut batch, newest) = (Reader::new(chunk), WriteBatch::default(), get_supported_versions().newest);
    while !reader.is_empty() {
        let (key, operation) = read_operation(&mut reader)?;
        check_shard_version(key, operation, newest, "this executable").map_err(|error| LaterFormat(error.0))?;
        if is_needed(key) {
            batch.push(key, operation);
        }
    }
    Ok(batch.into_bytes())
}

/// Collects the counters of one shard from its chunks.
#[derive(Default)]
pub(crate) struct CounterTables(MemoryState);

#[derive(Default)]
pub(crate) struct ShardCounters {
    /// From shard 1 to the last peer that the shard knows.
    pub positions: Vec<ChannelPosition>,
    pub last_serial: u64,
    pub ledger_format: LedgerFormat,
}

impl CounterTables {
    pub fn apply_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        apply_operations(&mut self.0, chunk, is_counter_key)
    }

    pub fn into_counters(mut self, shard: ShardId) -> Result<ShardCounters> {
        let positions = read_channel_positions(shard, &mut self.0)?;
        let (last_serial, ledger_format) = (read_last_serial(&mut self.0)?, LedgerFormat::read_from(&mut self.0)?);
        Ok(ShardCounters { positions, last_serial, ledger_format })
    }
}

pub(crate) fn list_ledger_formats(counters: &[ShardCounters]) -> Vec<LedgerFormat> {
    counters.iter().map(|shard| shard.ledger_format).collect()
}

/// One direction of a channel, as its two shards have stored it.
pub(crate) struct ChannelSides {
    pub sender: ShardId,
    pub receiver: ShardId,
    pub sent: ChannelPosition,
    pub received: ChannelPosition,
}

impl ChannelSides {
    /// `counters` starts with shard 1.
    pub fn new(counters: &[ShardCounters], sender: ShardId, receiver: ShardId) -> Self {
        let get_position = |shard: ShardId, peer: ShardId| {
            counters[shard.0 as usize - 1].positions.get(peer.0 as usize - 1).copied().unwrap_or_default()
        };
        Self { sender, receiver, sent: get_position(sender, receiver), received: get_position(receiver, sender) }
    }

    pub fn list_all(counters: &[ShardCounters]) -> impl Iterator<Item = Self> {
        let shards = (1..=counters.len() as u32).map(ShardId);
        shards.clone().flat_map(move |sender| shards.clone().map(move |receiver| Self::new(counters, sender, receiver)))
    }

    /// Returns the receiver's `accepted_sequence` if the two sides agree, and otherwise the nearest with which they would.
    pub fn get_agreeing_sequence(&self) -> u64 {
        self.sent.clamp_accepted_sequence(self.received.accepted_sequence)
    }
}

pub(crate) fn check_channels(counters: &[ShardCounters]) -> Result<()> {
    for (shard, ShardCounters { positions, .. }) in (1..).zip(counters) {
        let mut unknown_peers = (1..).zip(positions).skip(counters.len());
        if let Some((peer, _)) = unknown_peers.find(|(_, position)| position.accepted_sequence > 0) {
            bail!("shard {shard} has accepted messages from shard {peer}, which is missing");
        }
    }
    for channel @ ChannelSides { sender, receiver, sent, received } in ChannelSides::list_all(counters) {
        // Version 0.3.0 and earlier made backups of stopped channels, which stay stopped after a restore.
        ensure!(
            channel.get_agreeing_sequence() == received.accepted_sequence || sent.is_stopped || received.is_stopped,
            "the shards are not of one point in time: shard {receiver} has accepted {} messages from shard {sender}, \
             which has sent {} and discarded {}",
            received.accepted_sequence,
            sent.transmitted_sequence,
            sent.discarded_sequence
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_message_that_was_never_sent_and_one_that_is_lost() {
        for (accepted_sequence, is_consistent) in [(2, false), (3, true), (5, true), (6, false)] {
            let idle = ChannelPosition::default();
            let sent = ChannelPosition { discarded_sequence: 3, transmitted_sequence: 5, last_sequence: 7, ..idle };
            let counters = [vec![idle, sent], vec![ChannelPosition { accepted_sequence, ..idle }]]
                .map(|positions| ShardCounters { positions, ..ShardCounters::default() });
            assert_eq!(check_channels(&counters).is_ok(), is_consistent, "accepted_sequence {accepted_sequence}");
        }
    }
}
