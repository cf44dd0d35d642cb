//! A second process of one node, and two nodes that start without their data.

use std::fs;
use std::process::Command;

use anyhow::Result;
use kenvat_modules::COUNTER;
use kenvat_protocol::NodeId;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, build_command, call_method, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaced_process_exits_and_its_directory_does_not_start_again() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    let mut replacement = cluster.start_replacement(2)?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);

    cluster.resume_replaced_node(&mut replacement)?;
    assert!(fs::read_to_string(cluster.get_log_path(2))?.contains("this process is superseded"));
    let arguments = format!(
        "node --data-directory {} --join-token-file credentials/join-token",
        cluster.get_data_directory(2).display()
    );
    build_command(cluster.directory(), &arguments).assert_fails_with("this data directory is superseded");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 3);
    cluster.adopt_replacement(replacement)?;
    fixture.wait_until_healthy()?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_names_two_empty_disks_and_the_salvage() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    // After a restart of all nodes, each replica has every entry.
    fixture.cluster.stop_nodes(0..3)?;
    (0..3).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    fixture.wait_until_healthy()?;

    (1..3).try_for_each(|node_index| fixture.cluster.wipe_node(node_index))?;
    (1..3).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    fixture.wait_for_status_text("0 of 6 shards are available").await?;
    fixture.wait_for_status_text("nodes 2, 3 have lost their data").await?;
    wait_until(async || Ok(fs::read_to_string(fixture.cluster.get_log_path(1))?.contains("the shard waits"))).await?;
    fixture.wait_for_status_text("`kenvat backup salvage`").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_a_rollback_of_all_nodes_stops_its_shards_until_it_is_erased() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    fixture.home.set_reference("counter", &counter).await?;
    let restart_nodes = || (0..3).try_for_each(|node_index| cluster.restart_node(node_index));
    let add_to_counter = |amount: u32| fixture.build_account_command(&format!("call counter add {amount}")).get_json();
    fixture.wait_until_healthy()?;
    cluster.stop_nodes(0..3)?;
    (0..3).try_for_each(|node_index| cluster.save_data_copy(node_index))?;
    restart_nodes()?;
    assert_eq!(add_to_counter(100)?, 100);

    cluster.stop_nodes(0..3)?;
    let (directory, abandoned_directory) = (cluster.get_data_directory(2), cluster.directory().join("abandoned"));
    Command::new("cp").arg("-r").args([&directory, &abandoned_directory]).capture_output(true)?;
    (0..3).try_for_each(|node_index| cluster.roll_back_node(node_index))?;
    restart_nodes()?;
    assert_eq!(add_to_counter(1)?, 1);
    fixture.wait_until_healthy()?;

    cluster.wipe_node(2)?;
    fs::rename(abandoned_directory, directory)?;
    cluster.restart_node(2)?;
    let node = cluster.get_node_id(2).expect("the node was ready");
    let sides = if node == NodeId(3) {
        "nodes 1, 2 hold another history than nodes 3"
    } else {
        "nodes 1, 3 hold another history than nodes 2"
    };
    fixture.wait_for_status_text(sides).await?;
    fixture.wait_for_status_text("0 of 6 shards are available").await?;
    cluster.wipe_node(2)?;
    cluster.restart_node(2)?;
    fixture.wait_until_healthy()?;
    assert_eq!(add_to_counter(1)?, 2);
    Ok(())
}
