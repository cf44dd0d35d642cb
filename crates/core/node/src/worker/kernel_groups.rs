//! Divides the kernels of a worker into groups, whose turns run on other threads while the worker continues its I/O.
//!
//! A [`KernelJob`] owns its group's [`Runtime`] and kernels, and reads a fixed view of their states, so it takes no lock. Meanwhile the
//! group is *busy*: its input is queued, and whatever else needs one of its kernels is deferred. See `journal/kernel-threads.md`.

use std::sync::Arc;
use std::time::Duration;

use kenvat_kernel::Runtime;
use kenvat_protocol::{Clock, ShardId, Timestamp};

use super::Worker;
use super::kernel_job::{JobProgress, KernelCompletion, KernelJob, Slice};
use super::opening::Opening;

/// Bounds the bit set of [`DeferredAction`].
pub const MAX_KERNEL_THREAD_COUNT: usize = u64::BITS as usize;
/// A worker hands over its leaderships while one job has been blocked for this many ticks, which is when followers would suspect
/// the worker itself. A pause of the whole process is one tick.
const STALLED_TICK_COUNT: u32 = 5;
/// Replaces [`STALLED_TICK_COUNT`] as the timeout for the hand-over in a group that has recently completed a stalled job. Its
/// thread is slow and not stuck, and two slow replicas would otherwise exchange their leaderships at each such job.
const EXTENDED_TIMEOUT_TICK_COUNT: u32 = 20;
/// For how many ticks after the end of a stalled job [`EXTENDED_TIMEOUT_TICK_COUNT`] applies.
const TIMEOUT_EXTENSION_TICK_COUNT: u32 = 300;
/// The timeout of a job whose thread is not blocked. Its time depends on its input, so a successor would only repeat it.
const RUNNING_TIMEOUT_TICK_COUNT: u32 = 300;
/// From this many ticks on, an alarm names the shard of a job.
const ALARM_TICK_COUNT: u32 = 20;
/// For this many ticks after a group has opened a kernel, its jobs count as long. The previous leader may have lost the shard
/// because it ran an unexpectedly long step on the worker's own thread.
const NEW_KERNEL_TICK_COUNT: u32 = 50;
const NEW_KERNEL_JOB_TIME: Duration = Duration::from_micros(500);
/// A job opens a kernel only if that takes long.
const OPENING_JOB_TIME: Duration = Duration::from_secs(1);
/// A slice without input takes about as long as this much input.
const SLICE_OVERHEAD_BYTES: usize = 256;
/// The weight of the earlier jobs in [`KernelJob::estimated_time`], at each new one.
const JOB_HISTORY_WEIGHT: f64 = 0.875;
/// Multiplies `max_uncommitted_batches` for a shard that has one batch per round, so that a slow commit delays no later one.
const ROUND_BATCH_COUNT_FACTOR: usize = 3;

/// Which shards may propose a batch that is not full.
#[derive(Clone, Copy)]
struct ProposalLimits {
    max_uncommitted_count: usize,
    /// The shard's last batch must have begun before this.
    round_start: Timestamp,
}

impl ProposalLimits {
    const NONE: Self = Self { max_uncommitted_count: usize::MAX, round_start: Timestamp::MAX };
}

#[derive(Default)]
pub(super) struct KernelGroup {
    /// `None` while the group is busy.
    pub runtime: Option<Box<Runtime>>,
    /// Whether its next job may start: it has had none since the last [`Worker::advance`], or that one has left work.
    pub is_due: bool,
    /// The kernels that its next job opens.
    pub openings: Vec<Opening>,
    /// The time and the input of the recent jobs, as weighted sums.
    recent_time: Duration,
    recent_input_bytes: f64,
    /// The time of the last job if it has left work, or else zero.
    unfinished_job_time: Duration,
    /// The ticks since the job in progress began.
    busy_tick_count: u32,
    /// The part of `busy_tick_count` since the job's thread was last seen to run.
    blocked_tick_count: u32,
    /// That thread's CPU time at the last tick.
    last_cpu_time: Option<Duration>,
    progress: Arc<JobProgress>,
    /// What remains of [`NEW_KERNEL_TICK_COUNT`].
    remaining_new_kernel_tick_count: u32,
    /// The first shard that the last job has skipped.
    skipped_shard: Option<ShardId>,
    /// What remains of [`TIMEOUT_EXTENSION_TICK_COUNT`].
    remaining_extension_tick_count: u32,
    /// Whether the job in progress has exceeded the timeout for the hand-over.
    has_timed_out: bool,
    /// The time that the jobs have taken since the last [`Worker::record_load`].
    busy_time: Duration,
    /// What the next job passes to [`Runtime::record_load`].
    unrecorded_load: Option<(Duration, Duration)>,
}

impl KernelGroup {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime: Some(Box::new(runtime)), ..Self::default() }
    }

    pub fn record_new_kernel(&mut self) {
        self.remaining_new_kernel_tick_count = NEW_KERNEL_TICK_COUNT;
    }

    /// Returns the shard whose slice has kept the group busy for so long that an operator should know.
    pub fn find_stalled_shard(&self) -> Option<ShardId> {
        (self.busy_tick_count >= ALARM_TICK_COUNT).then(|| self.progress.get_shard())
    }

    fn is_stalled(&self) -> bool {
        self.busy_tick_count >= STALLED_TICK_COUNT
    }

    /// Returns whether the job in progress has timed out at this tick.
    fn handle_tick(&mut self) -> bool {
        self.busy_tick_count = self.busy_tick_count.saturating_add(self.runtime.is_none().into());
        self.blocked_tick_count = self.blocked_tick_count.saturating_add(self.runtime.is_none().into());
        if self.busy_tick_count > 1 {
            let cpu_time = self.progress.read_cpu_time();
            if std::mem::replace(&mut self.last_cpu_time, cpu_time).is_some_and(|previous| Some(previous) < cpu_time) {
                self.blocked_tick_count = 0;
            }
        }
        self.remaining_new_kernel_tick_count = self.remaining_new_kernel_tick_count.saturating_sub(1);
        self.remaining_extension_tick_count = self.remaining_extension_tick_count.saturating_sub(1);
        let timeout_tick_count =
            if self.remaining_extension_tick_count > 0 { EXTENDED_TIMEOUT_TICK_COUNT } else { STALLED_TICK_COUNT };
        (self.blocked_tick_count >= timeout_tick_count || self.busy_tick_count >= RUNNING_TIMEOUT_TICK_COUNT)
            && !std::mem::replace(&mut self.has_timed_out, true)
    }

    fn estimate_job_time(&self, input_bytes: usize) -> Duration {
        let min_time = self.unfinished_job_time.max(NEW_KERNEL_JOB_TIME * self.remaining_new_kernel_tick_count.min(1));
        self.recent_time.mul_f64(input_bytes as f64 / self.recent_input_bytes.max(1.0)).max(min_time)
    }

    fn record_job(&mut self, job: &KernelJob) {
        let job_time = job.slices.iter().map(|slice| slice.busy_time).sum();
        self.recent_time = self.recent_time.mul_f64(JOB_HISTORY_WEIGHT) + job_time;
        self.recent_input_bytes = self.recent_input_bytes * JOB_HISTORY_WEIGHT + job.input_bytes as f64;
        self.unfinished_job_time = if job.has_leftover_work { job_time } else { Duration::ZERO };
        self.is_due |= job.has_leftover_work;
        self.skipped_shard = job.slices.iter().find(|slice| slice.is_skipped).map(|slice| slice.shard);
        (self.blocked_tick_count, self.last_cpu_time) = (0, None);
        if self.is_stalled() {
            self.remaining_extension_tick_count = TIMEOUT_EXTENSION_TICK_COUNT;
        }
        (self.busy_time, self.busy_tick_count, self.has_timed_out) = (self.busy_time + job_time, 0, false);
    }
}

/// Calls `visit` with the index of each of `awaited_groups` when its job has ended, and then `finish`.
pub(super) struct DeferredAction {
    /// A bit for each group.
    awaited_groups: u64,
    /// `None` if `finish` needs the kernels of its one group, and so must wait even if that has stalled.
    visit: Option<fn(&mut Worker, usize)>,
    finish: Box<dyn FnOnce(&mut Worker)>,
}

impl Worker {
    /// Returns the turns of one group. Call it after [`Self::advance`] and after completions, until it returns `None`.
    pub fn poll_kernel_job(&mut self) -> Option<KernelJob> {
        self.move_planned_kernel();
        let max_count = self.options.max_uncommitted_batches.get();
        let limits = match self.router.links.pacer.get_last_proposal_time(self.clock.now) {
            Some(round_start) => ProposalLimits {
                max_uncommitted_count: max_count.saturating_mul(ROUND_BATCH_COUNT_FACTOR),
                round_start,
            },
            None => ProposalLimits { max_uncommitted_count: max_count, ..ProposalLimits::NONE },
        };
        (0..self.kernel_groups.len()).find_map(|group_index| {
            let group = &mut self.kernel_groups[group_index];
            let is_due = group.runtime.is_some() && std::mem::take(&mut group.is_due);
            match is_due.then(|| std::mem::take(&mut group.openings))? {
                openings if openings.is_empty() => self.create_kernel_job(group_index, limits),
                openings => {
                    let job = self.create_job(group_index, Vec::new(), 0);
                    Some(KernelJob { openings, estimated_time: OPENING_JOB_TIME, ..job })
                }
            }
        })
    }

    /// Proposes the job's batches. Then call [`Self::release_output_early`] or [`Self::advance`], which sends them.
    pub fn handle_kernel_completion(&mut self, KernelCompletion(job): KernelCompletion, clock: Clock) {
        self.set_clock(clock);
        // A kernel that has been deposed meanwhile must neither send nor propose.
        self.handle_replication_events();
        self.kernel_groups[job.group_index].record_job(&job);
        let KernelJob { group_index, runtime, slices, openings, clock: start, .. } = job;
        self.kernel_groups[group_index].runtime = Some(runtime);
        openings.into_iter().for_each(|opening| self.finish_opening(opening));
        for slice in slices {
            self.finish_slice(slice, start.now);
        }
        self.resume_actions(group_index);
    }

    /// Returns whether the completion of a kernel job is outstanding.
    pub fn has_busy_kernels(&self) -> bool {
        self.kernel_groups.iter().any(|group| group.runtime.is_none())
    }

    /// Records that the worker's own thread ran for `busy_time` of the last `period`. Returns for each group the time of its
    /// jobs, or `busy_time` if that is longer.
    pub fn record_load(&mut self, busy_time: Duration, period: Duration) -> Vec<Duration> {
        let record_load = |group: &mut KernelGroup| {
            let busy_time = busy_time.max(std::mem::take(&mut group.busy_time));
            match &mut group.runtime {
                Some(runtime) => runtime.record_load(busy_time, period),
                None => group.unrecorded_load = Some((busy_time, period)),
            }
            busy_time
        };
        self.kernel_groups.iter_mut().map(record_load).collect()
    }

    /// Returns the group of `shard`, if this worker leads it and that group is busy.
    pub(super) fn find_busy_group(&self, shard: ShardId) -> Option<usize> {
        let group_index = self.led_shards.get(&shard)?.group_index;
        self.kernel_groups[group_index].runtime.is_none().then_some(group_index)
    }

    /// Runs `action` when the job of the busy group `group_index` has ended, and after the actions that were deferred before.
    pub(super) fn defer_action(&mut self, group_index: usize, action: impl FnOnce(&mut Self) + 'static) {
        let action = DeferredAction { awaited_groups: 1 << group_index, visit: None, finish: Box::new(action) };
        self.deferred_actions.push(action);
    }

    /// Runs `action` as soon as the kernel of `shard` is available, unless that kernel has been dropped by then.
    pub(super) fn schedule_for_kernel(&mut self, shard: ShardId, action: impl FnOnce(&mut Self) + 'static) {
        let Some(serial) = self.led_shards.get(&shard).map(|led_shard| led_shard.serial) else { return };
        let Some(group_index) = self.find_busy_group(shard) else { return action(self) };
        self.defer_action(group_index, move |worker| {
            if worker.led_shards.get(&shard).is_some_and(|led_shard| led_shard.serial == serial) {
                action(worker);
            }
        });
    }

    /// Calls `visit` for each group while it is not busy, and then `finish`. No group waits for another, and stalled ones are left out.
    pub(super) fn visit_groups(&mut self, visit: fn(&mut Self, usize), finish: impl FnOnce(&mut Self) + 'static) {
        let mut awaited_groups = 0;
        for group_index in 0..self.kernel_groups.len() {
            match &self.kernel_groups[group_index] {
                KernelGroup { runtime: Some(_), .. } => visit(self, group_index),
                group => awaited_groups |= u64::from(!group.is_stalled()) << group_index,
            }
        }
        if awaited_groups == 0 {
            return finish(self);
        }
        self.deferred_actions.push(DeferredAction { awaited_groups, visit: Some(visit), finish: Box::new(finish) });
    }

    pub(super) fn is_visiting_groups(&self) -> bool {
        self.deferred_actions.iter().any(|action| action.visit.is_some())
    }

    /// Continues the actions that await `group_index`, whose job has ended or stalled.
    fn resume_actions(&mut self, group_index: usize) {
        let (group_bit, is_busy) = (1 << group_index, self.kernel_groups[group_index].runtime.is_none());
        let is_resumed = |action: &mut DeferredAction| {
            action.awaited_groups & group_bit != 0 && (!is_busy || action.visit.is_some())
        };
        for mut action in Vec::from_iter(self.deferred_actions.extract_if(.., is_resumed)) {
            if let Some(visit) = action.visit.filter(|_| !is_busy) {
                visit(self, group_index);
            }
            action.awaited_groups &= !group_bit;
            if action.awaited_groups == 0 {
                (action.finish)(self);
            } else {
                self.deferred_actions.push(action);
            }
        }
    }

    /// Returns the group with the fewest shards, and of those one that is not busy.
    pub(super) fn choose_group(&self) -> usize {
        let rank_group = |&index: &usize| {
            let shard_count = self.led_shards.values().filter(|led_shard| led_shard.group_index == index).count();
            let group = &self.kernel_groups[index];
            (group.is_stalled(), shard_count, group.runtime.is_none())
        };
        (0..self.kernel_groups.len()).min_by_key(rank_group).expect("kernel_thread_count is at least 1")
    }

    pub(super) fn handle_kernel_tick(&mut self) {
        self.led_shards.values_mut().for_each(|led_shard| led_shard.has_unseen_tick = true);
        for group_index in 0..self.kernel_groups.len() {
            let group = &mut self.kernel_groups[group_index];
            if group.handle_tick() {
                let (tick_count, shard) = (group.busy_tick_count, group.progress.get_shard());
                tracing::warn!(group_index, tick_count, %shard, "a slice of turns has timed out; handing over all leaderships");
            }
            if group.busy_tick_count == STALLED_TICK_COUNT {
                self.resume_actions(group_index);
            }
        }
        self.replicator.set_kernels_stalled(self.kernel_groups.iter().any(|group| group.has_timed_out));
    }

    /// Returns when a group that is not busy next has work without any input.
    pub(super) fn get_kernel_deadline(&self) -> Timestamp {
        if self.kernel_groups.iter().any(|group| group.runtime.is_some() && !group.openings.is_empty()) {
            return Timestamp::ZERO;
        }
        let led_shards =
            self.led_shards.values().filter(|shard| self.kernel_groups[shard.group_index].runtime.is_some());
        led_shards.map(|led_shard| led_shard.kernel().next_deadline()).min().unwrap_or(Timestamp::MAX)
    }

    /// Saves the usage counters of a group before a shutdown, whose hand-overs admit no later batch.
    pub(super) fn propose_last_batches(&mut self, group_index: usize) {
        self.handle_replication_events();
        for led_shard in self.led_shards.values_mut().filter(|led_shard| led_shard.group_index == group_index) {
            led_shard.kernel_mut().prepare_handover(self.clock.now);
        }
        if let Some(job) = self.create_kernel_job(group_index, ProposalLimits::NONE) {
            self.handle_kernel_completion(job.run(), self.own_clock);
        }
    }

    /// Gives a slice to each kernel of the group that has work. On a grid, `limits` do not apply to full batches,
    /// which `max_uncommitted_bytes` bounds.
    fn create_kernel_job(&mut self, group_index: usize, limits: ProposalLimits) -> Option<KernelJob> {
        let (stamp, mut slices, mut input_bytes) = (self.create_stamp(), Vec::new(), 0);
        let is_on_grid = self.uses_grid();
        for (&shard, led_shard) in self.led_shards.iter_mut().filter(|(_, shard)| shard.group_index == group_index) {
            let can_propose = !led_shard.is_restarting
                && self.replicator.get_uncommitted(shard).0 < limits.max_uncommitted_count
                && led_shard.last_proposal_time < limits.round_start;
            let stamp = (stamp.cut > led_shard.cut).then_some(stamp);
            let has_work = !led_shard.inputs.is_empty()
                || led_shard.needs_slice
                || led_shard.has_unseen_tick
                || can_propose && (led_shard.may_have_batch || stamp.is_some())
                || led_shard.kernel().next_deadline() <= self.clock.now;
            let Some(mut kernel) = led_shard.kernel.take_if(|_| has_work) else { continue };
            self.storage.refresh_view(&mut kernel.state);
            kernel.shard.set_storage_allowance(led_shard.storage_allowance);
            kernel.shard.set_exhausted_accounts(&led_shard.exhausted_accounts);
            std::mem::swap(&mut kernel.inputs, &mut led_shard.inputs);
            input_bytes += SLICE_OVERHEAD_BYTES + led_shard.input_bytes;
            (led_shard.needs_slice, led_shard.may_have_batch) = (false, !can_propose);
            let (is_first_after_tick, proposal) = (std::mem::take(&mut led_shard.has_unseen_tick), Ok(None));
            let (output, busy_time) = Default::default();
            slices.push(Slice {
                shard,
                serial: led_shard.serial,
                kernel,
                can_propose,
                can_propose_full_batch: is_on_grid && !led_shard.is_restarting,
                stamp,
                is_first_after_tick,
                input_bytes: std::mem::take(&mut led_shard.input_bytes),
                is_skipped: false,
                output,
                proposal,
                busy_time,
            });
        }
        (!slices.is_empty()).then(|| self.create_job(group_index, slices, input_bytes))
    }

    fn create_job(&mut self, group_index: usize, mut slices: Vec<Slice>, input_bytes: usize) -> KernelJob {
        let (is_on_grid, read_time) = (self.uses_grid(), self.get_time_reader());
        let group = &mut self.kernel_groups[group_index];
        let mut runtime = group.runtime.take().expect("the group is not busy");
        let first_index = slices.iter().position(|slice| Some(slice.shard) == group.skipped_shard);
        slices.rotate_left(first_index.unwrap_or(0));
        runtime.follow_runtime(&self.runtime);
        runtime.is_on_grid = is_on_grid;
        if let Some((busy_time, period)) = group.unrecorded_load.take() {
            runtime.record_load(busy_time, period);
        }
        KernelJob {
            group_index,
            runtime,
            slices,
            openings: Vec::new(),
            clock: self.clock,
            shard_count: self.router.map().shard_count(),
            read_time,
            input_bytes,
            estimated_time: group.estimate_job_time(input_bytes),
            has_leftover_work: false,
            progress: group.progress.clone(),
        }
    }

    fn finish_slice(&mut self, slice: Slice, start: Timestamp) {
        let Slice { shard, serial, mut kernel, stamp, output, proposal, busy_time, is_first_after_tick, .. } = slice;
        self.storage.collect_view_results(&mut kernel.state);
        let Some(led_shard) = self.led_shards.get_mut(&shard).filter(|shard| shard.serial == serial) else {
            return self.runtime.vats().drop_in_job(kernel);
        };
        if slice.is_skipped {
            kernel.inputs.append(&mut led_shard.inputs);
            std::mem::swap(&mut kernel.inputs, &mut led_shard.inputs);
            led_shard.input_bytes += slice.input_bytes;
            led_shard.has_unseen_tick |= is_first_after_tick;
            led_shard.needs_slice = true;
        } else if is_first_after_tick {
            led_shard.disk_use = kernel.shard.get_disk_use();
        }
        led_shard.busy_time += busy_time;
        led_shard.kernel = Some(kernel);
        match proposal {
            Ok(Some((batch, data))) => {
                led_shard.cut = stamp.map_or(led_shard.cut, |stamp| stamp.cut);
                led_shard.proposal_times.push_back((batch, start));
                led_shard.last_proposal_time = start;
                // This batch saves the stop of a channel.
                led_shard.is_restarting = led_shard.kernel().has_found_loss();
                self.replicator.propose(shard, batch, data);
            }
            Ok(None) => {}
            Err(error) => return self.handle_state_error(shard, error),
        }
        output.send_to(&mut self.create_kernel_output(shard));
    }
}
