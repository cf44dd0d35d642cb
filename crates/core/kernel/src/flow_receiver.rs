//! The receiving side of flow control: answers requests for grants, and stops the flows that it cannot consume.

use kenvat_flow_control::Feedback;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{OverloadCause, Role, ShardId};
use kenvat_shard_state::Flow;

use crate::Context;
use crate::services::Services;
use crate::sessions::Sessions;

pub struct FlowReceiver<'a, 'context> {
    pub services: &'a mut Services,
    pub sessions: &'a mut Sessions,
    pub context: &'a mut Context<'context>,
}

impl FlowReceiver<'_, '_> {
    pub fn handle_feedback(&mut self, peer: ShardId, items: Vec<Feedback>) -> Result<(), StateError> {
        for item in items {
            let query = self.services.router.flow_control.handle_feedback(peer, item);
            if let Some(flow) = query.filter(|flow| flow.target.shard() == self.services.shard) {
                let stop = match self.find_stop(flow)? {
                    Some(stop) if stop.0 != flow && self.has_quota_reserve(stop) => self.find_reserve_stop(flow),
                    stop => stop,
                };
                self.send_stop(peer, flow, stop)?;
            }
        }
        Ok(())
    }

    /// Answers the requests for grants since the last call.
    /// `is_slice_long` means that the shard has no time to spare, unless the worker has measured some.
    pub fn answer_requests(&mut self, is_slice_long: bool) {
        let is_congested = is_slice_long && !self.context.runtime.has_spare_time();
        let Services { router, vats, .. } = self.services;
        router
            .flow_control
            .answer_requests(&mut self.context.runtime.grants, is_congested, |flow| vats.exceeds_rate(flow));
    }

    /// Must follow the delivery of each call or large reply of `flow` from `peer`.
    #[inline]
    pub fn check_delivered_flow(&mut self, peer: ShardId, flow: Flow) -> Result<(), StateError> {
        let Some(stop) = self.find_stop(flow)? else { return Ok(()) };
        if self.has_quota_reserve(stop)
            && let Some(vat_stop) = self.find_reserve_stop(flow)
        {
            self.send_stop(peer, flow, Some(vat_stop))?;
        }
        self.send_stop(peer, stop.0, Some(stop))
    }

    /// Returns whether a result of [`Self::find_stop`] covers all contracts of the shard, but only refuses new calls.
    fn has_quota_reserve(&self, (flow, cause): (Flow, OverloadCause)) -> bool {
        cause == OverloadCause::QueueQuota
            && flow == flow.widen_to_shard()
            && flow.target.role() == Some(Role::Contract)
            && self.services.vats.has_quota_reserve(flow, &self.services.router)
    }

    /// Returns the stop of `flow` to one vat, while [`Self::has_quota_reserve`] holds.
    fn find_reserve_stop(&self, flow: Flow) -> Option<(Flow, OverloadCause)> {
        let cause = self.services.vats.find_reserve_stop(flow, &self.services.router);
        cause.map(|cause| (flow, cause))
    }

    /// `stop` is the result of [`Self::find_stop`].
    fn send_stop(&mut self, peer: ShardId, flow: Flow, stop: Option<(Flow, OverloadCause)>) -> Result<(), StateError> {
        let cause = stop.map(|(_, cause)| cause);
        let has_reserve = stop.is_some_and(|(stopped_flow, _)| stopped_flow != flow.widen_to_shard())
            && match flow.target.role() {
                Some(Role::Session) => self.sessions.admits_replies(flow, self.services, self.context)?,
                Some(Role::Contract) => self.services.vats.has_inbox_reserve(flow),
                _ => false,
            };
        let has_reserve = has_reserve || stop.is_some_and(|stop| self.has_quota_reserve(stop));
        self.services.router.flow_control.send_stop(peer, flow, cause, has_reserve);
        Ok(())
    }

    /// Returns the widest flow that covers `flow` and must stop.
    #[inline]
    fn find_stop(&mut self, flow: Flow) -> Result<Option<(Flow, OverloadCause)>, StateError> {
        let (services, context) = (&mut *self.services, &mut *self.context);
        match flow.target.role() {
            Some(Role::Session) => self.sessions.find_stop(flow, services, context),
            Some(Role::Kernel | Role::Account) => {
                let has_budget = services.work_budget.has_budget(flow.account, context.clock.now);
                Ok((!has_budget).then_some((flow.widen_to_shard(), OverloadCause::WorkRate)))
            }
            _ => services.vats.find_stop(flow, &services.router, context.state),
        }
    }
}
