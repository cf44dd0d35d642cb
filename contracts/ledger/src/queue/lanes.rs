//! The order among waiting calls. Each is in several lanes, and can run once no lane has an earlier call.

use alloc::collections::{BTreeMap, BTreeSet};

use kenvat::rights::PurseId;
use kenvat::{Decode, Encode};

use crate::facets::{Epoch, Facet, get_epoch, get_purse_tag};

/// The sender of the lane that all callers share, and of a call that keeps no order with its sender's others.
pub const ANY_SENDER: u64 = 0;
/// In place of a sender: the calls that are not yet in the shared lane of their balance.
pub const DETACHED: u64 = 1;
/// In place of a sender: the calls of `replace_policy`. They name the treasury so that they end with the mint, but delay no other call.
pub const POLICY_REPLACEMENTS: u64 = 7;
/// In place of a purse: the calls that change the whole ledger, and those that wait for one.
pub const LEDGER_CHANGES: PurseId = u64::MAX;
/// In place of a purse: all calls of the sender.
pub const ALL_CALLS: PurseId = u64::MAX - 1;
/// In place of a purse: the calls of the sender that stop waiting after a timeout.
pub const URGENT_CALLS: PurseId = u64::MAX - 2;

/// The purses of another partition that have one [`get_purse_tag`], or all of them if the tag is 0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PurseGroup(pub u32, pub Epoch);

impl PurseGroup {
    /// In place of a purse: the calls that name a purse of the group.
    fn get_all_calls(self) -> PurseId {
        URGENT_CALLS - 1 - 2 * (u64::from(self.0) << Epoch::BITS | u64::from(self.1))
    }

    /// In place of a purse: each [`CallKind::FacetDeposit`] from the group, and the calls that wait for one.
    pub fn get_facet_deposits(self) -> PurseId {
        self.get_all_calls() - 1
    }
}

/// A call passes the first stage before it is decoded, and the second one only in a ledger with a policy.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Stage {
    /// It waits for other partitions.
    #[default]
    Partitions,
    /// It waits for the policy too.
    Policy,
    /// No call is in this stage. Its lanes have an offer key in place of the sender.
    Offers,
    /// No call is in this stage. Its lanes have a [`Scope::key_id`] in place of the purse.
    Keys,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub enum CallKind {
    #[default]
    Ordinary,
    /// It follows all earlier calls of its sender, and precedes all later ones.
    LedgerChange,
    /// A `deposit` or `redeem` whose source is in another partition.
    RemoteDeposit,
    /// The debit of such a deposit at its source, or a call of the policy. Calls of its purse may be waiting for its end.
    Pull,
    /// An `issue` by the policy. It is a pull that waits for no approval while the treasury covers it, since its reads would overtake it.
    PolicyIssue,
    /// A remote deposit from a spending facet. Only its partition knows its purse, so it keeps its order with all calls of
    /// its sender that name a purse of the [`PurseGroup`] with this tag. A facet that the code of 0.2.0 made has the tag 0.
    FacetDeposit(Epoch),
    /// The cancel of an offer, or the `close` of a spending facet.
    Cancel,
}

impl CallKind {
    pub fn is_pull(self) -> bool {
        matches!(self, Self::Pull | Self::PolicyIssue)
    }

    /// Returns whether the call must not depend on an unavailable partition.
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Cancel | Self::LedgerChange)
    }

    /// Returns the kind of a deposit whose source is object `source_object` of another partition.
    pub fn from_remote_source(source_object: u64) -> Self {
        if Facet::from_object(source_object) == Facet::Spending {
            Self::FacetDeposit(get_epoch(source_object))
        } else {
            Self::RemoteDeposit
        }
    }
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
    /// Whether it waits for a call that does not concern `balance`. The other callers of that purse then do not wait for it.
    pub is_detached: bool,
    /// The purses that the call names. They can be in other partitions.
    pub purses: (Option<PurseId>, Option<PurseId>),
    /// The partition of the second purse, unless that is this one.
    pub remote_partition: Option<u32>,
    /// Like `follows_change`, for a [`CallKind::FacetDeposit`] from each of [`Self::get_groups`].
    pub follows_facet_deposit: (bool, bool),
    /// The offer of the first purse that the call makes or cancels.
    pub offer_key: Option<u64>,
    /// The id of the record for the call's idempotency key. That record need not exist.
    pub key_id: Option<u64>,
}

/// A purse and a sender.
pub type Lane = (Stage, PurseId, u64);

/// Returns the lane of the calls with one idempotency key, which can use two neighboring records.
pub fn get_key_lane(record_id: u64) -> Lane {
    (Stage::Keys, record_id & !1, ANY_SENDER)
}

impl Scope {
    pub fn iterate_purses(&self) -> impl Iterator<Item = PurseId> + use<> {
        [self.purses.0, self.purses.1].into_iter().flatten()
    }

    /// Iterates over the lanes that the call is in.
    pub fn iterate_lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        let Self { stage, sender, .. } = *self;
        let changes = (self.kind == CallKind::LedgerChange || self.follows_change).then_some(LEDGER_CHANGES);
        let all_calls = (stage == Stage::Partitions).then_some(ALL_CALLS);
        let (own_group, follows) = (self.get_facet_group(), <[bool; 2]>::from(self.follows_facet_deposit));
        let group_lanes = self.get_groups().into_iter().zip(follows).flat_map(move |(group, is_follower)| {
            let facet_group = group.filter(|_| is_follower || group == own_group);
            [group.map(PurseGroup::get_all_calls), facet_group.map(PurseGroup::get_facet_deposits)]
        });
        let urgent_calls = self.kind.is_urgent().then_some(URGENT_CALLS);
        let groups = [changes, all_calls, urgent_calls].into_iter().chain(group_lanes);
        let sender_lanes = self.iterate_purses().chain(groups.flatten()).filter(move |_| sender != ANY_SENDER);
        sender_lanes
            .map(move |purse| (stage, purse, sender))
            .chain(self.get_balance_lane())
            .chain(self.get_offer_lane())
            .chain(self.key_id.map(get_key_lane))
    }

    /// Iterates over the lanes whose earlier calls the call waits for. It is in the others so that later calls can.
    pub fn iterate_awaited_lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        let kind = self.kind;
        let other_groups = self.get_other_groups().map(|group| group.map(PurseGroup::get_all_calls));
        self.iterate_lanes().filter(move |&(stage, purse, sender)| match purse {
            URGENT_CALLS => false,
            _ if sender == DETACHED && stage != Stage::Offers => false,
            ALL_CALLS => kind == CallKind::LedgerChange,
            _ => !other_groups.contains(&Some(purse)),
        })
    }

    pub fn get_balance_lane(&self) -> Option<Lane> {
        Some((self.stage, self.balance?, if self.is_detached { DETACHED } else { ANY_SENDER }))
    }

    pub fn get_offer_lane(&self) -> Option<Lane> {
        Some((Stage::Offers, self.purses.0?, self.offer_key?))
    }

    /// Returns the group from which the call is a [`CallKind::FacetDeposit`].
    fn get_facet_group(&self) -> Option<PurseGroup> {
        if let CallKind::FacetDeposit(tag) = self.kind { Some(PurseGroup(self.remote_partition?, tag)) } else { None }
    }

    /// Returns the groups that contain the second purse: its whole partition, and those with its tag.
    fn get_groups(&self) -> [Option<PurseGroup>; 2] {
        let tag = self.get_facet_group().map(|group| group.1).or(self.purses.1.map(get_purse_tag));
        [Some(0), tag.filter(|&tag| tag != 0)].map(|tag| Some(PurseGroup(self.remote_partition?, tag?)))
    }

    fn get_other_groups(&self) -> [Option<PurseGroup>; 2] {
        self.get_groups().map(|group| group.filter(|_| group != self.get_facet_group()))
    }

    /// Returns the lanes of the facet deposits that the call can follow, in the order of `follows_facet_deposit`.
    pub fn get_facet_lanes(&self) -> [Option<Lane>; 2] {
        self.get_other_groups().map(|group| Some((self.stage, group?.get_facet_deposits(), self.sender)))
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

    /// Returns the newest call of `lane` before `id`.
    pub fn find_predecessor(&self, lane: Lane, id: u64) -> Option<u64> {
        self.0.range((lane, 0)..(lane, id)).next_back().map(|&(_, id)| id)
    }

    pub fn find_successor(&self, lane: Lane, id: u64) -> Option<u64> {
        self.0.range((lane, id + 1)..=(lane, u64::MAX)).next().map(|&(_, id)| id)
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
