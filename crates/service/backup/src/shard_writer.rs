//! Commits a restore's chunks through each shard's leader, and then starts the shards.

use std::collections::VecDeque;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use kenvat_kernel::restore::LedgerFormat;
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{
    BackupRequest, BackupResponse, MAX_FRAGMENT_BYTES, RestoreProgress, RestoreStep, TokenPolicy,
};
use tokio::sync::mpsc;

use crate::Transport;
use crate::counters::{ShardCounters, list_ledger_formats};
use crate::parts::map_shards;
use crate::transport::{REQUEST_TIMEOUT, RETRY_DELAY, Replica, get_cluster_map};
use crate::window::RequestWindow;

/// A restore fails after this many consecutive requests to one shard have failed.
const MAX_FAILURE_COUNT: u32 = 60;
/// At least one part, so that the writes continue during the download of the next.
pub(crate) const READ_AHEAD_CHUNK_COUNT: usize = 32;

pub(crate) struct Restore<'a, T> {
    pub transport: &'a T,
    pub backup_id: u64,
    pub token_policy: TokenPolicy,
}

impl<T: Transport> Restore<'_, T> {
    pub fn create_writer(&self, shard: ShardId) -> ShardWriter<'_, T> {
        let (started_policy, source, leader, progress, received_bytes) = Default::default();
        ShardWriter { restore: self, shard, started_policy, source, leader, progress, received_bytes }
    }

    /// Starts the shards, which the caller has written and verified. Both slices begin with shard 1.
    pub async fn finish_shards(&self, chunk_counts: &[u64], counters: &[ShardCounters]) -> Result<()> {
        let mut chunk_counts = chunk_counts.to_vec();
        if let Some(batch) = LedgerFormat::build_root_batch(&list_ledger_formats(counters)) {
            let (index, chunk) = (chunk_counts[0], batch.into_bytes());
            let is_committed = |progress: RestoreProgress| progress.chunk_count > index || progress.is_finished;
            self.create_writer(ShardId::ROOT)
                .commit_step(|offset| create_write_step(index, &chunk, offset), |writer| is_committed(writer.progress))
                .await?;
            chunk_counts[0] += 1;
        }
        let last_serials = Vec::from_iter(counters.iter().map(|shard| shard.last_serial));
        let revoked_serials = (self.token_policy == TokenPolicy::Revoke).then_some(last_serials);
        let finish_shard = async |shard: ShardId| {
            let create_step = |_| RestoreStep::Finish {
                chunk_count: chunk_counts[shard.0 as usize - 1],
                revoked_serials: revoked_serials.clone(),
            };
            self.create_writer(shard).commit_step(create_step, |writer| writer.progress.is_finished).await
        };
        map_shards(chunk_counts.len(), &finish_shard).await.map(drop)
    }
}

/// Follows one shard's leader through a restore.
pub(crate) struct ShardWriter<'a, T> {
    restore: &'a Restore<'a, T>,
    shard: ShardId,
    /// The policy with which the shard has started.
    started_policy: Option<TokenPolicy>,
    source: Option<Bytes>,
    leader: Option<Replica>,
    progress: RestoreProgress,
    /// What the leader has of the next chunk.
    received_bytes: u64,
}

fn create_write_step(chunk_index: u64, chunk: &Bytes, offset: u64) -> RestoreStep {
    let start = chunk.len().min(offset as usize);
    let fragment = chunk.slice(start..chunk.len().min(start + MAX_FRAGMENT_BYTES));
    RestoreStep::WriteChunk { chunk_index, size_bytes: chunk.len() as u64, offset, fragment }
}

impl<T: Transport> ShardWriter<'_, T> {
    pub async fn read_source(mut self) -> Result<Option<Bytes>> {
        self.commit_step(|_| RestoreStep::GetProgress, |writer| writer.leader.is_some()).await.map(|()| self.source)
    }

    /// Fails if the shard has begun with another source.
    pub async fn commit_source(&mut self, source: Bytes) -> Result<()> {
        self.commit_step(|_| RestoreStep::Begin { source: source.clone() }, |writer| writer.source.is_some()).await?;
        ensure!(
            self.source == Some(source),
            "the restore of shard {} was begun with another time, base or release; create a new cluster",
            self.shard
        );
        Ok(())
    }

    /// Commits all `chunks`, apart from those that an earlier attempt has. Returns their number.
    pub async fn write_chunks(mut self, mut chunks: mpsc::Receiver<Bytes>) -> Result<u64> {
        let (&Restore { transport, backup_id, .. }, window) = (self.restore, &RequestWindow::new());
        // The first `requests.len()` of the uncommitted chunks are in flight.
        let (mut uncommitted, mut requests, mut chunk_count) = (VecDeque::new(), FuturesOrdered::new(), 0);
        loop {
            while uncommitted.len() < window.size()
                && let Some(chunk) = if uncommitted.is_empty() { chunks.recv().await } else { chunks.try_recv().ok() }
            {
                uncommitted.push_back((chunk_count, chunk));
                chunk_count += 1;
            }
            while let Some((leader, (index, chunk))) = self.leader.zip(uncommitted.get(requests.len()))
                && chunk.len() <= MAX_FRAGMENT_BYTES
                && (*index >= self.progress.chunk_count || !requests.is_empty())
            {
                let request = BackupRequest::Restore { backup_id, step: create_write_step(*index, chunk, 0) };
                requests.push_back(
                    window.observe_request(transport, leader.send_request(transport, request, REQUEST_TIMEOUT)),
                );
            }
            let Some((index, chunk)) = uncommitted.pop_front() else { return Ok(chunk_count) };
            if let Some(response) = requests.next().await
                && (response.and_then(|response| self.record_response(response)).is_err()
                    || self.progress.chunk_count <= index)
            {
                (requests, self.leader) = (FuturesOrdered::new(), None);
            }
            // This finds the leader, and sends a large chunk or one whose request has failed.
            let create_step = |offset| create_write_step(index, &chunk, offset);
            self.commit_step(create_step, |writer| writer.progress.chunk_count > index).await?;
        }
    }

    /// `create_step` takes the offset of the next fragment.
    async fn commit_step(
        &mut self,
        create_step: impl Fn(u64) -> RestoreStep,
        is_committed: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let mut failure_count = 0;
        while !is_committed(self) {
            if let Err(error) = self.send_step(create_step(self.received_bytes)).await {
                failure_count += 1;
                if failure_count == MAX_FAILURE_COUNT {
                    return Err(error.context("the restore is incomplete; repeat the command to continue it"));
                }
                self.restore.transport.sleep(RETRY_DELAY).await;
            }
        }
        if let Some(policy) = self.started_policy.filter(|&policy| policy != self.restore.token_policy) {
            let flag = if policy == TokenPolicy::Keep { "--keep-tokens" } else { "--revoke-tokens" };
            bail!(
                "shard {} was restored with {flag}; repeat the command with that, or create a new cluster",
                self.shard
            );
        }
        Ok(())
    }

    /// Only finds the leader and its progress, if those are unknown.
    async fn send_step(&mut self, step: RestoreStep) -> Result<()> {
        let Restore { transport, backup_id, .. } = *self.restore;
        let Some(leader) = self.leader.take() else {
            let request = BackupRequest::Restore { backup_id, step: RestoreStep::GetProgress };
            let map = get_cluster_map(transport).await?.1;
            let (leader, response) = Replica::find_leader(transport, &map, self.shard, request).await?;
            return self.record_response(response).map(|()| self.leader = Some(leader));
        };
        let get_state = |writer: &Self| (writer.progress, writer.received_bytes, writer.source.is_some());
        let (request, previous_state) = (BackupRequest::Restore { backup_id, step }, get_state(self));
        self.record_response(leader.send_request(transport, request, REQUEST_TIMEOUT).await?)?;
        ensure!(get_state(self) != previous_state, "worker {} is not at the expected chunk", leader.worker);
        self.leader = Some(leader);
        Ok(())
    }

    fn record_response(&mut self, response: BackupResponse) -> Result<()> {
        let BackupResponse::Progress { committed, received_bytes, token_policy, source } = response else {
            bail!("the response is not a restore's progress")
        };
        (self.progress, self.received_bytes, self.started_policy, self.source) =
            (committed, received_bytes, token_policy, source);
        Ok(())
    }
}
