//! Keeps a payout from changing the answer of a step that its caller's later offer [has overtaken](crate::entry).
//!
//! A waiting debit is safe if its purse *covers* it, together with the other debits that are counted there. Any other step is
//! *guarded*. No payout can wait, and none says which offer has caused it. So any payout to the purse of a guarded step fails that
//! step without effect, unless it has become covered. So does one that has followed its [fence](crate::fences).

use kenvat_interface::Amount;
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{OverloadCause, Status};
use kenvat_shard_state::Refusal;

use super::{IS_COVERED, IS_GUARDED, Lane, State, Step, Steps};
use crate::call::Method;
use crate::ids::{Facet, LedgerObject, PurseKey, PurseObject};
use crate::lanes::Slot;
use crate::messages::StepResult;
use crate::operation::Operation;

/// A payout ends the guard of each step of its purse, so a further one fails at once.
const MAX_GUARDED_STEP_COUNT: usize = 2048;

/// Iterates over each item of `amount`, and `None` for all of its units or items, with their number.
fn iterate_parts(amount: &Amount) -> impl Iterator<Item = (Option<u64>, u128)> {
    let total = (amount.count() > 0).then(|| (None, amount.count().into()));
    amount.items().iter().map(|&item| (Some(item), 1)).chain(total)
}

impl Step {
    fn get_debit(&self) -> Option<(PurseKey, &Amount)> {
        self.purse.zip(self.call.get_debit_amount())
    }
}

impl Steps {
    /// Adds the step in `slot` to the totals, and returns true, if it is a waiting debit that is not in them yet.
    pub(super) fn count_debit(&mut self, slot: Slot) -> bool {
        let step = self.records.get_unstored_fields(slot).expect("only an existing step is counted");
        let Some((purse, amount)) = step.get_debit().filter(|_| step.is_waiting() && !step.is_counted) else {
            return false;
        };
        iterate_parts(amount).for_each(|(item, count)| *self.debit_totals.entry((purse, item)).or_default() += count);
        step.is_counted = true;
        true
    }

    /// Returns whether the step in `slot` is an offer whose caller has only covered steps before it at its purse. Other debits from
    /// another shard's entry may be missing from the totals.
    fn is_offer_behind_covered_steps(&self, slot: Slot) -> bool {
        let step = self.get_step(slot);
        let (Method::Offer(_), State::Executing(_), Some(purse)) = (&step.call.method, &step.state, step.purse) else {
            return false;
        };
        let previous = self.lanes.get_previous(Lane::Caller(step.call.caller, purse), slot);
        previous.is_none_or(|previous| self.get_step(previous).has_flag(IS_COVERED))
    }

    /// Takes a step that has ended out of the totals.
    #[inline]
    pub(super) fn uncount_debit(&mut self, step: &Step) {
        let Some((purse, amount)) = step.is_counted.then(|| step.get_debit()).flatten() else { return };
        for (item, count) in iterate_parts(amount) {
            let total = self.debit_totals.entry((purse, item)).or_default();
            *total -= count;
            if *total == 0 {
                self.debit_totals.remove(&(purse, item));
            }
        }
    }
}

impl Operation<'_> {
    /// Returns whether the step is a debit whose purse has its amount, and with `includes_others` also the other counted ones.
    /// The limit of its spending facet must cover the same, because a settlement's change restores it.
    fn is_covered(&mut self, slot: Slot, includes_others: bool) -> Result<bool, StateError> {
        let (steps, store) = (&self.service.steps, &mut self.service.store);
        let step = steps.get_step(slot);
        let Some((purse, amount)) = step.get_debit() else { return Ok(false) };
        let Some(row) = store.find_purse(purse, self.host)? else { return Ok(false) };
        let get_total = |(item, count)| {
            let payout_sum = self.service.fences.find_payout_sum(&step.call, step.id.number, (purse, item));
            let debit_total = steps.debit_totals.get(&(purse, item)).filter(|_| includes_others);
            debit_total.copied().unwrap_or(count) + payout_sum.unwrap_or(0)
        };
        if let LedgerObject::Purse(PurseObject { key, facet: Facet::Spending, .. }) = step.call.target {
            let limit = store.find_spending_facet(key, self.host)?.map_or(0, |facet| facet.remaining_count);
            if get_total((None, amount.count().into())) > limit.into() {
                return Ok(false);
            }
        }
        let get_balance = |item: Option<u64>| item.map_or(row.unit_balance.unwrap_or(u64::MAX), |_| 1);
        Ok(iterate_parts(amount).all(|part| get_total(part) <= get_balance(part.0).into())
            && (row.unit_balance.is_some() || store.check_debit(purse.into(), amount, self.host).is_ok()))
    }

    pub(super) fn guard_step(&mut self, slot: Slot) -> Result<(), StateError> {
        let step = self.service.steps.get_step(slot);
        if let Some(purse) = step.purse.filter(|_| !step.has_flag(IS_GUARDED | IS_COVERED)) {
            let (lane, is_waiting) = (Lane::Guarded(purse), step.is_waiting());
            let has_payout = self.service.fences.find_payout_sum(&step.call, step.id.number, (purse, None)).is_some();
            self.service.steps.count_debit(slot);
            let flag = if is_waiting && self.is_covered(slot, true)? { IS_COVERED } else { IS_GUARDED };
            let steps = &mut self.service.steps;
            if is_waiting && flag == IS_GUARDED {
                if has_payout
                    || steps.guarded_count >= MAX_GUARDED_STEP_COUNT
                        && steps.lanes.iterate(lane).nth(MAX_GUARDED_STEP_COUNT - 1).is_some()
                {
                    return self.fail_overtaken_step(slot);
                }
                steps.lanes.push(lane, slot);
            }
            steps.modify_step(slot).flags |= flag;
            steps.guarded_count += usize::from(flag == IS_GUARDED);
        }
        self.send_result(slot, StepResult::Guarded);
        Ok(())
    }

    /// Guards a waiting step that has a fence, since the request for its guard may be later than a payout. That can end it.
    #[inline]
    pub(super) fn guard_fenced_step(&mut self, slot: Slot) -> Result<(), StateError> {
        let step = self.service.steps.records.get(slot).filter(|step| step.is_waiting() && step.purse.is_some());
        let step = step.filter(|step| !step.has_flag(IS_GUARDED | IS_COVERED));
        match step.is_some_and(|step| self.service.fences.contains_call(&step.call, step.id.number)) {
            true => self.guard_step(slot),
            false => Ok(()),
        }
    }

    /// Counts a debit that has to wait. If it is covered, and an offer or from this shard's entry, its entry learns so without asking.
    /// A trader's offers then do not wait for the verdicts on its other offers.
    pub(super) fn report_covered_debit(&mut self, slot: Slot) -> Result<(), StateError> {
        let step = self.service.steps.get_step(slot);
        let is_local = step.id.entry == self.shard();
        let is_reportable = is_local
            || self.service.steps.is_offer_behind_covered_steps(slot)
                && self.host.get_format_version() >= FORMAT_VERSION_5;
        let is_newly_counted =
            (is_reportable || step.has_flag(IS_GUARDED | IS_COVERED)) && self.service.steps.count_debit(slot);
        if is_newly_counted && is_reportable && self.is_covered(slot, true)? {
            if !is_local {
                self.service.steps.modify_step(slot).flags |= IS_COVERED;
            }
            self.send_result(slot, StepResult::Guarded);
        }
        Ok(())
    }

    /// Must precede each credit of `amount` to `purse` by a settlement.
    #[inline]
    pub fn fail_guarded_steps(&mut self, purse: PurseKey, amount: &Amount) -> Result<(), StateError> {
        if self.service.steps.guarded_count == 0 && self.service.fences.len() == 0 {
            return Ok(());
        }
        // A debit that exceeds the balance by itself must not take others with it.
        for includes_others in [false, true] {
            for slot in Vec::from_iter(self.service.steps.lanes.iterate_backwards(Lane::Guarded(purse))) {
                self.charge_transition();
                if !self.is_covered(slot, includes_others)? {
                    self.fail_overtaken_step(slot)?;
                } else if includes_others {
                    self.service.steps.leave_lanes(slot, |lane| matches!(lane, Lane::Guarded(_)));
                }
            }
        }
        // An empty payout has no parts, but changes the purse's history.
        self.record_fenced_payout(purse, iterate_parts(amount).chain([(None, 0)]));
        Ok(())
    }

    #[cold]
    fn fail_overtaken_step(&mut self, slot: Slot) -> Result<(), StateError> {
        let reason =
            "the call has waited, and might now see a payout that a later offer of its caller has caused; repeat it";
        let refusal = Refusal::new(Status::Overloaded, format!("{}: {reason}", OverloadCause::OverRate));
        self.end_step(slot, Some(Err(refusal)))
    }
}
