//! Which part of a shard's silence is a stall: the part during which two of its replicas could work together.

use std::ops::Range;

use kenvat_protocol::ShardId;
use serde::Serialize;

use super::Action;

/// A fault as it happened.
#[derive(Clone, Debug, Serialize)]
pub struct InjectedFault {
    pub at_s: f64,
    pub action: Action,
    /// Indexes in the local cluster.
    pub nodes: Vec<usize>,
    pub duration_s: f64,
    pub one_way: bool,
    /// On the run's clock. The end is `u64::MAX` while the fault lasts.
    #[serde(skip)]
    pub(super) period_us: Range<u64>,
    /// The nodes of each shard's replicas when the fault began, indexed by shard id.
    #[serde(skip)]
    pub(super) replica_nodes: Vec<Vec<usize>>,
}

fn has_quorum(shard: ShardId, time_us: u64, faults: &[&InjectedFault]) -> bool {
    let active_faults = faults.iter().filter(|fault| fault.period_us.contains(&time_us));
    let Some(replicas) = active_faults.clone().find_map(|fault| fault.replica_nodes.get(shard.0 as usize)) else {
        return true;
    };
    let can_cooperate = |first: &usize, second: &usize| {
        active_faults.clone().all(|fault| match (fault.nodes.contains(first), fault.nodes.contains(second)) {
            (false, false) => true,
            (true, true) => !fault.action.is_stopping(),
            _ => fault.action == Action::SlowDisk,
        })
    };
    replicas.iter().any(|first| replicas.iter().any(|second| first < second && can_cooperate(first, second)))
}

/// Returns the longest part of `silence_us` throughout which `shard` had a quorum.
pub(super) fn compute_stall_us(shard: ShardId, silence_us: &Range<u64>, faults: &[InjectedFault]) -> u64 {
    let is_overlapping =
        |fault: &&InjectedFault| fault.period_us.start < silence_us.end && silence_us.start < fault.period_us.end;
    let faults = Vec::from_iter(faults.iter().filter(is_overlapping));
    let fault_times = faults.iter().flat_map(|fault| [fault.period_us.start, fault.period_us.end]);
    let mut times = Vec::from_iter(fault_times.filter(|time_us| silence_us.contains(time_us)));
    times.extend([silence_us.start, silence_us.end]);
    times.sort_unstable();
    let stalls = times.windows(2).scan(0, |stall_us, period| {
        *stall_us = if has_quorum(shard, period[0], &faults) { *stall_us + period[1] - period[0] } else { 0 };
        Some(*stall_us)
    });
    stalls.max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fault(action: Action, nodes: &[usize], period_us: Range<u64>) -> InjectedFault {
        let (nodes, replica_nodes) = (nodes.to_vec(), vec![vec![], vec![0, 1, 2]]);
        InjectedFault { at_s: 0.0, action, nodes, duration_s: 0.0, one_way: false, period_us, replica_nodes }
    }

    #[test]
    fn excludes_only_the_time_without_a_quorum() {
        let compute_stall = |faults: &[InjectedFault]| compute_stall_us(ShardId(1), &(90..1_000), faults);
        assert_eq!(compute_stall(&[create_fault(Action::Kill, &[0, 5], 100..800)]), 910);
        assert_eq!(compute_stall(&[create_fault(Action::Kill, &[0, 1], 100..800)]), 200);
        assert_eq!(compute_stall(&[create_fault(Action::SlowDisk, &[0, 1], 100..800)]), 910);
        let partition = create_fault(Action::Partition, &[0, 1], 100..2_000);
        assert_eq!(compute_stall(std::slice::from_ref(&partition)), 910);
        assert_eq!(compute_stall(&[partition, create_fault(Action::Pause, &[1], 500..900)]), 410);
    }
}
