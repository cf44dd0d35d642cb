//! Runs the shard's [`Escrow`], which is native code.
//!
//! A message runs when it is delivered, so an offer reaches its agent, and a decision its offers, within one batch. Only past
//! a slice's budget, or during a [conversion](super::escrow_conversion), do messages wait in the escrow's inbox.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_escrow::{AgentState, Escrow, Host};
use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::message::{Expiry, Message, MessageKind, Reference, ShardTime};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{AccountId, CodeHash, Role, ShardId, Status, Timestamp, VatId, tables};

use crate::flow_control::{EXPIRY_ACCOUNT, Flow, create_overload_refusal};
use crate::object_ids::{ESCROW_INSPECTION_OBJECT, find_inspection_generation};
use crate::overlay::StateOverlay;
use crate::vats::scheduling::dispatch::{check_restriction, send_attestation};
use crate::vats::scheduling::fuel_limiter::{SHORT_TURN_FUEL, TurnCost};
use crate::vats::state::accounts::Accounts;
use crate::vats::state::keys::get_vat_key;
use crate::vats::state::vat::VatRecord;
use crate::vats::{MessageSink, Refusal, Shared, VatContext, Vats, refuse_message};

/// What each right to reply in a message takes from the slice. It exceeds the size of the longest refusal.
const REFUSAL_FUEL: u64 = 2_500;

/// The escrow, and the state of its scheduling.
pub struct EscrowRunner {
    pub escrow: Escrow,
    /// Whether the shard still has the Wasm escrow of version 0.1.0.
    pub is_converting: bool,
    /// Whether the inbox may hold messages. New ones then queue behind them.
    pub has_backlog: bool,
    /// What messages may still use before the next slice.
    remaining_fuel: u64,
    /// Whether [`Escrow::run_step`] is running, whose only messages to ledgers are the refunds of expired offers.
    is_expiring: bool,
    message_count: u64,
    fuel_used: u64,
}

impl EscrowRunner {
    pub fn open(shard: ShardId, context: &mut VatContext) -> Result<Self, StateError> {
        let escrow = Escrow::open(shard, context.runtime.options.max_resident_offer_count, context.state)?;
        let is_converting = context.state.read_value(get_vat_key(tables::VAT_RECORDS, escrow.id()))?.is_some();
        Ok(Self {
            escrow,
            is_converting,
            has_backlog: false,
            remaining_fuel: 1,
            is_expiring: false,
            message_count: 0,
            fuel_used: 0,
        })
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        status.metrics.add(Metric::OpenOffers, self.escrow.open_offer_count());
        status.metrics.add(Metric::EscrowMessagesTotal, self.message_count);
        status.metrics.add(Metric::EscrowFuelTotal, self.fuel_used);
    }
}

struct EscrowHost<'a> {
    id: VatId,
    time: &'a ShardTime,
    steady_time_us: u64,
    max_clock_lag_us: u64,
    overlay: &'a mut StateOverlay,
    accounts: &'a mut Accounts,
    state: &'a mut dyn StateReader,
    sink: &'a mut dyn MessageSink,
    is_expiring: bool,
}

impl Host for EscrowHost<'_> {
    fn get_time_us(&self) -> u64 {
        self.time.time_us
    }

    fn has_expired(&self, expiry: &Expiry) -> bool {
        expiry.has_passed(self.time)
    }

    fn get_max_clock_lag_us(&self) -> u64 {
        self.max_clock_lag_us
    }

    fn get_steady_time_us(&self) -> u64 {
        self.steady_time_us
    }

    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.overlay.read_bytes(self.state, key)
    }

    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError> {
        self.overlay.scan_bytes(self.state, range, limit)
    }

    fn put_value(&mut self, key: StateKey, value: Bytes) {
        self.overlay.put_bytes(key, value);
    }

    fn delete_value(&mut self, key: StateKey) {
        self.overlay.delete(key);
    }

    fn get_offer_quota(&mut self, account: AccountId) -> Result<u64, StateError> {
        self.accounts.load_account(account, self.state)?;
        Ok(self.accounts.get_quotas(account).max_open_offers)
    }

    fn get_agent_state(&mut self, agent: VatId) -> Result<AgentState, StateError> {
        if agent.role() == Some(Role::Session) {
            // A session is committed before its objects reach a ledger, and one that is ending starts its own refunds.
            let record = self.state.read_value(tables::create_key(tables::SESSIONS, agent.index()))?;
            return Ok(if record.is_some() { AgentState::Running } else { AgentState::Deleted });
        }
        Ok(match self.overlay.read_record::<VatRecord>(self.state, get_vat_key(tables::VAT_RECORDS, agent))? {
            Some(record) if record.is_suspended => AgentState::Suspended,
            Some(_) => AgentState::Running,
            None => AgentState::Deleted,
        })
    }

    fn can_call_agent(&mut self, account: AccountId, agent: VatId) -> bool {
        self.sink.admit_call(self.id, Flow { target: agent, account }, false).is_ok()
    }

    fn send_message(&mut self, message: Message) {
        if self.is_expiring && message.receiver().role() == Some(Role::Ledger) {
            self.sink.send_expiry_refund(message);
        } else {
            self.sink.send(message);
        }
    }

    fn create_refusals(&self, message: &Message, status: Status, reason: &str) -> Vec<Message> {
        let mut replies = Vec::new();
        refuse_message(message.clone(), &Refusal::new(status, reason), |reply| replies.push(reply));
        replies
    }

    fn should_postpone_expiries(&mut self, account: AccountId) -> bool {
        [account, EXPIRY_ACCOUNT].iter().any(|&account| self.sink.find_overdrawn_flow(account, Role::Ledger).is_some())
    }
}

impl Shared {
    #[inline]
    pub fn call_escrow<T>(
        &mut self,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
        operation: impl FnOnce(&mut Escrow, &mut dyn Host) -> T,
    ) -> T {
        self.clock.update_time(context.clock);
        let (escrow, time) = (&mut self.escrow.escrow, self.clock.time());
        let (id, overlay, accounts) = (escrow.id(), &mut self.overlay, &mut self.accounts);
        let is_expiring = self.escrow.is_expiring;
        let steady_time_us = self.clock.get_steady_time_us();
        operation(
            escrow,
            &mut EscrowHost {
                is_expiring,
                id,
                time,
                steady_time_us,
                max_clock_lag_us: context.runtime.max_clock_lag_us,
                overlay,
                accounts,
                state: context.state,
                sink,
            },
        )
    }

    #[inline]
    fn run_escrow_message(
        &mut self,
        mut message: Message,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        let (sender, account) = (message.sender, message.account);
        self.escrow.message_count += 1;
        let reply_count =
            message.references.iter().filter(|reference| matches!(reference, Reference::Reply(_))).count();
        self.escrow.remaining_fuel = self.escrow.remaining_fuel.saturating_sub(REFUSAL_FUEL * (1 + reply_count as u64));
        if let MessageKind::Call { target, method, reply, is_pre_admitted, .. } = &message.kind {
            if method == ATTEST_METHOD {
                send_attestation(message, CodeHash::default(), false, sink);
                return Ok(());
            }
            let reply = reply.filter(|_| !is_pre_admitted);
            self.clock.update_time(context.clock);
            let result = check_restriction(target, method, self.clock.time()).and_then(|()| {
                reply.map_or(Ok(()), |reply| sink.admit_turn(&message, account, reply).map_err(create_overload_refusal))
            });
            if let Err(refusal) = result {
                refuse_message(message, &refusal, |reply| sink.send(reply));
                return Ok(());
            }
        }
        if let MessageKind::Call { target, .. } = &mut message.kind
            && let Some(generation) = find_inspection_generation(target.object_id)
        {
            if generation < context.runtime.admin_token_generation {
                let reason = "the administrator token was rotated; call get_escrow again";
                refuse_message(message, &Refusal::new(Status::Retired, reason), |reply| sink.send(reply));
                return Ok(());
            }
            target.object_id = ESCROW_INSPECTION_OBJECT;
        }
        let fuel = self.call_escrow(context, sink, |escrow, host| escrow.handle_message(message, host))?;
        self.escrow.remaining_fuel = self.escrow.remaining_fuel.saturating_sub(fuel);
        self.escrow.fuel_used += fuel;
        // A small proposal can name large offers. What a contract pays for sending it covers a short turn.
        if fuel > SHORT_TURN_FUEL && sender.role() == Some(Role::Contract) {
            self.accounts.load_account(account, context.state)?;
            let fuel_per_second = self.accounts.get_quotas(account).fuel_per_second;
            context.runtime.fuel_limiter.charge_turn(
                account,
                TurnCost::from_fuel(fuel),
                fuel_per_second,
                context.clock.now,
            );
        }
        Ok(())
    }

    pub fn refund_agent_offers(&mut self, agent: VatId) {
        self.escrow.escrow.handle_deleted_agent(agent, |key| self.overlay.put_bytes(key, Bytes::new()));
    }

    /// Returns when [`Vats::run_escrow`] next has work.
    pub fn get_escrow_deadline(&self) -> Timestamp {
        match self.escrow.escrow.next_deadline_us() {
            _ if self.escrow.is_converting => Timestamp::MAX,
            _ if self.escrow.has_backlog => Timestamp::ZERO,
            deadline_us => deadline_us.map_or(Timestamp::MAX, |deadline_us| self.clock.estimate_timestamp(deadline_us)),
        }
    }
}

impl Vats {
    /// Runs or queues a message for the escrow. What `sink` receives belongs to the next batch.
    #[inline]
    pub fn deliver_to_escrow(
        &mut self,
        message: Message,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        let runner = &mut self.shared.escrow;
        runner.has_backlog |= runner.remaining_fuel == 0;
        if runner.has_backlog {
            self.deliver(message, context)
        } else {
            self.shared.run_escrow_message(message, context, sink)
        }
    }

    /// Gives the escrow a slice: for its queued messages, for those that arrive until the next slice, and for refunds.
    pub fn run_escrow(&mut self, context: &mut VatContext, sink: &mut dyn MessageSink) -> Result<(), StateError> {
        if self.shared.escrow.is_converting {
            return Ok(());
        }
        let slice_fuel = context.runtime.options.slice_fuel;
        self.shared.escrow.remaining_fuel = slice_fuel.saturating_mul(2).max(1);
        if self.shared.escrow.has_backlog {
            self.run_escrow_backlog(context, sink)?;
        }
        self.shared.escrow.is_expiring = true;
        let result = self.shared.call_escrow(context, sink, |escrow, host| escrow.run_step(slice_fuel, host));
        self.shared.escrow.is_expiring = false;
        result
    }

    #[cold]
    fn run_escrow_backlog(&mut self, context: &mut VatContext, sink: &mut dyn MessageSink) -> Result<(), StateError> {
        let shared = &mut self.shared;
        if let Some(vat) = self.table.get_mut(&shared.escrow.escrow.id()) {
            while let Some((message, source)) = shared.find_next_message(vat, context.state)? {
                shared.consume_message(vat, source, message.account);
                shared.run_escrow_message(message, context, sink)?;
                if shared.escrow.remaining_fuel == 0 {
                    return Ok(());
                }
            }
        }
        shared.escrow.has_backlog = false;
        Ok(())
    }

    /// Starts to refund the offers to a session that has ended.
    pub fn refund_agent_offers(&mut self, agent: VatId) {
        self.shared.refund_agent_offers(agent);
    }

    pub fn is_converting_escrow(&self) -> bool {
        self.shared.escrow.is_converting
    }
}
