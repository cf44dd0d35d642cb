//! Reads a backup back, to verify it or to write it into a new cluster.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join;
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{RestoreSettings, TokenPolicy};
use tokio::sync::mpsc;

use crate::archive::Archive;
use crate::counters::{ShardCounters, check_channels};
use crate::manifest::Manifest;
use crate::parts::{map_shards, read_parts};
use crate::shard_writer::{READ_AHEAD_CHUNK_COUNT, Restore};
use crate::transport::get_cluster_map;
use crate::{BackupStore, Progress, Transport};

/// Reads the whole backup, and checks its checksums, its encoding, and that its shards agree on every channel.
pub async fn verify_backup(store: &BackupStore, progress: &Progress) -> Result<Manifest> {
    let manifest = store.read_manifest().await?;
    progress.start_copy(manifest.to_summary().size_bytes);
    let counters =
        map_shards(manifest.shards.len(), |shard| read_shard(store, &manifest, shard, progress, async |_| Ok(())))
            .await?;
    check_channels(&counters).map(|()| manifest)
}

/// Returns the setting of a cluster into which the backup or archive in `store` can be restored, and the generation with
/// which its administrator token replaces the restored one.
pub async fn read_restore_settings(store: &BackupStore) -> Result<(RestoreSettings, u64)> {
    if let Some(archive) = Archive::find(store).await? {
        return archive.read_restore_settings().await;
    }
    let manifest = store.read_manifest().await?;
    Ok((manifest.to_restore_settings(), manifest.get_next_token_generation()))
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
    let restore = Restore { transport, backup_id: manifest.to_restore_settings().backup_id, token_policy };
    let write_shard = async |shard| {
        let (sender, chunks) = mpsc::channel(READ_AHEAD_CHUNK_COUNT);
        let read_chunks =
            read_shard(store, manifest, shard, progress, async move |chunk| Ok(sender.send(chunk).await?));
        try_join(read_chunks, restore.create_writer(shard).write_chunks(chunks)).await
    };
    let (counters, chunk_counts): (Vec<_>, Vec<_>) =
        map_shards(manifest.shards.len(), &write_shard).await?.into_iter().unzip();
    check_channels(&counters)?;
    restore.finish_shards(&chunk_counts, &counters).await.map(|()| manifest.clone())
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
