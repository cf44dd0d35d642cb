//! Creates a market's vats and purses through ordinary accounts, with all generators working in parallel.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use kenvat_client::objects::{Home, Purse};
use kenvat_client::{Reference, Status};
use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{Amount, ItemRange, LedgerOptions, Supply};
use kenvat_protocol::{HashMap, ShardId};
use serde::Deserialize;

use super::check::{read_purses, wait_for_earlier_offers};
use super::trader_accounts::spawn_in_own_accounts;
use super::{Balances, Exchange, PurseName};
use crate::contracts::{Issuer, Trader};
use crate::deployment::{Store, poll_until, retry_overloaded};
use crate::generator::{Generator, LocalVat, VatGroup, list_sessions, map_concurrently, spawn_variant, spawn_vats};
use crate::http_transport::HttpTransport;

const CONTRACTS_PER_ACCOUNT: u32 = 16;
pub const DEFAULT_TRADERS_PER_ACCOUNT: u32 = 256;
const PURSES_PER_CALL: usize = 64;
/// Larger purses are opened empty and filled afterwards, so that a call stays within the payload limit.
const MAX_INLINE_ITEM_COUNT: usize = 512;
/// How many traders one worker of the cluster has in progress while purses are opened or read.
const CONCURRENT_TRADERS_PER_KERNEL_THREAD: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IssuerKind {
    Fungible,
    NonFungible,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerPlan {
    pub kind: IssuerKind,
    pub has_policy: bool,
    pub partition_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InitialPurse {
    /// With a single issuer any key will do. Otherwise it is the issuer's index.
    pub key: u32,
    pub amount: Amount,
}

/// The initial state of a market.
pub trait Population {
    fn issuer_count(&self) -> u32;
    fn agent_count(&self) -> u32;
    fn trader_count(&self) -> u32;
    fn get_issuer(&self, issuer: u32) -> IssuerPlan;
    fn list_purses(&self, trader: u32) -> Vec<InitialPurse>;

    fn get_agent_module(&self, _agent: u32) -> &'static [u8] {
        kenvat_modules::SWAP_AGENT
    }

    /// The further vats that are spawned among the traders, and never called.
    fn idle_vat_count(&self) -> u32 {
        0
    }

    /// Must keep an account within its default quota of purses in one ledger. With 1, see [`Market::open_trader_sessions`].
    fn traders_per_account(&self) -> u32 {
        DEFAULT_TRADERS_PER_ACCOUNT
    }
}

/// Where the vats are that fault targets name.
pub struct MarketLayout {
    pub ledger_shards: Vec<ShardId>,
    pub agent_shards: Vec<ShardId>,
}

/// All vats of a market, in a generator's main session.
pub struct Market {
    pub(super) treasuries: Vec<Purse>,
    pub agents: Vec<Reference>,
    pub traders: Vec<Reference>,
}

/// The traders that a generator calls. It checks the purses of those that are in `balances`.
pub struct MarketShare {
    /// The shared references of each are the generator's agents, or those of them that `held_agents` lists.
    pub(super) traders: HashMap<u32, LocalVat>,
    /// In ascending order, for each trader with a session of its own.
    pub(super) held_agents: HashMap<u32, Vec<u32>>,
    pub(super) balances: Balances,
    /// Is needed where an operation involves traders of several generators.
    pub(super) exchange: Option<Arc<Exchange>>,
    pub(super) http_transport: Option<HttpTransport>,
}

impl MarketShare {
    /// Returns agent number `agent` of the generator's share, in the session of `trader`.
    pub(super) fn get_agent(&self, trader: u32, agent: u32) -> &Reference {
        let index =
            self.held_agents.get(&trader).map_or(agent as usize, |agents| agents.partition_point(|&held| held < agent));
        &self.traders[&trader].shared_references[index]
    }

    /// Makes the load use the HTTP API. See [`HttpTransport::start`].
    pub async fn start_http_transport(&mut self, generator: &Generator, urls: &[String]) -> Result<()> {
        self.http_transport = Some(HttpTransport::start(generator, urls, list_sessions(self.traders.values())).await?);
        Ok(())
    }
}

pub(super) fn get_trader_concurrency(generator: &Generator) -> usize {
    (CONCURRENT_TRADERS_PER_KERNEL_THREAD * generator.run.kernel_thread_count).div_ceil(generator.count)
}

impl Market {
    pub async fn deploy(generator: &Generator, population: &impl Population) -> Result<Self> {
        let treasuries = deploy_issuers(generator, population).await?;
        let market = Self {
            treasuries,
            agents: deploy_agents(generator, population).await?,
            traders: deploy_traders(generator, population).await?,
        };
        _ = generator.run.market_layout.set(MarketLayout {
            ledger_shards: (0..population.issuer_count()).map(|issuer| market.get_ledger_shard(issuer)).collect(),
            agent_shards: market.agents.iter().map(|agent| agent.vat().shard()).collect(),
        });
        if generator.run.is_reused {
            wait_for_earlier_offers(generator, &market).await?;
        } else {
            // Neighbouring traders have purses of the same ledgers, so a scattered order spreads the load.
            let mut traders = Vec::from_iter(generator.select_share(0..population.trader_count()));
            traders.sort_unstable_by_key(|trader| trader.reverse_bits());
            let count_purses = |&trader: &u32| population.list_purses(trader).len();
            let fund_trader = async |trader| market.fund_trader(trader, population.list_purses(trader)).await;
            let limit = get_trader_concurrency(generator);
            generator.run_phase("purses funded", traders.into_iter(), limit, count_purses, fund_trader).await?;
        }
        Ok(market)
    }

    pub fn get_treasury(&self, issuer: u32) -> &Purse {
        &self.treasuries[issuer as usize]
    }

    pub fn get_ledger_shard(&self, issuer: u32) -> ShardId {
        self.get_treasury(issuer).0.vat().shard()
    }

    pub(super) fn get_purse_issuer(&self, key: u32) -> u32 {
        if self.treasuries.len() == 1 { 0 } else { key }
    }

    /// Gives trader `payer` a deposit facet of another trader's `purse`, under [`PurseName::get_key_for`].
    pub async fn introduce_purse(&self, payer: u32, purse: PurseName) -> Result<()> {
        let facet = retry_overloaded(|| self.get_trader(purse.trader).get_deposit_facet(purse.key)).await?;
        let (payer, key) = (self.get_trader(payer), purse.get_key_for(payer));
        // An earlier run on this deployment may have added it.
        if let Err(error) = retry_overloaded(|| payer.add_purse(key, &facet)).await {
            retry_overloaded(|| payer.get_purse(key)).await.map_err(|_| error)?.0.release()?;
        }
        Ok(facet.0.release()?)
    }

    /// Opens the sessions through which this generator calls `traders`, and passes them `agents`. Without an `exchange`, no
    /// other generator may change those traders' purses.
    pub async fn claim_share(
        &self,
        generator: &Generator,
        population: &impl Population,
        traders: &[u32],
        agents: &[u32],
        exchange: Option<Arc<Exchange>>,
    ) -> Result<MarketShare> {
        let select = |vats: &[Reference], indexes: &[u32]| {
            Vec::from_iter(indexes.iter().map(|&index| vats[index as usize].clone()))
        };
        let local_vats =
            generator.localize_vats(&select(&self.traders, traders), &select(&self.agents, agents)).await?;
        Self::create_share(generator, population, traders.iter().copied().zip(local_vats).collect(), exchange).await
    }

    pub(super) async fn create_share(
        generator: &Generator,
        population: &impl Population,
        traders: HashMap<u32, LocalVat>,
        exchange: Option<Arc<Exchange>>,
    ) -> Result<MarketShare> {
        let is_checked =
            |trader: u32| exchange.as_ref().is_none_or(|exchange| exchange.get_owner(trader) == generator.index);
        let checked_traders = traders.iter().filter(|&(&trader, _)| is_checked(trader));
        let balances = RefCell::new(Balances::default());
        for (&trader, _) in checked_traders.clone() {
            let purses = population.list_purses(trader);
            balances.borrow_mut().insert_trader(trader, purses.iter().map(|purse| (purse.key, &purse.amount)));
        }
        if generator.run.is_reused {
            let list_keys = |trader| balances.borrow().list_keys(trader).to_vec();
            let read_trader = async |(&trader, vat): (&u32, &LocalVat)| {
                let keys = list_keys(trader);
                let amounts = read_purses(&Trader(vat.reference.clone()), &keys).await?;
                balances.borrow_mut().insert_trader(trader, keys.into_iter().zip(&amounts));
                Ok(())
            };
            let limit = get_trader_concurrency(generator);
            generator
                .run_phase("purses read", checked_traders, limit, |&(&trader, _)| list_keys(trader).len(), read_trader)
                .await?;
        }
        let (balances, held_agents) = (balances.into_inner(), HashMap::default());
        Ok(MarketShare { traders, held_agents, balances, exchange, http_transport: None })
    }

    fn get_trader(&self, trader: u32) -> Trader {
        Trader(self.traders[trader as usize].clone())
    }

    async fn fund_trader(&self, trader_index: u32, purses: Vec<InitialPurse>) -> Result<()> {
        let trader = self.get_trader(trader_index);
        if let ([treasury], true) = (&self.treasuries[..], purses.len() > PURSES_PER_CALL)
            && let Some(total) = sum_units(&purses)
        {
            let result = split_purse(&trader, treasury, total, &purses).await;
            return result.with_context(|| format!("cannot fund trader {trader_index}"));
        }
        let get_treasury = |purse: &InitialPurse| self.get_treasury(self.get_purse_issuer(purse.key));
        let is_large = |purse: &InitialPurse| purse.amount.items().len() > MAX_INLINE_ITEM_COUNT;
        for chunk in purses.chunks(PURSES_PER_CALL) {
            let get_amount =
                |purse: &InitialPurse| if is_large(purse) { Amount::from([]) } else { purse.amount.clone() };
            let entries = chunk.iter().map(|purse| (purse.key, get_treasury(purse), get_amount(purse))).collect();
            open_purses(&trader, entries).await.with_context(|| format!("cannot fund trader {trader_index}"))?;
        }
        for purse in purses.iter().filter(|purse| is_large(purse)) {
            let destination = retry_overloaded(|| trader.get_deposit_facet(purse.key)).await?;
            for items in purse.amount.items().chunks(MAX_ITEM_COUNT) {
                retry_overloaded(|| get_treasury(purse).transfer(&destination, &Amount::Items(items.to_vec()), None))
                    .await?;
            }
        }
        Ok(())
    }
}

fn sum_units(purses: &[InitialPurse]) -> Option<u64> {
    purses.iter().try_fold(0_u64, |total, purse| match purse.amount {
        Amount::Units(count) => total.checked_add(count),
        Amount::Items(_) => None,
    })
}

/// Withdraws `total` into the first of `purses`, and the others from that, so that the treasury's thread does not limit the rate.
async fn split_purse(trader: &Trader, treasury: &Purse, total: u64, purses: &[InitialPurse]) -> Result<()> {
    open_purses(trader, vec![(purses[0].key, treasury, Amount::Units(total))]).await?;
    let source = retry_overloaded(|| trader.get_purse(purses[0].key.into())).await?;
    for chunk in purses[1..].chunks(PURSES_PER_CALL) {
        open_purses(trader, chunk.iter().map(|purse| (purse.key, &source, purse.amount.clone())).collect()).await?;
    }
    Ok(source.0.release()?)
}

/// Submits the entries again that an overloaded ledger refused.
async fn open_purses(trader: &Trader, mut entries: Vec<(u32, &Purse, Amount)>) -> Result<()> {
    poll_until("an overloaded ledger", async || {
        let failures = retry_overloaded(|| trader.open_purses(&entries)).await?;
        if let Some((key, _, message)) = failures.iter().find(|(_, status, _)| *status != Status::Overloaded as u32) {
            bail!("purse {key}: {message}");
        }
        entries.retain(|(key, ..)| failures.iter().any(|(failed_key, ..)| failed_key == key));
        Ok(entries.is_empty().then_some(()))
    })
    .await
}

/// Creates an issuer and publishes its ledger. Returns its treasury.
pub async fn create_issuer(home: &Home, issuer_index: u32, plan: IssuerPlan) -> Result<Reference> {
    let issuer = Issuer(spawn_variant(home, kenvat_modules::CURRENCY_ISSUER, issuer_index).await?);
    let supply = match plan.kind {
        IssuerKind::Fungible => Supply::Units(u64::MAX),
        IssuerKind::NonFungible => Supply::Items(ItemRange { first: 0, last: u64::MAX }),
    };
    let policy = plan.has_policy.then(|| issuer.0.clone());
    let options = LedgerOptions {
        policy,
        partition_count: Some(plan.partition_count),
        ..LedgerOptions::new(format!("issuer-{issuer_index}"), supply)
    };
    let mint = retry_overloaded(|| home.create_ledger(&options)).await?.root;
    let treasury = retry_overloaded(|| issuer.set_mint(&mint)).await?;
    let ledger = retry_overloaded(|| mint.get_ledger()).await?;
    retry_overloaded(|| home.publish(&options.name, &ledger.0)).await?;
    Ok(treasury.0)
}

/// Returns their treasuries.
async fn deploy_issuers(generator: &Generator, population: &impl Population) -> Result<Vec<Purse>> {
    let vat_count = population.issuer_count();
    let group = VatGroup {
        name: "issuers",
        progress_label: "issuers created",
        vat_count,
        vats_per_account: CONTRACTS_PER_ACCOUNT,
    };
    let create_issuers = async |store: &Store, indexes: Range<u32>| {
        let create = async |index| create_issuer(&store.home, index, population.get_issuer(index)).await;
        map_concurrently(indexes, CONTRACTS_PER_ACCOUNT as usize, create).await
    };
    let references = generator.deploy_group(group, create_issuers).await?;
    Ok(references.into_iter().map(Purse).collect())
}

async fn deploy_agents(generator: &Generator, population: &impl Population) -> Result<Vec<Reference>> {
    let group = VatGroup {
        name: "agents",
        progress_label: "agents spawned",
        vat_count: population.agent_count(),
        vats_per_account: CONTRACTS_PER_ACCOUNT,
    };
    let spawn_agents = async |store: &Store, indexes: Range<u32>| {
        let spawn = async |index| spawn_variant(&store.home, population.get_agent_module(index), index).await;
        map_concurrently(indexes, CONTRACTS_PER_ACCOUNT as usize, spawn).await
    };
    generator.deploy_group(group, spawn_agents).await
}

async fn deploy_traders(generator: &Generator, population: &impl Population) -> Result<Vec<Reference>> {
    let (vat_count, vats_per_account) = (population.trader_count(), population.traders_per_account());
    let has_own_accounts = vats_per_account == 1;
    // The group's accounts then only list the traders.
    let vats_per_account = if has_own_accounts { DEFAULT_TRADERS_PER_ACCOUNT } else { vats_per_account };
    let group = VatGroup { name: "traders", progress_label: "traders spawned", vat_count, vats_per_account };
    let spawn_traders = async |store: &Store, indexes: Range<u32>| {
        let count_idle_vats = |index| u64::from(population.idle_vat_count()) * u64::from(index) / u64::from(vat_count);
        let idle_indexes = count_idle_vats(indexes.start)..count_idle_vats(indexes.end);
        if !idle_indexes.is_empty() {
            spawn_vats(&store.home, kenvat_modules::TRADER, idle_indexes.map(|_| None)).await?;
        }
        if has_own_accounts {
            return spawn_in_own_accounts(generator, store, indexes).await;
        }
        spawn_vats(&store.home, kenvat_modules::TRADER, indexes.map(|_| None)).await
    };
    generator.deploy_group(group, spawn_traders).await
}
