//! Reads a backup back, to verify it or to write it into a new cluster.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{
    BackupRequest, BackupResponse, MAX_FRAGMENT_BYTES, RestoreProgress, RestoreStep, TokenPolicy,
};

use crate::counters::{ShardCounters, check_channels};
use crate::manifest::Manifest;
use crate::parts::{map_shards, read_parts};
use crate::transport::{REQUEST_TIMEOUT, RETRY_DELAY, Replica, get_cluster_map};
use crate::{BackupStore, Progress, Transport};

/// A restore fails after this many consecutive requests to one shard have failed.
const MAX_FAILURE_COUNT: u32 = 60;

/// Reads the whole backup, and checks its checksums, its encoding, and that its shards agree on every channel.
pub async fn verify_backup(store: &BackupStore, progress: &Progress) -> Result<Manifest> {
    let manifest = store.read_manifest().await?;
    progress.start_copy(manifest.to_summary().size_bytes);
    let counters =
        map_shards(manifest.shards.len(), |shard| read_shard(store, &manifest, shard, progress, async |_| Ok(())))
            .await?;
    check_channels(&counters).map(|()| manifest)
}

/// Fails unless the cluster was created for `manifest`. No other cluster accepts a restore, so none overwrites data.
pub async fn check_restore_target(transport: &impl Transport, manifest: &Manifest) -> Result<()> {
    ensure!(
        get_cluster_map(transport).await?.0.restore == Some(manifest.to_restore_settings()),
        "the cluster was not created for this backup; create a new one with `kenvat cluster create --restore-from LOCATION`"
    );
    Ok(())
}

/// Writes the backup into a formed cluster that was created for it. No shard starts before the whole backup is written
/// and verified. A repetition continues an interrupted restore, and changes nothing after a complete one.
///
/// If the result has a `loss`, the cluster also needs `kenvat cluster reconcile`.
pub async fn restore_backup(
    transport: &impl Transport,
    store: &BackupStore,
    token_policy: TokenPolicy,
    progress: &Progress,
) -> Result<Manifest> {
    let manifest = &store.read_manifest().await?;
    check_restore_target(transport, manifest).await?;
    progress.start_copy(manifest.to_summary().size_bytes);
    let backup_id = manifest.to_restore_settings().backup_id;
    let create_writer = |shard| ShardWriter {
        transport,
        backup_id,
        shard,
        token_policy,
        started_policy: None,
        leader: None,
        progress: Default::default(),
        received_bytes: 0,
    };
    let write_shard = async |shard| {
        let (mut writer, mut chunk_count) = (create_writer(shard), 0);
        let write_chunk = async |operations: Bytes| {
            let chunk_index = chunk_count;
            chunk_count += 1;
            let create_step = |offset: u64| {
                let (size_bytes, start) = (operations.len(), operations.len().min(offset as usize));
                let fragment = operations.slice(start..size_bytes.min(start + MAX_FRAGMENT_BYTES));
                RestoreStep::WriteChunk { chunk_index, size_bytes: size_bytes as u64, offset, fragment }
            };
            writer.commit_step(create_step, |progress| progress.chunk_count > chunk_index).await
        };
        Ok((read_shard(store, manifest, shard, progress, write_chunk).await?, chunk_count))
    };
    let (counters, chunk_counts): (Vec<_>, Vec<_>) =
        map_shards(manifest.shards.len(), &write_shard).await?.into_iter().unzip();
    check_channels(&counters)?;
    let last_serials = Vec::from_iter(counters.iter().map(|shard| shard.last_serial));
    let revoked_serials = (token_policy == TokenPolicy::Revoke).then_some(last_serials);
    let finish_shard = async |shard: ShardId| {
        let create_step = |_| RestoreStep::Finish {
            chunk_count: chunk_counts[shard.0 as usize - 1],
            revoked_serials: revoked_serials.clone(),
        };
        create_writer(shard).commit_step(create_step, |progress| progress.is_finished).await
    };
    map_shards(manifest.shards.len(), &finish_shard).await.map(|_| manifest.clone())
}

async fn read_shard(
    store: &BackupStore,
    manifest: &Manifest,
    shard: ShardId,
    progress: &Progress,
    visit_chunk: impl AsyncFnMut(Bytes) -> Result<()>,
) -> Result<ShardCounters> {
    read_parts(store, (manifest.id, shard, &manifest.shards[shard.0 as usize - 1].parts), progress, visit_chunk).await
}

/// Follows one shard's leader through a restore.
struct ShardWriter<'a, T> {
    transport: &'a T,
    backup_id: u64,
    shard: ShardId,
    token_policy: TokenPolicy,
    /// The policy with which the shard has started.
    started_policy: Option<TokenPolicy>,
    leader: Option<Replica>,
    progress: RestoreProgress,
    /// What the leader has of the next chunk.
    received_bytes: u64,
}

impl<T: Transport> ShardWriter<'_, T> {
    /// `create_step` takes the offset of the next fragment.
    async fn commit_step(
        &mut self,
        create_step: impl Fn(u64) -> RestoreStep,
        is_committed: impl Fn(RestoreProgress) -> bool,
    ) -> Result<()> {
        let mut failure_count = 0;
        while !is_committed(self.progress) {
            if let Err(error) = self.send_step(create_step(self.received_bytes)).await {
                failure_count += 1;
                if failure_count == MAX_FAILURE_COUNT {
                    return Err(error.context("the restore is incomplete; repeat the command to continue it"));
                }
                self.transport.sleep(RETRY_DELAY).await;
            }
        }
        if let Some(policy) = self.started_policy.filter(|&policy| policy != self.token_policy) {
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
        let Self { transport, backup_id, shard, .. } = *self;
        let is_leader_known = self.leader.is_some();
        let (leader, response) = match self.leader.take() {
            Some(leader) => {
                let request = BackupRequest::Restore { backup_id, step };
                (leader, leader.send_request(transport, request, REQUEST_TIMEOUT).await?)
            }
            None => {
                let request = BackupRequest::Restore { backup_id, step: RestoreStep::GetProgress };
                Replica::find_leader(transport, &get_cluster_map(transport).await?.1, shard, request).await?
            }
        };
        let BackupResponse::Progress { committed: progress, received_bytes, token_policy } = response else {
            bail!("the response is not a restore's progress")
        };
        ensure!(
            !is_leader_known || (progress, received_bytes) != (self.progress, self.received_bytes),
            "worker {} is not at the expected chunk",
            leader.worker
        );
        self.started_policy = token_policy;
        (self.leader, self.progress, self.received_bytes) = (Some(leader), progress, received_bytes);
        Ok(())
    }
}
