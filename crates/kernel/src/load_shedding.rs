//! Refuses client calls while they arrive faster than the cluster completes the work that they start.
//!
//! Messages between shards wait for credit, but client calls do not, so under overload new calls would displace the work
//! in progress. That work then accumulates in the outboxes, whichever worker is the bottleneck.
//!
//! Calls are admitted in the first part of each period of the wall clock. Simultaneous calls, such as the two sides of a
//! swap, then tend to get the same answer from different workers. To choose the same part, busy workers use the mean of
//! the backlogs that they report to each other. See `journal/overload.md`.

use std::time::Duration;

use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_protocol::{AccountId, Clock, HashMap, HashSet, ShardId, Timestamp};

const PERIOD_US: u64 = 250_000;
const SAMPLE_INTERVAL_US: u64 = 25_000;
const PERIODS_PER_SECOND: u64 = 1_000_000 / PERIOD_US;
/// The unacknowledged messages of a worker from which calls are refused. A saturated worker has about a quarter of this.
const MAX_BACKLOG: u64 = 10_000;
/// An account is exempt if the typical call comes from an account with this many times its calls.
const LIGHT_ACCOUNT_RATIO: u64 = 32;
/// How long after its last refusal a worker still counts as shedding.
const SHEDDING_TIMEOUT: Duration = Duration::from_secs(2);
/// The first byte of a [`BacklogReport`]. No channel packet or notice starts with it.
const REPORT_MARKER: u8 = 0x81;
const REPORTS_PER_SAMPLE: u64 = 8;
/// A report changes the mean by its difference from the mean, divided by this.
const SMOOTHING_DIVISOR: u64 = 32;
const REPORT_LIFETIME: Duration = Duration::from_millis(250);
/// A worker disregards a mean below its own backlog divided by this.
const MAX_BACKLOG_RATIO: u64 = 4;

/// The backlog of a worker with more than [`MAX_BACKLOG`] calls per second. It is a hint that is neither saved nor repeated.
#[derive(Clone, Copy)]
pub struct BacklogReport(u32);

impl BacklogReport {
    pub fn encode(self) -> Vec<u8> {
        let mut packet = vec![REPORT_MARKER];
        write_value(&mut packet, &self.0);
        packet
    }

    /// Returns `None` for any other packet.
    pub fn decode(packet: &[u8]) -> Result<Option<Self>, DecodeError> {
        packet.strip_prefix(&[REPORT_MARKER]).map(|encoded| decode_value(encoded).map(Self)).transpose()
    }
}

/// The state of one worker.
#[derive(Default)]
pub struct LoadShedder {
    period: u64,
    sample_index: u64,
    sampled_shards: HashSet<ShardId>,
    /// The sum of each shard's backlog at its first call of the sample interval.
    total_backlog: u64,
    call_counts: HashMap<AccountId, u64>,
    previous_call_counts: HashMap<AccountId, u64>,
    call_count: u64,
    previous_call_count: u64,
    max_light_call_count: u64,
    shedding_expiry: Timestamp,
    unsent_report: Option<BacklogReport>,
    /// The moving average of the received reports.
    mean_backlog: u64,
    mean_expiry: Timestamp,
}

impl LoadShedder {
    /// Counts a call of `account` on `shard`, and returns whether to admit it. `count_backlog` runs once per sample interval.
    pub fn admit_call(
        &mut self,
        shard: ShardId,
        account: AccountId,
        clock: Clock,
        count_backlog: impl FnOnce() -> u64,
    ) -> bool {
        if self.period != clock.unix_time_us / PERIOD_US {
            self.begin_period(clock.unix_time_us / PERIOD_US);
        }
        let sample_index = clock.unix_time_us / SAMPLE_INTERVAL_US;
        if std::mem::replace(&mut self.sample_index, sample_index) != sample_index {
            self.unsent_report = (self.get_call_rate() > MAX_BACKLOG)
                .then(|| BacklogReport(self.total_backlog.min(self.get_call_rate()).try_into().unwrap_or(u32::MAX)));
            self.sampled_shards.clear();
            self.total_backlog = 0;
        }
        if self.sampled_shards.insert(shard) {
            self.total_backlog += count_backlog();
        }
        let call_count = *self.call_counts.entry(account).and_modify(|count| *count += 1).or_insert(1);
        self.call_count += 1;
        // A backlog beyond a second of calls has another cause, such as an outage or a contract's flood.
        let backlog = self.get_common_backlog(clock.now).min(self.get_call_rate());
        let is_admitted = backlog <= MAX_BACKLOG
            || clock.unix_time_us % PERIOD_US < PERIOD_US * MAX_BACKLOG.pow(2) / backlog.pow(2)
            || *self.previous_call_counts.get(&account).unwrap_or(&0).max(&call_count) <= self.max_light_call_count;
        if !is_admitted {
            self.shedding_expiry = clock.now + SHEDDING_TIMEOUT;
        }
        is_admitted
    }

    pub fn is_shedding(&self, now: Timestamp) -> bool {
        now < self.shedding_expiry
    }

    pub fn handle_report(&mut self, BacklogReport(backlog): BacklogReport, now: Timestamp) {
        let mean_backlog = if now < self.mean_expiry { self.mean_backlog } else { self.total_backlog };
        self.mean_backlog = (mean_backlog * (SMOOTHING_DIVISOR - 1) + u64::from(backlog)) / SMOOTHING_DIVISOR;
        self.mean_expiry = now + REPORT_LIFETIME;
    }

    /// Sends the last sample's report from shard `from`, to receivers that rotate through `1..=shard_count`.
    pub fn drain_reports(&mut self, from: ShardId, shard_count: u32, mut send_packet: impl FnMut(ShardId, &[u8])) {
        let Some(packet) = self.unsent_report.take().map(BacklogReport::encode) else { return };
        let first_index = (self.sample_index + u64::from(from.0)) * REPORTS_PER_SAMPLE;
        for index in first_index..first_index + REPORTS_PER_SAMPLE.min(shard_count.into()) {
            send_packet(ShardId((index % u64::from(shard_count)) as u32 + 1), &packet);
        }
    }

    fn get_call_rate(&self) -> u64 {
        self.call_count.max(self.previous_call_count) * PERIODS_PER_SECOND
    }

    fn get_common_backlog(&self, now: Timestamp) -> u64 {
        if now < self.mean_expiry {
            self.mean_backlog.max(self.total_backlog / MAX_BACKLOG_RATIO)
        } else {
            self.total_backlog
        }
    }

    fn begin_period(&mut self, period: u64) {
        if std::mem::replace(&mut self.period, period).abs_diff(period) > PERIODS_PER_SECOND {
            self.call_counts.clear();
        }
        let call_count: u64 = self.call_counts.values().sum();
        let square_sum: u64 = self.call_counts.values().map(|count| count * count).sum();
        (self.call_count, self.previous_call_count) = (0, call_count);
        self.max_light_call_count = square_sum / call_count.max(1) / LIGHT_ACCOUNT_RATIO;
        self.previous_call_counts = std::mem::take(&mut self.call_counts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many calls of a heavy account, and of one with a hundredth of its calls, pass in the second period.
    fn count_admitted_calls(calls_per_period: u64, backlog: u64) -> [u64; 2] {
        let (mut shedder, mut counts) = (LoadShedder::default(), [0; 2]);
        for index in 0..2 * calls_per_period {
            let time_us = index * PERIOD_US / calls_per_period;
            let (clock, account) = (Clock { now: Timestamp(time_us), unix_time_us: time_us }, index % 100 / 99);
            let is_admitted = shedder.admit_call(ShardId(1), AccountId(account), clock, || backlog);
            counts[account as usize] += u64::from(is_admitted && time_us >= PERIOD_US);
        }
        counts
    }

    /// Returns the percentage of calls that each worker admits in the second of two seconds.
    fn measure_admitted_percentages(backlogs: [u64; 2], call_interval_us: usize) -> [u64; 2] {
        let (mut shedders, mut counts) = ([LoadShedder::default(), LoadShedder::default()], [0; 2]);
        for time_us in (0..2_000_000).step_by(call_interval_us) {
            let clock = Clock { now: Timestamp(time_us), unix_time_us: time_us };
            for (index, backlog) in backlogs.into_iter().enumerate() {
                let (shard, mut reports) = (ShardId(index as u32 + 1), Vec::new());
                let is_admitted = shedders[index].admit_call(shard, AccountId(2), clock, || backlog);
                assert!(is_admitted || shedders[index].is_shedding(clock.now));
                counts[index] += u64::from(is_admitted && time_us >= 1_000_000);
                shedders[index].drain_reports(shard, 8, |to, packet| reports.push((to, BacklogReport::decode(packet))));
                for (to, report) in reports {
                    shedders[(to.0 as usize - 1) % 2].handle_report(report.unwrap().unwrap(), clock.now);
                }
            }
        }
        counts.map(|count| count * call_interval_us as u64 / 10_000)
    }

    #[test]
    fn workers_with_different_backlogs_admit_the_same_calls() {
        let percentages = measure_admitted_percentages([8_000, 32_000], 20);
        assert!(percentages.iter().all(|percentage| (22..=28).contains(percentage)), "{percentages:?}");
    }

    #[test]
    fn reports_cause_no_refusal_where_no_worker_would_refuse_alone() {
        assert_eq!(measure_admitted_percentages([MAX_BACKLOG; 2], 20), [100; 2]);
        assert_eq!(measure_admitted_percentages([100 * MAX_BACKLOG; 2], 100), [100; 2]);
    }

    #[test]
    fn refuses_only_heavy_accounts_whose_calls_explain_the_backlog() {
        assert_eq!(count_admitted_calls(10_000, MAX_BACKLOG), [9_900, 100]);
        assert_eq!(count_admitted_calls(10_000, 2 * MAX_BACKLOG), [2_475, 100]);
        assert_eq!(count_admitted_calls(1_000, 100 * MAX_BACKLOG), [990, 10]);
    }
}
