//! The messages that wait for the [check of an offer's destination](kenvat_ledger::destination_check) or for the
//! [upgrade of its agent](crate::paused_agents): that offer's `add`, and the later messages about offers of its purse and account.
//!
//! They keep their order, so to the rest of the escrow they have only arrived later. After [`MAX_WAIT_US`], an unavailable shard
//! delays no cancel, no inspection and no expiry.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use kenvat_interface::{OfferId, PurseId};
use kenvat_ledger::call_limits::get_weight_limit;
use kenvat_ledger::call_times::CallTime;
use kenvat_ledger::destination_check::{CheckId, create_check_request, disable_destination};
use kenvat_ledger::escrow_messages::{EscrowMessage, FundedOffer};
use kenvat_ledger::lanes::{Lanes, Slot};
use kenvat_ledger::store::slots::{SlotRecord, SlotTable};
use kenvat_protocol::codec::{Reader, decode_value, write_value};
use kenvat_protocol::message::{Message, Reference};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::tables::POSTPONED_ESCROW_MESSAGES;
use kenvat_protocol::{AccountId, HashMap, VatId};
use kenvat_shard_state::Flow;

use crate::lifecycle::ID_COLLISION_REASON;
use crate::offer::{Offer, create_hold_id, get_weight};
use crate::operation::{Operation, get_reply_target};
use crate::paused_agents::PausedAgents;

/// How long an offer awaits the report of the entry's request, before the escrow sends its own.
const REQUEST_DELAY_US: u64 = 250_000;
/// As for a cancel that waits in a ledger.
const MAX_WAIT_US: u64 = 3_000_000;
/// The escrow remembers at least this many reports that have preceded their offers, and at most twice as many.
const EARLY_REPORT_COUNT: usize = 1 << 14;
/// An upper bound of a record without its message's payload.
const BASE_RECORD_BYTES: usize = 128;
const TIMER_FUEL: u64 = 1_000;

/// The vat and the id of an offer's source, and the offer's account.
type Source = (VatId, PurseId, AccountId);

/// It is not stored, because any check before the offer opens is valid.
#[derive(Clone, Copy)]
enum Check {
    Awaited { id: CheckId, is_requested: bool },
    Done { is_revoked: bool },
}

struct PostponedMessage {
    /// Orders the messages by arrival.
    sequence: u64,
    /// A steady time.
    arrival_time_us: u64,
    source: Source,
    message: Message,
    /// The payload of an `add`.
    offer: Option<FundedOffer>,
    check: Check,
    is_paused: bool,
    /// The steady time at which [`Operation::handle_timer`] is due.
    timer_us: u64,
}

impl Check {
    fn from_offer(offer: Option<&FundedOffer>) -> Self {
        let id = offer.and_then(|offer| offer.check.get_id());
        id.map_or(Self::Done { is_revoked: false }, |id| Self::Awaited { id, is_requested: false })
    }
}

impl SlotRecord for PostponedMessage {
    fn encode(&self, output: &mut Vec<u8>) {
        // An `add` contains its source.
        write_value(output, &(self.sequence, self.arrival_time_us, self.offer.is_none().then_some(self.source)));
        self.message.encode(output);
    }

    fn decode(bytes: &[u8]) -> Result<Self, StateError> {
        let mut reader = Reader::new(bytes);
        let (sequence, arrival_time_us, source): (_, _, Option<Source>) = reader.read_value()?;
        let message = Message::decode(&Bytes::copy_from_slice(reader.remaining()))?;
        let (source, offer) = match source {
            Some(source) => (source, None),
            None => match decode_value(&message.payload)? {
                EscrowMessage::Add(offer) => (get_source(&message, &offer), Some(offer)),
                payload => return Err(StateError(format!("postponed message {sequence} is {payload:?}"))),
            },
        };
        let check = Check::from_offer(offer.as_ref());
        Ok(Self { sequence, arrival_time_us, source, message, offer, check, is_paused: false, timer_us: 0 })
    }

    fn estimate_bytes(&self) -> usize {
        BASE_RECORD_BYTES + self.message.payload.len()
    }
}

fn get_source(add: &Message, offer: &FundedOffer) -> Source {
    (add.sender, offer.hold.0, add.account)
}

pub struct PostponedMessages {
    records: SlotTable<PostponedMessage>,
    lanes: Lanes<Source>,
    /// Of each `add`.
    slots_by_offer: HashMap<OfferId, Slot>,
    slots_by_check: HashMap<CheckId, Slot>,
    /// No entry is 0.
    account_weights: HashMap<AccountId, u64>,
    timers: BTreeSet<(u64, Slot)>,
    /// The messages that may be able to run. A superfluous slot is harmless.
    ready_slots: VecDeque<Slot>,
    next_sequence: u64,
    paused_agents: PausedAgents,
    /// When the destination was revoked, if it was, in a newer and an older generation. The offer of a report may never arrive.
    early_reports: [HashMap<CheckId, Option<CallTime>>; 2],
}

impl PostponedMessages {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut messages = Self {
            records: SlotTable::open(POSTPONED_ESCROW_MESSAGES, state)?,
            lanes: Lanes::default(),
            slots_by_offer: HashMap::default(),
            slots_by_check: HashMap::default(),
            account_weights: HashMap::default(),
            timers: BTreeSet::new(),
            ready_slots: VecDeque::new(),
            next_sequence: 0,
            paused_agents: PausedAgents::default(),
            early_reports: Default::default(),
        };
        let mut slots = Vec::from_iter(messages.records.iter().map(|(slot, record)| (record.sequence, slot)));
        slots.sort_unstable();
        for (sequence, slot) in slots {
            messages.index_message(slot);
            messages.ready_slots.push_back(slot);
            messages.next_sequence = sequence + 1;
        }
        Ok(messages)
    }

    pub fn contains_offer(&self, id: OfferId) -> bool {
        self.slots_by_offer.contains_key(&id)
    }

    /// Iterates over the id and the account of each offer.
    pub fn iterate_offers(&self) -> impl Iterator<Item = (OfferId, AccountId)> {
        self.slots_by_offer.iter().filter_map(|(&id, &slot)| Some((id, self.records.get(slot)?.message.account)))
    }

    pub fn iterate_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.account_weights.keys().copied()
    }

    /// Returns a steady time.
    pub fn next_deadline_us(&self) -> Option<u64> {
        let deadlines_us = [self.timers.first().map(|&(timer_us, _)| timer_us), self.paused_agents.next_deadline_us()];
        if self.ready_slots.is_empty() { deadlines_us.into_iter().flatten().min() } else { Some(0) }
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.records.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.records.write_changes(batch);
    }

    fn get_record(&mut self, slot: Slot) -> &mut PostponedMessage {
        self.records.get_unstored_fields(slot).expect("a slot leaves its lane and indexes together with its message")
    }

    fn set_timer(&mut self, slot: Slot, timer_us: u64) {
        let old_timer_us = std::mem::replace(&mut self.get_record(slot).timer_us, timer_us);
        self.timers.remove(&(old_timer_us, slot));
        self.timers.insert((timer_us, slot));
    }

    fn index_message(&mut self, slot: Slot) {
        let record = self.records.get(slot).expect("the message was just inserted");
        self.lanes.push(record.source, slot);
        self.slots_by_offer.extend(record.offer.as_ref().map(|offer| (offer.id, slot)));
        if let Check::Awaited { id, .. } = record.check {
            self.slots_by_check.insert(id, slot);
        }
        *self.account_weights.entry(record.message.account).or_default() += get_weight(&record.message.payload);
        self.timers.insert((record.timer_us, slot));
    }

    fn remove_message(&mut self, slot: Slot) -> PostponedMessage {
        let record = self.records.remove(slot).expect("only an existing message ends");
        self.lanes.remove(slot, |_| true, |_, next| self.ready_slots.push_back(next));
        record.offer.as_ref().inspect(|offer| _ = self.slots_by_offer.remove(&offer.id));
        if let Check::Awaited { id, .. } = record.check {
            self.slots_by_check.remove(&id);
        }
        let weight = self.account_weights.entry(record.message.account).or_default();
        *weight -= get_weight(&record.message.payload);
        if *weight == 0 {
            self.account_weights.remove(&record.message.account);
        }
        self.timers.remove(&(record.timer_us, slot));
        record
    }

    pub fn record_report(&mut self, id: CheckId, revocation_time: Option<CallTime>) {
        if let Some(slot) = self.slots_by_check.remove(&id) {
            let record = self.get_record(slot);
            let is_revoked = record.offer.as_ref().is_some_and(|offer| offer.check.is_diverted(revocation_time));
            record.check = Check::Done { is_revoked };
            return self.ready_slots.push_back(slot);
        }
        if self.early_reports[0].len() >= EARLY_REPORT_COUNT {
            self.early_reports.swap(0, 1);
            self.early_reports[0].clear();
        }
        self.early_reports[0].insert(id, revocation_time);
    }
}

impl Operation<'_> {
    /// Handles the `add` of a ledger service, now or once its turn has come.
    #[inline]
    pub fn receive_offer(&mut self, message: &mut Message, offer: FundedOffer) -> Result<(), StateError> {
        self.escrow.expiries.record_new_offer(message.account);
        let (postponed, source) = (&mut self.escrow.postponed, get_source(message, &offer));
        let mut check = Check::from_offer(Some(&offer));
        if let Check::Awaited { id, .. } = check
            && let Some(revocation_time) = postponed.early_reports.iter_mut().find_map(|reports| reports.remove(&id))
        {
            check = Check::Done { is_revoked: offer.check.is_diverted(revocation_time) };
        }
        let is_first = postponed.records.is_empty() || postponed.lanes.is_empty(source);
        let paused_agent = postponed.paused_agents.find_paused_agent(message, self.host);
        match check {
            Check::Done { is_revoked } if is_first && paused_agent.is_none() => {
                return self.add_checked_offer(message, offer, is_revoked, 0);
            }
            _ if postponed.contains_offer(offer.id) => {
                self.refund_unopened_offer(message, &offer, ID_COLLISION_REASON);
            }
            _ if self.has_space_to_postpone(message)? => {
                let slot = self.postpone_message(source, message.take(), Some(offer), check);
                if let Some(agent) = paused_agent {
                    self.escrow.postponed.get_record(slot).is_paused = true;
                    self.escrow.postponed.paused_agents.insert_offer(agent, slot, self.host);
                }
            }
            Check::Done { is_revoked } if is_first => return self.add_checked_offer(message, offer, is_revoked, 0),
            _ => {
                let reason = "declined: too many of the account's offers wait for the shards of their destinations, or for \
                    upgrades of their agents; retry later";
                self.refund_unopened_offer(message, &offer, reason);
            }
        }
        Ok(())
    }

    /// Postpones a `message` about offer `id`, and returns true, if an earlier one of that offer's source waits.
    pub fn postpone_behind_source(&mut self, message: &Message, id: OfferId) -> Result<bool, StateError> {
        if self.escrow.postponed.records.is_empty() || self.is_resuming {
            return Ok(false);
        }
        let source = match self.escrow.postponed.slots_by_offer.get(&id) {
            Some(&slot) => Some(self.escrow.postponed.get_record(slot).source),
            None => {
                self.find_offer(id)?.map(|stored| (stored.offer.hold_vat, stored.offer.hold.0, stored.offer.account))
            }
        };
        let Some(source) = source.filter(|&source| !self.escrow.postponed.lanes.is_empty(source)) else {
            return Ok(false);
        };
        let has_space = self.has_space_to_postpone(message)?;
        if has_space {
            self.postpone_message(source, message.clone(), None, Check::from_offer(None));
        }
        Ok(has_space)
    }

    /// Refunds offer `id` of `vat`, if its `add` is postponed. Its agent has not heard of it.
    pub fn cancel_postponed_offer(&mut self, vat: VatId, id: OfferId) {
        let postponed = &mut self.escrow.postponed;
        if let Some(&slot) = postponed.slots_by_offer.get(&id)
            && postponed.get_record(slot).source.0 == vat
        {
            self.refund_postponed_offer(slot, "cancelled");
        }
    }

    /// Returns offer `id` as it would open now, and its weight, if it is postponed.
    pub fn find_postponed_offer(&self, id: OfferId) -> Result<Option<(Offer, u64)>, StateError> {
        let postponed = &self.escrow.postponed;
        let record = postponed.slots_by_offer.get(&id).and_then(|&slot| postponed.records.get(slot));
        let Some(PostponedMessage { message, offer: Some(offer), arrival_time_us, .. }) = record else {
            return Ok(None);
        };
        let age_us = self.host.get_steady_time_us().saturating_sub(*arrival_time_us);
        Ok(Some((self.create_offer(message, offer.clone(), None, age_us)?, get_weight(&message.payload))))
    }

    /// Refunds offer `id`, and returns true, if it is postponed.
    pub fn decline_postponed_offer(&mut self, id: OfferId, reason: &str) -> bool {
        let slot = self.escrow.postponed.slots_by_offer.get(&id).copied();
        slot.inspect(|&slot| self.refund_postponed_offer(slot, reason)).is_some()
    }

    /// The messages are in memory, so they have the limit of the calls that wait in a ledger.
    fn has_space_to_postpone(&mut self, message: &Message) -> Result<bool, StateError> {
        let postponed = &self.escrow.postponed;
        let limit =
            get_weight_limit(self.host.get_quotas(message.account)?.max_pending_calls, postponed.records.get_load());
        Ok(postponed.account_weights.get(&message.account).unwrap_or(&0) + get_weight(&message.payload) <= limit)
    }

    fn postpone_message(&mut self, source: Source, message: Message, offer: Option<FundedOffer>, check: Check) -> Slot {
        let (postponed, arrival_time_us) = (&mut self.escrow.postponed, self.host.get_steady_time_us());
        let (sequence, timer_us) = (postponed.next_sequence, arrival_time_us + REQUEST_DELAY_US);
        let record =
            PostponedMessage { sequence, arrival_time_us, source, message, offer, check, is_paused: false, timer_us };
        let slot = postponed.records.insert(record);
        postponed.index_message(slot);
        postponed.next_sequence += 1;
        slot
    }

    #[inline]
    fn add_checked_offer(
        &mut self,
        message: &mut Message,
        offer: FundedOffer,
        is_revoked: bool,
        age_us: u64,
    ) -> Result<(), StateError> {
        if is_revoked && let Some(Reference::Object(destination)) = message.references.last_mut() {
            disable_destination(destination);
        }
        self.add_offer(message, offer, None, age_us)
    }

    fn refund_unopened_offer(&mut self, add: &Message, offer: &FundedOffer, reason: &str) {
        self.escrow.observe_cut(offer.cut_number);
        self.refund_hold(create_hold_id(add.sender, offer.hold, offer.id), add.account, get_reply_target(add), reason);
    }

    fn refund_postponed_offer(&mut self, slot: Slot, reason: &str) {
        let PostponedMessage { message, offer, .. } = self.escrow.postponed.remove_message(slot);
        offer.inspect(|offer| self.refund_unopened_offer(&message, offer, reason));
    }

    /// Runs a message whose check is done.
    fn resume_message(&mut self, slot: Slot) -> Result<(), StateError> {
        let PostponedMessage { mut message, offer, check, arrival_time_us, .. } =
            self.escrow.postponed.remove_message(slot);
        if let Some(offer) = offer {
            let age_us = self.host.get_steady_time_us().saturating_sub(arrival_time_us);
            return self.add_checked_offer(
                &mut message,
                offer,
                matches!(check, Check::Done { is_revoked: true }),
                age_us,
            );
        }
        self.is_resuming = true;
        let result = self.run_method(&mut message);
        self.is_resuming = false;
        result
    }

    /// Runs the messages that no longer wait for anything, until the operation has used `max_fuel`.
    #[inline]
    pub fn resume_ready_messages(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while self.fuel_used < max_fuel
            && let Some(slot) = self.escrow.postponed.ready_slots.pop_front()
        {
            let postponed = &self.escrow.postponed;
            if let Some(&PostponedMessage { source, check: Check::Done { .. }, is_paused: false, .. }) =
                postponed.records.get(slot)
                && postponed.lanes.get_first(source) == Some(slot)
            {
                self.resume_message(slot)?;
                if self.must_yield(max_fuel) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Handles the due timers of postponed messages, until the operation has used `max_fuel`.
    pub fn run_postponement_timers(&mut self, max_fuel: u64) -> Result<(), StateError> {
        let postponed = &mut self.escrow.postponed;
        for slot in postponed.paused_agents.end_pauses(self.host) {
            postponed.records.get_unstored_fields(slot).into_iter().for_each(|record| record.is_paused = false);
            postponed.ready_slots.push_back(slot);
        }
        while self.fuel_used < max_fuel
            && let Some(&(timer_us, slot)) = self.escrow.postponed.timers.first()
            && timer_us <= self.host.get_steady_time_us()
        {
            self.fuel_used += TIMER_FUEL;
            self.handle_timer(slot)?;
            if self.must_yield(max_fuel) {
                break;
            }
        }
        Ok(())
    }

    /// Ends a message that has waited too long. Otherwise it requests its check, and sets a later timer.
    fn handle_timer(&mut self, slot: Slot) -> Result<(), StateError> {
        let record = self.escrow.postponed.get_record(slot);
        let age_us = self.host.get_steady_time_us().saturating_sub(record.arrival_time_us);
        let lifetime_us = record.offer.as_ref().map_or(0, |FundedOffer { terms, .. }| {
            let timeout_us = terms.timeout_us.map_or(u64::MAX, |timeout_us| timeout_us.saturating_sub(age_us));
            timeout_us.min(terms.deadline_us.unwrap_or(u64::MAX).saturating_sub(self.time_us))
        });
        let delay_us = match lifetime_us.max(MAX_WAIT_US.saturating_sub(age_us)) {
            0 if record.offer.is_none() => return self.resume_message(slot),
            0 => {
                self.refund_postponed_offer(slot, "expired");
                return Ok(());
            }
            // The shard's time can step past the deadline.
            delay_us if self.request_check(slot) => delay_us.min(age_us.max(MAX_WAIT_US)),
            delay_us => delay_us.min(REQUEST_DELAY_US),
        };
        self.escrow.postponed.set_timer(slot, self.host.get_steady_time_us() + delay_us);
        Ok(())
    }

    /// Returns false if a message still needs a request, because the flow to its destination's shard is congested.
    fn request_check(&mut self, slot: Slot) -> bool {
        let (escrow, cut_number) = (self.escrow.id, self.escrow.cut_number);
        let PostponedMessage { message, check, .. } = self.escrow.postponed.get_record(slot);
        let (Check::Awaited { id, is_requested: is_requested @ false }, Some(Reference::Object(destination))) =
            (check, message.references.last())
        else {
            return true;
        };
        let request = create_check_request(*id, destination, (escrow, message.account), cut_number);
        let flow = Flow { target: request.receiver(), account: message.account };
        if self.host.get_admission().admit_call(escrow, flow, false).is_err() {
            return false;
        }
        *is_requested = true;
        self.send_message(request);
        true
    }
}
