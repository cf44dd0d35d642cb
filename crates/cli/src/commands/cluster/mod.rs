//! `kenvat cluster`: creation, membership, credentials and repair.

mod events;
mod formation_record;
mod leadership;
mod ledger_registration;
mod lost_node;
mod node_selection;
mod orphaned_payouts;
pub(super) mod reconciliation;
mod resume;
mod time;
mod tokens;
mod upgrade;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kenvat_backup::{BackupStore, read_restore_settings};
use kenvat_client::ClientError;
use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeState, Placement};
use kenvat_protocol::operator::{ControlRequest, OperatorError, OperatorRequest};
use kenvat_protocol::problem::format_ids;
use serde_json::json;

use self::formation_record::{check_formation_record, save_formation_record};
use super::node::NodeArguments;
use crate::connection::{Authority, ConnectionArguments};
use crate::output::Output;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const FORMATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster's credentials and its founding node's data directory
    Create(CreateArguments),
    /// Wait until a new cluster's nodes have joined, then place its shards
    Form(ConnectionArguments),
    /// Move a node's replicas to other nodes, and wait until it holds none
    Drain(MemberArguments),
    /// Cancel a drain
    Activate(MemberArguments),
    /// Fence a drained node for good
    Remove(MemberArguments),
    /// Move the leaderships off some nodes, which keep their replicas
    Cordon(leadership::CordonArguments),
    /// Let cordoned nodes lead again
    Uncordon(leadership::CordonArguments),
    /// Move the leaderships off some nodes, and let them be down for a while without a rebuild
    Maintenance(leadership::MaintenanceArguments),
    /// Name the zones whose nodes should lead
    LeaderZones(leadership::LeaderZoneArguments),
    /// Fence unreachable nodes or a whole zone for good, so that shards stop waiting for them
    DeclareLost(lost_node::Arguments),
    /// Vouch for the running nodes' disks, so that shards stop waiting for nodes that may return later
    ResumeWithout(resume::Arguments),
    /// Add shards, for example after adding machines
    AddShards {
        /// The number of shards that the cluster should have in all
        #[arg(long, value_name = "COUNT")]
        total: u32,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Switch to the formats of the release that all nodes run; no node can go back afterwards
    FinalizeUpgrade(ConnectionArguments),
    /// Replace the administrator token, and end its sessions
    RotateAdminToken(tokens::AdminTokenArguments),
    /// Write a new join token and certificate authority, for two rolling restarts
    RotateJoinToken(tokens::JoinTokenArguments),
    /// Finish the repairs after a forced salvage, and list the payouts that have no hold
    Reconcile(reconciliation::Arguments),
    /// List the shards whose time is ahead of the nodes' clocks, and with --yes move it back
    ResetTime(time::Arguments),
    /// Print every administrative action, with the label of its token
    Events(events::Arguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// `kenvat cluster form` waits until this many nodes, on at least 3 machines, have joined
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(3..=4096))]
    nodes: u32,
    /// Shards that each worker of those nodes leads [default: 2 per kernel thread, or enough to grow to 12 nodes]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=64))]
    shards_per_worker: Option<u32>,
    /// Give the cluster the shards of this backup or archive, which `kenvat restore` then writes into it
    #[arg(long, value_name = "LOCATION", conflicts_with = "shards_per_worker")]
    restore_from: Option<String>,
    /// Directory for admin.toml, join-token and ca.pem
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
    #[command(flatten, next_help_heading = "Founding node")]
    founder: NodeArguments,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// The node's id, as `kenvat status` lists it
    node: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (member, state) = match &command {
        Command::Create(arguments) => return create_cluster(arguments, output).await,
        Command::Form(connection) => return form_cluster(connection, output).await,
        Command::FinalizeUpgrade(connection) => return upgrade::finalize_upgrade(connection, output).await,
        Command::RotateAdminToken(arguments) => return tokens::rotate_admin_token(arguments, output).await,
        Command::RotateJoinToken(arguments) => return tokens::rotate_join_token(arguments, output).await,
        Command::Reconcile(arguments) => return reconciliation::reconcile_cluster(arguments, output).await,
        Command::ResetTime(arguments) => return time::reset_time(arguments, output).await,
        Command::Events(arguments) => return events::run(arguments, output).await,
        Command::AddShards { total, connection } => {
            send_control_request(connection, ControlRequest::GrowShards { shard_count: *total }).await?;
            return output.print_result(&json!({ "shard_count": total }), format!("The cluster has {total} shards."));
        }
        Command::Drain(member) => drain_node(member, output).await.map(|()| (member, "drained"))?,
        Command::DeclareLost(arguments) => {
            return print_node_state(&lost_node::declare_lost(arguments).await?, "fenced", output);
        }
        Command::ResumeWithout(arguments) => return resume::resume_shards(arguments, output).await,
        Command::Cordon(arguments) => return leadership::set_cordoned(arguments, true, output).await,
        Command::Uncordon(arguments) => return leadership::set_cordoned(arguments, false, output).await,
        Command::Maintenance(arguments) => return leadership::set_maintenance(arguments, output).await,
        Command::LeaderZones(arguments) => return leadership::set_leader_zones(arguments, output).await,
        Command::Activate(member) => {
            member.connection.connect_operator()?.set_draining(NodeId(member.node), false).await?;
            (member, "active")
        }
        Command::Remove(member) => {
            send_control_request(&member.connection, ControlRequest::Remove(NodeId(member.node))).await?;
            (member, "removed")
        }
    };
    print_node_state(&[NodeId(member.node)], state, output)
}

fn print_node_state(nodes: &[NodeId], state: &str, output: Output) -> Result<()> {
    let text = match nodes {
        [node] => format!("Node {node} is {state}."),
        _ => format!("Nodes {} are {state}.", format_ids(nodes)),
    };
    output.print_result(&json!({ "node": nodes.first(), "nodes": nodes, "state": state }), text)
}

async fn create_cluster(arguments: &CreateArguments, output: Output) -> Result<()> {
    let CreateArguments { nodes, shards_per_worker, restore_from, output_directory, founder } = arguments;
    let config = founder.clone().load_config()?;
    let shards_per_worker = shards_per_worker.unwrap_or_else(|| config.choose_shards_per_worker(*nodes));
    let mut settings = ClusterSettings { initial_node_count: *nodes, shards_per_worker, restore: None };
    let (mut token_generation, mut formation_command) = (0, "cluster form".to_owned());
    if let Some(location) = restore_from {
        let (restore, generation) = read_restore_settings(&BackupStore::open(location)?).await?;
        settings.restore = Some(restore);
        (token_generation, formation_command) =
            (generation, format!("restore {location} <--keep-tokens|--revoke-tokens>"));
    }
    let credentials = kenvat_server::create_cluster(&config, settings, token_generation, output_directory)?;
    let (profile, token_file) = (credentials.admin_profile.display(), credentials.join_token_file.display());
    let text = format!(
        "Created the cluster. Keep {profile} and {token_file} secret.\n\
         Copy the join token to all {nodes} machines, and run on each, this one included:\n  \
         kenvat node --seed {} --join-token-file {token_file} --data-directory {}\n\
         Then, once:\n  kenvat {formation_command} --profile {profile}\n  kenvat status --wait --profile {profile}",
        credentials.seeds.join(","),
        config.data_directory.unwrap_or_default().display(),
    );
    output.print_result(&credentials, text)
}

async fn form_cluster(connection: &ConnectionArguments, output: Output) -> Result<()> {
    wait_for_formation(connection, output).await?;
    output.print_result(&json!({ "state": "formed" }), "The cluster is formed.")
}

pub(super) async fn wait_for_formation(connection: &ConnectionArguments, output: Output) -> Result<()> {
    let operator = connection.connect_operator()?;
    let progress = output.start_progress("Waiting for the founding node", None);
    let profile_path = connection.find_profile_path(Authority::Administrator)?;
    let known_addresses = crate::known_nodes::load_addresses(&connection.load_profile(Authority::Administrator)?.0);
    let request_formation = async {
        loop {
            let result = match operator.get_cluster_map().await {
                Ok((_, map)) => {
                    check_formation_record(&profile_path, known_addresses.clone(), &map)?;
                    operator.send_request(OperatorRequest::Control(ControlRequest::Form)).await.map(|_| map)
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(map) => {
                    // The last nodes may have joined since `map` was read.
                    let map = operator.get_cluster_map().await.map_or(map, |(_, map)| map);
                    // The profile may be in a read-only directory.
                    if let Err(error) = save_formation_record(&profile_path, &map) {
                        eprintln!("warning: {error:#}");
                    }
                    return Ok(());
                }
                Err(ClientError::Operator(OperatorError::Refused(reason))) => {
                    output.report_waiting_reason(&progress, reason)
                }
                Err(error @ ClientError::Unavailable { .. }) => {
                    output.report_waiting_reason(&progress, error.to_string())
                }
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(FORMATION_POLL_INTERVAL).await;
        }
    };
    let result = connection.limit_duration(request_formation, "the cluster is not known to be formed").await;
    result.with_context(|| progress.message())
}

async fn send_control_request(connection: &ConnectionArguments, request: ControlRequest) -> Result<()> {
    connection.connect_operator()?.send_request(OperatorRequest::Control(request)).await?;
    Ok(())
}

async fn drain_node(member: &MemberArguments, output: Output) -> Result<()> {
    let node = NodeId(member.node);
    let operator = member.connection.connect_operator()?;
    operator.set_draining(node, true).await?;
    let initial_count = count_replicas(&operator.get_current_map().await?, node);
    let progress = output.start_progress("Moving replicas", Some(initial_count));
    let wait_until_drained = async {
        let mut replica_count = initial_count;
        while replica_count > 0 {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            let map = match operator.get_current_map().await {
                Err(error @ ClientError::Unavailable { .. }) => {
                    output.report_waiting_reason(&progress, error.to_string());
                    continue;
                }
                result => result?,
            };
            let is_active = map.get_node(node).is_some_and(|record| record.state == NodeState::Active);
            ensure!(!is_active, "the drain of node {node} was cancelled by `kenvat cluster activate`");
            replica_count = count_replicas(&map, node);
            progress.set_position(initial_count.saturating_sub(replica_count));
        }
        Ok(())
    };
    member.connection.limit_duration(wait_until_drained, "the drain continues").await
}

fn count_replicas(map: &ClusterMap, node: NodeId) -> u64 {
    map.placements.iter().flat_map(Placement::members).filter(|worker| worker.node() == node).count() as u64
}
