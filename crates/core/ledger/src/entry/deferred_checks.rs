//! Keeps the payout of an offer from changing the answer of an earlier call of its caller.
//!
//! An offer can settle any other, and so cause a payout to any purse. While such a call, in any ledger, may still depend on a balance,
//! the entry therefore defers the [check of the offer's destination](crate::destination_check), without which the escrow does not open
//! the offer. The offer is funded as usual, so no call waits for a deferred check, and no waits form a cycle.
//!
//! After [`MAX_DEFERRAL_US`], the entry has the steps of those calls *guarded* against payouts instead. So a slow policy delays no offer
//! for longer, and an outage only if it hides such a call's own source.

use std::sync::Arc;

use kenvat_interface::Terms;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, ShardId, VatId};

use super::{Entry, EntryCall, KeyCheck, Lane, Phase, is_barrier};
use crate::call::{Call, Method, Offer, Route};
use crate::destination_check::{CheckRequest, DestinationCheck, get_deferred_check_id};
use crate::ids::{PurseObject, locate_object};
use crate::lanes::Slot;
use crate::messages::{PeerMessage, StepRequest};
use crate::operation::Operation;

const MAX_DEFERRAL_US: u64 = 1_000_000;
/// The guards that one run of a check requests.
const MAX_GUARD_COUNT: usize = 256;

impl Lane {
    pub(super) fn has_observers(self) -> bool {
        matches!(self, Self::Observers(_) | Self::Guarding(_))
    }
}

impl Entry {
    /// Enters a new or a loaded call into [`Lane::Observers`], if it belongs there.
    #[inline]
    pub(super) fn index_observer(&mut self, slot: Slot) {
        let EntryCall { number, ref call, route, ref phase, .. } = *self.get_call(slot);
        let is_decided = matches!(
            phase,
            Phase::CreditSent(_) | Phase::Returning | Phase::Joined | Phase::Detached | Phase::DeferredCheck { .. }
        );
        if is_decided || !call.get_footprint().observes_payouts() {
            return;
        }
        let lane = Lane::Observers(call.caller);
        self.lanes.push(lane, slot);
        let previous = self.lanes.get_previous(lane, slot).map(|previous| self.get_call(previous));
        let same_source_number = previous
            .filter(|previous| previous.route.source == route.source)
            .map_or(number, |previous| previous.same_source_number);
        self.calls.get_unstored_fields(slot).expect("the call exists").same_source_number = same_source_number;
    }

    /// Returns the first call of `lane`, if it precedes the record with `number`.
    fn find_earlier_call(&self, lane: Lane, number: u64) -> Option<Slot> {
        self.lanes.get_first(lane).filter(|&slot| self.get_call(slot).number < number)
    }

    /// Returns whether a call before `number` may name the destination of the offer `call`. Before format version 5 there are no
    /// guards, and only such a call defers a check.
    #[cold]
    pub(super) fn follows_destination_call(&self, call: &Call, number: u64) -> bool {
        let Method::Offer(Offer { destination, .. }) = &call.method else { return false };
        PurseObject::parse(destination.vat, destination.object_id).is_some_and(|PurseObject { key, .. }| {
            let unresolved_lane = Lane::Unresolved((call.caller, key.ledger()), key.shard());
            let lanes = [unresolved_lane, Lane::HeldPurse(call.caller, key), Lane::Purse(call.caller, key)];
            lanes.into_iter().any(|lane| self.find_earlier_call(lane, number).is_some())
        })
    }

    #[inline]
    pub(super) fn wake_checks(&mut self, caller: VatId) {
        if self.deferred_check_count > 0 {
            self.ready_slots.extend(self.lanes.get_first(Lane::Checks(caller)));
        }
    }

    /// Returns whether the new `call` is an offer whose check must be deferred. Rule 1 orders the calls of its source.
    #[inline]
    pub(super) fn must_defer_check(&self, call: &Call, route: &Route) -> bool {
        if self.calls.is_empty() || !matches!(call.method, Method::Offer(_)) || call.argument_error.is_some() {
            return false;
        }
        let lane = Lane::Observers(call.caller);
        let has_other_source = self.lanes.iterate_backwards(lane).next().is_some_and(|last| {
            let last = self.get_call(last);
            last.route.source != route.source || self.find_earlier_call(lane, last.same_source_number).is_some()
        });
        has_other_source || !self.lanes.is_empty(Lane::Guarding(call.caller))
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
        let has_guards = self.host.get_format_version() >= FORMAT_VERSION_5;
        self.service.entry.insert_call(EntryCall {
            number,
            route: call.get_route(),
            call,
            is_facet_resolved: true,
            phase: Phase::DeferredCheck { is_awaited: false },
            key_check: KeyCheck::Passed,
            awaits_verdict: false,
            arrival_time_us: 0,
            deadline_us: has_guards.then(|| self.host.get_steady_time_us() + MAX_DEFERRAL_US),
            reservation: None,
            same_source_number: 0,
        });
    }

    /// Has the observers of `caller` that precede its check `number` guarded, up to the first that has no step at a purse.
    fn request_guards(&mut self, caller: VatId, number: u64) {
        for _ in 0..MAX_GUARD_COUNT {
            let entry = &mut self.service.entry;
            let Some(slot) = entry.find_earlier_call(Lane::Observers(caller), number) else { return };
            let record = entry.get_call(slot);
            if matches!(record.phase, Phase::Held) || is_barrier(&record.call) {
                return;
            }
            entry.lanes.remove(slot, Lane::has_observers, |_, _| {});
            entry.lanes.push(Lane::Guarding(caller), slot);
            self.charge_transition();
            self.send_step_request(slot, StepRequest::Guard);
        }
        self.service.entry.wake_checks(caller);
    }

    /// Requests the check in `slot` and removes its record, unless it must still wait.
    pub(super) fn advance_deferred_check(&mut self, slot: Slot) {
        let EntryCall { number, ref call, ref phase, deadline_us, .. } = *self.service.entry.get_call(slot);
        let (call, is_awaited) = (call.clone(), matches!(phase, Phase::DeferredCheck { is_awaited: true }));
        let Method::Offer(offer) = &call.method else { unreachable!("only an offer has a deferred check") };
        let has_guards = self.host.get_format_version() >= FORMAT_VERSION_5;
        if deadline_us.is_none() && has_guards {
            self.request_guards(call.caller, number);
        }
        let (shard, entry) = (self.shard(), &mut self.service.entry);
        let lanes = [Lane::Observers(call.caller), Lane::Guarding(call.caller)];
        if lanes.into_iter().any(|lane| entry.find_earlier_call(lane, number).is_some())
            && (has_guards || entry.follows_destination_call(&call, number))
        {
            return;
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
