//! Lists and discards the payouts that have no hold in their ledger.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::select_ok;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::{ClientError, Operator};
use kenvat_protocol::ShardId;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::operator::{
    OperatorError, OperatorRequest, OperatorResponse, OrphanedPayout, PayoutReport, PayoutRequest,
};
use serde::Serialize;

use crate::output::{escape_control_characters, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a shard may have no leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENT_SHARD_COUNT: usize = 16;

/// Sends requests to the leaders of the shards in `map`.
pub struct Leaders {
    operator: Operator,
    map: ClusterMap,
}

#[derive(Default, Serialize)]
pub struct PayoutList {
    pub blocked_payouts: Vec<OrphanedPayout>,
    pub discarded_payouts: Vec<OrphanedPayout>,
    /// How many of those each shard has reported, which need not be the home of their ledger.
    #[serde(skip)]
    discarded_counts: Vec<(ShardId, u64)>,
}

impl Leaders {
    pub async fn discover(operator: Operator) -> Result<Self> {
        Ok(Self { map: operator.get_cluster_map().await?.1, operator })
    }

    /// Repeats `request` until it has committed.
    pub async fn request_payouts(&self, shard: ShardId, request: &PayoutRequest) -> Result<PayoutReport> {
        let placement = self.map.get_placement(shard).with_context(|| format!("the cluster has no shard {shard}"))?;
        let start = Instant::now();
        loop {
            let requests = placement.members().map(|worker| {
                let request = OperatorRequest::Payouts { worker, shard, request: request.clone() };
                Box::pin(self.operator.send_request(request))
            });
            match select_ok(requests).await.map(|(response, _)| response) {
                Ok(OperatorResponse::Payouts(report)) if report.is_committed => return Ok(report),
                Ok(OperatorResponse::Payouts(_)) => {}
                Ok(_) => bail!("the response is not a report of payouts"),
                Err(error @ ClientError::Operator(OperatorError::Unauthorized)) => return Err(error.into()),
                Err(error) if start.elapsed() > LEADER_TIMEOUT => {
                    return Err(error).with_context(|| format!("shard {shard} is unavailable; see `kenvat status`"));
                }
                Err(_) => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the first page of each shard's report.
    pub async fn read_reports(&self) -> Result<Vec<(ShardId, PayoutReport)>> {
        let read_report = async |shard| Ok((shard, self.request_payouts(shard, &PayoutRequest::default()).await?));
        let shards = stream::iter((1..=self.map.shard_count()).map(ShardId));
        shards.map(&read_report).buffered(CONCURRENT_SHARD_COUNT).try_collect().await
    }

    /// Makes each ledger discard its blocked payouts, and the later ones without a hold from the same shards.
    pub async fn discard_blocked_payouts(&self) -> Result<()> {
        for (shard, mut report) in self.read_reports().await? {
            while !report.blocked.is_empty() {
                let senders = BTreeSet::from_iter(report.blocked.iter().map(|payout| payout.sender.shard()));
                let request = PayoutRequest { accepted_peers: Vec::from_iter(senders), ..PayoutRequest::default() };
                tokio::time::sleep(POLL_INTERVAL).await;
                report = self.request_payouts(shard, &request).await?;
            }
        }
        Ok(())
    }

    pub async fn list_payouts(&self) -> Result<PayoutList> {
        let mut list = PayoutList::default();
        for (shard, mut report) in self.read_reports().await? {
            let mut request = PayoutRequest::default();
            while !report.discarded.is_empty() {
                request.first_index += report.discarded.len() as u64;
                list.discarded_payouts.append(&mut report.discarded);
                report = self.request_payouts(shard, &request).await?;
            }
            list.discarded_counts.extend((request.first_index > 0).then_some((shard, request.first_index)));
            list.blocked_payouts.extend(report.blocked);
        }
        Ok(list)
    }

    /// Ends the alarms of the discarded payouts in `list`.
    pub async fn acknowledge_payouts(&self, list: &PayoutList) -> Result<()> {
        for &(shard, acknowledged_count) in &list.discarded_counts {
            self.request_payouts(shard, &PayoutRequest { acknowledged_count, ..PayoutRequest::default() }).await?;
        }
        Ok(())
    }
}

impl PayoutList {
    pub fn format_text(&self) -> String {
        if self.blocked_payouts.is_empty() && self.discarded_payouts.is_empty() {
            return "No payout lacks its hold.".to_owned();
        }
        let format_row = |state: &str, payout: &OrphanedPayout| {
            let OrphanedPayout { ledger, sender, method, holds, cause, .. } = payout;
            let holds = Vec::from_iter(holds.iter().map(|(purse, offer_key)| format!("{purse}/{offer_key}"))).join(" ");
            let [method, cause] = [method, cause].map(|text| escape_control_characters(text));
            [state.to_owned(), ledger.to_string(), sender.to_string(), method, holds, cause]
        };
        let blocked_rows = self.blocked_payouts.iter().map(|payout| format_row("blocked", payout));
        let rows = blocked_rows.chain(self.discarded_payouts.iter().map(|payout| format_row("discarded", payout)));
        format!(
            "{}\n\nThese payouts have no hold in their ledger, and move no units. A blocked one stops its sender's later ones.",
            format_table(["PAYOUT", "LEDGER", "SENDER", "METHOD", "PURSE/OFFER_KEY", "CAUSE"], rows)
        )
    }
}
