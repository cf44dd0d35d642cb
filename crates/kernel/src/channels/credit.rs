//! Divides a worker's receive budget among the channels that ask for credit.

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

/// The use of credit by one channel, or by all channels of a worker, in one period.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    channel_count: u32,
    message_count: u32,
}

/// The usage in the last two periods. It expires by itself, so a shard that is dropped has nothing to give back.
#[derive(Debug, Default)]
pub struct Demand {
    period: u32,
    current: Usage,
    previous: Usage,
}

impl Demand {
    fn enter_period(&mut self, now: Timestamp) {
        let period = (now.0 / PERIOD_US) as u32;
        if period != self.period {
            let previous = if period == self.period.wrapping_add(1) { self.current } else { Usage::default() };
            *self = Self { period, current: Usage::default(), previous };
        }
    }
}

#[derive(Debug)]
pub struct CreditBudget {
    budget_bytes: u32,
    total: Demand,
}

impl CreditBudget {
    pub fn new(budget_bytes: u32) -> Self {
        Self { budget_bytes, total: Demand::default() }
    }

    /// Records that the channel with `demand` has delivered `message_count` messages and awaits credit.
    pub(super) fn record_request(&mut self, demand: &mut Demand, message_count: u32, now: Timestamp) {
        self.total.enter_period(now);
        demand.enter_period(now);
        let added_channel_count = 1 - demand.current.channel_count;
        for usage in [&mut self.total.current, &mut demand.current] {
            usage.channel_count += added_channel_count;
            usage.message_count = usage.message_count.saturating_add(message_count);
        }
    }

    /// Returns an equal share of the budget or, if that is more, half the channel's share of the last period's messages.
    /// Equal shares alone throttle the busiest channel while the others leave theirs unused.
    pub(super) fn get_share_bytes(&self, demand: &Demand) -> u32 {
        let Demand { period, current, previous } = self.total;
        let equal_bytes =
            self.budget_bytes / current.channel_count.max(previous.channel_count).clamp(1, MAX_SHARE_COUNT);
        let message_count = if demand.period == period { demand.previous.message_count } else { 0 };
        let weighted_bytes =
            u64::from(self.budget_bytes / 2) * u64::from(message_count) / u64::from(previous.message_count.max(1));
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
    fn busiest_channel_gets_more_than_an_equal_share_until_its_demand_expires() {
        let mut budget = CreditBudget::new(1_000_000);
        let mut demands: [Demand; 10] = Default::default();
        for (period, expected_bytes) in [(0, 100_000), (1, 455_000), (3, 100_000)] {
            for (index, demand) in demands.iter_mut().enumerate() {
                budget.record_request(demand, if index == 0 { 91 } else { 1 }, Timestamp(period * PERIOD_US));
            }
            assert_eq!(budget.get_share_bytes(&demands[0]), expected_bytes);
            assert_eq!(budget.get_share_bytes(&demands[1]), 100_000);
        }
    }
}
