//! Checks that each counter is linearizable, and that each add ran once and in its session's order.
//!
//! An add returns the new count, which is its position in the counter's history, so no search is needed.

use std::collections::{BTreeMap, BTreeSet};

use super::calls::{Call, group_calls};
use super::monotonic::LowerBounds;
use super::{Guarantee, Report};
use crate::history::Operation;

pub fn check_counters(calls: &[Call<'_>], report: &mut Report) {
    let groups = group_calls(calls, |operation| match operation {
        Operation::Add { counter, .. } | Operation::NumberedAdd { counter, .. } | Operation::ReadCount { counter } => {
            Some(*counter)
        }
        _ => None,
    });
    for calls in groups.values() {
        let counts: Vec<_> = calls.iter().map(|&call| (call, call.read_integer("", report))).collect();
        check_real_time_order(&counts, report);
        check_upper_bounds(&counts, report);
        check_positions(&counts, report);
    }
}

type Counts<'a> = [(&'a Call<'a>, Option<u64>)];

fn check_real_time_order(counts: &Counts<'_>, report: &mut Report) {
    let observations = counts.iter().filter_map(|&(call, count)| Some((call.response_line, count?)));
    let bounds = LowerBounds::from_observations(observations.collect());
    for &(call, count) in counts {
        let bound = bounds.get_bound(call.request_line);
        let min_count = match call.operation {
            Operation::Add { .. } => bound + 1,
            Operation::ReadCount { .. } => bound,
            // A repeat returns its saved reply.
            _ => 0,
        };
        if count.is_some_and(|count| count < min_count) {
            report.add_violation(Guarantee::Durability, call, format!("count {bound} was reported before this call"));
        }
    }
    if let Some((call, _)) = counts.last().filter(|(call, _)| !matches!(call.operation, Operation::ReadCount { .. })) {
        report.add_violation(Guarantee::Liveness, call, "no read follows the counter's last add");
    }
}

/// A count never exceeds the number of distinct adds that were requested by then and not rejected.
fn check_upper_bounds(counts: &Counts<'_>, report: &mut Report) {
    let mut sequences = BTreeSet::new();
    let adds = counts.iter().filter(|(call, _)| match call.operation {
        // An upgrade drops the task of a delayed add before it adds.
        Operation::Add { .. } => !call.is_rejected() && !call.is_failed_with("Abandoned"),
        Operation::NumberedAdd { sequence, .. } => sequences.insert(sequence),
        _ => false,
    });
    let request_lines: Vec<usize> = adds.map(|(call, _)| call.request_line).collect();
    report.add_count("counter adds", request_lines.len() as u64);
    for &(call, count) in counts {
        let max_count = request_lines.partition_point(|&line| line < call.response_line) as u64;
        if count.is_some_and(|count| count > max_count) {
            let cause = format!("only {max_count} adds were requested and not rejected");
            report.add_violation(Guarantee::ExactlyOnce, call, cause);
        }
    }
}

fn check_positions(counts: &Counts<'_>, report: &mut Report) {
    let (mut returned_counts, mut last_count_by_writer) = (BTreeSet::new(), BTreeMap::new());
    let mut rejected_numbered_count = 0;
    for &(call, count) in counts {
        match (call.operation, count) {
            (Operation::Add { writer, .. }, Some(count)) => {
                if !returned_counts.insert(count) {
                    report.add_violation(Guarantee::Durability, call, "another add returned the same count");
                }
                if writer.and_then(|writer| last_count_by_writer.insert(writer, count)) > Some(count) {
                    report.add_violation(
                        Guarantee::ExactlyOnce,
                        call,
                        "the add ran before an earlier one of its session",
                    );
                }
            }
            (Operation::NumberedAdd { sequence, .. }, Some(count)) if count + rejected_numbered_count != *sequence => {
                report.add_violation(Guarantee::ExactlyOnce, call, "the count differs from the number of commands");
            }
            (Operation::NumberedAdd { .. }, None) => rejected_numbered_count += u64::from(call.is_rejected()),
            _ => {}
        }
    }
}
