//! What accounts and their contracts have used in each hour, as the operator reads it from one shard.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

pub const HOUR_US: u64 = 3_600_000_000;
/// Stands for the work outside of contracts: that of ledgers, escrows, sessions and built-in methods.
pub const NO_VAT: u64 = 0;
/// Stands for an account's contracts beyond those that a shard counts separately in one hour.
pub const OTHER_VATS: u64 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters {
    /// A call to a ledger counts as a turn.
    pub turn_count: u64,
    pub fuel_used: u64,
    pub written_bytes: u64,
    /// The price of all work, in the unit of the account's reservation.
    pub cost_ns: u64,
}

impl UsageCounters {
    pub fn subtract(&mut self, other: Self) {
        self.turn_count = self.turn_count.saturating_sub(other.turn_count);
        self.fuel_used = self.fuel_used.saturating_sub(other.fuel_used);
        self.written_bytes = self.written_bytes.saturating_sub(other.written_bytes);
        self.cost_ns = self.cost_ns.saturating_sub(other.cost_ns);
    }
}

impl AddAssign for UsageCounters {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.turn_count = self.turn_count.saturating_add(other.turn_count);
        self.fuel_used = self.fuel_used.saturating_add(other.fuel_used);
        self.written_bytes = self.written_bytes.saturating_add(other.written_bytes);
        self.cost_ns = self.cost_ns.saturating_add(other.cost_ns);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UsageKey {
    pub account: u64,
    /// It is [`NO_VAT`] in an account's total.
    pub vat: u64,
    /// The first of its period, since the Unix epoch.
    pub hour: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageQuery {
    pub account: Option<u64>,
    pub is_by_vat: bool,
    pub first_hour: u64,
    pub end_hour: u64,
    /// Periods start at the multiples of this many hours, and at `first_hour`.
    pub period_hours: u64,
    pub start: UsageKey,
    pub max_row_count: u32,
    /// That of an earlier [`UsageAnswer::Pending`]. `None` asks for all usage so far, and 0 for what the shard has summed already.
    pub awaited_serial: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UsageAnswer {
    /// The shard is adding its recent usage to the rows. Repeat the query with this `awaited_serial`.
    Pending { awaited_serial: u64 },
    /// In ascending order. No row before `next` is missing.
    Page { rows: Vec<(UsageKey, UsageCounters)>, stored_byte_hours: Vec<(UsageKey, u64)>, next: Option<UsageKey> },
}
