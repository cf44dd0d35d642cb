//! Converts the Wasm escrow that version 0.1.0 has stored, with its open offers.

use kenvat_channels::ChannelPosition;
use kenvat_protocol::state::StateError;

use crate::Context;
use crate::services::Services;

pub struct EscrowConversion {
    /// The last message in the shard's channel to itself when the shard opened. Version 0.1.0 sent the calls between agents
    /// and their escrow through that channel, and new ones must not overtake them.
    last_sequence: u64,
}

fn get_own_position(services: &Services) -> ChannelPosition {
    services.router.transport.channels.get_position(services.shard)
}

impl EscrowConversion {
    /// Returns `None` if the shard has no Wasm escrow.
    pub fn open(services: &Services) -> Option<Self> {
        services.vats.has_wasm_escrow().then(|| Self { last_sequence: get_own_position(services).last_sequence })
    }

    /// Runs a slice of turns, including those that export the escrow. Returns whether the conversion continues.
    pub fn run_turns(&self, services: &mut Services, context: &mut Context<'_>) -> Result<bool, StateError> {
        if get_own_position(services).accepted_sequence >= self.last_sequence {
            let Services { vats, router, escrow, .. } = services;
            vats.run_turns_with_importer(&mut context.as_vat_context(), router, &mut |chunk, take_slot, host| {
                escrow.escrow.import_chunk(chunk, take_slot, host)
            })?;
        }
        Ok(services.vats.has_wasm_escrow())
    }
}
