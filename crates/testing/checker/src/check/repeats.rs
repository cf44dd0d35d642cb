//! Checks that all calls with one idempotency key get one outcome. The replay of the balances finds a second effect.

use super::calls::{Call, group_calls};
use super::{Guarantee, Report};
use crate::history::Operation;

/// Returns whether `call` has an answer, other than a refusal that says nothing about its key.
pub fn has_outcome(call: &Call<'_>) -> bool {
    call.response.is_some() && !call.is_rejected_with("Overloaded") && !call.is_rejected_with("QuotaExceeded")
}

/// The workload changes the arguments of a key only after its first outcome.
pub fn check_repeats(calls: &[Call<'_>], report: &mut Report) {
    let find_key = |operation: &Operation| match operation {
        Operation::KeyedTransfer { key, .. } => Some(*key),
        _ => None,
    };
    for key_calls in group_calls(calls, find_key).into_values() {
        let mut answered_calls = key_calls.into_iter().filter(|call| has_outcome(call));
        let Some(first_call) = answered_calls.next() else { continue };
        for call in answered_calls {
            let (name, is_expected, cause) = if call.operation == first_call.operation {
                let name = if first_call.get_result().is_some() { "successes" } else { "failures" };
                (name, call.response == first_call.response, "its key has another outcome")
            } else {
                ("conflicts", call.is_rejected_with("Conflict"), "its key was used with other arguments")
            };
            report.add_count(format!("keyed repeats: {name}"), 1);
            if !is_expected {
                report.add_violation(Guarantee::ExactlyOnce, call, cause);
            }
        }
    }
}
