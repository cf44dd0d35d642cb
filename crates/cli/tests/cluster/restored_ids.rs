//! No id from after a backup names a new object in a cluster that is restored from it.

use std::collections::BTreeSet;

use anyhow::Result;
use kenvat_client::Token;
use kenvat_client::objects::Home;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::{ShardId, VatId};
use serde_json::{Value, json};

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, create_account,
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
    let mut restore = build_command(cluster.directory(), &format!("restore {location}"));
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).assert_prints("Restored backup");
    let client = connect_client(&cluster)?;
    Ok(Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token })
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
