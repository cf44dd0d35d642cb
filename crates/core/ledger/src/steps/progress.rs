//! Runs a step when its turn has come, and records what it waits for otherwise.

use std::collections::BTreeSet;
use std::sync::Arc;

use kenvat_protocol::Status;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::{Failure, Refusal};

use super::{FOLLOWS_APPROVAL, Lane, Reservation, State, Step, StepId, Viewer, Wait};
use crate::call::{Call, Method, Order, Route};
use crate::call_limits::check_weight;
use crate::call_times::Origin;
use crate::ids::{LedgerObject, PurseKey};
use crate::lanes::Slot;
use crate::messages::{Debit, Mode, PeerMessage, Revocation, StepRequest, StepResult};
use crate::methods::{Clearance, Progress};
use crate::operation::{Answer, Operation};
use crate::policy::Verdict;
use crate::queries::create_unknown_purse_failure;
use crate::settings::Settings;
use crate::store::create_revoked_refusal;

/// The result of [`Operation::run_without_step`].
pub enum Attempt {
    Ended,
    /// The caller must [insert](super::Steps::insert_reservation) its step.
    Reserved(Reservation, Debit),
    /// The call has had no effect.
    MustWait,
}

impl Operation<'_> {
    /// Runs a call that no earlier call of its caller precedes, as far as it gets at once. Only with an id for its `step` can a
    /// transfer to another shard reserve its debit.
    #[inline]
    pub fn run_without_step(
        &mut self,
        call: &Call,
        route: &Route,
        step: Option<StepId>,
    ) -> Result<Attempt, StateError> {
        let lanes = &self.service.steps.lanes;
        let is_first_at_balance = route.source.is_none_or(|purse| lanes.is_empty(Lane::Wait(Wait::Balance(purse))));
        let clearance = Clearance { step, verdict: &Verdict::Unrequested, is_first_at_balance };
        if call.needs_mint_check() {
            return Ok(Attempt::MustWait);
        }
        let result = self.load_settings(call.ledger).and_then(|settings| self.run_call(call, &settings, &clearance));
        match result {
            Ok(Progress::Answered(answer)) => self.send_answer(call, Ok(answer)),
            Ok(Progress::ReplyPassed) => {}
            Ok(Progress::Reserved(reservation, debit)) => return Ok(Attempt::Reserved(reservation, debit)),
            Ok(_) => return Ok(Attempt::MustWait),
            Err(failure) => self.send_answer(call, Err(failure.into_refusal()?)),
        }
        Ok(Attempt::Ended)
    }

    pub fn handle_step_request(&mut self, id: StepId, request: StepRequest) -> Result<(), StateError> {
        // A step that has ended while it was parked ignores what its entry has sent meanwhile.
        match (request, self.service.steps.slots_by_id.get(&id).copied()) {
            (StepRequest::Submit { call, mode, follows_approval }, None) => {
                self.submit_step(id, call, mode, follows_approval)
            }
            (StepRequest::Start(mode), Some(slot)) => self.start_step_in_mode(slot, mode),
            (StepRequest::Release, Some(slot)) => self.release_early_debit(slot),
            (StepRequest::FailDestination, Some(slot)) => {
                self.service.steps.schedule_failure(slot);
                Ok(())
            }
            (StepRequest::Guard, Some(slot)) => self.guard_step(slot),
            (StepRequest::Finish(result), Some(slot)) => self.finish_reservation(slot, &result),
            // Only an entry that has lost turns submits a call twice.
            (_, None) | (StepRequest::Submit { .. }, Some(_)) => Ok(()),
        }
    }

    fn submit_step(
        &mut self,
        id: StepId,
        mut call: Arc<Call>,
        mode: Mode,
        follows_approval: bool,
    ) -> Result<(), StateError> {
        if !call.has_remote_key() && self.is_outdated(&call)? {
            Arc::make_mut(&mut call).set_key_origin(Origin::Outdated);
        }
        let mut route = call.get_route();
        if let Some(facet) = call.get_spending_facet() {
            route.source = Some(self.find_facet_purse(facet)?);
        }
        let lanes = &self.service.steps.lanes;
        let is_first = route.iterate_purses().all(|purse| lanes.is_empty(Lane::Caller(call.caller, purse)));
        let has_fence = self.service.fences.contains_call(&call, id.number);
        if mode == Mode::Execute && is_first && !has_fence && !self.must_defer_step(id, &call) {
            let may_reserve = call.may_credit_other_shard(&route) && self.check_step_limit(id, &call)?.is_none();
            let account = call.owner.account;
            let result = match self.run_without_step(&call, &route, may_reserve.then_some(id))? {
                Attempt::Ended => Some(StepResult::Ended),
                Attempt::Reserved(reservation, debit) => {
                    let sequence = self.service.allocate_number();
                    self.service.steps.insert_reservation((id, sequence), call.clone(), reservation, false);
                    Some(StepResult::Reserved(debit))
                }
                Attempt::MustWait => None,
            };
            if let Some(result) = result {
                self.send_peer(id.entry, account, PeerMessage::Result(id.number, result));
                return Ok(());
            }
        }
        let (sequence, offer_key) = (self.service.allocate_number(), self.get_first_offer_key(&call)?);
        let key =
            call.get_key().filter(|_| !call.has_remote_key()).map(|key| self.locate_key(&call, key)).transpose()?;
        let refusal = self.check_step_limit(id, &call)?;
        let slot = self.service.steps.insert_step(Step {
            id,
            sequence,
            call,
            purse: route.source,
            offer_key,
            key,
            flags: FOLLOWS_APPROVAL * u8::from(follows_approval),
            state: State::Parked,
            verdict: Verdict::Unrequested,
            reported_wait: (false, false),
            is_stored_by_entry: false,
            is_counted: false,
            timer_start_us: None,
        });
        match refusal {
            Some(refusal) => self.end_step(slot, Some(Err(refusal))),
            None => self.start_step_in_mode(slot, mode),
        }
    }

    /// Returns the refusal of a new step whose account has too many on this shard.
    fn check_step_limit(&mut self, id: StepId, call: &Call) -> Result<Option<Refusal>, StateError> {
        // This shard's entry has applied the account's limit, but a user's share also depends on the other entries. Nothing may
        // refuse a revocation.
        if id.entry == self.shard() && !call.owner.is_delegated() || call.get_order() == Order::Privileged {
            return Ok(None);
        }
        let steps = &self.service.steps;
        let get_usage = |owner| steps.weights.get(&owner).copied().unwrap_or(0);
        check_weight(call, get_usage, steps.records.get_load(), self.host).err().map(Failure::into_refusal).transpose()
    }

    fn start_step_in_mode(&mut self, slot: Slot, mode: Mode) -> Result<(), StateError> {
        match (mode, &self.service.steps.get_step(slot).state) {
            (Mode::Execute, State::Parked) => {
                let number = self.service.allocate_number();
                self.service.steps.set_state(slot, State::Executing(number));
            }
            (Mode::Overtake, State::Parked | State::Executing(_)) => {
                self.service.steps.set_state(slot, State::Unordered)
            }
            (Mode::TryDebit, State::Parked) => self.try_early_debit(slot)?,
            _ => {}
        }
        let Step { id, ref call, .. } = *self.service.steps.get_step(slot);
        if mode == Mode::Execute && self.must_defer_step(id, call) {
            self.defer_step(call.owner.account, slot);
            return Ok(());
        }
        self.advance_step(slot)
    }

    /// Returns whether a step enters the backlog when its entry starts it. A slow one would delay all messages behind it in its channel.
    #[inline]
    fn must_defer_step(&self, id: StepId, call: &Call) -> bool {
        id.entry != self.shard()
            && self.is_account_slow(call.owner.account)
            && call.get_order() == Order::Balance
            && call.get_route().source.is_some()
    }

    pub fn advance_step(&mut self, slot: Slot) -> Result<(), StateError> {
        self.guard_fenced_step(slot)?;
        let Some(step) = self.service.steps.records.get(slot).filter(|step| step.is_waiting()) else { return Ok(()) };
        let call = step.call.clone();
        let result = self.load_settings(call.ledger).and_then(|settings| {
            if settings.policy.is_some()
                && !self.is_in_turn(slot, &settings)
                && self.is_overdue_policy_read(slot, &settings)
            {
                self.service.steps.set_state(slot, State::Unordered);
            }
            let progress = match self.is_in_turn(slot, &settings) {
                true => self.run_step_call(slot, &call, &settings)?,
                false => self.check_waiting_step(slot, &call, &settings)?,
            };
            if matches!(progress, Progress::Wait(Wait::Clearance)) {
                self.request_clearance(slot, &call, &settings)?;
            }
            Ok(progress)
        });
        match result {
            Ok(progress) => self.record_progress(slot, &call, progress),
            Err(failure) => self.end_step(slot, Some(Err(failure.into_refusal()?))),
        }
    }

    /// Returns whether no earlier call of the step's caller must precede it.
    fn is_in_turn(&self, slot: Slot, settings: &Settings) -> bool {
        let steps = &self.service.steps;
        let step = steps.get_step(slot);
        let is_first_in = |is_selected: fn(Lane) -> bool| {
            steps.lanes.iterate_neighbors(slot).all(|(lane, previous, _)| previous.is_none() || !is_selected(lane))
        };
        let may_skip =
            settings.policy.is_some() && step.has_flag(FOLLOWS_APPROVAL) && step.call.get_order() == Order::Light;
        match step.state {
            State::Unordered => true,
            _ if may_skip => is_first_in(|lane| matches!(lane, Lane::Control(..))),
            State::Executing(_) => is_first_in(|lane| matches!(lane, Lane::Caller(..))),
            _ => false,
        }
    }

    fn run_step_call(&mut self, slot: Slot, call: &Call, settings: &Settings) -> Result<Progress, Failure> {
        let steps = &self.service.steps;
        let Step { id, purse, ref verdict, .. } = *steps.get_step(slot);
        let first_slot = purse.and_then(|purse| steps.lanes.get_first(Lane::Wait(Wait::Balance(purse))));
        let is_first_at_balance = first_slot.is_none_or(|first_slot| first_slot == slot);
        let clearance = Clearance { step: Some(id), verdict: &verdict.clone(), is_first_at_balance };
        self.run_call(call, settings, &clearance)
    }

    /// Ends a step before its turn if no earlier call of its caller can change its answer.
    fn check_waiting_step(&mut self, slot: Slot, call: &Call, settings: &Settings) -> Result<Progress, Failure> {
        let steps = &self.service.steps;
        let step @ &Step { id, sequence, purse, ref verdict, .. } = steps.get_step(slot);
        let follows_close = |record: PurseKey| {
            let first_slot = steps.lanes.get_first(Lane::Closing(call.caller, record));
            first_slot.is_some_and(|first_slot| steps.get_step(first_slot).sequence < sequence)
        };
        // The `close` of a spending facet ends the use of its keys, and cannot fail.
        if call.get_spending_facet().is_some_and(follows_close) {
            return Ok(Progress::Wait(Wait::Clearance));
        }
        let mut veto = match verdict {
            Verdict::Refused(refusal) if !purse.is_some_and(follows_close) => Some(refusal.to_refusal()),
            _ => None,
        };
        // A repeated offer key is the more basic error, and only the offer's turn shows whether it has one.
        if let Some(key) = step.get_hold_key().filter(|_| veto.is_some())
            && (steps.iterate_offers(key, None, Viewer::new(call, Some(id))).next().is_some()
                || self.service.store.contains_hold(key, self.host)?)
        {
            veto = None;
        }
        self.check_out_of_turn(call, settings, veto)
    }

    /// Asks the policy, if the step needs its verdict and has not asked.
    fn request_clearance(&mut self, slot: Slot, call: &Call, settings: &Settings) -> Result<(), Failure> {
        let Step { id, sequence, purse, ref verdict, .. } = *self.service.steps.get_step(slot);
        if matches!(verdict, Verdict::Unrequested)
            && settings.needs_verdict(call)
            && !self.may_end_without_verdict(call, settings)?
        {
            let verdict = self.request_verdict((id, sequence), call, purse, settings)?;
            self.service.steps.modify_step(slot).verdict = verdict;
        }
        Ok(())
    }

    fn record_progress(&mut self, slot: Slot, call: &Call, progress: Progress) -> Result<(), StateError> {
        match progress {
            Progress::Answered(answer) => return self.end_step(slot, Some(Ok(answer))),
            Progress::ReplyPassed => return self.end_step(slot, None),
            Progress::Wait(wait) => {
                self.record_step_wait(slot, call, wait);
                self.report_covered_debit(slot)?;
            }
            Progress::Reserved(reservation, debit) => {
                self.forget_verdict(slot);
                self.service.steps.set_state(slot, State::Reserved(reservation));
                self.send_result(slot, StepResult::Reserved(debit));
            }
            Progress::Joined(first, first_caller) => {
                self.forget_verdict(slot);
                self.service.steps.set_state(slot, State::Joined(first));
                // The credit of the caller's own transfer precedes all of its later calls.
                self.send_result(
                    slot,
                    if first_caller == call.caller { StepResult::Detached } else { StepResult::Joined },
                );
            }
            Progress::Delegated => {
                self.service.steps.set_state(slot, State::Delegated);
                return self.start_query(self.service.steps.get_step(slot).id, call);
            }
            Progress::Reading(shard, request) => {
                self.service.steps.set_state(slot, State::Reading(shard, request.clone()));
                // Otherwise the credit of a later transfer from the purse would wait for the journal's shard, with a reservation.
                self.send_result(slot, StepResult::Detached);
                let Step { id, sequence, .. } = *self.service.steps.get_step(slot);
                self.send_history_request(sequence, id, call, shard, request);
            }
            Progress::Unconfirmed(version, shards) => {
                self.service.steps.set_state(slot, State::Unconfirmed(version, shards))
            }
        }
        Ok(())
    }

    fn record_step_wait(&mut self, slot: Slot, call: &Call, wait: Wait) {
        if matches!(wait, Wait::Offer(_) | Wait::Facet(_))
            && !matches!(self.service.steps.get_step(slot).state, State::Unordered)
        {
            self.service.steps.set_state(slot, State::Unordered);
            self.send_result(slot, StepResult::Detached);
        }
        if let Wait::Registration(ledger, account, shard) = wait
            && self.service.steps.lanes.is_empty(Lane::Wait(wait))
        {
            self.request_registration(ledger, account, shard);
        }
        let steps = &mut self.service.steps;
        steps.leave_lanes(slot, |lane| match lane {
            Lane::Wait(other) => other != wait,
            Lane::Freezing(purse) => wait != Wait::Balance(purse),
            _ => false,
        });
        if let Some(source) = steps.get_step(slot).get_source_purse() {
            steps.lanes.push(Lane::Source(source), slot);
        }
        if wait != Wait::Clearance {
            steps.lanes.push(Lane::Wait(wait), slot);
        }
        if let (Wait::Balance(purse), Method::SetPurseFrozen { .. }) = (wait, &call.method) {
            steps.lanes.push(Lane::Freezing(purse), slot);
        }
        let Step { id, ref state, ref verdict, reported_wait, .. } = *steps.get_step(slot);
        let (is_blocked, awaits_verdict) =
            (matches!(state, State::Executing(_)), matches!(verdict, Verdict::Awaited { .. }));
        if (is_blocked, awaits_verdict) != reported_wait {
            steps.modify_step(slot).reported_wait = (is_blocked, awaits_verdict);
            let result = StepResult::Waiting { is_blocked, awaits_verdict };
            self.send_peer(id.entry, call.owner.account, PeerMessage::Result(id.number, result));
        }
    }

    pub(super) fn send_result(&mut self, slot: Slot, result: StepResult) {
        let Step { id, ref call, .. } = *self.service.steps.get_step(slot);
        self.send_peer(id.entry, call.owner.account, PeerMessage::Result(id.number, result));
    }

    /// Stops waiting for a verdict that the step no longer needs.
    pub(super) fn forget_verdict(&mut self, slot: Slot) {
        let Step { sequence, verdict: Verdict::Awaited { .. }, .. } = *self.service.steps.get_step(slot) else {
            return;
        };
        self.service.verdicts.remove_request(sequence);
        self.service.steps.modify_step(slot).verdict = Verdict::Unrequested;
    }

    /// Removes a step that has no reservation, and answers its call unless `result` is absent.
    pub(super) fn end_step(&mut self, slot: Slot, result: Option<Result<Answer, Refusal>>) -> Result<(), StateError> {
        self.forget_verdict(slot);
        let Step { id, call, purse, .. } = self.service.steps.remove_step(slot);
        let result = match (result, purse) {
            // A shard without purses of the ledger does not know it.
            (Some(Err(refusal)), Some(purse)) if refusal.status == Status::VatDeleted && call.is_enforcement() => {
                Some(Err(create_unknown_purse_failure(purse.id).into_refusal()?))
            }
            (result, _) => result,
        };
        let result = match result {
            // The mint's shard may have told the entry another answer, so only the entry may send one.
            Some(Err(refusal)) if call.needs_mint_check() => StepResult::Reserved(Debit {
                source: None,
                shard: call.ledger.shard(),
                partition: 0,
                failure: Some(refusal.into()),
            }),
            result => {
                result.into_iter().for_each(|result| self.send_answer(&call, result));
                StepResult::Ended
            }
        };
        self.send_peer(id.entry, call.owner.account, PeerMessage::Result(id.number, result));
        Ok(())
    }

    /// Answers a waiting or delegated step, unless it has ended. A result reaches only a caller whose reference is still valid.
    pub fn finish_step(&mut self, id: StepId, result: Result<Answer, Refusal>) -> Result<(), StateError> {
        let Some(&slot) = self.service.steps.slots_by_id.get(&id) else { return Ok(()) };
        let call = self.service.steps.get_step(slot).call.clone();
        // A later call of the same caller may have closed the purse of a history.
        if let (State::Reading(..), LedgerObject::Purse(purse)) =
            (&self.service.steps.get_step(slot).state, call.target)
            && !self.is_revoked(purse)?
        {
            return self.end_step(slot, Some(result));
        }
        let result = match self.load_settings(call.ledger).and_then(|settings| self.check_target(&call, &settings)) {
            Ok(()) => result,
            Err(failure) => Err(failure.into_refusal()?),
        };
        self.end_step(slot, Some(result))
    }

    /// Ends the waits of the calls that have used a revoked reference. `revoker` is the shard of the owner's home.
    pub fn end_revoked_calls(
        &mut self,
        revocation: Revocation,
        revoker: (AccountId, ShardId),
    ) -> Result<(), StateError> {
        let steps = &mut self.service.steps;
        // A step returns to the lane only when it has run, so a series of revocations wakes it once.
        let lane = Lane::Source(revocation.purse);
        while let Some(slot) = steps.lanes.get_first(lane) {
            steps.lanes.remove(slot, |other| other == lane, |_, _| {});
            steps.ready_slots.push_back(slot);
        }
        let slots = steps.lanes.iterate(Lane::Destination(revocation.purse));
        for slot in Vec::from_iter(slots.filter(|&slot| revocation.is_destination_of(&steps.get_step(slot).call))) {
            steps.schedule_failure(slot);
        }
        // The owner's sessions are on its home's shard, and its contract is usually on the purse's.
        for shard in BTreeSet::from([self.shard(), revoker.1]) {
            self.send_peer(shard, revoker.0, PeerMessage::Revoked(revocation));
        }
        Ok(())
    }

    /// The outcome of the step's key precedes that error, also one that a transfer in flight has yet to store.
    pub fn fail_destination(&mut self, slot: Slot) -> Result<(), StateError> {
        self.advance_step(slot)?;
        let refusal = create_revoked_refusal();
        self.fail_waiting_step(slot, Refusal::new(refusal.status, format!("`destination`: {}", refusal.reason)))
    }

    /// Like [`Self::advance_step`]. A debit or a keyed call of a disabled account then waits no longer, nor do the calls behind it.
    pub fn advance_woken_step(&mut self, slot: Slot) -> Result<(), StateError> {
        self.advance_step(slot)?;
        let Some(Step { call, key, .. }) = self.service.steps.records.get(slot) else { return Ok(()) };
        let (account, can_debit) = (call.owner.account, key.is_some() || call.get_debit_amount().is_some());
        match self.host.get_account_status(account)?.check_enabled(account) {
            Err(refusal) if can_debit => self.fail_waiting_step(slot, refusal),
            _ => Ok(()),
        }
    }

    fn fail_waiting_step(&mut self, slot: Slot, refusal: Refusal) -> Result<(), StateError> {
        let steps = &self.service.steps;
        let Some(step) = steps.records.get(slot).filter(|step| step.is_waiting()) else { return Ok(()) };
        if step.key.is_some_and(|key| steps.find_key_reservation(key).is_some()) {
            return Ok(());
        }
        self.end_step(slot, Some(Err(refusal)))
    }

    /// Fails the steps that wait for `wait`.
    pub fn fail_waiters(&mut self, wait: Wait, refusal: &Refusal) -> Result<(), StateError> {
        while let Some(slot) = self.service.steps.lanes.get_first(Lane::Wait(wait)) {
            self.end_step(slot, Some(Err(refusal.clone())))?;
        }
        Ok(())
    }

    pub fn record_verdict(&mut self, id: StepId, create_verdict: impl FnOnce(&Call, VatId) -> Verdict) {
        let Some(&slot) = self.service.steps.slots_by_id.get(&id) else { return };
        let step = self.service.steps.modify_step(slot);
        if let Verdict::Awaited { policy, .. } = step.verdict {
            step.verdict = create_verdict(&step.call, policy);
            self.service.steps.ready_slots.push_back(slot);
        }
    }

    /// Fails the change that has created `version` of the settings of `ledger`, unless it has been answered.
    pub fn fail_setting(&mut self, ledger: VatId, version: u64, refusal: Refusal) -> Result<(), StateError> {
        let steps = &self.service.steps;
        let has_version =
            |&slot: &Slot| matches!(steps.get_step(slot).state, State::Unconfirmed(other, _) if other == version);
        let slot = steps.lanes.iterate(Lane::Unconfirmed(ledger)).find(has_version);
        slot.map_or(Ok(()), |slot| self.end_step(slot, Some(Err(refusal))))
    }

    /// Records that `shard` has the settings of `ledger` through `version`, and answers the changes that all shards now have.
    pub fn record_confirmation(&mut self, ledger: VatId, shard: ShardId, version: u64) -> Result<(), StateError> {
        let (steps, lane) = (&self.service.steps, Lane::Unconfirmed(ledger));
        let get_change = |slot| match &steps.get_step(slot).state {
            State::Unconfirmed(changed_version, shards) => (*changed_version, shards.contains(&shard)),
            _ => unreachable!("a step leaves its lanes together with its state"),
        };
        // The home confirms the newest changes, while many older ones can wait for other shards.
        let mut slots = match shard == self.shard() {
            true => Vec::from_iter(steps.lanes.iterate_backwards(lane).take_while(|&slot| get_change(slot).1)),
            false => Vec::from_iter(steps.lanes.iterate(lane).take_while(|&slot| get_change(slot).0 <= version)),
        };
        slots.sort_unstable_by_key(|&slot| get_change(slot).0);
        for slot in slots {
            self.charge_transition();
            let is_awaited = matches!(
                &self.service.steps.get_step(slot).state,
                State::Unconfirmed(changed_version, shards) if *changed_version <= version && shards.contains(&shard)
            );
            if is_awaited
                && let State::Unconfirmed(_, shards) = &mut self.service.steps.modify_step(slot).state
                && shards.remove(&shard)
                && shards.is_empty()
            {
                self.end_step(slot, Some(Ok(Answer::from_value(&()))))?;
            }
        }
        Ok(())
    }
}
