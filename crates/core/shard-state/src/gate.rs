//! The output gate for everything but channel packets, which the channels gate by sequence number.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::message::Payload;
use kenvat_protocol::session::{Event, SessionResponse};
use kenvat_protocol::{BatchId, ShardId, VatId};

pub enum GatedOutput {
    Response(ClientAddress, SessionResponse),
    /// A short payload stays in place until the commit. Its allocation would be freed by another thread, and out of the cache.
    Event {
        to: ClientAddress,
        session: VatId,
        event: Event<Payload>,
    },
    /// Saved events, which are read from the committed state when they are sent.
    SavedEvents {
        to: ClientAddress,
        session: VatId,
        indexes: RangeInclusive<u64>,
    },
    /// A packet of flow control.
    Feedback(ShardId, Vec<u8>),
    /// A packet of a migration. `is_retry` means that the leader that this shard knows for `to` may be stale.
    Migration {
        to: ShardId,
        is_retry: bool,
        packet: Vec<u8>,
    },
}

/// Holds output until the batch that was open when it was produced has committed. Output without a write still needs
/// a batch, whose commit proves that this leader's state was current.
#[derive(Default)]
pub struct OutputGate {
    outputs: VecDeque<(BatchId, GatedOutput)>,
    sealed_batch: BatchId,
    released_batch: BatchId,
    requested_batch: BatchId,
}

impl OutputGate {
    pub fn open_batch(&self) -> BatchId {
        BatchId(self.sealed_batch.0 + 1)
    }

    pub fn push_output(&mut self, output: GatedOutput) {
        self.outputs.push_back((self.open_batch(), output));
    }

    pub fn push_response(&mut self, to: ClientAddress, response: SessionResponse) {
        self.push_output(GatedOutput::Response(to, response));
    }

    /// Releases `response` at once. It must reveal no uncommitted state of the shard.
    pub fn push_hint(&mut self, to: ClientAddress, response: SessionResponse) {
        self.outputs.push_front((self.released_batch, GatedOutput::Response(to, response)));
    }

    pub fn request_batch(&mut self) -> BatchId {
        self.requested_batch = self.open_batch();
        self.requested_batch
    }

    pub fn is_released(&self, batch: BatchId) -> bool {
        batch <= self.released_batch
    }

    pub fn needs_batch(&self) -> bool {
        self.requested_batch > self.sealed_batch
            || self.outputs.back().is_some_and(|(batch, _)| *batch > self.sealed_batch)
    }

    pub fn seal_batch(&mut self) -> BatchId {
        self.sealed_batch = self.open_batch();
        self.sealed_batch
    }

    pub fn release_output(&mut self, batch: BatchId) {
        self.released_batch = self.released_batch.max(batch);
    }

    pub fn has_released_output(&self) -> bool {
        self.outputs.front().is_some_and(|(batch, _)| *batch <= self.released_batch)
    }

    pub fn poll_output(&mut self) -> Option<GatedOutput> {
        self.outputs.pop_front_if(|(batch, _)| *batch <= self.released_batch).map(|(_, output)| output)
    }
}
