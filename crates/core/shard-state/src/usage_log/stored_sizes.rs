//! Integrates each account's stored size over time. Only a change of the size writes anything, so an idle account has no rows.

use std::ops::ControlFlow;

use kenvat_protocol::AccountId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::STORED_SIZES;
use kenvat_protocol::usage::{HOUR_US, NO_VAT, UsageKey, UsageQuery};
use serde::{Deserialize, Serialize};

use super::rows::ACCOUNT_RETENTION_HOURS;
use crate::StateOverlay;

/// A change is recorded once it exceeds both this and the share [`MAX_ERROR_DIVISOR`] of the size. Every offer changes
/// the size a little.
const MAX_ERROR_BYTES: u64 = 4 << 10;
const MAX_ERROR_DIVISOR: u64 = 128;
const CURRENT_HOUR: u64 = u64::MAX;
/// Bounds the work for one page.
const MAX_STEP_COUNT: usize = 2_048;

/// An account has had `size_bytes` since `start_us`. The default is that of one that has never stored anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSize {
    size_bytes: u64,
    start_us: u64,
    /// The integral until `start_us`.
    earlier_byte_us: u128,
}

fn create_key(account: u64, hour: u64) -> StateKey {
    StateKey::new(STORED_SIZES, [account, NO_VAT, hour])
}

impl StoredSize {
    pub fn get_current_key(account: AccountId) -> StateKey {
        create_key(account.0, CURRENT_HOUR)
    }

    pub fn read_current(account: AccountId, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let value = state.read_value(Self::get_current_key(account))?;
        Ok(value.map(|value| decode_value(&value)).transpose()?.unwrap_or_default())
    }

    /// Returns false for the state of a release before 0.4.0.
    pub fn has_any_record(state: &mut dyn StateReader) -> Result<bool, StateError> {
        Ok(find_next_record(0, 0, state)?.is_some())
    }

    #[inline]
    pub fn record_size(&mut self, account: AccountId, size_bytes: u64, time_us: u64, batch: &mut WriteBatch) {
        let error_bytes = size_bytes.abs_diff(self.size_bytes);
        let is_first_or_last = size_bytes == 0 || *self == Self::default();
        if error_bytes == 0 || error_bytes <= MAX_ERROR_BYTES.max(size_bytes / MAX_ERROR_DIVISOR) && !is_first_or_last {
            return;
        }
        // The operator may have reset the time. The change is then dated at most an hour late, once `rewind_size` has run.
        let start_us = time_us.max(self.start_us);
        if *self == Self::default() || start_us / HOUR_US > self.start_us / HOUR_US {
            batch.put(create_key(account.0, start_us / HOUR_US), &encode_value(self));
        }
        *self = Self { size_bytes, start_us, earlier_byte_us: self.integrate_until(start_us) };
        batch.put(Self::get_current_key(account), &encode_value(self));
    }

    /// Forgets the changes in hours after that of `time_us`, which a reset of the time has undone. The caller then records the
    /// present size, and writes the returned keys' deletion and this value. All earlier changes must have committed.
    pub fn rewind_size(
        &mut self,
        account: AccountId,
        time_us: u64,
        state: &mut dyn StateReader,
    ) -> Result<Vec<StateKey>, StateError> {
        let range = create_key(account.0, time_us / HOUR_US + 1)..=create_key(account.0, CURRENT_HOUR - 1);
        let records = StateOverlay::default().scan_records::<Self>(state, range, usize::MAX)?;
        *self = records.first().map_or(*self, |&(_, size)| size);
        Ok(records.into_iter().map(|(key, _)| key).collect())
    }

    /// Returns the first account from `first` on that has a size, and whether that changed in an hour after that of `time_us`.
    pub fn find_next_account(
        first: AccountId,
        time_us: u64,
        state: &mut dyn StateReader,
    ) -> Result<Option<(AccountId, bool)>, StateError> {
        let Some((account, ..)) = find_next_record(first.0, 0, state)? else { return Ok(None) };
        let size = Self::read_current(AccountId(account), state)?;
        Ok(Some((AccountId(account), size.start_us / HOUR_US > time_us / HOUR_US)))
    }

    fn integrate_until(self, time_us: u64) -> u128 {
        self.earlier_byte_us + u128::from(self.size_bytes) * u128::from(time_us.saturating_sub(self.start_us))
    }
}

/// Returns the first record from that of `account` and `hour` on, with its own account and hour.
fn find_next_record(
    account: u64,
    hour: u64,
    state: &mut dyn StateReader,
) -> Result<Option<(u64, u64, StoredSize)>, StateError> {
    let mut record = None;
    state.scan_range(create_key(account, hour)..=create_key(u64::MAX, u64::MAX), &mut |key, value| {
        record = Some(decode_value(value).map(|size| (key.parts[0], key.parts[2], size)));
        ControlFlow::Break(())
    })?;
    Ok(record.transpose()?)
}

pub struct SizePage {
    /// The byte-hours of each account and period until `time_us`, unless they are zero.
    pub rows: Vec<(UsageKey, u64)>,
    pub next: Option<UsageKey>,
}

/// The first record at or after an hour describes the start of that hour. The integral is rounded down at both ends of a period,
/// so adjacent periods add up.
pub fn read_page(query: &UsageQuery, time_us: u64, state: &mut dyn StateReader) -> Result<SizePage, StateError> {
    let (current_hour, period_hours) = (time_us / HOUR_US, query.period_hours.max(1));
    let hours = query.first_hour.max(current_hour.saturating_sub(ACCOUNT_RETENTION_HOURS))
        ..query.end_hour.min(current_hour + 1);
    let get_byte_hours =
        |size: StoredSize, hour: u64| size.integrate_until(time_us.min(hour * HOUR_US)) / u128::from(HOUR_US);
    let start = query.start.max(UsageKey { account: query.account.unwrap_or(0), ..UsageKey::default() });
    let (mut account, mut hour) = (start.account, if start.vat == NO_VAT { start.hour } else { u64::MAX });
    let (mut rows, mut step_count) = (Vec::new(), 0);
    while !hours.is_empty() {
        if hour >= hours.end {
            let Some(next_account) = account.checked_add(1) else { break };
            (account, hour) = (next_account, 0);
        }
        hour = hour.max(hours.start);
        let Some((found_account, change_hour, size)) = find_next_record(account, hour, state)? else { break };
        if query.account.is_some_and(|selected| selected != found_account) {
            break;
        } else if found_account != account {
            (account, hour) = (found_account, 0);
            continue;
        }
        let period_start = hour - hour % period_hours;
        let key = UsageKey { account, vat: NO_VAT, hour: period_start.max(query.first_hour) };
        if step_count >= MAX_STEP_COUNT && key > start {
            return Ok(SizePage { rows, next: Some(key) });
        }
        step_count += 1;
        if size.size_bytes == 0 && change_hour > hour {
            hour = change_hour;
            continue;
        }
        let end_hour = period_start.saturating_add(period_hours).min(hours.end);
        let end_size = match find_next_record(account, end_hour, state)? {
            Some((found_account, _, end_size)) if found_account == account => end_size,
            _ => return Err(StateError(format!("account {account} has no current stored size"))),
        };
        let byte_hours = get_byte_hours(end_size, end_hour).saturating_sub(get_byte_hours(size, hour));
        rows.extend((byte_hours > 0).then(|| (key, byte_hours.try_into().unwrap_or(u64::MAX))));
        hour = end_hour;
    }
    Ok(SizePage { rows, next: None })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kenvat_protocol::state::MemoryState;
    use rand::{Rng, SeedableRng};

    use super::*;

    const FIRST_HOUR: u64 = 480_000;
    const MINUTE_US: u64 = HOUR_US / 60;
    const ALL_HOURS: UsageQuery = UsageQuery {
        account: None,
        is_by_vat: false,
        first_hour: 0,
        end_hour: u64::MAX,
        period_hours: 1,
        start: UsageKey { account: 0, vat: 0, hour: 0 },
        max_row_count: 1000,
        awaited_serial: None,
    };

    /// Reads the current size first, as a new leader would. Returns whether it has written anything.
    fn record_size(state: &mut MemoryState, account: u64, size_bytes: u64, time_us: u64) -> bool {
        let (mut size, mut batch) =
            (StoredSize::read_current(AccountId(account), state).unwrap(), WriteBatch::default());
        size.record_size(AccountId(account), size_bytes, time_us, &mut batch);
        let has_written = !batch.is_empty();
        state.apply_batch(&batch.into_bytes()).unwrap();
        has_written
    }

    fn read_rows(state: &mut MemoryState, mut query: UsageQuery, time_us: u64) -> BTreeMap<UsageKey, u64> {
        let mut rows = BTreeMap::new();
        loop {
            let page = read_page(&query, time_us, state).unwrap();
            page.rows.into_iter().for_each(|(key, byte_hours)| assert_eq!(rows.insert(key, byte_hours), None));
            let Some(next) = page.next else { return rows };
            query.start = next;
        }
    }

    #[test]
    fn every_period_has_the_sum_of_its_minutes() {
        let (mut state, mut rng) = (MemoryState::default(), rand::rngs::StdRng::seed_from_u64(1));
        let (mut sizes, mut hourly_sums) = ([0; 40], BTreeMap::<(u64, u64), u64>::new());
        let minutes = FIRST_HOUR * 60 + 7..(FIRST_HOUR + 200) * 60 + 30;
        for minute in minutes.clone() {
            for (account, size_bytes) in (1..).zip(&mut sizes) {
                if rng.random_ratio(1, 10 * account as u32) {
                    *size_bytes = rng.random_range(0..4) * 60_000;
                    record_size(&mut state, account, *size_bytes, minute * MINUTE_US);
                }
                *hourly_sums.entry((account, minute / 60)).or_default() += *size_bytes / 60;
            }
        }
        let (first_hour, end_hour) = (FIRST_HOUR + 5, FIRST_HOUR + 77);
        for query in [1, 24, u64::MAX].into_iter().flat_map(|period_hours| {
            let query = UsageQuery { period_hours, ..ALL_HOURS };
            [query, UsageQuery { first_hour, end_hour, ..query }, UsageQuery { account: Some(7), first_hour, ..query }]
        }) {
            let mut expected_rows = BTreeMap::new();
            for (&(account, hour), &sum) in hourly_sums.iter().filter(|(_, sum)| **sum > 0) {
                if (query.first_hour..query.end_hour).contains(&hour) && query.account.is_none_or(|id| id == account) {
                    let hour = (hour - hour % query.period_hours).max(query.first_hour);
                    *expected_rows.entry(UsageKey { account, vat: NO_VAT, hour }).or_default() += sum;
                }
            }
            assert_eq!(read_rows(&mut state, query, minutes.end * MINUTE_US), expected_rows, "{query:?}");
        }
    }

    #[test]
    fn small_changes_write_nothing_except_the_first_and_that_to_zero() {
        let mut state = MemoryState::default();
        let sizes = [100, 4_000, 0, 100, 0, 1 << 20, (1 << 20) + 8_000, (1 << 20) + 9_000];
        let writes = sizes.map(|size_bytes| record_size(&mut state, 1, size_bytes, FIRST_HOUR * HOUR_US));
        assert_eq!(writes, [true, false, true, false, false, true, false, true]);
    }

    #[test]
    fn time_that_is_reset_counts_once() {
        let mut state = MemoryState::default();
        for (size_bytes, hour) in [(10_000, 0), (20_000, 3), (30_000, 1)] {
            record_size(&mut state, 1, size_bytes, (FIRST_HOUR + hour) * HOUR_US);
        }
        let rows = read_rows(&mut state, ALL_HOURS, (FIRST_HOUR + 4) * HOUR_US);
        assert_eq!(Vec::from_iter(rows.into_values()), [10_000, 10_000, 10_000, 30_000]);
    }
}
