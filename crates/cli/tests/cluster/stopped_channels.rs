//! A shard all of whose replicas are restored from backups, which is outside the guarantees.

use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::interface::{Amount, LedgerOptions, Outcome, Supply, Terms};
use kenvat_client::objects::audit_ledger;
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, call_method, with_timeout};

/// Returns a shard that shares no node with the account's home, and its nodes.
fn find_disjoint_shard(fixture: &Fixture) -> Result<(ShardId, Vec<usize>)> {
    let shards = fixture.wait_until_healthy()?;
    let home_nodes = shards[fixture.home.0.vat().shard().0 as usize].list_nodes();
    let is_disjoint = |&index: &usize| shards[index].list_nodes().iter().all(|node| !home_nodes.contains(node));
    let shard_index = (1..shards.len()).rfind(is_disjoint).context("every shard shares a node with the home")?;
    Ok((ShardId(shard_index as u32), shards[shard_index].list_nodes()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_reopens_the_channel_of_a_shard_that_lost_committed_state() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (cluster, home_shard) = (&fixture.cluster, fixture.home.0.vat().shard());
    let (shard, node_indexes) = find_disjoint_shard(&fixture)?;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reopening_discards_and_lists_the_payouts_whose_holds_were_lost() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture)?;
    let (cluster, home_shard) = (&fixture.cluster, fixture.home.0.vat().shard());
    let agent = fixture.spawn_vat(kenvat_modules::SDK_FIXTURE, Some(home_shard)).await?;
    // A home places its ledgers on the shards in rotation.
    let mint = loop {
        let mint = fixture.home.create_ledger(&LedgerOptions::new("test", Supply::Units(1000))).await?.root;
        if mint.0.vat().shard() == shard {
            break mint;
        }
    };
    let purse = mint.get_treasury().await?;
    let make_offer =
        |offer_key, timeout| purse.make_offer(offer_key, &agent, &purse, &Terms::new(1, 1).with_timeout(timeout));

    node_indexes.iter().try_for_each(|&node_index| cluster.save_data_copy(node_index))?;
    let lost_offer = make_offer(7, Duration::from_secs(10));
    with_timeout(purse.inspect_offer(7)).await??;
    node_indexes.iter().try_for_each(|&node_index| cluster.roll_back_node(node_index))?;
    node_indexes.iter().try_for_each(|&node_index| cluster.restart_node(node_index))?;

    let (balance, command) = (purse.get_balance(), format!("cluster reopen-channels {shard} --yes"));
    fixture.wait_for_status_text(&format!("`kenvat cluster reopen-channels {shard}`")).await?;
    cluster.wait_until_ready()?;
    fixture.build_admin_command(&command).get_json()?;
    assert_eq!(with_timeout(balance).await??, Amount::Units(1000));
    let error = with_timeout(lost_offer).await?.expect_err("the offer's hold is lost").to_string();
    assert!(error.contains("has lost committed state"), "{error}");
    let payout = fixture.build_admin_command(&command).get_json()?["discarded_payouts"][0].take();
    assert_eq!([&payout["method"], &payout["holds"]], [&json!("refund"), &json!([[0, 7]])]);

    assert_eq!(with_timeout(make_offer(8, Duration::from_millis(1))).await??.outcome, Outcome::Refunded);
    assert!(audit_ledger(&mint.get_auditor().await?.0).await?.is_balanced);
    fixture.wait_until_healthy().map(drop)
}
