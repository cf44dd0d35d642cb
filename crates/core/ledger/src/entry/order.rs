//! Decides when the step of a submitted call starts, and when its credit leaves.
//!
//! **Rule 1.** A step executes once each earlier call of its caller that names one of its purses has ended, has sent its credit, or
//! is ordered before it by the step's shard. That shard orders two executing steps that have one source, or that both name the purse
//! there. A credit leaves once each such call has ended or sent its credit.
//!
//! **Early debits.** Rule 1 alone gives a chain of transfers between different shards one round trip each. So a transfer may *try*
//! its debit while those earlier calls are all certain to advance without waiting for a reservation. If one of them stops being so,
//! the debit is released. No reservation therefore ever waits for another, and the waits have no cycle.
//!
//! A call's phase implies that of all earlier calls in its lanes, so each decision looks only at its predecessors.

use crate::ids::get_service_vat;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{ShardId, VatId};
use kenvat_shard_state::Flow;

use super::{EntryCall, KeyCheck, Lane, Phase, get_caller_key, is_barrier};
use crate::call::{Method, TransferKind};
use crate::ids::PurseKey;
use crate::lanes::Slot;
use crate::messages::{CreditResult, Debit, Mode, PeerMessage, Revocation, StepRequest, StepResult};
use crate::operation::Operation;
use crate::repair::RepairMessage;

/// Bounds the debits that one refusal makes a caller release.
const MAX_EARLY_DEBIT_COUNT: u32 = 256;

impl EntryCall {
    /// Returns whether the shard of this call's step runs it before that of `later`, which also names `purse`.
    fn is_ordered_before(&self, later: &Self, purse: PurseKey) -> bool {
        let is_executing = matches!(self.phase, Phase::Sent | Phase::Blocked | Phase::Reserved { is_early: false, .. });
        let are_at_purse = self.route.shard == purse.shard() && later.route.shard == purse.shard();
        is_executing && (are_at_purse || self.route.source == later.route.source)
    }

    fn is_issue(&self) -> bool {
        matches!(&self.call.method, Method::Transfer(transfer) if transfer.kind == TransferKind::Issue)
    }
}

/// The credit of more items waits for its flow's window.
const MAX_PROMPT_ITEM_COUNT: usize = 16;

impl Operation<'_> {
    /// Sends a call to the shard of its step, which starts at once if it may.
    pub(super) fn submit_call(&mut self, slot: Slot) {
        let entry = &mut self.service.entry;
        entry.enter_submitted_lanes(slot);
        let call = entry.get_call(slot).call.clone();
        let follows_approval = entry.get_counts(&call).approvable_count > 0;
        entry.set_phase(slot, Phase::Parked);
        let mode = self.start_step(slot);
        self.send_planned_check(&call);
        self.service.entry.wake_checks(call.caller);
        let needs_guard = self.service.entry.lanes.contains(Lane::Guarding(call.caller), slot);
        self.send_step_request(slot, StepRequest::Submit { call, mode, follows_approval });
        if needs_guard {
            self.send_step_request(slot, StepRequest::Guard);
        }
    }

    pub fn advance_call(&mut self, slot: Slot) {
        if self.service.entry.calls.get(slot).is_some_and(EntryCall::is_early) {
            self.recheck_early_debit(slot);
        }
        if self.postpone_credit(slot) {
            return;
        }
        let entry = &self.service.entry;
        match entry.calls.get(slot).map(|record| &record.phase) {
            Some(Phase::Held) => self.advance_held_call(slot),
            Some(Phase::DeferredCheck { .. }) => self.advance_deferred_check(slot),
            Some(Phase::Parked) if is_barrier(&entry.get_call(slot).call) => self.advance_barrier(slot),
            Some(Phase::Parked | Phase::Refused) => match self.start_step(slot) {
                Mode::Park => {}
                mode => self.send_step_request(slot, StepRequest::Start(mode)),
            },
            Some(Phase::Reserved { debit, .. }) => {
                let is_issue = entry.get_call(slot).is_issue();
                let is_first = entry.lanes.iterate_neighbors(slot).all(|(lane, previous, _)| match lane {
                    Lane::Purse(..) => previous.is_none(),
                    Lane::MintKey(..) => previous.is_none() || is_issue,
                    _ => true,
                });
                if is_first {
                    self.send_credit(slot, debit.clone());
                }
            }
            _ => {}
        }
    }

    /// Makes the credit of many items wait for its flow's window, and returns whether it does. Such credits can be slower than their
    /// debits, and would delay all messages behind them in the channel.
    #[inline]
    fn postpone_credit(&mut self, slot: Slot) -> bool {
        let entry = &mut self.service.entry;
        let Some(EntryCall { call, phase, .. }) = entry.calls.get(slot) else { return false };
        if call.get_debit_amount().is_none_or(|amount| amount.items().len() <= MAX_PROMPT_ITEM_COUNT) {
            return false;
        }
        let flow = match phase {
            Phase::Held => return false,
            Phase::Reserved { debit, .. } if debit.shard != self.service.shard => {
                Some(Flow { target: get_service_vat(debit.shard), account: call.owner.account })
            }
            _ => None,
        };
        let flow = flow.filter(|&flow| self.host.get_admission().exceeds_window(flow));
        entry.leave_lanes(slot, |lane| matches!(lane, Lane::Postponed(other) if Some(other) != flow));
        if let Some(flow) = flow {
            entry.lanes.push(Lane::Postponed(flow), slot);
            entry.postponed_flows.entry(flow).or_insert(self.host.get_steady_time_us());
        }
        flow.is_some()
    }

    /// Returns the mode in which a parked step can start now, and records that it has.
    fn start_step(&mut self, slot: Slot) -> Mode {
        let entry = &self.service.entry;
        let record = entry.get_call(slot);
        let (mut may_execute, mut may_try) = (true, true);
        for (lane, previous, _) in entry.lanes.iterate_neighbors(slot) {
            match (lane, previous.map(|previous| entry.get_call(previous))) {
                (Lane::Purse(_, purse), Some(previous)) => {
                    may_execute &= previous.is_ordered_before(record, purse);
                    may_try &= previous.permits_early_debit();
                }
                // The mint's shard orders the keys of issues, because their steps run there.
                (Lane::MintKey(..), Some(previous)) => {
                    let has_started = !matches!(previous.phase, Phase::Parked | Phase::Refused);
                    if !(record.is_issue() && previous.is_issue() && has_started) {
                        return Mode::Park;
                    }
                }
                _ => {}
            }
        }
        if record.key_check != KeyCheck::Passed {
            self.request_key_check(slot);
            return Mode::Park;
        }
        let (mode, phase) = if may_execute {
            (Mode::Execute, Phase::Sent)
        } else if may_try
            && record.route.destination.is_some()
            && matches!(record.phase, Phase::Parked)
            && !record.awaits_verdict
            && entry.get_counts(&record.call).early_count < MAX_EARLY_DEBIT_COUNT
        {
            (Mode::TryDebit, Phase::Trying)
        } else {
            return Mode::Park;
        };
        let entry = &mut self.service.entry;
        entry.set_phase(slot, phase);
        if mode == Mode::TryDebit {
            entry.set_early_deadline(slot, self.host.get_steady_time_us());
        }
        let successors = entry.lanes.iterate_neighbors(slot).filter_map(|(lane, _, next)| match lane {
            Lane::Purse(..) | Lane::MintKey(..) => next,
            _ => None,
        });
        entry.ready_slots.extend(successors);
        mode
    }

    fn request_key_check(&mut self, slot: Slot) {
        let record = self.service.entry.get_call(slot);
        if record.key_check == KeyCheck::Unsent {
            self.send_for_call(
                slot,
                record.call.ledger.shard(),
                PeerMessage::CheckKey(record.number, record.call.clone()),
            );
            self.service.entry.modify_call(slot, |record| record.key_check = KeyCheck::Sent);
        }
    }

    fn send_credit(&mut self, slot: Slot, mut debit: Debit) {
        let record @ &EntryCall { number, ref call, route, .. } = self.service.entry.get_call(slot);
        if call.has_remote_key() {
            debit.failure = record.check_key_age(self.host.get_steady_time_us()).map(Into::into).or(debit.failure);
        }
        let (call, shard) = (call.clone(), debit.shard);
        self.send_for_call(slot, shard, PeerMessage::Credit(number, call.clone(), debit));
        let entry = &mut self.service.entry;
        // The credit may cover a debit that was refused. Only early debits can be between the two.
        if let Some(destination) = route.destination.filter(|_| entry.get_counts(&call).refused_count > 0) {
            let later_slots = entry.lanes.iterate_after(Lane::Purse(call.caller, destination), slot);
            let mut later_slots = later_slots.take(MAX_EARLY_DEBIT_COUNT as usize + 1);
            let stopped_slot = later_slots.find(|&later| !entry.get_call(later).permits_early_debit());
            drop(later_slots);
            if let Some(later) = stopped_slot
                && matches!(entry.get_call(later).phase, Phase::Refused)
                && entry.get_call(later).route.source == Some(destination)
            {
                entry.set_phase(later, Phase::Parked);
                entry.ready_slots.push_back(later);
            }
        }
        entry.set_phase(slot, Phase::CreditSent(shard));
        entry.leave_lanes(slot, |lane| matches!(lane, Lane::Purse(..) | Lane::Incoming(_)) || lane.has_observers());
    }

    pub fn handle_step_result(&mut self, number: u64, result: StepResult) {
        let entry = &mut self.service.entry;
        let Some(&slot) = entry.slots_by_number.get(&number) else { return };
        let phase = entry.get_call(slot).phase.clone();
        match result {
            StepResult::Ended => return entry.remove_call(slot, self.host.get_steady_time_us()),
            StepResult::Detached => return entry.detach_call(slot),
            _ if matches!(phase, Phase::Held | Phase::Detached | Phase::Returning) => return,
            StepResult::Guarded => return entry.leave_lanes(slot, Lane::has_observers),
            StepResult::Credited(result) if result.credited.is_none() => return self.fail_call(slot, result),
            StepResult::Credited(result) => return self.finish_call(slot, result),
            // This is the result of a key's lookup that a failure has overtaken, or comes from a shard that repeats lost turns.
            _ if matches!(phase, Phase::CreditSent(_)) => return,
            StepResult::KeyChecked(Some(answer)) => {
                return self.finish_call(slot, CreditResult { credited: None, answer: answer.map(|()| None) });
            }
            StepResult::KeyAwaited => {
                self.send_step_request(slot, StepRequest::Finish(CreditResult { credited: None, answer: Ok(None) }));
                return self.service.entry.remove_call(slot, self.host.get_steady_time_us());
            }
            StepResult::KeyChecked(None) => entry.modify_call(slot, |record| record.key_check = KeyCheck::Passed),
            StepResult::Waiting { is_blocked, awaits_verdict } => self.record_wait(slot, is_blocked, awaits_verdict),
            StepResult::Joined => {
                entry.modify_call(slot, |record| (record.phase, record.awaits_verdict) = (Phase::Joined, false));
                let destination = entry.get_call(slot).route.destination;
                entry.leave_lanes(slot, |lane| {
                    matches!(lane, Lane::Purse(_, purse) if Some(purse) != destination) || lane.has_observers()
                });
                self.release_later_debits(slot);
            }
            StepResult::Refused if matches!(phase, Phase::Untrying) => entry.set_phase(slot, Phase::Parked),
            StepResult::Refused => {
                entry.set_phase(slot, Phase::Refused);
                self.release_later_debits(slot);
            }
            StepResult::Reserved(debit) if matches!(phase, Phase::Untrying) && debit.failure.is_none() => {
                entry.set_phase(slot, Phase::Parked);
                self.send_step_request(slot, StepRequest::Release);
            }
            // A failure is final, so its call only waits for its turn at the mint.
            StepResult::Reserved(debit) if debit.failure.is_some() => {
                entry.leave_lanes(slot, |lane| matches!(lane, Lane::Purse(..)) || lane.has_observers());
                entry.modify_call(slot, |record| {
                    (record.route.source, record.route.destination) = (None, None);
                    record.phase = Phase::Reserved { debit, is_early: false };
                });
            }
            StepResult::Reserved(debit) => {
                let phase = Phase::Reserved { debit, is_early: matches!(phase, Phase::Trying) };
                entry.modify_call(slot, |record| (record.phase, record.awaits_verdict) = (phase, false));
            }
        }
        self.advance_call(slot);
    }

    fn record_wait(&mut self, slot: Slot, is_blocked: bool, awaits_verdict: bool) {
        let entry = &mut self.service.entry;
        let is_newly_blocked = is_blocked && matches!(entry.get_call(slot).phase, Phase::Sent);
        entry.modify_call(slot, |record| {
            record.awaits_verdict = awaits_verdict;
            match record.phase {
                Phase::Sent if is_blocked => record.phase = Phase::Blocked,
                // The missing verdict may have been the reason.
                Phase::Refused if !awaits_verdict => record.phase = Phase::Parked,
                _ => {}
            }
        });
        if awaits_verdict {
            let lane = Lane::Barriers(get_caller_key(&entry.get_call(slot).call));
            entry.ready_slots.extend(entry.lanes.get_first(lane));
        }
        if is_newly_blocked {
            self.release_later_debits(slot);
        }
    }

    /// Answers a call whose step cannot, and tells that step.
    fn finish_call(&mut self, slot: Slot, result: CreditResult) {
        let call = self.service.entry.get_call(slot).call.clone();
        self.send_answer(&call, result.to_answer());
        self.send_step_request(slot, StepRequest::Finish(result));
        self.service.entry.remove_call(slot, self.host.get_steady_time_us());
    }

    /// As [`Self::finish_call`], for a failed credit. An auditor's read takes another way to the source than the returning amount.
    #[cold]
    fn fail_call(&mut self, slot: Slot, result: CreditResult) {
        let EntryCall { number, ref call, route, .. } = *self.service.entry.get_call(slot);
        if route.source.is_none() || route.shard == self.shard() || self.host.get_format_version() < FORMAT_VERSION_5 {
            return self.finish_call(slot, result);
        }
        self.send_answer(&call.clone(), result.to_answer());
        self.send_step_request(slot, StepRequest::Finish(result));
        self.send_for_call(slot, route.shard, PeerMessage::ConfirmReturn(number));
        self.service.entry.set_phase(slot, Phase::Returning);
        self.service.entry.leave_lanes(slot, |lane| !matches!(lane, Lane::All(_)));
    }

    /// Lets the transfers to a revoked reference, which can only fail, delay no later call of their destination.
    pub fn handle_revoked_destination(&mut self, revocation: Revocation) {
        for slot in Vec::from_iter(self.service.entry.lanes.iterate(Lane::Incoming(revocation.purse))) {
            let entry = &mut self.service.entry;
            if revocation.is_destination_of(&entry.get_call(slot).call) {
                entry.leave_lanes(
                    slot,
                    |lane| matches!(lane, Lane::Purse(_, purse) | Lane::Incoming(purse) if purse == revocation.purse),
                );
                entry.modify_call(slot, |record| record.route.destination = None);
                entry.ready_slots.push_back(slot);
                self.send_step_request(slot, StepRequest::FailDestination);
            }
        }
    }

    /// Starts to give up the submitted calls of `ledger`.
    pub fn abort_calls(&mut self, ledger: VatId) {
        let records = self.service.entry.calls.iter().filter(|(_, record)| record.call.ledger == ledger);
        for slot in Vec::from_iter(records.map(|(slot, _)| slot)) {
            let EntryCall { number, route, ref phase, .. } = *self.service.entry.get_call(slot);
            let (shard, message) = match *phase {
                Phase::Held | Phase::DeferredCheck { .. } => continue,
                Phase::Returning => {
                    self.service.entry.remove_call(slot, self.host.get_steady_time_us());
                    continue;
                }
                Phase::CreditSent(shard) => (shard, RepairMessage::ProbeCredit(number)),
                _ => {
                    self.service.entry.detach_call(slot);
                    (route.shard, RepairMessage::AbortStep(number))
                }
            };
            self.send_for_call(slot, shard, PeerMessage::Repair(message));
        }
    }

    /// Answers a call that has been given up, unless it has ended meanwhile.
    pub fn abandon_call(&mut self, number: u64, may_be_credited: bool) {
        if let Some(&slot) = self.service.entry.slots_by_number.get(&number)
            && !matches!(self.service.entry.get_call(slot).phase, Phase::Returning)
        {
            self.finish_call(
                slot,
                CreditResult::from_abandoned_call(&self.service.entry.get_call(slot).call, may_be_credited),
            );
        }
    }

    pub(super) fn send_step_request(&mut self, slot: Slot, request: StepRequest) {
        let EntryCall { number, route, .. } = *self.service.entry.get_call(slot);
        self.send_for_call(slot, route.shard, PeerMessage::Step(number, request));
    }

    fn send_for_call(&mut self, slot: Slot, shard: ShardId, message: PeerMessage) {
        self.send_peer(shard, self.service.entry.get_call(slot).call.owner.account, message);
    }
}
