//! When a rejoin may finish although an elector is absent. See "Resuming without a replica" in `docs/internals/replication.md`.
//! The model checker runs this code too.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;

use crate::fencing::Epoch;
use crate::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};

/// From this many voters, two rejoins of one replica that each omit a peer have another peer in common.
const MIN_SELF_WITNESSING_VOTER_COUNT: usize = 4;

/// Why a replica's disk has forgotten nothing.
#[derive(Clone, Copy)]
pub enum Attestation<'a> {
    /// The operator says so, and has named the absent workers.
    Operator { is_absent: &'a dyn Fn(WorkerId) -> bool },
    /// The log is exactly as the process with `epoch` has left it for good. With `is_recorded`, the control group has
    /// committed that no later process has finished a rejoin by this rule.
    CleanStop { epoch: Epoch, is_recorded: bool },
}

/// Returns the step that `attestation` permits, if [`decide_rejoin_step`] awaits only peers that the group can do without.
pub fn decide_resume_step(
    id: WorkerId,
    own: &Report,
    reports: &[(WorkerId, Report)],
    placement: &Placement,
    is_lost: impl Fn(WorkerId) -> bool,
    attestation: Attestation<'_>,
) -> Option<RejoinStep> {
    let RejoinStep::Await(absent_peers) = decide_rejoin_step(id, own, reports, placement, &is_lost) else {
        return None;
    };
    let find_report = |peer| reports.iter().find(|(reporter, _)| *reporter == peer).map(|(_, report)| report);
    let highest = reports.iter().map(|(_, report)| report).chain([own]).max_by_key(|report| report.last)?;
    let is_omitted = |peer| is_lost(peer) || absent_peers.contains(&peer);
    let is_attested = match attestation {
        Attestation::Operator { is_absent } => absent_peers.iter().all(|&peer| is_absent(peer)),
        Attestation::CleanStop { epoch, is_recorded } => {
            let membership = &own.membership;
            // A later process that has rejoined by the ordinary rule has met every voter of this membership.
            let confirms_epoch = |&peer: &WorkerId| {
                peer == id
                    || absent_peers[..] == [peer]
                    || find_report(peer).is_some_and(|report| report.previous_epoch == Some(epoch))
            };
            highest.membership == *membership
                && (membership.transitional, membership.replacement) == (None, None)
                && membership.voters.contains(&id)
                && membership.voters.iter().all(confirms_epoch)
                && (is_recorded || membership.voters.len() >= MIN_SELF_WITNESSING_VOTER_COUNT)
        }
    };
    let is_permitted = is_attested
        && !own.is_incomplete
        && absent_peers.iter().all(|&peer| find_report(peer).is_none())
        && highest.membership.has_quorum(|voter| !is_omitted(voter));
    let step = is_permitted.then(|| decide_rejoin_step(id, own, reports, placement, is_omitted))?;
    matches!(step, RejoinStep::Copy { .. } | RejoinStep::Finish { .. }).then_some(step)
}
