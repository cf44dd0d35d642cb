//! Recovery from losses beyond the fault model: `backup collect`, `backup salvage` and the restore into a new cluster.

mod authority;
mod detection;
mod forced;
mod intact;

use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use kenvat_client::Reference;
use kenvat_client::objects::Home;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::{Value, json};

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, find_disjoint_shard,
    with_timeout,
};

/// The offers of a test with this timeout expire as soon as its salvage is restored.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3600);

/// Returns a cluster, a shard that shares no node with the account's home, and its nodes.
async fn start_with_remote_shard() -> Result<(Fixture, ShardId, Vec<usize>)> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    Ok((fixture, shard, node_indexes))
}

/// A message that is unacknowledged in a copy of a directory would be sent again after a rollback to that copy.
async fn wait_for_acknowledgments() {
    tokio::time::sleep(Duration::from_secs(4)).await;
}

fn save_data_copies(fixture: &Fixture, node_indexes: &[usize]) -> Result<()> {
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))
}

fn kill_all_nodes(fixture: &Fixture) -> Result<()> {
    (0..fixture.cluster.node_count()).try_for_each(|node_index| fixture.cluster.kill_node(node_index))
}

/// Leaves all nodes stopped.
fn roll_back_nodes(fixture: &Fixture, node_indexes: &[usize]) -> Result<()> {
    kill_all_nodes(fixture)?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.roll_back_node(node_index))
}

fn restart_all_nodes(fixture: &Fixture) -> Result<()> {
    (0..fixture.cluster.node_count()).try_for_each(|node_index| fixture.cluster.restart_node(node_index))
}

fn build_collect_command(fixture: &Fixture, node_indexes: impl IntoIterator<Item = usize>) -> Command {
    let mut command = build_command(fixture.cluster.directory(), "backup collect collection");
    command.args(node_indexes.into_iter().map(|node_index| fixture.cluster.get_data_directory(node_index)));
    command
}

/// Kills all nodes, and collects the directories that exist.
fn collect_all_nodes(fixture: &Fixture) -> Result<Value> {
    kill_all_nodes(fixture)?;
    let has_directory = |&node_index: &usize| fixture.cluster.get_data_directory(node_index).exists();
    build_collect_command(fixture, (0..fixture.cluster.node_count()).filter(has_directory)).get_json()
}

fn build_salvage_command(fixture: &Fixture, flags: &str) -> Command {
    build_command(fixture.cluster.directory(), &format!("backup salvage salvaged --from collection {flags}"))
}

/// Returns the flag that names the nodes at `node_indexes` as lost.
fn format_lost_nodes(fixture: &Fixture, node_indexes: &[usize]) -> String {
    let mut nodes =
        Vec::from_iter(node_indexes.iter().filter_map(|&node_index| fixture.cluster.get_node_id(node_index)));
    nodes.sort();
    format!("--without {}", Vec::from_iter(nodes.iter().map(ToString::to_string)).join(","))
}

fn start_empty_cluster(fixture: &Fixture) -> Result<LocalCluster> {
    LocalCluster::start(LocalClusterOptions {
        workers_per_node: Some(1),
        restore_location: Some(fixture.cluster.directory().join("salvaged").display().to_string()),
        clock_offset_us: 2 * OFFER_TIMEOUT.as_micros() as i64,
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    })
}

fn build_restore_command(fixture: &Fixture, cluster: &LocalCluster) -> Command {
    let mut command = fixture.build_admin_command("restore salvaged --keep-tokens");
    command.env("KENVAT_PROFILE", cluster.admin_profile_path());
    command
}

/// Returns a new cluster at other addresses, and the output of its restore.
async fn restore_salvage(fixture: &Fixture) -> Result<(Fixture, Value)> {
    let (cluster, token) = (start_empty_cluster(fixture)?, fixture.token);
    let output = build_restore_command(fixture, &cluster).get_json()?;
    let client = connect_client(&cluster)?;
    let home = Home(with_timeout(client.open_session(&token)).await??.root());
    Ok((Fixture { cluster, client, home, token }, output))
}

async fn force_salvage(fixture: &Fixture) -> Result<(Fixture, Value)> {
    collect_all_nodes(fixture)?;
    build_salvage_command(fixture, "--force").assert_prints("These shards have lost confirmed turns");
    restore_salvage(fixture).await
}

/// Spawns a counter with the name `counter`.
async fn spawn_counter(fixture: &Fixture, shard: Option<ShardId>) -> Result<Reference> {
    let counter = fixture.spawn_vat(COUNTER, shard).await?;
    fixture.home.set_reference("counter", &counter).await?;
    Ok(counter)
}

async fn add_to_counter(fixture: &Fixture, amount: u64) -> Result<Value> {
    call_method(&with_timeout(fixture.home.get_reference("counter")).await??, "add", json!([amount])).await
}
