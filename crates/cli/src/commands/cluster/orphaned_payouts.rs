//! The part of `kenvat cluster reopen-channels` that resolves and lists payouts without a hold.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse, OrphanedPayout, PayoutReport, PayoutRequest};
use serde::Serialize;

use super::channels::{Leaders, POLL_INTERVAL};
use crate::output::{escape_control_characters, format_table};

/// The payouts of some shards' ledgers.
#[derive(Default, Serialize)]
pub struct PayoutList {
    pub blocked_payouts: Vec<OrphanedPayout>,
    pub discarded_payouts: Vec<OrphanedPayout>,
}

impl Leaders {
    /// Repeats `request` until it has committed.
    async fn request_payouts(&self, shard: ShardId, request: PayoutRequest) -> Result<PayoutReport> {
        let create_request = |worker| OperatorRequest::Payouts { worker, shard, request: request.clone() };
        loop {
            match self.send_to_leader(shard, &create_request).await? {
                OperatorResponse::Payouts(report) if report.is_committed => return Ok(report),
                OperatorResponse::Payouts(_) => tokio::time::sleep(POLL_INTERVAL).await,
                _ => bail!("the response is not a report of payouts"),
            }
        }
    }

    /// Makes the ledgers of `shard` discard the payouts from `peers` that they cannot apply, and waits until none of
    /// those is blocked.
    pub async fn accept_losses(&self, shard: ShardId, peers: &BTreeSet<ShardId>) -> Result<()> {
        let request = PayoutRequest { accepted_peers: Vec::from_iter(peers.clone()), ..PayoutRequest::default() };
        let is_from_peer = |payout: &OrphanedPayout| peers.contains(&payout.sender.shard());
        while self.request_payouts(shard, request.clone()).await?.blocked.iter().any(is_from_peer) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn is_reset_due(&self, shard: ShardId) -> Result<bool> {
        Ok(self.request_payouts(shard, PayoutRequest::default()).await?.is_reset_due)
    }

    pub async fn record_reset(&self, shard: ShardId) -> Result<()> {
        let request = PayoutRequest { has_reset_partitions: true, ..PayoutRequest::default() };
        self.request_payouts(shard, request).await.map(drop)
    }

    pub async fn list_payouts(&self, shards: &BTreeSet<ShardId>) -> Result<PayoutList> {
        let mut list = PayoutList::default();
        for &shard in shards {
            let mut request = PayoutRequest::default();
            loop {
                let PayoutReport { blocked, discarded, .. } = self.request_payouts(shard, request.clone()).await?;
                if discarded.is_empty() {
                    list.blocked_payouts.extend(blocked);
                    break;
                }
                request.first_index += discarded.len() as u64;
                list.discarded_payouts.extend(discarded);
            }
        }
        Ok(list)
    }

    /// Ends the alarms of the discarded payouts in `list`.
    pub async fn acknowledge_payouts(&self, list: &PayoutList) -> Result<()> {
        for payouts in list.discarded_payouts.chunk_by(|left, right| left.ledger.shard() == right.ledger.shard()) {
            let request = PayoutRequest { acknowledged_count: payouts.len() as u64, ..PayoutRequest::default() };
            self.request_payouts(payouts[0].ledger.shard(), request).await?;
        }
        Ok(())
    }
}

impl PayoutList {
    pub fn is_empty(&self) -> bool {
        self.blocked_payouts.is_empty() && self.discarded_payouts.is_empty()
    }

    pub fn format_text(&self) -> String {
        if self.is_empty() {
            return String::new();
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
