//! The flows that their receivers have stopped, as the sender knows them.
//!
//! A stop does not expire, because each expiry would admit another window to a vat that consumes nothing. The sender asks
//! until the receiver lifts it, so the receiver keeps no state.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, OverloadCause, Timestamp};
use kenvat_shard_state::Flow;

use super::queues::Pair;

/// The time between two queries is a quarter of the stop's age, within these.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory and the queries that one account causes. The stops for whole shards still bound its messages.
const MAX_VAT_STOPS_PER_ACCOUNT: usize = 4096;

pub struct Stop {
    /// `None` until the receiver has answered a new leader.
    pub cause: Option<OverloadCause>,
    /// Whether the receiver still takes the messages without which it may never consume the others.
    pub has_reserve: bool,
    pub start: Timestamp,
    next_query: Timestamp,
    /// The queues whose first message waits for this stop.
    pairs: Vec<Pair>,
}

#[derive(Default)]
pub struct PausedFlows {
    stops: HashMap<Flow, Stop>,
    counts: HashMap<AccountId, usize>,
    queries: BTreeSet<(Timestamp, Flow)>,
}

impl PausedFlows {
    pub fn len(&self) -> usize {
        self.stops.len()
    }

    /// Returns the stops that apply to the messages of `flow` to one vat, each after its own flow.
    #[inline]
    pub fn find_stops(&self, flow: Flow) -> impl Iterator<Item = (Flow, &Stop)> {
        [flow, flow.widen_to_shard()].into_iter().filter_map(|flow| Some((flow, self.stops.get(&flow)?)))
    }

    /// Records a stop that the receiver has reported or confirmed. Returns the waiting pairs to whose first messages it may not
    /// apply: all after its first answer to a new leader or a new reserve, and while the reserve lasts those that `can_use_reserve` selects.
    pub fn record_stop(
        &mut self,
        flow: Flow,
        cause: OverloadCause,
        has_reserve: bool,
        can_use_reserve: impl Fn(Pair) -> bool,
        now: Timestamp,
    ) -> Vec<Pair> {
        let is_full = self.counts.get(&flow.account).is_some_and(|&count| count >= MAX_VAT_STOPS_PER_ACCOUNT);
        if !is_full || flow == flow.widen_to_shard() || self.stops.contains_key(&flow) {
            let stop = self.get_or_insert_stop(flow, now);
            let had_reserve = std::mem::replace(&mut stop.has_reserve, has_reserve);
            if stop.cause.replace(cause).is_none() || (has_reserve && !had_reserve) {
                return std::mem::take(&mut stop.pairs);
            }
            if has_reserve {
                return stop.pairs.extract_if(.., |pair| can_use_reserve(*pair)).collect();
            }
        }
        Vec::new()
    }

    /// Keeps `pair` until the stop of `flow` is lifted. If there is none, it waits for the receiver's answer.
    pub fn park_pair(&mut self, flow: Flow, pair: Pair, now: Timestamp) {
        self.get_or_insert_stop(flow, now).pairs.push(pair);
    }

    /// Removes `pair` from the stop of `flow` if that has a reserve. Returns whether it has waited there.
    pub fn release_pair(&mut self, flow: Flow, pair: Pair) -> bool {
        let stop = self.stops.get_mut(&flow).filter(|stop| stop.has_reserve);
        stop.is_some_and(|stop| stop.pairs.extract_if(.., |other| *other == pair).next().is_some())
    }

    fn get_or_insert_stop(&mut self, flow: Flow, now: Timestamp) -> &mut Stop {
        self.stops.entry(flow).or_insert_with(|| {
            *self.counts.entry(flow.account).or_default() += 1;
            let next_query = now + MIN_QUERY_INTERVAL;
            self.queries.insert((next_query, flow));
            Stop { cause: None, has_reserve: false, start: now, next_query, pairs: Vec::new() }
        })
    }

    /// Returns the pairs that have waited for the stop.
    pub fn lift_stop(&mut self, flow: Flow) -> Vec<Pair> {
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
