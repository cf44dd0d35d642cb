//! Limits each account's rate of fuel on one worker.
//!
//! Fair shares alone let a busy account fill every slice, which lengthens each iteration of the worker's loop and so
//! each step of every other account's requests. See `journal/vat-scheduling.md`.

use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, HashSet, Timestamp};

/// A turn of up to this much fuel has no penalty for its length.
pub const SHORT_TURN_FUEL: u64 = 100_000;
/// A turn of this much fuel counts twice.
const LONG_TURN_FUEL: u64 = 500_000;
/// What a turn can send and write without a penalty. The turns of a swap stay within these.
const FREE_EFFECT_COUNT: u64 = 2;
const FREE_OUTPUT_BYTES: u64 = 2048;
const EFFECT_PENALTY_FUEL: u64 = 50_000;
const BYTE_PENALTY_FUEL: u64 = 100;
/// Beside busy light accounts, the penalty of a written byte counts at least this many times, since all workers of a
/// machine share one disk.
const MIN_BUSY_WRITE_FACTOR: u64 = 4;
/// The least factor for a sent byte, which is also transmitted, and often stored a second time.
const MIN_BUSY_SEND_FACTOR: u64 = 8;
/// The least factor for a call to a ledger, which all workers can flood before its refusal reaches them.
const MIN_BUSY_LEDGER_FACTOR: u64 = 4;
/// Unwinding, undoing and logging a failed turn take longer than its fuel shows.
pub const FAILURE_PENALTY_FUEL: u64 = 500_000;
/// Up to this factor, a single failed turn never pauses an account.
const MAX_PENALTY_FACTOR: u64 = 64;
/// An idle account saves up its rate for at most this long.
const BURST_NS: u64 = 50_000_000;
/// The longest pause for one turn.
const MAX_PAUSE_NS: u64 = 10_000_000_000;
/// An account is paced only if another one ran a turn on the worker this recently.
const CONTENTION_WINDOW: Duration = Duration::from_secs(1);
/// No window or quota slows log entries, which also load the followers' workers. An account is therefore paced even alone, once
/// the worker's turns have logged more than a byte per microsecond, beyond a burst of this length.
const LOG_BURST: Duration = Duration::from_secs(64);
/// Bounds the ordinary work that an account needs to become light again.
const MAX_EXCESS_PENALTY_FUEL: u64 = 50_000_000;
/// The most credit that an account saves from its ordinary turns.
const MAX_CREDIT_FUEL: u64 = 1_000_000_000;
/// Above this [`FuelLimiter::unpenalized_fuel`], which is a rate of about 200,000,000 per second, all penalties are shared.
const BUSY_UNPENALIZED_FUEL: u64 = 16_000_000;
/// A throttled account keeps at least one part in this many of its rate and its burst for ordinary turns.
const MAX_FUEL_FACTOR: u64 = 4;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// An upgrade blocks its vat while it rewrites the whole heap, so it may run at this multiple of its account's rate.
const UPGRADE_RATE_FACTOR: u64 = 8;
/// That applies to this much of the ordinary rate, which covers a heap of the default `max_heap_bytes`.
const UPGRADE_ALLOWANCE: Duration = Duration::from_secs(240);
/// The allowance returns this many times more slowly, so constant upgrades gain an account only a sixteenth of its rate.
const UPGRADE_RECOVERY_FACTOR: u32 = 16;

/// Returns what a turn counts in addition to its `fuel`. It cannot be preempted, so the delay that it causes others
/// grows with the square of its length.
pub fn get_long_turn_penalty(fuel: u64) -> u64 {
    if fuel <= SHORT_TURN_FUEL { 0 } else { fuel.saturating_mul(fuel) / LONG_TURN_FUEL }
}

/// Returns what a turn counts for its `effect_count` messages and timers. They occupy the log, the followers and the
/// receivers for far longer than the turn occupies its worker.
pub fn get_effect_penalty(effect_count: u64) -> u64 {
    effect_count.saturating_sub(FREE_EFFECT_COUNT) * EFFECT_PENALTY_FUEL
}

fn get_pause_ns(fuel: u64, fuel_per_second: u64) -> u64 {
    (fuel.saturating_mul(1_000_000_000) / fuel_per_second.max(1)).min(MAX_PAUSE_NS)
}

#[derive(Clone, Copy, Default)]
pub struct TurnCost {
    pub fuel: u64,
    /// The penalty for the turn's length, its failure and the number of its effects.
    pub penalty: u64,
    /// The part of `penalty` that is for calls to ledgers.
    pub ledger_penalty: u64,
    pub sent_bytes: u64,
    pub written_bytes: u64,
    /// The part of `sent_bytes` that is the text of log entries.
    pub log_bytes: u64,
}

impl TurnCost {
    pub fn from_fuel(fuel: u64) -> Self {
        Self { fuel, ..Self::default() }
    }

    /// Returns all penalties, each multiplied by `factor` or by its minimum on a busy worker.
    fn scale_penalties(&self, factor: u64, is_busy: bool) -> u64 {
        let excess_bytes = (self.sent_bytes + self.written_bytes).saturating_sub(FREE_OUTPUT_BYTES);
        let excess_sent_bytes = self.sent_bytes.saturating_sub(FREE_OUTPUT_BYTES);
        let get_factor = |min_busy_factor| if is_busy { factor.max(min_busy_factor) } else { factor };
        let weighted_bytes = excess_sent_bytes * get_factor(MIN_BUSY_SEND_FACTOR)
            + (excess_bytes - excess_sent_bytes) * get_factor(MIN_BUSY_WRITE_FACTOR);
        let output_penalty =
            weighted_bytes * BYTE_PENALTY_FUEL + self.ledger_penalty * get_factor(MIN_BUSY_LEDGER_FACTOR);
        (self.penalty - self.ledger_penalty).saturating_mul(factor).saturating_add(output_penalty)
    }
}

/// The monotonic times at which an account has paid for its past turns.
#[derive(Clone, Copy, Default)]
struct RateState {
    fuel_paid_ns: u64,
    penalties_paid_ns: u64,
    /// The account's recent penalties beyond half of its fuel. It is light if there are none.
    excess_penalty_fuel: u64,
    /// Half the fuel of the account's turns without a penalty. A penalty that this covers is not shared, so an occasional
    /// long turn, such as the growth of a table, costs no more beside hostile accounts than alone.
    credit_fuel: u64,
    /// Whether the account has exceeded its rate since it last had a whole burst.
    is_throttled: bool,
}

#[derive(Default)]
pub struct FuelLimiter {
    rate_states: HashMap<AccountId, RateState>,
    /// The accounts that have not saved up a whole burst since their last penalty.
    penalized_accounts: HashSet<AccountId>,
    /// The fuel of light accounts. It loses an eighth at each expiry check.
    unpenalized_fuel: u64,
    next_expiry_check: Timestamp,
    /// When each account that has upgraded a contract has its whole [`UPGRADE_ALLOWANCE`] again.
    upgrade_recovery_times: HashMap<AccountId, Timestamp>,
    last_turn: Option<(AccountId, Timestamp)>,
    /// When an account other than that of `last_turn` last ran a turn.
    other_turn_at: Option<Timestamp>,
    /// When the worker has its whole [`LOG_BURST`] again.
    log_recovery_time: Timestamp,
}

impl FuelLimiter {
    /// Returns the earliest time at which `account` is within its rate.
    pub fn get_resume_time(&self, account: AccountId) -> Timestamp {
        Timestamp(
            self.rate_states.get(&account).map_or(0, |state| state.fuel_paid_ns.max(state.penalties_paid_ns) / 1000),
        )
    }

    /// Cancels the time for which `account` would still pay for its past turns.
    pub fn clear_debt(&mut self, account: AccountId) {
        self.rate_states.entry(account).and_modify(|state| (state.fuel_paid_ns, state.penalties_paid_ns) = (0, 0));
        self.upgrade_recovery_times.remove(&account);
    }

    /// Returns the rate at which `account` pays `cost` for the transfer of a contract's state.
    pub fn get_upgrade_rate(
        &mut self,
        account: AccountId,
        cost: TurnCost,
        fuel_per_second: u64,
        now: Timestamp,
    ) -> u64 {
        let recovery_time = self.upgrade_recovery_times.entry(account).or_default();
        if *recovery_time - now >= UPGRADE_ALLOWANCE * UPGRADE_RECOVERY_FACTOR {
            return fuel_per_second;
        }
        let pause_ns = get_pause_ns(cost.fuel.saturating_add(cost.scale_penalties(1, false)), fuel_per_second);
        *recovery_time = now.max(*recovery_time) + Duration::from_nanos(pause_ns) * UPGRADE_RECOVERY_FACTOR;
        fuel_per_second.saturating_mul(UPGRADE_RATE_FACTOR)
    }

    /// Returns whether a turn that has logged `log_bytes` is within [`LOG_BURST`], and then counts it.
    fn take_log_allowance(&mut self, log_bytes: u64, now: Timestamp) -> bool {
        if log_bytes > 0 && self.log_recovery_time - now > LOG_BURST {
            return false;
        }
        self.log_recovery_time = now.max(self.log_recovery_time) + Duration::from_micros(log_bytes);
        true
    }

    /// Records that `account` uses the worker, so that the others are paced.
    #[inline]
    pub fn record_activity(&mut self, account: AccountId, now: Timestamp) {
        if let Some((last_account, last_turn_at)) = self.last_turn.replace((account, now))
            && last_account != account
        {
            self.other_turn_at = Some(last_turn_at);
        }
    }

    /// A throttled account, and any account while light ones keep the worker busy, pays `penalty` twice more for each
    /// other such account. Together they therefore get about half the rate, and a few times the burst, that one would.
    pub fn charge_turn(&mut self, account: AccountId, mut cost: TurnCost, fuel_per_second: u64, now: Timestamp) {
        self.record_activity(account, now);
        let is_alone = self.other_turn_at.is_none_or(|other_turn_at| now - other_turn_at > CONTENTION_WINDOW);
        if is_alone {
            if self.take_log_allowance(cost.log_bytes, now) {
                return;
            }
            // Beyond the allowance, `FREE_OUTPUT_BYTES` does not apply to log entries.
            cost.penalty = cost.penalty.saturating_add(cost.log_bytes.min(FREE_OUTPUT_BYTES) * BYTE_PENALTY_FUEL);
        }
        let (fuel, penalty) = (cost.fuel, cost.scale_penalties(1, false));
        let now_ns = now.0.saturating_mul(1000);
        let burst_start_ns = now_ns.saturating_sub(BURST_NS);
        if self.next_expiry_check <= now {
            self.penalized_accounts.retain(|account| self.rate_states[account].penalties_paid_ns > burst_start_ns);
            self.unpenalized_fuel -= self.unpenalized_fuel / 8;
            self.next_expiry_check = now + EXPIRY_CHECK_INTERVAL;
        }
        let add_cost = |paid_ns: &mut u64, fuel: u64| {
            *paid_ns = burst_start_ns.max(*paid_ns).saturating_add(get_pause_ns(fuel, fuel_per_second));
        };
        let state = self.rate_states.entry(account).or_default();
        state.is_throttled &= state.fuel_paid_ns.max(state.penalties_paid_ns) > burst_start_ns;
        add_cost(&mut state.fuel_paid_ns, fuel.saturating_add(penalty));
        state.is_throttled |= state.fuel_paid_ns > now_ns;
        state.excess_penalty_fuel =
            state.excess_penalty_fuel.saturating_add(penalty).saturating_sub(fuel / 2).min(MAX_EXCESS_PENALTY_FUEL);
        if state.excess_penalty_fuel == 0 && !state.is_throttled {
            self.unpenalized_fuel = self.unpenalized_fuel.saturating_add(fuel);
        }
        let is_busy = self.unpenalized_fuel > BUSY_UNPENALIZED_FUEL;
        // A whole rate or burst of ordinary turns, on top of the shared penalties, would saturate a busy worker.
        if is_busy && !self.penalized_accounts.is_empty() {
            let factor = (self.penalized_accounts.len() as u64).min(MAX_FUEL_FACTOR);
            state.is_throttled |= state.fuel_paid_ns > now_ns.saturating_sub(BURST_NS - BURST_NS / factor);
            if state.is_throttled {
                add_cost(&mut state.penalties_paid_ns, fuel.saturating_mul(factor));
            }
        }
        if penalty == 0 {
            state.credit_fuel = state.credit_fuel.saturating_add(fuel / 2).min(MAX_CREDIT_FUEL);
        } else if penalty <= state.credit_fuel {
            state.credit_fuel -= penalty;
        } else if state.is_throttled || is_busy {
            self.penalized_accounts.insert(account);
            let factor = (2 * self.penalized_accounts.len() as u64 - 1).min(MAX_PENALTY_FACTOR);
            add_cost(&mut state.penalties_paid_ns, cost.scale_penalties(factor, is_busy));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 1_000_000_000;

    /// Returns the pause after a long turn that follows `ordinary_turn_count` others, beside 15 penalized accounts.
    fn measure_pause(ordinary_turn_count: u64) -> Duration {
        let (mut limiter, account) = (FuelLimiter::default(), AccountId(0));
        let long_turn = TurnCost { penalty: get_long_turn_penalty(10_000_000), ..TurnCost::from_fuel(10_000_000) };
        let now = Timestamp(1_000_000 + ordinary_turn_count * 400);
        for index in 0..ordinary_turn_count {
            for account in [AccountId(100), account] {
                limiter.charge_turn(account, TurnCost::from_fuel(10_000), RATE, Timestamp(index * 400));
            }
        }
        for account in (1..=16).map(AccountId).chain([account]) {
            limiter.charge_turn(account, long_turn, RATE, now);
        }
        limiter.get_resume_time(account) - now
    }

    #[test]
    fn constant_upgrades_gain_a_bounded_part_of_the_rate() {
        let (mut limiter, cost) = (FuelLimiter::default(), TurnCost::from_fuel(RATE));
        let is_boosted =
            |&second: &u64| limiter.get_upgrade_rate(AccountId(1), cost, RATE, Timestamp(second * 1_000_000)) > RATE;
        assert!((240..=240 + 16_000 / 16).contains(&(0..16_000).filter(is_boosted).count()));
    }

    #[test]
    fn rate_of_a_log_flood_does_not_depend_on_the_size_of_its_turns() {
        for log_bytes in [200, 2000, 500_000] {
            let (mut limiter, account, mut now) = (FuelLimiter::default(), AccountId(1), Timestamp(0));
            let cost = TurnCost { sent_bytes: log_bytes, log_bytes, ..TurnCost::from_fuel(2000) };
            for _ in 0..200_000_000 / log_bytes {
                limiter.charge_turn(account, cost, RATE, now);
                now = now.max(limiter.get_resume_time(account));
            }
            assert!((11_000_000..15_000_000).contains(&now.0), "turns of {log_bytes} bytes took {} us", now.0);
        }
    }

    #[test]
    fn occasional_long_turn_pays_no_shared_penalty() {
        assert_eq!(measure_pause(50_000), Duration::from_millis(160));
        assert!(measure_pause(1_000) > Duration::from_secs(5));
    }
}
