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

const FILE_NAMES: [&str; 2] = ["identity", "identity.copy"];

/// Stops the node with index 2, and makes each read of its files with `names` fail with `EIO`.
fn make_unreadable(fixture: &Fixture, names: &[&str]) -> Result<()> {
    fixture.cluster.stop_nodes([2])?;
    for path in names.iter().map(|name| fixture.cluster.get_data_directory(2).join(name)) {
        fs::remove_file(&path)?;
        // The reader's own address 0 is not mapped.
        symlink("/proc/self/mem", path)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_with_an_unreadable_identity_starts_from_the_other_file_and_repairs_it() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    for name in FILE_NAMES {
        make_unreadable(&fixture, &[name])?;
        fixture.cluster.restart_node(2)?;
        fixture.cluster.wait_until_ready()?;
        fs::read(fixture.cluster.get_data_directory(2).join(name))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_joins_again_after_its_two_unreadable_identity_files_are_deleted() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let cluster = &fixture.cluster;
    make_unreadable(&fixture, &FILE_NAMES)?;
    let error = cluster.restart_node(2).and_then(|()| cluster.wait_until_ready()).unwrap_err();
    assert!(format!("{error:#}").contains("if the error persists, delete identity and identity.copy"), "{error:#}");
    cluster.kill_node(2)?;
    FILE_NAMES.iter().try_for_each(|name| fs::remove_file(cluster.get_data_directory(2).join(name)))?;
    cluster.restart_node(2)?;
    fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable").await.map(drop)
}
