//! A group's members, and the steps by which a leader changes them. The model checker runs this code too.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A quorum of two or more voters is at least two durable copies.
pub const MIN_VOTER_COUNT: usize = 2;

pub type WorkerList = SmallVec<[WorkerId; 4]>;

/// The content of a membership entry. A replica obeys the last one in its log, whether or not it is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub voters: WorkerList,
    /// A replica that does not vote, but did in the previous membership or may in the next. A rejoin needs its report.
    ///
    /// The entry that clears it after a demotion is the marker: it proves that the demotion is committed.
    pub transitional: Option<WorkerId>,
    /// The replicas of the placement. Those that are not voters are learners.
    pub target: WorkerList,
    pub placement_version: u64,
}

/// What a leader knows about a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberHealth {
    InSync,
    Lagging,
    /// It has stored everything that was committed when it returned, but stays behind the later entries.
    Slow,
    /// It has not responded for the demotion timeout, or is declared lost.
    Silent,
}

impl Membership {
    pub fn from_placement(placement: &Placement) -> Self {
        let target = WorkerList::from_slice(&placement.replicas);
        Self { voters: target.clone(), transitional: None, target, placement_version: placement.version }
    }

    /// Returns the voters and the transitional replica: all that may be part of a quorum.
    pub fn electors(&self) -> impl Iterator<Item = WorkerId> {
        self.voters.iter().copied().chain(self.transitional)
    }

    /// Returns the replicas that receive the log without voting.
    pub fn learners(&self) -> impl Iterator<Item = WorkerId> {
        let outgoing = self.transitional.filter(|id| !self.target.contains(id));
        self.target.iter().copied().filter(|id| !self.voters.contains(id)).chain(outgoing)
    }

    pub fn members(&self) -> impl Iterator<Item = WorkerId> {
        self.voters.iter().copied().chain(self.learners())
    }

    /// Returns the rank of `id` as a leader, where 0 is the best.
    pub fn get_preference(&self, id: WorkerId) -> usize {
        self.target.iter().position(|&member| member == id).unwrap_or(usize::MAX)
    }

    pub fn is_target_reached(&self) -> bool {
        self.learners().next().is_none() && self.voters.len() == self.target.len()
    }

    pub fn has_quorum(&self, is_counted: impl Fn(WorkerId) -> bool) -> bool {
        self.voters.iter().filter(|&&id| is_counted(id)).count() > self.voters.len() / 2
    }

    pub fn is_demotion_of(&self, id: WorkerId, previous: &Self) -> bool {
        self.transitional == Some(id) && previous.voters.contains(&id)
    }

    /// Returns the remaining one of two voters if the other is lost. It was part of every quorum.
    pub fn find_sole_survivor(&self, is_lost: impl Fn(WorkerId) -> bool) -> Option<WorkerId> {
        match *self.voters {
            [first, second] if is_lost(first) != is_lost(second) => Some(if is_lost(first) { second } else { first }),
            _ => None,
        }
    }

    /// Returns whether several electors are lost, and the other voters are no quorum.
    pub fn is_quorum_lost(&self, is_lost: impl Fn(WorkerId) -> bool) -> bool {
        self.electors().filter(|&id| is_lost(id)).count() >= MIN_VOTER_COUNT && !self.has_quorum(|id| !is_lost(id))
    }

    /// Returns this membership with the target of `placement`, unless the placement is stale.
    pub fn adopt_placement(&self, placement: &Placement) -> Option<Self> {
        (placement.version > self.placement_version).then(|| Self {
            voters: self.voters.clone(),
            transitional: self.transitional,
            ..Self::from_placement(placement)
        })
    }

    /// Returns the next step towards the target, which changes at most one voter and never removes `leader`.
    ///
    /// The leader may append it only after this membership and an entry of its own term are committed.
    pub fn plan_change(&self, leader: WorkerId, get_health: impl Fn(WorkerId) -> MemberHealth) -> Option<Self> {
        let is_in_sync = |id| id == leader || get_health(id) == MemberHealth::InSync;
        // A third voter leaves the quorum at two, so it delays no commit, and lets the group survive a failure.
        let is_promotable =
            |id| is_in_sync(id) || self.voters.len() == MIN_VOTER_COUNT && get_health(id) == MemberHealth::Slow;
        if let Some(id) = self.transitional {
            let mut next = Self { transitional: None, ..self.clone() };
            if self.target.contains(&id) && is_promotable(id) {
                next.voters.push(id);
            }
            return Some(next);
        }
        let has_surplus = self.voters.len() > self.target.len();
        let demotion = (self.voters.iter().copied())
            .filter(|&id| id != leader && self.voters.len() > MIN_VOTER_COUNT)
            .filter(|&id| get_health(id) == MemberHealth::Silent || has_surplus && !self.target.contains(&id))
            .min_by_key(|&id| get_health(id) != MemberHealth::Silent);
        let id = demotion.or_else(|| self.learners().find(|&id| !has_surplus && is_promotable(id)))?;
        let mut next = Self { transitional: Some(id), ..self.clone() };
        next.voters.retain(|voter| *voter != id);
        next.has_quorum(is_in_sync).then_some(next)
    }
}
