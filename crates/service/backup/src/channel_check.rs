//! Checks that the shards of a backup agree on every channel, as the states of one point in time must.

use anyhow::{Result, ensure};
use kenvat_kernel::restore::{is_channel_key, read_channel_positions};
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::Reader;
use kenvat_protocol::operator::ChannelPosition;
use kenvat_protocol::state::{MemoryState, WriteBatch, read_operation};

/// Collects the channel tables of one shard from its chunks.
#[derive(Default)]
pub(crate) struct ChannelTables(MemoryState);

impl ChannelTables {
    /// Fails if any operation of `chunk` is malformed.
    pub fn apply_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        Ok(self.0.apply_batch(&filter_channel_operations(chunk)?.into_bytes())?)
    }

    pub fn into_positions(mut self, shard: ShardId, shard_count: u32) -> Result<Vec<ChannelPosition>> {
        Ok(read_channel_positions(shard, shard_count, &mut self.0)?)
    }
}

fn filter_channel_operations(chunk: &[u8]) -> Result<WriteBatch> {
    let (mut reader, mut batch) = (Reader::new(chunk), WriteBatch::default());
    while !reader.is_empty() {
        let (key, operation) = read_operation(&mut reader)?;
        if is_channel_key(key) {
            batch.push(key, operation);
        }
    }
    Ok(batch)
}

/// `positions[a][b]` is the side that shard `a + 1` has of its channel with shard `b + 1`.
pub(crate) fn check_channels(positions: &[Vec<ChannelPosition>]) -> Result<()> {
    for (sender_index, sender_positions) in positions.iter().enumerate() {
        for (receiver_index, sent) in sender_positions.iter().enumerate() {
            let received = positions[receiver_index][sender_index];
            // A stopped channel disagreed in the cluster already, and stays stopped after a restore.
            ensure!(
                (sent.discarded_sequence..=sent.last_sequence).contains(&received.accepted_sequence)
                    || sent.is_stopped
                    || received.is_stopped,
                "the shards are not of one point in time: shard {} has accepted {} messages from shard {}, \
                 which has sent {} and discarded {}",
                receiver_index + 1,
                received.accepted_sequence,
                sender_index + 1,
                sent.last_sequence,
                sent.discarded_sequence
            );
        }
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
            let sent = ChannelPosition { discarded_sequence: 3, last_sequence: 5, ..idle };
            let positions = [vec![idle, sent], vec![ChannelPosition { accepted_sequence, ..idle }, idle]];
            assert_eq!(check_channels(&positions).is_ok(), is_consistent, "accepted_sequence {accepted_sequence}");
        }
    }
}
