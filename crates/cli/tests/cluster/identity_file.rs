//! A node whose disk fails to read or to sync its `identity` file.

use std::fs;
use std::os::unix::fs::symlink;

use anyhow::Result;
use kenvat_local_cluster::LocalClusterOptions;

use crate::fixture::{Fixture, RunCommand, TEST_TIMEOUT, wait_until};
use crate::interposer::Interposer;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_save_of_the_cluster_map_does_not_block_the_shutdown() -> Result<()> {
    let interposer = Interposer::build()?;
    let options = LocalClusterOptions::new(interposer.get_binary_path(), 3);
    let options = LocalClusterOptions { workers_per_node: Some(1), timeout: TEST_TIMEOUT, ..options };
    let fixture = Fixture::start_with_options(options).await?;
    fs::write(fixture.cluster.get_data_directory(2).join("stalled-syncs"), "")?;
    fixture.build_admin_command("cluster add-shards --total 9").assert_prints("9 shards");
    wait_until(async || Ok(interposer.has_stalled_thread())).await?;
    fixture.cluster.stop_nodes([2])
}

/// Returns a cluster whose stopped node 2 gets `EIO` from each read of its identity.
async fn start_with_unreadable_identity() -> Result<Fixture> {
    let fixture = Fixture::start(3).await?;
    fixture.cluster.stop_nodes([2])?;
    let path = fixture.cluster.get_data_directory(2).join("identity");
    fs::remove_file(&path)?;
    // The reader's own address 0 is not mapped.
    symlink("/proc/self/mem", path)?;
    Ok(fixture)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "identity: Input/output error")]
async fn known_issue_node_with_an_unreadable_identity_joins_again() {
    let Fixture { cluster, .. } = start_with_unreadable_identity().await.unwrap();
    cluster.restart_node(2).and_then(|()| cluster.wait_until_ready()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_joins_again_after_its_unreadable_identity_is_deleted() -> Result<()> {
    let fixture = start_with_unreadable_identity().await?;
    let cluster = &fixture.cluster;
    let error = cluster.restart_node(2).and_then(|()| cluster.wait_until_ready()).unwrap_err();
    assert!(format!("{error:#}").contains("if the error persists, delete the file"), "{error:#}");
    cluster.kill_node(2)?;
    fs::remove_file(cluster.get_data_directory(2).join("identity"))?;
    cluster.restart_node(2)?;
    fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable").await.map(drop)
}
