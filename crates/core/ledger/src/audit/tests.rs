//! Runs the audit on shards that only pass units to each other, with random delays, failovers, outages and added shards.

use std::collections::{BTreeMap, VecDeque};

use kenvat_protocol::Role;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SUPPLY: i128 = 1000;
const HOME: usize = 2;
const STEP_US: u64 = 1000;

fn get_ledger() -> VatId {
    VatId::new(ShardId(HOME as u32), Role::Ledger, 1)
}

enum Message {
    Audit(AuditMessage),
    /// The sender has reserved the units.
    Credit(i128),
    /// Ends that reservation.
    Finish(i128),
}

#[derive(Default)]
struct Host {
    now_us: u64,
    shard_count: u32,
    balance: i128,
    reserved_count: i128,
    /// The balance at the start of the scan, and its remaining steps.
    scan: (i128, u32),
    /// By peer, the number of messages that were sent, and those of them that it has not handled, with their cut numbers.
    channels: BTreeMap<ShardId, (u64, VecDeque<(u64, Message)>)>,
}

impl AuditHost for Host {
    fn get_steady_time_us(&self) -> u64 {
        self.now_us
    }

    fn get_shard_count(&self) -> u32 {
        self.shard_count
    }

    fn start_scan(&mut self) -> LedgerSums {
        self.scan = (self.balance, 3);
        vec![(get_ledger(), Sums { hold_total: self.reserved_count, ..Sums::default() })]
    }

    fn narrow_scan(&mut self, ledgers: &[VatId]) -> Result<(), StateError> {
        assert_eq!(ledgers, [get_ledger()]);
        Ok(())
    }

    fn advance_scan(&mut self) -> Result<Option<LedgerSums>, StateError> {
        self.scan.1 -= 1;
        let sums = Sums { purse_total: self.scan.0, purse_count: 1, ..Sums::default() };
        Ok((self.scan.1 == 0).then(|| vec![(get_ledger(), sums)]))
    }

    fn list_sent_sequences(&mut self) -> Vec<(ShardId, u64)> {
        self.channels.iter().map(|(&peer, channel)| (peer, channel.0)).collect()
    }

    fn get_acknowledged_sequence(&mut self, peer: ShardId) -> u64 {
        self.channels.get(&peer).map_or(0, |(sent_count, messages)| sent_count - messages.len() as u64)
    }
}

struct Shard {
    audit: Audit<()>,
    host: Host,
    is_stopped: bool,
}

impl Shard {
    fn send_message(&mut self, peer: ShardId, message: Message) {
        let (sent_count, messages) = self.host.channels.entry(peer).or_default();
        *sent_count += 1;
        messages.push_back((self.audit.cut_number(), message));
    }

    fn send_audit_messages(&mut self) {
        for (peer, message) in std::mem::take(&mut self.audit.messages) {
            self.send_message(peer, Message::Audit(message));
        }
    }

    fn handle_message(&mut self, origin: ShardId, cut_number: u64, message: Message) {
        let is_late = self.audit.observe_cut(cut_number, &mut self.host);
        match message {
            Message::Audit(message) => self.audit.handle_message(origin, message, &mut self.host),
            Message::Credit(count) => {
                self.host.balance += count;
                self.send_message(origin, Message::Finish(count));
            }
            Message::Finish(count) => {
                self.host.reserved_count -= count;
                if is_late {
                    self.audit.record_late_effect(get_ledger(), -count, 0);
                }
            }
        }
        self.send_audit_messages();
    }
}

struct Cluster {
    /// Index 0 is unused.
    shards: Vec<Shard>,
    rng: ChaCha8Rng,
    failover_probability: f64,
    /// The home's unanswered call, which a new leader starts again.
    call: Option<AuditCall>,
}

impl Cluster {
    fn new(shard_count: u32, seed: u64) -> Self {
        let mut cluster =
            Self { shards: Vec::new(), rng: ChaCha8Rng::seed_from_u64(seed), failover_probability: 0.0, call: None };
        (0..=shard_count).for_each(|_| cluster.add_shard());
        cluster.shards.iter_mut().for_each(|shard| shard.host.shard_count = shard_count);
        cluster.shards[HOME].host.balance = SUPPLY;
        cluster
    }

    /// The other shards' workers do not learn the new count.
    fn add_shard(&mut self) {
        let host = Host { now_us: 1 << 40, shard_count: self.shards.len() as u32, ..Host::default() };
        self.shards.push(Shard { audit: Audit::new(Counters::default()), host, is_stopped: false });
    }

    fn fail_over(&mut self, index: usize) {
        let Shard { audit, host, .. } = &mut self.shards[index];
        *audit = Audit::new(audit.counters());
        self.call.filter(|_| index == HOME).inspect(|&call| audit.handle_call((), call, host));
    }

    fn run_step(&mut self) {
        for index in 1..self.shards.len() {
            let peer = ShardId(self.rng.random_range(1..self.shards.len() as u32));
            let is_peer_stopped = self.shards[peer.0 as usize].is_stopped;
            let shard = &mut self.shards[index];
            shard.host.now_us += STEP_US;
            if shard.is_stopped {
                continue;
            }
            if shard.host.balance > 0 && !is_peer_stopped && self.rng.random_ratio(1, 8) {
                let count = self.rng.random_range(1..=shard.host.balance);
                shard.host.balance -= count;
                shard.host.reserved_count += count;
                shard.send_message(peer, Message::Credit(count));
            }
            if shard.audit.next_deadline_us().is_some_and(|deadline_us| deadline_us <= shard.host.now_us) {
                shard.audit.run_step(&mut shard.host).unwrap();
                shard.send_audit_messages();
            }
            let channels = self.shards[index].host.channels.iter();
            let is_ready = |peer: ShardId| !self.shards[peer.0 as usize].is_stopped;
            let peers =
                channels.filter(|&(&peer, channel)| !channel.1.is_empty() && is_ready(peer)).map(|(&peer, _)| peer);
            if let Some(peer) = peers.choose(&mut self.rng).filter(|_| self.rng.random()) {
                let (cut_number, message) =
                    self.shards[index].host.channels.get_mut(&peer).unwrap().1.pop_front().unwrap();
                self.shards[peer.0 as usize].handle_message(ShardId(index as u32), cut_number, message);
            }
            if self.shards[index].audit.answers.is_empty() && self.rng.random_bool(self.failover_probability) {
                self.fail_over(index);
            }
        }
    }

    fn call_audit(&mut self, run: Option<u64>, allows_partial: bool) -> AuditAnswer {
        let call = AuditCall {
            ledger: get_ledger(),
            account: Default::default(),
            supply_total: SUPPLY as u128,
            run,
            allows_partial,
        };
        let Shard { audit, host, .. } = &mut self.shards[HOME];
        audit.handle_call((), *self.call.insert(call), host);
        loop {
            if let Some(((), answer)) = self.shards[HOME].audit.answers.pop() {
                self.call = None;
                return answer;
            }
            self.run_step();
        }
    }

    /// Continues one audit until `is_final` holds for an answer.
    fn run_audit(&mut self, allows_partial: bool, is_final: impl Fn(&AuditAnswer) -> bool) -> AuditAnswer {
        let mut answer = self.call_audit(None, allows_partial);
        for _ in 0..60 {
            if is_final(&answer) {
                return answer;
            }
            answer = self.call_audit(Some(answer.run), allows_partial);
        }
        panic!("the audit still answers {answer:?}");
    }

    /// Returns the number of shards in the report.
    #[track_caller]
    fn assert_balanced(&mut self) -> u64 {
        let report = self.run_audit(false, |answer| answer.report.is_some()).report.unwrap();
        assert!(report.is_balanced, "{report:?}");
        report.purse_count
    }
}

#[test]
fn every_report_balances_under_load_and_failovers() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(4, seed);
        cluster.failover_probability = 0.002;
        (0..20).for_each(|_| assert_eq!(cluster.assert_balanced(), 4));
    }
}

#[test]
fn groups_sum_a_large_cluster() {
    let mut cluster = Cluster::new(150, 0);
    cluster.failover_probability = 0.000_005;
    (0..4).for_each(|_| assert_eq!(cluster.assert_balanced(), 150));
}

#[test]
fn report_includes_a_shard_that_the_coordinator_does_not_know() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, seed);
        cluster.add_shard();
        (0..100).for_each(|_| cluster.run_step());
        assert_eq!(cluster.assert_balanced(), 4);
    }
}

#[test]
fn report_shows_a_change_from_before_the_first_call() {
    let mut cluster = Cluster::new(3, 0);
    for extra_count in 1..20 {
        // An earlier caller's round is in progress.
        let Shard { audit, host, .. } = &mut cluster.shards[HOME];
        audit.handle_call(
            (),
            AuditCall {
                ledger: get_ledger(),
                account: Default::default(),
                supply_total: 0,
                run: None,
                allows_partial: false,
            },
            host,
        );
        (0..3 * extra_count).for_each(|_| cluster.run_step());
        cluster.fail_over(HOME);
        cluster.shards[3].host.balance += 1;
        let report = cluster.run_audit(false, |answer| answer.report.is_some()).report.unwrap();
        assert_eq!((report.is_balanced, report.purse_total + report.hold_total), (false, SUPPLY as u128 + extra_count));
    }
}

#[test]
fn audit_names_a_stopped_shard_and_completes_when_it_returns() {
    for (seed, stopped_index) in (0..30).zip([1, 3, 4].into_iter().cycle()) {
        let mut cluster = Cluster::new(4, seed);
        cluster.assert_balanced();
        cluster.shards[stopped_index].is_stopped = true;
        let mut answer = cluster.run_audit(false, |answer| answer.missing_shards.is_some());
        for _ in 0..15 {
            let step_count = answer.step_count;
            answer = cluster.call_audit(Some(answer.run), false);
            assert_eq!((&answer.missing_shards, answer.step_count), (&Some(vec![stopped_index as u32]), step_count));
        }
        cluster.shards[stopped_index].is_stopped = false;
        cluster.fail_over(stopped_index);
        cluster.assert_balanced();
    }
}

#[test]
fn partial_report_omits_the_stopped_shards() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(5, seed);
        let answer = cluster.run_audit(true, |answer| answer.report.is_some());
        assert_eq!((answer.partial_report, answer.missing_shards), (None, None));
        [3, 5].into_iter().for_each(|index| cluster.shards[index].is_stopped = true);
        let answer = cluster.run_audit(true, |answer| answer.partial_report.is_some());
        assert_eq!((answer.report, answer.missing_shards), (None, Some(vec![3, 5])));
        assert_eq!(answer.partial_report.unwrap().purse_count, 3);
        assert_eq!(cluster.call_audit(Some(answer.run), false).report, None);
        [3, 5].into_iter().for_each(|index| cluster.shards[index].is_stopped = false);
        assert_eq!(cluster.assert_balanced(), 5);
    }
}

#[test]
fn round_exceeds_the_cut_number_of_a_shard_that_is_ahead() {
    let mut cluster = Cluster::new(3, 0);
    cluster.shards[3].audit.counters.cut_number = 1000;
    cluster.fail_over(3);
    cluster.assert_balanced();
}

#[test]
fn cut_numbers_continue_beyond_32_bits() {
    let mut cluster = Cluster::new(3, 0);
    cluster.shards[3].audit.counters.cut_number = u32::MAX.into();
    cluster.fail_over(3);
    cluster.assert_balanced();
}
