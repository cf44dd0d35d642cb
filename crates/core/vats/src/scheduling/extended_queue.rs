//! The longest and largest turns of one worker, each of which waits for a reservation of memory.
//!
//! An account holds one reservation at a time, from the start of a job until its turn is applied or discarded. The turns of
//! different accounts run side by side, so that an endless one delays no other account.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::AccountId;
use kenvat_sandbox::Executor;

use super::job_queues::Job;

/// Bounds the threads that a worker needs.
const MAX_RESERVATION_COUNT: usize = 32;

type ExtendedJob = Box<dyn FnOnce(&mut Executor, Reservation) + Send>;

struct Entry {
    account: AccountId,
    size_bytes: usize,
    job: ExtendedJob,
}

#[derive(Default)]
struct State {
    entries: VecDeque<Entry>,
    reserved_bytes: BTreeMap<AccountId, usize>,
}

pub struct ExtendedQueue {
    budget_bytes: usize,
    state: Mutex<State>,
    has_changed: Condvar,
}

/// Is released when it is dropped.
pub struct Reservation {
    queue: Arc<ExtendedQueue>,
    account: AccountId,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.queue.lock_state().reserved_bytes.remove(&self.account);
        self.queue.has_changed.notify_all();
    }
}

impl ExtendedQueue {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, state: Mutex::default(), has_changed: Condvar::new() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push_job(
        &self,
        account: AccountId,
        size_bytes: usize,
        job: impl FnOnce(&mut Executor, Reservation) + Send + 'static,
    ) {
        self.lock_state().entries.push_back(Entry { account, size_bytes, job: Box::new(job) });
        self.has_changed.notify_all();
    }

    /// Returns the index of the oldest entry that fits. The largest reservation does not count, so that any turn can run.
    fn find_admissible_entry(&self, State { entries, reserved_bytes }: &State) -> Option<usize> {
        let total_bytes: usize = reserved_bytes.values().sum();
        let max_bytes = reserved_bytes.values().copied().max().unwrap_or(0);
        entries.iter().position(|entry| {
            reserved_bytes.len() < MAX_RESERVATION_COUNT
                && !reserved_bytes.contains_key(&entry.account)
                && total_bytes + entry.size_bytes - max_bytes.max(entry.size_bytes) <= self.budget_bytes
        })
    }

    fn take_job(self: &Arc<Self>, state: &mut State) -> Option<(AccountId, Job)> {
        let Entry { account, size_bytes, job } = state.entries.remove(self.find_admissible_entry(state)?)?;
        state.reserved_bytes.insert(account, size_bytes);
        let reservation = Reservation { queue: self.clone(), account };
        Some((account, Box::new(move |executor| job(executor, reservation))))
    }

    pub fn has_job(&self) -> bool {
        self.find_admissible_entry(&self.lock_state()).is_some()
    }

    pub fn poll_job(self: &Arc<Self>) -> Option<Job> {
        self.take_job(&mut self.lock_state()).map(|(_, job)| job)
    }

    pub fn wait_for_job(self: &Arc<Self>) -> (AccountId, Job) {
        let state = self.has_changed.wait_while(self.lock_state(), |state| self.find_admissible_entry(state).is_none());
        self.take_job(&mut state.unwrap_or_else(PoisonError::into_inner)).expect("an entry is admissible")
    }
}
