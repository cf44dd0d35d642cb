//! Handles input and messages in small groups, and first loads the records of a whole group into the cache.
//!
//! Nearly every record that a message touches is out of the cache. One loop over a group overlaps those misses, which the
//! deliveries would take one after another. `journal/swap-records.md` has the measurements.

use bytes::Bytes;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::message::Message;
use kenvat_protocol::prefetch::{LOOKAHEAD_COUNT, Lookahead, prefetch_value};
use kenvat_protocol::session::SessionRequest;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, ShardId};

use super::Shard;
use crate::Context;
use crate::sessions::get_request_bytes;

/// Larger input ends its group, which bounds the memory of a group.
const MAX_GROUPED_INPUT_BYTES: usize = 4 << 10;

pub(super) enum Input {
    Packet(ShardId, Bytes),
    Request(ClientAddress, SessionRequest),
}

#[derive(Default)]
pub(super) struct InputGroup {
    /// The shard has not looked at these yet, so their wait is like a delay in the network.
    pub inputs: Vec<Input>,
    /// The open batch acknowledges these. They are delivered before any method of the shard returns.
    pub messages: Vec<Message>,
    /// The shard that has sent each of `messages`.
    pub origins: Vec<ShardId>,
}

impl Shard {
    /// Takes a packet that shard `from` passed to [`super::Output::send_packet`].
    pub fn handle_packet(&mut self, from: ShardId, packet: Bytes, context: &mut Context<'_>) -> Result<(), StateError> {
        self.push_input(packet.len(), Input::Packet(from, packet), context)
    }

    pub fn handle_session_request(
        &mut self,
        from: ClientAddress,
        request: SessionRequest,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        self.push_input(get_request_bytes(&request), Input::Request(from, request), context)
    }

    #[inline]
    fn push_input(&mut self, size_bytes: usize, input: Input, context: &mut Context<'_>) -> Result<(), StateError> {
        self.group.inputs.push(input);
        if self.group.inputs.len() < LOOKAHEAD_COUNT && size_bytes <= MAX_GROUPED_INPUT_BYTES {
            return Ok(());
        }
        self.accept_inputs(context)
    }

    pub(super) fn accept_inputs(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        if self.group.inputs.is_empty() {
            return Ok(());
        }
        let (mut inputs, mut requests) = (std::mem::take(&mut self.group.inputs), Lookahead::new());
        for input in &inputs {
            match input {
                Input::Packet(from, _) => self.services.router.transport.channels.prefetch_channel(*from),
                Input::Request(_, request) => requests.push(request),
            }
        }
        let targets = self.sessions.prefetch_requests(requests);
        targets.into_iter().for_each(|vat| self.services.vats.prefetch_entry(vat));
        for input in inputs.drain(..) {
            match input {
                Input::Packet(from, packet) => self.accept_packet(from, packet, context)?,
                Input::Request(from, request) => self.accept_request(from, request, context)?,
            }
        }
        self.group.inputs = inputs;
        self.deliver_received_messages(context)
    }

    pub(super) fn deliver_received_messages(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        if self.group.messages.is_empty() {
            return Ok(());
        }
        let mut messages = std::mem::take(&mut self.group.messages);
        let mut remaining_messages = messages.drain(..);
        for index in 0.. {
            if index % LOOKAHEAD_COUNT == 0 {
                self.prefetch_messages(remaining_messages.as_slice());
            }
            let Some(message) = remaining_messages.next() else { break };
            self.deliver_message(self.group.origins[index], message, context)?;
            // The group's lookahead has covered the receivers of these.
            while let Some(message) = self.services.router.transport.immediate_messages.pop_front() {
                self.deliver_message(self.services.shard, message, context)?;
            }
            self.reset_immediate_messages();
        }
        drop(remaining_messages);
        self.group.messages = messages;
        self.group.origins.clear();
        Ok(())
    }

    pub(super) fn deliver_immediate_messages(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        while let (messages @ [_, ..], _) = self.services.router.transport.immediate_messages.as_slices() {
            let message_count = self.prefetch_messages(messages);
            for _ in 0..message_count {
                let Some(message) = self.services.router.transport.immediate_messages.pop_front() else { break };
                self.deliver_message(self.services.shard, message, context)?;
            }
        }
        self.reset_immediate_messages();
        Ok(())
    }

    /// Makes the empty queue start at the front of its buffer again. A ring would pass over all of it, which is cold.
    #[inline]
    fn reset_immediate_messages(&mut self) {
        self.services.router.transport.immediate_messages.clear();
    }

    /// Loads what the first of `messages` will read, and returns their number.
    #[inline]
    fn prefetch_messages(&self, messages: &[Message]) -> usize {
        if messages.len() > 1 {
            self.prefetch_group(&messages[..messages.len().min(LOOKAHEAD_COUNT)]);
        }
        messages.len().min(LOOKAHEAD_COUNT)
    }

    fn prefetch_group(&self, messages: &[Message]) {
        let (mut ledger_messages, mut escrow_messages, mut vats) =
            (Lookahead::new(), Lookahead::new(), Lookahead::new());
        messages.iter().for_each(prefetch_value);
        for message in messages {
            match message.receiver().role() {
                Some(Role::Ledger) => ledger_messages.push(message),
                Some(Role::Escrow) => escrow_messages.push(message),
                Some(Role::Contract) => vats.push(message.receiver()),
                _ => continue,
            }
            // An offer's first reference is its agent.
            if let Some(agent) = message.references.first() {
                match agent.vat().shard() {
                    shard if shard == self.services.shard => vats.push(agent.vat()),
                    shard => self.services.router.transport.channels.prefetch_channel(shard),
                }
            }
        }
        if let Some(ledger) = &self.services.router.ledger {
            ledger.prefetch_messages(&ledger_messages, &mut vats);
        }
        self.services.escrow.escrow.prefetch_messages(&escrow_messages);
        vats.into_iter().for_each(|vat| self.services.vats.prefetch_entry(vat));
        messages.iter().for_each(|message| self.services.vats.prefetch_account(message.account));
    }
}
