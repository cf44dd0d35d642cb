//! Which workers are reachable, by their own heartbeats and by those of their nodes. It serves all groups of a pair of workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::replica_storage::DiskId;
use kenvat_protocol::{NodeId, Timestamp, WorkerId};

use crate::fencing::Fencing;
use crate::message::{Heartbeat, LeaderEligibility, Message};

/// A worker of a silent node is unreachable once it has sent nothing for this long itself. Only the link between the
/// monitors may have failed.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(50);

/// The workers with which this one shares a group. Any other worker counts as reachable and healthy.
pub struct Peers {
    timeout: Duration,
    peers: BTreeMap<WorkerId, Peer>,
    lost_nodes: BTreeSet<NodeId>,
    /// The workers of silent nodes that have sent nothing since that report, and when each becomes unreachable.
    suspicions: BTreeMap<WorkerId, Timestamp>,
    /// The members of a group have changed, so [`Self::set_peers`] is due.
    pub is_stale: bool,
    /// A peer's reachability or eligibility has changed, so every replica must advance.
    pub has_changed: bool,
    /// [`Self::send_heartbeats`] is due before the next tick.
    pub is_heartbeat_due: bool,
}

struct Peer {
    silent_duration: Duration,
    /// The time since it was last unreachable.
    reachable_duration: Duration,
    last_message_at: Timestamp,
    is_link_closed: bool,
    has_sent_message: bool,
    has_partial_message: bool,
    has_sent_heartbeat: bool,
    last_heartbeat: Heartbeat,
    inflight_bytes: usize,
}

impl Peer {
    const NEW: Self = Self {
        silent_duration: Duration::ZERO,
        reachable_duration: Duration::MAX,
        last_message_at: Timestamp::ZERO,
        is_link_closed: false,
        has_sent_message: false,
        has_partial_message: false,
        has_sent_heartbeat: false,
        last_heartbeat: Heartbeat {
            is_receiving: true,
            has_partial_message: false,
            eligibility: LeaderEligibility::Healthy,
            peer_round: 0,
            disk: DiskId(0),
        },
        inflight_bytes: 0,
    };

    /// Returns `None` if the peer is unreachable in either direction.
    fn get_eligibility(&self, timeout: Duration) -> Option<LeaderEligibility> {
        let is_reachable = !self.is_link_closed && self.silent_duration < timeout && self.last_heartbeat.is_receiving;
        is_reachable.then_some(self.last_heartbeat.eligibility)
    }
}

impl Peers {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            peers: BTreeMap::new(),
            lost_nodes: BTreeSet::new(),
            suspicions: BTreeMap::new(),
            is_stale: false,
            has_changed: false,
            is_heartbeat_due: false,
        }
    }

    pub fn set_peers(&mut self, ids: BTreeSet<WorkerId>) {
        self.peers.retain(|id, _| ids.contains(id));
        for id in ids {
            self.peers.entry(id).or_insert_with(|| {
                self.is_heartbeat_due = true;
                Peer::NEW
            });
        }
        self.is_stale = false;
    }

    pub fn contains(&self, id: WorkerId) -> bool {
        self.peers.contains_key(&id)
    }

    pub fn is_reachable(&self, id: WorkerId) -> bool {
        !self.is_lost(id) && self.get_peer(id).get_eligibility(self.timeout).is_some()
    }

    pub fn get_reachable_duration(&self, id: WorkerId) -> Duration {
        if self.is_reachable(id) { self.get_peer(id).reachable_duration } else { Duration::ZERO }
    }

    pub fn are_all_reachable_for(&self, duration: Duration) -> bool {
        self.peers.keys().all(|&id| self.is_reachable(id) && self.get_reachable_duration(id) >= duration)
    }

    pub fn count_unreachable(&self) -> usize {
        self.peers.keys().filter(|&&id| !self.is_reachable(id)).count()
    }

    pub fn get_eligibility(&self, id: WorkerId) -> LeaderEligibility {
        self.get_peer(id).last_heartbeat.eligibility
    }

    /// Returns the disk that the last heartbeat of `id` has named.
    pub fn get_disk_id(&self, id: WorkerId) -> Option<DiskId> {
        let peer = self.get_peer(id);
        peer.has_sent_heartbeat.then_some(peer.last_heartbeat.disk)
    }

    pub fn has_sent_message(&self, id: WorkerId) -> bool {
        self.get_peer(id).has_sent_message
    }

    /// Returns whether the peer is still receiving a long message from this worker, and so cannot respond yet.
    pub fn is_receiving_long_message(&self, id: WorkerId) -> bool {
        self.get_peer(id).last_heartbeat.has_partial_message
    }

    pub fn get_silent_duration(&self, id: WorkerId) -> Duration {
        if self.is_lost(id) { Duration::MAX } else { self.get_peer(id).silent_duration }
    }

    pub fn is_lost(&self, id: WorkerId) -> bool {
        self.lost_nodes.contains(&id.node())
    }

    /// Returns whether `node` was not lost before.
    pub fn declare_lost(&mut self, node: NodeId) -> bool {
        let is_new = self.lost_nodes.insert(node);
        self.has_changed |= is_new;
        is_new
    }

    pub fn get_inflight_bytes(&self, id: WorkerId) -> usize {
        self.get_peer(id).inflight_bytes
    }

    pub fn add_inflight_bytes(&mut self, id: WorkerId, change_bytes: isize) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.inflight_bytes = peer.inflight_bytes.saturating_add_signed(change_bytes);
        }
    }

    pub fn record_message(&mut self, from: WorkerId, message: &Message, now: Timestamp) {
        self.suspicions.remove(&from);
        // The peer ignores this worker until it learns that its messages arrive again.
        self.is_heartbeat_due |= self.get_peer(from).silent_duration >= self.timeout;
        self.update_peer(from, |peer| {
            (peer.silent_duration, peer.last_message_at) = (Duration::ZERO, now);
            (peer.is_link_closed, peer.has_sent_message, peer.has_partial_message) = (false, true, false);
            if let Message::Heartbeat(heartbeat) = message {
                (peer.has_sent_heartbeat, peer.last_heartbeat) = (true, *heartbeat);
            }
        });
    }

    pub fn record_partial_message(&mut self, from: WorkerId, now: Timestamp) {
        self.suspicions.remove(&from);
        self.update_peer(from, |peer| {
            (peer.silent_duration, peer.last_message_at, peer.has_partial_message) = (Duration::ZERO, now, true)
        });
    }

    pub fn suspect_node(&mut self, node: NodeId) {
        let peers = self.peers.iter().filter(|(id, _)| id.node() == node);
        self.suspicions.extend(peers.map(|(&id, peer)| (id, peer.last_message_at + CONFIRMATION_DELAY)));
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.suspicions.values().copied().min().unwrap_or(Timestamp::MAX)
    }

    /// Makes the suspected peers reach their timeout. The heartbeat tells a peer that can only send.
    pub fn confirm_suspicions(&mut self, now: Timestamp) {
        let timeout = self.timeout;
        for (id, _) in Vec::from_iter(self.suspicions.extract_if(.., |_, deadline| *deadline <= now)) {
            self.update_peer(id, |peer| peer.silent_duration = peer.silent_duration.max(timeout));
            self.is_heartbeat_due = true;
        }
    }

    pub fn set_link_closed(&mut self, id: WorkerId, is_closed: bool) {
        self.is_heartbeat_due |= !is_closed && self.contains(id);
        self.update_peer(id, |peer| peer.is_link_closed = is_closed);
    }

    pub fn handle_tick(&mut self, tick_interval: Duration) {
        for peer in self.peers.values_mut() {
            let was_receiving = peer.silent_duration < self.timeout;
            peer.silent_duration = peer.silent_duration.saturating_add(tick_interval);
            peer.reachable_duration = peer.reachable_duration.saturating_add(tick_interval);
            self.has_changed |= was_receiving && peer.silent_duration >= self.timeout;
        }
        self.is_heartbeat_due = true;
    }

    pub fn send_heartbeats(
        &mut self,
        eligibility: LeaderEligibility,
        fencing: &Fencing,
        disk: DiskId,
        outbox: &mut Vec<(WorkerId, Message)>,
    ) {
        self.is_heartbeat_due = false;
        for &id in self.peers.keys().filter(|&&id| !self.is_lost(id)) {
            outbox.push((id, self.create_heartbeat(id, eligibility, fencing, disk)));
        }
    }

    pub fn create_heartbeat(
        &self,
        to: WorkerId,
        eligibility: LeaderEligibility,
        fencing: &Fencing,
        disk: DiskId,
    ) -> Message {
        let peer = self.get_peer(to);
        let is_receiving = peer.silent_duration < self.timeout;
        Message::Heartbeat(Heartbeat {
            is_receiving,
            has_partial_message: is_receiving && peer.has_partial_message,
            eligibility,
            peer_round: fencing.continuity.get_peer_round(to),
            disk,
        })
    }

    fn get_peer(&self, id: WorkerId) -> &Peer {
        self.peers.get(&id).unwrap_or(&Peer::NEW)
    }

    fn update_peer(&mut self, id: WorkerId, update: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.get_mut(&id) {
            let previous_eligibility = peer.get_eligibility(self.timeout);
            if previous_eligibility.is_none() {
                peer.reachable_duration = Duration::ZERO;
            }
            update(peer);
            self.has_changed |= peer.get_eligibility(self.timeout) != previous_eligibility;
        }
    }
}
