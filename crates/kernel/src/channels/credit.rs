//! Divides a worker's receive budget among the channels that ask for credit.

use kenvat_protocol::Timestamp;

/// What a channel may have in flight without a grant, so that an idle channel needs no handshake.
pub const IMPLICIT_CREDIT_BYTES: u32 = 32 << 10;
/// What a message takes of the credit besides its encoding. The receiver's time and memory follow the number of
/// messages more than their size.
pub const MESSAGE_OVERHEAD_BYTES: u32 = 256;
const MIN_GRANT_BYTES: u32 = 512;
const PERIOD_US: u64 = 250_000;

/// Counts the channels that asked for credit in the last two periods. Demand expires by itself, so a shard that is
/// dropped has nothing to give back.
#[derive(Debug)]
pub struct CreditBudget {
    budget_bytes: u32,
    period: u32,
    channel_count: u32,
    previous_channel_count: u32,
}

impl CreditBudget {
    pub fn new(budget_bytes: u32) -> Self {
        Self { budget_bytes, period: 0, channel_count: 0, previous_channel_count: 0 }
    }

    /// Counts a channel once per period. The channel keeps `counted_period`, which starts at zero.
    pub(super) fn record_request(&mut self, counted_period: &mut u32, now: Timestamp) {
        let period = ((now.0 / PERIOD_US) as u32).wrapping_add(1);
        if period != self.period {
            self.previous_channel_count = if period == self.period.wrapping_add(1) { self.channel_count } else { 0 };
            (self.period, self.channel_count) = (period, 0);
        }
        if std::mem::replace(counted_period, period) != period {
            self.channel_count += 1;
        }
    }

    pub(super) fn get_share_bytes(&self) -> u32 {
        (self.budget_bytes / self.channel_count.max(self.previous_channel_count).max(1)).max(MIN_GRANT_BYTES)
    }
}
