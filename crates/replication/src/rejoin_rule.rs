//! When a starting replica, which cannot trust its disk, may take part in Raft. The model checker runs this code too.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::LogPosition;
use serde::{Deserialize, Serialize};

use crate::membership::{Membership, WorkerList};

/// What a replica tells a rejoining peer, after it has fenced the peer's earlier incarnations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: LogPosition,
    pub membership: Membership,
    /// The last placement version that the group is known to have reached, or `None` if it may not have formed.
    pub reached_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RejoinStep {
    /// Wait for reports, or newer reports, from these peers.
    Await(WorkerList),
    /// All replicas of a new group are empty. Each writes the same first entry.
    Form,
    /// Adopt `term`, and copy the log of `source` through `target`.
    Copy { term: u64, source: WorkerId, target: LogPosition },
    /// Adopt `term` as already voted in, and run Raft once that and the log are durable.
    Finish { term: u64 },
}

/// Returns the reports with which the first rejoin of a process starts. A process that is older than the group cannot have
/// forgotten any of it, so it may use the reports that its peers would have given at the creation, when all were empty.
pub fn list_initial_reports(id: WorkerId, incarnation: u64, placement: &Placement) -> Vec<(WorkerId, Report)> {
    let is_founder = placement.is_founding_incarnation(id, incarnation);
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
    if is_empty || is_outdated || highest.membership.find_sole_survivor(&is_lost) == Some(id) {
        awaited.extend_from_slice(&placement.replicas);
    }
    let has_reported = |peer| reports.iter().any(|(reporter, _)| *reporter == peer);
    awaited.retain(|&mut peer| peer != id && !is_lost(peer) && !has_reported(peer));
    awaited.sort_unstable();
    awaited.dedup();

    if is_outdated || !awaited.is_empty() {
        RejoinStep::Await(awaited)
    } else if is_empty {
        RejoinStep::Form
    } else if source == id {
        RejoinStep::Finish { term }
    } else {
        RejoinStep::Copy { term, source, target: highest.last }
    }
}

/// Returns whether `membership` may name replicas that erased their data when the group reached `version`.
fn precedes_version(membership: &Membership, version: u64) -> bool {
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
        let own = Report { term: 1, last, membership, reached_version: Some(0) };
        let decide_step = |reached_version| {
            let reports = [(former_voter, Report { reached_version, ..Report::default() })];
            decide_rejoin_step(id, &own, &reports, &placement, |_| false)
        };
        assert_eq!(decide_step(Some(0)), RejoinStep::Finish { term: 1 });
        assert_eq!(decide_step(Some(2)), RejoinStep::Await(WorkerList::new()));
    }
}
