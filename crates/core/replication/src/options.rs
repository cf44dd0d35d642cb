//! The timeouts and limits of one worker's replication.

use std::time::Duration;

/// Timeouts count ticks. A stalled worker counts at most one tick for its stall, so it does not suspect its peers.
#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// Each tick sends one heartbeat to each peer.
    pub tick_interval: Duration,
    /// The silence after which a peer is unreachable and the groups that it leads hold elections.
    pub election_timeout_ticks: u32,
    /// The silence after which a voter is demoted, so that it no longer blocks the rejoin of another replica.
    pub demotion_timeout_ticks: u32,
    /// How long the preferred replica must be in sync before it is handed the leadership.
    pub handover_delay_ticks: u32,
    /// How long a hand-over waits for the confirmation that its successor is prepared.
    pub preparation_timeout_ticks: u32,
    /// The highest rate at which a worker sends old entries and snapshots, in addition to the rate of its own proposals.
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
    pub(crate) fn election_timeout(&self) -> Duration {
        self.tick_interval * self.election_timeout_ticks
    }
}

impl Default for ReplicationOptions {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(100),
            election_timeout_ticks: 5,
            demotion_timeout_ticks: 50,
            handover_delay_ticks: 10,
            preparation_timeout_ticks: 100,
            catch_up_bytes_per_s: 48 << 20,
            max_message_bytes: 64 << 10,
            max_group_inflight_bytes: 4 << 20,
            max_peer_inflight_bytes: 8 << 20,
            max_download_count: 4,
        }
    }
}
