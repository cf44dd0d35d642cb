//! `kenvat cluster accept-data-loss`: resumes the shards that wait for disks that will not return.

use std::collections::BTreeSet;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use kenvat_client::Operator;
use kenvat_protocol::ShardId;
use kenvat_protocol::cluster::{ClusterMap, NodeRecord};
use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::replica_storage::{ERA_TERM_COUNT, get_next_era_term};
use kenvat_protocol::status::{ReplicaRole, WorkerStatus};
use serde_json::json;

use super::channels::{ERA_TIMEOUT, STATUS_INTERVAL};
use crate::connection::ConnectionArguments;
use crate::output::Output;

/// The Unix time in the year 2105. A wrong clock beyond it leaves 2^24 eras for further losses.
const MAX_CLOCK_ERA: u64 = 0xff00_0000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Accept that these shards may lose confirmed turns, including payments
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Returns the first term of an era after those in `statuses`. The era is at least the Unix time in seconds, so that it
/// also follows that of an abandoned recovery, of which no running replica knows.
pub fn choose_era_term(statuses: &[WorkerStatus]) -> u64 {
    let clock_era = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().min(MAX_CLOCK_ERA);
    let replicas = statuses.iter().flat_map(|status| &status.replicas);
    replicas.map(|replica| get_next_era_term(replica.term)).fold(clock_era * ERA_TERM_COUNT, u64::max)
}

/// Returns those of `shards` that have neither started the era of `era_term` nor elected a leader within [`ERA_TIMEOUT`].
async fn wait_for_era(
    operator: &Operator,
    map: &ClusterMap,
    mut shards: BTreeSet<ShardId>,
    era_term: u64,
) -> BTreeSet<ShardId> {
    let start = Instant::now();
    while !shards.is_empty() && start.elapsed() < ERA_TIMEOUT {
        tokio::time::sleep(STATUS_INTERVAL).await;
        let statuses = operator.get_worker_statuses(map.members().flat_map(NodeRecord::workers)).await;
        for replica in statuses.iter().flat_map(|status| &status.replicas) {
            if replica.term >= era_term || replica.role == ReplicaRole::Leader {
                shards.remove(&replica.shard);
            }
        }
    }
    shards
}

pub async fn accept_data_loss(arguments: &Arguments, output: Output) -> Result<()> {
    let operator = arguments.connection.connect_operator()?;
    let (_, map) = operator.get_cluster_map().await?;
    let statuses = operator.get_worker_statuses(map.members().flat_map(NodeRecord::workers)).await;
    let replicas = statuses.iter().flat_map(|status| status.replicas.iter().map(|replica| (status.worker, replica)));
    let waiting_replicas: Vec<_> = replicas.clone().filter(|(_, replica)| !replica.empty_replicas.is_empty()).collect();
    ensure!(!waiting_replicas.is_empty(), "no shard waits for lost disks; see `kenvat status`");
    let shards: BTreeSet<_> = waiting_replicas.iter().map(|(_, replica)| replica.shard).collect();
    let shards_with_data: BTreeSet<_> =
        replicas.clone().filter(|(_, replica)| replica.last_index > 0).map(|(_, replica)| replica.shard).collect();
    let (shards, empty_shards): (BTreeSet<_>, BTreeSet<_>) =
        shards.into_iter().partition(|shard| shards_with_data.contains(shard));
    let empty_message = format!(
        "no replica of shards {} has any data; start the nodes with their intact data directories, or restore a backup",
        format_ids(&empty_shards)
    );
    ensure!(!shards.is_empty(), empty_message);
    ensure!(
        arguments.yes,
        "shards {} would continue from their one remaining replica, and lose any turn that it lacks; repeat with --yes{}",
        format_ids(&shards),
        if empty_shards.is_empty() { String::new() } else { format!(". The others cannot continue: {empty_message}") }
    );
    // Any replica may become the leader, also one that does not wait.
    let loss_id = rand::random_range(1..=u64::MAX);
    let announcements = replicas
        .filter(|(_, replica)| replica.shard != ShardId::CONTROL && shards.contains(&replica.shard))
        .map(|(worker, replica)| OperatorRequest::AnnounceDataLoss { worker, shard: replica.shard, loss_id });
    ensure!(
        operator.query_workers(announcements).await.iter().all(Option::is_some),
        "a worker did not answer; repeat this command"
    );
    let era_term = choose_era_term(&statuses);
    let requests = waiting_replicas
        .iter()
        .filter(|(_, replica)| shards.contains(&replica.shard))
        .map(|&(worker, replica)| OperatorRequest::AcceptDataLoss { worker, shard: replica.shard, era_term });
    ensure!(
        operator.query_workers(requests).await.iter().all(Option::is_some),
        "a worker did not answer; repeat this command"
    );
    let wait = async { Ok(wait_for_era(&operator, &map, shards.clone(), era_term).await) };
    let waiting_shards = arguments.connection.limit_duration(wait, "the loss is accepted; see `kenvat status`").await?;
    let shards = &shards - &waiting_shards;
    if !shards.is_empty() {
        let text = format!(
            "Shards {} continue. Run `kenvat status`, which names any stopped channel, and `kenvat audit`.",
            format_ids(&shards)
        );
        output.print_result(&json!({ "shards": shards }), text)?;
    }
    ensure!(
        waiting_shards.is_empty(),
        "the loss is accepted, but shards {} still wait after {ERA_TIMEOUT:?}; \
         start the nodes that `kenvat status` names, and repeat this command",
        format_ids(&waiting_shards)
    );
    ensure!(empty_shards.is_empty(), empty_message);
    Ok(())
}
