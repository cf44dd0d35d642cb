//! Commands that visit every shard, while one has no leader.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::audit::ANSWER_TIMEOUT;
use kenvat_client::interface::{LedgerOptions, Supply, Terms};
use kenvat_client::objects::Ledger;
use kenvat_modules::{COUNTER, SDK_FIXTURE};
use kenvat_protocol::ShardId;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, build_command, find_disjoint_shard, open_administration, with_timeout};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn deletion_of_a_vat_does_not_wait_for_the_shard_of_another_object_with_its_name() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let home_shard = fixture.home.0.vat().shard();
    let (shard, node_indexes) = find_disjoint_shard(&fixture, home_shard)?;
    std::fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fixture.build_account_command(&format!("deploy counter counter.wasm --shard {home_shard}")).capture_output(true)?;
    let other_counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    fixture.home.remove_reference("counter").await?;
    fixture.home.set_reference("counter", &other_counter).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    fixture.build_account_command("vat delete counter").assert_prints("deleted");
    assert_eq!(fixture.home.get_reference("counter").await?.vat(), other_counter.vat());
    Ok(())
}

async fn create_ledger_on_shard(fixture: &Fixture, shard: ShardId, partition_count: Option<u32>) -> Result<Ledger> {
    let options = LedgerOptions { partition_count, ..LedgerOptions::new("coin", Supply::Units(1000)) };
    // A home places its ledgers on the shards in rotation.
    loop {
        let mint = fixture.home.create_ledger(&options).await?.root;
        if mint.0.vat().shard() == shard {
            return Ok(mint.get_ledger().await?);
        }
    }
}

/// Audits a ledger by its name during an outage of its first partition, or else of another one. The command must name
/// exactly the shards without a majority.
async fn audit_name_during_outage(is_first_partition_stopped: bool) -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let shards = fixture.wait_until_healthy()?;
    let home_shard = fixture.home.0.vat().shard();
    let (shard, node_indexes) = find_disjoint_shard(&fixture, home_shard)?;
    let partition_count = (!is_first_partition_stopped).then_some(13);
    let first_shard = if is_first_partition_stopped { shard } else { home_shard };
    let ledger = create_ledger_on_shard(&fixture, first_shard, partition_count).await?;
    fixture.home.set_reference("coin", &ledger.0).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let audit: Value = serde_json::from_slice(&fixture.build_account_command("audit coin --json").output()?.stdout)?;
    assert_eq!(audit["result"], "incomplete");
    let is_lost =
        |&shard: &usize| shards[shard].list_nodes().iter().filter(|node| node_indexes.contains(node)).count() > 1;
    assert_eq!(audit["unavailable_shards"], json!(Vec::from_iter((1..shards.len()).filter(is_lost))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_by_name_lists_the_unavailable_shard_of_the_ledger() -> Result<()> {
    audit_name_during_outage(true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_by_name_lists_the_unavailable_shard_of_another_partition() -> Result<()> {
    audit_name_during_outage(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_by_the_name_of_a_purse_lists_the_shard_of_its_partition_and_not_of_the_first() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let home_shard = fixture.home.0.vat().shard();
    let (shard, node_indexes) = find_disjoint_shard(&fixture, home_shard)?;
    let ledger = create_ledger_on_shard(&fixture, home_shard, Some(13)).await?;
    let purse = ledger.create_purse_in_partition((shard.0 + 12 - home_shard.0) % 12).await?;
    fixture.home.set_reference("wallet", &purse.0).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let audit: Value = serde_json::from_slice(&fixture.build_account_command("audit wallet --json").output()?.stdout)?;
    let shards = audit["unavailable_shards"].as_array().context("no list")?;
    assert!(shards.contains(&json!(shard)) && !shards.contains(&json!(home_shard)), "{audit}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_by_name_lists_no_nonexistent_shard_if_the_home_shard_fails_during_it() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shards, home_shard) = (fixture.wait_until_healthy()?, fixture.home.0.vat().shard());
    let (_, node_indexes) = find_disjoint_shard(&fixture, home_shard)?;
    fixture.home.set_reference("coin", &create_ledger_on_shard(&fixture, home_shard, Some(13)).await?.0).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let process = fixture.build_account_command("audit coin --json").stdout(Stdio::piped()).spawn()?;
    // The pause starts during the audit's timeout, and outlasts that of the first probes.
    let home_nodes = Vec::from_iter((0..6).filter(|index| !node_indexes.contains(index)).take(2));
    tokio::time::sleep(ANSWER_TIMEOUT / 2).await;
    home_nodes.iter().try_for_each(|&node_index| fixture.cluster.pause_node(node_index))?;
    tokio::time::sleep(2 * ANSWER_TIMEOUT).await;
    home_nodes.iter().try_for_each(|&node_index| fixture.cluster.resume_node(node_index))?;
    let audit: Value = serde_json::from_slice(&process.wait_with_output()?.stdout)?;
    assert_eq!(audit["result"], "incomplete");
    let listed_shards: Vec<usize> = serde_json::from_value(audit["unavailable_shards"].clone())?;
    assert!(listed_shards.iter().all(|&shard| shard < shards.len()), "{audit}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn suspension_of_an_account_reaches_the_available_shards_and_names_the_others() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let counter = fixture.spawn_vat(COUNTER, Some(ShardId::ROOT)).await?;
    fixture.spawn_vat(COUNTER, Some(shard)).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    for (command, expected_state) in [("suspend", "suspended"), ("resume", "running")] {
        let mut command = fixture.build_admin_command(&format!("vat {command} --account tester --json"));
        let output = command.output()?;
        let description = administration.0.call_json("describe_vat", &json!([counter.vat().0])).await?.to_json()?;
        assert_eq!(description["details"]["state"], expected_state, "{output:?}");
        assert!(!output.status.success(), "{output:?}");
        let report: Value = serde_json::from_slice(&output.stdout)?;
        assert!(
            report["unavailable_shards"].as_array().is_some_and(|shards| shards.contains(&json!(shard))),
            "{report}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rotation_delivers_its_token_and_names_the_unavailable_shard_of_a_contract() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    std::fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fixture.build_account_command(&format!("deploy counter counter.wasm --shard {shard}")).assert_prints("Deployed");
    // The shard loses its quorum, and the home's shard keeps one.
    let home_nodes = fixture.wait_until_healthy()?[fixture.home.0.vat().shard().0 as usize].list_nodes();
    let (shared_nodes, other_nodes): (Vec<_>, Vec<_>) = node_indexes.iter().partition(|node| home_nodes.contains(node));
    let killed_nodes: Vec<usize> = other_nodes.into_iter().chain(shared_nodes).take(2).collect();
    killed_nodes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;

    fixture
        .build_admin_command("account rotate tester --output-profile new.toml")
        .assert_fails_with("token was replaced");
    fixture.build_account_command("vat list").assert_fails_with("revoked");
    let build = |arguments| build_command(fixture.cluster.directory(), &format!("{arguments} --profile new.toml"));
    build("vat list").assert_prints("counter.control");
    killed_nodes.iter().try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    // This follows the rotation on the way to the shard.
    build("describe counter --timeout-s 60").assert_prints("contract");
    build("call counter.control describe").assert_fails_with("Retired");
    build("vat delete counter").assert_prints("deleted");
    Ok(())
}
