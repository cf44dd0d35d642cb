//! Makes every shard's leader retain a snapshot, all of one point in time.
//!
//! From its snapshot until its release, a shard reveals nothing that is newer than the snapshot. No shard is released
//! before all have taken theirs, so no snapshot holds an effect whose cause another one lacks.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, TryStreamExt};
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::{BackupRequest, BackupResponse};
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::replica_storage::LogPosition;

use crate::Transport;
use crate::transport::{REQUEST_TIMEOUT, RETRY_DELAY, Replica, send_with_timeout};

/// A quarter of the time after which a worker discards an unused snapshot.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
/// A worker that is silent for this long loses the whole attempt, so it is far above an ordinary stall.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Snapshot {
    pub leader: Replica,
    pub position: LogPosition,
    pub size_bytes: u64,
    attempt: u64,
    id: u64,
}

impl Snapshot {
    pub async fn read_fragment(&self, transport: &impl Transport, fragment_index: u64) -> Result<Option<Bytes>> {
        let request = BackupRequest::ReadFragment { attempt: self.attempt, snapshot: self.id, fragment_index };
        match self.leader.send_request(transport, request, READ_TIMEOUT).await? {
            BackupResponse::Fragment(fragment) => Ok(fragment),
            _ => bail!("the response is not a fragment"),
        }
    }

    async fn release_output(&self, transport: &impl Transport) -> Result<()> {
        let request = BackupRequest::Release { attempt: self.attempt, snapshot: self.id };
        self.leader.send_request(transport, request, REQUEST_TIMEOUT).await.map(drop)
    }
}

/// Also opens the links that the holds will use, so that they take one round trip.
pub(crate) async fn find_leaders(transport: &impl Transport, map: &ClusterMap) -> Result<Vec<Replica>> {
    ensure!(map.is_formed(), "the cluster is not formed");
    let find_leader =
        async |shard| Ok(Replica::find_leader(transport, map, ShardId(shard), BackupRequest::CheckLeader).await?.0);
    run_all((1..=map.shard_count()).map(&find_leader)).await
}

/// Returns the snapshots in the order of their shards. After an error or the copy, call [`close_snapshots`].
pub(crate) async fn take_snapshots(
    transport: &impl Transport,
    map: &ClusterMap,
    leaders: &[Replica],
    attempt: u64,
    hold_timeout: Duration,
) -> Result<Vec<Snapshot>> {
    let hold_output = async |leader: Replica| {
        let request = BackupRequest::Hold { attempt, timeout_ms: hold_timeout.as_millis() as u32 };
        match leader.send_request(transport, request, hold_timeout).await? {
            BackupResponse::Held { snapshot: id, position, size_bytes } => {
                Ok(Snapshot { leader, position, size_bytes, attempt, id })
            }
            _ => bail!("the response is not a snapshot"),
        }
    };
    let mut snapshots = run_all(leaders.iter().copied().map(&hold_output)).await?;
    snapshots.sort_by_key(|snapshot| snapshot.leader.shard);
    run_all(snapshots.iter().map(|snapshot| snapshot.release_output(transport))).await?;

    // A snapshot could otherwise refer to a shard that the backup lacks.
    let request =
        ControlRequest::ConfirmMap { shard_count: map.shard_count(), token_generation: map.admin_token.generation };
    let response = send_with_timeout(transport, OperatorRequest::Control(request), REQUEST_TIMEOUT).await;
    response.context("the control group did not confirm the list of shards")?;
    Ok(snapshots)
}

/// Keeps the snapshots that wait for their turn from expiring.
pub(crate) async fn renew_snapshots(transport: &impl Transport, snapshots: &[Snapshot]) -> Infallible {
    loop {
        transport.sleep(RENEWAL_INTERVAL).await;
        // The next read reports a snapshot that is gone.
        join_all(snapshots.iter().map(|snapshot| snapshot.release_output(transport))).await;
    }
}

/// A worker that misses this ends its hold and its snapshot after their timeouts.
pub(crate) async fn close_snapshots(transport: &impl Transport, leaders: &[Replica], attempt: u64) {
    join_all(
        leaders.iter().map(|leader| leader.send_request(transport, BackupRequest::Close { attempt }, RETRY_DELAY)),
    )
    .await;
}

/// Returns the results in any order, or the first error as soon as it occurs.
async fn run_all<T>(futures: impl Iterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    futures.collect::<FuturesUnordered<_>>().try_collect().await
}
