//! What each flow has in flight, what it may have, and which of its queues sends next.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kenvat_channels::{Backlog, Channels, MAX_WAIT_ROUND_TRIP_COUNT, Pressure, compute_pressure};
use kenvat_protocol::prefetch::{Lookahead, prefetch_value};
use kenvat_protocol::{AccountId, HashMap, Role, ShardId, Timestamp};
use kenvat_shard_state::{CostLimiter, Flow, WINDOW_OVERHEAD_BYTES};

use super::feedback::{Grant, GrantRequest, WindowLimit};
use super::grants::GRANT_LIFETIME;
use super::queues::Pair;

/// The least time between a grant and the flow's next request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// A request without an answer is repeated after this time.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a grant outlasts a request for the next, or waiting messages that will cause one. A round trip can take longer
/// than [`GRANT_LIFETIME`], and the window would then shrink just when it must be large.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this many unacknowledged messages to one shard, which only an outage causes, an overdraft is not recorded.
const MAX_OVERDRAFT_COUNT: usize = 1 << 16;
/// A window takes a few round trips to grow, so a wait for it counts less than one in a channel.
const OWN_WAIT_DIVISOR: u64 = 5;
/// The wait of fewer flows for a congested receiver sheds only their own accounts' calls.
const SHARED_FLOW_COUNT: usize = 4;

/// The queues whose first message waits for the flow's window.
pub struct Waiting {
    pub pairs: VecDeque<Pair>,
    /// The messages in those queues.
    pub length: u64,
    backlog: Backlog,
    /// The size of the flow's last message, from which its demand is estimated.
    message_bytes: u64,
}

impl Waiting {
    /// Refusals keep a queue short, so only with them does it tell a flood from a busy account.
    fn estimate_demand_bytes(&self) -> u64 {
        (self.length + self.backlog.count_recent_refusals()) * self.message_bytes
    }

    fn update_backlog(&mut self, flow: Flow, channels: &Channels, now: Timestamp) -> &Backlog {
        self.backlog.update_length(self.length, channels.is_recovering(flow.target.shard(), now), now);
        &self.backlog
    }
}

#[derive(Default)]
pub struct Window {
    in_flight_bytes: u64,
    /// What waits for the window in the ledger service.
    backlog_bytes: u64,
    granted_bytes: u64,
    grant_expiry: Timestamp,
    next_request: Timestamp,
    /// That of the last grant.
    limit: WindowLimit,
    exceeds_window: bool,
    is_due: bool,
    pub waiting: Option<Box<Waiting>>,
}

impl Window {
    #[inline]
    fn get_size_bytes(&self, implicit_bytes: u64, now: Timestamp) -> u64 {
        if now < self.grant_expiry { self.granted_bytes } else { implicit_bytes }
    }

    fn extend_grant(&mut self, now: Timestamp) {
        if now < self.grant_expiry {
            self.grant_expiry = now + RENEWAL_TIMEOUT;
        }
    }

    fn start_request(&mut self, now: Timestamp) {
        self.next_request = now + REQUEST_TIMEOUT;
        self.extend_grant(now);
    }

    fn is_idle(&self, now: Timestamp) -> bool {
        self.in_flight_bytes == 0 && self.waiting.is_none() && self.grant_expiry.max(self.next_request) <= now
    }
}

struct InFlightMessage {
    sequence: u64,
    flow: Flow,
    size_bytes: u64,
}

/// All flows here are [widened to a shard](Flow::widen_to_shard).
#[derive(Default)]
pub struct Windows {
    /// What a flow may have in flight without a grant.
    pub implicit_bytes: u64,
    /// The flows whose requests for grants have yet to be sent.
    requesting_flows: Vec<Flow>,
    windows: HashMap<Flow, Window>,
    /// Indexed by the receiver's shard.
    in_flight: Vec<VecDeque<InFlightMessage>>,
    /// The flows that have waiting messages, and may have room for them.
    due_flows: VecDeque<Flow>,
    overdrawn_flows: HashMap<AccountId, Vec<Flow>>,
    next_purge: Timestamp,
}

impl Windows {
    /// Returns whether a new message of `flow` would pass no waiting one, and fits. One always fits an empty window.
    #[inline]
    pub fn is_open(&self, flow: Flow, now: Timestamp) -> bool {
        self.windows.get(&flow).is_none_or(|window| window.waiting.is_none() && self.has_room_in(window, now))
    }

    pub fn has_room(&self, flow: Flow, now: Timestamp) -> bool {
        self.windows.get(&flow).is_none_or(|window| self.has_room_in(window, now))
    }

    /// Like [`Self::has_room`], but false while overdrafts to the flow's shard are not recorded.
    pub fn has_recorded_room(&self, flow: Flow, now: Timestamp) -> bool {
        let messages = self.in_flight.get(flow.target.shard().0 as usize);
        messages.is_none_or(|messages| messages.len() < MAX_OVERDRAFT_COUNT) && self.has_room(flow, now)
    }

    #[inline]
    fn has_room_in(&self, window: &Window, now: Timestamp) -> bool {
        // Rounding up would give an account with hundreds of small windows much more than its share.
        window.in_flight_bytes == 0
            || window.in_flight_bytes + WINDOW_OVERHEAD_BYTES <= window.get_size_bytes(self.implicit_bytes, now)
    }

    #[inline]
    pub fn find_waiting(&mut self, flow: Flow) -> Option<&mut Waiting> {
        self.windows.get_mut(&flow)?.waiting.as_deref_mut()
    }

    /// Returns whether a new message of `flow` would wait for its window more than `factor` times as long as in a channel.
    #[inline]
    pub fn is_wait_too_long(&mut self, flow: Flow, factor: u64, channels: &Channels, now: Timestamp) -> bool {
        let Some(window) = self.windows.get_mut(&flow) else { return false };
        let window_bytes = window.get_size_bytes(self.implicit_bytes, now).max(self.implicit_bytes);
        window.waiting.as_mut().is_some_and(|waiting| {
            let (length, round_trip_length) = (waiting.length, window_bytes.div_ceil(waiting.message_bytes));
            waiting.update_backlog(flow, channels, now).is_too_long(length, factor)
                && window.limit != WindowLimit::None
                && length > MAX_WAIT_ROUND_TRIP_COUNT * round_trip_length
        })
    }

    /// Counts a call that the wait for the window of `flow` has refused.
    pub fn record_refusal(&mut self, flow: Flow) {
        self.find_waiting(flow).into_iter().for_each(|waiting| waiting.backlog.record_refusal());
    }

    /// A flow with a backlog sends only right after an acknowledgment, when it may not request a grant yet. So the backlog does that.
    pub fn record_backlog(&mut self, flow: Flow, size_bytes: u64, now: Timestamp) {
        let Some(window) = self.windows.get_mut(&flow) else { return };
        window.backlog_bytes = size_bytes;
        if size_bytes > 0 && window.exceeds_window && window.next_request <= now {
            window.start_request(now);
            self.requesting_flows.push(flow);
        }
    }

    /// Returns whether `flow` has no waiting message, and less in flight than needs a grant.
    pub fn is_light(&self, flow: Flow) -> bool {
        self.windows
            .get(&flow)
            .is_none_or(|window| window.waiting.is_none() && window.in_flight_bytes < self.implicit_bytes)
    }

    /// Returns whether the receiver of `flow` has promised that later grants will cover its demand.
    pub fn can_grow(&self, flow: Flow) -> bool {
        self.windows.get(&flow).is_none_or(|window| window.limit == WindowLimit::None)
    }

    pub fn exceeds_window(&self, flow: Flow) -> bool {
        self.windows.get(&flow).is_some_and(|window| window.exceeds_window)
    }

    /// Returns the flows of `account` whose messages that never wait have exceeded their windows.
    #[inline]
    pub fn list_overdrawn_flows(&self, account: AccountId) -> &[Flow] {
        self.overdrawn_flows.get(&account).map_or(&[], Vec::as_slice)
    }

    /// Charges message `sequence` of the flow's channel. Returns whether the flow needs a prompt acknowledgment.
    #[inline]
    pub fn charge_message(
        &mut self,
        flow: Flow,
        sequence: u64,
        size_bytes: u64,
        can_wait: bool,
        now: Timestamp,
    ) -> bool {
        let index = flow.target.shard().0 as usize;
        if index >= self.in_flight.len() {
            self.in_flight.resize_with(index + 1, VecDeque::new);
        }
        if !can_wait && self.in_flight[index].len() >= MAX_OVERDRAFT_COUNT {
            return false;
        }
        self.in_flight[index].push_back(InFlightMessage { sequence, flow, size_bytes });
        let window = self.windows.entry(flow).or_default();
        window.in_flight_bytes += size_bytes;
        let window_bytes = window.get_size_bytes(self.implicit_bytes, now);
        if 2 * window.in_flight_bytes <= window_bytes.min(self.implicit_bytes) {
            return false;
        }
        let is_half_full = 2 * window.in_flight_bytes > window_bytes;
        if window.next_request <= now && (is_half_full || window.grant_expiry <= now + GRANT_LIFETIME / 2) {
            window.start_request(now);
            self.requesting_flows.push(flow);
        }
        if !can_wait && !window.exceeds_window && window.in_flight_bytes >= get_overdraft_limit(flow, window_bytes) {
            window.exceeds_window = true;
            self.overdrawn_flows.entry(flow.account).or_default().push(flow);
        }
        is_half_full
    }

    /// Like [`Self::charge_message`], for `size_bytes` more of the channel's last charged message if that is one of `flow`.
    pub fn extend_last_charge(&mut self, flow: Flow, size_bytes: u64, now: Timestamp) -> bool {
        let last_message = self.in_flight.get(flow.target.shard().0 as usize).and_then(VecDeque::back);
        let sequence = last_message.filter(|message| message.flow == flow).map(|message| message.sequence);
        sequence.is_some_and(|sequence| self.charge_message(flow, sequence, size_bytes, false, now))
    }

    pub fn take_requests(&mut self, limiter: &CostLimiter, now: Timestamp) -> impl Iterator<Item = GrantRequest> {
        let (windows, implicit_bytes) = (&self.windows, self.implicit_bytes);
        self.requesting_flows.drain(..).filter_map(move |flow| {
            let window = windows.get(&flow)?;
            let waiting_bytes =
                window.backlog_bytes + window.waiting.as_deref().map_or(0, Waiting::estimate_demand_bytes);
            let window_bytes = window.get_size_bytes(implicit_bytes, now);
            let is_throttled = limiter.is_throttled(flow.account);
            Some(GrantRequest {
                flow,
                demand_bytes: window.in_flight_bytes + waiting_bytes,
                window_bytes,
                is_throttled,
            })
        })
    }

    /// Returns the pressures of the flows of each account that has a waiting message.
    pub fn measure_pressures(&mut self, channels: &Channels, now: Timestamp) -> BTreeMap<AccountId, Vec<Pressure>> {
        let waiting_flows = self.windows.iter().filter(|(_, window)| window.waiting.is_some());
        let mut pressures = BTreeMap::from_iter(waiting_flows.map(|(flow, _)| (flow.account, Vec::new())));
        for (&flow, window) in &mut self.windows {
            let Some(pressures) = pressures.get_mut(&flow.account) else { continue };
            pressures.push(window.waiting.as_mut().filter(|_| window.limit != WindowLimit::None).map_or(
                0,
                |waiting| {
                    let length = waiting.length;
                    compute_pressure(
                        length,
                        waiting.update_backlog(flow, channels, now).estimate_wait_us(length, now) / OWN_WAIT_DIVISOR,
                    )
                },
            ));
        }
        pressures
    }

    /// Each loop follows one more pointer for all of `peers`, so that the misses overlap.
    pub fn prefetch_acknowledgments(&self, peers: &[ShardId]) {
        let queues = peers.iter().filter_map(|peer| self.in_flight.get(peer.0 as usize));
        let messages = queues.flat_map(|messages| messages.iter().take(2)).inspect(|&message| prefetch_value(message));
        let flows = Lookahead::from_iter(messages).into_iter().map(|message| &message.flow);
        flows.filter_map(|flow| self.windows.get(flow)).for_each(prefetch_value);
    }

    pub fn prefetch_flows(&self, flows: &[Flow]) {
        let queues = flows.iter().filter_map(|flow| self.in_flight.get(flow.target.shard().0 as usize));
        queues.filter_map(VecDeque::back).for_each(prefetch_value);
        flows.iter().filter_map(|flow| self.windows.get(flow)).for_each(prefetch_value);
    }

    /// Returns the pressure that at least [`SHARED_FLOW_COUNT`] flows to a shard have reached, for each shard whose congestion limits as many.
    pub fn measure_shared_pressures(&mut self, channels: &Channels, now: Timestamp) -> BTreeMap<ShardId, Pressure> {
        let mut pressures = BTreeMap::<_, Vec<_>>::new();
        for (&flow, window) in self.windows.iter_mut().filter(|(_, window)| window.limit == WindowLimit::Congestion) {
            let Some(waiting) = &mut window.waiting else { continue };
            let length = waiting.length;
            let wait_us = waiting.update_backlog(flow, channels, now).estimate_wait_us(length, now);
            pressures.entry(flow.target.shard()).or_default().push(compute_pressure(length, wait_us));
        }
        let select_pressure = |(peer, mut pressures): (_, Vec<_>)| {
            let index = pressures.len().checked_sub(SHARED_FLOW_COUNT)?;
            Some((peer, *pressures.select_nth_unstable(index).1))
        };
        pressures.into_iter().filter_map(select_pressure).collect()
    }

    /// Frees what the messages to `peer` through `sequence` have taken.
    pub fn handle_acknowledgment(&mut self, peer: ShardId, sequence: u64, now: Timestamp) {
        let Some(messages) = self.in_flight.get_mut(peer.0 as usize) else { return };
        while let Some(InFlightMessage { flow, size_bytes, .. }) =
            messages.pop_front_if(|message| message.sequence <= sequence)
        {
            let Entry::Occupied(mut entry) = self.windows.entry(flow) else { unreachable!("it is not idle") };
            let window = entry.get_mut();
            window.in_flight_bytes -= size_bytes;
            if window.exceeds_window
                && window.in_flight_bytes < get_overdraft_limit(flow, window.get_size_bytes(self.implicit_bytes, now))
                && let Entry::Occupied(mut flows) = self.overdrawn_flows.entry(flow.account)
            {
                window.exceeds_window = false;
                flows.get_mut().retain(|&other_flow| other_flow != flow);
                if flows.get().is_empty() {
                    flows.remove();
                }
            }
            if window.is_idle(now) {
                entry.remove();
            } else {
                mark_due(flow, window, &mut self.due_flows);
            }
        }
        if messages.capacity() > 8 * messages.len() + 256 {
            messages.shrink_to(2 * messages.len() + 64);
        }
        if self.next_purge <= now {
            self.next_purge = now + GRANT_LIFETIME;
            self.windows.retain(|_, window| !window.is_idle(now));
        }
    }

    pub fn handle_grant(&mut self, flow: Flow, Grant { window_bytes, limit }: Grant, now: Timestamp) {
        let window = self.windows.entry(flow).or_default();
        window.limit = limit;
        (window.granted_bytes, window.grant_expiry) = (window_bytes.max(1), now + GRANT_LIFETIME);
        window.next_request = now + REQUEST_INTERVAL;
        if window.waiting.is_some() || window.exceeds_window {
            window.extend_grant(now);
        }
        mark_due(flow, window, &mut self.due_flows);
    }

    /// Appends the queue of `pair`, which holds `length` messages, to those that wait for the window of `flow`.
    pub fn schedule_pair(&mut self, flow: Flow, pair: Pair, length: u64, message_bytes: u64, now: Timestamp) {
        let window = self.windows.entry(flow).or_default();
        let create_waiting =
            || Waiting { pairs: VecDeque::new(), length: 0, backlog: Backlog::new(now), message_bytes };
        let waiting = window.waiting.get_or_insert_with(|| Box::new(create_waiting()));
        waiting.pairs.push_back(pair);
        waiting.length += length;
        waiting.message_bytes = message_bytes;
        mark_due(flow, window, &mut self.due_flows);
    }

    pub fn has_due_flows(&self) -> bool {
        !self.due_flows.is_empty()
    }

    /// Removes the next queue of the next flow that has room. [`Self::finish_visit`] must follow.
    pub fn poll_pair(&mut self, now: Timestamp) -> Option<(Flow, Pair)> {
        loop {
            let flow = self.due_flows.pop_front()?;
            let has_room = self.has_room(flow, now);
            let Some(window) = self.windows.get_mut(&flow) else { continue };
            window.is_due = false;
            if has_room && let Some(pair) = window.waiting.as_mut().and_then(|waiting| waiting.pairs.pop_front()) {
                return Some((flow, pair));
            }
        }
    }

    /// Records that the polled queue had `length` messages, of which it has sent `sent_count`. If it has any left, it
    /// has been scheduled or parked again.
    pub fn finish_visit(&mut self, flow: Flow, length: u64, sent_count: u64) {
        let window = self.windows.get_mut(&flow).expect("the flow has been polled");
        if let Some(waiting) = &mut window.waiting {
            waiting.length -= length;
            waiting.backlog.record_drained(sent_count);
        }
        window.waiting.take_if(|waiting| waiting.pairs.is_empty());
        mark_due(flow, window, &mut self.due_flows);
    }
}

/// Postponing an expiry costs nothing, so that starts at the window. Postponing a call delays its swap.
fn get_overdraft_limit(flow: Flow, window_bytes: u64) -> u64 {
    if flow.target.role() == Some(Role::Ledger) { window_bytes } else { 2 * window_bytes }
}

fn mark_due(flow: Flow, window: &mut Window, due_flows: &mut VecDeque<Flow>) {
    if window.waiting.is_some() && !std::mem::replace(&mut window.is_due, true) {
        due_flows.push_back(flow);
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::VatId;

    use super::*;

    const FLOW: Flow = Flow { target: VatId::new(ShardId(1), Role::Ledger, 0), account: AccountId(2) };
    const PAIR: Pair = (VatId::new(ShardId(2), Role::Contract, 1), FLOW.target);
    const MESSAGE_BYTES: u64 = 500;

    fn create_timestamp(time_ms: u64) -> Timestamp {
        Timestamp(time_ms * 1000)
    }

    /// Without a grant, ten messages fit.
    fn create_windows() -> Windows {
        Windows { implicit_bytes: 10 * MESSAGE_BYTES, ..Windows::default() }
    }

    #[test]
    fn grant_outlasts_the_slow_round_trip_of_its_renewal() {
        for (is_requested, is_waiting) in [(false, false), (true, false), (false, true)] {
            let mut windows = create_windows();
            windows.charge_message(FLOW, 1, 20 * MESSAGE_BYTES, true, Timestamp::ZERO);
            if is_waiting {
                windows.schedule_pair(FLOW, PAIR, 1, MESSAGE_BYTES, Timestamp::ZERO);
            }
            windows.handle_grant(
                FLOW,
                Grant { window_bytes: 40 * MESSAGE_BYTES, limit: WindowLimit::None },
                create_timestamp(100),
            );
            if is_requested {
                windows.charge_message(FLOW, 2, MESSAGE_BYTES, true, create_timestamp(200));
            }
            let results = [1_500, 2_500].map(|time_ms| windows.has_room(FLOW, create_timestamp(time_ms)));
            assert_eq!(results, [is_requested || is_waiting, false]);
        }
    }

    #[test]
    fn slow_round_trips_refuse_only_a_queue_of_more_than_four_windows_that_cannot_grow() {
        let results =
            [(40, WindowLimit::Debt), (41, WindowLimit::Debt), (1_000, WindowLimit::None)].map(|(length, limit)| {
                let mut windows = create_windows();
                windows.schedule_pair(FLOW, PAIR, length, MESSAGE_BYTES, Timestamp::ZERO);
                windows.handle_grant(FLOW, Grant { window_bytes: 10 * MESSAGE_BYTES, limit }, Timestamp::ZERO);
                windows.find_waiting(FLOW).unwrap().backlog.record_drained(10);
                windows.is_wait_too_long(FLOW, 2, &Channels::default(), create_timestamp(1_000))
            });
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn backlog_counts_as_demand_and_renews_the_grant_of_a_flow_that_cannot_send() {
        let mut windows = create_windows();
        windows.handle_grant(
            FLOW,
            Grant { window_bytes: 40 * MESSAGE_BYTES, limit: WindowLimit::default() },
            Timestamp::ZERO,
        );
        windows.charge_message(FLOW, 1, 40 * MESSAGE_BYTES, false, create_timestamp(1));
        let demands = [2, 20, 21].map(|time_ms| {
            windows.record_backlog(FLOW, 100 * MESSAGE_BYTES, create_timestamp(time_ms));
            let limiter = CostLimiter::default();
            windows.take_requests(&limiter, create_timestamp(time_ms)).next().map(|request| request.demand_bytes)
        });
        assert_eq!(demands, [None, Some(140 * MESSAGE_BYTES), None]);
    }

    #[test]
    fn refused_calls_count_as_demand() {
        let mut windows = create_windows();
        windows.charge_message(FLOW, 1, 10 * MESSAGE_BYTES, true, Timestamp::ZERO);
        windows.schedule_pair(FLOW, PAIR, 50, MESSAGE_BYTES, Timestamp::ZERO);
        (0..1_000).for_each(|_| windows.record_refusal(FLOW));
        let demands = Vec::from_iter(
            windows.take_requests(&CostLimiter::default(), Timestamp::ZERO).map(|request| request.demand_bytes),
        );
        assert_eq!(demands, [1_060 * MESSAGE_BYTES]);
    }
}
