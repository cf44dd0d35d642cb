//! The timeouts and limits of one worker's replication.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// Each tick sends one heartbeat to each peer, and advances every timeout by this much. A worker therefore counts at most one
    /// interval for a stall of its own, and does not suspect its peers afterwards.
    pub tick_interval: Duration,
    /// The silence after which a peer is unreachable and the groups that it leads hold elections.
    pub election_timeout: Duration,
    /// The silence after which a voter is demoted, so that it no longer blocks the rejoin of another replica.
    pub demotion_timeout: Duration,
    /// How long the preferred replica must be in sync before it is handed the leadership.
    pub handover_delay: Duration,
    /// How long a hand-over waits for the confirmation that its successor is prepared.
    pub preparation_timeout: Duration,
    /// The highest rate at which a worker sends old entries and snapshots, in addition to twice the rate of its proposals.
    pub catch_up_bytes_per_s: u64,
    /// The target size of an append or a snapshot chunk. A larger entry travels alone.
    pub max_message_bytes: usize,
    /// The unacknowledged bytes of one group to one follower.
    pub max_group_inflight_bytes: usize,
    /// The unacknowledged bytes of all groups to one peer, above which each group has one append in flight.
    pub max_peer_inflight_bytes: usize,
    /// The snapshots that a worker receives at once.
    pub max_download_count: usize,
}

impl ReplicationOptions {
    /// Returns whether a `duration` that advances with the ticks has just reached a multiple of `period`.
    pub(crate) fn is_period_start(&self, duration: Duration, period: Duration) -> bool {
        duration.as_micros() % period.as_micros() < self.tick_interval.as_micros()
    }
}

impl Default for ReplicationOptions {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(100),
            election_timeout: Duration::from_millis(500),
            demotion_timeout: Duration::from_secs(5),
            handover_delay: Duration::from_secs(1),
            preparation_timeout: Duration::from_secs(10),
            catch_up_bytes_per_s: 48 << 20,
            max_message_bytes: 64 << 10,
            max_group_inflight_bytes: 4 << 20,
            max_peer_inflight_bytes: 8 << 20,
            max_download_count: 4,
        }
    }
}
