//! The receiving side of flow control: answers requests for grants, and stops the flows that it cannot consume.

use std::time::Duration;

use kenvat_flow_control::{Feedback, StopReport};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, ShardId};
use kenvat_shard_state::{Flow, Payer, StopReason, WorkKind};

use crate::services::Services;
use crate::sessions::Sessions;
use crate::{Context, Runtime};

/// Calls that run on delivery cannot wait for a debt. Their flow is stopped once its account needs this long to repay.
const MAX_DEBT_WAIT: Duration = Duration::from_secs(1);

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
                let report = self.find_stop(flow)?.map(|(_, report)| report);
                self.services.router.flow_control.send_stop(peer, flow, report);
            }
        }
        Ok(())
    }

    /// Answers the requests for grants since the last call.
    /// `is_slice_long` means that the shard has no time to spare, unless the worker has measured some.
    pub fn answer_requests(&mut self, is_slice_long: bool) {
        let is_congested = is_slice_long && !self.context.runtime.has_spare_time();
        let Runtime { grants, vats, .. } = &mut *self.context.runtime;
        if is_congested {
            vats.cost_limiter.record_congestion();
        }
        self.services.router.flow_control.answer_requests(grants, is_congested, &mut vats.cost_limiter);
    }

    /// Must follow the delivery of each call or large reply of `flow` from `peer`.
    #[inline]
    pub fn check_delivered_flow(&mut self, peer: ShardId, flow: Flow) -> Result<(), StateError> {
        if let Some((stopped_flow, report)) = self.find_stop(flow)? {
            self.services.router.flow_control.send_stop(peer, stopped_flow, Some(report));
        }
        Ok(())
    }

    /// Returns the flow that covers `flow` and must stop for the most severe reason.
    #[inline]
    fn find_stop(&mut self, flow: Flow) -> Result<Option<(Flow, StopReport)>, StateError> {
        let (services, context) = (&mut *self.services, &mut *self.context);
        let stop = match flow.target.role() {
            Some(Role::Session) => self.sessions.find_stop(flow, services, context)?,
            Some(Role::Kernel | Role::Account) => {
                let has_budget = services.work_budget.has_budget(flow.account, context.clock.now);
                (!has_budget).then_some((flow.widen_to_shard(), StopReason::OverRate))
            }
            // Calls go to the ledger service, so this is the flow of a journal.
            _ if services.router.is_for_ledger_entry(flow.target) => services
                .vats
                .is_ledger_space_full(flow.account, context.state)?
                .then_some((flow, StopReason::QueueFull)),
            Some(Role::Ledger | Role::Escrow)
                if context.runtime.cost_limiter().estimate_wait(Payer(flow.account, WorkKind::Deliveries))
                    > MAX_DEBT_WAIT =>
            {
                Some((flow.widen_to_shard(), StopReason::OverRate))
            }
            _ => services.vats.find_stop(flow, context.state)?,
        };
        let flow_control = &services.router.flow_control;
        // A refusal cannot wait for its space, so the calls that would cause more are stopped.
        let excess_bytes = flow_control.get_excess_bytes(flow.account);
        if stop.is_none()
            && excess_bytes > 0
            && flow.target.role() == Some(Role::Contract)
            && excess_bytes
                > services.vats.get_quotas(flow.account, &mut context.as_vat_context())?.max_shard_result_bytes
        {
            return Ok(Some((flow, flow_control.create_stop(StopReason::QueueFull))));
        }
        Ok(match stop {
            Some((flow, reason)) => Some((flow, flow_control.create_stop(reason))),
            None => flow_control.find_forwarded_stop(flow).map(|report| (flow, report)),
        })
    }
}
