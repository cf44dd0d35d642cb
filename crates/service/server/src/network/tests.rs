//! The network layer over real loopback sockets, with a virtual clock for its timeouts.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::thread;
use std::time::Instant;

use kenvat_protocol::NodeId;
use kenvat_protocol::client::{CLIENT_ALPN, ClientHello, SERVER_NAME, ServerHello};
use kenvat_protocol::cluster::{NodeDescriptor, NodeRecord};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::versions::{ClusterVersions, RELEASE_VERSIONS, VersionRange};
use rustls::{ClientConnection, RootCertStore, ServerConnection, StreamOwned};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::hello::{DialId, PeerReply};
use super::*;
use crate::build_tls_provider;
use crate::mailbox::Input;
use crate::{JoinToken, PEER_ALPN, TlsMaterial};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST: WorkerId = WorkerId::new(NodeId(1), 0);
const SECOND: WorkerId = WorkerId::new(NodeId(2), 0);

struct TestWorker {
    network: Network,
    events: Vec<NetworkEvent>,
}

impl TestWorker {
    fn run_iteration(&mut self, map: &ClusterMap, now: Timestamp, authenticated: &[(ConnectionId, Party)]) {
        self.network.wait_for_events(Duration::from_millis(1), Wakeup::Always).unwrap();
        let mut inputs = Vec::new();
        self.network.mailbox().take_inputs(&mut inputs);
        for input in inputs {
            let Input::Network(input) = input else { panic!("unexpected input") };
            self.network.handle_input(input, now);
        }
        self.events.extend(self.network.read_sockets(now));
        self.network.flush(map, |connection| {
            authenticated.iter().find(|(id, _)| *id == connection).map_or(Party::ANONYMOUS, |&(_, party)| party)
        });
    }

    fn list_frames(&self) -> Vec<&[u8]> {
        let frames = self.events.iter().filter_map(|event| match event {
            NetworkEvent::PeerFrame(_, frame) | NetworkEvent::ClientFrame(_, frame) => Some(&frame[..]),
            _ => None,
        });
        frames.collect()
    }

    fn has_link_failure(&self) -> bool {
        self.events.iter().any(|event| matches!(event, NetworkEvent::LinkClosed(_)))
    }
}

/// Two nodes of one worker each.
struct TestCluster {
    tls_material: TlsMaterial,
    config: NodeConfig,
    map: ClusterMap,
    workers: Vec<TestWorker>,
    now: Timestamp,
    authenticated: Vec<(ConnectionId, Party)>,
}

impl TestCluster {
    fn start(config: NodeConfig) -> Self {
        let tls_material = JoinToken::generate().issue_certificate("localhost").unwrap();
        let map = ClusterMap::default();
        let mut cluster = Self { tls_material, config, map, workers: vec![], now: Timestamp(1), authenticated: vec![] };
        cluster.add_worker(FIRST);
        cluster.add_worker(SECOND);
        cluster
    }

    fn add_worker(&mut self, id: WorkerId) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let descriptor = NodeDescriptor { address, machine: id.to_string(), zone: String::new(), worker_count: 1 };
        self.map.nodes.push(NodeRecord::new(id.node(), descriptor));
        let poll = Poll::new().unwrap();
        let mailboxes: Arc<[Mailbox]> = Arc::new([Mailbox::new(&poll).unwrap()]);
        let acceptor_config = self.tls_material.build_acceptor_config().unwrap();
        let versions = Arc::new(NodeVersions::new(ClusterVersions::new(RELEASE_VERSIONS.newest), |_| Ok(()), drop));
        let acceptor =
            Acceptor::new(id.node(), listener, acceptor_config, versions.clone(), mailboxes.clone(), mailboxes.clone())
                .unwrap();
        thread::spawn(|| acceptor.run());
        let dialer_config = self.tls_material.build_dialer_config().unwrap();
        let network = Network::new(id, poll, mailboxes, dialer_config, versions, None, &self.config).unwrap();
        self.workers.push(TestWorker { network, events: Vec::new() });
    }

    #[track_caller]
    fn wait_until(&mut self, is_reached: impl Fn(&[TestWorker]) -> bool) {
        let start = Instant::now();
        while !is_reached(&self.workers) {
            assert!(start.elapsed() < TEST_TIMEOUT, "the condition was not reached");
            self.now = self.now + Duration::from_micros(100);
            self.workers.iter_mut().for_each(|worker| worker.run_iteration(&self.map, self.now, &self.authenticated));
        }
    }

    #[track_caller]
    fn exchange_frames(&mut self, frame: &[u8]) {
        self.workers[0].network.send_peer_frame(SECOND, frame);
        self.workers[1].network.send_peer_frame(FIRST, frame);
        self.wait_until(|workers| workers.iter().all(|worker| worker.list_frames().last() == Some(&frame)));
    }

    fn build_anonymous_config(&self, alpn: &[u8]) -> Arc<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add(self.tls_material.ca_certificates[0].clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(build_tls_provider()).with_safe_default_protocol_versions();
        let mut config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![alpn.to_vec()];
        Arc::new(config)
    }

    fn connect_to_first(&self, config: Arc<ClientConfig>) -> BlockingStream {
        let socket = TcpStream::connect(&self.map.nodes[0].descriptor.address).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        BlockingStream(StreamOwned::new(
            ClientConnection::new(config, SERVER_NAME.try_into().unwrap()).unwrap(),
            socket,
        ))
    }

    /// Sends one frame right behind the hello, and returns the id under which it arrived.
    fn connect_client(&mut self) -> (BlockingStream, ConnectionId) {
        let mut stream = self.connect_to_first(self.build_anonymous_config(CLIENT_ALPN));
        stream.write_record(&ClientHello { versions: RELEASE_VERSIONS, worker_index: None }).unwrap();
        stream.write_record(&"request").unwrap();
        self.workers[0].events.clear();
        self.wait_until(|workers| !workers[0].list_frames().is_empty());
        assert_eq!(
            stream.read_record::<ServerHello>().unwrap(),
            ServerHello::Accepted { version: RELEASE_VERSIONS.newest, worker: FIRST }
        );
        let get_sender = |event: &NetworkEvent| match *event {
            NetworkEvent::ClientFrame(connection, _) => Some(connection),
            _ => None,
        };
        (stream, self.workers[0].events.iter().find_map(get_sender).expect("a frame has arrived"))
    }
}

struct BlockingStream(StreamOwned<ClientConnection, TcpStream>);

impl BlockingStream {
    fn write_record(&mut self, record: &impl Serialize) -> io::Result<()> {
        let frame = encode_value(record);
        self.0.write_all(&[&(frame.len() as u32).to_le_bytes(), &frame[..]].concat())
    }

    fn read_record<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut header = [0; 4];
        self.0.read_exact(&mut header)?;
        let mut frame = vec![0; u32::from_le_bytes(header) as usize];
        self.0.read_exact(&mut frame)?;
        Ok(decode_value(&frame).unwrap())
    }
}

fn build_config(link_timeout: Duration) -> NodeConfig {
    NodeConfig { link_timeout_ms: (link_timeout.as_millis() as u32).try_into().unwrap(), ..NodeConfig::default() }
}

fn build_peer_hello() -> PeerHello {
    PeerHello {
        versions: RELEASE_VERSIONS,
        from: SECOND,
        to: FIRST,
        dial: DialId { incarnation: 1, sequence: 1 },
        is_monitor: false,
    }
}

#[test]
fn reports_the_progress_of_a_long_frame() {
    let mut cluster = TestCluster::start(build_config(TEST_TIMEOUT));
    cluster.exchange_frames(b"first");
    cluster.workers[1].events.clear();
    cluster.workers[0].network.send_peer_frame(SECOND, &vec![7; 4 * READ_BUFFER_BYTES]);
    cluster.wait_until(|workers| !workers[1].list_frames().is_empty());
    assert_eq!(cluster.workers[1].events[0], NetworkEvent::LinkProgress(FIRST));
}

#[test]
fn simultaneous_dials_lose_no_frame_and_report_no_failure() {
    let mut cluster = TestCluster::start(build_config(TEST_TIMEOUT));
    for round in 0..30u8 {
        cluster.exchange_frames(&[round, 0]);
        cluster.exchange_frames(&[round, 1]);
        cluster.now = cluster.now + links::IDLE_TIMEOUT;
        cluster.wait_until(|workers| workers.iter().all(|worker| worker.network.links.count_open_links() == 0));
    }
    for worker in &cluster.workers {
        assert_eq!(worker.list_frames().len(), 60);
        assert!(!worker.has_link_failure());
    }
}

#[test]
fn reopens_the_link_to_a_restarted_peer_without_traffic() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    cluster.exchange_frames(b"before");
    cluster.workers.pop();
    cluster.map.nodes.pop();
    cluster.wait_until(|workers| workers[0].has_link_failure());
    cluster.add_worker(SECOND);
    let address = &mut cluster.map.nodes[1].descriptor.address;
    *address = address.replace("127.0.0.1", "localhost");
    cluster.wait_until(|workers| workers[0].events.last() == Some(&NetworkEvent::LinkOpened(SECOND)));
    cluster.exchange_frames(b"after");
}

/// Sends twice the limit, in numbered 1 MiB frames, while the second worker reads nothing. Returns that worker.
fn flood_paused_peer(cluster: &mut TestCluster) -> TestWorker {
    cluster.exchange_frames(b"open");
    let paused_worker = cluster.workers.pop().unwrap();
    for frame_index in 0..2 * (links::MAX_UNSENT_BYTES >> 20) as u8 {
        cluster.workers[0].network.send_peer_frame(SECOND, &vec![frame_index; 1 << 20]);
    }
    paused_worker
}

#[test]
fn full_send_buffer_drops_whole_frames() {
    let mut cluster = TestCluster::start(build_config(TEST_TIMEOUT));
    let paused_worker = flood_paused_peer(&mut cluster);
    let expected_count = links::MAX_UNSENT_BYTES >> 20;
    assert_eq!(cluster.workers[0].network.dropped_frame_count, expected_count as u64);
    cluster.workers.push(paused_worker);
    cluster.wait_until(|workers| workers[1].list_frames().len() == 1 + expected_count);
    for (frame_index, frame) in (0..).zip(&cluster.workers[1].list_frames()[1..]) {
        assert!(*frame == vec![frame_index; 1 << 20], "frame {frame_index} is damaged");
    }
    cluster.exchange_frames(b"after");
}

#[test]
fn link_fails_when_the_peer_accepts_no_bytes() {
    let mut cluster = TestCluster::start(build_config(Duration::from_secs(1)));
    let _paused_worker = flood_paused_peer(&mut cluster);
    cluster.wait_until(|workers| workers[0].has_link_failure());
}

#[test]
fn refuses_peers_without_a_certificate_of_the_cluster() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    let mut anonymous = cluster.connect_to_first(cluster.build_anonymous_config(PEER_ALPN));
    anonymous.write_record(&build_peer_hello()).unwrap();
    let reply = anonymous.read_record().unwrap();
    assert!(matches!(&reply, PeerReply::Refused { reason } if reason.contains("certificate")), "{reply:?}");

    let mut foreign_material = JoinToken::generate().issue_certificate("localhost").unwrap();
    foreign_material.ca_certificates = cluster.tls_material.ca_certificates.clone();
    let mut foreign = cluster.connect_to_first(foreign_material.build_dialer_config().unwrap());
    foreign.write_record(&build_peer_hello()).and_then(|()| foreign.read_record::<PeerReply>()).unwrap_err();

    cluster.exchange_frames(b"genuine");
    let expected_events = [NetworkEvent::LinkOpened(SECOND), NetworkEvent::PeerFrame(SECOND, "genuine".into())];
    assert_eq!(cluster.workers[0].events, expected_events);
}

#[test]
fn corrupt_record_behind_the_reply_to_a_hello_fails_only_the_link() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.map.nodes[1].descriptor.address = listener.local_addr().unwrap().to_string();
    let tls = ServerConnection::new(cluster.tls_material.build_acceptor_config().unwrap()).unwrap();
    let peer = thread::spawn(move || {
        let mut stream = StreamOwned::new(tls, listener.accept().unwrap().0);
        stream.read_exact(&mut [0]).unwrap();
        let reply = encode_value(&PeerReply::Accepted { last_dial: build_peer_hello().dial });
        let reply_frame = [&(reply.len() as u32).to_le_bytes()[..], &reply].concat();
        // rustls takes 4 KiB at a time, so it decrypts the reply before it has the whole second record.
        for plaintext in [&reply_frame[..], &[0; 8192]] {
            stream.conn.writer().write_all(plaintext).unwrap();
        }
        let mut ciphertext = Vec::new();
        stream.conn.write_tls(&mut ciphertext).unwrap();
        *ciphertext.last_mut().unwrap() ^= 1;
        stream.sock.write_all(&ciphertext).unwrap();
    });
    cluster.workers[0].network.send_peer_frame(SECOND, b"queued until the link opens");
    cluster.wait_until(|workers| workers[0].has_link_failure());
    peer.join().unwrap();
}

#[test]
fn refusals_name_their_cause() {
    let cluster = TestCluster::start(NodeConfig::default());
    for (hello, expected_reason) in [
        (
            PeerHello { versions: VersionRange { newest: 3, oldest: 1 }, ..build_peer_hello() },
            "wire version 3 is not supported",
        ),
        (
            PeerHello { versions: VersionRange { newest: 99, oldest: 99 }, ..build_peer_hello() },
            "the cluster has format version 99",
        ),
        (PeerHello { to: WorkerId::new(NodeId(7), 0), ..build_peer_hello() }, "this is node 1, not node 7"),
    ] {
        let mut stream = cluster.connect_to_first(cluster.tls_material.build_dialer_config().unwrap());
        stream.write_record(&hello).unwrap();
        let reply = stream.read_record().unwrap();
        assert!(matches!(&reply, PeerReply::Refused { reason } if reason.starts_with(expected_reason)), "{reply:?}");
    }
    let mut stream = cluster.connect_to_first(cluster.build_anonymous_config(CLIENT_ALPN));
    stream.write_record(&ClientHello { versions: RELEASE_VERSIONS, worker_index: Some(3) }).unwrap();
    let expected_reply = ServerHello::Refused { reason: "worker_index 3 is outside 0..1".to_owned() };
    assert_eq!(stream.read_record::<ServerHello>().unwrap(), expected_reply);
}

#[test]
fn closes_only_unauthenticated_clients_at_the_limit_and_after_the_timeout() {
    let max_client_connections = NonZeroUsize::new(2).unwrap();
    let mut cluster = TestCluster::start(NodeConfig { max_client_connections, ..NodeConfig::default() });
    let (_authenticated_stream, authenticated_id) = cluster.connect_client();
    cluster.authenticated.push((authenticated_id, Party::AUTHENTICATED));
    let (_older_stream, older_id) = cluster.connect_client();
    let (_newer_stream, newer_id) = cluster.connect_client();
    cluster.wait_until(|workers| workers[0].events.contains(&NetworkEvent::ClientClosed(older_id)));
    assert_eq!(cluster.workers[0].network.clients.connection_count(), 2);

    cluster.now = cluster.now + Duration::from_secs(3600);
    cluster.wait_until(|workers| workers[0].events.contains(&NetworkEvent::ClientClosed(newer_id)));
    assert_eq!(cluster.workers[0].network.clients.connection_count(), 1);
}

#[test]
fn account_that_holds_every_connection_loses_its_newest_to_another() {
    let max_client_connections = NonZeroUsize::new(4).unwrap();
    let mut cluster = TestCluster::start(NodeConfig { max_client_connections, ..NodeConfig::default() });
    let connections = [1, 1, 1, 1, 2, 2].map(|account| {
        let (stream, id) = cluster.connect_client();
        cluster.authenticated.push((id, Party { account: Some(kenvat_protocol::AccountId(account)), member: 0 }));
        (stream, id)
    });
    let is_open = |&(_, id): &(_, ConnectionId)| cluster.workers[0].network.clients.send_frame(id, b"");
    assert_eq!(connections.each_ref().map(is_open), [true, true, false, false, true, true]);
}

#[test]
fn wait_for_peers_leaves_a_request_until_client_events_are_collected() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    let (mut stream, connection) = cluster.connect_client();
    let (network, start) = (&mut cluster.workers[0].network, Instant::now());
    // This takes the event of the connection's registration, if it is still queued.
    network.collect_client_events().unwrap();
    assert_eq!(network.read_sockets(cluster.now).count(), 0);
    stream.write_record(&"second").unwrap();
    let events = loop {
        assert!(start.elapsed() < TEST_TIMEOUT, "the request was not read");
        network.wait_for_events(Duration::from_millis(5), Wakeup::ForPeers).unwrap();
        assert_eq!(network.read_sockets(cluster.now).count(), 0);
        network.collect_client_events().unwrap();
        let events = Vec::from_iter(network.read_sockets(cluster.now));
        if !events.is_empty() {
            break events;
        }
    };
    assert_eq!(events, [NetworkEvent::ClientFrame(connection, encode_value(&"second").into())]);
}

#[test]
fn attempts_to_reach_a_closed_port_start_no_handshake() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    // A bound socket that does not listen refuses connections, and keeps its port from other tests.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let closed_address = socket.local_addr().unwrap().as_socket().unwrap().to_string();
    let address = std::mem::replace(&mut cluster.map.nodes[1].descriptor.address, closed_address);
    cluster.workers[0].network.send_peer_frame(SECOND, b"lost");
    cluster.wait_until(|workers| workers[0].events.len() >= 3);
    assert!(cluster.workers[0].events.iter().all(|event| *event == NetworkEvent::LinkClosed(SECOND)));
    assert_eq!(cluster.workers[0].network.links.dialer.last_dial().sequence, 0);

    cluster.map.nodes[1].descriptor.address = address;
    cluster.wait_until(|workers| workers[0].events.contains(&NetworkEvent::LinkOpened(SECOND)));
    cluster.exchange_frames(b"delivered");
}

#[test]
fn stops_dialing_a_failed_link_without_frames() {
    let mut cluster = TestCluster::start(NodeConfig::default());
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    cluster.map.nodes[1].descriptor.address = socket.local_addr().unwrap().as_socket().unwrap().to_string();
    cluster.workers[0].network.send_peer_frame(SECOND, b"lost");
    cluster.wait_until(|workers| workers[0].has_link_failure());
    for _ in 0..2 {
        cluster.now = cluster.now + links::REDIAL_DURATION;
        cluster.workers[0].run_iteration(&cluster.map, cluster.now, &[]);
    }
    assert_eq!(cluster.workers[0].network.links.next_deadline(), Timestamp::MAX);
}
