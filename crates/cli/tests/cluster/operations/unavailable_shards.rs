//! Commands that visit every shard, while one has no leader.

use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::interface::{LedgerOptions, Supply, Terms};
use kenvat_modules::SDK_FIXTURE;
use kenvat_protocol::ShardId;
use serde_json::Value;

use crate::fixture::{Fixture, with_timeout};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn offer_list_prints_the_available_offers_and_names_the_unavailable_shards() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let shards = fixture.wait_until_healthy()?;
    let agent = fixture.spawn_vat(SDK_FIXTURE, Some(ShardId::ROOT)).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    let purse = mint.get_treasury().await?;
    let _receipt = purse.make_offer(1, &agent, &purse, &Terms::new(1, 1).with_timeout(Duration::from_secs(3600)));
    with_timeout(purse.inspect_offer(1)).await??;

    let root_nodes = shards[ShardId::ROOT.0 as usize].list_nodes();
    let is_disjoint = |&index: &usize| shards[index].list_nodes().iter().all(|node| !root_nodes.contains(node));
    let shard = (1..shards.len()).find(is_disjoint).context("every shard shares a node with shard 1")?;
    shards[shard].list_nodes().iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;

    let output = fixture.build_admin_command("offer list --json").output()?;
    let error = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && error.contains("the list is incomplete"), "{error}");
    let list: Value = serde_json::Deserializer::from_slice(&output.stdout).into_iter().next().context("no list")??;
    assert_eq!(list["offers"].as_array().map(Vec::len), Some(1), "{list}");
    assert!(list["unavailable_shards"].as_array().is_some_and(|shards| shards.contains(&shard.into())), "{list}");
    Ok(())
}
