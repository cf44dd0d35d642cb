//! `kenvat cluster declare-lost`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kenvat_client::{ClientError, Operator, Profile, Token};
use kenvat_protocol::cluster::{ClusterMap, NodeRecord};
use kenvat_protocol::operator::{OperatorError, OperatorRequest};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::{NodeId, ShardId, WorkerId};

use super::MemberArguments;
use crate::commands::node::read_join_token;
use crate::connection::{Authority, create_operator};
use crate::known_nodes::extend_profile;

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm that the node's disk will never return, and that the other nodes' disks are intact
    #[arg(long, required = true)]
    yes: bool,
    /// File that holds the cluster's join token, which authorizes this command instead of the administrator token
    #[arg(long, value_name = "FILE")]
    join_token_file: PathBuf,
    #[command(flatten)]
    pub member: MemberArguments,
}

/// Tells every other worker directly, because the control group may itself be waiting for the node.
pub async fn declare_lost(arguments: &Arguments) -> Result<()> {
    let node = NodeId(arguments.member.node);
    let (operator, map) = connect_with_join_token(arguments).await?;
    let record = map.get_node(node).with_context(|| format!("the cluster has no node {node}"))?;
    ensure!(
        operator.get_worker_statuses(record.workers()).await.is_empty(),
        "node {node} is running; retire it with `kenvat cluster drain {node}` instead"
    );
    let workers: Vec<WorkerId> = map.members().filter(|other| other.id != node).flat_map(NodeRecord::workers).collect();
    let responses =
        operator.send_to_workers(workers.iter().map(|&worker| OperatorRequest::DeclareLost { worker, node })).await;
    for response in &responses {
        if let Some(Err(ClientError::Operator(OperatorError::Refused(reason)))) = response {
            bail!("{reason}");
        }
    }
    let unanswered = workers.iter().zip(responses).filter(|(_, response)| !matches!(response, Some(Ok(_))));
    let unreachable_workers = Vec::from_iter(unanswered.map(|(worker, _)| worker));
    ensure!(
        unreachable_workers.is_empty(),
        "node {node} is fenced everywhere except on the unreachable workers {}; repeat this command when they are back",
        format_ids(unreachable_workers)
    );
    // The next command should see the node as removed. The control group may be waiting for other nodes, though.
    _ = tokio::time::timeout(REMOVAL_TIMEOUT, wait_until_removed(&operator, node, &workers)).await;
    Ok(())
}

/// A profile only supplies the addresses, so `--cluster` can replace it.
async fn connect_with_join_token(arguments: &Arguments) -> Result<(Operator, ClusterMap)> {
    let (connection, path) = (&arguments.member.connection, &arguments.join_token_file);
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

async fn wait_until_removed(operator: &Operator, node: NodeId, workers: &[WorkerId]) -> Result<()> {
    loop {
        let (_, map) = operator.get_cluster_map().await?;
        if map.members().all(|member| member.id != node)
            && (operator.get_worker_statuses(workers.iter().copied()).await.iter())
                .all(|status| status.map_version >= map.version)
        {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
