//! Delivers records to workers and to the leaders of shards. Delivery is best effort: every sender retransmits.

mod frame_delays;
mod frame_pacer;
mod grid;
mod links;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use grid::Grid;
use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState, Placement};
use kenvat_protocol::codec::{encode_value, write_value};
use kenvat_protocol::grid::build_grid_rows;
use kenvat_protocol::{NodeId, ShardId, Timestamp, WorkerId};
use links::Links;
use serde::Serialize;

use crate::RoutingOptions;
use crate::frame::{self, Content, FrameHeader, LeaderHint, LinkMessage, Route, RoutedRecord, WorkerMessage};

/// The worker that admits nodes until the control group exists.
pub(crate) const FOUNDING_WORKER: WorkerId = WorkerId::new(NodeId::FOUNDER, 0);
/// A relay, a follower that knows the leader, and then a relay that returns the record, its sender, and a detour.
const MAX_HOP_COUNT: u8 = 5;
const MAP_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const LEADER_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// Only one in this many successive queries bypasses the grid. Otherwise each worker would open a link to each failed replica.
const QUERY_COUNT_PER_BYPASS: u32 = 4;
/// A zone counts as unreachable only if the column has this many workers in it, since one may fail alone.
const MIN_ZONE_WITNESS_COUNT: usize = 2;

/// What this worker knows of one shard's leader.
#[derive(Clone, Copy, Default)]
struct KnownLeader {
    /// `None` if no hint has arrived, in which case the preferred leader is the best guess.
    leader: Option<WorkerId>,
    term: u64,
    /// Whether the shard is known to have been served, or created, since this process started and since the other replicas
    /// last restarted together. Only a restart can roll a disk back. A hint can be older.
    has_run: bool,
    next_query_at: Timestamp,
    /// The queries that have followed each other without a pause.
    query_count: u32,
}

pub(crate) struct PeerRouter {
    own_id: WorkerId,
    options: RoutingOptions,
    map: ClusterMap,
    grid: Grid,
    pub links: Links,
    /// Indexed by shard id.
    leaders: Vec<KnownLeader>,
    /// Routed records whose destination is this worker.
    local_records: Vec<u8>,
    body_buffer: Vec<u8>,
    probe_count: usize,
    next_map_request_at: Timestamp,
}

impl PeerRouter {
    pub fn new(own_id: WorkerId, options: RoutingOptions) -> Self {
        Self {
            own_id,
            links: Links::new(own_id.node(), &options),
            options,
            map: ClusterMap::default(),
            grid: Grid::default(),
            leaders: Vec::new(),
            local_records: Vec::new(),
            body_buffer: Vec::new(),
            probe_count: own_id.0 as usize,
            next_map_request_at: Timestamp::ZERO,
        }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn uses_grid(&self) -> bool {
        self.links.pacer.is_on_grid()
    }

    /// Returns whether the map marks this worker's node as slow.
    pub fn is_slow(&self) -> bool {
        self.map.get_node(self.own_id.node()).is_some_and(|node| node.is_slow)
    }

    /// Routes by `map` from now on, and lets the neighbors know its version.
    pub fn set_map(&mut self, map: ClusterMap) {
        // Every join reshapes the grid, so none is built while the initial nodes are joining.
        if !map.placements.is_empty() {
            let workers = map.members().flat_map(|node| node.workers().map(|id| (id, node.descriptor.zone.as_str())));
            let workers = Vec::from_iter(workers);
            let rows = if workers.len() > self.options.max_direct_workers {
                build_grid_rows(workers)
            } else {
                vec![workers.into_iter().map(|(worker, _)| worker).collect()]
            };
            let own_zone = map.get_node(self.own_id.node()).map(|node| &node.descriptor.zone);
            let can_relay = |node: &NodeRecord| !node.is_slow && Some(&node.descriptor.zone) == own_zone;
            self.grid = Grid::new(self.own_id, &rows, |worker| map.get_node(worker.node()).is_some_and(can_relay));
            // All workers must agree on the length of a round, so each counts the links of the longest row and column.
            let width = rows.iter().map(Vec::len).max().unwrap_or(0);
            self.links.set_grid((rows.len() > 1).then(|| width + rows.len() - 2), &self.grid);
            if !self.uses_grid() {
                let own_placements = map.placements.iter().filter(|shard| shard.replicas.contains(&self.own_id));
                self.grid.add_node_relays(self.own_id, &own_placements.flat_map(Placement::members).collect());
            }
        }
        self.leaders.resize(map.placements.len(), KnownLeader::default());
        for (known, placement) in self.leaders.iter_mut().zip(&map.placements) {
            known.leader.take_if(|leader| placement.members().all(|member| member != *leader));
        }
        self.links.retain_peers(|peer| map.get_node(peer.node()).is_none_or(|node| node.state != NodeState::Removed));
        self.map = map;
        self.next_map_request_at = Timestamp::ZERO;
        for neighbor in self.grid.neighbors() {
            self.links.send_probe(neighbor);
        }
    }

    /// Asks `peer` for its map, if `header` shows that it is newer.
    pub fn request_newer_map(&mut self, peer: WorkerId, header: FrameHeader, now: Timestamp) {
        if header.map_version > self.map.version && now >= self.next_map_request_at {
            self.next_map_request_at = now + MAP_REQUEST_TIMEOUT;
            self.links.send_link_message(peer, &LinkMessage::MapRequest);
        }
    }

    pub fn is_awaiting_map(&self, now: Timestamp) -> bool {
        now < self.next_map_request_at
    }

    /// Probes the next neighbor in turn. This keeps links open and spreads a map whose notification was lost.
    pub fn probe_next_neighbor(&mut self) {
        self.probe_count += 1;
        let mut neighbors = self.grid.neighbors();
        let index = self.probe_count % neighbors.clone().count().max(1);
        if let Some(neighbor) = neighbors.nth(index) {
            self.links.send_probe(neighbor);
        }
    }

    /// Iterates over workers of all other nodes, so that all workers get the same median of the clocks. On a grid they are those of
    /// the column, which crosses all zones.
    pub fn iterate_clock_voters(&self) -> impl Iterator<Item = WorkerId> {
        let is_voter = |worker: &WorkerId| !self.uses_grid() || self.grid.column().contains(worker);
        self.grid.neighbors().filter(is_voter).map(|worker| self.grid.get_next_hops(worker)[0])
    }

    pub fn probe_all_neighbors(&mut self) {
        self.grid.neighbors().for_each(|neighbor| self.links.send_probe(neighbor));
    }

    pub fn get_leader_hint(&self, shard: ShardId) -> Option<LeaderHint> {
        let known = self.leaders.get(shard.0 as usize)?;
        Some(LeaderHint { shard, leader: known.leader?, term: known.term })
    }

    /// Returns the worker to which records for `shard` are addressed. It is never on a removed node, which has no link
    /// whose failure would make anybody look for its successor.
    pub fn get_presumed_leader(&self, shard: ShardId) -> Option<WorkerId> {
        match self.leaders.get(shard.0 as usize) {
            Some(known) => {
                let replicas = self.map.get_placement(shard)?.replicas.iter().copied();
                let is_removed = |node: &NodeRecord| node.state == NodeState::Removed;
                known
                    .leader
                    .into_iter()
                    .chain(replicas)
                    .find(|id| !self.map.get_node(id.node()).is_some_and(is_removed))
            }
            None => (shard == ShardId::CONTROL).then_some(FOUNDING_WORKER),
        }
    }

    /// Records `hint` unless a later term is known. Returns whether it was recorded.
    pub fn record_leader(&mut self, hint: LeaderHint) -> bool {
        let known = self.leaders.get_mut(hint.shard.0 as usize).filter(|known| hint.term >= known.term);
        known.map(|known| (known.leader, known.term) = (Some(hint.leader), hint.term)).is_some()
    }

    pub fn has_shard_run(&self, shard: ShardId) -> bool {
        self.leaders.get(shard.0 as usize).is_some_and(|known| known.has_run)
    }

    pub fn set_has_run(&mut self, shard: ShardId, has_run: bool) {
        self.leaders.get_mut(shard.0 as usize).into_iter().for_each(|known| known.has_run = has_run);
    }

    /// Sends `hint` to all neighbors if this worker is the leader, and otherwise passes it on across the grid.
    pub fn broadcast_leader(&mut self, hint: LeaderHint) {
        let send = |peer| self.links.send_link_message(peer, &LinkMessage::LeaderAnnouncement(hint));
        if hint.leader == self.own_id {
            self.grid.neighbors().for_each(send);
        } else {
            self.grid.get_crossing_neighbors(hint.leader).iter().copied().for_each(send);
        }
    }

    /// Asks the replicas of `shard` for its leader, in case an announcement was lost.
    pub fn query_leader(&mut self, shard: ShardId, now: Timestamp) {
        let Some(known) = self.leaders.get_mut(shard.0 as usize).filter(|known| now >= known.next_query_at) else {
            return;
        };
        known.query_count = if now - known.next_query_at < LEADER_QUERY_INTERVAL { known.query_count + 1 } else { 1 };
        known.next_query_at = now + LEADER_QUERY_INTERVAL;
        let may_bypass = !self.links.pacer.is_on_grid() || known.query_count.is_multiple_of(QUERY_COUNT_PER_BYPASS);
        let route = if may_bypass { Route::Grid } else { Route::GridOnly };
        let query = WorkerMessage::LeaderQuery { shard, known_term: known.term, has_leader: known.leader.is_some() };
        let body = encode_value(&query);
        for replica in self.map.placements[shard.0 as usize].replicas.clone() {
            self.send_record(replica, RoutedRecord { route, ..RoutedRecord::new(Content::Worker, self.own_id, &body) });
        }
    }

    /// Returns the shards whose records prefer to leave through one of `peers`.
    pub fn list_shards_behind(&self, peers: &[WorkerId]) -> Vec<ShardId> {
        let is_behind = |leader| peers.contains(&self.grid.get_next_hops(leader)[0]);
        let shards = self.map.shards().map(|(shard, _)| shard);
        shards.filter(|&shard| self.get_presumed_leader(shard).is_some_and(is_behind)).collect()
    }

    pub fn send_to_worker(&mut self, destination: WorkerId, message: &WorkerMessage) {
        self.send_value(destination, Content::Worker, message);
    }

    /// Sends `value` to the leader of the shard that `content` names.
    pub fn send_to_leader(&mut self, content: Content, value: &impl Serialize) {
        if let Some(leader) = content.shard().and_then(|shard| self.get_presumed_leader(shard)) {
            self.send_value(leader, content, value);
        }
    }

    pub fn send_packet(&mut self, from: ShardId, to: ShardId, packet: &[u8]) {
        if let Some(leader) = self.get_presumed_leader(to) {
            self.send_record(leader, RoutedRecord::new(Content::Packet { from, to }, self.own_id, packet));
        }
    }

    /// Passes on a record that peer `from` addressed to `destination`.
    pub fn relay_record(&mut self, from: WorkerId, destination: WorkerId, record: RoutedRecord<'_>) {
        let Some(record) = count_hop(record) else { return };
        match record.route {
            Route::Grid if self.links.is_down(destination) => {
                self.send_through(from, Route::Returned, destination, record)
            }
            Route::Grid | Route::GridOnly => self.send_record(destination, record),
            Route::Returned => self.bypass_grid(destination, record),
            Route::Detour if self.is_zone_unreachable(destination) => {}
            Route::Detour => self.links.send_routed_record(destination, destination, record),
        }
    }

    /// Gives a record that was addressed to a former leader the destination `leader`.
    pub fn redirect_record(&mut self, leader: WorkerId, record: RoutedRecord<'_>) {
        if let Some(record) = count_hop(record) {
            self.send_record(leader, record);
        }
    }

    pub fn take_local_records(&mut self) -> Option<Bytes> {
        let capacity = self.local_records.len();
        (capacity > 0).then(|| std::mem::replace(&mut self.local_records, Vec::with_capacity(capacity)).into())
    }

    pub fn has_local_records(&self) -> bool {
        !self.local_records.is_empty()
    }

    /// Returns `None` only if both hops are down. A hop that has only just failed may be overloaded, and bypassing it
    /// would open a link to every worker.
    fn choose_hop(&self, destination: WorkerId) -> Option<WorkerId> {
        let hops = self.grid.get_next_hops(destination).into_iter();
        hops.clone()
            .find(|&hop| !self.links.is_failed(hop))
            .or_else(|| hops.clone().find(|&hop| !self.links.is_down(hop)))
    }

    fn get_zone(&self, worker: WorkerId) -> Option<&str> {
        self.map.get_node(worker.node()).map(|node| node.descriptor.zone.as_str())
    }

    /// Returns whether `worker` is in another zone, to which all links of the column have failed.
    fn is_zone_unreachable(&self, worker: WorkerId) -> bool {
        let zone = self.get_zone(worker);
        let mut witnesses = self.grid.column().iter().copied().filter(|&peer| self.get_zone(peer) == zone);
        zone != self.get_zone(self.own_id)
            && witnesses.clone().all(|peer| self.links.is_failed(peer))
            && witnesses.nth(MIN_ZONE_WITNESS_COUNT - 1).is_some()
    }

    /// Uses the direct link or, if that is down, any relay. An unreachable zone is tried only through a third one, or every worker
    /// would dial each of its workers.
    fn bypass_grid(&mut self, destination: WorkerId, record: RoutedRecord<'_>) {
        if self.is_zone_unreachable(destination) {
            let own_zone = self.get_zone(self.own_id);
            let is_usable = |&relay: &WorkerId| self.get_zone(relay) != own_zone && !self.links.is_failed(relay);
            let mut relays = self.grid.column().iter().copied().filter(is_usable);
            // Without a third zone, another worker of the own one may still have a route.
            let relay = relays.nth(self.probe_count % relays.clone().count().max(1));
            let relay = relay.unwrap_or_else(|| self.choose_relay(destination));
            return self.send_through(relay, Route::Detour, destination, record);
        }
        self.links.record_use(destination);
        let hop = if self.links.is_down(destination) { self.choose_relay(destination) } else { destination };
        self.send_through(hop, Route::Detour, destination, record);
    }

    fn choose_relay(&self, destination: WorkerId) -> WorkerId {
        // The relay rotates with the probes, because its own route to the destination may be down too.
        let is_usable = |relay: &WorkerId| {
            ![self.own_id.node(), destination.node()].contains(&relay.node()) && !self.links.is_failed(*relay)
        };
        let mut relays = self.grid.neighbors().filter(is_usable);
        let neighbor = relays.nth(self.probe_count % relays.clone().count().max(1));
        neighbor.or_else(|| self.map.members().flat_map(|node| node.workers()).find(is_usable)).unwrap_or(destination)
    }

    fn send_value(&mut self, destination: WorkerId, content: Content, value: &impl Serialize) {
        let mut body = std::mem::take(&mut self.body_buffer);
        body.clear();
        write_value(&mut body, value);
        self.send_record(destination, RoutedRecord::new(content, self.own_id, &body));
        self.body_buffer = body;
    }

    fn send_record(&mut self, destination: WorkerId, record: RoutedRecord<'_>) {
        if destination == self.own_id {
            return frame::write_routed_record(&mut self.local_records, destination, record);
        }
        match self.choose_hop(destination) {
            Some(hop) if record.route == Route::GridOnly => self.links.send_routed_record(hop, destination, record),
            Some(hop) => self.send_through(hop, Route::Grid, destination, record),
            None if record.route == Route::GridOnly => {}
            None => self.bypass_grid(destination, record),
        }
    }

    fn send_through(&mut self, hop: WorkerId, route: Route, destination: WorkerId, record: RoutedRecord<'_>) {
        self.links.send_routed_record(hop, destination, RoutedRecord { route, ..record });
    }
}

fn count_hop(record: RoutedRecord<'_>) -> Option<RoutedRecord<'_>> {
    (record.hop_count < MAX_HOP_COUNT).then(|| RoutedRecord { hop_count: record.hop_count + 1, ..record })
}
