//! The two ways to an identity: creating a cluster, which only an explicit command does, and joining one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kenvat_client::{Client, ClientError, ClientOptions, Profile};
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeDescriptor, NodeRecord, normalize_zone};
use kenvat_protocol::operator::{ControlRequest, OperatorError, OperatorRequest, OperatorResponse};
use kenvat_protocol::versions::get_supported_versions;
use kenvat_protocol::{NodeId, ShardId, Token, WorkerId};
use serde::Serialize;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tracing::{info, warn};

use crate::data_directory::{DataDirectory, Identity, write_private_file};
use crate::{Address, DEFAULT_PORT, JoinToken, NodeConfig, TlsMaterial};

/// How often a joining node says why it waits, and chooses its seeds anew.
const JOIN_ATTEMPT_DURATION: Duration = Duration::from_secs(5);
/// How often a node repeats its join until the cluster is formed.
const FORMATION_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// How long a joining node waits for a member that may object to its id.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The files that [`create_cluster`] wrote.
#[derive(Debug, Serialize)]
pub struct ClusterCredentials {
    pub admin_profile: PathBuf,
    pub join_token_file: PathBuf,
    pub ca_certificate: PathBuf,
    /// The founder's address, then the other seeds.
    pub seeds: Vec<String>,
}

/// The files that [`rotate_join_token`] wrote.
#[derive(Debug, Serialize)]
pub struct RotatedCredentials {
    pub transitional_join_token_file: PathBuf,
    #[serde(flatten)]
    pub credentials: ClusterCredentials,
}

impl ClusterCredentials {
    /// Names the files, and fails if one exists.
    fn new(output_directory: &Path, seeds: Vec<String>) -> Result<Self> {
        let paths = ["admin.toml", "join-token", "ca.pem"].map(|name| output_directory.join(name));
        for path in &paths {
            ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
        }
        let [admin_profile, join_token_file, ca_certificate] = paths;
        Ok(Self { admin_profile, join_token_file, ca_certificate, seeds })
    }

    fn write_files(&self, join_token: &JoinToken, admin_token: Token) -> Result<()> {
        let ca_certificate = join_token.issue_certificate("localhost")?.ca_certificate_pem;
        let profile = Profile { addresses: self.seeds.clone(), token: Some(admin_token), ca_certificate };
        // This also creates the directory.
        profile.save(&self.admin_profile)?;
        write_private_file(&self.ca_certificate, profile.ca_certificate.as_bytes())?;
        write_join_token(&self.join_token_file, join_token)
    }
}

fn write_join_token(path: &Path, join_token: &JoinToken) -> Result<()> {
    write_private_file(path, (join_token.expose_secret() + "\n").as_bytes())
}

/// Writes the identity of the founding node that `config` describes, and the cluster's credentials.
/// `admin_token_generation` is zero, unless the token must replace one in a backup.
pub fn create_cluster(
    config: &NodeConfig,
    settings: ClusterSettings,
    admin_token_generation: u64,
    output_directory: &Path,
) -> Result<ClusterCredentials> {
    let descriptor = describe_node(config)?;
    let seeds = [vec![descriptor.address.clone()], list_other_seeds(&config.seeds, &descriptor)].concat();
    let credentials = ClusterCredentials::new(output_directory, seeds)?;

    let join_token = JoinToken::generate();
    let admin_token = Token { shard: ShardId::ROOT, secret: rand::random() };
    let data_directory = DataDirectory::open(config.get_data_directory()?, join_token.cluster_id())?;
    ensure!(data_directory.load_identity()?.is_none(), "the data directory already has an identity");

    let mut initial_map = kenvat_node::create_founding_map(descriptor.clone(), admin_token.to_hash());
    initial_map.admin_token.generation = admin_token_generation;

    // The credentials come first, so that no failure leaves a cluster that nobody can use.
    credentials.write_files(&join_token, admin_token)?;
    data_directory.save_identity(&Identity {
        cluster_id: join_token.cluster_id(),
        node: NodeId::FOUNDER,
        initial_map,
        descriptor,
        settings,
    })?;
    Ok(credentials)
}

impl NodeConfig {
    /// Returns the default for a cluster of `node_count` nodes like this one.
    pub fn choose_shards_per_worker(&self, node_count: u32) -> u32 {
        let worker_count = self.get_worker_count();
        kenvat_control::choose_shards_per_worker(node_count, worker_count, self.get_threads_per_worker(worker_count))
    }
}

/// Writes the successor of `join_token`, a transitional token, and the successor's certificate authority, alone and in a
/// profile with `admin_token` and `addresses`. No node is affected until it is started with one of the tokens.
pub fn rotate_join_token(
    join_token: &JoinToken,
    admin_token: Token,
    addresses: Vec<String>,
    output_directory: &Path,
) -> Result<RotatedCredentials> {
    let [transitional_token, next_token] = join_token.generate_successors()?;
    let credentials = ClusterCredentials::new(output_directory, addresses)?;
    credentials.write_files(&next_token, admin_token)?;
    let transitional_join_token_file = output_directory.join("join-token.transitional");
    write_join_token(&transitional_join_token_file, &transitional_token)?;
    Ok(RotatedCredentials { transitional_join_token_file, credentials })
}

/// Asks `seeds` for an identity until one answers for a formed cluster, and saves it.
pub(crate) fn join_cluster(
    config: &NodeConfig,
    descriptor: NodeDescriptor,
    join_token: &JoinToken,
    tls_material: &TlsMaterial,
    data_directory: &DataDirectory,
) -> Result<Identity> {
    let addresses = list_other_seeds(&config.seeds, &descriptor);
    ensure!(
        !addresses.is_empty(),
        "the data directory has no identity; set --seed to another node, or run `kenvat cluster create` for a new cluster"
    );
    info!(seeds = addresses.join(","), address = descriptor.address, "joining the cluster");
    let profile = Profile { addresses, token: None, ca_certificate: tls_material.ca_certificate_pem.clone() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let response = runtime.block_on(request_confirmed_join(profile, join_token, &descriptor));
    // Dropping the runtime would wait for the lookup of a seed whose name service is down.
    runtime.shutdown_background();
    let OperatorResponse::Joined { node, settings, map } = response.context("cannot join the cluster")? else {
        bail!("a seed answered the join request with another kind of response");
    };
    get_supported_versions().check_cluster_version(map.formats.required).map_err(anyhow::Error::msg)?;
    // Of several members with this address, only the directory shows which one has moved here.
    let is_stored = |record: &&NodeRecord| {
        record.descriptor.address == descriptor.address && data_directory.has_worker(WorkerId::new(record.id, 0))
    };
    let node = map.members().filter(is_stored).min_by_key(|record| record.id != node).map_or(node, |record| record.id);
    let descriptor = apply_settings(&map.get_node(node).context("the seed's map lacks this node")?.descriptor, config)?;
    let identity = Identity { cluster_id: join_token.cluster_id(), node, descriptor, settings, initial_map: map };
    data_directory.save_identity(&identity)?;
    Ok(identity)
}

/// Any seed recognizes a member by its address, even one that has missed the member's move or removal. If another node
/// objects, the join is repeated through that one.
async fn request_confirmed_join(
    mut profile: Profile,
    join_token: &JoinToken,
    descriptor: &NodeDescriptor,
) -> Result<OperatorResponse> {
    loop {
        let response = request_join(&profile, join_token, descriptor).await?;
        let OperatorResponse::Joined { node, map, .. } = &response else { return Ok(response) };
        let request =
            OperatorRequest::ConfirmJoin { node: *node, address: descriptor.address.clone(), map_version: map.version };
        let confirmations = FuturesUnordered::new();
        for address in list_witnesses(map, *node) {
            let witness_profile = Profile { addresses: vec![address], ..profile.clone() };
            confirmations.push(find_objection(witness_profile, join_token, &request));
        }
        let objections: Vec<Option<Vec<String>>> = confirmations.collect().await;
        let addresses = Vec::from_iter(objections.into_iter().flatten().flatten());
        if addresses.is_empty() {
            return Ok(response);
        }
        warn!(%node, objecting_nodes = addresses.join(","), "still joining; the seed's cluster map is outdated");
        profile.addresses = addresses;
        tokio::time::sleep(FORMATION_POLL_INTERVAL).await;
    }
}

/// Returns the addresses of the other nodes that share a shard with `node` or are in the control group. During the
/// formation there are none, because no node has an earlier process yet.
fn list_witnesses(map: &ClusterMap, node: NodeId) -> BTreeSet<String> {
    let shards = map.shards().filter(|(shard, placement)| {
        placement.is_initialized && (*shard == ShardId::CONTROL || placement.members().any(|id| id.node() == node))
    });
    let nodes = shards.flat_map(|(_, placement)| placement.members()).filter_map(|worker| map.get_node(worker.node()));
    nodes.filter(|record| record.id != node).map(|record| record.descriptor.address.clone()).collect()
}

/// Returns the addresses of `profile` if their node refuses `request`. A node that does not answer has no objection.
async fn find_objection(profile: Profile, join_token: &JoinToken, request: &OperatorRequest) -> Option<Vec<String>> {
    // The client would wait for a stopped node to start, or to end its own join.
    timeout(CONFIRMATION_TIMEOUT, TcpStream::connect(profile.addresses.first()?)).await.ok()?.ok()?;
    let options = ClientOptions { request_timeout: CONFIRMATION_TIMEOUT, ..ClientOptions::default() };
    let client = Client::connect_lazily(&profile, options).ok()?;
    for secret in join_token.derive_request_secrets() {
        match client.send_operator_request(secret, request.clone()).await {
            Err(ClientError::Operator(OperatorError::Unauthorized)) => {}
            Err(ClientError::Operator(OperatorError::Refused(_))) => return Some(profile.addresses),
            _ => break,
        }
    }
    None
}

async fn request_join(
    profile: &Profile,
    join_token: &JoinToken,
    descriptor: &NodeDescriptor,
) -> Result<OperatorResponse> {
    loop {
        // A new client chooses other seeds, in case the one that answered is a rolled-back founder that is cut off.
        let options = ClientOptions { request_timeout: JOIN_ATTEMPT_DURATION, ..ClientOptions::default() };
        match attempt_join(&Client::connect_lazily(profile, options)?, join_token, descriptor).await {
            Ok(OperatorResponse::AwaitingFormation) => info!("still joining; the cluster is not formed yet"),
            Err(ClientError::Unavailable { reason }) => warn!(reason, "still joining; check that a seed is running"),
            // The profile's certificate authority is derived from the join token.
            Err(ClientError::InvalidProfile { .. } | ClientError::Operator(OperatorError::Unauthorized)) => bail!(
                "the join token does not belong to the cluster at {}; use that cluster's current join-token file",
                profile.addresses.join(", ")
            ),
            result => return Ok(result?),
        }
    }
}

/// Repeats the join until the cluster is formed, for about [`JOIN_ATTEMPT_DURATION`].
async fn attempt_join(
    client: &Client,
    join_token: &JoinToken,
    descriptor: &NodeDescriptor,
) -> Result<OperatorResponse, ClientError> {
    let request = OperatorRequest::Control(ControlRequest::Join(descriptor.clone()));
    let deadline = Instant::now() + JOIN_ATTEMPT_DURATION;
    // During a rotation, the seed may know only one of the secrets.
    for secret in join_token.derive_request_secrets() {
        // A member that cannot run would count as a failed one.
        match client.send_operator_request(secret, OperatorRequest::CheckVersions(get_supported_versions())).await {
            Err(ClientError::Operator(OperatorError::Unauthorized)) => continue,
            result => _ = result?,
        }
        loop {
            match client.send_operator_request(secret, request.clone()).await {
                Ok(OperatorResponse::AwaitingFormation) if Instant::now() < deadline => {
                    tokio::time::sleep(FORMATION_POLL_INTERVAL).await;
                }
                Err(ClientError::Operator(OperatorError::Unauthorized)) => break,
                result => return result,
            }
        }
    }
    Err(ClientError::Operator(OperatorError::Unauthorized))
}

pub(crate) fn describe_node(config: &NodeConfig) -> Result<NodeDescriptor> {
    let port = config.listen_address.map_or(DEFAULT_PORT, |address| address.port());
    let address = config.address.clone().map_or_else(|| Address::discover(&config.seeds, port), Ok)?;
    let descriptor = NodeDescriptor {
        address: address.to_string(),
        worker_count: config.get_worker_count(),
        ..NodeDescriptor::default()
    };
    apply_settings(&descriptor, config)
}

/// Returns `stored` with the configured machine and zone, if any. Refuses another number of workers, because placements name them.
fn apply_settings(stored: &NodeDescriptor, config: &NodeConfig) -> Result<NodeDescriptor> {
    if let Some(count) = config.workers.filter(|count| count.get() != stored.worker_count) {
        bail!(
            "workers is {count}, but this node joined with {}; \
             to change it, drain and remove the node, and start it with an empty data directory",
            stored.worker_count
        );
    }
    ensure!(config.machine.as_deref() != Some(""), "machine must not be empty");
    let zone = config.zone.as_deref().map(normalize_zone);
    ensure!(zone.as_deref() != Some(""), "zone must not be empty");
    let descriptor = NodeDescriptor {
        machine: config.machine.as_ref().unwrap_or(&stored.machine).clone(),
        zone: zone.unwrap_or_else(|| stored.zone.clone()),
        ..stored.clone()
    };
    kenvat_control::check_location(&descriptor).map_err(anyhow::Error::msg)?;
    Ok(descriptor)
}

/// Returns the descriptor of a node that has joined, with its current address, machine and zone.
pub(crate) fn update_descriptor(identity: &Identity, config: &NodeConfig) -> Result<NodeDescriptor> {
    let stored = apply_settings(&identity.descriptor, config)?;
    let stored_address: Address = stored.address.parse()?;
    let is_member =
        |seed: &Address| identity.initial_map.members().any(|node| node.descriptor.address == seed.to_string());
    let address = match &config.address {
        Some(address) => address.clone(),
        // A foreign address alone may be that of a router that translates it. With unknown seeds, the cluster has moved.
        None if stored_address.is_foreign_ip() && !config.seeds.is_empty() && !config.seeds.iter().any(is_member) => {
            Address::discover(&config.seeds, stored_address.port())?
        }
        None => stored_address,
    };
    Ok(NodeDescriptor { address: address.to_string(), ..stored })
}

fn list_other_seeds(seeds: &[Address], descriptor: &NodeDescriptor) -> Vec<String> {
    seeds.iter().map(Address::to_string).filter(|seed| *seed != descriptor.address).collect()
}
