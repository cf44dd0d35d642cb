//! The waits of steps that last only for a limited time. A new leader starts them anew.

use super::{FOLLOWS_APPROVAL, Lane, Steps};
use crate::entry::MAX_ORDER_WAIT_US;
use crate::ids::PurseKey;
use crate::lanes::Slot;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::steps::StepId;

/// A reservation that has delayed a debit for this long is presumed to await an unavailable shard.
const STALL_TIMEOUT_US: u64 = 500_000;

impl Steps {
    pub fn next_deadline_us(&self) -> Option<u64> {
        self.timers.first().map(|&(deadline_us, _)| deadline_us)
    }

    pub fn wake_due_steps(&mut self, now_us: u64) {
        while let Some(&(_, slot)) = self.timers.first().filter(|&&(deadline_us, _)| deadline_us <= now_us) {
            self.timers.pop_first();
            self.ready_slots.push_back(slot);
        }
    }

    /// Returns whether `timeout_us` have passed since the first such call for `slot` in its state. If not, that wakes `waiter`.
    fn check_timeout(&mut self, slot: Slot, timeout_us: u64, now_us: u64, waiter: Option<Slot>) -> bool {
        let deadline_us = *self.get_unstored_fields(slot).timer_start_us.get_or_insert(now_us) + timeout_us;
        self.timers.extend(waiter.filter(|_| now_us < deadline_us).map(|waiter| (deadline_us, waiter)));
        deadline_us <= now_us
    }
}

impl Operation<'_> {
    /// Returns whether a covered debit may pass the steps that wait for the reservations of `purse`.
    ///
    /// It normally must not, since new reservations would starve them. But they cannot advance before a stalled one ends anyway.
    #[cold]
    pub fn may_pass_waiters(&mut self, purse: PurseKey, step: Option<StepId>) -> bool {
        let (steps, now_us) = (&mut self.service.steps, self.host.get_steady_time_us());
        let waiter = step.and_then(|step| steps.slots_by_id.get(&step).copied());
        let oldest_slot = steps.lanes.get_first(Lane::Reserved(purse));
        oldest_slot.is_some_and(|slot| steps.check_timeout(slot, STALL_TIMEOUT_US, now_us, waiter))
            && steps.lanes.is_empty(Lane::Freezing(purse))
    }

    /// Returns whether the step is a read of the policy that has waited so long behind the policy's own payment that `approve` may
    /// be awaiting it.
    pub(super) fn is_overdue_policy_read(&mut self, slot: Slot, settings: &Settings) -> bool {
        let (steps, timeout_us) = (&mut self.service.steps, MAX_ORDER_WAIT_US.min(settings.policy_timeout_us / 2));
        let step = steps.get_step(slot);
        settings.policy.as_ref().is_some_and(|policy| policy.vat == step.call.caller)
            && !settings.is_policy_exempt
            && step.has_flag(FOLLOWS_APPROVAL)
            && step.call.get_footprint().is_read_only()
            && steps.check_timeout(slot, timeout_us, self.host.get_steady_time_us(), Some(slot))
    }
}
