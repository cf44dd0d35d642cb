//! The entry: orders the calls of this shard's vats and sessions. All calls of one caller pass here, in call order.
//!
//! A call is *submitted* to the shard of its source as soon as it has arrived, where it becomes a [step](crate::steps). The entry
//! decides when that step may start ([`order`]), and sends the credit of a transfer to another shard. It knows no settings of any
//! ledger. A call that needs neither another shard nor a wait runs at once, and gets no record.

mod arrival;
mod deferred_checks;
mod early_debits;
mod order;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kenvat_interface::Terms;
use kenvat_protocol::codec::{decode_value, write_value};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::prefetch::{Lookahead, prefetch_value};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, OverloadCause, Role, ShardId, Status, VatId, tables};
use kenvat_shard_state::{Flow, Refusal, RefusalRule};
use serde::{Deserialize, Serialize};

pub use self::arrival::MAX_ORDER_WAIT_US;
use self::deferred_checks::PendingGuards;
use crate::call::{Call, Method, Offer, OfferName, Order, Route};
use crate::call_limits::{get_weight, get_weight_limit};
use crate::ids::{HoldKey, LedgerObject, Owner, PurseKey};
use crate::lanes::{Lanes, Slot};
use crate::messages::Debit;
use crate::steps::Reservation;
use crate::store::slots::{SlotRecord, SlotTable};

/// Calls whose mint keys fall into one bucket are ordered as if they had one key.
const KEY_BUCKET_COUNT: u32 = 1 << 16;
/// An account's new calls are refused while one has waited for its flow for longer than this.
const MAX_POSTPONEMENT_US: u64 = 1_000_000;
/// Up to this many waiting cancels of an account are never a flood.
const MAX_LIGHT_CANCEL_COUNT: u64 = 256;

/// A caller and a ledger.
type CallerKey = (VatId, VatId);
/// The caller, the future hold and the number of a held `make_offer`.
type HeldOffer = (VatId, HoldKey, u64);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    /// Every call that is not detached.
    All(CallerKey),
    /// The calls with [`Order::Setting`] or [`Order::Query`].
    Barriers(CallerKey),
    /// The submitted calls of a caller that name a purse, until they end or send their credit.
    Purse(VatId, PurseKey),
    /// Those of all callers that will credit a purse from another shard.
    Incoming(PurseKey),
    /// The submitted calls of the mint whose keys are in a bucket. A redemption's key is not on the shard of its step.
    MintKey(CallerKey, u32),
    /// The held calls of a caller that are known to name a purse.
    HeldPurse(VatId, PurseKey),
    /// The held calls that name any purse of a shard.
    HeldShard(CallerKey, ShardId),
    /// The held calls that arrived before the purse of their spending facet on that shard was known.
    Unresolved(CallerKey, ShardId),
    /// The calls that wait for the purse of a spending facet.
    Facet(PurseKey),
    /// The held calls that wait for a flow's window.
    Postponed(Flow),
    /// A caller's calls in all ledgers whose answers a payout can still change.
    Observers(VatId),
    /// Those that have left that lane, and whose guards are not confirmed yet.
    Guarding(VatId),
    /// Those of them whose steps are on one shard.
    GuardingAt(VatId, ShardId),
    /// A caller's deferred checks, except those of the next lane.
    Checks(VatId),
    /// The checks that wait until the shard of their escrow has relayed a [fence](crate::fences).
    Relaying(VatId, ShardId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Phase {
    /// Not submitted yet.
    Held,
    Parked,
    /// Parked, and not worth another early debit.
    Refused,
    /// The result of an early debit is on its way.
    Trying,
    /// As [`Self::Trying`], but the debit must be released.
    Untrying,
    /// The step executes, and is not known to wait.
    Sent,
    /// The step executes, and has had to wait.
    Blocked,
    /// The step ends with another one, which may not have credited its destination yet.
    Joined,
    Reserved {
        debit: Debit,
        is_early: bool,
    },
    /// To this shard.
    CreditSent(ShardId),
    /// The call is in no lane. Until it ends, it only counts against its account's quota.
    Detached,
    /// The record is no call, but an offer's [deferred check](deferred_checks). `is_awaited` says that the escrow has requested it.
    DeferredCheck {
        is_awaited: bool,
    },
    /// The call has failed and is answered. Until its source has the amount back, only settings and queries wait for it.
    Returning,
}

/// The progress of a keyed redemption's lookup at the mint, which keeps a repeat from reserving anything.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum KeyCheck {
    Unsent,
    Sent,
    Passed,
}

struct EntryCall {
    number: u64,
    call: Arc<Call>,
    route: Route,
    is_facet_resolved: bool,
    phase: Phase,
    key_check: KeyCheck,
    awaits_verdict: bool,
    /// Steady times.
    arrival_time_us: u64,
    deadline_us: Option<u64>,
    /// That of a step on this shard which has sent its credit at once, and has no stored record of its own.
    reservation: Option<Reservation>,
    /// The number from which all [observers](Lane::Observers) up to this one have its source. It is not stored.
    same_source_number: u64,
}

/// The stored fields of an [`EntryCall`], without a route that follows from the call.
#[derive(Serialize, Deserialize)]
struct StoredCall<'a> {
    number: u64,
    call: Cow<'a, Call>,
    route: Option<Route>,
    is_facet_resolved: bool,
    phase: Cow<'a, Phase>,
    key_check: KeyCheck,
    awaits_verdict: bool,
    /// Only a key can expire.
    arrival_time_us: u64,
    deadline_us: Option<u64>,
    reservation: Cow<'a, Option<Reservation>>,
}

impl SlotRecord for EntryCall {
    fn encode(&self, output: &mut Vec<u8>) {
        let Self { number, ref call, route, is_facet_resolved, key_check, awaits_verdict, deadline_us, .. } = *self;
        let stored = StoredCall {
            number,
            call: self.get_stored_call(),
            route: (route != call.get_route()).then_some(route),
            is_facet_resolved,
            phase: Cow::Borrowed(&self.phase),
            key_check,
            awaits_verdict,
            arrival_time_us: call.get_key().map_or(0, |_| self.arrival_time_us),
            deadline_us,
            reservation: Cow::Borrowed(&self.reservation),
        };
        write_value(output, &stored);
    }

    fn decode(bytes: &[u8]) -> Result<Self, StateError> {
        let stored: StoredCall<'_> = decode_value(bytes)?;
        let StoredCall { number, is_facet_resolved, key_check, awaits_verdict, arrival_time_us, deadline_us, .. } =
            stored;
        Ok(Self {
            number,
            route: stored.route.unwrap_or_else(|| stored.call.get_route()),
            call: Arc::new(stored.call.into_owned()),
            is_facet_resolved,
            phase: stored.phase.into_owned(),
            key_check,
            awaits_verdict,
            arrival_time_us,
            deadline_us,
            reservation: stored.reservation.into_owned(),
            same_source_number: 0,
        })
    }

    fn estimate_bytes(&self) -> usize {
        64 + self.call.estimate_bytes()
    }
}

/// Sums over the calls of one caller in one ledger.
#[derive(Clone, Copy, Default)]
struct CallerCounts {
    call_count: u32,
    /// The held calls, settings and queries. Without any, a new call is held only by its own facet or flow.
    obstacle_count: u32,
    /// The submitted calls that a policy would have to approve.
    approvable_count: u32,
    verdict_count: u32,
    early_count: u32,
    refused_count: u32,
    /// The steady time at which the oldest call last ended.
    progress_time_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    weight: u64,
    /// Each also counts in `weight`. An account's omits those of its tokens, whose floods must not refuse its own cancels.
    cancel_count: u64,
    /// The account's quota when its last call arrived, if any has since the entry was opened.
    max_pending_calls: Option<u64>,
}

pub struct Entry {
    calls: SlotTable<EntryCall>,
    slots_by_number: HashMap<u64, Slot>,
    lanes: Lanes<Lane>,
    callers: HashMap<CallerKey, CallerCounts>,
    /// The weight of each account's calls, and of each delegated token's part of them.
    usages: HashMap<Owner, Usage>,
    /// The calls that may be able to advance. A superfluous slot is harmless.
    ready_slots: VecDeque<Slot>,
    deadlines: BTreeSet<(u64, Slot)>,
    held_offers: BTreeSet<HeldOffer>,
    /// The steady times at which [`early_debits`] end, in order, each with the number of its call.
    early_deadlines: VecDeque<(u64, u64)>,
    /// Of all callers. While it is 0, the end of a call needs no lookup for [`deferred_checks`].
    deferred_check_count: usize,
    /// For each caller whose [`Lane::Guarding`] is not empty.
    pending_guards: HashMap<VatId, PendingGuards>,
    /// The purses of other shards' spending facets, which never change.
    facet_purses: HashMap<PurseKey, PurseKey>,
    /// With the steady time since which each has had a postponed call.
    postponed_flows: BTreeMap<Flow, u64>,
    /// The steady time at which the windows of `postponed_flows` are checked again.
    poll_time_us: u64,
    /// The longest wait of each account's postponed calls for their flows, as of the last poll.
    postponements_us: HashMap<AccountId, u64>,
}

fn get_caller_key(call: &Call) -> CallerKey {
    (call.caller, call.ledger)
}

fn is_barrier(call: &Call) -> bool {
    matches!(call.get_order(), Order::Setting | Order::Query)
}

fn is_cancel(call: &Call) -> bool {
    matches!(call.method, Method::CancelOffer { .. })
}

fn get_key_lane(call: &Call) -> Option<Lane> {
    let key = call.get_key().filter(|_| matches!(call.target, LedgerObject::Mint(_)))?;
    let hash = key.text.bytes().fold(0_u32, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into()));
    Some(Lane::MintKey(get_caller_key(call), hash % KEY_BUCKET_COUNT))
}

impl EntryCall {
    /// Omits the terms and the references of a submitted offer, which only its step needs.
    fn get_stored_call(&self) -> Cow<'_, Call> {
        let Method::Offer(offer) = &self.call.method else { return Cow::Borrowed(&self.call) };
        if matches!(self.phase, Phase::Held | Phase::DeferredCheck { .. }) {
            return Cow::Borrowed(&self.call);
        }
        let [agent, destination] = [const { ObjectReference::new(VatId(0), 0) }; 2];
        let method = Method::Offer(Offer {
            name: offer.name.clone(),
            agent,
            destination,
            terms: Terms::new(0, 0),
            destination_check: offer.destination_check,
        });
        Cow::Owned(Call { method, argument_error: self.call.argument_error.clone(), ..*self.call })
    }

    fn get_held_offer(&self) -> Option<HeldOffer> {
        match (&self.phase, &self.call.method) {
            (Phase::Held, &Method::Offer(Offer { name: OfferName::OfferKey(offer_key), .. })) => {
                Some((self.call.caller, HoldKey { purse: self.route.source?, offer_key }, self.number))
            }
            _ => None,
        }
    }

    /// Returns the error of a keyed call that has waited away from its key for a whole retention period. Another call with that key
    /// may have run and been forgotten meanwhile. A [dated](crate::call_times) key needs no such check.
    fn check_key_age(&self, steady_time_us: u64) -> Option<Refusal> {
        let age_us = steady_time_us.saturating_sub(self.arrival_time_us);
        let key = self.call.get_key().filter(|key| key.origin.is_none() && age_us >= key.retention_us)?;
        let reason = format!(
            "{}: the call has waited for another shard for longer than the `retention_us` {} of its key",
            OverloadCause::OverRate,
            key.retention_us
        );
        Some(Refusal::new(Status::Overloaded, reason))
    }
}

impl CallerCounts {
    /// Adds `record` if `sign` is 1, and subtracts it if `sign` is -1.
    fn add_call(&mut self, record: &EntryCall, sign: i32) {
        let (is_held, is_ordered) = (
            matches!(record.phase, Phase::Held),
            !matches!(record.phase, Phase::Detached | Phase::DeferredCheck { .. }),
        );
        for (count, is_counted) in [
            (&mut self.call_count, true),
            (&mut self.obstacle_count, is_held || (is_ordered && is_barrier(&record.call))),
            (&mut self.approvable_count, !is_held && is_ordered && record.call.get_policy_operation().is_some()),
            (&mut self.verdict_count, record.awaits_verdict),
            (&mut self.early_count, record.is_early()),
            (&mut self.refused_count, matches!(record.phase, Phase::Refused)),
        ] {
            *count = count.strict_add_signed(sign * i32::from(is_counted));
        }
    }
}

impl Entry {
    /// Reads the calls, and rebuilds their lanes. The messages that they await are in the channels.
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut entry = Self {
            calls: SlotTable::open(tables::LEDGER_CALLS, state)?,
            slots_by_number: HashMap::default(),
            lanes: Lanes::default(),
            callers: HashMap::default(),
            usages: HashMap::default(),
            ready_slots: VecDeque::new(),
            deadlines: BTreeSet::new(),
            held_offers: BTreeSet::new(),
            early_deadlines: VecDeque::new(),
            deferred_check_count: 0,
            pending_guards: HashMap::default(),
            facet_purses: HashMap::default(),
            postponed_flows: BTreeMap::new(),
            poll_time_us: 0,
            postponements_us: HashMap::default(),
        };
        let mut slots = Vec::from_iter(entry.calls.iter().map(|(slot, record)| (record.number, slot)));
        slots.sort_unstable();
        for (number, slot) in slots {
            entry.index_call(slot);
            entry.early_deadlines.extend(entry.get_call(slot).is_early().then_some((0, number)));
            match entry.get_call(slot).phase {
                Phase::Held => entry.enter_held_lanes(slot),
                Phase::Detached => entry.lanes.remove(slot, |_| true, |_, _| {}),
                Phase::DeferredCheck { .. } | Phase::Returning => {}
                _ => entry.enter_submitted_lanes(slot),
            }
            entry.ready_slots.push_back(slot);
        }
        Ok(entry)
    }

    /// Iterates over the reservations whose steps have no stored record, each with its call and that call's number.
    pub fn iterate_reservations(&self) -> impl Iterator<Item = (u64, &Arc<Call>, &Reservation)> {
        self.calls.iter().filter_map(|(_, record)| Some((record.number, &record.call, record.reservation.as_ref()?)))
    }

    pub fn call_count(&self) -> usize {
        self.calls.len()
    }

    /// A contract is refused well before the account's quota applies, which the sender of a one-way call could not notice. A session
    /// is not, so that its freeze can use the reserve beyond that quota. Nothing refuses a revocation.
    #[inline]
    pub fn admit_call(&self, sender: VatId, account: AccountId) -> Result<(), RefusalRule> {
        let Some(usage) = self.usages.get(&Owner::from_account(account)) else { return Ok(()) };
        let is_near_limit = |quota| usage.weight > get_weight_limit(quota, self.calls.get_load() / 3 * 4) / 4 * 3;
        match sender.role() {
            Some(Role::Contract) if usage.max_pending_calls.is_some_and(is_near_limit) => {
                Err(RefusalRule::LedgerCallCount)
            }
            Some(Role::Contract | Role::Session) if self.get_postponement_us(account) > MAX_POSTPONEMENT_US => {
                Err(RefusalRule::LedgerCallWait)
            }
            _ => Ok(()),
        }
    }

    #[inline]
    fn get_postponement_us(&self, account: AccountId) -> u64 {
        self.postponements_us.get(&account).copied().unwrap_or(0)
    }

    /// Returns whether `call` is a cancel that would join a flood of its owner's cancels. Cancels are urgent, so they pass
    /// [`Self::admit_call`] and the backlog of other calls. Only a caller that awaits a reply can repeat one.
    fn is_cancel_flood(&self, call: &Call) -> bool {
        let is_flood = |usage: &Usage| usage.cancel_count > MAX_LIGHT_CANCEL_COUNT.max(usage.weight / 2);
        is_cancel(call)
            && call.reply.is_some()
            && self.get_postponement_us(call.owner.account) > MAX_POSTPONEMENT_US / 2
            && self.usages.get(&call.owner).is_some_and(is_flood)
    }

    /// Loads what new calls read, each of which has a caller and a source.
    #[inline]
    pub fn prefetch_arrivals(&self, calls: &[(VatId, PurseKey)], shard: ShardId) {
        let callers = calls.iter().map(|&(caller, source)| (caller, source.ledger()));
        callers.filter_map(|caller| self.callers.get(&caller)).for_each(prefetch_value);
        for &(caller, source) in calls.iter().filter(|(_, source)| source.shard() != shard) {
            self.lanes.prefetch_lane(Lane::All((caller, source.ledger())));
            self.lanes.prefetch_lane(Lane::Purse(caller, source));
        }
    }

    /// Loads what the results of the calls with `numbers` read.
    pub fn prefetch_calls(&self, numbers: &[u64]) {
        let slots = Lookahead::from_iter(numbers.iter().filter_map(|number| self.slots_by_number.get(number).copied()));
        slots.iter().for_each(|&slot| self.calls.prefetch_slot(slot));
        let calls = Lookahead::from_iter(
            slots.iter().map(|&slot| &*self.get_call(slot).call).inspect(|&call| prefetch_value(call)),
        );
        self.lanes.prefetch_slots(&slots);
        calls.into_iter().filter_map(|call| self.callers.get(&get_caller_key(call))).for_each(prefetch_value);
    }

    pub fn has_call(&self, number: u64) -> bool {
        self.slots_by_number.contains_key(&number)
    }

    pub fn has_ready_slot(&self) -> bool {
        !self.ready_slots.is_empty()
    }

    pub fn find_account(&self, slot: Slot) -> Option<AccountId> {
        self.calls.get(slot).map(|record| record.call.owner.account)
    }

    pub fn pop_ready_slot(&mut self) -> Option<Slot> {
        self.ready_slots.pop_front()
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        let poll_time_us = (!self.postponed_flows.is_empty()).then_some(self.poll_time_us);
        let deadline_us = self.deadlines.first().map(|&(deadline_us, _)| deadline_us);
        let early_deadline_us = self.early_deadlines.front().map(|&(deadline_us, _)| deadline_us);
        [(!self.ready_slots.is_empty()).then_some(0), poll_time_us, deadline_us, early_deadline_us]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.calls.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.calls.write_changes(batch);
    }

    fn get_call(&self, slot: Slot) -> &EntryCall {
        self.calls.get(slot).expect("a slot leaves its lanes and indexes together with its call")
    }

    fn get_counts(&self, call: &Call) -> CallerCounts {
        self.callers.get(&get_caller_key(call)).copied().unwrap_or_default()
    }

    /// A call of `account` must be inserted next.
    fn record_quota(&mut self, account: AccountId, max_pending_calls: Option<u64>) {
        self.usages.entry(Owner::from_account(account)).or_default().max_pending_calls = max_pending_calls;
    }

    fn insert_call(&mut self, record: EntryCall) -> Slot {
        let slot = self.calls.insert(record);
        self.index_call(slot);
        slot
    }

    fn index_call(&mut self, slot: Slot) {
        let record = self.calls.get(slot).expect("the call was just inserted");
        let (caller, call) = (get_caller_key(&record.call), &record.call);
        self.slots_by_number.insert(record.number, slot);
        self.callers.entry(caller).or_default().add_call(record, 1);
        self.deadlines.extend(record.deadline_us.map(|deadline_us| (deadline_us, slot)));
        if matches!(record.phase, Phase::DeferredCheck { .. }) {
            self.deferred_check_count += 1;
            self.lanes.push(Lane::Checks(call.caller), slot);
        } else {
            self.lanes.push(Lane::All(caller), slot);
        }
        if is_barrier(call) {
            self.lanes.push(Lane::Barriers(caller), slot);
        }
        for owner in call.owner.iterate_scopes() {
            let usage = self.usages.entry(owner).or_default();
            usage.weight += get_weight(call);
            usage.cancel_count += u64::from(is_cancel(call) && owner == call.owner);
        }
        self.index_observer(slot);
    }

    fn enter_held_lanes(&mut self, slot: Slot) {
        let EntryCall { ref call, route, is_facet_resolved, .. } = *self.get_call(slot);
        let caller = get_caller_key(call);
        self.held_offers.extend(self.get_call(slot).get_held_offer());
        for purse in route.iterate_purses() {
            self.lanes.push(Lane::HeldShard(caller, purse.shard()), slot);
            self.lanes.push(Lane::HeldPurse(caller.0, purse), slot);
        }
        if !is_facet_resolved {
            self.lanes.push(Lane::Unresolved(caller, route.shard), slot);
        }
    }

    fn enter_submitted_lanes(&mut self, slot: Slot) {
        let EntryCall { call, route, phase, .. } = self.get_call(slot);
        let purses = match phase {
            Phase::CreditSent(_) => [None, None],
            Phase::Joined => [None, route.destination],
            _ => [route.source, route.destination],
        };
        let (caller, key_lane) = (call.caller, get_key_lane(call));
        let incoming_lane = purses[1].filter(|purse| purse.shard() != route.shard).map(Lane::Incoming);
        for lane in
            purses.into_iter().flatten().map(|purse| Lane::Purse(caller, purse)).chain(key_lane).chain(incoming_lane)
        {
            self.lanes.push(lane, slot);
        }
    }

    /// Changes a record, and the sums and the deadline that depend on it.
    fn modify_call(&mut self, slot: Slot, modify: impl FnOnce(&mut EntryCall)) {
        let record = self.calls.get_mut(slot).expect("only an existing call is changed");
        let (counts, old_deadline_us) =
            (self.callers.entry(get_caller_key(&record.call)).or_default(), record.deadline_us);
        counts.add_call(record, -1);
        let was_indexed = record.get_held_offer().is_some_and(|offer| self.held_offers.remove(&offer));
        modify(record);
        self.held_offers.extend(record.get_held_offer().filter(|_| was_indexed));
        counts.add_call(record, 1);
        if record.deadline_us != old_deadline_us {
            old_deadline_us.inspect(|&deadline_us| _ = self.deadlines.remove(&(deadline_us, slot)));
            self.deadlines.extend(record.deadline_us.map(|deadline_us| (deadline_us, slot)));
        }
    }

    fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.modify_call(slot, |record| record.phase = phase);
    }

    /// Takes a call out of some lanes, and wakes the calls that followed it there.
    fn leave_lanes(&mut self, slot: Slot, is_selected: impl Fn(Lane) -> bool) {
        if !self.pending_guards.is_empty() {
            self.end_last_guard(slot, &is_selected);
        }
        let Self { lanes, ready_slots, deferred_check_count, .. } = self;
        if *deferred_check_count > 0 {
            let left_lanes = lanes.iterate_neighbors(slot).map(|(lane, ..)| lane).filter(|&lane| is_selected(lane));
            ready_slots.extend(left_lanes.filter_map(|lane| match lane {
                Lane::Observers(caller) | Lane::Guarding(caller) => lanes.get_first(Lane::Checks(caller)),
                _ => None,
            }));
        }
        // A barrier or an unresolved facet delays every call up to the next of its kind.
        for (lane, _, next_obstacle) in lanes.iterate_neighbors(slot).filter(|&(lane, ..)| is_selected(lane)) {
            let delayed_lane = match lane {
                Lane::Barriers(caller) => Lane::All(caller),
                Lane::Unresolved(caller, shard) => Lane::HeldShard(caller, shard),
                _ => continue,
            };
            ready_slots.extend(lanes.iterate_after(delayed_lane, slot).take_while(|&next| Some(next) != next_obstacle));
        }
        lanes.remove(slot, is_selected, |lane, next| {
            if !matches!(lane, Lane::Incoming(_)) && !lane.has_observers() {
                ready_slots.push_back(next);
            }
        });
    }

    fn detach_call(&mut self, slot: Slot) {
        self.leave_lanes(slot, |_| true);
        self.modify_call(slot, |record| {
            (record.phase, record.awaits_verdict, record.deadline_us) = (Phase::Detached, false, None);
        });
    }

    /// Forgets a call. Later results of its step are ignored.
    fn remove_call(&mut self, slot: Slot, steady_time_us: u64) {
        let record = self.calls.remove(slot).expect("only an existing call ends");
        let caller = get_caller_key(&record.call);
        let was_oldest = self.lanes.get_first(Lane::All(caller)) == Some(slot);
        self.leave_lanes(slot, |_| true);
        self.slots_by_number.remove(&record.number);
        self.deferred_check_count -= usize::from(matches!(record.phase, Phase::DeferredCheck { .. }));
        record.get_held_offer().inspect(|offer| _ = self.held_offers.remove(offer));
        record.deadline_us.inspect(|&deadline_us| _ = self.deadlines.remove(&(deadline_us, slot)));
        let counts = self.callers.entry(caller).or_default();
        counts.add_call(&record, -1);
        if was_oldest {
            counts.progress_time_us = steady_time_us;
        }
        if counts.call_count == 0 {
            self.callers.remove(&caller);
        }
        for owner in record.call.owner.iterate_scopes() {
            let usage = self.usages.entry(owner).or_default();
            usage.weight -= get_weight(&record.call);
            usage.cancel_count -= u64::from(is_cancel(&record.call) && owner == record.call.owner);
            if usage.weight == 0 {
                self.usages.remove(&owner);
            }
        }
    }
}
