//! A shard all of whose replicas are restored from backups, which is outside the guarantees.

use anyhow::{Context, Result};
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, call_method, with_timeout};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_reopens_the_channel_of_a_shard_that_lost_committed_state() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (cluster, shards) = (&fixture.cluster, fixture.wait_until_healthy()?);
    let home_shard = fixture.home.0.vat().shard();
    let home_nodes = shards[home_shard.0 as usize].list_nodes();
    let is_disjoint = |&index: &usize| shards[index].list_nodes().iter().all(|node| !home_nodes.contains(node));
    let shard_index = (1..shards.len()).rfind(is_disjoint).context("every shard shares a node with the home")?;
    let (shard, node_indexes) = (ShardId(shard_index as u32), shards[shard_index].list_nodes());
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    let command = format!("cluster reopen-channels {shard}");
    fixture.build_admin_command(&command).assert_fails_with("has no stopped channel");

    node_indexes.iter().try_for_each(|&node_index| cluster.save_data_copy(node_index))?;
    for expected_count in [11, 21, 31] {
        assert_eq!(call_method(&counter, "add", json!([10])).await?, expected_count);
    }
    node_indexes.iter().try_for_each(|&node_index| cluster.roll_back_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;

    let waiting_call = counter.call_typed::<u64>("add", &(100u64,));
    fixture.wait_for_status_text(&format!("`kenvat {command}`")).await?;
    cluster.wait_until_ready()?;
    fixture.build_account_command(&format!("{command} --yes")).assert_fails_with("does not permit this request");
    fixture.build_admin_command(&command).assert_fails_with("no channel was reopened; add --yes");
    let loss = fixture.build_admin_command(&format!("{command} --yes")).get_json()?["channels"][0].take();
    assert_eq!(loss["peer"], home_shard.0);
    assert_eq!([&loss["lost_incoming_count"], &loss["forgotten_outgoing_count"]], [3, 3]);
    assert_eq!(with_timeout(waiting_call).await??, 101, "the three calls after the backup stay lost");

    node_indexes.iter().try_for_each(|&node_index| cluster.kill_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 102);
    fixture.wait_until_healthy().map(drop)
}
