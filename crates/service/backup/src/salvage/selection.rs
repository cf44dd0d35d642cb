//! Chooses the copy of a shard from which a salvage continues.

use kenvat_protocol::WorkerId;
use kenvat_replication::membership::MIN_VOTER_COUNT;

use super::collect::{NodeCopy, ReplicaCopy};

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub copy: &'a NodeCopy,
    pub replica: &'a ReplicaCopy,
    /// Whether the operator has chosen this copy's side of any fork.
    pub is_preferred: bool,
    /// Whether the operator has said that the node's last directory is gone, so that this is an earlier snapshot.
    pub is_outdated: bool,
}

pub(super) struct Selection<'a> {
    pub replica: &'a ReplicaCopy,
    /// Whether enough replicas were read for one of them to have every committed entry.
    pub is_proven: bool,
    /// Whether another copy has committed entries that `replica` lacks.
    pub is_forked: bool,
}

/// The names of the copies on the side of the highest log, and of those that contradict it.
pub(super) struct Fork<'a>(pub [Vec<&'a str>; 2]);

impl Candidate<'_> {
    fn is_forked_from(&self, other: &Self) -> bool {
        self.replica.log.is_forked_from(&other.replica.log)
    }
}

/// Returns the highest log that agrees with the preferred ones, or `None` without candidates. Fails at a fork that those do
/// not decide.
pub(super) fn select_replica<'a>(candidates: &[Candidate<'a>]) -> Result<Option<Selection<'a>>, Fork<'a>> {
    let is_eligible = |candidate: &&Candidate| {
        candidate.is_preferred || !candidates.iter().any(|other| other.is_preferred && other.is_forked_from(candidate))
    };
    let eligible = candidates.iter().filter(is_eligible);
    let Some(highest) = eligible.clone().max_by_key(|candidate| candidate.replica.log.last) else { return Ok(None) };
    let (forked, agreeing): (Vec<&Candidate>, Vec<&Candidate>) =
        candidates.iter().partition(|other| other.is_forked_from(highest));
    if eligible.clone().any(|other| other.is_forked_from(highest)) {
        // A log from before the fork decides nothing.
        let deciding =
            agreeing.into_iter().filter(|candidate| forked.iter().any(|other| other.is_forked_from(candidate)));
        let list_names = |side: Vec<&Candidate<'a>>| side.iter().map(|candidate| &candidate.copy.name[..]).collect();
        return Err(Fork([list_names(deciding.collect()), list_names(forked)]));
    }
    // Every entry after this membership was committed by at least two of its electors.
    // A complete copy beside an incomplete one may be a snapshot from before the loss.
    let is_intact = |worker: WorkerId| {
        let is_current = |other: &Candidate| other.replica.log.is_complete && !other.is_outdated;
        agreeing.iter().any(|other| other.replica.worker == worker)
            && candidates.iter().filter(|other| other.replica.worker == worker).all(is_current)
    };
    let missing_count = highest.replica.log.membership.electors().filter(|&worker| !is_intact(worker)).count();
    Ok(Some(Selection {
        replica: highest.replica,
        is_proven: missing_count < MIN_VOTER_COUNT,
        is_forked: !forked.is_empty(),
    }))
}
