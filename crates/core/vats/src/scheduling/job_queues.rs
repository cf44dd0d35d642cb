//! Work that would block a worker for too long. A server runs it on other threads, and a simulation when it chooses.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::AccountId;
use kenvat_protocol::fair_queue::FairQueue;
use kenvat_sandbox::Executor;

use super::extended_queue::ExtendedQueue;

/// A job cannot be preempted, so short ones have their own queue and thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobLane {
    /// Jobs of a few milliseconds, such as loading an ordinary module.
    Short,
    /// Jobs whose length a third party chooses. They belong on a thread of low priority.
    Long,
}

impl JobLane {
    pub const ALL: [Self; 2] = [Self::Short, Self::Long];
}

/// Takes any executor of the worker's engine.
pub type Job = Box<dyn FnOnce(&mut Executor) + Send>;

#[derive(Default)]
struct JobQueue {
    jobs: Mutex<FairQueue<Job>>,
    has_jobs: Condvar,
}

/// One worker's jobs. Clones share them. After a job has run, the worker's next deadline may have passed.
#[derive(Clone)]
pub struct JobQueues {
    lanes: Arc<[JobQueue; JobLane::ALL.len()]>,
    /// The turns that have proved too long or too large for a lane. They can take a minute.
    pub(crate) extended: Arc<ExtendedQueue>,
}

impl JobQueues {
    pub(crate) fn new(memory_budget_bytes: usize) -> Self {
        Self { lanes: Arc::default(), extended: Arc::new(ExtendedQueue::new(memory_budget_bytes)) }
    }

    /// Queues `job` within the share of `account`. The caller bounds the number of its jobs.
    pub(crate) fn push_job(
        &self,
        lane: JobLane,
        account: AccountId,
        estimated_fuel: u64,
        job: impl FnOnce(&mut Executor) + Send + 'static,
    ) {
        self.lock_jobs(lane).push_item(account, estimated_fuel, Box::new(job));
        self.lanes[lane as usize].has_jobs.notify_one();
    }

    pub fn has_jobs(&self) -> bool {
        JobLane::ALL.into_iter().any(|lane| !self.lock_jobs(lane).is_empty()) || self.extended.has_job()
    }

    pub(crate) fn poll_job(&self) -> Option<Job> {
        JobLane::ALL.into_iter().find_map(|lane| self.lock_jobs(lane).pop_item()).or_else(|| self.extended.poll_job())
    }

    /// Blocks until an extended turn may start, and returns it with its account. Each needs a thread of its own.
    pub fn wait_for_extended_job(&self) -> (AccountId, Job) {
        self.extended.wait_for_job()
    }

    /// Blocks until `lane` has a job.
    pub fn wait_for_job(&self, lane: JobLane) -> Job {
        let jobs = self.lanes[lane as usize].has_jobs.wait_while(self.lock_jobs(lane), |jobs| jobs.is_empty());
        jobs.unwrap_or_else(PoisonError::into_inner).pop_item().expect("the queue is not empty")
    }

    fn lock_jobs(&self, lane: JobLane) -> MutexGuard<'_, FairQueue<Job>> {
        self.lanes[lane as usize].jobs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
