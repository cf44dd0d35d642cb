//! Divides a thread's receive budget among the flows that ask for it, by their accounts' standing with the cost limiter.

use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, ShardId, Timestamp, VatId};
use kenvat_shard_state::{CostLimiter, Payer, WorkKind};

use super::feedback::{Grant, GrantRequest, WindowLimit};

/// A request counts for this long, and a grant lasts as long.
pub const GRANT_LIFETIME: Duration = Duration::from_millis(500);
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
const CONGESTION_TIMEOUT: Duration = Duration::from_millis(100);
/// A grant is at most this multiple of the window that it replaces, so that the first of many senders does not get the
/// whole budget.
const MAX_GROWTH_FACTOR: u64 = 4;
/// While the budget limits an account and the thread has time to spare, it grows by one part in this many per interval, because long round
/// trips then hold it. It shrinks eight times as fast.
const BUDGET_GROWTH_DIVISOR: u64 = 32;
const MAX_BUDGET_FACTOR: u64 = 8;
/// Throttled accounts together get one part in this many of the budget.
const THROTTLED_BUDGET_DIVISOR: u64 = 16;
/// A flood leaves a backlog at its senders. While it keeps asking for grants, its account therefore stays throttled for this multiple of
/// the flood's duration.
const DRAIN_TIME_FACTOR: u32 = 4;
const MAX_DRAIN_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    /// The account's deliveries to this thread are within its reservation. It gets what it asks for, however long round trips are.
    Reserved,
    /// Such accounts divide the budget by their demands. Equal shares would delay the busiest honest ones after their admission.
    #[default]
    Unreserved,
    /// The cost limiter of a sender or of this thread defers work of the account, or its deliveries are slow.
    Throttled,
}

#[derive(Default)]
struct AccountDemand {
    total_bytes: u64,
    standing: Standing,
    throttled_since: Timestamp,
    throttled_until: Timestamp,
    /// By the source shard and the flow's target, with the time of the request.
    requests: HashMap<(ShardId, VatId), (u64, Timestamp)>,
}

pub struct GrantBudget {
    min_budget_bytes: u64,
    budget_bytes: u64,
    demands: HashMap<AccountId, AccountDemand>,
    /// The sum of the unreserved accounts' demands, each up to the budget.
    unreserved_bytes: u64,
    throttled_count: u64,
    /// Whether the budget has limited an account since the last update.
    is_limiting: bool,
    /// Whether the thread has had time to spare for the last [`CONGESTION_TIMEOUT`].
    has_spare_time: bool,
    congestion_end: Timestamp,
    updated_at: Timestamp,
}

impl GrantBudget {
    pub fn new(budget_bytes: u64) -> Self {
        let (demands, unreserved_bytes, throttled_count, is_limiting, has_spare_time, congestion_end, updated_at) =
            Default::default();
        let min_budget_bytes = budget_bytes;
        Self {
            min_budget_bytes,
            budget_bytes,
            demands,
            unreserved_bytes,
            throttled_count,
            is_limiting,
            has_spare_time,
            congestion_end,
            updated_at,
        }
    }

    fn get_demand_bytes(&self, request: GrantRequest) -> u64 {
        request.demand_bytes.min(2 * MAX_BUDGET_FACTOR * self.min_budget_bytes).max(1)
    }

    /// Records `requests`, each after its sender. `is_congested` means that the thread has no time to spare.
    pub fn record_requests(
        &mut self,
        requests: &[(ShardId, GrantRequest)],
        is_congested: bool,
        limiter: &CostLimiter,
        now: Timestamp,
    ) {
        if is_congested {
            self.congestion_end = now + CONGESTION_TIMEOUT;
        }
        self.has_spare_time = self.congestion_end <= now;
        for &(source, request) in requests {
            let (demand_bytes, payer) =
                (self.get_demand_bytes(request), Payer(request.flow.account, WorkKind::Deliveries));
            let account = self.demands.entry(request.flow.account).or_default();
            let previous = account.requests.insert((source, request.flow.target), (demand_bytes, now));
            account.total_bytes = account.total_bytes + demand_bytes - previous.map_or(0, |(bytes, _)| bytes);
            // A window of slow messages delays all that follow in their channel, even if the pool lends their time.
            if request.is_throttled || limiter.find_debt(payer).is_some() || limiter.exceeds_credit(payer) {
                if account.throttled_until <= now {
                    account.throttled_since = now;
                }
                let drain_time = ((now - account.throttled_since) * DRAIN_TIME_FACTOR).min(MAX_DRAIN_TIME);
                account.throttled_until = now + GRANT_LIFETIME / 2 + drain_time;
            }
            account.standing = match limiter.is_within_reservation(payer) {
                _ if now < account.throttled_until => Standing::Throttled,
                true => Standing::Reserved,
                false => Standing::Unreserved,
            };
        }
        if self.updated_at + UPDATE_INTERVAL <= now {
            self.adapt_budget(is_congested, now);
        }
        let list_demands = |standing| self.demands.values().filter(move |demand| demand.standing == standing);
        self.unreserved_bytes =
            list_demands(Standing::Unreserved).map(|demand| demand.total_bytes.min(self.budget_bytes)).sum();
        self.throttled_count = list_demands(Standing::Throttled).count() as u64;
    }

    /// Returns the new window for `request`, which has just been recorded.
    pub fn compute_grant(&mut self, request: GrantRequest, limiter: &mut CostLimiter) -> Grant {
        let AccountDemand { total_bytes, standing, .. } = self.demands[&request.flow.account];
        let account_bytes = match standing {
            Standing::Reserved => {
                (2 * total_bytes).clamp(self.min_budget_bytes, MAX_BUDGET_FACTOR * self.min_budget_bytes)
            }
            Standing::Unreserved => self.budget_bytes * total_bytes.min(self.budget_bytes) / self.unreserved_bytes,
            Standing::Throttled => self.budget_bytes / THROTTLED_BUDGET_DIVISOR / self.throttled_count,
        };
        let is_short = total_bytes > account_bytes;
        if is_short {
            self.is_limiting |= standing != Standing::Reserved;
            limiter.record_wait(Payer(request.flow.account, WorkKind::Deliveries));
        }
        let can_grow = standing == Standing::Unreserved
            && self.has_spare_time
            && self.budget_bytes < MAX_BUDGET_FACTOR * self.min_budget_bytes;
        let share_bytes = account_bytes * self.get_demand_bytes(request).min(total_bytes) / total_bytes;
        let window_bytes = share_bytes.min(request.window_bytes.saturating_mul(MAX_GROWTH_FACTOR)).max(1);
        let limit = match standing {
            _ if !is_short || can_grow => WindowLimit::None,
            Standing::Throttled => WindowLimit::Debt,
            _ => WindowLimit::Congestion,
        };
        Grant { window_bytes, limit }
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
}

#[cfg(test)]
mod tests {
    use kenvat_shard_state::Flow;
    use kenvat_shard_state::cost::{Credit, INPUT_COST};

    use super::*;

    /// An account's demand on each of its sending shards, and its standing.
    type Sender = (u64, Standing);

    /// Each account asks from `shard_count` shards for three seconds. Returns the sum of its last grants, and whether they grow.
    fn sum_grants<const N: usize>(senders: [Sender; N], shard_count: u32, is_congested: bool) -> [(u64, bool); N] {
        let (mut budget, mut limiter) = (GrantBudget::new(1_600_000), CostLimiter::default());
        let mut requests = Vec::new();
        for (account, (demand_bytes, standing)) in (0..).map(AccountId).zip(senders) {
            if standing == Standing::Reserved {
                limiter.charge_cost(Payer(account, WorkKind::Deliveries), INPUT_COST, Credit::NONE, || 1_000_000_000);
            }
            let (flow, is_throttled) = (Flow { target: VatId(0), account }, standing == Standing::Throttled);
            let request = GrantRequest { flow, demand_bytes, window_bytes: 3_000, is_throttled };
            requests.extend((1..=shard_count).map(|source| (ShardId(source), request)));
        }
        let mut grants = Vec::new();
        for now in (0..300).map(|step| Timestamp(step * 10_000)) {
            budget.record_requests(&requests, is_congested, &limiter, now);
            grants = Vec::from_iter(requests.iter().map(|&(_, request)| budget.compute_grant(request, &mut limiter)));
            requests
                .iter_mut()
                .zip(&grants)
                .for_each(|((_, request), grant)| request.window_bytes = grant.window_bytes);
        }
        let mut accounts = grants.chunks(shard_count as usize);
        let sum_account = |grants: &[Grant]| {
            (grants.iter().map(|grant| grant.window_bytes).sum(), grants[0].limit == WindowLimit::None)
        };
        senders.map(|_| sum_account(accounts.next().unwrap()))
    }

    #[test]
    fn more_senders_and_accounts_gain_throttled_ones_nothing() {
        for shard_count in [1, 100] {
            assert_eq!(sum_grants([(u64::MAX, Standing::Throttled)], shard_count, true), [(100_000, false)]);
            assert_eq!(sum_grants([(u64::MAX, Standing::Throttled); 10], shard_count, true), [(10_000, false); 10]);
        }
    }

    #[test]
    fn unreserved_accounts_divide_a_congested_budget_by_their_demands_up_to_that_budget() {
        let senders = [u64::MAX, 1_200_000, 400_000].map(|demand_bytes| (demand_bytes, Standing::Unreserved));
        assert_eq!(sum_grants(senders, 1, true), [(800_000, false), (600_000, false), (200_000, false)]);
    }

    #[test]
    fn reserved_account_gets_its_demand_beside_floods() {
        let senders = [(30_000, Standing::Reserved), (u64::MAX, Standing::Unreserved), (u64::MAX, Standing::Throttled)];
        assert_eq!(sum_grants(senders, 100, true), [(6_000_000, true), (1_600_000, false), (100_000, false)]);
    }

    #[test]
    fn account_whose_deliveries_are_slow_gets_a_small_window_without_a_debt() {
        for (message_count, cost_us, expected_bytes) in [(10_000, 5, 1_600_000), (2, 10_000, 100_000)] {
            let (mut budget, mut limiter) = (GrantBudget::new(1_600_000), CostLimiter::default());
            let flow = Flow { target: VatId(0), account: AccountId(1) };
            for _ in 0..message_count {
                let (payer, cost) = (Payer(flow.account, WorkKind::Deliveries), Duration::from_micros(cost_us));
                limiter.charge_cost(payer, cost, Credit::Internal(INPUT_COST), || 0);
            }
            assert!(!limiter.has_debts());
            let request = GrantRequest { flow, demand_bytes: u64::MAX, window_bytes: u64::MAX, is_throttled: false };
            budget.record_requests(&[(ShardId(1), request)], false, &limiter, Timestamp::ZERO);
            assert_eq!(budget.compute_grant(request, &mut limiter).window_bytes, expected_bytes);
        }
    }

    #[test]
    fn budget_grows_while_it_limits_an_account_of_a_thread_with_time_to_spare() {
        assert_eq!(sum_grants([(u64::MAX, Standing::Unreserved)], 100, false), [(12_800_000, false)]);
    }

    #[test]
    fn budget_grows_as_fast_with_rare_requests() {
        let [frequent_bytes, rare_bytes] = [10_000, 100_000].map(|interval_us| {
            let (mut budget, flow) = (GrantBudget::new(1_000_000), Flow { target: VatId(0), account: AccountId(1) });
            let request = GrantRequest { flow, demand_bytes: u64::MAX, window_bytes: u64::MAX, is_throttled: false };
            let mut limiter = CostLimiter::default();
            let request_grant = |time_us| {
                budget.record_requests(&[(ShardId(1), request)], false, &limiter, Timestamp(time_us));
                budget.compute_grant(request, &mut limiter).window_bytes
            };
            (0..=1_000_000).step_by(interval_us).map(request_grant).max().unwrap()
        });
        assert!(
            10 * rare_bytes > 9 * frequent_bytes,
            "{rare_bytes} bytes, and {frequent_bytes} with frequent requests"
        );
    }
}
