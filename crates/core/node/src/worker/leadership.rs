//! Runs the kernels of the shards that this worker leads, and connects them to replication.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kenvat_control::ShardLoad;
use kenvat_kernel::{Context, DiskUse, KernelInput, Output, Shard, StorageAllowance};
use kenvat_protocol::client::{ClientAddress, ClientResponse};
use kenvat_protocol::operator::OperatorResponse;
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{AccountId, BatchId, ShardId, Timestamp, VatId, WorkerId};
use kenvat_replication::Event;

use super::Worker;
use super::backup::Requester;
use super::kernel_job::Kernel;
use super::opening::Opening;
use super::standby::WORKING_SET_INTERVAL;
use crate::clients::Clients;
use crate::frame::{LeaderHint, WorkerMessage};
use crate::routing::PeerRouter;

/// Beyond this much input for its next slice, a shard drops packets and requests. Their senders repeat them.
const MAX_QUEUED_INPUT_BYTES: usize = 64 << 20;

pub(super) struct LedShard {
    /// `None` while a job has it.
    pub kernel: Option<Box<Kernel>>,
    pub group_index: usize,
    /// Tells this kernel from the worker's earlier and later ones.
    pub serial: u64,
    /// What the next slice handles first, and its size.
    pub inputs: Vec<KernelInput>,
    pub input_bytes: usize,
    /// The kernel has been called since its last slice.
    pub needs_slice: bool,
    pub has_unseen_tick: bool,
    /// The last slice was not permitted to propose.
    pub may_have_batch: bool,
    pub storage_allowance: StorageAllowance,
    pub exhausted_accounts: BTreeSet<AccountId>,
    /// As of the first slice after the last tick.
    pub disk_use: DiskUse,
    /// Stands in for the kernel's status while a job has the kernel.
    last_status: ShardStatus,
    /// The kernel has found a loss of committed state, and proposes no more. The next one finds the stopped channel, and does not serve.
    pub is_restarting: bool,
    term: u64,
    /// The cut of the last batch.
    pub cut: u64,
    /// The load between the last two samples.
    pub load: ShardLoad,
    sampled_at: Timestamp,
    sampled_turn_count: u64,
    /// The time that turns and batches have taken since the last sample.
    pub busy_time: Duration,
    /// When the followers are next sent the working set. `None` while the shard is idle.
    pub working_set_deadline: Option<Timestamp>,
    /// When the turns of each uncommitted batch began.
    pub proposal_times: VecDeque<(BatchId, Timestamp)>,
    /// When the turns of the last batch began.
    pub last_proposal_time: Timestamp,
    /// The answers to operators, each after the batch whose commit releases it.
    held_answers: VecDeque<(BatchId, Requester, OperatorResponse)>,
}

impl LedShard {
    /// The group must not be busy.
    pub fn kernel(&self) -> &Shard {
        &self.kernel.as_ref().expect("the group is not busy").shard
    }

    /// Like [`Self::kernel`], and schedules a slice.
    pub fn kernel_mut(&mut self) -> &mut Shard {
        self.needs_slice = true;
        &mut self.kernel.as_mut().expect("the group is not busy").shard
    }

    /// Queues `input`, whose content has `size_bytes`, for the next slice.
    pub fn queue_input(&mut self, input: KernelInput, size_bytes: usize) {
        if self.input_bytes < MAX_QUEUED_INPUT_BYTES {
            self.input_bytes += size_of::<KernelInput>() + size_bytes;
            self.inputs.push(input);
        }
    }

    /// Holds a `response` that reveals the kernel's state, until a commit proves that state durable and current.
    pub fn hold_answer(&mut self, requester: Requester, response: OperatorResponse) {
        let batch = self.kernel_mut().request_batch();
        self.held_answers.push_back((batch, requester, response));
    }

    /// Returns the status of the last [`Self::save_status`] if a job has the kernel.
    pub fn get_status(&self, now: Timestamp) -> ShardStatus {
        self.kernel.as_ref().map_or_else(|| self.last_status.clone(), |kernel| kernel.get_status(now))
    }

    pub fn save_status(&mut self, now: Timestamp) {
        self.last_status = self.get_status(now);
    }

    /// Sets `load` to that since the last call.
    pub fn sample_load(&mut self, now: Timestamp) {
        if now == self.sampled_at {
            return;
        }
        self.save_status(now);
        let ShardStatus { metrics, hottest_vats, .. } = &self.last_status;
        let elapsed_s = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        // A message of the ledger service loads a worker about as much as a turn.
        let total_count = metrics.get_value(Metric::TurnsTotal) + metrics.get_value(Metric::LedgerMessagesTotal);
        let turn_count = total_count - std::mem::replace(&mut self.sampled_turn_count, total_count);
        let partitions = hottest_vats.iter().map(|activity| activity.vat).filter(|vat| vat.is_partition());
        self.load = ShardLoad {
            turns_per_s: (turn_count as f64 / elapsed_s) as u64,
            busy_us_per_s: (std::mem::take(&mut self.busy_time).as_micros() as f64 / elapsed_s) as u64,
            backlog_count: metrics.get_value(Metric::RunnableMessages),
            partitioned_ledgers: partitions.map(VatId::get_ledger_vat).collect(),
        };
    }
}

/// Sends output towards shards and clients.
pub(super) struct KernelOutput<'a> {
    own_id: WorkerId,
    shard: ShardId,
    now: Timestamp,
    router: &'a mut PeerRouter,
    clients: &'a mut Clients,
}

impl Output for KernelOutput<'_> {
    fn report_dropped_requests(&mut self, from: ClientAddress, count: u32) {
        if from.worker == self.own_id {
            self.clients.record_dropped_requests(from.connection, count);
        } else {
            self.router
                .send_to_worker(from.worker, &WorkerMessage::DroppedRequests { connection: from.connection, count });
        }
    }

    fn send_packet(&mut self, to: ShardId, is_retry: bool, packet: &[u8]) {
        if is_retry {
            self.router.query_leader(to, self.now);
        }
        self.router.send_packet(self.shard, to, packet);
    }

    fn send_response(&mut self, to: ClientAddress, response: SessionResponse) {
        let response = ClientResponse::Session { leader: self.own_id, response };
        if to.worker == self.own_id {
            self.clients.send_response(to.connection, &response);
        } else {
            self.router
                .send_to_worker(to.worker, &WorkerMessage::ClientResponse { connection: to.connection, response });
        }
    }
}

impl Worker {
    /// Returns the rate of turns of the shards that this worker leads, as of its last report.
    pub fn turns_per_s(&self) -> u64 {
        self.led_shards.values().map(|shard| shard.load.turns_per_s).sum()
    }

    /// Returns the shards of the group `group_index`.
    pub(super) fn iter_group_shards(&mut self, group_index: usize) -> impl Iterator<Item = &mut LedShard> {
        self.led_shards.values_mut().filter(move |led_shard| led_shard.group_index == group_index)
    }

    pub(super) fn advance_replication(&mut self) {
        while let Some(shard) = self.storage.poll_damaged_replica() {
            self.stop_leading(shard);
            self.replicator.repair_replica(shard, self.clock.now, &mut self.storage);
        }
        self.replicator.advance(self.clock.now, &mut self.storage, &mut self.router.links);
        if self.replicator.is_fencing_record_changed() {
            self.save_membership();
        }
        self.handle_replication_events();
    }

    pub(super) fn handle_replication_events(&mut self) {
        let events: Vec<_> = std::iter::from_fn(|| self.replicator.poll_event()).collect();
        // A successor's entries may already be applied, so a deposed kernel must not run even for earlier events.
        for event in &events {
            if let Event::LostLeadership { shard } = *event {
                self.stop_leading(shard);
            }
        }
        for event in events {
            match event {
                Event::BecameLeader { shard, term } => self.start_leading(shard, term),
                Event::LostLeadership { shard } => self.stop_leading(shard),
                Event::Committed { shard: ShardId::CONTROL, .. } => self.handle_control_commit(),
                Event::Committed { shard, batch } => self.handle_shard_commit(shard, batch),
                Event::SuccessorChosen { shard, successor } => self.prepare_successor(shard, successor),
                Event::UnwitnessedRejoin { shard } => self.suspect_rollback(shard),
                Event::LeaderChanged { shard, leader, term } => {
                    let hint = LeaderHint { shard, leader, term };
                    self.router.record_leader(hint);
                    self.elections.record_leader(hint, self.clock.now);
                }
            }
        }
    }

    /// Makes the running kernel and the next one compare the channels of `shard` with its peers.
    fn suspect_rollback(&mut self, shard: ShardId) {
        self.router.set_has_run(shard, false);
        self.schedule_for_kernel(shard, move |worker| {
            worker.call_kernel(shard, |kernel, context, _| {
                kernel.verify_channels(context.shard_count);
                Ok(())
            });
        });
    }

    fn handle_shard_commit(&mut self, shard: ShardId, batch: BatchId) {
        let Some(led_shard) = self.led_shards.get_mut(&shard) else { return self.handle_restore_commit(shard, batch) };
        led_shard.working_set_deadline.get_or_insert(self.clock.now + WORKING_SET_INTERVAL);
        while let Some((_, proposed_at)) = led_shard.proposal_times.pop_front_if(|(proposed, _)| *proposed <= batch) {
            self.commit_latency.record_duration(self.clock.now - proposed_at);
            self.router.links.pacer.round_clock.record_commit(self.clock.now - proposed_at);
        }
        self.confirm_snapshots(shard, batch);
        if !self.backups.withhold_commit(shard, batch) {
            self.report_commit(shard, batch);
        }
        self.schedule_for_kernel(shard, move |worker| {
            if let LedShard { is_restarting: true, ref proposal_times, term, .. } = worker.led_shards[&shard]
                && proposal_times.is_empty()
            {
                worker.stop_leading(shard);
                worker.start_leading(shard, term);
            }
        });
    }

    /// Makes the kernel release the output of the batches through `batch`.
    pub(super) fn report_commit(&mut self, shard: ShardId, batch: BatchId) {
        self.schedule_for_kernel(shard, move |worker| {
            worker.call_kernel(shard, |kernel, context, output| {
                kernel.handle_commit(batch, context);
                kernel.drain_output(context, output)
            });
            while let Some(led_shard) = worker.led_shards.get_mut(&shard)
                && let Some((_, requester, response)) = led_shard.held_answers.pop_front_if(|answer| answer.0 <= batch)
            {
                worker.send_operator_result(requester.client, requester.request_id, Ok(response));
            }
        });
    }

    /// Runs `operation` if this worker leads `shard`, whose group must not be busy. A state error stops the kernel.
    pub(super) fn call_kernel(
        &mut self,
        shard: ShardId,
        operation: impl FnOnce(&mut Shard, &mut Context<'_>, &mut KernelOutput<'_>) -> Result<(), StateError>,
    ) {
        let Some(led_shard) = self.led_shards.get_mut(&shard) else { return };
        let runtime = self.kernel_groups[led_shard.group_index].runtime.as_deref_mut();
        let (runtime, kernel) = runtime.zip(led_shard.kernel.as_deref_mut()).expect("the group is not busy");
        led_shard.needs_slice = true;
        runtime.follow_runtime(&self.runtime);
        self.storage.refresh_view(&mut kernel.state);
        let (clock, shard_count) = (self.clock, self.router.map().shard_count());
        let mut context = Context { clock, state: &mut kernel.state, runtime, shard_count };
        let (own_id, router, clients) = (self.id, &mut self.router, &mut self.clients);
        let mut output = KernelOutput { own_id, shard, now: clock.now, router, clients };
        let result = operation(&mut kernel.shard, &mut context, &mut output);
        self.storage.collect_view_results(&mut kernel.state);
        if let Err(error) = result {
            self.handle_state_error(shard, error);
        }
    }

    pub(super) fn create_kernel_output(&mut self, shard: ShardId) -> KernelOutput<'_> {
        KernelOutput {
            own_id: self.id,
            shard,
            now: self.clock.now,
            router: &mut self.router,
            clients: &mut self.clients,
        }
    }

    /// Records that a leader is serving, and makes the channels and clients that wait for it try again.
    pub(super) fn handle_leader_hint(&mut self, hint: LeaderHint) {
        let LeaderHint { shard, leader, term } = hint;
        if self.router.record_leader(hint) && shard != ShardId::CONTROL {
            self.probe_channels_to(shard);
            self.clients.broadcast_response(&ClientResponse::LeaderChanged { shard, leader, term });
        }
    }

    pub(super) fn probe_channels_to(&mut self, peer: ShardId) {
        for led_shard in self.led_shards.values_mut() {
            led_shard.queue_input(KernelInput::LeaderChange { peer }, 0);
        }
    }

    /// Drops the kernel, and with it every uncommitted turn and all output that waited for one.
    pub(super) fn stop_leading(&mut self, shard: ShardId) {
        if shard == ShardId::CONTROL {
            self.control_leader = None;
        }
        if let Some(led_shard) = self.led_shards.remove(&shard) {
            for &(_, Requester { client, request_id }, _) in &led_shard.held_answers {
                self.send_operator_result(client, request_id, Err(self.create_leadership_error(shard)));
            }
            self.runtime.vats().drop_in_job(led_shard);
        }
        self.stopped_shards.remove(&shard);
        self.recent_stops.remove(&shard);
        self.stopped_channels.remove(&shard);
        self.restoring_shards.remove(&shard);
        self.fail_unconfirmed_attempts(shard);
        self.deferred_leaderships.remove(&shard);
        self.opening_serials.remove(&shard);
    }

    /// Call it directly after [`Self::advance_replication`], which cancels the leaderships that have ended.
    pub(super) fn start_deferred_leaderships(&mut self) {
        for (shard, term) in std::mem::take(&mut self.deferred_leaderships) {
            self.start_leading(shard, term);
        }
    }

    pub(super) fn start_leading(&mut self, shard: ShardId, term: u64) {
        if self.is_uninitialized(shard) {
            self.router.set_has_run(shard, true);
        }
        let group_index = self.choose_group();
        let is_group_busy = self.kernel_groups[group_index].runtime.is_none();
        if shard != ShardId::CONTROL
            && (!self.cluster_clock.is_known()
                || self.is_uninitialized(shard)
                || is_group_busy
                || self.opening_serials.contains_key(&shard))
        {
            self.deferred_leaderships.insert(shard, term);
            return;
        }
        let result = if shard == ShardId::CONTROL {
            self.open_control_leader().map(|()| self.announce_leadership(shard, term))
        } else {
            self.resume_restore(shard, term).and_then(|is_restoring| match is_restoring {
                true => {
                    self.announce_leadership(shard, term);
                    Ok(())
                }
                false => self.open_kernel(shard, term, group_index),
            })
        };
        if let Err(error) = result {
            self.handle_state_error(shard, error);
        }
    }

    fn announce_leadership(&mut self, shard: ShardId, term: u64) {
        tracing::debug!(worker = %self.id, %shard, term, "serving as leader");
        let hint = LeaderHint { shard, leader: self.id, term };
        self.router.set_has_run(shard, true);
        self.handle_leader_hint(hint);
        self.router.broadcast_leader(hint);
    }

    /// Starts to serve with the kernel of a finished `opening`, whose group must not be busy.
    pub(super) fn adopt_kernel(&mut self, opening: Opening) -> Result<(), StateError> {
        let Opening { shard, term, group_index, serial, cut, mut state, result, .. } = opening;
        self.storage.collect_view_results(&mut state);
        let mut kernel = result.expect("the opening has finished")?;
        let last_status = kernel.get_status();
        let stopped_peers = last_status.stopped_channels.clone();
        if !stopped_peers.is_empty() {
            tracing::error!(worker = %self.id, %shard, ?stopped_peers, "the shard has lost committed state, and does not serve");
            self.stopped_channels.insert(shard, stopped_peers);
            self.announce_leadership(shard, term);
            return Ok(());
        }
        if !self.router.has_shard_run(shard) {
            kernel.verify_channels(self.router.map().shard_count());
        }
        self.kernel_groups[group_index].record_new_kernel();
        self.led_shards.insert(
            shard,
            LedShard {
                disk_use: kernel.get_disk_use(),
                exhausted_accounts: BTreeSet::new(),
                kernel: Some(Box::new(Kernel { shard: kernel, state, inputs: Vec::new() })),
                group_index,
                serial,
                inputs: Vec::new(),
                input_bytes: 0,
                needs_slice: true,
                has_unseen_tick: false,
                may_have_batch: false,
                storage_allowance: StorageAllowance::default(),
                last_status,
                is_restarting: false,
                term,
                cut,
                load: ShardLoad::default(),
                sampled_at: self.last_report_at,
                sampled_turn_count: 0,
                busy_time: Duration::ZERO,
                working_set_deadline: None,
                proposal_times: VecDeque::new(),
                last_proposal_time: Timestamp::ZERO,
                held_answers: VecDeque::new(),
            },
        );
        self.apply_disk_reports();
        self.announce_leadership(shard, term);
        Ok(())
    }

    /// Stops the shard's kernel until a later retry. Only storage decides that a replica is damaged: state that passes
    /// its checksums is the same on every replica, so erasing it would make each successive leader erase its copy.
    pub(super) fn handle_state_error(&mut self, shard: ShardId, error: StateError) {
        tracing::error!(worker = %self.id, %shard, %error, "stopping the shard");
        let was_running = self.led_shards.contains_key(&shard);
        self.stop_leading(shard);
        if was_running {
            self.recent_stops.insert(shard, (self.clock.now, error.clone()));
        }
        self.stopped_shards.insert(shard, error);
    }

    pub(super) fn retry_stopped_shards(&mut self) {
        if self.stopped_shards.is_empty() {
            return;
        }
        // A pending `LostLeadership` must cancel the retry, or this worker would announce itself in its successor's term.
        self.advance_replication();
        for replica in self.replicator.get_status() {
            // A new kernel must see every batch that its predecessor proposed.
            if self.replicator.get_uncommitted(replica.shard).0 == 0
                && self.stopped_shards.remove(&replica.shard).is_some()
            {
                self.start_leading(replica.shard, replica.term);
            }
        }
    }
}
