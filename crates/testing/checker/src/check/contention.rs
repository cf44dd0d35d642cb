//! Checks concurrent transfers from one purse against its final balance and its revocation.

use super::calls::{Call, group_calls};
use super::{Guarantee, Report};
use crate::history::{ContentionStep, Operation};

pub fn check_contention(calls: &[Call<'_>], report: &mut Report) {
    let find_race = |operation: &Operation| match operation {
        Operation::Contend { race, initial_unit_count, .. } => Some((*race, *initial_unit_count)),
        _ => None,
    };
    for ((_, initial_unit_count), race_calls) in group_calls(calls, find_race) {
        // An unanswered call is reported as such, and may have had an effect.
        if race_calls.iter().all(|call| call.response.is_some()) {
            let steps = race_calls.into_iter().filter_map(|call| match call.operation {
                Operation::Contend { step, .. } if !call.is_rejected_with("Overloaded") => Some((*step, call)),
                _ => None,
            });
            check_race(&Vec::from_iter(steps), initial_unit_count, report);
        }
    }
}

/// Nothing credits the source, so a transfer that its final balance covers was covered at every time.
fn check_race(steps: &[(ContentionStep, &Call<'_>)], initial_unit_count: u64, report: &mut Report) {
    let get_spent_count = |(step, call): &(ContentionStep, &Call<'_>)| match step {
        ContentionStep::Transfer { unit_count } if call.get_result().is_some() => *unit_count,
        _ => 0,
    };
    let spent_count: u64 = steps.iter().map(get_spent_count).sum();
    let remaining_count = initial_unit_count.checked_sub(spent_count);
    let revocation = steps.iter().find(|(step, call)| *step == ContentionStep::Revoke && call.get_result().is_some());
    let (start_line, end_line) =
        revocation.map_or((usize::MAX, usize::MAX), |(_, call)| (call.request_line, call.response_line));
    for &(step, call) in steps {
        let result = match step {
            ContentionStep::Transfer { .. } if call.is_rejected_with("Retired") => (start_line < call.response_line)
                .then_some("revoked")
                .ok_or((Guarantee::Liveness, "the purse had not been revoked")),
            ContentionStep::Transfer { .. } if end_line < call.request_line => {
                Err((Guarantee::Authority, "the purse had been revoked"))
            }
            ContentionStep::Transfer { .. } if call.get_result().is_some() => Ok("paid"),
            ContentionStep::Transfer { unit_count } => (remaining_count < Some(unit_count))
                .then_some("beyond the balance")
                .ok_or((Guarantee::Liveness, "a debit within the balance failed")),
            ContentionStep::Revoke => continue,
            ContentionStep::ReadSource | ContentionStep::ReadDestination => {
                let expected_count =
                    if step == ContentionStep::ReadSource { remaining_count } else { Some(spent_count) };
                if call.read_integer("", report).is_none_or(|unit_count| Some(unit_count) == expected_count) {
                    continue;
                }
                Err((Guarantee::Conservation, "the balance differs from the confirmed transfers"))
            }
        };
        match result {
            Ok(outcome) => report.add_count(format!("contended transfers: {outcome}"), 1),
            Err((guarantee, cause)) => report.add_violation(guarantee, call, cause),
        }
    }
}
