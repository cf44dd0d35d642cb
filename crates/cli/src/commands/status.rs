//! `kenvat status`: what is unavailable, why, and what fixes it.

use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use kenvat_client::{ClientError, Operator};
use kenvat_server::health::{ClusterHealth, Condition, format_ids};

use crate::connection::ConnectionArguments;
use crate::output::{Output, escape_control_characters, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// Also list every shard
    #[arg(long)]
    shards: bool,
    /// Wait until the cluster is healthy
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { shards, wait, connection }: Arguments, output: Output) -> Result<()> {
    let operator = connection.connect_operator()?;
    let progress = output.start_progress("Asking the nodes", None);
    let mut last_result = None;
    let poll_health = async {
        loop {
            match last_result.insert(get_health(&operator).await) {
                Ok(health) if wait && health.condition != Condition::Healthy => {
                    progress.set_message(format_summary(health))
                }
                Err(ClientError::Unavailable { .. }) if wait => {}
                _ => return Ok(()),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let wait_result = connection.limit_duration(poll_health, "the cluster is not known to be healthy").await;
    drop(progress);
    if let Some(health) = last_result.transpose()? {
        output.print_result(&health, format_health(&health, shards))?;
        ensure!(health.condition != Condition::Unavailable, "part of the cluster is unavailable");
    }
    wait_result
}

async fn get_health(operator: &Operator) -> Result<ClusterHealth, ClientError> {
    let (settings, map, statuses) = operator.get_cluster_status().await?;
    Ok(ClusterHealth::diagnose(&settings, &map, &statuses))
}

fn format_summary(health: &ClusterHealth) -> String {
    let reachable_count = health.nodes.iter().filter(|node| node.is_reachable).count();
    let vat_shards = health.shards.get(1..).unwrap_or_default();
    let available_count = vat_shards.iter().filter(|shard| shard.condition != Condition::Unavailable).count();
    format!(
        "Cluster: {}; {reachable_count} of {} nodes are reachable, {available_count} of {} shards are available.",
        health.condition,
        health.nodes.len(),
        vat_shards.len()
    )
}

fn format_health(health: &ClusterHealth, includes_shards: bool) -> String {
    let node_rows = health.nodes.iter().map(|node| {
        let state = format!("{:?}", node.state).to_lowercase();
        [
            node.node.to_string(),
            node.address.clone(),
            node.machine.clone(),
            if node.is_reachable { state } else { format!("{state}, UNREACHABLE") },
            node.leader_count.to_string(),
            node.replica_count.to_string(),
            node.vat_count.to_string(),
            HumanBytes(node.resident_bytes).to_string(),
        ]
    });
    let mut sections =
        vec![format_table(["NODE", "ADDRESS", "MACHINE", "STATE", "LEADERS", "REPLICAS", "VATS", "MEMORY"], node_rows)];
    if includes_shards {
        let shard_rows = health.shards.iter().map(|shard| {
            [
                shard.shard.to_string(),
                shard.condition.to_string(),
                format_ids(shard.leader),
                format_ids(&shard.replicas),
            ]
        });
        sections.push(format_table(["SHARD", "CONDITION", "LEADER", "REPLICAS"], shard_rows));
    }
    sections.push(format_summary(health));
    sections.extend(health.problems.iter().map(|problem| {
        escape_control_characters(&format!("{}\nwhy: {}\nfix: {}", problem.summary, problem.cause, problem.remedy))
    }));
    sections.join("\n\n")
}
