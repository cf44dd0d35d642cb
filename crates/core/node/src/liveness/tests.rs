use std::collections::BTreeSet;

use kenvat_protocol::cluster::{NodeDescriptor, NodeRecord, Placement};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Node `index + 1` leads a shard whose followers are on the next two nodes.
fn create_map(node_count: u32) -> ClusterMap {
    let descriptor =
        NodeDescriptor { address: String::new(), machine: String::new(), zone: String::new(), worker_count: 1 };
    let create_node = |index| NodeRecord::new(NodeId(index + 1), descriptor.clone());
    let create_placement = |first| Placement {
        replicas: (first..first + 3).map(|index| WorkerId::new(NodeId(index % node_count + 1), 0)).collect(),
        ..Placement::default()
    };
    let (nodes, placements) =
        ((0..node_count).map(create_node).collect(), (0..node_count).map(create_placement).collect());
    ClusterMap { nodes, placements, ..ClusterMap::default() }
}

#[derive(Default)]
struct Host {
    is_paused: bool,
    is_cut_off: bool,
    loss_probability: f64,
    /// In each second.
    scheduling_times: (Duration, Duration),
    retransmission_counts: BTreeMap<NodeId, u32>,
    exclusion: Option<LeaderExclusion>,
}

impl HostProbe for Host {
    fn take_scheduling_times(&mut self) -> (Duration, Duration) {
        self.scheduling_times
    }

    fn get_retransmission_count(&mut self, node: NodeId) -> u32 {
        self.retransmission_counts.get(&node).copied().unwrap_or(0)
    }
}

/// Each frame with its arrival.
type Connection = VecDeque<(Timestamp, Vec<u8>)>;
type FaultSwitch = fn(&mut Host, bool);

/// Monitors on ordered connections, which retransmit what is lost.
struct Cluster {
    now: Timestamp,
    monitors: Vec<NodeMonitor>,
    hosts: Vec<Host>,
    round_trip: Duration,
    max_jitter: Duration,
    /// By sender and recipient.
    connections: BTreeMap<(usize, usize), Connection>,
    /// When a monitor has found which node silent.
    silences: Vec<(Timestamp, NodeId)>,
    heartbeat_count: u64,
    random: ChaCha8Rng,
}

impl Cluster {
    fn start(map: &ClusterMap, round_trip: Duration) -> Self {
        let mut monitors = Vec::from_iter(map.nodes.iter().map(|node| NodeMonitor::new(node.id, 1, Timestamp::ZERO)));
        monitors.iter_mut().for_each(|monitor| monitor.set_map(map));
        let mut cluster = Self {
            now: Timestamp::ZERO,
            hosts: monitors.iter().map(|_| Host::default()).collect(),
            monitors,
            round_trip,
            max_jitter: Duration::ZERO,
            connections: BTreeMap::new(),
            silences: Vec::new(),
            heartbeat_count: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        };
        cluster.run_for(milliseconds(2_000));
        cluster
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + milliseconds(1);
            for (&(from, to), frames) in &mut self.connections {
                let is_open = !self.hosts[from].is_cut_off && !self.hosts[to].is_cut_off && !self.hosts[to].is_paused;
                while let Some((_, frame)) = frames.pop_front_if(|(arrival, _)| is_open && *arrival <= self.now) {
                    self.monitors[to].handle_heartbeat(NodeId(from as u32 + 1), &frame, self.now);
                }
            }
            (0..self.monitors.len()).for_each(|index| self.advance_monitor(index));
        }
    }

    fn advance_monitor(&mut self, index: usize) {
        if self.hosts[index].is_paused {
            return;
        }
        self.monitors[index].advance(self.now, &mut self.hosts[index]);
        while let Some((node, frame)) = self.monitors[index].poll_heartbeat() {
            let to = node.0 as usize - 1;
            let mut delay = self.round_trip / 2 + self.random.random_range(Duration::ZERO..=self.max_jitter);
            if self.random.random_bool(self.hosts[index].loss_probability.max(self.hosts[to].loss_probability)) {
                delay += MIN_HEARTBEAT_INTERVAL + self.round_trip;
                *self.hosts[index].retransmission_counts.entry(node).or_default() += 1;
            }
            self.connections.entry((index, to)).or_default().push_back((self.now + delay, frame));
            self.heartbeat_count += 1;
        }
        while let Some(event) = self.monitors[index].poll_event() {
            match event {
                MonitorEvent::Silence { node, is_silent } => {
                    self.silences.extend(is_silent.then_some((self.now, node)))
                }
                MonitorEvent::Diagnosis(exclusion) => self.hosts[index].exclusion = exclusion,
            }
        }
    }

    /// Runs for `duration`, with a fault of the first node at the start of every `period`.
    fn repeat_fault(&mut self, set_fault: FaultSwitch, [fault_ms, period_ms, duration_ms]: [u64; 3]) {
        let end = self.now + milliseconds(duration_ms);
        while self.now < end {
            for (is_active, length_ms) in [(true, fault_ms), (false, period_ms - fault_ms)] {
                set_fault(&mut self.hosts[0], is_active);
                self.run_for(milliseconds(length_ms).min(end - self.now));
            }
        }
    }

    fn list_exclusions(&self) -> Vec<(usize, LeaderExclusion)> {
        self.hosts.iter().enumerate().filter_map(|(index, host)| Some((index, host.exclusion?))).collect()
    }
}

#[test]
fn finds_a_paused_node_after_four_intervals_and_a_round_trip() {
    for round_trip in [0, 30, 140].map(milliseconds) {
        let mut cluster = Cluster::start(&create_map(6), round_trip);
        let start = cluster.now;
        cluster.hosts[0].is_paused = true;
        cluster.run_for(milliseconds(3_000));
        cluster.hosts[0].is_paused = false;
        cluster.run_for(milliseconds(3_000));
        assert_eq!(Vec::from_iter(cluster.silences.iter().map(|(_, node)| *node)), [NodeId(1); 4]);
        let delays = cluster.silences.iter().map(|(time, _)| *time - (start + round_trip * 3 / 2));
        assert!(delays.clone().all(|delay| (75..=103).contains(&delay.as_millis())), "{:?}", Vec::from_iter(delays));
        assert_eq!(cluster.list_exclusions(), []);
    }
}

#[test]
fn timeout_follows_the_jitter_up_and_down() {
    let mut cluster = Cluster::start(&create_map(6), milliseconds(30));
    for max_jitter_ms in [20, 40, 80, 120, 160] {
        cluster.max_jitter = milliseconds(max_jitter_ms);
        cluster.run_for(milliseconds(10_000));
    }
    assert_eq!(cluster.silences, []);
    cluster.max_jitter = Duration::ZERO;
    cluster.run_for(milliseconds(22_000));
    cluster.hosts[0].is_paused = true;
    cluster.run_for(milliseconds(150));
    assert_eq!(cluster.silences.len(), 4);
}

#[test]
fn stall_of_the_whole_host_silences_no_node() {
    let mut cluster = Cluster::start(&create_map(3), milliseconds(2));
    cluster.hosts.iter_mut().for_each(|host| host.is_paused = true);
    cluster.run_for(milliseconds(1_500));
    for index in 0..3 {
        cluster.hosts[index].is_paused = false;
        cluster.run_for(milliseconds(20));
    }
    cluster.run_for(milliseconds(1_000));
    assert_eq!(cluster.silences, []);
}

#[test]
fn rate_of_heartbeats_is_bounded_whatever_the_peer_count() {
    let mut map = create_map(30);
    map.placements[0].replicas = map.nodes.iter().flat_map(NodeRecord::workers).collect();
    let cluster = Cluster::start(&map, milliseconds(2));
    assert!(cluster.heartbeat_count <= 30 * (2 * 400 + 29), "heartbeat_count {}", cluster.heartbeat_count);
    assert_eq!(cluster.silences, []);
}

#[test]
fn excludes_only_the_unhealthy_node_within_8_s_and_until_it_has_recovered() {
    let faults: [(FaultSwitch, _, _); 5] = [
        (|host, is_active| host.is_paused = is_active, [90, 100], LeaderExclusion::CpuStarvation),
        (
            |host, is_active| host.scheduling_times = (milliseconds(100), milliseconds(900) * is_active.into()),
            [8_000, 8_000],
            LeaderExclusion::CpuStarvation,
        ),
        (
            |host, is_active| host.loss_probability = if is_active { 0.05 } else { 0.0 },
            [8_000, 8_000],
            LeaderExclusion::PacketLoss,
        ),
        (|host, is_active| host.is_cut_off = is_active, [1_000, 3_000], LeaderExclusion::RepeatedOutages),
        (|host, is_active| host.is_paused = is_active, [1_000, 3_000], LeaderExclusion::RepeatedOutages),
    ];
    for (set_fault, [fault_ms, period_ms], expected) in faults {
        for (node_count, round_trip_ms) in [(3, 2), (9, 2), (9, 70)] {
            let mut cluster = Cluster::start(&create_map(node_count), milliseconds(round_trip_ms));
            for duration_ms in [8_000, 16_000] {
                cluster.repeat_fault(set_fault, [fault_ms, period_ms, duration_ms]);
                assert_eq!(cluster.list_exclusions(), [(0, expected)], "{node_count} nodes, {round_trip_ms} ms");
            }
            cluster.run_for(milliseconds(31_000));
            assert_eq!(cluster.list_exclusions(), [], "{expected:?}, {node_count} nodes");
        }
    }
}

#[test]
fn excludes_no_node_for_what_all_nodes_have() {
    let mut cluster = Cluster::start(&create_map(6), milliseconds(2));
    for host in &mut cluster.hosts {
        (host.loss_probability, host.scheduling_times) = (0.05, (milliseconds(100), milliseconds(900)));
    }
    let mut excluded_indexes = BTreeSet::new();
    for _ in 0..30 {
        cluster.run_for(SAMPLE_PERIOD);
        excluded_indexes.extend(cluster.list_exclusions().into_iter().map(|(index, _)| index));
    }
    assert_eq!(excluded_indexes, BTreeSet::new());
}

#[test]
fn excludes_a_throttled_node_although_its_peers_wait_for_cores_too() {
    let mut cluster = Cluster::start(&create_map(6), milliseconds(2));
    cluster.hosts.iter_mut().for_each(|host| host.scheduling_times = (milliseconds(100), milliseconds(150)));
    cluster.repeat_fault(|host, is_active| host.is_paused = is_active, [90, 100, 8_000]);
    assert_eq!(cluster.list_exclusions(), [(0, LeaderExclusion::CpuStarvation)]);
}

#[test]
fn each_relapse_doubles_the_exclusion() {
    let mut cluster = Cluster::start(&create_map(3), milliseconds(2));
    for expected_s in [15, 30, 60] {
        cluster.hosts[0].scheduling_times = (milliseconds(100), milliseconds(900));
        cluster.run_for(milliseconds(5_000));
        cluster.hosts[0].scheduling_times = Default::default();
        cluster.run_for(Duration::from_secs(expected_s - 1));
        assert_eq!(cluster.list_exclusions().len(), 1);
        cluster.run_for(milliseconds(4_000));
        assert_eq!(cluster.list_exclusions(), []);
    }
}
