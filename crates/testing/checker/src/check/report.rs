//! What a check found, and how much it covered.

use std::collections::BTreeMap;
use std::fmt;

use super::calls::Call;

const MAX_PRINTED_VIOLATION_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// P1: a confirmed or observed effect is never lost.
    Durability,
    /// P2: each message and call takes effect once and in order, and a rejected call takes none.
    ExactlyOnce,
    /// P3: a ledger's total never changes, and each item has one owner.
    Conservation,
    /// P4: both sides of a swap are paid, or both are refunded.
    Atomicity,
    /// P5: a request without authority is refused.
    Authority,
    /// A ledger's answers are those of a serial order of its calls.
    Order,
    /// Statements, the feed of settlements and the usage counters have each confirmed operation once.
    Reporting,
    /// A time of an archive has every turn that was confirmed before it.
    Restore,
    /// An upgrade is atomic, and the kernel attests the code that it left.
    Upgrade,
    /// No node crashes, and once the faults end every call gets a documented response.
    Liveness,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub guarantee: Guarantee,
    pub line_number: usize,
    pub description: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// How often each kind of fault, operation and outcome occurred.
    pub counts: BTreeMap<String, u64>,
    pub max_latency_us: u64,
}

impl Report {
    pub(super) fn add_count(&mut self, name: impl Into<String>, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub(super) fn add_violation(&mut self, guarantee: Guarantee, call: &Call<'_>, cause: impl fmt::Display) {
        let description = format!("{cause}: {:?} -> {:?}", call.operation, call.response);
        self.violations.push(Violation { guarantee, line_number: call.request_line, description });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{count:>10}  {name}")?;
        }
        writeln!(formatter, "{:>10}  ms for the slowest call", self.max_latency_us / 1000)?;
        let mut violation_counts = BTreeMap::<Guarantee, usize>::new();
        for Violation { guarantee, line_number, description } in &self.violations {
            let count = violation_counts.entry(*guarantee).or_default();
            *count += 1;
            if *count <= MAX_PRINTED_VIOLATION_COUNT {
                writeln!(formatter, "{guarantee:?}, line {line_number}: {description}")?;
            }
        }
        if violation_counts.is_empty() {
            write!(formatter, "PASSED: no violation")
        } else {
            write!(formatter, "FAILED: violations by guarantee: {violation_counts:?}")
        }
    }
}
