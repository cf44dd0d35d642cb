//! Chooses the connection for each shard, and which connections to open.
//!
//! Any worker forwards requests, so a few gateway connections reach every shard. In a small cluster the router also
//! connects to each shard's leader, which saves a hop. In a large one that would send one packet for each call,
//! so it connects to one row of the routing grid instead, and uses the worker in the leader's column.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::client::{ClientRequest, NodeEndpoint};
use kenvat_protocol::{HashMap, ShardId, Timestamp, WorkerId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::column_gateways::{ColumnGateways, choose_column_gateways};
use super::link::{LinkHealth, LinkState, NodeLink, SLOW_TRANSFER_TIMEOUT};

const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(125);
/// A client that serves untrusted users sees tokens for shards that do not exist. At this count it forgets the routes
/// that have no leader; the next probe restores those that are needed.
const MAX_ROUTE_COUNT: usize = 1 << 15;
const MAX_SPARE_GATEWAY_COUNT: usize = 3;
const SPARE_GATEWAY_INTERVAL: Duration = Duration::from_secs(1);
const COLUMN_RETRY_DELAY: Duration = Duration::from_secs(10);
const NODE_LIST_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const NODE_LIST_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// After this time without an authenticated connection, an idle session makes a request to get one.
const AUTHENTICATION_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct RoutingOptions {
    /// How many connections carry the requests that do not go straight to a leader.
    pub gateway_count: usize,
    /// In a cluster with more workers than this, all requests go through the gateways.
    pub max_direct_worker_count: usize,
    /// Whether to use nodes beyond the given addresses. Turn it off if their advertised addresses are unreachable.
    pub is_discovery_enabled: bool,
    /// How long a ping or a handshake may take before another connection is used.
    pub ping_timeout: Duration,
    /// The least time between a connection's frames while the client has many sessions, whose requests then share system calls.
    pub busy_frame_interval: Duration,
}

impl Default for RoutingOptions {
    fn default() -> Self {
        Self {
            gateway_count: 2,
            max_direct_worker_count: 64,
            is_discovery_enabled: true,
            ping_timeout: Duration::from_millis(300),
            busy_frame_interval: Duration::ZERO,
        }
    }
}

/// Names one connection attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId {
    index: usize,
    generation: u32,
}

/// What the transport must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkAction {
    /// Connect and exchange hellos, then report the link as opened or closed.
    Connect {
        link: LinkId,
        address: String,
        worker_index: Option<u8>,
    },
    /// Poll and send the link's frames until there is none. Waiting a moment makes them fuller.
    Flush {
        link: LinkId,
    },
    Close {
        link: LinkId,
    },
}

#[derive(Default)]
struct Route {
    link_index: Option<usize>,
    leader: Option<WorkerId>,
    term: u64,
    /// Selects the gateway, together with the shard id.
    rotation_count: usize,
    /// Set while the shard avoids its column gateway, which may answer pings although it cannot reach the leader.
    column_retry_time: Option<Timestamp>,
}

pub(super) struct RequestRouter {
    pub options: RoutingOptions,
    random: SmallRng,
    links: Vec<NodeLink>,
    /// The links that are connecting or open.
    active_links: Vec<usize>,
    /// The healthy links or, if there is none, the open ones.
    gateways: Vec<usize>,
    worker_links: HashMap<WorkerId, usize>,
    /// For each leader of a large cluster.
    column_gateways: HashMap<WorkerId, ColumnGateways>,
    row_selector: u64,
    routes: HashMap<ShardId, Route>,
    tick_time: Timestamp,
    /// When the node list is next requested, and the earliest time to which that may be brought forward.
    node_list_time: Timestamp,
    node_list_retry_time: Timestamp,
    /// When [`Self::poll_authentication`] next returns true, unless a connection is authenticated by then.
    authentication_time: Timestamp,
    /// The gateways that silent shards have added to `gateway_count`, and when the next may be added.
    spare_gateway_count: usize,
    spare_gateway_time: Timestamp,
    pub actions: VecDeque<LinkAction>,
    /// Shards whose leader or connection has changed.
    pub changed_shards: VecDeque<ShardId>,
}

impl RequestRouter {
    pub fn new(addresses: Vec<String>, options: RoutingOptions, seed: u64, now: Timestamp) -> Self {
        let mut router = Self {
            options,
            random: SmallRng::seed_from_u64(seed),
            links: addresses.into_iter().map(|address| NodeLink::new(address, None)).collect(),
            active_links: Vec::new(),
            gateways: Vec::new(),
            worker_links: HashMap::default(),
            column_gateways: HashMap::default(),
            row_selector: seed,
            routes: HashMap::default(),
            tick_time: now + BUSY_TICK_INTERVAL,
            node_list_time: Timestamp::ZERO,
            node_list_retry_time: Timestamp::ZERO,
            authentication_time: now + AUTHENTICATION_DELAY,
            spare_gateway_count: 0,
            spare_gateway_time: Timestamp::ZERO,
            actions: VecDeque::new(),
            changed_shards: VecDeque::new(),
        };
        router.connect_gateways(now);
        router
    }

    pub fn is_connected(&self) -> bool {
        !self.gateways.is_empty()
    }

    /// Returns the link unless that connection has been closed.
    pub fn get_link(&mut self, id: LinkId) -> Option<&mut NodeLink> {
        self.links.get_mut(id.index).filter(|link| link.generation == id.generation)
    }

    /// Without a connection the request is dropped, and the shard is reported as changed once there is one.
    pub fn send_to_shard(&mut self, shard: ShardId, request: &ClientRequest, now: Timestamp) {
        let link_index = match self.routes.get(&shard) {
            Some(route) => route.link_index,
            None => {
                if self.routes.len() >= MAX_ROUTE_COUNT {
                    self.routes.retain(|_, route| route.leader.is_some());
                }
                let link_index = self.choose_link(shard, &Route::default());
                self.routes.insert(shard, Route { link_index, ..Route::default() });
                link_index
            }
        };
        if let Some(link_index) = link_index {
            self.send_on_link(link_index, request, now);
        }
    }

    /// Sends to `worker` if it is connected, and otherwise through the gateway that `attempt` selects.
    pub fn send_to_worker(
        &mut self,
        worker: Option<WorkerId>,
        attempt: u64,
        request: &ClientRequest,
        now: Timestamp,
    ) -> Option<LinkId> {
        let direct_link = worker.and_then(|worker| self.find_healthy_link(worker));
        let link_index = direct_link.or_else(|| self.choose_gateway(attempt as usize))?;
        self.send_on_link(link_index, request, now);
        Some(self.get_link_id(link_index))
    }

    pub fn handle_link_opened(&mut self, id: LinkId, worker: WorkerId, now: Timestamp) {
        let Some(link) = self.get_link(id) else { return };
        link.handle_opened(worker, now);
        self.update_routes();
    }

    pub fn close_link(&mut self, id: LinkId, now: Timestamp) {
        let Some(link) = self.get_link(id) else { return };
        link.handle_closed(now);
        self.active_links.retain(|&link_index| link_index != id.index);
        self.actions.push_back(LinkAction::Close { link: id });
        self.expire_node_list();
        self.update_routes();
        self.connect_gateways(now);
    }

    /// Records that a frame arrived, and returns false if the link has been closed.
    pub fn handle_input(&mut self, id: LinkId, now: Timestamp) -> bool {
        let Some(link) = self.get_link(id) else { return false };
        if link.handle_input(now) {
            self.update_routes();
        }
        true
    }

    /// Records the progress of an incomplete frame, and returns the shards that use the link.
    pub fn handle_slow_transfer(&mut self, id: LinkId, now: Timestamp) -> Vec<ShardId> {
        let Some(link) = self.get_link(id).filter(|link| link.worker().is_some()) else { return Vec::new() };
        link.slow_transfer_end_time = now + SLOW_TRANSFER_TIMEOUT;
        self.handle_input(id, now);
        self.routes.iter().filter(|(_, route)| route.link_index == Some(id.index)).map(|(&shard, _)| shard).collect()
    }

    /// Records that `leader` answered an authenticated session of `shard` through link `id`.
    pub fn handle_shard_response(&mut self, id: LinkId, shard: ShardId, leader: WorkerId, now: Timestamp) {
        (self.links[id.index].is_authenticated, self.links[id.index].last_response_time) = (true, now);
        if !self.worker_links.contains_key(&leader) {
            self.expire_node_list();
        }
        self.request_due_node_list(now);
        let Some(route) = self.routes.get_mut(&shard) else { return };
        let previous_leader = route.leader.replace(leader);
        let is_column_retry_due = route.column_retry_time.take_if(|retry_time| *retry_time <= now).is_some();
        if (previous_leader != Some(leader) || is_column_retry_due)
            && (self.update_route(shard) || previous_leader.is_some())
        {
            self.changed_shards.push_back(shard);
        }
        if self.links[id.index].worker() != Some(leader) {
            self.connect_to_leader(leader, now);
        }
    }

    pub fn handle_leader_change(&mut self, shard: ShardId, leader: WorkerId, term: u64) {
        if !self.worker_links.contains_key(&leader) {
            self.expire_node_list();
        }
        let Some(route) = self.routes.get_mut(&shard).filter(|route| term > route.term) else { return };
        (route.leader, route.term, route.column_retry_time) = (Some(leader), term, None);
        self.update_route(shard);
        self.changed_shards.push_back(shard);
    }

    /// Moves a silent shard to the next gateway. Its sessions resume by themselves when it answers.
    pub fn rotate_route(&mut self, shard: ShardId, now: Timestamp) {
        let route = self.routes.entry(shard).or_default();
        let (leader, link_index, has_columns) =
            (route.leader.take(), route.link_index, !self.column_gateways.is_empty());
        route.rotation_count += 1;
        route.column_retry_time = has_columns.then_some(now + COLUMN_RETRY_DELAY);
        self.update_route(shard);
        if let Some(link_index) = link_index.filter(|&index| has_columns && self.links[index].handle_silent_shard(now))
        {
            // Most gateways are in one row, and so in one zone. If that is cut off, each shard would try them all.
            let zone = self.links[link_index].zone.clone();
            let zone_links = self.links.iter_mut().filter(|link| !zone.is_empty() && link.zone == zone);
            zone_links.for_each(|link| _ = link.handle_silent_shard(now));
            self.update_routes();
            leader.into_iter().for_each(|leader| self.connect_to_leader(leader, now));
        }
        // All the present gateways may be on the wrong side of a partition.
        if now >= self.spare_gateway_time && self.spare_gateway_count < MAX_SPARE_GATEWAY_COUNT {
            self.spare_gateway_time = now + SPARE_GATEWAY_INTERVAL;
            self.spare_gateway_count += 1;
        }
    }

    pub fn handle_node_list(&mut self, nodes: Vec<NodeEndpoint>, now: Timestamp) {
        self.node_list_time = now + NODE_LIST_REFRESH_INTERVAL;
        let previous_links = std::mem::take(&mut self.worker_links);
        for node in &nodes {
            for worker in (0..node.worker_count).map(|worker_index| WorkerId::new(node.node, worker_index)) {
                let link_index = previous_links.get(&worker).copied().unwrap_or_else(|| {
                    self.links.push(NodeLink::new(node.address.clone(), Some(worker.index())));
                    self.links.len() - 1
                });
                // A node keeps its id when it moves. The link's next connection uses the new address.
                self.links[link_index].address.clone_from(&node.address);
                self.links[link_index].zone.clone_from(&node.zone);
                self.worker_links.insert(worker, link_index);
            }
        }
        self.column_gateways.clear();
        if !self.is_small_cluster() {
            self.column_gateways = choose_column_gateways(&nodes, self.row_selector);
            self.update_routes();
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.tick_time
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.tick_time {
            return;
        }
        let local_stall = (now - self.tick_time).saturating_sub(BUSY_TICK_INTERVAL);
        for link_index in self.active_links.clone() {
            if self.links[link_index].avoidance_end_time.take_if(|time| *time <= now).is_some() {
                self.update_routes();
            }
            match self.links[link_index].check_health(now, local_stall, self.options.ping_timeout) {
                LinkHealth::Dead => self.close_link(self.get_link_id(link_index), now),
                LinkHealth::Suspect => self.update_routes(),
                LinkHealth::Unchanged if self.links[link_index].is_ping_due(now) => {
                    self.send_on_link(link_index, &ClientRequest::Ping, now);
                }
                LinkHealth::Unchanged => {}
            }
        }
        self.connect_gateways(now);
        self.request_due_node_list(now);
        if !self.is_connected() || self.active_links.iter().any(|&index| self.links[index].can_list_nodes()) {
            self.authentication_time = now + AUTHENTICATION_DELAY;
        }
        let is_busy = !self.is_connected() || self.active_links.iter().any(|&index| self.links[index].is_busy(now));
        self.tick_time = now + if is_busy { BUSY_TICK_INTERVAL } else { IDLE_TICK_INTERVAL };
    }

    /// Returns whether a session must make a request, because no open connection may request the node list.
    pub fn poll_authentication(&mut self, now: Timestamp) -> bool {
        let is_due = self.options.is_discovery_enabled && now >= self.authentication_time;
        if is_due {
            self.authentication_time = now + AUTHENTICATION_DELAY;
        }
        is_due
    }

    /// Refreshes the node list after a sign that nodes have left or joined, while some known node still answers.
    fn expire_node_list(&mut self) {
        self.node_list_time = self.node_list_time.min(self.node_list_retry_time);
    }

    fn request_due_node_list(&mut self, now: Timestamp) {
        if !self.options.is_discovery_enabled || now < self.node_list_time {
            return;
        }
        let is_usable = |&index: &usize| self.links[index].can_list_nodes();
        if let Some(link_index) = self.active_links.iter().copied().filter(is_usable).choose(&mut self.random) {
            self.node_list_retry_time = now + NODE_LIST_RETRY_INTERVAL;
            self.node_list_time = self.node_list_retry_time;
            self.send_on_link(link_index, &ClientRequest::ListNodes, now);
        }
    }

    fn get_link_id(&self, index: usize) -> LinkId {
        LinkId { index, generation: self.links[index].generation }
    }

    fn send_on_link(&mut self, link_index: usize, request: &ClientRequest, now: Timestamp) {
        if self.links[link_index].enqueue_request(request, now) {
            self.actions.push_back(LinkAction::Flush { link: self.get_link_id(link_index) });
        }
    }

    fn connect_link(&mut self, link_index: usize, now: Timestamp) {
        self.links[link_index].state = LinkState::Connecting { start_time: now };
        self.active_links.push(link_index);
        let NodeLink { address, worker_index, .. } = &self.links[link_index];
        let link = self.get_link_id(link_index);
        self.actions.push_back(LinkAction::Connect { link, address: address.clone(), worker_index: *worker_index });
    }

    /// Connects to random further nodes until enough links are healthy or likely to be soon.
    fn connect_gateways(&mut self, now: Timestamp) {
        let is_usable = |link: &&NodeLink| match link.state {
            LinkState::Connecting { start_time } => now - start_time < self.options.ping_timeout,
            _ => link.is_healthy(),
        };
        let active_links = self.active_links.iter().map(|&index| &self.links[index]);
        let usable_count = active_links.filter(is_usable).filter(|link| self.is_preferred_gateway(link)).count();
        for _ in usable_count..self.options.gateway_count.max(1) + self.spare_gateway_count {
            let is_active = |address: &str| self.active_links.iter().any(|&index| self.links[index].address == address);
            let is_candidate =
                |&index: &usize| self.links[index].can_connect(now) && !is_active(&self.links[index].address);
            let Some(link_index) = (0..self.links.len()).filter(is_candidate).choose(&mut self.random) else { return };
            self.connect_link(link_index, now);
        }
    }

    pub fn is_small_cluster(&self) -> bool {
        self.worker_links.len() <= self.options.max_direct_worker_count
    }

    /// All clients start from the same few addresses, so in a large cluster they move on to random workers.
    fn is_preferred_gateway(&self, link: &NodeLink) -> bool {
        link.worker_index.is_some() || self.is_small_cluster()
    }

    fn connect_to_leader(&mut self, leader: WorkerId, now: Timestamp) {
        let Some(&ColumnGateways { preferred, fallback }) = self.column_gateways.get(&leader) else {
            return self.connect_to_worker(leader, now);
        };
        self.connect_to_worker(preferred, now);
        let link = &self.links[self.worker_links[&preferred]];
        if let Some(fallback) = fallback.filter(|_| link.has_failed() || link.avoidance_end_time.is_some()) {
            self.connect_to_worker(fallback, now);
        }
    }

    fn connect_to_worker(&mut self, worker: WorkerId, now: Timestamp) {
        if let Some(&link_index) = self.worker_links.get(&worker)
            && self.links[link_index].can_connect(now)
            && self.find_healthy_link(worker).is_none()
        {
            self.connect_link(link_index, now);
        }
    }

    fn find_healthy_link(&self, worker: WorkerId) -> Option<usize> {
        let is_match = |&index: &usize| self.links[index].worker() == Some(worker) && self.links[index].is_healthy();
        self.active_links.iter().copied().find(is_match)
    }

    fn choose_gateway(&self, selector: usize) -> Option<usize> {
        Some(self.gateways[selector.checked_rem(self.gateways.len())?])
    }

    fn choose_link(&self, shard: ShardId, route: &Route) -> Option<usize> {
        route
            .leader
            .and_then(|leader| {
                let gateway = self.column_gateways.get(&leader).filter(|_| route.column_retry_time.is_none());
                self.find_healthy_link(leader).or_else(|| {
                    let workers = std::iter::once(gateway?.preferred).chain(gateway?.fallback);
                    let links = workers.filter_map(|worker| self.find_healthy_link(worker));
                    links.min_by_key(|&index| self.links[index].avoidance_end_time)
                })
            })
            .or_else(|| self.choose_gateway(shard.0 as usize + route.rotation_count))
    }

    /// Returns whether the shard now uses another connection.
    fn update_route(&mut self, shard: ShardId) -> bool {
        let link_index = self.routes.get(&shard).and_then(|route| self.choose_link(shard, route));
        let route = self.routes.entry(shard).or_default();
        std::mem::replace(&mut route.link_index, link_index) != link_index && link_index.is_some()
    }

    fn update_routes(&mut self) {
        let select_links = |is_selected: &dyn Fn(&NodeLink) -> bool| -> Vec<usize> {
            self.active_links.iter().copied().filter(|&index| is_selected(&self.links[index])).collect()
        };
        let is_avoided = |link: &NodeLink| link.avoidance_end_time.is_some() && !self.is_small_cluster();
        let choices = [
            select_links(&|link| link.is_healthy() && self.is_preferred_gateway(link) && !is_avoided(link)),
            select_links(&|link| link.is_healthy() && !is_avoided(link)),
            select_links(&NodeLink::is_healthy),
            select_links(&|link| link.worker().is_some()),
        ];
        self.gateways = choices.into_iter().find(|links| !links.is_empty()).unwrap_or_default();
        for shard in Vec::from_iter(self.routes.keys().copied()) {
            if self.update_route(shard) {
                self.changed_shards.push_back(shard);
            }
        }
    }
}
