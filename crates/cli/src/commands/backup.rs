//! `kenvat backup` and `kenvat restore`.

use std::num::NonZeroU32;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use kenvat_backup::{
    BackupOptions, BackupStore, Manifest, Progress, check_restore_target, create_backup, restore_backup, verify_backup,
};

use super::cluster::wait_for_formation;
use crate::connection::ConnectionArguments;
use crate::output::Output;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the running cluster, as of one point in time
    Create {
        /// A directory, or s3://BUCKET/PREFIX, that holds no backup yet
        location: String,
        /// The most that each worker sends
        #[arg(long, value_name = "MIB", default_value_t = BackupOptions::DEFAULT_WORKER_MIB_PER_S)]
        max_worker_mib_per_s: NonZeroU32,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Read a whole backup, and check that it is intact and consistent. It needs no cluster
    Verify {
        /// A directory, or s3://BUCKET/PREFIX
        location: String,
    },
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The backup that was given to `kenvat cluster create --restore-from`
    location: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let progress = &Progress::default();
    match command {
        Command::Create { location, max_worker_mib_per_s, connection } => {
            let (operator, store) = (connection.connect_operator()?, BackupStore::create(&location)?);
            let options = BackupOptions { max_worker_mib_per_s, ..BackupOptions::default() };
            let copy = create_backup(&operator, &store, &options, progress);
            report_copy(connection.limit_duration(copy, "the backup is incomplete"), progress, "Wrote", output).await
        }
        Command::Verify { location } => {
            report_copy(verify_backup(&BackupStore::open(&location)?, progress), progress, "Verified", output).await
        }
    }
}

pub async fn restore(RestoreArguments { location, connection }: RestoreArguments, output: Output) -> Result<()> {
    let (operator, store, progress) =
        (connection.connect_operator()?, BackupStore::open(&location)?, &Progress::default());
    check_restore_target(&operator, &store.read_manifest().await?).await?;
    wait_for_formation(&connection, output).await?;
    let copy = restore_backup(&operator, &store, progress);
    report_copy(
        connection.limit_duration(copy, "repeat the command to continue the restore"),
        progress,
        "Restored",
        output,
    )
    .await
}

/// Shows the progress of `copy`, and then its result after `verb`.
async fn report_copy(
    copy: impl Future<Output = Result<Manifest>>,
    progress: &Progress,
    verb: &str,
    output: Output,
) -> Result<()> {
    let mut bar = output.start_byte_progress();
    let show_progress = async {
        loop {
            bar.update_bytes(progress.copied_bytes(), progress.total_bytes());
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    };
    let summary = tokio::select! {
        result = copy => result?.to_summary(),
        never = show_progress => never,
    };
    drop(bar);
    let time = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(summary.unix_time_s));
    let (id, shard_count, size) = (&summary.id, summary.shard_count, indicatif::HumanBytes(summary.size_bytes));
    output.print_result(&summary, format!("{verb} backup {id} of {time}: {shard_count} shards, {size}."))
}
