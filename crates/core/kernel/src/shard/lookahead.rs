//! Handles input and messages in small groups, and first loads the records of a whole group into the cache.
//!
//! Nearly every record that a message touches is out of the cache. One loop over a group overlaps those misses, which the
//! deliveries would take one after another. `journal/swap-records.md` has the measurements.

use bytes::Bytes;
use kenvat_ledger::ids::get_escrow_vat;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::prefetch::{LOOKAHEAD_COUNT, Lookahead, prefetch_value};
use kenvat_protocol::session::{Command, SessionRequest};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::{Flow, Payer, WorkKind};

use super::Shard;
use crate::Context;
use crate::router::Router;

/// Of a packet or a payload. The processor's own prefetcher follows a longer one.
const PREFETCHED_BYTES: usize = 256;

pub enum KernelInput {
    /// What shard `from` has passed to [`super::Output::send_packet`].
    Packet {
        from: ShardId,
        packet: Bytes,
    },
    Request {
        from: ClientAddress,
        request: SessionRequest,
    },
    /// `peer` has a new leader or route, so its channel probes it at once.
    LeaderChange {
        peer: ShardId,
    },
}

/// The open batch acknowledges these messages. They are delivered before any method of the shard returns.
#[derive(Default)]
pub(super) struct ReceivedMessages {
    pub messages: Vec<Message>,
    /// The shard that has sent each of `messages`.
    pub origins: Vec<ShardId>,
}

#[inline]
fn prefetch_start(bytes: &[u8]) {
    prefetch_value(&bytes[..bytes.len().min(PREFETCHED_BYTES)]);
}

/// Loads the budgets that work of `kind` for `accounts` will charge.
#[inline]
fn prefetch_budgets(accounts: &[AccountId], kind: WorkKind, context: &Context<'_>) {
    for &account in accounts {
        std::hint::black_box(context.runtime.cost_limiter().get_priority(Payer(account, kind)));
    }
}

impl Shard {
    /// Handles `inputs` in order, and leaves the vector empty.
    pub fn handle_inputs(
        &mut self,
        inputs: &mut Vec<KernelInput>,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let mut remaining_inputs = inputs.drain(..);
        for index in 0.. {
            if index % LOOKAHEAD_COUNT == 0 {
                self.prefetch_inputs(remaining_inputs.as_slice(), context);
            }
            match remaining_inputs.next() {
                Some(KernelInput::Packet { from, packet }) => self.accept_packet(from, packet, context)?,
                Some(KernelInput::Request { from, request }) => self.accept_request(from, request, context)?,
                Some(KernelInput::LeaderChange { peer }) => {
                    self.services.router.transport.channels.handle_leader_change(peer, context.clock.now);
                }
                None => break,
            }
        }
        self.deliver_received_messages(context)
    }

    /// Loads what the first of `inputs` will read.
    fn prefetch_inputs(&self, inputs: &[KernelInput], context: &Context<'_>) {
        let (Router { transport, flow_control, .. }, mut peers, mut requests) =
            (&self.services.router, Lookahead::new(), Lookahead::new());
        inputs.iter().take(2 * LOOKAHEAD_COUNT).for_each(prefetch_value);
        for input in inputs.iter().take(LOOKAHEAD_COUNT) {
            match input {
                KernelInput::Packet { from, packet } => {
                    prefetch_start(packet);
                    transport.channels.prefetch_channel(*from);
                    peers.push(*from);
                }
                KernelInput::Request { request, .. } => {
                    if let SessionRequest::Submit { command: Command::Call { method, payload, .. }, .. } = request {
                        prefetch_start(method.as_bytes());
                        prefetch_start(payload);
                    }
                    requests.push(request);
                }
                KernelInput::LeaderChange { .. } => {}
            }
        }
        flow_control.prefetch_acknowledgments(&peers);
        let sessions =
            Lookahead::from_iter(requests.iter().filter_map(|request| Some(request.get_sender()?.0.session)));
        prefetch_budgets(&self.prefetch_sessions(&sessions), WorkKind::Requests, context);
        let targets = self.sessions.prefetch_slots(&requests);
        targets.into_iter().for_each(|vat| self.services.vats.prefetch_entry(vat));
    }

    /// Returns the accounts of the resident sessions among `ids`.
    fn prefetch_sessions(&self, ids: &[VatId]) -> Lookahead<AccountId> {
        let accounts = self.sessions.prefetch_sessions(ids);
        accounts.iter().for_each(|&account| self.services.vats.prefetch_account(account));
        accounts
    }

    pub(super) fn deliver_received_messages(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        if self.received.messages.is_empty() {
            return Ok(());
        }
        let mut messages = std::mem::take(&mut self.received.messages);
        for index in 0..messages.len() {
            if index % LOOKAHEAD_COUNT == 0 {
                let group = &messages[index..][..self.prefetch_messages(&messages[index..])];
                let calls = group.iter().filter(|message| matches!(message.kind, MessageKind::Call { .. }));
                let counts = &context.runtime.cost_limiter().delivery_counts;
                let accounts = calls.map(|call| call.account).filter(|&account| counts.is_frequent(account));
                prefetch_budgets(&Lookahead::from_iter(accounts), WorkKind::Deliveries, context);
            }
            self.deliver_message(self.received.origins[index], &mut messages[index], context)?;
            // The group's lookahead has covered the receivers of these.
            while let Some(message) = &mut self.services.router.transport.immediate_messages.pop_front() {
                self.deliver_message(self.services.shard, message, context)?;
            }
            self.reset_immediate_messages();
        }
        messages.clear();
        self.received.messages = messages;
        self.received.origins.clear();
        Ok(())
    }

    pub(super) fn deliver_immediate_messages(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        while let (messages @ [_, ..], _) = self.services.router.transport.immediate_messages.as_slices() {
            let message_count = self.prefetch_messages(messages);
            for _ in 0..message_count {
                let Some(message) = &mut self.services.router.transport.immediate_messages.pop_front() else { break };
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
        let (mut flows, mut sessions) = (Lookahead::new(), Lookahead::new());
        messages.iter().for_each(prefetch_value);
        for message in messages {
            match message.receiver().role() {
                Some(Role::Ledger) => ledger_messages.push(message),
                Some(Role::Escrow) => escrow_messages.push(message),
                Some(Role::Contract) => vats.push(message.receiver()),
                Some(Role::Session) => sessions.push(message.receiver()),
                _ => continue,
            }
            // An offer's first reference is its agent.
            if let Some(agent) = message.references.first() {
                match agent.vat().shard() {
                    shard if shard == self.services.shard => vats.push(agent.vat()),
                    shard => {
                        self.services.router.transport.channels.prefetch_channel(shard);
                        flows.push(Flow { target: get_escrow_vat(shard), account: message.account });
                    }
                }
            }
        }
        if let Some(ledger) = &self.services.router.ledger {
            ledger.prefetch_messages(&ledger_messages, &mut vats);
        }
        self.services.escrow.escrow.prefetch_messages(&escrow_messages);
        vats.into_iter().for_each(|vat| self.services.vats.prefetch_entry(vat));
        self.prefetch_sessions(&sessions);
        self.services.router.flow_control.prefetch_flows(&flows);
        messages.iter().for_each(|message| self.services.vats.prefetch_account(message.account));
    }
}
