//! `kenvat audit`: recomputes each issuer's total from its purses and holds, while the cluster keeps serving.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use kenvat_client::json::convert_integer;
use kenvat_client::objects::{Administration, Auditor, audit_ledger};
use kenvat_client::{ClientError, Reference};
use serde_json::{Value, json};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, resolve_name};
use crate::output::{Output, format_records};

const CONCURRENT_AUDIT_COUNT: usize = 64;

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
        let reports = stream::iter(auditors).map(build_report).buffered(CONCURRENT_AUDIT_COUNT);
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
    let (mut auditors, mut cursor) = (Vec::new(), None);
    loop {
        let page = Administration(root.clone()).list_ledgers(cursor).await?;
        auditors.extend(page.items.into_iter().map(|entry| entry.audit));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    if let Some(&VatSelector::Id(vat)) = ledger {
        auditors.retain(|auditor| auditor.0.vat().0 == vat);
        ensure!(!auditors.is_empty(), "vat {vat} is not a ledger");
    }
    Ok(auditors)
}

/// One ledger's error goes into its own row, so that it does not hide the other results.
async fn build_report(auditor: Auditor) -> Value {
    let vat = convert_integer(auditor.0.vat().0);
    let report = async {
        let (info, report) = tokio::try_join!(auditor.get_info(), audit_ledger(&auditor.0))?;
        Ok::<_, ClientError>(json!({
            "vat": vat,
            "name": info.name,
            "supply_total": convert_integer(report.supply_total),
            "purse_total": convert_integer(report.purse_total),
            "hold_total": convert_integer(report.hold_total),
            "purse_count": report.purse_count,
            "hold_count": report.hold_count,
            "result": if report.is_balanced { "balanced" } else { "unbalanced" },
        }))
    };
    report.await.unwrap_or_else(|error| json!({ "vat": vat, "result": format!("error: {error}") }))
}
