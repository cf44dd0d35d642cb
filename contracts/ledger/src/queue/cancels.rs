//! Cancels the waiting calls of `make_offer` that a cancel has overtaken.
//!
//! Any number of them can have one `offer_key`. A cancel marks only the oldest, and the end of each marks the next, which
//! bounds every turn. No other one can open meanwhile, because each waits for its earlier duplicates.

use kenvat::rights::PurseId;

use super::{DeferredCall, Lane, PendingOperation, PendingOperations, Stage};
use crate::operations::Operation;

/// Iterates over the lanes of a waiting `make_offer` in [`PendingOperations::offers`], each with the id of its cancel.
fn iterate_offer_lanes(pending: &PendingOperation) -> impl Iterator<Item = (Lane, Option<u64>)> + use<> {
    let lane = pending.scope.filter(|scope| scope.balance.is_some()).and_then(|scope| scope.get_offer_lane());
    let lanes = match (lane, &pending.operation) {
        (Some(lane @ (stage, _, offer_key)), Operation::Call(call)) => [
            Some((lane, call.purse_cancel_id)),
            call.get_spending_facet().map(|facet| ((stage, facet, offer_key), call.facet_cancel_id)),
        ],
        _ => [None; 2],
    };
    lanes.into_iter().flatten()
}

impl PendingOperations {
    pub(super) fn insert_waiting_offer(&mut self, operation_id: u64, pending: &PendingOperation) {
        iterate_offer_lanes(pending).for_each(|(lane, _)| self.offers.insert_call(lane, operation_id));
    }

    pub(super) fn remove_waiting_offer(&mut self, operation_id: u64, pending: &PendingOperation) {
        iterate_offer_lanes(pending).for_each(|(lane, _)| self.offers.remove_call(lane, operation_id));
        for ((_, spender, offer_key), cancel_id) in iterate_offer_lanes(pending) {
            cancel_id.into_iter().for_each(|cancel_id| self.cancel_waiting_offers(spender, offer_key, cancel_id));
        }
    }

    /// Returns the oldest waiting `make_offer` with `offer_key` from before `cancel_id`, and its id. `spender` is its purse, or
    /// the spending facet that was called.
    pub fn find_waiting_offer(
        &mut self,
        spender: PurseId,
        offer_key: u64,
        cancel_id: u64,
    ) -> Option<(u64, &mut DeferredCall)> {
        let operation_id = self.offers.find_oldest((Stage::Offers, spender, offer_key)).filter(|&id| id < cancel_id)?;
        match &mut self.operations.get_mut(operation_id)?.operation {
            Operation::Call(call) => Some((operation_id, call)),
            _ => None,
        }
    }

    /// Cancels the call that [`Self::find_waiting_offer`] returns, and in later turns each one that takes its position.
    pub fn cancel_waiting_offers(&mut self, spender: PurseId, offer_key: u64, cancel_id: u64) {
        let Some((operation_id, call)) = self.find_waiting_offer(spender, offer_key, cancel_id) else { return };
        let is_facet = call.get_spending_facet() == Some(spender);
        let newest_id = if is_facet { &mut call.facet_cancel_id } else { &mut call.purse_cancel_id };
        *newest_id = (*newest_id).max(Some(cancel_id));
        call.is_cancelled = true;
        self.wake_operation(operation_id);
        self.schedule_drain();
    }
}
