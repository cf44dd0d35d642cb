//! Honest accounts on every shard that transfer at one popular ledger and at twenty others.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_harness::interface::{LedgerOptions, Supply};
use kenvat_harness::{
    Handle, Harness, HarnessOptions, NoArguments, PendingCall, ShardId, SpawnOptions, Status, Timing,
};
use kenvat_modules::TRADER;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SHARD_COUNT: u32 = 200;
const ACCOUNTS_PER_SHARD: usize = 4;
const COLD_LEDGER_COUNT: usize = 20;

/// The kinds of honest calls.
#[derive(Clone, Copy, Debug)]
pub enum Stream {
    /// From all accounts to the popular ledger.
    Hot,
    /// From all accounts to the other ledgers.
    Cold,
    /// From one account to the popular ledger.
    Bulk,
}

const STREAMS: [Stream; 3] = [Stream::Hot, Stream::Cold, Stream::Bulk];
/// Calls per millisecond, by [`Stream`].
pub const NORMAL_RATES: [u64; 3] = [50, 100, 5];

/// What the calls of one stream that were made in one second have met.
#[derive(Clone, Default)]
pub struct Outcomes {
    latencies_ms: Vec<u64>,
    pub refused_count: u64,
    /// The calls that have completed in that second, whenever they were made.
    pub completed_count: u64,
}

impl Outcomes {
    pub fn get_p99_ms(&self) -> u64 {
        let mut latencies_ms = self.latencies_ms.clone();
        latencies_ms.sort_unstable();
        latencies_ms.get(latencies_ms.len() * 99 / 100).copied().unwrap_or(0)
    }
}

pub struct Fleet {
    pub harness: Harness,
    /// The public facets. The first is the popular one.
    pub ledgers: Vec<Handle>,
    /// The first makes the calls of [`Stream::Bulk`].
    pub traders: Vec<Handle>,
    rng: ChaCha8Rng,
    /// By trader and stream, each call with the time at which it was made.
    pending_calls: Vec<[VecDeque<(PendingCall, u64)>; 3]>,
    time_ms: u64,
    /// By second and stream.
    pub timeline: Vec<[Outcomes; 3]>,
}

impl Fleet {
    pub fn new() -> Self {
        let mut harness =
            Harness::new(HarnessOptions { shard_count: SHARD_COUNT, is_compiled: true, ..HarnessOptions::default() });
        let issuer = harness.create_account("issuer");
        let ledgers = Vec::from_iter((0..=COLD_LEDGER_COUNT).map(|_| {
            let mint = harness.create_ledger(issuer, &LedgerOptions::<Handle>::new("coin", Supply::Units(1))).unwrap();
            harness.call(mint, "get_ledger", &NoArguments).unwrap()
        }));
        let (traders, pending_calls, timeline) = Default::default();
        let mut fleet =
            Self { harness, ledgers, traders, rng: ChaCha8Rng::seed_from_u64(0), pending_calls, time_ms: 0, timeline };
        for index in 0..SHARD_COUNT as usize * ACCOUNTS_PER_SHARD {
            let home = fleet.harness.create_account(&format!("honest-{index}"));
            let trader = fleet.spawn_vat(home, TRADER, fleet.harness.get_vat_id(home).shard());
            for (key, ledger_index) in [0, 1 + index % COLD_LEDGER_COUNT].into_iter().enumerate() {
                let purse = fleet.create_purse(home, ledger_index);
                fleet.harness.call::<()>(trader, "add_purse", &(key, purse)).unwrap();
            }
            fleet.traders.push(trader);
            fleet.pending_calls.push(Default::default());
        }
        fleet
    }

    pub fn spawn_vat(&mut self, home: Handle, module: &[u8], shard: ShardId) -> Handle {
        let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
        self.harness.spawn_with_options(home, module, &NoArguments, options).unwrap().root
    }

    pub fn spawn_everywhere(&mut self, home: Handle, module: &[u8]) -> Vec<Handle> {
        (1..=SHARD_COUNT).map(|shard| self.spawn_vat(home, module, ShardId(shard))).collect()
    }

    pub fn create_purse(&mut self, home: Handle, ledger_index: usize) -> Handle {
        let ledger = self.harness.share_reference(self.ledgers[ledger_index], home).unwrap();
        self.harness.call(ledger, "create_purse", &NoArguments).unwrap()
    }

    /// Runs the honest load at `rates` for a second, and calls `disturb` in each millisecond of it.
    pub fn run_second(&mut self, rates: [u64; 3], mut disturb: impl FnMut(&mut Harness)) {
        self.harness.cluster().set_timing(Timing::FLEET);
        self.timeline.push(Default::default());
        for _ in 0..1_000 {
            disturb(&mut self.harness);
            for stream in STREAMS {
                (0..rates[stream as usize]).for_each(|_| self.start_transfer(stream));
            }
            self.harness.advance_time(Duration::from_millis(1));
            self.time_ms += 1;
            self.collect_replies();
        }
    }

    fn start_transfer(&mut self, stream: Stream) {
        let index = if matches!(stream, Stream::Bulk) { 0 } else { self.rng.random_range(1..self.traders.len()) };
        let (trader, key) = (self.traders[index], u64::from(matches!(stream, Stream::Cold)));
        if self.harness.is_throttled(trader) {
            self.timeline[self.time_ms as usize / 1000][stream as usize].refused_count += 1;
        } else {
            let call = self.harness.start_call(trader, "transfer", &(key, key, 0));
            self.pending_calls[index][stream as usize].push_back((call, self.time_ms));
        }
    }

    /// A refusal can pass earlier calls, and is counted after them.
    fn collect_replies(&mut self) {
        for (stream, calls) in self.pending_calls.iter_mut().flat_map(|queues| queues.iter_mut().enumerate()) {
            while let Some(&(call, start_ms)) = calls.front()
                && let Some(result) = self.harness.poll_reply::<()>(call)
            {
                calls.pop_front();
                let outcomes = &mut self.timeline[start_ms as usize / 1000][stream];
                if let Err(error) = result {
                    assert!(error.status() == Status::Overloaded && error.overload_cause().is_some(), "{error}");
                    outcomes.refused_count += 1;
                } else {
                    outcomes.latencies_ms.push(self.time_ms - start_ms);
                    self.timeline.last_mut().expect("a second has begun")[stream].completed_count += 1;
                }
            }
        }
    }

    /// Waits for the last replies, and prints the timeline.
    pub fn finish_run(&mut self, name: &str) {
        self.run_second([0; 3], |_| {});
        self.timeline.pop();
        let mut report = format!("{name}\n");
        for (second, outcomes) in self.timeline.iter().enumerate() {
            report += &format!("  second {second}:");
            for (stream, outcomes) in STREAMS.iter().zip(outcomes) {
                let (p99_ms, Outcomes { refused_count, completed_count, .. }) = (outcomes.get_p99_ms(), outcomes);
                report +=
                    &format!("  {stream:?} p99 {p99_ms:4} ms, {completed_count:6} done, {refused_count:6} refused;");
            }
            report += "\n";
        }
        let statuses = Vec::from_iter(self.harness.cluster().get_statuses());
        for name in
            statuses[0].metrics.keys().filter(|name| name.starts_with("overloaded_") || name.starts_with("wait"))
        {
            let sum: u64 = statuses.iter().map(|status| status.metrics[name]).sum();
            report += &if sum > 0 { format!("  {name} {sum};") } else { String::new() };
        }
        println!("{report}");
        assert_eq!(self.pending_calls.iter().flatten().map(VecDeque::len).sum::<usize>(), 0, "calls are unanswered");
    }

    #[track_caller]
    pub fn assert_nothing_refused(&self) {
        let refused_count: u64 = self.timeline.iter().flatten().map(|outcomes| outcomes.refused_count).sum();
        assert!(refused_count == 0, "{refused_count} honest calls were refused");
    }

    /// The first second is the normal one.
    #[track_caller]
    pub fn assert_p99_at_most_doubles(&self, stream: Stream, first_second: usize) {
        let p99s_ms = Vec::from_iter(self.timeline.iter().map(|outcomes| outcomes[stream as usize].get_p99_ms()));
        assert!(
            p99s_ms[first_second..].iter().all(|&p99_ms| p99_ms <= 2 * p99s_ms[0]),
            "the p99 has more than doubled for {stream:?}: {p99s_ms:?}"
        );
    }

    #[track_caller]
    pub fn assert_undisturbed(&self) {
        self.assert_nothing_refused();
        [Stream::Hot, Stream::Cold].into_iter().for_each(|stream| self.assert_p99_at_most_doubles(stream, 1));
    }
}
