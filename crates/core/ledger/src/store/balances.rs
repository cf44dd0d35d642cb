//! The only code that changes a balance or a spending limit.

use kenvat_interface::limits::{ISSUED_ITEM_CAPACITY, MAX_ITEM_COUNT, MAX_PAGE_ENTRY_COUNT};
use kenvat_interface::{Amount, ItemRange, Page};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ISSUED_ITEM_COUNTS, create_key};
use kenvat_shard_state::{Failure, Host};

use super::facet_terms::{advance_period, read_allowance};
use super::failures::{FinalFailure, create_closed_refusal, require};
use super::ids::Access;
use super::items::{CHUNK_BYTES, ChunkChange, plan_insertion, plan_removal, read_ranges};
use super::records::{modify_record, read_record};
use super::rows::{Row, RowKind};
use super::{Purse, Store};
use crate::ids::Owner;
use crate::ids::{PurseKey, TREASURY};

/// What the issuer pays in advance for each item outside the treasury. It bounds what payouts add beyond their payees' quotas.
pub(super) const ISSUED_ITEM_BYTES: u64 = 64;

/// A debit that has passed all checks.
struct DebitPlan {
    row: Row,
    facet: Option<(PurseKey, Row)>,
    chunk_changes: Vec<ChunkChange>,
}

/// Succeeds if `amount` has the type of its ledger. An empty amount has both types.
#[inline]
pub fn check_amount_type(is_fungible: bool, amount: &Amount) -> Result<(), Failure> {
    require!(
        matches!(amount, Amount::Units(_)) == is_fungible || amount.is_empty(),
        InvalidArgument,
        "an amount of this ledger is {}",
        if is_fungible { "an integer" } else { "an array of items" }
    );
    Ok(())
}

#[cold]
fn create_shortfall(count: u64, limit_name: &str, limit: Option<u64>) -> Failure {
    let limit = limit.map_or(String::new(), |limit| format!(" {limit}"));
    FinalFailure::InsufficientFunds
        .create_refusal(format_args!("amount {count} exceeds the {limit_name}{limit}"))
        .into()
}

pub(super) fn get_issued_count_key(treasury: PurseKey) -> StateKey {
    create_key(ISSUED_ITEM_COUNTS, treasury.vat.0)
}

/// Adds `difference` to the number of items outside `treasury`, whose row is `row`.
pub(super) fn count_issued_items(
    (treasury, row): (PurseKey, &Row),
    difference: i64,
    host: &mut dyn Host,
) -> Result<(), StateError> {
    let add_difference = |count: &mut u64| *count = count.saturating_add_signed(difference);
    modify_record(get_issued_count_key(treasury), add_difference, host)?;
    Owner::from(row.account()).charge_bytes(difference * ISSUED_ITEM_BYTES as i64, host)
}

/// Succeeds if `item_count` more items can leave `treasury`, whose row is `row`.
#[inline(never)]
fn check_issued_items((treasury, row): (PurseKey, &Row), item_count: u64, host: &mut dyn Host) -> Result<(), Failure> {
    let issued_count = read_record(get_issued_count_key(treasury), host)?.unwrap_or(0) + item_count;
    let capacity = u64::from(ISSUED_ITEM_CAPACITY);
    require!(issued_count <= capacity, LimitExceeded, "at most {capacity} items can be outside the treasury");
    Owner::from(row.account()).check_bytes(item_count * ISSUED_ITEM_BYTES, host)
}

impl Store {
    #[inline]
    fn plan_debit(&mut self, source: Access, amount: &Amount, host: &mut dyn Host) -> Result<DebitPlan, Failure> {
        let (row, count) = (self.get_purse_row(source.purse, host)?, amount.count());
        let mut plan = DebitPlan { row, facet: None, chunk_changes: Vec::new() };
        if let Some(facet) = source.facet_key() {
            let facet_row = self.find_facet_row(facet, host)?.ok_or_else(create_closed_refusal)?;
            plan.facet = Some((facet, Row { value: read_allowance((facet, &facet_row), host)?.1, ..facet_row }));
        }
        check_amount_type(row.kind == RowKind::UnitPurse, amount)?;
        if let Some((_, facet_row)) = plan.facet.filter(|(_, facet_row)| count > facet_row.value) {
            return Err(create_shortfall(count, "spending limit", Some(facet_row.value)));
        }
        match amount {
            Amount::Units(_) if count > row.value => {
                // A spending facet may not read the balance.
                return Err(create_shortfall(count, "balance", plan.facet.is_none().then_some(row.value)));
            }
            Amount::Items(items) if count > 0 => {
                let result = plan_removal((source.purse, row.value), items, &mut self.chunks, host)?;
                plan.chunk_changes = result.map_err(|item| {
                    FinalFailure::InsufficientFunds.create_refusal(format_args!("item {item} is absent"))
                })?;
            }
            _ => {}
        }
        Ok(plan)
    }

    /// Returns the purse if [`Self::debit`] would succeed, and the issuer's limits permit it.
    pub fn check_debit(&mut self, source: Access, amount: &Amount, host: &mut dyn Host) -> Result<Purse, Failure> {
        let DebitPlan { row, .. } = self.plan_debit(source, amount, host)?;
        if source.purse.id == TREASURY && !amount.items().is_empty() {
            check_issued_items((source.purse, &row), amount.count(), host)?;
        }
        Ok(row.into())
    }

    /// Takes `amount` from an open purse, and from the limit of the spending facet. The caller must credit, hold or reserve it.
    ///
    /// It checks no quota, because the call may have been charged for a key or a purse since [`Self::check_debit`].
    #[inline]
    pub fn debit(&mut self, source: Access, amount: &Amount, host: &mut dyn Host) -> Result<(), Failure> {
        let DebitPlan { row, facet, chunk_changes } = self.plan_debit(source, amount, host)?;
        if let Some((facet, facet_row)) = facet {
            advance_period((facet, &facet_row), host)?;
            self.write_row(facet.into(), &Row { value: facet_row.value - amount.count(), ..facet_row }, host)?;
        }
        match amount {
            Amount::Units(count) => {
                self.write_row(source.purse.into(), &Row { value: row.value - count, ..row }, host)?
            }
            Amount::Items(items) => {
                self.move_items((source.purse, &row), chunk_changes, -(items.len() as i64), host)?
            }
        }
        Ok(())
    }

    /// Applies `chunk_changes`, which add `item_difference` items to `purse`.
    #[inline(never)]
    fn move_items(
        &mut self,
        (purse, row): (PurseKey, &Row),
        chunk_changes: Vec<ChunkChange>,
        item_difference: i64,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        if purse.id == TREASURY && item_difference != 0 {
            count_issued_items((purse, row), -item_difference, host)?;
        }
        self.write_chunks((purse, row), chunk_changes, host)
    }

    /// Succeeds unless `amount` has items that could take the account of `purse` beyond its ledger bytes. A payout skips this.
    ///
    /// If `caller` is a token of that account, the limit is the token's, so that it cannot fill its account's quota.
    pub fn check_credit(
        &mut self,
        purse: PurseKey,
        amount: &Amount,
        caller: Owner,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        if amount.items().is_empty() || purse.id == TREASURY {
            return Ok(());
        }
        let row = self.get_purse_row(purse, host)?;
        let chunk_changes = plan_insertion((purse, row.value), iterate_ranges(amount.items()), &mut self.chunks, host)?;
        let chunk_count =
            row.value.saturating_add_signed(chunk_changes.iter().map(ChunkChange::get_count_change).sum());
        match chunk_count.saturating_sub(row.value.max(1)) {
            0 => Ok(()),
            added_count => {
                let owner = if caller.account == row.account() { caller } else { row.account().into() };
                owner.check_bytes(added_count * CHUNK_BYTES, host)
            }
        }
    }

    /// Adds to an open purse an amount that was debited before. No balance can overflow, because none exceeds the supply.
    #[inline]
    pub fn credit(&mut self, purse: PurseKey, amount: &Amount, host: &mut dyn Host) -> Result<(), StateError> {
        let row = self.get_purse_row(purse, host)?;
        match (amount, row.kind) {
            (&Amount::Units(count), RowKind::UnitPurse) => {
                self.write_row(purse.into(), &Row { value: row.value.saturating_add(count), ..row }, host)
            }
            (Amount::Items(items), RowKind::ItemPurse) => {
                let chunk_changes = plan_insertion((purse, row.value), iterate_ranges(items), &mut self.chunks, host)?;
                self.move_items((purse, &row), chunk_changes, items.len() as i64, host)
            }
            _ if amount.is_empty() => Ok(()),
            _ => Err(StateError(format!("a credit to purse {} of vat {} has the wrong type", purse.id, purse.vat))),
        }
    }

    /// Returns all or part of a debit to its purse, and to the limit of the spending facet unless that is closed or in a later period.
    #[inline]
    pub fn reverse_debit(&mut self, source: Access, amount: &Amount, host: &mut dyn Host) -> Result<(), StateError> {
        if let Some(facet) = source.facet_key()
            && let Some(row) = self.find_facet_row(facet, host)?
            && read_allowance((facet, &row), host)?.0 == source.period_index
        {
            self.write_row(facet.into(), &Row { value: row.value.saturating_add(amount.count()), ..row }, host)?;
        }
        self.credit(source.purse, amount, host)
    }

    pub fn read_balance(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Amount, Failure> {
        let row = self.get_purse_row(purse, host)?;
        if row.kind == RowKind::UnitPurse {
            return Ok(Amount::Units(row.value));
        }
        let (ranges, _) = read_ranges((purse, row.value), 0, MAX_ITEM_COUNT + 1, host)?;
        let is_small = ranges.iter().map(|range| range.count()).sum::<u128>() <= MAX_ITEM_COUNT as u128;
        require!(is_small, LimitExceeded, "the purse has over {MAX_ITEM_COUNT} items; use list_items");
        Ok(Amount::Items(ranges.into_iter().flat_map(|range| range.first..=range.last).collect()))
    }

    /// Returns a page of the ranges of the items of `purse`, from item `cursor` on.
    pub fn list_items(
        &mut self,
        purse: PurseKey,
        cursor: Option<u64>,
        host: &mut dyn Host,
    ) -> Result<Page<ItemRange>, StateError> {
        let row = self.get_purse_row(purse, host)?;
        let chunk_count = if row.kind == RowKind::ItemPurse { row.value } else { 0 };
        let (entries, next) = read_ranges((purse, chunk_count), cursor.unwrap_or(0), MAX_PAGE_ENTRY_COUNT, host)?;
        Ok(Page { entries, next })
    }
}

fn iterate_ranges(items: &[u64]) -> impl Iterator<Item = ItemRange> {
    let runs = items.chunk_by(|item, next_item| next_item.wrapping_sub(*item) == 1);
    runs.map(|run| ItemRange { first: run[0], last: run[run.len() - 1] })
}
