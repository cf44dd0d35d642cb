//! Nodes that join, leave, are lost or forget the cluster, and a control group without a quorum, all under load.

use std::fs;

use anyhow::{Result, bail};
use kenvat_modules::COUNTER;
use kenvat_protocol::{NodeId, ShardId};
use serde_json::json;

use crate::fixture::{
    Fixture, ProcessGuard, RunCommand, ShardHealth, build_command, call_method, create_account, wait_until,
};
use crate::swaps::Market;

fn get_first_ledger_shard(market: &Market) -> usize {
    market.treasuries[0].0.vat().shard().0 as usize
}

fn has_replica_on(shard: &ShardHealth, node: NodeId) -> bool {
    shard.replicas.iter().any(|replica| replica.node() == node)
}

/// Starts a further node, which joins through the node at `seed_index` and logs to `added.log`.
pub fn start_added_node(fixture: &Fixture, seed_index: usize) -> Result<ProcessGuard> {
    let (directory, seed) = (fixture.cluster.directory(), fixture.cluster.addresses()[seed_index]);
    // The port is reserved on 127.0.0.1, so no other test uses it on another loopback address.
    let arguments = format!(
        "node --seed {seed} --address 127.0.0.2:{} --workers 1 --data-directory added \
         --join-token-file credentials/join-token --http-listen-address 127.0.0.1:0",
        seed.port()
    );
    Ok(ProcessGuard(
        build_command(directory, &arguments).stderr(fs::File::create(directory.join("added.log"))?).spawn()?,
    ))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn adds_a_node_drains_the_founder_and_adds_shards() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture.build_admin_command("cluster drain 1").assert_fails_with("add a node first");
    fixture.build_admin_command("cluster remove 1").assert_fails_with("drain it first");

    let mut added_node = None;
    let change_membership = async {
        added_node = Some(start_added_node(&fixture, 1)?);
        fixture.wait_for_status_text("4 of 4 nodes are reachable").await?;
        wait_until(async || Ok(fixture.get_shard_health()?.iter().any(|shard| has_replica_on(shard, NodeId(4)))))
            .await?;
        fixture.build_admin_command("cluster drain 1").assert_prints("Node 1 is drained");
        fixture.build_admin_command("cluster remove 1").assert_prints("Node 1 is removed");
        fixture.cluster.wipe_node(fixture.find_node(NodeId::FOUNDER))?;

        fixture.build_admin_command("cluster add-shards --total 9").assert_prints("9 shards");
        fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable, 9 of 9 shards are available").await?;
        market.assert_swap_is_paid().await
    };
    market.run_swaps_during(&fixture, change_membership).await?;

    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
    assert_eq!(call_method(&fixture.spawn_vat(COUNTER, Some(ShardId(9))).await?, "add", json!([1])).await?, 1);
    market.assert_balances_match_receipts().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaces_the_replicas_of_a_lost_node_without_an_operator() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let market = Market::create(&fixture).await?;
    let ledger_nodes = fixture.wait_until_healthy()?.swap_remove(get_first_ledger_shard(&market));
    let lose_two_nodes_in_turn = async {
        let lost_node = fixture.cluster.get_node_id(ledger_nodes.leader).expect("the node has been ready");
        fixture.cluster.wipe_node(ledger_nodes.leader)?;
        let health = fixture.build_admin_command("status --wait replicated").get_json()?;
        assert_eq!((&health["condition"], &health["under_replicated_shard_count"]), (&json!("degraded"), &json!(0)));
        assert!(health["waited_s"].is_number());
        assert!(fixture.get_shard_health()?.iter().all(|shard| !has_replica_on(shard, lost_node)));

        // Every commit of the ledger now needs the replacement.
        fixture.cluster.wipe_node(ledger_nodes.followers[0])?;
        market.assert_swap_is_paid().await
    };
    market.run_swaps_during(&fixture, lose_two_nodes_in_turn).await?;
    market.assert_balances_match_receipts().await
}

/// Creates a market, and returns it with two nodes of the control group and the leader of its first ledger, such that
/// none of the market's shards has replicas on more than one of those three nodes.
async fn create_market_apart_from_control_group(fixture: &mut Fixture) -> Result<(Market, [usize; 3])> {
    const MAX_ATTEMPT_COUNT: usize = 50;
    let shards = fixture.wait_until_healthy()?;
    let control_nodes = shards[ShardId::CONTROL.0 as usize].list_nodes();
    for attempt in 0..MAX_ATTEMPT_COUNT {
        (fixture.home, fixture.token) =
            create_account(&fixture.cluster, &fixture.client, &format!("trader-{attempt}")).await?;
        let market = Market::create(fixture).await?;
        let references = [&fixture.home.0, &market.agent, &market.treasuries[0].0, &market.treasuries[1].0];
        let replica_sets = references.map(|reference| shards[reference.vat().shard().0 as usize].list_nodes());
        for (first, second) in [(0, 1), (0, 2), (1, 2)] {
            let nodes = [control_nodes[first], control_nodes[second], shards[get_first_ledger_shard(&market)].leader];
            if replica_sets.iter().all(|replicas| nodes.iter().filter(|node| replicas.contains(node)).count() <= 1) {
                return Ok((market, nodes));
            }
        }
    }
    bail!("each of {MAX_ATTEMPT_COUNT} markets shares too many nodes with the control group")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn swaps_and_failover_continue_without_a_control_quorum() -> Result<()> {
    let mut fixture = Fixture::start(8).await?;
    let (market, [control_nodes @ .., ledger_leader]) = create_market_apart_from_control_group(&mut fixture).await?;
    let fail_control_group_and_leader = async {
        control_nodes.into_iter().try_for_each(|node_index| fixture.cluster.kill_node(node_index))?;
        market.assert_swap_is_paid().await?;
        fixture.cluster.kill_node(ledger_leader)?;
        market.assert_swap_is_paid().await?;
        assert_eq!(fixture.get_shard_health()?[ShardId::CONTROL.0 as usize].condition, "unavailable");
        Ok(())
    };
    market.run_swaps_during(&fixture, fail_control_group_and_leader).await?;
    market.assert_balances_match_receipts().await
}

/// Leaves what `kenvat cluster create` wrote: the identity file, whose map has one node and no shards.
fn restore_pristine_directory(fixture: &Fixture, founder: usize) -> Result<()> {
    let directory = fixture.cluster.get_data_directory(founder);
    let identity = fs::read(fixture.cluster.get_founding_identity_path())?;
    fixture.cluster.wipe_node(founder)?;
    fs::create_dir(&directory)?;
    Ok(fs::write(directory.join("identity"), identity)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn founder_with_its_pristine_directory_rejoins_and_founds_no_second_cluster() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let (cluster, founder) = (&fixture.cluster, fixture.find_node(NodeId::FOUNDER));
    let roll_back_founder = async {
        for starts_alone in [false, true] {
            market.assert_swap_is_paid().await?;
            restore_pristine_directory(&fixture, founder)?;
            if starts_alone {
                (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
                cluster.restart_node(founder)?;
                fixture.wait_for_status_text("1 of 1 nodes are reachable, 0 of 0 shards").await?;
            }
            (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
            fixture.wait_until_healthy()?;
        }
        // Every commit now needs the founder's new replicas.
        cluster.kill_node(fixture.find_node(NodeId(2)))?;
        market.assert_swap_is_paid().await
    };
    market.run_swaps_during(&fixture, roll_back_founder).await?;
    market.assert_balances_match_receipts().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn empty_nodes_that_join_a_pristine_founder_form_no_cluster_without_an_operator() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, founder) = (&fixture.cluster, fixture.find_node(NodeId::FOUNDER));
    (0..3).filter(|&node_index| node_index != founder).try_for_each(|node_index| cluster.wipe_node(node_index))?;
    restore_pristine_directory(&fixture, founder)?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text("3 of 3 nodes have joined").await?;
    fixture.build_account_command("cluster form").assert_fails_with("the token does not permit this request");
    fixture.wait_for_status_text("kenvat cluster form").await?;

    for _ in 0..2 {
        fixture.build_admin_command("cluster form").assert_prints("The cluster is formed");
    }
    fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_that_joins_through_a_pristine_founder_gets_an_unused_id() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let (cluster, founder) = (&fixture.cluster, fixture.find_node(NodeId::FOUNDER));
    (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
    restore_pristine_directory(&fixture, founder)?;
    cluster.restart_node(founder)?;
    let _added_node = start_added_node(&fixture, founder)?;
    fixture.wait_for_status_text("2 of 3 nodes have joined").await?;

    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text("healthy; 4 of 4 nodes are reachable").await?;
    market.assert_swap_is_paid().await
}
