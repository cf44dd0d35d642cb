//! The process that runs the hostile accounts' clients, so that they cannot delay the generators of the measured load.
//!
//! It reads a [`Plan`] from standard input and deploys it, prints an empty line, reads the start of the load, and prints its counts.
//! Each is one line of JSON.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kenvat_client::objects::{Home, Ledger, Purse, SpawnedVat};
use kenvat_client::{Arguments, Client, Profile, Reference};
use kenvat_protocol::ShardId;
use kenvat_protocol::session::Command;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::modules::{run_slow_module, upload_large_module};
use super::{CANCEL_FLOOD, LARGE_UPLOADS, LEDGER_NAME, SLOW_COMPILATION, TYPESCRIPT};
use crate::contracts::Hostile;
use crate::deployment::{poll_until, retry_overloaded};
use crate::generator::spawn_controlled_vats;
use crate::load::RunClock;
use crate::run::connect_client;

/// The timeout of the offers of `cheating_agent`.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const CLIENT_CANCELS_PER_MILLISECOND: u64 = 200;
/// Bounds the memory of a client whose cancels are neither answered nor refused.
const MAX_UNANSWERED_CANCEL_COUNT: u64 = 1_000_000;
/// The counters of `get_usage` whose increase shows what an attack has made the cluster do.
const USAGE_NAMES: [&str; 3] = ["turn_count", "fuel_used", "written_bytes"];

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// Each behavior, with the profile of its account.
    pub accounts: Vec<(String, Profile)>,
    pub shard_count: u32,
    /// From the start of the load.
    pub period_us: Range<u64>,
}

pub type Counts = BTreeMap<String, u64>;

/// An ordinary account with one hostile vat on every shard, and an empty purse of the hot mint.
struct HostileAccount {
    behavior: String,
    home: Home,
    vats: Vec<SpawnedVat>,
    purse: Purse,
    /// The purse, in a session that has sent nothing yet.
    flooded_purse: Option<Reference>,
}

/// Ends early if the parent process does.
pub async fn run_hostile_clients() -> Result<()> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let plan: Plan = serde_json::from_str(&lines.next_line().await?.context("standard input has no plan")?)?;
    let client = connect_client(&plan.accounts.first().context("the plan has no account")?.1).await?;
    let deploy_account = |(behavior, profile)| HostileAccount::deploy(&client, behavior, profile, plan.shard_count);
    let accounts = try_join_all(plan.accounts.iter().cloned().map(deploy_account)).await?;
    println!();
    let Some(line) = lines.next_line().await? else { return Ok(()) };
    let clock = RunClock::new(serde_json::from_str(&line)?, 0);
    let results = tokio::select! {
        results = try_join_all(accounts.iter().map(|account| account.run_behavior(&plan, clock))) => results?,
        _ = lines.next_line() => return Ok(()),
    };
    let mut total_counts = Counts::new();
    results.into_iter().flatten().for_each(|(name, count)| *total_counts.entry(name).or_default() += count);
    println!("{}", serde_json::to_string(&total_counts)?);
    Ok(())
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
    async fn deploy(client: &Client, behavior: String, profile: Profile, shard_count: u32) -> Result<Self> {
        let token = profile.token.context("a hostile account has no token")?;
        let home = Home(retry_overloaded(|| client.open_session(&token)).await?.root());
        let ledger = Ledger(retry_overloaded(|| home.get_reference(LEDGER_NAME)).await?);
        let purse = retry_overloaded(|| ledger.create_purse()).await?;
        let mut flooded_purse = None;
        if behavior == CANCEL_FLOOD {
            // An attacker would not share a connection between its flood and its other calls.
            let (token, client) =
                (retry_overloaded(|| home.create_token(&purse.0, None)).await?, connect_client(&profile).await?);
            flooded_purse = Some(retry_overloaded(|| client.open_session(&token)).await?.root());
        }
        let shards = (1..=shard_count).map(|shard| Some(ShardId(shard)));
        let module = if behavior == TYPESCRIPT { kenvat_modules::TYPESCRIPT_HOSTILE } else { kenvat_modules::HOSTILE };
        let vats = spawn_controlled_vats(&home, module, shards).await?;
        Ok(Self { behavior, home, vats, purse, flooded_purse })
    }

    /// Runs the behavior during the plan's period, and then deletes the vats. Fails unless the cluster has run some of it.
    async fn run_behavior(&self, Plan { shard_count, period_us, .. }: &Plan, clock: RunClock) -> Result<Counts> {
        let read_usage = async || anyhow::Ok(retry_overloaded(|| self.home.get_usage()).await?.usage);
        let (initial_usage, mut action_count) = (read_usage().await?, 0);
        clock.sleep_until(period_us.start).await;
        if [SLOW_COMPILATION, LARGE_UPLOADS].contains(&self.behavior.as_str()) {
            while action_count == 0 || clock.get_time_us() < period_us.end {
                self.run_client_action(*shard_count, action_count).await?;
                action_count += 1;
            }
        } else {
            let duration_us = period_us.end - period_us.start;
            self.start_vats(duration_us, clock.start_unix_us + period_us.start + duration_us * 2 / 3).await?;
            if let Some(purse) = self.flooded_purse.clone() {
                action_count = flood_cancels(purse, clock, period_us.end).await?;
            }
            clock.sleep_until(period_us.end).await;
        }
        let usage = read_usage().await?;
        let mut counts = Counts::from(USAGE_NAMES.map(|name| (name.to_owned(), usage[name] - initial_usage[name])));
        action_count += self.delete_vats().await?;
        ensure!(action_count > 0, "behavior {} never ran", self.behavior);
        counts.insert("count".into(), action_count);
        self.home.0.session().close().await?;
        Ok(counts.into_iter().map(|(name, count)| (format!("hostile_{}_{name}", self.behavior), count)).collect())
    }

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
        Ok(action_counts.iter().sum())
    }
}
