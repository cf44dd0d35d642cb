//! The steps of this shard: the calls that wait at a purse or a mint, or have a reservation there.
//!
//! **Rule 2.** The debit of a transfer to another shard *reserves* its amount and its key, until the entry reports the result of the
//! credit. The credit is the commit point, and never waits. A step waits for a reservation only if that can change its result, and
//! then in arrival order among all callers. For anything else, such as a verdict, it delays only its own caller's later steps.

mod guards;
mod offers;
mod progress;
mod reservations;
mod timers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId, tables};
use kenvat_shard_state::Flow;
use serde::{Deserialize, Serialize};

use self::offers::OfferPosition;
pub use self::offers::Viewer;
pub use self::progress::Attempt;
use crate::call::{Call, Method, Order};
use crate::call_limits::get_weight;
use crate::encoding::implement_slot_record;
use crate::ids::{LedgerObject, Owner, PurseKey};
use crate::lanes::{Lanes, Slot};
use crate::methods::NewKey;
use crate::policy::{Requester, Verdict, Verdicts};
use crate::queries::Request;
use crate::store::slots::SlotTable;
use crate::store::{Access, KeyId};

/// An earlier call of the step's caller may wait for a verdict.
const FOLLOWS_APPROVAL: u8 = 1;
/// See [`guards`].
const IS_GUARDED: u8 = 1 << 1;
const IS_COVERED: u8 = 1 << 2;

/// Names a call in the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId {
    pub entry: ShardId,
    pub number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    /// The executing steps of a caller that name a purse of this shard, as source or destination.
    Caller(VatId, PurseKey),
    /// The steps of a caller and a purse with [`Order::Light`] or [`Order::Close`], also the parked ones.
    Control(VatId, PurseKey),
    /// The unreserved steps whose source is a purse or a spending facet. Those of a mint count for its treasury.
    Source(PurseKey),
    /// The unreserved steps that credit a purse of this shard.
    Destination(PurseKey),
    /// The steps that a revocation of their destination has yet to end. After a failover they fail in their turn instead.
    Failing,
    /// The `close` calls of a caller for a purse or a spending facet.
    Closing(VatId, PurseKey),
    /// The unreserved steps with a key. They get its outcome as soon as it has one, so it cannot expire while they wait.
    Keyed(KeyId),
    Wait(Wait),
    /// The waiting `set_purse_frozen` calls of a purse, which no debit passes.
    Freezing(PurseKey),
    /// The unreserved steps of a purse that are [guarded](guards).
    Guarded(PurseKey),
    /// The steps with a reservation at a purse, or through a spending facet.
    Reserved(PurseKey),
    /// The step that has reserved a key.
    ReservedKey(KeyId),
    /// The repeats that end with a step.
    Joined(StepId),
    /// The changes of a ledger's settings that some shard has not confirmed.
    Unconfirmed(VatId),
}

/// What keeps a call from ending. Its method has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    /// The verdict, or an earlier call of the caller.
    Clearance,
    /// The reservations of a purse, or the earlier steps that wait for them.
    Balance(PurseKey),
    /// The end of the operation that has reserved a key.
    Key(KeyId),
    /// The end of an earlier step that has a key, and may be an offer.
    Offer(KeyId),
    /// The registration of an account's first purse of a ledger on a shard.
    Registration(VatId, AccountId, ShardId),
    /// The window of the flow that carries the call's journal entries.
    Window(Flow),
    /// A response to one of an account's many requests to a shard.
    Responses(AccountId, ShardId),
    /// The reservations through a spending facet. Its `close` has already had its effect.
    Facet(PurseKey),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    /// It has lost the call's amount. `create_purse` has none.
    pub source: Option<Access>,
    pub key: Option<NewKey>,
    /// Whether the entry may still release it.
    pub is_early: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    Parked,
    /// With the number that orders it in the lanes of its caller.
    Executing(u64),
    /// It executes without regard to other steps of its caller.
    Unordered,
    Reserved(Reservation),
    Joined(StepId),
    /// Another module will call [`crate::operation::Operation::finish_step`].
    Delegated,
    /// As [`Self::Delegated`], for a read of its purse's history that has sent this request to this shard. It never runs again.
    Reading(ShardId, Request),
    /// It has changed the settings to this version, which these shards have not confirmed.
    Unconfirmed(u64, BTreeSet<ShardId>),
}

#[derive(Serialize, Deserialize)]
struct Step {
    id: StepId,
    /// Orders the steps of this shard by arrival, and is the call id of the request for the verdict.
    sequence: u64,
    call: Arc<Call>,
    /// The purse that the step runs on.
    purse: Option<PurseKey>,
    /// The key under which an offer is listed and cancelled until it has a hold.
    offer_key: Option<u64>,
    /// The call's key, if that is on this shard.
    key: Option<KeyId>,
    flags: u8,
    state: State,
    /// A method that needs no policy [records](Steps::approve_step) here that it has passed its own check.
    verdict: Verdict,
    /// The fields of the last [`crate::messages::StepResult::Waiting`].
    reported_wait: (bool, bool),
    /// Whether the record of its call, at this shard's entry, contains its reservation. Both end in one operation.
    #[serde(skip)]
    is_stored_by_entry: bool,
    /// Whether its amount is in [`Steps::debit_totals`].
    #[serde(skip)]
    is_counted: bool,
    /// The steady time from which [`timers`] measure its state.
    #[serde(skip)]
    timer_start_us: Option<u64>,
}

implement_slot_record!(
    Step,
    |step| {
        let shard_count = if let State::Unconfirmed(_, shards) = &step.state { shards.len() } else { 0 };
        128 + step.call.estimate_bytes() + 3 * shard_count
    },
    fn needs_storage(&self) -> bool {
        !self.is_stored_by_entry
    }
);

pub struct Steps {
    shard: ShardId,
    records: SlotTable<Step>,
    slots_by_id: HashMap<StepId, Slot>,
    lanes: Lanes<Lane>,
    offers: BTreeMap<OfferPosition, Slot>,
    /// By ledger, without those of `create_purse`.
    reservation_counts: HashMap<VatId, u32>,
    /// By ledger and item, the reservations of issues that will store its metadata when they end. No entry is 0.
    metadata_counts: HashMap<(VatId, u64), u32>,
    /// The weight of each account's steps. No entry is 0.
    weights: HashMap<Owner, u64>,
    /// The steps that may be able to advance. A superfluous slot is harmless.
    ready_slots: VecDeque<Slot>,
    /// How many of the first `ready_slots` are those from [`Self::open`].
    unchecked_count: usize,
    /// The steps to wake at steady times. A superfluous one is harmless.
    timers: BTreeSet<(u64, Slot)>,
    /// While it is 0, a payout needs no lookup for [`guards`].
    guarded_count: usize,
    /// By purse and item, or `None` for all, the amounts of the waiting debits that are from this shard's entry, or have got a guard's request,
    /// or are offers that only covered steps precede.
    debit_totals: HashMap<(PurseKey, Option<u64>), u128>,
}

/// Returns the items to which `call` gives metadata.
fn get_described_items(call: &Call) -> &[u64] {
    match &call.method {
        Method::Transfer(transfer) if transfer.metadata.is_some() => transfer.amount.items(),
        _ => &[],
    }
}

impl Step {
    fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Returns the purse of its [`Lane::Source`].
    fn get_source_purse(&self) -> Option<PurseKey> {
        let is_of_mint = matches!(self.call.target, LedgerObject::Mint(_));
        self.purse.or(is_of_mint.then(|| PurseKey::from_treasury(self.call.ledger)))
    }

    fn is_waiting(&self) -> bool {
        matches!(self.state, State::Parked | State::Executing(_) | State::Unordered)
    }
}

impl Steps {
    /// Reads the steps, and rebuilds their lanes. Each finds out again what it waits for.
    pub fn open(shard: ShardId, verdicts: &mut Verdicts, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut steps = Self {
            shard,
            records: SlotTable::open(tables::LEDGER_STEPS, state)?,
            slots_by_id: HashMap::default(),
            lanes: Lanes::default(),
            offers: BTreeMap::new(),
            reservation_counts: HashMap::default(),
            metadata_counts: HashMap::default(),
            weights: HashMap::default(),
            ready_slots: VecDeque::new(),
            unchecked_count: 0,
            timers: BTreeSet::new(),
            guarded_count: 0,
            debit_totals: HashMap::default(),
        };
        let mut slots = Vec::from_iter(steps.records.iter().map(|(slot, _)| slot));
        slots.sort_unstable_by_key(|&slot| steps.get_step(slot).sequence);
        for &slot in &slots {
            steps.index_step(slot);
            // The lane of a key is in the order of arrival, unlike those that the next loop fills.
            if let Some(key) = steps.get_step(slot).key.filter(|_| steps.get_step(slot).is_waiting()) {
                steps.lanes.push(Lane::Keyed(key), slot);
            }
            let Step { id, sequence, call, verdict, .. } = steps.get_step(slot);
            if let &Verdict::Awaited { deadline_us, .. } = verdict {
                verdicts.insert_request(*sequence, deadline_us, Requester::from_step(*id, call));
            }
        }
        slots.sort_by_key(|&slot| if let State::Executing(number) = steps.get_step(slot).state { number } else { 0 });
        for slot in slots {
            match steps.get_step(slot).state {
                State::Delegated => steps.set_state(slot, State::Unordered),
                _ => steps.enter_state_lanes(slot),
            }
            if steps.get_step(slot).has_flag(IS_GUARDED | IS_COVERED) {
                steps.count_debit(slot);
            }
            // No new debit may pass a freeze before that has run again.
            if let Step { ref call, purse: Some(purse), state: State::Executing(_), .. } = *steps.get_step(slot)
                && matches!(call.method, Method::SetPurseFrozen { .. })
            {
                [Lane::Wait(Wait::Balance(purse)), Lane::Freezing(purse)]
                    .into_iter()
                    .for_each(|lane| steps.lanes.push(lane, slot));
            }
            steps.ready_slots.push_back(slot);
        }
        steps.unchecked_count = steps.ready_slots.len();
        Ok(steps)
    }

    /// Adds a step that has reserved its debit without waiting.
    #[inline]
    pub fn insert_reservation(
        &mut self,
        (id, sequence): (StepId, u64),
        call: Arc<Call>,
        reservation: Reservation,
        is_stored_by_entry: bool,
    ) {
        self.insert_step(Step {
            id,
            sequence,
            call,
            purse: reservation.source.map(|source| source.purse),
            offer_key: None,
            key: reservation.key.map(|key| key.id),
            flags: 0,
            state: State::Reserved(reservation),
            verdict: Verdict::Unrequested,
            reported_wait: (false, false),
            is_stored_by_entry,
            is_counted: false,
            timer_start_us: None,
        });
    }

    pub fn step_count(&self) -> usize {
        self.records.len()
    }

    pub fn has_ready_slot(&self) -> bool {
        !self.ready_slots.is_empty() || !self.lanes.is_empty(Lane::Failing)
    }

    /// Returns a step for [`crate::operation::Operation::fail_destination`].
    #[inline]
    pub fn pop_failing_slot(&mut self) -> Option<Slot> {
        let slot = self.lanes.get_first(Lane::Failing)?;
        self.leave_lanes(slot, |lane| lane == Lane::Failing);
        Some(slot)
    }

    fn schedule_failure(&mut self, slot: Slot) {
        self.leave_lanes(slot, |lane| matches!(lane, Lane::Destination(_)));
        self.lanes.push(Lane::Failing, slot);
    }

    pub fn find_account(&self, slot: Slot) -> Option<AccountId> {
        self.records.get(slot).map(|step| step.call.owner.account)
    }

    pub fn pop_ready_slot(&mut self) -> Option<Slot> {
        self.unchecked_count = self.unchecked_count.saturating_sub(1);
        self.ready_slots.pop_front()
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.records.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.records.write_changes(batch);
    }

    #[inline]
    pub fn has_reservation(&self, purse: PurseKey) -> bool {
        !self.lanes.is_empty(Lane::Reserved(purse))
    }

    pub fn has_ledger_reservation(&self, ledger: VatId) -> bool {
        self.reservation_counts.contains_key(&ledger)
    }

    /// Returns whether the end of a reservation may still give metadata to one of `items`.
    pub fn has_pending_metadata(&self, ledger: VatId, items: &[u64]) -> bool {
        items.iter().any(|&item| self.metadata_counts.contains_key(&(ledger, item)))
    }

    /// Returns the step that has reserved `key`, with its call and its reservation.
    pub fn find_key_reservation(&self, key: KeyId) -> Option<(StepId, &Call, &Reservation)> {
        match self.get_step(self.lanes.get_first(Lane::ReservedKey(key))?) {
            Step { id, call, state: State::Reserved(reservation), .. } => Some((*id, call, reservation)),
            _ => None,
        }
    }

    /// Iterates over the steps that await a part of a history, each with its number and the shard and contents of its request.
    pub fn iterate_history_reads(&self) -> impl Iterator<Item = (u64, StepId, &Call, ShardId, &Request)> {
        self.records.iter().filter_map(|(_, step)| match &step.state {
            State::Reading(shard, request) => Some((step.sequence, step.id, &*step.call, *shard, request)),
            _ => None,
        })
    }

    /// Iterates over the ledger and the number of units or items of each reservation.
    pub fn iterate_reservations(&self) -> impl Iterator<Item = (VatId, u64)> {
        let steps = self.records.iter().filter(|(_, step)| matches!(step.state, State::Reserved(_)));
        steps.filter_map(|(_, step)| Some((step.call.ledger, step.call.get_debit_amount()?.count())))
    }

    /// Iterates over the versions of the settings of `ledger` that are not confirmed, each with the shards that have not.
    pub fn iterate_unconfirmed(&self, ledger: VatId) -> impl Iterator<Item = (u64, &BTreeSet<ShardId>)> {
        self.lanes.iterate(Lane::Unconfirmed(ledger)).filter_map(|slot| match &self.get_step(slot).state {
            State::Unconfirmed(version, shards) => Some((*version, shards)),
            _ => None,
        })
    }

    /// Lets the waiting steps of a purse or a spending facet check their references again.
    pub fn wake_source(&mut self, source: PurseKey) {
        self.ready_slots.extend(self.lanes.iterate(Lane::Source(source)));
    }

    /// Lets the waiting steps of `account` find that it is disabled, in the order of their arrival.
    pub fn wake_account(&mut self, account: AccountId) {
        if self.weights.contains_key(&account.into()) {
            let steps = self.records.iter().filter(|(_, step)| step.call.owner.account == account && step.is_waiting());
            let slots = BTreeMap::from_iter(steps.map(|(slot, step)| (step.sequence, slot)));
            self.ready_slots.extend(slots.into_values());
        }
    }

    /// Lets the waiting steps with `key` find its new record.
    #[inline]
    pub fn wake_key(&mut self, key: KeyId) {
        self.ready_slots.extend(self.lanes.iterate(Lane::Keyed(key)));
    }

    /// Returns whether the oldest step with `key` is one that `viewer` sees.
    pub fn has_keyed_step(&self, key: KeyId, viewer: Viewer) -> bool {
        let step = self.lanes.get_first(Lane::Keyed(key)).map(|slot| self.get_step(slot));
        step.is_some_and(|step| step.call.caller != viewer.caller || step.id.number < viewer.number)
    }

    /// Returns whether a step that the previous leader has stored may not have looked up its key yet.
    pub fn is_recovering(&self) -> bool {
        self.unchecked_count > 0
    }

    /// Wakes the steps that have waited for `wait`. One that needs it again is then the first to wait.
    pub fn end_wait(&mut self, wait: Wait) {
        while self.wake_first(wait) {}
    }

    /// Wakes the step that has waited longest for `wait`, and returns whether there was one.
    pub fn wake_first(&mut self, wait: Wait) -> bool {
        let Some(slot) = self.lanes.get_first(Lane::Wait(wait)) else { return false };
        self.lanes.remove(slot, |lane| lane == Lane::Wait(wait), |_, _| {});
        self.ready_slots.push_back(slot);
        true
    }

    pub fn wake_step(&mut self, id: StepId) {
        self.ready_slots.extend(self.slots_by_id.get(&id));
    }

    pub fn is_waiting(&self, id: StepId) -> bool {
        self.slots_by_id.get(&id).is_some_and(|&slot| self.get_step(slot).is_waiting())
    }

    pub fn approve_step(&mut self, id: StepId) {
        if let Some(&slot) = self.slots_by_id.get(&id) {
            let step = self.modify_step(slot);
            step.verdict = Verdict::Approved { policy: step.call.ledger };
        }
    }

    pub fn find_call(&self, id: StepId) -> Option<Arc<Call>> {
        self.slots_by_id.get(&id).map(|&slot| self.get_step(slot).call.clone())
    }

    fn get_step(&self, slot: Slot) -> &Step {
        self.records.get(slot).expect("a slot leaves its lanes and indexes together with its step")
    }

    fn modify_step(&mut self, slot: Slot) -> &mut Step {
        self.records.get_mut(slot).expect("only an existing step is changed")
    }

    fn get_unstored_fields(&mut self, slot: Slot) -> &mut Step {
        self.records.get_unstored_fields(slot).expect("only an existing step is changed")
    }

    fn insert_step(&mut self, step: Step) -> Slot {
        let slot = self.records.insert(step);
        self.index_step(slot);
        self.enter_state_lanes(slot);
        slot
    }

    fn index_step(&mut self, slot: Slot) {
        let step = self.records.get(slot).expect("the step was just inserted");
        self.slots_by_id.insert(step.id, slot);
        self.guarded_count += usize::from(step.has_flag(IS_GUARDED));
        step.call
            .owner
            .iterate_scopes()
            .for_each(|scope| *self.weights.entry(scope).or_default() += get_weight(&step.call));
        self.offers.extend(step.get_offer_position().map(|key| (key, slot)));
        if let (Some(purse), Order::Light | Order::Close) = (step.purse, step.call.get_order())
            && matches!(step.state, State::Parked | State::Executing(_))
        {
            self.lanes.push(Lane::Control(step.call.caller, purse), slot);
            if matches!(step.call.method, Method::Close) {
                self.lanes.push(Lane::Closing(step.call.caller, step.call.get_spending_facet().unwrap_or(purse)), slot);
            }
        }
    }

    fn enter_state_lanes(&mut self, slot: Slot) {
        let step @ Step { call, purse, state, .. } = self.records.get(slot).expect("only an existing step has a state");
        let mut enter_lane = |lane| self.lanes.push(lane, slot);
        let destination = call.get_route().destination.filter(|purse| purse.shard() == self.shard);
        if step.is_waiting() {
            destination.into_iter().for_each(|purse| enter_lane(Lane::Destination(purse)));
            step.key.into_iter().for_each(|key| enter_lane(Lane::Keyed(key)));
            purse.filter(|_| step.has_flag(IS_GUARDED)).into_iter().for_each(|purse| enter_lane(Lane::Guarded(purse)));
            step.get_source_purse()
                .into_iter()
                .chain(call.get_spending_facet())
                .for_each(|source| enter_lane(Lane::Source(source)));
        }
        match state {
            State::Executing(_) => {
                purse.iter().copied().chain(destination).for_each(|purse| enter_lane(Lane::Caller(call.caller, purse)));
            }
            State::Reserved(Reservation { source, key, .. }) => {
                key.iter().for_each(|key| enter_lane(Lane::ReservedKey(key.id)));
                if let Some(source) = source {
                    enter_lane(Lane::Reserved(source.purse));
                    source.facet_key().into_iter().for_each(|facet| enter_lane(Lane::Reserved(facet)));
                    *self.reservation_counts.entry(call.ledger).or_default() += 1;
                    for &item in get_described_items(call) {
                        *self.metadata_counts.entry((call.ledger, item)).or_default() += 1;
                    }
                }
            }
            State::Joined(first) => enter_lane(Lane::Joined(*first)),
            State::Unconfirmed(..) => enter_lane(Lane::Unconfirmed(call.ledger)),
            State::Parked | State::Unordered | State::Delegated | State::Reading(..) => {}
        }
    }

    /// Takes a step out of the lanes that `is_selected`, and wakes the steps that have waited behind it.
    fn leave_lanes(&mut self, slot: Slot, is_selected: impl Fn(Lane) -> bool) {
        self.lanes.remove(slot, is_selected, |lane, next| {
            if matches!(lane, Lane::Caller(..) | Lane::Control(..) | Lane::Wait(Wait::Balance(_))) {
                self.ready_slots.push_back(next);
            }
        });
    }

    /// Takes a reservation out of the counts, and wakes the steps that have waited for it.
    fn leave_state(&mut self, slot: Slot) {
        let Step { ref call, state: State::Reserved(Reservation { source, key, .. }), .. } = *self.get_step(slot)
        else {
            return;
        };
        let (ledger, call) = (call.ledger, call.clone());
        key.into_iter().for_each(|key| self.end_wait(Wait::Key(key.id)));
        let Some(source) = source else { return };
        self.ready_slots.extend(self.lanes.get_first(Lane::Wait(Wait::Balance(source.purse))));
        if let Some(facet) = source.facet_key().filter(|&facet| self.lanes.iterate(Lane::Reserved(facet)).eq([slot])) {
            self.end_wait(Wait::Facet(facet));
        }
        let count = self.reservation_counts.entry(ledger).or_default();
        *count -= 1;
        if *count == 0 {
            self.reservation_counts.remove(&ledger);
        }
        for &item in get_described_items(&call) {
            let count = self.metadata_counts.entry((ledger, item)).or_default();
            *count -= 1;
            if *count == 0 {
                self.metadata_counts.remove(&(ledger, item));
            }
        }
    }

    fn set_state(&mut self, slot: Slot, state: State) {
        self.leave_state(slot);
        if !matches!(state, State::Executing(_)) {
            self.leave_lanes(slot, |_| true);
        }
        let step = self.modify_step(slot);
        if !matches!(state, State::Executing(_)) {
            step.timer_start_us = None;
        }
        step.state = state;
        self.enter_state_lanes(slot);
    }

    fn remove_step(&mut self, slot: Slot) -> Step {
        self.leave_state(slot);
        self.leave_lanes(slot, |_| true);
        let step = self.records.remove(slot).expect("only an existing step ends");
        self.slots_by_id.remove(&step.id);
        self.uncount_debit(&step);
        self.guarded_count -= usize::from(step.has_flag(IS_GUARDED));
        for scope in step.call.owner.iterate_scopes() {
            let weight = self.weights.entry(scope).or_default();
            *weight -= get_weight(&step.call);
            if *weight == 0 {
                self.weights.remove(&scope);
            }
        }
        step.key.into_iter().for_each(|key| self.end_wait(Wait::Offer(key)));
        step.get_offer_position().inspect(|key| _ = self.offers.remove(key));
        step
    }
}
