//! The only code that changes a balance.

use alloc::vec::Vec;
use core::ops::ControlFlow;

use kenvat::rights::limits::{ISSUED_ITEM_CAPACITY, MAX_ITEM_COUNT};
use kenvat::rights::{Amount, ItemRange, PurseId, Supply};
use kenvat::{Error, Result, ensure};

use crate::audit::Position;
use crate::budget::require_ledger_bytes;
use crate::facets::{Access, create_closed_error};
use crate::failures::FinalFailure;
use crate::{LedgerState, TREASURY};

#[cold]
#[inline(never)]
fn create_shortfall_error(count: u64, limit_name: &str, limit: u64) -> Error {
    FinalFailure::InsufficientFunds.create_error(format_args!("amount {count} exceeds the {limit_name} {limit}"))
}

impl LedgerState {
    #[inline]
    fn is_fungible(&self) -> bool {
        matches!(self.options.supply, Supply::Units(_))
    }

    /// Returns `None` in a ledger of items.
    pub fn get_unit_balance(&self, purse: PurseId) -> Option<u64> {
        self.is_fungible().then(|| self.purses[purse].unit_count)
    }

    pub fn read_balance(&self, purse: PurseId) -> Result<Amount> {
        if self.is_fungible() {
            return Ok(Amount::Units(self.purses[purse].unit_count));
        }
        let mut items = Vec::new();
        let result = self.items.iterate_from(purse, 0).try_for_each(|(owner, ItemRange { first, last })| {
            if owner != purse || last - first >= (MAX_ITEM_COUNT - items.len()) as u64 {
                return ControlFlow::Break(owner);
            }
            items.push(first);
            (first..last).for_each(|item| items.push(item + 1));
            ControlFlow::Continue(())
        });
        let is_complete = result != ControlFlow::Break(purse);
        ensure!(is_complete, LimitExceeded, "the purse has over {MAX_ITEM_COUNT} items; use list_items");
        Ok(Amount::Items(items))
    }

    pub fn has_balance(&self, purse: PurseId) -> bool {
        self.purses[purse].unit_count > 0 || self.items.iterate_purse(purse, 0).next().is_some()
    }

    /// Succeeds if [`Self::apply_debit`] can take `amount` from `source`.
    #[inline(always)]
    pub fn check_debit(&self, source: Access, amount: &Amount) -> Result {
        if self.revocations.freeze_bits != 0 {
            return Err(self.revocations.create_freeze_error());
        }
        if let Some(facet) = source.spending_facet {
            let limit = self.spending_limits.get(facet).ok_or_else(create_closed_error)?.remaining_count;
            if amount.count() > limit {
                self.check_amount_type(amount)?;
                return Err(create_shortfall_error(amount.count(), "spending limit", limit));
            }
        }
        match *amount {
            Amount::Units(unit_count) if unit_count <= self.purses[source.purse].unit_count => Ok(()),
            Amount::Units(unit_count) => {
                self.check_amount_type(amount).and_then(|()| Err(self.explain_unit_shortfall(source, unit_count)))
            }
            Amount::Items(ref items) => {
                self.check_amount_type(amount).and_then(|()| self.check_item_debit(source.purse, items))
            }
        }
    }

    /// An empty amount has both types.
    #[inline(never)]
    pub fn check_amount_type(&self, amount: &Amount) -> Result {
        let expected_type = if self.is_fungible() { "an integer" } else { "an array of items" };
        let is_valid = amount.is_empty() || matches!(amount, Amount::Units(_)) == self.is_fungible();
        ensure!(is_valid, InvalidArgument, "an amount of this ledger is {expected_type}");
        Ok(())
    }

    #[cold]
    fn explain_unit_shortfall(&self, source: Access, unit_count: u64) -> Error {
        match source.spending_facet {
            // A spending facet may not read the balance.
            Some(_) => {
                FinalFailure::InsufficientFunds.create_error(format_args!("amount {unit_count} exceeds the balance"))
            }
            None => create_shortfall_error(unit_count, "balance", self.purses[source.purse].unit_count),
        }
    }

    #[inline(never)]
    fn check_item_debit(&self, purse: PurseId, items: &[u64]) -> Result {
        if let Some(item) = self.items.find_absent_item(purse, items) {
            return Err(FinalFailure::InsufficientFunds.create_error(format_args!("item {item} is absent")));
        }
        let is_within_capacity =
            purse != TREASURY || self.items.issued_count + items.len() as u32 <= ISSUED_ITEM_CAPACITY;
        ensure!(is_within_capacity, LimitExceeded, "at most {ISSUED_ITEM_CAPACITY} items can be outside the treasury");
        Ok(())
    }

    /// Takes an amount that [`Self::check_debit`] accepted. The caller must credit or hold it in this turn.
    #[inline(always)]
    pub fn apply_debit(&mut self, source: Access, amount: &Amount) {
        let purse = source.purse;
        if let Some(limit) = source.spending_facet.and_then(|facet| self.spending_limits.get_mut(facet)) {
            limit.remaining_count -= amount.count();
        }
        match *amount {
            Amount::Units(unit_count) => {
                self.purses[purse].unit_count -= unit_count;
                self.audit.record_purse_change(|| Position::from_units(purse), -i128::from(unit_count));
            }
            Amount::Items(ref items) => self.debit_items(purse, items),
        }
    }

    #[inline(never)]
    fn debit_items(&mut self, purse: PurseId, items: &[u64]) {
        if !items.is_empty() {
            require_ledger_bytes();
        }
        self.items.remove_items(purse, items);
        self.items.issued_count += if purse == TREASURY { items.len() as u32 } else { 0 };
        self.audit.record_item_changes(purse, items, -1);
    }

    /// Adds an amount that was debited or held before. No balance can overflow, because none exceeds the supply.
    #[inline(always)]
    pub fn apply_credit(&mut self, purse: PurseId, amount: &Amount) {
        match *amount {
            Amount::Units(unit_count) => {
                self.purses[purse].unit_count += unit_count;
                self.audit.record_purse_change(|| Position::from_units(purse), unit_count.into());
            }
            Amount::Items(ref items) => self.credit_items(purse, items),
        }
    }

    #[inline(never)]
    fn credit_items(&mut self, purse: PurseId, items: &[u64]) {
        self.items.insert_items(purse, items);
        self.items.issued_count -= if purse == TREASURY { items.len() as u32 } else { 0 };
        self.audit.record_item_changes(purse, items, 1);
    }

    /// Returns all or part of a debit to its purse, and to the limit of the facet that spent it.
    pub fn reverse_debit(&mut self, source: Access, amount: &Amount) {
        if let Some(limit) = source.spending_facet.and_then(|facet| self.spending_limits.get_mut(facet)) {
            limit.remaining_count += amount.count();
        }
        self.apply_credit(source.purse, amount);
    }
}
