//! Answers authorized operator requests.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_kernel::{Context, Shard};
use kenvat_protocol::client::{ClientAddress, ClientResponse};
use kenvat_protocol::events::{Actor, AdministrativeEvent};
use kenvat_protocol::operator::{ControlRequest, OperatorError, OperatorRequest, OperatorResponse};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, WorkerStatus};
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{NodeId, ShardId};

use super::backup::Requester;
use super::{KernelJob, Worker};
use crate::frame::{Authority, Content, ControlMessage, WorkerMessage};

/// Bounds the requests that wait for a kernel job.
const MAX_DEFERRED_REQUEST_COUNT: usize = 4096;

impl Worker {
    /// Calls `respond` with a current status, once the kernel jobs in progress have ended.
    pub fn request_status(&mut self, respond: impl FnOnce(&mut Self, WorkerStatus) + 'static) {
        let save_statuses = |worker: &mut Self, group_index| {
            let now = worker.clock.now;
            worker.iter_group_shards(group_index).for_each(|led_shard| led_shard.save_status(now));
        };
        self.visit_groups(save_statuses, |worker| {
            let status = worker.get_status();
            respond(worker, status);
        });
    }

    /// A shard whose job is in progress appears as at the last report, or the last [`Self::request_status`].
    pub fn get_status(&self) -> WorkerStatus {
        self.get_status_with_jobs([])
    }

    /// Like [`Self::get_status`], and current for the shards of `jobs`, which have not started.
    pub fn get_status_with_jobs<'a>(&self, jobs: impl IntoIterator<Item = &'a KernelJob>) -> WorkerStatus {
        let mut metrics = self.process_metrics.clone();
        self.storage.collect_metrics(&mut metrics);
        self.replicator.collect_metrics(&mut metrics);
        self.standby_shards.values().for_each(|shard| shard.standby.collect_metrics(&mut metrics));
        self.router.links.collect_metrics(&mut metrics);
        metrics.add(Metric::ClusterTimeLagMicroseconds, self.cluster_clock.get_max_lag_us(self.own_clock));
        metrics.add(Metric::SlowWorkers, u64::from(self.router.is_slow()));
        metrics.add(Metric::NodeSilencesTotal, self.liveness.silence_count);
        metrics.add(Metric::KernelThreads, self.kernel_groups.len() as u64);
        metrics.add(Metric::LedShards, self.led_shards.len() as u64);
        metrics.add(Metric::ActiveFormatVersion, self.cluster_map().formats.active.into());
        metrics.add(Metric::NewestFormatVersion, self.format_versions.newest.into());
        metrics.add(Metric::ClusterShards, self.cluster_map().placements.len() as u64);
        let mut shards = Vec::from_iter(self.led_shards.values().map(|shard| shard.get_status(self.clock.now)));
        for slice in jobs.into_iter().flat_map(|job| &job.slices) {
            let statuses = shards.iter_mut().filter(|status| status.shard == slice.shard);
            let is_current = self.led_shards.get(&slice.shard).is_some_and(|shard| shard.serial == slice.serial);
            statuses.filter(|_| is_current).for_each(|status| *status = slice.kernel.get_status(self.clock.now));
        }
        shards.iter_mut().for_each(|shard| shard.alarms.extend(self.explain_shard_time(shard)));
        let mut status = WorkerStatus {
            worker: self.id,
            incarnation: self.incarnation,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            format_versions: self.format_versions,
            map_version: self.cluster_map().version,
            cluster_time_us: self.clock.unix_time_us,
            is_rotating_join_token: self.join_token_hashes.len() > 1,
            leader_exclusion: self.get_leader_exclusion(),
            metrics,
            commit_latency: self.commit_latency.clone(),
            replicas: self.replicator.get_status(),
            shards,
            alarms: self.list_alarms(),
            warnings: Vec::new(),
            zones: self.list_zones(),
            is_redacted: false,
        };
        self.add_capacity_status(&mut status);
        self.add_archive_status(&mut status);
        status
    }

    /// Reports that the node's data directory durably has `version`.
    pub fn record_directory_version(&mut self, version: FormatVersion) {
        self.format_versions.oldest = self.format_versions.oldest.max(version);
    }

    fn list_zones(&self) -> BTreeMap<String, bool> {
        let map = self.cluster_map();
        let own_zone = map.get_node(self.id.node()).map(|node| &node.descriptor.zone);
        let zones =
            BTreeSet::from_iter(map.members().map(|node| &node.descriptor.zone).filter(|zone| !zone.is_empty()));
        zones.into_iter().map(|zone| (zone.clone(), Some(zone) == own_zone)).collect()
    }

    /// Answers an authorized request, or forwards it to the worker that can.
    pub(super) fn execute_operator_request(
        &mut self,
        client: ClientAddress,
        request_id: u64,
        authority: Authority,
        request: OperatorRequest,
    ) {
        let mut target_worker = request.target_worker();
        if let OperatorRequest::QueryShard { shard, is_retry, .. } = request
            && client.worker == self.id
            && !self.led_shards.contains_key(&shard)
        {
            if is_retry {
                self.router.query_leader(shard, self.clock.now);
            }
            target_worker = self.router.get_presumed_leader(shard);
        }
        let (map, connection) = (self.router.map(), client.connection);
        let refuse_node = |node: NodeId| Err(OperatorError::Refused(format!("the cluster has no node {node}")));
        if let Some(worker) = target_worker.filter(|&worker| worker != self.id) {
            if map.get_node(worker.node()).is_none() {
                return self.send_operator_result(client, request_id, refuse_node(worker.node()));
            }
            let message = WorkerMessage::OperatorRequest { connection, request_id, authority, request };
            return self.router.send_to_worker(worker, &message);
        }
        if let OperatorRequest::Payouts { shard, .. }
        | OperatorRequest::ResetTime { shard, .. }
        | OperatorRequest::ResetTimeFrom { shard, .. }
        | OperatorRequest::QueryShard { shard, .. }
        | OperatorRequest::Backup { shard, .. } = request
            && let Some(group_index) = self.find_busy_group(shard)
        {
            // The client repeats a request that is dropped.
            if self.deferred_actions.len() < MAX_DEFERRED_REQUEST_COUNT {
                let execute =
                    move |worker: &mut Self| worker.execute_operator_request(client, request_id, authority, request);
                self.defer_action(group_index, execute);
            }
            return;
        }
        if let Some((shard, event)) = AdministrativeEvent::from_operator_request(&request, authority.to_actor(map)) {
            self.call_kernel(shard, |kernel, context, _| kernel.record_request(event, context));
        }
        let map = self.router.map();
        let queried_shard = match request {
            OperatorRequest::Payouts { shard, .. }
            | OperatorRequest::ResetTime { shard, .. }
            | OperatorRequest::ResetTimeFrom { shard, .. }
            | OperatorRequest::QueryShard { shard, .. } => Some(shard),
            _ => None,
        };
        let result = match request {
            OperatorRequest::GetClusterMap => Ok(self.build_map_response()),
            OperatorRequest::GetWorkerStatus { .. } => {
                return self.request_status(move |worker, mut status| {
                    if let Authority::AdminToken { is_confirmed: false, .. } = authority {
                        status.redact();
                    }
                    worker.send_operator_result(client, request_id, Ok(OperatorResponse::WorkerStatus(status)));
                });
            }
            OperatorRequest::DeclareLost { nodes, .. } => match nodes.iter().find(|&&id| map.get_node(id).is_none()) {
                Some(&unknown_node) => refuse_node(unknown_node),
                None => match self.declare_lost(&nodes, Some((client, request_id))) {
                    Ok(()) => return,
                    Err(reason) => Err(OperatorError::Refused(reason)),
                },
            },
            OperatorRequest::VouchForDisk { incarnation, .. } if incarnation != self.incarnation => {
                Err(OperatorError::Refused(format!("node {} has restarted during the command", self.id.node())))
            }
            OperatorRequest::VouchForDisk { absent_nodes, .. } => {
                tracing::warn!(?absent_nodes, "the operator has vouched for this disk");
                let (node, absent_ids) =
                    (self.id.node().0, Vec::from_iter(absent_nodes.iter().map(|node| u64::from(node.0))));
                self.record_own_event(AdministrativeEvent::new(
                    "vouch_for_disk",
                    &[
                        ("node", &u64::from(node)),
                        ("worker", &u64::from(self.id.index())),
                        ("absent_nodes", &absent_ids),
                    ],
                    Actor::from_join_token(),
                ));
                self.replicator.vouch_for_disk(&absent_nodes.into_iter().collect());
                Ok(OperatorResponse::Done)
            }
            OperatorRequest::Payouts { shard, request, .. } => self.query_kernel(shard, |kernel, context| {
                kernel.handle_payout_request(&request, context).map(OperatorResponse::Payouts)
            }),
            OperatorRequest::QueryShard { shard, query, .. } => self.query_kernel(shard, |kernel, context| {
                Ok(OperatorResponse::Shard {
                    answer: kernel.answer_query(&query, context)?,
                    shard_count: context.shard_count,
                })
            }),
            OperatorRequest::Backup { shard, request, .. } => {
                return self.handle_backup_request(Requester { client, request_id }, shard, request);
            }
            OperatorRequest::ResetTime { shard, generation, .. } => self.reset_shard_time(shard, generation, 0),
            OperatorRequest::ResetTimeFrom { shard, generation, highest_time_us, .. } => {
                self.reset_shard_time(shard, generation, highest_time_us)
            }
            OperatorRequest::ConfirmJoin { node, address, map_version } => {
                let has_moved = map.version > map_version
                    && map.get_node(node).is_some_and(|record| record.descriptor.address != address);
                if has_moved || self.fenced_nodes.contains(&node) {
                    Err(OperatorError::Refused(format!("address {address} no longer belongs to node {node}")))
                } else {
                    Ok(OperatorResponse::Done)
                }
            }
            OperatorRequest::CheckVersions(versions) => {
                let result = versions.check_cluster_version(map.formats.required);
                result.map(|()| OperatorResponse::Done).map_err(OperatorError::Refused)
            }
            OperatorRequest::Control(request) => match self.find_returning_node(&request) {
                Some(node) => Ok(self.build_join_response(node)),
                None => {
                    let message = ControlMessage::Request { connection, request_id, authority, request };
                    return self.router.send_to_leader(Content::Control, &message);
                }
            },
        };
        match (result, queried_shard.and_then(|shard| self.led_shards.get_mut(&shard))) {
            (Ok(response), Some(led_shard)) => led_shard.hold_answer(Requester { client, request_id }, response),
            (result, _) => self.send_operator_result(client, request_id, result),
        }
    }

    /// Returns the response of `operation`, or a refusal if this worker does not lead `shard`.
    pub(super) fn query_kernel(
        &mut self,
        shard: ShardId,
        operation: impl FnOnce(&mut Shard, &mut Context<'_>) -> Result<OperatorResponse, StateError>,
    ) -> Result<OperatorResponse, OperatorError> {
        let mut response = None;
        self.call_kernel(shard, |kernel, context, _| {
            response = Some(operation(kernel, context)?);
            Ok(())
        });
        response.ok_or_else(|| self.create_leadership_error(shard))
    }

    pub(super) fn create_leadership_error(&self, shard: ShardId) -> OperatorError {
        OperatorError::Refused(format!("worker {} does not lead shard {shard}", self.id))
    }

    pub(super) fn build_map_response(&self) -> OperatorResponse {
        let map = self.cluster_map();
        let leaders = map.shards().map(|(shard, _)| self.router.get_leader_hint(shard).map(|hint| hint.leader));
        OperatorResponse::ClusterMap { settings: self.settings.clone(), map: map.clone(), leaders: leaders.collect() }
    }

    /// A founder cannot tell a new cluster from a rolled-back disk, so it reveals no id until the cluster is formed.
    pub(super) fn build_join_response(&self, node: NodeId) -> OperatorResponse {
        if !self.cluster_map().is_formed() {
            return OperatorResponse::AwaitingFormation;
        }
        OperatorResponse::Joined { node, settings: self.settings.clone(), map: self.cluster_map().clone() }
    }

    pub(super) fn send_operator_result(
        &mut self,
        client: ClientAddress,
        request_id: u64,
        result: Result<OperatorResponse, OperatorError>,
    ) {
        self.route_response(client, ClientResponse::Operator { request_id, result: result.map(Box::new) });
    }

    pub(super) fn route_response(&mut self, client: ClientAddress, response: ClientResponse) {
        self.router
            .send_to_worker(client.worker, &WorkerMessage::ClientResponse { connection: client.connection, response });
    }

    /// Recognizes the join of a member whose disk was erased. Any worker answers it, because the control group may
    /// itself be waiting for that node's replica. The node compares its other settings with the map itself.
    fn find_returning_node(&self, request: &ControlRequest) -> Option<NodeId> {
        let ControlRequest::Join(descriptor) = request else { return None };
        // A node may have moved to the address of a stopped member.
        let members = self.cluster_map().list_started_members();
        let members =
            members.filter(|node| node.descriptor.is_replaced_by(descriptor) && !self.fenced_nodes.contains(&node.id));
        members.min_by_key(|node| node.descriptor.get_machine() != descriptor.get_machine()).map(|node| node.id)
    }
}
