//! Checks that each call has a response of a kind that its operation permits.

use std::collections::BTreeSet;

use super::calls::Call;
use super::lifecycle::Interruptions;
use super::repeats::has_outcome;
use super::{Guarantee, Report};
use crate::history::{ContentionStep, DenialReason, Operation, Response};

/// Tells the client library's own refusals from the cluster's, for the counts only.
const LOCAL_REFUSAL_MESSAGE: &str = "the cluster is overloaded; retry later";

pub fn check_responses(calls: &[Call<'_>], may_disks_fill: bool, report: &mut Report) {
    let mut counters_with_small_quotas = BTreeSet::new();
    let interruptions = Interruptions::from_calls(calls);
    for call in calls {
        if let Some(cause) = interruptions.find_cause(call) {
            report.add_count(format!("calls {cause}"), 1);
            continue;
        }
        match (call.operation, call.response) {
            (_, None) => report.add_violation(Guarantee::Liveness, call, "the call was never answered"),
            (_, Some(Response::Rejected { message, .. })) if call.is_rejected_with("Overloaded") => {
                let origin = if message == LOCAL_REFUSAL_MESSAGE { "client" } else { "cluster" };
                report.add_count(format!("calls rejected as overloaded by the {origin}"), 1);
            }
            _ if may_disks_fill && is_explained_by_full_disk(call) => {
                report.add_count("calls refused for a nearly full disk", 1);
            }
            (Operation::LowerQuotas { counter }, Some(Response::Ok(_))) => {
                counters_with_small_quotas.insert(counter);
            }
            (Operation::Add { counter, .. }, _)
                if call.is_rejected_with("QuotaExceeded") && counters_with_small_quotas.contains(counter) =>
            {
                report.add_count("calls rejected at a quota", 1);
            }
            (Operation::VerifyHeap { .. }, Some(Response::Ok(mismatch_count))) => {
                report.add_count("heap verifications", 1);
                if *mismatch_count != 0 {
                    report.add_violation(Guarantee::Durability, call, "the heap differs from its checksums");
                }
            }
            (Operation::CountHostileActions { behavior }, Some(Response::Ok(_))) => {
                let action_count = call.read_integer("", report).unwrap_or(0);
                report.add_count(format!("hostile actions: {behavior}"), action_count);
            }
            (Operation::RotateAdminToken, Some(Response::Ok(_))) => {
                report.add_count("rotations of the administrator token", 1)
            }
            (Operation::Upgrade { is_defective: true, .. }, _) if call.is_failed_with("TurnFailed") => {
                report.add_count("upgrades: failed as expected", 1);
            }
            (Operation::Trap, _) if call.is_failed_with("TurnFailed") => {
                report.add_count("trapped turns", 1);
            }
            (Operation::Trap, _) => report.add_violation(Guarantee::ExactlyOnce, call, "the turn did not fail"),
            (
                Operation::Prepare { .. } | Operation::PollAdminToken | Operation::Unauthorized(_),
                Some(Response::Unavailable(_)),
            ) => {}
            (Operation::Unauthorized(reason), _) if is_refused(*reason, call) => {
                report.add_count(format!("refusals: {reason:?}"), 1);
            }
            (Operation::Unauthorized(_), _) => {
                report.add_violation(Guarantee::Authority, call, "the request was not refused for lack of authority");
            }
            (Operation::ProposeUnsafeSettlement { .. }, Some(Response::Ok(_))) => {
                report.add_violation(Guarantee::Atomicity, call, "the escrow accepted an unsafe settlement");
            }
            (Operation::ProposeUnsafeSettlement { .. }, Some(Response::Rejected { .. } | Response::Failed(_))) => {
                report.add_count("unsafe settlements refused", 1);
            }
            (_, Some(Response::Interrupted)) => {
                report.add_count("calls interrupted by a client crash", 1);
            }
            (Operation::PollExpiry | Operation::PollAdminToken | Operation::Cancel { .. }, _)
                if call.is_rejected_with("Forbidden") => {}
            (Operation::PollShard, _) if call.is_rejected_with("InvalidArgument") => {}
            // The checks of balances and swaps decide whether the ledger or the escrow had a reason.
            (
                Operation::Offer(_) | Operation::Settle { .. } | Operation::Transfer { .. },
                Some(Response::Rejected { .. } | Response::Failed(_)),
            ) => {}
            (Operation::Contend { step: ContentionStep::Transfer { .. }, .. }, Some(Response::Rejected { .. })) => {}
            (Operation::KeyedTransfer { .. } | Operation::Program(_), Some(Response::Rejected { .. }))
                if has_outcome(call) => {}
            (_, Some(Response::Ok(_))) => {}
            _ => report.add_violation(Guarantee::Liveness, call, "a valid call failed"),
        }
    }
}

/// Only new sessions, vats, keys and the like may be refused, and upgrades may fail. Saved inputs must wait instead.
fn is_explained_by_full_disk(call: &Call<'_>) -> bool {
    match (call.operation, call.response) {
        (Operation::Upgrade { .. }, Some(Response::Failed(message))) => message.contains("a disk is nearly full"),
        (
            Operation::Prepare { .. }
            | Operation::Upgrade { .. }
            | Operation::KeyedTransfer { .. }
            | Operation::Program(_),
            _,
        ) => call.is_rejected_with("QuotaExceeded"),
        _ => false,
    }
}

fn is_refused(reason: DenialReason, call: &Call<'_>) -> bool {
    use DenialReason::*;
    match reason {
        NeverGivenTarget | NeverGivenArgument | Dropped => call.is_rejected_with("InvalidReference"),
        Narrowed | Widened | NarrowedAndRelayed | NarrowedArgument | Expired | ReadOnlyFacet | UnknownToken
        | RevokedToken | RotatedToken | RotatedAdminToken => call.is_rejected_with("Forbidden"),
        ExceededSpendingLimit => call.is_rejected_with("InvalidArgument"),
        RotatedAdminRequest => call.is_rejected_with("Unauthorized"),
        RevokedFacet => call.is_rejected_with("Retired"),
        // A call in an ended session gets no reply. The final read of its counter shows that it had no effect.
        RevokedSession | RotatedSession | RotatedAdminSession | ClosedSession | WrongSessionKey => {
            matches!(call.response, Some(Response::SessionEnded(_) | Response::OutcomeUnknown(_)))
        }
    }
}
