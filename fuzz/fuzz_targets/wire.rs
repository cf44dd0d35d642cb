//! Three workers must survive arbitrary client frames, and peer frames that are arbitrary or truncated.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use kenvat_node::{FrameSink, Worker, WorkerConfig, WorkerOptions, create_founding_map};
use kenvat_protocol::client::{ClientRequest, ClientResponse};
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeDescriptor};
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::session::{SessionCredential, SessionKey, SessionRequest, SessionResponse};
use kenvat_protocol::{Clock, ConnectionId, NodeId, ShardId, Timestamp, TokenHash, VatId, WorkerId};
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_storage::{SimulatedFileSystem, StorageOptions};

const NODE_COUNT: usize = 3;
/// All zeros, so that the fuzzer also reaches the requests that need a token.
const SECRET: [u8; 32] = [0; 32];
const KEY: SessionKey = SessionKey([0; 16]);

static ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine::new(EngineOptions::default()));

#[derive(arbitrary::Arbitrary, Debug)]
enum Input {
    ClientFrame(Vec<u8>),
    /// The encoding of the next command of an open session.
    SessionCommand(Vec<u8>),
    PeerFrame(Vec<u8>),
    TruncateNextPeerFrame {
        length: u8,
    },
}

#[derive(Default)]
struct Network {
    sender: WorkerId,
    /// The sender, the receiver and the content.
    peer_frames: Vec<(WorkerId, WorkerId, Bytes)>,
    opened_session: Option<VatId>,
    truncated_length: Option<usize>,
}

impl FrameSink for Network {
    fn send_peer_frame(&mut self, to: WorkerId, frame: &[u8]) {
        let length = frame.len().min(self.truncated_length.take().unwrap_or(usize::MAX));
        self.peer_frames.push((self.sender, to, Bytes::copy_from_slice(&frame[..length])));
    }

    fn send_client_frame(&mut self, _to: ConnectionId, frame: &[u8]) {
        let mut reader = Reader::new(frame);
        while !reader.is_empty() {
            let response = reader.read_value().expect("workers send well-formed frames");
            if let ClientResponse::Session { response: SessionResponse::Opened { session, .. }, .. } = response {
                self.opened_session = Some(session);
            }
        }
    }

    fn close_client(&mut self, _connection: ConnectionId) {}
}

struct Cluster {
    workers: Vec<Worker>,
    network: Network,
    clock: Clock,
}

fn get_worker_id(index: usize) -> WorkerId {
    WorkerId::new(NodeId((index % NODE_COUNT) as u32 + 1), 0)
}

fn describe_node(index: usize) -> NodeDescriptor {
    NodeDescriptor {
        address: format!("{index}.invalid:1"),
        machine: index.to_string(),
        zone: String::new(),
        worker_count: 1,
    }
}

impl Cluster {
    fn form() -> Self {
        let clock = Clock { now: Timestamp::ZERO, unix_time_us: 1 << 50 };
        let mut cluster = Self { workers: Vec::new(), network: Network::default(), clock };
        cluster.start_worker(create_founding_map(describe_node(0), TokenHash::from_secret(&SECRET)));
        for index in 1..NODE_COUNT {
            let request = OperatorRequest::Control(ControlRequest::Join(describe_node(index)));
            cluster.repeat_until(&ClientRequest::Operator { request_id: 0, secret: SECRET, request }, |cluster| {
                cluster.workers[0].cluster_map().nodes.len() > index
            });
        }
        let request = OperatorRequest::Control(ControlRequest::Form);
        cluster.repeat_until(&ClientRequest::Operator { request_id: 0, secret: SECRET, request }, |cluster| {
            cluster.workers[0].cluster_map().is_formed()
        });
        for _ in 1..NODE_COUNT {
            cluster.start_worker(cluster.workers[0].cluster_map().clone());
        }
        let request = SessionRequest::Open { request_id: 0, token_secret: SECRET, key: KEY, idle_timeout_ms: None };
        let request = ClientRequest::Session { shard: ShardId::ROOT, request };
        cluster.repeat_until(&request, |cluster| cluster.network.opened_session.is_some());
        cluster
    }

    fn start_worker(&mut self, initial_map: ClusterMap) {
        let (index, join_token_hashes) = (self.workers.len(), vec![TokenHash::from_secret(&SECRET)]);
        let settings = ClusterSettings { initial_node_count: NODE_COUNT as u32, shards_per_worker: 1, restore: None };
        let options = WorkerOptions { storage: StorageOptions::for_simulation(), ..WorkerOptions::default() };
        let (id, seed) = (get_worker_id(index), [index as u8; 32]);
        let config =
            WorkerConfig { id, settings, join_token_hashes, initial_map, seed, incarnation: index as u64, options };
        let file_system = Arc::new(SimulatedFileSystem::new(0));
        self.workers.push(Worker::new(config, file_system, ENGINE.clone(), self.clock).unwrap());
    }

    fn repeat_until(&mut self, request: &ClientRequest, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.clock.now < Timestamp::ZERO + Duration::from_secs(60), "no answer to {request:?}");
            self.send_client_frame(0, encode_value(request));
            self.run_steps();
        }
    }

    fn send_client_frame(&mut self, index: usize, frame: Vec<u8>) {
        self.workers[index].handle_client_frame(ConnectionId(1), frame.into(), self.clock);
    }

    fn run_steps(&mut self) {
        for _ in 0..10 {
            self.clock.now = self.clock.now + Duration::from_millis(10);
            for (from, to, frame) in std::mem::take(&mut self.network.peer_frames) {
                if let Some(index) = (0..self.workers.len()).find(|&index| get_worker_id(index) == to) {
                    self.workers[index].handle_peer_frame(from, frame, self.clock);
                }
            }
            for (index, worker) in self.workers.iter_mut().enumerate() {
                worker.advance_with_turns(self.clock);
                while worker.run_next_job() {}
                while let Some(job) = worker.poll_disk_job() {
                    worker.handle_disk_completion(job.run()).unwrap();
                }
                self.network.sender = get_worker_id(index);
                worker.drain_frames(&mut self.network);
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|inputs: Vec<(u8, Input)>| {
    let mut cluster = Cluster::form();
    let credential = SessionCredential { session: cluster.network.opened_session.unwrap(), key: KEY };
    let mut sequence = 0;
    for (index, input) in inputs {
        let index = usize::from(index) % NODE_COUNT;
        match input {
            Input::ClientFrame(frame) => cluster.send_client_frame(index, frame),
            Input::SessionCommand(command) => {
                let Ok(command) = decode_value(&command) else { continue };
                sequence += 1;
                let request =
                    SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event: 0, command };
                cluster
                    .send_client_frame(index, encode_value(&ClientRequest::Session { shard: ShardId::ROOT, request }));
            }
            Input::PeerFrame(frame) => {
                cluster.workers[index].handle_peer_frame(get_worker_id(index + 1), frame.into(), cluster.clock);
            }
            Input::TruncateNextPeerFrame { length } => cluster.network.truncated_length = Some(length.into()),
        }
        cluster.run_steps();
    }
});
