//! The directories that a command or a node must sync before it acts on their entries.

use anyhow::Result;
use kenvat_local_cluster::LocalClusterOptions;

use crate::fixture::{Fixture, RunCommand, TEST_TIMEOUT};
use crate::interposer::Interposer;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rotation_syncs_the_new_profile_and_then_its_directories() -> Result<()> {
    let (fixture, interposer) = (Fixture::start(3).await?, Interposer::build()?);
    let rotation = fixture.build_admin_command("cluster rotate-admin-token --output-profile new/admin.toml");
    interposer.wrap_command(&rotation).assert_prints("is replaced");
    let (directory, synced_paths) = (fixture.cluster.directory().canonicalize()?, interposer.take_synced_paths()?);
    assert_eq!(synced_paths[0].parent(), Some(&*directory.join("new")));
    assert_eq!(synced_paths[1..], [directory.join("new"), directory]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_syncs_its_data_directory_before_any_file_of_a_worker() -> Result<()> {
    let interposer = Interposer::build()?;
    let options = LocalClusterOptions::new(interposer.get_binary_path(), 3);
    let options = LocalClusterOptions { workers_per_node: Some(1), timeout: TEST_TIMEOUT, ..options };
    let Fixture { cluster, .. } = Fixture::start_with_options(options).await?;
    cluster.stop_nodes(0..3)?;
    interposer.take_synced_paths()?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    cluster.wait_until_ready()?;
    let (directory, synced_paths) = (cluster.get_data_directory(0).canonicalize()?, interposer.take_synced_paths()?);
    // The history of runs is written before the workers' directories are opened.
    let mut own_paths = synced_paths.iter().filter(|path| path.starts_with(&directory));
    let first_worker_index = own_paths.clone().position(|path| path.to_string_lossy().contains("/worker-"));
    let last_path = own_paths.nth(first_worker_index.expect("the worker has synced its directory") - 1);
    assert_eq!(last_path, Some(&directory), "{synced_paths:?}");
    Ok(())
}
