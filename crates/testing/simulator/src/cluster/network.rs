//! Carries frames between workers, and between workers and the client.
//!
//! It is less reliable than the server's TLS connections: it can drop, repeat and reorder single frames, and can deliver
//! a frame to a later process of its destination.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use kenvat_node::FrameSink;
use kenvat_protocol::{ConnectionId, HashMap, Timestamp, WorkerId};
use rand::Rng;

use super::{Cluster, Event, WorkerInput};
use crate::configuration::RandomChoices;

/// Drops what any of `senders` sends to any of `receivers`. Both hold node indexes.
pub struct Partition {
    pub senders: BTreeSet<usize>,
    pub receivers: BTreeSet<usize>,
    pub end: Timestamp,
}

#[derive(Default)]
pub struct Network {
    pub partitions: Vec<Partition>,
    /// Until then, each frame is lost, duplicated or delayed with `fault_probability` each.
    pub unreliable_until: Timestamp,
    pub fault_probability: f64,
    /// Both directions of each open link, with the arrival time of the last frame.
    links: HashMap<(WorkerId, WorkerId), Timestamp>,
    connections: BTreeMap<ConnectionId, Connection>,
    connection_count: u64,
    trace: rustc_hash::FxHasher,
}

struct Connection {
    worker: WorkerId,
    last_arrival: Timestamp,
}

pub enum ClientInput {
    Opened(WorkerId),
    Frame(Bytes),
    Closed,
}

/// The frames of one loop iteration.
#[derive(Default)]
pub(super) struct WorkerOutput {
    peer_frames: Vec<(WorkerId, Bytes)>,
    client_frames: Vec<(ConnectionId, Bytes)>,
    closed_connections: Vec<ConnectionId>,
}

impl FrameSink for WorkerOutput {
    fn send_peer_frame(&mut self, to: WorkerId, frame: &[u8]) {
        self.peer_frames.push((to, Bytes::copy_from_slice(frame)));
    }

    fn send_client_frame(&mut self, to: ConnectionId, frame: &[u8]) {
        self.client_frames.push((to, Bytes::copy_from_slice(frame)));
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.closed_connections.push(connection);
    }
}

/// Delays `arrival` so that frames of one connection stay in order.
fn order_arrival(last_arrival: &mut Timestamp, arrival: Timestamp) -> Timestamp {
    *last_arrival = arrival.max(*last_arrival);
    *last_arrival
}

impl Cluster {
    pub fn get_trace_hash(&self) -> u64 {
        self.network.trace.finish()
    }

    /// Returns the number of workers to which `worker` has sent a frame since `start`.
    #[cfg(test)]
    pub fn count_active_links(&self, worker: WorkerId, start: Timestamp) -> usize {
        self.network.links.iter().filter(|&(&(from, _), &last_arrival)| from == worker && last_arrival >= start).count()
    }

    fn draw_arrival(&mut self) -> Timestamp {
        self.now + Duration::from_micros(self.random.random_range(50..self.configuration.max_network_delay_us))
    }

    fn transmit_frame(&mut self, arrival: Timestamp, frame: Bytes, create_event: impl Fn(Bytes) -> Event) {
        (self.now, &frame).hash(&mut self.network.trace);
        if self.now >= self.network.unreliable_until {
            return self.events.schedule_event(arrival, create_event(frame));
        }
        let probability = self.network.fault_probability;
        let copy_count =
            u8::from(!self.random.random_bool(probability)) + u8::from(self.random.random_bool(probability));
        for _ in 0..copy_count {
            let is_delayed = self.random.random_bool(probability);
            let delay = if is_delayed { self.random.draw_duration(500..2_000_000) } else { Duration::ZERO };
            self.events.schedule_event(arrival + delay, create_event(frame.clone()));
        }
    }

    pub(super) fn send_worker_output(&mut self, from: WorkerId, output: WorkerOutput) {
        for (to, frame) in output.peer_frames {
            if let Some(arrival) = self.open_link(from, to) {
                self.transmit_frame(arrival, frame, |frame| {
                    Event::DeliverToWorker(to, WorkerInput::PeerFrame(from, frame))
                });
            }
        }
        for (connection, frame) in output.client_frames {
            if let Some((_, arrival)) = self.use_connection(connection) {
                self.transmit_frame(arrival, frame, |frame| {
                    Event::DeliverToClient(connection, ClientInput::Frame(frame))
                });
            }
        }
        output.closed_connections.into_iter().for_each(|connection| self.close_connection(connection));
    }

    /// Connects the workers if necessary, and returns when a frame would arrive.
    fn open_link(&mut self, from: WorkerId, to: WorkerId) -> Option<Timestamp> {
        let (sender, receiver, arrival) = (self.find_node_index(from)?, self.find_node_index(to)?, self.draw_arrival());
        self.network.partitions.retain(|partition| self.now < partition.end);
        let mut partitions = self.network.partitions.iter();
        if partitions.any(|partition| partition.senders.contains(&sender) && partition.receivers.contains(&receiver)) {
            return None;
        }
        if !self.nodes[receiver].is_running() {
            if !self.nodes[receiver].is_powered_off {
                self.events.schedule_event(arrival, Event::DeliverToWorker(from, WorkerInput::LinkClosed(to)));
            }
            return None;
        }
        if let Some(last_arrival) = self.network.links.get_mut(&(from, to)) {
            return Some(order_arrival(last_arrival, arrival));
        }
        for (worker, peer) in [(from, to), (to, from)] {
            self.network.links.insert((worker, peer), arrival);
            self.events.schedule_event(arrival, Event::DeliverToWorker(worker, WorkerInput::LinkOpened(peer)));
        }
        Some(arrival)
    }

    /// Breaks the node's links and connections. After a power loss, their other ends are not told.
    pub fn disconnect_node(&mut self, node_index: usize) {
        let node = &self.nodes[node_index];
        let is_local = |worker: WorkerId| Some(worker.node()) == node.id;
        let links: Vec<_> = self.network.links.extract_if(|&(from, to), _| is_local(from) || is_local(to)).collect();
        let connections = self.network.connections.extract_if(.., |_, connection| is_local(connection.worker));
        let connections: Vec<_> = connections.map(|(connection, _)| connection).collect();
        if !node.is_running() && node.is_powered_off {
            return;
        }
        for ((from, to), last_arrival) in links {
            let arrival = self.draw_arrival().max(last_arrival);
            self.events.schedule_event(arrival, Event::DeliverToWorker(to, WorkerInput::LinkClosed(from)));
        }
        connections.into_iter().for_each(|connection| self.close_connection(connection));
    }

    pub fn connect_client(&mut self, address: &str, worker_index: Option<u8>) -> ConnectionId {
        self.network.connection_count += 1;
        let (connection, last_arrival) = (ConnectionId(self.network.connection_count), self.draw_arrival());
        let node = &self.nodes[address.parse::<usize>().expect("an address is a node index")];
        let worker_index = worker_index.unwrap_or_else(|| self.random.random_range(0..node.descriptor.worker_count));
        if let Some(worker) = node.list_workers().nth(worker_index.into()).filter(|_| node.is_running()) {
            self.network.connections.insert(connection, Connection { worker, last_arrival });
            self.events.schedule_event(last_arrival, Event::DeliverToClient(connection, ClientInput::Opened(worker)));
        } else if !node.is_powered_off {
            self.close_connection(connection);
        }
        connection
    }

    /// Returns the worker of an open connection, and when a frame on it would arrive.
    fn use_connection(&mut self, connection: ConnectionId) -> Option<(WorkerId, Timestamp)> {
        let arrival = self.draw_arrival();
        let Connection { worker, last_arrival } = self.network.connections.get_mut(&connection)?;
        Some((*worker, order_arrival(last_arrival, arrival)))
    }

    pub fn send_client_frame(&mut self, connection: ConnectionId, frame: Bytes) {
        if let Some((worker, arrival)) = self.use_connection(connection) {
            let create_event = |frame| Event::DeliverToWorker(worker, WorkerInput::ClientFrame(connection, frame));
            self.transmit_frame(arrival, frame, create_event);
        }
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        let mut arrival = self.draw_arrival();
        if let Some(Connection { worker, last_arrival }) = self.network.connections.remove(&connection) {
            arrival = arrival.max(last_arrival);
            self.events.schedule_event(arrival, Event::DeliverToWorker(worker, WorkerInput::ClientClosed(connection)));
        }
        self.events.schedule_event(arrival, Event::DeliverToClient(connection, ClientInput::Closed));
    }
}
