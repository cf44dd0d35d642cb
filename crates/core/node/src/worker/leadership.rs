//! Runs the kernels of the shards that this worker leads, and connects them to replication.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_control::ShardLoad;
use kenvat_kernel::{Context, Output, Shard};
use kenvat_protocol::client::{ClientAddress, ClientResponse};
use kenvat_protocol::operator::OperatorResponse;
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::state::{MAX_BATCH_BYTES, StateError};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{BatchId, ShardId, Timestamp, VatId, WorkerId};
use kenvat_replication::Event;

use super::Worker;
use super::backup::Requester;
use super::standby::WORKING_SET_INTERVAL;
use crate::clients::Clients;
use crate::frame::{LeaderHint, WorkerMessage};
use crate::routing::PeerRouter;

pub(super) struct LedShard {
    pub kernel: Box<Shard>,
    /// The kernel has found a loss of committed state, and proposes no more. The next one finds the stopped channel, and does not serve.
    is_restarting: bool,
    term: u64,
    /// The cut of the last batch.
    cut: u64,
    reported_turn_count: u64,
    /// The time that turns and batches have taken since the last report.
    busy_time: Duration,
    /// The rate in the last report.
    turns_per_s: u64,
    /// When the followers are next sent the working set. `None` while the shard is idle.
    pub working_set_deadline: Option<Timestamp>,
    /// When each uncommitted batch was proposed.
    proposal_times: VecDeque<(BatchId, Timestamp)>,
    /// The answers to operators, each after the batch whose commit releases it.
    held_answers: VecDeque<(BatchId, Requester, OperatorResponse)>,
}

impl LedShard {
    /// Holds a `response` that reveals the kernel's state, until a commit proves that state durable and current.
    pub fn hold_answer(&mut self, requester: Requester, response: OperatorResponse) {
        self.held_answers.push_back((self.kernel.request_batch(), requester, response));
    }

    /// Returns the load in the `elapsed` time since the last call.
    pub fn sample_load(&mut self, elapsed: Duration) -> ShardLoad {
        let ShardStatus { metrics, hottest_vats, .. } = self.kernel.get_status();
        // A message of the ledger service loads a worker about as much as a turn.
        let total_count = metrics.get_value(Metric::TurnsTotal) + metrics.get_value(Metric::LedgerMessagesTotal);
        let turn_count = total_count - std::mem::replace(&mut self.reported_turn_count, total_count);
        self.turns_per_s = (turn_count as f64 / elapsed.as_secs_f64()) as u64;
        let partitions = hottest_vats.iter().map(|activity| activity.vat).filter(|vat| vat.is_partition());
        ShardLoad {
            turns_per_s: self.turns_per_s,
            busy_us_per_s: (std::mem::take(&mut self.busy_time).as_micros() as f64 / elapsed.as_secs_f64()) as u64,
            backlog_count: metrics.get_value(Metric::RunnableMessages),
            partitioned_ledgers: partitions.map(VatId::get_ledger_vat).collect(),
        }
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
        self.led_shards.values().map(|shard| shard.turns_per_s).sum()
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
        if let Some(led_shard) = self.led_shards.get_mut(&shard) {
            led_shard.kernel.verify_channels(self.router.map().shard_count());
        }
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
        if let Some(LedShard { is_restarting: true, proposal_times, term, .. }) = self.led_shards.get(&shard)
            && proposal_times.is_empty()
        {
            let term = *term;
            self.stop_leading(shard);
            self.start_leading(shard, term);
        }
    }

    /// Makes the kernel release the output of the batches through `batch`.
    pub(super) fn report_commit(&mut self, shard: ShardId, batch: BatchId) {
        self.call_kernel(shard, |kernel, context, output| {
            kernel.handle_commit(batch, context);
            kernel.drain_output(context, output)
        });
        while let Some(led_shard) = self.led_shards.get_mut(&shard)
            && let Some((_, requester, response)) = led_shard.held_answers.pop_front_if(|answer| answer.0 <= batch)
        {
            self.send_operator_result(requester.client, requester.request_id, Ok(response));
        }
    }

    /// Gives each kernel one slice of turns, and proposes what it changed.
    pub(super) fn run_shards(&mut self) {
        let batch_limit = self.router.links.pacer.get_batch_limit(self.clock.now);
        self.run_shards_with_limit(batch_limit.unwrap_or(self.options.max_uncommitted_batches.get()));
    }

    /// Saves the usage counters before a shutdown, whose hand-overs start at once and admit no later batch.
    pub(super) fn propose_last_batches(&mut self) {
        self.advance_replication();
        self.led_shards.values_mut().for_each(|led_shard| led_shard.kernel.prepare_handover(self.clock.now));
        self.run_shards_with_limit(usize::MAX);
    }

    /// A shard proposes nothing while it has `max_batch_count` uncommitted batches.
    fn run_shards_with_limit(&mut self, max_batch_count: usize) {
        let read_time = self.options.read_time.unwrap_or(|| Timestamp::ZERO);
        let (mut previous_shard, mut start) = (ShardId::CONTROL, read_time());
        while let Some((&shard, led_shard)) = self.led_shards.range(ShardId(previous_shard.0 + 1)..).next() {
            previous_shard = shard;
            let can_propose = !led_shard.is_restarting && self.replicator.get_uncommitted(shard).0 < max_batch_count;
            let (stamp, mut proposal) = (self.find_due_stamp(led_shard.cut), None);
            self.call_kernel(shard, |kernel, context, output| {
                kernel.run(context)?;
                kernel.drain_output(context, output)?;
                if can_propose {
                    // An idle shard must end its cut too.
                    stamp.inspect(|_| _ = kernel.request_batch());
                    proposal = kernel.take_batch(context);
                    if let Some((stamp, (_, data))) = stamp.zip(proposal.as_mut()) {
                        *data = stamp.prepend_to_batch(data);
                    }
                }
                // Followers would drop their links, and every later leader would build the batch again.
                match proposal.take_if(|(_, data)| data.len() > MAX_BATCH_BYTES) {
                    Some((_, data)) => Err(StateError(format!(
                        "a batch of {} bytes exceeds the limit of {MAX_BATCH_BYTES}",
                        data.len()
                    ))),
                    None => Ok(()),
                }
            });
            let Some(led_shard) = self.led_shards.get_mut(&shard) else { continue };
            let end = read_time();
            led_shard.busy_time += end - std::mem::replace(&mut start, end);
            if let Some((batch, data)) = proposal {
                led_shard.cut = stamp.map_or(led_shard.cut, |stamp| stamp.cut);
                led_shard.proposal_times.push_back((batch, self.clock.now));
                // This batch saves the stop of a channel.
                led_shard.is_restarting = led_shard.kernel.has_found_loss();
                self.replicator.propose(shard, batch, data);
            }
        }
    }

    /// Runs `operation` if this worker leads `shard`. A state error stops the kernel.
    pub(super) fn call_kernel(
        &mut self,
        shard: ShardId,
        operation: impl FnOnce(&mut Shard, &mut Context<'_>, &mut KernelOutput<'_>) -> Result<(), StateError>,
    ) {
        let Some(led_shard) = self.led_shards.get_mut(&shard) else { return };
        let (clock, shard_count) = (self.clock, self.router.map().shard_count());
        let state = &mut self.storage.state_reader(shard);
        let mut context = Context { clock, state, runtime: &mut self.runtime, shard_count };
        let mut output = KernelOutput {
            own_id: self.id,
            shard,
            now: clock.now,
            router: &mut self.router,
            clients: &mut self.clients,
        };
        if let Err(error) = operation(&mut led_shard.kernel, &mut context, &mut output) {
            self.handle_state_error(shard, error);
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
            led_shard.kernel.handle_leader_change(peer, self.clock.now);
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
        self.stopped_channels.remove(&shard);
        self.restoring_shards.remove(&shard);
        self.fail_unconfirmed_attempts(shard);
        self.deferred_leaderships.remove(&shard);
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
        if shard != ShardId::CONTROL && (!self.cluster_clock.is_known() || self.is_uninitialized(shard)) {
            self.deferred_leaderships.insert(shard, term);
            return;
        }
        let result = if shard == ShardId::CONTROL { self.open_control_leader() } else { self.open_kernel(shard, term) };
        if let Err(error) = result {
            return self.handle_state_error(shard, error);
        }
        tracing::debug!(worker = %self.id, %shard, term, "serving as leader");
        let hint = LeaderHint { shard, leader: self.id, term };
        self.router.set_has_run(shard, true);
        self.handle_leader_hint(hint);
        self.router.broadcast_leader(hint);
    }

    fn open_kernel(&mut self, shard: ShardId, term: u64) -> Result<(), StateError> {
        if self.resume_restore(shard, term)? {
            return Ok(());
        }
        let cut = self.adopt_stored_cut(shard)?;
        let standby = self.take_standby(shard);
        let (clock, shard_count) = (self.clock, self.router.map().shard_count());
        let state = &mut self.storage.state_reader(shard);
        let mut kernel =
            Shard::open(shard, standby, &mut Context { clock, state, runtime: &mut self.runtime, shard_count })?;
        let stopped_peers = kernel.get_status().stopped_channels;
        if !stopped_peers.is_empty() {
            tracing::error!(worker = %self.id, %shard, ?stopped_peers, "the shard has lost committed state, and does not serve");
            self.stopped_channels.insert(shard, stopped_peers);
            return Ok(());
        }
        if !self.router.has_shard_run(shard) {
            kernel.verify_channels(shard_count);
        }
        self.led_shards.insert(
            shard,
            LedShard {
                kernel: Box::new(kernel),
                is_restarting: false,
                term,
                cut,
                reported_turn_count: 0,
                busy_time: Duration::ZERO,
                turns_per_s: 0,
                working_set_deadline: None,
                proposal_times: VecDeque::new(),
                held_answers: VecDeque::new(),
            },
        );
        self.apply_disk_reports();
        Ok(())
    }

    /// Stops the shard's kernel until a later retry. Only storage decides that a replica is damaged: state that passes
    /// its checksums is the same on every replica, so erasing it would make each successive leader erase its copy.
    fn handle_state_error(&mut self, shard: ShardId, error: StateError) {
        tracing::error!(worker = %self.id, %shard, %error, "stopping the shard");
        self.stop_leading(shard);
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
