//! Snapshot transfer. The receiver requests a window of chunks, so its disk and the sender's budget set the rate.
//!
//! A snapshot is committed state, so it is valid in any term and from any replica.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::{LogPosition, SnapshotId};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::context::Context;
use crate::log::ReplicaLog;
use crate::message::{Chunk, ChunkId, GroupMessage};

/// The chunks in flight. With one, a transfer over a long round trip is slower than the growth of the log.
const WINDOW_CHUNK_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// An upload pins the log after its snapshot, and outlasts the installation so that the receiver can continue there.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Upload {
    snapshot: SnapshotId,
    nonce: u64,
    position: LogPosition,
    /// The first chunk that the receiver lacks.
    requested: ChunkId,
    /// The chunks that have been read from `requested` onwards, where `None` is the end of the snapshot.
    window: VecDeque<Option<Bytes>>,
    sent_count: usize,
    is_read_complete: bool,
    idle_duration: Duration,
}

impl Upload {
    pub fn open(requested: ChunkId, context: &mut Context) -> Result<Self, StateError> {
        let (snapshot, position) = context.storage.open_snapshot(context.shard)?;
        Ok(Self {
            snapshot,
            nonce: context.worker.random.random(),
            position,
            requested,
            window: VecDeque::new(),
            sent_count: 0,
            is_read_complete: false,
            idle_duration: Duration::ZERO,
        })
    }

    pub fn close(self, context: &mut Context) {
        context.storage.close_snapshot(self.snapshot);
    }

    pub fn transfer(&self) -> u64 {
        self.requested.transfer
    }

    /// A request acknowledges the chunks before `index`. One that acknowledges nothing new asks for a retransmission.
    pub fn handle_request(&mut self, receiver: WorkerId, index: u64, context: &mut Context) {
        self.idle_duration = Duration::ZERO;
        if index == self.requested.index {
            if self.sent_count == 0 {
                context.send_message(receiver, GroupMessage::ChunkDelayed(self.requested));
            }
            self.sent_count = 0;
        }
        while self.requested.index < index && self.window.pop_front().is_some() {
            self.requested.index += 1;
            self.sent_count = self.sent_count.saturating_sub(1);
        }
    }

    /// Returns whether the upload has timed out.
    pub fn handle_tick(&mut self, tick_interval: Duration) -> bool {
        self.idle_duration += tick_interval;
        self.idle_duration >= UPLOAD_TIMEOUT
    }

    pub fn advance(&mut self, receiver: WorkerId, context: &mut Context) -> Result<(), StateError> {
        while self.sent_count < if self.is_read_complete { self.window.len() } else { WINDOW_CHUNK_COUNT }
            && context.request_catch_up()
        {
            if self.sent_count == self.window.len() {
                let chunk =
                    context.storage.read_snapshot_chunk(self.snapshot, context.worker.options.max_message_bytes)?;
                self.is_read_complete = chunk.is_none();
                self.window.push_back(chunk);
            }
            let chunk = self.window[self.sent_count].clone();
            let id = ChunkId { index: self.requested.index + self.sent_count as u64, ..self.requested };
            let (is_last, data) = (chunk.is_none(), chunk.unwrap_or_default());
            context.charge_catch_up(data.len());
            let window_bytes: usize = self.window.range(self.sent_count..).flatten().map(Bytes::len).sum();
            let remaining_bytes = context.storage.get_unread_snapshot_bytes(self.snapshot) + window_bytes as u64;
            let chunk = Chunk { id, upload_nonce: self.nonce, position: self.position, is_last, remaining_bytes, data };
            context.send_message(receiver, GroupMessage::Chunk(chunk));
            self.sent_count += 1;
        }
        Ok(())
    }
}

pub struct Download {
    source: WorkerId,
    expected: ChunkId,
    upload_nonce: Option<u64>,
    state: DownloadState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DownloadState {
    Queued,
    /// The next request waits until the received chunks are written.
    Writing,
    Requested {
        elapsed_duration: Duration,
    },
    /// The snapshot is replacing the state and the log, which must not be used meanwhile.
    Installing,
    Installed,
    Abandoned,
    /// The disk has no room for the snapshot.
    Refused,
}

impl Download {
    pub fn open(source: WorkerId, context: &mut Context) -> Self {
        context.worker.download_queue.push_back(context.shard);
        let expected = ChunkId { transfer: context.worker.random.random(), index: 0 };
        Self { source, expected, upload_nonce: None, state: DownloadState::Queued }
    }

    pub fn close(self, context: &mut Context) {
        context.worker.download_queue.retain(|&shard| shard != context.shard);
        // The next `advance` starts a queued download.
        context.set_timer(context.now);
        if matches!(self.state, DownloadState::Abandoned | DownloadState::Refused) {
            // This discards the chunks that were written.
            context.storage.begin_install(context.shard);
        }
    }

    pub fn is_installing(&self) -> bool {
        self.state == DownloadState::Installing
    }

    pub fn handle_chunk(&mut self, chunk: Chunk, log: &ReplicaLog, context: &mut Context) {
        let Chunk { id, upload_nonce, position, is_last, remaining_bytes, data } = chunk;
        if id != self.expected || !matches!(self.state, DownloadState::Requested { .. } | DownloadState::Writing) {
            return;
        }
        self.expected.index += 1;
        let is_other_snapshot = *self.upload_nonce.get_or_insert(upload_nonce) != upload_nonce;
        // Another leader may have sent the entries meanwhile. Installing would drop acknowledged entries after them.
        self.state = if is_other_snapshot || log.contains(position, context) {
            DownloadState::Abandoned
        } else if !is_last {
            context.storage.reserve_install_space(context.shard, remaining_bytes);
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

    /// Restarts the timeout. Many downloads that share one sender's budget would otherwise all time out, again and again.
    pub fn handle_delay(&mut self, id: ChunkId) {
        if let DownloadState::Requested { elapsed_duration } = &mut self.state
            && id == self.expected
        {
            *elapsed_duration = Duration::ZERO;
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let DownloadState::Requested { elapsed_duration } = &mut self.state else { return };
        *elapsed_duration += context.worker.options.tick_interval;
        if *elapsed_duration >= DOWNLOAD_TIMEOUT
            || context.worker.peers.get_silent_duration(self.source) >= DOWNLOAD_TIMEOUT
        {
            self.state = DownloadState::Abandoned;
        } else if context.worker.options.is_period_start(*elapsed_duration, RETRY_INTERVAL) {
            context.send_message(self.source, GroupMessage::ChunkRequest(self.expected));
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> DownloadState {
        match self.state {
            DownloadState::Queued if context.worker.list_active_downloads().any(|shard| shard == context.shard) => {
                tracing::info!(shard = %context.shard, source = %self.source, "downloading a snapshot");
                context.storage.begin_install(context.shard);
                self.state = DownloadState::Writing;
                return self.advance(context);
            }
            DownloadState::Writing | DownloadState::Requested { .. } | DownloadState::Installing
                if context.storage.is_install_refused(context.shard) =>
            {
                self.state = DownloadState::Refused;
            }
            DownloadState::Writing if !context.storage.is_install_pending(context.shard) => {
                context.send_message(self.source, GroupMessage::ChunkRequest(self.expected));
                self.state = DownloadState::Requested { elapsed_duration: Duration::ZERO };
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
