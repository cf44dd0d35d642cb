//! Audits of many ledgers, as the command line and the web console report them.

use futures_util::{Stream, StreamExt, stream};
use serde_json::{Value, json};

use crate::ClientError;
use crate::json::convert_integer;
use crate::objects::{Administration, Auditor, audit_ledger};

const CONCURRENT_AUDIT_COUNT: usize = 64;

/// Returns the auditor facet of every ledger in the cluster.
pub async fn list_auditors(administration: &Administration) -> Result<Vec<Auditor>, ClientError> {
    let (mut auditors, mut cursor) = (Vec::new(), None);
    loop {
        let page = administration.list_ledgers(cursor).await?;
        auditors.extend(page.items.into_iter().map(|entry| entry.audit));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    Ok(auditors)
}

/// Yields one report for each of `auditors`, in their order.
pub fn build_reports(auditors: Vec<Auditor>) -> impl Stream<Item = Value> {
    stream::iter(auditors).map(build_report).buffered(CONCURRENT_AUDIT_COUNT)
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
