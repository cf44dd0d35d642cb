//! Takes the snapshots of one point in time, and copies them to a store.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Error, Result};
use bytes::Bytes;
use futures_util::future::{Either, join, select, try_join};
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{ShardId, WorkerId};
use tokio::sync::mpsc;

use crate::counters::{ShardCounters, check_channels};
use crate::manifest::{Manifest, ShardManifest, convert_to_unix_time_s};
use crate::parts::PartWriter;
use crate::snapshots::{Snapshot, close_snapshots, find_leaders, renew_snapshots, take_snapshots};
use crate::transport::{RETRY_DELAY, Replica, get_current_map};
use crate::window::RequestWindow;
use crate::{BackupStore, MAX_CONCURRENT_SHARD_COUNT, Progress, Transport};

/// The longest stall that each attempt may cause. Only a cluster that is too slow for the short ones gets a long one.
const HOLD_TIMEOUTS_MS: [u64; 10] = [250, 250, 250, 250, 250, 250, 500, 500, 1000, 1000];
/// About one part, so that the reads continue during its upload.
const READ_AHEAD_FRAGMENT_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// Limits what each worker reads and sends.
    pub max_worker_mib_per_s: NonZeroU32,
    /// Random. The id of the backup is this plus the number of failed attempts.
    pub first_id: u64,
    /// The manifest has this time, plus the time that passes until the snapshots of the last attempt.
    pub start_time: SystemTime,
}

impl BackupOptions {
    pub const DEFAULT_WORKER_MIB_PER_S: NonZeroU32 = NonZeroU32::new(16).unwrap();
}

impl Default for BackupOptions {
    fn default() -> Self {
        let max_worker_mib_per_s = Self::DEFAULT_WORKER_MIB_PER_S;
        Self { max_worker_mib_per_s, first_id: rand::random(), start_time: SystemTime::now() }
    }
}

enum Failure {
    /// Another attempt may succeed.
    Cluster(Error),
    Permanent(Error),
}

struct Attempt<'a, T> {
    transport: &'a T,
    store: &'a BackupStore,
    options: &'a BackupOptions,
    progress: &'a Progress,
    map: ClusterMap,
    id: u64,
    /// The instant of `options.start_time`.
    start: Instant,
}

/// Writes a backup to `store`, which must not hold one. It starts again if a leader changes before its snapshot is
/// confirmed, or stops before that is copied.
pub async fn create_backup(
    transport: &impl Transport,
    store: &BackupStore,
    options: &BackupOptions,
    progress: &Progress,
) -> Result<Manifest> {
    let start = Instant::now();
    store.check_unused().await?;
    let mut attempt_index = 0;
    loop {
        let (id, map) = (options.first_id.wrapping_add(attempt_index as u64), get_current_map(transport).await?);
        let attempt = Attempt { transport, store, options, progress, map, id, start };
        let failure = match attempt.copy_cluster(Duration::from_millis(HOLD_TIMEOUTS_MS[attempt_index])).await {
            Ok(manifest) => return store.write_manifest(&manifest).await.map(|()| manifest),
            Err(failure) => failure,
        };
        store.discard_parts(id.to_be_bytes()).await;
        attempt_index += 1;
        match failure {
            Failure::Cluster(error) if attempt_index < HOLD_TIMEOUTS_MS.len() => {
                tracing::info!(error = format!("{error:#}"), "starting the backup again");
                transport.sleep(RETRY_DELAY * attempt_index as u32).await;
            }
            Failure::Cluster(error) => return Err(error.context(format!("{attempt_index} attempts failed"))),
            Failure::Permanent(error) => return Err(error),
        }
    }
}

impl<T: Transport> Attempt<'_, T> {
    async fn copy_cluster(&self, hold_timeout: Duration) -> Result<Manifest, Failure> {
        let leaders = find_leaders(self.transport, &self.map).await.map_err(Failure::Cluster)?;
        let time = self.options.start_time + self.start.elapsed();
        let result = match take_snapshots(self.transport, &self.map, &leaders, self.id, hold_timeout).await {
            Ok(snapshots) => {
                let renewal = pin!(renew_snapshots(self.transport, &snapshots));
                let Either::Left((result, _)) = select(pin!(self.copy_snapshots(&snapshots, time)), renewal).await;
                result
            }
            Err(error) => Err(Failure::Cluster(error)),
        };
        close_snapshots(self.transport, &leaders, self.id).await;
        result
    }

    /// Each worker sends one snapshot at a time.
    async fn copy_snapshots(&self, snapshots: &[Snapshot], time: SystemTime) -> Result<Manifest, Failure> {
        self.progress.start_copy(snapshots.iter().map(|snapshot| snapshot.size_bytes).sum());
        let mut workers: BTreeMap<WorkerId, Vec<&Snapshot>> = BTreeMap::new();
        snapshots.iter().for_each(|snapshot| workers.entry(snapshot.leader.worker).or_default().push(snapshot));
        let copies = stream::iter(workers.into_values()).map(async |snapshots| {
            let (sender, fragments) = mpsc::channel(READ_AHEAD_FRAGMENT_COUNT);
            Ok(try_join(self.read_snapshots(&snapshots, sender), self.write_snapshots(&snapshots, fragments)).await?.1)
        });
        let shards = copies.buffer_unordered(MAX_CONCURRENT_SHARD_COUNT).try_concat().await?;
        let (shards, counters): (Vec<_>, Vec<_>) = BTreeMap::from_iter(shards).into_values().unzip();
        check_channels(&counters).map_err(Failure::Permanent)?;
        Ok(Manifest {
            id: self.id.to_be_bytes(),
            kenvat_version: env!("CARGO_PKG_VERSION").to_owned(),
            unix_time_s: convert_to_unix_time_s(time),
            admin_token_generation: self.map.get_next_token_generation() - 1,
            shards,
            loss: None,
        })
    }

    /// Sends the fragments of each snapshot, and then `None`.
    async fn read_snapshots(
        &self,
        snapshots: &[&Snapshot],
        output: mpsc::Sender<Option<Bytes>>,
    ) -> Result<(), Failure> {
        let (transport, bytes_per_s) = (self.transport, u64::from(self.options.max_worker_mib_per_s.get()) << 20);
        let (window, mut delay) = (RequestWindow::new(), Duration::ZERO);
        for snapshot in snapshots {
            let mut requests =
                (0..).map(|index| window.observe_request(transport, snapshot.read_fragment(transport, index)));
            let (mut reads, mut is_complete) = (FuturesOrdered::new(), false);
            while !is_complete {
                reads.extend(requests.by_ref().take(window.size().saturating_sub(reads.len())));
                let (fragment, ()) = join(reads.select_next_some(), transport.sleep(delay)).await;
                let fragment = fragment.map_err(Failure::Cluster)?;
                delay = Duration::from_secs_f64(fragment.as_ref().map_or(0, Bytes::len) as f64 / bytes_per_s as f64);
                is_complete = fragment.is_none();
                output.send(fragment).await.map_err(|error| Failure::Permanent(error.into()))?;
            }
        }
        Ok(())
    }

    async fn write_snapshots(
        &self,
        snapshots: &[&Snapshot],
        mut fragments: mpsc::Receiver<Option<Bytes>>,
    ) -> Result<Vec<(ShardId, (ShardManifest, ShardCounters))>, Failure> {
        let mut shards = Vec::new();
        for &&Snapshot { leader: Replica { shard, .. }, position, .. } in snapshots {
            let mut writer = PartWriter::new(self.store, self.id.to_be_bytes(), shard).with_concurrent_uploads();
            while let Some(fragment) = writer
                .upload_during(fragments.recv())
                .await
                .map_err(Failure::Permanent)?
                .expect("a failed reader cancels its writer")
            {
                writer.write_fragment(&fragment).await.map_err(Failure::Permanent)?;
                self.progress.add_bytes(fragment.len());
            }
            let (parts, counters) = writer.finish_parts().await.map_err(Failure::Permanent)?;
            shards.push((shard, (ShardManifest { position, parts }, counters)));
        }
        Ok(shards)
    }
}
