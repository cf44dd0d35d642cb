//! `kenvat ledger upgrade`: gives existing ledgers the code with which this release creates new ones.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use kenvat_client::Reference;
use kenvat_client::audit::{ANSWER_TIMEOUT, list_ledgers, list_stale_shards};
use kenvat_client::interface::ByteString;
use kenvat_client::json::convert_integer;
use kenvat_client::objects::{Administration, Code, LedgerEntry, UpgradeOptions};
use kenvat_modules::LEDGER;
use kenvat_protocol::VatId;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::ledger_registration::register_unlisted_ledgers;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{check_no_stale_shard, select_ledgers};
use crate::output::{Output, format_records};

/// An upgrade holds a ledger's old and new heap in memory.
const CONCURRENT_UPGRADE_COUNT: usize = 8;

pub async fn upgrade_ledgers(selection: Option<u64>, connection: &ConnectionArguments, output: Output) -> Result<()> {
    let upgrade_all = async |root: &Reference| {
        let administration = Administration(root.clone());
        // The list may also lack some partitions of a ledger.
        check_no_stale_shard(&list_stale_shards(&administration).await?)?;
        // Its failure must not prevent the upgrade of the listed ledgers.
        let registration =
            if selection.is_none() { register_unlisted_ledgers(&administration, connection).await } else { Ok(()) };
        let ledgers = select_ledgers(list_ledgers(&administration).await?, selection)?;
        let code_hash = administration.upload(&ByteString(LEDGER.into())).await?;
        let progress = output.start_progress("Upgrading ledgers", Some(ledgers.len() as u64));
        let upgrades = stream::iter(&ledgers).map(async |ledger| {
            let result = upgrade_ledger(&administration, ledger, &code_hash).await;
            progress.inc(1);
            (ledger.vat, result)
        });
        Ok((registration, upgrades.buffer_unordered(CONCURRENT_UPGRADE_COUNT).collect::<Vec<_>>().await))
    };
    let (registration, results) = connection.run_in_session(Authority::Administrator, upgrade_all).await?;

    let describe_failure = |(vat, result): &(u64, Result<bool>)| {
        Some(json!({ "vat": convert_integer(*vat), "error": format!("{:#}", result.as_ref().err()?) }))
    };
    let failures: Vec<Value> = results.iter().filter_map(describe_failure).collect();
    let upgraded_count = results.iter().filter(|(_, result)| matches!(result, Ok(true))).count();
    let current_count = results.len() - upgraded_count - failures.len();
    let table = if failures.is_empty() { String::new() } else { format_records(["vat", "error"], &failures) };
    output.print_result(
        &json!({ "upgraded_count": upgraded_count, "current_count": current_count, "failures": failures }),
        format!("Upgraded {upgraded_count} ledgers; {current_count} had this code already.\n{table}"),
    )?;
    ensure!(failures.is_empty(), "{} ledgers were not upgraded; run the command again", failures.len());
    registration.context("the list of ledgers may be incomplete; run the command again")
}

/// Returns false if every partition of `ledger` has the code `code_hash` already.
async fn upgrade_ledger(administration: &Administration, ledger: &LedgerEntry, code_hash: &str) -> Result<bool> {
    let is_current = async |vat: VatId| {
        let answer = timeout(ANSWER_TIMEOUT, administration.describe_vat(vat.0)).await.ok();
        let description = answer.with_context(|| format!("shard {} is unavailable", vat.shard()))??;
        anyhow::Ok(description.code_hash.as_deref() == Some(code_hash))
    };
    let needs_upgrade = try_join_all(ledger.list_vats().map(is_current)).await?.contains(&false);
    if needs_upgrade {
        administration.upgrade_system_contract(ledger.vat, UpgradeOptions { code: Code::Hash(code_hash) }).await?;
    }
    Ok(needs_upgrade)
}
