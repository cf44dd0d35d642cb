//! Runs the shard's [`Escrow`].
//!
//! A message runs when it is delivered, so an offer reaches its agent, and a decision its offers, within one batch. Only past
//! a slice's budget, or during the conversion of a Wasm escrow, do messages wait in the escrow's inbox.
//!
//! Those of ledger services have a smaller budget of their own, beyond which the shard takes no input. The inbox serves its senders in
//! rotation, so new offers from hundreds of shards would starve the decisions that end them.

use kenvat_escrow::Escrow;
use kenvat_ledger::LedgerService;
use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::events::AdministrativeEvent;
use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{CodeHash, Role, ShardId, Status, Timestamp, VatId};
use kenvat_shard_state::cost::{Credit, PREPAID_COST, get_fuel_cost};
use kenvat_shard_state::object_ids::{ESCROW_INSPECTION_OBJECT, find_inspection_generation};
use kenvat_shard_state::{
    Admission, Host, Payer, Refusal, WorkKind, check_restriction, create_overload_refusal, send_attestation,
};
use kenvat_vats::Vats;

use super::Services;
use super::call_events::describe_call;
use crate::Context;

/// What each right to reply in a message takes from the slice. It exceeds the size of the longest refusal.
const REFUSAL_FUEL: u64 = 2_500;

/// The escrow, and the state of its scheduling.
pub struct EscrowRunner {
    pub escrow: Escrow,
    /// Whether the inbox may hold messages. New ones then queue behind them.
    has_backlog: bool,
    /// What messages may still use before the next slice.
    remaining_fuel: u64,
    /// What the messages of ledger services may still use. The shard then delivers nothing until the next slice.
    remaining_ledger_fuel: u64,
    /// Whether the inbox may hold messages of ledgers, which later ones must not pass.
    has_ledger_backlog: bool,
    /// The operator's actions, until the shard has recorded them.
    pub events: Vec<AdministrativeEvent>,
    message_count: u64,
    fuel_used: u64,
}

impl EscrowRunner {
    pub fn open(
        shard: ShardId,
        vats: &Vats,
        ledger: Option<&LedgerService>,
        context: &mut Context<'_>,
    ) -> Result<Self, StateError> {
        let mut escrow = Escrow::open(shard, context.runtime.options.max_resident_offer_count, context.state)?;
        escrow.is_ledger_native = ledger.is_some();
        escrow.observe_cut(ledger.map_or(0, LedgerService::cut_number));
        let has_backlog = vats.has_service_inbox(escrow.id());
        Ok(Self {
            escrow,
            has_backlog,
            remaining_fuel: 1,
            remaining_ledger_fuel: context.runtime.options.vats.slice_fuel.max(1),
            has_ledger_backlog: has_backlog,
            events: Vec::new(),
            message_count: 0,
            fuel_used: 0,
        })
    }

    /// Returns whether the escrow can handle a message of a ledger service before the next slice.
    #[inline]
    pub fn has_budget(&self) -> bool {
        self.remaining_ledger_fuel > 0
    }

    /// Returns when [`Services::run_escrow`] next has work.
    pub fn next_deadline(&self, vats: &Vats) -> Timestamp {
        let deadlines = [
            self.escrow.next_deadline_us().map(|time_us| vats.clock().estimate_timestamp(time_us)),
            self.escrow.next_steady_deadline_us().map(|time_us| vats.clock().estimate_steady_timestamp(time_us)),
        ];
        match deadlines.into_iter().flatten().min().filter(|_| !vats.is_paused()) {
            _ if vats.has_wasm_escrow() => Timestamp::MAX,
            _ if self.has_backlog || !self.has_budget() => Timestamp::ZERO,
            deadline => deadline.unwrap_or(Timestamp::MAX),
        }
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        status.metrics.add(Metric::OpenOffers, self.escrow.open_offer_count());
        status.metrics.add(Metric::EscrowMessagesTotal, self.message_count);
        status.metrics.add(Metric::EscrowFuelTotal, self.fuel_used);
    }
}

/// A kernel calls the operator's facet only as a part of a built-in method.
#[cold]
fn describe_operator_call(message: &Message) -> Option<AdministrativeEvent> {
    let MessageKind::Call { method, .. } = &message.kind else { return None };
    let is_from_kernel = matches!(message.sender.role(), Some(Role::Kernel | Role::Account));
    describe_call(message, "refund_offer", "offer_id").filter(|_| method == "refund_offer" && !is_from_kernel)
}

impl Services {
    #[inline]
    pub fn call_escrow<T>(
        &mut self,
        context: &mut Context<'_>,
        operation: impl FnOnce(&mut Escrow, &mut dyn Host) -> T,
    ) -> T {
        operation(&mut self.escrow.escrow, &mut self.vats.create_host(&mut context.as_vat_context(), &mut self.router))
    }

    /// Runs or queues a message for the escrow.
    #[inline]
    pub fn deliver_to_escrow(&mut self, message: &mut Message, context: &mut Context<'_>) -> Result<(), StateError> {
        let is_from_ledger = message.sender.role() == Some(Role::Ledger);
        if is_from_ledger && self.router.is_ledger_native && !self.escrow.has_ledger_backlog {
            let EscrowRunner { remaining_fuel, remaining_ledger_fuel, .. } = &mut self.escrow;
            let saved_fuel = std::mem::replace(remaining_fuel, *remaining_ledger_fuel);
            let result = self.run_escrow_message(message, context);
            self.escrow.remaining_ledger_fuel = std::mem::replace(&mut self.escrow.remaining_fuel, saved_fuel);
            return result;
        }
        self.escrow.has_backlog |= self.escrow.remaining_fuel == 0 || !self.has_time();
        if self.escrow.has_backlog {
            self.escrow.has_ledger_backlog |= is_from_ledger;
            self.vats.deliver(message, &mut context.as_vat_context())
        } else {
            self.run_escrow_message(message, context)
        }
    }

    #[inline]
    fn run_escrow_message(&mut self, message: &mut Message, context: &mut Context<'_>) -> Result<(), StateError> {
        let (sender, account) = (message.sender, message.account);
        self.escrow.message_count += 1;
        let reply_count =
            message.references.iter().filter(|reference| matches!(reference, Reference::Reply(_))).count();
        self.escrow.remaining_fuel = self.escrow.remaining_fuel.saturating_sub(REFUSAL_FUEL * (1 + reply_count as u64));
        if let MessageKind::Call { target, method, reply, is_pre_admitted, .. } = &message.kind {
            if method == ATTEST_METHOD {
                send_attestation(message.take(), CodeHash::default(), false, &mut self.router);
                return Ok(());
            }
            let reply = reply.filter(|_| !is_pre_admitted);
            let result = check_restriction(target, method, self.vats.get_time(context.clock)).and_then(|()| {
                reply.map_or(Ok(()), |reply| {
                    self.router.admit_turn(message, account, reply).map_err(create_overload_refusal)
                })
            });
            if let Err(refusal) = result {
                self.router.refuse_message(message.take(), &refusal);
                return Ok(());
            }
        }
        if let MessageKind::Call { target, .. } = &mut message.kind
            && let Some(generation) = find_inspection_generation(target.object_id)
        {
            if generation < context.runtime.admin_token.generation {
                let reason = "the administrator token was rotated; call get_escrow again";
                self.router.refuse_message(message.take(), &Refusal::new(Status::Retired, reason));
                return Ok(());
            }
            target.object_id = ESCROW_INSPECTION_OBJECT;
            self.escrow.events.extend(describe_operator_call(message));
        }
        let fuel = self.call_escrow(context, |escrow, host| escrow.handle_message(message, host))?;
        self.forward_escrow_cut(context)?;
        self.escrow.remaining_fuel = self.escrow.remaining_fuel.saturating_sub(fuel);
        self.escrow.fuel_used += fuel;
        // A small proposal can name large offers. Its sender has prepaid an ordinary one.
        if sender.role() == Some(Role::Contract) {
            let cost = get_fuel_cost(fuel).saturating_sub(PREPAID_COST);
            if !cost.is_zero() {
                self.vats.charge_cost(
                    Payer(account, WorkKind::Turns),
                    cost,
                    Credit::NONE,
                    &mut context.as_vat_context(),
                );
            }
        }
        Ok(())
    }

    /// Gives the escrow a slice: for its queued messages, for those that arrive until the next slice, and for refunds.
    pub fn run_escrow(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        if self.vats.has_wasm_escrow() {
            return Ok(());
        }
        let slice_fuel = context.runtime.options.vats.slice_fuel;
        self.escrow.remaining_fuel = slice_fuel.saturating_mul(2).max(1);
        self.escrow.remaining_ledger_fuel = slice_fuel.max(1);
        self.vats.work_meter_mut().start_phase();
        while self.escrow.has_backlog && self.escrow.remaining_fuel > 0 {
            let Some(message) = &mut self.vats.pop_service_message(self.escrow.escrow.id(), context.state)? else {
                (self.escrow.has_backlog, self.escrow.has_ledger_backlog) = (false, false);
                break;
            };
            self.start_delivery(message.sender.shard(), message);
            self.run_escrow_message(message, context)?;
            self.vats.finish_step(&mut context.runtime.vats);
            if !self.can_drain_inbox() {
                break;
            }
        }
        if self.vats.is_paused() {
            return Ok(());
        }
        self.start_background_phase();
        self.call_escrow(context, |escrow, host| escrow.run_step(slice_fuel, host))
    }

    /// Starts to refund the offers to a deleted contract, or to a session that has ended.
    pub fn refund_agent_offers(&mut self, agent: VatId, context: &mut Context<'_>) {
        self.call_escrow(context, |escrow, host| {
            escrow.handle_deleted_agent(agent, |key| host.put_value(key, Default::default()))
        });
    }
}
