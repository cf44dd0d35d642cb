//! The leader's state machine for one shard.

use bytes::Bytes;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::{SessionRequest, SessionResponse};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::ShardStatus;
use kenvat_protocol::{BatchId, ShardId, Timestamp};

use crate::Context;

/// Receives a shard's output. Delivery may lose, duplicate and reorder it.
pub trait Output {
    /// `is_retry` means that `to` has not answered for a while, so its known leader may be stale.
    fn send_packet(&mut self, to: ShardId, is_retry: bool, packet: &[u8]);
    fn send_response(&mut self, to: ClientAddress, response: SessionResponse);
}

pub struct Shard {}

#[allow(unused_variables)]
impl Shard {
    pub fn open(id: ShardId, term: u64, context: &mut Context<'_>) -> Result<Self, StateError> {
        todo!()
    }
    pub fn handle_packet(&mut self, from: ShardId, packet: Bytes, context: &mut Context<'_>) -> Result<(), StateError> {
        todo!()
    }
    pub fn handle_session_request(
        &mut self,
        from: ClientAddress,
        request: SessionRequest,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        todo!()
    }
    pub fn handle_leader_change(&mut self, peer: ShardId, now: Timestamp) {
        todo!()
    }
    pub fn run(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        todo!()
    }
    pub fn take_batch(&mut self, context: &mut Context<'_>) -> Option<(BatchId, Bytes)> {
        todo!()
    }
    pub fn handle_commit(&mut self, batch: BatchId, context: &mut Context<'_>) {
        todo!()
    }
    pub fn drain_output(&mut self, context: &mut Context<'_>, output: &mut dyn Output) -> Result<(), StateError> {
        todo!()
    }
    pub fn next_deadline(&self) -> Timestamp {
        todo!()
    }
    pub fn get_status(&self) -> ShardStatus {
        todo!()
    }
}
