//! `kenvat cluster rotate-admin-token` and `rotate-join-token`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kenvat_client::{ClientError, Operator, Profile, Token};
use kenvat_protocol::cluster::{AdminToken, ClusterMap, NodeRecord};
use kenvat_protocol::operator::{ADMIN_TOKEN_LEASE, ControlRequest, OperatorError, OperatorRequest};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use serde_json::json;

use crate::commands::node::read_join_token;
use crate::connection::{Authority, ConnectionArguments, create_operator};
use crate::objects::describe_partial_failure;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct AdminTokenArguments {
    /// New file for the profile with the new token
    #[arg(long, value_name = "FILE")]
    output_profile: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct JoinTokenArguments {
    /// File that holds the cluster's current join token
    #[arg(long, value_name = "FILE")]
    join_token_file: PathBuf,
    /// Directory for join-token.transitional, join-token, ca.pem and admin.toml
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn rotate_admin_token(arguments: &AdminTokenArguments, output: Output) -> Result<()> {
    let AdminTokenArguments { output_profile, connection } = arguments;
    let path = output_profile.display();
    ensure!(!output_profile.exists(), "{path} exists; choose another --output-profile");
    let (profile, old_token) = connection.load_profile(Authority::Administrator)?;
    let old_operator = create_operator(&profile, old_token)?;
    let (_, map) = old_operator.get_cluster_map().await?;
    let token = Token { shard: ShardId::ROOT, secret: rand::random() };
    // The file comes first, so that no failure leaves a cluster whose token nobody has.
    profile.with_token(token).save(output_profile)?;

    let replace_token = async {
        let admin_token = AdminToken { generation: map.get_next_token_generation(), hash: token.to_hash() };
        match old_operator.send_request(OperatorRequest::Control(ControlRequest::RotateAdminToken(admin_token))).await {
            // The retry of a request that has taken effect carries a replaced token. The session below is the proof.
            Ok(_) | Err(ClientError::Operator(OperatorError::Unauthorized)) => {}
            Err(error) => return Err(error.into()),
        }
        let outdated_nodes = wait_for_propagation(&Operator { token, ..old_operator }, &map).await;
        // The root shard revokes the old token when it next gets a session request.
        let new_connection = ConnectionArguments { token: Some(token.expose_secret()), ..connection.clone() };
        let result = new_connection.run_in_session(Authority::Administrator, async |_| Ok(outdated_nodes)).await;
        result.map_err(|error| describe_partial_failure("the rotation was requested, but is not confirmed", error))
    };
    let result = connection.limit_duration(replace_token, "the rotation is not confirmed").await;
    let outdated_nodes = result.with_context(|| {
        format!("keep the old profile and {path}; `kenvat status` succeeds with the one that is valid")
    })?;

    let mut text = format!("The administrator token is replaced. The new one is in {path}.");
    if !outdated_nodes.is_empty() {
        let nodes = format_ids(&outdated_nodes);
        text += &format!(
            "\nNodes {nodes} gave no answer. Until they reach another node, they show the old token their health."
        );
    }
    output.print_result(&json!({ "profile": output_profile, "outdated_nodes": outdated_nodes }), text)
}

/// Waits until every worker of `map` has the token of `operator`, or the lease of its predecessor has ended everywhere. Returns
/// the nodes that are not known to have it.
async fn wait_for_propagation(operator: &Operator, map: &ClusterMap) -> BTreeSet<NodeId> {
    let mut workers: BTreeSet<WorkerId> = map.members().flat_map(NodeRecord::workers).collect();
    let (deadline, mut rotated_version) = (Instant::now() + ADMIN_TOKEN_LEASE, None);
    while !workers.is_empty() && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        // A worker with an old map answers too, if another one forwards the request.
        if rotated_version.is_none() {
            rotated_version = operator.get_cluster_map().await.ok().map(|(_, map)| map.version);
        }
        for status in operator.get_worker_statuses(workers.clone().into_iter()).await {
            if rotated_version.is_some_and(|version| status.map_version >= version) {
                workers.remove(&status.worker);
            }
        }
    }
    workers.into_iter().map(WorkerId::node).collect()
}

pub async fn rotate_join_token(arguments: &JoinTokenArguments, output: Output) -> Result<()> {
    let JoinTokenArguments { join_token_file, output_directory, connection } = arguments;
    let (profile, admin_token) = connection.load_profile(Authority::Administrator)?;
    let join_token = read_join_token(join_token_file)?;
    // A transitional token made from any other token would cut off each node that starts with it.
    let profile = Profile { ca_certificate: join_token.issue_certificate("localhost")?.ca_certificate_pem, ..profile };
    let verification = create_operator(&profile, admin_token)?.get_cluster_map().await;
    verification.with_context(|| format!("cannot verify that the cluster uses {}", join_token_file.display()))?;

    let files = kenvat_server::rotate_join_token(&join_token, admin_token, profile.addresses, output_directory)?;
    let text = format!(
        "Wrote the new credentials. The old join token stays valid until step 3 is complete.\n\
         1. Restart every node, one at a time, with {}.\n\
         2. Give every client {} as its certificate authority. {} has it already.\n\
         3. Restart every node, one at a time, with {}.",
        files.transitional_join_token_file.display(),
        files.credentials.ca_certificate.display(),
        files.credentials.admin_profile.display(),
        files.credentials.join_token_file.display(),
    );
    output.print_result(&files, text)
}
