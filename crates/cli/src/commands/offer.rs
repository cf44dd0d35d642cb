//! `kenvat offer`: lists the open offers, and refunds one.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use kenvat_client::Reference;
use kenvat_client::audit::ANSWER_TIMEOUT;
use kenvat_client::json::convert_integer;
use kenvat_client::objects::Administration;
use kenvat_protocol::problem::format_ids;
use serde_json::{Map, Value, json};
use tokio::time::timeout;

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{add_names, call_method, find_account};
use crate::output::{Output, format_records, format_scalar};

const NAMED_FIELDS: [&str; 3] = ["account", "give_ledger", "want_ledger"];
/// The unavailable shards among this many cost one timeout together.
const CONCURRENT_SHARD_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the offers that are open at agents
    List(ListArguments),
    /// Return an open offer's units to its purse, even if the offer is binding
    Refund {
        /// The shard of the offer's agent, as `kenvat offer list` shows it
        shard: u32,
        /// The offer's id in that list
        id: u64,
    },
}

#[derive(clap::Args)]
struct ListArguments {
    /// Only the offers that give or want the ledger with this vat id
    #[arg(long)]
    ledger: Option<u64>,
    /// Only the offers of the account with this name or id
    #[arg(long)]
    account: Option<String>,
    /// Only the offers to the agent with this vat id
    #[arg(long)]
    agent: Option<u64>,
    /// Only the offers to the agents of this shard
    #[arg(long)]
    shard: Option<u32>,
    /// The most offers to print
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    match command {
        Command::List(arguments) => {
            let (_, map, _) = connection.connect_operator()?.get_cluster_status().await?;
            let shards = arguments.shard.map_or(1..=map.shard_count(), |shard| shard..=shard);
            let list_all =
                async |root: &Reference| list_offers(&Administration(root.clone()), shards, &arguments).await;
            let (mut offers, unavailable_shards) =
                connection.run_in_session(Authority::Administrator, list_all).await?;
            let is_truncated = offers.len() > arguments.limit;
            offers.truncate(arguments.limit);
            let columns =
                ["shard", "id", "account", "give_ledger", "give", "want_ledger", "want", "agent", "deadline_us"];
            let table = format_records(columns, &Vec::from_iter(offers.iter().map(summarize_offer)));
            let note = if is_truncated { "More offers are open; raise --limit." } else { "" };
            let document =
                json!({ "offers": offers, "is_truncated": is_truncated, "unavailable_shards": unavailable_shards });
            output.print_result(&document, format!("{table}\n{note}"))?;
            ensure!(
                unavailable_shards.is_empty(),
                "the list is incomplete: shards {} gave no answer within {ANSWER_TIMEOUT:?}",
                format_ids(&unavailable_shards)
            );
            Ok(())
        }
        Command::Refund { shard, id } => {
            let refund_offer = async |root: &Reference| {
                Ok(Administration(root.clone()).get_escrow(shard).await?.inspection.refund_offer(id).await?)
            };
            let was_open = connection.run_in_session(Authority::Administrator, refund_offer).await?;
            ensure!(was_open, "shard {shard} has no open offer {id}: it has ended, or was never made");
            output.print_result(&json!({ "shard": shard, "id": convert_integer(id) }), format!("Refunded offer {id}."))
        }
    }
}

/// Stops once it has more offers than the limit. Also returns the shards that did not answer.
async fn list_offers(
    administration: &Administration,
    shards: impl Iterator<Item = u32>,
    arguments: &ListArguments,
) -> Result<(Vec<Value>, Vec<u32>)> {
    let account = match &arguments.account {
        Some(text) => Some(find_account(administration, text).await?.account),
        None => None,
    };
    let ListArguments { ledger, agent, limit, .. } = *arguments;
    let filter = Map::from_iter(
        [("ledger", ledger), ("account", account), ("agent", agent)]
            .map(|(name, id)| (name.to_owned(), id.map(convert_integer).into())),
    );
    let filter = &filter;
    let list_shard = |shard| async move { (shard, list_shard_offers(administration, shard, filter, limit).await) };
    let mut results = stream::iter(shards).map(list_shard).buffered(CONCURRENT_SHARD_COUNT);
    let (mut offers, mut unavailable_shards) = (Vec::new(), Vec::new());
    while offers.len() <= limit
        && let Some((shard, result)) = results.next().await
    {
        match result? {
            Some(shard_offers) => offers.extend(shard_offers),
            None => unavailable_shards.push(shard),
        }
    }
    add_names(administration, &mut offers, &NAMED_FIELDS).await;
    Ok((offers, unavailable_shards))
}

/// Stops once it has more offers than `limit`. Returns `None` if `shard` leaves a call unanswered.
async fn list_shard_offers(
    administration: &Administration,
    shard: u32,
    filter: &Map<String, Value>,
    limit: usize,
) -> Result<Option<Vec<Value>>> {
    let Ok(escrow) = timeout(ANSWER_TIMEOUT, administration.get_escrow(shard)).await else { return Ok(None) };
    let (inspection, mut cursor, mut offers) = (escrow?.inspection, json!(0), Vec::new());
    while !cursor.is_null() && offers.len() <= limit {
        let call = call_method(&inspection.0, "list_offers", json!([cursor, filter]));
        let Ok(page) = timeout(ANSWER_TIMEOUT, call).await else { return Ok(None) };
        let mut page = page?;
        for mut offer in page["entries"].as_array_mut().map(std::mem::take).unwrap_or_default() {
            offer["shard"] = shard.into();
            offers.push(offer);
        }
        cursor = page["next"].take();
    }
    Ok(Some(offers))
}

/// Returns the row of an offer, in which an amount of many items is their count.
pub fn summarize_offer(offer: &Value) -> Value {
    const MAX_SHOWN_ITEM_COUNT: usize = 4;
    let mut row = offer.clone();
    for field in ["give", "want"] {
        if let Some(items) = offer[field].as_array().filter(|items| items.len() > MAX_SHOWN_ITEM_COUNT) {
            row[field] = format!("{} items", items.len()).into();
        }
    }
    for field in NAMED_FIELDS {
        if let Some(name) = offer[format!("{field}_name")].as_str() {
            row[field] = format!("{} ({name})", format_scalar(&offer[field])).into();
        }
    }
    let suffix = if offer["is_agent_suspended"] == true { " (suspended)" } else { "" };
    row["agent"] = format!("{}{suffix}", format_scalar(&offer["waiting_for"])).into();
    row
}
