//! Resumes a channel that a regression has stopped. Only an operator requests it, because it loses messages.

use kenvat_protocol::ShardId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateReader};

use super::{Channels, SavedChannel, insert_peer};
use crate::tables::{CHANNEL_COUNTERS, create_key};

impl Channels {
    /// The returned position is stopped until the reopening has committed.
    pub fn handle_operator_request(
        &mut self,
        peer: ShardId,
        request: ChannelRequest,
        state: &mut dyn StateReader,
    ) -> Result<ChannelPosition, StateError> {
        if let ChannelRequest::Reopen { peer_position } = request {
            self.advance_reopening(peer, peer_position);
        }
        let Some(channel) = self.channels.get(peer.0 as usize) else { return Ok(ChannelPosition::default()) };
        let committed = state.read_value(create_key(CHANNEL_COUNTERS, peer.0.into()))?;
        let committed = committed.map(|encoded| decode_value::<SavedChannel>(&encoded)).transpose()?;
        Ok(ChannelPosition {
            accepted_sequence: channel.receiver.accepted_sequence(),
            discarded_sequence: channel.sender.outbox.acknowledged_sequence(),
            last_sequence: channel.sender.outbox.last_sequence(),
            is_stopped: channel.is_stopped || committed.is_some_and(|saved| saved.is_stopped),
        })
    }

    fn advance_reopening(&mut self, peer: ShardId, peer_position: ChannelPosition) {
        let Some(channel) = self.channels.get_mut(peer.0 as usize).filter(|channel| channel.is_stopped) else { return };
        channel.receiver.skip_messages(peer_position.discarded_sequence);
        channel.sender.skip_messages(peer_position.accepted_sequence, peer, &mut self.chunks);
        // Until the new counters have committed, the peer's acknowledgments would stop the channel again.
        channel.is_stopped = channel.sender.committed_sequence < peer_position.accepted_sequence;
        channel.needs_save = true;
        insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
    }
}
