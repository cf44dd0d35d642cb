//! Keeps the payout of an offer from changing the answer of an earlier call of its caller.
//!
//! An offer can settle any other, and so cause a payout to any purse. While such a call, in any ledger, may still depend on a balance,
//! the entry therefore defers the [check of the offer's destination](crate::destination_check), without which the escrow does not open
//! the offer. The offer is funded as usual, so no call waits for a deferred check, and no waits form a cycle.
//!
//! After [`MAX_DEFERRAL_US`], the entry has the steps of those calls *guarded* against payouts instead. The offer opens when their
//! shards have confirmed that, or have a [fence](crate::fences) on its way. So neither a policy nor an outage delays it for longer.

use std::collections::BTreeMap;
use std::sync::Arc;

use kenvat_interface::Terms;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId};

use super::{Entry, EntryCall, KeyCheck, Lane, Phase, is_barrier};
use crate::call::{Call, Method, Offer, Route};
use crate::destination_check::{CheckRequest, DestinationCheck, get_deferred_check_id};
use crate::fences::FenceMessage;
use crate::ids::{PurseObject, locate_object};
use crate::lanes::Slot;
use crate::messages::{PeerMessage, StepRequest};
use crate::operation::Operation;

const MAX_DEFERRAL_US: u64 = 1_000_000;
/// The guards that one run of a check requests.
const MAX_GUARD_COUNT: usize = 256;

/// The state of a caller's fences. It is not stored, since a new leader requests all guards again.
#[derive(Default)]
pub(super) struct PendingGuards {
    /// By shard, the number that follows the last call which has needed a guard there.
    end_numbers: BTreeMap<ShardId, u64>,
    /// By an escrow's shard, the end numbers of the last relay that it was asked for, and of the last that it has confirmed.
    relays: HashMap<ShardId, (u64, u64)>,
}

impl Lane {
    pub(super) fn has_observers(self) -> bool {
        matches!(self, Self::Observers(_) | Self::Guarding(_) | Self::GuardingAt(..))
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

    /// Drops the state of a caller's fences if the call in `slot` is the last to leave [`Lane::Guarding`].
    #[cold]
    pub(super) fn end_last_guard(&mut self, slot: Slot, is_selected: &dyn Fn(Lane) -> bool) {
        for (lane, previous, next) in self.lanes.iterate_neighbors(slot) {
            if let (Lane::Guarding(caller), None, None) = (lane, previous, next)
                && is_selected(lane)
                && let Some(guards) = self.pending_guards.remove(&caller)
            {
                let escrows = guards.relays.into_keys();
                self.ready_slots
                    .extend(escrows.filter_map(|escrow| self.lanes.get_first(Lane::Relaying(caller, escrow))));
            }
        }
    }

    /// Records that the shard `escrow` has relayed the fences for the calls of `caller` before `end_number`.
    pub fn record_relay(&mut self, (caller, end_number): (VatId, u64), escrow: ShardId) {
        if let Some(guards) = self.pending_guards.get_mut(&caller) {
            let (_, confirmed_number) = guards.relays.entry(escrow).or_default();
            *confirmed_number = end_number.max(*confirmed_number);
        }
        self.ready_slots.extend(self.lanes.iterate(Lane::Relaying(caller, escrow)));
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

    /// Has the observers of `caller` that precede `number` guarded, up to the first that has no step at a purse. A held call gets its
    /// guard when it is submitted. Returns whether there was one.
    fn request_guards(&mut self, caller: VatId, number: u64) -> bool {
        for guard_count in 0..MAX_GUARD_COUNT {
            let entry = &mut self.service.entry;
            let slot = entry.find_earlier_call(Lane::Observers(caller), number);
            let Some(slot) = slot.filter(|&slot| !is_barrier(&entry.get_call(slot).call)) else {
                return guard_count > 0;
            };
            let EntryCall { number, route, ref phase, .. } = *entry.get_call(slot);
            let is_submitted = !matches!(phase, Phase::Held);
            entry.lanes.remove(slot, Lane::has_observers, |_, _| {});
            entry.lanes.push(Lane::Guarding(caller), slot);
            entry.lanes.push(Lane::GuardingAt(caller, route.shard), slot);
            entry.pending_guards.entry(caller).or_default().end_numbers.insert(route.shard, number + 1);
            self.charge_transition();
            if is_submitted {
                self.send_step_request(slot, StepRequest::Guard);
            }
        }
        true
    }

    /// Returns whether a call of `caller` before `end_number` may have a step on `shard` without a guard.
    pub fn needs_fence(&mut self, (caller, end_number): (VatId, u64), shard: ShardId) -> bool {
        if self.request_guards(caller, end_number) {
            self.service.entry.wake_checks(caller);
        }
        let lanes = [Lane::Observers(caller), Lane::GuardingAt(caller, shard)];
        lanes.into_iter().any(|lane| self.service.entry.find_earlier_call(lane, end_number).is_some())
    }

    /// Returns whether the shard `escrow` has relayed the fences that the check in `slot` needs. If not, the check waits for that.
    fn request_fences(&mut self, slot: Slot, escrow: ShardId) -> bool {
        let entry = &mut self.service.entry;
        let EntryCall { number, ref call, .. } = *entry.get_call(slot);
        let (caller, account) = (call.caller, call.owner.account);
        let PendingGuards { end_numbers, relays } =
            entry.pending_guards.get_mut(&caller).expect("a call of the caller awaits its guard");
        let end_number = end_numbers.values().copied().max().unwrap_or(0);
        let (requested_number, confirmed_number) = relays.entry(escrow).or_default();
        if *confirmed_number >= end_number.min(number) {
            return true;
        }
        let shards = (*requested_number <= *confirmed_number).then(|| {
            *requested_number = end_number;
            let shards = end_numbers.iter().filter(|&(_, end)| end > confirmed_number).map(|(&shard, _)| shard);
            Vec::from_iter(shards.filter(|&shard| !entry.lanes.is_empty(Lane::GuardingAt(caller, shard))))
        });
        // An unavailable escrow must not delay the checks of other escrows.
        entry.leave_lanes(slot, |lane| matches!(lane, Lane::Checks(_)));
        entry.lanes.push(Lane::Relaying(caller, escrow), slot);
        if let Some(shards) = shards {
            self.send_fence_message(escrow, account, (caller, end_number), FenceMessage::Relay(shards));
        }
        false
    }

    /// Requests the check in `slot` and removes its record, unless it must still wait.
    pub(super) fn advance_deferred_check(&mut self, slot: Slot) {
        let EntryCall { number, ref call, ref phase, deadline_us, .. } = *self.service.entry.get_call(slot);
        let (call, is_awaited) = (call.clone(), matches!(phase, Phase::DeferredCheck { is_awaited: true }));
        let Method::Offer(offer) = &call.method else { unreachable!("only an offer has a deferred check") };
        let has_guards = self.host.get_format_version() >= FORMAT_VERSION_5;
        if deadline_us.is_none() && has_guards && self.request_guards(call.caller, number) {
            // The guards on this shard are confirmed by then, and need no fence.
            return self.service.entry.ready_slots.push_back(slot);
        }
        let entry = &self.service.entry;
        if entry.find_earlier_call(Lane::Observers(call.caller), number).is_some()
            && (has_guards || entry.follows_destination_call(&call, number))
        {
            return;
        }
        if entry.find_earlier_call(Lane::Guarding(call.caller), number).is_some()
            && !self.request_fences(slot, offer.agent.vat.shard())
        {
            return;
        }
        let (shard, entry) = (self.shard(), &mut self.service.entry);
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
