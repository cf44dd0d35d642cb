//! `kenvat settlements`: prints the settlements of all shards, or posts them to a webhook.

mod cursor_file;
mod rows;
mod stdout;
mod webhook;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use kenvat_client::settlements::{
    SettlementBatch, SettlementCursor, SettlementError, SettlementOptions, SettlementReader, SettlementStart,
};
use tokio::time::timeout;

use self::cursor_file::CursorFile;
use self::stdout::RecordWriter;
use self::webhook::Webhook;
use crate::connection::ConnectionArguments;
use crate::output::{Output, RecordFormat, ignore_closed_output, join_ids};

const PRINTED_BATCH_SIZE: usize = 10_000;
/// How long a command that has failed or was interrupted waits for the reader of its pipe.
const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep waiting for new settlements
    #[arg(long)]
    follow: bool,
    /// Continue from the position in this file if it exists, and save the position there
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Without a saved position, start N settlements before the end of each shard's feed [default: at the oldest]
    #[arg(long, value_name = "N")]
    tail: Option<u64>,
    /// Report settlements that have expired unread, or that a restore has undone, and continue instead of failing
    #[arg(long)]
    accept_gaps: bool,
    /// CSV has a row for each offer and fee [default: csv, or jsonl with --json]
    #[arg(long, conflicts_with = "webhook")]
    format: Option<RecordFormat>,
    /// Post signed batches to this URL instead of printing them, and repeat each until it is accepted
    #[arg(long, value_name = "URL", requires = "cursor", requires = "webhook_secret_file")]
    webhook: Option<String>,
    /// File with the key of the signatures: `whsec_` and 24 to 64 bytes in base64
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret_file: Option<PathBuf>,
    /// The most settlements in one request
    #[arg(long, value_name = "N", default_value_t = 1000, requires = "webhook", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    batch_size: u16,
    #[command(flatten)]
    connection: ConnectionArguments,
}

enum Destination {
    Stdout(RecordWriter),
    Webhook(Box<Webhook>),
}

impl Destination {
    /// `start` is the cursor before `batch`.
    async fn deliver_batch(&mut self, start: &SettlementCursor, batch: &SettlementBatch) -> Result<()> {
        match self {
            Self::Stdout(writer) => writer.write_settlements(&batch.settlements).await,
            Self::Webhook(webhook) => webhook.post_batch(start, batch).await,
        }
    }

    /// After a power loss, or the exit of a pipe's reader, the cursor must not be ahead of the output.
    async fn sync_output(&self) -> io::Result<()> {
        if let Self::Stdout(writer) = self { writer.sync_output().await } else { Ok(()) }
    }
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { follow, cursor, tail, accept_gaps, format, webhook, webhook_secret_file, batch_size, connection } =
        arguments;
    let mut cursor_file = CursorFile::open(cursor)?;
    let (mut destination, batch_size) = match webhook.zip(webhook_secret_file) {
        Some((url, secret_path)) => (Destination::Webhook(Webhook::new(&url, &secret_path)?.into()), batch_size.into()),
        None => {
            let writer = RecordWriter::open(output.select_format(format), cursor_file.get_cursor().is_some())?;
            (Destination::Stdout(writer), PRINTED_BATCH_SIZE)
        }
    };
    let start = match cursor_file.get_cursor() {
        Some(cursor) => SettlementStart::After(cursor.clone()),
        None => tail.map_or(SettlementStart::Oldest, SettlementStart::Recent),
    };
    let copy_batches = async {
        let options = SettlementOptions { start, follow, accept_gaps };
        let mut reader =
            SettlementReader::open(connection.connect_operator()?, options).await.or_else(explain_error)?;
        let mut unavailable_shards = Vec::new();
        loop {
            let save_delay = cursor_file.get_save_delay().unwrap_or(Duration::MAX);
            if let Ok(result) = timeout(save_delay, reader.read_batch(batch_size)).await {
                let Some(batch) = result.or_else(explain_error)? else {
                    return cursor_file.save_cursor(destination.sync_output()).await;
                };
                batch.gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
                if batch.unavailable_shards.iter().any(|shard| !unavailable_shards.contains(shard)) {
                    eprintln!("warning: waiting for the unavailable shards {}", join_ids(&batch.unavailable_shards));
                }
                if cursor_file.get_cursor().is_none() {
                    // A restart would choose a later start.
                    cursor_file.set_cursor(reader.get_start_cursor().clone());
                    cursor_file.save_cursor(async { Ok(()) }).await?;
                }
                destination.deliver_batch(cursor_file.get_cursor().expect("the start is set"), &batch).await?;
                unavailable_shards = batch.unavailable_shards;
                cursor_file.set_cursor(batch.cursor);
            }
            if cursor_file.get_save_delay() == Some(Duration::ZERO) {
                cursor_file.save_cursor(destination.sync_output()).await?;
            }
        }
    };
    let result = connection.limit_duration(copy_batches, "later settlements were not delivered").await;
    // A failed sync can have discarded the output, and the next one then succeeds. A failed write can have reported such a loss.
    let is_output_intact = result.as_ref().is_err_and(|error| !error.is::<io::Error>());
    if is_output_intact
        && let Ok(saved) = timeout(LAST_SAVE_TIMEOUT, cursor_file.save_cursor(destination.sync_output())).await
    {
        ignore_closed_output(saved)?;
    }
    ignore_closed_output(result)
}

fn explain_error<T>(error: SettlementError) -> Result<T> {
    match error {
        SettlementError::Gap(gap) => bail!("{gap}; to continue after that, pass --accept-gaps"),
        SettlementError::Client(error) => Err(error.into()),
    }
}
