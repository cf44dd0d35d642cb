//! The durable timers of one vat.
//!
//! A contract's timers are bounded by its quota and are all in memory while it is resident. A system contract's are
//! unbounded, so only a window of the earliest ones is.
//!
//! The request for a `Continue` turn is stored as the timer [`Timer::CONTINUATION`], so it survives a failover or an eviction.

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

/// A timer's deadline and id.
type TimerIdentity = (u64, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    /// The position among the vat's timers. It is the time at which a contract has set the timer, if `deadline_us` had passed
    /// then, so that an endless chain of such timers starves no other. [`Timers::choose_due_us`] has the exception.
    pub due_us: u64,
    /// With `id`, identifies the timer.
    pub deadline_us: u64,
    pub id: u64,
}

impl Timer {
    const MAX: Self = Self::new(u64::MAX, u64::MAX);
    /// No contract can set or cancel a timer with this identity.
    pub const CONTINUATION: Self = Self { due_us: 0, ..Self::MAX };

    pub const fn new(deadline_us: u64, id: u64) -> Self {
        Self { due_us: deadline_us, deadline_us, id }
    }

    pub fn get_identity(self) -> TimerIdentity {
        (self.deadline_us, self.id)
    }

    fn to_key(self, vat: VatId) -> StateKey {
        StateKey::new(tables::TIMERS, [encode_vat(vat), self.deadline_us, self.id])
    }
}

struct UnwrittenChange {
    timer: Timer,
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
    /// The timers in `window` and `blocked` whose `due_us` differs from their deadline.
    reordered: BTreeMap<TimerIdentity, Timer>,
    unwritten: BTreeMap<TimerIdentity, UnwrittenChange>,
    /// The changes that a read of the state may not show yet.
    uncommitted: VecDeque<(BatchNumber, Timer, Option<AccountId>)>,
    /// The last result of [`Self::find_due_timer`].
    last_due_timer: Timer,
    /// The time at which the current run of overdue timers has begun, and how late the first was.
    catch_up_end_us: u64,
    catch_up_delay_us: u64,
}

impl Timers {
    /// Returns the timers of a vat that has none stored.
    pub fn new(vat: VatId) -> Self {
        let (window, blocked, reordered, unwritten, uncommitted, last_due_timer) = Default::default();
        Self {
            vat,
            window,
            window_end: None,
            blocked,
            reordered,
            unwritten,
            uncommitted,
            last_due_timer,
            catch_up_end_us: 0,
            catch_up_delay_us: 0,
        }
    }

    /// Adds a stored timer.
    pub fn load_timer(&mut self, key: StateKey, value: &[u8]) -> Result<(), StateError> {
        let (mut timer, mut reader) = (Timer::new(key.parts[1], key.parts[2]), Reader::new(value));
        let account = AccountId(reader.read_varint()?);
        if !reader.is_empty() {
            timer.due_us = reader.read_varint()?;
            self.reordered.insert(timer.get_identity(), timer);
        }
        self.window.insert(timer, account);
        Ok(())
    }

    /// Reads the earliest stored timers of a system contract.
    pub fn load_window(&mut self, state: &mut dyn StateReader) -> Result<(), StateError> {
        self.read_window(Timer::default(), state)
    }

    /// Returns the number of timers in memory, which for a contract is all of them. A continuation does not count.
    pub fn get_loaded_count(&self) -> usize {
        let has_continuation = self.reordered.contains_key(&Timer::CONTINUATION.get_identity());
        self.window.len() + self.blocked.len() - usize::from(has_continuation)
    }

    /// Returns whether a `Continue` turn is requested and not blocked.
    #[inline]
    pub fn has_continuation(&self) -> bool {
        !self.reordered.is_empty() && self.window.contains_key(&Timer::CONTINUATION)
    }

    #[inline]
    pub fn has_blocked_continuation(&self) -> bool {
        !self.blocked.is_empty() && self.blocked.contains_key(&Timer::CONTINUATION)
    }

    pub fn iter_loaded(&self) -> impl Iterator<Item = &Timer> {
        self.window.keys().chain(self.blocked.keys())
    }

    /// Returns the loaded timer with the identity of `timer`.
    pub fn find_loaded(&self, timer: Timer) -> Option<Timer> {
        let timer =
            self.reordered.get(&timer.get_identity()).copied().unwrap_or(Timer::new(timer.deadline_us, timer.id));
        (self.window.contains_key(&timer) || self.blocked.contains_key(&timer)).then_some(timer)
    }

    pub fn has_blocked_timers(&self) -> bool {
        !self.blocked.is_empty()
    }

    /// Returns a lower bound of the earliest deadline that is not blocked.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let due_us = self.window.keys().next().or(self.window_end.as_ref())?.due_us;
        Some(self.find_earliest_reordered().map_or(due_us, |(timer, _)| timer.deadline_us.min(due_us)))
    }

    /// After a reset of the shard's time, such a timer's deadline can have passed although its `due_us` has not.
    fn find_earliest_reordered(&self) -> Option<(&Timer, &AccountId)> {
        self.reordered.values().find_map(|timer| self.window.get_key_value(timer))
    }

    /// Sets `timer`, or cancels it if `account` is `None`.
    pub fn update_timer(&mut self, timer: Timer, account: Option<AccountId>) {
        let was_blocked = self.blocked.remove(&timer).is_some();
        let may_be_stored = self.update_window(timer, account) || was_blocked;
        if timer.due_us != timer.deadline_us {
            match account {
                Some(_) => self.reordered.insert(timer.get_identity(), timer),
                None => self.reordered.remove(&timer.get_identity()),
            };
        }
        let change =
            self.unwritten.entry(timer.get_identity()).or_insert(UnwrittenChange { timer, account, may_be_stored });
        (change.timer, change.account) = (timer, account);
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

    /// Returns the continuation, or else the first timer that is due at `time_us`.
    pub fn find_due_timer(
        &mut self,
        time_us: u64,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Timer, AccountId)>, StateError> {
        while let Some(start) = self.window_end.filter(|end| self.window.is_empty() && end.deadline_us <= time_us) {
            self.read_window(start, state)?;
        }
        let due_timer = (self.has_continuation().then_some((&Timer::CONTINUATION, &AccountId(0))))
            .or_else(|| self.window.first_key_value().filter(|(timer, _)| timer.due_us <= time_us))
            .or_else(|| self.find_earliest_reordered().filter(|(timer, _)| timer.deadline_us <= time_us));
        let due_timer = due_timer.map(|(timer, account)| (*timer, *account));
        if let Some((timer, _)) = due_timer.filter(|&(timer, _)| timer != Timer::CONTINUATION) {
            self.last_due_timer = timer;
            if timer.deadline_us > self.catch_up_end_us {
                (self.catch_up_end_us, self.catch_up_delay_us) = (time_us, time_us.saturating_sub(timer.deadline_us));
            }
        }
        Ok(due_timer)
    }

    /// Returns the [`Timer::due_us`] of a timer that the turn of the last due one sets at `time_us`.
    ///
    /// A periodic timer that is late keeps the positions of the periods that it had missed when it first fired, unless it falls behind
    /// to twice that delay. Such a chain would never catch up.
    pub fn choose_due_us(&self, deadline_us: u64, time_us: u64) -> u64 {
        let Timer { due_us, deadline_us: last_deadline_us, .. } = self.last_due_timer;
        let is_missed_period = due_us == last_deadline_us
            && last_deadline_us < deadline_us
            && deadline_us <= self.catch_up_end_us
            && time_us.saturating_sub(deadline_us) <= 2 * self.catch_up_delay_us;
        if is_missed_period { deadline_us } else { deadline_us.max(time_us) }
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
        let changes = uncommitted.chain(self.unwritten.values().map(|change| (change.timer, change.account)));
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
        while let Some((_, UnwrittenChange { timer, account, may_be_stored })) = self.unwritten.pop_first() {
            match account {
                Some(account) => {
                    write_varint(buffer, account.0);
                    if timer.due_us != timer.deadline_us {
                        write_varint(buffer, timer.due_us);
                    }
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
