//! The usage of each account, and of each of its contracts, in each hour.

use std::ops::ControlFlow;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{HOURLY_ACCOUNT_USAGE, HOURLY_VAT_USAGE, STORED_SIZES};
use kenvat_protocol::usage::{NO_VAT, OTHER_VATS, UsageCounters, UsageKey, UsageQuery};
use serde::{Deserialize, Serialize};

use crate::StateOverlay;

pub const ACCOUNT_RETENTION_HOURS: u64 = 400 * 24;
const VAT_RETENTION_HOURS: u64 = 100 * 24;
/// No quota counts the rows, so this bounds those of one account and hour.
pub const MAX_HOURLY_VAT_COUNT: u64 = 16_384;
/// The row of this hour has an account's usage in all hours.
const LIFETIME_HOUR: u64 = u64::MAX;
const MAX_PAGE_ROW_COUNT: usize = 8_192;
/// A page ends after the row with which it has read this many keys.
const MAX_READ_KEY_COUNT: usize = 16_384;
/// A new scan costs about as much as this many keys, so shorter runs of other hours are read through.
const SEEK_KEY_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct Row {
    counters: UsageCounters,
    /// In an account's row, how many of its contracts have a row of that hour.
    vat_count: u64,
}

fn create_row_key(table: u8, UsageKey { account, vat, hour }: UsageKey) -> StateKey {
    StateKey::new(table, [account, vat, hour])
}

fn create_lifetime_key(account: u64) -> StateKey {
    StateKey::new(HOURLY_ACCOUNT_USAGE, [account, NO_VAT, LIFETIME_HOUR])
}

pub fn read_lifetime_total(
    account: u64,
    overlay: &StateOverlay,
    state: &mut dyn StateReader,
) -> Result<UsageCounters, StateError> {
    Ok(overlay.read_record::<Row>(state, create_lifetime_key(account))?.unwrap_or_default().counters)
}

pub fn add_to_rows(
    key: UsageKey,
    counters: UsageCounters,
    overlay: &mut StateOverlay,
    state: &mut dyn StateReader,
) -> Result<(), StateError> {
    let account_key = create_row_key(HOURLY_ACCOUNT_USAGE, UsageKey { vat: NO_VAT, ..key });
    let mut account_row: Row = overlay.read_record(state, account_key)?.unwrap_or_default();
    let mut vat_key = create_row_key(HOURLY_VAT_USAGE, key);
    let mut vat_row: Option<Row> = overlay.read_record(state, vat_key)?;
    if vat_row.is_none() && key.vat != NO_VAT {
        if account_row.vat_count < MAX_HOURLY_VAT_COUNT {
            account_row.vat_count += 1;
        } else {
            vat_key = create_row_key(HOURLY_VAT_USAGE, UsageKey { vat: OTHER_VATS, ..key });
            vat_row = overlay.read_record(state, vat_key)?;
        }
    }
    let lifetime_row = Row { counters: read_lifetime_total(key.account, overlay, state)?, vat_count: 0 };
    for (key, mut row) in [
        (vat_key, vat_row.unwrap_or_default()),
        (account_key, account_row),
        (create_lifetime_key(key.account), lifetime_row),
    ] {
        row.counters += counters;
        overlay.put_record(key, &row);
    }
    Ok(())
}

/// Examines `row_count` rows from `start` on, and returns the key at which the next call continues.
pub fn delete_expired_rows(
    start: Option<StateKey>,
    mut row_count: usize,
    current_hour: u64,
    overlay: &mut StateOverlay,
    state: &mut dyn StateReader,
) -> Result<Option<StateKey>, StateError> {
    let start = start.unwrap_or(StateKey::new(HOURLY_ACCOUNT_USAGE, [0; 3]));
    let mut tables = [HOURLY_ACCOUNT_USAGE, HOURLY_VAT_USAGE, STORED_SIZES].into_iter();
    let mut next_key = tables.find(|&table| table > start.table).map(|table| StateKey::new(table, [0; 3]));
    let retention_hours = if start.table == HOURLY_VAT_USAGE { VAT_RETENTION_HOURS } else { ACCOUNT_RETENTION_HOURS };
    state.scan_range(start..=StateKey::new(start.table, [u64::MAX; 3]), &mut |key, _| {
        if row_count == 0 {
            next_key = Some(key);
            return ControlFlow::Break(());
        } else if key.parts[2] < current_hour.saturating_sub(retention_hours) {
            overlay.delete(key);
        }
        row_count -= 1;
        ControlFlow::Continue(())
    })?;
    Ok(next_key)
}

type Rows = Vec<(UsageKey, UsageCounters)>;

/// Also returns the key at which the next page starts.
pub fn read_page(query: &UsageQuery, state: &mut dyn StateReader) -> Result<(Rows, Option<UsageKey>), StateError> {
    let table = if query.is_by_vat { HOURLY_VAT_USAGE } else { HOURLY_ACCOUNT_USAGE };
    let (hours, period_hours) = (query.first_hour..query.end_hour, query.period_hours.max(1));
    let end = StateKey::new(table, [query.account.unwrap_or(u64::MAX), u64::MAX, u64::MAX]);
    let max_row_count = (query.max_row_count as usize).clamp(1, MAX_PAGE_ROW_COUNT);
    let (mut rows, mut read_count, mut next, mut result) = (Rows::new(), 0, None, Ok(()));
    let mut seek_key = Some(query.start.max(UsageKey { account: query.account.unwrap_or(0), ..UsageKey::default() }));
    while let Some(start) = seek_key.take().map(|key| create_row_key(table, key)).filter(|&start| start <= end) {
        let mut skipped_count = 0;
        state.scan_range(start..=end, &mut |StateKey { parts: [account, vat, hour], .. }, value| {
            let row_key = UsageKey { account, vat, hour: (hour - hour % period_hours).max(hours.start) };
            let is_continued = hours.contains(&hour) && rows.last().is_some_and(|(key, _)| *key == row_key);
            let is_full = rows.len() >= max_row_count || read_count >= MAX_READ_KEY_COUNT;
            read_count += 1;
            if !hours.contains(&hour) {
                skipped_count += 1;
                let next_vat = if hour < hours.start { vat } else { vat.saturating_add(1) };
                let next_key = UsageKey { account, vat: next_vat, hour: hours.start };
                if is_full {
                    next = Some(next_key);
                } else if skipped_count >= SEEK_KEY_COUNT {
                    (seek_key, read_count) = (Some(next_key), read_count + SEEK_KEY_COUNT);
                }
            } else if is_full && !is_continued {
                next = Some(row_key);
            } else {
                skipped_count = 0;
                rows.extend((!is_continued).then_some((row_key, UsageCounters::default())));
                result =
                    decode_value::<Row>(value).map(|row| rows.last_mut().expect("the row exists").1 += row.counters);
            }
            if next.is_none() && seek_key.is_none() && result.is_ok() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
    }
    result?;
    Ok((rows, next))
}
