//! The offers that have a hold, and whose `add` waits for the window of its flow.
//!
//! A purse's calls keep their order, so an offer that waited before its debit would delay the purse's offers to every other escrow.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_interface::OfferId;
use kenvat_protocol::codec::{Reader, write_value};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::tables::LEDGER_OUTBOX;
use kenvat_protocol::{AccountId, HashMap, HashSet, ShardId};
use kenvat_shard_state::{Failure, Flow, RefusalRule, WINDOW_OVERHEAD_BYTES, get_content_bytes};

use crate::call_limits::{BYTES_PER_WEIGHT, get_weight_limit};
use crate::ids::get_escrow_vat;
use crate::lanes::Lanes;
use crate::operation::Operation;
use crate::store::slots::{SlotRecord, SlotTable};

/// A flow takes no offer that would wait for longer than this, once its oldest message has.
const MAX_WAIT_US: u64 = 3_000_000;
/// The time constant of [`Backlog::sent_bytes`].
const RATE_HORIZON_US: u64 = 1_000_000;
const POLL_INTERVAL_US: u64 = 1_000;
const VISIT_FUEL: u64 = 200;
/// An upper bound of a record without its message's content.
const BASE_RECORD_BYTES: usize = 96;

struct WaitingMessage {
    /// Orders the messages by arrival.
    sequence: u64,
    /// A steady time.
    arrival_time_us: u64,
    /// Present for an `add`. The other messages are the cancels of such offers.
    offer_id: Option<OfferId>,
    message: Message,
}

impl WaitingMessage {
    fn get_flow(&self) -> Flow {
        Flow { target: self.message.receiver(), account: self.message.account }
    }

    fn get_window_bytes(&self) -> u64 {
        get_content_bytes(&self.message) + WINDOW_OVERHEAD_BYTES
    }

    fn get_weight(&self) -> u64 {
        self.estimate_bytes().div_ceil(BYTES_PER_WEIGHT) as u64
    }
}

impl SlotRecord for WaitingMessage {
    fn encode(&self, output: &mut Vec<u8>) {
        write_value(output, &(self.sequence, self.arrival_time_us, self.offer_id));
        self.message.encode(output);
    }

    fn decode(bytes: &[u8]) -> Result<Self, StateError> {
        let mut reader = Reader::new(bytes);
        let (sequence, arrival_time_us, offer_id) = reader.read_value()?;
        let message = Message::decode(&Bytes::copy_from_slice(reader.remaining()))?;
        Ok(Self { sequence, arrival_time_us, offer_id, message })
    }

    fn estimate_bytes(&self) -> usize {
        BASE_RECORD_BYTES + get_content_bytes(&self.message) as usize
    }
}

/// The messages of one flow, by what they take of its window.
#[derive(Default)]
struct Backlog {
    waiting_bytes: u64,
    /// The decaying sum of what the flow has sent, as of the steady time `updated_us`.
    sent_bytes: f64,
    updated_us: u64,
}

impl Backlog {
    fn record_visit(&mut self, sent_bytes: u64, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        self.sent_bytes = self.sent_bytes / (1.0 + elapsed_us as f64 / RATE_HORIZON_US as f64) + sent_bytes as f64;
    }

    /// Returns whether the waiting messages take over [`MAX_WAIT_US`] at the recent rate.
    fn is_too_long(&self) -> bool {
        self.waiting_bytes as f64 * RATE_HORIZON_US as f64 > self.sent_bytes * MAX_WAIT_US as f64
    }
}

pub struct Outbox {
    messages: SlotTable<WaitingMessage>,
    lanes: Lanes<Flow>,
    /// Each flow that has a lane, once. A poll visits them in rotation.
    flows: VecDeque<Flow>,
    /// The flows that the current poll has yet to visit.
    unvisited_count: usize,
    /// The steady time of the next poll.
    poll_time_us: u64,
    offer_ids: HashSet<OfferId>,
    /// No entry is 0.
    account_weights: HashMap<AccountId, u64>,
    /// Of each flow that has a lane.
    backlogs: HashMap<Flow, Backlog>,
}

impl Outbox {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let messages = SlotTable::<WaitingMessage>::open(LEDGER_OUTBOX, state)?;
        let mut slots = Vec::from_iter(messages.iter().map(|(slot, record)| (record.sequence, slot)));
        slots.sort_unstable();
        let (lanes, flows, offer_ids, account_weights, backlogs) = Default::default();
        let mut outbox =
            Self { messages, lanes, flows, unvisited_count: 0, poll_time_us: 0, offer_ids, account_weights, backlogs };
        slots.into_iter().for_each(|(_, slot)| outbox.index_message(slot));
        Ok(outbox)
    }

    pub fn message_count(&self) -> usize {
        self.messages.len()
    }

    /// Returns whether the escrow of offer `id` has yet to hear of it.
    #[inline]
    pub fn contains_offer(&self, id: OfferId) -> bool {
        self.offer_ids.contains(&id)
    }

    /// Returns a steady time.
    pub fn next_deadline_us(&self) -> Option<u64> {
        (!self.flows.is_empty()).then_some(if self.unvisited_count > 0 { 0 } else { self.poll_time_us })
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.messages.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.messages.write_changes(batch);
    }

    fn index_message(&mut self, slot: u32) {
        let record = self.messages.get(slot).expect("the message was just inserted");
        let flow = record.get_flow();
        if self.lanes.is_empty(flow) {
            self.flows.push_back(flow);
        }
        self.lanes.push(flow, slot);
        self.offer_ids.extend(record.offer_id);
        *self.account_weights.entry(flow.account).or_default() += record.get_weight();
        self.backlogs.entry(flow).or_default().waiting_bytes += record.get_window_bytes();
    }

    fn pop_message(&mut self, flow: Flow) -> Option<Message> {
        let slot = self.lanes.get_first(flow)?;
        self.lanes.remove(slot, |_| true, |_, _| {});
        let record = self.messages.remove(slot).expect("a slot leaves its lane together with its message");
        record.offer_id.inspect(|id| _ = self.offer_ids.remove(id));
        let weight = self.account_weights.entry(flow.account).or_default();
        *weight -= record.get_weight();
        if *weight == 0 {
            self.account_weights.remove(&flow.account);
        }
        let backlog = self.backlogs.entry(flow).or_default();
        backlog.waiting_bytes -= record.get_window_bytes();
        if backlog.waiting_bytes == 0 {
            self.backlogs.remove(&flow);
        }
        Some(record.message)
    }
}

impl Operation<'_> {
    /// Returns whether a new offer of `account` to the escrow on `shard` must wait in the outbox, and fails if it may not.
    #[inline]
    pub fn check_outbox(&mut self, shard: ShardId, account: AccountId) -> Result<bool, Failure> {
        if !self.host.get_admission().can_take_offer(shard) {
            self.host.get_admission().count_refusal(account, RefusalRule::ChannelBacklog);
            return Err(RefusalRule::ChannelBacklog.to_cause().into());
        }
        let (flow, outbox) = (Flow { target: get_escrow_vat(shard), account }, &self.service.outbox);
        let oldest = outbox.lanes.get_first(flow).and_then(|slot| outbox.messages.get(slot));
        if oldest.is_none() && !self.host.get_admission().exceeds_window(flow) {
            return Ok(false);
        }
        let limit = get_weight_limit(self.host.get_quotas(account)?.max_pending_calls, outbox.messages.get_load());
        let is_late =
            oldest.is_some_and(|oldest| oldest.arrival_time_us + MAX_WAIT_US < self.host.get_steady_time_us());
        let rule =
            if is_late && outbox.backlogs[&flow].is_too_long() && !self.host.get_admission().is_wait_transient(flow) {
                RefusalRule::OfferWait
            } else if outbox.account_weights.get(&account).is_some_and(|&weight| weight >= limit) {
                RefusalRule::OfferCount
            } else {
                return Ok(true);
            };
        self.host.get_admission().count_refusal(flow.account, rule);
        Err(rule.to_cause().into())
    }

    /// Queues the `add` of offer `offer_id`, or without an id the cancel of a queued offer, as a message of that offer's account.
    pub fn queue_message(&mut self, message: Message, offer_id: Option<OfferId>) {
        self.charge_transition();
        let (sequence, arrival_time_us) = (self.service.allocate_number(), self.host.get_steady_time_us());
        let slot = self.service.outbox.messages.insert(WaitingMessage { sequence, arrival_time_us, offer_id, message });
        self.service.outbox.index_message(slot);
    }

    /// Sends the messages whose flows have space again, until the operation has used `max_fuel`.
    pub fn drain_outbox(&mut self, max_fuel: u64) {
        let (outbox, now_us) = (&mut self.service.outbox, self.host.get_steady_time_us());
        if outbox.unvisited_count == 0 && outbox.poll_time_us <= now_us {
            (outbox.unvisited_count, outbox.poll_time_us) = (outbox.flows.len(), now_us + POLL_INTERVAL_US);
        }
        while self.service.outbox.unvisited_count > 0
            && self.fuel_used < max_fuel
            && let Some(flow) = self.service.outbox.flows.pop_front()
        {
            let mut sent_bytes = 0;
            while self.fuel_used < max_fuel
                && !self.host.get_admission().exceeds_window(flow)
                && let Some(message) = self.service.outbox.pop_message(flow)
            {
                sent_bytes += get_content_bytes(&message) + WINDOW_OVERHEAD_BYTES;
                self.send_message(message);
                if !self.start_measurement(None) {
                    break;
                }
            }
            // Any `max_fuel` lets the first flow send one message.
            self.fuel_used += VISIT_FUEL;
            let outbox = &mut self.service.outbox;
            outbox.unvisited_count -= 1;
            let backlog_bytes = outbox.backlogs.get_mut(&flow).map(|backlog| {
                backlog.record_visit(sent_bytes, now_us);
                backlog.waiting_bytes
            });
            outbox.flows.extend(backlog_bytes.map(|_| flow));
            self.host.get_admission().record_backlog(flow, backlog_bytes.unwrap_or(0));
            if sent_bytes > 0 && !self.start_measurement(None) {
                break;
            }
        }
    }
}
