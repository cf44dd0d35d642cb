//! `kenvat vat`: the life cycle of existing vats.

use std::path::PathBuf;

use anyhow::Result;
use kenvat_client::Reference;
use kenvat_client::json::convert_bytes;
use kenvat_client::objects::{Administration, Home};
use serde_json::json;

use super::build::load_module;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatMethod, VatSelector, get_control_name, list_items};
use crate::output::{Output, format_records};

const DELETE: VatMethod = VatMethod { by_owner: "delete", by_administrator: "delete_vat" };
const UPGRADE: VatMethod = VatMethod { by_owner: "upgrade", by_administrator: "upgrade_system_contract" };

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
    List,
    /// Replace a vat's code and keep its state and references
    Upgrade {
        /// A deployed name, or for administrators the id of a ledger or escrow
        vat: VatSelector,
        /// A project directory to build, or a .wasm file
        #[arg(default_value = ".")]
        source: PathBuf,
    },
    /// Delete a vat and its heap for good
    Delete {
        /// A deployed name, or for administrators a vat id
        vat: VatSelector,
    },
    /// Stop running a vat's turns (administrators)
    Suspend {
        /// The vat's id
        vat: u64,
    },
    /// End a suspension (administrators)
    Resume {
        /// The vat's id
        vat: u64,
    },
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    let (vat, state) = match command {
        Command::List => {
            let list = async |root: &Reference| list_items(root, "list_references").await;
            let references = connection.run_in_session(Authority::Account, list).await?;
            return output.print_result(&references, format_records(["name", "vat"], &references));
        }
        Command::Upgrade { vat, source } => {
            let code = convert_bytes(&load_module(&source)?);
            let _progress = output.start_progress("Upgrading", None);
            let upgrade = async |root: &Reference| {
                let options = json!({ "code": code });
                vat.call_method(root, &UPGRADE, vec![options]).await
            };
            connection.run_in_session(vat.authority(), upgrade).await?;
            (vat, "upgraded")
        }
        Command::Delete { vat } => {
            connection.run_in_session(vat.authority(), async |root| delete_vat(root, &vat).await).await?;
            (vat, "deleted")
        }
        Command::Suspend { vat } => {
            let suspend = async |root: &Reference| Ok(Administration(root.clone()).suspend_vat(vat).await?);
            connection.run_in_session(Authority::Administrator, suspend).await?;
            (VatSelector::Id(vat), "suspended")
        }
        Command::Resume { vat } => {
            let resume = async |root: &Reference| Ok(Administration(root.clone()).resume_vat(vat).await?);
            connection.run_in_session(Authority::Administrator, resume).await?;
            (VatSelector::Id(vat), "running")
        }
    };
    output.print_result(&json!({ "vat": vat.to_string(), "state": state }), format!("Vat {vat} is {state}."))
}

/// Also frees the names that `kenvat deploy` took.
async fn delete_vat(root: &Reference, vat: &VatSelector) -> Result<()> {
    vat.call_method(root, &DELETE, Vec::new()).await?;
    if let VatSelector::Name(name) = vat {
        let (home, control_name) = (Home(root.clone()), get_control_name(name));
        home.remove_reference(&control_name).await?;
        home.remove_reference(name).await?;
    }
    Ok(())
}
