//! Pairs each request of a history with its response.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{Guarantee, Report, Violation};
use crate::history::{Entry, Line, Operation, Response};

pub struct Call<'a> {
    pub operation: &'a Operation,
    pub target_vat: Option<u64>,
    pub response: Option<&'a Response>,
    pub request_line: usize,
    /// `usize::MAX` if there is no response.
    pub response_line: usize,
    pub request_time_us: u64,
    pub latency_us: u64,
    /// The largest injected skew between the request and the response.
    pub clock_skew_us: u64,
}

impl Call<'_> {
    pub fn get_result(&self) -> Option<&Value> {
        match self.response {
            Some(Response::Ok(value)) => Some(value),
            _ => None,
        }
    }

    /// Returns the integer at the JSON `pointer` of a successful result, and reports a result that has none.
    pub fn read_integer(&self, pointer: &str, report: &mut Report) -> Option<u64> {
        let integer = self.get_result()?.pointer(pointer).and_then(Value::as_u64);
        if integer.is_none() {
            report.add_violation(Guarantee::Liveness, self, format!("the result has no integer at \"{pointer}\""));
        }
        integer
    }

    pub fn is_rejected(&self) -> bool {
        matches!(self.response, Some(Response::Rejected { .. }))
    }

    pub fn is_failed_with(&self, expected_status: &str) -> bool {
        matches!(self.response, Some(Response::Failed(message)) if message.contains(&format!("({expected_status})")))
    }

    pub fn is_rejected_with(&self, expected_status: &str) -> bool {
        matches!(self.response, Some(Response::Rejected { status, .. }) if status == expected_status)
    }
}

/// Returns the calls in the order of their requests.
pub fn pair_calls<'a>(lines: &'a [Line], report: &mut Report) -> Vec<Call<'a>> {
    let mut calls: Vec<Call> = Vec::new();
    let mut failures = Vec::new();
    let mut clock_skews: Vec<(usize, u64)> = Vec::new();
    for (line_number, line) in (1..).zip(lines) {
        match &line.entry {
            Entry::Request(call_id, operation, target_vat) if *call_id == calls.len() => {
                calls.push(Call {
                    operation,
                    target_vat: *target_vat,
                    response: None,
                    request_line: line_number,
                    response_line: usize::MAX,
                    request_time_us: line.time_us,
                    latency_us: 0,
                    clock_skew_us: clock_skews.last().map_or(0, |skew| skew.1),
                });
            }
            Entry::Response(call_id, response) if calls.get(*call_id).is_some_and(|call| call.response.is_none()) => {
                let call = &mut calls[*call_id];
                (call.response, call.response_line) = (Some(response), line_number);
                call.latency_us = line.time_us.saturating_sub(call.request_time_us);
                let later_skews = clock_skews.iter().rev().take_while(|skew| skew.0 > call.request_line);
                call.clock_skew_us = later_skews.map(|skew| skew.1).fold(call.clock_skew_us, u64::max);
                report.max_latency_us = report.max_latency_us.max(call.latency_us);
            }
            Entry::Request(call_id, ..) | Entry::Response(call_id, _) => {
                failures.push((line_number, format!("call id {call_id} is out of sequence")));
            }
            Entry::FaultInjected(fault) => {
                report.add_count("faults", 1);
                report.add_count(format!("faults: {}", fault.split([' ', '(']).next().unwrap_or_default()), 1);
            }
            Entry::NodeMetrics(metrics) => {
                metrics.iter().for_each(|(name, &value)| report.add_count(format!("nodes: {name}"), value));
            }
            Entry::ClockSkew(skew_us) => clock_skews.push((line_number, *skew_us)),
            Entry::Failure(description) => failures.push((line_number, description.clone())),
            Entry::FaultEnded(_) | Entry::DisksMayFill | Entry::End => {}
        }
    }
    if lines.last().is_none_or(|line| line.entry != Entry::End) {
        failures.push((lines.len(), "the history is incomplete".to_owned()));
    }
    let create_violation =
        |(line_number, description)| Violation { guarantee: Guarantee::Liveness, line_number, description };
    report.violations.extend(failures.into_iter().map(create_violation));
    report.add_count("calls", calls.len() as u64);
    calls
}

/// Groups the calls for which `find_key` has a key, and keeps their order.
pub fn group_calls<'a, K: Ord>(
    calls: &'a [Call<'a>],
    find_key: impl Fn(&Operation) -> Option<K>,
) -> BTreeMap<K, Vec<&'a Call<'a>>> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    for call in calls {
        if let Some(key) = find_key(call.operation) {
            groups.entry(key).or_default().push(call);
        }
    }
    groups
}
