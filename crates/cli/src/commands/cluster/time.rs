//! `kenvat cluster reset-time`: moves the time of shards that are ahead back to the cluster's.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kenvat_client::Operator;
use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::problem::{ProblemKind, format_duration, format_ids};
use kenvat_protocol::status::{ShardStatus, WorkerStatus};
use kenvat_protocol::versions::{FORMAT_VERSION_5, FormatVersion};
use kenvat_server::health::{ClusterHealth, Condition};
use serde::Serialize;
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::output::{Output, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Arguments {
    /// Accept that contracts see their time decrease, and that their running timers end late
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct ShardLead {
    shard: ShardId,
    lead_us: u64,
}

pub async fn reset_time(arguments: &Arguments, output: Output) -> Result<()> {
    let operator = arguments.connection.connect_operator()?;
    let (settings, map, statuses) = operator.get_cluster_status().await?;
    let health = ClusterHealth::diagnose(&settings, &map, &statuses);
    if let Some(problem) = health.problems.iter().find(|problem| problem.kind == ProblemKind::WrongClock) {
        bail!("the clocks must agree first. {}: {}", problem.summary, problem.cause);
    }
    let mut leads = Vec::from_iter(statuses.iter().flat_map(list_leads));
    leads.sort_by_key(|lead| lead.shard);
    output.print_result(&json!({ "shards": leads }), format_leads(&leads))?;
    ensure!(arguments.yes || leads.is_empty(), "no shard was changed; add --yes to reset their time");
    if arguments.yes {
        arguments
            .connection
            .limit_duration(reset_shards(&operator, &statuses, map.formats.active), "some shards may still be ahead")
            .await?;
    }

    let unavailable_shards = health.shards.iter().skip(1).filter(|shard| shard.condition == Condition::Unavailable);
    let unchecked_ids = format_ids(unavailable_shards.map(|shard| shard.shard));
    ensure!(unchecked_ids.is_empty(), "shards {unchecked_ids} are unavailable; repeat the command when they are back");
    Ok(())
}

fn list_leads(status: &WorkerStatus) -> impl Iterator<Item = ShardLead> {
    let is_ahead = |shard: &&ShardStatus| shard.alarms.iter().any(|alarm| alarm.kind == ProblemKind::ShardTimeAhead);
    status
        .shards
        .iter()
        .filter(is_ahead)
        .map(|shard| ShardLead { shard: shard.shard, lead_us: shard.time_us.saturating_sub(status.cluster_time_us) })
}

/// A shard that is not ahead needs the next generation too, for the expiries that it gives to references to the others.
/// The highest time is reset last, so that a repeat of an interrupted command finds it again.
async fn reset_shards(operator: &Operator, statuses: &[WorkerStatus], format_version: FormatVersion) -> Result<()> {
    let shards = statuses.iter().flat_map(|status| status.shards.iter().map(|shard| (status.worker, shard)));
    let generation = 1 + shards.clone().map(|(_, shard)| shard.time_generation).max().unwrap_or(0);
    let mut shards = Vec::from_iter(shards);
    shards.sort_by_key(|(_, shard)| shard.time_us);
    let highest_time_us = shards.last().map_or(0, |(_, shard)| shard.time_us);
    for (worker, &ShardStatus { shard, .. }) in shards {
        let request = match format_version >= FORMAT_VERSION_5 {
            true => OperatorRequest::ResetTimeFrom { worker, shard, generation, highest_time_us },
            false => OperatorRequest::ResetTime { worker, shard, generation },
        };
        while operator.send_request(request.clone()).await.context("repeat the command")? == OperatorResponse::Pending {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn format_leads(leads: &[ShardLead]) -> String {
    if leads.is_empty() {
        return "No available shard is ahead.".to_owned();
    }
    let rows = leads.iter().map(|lead| [lead.shard.to_string(), format_duration(Duration::from_micros(lead.lead_us))]);
    format!(
        "{}\n\nAfter a reset, a contract's timer that was set while its shard was ahead fires late by that much. On every \
         shard, the tokens and references that expire before the highest of these times end.",
        format_table(["SHARD", "AHEAD BY"], rows)
    )
}
