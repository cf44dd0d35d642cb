//! When a starting replica, which cannot trust its disk, may take part in Raft. The model checker runs this code too.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::replica_storage::{DiskId, LogPosition};
use serde::{Deserialize, Serialize};

use crate::fencing::{Epoch, EpochList};
use crate::lineage::{Comparison, Evidence};
use crate::membership::{MIN_VOTER_COUNT, Membership, WorkerList};

/// What a replica tells a rejoining peer, after it has fenced the peer's earlier incarnations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: LogPosition,
    pub membership: Membership,
    /// The last placement version that the group is known to have reached, or `None` if it may not have formed.
    pub reached_version: Option<u64>,
    /// The replica started empty and has not finished a rejoin, so its log proves nothing.
    pub is_incomplete: bool,
    /// `None` if the replica was discarded as damaged.
    pub disk: Option<DiskId>,
    /// The disks with which the reporter first saw its peers. An incomplete replica on such a disk never had any data.
    /// A reporter knows them even if its log is unreadable.
    pub first_disks: Vec<(WorkerId, DiskId)>,
    /// The highest epochs that the reporter knows of the group's members, itself included.
    pub epochs: EpochList,
    /// The highest epoch of the recipient that the reporter knew before the current process, if it cannot have forgotten one.
    pub previous_epoch: Option<Epoch>,
    /// The reporter's disk has stalled, so a crash would make it forget the fence.
    pub is_unsynced: bool,
    /// The reporter has started from a clean stop, whose record a stalled disk keeps.
    pub has_clean_stop: bool,
    pub evidence: Evidence,
    /// How the reporter's log relates to the evidence with which the recipient has started its rejoin.
    pub comparison: Comparison,
}

impl Report {
    /// Returns whether a crash could make the reporter forget the recipient's process, and then confirm an earlier stop of it.
    pub fn needs_permit(&self) -> bool {
        self.is_unsynced && self.has_clean_stop
    }

    /// Returns whether the process that sent this report as `reporter` is fenced, given that worker's `highest_epoch`.
    pub fn is_superseded(&self, reporter: WorkerId, highest_epoch: Option<Epoch>) -> bool {
        self.epochs.iter().any(|&(worker, epoch)| worker == reporter && Some(epoch) < highest_epoch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RejoinStep {
    /// Wait for reports, or newer reports, from these peers.
    Await(WorkerList),
    /// These replicas, which may have made a quorum, have lost their data or are declared lost. Wait for their disks.
    AwaitDisks(WorkerList),
    /// The log of this peer and the replica's own contradict each other.
    Forked(WorkerId),
    /// All replicas of a new group are empty. Each writes the same first entry.
    Form,
    /// Adopt `term`, and copy the log of `source` through `target`.
    Copy { term: u64, source: WorkerId, target: LogPosition },
    /// Adopt `term` as already voted in, and run Raft once that and the log are durable.
    Finish { term: u64 },
}

/// Returns the reports with which the first rejoin of a process starts. A process that is older than the group cannot have
/// forgotten any of it, so it may use the reports that its peers would have given at the creation, when all were empty.
pub fn list_initial_reports(id: WorkerId, epoch: Epoch, placement: &Placement) -> Vec<(WorkerId, Report)> {
    let is_founder = placement.is_founding_incarnation(id, epoch.0);
    let peers = placement.replicas.iter().filter(|&&peer| is_founder && peer != id);
    peers.map(|&peer| (peer, Report::default())).collect()
}

/// Decides from the replica's `own` state and the `reports` that its current incarnation has received.
pub fn decide_rejoin_step(
    id: WorkerId,
    own: &Report,
    reports: &[(WorkerId, Report)],
    placement: &Placement,
    is_lost: impl Fn(WorkerId) -> bool,
) -> RejoinStep {
    if let Some((peer, _)) = reports.iter().find(|(_, report)| report.comparison == Comparison::Forked) {
        return RejoinStep::Forked(*peer);
    }
    let (mut source, mut highest, mut term, mut reached_version) = (id, own, own.term, own.reached_version);
    for (peer, report) in reports {
        if report.last > highest.last {
            (source, highest) = (*peer, report);
        }
        term = term.max(report.term);
        reached_version = reached_version.max(report.reached_version);
    }
    let is_empty = highest.last.index == 0;
    let is_outdated = reached_version.is_some_and(|version| is_empty || precedes_version(&highest.membership, version));

    let mut awaited: WorkerList = highest.membership.electors().collect();
    // A sole survivor makes a learner a voter with no transitional step.
    let is_quorum_declared_lost = highest.membership.is_quorum_lost(&is_lost);
    if is_empty || is_outdated || is_quorum_declared_lost || highest.membership.find_sole_survivor(&is_lost) == Some(id)
    {
        awaited.extend_from_slice(&placement.replicas);
    }
    let find_report = |peer| reports.iter().find(|(reporter, _)| *reporter == peer).map(|(_, report)| report);
    awaited.retain(|&mut peer| peer != id && !is_lost(peer));
    awaited.sort_unstable();
    awaited.dedup();
    // One stalled disk blocks no rejoin, but the fence must be durable on some peer. A new group needs this disk's id to
    // be durable on every peer, since that may be the only trace of the group.
    let is_unsynced = |peer| find_report(peer).is_some_and(|report| report.is_unsynced);
    let needs_every_sync = own.is_incomplete && reached_version.is_none() || awaited.iter().copied().all(is_unsynced);
    awaited.retain(|&mut peer| find_report(peer).is_none() || needs_every_sync && is_unsynced(peer));
    // An empty disk has forgotten the epochs of its peers, and the other elector may be a superseded process. Its successor
    // has waited here too, so every member knows that one.
    if own.is_incomplete && highest.membership.electors().any(|elector| elector == id) {
        let is_missing = |&peer: &WorkerId| peer != id && !is_lost(peer) && find_report(peer).is_none();
        awaited.extend(highest.membership.learners().filter(is_missing));
        awaited.sort_unstable();
        awaited.dedup();
    }

    let electors: WorkerList =
        if is_empty { placement.replicas.iter().copied().collect() } else { highest.membership.electors().collect() };
    let witnesses = || reports.iter().map(|(_, report)| report).chain([own]);
    // A quorum can commit before the placement or the third replica shows that the group has formed.
    let may_be_forming = reached_version.is_none() && highest.last.index <= 1;
    let has_lost_data = |&peer: &WorkerId| {
        let report = if peer == id { Some(own) } else { find_report(peer) };
        let Some(report) = report.filter(|report| report.is_incomplete) else {
            return false;
        };
        let Some(disk) = report.disk else { return true };
        if let Some((_, founding_disk)) = placement.list_founding_disks().find(|(founder, _)| *founder == peer) {
            disk != founding_disk
        } else if may_be_forming {
            // If it had taken part on another disk, every peer would have seen that one first.
            witnesses().flat_map(|witness| &witness.first_disks).any(|first| first.0 == peer && first.1 != disk)
        } else {
            !witnesses().any(|witness| !witness.is_incomplete && witness.first_disks.contains(&(peer, disk)))
        }
    };
    let empty_electors: WorkerList = electors.iter().copied().filter(has_lost_data).collect();
    let lost_count = electors.iter().filter(|&peer| is_lost(*peer) && !empty_electors.contains(peer)).count();
    let has_lost_quorum = (is_empty || !is_outdated)
        && !empty_electors.is_empty()
        && empty_electors.len() + lost_count >= MIN_VOTER_COUNT
        && !is_injected(Defect::RejoinOfTwoEmptyDisks);

    if !awaited.is_empty() || is_outdated && !has_lost_quorum {
        RejoinStep::Await(awaited)
    } else if is_quorum_declared_lost && !is_outdated {
        RejoinStep::AwaitDisks(electors.into_iter().filter(|&peer| is_lost(peer)).collect())
    } else if has_lost_quorum {
        RejoinStep::AwaitDisks(empty_electors)
    } else if is_empty {
        RejoinStep::Form
    } else if source == id {
        RejoinStep::Finish { term }
    } else if highest.comparison == Comparison::LacksCommitted {
        RejoinStep::Forked(source)
    } else {
        RejoinStep::Copy { term, source, target: highest.last }
    }
}

/// Returns whether `membership` may name replicas that erased their data when the group reached `version`.
pub fn precedes_version(membership: &Membership, version: u64) -> bool {
    membership.placement_version < version
        || membership.placement_version == version && membership.electors().any(|id| !membership.target.contains(&id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_former_voter_that_erased_its_replica_and_was_placed_again() {
        let (id, former_voter) = (WorkerId(0), WorkerId(1));
        let placement = Placement { replicas: vec![id, former_voter], is_initialized: true, ..Placement::default() };
        let (last, membership) = (LogPosition { term: 1, index: 1 }, Membership::from_placement(&placement));
        let own = Report { term: 1, last, membership, reached_version: Some(0), ..Report::default() };
        let decide_step = |reached_version| {
            let reports = [(former_voter, Report { reached_version, ..Report::default() })];
            decide_rejoin_step(id, &own, &reports, &placement, |_| false)
        };
        assert_eq!(decide_step(Some(0)), RejoinStep::Finish { term: 1 });
        assert_eq!(decide_step(Some(2)), RejoinStep::Await(WorkerList::new()));
    }

    /// Worker 3 has replaced worker 2. Then their disks and those of the other replicas return to copies from before that move.
    #[test]
    fn logs_from_before_the_last_move_finish_no_rejoin() {
        let create_placement = |version, replicas: [u32; 3]| Placement {
            version,
            reached_version: version,
            replicas: replicas.map(WorkerId).into(),
            is_initialized: true,
            ..Placement::default()
        };
        let (old_placement, placement) = (create_placement(1, [0, 1, 2]), create_placement(2, [0, 1, 3]));
        let (last, membership) = (LogPosition { term: 1, index: 9 }, Membership::from_placement(&old_placement));
        let own = Report { term: 1, last, membership, reached_version: Some(placement.version), ..Report::default() };
        let empty = Report { is_incomplete: true, reached_version: own.reached_version, ..Report::default() };
        let reports = [(WorkerId(1), own.clone()), (WorkerId(2), own.clone()), (WorkerId(3), empty)];
        let step = decide_rejoin_step(WorkerId(0), &own, &reports, &placement, |_| false);
        assert_eq!(step, RejoinStep::Await(WorkerList::new()));
    }

    #[test]
    fn two_damaged_replicas_of_a_new_group_wait_for_their_files() {
        let replicas = Vec::from_iter((0..3).map(WorkerId));
        let placement = Placement { replicas: replicas.clone(), ..Placement::default() };
        let (last, membership) = (LogPosition { term: 1, index: 1 }, Membership::from_placement(&placement));
        let intact = Report { term: 1, last, membership, ..Report::default() };
        let damaged = Report { is_incomplete: true, disk: None, ..Report::default() };
        let reports = [(replicas[1], damaged.clone()), (replicas[2], intact)];
        let step = decide_rejoin_step(replicas[0], &damaged, &reports, &placement, |_| false);
        assert_eq!(step, RejoinStep::AwaitDisks(replicas[..2].into()));
    }
}
