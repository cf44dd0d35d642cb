//! The threads that run one worker's turns while it continues its I/O. See `journal/kernel-threads.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_node::KernelJob;
use kenvat_protocol::{Timestamp, WorkerId};
use tracing::{error_span, warn};

use crate::mailbox::Mailbox;
use crate::monitor::{MonitorInput, WatchedThread};
use crate::process::{read_monotonic_time, start_thread_timer};
use crate::scheduling::{CorePinning, avoid_disk_interrupt_core};
use crate::threads::Supervisor;

/// The worker's own thread runs the jobs that take this long together, since a hand-over and its return cost two wake-ups.
const MAX_INLINE_TIME: Duration = Duration::from_micros(400);
/// Jobs that take this long together share a thread, whose caches then load the code once. They still end before a round's sync.
const MAX_SHARED_TIME: Duration = Duration::from_micros(1_200);
/// A thread that has run for longer is busy enough for the scheduler's load balancing, and waits on any core.
const MAX_PINNED_RUN_TIME: Duration = Duration::from_millis(2);

/// What a thread runs after one wake-up.
struct Assignment {
    jobs: Vec<KernelJob>,
    sent_at: Timestamp,
}

struct KernelThread {
    sender: mpsc::Sender<Assignment>,
    /// It is cleared before the last completion of an assignment, so there is an idle thread for each idle group.
    is_busy: Arc<AtomicBool>,
}

pub(crate) struct KernelThreads {
    /// One for each group of kernels. A group prefers the thread with its index, so that its data stays in one core's caches.
    threads: Vec<KernelThread>,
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
            let (sender, assignments) = mpsc::channel();
            let (mailboxes, monitor_inputs) = (mailboxes.clone(), monitor_inputs.clone());
            let is_busy = Arc::new(AtomicBool::new(false));
            let thread = KernelThread { sender, is_busy: is_busy.clone() };
            let run_thread = move || {
                let _span = error_span!("worker", %id).entered();
                prepare_turn_thread(&monitor_inputs, id, true);
                // A single thread has no sibling to collide with, and its machine has no core to spare.
                run_assignments(&assignments, &is_busy, &mailboxes[worker_index], thread_count > 1);
                Ok(())
            };
            supervisor
                .spawn_thread(&format!("kernel-{}", worker_index * thread_count + thread_index), run_thread)
                .map(|()| thread)
        };
        let threads = (0..thread_count).map(spawn_thread).collect::<Result<_>>()?;
        Ok(Self { threads, mailboxes: mailboxes.clone(), worker_index })
    }

    pub fn thread_count(&self) -> usize {
        self.threads.len()
    }

    /// Starts the longer of `jobs`, and leaves those that the worker's own thread should run.
    pub fn submit_long_jobs(&self, jobs: &mut Vec<KernelJob>) -> Result<()> {
        for mut jobs in take_long_jobs(jobs, KernelJob::estimated_time) {
            jobs.sort_unstable_by_key(KernelJob::group_index);
            let (earlier_threads, later_threads) = self.threads.split_at(jobs[0].group_index());
            let thread = (later_threads.iter().chain(earlier_threads))
                .find(|thread| !thread.is_busy.swap(true, Ordering::AcqRel))
                .expect("no more threads are busy than groups");
            jobs.iter().for_each(|_| self.mailboxes[self.worker_index].expect_kernel_completion());
            let assignment = Assignment { jobs, sent_at: read_monotonic_time() };
            thread.sender.send(assignment).ok().context("a kernel thread has ended")?;
        }
        Ok(())
    }
}

/// Removes `jobs` until the rest fits [`MAX_INLINE_TIME`], and returns them as one list for each thread that must wake.
fn take_long_jobs<Job>(jobs: &mut Vec<Job>, estimate_time: fn(&Job) -> Duration) -> Vec<Vec<Job>> {
    jobs.sort_unstable_by_key(estimate_time);
    let sum_times = |jobs: &[Job]| jobs.iter().map(estimate_time).sum::<Duration>();
    let mut job_lists = Vec::new();
    while sum_times(jobs) > MAX_INLINE_TIME {
        let mut list = Vec::from_iter(jobs.pop());
        while let Some(index) = jobs.iter().rposition(|job| sum_times(&list) + estimate_time(job) <= MAX_SHARED_TIME) {
            list.push(jobs.remove(index));
        }
        job_lists.push(list);
    }
    job_lists
}

/// Returns when the worker has ended.
fn run_assignments(assignments: &mpsc::Receiver<Assignment>, is_busy: &AtomicBool, mailbox: &Mailbox, may_pin: bool) {
    let (mut pinning, mut is_pinned) = (CorePinning::default(), false);
    let thread_timer = Arc::new(start_thread_timer());
    loop {
        let received = if is_pinned { pinning.wait_on_core(|| assignments.recv()) } else { assignments.recv() };
        let Ok(Assignment { jobs, sent_at }) = received else { return };
        let (start, mut remaining_count) = (read_monotonic_time(), jobs.len());
        pinning.record_wakeup_delay(start - sent_at);
        jobs.iter().for_each(|job| job.set_thread_timer(thread_timer.clone()));
        for job in jobs {
            let completion = job.run();
            remaining_count -= 1;
            is_pinned =
                may_pin && !completion.has_leftover_work() && read_monotonic_time() - start <= MAX_PINNED_RUN_TIME;
            is_busy.store(remaining_count > 0, Ordering::Release);
            mailbox.send_kernel_completion(completion);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wakes_only_the_threads_that_the_jobs_need() {
        for (mut times_us, expected_lists, expected_inline_times_us) in [
            (vec![100, 100, 200], vec![], vec![100, 100, 200]),
            (vec![300, 200, 250, 350], vec![vec![350, 300, 250, 200]], vec![]),
            (vec![500, 700, 450, 600], vec![vec![700, 500], vec![600, 450]], vec![]),
            (vec![900, 800, 700, 1_000], vec![vec![1_000], vec![900], vec![800], vec![700]], vec![]),
            (vec![50, 30_000, 300], vec![vec![30_000]], vec![50, 300]),
        ] {
            assert_eq!(take_long_jobs(&mut times_us, |&time_us| Duration::from_micros(time_us)), expected_lists);
            assert_eq!(times_us, expected_inline_times_us);
        }
    }
}
