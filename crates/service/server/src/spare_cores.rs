//! Limits the long jobs that run at once to the cores that the workers leave.
//!
//! A low priority does not suffice. When one account starts a long turn on every worker, no core is idle, and a worker that
//! wakes waits behind another. See `journal/hostile-neighbors.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kenvat_node::JobLane;
use parking_lot::{FairMutex, FairMutexGuard};

/// One worker's access to a core that no worker uses. Clones share it.
#[derive(Clone)]
pub(crate) struct SpareCore {
    /// Extended turns have the second lock, so that no other job waits for one.
    locks: Arc<[FairMutex<()>; 2]>,
    is_worker_busy: Arc<AtomicBool>,
}

impl SpareCore {
    /// Returns one for each worker. A node without a spare core runs its jobs as if it had one.
    pub fn assign_cores(core_count: usize, worker_count: usize) -> impl Iterator<Item = Self> {
        let locks = Vec::from_iter((0..core_count.saturating_sub(worker_count).max(1)).map(|_| Arc::default()));
        locks.into_iter().cycle().take(worker_count).map(|locks| Self { locks, is_worker_busy: Arc::default() })
    }

    /// Records that the worker ran for `busy_time` of the last `period`.
    pub fn record_load(&self, busy_time: Duration, period: Duration) {
        self.is_worker_busy.store(2 * busy_time > period, Ordering::Relaxed);
    }

    /// Waits for the core, unless the worker's own is mostly idle.
    pub fn acquire_core(&self, lane: JobLane) -> Option<FairMutexGuard<'_, ()>> {
        self.is_worker_busy.load(Ordering::Relaxed).then(|| self.locks[usize::from(lane == JobLane::Extended)].lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_busy_workers_share_the_spare_cores() {
        let cores = Vec::from_iter(SpareCore::assign_cores(6, 4));
        cores[0].record_load(Duration::from_millis(60), Duration::from_millis(100));
        cores[2].record_load(Duration::from_millis(40), Duration::from_millis(100));
        let _guard = cores[0].acquire_core(JobLane::Long);
        assert_eq!(Vec::from_iter(cores.iter().map(|core| core.locks[0].is_locked())), [true, false, true, false]);
        assert!(cores[2].acquire_core(JobLane::Long).is_none());
        assert_eq!(SpareCore::assign_cores(1, 3).count(), 3);
    }
}
