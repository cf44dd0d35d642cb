//! The durable timers of one vat.
//!
//! A contract's timers are bounded by its quota and are all in memory while it is resident. A system contract's are
//! unbounded, so only a window of the earliest ones is.

use std::collections::{BTreeMap, VecDeque};

use kenvat_protocol::codec::{Reader, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, VatId, tables};
use kenvat_shard_state::is_system_contract;
use kenvat_shard_state::keys::scan_keys;

use super::batches::{BatchNumber, BatchTracker};
use super::keys::encode_vat;

/// The most timers that a system contract keeps in memory.
const WINDOW_TIMER_COUNT: usize = 16_384;
/// The most timers that one read adds to an empty window.
const READ_TIMER_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    pub deadline_us: u64,
    pub id: u64,
}

impl Timer {
    const MAX: Self = Self { deadline_us: u64::MAX, id: u64::MAX };

    fn to_key(self, vat: VatId) -> StateKey {
        StateKey::new(tables::TIMERS, [encode_vat(vat), self.deadline_us, self.id])
    }
}

struct UnwrittenChange {
    /// `None` if the timer is cancelled.
    account: Option<AccountId>,
    may_be_stored: bool,
}

pub struct Timers {
    vat: VatId,
    /// Every timer before `window_end` that is not blocked, with the account that is charged for it.
    window: BTreeMap<Timer, AccountId>,
    /// `None` if the window holds all timers.
    window_end: Option<Timer>,
    /// Timers whose turn failed and will be retried.
    blocked: BTreeMap<Timer, AccountId>,
    unwritten: BTreeMap<Timer, UnwrittenChange>,
    /// The changes that a read of the state may not show yet.
    uncommitted: VecDeque<(BatchNumber, Timer, Option<AccountId>)>,
}

impl Timers {
    /// Returns the timers of a vat that has none stored.
    pub fn new(vat: VatId) -> Self {
        let (window, blocked, unwritten, uncommitted) = Default::default();
        Self { vat, window, window_end: None, blocked, unwritten, uncommitted }
    }

    /// Adds a stored timer.
    pub fn load_timer(&mut self, key: StateKey, value: &[u8]) -> Result<(), StateError> {
        let timer = Timer { deadline_us: key.parts[1], id: key.parts[2] };
        self.window.insert(timer, AccountId(Reader::new(value).read_varint()?));
        Ok(())
    }

    /// Reads the earliest stored timers of a system contract.
    pub fn load_window(&mut self, state: &mut dyn StateReader) -> Result<(), StateError> {
        self.read_window(Timer::default(), state)
    }

    /// Returns the number of timers in memory, which for a contract is all of them.
    pub fn get_loaded_count(&self) -> usize {
        self.window.len() + self.blocked.len()
    }

    pub fn iter_loaded(&self) -> impl Iterator<Item = &Timer> {
        self.window.keys().chain(self.blocked.keys())
    }

    pub fn is_loaded(&self, timer: Timer) -> bool {
        self.window.contains_key(&timer) || self.blocked.contains_key(&timer)
    }

    pub fn has_blocked_timers(&self) -> bool {
        !self.blocked.is_empty()
    }

    /// Returns a lower bound of the earliest deadline that is not blocked.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.window.keys().next().or(self.window_end.as_ref()).map(|timer| timer.deadline_us)
    }

    /// Sets `timer`, or cancels it if `account` is `None`.
    pub fn update_timer(&mut self, timer: Timer, account: Option<AccountId>) {
        let was_blocked = self.blocked.remove(&timer).is_some();
        let may_be_stored = self.update_window(timer, account) || was_blocked;
        self.unwritten.entry(timer).or_insert(UnwrittenChange { account, may_be_stored }).account = account;
    }

    /// Returns false if `timer` was certainly not set before.
    fn update_window(&mut self, timer: Timer, account: Option<AccountId>) -> bool {
        if self.window_end.is_some_and(|window_end| timer >= window_end) {
            return true;
        }
        let Some(account) = account else { return self.window.remove(&timer).is_some() };
        let was_set = self.window.insert(timer, account).is_some();
        if self.window.len() > WINDOW_TIMER_COUNT && is_system_contract(self.vat) {
            self.shrink_window();
        }
        was_set
    }

    fn shrink_window(&mut self) {
        self.window_end = self.window.pop_last().map(|(timer, _)| timer);
    }

    /// Returns the earliest timer, if it is due at `time_us`.
    pub fn find_due_timer(
        &mut self,
        time_us: u64,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Timer, AccountId)>, StateError> {
        while let Some(start) = self.window_end.filter(|end| self.window.is_empty() && end.deadline_us <= time_us) {
            self.read_window(start, state)?;
        }
        let first = self.window.first_key_value().map(|(timer, account)| (*timer, *account));
        Ok(first.filter(|(timer, _)| timer.deadline_us <= time_us))
    }

    /// Fills the empty window with the timers from `start` on.
    fn read_window(&mut self, start: Timer, state: &mut dyn StateReader) -> Result<(), StateError> {
        let range = start.to_key(self.vat)..=Timer::MAX.to_key(self.vat);
        scan_keys(state, range, READ_TIMER_COUNT, |key, value| self.load_timer(key, value))?;
        self.window_end = None;
        if self.window.len() == READ_TIMER_COUNT {
            self.shrink_window();
        }
        let uncommitted = self.uncommitted.iter().map(|&(_, timer, account)| (timer, account));
        let changes = uncommitted.chain(self.unwritten.iter().map(|(timer, change)| (*timer, change.account)));
        for (timer, account) in changes.filter(|(timer, _)| *timer >= start).collect::<Vec<_>>() {
            self.update_window(timer, account);
        }
        Ok(())
    }

    /// Keeps `timer` set, but skips it until [`Self::unblock_timers`].
    pub fn block_timer(&mut self, timer: Timer) {
        self.blocked.extend(self.window.remove_entry(&timer));
    }

    pub fn unblock_timers(&mut self) {
        for (timer, account) in std::mem::take(&mut self.blocked) {
            self.update_window(timer, Some(account));
        }
    }

    /// Adds the net changes since the last call to `batch`. `buffer` is empty, and is left empty.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batches: &BatchTracker, buffer: &mut Vec<u8>) {
        while self.uncommitted.pop_front_if(|change| batches.is_committed(change.0)).is_some() {}
        while let Some((timer, UnwrittenChange { account, may_be_stored })) = self.unwritten.pop_first() {
            match account {
                Some(account) => {
                    write_varint(buffer, account.0);
                    batch.put(timer.to_key(self.vat), buffer);
                    buffer.clear();
                }
                None if may_be_stored => batch.delete(timer.to_key(self.vat)),
                None => continue,
            }
            if is_system_contract(self.vat) {
                self.uncommitted.push_back((batches.get_current(), timer, account));
            }
        }
    }
}
