//! `kenvat offer`: lists the open offers, and refunds one.

use anyhow::{Result, ensure};
use kenvat_client::Reference;
use kenvat_client::audit::ANSWER_TIMEOUT;
use kenvat_client::json::convert_integer;
use kenvat_client::objects::Administration;
use kenvat_client::offers::{DEFAULT_OFFER_LIMIT, OfferSearch, search_offers};
use kenvat_protocol::problem::format_ids;
use serde_json::{Value, json};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::add_names;
use crate::output::{Output, format_records, format_scalar};

const NAMED_FIELDS: [&str; 3] = ["account", "give_ledger", "want_ledger"];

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
    /// Only the offers that give or want a ledger with this name or vat id
    #[arg(long)]
    ledger: Option<String>,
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
    #[arg(long, default_value_t = DEFAULT_OFFER_LIMIT)]
    limit: usize,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    match command {
        Command::List(ListArguments { ledger, account, agent, shard, limit }) => {
            let shard_count = connection.connect_operator()?.get_cluster_status().await?.1.shard_count();
            let search = OfferSearch { ledger, account, agent, shard, limit: Some(limit) };
            let list_offers = async |root: &Reference| {
                let administration = Administration(root.clone());
                let mut list = search_offers(&administration, shard_count, &search).await?;
                add_names(&administration, &mut list.offers, &NAMED_FIELDS).await;
                Ok(list)
            };
            let list = connection.run_in_session(Authority::Administrator, list_offers).await?;
            let columns =
                ["shard", "id", "account", "give_ledger", "give", "want_ledger", "want", "agent", "deadline_us"];
            let table = format_records(columns, &Vec::from_iter(list.offers.iter().map(summarize_offer)));
            let note = if list.is_truncated { "More offers are open; raise --limit." } else { "" };
            output.print_result(&json!(list), format!("{table}\n{note}"))?;
            let unavailable_shards = Vec::from_iter(list.unavailable_shards);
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
