//! The worker's dealings with the control group: it reports to the group's leader, and may be that leader.

use kenvat_control::{Controller, DiskReport, LeaderReport, WorkerReport};
use kenvat_protocol::client::ClientResponse;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::events::{Actor, AdministrativeEvent, create_event_key, read_events};
use kenvat_protocol::operator::{ControlRequest, OperatorError, OperatorResponse};
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::stored_map::{StoredMap, read_map};
use kenvat_protocol::{ShardId, Status};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::Worker;
use super::map_forks::continues_map;
use crate::control_leader::{ControlAnswer, ControlLeader, Decision};
use crate::frame::{Content, ControlMessage, LinkMessage, WorkerMessage};

const CLUSTER_MAP_KEY: StateKey = StateKey::new(1, [0; 3]);
/// Holds the controller's [`kenvat_control::Checkpoint`], from format version 5.
const CHECKPOINT_KEY: StateKey = StateKey::new(1, [1, 0, 0]);

impl Worker {
    /// Has the control group log `event`, once it is available. A repeat of `event` is ignored.
    pub(super) fn record_own_event(&mut self, event: AdministrativeEvent) {
        if self.own_events.iter().all(|(_, recorded)| *recorded != event) {
            // The highest bit separates the serial from those of the control leader's events.
            let serial = 1 << 63 | u64::from(self.id.0) << 16 | self.own_events.len() as u64;
            self.own_events.push(((self.get_event_time_us(), serial), event));
        }
    }

    fn get_event_time_us(&self) -> u64 {
        if self.cluster_clock.is_known() { self.clock } else { self.own_clock }.unix_time_us
    }

    /// Takes over the control group. Until that has committed a map, the map that formed the cluster is current.
    pub(super) fn open_control_leader(&mut self) -> Result<(), StateError> {
        let map = match self.storage.read_state(ShardId::CONTROL, CLUSTER_MAP_KEY)? {
            Some(encoded) => read_map(&mut Reader::new(&encoded))?,
            None => self.cluster_map().clone(),
        };
        let now = self.clock.now;
        let mut controller = Controller::new(map.clone(), self.settings.clone(), self.options.control.clone(), now);
        // After a rollback of several disks, the group's map may be older than those that it has distributed.
        if continues_map(self.cluster_map(), &map) {
            controller.resume_from_map(self.cluster_map().clone(), now);
        } else if self.cluster_map().version > map.version {
            controller.resume_from_map(ClusterMap { version: self.cluster_map().version, ..map.clone() }, now);
        }
        if let Some(encoded) = self.storage.read_state(ShardId::CONTROL, CHECKPOINT_KEY)? {
            controller.restore_checkpoint(decode_value(&encoded)?);
        }
        let seed = self.incarnation ^ self.clock.unix_time_us ^ now.0.rotate_left(32);
        controller.begin_leadership(ChaCha12Rng::seed_from_u64(seed).random_range(1..=u32::MAX));
        let leader = self.control_leader.insert(ControlLeader::new(controller));
        // The founder, which has decided the formation, has no log.
        if self.storage.read_state(ShardId::CONTROL, CLUSTER_MAP_KEY)?.is_none()
            && read_events((0, 0), &mut self.storage.state_reader(ShardId::CONTROL))?.events.is_empty()
        {
            leader.events.push(AdministrativeEvent::from_control_request(
                &ControlRequest::Form,
                Actor::from_admin_token(map.admin_token),
            ));
        }
        self.install_map(map);
        Ok(())
    }

    pub(super) fn start_control_leader(&mut self, map: ClusterMap) {
        let controller = Controller::new(map, self.settings.clone(), self.options.control.clone(), self.clock.now);
        self.control_leader = Some(ControlLeader::new(controller));
    }

    pub(super) fn run_control_leader(&mut self) {
        let time_us = self.get_event_time_us();
        let Some(leader) = &mut self.control_leader else { return };
        let hop_count = if self.router.uses_grid() { 2 } else { 1 };
        leader.round_planner.update_plan(&mut self.router.links.pacer.round_clock, hop_count, self.clock.now);
        if let Some(worker) = leader.forked_worker.take().filter(|&worker| worker != self.id) {
            self.router.links.send_link_message(worker, &LinkMessage::MapRequest);
        }
        let Some(proposal) = leader.poll_proposal(self.clock) else { return };
        if !self.router.map().is_formed() {
            // There is no control group yet. The founder's own disk is the commit, behind the output barrier.
            return self.handle_control_commit();
        }
        let mut batch = WriteBatch::default();
        if let Some(map) = &proposal.map {
            batch.put(CLUSTER_MAP_KEY, &encode_value(&StoredMap::new(map)));
        }
        if let Some(checkpoint) = &proposal.checkpoint {
            batch.put(CHECKPOINT_KEY, &encode_value(checkpoint));
        }
        for (index, event) in (0..).zip(&proposal.events) {
            batch.put(create_event_key((time_us, proposal.batch.0 << 16 | index)), &encode_value(event));
        }
        for (key, event) in &proposal.reported_events {
            batch.put(create_event_key(*key), &encode_value(event));
        }
        self.replicator.propose(ShardId::CONTROL, proposal.batch, batch.into_bytes());
    }

    pub(super) fn handle_control_commit(&mut self) {
        let Some(proposal) = self.control_leader.as_mut().and_then(ControlLeader::handle_commit) else { return };
        let is_founding = !self.cluster_map().is_formed();
        // If this worker's own map is of another history, the group's replaces it. Otherwise no other worker could fetch that.
        if let Some(map) = proposal.map.filter(|map| map.version > self.cluster_map().version)
            && let Some(write) = if is_founding { self.install_map(map) } else { self.install_confirmed_map(map) }
            && is_founding
        {
            self.output_barrier = write;
        }
        let is_own_map_current = self.control_leader.as_ref().is_some_and(|leader| leader.includes(self.cluster_map()));
        for (worker, replaced) in proposal.corrections.into_iter().filter(|_| is_own_map_current) {
            let map = Box::new(self.cluster_map().clone());
            self.router.send_to_worker(worker, &WorkerMessage::MapCorrection { replaced, map });
        }
        proposal.answers.into_iter().for_each(|answer| self.send_control_answer(answer));
        for (worker, confirmation) in proposal.confirmations {
            self.router.send_to_worker(worker, &WorkerMessage::TokenConfirmed(confirmation));
        }
    }

    fn send_control_answer(&mut self, ControlAnswer { client, request_id, decision }: ControlAnswer) {
        match decision {
            Decision::Operator(result) => {
                let result =
                    result.map(|node| node.map_or(OperatorResponse::Done, |node| self.build_join_response(node)));
                self.send_operator_result(client, request_id, result.map_err(OperatorError::Refused));
            }
            Decision::CurrentMap => self.send_operator_result(client, request_id, Ok(self.build_map_response())),
            Decision::Events(start) => {
                let page = read_events(start, &mut self.storage.state_reader(ShardId::CONTROL));
                let result =
                    page.map(OperatorResponse::Events).map_err(|error| OperatorError::Refused(error.to_string()));
                self.send_operator_result(client, request_id, result);
            }
            Decision::RefuseToken { reason } => {
                let response =
                    SessionResponse::OpenRefused { request_id, status: Status::InvalidReference as u32, reason };
                self.route_response(client, ClientResponse::Session { leader: self.id, response });
            }
        }
    }

    /// Until the map shows a shard as initialized, its group would form again if all its replicas were lost.
    pub(super) fn is_uninitialized(&self, shard: ShardId) -> bool {
        self.cluster_map().get_placement(shard).is_some_and(|placement| !placement.is_initialized)
    }

    pub(super) fn leads_uninitialized_shard(&self) -> bool {
        let mut shards =
            self.deferred_leaderships.keys().chain(self.control_leader.as_ref().map(|_| &ShardId::CONTROL));
        shards.any(|&shard| self.is_uninitialized(shard))
    }

    /// Sends the report once the load of every kernel has been sampled.
    pub(super) fn start_report(&mut self) {
        let sample_loads = |worker: &mut Self, group_index| {
            let now = worker.clock.now;
            worker.iter_group_shards(group_index).for_each(|led_shard| led_shard.sample_load(now));
        };
        self.last_report_at = self.clock.now;
        self.visit_groups(sample_loads, Self::send_report);
    }

    fn send_report(&mut self) {
        self.plan_kernel_move();
        // These run no kernel until the control group has marked them as initialized, or has given them a replica.
        let mut waiting_shards = self.replicator.list_sole_survivor_shards();
        waiting_shards.retain(|shard| *shard != ShardId::CONTROL && !self.led_shards.contains_key(shard));
        waiting_shards.extend(self.deferred_leaderships.keys().filter(|&&shard| self.is_uninitialized(shard)));
        waiting_shards.extend(self.restoring_shards.keys());
        let loads = self.led_shards.iter().map(|(&shard, led_shard)| (shard, self.compute_reported_load(led_shard)));
        // The founding worker runs a controller before the control group exists, and must not report it as formed.
        let leads_control_group = self.control_leader.is_some() && self.router.map().is_formed();
        let control_group = leads_control_group.then_some((ShardId::CONTROL, Default::default()));
        let waiting_shards = waiting_shards.into_iter().map(|shard| (shard, Default::default()));
        let led_shards = loads.chain(control_group).chain(waiting_shards).map(|(shard, load)| LeaderReport {
            shard,
            load,
            size_bytes: self.storage.get_replica_bytes(shard),
            reached_version: self
                .router
                .map()
                .get_placement(shard)
                .filter(|_| self.replicator.is_placement_reached(shard))
                .map(|placement| placement.version),
        });
        let report = WorkerReport {
            incarnation: self.replicator.epoch().0,
            map_position: self.router.map().position(),
            disk: self.replicator.has_started().then(|| self.storage.get_disk_id()),
            is_disk_stalled: self.replicator.is_disk_stalled() || self.storage.is_disk_failing(),
            disk_space: DiskReport {
                spare_bytes: self.disk_reports.own_spare_bytes,
                refused_shards: self.replicator.list_refused_shards(),
            },
            led_shards: led_shards.collect(),
            queueing_delay_us: self.router.links.take_queueing_delay().map(|delay| delay.as_micros() as u32),
            kernel_thread_count: self.kernel_groups.len() as u8,
            leader_exclusion: self.get_leader_exclusion(),
            resume_request: self.replicator.get_resume_request(),
            lost_nodes: self.list_unremoved_lost_nodes().collect(),
        };
        self.router.send_to_leader(Content::Control, &ControlMessage::Report(report));
        for (key, event) in &self.own_events {
            self.router.send_to_leader(Content::Control, &ControlMessage::Event(*key, event.clone()));
        }
        if let Some(delays) = self.router.links.pacer.round_clock.take_delays() {
            self.router.send_to_leader(Content::Control, &ControlMessage::Delays(delays));
        }
    }
}
