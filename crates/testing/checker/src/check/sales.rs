//! Checks the receipts and the purses of each sale against the settlements that the escrow has accepted.

use kenvat_test_market::sale::{create_terms, get_expected_end, is_refusal_expected};

use super::calls::{Call, group_calls};
use super::swaps::{Receipt, parse_receipt};
use super::{Guarantee, Report};
use crate::history::{Operation, SaleStep};

pub fn check_sales(calls: &[Call<'_>], report: &mut Report) {
    let find_sale =
        |operation: &Operation| if let Operation::Sell { sale, .. } = operation { Some(*sale) } else { None };
    // An unanswered call is reported as such, and may have had an effect.
    for sale_calls in
        group_calls(calls, find_sale).values().filter(|calls| calls.iter().all(|call| call.response.is_some()))
    {
        let steps = sale_calls.iter().filter_map(|&call| match call.operation {
            Operation::Sell { step, .. } => Some((*step, call)),
            _ => None,
        });
        let paid_buyers = Vec::from_iter(steps.clone().filter_map(|(step, call)| match step {
            SaleStep::Propose { buyer, is_safe: true } if call.get_result()?.is_null() => Some(buyer),
            _ => None,
        }));
        for (step, call) in steps {
            match classify_step(step, call, &paid_buyers) {
                Ok(None) => {}
                Ok(Some(outcome)) => report.add_count(format!("sales: {outcome}"), 1),
                Err((guarantee, cause)) => report.add_violation(guarantee, call, cause),
            }
        }
    }
}

fn classify_step(
    step: SaleStep,
    call: &Call<'_>,
    paid_buyers: &[u64],
) -> Result<Option<&'static str>, (Guarantee, &'static str)> {
    match (step, call.get_result()) {
        (SaleStep::Offer { index }, _) => {
            let end = match parse_receipt(call) {
                Some(Receipt::Paid { amount, change }) => {
                    (Some(amount.count()), change.map_or(0, |change| change.count()))
                }
                Some(Receipt::Refunded { amount, .. }) => (None, amount.count()),
                None => (None, create_terms(0, index).give.count()),
            };
            let outcome = matches!(end, (Some(_), 1..)).then_some("offers refunded in part");
            let cause = "the receipt differs from the accepted settlements";
            (end == get_expected_end(index, paid_buyers)).then_some(outcome).ok_or((Guarantee::Atomicity, cause))
        }
        (SaleStep::Propose { is_safe, .. }, Some(refusal)) => match (is_safe, refusal.as_str()) {
            (true, None) => Ok(Some("fills")),
            (false, None) => Err((Guarantee::Atomicity, "the escrow accepted an unsafe settlement")),
            (_, Some(reason)) if is_refusal_expected(reason) => Ok(None),
            (true, Some(_)) => Err((Guarantee::Liveness, "a valid settlement failed")),
            (false, Some(_)) => Ok(Some("unsafe settlements refused")),
        },
        (SaleStep::ReadPurse { index, is_source }, Some(balance)) => {
            let (payout, returned) = get_expected_end(index, paid_buyers);
            let is_expected = *balance == if is_source { returned } else { payout.unwrap_or(0) };
            is_expected
                .then_some(None)
                .ok_or((Guarantee::Conservation, "the balance differs from the accepted settlements"))
        }
        _ => Ok(None),
    }
}
