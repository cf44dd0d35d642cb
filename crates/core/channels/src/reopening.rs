//! Resumes a channel that a regression has stopped. Only an operator requests it, because it loses messages.

use kenvat_protocol::ShardId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::tables::{CHANNEL_COUNTERS, create_key};

use super::{Channel, Channels, SavedChannel, get_channel, insert_peer};

impl Channel {
    fn get_position(&self) -> ChannelPosition {
        ChannelPosition {
            accepted_sequence: self.receiver.accepted_sequence(),
            discarded_sequence: self.sender.outbox.acknowledged_sequence(),
            last_sequence: self.sender.outbox.last_sequence(),
            is_stopped: self.is_stopped,
        }
    }
}

impl Channels {
    /// The returned position is stopped until the reopening has committed.
    pub fn handle_operator_request(
        &mut self,
        peer: ShardId,
        request: ChannelRequest,
        state: &mut dyn StateReader,
    ) -> Result<ChannelPosition, StateError> {
        if let ChannelRequest::Reopen { peer_position } = request
            && peer <= ShardId::MAX
        {
            self.advance_reopening(peer, peer_position);
        }
        let Some(channel) = self.channels.get(peer.0 as usize) else { return Ok(ChannelPosition::default()) };
        let committed = state.read_value(create_key(CHANNEL_COUNTERS, peer.0.into()))?;
        let committed = committed.map(|encoded| decode_value::<SavedChannel>(&encoded)).transpose()?;
        let is_stopped = channel.is_stopped || committed.is_some_and(|saved| saved.is_stopped);
        Ok(ChannelPosition { is_stopped, ..channel.get_position() })
    }

    fn advance_reopening(&mut self, peer: ShardId, peer_position: ChannelPosition) {
        // A channel that has been idle since a loss has not stopped yet.
        let channel = self.channels.get(peer.0 as usize);
        let position = channel.map(Channel::get_position).unwrap_or_default();
        if !position.is_stopped && !position.is_behind(peer_position) {
            return;
        }
        let channel = get_channel(&mut self.channels, peer);
        channel.end_verification(peer, &mut self.chunks);
        channel.receiver.skip_messages(peer_position.discarded_sequence);
        channel.sender.skip_messages(peer_position.accepted_sequence, peer, &mut self.chunks);
        // Until the new counters have committed, the peer's acknowledgments would stop the channel again.
        channel.is_stopped = channel.sender.committed_sequence < peer_position.accepted_sequence;
        channel.needs_save = true;
        insert_peer(&mut self.dirty_peers, &mut channel.is_dirty, peer);
    }
}
