//! The history of a purse and of a ledger, through the command line.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::interface::{Amount, LedgerOptions, Supply};
use kenvat_client::objects::Purse;
use serde_json::{Value, json};

use crate::fixture::{Fixture, ProcessGuard, RunCommand, ShardNodes, build_command};

#[tokio::test(flavor = "multi_thread")]
async fn statement_survives_a_failover_and_keeps_memos_as_text() -> Result<()> {
    const MEMO: &str = "=1+1,\"x\"\u{1b}";
    let fixture = Fixture::start(3).await?;
    let shards = fixture.wait_until_healthy()?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    mint.enable_journal(400, None).await?;
    let treasury = mint.get_treasury().await?;
    // Retention and the order of entries are per shard, so both purses are on one.
    let purse = Purse(treasury.0.call_typed("withdraw", &(5, BTreeMap::from([("near", &treasury)]))).await?);
    fixture.home.0.call_typed::<()>("set_reference", &("wallet", &purse.0)).await?;
    let amount = Amount::Units(1);
    let transfers = Vec::from_iter((0..250).map(|_| treasury.transfer(&purse, &amount, Some(MEMO))));
    fixture.cluster.kill_node(shards[purse.0.vat().shard().0 as usize].leader)?;
    try_join_all(transfers).await?;

    let read_statement = |options: &str| {
        let output = fixture.build_account_command(&format!("statement wallet {options}")).output()?;
        assert!(output.status.success(), "{output:?}");
        anyhow::Ok((String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?))
    };
    let (text, warning) = read_statement("--format jsonl --since 1h")?;
    let entries = text.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    assert!(entries.iter().map(|entry| entry["balance"].as_u64()).eq((56..=255).rev().map(Some)), "{text}");
    assert_eq!([&entries[0]["kind"], &entries[0]["memo"]], [&json!("credit"), &json!(MEMO)]);
    assert!(warning.contains("no longer retains"), "{warning}");
    let (text, _) = read_statement("--format csv")?;
    let rows = Vec::from_iter(text.lines());
    assert_eq!((rows.len(), rows[0]), (201, "number,time,kind,purse,amount,balance,counterparty,offer_key,memo"));
    let expected_end = format!(r#"Z,credit,{},1,255,0,,"'=1+1,""x""\u{{1b}}""#, purse.get_id().await?);
    assert!(rows[1].starts_with("502,") && rows[1].ends_with(&expected_end), "{text}");

    fixture.home.set_reference("auditor", &mint.get_auditor().await?.0).await?;
    let text = fixture.build_account_command("journal auditor --format jsonl").capture_output(true)?;
    let entries = text.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    assert!(entries.iter().map(|entry| entry["number"].as_u64()).eq((103..=502).map(Some)), "{text}");
    let journal_by_id = format!("journal {} --format jsonl", mint.0.vat());
    assert_eq!(fixture.build_admin_command(&journal_by_id).capture_output(true)?, text);
    fixture.build_admin_command("statement wallet").assert_fails_with("the administrator token has no names");
    fixture.build_account_command("journal auditor --cursor 100").assert_fails_with("3 entries expired");
    let mut command = fixture.build_account_command("journal auditor --cursor 503 --follow");
    let mut process = ProcessGuard(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("no pipe")?).lines();
    assert_eq!(lines.next().context("no header")??, rows[0]);
    purse.transfer(&treasury, &amount, None).await?;
    assert!(lines.next().context("no entry")??.starts_with("503,"));
    Ok(())
}

/// The command's output exceeds a pipe's capacity, so it cannot finish before the later transfers.
#[tokio::test(flavor = "multi_thread")]
async fn journal_export_stops_at_the_entries_of_its_start() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    mint.enable_journal(10_000, None).await?;
    fixture.home.set_reference("auditor", &mint.get_auditor().await?.0).await?;
    let empty_export = fixture.build_account_command("journal auditor").capture_output(true)?;
    assert_eq!(empty_export.lines().count(), 1, "{empty_export}");
    let (treasury, memo) = (mint.get_treasury().await?, "m".repeat(250));
    let purse = treasury.withdraw(&Amount::Units(1)).await?;
    let make_transfers = |count| try_join_all((0..count).map(|_| treasury.transfer(&purse, &1.into(), Some(&memo))));
    make_transfers(499).await?;

    let mut process = ProcessGuard(fixture.build_account_command("journal auditor").stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("no pipe")?).lines();
    lines.next().context("no header")??;
    make_transfers(100).await?;
    assert_eq!(lines.count(), 1000);
    assert!(process.0.wait()?.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn end_of_a_journal_names_the_shards_whose_entries_may_be_missing() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let (shards, home_shard) = (fixture.wait_until_healthy()?, fixture.home.0.vat().shard());
    let mint = loop {
        let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(10))).await?.root;
        if mint.0.vat().shard() == home_shard {
            break mint;
        }
    };
    mint.enable_journal(100, None).await?;
    let (auditor, home_nodes) = (mint.get_auditor().await?, shards[home_shard.0 as usize].list_nodes());
    fixture.home.set_reference("auditor", &auditor.0).await?;
    let (shard, mut nodes) = (1u32..)
        .zip(shards[1..].iter().map(ShardNodes::list_nodes))
        .find(|(_, nodes)| nodes.iter().any(|node| !home_nodes.contains(node)))
        .context("all shards have the same nodes")?;
    let placement = BTreeMap::from([("spread", shard - 1)]);
    Purse(mint.get_treasury().await?.0.call_typed("withdraw", &(5, placement)).await?).get_balance().await?;
    let end = auditor.get_journal_end(0).await?;

    nodes.sort_by_key(|node| home_nodes.contains(node));
    nodes[..2].iter().try_for_each(|&node| fixture.cluster.kill_node(node))?;
    assert_eq!(auditor.query_journal_end(0).await?, (end, Some(vec![shard])));
    let output = fixture.build_account_command("journal auditor").output()?;
    assert!(String::from_utf8(output.stderr)?.contains(&format!("shards [{shard}] are unavailable")));
    Ok(())
}

#[test]
fn invalid_flag_gives_a_json_error_with_the_json_flag() -> Result<()> {
    let output = build_command(&std::env::temp_dir(), "journal --json --absent").output()?;
    let error = serde_json::from_slice::<Value>(&output.stderr)?["error"].to_string();
    assert!(error.contains("--absent") && output.status.code() == Some(2), "{output:?}");
    Ok(())
}
