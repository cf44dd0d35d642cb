//! A node's failure detector, which runs beside its workers. See "Failure detection" in `docs/internals/replication.md`.
//!
//! A worker's own heartbeats wait for its iterations, so only a long timeout tells its failure from its load. The monitors
//! do nothing else, so their timeouts can follow the network's delays. Their results are hints: a wrong one costs an
//! election or a hand-over, and no safety.

mod diagnosis;
mod peer;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use diagnosis::Diagnosis;
use kenvat_protocol::cluster::{ClusterMap, NodeState};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::{NodeId, Timestamp, WorkerId};
use peer::Peer;
use serde::{Deserialize, Serialize};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
/// A node with more peers than this allows sends its heartbeats less often, so that their cost is a bounded share of its CPU.
const MAX_HEARTBEATS_PER_WORKER_PER_S: u32 = 400;
/// The period of the measurements from which timeouts and diagnoses follow.
const SAMPLE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Heartbeat {
    /// The counters start with the process that this identifies.
    incarnation: u64,
    time_us: u64,
    interval_us: u32,
    /// The last `time_us` of the recipient, plus the time since it arrived.
    echoed_time_us: Option<u64>,
    /// How often the recipient has fallen silent for the sender.
    outage_count: u32,
    /// The packets that the sender has sent to the recipient a second time.
    retransmission_count: u32,
    /// Whether the sender's link to some third node works well.
    has_other_healthy_link: bool,
    /// The share of the CPU time that the sender's node needs and does not get.
    starvation_percent: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MonitorEvent {
    /// The heartbeats of `node` are overdue, or have resumed.
    Silence { node: NodeId, is_silent: bool },
    /// Whether and why this node is too unhealthy to lead.
    Diagnosis(Option<LeaderExclusion>),
}

/// What the operating system has measured in one [`SAMPLE_PERIOD`].
pub trait HostProbe {
    /// Returns the mean time that a worker has run, and has waited for a core, since the last call.
    fn take_scheduling_times(&mut self) -> (Duration, Duration);
    /// Returns how many packets the monitor's current connection to `node` has retransmitted.
    fn get_retransmission_count(&mut self, node: NodeId) -> u32;
}

/// Exchanges heartbeats with the monitors of the nodes that share a shard with this one.
///
/// Pass in all heartbeats that have arrived, call [`Self::advance`], and drain the heartbeats and the events.
pub struct NodeMonitor {
    id: NodeId,
    incarnation: u64,
    interval: Duration,
    peers: BTreeMap<NodeId, Peer>,
    next_heartbeat_at: Timestamp,
    sample_start: Timestamp,
    last_advance_at: Timestamp,
    /// How much later than its deadlines the monitor has run in the current sample.
    lateness: Duration,
    diagnosis: Diagnosis,
    heartbeats: VecDeque<(NodeId, Vec<u8>)>,
    events: VecDeque<MonitorEvent>,
}

impl NodeMonitor {
    pub fn new(id: NodeId, incarnation: u64, now: Timestamp) -> Self {
        Self {
            id,
            incarnation,
            interval: MIN_HEARTBEAT_INTERVAL,
            peers: BTreeMap::new(),
            next_heartbeat_at: now,
            sample_start: now,
            last_advance_at: now,
            lateness: Duration::ZERO,
            diagnosis: Diagnosis::default(),
            heartbeats: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        let is_member = |id| map.get_node(id).is_some_and(|node| node.state != NodeState::Removed);
        let own_placements = map.placements.iter().filter(|shard| shard.members().any(|id| id.node() == self.id));
        let nodes = own_placements.flat_map(|placement| placement.members().map(WorkerId::node));
        let nodes = BTreeSet::from_iter(nodes.filter(|&node| node != self.id && is_member(node) && is_member(self.id)));
        self.peers.retain(|node, _| nodes.contains(node));
        nodes.into_iter().for_each(|node| _ = self.peers.entry(node).or_default());
        let worker_count = map.get_node(self.id).map_or(1, |node| u32::from(node.descriptor.worker_count).max(1));
        let interval = Duration::from_secs(self.peers.len() as u64) / (MAX_HEARTBEATS_PER_WORKER_PER_S * worker_count);
        self.interval = interval.max(MIN_HEARTBEAT_INTERVAL);
    }

    pub fn handle_heartbeat(&mut self, from: NodeId, frame: &[u8], now: Timestamp) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        match decode_value(frame).map(|heartbeat| peer.handle_heartbeat(heartbeat, now)) {
            Ok(Some(silence)) => {
                tracing::info!(node = %from, ?silence, "a node's heartbeats have resumed");
                self.events.push_back(MonitorEvent::Silence { node: from, is_silent: false });
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(%from, %error, "dropped a malformed heartbeat"),
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.peers.values().map(Peer::get_deadline).fold(self.next_heartbeat_at, Timestamp::min)
    }

    pub fn advance(&mut self, now: Timestamp, host: &mut dyn HostProbe) {
        let lateness = now - self.next_heartbeat_at.max(std::mem::replace(&mut self.last_advance_at, now));
        self.lateness += lateness;
        for (&node, peer) in &mut self.peers {
            // The whole host may have stalled, and the peer with it.
            peer.excuse_silence(lateness, now);
            if peer.poll_timeout(now) {
                tracing::info!(%node, "a node's heartbeats are overdue");
                self.events.push_back(MonitorEvent::Silence { node, is_silent: true });
            }
        }
        if now - self.sample_start >= SAMPLE_PERIOD {
            self.finish_sample(now, host);
        }
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + self.interval;
            self.send_heartbeats(now);
        }
    }

    /// Returns a frame for the monitor of a node.
    pub fn poll_heartbeat(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.heartbeats.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<MonitorEvent> {
        self.events.pop_front()
    }

    fn finish_sample(&mut self, now: Timestamp, host: &mut dyn HostProbe) {
        for (&node, peer) in &mut self.peers {
            peer.finish_sample(host.get_retransmission_count(node));
        }
        let period = now - std::mem::replace(&mut self.sample_start, now);
        let (run_time, wait_time) = host.take_scheduling_times();
        // A process that is stopped is not waiting for a core, but its monitor is late.
        self.diagnosis.record_scheduling(run_time, wait_time.max(std::mem::take(&mut self.lateness)), period);
        if self.diagnosis.update_exclusion(&Vec::from_iter(self.peers.values()), now) {
            self.events.push_back(MonitorEvent::Diagnosis(self.diagnosis.exclusion()));
        }
    }

    fn send_heartbeats(&mut self, now: Timestamp) {
        let healthy_count = self.peers.values().filter(|peer| peer.is_link_healthy()).count();
        for (&node, peer) in &mut self.peers {
            let heartbeat = Heartbeat {
                incarnation: self.incarnation,
                time_us: now.0,
                interval_us: self.interval.as_micros() as u32,
                has_other_healthy_link: healthy_count > usize::from(peer.is_link_healthy()),
                starvation_percent: self.diagnosis.get_starvation_percent(),
                ..peer.start_heartbeat(now)
            };
            self.heartbeats.push_back((node, encode_value(&heartbeat)));
        }
    }
}
