//! The standard marketplace: who has which purses, and how often each issuer and trader is drawn.
//!
//! Any two of 10,000 issuers must have two traders in common, although a trader has only 54 purses. So the issuers
//! other than 0 form *blocks* of about 26, and each trader belongs to one *cell*: a pair of blocks, with a purse of
//! every issuer in both. A swap draws two issuers, and then two traders of a cell that has them. The issuers' skew
//! makes cells uneven, so each cell gets traders whose Zipf weights add up to about its own.

use std::collections::BinaryHeap;
use std::ops::Range;

use kenvat_interface::Amount;
use kenvat_interface::limits::MAX_PARTITION_COUNT;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Distribution;
use rand_distr::weighted::{WeightedAliasIndex, WeightedIndex};

use crate::market::{DEFAULT_TRADERS_PER_ACCOUNT, InitialPurse, IssuerKind, IssuerPlan, Population};

const FULL_TRADER_COUNT: u64 = 370_000;
const FULL_ISSUER_COUNT: u64 = 10_000;
const FULL_AGENT_COUNT: u64 = 20_000;
const FULL_PURSE_COUNT: u64 = 20_000_000;
const ISSUERS_PER_BLOCK: u32 = 26;
pub const ZIPF_EXPONENT: f64 = 0.8;
/// The default fraction of swaps with issuer 0 on one side.
const HOT_ISSUER_SHARE: f64 = 0.2;
/// A swap within one block, or with issuer 0, may use any cell of that block. It draws the other block by this power of
/// its weight, which favors the cells of the busiest traders. Those need twice their weight, as a trader takes one side.
const SECOND_BLOCK_EXPONENT: f64 = 1.7;
const MIN_INITIAL_UNITS: u64 = 1_000_000_000;
/// Busy purses get enough items for about this many swaps in flight, since an item is in one offer at a time.
const PROVISIONED_SWAP_COUNT: f64 = 200_000.0;
const MAX_INITIAL_ITEM_COUNT: u64 = 512;

/// Returns the probabilities of a Zipf distribution.
pub fn compute_zipf_weights(count: u32, exponent: f64) -> Vec<f64> {
    let mut weights = Vec::from_iter((1..=count).map(|rank| f64::from(rank).powf(-exponent)));
    let total: f64 = weights.iter().sum();
    weights.iter_mut().for_each(|weight| *weight /= total);
    weights
}

/// How much of the traffic issuer 0 has, and among how many partitions it divides that.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct HotIssuer {
    /// Fraction of swaps that have issuer 0 on one side
    #[arg(long, value_name = "F", default_value_t = HOT_ISSUER_SHARE)]
    pub hot_share: f64,
    /// Partitions of issuer 0's ledger. Each other fungible issuer gets as many as its share of the traffic needs
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PARTITION_COUNT)))]
    pub partitions: u32,
}

impl Default for HotIssuer {
    fn default() -> Self {
        Self { hot_share: HOT_ISSUER_SHARE, partitions: 1 }
    }
}

pub struct Cell {
    blocks: [u32; 2],
    /// The fraction of swaps between the cell's traders.
    pub weight: f64,
    pub traders: Vec<u32>,
}

pub struct StandardPopulation {
    pub has_trader_accounts: bool,
    /// The fraction of the agents that are written in TypeScript.
    pub typescript_share: f64,
    pub idle_vat_count: u32,
    seed: u64,
    hot_issuer: HotIssuer,
    issuer_count: u32,
    agent_count: u32,
    trader_count: u32,
    block_count: u32,
    /// Indexed by issuer, with zero for issuer 0.
    issuer_weights: Vec<f64>,
    issuer_distribution: WeightedAliasIndex<f64>,
    block_weights: Vec<f64>,
    second_block_distribution: WeightedIndex<f64>,
    pub cells: Vec<Cell>,
    /// For each cell, the distribution of its traders.
    cell_distributions: Vec<WeightedIndex<f64>>,
    trader_cells: Vec<usize>,
    trader_weights: Vec<f64>,
}

impl StandardPopulation {
    #[cfg(test)]
    pub fn new(scale: f64, seed: u64) -> Self {
        Self::with_hot_issuer(scale, HotIssuer::default(), seed)
    }

    pub fn with_hot_issuer(scale: f64, hot_issuer: HotIssuer, seed: u64) -> Self {
        let scale_count = |full_count: u64, min_count: u32| ((full_count as f64 * scale).round() as u32).max(min_count);
        let (issuer_count, trader_count) = (scale_count(FULL_ISSUER_COUNT, 3), scale_count(FULL_TRADER_COUNT, 4));
        let issuer_weights = [vec![0.0], compute_zipf_weights(issuer_count - 1, ZIPF_EXPONENT)].concat();
        let mut population = Self {
            has_trader_accounts: false,
            typescript_share: 0.0,
            idle_vat_count: 0,
            seed,
            hot_issuer,
            issuer_count,
            agent_count: scale_count(FULL_AGENT_COUNT, 1),
            trader_count,
            block_count: (issuer_count - 1).div_ceil(ISSUERS_PER_BLOCK).clamp(2, trader_count.isqrt()),
            issuer_distribution: WeightedAliasIndex::new(issuer_weights.clone()).expect("the weights are valid"),
            issuer_weights,
            block_weights: Vec::new(),
            second_block_distribution: WeightedIndex::new([1.0]).expect("the weight is valid"),
            cells: Vec::new(),
            cell_distributions: Vec::new(),
            trader_cells: Vec::new(),
            trader_weights: compute_zipf_weights(trader_count, ZIPF_EXPONENT),
        };
        population.block_weights = population.sum_blocks(|weight| weight);
        let second_block_weights = population.block_weights.iter().map(|weight| weight.powf(SECOND_BLOCK_EXPONENT));
        population.second_block_distribution = WeightedIndex::new(second_block_weights).expect("the weights are valid");
        population.cells = population.create_cells();
        population.assign_traders();
        population
    }

    /// Draws the issuers of a swap's two sides, and the index of a cell whose traders have purses of both.
    pub fn draw_issuers(&self, random: &mut SmallRng) -> ([u32; 2], usize) {
        let is_hot = random.random_bool(self.hot_issuer.hot_share);
        let is_reversed: bool = random.random();
        let mut draw_issuer = || self.issuer_distribution.sample(random) as u32;
        let [first, second] = loop {
            let issuers = [draw_issuer(), if is_hot { 0 } else { draw_issuer() }];
            if issuers[0] != issuers[1] {
                break issuers;
            }
        };
        let first_block = self.get_block(first);
        let mut second_block = if is_hot { first_block } else { self.get_block(second) };
        while second_block == first_block {
            second_block = self.second_block_distribution.sample(random) as u32;
        }
        let (low, high) = (first_block.min(second_block) as usize, first_block.max(second_block) as usize);
        (if is_reversed { [second, first] } else { [first, second] }, high * (high - 1) / 2 + low)
    }

    /// Draws two different traders of a cell.
    pub fn draw_traders(&self, cell_index: usize, random: &mut SmallRng) -> [u32; 2] {
        let mut draw_trader = || self.cells[cell_index].traders[self.cell_distributions[cell_index].sample(random)];
        let first = draw_trader();
        loop {
            let second = draw_trader();
            if second != first {
                return [first, second];
            }
        }
    }

    fn get_block(&self, issuer: u32) -> u32 {
        (u64::from(issuer - 1) * u64::from(self.block_count) / u64::from(self.issuer_count - 1)) as u32
    }

    fn list_block_issuers(&self, block: u32) -> Range<u32> {
        let get_start =
            |block| 1 + (u64::from(block) * u64::from(self.issuer_count - 1)).div_ceil(self.block_count.into()) as u32;
        get_start(block)..get_start(block + 1)
    }

    fn sum_blocks(&self, transform_weight: fn(f64) -> f64) -> Vec<f64> {
        let get_term = |issuer| transform_weight(self.issuer_weights[issuer as usize]);
        (0..self.block_count).map(|block| self.list_block_issuers(block).map(get_term).sum()).collect()
    }

    /// Computes the probability with which [`Self::draw_issuers`] returns each cell.
    fn create_cells(&self) -> Vec<Cell> {
        let (weights, squares) = (&self.block_weights, self.sum_blocks(|weight| weight * weight));
        let pair_share = (1.0 - self.hot_issuer.hot_share) / (1.0 - squares.iter().sum::<f64>());
        let get_second_weight = |block| {
            self.second_block_distribution.weight(block).expect("the block exists")
                / self.second_block_distribution.total_weight()
        };
        let get_ordered_weight = |first: usize, second: usize| {
            let single_block_weight =
                self.hot_issuer.hot_share * weights[first] + pair_share * (weights[first].powi(2) - squares[first]);
            pair_share * weights[first] * weights[second]
                + single_block_weight * get_second_weight(second) / (1.0 - get_second_weight(first))
        };
        let create_cell = |low: usize, high: usize| Cell {
            blocks: [low as u32, high as u32],
            weight: get_ordered_weight(low, high) + get_ordered_weight(high, low),
            traders: Vec::new(),
        };
        (0..weights.len()).flat_map(|high| (0..high).map(move |low| create_cell(low, high))).collect()
    }

    /// Gives every cell two of the least active traders. Then each other trader, most active first, joins the cell that
    /// is furthest below its weight.
    fn assign_traders(&mut self) {
        let to_fixed_point = |weight: f64| (weight * 1e15) as i64;
        let mut deficits = Vec::from_iter(self.cells.iter().map(|cell| to_fixed_point(cell.weight)));
        let (other_weights, least_weights) =
            self.trader_weights.split_at(self.trader_weights.len() - 2 * deficits.len());
        least_weights.iter().enumerate().for_each(|(index, &weight)| deficits[index / 2] -= to_fixed_point(weight));
        let mut deficits = BinaryHeap::from_iter(deficits.into_iter().zip(0..));
        for &weight in other_weights {
            let mut largest_deficit = deficits.peek_mut().expect("there is a cell");
            largest_deficit.0 -= to_fixed_point(weight);
            self.trader_cells.push(largest_deficit.1);
        }
        self.trader_cells.extend((0..least_weights.len()).map(|index| index / 2));
        self.trader_cells.iter().zip(0..).for_each(|(&cell_index, trader)| self.cells[cell_index].traders.push(trader));
        let create_distribution = |cell: &Cell| {
            let weights = cell.traders.iter().map(|&trader| self.trader_weights[trader as usize]);
            WeightedIndex::new(weights).expect("a cell has traders")
        };
        self.cell_distributions = self.cells.iter().map(create_distribution).collect();
    }

    /// Returns the fewest partitions that are no busier than those of issuer 0, and at most as many as it has.
    fn count_partitions(&self, issuer: u32) -> u32 {
        let HotIssuer { hot_share, partitions } = self.hot_issuer;
        if issuer == 0 || partitions == 1 {
            return partitions;
        }
        let share = self.issuer_weights[issuer as usize] * (2.0 - hot_share);
        ((f64::from(partitions) * share / hot_share).ceil() as u32).clamp(1, partitions)
    }

    fn create_amount(&self, trader: u32, issuer: u32, random: &mut SmallRng) -> Amount {
        if self.get_issuer(issuer).kind == IssuerKind::Fungible {
            return Amount::Units(random.random_range(MIN_INITIAL_UNITS..2 * MIN_INITIAL_UNITS));
        }
        let issuer_share = self.issuer_weights[issuer as usize] / self.block_weights[self.get_block(issuer) as usize];
        let busy_count = (PROVISIONED_SWAP_COUNT * self.trader_weights[trader as usize] * issuer_share) as u64;
        let first_item = u64::from(trader) * MAX_INITIAL_ITEM_COUNT;
        Amount::from_items(first_item..first_item + MAX_INITIAL_ITEM_COUNT.min(busy_count + random.random_range(1..=4)))
    }
}

impl Population for StandardPopulation {
    fn issuer_count(&self) -> u32 {
        self.issuer_count
    }

    fn agent_count(&self) -> u32 {
        self.agent_count
    }

    /// Spreads the TypeScript agents evenly over the busy and the idle ones.
    fn get_agent_module(&self, agent: u32) -> &'static [u8] {
        let count_typescript_agents = |agent_count: u32| (f64::from(agent_count) * self.typescript_share).ceil();
        let is_typescript = count_typescript_agents(agent + 1) > count_typescript_agents(agent);
        if is_typescript { kenvat_modules::TYPESCRIPT_SWAP_AGENT } else { kenvat_modules::SWAP_AGENT }
    }

    fn trader_count(&self) -> u32 {
        self.trader_count
    }

    fn get_issuer(&self, issuer: u32) -> IssuerPlan {
        let kind = if issuer % 10 == 3 { IssuerKind::NonFungible } else { IssuerKind::Fungible };
        let partition_count = if kind == IssuerKind::Fungible { self.count_partitions(issuer) } else { 1 };
        IssuerPlan { kind, has_policy: issuer % 10 == 5, partition_count }
    }

    fn idle_vat_count(&self) -> u32 {
        self.idle_vat_count
    }

    fn traders_per_account(&self) -> u32 {
        if self.has_trader_accounts { 1 } else { DEFAULT_TRADERS_PER_ACCOUNT }
    }

    fn list_purses(&self, trader: u32) -> Vec<InitialPurse> {
        let count_purses = |trader_count: u32| u64::from(trader_count) * FULL_PURSE_COUNT / FULL_TRADER_COUNT;
        let purse_count = (count_purses(trader + 1) - count_purses(trader)) as usize;
        let [low, high] =
            self.cells[self.trader_cells[trader as usize]].blocks.map(|block| self.list_block_issuers(block));
        // A few more purses, which never trade, bring the total to its specified size.
        let other_issuers = (0..self.issuer_count - 1).map(|offset| 1 + (trader + offset) % (self.issuer_count - 1));
        let other_issuers = other_issuers.filter(|issuer| !low.contains(issuer) && !high.contains(issuer));
        let other_issuers = other_issuers.take(purse_count.saturating_sub(1 + low.len() + high.len()));
        let issuers = [0].into_iter().chain(low.clone()).chain(high.clone()).chain(other_issuers);
        let mut random = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(trader));
        issuers
            .map(|issuer| InitialPurse { key: issuer, amount: self.create_amount(trader, issuer, &mut random) })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the fraction of the total that the largest twentieth of `weights` has.
    fn measure_skew(mut weights: Vec<f64>) -> f64 {
        let top_count = weights.len().div_ceil(20);
        weights.select_nth_unstable_by(top_count - 1, |left, right| right.total_cmp(left));
        weights[..top_count].iter().sum::<f64>() / weights.iter().sum::<f64>()
    }

    fn assert_near(actual: f64, expected: f64, tolerance: f64, subject: &str) {
        assert!((actual - expected).abs() <= tolerance, "{subject} is {actual}, expected {expected}");
    }

    #[test]
    fn populations_scale_linearly() {
        let population = StandardPopulation::new(0.01, 1);
        assert_eq!((population.trader_count, population.issuer_count, population.agent_count), (3_700, 100, 200));
        let count_keys =
            |trader| BTreeSet::from_iter(population.list_purses(trader).iter().map(|purse| purse.key)).len();
        assert_eq!((0..3_700).map(count_keys).sum::<usize>(), 200_000);
    }

    #[test]
    fn typescript_share_selects_that_fraction_of_the_agents() {
        for (typescript_share, expected_count) in [(0.0, 0), (0.25, 50), (1.0, 200)] {
            let population = StandardPopulation { typescript_share, ..StandardPopulation::new(0.01, 1) };
            let is_typescript =
                |&agent: &u32| population.get_agent_module(agent) == kenvat_modules::TYPESCRIPT_SWAP_AGENT;
            assert_eq!((0..population.agent_count).filter(is_typescript).count(), expected_count);
        }
    }

    #[test]
    fn hot_share_and_partitions_follow_their_options() {
        let create_population =
            |hot_share| StandardPopulation::with_hot_issuer(1.0, HotIssuer { hot_share, partitions: 32 }, 1);
        let count_partitions = |population: &StandardPopulation| {
            [0, 1, 2, 3, 100].map(|issuer| population.get_issuer(issuer).partition_count)
        };
        assert_eq!(count_partitions(&create_population(0.2)), [32, 11, 7, 1, 1]);
        let (population, mut random) = (create_population(1.0), SmallRng::seed_from_u64(1));
        assert_eq!(count_partitions(&population), [32, 2, 1, 1, 1]);
        assert!((0..1000).all(|_| population.draw_issuers(&mut random).0.contains(&0)));
    }

    #[test]
    fn drawn_traders_have_purses_of_both_issuers() {
        for scale in [0.000_01, 0.001, 0.01, 1.0, 4.0] {
            let (population, mut random) = (StandardPopulation::new(scale, 1), SmallRng::seed_from_u64(1));
            for _ in 0..2_000 {
                let (issuers, cell_index) = population.draw_issuers(&mut random);
                for trader in population.draw_traders(cell_index, &mut random) {
                    let purses = population.list_purses(trader);
                    assert!(trader < population.trader_count);
                    assert_eq!(purses.iter().filter(|purse| issuers.contains(&purse.key)).count(), 2, "scale {scale}");
                }
            }
        }
    }

    #[test]
    fn draws_have_the_specified_skew() {
        const SWAP_COUNT: u32 = 2_000_000;
        for scale in [0.01, 0.1, 1.0] {
            let (population, mut random) = (StandardPopulation::new(scale, 1), SmallRng::seed_from_u64(1));
            let mut issuer_shares = vec![0.0; population.issuer_count as usize];
            let mut trader_counts = vec![0.0; population.trader_count as usize];
            let mut first_cell_count = 0;
            for _ in 0..SWAP_COUNT {
                let (issuers, cell_index) = population.draw_issuers(&mut random);
                first_cell_count += u32::from(cell_index == 0);
                issuers.iter().for_each(|&issuer| issuer_shares[issuer as usize] += 1.0 / f64::from(SWAP_COUNT));
                population
                    .draw_traders(cell_index, &mut random)
                    .iter()
                    .for_each(|&trader| trader_counts[trader as usize] += 1.0);
            }
            let get_zipf_skew = |count| measure_skew(compute_zipf_weights(count, ZIPF_EXPONENT));
            assert_near(issuer_shares[0], HOT_ISSUER_SHARE, 0.002, "the share of issuer 0");
            assert_near(
                measure_skew(issuer_shares.split_off(1)),
                get_zipf_skew(population.issuer_count - 1),
                0.02,
                "issuer skew",
            );
            for top_count in [1, 10, 100, 1000] {
                let share = trader_counts[..top_count].iter().sum::<f64>() / f64::from(2 * SWAP_COUNT);
                let relative_share = share / population.trader_weights[..top_count].iter().sum::<f64>();
                assert_near(relative_share, 1.0, 0.2, &format!("the relative share of the top {top_count} traders"));
            }
            assert_near(measure_skew(trader_counts), get_zipf_skew(population.trader_count), 0.03, "trader skew");
            assert_near(
                f64::from(first_cell_count) / f64::from(SWAP_COUNT),
                population.cells[0].weight,
                0.002,
                "cell weight",
            );
        }
    }
}
