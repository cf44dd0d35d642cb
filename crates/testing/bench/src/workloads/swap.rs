//! The standard workload, and its realistic variant.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use kenvat_interface::Amount;
use kenvat_protocol::HashSet;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

use super::division::{Division, are_currencies};
use super::hostile::{HostileOptions, HostileProcess};
use super::hot_mint::find_hot_node;
use super::mass_offers::{MassOffer, MassOfferOptions, MassOffers};
use super::standard_population::{HotIssuer, StandardPopulation, ZIPF_EXPONENT, compute_zipf_weights};
use crate::generator::Generator;
use crate::load::{Arrival, ArrivalSchedule, SECOND_US};
use crate::market::{
    Balances, Exchange, IssuerKind, JsonAmount, Market, Operation, OperationSource, Population, PurseName, Side, Swap,
    run_market_load_beside,
};
use crate::measure::Measurements;
use crate::options::LoadOptions;
use crate::run::Workload;

const MAX_SCALE: f64 = 10.0;
const MAX_SWAPPED_UNITS: u64 = 1_000;
/// How many pairs of traders are tried for an item that is in no other offer, before other issuers are drawn.
const TRADER_DRAW_COUNT: usize = 8;
/// When a racing cancel and second offer are sent, relative to the first offer.
const RACE_DELAY_US: std::ops::Range<u64> = 20_000..22_000;
/// How long half of the first offers rest with `--realistic`.
const REST_US: std::ops::RangeInclusive<u64> = SECOND_US..=15 * SECOND_US;
/// How many swaps are planned with `--realistic`. A longer run repeats their parties, with new amounts and times.
const PLANNED_SWAP_COUNTS: std::ops::RangeInclusive<usize> = 20_000..=4_000_000;
/// The expected swaps per second of a saturated worker.
const PLANNED_RATE_PER_KERNEL_THREAD: usize = 8_000;

#[derive(Clone, Debug, clap::Parser)]
pub struct SwapOptions {
    /// Size of the market. At 1 it has 370,000 traders, 10,000 issuers, 20,000 agents and 20 million purses
    #[arg(long, value_name = "F", default_value_t = 0.01)]
    pub scale: f64,
    /// Give each trader its own account and session, draw Poisson arrivals, await receipts, and let half of the first offers rest for 1 to 15 s
    #[arg(long)]
    pub realistic: bool,
    /// Fraction of the agents that are written in TypeScript
    #[arg(long, value_name = "F", default_value_t = 0.0)]
    pub typescript_agents: f64,
    /// Further vats that are spawned among the traders, and never called
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub idle_vats: u32,
    /// Send the load through the HTTP API
    #[arg(long)]
    pub http: bool,
    /// Base URLs for --http, such as a load balancer's [default: every node, at its own port plus 1000]
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "http")]
    pub http_url: Vec<String>,
    #[command(flatten)]
    pub hostile: HostileOptions,
    #[command(flatten)]
    pub mass: MassOfferOptions,
    #[command(flatten)]
    pub hot_issuer: HotIssuer,
    #[command(flatten)]
    pub load: LoadOptions,
}

pub struct SwapWorkload {
    options: SwapOptions,
    pub population: StandardPopulation,
    division: OnceLock<(Division, Option<Arc<Exchange>>)>,
}

impl SwapWorkload {
    pub fn new(options: SwapOptions, seed: u64) -> Result<Self> {
        let scale = options.scale;
        ensure!(scale > 0.0 && scale <= MAX_SCALE, "--scale {scale} must be above 0 and at most {MAX_SCALE}");
        let hot_share = options.hot_issuer.hot_share;
        ensure!((0.0..=1.0).contains(&hot_share), "--hot-share {hot_share} must be from 0 to 1");
        let mut population = StandardPopulation::with_hot_issuer(scale, options.hot_issuer, seed);
        (population.has_trader_accounts, population.idle_vat_count) = (options.realistic, options.idle_vats);
        let typescript_share = options.typescript_agents;
        ensure!((0.0..=1.0).contains(&typescript_share), "--typescript-agents {typescript_share} must be from 0 to 1");
        population.typescript_share = typescript_share;
        Ok(Self { options, population, division: OnceLock::new() })
    }
}

impl Workload for SwapWorkload {
    fn describe_deployment(&self) -> String {
        let hot_issuer @ HotIssuer { hot_share, partitions } = self.options.hot_issuer;
        let flags =
            (hot_issuer != HotIssuer::default()).then(|| format!(" --hot-share {hot_share} --partitions {partitions}"));
        let typescript_share = self.options.typescript_agents;
        format!("swap --scale {}{}", self.options.scale, flags.unwrap_or_default())
            + &if typescript_share > 0.0 { format!(" --typescript-agents {typescript_share}") } else { String::new() }
            + &if self.options.idle_vats > 0 {
                format!(" --idle-vats {}", self.options.idle_vats)
            } else {
                String::new()
            }
            + if self.options.realistic { " --realistic" } else { "" }
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        Some(&self.options.load)
    }

    fn has_disturbance(&self) -> bool {
        self.options.hostile.hostile.is_some()
            || self.options.mass.mass_offers.is_some()
            || self.options.load.burst_rate.is_some()
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let population = &self.population;
        let agent_weights = compute_zipf_weights(population.agent_count(), ZIPF_EXPONENT);
        let (division, exchange) = self.division.get_or_init(|| {
            let division = Division::new(population, &agent_weights, generator.count);
            let exchange = division.list_trader_owners(population).map(|owners| Exchange::new(owners, generator.count));
            (division, exchange.map(Arc::new))
        });
        let (shares, traders) = (&division.shares, division.list_traders(population, generator.index));
        let agents =
            (0..population.agent_count()).filter(|&agent| division.agent_owners[agent as usize] == generator.index);
        let agents = Vec::from_iter(agents);

        let market = Market::deploy(generator, population).await?;
        if generator.index == 0 {
            find_hot_node(generator, &market).await?;
        }
        let mut source = SwapSource {
            population,
            generator,
            options: &self.options,
            division,
            plan: Vec::new(),
            next_plan_index: 0,
            agents: WeightedAliasIndex::new(agents.iter().map(|&agent| agent_weights[agent as usize]).collect()).ok(),

            pacer: ArrivalSchedule::new(&self.options.load, generator, shares[generator.index]),
            random: generator.create_random(),
            offered_items: HashSet::default(),
            in_flight_count: 0,
        };
        let mut share = if self.options.realistic {
            source.pacer.poisson_random = Some(SmallRng::from_rng(&mut source.random));
            market
                .open_trader_sessions(generator, population, source.plan_swaps(&traders), &agents, exchange.clone())
                .await?
        } else {
            market.claim_share(generator, population, &traders, &agents, exchange.clone()).await?
        };
        if self.options.http {
            share.start_http_transport(generator, &self.options.http_url).await?;
        }
        let SwapOptions { hostile, mass, load, .. } = &self.options;
        let hostile_process = HostileProcess::start(generator, &market, hostile, load).await?;
        let mut mass_offers = None;
        if let Some(total_count) = mass.mass_offers {
            let count_offers = |shares: &[f64]| (total_count as f64 * shares.iter().sum::<f64>()).round() as usize;
            let count = count_offers(&shares[..=generator.index]) - count_offers(&shares[..generator.index]);
            let offers = Vec::from_iter((0..count).map(|_| source.draw_mass_offer()));
            mass_offers = Some(MassOffers::open(generator, &market, &agents, offers, mass, load).await?);
        }
        let other_load = async {
            let end_offers = OptionFuture::from(mass_offers.map(|offers| offers.end_offers(generator, load)));
            let hostile_load = OptionFuture::from(hostile_process.map(|process| process.run_accounts(generator)));
            let (hostile, mass) =
                tokio::try_join!(hostile_load.map(Option::transpose), end_offers.map(Option::transpose))?;
            Ok(hostile.unwrap_or_default().merge(mass.unwrap_or_default()))
        };
        run_market_load_beside(generator, &market, share, source, other_load).await
    }
}

#[derive(Clone, Copy)]
struct PlannedSwap {
    issuers: [u32; 2],
    traders: [u32; 2],
    agent: u32,
}

struct SwapSource<'a> {
    population: &'a StandardPopulation,
    generator: &'a Generator,
    options: &'a SwapOptions,
    division: &'a Division,
    /// With `--realistic`, the parties of the swaps, since each trader's session must hold its agents beforehand.
    plan: Vec<PlannedSwap>,
    next_plan_index: usize,
    /// `None` if the generator has no share of the load.
    agents: Option<WeightedAliasIndex<f64>>,
    pacer: ArrivalSchedule,
    random: SmallRng,
    /// The issuer and id of each item in an unfinished swap.
    offered_items: HashSet<(u32, u64)>,
    /// Excludes the swaps that only wait for their deadline, and those whose first offer still rests.
    in_flight_count: usize,
}

impl SwapSource<'_> {
    /// Returns the sides of the next swap, and its agent if that is planned.
    fn draw_sides(&mut self, balances: &Balances) -> ([Side; 2], Option<u32>) {
        while let Some(&PlannedSwap { issuers, traders, agent }) = self.plan.get(self.next_plan_index) {
            self.next_plan_index = (self.next_plan_index + 1) % self.plan.len();
            if let Some(sides) = self.draw_amounts(traders, issuers, balances) {
                return (sides, Some(agent));
            }
        }
        loop {
            let (issuers, cell_index) = self.draw_issuers();
            for _ in 0..TRADER_DRAW_COUNT {
                let traders = self.population.draw_traders(cell_index, &mut self.random);
                if let Some(sides) = self.draw_amounts(traders, issuers, balances) {
                    return (sides, None);
                }
            }
        }
    }

    fn draw_issuers(&mut self) -> ([u32; 2], usize) {
        self.division.draw_issuers(self.population, self.generator.index, &mut self.random)
    }

    fn draw_amounts(&mut self, traders: [u32; 2], issuers: [u32; 2], balances: &Balances) -> Option<[Side; 2]> {
        let [left, right] = [0, 1].map(|index| self.draw_side(traders[index], issuers[index], balances));
        Some([left?, right?])
    }

    /// Draws the parties of the generator's swaps in advance, and returns the agents that each of `traders` needs.
    fn plan_swaps(&mut self, traders: &[u32]) -> BTreeMap<u32, BTreeSet<u32>> {
        let LoadOptions { rate, burst_rate, duration_s, warmup_s, .. } = self.options.load;
        let rate =
            rate.max(burst_rate).unwrap_or(PLANNED_RATE_PER_KERNEL_THREAD * self.generator.run.kernel_thread_count);
        let swap_count = (rate * (duration_s + usize::from(warmup_s)))
            .clamp(*PLANNED_SWAP_COUNTS.start(), *PLANNED_SWAP_COUNTS.end());
        let mut held_agents = BTreeMap::from_iter(traders.iter().map(|&trader| (trader, BTreeSet::new())));
        for _ in 0..(swap_count as f64 * self.division.shares[self.generator.index]).ceil() as usize {
            let (issuers, cell_index) = self.draw_issuers();
            let (traders, agent) = (self.population.draw_traders(cell_index, &mut self.random), self.draw_agent());
            traders.iter().for_each(|&trader| _ = held_agents.entry(trader).or_default().insert(agent));
            self.plan.push(PlannedSwap { issuers, traders, agent });
        }
        held_agents
    }

    fn draw_agent(&mut self) -> u32 {
        self.agents.as_ref().map_or(0, |agents| agents.sample(&mut self.random) as u32)
    }

    /// Draws the left side of a swap between two currencies.
    fn draw_mass_offer(&mut self) -> MassOffer {
        loop {
            let (issuers, cell_index) = self.draw_issuers();
            if are_currencies(self.population, issuers) {
                let [trader, _] = self.population.draw_traders(cell_index, &mut self.random);
                return MassOffer { trader, agent: self.draw_agent(), issuers };
            }
        }
    }

    fn draw_side(&mut self, trader: u32, issuer: u32, balances: &Balances) -> Option<Side> {
        let amount = match self.population.get_issuer(issuer).kind {
            IssuerKind::Fungible => Amount::Units(self.random.random_range(1..=MAX_SWAPPED_UNITS)),
            IssuerKind::NonFungible => {
                let mut items = balances.list_items(PurseName { trader, key: issuer });
                Amount::Items(vec![items.find(|&item| !self.offered_items.contains(&(issuer, item)))?])
            }
        };
        Some(Side { trader, issuer, amount: JsonAmount(amount) })
    }
}

fn list_offered_items(sides: &[Side; 2]) -> impl Iterator<Item = (u32, u64)> {
    sides.iter().flat_map(|side| side.amount.0.items().iter().map(|&item| (side.issuer, item)))
}

impl OperationSource for SwapSource<'_> {
    const CANCELS_UNMATCHED_OFFERS: bool = true;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival {
        self.pacer.peek_arrival(now_us, self.in_flight_count)
    }

    fn take_operation(&mut self, balances: &Balances) -> Result<(u64, Operation)> {
        let (sides, planned_agent) = self.draw_sides(balances);
        self.offered_items.extend(list_offered_items(&sides));
        let random = &mut self.random;
        let rest_us = if self.options.realistic && random.random() { random.random_range(REST_US) } else { 0 };
        let (right_delay_us, cancel_after_us, timeout_us) = match random.random_range(0..20) {
            0 => (None, None, SECOND_US.max(rest_us)),
            1 => {
                let [right_delay_us, cancel_after_us] =
                    [(); 2].map(|()| Some(rest_us + random.random_range(RACE_DELAY_US)));
                (right_delay_us, cancel_after_us, rest_us + SECOND_US)
            }
            _ => (Some(rest_us), None, rest_us + 60 * SECOND_US),
        };
        self.in_flight_count += usize::from(right_delay_us.is_some() && rest_us == 0);
        let agent = planned_agent.unwrap_or_else(|| self.draw_agent());
        Ok((
            self.pacer.consume_arrival(),
            Operation::Swap(Swap { agent, sides, right_delay_us, cancel_after_us, timeout_us }),
        ))
    }

    fn get_trade_method(&self) -> &'static str {
        if self.options.realistic { "await_trade" } else { "trade" }
    }

    /// Resting offers are decided for 15 s after the last arrival, on a cluster with less and less load.
    fn get_timing_end_us(&self) -> u64 {
        let LoadOptions { warmup_s, duration_s, .. } = self.options.load;
        if self.options.realistic { (u64::from(warmup_s) + duration_s as u64) * SECOND_US } else { u64::MAX }
    }

    fn handle_right_offer(&mut self, swap: &Swap) {
        self.in_flight_count += usize::from(swap.right_delay_us >= Some(*REST_US.start()));
    }

    fn handle_completion(&mut self, operation: &Operation) {
        if let Operation::Swap(swap) = operation {
            self.in_flight_count -= usize::from(swap.right_delay_us.is_some());
            list_offered_items(&swap.sides).for_each(|item| _ = self.offered_items.remove(&item));
        }
    }
}
