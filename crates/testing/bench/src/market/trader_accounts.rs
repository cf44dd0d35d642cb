//! Traders that each have an account, and a client that starts from that account's token and knows nothing of shards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use kenvat_client::Reference;
use kenvat_client::objects::{Administration, Code, SpawnOptions};

use super::setup::get_trader_concurrency;
use super::{Exchange, Market, MarketShare, Population};
use crate::deployment::{Store, retry_overloaded};
use crate::generator::{Generator, LocalVat, map_concurrently};

/// The name of the trader in its account's home.
const TRADER_NAME: &str = "trader";
const CONCURRENT_ACCOUNT_COUNT: usize = 32;

fn get_account_suffix(trader: u32) -> String {
    format!("-trader-{trader}")
}

async fn open_administration(generator: &Generator) -> Result<Administration> {
    Ok(Administration(retry_overloaded(|| generator.client.open_session(&generator.run.admin_token)).await?.root()))
}

/// Returns the new traders as the session of `store` holds them.
pub(super) async fn spawn_in_own_accounts(
    generator: &Generator,
    store: &Store,
    traders: Range<u32>,
) -> Result<Vec<Reference>> {
    let (deployment, administration) = (&generator.run.deployment, open_administration(generator).await?);
    let spawn_trader = async |trader| {
        let token = deployment.create_account(&administration, &get_account_suffix(trader)).await?;
        let own_store = deployment.open_store(&generator.client, &token).await?;
        let options = SpawnOptions::new(Code::Inline(kenvat_modules::TRADER));
        let root = retry_overloaded(|| own_store.home.spawn(options)).await?.root;
        retry_overloaded(|| own_store.home.set_reference(TRADER_NAME, &root)).await?;
        let reference = own_store.pass_references_to_store(&[root], store).await?.pop();
        own_store.home.0.session().close().await?;
        reference.context("a registry lost a trader")
    };
    let references = map_concurrently(traders, CONCURRENT_ACCOUNT_COUNT, spawn_trader).await?;
    administration.0.session().close().await?;
    Ok(references)
}

impl Market {
    /// As [`Self::claim_share`], with one session for each key of `held_agents`. A session cannot hold every agent, so it
    /// gets those that its value lists, as indexes into `agents`.
    pub async fn open_trader_sessions(
        &self,
        generator: &Generator,
        population: &impl Population,
        held_agents: BTreeMap<u32, BTreeSet<u32>>,
        agents: &[u32],
        exchange: Option<Arc<Exchange>>,
    ) -> Result<MarketShare> {
        let (deployment, administration) = (&generator.run.deployment, open_administration(generator).await?);
        let open_session = async |(&trader, indexes): (&u32, &BTreeSet<u32>)| {
            let token = deployment.find_token(&administration, &get_account_suffix(trader)).await?;
            let store = deployment.open_store(&generator.client, &token).await?;
            generator.register_session(store.home.0.session().clone());
            let reference = retry_overloaded(|| store.home.get_reference(TRADER_NAME)).await?;
            let references =
                Vec::from_iter(indexes.iter().map(|&index| self.agents[agents[index as usize] as usize].clone()));
            let shared_references = generator.store.pass_references_to_store(&references, &store).await?.into();
            Ok((trader, LocalVat { reference, shared_references }))
        };
        let limit = get_trader_concurrency(generator);
        let traders =
            generator.run_phase("traders' sessions opened", held_agents.iter(), limit, |_| 1, open_session).await?;
        administration.0.session().close().await?;
        let share = Self::create_share(generator, population, traders.into_iter().collect(), exchange).await?;
        let held_agents = held_agents.into_iter().map(|(trader, indexes)| (trader, Vec::from_iter(indexes))).collect();
        Ok(MarketShare { held_agents, ..share })
    }
}
