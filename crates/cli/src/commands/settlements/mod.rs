//! `kenvat settlements`: prints the settlements of all shards, or posts them to a webhook.

mod cursor_file;
mod rows;
mod webhook;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use kenvat_client::settlements::{
    SettlementBatch, SettlementError, SettlementOptions, SettlementReader, SettlementStart,
};

use self::cursor_file::CursorFile;
use self::webhook::Webhook;
use crate::connection::ConnectionArguments;
use crate::output::{Output, RecordFormat, ignore_closed_output, join_ids};

const PRINTED_BATCH_SIZE: usize = 10_000;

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
    Stdout { format: RecordFormat, needs_header: bool },
    Webhook(Box<Webhook>),
}

impl Destination {
    async fn deliver_batch(&mut self, batch: &SettlementBatch) -> Result<()> {
        let bytes = match self {
            Self::Webhook(webhook) => return webhook.post_batch(batch).await,
            Self::Stdout { format: RecordFormat::Jsonl, .. } => rows::format_json_lines(&batch.settlements)?,
            Self::Stdout { needs_header, .. } => rows::format_csv(&batch.settlements, std::mem::take(needs_header))?,
        };
        // A slow consumer must not stall the connections to the cluster.
        Ok(tokio::task::spawn_blocking(move || io::stdout().write_all(&bytes)).await??)
    }

    /// After a power loss, the cursor must not be ahead of the output.
    fn sync_output(&self) -> io::Result<()> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        if matches!(self, Self::Stdout { .. }) && output.metadata()?.is_file() { output.sync_data() } else { Ok(()) }
    }
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { follow, cursor, tail, accept_gaps, format, webhook, webhook_secret_file, batch_size, connection } =
        arguments;
    let (mut destination, batch_size) = match webhook.zip(webhook_secret_file) {
        Some((url, secret_path)) => (Destination::Webhook(Webhook::new(&url, &secret_path)?.into()), batch_size.into()),
        None => (Destination::Stdout { format: output.select_format(format), needs_header: true }, PRINTED_BATCH_SIZE),
    };
    let mut cursor_file = CursorFile::open(cursor)?;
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
            if let Ok(result) = tokio::time::timeout(save_delay, reader.read_batch(batch_size)).await {
                let Some(batch) = result.or_else(explain_error)? else { return Ok(()) };
                batch.gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
                if batch.unavailable_shards.iter().any(|shard| !unavailable_shards.contains(shard)) {
                    eprintln!("warning: waiting for the unavailable shards {}", join_ids(&batch.unavailable_shards));
                }
                destination.deliver_batch(&batch).await?;
                unavailable_shards = batch.unavailable_shards;
                cursor_file.set_cursor(batch.cursor);
            }
            if cursor_file.get_save_delay() == Some(Duration::ZERO) {
                cursor_file.save_cursor(|| destination.sync_output())?;
            }
        }
    };
    let result = connection.limit_duration(copy_batches, "later settlements were not delivered").await;
    cursor_file.save_cursor(|| destination.sync_output())?;
    ignore_closed_output(result)
}

fn explain_error<T>(error: SettlementError) -> Result<T> {
    match error {
        SettlementError::Gap(gap) => bail!("{gap}; to continue after that, pass --accept-gaps"),
        SettlementError::Client(error) => Err(error.into()),
    }
}
