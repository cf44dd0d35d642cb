//! `kenvat logs`: a vat's recent log lines and turn failures.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use kenvat_client::Reference;
use kenvat_client::json::parse_integer;
use serde_json::Value;

use crate::connection::ConnectionArguments;
use crate::objects::{VatMethod, VatSelector};
use crate::output::{Output, format_scalar};

const GET_LOGS: VatMethod = VatMethod { by_owner: "get_logs", by_administrator: "get_vat_logs" };
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Applies after a poll that found new entries, because a vat retains only its newest ones. Each idle poll doubles it.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    /// A deployed name, or for administrators a vat id
    vat: VatSelector,
    /// Keep printing new lines
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { vat, follow, connection }: Arguments, output: Output) -> Result<()> {
    let print_logs = async |root: &Reference| {
        let (mut printed_entries, mut last_index, mut interval) = (HashSet::new(), None, MIN_POLL_INTERVAL);
        loop {
            // An index is no cursor: it goes back if the name gets another vat, or if the vat's shard loses state.
            let page = vat.call_method(root, &GET_LOGS, vec![Value::Null]).await?;
            let entries: Vec<Value> = serde_json::from_value(page).context("get_logs returned no list")?;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
            for entry in entries.iter().filter(|entry| !printed_entries.contains(*entry)) {
                let index = parse_integer(&entry["index"]).context("get_logs returned an entry without an index")?;
                if let Some(previous_index) = last_index.replace(index)
                    && let skipped_count @ 1.. = count_skipped_entries(previous_index, index)
                {
                    eprintln!("warning: skipped {skipped_count} entries, which the vat had already discarded");
                }
                output.print_result(entry, format_entry(entry))?;
                interval = MIN_POLL_INTERVAL;
            }
            if !follow {
                return Ok(());
            }
            last_index = if entries.is_empty() { Some(0) } else { last_index };
            printed_entries = HashSet::<Value>::from_iter(entries);
            tokio::time::sleep(interval).await;
        }
    };
    // Ctrl-C is the normal end of `--follow`.
    let print_until_interrupted = async |root: &Reference| {
        tokio::select! {
            result = print_logs(root) => result,
            result = tokio::signal::ctrl_c() => Ok(result?),
        }
    };
    connection.run_in_session(vat.authority(), print_until_interrupted).await
}

/// An `index` that has not risen belongs to a log that has started again from 1.
fn count_skipped_entries(previous_index: u64, index: u64) -> u64 {
    index.saturating_sub(if index > previous_index { previous_index + 1 } else { 1 })
}

fn format_entry(entry: &Value) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(parse_integer(&entry["time_us"]).unwrap_or_default());
    let level = match entry["level"].as_u64() {
        Some(1) => "ERROR",
        Some(2) => "WARN",
        Some(3) => "INFO",
        _ => "DEBUG",
    };
    format!("{} {level:5} {}", humantime::format_rfc3339_millis(time), format_scalar(&entry["text"]))
}
