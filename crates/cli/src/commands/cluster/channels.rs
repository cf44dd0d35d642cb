//! `kenvat cluster reopen-channels`: accepts that a shard has lost committed state, and resumes its channels.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kenvat_client::audit::list_ledgers;
use kenvat_client::objects::Administration;
use kenvat_client::{Operator, Reference};
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::{ShardId, WorkerId};
use kenvat_server::health::ClusterHealth;
use serde::Serialize;

use super::orphaned_payouts::PayoutList;
use crate::connection::{Authority, ConnectionArguments};
use crate::output::{Output, format_table};

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the command waits for the messages that one stopped channel has kept.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The shard that has lost state, as `kenvat status` names it
    shard: u32,
    /// Accept that calls, payments and refunds between the shards may have run twice or never
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// The numbers of messages on which a stopped channel's two sides disagree.
#[derive(Serialize)]
struct ChannelLoss {
    peer: ShardId,
    /// From the peer. The shard had acknowledged them and has lost their effects, and the peer no longer has them.
    lost_incoming_count: u64,
    /// To the peer, which received them. The shard has lost the turns that sent them.
    forgotten_outgoing_count: u64,
    /// In the shard's outbox, with numbers that the peer has received. Each was delivered or reuses a number.
    discarded_outgoing_count: u64,
    #[serde(skip)]
    peer_position: ChannelPosition,
}

impl ChannelLoss {
    fn new(peer: ShardId, position: ChannelPosition, peer_position: ChannelPosition) -> Self {
        let last_discarded_sequence = position.last_sequence.min(peer_position.accepted_sequence);
        Self {
            peer,
            lost_incoming_count: peer_position.discarded_sequence.saturating_sub(position.accepted_sequence),
            forgotten_outgoing_count: peer_position.accepted_sequence.saturating_sub(position.last_sequence),
            discarded_outgoing_count: last_discarded_sequence.saturating_sub(position.discarded_sequence),
            peer_position,
        }
    }
}

/// Sends requests to the shards' leaders.
pub struct Leaders {
    pub operator: Operator,
    health: ClusterHealth,
}

impl Leaders {
    pub fn find_leader(&self, shard: ShardId) -> Result<WorkerId> {
        let health = self.health.shards.get(shard.0 as usize);
        let leader = health.with_context(|| format!("the cluster has no shard {shard}"))?.leader;
        leader.with_context(|| format!("shard {shard} is unavailable; see `kenvat status`"))
    }

    async fn send_request(&self, shard: ShardId, peer: ShardId, request: ChannelRequest) -> Result<ChannelPosition> {
        let request = OperatorRequest::Channel { worker: self.find_leader(shard)?, shard, peer, request };
        match self.operator.send_request(request).await.context("repeat the command")? {
            OperatorResponse::ChannelPosition(position) => Ok(position),
            _ => bail!("the response is not a channel position"),
        }
    }

    async fn reopen_channel(&self, shard: ShardId, loss: &ChannelLoss) -> Result<()> {
        let request = ChannelRequest::Reopen { peer_position: loss.peer_position };
        while self.send_request(shard, loss.peer, request).await?.is_stopped {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until `receiver` has the messages that `sender` has saved for it so far.
    async fn wait_for_backlog(&self, sender: ShardId, receiver: ShardId) -> Result<()> {
        let last_sequence = self.send_request(sender, receiver, ChannelRequest::GetPosition).await?.last_sequence;
        while self.send_request(receiver, sender, ChannelRequest::GetPosition).await?.accepted_sequence < last_sequence
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn reopen_channels(&self, shard: ShardId, losses: &[ChannelLoss], peers: &BTreeSet<ShardId>) -> Result<()> {
        // Either side can have a payout without a hold: the shard has lost the hold, or repeats a decision.
        self.accept_losses(shard, peers).await?;
        for &peer in peers {
            self.accept_losses(peer, &BTreeSet::from([shard])).await?;
        }
        for loss in losses {
            self.reopen_channel(shard, loss).await?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct Report {
    shard: ShardId,
    channels: Vec<ChannelLoss>,
    #[serde(flatten)]
    payouts: PayoutList,
}

pub async fn reopen_channels(arguments: &Arguments, output: Output) -> Result<()> {
    let (shard, operator) = (ShardId(arguments.shard), arguments.connection.connect_operator()?);
    let (settings, map, statuses) = operator.get_cluster_status().await?;
    let leaders = Leaders { operator, health: ClusterHealth::diagnose(&settings, &map, &statuses) };
    let leader = leaders.find_leader(shard)?;
    let led_shards = statuses.iter().filter(|status| status.worker == leader).flat_map(|status| &status.shards);
    let mut losses = Vec::new();
    for &peer in led_shards.filter(|status| status.shard == shard).flat_map(|status| &status.stopped_channels) {
        let position = leaders.send_request(shard, peer, ChannelRequest::GetPosition).await?;
        let peer_position = leaders.send_request(peer, shard, ChannelRequest::GetPosition).await?;
        losses.push(ChannelLoss::new(peer, position, peer_position));
    }
    let mut peers = BTreeSet::from_iter(losses.iter().map(|loss| loss.peer));
    let own_payouts = leaders.list_payouts(&BTreeSet::from([shard])).await?;
    ensure!(
        !losses.is_empty() || !own_payouts.is_empty(),
        "shard {shard} has no stopped channel and no payout without a hold"
    );
    peers.extend(own_payouts.blocked_payouts.iter().map(|payout| payout.sender.shard()));

    let reopen_all = async || {
        leaders.reopen_channels(shard, &losses, &peers).await?;
        for loss in &losses {
            // A backlog that takes longer raises an alarm for the payouts that it contains.
            let backlogs = async {
                leaders.wait_for_backlog(shard, loss.peer).await?;
                leaders.wait_for_backlog(loss.peer, shard).await
            };
            tokio::time::timeout(BACKLOG_TIMEOUT, backlogs).await.unwrap_or(Ok(()))?;
        }
        arguments
            .connection
            .run_in_session(Authority::Administrator, async |root| reset_partitions(root, shard).await)
            .await?;
        leaders.list_payouts(&peers.iter().copied().chain([shard]).collect()).await
    };
    let result = if arguments.yes {
        arguments.connection.limit_duration(reopen_all(), "some channels may still be stopped").await
    } else {
        Err(anyhow!("no channel was reopened; add --yes to accept these losses"))
    };
    let (payouts, result) = match result {
        Ok(payouts) => (payouts, Ok(())),
        Err(error) => (own_payouts, Err(error)),
    };
    // The counters are the only record of the loss, and reopening overwrites them, so they are printed after an error too.
    let text = format!("{}\n\n{}", format_losses(shard, &losses), payouts.format_text());
    let report = Report { shard, channels: losses, payouts };
    output.print_result(&report, text.trim_start())?;
    result?;
    arguments.connection.limit_duration(leaders.acknowledge_payouts(&report.payouts), "the alarm may remain").await
}

/// Without this, the ledgers with a partition on `shard` would wait for ever for the answers that it has lost.
async fn reset_partitions(root: &Reference, shard: ShardId) -> Result<()> {
    let administration = Administration(root.clone());
    for ledger in list_ledgers(&administration).await? {
        if ledger.partitions.is_some() && ledger.list_vats().any(|vat| vat.shard() == shard) {
            administration.reset_partitions(ledger.vat).await?;
        }
    }
    Ok(())
}

fn format_losses(shard: ShardId, losses: &[ChannelLoss]) -> String {
    if losses.is_empty() {
        return String::new();
    }
    let rows = losses.iter().map(|loss| {
        [loss.peer.0.into(), loss.lost_incoming_count, loss.forgotten_outgoing_count, loss.discarded_outgoing_count]
            .map(|number| number.to_string())
    });
    format!(
        "{}\n\n\
         LOST: messages from the peer whose effects on shard {shard} are gone.\n\
         FORGOTTEN: messages that the peer received from turns that shard {shard} has lost, and may run again.\n\
         DISCARDED: waiting messages whose numbers the peer has already received; they are not sent.\n\
         Reopening restores none of them: a call may stay unanswered, and a swap may pay one side or pay twice.",
        format_table(["PEER", "LOST", "FORGOTTEN", "DISCARDED"], rows)
    )
}
