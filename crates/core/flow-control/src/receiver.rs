//! Handles feedback, and queues the answers of the receiving side.

use kenvat_protocol::ShardId;
use kenvat_shard_state::{CostLimiter, Flow};

use crate::{Feedback, FlowControl, GrantBudget, StopReport};

impl FlowControl {
    /// Handles one `item` from `peer`. Returns the flow of a query that the caller must answer with [`Self::send_stop`].
    pub fn handle_feedback(&mut self, peer: ShardId, item: Feedback) -> Option<Flow> {
        match item {
            Feedback::Grant(flow, grant) => self.windows.handle_grant(flow, grant, self.now),
            Feedback::Stop(flow, report) => self.update_stop(flow, report),
            Feedback::RequestGrant(request) => self.received_requests.push((peer, request)),
            Feedback::QueryStop(flow) => return Some(flow),
        }
        None
    }

    /// Answers the requests for grants since the last call together, so that the first do not get the shares of the others.
    pub fn answer_requests(&mut self, grants: &mut GrantBudget, is_congested: bool, limiter: &mut CostLimiter) {
        if self.received_requests.is_empty() {
            return;
        }
        grants.record_requests(&self.received_requests, is_congested, limiter, self.now);
        for (peer, request) in self.received_requests.drain(..) {
            let grant = grants.compute_grant(request, limiter);
            self.feedback.entry(peer).or_default().push(Feedback::Grant(request.flow, grant));
        }
    }

    /// Returns the stop of `flow`, if its target has forwarded its calls to a stopped flow.
    #[inline]
    pub fn find_forwarded_stop(&self, flow: Flow) -> Option<StopReport> {
        self.stops.find_forwarded_stop(flow)
    }

    /// Tells `peer` that `flow` is stopped, or that it may continue if `report` is `None`.
    pub fn send_stop(&mut self, peer: ShardId, flow: Flow, report: Option<StopReport>) {
        if peer == flow.target.shard() {
            return self.update_stop(flow, report);
        }
        let (items, item) = (self.feedback.entry(peer).or_default(), Feedback::Stop(flow, report));
        // Each delivery can repeat a stop for its vat and one for the shard.
        if !items.iter().rev().take(2).any(|other| *other == item) {
            items.push(item);
        }
    }
}
