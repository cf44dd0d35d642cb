//! The threads that run one worker's turns while it continues its I/O. See `journal/kernel-threads.md`.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_node::KernelJob;
use kenvat_protocol::WorkerId;
use tracing::{error_span, warn};

use crate::mailbox::Mailbox;
use crate::monitor::{MonitorInput, WatchedThread};
use crate::scheduling::avoid_disk_interrupt_core;
use crate::threads::Supervisor;

/// The worker's own thread runs the jobs that take this long together, since a hand-over and its return cost two wake-ups.
const MAX_INLINE_TIME: Duration = Duration::from_micros(400);

pub(crate) struct KernelThreads {
    /// One for each group of kernels, so that its data stays in one core's caches.
    senders: Vec<mpsc::Sender<KernelJob>>,
    mailboxes: Arc<[Mailbox]>,
    worker_index: usize,
}

impl KernelThreads {
    pub fn spawn(
        supervisor: &Supervisor,
        mailboxes: &Arc<[Mailbox]>,
        monitor_inputs: &mpsc::Sender<MonitorInput>,
        id: WorkerId,
        thread_count: usize,
    ) -> Result<Self> {
        let worker_index = usize::from(id.index());
        let spawn_thread = |thread_index| {
            let (sender, jobs) = mpsc::channel::<KernelJob>();
            let (mailboxes, monitor_inputs) = (mailboxes.clone(), monitor_inputs.clone());
            let run_jobs = move || {
                let _span = error_span!("worker", %id).entered();
                prepare_turn_thread(&monitor_inputs, id, true);
                jobs.iter().for_each(|job| mailboxes[worker_index].send_kernel_completion(job.run()));
                Ok(())
            };
            supervisor
                .spawn_thread(&format!("kernel-{}", worker_index * thread_count + thread_index), run_jobs)
                .map(|()| sender)
        };
        let senders = (0..thread_count).map(spawn_thread).collect::<Result<_>>()?;
        Ok(Self { senders, mailboxes: mailboxes.clone(), worker_index })
    }

    pub fn thread_count(&self) -> usize {
        self.senders.len()
    }

    /// Starts the longer of `jobs`, and leaves those that the worker's own thread should run.
    pub fn submit_long_jobs(&self, jobs: &mut Vec<KernelJob>) -> Result<()> {
        jobs.sort_unstable_by_key(KernelJob::estimated_time);
        let mut total_time: Duration = jobs.iter().map(KernelJob::estimated_time).sum();
        while let Some(job) = jobs.pop_if(|_| total_time > MAX_INLINE_TIME) {
            total_time -= job.estimated_time();
            self.mailboxes[self.worker_index].expect_kernel_completion();
            self.senders[job.group_index()].send(job).ok().context("a kernel thread has ended")?;
        }
        Ok(())
    }
}

/// Keeps the calling thread off a core that disk interrupts load, and makes the monitor watch its waits for a core.
pub(crate) fn prepare_turn_thread(
    monitor_inputs: &mpsc::Sender<MonitorInput>,
    worker: WorkerId,
    is_kernel_thread: bool,
) {
    if let Err(error) = avoid_disk_interrupt_core() {
        warn!(%error, "cannot set the thread's core affinity");
    }
    if let Some(thread) = WatchedThread::describe_current(worker.index(), is_kernel_thread) {
        _ = monitor_inputs.send(MonitorInput::Thread(thread));
    }
}
