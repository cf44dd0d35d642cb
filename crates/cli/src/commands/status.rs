//! `kenvat status`: what is unavailable, why, and what fixes it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::select_all;
use indicatif::HumanBytes;
use kenvat_backup::archive::ArchiveHealth;
use kenvat_client::{ClientError, Operator, Profile};
use kenvat_protocol::problem::format_ids;
use kenvat_server::health::{ClusterHealth, Condition, Problem};
use tokio::time::timeout;

use crate::connection::{Authority, ConnectionArguments, create_operator};
use crate::known_nodes;
use crate::output::{Output, escape_control_characters, format_table};

/// How long the nodes of the profile may be silent before those of an earlier status are asked too.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The workers' statuses are not simultaneous, so a shard can appear leaderless during an ordinary hand-over. It is
/// reported as unavailable only if that persists for this long.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Also list every shard
    #[arg(long)]
    shards: bool,
    /// Wait until the cluster reaches this state, and report how long that took
    #[arg(long, value_name = "STATE", num_args = 0..=1, default_missing_value = "healthy")]
    wait: Option<AwaitedState>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum AwaitedState {
    /// Nothing is degraded
    Healthy,
    /// Every shard has all its replicas healthy, even if a node is unreachable
    Replicated,
}

impl AwaitedState {
    fn is_reached(self, health: &ClusterHealth) -> bool {
        match self {
            Self::Healthy => health.condition == Condition::Healthy,
            Self::Replicated => health.condition != Condition::Unavailable && health.under_replicated_shard_count == 0,
        }
    }
}

/// Measures from the first answer that showed an outage. A query alone takes seconds if a node is unreachable.
#[derive(Default)]
struct OutageTimer {
    first_observed_at: Option<Instant>,
}

impl OutageTimer {
    fn needs_confirmation(&mut self, condition: Condition, now: Instant) -> bool {
        condition == Condition::Unavailable && now - *self.first_observed_at.get_or_insert(now) < CONFIRMATION_PERIOD
    }
}

#[derive(serde::Serialize)]
struct StatusResult<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    waited_s: Option<f64>,
    #[serde(flatten)]
    health: &'a ClusterHealth,
}

pub async fn run(Arguments { shards, wait, connection }: Arguments, output: Output) -> Result<()> {
    let (profile, token) = connection.load_profile(Authority::Administrator)?;
    let mut operators = vec![create_operator(&profile, token)?];
    let mut other_addresses =
        if connection.cluster.is_empty() { known_nodes::load_addresses(&profile) } else { Vec::new() };
    other_addresses.retain(|address| !profile.addresses.contains(address));
    let progress = output.start_progress("Asking the nodes", None);
    let (start, mut last_result) = (Instant::now(), None);
    let poll_health = async {
        let mut outage_timer = OutageTimer::default();
        loop {
            if !other_addresses.is_empty() && timeout(FALLBACK_DELAY, operators[0].get_cluster_map()).await.is_err() {
                let addresses = std::mem::take(&mut other_addresses);
                operators.push(create_operator(&Profile { addresses, ..profile.clone() }, token)?);
            }
            match last_result.insert(get_health(&operators).await) {
                Ok(health) if wait.is_some_and(|state| !state.is_reached(health)) => {
                    progress.set_message(format_summary(health))
                }
                Ok(health) if outage_timer.needs_confirmation(health.condition, Instant::now()) => {}
                Err(ClientError::Unavailable { .. }) if wait.is_some() => {}
                _ => return Ok(()),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let wait_result = connection.limit_duration(poll_health, "the cluster is not known to be healthy").await;
    drop(progress);
    if let Some(health) = last_result.transpose()? {
        // The cache is optional, and the home directory may be read-only. `cluster form` takes it as evidence of a formation.
        if !health.shards.is_empty() {
            _ = known_nodes::save_addresses(
                &profile,
                &Vec::from_iter(health.nodes.iter().map(|node| node.address.clone())),
            );
        }
        let waited_s = wait.map(|_| start.elapsed().as_secs_f64());
        let footer = waited_s.map(|waited_s| format!("\n\nWaited {waited_s:.1} s.")).unwrap_or_default();
        output.print_result(&StatusResult { waited_s, health: &health }, format_health(&health, shards) + &footer)?;
        ensure!(health.condition != Condition::Unavailable, "part of the cluster is unavailable");
        let kinds = health.problems.iter().map(|problem| problem.kind).filter(|kind| kind.needs_operator());
        let kinds = format_ids(BTreeSet::from_iter(kinds));
        ensure!(kinds.is_empty() || wait.is_some(), "the cluster needs an operator: {kinds}");
    }
    wait_result
}

/// Uses the first of `operators` to answer.
async fn get_health(operators: &[Operator]) -> Result<ClusterHealth, ClientError> {
    let queries = operators.iter().map(|operator| Box::pin(operator.get_cluster_status()));
    let (settings, map, statuses) = select_all(queries).await.0?;
    Ok(ClusterHealth::diagnose(&settings, &map, &statuses))
}

fn format_summary(health: &ClusterHealth) -> String {
    let reachable_count = health.nodes.iter().filter(|node| node.is_reachable).count();
    let vat_shards = health.shards.get(1..).unwrap_or_default();
    let available_count = vat_shards.iter().filter(|shard| shard.condition != Condition::Unavailable).count();
    format!(
        "Cluster: {}; {reachable_count} of {} nodes are reachable, {available_count} of {} shards are available, \
         {} are under-replicated.",
        health.condition,
        health.nodes.len(),
        vat_shards.len(),
        health.under_replicated_shard_count
    )
}

fn format_health(health: &ClusterHealth, includes_shards: bool) -> String {
    let silence_label = if health.shards.is_empty() { "joining" } else { "UNREACHABLE" };
    let node_rows = health.nodes.iter().map(|node| {
        let mut state = format!("{:?}", node.state).to_lowercase();
        state += if node.is_cordoned { ", cordoned" } else { "" };
        state += if node.maintenance_end_us.is_some() { ", maintenance" } else { "" };
        [
            node.node.to_string(),
            node.address.clone(),
            node.machine.clone(),
            node.zone.clone().unwrap_or_else(|| "-".to_owned()),
            if node.is_reachable { state } else { format!("{state}, {silence_label}") },
            node.version.clone().unwrap_or_default(),
            node.leader_count.to_string(),
            node.replica_count.to_string(),
            node.vat_count.to_string(),
            HumanBytes(node.resident_bytes).to_string(),
        ]
    });
    let mut sections = vec![format_table(
        ["NODE", "ADDRESS", "MACHINE", "ZONE", "STATE", "VERSION", "LEADERS", "REPLICAS", "VATS", "MEMORY"],
        node_rows,
    )];
    if includes_shards {
        let shard_rows = health.shards.iter().map(|shard| {
            [
                shard.shard.to_string(),
                shard.condition.to_string(),
                format_ids(shard.leader),
                format_ids(&shard.replicas),
                shard.healthy_replica_count.to_string(),
            ]
        });
        sections.push(format_table(["SHARD", "CONDITION", "LEADER", "REPLICAS", "HEALTHY"], shard_rows));
    }
    sections.push(format!("Format version: {}", health.format_version));
    if !health.leader_zones.is_empty() {
        sections.push(format!("Leader zones: {}", format_ids(&health.leader_zones)));
    }
    sections.push(format_summary(health));
    sections.extend(health.archive.as_ref().map(ArchiveHealth::describe_restorable_time));
    sections.extend(health.problems.iter().map(|problem| {
        escape_control_characters(&format!("{}\nwhy: {}\nfix: {}", problem.summary, problem.cause, problem.remedy))
    }));
    let mut kinds = BTreeSet::new();
    for warning in health.warnings.iter().filter(|warning| kinds.insert(warning.kind)) {
        let Problem { kind, summary, cause, remedy, .. } = warning;
        let other_count = health.warnings.iter().filter(|other| other.kind == *kind).count() - 1;
        let others = if other_count == 0 { String::new() } else { format!(" (and {other_count} more; see --json)") };
        sections.push(format!("Warning: {summary}{others}\nwhy: {cause}\nfix: {remedy}"));
    }
    sections.join("\n\n")
}

#[cfg(test)]
mod tests {
    use Condition::{Degraded, Healthy, Unavailable};

    use super::*;

    /// Returns the first of `answers` that is reported. Each has its time in milliseconds since the command started.
    fn find_reported_answer(answers: &[(u64, Condition)]) -> Option<(u64, Condition)> {
        let (start, mut timer) = (Instant::now(), OutageTimer::default());
        let mut answers = answers.iter().copied();
        answers
            .find(|&(time_ms, condition)| !timer.needs_confirmation(condition, start + Duration::from_millis(time_ms)))
    }

    #[test]
    fn reports_an_available_cluster_at_once() {
        assert_eq!(find_reported_answer(&[(0, Degraded), (500, Healthy)]), Some((0, Degraded)));
    }

    #[test]
    fn does_not_report_a_handover_as_an_outage() {
        assert_eq!(find_reported_answer(&[(0, Unavailable), (500, Healthy)]), Some((500, Healthy)));
    }

    #[test]
    fn time_spent_waiting_for_an_unreachable_node_confirms_no_outage() {
        assert_eq!(find_reported_answer(&[(3000, Unavailable), (6500, Degraded)]), Some((6500, Degraded)));
    }

    #[test]
    fn reports_an_outage_that_lasts_for_the_confirmation_period() {
        let answers = [100, 600, 2099, 2100, 2600].map(|time_ms| (time_ms, Unavailable));
        assert_eq!(find_reported_answer(&answers), Some((2100, Unavailable)));
    }
}
