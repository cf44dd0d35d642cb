//! `kenvat dev`: a persistent local cluster with one account.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kenvat_backup::{BackupStore, Progress, TokenPolicy, restore_backup, verify_backup};
use kenvat_client::Client;
use kenvat_client::objects::Administration;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_server::DEFAULT_PORT;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::account::issue_token;
use super::backup::archive::describe_cut;
use super::backup::{find_archive, finish_restore};
use crate::connection::{ConnectionArguments, DEVELOPER_PROFILE_PATH, create_operator, get_development_directory};
use crate::output::{Output, format_records};
use crate::time_arguments::parse_time;

const ACCOUNT_NAME: &str = "developer";
/// The path is relative to the cluster's directory. It leaves that directory, which `--reset` erases.
const NODE_CONFIGURATION: &str = "http.backup_location = '../backups'";
const REPLACED_EXTENSION: &str = "replaced";
const RESTART_CHECK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Node processes to run
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    nodes: u8,
    /// The first of the nodes' consecutive ports, in a new cluster; 0 picks free ports
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// Replace the existing development cluster by a new one
    #[arg(long)]
    reset: bool,
    /// Fill a new cluster from this backup or archive: a directory, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    restore_from: Option<String>,
    /// Restore every turn of the archive before this time, such as 2027-01-08T14:30:00Z [default: the newest]
    #[arg(long, value_name = "TIME", requires = "restore_from", value_parser = parse_time)]
    to_time: Option<u64>,
    /// Keep the backup's tokens, including any that were revoked after it
    #[arg(long, requires = "restore_from")]
    keep_tokens: bool,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let directory = get_development_directory()?;
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let lock_file = File::create(directory.with_extension("lock"))?;
    ensure!(lock_file.try_lock().is_ok(), "another `kenvat dev` is using {}", directory.display());
    if undo_replacement(&directory)? {
        eprintln!(
            "warning: a reset or a restore was interrupted, so {} is back in its earlier state",
            directory.display()
        );
    }
    if let Some(location) = &arguments.restore_from {
        let is_new = arguments.reset || fs::read_dir(&directory)?.next().is_none();
        ensure!(is_new, "{} holds a cluster already; add --reset to replace it by the backup", directory.display());
        let directory = fs::canonicalize(&directory)?;
        let is_inside = fs::canonicalize(location).is_ok_and(|path| path.starts_with(&directory));
        ensure!(!is_inside, "{location} is inside {}, which --reset erases; move it first", directory.display());
        let (store, progress) = (BackupStore::open(location)?, &Progress::default());
        match find_archive(&store, arguments.to_time).await? {
            Some(archive) => _ = archive.verify_cut(arguments.to_time, progress).await?,
            None => _ = verify_backup(&store, progress).await?,
        }
    }

    let progress = output.start_progress("Starting the nodes", None);
    let cluster = match arguments.reset || arguments.restore_from.is_some() {
        true => replace_cluster(&directory, &arguments, output).await?,
        false => start_cluster(&directory, &arguments, output).await?,
    };
    drop(progress);

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    print_summary(&cluster, output)?;
    loop {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            () = tokio::time::sleep(RESTART_CHECK_INTERVAL) => restart_exited_nodes(&cluster)?,
        }
    }
    // No node remains to take over leadership, so a graceful shutdown would gain nothing over dropping the cluster.
    Ok(())
}

/// Erases the existing cluster only once the new one runs, and otherwise puts it back.
async fn replace_cluster(directory: &Path, arguments: &Arguments, output: Output) -> Result<LocalCluster> {
    let [replaced_directory, erased_directory] =
        [REPLACED_EXTENSION, "erased"].map(|extension| directory.with_extension(extension));
    remove_directory(&erased_directory)?;
    fs::rename(directory, &replaced_directory).with_context(|| format!("cannot move {}", directory.display()))?;
    let result = start_cluster(directory, arguments, output).await;
    if result.is_ok() {
        // A partly erased cluster must never be put back.
        fs::rename(replaced_directory, &erased_directory)?;
        remove_directory(&erased_directory)?;
    } else {
        undo_replacement(directory)?;
    }
    result
}

/// Puts back the cluster that an unfinished [`replace_cluster`] has moved aside. Returns whether there was one.
fn undo_replacement(directory: &Path) -> Result<bool> {
    let replaced_directory = directory.with_extension(REPLACED_EXTENSION);
    let is_unfinished = replaced_directory.exists();
    if is_unfinished {
        remove_directory(directory)?;
        fs::rename(replaced_directory, directory)?;
    }
    Ok(is_unfinished)
}

fn remove_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory).with_context(|| format!("cannot erase {}", directory.display()))?;
    }
    Ok(())
}

async fn start_cluster(directory: &Path, arguments: &Arguments, output: Output) -> Result<LocalCluster> {
    let cluster = LocalCluster::start(LocalClusterOptions {
        directory: Some(directory.to_owned()),
        first_port: Some(arguments.port).filter(|&port| port != 0),
        workers_per_node: Some(1),
        restore_location: arguments.restore_from.clone(),
        node_configuration: NODE_CONFIGURATION.to_owned(),
        ..LocalClusterOptions::new(std::env::current_exe()?, arguments.nodes.into())
    })?;
    if let Some(location) = &arguments.restore_from {
        let profile = cluster.admin_profile();
        let operator = create_operator(&profile, profile.token.context("the administrator's profile has no token")?)?;
        let token_policy = if arguments.keep_tokens { TokenPolicy::Keep } else { TokenPolicy::Revoke };
        let (store, progress) = (BackupStore::open(location)?, &Progress::default());
        match find_archive(&store, arguments.to_time).await? {
            Some(archive) => {
                let summary = archive.restore_cut(&operator, arguments.to_time, token_policy, progress).await?;
                eprintln!("{}", describe_cut(&summary, "Restored").1);
            }
            None => {
                let manifest = restore_backup(&operator, &store, token_policy, progress).await?;
                let profile = Some(cluster.admin_profile_path());
                let connection = ConnectionArguments { profile, ..ConnectionArguments::default() };
                let (_, text, result) = finish_restore(&manifest, &connection, output).await;
                eprintln!("{text}");
                result?;
            }
        }
    }
    create_developer_profile(&cluster).await?;
    Ok(cluster)
}

async fn create_developer_profile(cluster: &LocalCluster) -> Result<()> {
    let path = cluster.directory().join(DEVELOPER_PROFILE_PATH);
    if path.exists() {
        return Ok(());
    }
    let profile = cluster.admin_profile();
    let admin_token = profile.token.context("the administrator's profile has no token")?;
    let session = Client::connect(&profile).await?.open_session(&admin_token).await?;
    let administration = Administration(session.root());
    let is_new = administration.find_account(ACCOUNT_NAME).await?.is_none();
    let (_, token) = issue_token(&administration, ACCOUNT_NAME, is_new).await?;
    profile.with_token(token).save(&path)?;
    Ok(session.close().await?)
}

fn print_summary(cluster: &LocalCluster, output: Output) -> Result<()> {
    let describe_node = |index| {
        json!({
            "node": cluster.get_node_id(index),
            "address": cluster.addresses()[index],
            "url": cluster.get_http_url(index),
            "process_id": cluster.get_process_id(index),
            "log": cluster.get_log_path(index),
        })
    };
    let nodes: Vec<_> = (0..cluster.node_count()).map(describe_node).collect();
    let (profile, admin_profile) = (cluster.directory().join(DEVELOPER_PROFILE_PATH), cluster.admin_profile_path());
    let text = format!(
        "{}\n\nAccount {ACCOUNT_NAME}: {}\nAdministrator: {}\n\n\
         The cluster is ready, and other kenvat commands use it by default.\n\
         Each URL serves the HTTP API, and the web console for the administrator's token.\n\
         A killed node restarts. Ctrl-C stops the cluster and keeps its data.",
        format_records(["node", "address", "url", "process_id", "log"], &nodes),
        profile.display(),
        admin_profile.display(),
    );
    output.print_result(&json!({ "nodes": nodes, "profile": profile, "admin_profile": admin_profile }), text)
}

fn restart_exited_nodes(cluster: &LocalCluster) -> Result<()> {
    for (node_index, address) in cluster.addresses().iter().enumerate() {
        if let Some(status) = cluster.get_exit_status(node_index) {
            cluster.kill_node(node_index)?;
            cluster.restart_node(node_index)?;
            let process_id = cluster.get_process_id(node_index).unwrap_or_default();
            eprintln!("The node at {address} ended with {status}; restarted it as process {process_id}.");
        }
    }
    Ok(())
}
