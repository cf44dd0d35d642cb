//! `kenvat deploy`: spawns a vat and names it.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use kenvat_client::json::{convert_bytes, convert_integer};
use kenvat_client::objects::{Home, SpawnedVat};
use kenvat_client::{Reference, Status, retry_while_overloaded};
use kenvat_protocol::CodeHash;
use serde_json::json;

use super::build::load_module;
use crate::call_arguments::CallArguments;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, check_name_is_free, describe_partial_failure, get_control_name};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// Name for the vat's root object in the account's home
    name: String,
    /// A project directory or a .ts file to build, or a .wasm file
    #[arg(default_value = ".")]
    source: PathBuf,
    #[command(flatten)]
    start_arguments: CallArguments,
    /// Allow `kenvat vat upgrade`. Every holder of a reference can see this
    #[arg(long)]
    upgradable: bool,
    /// Publish the root object in the directory, where every account can call it
    #[arg(long)]
    publish: bool,
    /// Shard for the vat [default: the home's shard for the account's first vat, then the shards in rotation]
    #[arg(long)]
    shard: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { name, source, start_arguments, upgradable, publish, shard, connection } = arguments;
    ensure!(matches!(name.parse()?, VatSelector::Name(_)), "name {name} would be mistaken for a vat id");
    let code = load_module(&source)?;
    let deploy = async |root: &Reference| {
        let _progress = output.start_progress("Deploying", None);
        let (home, control_name) = (Home(root.clone()), get_control_name(&name));
        check_name_is_free(&home, &name).await?;
        check_name_is_free(&home, &control_name).await?;
        let replaces_entry = publish && has_stale_entry(&home, &name).await?;
        let arguments = start_arguments.resolve_references(root).await?;
        let options =
            json!({ "code": convert_bytes(&code), "arguments": arguments, "upgradable": upgradable, "shard": shard });
        let vat: SpawnedVat = root.call_json("spawn", &json!([options])).await?.decode()?;
        let vat_id = vat.root.vat();
        save_names(&home, [(&control_name, &vat.control.0), (&name, &vat.root)]).await.map_err(|error| {
            let remedy = format!("`kenvat call . recover_control {vat_id}` returns its control reference");
            describe_partial_failure(format!("vat {vat_id} was created, but not named; {remedy}"), error)
        })?;
        let publish_root = async || match (publish, replaces_entry) {
            (false, _) => Ok(None),
            (true, false) => home.publish(&name, &vat.root).await.map(Some),
            (true, true) => home.republish(&name, &vat.root).await.map(Some),
        };
        let path = retry_while_overloaded(publish_root).await.map_err(|error| {
            describe_partial_failure(format!("{name} was deployed as vat {vat_id}, but not published"), error)
        })?;
        Ok((vat_id, path))
    };
    let (vat, path) = connection.run_in_session(Authority::Account, deploy).await?;

    let publication = path.as_ref().map(|path| format!(", published as {path}")).unwrap_or_default();
    let code_hash = CodeHash::from_code(&code).to_string();
    output.print_result(
        &json!({ "name": name, "vat": convert_integer(vat.0), "shard": vat.shard(), "code_hash": code_hash, "path": path }),
        format!("Deployed {name} as vat {vat} on shard {}{publication}.", vat.shard()),
    )
}

/// Saves both names or neither, so that concurrent commands cannot leave a root with another vat's control reference.
async fn save_names(home: &Home, entries: [(&str, &Reference); 2]) -> Result<()> {
    // Both calls are sent before either is awaited, so that an interruption cannot leave only one name.
    let saves = entries.map(|(name, reference)| retry_while_overloaded(move || home.set_reference(name, reference)));
    let results = join_all(saves).await;
    let Some(error) = results.iter().find_map(|result| result.clone().err()) else { return Ok(()) };
    for ((name, _), _) in entries.iter().zip(results).filter(|(_, result)| result.is_ok()) {
        retry_while_overloaded(|| home.remove_reference(name)).await?;
    }
    Err(error.into())
}

/// Returns whether the account publishes `name` for a deleted vat. Fails if it publishes `name` for an existing one.
async fn has_stale_entry(home: &Home, name: &str) -> Result<bool> {
    let path = format!("{}/{name}", home.get_account().await?.name);
    let reference = match home.lookup(&path).await {
        Err(error) if error.status() == Some(Status::InvalidArgument) => return Ok(false),
        result => result?,
    };
    match home.describe(&reference).await {
        Err(error) if error.status() == Some(Status::VatDeleted) => Ok(true),
        Err(error) => Err(error.into()),
        Ok(_) => bail!("{path} is already published for vat {}; choose another name, or unpublish it", reference.vat()),
    }
}
