//! No id from after a backup names a new object in a cluster that is restored from it, and no token revives unasked.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::interface::{Amount, LedgerOptions, Supply, Terms};
use kenvat_client::objects::{Home, Mint, hash_secret};
use kenvat_client::{Operator, Profile, Token};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::{COUNTER, SDK_FIXTURE};
use kenvat_protocol::{ShardId, VatId};
use serde_json::{Value, json};

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, create_account,
    find_disjoint_shard, wait_until,
};

fn start_empty_cluster(location: &str) -> Result<LocalCluster> {
    LocalCluster::start(LocalClusterOptions {
        workers_per_node: Some(1),
        restore_location: Some(location.to_owned()),
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    })
}

async fn restore_cluster(location: &str, token: Token) -> Result<Fixture> {
    let cluster = start_empty_cluster(location)?;
    let mut restore = build_command(cluster.directory(), &format!("restore {location} --keep-tokens"));
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).assert_prints("Restored backup");
    let client = connect_client(&cluster)?;
    Ok(Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_revives_a_token_that_was_revoked_after_its_backup_only_on_request() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, Some(ShardId(4))).await?;
    fixture.home.set_reference("counter", &counter).await?;
    let token = fixture.home.create_token(&counter, None).await?;
    fixture.build_admin_command("backup create backup").assert_prints("Wrote backup");
    fixture.home.revoke_token(&hash_secret(&token.secret)).await?;
    let location = fixture.cluster.directory().join("backup").display().to_string();
    restore_cluster(&location, fixture.token).await?.client.open_session(&token).await?;

    let cluster = start_empty_cluster(&location)?;
    let build_admin_command = |arguments: &str| {
        let mut command = fixture.build_admin_command(arguments);
        command.env("KENVAT_PROFILE", cluster.admin_profile_path());
        command
    };
    build_admin_command("restore backup").assert_fails_with("add --revoke-tokens");
    build_admin_command("restore backup --revoke-tokens").assert_prints("The backup's tokens are revoked");
    let client = connect_client(&cluster)?;
    for token in [token, fixture.token] {
        assert!(client.open_session(&token).await.is_err(), "the restore has revived a token");
    }
    build_admin_command("restore backup --keep-tokens").assert_fails_with("was restored with --revoke-tokens");

    build_admin_command("account rotate tester --output-profile new.toml").capture_output(true)?;
    let new_token = Profile::load(&fixture.cluster.directory().join("new.toml"))?.token.context("no token")?;
    let home = Home(client.open_session(&new_token).await?.root());
    assert_eq!(call_method(&home.0, "list_tokens", json!([])).await?["items"].as_array().map(Vec::len), Some(1));
    let counter_token = home.create_token(&home.get_reference("counter").await?, None).await?;
    // A repetition revokes no token of the new cluster.
    build_admin_command("restore backup --revoke-tokens").capture_output(true)?;
    assert_eq!(call_method(&client.open_session(&counter_token).await?.root(), "add", json!([1])).await?, 1);
    Ok(())
}

/// Returns whether a purse reference that was revoked after a backup can withdraw in its restore.
async fn use_revoked_purse_after_restore() -> Result<bool> {
    use kenvat_client::interface::{Amount, LedgerOptions, Supply};
    use kenvat_client::objects::Purse;

    let fixture = Fixture::start(3).await?;
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(10))).await?.root;
    let purse = mint.get_treasury().await?.withdraw(&Amount::Units(5)).await?;
    fixture.home.set_reference("leaked", &purse.0).await?;
    fixture.build_admin_command("backup create backup").assert_prints("Wrote backup");
    fixture.home.revoke_purse(&purse).await?;
    let location = fixture.cluster.directory().join("backup").display().to_string();
    let restored = restore_cluster(&location, fixture.token).await?;
    Ok(Purse(restored.home.get_reference("leaked").await?).withdraw(&Amount::Units(1)).await.is_ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "a revoked reference pays")]
async fn known_issue_purse_that_was_revoked_after_a_backup_stays_revoked_in_its_restore() {
    assert!(!use_revoked_purse_after_restore().await.unwrap(), "a revoked reference pays");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_revokes_a_token_whose_export_was_on_its_way() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, fixture.home.0.vat().shard())?;
    let counter = fixture.spawn_vat(COUNTER, Some(shard)).await?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let token = Token { shard, secret: [7; 32] };
    let _export = fixture.home.0.call_typed::<()>("export_token", &(&counter, &hash_secret(&token.secret)));
    assert_eq!(
        call_method(&fixture.home.0, "list_tokens", json!([])).await?["items"].as_array().map(Vec::len),
        Some(2)
    );
    (0..6).try_for_each(|node_index| fixture.cluster.kill_node(node_index))?;
    let directory = fixture.cluster.directory();
    build_command(directory, "backup collect copies node-0 node-1 node-2 node-3 node-4 node-5").capture_output(true)?;
    build_command(directory, "backup salvage backup --from copies").capture_output(true)?;

    for (flag, is_kept) in [("--keep-tokens", true), ("--revoke-tokens", false)] {
        let cluster = start_empty_cluster(&directory.join("backup").display().to_string())?;
        let mut restore = build_command(directory, &format!("restore backup {flag}"));
        restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).capture_output(true)?;
        let (client, operator_token) = (connect_client(&cluster)?, cluster.admin_profile().token.context("no token")?);
        let operator = Operator { client: client.clone(), token: operator_token };
        wait_until(async || {
            let (_, _, statuses) = operator.get_cluster_status().await?;
            let shards = Vec::from_iter(statuses.iter().flat_map(|status| &status.shards));
            Ok(shards.len() == 12 && shards.iter().all(|shard| shard.metrics["outbox_messages"] == 0))
        })
        .await?;
        assert_eq!(client.open_session(&token).await.is_ok(), is_kept, "{flag}");
    }
    Ok(())
}

/// Adds a shard, and returns the ids of a new account, and of contracts on old and new shards.
async fn create_vats(fixture: &Fixture) -> Result<Vec<VatId>> {
    fixture.build_admin_command("cluster add-shards --total 7").assert_prints("7 shards");
    fixture.wait_until_healthy()?;
    let mut vats = vec![create_account(&fixture.cluster, &fixture.client, "newcomer").await?.0.0.vat()];
    for shard in [1, 7] {
        vats.push(fixture.spawn_vat(COUNTER, Some(ShardId(shard))).await?.vat());
    }
    Ok(vats)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_restore_of_one_backup_gives_other_ids_to_vats_and_accounts() -> Result<()> {
    let (mut fixture, directory) = (Fixture::start(3).await?, tempfile::tempdir()?);
    let location = directory.path().join("backup").display().to_string();
    fixture.build_admin_command(&format!("backup create {location}")).assert_prints("Wrote backup");
    let mut ids = Vec::new();
    for restore_count in 0..3 {
        if restore_count > 0 {
            fixture = restore_cluster(&location, fixture.token).await?;
        }
        let vats = create_vats(&fixture).await?;
        assert!(vats.iter().all(|vat| vat.0 < 1 << 53), "JSON has {vats:?} as plain numbers");
        ids.extend(vats.iter().map(VatId::to_string));
        // A home places its ledgers on the shards in rotation.
        for _ in 0..7 {
            let options = json!({ "name": "coin", "supply": { "units": 9 }, "partition_count": 2 });
            ids.push(call_method(&fixture.home.0, "create_ledger", json!([options])).await?["vat"].to_string());
        }
    }
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "{ids:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shards_are_unavailable_until_they_are_restored() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.build_admin_command("backup create backup").assert_prints("Wrote backup");
    let cluster = start_empty_cluster(&fixture.cluster.directory().join("backup").display().to_string())?;
    let mut status = build_command(cluster.directory(), "status --json");
    let health: Value =
        serde_json::from_slice(&status.env("KENVAT_PROFILE", cluster.admin_profile_path()).output()?.stdout)?;
    assert_eq!([&health["condition"], &health["shards"][1]["condition"]], ["unavailable"; 2], "{health}");
    Ok(())
}

/// Returns the numbers of the journal's entries from `cursor`, and the next cursor.
async fn follow_journal(mint: &Mint, mut cursor: u64) -> Result<(Vec<u64>, u64)> {
    let (auditor, mut numbers) = (mint.get_auditor().await?, Vec::new());
    loop {
        let page = auditor.read_journal(0, Some(cursor)).await?;
        assert_eq!(page.missed_count, 0);
        let page_numbers = Vec::from_iter(page.entries.iter().map(|entry| entry.number));
        assert_eq!(page_numbers, Vec::from_iter(page.next - page_numbers.len() as u64..page.next));
        if page_numbers.is_empty() {
            return Ok((numbers, page.next));
        }
        numbers.extend(page_numbers);
        cursor = page.next;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restored_ledger_gives_other_ids_to_purses_offers_and_journal_entries() -> Result<()> {
    let (mut fixture, directory) = (Fixture::start(3).await?, tempfile::tempdir()?);
    let location = directory.path().join("backup").display().to_string();
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    mint.enable_journal(1000, None).await?;
    let (treasury, empty) = (mint.get_treasury().await?, Amount::Units(0));
    // The backup has one open purse that is closed later, and one free record.
    let (open_purse, closed_purse) = (treasury.withdraw(&empty).await?, treasury.withdraw(&empty).await?);
    closed_purse.close().await?;
    treasury.withdraw(&Amount::Units(1)).await?.transfer(&treasury, &Amount::Units(1), None).await?;
    treasury.withdraw(&empty).await?.close().await?;
    fixture.home.set_reference("mint", &mint.0).await?;
    fixture.home.set_reference("purse", &open_purse.0).await?;
    let (saved_numbers, _) = follow_journal(&mint, 1).await?;
    fixture.build_admin_command(&format!("backup create {location}")).assert_prints("Wrote backup");

    let (mut ids, mut lost_cursor) = (Vec::new(), None);
    for restore_count in 0..3 {
        if restore_count > 0 {
            fixture = restore_cluster(&location, fixture.token).await?;
        }
        let mint = Mint(fixture.home.get_reference("mint").await?);
        let treasury = mint.get_treasury().await?;
        if let Some(cursor) = lost_cursor {
            assert_eq!(follow_journal(&mint, cursor).await?.0, [0u64; 0]);
            let export_journal =
                |cursor: u64| fixture.build_admin_command(&format!("journal {} --cursor {cursor}", mint.0.vat()));
            export_journal(cursor).assert_prints("number,time");
            export_journal(1 << 50).assert_fails_with(&format!("your last entry up to {}", saved_numbers.len()));
        }
        call_method(&fixture.home.get_reference("purse").await?, "close", json!([])).await?;
        for _ in 0..4 {
            ids.push(("purse", treasury.withdraw(&Amount::Units(1)).await?.get_id().await?));
        }
        let (agent, terms) =
            (fixture.spawn_vat(SDK_FIXTURE, None).await?, Terms::new(1, 1).with_timeout(Duration::from_secs(600)));
        let _offer = treasury.make_offer(1, &agent, &treasury, &terms);
        ids.push(("offer", treasury.inspect_offer(1).await?.and_then(|offer| offer.id).context("no open offer")?));

        let (numbers, next_cursor) = follow_journal(&mint, 1).await?;
        let new_numbers = numbers.strip_prefix(&*saved_numbers).context("the saved entries have other numbers")?;
        assert_eq!(
            follow_journal(&mint, *lost_cursor.get_or_insert(next_cursor)).await?.0,
            &new_numbers[..new_numbers.len() * restore_count.min(1)]
        );
        let cursor = treasury.get_statement(None).await?.entries[1].number;
        assert_eq!(treasury.get_statement(Some(cursor)).await?.entries[0].number, cursor);
        ids.extend(new_numbers.iter().map(|&number| ("entry", number)));
    }
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "{ids:?}");
    Ok(())
}
