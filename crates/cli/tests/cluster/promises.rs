//! One test for each of the promises P1 to P5.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use kenvat_client::interface::{Amount, Outcome};
use kenvat_client::objects::{Home, Purse};
use kenvat_client::{Reference, Status, Token};
use kenvat_modules::SEQUENCE_CHECKER;
use kenvat_protocol::ShardId;
use kenvat_protocol::session::ReceivedReference;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, ShardNodes, call_method, wait_until};
use crate::swaps::{Market, SUPPLY};

const FAULT_DURATION: Duration = Duration::from_millis(1200);

fn build_send_arguments(receiver: &Reference, stream: usize, count: u64) -> Value {
    json!([{ "$ref": receiver.slot() }, stream, count])
}

async fn get_count(checker: &Reference, field: &str) -> Result<u64> {
    call_method(checker, "get_counts", json!([])).await?[field].as_u64().context("no such count")
}

/// Spawns a sender, and a receiver that stays available and readable without the sender's followers.
async fn spawn_isolated_sender(fixture: &Fixture) -> Result<(Reference, Reference, ShardNodes)> {
    let mut shards = fixture.wait_until_healthy()?;
    let home_shard = &shards[fixture.token.shard.0 as usize];
    let is_independent = |&shard: &usize| {
        let followers = &shards[shard].followers;
        !followers.contains(&home_shard.leader) && !home_shard.followers.iter().all(|node| followers.contains(node))
    };
    let sender_shard = (1..shards.len()).find(is_independent).context("every shard shares the home's replicas")?;
    let sender = fixture.spawn_vat(SEQUENCE_CHECKER, Some(ShardId(sender_shard as u32))).await?;
    let receiver = fixture.spawn_vat(SEQUENCE_CHECKER, Some(fixture.token.shard)).await?;
    Ok((sender, receiver, shards.swap_remove(sender_shard)))
}

/// Applies every kind of fault, one after another, to the nodes in rotation.
fn inject_every_fault(fixture: &Fixture) -> Result<()> {
    let cluster = &fixture.cluster;
    let restart_nodes = || {
        sleep(FAULT_DURATION);
        (0..cluster.node_count()).try_for_each(|node_index| cluster.restart_node(node_index))?;
        fixture.wait_until_healthy().map(drop)
    };
    cluster.save_data_copy(1)?;
    cluster.kill_node(2).and_then(|()| restart_nodes())?;
    cluster.wipe_node(0).and_then(|()| restart_nodes())?;
    cluster.roll_back_node(1).and_then(|()| restart_nodes())?;
    cluster.pause_node(2)?;
    sleep(FAULT_DURATION);
    cluster.resume_node(2)?;
    for (node_index, is_one_way) in [(0, false), (1, true)] {
        let partition = cluster.partition_nodes(&[node_index], is_one_way)?;
        sleep(FAULT_DURATION);
        cluster.heal_partition(partition)?;
    }
    cluster.set_sync_delay(2, Duration::from_millis(200))?;
    sleep(FAULT_DURATION);
    cluster.set_sync_delay(2, Duration::ZERO)?;
    (0..cluster.node_count()).try_for_each(|node_index| cluster.kill_node(node_index))?;
    restart_nodes()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p1_nothing_reveals_a_turn_while_two_replicas_are_stopped() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let (sender, receiver, nodes) = spawn_isolated_sender(&fixture).await?;
    nodes.followers.iter().try_for_each(|&node_index| fixture.cluster.pause_node(node_index))?;

    let mut reply = sender.call_json("send_messages", &build_send_arguments(&receiver, 0, 1));
    let mut read = sender.call_json("get_counts", &json!([]));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(get_count(&receiver, "received_count").await?, 0, "a message revealed the turn");
    assert!((&mut reply).now_or_never().is_none(), "the reply revealed the turn");
    assert!((&mut read).now_or_never().is_none(), "a read was answered without a quorum");

    let lost_node = fixture.cluster.get_node_id(nodes.leader).context("the leader has no node id")?;
    fixture.cluster.wipe_node(nodes.leader)?;
    nodes.followers.iter().try_for_each(|&node_index| fixture.cluster.resume_node(node_index))?;
    // A pause of over 2 s counts as a restart, so the followers wait for the leader until it is declared lost.
    let command = format!("cluster declare-lost {lost_node} --yes --join-token-file");
    fixture.wait_for_status_text(&command).await?;
    assert!((&mut reply).now_or_never().is_none(), "the reply has left a shard that has no leader");
    fixture.build_admin_command(&format!("{command} credentials/join-token")).assert_prints("is fenced");
    wait_until(async || Ok(get_count(&receiver, "received_count").await? == 1)).await?;
    assert_eq!(read.await?.to_json()?["sent_count"], 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p1_reply_and_message_wait_for_a_second_sync() -> Result<()> {
    const SYNC_DELAY: Duration = Duration::from_millis(400);
    let fixture = Fixture::start(5).await?;
    let (sender, receiver, nodes) = spawn_isolated_sender(&fixture).await?;
    nodes.followers.iter().try_for_each(|&node_index| fixture.cluster.set_sync_delay(node_index, SYNC_DELAY))?;

    let start = Instant::now();
    let reply = call_method(&sender, "send_messages", build_send_arguments(&receiver, 0, 1));
    let delivery = wait_until(async || Ok(get_count(&receiver, "received_count").await? == 1));
    let (reply_time, delivery_time) = tokio::try_join!(
        reply.map(|result| result.map(|_| start.elapsed())),
        delivery.map(|result| result.map(|()| start.elapsed())),
    )?;
    assert!(reply_time.min(delivery_time) >= SYNC_DELAY, "reply after {reply_time:?}, message after {delivery_time:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p2_messages_arrive_once_and_in_order_through_every_fault() -> Result<()> {
    let fixture = Fixture::start_with_workers(3, 2).await?;
    let checkers = try_join_all((0..6).map(|_| fixture.spawn_vat(SEQUENCE_CHECKER, None))).await?;
    let load_checkers = checkers.clone();
    let send_between_all_pairs = move |_| {
        let pairs =
            load_checkers.iter().flat_map(|sender| load_checkers.iter().map(move |receiver| (sender, receiver)));
        let send = |(stream, (sender, receiver)): (usize, (&Reference, &Reference))| {
            sender
                .call_json("send_messages", &build_send_arguments(receiver, stream, 3))
                .map(|reply| reply?.decode::<u64>())
        };
        try_join_all(pairs.enumerate().map(send).collect::<Vec<_>>()).map(|counts| Ok(counts?.iter().sum::<u64>()))
    };
    let confirmed_count: u64 = fixture.run_under_load(send_between_all_pairs, inject_every_fault).await?.iter().sum();

    let get_total = async |field| -> Result<u64> {
        Ok(try_join_all(checkers.iter().map(|checker| get_count(checker, field))).await?.iter().sum())
    };
    assert!(confirmed_count > 0);
    assert_eq!(get_total("sent_count").await?, confirmed_count, "each client call runs exactly once");
    wait_until(async || Ok(get_total("received_count").await? >= confirmed_count)).await?;
    assert_eq!(get_total("received_count").await?, confirmed_count);
    assert_eq!(get_total("violation_count").await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p3_totals_never_change_through_every_fault() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let audit_during_swaps = move |_| {
        let market = market.clone();
        async move { tokio::try_join!(market.run_round(), market.assert_conserved()) }
    };
    fixture.run_under_load(audit_during_swaps, inject_every_fault).await?;

    let audit = fixture.build_admin_command("audit").get_json()?;
    assert_eq!(audit["balanced_count"], 2);
    for ledger in audit["ledgers"].as_array().context("no ledgers")? {
        assert_eq!((&ledger["purse_total"], &ledger["hold_count"]), (&json!(SUPPLY), &json!(0)));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p4_both_sides_are_paid_or_both_refunded_through_every_fault() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let market = Market::create(&fixture).await?;
    let outcomes = market.run_swaps_during(&fixture, async { inject_every_fault(&fixture) }).await?;
    assert!(outcomes.contains(&[Outcome::Paid; 2]), "none of {} swaps was paid", outcomes.len());
    assert!(outcomes.contains(&[Outcome::Refunded; 2]), "none of {} swaps was refunded", outcomes.len());
    market.assert_balances_match_receipts().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn p5_references_that_were_never_given_are_refused() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let treasury = &market.treasuries[0];
    let path =
        fixture.home.publish("till", &treasury.0.attenuate(Some(vec!["get_ledger".into()]), None).await?).await?;

    let account = fixture.build_admin_command("account create stranger").get_json()?;
    let session = fixture.client.open_session(&account["token"].as_str().context("no token")?.parse()?).await?;
    let narrowed = Purse(Home(session.root()).lookup(&path).await?);
    let own_purse = narrowed.get_ledger().await?.create_purse().await?;
    let amount = Amount::Units(1);
    assert_eq!(narrowed.transfer(&own_purse, &amount, None).await.unwrap_err().status(), Some(Status::Forbidden));
    own_purse.deposit(&narrowed, &amount, None).await.unwrap_err();

    let guess_purse = |slot| Purse(session.bind_reference(ReceivedReference { slot, vat: treasury.0.vat() }));
    for guessed in (own_purse.0.slot() + 1..32).chain([u64::MAX]).map(guess_purse) {
        for result in
            [guessed.transfer(&own_purse, &amount, None).await, own_purse.deposit(&guessed, &amount, None).await]
        {
            assert_eq!(result.unwrap_err().status(), Some(Status::InvalidReference));
        }
    }
    guess_purse(treasury.0.slot()).withdraw(&amount).await.unwrap_err();
    fixture.client.open_session(&Token { secret: [0; 32], ..fixture.token }).await.unwrap_err();
    assert_eq!(treasury.get_balance().await?, Amount::Units(SUPPLY));
    Ok(())
}
