//! Checks the receipts of each swap against each other and against the offers.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::calls::{Call, group_calls};
use super::{Guarantee, Report};
use crate::history::{AgentKind, Amount, Offer, Operation, PurseName, Response};

/// How much earlier than its timeout an offer may expire, because a new leader's clock is ahead. An injected
/// skew adds to it.
pub const MAX_CLOCK_SKEW_US: u64 = 1_000_000;

#[derive(Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Receipt {
    Paid { amount: Amount, change: Option<Amount> },
    Refunded { amount: Amount, reason: String },
}

pub fn parse_receipt(call: &Call<'_>) -> Option<Receipt> {
    Receipt::deserialize(call.get_result()?).ok()
}

pub fn check_swaps(calls: &[Call<'_>], report: &mut Report) {
    let groups = group_calls(calls, |operation| match operation {
        Operation::Offer(Offer { swap, .. }) | Operation::Cancel { swap, .. } | Operation::Settle { swap, .. } => {
            Some(*swap)
        }
        _ => None,
    });
    for swap_calls in groups.values() {
        for call in swap_calls {
            let (name, result) = match call.operation {
                Operation::Offer(offer) => ("offers", classify_offer(call, offer, swap_calls)),
                Operation::Settle { fees, .. } => {
                    ("three-party settlements", classify_settlement(call, fees, swap_calls))
                }
                _ => continue,
            };
            match result {
                Ok(outcome) => report.add_count(format!("{name}: {outcome}"), 1),
                Err(cause) => report.add_violation(Guarantee::Atomicity, call, cause),
            }
        }
    }
}

/// Returns the name of the outcome, or why it is impossible.
fn classify_offer(call: &Call<'_>, offer: &Offer, swap_calls: &[&Call<'_>]) -> Result<&'static str, &'static str> {
    let cancel = swap_calls
        .iter()
        .find(|other| matches!(other.operation, Operation::Cancel { source, .. } if *source == offer.source));
    if offer.is_cancellable && cancel.is_some_and(|cancel| cancel.is_rejected_with("Forbidden")) {
        return Err("the cancel of a cancellable offer was forbidden");
    }
    let is_cancelled = cancel.is_some_and(|cancel| cancel.request_line < call.response_line && !cancel.is_rejected());
    match parse_receipt(call) {
        None if call.get_result().is_some() => Err("the result is no receipt"),
        None if call.response.is_none() => Ok("unanswered"),
        None => Ok(if offer.is_vetoed { "vetoed" } else { "refused" }),
        Some(Receipt::Paid { .. }) if offer.is_vetoed => Err("an offer that the policy vetoes was paid"),
        Some(Receipt::Paid { amount, change }) => check_payout(offer, &amount, change.is_some(), swap_calls)
            .map(|()| if is_cancelled { "paid despite a cancel" } else { "paid" }),
        Some(Receipt::Refunded { amount, .. }) if amount != offer.give => Err("the refund differs from `give`"),
        Some(Receipt::Refunded { reason, .. }) => match reason.split(':').next() {
            Some("cancelled") if is_cancelled => Ok("cancelled"),
            _ if offer.is_vetoed => Err("an offer that the policy vetoes reached the escrow"),
            Some("expired") if call.latency_us + call.clock_skew_us + MAX_CLOCK_SKEW_US >= offer.timeout_us => {
                Ok("expired")
            }
            _ if reason == "rejected: guessed" && offer.agent != AgentKind::Hostile => {
                Err("an agent decided another agent's offer")
            }
            Some("rejected") => Ok("rejected by the agent"),
            Some("declined") => Ok("declined by the escrow"),
            _ => Err("the history contradicts the refund's reason"),
        },
    }
}

fn check_payout(
    offer: &Offer,
    payout: &Amount,
    has_change: bool,
    swap_calls: &[&Call<'_>],
) -> Result<(), &'static str> {
    let is_settlement = |call: &&Call| matches!(call.operation, Operation::Settle { .. }) && !call.is_rejected();
    match offer.agent {
        // No workload settles an offer with more than it wants.
        AgentKind::Client if *payout != offer.want => Err("the payout differs from `want`"),
        AgentKind::Client if swap_calls.iter().any(is_settlement) => Ok(()),
        AgentKind::Client | AgentKind::Defective => Err("the offer's agent had no settlement accepted"),
        AgentKind::Correct | AgentKind::Hostile if has_change => Err("the agent allocated no change"),
        AgentKind::Correct | AgentKind::Hostile => check_counterpart(offer, payout, swap_calls),
    }
}

fn check_counterpart(offer: &Offer, payout: &Amount, swap_calls: &[&Call<'_>]) -> Result<(), &'static str> {
    let paid_counterpart = swap_calls.iter().find_map(|call| match (call.operation, parse_receipt(call)) {
        (Operation::Offer(other), Some(Receipt::Paid { .. })) if other.source != offer.source => Some(other),
        // An unanswered call is reported as such, and may have been paid.
        (Operation::Offer(other), None) if call.response.is_none() => Some(other),
        _ => None,
    });
    match paid_counterpart {
        None => Err("only one side of the swap was paid"),
        Some(counterpart) if *payout != counterpart.give => Err("the payout differs from what the other side gave"),
        // The workload never wants less than the other side gives.
        Some(_) if *payout != offer.want => Err("the payout differs from `want`"),
        Some(_) => Ok(()),
    }
}

fn classify_settlement(
    settlement: &Call<'_>,
    fees: &[(PurseName, Amount)],
    swap_calls: &[&Call<'_>],
) -> Result<&'static str, &'static str> {
    if swap_calls.iter().any(|call| call.response.is_none()) {
        return Ok("unanswered");
    }
    if settlement.get_result().is_none() {
        let has_ended_offer =
            matches!(settlement.response, Some(Response::Rejected { message, .. }) if message.contains("has ended"));
        let has_cause = has_ended_offer || settlement.is_rejected_with("Overloaded");
        return if has_cause { Ok("refused") } else { Err("a valid settlement failed") };
    }
    let mut surpluses = BTreeMap::<usize, i128>::new();
    let mut add_amount = |purse: &PurseName, amount: &Amount, sign: i128| {
        *surpluses.entry(purse.ledger).or_default() += sign * i128::from(amount.count());
    };
    fees.iter().for_each(|(purse, fee)| add_amount(purse, fee, 1));
    for call in swap_calls {
        let Operation::Offer(offer) = call.operation else { continue };
        let Some(Receipt::Paid { amount, change }) = parse_receipt(call) else {
            return Err("an offer of an accepted settlement was not paid");
        };
        add_amount(&offer.source, &offer.give, -1);
        add_amount(&offer.destination, &amount, 1);
        change.iter().for_each(|change| add_amount(&offer.source, change, 1));
    }
    let is_balanced = surpluses.values().all(|&surplus| surplus == 0);
    if is_balanced { Ok("accepted") } else { Err("the payouts, change and fees differ from what the offers gave") }
}
