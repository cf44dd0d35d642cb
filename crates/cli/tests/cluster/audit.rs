//! Audits of all ledgers, through the command line and the HTTP API.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::audit::{Completeness, audit_facet, audit_ledger_with_timeout};
use kenvat_client::interface::{Audit, ItemRange, LedgerOptions, NoArguments, Supply};
use kenvat_protocol::VatId;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, ShardNodes, wait_until};
use crate::http::api::Api;

async fn create_ledgers(fixture: &Fixture, ledger_count: usize, supply: Supply) -> Result<Vec<u64>> {
    let mut vats = Vec::new();
    for _ in 0..ledger_count {
        vats.push(fixture.home.create_ledger(&LedgerOptions::new("coin", supply)).await?.root.0.vat().0);
    }
    Ok(vats)
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_list_each_ledger_once_while_ledgers_are_created() -> Result<()> {
    let api = Api::start().await?;
    let supply = Supply::Items(ItemRange { first: 0, last: u64::MAX });
    let mut expected_vats = create_ledgers(&api.fixture, 55, supply).await?;
    // The new ledgers on the other shards then have lower ids than some of the first page.
    for _ in 0..30 {
        api.fixture.spawn_vat(kenvat_modules::COUNTER, Some(VatId(expected_vats[0]).shard())).await?;
    }
    expected_vats.extend(create_ledgers(&api.fixture, 25, supply).await?);
    let caller = api.create_caller(api.fixture.cluster.admin_profile().token.context("no token")?.expose_secret());
    let (mut vats, mut cursor) = (Vec::new(), json!(0));
    while !cursor.is_null() {
        let mut page = caller.send_request(0, &format!("GET /v1/audits?cursor={cursor}"), "", 200)?;
        assert_eq!((&page["result"], &page["ledger_count"]), (&json!("balanced"), &json!(expected_vats.len())));
        for report in page["entries"].as_array().context("no entries")? {
            let expected_total = json!({"$int": "18446744073709551616"});
            assert_eq!([&report["supply_total"], &report["purse_total"]], [&expected_total; 2]);
            vats.extend(report["vat"].as_u64());
        }
        cursor = page["next"].take();
        if !cursor.is_null() {
            expected_vats.extend(create_ledgers(&api.fixture, 12, supply).await?);
        }
    }
    assert_eq!(vats, expected_vats);
    Ok(())
}

/// Its answers are a genuine ledger's here, but a contract could give any.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commands_for_ledgers_refuse_a_contract_that_answers_like_one() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(7))).await?.root;
    let (owner, ledger) = (fixture.spawn_vat(kenvat_modules::SDK_FIXTURE, None).await?, mint.get_ledger().await?);
    let imitation: kenvat_client::Reference = owner.call_typed("create_forwarder", &(&ledger.0,)).await?;
    fixture.home.set_reference("imitation", &imitation).await?;
    for command in ["audit", "statement", "journal"] {
        fixture.build_account_command(&format!("{command} imitation")).assert_fails_with("is not a ledger");
    }
    let audit = audit_facet(&kenvat_client::objects::Auditor(imitation), Completeness::Required).await;
    assert!(audit.result.is_err_and(|error| error.to_string().contains("is not a ledger")));
    Ok(())
}

/// Kills two nodes, and returns the shards that have lost their quorum. Shard 1 is not among them.
async fn stop_shards(fixture: &Fixture, shards: &[ShardNodes]) -> Result<BTreeSet<usize>> {
    let find_lost_shards = |nodes: [usize; 2]| {
        let is_lost = |&shard: &usize| nodes.iter().all(|node| shards[shard].list_nodes().contains(node));
        BTreeSet::from_iter((1..shards.len()).filter(is_lost))
    };
    let pairs = shards.iter().flat_map(|shard| shard.followers.iter().map(|&follower| [shard.leader, follower]));
    let mut outages = pairs.map(|nodes| (nodes, find_lost_shards(nodes)));
    let (nodes, lost_shards) =
        outages.find(|(_, shards)| shards.first() > Some(&1)).context("shard 1 is everywhere")?;
    nodes.into_iter().try_for_each(|node| fixture.cluster.kill_node(node))?;
    let has_expected_leaders = async || {
        let shards = fixture.get_shard_health()?.into_iter().enumerate().skip(1);
        Ok(shards.filter(|(shard, _)| !lost_shards.contains(shard)).all(|(_, health)| health.leader.is_some()))
    };
    wait_until(has_expected_leaders).await?;
    Ok(lost_shards)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_names_the_unavailable_shards_and_can_sum_the_others() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let shards = fixture.wait_until_healthy()?;
    let vats = create_ledgers(&fixture, shards.len() - 1, Supply::Units(7)).await?;
    assert_eq!(fixture.build_admin_command("audit --partial").get_json()?["balanced_count"], vats.len());

    let lost_shards = stop_shards(&fixture, &shards).await?;
    for is_partial in [false, true] {
        let output = fixture.build_admin_command("audit --json").args(is_partial.then_some("--partial")).output()?;
        let audit: Value = serde_json::from_slice(&output.stdout)?;
        assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("the audit is incomplete"));
        assert_eq!(
            (&audit["unchecked_count"], &audit["unavailable_shards"]),
            (&json!(vats.len()), &json!(lost_shards))
        );
        for (index, &vat) in vats.iter().enumerate() {
            let ledger = &audit["ledgers"][index];
            if is_partial && !lost_shards.contains(&(VatId(vat).shard().0 as usize)) {
                assert_eq!((&ledger["result"], &ledger["purse_total"]), (&json!("partial"), &json!(7)), "{audit}");
            } else {
                assert!(ledger["result"].as_str().is_some_and(|text| text.ends_with("is unavailable")), "{audit}");
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn audit_times_out_during_an_outage_while_the_ledger_has_no_room_for_its_calls() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let shards = fixture.wait_until_healthy()?;
    let options = LedgerOptions::new("coin", Supply::Units(7)).with_partition_count(shards.len() as u32 - 1);
    let ledger = fixture.home.create_ledger(&options).await?.root.get_ledger().await?.0;
    assert!(audit_ledger_with_timeout(&ledger, Duration::MAX).await?.is_balanced);
    let required_shards = [1, fixture.home.0.vat().shard().0 as usize, ledger.vat().shard().0 as usize];
    let stops_only_other_shards = |nodes: &[usize; 2]| {
        let is_lost = |shard: usize| nodes.iter().all(|node| shards[shard].list_nodes().contains(node));
        !required_shards.into_iter().any(is_lost)
    };
    let mut pairs =
        shards[1..].iter().flat_map(|shard| shard.followers.iter().map(|&follower| [shard.leader, follower]));
    let nodes = pairs.find(stops_only_other_shards).context("each outage includes a required shard")?;
    nodes.into_iter().try_for_each(|node| fixture.cluster.kill_node(node))?;
    let _calls = Vec::from_iter((0..256).map(|_| ledger.call_typed::<Audit>("audit", &NoArguments)));
    assert_eq!(ledger.call_typed::<Audit>("audit", &NoArguments).await?.report, None);
    let audit = audit_ledger_with_timeout(&ledger, Duration::from_secs(3));
    let result = tokio::time::timeout(Duration::from_secs(60), audit).await.context("the audit does not end")?;
    let is_lost = |shard: &usize| nodes.iter().all(|node| shards[*shard].list_nodes().contains(node));
    let expected_text = format!("shard {} is unavailable", (1..shards.len()).find(is_lost).context("no lost shard")?);
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains(&expected_text)), "{result:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commands_freeze_revoke_and_audit_a_partitioned_ledger() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let options = LedgerOptions::new("coin", Supply::Units(100)).with_partition_count(4);
    let leaked_mint = fixture.home.create_ledger(&options).await?.root;
    let vat = leaked_mint.0.vat();
    fixture.build_account_command(&format!("ledger recover-mint {vat} --save coin")).assert_prints("Saved");
    fixture.build_admin_command(&format!("ledger freeze {vat}")).assert_prints("is frozen");
    fixture.build_account_command("ledger revoke-mint coin").assert_prints("Saved");
    assert_eq!(leaked_mint.get_treasury().await.unwrap_err().status(), Some(kenvat_client::Status::Retired));
    fixture.build_account_command("call coin get_treasury --save treasury").capture_output(true)?;
    fixture.build_account_command("call treasury withdraw 5 3").assert_fails_with("the operator has frozen");
    fixture.build_admin_command(&format!("ledger unfreeze {vat}")).assert_prints("Lifted");
    fixture.build_account_command("call treasury withdraw 5 3 --save till").capture_output(true)?;
    fixture.build_account_command("ledger revoke-purse till").assert_prints("Saved");
    fixture.build_account_command("call till get_balance").assert_prints("5");
    for name in ["coin", "till"] {
        fixture.build_account_command(&format!("audit {name}")).assert_prints("1 of 1 ledgers are balanced");
    }

    fixture.build_admin_command("account rotate tester --keep-sessions").capture_output(true)?;
    fixture.build_account_command("call till get_balance").assert_fails_with("revoked");
    assert_eq!(fixture.home.recover_mint(vat.0).await?.0.vat(), vat);
    let audit = fixture.build_admin_command(&format!("audit {vat}")).get_json()?;
    assert_eq!((&audit["result"], &audit["ledgers"][0]["purse_count"]), (&json!("balanced"), &json!(2)));
    Ok(())
}
