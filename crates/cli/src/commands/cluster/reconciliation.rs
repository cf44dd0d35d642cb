//! `kenvat cluster reconcile`: the repairs that a cluster needs after the restore of a forced salvage. `kenvat restore` runs
//! them too. The salvage marks them as due in the state of each damaged shard, so they run until they have once completed.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt};
use kenvat_client::audit::{ANSWER_TIMEOUT, Completeness, LedgerAudit, audit_ledgers, list_ledgers, list_stale_shards};
use kenvat_client::objects::{Administration, LedgerEntry};
use kenvat_client::{ClientError, Reference, Status, retry_while_overloaded};
use kenvat_protocol::VatId;
use kenvat_protocol::operator::PayoutRequest;
use serde::Serialize;

use super::ledger_registration::{format_lost_ledgers, list_ledger_ids, register_unlisted_ledgers};
use super::orphaned_payouts::{Leaders, PayoutList};
use crate::commands::ledger::CONCURRENT_LEDGER_COUNT;
use crate::connection::{Authority, ConnectionArguments};
use crate::output::{Output, join_ids};

#[derive(clap::Args)]
pub struct Arguments {
    /// Discard the blocked payouts, and end the alarms of the listed ones
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Default, Serialize)]
pub struct LedgerRepairs {
    /// They no longer exist.
    lost_ledgers: BTreeSet<VatId>,
    /// Their audit has not shown them to be balanced.
    frozen_ledgers: BTreeSet<VatId>,
    balanced_count: Option<usize>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    repairs: LedgerRepairs,
    #[serde(flatten)]
    payouts: PayoutList,
}

impl LedgerRepairs {
    /// Runs the repairs if they are due. After an error, `self` has those that have completed.
    pub async fn run_if_due(&mut self, connection: &ConnectionArguments) -> Result<()> {
        let leaders = Leaders::discover(connection.connect_operator()?).await?;
        let reports = leaders.read_reports().await?;
        let damaged_shards = BTreeSet::from_iter(reports.iter().filter(|row| row.1.is_reset_due).map(|row| row.0));
        let repair_ledgers = async |root: &Reference| {
            let administration = &Administration(root.clone());
            if damaged_shards.is_empty() && list_stale_shards(administration).await?.is_empty() {
                return Ok(());
            }
            let old_ledgers = list_ledger_ids(administration).await?;
            let result = register_unlisted_ledgers(administration, connection).await;
            self.lost_ledgers = &old_ledgers - &list_ledger_ids(administration).await?;
            result?;
            reset_ledgers(administration).await?;
            self.freeze_unbalanced_ledgers(administration).await
        };
        let result = connection.run_in_session(Authority::Administrator, repair_ledgers).await;
        result.context("the ledgers are not all checked; keep clients away, and run `kenvat cluster reconcile`")?;
        let request = PayoutRequest { has_reset_partitions: true, ..PayoutRequest::default() };
        for shard in damaged_shards {
            leaders.request_payouts(shard, &request).await?;
        }
        Ok(())
    }

    async fn freeze_unbalanced_ledgers(&mut self, administration: &Administration) -> Result<()> {
        let audits: Vec<_> =
            audit_ledgers(administration, list_ledgers(administration).await?, Completeness::Required).collect().await;
        let (balanced_audits, other_audits): (Vec<_>, Vec<_>) =
            audits.iter().partition(|audit| audit.result.as_ref().is_ok_and(|(_, report)| report.is_balanced));
        let freeze_ledger = async |audit: &LedgerAudit| {
            let (ledger, shards) = (audit.vat, join_ids(&audit.unavailable_shards));
            ensure!(shards.is_empty(), "ledger {ledger} is on the unavailable shards {shards}");
            let freeze = retry_while_overloaded(|| administration.set_ledger_frozen(ledger.0, true));
            let result = tokio::time::timeout(ANSWER_TIMEOUT, freeze).await;
            Ok((ledger, result.with_context(|| format!("ledger {ledger} was not frozen within {ANSWER_TIMEOUT:?}"))?))
        };
        let mut results =
            futures_util::stream::iter(other_audits).map(&freeze_ledger).buffer_unordered(CONCURRENT_LEDGER_COUNT);
        while let Some((ledger, result)) = results.next().await.transpose()? {
            let ledgers = if check_existence(result)? { &mut self.frozen_ledgers } else { &mut self.lost_ledgers };
            ledgers.insert(ledger);
        }
        self.balanced_count = Some(balanced_audits.len());
        Ok(())
    }

    pub fn format_lines(&self) -> Vec<String> {
        let frozen_line = (!self.frozen_ledgers.is_empty()).then(|| {
            let ids = join_ids(&self.frozen_ledgers);
            format!("Frozen until `kenvat ledger unfreeze`, because they do not balance: ledgers {ids}.")
        });
        (self.balanced_count.map(|count| format!("{count} ledgers are balanced.")).into_iter())
            .chain(frozen_line)
            .chain(format_lost_ledgers(&self.lost_ledgers))
            .collect()
    }
}

/// Returns whether the ledger that has answered with `result` exists.
pub fn check_existence(result: Result<(), ClientError>) -> Result<bool, ClientError> {
    match result {
        Err(error) if error.status() == Some(Status::VatDeleted) => Ok(false),
        result => result.map(|()| true),
    }
}

/// Without this, a ledger's calls would wait for the messages that a shard has lost.
async fn reset_ledgers(administration: &Administration) -> Result<()> {
    let reset_ledger = async |ledger: LedgerEntry| {
        check_existence(retry_while_overloaded(|| administration.reset_partitions(ledger.vat)).await).map(drop)
    };
    let ledgers = futures_util::stream::iter(list_ledgers(administration).await?);
    Ok(ledgers.map(Ok).try_for_each_concurrent(CONCURRENT_LEDGER_COUNT, &reset_ledger).await?)
}

pub async fn reconcile_cluster(Arguments { yes, connection }: &Arguments, output: Output) -> Result<()> {
    let (leaders, mut repairs) = (Leaders::discover(connection.connect_operator()?).await?, LedgerRepairs::default());
    let list_payouts = async {
        if *yes {
            leaders.discard_blocked_payouts().await?;
        }
        repairs.run_if_due(connection).await?;
        leaders.list_payouts().await
    };
    let result = connection.limit_duration(list_payouts, "repeat the command").await;
    // No other record of the lost ledgers remains, so they are printed after an error too.
    let mut lines = repairs.format_lines();
    lines.extend(result.as_ref().ok().map(PayoutList::format_text));
    let (payouts, result) = match result {
        Ok(payouts) => (payouts, Ok(())),
        Err(error) if lines.is_empty() => return Err(error),
        Err(error) => (PayoutList::default(), Err(error)),
    };
    let report = Report { repairs, payouts };
    output.print_result(&report, lines.join("\n"))?;
    result?;
    if *yes {
        connection.limit_duration(leaders.acknowledge_payouts(&report.payouts), "the alarms may remain").await?;
    }
    ensure!(report.payouts.blocked_payouts.is_empty(), "some payouts are blocked; add --yes to discard them");
    Ok(())
}
