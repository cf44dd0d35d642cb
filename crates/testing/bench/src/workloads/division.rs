//! Divides the standard market among the generators.
//!
//! A generator owns whole cells of traders, so it alone knows their purses, and a share of the agents, which bounds the
//! references that its sessions hold. The busiest cell has 4% of the swaps, which is too much for one of many generators.
//! Others then make its swaps between currencies, whose changes commute, and report those changes at the end.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::standard_population::StandardPopulation;
use crate::market::{IssuerKind, Population};

/// With fewer generators, no cell is split.
const MIN_SPLITTING_GENERATOR_COUNT: usize = 16;
/// Estimates the fraction of each cell's swaps that are between currencies.
const SAMPLE_COUNT: usize = 2_000_000;

/// Gives each item, heaviest first, to the bin that is furthest below its target. Every bin gets at least one item if
/// there are enough. Returns each item's bin.
pub fn assign_bins(weights: &[f64], mut targets: Vec<f64>) -> Vec<usize> {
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

pub struct Division {
    /// For each cell, the generator that checks its purses and makes its swaps of items.
    pub cell_owners: Vec<usize>,
    /// For each cell, the generators that make equal parts of its swaps between currencies. Without any, the owner does.
    pub cell_helpers: Vec<Vec<usize>>,
    pub agent_owners: Vec<usize>,
    /// Each generator's fraction of the swaps. In a tiny market some have none.
    pub shares: Vec<f64>,
}

pub fn are_currencies(population: &StandardPopulation, issuers: [u32; 2]) -> bool {
    issuers.iter().all(|&issuer| population.get_issuer(issuer).kind == IssuerKind::Fungible)
}

/// Returns the fraction of each cell's swaps that are between currencies. Every generator gets the same result.
fn estimate_currency_fractions(population: &StandardPopulation) -> Vec<f64> {
    let (mut counts, mut random) = (vec![[0.0; 2]; population.cells.len()], SmallRng::seed_from_u64(0));
    for _ in 0..SAMPLE_COUNT {
        let (issuers, cell_index) = population.draw_issuers(&mut random);
        counts[cell_index][usize::from(are_currencies(population, issuers))] += 1.0;
    }
    counts
        .into_iter()
        .map(|[item_count, currency_count]: [f64; 2]| currency_count / (item_count + currency_count))
        .collect()
}

impl Division {
    pub fn new(population: &StandardPopulation, agent_weights: &[f64], generator_count: usize) -> Self {
        let cell_count = population.cells.len();
        // The weight of each owner's part of a cell, and then of each helper's.
        let mut weights = Vec::from_iter(population.cells.iter().map(|cell| cell.weight));
        let mut helped_cells = Vec::new();
        if generator_count.min(agent_weights.len()) >= MIN_SPLITTING_GENERATOR_COUNT {
            for (cell_index, fraction) in estimate_currency_fractions(population).into_iter().enumerate() {
                let (weight, share_count) = (weights[cell_index], weights[cell_index] * generator_count as f64);
                if share_count > 1.0 {
                    let helper_count = (2.0 * share_count).ceil() as usize;
                    weights[cell_index] = weight * (1.0 - fraction);
                    weights.extend(std::iter::repeat_n(weight * fraction / helper_count as f64, helper_count));
                    helped_cells.extend(std::iter::repeat_n(cell_index, helper_count));
                }
            }
        }
        let active_count = generator_count.min(weights.len()).min(agent_weights.len());
        let mut cell_owners = assign_bins(&weights, vec![1.0; active_count]);
        let (mut shares, mut cell_helpers) = (vec![0.0; generator_count], vec![Vec::new(); cell_count]);
        cell_owners.iter().zip(&weights).for_each(|(&owner, weight)| shares[owner] += weight);
        let helpers = cell_owners.split_off(cell_count);
        helped_cells.into_iter().zip(helpers).for_each(|(cell_index, helper)| cell_helpers[cell_index].push(helper));
        Self {
            cell_owners,
            cell_helpers,
            agent_owners: assign_bins(agent_weights, shares[..active_count].to_vec()),
            shares,
        }
    }

    /// Draws from the whole market until a swap belongs to `generator_index`. Returns its issuers and its cell.
    pub fn draw_issuers(
        &self,
        population: &StandardPopulation,
        generator_index: usize,
        random: &mut SmallRng,
    ) -> ([u32; 2], usize) {
        loop {
            let (issuers, cell_index) = population.draw_issuers(random);
            let helpers = &self.cell_helpers[cell_index];
            let is_helped = !helpers.is_empty() && are_currencies(population, issuers);
            let owner =
                if is_helped { helpers[random.random_range(0..helpers.len())] } else { self.cell_owners[cell_index] };
            if owner == generator_index {
                return (issuers, cell_index);
            }
        }
    }

    /// Lists the traders that `generator_index` calls.
    pub fn list_traders(&self, population: &StandardPopulation, generator_index: usize) -> Vec<u32> {
        let is_used = |&index: &usize| {
            self.cell_owners[index] == generator_index || self.cell_helpers[index].contains(&generator_index)
        };
        (0..population.cells.len())
            .filter(is_used)
            .flat_map(|index| &population.cells[index].traders)
            .copied()
            .collect()
    }

    /// Returns the owner of each trader's cell, unless no cell is split.
    pub fn list_trader_owners(&self, population: &StandardPopulation) -> Option<Vec<usize>> {
        let mut owners = vec![0; population.trader_count() as usize];
        for (cell, &owner) in population.cells.iter().zip(&self.cell_owners) {
            cell.traders.iter().for_each(|&trader| owners[trader as usize] = owner);
        }
        self.cell_helpers.iter().any(|helpers| !helpers.is_empty()).then_some(owners)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workloads::standard_population::{ZIPF_EXPONENT, compute_zipf_weights};

    #[test]
    fn many_generators_get_even_shares_and_together_keep_the_market_distribution() {
        const SWAP_COUNT: f64 = 200_000.0;
        let population = StandardPopulation::new(1.0, 1);
        let division = Division::new(&population, &compute_zipf_weights(population.agent_count(), ZIPF_EXPONENT), 96);
        let (mut random, mut first_cell_count, mut currency_count) = (SmallRng::seed_from_u64(1), 0.0, 0.0);
        for (generator_index, share) in division.shares.iter().enumerate() {
            assert!((share * 96.0 - 1.0).abs() < 0.01, "generator {generator_index} has {share}");
            for _ in 0..(share * SWAP_COUNT).round() as usize {
                let (issuers, cell_index) = division.draw_issuers(&population, generator_index, &mut random);
                assert!(are_currencies(&population, issuers) || division.cell_owners[cell_index] == generator_index);
                first_cell_count += f64::from(cell_index == 0);
                currency_count += f64::from(are_currencies(&population, issuers));
            }
        }
        assert!((first_cell_count / SWAP_COUNT - population.cells[0].weight).abs() < 0.002);
        let draw_currencies = |_: &usize| are_currencies(&population, population.draw_issuers(&mut random).0);
        let expected_count = (0..SWAP_COUNT as usize).filter(draw_currencies).count() as f64;
        assert!((currency_count / expected_count - 1.0).abs() < 0.01, "{currency_count}, expected {expected_count}");
    }

    #[test]
    fn generators_get_even_shares_that_their_agents_match() {
        let population = StandardPopulation::new(1.0, 1);
        let agent_weights = compute_zipf_weights(population.agent_count(), ZIPF_EXPONENT);
        let Division { agent_owners, shares, .. } = Division::new(&population, &agent_weights, 20);
        for (generator, share) in shares.into_iter().enumerate() {
            let owned_weights = agent_weights.iter().zip(&agent_owners).filter(|&(_, &owner)| owner == generator);
            let agent_share: f64 = owned_weights.map(|(weight, _)| weight).sum();
            assert!((share - 0.05).abs() < 1e-4 && (agent_share - 0.05).abs() < 1e-4, "{share} {agent_share}");
        }
    }

    #[test]
    fn generator_with_load_has_an_agent_in_a_tiny_market() {
        let population = StandardPopulation::new(0.01, 1);
        let Division { agent_owners, shares, .. } = Division::new(&population, &compute_zipf_weights(3, 0.8), 8);
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert!((0..8).all(|generator| (shares[generator] > 0.0) == agent_owners.contains(&generator)));
    }
}
