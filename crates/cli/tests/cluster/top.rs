//! The ranking by recent load, and the names and ids of accounts and ledgers.

use anyhow::{Context, Result};
use kenvat_client::interface::{LedgerOptions, Supply};
use kenvat_client::json::parse_integer;
use kenvat_client::objects::Ledger;
use kenvat_modules::COUNTER;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, call_method, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn top_ranks_recent_load_and_shows_names_as_text() -> Result<()> {
    const LEDGER_NAME: &str = "gold\u{202e}revlis";
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new(LEDGER_NAME, Supply::Units(9))).await?.root;
    let ledger: Ledger = mint.get_ledger().await?;
    let get_ranking = || fixture.build_admin_command("top").get_json();
    let is_first = |ranking: &Value, vat| parse_integer(&ranking["vats"][0]["vat"]) == Some(vat);

    wait_until(async || {
        for _ in 0..200 {
            call_method(&counter, "add", json!([1])).await?;
        }
        let ranking = get_ranking()?;
        Ok(is_first(&ranking, counter.vat().0)
            && ranking["vats"][0]["account_name"] == "tester"
            && ranking["accounts"][0]["account_name"] == "tester"
            && ranking["accounts"][0]["fuel_per_s"].as_u64() > Some(0))
    })
    .await
    .context("the busy counter")?;
    wait_until(async || {
        ledger.get_info().await?;
        let ranking = get_ranking()?;
        let text = fixture.build_admin_command("top --limit 1").capture_output(true)?;
        assert!(!text.contains('\u{202e}'), "{text}");
        Ok(ranking["vats"].as_array().is_some_and(|vats| vats.len() == 1)
            && ranking["vats"][0]["ledger_name"] == LEDGER_NAME
            && text.contains(r"gold\u202erevlis"))
    })
    .await
    .context("the ledger, once the counter is idle")?;
    fixture.build_admin_command("audit").assert_prints(r"gold\u202erevlis");
    fixture.build_account_command("top").assert_fails_with("it is wrong");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commands_accept_the_id_of_an_account_in_place_of_its_name() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let build = |arguments: &str| fixture.build_admin_command(arguments);
    fixture.spawn_vat(COUNTER, None).await?;
    let id: u64 = parse_integer(&build("account list").get_json()?[0]["account"]).context("no id")?;
    assert_eq!(build(&format!("account quotas {id} max_vats=7")).get_json()?["quotas"]["max_vats"], 7);
    assert_eq!(build(&format!("account usage {id}")).get_json()?["usage"]["vat_count"], 1);
    build(&format!("vat list --account {id}")).assert_prints("contract");
    build(&format!("vat suspend --account {id}")).assert_prints("1 contracts are suspended");
    assert_eq!(build(&format!("offer list --account {id}")).get_json()?["offers"], json!([]));
    assert_eq!(build(&format!("account rotate {id}")).get_json()?["name"], "tester");
    for unknown_id in [7, id + 1, u64::MAX] {
        build(&format!("account usage {unknown_id}")).assert_fails_with("no account has the name or id");
    }
    build(&format!("account create {id}")).get_json()?;
    build(&format!("account usage {id}")).assert_fails_with("is both the name of account");
    build("account create 7").get_json()?;
    assert_eq!(build("account usage 7").get_json()?["usage"]["vat_count"], 0);
    Ok(())
}
