//! The part of the standard benchmark that its busiest agent or trader takes part in, on a grid with slow rounds.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, LedgerOptions, Receipt, Supply, Terms};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, PendingCall, ShardId, SpawnOptions, Timing};
use kenvat_modules::{CURRENCY_ISSUER, REGISTRY, SWAP_AGENT, TRADER};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP_MS: u64 = 5;
const POLL_INTERVAL_MS: u64 = 50;
/// The last has a policy.
const LEDGER_COUNT: u64 = 3;
const HOT_TRADER_SHARD: ShardId = ShardId(2);
const HOT_AGENT_SHARD: ShardId = ShardId(3);

/// As measured on 200 two-core machines.
const GRID: Timing = Timing {
    hop_latency: Duration::from_millis(35),
    client_latency: Duration::from_millis(10),
    commit_latency: Duration::from_millis(20),
    iteration_time: Duration::from_millis(STEP_MS),
    message_time: Duration::from_micros(4),
    time_per_million_fuel: Duration::from_micros(100),
    is_grid: true,
};

/// A trader and all agents, as the client's session on that trader's shard holds them.
struct Trader {
    reference: Handle,
    agents: Vec<Handle>,
}

struct Swap {
    /// When its second offer was made, or its only one expires.
    decision_time_ms: u64,
    /// Those without a receipt.
    offers: Vec<PendingCall>,
    /// False if one of its traders is on [`HOT_AGENT_SHARD`], so that it needs three commits of that shard instead of one.
    is_measured: bool,
}

#[derive(Clone, Copy)]
struct Load {
    swaps_per_ms: u64,
    /// The fractions of the swaps that the first agent and the first trader take part in.
    hot_agent_share: f64,
    hot_trader_share: f64,
}

struct Market {
    harness: Harness,
    /// The first of these and of their agents is the hot one.
    traders: Vec<Trader>,
    rng: ChaCha8Rng,
    time_ms: u64,
    swap_count: u64,
    open_swaps: Vec<Swap>,
    load: Load,
}

impl Market {
    fn new(shard_count: u32, trader_account_count: usize, load: Load) -> Self {
        Self::with_options(HarnessOptions { shard_count, ..HarnessOptions::default() }, trader_account_count, load)
    }

    fn with_options(options: HarnessOptions, trader_account_count: usize, load: Load) -> Self {
        let shard_count = options.shard_count;
        let mut harness = Harness::new(HarnessOptions { is_compiled: true, ..options });
        let spawn_vat = |harness: &mut Harness, home, module, shard| {
            let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
            harness.spawn_with_options(home, module, &NoArguments, options).unwrap().root
        };
        let [client, issuer, agent_home] = ["client", "issuer", "agents"].map(|name| harness.create_account(name));
        let policy = spawn_vat(&mut harness, issuer, CURRENCY_ISSUER, ShardId(shard_count));
        let sources = Vec::from_iter((1..=LEDGER_COUNT).map(|number| {
            let policy = (number == LEDGER_COUNT).then_some(policy);
            let options = LedgerOptions { policy, ..LedgerOptions::new("coin", Supply::Units(1 << 50)) };
            let mint = harness.create_ledger(issuer, &options).unwrap();
            let ledger: Handle = harness.call(mint, "get_ledger", &NoArguments).unwrap();
            let source: Handle = harness.call(ledger, "create_purse", &NoArguments).unwrap();
            harness.call::<()>(mint, "issue", &(source, 1_u64 << 50)).unwrap();
            harness.share_reference(source, client).unwrap()
        }));
        let list_shards =
            |first: ShardId| (0..shard_count).map(move |index| ShardId((first.0 - 1 + index) % shard_count + 1));
        let agents = Vec::from_iter(list_shards(HOT_AGENT_SHARD).map(|shard| {
            let agent = spawn_vat(&mut harness, agent_home, SWAP_AGENT, shard);
            harness.share_reference(agent, client).unwrap()
        }));
        let homes =
            Vec::from_iter((0..trader_account_count).map(|index| harness.create_account(&format!("traders-{index}"))));
        let traders = Vec::from_iter(list_shards(HOT_TRADER_SHARD).zip(homes.iter().cycle()).map(|(shard, &home)| {
            let trader = spawn_vat(&mut harness, home, TRADER, shard);
            let trader = harness.share_reference(trader, client).unwrap();
            let entries = Vec::from_iter((0_u64..).zip(&sources).map(|(key, &source)| (key, source, 1_u64 << 40)));
            harness.call::<Vec<()>>(trader, "open_purses", &(entries,)).unwrap();
            let registry = spawn_vat(&mut harness, client, REGISTRY, shard);
            harness
                .call::<()>(registry, "put", &("", ByteString(Vec::new()), [&agents[..], &[trader]].concat()))
                .unwrap();
            let session = harness.export_token(client, registry).and_then(|token| harness.open_session(token)).unwrap();
            let (_, mut agents): (ByteString, Vec<Handle>) = harness.call(session, "get", &("",)).unwrap();
            Trader { reference: agents.pop().unwrap(), agents }
        }));
        harness.cluster().set_timing(GRID);
        let (time_ms, swap_count, open_swaps) = Default::default();
        Self { harness, traders, rng: ChaCha8Rng::seed_from_u64(0), time_ms, swap_count, open_swaps, load }
    }

    /// One swap in 20 has one side, which expires after a second.
    fn start_swap(&mut self) {
        let Self { harness, rng, traders, load, .. } = self;
        let mut draw_index =
            |hot_share| if rng.random_bool(hot_share) { 0 } else { rng.random_range(1..traders.len()) };
        let (agent_index, trader_indexes) =
            (draw_index(load.hot_agent_share), [draw_index(load.hot_trader_share), draw_index(0.0)]);
        let ledger_indexes = [if rng.random_bool(0.2) { LEDGER_COUNT - 1 } else { 0 }, 1];
        let (side_count, timeout_us) = if rng.random_bool(0.05) { (1, 1_000_000) } else { (2, 60_000_000) };
        self.swap_count += 1;
        let terms = Terms::new(1, 1).with_data(&self.swap_count).with_deadline_us(harness.get_time_us() + timeout_us);
        let start_offer = |index: usize| {
            let (trader, offer_key) = (&traders[trader_indexes[index]], 2 * self.swap_count + index as u64);
            assert!(!harness.is_throttled(trader.reference), "the client is advised to refuse calls");
            let [source_key, payout_key] = [ledger_indexes[index], ledger_indexes[1 - index]];
            harness.start_call(
                trader.reference,
                "trade",
                &(offer_key, trader.agents[agent_index], source_key, payout_key, &terms),
            )
        };
        let decision_time_ms = self.time_ms + 1_000 * u64::from(side_count == 1);
        let is_measured = !trader_indexes.contains(&((HOT_AGENT_SHARD.0 - HOT_TRADER_SHARD.0) as usize));
        self.open_swaps.push(Swap {
            decision_time_ms,
            offers: (0..side_count).map(start_offer).collect(),
            is_measured,
        });
    }

    /// Returns the p99 of the measured swaps that have ended in that second or are still open. Panics at a refusal.
    fn run_second(&mut self) -> u64 {
        let mut latencies_ms = Vec::new();
        for _ in 0..1_000 / POLL_INTERVAL_MS {
            for _ in 0..POLL_INTERVAL_MS / STEP_MS {
                (0..self.load.swaps_per_ms * STEP_MS).for_each(|_| self.start_swap());
                self.harness.advance_time(Duration::from_millis(STEP_MS));
                self.time_ms += STEP_MS;
            }
            self.open_swaps.retain_mut(|swap| {
                swap.offers.retain(|&offer| self.harness.poll_reply::<Receipt>(offer).map(Result::unwrap).is_none());
                let is_sample = swap.is_measured && swap.offers.is_empty();
                latencies_ms.extend(is_sample.then(|| self.time_ms.saturating_sub(swap.decision_time_ms)));
                !swap.offers.is_empty()
            });
        }
        let open_swaps = self.open_swaps.iter().filter(|swap| swap.is_measured);
        latencies_ms.extend(open_swaps.map(|swap| self.time_ms.saturating_sub(swap.decision_time_ms)));
        let index = latencies_ms.len() * 99 / 100;
        let p99_ms = *latencies_ms.select_nth_unstable(index).1;
        println!("second {}: p99 {p99_ms} ms, {} swaps open", self.time_ms / 1_000, self.open_swaps.len());
        p99_ms
    }

    /// Returns the result of the last [`Self::run_second`].
    fn run_seconds(&mut self, second_count: usize) -> u64 {
        (0..second_count).fold(0, |_, _| self.run_second())
    }

    fn set_commit_latency(&mut self, shard: ShardId, latency_ms: u64) {
        let timing = Timing { commit_latency: Duration::from_millis(latency_ms), ..GRID };
        self.harness.cluster().set_shard_timing(shard, Some(timing));
    }
}

/// That of the busiest agent at 660,000 swaps per second.
const HOT_AGENT_LOAD: Load = Load { swaps_per_ms: 20, hot_agent_share: 1.0, hot_trader_share: 0.0 };

#[test]
fn hot_agent_keeps_its_rate_while_its_commits_are_slow() {
    let mut market = Market::new(48, 4, HOT_AGENT_LOAD);
    market.run_seconds(3);
    market.set_commit_latency(HOT_AGENT_SHARD, 300);
    let p99_ms = market.run_seconds(4);
    assert!(p99_ms < 1_500, "the p99 is {p99_ms} ms");
    assert!(market.open_swaps.len() < 15_000, "{} swaps are open", market.open_swaps.len());
}

/// The agent needs three quarters of its thread.
#[test]
fn backlog_of_a_hot_agent_drains_after_a_failover() {
    let mut market = Market::new(48, 4, HOT_AGENT_LOAD);
    let [message_time, time_per_million_fuel] =
        [GRID.message_time, GRID.time_per_million_fuel].map(|time| time.mul_f64(1.7));
    let timing = Timing { commit_latency: 2 * GRID.commit_latency, message_time, time_per_million_fuel, ..GRID };
    market.harness.cluster().set_shard_timing(HOT_AGENT_SHARD, Some(timing));
    market.run_seconds(2);
    market.harness.cluster().stop_shard(HOT_AGENT_SHARD);
    market.run_seconds(2);
    market.harness.cluster().start_shard(HOT_AGENT_SHARD);
    let counts = [4, 3].map(|second_count| {
        market.run_seconds(second_count);
        market.open_swaps.len()
    });
    assert!(counts[1] + 6_000 < counts[0], "the open swaps went from {} to {} in 3 s", counts[0], counts[1]);
}

#[test]
fn slow_shard_of_one_trader_delays_no_expiries_of_its_account() {
    let mut market = Market::new(200, 1, Load { swaps_per_ms: 10, hot_agent_share: 0.9, hot_trader_share: 0.3 });
    market.run_seconds(2);
    market.set_commit_latency(ShardId(9), 600);
    for _ in 0..4 {
        market.run_second();
        let status = market.harness.cluster().get_statuses().find(|status| status.shard == HOT_AGENT_SHARD).unwrap();
        // 450 wait for their deadlines, and about 300 for their other sides.
        assert!(status.metrics["open_offers"] < 900, "{} offers are open", status.metrics["open_offers"]);
    }
}

/// All offers are archived, as when many are open, and a slice has fuel for a small part of its input.
#[test]
fn backlog_of_new_offers_delays_no_decisions() {
    let mut options = HarnessOptions { shard_count: 48, ..HarnessOptions::default() };
    (options.kernel.max_resident_offer_count, options.kernel.vats.slice_fuel) = (0, 3_000_000);
    let mut market = Market::with_options(options, 4, Load { swaps_per_ms: 10, ..HOT_AGENT_LOAD });
    market.harness.cluster().stop_shard(HOT_AGENT_SHARD);
    market.run_seconds(2);
    market.harness.cluster().start_shard(HOT_AGENT_SHARD);
    for _ in 0..4 {
        market.run_second();
        let [message_count, offer_count] =
            ["inbox_messages", "open_offers"].map(|name| market.harness.cluster().sum_metric(name));
        println!("{message_count} messages wait in inboxes, and {offer_count} offers are open");
        assert!(message_count < 1_000, "{message_count} messages wait in inboxes");
    }
}
