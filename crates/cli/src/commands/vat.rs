//! `kenvat vat`: the life cycle of existing vats.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures_util::{TryStreamExt, stream};
use kenvat_client::json::convert_bytes;
use kenvat_client::objects::{Administration, Home};
use kenvat_client::{ClientError, Reference, Status, retry_while_overloaded};
use kenvat_protocol::ShardId;
use kenvat_protocol::problem::format_ids;
use serde_json::{Value, json};

use super::build::load_module;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{
    VatMethod, VatSelector, call_control, call_method, call_named_control, describe_partial_failure, find_account,
    get_control_name, list_items, resolve_name,
};
use crate::output::{Output, format_records};
use crate::vat_listing::list_available_vats;

const CONCURRENT_CALL_COUNT: usize = 256;
const DELETE: VatMethod = VatMethod { by_owner: "delete", by_administrator: "delete_vat" };

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the account's named references and their vats
    List {
        /// List all of the account's vats instead, with or without a name
        #[arg(long)]
        all: bool,
        /// List all vats of this account (administrators)
        #[arg(long, value_name = "NAME_OR_ID")]
        account: Option<String>,
    },
    /// Replace a vat's code and keep its state and references
    ///
    /// The upgrade first waits for the contract's tasks in progress, while new calls are queued. If some remain after
    /// the timeout, it fails, names what they wait for, and changes nothing.
    Upgrade {
        /// A deployed name
        vat: String,
        /// A project directory to build, or a .wasm file
        #[arg(default_value = ".")]
        source: PathBuf,
        /// How long to wait for tasks in progress [default: 10, or 0 with --drop-tasks]
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=3600))]
        drain_timeout_s: Option<u64>,
        /// Discard the tasks that remain. Their remaining steps never run, and their callers get `Abandoned`
        #[arg(long)]
        drop_tasks: bool,
        /// Transfer the live state to the new code, report whether that works, and keep the old code and its tasks
        #[arg(long)]
        dry_run: bool,
    },
    /// Delete a vat and its heap for good
    Delete {
        /// A deployed name, or for administrators a vat id
        vat: VatSelector,
    },
    /// Stop running a vat's turns (administrators)
    Suspend(Selection),
    /// End a suspension (administrators)
    Resume(Selection),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Selection {
    /// The vat's id
    vat: Option<u64>,
    /// All contracts of this account
    #[arg(long, value_name = "NAME_OR_ID")]
    account: Option<String>,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    let (vat, state) = match command {
        Command::List { all: false, account: None } => {
            let list = async |root: &Reference| list_items(root, "list_references", None).await;
            let references = connection.run_in_session(Authority::Account, list).await?;
            return output.print_result(&references, format_records(["name", "vat"], &references));
        }
        Command::List { account, .. } => {
            let authority = if account.is_some() { Authority::Administrator } else { Authority::Account };
            let list = async |root: &Reference| {
                list_items(root, "list_vats", find_account_id(root, account.as_deref()).await?).await
            };
            let vats = connection.run_in_session(authority, list).await?;
            let keys = ["vat", "role", "state", "heap_bytes", "inbox_message_count"];
            return output.print_result(&vats, format_records(keys, &vats));
        }
        Command::Upgrade { vat, source, drain_timeout_s, drop_tasks, dry_run } => {
            let drain_timeout_ms = drain_timeout_s.map(|timeout_s| timeout_s * 1000);
            let code = convert_bytes(&load_module(&source)?);
            let _progress = output.start_progress(if dry_run { "Trying the upgrade" } else { "Upgrading" }, None);
            let upgrade = async |root: &Reference| {
                let options = json!({ "code": code, "drain_timeout_ms": drain_timeout_ms, "drop_tasks": drop_tasks, "dry_run": dry_run });
                call_named_control(root, &vat, "upgrade", &json!([options])).await
            };
            connection.run_in_session(Authority::Account, upgrade).await?;
            if dry_run {
                let text = format!("The new code accepts the state of vat {vat}, which is unchanged.");
                return output.print_result(&json!({ "vat": vat, "state": "unchanged" }), text);
            }
            (VatSelector::Name(vat), "upgraded")
        }
        Command::Delete { vat } => {
            connection.run_in_session(vat.authority(), async |root| delete_vat(root, &vat).await).await?;
            (vat, "deleted")
        }
        Command::Suspend(selection) => {
            return change_state(selection, "suspend_vat", "suspended", &connection, output).await;
        }
        Command::Resume(selection) => {
            return change_state(selection, "resume_vat", "running", &connection, output).await;
        }
    };
    print_state(&vat, state, output)
}

/// Returns the id of the account with this name or id, if one is given.
async fn find_account_id(root: &Reference, account: Option<&str>) -> Result<Option<u64>> {
    let Some(text) = account else { return Ok(None) };
    Ok(Some(find_account(&Administration(root.clone()), text).await?.account))
}

fn print_state(vat: &VatSelector, state: &str, output: Output) -> Result<()> {
    output.print_result(&json!({ "vat": vat.to_string(), "state": state }), format!("Vat {vat} is {state}."))
}

/// Calls the administration's `method` for each selected contract, which puts it in `state`.
async fn change_state(
    Selection { vat, account }: Selection,
    method: &str,
    state: &str,
    connection: &ConnectionArguments,
    output: Output,
) -> Result<()> {
    let change_vats = async |root: &Reference| {
        if let Some(vat) = vat {
            call_method(root, method, json!([vat])).await?;
            return print_state(&VatSelector::Id(vat), state, output);
        }
        let account = find_account_id(root, account.as_deref()).await?;
        let (mut vats, unavailable_shards) = list_available_vats(root, account, usize::MAX).await?;
        vats.retain(|vat| vat["role"] == "contract");
        // A vat answers `Overloaded` until it has started, and must not delay the others.
        vats.sort_by_key(|vat| vat["state"] == "starting");
        let change_vat = async |vat: &Value| {
            let arguments = json!([vat["vat"]]);
            match retry_while_overloaded(|| root.call_json(method, &arguments)).await {
                Err(error) if error.status() != Some(Status::VatDeleted) => Err(error),
                _ => Ok(()),
            }
        };
        let result = stream::iter(vats.iter().map(Ok)).try_for_each_concurrent(CONCURRENT_CALL_COUNT, change_vat).await;
        result.map_err(|error| describe_partial_failure(format!("only some contracts may be {state}"), error))?;
        output.print_result(
            &json!({ "vat_count": vats.len(), "state": state, "unavailable_shards": unavailable_shards }),
            format!("{} contracts are {state}.", vats.len()),
        )?;
        ensure!(
            unavailable_shards.is_empty(),
            "shards {} gave no answer, so their contracts are unchanged; run the command again",
            format_ids(&unavailable_shards)
        );
        Ok(())
    };
    connection.run_in_session(Authority::Administrator, change_vats).await
}

/// Returns whether `reference` points into a deleted vat on `shard`. Another shard may be unavailable, so it is not asked.
async fn is_in_deleted_vat(home: &Home, reference: &Reference, shard: ShardId) -> Result<bool, ClientError> {
    if reference.vat().shard() != shard {
        return Ok(false);
    }
    match home.describe(reference).await {
        Err(error) if error.status() == Some(Status::VatDeleted) => Ok(true),
        result => result.map(|_| false),
    }
}

/// Keeps `name` if it has been given to an object of another vat than the deleted one, which was on `shard`.
async fn remove_name_of_deleted_vat(home: &Home, name: &str, shard: ShardId) -> Result<(), ClientError> {
    let is_stale = is_in_deleted_vat(home, &home.get_reference(name).await?, shard).await?;
    if is_stale { home.remove_reference(name).await } else { Ok(()) }
}

/// Like [`remove_name_of_deleted_vat`], for the account's path in the directory.
async fn unpublish_deleted_vat(home: &Home, name: &str, shard: ShardId) -> Result<(), ClientError> {
    let path = format!("{}/{name}", home.get_account().await?.name);
    let is_stale = is_in_deleted_vat(home, &home.lookup(&path).await?, shard).await?;
    if is_stale { home.unpublish(name).await } else { Ok(()) }
}

/// Also frees the names and the path that `kenvat deploy` took.
async fn delete_vat(root: &Reference, vat: &VatSelector) -> Result<()> {
    let VatSelector::Name(name) = vat else { return vat.call_method(root, &DELETE, Vec::new()).await.map(drop) };
    let (home, control_name) = (Home(root.clone()), get_control_name(name));
    let control = resolve_name(root, &control_name).await?;
    // An operator, or an interrupted command, may have deleted the vat and left its names.
    if let Err(error) = call_control(root, name, &control, DELETE.by_owner, &json!([])).await
        && error.status() != Some(Status::VatDeleted)
    {
        return Err(error.into());
    }
    let check_removal = |entry: String, result: Result<(), ClientError>| match result {
        Err(error) if error.status() != Some(Status::InvalidArgument) => {
            Err(describe_partial_failure(format!("the vat was deleted, but {entry} remains"), error))
        }
        _ => Ok(()),
    };
    let shard = control.vat().shard();
    let result = retry_while_overloaded(|| home.remove_reference(&control_name)).await;
    check_removal(format!("the name {control_name}"), result)?;
    let result = retry_while_overloaded(|| remove_name_of_deleted_vat(&home, name, shard)).await;
    check_removal(format!("the name {name}"), result)?;
    let result = retry_while_overloaded(|| unpublish_deleted_vat(&home, name, shard)).await;
    check_removal(format!("the published name {name}"), result)
}
