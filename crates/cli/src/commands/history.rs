//! `kenvat statement` and `kenvat journal`: print the journal entries of a purse, or of a whole ledger.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use kenvat_client::audit::list_ledgers;
use kenvat_client::interface::{JournalEntry, encode_payload};
use kenvat_client::json::decode_json;
use kenvat_client::objects::{Administration, Auditor, Purse};
use kenvat_client::{Reference, retry_while_overloaded};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, resolve_ledger_object, select_ledgers};
use crate::output::{
    Output, RecordFormat, escape_cell, escape_invisible_characters, format_amount, format_time, ignore_closed_output,
    write_output,
};

const COLUMNS: [&str; 9] =
    ["number", "time", "kind", "purse", "amount", "balance", "counterparty", "offer_key", "memo"];
/// A restore makes a journal's numbers jump to at least this. A reader with a lower cursor has followed none, and so lacks no entry.
const MIN_RESTORED_NUMBER: u64 = 1 << 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct StatementArguments {
    /// The name of a purse or of its read-only facet, or `.` for the token's target
    purse: String,
    /// Print only the entries of this period before now, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// [default: csv, or jsonl with --json]
    #[arg(long)]
    format: Option<RecordFormat>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct JournalArguments {
    /// The name of a ledger's auditor facet, which its mint's `get_auditor` returns, `.` for the token's target, or for
    /// administrators the ledger's vat id
    auditor: VatSelector,
    /// Required for a partitioned ledger, whose partitions each have a journal
    #[arg(long)]
    partition: Option<u32>,
    /// The number of the first entry. The command fails if that entry has expired [default: the oldest that is retained]
    #[arg(long, value_name = "NUMBER")]
    cursor: Option<u64>,
    /// Keep printing new entries
    #[arg(long)]
    follow: bool,
    /// [default: csv, or jsonl with --json]
    #[arg(long)]
    format: Option<RecordFormat>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct EntryPrinter {
    format: RecordFormat,
    needs_header: bool,
}

impl EntryPrinter {
    fn new(format: Option<RecordFormat>, output: Output) -> Self {
        Self { format: output.select_format(format), needs_header: true }
    }

    async fn print_entries(&mut self, entries: &[JournalEntry]) -> Result<()> {
        write_output(match self.format {
            RecordFormat::Csv => format_csv(entries, std::mem::take(&mut self.needs_header))?,
            RecordFormat::Jsonl => format_json_lines(entries)?,
        })
        .await
    }
}

/// Prints the newest entry first.
pub async fn print_statement(arguments: StatementArguments, output: Output) -> Result<()> {
    let StatementArguments { purse, since, format, connection } = arguments;
    let (mut printer, now) = (EntryPrinter::new(format, output), SystemTime::now().duration_since(UNIX_EPOCH)?);
    let start_us = since.map_or(0, |since| now.saturating_sub(since).as_micros() as u64);
    let print_pages = async |root: &Reference| {
        let purse = Purse(resolve_ledger_object(root, &purse).await?);
        let fetch_page = |cursor| {
            let purse = purse.clone();
            tokio::spawn(retry_while_overloaded(move || purse.get_statement(cursor)))
        };
        let mut next_page = fetch_page(None);
        loop {
            let page = next_page.await??;
            let entries =
                &page.entries[..count_recent_entries(page.entries.iter().map(|entry| entry.time_us), start_us)];
            let is_period_complete = entries.len() < page.entries.len();
            if is_period_complete || page.next.is_none() {
                printer.print_entries(entries).await?;
                return Ok(page.is_truncated && !is_period_complete);
            }
            // The ledger reads that page while this one is formatted.
            next_page = fetch_page(page.next);
            printer.print_entries(entries).await?;
        }
    };
    if ignore_closed_output(connection.run_in_session(Authority::Account, print_pages).await)? {
        eprintln!("warning: the purse had older entries, which the journal no longer retains");
    }
    Ok(())
}

/// Counts the entries before the first that precedes `start_us`. `times_us` is in order of descending entry number. It is
/// not sorted after `cluster reset-time`, which leaves older entries with later times.
fn count_recent_entries(times_us: impl Iterator<Item = u64>, start_us: u64) -> usize {
    times_us.take_while(|&time_us| time_us >= start_us).count()
}

/// Prints the oldest entry first, and never skips one after the first. Without `follow`, it stops at the journal's end as of its start.
pub async fn print_journal(arguments: JournalArguments, output: Output) -> Result<()> {
    let JournalArguments { auditor, partition, mut cursor, follow, format, connection } = arguments;
    let mut printer = EntryPrinter::new(format, output);
    let print_pages = async |root: &Reference| {
        let auditor = match &auditor {
            VatSelector::Name(name) => Auditor(resolve_ledger_object(root, name).await?),
            &VatSelector::Id(vat) => {
                select_ledgers(list_ledgers(&Administration(root.clone())).await?, Some(vat))?.swap_remove(0).audit
            }
        };
        let partition_count = retry_while_overloaded(|| auditor.get_info()).await?.partition_count.unwrap_or(1);
        ensure!(
            partition.is_some() || partition_count == 1,
            "each of the ledger's {partition_count} partitions has a journal; choose one with --partition, from 0"
        );
        let partition = partition.unwrap_or(0);
        let (end, missing_shards) = if follow {
            (u64::MAX, None)
        } else {
            retry_while_overloaded(|| auditor.query_journal_end(partition)).await?
        };
        let fetch_page = |cursor| {
            let auditor = auditor.clone();
            tokio::spawn(retry_while_overloaded(move || auditor.read_journal(partition, cursor)))
        };
        let mut next_page = fetch_page(cursor);
        loop {
            let page = next_page.await??;
            if let Some(previous_number) = page.previous_number {
                ensure!(
                    cursor < Some(MIN_RESTORED_NUMBER),
                    "a restore has undone the entries before the cursor, and may have brought back others; pass as --cursor the \
                     number after that of your last entry up to {previous_number}"
                );
                eprintln!("warning: a restore has undone the entries between {previous_number} and the cursor");
            }
            let (missed_count, first_number) = (page.missed_count, page.next - page.entries.len() as u64);
            ensure!(
                missed_count == 0 || cursor.is_none(),
                "{missed_count} entries expired before they were read; to continue after them, pass --cursor {first_number}"
            );
            if missed_count > 0 {
                eprintln!("warning: the journal no longer retains its first {missed_count} entries");
            }
            if page.next >= end {
                if let Some(shards) = missing_shards.as_ref().or(page.missing_shards.as_ref()) {
                    eprintln!("warning: shards {shards:?} are unavailable, so their newest entries may be missing");
                }
                return printer
                    .print_entries(&page.entries[..page.entries.partition_point(|entry| entry.number < end)])
                    .await;
            }
            if page.entries.is_empty() {
                printer.print_entries(&[]).await?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            cursor = Some(page.next);
            next_page = fetch_page(cursor);
            printer.print_entries(&page.entries).await?;
        }
    };
    ignore_closed_output(connection.run_in_session(auditor.authority(), print_pages).await)
}

fn format_json_lines(entries: &[JournalEntry]) -> Result<Vec<u8>> {
    let lines = entries.iter().map(|entry| Ok(format!("{}\n", decode_json(&encode_payload(entry).0, &[])?)));
    Ok(escape_invisible_characters(&lines.collect::<Result<String>>()?).into_bytes())
}

fn format_csv(entries: &[JournalEntry], has_header: bool) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    if has_header {
        writer.write_record(COLUMNS)?;
    }
    let format_integer = |integer: Option<u64>| integer.map_or_else(String::new, |integer| integer.to_string());
    for entry in entries {
        writer.write_record([
            entry.number.to_string(),
            format_time(entry.time_us),
            format!("{}{:?}", entry.is_seizure.map_or("", |_| "seizure_"), entry.kind).to_lowercase(),
            entry.purse.to_string(),
            format_amount(&entry.amount),
            format_integer(entry.balance),
            format_integer(entry.counterparty),
            format_integer(entry.offer_key),
            escape_cell(entry.memo.as_deref().unwrap_or_default()),
        ])?;
    }
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_from_before_a_reset_of_the_time_do_not_extend_the_period() {
        assert_eq!(count_recent_entries([300, 100, 5003, 5002, 5001].into_iter(), 200), 1);
    }
}
