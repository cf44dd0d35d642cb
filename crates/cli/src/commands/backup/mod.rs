//! `kenvat backup` and `kenvat restore`.

pub mod archive;
mod salvage;

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kenvat_backup::archive::{Archive, format_time_us};
use kenvat_backup::{
    BackupOptions, BackupStore, Manifest, Progress, TokenPolicy, check_restore_target, create_backup, restore_backup,
    verify_backup,
};
use serde_json::{Value, json};

use self::archive::describe_cut;
use super::cluster::reconciliation::LedgerRepairs;
use super::cluster::wait_for_formation;
use crate::connection::ConnectionArguments;
use crate::output::{Output, join_ids};
use crate::time_arguments::parse_time;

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
    /// Read a whole backup or archive, and check that it is intact and consistent. It needs no cluster
    Verify {
        /// A directory, or s3://BUCKET/PREFIX
        location: String,
        /// Read only what a restore of an archive to this time needs
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        to_time: Option<u64>,
    },
    /// Copy the replicas of stopped nodes to a shared location, for `kenvat backup salvage`
    Collect(salvage::CollectArguments),
    /// Make a backup from the collected replicas of a cluster that cannot continue. It needs no running node
    Salvage(salvage::SalvageArguments),
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The backup or archive that was given to `kenvat cluster create --restore-from`
    location: String,
    /// Restore every turn of an archive before this time, such as 2027-01-08T14:30:00Z [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<u64>,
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
        Command::Verify { location, to_time } => {
            let store = BackupStore::open(&location)?;
            let verify = async {
                anyhow::Ok(match find_archive(&store, to_time).await? {
                    Some(archive) if to_time.is_none() => {
                        describe_cut(&archive.verify_all(progress).await?, "Verified")
                    }
                    Some(archive) => describe_cut(&archive.verify_cut(to_time, progress).await?, "Verified"),
                    None => describe_backup(&verify_backup(&store, progress).await?, "Verified"),
                })
            };
            show_progress(verify, progress, output).await?
        }
        Command::Collect(arguments) => return salvage::collect_nodes(arguments, output).await,
        Command::Salvage(arguments) => return salvage::salvage_cluster(arguments, output).await,
    };
    output.print_result(&document, text)
}

pub async fn restore(arguments: RestoreArguments, output: Output) -> Result<()> {
    let RestoreArguments { location, to_time, keep_tokens, revoke_tokens, connection } = arguments;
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
    if let Some(archive) = find_archive(&store, to_time).await? {
        archive.check_restore_target(&operator).await?;
        wait_for_formation(&connection, output).await?;
        let copy = archive.restore_cut(&operator, to_time, token_policy, progress);
        let copy = connection.limit_duration(copy, "repeat the command to continue the restore");
        let (document, text) = describe_cut(&show_progress(copy, progress, output).await?, "Restored");
        return output.print_result(
            &document,
            format!("{text}\n{token_text}\nStart a new archive with `kenvat archive start`."),
        );
    }
    check_restore_target(&operator, &store.read_manifest().await?).await?;
    wait_for_formation(&connection, output).await?;
    let copy = restore_backup(&operator, &store, token_policy, progress);
    let copy = connection.limit_duration(copy, "repeat the command to continue the restore");
    let manifest = show_progress(copy, progress, output).await?;

    let (document, text, result) = finish_restore(&manifest, &connection, output).await;
    output.print_result(&document, format!("{text}\n{token_text}"))?;
    result
}

/// Repairs the ledgers if `manifest` is that of a forced salvage. Returns the report as JSON and as text, and the repairs' result.
/// No other record of the lost ledgers remains, so the caller prints the report after an error too.
pub async fn finish_restore(
    manifest: &Manifest,
    connection: &ConnectionArguments,
    output: Output,
) -> (Value, String, Result<()>) {
    let ((mut document, text), mut repairs) = (describe_backup(manifest, "Restored"), LedgerRepairs::default());
    let mut result = Ok(());
    if manifest.loss.is_some() {
        let _progress = output.start_progress("Reconciling the ledgers", None);
        result = connection.limit_duration(repairs.run_if_due(connection), "run `kenvat cluster reconcile`").await;
        document["ledgers"] = json!(repairs);
    }
    (document, [vec![text], repairs.format_lines()].concat().join("\n"), result)
}

/// Returns `None` for a backup, which has only one time.
pub async fn find_archive(store: &BackupStore, to_time_us: Option<u64>) -> Result<Option<Archive<'_>>> {
    let archive = Archive::find(store).await?;
    ensure!(
        archive.is_some() || to_time_us.is_none(),
        "--to-time needs an archive, and {} holds none",
        store.location()
    );
    Ok(archive)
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
    format_time_us(unix_time_s.saturating_mul(1_000_000))
}

/// Returns the JSON and the text, which starts with `verb`.
fn describe_backup(manifest: &Manifest, verb: &str) -> (Value, String) {
    let summary = manifest.to_summary();
    let (id, shard_count, size) = (&summary.id, summary.shard_count, indicatif::HumanBytes(summary.size_bytes));
    let (time, encryption) = (format_time(summary.unix_time_s), if summary.is_encrypted { ", encrypted" } else { "" });
    let mut text = format!("{verb} backup {id} of {time}: {shard_count} shards, {size}{encryption}.");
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
