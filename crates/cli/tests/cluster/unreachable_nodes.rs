//! Operators' commands whose profile names nodes that are down or cut off.

use std::fs;

use anyhow::Result;

use crate::fixture::{Fixture, RunCommand};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_asks_the_nodes_that_it_has_seen_when_those_of_its_profile_are_down() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    fixture.wait_until_healthy()?;
    (0..3).try_for_each(|node_index| fixture.cluster.kill_node(node_index))?;
    fixture.build_admin_command("status").assert_fails_with("2 of 5 nodes are reachable");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn administrator_uses_the_nodes_that_status_has_seen_when_that_of_its_profile_is_lost() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let mut profile = fixture.cluster.admin_profile();
    profile.addresses.truncate(1);
    profile.save(&fixture.cluster.admin_profile_path())?;
    fixture.wait_until_healthy()?;
    fixture.cluster.wipe_node(0)?;
    fixture.build_admin_command("account list").assert_prints("tester");
    fixture
        .build_admin_command("cluster declare-lost 1 --yes --join-token-file credentials/join-token")
        .assert_prints("is fenced");
    fixture.build_admin_command("cluster add-shards --total 9").assert_prints("9 shards");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_and_backup_bypass_the_nodes_of_their_profile_that_are_cut_off() -> Result<()> {
    let fixture = Fixture::start(7).await?;
    let shards = fixture.wait_until_healthy()?;
    let partition = fixture.cluster.partition_nodes(&[0], false)?;
    let addresses = fixture.cluster.addresses();
    for index in 0..3 {
        let backup = format!("backup create backup-{index} --cluster {},{}", addresses[0], addresses[1]);
        fixture.build_admin_command(&backup).assert_prints("Wrote backup");
    }
    fixture.cluster.heal_partition(partition)?;
    assert_eq!(fixture.wait_until_healthy()?.len(), shards.len());

    // Two of the profile's three nodes are in the minority.
    fixture.cluster.partition_nodes(&[0, 1], false)?;
    for _ in 0..8 {
        let output = String::from_utf8(fixture.build_admin_command("status").output()?.stdout)?;
        assert!(output.contains("7 of 7 nodes are reachable"), "{output}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_that_has_missed_a_rotation_does_not_refuse_the_new_token() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, addresses) = (&fixture.cluster, fixture.cluster.addresses());
    cluster.partition_nodes(&[2], false)?;
    let rotation = format!("cluster rotate-admin-token --output-profile new.toml --cluster {}", addresses[0]);
    fixture.build_admin_command(&rotation).assert_prints("is replaced");
    fs::rename(cluster.directory().join("new.toml"), cluster.admin_profile_path())?;
    for _ in 0..6 {
        let status = format!("status --cluster {},{}", addresses[0], addresses[2]);
        fixture.build_admin_command(&status).assert_prints("2 of 3 nodes are reachable");
    }
    Ok(())
}
