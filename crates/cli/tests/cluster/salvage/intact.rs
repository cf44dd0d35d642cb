//! Salvages whose shards agree, so that they are ordinary backups.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kenvat_client::interface::{Amount, LedgerOptions, Supply};
use kenvat_client::objects::Purse;
use kenvat_protocol::NodeId;

use super::*;
use crate::fixture::{ShardHealth, wait_until};

fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { read_files(&path)? } else { [(path.clone(), fs::read(&path)?)].into() });
    }
    Ok(files)
}

/// Transfers 100 units to a purse with the name `wallet`, and returns once every replica has that.
async fn fill_wallet(fixture: &Fixture) -> Result<()> {
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    let wallet = mint.get_treasury().await?.withdraw(&Amount::Units(100)).await?;
    fixture.home.set_reference("wallet", &wallet.0).await?;
    // After a restart of all nodes, every replica that has rejoined has the highest log.
    fixture.cluster.stop_nodes(0..fixture.cluster.node_count())?;
    restart_all_nodes(fixture)?;
    fixture.wait_until_healthy().map(drop)
}

async fn assert_wallet_is_restored(fixture: &Fixture) -> Result<()> {
    let (restored, _) = restore_salvage(fixture).await?;
    assert_eq!(Purse(restored.home.get_reference("wallet").await?).get_balance().await?, Amount::Units(100));
    assert_eq!(restored.build_admin_command("audit").get_json()?["balanced_count"], 1);
    // A reset of a ledger that has lost nothing would abandon its calls in progress.
    assert_eq!(restored.build_admin_command("cluster reconcile --yes").get_json()?["balanced_count"], json!(null));
    restored.wait_until_healthy().map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cluster_that_has_lost_its_control_quorum_needs_neither_their_addresses_nor_a_token() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    fill_wallet(&fixture).await?;
    // These are three of the five control replicas, and not all replicas of any shard.
    let followers = fixture.wait_until_healthy()?.remove(0).followers;
    let lost_indexes = [followers[0], followers[1], followers[3]];
    lost_indexes.iter().try_for_each(|&node_index| fixture.cluster.wipe_node(node_index))?;
    fs::remove_dir_all(fixture.cluster.directory().join("credentials"))?;
    collect_all_nodes(&fixture)?;
    let lost_nodes = format_lost_nodes(&fixture, &lost_indexes);
    build_salvage_command(&fixture, "--force").assert_fails_with(&format!("add {lost_nodes}"));
    let report = build_salvage_command(&fixture, &lost_nodes).get_json()?;
    assert!(report["unproven_shards"].as_array().is_some_and(|shards| !shards.is_empty()), "{report}");
    assert_eq!(report["damaged_shards"], json!({}));
    assert_wallet_is_restored(&fixture).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn third_replica_is_salvaged_after_the_other_two_were_declared_lost_and_replaced() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fill_wallet(&fixture).await?;
    let lost_indexes = [2, 3].map(|node| fixture.find_node(NodeId(node)));
    lost_indexes.into_iter().try_for_each(|node_index| fixture.cluster.wipe_node(node_index))?;
    fixture
        .build_admin_command("cluster declare-lost 2 --yes --join-token-file credentials/join-token")
        .assert_fails_with("unreachable workers 3.0");
    fixture
        .build_admin_command("cluster declare-lost 3 --yes --join-token-file credentials/join-token")
        .assert_fails_with("kenvat backup salvage");
    restart_all_nodes(&fixture)?;
    fixture.wait_for_status_text("2 of 3 nodes are reachable").await?;
    fixture.wait_for_status_text("`kenvat backup salvage`").await?;
    kill_all_nodes(&fixture)?;
    // Node 3 has joined again with an empty directory, which proves nothing.
    build_collect_command(&fixture, [0, lost_indexes[1]]).capture_output(true)?;
    build_salvage_command(&fixture, "--without 2").assert_prints("Shards 1, 2, 3, 4, 5, 6 lack two of their replicas");
    assert_wallet_is_restored(&fixture).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn collection_only_marks_a_stopped_directory_and_can_be_repeated() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fill_wallet(&fixture).await?;
    build_collect_command(&fixture, [0]).assert_fails_with("stop its node first");
    build_salvage_command(&fixture, "").assert_fails_with("the collection is empty");
    build_command(fixture.cluster.directory(), "backup collect collection credentials")
        .assert_fails_with("has no replicas");
    kill_all_nodes(&fixture)?;
    let directory = fixture.cluster.get_data_directory(0);
    fs::remove_file(directory.join("identity"))?;
    let mut expected_files = read_files(&directory)?;
    expected_files.insert(directory.join("retired"), Vec::new());
    for _ in 0..2 {
        collect_all_nodes(&fixture)?;
        assert!(read_files(&directory)? == expected_files, "the directory has changed");
    }
    let report = build_salvage_command(&fixture, "").get_json()?;
    assert_eq!([&report["copy_count"], &report["unproven_shards"]], [&json!(6), &json!([])]);
    build_salvage_command(&fixture, "").assert_fails_with("holds a backup already");
    assert_wallet_is_restored(&fixture).await?;

    let start_node = "node --data-directory node-1 --join-token-file credentials/join-token";
    build_command(fixture.cluster.directory(), start_node).assert_fails_with("has retired this data directory");
    (0..3)
        .try_for_each(|node_index| fs::remove_file(fixture.cluster.get_data_directory(node_index).join("retired")))?;
    restart_all_nodes(&fixture)?;
    let wallet = Purse(with_timeout(fixture.home.get_reference("wallet")).await??);
    assert_eq!(wallet.get_balance().await?, Amount::Units(100));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_shard_continues_from_its_highest_readable_log() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = spawn_counter(&fixture, None).await?;
    // Custom sections of 2 MiB exceed the memtable, so the state is in tables and in the log.
    for filler in 0..10 {
        let module = [COUNTER, &[0, 0x80, 0x80, 0x80, 1, 0], &vec![filler; (2 << 20) - 1]].concat();
        fixture.spawn_vat(&module, Some(counter.vat().shard())).await?;
    }
    let list_tables = |node_index| -> Result<Vec<_>> {
        let files = read_files(&fixture.cluster.get_data_directory(node_index)).unwrap_or_default().into_iter();
        Ok(files.filter(|(path, _)| path.extension().is_some_and(|extension| extension == "table")).collect())
    };
    wait_until(async || Ok(!list_tables(1)?.is_empty())).await?;
    wait_for_acknowledgments().await;
    fixture.cluster.kill_node(0)?;
    assert_eq!(add_to_counter(&fixture, 5).await?, 5);
    kill_all_nodes(&fixture)?;
    for (path, mut contents) in list_tables(1)? {
        contents[1000] ^= 1;
        fs::write(path, contents)?;
    }
    build_collect_command(&fixture, 0..3).assert_prints("Unreadable: worker");
    build_salvage_command(&fixture, "").assert_prints("All shards agree");
    assert_eq!(add_to_counter(&restore_salvage(&fixture).await?.0, 1).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn last_disk_is_salvaged_although_its_log_is_damaged() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fill_wallet(&fixture).await?;
    kill_all_nodes(&fixture)?;
    // The first frame of a log precedes the entries of every shard but the control group.
    let mut files = read_files(&fixture.cluster.get_data_directory(0))?.into_iter();
    let (path, mut contents) = files.find(|(path, _)| path.ends_with("0000000001.segment")).context("no segment")?;
    contents[100] ^= 1;
    fs::write(path, contents)?;
    build_collect_command(&fixture, [0]).assert_prints("Unreadable: worker 1.0");
    build_salvage_command(&fixture, "--without 2,3").assert_prints("All shards agree");
    assert_wallet_is_restored(&fixture).await?;

    // A damaged log may lack its last entries, so it does not prove those of a second one complete.
    fs::remove_dir_all(fixture.cluster.directory().join("salvaged"))?;
    build_collect_command(&fixture, [1]).capture_output(true)?;
    let lost_nodes = format_lost_nodes(&fixture, &[2]);
    build_salvage_command(&fixture, &lost_nodes).assert_prints("Shards 1, 2, 3, 4, 5, 6 lack two of their replicas");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn salvage_keeps_the_shards_of_a_newer_map_than_the_last_control_replica_has() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (cluster, mut control_nodes) = (&fixture.cluster, fixture.wait_until_healthy()?[0].list_nodes());
    control_nodes.sort_unstable();
    cluster.stop_nodes([control_nodes[0]])?;
    fixture.build_admin_command("cluster add-shards --total 13").assert_prints("13 shards");
    wait_until(async || Ok(fixture.get_shard_health()?.get(13).is_some_and(|shard| shard.leader.is_some()))).await?;
    call_method(&spawn_counter(&fixture, Some(ShardId(13))).await?, "add", json!([5])).await?;
    kill_all_nodes(&fixture)?;
    build_collect_command(&fixture, [control_nodes[0]]).capture_output(true)?;
    let lost_nodes = format_lost_nodes(&fixture, &control_nodes[1..]);
    build_salvage_command(&fixture, &format!("{lost_nodes} --force")).assert_fails_with("have no copy");
    // The shard of the home may have had its newest entries on those two nodes alone.
    build_collect_command(&fixture, 0..6).capture_output(true)?;
    build_salvage_command(&fixture, "").assert_prints("13 shards");
    assert_eq!(add_to_counter(&restore_salvage(&fixture).await?.0, 1).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn salvage_ends_the_wait_of_replicas_that_were_rolled_back_to_before_a_move() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let (cluster, node) = (&fixture.cluster, fixture.cluster.get_node_id(3).context("the node has been ready")?);
    fill_wallet(&fixture).await?;
    let has_replica = |shard: &ShardHealth| shard.replicas.iter().any(|worker| worker.node() == node);
    assert!(fixture.get_shard_health()?.iter().any(has_replica));
    cluster.stop_nodes(0..4)?;
    save_data_copies(&fixture, &[0, 1, 2])?;
    restart_all_nodes(&fixture)?;
    fixture.build_admin_command(&format!("cluster drain {node}")).assert_prints("is drained");
    cluster.stop_nodes(0..4)?;
    roll_back_nodes(&fixture, &[0, 1, 2])?;
    restart_all_nodes(&fixture)?;
    fixture.wait_for_status_text("Shards unavailable").await?;
    collect_all_nodes(&fixture)?;
    build_salvage_command(&fixture, "").assert_prints("All shards agree");
    assert_wallet_is_restored(&fixture).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_directories_that_return_reach_neither_the_new_cluster_nor_its_clients() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fill_wallet(&fixture).await?;
    kill_all_nodes(&fixture)?;
    build_collect_command(&fixture, [0]).capture_output(true)?;
    build_salvage_command(&fixture, "--without 2,3").capture_output(true)?;
    let (restored, _) = restore_salvage(&fixture).await?;

    let mut start_node = build_command(restored.cluster.directory(), "node --join-token-file credentials/join-token");
    start_node.arg("--data-directory").arg(fixture.cluster.get_data_directory(1));
    start_node.assert_fails_with("belongs to another cluster");
    (1..3).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    // The id of a cluster is the second field of its join token.
    let join_token = fs::read_to_string(restored.cluster.directory().join("credentials/join-token"))?;
    let cluster_id = join_token.split('_').nth(1).context("no cluster id")?;
    let read_readiness = |cluster: &LocalCluster| {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}"]);
        curl.arg(format!("{}/readyz?cluster={cluster_id}", cluster.get_http_url(1)))
            .capture_output(true)
            .unwrap_or_default()
    };
    wait_until(async || Ok(read_readiness(&fixture.cluster) == "another cluster\n503")).await?;
    wait_until(async || Ok(read_readiness(&restored.cluster) == "ready\n200")).await?;
    let status = format!("status --cluster {}", fixture.cluster.addresses()[1]);
    restored.build_admin_command(&status).assert_fails_with("certificate");

    // A salvage takes no copy of another cluster either.
    restored.cluster.kill_node(0)?;
    let mut collect = build_collect_command(&fixture, []);
    collect.arg(restored.cluster.get_data_directory(0)).capture_output(true)?;
    build_salvage_command(&fixture, "--without 2,3")
        .assert_fails_with("collect each cluster into a location of its own");
    Ok(())
}

/// Returns whether two nodes that a salvage was told are lost confirm a call of the old cluster's client.
async fn call_lost_nodes_after_a_salvage() -> Result<bool> {
    let fixture = Fixture::start(3).await?;
    spawn_counter(&fixture, None).await?;
    fixture.cluster.kill_node(0)?;
    // The others can restart without it once each group has demoted it.
    let operator = crate::fixture::create_operator(&fixture)?;
    wait_until(async || {
        let statuses = operator.get_cluster_status().await?.2;
        let has_two_members =
            |replica: &kenvat_protocol::status::ReplicaStatus| replica.voters.len() == 2 && replica.learners.len() == 1;
        Ok(statuses.len() == 2 && statuses.iter().flat_map(|status| &status.replicas).all(has_two_members))
    })
    .await?;
    wait_for_acknowledgments().await;
    kill_all_nodes(&fixture)?;
    build_collect_command(&fixture, [0]).capture_output(true)?;
    build_salvage_command(&fixture, &format!("--force {}", format_lost_nodes(&fixture, &[1, 2])))
        .capture_output(true)?;
    let _restored = restore_salvage(&fixture).await?;
    (1..3).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    Ok(add_to_counter(&fixture, 1).await.is_ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the old nodes serve")]
async fn known_issue_lost_nodes_that_return_after_a_salvage_serve_no_old_client() {
    assert!(!call_lost_nodes_after_a_salvage().await.unwrap(), "the old nodes serve");
}
