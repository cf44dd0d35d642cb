//! Keeps the payout of an offer from changing the answer of an earlier call of its caller.
//!
//! If such a call may still depend on the balance of the offer's `destination`, the entry defers the
//! [check of that destination](crate::destination_check), without which the escrow does not open the offer. The offer is funded as
//! usual, so no call waits for a deferred check, and no waits form a cycle.

use std::sync::Arc;

use kenvat_interface::Terms;
use kenvat_protocol::{AccountId, ShardId, VatId};

use super::{Entry, EntryCall, KeyCheck, Lane, Phase};
use crate::call::{Call, Method, Offer, Order, Route};
use crate::destination_check::{CheckRequest, DestinationCheck, get_deferred_check_id};
use crate::ids::{PurseKey, PurseObject, locate_object};
use crate::lanes::Slot;
use crate::messages::PeerMessage;
use crate::operation::Operation;

/// Returns whether `call` defers the checks of later offers. An offer does so only until it is funded.
pub(super) fn is_balance_call(call: &Call) -> bool {
    matches!(call.get_order(), Order::Balance | Order::Close)
}

/// Returns the lane of the deferred checks that wait for the calls in `lane`.
pub(super) fn get_check_lane(lane: Lane) -> Option<Lane> {
    match lane {
        Lane::Purse(caller, purse) | Lane::HeldPurse(caller, purse) => Some(Lane::PurseChecks(caller, purse)),
        Lane::Unresolved(caller, shard) => Some(Lane::UnresolvedChecks(caller, shard)),
        _ => None,
    }
}

fn parse_destination(offer: &Offer) -> Option<PurseKey> {
    PurseObject::parse(offer.destination.vat, offer.destination.object_id).map(|purse| purse.key)
}

impl Entry {
    /// Returns the lane in which the check `number` must wait for an earlier call of `caller` that may name `destination`.
    fn find_check_wait(&self, caller: VatId, destination: PurseKey, number: u64) -> Option<Lane> {
        let caller_key = (caller, destination.ledger());
        self.callers.get(&caller_key).filter(|counts| counts.balance_call_count > 0)?;
        let lanes = [
            Lane::Unresolved(caller_key, destination.shard()),
            Lane::HeldPurse(caller, destination),
            Lane::Purse(caller, destination),
        ];
        let has_earlier_call =
            |&lane: &Lane| self.lanes.get_first(lane).is_some_and(|slot| self.get_call(slot).number < number);
        lanes.into_iter().find(has_earlier_call).and_then(get_check_lane)
    }

    /// Returns whether the new `call` is an offer whose check must be deferred. Rule 1 orders the calls of its source.
    #[inline]
    pub(super) fn must_defer_check(&self, call: &Call, route: &Route) -> bool {
        let Method::Offer(offer) = &call.method else { return false };
        self.balance_call_count > 0
            && call.argument_error.is_none()
            && parse_destination(offer).is_some_and(|destination| {
                route.source != Some(destination) && self.find_check_wait(call.caller, destination, u64::MAX).is_some()
            })
    }
}

impl Operation<'_> {
    /// Records the deferred check of the offer `call`, which has no number yet. That record can outlast the offer's own.
    pub(super) fn defer_check(&mut self, call: &mut Call) {
        let Method::Offer(offer) = &mut call.method else { return };
        let number = self.service.allocate_number();
        offer.destination_check = DestinationCheck::Deferred(number);
        let method = Method::Offer(Offer { terms: Terms::new(0, 0), ..offer.clone() });
        let call = Arc::new(Call { method, reply: None, argument_error: None, ..*call });
        let slot = self.service.entry.insert_call(EntryCall {
            number,
            route: call.get_route(),
            call,
            is_facet_resolved: true,
            phase: Phase::DeferredCheck { is_awaited: false },
            key_check: KeyCheck::Passed,
            awaits_verdict: false,
            arrival_time_us: 0,
            deadline_us: None,
            reservation: None,
        });
        self.advance_deferred_check(slot);
    }

    /// Requests the check in `slot` and removes its record, unless it must still wait.
    pub(super) fn advance_deferred_check(&mut self, slot: Slot) {
        let (shard, entry) = (self.shard(), &mut self.service.entry);
        let EntryCall { number, ref call, ref phase, .. } = *entry.get_call(slot);
        let (call, is_awaited) = (call.clone(), matches!(phase, Phase::DeferredCheck { is_awaited: true }));
        let Method::Offer(offer) = &call.method else { unreachable!("only an offer has a deferred check") };
        if let Some(lane) = parse_destination(offer).and_then(|purse| entry.find_check_wait(call.caller, purse, number))
        {
            entry.leave_lanes(slot, |other_lane| other_lane != lane);
            return entry.lanes.push(lane, slot);
        }
        entry.remove_call(slot, self.host.get_steady_time_us());
        let (id, account) = (get_deferred_check_id(shard, number), call.owner.account);
        if is_awaited {
            let request = CheckRequest::new(id, &offer.destination, offer.agent.vat.shard());
            self.send_peer(locate_object(&offer.destination), account, PeerMessage::CheckDestination(request));
        } else {
            self.send_early_request(id, offer, account);
        }
    }

    /// Passes an escrow's `request` for the check `number` to the `shard` of its destination, once it is no longer deferred.
    pub fn handle_deferred_request(&mut self, number: u64, shard: ShardId, request: CheckRequest, account: AccountId) {
        let entry = &mut self.service.entry;
        match entry.slots_by_number.get(&number) {
            Some(&slot) if matches!(entry.get_call(slot).phase, Phase::DeferredCheck { .. }) => {
                entry.set_phase(slot, Phase::DeferredCheck { is_awaited: true });
            }
            _ => self.send_peer(shard, account, PeerMessage::CheckDestination(request)),
        }
    }
}
