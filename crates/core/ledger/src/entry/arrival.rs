//! Takes a new call, and *holds* it until it can be submitted.
//!
//! A call is held behind a setting or a query of its caller, while its purse is unknown because it came through another shard's
//! spending facet, while its flow exceeds its window, and behind a held call that may name one of its purses. A held call has had no
//! effect anywhere.

use std::sync::Arc;

use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{ShardId, Status};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{
    Failure, Flow, Refusal, RefusalRule, WINDOW_OVERHEAD_BYTES, check_restriction, create_overload_refusal,
    refuse_message,
};

use super::{EntryCall, KeyCheck, Lane, Phase, get_caller_key, get_key_lane, is_barrier};
use crate::call::{Call, Method, Order, Placement, Query, Route, Setting, Withdrawal};
use crate::call_limits::check_weight;
use crate::call_times::take_stamp_us;
use crate::decoding::CallDecoder;
use crate::ids::{HoldKey, LedgerObject, Owner, PurseKey, get_service_vat};
use crate::lanes::Slot;
use crate::messages::{Debit, Mode, PeerMessage, StepRequest};
use crate::methods::{MAX_CANCELLED_OFFER_COUNT, create_cancel_receipt};
use crate::operation::{Answer, Operation, convert_error};
use crate::steps::{Attempt, Reservation, StepId};

/// How long a cancel, a setting or a query waits for calls that do not advance, and how long the last two delay later calls.
pub const MAX_ORDER_WAIT_US: u64 = 3_000_000;
const POLL_INTERVAL_US: u64 = 1_000;
const MAX_CACHED_FACET_COUNT: usize = 1 << 16;

/// Returns the flow that the call's first message to another service counts against.
#[inline]
fn get_flow(call: &Call, route: &Route, own_shard: ShardId) -> Option<Flow> {
    let mut shards = [route.shard].into_iter().chain(route.destination.map(PurseKey::shard));
    Some(Flow { target: get_service_vat(shards.find(|&shard| shard != own_shard)?), account: call.owner.account })
}

impl Operation<'_> {
    /// Handles a call of a ledger's object from a vat, a session or a built-in object of this shard.
    #[inline]
    pub fn handle_call(&mut self, message: &mut Message, token: u64, is_converted: bool) -> Result<(), StateError> {
        let stamp_us = take_stamp_us(message);
        match self.decode_call(message, token) {
            Ok(mut call) => {
                self.date_key(&mut call, stamp_us)?;
                self.enter_call(Call { is_converted, ..call })
            }
            Err(failure) => {
                refuse_message(message.take(), &failure.into_refusal()?, |reply| self.host.send_message(reply));
                Ok(())
            }
        }
    }

    /// Fails for what the kernel refuses before any vat's turn.
    #[inline]
    fn decode_call(&mut self, message: &Message, token: u64) -> Result<Call, Failure> {
        let MessageKind::Call { target: reference, method, reply, .. } = &message.kind else {
            return Err(Failure::new_invalid_argument("a ledger requests no reply"));
        };
        check_restriction(reference, method, self.host.get_time())?;
        if message.references.iter().any(|reference| matches!(reference, Reference::Reply(_))) {
            return Err(Failure::new_invalid_argument("a ledger takes no right to reply as an argument"));
        }
        let target = LedgerObject::parse(reference.vat, reference.object_id)
            .ok_or_else(|| Refusal::new(Status::Forbidden, "the caller cannot use this object of the ledger"))?;
        let token_generation = match target {
            LedgerObject::ListedAuditor(generation) => Some(generation),
            LedgerObject::SharedAuditor => (message.account == OPERATOR_ACCOUNT).then_some(0),
            _ => None,
        };
        if token_generation.is_some_and(|generation| generation < self.host.get_admin_token_generation()) {
            let reason = "the administrator token was rotated; call list_ledgers again";
            return Err(Failure::new_refusal(Status::Retired, reason));
        }
        let (caller, ledger) = (message.sender, reference.vat.get_ledger_vat());
        let (mut method, error) = CallDecoder::new(message, ledger, self.host.get_time()).decode_method(target, method);
        crate::expiring_facets::attach_expiry(&mut method, reference, self.host);
        if let Method::CreatePurse(placement) | Method::Withdraw(Withdrawal { placement, .. }) = &mut method
            && *placement == Placement::CallerShard
            && !self.service.store.has_free_row(message.account, self.host)?
        {
            // All accounts share the rows. The choice rotates, so that a retry avoids another full shard.
            let offset = self.service.allocate_number() % u64::from(self.host.get_shard_count() - 1).max(1);
            *placement =
                Placement::Substitute(ShardId((self.shard().0 + offset as u32) % self.host.get_shard_count() + 1));
        }
        let owner = Owner { account: message.account, token };
        let argument_error = error.map(|error| convert_error(error).into());
        Ok(Call { caller, owner, reply: *reply, ledger, target, method, argument_error, is_converted: false })
    }

    #[inline]
    fn enter_call(&mut self, mut call: Call) -> Result<(), StateError> {
        let (mut route, shard) = (call.get_route(), self.shard());
        if matches!(call.method, Method::CreatePurse(_)) && self.find_settings(call.ledger)?.is_some() {
            route.shard = shard;
        }
        if route.shard.0 > self.host.get_shard_count()
            && (call.get_order() == Order::Privileged || call.is_enforcement())
        {
            let refusal = Refusal::new(Status::InvalidArgument, format!("shard {} does not exist", route.shard));
            self.send_answer(&call, Err(refusal));
            return Ok(());
        }
        if call.get_order() == Order::Privileged {
            let (number, account) = (self.service.allocate_number(), call.owner.account);
            let request = StepRequest::Submit { call: Arc::new(call), mode: Mode::Overtake, follows_approval: false };
            self.send_peer(route.shard, account, PeerMessage::Step(number, request));
            return Ok(());
        }
        let mut is_facet_resolved = true;
        if let Some(facet) = call.get_spending_facet() {
            let purse = match route.shard == shard {
                true => Some(self.find_facet_purse(facet)?),
                false => self.service.entry.facet_purses.get(&facet).copied(),
            };
            (route.source, is_facet_resolved) = (purse.or(route.source), purse.is_some());
        }
        let counts = self.service.entry.get_counts(&call);
        let is_unobstructed = counts.obstacle_count == 0
            && is_facet_resolved
            && !is_barrier(&call)
            && !self.must_postpone(&call, &route, None);
        let defers_check = self.service.entry.must_defer_check(&call, &route)
            && (self.host.get_format_version() >= FORMAT_VERSION_5
                || self.service.entry.follows_destination_call(&call, u64::MAX));
        if is_unobstructed
            && !defers_check
            && route.shard == shard
            && (counts.call_count == 0 || self.has_empty_lanes(&call, &route))
        {
            let quota = match call.may_credit_other_shard(&route).then(|| self.check_entry_quota(&call)) {
                Some(Err(failure)) => failure.into_refusal().map(|_| None)?,
                result => result.and_then(Result::ok),
            };
            let step = quota.map(|_| StepId { entry: shard, number: self.service.allocate_number() });
            match (self.run_without_step(&call, &route, step)?, step) {
                (Attempt::Ended, _) => return Ok(()),
                (Attempt::Reserved(reservation, debit), Some(step)) => {
                    self.service.entry.record_quota(call.owner.account, quota);
                    self.send_first_credit(step, call, route, (reservation, debit));
                    return Ok(());
                }
                _ => {}
            }
        }
        if !is_unobstructed && self.service.entry.is_cancel_flood(&call) {
            self.host.get_admission().count_refusal(call.owner.account, RefusalRule::CancelFlood);
            self.send_answer(&call, Err(create_overload_refusal(RefusalRule::CancelFlood.to_cause())));
            return Ok(());
        }
        match self.check_entry_quota(&call) {
            Ok(quota) => self.service.entry.record_quota(call.owner.account, Some(quota)),
            Err(failure) => {
                self.send_answer(&call, Err(failure.into_refusal()?));
                return Ok(());
            }
        }
        if defers_check {
            self.defer_check(&mut call);
        }
        let (number, arrival_time_us) = (self.service.allocate_number(), self.host.get_steady_time_us());
        self.plan_destination_check(&mut call, route.shard, number)?;
        let slot = self.service.entry.insert_call(EntryCall {
            number,
            route,
            is_facet_resolved,
            phase: Phase::Held,
            key_check: if call.needs_mint_check() { KeyCheck::Unsent } else { KeyCheck::Passed },
            awaits_verdict: false,
            arrival_time_us,
            deadline_us: call.can_overtake().then_some(arrival_time_us + MAX_ORDER_WAIT_US),
            call: Arc::new(call),
            reservation: None,
            same_source_number: 0,
        });
        if is_unobstructed {
            self.submit_call(slot);
        } else {
            self.service.entry.enter_held_lanes(slot);
            self.advance_held_call(slot);
        }
        Ok(())
    }

    /// Records a transfer that has reserved its debit on this shard at once, and sends its credit, which no earlier call precedes.
    fn send_first_credit(
        &mut self,
        step: StepId,
        call: Call,
        route: Route,
        (reservation, debit): (Reservation, Debit),
    ) {
        let (call, number, shard) = (Arc::new(call), step.number, debit.shard);
        self.service.steps.insert_reservation((step, number), call.clone(), reservation.clone(), true);
        let slot = self.service.entry.insert_call(EntryCall {
            number,
            call: call.clone(),
            route,
            is_facet_resolved: true,
            phase: Phase::CreditSent(shard),
            key_check: KeyCheck::Passed,
            awaits_verdict: false,
            arrival_time_us: self.host.get_steady_time_us(),
            deadline_us: None,
            reservation: Some(reservation),
            same_source_number: 0,
        });
        self.service.entry.enter_submitted_lanes(slot);
        self.send_peer(shard, call.owner.account, PeerMessage::Credit(number, call, debit));
    }

    fn has_empty_lanes(&self, call: &Call, route: &Route) -> bool {
        let mut lanes = route.iterate_purses().map(|purse| Lane::Purse(call.caller, purse)).chain(get_key_lane(call));
        lanes.all(|lane| self.service.entry.lanes.is_empty(lane))
    }

    /// Returns the account's `max_pending_calls`.
    fn check_entry_quota(&mut self, call: &Call) -> Result<u64, Failure> {
        let entry = &self.service.entry;
        let get_usage = |owner| entry.usages.get(&owner).map_or(0, |usage| usage.weight);
        check_weight(call, get_usage, entry.calls.get_load(), self.host)
    }

    /// Returns whether a call must wait for its flow, or for earlier calls that do.
    #[inline]
    fn must_postpone(&mut self, call: &Call, route: &Route, slot: Option<Slot>) -> bool {
        let Some(flow) = get_flow(call, route, self.shard()) else { return false };
        let entry = &self.service.entry;
        let first_slot =
            entry.postponed_flows.first_key_value().and_then(|_| entry.lanes.get_first(Lane::Postponed(flow)));
        first_slot.is_some_and(|first_slot| Some(first_slot) != slot) || self.host.get_admission().exceeds_window(flow)
    }

    /// Submits a held call, if nothing holds it any more.
    pub(super) fn advance_held_call(&mut self, slot: Slot) {
        let EntryCall { ref call, route, is_facet_resolved, .. } = *self.service.entry.get_call(slot);
        let call = call.clone();
        if let Some(facet) = call.get_spending_facet().filter(|_| !is_facet_resolved) {
            if self.service.entry.lanes.is_empty(Lane::Facet(facet)) {
                self.send_peer(route.shard, call.owner.account, PeerMessage::ResolveFacet(facet));
            }
            return self.service.entry.lanes.push(Lane::Facet(facet), slot);
        }
        if is_barrier(&call) {
            return self.advance_barrier(slot);
        }
        if self.follows_obstacle(slot) || self.follows_held_call(slot) {
            return;
        }
        match get_flow(&call, &route, self.shard()) {
            Some(flow) if self.must_postpone(&call, &route, Some(slot)) => {
                let entry = &mut self.service.entry;
                entry.lanes.push(Lane::Postponed(flow), slot);
                entry.postponed_flows.entry(flow).or_insert(self.host.get_steady_time_us());
            }
            _ => {
                let (entry, now_us) = (&mut self.service.entry, self.host.get_steady_time_us());
                if let Some(refusal) = entry.get_call(slot).check_key_age(now_us) {
                    entry.remove_call(slot, now_us);
                    return self.send_answer(&call, Err(refusal));
                }
                entry.leave_lanes(slot, |lane| !matches!(lane, Lane::All(_)) && !lane.has_observers());
                self.submit_call(slot);
            }
        }
    }

    /// Returns whether an earlier setting or query has not ended, or an earlier call has an unknown purse on a shard of this one.
    fn follows_obstacle(&self, slot: Slot) -> bool {
        let entry = &self.service.entry;
        let EntryCall { number, call, route, .. } = entry.get_call(slot);
        let caller = get_caller_key(call);
        let lanes = route.iterate_purses().map(|purse| Lane::Unresolved(caller, purse.shard()));
        let mut first_slots = lanes.chain([Lane::Barriers(caller)]).filter_map(|lane| entry.lanes.get_first(lane));
        first_slots.any(|first_slot| entry.get_call(first_slot).number < *number)
    }

    /// Returns whether an earlier held call may name one of the purses of this one.
    fn follows_held_call(&self, slot: Slot) -> bool {
        let lanes = &self.service.entry.lanes;
        lanes.iterate_neighbors(slot).any(|(lane, previous, _)| match lane {
            Lane::HeldPurse(..) => previous.is_some(),
            Lane::HeldShard(caller, shard) => {
                previous.is_some() && lanes.contains(Lane::Unresolved(caller, shard), slot)
            }
            _ => false,
        })
    }

    /// Starts a setting or a query whose turn has come. Behind a verdict, a query is parked at the home, which knows whether its
    /// caller is the policy and must overtake.
    pub(super) fn advance_barrier(&mut self, slot: Slot) {
        if self.may_start_barrier(slot) {
            return self.submit_barrier(slot);
        }
        let entry = &mut self.service.entry;
        let EntryCall { ref call, ref phase, .. } = *entry.get_call(slot);
        let (call, lane) = (call.clone(), Lane::Barriers(get_caller_key(call)));
        let previous = entry.lanes.get_previous(lane, slot).map(|previous| entry.get_call(previous));
        if matches!(phase, Phase::Held)
            && call.get_order() == Order::Query
            && entry.get_counts(&call).verdict_count > 0
            && previous.is_none_or(|previous| matches!(previous.phase, Phase::Parked))
        {
            entry.set_phase(slot, Phase::Parked);
            entry.ready_slots.extend(entry.lanes.get_next(lane, slot));
            self.send_step_request(slot, StepRequest::Submit { call, mode: Mode::Park, follows_approval: true });
        }
    }

    fn may_start_barrier(&self, slot: Slot) -> bool {
        let entry = &self.service.entry;
        let call = &entry.get_call(slot).call;
        let Some(previous) = entry.lanes.get_previous(Lane::All(get_caller_key(call)), slot) else { return true };
        let previous = entry.get_call(previous);
        // The home runs them in the order of their arrival. Only `replace_policy` can wait there.
        previous.call.get_order() == call.get_order()
            && !matches!(previous.phase, Phase::Held | Phase::Parked)
            && !matches!(previous.call.method, Method::Configure(Setting::Policy(_)))
    }

    fn submit_barrier(&mut self, slot: Slot) {
        let deadline_us = self.host.get_steady_time_us() + MAX_ORDER_WAIT_US;
        self.service.entry.modify_call(slot, |record| record.deadline_us = Some(deadline_us));
        if matches!(self.service.entry.get_call(slot).phase, Phase::Parked) {
            self.service.entry.set_phase(slot, Phase::Sent);
            self.send_step_request(slot, StepRequest::Start(Mode::Execute));
        } else {
            self.submit_call(slot);
        }
        let entry = &mut self.service.entry;
        let call = &entry.get_call(slot).call;
        // It waits for a round of the whole cluster, and is meant to run beside payments.
        if matches!(call.method, Method::Query(Query::Audit { .. })) {
            return entry.detach_call(slot);
        }
        entry.ready_slots.extend(entry.lanes.get_next(Lane::All(get_caller_key(call)), slot));
    }

    pub fn handle_resolved_facet(&mut self, facet: PurseKey, purse: PurseKey) {
        let entry = &mut self.service.entry;
        if entry.facet_purses.len() >= MAX_CACHED_FACET_COUNT {
            entry.facet_purses.clear();
        }
        entry.facet_purses.insert(facet, purse);
        while let Some(slot) = entry.lanes.get_first(Lane::Facet(facet)) {
            entry.lanes.remove(slot, |lane| lane == Lane::Facet(facet), |_, _| {});
            entry.modify_call(slot, |record| (record.route.source, record.is_facet_resolved) = (Some(purse), true));
            entry.ready_slots.push_back(slot);
        }
    }

    /// Wakes the calls whose flows may have space again, and handles the deadlines that have passed.
    pub fn run_entry_timers(&mut self, max_fuel: u64) {
        let (now_us, entry) = (self.host.get_steady_time_us(), &mut self.service.entry);
        if entry.poll_time_us <= now_us {
            entry.poll_time_us = now_us + POLL_INTERVAL_US;
            entry.postponements_us.clear();
            entry.postponed_flows.retain(|&flow, &mut start_time_us| {
                let Some(slot) = entry.lanes.get_first(Lane::Postponed(flow)) else { return false };
                // A call may have waited for an outage before, which is no overload.
                let arrival_time_us = entry.calls.get(slot).map_or(now_us, |record| record.arrival_time_us);
                let wait_us = entry.postponements_us.entry(flow.account).or_default();
                *wait_us = now_us.saturating_sub(arrival_time_us.max(start_time_us)).max(*wait_us);
                // Most of the flow's calls wait behind earlier calls of their purses, so their number is unknown.
                self.host.get_admission().record_backlog(flow, WINDOW_OVERHEAD_BYTES);
                entry.ready_slots.push_back(slot);
                true
            });
        }
        while let Some(&(deadline_us, slot)) = self.service.entry.deadlines.first()
            && deadline_us <= now_us
            && self.fuel_used < max_fuel
        {
            self.charge_transition();
            self.handle_deadline(slot, now_us);
            if !self.start_measurement(None) {
                break;
            }
        }
        self.expire_early_debits(max_fuel);
    }

    /// Lets a call that [can overtake](Call::can_overtake) do so, unless its caller's earlier calls still advance.
    fn handle_deadline(&mut self, slot: Slot, now_us: u64) {
        let entry = &self.service.entry;
        let EntryCall { number, ref call, route, ref phase, is_facet_resolved, .. } = *entry.get_call(slot);
        let (call, is_held) = (call.clone(), matches!(phase, Phase::Held));
        if matches!(phase, Phase::DeferredCheck { .. }) {
            self.service.entry.modify_call(slot, |record| record.deadline_us = None);
            return self.advance_deferred_check(slot);
        }
        if is_barrier(&call) && !matches!(phase, Phase::Held | Phase::Parked) {
            return self.service.entry.detach_call(slot);
        }
        // A policy chooses the pace of its verdicts, so they do not count as progress for a cancel.
        let counts = entry.get_counts(&call);
        let ignores_progress = counts.verdict_count > 0 && !is_barrier(&call);
        let mut deadline_us = if ignores_progress { now_us } else { counts.progress_time_us + MAX_ORDER_WAIT_US };
        if deadline_us <= now_us
            && is_held
            && (!is_facet_resolved || self.follows_obstacle(slot) || !self.cancel_held_offers(slot))
        {
            deadline_us = now_us + MAX_ORDER_WAIT_US / 3;
        }
        if deadline_us > now_us {
            return self.service.entry.modify_call(slot, |record| record.deadline_us = Some(deadline_us));
        }
        if is_barrier(&call) {
            return self.submit_barrier(slot);
        }
        let (account, mode) = (call.owner.account, Mode::Overtake);
        let request = match is_held {
            true => StepRequest::Submit { call, mode, follows_approval: false },
            false => StepRequest::Start(mode),
        };
        self.send_peer(route.shard, account, PeerMessage::Step(number, request));
        self.service.entry.detach_call(slot);
    }

    /// Ends the earlier offers that the call in `slot` cancels, and that its purse's shard does not know yet. Returns false if the
    /// call must wait for some of them: they are many, or they only wait for the same flow.
    fn cancel_held_offers(&mut self, slot: Slot) -> bool {
        let entry = &self.service.entry;
        let EntryCall { number, ref call, route, .. } = *entry.get_call(slot);
        let (&Method::CancelOffer { offer_key }, Some(purse)) = (&call.method, route.source) else { return true };
        let [first, end] = [0, number].map(|number| (call.caller, HoldKey { purse, offer_key }, number));
        let (facet, flow) = (call.get_spending_facet(), get_flow(call, &route, self.shard()));
        if flow.is_some_and(|flow| self.host.get_admission().exceeds_window(flow)) {
            return entry.held_offers.range(first..end).next().is_none();
        }
        let offers = entry.held_offers.range(first..end).take(MAX_CANCELLED_OFFER_COUNT);
        let slots = Vec::from_iter(offers.map(|(.., number)| entry.slots_by_number[number]));
        for &slot in &slots {
            self.charge_transition();
            let offer = self.service.entry.get_call(slot).call.clone();
            if facet.is_none_or(|facet| offer.get_spending_facet() == Some(facet)) {
                self.service.entry.remove_call(slot, self.host.get_steady_time_us());
                let error = offer.argument_error.as_ref().map(|error| error.to_refusal());
                self.send_answer(
                    &offer,
                    error.map_or_else(|| Ok(Answer::from_value(&create_cancel_receipt(&offer))), Err),
                );
            }
        }
        slots.len() < MAX_CANCELLED_OFFER_COUNT
    }
}
