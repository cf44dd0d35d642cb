//! Every decision that a message waits or that a call is refused. `docs/flow-control.md` describes the rules.
//!
//! A channel is one FIFO for all accounts, so a backlog that has entered it is ahead of everyone. Each account's
//! [flow](Flow) therefore has a window of unacknowledged messages, and the excess waits durably at the sender before it
//! gets a sequence number. Receivers size the windows, and stop the new calls of flows whose messages they cannot consume.

mod admission;
mod catch_up;
mod feedback;
mod grants;
mod load_shedding;
mod offer_admission;
mod queues;
mod receiver;
mod request_backlog;
mod request_queue;
mod space;
mod stops;
#[cfg(test)]
mod tests;
mod transport;
mod window_controller;
mod windows;

use std::collections::BTreeMap;

use kenvat_channels::{Channels, IMPLICIT_CREDIT_BYTES};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{AccountId, BatchId, HashMap, OverloadCause, Role, ShardId, Timestamp};
use kenvat_shard_state::{Charge, Class, CostLimiter, Flow, RefusalRule, StorageAllowance};

pub use self::catch_up::CatchUpPeriod;
use self::feedback::GrantRequest;
pub use self::feedback::{Feedback, StopReport, decode_feedback, is_feedback};
pub use self::grants::GrantBudget;
use self::load_shedding::Scope;
pub use self::load_shedding::{CallAccounts, LoadShedder, UPDATE_INTERVAL};
use self::queues::{Pair, WaitingQueues};
pub use self::request_backlog::RequestWait;
pub use self::request_queue::RequestQueue;
use self::stops::Stops;
pub use self::transport::Transport;
use self::transport::is_immediate;
use self::windows::Windows;

/// A slice of more messages takes milliseconds, by which it delays every account. The accounts' windows then stop growing.
pub const LONG_SLICE_INPUT_COUNT: u64 = 256;
/// Without grants, one account can fill one part in this many of `receive_credit_bytes`.
const IMPLICIT_BUDGET_DIVISOR: u32 = 4;
/// One step sends about this much of the waiting messages, as windows count it.
const RELEASE_STEP_BYTES: u64 = 1 << 20;

/// The budgets of flow control.
#[derive(Clone, Copy, Debug)]
pub struct FlowOptions {
    /// The bytes in flight that one worker grants to all busy channels into its shards.
    pub receive_credit_bytes: u32,
    /// What a flow may have in flight without a grant, however many shards the cluster has.
    pub min_window_bytes: u32,
    /// The disk space for one account's messages that wait for one shard. Its new calls are refused at half of it.
    pub max_waiting_bytes: u64,
}

impl Default for FlowOptions {
    fn default() -> Self {
        Self { receive_credit_bytes: 2 << 20, min_window_bytes: 3 << 10, max_waiting_bytes: 1 << 30 }
    }
}

/// The sending side of one shard.
pub struct FlowControl {
    /// The time of the current operation.
    pub now: Timestamp,
    pub storage_allowance: StorageAllowance,
    /// How long the client request that the shard is handling has waited for it.
    pub request_wait: RequestWait,
    max_waiting_bytes: u64,
    windows: Windows,
    queues: WaitingQueues,
    stops: Stops,
    /// For each queue that is not parked at a stop, the flow for whose window it waits.
    scheduled_pairs: HashMap<Pair, Flow>,
    /// While set, messages to contracts and sessions wait, because a migration has older ones to send.
    pub is_migrating: bool,
    /// What the open batch tells each shard.
    feedback: BTreeMap<ShardId, Vec<Feedback>>,
    /// The requests for grants that have arrived since the last slice, each after its sender.
    received_requests: Vec<(ShardId, GrantRequest)>,
    next_pressure_report: Timestamp,
    /// Until then, offers are refused if their channel is long.
    offer_limit_end: Timestamp,
    refusal_counts: BTreeMap<RefusalRule, u64>,
    account_refusal_counts: HashMap<AccountId, u64>,
    shard_count: u32,
    waited_message_count: u64,
}

impl FlowControl {
    pub fn open(state: &mut dyn StateReader, options: FlowOptions, now: Timestamp) -> Result<Self, StateError> {
        let (queues, mut stops) = (WaitingQueues::open(state)?, Stops::default());
        // Stops are not saved, so each failover would otherwise add a window to a full receiver.
        for (pair, account) in queues.list_queues() {
            stops.park_pair(Flow { target: pair.1, account }, pair, now);
        }
        Ok(Self {
            now,
            storage_allowance: StorageAllowance::default(),
            request_wait: RequestWait::default(),
            max_waiting_bytes: options.max_waiting_bytes,
            windows: Windows::default(),
            queues,
            stops,
            scheduled_pairs: HashMap::default(),
            is_migrating: false,
            feedback: BTreeMap::new(),
            received_requests: Vec::new(),
            next_pressure_report: now,
            offer_limit_end: Timestamp::ZERO,
            refusal_counts: BTreeMap::new(),
            account_refusal_counts: HashMap::default(),
            shard_count: 1,
            waited_message_count: 0,
        })
    }

    /// Without grants, one account's flows from all shards together fill a part of a receiver's budget.
    pub fn set_shard_count(&mut self, shard_count: u32, options: FlowOptions) {
        self.shard_count = shard_count;
        let window_bytes =
            (options.receive_credit_bytes / IMPLICIT_BUDGET_DIVISOR / shard_count.max(1)).min(IMPLICIT_CREDIT_BYTES);
        self.windows.implicit_bytes = window_bytes.max(options.min_window_bytes).max(1).into();
    }

    /// Passes `message` to `transport`, or saves it with the open batch until it may follow.
    #[inline]
    pub fn send_message(&mut self, message: &mut Message, transport: &mut Transport) {
        let (charge, pair) = (Charge::from_message(message), (message.sender, message.receiver()));
        let is_immediate = is_immediate(message, transport.shard);
        let must_wait = self.is_behind(pair)
            || self.stops.find_holding_stop(charge, self.now).is_some()
            || (needs_window(charge, is_immediate) && !self.windows.is_open(charge.flow.widen_to_shard(), self.now));
        if must_wait {
            self.enqueue_message(message, charge);
        } else {
            self.stops.charge_message(charge, self.now);
            transmit_message(message, charge, is_immediate, &mut self.windows, transport, self.now);
        }
    }

    /// Like [`Self::send_message`] for a ledger's `message` that reveals only committed state. A contract of this shard gets it
    /// in the open batch, unless it would overtake an earlier message of that ledger.
    #[inline]
    pub fn send_receipt(&mut self, message: &mut Message, transport: &mut Transport) {
        let pair = (message.sender, message.receiver());
        if transport.can_bypass_channel(pair)
            && !self.is_behind(pair)
            && Charge::from_message(message).class == Class::Uncharged
        {
            transport.immediate_messages.push_back(message.take());
        } else {
            self.send_message(message, transport);
        }
    }

    /// Passes `message` to `transport` ahead of all waiting messages, and charges no window.
    pub fn transmit_uncharged(&mut self, mut message: Message, transport: &mut Transport) {
        let charge = Charge { class: Class::Uncharged, ..Charge::from_message(&message) };
        let is_immediate = is_immediate(&message, transport.shard);
        transmit_message(&mut message, charge, is_immediate, &mut self.windows, transport, self.now);
    }

    /// Returns whether a message waits for a receiver that is neither a contract nor a session. It visits every queue.
    pub fn has_waiting_system_message(&self) -> bool {
        self.queues
            .list_queues()
            .iter()
            .any(|&(pair, _)| kenvat_shard_state::is_trusted(pair.1) && self.queues.get_length(pair) > 0)
    }

    /// Returns whether a queue has sent the last of its large replies since the previous call.
    pub fn take_freed_reply_space(&mut self) -> bool {
        std::mem::take(&mut self.queues.has_freed_reply_space)
    }

    #[inline]
    fn is_behind(&self, pair: Pair) -> bool {
        self.queues.get_length(pair) > 0 || (self.is_migrating && !kenvat_shard_state::is_trusted(pair.1))
    }

    #[cold]
    fn enqueue_message(&mut self, message: &Message, charge: Charge) {
        let pair = (message.sender, message.receiver());
        self.queues.push_message(message);
        self.waited_message_count += 1;
        if self.queues.get_length(pair) == 1 {
            self.schedule_pair(pair, charge);
        } else if let Some(waiting) = self.scheduled_pairs.get(&pair).and_then(|&flow| self.windows.find_waiting(flow))
        {
            waiting.length += 1;
        }
    }

    /// Tells `shedder` how long the shard's queues are. Call it in every iteration.
    pub fn report_pressures(&mut self, shedder: &mut LoadShedder, channels: &Channels) {
        let now = self.now;
        if self.next_pressure_report <= now {
            self.next_pressure_report = now + UPDATE_INTERVAL / 2;
            if shedder.get_admitted_fraction() < 1.0 {
                self.offer_limit_end = now + offer_admission::OFFER_LIMIT_TIMEOUT;
            }
            let shared_pressures = if self.scheduled_pairs.is_empty() {
                BTreeMap::new()
            } else {
                self.windows.measure_shared_pressures(channels, now)
            };
            let (mut pressures, mut request_pressures) = (Vec::new(), Vec::new());
            for (peer, pressure) in channels.list_pressures(now) {
                let requests = channels.get_request_pressure(peer, now);
                let window_pressure = shared_pressures.get(&peer).copied().unwrap_or(0);
                let request_pressure = if requests.account.is_none() { requests.pressure } else { 0 };
                pressures.push(pressure.max(window_pressure).max(request_pressure));
                request_pressures.extend(requests.account.map(|account| (account, requests.pressure)));
            }
            shedder.record_pressures(Scope::Shared, &mut pressures);
            shedder.record_request_pressures(&mut request_pressures, pressures.len());
            if !self.scheduled_pairs.is_empty() {
                for (account, mut pressures) in self.windows.measure_pressures(channels, now) {
                    shedder.record_pressures(Scope::Flows(account), &mut pressures);
                }
            }
        }
        shedder.update_windows(now);
    }

    /// Makes the queue of `pair` wait for what its first message, which has `charge`, needs.
    fn schedule_pair(&mut self, pair: Pair, charge: Charge) {
        if let Some(flow) = self.stops.find_holding_stop(charge, self.now) {
            return self.stops.park_pair(flow, pair, self.now);
        }
        let flow = charge.flow.widen_to_shard();
        self.scheduled_pairs.insert(pair, flow);
        self.windows.schedule_pair(flow, pair, self.queues.get_length(pair), charge.size_bytes, self.now);
    }

    /// Sends a bounded part of the waiting messages that may now follow, round-robin over flows and their queues.
    pub fn release_messages(
        &mut self,
        transport: &mut Transport,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let now = self.now;
        let mut step_bytes = 0;
        while step_bytes < RELEASE_STEP_BYTES
            && let Some((flow, pair)) = self.windows.poll_pair(now)
        {
            let (length, mut next_charge, mut last_charge) = (self.queues.get_length(pair), None, None);
            let Self { windows, stops, queues, .. } = self;
            queues.pop_messages(pair, state, |mut message| {
                let charge = Charge::from_message(&message);
                let is_immediate = is_immediate(&message, transport.shard);
                let lacks_room =
                    needs_window(charge, is_immediate) && !windows.has_room(charge.flow.widen_to_shard(), now);
                step_bytes += charge.size_bytes;
                if lacks_room || stops.find_holding_stop(charge, now).is_some() {
                    next_charge = Some(charge);
                    return false;
                }
                stops.charge_message(charge, now);
                last_charge = Some(Charge { class: Class::Windowed, ..charge });
                transmit_message(&mut message, charge, is_immediate, windows, transport, now);
                true
            })?;
            self.scheduled_pairs.remove(&pair);
            let remaining_length = self.queues.get_length(pair);
            if let Some(charge) = next_charge.or(last_charge).filter(|_| remaining_length > 0) {
                self.schedule_pair(pair, charge);
            }
            self.windows.finish_visit(flow, length, length - remaining_length);
        }
        Ok(())
    }

    /// Loads what the next acknowledgments of `peers` will free into the cache.
    #[inline]
    pub fn prefetch_acknowledgments(&self, peers: &[ShardId]) {
        self.windows.prefetch_acknowledgments(peers);
    }

    /// Loads the windows of `flows`, which are widened to their shards, into the cache.
    #[inline]
    pub fn prefetch_flows(&self, flows: &[Flow]) {
        self.windows.prefetch_flows(flows);
    }

    /// Must follow each packet of the channel from `peer`.
    #[inline]
    pub fn handle_acknowledgment(&mut self, peer: ShardId, channels: &Channels) {
        self.windows.handle_acknowledgment(peer, channels.get_acknowledged_sequence(peer), self.now);
    }

    #[cfg(test)]
    fn handle_stop(&mut self, flow: Flow, reason: kenvat_shard_state::StopReason, is_holding: bool) {
        self.update_stop(flow, Some(StopReport { reason, is_holding, bytes_per_second: None, origin: None }));
    }

    fn update_stop(&mut self, flow: Flow, report: Option<StopReport>) {
        // The visit of each queue finds what its first message really needs.
        for pair in self.stops.update_stop(flow, report, self.now) {
            let flow = Flow { target: pair.1, ..flow };
            self.schedule_pair(pair, Charge { flow, class: Class::Windowed, size_bytes: 1 });
        }
    }

    /// Returns the packets that may be sent once the open batch has committed, each after its destination.
    pub fn take_feedback(&mut self, limiter: &CostLimiter) -> impl Iterator<Item = (ShardId, Vec<u8>)> + use<> {
        let queries =
            std::iter::from_fn(|| self.stops.poll_query(self.now)).map(|flow| (flow, Feedback::QueryStop(flow)));
        let requests = self
            .windows
            .take_requests(limiter, self.now)
            .map(|request| (request.flow, Feedback::RequestGrant(request)));
        for (flow, item) in queries.chain(requests) {
            self.feedback.entry(flow.target.shard()).or_default().push(item);
        }
        std::mem::take(&mut self.feedback).into_iter().map(|(peer, items)| (peer, feedback::encode_feedback(&items)))
    }

    /// Returns when [`Self::release_messages`] or [`Self::take_feedback`] next has work.
    pub fn next_deadline(&self) -> Timestamp {
        let has_work = self.windows.has_due_flows()
            || self.is_migrating
            || !self.feedback.is_empty()
            || !self.received_requests.is_empty();
        if has_work { Timestamp::ZERO } else { self.stops.next_deadline() }
    }

    /// Returns the size of what the open batch has added to the queues.
    #[inline]
    pub fn open_bytes(&self) -> usize {
        self.queues.dirty_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        self.queues.write_changes(batch, batch_id);
    }

    pub fn handle_commit(&mut self, batch: BatchId) {
        self.queues.overlay.handle_commit(batch);
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        for (metric, value) in [
            (Metric::WaitingMessages, self.queues.count_messages()),
            (Metric::WaitingBytes, self.queues.sum_bytes()),
            (Metric::WaitedMessagesTotal, self.waited_message_count),
            (Metric::StoppedFlows, self.stops.len() as u64),
            (Metric::OverloadedCallsTotal, self.refusal_counts.values().sum()),
        ] {
            status.metrics.add(metric, value);
        }
        OverloadCause::list_causes().for_each(|cause| status.metrics.add_overload_count(cause, 0));
        for (rule, &count) in &self.refusal_counts {
            status.metrics.add_overload_count(rule.to_cause(), count);
            status.metrics.add_refusal_count(rule.name(), count);
        }
    }
}

#[inline]
fn needs_window(charge: Charge, is_immediate: bool) -> bool {
    !is_immediate && matches!(charge.class, Class::Windowed | Class::Stoppable)
}

#[inline]
fn transmit_message(
    message: &mut Message,
    charge: Charge,
    is_immediate: bool,
    windows: &mut Windows,
    transport: &mut Transport,
    now: Timestamp,
) {
    if is_immediate {
        return transport.immediate_messages.push_back(message.take());
    }
    if is_injected(Defect::DroppedPayout) && is_sampled_payout(message) {
        return;
    }
    if is_injected(Defect::RepeatedPayout) && is_sampled_payout(message) {
        transport.send_message(message);
    }
    let (sequence, can_wait) = (transport.send_message(message), charge.class != Class::Overdraft);
    if charge.class != Class::Uncharged
        && windows.charge_message(charge.flow.widen_to_shard(), sequence, charge.size_bytes, can_wait, now)
    {
        transport.channels.request_acknowledgment(charge.flow.target.shard());
    }
}

/// Selects about a quarter of the messages from escrows to ledgers.
fn is_sampled_payout(message: &Message) -> bool {
    (message.sender.role(), message.receiver().role()) == (Some(Role::Escrow), Some(Role::Ledger))
        && message.payload.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)).is_multiple_of(4)
}
