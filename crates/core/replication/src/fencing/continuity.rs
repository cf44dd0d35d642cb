//! Detects a process that was resumed from a snapshot of its machine.
//!
//! Such a process keeps its epoch and does not rejoin, although it has forgotten what it did after the snapshot. Its peers
//! notice either of two signs, and then drop its messages:
//!
//! - **Its round is behind.** A worker starts its next round with a peer when that peer's heartbeat repeats the current
//!   one. A copy that is behind is never answered in its own round, so it cannot catch up.
//! - **Its monotonic clock has lost time.** This needs no message after the snapshot, so a peer that was cut off sees it
//!   too. It is checked only on a new link, because a snapshot keeps no connection, and a slow link delays messages.
//!   Time that is lost while a link works is accepted, since that link shows the process to be the same.
//!
//! If the clock was advanced instead, the process sees a gap between its ticks. That counts as a restart: every replica rejoins,
//! and so waits for the peers that could object. The epoch stays, or a superseded process would overtake its successor.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::{Timestamp, WorkerId};
use serde::{Deserialize, Serialize};

use super::Epoch;

/// The time that a peer's clock may lose, or by which its first message on a link may be delayed.
const MAX_LAG_MS: i64 = 2000;
/// A longer time between two ticks counts as a restart.
pub const MAX_PAUSE: Duration = Duration::from_millis(MAX_LAG_MS as u64);
/// Clocks may differ in rate by one part in this many.
const DRIFT_DIVISOR: i64 = 1000;

/// Precedes every message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub epoch: Epoch,
    /// The sender's monotonic clock, which starts with its process.
    pub time_ms: i64,
    /// The sender's round with the recipient.
    pub round: u64,
}

/// Tells a peer that its message with `stamp` was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discontinuity {
    pub stamp: Stamp,
    pub highest_round: u64,
}

#[derive(Default)]
pub struct Continuity {
    peers: BTreeMap<WorkerId, PeerHistory>,
    /// The time of a message that a peer found late, and when the peer's notice arrived.
    late_message: Option<(i64, Timestamp)>,
}

#[derive(Default)]
struct PeerHistory {
    own_round: u64,
    /// The ticks of the current own round, and of the two before it.
    round_tick_counts: [u32; 3],
    /// The other fields describe this process of the peer.
    epoch: Epoch,
    highest_round: u64,
    /// The local time at which `highest_round` first arrived. The peer starts its next round after that.
    round_arrival_ms: Option<i64>,
    /// An upper bound of the local clock minus the peer's, and the local time at which it was measured.
    clock_offset: Option<(i64, i64)>,
    /// The peer's time in its last message of this tick, and of the previous tick.
    recent_times_ms: [Option<i64>; 2],
    is_link_verified: bool,
}

impl PeerHistory {
    fn get_max_offset_ms(&self, now: Timestamp) -> Option<i64> {
        self.clock_offset.map(|(offset_ms, time_ms)| offset_ms + (to_milliseconds(now) - time_ms) / DRIFT_DIVISOR)
    }
}

pub fn to_milliseconds(time: Timestamp) -> i64 {
    (time.0 / 1000).cast_signed()
}

impl Continuity {
    pub fn create_stamp(&self, epoch: Epoch, to: WorkerId, now: Timestamp) -> Stamp {
        Stamp { epoch, time_ms: to_milliseconds(now), round: self.peers.get(&to).map_or(0, |peer| peer.own_round) }
    }

    /// Returns the round that the next heartbeat to `peer` repeats.
    pub fn get_peer_round(&self, peer: WorkerId) -> u64 {
        self.peers.get(&peer).map_or(0, |peer| peer.highest_round)
    }

    pub fn handle_repeated_round(&mut self, from: WorkerId, round: u64) {
        let peer = self.peers.entry(from).or_default();
        if round == peer.own_round {
            peer.own_round += 1;
            peer.round_tick_counts.rotate_right(1);
            peer.round_tick_counts[0] = 0;
        }
    }

    /// Returns a lower bound of the round trip to `peer`, in ticks. A round also waits for one heartbeat of each side, and one
    /// long round may have been an outage.
    pub fn count_round_trip_ticks(&self, peer: WorkerId) -> u32 {
        let [_, last_count, previous_count] = self.peers.get(&peer).map_or([0; 3], |peer| peer.round_tick_counts);
        last_count.min(previous_count).saturating_sub(2)
    }

    pub fn handle_link_opened(&mut self, peer: WorkerId) {
        self.peers.entry(peer).or_default().is_link_verified = false;
    }

    /// Fails if the message with `stamp`, whose epoch is the highest of its sender, is late or from a resumed snapshot.
    pub fn check_stamp(&mut self, from: WorkerId, stamp: Stamp, now: Timestamp) -> Result<(), Discontinuity> {
        let peer = self.peers.entry(from).or_default();
        if peer.epoch.nonce() != stamp.epoch.nonce() {
            peer.highest_round = 0;
        }
        if std::mem::replace(&mut peer.epoch, stamp.epoch) != stamp.epoch {
            (peer.clock_offset, peer.recent_times_ms, peer.round_arrival_ms) = (None, [None; 2], None);
        }
        let is_late = !peer.is_link_verified
            && (peer.get_max_offset_ms(now))
                .is_some_and(|offset_ms| to_milliseconds(now) - stamp.time_ms > offset_ms + MAX_LAG_MS);
        if is_late || stamp.round < peer.highest_round {
            return Err(Discontinuity { stamp, highest_round: peer.highest_round });
        }
        if stamp.round > peer.highest_round {
            let now_ms = to_milliseconds(now);
            // No delay raises this lower bound of the offset, so only a clock that has lost time disproves the upper one.
            let min_offset_ms = peer.round_arrival_ms.replace(now_ms).map(|arrival_ms| arrival_ms - stamp.time_ms);
            if min_offset_ms.zip(peer.get_max_offset_ms(now)).is_some_and(|(min_ms, max_ms)| min_ms > max_ms) {
                peer.clock_offset = Some((now_ms - stamp.time_ms, now_ms));
            }
        }
        (peer.highest_round, peer.is_link_verified) = (stamp.round, true);
        peer.recent_times_ms[0] = Some(stamp.time_ms);
        Ok(())
    }

    /// Returns whether `from` has seen a round that this process has not reached, which only a copy can have sent.
    pub fn handle_discontinuity(&mut self, from: WorkerId, notice: Discontinuity, now: Timestamp) -> bool {
        let is_recent = to_milliseconds(now) - notice.stamp.time_ms < MAX_LAG_MS / 2;
        if notice.stamp.round >= notice.highest_round && is_recent {
            self.late_message.get_or_insert((notice.stamp.time_ms, now));
        }
        notice.highest_round > self.peers.entry(from).or_default().own_round
    }

    /// Returns whether this process has lost time: a message that a peer found late was answered in less than that lag.
    ///
    /// A process can be paused after it has read the clock, so only a later reading bounds the time of an arrival.
    pub fn handle_tick(&mut self, now: Timestamp) -> bool {
        let now_ms = to_milliseconds(now);
        for peer in self.peers.values_mut() {
            peer.round_tick_counts[0] = peer.round_tick_counts[0].saturating_add(1);
            let [current_time_ms, previous_time_ms] = peer.recent_times_ms;
            peer.recent_times_ms = [None, current_time_ms];
            if let Some(offset_ms) = previous_time_ms.map(|time_ms| now_ms - time_ms)
                && peer.get_max_offset_ms(now).is_none_or(|max_offset_ms| offset_ms < max_offset_ms)
            {
                peer.clock_offset = Some((offset_ms, now_ms));
            }
        }
        let late_message = self.late_message.take_if(|(_, arrival_time)| *arrival_time < now);
        late_message.is_some_and(|(time_ms, _)| now_ms - time_ms < MAX_LAG_MS * 3 / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: WorkerId = WorkerId(1);
    const TICK_MS: u64 = 100;

    /// One worker's view of a peer that starts a round with every second heartbeat.
    #[derive(Default)]
    struct Observer {
        continuity: Continuity,
        tick_count: u64,
    }

    impl Observer {
        /// Returns whether a heartbeat is accepted whose stamp is `lag_ms` behind the observer's clock.
        fn receive_heartbeat(&mut self, lag_ms: i64, round: u64) -> bool {
            self.tick_count += 1;
            let now = Timestamp(self.tick_count * TICK_MS * 1000);
            self.continuity.handle_tick(now);
            let stamp = Stamp { epoch: Epoch(1), time_ms: to_milliseconds(now) - lag_ms, round };
            self.continuity.check_stamp(PEER, stamp, now).is_ok()
        }
    }

    #[test]
    fn time_that_a_clock_loses_on_a_working_link_is_not_held_against_the_next_link() {
        for (further_lag_ms, is_expected_accepted) in [(0, true), (3000, false)] {
            let mut observer = Observer::default();
            assert!((0..500).all(|tick| observer.receive_heartbeat(tick as i64 * 8, tick / 2)));
            observer.continuity.handle_link_opened(PEER);
            assert_eq!(observer.receive_heartbeat(4000 + further_lag_ms, 250), is_expected_accepted);
        }
    }

    #[test]
    fn delays_of_a_slow_link_excuse_no_lost_time() {
        let mut observer = Observer::default();
        assert!((0..10).all(|tick| observer.receive_heartbeat(0, tick / 2)));
        assert!((0..100).all(|tick| observer.receive_heartbeat(tick * 40, 4)));
        assert!(observer.receive_heartbeat(4000, 5));
        observer.continuity.handle_link_opened(PEER);
        assert!(!observer.receive_heartbeat(3000, 5));
    }
}
