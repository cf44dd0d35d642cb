//! Supervised threads, and those that run disk, kernel and compile jobs.

use std::panic::{self, AssertUnwindSafe};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use kenvat_node::{JobLane, JobQueues};
use kenvat_protocol::cluster::ClusterMap;
use kenvat_sandbox::{COMPILER_SUBCOMMAND, CompileError, CompileJob, CompileLane, Engine, Executor};
use kenvat_storage::{DiskJob, DiskQueue};
use tracing::{debug, warn};

use crate::mailbox::{Input, Mailbox};
use crate::scheduling::{request_idle_policy, request_short_time_slice};
use crate::spare_cores::SpareCore;

/// About a tenth of a contended core. The lowest priority would starve long turns, and the compilation that relieves a
/// busy node.
const LOW_PRIORITY_NICE_INCREMENT: i32 = 10;
const COMPILE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Compiled contracts run on the stack of the worker thread. Only the pages that are touched take memory.
const STACK_BYTES: usize = 16 << 20;

pub(crate) enum LifecycleEvent {
    ShutdownRequested,
    WorkerStopped,
    /// The first worker has adopted a newer map.
    MapChanged(ClusterMap),
    /// The attempt to save the newest of `map_count` changed maps has ended.
    MapsSaved {
        map_count: usize,
    },
    ThreadFailed(Error),
}

/// Starts threads whose error or panic ends the node.
#[derive(Clone)]
pub(crate) struct Supervisor {
    events: mpsc::Sender<LifecycleEvent>,
}

impl Supervisor {
    pub fn new() -> (Self, mpsc::Receiver<LifecycleEvent>) {
        let (events, receiver) = mpsc::channel();
        (Self { events }, receiver)
    }

    pub fn report_event(&self, event: LifecycleEvent) {
        // The receiver is gone only while the process exits.
        let _ = self.events.send(event);
    }

    pub fn spawn_thread(&self, name: &str, body: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        let (supervisor, context) = (self.clone(), format!("thread {name} failed"));
        let run = move || {
            let result = panic::catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| Err(anyhow!("it panicked")));
            if let Err(error) = result {
                supervisor.report_event(LifecycleEvent::ThreadFailed(error.context(context)));
            }
        };
        thread::Builder::new()
            .name(name.to_owned())
            .stack_size(STACK_BYTES)
            .spawn(run)
            .with_context(|| format!("cannot start thread {name}"))?;
        Ok(())
    }
}

/// One worker's disk threads. Storage bounds the number of jobs in flight.
pub(crate) struct DiskThreads {
    log_jobs: mpsc::Sender<DiskJob>,
    background_jobs: mpsc::Sender<DiskJob>,
    flush_jobs: mpsc::Sender<DiskJob>,
}

impl DiskThreads {
    pub fn spawn(supervisor: &Supervisor, mailboxes: &Arc<[Mailbox]>, worker_index: u8) -> Result<Self> {
        let spawn_queue = |name: &str, queue: DiskQueue| {
            let (sender, jobs) = mpsc::channel::<DiskJob>();
            let mailboxes = mailboxes.clone();
            let run_jobs = move || {
                if queue == DiskQueue::Log
                    && let Err(error) = request_short_time_slice()
                {
                    warn!(%error, "cannot shorten the time slice of the log thread");
                }
                let mailbox = &mailboxes[usize::from(worker_index)];
                jobs.iter().for_each(|job| mailbox.send(Input::DiskCompletion(job.run())));
                Ok(())
            };
            supervisor.spawn_thread(&format!("{name}-{worker_index}"), run_jobs).map(|()| sender)
        };
        Ok(Self {
            log_jobs: spawn_queue("log", DiskQueue::Log)?,
            background_jobs: spawn_queue("disk", DiskQueue::Background)?,
            flush_jobs: spawn_queue("flush", DiskQueue::Flush)?,
        })
    }

    pub fn submit_job(&self, job: DiskJob) -> Result<()> {
        let queue = match job.queue() {
            DiskQueue::Log => &self.log_jobs,
            DiskQueue::Background => &self.background_jobs,
            DiskQueue::Flush => &self.flush_jobs,
        };
        queue.send(job).ok().context("a disk thread has ended")
    }
}

/// Starts one thread for each lane of a worker's `queues`, and the first one for its extended turns.
pub(crate) fn spawn_job_threads(
    supervisor: &Supervisor,
    queues: &JobQueues,
    engine: &Engine,
    spare_core: &SpareCore,
    mailboxes: &Arc<[Mailbox]>,
    worker_index: u8,
) -> Result<()> {
    let threads = ExtendedThreads {
        supervisor: supervisor.clone(),
        queues: queues.clone(),
        engine: engine.clone(),
        spare_core: spare_core.clone(),
        mailboxes: mailboxes.clone(),
        worker_index,
        idle_count: AtomicUsize::new(0),
    };
    Arc::new(threads).spawn_thread(true)?;
    JobLane::ALL.into_iter().zip(["short-jobs", "long-jobs"]).try_for_each(|(lane, name)| {
        let (queues, mailboxes, mut executor) = (queues.clone(), mailboxes.clone(), Executor::new(engine.clone()));
        let spare_core = (lane != JobLane::Short).then(|| spare_core.clone());
        supervisor.spawn_thread(&format!("{name}-{worker_index}"), move || {
            if lane != JobLane::Short {
                lower_thread_priority();
            }
            loop {
                let job = queues.wait_for_job(lane);
                let _guard = spare_core.as_ref().and_then(SpareCore::acquire_core);
                job(&mut executor);
                mailboxes[usize::from(worker_index)].send(Input::JobCompletion);
            }
        })
    })
}

/// The threads for one worker's extended turns. There is always an idle one, so that no turn waits for another account's.
struct ExtendedThreads {
    supervisor: Supervisor,
    queues: JobQueues,
    engine: Engine,
    spare_core: SpareCore,
    mailboxes: Arc<[Mailbox]>,
    worker_index: u8,
    idle_count: AtomicUsize,
}

impl ExtendedThreads {
    /// Later threads inherit the priority of the first.
    fn spawn_thread(self: &Arc<Self>, is_first: bool) -> Result<()> {
        let threads = self.clone();
        self.idle_count.fetch_add(1, Ordering::Relaxed);
        let result = self.supervisor.spawn_thread(&format!("extended-{}", self.worker_index), move || {
            if is_first {
                lower_thread_priority();
            }
            loop {
                threads.run_next_job();
            }
        });
        result.inspect_err(|_| _ = self.idle_count.fetch_sub(1, Ordering::Relaxed))
    }

    fn run_next_job(self: &Arc<Self>) {
        let (account, job) = self.queues.wait_for_extended_job();
        if self.idle_count.fetch_sub(1, Ordering::Relaxed) == 1
            && let Err(error) = self.spawn_thread(false)
        {
            warn!(error = format!("{error:#}"), "the long turns of other accounts wait for this one");
        }
        // An executor that stayed would keep its cached instances and its undo log.
        self.spare_core.run_extended_turn(account, || job(&mut Executor::new(self.engine.clone())));
        self.idle_count.fetch_add(1, Ordering::Relaxed);
        self.mailboxes[usize::from(self.worker_index)].send(Input::JobCompletion);
    }
}

pub(crate) fn lower_thread_priority() {
    // On Linux the nice value belongs to the calling thread.
    if let Err(error) = rustix::process::nice(LOW_PRIORITY_NICE_INCREMENT) {
        warn!(%error, thread = thread::current().name(), "cannot lower the priority of the thread");
    }
}

pub(crate) fn run_compile_jobs(engine: &Engine, lane: CompileLane) -> ! {
    lower_thread_priority();
    loop {
        match engine.poll_compile_job(lane) {
            Some(job) if lane == CompileLane::Complex => run_on_idle_cores(|| run_compile_job(job)),
            Some(job) => run_compile_job(job),
            None => thread::sleep(COMPILE_POLL_INTERVAL),
        }
    }
}

/// The child process inherits the priority of the calling thread.
fn run_compile_job(job: CompileJob) {
    // On Linux, this path still names the running code after an upgrade has replaced its file.
    let path = if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() };
    let (mut command, module) = (Command::new(path.unwrap_or_default()), job.module().hash());
    command.arg(COMPILER_SUBCOMMAND);
    match job.run_in_child_process(command) {
        Ok(()) => {}
        Err(error @ (CompileError::Process(_) | CompileError::Engine(_))) => {
            warn!(%module, %error, "a module stays on the interpreter");
        }
        Err(error) => debug!(%module, %error, "a module stays on the interpreter"),
    }
}

/// Uses a new thread, since one that can starve must not keep polling a lock that the workers take.
fn run_on_idle_cores(body: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let run = || {
            if let Err(error) = request_idle_policy() {
                warn!(%error, "cannot set the idle scheduling policy");
            }
            body();
        };
        if let Err(error) = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run) {
            warn!(%error, "cannot start a compiler thread, so a module stays on the interpreter");
        }
    });
}
