//! `kenvat top`: the vats and accounts with the most recent load.

use std::time::Duration;

use anyhow::{Result, ensure};
use kenvat_client::Reference;
use kenvat_client::load::LoadRanking;
use kenvat_client::objects::Administration;
use serde_json::json;
use tokio::time::timeout;

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::add_names;
use crate::output::{Output, format_records};

/// Names need a session, which cannot be opened during some outages. The ranking is then printed without them.
const NAME_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The most vats, and the most accounts, to print
    #[arg(long, default_value_t = 10)]
    limit: usize,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { limit, connection }: Arguments, output: Output) -> Result<()> {
    let operator = connection.connect_operator()?;
    let get_status = async { Ok(operator.get_cluster_status().await?) };
    let (_, _, statuses) = connection.limit_duration(get_status, "the load is unknown").await?;
    ensure!(
        statuses.iter().all(|status| !status.is_redacted),
        "the load is withheld until the control group confirms the administrator token; see `kenvat status`"
    );
    let ranking = LoadRanking::from_statuses(&statuses, limit);
    let mut rows = [ranking.list_vat_rows(), ranking.list_account_rows()].concat();
    let name_rows = async |root: &Reference| {
        add_names(&Administration(root.clone()), &mut rows, &["ledger", "account"]).await;
        Ok(())
    };
    let _ = timeout(NAME_TIMEOUT, connection.run_in_session(Authority::Administrator, name_rows)).await;

    let (vats, accounts) = rows.split_at(ranking.vats.len());
    let vat_table =
        format_records(["vat", "role", "shard", "turns_per_s", "fuel_per_s", "account_name", "ledger_name"], vats);
    let account_table = format_records(["account", "account_name", "turns_per_s", "fuel_per_s"], accounts);
    let text = match vats {
        [] => "No vat has run a turn in the last seconds.".to_owned(),
        _ => format!("{vat_table}\n\n{account_table}"),
    };
    output.print_result(&json!({ "vats": vats, "accounts": accounts }), text)
}
