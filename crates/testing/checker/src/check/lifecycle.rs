//! Checks upgrades, and finds the errors that an upgrade or a suspension explains.

use std::collections::BTreeMap;

use kenvat_client::protocol::VatId;

use super::calls::Call;
use super::{Guarantee, Report};
use crate::history::Operation;

/// For each vat, disjoint and ascending pairs of a first and a last line.
#[derive(Default)]
struct Intervals(BTreeMap<u64, Vec<(usize, usize)>>);

impl Intervals {
    fn overlaps_call(&self, vat: Option<u64>, call: &Call<'_>) -> bool {
        let Some(intervals) = vat.and_then(|vat| self.0.get(&vat)) else { return false };
        let index = intervals.partition_point(|&(_, last_line)| last_line < call.request_line);
        intervals.get(index).is_some_and(|&(first_line, _)| first_line < call.response_line)
    }
}

#[derive(Default)]
pub struct Interruptions {
    suspensions: Intervals,
    /// The upgrades that may drop tasks, and did not fail.
    upgrades: Intervals,
}

impl Interruptions {
    pub fn from_calls(calls: &[Call<'_>]) -> Self {
        let Self { mut suspensions, mut upgrades } = Self::default();
        for call in calls.iter().filter(|call| call.response.is_none() || call.get_result().is_some()) {
            match *call.operation {
                Operation::Upgrade { vat, drops_tasks: true, .. } => {
                    upgrades.0.entry(vat).or_default().push((call.request_line, call.response_line));
                }
                Operation::Suspend { vat } => {
                    suspensions.0.entry(vat).or_default().push((call.request_line, usize::MAX));
                }
                Operation::Resume { vat } => {
                    if let Some((_, last_line)) = suspensions.0.entry(vat).or_default().last_mut() {
                        *last_line = call.response_line;
                    }
                }
                _ => {}
            }
        }
        Self { suspensions, upgrades }
    }

    /// Returns the cause of the call's error, if it is the documented one for a concurrent suspension or upgrade.
    pub fn find_cause(&self, call: &Call<'_>) -> Option<&'static str> {
        let vat = if let Operation::Upgrade { vat, .. } = call.operation { Some(*vat) } else { call.target_vat };
        if call.is_rejected_with("VatSuspended") {
            return self.suspensions.overlaps_call(vat, call).then_some("rejected during a suspension");
        }
        // Only a delayed add has a suspended task.
        let is_abandoned =
            matches!(call.operation, Operation::Add { writer: None, .. }) && call.is_failed_with("Abandoned");
        (is_abandoned && self.upgrades.overlaps_call(vat, call)).then_some("abandoned by an upgrade")
    }
}

/// The workload reads a vat's code hash only between its upgrades.
pub fn check_upgrades(calls: &[Call<'_>], report: &mut Report) {
    let mut code_hashes = BTreeMap::<u64, &str>::new();
    for call in calls {
        let Some(result) = call.get_result() else { continue };
        match call.operation {
            Operation::Upgrade { is_defective: true, .. } => {
                report.add_violation(Guarantee::Upgrade, call, "code that imports no state was installed");
            }
            Operation::Upgrade { vat, code_hash, .. } => {
                let role = VatId(*vat).role().map(|role| format!("{role:?}"));
                report.add_count(format!("upgrades: {}", role.unwrap_or_default()), 1);
                code_hashes.insert(*vat, code_hash);
            }
            Operation::ReadCodeHash { vat } => {
                let code_hash = result["code_hash"].as_str().unwrap_or_default();
                let expected_hash = *code_hashes.entry(*vat).or_insert(code_hash);
                if code_hash != expected_hash {
                    report.add_violation(
                        Guarantee::Upgrade,
                        call,
                        format!("the last confirmed code is {expected_hash}"),
                    );
                }
            }
            _ => {}
        }
    }
}
