//! Hostile contracts beside a market's load.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kenvat_client::objects::{Administration, Home, Ledger, Purse, SpawnedVat};
use kenvat_client::{Arguments, Reference};
use kenvat_protocol::ShardId;
use kenvat_protocol::session::Command;

use super::hostile_modules::{run_slow_module, upload_large_module};
use crate::contracts::Hostile;
use crate::deployment::{poll_until, retry_overloaded};
use crate::generator::{Generator, spawn_controlled_vats};
use crate::load::RunClock;
use crate::market::Market;
use crate::measure::Measurements;
use crate::options::{LoadOptions, parse_count};
use crate::side_client::SideClient;

/// The behaviors that a client performs.
const SLOW_COMPILATION: &str = "slow_compilation";
const LARGE_UPLOADS: &str = "large_uploads";
/// Both the vats and the client perform it.
const CANCEL_FLOOD: &str = "cancel_flood";
const SHARED_DEADLINE: &str = "shared_deadline";
/// The timeout of the offers of `cheating_agent`.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const CLIENT_CANCELS_PER_MILLISECOND: u64 = 200;
/// Bounds the memory of a client whose cancels are neither answered nor refused.
const MAX_UNANSWERED_CANCEL_COUNT: u64 = 1_000_000;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostileOptions {
    /// Run hostile contracts on every shard for the middle third of the load [default: all behaviors]
    #[arg(long, value_name = "BEHAVIOR", num_args = 0.., value_delimiter = ',')]
    #[arg(value_parser = list_behaviors(), default_missing_values = list_behaviors())]
    pub hostile: Option<Vec<String>>,
    /// Colluding accounts for each hostile behavior [default: 1]
    #[arg(long, value_name = "N", requires = "hostile", value_parser = parse_count(1_000))]
    pub hostile_accounts: Option<usize>,
}

fn list_behaviors() -> Vec<&'static str> {
    [&kenvat_modules::HOSTILE_BEHAVIORS[..], &[CANCEL_FLOOD, SHARED_DEADLINE, SLOW_COMPILATION, LARGE_UPLOADS]].concat()
}

/// An ordinary account with one hostile vat on every shard, and an empty purse of the hot mint.
pub struct HostileAccount {
    behavior: String,
    home: Home,
    vats: Vec<SpawnedVat>,
    purse: Purse,
    side_client: Rc<SideClient>,
    /// The purse, in a session that has sent nothing yet.
    flooded_purse: Option<Reference>,
}

/// Creates this generator's share of the accounts.
pub async fn deploy_accounts(
    generator: &Generator,
    market: &Market,
    options: &HostileOptions,
) -> Result<Vec<HostileAccount>> {
    let repeat_behavior = |behavior| std::iter::repeat_n(behavior, options.hostile_accounts.unwrap_or(1));
    let behaviors =
        Vec::from_iter(generator.select_share(options.hostile.iter().flatten().flat_map(repeat_behavior).enumerate()));
    if behaviors.is_empty() {
        return Ok(Vec::new());
    }
    let side_client = Rc::new(SideClient::connect(&generator.run.profile).await?);
    let (deployment, run_name) =
        (&generator.run.deployment, generator.run.options.run_name.as_deref().unwrap_or_default());
    let deploy_account = async |(index, behavior): (usize, &String)| {
        let name = format!("-hostile-{run_name}-{index}");
        let administration = Administration(generator.client.open_session(&generator.run.admin_token).await?.root());
        let token = deployment.create_account(&administration, &name).await?;
        administration.0.session().close().await?;
        let store = deployment.open_store(&side_client.client, &token).await?;

        let ledger = retry_overloaded(|| market.get_treasury(0).get_ledger()).await?;
        generator.store.put_references(&name, &[ledger.0]).await?;
        let ledger = Ledger(store.get_references(&name).await?.pop().context("the registry lost the ledger")?);
        let purse = retry_overloaded(|| ledger.create_purse()).await?;
        let mut flooded_purse = None;
        if behavior == CANCEL_FLOOD {
            let token = retry_overloaded(|| store.home.create_token(&purse.0, None)).await?;
            flooded_purse = Some(retry_overloaded(|| side_client.client.open_session(&token)).await?.root());
        }
        let shards = (1..=deployment.shard_count).map(|shard| Some(ShardId(shard)));
        Ok(HostileAccount {
            behavior: behavior.clone(),
            vats: spawn_controlled_vats(&store.home, kenvat_modules::HOSTILE, shards).await?,
            home: store.home.clone(),
            purse,
            side_client: side_client.clone(),
            flooded_purse,
        })
    };
    try_join_all(behaviors.into_iter().map(deploy_account)).await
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
        let clock = *generator.run.clock.wait().await;
        clock.sleep_until(period_us.start).await;
        let mut action_count = 0;
        if [SLOW_COMPILATION, LARGE_UPLOADS].contains(&account.behavior.as_str()) {
            while action_count == 0 || clock.get_time_us() < period_us.end {
                account.run_client_action(generator.run.deployment.shard_count, action_count).await?;
                action_count += 1;
            }
        } else {
            let duration_us = period_us.end - period_us.start;
            account.start_vats(duration_us, clock.start_unix_us + period_us.start + duration_us * 2 / 3).await?;
            if let Some(purse) = account.flooded_purse.clone() {
                action_count = account.side_client.spawn_task(flood_cancels(purse, clock, period_us.end)).await?;
            }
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

/// Cancels unused offer keys until `end_us`, and returns the number of rounds. Numbered commands are not subject to the
/// client library's own refusals, which an attacker would remove.
async fn flood_cancels(purse: Reference, clock: RunClock, end_us: u64) -> Result<u64> {
    let (session, mut sent_count, mut answered_count) = (purse.session(), 0, 0);
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    while clock.get_time_us() < end_us {
        ticks.tick().await;
        answered_count =
            session.list_events(answered_count, usize::MAX).last().map_or(answered_count, |event| event.index);
        session.confirm_events(answered_count);
        for _ in 0..CLIENT_CANCELS_PER_MILLISECOND.min(MAX_UNANSWERED_CANCEL_COUNT + answered_count - sent_count) {
            sent_count += 1;
            let Arguments { payload, handles } = session.encode_arguments(&(sent_count,))?;
            let command = Command::Call {
                target_slot: purse.slot(),
                method: "cancel_offer".into(),
                payload,
                handles,
                is_urgent: true,
            };
            session.submit_numbered_command(sent_count, command)?;
        }
        tokio::task::yield_now().await;
    }
    session.close().await?;
    Ok(sent_count / CLIENT_CANCELS_PER_MILLISECOND)
}

impl HostileAccount {
    async fn run_client_action(&self, shard_count: u32, action_index: u64) -> Result<()> {
        if self.behavior == SLOW_COMPILATION {
            run_slow_module(&self.home, shard_count, action_index).await
        } else {
            upload_large_module(&self.home, action_index).await
        }
    }

    async fn start_vats(&self, duration_us: u64, deadline_us: u64) -> Result<()> {
        let start_vat = async |(vat, peer): (&SpawnedVat, &SpawnedVat)| {
            let vat = Hostile(vat.root.clone());
            retry_overloaded(|| vat.start_behavior(&self.behavior, duration_us, &peer.root, &self.purse, deadline_us))
                .await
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
