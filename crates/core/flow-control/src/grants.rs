//! Divides a worker's receive budget among accounts, and each account's part among the flows that ask for it.

use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, ShardId, Timestamp, VatId};
use kenvat_shard_state::EXPIRY_ACCOUNT;

use super::feedback::GrantRequest;

/// A request counts for this long, and a grant lasts as long.
pub const GRANT_LIFETIME: Duration = Duration::from_millis(500);
/// The accounts that ask for more than the smallest share divide the budget equally, within these limits. Those that ask for
/// more than the whole initial budget divide only the largest share, or they would lengthen every iteration of the worker.
pub const SHARE_COUNTS: RangeInclusive<u64> = 4..=16;
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// A grant is at most this multiple of the window that it replaces, so that the first of many senders does not get the
/// account's whole part.
const MAX_GROWTH_FACTOR: u64 = 4;
/// While the budget limits an account and the worker's slices are short, it grows by one part in this many per interval, because long round
/// trips then hold it. It shrinks eight times as fast.
const BUDGET_GROWTH_DIVISOR: u64 = 64;
const MAX_BUDGET_FACTOR: u64 = 8;

#[derive(Default)]
struct AccountDemand {
    total_bytes: u64,
    /// By the source shard and the flow's target, with the time of the request.
    requests: HashMap<(ShardId, VatId), (u64, Timestamp)>,
}

pub struct GrantBudget {
    min_budget_bytes: u64,
    budget_bytes: u64,
    demands: HashMap<AccountId, AccountDemand>,
    /// The most that one account gets.
    share_bytes: u64,
    /// The most that an account gets which asks for more than `min_budget_bytes`.
    flood_share_bytes: u64,
    /// Whether the share has limited an account since the last update.
    is_limiting: bool,
    updated_at: Timestamp,
}

impl GrantBudget {
    pub fn new(budget_bytes: u64) -> Self {
        let (demands, share_bytes, flood_share_bytes, is_limiting, updated_at) = Default::default();
        let min_budget_bytes = budget_bytes;
        Self { min_budget_bytes, budget_bytes, demands, share_bytes, flood_share_bytes, is_limiting, updated_at }
    }

    /// More than the whole budget counts as that, which limits the weight of one backlog.
    fn get_demand_bytes(&self, request: GrantRequest) -> u64 {
        request.demand_bytes.min(self.budget_bytes).max(1)
    }

    /// Records `requests`, each after its sender. `is_congested` means that the worker has no time to spare.
    pub fn record_requests(&mut self, requests: &[(ShardId, GrantRequest)], is_congested: bool, now: Timestamp) {
        for &(source, request) in requests {
            let demand_bytes = self.get_demand_bytes(request);
            let account = self.demands.entry(request.flow.account).or_default();
            let previous = account.requests.insert((source, request.flow.target), (demand_bytes, now));
            account.total_bytes = account.total_bytes + demand_bytes - previous.map_or(0, |(bytes, _)| bytes);
        }
        if self.updated_at + UPDATE_INTERVAL <= now {
            self.adapt_budget(is_congested, now);
        }
        self.update_share();
    }

    /// Returns the new window for `request`, which has just been recorded. `is_over_rate` means that its account takes more
    /// than its rate of the worker.
    pub fn compute_grant(&mut self, request: GrantRequest, is_over_rate: bool) -> u64 {
        let total_bytes = self.demands[&request.flow.account].total_bytes;
        let account_bytes = if total_bytes < self.min_budget_bytes { self.share_bytes } else { self.flood_share_bytes };
        let share_bytes = account_bytes * self.get_demand_bytes(request).min(total_bytes) / total_bytes;
        self.is_limiting |= total_bytes > account_bytes && !is_over_rate;
        let max_bytes = if is_over_rate {
            request.window_bytes / 2
        } else {
            request.window_bytes.saturating_mul(MAX_GROWTH_FACTOR)
        };
        share_bytes.min(max_bytes).max(1)
    }

    fn adapt_budget(&mut self, is_congested: bool, now: Timestamp) {
        let elapsed_time = now - std::mem::replace(&mut self.updated_at, now);
        let step_bytes = self.budget_bytes / BUDGET_GROWTH_DIVISOR;
        // Requests arrive once per commit of their senders, so slow disks make updates rare.
        let growth_bytes = step_bytes * elapsed_time.div_duration_f64(UPDATE_INTERVAL) as u64;
        self.budget_bytes = match std::mem::take(&mut self.is_limiting) && !is_congested {
            _ if elapsed_time >= GRANT_LIFETIME => self.min_budget_bytes,
            true => (self.budget_bytes + growth_bytes).min(MAX_BUDGET_FACTOR * self.min_budget_bytes),
            false => {
                (self.budget_bytes - if is_congested { 8 * step_bytes } else { step_bytes }).max(self.min_budget_bytes)
            }
        };
        self.demands.retain(|_, account| {
            account.requests.retain(|_, &mut (_, time)| now < time + GRANT_LIFETIME);
            account.total_bytes = account.requests.values().map(|&(bytes, _)| bytes).sum();
            account.total_bytes > 0
        });
    }

    fn update_share(&mut self) {
        let min_share_bytes = self.budget_bytes / SHARE_COUNTS.end();
        // Each refund counts towards its own account too, which would otherwise divide its share with itself.
        let demands = self.demands.iter().filter(|&(&account, _)| account != EXPIRY_ACCOUNT);
        let (mut heavy_count, mut flood_count) = (0, 0);
        for (_, demand) in demands.filter(|(_, demand)| demand.total_bytes > min_share_bytes) {
            *if demand.total_bytes < self.min_budget_bytes { &mut heavy_count } else { &mut flood_count } += 1;
        }
        let divide_budget = |count: u64| self.budget_bytes / count.clamp(*SHARE_COUNTS.start(), *SHARE_COUNTS.end());
        self.share_bytes = divide_budget(heavy_count + flood_count.min(1));
        self.flood_share_bytes = divide_budget(SHARE_COUNTS.start() * (heavy_count + flood_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kenvat_shard_state::Flow;

    /// Each account asks from `shard_count` shards for three seconds. Returns the sum of its last grants.
    fn sum_grants<const N: usize>(
        demands: [u64; N],
        shard_count: u32,
        is_congested: bool,
        is_over_rate: bool,
    ) -> [u64; N] {
        let (mut budget, mut requests) = (GrantBudget::new(1_000_000), Vec::new());
        for (account, demand_bytes) in (0..).map(AccountId).zip(demands) {
            let request = GrantRequest { flow: Flow { target: VatId(0), account }, demand_bytes, window_bytes: 3_000 };
            requests.extend((1..=shard_count).map(|source| (ShardId(source), request)));
        }
        for now in (0..300).map(|step| Timestamp(step * 10_000)) {
            budget.record_requests(&requests, is_congested, now);
            requests
                .iter_mut()
                .for_each(|(_, request)| request.window_bytes = budget.compute_grant(*request, is_over_rate));
        }
        let mut accounts = requests.chunks(shard_count as usize);
        demands.map(|_| accounts.next().unwrap().iter().map(|(_, request)| request.window_bytes).sum())
    }

    #[test]
    fn more_senders_and_larger_demands_gain_no_share() {
        for shard_count in [1, 400] {
            assert_eq!(sum_grants([u64::MAX], shard_count, true, false), [250_000]);
            let round_down = |share_bytes: u64| share_bytes - share_bytes % u64::from(shard_count);
            assert_eq!(sum_grants([u64::MAX, 1_000_000], shard_count, true, false), [round_down(125_000); 2]);
            let demands = [u64::MAX, 4_000_000, 3_000_000, 2_000_000, 1_000_000];
            assert_eq!(sum_grants(demands, shard_count, true, false), [round_down(62_500); 5]);
        }
        let demands = [u64::MAX, 900_000, 800_000, 700_000, 600_000];
        assert_eq!(sum_grants(demands, 1, true, false), [62_500, 200_000, 200_000, 200_000, 200_000]);
        assert_eq!(sum_grants(demands, 400, true, false), [62_400; 5]);
    }

    #[test]
    fn floods_do_not_shrink_the_share_of_a_busy_account() {
        let demands = [u64::MAX, u64::MAX, u64::MAX, u64::MAX, 300_000];
        assert_eq!(sum_grants(demands, 1, true, false), [62_500, 62_500, 62_500, 62_500, 250_000]);
    }

    #[test]
    fn budget_grows_as_fast_with_rare_requests() {
        let [frequent_bytes, rare_bytes] = [10_000, 100_000].map(|interval_us| {
            let (mut budget, flow) = (GrantBudget::new(1_000_000), Flow { target: VatId(0), account: AccountId(1) });
            let request = GrantRequest { flow, demand_bytes: u64::MAX, window_bytes: u64::MAX };
            let request_grant = |time_us| {
                budget.record_requests(&[(ShardId(1), request)], false, Timestamp(time_us));
                budget.compute_grant(request, false)
            };
            (0..=1_000_000).step_by(interval_us).map(request_grant).max().unwrap()
        });
        assert!(
            10 * rare_bytes > 9 * frequent_bytes,
            "{rare_bytes} bytes, and {frequent_bytes} with frequent requests"
        );
    }

    #[test]
    fn budget_grows_while_it_limits_an_account_of_a_worker_with_time_to_spare() {
        assert_eq!(sum_grants([u64::MAX], 400, false, false), [2_000_000]);
    }

    #[test]
    fn account_over_its_rate_gets_one_message_per_flow() {
        assert_eq!(sum_grants([u64::MAX], 400, false, true), [400]);
    }
}
