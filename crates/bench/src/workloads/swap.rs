//! The standard workload.
//!
//! Each generator owns whole cells of traders, so it alone knows their purses, and a share of the agents, which bounds
//! the references that its sessions hold. It draws from the whole market and skips the swaps of other generators.

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use kenvat_interface::Amount;
use kenvat_protocol::HashSet;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

use super::hostile::{self, HostileOptions};
use super::hot_mint::find_hot_node;
use super::mass_offers::{MassOffer, MassOfferOptions, MassOffers};
use super::standard_population::{HotIssuer, StandardPopulation, ZIPF_EXPONENT, compute_zipf_weights};
use crate::generator::Generator;
use crate::load::{Arrival, Pacer, SECOND_US};
use crate::market::{
    Balances, IssuerKind, JsonAmount, Market, Operation, OperationSource, Population, PurseName, Side, Swap,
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

#[derive(Clone, Debug, clap::Parser)]
pub struct SwapOptions {
    /// Size of the market. At 1 it has 370,000 traders, 10,000 issuers, 20,000 agents and 20 million purses
    #[arg(long, value_name = "F", default_value_t = 0.01)]
    pub scale: f64,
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
}

impl SwapWorkload {
    pub fn new(options: SwapOptions, seed: u64) -> Result<Self> {
        let scale = options.scale;
        ensure!(scale > 0.0 && scale <= MAX_SCALE, "--scale {scale} must be above 0 and at most {MAX_SCALE}");
        let hot_share = options.hot_issuer.hot_share;
        ensure!((0.0..=1.0).contains(&hot_share), "--hot-share {hot_share} must be from 0 to 1");
        Ok(Self { population: StandardPopulation::with_hot_issuer(scale, options.hot_issuer, seed), options })
    }
}

/// Gives each item, heaviest first, to the bin that is furthest below its target. Every bin gets at least one item if
/// there are enough. Returns each item's bin.
fn assign_bins(weights: &[f64], mut targets: Vec<f64>) -> Vec<usize> {
    let mut order = Vec::from_iter(0..weights.len());
    order.sort_by(|&left, &right| weights[right].total_cmp(&weights[left]));
    let (mut bins, mut is_empty) = (vec![0; weights.len()], vec![true; targets.len()]);
    for item in order {
        let compare_need = |&left: &usize, &right: &usize| {
            is_empty[left].cmp(&is_empty[right]).then(targets[left].total_cmp(&targets[right]))
        };
        let bin = (0..targets.len()).max_by(compare_need).unwrap_or_default();
        (bins[item], is_empty[bin]) = (bin, false);
        targets[bin] -= weights[item];
    }
    bins
}

/// Which generator owns each cell and agent.
struct Division {
    cell_owners: Vec<usize>,
    agent_owners: Vec<usize>,
    /// Each generator's fraction of the swaps. In a tiny market some have none.
    shares: Vec<f64>,
}

fn divide_market(population: &StandardPopulation, agent_weights: &[f64], generator_count: usize) -> Division {
    let active_count = generator_count.min(population.cells.len()).min(agent_weights.len());
    let cell_weights = Vec::from_iter(population.cells.iter().map(|cell| cell.weight));
    let cell_owners = assign_bins(&cell_weights, vec![1.0; active_count]);
    let mut shares = vec![0.0; generator_count];
    cell_owners.iter().zip(&cell_weights).for_each(|(&owner, weight)| shares[owner] += weight);
    Division { cell_owners, agent_owners: assign_bins(agent_weights, shares[..active_count].to_vec()), shares }
}

impl Workload for SwapWorkload {
    fn describe_deployment(&self) -> String {
        let hot_issuer @ HotIssuer { hot_share, partitions } = self.options.hot_issuer;
        let flags =
            (hot_issuer != HotIssuer::default()).then(|| format!(" --hot-share {hot_share} --partitions {partitions}"));
        format!("swap --scale {}{}", self.options.scale, flags.unwrap_or_default())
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
        let Division { cell_owners, agent_owners, shares } = divide_market(population, &agent_weights, generator.count);
        let cells = population.cells.iter().zip(&cell_owners).filter(|&(_, &owner)| owner == generator.index);
        let traders = Vec::from_iter(cells.flat_map(|(cell, _)| &cell.traders).copied());
        let agents = (0..population.agent_count()).filter(|&agent| agent_owners[agent as usize] == generator.index);
        let agents = Vec::from_iter(agents);

        let market = Market::deploy(generator, population).await?;
        let share = market.claim_share(generator, population, &traders, &agents).await?;
        if generator.index == 0 {
            find_hot_node(generator, &market).await?;
        }
        let mut source = SwapSource {
            population,
            generator,
            cell_owners,
            agents: WeightedAliasIndex::new(agents.iter().map(|&agent| agent_weights[agent as usize]).collect()).ok(),

            pacer: Pacer::new(&self.options.load, generator, shares[generator.index]),
            random: generator.create_random(),
            offered_items: HashSet::default(),
            in_flight_count: 0,
        };
        let SwapOptions { hostile, mass, load, .. } = &self.options;
        let hostile_accounts = hostile::deploy_accounts(generator, &market, hostile).await?;
        let mut mass_offers = None;
        if let Some(total_count) = mass.mass_offers {
            let count_offers = |shares: &[f64]| (total_count as f64 * shares.iter().sum::<f64>()).round() as usize;
            let count = count_offers(&shares[..=generator.index]) - count_offers(&shares[..generator.index]);
            let offers = Vec::from_iter((0..count).map(|_| source.draw_mass_offer()));
            mass_offers = Some(MassOffers::open(generator, &market, &agents, offers, mass, load).await?);
        }
        let other_load = async {
            let end_offers = OptionFuture::from(mass_offers.map(|offers| offers.end_offers(generator, load)));
            let hostile_load = hostile::run_accounts(generator, &hostile_accounts, load);
            let (hostile, mass) = tokio::try_join!(hostile_load, end_offers.map(Option::transpose))?;
            Ok(hostile.merge(mass.unwrap_or_default()))
        };
        run_market_load_beside(generator, &market, share, source, other_load).await
    }
}

struct SwapSource<'a> {
    population: &'a StandardPopulation,
    generator: &'a Generator,
    cell_owners: Vec<usize>,
    /// `None` if the generator has no share of the load.
    agents: Option<WeightedAliasIndex<f64>>,
    pacer: Pacer,
    random: SmallRng,
    /// The issuer and id of each item in an unfinished swap.
    offered_items: HashSet<(u32, u64)>,
    /// Excludes the swaps that only wait for their deadline.
    in_flight_count: usize,
}

impl SwapSource<'_> {
    fn draw_sides(&mut self, balances: &Balances) -> [Side; 2] {
        loop {
            let (issuers, cell_index) = self.population.draw_issuers(&mut self.random);
            if self.cell_owners[cell_index] != self.generator.index {
                continue;
            }
            for _ in 0..TRADER_DRAW_COUNT {
                let traders = self.population.draw_traders(cell_index, &mut self.random);
                if let [Some(left), Some(right)] =
                    [0, 1].map(|index| self.draw_side(traders[index], issuers[index], balances))
                {
                    return [left, right];
                }
            }
        }
    }

    fn draw_agent(&mut self) -> u32 {
        self.agents.as_ref().map_or(0, |agents| agents.sample(&mut self.random) as u32)
    }

    /// Draws the left side of a swap between two currencies.
    fn draw_mass_offer(&mut self) -> MassOffer {
        loop {
            let (issuers, cell_index) = self.population.draw_issuers(&mut self.random);
            let is_fungible = |&issuer: &u32| self.population.get_issuer(issuer).kind == IssuerKind::Fungible;
            if self.cell_owners[cell_index] == self.generator.index && issuers.iter().all(is_fungible) {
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
        let sides = self.draw_sides(balances);
        self.offered_items.extend(list_offered_items(&sides));
        let random = &mut self.random;
        let (right_delay_us, cancel_after_us, timeout_us) = match random.random_range(0..20) {
            0 => (None, None, SECOND_US),
            1 => (Some(random.random_range(RACE_DELAY_US)), Some(random.random_range(RACE_DELAY_US)), SECOND_US),
            _ => (Some(0), None, 60 * SECOND_US),
        };
        self.in_flight_count += usize::from(right_delay_us.is_some());
        let agent = self.draw_agent();
        Ok((
            self.pacer.consume_arrival(),
            Operation::Swap(Swap { agent, sides, right_delay_us, cancel_after_us, timeout_us }),
        ))
    }

    fn handle_completion(&mut self, operation: &Operation) {
        if let Operation::Swap(swap) = operation {
            self.in_flight_count -= usize::from(swap.right_delay_us.is_some());
            list_offered_items(&swap.sides).for_each(|item| _ = self.offered_items.remove(&item));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generators_get_even_shares_that_their_agents_match() {
        let population = StandardPopulation::new(1.0, 1);
        let agent_weights = compute_zipf_weights(population.agent_count(), ZIPF_EXPONENT);
        let Division { agent_owners, shares, .. } = divide_market(&population, &agent_weights, 20);
        for (generator, share) in shares.into_iter().enumerate() {
            let owned_weights = agent_weights.iter().zip(&agent_owners).filter(|&(_, &owner)| owner == generator);
            let agent_share: f64 = owned_weights.map(|(weight, _)| weight).sum();
            assert!((share - 0.05).abs() < 1e-4 && (agent_share - 0.05).abs() < 1e-4, "{share} {agent_share}");
        }
    }

    #[test]
    fn generator_with_load_has_an_agent_in_a_tiny_market() {
        let population = StandardPopulation::new(0.01, 1);
        let Division { agent_owners, shares, .. } = divide_market(&population, &compute_zipf_weights(3, 0.8), 8);
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert!((0..8).all(|generator| (shares[generator] > 0.0) == agent_owners.contains(&generator)));
    }
}
