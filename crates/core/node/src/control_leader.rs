//! Turns a [`Controller`]'s decisions into batches, and holds its answers back until those commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_control::{Checkpoint, Controller, ForkResolution, WorkerReport};
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::cluster::{ClusterMap, NodeState};
use kenvat_protocol::events::{Actor, AdministrativeEvent, EventKey};
use kenvat_protocol::map_lineage::MapPosition;
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{BatchId, Clock, NodeId, Timestamp, WorkerId};

use crate::frame::{Authority, ControlMessage, TokenConfirmation};
use crate::rounds::RoundPlanner;

/// Every worker fetches every version of the map, so changes are combined.
const MIN_PROPOSAL_INTERVAL: Duration = Duration::from_millis(100);
/// Further requests are dropped, and their clients repeat them.
const MAX_PENDING_ANSWER_COUNT: usize = 4096;
/// Anyone can present a token, so refusals leave room for the answers to operators.
const MAX_ANSWER_COUNT_FOR_TOKENS: usize = 256;

pub(crate) struct ControlAnswer {
    pub client: ClientAddress,
    pub request_id: u64,
    pub decision: Decision,
}

pub(crate) enum Decision {
    /// The id of a node that joined, or the reason for a refusal.
    Operator(Result<Option<NodeId>, String>),
    /// The map that has committed with the answer.
    CurrentMap,
    /// The events from this one on that have committed with the answer.
    Events(EventKey),
    /// A token's shard does not exist.
    RefuseToken { reason: String },
}

/// What one batch decides. A batch without a map proves that its answers came from the current leader.
pub(crate) struct ControlProposal {
    pub batch: BatchId,
    pub map: Option<ClusterMap>,
    pub checkpoint: Option<Checkpoint>,
    pub answers: Vec<ControlAnswer>,
    pub events: Vec<AdministrativeEvent>,
    pub reported_events: Vec<(EventKey, AdministrativeEvent)>,
    pub confirmations: BTreeMap<WorkerId, TokenConfirmation>,
    /// The workers that must replace a map of another history, each with the position of that.
    pub corrections: Vec<(WorkerId, MapPosition)>,
}

pub(crate) struct ControlLeader {
    controller: Controller,
    proposed_checkpoint: Checkpoint,
    pub round_planner: RoundPlanner,
    /// A worker whose map contradicts the controller's, and may be that of most nodes. The caller fetches it.
    pub forked_worker: Option<WorkerId>,
    answers: Vec<ControlAnswer>,
    /// The actions that the next proposal's map is the first to reflect.
    pub events: Vec<AdministrativeEvent>,
    reported_events: Vec<(EventKey, AdministrativeEvent)>,
    /// Those of all events that workers have reported to this leader.
    reported_keys: BTreeSet<EventKey>,
    confirmations: BTreeMap<WorkerId, TokenConfirmation>,
    uncommitted: Option<ControlProposal>,
    last_batch: BatchId,
    next_proposal_at: Timestamp,
}

impl ControlLeader {
    pub fn new(controller: Controller) -> Self {
        let (round_planner, next_proposal_at) = (RoundPlanner::default(), Timestamp::ZERO);
        Self {
            proposed_checkpoint: controller.create_checkpoint(),
            controller,
            round_planner,
            forked_worker: None,
            answers: Vec::new(),
            events: Vec::new(),
            reported_events: Vec::new(),
            reported_keys: BTreeSet::new(),
            confirmations: BTreeMap::new(),
            uncommitted: None,
            last_batch: BatchId(0),
            next_proposal_at,
        }
    }

    /// Returns whether the controller's map is `map`, or continues it.
    pub fn includes(&self, map: &ClusterMap) -> bool {
        self.controller.map().includes(map.position())
    }

    /// Continues from `map`, which the controller's does not include. The clients of pending decisions repeat their requests.
    pub fn resume_from_map(&mut self, map: ClusterMap, now: Timestamp) {
        self.controller.resume_from_map(map, now);
        self.drop_decisions();
    }

    /// Like [`Self::resume_from_map`] for a `map` of another history, if most nodes have it.
    pub fn adopt_majority_map(&mut self, map: &ClusterMap, now: Timestamp) {
        if self.controller.adopt_majority_map(map, now) {
            tracing::warn!(
                version = map.version,
                "the control group continues from the cluster map that most nodes have"
            );
            self.drop_decisions();
        }
    }

    fn drop_decisions(&mut self) {
        (self.answers, self.events, self.confirmations) = Default::default();
        if let Some(proposal) = &mut self.uncommitted {
            (proposal.answers, proposal.confirmations, proposal.corrections) = Default::default();
        }
    }

    pub fn handle_message(&mut self, origin: WorkerId, message: ControlMessage, now: Timestamp) {
        match message {
            ControlMessage::Report(report) => self.handle_report(origin, &report, now),
            ControlMessage::Event(key, event) => {
                self.reported_events.extend(self.reported_keys.insert(key).then_some((key, event)));
            }
            ControlMessage::Delays(delays) => self.round_planner.record_delays(origin, delays),
            ControlMessage::ConfirmToken(confirmation) => {
                if confirmation.generation == self.controller.admin_token_generation() {
                    self.confirmations.insert(origin, confirmation);
                }
            }
            ControlMessage::Request { authority, ref request, .. }
                if self.answers.len() >= MAX_PENDING_ANSWER_COUNT
                    || authority.is_replaced(self.controller.admin_token_generation())
                    || self.controller.is_premature(request, now) => {}
            ControlMessage::Request { connection, request_id, request: ControlRequest::GetCurrentMap, .. } => {
                let client = ClientAddress { worker: origin, connection };
                self.answers.push(ControlAnswer { client, request_id, decision: Decision::CurrentMap });
            }
            ControlMessage::Request {
                connection, request_id, request: ControlRequest::ReadEvents { start }, ..
            } if self.controller.map().is_formed() => {
                let client = ClientAddress { worker: origin, connection };
                self.answers.push(ControlAnswer { client, request_id, decision: Decision::Events(start) });
            }
            ControlMessage::Request { connection, request_id, authority, request } => {
                let (client, result) =
                    (ClientAddress { worker: origin, connection }, self.execute_request(&request, authority, now));
                self.answers.push(ControlAnswer { client, request_id, decision: Decision::Operator(result) });
            }
            ControlMessage::UnknownShard { connection, request_id, shard } => {
                let shard_count = self.controller.shard_count();
                if !(1..=shard_count).contains(&shard.0) && self.answers.len() < MAX_ANSWER_COUNT_FOR_TOKENS {
                    let reason =
                        format!("the token names shard {shard}, but the cluster has shards 1 to {shard_count}");
                    let client = ClientAddress { worker: origin, connection };
                    self.answers.push(ControlAnswer { client, request_id, decision: Decision::RefuseToken { reason } });
                }
            }
        }
    }

    /// Whatever its kind, a request that changes the map leaves an event. A repeat of it does neither.
    fn execute_request(
        &mut self,
        request: &ControlRequest,
        authority: Authority,
        now: Timestamp,
    ) -> Result<Option<NodeId>, String> {
        let previous_map = self.controller.map().clone();
        let result = self.controller.handle_request(request, now);
        if *self.controller.map() != previous_map {
            self.events.push(AdministrativeEvent::from_control_request(request, authority.to_actor(&previous_map)));
        }
        result
    }

    /// A declaration of a lost node needs no control group, which learns of it from the workers' reports.
    fn handle_report(&mut self, worker: WorkerId, report: &WorkerReport, now: Timestamp) {
        let is_member = |controller: &Controller, node| {
            controller.map().get_node(node).is_some_and(|node| node.state != NodeState::Removed)
        };
        let lost_members =
            Vec::from_iter(report.lost_nodes.iter().copied().filter(|&node| is_member(&self.controller, node)));
        self.controller.handle_report(worker, report, now);
        for node in lost_members.into_iter().filter(|&node| !is_member(&self.controller, node)) {
            self.events.push(AdministrativeEvent::new(
                "declare_lost",
                &[("node", &u64::from(node.0))],
                Actor::from_join_token(),
            ));
        }
    }

    /// Returns the next proposal, once the previous one has committed.
    pub fn poll_proposal(&mut self, Clock { now, unix_time_us }: Clock) -> Option<&ControlProposal> {
        self.controller.set_cluster_time(unix_time_us, now);
        if self.uncommitted.is_some() || now < self.next_proposal_at {
            return None;
        }
        self.next_proposal_at = now + MIN_PROPOSAL_INTERVAL;
        self.controller.handle_tick(now);
        let mut corrections = Vec::new();
        match self.controller.take_fork_resolution() {
            Some(ForkResolution::Correct(workers)) => corrections = workers,
            Some(ForkResolution::FetchMap(worker)) => self.forked_worker = Some(worker),
            None => {}
        }
        let map = self.controller.take_changed_map();
        let has_answers = !self.answers.is_empty() || !self.confirmations.is_empty();
        let is_stored = self.controller.map().formats.active >= FORMAT_VERSION_5;
        let checkpoint =
            Some(self.controller.create_checkpoint()).filter(|next| is_stored && *next != self.proposed_checkpoint);
        checkpoint.iter().for_each(|checkpoint| self.proposed_checkpoint.clone_from(checkpoint));
        if map.is_none()
            && checkpoint.is_none()
            && corrections.is_empty()
            && !has_answers
            && self.reported_events.is_empty()
        {
            return None;
        }
        self.last_batch.0 += 1;
        let events = std::mem::take(&mut self.events);
        let (answers, confirmations) = (std::mem::take(&mut self.answers), std::mem::take(&mut self.confirmations));
        Some(self.uncommitted.insert(ControlProposal {
            batch: self.last_batch,
            map,
            checkpoint,
            answers,
            events,
            reported_events: std::mem::take(&mut self.reported_events),
            confirmations,
            corrections,
        }))
    }

    /// Returns the proposal that has committed.
    pub fn handle_commit(&mut self) -> Option<ControlProposal> {
        self.uncommitted.take()
    }
}
