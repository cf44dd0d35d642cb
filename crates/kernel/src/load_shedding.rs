//! Refuses client calls while they arrive faster than the cluster completes the work that they start.
//!
//! Messages between shards wait for credit, but client calls do not, so under overload new calls would displace the work
//! in progress. That work then accumulates in the outboxes, whichever worker is the bottleneck.
//!
//! Calls are admitted in the first part of each period of the wall clock. Simultaneous calls, such as the two sides of a
//! swap, then tend to get the same answer from different workers. See `journal/overload.md`.

use kenvat_protocol::{AccountId, Clock, HashMap, HashSet, ShardId};

const PERIOD_US: u64 = 250_000;
const SAMPLE_INTERVAL_US: u64 = 25_000;
const PERIODS_PER_SECOND: u64 = 1_000_000 / PERIOD_US;
/// The unacknowledged messages of a worker from which calls are refused. A saturated worker has about a quarter of this.
const MAX_BACKLOG: u64 = 10_000;
/// An account is exempt if the typical call comes from an account with this many times its calls.
const LIGHT_ACCOUNT_RATIO: u64 = 32;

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
            self.sampled_shards.clear();
            self.total_backlog = 0;
        }
        if self.sampled_shards.insert(shard) {
            self.total_backlog += count_backlog();
        }
        let call_count = self.call_counts.entry(account).or_default();
        *call_count += 1;
        self.call_count += 1;
        // A backlog beyond a second of calls has another cause, such as an outage or a contract's flood.
        let backlog = self.total_backlog.min(self.call_count.max(self.previous_call_count) * PERIODS_PER_SECOND);
        backlog <= MAX_BACKLOG
            || clock.unix_time_us % PERIOD_US < PERIOD_US * MAX_BACKLOG.pow(2) / backlog.pow(2)
            || *self.previous_call_counts.get(&account).unwrap_or(&0).max(call_count) <= self.max_light_call_count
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
    use kenvat_protocol::Timestamp;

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

    #[test]
    fn refuses_only_heavy_accounts_whose_calls_explain_the_backlog() {
        assert_eq!(count_admitted_calls(10_000, MAX_BACKLOG), [9_900, 100]);
        assert_eq!(count_admitted_calls(10_000, 2 * MAX_BACKLOG), [2_475, 100]);
        assert_eq!(count_admitted_calls(1_000, 100 * MAX_BACKLOG), [990, 10]);
    }
}
