//! Releases the [early debits](super::order) whose predecessors are no longer certain to advance.
//!
//! An unavailable shard reports no wait, so each early debit also has a timeout. Otherwise it would block other callers' reads.

use super::{Entry, EntryCall, Lane, Phase};
use crate::lanes::Slot;
use crate::messages::StepRequest;
use crate::operation::Operation;

const EARLY_DEBIT_TIMEOUT_US: u64 = 1_000_000;

impl EntryCall {
    pub(super) fn is_early(&self) -> bool {
        matches!(self.phase, Phase::Trying | Phase::Untrying | Phase::Reserved { is_early: true, .. })
    }

    pub(super) fn permits_early_debit(&self) -> bool {
        matches!(self.phase, Phase::Sent | Phase::Trying | Phase::Reserved { .. })
    }
}

impl Entry {
    /// Returns the first deadline and its call, after it has dropped those of the calls that are no longer early.
    fn find_early_deadline(&mut self) -> Option<(u64, Slot)> {
        loop {
            let &(deadline_us, number) = self.early_deadlines.front()?;
            match self.slots_by_number.get(&number) {
                Some(&slot) if self.get_call(slot).is_early() => return Some((deadline_us, slot)),
                _ => self.early_deadlines.pop_front(),
            };
        }
    }

    pub(super) fn set_early_deadline(&mut self, slot: Slot, now_us: u64) {
        self.find_early_deadline();
        self.early_deadlines.push_back((now_us + EARLY_DEBIT_TIMEOUT_US, self.get_call(slot).number));
    }
}

impl Operation<'_> {
    pub(super) fn expire_early_debits(&mut self, max_fuel: u64) {
        let now_us = self.host.get_steady_time_us();
        while self.fuel_used < max_fuel
            && let Some((_, slot)) = self.service.entry.find_early_deadline().filter(|entry| entry.0 <= now_us)
        {
            let entry = &mut self.service.entry;
            entry.early_deadlines.pop_front();
            if matches!(entry.get_call(slot).phase, Phase::Reserved { .. }) {
                entry.set_phase(slot, Phase::Refused);
                self.send_step_request(slot, StepRequest::Release);
            } else {
                // The shard of its source has not answered.
                entry.set_phase(slot, Phase::Untrying);
            }
            self.charge_transition();
            self.release_later_debits(slot);
        }
    }

    /// Undoes the early debit in `slot` if the end of a call between them has put it behind a call that waits.
    pub(super) fn recheck_early_debit(&mut self, slot: Slot) {
        let entry = &self.service.entry;
        let follows_waiting_call = entry.lanes.iterate_neighbors(slot).any(|(lane, previous, _)| {
            matches!(lane, Lane::Purse(..))
                && previous.is_some_and(|previous| !entry.get_call(previous).permits_early_debit())
        });
        if follows_waiting_call && self.release_debit(slot) {
            self.release_later_debits(slot);
        }
    }

    /// Returns false unless the call has an early debit that is not being undone yet.
    fn release_debit(&mut self, slot: Slot) -> bool {
        match self.service.entry.get_call(slot).phase {
            Phase::Trying => self.service.entry.set_phase(slot, Phase::Untrying),
            Phase::Reserved { is_early: true, .. } => {
                self.service.entry.set_phase(slot, Phase::Parked);
                self.send_step_request(slot, StepRequest::Release);
            }
            _ => return false,
        }
        self.charge_transition();
        true
    }

    /// Undoes the early debits that wait for the call in `slot`, directly or through each other.
    pub(super) fn release_later_debits(&mut self, slot: Slot) {
        let mut stopped_slots = vec![slot];
        while let Some(stopped_slot) = stopped_slots.pop() {
            let neighbors = self.service.entry.lanes.iterate_neighbors(stopped_slot);
            let later_slots = neighbors.filter_map(|(lane, _, next)| next.filter(|_| matches!(lane, Lane::Purse(..))));
            let later_slots = smallvec::SmallVec::<[Slot; 2]>::from_iter(later_slots);
            stopped_slots.extend(later_slots.into_iter().filter(|&later| self.release_debit(later)));
        }
    }
}
