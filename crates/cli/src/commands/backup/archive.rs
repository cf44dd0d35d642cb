//! `kenvat archive`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kenvat_backup::BackupStore;
use kenvat_backup::archive::{
    Archive, ArchiveHealth, ArchiveOptions, ArchiveSummary, RestorableRange, start_archive, stop_archive,
};
use kenvat_client::Operator;
use kenvat_protocol::archive::ArchiveSettings;
use kenvat_protocol::cluster::NodeRecord;
use kenvat_protocol::problem::format_ids;
use serde_json::{Value, json};

use super::format_time;
use crate::connection::ConnectionArguments;
use crate::output::{Output, escape_control_characters};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An error of a node ends the wait for the first restorable time once it has lasted this long.
const ERROR_TIMEOUT: Duration = Duration::from_secs(5);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the nodes archive the cluster continuously, and wait for the first restorable time. Repeat it to change the options
    Start {
        /// A directory that every node has at this path, or s3://BUCKET/PREFIX
        location: String,
        /// How far back a restore can go, such as 36h or 7d [default: 1d]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        retention: Option<Duration>,
        /// The time between two restorable states. Each shard writes one object in it [default: 1]
        #[arg(long, value_name = "SECONDS")]
        interval_s: Option<u32>,
    },
    /// Show the newest restorable time, and fail if it is too old or a node has an error
    Status {
        /// List the restorable times in this location instead. It needs no cluster
        location: Option<String>,
    },
    /// Wait until the turns so far are archived, and then stop. The stored objects stay
    Stop,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    match command {
        Command::Start { location, retention, interval_s } => {
            let options = ArchiveOptions {
                interval_s,
                retention_s: retention.map(|retention| retention.as_secs()),
                ..Default::default()
            };
            let (operator, store) = (connection.connect_operator()?, BackupStore::create(&location)?);
            let start = start_archive(&operator, &store, options);
            connection.limit_duration(start, "the archive may not have started").await?;
            let wait = wait_until_restorable(&operator, output);
            let (settings, health) =
                connection.limit_duration(wait, "the archive continues; see `kenvat archive status`").await?;
            print_status(&settings, &health, output)
        }
        Command::Status { location: None } => {
            let operator = connection.connect_operator()?;
            let (settings, health) =
                connection.limit_duration(get_settled_health(&operator), "the status is unknown").await?;
            print_status(&settings, &health, output)?;
            let is_current = health.get_lag().is_some_and(|lag| lag <= settings.get_max_lag());
            ensure!(settings.is_running, "the archive is stopped");
            ensure!(health.errors.is_empty(), "the archive has errors");
            ensure!(
                is_current,
                "the archive is behind; `kenvat archive status {}` lists what it has",
                settings.location
            );
            Ok(())
        }
        Command::Status { location: Some(location) } => {
            let store = BackupStore::open(&location)?;
            let archive = Archive::find(&store).await?.with_context(|| format!("{location} holds no archive"))?;
            let ranges = archive.list_ranges().await?;
            ensure!(!ranges.is_empty(), "{location} has no restorable time yet");
            output.print_result(&json!({ "ranges": ranges }), format_ranges(&ranges))
        }
        Command::Stop => {
            let operator = connection.connect_operator()?;
            connection.limit_duration(stop_when_current(&operator, output), "the archive may not have stopped").await
        }
    }
}

async fn get_health(operator: &Operator) -> Result<(ArchiveSettings, ArchiveHealth)> {
    let map = match tokio::time::timeout(ERROR_TIMEOUT, operator.get_current_map()).await {
        Ok(map) => map?,
        // The archive continues without the control group.
        Err(_) => operator.get_cluster_map().await?.1,
    };
    let settings = map.archive.clone().context("the cluster has no archive; run `kenvat archive start LOCATION`")?;
    let workers = Vec::from_iter(map.members().flat_map(NodeRecord::workers));
    let statuses = operator.get_worker_statuses(workers.into_iter()).await;
    Ok((settings, ArchiveHealth::from_statuses(&map, &statuses)))
}

/// Waits out an ordinary change of a leader, after which the new one has no report yet.
async fn get_settled_health(operator: &Operator) -> Result<(ArchiveSettings, ArchiveHealth)> {
    let start = Instant::now();
    loop {
        let (settings, health) = get_health(operator).await?;
        if !settings.is_running || health.restorable_time_us.is_some() || start.elapsed() > HANDOVER_TIMEOUT {
            return Ok((settings, health));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_until_restorable(operator: &Operator, output: Output) -> Result<(ArchiveSettings, ArchiveHealth)> {
    let (progress, mut error_start, mut start_time_us) = (output.start_progress("Writing the bases", None), None, None);
    loop {
        let (settings, health) = get_health(operator).await?;
        ensure!(settings.is_running, "another command has stopped the archive");
        let start_time_us = *start_time_us.get_or_insert(health.cluster_time_us);
        if health.restorable_time_us >= Some(start_time_us) {
            return Ok((settings, health));
        }
        match health.errors.first_key_value() {
            Some((shard, error)) if error_start.get_or_insert_with(Instant::now).elapsed() > ERROR_TIMEOUT => bail!(
                "the leader of shard {shard} cannot archive it: {error}; the nodes keep trying until `kenvat archive stop`"
            ),
            Some(_) => {}
            None => error_start = None,
        }
        if !health.shards_writing_bases.is_empty() {
            progress.set_message(format!("Writing the bases of {} shards", health.shards_writing_bases.len()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn stop_when_current(operator: &Operator, output: Output) -> Result<()> {
    let ((settings, mut health), start) = (get_health(operator).await?, Instant::now());
    let stop_time_us = Some(health.cluster_time_us);
    while settings.is_running && health.restorable_time_us < stop_time_us && start.elapsed() < settings.get_max_lag() {
        tokio::time::sleep(POLL_INTERVAL).await;
        health = get_health(operator).await?.1;
    }
    if settings.is_running && health.restorable_time_us < stop_time_us {
        eprintln!("warning: the archive is behind, and lacks the last turns");
    }
    let settings = stop_archive(operator).await?;
    print_status(&settings, &ArchiveHealth::default(), output)
}

fn print_status(settings: &ArchiveSettings, health: &ArchiveHealth, output: Output) -> Result<()> {
    let &ArchiveSettings { ref location, interval_s, retention_s, is_running, .. } = settings;
    let mut document =
        json!({ "location": location, "is_running": is_running, "interval_s": interval_s, "retention_s": retention_s });
    if !is_running {
        return output.print_result(&document, format!("The archive in {location} is stopped."));
    }
    document["lag_s"] = json!(health.get_lag().map(|lag| lag.as_secs_f64()));
    document["health"] = json!(health);
    let retention = humantime::format_duration(Duration::from_secs(retention_s));
    let mut lines = vec![format!("Archiving to {location} every {interval_s} s, with a retention of {retention}.")];
    lines.push(health.describe_restorable_time());
    for (shards, text) in
        [(&health.silent_shards, "have no leader that reports"), (&health.shards_writing_bases, "are writing a base")]
    {
        lines.extend((!shards.is_empty()).then(|| format!("Shards {} {text}.", format_ids(shards))));
    }
    if let Some(error) = health.errors.values().next() {
        let shards = format_ids(health.errors.keys());
        lines.push(format!("Shards {shards} have errors. The first: {}", escape_control_characters(error)));
    }
    output.print_result(&document, lines.join("\n"))
}

fn format_ranges(ranges: &[RestorableRange]) -> String {
    let format_range = |range: &RestorableRange| {
        let [first, last] = [range.first_unix_time_s, range.last_unix_time_s].map(format_time);
        format!("Restorable from {first} to {last}.")
    };
    Vec::from_iter(ranges.iter().map(format_range)).join("\n")
}

/// Returns the JSON and the text, which starts with `verb`.
pub fn describe_cut(summary: &ArchiveSummary, verb: &str) -> (Value, String) {
    let (time, size) = (format_time(summary.unix_time_s), indicatif::HumanBytes(summary.size_bytes));
    let (id, shard_count, encryption) =
        (&summary.id, summary.shard_count, if summary.is_encrypted { ", encrypted" } else { "" });
    let mut lines = vec![format!("{verb} archive {id} as of {time}: {shard_count} shards, {size}{encryption}.")];
    if !summary.lagging_shards.is_empty() {
        let shards = format_ids(&summary.lagging_shards);
        lines.push(format!("Other shards have later turns, but the archive lacks those of shards {shards}."));
    }
    lines.extend((!summary.ranges.is_empty()).then(|| format_ranges(&summary.ranges)));
    (json!(summary), lines.join("\n"))
}
