//! Snapshot transfer. The receiver requests a window of chunks, so its disk and the sender's budget set the rate.
//!
//! A snapshot is committed state, so it is valid in any term and from any replica. Neither side ends a transfer, or repeats a
//! chunk, because it is slow. See `journal/slow-catch-up.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::{LogPosition, SnapshotId};
use kenvat_protocol::state::StateError;
use rand::Rng;

use crate::context::{Context, WorkerState};
use crate::log::ReplicaLog;
use crate::message::{Chunk, ChunkId, ChunkRequest, GroupMessage, UploadStatus};

/// The receiver repeats its last request this often, until it has installed the snapshot.
const REQUEST_INTERVAL: Duration = Duration::from_millis(300);
/// A worker that has sent nothing for this long has failed or must rejoin, so it will not be the leader.
const SOURCE_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time without any message of a transfer after which the other side is presumed to have forgotten it.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Upload {
    snapshot: SnapshotId,
    nonce: u64,
    position: LogPosition,
    /// The first chunk that the receiver lacks.
    requested: ChunkId,
    loss_count: u64,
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
            loss_count: 0,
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

    pub fn handle_request(&mut self, receiver: WorkerId, request: ChunkRequest, context: &mut Context) {
        self.idle_duration = Duration::ZERO;
        if request.loss_count > self.loss_count {
            (self.loss_count, self.sent_count) = (request.loss_count, 0);
        } else if request.id.index <= self.requested.index || self.window.is_empty() {
            let next = ChunkId { index: self.requested.index + self.sent_count as u64, ..self.requested };
            let status = UploadStatus { next, loss_count: self.loss_count, upload_nonce: Some(self.nonce) };
            context.send_message(receiver, GroupMessage::UploadStatus(status));
        }
        while self.requested.index < request.id.index && self.window.pop_front().is_some() {
            self.requested.index += 1;
            self.sent_count = self.sent_count.saturating_sub(1);
        }
    }

    /// Returns whether the upload has timed out. It pins the log after its snapshot, so it lasts for as long as the `receiver`
    /// runs and `is_behind`.
    pub fn handle_tick(&mut self, receiver: WorkerId, is_behind: bool, context: &mut Context) -> bool {
        // The proposals that are made while the receiver writes are part of its backlog.
        context.worker.budget.renew_credit(context.now);
        self.idle_duration += context.worker.options.tick_interval;
        self.idle_duration >= TRANSFER_TIMEOUT
            && (!is_behind || context.worker.peers.get_silent_duration(receiver) >= TRANSFER_TIMEOUT)
    }

    pub fn advance(&mut self, receiver: WorkerId, context: &mut Context) -> Result<(), StateError> {
        // With a smaller window than the appends have, a transfer would be slower than the growth of the log.
        let options = &context.worker.options;
        let window_chunk_count = options.max_group_inflight_bytes.div_ceil(options.max_message_bytes);
        while self.sent_count < if self.is_read_complete { self.window.len() } else { window_chunk_count }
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
    /// It acknowledges only chunks that are written.
    last_request: ChunkRequest,
    upload_nonce: Option<u64>,
    elapsed_duration: Duration,
    unanswered_duration: Duration,
    state: DownloadState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DownloadState {
    Queued,
    /// The next request waits until the received chunks are written.
    Writing,
    Requested,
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
        Self {
            source,
            expected,
            last_request: ChunkRequest { id: expected, loss_count: 0 },
            upload_nonce: None,
            elapsed_duration: Duration::ZERO,
            unanswered_duration: Duration::ZERO,
            state: DownloadState::Queued,
        }
    }

    pub fn close(self, context: &mut Context) {
        let (shard, source, duration) = (context.shard, self.source, self.elapsed_duration);
        let (outcome, chunk_count) = (self.state, self.expected.index);
        tracing::info!(%shard, %source, ?outcome, chunk_count, ?duration, "the download of a snapshot has ended");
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

    fn is_receiving(&self) -> bool {
        matches!(self.state, DownloadState::Requested | DownloadState::Writing)
    }

    pub fn handle_chunk(&mut self, chunk: Chunk, log: &ReplicaLog, context: &mut Context) {
        let Chunk { id, upload_nonce, position, is_last, remaining_bytes, data } = chunk;
        if id != self.expected || !self.is_receiving() {
            return;
        }
        self.unanswered_duration = Duration::ZERO;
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

    pub fn handle_status(&mut self, status: UploadStatus) {
        if status.next.transfer != self.expected.transfer || !self.is_receiving() {
            return;
        }
        self.unanswered_duration = Duration::ZERO;
        if status.upload_nonce.is_none_or(|nonce| *self.upload_nonce.get_or_insert(nonce) != nonce) {
            self.state = DownloadState::Abandoned;
        } else if status.loss_count == self.last_request.loss_count && status.next.index > self.expected.index {
            self.last_request.loss_count += 1;
            self.state = DownloadState::Writing;
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if !self.is_receiving() && !self.is_installing() {
            return;
        }
        let WorkerState { options, peers, .. } = &*context.worker;
        self.elapsed_duration += options.tick_interval;
        self.unanswered_duration += options.tick_interval;
        let has_timed_out = self.unanswered_duration >= TRANSFER_TIMEOUT
            || peers.get_silent_duration(self.source) >= SOURCE_SILENCE_TIMEOUT;
        if has_timed_out && self.state == DownloadState::Requested {
            self.state = DownloadState::Abandoned;
        } else if options.is_period_start(self.elapsed_duration, REQUEST_INTERVAL) {
            context.send_message(self.source, GroupMessage::ChunkRequest(self.last_request));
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
            DownloadState::Writing | DownloadState::Requested | DownloadState::Installing
                if context.storage.is_install_refused(context.shard) =>
            {
                self.state = DownloadState::Refused;
            }
            DownloadState::Writing if !context.storage.is_install_pending(context.shard) => {
                self.last_request.id = self.expected;
                context.send_message(self.source, GroupMessage::ChunkRequest(self.last_request));
                self.state = DownloadState::Requested;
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
