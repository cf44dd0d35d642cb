//! A shard whose disks were rolled back finds that under any leader, and continues only if it has lost no turn.

use anyhow::Context;
use kenvat_protocol::VatId;

use super::*;
use crate::fixture::{create_operator, wait_until};

fn restart_nodes(fixture: &Fixture, node_indexes: &[usize]) -> Result<()> {
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))
}

async fn assert_stops_and_reuses_no_id(fixture: &Fixture, lost_vat: VatId) -> Result<()> {
    let shard = lost_vat.shard();
    fixture.wait_for_status_text(&format!("Shard {shard} has lost committed state, and does not serve")).await?;
    let (restored, output) = force_salvage(fixture).await?;
    assert_eq!(output["loss"]["damaged_shards"], json!([shard]));
    assert!(restored.spawn_vat(COUNTER, Some(shard)).await?.vat() > lost_vat);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn second_leader_of_a_rolled_back_shard_finds_the_loss() -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let other_indexes = Vec::from_iter((0..6).filter(|node_index| !node_indexes.contains(node_index)));
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.roll_back_node(node_index))?;
    // The shard of the home, which alone can show the loss, keeps one replica.
    other_indexes[1..].iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    restart_nodes(&fixture, &node_indexes)?;
    let mut first_leader = None;
    wait_until(async || {
        first_leader = fixture.get_shard_health().ok().and_then(|shards| shards[shard.0 as usize].leader);
        Ok(first_leader.is_some())
    })
    .await?;
    // The first leader compares its channels with every shard that has a leader.
    wait_for_acknowledgments().await;
    fixture.cluster.stop_nodes([fixture.find_node(first_leader.context("the shard has a leader")?.node())])?;
    restart_nodes(&fixture, &other_indexes[1..])?;
    assert_stops_and_reuses_no_id(&fixture, lost_vat).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn leader_that_was_cut_off_finds_the_rollback_of_the_other_replicas() -> Result<()> {
    let (fixture, shard, mut node_indexes) = start_with_remote_shard().await?;
    let leader_index = fixture.wait_until_healthy()?[shard.0 as usize].leader;
    node_indexes.retain(|&node_index| node_index != leader_index);
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    let partition = fixture.cluster.partition_nodes(&[leader_index], false)?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    wait_for_acknowledgments().await;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.roll_back_node(node_index))?;
    fixture.cluster.heal_partition(partition)?;
    restart_nodes(&fixture, &node_indexes)?;
    assert_stops_and_reuses_no_id(&fixture, lost_vat).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_follow_the_leaders_of_a_shard_that_has_lost_later_terms() -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, Some(shard)).await?);
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    for _ in 0..6 {
        let leader_index = fixture.wait_until_healthy()?[shard.0 as usize].leader;
        cluster.stop_nodes([leader_index])?;
        cluster.restart_node(leader_index)?;
    }
    fixture.wait_until_healthy()?;
    let read_term = async || {
        let (_, _, statuses) = create_operator(&fixture)?.get_cluster_status().await?;
        let replicas = statuses.iter().flat_map(|status| &status.replicas).filter(|replica| replica.shard == shard);
        anyhow::Ok(replicas.map(|replica| replica.term).max())
    };
    let lost_term = read_term().await?;
    node_indexes.iter().try_for_each(|&node_index| cluster.roll_back_node(node_index))?;
    restart_nodes(&fixture, &node_indexes)?;
    // The other nodes ignore every leader of an earlier term.
    wait_until(async || Ok(read_term().await? >= lost_term)).await?;
    fixture.wait_until_healthy()?;
    for (expected_count, node_index) in (1..).zip(node_indexes) {
        cluster.kill_node(node_index)?;
        assert_eq!(call_method(&counter, "add", json!([1])).await?, expected_count);
        cluster.restart_node(node_index)?;
        cluster.wait_until_ready()?;
    }
    Ok(())
}
