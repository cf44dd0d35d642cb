//! Work that would block a worker for too long. A server runs it on other threads, and a simulation when it chooses.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::AccountId;
use kenvat_protocol::fair_queue::FairQueue;
use kenvat_sandbox::Executor;

/// A job cannot be preempted, so short ones have their own queue and thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobLane {
    /// Jobs of a few milliseconds, such as loading an ordinary module.
    Short,
    /// Jobs whose length a third party chooses. They belong on a thread of low priority.
    Long,
    /// The turns that have proved too long even for that. They can take seconds.
    Extended,
}

impl JobLane {
    pub const ALL: [Self; 3] = [Self::Short, Self::Long, Self::Extended];
}

/// Takes any executor of the worker's engine.
pub type Job = Box<dyn FnOnce(&mut Executor) + Send>;

#[derive(Default)]
struct JobQueue {
    jobs: Mutex<FairQueue<Job>>,
    has_jobs: Condvar,
}

/// One worker's jobs. Clones share them. After a job has run, the worker's next deadline may have passed.
#[derive(Clone, Default)]
pub struct JobQueues(Arc<[JobQueue; JobLane::ALL.len()]>);

impl JobQueues {
    /// Queues `job` within the share of `account`. The caller bounds the number of its jobs.
    pub(crate) fn push_job(
        &self,
        lane: JobLane,
        account: AccountId,
        estimated_fuel: u64,
        job: impl FnOnce(&mut Executor) + Send + 'static,
    ) {
        self.lock_jobs(lane).push_item(account, estimated_fuel, Box::new(job));
        self.0[lane as usize].has_jobs.notify_one();
    }

    pub fn has_jobs(&self) -> bool {
        JobLane::ALL.into_iter().any(|lane| !self.lock_jobs(lane).is_empty())
    }

    pub(in crate::vats) fn poll_job(&self, lane: JobLane) -> Option<Job> {
        self.lock_jobs(lane).pop_item()
    }

    /// Blocks until `lane` has a job.
    pub fn wait_for_job(&self, lane: JobLane) -> Job {
        let jobs = self.0[lane as usize].has_jobs.wait_while(self.lock_jobs(lane), |jobs| jobs.is_empty());
        jobs.unwrap_or_else(PoisonError::into_inner).pop_item().expect("the queue is not empty")
    }

    fn lock_jobs(&self, lane: JobLane) -> MutexGuard<'_, FairQueue<Job>> {
        self.0[lane as usize].jobs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
