//! The feed of settlements through the command line, the Rust client and HTTP. `clients/python/tests/test_settlements.py` has
//! webhooks, kills and a restore.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::settlements::{
    FeedGap, SettlementError, SettlementOptions, SettlementReader, SettlementStart, ShardMonitor,
};
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::ShardId;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, create_operator, open_administration, wait_until, with_timeout};
use crate::http::Api;
use crate::swaps::Market;

async fn settle_swaps(market: &Market, swap_count: usize) -> Result<()> {
    try_join_all((0..swap_count).map(|_| market.assert_swap_is_paid())).await.map(drop)
}

fn read_json_lines(fixture: &Fixture, options: &str) -> Result<Vec<Value>> {
    let text = fixture.build_admin_command(&format!("settlements --format jsonl {options}")).capture_output(true)?;
    Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_interface_merges_the_shards_by_time_and_reports_what_has_expired() -> Result<()> {
    let api = Api::start().await?;
    let fixture = &api.fixture;
    let (mut first_market, operator) = (Market::create(fixture).await?, create_operator(fixture)?);
    let mut second_market = first_market.clone();
    first_market.agent = fixture.spawn_vat(SWAP_AGENT, Some(ShardId(2))).await?;
    second_market.agent = fixture.spawn_vat(SWAP_AGENT, Some(ShardId(5))).await?;
    assert_eq!(fixture.build_admin_command("settlements").capture_output(true)?.lines().count(), 1);
    // The first shard has more than its first page holds.
    for (market, swap_count) in [(&first_market, 1500), (&second_market, 3), (&first_market, 2)] {
        settle_swaps(market, swap_count).await?;
    }

    let entries = read_json_lines(fixture, "--cursor cursor")?;
    let expected_ids = [(2, 1..=1500), (5, 1..=3), (2, 1501..=1502)];
    let expected_ids =
        expected_ids.into_iter().flat_map(|(shard, numbers)| numbers.map(move |number| format!("{shard}-{number}")));
    assert_eq!(Value::from_iter(entries.iter().map(|entry| entry["id"].clone())), Value::from_iter(expected_ids));
    assert_eq!(read_json_lines(fixture, "--cursor cursor")?, [Value::Null; 0]);
    assert_eq!(read_json_lines(fixture, "--tail 1")?, [entries[1502].clone(), entries[1504].clone()]);
    assert_eq!(fixture.build_admin_command("settlements").capture_output(true)?.lines().count(), 1 + 2 * entries.len());
    let administrator = api.create_caller(operator.token.expose_secret());
    let (mut batch, mut http_entries) = (json!({}), Vec::new());
    while batch["is_caught_up"] != true {
        let query = json!({ "cursor": batch["cursor"], "max_count": 700 });
        batch = administrator.send_request(http_entries.len() % 3, "POST /v1/settlements", query, 200)?;
        http_entries.append(batch["settlements"].as_array_mut().context("no settlements")?);
    }
    assert_eq!(http_entries, entries);

    let cursor_text = fs::read_to_string(fixture.cluster.directory().join("cursor"))?;
    let start = SettlementStart::After(cursor_text.parse().unwrap());
    let options = SettlementOptions { start, ..SettlementOptions::default() };
    let mut follower =
        SettlementReader::open(operator.clone(), SettlementOptions { follow: true, ..options.clone() }).await?;
    assert!(with_timeout(follower.read_batch(10)).await??.context("no batch")?.settlements.is_empty());
    fixture.build_admin_command("cluster add-shards --total 7").capture_output(true)?;
    wait_until(async || Ok(fixture.home.get_account().await?.shard_count == Some(7))).await?;
    second_market.agent = fixture.spawn_vat(SWAP_AGENT, Some(ShardId(7))).await?;
    settle_swaps(&second_market, 1).await?;
    let settlement = loop {
        if let Some(settlement) = with_timeout(follower.read_batch(10)).await??.context("no batch")?.settlements.pop() {
            break settlement;
        }
    };
    assert_eq!((settlement.shard, settlement.entry.number), (7, 1));

    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    assert!(administration.set_settlement_retention(1 << 40).await.is_err());
    administration.set_settlement_retention(64 << 10).await?;
    settle_swaps(&first_market, 3000).await?;
    let result = with_timeout(SettlementReader::open(operator, options).await?.read_batch(10)).await?;
    let Err(SettlementError::Gap(FeedGap::Expired { shard: 2, count })) = result else { panic!("{result:?}") };
    let expected_text = format!("{count} settlements of shard 2 expired");
    fixture.build_admin_command("settlements --cursor cursor").assert_fails_with(&expected_text);
    let error = administrator.send_request(0, "POST /v1/settlements", json!({ "cursor": cursor_text }), 410)?;
    assert_eq!(error["error"]["code"], "FeedGap");
    let query = json!({ "cursor": cursor_text, "accept_gaps": true });
    let gaps = administrator.send_request(0, "POST /v1/settlements", query, 200)?["gaps"].take();
    assert_eq!(gaps, json!([{ "kind": "expired", "shard": 2, "count": count }]));
    assert_eq!(read_json_lines(fixture, "--cursor cursor --accept-gaps")?.len() as u64, 3001 - count);
    assert_eq!(read_json_lines(fixture, "")?.len() as u64, 3004 - count);

    for (query, expected_status) in
        [(r#"{"cursor":"7"}"#, 400), (r#"{"max_count":0}"#, 400), (r#"{"follow":true}"#, 400)]
    {
        administrator.send_request(0, "POST /v1/settlements", query, expected_status)?;
    }
    api.create_caller(fixture.token.expose_secret()).send_request(0, "POST /v1/settlements", "", 401)?;
    fixture.build_account_command("settlements").assert_fails_with("does not permit");
    for (text, options, expected_text) in [
        (
            &cursor_text[..cursor_text.len() - 6],
            "--cursor input",
            "cannot read the cursor file input: the cursor is malformed",
        ),
        ("kvc1_99.5.1_end", "--cursor input", "the cursor is that of another cluster"),
        ("secret", "--cursor cursor --webhook http://127.0.0.1:1 --webhook-secret-file input", "expected `whsec_`"),
        ("", "--cursor cursor --webhook ftp://host --webhook-secret-file input", "must start with https://"),
    ] {
        fs::write(fixture.cluster.directory().join("input"), text)?;
        fixture.build_admin_command(&format!("settlements {options}")).assert_fails_with(expected_text);
    }
    Ok(())
}

#[tokio::test]
async fn short_lived_readers_wait_for_a_slow_shard_and_not_for_an_unavailable_one() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (market, monitor) = (Market::create(&fixture).await?, Arc::<ShardMonitor>::default());
    let (operator, options) =
        (create_operator(&fixture)?, SettlementOptions { follow: true, ..SettlementOptions::default() });
    let open_reader = || SettlementReader::open_with_monitor(operator.clone(), options.clone(), monitor.clone());
    let read_first_batch = async || {
        let mut reader = open_reader().await?;
        let batch = reader.read_batch(10).await?.context("no batch");
        reader.probe_silent_shards();
        batch
    };
    settle_swaps(&market, 1).await?;
    (0..3).try_for_each(|index| fixture.cluster.set_sync_delay(index, Duration::from_millis(700)))?;
    // A read waits only for the commits that are in progress.
    let settle_continuously = try_join_all((0..8).map(async |index| -> Result<()> {
        tokio::time::sleep(Duration::from_millis(200) * index).await;
        loop {
            settle_swaps(&market, 1).await?;
        }
    }));
    let read_slow_shard = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        for _ in 0..3 {
            wait_until(async || Ok(!read_first_batch().await?.settlements.is_empty())).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = settle_continuously => drop(result?),
        result = read_slow_shard => result?,
    }

    (0..2).try_for_each(|index| fixture.cluster.kill_node(index))?;
    wait_until(async || {
        let mut reader = open_reader().await?;
        let shard_count = reader.shard_count();
        // No attempt has ended by then.
        let batch = tokio::time::timeout(Duration::from_millis(500), reader.read_batch(10)).await;
        read_first_batch().await?;
        Ok(matches!(batch, Ok(Ok(Some(batch))) if batch.unavailable_shards.len() == shard_count))
    })
    .await
}
