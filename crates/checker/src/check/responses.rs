//! Checks that each call has a response of a kind that its operation permits.

use super::calls::Call;
use super::{Guarantee, Report};
use crate::history::{DenialReason, Operation, Response};

pub fn check_responses(calls: &[Call<'_>], report: &mut Report) {
    for call in calls {
        match (call.operation, call.response) {
            (_, None) => report.add_violation(Guarantee::Liveness, call, "the call was never answered"),
            _ if call.is_rejected_with("Overloaded") => report.add_count("calls rejected as overloaded", 1),
            (Operation::Prepare { .. } | Operation::Unauthorized(_), Some(Response::Unavailable(_))) => {}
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
            (Operation::PollExpiry | Operation::Cancel { .. }, _) if call.is_rejected_with("Forbidden") => {}
            // The check of balances decides whether the ledger had a reason.
            (
                Operation::Offer(_) | Operation::Transfer { .. },
                Some(Response::Rejected { .. } | Response::Failed(_)),
            ) => {}
            (_, Some(Response::Ok(_))) => {}
            _ => report.add_violation(Guarantee::Liveness, call, "a valid call failed"),
        }
    }
}

fn is_refused(reason: DenialReason, call: &Call<'_>) -> bool {
    use DenialReason::*;
    match reason {
        NeverGivenTarget | NeverGivenArgument | Dropped => call.is_rejected_with("InvalidReference"),
        Narrowed | Widened | NarrowedAndRelayed | NarrowedArgument | Expired | ReadOnlyFacet | UnknownToken
        | RevokedToken => call.is_rejected_with("Forbidden"),
        ExceededSpendingLimit => call.is_rejected_with("InvalidArgument"),
        RevokedFacet => call.is_rejected_with("Retired"),
        // A call in an ended session gets no reply. The final read of its counter shows that it had no effect.
        RevokedSession | ClosedSession | WrongSessionKey => {
            matches!(call.response, Some(Response::SessionEnded(_) | Response::OutcomeUnknown(_)))
        }
    }
}
