//! Opens the kernel of a shard that this worker has begun to lead.
//!
//! That normally takes milliseconds, and runs on the worker's own thread. Its followers would depose a worker that pauses for much
//! longer, and each successor would do the same. So an opening that exceeds its time starts again as a job of its group.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::vats::Standby;
use kenvat_kernel::{Context, Runtime, Shard};
use kenvat_protocol::state::{ScanVisitor, StateError, StateKey, StateReader};
use kenvat_protocol::{Clock, ShardId, Timestamp};
use kenvat_storage::ReplicaView;

use super::Worker;

/// The time for an opening on the worker's own thread.
const MAX_INLINE_TIME: Duration = Duration::from_millis(150);

pub(super) struct Opening {
    pub shard: ShardId,
    pub term: u64,
    pub group_index: usize,
    /// That of the new kernel.
    pub serial: u64,
    /// The cut of the shard's last batch.
    pub cut: u64,
    pub state: ReplicaView,
    standby: Option<Standby>,
    /// `None` until an attempt has ended in time.
    pub result: Option<Result<Shard, StateError>>,
}

/// Fails all reads after a deadline.
struct TimedState<'a> {
    state: &'a mut ReplicaView,
    read_time: fn() -> Timestamp,
    deadline: Timestamp,
    has_timed_out: bool,
}

impl StateReader for TimedState<'_> {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.check_deadline()?;
        self.state.read_value(key)
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        let mut next_key = Some(*range.start());
        while let Some(key) = next_key {
            next_key = self.scan_part(key..=*range.end(), visit)?;
        }
        Ok(())
    }

    fn scan_part(
        &mut self,
        range: RangeInclusive<StateKey>,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<Option<StateKey>, StateError> {
        let (read_time, deadline) = (self.read_time, self.deadline);
        let stop_key = self.state.scan_part(range, &mut |key, value| {
            if read_time() < deadline { visit(key, value) } else { ControlFlow::Break(()) }
        })?;
        self.check_deadline().map(|()| stop_key)
    }
}

impl TimedState<'_> {
    fn check_deadline(&mut self) -> Result<(), StateError> {
        self.has_timed_out = (self.read_time)() >= self.deadline;
        if self.has_timed_out { Err(StateError("the opening has timed out".into())) } else { Ok(()) }
    }
}

impl Opening {
    /// Sets `result`, unless `read_time` reaches `deadline` first.
    pub fn run_attempt(
        &mut self,
        (runtime, clock, shard_count): (&mut Runtime, Clock, u32),
        read_time: fn() -> Timestamp,
        deadline: Timestamp,
    ) {
        let mut state = TimedState { state: &mut self.state, read_time, deadline, has_timed_out: false };
        let context = &mut Context { clock, state: &mut state, runtime, shard_count };
        let result = Shard::open(self.shard, &mut self.standby, context);
        self.result = (!state.has_timed_out).then_some(result);
    }
}

impl Worker {
    /// The group `group_index` must not be busy.
    pub(super) fn open_kernel(&mut self, shard: ShardId, term: u64, group_index: usize) -> Result<(), StateError> {
        let (cut, standby) = (self.adopt_stored_cut(shard)?, self.take_standby(shard));
        self.opened_kernel_count += 1;
        let (serial, state) = (self.opened_kernel_count, self.storage.open_view(shard));
        let mut opening = Opening { shard, term, group_index, serial, cut, state, standby, result: None };
        let (read_time, shard_count) = (self.get_time_reader(), self.router.map().shard_count());
        let group = &mut self.kernel_groups[group_index];
        let runtime = group.runtime.as_deref_mut().expect("the group is not busy");
        runtime.follow_runtime(&self.runtime);
        opening.run_attempt((runtime, self.clock, shard_count), read_time, read_time() + MAX_INLINE_TIME);
        if opening.result.is_some() {
            return self.adopt_kernel(opening);
        }
        tracing::info!(worker = %self.id, %shard, "the shard takes long to open; continuing on a kernel thread");
        group.openings.push(opening);
        self.opening_serials.insert(shard, serial);
        self.deferred_leaderships.insert(shard, term);
        Ok(())
    }

    /// Takes the result of a job, unless the leadership has ended meanwhile.
    pub(super) fn finish_opening(&mut self, opening: Opening) {
        let shard = opening.shard;
        if self.opening_serials.get(&shard) != Some(&opening.serial) {
            return self.runtime.vats().drop_in_job(opening);
        }
        self.opening_serials.remove(&shard);
        self.deferred_leaderships.remove(&shard);
        if let Err(error) = self.adopt_kernel(opening) {
            self.handle_state_error(shard, error);
        }
    }

    pub(super) fn get_time_reader(&self) -> fn() -> Timestamp {
        self.options.read_time.unwrap_or(|| Timestamp::ZERO)
    }
}
