//! Counts what each account and contract uses in each hour, exactly, whichever leader runs the work.
//!
//! Each batch appends its own increments to a journal as one record, so they commit with its turns. A *fold* later adds a run of
//! records to the rows of hours, in bounded steps that each save their progress. Unless a reader waits, it *carries* the sums of the
//! current hour over into new records instead, so that a row is written about once. `journal/usage-counters.md` has the reasons.

mod fold;
pub mod invariants;
mod rows;
mod stored_sizes;
#[cfg(test)]
mod tests;

use kenvat_protocol::codec::{Reader, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::USAGE_JOURNAL;
use kenvat_protocol::usage::{HOUR_US, UsageAnswer, UsageCounters, UsageKey, UsageQuery};
use kenvat_protocol::{AccountId, HashMap, Role, VatId};
use serde::{Deserialize, Serialize};

use self::fold::Fold;
pub(crate) use self::stored_sizes::StoredSize;
use crate::StateOverlay;

/// A fold starts at this size of the journal. A larger one adds more increments to each row that it writes.
const FOLDED_BYTES: u64 = 4 << 20;
/// What a record counts besides its value, which bounds their number.
const RECORD_OVERHEAD_BYTES: u64 = 256;
const RETAINED_INCREMENT_COUNT: usize = 4096;
const PROGRESS_KEY: StateKey = StateKey::new(USAGE_JOURNAL, [0; 3]);
const TAIL_KEY: StateKey = StateKey::new(USAGE_JOURNAL, [1, 0, 0]);

/// Changes with each record.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Tail {
    next_serial: u64,
    /// The size of the records that no fold has taken.
    size_bytes: u64,
}

/// Changes with each step of a fold. The three serial numbers are in ascending order, and are equal between folds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Progress {
    /// The records before it have been deleted.
    first_serial: u64,
    /// The records before it are in the rows.
    folded_serial: u64,
    /// The end of the current fold's records.
    end_serial: u64,
    /// The current fold has added its sums through this key.
    last_folded_key: Option<UsageKey>,
    /// Where the search for expired rows continues.
    sweep_key: Option<StateKey>,
}

#[derive(Default)]
pub struct UsageLog {
    /// The increments of the open batch, each after its account and vat. A hash table would miss the cache for each.
    increments: Vec<((u64, u64), UsageCounters)>,
    tail: Tail,
    progress: Progress,
    fold: Fold,
    /// A reader waits for the records before it.
    awaited_serial: u64,
    /// No record from this serial number on has carried sums.
    carried_end_serial: u64,
    /// Each account's increments that are in no row yet. It is built when it is first needed.
    unfolded_totals: Option<HashMap<u64, UsageCounters>>,
}

fn create_record_key(serial: u64) -> StateKey {
    StateKey::new(USAGE_JOURNAL, [2, serial, 0])
}

/// Calls `visit` with each increment of a journal record.
fn decode_record(record: &[u8], mut visit: impl FnMut(UsageKey, UsageCounters)) -> Result<(), StateError> {
    let reader = &mut Reader::new(record);
    let (hour, mut account) = (reader.read_varint()?, 0_u64);
    while !reader.is_empty() {
        let ((account_difference, vat), counters): ((u64, u64), _) = reader.read_value()?;
        account = account.wrapping_add(account_difference);
        visit(UsageKey { account, vat, hour }, counters);
    }
    Ok(())
}

/// `increments` must be in the order of their accounts and vats.
#[inline]
fn encode_record(hour: u64, increments: impl Iterator<Item = ((u64, u64), UsageCounters)>, record: &mut Vec<u8>) {
    write_varint(record, hour);
    let mut previous_account = 0;
    for ((account, vat), UsageCounters { turn_count, fuel_used, written_bytes, cost_ns }) in increments {
        let account_difference = account - std::mem::replace(&mut previous_account, account);
        for value in [account_difference, vat, turn_count, fuel_used, written_bytes, cost_ns] {
            write_varint(record, value);
        }
    }
}

impl UsageLog {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let overlay = StateOverlay::default();
        let tail: Tail = overlay.read_record(state, TAIL_KEY)?.unwrap_or_default();
        Ok(Self {
            tail,
            carried_end_serial: tail.next_serial,
            progress: overlay.read_record(state, PROGRESS_KEY)?.unwrap_or_default(),
            ..Self::default()
        })
    }

    /// Counts work in the open batch. It ignores that of the system and of the operator.
    #[inline]
    pub fn add_usage(&mut self, account: AccountId, vat: u64, counters: UsageCounters) {
        if VatId(account.0).role() == Some(Role::Account) {
            match self.increments.last_mut() {
                Some((key, sum)) if *key == (account.0, vat) => *sum += counters,
                _ => self.increments.push(((account.0, vat), counters)),
            }
        }
    }

    /// Appends the increments since the last call. It must precede the writing of `overlay` to each batch.
    pub fn append_record(&mut self, time_us: u64, overlay: &mut StateOverlay) {
        if self.increments.is_empty() {
            return;
        }
        let mut record = Vec::with_capacity(8 + 20 * self.increments.len());
        self.increments.sort_unstable_by_key(|&(key, _)| key);
        let runs = self.increments.chunk_by(|(first_key, _), (second_key, _)| first_key == second_key);
        let sums = runs.map(|increments| {
            let (key @ (account, _), mut counters) = increments[0];
            increments[1..].iter().for_each(|&(_, increment)| counters += increment);
            self.unfolded_totals.iter_mut().for_each(|totals| *totals.entry(account).or_default() += counters);
            (key, counters)
        });
        encode_record(time_us / HOUR_US, sums, &mut record);
        self.increments.clear();
        self.increments.shrink_to(RETAINED_INCREMENT_COUNT);
        self.push_record(record, overlay);
    }

    fn push_record(&mut self, record: Vec<u8>, overlay: &mut StateOverlay) {
        self.tail.size_bytes += RECORD_OVERHEAD_BYTES + record.len() as u64;
        overlay.put_bytes(create_record_key(self.tail.next_serial), record.into());
        self.tail.next_serial += 1;
        overlay.put_record(TAIL_KEY, &self.tail);
    }

    /// Returns whether [`Self::run_step`] has work.
    pub fn is_step_due(&self) -> bool {
        let Progress { first_serial, end_serial, .. } = self.progress;
        first_serial < end_serial || end_serial < self.awaited_serial || self.tail.size_bytes >= FOLDED_BYTES
    }

    /// Returns whether a reader waits for records that are not in the rows yet.
    pub fn is_fold_awaited(&self) -> bool {
        self.progress.folded_serial < self.awaited_serial
    }

    /// Returns whether the journal grows faster than paced steps fold it.
    pub fn is_fold_overdue(&self) -> bool {
        self.tail.size_bytes >= 2 * FOLDED_BYTES
    }

    /// The caller must hold the answer until the open batch has committed.
    pub fn answer_query(
        &mut self,
        query: &UsageQuery,
        time_us: u64,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<UsageAnswer, StateError> {
        let awaited_serial = query.awaited_serial.unwrap_or_else(|| {
            self.append_record(time_us, overlay);
            u64::MAX
        });
        let awaited_serial = match awaited_serial.min(self.tail.next_serial) {
            0 => 0,
            // A leader that did not know of this reader may have carried its records.
            serial => serial.max(self.carried_end_serial),
        };
        // The rows are read from the committed state.
        let committed: Progress = StateOverlay::default().read_record(state, PROGRESS_KEY)?.unwrap_or_default();
        if awaited_serial <= committed.folded_serial {
            let ((rows, next), sizes) =
                (rows::read_page(query, state)?, stored_sizes::read_page(query, time_us, state)?);
            let next = next.into_iter().chain(sizes.next).min();
            return Ok(UsageAnswer::Page { rows, stored_byte_hours: sizes.rows, next });
        }
        self.awaited_serial = self.awaited_serial.max(awaited_serial);
        Ok(UsageAnswer::Pending { awaited_serial })
    }

    /// Returns all that `account` has ever used on this shard. The caller must hold it until the open batch has committed.
    pub fn read_total(
        &mut self,
        account: AccountId,
        time_us: u64,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<UsageCounters, StateError> {
        self.append_record(time_us, overlay);
        let mut total = rows::read_lifetime_total(account.0, overlay, state)?;
        if self.unfolded_totals.is_none() {
            self.unfolded_totals = Some(self.sum_unfolded_records(overlay, state)?);
        }
        total += self.unfolded_totals.as_ref().and_then(|totals| totals.get(&account.0)).copied().unwrap_or_default();
        Ok(total)
    }

    fn sum_unfolded_records(
        &self,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<HashMap<u64, UsageCounters>, StateError> {
        let (Progress { folded_serial, end_serial, last_folded_key, .. }, mut totals) =
            (self.progress, HashMap::default());
        for (record_key, record) in
            overlay.scan_bytes(state, create_record_key(folded_serial)..=create_record_key(u64::MAX), usize::MAX)?
        {
            decode_record(&record, |key, counters| {
                if record_key.parts[1] >= end_serial || Some(key) > last_folded_key {
                    *totals.entry(key.account).or_default() += counters;
                }
            })?;
        }
        Ok(totals)
    }
}
