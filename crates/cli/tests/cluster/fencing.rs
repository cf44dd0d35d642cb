//! A second process of one node, and two nodes that start without their data.

use std::fs;

use anyhow::Result;
use kenvat_modules::COUNTER;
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
