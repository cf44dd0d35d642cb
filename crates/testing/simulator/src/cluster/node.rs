//! One machine, and the worker threads of its process.

use kenvat_node::{KernelJob, Worker, WorkerError};
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor};
use kenvat_protocol::status::WorkerStatus;
use kenvat_protocol::{Clock, NodeId, Timestamp, WorkerId};
use kenvat_storage::{DiskJob, DiskQueue, SimulatedFileSystem};
use rand::Rng;

use super::WorkerInput;
use super::dormant::DormantProcess;
use super::network::WorkerOutput;

pub(super) const START_UNIX_TIME_US: u64 = 1_800_000_000_000_000;

pub struct Node {
    pub descriptor: NodeDescriptor,
    /// `None` before the first join.
    pub id: Option<NodeId>,
    /// What the last join returned. A wiped node has none, and joins again.
    pub initial_map: Option<ClusterMap>,
    /// One directory per worker.
    pub disks: Vec<SimulatedFileSystem>,
    /// Empty while the process is stopped.
    pub(super) threads: Vec<WorkerThread>,
    pub(super) start_time: Timestamp,
    /// Whether a stopped node ignores connection attempts instead of refusing them.
    pub(super) is_powered_off: bool,
    /// Whether the node never starts again.
    pub is_decommissioned: bool,
    /// Whether faults may destroy what this node has synced.
    pub has_faulty_disk: bool,
    pub dormant: Option<DormantProcess>,
    /// Whether it has ever had two processes at once.
    pub was_duplicated: bool,
    /// The number of faults in progress that fail its reads.
    pub read_fault_count: u32,
    pub had_read_fault: bool,
    pub clock_offset_us: i64,
    pub stopped_until: Timestamp,
    pub paused_until: Timestamp,
    pub disk_slow_until: Timestamp,
    pub disk_stalled_until: Timestamp,
}

impl Node {
    pub(super) fn new(descriptor: NodeDescriptor, random: &mut impl Rng) -> Self {
        Self {
            disks: (0..descriptor.worker_count).map(|_| SimulatedFileSystem::new(random.random())).collect(),
            descriptor,
            id: None,
            initial_map: None,
            threads: Vec::new(),
            start_time: Timestamp::ZERO,
            is_powered_off: false,
            is_decommissioned: false,
            has_faulty_disk: false,
            dormant: None,
            was_duplicated: false,
            read_fault_count: 0,
            had_read_fault: false,
            clock_offset_us: 0,
            stopped_until: Timestamp::ZERO,
            paused_until: Timestamp::ZERO,
            disk_slow_until: Timestamp::ZERO,
            disk_stalled_until: Timestamp::ZERO,
        }
    }

    pub fn is_running(&self) -> bool {
        !self.threads.is_empty()
    }

    /// Identifies the running process.
    pub fn find_start_time(&self) -> Option<Timestamp> {
        self.is_running().then_some(self.start_time)
    }

    /// Returns whether a replica may be unreadable, or not yet rebuilt after it was.
    pub fn may_lack_replicas(&self) -> bool {
        let is_ready = self.is_running() && self.threads.iter().all(|thread| thread.worker.is_ready());
        self.read_fault_count > 0 || self.had_read_fault && !is_ready
    }

    pub fn may_report_damage(&self) -> bool {
        self.has_faulty_disk || self.read_fault_count > 0
    }

    pub fn list_workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        let id = self.id;
        (0..self.descriptor.worker_count).filter_map(move |index| Some(WorkerId::new(id?, index)))
    }

    pub(super) fn read_clock(&self, now: Timestamp) -> Clock {
        Clock {
            now: Timestamp::ZERO + (now - self.start_time),
            unix_time_us: (START_UNIX_TIME_US + now.0).saturating_add_signed(self.clock_offset_us),
        }
    }
}

/// The random choices for one iteration.
#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub now: Timestamp,
    /// Within a round, an iteration may postpone the turns.
    pub runs_turns: bool,
    /// A bit for each group of kernels whose job runs on another thread, until `job_end`.
    pub offloaded_groups: u8,
    pub job_end: Timestamp,
}

pub struct WorkerThread {
    pub worker: Worker,
    pub(super) inputs: Vec<WorkerInput>,
    pub next_run_time: Timestamp,
    /// By queue: the job in flight and when it ends. A job takes effect when it ends, or in part at a crash.
    pub disk_jobs: [Option<(Timestamp, DiskJob)>; DiskQueue::ALL.len()],
    /// The slices of turns that run on other threads, each with its end.
    pub kernel_jobs: Vec<(Timestamp, KernelJob)>,
    /// Whether an event will run the kernel's jobs.
    pub has_job_event: bool,
}

impl std::ops::Deref for WorkerThread {
    type Target = Worker;

    fn deref(&self) -> &Worker {
        &self.worker
    }
}

impl WorkerThread {
    pub fn new(worker: Worker) -> Self {
        Self {
            worker,
            inputs: Vec::new(),
            next_run_time: Timestamp::MAX,
            disk_jobs: Default::default(),
            kernel_jobs: Vec::new(),
            has_job_event: false,
        }
    }

    /// Unlike the worker's own status, it is current also for the shards whose jobs are in progress.
    pub fn get_status(&self) -> WorkerStatus {
        self.worker.get_status_with_jobs(self.kernel_jobs.iter().map(|(_, job)| job))
    }

    /// Makes the same calls as one iteration of the server's event loop.
    pub(super) fn run_iteration(
        &mut self,
        clock: Clock,
        schedule: Schedule,
    ) -> Result<(Vec<DiskJob>, WorkerOutput), WorkerError> {
        let (worker, Schedule { now, runs_turns, offloaded_groups, job_end }) = (&mut self.worker, schedule);
        for (_, job) in self.kernel_jobs.extract_if(.., |(end, _)| *end <= now) {
            worker.handle_kernel_completion(job.run(), clock);
        }
        for input in self.inputs.drain(..) {
            match input {
                WorkerInput::LinkOpened(peer) => worker.handle_link_opened(peer),
                WorkerInput::LinkClosed(peer) => worker.handle_link_closed(peer, clock),
                WorkerInput::PeerFrame(peer, frame) => worker.handle_peer_frame(peer, frame, clock),
                WorkerInput::ClientFrame(connection, frame) => worker.handle_client_frame(connection, frame, clock),
                WorkerInput::ClientClosed(connection) => worker.handle_client_closed(connection),
                WorkerInput::DiskCompletion(completion) => worker.handle_disk_completion(*completion)?,
            }
        }
        worker.check_identity()?;
        let mut jobs: Vec<_> = std::iter::from_fn(|| worker.poll_disk_job()).collect();
        let mut output = WorkerOutput::default();
        worker.release_output_early(clock);
        worker.drain_frames(&mut output);
        if runs_turns {
            worker.advance(clock);
        }
        for job in Vec::from_iter(std::iter::from_fn(|| worker.poll_kernel_job())) {
            if offloaded_groups >> job.group_index() & 1 == 1 {
                self.kernel_jobs.push((job_end, job));
            } else {
                worker.handle_kernel_completion(job.run(), clock);
                worker.release_output_early(clock);
            }
        }
        jobs.extend(std::iter::from_fn(|| worker.poll_disk_job()));
        worker.drain_frames(&mut output);
        Ok((jobs, output))
    }
}
