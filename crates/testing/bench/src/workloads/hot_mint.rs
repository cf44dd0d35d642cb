//! Transfers within one ledger, which is the one limit that more machines cannot lift.

use anyhow::Result;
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
const INITIAL_UNITS: u64 = 1_000_000_000;
const MAX_TRANSFERRED_UNITS: u64 = 1_000;

#[derive(Clone, Debug, clap::Args)]
pub struct HotMint {
    /// Purses in the ledger
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(2..=8_000_000))]
    purses: u32,
    /// Let the issuer's contract approve every transfer
    #[arg(long)]
    policy: bool,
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
        let (machine, address) = (&record.descriptor.machine, &record.descriptor.address);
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
        let traders = Vec::from_iter(own_traders.into_iter().filter(is_remote));
        let pacer = ArrivalSchedule::new(
            &self.load,
            generator,
            if traders.is_empty() { 0.0 } else { 1.0 / generator.count as f64 },
        );
        let source =
            TransferSource { workload: self, traders, pacer, random: generator.create_random(), in_flight_count: 0 };
        run_market_load(generator, &market, share, source).await
    }
}

/// Draws purses uniformly, which is the worst case for the ledger's caches.
struct TransferSource<'a> {
    workload: &'a HotMint,
    traders: Vec<u32>,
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
        let trader = self.traders[self.random.random_range(0..self.traders.len())];
        let purse_count = self.workload.count_purses(trader);
        let source = PurseName { trader, key: self.random.random_range(0..purse_count) };
        let destination =
            PurseName { trader, key: (source.key + self.random.random_range(1..purse_count)) % purse_count };
        let amount = Amount::Units(self.random.random_range(1..=MAX_TRANSFERRED_UNITS));
        self.in_flight_count += 1;
        Ok((self.pacer.consume_arrival(), Operation::Transfer { issuer: 0, source, destination, amount }))
    }

    fn handle_completion(&mut self, _operation: &Operation) {
        self.in_flight_count -= 1;
    }
}
