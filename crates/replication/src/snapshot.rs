//! Snapshot transfer. The receiver requests one chunk at a time, so its disk and the sender's budget set the rate.
//!
//! A snapshot is committed state, so it is valid in any term and from any replica.

use bytes::Bytes;
use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::{LogPosition, SnapshotId};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::context::Context;
use crate::log::ReplicaLog;
use crate::message::{ChunkId, GroupMessage};

const RETRY_TICKS: u32 = 3;
const DOWNLOAD_TIMEOUT_TICKS: u32 = 20;
/// An upload pins the log after its snapshot, and outlasts the installation so that the receiver can continue there.
const UPLOAD_TIMEOUT_TICKS: u32 = 50;

pub struct Upload {
    snapshot: SnapshotId,
    position: LogPosition,
    requested: ChunkId,
    /// The requested chunk once it is read, kept in case the request is repeated.
    response: Option<GroupMessage>,
    is_response_due: bool,
    idle_ticks: u32,
}

impl Upload {
    pub fn open(transfer: u64, context: &mut Context) -> Result<Self, StateError> {
        let (snapshot, position) = context.storage.open_snapshot(context.shard)?;
        let requested = ChunkId { transfer, index: 0 };
        Ok(Self { snapshot, position, requested, response: None, is_response_due: true, idle_ticks: 0 })
    }

    pub fn close(self, context: &mut Context) {
        context.storage.close_snapshot(self.snapshot);
    }

    pub fn transfer(&self) -> u64 {
        self.requested.transfer
    }

    pub fn handle_request(&mut self, index: u64) {
        if index == self.requested.index + 1 && self.response.take().is_some() {
            self.requested.index = index;
        }
        self.is_response_due |= index == self.requested.index;
        self.idle_ticks = 0;
    }

    /// Returns whether the upload has timed out.
    pub fn handle_tick(&mut self) -> bool {
        self.idle_ticks += 1;
        self.idle_ticks >= UPLOAD_TIMEOUT_TICKS
    }

    pub fn advance(&mut self, receiver: WorkerId, context: &mut Context) -> Result<(), StateError> {
        if !self.is_response_due || !context.request_catch_up() {
            return Ok(());
        }
        self.is_response_due = false;
        let response = match &self.response {
            Some(response) => response,
            None => {
                let chunk =
                    context.storage.read_snapshot_chunk(self.snapshot, context.worker.options.max_message_bytes)?;
                let (is_last, data) = (chunk.is_none(), chunk.unwrap_or_default());
                context.charge_catch_up(data.len());
                self.response.insert(GroupMessage::Chunk { id: self.requested, position: self.position, is_last, data })
            }
        };
        context.send_message(receiver, response.clone());
        Ok(())
    }
}

pub struct Download {
    source: WorkerId,
    expected: ChunkId,
    state: DownloadState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DownloadState {
    /// The next request waits until the previous chunk is written.
    Writing,
    Requested {
        elapsed_ticks: u32,
    },
    /// The snapshot is replacing the state and the log, which must not be used meanwhile.
    Installing,
    Installed,
    Abandoned,
}

impl Download {
    /// Returns `None` if the worker has reached `max_download_count`. The source's next probe starts another attempt.
    pub fn open(source: WorkerId, context: &mut Context) -> Option<Self> {
        if context.worker.downloading_shards.len() >= context.worker.options.max_download_count {
            return None;
        }
        tracing::info!(shard = %context.shard, %source, "downloading a snapshot");
        context.worker.downloading_shards.insert(context.shard);
        context.storage.begin_install(context.shard);
        let expected = ChunkId { transfer: context.worker.random.random(), index: 0 };
        Some(Self { source, expected, state: DownloadState::Writing })
    }

    pub fn close(self, context: &mut Context) {
        context.worker.downloading_shards.remove(&context.shard);
        if self.state == DownloadState::Abandoned {
            // This discards the chunks that were written.
            context.storage.begin_install(context.shard);
        }
    }

    pub fn is_installing(&self) -> bool {
        self.state == DownloadState::Installing
    }

    /// `data` is `None` after the last chunk.
    pub fn handle_chunk(
        &mut self,
        id: ChunkId,
        position: LogPosition,
        data: Option<Bytes>,
        log: &ReplicaLog,
        context: &mut Context,
    ) {
        if id != self.expected || !matches!(self.state, DownloadState::Requested { .. }) {
            return;
        }
        self.expected.index += 1;
        // Another leader may have sent the entries meanwhile. Installing would drop acknowledged entries after them.
        self.state = if log.contains(position, context) {
            DownloadState::Abandoned
        } else if let Some(data) = data {
            match context.storage.write_install_chunk(context.shard, data) {
                Ok(()) => DownloadState::Writing,
                Err(error) => {
                    tracing::warn!(shard = %context.shard, source = %self.source, %error, "snapshot chunk refused");
                    DownloadState::Abandoned
                }
            }
        } else {
            context.storage.finish_install(context.shard, position);
            DownloadState::Installing
        };
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let DownloadState::Requested { elapsed_ticks } = &mut self.state else { return };
        *elapsed_ticks += 1;
        if *elapsed_ticks >= DOWNLOAD_TIMEOUT_TICKS {
            self.state = DownloadState::Abandoned;
        } else if elapsed_ticks.is_multiple_of(RETRY_TICKS) {
            context.send_message(self.source, GroupMessage::ChunkRequest(self.expected));
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> DownloadState {
        match self.state {
            DownloadState::Writing if !context.storage.is_install_pending(context.shard) => {
                context.send_message(self.source, GroupMessage::ChunkRequest(self.expected));
                self.state = DownloadState::Requested { elapsed_ticks: 0 };
            }
            DownloadState::Installing if !context.storage.is_install_pending(context.shard) => {
                context.worker.counters.installed_snapshots += 1;
                self.state = DownloadState::Installed;
            }
            _ => {}
        }
        self.state
    }
}
