//! A cluster after its operator has accepted the loss of committed state.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::interface::{Amount, ByteString, LedgerOptions, Supply};
use kenvat_client::objects::{Code, Home, Purse, UpgradeOptions};
use kenvat_client::{Operator, Profile};
use kenvat_modules::{COUNTER, LEDGER};
use kenvat_protocol::operator::{ChannelRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::replica_storage::get_era;
use kenvat_protocol::{ShardId, VatId};
use serde_json::json;

use crate::fixture::{
    Fixture, ProcessGuard, RunCommand, ShardHealth, call_method, create_account, open_administration, wait_until,
    with_timeout,
};

/// Returns the last shard that shares no node with `other_shard`, and its nodes.
pub fn find_disjoint_shard(fixture: &Fixture, other_shard: ShardId) -> Result<(ShardId, Vec<usize>)> {
    let shards = fixture.wait_until_healthy()?;
    let other_nodes = shards[other_shard.0 as usize].list_nodes();
    let is_disjoint = |&index: &usize| shards[index].list_nodes().iter().all(|node| !other_nodes.contains(node));
    let shard_index = (1..shards.len()).rfind(is_disjoint).context("no shard is disjoint")?;
    Ok((ShardId(shard_index as u32), shards[shard_index].list_nodes()))
}

/// Makes the shards on `node_indexes` lose what `change_state` commits: the last node misses it, and the others are erased.
async fn lose_changes<T>(
    fixture: &Fixture,
    node_indexes: &[usize],
    change_state: impl Future<Output = Result<T>>,
) -> Result<T> {
    // The seeds of an erased node are the first three, so the one that keeps its data is the lowest.
    let mut node_indexes = node_indexes.to_vec();
    node_indexes.sort_unstable();
    fixture.cluster.stop_nodes([node_indexes[0]])?;
    let result = change_state.await?;
    node_indexes[1..].iter().try_for_each(|&node_index| fixture.cluster.wipe_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    accept_loss_until_healthy(fixture).await?;
    Ok(result)
}

async fn accept_loss_until_healthy(fixture: &Fixture) -> Result<()> {
    wait_until(async || {
        fixture.build_admin_command("cluster accept-data-loss --yes").output()?;
        Ok(fixture.get_shard_health()?.iter().all(|shard| shard.condition == "healthy"))
    })
    .await
}

/// Runs `reopen-channels --yes` for every shard, and returns the outputs of the commands that succeed.
fn reopen_all_channels(fixture: &Fixture) -> Result<Vec<String>> {
    let mut outputs = Vec::new();
    for shard in (1..fixture.get_shard_health()?.len()).rev() {
        let output = fixture.build_admin_command(&format!("cluster reopen-channels {shard} --yes")).output()?;
        let error = String::from_utf8(output.stderr)?;
        assert!(output.status.success() || error.contains("has no stopped channel"), "shard {shard}: {error}");
        outputs.extend(output.status.success().then_some(String::from_utf8(output.stdout)?));
    }
    Ok(outputs)
}

/// A message that is unacknowledged in a copy, or at the rollback, would reveal the loss when it is sent again.
async fn wait_for_acknowledgments() {
    tokio::time::sleep(Duration::from_secs(4)).await;
}

pub fn create_operator(fixture: &Fixture) -> Result<Operator> {
    Ok(Operator { client: fixture.client.clone(), token: fixture.cluster.admin_profile().token.context("no token")? })
}

fn roll_back_nodes(fixture: &Fixture, node_indexes: &[usize]) -> Result<()> {
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.roll_back_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    fixture.cluster.wait_until_ready()?;
    fixture.build_admin_command("status --wait replicated").capture_output(true).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn accepted_loss_stops_an_idle_channel_at_once_and_reuses_no_vat_id() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let lost_vat = lose_changes(&fixture, &node_indexes, fixture.spawn_vat(COUNTER, Some(shard))).await?.vat();
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    reopen_all_channels(&fixture)?;
    assert_ne!(fixture.spawn_vat(COUNTER, Some(shard)).await?.vat(), lost_vat);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the reopening has discarded the call")]
async fn known_issue_reopening_delivers_a_call_that_was_made_after_the_accepted_loss() {
    assert_eq!(count_units_after_reopening().await.unwrap(), 120, "the reopening has discarded the call");
}

/// Adds 20 units in a lost period, and 100 while the channel is stopped.
async fn count_units_after_reopening() -> Result<u64> {
    let fixture = Fixture::start(6).await?;
    let home_shard = fixture.home.0.vat().shard();
    let ((shard, _), node_indexes) =
        (find_disjoint_shard(&fixture, home_shard)?, fixture.wait_until_healthy()?[home_shard.0 as usize].list_nodes());
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    fixture.home.set_reference("counter", &counter).await?;
    wait_for_acknowledgments().await;
    let add_units = async {
        for _ in 0..20 {
            call_method(&counter, "add", json!([1])).await?;
        }
        Ok(())
    };
    lose_changes(&fixture, &node_indexes, add_units).await?;
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {home_shard}`")).await?;
    let home = Home(with_timeout(fixture.client.open_session(&fixture.token)).await??.root());
    let _waiting_call = home.get_reference("counter").await?.call_typed::<u64>("add", &(100u64,));
    // The session's calls run in order.
    let counter = home.get_reference("counter").await?;
    reopen_all_channels(&fixture)?;
    let unit_count = with_timeout(counter.call_typed("add", &(0u64,))).await??;
    fixture.build_admin_command("backup create after").assert_prints("Wrote backup");
    Ok(unit_count)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn followed_log_continues_after_its_vat_has_lost_entries() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    // The command's session is on the root shard, which loses nothing.
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    let token = fixture.home.create_token(&counter, None).await?;
    let add_units = async |amount: u64| {
        let session = with_timeout(fixture.client.open_session(&token)).await??;
        call_method(&session.root(), "add", json!([amount])).await.map(drop)
    };
    let mut command = fixture.build_admin_command(&format!("logs {} --follow", counter.vat()));
    let mut process = ProcessGuard(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("stdout is piped")?).lines();
    let mut assert_next_amount = |amount: u64| {
        let line = lines.next().context("the command has ended")??;
        assert!(line.contains(&format!("added {amount};")), "expected amount {amount} in {line:?}");
        anyhow::Ok(())
    };
    add_units(1).await?;
    assert_next_amount(1)?;
    fixture.wait_until_healthy()?;
    lose_changes(&fixture, &node_indexes, async { add_units(2).await.and_then(|()| assert_next_amount(2)) }).await?;
    reopen_all_channels(&fixture)?;
    add_units(3).await?;
    add_units(4).await?;
    (3..=4).try_for_each(assert_next_amount)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn acceptance_fails_while_its_shards_wait_for_a_stopped_node() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    (1..3).try_for_each(|node_index| fixture.cluster.wipe_node(node_index))?;
    (1..3).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    let mut command = fixture.build_admin_command("cluster accept-data-loss");
    wait_until(async || Ok(String::from_utf8(command.output()?.stderr)?.contains("0, 1, 2, 3, 4, 5, 6"))).await?;
    fixture.cluster.kill_node(2)?;
    command.arg("--yes").assert_fails_with("still wait");
    fixture.cluster.restart_node(2)?;
    accept_loss_until_healthy(&fixture).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rotation_after_an_accepted_loss_skips_the_generations_that_the_map_may_have_lost() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    lose_changes(&fixture, &[0, 1, 2], async { Ok(()) }).await?;
    fixture.build_admin_command("cluster rotate-admin-token --output-profile new.toml").capture_output(true)?;
    let token = Profile::load(&fixture.cluster.directory().join("new.toml"))?.token.context("no token")?;
    let (_, map) = Operator { token, ..create_operator(&fixture)? }.get_cluster_map().await?;
    assert!(map.admin_token.generation > 1000, "{:?}", map.admin_token);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_account_does_not_get_the_home_of_one_that_the_directory_has_lost() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let node_indexes = fixture.wait_until_healthy()?[ShardId::ROOT.0 as usize].list_nodes();
    let create_home = async |name| Ok(create_account(&fixture.cluster, &fixture.client, name).await?.0.0.vat());
    let lost_home = lose_changes(&fixture, &node_indexes, create_home("alice")).await?;
    reopen_all_channels(&fixture)?;
    assert_ne!(create_home("bob").await?, lost_home);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn control_group_that_has_lost_state_continues_from_the_newest_map() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let node_indexes = fixture.wait_until_healthy()?[ShardId::CONTROL.0 as usize].list_nodes();
    let add_shard = async {
        fixture.build_admin_command("cluster add-shards --total 13").assert_prints("13 shards");
        wait_until(async || Ok(fixture.get_shard_health()?.get(13).is_some_and(|shard| shard.leader.is_some()))).await
    };
    lose_changes(&fixture, &node_indexes, add_shard).await?;
    // Each of these makes a new version of the map.
    for _ in 0..30 {
        fixture.build_admin_command("cluster activate 1").assert_prints("is active");
    }
    assert_eq!(fixture.get_shard_health()?.len(), 1 + 13);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_repairs_an_idle_channel_of_a_rolled_back_shard() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    call_method(&counter, "add", json!([1])).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    fixture.build_admin_command(&format!("cluster reopen-channels {shard} --yes")).assert_prints("FORGOTTEN");
    reopen_all_channels(&fixture)?;
    fixture.build_admin_command("backup create after").assert_prints("Wrote backup");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolled_back_shard_stops_an_idle_channel_at_once_and_reuses_no_vat_id() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    reopen_all_channels(&fixture)?;
    assert_ne!(fixture.spawn_vat(COUNTER, Some(shard)).await?.vat(), lost_vat);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolled_back_shard_reuses_no_vat_id_if_its_second_leader_finds_the_loss() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let other_nodes = Vec::from_iter((0..6).filter(|node_index| !node_indexes.contains(node_index)));
    let cluster = &fixture.cluster;
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| cluster.save_data_copy(node_index))?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| cluster.roll_back_node(node_index))?;
    // The shard of the home, which alone can show the loss, keeps one replica.
    other_nodes[1..].iter().try_for_each(|&node_index| cluster.kill_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;
    let mut first_leader = None;
    wait_until(async || {
        first_leader = fixture.get_shard_health().ok().and_then(|shards| shards[shard.0 as usize].leader);
        Ok(first_leader.is_some())
    })
    .await?;
    // The first leader compares its channels with every shard that has a leader.
    wait_for_acknowledgments().await;
    let first_node = fixture.find_node(first_leader.context("the shard has a leader")?.node());
    cluster.stop_nodes([first_node])?;
    other_nodes[1..].iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    cluster.restart_node(first_node)?;
    fixture.build_admin_command("status --wait replicated").capture_output(true)?;
    reopen_all_channels(&fixture)?;
    assert_ne!(fixture.spawn_vat(COUNTER, Some(shard)).await?.vat(), lost_vat);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn leader_that_was_cut_off_finds_the_rollback_of_the_other_replicas() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, mut node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let leader_index = fixture.wait_until_healthy()?[shard.0 as usize].leader;
    node_indexes.retain(|&node_index| node_index != leader_index);
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let partition = fixture.cluster.partition_nodes(&[leader_index], false)?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.roll_back_node(node_index))?;
    fixture.cluster.heal_partition(partition)?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    fixture.build_admin_command("status --wait replicated").output()?;
    reopen_all_channels(&fixture)?;
    assert_ne!(fixture.spawn_vat(COUNTER, Some(shard)).await?.vat(), lost_vat);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_follow_the_leaders_of_a_shard_that_has_lost_later_terms() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    for _ in 0..6 {
        let leader_index = fixture.wait_until_healthy()?[shard.0 as usize].leader;
        fixture.cluster.stop_nodes([leader_index])?;
        fixture.cluster.restart_node(leader_index)?;
    }
    fixture.wait_until_healthy()?;
    let read_term = async || {
        let (_, _, statuses) = create_operator(&fixture)?.get_cluster_status().await?;
        let replicas = statuses.iter().flat_map(|status| &status.replicas).filter(|replica| replica.shard == shard);
        anyhow::Ok(replicas.map(|replica| replica.term).max())
    };
    let lost_term = read_term().await?;
    roll_back_nodes(&fixture, &node_indexes)?;
    // The other nodes ignore every leader of an earlier term.
    wait_until(async || Ok(read_term().await? >= lost_term)).await?;
    reopen_all_channels(&fixture)?;
    for (expected_count, node_index) in (1..).zip(node_indexes) {
        fixture.cluster.kill_node(node_index)?;
        assert_eq!(call_method(&counter, "add", json!([1])).await?, expected_count);
        fixture.cluster.restart_node(node_index)?;
        fixture.cluster.wait_until_ready()?;
    }
    Ok(())
}

/// Makes a shard lose turns in several terms, by a rollback or an accepted loss. After a later turn, one of its nodes
/// starts with a copy of the directory that has the lost turns.
async fn return_directory_with_lost_turns(is_rolled_back: bool) -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, mut node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    node_indexes.sort_unstable();
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, Some(shard)).await?);
    let (returning_index, directory) = (node_indexes[1], cluster.get_data_directory(node_indexes[1]));
    let lost_directory = cluster.directory().join("lost");
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| cluster.save_data_copy(node_index))?;
    for _ in 0..6 {
        let leader_index = fixture.wait_until_healthy()?[shard.0 as usize].leader;
        cluster.stop_nodes([leader_index])?;
        cluster.restart_node(leader_index)?;
        call_method(&counter, "add", json!([1])).await?;
    }
    // Custom sections of 2 MiB exceed the memtable, so the lost turns are in a table and not only in the log.
    for filler in 0..12 {
        let module = [COUNTER, &[0, 0x80, 0x80, 0x80, 1, 0], &vec![filler; (2 << 20) - 1]].concat();
        fixture.spawn_vat(&module, Some(shard)).await?;
    }
    wait_for_acknowledgments().await;
    fixture.wait_until_healthy()?;
    node_indexes.iter().try_for_each(|&node_index| cluster.kill_node(node_index))?;
    std::fs::rename(&directory, &lost_directory)?;
    // Running nodes would tell the shard of the lost terms.
    let other_indexes = Vec::from_iter((0..6).filter(|node_index| !node_indexes.contains(node_index)));
    cluster.stop_nodes(other_indexes.iter().copied())?;
    other_indexes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;
    if is_rolled_back {
        roll_back_nodes(&fixture, &node_indexes)?;
    } else {
        cluster.roll_back_node(node_indexes[0])?;
        lose_changes(&fixture, &node_indexes, async { Ok(()) }).await?;
    }
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    reopen_all_channels(&fixture)?;
    assert_eq!(call_method(&counter, "add", json!([1000])).await?, 1000);
    // The directory also has logs of groups without a stopped channel.
    for group in (0..fixture.get_shard_health()?.len() as u32).map(ShardId) {
        assert!(read_era(&fixture, group).await? > 0, "group {group} has started no era");
    }

    fixture.wait_until_healthy()?;
    cluster.stop_nodes(0..6)?;
    cluster.wipe_node(returning_index)?;
    std::fs::rename(&lost_directory, &directory)?;
    (0..6).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_until_healthy()?;
    for node_index in node_indexes {
        cluster.stop_nodes([node_index])?;
        assert_eq!(call_method(&counter, "get_count", json!([])).await?, 1000);
        cluster.restart_node(node_index)?;
        cluster.wait_until_ready()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_an_accepted_loss_replaces_no_later_turn() -> Result<()> {
    return_directory_with_lost_turns(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_a_rollback_and_a_reopening_replaces_no_later_turn() -> Result<()> {
    return_directory_with_lost_turns(true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_an_accepted_loss_imposes_no_lost_cluster_map() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, shard_count) = (&fixture.cluster, fixture.wait_until_healthy()?.len());
    let change_map = async {
        // Each of these makes a new version of the map.
        for _ in 0..30 {
            fixture.build_admin_command("cluster activate 1").assert_prints("is active");
        }
        cluster.save_data_copy(1)
    };
    lose_changes(&fixture, &[0, 1, 2], change_map).await?;
    fixture.build_admin_command(&format!("cluster add-shards --total {shard_count}")).capture_output(true)?;
    wait_until(async || Ok(fixture.get_shard_health()?.get(shard_count).is_some_and(|shard| shard.leader.is_some())))
        .await?;
    roll_back_nodes(&fixture, &[1])?;
    assert_eq!(fixture.get_shard_health()?.len(), shard_count + 1);
    // The log of a lost shard with the added one's id must be of an earlier era too.
    let control_era = read_era(&fixture, ShardId::CONTROL).await?;
    assert!(control_era > 0);
    assert_eq!(read_era(&fixture, ShardId(shard_count as u32)).await?, control_era);
    Ok(())
}

async fn read_era(fixture: &Fixture, shard: ShardId) -> Result<u64> {
    let (_, _, statuses) = create_operator(fixture)?.get_cluster_status().await?;
    let replicas = statuses.iter().flat_map(|status| &status.replicas).filter(|replica| replica.shard == shard);
    replicas.map(|replica| get_era(replica.term)).max().context("the shard has no replica")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn recovery_that_is_repeated_from_the_same_snapshot_starts_a_later_era() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.wait_until_healthy()?;
    let mut eras = Vec::new();
    fixture.cluster.stop_nodes([0])?;
    for _ in 0..2 {
        fixture.cluster.save_data_copy(0)?;
        lose_changes(&fixture, &[0, 1, 2], async { Ok(()) }).await?;
        eras.push(read_era(&fixture, ShardId::ROOT).await?);
        // Eras have a resolution of 1 s.
        wait_until(async || Ok(std::time::UNIX_EPOCH.elapsed()?.as_secs() > eras[0])).await?;
        fixture.cluster.roll_back_node(0)?;
    }
    assert!(eras[0] < eras[1], "{eras:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_an_accepted_loss_repeats_no_lost_declaration() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.wait_until_healthy()?;
    let declare_survivor_lost = async {
        fixture.build_admin_command("cluster declare-lost 1 --yes").assert_prints("Node 1 is fenced");
        fixture.wait_for_status_text("2 of 2 nodes are reachable").await?;
        fixture.cluster.save_data_copy(1)
    };
    lose_changes(&fixture, &[0, 1, 2], declare_survivor_lost).await?;
    fixture.build_admin_command("status --wait replicated").assert_prints("3 of 3 nodes");
    roll_back_nodes(&fixture, &[1])?;
    fixture.build_admin_command("status --wait replicated").assert_prints("3 of 3 nodes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_returns_after_an_accepted_loss_keeps_no_lost_placement() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let (cluster, node) = (&fixture.cluster, fixture.cluster.get_node_id(3).context("the node has been ready")?);
    let drain_node = || fixture.build_admin_command(&format!("cluster drain {node}")).assert_prints("is drained");
    drain_node();
    cluster.stop_nodes(0..4)?;
    [0, 3].into_iter().try_for_each(|node_index| cluster.save_data_copy(node_index))?;
    (0..4).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.build_admin_command(&format!("cluster activate {node}")).assert_prints("is active");
    let has_moved = |shard: &ShardHealth| shard.replicas.iter().any(|worker| worker.node() == node);
    wait_until(async || Ok(fixture.get_shard_health()?.iter().any(has_moved))).await?;
    drain_node();
    cluster.stop_nodes(0..4)?;
    cluster.save_data_copy(1)?;
    [0, 3].into_iter().try_for_each(|node_index| cluster.roll_back_node(node_index))?;
    cluster.restart_node(3)?;
    lose_changes(&fixture, &[0, 1, 2], async { Ok(()) }).await?;
    cluster.stop_nodes(0..3)?;
    cluster.roll_back_node(1)?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.build_admin_command("status --wait replicated").assert_prints("4 of 4 nodes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_is_incomplete_until_the_root_shard_lists_its_lost_entries_again() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, _) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let node_indexes = fixture.wait_until_healthy()?[ShardId::ROOT.0 as usize].list_nodes();
    // Homes are placed in rotation.
    let mut name = String::new();
    let home = loop {
        name.push('a');
        let (home, _) = create_account(&fixture.cluster, &fixture.client, &name).await?;
        if home.0.vat().shard() == shard {
            break home;
        }
    };
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let mut mints = Vec::new();
    for _ in 0..12 {
        mints.push(home.create_ledger(&LedgerOptions::new("coin", Supply::Units(9))).await?.root);
    }
    let mint = mints.iter().find(|mint| mint.0.vat().shard() == shard).context("ledgers are placed in rotation")?;
    home.publish("coin", &mint.0).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;

    fixture.wait_for_status_text("`kenvat cluster reopen-channels 1`").await?;
    fixture.build_admin_command("audit").assert_fails_with("the audit is incomplete");
    fixture.build_admin_command("account create bob --output-profile bob.toml").assert_fails_with("reopen-channels 1");
    reopen_all_channels(&fixture)?;
    let audit = fixture.build_admin_command("audit").get_json()?;
    assert!(audit["ledgers"].as_array().is_some_and(|rows| rows.iter().any(|row| row["vat"] == mint.0.vat().0)));
    assert_eq!(home.lookup(&format!("{name}/coin")).await?.vat(), mint.0.vat());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_ends_although_a_ledger_has_lost_partitions() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (_, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let options = LedgerOptions::new("coin", Supply::Units(9)).with_partition_count(12);
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let ledger = fixture.home.create_ledger(&options).await?.root.0.vat();
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    fixture.wait_for_status_text("has stopped its channels").await?;
    let outputs = reopen_all_channels(&fixture)?;
    assert!(outputs.iter().any(|output| output.contains(&format!("{ledger} cannot be reset"))), "{outputs:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_resets_no_ledger_of_a_cluster_that_has_lost_nothing() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(9)).with_partition_count(6)).await?;
    fixture.wait_until_healthy()?;
    assert_eq!(reopen_all_channels(&fixture)?, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shard_without_data_keeps_no_other_from_continuing() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (_, node_indexes) = find_disjoint_shard(&fixture, ShardId::CONTROL)?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.wipe_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    let has_intact_replica = |shard: &ShardHealth| {
        shard.replicas.iter().any(|worker| !node_indexes.contains(&fixture.find_node(worker.node())))
    };
    wait_until(async || {
        let error = String::from_utf8(fixture.build_admin_command("cluster accept-data-loss --yes").output()?.stderr)?;
        let shards = fixture.get_shard_health()?;
        let is_serving = shards.iter().all(|shard| shard.leader.is_some() == has_intact_replica(shard));
        Ok(is_serving && error.contains("has any data"))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn partitions_are_reset_after_several_shards_are_reopened_and_by_a_repeat() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let options = LedgerOptions { partition_count: Some(12), ..LedgerOptions::new("coin", Supply::Units(1000)) };
    let treasury = fixture.home.create_ledger(&options).await?.root.get_treasury().await?;
    let mut purses = Vec::new();
    for partition in 0..12u32 {
        purses.push(treasury.0.call_typed::<Purse>("withdraw", &(50u64, partition)).await?);
    }
    let start_transfers = || {
        let pairs = purses.iter().flat_map(|source| purses.iter().map(move |destination| (source, destination)));
        Vec::from_iter(pairs.map(|(source, destination)| source.transfer(destination, &Amount::Units(1), None)))
    };
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    with_timeout(futures_util::future::try_join_all(start_transfers())).await??;
    roll_back_nodes(&fixture, &node_indexes)?;
    let _waiting_transfers = start_transfers();
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;

    let outputs = reopen_all_channels(&fixture)?;
    assert!(outputs.iter().filter(|output| output.contains("FORGOTTEN")).count() > 1, "{outputs:?}");
    // A reset would abandon the calls that are in progress, so only an interrupted command leaves one to its repeat.
    let outputs = reopen_all_channels(&fixture)?;
    assert!(outputs.iter().all(|output| !output.contains("Reset the partitions")), "{outputs:?}");
    let operator = create_operator(&fixture)?;
    wait_until(async || {
        let Some(worker) = fixture.get_shard_health()?[shard.0 as usize].leader else { return Ok(false) };
        let (peer, request) = (ShardId::ROOT, ChannelRequest::Reopen { peer_position: Default::default() });
        Ok(operator.send_request(OperatorRequest::Channel { worker, shard, peer, request }).await.is_ok())
    })
    .await?;
    let repeat = fixture.build_admin_command(&format!("cluster reopen-channels {shard} --yes")).get_json()?;
    assert_eq!(repeat["reset_ledgers"].as_array().map(Vec::len), Some(1), "{repeat}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upgrade_reaches_the_remaining_partitions_of_a_ledger() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (_, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let options = LedgerOptions::new("coin", Supply::Units(9)).with_partition_count(12);
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let ledger = fixture.home.create_ledger(&options).await?.root.0.vat();
    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    // An empty custom section changes the module's hash.
    let code_hash = administration.upload(&ByteString([LEDGER, &[0, 1, 0]].concat())).await?;
    administration.upgrade_system_contract(ledger.0, UpgradeOptions { code: Code::Hash(&code_hash) }).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    fixture.wait_for_status_text("has stopped its channels").await?;
    reopen_all_channels(&fixture)?;
    fixture.build_admin_command("ledger upgrade").assert_prints("Upgraded 1 ledgers");
    fixture.build_admin_command("ledger upgrade").assert_prints("Upgraded 0 ledgers");
    Ok(())
}

/// Returns the ledgers that a rollback has removed from several shards, and that the root shard still lists.
async fn lose_listed_ledgers(fixture: &Fixture) -> Result<Vec<VatId>> {
    let (_, node_indexes) = find_disjoint_shard(fixture, ShardId::ROOT)?;
    let shards = fixture.wait_until_healthy()?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.save_data_copy(node_index))?;
    let mut ledgers = Vec::new();
    for _ in 0..12 {
        ledgers.push(fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(9))).await?.root.0.vat());
    }
    ledgers.retain(|vat| shards[vat.shard().0 as usize].list_nodes().iter().all(|node| node_indexes.contains(node)));
    assert!(ledgers.len() > 1);
    wait_for_acknowledgments().await;
    roll_back_nodes(fixture, &node_indexes)?;
    fixture.wait_for_status_text("has stopped its channels").await?;
    Ok(ledgers)
}

fn is_reported_as_lost(output: &str, ledger: VatId) -> bool {
    let mut lines = output.lines().filter(|line| line.starts_with("Lost with all their units"));
    lines.any(|line| line.contains(&ledger.to_string()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_names_the_lost_ledgers_of_every_shard() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let ledgers = lose_listed_ledgers(&fixture).await?;
    let output = reopen_all_channels(&fixture)?.join("\n");
    assert!(ledgers.iter().all(|&ledger| is_reported_as_lost(&output, ledger)), "{ledgers:?}: {output}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upgrade_after_an_interrupted_reopening_names_the_lost_ledgers() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (ledgers, operator) = (lose_listed_ledgers(&fixture).await?, create_operator(&fixture)?);
    let send_request = async |shard: ShardId, peer, request| {
        let worker = fixture.get_shard_health().ok()?[shard.0 as usize].leader?;
        match operator.send_request(OperatorRequest::Channel { worker, shard, peer, request }).await {
            Ok(OperatorResponse::ChannelPosition(position)) => Some(position),
            _ => None,
        }
    };
    // This is the part of `reopen-channels --yes` that precedes the repair of the lists.
    let reopen_channel = async |shard| {
        let peer_position = send_request(ShardId::ROOT, shard, ChannelRequest::GetPosition).await?;
        send_request(shard, ShardId::ROOT, ChannelRequest::Reopen { peer_position }).await
    };
    for shard in (2..fixture.get_shard_health()?.len() as u32).map(ShardId) {
        wait_until(async || Ok(reopen_channel(shard).await.is_some_and(|position| !position.is_stopped))).await?;
    }
    let output = fixture.build_admin_command("ledger upgrade").output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(ledgers.iter().all(|&ledger| is_reported_as_lost(&text, ledger)), "{ledgers:?}: {output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_ends_if_a_shard_fails_during_the_start_of_the_era() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    lose_listed_ledgers(&fixture).await?;
    // The shards of these nodes enter the era after the root shard.
    let sync_delay = Duration::from_millis(400);
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.set_sync_delay(node_index, sync_delay))?;
    let mut command = fixture.build_admin_command(&format!("cluster reopen-channels {shard} --yes"));
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    wait_until(async || Ok(process.try_wait()?.is_some() || read_era(&fixture, ShardId::ROOT).await? > 0)).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let error = String::from_utf8(process.wait_with_output()?.stderr)?;
    assert!(!error.contains("timed out after"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the map has lost shard 13")]
async fn known_issue_accepted_loss_drops_a_newer_map_that_only_stopped_nodes_hold() {
    let count_shards_after_loss = async || {
        let fixture = Fixture::start(6).await?;
        let (cluster, mut control_nodes) = (&fixture.cluster, fixture.wait_until_healthy()?[0].list_nodes());
        control_nodes.sort_unstable();
        cluster.stop_nodes([control_nodes[0]])?;
        fixture.build_admin_command("cluster add-shards --total 13").assert_prints("13 shards");
        wait_until(async || Ok(fixture.get_shard_health()?.get(13).is_some_and(|shard| shard.leader.is_some())))
            .await?;
        cluster.stop_nodes((0..6).filter(|&node_index| node_index != control_nodes[0]))?;
        control_nodes[1..].iter().try_for_each(|&node_index| cluster.wipe_node(node_index))?;
        control_nodes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;
        wait_until(async || {
            fixture.build_admin_command("cluster accept-data-loss --yes").output()?;
            Ok(fixture.get_shard_health().is_ok_and(|shards| shards[0].leader.is_some()))
        })
        .await?;
        (0..6).filter(|index| !control_nodes.contains(index)).try_for_each(|index| cluster.restart_node(index))?;
        fixture.wait_for_status_text("6 of 6 nodes are reachable").await?;
        anyhow::Ok(fixture.get_shard_health()?.len() - 1)
    };
    assert_eq!(count_shards_after_loss().await.unwrap(), 13, "the map has lost shard 13");
}
