//! Hostile contracts beside a market's load.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kenvat_client::objects::{Administration, Home, Ledger, Purse, SpawnedVat};
use kenvat_protocol::ShardId;

use super::hostile_modules::{run_slow_module, upload_large_module};
use crate::contracts::Hostile;
use crate::deployment::{poll_until, retry_overloaded};
use crate::generator::{Generator, spawn_controlled_vats};
use crate::market::Market;
use crate::measure::Measurements;
use crate::options::LoadOptions;

/// The behaviors that a client performs.
const SLOW_COMPILATION: &str = "slow_compilation";
const LARGE_UPLOADS: &str = "large_uploads";
/// The timeout of the offers of `cheating_agent`.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);

pub fn list_behaviors() -> Vec<&'static str> {
    [&kenvat_modules::HOSTILE_BEHAVIORS[..], &[SLOW_COMPILATION, LARGE_UPLOADS]].concat()
}

/// An ordinary account with one hostile vat on every shard, and an empty purse of the hot mint.
pub struct HostileAccount {
    behavior: String,
    home: Home,
    vats: Vec<SpawnedVat>,
    purse: Purse,
}

/// Creates one account for each of `behaviors`.
pub async fn deploy_accounts(
    generator: &Generator,
    market: &Market,
    behaviors: &[String],
) -> Result<Vec<HostileAccount>> {
    let (deployment, run_name) =
        (&generator.run.deployment, generator.run.options.run_name.as_deref().unwrap_or_default());
    let deploy_account = async |(index, behavior): (usize, &String)| {
        let name = format!("-hostile-{run_name}-{index}");
        let administration = Administration(generator.client.open_session(&generator.run.admin_token).await?.root());
        let token = deployment.create_account(&administration, &name).await?;
        administration.0.session().close().await?;
        let store = deployment.open_store(&generator.client, &token).await?;

        let ledger = retry_overloaded(|| market.get_treasury(0).get_ledger()).await?;
        generator.store.put_references(&name, &[ledger.0]).await?;
        let ledger = Ledger(store.get_references(&name).await?.pop().context("the registry lost the ledger")?);
        let shards = (1..=deployment.shard_count).map(|shard| Some(ShardId(shard)));
        Ok(HostileAccount {
            behavior: behavior.clone(),
            vats: spawn_controlled_vats(&store.home, kenvat_modules::HOSTILE, shards).await?,
            home: store.home.clone(),
            purse: retry_overloaded(|| ledger.create_purse()).await?,
        })
    };
    try_join_all(behaviors.iter().enumerate().map(deploy_account)).await
}

/// Runs the accounts' behaviors during the disturbed period of `load`, and then deletes their vats.
pub async fn run_accounts(
    generator: &Generator,
    accounts: &[HostileAccount],
    load: &LoadOptions,
) -> Result<Measurements> {
    let mut measurements = Measurements::default();
    let period_us = load.get_disturbed_period_us();
    let run_account = async |account: &HostileAccount| {
        let clock = generator.run.clock.wait().await;
        clock.sleep_until(period_us.start).await;
        let mut action_count = 0;
        if [SLOW_COMPILATION, LARGE_UPLOADS].contains(&account.behavior.as_str()) {
            while action_count == 0 || clock.get_time_us() < period_us.end {
                account.run_client_action(generator.run.deployment.shard_count, action_count).await?;
                action_count += 1;
            }
        } else {
            account.start_vats(period_us.end - period_us.start).await?;
            clock.sleep_until(period_us.end).await;
        }
        anyhow::Ok(action_count + account.delete_vats().await?)
    };
    for (account, action_count) in accounts.iter().zip(try_join_all(accounts.iter().map(run_account)).await?) {
        ensure!(action_count > 0, "behavior {} never ran", account.behavior);
        measurements.add_count(&format!("hostile_{}_count", account.behavior), action_count);
    }
    Ok(measurements)
}

impl HostileAccount {
    async fn run_client_action(&self, shard_count: u32, action_index: u64) -> Result<()> {
        if self.behavior == SLOW_COMPILATION {
            run_slow_module(&self.home, shard_count, action_index).await
        } else {
            upload_large_module(&self.home, action_index).await
        }
    }

    async fn start_vats(&self, duration_us: u64) -> Result<()> {
        let start_vat = async |(vat, peer): (&SpawnedVat, &SpawnedVat)| {
            let vat = Hostile(vat.root.clone());
            retry_overloaded(|| vat.start_behavior(&self.behavior, duration_us, &peer.root, &self.purse)).await
        };
        try_join_all(self.vats.iter().zip(self.vats.iter().cycle().skip(1)).map(start_vat)).await.map(drop)
    }

    /// Returns the vats' action count, once their offers have ended, so that the audit finds no hold.
    async fn delete_vats(&self) -> Result<u64> {
        let delete_vat = async |vat: &SpawnedVat| {
            let action_count = retry_overloaded(|| Hostile(vat.root.clone()).get_action_count()).await?;
            retry_overloaded(|| vat.control.delete()).await.map(|()| action_count)
        };
        let action_counts = try_join_all(self.vats.iter().map(delete_vat)).await?;
        poll_until("the hostile offers to end", async || {
            tokio::time::sleep(OFFER_TIMEOUT).await;
            Ok(retry_overloaded(|| self.purse.list_holds(None)).await?.entries.is_empty().then_some(()))
        })
        .await?;
        self.purse.0.session().close().await?;
        Ok(action_counts.iter().sum())
    }
}
