//! The flows that their receivers have stopped, as the sender knows them.
//!
//! A stop refuses new calls. The accepted messages still follow, so that none waits for another to be consumed. A receiver
//! without space for them [paces](crate::space) them.
//!
//! A stop does not expire, because each expiry would admit more calls to a vat that consumes nothing. The sender asks until the
//! receiver lifts it, so the receiver keeps no state.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kenvat_protocol::message::MAX_PAYLOAD_BYTES;
use kenvat_protocol::{AccountId, HashMap, Timestamp};
use kenvat_shard_state::{Charge, Class, Flow, StopReason};

use super::feedback::StopReport;
use super::queues::Pair;

/// The time between two queries is a quarter of the stop's age, within these.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// How far a paced flow can run ahead of its rate.
const PACING_BURST: Duration = Duration::from_millis(100);
/// Bounds the memory and the queries that one account causes. The stops for whole shards still bound its messages.
const MAX_VAT_STOPS_PER_ACCOUNT: usize = 4096;
/// The most origins that one flow to a forwarder remembers. It stays stopped until all are lifted.
const MAX_ORIGIN_COUNT: usize = 8;

pub struct Stop {
    /// `None` until the receiver has answered.
    pub report: Option<StopReport>,
    pub start: Timestamp,
    next_query: Timestamp,
    /// The queues whose first message waits for this stop.
    pairs: VecDeque<Pair>,
    /// When the paced rate has covered the messages sent so far.
    pacing_end: Timestamp,
    /// The flows to this shard's forwarders of which this stop is an origin.
    sources: Vec<Flow>,
}

impl Stop {
    fn is_holding(&self, now: Timestamp) -> bool {
        self.report.is_none_or(|report| report.is_holding) || (self.is_paced() && self.pacing_end > now + PACING_BURST)
    }

    fn charge_bytes(&mut self, size_bytes: u64, now: Timestamp) {
        if let Some(bytes_per_second) = self.report.and_then(|report| report.bytes_per_second) {
            let duration = Duration::from_micros(size_bytes * 1_000_000 / bytes_per_second.max(1));
            self.pacing_end = self.pacing_end.max(now) + duration;
        }
    }

    pub fn is_paced(&self) -> bool {
        self.report.is_some_and(|report| report.bytes_per_second.is_some())
    }
}

#[derive(Default)]
pub struct Stops {
    stops: HashMap<Flow, Stop>,
    counts: HashMap<AccountId, usize>,
    queries: BTreeSet<(Timestamp, Flow)>,
    /// For a flow to a forwarder of this shard, the stopped flows in which its calls end. An origin is never stopped for another
    /// origin, so the stops of a cycle of forwarders cannot sustain each other.
    origins: HashMap<Flow, Vec<Flow>>,
}

impl Stops {
    pub fn len(&self) -> usize {
        self.stops.len()
    }

    /// Returns the stops that apply to the messages of `flow` to one vat, each after its own flow.
    #[inline]
    pub fn find_stops(&self, flow: Flow) -> impl Iterator<Item = (Flow, &Stop)> {
        [flow, flow.widen_to_shard()].into_iter().filter_map(|flow| Some((flow, self.stops.get(&flow)?)))
    }

    /// Returns the flow of a stop for which the message with `charge` must wait.
    #[inline]
    pub fn find_holding_stop(&self, charge: Charge, now: Timestamp) -> Option<Flow> {
        let stop = self.find_stops(charge.flow).find(|(_, stop)| stop.is_holding(now));
        stop.filter(|_| charge.class == Class::Stoppable).map(|(flow, _)| flow)
    }

    /// Counts a message that is being sent towards the rates of its paced flows.
    #[inline]
    pub fn charge_message(&mut self, charge: Charge, now: Timestamp) {
        if self.stops.is_empty() || charge.class != Class::Stoppable {
            return;
        }
        for flow in [charge.flow, charge.flow.widen_to_shard()] {
            self.stops.get_mut(&flow).into_iter().for_each(|stop| stop.charge_bytes(charge.size_bytes, now));
        }
    }

    /// Records the receiver's answer. Returns the waiting pairs to whose first messages it may not apply.
    pub fn update_stop(&mut self, flow: Flow, report: Option<StopReport>, now: Timestamp) -> VecDeque<Pair> {
        if report.is_none_or(|report| report.origin.is_some()) {
            self.remove_origin(flow);
        }
        let Some(report) = report else { return self.lift_stop(flow) };
        let is_full = self.counts.get(&flow.account).is_some_and(|&count| count >= MAX_VAT_STOPS_PER_ACCOUNT);
        if is_full && flow != flow.widen_to_shard() && !self.stops.contains_key(&flow) {
            return VecDeque::new();
        }
        let stop = self.get_or_insert_stop(flow, now);
        let is_first_answer = stop.report.replace(report).is_none();
        if is_first_answer && !stop.pairs.is_empty() {
            // The previous leader may just have sent a message of the largest size.
            stop.charge_bytes(MAX_PAYLOAD_BYTES as u64, now);
        }
        if is_first_answer || !(report.is_holding || stop.is_paced()) {
            return std::mem::take(&mut stop.pairs);
        }
        // The pairs of a paced flow take turns, one for each answer.
        let Some(pair) = stop.pairs.front().copied().filter(|_| !stop.is_holding(now)) else { return VecDeque::new() };
        stop.pairs.pop_front();
        let previous_query = std::mem::replace(&mut stop.next_query, now + PACING_BURST);
        self.queries.remove(&(previous_query, flow));
        self.queries.insert((now + PACING_BURST, flow));
        VecDeque::from([pair])
    }

    /// Keeps `pair` while the stop of `flow` holds messages. If there is none, it waits for the receiver's answer.
    pub fn park_pair(&mut self, flow: Flow, pair: Pair, now: Timestamp) {
        self.get_or_insert_stop(flow, now).pairs.push_back(pair);
    }

    /// Records that a call of `source` was forwarded to `flow`.
    #[inline]
    pub fn record_forward(&mut self, source: Flow, flow: Flow, now: Timestamp) {
        let find_origin = |(flow, stop): (Flow, &Stop)| Some(stop.report?.origin.unwrap_or(flow));
        let Some(origin) = self.find_stops(flow).find_map(find_origin) else { return };
        let origins = self.origins.entry(source).or_default();
        if origins.len() < MAX_ORIGIN_COUNT && !origins.contains(&origin) {
            origins.push(origin);
            self.get_or_insert_stop(origin, now).sources.push(source);
        }
    }

    /// Returns the stop of `source`, if its calls were forwarded to a flow that is still stopped.
    #[inline]
    pub fn find_forwarded_stop(&self, source: Flow) -> Option<StopReport> {
        let origin = *self.origins.get(&source)?.first()?;
        let report = self.stops[&origin].report;
        let reason = report.map_or(StopReason::SlowTarget, |report| report.reason.min(StopReason::QueueFull));
        Some(StopReport { reason, is_holding: false, bytes_per_second: None, origin: Some(origin) })
    }

    fn remove_origin(&mut self, origin: Flow) {
        for source in self.stops.get_mut(&origin).map(|stop| std::mem::take(&mut stop.sources)).unwrap_or_default() {
            if let Entry::Occupied(mut entry) = self.origins.entry(source) {
                entry.get_mut().retain(|&other| other != origin);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }

    fn get_or_insert_stop(&mut self, flow: Flow, now: Timestamp) -> &mut Stop {
        self.stops.entry(flow).or_insert_with(|| {
            *self.counts.entry(flow.account).or_default() += 1;
            let next_query = now + MIN_QUERY_INTERVAL;
            self.queries.insert((next_query, flow));
            Stop { report: None, start: now, next_query, pairs: VecDeque::new(), pacing_end: now, sources: Vec::new() }
        })
    }

    /// Returns the pairs that have waited for the stop.
    fn lift_stop(&mut self, flow: Flow) -> VecDeque<Pair> {
        let Some(stop) = self.stops.remove(&flow) else { return VecDeque::new() };
        self.queries.remove(&(stop.next_query, flow));
        if let Entry::Occupied(mut entry) = self.counts.entry(flow.account) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        stop.pairs
    }

    /// Returns a flow whose receiver should be asked now.
    pub fn poll_query(&mut self, now: Timestamp) -> Option<Flow> {
        let (_, flow) = (self.next_deadline() <= now).then(|| self.queries.pop_first())??;
        let stop = self.stops.get_mut(&flow).expect("a query has a stop");
        stop.next_query = now + ((now - stop.start) / 4).clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL);
        self.queries.insert((stop.next_query, flow));
        Some(flow)
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.queries.first().map_or(Timestamp::MAX, |&(time, _)| time)
    }
}
