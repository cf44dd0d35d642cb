//! Stands in for one shard's leader and its replicas.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::vats::{Standby, StandbyRole};
use kenvat_kernel::{Context, KernelInput, Output, Runtime, Shard};
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::state::{MemoryState, StateError};
use kenvat_protocol::{BatchId, Clock, ShardId, Timestamp};
use rand::Rng;

use crate::Timing;
use crate::network::{Delivery, Network};

/// A standby whose module awaits a compiler thread never completes, because the harness has none.
const MAX_STANDBY_STEP_COUNT: usize = 1000;
/// How often a worker measures how busy it is.
const LOAD_INTERVAL: Duration = Duration::from_millis(100);

struct UncommittedBatch {
    id: BatchId,
    encoded: Bytes,
    commit_time: Timestamp,
}

pub struct ShardHost {
    id: ShardId,
    pub shard_count: u32,
    pub runtime: Runtime,
    pub state: MemoryState,
    /// `None` while the shard is stopped.
    pub shard: Option<Shard>,
    /// Follows the committed batches until the next leader adopts it.
    standby: Option<Standby>,
    pub are_commits_paused: bool,
    /// Replaces that of the network for commits and work.
    pub timing: Option<Timing>,
    /// The start of the current [`LOAD_INTERVAL`], and the time of the work since then.
    load: (Timestamp, Duration),
    /// The end of the last iteration's work.
    pub busy_until: Timestamp,
    /// What has arrived since that iteration.
    pub pending_inputs: Vec<KernelInput>,
    /// The result of [`Shard::measure_work`] after it.
    charged_work: (u64, u64),
    uncommitted_batches: VecDeque<UncommittedBatch>,
}

struct NetworkOutput<'a> {
    from: ShardId,
    network: &'a mut Network,
    now: Timestamp,
}

impl Output for NetworkOutput<'_> {
    fn send_packet(&mut self, to: ShardId, _is_retry: bool, packet: &[u8]) {
        let packet = Bytes::copy_from_slice(packet);
        self.network.send_delivery(Delivery::Packet { from: self.from, to, packet }, self.now);
    }

    fn send_response(&mut self, to: ClientAddress, response: SessionResponse) {
        self.network.send_delivery(Delivery::Response(to, response), self.now);
    }
}

impl ShardHost {
    pub fn new(id: ShardId, shard_count: u32, runtime: Runtime) -> Self {
        let (state, uncommitted_batches, busy_until, pending_inputs, charged_work) = Default::default();
        Self {
            id,
            shard_count,
            runtime,
            state,
            shard: None,
            standby: None,
            are_commits_paused: false,
            timing: None,
            load: Default::default(),
            busy_until,
            pending_inputs,
            charged_work,
            uncommitted_batches,
        }
    }

    pub fn open_shard(&mut self, clock: Clock) {
        let Self { id, shard_count, runtime, state, shard, standby, .. } = self;
        shard.get_or_insert_with(|| {
            let context = &mut Context { clock, state, runtime, shard_count: *shard_count };
            let result = Shard::open(*id, &mut standby.take(), context);
            result.unwrap_or_else(|error| panic!("shard {id} did not open: {error}"))
        });
    }

    /// Loads the working set of the running shard into a standby.
    pub fn prepare_standby(&mut self, clock: Clock) {
        let Self { id, shard_count, runtime, state, shard: Some(shard), .. } = self else { return };
        let mut standby = Standby::new(*id, runtime.vats());
        standby.role = StandbyRole::Successor;
        standby.set_working_set(shard.describe_working_set(standby.role, runtime), runtime.vats());
        for _ in 0..MAX_STANDBY_STEP_COUNT {
            let context = &mut Context { clock, state, runtime, shard_count: *shard_count };
            standby.run_step(&mut context.as_vat_context()).unwrap_or_else(|error| panic!("standby {id}: {error}"));
            while runtime.run_next_job() {}
            if standby.is_prepared() {
                break;
            }
        }
        self.standby = Some(standby);
    }

    fn apply_batch(&mut self, batch: &UncommittedBatch) {
        self.state
            .apply_batch(&batch.encoded)
            .unwrap_or_else(|error| panic!("batch {} is malformed: {error}", batch.id));
        self.standby.take_if(|standby| standby.apply_batch(&batch.encoded).is_err());
    }

    /// Runs `operation` unless the shard is stopped.
    pub fn call_shard<T>(
        &mut self,
        clock: Clock,
        operation: impl FnOnce(&mut Shard, &mut Context<'_>) -> Result<T, StateError>,
    ) -> Option<T> {
        let Self { id, shard_count, runtime, state, shard, .. } = self;
        let result = operation(shard.as_mut()?, &mut Context { clock, state, runtime, shard_count: *shard_count });
        Some(result.unwrap_or_else(|error| panic!("shard {id} failed: {error}")))
    }

    /// Drops the leader. As in a failover, a prefix of its uncommitted batches survives.
    pub fn stop_shard(&mut self, rng: &mut impl Rng) {
        let max_count = if self.are_commits_paused { 0 } else { self.uncommitted_batches.len() };
        for batch in std::mem::take(&mut self.uncommitted_batches).into_iter().take(rng.random_range(0..=max_count)) {
            self.apply_batch(&batch);
        }
        (self.shard, self.charged_work) = (None, (0, 0));
    }

    pub fn next_commit_time(&self) -> Timestamp {
        let batch = self.uncommitted_batches.front().filter(|_| !self.are_commits_paused);
        batch.map_or(Timestamp::MAX, |batch| batch.commit_time)
    }

    pub fn next_deadline(&self) -> Timestamp {
        let deadline = self.shard.as_ref().map_or(Timestamp::MAX, Shard::next_deadline).min(self.next_commit_time());
        if self.pending_inputs.is_empty() { deadline.max(self.busy_until) } else { self.busy_until }
    }

    /// Does what a worker does in one iteration of its loop.
    pub fn run_iteration(&mut self, clock: Clock, network: &mut Network) {
        while self.next_commit_time() <= clock.now
            && let Some(batch) = self.uncommitted_batches.pop_front()
        {
            self.apply_batch(&batch);
            self.call_shard(clock, |shard, context| {
                shard.handle_commit(batch.id, context);
                Ok(())
            });
        }
        let timing = self.timing.unwrap_or(network.timing);
        self.runtime.is_on_grid = timing.is_grid;
        if timing.is_grid && self.load.0 + LOAD_INTERVAL <= clock.now {
            let (start, busy_time) = std::mem::replace(&mut self.load, (clock.now, Duration::ZERO));
            self.runtime.record_load(busy_time, clock.now - start);
        }
        let can_propose = !timing.is_grid || self.uncommitted_batches.is_empty();
        let mut output = NetworkOutput { from: self.id, network, now: clock.now };
        let batch = self.call_shard(clock, |shard, context| {
            shard.run(context)?;
            shard.drain_output(context, &mut output)?;
            Ok((can_propose || shard.is_batch_full()).then(|| shard.take_batch(context)).flatten())
        });
        while self.runtime.run_next_job() {}
        let work = self.shard.as_ref().map_or((0, 0), Shard::measure_work);
        let (message_count, fuel) = std::mem::replace(&mut self.charged_work, work);
        self.busy_until = clock.now
            + timing.message_time * (work.0 - message_count) as u32
            + timing.time_per_million_fuel.mul_f64((work.1 - fuel) as f64 / 1e6);
        self.load.1 += self.busy_until - clock.now;
        if let Some((id, encoded)) = batch.flatten() {
            self.uncommitted_batches.push_back(UncommittedBatch {
                id,
                encoded,
                commit_time: self.busy_until + timing.commit_latency,
            });
        }
    }
}
