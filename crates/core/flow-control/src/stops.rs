//! The flows that their receivers have stopped, as the sender knows them.
//!
//! A stop refuses new calls. The accepted messages still follow, so that none waits for another to be consumed. Only a receiver
//! with almost no disk space holds them back.
//!
//! A stop does not expire, because each expiry would admit more calls to a vat that consumes nothing. The sender asks until the
//! receiver lifts it, so the receiver keeps no state.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp};
use kenvat_shard_state::{Flow, StopReason};

use super::feedback::StopReport;
use super::queues::Pair;

/// The time between two queries is a quarter of the stop's age, within these.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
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
    pairs: Vec<Pair>,
    /// The flows to this shard's forwarders of which this stop is an origin.
    sources: Vec<Flow>,
}

impl Stop {
    pub fn is_holding(&self) -> bool {
        self.report.is_none_or(|report| report.is_holding)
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

    /// Records the receiver's answer. Returns the waiting pairs to whose first messages it may not apply.
    pub fn update_stop(&mut self, flow: Flow, report: Option<StopReport>, now: Timestamp) -> Vec<Pair> {
        if report.is_none_or(|report| report.origin.is_some()) {
            self.remove_origin(flow);
        }
        let Some(report) = report else { return self.lift_stop(flow) };
        let is_full = self.counts.get(&flow.account).is_some_and(|&count| count >= MAX_VAT_STOPS_PER_ACCOUNT);
        if !is_full || flow == flow.widen_to_shard() || self.stops.contains_key(&flow) {
            let stop = self.get_or_insert_stop(flow, now);
            if stop.report.replace(report).is_none() || !report.is_holding {
                return std::mem::take(&mut stop.pairs);
            }
        }
        Vec::new()
    }

    /// Keeps `pair` while the stop of `flow` holds messages. If there is none, it waits for the receiver's answer.
    pub fn park_pair(&mut self, flow: Flow, pair: Pair, now: Timestamp) {
        self.get_or_insert_stop(flow, now).pairs.push(pair);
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
        Some(StopReport { reason, is_holding: false, origin: Some(origin) })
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
            Stop { report: None, start: now, next_query, pairs: Vec::new(), sources: Vec::new() }
        })
    }

    /// Returns the pairs that have waited for the stop.
    fn lift_stop(&mut self, flow: Flow) -> Vec<Pair> {
        let Some(stop) = self.stops.remove(&flow) else { return Vec::new() };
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
