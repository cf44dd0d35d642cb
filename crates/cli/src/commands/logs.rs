//! `kenvat logs`: a vat's recent log lines and turn failures.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use kenvat_client::Reference;
use kenvat_client::json::parse_integer;
use serde_json::Value;

use crate::connection::ConnectionArguments;
use crate::objects::{VatMethod, VatSelector};
use crate::output::{Output, format_scalar};

const GET_LOGS: VatMethod = VatMethod { by_owner: "get_logs", by_administrator: "get_vat_logs" };
const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
        let mut last_entry = Value::Null;
        loop {
            for entry in read_entries_after(root, &vat, &last_entry).await? {
                output.print_result(&entry, format_entry(&entry))?;
                last_entry = entry;
            }
            if !follow {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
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

/// Returns the whole log if it lacks `last_entry`, because that has been displaced or `vat` now names another vat.
async fn read_entries_after(root: &Reference, vat: &VatSelector, last_entry: &Value) -> Result<Vec<Value>> {
    let read_entries = async |after_index: Option<u64>| -> Result<Vec<Value>> {
        let page = vat.call_method(root, &GET_LOGS, vec![after_index.into()]).await?;
        serde_json::from_value(page).context("get_logs returned no list")
    };
    let after_index = last_entry["index"].as_u64().and_then(|index| index.checked_sub(1));
    let mut entries = read_entries(after_index).await?;
    match after_index {
        _ if entries.first() == Some(last_entry) => Ok(entries.split_off(1)),
        Some(_) => read_entries(None).await,
        None => Ok(entries),
    }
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
