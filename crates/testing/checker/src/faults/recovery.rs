//! Waits until a cluster without faults has its full redundancy again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kenvat_client::protocol::cluster::NodeRecord;
use kenvat_client::protocol::status::ReplicaRole;
use kenvat_client::{Client, ClientOptions, Profile, Token};
use kenvat_local_cluster::LocalCluster;

use crate::operator::RetryingOperator;

pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[tokio::main(flavor = "current_thread")]
pub async fn wait_until_replicated(
    cluster: &LocalCluster,
    profile: &Profile,
    operator: &RetryingOperator,
) -> Result<()> {
    let client = Client::connect_lazily(profile, ClientOptions::default())?;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        cluster.check_processes()?;
        match check_replicas(&client, &operator.get_newest_token()).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("no recovery within {RECOVERY_TIMEOUT:?}")),
        }
    }
}

async fn check_replicas(client: &Client, admin_token: &Token) -> Result<()> {
    let (map, _) = client.get_cluster_map(admin_token).await?;
    let mut replicas_by_shard = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut map_versions = BTreeMap::new();
    for worker in map.members().flat_map(NodeRecord::workers) {
        let status = client.get_worker_status(admin_token, worker).await.with_context(|| format!("worker {worker}"))?;
        map_versions.insert(worker, status.map_version);
        for replica in status.replicas {
            replicas_by_shard.entry(replica.shard).or_default().insert(worker, replica);
        }
    }
    for (shard, placement) in map.shards() {
        let replicas = replicas_by_shard.remove(&shard).unwrap_or_default();
        let is_replicated = replicas.values().filter(|replica| replica.role == ReplicaRole::Leader).any(|leader| {
            placement.replicas.iter().all(|worker| {
                let is_active = replicas.get(worker).is_some_and(|replica| {
                    replica.term == leader.term && matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower)
                });
                is_active && leader.list_current_voters().any(|voter| voter == worker)
            })
        });
        ensure!(is_replicated && placement.outgoing.is_empty(), "shard {shard} has {placement:?} and {replicas:?}");
    }
    let is_map_current = map_versions.values().all(|&version| version == map.version);
    ensure!(is_map_current, "the map versions {map_versions:?} differ from {}", map.version);
    Ok(())
}
