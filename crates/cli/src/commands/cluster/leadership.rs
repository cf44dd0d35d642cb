//! `kenvat cluster cordon`, `uncordon`, `maintenance` and `leader-zones`, which keep leaderships off some nodes.

use std::time::Duration;

use anyhow::Result;
use kenvat_client::{ClientError, Operator};
use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::problem::{format_duration, format_ids};
use kenvat_protocol::status::ReplicaRole;
use kenvat_protocol::{NodeId, ShardId};
use serde_json::json;

use super::node_selection::NodeSelection;
use super::print_node_state;
use crate::connection::ConnectionArguments;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct CordonArguments {
    #[command(flatten)]
    selection: NodeSelection,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct MaintenanceArguments {
    /// How long the maintenance lasts, such as 90s or 2h, up to 7 days
    #[arg(long = "for", value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// End the maintenance now
    #[arg(long, conflicts_with = "duration")]
    end: bool,
    #[command(flatten)]
    target: CordonArguments,
}

#[derive(clap::Args)]
pub struct LeaderZoneArguments {
    /// The zones whose nodes should lead
    #[arg(value_name = "ZONE", value_delimiter = ',', required_unless_present = "all")]
    zones: Vec<String>,
    /// Let the nodes of all zones lead, as in a new cluster
    #[arg(long, conflicts_with = "zones")]
    all: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl CordonArguments {
    async fn find_nodes(&self) -> Result<(Operator, Vec<NodeId>)> {
        let operator = self.connection.connect_operator()?;
        let map = operator.get_current_map().await?;
        let mut nodes = self.selection.find_nodes(&map)?;
        if self.selection.is_zone() && nodes.iter().any(|node| node.state != NodeState::Removed) {
            nodes.retain(|node| node.state != NodeState::Removed);
        }
        Ok((operator, nodes.into_iter().map(|node| node.id).collect()))
    }
}

pub async fn set_cordoned(arguments: &CordonArguments, is_cordoned: bool, output: Output) -> Result<()> {
    let (operator, nodes) = arguments.find_nodes().await?;
    operator.set_cordoned(&nodes, is_cordoned).await?;
    if is_cordoned {
        wait_for_handovers(&operator, &nodes, &arguments.connection, output).await?;
    }
    print_node_state(&nodes, if is_cordoned { "cordoned" } else { "uncordoned" }, output)
}

pub async fn set_maintenance(arguments: &MaintenanceArguments, output: Output) -> Result<()> {
    let (operator, nodes) = arguments.target.find_nodes().await?;
    operator.set_maintenance(&nodes, (!arguments.end).then_some(arguments.duration)).await?;
    if arguments.end {
        return print_node_state(&nodes, "out of maintenance", output);
    }
    wait_for_handovers(&operator, &nodes, &arguments.target.connection, output).await?;
    print_node_state(&nodes, &format!("in maintenance for {}", format_duration(arguments.duration)), output)
}

pub async fn set_leader_zones(arguments: &LeaderZoneArguments, output: Output) -> Result<()> {
    let operator = arguments.connection.connect_operator()?;
    operator.set_leader_zones(&arguments.zones).await?;
    let map = operator.get_current_map().await?;
    let other_nodes = map.members().filter(|node| !map.is_leader_zone(&node.descriptor.zone));
    wait_for_handovers(&operator, &Vec::from_iter(other_nodes.map(|node| node.id)), &arguments.connection, output)
        .await?;
    let zones = if arguments.all { "all".to_owned() } else { format_ids(&map.leader_zones) };
    output.print_result(&json!({ "leader_zones": map.leader_zones }), format!("Leader zones: {zones}"))
}

/// Waits until `nodes` lead only shards that no other node should lead, and names those.
async fn wait_for_handovers(
    operator: &Operator,
    nodes: &[NodeId],
    connection: &ConnectionArguments,
    output: Output,
) -> Result<()> {
    let progress = output.start_progress("Moving leaderships", None);
    let poll_leaders = async {
        loop {
            match operator.get_current_map().await {
                Err(error @ ClientError::Unavailable { .. }) => {
                    output.report_waiting_reason(&progress, error.to_string())
                }
                result => {
                    let map = result?;
                    let workers = map
                        .list_started_members()
                        .filter(|node| nodes.contains(&node.id))
                        .flat_map(NodeRecord::workers);
                    let statuses = operator.get_worker_statuses(workers).await;
                    let replicas = statuses
                        .iter()
                        .flat_map(|status| status.replicas.iter().map(|replica| (status.worker, replica)));
                    let (moving, staying): (Vec<_>, Vec<_>) = replicas
                        .filter(|(_, replica)| replica.role == ReplicaRole::Leader)
                        .partition(|(worker, replica)| has_better_leader(&map, replica.shard, worker.node()));
                    if moving.is_empty() {
                        return Ok(Vec::from_iter(staying.into_iter().map(|(_, replica)| replica.shard)));
                    }
                    let shards = format_ids(moving.into_iter().map(|(_, replica)| replica.shard));
                    progress.set_message(format!("Waiting until another replica leads shards {shards}"));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let kept_shards =
        connection.limit_duration(poll_leaders, "the leaderships move once their other replicas are available").await?;
    if !kept_shards.is_empty() {
        eprintln!(
            "warning: shards {} keep their leaders, since no other replica should lead either",
            format_ids(kept_shards)
        );
    }
    Ok(())
}

fn has_better_leader(map: &ClusterMap, shard: ShardId, leader: NodeId) -> bool {
    let replicas = map.get_placement(shard).into_iter().flat_map(|placement| &placement.replicas);
    let mut active_nodes =
        replicas.filter_map(|worker| map.get_node(worker.node())).filter(|node| node.state == NodeState::Active);
    active_nodes.any(|node| map.get_leader_exclusion(node.id) < map.get_leader_exclusion(leader))
}
