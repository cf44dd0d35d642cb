//! Delivers messages to the shard's ledger service.
//!
//! A message from a service or an escrow runs when it is delivered. So does a call of this shard's contracts and sessions, until
//! the slice has no fuel or time left. They then wait in the service's inbox, which serves the accounts in rotation.

use kenvat_ledger::ids::get_service_vat;
use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{CodeHash, Role, ShardId, Timestamp};
use kenvat_shard_state::cost::{Credit, FUEL_PER_NANOSECOND, get_fuel_cost};
use kenvat_shard_state::{Admission, Flow, Payer, WorkKind, create_overload_refusal, send_attestation};

use crate::Context;
use crate::flow_receiver::FlowReceiver;
use crate::metered_state::MeteredState;
use crate::services::Services;
use crate::sessions::Sessions;

pub struct LedgerDispatcher<'a, 'context> {
    pub services: &'a mut Services,
    pub sessions: &'a mut Sessions,
    pub context: &'a mut Context<'context>,
}

impl LedgerDispatcher<'_, '_> {
    /// Runs or queues a message from shard `from` whose receiver has the role of a ledger.
    #[inline]
    pub fn deliver_message(&mut self, from: ShardId, message: &mut Message) -> Result<(), StateError> {
        let (flow, sender_role) =
            (Flow { target: get_service_vat(self.services.shard), account: message.account }, message.sender.role());
        let is_call = matches!(message.kind, MessageKind::Call { .. });
        let (has_time, schedule) = (self.services.has_time(), &mut self.services.ledger_schedule);
        if !is_call || message.receiver() == flow.target {
            let fuel = self.run_message(from, 0, message)?;
            let own_fuel = fuel.saturating_sub(self.count_woken_fuel());
            let schedule = &mut self.services.ledger_schedule;
            schedule.remaining_message_fuel = schedule.remaining_message_fuel.saturating_sub(fuel);
            // Payouts and verdicts follow from other accounts' offers, so a popular agent or issuer does not pay for them.
            if !is_call || sender_role != Some(Role::Ledger) {
                return Ok(());
            }
            self.services.vats.count_ledger_step(flow.account, own_fuel);
            self.charge_fuel(Payer(flow.account, WorkKind::Deliveries), fuel);
        } else if schedule.has_backlog || schedule.remaining_call_fuel == 0 || !has_time {
            schedule.has_backlog = true;
            self.sessions.stamp_waiting_call(message, self.services, self.context)?;
            self.services.vats.deliver_to_inbox(flow.target, message, &mut self.context.as_vat_context())?;
        } else {
            self.run_call(message)?;
            // The scheduler paces a contract.
            if sender_role == Some(Role::Contract) {
                return Ok(());
            }
        }
        FlowReceiver { services: self.services, sessions: self.sessions, context: self.context }
            .check_delivered_flow(from, flow)
    }

    /// Passes a call of a ledger's object to the entry.
    #[inline]
    fn run_call(&mut self, message: &mut Message) -> Result<(), StateError> {
        let (sender, account, router) = (message.sender, message.account, &mut self.services.router);
        if let MessageKind::Call { method, reply, .. } = &message.kind {
            if method == ATTEST_METHOD {
                send_attestation(message.take(), CodeHash::default(), false, router);
                return Ok(());
            }
            if let Some(reply) = *reply
                && let Err(cause) = router.admit_turn(message, account, reply)
            {
                router.refuse_message(message.take(), &create_overload_refusal(cause));
                return Ok(());
            }
        }
        let token = self.sessions.take_token_id(message, self.services, self.context)?;
        let ledger = message.receiver().get_ledger_vat();
        let fuel = self.run_message(self.services.shard, token, message)?;
        let own_fuel = fuel.saturating_sub(self.count_woken_fuel());
        let Services { vats, ledger_schedule: schedule, .. } = self.services;
        schedule.remaining_call_fuel = schedule.remaining_call_fuel.saturating_sub(fuel);
        vats.count_ledger_call(ledger, account, own_fuel, &mut self.context.as_vat_context())?;
        let kind = if sender.role() == Some(Role::Contract) { WorkKind::Turns } else { WorkKind::Requests };
        self.charge_fuel(Payer(account, kind), fuel);
        Ok(())
    }

    /// Adds the fuel of the woken calls and steps to the usage of their accounts, and returns its sum.
    #[inline]
    fn count_woken_fuel(&mut self) -> u64 {
        let mut total_fuel = 0;
        while let Some((account, fuel)) =
            self.services.router.ledger.as_mut().and_then(|ledger| ledger.pop_woken_fuel())
        {
            self.services.vats.count_ledger_step(account, fuel);
            total_fuel += fuel;
        }
        total_fuel
    }

    #[inline]
    fn charge_fuel(&mut self, payer: Payer, fuel: u64) {
        self.services.vats.charge_cost(payer, get_fuel_cost(fuel), Credit::NONE, &mut self.context.as_vat_context());
    }

    /// Returns the fuel that the service has used, including that for its reads of the committed state.
    #[inline]
    fn run_message(&mut self, from: ShardId, token: u64, message: &mut Message) -> Result<u64, StateError> {
        let Context { clock, state, runtime, shard_count } = self.context;
        let mut state = MeteredState::new(*state);
        let context = &mut Context { clock: *clock, state: &mut state, runtime, shard_count: *shard_count };
        self.services.router.is_ledger_input_committed = from != self.services.shard;
        let result =
            self.services.call_ledger(context, |ledger, host| ledger.handle_message(from, token, message, host));
        self.services.router.is_ledger_input_committed = false;
        let fuel = result? + state.get_cost().as_nanos() as u64 * FUEL_PER_NANOSECOND;
        self.services.ledger_schedule.message_count += 1;
        self.services.ledger_schedule.fuel_used += fuel;
        Ok(fuel)
    }

    /// Gives the service a slice: for its timeouts and postponed calls, for its inbox, and for what arrives until the next slice.
    pub fn run_slice(&mut self) -> Result<(), StateError> {
        let (id, slice_fuel) = (get_service_vat(self.services.shard), self.context.runtime.options.vats.slice_fuel);
        self.services.ledger_schedule.renew_budgets(slice_fuel);
        self.services.start_background_phase();
        self.services.call_ledger(self.context, |ledger, host| ledger.run_step(slice_fuel, host))?;
        self.count_woken_fuel();
        self.services.vats.finish_step(&mut self.context.runtime.vats);
        self.services.vats.work_meter_mut().start_phase();
        while self.services.ledger_schedule.has_backlog && self.services.ledger_schedule.remaining_call_fuel > 0 {
            let Some(message) = &mut self.services.vats.pop_service_message(id, self.context.state)? else {
                self.services.ledger_schedule.has_backlog = false;
                break;
            };
            self.services.start_delivery(self.services.shard, message);
            self.run_call(message)?;
            self.services.vats.finish_step(&mut self.context.runtime.vats);
            if !self.services.can_drain_inbox() {
                break;
            }
        }
        let has_periods = self.services.router.ledger.as_ref().is_some_and(|ledger| ledger.may_have_periods());
        let timeout = self.services.find_ledger_timeout().or(has_periods.then_some(Timestamp::MAX));
        self.services.vats.set_service_deadline(timeout);
        Ok(())
    }
}
