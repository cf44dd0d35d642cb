//! Divides a worker's receive budget among the channels that ask for credit.
//!
//! Credit follows each channel's backlog, so a saturated worker serves its senders about first in, first out. A share by
//! past throughput would not do: once credit is the limit, throughput only repeats the shares. See `journal/overload.md`.

use kenvat_protocol::Timestamp;

/// What a channel may have in flight without a grant, so that an idle channel needs no handshake.
pub const IMPLICIT_CREDIT_BYTES: u32 = 32 << 10;
/// What a message takes of the credit besides its encoding. The receiver's time and memory follow the number of
/// messages more than their size.
pub const MESSAGE_OVERHEAD_BYTES: u32 = 256;
const MIN_GRANT_BYTES: u32 = 512;
/// Beyond this many channels the budget grows with them, as the round trip grows with the cluster. A fixed budget would
/// limit a hot shard to one budget per round trip. See `journal/grid-routing.md`.
const MAX_SHARE_COUNT: u32 = 128;
const PERIOD_US: u64 = 250_000;
/// Long round trips raise the budget by up to this factor.
const MAX_BUDGET_FACTOR: u32 = 8;
/// The budget keeps its size while the backlogs take between these shares of it.
const MIN_USED_PERCENT: u64 = 15;
const MAX_USED_PERCENT: u64 = 40;
/// A worker has time to spare while its slices average fewer messages than this.
const BUSY_SLICE_MESSAGE_COUNT: u64 = 64;

/// One channel's latest request for credit.
#[derive(Debug, Default)]
pub struct Demand {
    period: u64,
    /// Zero before the first request.
    backlog_bytes: u32,
    /// Whether the channel leads from a shard to itself.
    pub is_loopback: bool,
}

/// The sum of the demands that were last reported in one period.
#[derive(Clone, Copy, Debug, Default)]
struct PeriodTotal {
    channel_count: u32,
    backlog_bytes: u64,
}

/// Demands expire after one to two periods, so a shard that is dropped has nothing to give back.
#[derive(Debug)]
pub struct CreditBudget {
    min_budget_bytes: u32,
    budget_bytes: u32,
    /// The slices of this period, and the messages delivered for them.
    slice_count: u64,
    delivered_count: u64,
    /// Whether the worker has measured spare time, however long its slices are.
    pub has_spare_time: bool,
    /// Whether a burst has saturated the worker. If it then waits for a disk, more credit would only lengthen that disk's queue.
    pub is_growth_paused: bool,
    period: u64,
    /// Indexed by age in periods.
    totals: [PeriodTotal; 2],
}

impl CreditBudget {
    pub fn new(budget_bytes: u32) -> Self {
        Self {
            min_budget_bytes: budget_bytes,
            budget_bytes,
            slice_count: 0,
            delivered_count: 0,
            has_spare_time: false,
            is_growth_paused: false,
            period: 0,
            totals: Default::default(),
        }
    }

    /// Records how many messages a shard has delivered for one slice of turns. Only slices under demand count, or the small
    /// ones before a burst would double the budget at its start.
    pub fn record_slice(&mut self, message_count: u64) {
        if self.get_used_percent() >= MIN_USED_PERCENT {
            self.slice_count += 1;
            self.delivered_count += message_count;
        }
    }

    /// Doubles a budget that is in demand while the worker has time to spare, because slow disks or links then hold the
    /// credit. Halves it once the worker is busy, or most of it is unused.
    fn adapt_budget(&mut self) {
        let is_busy = !self.has_spare_time && self.delivered_count >= BUSY_SLICE_MESSAGE_COUNT * self.slice_count;
        (self.slice_count, self.delivered_count) = (0, 0);
        let used_percent = self.get_used_percent();
        if is_busy || used_percent < MIN_USED_PERCENT {
            self.budget_bytes = self.min_budget_bytes.max(self.budget_bytes / 2);
        } else if !self.is_growth_paused
            && used_percent > MAX_USED_PERCENT
            && self.budget_bytes / MAX_BUDGET_FACTOR < self.min_budget_bytes
        {
            self.budget_bytes = self.budget_bytes.saturating_mul(2);
        }
    }

    fn enter_period(&mut self, now: Timestamp) {
        let period = now.0 / PERIOD_US;
        if period > self.period {
            self.adapt_budget();
            let previous_total = if period == self.period + 1 { self.totals[0] } else { PeriodTotal::default() };
            (self.period, self.totals) = (period, [PeriodTotal::default(), previous_total]);
        }
    }

    /// Replaces a channel's `demand`. More than the whole budget counts as that, which limits the weight of a flood.
    pub(super) fn record_request(&mut self, demand: &mut Demand, backlog_bytes: u32, now: Timestamp) {
        self.enter_period(now);
        if demand.backlog_bytes > 0
            && let Some(total) = self.totals.get_mut((self.period - demand.period) as usize)
        {
            // After its shard has moved to another thread, the demand is in the totals of another budget.
            total.channel_count = total.channel_count.saturating_sub(1);
            total.backlog_bytes = total.backlog_bytes.saturating_sub(demand.backlog_bytes.into());
        }
        (demand.period, demand.backlog_bytes) = (self.period, backlog_bytes.min(self.budget_bytes).max(1));
        self.totals[0].channel_count += 1;
        self.totals[0].backlog_bytes += u64::from(demand.backlog_bytes);
    }

    fn get_used_percent(&self) -> u64 {
        100 * self.get_backlog_bytes() / u64::from(self.budget_bytes.max(1))
    }

    fn get_backlog_bytes(&self) -> u64 {
        self.totals[0].backlog_bytes + self.totals[1].backlog_bytes
    }

    /// Returns the channel's share of the budget by backlog or, if that is more, an equal share. The equal share keeps
    /// live traffic moving beside the backlogs of an outage.
    ///
    /// A loopback channel gets the whole budget. It carries the work that other input has caused, such as an escrow's calls
    /// to agents. With a mere share, the backlog would collect there, where it slows no sender, until those calls are refused.
    pub(super) fn get_share_bytes(&self, demand: &Demand) -> u32 {
        if demand.is_loopback {
            return self.budget_bytes;
        }
        let channel_count = self.totals[0].channel_count + self.totals[1].channel_count;
        let equal_bytes = self.budget_bytes / channel_count.clamp(1, MAX_SHARE_COUNT);
        let backlog_bytes = u64::from(demand.backlog_bytes);
        let total_bytes = self.get_backlog_bytes().max(backlog_bytes).max(1);
        let weighted_bytes = u64::from(self.budget_bytes) * backlog_bytes / total_bytes;
        equal_bytes.max(weighted_bytes as u32).max(MIN_GRANT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_share_stops_shrinking_in_a_large_cluster() {
        let mut budget = CreditBudget::new(2 << 20);
        for _ in 0..1_000 {
            budget.record_request(&mut Demand::default(), 1, Timestamp::ZERO);
        }
        assert_eq!(budget.get_share_bytes(&Demand::default()), IMPLICIT_CREDIT_BYTES / 2);
    }

    #[test]
    fn loopback_channel_drains_faster_than_a_flood_fills_it() {
        let mut budget = CreditBudget::new(1_000_000);
        let mut demands = [true, false].map(|is_loopback| Demand { is_loopback, ..Demand::default() });
        demands.iter_mut().for_each(|demand| budget.record_request(demand, u32::MAX, Timestamp::ZERO));
        assert_eq!(demands.map(|demand| budget.get_share_bytes(&demand)), [1_000_000, 500_000]);
    }

    #[test]
    fn budget_keeps_its_size_while_its_growth_is_paused() {
        let (mut budget, mut demand) = (CreditBudget::new(1_000), Demand::default());
        (budget.has_spare_time, budget.is_growth_paused) = (true, true);
        (0..5).for_each(|period| budget.record_request(&mut demand, u32::MAX, Timestamp(period * PERIOD_US)));
        assert_eq!(budget.get_share_bytes(&demand), 1_000);
    }

    #[test]
    fn budget_grows_only_while_it_limits_a_worker_with_time_to_spare() {
        let (mut budget, mut demand) = (CreditBudget::new(1_000), Demand::default());
        let periods = [10, 10, 10, 10, 10, 600, 600, 600, 600].into_iter().zip(0..);
        let shares = periods.map(|(message_count, period)| {
            budget.record_slice(message_count);
            budget.record_request(&mut demand, u32::MAX, Timestamp(period * PERIOD_US));
            budget.get_share_bytes(&demand) / 1_000
        });
        assert_eq!(Vec::from_iter(shares), [1, 2, 4, 8, 8, 4, 2, 1, 1]);
    }

    #[test]
    fn budget_grows_despite_long_slices_while_the_worker_measures_spare_time() {
        let (mut budget, mut demand) = (CreditBudget::new(1_000), Demand::default());
        let shares = [true, true, true, true, false].into_iter().zip(0..).map(|(has_spare_time, period)| {
            budget.has_spare_time = has_spare_time;
            budget.record_slice(600);
            budget.record_request(&mut demand, u32::MAX, Timestamp(period * PERIOD_US));
            budget.get_share_bytes(&demand) / 1_000
        });
        assert_eq!(Vec::from_iter(shares), [1, 2, 4, 8, 4]);
    }

    #[test]
    fn share_follows_the_latest_backlogs_until_they_expire() {
        let mut budget = CreditBudget::new(1_000_000);
        let mut demands: [Demand; 10] = Default::default();
        demands.iter_mut().for_each(|demand| budget.record_request(demand, 100_000, Timestamp::ZERO));
        let requests = [(0, 600_000, 400_000), (1, u32::MAX, 526_315), (1, 1, 100_000), (2, 1, 1_000_000)];
        for (period, backlog_bytes, expected_bytes) in requests {
            budget.record_request(&mut demands[0], backlog_bytes, Timestamp(period * PERIOD_US));
            assert_eq!(budget.get_share_bytes(&demands[0]), expected_bytes);
            assert!(budget.get_share_bytes(&demands[1]) >= 100_000);
        }
    }
}
