//! Converts the Wasm escrow that version 0.1.0 has stored, with its open offers.

use kenvat_protocol::operator::{ChannelPosition, ChannelRequest};
use kenvat_protocol::state::{StateError, StateReader};

use crate::Context;
use crate::services::Services;

pub struct EscrowConversion {
    /// The last message in the shard's channel to itself when the shard opened. Version 0.1.0 sent the calls between agents
    /// and their escrow through that channel, and new ones must not overtake them.
    last_sequence: u64,
}

fn read_own_position(services: &mut Services, state: &mut dyn StateReader) -> Result<ChannelPosition, StateError> {
    services.router.transport.channels.handle_operator_request(services.shard, ChannelRequest::GetPosition, state)
}

impl EscrowConversion {
    /// Returns `None` if the shard has no Wasm escrow.
    pub fn open(services: &mut Services, state: &mut dyn StateReader) -> Result<Option<Self>, StateError> {
        let last_sequence = read_own_position(services, state)?.last_sequence;
        Ok(services.vats.has_wasm_escrow().then_some(Self { last_sequence }))
    }

    /// Runs a slice of turns, including those that export the escrow. Returns whether the conversion continues.
    pub fn run_turns(&self, services: &mut Services, context: &mut Context<'_>) -> Result<bool, StateError> {
        if read_own_position(services, context.state)?.accepted_sequence >= self.last_sequence {
            let Services { vats, router, escrow, .. } = services;
            vats.run_turns_with_importer(&mut context.as_vat_context(), router, &mut |chunk, take_slot, host| {
                escrow.escrow.import_chunk(chunk, take_slot, host)
            })?;
        }
        Ok(services.vats.has_wasm_escrow())
    }
}
