//! `kenvat cluster declare-lost`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kenvat_client::{ClientError, Operator, Profile, Token};
use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::operator::{OperatorError, OperatorRequest};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::{NodeId, ShardId, WorkerId};

use super::count_replicas;
use super::node_selection::NodeSelection;
use crate::commands::node::read_join_token;
use crate::connection::{Authority, ConnectionArguments, create_operator};
use crate::known_nodes::extend_profile;

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm that the nodes' disks will never return, and that the other nodes' disks are intact
    #[arg(long, required = true)]
    yes: bool,
    #[command(flatten)]
    absent: AbsentNodes,
}

// The arguments of the commands that work without the control group.
#[derive(clap::Args)]
pub(super) struct AbsentNodes {
    /// File that holds the cluster's join token, which authorizes this command instead of the administrator token
    #[arg(long, value_name = "FILE")]
    join_token_file: PathBuf,
    #[command(flatten)]
    pub selection: NodeSelection,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Tells every other worker directly, because the control group may itself be waiting for the nodes. Returns their ids.
pub async fn declare_lost(arguments: &Arguments) -> Result<Vec<NodeId>> {
    let (operator, map) = connect_with_join_token(&arguments.absent).await?;
    let nodes = select_lost_nodes(&operator, &map, &arguments.absent.selection).await?;
    let workers =
        Vec::from_iter(map.members().filter(|other| !nodes.contains(&other.id)).flat_map(NodeRecord::workers));
    let mut unreachable_workers = Vec::new();
    let requests = workers.iter().map(|&worker| OperatorRequest::DeclareLost { worker, nodes: nodes.clone() });
    for (&worker, response) in workers.iter().zip(operator.send_to_workers(requests).await) {
        match response {
            Some(Ok(_)) => {}
            Some(Err(ClientError::Operator(OperatorError::Refused(reason)))) => bail!("{reason}"),
            _ => unreachable_workers.push(worker),
        }
    }
    ensure!(
        unreachable_workers.is_empty(),
        "node {} is fenced everywhere except on the unreachable workers {}; repeat this command when they are back, \
         or name their nodes too if those are lost",
        format_ids(&nodes),
        format_ids(unreachable_workers)
    );
    // The next command should see the nodes as removed. The control group may be waiting for other nodes, though.
    _ = tokio::time::timeout(REMOVAL_TIMEOUT, wait_until_removed(&operator, &nodes, &workers)).await;
    Ok(nodes)
}

async fn select_lost_nodes(operator: &Operator, map: &ClusterMap, selection: &NodeSelection) -> Result<Vec<NodeId>> {
    let records = selection.find_nodes(map)?;
    let statuses = operator.get_worker_statuses(records.iter().flat_map(|record| record.workers())).await;
    let running_nodes = BTreeSet::from_iter(statuses.iter().map(|status| status.worker.node()));
    let lost_nodes = Vec::from_iter(records.iter().map(|record| record.id).filter(|id| !running_nodes.contains(id)));
    // The replacements of a zone may have its name. They get replicas only after a declaration, which may have to be repeated.
    let is_repeated =
        records.iter().any(|record| record.state == NodeState::Removed && count_replicas(map, record.id) > 0);
    let is_replacement =
        |node| selection.is_zone() && !lost_nodes.is_empty() && (is_repeated || count_replicas(map, node) == 0);
    if let Some(node) = running_nodes.iter().find(|&&node| !is_replacement(node)) {
        ensure!(
            !selection.is_zone() || lost_nodes.is_empty(),
            "node {node} of that zone is running, and has replicas; instead of the zone, name which of its nodes {} are lost",
            format_ids(&lost_nodes)
        );
        bail!("node {node} is running; retire it with `kenvat cluster drain {node}` instead");
    }
    Ok(lost_nodes)
}

/// A profile only supplies the addresses, so `--cluster` can replace it.
pub(super) async fn connect_with_join_token(
    AbsentNodes { join_token_file: path, connection, .. }: &AbsentNodes,
) -> Result<(Operator, ClusterMap)> {
    let join_token = read_join_token(path)?;
    let addresses = match &connection.cluster[..] {
        [] => extend_profile(Profile::load(&connection.find_profile_path(Authority::Administrator)?)?).addresses,
        addresses => addresses.iter().map(ToString::to_string).collect(),
    };
    let ca_certificate = join_token.issue_certificate("localhost")?.ca_certificate_pem;
    let profile = Profile { addresses, token: None, ca_certificate };
    // During a rotation, the nodes may know only one of the secrets.
    for secret in join_token.derive_request_secrets() {
        let operator = create_operator(&profile, Token { shard: ShardId::ROOT, secret })?;
        match operator.get_cluster_map().await {
            Err(ClientError::InvalidProfile { .. } | ClientError::Operator(OperatorError::Unauthorized)) => {}
            result => return Ok((operator, result?.1)),
        }
    }
    bail!("{} is not the join token of the cluster at {}", path.display(), profile.addresses.join(", "))
}

async fn wait_until_removed(operator: &Operator, nodes: &[NodeId], workers: &[WorkerId]) -> Result<()> {
    loop {
        let (_, map) = operator.get_cluster_map().await?;
        if map.members().all(|member| !nodes.contains(&member.id))
            && (operator.get_worker_statuses(workers.iter().copied()).await.iter())
                .all(|status| status.map_version >= map.version)
        {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
