//! `kenvat cluster resume-without`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use kenvat_protocol::cluster::NodeRecord;
use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::status::{ReplicaRole, WorkerStatus};
use kenvat_protocol::{NodeId, ShardId};
use serde_json::json;

use super::lost_node::{AbsentNodes, connect_with_join_token};
use crate::output::Output;

/// The control group resumes first, and then records the others' resumption with the next reports.
const RESUME_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm that no running node's disk or machine was rolled back to a snapshot or an older copy
    #[arg(long, required = true)]
    yes: bool,
    #[command(flatten)]
    absent: AbsentNodes,
}

/// Tells every running worker directly, because the control group may itself be waiting.
pub async fn resume_shards(arguments: &Arguments, output: Output) -> Result<()> {
    let (operator, map) = connect_with_join_token(&arguments.absent).await?;
    let absent_nodes = Vec::from_iter(arguments.absent.selection.find_nodes(&map)?.iter().map(|node| node.id));
    let mut statuses = operator.get_worker_statuses(map.members().flat_map(NodeRecord::workers)).await;
    if let Some(status) = statuses.iter().find(|status| absent_nodes.contains(&status.worker.node())) {
        bail!("node {} is running; `kenvat status` says what the shards wait for", status.worker.node());
    }
    let shards = list_waiting_shards(&statuses, &absent_nodes);
    let requests = statuses.iter().map(|status| OperatorRequest::VouchForDisk {
        worker: status.worker,
        incarnation: status.incarnation,
        absent_nodes: absent_nodes.clone(),
    });
    for (status, response) in statuses.iter().zip(operator.send_to_workers(requests).await) {
        response.with_context(|| format!("worker {} gave no answer; repeat this command", status.worker))??;
    }
    let (start, workers) = (Instant::now(), Vec::from_iter(statuses.iter().map(|status| status.worker)));
    loop {
        let mut waiting_shards = list_waiting_shards(&statuses, &absent_nodes);
        waiting_shards.extend(shards.iter().filter(|&&shard| !has_leader(&statuses, shard)));
        if waiting_shards.is_empty() {
            break;
        } else if start.elapsed() > RESUME_TIMEOUT {
            bail!(
                "shards {} still wait; a shard resumes only if most of its voters are running with their data, and shard 0 \
                 (control) is available; otherwise start node {} or declare it lost",
                format_ids(waiting_shards),
                format_ids(&absent_nodes)
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = operator.get_worker_statuses(workers.iter().copied()).await;
    }
    let nodes = format_ids(&absent_nodes);
    let text = match shards.len() {
        0 => format!("No shard waits for node {nodes}."),
        count => format!("{count} shards have resumed without node {nodes}, which rejoins when it starts."),
    };
    output.print_result(&json!({ "resumed_shards": shards }), text)
}

/// Returns the shards with a replica that awaits one of `nodes`, or without a leader while one of `nodes` is a voter.
fn list_waiting_shards(statuses: &[WorkerStatus], nodes: &[NodeId]) -> BTreeSet<ShardId> {
    let replicas = statuses.iter().flat_map(|status| &status.replicas);
    let waiting_replicas = replicas.filter(|replica| {
        let voters = replica.voters.iter().filter(|_| replica.role == ReplicaRole::Candidate);
        replica.awaited_peers.iter().chain(voters).any(|peer| nodes.contains(&peer.node()))
    });
    waiting_replicas.map(|replica| replica.shard).collect()
}

fn has_leader(statuses: &[WorkerStatus], shard: ShardId) -> bool {
    let mut replicas = statuses.iter().flat_map(|status| &status.replicas);
    replicas.any(|replica| replica.shard == shard && replica.role == ReplicaRole::Leader)
}
