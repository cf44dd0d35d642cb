//! Judges a swap from the replies to its two offers.

use kenvat_client::{ClientError, Reference, Status};
use kenvat_interface::{Amount, Outcome as ReceiptOutcome, Receipt};
use serde::{Deserialize, Serialize};

use super::Swap;
use crate::measure::Outcome;

pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;

/// How one offer ended. `end_us` is relative to the left side's scheduled offer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OfferEnd {
    pub outcome: Outcome,
    pub is_expired: bool,
    pub end_us: u64,
}

/// The trader and the ledger change nothing before they return an error. A trader that fails while it awaits its
/// receipt, or a missing reply, leaves the outcome unknown.
pub(super) fn classify_error(error: &ClientError) -> Outcome {
    match error {
        ClientError::Rejected { .. }
        | ClientError::Failed { status: Status::Application, .. }
        | ClientError::SessionEnded { .. } => Outcome::Rejected,
        _ => Outcome::Unfinished,
    }
}

impl OfferEnd {
    pub fn new(result: &Result<Receipt<Reference>, ClientError>, end_us: u64) -> Self {
        let outcome = match result {
            Ok(Receipt { outcome: ReceiptOutcome::Paid, .. }) => Outcome::Settled,
            Ok(_) => Outcome::Refunded,
            Err(error) => classify_error(error),
        };
        Self {
            outcome,
            is_expired: result.as_ref().is_ok_and(|receipt| receipt.reason.as_deref() == Some("expired")),
            end_us,
        }
    }
}

impl Swap {
    /// Returns whether `receipt` gives the offer of side `side_index` all that the other side gives, or all its own.
    pub(super) fn is_receipt_correct(&self, side_index: usize, receipt: &Receipt<Reference>) -> bool {
        let giver_index = if receipt.outcome == ReceiptOutcome::Paid { 1 - side_index } else { side_index };
        let expected_amount = &self.sides[giver_index].amount.0;
        (receipt.amount == *expected_amount || (receipt.amount.is_empty() && expected_amount.is_empty()))
            && receipt.change.as_ref().is_none_or(Amount::is_empty)
            && receipt.purse.is_none()
    }

    /// Returns the time from the scheduled deciding event until the last receipt.
    ///
    /// That event is the first of the second offer, the cancel and the deadline. A second offer that comes later is
    /// timed from its own schedule. If a cancel left it without a counterpart, its deadline decides it.
    pub(super) fn compute_latency_us(&self, left: OfferEnd, right: Option<OfferEnd>) -> u64 {
        let decision_us =
            [self.right_delay_us, self.cancel_after_us].into_iter().flatten().fold(self.timeout_us, u64::min);
        let right_latency_us = right.zip(self.right_delay_us).map_or(0, |(right, offer_us)| {
            let is_unmatched = right.is_expired && !left.is_expired && self.cancel_after_us.is_some();
            right.end_us.saturating_sub(offer_us.max(if is_unmatched { self.timeout_us } else { decision_us }))
        });
        left.end_us.saturating_sub(decision_us).max(right_latency_us)
    }
}

/// Returns the swap's outcome, and whether one side was paid and the other certainly was not.
pub(super) fn judge_swap(left: OfferEnd, right: Option<OfferEnd>) -> (Outcome, bool) {
    let right_outcome = right.map_or(Outcome::Refunded, |right| right.outcome);
    let (best, worst) = (left.outcome.min(right_outcome), left.outcome.max(right_outcome));
    (worst, best == Outcome::Settled && matches!(worst, Outcome::Refunded | Outcome::Rejected))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::market::{JsonAmount, Side};

    fn create_swap(right_delay_us: Option<u64>, cancel_after_us: Option<u64>) -> Swap {
        let sides =
            [0, 1].map(|index| Side { trader: index, issuer: index, amount: JsonAmount(u64::from(index + 5).into()) });
        Swap { agent: 0, sides, right_delay_us, cancel_after_us, timeout_us: 1_000 }
    }

    fn create_end(outcome: Outcome, is_expired: bool, end_us: u64) -> OfferEnd {
        OfferEnd { outcome, is_expired, end_us }
    }

    #[test]
    fn one_sided_payment_is_a_violation() {
        use Outcome::*;
        let judge = |left, right: Option<_>| {
            judge_swap(create_end(left, false, 0), right.map(|right| create_end(right, false, 0)))
        };
        assert_eq!(judge(Settled, Some(Settled)), (Settled, false));
        assert_eq!(judge(Refunded, Some(Rejected)), (Rejected, false));
        assert_eq!(judge(Settled, Some(Unfinished)), (Unfinished, false));
        assert!(judge(Settled, None).1 && judge(Refunded, Some(Settled)).1 && judge(Settled, Some(Rejected)).1);
    }

    #[test]
    fn receipt_must_carry_the_exact_amount() {
        let is_correct = |outcome, unit_count: u64| {
            let receipt = Receipt {
                outcome,
                amount: unit_count.into(),
                change: None,
                reason: None,
                purse: None,
                settlement: None,
            };
            create_swap(Some(0), None).is_receipt_correct(LEFT, &receipt)
        };
        assert!(is_correct(ReceiptOutcome::Paid, 6) && is_correct(ReceiptOutcome::Refunded, 5));
        assert!(!is_correct(ReceiptOutcome::Paid, 5) && !is_correct(ReceiptOutcome::Refunded, 6));
    }

    #[test]
    fn latency_runs_from_the_scheduled_deciding_event() {
        let paid = |end_us| create_end(Outcome::Settled, false, end_us);
        let expired = |end_us| create_end(Outcome::Refunded, true, end_us);
        assert_eq!(create_swap(Some(100), None).compute_latency_us(paid(130), Some(paid(120))), 30);
        assert_eq!(create_swap(None, None).compute_latency_us(expired(1_007), None), 7);
        let cancelled = create_end(Outcome::Refunded, false, 55);
        assert_eq!(create_swap(Some(100), Some(50)).compute_latency_us(cancelled, Some(expired(1_009))), 9);
        let stalled_latency_us = create_swap(Some(0), None).compute_latency_us(expired(1_500), Some(expired(1_001)));
        assert_eq!(stalled_latency_us, 1_500, "an expiry that a stall caused must not hide the stall");
    }
}
