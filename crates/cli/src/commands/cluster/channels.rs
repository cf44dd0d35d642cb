//! `kenvat cluster reopen-channels`: accepts that a shard has lost committed state, and resumes its channels.

mod registry;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::audit::list_ledgers;
use kenvat_client::objects::Administration;
use kenvat_client::{ClientError, Operator, Reference, Status};
use kenvat_protocol::cluster::ERA_VERSION_COUNT;
use kenvat_protocol::operator::{ChannelPosition, ChannelRequest, OperatorError, OperatorRequest, OperatorResponse};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::replica_storage::get_era;
use kenvat_protocol::status::ReplicaRole;
use kenvat_protocol::{ShardId, VatId, WorkerId};
use kenvat_server::health::ClusterHealth;
use serde::Serialize;

use self::registry::RegistryChanges;
use super::data_loss::choose_era_term;
use super::orphaned_payouts::PayoutList;
use crate::commands::ledger_registration::list_ledger_ids;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::describe_partial_failure;
use crate::output::{Output, format_table};

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the command waits for the messages that one stopped channel has kept.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the command waits for every shard to have a leader, before it continues with those that do.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a command waits for groups to enter a new era.
pub const ERA_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REDIRECT_COUNT: usize = 250;
const MAX_CONCURRENT_CHANNEL_COUNT: usize = 64;
/// How often the status is read while the command waits for leaders, or for a step that a stopped channel may block.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(500);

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
    /// Waits briefly for the shards that have no leader, because leaderships move for a while after a restart.
    async fn discover(operator: Operator) -> Result<Self> {
        let start = Instant::now();
        loop {
            let (settings, map, statuses) = operator.get_cluster_status().await?;
            let health = ClusterHealth::diagnose(&settings, &map, &statuses);
            if health.shards.iter().all(|shard| shard.leader.is_some()) || start.elapsed() > ELECTION_TIMEOUT {
                return Ok(Self { operator, health });
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    pub fn find_leader(&self, shard: ShardId) -> Result<WorkerId> {
        let health = self.health.shards.get(shard.0 as usize);
        let leader = health.with_context(|| format!("the cluster has no shard {shard}"))?.leader;
        leader.with_context(|| format!("shard {shard} is unavailable; see `kenvat status`"))
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (1..self.health.shards.len() as u32).map(ShardId)
    }

    /// Follows a change of leader, as when a restarted node gets its leaderships back.
    pub async fn send_to_leader(
        &self,
        shard: ShardId,
        create_request: impl Fn(WorkerId) -> OperatorRequest,
    ) -> Result<OperatorResponse> {
        let mut result = self.operator.send_request(create_request(self.find_leader(shard)?)).await;
        let is_reachable =
            |id: &&WorkerId| self.health.nodes.iter().any(|node| node.node == id.node() && node.is_reachable);
        let replicas = self.health.shards[shard.0 as usize].replicas.iter().filter(is_reachable);
        for &worker in replicas.cycle().take(MAX_REDIRECT_COUNT) {
            if !matches!(result, Err(ClientError::Operator(OperatorError::Refused(_)))) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            result = self.operator.send_request(create_request(worker)).await;
        }
        result.context("repeat the command")
    }

    async fn send_request(&self, shard: ShardId, peer: ShardId, request: ChannelRequest) -> Result<ChannelPosition> {
        match self.send_to_leader(shard, |worker| OperatorRequest::Channel { worker, shard, peer, request }).await? {
            OperatorResponse::ChannelPosition(position) => Ok(position),
            _ => bail!("the response is not a channel position"),
        }
    }

    /// Returns the channels of `shard` that are stopped, or that would stop at their next use.
    async fn list_losses(&self, shard: ShardId) -> Result<Vec<ChannelLoss>> {
        let compare_positions = async |peer| {
            // Counters only grow, so in this order a message in flight does not resemble a loss.
            let peer_position = match self.find_leader(peer) {
                Ok(_) => Ok(self.send_request(peer, shard, ChannelRequest::GetPosition).await?),
                Err(error) => Err(error),
            };
            let position = self.send_request(shard, peer, ChannelRequest::GetPosition).await?;
            let has_loss = position.is_stopped || peer_position.as_ref().is_ok_and(|peer| position.is_behind(*peer));
            has_loss.then(|| anyhow::Ok(ChannelLoss::new(peer, position, peer_position?))).transpose()
        };
        let peers = self.list_shards().filter(|&peer| peer != shard);
        let losses = stream::iter(peers).map(&compare_positions).buffered(MAX_CONCURRENT_CHANNEL_COUNT);
        Ok(losses.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns one of `shards` that has stopped its channel with another of them, once there is one.
    async fn wait_for_stopped_shard(&self, shards: &BTreeSet<ShardId>) -> Result<ShardId> {
        shards.iter().try_for_each(|&shard| self.find_leader(shard).map(drop))?;
        let workers =
            BTreeSet::from_iter(shards.iter().flat_map(|shard| &self.health.shards[shard.0 as usize].replicas));
        loop {
            tokio::time::sleep(STATUS_INTERVAL).await;
            let statuses = self.operator.get_worker_statuses(workers.iter().map(|&&worker| worker)).await;
            for status in statuses.iter().flat_map(|status| &status.shards) {
                if shards.contains(&status.shard) && status.stopped_channels.iter().any(|peer| shards.contains(peer)) {
                    return Ok(status.shard);
                }
            }
        }
    }

    /// Without this, the ledgers with a partition on `shard` would wait for ever for the answers that it has lost. Adds
    /// each such ledger to `resets`.
    async fn reset_partitions(
        &self,
        administration: Administration,
        shard: ShardId,
        resets: &mut Resets,
    ) -> Result<()> {
        // A reset abandons the calls between partitions that are in progress.
        if !self.is_reset_due(shard).await? {
            return Ok(());
        }
        let mut first_error = None;
        for ledger in list_ledgers(&administration).await?.iter().filter(|ledger| ledger.partitions.is_some()) {
            // A reset passes from the root shard through every partition.
            let shards = BTreeSet::from_iter(ledger.list_vats().map(VatId::shard).chain([ShardId::ROOT]));
            if shards.contains(&shard) {
                tokio::select! {
                    result = administration.reset_partitions(ledger.vat) => match result {
                        Ok(()) => resets.reset_ledgers.push(VatId(ledger.vat)),
                        Err(error) if error.status() == Some(Status::VatDeleted) => {
                            resets.incomplete_ledgers.push(VatId(ledger.vat));
                        }
                        Err(error) => _ = first_error.get_or_insert(error.into()),
                    },
                    result = self.wait_for_stopped_shard(&shards) => match result {
                        Ok(blocking_shard) => _ = resets.blocking_shards.insert(blocking_shard),
                        Err(error) => _ = first_error.get_or_insert(error),
                    },
                }
            }
        }
        first_error.map_or(Ok(()), Err)?;
        self.record_reset(shard).await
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

    /// Makes every available group elect a leader in a new era, so that no disk with lost entries can replace later ones.
    /// A group can have lost entries without a stopped channel. The other groups take the era from the cluster map.
    async fn start_era(&self) -> Result<()> {
        let shards = self.list_shards().chain([ShardId::CONTROL]);
        let mut pending_shards = BTreeSet::from_iter(shards.filter(|&shard| self.find_leader(shard).is_ok()));
        let (start, mut chosen_term) = (Instant::now(), None);
        loop {
            let (_, _, statuses) = self.operator.get_cluster_status().await?;
            let era_term = *chosen_term.get_or_insert_with(|| choose_era_term(&statuses));
            let mut requests = Vec::new();
            for status in &statuses {
                for replica in status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Leader) {
                    let (worker, shard) = (status.worker, replica.shard);
                    if replica.term < era_term {
                        requests.push(OperatorRequest::AcceptDataLoss { worker, shard, era_term });
                    } else if shard != ShardId::CONTROL || status.map_version / ERA_VERSION_COUNT >= get_era(era_term) {
                        pending_shards.remove(&shard);
                    }
                }
            }
            if pending_shards.is_empty() {
                return Ok(());
            }
            ensure!(
                start.elapsed() < ERA_TIMEOUT,
                "no channel was reopened, because shards {} elected no leader within {ERA_TIMEOUT:?}; \
                 see `kenvat status`, and repeat the command",
                format_ids(&pending_shards)
            );
            self.operator.query_workers(requests.into_iter()).await;
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    async fn reopen_channels(&self, shard: ShardId, losses: &[ChannelLoss], peers: &BTreeSet<ShardId>) -> Result<()> {
        if !losses.is_empty() {
            self.start_era().await?;
        }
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

#[derive(Default, Serialize)]
struct Resets {
    reset_ledgers: Vec<VatId>,
    /// A shard has lost the creation of one of their partitions.
    incomplete_ledgers: Vec<VatId>,
    /// Their stopped channels hold up the other resets, which their own reopening repeats.
    blocking_shards: BTreeSet<ShardId>,
}

impl Resets {
    fn format_text(&self) -> String {
        let mut text = String::new();
        if !self.reset_ledgers.is_empty() {
            text += &format!("Reset the partitions of ledgers {}.\n", format_ids(&self.reset_ledgers));
        }
        if !self.incomplete_ledgers.is_empty() {
            let ledgers = format_ids(&self.incomplete_ledgers);
            text += &format!("Ledgers {ledgers} cannot be reset or audited, because they have lost a partition.\n");
        }
        if !self.blocking_shards.is_empty() {
            let shards = format_ids(&self.blocking_shards);
            text += &format!("Run this command for shards {shards} too; some partitioned ledgers wait until then.");
        }
        text
    }
}

#[derive(Serialize)]
struct Report {
    shard: ShardId,
    channels: Vec<ChannelLoss>,
    #[serde(flatten)]
    payouts: PayoutList,
    #[serde(flatten)]
    registry: RegistryChanges,
    #[serde(flatten)]
    resets: Resets,
}

pub async fn reopen_channels(arguments: &Arguments, output: Output) -> Result<()> {
    let (shard, leaders) =
        (ShardId(arguments.shard), Leaders::discover(arguments.connection.connect_operator()?).await?);
    leaders.find_leader(shard)?;
    let losses = leaders.list_losses(shard).await?;
    let mut peers = BTreeSet::from_iter(losses.iter().map(|loss| loss.peer));
    let own_payouts = leaders.list_payouts(&BTreeSet::from([shard])).await?;
    let is_intact = losses.is_empty() && own_payouts.is_empty();
    let intact_message = format!("shard {shard} has no stopped channel and no payout without a hold");
    // An interrupted command may have reopened the channels, and not reset the partitions.
    ensure!(!is_intact || arguments.yes, intact_message);
    peers.extend(own_payouts.blocked_payouts.iter().map(|payout| payout.sender.shard()));

    let (mut registry, mut resets) = (RegistryChanges::default(), Resets::default());
    let mut reopen_all = async || {
        // The command for another shard may have left checks in a stopped channel, which unlist ledgers once it reopens.
        let mut old_ledgers = None;
        if leaders.find_leader(ShardId::ROOT).is_ok() {
            let list_ids = async |root: &Reference| list_ledger_ids(&Administration(root.clone())).await;
            old_ledgers = Some(arguments.connection.run_in_session(Authority::Administrator, list_ids).await?);
        }
        leaders.reopen_channels(shard, &losses, &peers).await?;
        for loss in &losses {
            // A backlog that takes longer raises an alarm for the payouts that it contains.
            let backlogs = async {
                leaders.wait_for_backlog(shard, loss.peer).await?;
                leaders.wait_for_backlog(loss.peer, shard).await
            };
            tokio::time::timeout(BACKLOG_TIMEOUT, backlogs).await.unwrap_or(Ok(()))?;
        }
        let repair_ledgers = async |root: &Reference| {
            let administration = Administration(root.clone());
            registry = leaders.reconcile_registry(&administration, shard, old_ledgers).await?;
            leaders.reset_partitions(administration, shard, &mut resets).await
        };
        arguments.connection.run_in_session(Authority::Administrator, repair_ledgers).await.map_err(|error| {
            describe_partial_failure(
                "the channels are open, but some ledgers were not reset; repeat the command",
                error,
            )
        })?;
        leaders.list_payouts(&peers.iter().copied().chain([shard]).collect()).await
    };
    let result = if arguments.yes {
        arguments
            .connection
            .limit_duration(reopen_all(), "some channels may still be stopped; repeat the command")
            .await
    } else {
        Err(anyhow!("no channel was reopened; add --yes to accept these losses"))
    };
    let (payouts, result) = match result {
        Ok(_) if is_intact && !registry.has_changes() && resets.format_text().is_empty() => bail!(intact_message),
        Ok(payouts) => (payouts, Ok(())),
        Err(error) => (own_payouts, Err(error)),
    };
    // The counters are the only record of the loss, and reopening overwrites them, so they are printed after an error too.
    let mut sections =
        vec![format_losses(shard, &losses), payouts.format_text(), registry.format_text(), resets.format_text()];
    sections.retain(|section| !section.is_empty());
    let report = Report { shard, channels: losses, payouts, registry, resets };
    output.print_result(&report, sections.join("\n\n").trim_end())?;
    result?;
    arguments.connection.limit_duration(leaders.acknowledge_payouts(&report.payouts), "the alarm may remain").await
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
