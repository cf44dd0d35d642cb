//! The time that a worker gives to its kernels: the median of the wall clocks of its own machine and its peers'.
//!
//! A clock is represented by its offset from this process's monotonic clock, so a reading stays valid between exchanges.
//! A small forward correction of the median is slewed, because a step would shorten every duration that a contract measures.
//! See `journal/cluster-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::{Clock, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

/// Clocks that differ by more than this disagree.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(500);
const TOLERANCE_US: i64 = CLOCK_TOLERANCE.as_micros() as i64;
/// During a correction, the time runs faster by one part in this many.
const SLEW_DIVISOR: i64 = 1000;
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A silent machine loses its vote after this long, because its clock may have been corrected since.
const READING_LIFETIME: Duration = Duration::from_secs(3);
/// A starting worker ignores slower answers for [`SLOW_START_TIMEOUT`], because its time would lag by their delay.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(40);
const SLOW_START_TIMEOUT: Duration = Duration::from_secs(2);

/// Identifies a request. Only its sender interprets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockRequest {
    incarnation: u64,
    sent_at_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockResponse {
    request: ClockRequest,
    wall_time_us: u64,
    cluster_time_us: Option<u64>,
}

/// Bounds of the offset of one machine's wall clock. Delays only lower `min_offset_us`, so that is the machine's vote.
struct Reading {
    node: NodeId,
    min_offset_us: i64,
    max_offset_us: i64,
    requested_at: Timestamp,
    received_at: Timestamp,
}

pub(crate) struct ClusterClock {
    incarnation: u64,
    /// By machine, since the nodes of one machine share a clock.
    readings: BTreeMap<String, Reading>,
    /// The two votes between which the median lies, whatever the own clock says. `None` until two clocks agree, or there are three.
    median_bounds_us: Option<(i64, i64)>,
    /// The last median, or before that a peer's. It breaks ties, and is all that an isolated worker has.
    last_offset_us: Option<i64>,
    /// An offset of this worker's time or a peer's, and when it held. The time gains on it only by slewing.
    slew_start: Option<(i64, Timestamp)>,
    slow_start_deadline: Option<Timestamp>,
    next_request_at: Timestamp,
}

fn get_offset_us(unix_time_us: u64, now: Timestamp) -> i64 {
    (unix_time_us.min(i64::MAX as u64 / 2) as i64) - now.0 as i64
}

impl ClusterClock {
    pub fn new(incarnation: u64) -> Self {
        let (readings, median_bounds_us, last_offset_us, slew_start, slow_start_deadline, next_request_at) =
            Default::default();
        Self {
            incarnation,
            readings,
            median_bounds_us,
            last_offset_us,
            slew_start,
            slow_start_deadline,
            next_request_at,
        }
    }

    pub fn is_known(&self) -> bool {
        self.median_bounds_us.is_some()
    }

    /// Returns the cluster's time at the moment at which this machine's clocks read `own_clock`.
    pub fn get_time_us(&self, own_clock: Clock) -> Option<u64> {
        self.get_slewed_offset_us(own_clock).map(|offset_us| own_clock.now.0.saturating_add_signed(offset_us))
    }

    /// It is never behind the median by more than [`CLOCK_TOLERANCE`]. A far larger correction is a step of most clocks.
    fn get_slewed_offset_us(&self, own_clock: Clock) -> Option<i64> {
        let median_us = self.get_median_us(own_clock)?;
        let limit_us =
            self.get_slew_limit_us(own_clock.now).filter(|limit_us| median_us - limit_us <= 2 * TOLERANCE_US);
        Some(limit_us.map_or(median_us, |limit_us| limit_us.clamp(median_us - TOLERANCE_US, median_us)))
    }

    fn get_slew_limit_us(&self, now: Timestamp) -> Option<i64> {
        self.slew_start.map(|(offset_us, time)| offset_us + (now - time).as_micros() as i64 / SLEW_DIVISOR)
    }

    fn get_median_us(&self, own_clock: Clock) -> Option<i64> {
        let (low_us, high_us) = self.median_bounds_us?;
        Some(get_offset_us(own_clock.unix_time_us, own_clock.now).clamp(low_us, high_us))
    }

    /// Returns how far the time may be behind the true one: by the rest of a correction, and by what a third clock could add.
    pub fn get_max_lag_us(&self, own_clock: Clock) -> u64 {
        let slewed_us = self.get_median_us(own_clock).zip(self.get_slewed_offset_us(own_clock));
        slewed_us.map_or(0, |(median_us, offset_us)| median_us.abs_diff(offset_us))
            + self.get_max_correction_us(own_clock)
    }

    fn get_max_correction_us(&self, own_clock: Clock) -> u64 {
        let Some(median_us) = self.get_median_us(own_clock).filter(|_| self.readings.len() < 2) else { return 0 };
        let votes_us = self.readings.values().map(|reading| reading.min_offset_us);
        let leads_us =
            votes_us.chain([get_offset_us(own_clock.unix_time_us, own_clock.now)]).map(|vote_us| vote_us - median_us);
        leads_us.filter(|lead_us| (0..=TOLERANCE_US).contains(lead_us)).max().unwrap_or(0) as u64
    }

    pub fn create_request(&self, now: Timestamp) -> ClockRequest {
        ClockRequest { incarnation: self.incarnation, sent_at_us: now.0 }
    }

    /// Returns a request for every peer, if one is due. Call it on every tick.
    pub fn poll_request(&mut self, own_clock: Clock) -> Option<ClockRequest> {
        self.update_median(own_clock);
        (own_clock.now >= self.next_request_at || !self.is_known()).then(|| {
            self.next_request_at = own_clock.now + REQUEST_INTERVAL;
            self.create_request(own_clock.now)
        })
    }

    pub fn create_response(&self, request: ClockRequest, own_clock: Clock) -> ClockResponse {
        ClockResponse { request, wall_time_us: own_clock.unix_time_us, cluster_time_us: self.get_time_us(own_clock) }
    }

    /// Records the answer of `node`, whose `machine` is not this worker's.
    pub fn handle_response(&mut self, node: NodeId, machine: &str, response: ClockResponse, own_clock: Clock) {
        let (requested_at, received_at) = (Timestamp(response.request.sent_at_us), own_clock.now);
        let is_ignored = !self.is_known()
            && received_at - requested_at > PROMPT_ROUND_TRIP
            && received_at < *self.slow_start_deadline.get_or_insert(received_at + SLOW_START_TIMEOUT);
        let previous = self.readings.get(machine);
        if is_ignored
            || response.request.incarnation != self.incarnation
            || previous.is_some_and(|previous| previous.requested_at > requested_at)
        {
            return;
        }
        let max_offset_us = get_offset_us(response.wall_time_us, requested_at);
        // A slow answer does not lower the vote, unless it proves that the clock has moved back.
        let earlier_votes_us = [previous.map(|previous| previous.min_offset_us), self.last_offset_us];
        let confirmed_us = earlier_votes_us.into_iter().flatten().filter(|&old_us| old_us <= max_offset_us).max();
        let min_offset_us = get_offset_us(response.wall_time_us, received_at).max(confirmed_us.unwrap_or(i64::MIN));
        self.readings.insert(machine.into(), Reading { node, min_offset_us, max_offset_us, requested_at, received_at });
        let peer_median_us = response.cluster_time_us.map(|time_us| get_offset_us(time_us, received_at));
        self.last_offset_us = self.last_offset_us.or(peer_median_us);
        self.update_median(own_clock);
        // A shard that moves here from a peer that is still slewing must see no step. No delay lowers this bound.
        if let Some(peer_offset_us) = response.cluster_time_us.map(|time_us| get_offset_us(time_us, requested_at))
            && let Some((median_us, offset_us)) =
                self.get_median_us(own_clock).zip(self.get_slewed_offset_us(own_clock))
            && (median_us - TOLERANCE_US..offset_us).contains(&peer_offset_us)
        {
            self.slew_start = Some((peer_offset_us, requested_at));
        }
    }

    /// Returns whether `response` proves that its sender's time is behind this worker's, by more than any slew explains.
    pub fn is_peer_behind(&self, response: ClockResponse, own_clock: Clock) -> bool {
        let requested_at = Timestamp(response.request.sent_at_us);
        let max_offset_us = response.cluster_time_us.map(|time_us| get_offset_us(time_us, requested_at));
        let offsets_us = self.get_slewed_offset_us(own_clock).zip(max_offset_us);
        response.request.incarnation == self.incarnation
            && offsets_us.is_some_and(|(own_us, peer_us)| own_us - peer_us > 2 * TOLERANCE_US)
    }

    fn update_median(&mut self, own_clock: Clock) {
        let now = own_clock.now;
        self.readings.retain(|_, reading| now < reading.received_at + READING_LIFETIME);
        let mut votes_us = Vec::from_iter(self.readings.values().map(|reading| reading.min_offset_us));
        if votes_us.len() % 2 == 1 {
            votes_us.extend(self.last_offset_us);
        }
        votes_us.sort_unstable();
        self.median_bounds_us = match votes_us[..] {
            [] => self.last_offset_us.map(|offset_us| (offset_us, offset_us)),
            // Of two clocks that disagree, the later may pass a deadline, and the earlier would shorten the timeouts that
            // are running when a third corrects it.
            [vote_us] => {
                let own_us = get_offset_us(own_clock.unix_time_us, now);
                ((own_us - vote_us).abs() <= TOLERANCE_US).then_some((own_us.min(vote_us), vote_us))
            }
            _ => Some((votes_us[votes_us.len() / 2 - 1], votes_us[votes_us.len() / 2])),
        };
        self.last_offset_us = self.get_median_us(own_clock);
        // A slew in progress keeps its start, so that no rounding accumulates.
        if let Some(offset_us) = self.get_slewed_offset_us(own_clock)
            && Some(offset_us) != self.get_slew_limit_us(now)
        {
            self.slew_start = Some((offset_us, now));
        }
    }

    /// Returns the only peer, if its clock and the own one disagree and nothing breaks the tie.
    pub fn find_tied_node(&self) -> Option<NodeId> {
        self.readings.values().next().filter(|_| !self.is_known()).map(|reading| reading.node)
    }

    /// Returns how far the own clock is ahead of the cluster's time, or behind it if negative, and the nodes that prove
    /// it. Returns `None` unless those are most of the peers.
    pub fn find_own_error_us(&self, own_clock: Clock) -> Option<(i64, Vec<NodeId>)> {
        let own_us = get_offset_us(own_clock.unix_time_us, own_clock.now);
        let error_us = own_us - self.get_median_us(own_clock)?;
        let disagrees = |reading: &&Reading| match error_us {
            ..0 => own_us < reading.min_offset_us - TOLERANCE_US,
            _ => own_us > reading.max_offset_us + TOLERANCE_US,
        };
        let nodes = Vec::from_iter(self.readings.values().filter(disagrees).map(|reading| reading.node));
        (error_us.abs() > TOLERANCE_US && 2 * nodes.len() > self.readings.len()).then_some((error_us, nodes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const START_US: i64 = 1_800_000_000_000_000;
    const SECOND_US: i64 = 1_000_000;
    const DAY_US: i64 = 86_400 * SECOND_US;

    struct Fixture {
        clock: ClusterClock,
        now: Timestamp,
        own_error_us: i64,
    }

    impl Fixture {
        fn new(own_error_us: i64) -> Self {
            Self { clock: ClusterClock::new(1), now: Timestamp::ZERO, own_error_us }
        }

        fn read_clock(&self, error_us: i64) -> Clock {
            Clock { now: self.now, unix_time_us: (START_US + self.now.0 as i64 + error_us) as u64 }
        }

        fn advance_time(&mut self, duration_us: i64) {
            self.now.0 += duration_us as u64;
            self.clock.poll_request(self.read_clock(self.own_error_us));
        }

        /// The response takes `delay_us`, and comes from a peer that does not know the cluster's time.
        fn query_peer(&mut self, node: u32, error_us: i64, delay_us: i64) {
            let request = self.clock.create_request(self.now);
            let response = ClusterClock::new(0).create_response(request, self.read_clock(error_us));
            self.now.0 += delay_us as u64;
            self.clock.handle_response(NodeId(node), &node.to_string(), response, self.read_clock(self.own_error_us));
        }

        fn get_error_us(&self) -> Option<i64> {
            let time_us = self.clock.get_time_us(self.read_clock(self.own_error_us))?;
            Some(time_us as i64 - self.read_clock(0).unix_time_us as i64)
        }

        fn find_own_error_us(&self) -> Option<i64> {
            self.clock.find_own_error_us(self.read_clock(self.own_error_us)).map(|(error_us, _)| error_us)
        }
    }

    proptest! {
        /// Each step asks a peer, or changes the one wrong clock. Peers fall silent whenever steps skip them.
        #[test]
        fn one_wrong_clock_never_moves_the_time_ahead(
            wrong_node in 0..3_u32,
            steps in prop::collection::vec((1..3_u32, -DAY_US..DAY_US, 0..2 * SECOND_US, 0..4 * SECOND_US), 1..40),
        ) {
            let mut fixture = Fixture::new(0);
            for (node, error_us, delay_us, pause_us) in steps {
                fixture.own_error_us = if wrong_node == 0 { error_us } else { 0 };
                prop_assert!(fixture.get_error_us() <= Some(0));
                fixture.query_peer(node, if wrong_node == node { error_us } else { 0 }, delay_us);
                prop_assert!(fixture.get_error_us() <= Some(0));
                prop_assert!(wrong_node == 0 || fixture.find_own_error_us().is_none_or(|error_us| error_us > 0));
                fixture.advance_time(pause_us);
            }
        }

        /// A time that lags shortens the timeouts that begin before its correction. The own clock can jump between ticks.
        #[test]
        fn one_wrong_clock_delays_the_time_by_at_most_the_tolerance(
            wrong_node in 0..3_u32,
            steps in prop::collection::vec(
                (1..3_u32, prop_oneof![-DAY_US..DAY_US, -SECOND_US..SECOND_US], prop::option::of(0..4 * SECOND_US)),
                1..10,
            ),
        ) {
            let mut fixture = Fixture::new(0);
            let is_bounded = |fixture: &Fixture| fixture.get_error_us().is_none_or(|error_us| error_us >= -TOLERANCE_US);
            for (node, error_us, pause_us) in steps {
                fixture.own_error_us = if wrong_node == 0 { error_us } else { 0 };
                prop_assert!(is_bounded(&fixture));
                fixture.query_peer(node, if wrong_node == node { error_us } else { 0 }, 0);
                prop_assert!(is_bounded(&fixture));
                pause_us.inspect(|&pause_us| fixture.advance_time(pause_us));
            }
        }
    }

    #[test]
    fn ignores_and_reports_a_jump_of_the_own_clock_also_with_one_peer() {
        let mut fixture = Fixture::new(0);
        assert_eq!(fixture.get_error_us(), None);
        for nodes in [&[1, 2][..], &[1]] {
            for own_error_us in [0, DAY_US, -DAY_US] {
                fixture.advance_time(10 * SECOND_US);
                fixture.own_error_us = own_error_us;
                assert!(
                    fixture.get_error_us().is_none_or(|error_us| error_us == 0),
                    "an isolated worker holds its time"
                );
                nodes.iter().for_each(|&node| fixture.query_peer(node, 0, 0));
                assert_eq!(fixture.get_error_us(), Some(0));
                assert_eq!(fixture.find_own_error_us().unwrap_or(0), own_error_us);
            }
        }
    }

    #[test]
    fn ignores_a_jump_of_the_own_clock_directly_after_the_first_reading() {
        let mut fixture = Fixture::new(0);
        fixture.query_peer(1, 0, 0);
        fixture.own_error_us = -DAY_US;
        assert_eq!(fixture.get_error_us(), Some(0));
    }

    #[test]
    fn follows_a_step_of_most_clocks() {
        let mut fixture = Fixture::new(0);
        for error_us in [DAY_US, 0] {
            fixture.own_error_us = error_us;
            fixture.query_peer(1, error_us, 0);
            fixture.query_peer(2, DAY_US, 0);
            assert_eq!((fixture.get_error_us(), fixture.find_own_error_us()), (Some(error_us), None));
        }
    }

    #[test]
    fn slow_answers_neither_move_the_time_nor_raise_an_alarm() {
        let mut fixture = Fixture::new(0);
        for delay_us in [0, 0, SECOND_US, SECOND_US] {
            [1, 2].into_iter().for_each(|node| fixture.query_peer(node, 0, delay_us));
            assert_eq!((fixture.get_error_us(), fixture.find_own_error_us()), (Some(0), None));
        }
    }

    #[test]
    fn two_starting_workers_that_disagree_wait_for_a_third_clock() {
        let mut fixture = Fixture::new(DAY_US);
        fixture.query_peer(1, 0, 0);
        for _ in 0..10 {
            fixture.advance_time(SECOND_US);
            fixture.query_peer(1, 0, 0);
            assert_eq!((fixture.get_error_us(), fixture.clock.find_tied_node()), (None, Some(NodeId(1))));
        }
        fixture.query_peer(2, 0, 0);
        assert_eq!(fixture.get_error_us(), Some(0));
    }

    #[test]
    fn starting_worker_accepts_slow_answers_only_if_no_prompt_one_comes() {
        let mut fixture = Fixture::new(0);
        for is_known in [false, true] {
            fixture.query_peer(1, 0, 100_000);
            assert_eq!(fixture.clock.is_known(), is_known);
            fixture.advance_time(2 * SECOND_US);
        }
    }

    #[test]
    fn third_clock_causes_no_jump_after_a_start_with_one_slightly_late_clock() {
        let mut fixture = Fixture::new(-TOLERANCE_US + 1);
        fixture.query_peer(1, 0, 0);
        let initial_error_us = fixture.get_error_us();
        fixture.query_peer(2, 0, 0);
        let jump_us = initial_error_us.map_or(0, |error_us| fixture.get_error_us().unwrap() - error_us);
        assert!(jump_us <= 50_000, "the time has jumped forward by {jump_us} us");
        for second in 1..=600 {
            fixture.advance_time(SECOND_US);
            [1, 2].into_iter().for_each(|node| fixture.query_peer(node, 0, 0));
            assert_eq!(fixture.get_error_us(), Some((second * 1000 - TOLERANCE_US + 1).min(0)), "second {second}");
        }
    }

    #[test]
    fn starting_or_running_worker_adopts_the_time_of_a_peer_that_is_slewing() {
        for is_running in [false, true] {
            let (mut peer, mut fixture) = (Fixture::new(-400_000), Fixture::new(0));
            [1, 2].into_iter().for_each(|node| peer.query_peer(node, 0, 0));
            if is_running {
                fixture.query_peer(2, 0, 0);
            }
            let request = fixture.clock.create_request(fixture.now);
            let response = peer.clock.create_response(request, peer.read_clock(-400_000));
            fixture.clock.handle_response(NodeId(3), "3", response, fixture.read_clock(0));
            fixture.query_peer(2, 0, 0);
            assert_eq!((fixture.get_error_us(), peer.get_error_us()), (Some(-400_000), Some(-400_000)));
            assert_eq!(fixture.clock.get_max_lag_us(fixture.read_clock(0)), 400_000);
        }
    }

    #[test]
    fn starting_worker_breaks_a_tie_with_the_median_of_its_peer() {
        let mut peer = Fixture::new(0);
        peer.query_peer(3, 0, 0);
        let mut fixture = Fixture::new(-DAY_US);
        let response = peer.clock.create_response(fixture.clock.create_request(fixture.now), peer.read_clock(0));
        fixture.clock.handle_response(NodeId(1), "1", response, fixture.read_clock(-DAY_US));
        assert_eq!(fixture.get_error_us(), Some(0));
    }
}
