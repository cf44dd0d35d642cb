//! The steps of a transfer to another shard: its early debit, its credit, and the end of its reservation.

use kenvat_protocol::VatId;
use kenvat_protocol::state::StateError;

use super::{Lane, Reservation, State, Step, StepId, Wait};
use crate::call::{Call, Method, Order};
use crate::lanes::Slot;
use crate::messages::{CreditResult, Debit, PeerMessage, StepResult};
use crate::operation::Operation;
use crate::repair::RepairMessage;
use crate::store::create_revoked_refusal;

impl Operation<'_> {
    /// Reserves the debit of a parked transfer if nothing at its source can precede it, and it succeeds without waiting.
    pub(super) fn try_early_debit(&mut self, slot: Slot) -> Result<(), StateError> {
        let steps = &self.service.steps;
        let Step { id, ref call, purse, ref verdict, .. } = *steps.get_step(slot);
        let is_first = purse.is_some_and(|purse| {
            !self.is_account_slow(call.owner.account)
                && !self.service.fences.contains_call(call, id.number)
                && steps.lanes.is_empty(Lane::Caller(call.caller, purse))
                && steps.lanes.is_empty(Lane::Wait(Wait::Balance(purse)))
        });
        let (call, verdict) = (call.clone(), verdict.clone());
        let result = match is_first.then(|| self.reserve_early(&call, &verdict)).transpose()?.flatten() {
            Some((reservation, debit)) => {
                self.service.steps.set_state(slot, State::Reserved(reservation));
                StepResult::Reserved(debit)
            }
            None => StepResult::Refused,
        };
        self.send_result(slot, result);
        Ok(())
    }

    pub(super) fn release_early_debit(&mut self, slot: Slot) -> Result<(), StateError> {
        let Step { call, state: State::Reserved(reservation), .. } = self.service.steps.get_step(slot) else {
            // Only a loss of data leads here.
            return Ok(());
        };
        let (call, reservation) = (call.clone(), reservation.clone());
        self.return_debit(&call, &reservation)?;
        self.service.steps.set_state(slot, State::Parked);
        self.confirm_drained_freeze(&call)?;
        self.advance_step(slot)
    }

    /// Credits a reserved amount, and tells the call's entry the result.
    pub fn handle_credit(&mut self, id: StepId, call: &Call, debit: Debit) -> Result<(), StateError> {
        let result = self.credit_reserved_amount(call, debit)?;
        self.send_peer(id.entry, call.owner.account, PeerMessage::Result(id.number, StepResult::Credited(result)));
        Ok(())
    }

    /// Ends a step whose entry has answered its call. A keyed redemption that repeats an earlier one is still parked.
    pub(super) fn finish_reservation(&mut self, slot: Slot, result: &CreditResult) -> Result<(), StateError> {
        self.forget_verdict(slot);
        let Step { id, call, state, .. } = self.service.steps.remove_step(slot);
        let State::Reserved(reservation) = state else { return Ok(()) };
        match result.credited {
            Some(_) => self.commit_debit(&call, &reservation, result)?,
            None => self.return_debit(&call, &reservation)?,
        }
        while let Some(slot) = self.service.steps.lanes.get_first(Lane::Joined(id)) {
            // The new purse of a withdrawal can be newer than the revocation of the reference that the repeat has called. A `close`
            // of that reference does not matter, since it has followed the repeat.
            match result.answer {
                Ok(Some(_)) if self.is_source_revoked(&reservation)? => {
                    self.end_step(slot, Some(Err(create_revoked_refusal())))?
                }
                _ => self.end_step(slot, Some(result.to_answer()))?,
            }
        }
        self.confirm_drained_freeze(&call)
    }

    /// Returns whether the reference through which a keyed call has made `reservation` has been revoked since.
    fn is_source_revoked(&mut self, reservation: &Reservation) -> Result<bool, StateError> {
        let Some((source, key)) = reservation.source.zip(reservation.key) else { return Ok(false) };
        let purse = self.service.store.find_purse(source.purse, self.host)?;
        Ok(purse.is_some_and(|purse| u64::from(purse.epoch) != key.epoch))
    }

    /// Asks the entry of each step of `ledger` whether it still has the call.
    pub fn probe_calls(&mut self, ledger: VatId) {
        let steps = self.service.steps.records.iter().map(|(_, step)| step);
        let steps = steps.filter(|step| step.call.ledger == ledger && step.call.get_order() != Order::Privileged);
        for (StepId { entry, number }, account) in Vec::from_iter(steps.map(|step| (step.id, step.call.owner.account)))
        {
            self.send_repair(entry, account, RepairMessage::ProbeCall(number));
        }
    }

    /// Removes a step without an answer. Returns false for one that has started and moves no units, which ends by itself.
    pub fn abandon_step(&mut self, id: StepId, may_be_credited: bool) -> Result<bool, StateError> {
        let Some(&slot) = self.service.steps.slots_by_id.get(&id) else { return Ok(true) };
        let Step { call, state, .. } = self.service.steps.get_step(slot);
        let may_reserve = call.get_debit_amount().is_some() || matches!(call.method, Method::CreatePurse(_));
        if !may_reserve && !matches!(state, State::Parked) {
            // It asks again for what may have been lost.
            self.service.steps.wake_step(id);
            return Ok(false);
        }
        self.finish_reservation(slot, &CreditResult::from_abandoned_call(call, may_be_credited)).map(|()| true)
    }
}
