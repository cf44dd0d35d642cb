//! Decides which vat runs next, on which thread, and how much fuel each account gets.

pub mod dispatch;
pub mod job_queues;
pub mod jobs;
pub mod pacer;
pub mod prefetch;
pub mod scheduler;
pub mod system_load;
pub mod wakeups;
pub mod worker_load;
