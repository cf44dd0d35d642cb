//! One slice of the kernels of a [group](super::kernel_groups), which can run on any thread.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::vats::ThreadTimer;
use kenvat_kernel::{Context, KernelInput, Output, Runtime, Shard};
use kenvat_protocol::archive::CutStamp;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::state::{MAX_BATCH_BYTES, StateError};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{BatchId, Clock, ShardId, Timestamp};
use kenvat_storage::ReplicaView;

use super::opening::Opening;

/// A job starts no further slice after this time. The next job begins with the slices that it has skipped.
const MAX_JOB_TIME: Duration = Duration::from_millis(100);

/// What the worker can see of a group's job while it runs.
#[derive(Default)]
pub(super) struct JobProgress {
    shard: AtomicU32,
    thread_timer: Mutex<Option<Arc<ThreadTimer>>>,
}

impl JobProgress {
    /// Returns the shard of the last slice that has started.
    pub fn get_shard(&self) -> ShardId {
        ShardId(self.shard.load(Ordering::Relaxed))
    }

    /// Returns the CPU time of the job's thread, if that has a timer.
    pub fn read_cpu_time(&self) -> Option<Duration> {
        let timer = self.thread_timer.lock().unwrap_or_else(PoisonError::into_inner).clone();
        timer.map(|timer| (timer.read_cpu_time)())
    }
}

/// A shard's state machine, with all that it reads and writes during a slice.
pub(super) struct Kernel {
    pub shard: Shard,
    pub state: ReplicaView,
    /// Empty between slices, and kept for its capacity.
    pub inputs: Vec<KernelInput>,
}

impl Kernel {
    pub fn get_status(&self, now: Timestamp) -> ShardStatus {
        let mut status = ShardStatus { recent_load: self.shard.get_recent_load(now), ..self.shard.get_status() };
        status.metrics.add(Metric::VatReloadsPerMille, self.shard.get_reloads_per_mille(now));
        status
    }
}

/// The output of a slice. Most output follows a commit instead, and is sent directly.
#[derive(Default)]
pub(super) struct BufferedOutput {
    packet_bytes: Vec<u8>,
    /// The receiver, `is_retry` and the length of each packet in `packet_bytes`.
    packets: Vec<(ShardId, bool, usize)>,
    responses: Vec<(ClientAddress, SessionResponse)>,
    dropped_requests: Vec<(ClientAddress, u32)>,
}

impl Output for BufferedOutput {
    fn send_packet(&mut self, to: ShardId, is_retry: bool, packet: &[u8]) {
        self.packet_bytes.extend_from_slice(packet);
        self.packets.push((to, is_retry, packet.len()));
    }

    fn send_response(&mut self, to: ClientAddress, response: SessionResponse) {
        self.responses.push((to, response));
    }

    fn report_dropped_requests(&mut self, from: ClientAddress, count: u32) {
        self.dropped_requests.push((from, count));
    }
}

impl BufferedOutput {
    pub fn send_to(self, output: &mut impl Output) {
        let mut remaining_bytes = self.packet_bytes.as_slice();
        for (to, is_retry, length) in self.packets {
            output.send_packet(to, is_retry, remaining_bytes.split_off(..length).expect("the packet was appended"));
        }
        self.responses.into_iter().for_each(|(to, response)| output.send_response(to, response));
        self.dropped_requests.into_iter().for_each(|(from, count)| output.report_dropped_requests(from, count));
    }
}

pub(super) struct Slice {
    pub shard: ShardId,
    pub serial: u64,
    pub kernel: Box<Kernel>,
    pub can_propose: bool,
    /// Whether a full batch may be proposed even without `can_propose`.
    pub can_propose_full_batch: bool,
    /// Set if the shard's cut has ended.
    pub stamp: Option<CutStamp>,
    pub is_first_after_tick: bool,
    pub input_bytes: usize,
    /// Whether the job has ended before this slice.
    pub is_skipped: bool,
    pub output: BufferedOutput,
    pub proposal: Result<Option<(BatchId, Bytes)>, StateError>,
    pub busy_time: Duration,
}

impl Slice {
    fn run(
        &mut self,
        runtime: &mut Runtime,
        clock: Clock,
        shard_count: u32,
    ) -> Result<Option<(BatchId, Bytes)>, StateError> {
        let Kernel { shard, state, inputs } = &mut *self.kernel;
        // Otherwise a rare read, such as that of a spawn, would index seconds of batches at once.
        if self.is_first_after_tick {
            state.index_memtable();
        }
        let context = &mut Context { clock, state, runtime, shard_count };
        shard.handle_inputs(inputs, context)?;
        shard.run(context)?;
        shard.drain_output(context, &mut self.output)?;
        if !(self.can_propose || self.can_propose_full_batch && shard.is_batch_full()) {
            return Ok(None);
        }
        // An idle shard must end its cut too.
        self.stamp.inspect(|_| _ = shard.request_batch());
        let Some((batch, mut data)) = shard.take_batch(context) else { return Ok(None) };
        if let Some(stamp) = self.stamp {
            data = stamp.prepend_to_batch(&data);
        }
        // Followers would drop their links, and every later leader would build the batch again.
        if data.len() > MAX_BATCH_BYTES {
            return Err(StateError(format!("a batch of {} bytes exceeds the limit of {MAX_BATCH_BYTES}", data.len())));
        }
        Ok(Some((batch, data)))
    }
}

/// Runs the turns of one group's shards. The group gets no other job until the worker has the [`KernelCompletion`].
pub struct KernelJob {
    pub(super) group_index: usize,
    pub(super) runtime: Box<Runtime>,
    pub(super) slices: Vec<Slice>,
    /// A job that opens kernels has no slices, whose output would wait for that.
    pub(super) openings: Vec<Opening>,
    pub(super) clock: Clock,
    pub(super) shard_count: u32,
    pub(super) read_time: fn() -> Timestamp,
    pub(super) input_bytes: usize,
    pub(super) estimated_time: Duration,
    pub(super) has_leftover_work: bool,
    pub(super) progress: Arc<JobProgress>,
}

pub struct KernelCompletion(pub(super) KernelJob);

impl KernelJob {
    /// Returns a number below `kernel_thread_count` that no other job in progress has.
    pub fn group_index(&self) -> usize {
        self.group_index
    }

    /// Returns how long it would take at the speed of the group's recent jobs.
    pub fn estimated_time(&self) -> Duration {
        self.estimated_time
    }

    /// Names the timer of the thread that will run the job. The worker keeps its leaderships while that advances.
    pub fn set_thread_timer(&self, timer: Arc<ThreadTimer>) {
        *self.progress.thread_timer.lock().unwrap_or_else(PoisonError::into_inner) = Some(timer);
    }

    /// Needs a stack on which contracts can run.
    pub fn run(mut self) -> KernelCompletion {
        for opening in &mut self.openings {
            self.progress.shard.store(opening.shard.0, Ordering::Relaxed);
            opening.run_attempt((&mut self.runtime, self.clock, self.shard_count), || Timestamp::ZERO, Timestamp::MAX);
            self.has_leftover_work = true;
        }
        let mut start = (self.read_time)();
        let deadline = start + MAX_JOB_TIME;
        for slice in &mut self.slices {
            if start >= deadline {
                (slice.is_skipped, self.has_leftover_work) = (true, true);
                continue;
            }
            self.progress.shard.store(slice.shard.0, Ordering::Relaxed);
            slice.proposal = slice.run(&mut self.runtime, self.clock, self.shard_count);
            self.has_leftover_work |= slice.proposal.is_ok() && slice.kernel.shard.next_deadline() == Timestamp::ZERO;
            let end = (self.read_time)();
            slice.busy_time = end - std::mem::replace(&mut start, end);
        }
        KernelCompletion(self)
    }
}

impl KernelCompletion {
    /// Returns whether the group can start another job at once.
    pub fn has_leftover_work(&self) -> bool {
        self.0.has_leftover_work
    }
}
