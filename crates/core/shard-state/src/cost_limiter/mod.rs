//! Decides whose work runs on one kernel thread. See `docs/internals/flow-control.md`.
//!
//! A payer pays for its work from its reservation, and from the credit that clients' calls bring. It borrows the rest from one
//! pool, and its work waits only while that is empty. More accounts therefore gain nothing. The pool is unlimited unless other
//! accounts, which stay within their credit, get calls on the thread. Idle time pays for the clients' calls themselves.

mod budget;
mod delivery_counts;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp};

use self::budget::{Budget, HEAVY_COST_S, PERIOD, RECENT_HORIZON_S, get_decay, get_period};
use self::delivery_counts::DeliveryCounts;
use crate::SYSTEM_ACCOUNT;
use crate::cost::{Credit, OUTPUT_BYTE_COST_NS};

/// The part of the thread that the pool lends at least, while that satisfies its borrowers.
const MIN_POOL_RATE: f64 = 0.25;
/// Replaces it after a recent debt, because a flood takes whatever is lent. The swaps of a cluster at 40% of its capacity are priced
/// at about a third of each thread. See `journal/bugs/pool-doubles-the-load.md`.
const MIN_EXHAUSTED_POOL_RATE: f64 = 1.0 / 16.0;
/// The reservation of [`Payer::SYSTEM`], so that no flood delays the operator's reports or the removal of its own vats.
const SYSTEM_RATE: f64 = 1.0 / 16.0;
/// About the highest price of a step on the kernel thread. A higher one is that of a job or of bytes.
const MAX_STEP_COST_S: f64 = 0.002;
/// Overdrafts may grow at this multiple of the pool's rate. The pool must repay them, so no flood can sustain that.
const OVERDRAFT_RATE_FACTOR: f64 = 2.0;
/// The pool's rate is this, divided by the square root of the protected calls per second.
const POOL_RATE_SCALE: f64 = 2.5;
/// A higher rate counts as unlimited.
const MAX_POOL_RATE: f64 = 8.0;
/// Earlier calls limit the pool only as far as those of this many periods confirm their rate.
const CONFIRMATION_PERIOD_COUNT: usize = 5;
/// The most that idle time pays for one call of a client. It bounds the bytes and the messages, which load other threads.
const MAX_IDLE_PAYMENT_S: f64 = 0.002;
/// The pool saves its rate for this long, beyond [`POOL_RESERVE_S`].
const POOL_BURST_S: f64 = 0.01;
/// The part of the pool that only payers without a recent debt can borrow, so that they do not wait behind the others.
const POOL_RESERVE_S: f64 = 0.004;
/// How long a debt, or heavy use, counts as recent.
const RECENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Use of up to this much per period has the priority of reserved work.
const LIGHT_USE_S: f64 = 0.000_5;
/// Work that cannot get through has no use either, so a smaller reservation per period counts as none.
const MIN_RESERVED_S: f64 = 0.000_1;
/// What a turn may write beyond its balance while debts wait for the pool.
const UNPAID_WRITTEN_BYTES: u64 = 32 << 10;
/// Equal shares repay equal debts at the same time. Those of at least this size end one after another, so that the work which follows
/// them does not reach the disk at once.
const LARGE_DEBT_S: f64 = 0.002;
/// A larger debt is that of an indivisible step, such as an upload, and blocks its account's other work. The excess of the oldest is
/// therefore repaid at [`MIN_POOL_RATE`], if the pool's rate is lower.
const LONG_DEBT_S: f64 = 0.02;
/// Bounds the wait after one very long turn.
const MAX_DEBT_S: f64 = 1.0;
/// Reservations stop growing while work without credit takes this part of the thread.
const MAX_UNCOVERED_RATE: f64 = 0.5;
/// See [`CostLimiter::exceeds_credit`].
const MAX_UNCOVERED_COST_S: f64 = 0.015;
/// A new leader has a backlog, and the payers of its shard have yet to earn their reservations on this thread.
const FAILOVER_PERIOD: Duration = Duration::from_secs(2);
const MIN_REPAYMENT_INTERVAL: Duration = Duration::from_millis(1);
const MAX_REPAYMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A payer is forgotten after one to two times this long without work.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// No window or quota slows log entries, which also load the followers. The pool is therefore limited even for a single account,
/// once turns have logged more than a byte per microsecond, beyond a burst of this length.
const LOG_BURST: Duration = Duration::from_secs(64);

/// An account has a budget for each, so that its owner can still stop a contract that has a debt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WorkKind {
    /// The turns of the account's contracts, with their calls to the shard's system contracts.
    Turns,
    /// The commands of its sessions, and its calls to built-in objects.
    Requests,
    /// Its calls from other shards.
    Deliveries,
    /// The expiries of its offers, and the ledger calls in its backlog.
    Background,
}

impl WorkKind {
    const ALL: [Self; 4] = [Self::Turns, Self::Requests, Self::Deliveries, Self::Background];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Payer(pub AccountId, pub WorkKind);

impl Payer {
    /// Pays for the removal of deleted vats, the folds of the usage log and the scans of audits.
    pub const SYSTEM: Self = Self(SYSTEM_ACCOUNT, WorkKind::Background);
}

/// Identifies one debt. Work that has waited for it does not also wait for the next, or one shard could starve the thread's others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DebtId(u64);

/// The order in which a slice serves payers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Its recent use is within its reservation, or small.
    Reserved,
    Unreserved,
    /// Also, no client has requested most of the work, and other accounts run turns too. It gets only a part of each slice.
    ContractDriven,
}

impl Priority {
    /// Returns how many times the payer's work counts in a fair queue.
    #[inline]
    pub fn get_weight(self) -> u64 {
        if self == Self::Reserved { 1 } else { 64 }
    }
}

/// An account's recent use and its reservation, in nanoseconds of work per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountRates {
    pub used_ns_per_s: u64,
    pub reserved_ns_per_s: u64,
}

#[derive(Default)]
pub struct CostLimiter {
    now: Timestamp,
    budgets: HashMap<Payer, Budget>,
    /// The budgets that have not been charged since `rotated_at`.
    idle_budgets: HashMap<Payer, Budget>,
    rotated_at: Timestamp,
    pub delivery_counts: DeliveryCounts,
    /// The payers whose work waits, with whether their debts have reached [`LARGE_DEBT_S`].
    debts: BTreeMap<Payer, (DebtId, bool)>,
    /// When the next large debt may end.
    release_time: Timestamp,
    debt_count: u64,
    /// When each account last exceeded [`HEAVY_COST_S`], or ended a period with a debt. The calls of these do not limit the pool.
    heavy_accounts: HashMap<AccountId, Timestamp>,
    /// The account of the last turn, and when a turn last followed one of another account.
    last_account: Option<AccountId>,
    account_changed_at: Option<Timestamp>,
    /// `None` while the pool is unlimited.
    pool_rate: Option<f64>,
    pool_balance: f64,
    /// When the last debt stops counting as recent.
    exhaustion_end: Timestamp,
    repaid_at: Timestamp,
    next_repayment: Timestamp,
    /// What recent steps have added to the debts. It falls at [`OVERDRAFT_RATE_FACTOR`] times the pool's rate.
    recent_overdraft: f64,
    /// The sum of [`Budget::recent_call_count`] over all payers.
    recent_call_count: f64,
    /// The protected calls of the current period, and of those before it.
    period_call_counts: [u32; CONFIRMATION_PERIOD_COUNT],
    has_idle_time: bool,
    /// The payer of the slice's last call of a client, and what idle time still pays for that call.
    idle_payment: Option<(Payer, f64)>,
    /// The costs beyond their credit that the current period has found.
    uncovered_cost: f64,
    /// No reservation grows before this.
    growth_time: Timestamp,
    failover_end: Timestamp,
    /// When the thread has its whole [`LOG_BURST`] again.
    log_recovery_time: Timestamp,
}

impl CostLimiter {
    /// Repays debts up to `now`. Call it before each slice.
    pub fn advance_time(&mut self, now: Timestamp) {
        let previous_time = std::mem::replace(&mut self.now, now.max(self.repaid_at));
        (self.now, self.idle_payment) = (self.now.max(previous_time), None);
        let period_count = get_period(self.now) - get_period(previous_time);
        if period_count > 0 {
            self.end_period(period_count);
        }
        self.update_pool_rate();
        if self.now - self.repaid_at >= MIN_REPAYMENT_INTERVAL || self.pool_rate.is_none() {
            self.repay_debts();
        }
    }

    fn end_period(&mut self, period_count: u64) {
        let now = self.now;
        self.delivery_counts.end_period();
        self.recent_call_count *= get_decay(period_count, RECENT_HORIZON_S);
        let ended_count = CONFIRMATION_PERIOD_COUNT.min(period_count as usize);
        self.period_call_counts.rotate_right(ended_count);
        self.period_call_counts[..ended_count].fill(0);
        if std::mem::take(&mut self.uncovered_cost) > MAX_UNCOVERED_RATE * PERIOD.as_secs_f64() {
            self.record_congestion();
        }
        Vec::from_iter(self.debts.keys().map(|payer| payer.0)).into_iter().for_each(|account| self.mark_heavy(account));
        self.heavy_accounts.retain(|_, &mut time| now - time < RECENT_TIMEOUT);
        if now - self.rotated_at >= IDLE_TIMEOUT {
            (self.idle_budgets, self.rotated_at) = (std::mem::take(&mut self.budgets), now);
            self.budgets.extend(self.debts.keys().filter_map(|payer| self.idle_budgets.remove_entry(payer)));
        }
    }

    /// Returns the pool's rate beside `recent_call_count` protected calls, unless it is unlimited.
    fn get_pool_rate(&self, recent_call_count: f64) -> Option<f64> {
        let confirmation_s = (CONFIRMATION_PERIOD_COUNT - 1) as f64 * PERIOD.as_secs_f64();
        let confirmed_rate = self.period_call_counts.into_iter().map(f64::from).sum::<f64>() / confirmation_s;
        let rate = POOL_RATE_SCALE / (recent_call_count.max(0.0) / RECENT_HORIZON_S).min(confirmed_rate).sqrt();
        let is_exhausted = self.has_debts() || self.now < self.exhaustion_end;
        (rate < MAX_POOL_RATE).then_some(rate.max(if is_exhausted { MIN_EXHAUSTED_POOL_RATE } else { MIN_POOL_RATE }))
    }

    fn update_pool_rate(&mut self) {
        self.pool_rate = self.get_pool_rate(self.recent_call_count);
        if self.is_log_flooded() {
            self.pool_rate = Some(self.pool_rate.unwrap_or(MAX_POOL_RATE).min(MIN_POOL_RATE));
        }
    }

    /// Divides what the pool has gained: half of it equally among the debts, and half to the oldest, so that a large one ends soon.
    fn repay_debts(&mut self) {
        let (now, rate) = (self.now, self.pool_rate.unwrap_or(MAX_POOL_RATE));
        let gain = rate * (now - std::mem::replace(&mut self.repaid_at, now)).as_secs_f64();
        self.pool_balance += gain;
        let long_debts = self.debts.iter().filter(|(payer, _)| self.budgets[payer].balance < -LONG_DEBT_S);
        if let Some((_, payer)) = long_debts.map(|(payer, (id, _))| (id, payer)).min() {
            let balance = &mut self.budgets.get_mut(payer).expect("a payer with a debt has a budget").balance;
            *balance = (*balance + gain * (MIN_POOL_RATE / rate - 1.0).max(0.0)).min(-LONG_DEBT_S);
        }
        self.recent_overdraft =
            self.pool_rate.map_or(0.0, |_| (self.recent_overdraft - OVERDRAFT_RATE_FACTOR * gain).max(0.0));
        if self.has_debts() {
            self.exhaustion_end = now + RECENT_TIMEOUT;
        }
        let debt_count = self.debts.len().max(1) as f64;
        let half_gain = (self.pool_balance - POOL_RESERVE_S).max(0.0) / 2.0;
        let unpaid_debts = self.debts.iter().filter(|(payer, _)| self.budgets[payer].balance < 0.0);
        let oldest_id = unpaid_debts.map(|(_, (id, _))| *id).min();
        let mut wait_s = MAX_REPAYMENT_INTERVAL.as_secs_f64();
        let mut repaid_large_debts = Vec::new();
        self.debts.retain(|payer, (id, is_large)| {
            let budget = self.budgets.get_mut(payer).expect("a payer with a debt has a budget");
            if get_period(budget.updated_at) < get_period(now) {
                self.uncovered_cost += budget.end_period(self.growth_time <= now, now);
            }
            budget.add_income(0.0, now);
            let debt = (-budget.balance).max(0.0);
            let half_count = 1.0 / debt_count + f64::from(oldest_id == Some(*id));
            let share = half_count * half_gain;
            // A small debt gets the whole share too, or its payer could run only one step per repayment.
            let loan = if self.pool_rate.is_some() { share.min(debt + rate * POOL_BURST_S) } else { debt };
            (budget.balance, budget.deferred_at) = (budget.balance + loan, Some(now));
            self.pool_balance -= loan;
            if budget.balance < 0.0 {
                wait_s = wait_s.min(-budget.balance / (budget.get_reserved_rate() + half_count * rate / 2.0));
            }
            if budget.balance >= 0.0 && *is_large && self.pool_rate.is_some() {
                repaid_large_debts.push((*id, *payer));
                return true;
            }
            budget.balance < 0.0
        });
        // The oldest ends first. Payers with reservations can repay new debts faster than these end.
        if let Some((_, payer)) = repaid_large_debts.iter().min() {
            if self.release_time <= now {
                self.debts.remove(payer);
                self.release_time = now + Duration::from_secs_f64(LARGE_DEBT_S / rate);
            }
            wait_s = wait_s.min((self.release_time - now).as_secs_f64());
        }
        if self.recent_overdraft > MAX_STEP_COST_S {
            wait_s = 0.0;
        }
        self.pool_balance = self.pool_balance.clamp(0.0, POOL_RESERVE_S + rate * POOL_BURST_S);
        self.next_repayment = now + Duration::from_secs_f64(wait_s).max(MIN_REPAYMENT_INTERVAL);
    }

    /// Charges `payer` for work that has run, after adding the `credit` that came with it.
    ///
    /// `get_configured_rate` returns the nanoseconds per second that the operator has reserved for the account.
    #[inline]
    pub fn charge_cost(&mut self, payer: Payer, cost: Duration, credit: Credit, get_configured_rate: impl Fn() -> u64) {
        let (now, cost) = (self.now, cost.as_secs_f64());
        let get_rate = || if payer == Payer::SYSTEM { SYSTEM_RATE } else { get_configured_rate() as f64 * 1e-9 };
        if payer.1 == WorkKind::Turns && self.last_account.replace(payer.0).is_some_and(|account| account != payer.0) {
            self.account_changed_at = Some(now);
        }
        let create_budget = || self.idle_budgets.remove(&payer).unwrap_or_else(|| Budget::new(get_rate(), now));
        let budget = self.budgets.entry(payer).or_insert_with(create_budget);
        if get_period(budget.updated_at) < get_period(now) {
            self.uncovered_cost += budget.end_period(self.growth_time <= now, now);
            budget.configured_rate = get_rate();
        }
        let amount = credit.get_amount().as_secs_f64();
        budget.add_income(amount, now);
        if self.has_idle_time && matches!(credit, Credit::FromClient(_)) {
            self.idle_payment = Some((payer, MAX_IDLE_PAYMENT_S));
        }
        if let Some((_, remaining_payment)) = self.idle_payment.as_mut().filter(|(other, _)| *other == payer) {
            let payment = cost.min(*remaining_payment);
            (budget.balance, *remaining_payment) = (budget.balance + payment, *remaining_payment - payment);
        }
        budget.balance -= cost;
        budget.period_cost += cost;
        budget.period_credit += amount;
        budget.period_prepaid += if matches!(credit, Credit::FromContract(_)) { amount } else { 0.0 };
        let is_overdrawn = budget.balance < 0.0;
        if budget.period_cost > 2.0 * budget.period_credit + HEAVY_COST_S {
            self.mark_heavy(payer.0);
        } else if !matches!(credit, Credit::Internal(_)) && !self.heavy_accounts.contains_key(&payer.0) {
            budget.recent_call_count += 1.0;
            self.recent_call_count += 1.0;
            self.period_call_counts[0] += 1;
        }
        if is_overdrawn {
            self.borrow_from_pool(payer, cost);
        }
    }

    /// Forgets the calls of `account`, so that they do not limit its own loans.
    #[cold]
    fn mark_heavy(&mut self, account: AccountId) {
        if self.heavy_accounts.insert(account, self.now).is_some() {
            return;
        }
        for kind in WorkKind::ALL {
            if let Some(budget) = self.budgets.get_mut(&Payer(account, kind)) {
                self.recent_call_count -= budget.get_recent_call_count(get_period(self.now));
                budget.recent_call_count = 0.0;
            }
        }
        self.update_pool_rate();
    }

    /// Returns whether the pool would be unlimited without the calls of `account`.
    fn is_alone(&self, account: AccountId) -> bool {
        let get_count = |budget: &Budget| budget.get_recent_call_count(get_period(self.now));
        let other_count = self.recent_call_count - self.list_budgets(account).map(get_count).sum::<f64>();
        self.get_pool_rate(other_count).is_none()
    }

    /// `cost` is what the step that has overdrawn the budget has just been charged.
    fn borrow_from_pool(&mut self, payer: Payer, cost: f64) {
        let is_unlimited = self.pool_rate.is_none() || (self.is_alone(payer.0) && !self.is_log_flooded());
        let (now, budget) = (self.now, self.budgets.get_mut(&payer).expect("the payer has just been charged"));
        let was_deferred = budget.was_deferred_within(RECENT_TIMEOUT, now);
        if is_unlimited || (now < self.failover_end && !was_deferred) {
            (budget.balance, budget.advance) = (0.0, 0.0);
            return;
        }
        let available = self.pool_balance - if was_deferred { POOL_RESERVE_S } else { 0.0 };
        let loan = available.clamp(0.0, -budget.balance);
        self.pool_balance -= loan;
        budget.balance = (budget.balance + loan).max(-MAX_DEBT_S);
        if budget.balance < 0.0 {
            budget.deferred_at = Some(now);
            // Deliveries run in spite of a debt, so the pool does not bound their overdrafts.
            if payer.1 != WorkKind::Deliveries {
                let overdraft = cost.min(-budget.balance).min(MAX_STEP_COST_S);
                self.recent_overdraft = (self.recent_overdraft + overdraft).min(2.0 * MAX_STEP_COST_S);
            }
            self.debt_count += 1;
            self.debts.entry(payer).or_insert((DebtId(self.debt_count), false)).1 |= budget.balance <= -LARGE_DEBT_S;
            self.next_repayment = self.next_repayment.min(now + MIN_REPAYMENT_INTERVAL);
        }
    }

    /// Makes `payer` pay `amount` for a job that has yet to run. That is no use, so it earns no reservation.
    pub fn charge_advance(&mut self, payer: Payer, amount: Duration, get_configured_rate: impl Fn() -> u64) {
        self.charge_cost(payer, Duration::ZERO, Credit::NONE, get_configured_rate);
        let budget = self.budgets.get_mut(&payer).expect("the payer has just been charged");
        budget.balance -= amount.as_secs_f64();
        budget.advance += amount.as_secs_f64();
        if budget.balance < 0.0 {
            self.mark_heavy(payer.0);
            self.borrow_from_pool(payer, 0.0);
        }
    }

    /// Takes back an advance of `amount`, unless an unlimited pool has lent it.
    pub fn refund_advance(&mut self, payer: Payer, amount: Duration) {
        if let Some(budget) = self.budgets.get_mut(&payer) {
            let refund = budget.advance.min(amount.as_secs_f64());
            (budget.balance, budget.advance) = (budget.balance + refund, budget.advance - refund);
        }
    }

    /// Returns the debt for which the next work of `payer` must wait.
    #[inline]
    pub fn find_debt(&self, payer: Payer) -> Option<DebtId> {
        self.debts.get(&payer).map(|&(id, _)| id)
    }

    /// Returns whether a step of `payer` that no client waits for must not start before [`Self::next_deadline`].
    ///
    /// A step is charged after it has run, so each account can run one without funds. This spreads those of many accounts over time.
    #[inline]
    pub fn must_postpone_step(&self, payer: Payer) -> bool {
        let get_balance = |&(mut budget): &Budget| {
            budget.add_income(0.0, self.now);
            budget.balance
        };
        self.are_overdrafts_exhausted() && self.budgets.get(&payer).map_or(0.0, get_balance) < MAX_STEP_COST_S
    }

    /// Returns false if [`Self::must_postpone_step`] is false for every payer.
    #[inline]
    pub fn are_overdrafts_exhausted(&self) -> bool {
        self.recent_overdraft > MAX_STEP_COST_S
    }

    /// Returns when the next step of [`Payer::SYSTEM`] is due. Beside others' calls that is never [`Timestamp::ZERO`], which
    /// would make the worker leave its rounds.
    pub fn get_system_deadline(&self) -> Timestamp {
        match self.pool_rate {
            None => Timestamp::ZERO,
            Some(_) if self.debts.contains_key(&Payer::SYSTEM) => self.next_repayment,
            Some(_) => self.now,
        }
    }

    /// Returns whether the reservation of `payer` has room for any step, or clients and offers have brought the credit for its work.
    pub fn is_covered(&self, payer: Payer) -> bool {
        self.budgets.get(&payer).is_some_and(|budget| {
            budget.get_excess(get_period(self.now)) <= -MAX_STEP_COST_S
                || budget.period_cost <= budget.period_credit - budget.period_prepaid
        })
    }

    #[inline]
    pub fn has_debts(&self) -> bool {
        !self.debts.is_empty()
    }

    /// Returns how much a turn of `payer` may write without an advance. Otherwise the first turns of many accounts would together stall the disk.
    #[inline]
    pub fn get_affordable_bytes(&self, payer: Payer) -> u64 {
        if self.debts.keys().all(|other| other.0 == payer.0) {
            return u64::MAX;
        }
        let balance = self.budgets.get(&payer).map_or(0.0, |budget| budget.balance);
        UNPAID_WRITTEN_BYTES + (balance * 1e9) as u64 / OUTPUT_BYTE_COST_NS
    }

    /// Returns when work that waits for a debt should ask again.
    pub fn next_deadline(&self) -> Timestamp {
        if self.pool_rate.is_none() { self.now } else { self.next_repayment }
    }

    /// Estimates how long the work of `payer` waits.
    #[inline]
    pub fn estimate_wait(&self, payer: Payer) -> Duration {
        let Some(pool_rate) = self.pool_rate.filter(|_| self.debts.contains_key(&payer)) else { return Duration::ZERO };
        let budget = &self.budgets[&payer];
        let (debt, get_rate) =
            ((-budget.balance).max(0.0), |rate: f64| budget.get_reserved_rate() + rate / self.debts.len() as f64);
        let excess_wait_s = (debt - LONG_DEBT_S).max(0.0) / get_rate(pool_rate.max(MIN_POOL_RATE));
        Duration::from_secs_f64(excess_wait_s + debt.min(LONG_DEBT_S) / get_rate(pool_rate))
    }

    /// Returns whether the reservation of `payer` covers its recent use, and [`MIN_RESERVED_S`] more.
    #[inline]
    pub fn is_within_reservation(&self, payer: Payer) -> bool {
        self.budgets.get(&payer).is_some_and(|budget| budget.get_excess(get_period(self.now)) <= -MIN_RESERVED_S)
    }

    /// Returns whether the work of `payer` in this period exceeds its credit by [`MAX_UNCOVERED_COST_S`].
    #[inline]
    pub fn exceeds_credit(&self, payer: Payer) -> bool {
        self.budgets.get(&payer).is_some_and(|budget| {
            get_period(budget.updated_at) == get_period(self.now)
                && budget.period_cost - budget.period_credit >= MAX_UNCOVERED_COST_S
        })
    }

    #[inline]
    pub fn get_priority(&self, payer: Payer) -> Priority {
        let period = get_period(self.now);
        let Some(budget) = self.budgets.get(&payer).filter(|budget| budget.get_excess(period) > LIGHT_USE_S) else {
            return Priority::Reserved;
        };
        let has_neighbors = self.account_changed_at.is_some_and(|time| self.now - time < RECENT_TIMEOUT);
        if has_neighbors && budget.is_contract_driven() { Priority::ContractDriven } else { Priority::Unreserved }
    }

    /// Records that work of `payer` waits for something else than a debt, so that its reservation grows only slowly.
    pub fn record_wait(&mut self, payer: Payer) {
        self.budgets.entry(payer).and_modify(|budget| budget.deferred_at = Some(self.now));
    }

    /// Returns whether `account` is heavy, and its turns or requests on this thread have just had to wait. Its deliveries and
    /// expiries also wait after an outage, and small grants for that would prolong their backlog.
    #[inline]
    pub fn is_throttled(&self, account: AccountId) -> bool {
        let mut budgets = [WorkKind::Turns, WorkKind::Requests]
            .into_iter()
            .filter_map(|kind| self.budgets.get(&Payer(account, kind)));
        self.heavy_accounts.contains_key(&account) && budgets.any(|budget| budget.was_deferred_within(PERIOD, self.now))
    }

    /// Records that the thread has no time to spare, so that no reservation grows.
    pub fn record_congestion(&mut self) {
        self.growth_time = self.now + 2 * PERIOD;
    }

    /// Records whether the worker has measured idle time on the thread.
    pub fn set_idle_time(&mut self, has_idle_time: bool) {
        self.has_idle_time = has_idle_time;
    }

    /// Records that the thread has taken over a shard.
    pub fn handle_failover(&mut self, now: Timestamp) {
        self.failover_end = now + FAILOVER_PERIOD;
    }

    /// Records the text of a turn's log entries. Returns whether that exceeds [`LOG_BURST`].
    pub fn record_log_bytes(&mut self, size_bytes: u64) -> bool {
        if self.is_log_flooded() {
            self.update_pool_rate();
            return true;
        }
        self.log_recovery_time = self.now.max(self.log_recovery_time) + Duration::from_micros(size_bytes);
        false
    }

    fn is_log_flooded(&self) -> bool {
        self.log_recovery_time - self.now > LOG_BURST
    }

    /// Applies a new reservation of the operator at once.
    pub fn set_configured_rate(&mut self, account: AccountId, ns_per_s: u64) {
        for kind in WorkKind::ALL {
            self.budgets
                .entry(Payer(account, kind))
                .and_modify(|budget| budget.configured_rate = ns_per_s as f64 * 1e-9);
        }
    }

    fn list_budgets(&self, account: AccountId) -> impl Iterator<Item = &Budget> {
        WorkKind::ALL.into_iter().filter_map(move |kind| self.budgets.get(&Payer(account, kind)))
    }

    pub fn get_account_rates(&self, account: AccountId) -> AccountRates {
        let sum_rates =
            |get_rate: &dyn Fn(&Budget) -> f64| (self.list_budgets(account).map(get_rate).sum::<f64>() * 1e9) as u64;
        AccountRates {
            used_ns_per_s: sum_rates(&|budget| budget.get_recent_cost(get_period(self.now)) / RECENT_HORIZON_S),
            reserved_ns_per_s: sum_rates(&Budget::get_reserved_rate),
        }
    }
}
