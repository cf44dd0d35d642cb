//! A group's members, and the steps by which a leader changes them. The model checker runs this code too.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::codec::{DecodeError, Reader, encode_value};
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
    /// Makes `voters` a joint configuration. It must stay the last field, which logs before version 0.4.0 lack.
    pub replacement: Option<Replacement>,
}

/// Two voters of which the first takes the place of the second. A quorum is a majority of the voters without either one.
/// A plain majority of four would need one of the two, which may be in the same zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    pub incoming: WorkerId,
    pub outgoing: WorkerId,
}

/// The stored form of a membership.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MembershipRecord {
    pub membership: Membership,
    /// The replicas that are no electors, but have been since the last membership that had reached its target. The control group
    /// keeps them placed, because no leader can have reported the end of their move. Release 0.4.0 ignores the list, and writes none.
    pub former_voters: WorkerList,
}

impl MembershipRecord {
    /// Returns the record of the membership `next`, which follows this one.
    pub fn create_next(&self, next: Membership) -> Self {
        let voters = self.former_voters.iter().copied().chain(self.membership.electors());
        let is_former = |&id: &WorkerId| !next.is_target_reached() && next.electors().all(|elector| elector != id);
        Self { former_voters: voters.filter(is_former).collect(), membership: next }
    }

    /// Omits the absent fields at the end, so that the replicas of a new group write the same first entry in every release.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = encode_value(&(&self.membership, &self.former_voters));
        if self.former_voters.is_empty() {
            encoded.truncate(encoded.len() - 1 - usize::from(self.membership.replacement.is_none()));
        }
        encoded
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(encoded);
        let (voters, transitional, target, placement_version) = reader.read_value()?;
        let replacement = if reader.is_empty() { None } else { reader.read_value()? };
        let former_voters = if reader.is_empty() { WorkerList::new() } else { reader.read_value()? };
        Ok(Self {
            membership: Membership { voters, transitional, target, placement_version, replacement },
            former_voters,
        })
    }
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
        Self { voters: target.clone(), target, placement_version: placement.version, ..Self::default() }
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
        let has_majority_without = |omitted: Option<WorkerId>| {
            let voters = self.voters.iter().filter(|&&id| Some(id) != omitted);
            voters.clone().filter(|&&id| is_counted(id)).count() > voters.count() / 2
        };
        has_majority_without(self.replacement.map(|pair| pair.outgoing))
            && self.replacement.is_none_or(|pair| has_majority_without(Some(pair.incoming)))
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
            replacement: self.replacement,
            ..Self::from_placement(placement)
        })
    }

    /// Returns the next step towards the target, which adds or removes at most one voter and never removes `leader`. No step
    /// gives a quorum to the voters of one failure domain, unless the target does.
    ///
    /// The leader may append it only after this membership and an entry of its own term are committed.
    pub fn plan_change(
        &self,
        leader: WorkerId,
        get_health: impl Fn(WorkerId) -> MemberHealth,
        get_domain: impl Fn(WorkerId) -> Option<usize>,
    ) -> Option<Self> {
        let planner = Planner { current: self, leader, get_health: &get_health, get_domain: &get_domain };
        if let Some(id) = self.transitional {
            let end_transition = || (!planner.is_returning(id)).then(|| Self { transitional: None, ..self.clone() });
            return planner.promote_learner(id).or_else(end_transition);
        }
        let demotion = self.replacement.map_or_else(|| planner.select_demotion(), |pair| planner.end_replacement(pair));
        let id = demotion.or_else(|| self.learners().find(|&id| planner.promote_learner(id).is_some()))?;
        let next = self.create_transition(id);
        next.has_quorum(|id| planner.is_in_sync(id)).then_some(next)
    }

    /// Returns the membership in which the former voter `id`, which is outgoing, receives the log again. It then becomes the third
    /// voter until its replacement has caught up. No membership may have reached its target since `id` was an elector.
    ///
    /// It returns `None` if [`Self::plan_change`] would undo the step, since the two would then alternate at every commit.
    pub fn plan_return(
        &self,
        id: WorkerId,
        leader: WorkerId,
        get_health: impl Fn(WorkerId) -> MemberHealth,
        get_domain: impl Fn(WorkerId) -> Option<usize>,
    ) -> Option<Self> {
        if !self.lacks_third_voter() || self.transitional.is_some() || self.members().any(|member| member == id) {
            return None;
        }
        let get_health = |member| if member == id { MemberHealth::InSync } else { get_health(member) };
        let planner = Planner { current: self, leader, get_health: &get_health, get_domain: &get_domain };
        (planner.promote_learner(id).is_some() && !planner.has_promotable_learner()).then(|| self.create_transition(id))
    }

    /// Returns the membership in which a learner takes the place of the lost one of two voters, beside the `survivor`.
    pub fn plan_recovery(
        &self,
        survivor: WorkerId,
        get_health: impl Fn(WorkerId) -> MemberHealth,
        get_domain: impl Fn(WorkerId) -> Option<usize>,
    ) -> Option<Self> {
        let planner = Planner { current: self, leader: survivor, get_health: &get_health, get_domain: &get_domain };
        let is_suitable = |&id: &WorkerId| planner.is_in_sync(id) && !planner.is_dominant(id, &[survivor, id]);
        let voters = WorkerList::from_slice(&[survivor, self.learners().find(is_suitable)?]);
        Some(Self { voters, transitional: None, ..self.clone() })
    }

    fn lacks_third_voter(&self) -> bool {
        self.voters.len() == MIN_VOTER_COUNT && self.target.len() > MIN_VOTER_COUNT
    }

    /// Returns the membership in which `id` is the transitional replica.
    fn create_transition(&self, id: WorkerId) -> Self {
        let voters = self.voters.iter().copied().filter(|&voter| voter != id).collect();
        Self { voters, transitional: Some(id), replacement: None, ..self.clone() }
    }
}

struct Planner<'a> {
    current: &'a Membership,
    leader: WorkerId,
    get_health: &'a dyn Fn(WorkerId) -> MemberHealth,
    get_domain: &'a dyn Fn(WorkerId) -> Option<usize>,
}

impl Planner<'_> {
    fn is_in_sync(&self, id: WorkerId) -> bool {
        id == self.leader || (self.get_health)(id) == MemberHealth::InSync
    }

    fn is_silent(&self, id: WorkerId) -> bool {
        id != self.leader && (self.get_health)(id) == MemberHealth::Silent
    }

    fn is_outgoing(&self, id: WorkerId) -> bool {
        !self.current.target.contains(&id)
    }

    fn shares_domain(&self, first: WorkerId, second: WorkerId) -> bool {
        (self.get_domain)(first).is_some_and(|domain| (self.get_domain)(second) == Some(domain))
    }

    fn count_in_domain(&self, id: WorkerId, members: &[WorkerId]) -> usize {
        members.iter().filter(|&&member| self.shares_domain(id, member)).count()
    }

    /// Returns whether the domain of `id` has most of `voters`, although it has not in the target.
    fn is_dominant(&self, id: WorkerId, voters: &[WorkerId]) -> bool {
        let has_majority = |members: &[WorkerId]| self.count_in_domain(id, members) > (members.len() / 2).max(1);
        has_majority(voters) && !has_majority(&self.current.target)
    }

    /// Like [`Self::is_dominant`], once the silent voters are demoted.
    fn becomes_dominant(&self, id: WorkerId, voters: &[WorkerId]) -> bool {
        self.is_dominant(id, &WorkerList::from_iter(voters.iter().copied().filter(|&voter| !self.is_silent(voter))))
    }

    /// Returns whether no domain would become dominant without the voter `id`. None of four voters in two domains can go.
    fn is_demotable(&self, id: WorkerId) -> bool {
        let (voters, remaining_voters) = (&self.current.voters, self.current.create_transition(id).voters);
        voters.iter().all(|&voter| !self.is_dominant(voter, &remaining_voters) || self.is_dominant(voter, voters))
    }

    /// Returns whether the transitional replica `id` is outgoing, and is catching up to become the third voter.
    fn is_returning(&self, id: WorkerId) -> bool {
        self.is_outgoing(id)
            && self.current.lacks_third_voter()
            && (self.get_health)(id) == MemberHealth::Lagging
            && !self.has_promotable_learner()
    }

    fn has_promotable_learner(&self) -> bool {
        self.current.learners().any(|learner| self.promote_learner(learner).is_some())
    }

    /// Returns the membership in which `id` votes, if it should.
    fn promote_learner(&self, id: WorkerId) -> Option<Membership> {
        let Membership { voters, target, .. } = self.current;
        // A third voter leaves the quorum at two, so it delays no commit, and lets the group survive a failure.
        let is_promotable =
            self.is_in_sync(id) || voters.len() == MIN_VOTER_COUNT && (self.get_health)(id) == MemberHealth::Slow;
        let awaits_demotion = voters.len() > target.len()
            && voters.iter().any(|&voter| self.is_outgoing(voter) && self.is_demotable(voter));
        let is_surplus = self.is_outgoing(id) && !self.current.lacks_third_voter();
        if is_surplus || !is_promotable || awaits_demotion || self.current.replacement.is_some() {
            return None;
        }
        let outgoing_voters =
            voters.iter().copied().filter(|&voter| voters.len() == target.len() && self.is_outgoing(voter));
        let outgoing = outgoing_voters.min_by_key(|&voter| (!self.shares_domain(voter, id), voter == self.leader));
        let replacement = outgoing.map(|outgoing| Replacement { incoming: id, outgoing });
        let mut next = Membership { transitional: None, replacement, ..self.current.clone() };
        next.voters.push(id);
        let final_voters = WorkerList::from_iter(next.voters.iter().copied().filter(|&voter| Some(voter) != outgoing));
        (!self.is_dominant(id, &final_voters) && !self.becomes_dominant(id, &final_voters)).then_some(next)
    }

    fn select_demotion(&self) -> Option<WorkerId> {
        let Membership { voters, target, .. } = self.current;
        let has_silent_voter = voters.iter().any(|&id| self.is_silent(id));
        // A leader calls this at every batch, and `is_demotable` is expensive.
        if !has_silent_voter && voters.len() <= target.len() {
            return None;
        }
        let followers = voters
            .iter()
            .copied()
            .filter(|&id| id != self.leader && voters.len() > MIN_VOTER_COUNT && self.is_demotable(id));
        let count_peers = |&id: &WorkerId| self.count_in_domain(id, voters);
        // Of five replicas in three zones, an outage can leave three, of which two share a zone.
        let keeps_quorum = |id| self.current.create_transition(id).has_quorum(|voter| !self.is_silent(voter));
        let is_in_excess =
            |&id: &WorkerId| !self.is_silent(id) && self.becomes_dominant(id, voters) && keeps_quorum(id);
        let silent = followers.clone().filter(|&id| self.is_silent(id));
        let surplus = followers.clone().filter(|&id| voters.len() > target.len() && self.is_outgoing(id));
        let excess_voter = followers.clone().find(is_in_excess).filter(|_| has_silent_voter);
        excess_voter.or_else(|| silent.rev().max_by_key(count_peers)).or_else(|| surplus.rev().max_by_key(count_peers))
    }

    /// Returns the voter whose demotion ends the joint configuration. The quorums after any other would not overlap with its own.
    fn end_replacement(&self, Replacement { incoming, outgoing }: Replacement) -> Option<WorkerId> {
        let has_surplus = self.current.voters.len() > self.current.target.len();
        let get_rank = |&id: &WorkerId| (!self.is_silent(id), !self.is_outgoing(id), id == self.leader);
        let mut pair = [incoming, outgoing];
        pair.sort_by_key(get_rank);
        // An outgoing leader hands over first.
        let awaits_handover = pair[0] == self.leader && has_surplus;
        pair.into_iter().find(|&id| id != self.leader && !awaits_handover)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Worker `n` is in zone `n % 3`.
    fn has_dominant_zone(voters: &[WorkerId]) -> bool {
        (0..3).any(|zone| voters.iter().filter(|id| id.0 % 3 == zone).count() > voters.len() / 2)
    }

    fn plan_step(membership: &Membership, leader: WorkerId, silent_mask: u32) -> Option<Membership> {
        let get_health =
            |id: WorkerId| if silent_mask >> id.0 & 1 == 1 { MemberHealth::Silent } else { MemberHealth::InSync };
        membership.plan_change(leader, get_health, |id| Some(id.0 as usize % 3))
    }

    /// Visits every membership that any leader reaches on six workers, with any silent ones and any changes of placement.
    #[test]
    fn no_step_gives_a_zone_a_quorum_and_every_membership_reaches_its_target() {
        let list_workers =
            |mask: u32| WorkerList::from_iter((0..6).filter(|index| mask >> index & 1 == 1).map(WorkerId));
        let targets = (0..64).map(list_workers).filter(|ids| [3, 5].contains(&ids.len()) && !has_dominant_zone(ids));
        let targets = Vec::from_iter(targets);
        let mut pending =
            vec![Membership { voters: targets[0].clone(), target: targets[0].clone(), ..Membership::default() }];
        let mut visited = HashSet::new();
        while let Some(mut membership) = pending.pop() {
            membership.voters.sort_unstable();
            if !visited.insert(membership.clone()) {
                continue;
            }
            assert!(!has_dominant_zone(&membership.voters), "{membership:?}");
            pending.extend(targets.iter().map(|target| Membership { target: target.clone(), ..membership.clone() }));
            for &leader in &membership.voters {
                pending.extend((0..64).filter_map(|silent_mask| plan_step(&membership, leader, silent_mask)));
                let (mut current, mut leader) = (membership.clone(), leader);
                for _ in 0..30 {
                    // Only a surplus makes an outgoing leader hand over.
                    let successor = current.voters.iter().find(|id| current.target.contains(id));
                    match (
                        plan_step(&current, leader, 0),
                        successor.filter(|_| current.voters.len() > current.target.len()),
                    ) {
                        (Some(next), _) => current = next,
                        (None, Some(&successor)) if !current.target.contains(&leader) => leader = successor,
                        (None, _) => break,
                    }
                }
                assert!(current.is_target_reached(), "{membership:?} ends at {current:?}, led by {leader}");
            }
        }
        assert!(visited.iter().any(|membership| membership.replacement.is_some() && membership.voters.len() == 6));
    }
}
