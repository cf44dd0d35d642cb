//! `kenvat audit`: recomputes each issuer's total from its purses and holds, while the cluster keeps serving.

use anyhow::{Result, ensure};
use futures_util::StreamExt;
use kenvat_client::Reference;
use kenvat_client::audit::{build_reports, list_auditors};
use kenvat_client::objects::{Administration, Auditor};
use serde_json::{Value, json};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, resolve_name};
use crate::output::{Output, format_records};

#[derive(clap::Args)]
pub struct Arguments {
    /// The name or ACCOUNT/NAME of a ledger's public facet, or for administrators its vat id [default: all ledgers]
    ledger: Option<VatSelector>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { ledger, connection }: Arguments, output: Output) -> Result<()> {
    let audit = async |root: &Reference| {
        let auditors = find_auditors(root, ledger.as_ref()).await?;
        let progress = output.start_progress("Auditing ledgers", Some(auditors.len() as u64));
        let reports = build_reports(auditors);
        Ok(reports.inspect(|_| progress.inc(1)).collect::<Vec<Value>>().await)
    };
    let authority = ledger.as_ref().map_or(Authority::Administrator, VatSelector::authority);
    let reports = connection.run_in_session(authority, audit).await?;

    let ledger_count = reports.len();
    let balanced_count = reports.iter().filter(|report| report["result"] == "balanced").count();
    let columns = ["vat", "name", "supply_total", "purse_total", "hold_total", "purse_count", "hold_count", "result"];
    output.print_result(
        &json!({ "ledger_count": ledger_count, "balanced_count": balanced_count, "ledgers": reports }),
        format!("{}\n{balanced_count} of {ledger_count} ledgers are balanced.", format_records(columns, &reports)),
    )?;
    ensure!(balanced_count == ledger_count, "the audit failed for {} ledgers", ledger_count - balanced_count);
    Ok(())
}

async fn find_auditors(root: &Reference, ledger: Option<&VatSelector>) -> Result<Vec<Auditor>> {
    if let Some(VatSelector::Name(name)) = ledger {
        return Ok(vec![Auditor(resolve_name(root, name).await?)]);
    }
    let mut auditors = list_auditors(&Administration(root.clone())).await?;
    if let Some(&VatSelector::Id(vat)) = ledger {
        auditors.retain(|auditor| auditor.0.vat().0 == vat);
        ensure!(!auditors.is_empty(), "vat {vat} is not a ledger");
    }
    Ok(auditors)
}
