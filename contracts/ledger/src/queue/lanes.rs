//! The order among waiting calls. Each is in several lanes, and can run once no lane has an earlier call.

use alloc::collections::{BTreeMap, BTreeSet};

use kenvat::rights::PurseId;
use kenvat::{Decode, Encode};

/// The sender of the lane that all callers share, and of a call that keeps no order with its sender's others.
pub const ANY_SENDER: u64 = 0;
/// In place of a purse: the calls that change the whole ledger, and those that wait for one.
pub const LEDGER_CHANGES: PurseId = u64::MAX;
/// In place of a purse: all calls of the sender.
pub const ALL_CALLS: PurseId = u64::MAX - 1;

/// A call passes the first stage before it is decoded, and the second one only in a ledger with a policy.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Stage {
    /// It waits for other partitions.
    #[default]
    Partitions,
    /// It waits for the policy too.
    Policy,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub enum CallKind {
    #[default]
    Ordinary,
    /// It follows all earlier calls of its sender, and precedes all later ones.
    LedgerChange,
    /// A `deposit` or `redeem` whose source is in another partition.
    RemoteDeposit,
    /// The debit of such a deposit, at its source.
    Pull,
}

/// What a call concerns.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[value(positional)]
pub struct Scope {
    pub stage: Stage,
    pub kind: CallKind,
    pub sender: u64,
    /// Whether it arrived while a ledger change of its sender was unfinished, and that one still is.
    pub follows_change: bool,
    /// The purse whose balance the call reads or debits.
    pub balance: Option<PurseId>,
    /// The purses that the call names. They can be in other partitions.
    pub purses: (Option<PurseId>, Option<PurseId>),
}

/// A purse and a sender.
pub type Lane = (Stage, PurseId, u64);

impl Scope {
    pub fn iterate_purses(&self) -> impl Iterator<Item = PurseId> + use<> {
        [self.purses.0, self.purses.1].into_iter().flatten()
    }

    /// Iterates over the lanes that the call is in.
    pub fn iterate_lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        let Self { stage, sender, .. } = *self;
        let changes = (self.kind == CallKind::LedgerChange || self.follows_change).then_some(LEDGER_CHANGES);
        let all_calls = (stage == Stage::Partitions).then_some(ALL_CALLS);
        let sender_lanes = self.iterate_purses().chain(changes).chain(all_calls).filter(move |_| sender != ANY_SENDER);
        let balance_lane = self.balance.map(|purse| (stage, purse, ANY_SENDER));
        sender_lanes.map(move |purse| (stage, purse, sender)).chain(balance_lane)
    }
}

/// The ids of the waiting calls, by lane.
#[derive(Default)]
pub struct Lanes(BTreeSet<(Lane, u64)>);

impl Lanes {
    pub fn insert_call(&mut self, lane: Lane, id: u64) {
        self.0.insert((lane, id));
    }

    pub fn remove_call(&mut self, lane: Lane, id: u64) {
        self.0.remove(&(lane, id));
    }

    /// Returns the oldest call of the first lane from `start` on.
    pub fn find_from(&self, start: Lane) -> Option<(Lane, u64)> {
        self.0.range((start, 0)..).next().copied()
    }

    pub fn find_oldest(&self, lane: Lane) -> Option<u64> {
        self.find_from(lane).filter(|(found_lane, _)| *found_lane == lane).map(|(_, id)| id)
    }

    pub fn has_earlier_call(&self, lane: Lane, id: u64) -> bool {
        self.find_oldest(lane).is_some_and(|oldest_id| oldest_id < id)
    }
}

/// Stands in a lane for a call that has started, and that another partition has yet to finish.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[value(positional)]
pub struct Lock {
    pub lane: Lane,
    /// Otherwise it admits the calls whose order nobody could observe.
    pub is_exclusive: bool,
}

/// How often each lock is held.
#[derive(Default)]
pub struct Locks(BTreeMap<Lock, u32>);

impl Locks {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_lock(&self, lane: Lane, is_exclusive: bool) -> bool {
        self.0.contains_key(&Lock { lane, is_exclusive })
    }

    pub fn acquire_lock(&mut self, lock: Lock) {
        *self.0.entry(lock).or_default() += 1;
    }

    pub fn release_lock(&mut self, lock: Lock) {
        if let Some(count) = self.0.remove(&lock).filter(|&count| count > 1) {
            self.0.insert(lock, count - 1);
        }
    }
}
