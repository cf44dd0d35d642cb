//! Limits the long jobs that run at once to the cores that the workers leave.
//!
//! A low priority does not suffice. When one account starts a long turn on every worker, no core is idle, and a worker that
//! wakes waits behind another. See `journal/hostile-neighbors.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kenvat_protocol::AccountId;
use parking_lot::{FairMutex, FairMutexGuard, Mutex};

/// An extended turn waits this long for that of another account, and then runs beside it.
const EXTENDED_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct CoreLocks {
    /// Extended turns have the second lock, so that no other job waits for one.
    jobs: [FairMutex<()>; 2],
    /// For each account whose extended turns use the core or wait for it.
    accounts: Mutex<BTreeMap<AccountId, Arc<FairMutex<()>>>>,
}

/// One worker's access to a core that no worker uses. Clones share it.
#[derive(Clone)]
pub(crate) struct SpareCore {
    locks: Arc<CoreLocks>,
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
    pub fn acquire_core(&self) -> Option<FairMutexGuard<'_, ()>> {
        self.is_worker_busy.load(Ordering::Relaxed).then(|| self.locks.jobs[0].lock())
    }

    /// Runs `turn` after the earlier extended turns of `account` on this core, unless the worker's own is mostly idle.
    pub fn run_extended_turn(&self, account: AccountId, turn: impl FnOnce()) {
        if !self.is_worker_busy.load(Ordering::Relaxed) {
            return turn();
        }
        let account_lock = {
            let mut accounts = self.locks.accounts.lock();
            accounts.retain(|_, lock| Arc::strong_count(lock) > 1);
            accounts.entry(account).or_default().clone()
        };
        let _guards = (account_lock.lock(), self.locks.jobs[1].try_lock_for(EXTENDED_WAIT_TIMEOUT));
        turn();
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
        let _guard = cores[0].acquire_core();
        assert_eq!(Vec::from_iter(cores.iter().map(|core| core.locks.jobs[0].is_locked())), [true, false, true, false]);
        assert!(cores[2].acquire_core().is_none());
        assert_eq!(SpareCore::assign_cores(1, 3).count(), 3);
    }

    #[test]
    fn extended_turn_does_not_wait_for_the_end_of_one_of_another_account() {
        let core = SpareCore::assign_cores(1, 1).next().unwrap();
        core.record_load(Duration::from_millis(60), Duration::from_millis(100));
        let mut has_run = false;
        core.run_extended_turn(AccountId(1), || {
            assert!(core.locks.accounts.lock()[&AccountId(1)].is_locked());
            core.run_extended_turn(AccountId(2), || has_run = true);
        });
        assert!(has_run);
    }
}
