//! Searches for an order of a program's calls in which a sequential ledger gives the same answers.

use std::collections::HashSet;

use serde::Deserialize;

use super::super::swaps::{Receipt, parse_receipt};
use super::{Program, Step};
use crate::history::{Action, Amount};

/// A number of units, or a set of items as a bit mask.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Balance {
    is_fungible: bool,
    value: u64,
}

/// Each set is a bit mask.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Ledger {
    balances: [Balance; Action::PURSE_COUNT],
    remaining_limit: u64,
    is_frozen: bool,
    frozen_purses: u8,
    closed_purses: u8,
    /// Those whose balance was read through the reference that their revocation returned.
    renewed_purses: u8,
    successful_keys: u64,
    failed_keys: u64,
}

/// A moment within a call. An offer has two: its hold, and then its payout or refund.
struct Event<'a> {
    step: Step<'a>,
    is_receipt: bool,
    /// The events that must precede it, as a bit mask.
    predecessors: u128,
}

struct Search<'a> {
    program: &'a Program<'a>,
    events: Vec<Event<'a>>,
    visited_states: HashSet<(u128, Ledger)>,
    /// The largest set of events that has an order.
    longest_prefix: u128,
}

impl Balance {
    pub fn new_initial(is_fungible: bool, purse: usize) -> Self {
        let count = if purse == Action::TREASURY { Action::SUPPLY_COUNT } else { 0 };
        Self { is_fungible, value: if is_fungible { count } else { (1 << count) - 1 } }
    }

    /// Returns `None` for an amount that the ledger cannot have. Both `0` and `[]` are empty.
    fn encode_amount(self, amount: &Amount) -> Option<u64> {
        match amount {
            _ if amount.count() == 0 => Some(0),
            Amount::Units(unit_count) if self.is_fungible => Some(*unit_count),
            Amount::Items(items) if !self.is_fungible && items.iter().all(|&item| item < Action::SUPPLY_COUNT) => {
                Some(items.iter().fold(0, |mask, item| mask | 1 << item))
            }
            _ => None,
        }
    }

    pub fn is_equal_to(self, amount: &Amount) -> bool {
        self.encode_amount(amount) == Some(self.value)
    }

    pub fn add_amount(self, amount: &Amount) -> Option<Self> {
        let value = self.encode_amount(amount).filter(|value| self.is_fungible || self.value & value == 0)?;
        Some(Self { value: self.value.checked_add(value)?, ..self })
    }

    pub fn subtract_amount(self, amount: &Amount) -> Option<Self> {
        let value = self.encode_amount(amount).filter(|&value| self.is_fungible || self.value & value == value)?;
        Some(Self { value: self.value.checked_sub(value)?, ..self })
    }
}

/// Returns `None` if the program has a serial order, and otherwise the first call that the longest attempt has not reached.
pub fn find_unexplained_step<'a>(program: &'a Program<'a>) -> Option<Step<'a>> {
    let is_fungible = program.steps.first()?.request.is_fungible;
    let ledger = Ledger {
        balances: std::array::from_fn(|purse| Balance::new_initial(is_fungible, purse)),
        remaining_limit: Action::FACET_LIMIT,
        is_frozen: false,
        frozen_purses: 0,
        closed_purses: 0,
        renewed_purses: 0,
        successful_keys: 0,
        failed_keys: 0,
    };
    let mut search =
        Search { program, events: list_events(program), visited_states: HashSet::new(), longest_prefix: 0 };
    if search.complete_order(0, ledger) {
        return None;
    }
    let remaining_indexes = (0..search.events.len()).filter(|index| search.longest_prefix & 1 << index == 0);
    remaining_indexes.map(|index| search.events[index].step).min_by_key(|step| step.call.response_line)
}

fn list_events<'a>(program: &Program<'a>) -> Vec<Event<'a>> {
    let is_modeled = |step: &&Step<'_>| match step.action() {
        Action::Cancel { .. } | Action::CloseFacet | Action::ReadStatement { .. } | Action::Audit => false,
        Action::Revoke { deletes_account: true, .. } => false,
        _ => step.is_successful() || program.is_refused_as_invalid(**step),
    };
    let moments = Vec::from_iter(program.steps.iter().filter(is_modeled).flat_map(|&step| {
        let has_receipt = matches!(step.action(), Action::Offer { .. }) && step.is_successful();
        [(step, false)].into_iter().chain(has_receipt.then_some((step, true)))
    }));
    assert!(moments.len() < u128::BITS as usize, "a program has {} events", moments.len());
    let create_event = |&(step, is_receipt): &(Step<'a>, bool)| {
        let precedes = |&(other, is_other_receipt): &(Step<'_>, bool)| match is_other_receipt {
            true => other.call.response_line < step.call.request_line,
            false => {
                let is_own_hold = other.call.request_line == step.call.request_line;
                program.is_ordered(other, step) || (is_receipt && (is_own_hold || program.precedes_payout(other, step)))
            }
        };
        let predecessors = moments.iter().enumerate().filter(|(_, other)| precedes(other));
        Event { step, is_receipt, predecessors: predecessors.fold(0, |mask, (index, _)| mask | 1 << index) }
    };
    moments.iter().map(create_event).collect()
}

impl Search<'_> {
    /// Returns whether the events outside `prefix` have an order that starts in the state `ledger`.
    fn complete_order(&mut self, prefix: u128, ledger: Ledger) -> bool {
        if prefix.count_ones() as usize == self.events.len() {
            return true;
        }
        if !self.visited_states.insert((prefix, ledger)) {
            return false;
        }
        self.longest_prefix = std::cmp::max_by_key(self.longest_prefix, prefix, |mask| mask.count_ones());
        let mut successors = Vec::new();
        for (index, event) in self.events.iter().enumerate() {
            if prefix & 1 << index != 0 || event.predecessors & !prefix != 0 {
                continue;
            }
            let next_ledger = ledger.apply_event(self.program, event);
            // A later position is never better for an event that cannot change the state.
            if next_ledger.is_some() && is_read_only(event.step) {
                return self.complete_order(prefix | 1 << index, ledger);
            }
            successors.extend(next_ledger.map(|next_ledger| (prefix | 1 << index, next_ledger)));
            if !event.is_receipt && event.step.may_be_unfunded() {
                successors.push((prefix | 0b11 << index, ledger));
            }
        }
        successors.into_iter().any(|(prefix, ledger)| self.complete_order(prefix, ledger))
    }
}

fn is_read_only(step: Step<'_>) -> bool {
    matches!(step.action(), Action::ReadBalance { is_renewed: false, .. } | Action::ReadLimit | Action::Revoke { .. })
        || (!step.is_successful() && step.get_key().is_none())
}

impl Ledger {
    /// Returns the next state, or `None` if this one contradicts the response.
    fn apply_event(mut self, program: &Program<'_>, &Event { step, is_receipt, .. }: &Event<'_>) -> Option<Self> {
        if is_receipt {
            return self.apply_receipt(step);
        }
        let key = step.get_key().map_or(0, |key| 1 << key);
        if (self.successful_keys | self.failed_keys) & key != 0 {
            return (step.is_successful() == (self.successful_keys & key != 0)).then_some(self);
        }
        let is_closed = step.get_purses().iter().flatten().any(|purse| self.closed_purses & 1 << purse != 0)
            && !matches!(step.action(), Action::ReadBalance { is_renewed: true, .. });
        let Some(result) = step.call.get_result() else {
            self.failed_keys |= if is_closed { 0 } else { key };
            return (is_closed || self.is_invalid(program, step)).then_some(self);
        };
        let is_revoked = |purse: usize| self.renewed_purses & 1 << purse != 0 && step.uses_first_reference(purse);
        let is_frozen = |purse: usize| self.frozen_purses & 1 << purse != 0 && step.is_stopped_by_freeze(Some(purse));
        if is_closed
            || (self.is_frozen && step.is_stopped_by_freeze(None))
            || (0..Action::PURSE_COUNT).any(|purse| is_revoked(purse) || is_frozen(purse))
        {
            return None;
        }
        self.successful_keys |= key;
        match *step.action() {
            Action::Move { source, destination, ref amount, .. } => {
                self = self.apply_debit(step, source, amount)?;
                return destination.map_or(Some(self), |destination| self.apply_credit(destination, amount));
            }
            Action::Offer { source, ref amount, .. } => return self.apply_debit(step, source, amount),
            Action::ReadBalance { purse, is_renewed } => {
                self.renewed_purses |= u8::from(is_renewed) << purse;
                return self.balances[purse].is_equal_to(&Amount::deserialize(result).ok()?).then_some(self);
            }
            Action::ReadLimit => return (*result == self.remaining_limit).then_some(self),
            Action::SetFrozen { purse: None, is_frozen } => self.is_frozen = is_frozen,
            Action::SetFrozen { purse: Some(purse), is_frozen } => {
                self.frozen_purses = self.frozen_purses & !(1 << purse) | u8::from(is_frozen) << purse;
            }
            Action::ClosePurse { purse } if self.balances[purse].value != 0 => return None,
            Action::ClosePurse { purse } => self.closed_purses |= 1 << purse,
            _ => {}
        }
        Some(self)
    }

    fn is_invalid(self, program: &Program<'_>, step: Step<'_>) -> bool {
        match *step.action() {
            Action::Move { source, ref amount, .. } | Action::Offer { source, ref amount, .. } => {
                self.apply_debit(step, source, amount).is_none()
            }
            // A hold can remain briefly after its receipt.
            Action::ClosePurse { purse } => {
                let is_offer =
                    |other: Step<'_>| matches!(*other.action(), Action::Offer { source, .. } if source == purse);
                self.balances[purse].value != 0 || program.list_successes().any(is_offer)
            }
            _ => false,
        }
    }

    fn apply_receipt(mut self, step: Step<'_>) -> Option<Self> {
        let Action::Offer { source, destination, .. } = *step.action() else { return None };
        match parse_receipt(step.call)? {
            Receipt::Paid { .. } if step.is_diverted() => Some(self),
            Receipt::Paid { amount, .. } => self.apply_credit(destination, &amount),
            Receipt::Refunded { amount, .. } => {
                self.remaining_limit += if step.uses_facet() { amount.count() } else { 0 };
                self.apply_credit(source, &amount)
            }
        }
    }

    fn apply_debit(mut self, step: Step<'_>, purse: usize, amount: &Amount) -> Option<Self> {
        self.remaining_limit = self.remaining_limit.checked_sub(if step.uses_facet() { amount.count() } else { 0 })?;
        self.balances[purse] = self.balances[purse].subtract_amount(amount)?;
        Some(self)
    }

    fn apply_credit(mut self, purse: usize, amount: &Amount) -> Option<Self> {
        self.balances[purse] = self.balances[purse].add_amount(amount)?;
        (self.closed_purses & 1 << purse == 0).then_some(self)
    }
}
