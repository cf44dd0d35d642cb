//! Checks each random program against a sequential model of a ledger.
//!
//! A freeze and a revocation take effect at no single moment, so the refusals that they cause are checked against their
//! intervals. All other calls must have a [serial order](serial_order).

mod serial_order;
mod statements;

use serde_json::Value;

use super::calls::{Call, group_calls};
use super::repeats::has_outcome;
use super::swaps::{Receipt, parse_receipt};
use super::{Guarantee, Report};
use crate::history::{Action, MoveMethod, Operation, ProgramCall};

/// After 3 s, a setting can overtake its caller's calls, and be overtaken by them.
const MAX_ORDERED_SETTING_LATENCY_US: u64 = 2_000_000;

type Finding = (Guarantee, &'static str);

#[derive(Clone, Copy)]
struct Step<'a> {
    call: &'a Call<'a>,
    request: &'a ProgramCall,
}

struct Program<'a> {
    steps: Vec<Step<'a>>,
}

pub fn check_programs(calls: &[Call<'_>], report: &mut Report) {
    let find_program =
        |operation: &Operation| if let Operation::Program(request) = operation { Some(request.program) } else { None };
    for program_calls in group_calls(calls, find_program).into_values() {
        // Any other response is reported as such, and its call may have had an effect.
        if !program_calls.iter().all(|call| call.get_result().is_some() || call.is_rejected()) {
            continue;
        }
        let steps =
            program_calls.into_iter().filter(|call| has_outcome(call)).filter_map(|call| match call.operation {
                Operation::Program(request) => Some(Step { call, request }),
                _ => None,
            });
        let program = Program { steps: steps.collect() };
        for &step in &program.steps {
            match program.classify_step(step) {
                Ok(outcome) => report.add_count(format!("program calls: {outcome}"), 1),
                Err((guarantee, cause)) => report.add_violation(guarantee, step.call, cause),
            }
        }
        match serial_order::find_unexplained_step(&program) {
            None => report.add_count("programs with a serial order", 1),
            Some(step) => {
                report.add_violation(Guarantee::Order, step.call, "no serial order of its program reaches this answer");
            }
        }
    }
}

impl Step<'_> {
    fn action(&self) -> &Action {
        &self.request.action
    }

    fn is_successful(&self) -> bool {
        self.call.get_result().is_some()
    }

    /// Returns the purse that the call debits, reads or changes, and the one that it credits by itself.
    fn get_purses(&self) -> [Option<usize>; 2] {
        match *self.action() {
            Action::Move { source, destination, .. } => [Some(source), destination],
            Action::Offer { source: purse, .. }
            | Action::Cancel { source: purse, .. }
            | Action::ReadBalance { purse, .. }
            | Action::ReadStatement { purse }
            | Action::Revoke { purse, .. }
            | Action::ClosePurse { purse } => [Some(purse), None],
            Action::SetFrozen { purse, .. } => [purse, None],
            Action::ReadLimit | Action::CloseFacet => [Some(Action::FACET_PURSE), None],
            Action::Audit => [None, None],
        }
    }

    fn get_key(&self) -> Option<u64> {
        if let Action::Move { id, is_keyed: true, .. } = self.action() { Some(*id) } else { None }
    }

    fn uses_facet(&self) -> bool {
        matches!(
            self.action(),
            Action::Move { method: MoveMethod::Spend, .. } | Action::Offer { uses_facet: true, .. } | Action::ReadLimit
        )
    }

    /// Returns whether the call needs a reference from before the revocation of `purse`.
    fn uses_first_reference(&self, purse: usize) -> bool {
        let names_id =
            matches!(self.action(), Action::Move { method: MoveMethod::Seize, .. } | Action::SetFrozen { .. });
        let is_exempt = matches!(
            self.action(),
            Action::ReadBalance { is_renewed: true, .. }
                | Action::ReadStatement { .. }
                | Action::Revoke { .. }
                | Action::CloseFacet
        );
        !names_id && !is_exempt && self.get_purses().contains(&Some(purse))
    }

    /// Returns whether a freeze of `purse`, or of the ledger, refuses the call.
    fn is_stopped_by_freeze(&self, purse: Option<usize>) -> bool {
        match (self.action(), purse) {
            (Action::Move { .. } | Action::Offer { .. }, None) => true,
            (Action::Move { method: MoveMethod::Seize, .. }, _) => false,
            (Action::Move { .. } | Action::Offer { .. } | Action::ClosePurse { .. }, Some(_)) => {
                self.get_purses()[0] == purse
            }
            _ => false,
        }
    }

    /// Returns whether the answer shows the state of the first purse without the transfers that have only left it.
    fn waits_for_transfers(&self) -> bool {
        match self.action() {
            Action::Move { .. } | Action::Offer { .. } => !self.is_successful(),
            Action::SetFrozen { is_frozen, .. } => *is_frozen,
            _ => true,
        }
    }

    /// Returns whether `offer` is a later one of the same caller, and has paid the purse that this call debits, reads or changes.
    fn is_source_paid_by(&self, offer: Step<'_>) -> bool {
        matches!(*offer.action(), Action::Offer { destination, .. } if self.get_purses()[0] == Some(destination))
            && self.request.caller == offer.request.caller
            && self.call.request_line < offer.call.request_line
            && matches!(parse_receipt(offer.call), Some(Receipt::Paid { .. }))
    }

    /// A cancel can end an offer before its hold, and so before any check.
    fn may_be_unfunded(&self) -> bool {
        matches!(parse_receipt(self.call), Some(Receipt::Refunded { reason, .. }) if reason == "cancelled")
    }

    /// Returns whether the payout went to a new purse instead of the destination.
    fn is_diverted(&self) -> bool {
        let has_reason = |reason: &str| reason.starts_with("the destination is unusable");
        self.has_new_purse()
            || self.call.get_result().and_then(|receipt| receipt["reason"].as_str()).is_some_and(has_reason)
    }

    fn has_new_purse(&self) -> bool {
        self.call.get_result().is_some_and(|receipt| !receipt["purse"].is_null())
    }

    /// Returns whether the receipt of a diverted payout must not have its purse, if that is known.
    fn must_withhold_purse(&self) -> Option<bool> {
        if self.uses_facet() { self.request.has_wallet } else { Some(false) }
    }
}

impl<'a> Program<'a> {
    fn list_successes(&self) -> impl Iterator<Item = Step<'a>> {
        self.steps.iter().copied().filter(Step::is_successful)
    }

    /// Returns whether `first` must take effect before `second`. For an offer, that is its hold.
    fn is_ordered(&self, first: Step<'_>, second: Step<'_>) -> bool {
        let pair = [first, second];
        let is_unordered = |step: &Step<'_>| matches!(step.action(), Action::Revoke { .. } | Action::CloseFacet);
        let is_setting = |step: &Step<'_>| matches!(step.action(), Action::SetFrozen { purse: None, .. });
        let observes = |observer: Step<'_>, other: Step<'_>| {
            observer.waits_for_transfers() && other.get_purses().contains(&observer.get_purses()[0])
        };
        if first.call.response_line < second.call.request_line {
            true
        } else if first.call.request_line >= second.call.request_line
            || first.request.caller != second.request.caller
            || pair.iter().any(is_unordered)
        {
            false
        } else if pair.iter().any(is_setting) {
            pair.iter().all(|step| step.call.latency_us + step.call.clock_skew_us < MAX_ORDERED_SETTING_LATENCY_US)
        } else {
            // Another caller can see two pipelined transfers take effect in either order, and a repeat waits for nothing.
            let has_repeat = pair.iter().any(|&step| self.has_repeat(step));
            (!has_repeat && (observes(first, second) || observes(second, first))) || !self.has_concurrent_callers()
        }
    }

    /// Returns whether `step` must take effect before the payout of `offer`, because it reads or debits that offer's destination.
    fn precedes_payout(&self, step: Step<'_>, offer: Step<'_>) -> bool {
        step.is_source_paid_by(offer)
            && !matches!(step.action(), Action::Revoke { .. } | Action::CloseFacet)
            && !self.has_repeat(step)
            && (step.waits_for_transfers() || !self.has_concurrent_callers())
    }

    fn has_repeat(&self, step: Step<'_>) -> bool {
        step.get_key().is_some() && self.steps.iter().filter(|other| other.get_key() == step.get_key()).count() > 1
    }

    fn has_concurrent_callers(&self) -> bool {
        let overlaps = |first: &Step<'_>, second: &Step<'_>| {
            (first.call.request_line..first.call.response_line).contains(&second.call.request_line)
        };
        self.steps.iter().any(|first| {
            self.steps.iter().any(|second| first.request.caller != second.request.caller && overlaps(first, second))
        })
    }

    fn classify_step(&self, step: Step<'_>) -> Result<&'static str, Finding> {
        let is_repeat = |first: &Step<'_>| step.get_key().is_some() && first.get_key() == step.get_key();
        match step.call.get_result() {
            Some(_) if step.may_be_unfunded() => self.classify_result(step),
            Some(_) if step.request.is_vetoed => Err((Guarantee::Authority, "the policy vetoes the call")),
            Some(_) if self.list_revocations(step).any(|revocation| self.is_ordered(revocation, step)) => {
                Err((Guarantee::Authority, "a reference of the call had been revoked"))
            }
            Some(_) => self.classify_result(step),
            None if step.call.is_rejected_with("Retired") => self
                .may_be_retired(step)
                .then_some("refused as retired")
                .ok_or((Guarantee::Order, "no reference of the call had been revoked or closed")),
            None if self.may_be_refused_by_deletion(step) => Ok("refused during a deletion"),
            None if self.is_refused_as_invalid(step) => Ok("refused as invalid"),
            None if step.call.is_rejected_with("Forbidden") && step.request.is_vetoed => Ok("vetoed"),
            None if step.call.is_rejected_with("Forbidden") => {
                if self.list_successes().any(|first| is_repeat(&first) && self.is_ordered(first, step)) {
                    return Err((Guarantee::ExactlyOnce, "its key has another outcome"));
                }
                self.may_be_frozen(step).then_some("refused as frozen").ok_or((Guarantee::Order, "nothing was frozen"))
            }
            None => Err((Guarantee::Liveness, "a valid call failed")),
        }
    }

    fn classify_result(&self, step: Step<'_>) -> Result<&'static str, Finding> {
        let result = step.call.get_result().unwrap_or(&Value::Null);
        match *step.action() {
            Action::Offer { destination, ref amount, .. } => match parse_receipt(step.call) {
                Some(Receipt::Refunded { amount: refund, .. }) if refund == *amount => Ok("offers refunded"),
                Some(Receipt::Paid { amount: payout, change: None }) => {
                    let is_counterpart = |other: Step<'_>| {
                        other.call.request_line != step.call.request_line
                            && other.call.get_result().is_some_and(|other| other["settlement"] == result["settlement"])
                            && matches!(other.action(), Action::Offer { amount, .. } if *amount == payout)
                    };
                    if !self.list_successes().any(is_counterpart) {
                        return Err((Guarantee::Atomicity, "no paid offer gave the payout"));
                    }
                    self.classify_payout(step, destination)
                }
                _ => Err((Guarantee::Atomicity, "the receipt differs from the offer")),
            },
            Action::ReadStatement { purse } => statements::check_statement(self, purse, result).map(|()| "statements"),
            Action::Audit if !result["report"].is_null() => {
                let totals = ["purse_total", "hold_total"].map(|name| result["report"][name].as_u64().unwrap_or(0));
                (totals[0] + totals[1] == Action::SUPPLY_COUNT)
                    .then_some("audits")
                    .ok_or((Guarantee::Conservation, "the totals differ from the supply"))
            }
            Action::Move { method: MoveMethod::Seize, .. } => Ok("seizures"),
            Action::Move { method: MoveMethod::Spend, .. } => Ok("transfers within a limit"),
            Action::Move { .. } => Ok("other moves"),
            Action::ClosePurse { .. } => Ok("closed purses"),
            Action::Revoke { deletes_account: true, .. } => Ok("deleted accounts"),
            _ => Ok("others"),
        }
    }

    /// A revocation diverts the payouts of later offers only. A purse can be closed until the payout.
    fn classify_payout(&self, offer: Step<'_>, destination: usize) -> Result<&'static str, Finding> {
        let is_revocation =
            |step: &Step<'_>| matches!(*step.action(), Action::Revoke { purse, .. } if purse == destination);
        let revocation = self.list_successes().find(is_revocation);
        let closure = self.list_successes().find(|step| *step.action() == Action::ClosePurse { purse: destination });
        let has_cause =
            revocation.iter().chain(&closure).any(|cause| cause.call.request_line < offer.call.response_line);
        match offer.is_diverted() {
            true if offer.must_withhold_purse() == Some(offer.has_new_purse()) => Err(match offer.has_new_purse() {
                true => (Guarantee::Authority, "a wallet's facet got a full purse"),
                false => (Guarantee::Atomicity, "the receipt lacks its new purse"),
            }),
            true => has_cause.then_some("payouts diverted").ok_or((Guarantee::Atomicity, "the destination was usable")),
            false if revocation.is_some_and(|revocation| self.is_ordered(revocation, offer)) => {
                Err((Guarantee::Authority, "the destination had been revoked"))
            }
            false => Ok("offers paid"),
        }
    }

    fn list_revocations(&self, step: Step<'_>) -> impl Iterator<Item = Step<'a>> {
        self.list_successes().filter(move |other| match *other.action() {
            Action::Revoke { purse, .. } => step.uses_first_reference(purse),
            Action::CloseFacet => step.uses_facet(),
            _ => false,
        })
    }

    /// Returns whether only a balance, a limit or a closed purse can explain the refusal.
    fn is_refused_as_invalid(&self, step: Step<'_>) -> bool {
        match step.action() {
            _ if self.may_be_refused_by_deletion(step) => false,
            Action::ClosePurse { .. } => step.call.is_rejected_with("Forbidden") && !self.may_be_frozen(step),
            _ => step.call.is_rejected_with("InvalidArgument"),
        }
    }

    fn may_be_refused_by_deletion(&self, step: Step<'_>) -> bool {
        self.list_successes().any(|deletion| {
            let Action::Revoke { purse, deletes_account: true } = *deletion.action() else { return false };
            let is_disabled = step.is_stopped_by_freeze(Some(purse))
                && step.call.is_rejected_with("Forbidden")
                && !self.is_ordered(deletion, step);
            let is_closed =
                matches!(step.action(), Action::SetFrozen { .. } | Action::Move { method: MoveMethod::Seize, .. })
                    && step.get_purses()[0] == Some(purse)
                    && step.call.is_rejected_with("InvalidArgument");
            (is_disabled || is_closed) && deletion.call.request_line < step.call.response_line
        })
    }

    fn may_be_retired(&self, step: Step<'_>) -> bool {
        let is_destination =
            |purse| matches!(*step.action(), Action::Offer { destination, .. } if destination == purse);
        let other_causes = self.list_successes().filter(|other| match *other.action() {
            Action::Revoke { purse, deletes_account: false } => is_destination(purse),
            Action::ClosePurse { purse } | Action::Revoke { purse, deletes_account: true } => {
                is_destination(purse) || step.get_purses().contains(&Some(purse))
            }
            _ => false,
        });
        self.list_revocations(step).chain(other_causes).any(|cause| cause.call.request_line < step.call.response_line)
    }

    fn may_be_frozen(&self, step: Step<'_>) -> bool {
        self.list_successes().any(|freeze| {
            let Action::SetFrozen { purse, is_frozen: true } = *freeze.action() else { return false };
            let is_lifted_by = |other: Step<'_>| {
                *other.action() == Action::SetFrozen { purse, is_frozen: false }
                    && self.is_ordered(freeze, other)
                    && self.is_ordered(other, step)
            };
            step.is_stopped_by_freeze(purse)
                && !self.is_ordered(step, freeze)
                && !self.list_successes().any(is_lifted_by)
        })
    }
}
