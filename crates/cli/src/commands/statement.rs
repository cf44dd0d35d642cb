//! `kenvat statement`: prints the journal entries of a purse, newest first.

use std::io::{self, Write};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use kenvat_client::Reference;
use kenvat_client::interface::{JournalEntry, encode_payload};
use kenvat_client::json::decode_json;
use kenvat_client::objects::Purse;

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::resolve_name;
use crate::output::{Output, escape_control_characters};

const COLUMNS: [&str; 9] =
    ["number", "time", "kind", "purse", "amount", "balance", "counterparty", "offer_key", "memo"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The name of a purse or of its read-only facet, or `.` for the token's target
    purse: String,
    /// Print only the entries of this period before now, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// [default: csv, or jsonl with --json]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Csv,
    Jsonl,
}

pub async fn run(Arguments { purse, since, format, connection }: Arguments, output: Output) -> Result<()> {
    let format = format.unwrap_or(if output.is_json() { Format::Jsonl } else { Format::Csv });
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let start_us = since.map_or(0, |since| now.saturating_sub(since).as_micros() as u64);
    let print_statement = async |root: &Reference| {
        let (purse, mut cursor) = (Purse(resolve_name(root, &purse).await?), None);
        loop {
            let page = purse.get_statement(cursor).await?;
            let entries = &page.entries[..page.entries.partition_point(|entry| entry.time_us >= start_us)];
            io::stdout().write_all(&match format {
                Format::Csv => format_csv(entries, cursor.is_none())?,
                Format::Jsonl => format_json_lines(entries)?,
            })?;
            let is_period_complete = entries.len() < page.entries.len();
            if is_period_complete || page.next.is_none() {
                return Ok(page.is_truncated && !is_period_complete);
            }
            cursor = page.next;
        }
    };
    if connection.run_in_session(Authority::Account, print_statement).await? {
        eprintln!("warning: the purse had older entries, which the journal no longer retains");
    }
    Ok(())
}

fn convert_entry(entry: &JournalEntry) -> Result<serde_json::Value> {
    Ok(decode_json(&encode_payload(entry).0, &[])?)
}

fn format_json_lines(entries: &[JournalEntry]) -> Result<Vec<u8>> {
    let lines = entries.iter().map(|entry| Ok(format!("{}\n", convert_entry(entry)?)));
    Ok(lines.collect::<Result<String>>()?.into_bytes())
}

fn format_csv(entries: &[JournalEntry], has_header: bool) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    if has_header {
        writer.write_record(COLUMNS)?;
    }
    let format_integer = |integer: Option<u64>| integer.map_or_else(String::new, |integer| integer.to_string());
    for entry in entries {
        let amount = match entry.amount.items() {
            [] => entry.amount.count().to_string(),
            items => format!("{items:?}"),
        };
        writer.write_record([
            entry.number.to_string(),
            humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(entry.time_us)).to_string(),
            convert_entry(entry)?["kind"].as_str().unwrap_or_default().into(),
            entry.purse.to_string(),
            amount,
            format_integer(entry.balance),
            format_integer(entry.counterparty),
            format_integer(entry.offer_key),
            escape_memo(entry.memo.as_deref().unwrap_or_default()),
        ])?;
    }
    Ok(writer.into_inner()?)
}

/// The payer chooses `memo`, so neither a terminal nor a spreadsheet may interpret it.
fn escape_memo(memo: &str) -> String {
    let is_formula = memo.trim_start().starts_with(['=', '+', '-', '@']);
    format!("{}{}", if is_formula { "'" } else { "" }, escape_control_characters(memo))
}
