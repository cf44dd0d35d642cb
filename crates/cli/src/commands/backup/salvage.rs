//! `kenvat backup collect` and `kenvat backup salvage`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail};
use kenvat_backup::{
    BackupStore, NodeDirectory, Progress, Salvage, SalvageOptions, SalvageReport, ShardLoss, collect_node,
};
use kenvat_protocol::NodeId;
use kenvat_protocol::problem::format_ids;
use serde_json::json;

use super::{LOSS_WARNING, describe_backup, format_time, show_progress};
use crate::output::{Output, format_table, join_ids};

#[derive(clap::Args)]
pub struct CollectArguments {
    /// A directory, or s3://BUCKET/PREFIX, that all machines share, and that no earlier salvage has used
    collection: String,
    /// The data directories of stopped nodes. No node starts with them afterwards
    #[arg(required = true, value_name = "DATA_DIRECTORY")]
    data_directories: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct SalvageArguments {
    /// A directory, or s3://BUCKET/PREFIX, that holds no backup yet
    location: String,
    /// Where `kenvat backup collect` has copied the nodes
    #[arg(long, value_name = "COLLECTION")]
    from: String,
    /// The nodes whose data directories are gone
    #[arg(long, value_delimiter = ',', value_name = "NODE")]
    without: Vec<u32>,
    /// Where a shard has two histories, continue that of these nodes or copies
    #[arg(long, value_delimiter = ',', value_name = "NODE_OR_COPY")]
    prefer: Vec<String>,
    /// Accept that shards have lost confirmed turns, which may run again and pay twice
    #[arg(long)]
    force: bool,
}

pub async fn collect_nodes(arguments: CollectArguments, output: Output) -> Result<()> {
    let collection = BackupStore::create(&arguments.collection)?.disable_pacing();
    let (mut copies, mut lines) = (Vec::new(), Vec::new());
    for path in &arguments.data_directories {
        let directory = kenvat_server::retire_data_directory(path)?;
        if let Some(error) = directory.marker_error {
            eprintln!(
                "warning: cannot mark {} as retired: {error}; make sure that no node starts with it",
                path.display()
            );
        }
        let workers = directory.workers.into_iter().map(|(worker, files)| (worker, Arc::new(files) as _)).collect();
        let source = NodeDirectory {
            cluster_id: directory.cluster_id,
            workers,
            copy_id: rand::random(),
            time: SystemTime::now(),
        };
        let progress = &Progress::default();
        let copy = show_progress(collect_node(source, &collection, progress), progress, output).await?;
        let (name, node, replica_count) = (&copy.name, copy.node, copy.replica_count());
        lines
            .push(format!("Collected {replica_count} replicas of node {node} from {} as copy {name}.", path.display()));
        lines.extend(copy.faults.iter().map(|fault| format!("Unreadable: {fault}")));
        copies.push(json!({ "name": name, "node": node, "replica_count": replica_count, "faults": copy.faults }));
    }
    output.print_result(&json!({ "copies": copies }), lines.join("\n"))
}

pub async fn salvage_cluster(arguments: SalvageArguments, output: Output) -> Result<()> {
    let SalvageArguments { location, from, without, prefer, force } = arguments;
    let options = SalvageOptions { lost_nodes: without.into_iter().map(NodeId).collect(), preferred_copies: prefer };
    let (collection, progress) = (BackupStore::open(&from)?, &Progress::default());
    let salvage = show_progress(Salvage::plan(&collection, &options, progress), progress, output).await?;
    let (mut document, text) = (json!(salvage.report), format_report(&salvage.report));
    if !salvage.report.damaged_shards.is_empty() && !force {
        output.print_result(&document, text)?;
        bail!(
            "no backup was written, because shards have lost confirmed turns. Collect any other directory or disk snapshot, or \
             restore an earlier backup, which is consistent. To continue from these shards, add --force; {LOSS_WARNING}"
        );
    }
    let store = BackupStore::create(&location)?.disable_pacing();
    let manifest = show_progress(salvage.write_backup(&store, rand::random(), progress), progress, output).await?;
    let backup_text;
    (document["backup"], backup_text) = describe_backup(&manifest, "Wrote");
    output.print_result(&document, format!("{text}\n\n{backup_text}"))
}

fn format_report(report: &SalvageReport) -> String {
    let [first_time, last_time] = [report.first_copy_unix_time_s, report.last_copy_unix_time_s].map(format_time);
    let mut lines = vec![format!("Read {} copies, collected from {first_time} to {last_time}.", report.copy_count)];
    if !report.missing_nodes.is_empty() {
        lines.push(format!("Without nodes {}.", join_ids(&report.missing_nodes)));
    }
    lines.extend(report.faults.iter().map(|fault| format!("Unreadable: {fault}")));
    if !report.unproven_shards.is_empty() {
        lines.push(format!(
            "Shards {} lack two of their replicas, so their last confirmed turns may be missing. No other shard has seen such a turn.",
            join_ids(&report.unproven_shards)
        ));
    }
    if report.damaged_shards.is_empty() {
        lines.push("All shards agree on the messages between them.".to_owned());
        return lines.join("\n");
    }
    let rows = report.damaged_shards.iter().map(|(shard, loss)| {
        let evidence = match loss {
            ShardLoss { is_missing: true, .. } => "no replica",
            ShardLoss { is_forked: true, .. } => "fork",
            ShardLoss { has_stopped: true, .. } => "stopped channel",
            _ => "behind its peers",
        };
        let [lost_count, forgotten_count] = [loss.lost_count, loss.forgotten_count].map(|count| count.to_string());
        [shard.to_string(), evidence.to_owned(), lost_count, forgotten_count, format_ids(&loss.peers)]
    });
    format!(
        "{}\n\nThese shards have lost confirmed turns:\n{}\n\n\
         LOST: messages from the peers whose effects on the shard are gone.\n\
         FORGOTTEN: messages that the peers have received from turns that the shard has lost, and may run again.",
        lines.join("\n"),
        format_table(["SHARD", "EVIDENCE", "LOST", "FORGOTTEN", "PEERS"], rows)
    )
}
