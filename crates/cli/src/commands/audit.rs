//! `kenvat audit`: recomputes each issuer's total from its purses and holds, while the cluster keeps serving.

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use kenvat_client::audit::{
    AuditResult, AuditSummary, Completeness, LedgerAudit, audit_facet, audit_ledgers, list_ledgers, list_stale_shards,
};
use kenvat_client::objects::{Administration, Auditor, Purse};
use kenvat_client::{ClientError, Reference, Status};
use serde_json::json;

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, check_no_stale_shard, resolve_ledger_object, select_ledgers};
use crate::output::{Output, format_records};
use crate::vat_listing::list_available_vats;

#[derive(clap::Args)]
pub struct Arguments {
    /// The name or ACCOUNT/NAME of a ledger's public facet, mint or purse, or for administrators its vat id [default: all ledgers]
    ledger: Option<VatSelector>,
    /// While shards are unavailable, print the sums of the others instead of waiting. They cannot show that a ledger is balanced
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { ledger, partial, connection }: Arguments, output: Output) -> Result<()> {
    let completeness = if partial { Completeness::Optional } else { Completeness::Required };
    let authority = ledger.as_ref().map_or(Authority::Administrator, VatSelector::authority);
    let audit_selection = async |root: &Reference| {
        let stale_shards =
            if ledger.is_none() { list_stale_shards(&Administration(root.clone())).await? } else { Vec::new() };
        Ok((stale_shards, run_audits(root, ledger.as_ref(), completeness, output).await?))
    };
    let (stale_shards, audits) = connection.run_in_session(authority, audit_selection).await?;

    let (summary, reports) = (
        AuditSummary::from_audits(&audits).with_stale_shards(&stale_shards),
        Vec::from_iter(audits.iter().map(LedgerAudit::to_json)),
    );
    let columns = ["vat", "name", "supply_total", "purse_total", "hold_total", "purse_count", "hold_count", "result"];
    let table = format_records(columns, &reports);
    let mut document = json!(summary);
    (document["ledger_count"], document["ledgers"]) = (audits.len().into(), reports.into());
    output.print_result(
        &document,
        format!("{table}\n{} of {} ledgers are balanced.", summary.balanced_count, audits.len()),
    )?;

    let AuditSummary { result, unbalanced_count, unchecked_count, unavailable_shards, .. } = summary;
    let shards = Vec::from_iter(unavailable_shards.iter().map(ToString::to_string)).join(", ");
    let cause = if shards.is_empty() { String::new() } else { format!("; unavailable shards: {shards}") };
    match result {
        AuditResult::Balanced => Ok(()),
        AuditResult::Incomplete => {
            check_no_stale_shard(&stale_shards).context("the audit is incomplete")?;
            bail!("the audit is incomplete: {unchecked_count} ledgers were not checked{cause}")
        }
        AuditResult::Unbalanced => {
            bail!("{unbalanced_count} ledgers are unbalanced, and {unchecked_count} were not checked{cause}")
        }
    }
}

async fn run_audits(
    root: &Reference,
    ledger: Option<&VatSelector>,
    completeness: Completeness,
    output: Output,
) -> Result<Vec<LedgerAudit>> {
    if let Some(VatSelector::Name(name)) = ledger {
        let reference = resolve_ledger_object(root, name).await?;
        let mut audit = audit_facet(&Auditor(reference.clone()), completeness).await;
        // A mint or a purse cannot audit, but gives the facet that can.
        if audit.result.as_ref().is_err_and(|error| error.status() == Some(Status::UnknownMethod))
            && let Ok(ledger) = Purse(reference).get_ledger().await
        {
            audit = audit_facet(&Auditor(ledger.0), completeness).await;
        }
        // A reference does not tell its shard, and an audit needs all shards, so this probes all. The token may not permit that.
        if audit.unavailable_shards.is_empty()
            && matches!(audit.result, Err(ClientError::Unavailable { .. }))
            && let Ok((_, unavailable_shards)) = list_available_vats(root, None, 1).await
        {
            audit.unavailable_shards.extend(unavailable_shards);
        }
        return Ok(vec![audit]);
    }
    let administration = Administration(root.clone());
    let vat = if let Some(&VatSelector::Id(vat)) = ledger { Some(vat) } else { None };
    let ledgers = select_ledgers(list_ledgers(&administration).await?, vat)?;
    let progress = output.start_progress("Auditing ledgers", Some(ledgers.len() as u64));
    Ok(audit_ledgers(&administration, ledgers, completeness).inspect(|_| progress.inc(1)).collect().await)
}
