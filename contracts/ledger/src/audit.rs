//! Recomputes the totals from the actual purses and holds, over many turns.
//!
//! The scan visits every position in order. A change behind it is added to its totals, and a change ahead of it is read
//! when the scan arrives, so the totals are exact when it ends.

use kenvat::IdMap;
use kenvat::rights::{Audit, AuditReport, PurseId};

use crate::LedgerState;
use crate::offers::OfferEntry;
use crate::purse_table::get_index;

/// The work of one call, in purses.
const STEP_BUDGET: usize = 2048;
/// The work of visiting a hold, in purses.
const HOLD_COST: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Position {
    /// A purse record: its units if `offer_position` is `None`, and then its holds.
    Record {
        index: u32,
        offer_position: Option<u64>,
    },
    Item {
        purse: PurseId,
        item: u64,
    },
}

impl Position {
    pub fn from_units(purse: PurseId) -> Self {
        Self::Record { index: get_index(purse), offer_position: None }
    }

    fn from_hold(index: u32, offer_key: u64) -> Self {
        Self::Record { index, offer_position: Some(IdMap::<OfferEntry>::get_position(offer_key)) }
    }
}

#[derive(Default)]
struct Totals {
    purse_total: i128,
    hold_total: i128,
    hold_count: i64,
}

#[derive(Default)]
pub struct AuditState {
    /// The first position that the current run has not visited, and the totals of all before it.
    scan: Option<(Position, Totals)>,
    pub completed_run_count: u64,
    last_report: Option<AuditReport>,
}

impl AuditState {
    #[inline(always)]
    fn get_affected_totals(&mut self, get_position: impl FnOnce() -> Position) -> Option<&mut Totals> {
        let (next_position, totals) = self.scan.as_mut()?;
        (get_position() < *next_position).then_some(totals)
    }

    #[inline(always)]
    pub fn record_purse_change(&mut self, get_position: impl FnOnce() -> Position, change: i128) {
        if let Some(totals) = self.get_affected_totals(get_position) {
            totals.purse_total += change;
        }
    }

    /// `sign` is 1 for a credit of the ascending `items`, and -1 for a debit.
    pub fn record_item_changes(&mut self, purse: PurseId, items: &[u64], sign: i8) {
        if let Some((next_position, totals)) = &mut self.scan {
            let visited_count = items.partition_point(|&item| Position::Item { purse, item } < *next_position);
            totals.purse_total += i128::from(sign) * visited_count as i128;
        }
    }

    /// `sign` is 1 for a new hold and -1 for a released one.
    #[inline(always)]
    pub fn record_hold_change(&mut self, purse: PurseId, offer_key: u64, count: u64, sign: i8) {
        if let Some(totals) = self.get_affected_totals(|| Position::from_hold(get_index(purse), offer_key)) {
            totals.hold_total += i128::from(sign) * i128::from(count);
            totals.hold_count += i64::from(sign);
        }
    }
}

impl LedgerState {
    /// Concurrent callers share one scan. Each gets the report of a run that started after its first call.
    pub fn advance_audit(&mut self, run: Option<u64>) -> Audit {
        let run = run.unwrap_or(self.audit.completed_run_count + 1 + u64::from(self.audit.scan.is_some()));
        if run > self.audit.completed_run_count || self.audit.last_report.is_none() {
            let (position, mut totals) = self.audit.scan.take().unwrap_or((Position::from_units(0), Totals::default()));
            let next_position = match position {
                Position::Record { index, offer_position } => {
                    self.scan_records(index, offer_position, &mut totals).or_else(|| self.scan_items(0, 0, &mut totals))
                }
                Position::Item { purse, item } => self.scan_items(purse, item, &mut totals),
            };
            match next_position {
                Some(position) => self.audit.scan = Some((position, totals)),
                None => self.complete_audit(&totals),
            }
        }
        Audit { run, report: self.audit.last_report.filter(|_| run <= self.audit.completed_run_count) }
    }

    /// Returns the position at which to continue, or `None` after the last record.
    fn scan_records(&self, mut index: u32, mut offer_position: Option<u64>, totals: &mut Totals) -> Option<Position> {
        let mut cost = 0;
        while cost < STEP_BUDGET {
            let record = self.purses.get_record(index)?;
            if offer_position.is_none() {
                totals.purse_total += i128::from(record.unit_count);
            }
            for (offer_key, entry) in record.offers.iter_from(offer_position.take().unwrap_or(0)) {
                if cost >= STEP_BUDGET {
                    return Some(Position::from_hold(index, offer_key));
                }
                if let OfferEntry::Held(hold) = entry {
                    totals.hold_total += i128::from(hold.amount.count());
                    totals.hold_count += 1;
                }
                cost += HOLD_COST;
            }
            (index, cost) = (index + 1, cost + 1);
        }
        Some(Position::Record { index, offer_position: None })
    }

    /// Returns the position at which to continue, or `None` after the last item.
    fn scan_items(&self, purse: PurseId, item: u64, totals: &mut Totals) -> Option<Position> {
        let mut ranges = self.items.iterate_from(purse, item);
        totals.purse_total += ranges.by_ref().take(STEP_BUDGET / 2).map(|(_, range)| range.count() as i128).sum::<i128>();
        ranges.next().map(|(purse, range)| Position::Item { purse, item: range.first })
    }

    fn complete_audit(&mut self, totals: &Totals) {
        let supply_total = self.options.supply.count();
        let (purse_total, hold_total) = (totals.purse_total as u128, totals.hold_total as u128);
        self.audit.completed_run_count += 1;
        self.audit.last_report = Some(AuditReport {
            is_balanced: purse_total.checked_add(hold_total) == Some(supply_total),
            supply_total,
            purse_total,
            hold_total,
            purse_count: self.purses.budget().total_usage().into(),
            hold_count: totals.hold_count as u64,
        });
    }
}
