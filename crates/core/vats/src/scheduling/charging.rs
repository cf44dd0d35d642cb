//! Prices a contract's turns, and charges all of the shard's work to the cost limiter and to the usage log.

use std::time::Duration;

use kenvat_protocol::Role;
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::usage::{NO_VAT, UsageCounters};
use kenvat_shard_state::cost::{
    CLIENT_CALL_CREDIT, Credit, EFFECT_COST, FAILURE_COST, FREE_OUTPUT_BYTES, INPUT_COST, MAX_SERVICE_CALL_CREDIT,
    PREPAID_COST, PREPAID_TURN_COST, get_fuel_cost, get_output_cost,
};
use kenvat_shard_state::work_meter::WorkMeter;
use kenvat_shard_state::{Payer, SYSTEM_ACCOUNT, WorkKind, is_system_contract};

use super::dispatch::Dispatcher;
use crate::execution::guest_call::TimedOutcome;
use crate::execution::input::Input;
use crate::{Shared, VatContext, VatRuntime, Vats};

/// A job cannot be stopped once it runs, so its account pays this much before, for an ordinary and for an extended one.
const JOB_ADVANCES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];
/// An ordinary job blocks the lane of all accounts, so its time counts this many times more.
const LANE_COST_FACTOR: u32 = 2;
/// An upgrade blocks its vat while it rewrites the whole heap, so the transfer costs one part in this many.
const TRANSFER_COST_DIVISOR: u32 = 16;

impl Shared {
    /// Charges `payer` for work of the contract `vat`, or of [`NO_VAT`].
    #[inline]
    pub fn charge_cost(&mut self, payer: Payer, vat: u64, cost: Duration, credit: Credit, runtime: &mut VatRuntime) {
        let cost = if is_injected(Defect::ZeroPrices) { Duration::ZERO } else { cost };
        if payer.0 != SYSTEM_ACCOUNT {
            self.usage_log.add_usage(
                payer.0,
                vat,
                UsageCounters { cost_ns: cost.as_nanos() as u64, ..Default::default() },
            );
        }
        self.work_meter.record_price(cost);
        runtime.cost_limiter.charge_cost(payer, cost, credit, || self.accounts.get_reserved_rate(payer.0));
    }

    /// Ends a step of the work meter, and returns what its payer is charged beyond its prices. That is not billed, because it
    /// depends on the machine.
    #[inline]
    pub fn finish_step(&mut self, runtime: &mut VatRuntime) -> Duration {
        let Some((payer, cost)) = self.work_meter.finish_step() else { return Duration::ZERO };
        runtime.cost_limiter.charge_cost(payer, cost, Credit::NONE, || self.accounts.get_reserved_rate(payer.0));
        cost
    }
}

impl Vats {
    #[inline]
    pub fn work_meter(&self) -> &WorkMeter {
        &self.shared.work_meter
    }

    #[inline]
    pub fn work_meter_mut(&mut self) -> &mut WorkMeter {
        &mut self.shared.work_meter
    }

    /// Ends a step of [`Self::work_meter`], and returns what its payer is charged beyond its prices.
    #[inline]
    pub fn finish_step(&mut self, runtime: &mut VatRuntime) -> Duration {
        self.shared.finish_step(runtime)
    }

    /// Charges `payer` for work outside of contracts, after adding the `credit` that came with it.
    #[inline]
    pub fn charge_cost(&mut self, payer: Payer, cost: Duration, credit: Credit, context: &mut VatContext) {
        self.shared.charge_cost(payer, NO_VAT, cost, credit, context.runtime);
    }

    /// Counts the delivery of a call from another shard towards the use of its account, whose sender has paid for it.
    #[inline]
    pub fn record_delivery(&mut self, call: &Message, context: &mut VatContext) {
        // The credit pays for the fuel of a message between ledger services. Any other would leave it unused.
        let needs_credit = call.sender.role() == Some(Role::Ledger) && call.receiver().role() == Some(Role::Ledger);
        if !context.runtime.cost_limiter.delivery_counts.count_delivery(call.account) && !needs_credit {
            return;
        }
        let payer = Payer(call.account, WorkKind::Deliveries);
        let get_rate = || self.shared.accounts.get_reserved_rate(payer.0);
        context.runtime.cost_limiter.charge_cost(
            payer,
            INPUT_COST,
            Credit::Internal(INPUT_COST + PREPAID_COST),
            get_rate,
        );
    }
}

impl Dispatcher<'_, '_> {
    /// Returns whether the vat's next step must wait for the cost limiter.
    #[inline]
    pub fn has_debt(&self) -> bool {
        !is_system_contract(self.vat.id)
            && self.context.runtime.cost_limiter.find_debt(Payer(self.vat.record.account, WorkKind::Turns)).is_some()
    }

    /// Returns whether the vat's next step, which no client has requested, must wait for other accounts' overdrafts. The vat is
    /// then scheduled again.
    #[inline]
    pub fn postpone_step(&mut self) -> bool {
        let payer = Payer(self.vat.record.account, WorkKind::Turns);
        let is_postponed =
            self.context.runtime.cost_limiter.must_postpone_step(payer) && !is_system_contract(self.vat.id);
        if is_postponed {
            self.shared.scheduling.is_step_postponed = true;
            self.shared.schedule_vat(self.vat);
        }
        is_postponed
    }

    #[inline]
    pub fn charge_owner(&mut self, cost: Duration, credit: Credit) {
        if !is_system_contract(self.vat.id) {
            let cost = self.discount_transfer(cost);
            let payer = Payer(self.vat.record.account, WorkKind::Turns);
            self.shared.charge_cost(payer, self.vat.id.0, cost, credit, self.context.runtime);
        }
    }

    /// Charges a turn whose effects have not been applied yet.
    #[inline]
    pub fn charge_turn(&mut self, outcome: &TimedOutcome, input: &Input) {
        let cost = self.compute_turn_cost(outcome);
        let credit = match input.sender.role().filter(|_| input.kind == InputKind::Call) {
            // Overload cannot refuse an urgent call, so it counts like a contract's.
            Some(Role::Session) if !input.is_urgent => CLIENT_CALL_CREDIT,
            // An agent can provoke refusals without end.
            Some(role @ (Role::Ledger | Role::Escrow))
                if input.account != self.vat.record.account && input.method != b"handle_settlement_refused" =>
            {
                let amount = PREPAID_COST + cost.min(MAX_SERVICE_CALL_CREDIT);
                // A policy is also asked in bulk, as when an issuer funds many purses.
                if role == Role::Escrow { Credit::FromEscrow(amount) } else { Credit::Internal(amount) }
            }
            Some(Role::Session | Role::Contract) if input.sender != self.vat.id => {
                Credit::FromContract(PREPAID_TURN_COST)
            }
            Some(Role::Contract) => Credit::Internal(PREPAID_TURN_COST),
            _ => Credit::NONE,
        };
        self.charge_owner(cost, credit);
    }

    pub fn prepay_job(&mut self, is_extended: bool) {
        let (account, advance) =
            (self.vat.record.account, self.discount_transfer(JOB_ADVANCES[usize::from(is_extended)]));
        let get_rate = || self.shared.accounts.get_reserved_rate(account);
        self.context.runtime.cost_limiter.charge_advance(Payer(account, WorkKind::Turns), advance, get_rate);
    }

    /// Like [`Self::charge_turn`], after [`Self::prepay_job`].
    pub fn charge_job(&mut self, outcome: &TimedOutcome, is_extended: bool) {
        let lane_cost =
            if is_extended { Duration::ZERO } else { get_fuel_cost(outcome.scheduling_fuel) * LANE_COST_FACTOR };
        let cost = self.compute_turn_cost(outcome) + lane_cost;
        let advance = self.discount_transfer(JOB_ADVANCES[usize::from(is_extended)]);
        self.context.runtime.cost_limiter.refund_advance(Payer(self.vat.record.account, WorkKind::Turns), advance);
        self.charge_owner(cost, Credit::NONE);
    }

    #[inline]
    fn discount_transfer(&self, cost: Duration) -> Duration {
        if self.vat.upgrade.is_some() && self.vat.drain.is_none() { cost / TRANSFER_COST_DIVISOR } else { cost }
    }

    #[inline]
    fn compute_turn_cost(&mut self, outcome: &TimedOutcome) -> Duration {
        let VatRuntime { effects, cost_limiter, .. } = &mut *self.context.runtime;
        let calls = effects.messages.iter().filter(|message| matches!(message.kind, MessageKind::Call { .. }));
        let get_prepaid_cost = |role| if role == Some(Role::Contract) { PREPAID_TURN_COST } else { PREPAID_COST };
        let prepaid_cost: Duration = calls.map(|call| get_prepaid_cost(call.receiver().role())).sum();
        let has_failed = outcome.turn.result.is_err() && !effects.is_undone_on_purpose();
        let mut output_bytes = effects.get_output_bytes() + outcome.turn.written_bytes;
        if !effects.log_entries.is_empty() {
            let log_bytes = effects.log_entries.iter().map(|(_, text)| text.len() as u64).sum();
            output_bytes += FREE_OUTPUT_BYTES * u64::from(cost_limiter.record_log_bytes(log_bytes));
        }
        get_fuel_cost(outcome.scheduling_fuel + outcome.interpreter_fuel)
            + EFFECT_COST * effects.get_count() as u32
            + prepaid_cost
            + FAILURE_COST * u32::from(has_failed)
            + get_output_cost(output_bytes)
    }
}
