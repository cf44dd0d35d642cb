//! Transfers within one ledger.

use anyhow::{Result, ensure};
use kenvat_interface::Amount;
use kenvat_protocol::{HashSet, ShardId};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::deployment::poll_until;
use crate::generator::Generator;
use crate::load::{Arrival, ArrivalSchedule};
use crate::market::{
    Balances, InitialPurse, IssuerKind, IssuerPlan, Market, Operation, OperationSource, Population, PurseName,
    run_market_load,
};
use crate::measure::Measurements;
use crate::measure::observer::Observer;
use crate::options::LoadOptions;
use crate::run::Workload;

const MAX_TRADER_COUNT: u32 = 4_096;
/// With `--remote-destinations`, the purses of other traders that each trader pays.
const PAYEE_COUNT: usize = 32;
const CONCURRENT_INTRODUCTION_COUNT: usize = 1_024;
const INITIAL_UNITS: u64 = 1_000_000_000;
const MAX_TRANSFERRED_UNITS: u64 = 1_000;

#[derive(Clone, Debug, clap::Args)]
pub struct HotMint {
    /// Purses in the ledger
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(2..=100_000_000))]
    purses: u32,
    /// Let the issuer's contract approve every transfer
    #[arg(long)]
    policy: bool,
    /// Pay purses of traders on other shards, instead of the payer's own
    #[arg(long)]
    remote_destinations: bool,
    #[command(flatten)]
    load: LoadOptions,
}

/// Returns the shards of the node that leads the ledger of issuer 0. The first generator prints which node that is.
pub(super) async fn find_hot_node(generator: &Generator, market: &Market) -> Result<HashSet<ShardId>> {
    let observer = Observer::new(generator.client.clone(), generator.run.admin_token).await?;
    let shard = market.get_ledger_shard(0);
    let find_leader = async || {
        observer.sample_workers(&[]).await;
        Ok(observer.view().find_leader(shard))
    };
    let node = poll_until("a leader of the ledger of issuer 0", find_leader).await?.node();
    let view = observer.view();
    if let Some(record) = view.map.get_node(node).filter(|_| generator.index == 0) {
        let (machine, address) = (record.descriptor.get_machine(), &record.descriptor.address);
        generator
            .run
            .progress
            .print_line(format!("the ledger of issuer 0 is on shard {shard}, led by {machine} ({address})"));
    }
    Ok(view.list_led_shards(node).collect())
}

impl HotMint {
    fn count_purses(&self, trader: u32) -> u32 {
        (self.purses - trader).div_ceil(self.trader_count())
    }

    /// Gives each of `payers` the deposit facets of [`PAYEE_COUNT`] purses of `payees` on other shards. Returns those purses.
    async fn introduce_payees(
        &self,
        generator: &Generator,
        market: &Market,
        payers: &[u32],
        payees: &[u32],
    ) -> Result<Vec<PurseName>> {
        let (mut random, get_shard) =
            (generator.create_random(), |trader: u32| market.traders[trader as usize].vat().shard());
        let mut pairs = Vec::new();
        for &payer in payers {
            let candidates =
                Vec::from_iter(payees.iter().copied().filter(|&payee| get_shard(payee) != get_shard(payer)));
            ensure!(!candidates.is_empty(), "--remote-destinations needs traders on several shards; raise --purses");
            for _ in 0..PAYEE_COUNT {
                let trader = candidates[random.random_range(0..candidates.len())];
                pairs.push((payer, PurseName { trader, key: random.random_range(0..self.count_purses(trader)) }));
            }
        }
        let introduce = async |&(payer, purse): &(u32, PurseName)| market.introduce_purse(payer, purse).await;
        generator.run_phase("payees introduced", pairs.iter(), CONCURRENT_INTRODUCTION_COUNT, |_| 1, introduce).await?;
        Ok(pairs.into_iter().map(|(_, purse)| purse).collect())
    }
}

impl Population for HotMint {
    fn issuer_count(&self) -> u32 {
        1
    }

    fn agent_count(&self) -> u32 {
        0
    }

    fn trader_count(&self) -> u32 {
        MAX_TRADER_COUNT.min(self.purses / 2)
    }

    fn get_issuer(&self, _issuer: u32) -> IssuerPlan {
        IssuerPlan { kind: IssuerKind::Fungible, has_policy: self.policy, partition_count: 1 }
    }

    fn list_purses(&self, trader: u32) -> Vec<InitialPurse> {
        (0..self.count_purses(trader)).map(|key| InitialPurse { key, amount: Amount::Units(INITIAL_UNITS) }).collect()
    }

    fn traders_per_account(&self) -> u32 {
        32
    }
}

impl Workload for HotMint {
    fn describe_deployment(&self) -> String {
        format!("hot-mint --purses {}{}", self.purses, if self.policy { " --policy" } else { "" })
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        Some(&self.load)
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let market = Market::deploy(generator, self).await?;
        let own_traders = Vec::from_iter(generator.select_share(0..self.trader_count()));
        let share = market.claim_share(generator, self, &own_traders, &[], None).await?;
        let hot_shards = find_hot_node(generator, &market).await?;
        let is_remote = |&trader: &u32| !hot_shards.contains(&market.traders[trader as usize].vat().shard());
        let traders = Vec::from_iter(own_traders.iter().copied().filter(is_remote));
        let payees = match self.remote_destinations {
            true => self.introduce_payees(generator, &market, &traders, &own_traders).await?,
            false => Vec::new(),
        };
        let pacer = ArrivalSchedule::new(
            &self.load,
            generator,
            if traders.is_empty() { 0.0 } else { 1.0 / generator.count as f64 },
        );
        let source = TransferSource {
            workload: self,
            traders,
            payees,
            pacer,
            random: generator.create_random(),
            in_flight_count: 0,
        };
        run_market_load(generator, &market, share, source).await
    }
}

/// Draws purses uniformly, which is the worst case for the ledger's caches.
struct TransferSource<'a> {
    workload: &'a HotMint,
    traders: Vec<u32>,
    /// [`PAYEE_COUNT`] for each of `traders`, or none if they pay their own purses.
    payees: Vec<PurseName>,
    pacer: ArrivalSchedule,
    random: SmallRng,
    in_flight_count: usize,
}

impl OperationSource for TransferSource<'_> {
    const MEASURES_TRANSFERS: bool = true;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival {
        self.pacer.peek_arrival(now_us, self.in_flight_count)
    }

    fn take_operation(&mut self, _balances: &Balances) -> Result<(u64, Operation)> {
        let index = self.random.random_range(0..self.traders.len());
        let trader = self.traders[index];
        let purse_count = self.workload.count_purses(trader);
        let source = PurseName { trader, key: self.random.random_range(0..purse_count) };
        let destination = if self.payees.is_empty() {
            PurseName { trader, key: (source.key + self.random.random_range(1..purse_count)) % purse_count }
        } else {
            self.payees[index * PAYEE_COUNT + self.random.random_range(0..PAYEE_COUNT)]
        };
        let amount = Amount::Units(self.random.random_range(1..=MAX_TRANSFERRED_UNITS));
        self.in_flight_count += 1;
        Ok((self.pacer.consume_arrival(), Operation::Transfer { issuer: 0, source, destination, amount }))
    }

    fn handle_completion(&mut self, _operation: &Operation) {
        self.in_flight_count -= 1;
    }
}
