//! Reads a backup back, to verify it or to write it into a new cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{BackupRequest, BackupResponse, MAX_FRAGMENT_BYTES, RestoreProgress, RestoreStep};
use kenvat_protocol::codec::Reader;
use kenvat_protocol::operator::ChannelPosition;

use crate::channel_check::{ChannelTables, check_channels};
use crate::manifest::Manifest;
use crate::transport::{REQUEST_TIMEOUT, RETRY_DELAY, Replica, get_cluster_map};
use crate::{BackupStore, MAX_CONCURRENT_SHARD_COUNT, Progress, Transport};

/// A restore fails after this many consecutive requests to one shard have failed.
const MAX_FAILURE_COUNT: u32 = 60;

/// Reads the whole backup, and checks its checksums, its encoding, and that its shards agree on every channel.
pub async fn verify_backup(store: &BackupStore, progress: &Progress) -> Result<Manifest> {
    let manifest = store.read_manifest().await?;
    progress.start_copy(manifest.to_summary().size_bytes);
    let positions =
        map_shards(&manifest, |shard| read_shard(store, &manifest, shard, progress, async |_| Ok(()))).await?;
    check_channels(&positions).map(|()| manifest)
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
pub async fn restore_backup(transport: &impl Transport, store: &BackupStore, progress: &Progress) -> Result<Manifest> {
    let manifest = &store.read_manifest().await?;
    check_restore_target(transport, manifest).await?;
    progress.start_copy(manifest.to_summary().size_bytes);
    let backup_id = manifest.to_restore_settings().backup_id;
    let create_writer = |shard| ShardWriter {
        transport,
        backup_id,
        shard,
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
    let (positions, chunk_counts): (Vec<_>, Vec<_>) = map_shards(manifest, &write_shard).await?.into_iter().unzip();
    check_channels(&positions)?;
    let finish_shard = async |shard: ShardId| {
        let create_step = |_| RestoreStep::Finish { chunk_count: chunk_counts[shard.0 as usize - 1] };
        create_writer(shard).commit_step(create_step, |progress| progress.is_finished).await
    };
    map_shards(manifest, &finish_shard).await.map(|_| manifest.clone())
}

/// Returns the results in the order of the shards.
async fn map_shards<T, F: Future<Output = Result<T>>>(
    manifest: &Manifest,
    run: impl Fn(ShardId) -> F,
) -> Result<Vec<T>> {
    let tasks = stream::iter(1..=manifest.shards.len() as u32).map(|shard| {
        let task = run(ShardId(shard));
        async move { task.await.map(|result| (shard, result)) }
    });
    let results: BTreeMap<_, _> = tasks.buffer_unordered(MAX_CONCURRENT_SHARD_COUNT).try_collect().await?;
    Ok(results.into_values().collect())
}

/// Passes each chunk to `visit_chunk` after its part has been verified.
async fn read_shard(
    store: &BackupStore,
    manifest: &Manifest,
    shard: ShardId,
    progress: &Progress,
    mut visit_chunk: impl AsyncFnMut(Bytes) -> Result<()>,
) -> Result<Vec<ChannelPosition>> {
    let mut channels = ChannelTables::default();
    for (index, part) in manifest.shards[shard.0 as usize - 1].parts.iter().enumerate() {
        let contents = store.read_part(manifest.id, shard, index, part).await?;
        let mut reader = Reader::new(&contents);
        while !reader.is_empty() {
            let chunk = contents.slice_ref(reader.read_bytes()?);
            channels.apply_chunk(&chunk).with_context(|| format!("part {index} of shard {shard} is malformed"))?;
            visit_chunk(chunk).await?;
        }
        progress.add_bytes(contents.len());
    }
    channels.into_positions(shard, manifest.shards.len() as u32)
}

/// Follows one shard's leader through a restore.
struct ShardWriter<'a, T> {
    transport: &'a T,
    backup_id: u64,
    shard: ShardId,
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
        let BackupResponse::Progress(progress, received_bytes) = response else {
            bail!("the response is not a restore's progress")
        };
        ensure!(
            !is_leader_known || (progress, received_bytes) != (self.progress, self.received_bytes),
            "worker {} is not at the expected chunk",
            leader.worker
        );
        (self.leader, self.progress, self.received_bytes) = (Some(leader), progress, received_bytes);
        Ok(())
    }
}
