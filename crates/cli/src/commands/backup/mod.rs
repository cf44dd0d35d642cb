//! `kenvat backup` and `kenvat restore`.

mod salvage;

use std::num::NonZeroU32;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use kenvat_backup::{
    BackupOptions, BackupStore, Manifest, Progress, TokenPolicy, check_restore_target, create_backup, restore_backup,
    verify_backup,
};
use serde_json::{Value, json};

use super::cluster::reconciliation::LedgerRepairs;
use super::cluster::wait_for_formation;
use crate::connection::ConnectionArguments;
use crate::output::{Output, join_ids};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const LOSS_WARNING: &str = "a lost turn may run again and pay twice, and a swap may have paid only one side";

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
    /// Copy the replicas of stopped nodes to a shared location, for `kenvat backup salvage`
    Collect(salvage::CollectArguments),
    /// Make a backup from the collected replicas of a cluster that cannot continue. It needs no running node
    Salvage(salvage::SalvageArguments),
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The backup that was given to `kenvat cluster create --restore-from`
    location: String,
    /// Keep the accounts' tokens, including any that were revoked after the backup
    #[arg(long, conflicts_with = "revoke_tokens")]
    keep_tokens: bool,
    /// Revoke all tokens, so that each account needs a new one
    #[arg(long)]
    revoke_tokens: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let progress = &Progress::default();
    let (document, text) = match command {
        Command::Create { location, max_worker_mib_per_s, connection } => {
            let (operator, store) = (connection.connect_operator()?, BackupStore::create(&location)?);
            let options = BackupOptions { max_worker_mib_per_s, ..BackupOptions::default() };
            let copy = create_backup(&operator, &store, &options, progress);
            let copy = connection.limit_duration(copy, "the backup is incomplete");
            describe_backup(&show_progress(copy, progress, output).await?, "Wrote")
        }
        Command::Verify { location } => {
            let store = BackupStore::open(&location)?;
            describe_backup(&show_progress(verify_backup(&store, progress), progress, output).await?, "Verified")
        }
        Command::Collect(arguments) => return salvage::collect_nodes(arguments, output).await,
        Command::Salvage(arguments) => return salvage::salvage_cluster(arguments, output).await,
    };
    output.print_result(&document, text)
}

pub async fn restore(arguments: RestoreArguments, output: Output) -> Result<()> {
    let RestoreArguments { location, keep_tokens, revoke_tokens, connection } = arguments;
    let (token_policy, token_text) = match (keep_tokens, revoke_tokens) {
        (true, _) => (TokenPolicy::Keep, "The backup's tokens are valid. Revoke again any that was revoked after it."),
        (_, true) => {
            (TokenPolicy::Revoke, "The backup's tokens are revoked. Issue new ones with `kenvat account rotate`.")
        }
        _ => bail!(
            "a backup cannot know which tokens were revoked after it; add --revoke-tokens to revoke all of them, or \
             --keep-tokens to keep all of them valid"
        ),
    };
    let (operator, store, progress) =
        (connection.connect_operator()?, BackupStore::open(&location)?, &Progress::default());
    check_restore_target(&operator, &store.read_manifest().await?).await?;
    wait_for_formation(&connection, output).await?;
    let copy = restore_backup(&operator, &store, token_policy, progress);
    let copy = connection.limit_duration(copy, "repeat the command to continue the restore");
    let manifest = show_progress(copy, progress, output).await?;

    let ((mut document, text), mut repairs) = (describe_backup(&manifest, "Restored"), LedgerRepairs::default());
    let mut result = Ok(());
    if manifest.loss.is_some() {
        let _progress = output.start_progress("Reconciling the ledgers", None);
        result = connection.limit_duration(repairs.run_if_due(&connection), "run `kenvat cluster reconcile`").await;
        document["ledgers"] = json!(repairs);
    }
    // No other record of the lost ledgers remains, so they are printed after an error too.
    output.print_result(
        &document,
        [vec![text], repairs.format_lines(), vec![token_text.to_owned()]].concat().join("\n"),
    )?;
    result
}

/// Shows `progress` until `copy` ends.
async fn show_progress<T>(copy: impl Future<Output = T>, progress: &Progress, output: Output) -> T {
    let mut bar = output.start_byte_progress();
    let update_bar = async {
        loop {
            bar.update_bytes(progress.copied_bytes(), progress.total_bytes());
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    };
    tokio::select! {
        result = copy => result,
        never = update_bar => never,
    }
}

fn format_time(unix_time_s: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time_s)).to_string()
}

/// Returns the JSON and the text, which starts with `verb`.
fn describe_backup(manifest: &Manifest, verb: &str) -> (Value, String) {
    let summary = manifest.to_summary();
    let (id, shard_count, size) = (&summary.id, summary.shard_count, indicatif::HumanBytes(summary.size_bytes));
    let mut text = format!("{verb} backup {id} of {}: {shard_count} shards, {size}.", format_time(summary.unix_time_s));
    let mut document = json!(summary);
    if let Some(loss) = &manifest.loss {
        document["loss"] = json!(loss);
        let shards = join_ids(&loss.damaged_shards);
        text += &format!("\nIt is a forced salvage. Shards {shards} have lost confirmed turns: {LOSS_WARNING}.");
        if !loss.suspended_vats.is_empty() {
            let vats = join_ids(&loss.suspended_vats);
            text += &format!("\nSuspended, because a reference to a lost object could reach a new one: vats {vats}.");
        }
    }
    (document, text)
}
