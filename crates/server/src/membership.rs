//! The two ways to an identity: creating a cluster, which only an explicit command does, and joining one.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kenvat_client::{Client, ClientError, ClientOptions, Profile};
use kenvat_protocol::cluster::{ClusterSettings, NodeDescriptor};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::{NodeId, ShardId, Token, TokenHash};
use serde::Serialize;
use std::path::{Path, PathBuf};
use tracing::{info, warn};

use crate::data_directory::{DataDirectory, Identity, write_private_file};
use crate::{Address, DEFAULT_PORT, JoinToken, NodeConfig, TlsMaterial};

/// How often a node that waits for its seeds says so in its log.
const JOIN_WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The files that [`create_cluster`] wrote.
#[derive(Debug, Serialize)]
pub struct ClusterCredentials {
    pub admin_profile: PathBuf,
    pub join_token_file: PathBuf,
    pub ca_certificate: PathBuf,
    /// The founder's address, then the other seeds.
    pub seeds: Vec<String>,
}

/// Writes the identity of the founding node that `config` describes, and the cluster's credentials.
pub fn create_cluster(
    config: &NodeConfig,
    initial_node_count: u32,
    shards_per_worker: u32,
    output_directory: &Path,
) -> Result<ClusterCredentials> {
    let descriptor = describe_node(config)?;
    let credentials = ClusterCredentials {
        admin_profile: output_directory.join("admin.toml"),
        join_token_file: output_directory.join("join-token"),
        ca_certificate: output_directory.join("ca.pem"),
        seeds: [vec![descriptor.address.clone()], list_other_seeds(&config.seeds, &descriptor)].concat(),
    };
    for path in [&credentials.admin_profile, &credentials.join_token_file, &credentials.ca_certificate] {
        ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
    }

    let join_token = JoinToken::generate();
    let admin_token = Token { shard: ShardId::ROOT, secret: rand::random() };
    let ca_certificate = join_token.issue_certificate("localhost")?.ca_certificate_pem;
    let data_directory = DataDirectory::open(config.get_data_directory()?, join_token.derive_cluster_id())?;
    ensure!(data_directory.load_identity()?.is_none(), "the data directory already has an identity");

    // The credentials come first, so that no failure leaves a cluster that nobody can use.
    std::fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    write_private_file(&credentials.ca_certificate, ca_certificate.as_bytes())?;
    let profile = Profile { addresses: credentials.seeds.clone(), token: Some(admin_token), ca_certificate };
    profile.save(&credentials.admin_profile)?;
    write_private_file(&credentials.join_token_file, (join_token.expose_secret() + "\n").as_bytes())?;
    data_directory.save_identity(&Identity {
        cluster_id: join_token.derive_cluster_id(),
        node: NodeId::FOUNDER,
        initial_map: kenvat_node::create_founding_map(descriptor.clone()),
        descriptor,
        settings: ClusterSettings {
            admin_token_hash: admin_token.to_hash(),
            join_token_hash: TokenHash::from_secret(&join_token.derive_request_secret()),
            initial_node_count,
            shards_per_worker,
        },
    })?;
    Ok(credentials)
}

/// Asks `seeds` for an identity until one answers, and saves it.
pub(crate) fn join_cluster(
    seeds: &[Address],
    descriptor: NodeDescriptor,
    join_token: &JoinToken,
    tls_material: &TlsMaterial,
    data_directory: &DataDirectory,
) -> Result<Identity> {
    let addresses = list_other_seeds(seeds, &descriptor);
    ensure!(
        !addresses.is_empty(),
        "the data directory has no identity; set --seed to another node, or run `kenvat cluster create` for a new cluster"
    );
    info!(seeds = addresses.join(","), address = descriptor.address, "joining the cluster");
    let profile = Profile { addresses, token: None, ca_certificate: tls_material.ca_certificate_pem.clone() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let response = runtime.block_on(request_join(&profile, join_token, &descriptor));
    // Dropping the runtime would wait for the lookup of a seed whose name service is down.
    runtime.shutdown_background();
    let OperatorResponse::Joined { node, settings, map } = response.context("cannot join the cluster")? else {
        bail!("a seed answered the join request with another kind of response");
    };
    let identity =
        Identity { cluster_id: join_token.derive_cluster_id(), node, descriptor, settings, initial_map: map };
    data_directory.save_identity(&identity)?;
    Ok(identity)
}

async fn request_join(
    profile: &Profile,
    join_token: &JoinToken,
    descriptor: &NodeDescriptor,
) -> Result<OperatorResponse> {
    let options = ClientOptions { request_timeout: JOIN_WARNING_INTERVAL, ..ClientOptions::default() };
    let client = Client::connect_lazily(profile, options)?;
    loop {
        let request = OperatorRequest::Control(ControlRequest::Join(descriptor.clone()));
        match client.send_operator_request(join_token.derive_request_secret(), request).await {
            Err(ClientError::Unavailable { reason }) => warn!(reason, "still joining; check that a seed is running"),
            // The profile's certificate authority is derived from the join token.
            Err(ClientError::InvalidProfile { .. }) => bail!(
                "the join token does not belong to the cluster at {}; use that cluster's join-token file",
                profile.addresses.join(", ")
            ),
            result => return Ok(result?),
        }
    }
}

pub(crate) fn describe_node(config: &NodeConfig) -> Result<NodeDescriptor> {
    let port = config.listen_address.map_or(DEFAULT_PORT, |address| address.port());
    let address = config.address.clone().map_or_else(|| Address::discover(&config.seeds, port), Ok)?;
    Ok(NodeDescriptor {
        address: address.to_string(),
        machine: config.machine.clone().unwrap_or_else(|| address.host().to_owned()),
        worker_count: config.get_worker_count(),
    })
}

/// Refuses explicit settings that differ from those with which the node joined, because placement depends on them.
pub(crate) fn check_descriptor(stored: &NodeDescriptor, config: &NodeConfig) -> Result<()> {
    for (key, stored_value, configured_value) in [
        ("address", &stored.address, config.address.as_ref().map(Address::to_string)),
        ("machine", &stored.machine, config.machine.clone()),
        ("workers", &stored.worker_count.to_string(), config.workers.map(|count| count.to_string())),
    ] {
        if let Some(value) = configured_value.filter(|value| value != stored_value) {
            bail!(
                "{key} is {value}, but this node joined with {stored_value}; \
                 to change it, drain and remove the node, and start it with an empty data directory"
            );
        }
    }
    Ok(())
}

fn list_other_seeds(seeds: &[Address], descriptor: &NodeDescriptor) -> Vec<String> {
    seeds.iter().map(Address::to_string).filter(|seed| *seed != descriptor.address).collect()
}
