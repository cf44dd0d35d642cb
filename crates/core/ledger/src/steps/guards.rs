//! Keeps a payout from changing the answer of a step that its caller's later offer [has overtaken](crate::entry).
//!
//! No payout can wait, and none says which offer has caused it. So any payout to the purse of a *guarded* step fails that step
//! without effect, unless it is a debit that the purse covers without the payout.

use kenvat_protocol::state::StateError;
use kenvat_protocol::{OverloadCause, Status};
use kenvat_shard_state::Refusal;

use super::{IS_GUARDED, Lane, Step, Steps};
use crate::call::Call;
use crate::ids::PurseKey;
use crate::lanes::Slot;
use crate::messages::StepResult;
use crate::operation::Operation;

/// A payout visits all guarded steps of its purse. A further step confirms no guard, so the offers behind it wait for its end.
const MAX_GUARDED_STEP_COUNT: usize = 256;

#[cold]
fn create_overtaken_refusal() -> Refusal {
    let reason = "while the call waited, its purse got a payout that a later offer of its caller may have caused; repeat the call";
    Refusal::new(Status::Overloaded, format!("{}: {reason}", OverloadCause::OverRate))
}

impl Steps {
    /// Takes a step that has ended out of the totals of [`Operation::report_covered_debit`].
    #[inline]
    pub(super) fn uncount_debit(&mut self, step: &Step) {
        if step.is_counted
            && let Some((purse, amount)) = step.purse.zip(step.call.get_debit_amount())
        {
            let total = self.debit_totals.entry(purse).or_default();
            *total -= u128::from(amount.count());
            if *total == 0 {
                self.debit_totals.remove(&purse);
            }
        }
    }
}

impl Operation<'_> {
    pub(super) fn guard_step(&mut self, slot: Slot) {
        let steps = &mut self.service.steps;
        let step = steps.get_step(slot);
        if let Some(lane) = step.purse.filter(|_| !step.has_flag(IS_GUARDED)).map(Lane::Guarded) {
            if steps.lanes.iterate(lane).nth(MAX_GUARDED_STEP_COUNT - 1).is_some() {
                return;
            }
            if step.is_waiting() {
                steps.lanes.push(lane, slot);
            }
            steps.modify_step(slot).flags |= IS_GUARDED;
            steps.guarded_count += 1;
        }
        self.send_result(slot, StepResult::Guarded);
    }

    /// Tells this shard's entry that a waiting debit needs no guard, if its purse covers it together with that entry's other waiting
    /// debits. So a trader's offers do not wait for the verdicts on its other offers.
    pub(super) fn report_covered_debit(&mut self, slot: Slot, call: &Call) -> Result<(), StateError> {
        let steps = &mut self.service.steps;
        let &Step { id, purse, is_counted, .. } = steps.get_step(slot);
        let Some((purse, amount)) =
            purse.zip(call.get_debit_amount()).filter(|_| id.entry == steps.shard && !is_counted)
        else {
            return Ok(());
        };
        steps.get_unstored_fields(slot).is_counted = true;
        let total = steps.debit_totals.entry(purse).or_default();
        *total += u128::from(amount.count());
        let (total, store) = (*total, &mut self.service.store);
        let is_covered = match store.find_purse(purse, self.host)?.and_then(|row| row.unit_balance) {
            Some(balance) => total <= balance.into(),
            None => store.check_debit(purse.into(), amount, self.host).is_ok(),
        };
        if is_covered {
            self.send_result(slot, StepResult::Guarded);
        }
        Ok(())
    }

    /// Must precede each credit of `purse` by a settlement.
    #[inline]
    pub fn fail_guarded_steps(&mut self, purse: PurseKey) -> Result<(), StateError> {
        if self.service.steps.guarded_count == 0 || self.service.steps.lanes.is_empty(Lane::Guarded(purse)) {
            return Ok(());
        }
        let Some(row) = self.service.store.find_purse(purse, self.host)? else { return Ok(()) };
        let mut remaining_count = row.unit_balance.unwrap_or(u64::MAX);
        for slot in Vec::from_iter(self.service.steps.lanes.iterate(Lane::Guarded(purse))) {
            self.charge_transition();
            let call = self.service.steps.get_step(slot).call.clone();
            if let Some(amount) = call.get_debit_amount()
                && amount.count() <= remaining_count
                && self.service.store.check_debit(purse.into(), amount, self.host).is_ok()
            {
                remaining_count -= amount.count();
            } else {
                self.end_step(slot, Some(Err(create_overtaken_refusal())))?;
            }
        }
        Ok(())
    }
}
