//! Recomputes the totals from the actual purses and holds, over many turns.
//!
//! The scan visits every position in order. A change behind it is added to its totals, and a change ahead of it is read
//! when the scan arrives, so the totals are exact when it ends, and stay so until they are taken.

use kenvat::rights::{Audit, AuditReport, PurseId, Supply};
use kenvat::{Decode, Encode, IdMap};

use crate::LedgerState;
use crate::offers::OfferEntry;
use crate::purse_table::get_index;

/// The work of one call, in purses.
const STEP_BUDGET: usize = 2048;
/// The work of visiting a hold, in purses.
const HOLD_COST: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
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
    End,
}

impl Position {
    pub fn from_units(purse: PurseId) -> Self {
        Self::Record { index: get_index(purse), offer_position: None }
    }

    fn from_hold(index: u32, offer_key: u64) -> Self {
        Self::Record { index, offer_position: Some(IdMap::<OfferEntry>::get_position(offer_key)) }
    }
}

/// Changes wrap around, so that an audit cannot fail the turn of a payout.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[value(positional)]
pub struct Totals {
    purse_total: u128,
    pub hold_total: u128,
    purse_count: u64,
    hold_count: u64,
}

impl Totals {
    pub fn add_totals(&mut self, other: &Self) {
        self.purse_total = self.purse_total.wrapping_add(other.purse_total);
        self.hold_total = self.hold_total.wrapping_add(other.hold_total);
        self.purse_count = self.purse_count.wrapping_add(other.purse_count);
        self.hold_count = self.hold_count.wrapping_add(other.hold_count);
    }
}

#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct AuditState {
    pub completed_run_count: u64,
    /// The first position that the current run has not visited, and the totals of all before it.
    scan: Option<(Position, Totals)>,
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
            totals.purse_total = totals.purse_total.wrapping_add_signed(change);
        }
    }

    /// `sign` is 1 for a credit of the ascending `items`, and -1 for a debit.
    pub fn record_item_changes(&mut self, purse: PurseId, items: &[u64], sign: i8) {
        if let Some((next_position, totals)) = &mut self.scan {
            let visited_count = items.partition_point(|&item| Position::Item { purse, item } < *next_position);
            totals.purse_total = totals.purse_total.wrapping_add_signed(i128::from(sign) * visited_count as i128);
        }
    }

    /// `sign` is 1 for a new hold and -1 for a released one.
    #[inline(always)]
    pub fn record_hold_change(&mut self, purse: PurseId, offer_key: u64, count: u64, sign: i8) {
        if let Some(totals) = self.get_affected_totals(|| Position::from_hold(get_index(purse), offer_key)) {
            totals.hold_total = totals.hold_total.wrapping_add_signed(i128::from(sign) * i128::from(count));
            totals.hold_count = totals.hold_count.wrapping_add_signed(sign.into());
        }
    }

    pub fn get_progress(&self, run: u64) -> Audit {
        Audit { run, report: self.last_report.filter(|_| run <= self.completed_run_count) }
    }

    pub fn complete_run(
        &mut self,
        supply: Supply,
        Totals { purse_total, hold_total, purse_count, hold_count }: Totals,
    ) {
        let supply_total = supply.count();
        let is_balanced = purse_total.checked_add(hold_total) == Some(supply_total);
        self.completed_run_count += 1;
        self.last_report =
            Some(AuditReport { is_balanced, supply_total, purse_total, hold_total, purse_count, hold_count });
    }
}

impl LedgerState {
    /// Concurrent callers share one scan. Each gets the report of a run that started after its first call.
    pub fn advance_audit(&mut self, run: Option<u64>) -> Audit {
        let run = run.unwrap_or(self.audit.completed_run_count + 1 + u64::from(self.audit.scan.is_some()));
        if self.audit.get_progress(run).report.is_none() && self.advance_scan() {
            let totals = self.take_scan_totals();
            self.audit.complete_run(self.options.supply, totals);
        }
        self.audit.get_progress(run)
    }

    /// Starts or continues the scan, and returns whether it is complete.
    pub fn advance_scan(&mut self) -> bool {
        let (position, mut totals) = self.audit.scan.take().unwrap_or((Position::from_units(0), Totals::default()));
        let next_position = match position {
            Position::Record { index, offer_position } => {
                self.scan_records(index, offer_position, &mut totals).or_else(|| self.scan_items(0, 0, &mut totals))
            }
            Position::Item { purse, item } => self.scan_items(purse, item, &mut totals),
            Position::End => None,
        };
        self.audit.scan = Some((next_position.unwrap_or(Position::End), totals));
        next_position.is_none()
    }

    /// Ends a complete scan.
    pub fn take_scan_totals(&mut self) -> Totals {
        let totals = self.audit.scan.take().map(|(_, totals)| totals).unwrap_or_default();
        Totals { purse_count: self.budget.total_usage().get_purse_count().into(), ..totals }
    }

    /// Returns the position at which to continue, or `None` after the last record.
    fn scan_records(&self, mut index: u32, mut offer_position: Option<u64>, totals: &mut Totals) -> Option<Position> {
        let mut cost = 0;
        while cost < STEP_BUDGET {
            let record = self.purses.get_record(index)?;
            if offer_position.is_none() {
                totals.purse_total += u128::from(record.unit_count);
            }
            for (offer_key, entry) in record.offers.iter_from(offer_position.take().unwrap_or(0)) {
                if cost >= STEP_BUDGET {
                    return Some(Position::from_hold(index, offer_key));
                }
                if let OfferEntry::Held(hold) = entry {
                    totals.hold_total += u128::from(hold.amount.count());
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
        totals.purse_total += ranges.by_ref().take(STEP_BUDGET / 2).map(|(_, range)| range.count()).sum::<u128>();
        ranges.next().map(|(purse, range)| Position::Item { purse, item: range.first })
    }
}
