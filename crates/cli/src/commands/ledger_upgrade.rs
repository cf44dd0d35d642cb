//! `kenvat ledger upgrade`: gives existing ledgers the code with which this release creates new ones.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use kenvat_client::audit::{ANSWER_TIMEOUT, list_ledgers, list_stale_shards};
use kenvat_client::interface::ByteString;
use kenvat_client::json::convert_integer;
use kenvat_client::objects::{Administration, Code, LedgerEntry, UpgradeOptions};
use kenvat_client::{Reference, Status};
use kenvat_modules::LEDGER;
use kenvat_protocol::{ShardId, VatId};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::ledger_registration::{format_lost_ledgers, list_ledger_ids, register_unlisted_ledgers};
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{check_no_stale_shard, select_ledgers};
use crate::output::{Output, format_records};

/// An upgrade holds a ledger's old and new heap in memory.
const CONCURRENT_UPGRADE_COUNT: usize = 8;
/// How often the shards of a ledger are probed during its upgrade.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn upgrade_ledgers(selection: Option<u64>, connection: &ConnectionArguments, output: Output) -> Result<()> {
    let upgrade_all = async |root: &Reference| {
        let administration = Administration(root.clone());
        // The list may also lack some partitions of a ledger.
        check_no_stale_shard(&list_stale_shards(&administration).await?)?;
        let mut lost_ledgers = list_ledger_ids(&administration).await?;
        // Its failure must not prevent the upgrade of the listed ledgers.
        let registration =
            if selection.is_none() { register_unlisted_ledgers(&administration, connection).await } else { Ok(()) };
        let ledgers = list_ledgers(&administration).await?;
        ledgers.iter().for_each(|ledger| _ = lost_ledgers.remove(&VatId(ledger.vat)));
        let ledgers = select_ledgers(ledgers, selection)?;
        let code_hash = administration.upload(&ByteString(LEDGER.into())).await?;
        let progress = output.start_progress("Upgrading ledgers", Some(ledgers.len() as u64));
        let unavailable_shards = RefCell::default();
        let upgrades = stream::iter(&ledgers).map(async |ledger| {
            let result = upgrade_ledger(&administration, ledger, &code_hash, &unavailable_shards).await;
            progress.inc(1);
            (ledger.vat, result)
        });
        Ok((registration, lost_ledgers, upgrades.buffer_unordered(CONCURRENT_UPGRADE_COUNT).collect::<Vec<_>>().await))
    };
    let (registration, lost_ledgers, results) =
        connection.run_in_session(Authority::Administrator, upgrade_all).await?;

    let describe_failure = |(vat, result): &(u64, Result<bool>)| {
        Some(json!({ "vat": convert_integer(*vat), "error": format!("{:#}", result.as_ref().err()?) }))
    };
    let failures: Vec<Value> = results.iter().filter_map(describe_failure).collect();
    let upgraded_count = results.iter().filter(|(_, result)| matches!(result, Ok(true))).count();
    let current_count = results.len() - upgraded_count - failures.len();
    let table = if failures.is_empty() { String::new() } else { format_records(["vat", "error"], &failures) };
    let losses = format_lost_ledgers(&lost_ledgers).map_or_else(String::new, |line| line + "\n");
    let mut report = json!({ "upgraded_count": upgraded_count, "current_count": current_count, "failures": failures });
    if !lost_ledgers.is_empty() {
        report["lost_ledgers"] = lost_ledgers.iter().map(|vat| convert_integer(vat.0)).collect();
    }
    output.print_result(
        &report,
        format!("Upgraded {upgraded_count} ledgers; {current_count} had this code already.\n{losses}{table}"),
    )?;
    ensure!(failures.is_empty(), "{} ledgers were not upgraded; run the command again", failures.len());
    registration.context("the list of ledgers may be incomplete; run the command again")
}

/// Returns false if every remaining partition of `ledger` has the code `code_hash` already. It fails at once for one of
/// `unavailable_shards`, and adds the shards that give no answer.
async fn upgrade_ledger(
    administration: &Administration,
    ledger: &LedgerEntry,
    code_hash: &str,
    unavailable_shards: &RefCell<BTreeSet<ShardId>>,
) -> Result<bool> {
    let describe_vat = async |vat: VatId| {
        let check_shards =
            || match [ShardId::ROOT, vat.shard()].iter().find(|shard| unavailable_shards.borrow().contains(shard)) {
                Some(shard) => Err(anyhow!("shard {shard} is unavailable")),
                None => Ok(()),
            };
        check_shards()?;
        let mut call = pin!(administration.describe_vat(vat.0));
        if let Ok(answer) = timeout(ANSWER_TIMEOUT, &mut call).await {
            return Ok(answer);
        }
        check_shards()?;
        // Every call passes through the root shard, whose outage may have delayed this one.
        let mut silent_shard = ShardId::ROOT;
        if timeout(ANSWER_TIMEOUT, administration.list_stale_shards()).await.is_ok() {
            match timeout(ANSWER_TIMEOUT, call).await {
                Ok(answer) => return Ok(answer),
                Err(_) => silent_shard = vat.shard(),
            }
        }
        unavailable_shards.borrow_mut().insert(silent_shard);
        bail!("shard {silent_shard} is unavailable")
    };
    // The result is `None` for a partition that its shard has lost.
    let is_current = async |vat: VatId| match describe_vat(vat).await? {
        Err(error) if vat.is_partition() && error.status() == Some(Status::VatDeleted) => Ok(None),
        description => anyhow::Ok(Some(description?.code_hash.as_deref() == Some(code_hash))),
    };
    let wait_for_outage = async || loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        if let Err(error) = try_join_all(ledger.list_vats().map(describe_vat)).await {
            break error;
        }
    };
    let upgrade_vat = async |vat| {
        let upgrade = administration.upgrade_system_contract(vat, UpgradeOptions { code: Code::Hash(code_hash) });
        tokio::select! {
            result = upgrade => anyhow::Ok(result?),
            error = wait_for_outage() => Err(error.context("the upgrade may finish later")),
        }
    };
    let states = try_join_all(ledger.list_vats().map(is_current)).await?;
    let needs_upgrade = states.contains(&Some(false));
    if states.contains(&None) {
        for (vat, _) in ledger.list_vats().zip(states).filter(|(_, state)| *state == Some(false)) {
            // The upgrade of the first partition goes on to the others, and fails at a lost one.
            if let Err(error) = upgrade_vat(vat.0).await
                && is_current(vat).await? != Some(true)
            {
                return Err(error);
            }
        }
    } else if needs_upgrade {
        upgrade_vat(ledger.vat).await?;
    }
    Ok(needs_upgrade)
}
