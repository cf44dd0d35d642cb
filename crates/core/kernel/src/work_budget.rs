//! Limits the kernel work that one account causes on a shard. Built-in methods and session requests run outside
//! the fuel scheduler.

use std::time::Duration;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::{AccountId, HashMap, Timestamp};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;

/// An account may use one part in this many of the time.
const TIME_SHARE_DIVISOR: u32 = 4;
/// How far an account may run ahead of its share.
const MAX_DEBT: Duration = Duration::from_secs(3);

/// Estimates of CPU time.
pub const LOOKUP_COST: Duration = Duration::from_nanos(250);
pub const CALL_COST: Duration = Duration::from_micros(3);
pub const SCAN_COST: Duration = Duration::from_micros(100);
pub const MESSAGE_COST: Duration = Duration::from_micros(10);
pub const PAYLOAD_BYTE_COST: Duration = Duration::from_nanos(2);
pub const HASHED_BYTE_COST: Duration = Duration::from_nanos(2);
pub const WRITTEN_BYTE_COST: Duration = Duration::from_nanos(5);

#[derive(Default)]
pub struct WorkBudget {
    /// When each account's share will have covered its past work.
    repaid_at: HashMap<AccountId, Timestamp>,
    pub total_cost: Duration,
}

impl WorkBudget {
    pub fn has_budget(&self, account: AccountId, now: Timestamp) -> bool {
        self.has_budget_for_token(account, false, now)
    }

    /// The holders of delegated tokens stop at half of the budget, which leaves the rest to the account's owner.
    pub fn has_budget_for_token(&self, account: AccountId, is_delegated: bool, now: Timestamp) -> bool {
        self.is_debt_below(account, if is_delegated { MAX_DEBT / 2 } else { MAX_DEBT }, now)
    }

    /// An urgent call has half as much again, so that the account's other requests cannot keep it out.
    pub fn has_urgent_budget(&self, account: AccountId, is_delegated: bool, now: Timestamp) -> bool {
        self.is_debt_below(account, if is_delegated { MAX_DEBT * 3 / 4 } else { MAX_DEBT * 3 / 2 }, now)
    }

    fn is_debt_below(&self, account: AccountId, max_debt: Duration, now: Timestamp) -> bool {
        account == OPERATOR_ACCOUNT || self.repaid_at.get(&account).is_none_or(|&repaid_at| repaid_at - now < max_debt)
    }

    pub fn charge_work(&mut self, account: AccountId, cost: Duration, now: Timestamp) {
        let cost = if is_injected(Defect::ZeroPrices) { Duration::ZERO } else { cost };
        self.total_cost += cost;
        let repaid_at = self.repaid_at.entry(account).or_default();
        *repaid_at = now.max(*repaid_at) + cost * TIME_SHARE_DIVISOR;
    }
}
