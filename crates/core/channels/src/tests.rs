//! Channels between endpoints that have no vats. Every message carries its number, which the receiver checks.

use std::time::{Duration, Instant};

use kenvat_protocol::message::{MessageKind, ReplyTarget};
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::{AccountId, HashMap, Role, Status, VatId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::sender::RECOVERY_PERIOD;
use super::*;

const CREDIT_BYTES: u32 = 256 << 10;
const PAYLOAD: &[u8] = &[0; 80];

struct Packet {
    from: usize,
    to: usize,
    encoded: Bytes,
}

/// Message counts by peer.
#[derive(Clone, Default)]
struct Counts {
    sent: HashMap<usize, u64>,
    received: HashMap<usize, u64>,
}

struct Endpoint {
    index: usize,
    channels: Channels,
    credit: CreditBudget,
    state: MemoryState,
    counts: Counts,
    last_batch: BatchId,
    written_bytes: usize,
}

impl Endpoint {
    fn new(index: usize) -> Self {
        let (channels, state, counts, last_batch) = Default::default();
        Self { index, channels, credit: CreditBudget::new(CREDIT_BYTES), state, counts, last_batch, written_bytes: 0 }
    }

    /// Sends messages between vat pairs that no earlier message has used.
    fn send_messages(&mut self, to: usize, count: u64, payload: &Bytes) {
        let sent_count = self.counts.sent.entry(to).or_default();
        for call_id in *sent_count..*sent_count + count {
            let create_vat = |shard: usize| VatId::new(ShardId(shard as u32), Role::Contract, call_id);
            let target = ReplyTarget { vat: create_vat(to), call_id, account: AccountId(0) };
            let message = Message::new_reply(create_vat(self.index), AccountId(2), target, Status::Ok, payload.clone());
            self.channels.send_message(&message);
        }
        *sent_count += count;
    }

    fn handle_packet(&mut self, packet: &Packet, now: Timestamp) {
        let (peer, mut messages) = (ShardId(packet.from as u32), Vec::new());
        self.channels
            .handle_packet(peer, (&packet.encoded, PacketPart::Whole), &mut self.credit, now, &mut messages)
            .unwrap();
        for message in messages {
            let received_count = self.counts.received.entry(packet.from).or_default();
            let MessageKind::Reply { target, .. } = message.kind else { panic!("only replies are sent") };
            assert_eq!(target.call_id, *received_count, "message from {} to {}", packet.from, packet.to);
            *received_count += 1;
        }
    }

    fn take_batch(&mut self, now: Timestamp) -> Option<(BatchId, Bytes)> {
        self.channels.has_changes(now).then(|| {
            let mut batch = WriteBatch::default();
            self.last_batch.0 += 1;
            self.channels.write_changes(&mut batch, self.last_batch, now);
            self.written_bytes += batch.len();
            (self.last_batch, batch.into_bytes())
        })
    }

    fn commit_batch(&mut self, (id, encoded): (BatchId, Bytes)) {
        self.state.apply_batch(&encoded).unwrap();
        self.channels.handle_commit(id);
    }

    fn drain_packets(&mut self, now: Timestamp) -> Vec<Packet> {
        let mut packets = Vec::new();
        let send_packet = |to: ShardId, _, encoded: &[u8]| {
            packets.push(Packet { from: self.index, to: to.0 as usize, encoded: Bytes::copy_from_slice(encoded) });
        };
        self.channels.drain_packets(&mut self.state, &self.credit, now, send_packet).unwrap();
        packets
    }

    fn restart_leader(&mut self, now: Timestamp) {
        self.channels = Channels::open(ShardId(self.index as u32), &mut self.state, now).unwrap();
        self.last_batch = BatchId(0);
    }

    fn get_status(&self) -> ShardStatus {
        let mut status = ShardStatus::default();
        self.channels.collect_status(&mut status);
        status
    }
}

/// Endpoints that commit and exchange packets once per millisecond.
struct Mesh {
    endpoints: Vec<Endpoint>,
    now: Timestamp,
    unreachable_index: Option<usize>,
}

impl Mesh {
    fn new(endpoint_count: usize) -> Self {
        Self { endpoints: (0..endpoint_count).map(Endpoint::new).collect(), now: Timestamp(1), unreachable_index: None }
    }

    fn send_messages(&mut self, from: usize, to: usize, count: u64) {
        self.endpoints[from].send_messages(to, count, &Bytes::from_static(PAYLOAD));
    }

    /// Returns the size of the packets that were sent.
    fn run_step(&mut self) -> usize {
        self.now = self.now + Duration::from_millis(1);
        let mut packets = Vec::new();
        for endpoint in &mut self.endpoints {
            if let Some(batch) = endpoint.take_batch(self.now) {
                endpoint.commit_batch(batch);
            }
            packets.extend(endpoint.drain_packets(self.now));
        }
        for packet in packets.iter().filter(|packet| Some(packet.to) != self.unreachable_index) {
            self.endpoints[packet.to].handle_packet(packet, self.now);
        }
        packets.iter().map(|packet| packet.encoded.len()).sum()
    }

    fn run_steps(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.run_step());
    }

    /// Runs until no endpoint has a deadline.
    fn run_until_quiescent(&mut self) {
        let timeout_end = self.now + Duration::from_secs(600);
        let has_deadline = |Endpoint { channels, .. }: &Endpoint| {
            channels.next_output_deadline().min(channels.next_write_deadline()) < Timestamp::MAX
        };
        while self.run_step() > 0 || self.endpoints.iter().any(has_deadline) {
            assert!(self.now < timeout_end, "the channels are still active after 600 s");
        }
    }

    fn sum_metric(&self, name: &str) -> u64 {
        self.endpoints.iter().map(|endpoint| endpoint.get_status().metrics[name]).sum()
    }

    fn assert_drained(&self) {
        for endpoint in &self.endpoints {
            for (&to, sent_count) in &endpoint.counts.sent {
                assert_eq!(self.endpoints[to].counts.received.get(&endpoint.index), Some(sent_count));
            }
            assert!(endpoint.state.values.keys().all(|key| key.table == CHANNEL_COUNTERS));
            assert_eq!(endpoint.get_status().stopped_channels, []);
            assert_eq!(endpoint.channels.next_output_deadline(), Timestamp::MAX);
            assert_eq!(endpoint.channels.next_write_deadline(), Timestamp::MAX);
        }
        assert_eq!(self.sum_metric("outbox_messages") + self.sum_metric("outbox_resident_bytes"), 0);
    }
}

#[test]
fn messages_and_acknowledgments_wait_for_their_commits() {
    let (mut sender, mut receiver, later) = (Endpoint::new(0), Endpoint::new(1), Timestamp(10 * TICK_US));
    sender.send_messages(1, 1, &Bytes::new());
    let first_batch = sender.take_batch(Timestamp::ZERO).unwrap();
    sender.send_messages(1, 1, &Bytes::new());
    sender.take_batch(Timestamp::ZERO).unwrap();
    assert!(sender.drain_packets(Timestamp::ZERO).is_empty());

    sender.commit_batch(first_batch);
    let packets = sender.drain_packets(Timestamp::ZERO);
    for _ in 0..2 {
        receiver.handle_packet(&packets[0], Timestamp::ZERO);
    }
    assert_eq!(receiver.counts.received[&0], 1, "the first packet needs no handshake, and has no uncommitted message");

    let receiving_batch = receiver.take_batch(later).unwrap();
    receiver.handle_packet(&sender.drain_packets(later)[0], later);
    assert!(receiver.drain_packets(later).is_empty(), "a probe is not answered before the commit either");
    receiver.commit_batch(receiving_batch);
    sender.handle_packet(&receiver.drain_packets(later + Duration::from_micros(TICK_US))[0], later);
    assert_eq!(sender.get_status().metrics["outbox_messages"], 1);
}

#[test]
fn delivers_once_and_in_order_through_random_faults() {
    for seed in 0..150 {
        let (mut rng, mut mesh, mut packets) = (ChaCha8Rng::seed_from_u64(seed), Mesh::new(3), Vec::<Packet>::new());
        let mut uncommitted_batches: [VecDeque<_>; 3] = Default::default();
        let mut committed_counts: [Counts; 3] = Default::default();
        for step in 0..4000 {
            let (index, now) = (rng.random_range(0..3), mesh.now);
            let endpoint = &mut mesh.endpoints[index];
            match if step < 3950 { rng.random_range(0..100) } else { 0 } {
                0 => {
                    uncommitted_batches[index].clear();
                    endpoint.counts = committed_counts[index].clone();
                    endpoint.restart_leader(now);
                }
                1 => mesh.unreachable_index = rng.random_bool(0.5).then_some(index),
                2..6 => mesh.now = now + Duration::from_millis(rng.random_range(0..400)),
                6..16 => {
                    let payload = vec![0; [0, 50, 900, 20_000][rng.random_range(0..4)]].into();
                    endpoint.send_messages(rng.random_range(0..3), rng.random_range(1..8), &payload);
                }
                16..30 => {
                    let batch = endpoint.take_batch(now);
                    uncommitted_batches[index].extend(batch.map(|batch| (batch, endpoint.counts.clone())));
                }
                30..50 => {
                    if let Some((batch, counts)) = uncommitted_batches[index].pop_front() {
                        endpoint.commit_batch(batch);
                        committed_counts[index] = counts;
                    }
                }
                50..70 => packets.extend(endpoint.drain_packets(now)),
                _ if packets.is_empty() => {}
                action => {
                    let packet = packets.remove(rng.random_range(0..packets.len()));
                    if action > 72 && Some(packet.to) != mesh.unreachable_index {
                        mesh.endpoints[packet.to].handle_packet(&packet, now);
                    }
                    packets.extend((action > 94).then_some(packet));
                }
            }
        }
        mesh.unreachable_index = None;
        mesh.run_steps(5000);
        mesh.assert_drained();
    }
}

#[test]
fn leader_change_causes_a_retransmission_without_a_timeout() {
    let mut mesh = Mesh::new(2);
    mesh.unreachable_index = Some(1);
    mesh.send_messages(0, 1, 3);
    mesh.run_steps(5);
    mesh.unreachable_index = None;
    mesh.endpoints[0].channels.handle_leader_change(ShardId(1), mesh.now);
    mesh.run_steps(3);
    assert_eq!(mesh.endpoints[1].counts.received[&0], 3);
    assert_eq!(mesh.sum_metric("channel_timeouts_total"), 0);
}

/// Queues `message_count` messages from 40 senders for an unreachable receiver, then drains them.
fn run_retransmission_storm(message_count: u64) {
    const SENDER_COUNT: usize = 40;
    let (mut mesh, mut max_resident_bytes) = (Mesh::new(SENDER_COUNT + 1), 0);
    mesh.unreachable_index = Some(0);
    for _ in 0..message_count / SENDER_COUNT as u64 {
        (1..=SENDER_COUNT).for_each(|from| mesh.send_messages(from, 0, 1));
        mesh.run_step();
    }
    mesh.run_steps(3000);
    assert_eq!(mesh.sum_metric("outbox_messages"), message_count);
    assert!(mesh.sum_metric("outbox_spilled_bytes") > message_count * PAYLOAD.len() as u64);
    mesh.endpoints[1].restart_leader(mesh.now);

    mesh.unreachable_index = None;
    let (start, transmitted_count) = (Instant::now(), mesh.sum_metric("channel_transmitted_messages_total"));
    while mesh.sum_metric("outbox_messages") > 0 {
        assert!(mesh.run_step() < CREDIT_BYTES as usize * 11 / 10, "all senders together keep to the budget");
        max_resident_bytes = max_resident_bytes.max(mesh.sum_metric("outbox_resident_bytes"));
    }
    println!("drained {message_count} messages in {:?} with {max_resident_bytes} resident bytes", start.elapsed());
    assert!(max_resident_bytes < SENDER_COUNT as u64 * (64 << 10));
    let transmitted_count = mesh.sum_metric("channel_transmitted_messages_total") - transmitted_count;
    assert!(transmitted_count <= message_count + SENDER_COUNT as u64, "{transmitted_count} transmissions");
    mesh.run_steps(5000);
    mesh.assert_drained();
    assert_eq!(mesh.endpoints[0].state.values.len(), SENDER_COUNT, "dedup state does not depend on the vat pairs");
}

#[test]
fn backlog_waits_on_disk_and_drains_within_the_credit_budget() {
    run_retransmission_storm(200_000);
}

/// A shard's channel to itself carries a third of a swap's messages. With an equal share it completed almost no swaps.
#[test]
fn saturated_receiver_serves_a_busy_channel_like_the_others() {
    let mut mesh = Mesh::new(41);
    for _ in 0..4 {
        (0..=40).for_each(|from| mesh.send_messages(from, 0, if from == 0 { 800 } else { 40 }));
        mesh.run_steps(2);
    }
    let received_counts = &mesh.endpoints[0].counts.received;
    assert!(received_counts[&1] < 4 * 40, "credit is the limit");
    assert!(received_counts[&0] > 8 * received_counts[&1], "{received_counts:?}");
}

#[test]
fn busy_channel_with_a_long_round_trip_is_not_refused_below_the_budget() {
    let mut mesh = Mesh::new(201);
    mesh.endpoints[0].credit = CreditBudget::new(2 << 20);
    for _ in 0..40 {
        (1..=200).for_each(|from| mesh.send_messages(from, 0, if from == 1 { 600 } else { 10 }));
        mesh.now = mesh.now + Duration::from_millis(450);
        mesh.run_step();
        assert!(!mesh.endpoints[1].channels.is_backlog_too_long(ShardId(0), 1));
    }
    assert!(mesh.endpoints[0].counts.received[&1] >= 38 * 600);
}

#[test]
fn pressure_includes_the_receivers_queued_input_and_ends_when_that_is_unavailable() {
    let mut mesh = Mesh::new(2);
    let get_pressure = |mesh: &Mesh| mesh.endpoints[0].channels.channels[1].sender.get_pressure(mesh.now);
    mesh.endpoints[1].channels.input_state.pressure = 70;
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(60);
    assert_eq!(get_pressure(&mesh), 70);

    mesh.send_messages(0, 1, 5_000);
    mesh.run_steps(3);
    assert!(get_pressure(&mesh) <= 70, "a queue that drains within milliseconds adds nothing");
    mesh.send_messages(0, 1, 150_000);
    for _ in 0..200 {
        mesh.send_messages(0, 1, 400);
        mesh.run_step();
    }
    assert!(get_pressure(&mesh) > 100);

    mesh.unreachable_index = Some(1);
    mesh.run_steps(1_100);
    assert_eq!(get_pressure(&mesh), 0);
}

#[test]
fn slow_round_trips_refuse_only_a_backlog_of_more_than_four_grants() {
    for (message_count, expected_is_refused) in [(1_000, false), (3_000, false), (5_000, true)] {
        let (mut mesh, mut is_refused) = (Mesh::new(2), false);
        for step in 0..60 {
            mesh.send_messages(0, 1, message_count - mesh.sum_metric("outbox_messages"));
            mesh.now = mesh.now + Duration::from_millis(300);
            mesh.run_step();
            is_refused |= step >= 40 && mesh.endpoints[0].channels.is_backlog_too_long(ShardId(1), 1);
        }
        assert_eq!(is_refused, expected_is_refused, "with {message_count} messages");
    }
}

#[test]
fn sender_that_outpaces_a_live_receiver_is_refused_without_starving_it() {
    let mut mesh = Mesh::new(2);
    let is_refused = |mesh: &Mesh| mesh.endpoints[0].channels.is_backlog_too_long(ShardId(1), 1);
    let mut received_counts = Vec::new();
    for _ in 0..6 {
        for _ in 0..500 {
            if !is_refused(&mesh) {
                mesh.send_messages(0, 1, 600);
            }
            mesh.run_step();
        }
        received_counts.push(mesh.endpoints[1].counts.received[&0]);
    }
    let (message_count, drained_count) = (mesh.sum_metric("outbox_messages"), received_counts[5] - received_counts[4]);
    assert!(
        message_count.abs_diff(drained_count) < drained_count / 10,
        "{message_count} wait, {drained_count} drained"
    );
    mesh.run_steps(600);
    assert!(!is_refused(&mesh));
}

/// Returns a mesh in which endpoint 0 has sent 5 messages, then `reset_index` has lost its state, and then endpoint 0
/// has sent one more.
fn create_mesh_with_regression(reset_index: usize) -> Mesh {
    let mut mesh = Mesh::new(2);
    mesh.send_messages(0, 1, 5);
    mesh.run_steps(200);
    mesh.endpoints[reset_index] = Endpoint::new(reset_index);
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(2000);
    mesh
}

#[test]
fn lost_state_on_either_side_stops_the_channel_across_restarts() {
    for reset_index in [0, 1] {
        let mut mesh = create_mesh_with_regression(reset_index);
        mesh.endpoints[reset_index].restart_leader(mesh.now);
        assert_eq!(mesh.endpoints[reset_index].get_status().stopped_channels, [ShardId(1 - reset_index as u32)]);
        assert_eq!(mesh.endpoints[0].get_status().metrics["outbox_messages"], 1, "the message is not discarded");
    }
}

#[test]
fn deposed_leader_raises_no_alarm() {
    let (mut mesh, mut deposed_receiver) = (Mesh::new(2), Endpoint::new(1));
    mesh.send_messages(0, 1, 5);
    mesh.run_steps(200);
    mesh.send_messages(0, 1, 1);
    let sender = &mut mesh.endpoints[0];
    let batch = sender.take_batch(mesh.now).unwrap();
    sender.commit_batch(batch);
    deposed_receiver.handle_packet(&sender.drain_packets(mesh.now)[0], mesh.now);
    assert_eq!(deposed_receiver.take_batch(mesh.now).unwrap().1.len(), 0, "it only asks whether it still leads");
    assert_eq!(deposed_receiver.get_status().stopped_channels, []);
}

#[test]
fn random_packets_cause_no_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..100_000 {
        let mut endpoint = Endpoint::new(0);
        let packet: Bytes =
            (0..rng.random_range(0..24)).map(|_| rng.random::<u8>() >> rng.random_range(0..8)).collect();
        let Endpoint { channels, credit, .. } = &mut endpoint;
        if channels
            .handle_packet(ShardId(1), (&packet, PacketPart::Whole), credit, Timestamp::ZERO, &mut Vec::new())
            .is_err()
        {
            assert!(!channels.has_changes(Timestamp::ZERO), "a malformed packet has no effect");
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_retransmission_storm() {
    run_retransmission_storm(5_000_000);
}

#[test]
#[ignore = "a measurement"]
fn measure_small_cluster() {
    measure_cost_per_message(48, 8, 6000);
}

#[test]
#[ignore = "a measurement"]
fn measure_large_cluster() {
    measure_cost_per_message(800, 2, 4000);
}

#[test]
#[ignore = "a measurement"]
fn measure_100_million_vat_pairs() {
    measure_cost_per_message(24, 420, 10_000);
}

fn measure_cost_per_message(endpoint_count: usize, messages_per_step: usize, step_count: usize) {
    let (mut mesh, mut rng) = (Mesh::new(endpoint_count), ChaCha8Rng::seed_from_u64(0));
    let start = Instant::now();
    for _ in 0..step_count {
        for index in 0..endpoint_count * messages_per_step {
            mesh.send_messages(index / messages_per_step, rng.random_range(0..endpoint_count), 1);
        }
        mesh.run_step();
    }
    mesh.run_until_quiescent();
    let (elapsed, message_count) = (start.elapsed(), mesh.sum_metric("channel_sent_messages_total") as f64);
    mesh.assert_drained();
    let states = mesh.endpoints.iter().map(|endpoint| &endpoint.state.values);
    println!(
        "{endpoint_count} shards, {message_count} messages; each: {:.0} ns, {:.1} log bytes, {:.2} packets, {:.1} packet \
             bytes; {} state records remain",
        elapsed.as_nanos() as f64 / message_count,
        mesh.endpoints.iter().map(|endpoint| endpoint.written_bytes).sum::<usize>() as f64 / message_count,
        mesh.sum_metric("channel_packets_total") as f64 / message_count,
        mesh.sum_metric("channel_packet_bytes_total") as f64 / message_count,
        states.map(|values| values.len()).sum::<usize>(),
    );
}

#[test]
fn backlog_of_a_failover_is_no_overload_until_the_recovery_period_ends() {
    let (mut mesh, peer) = (Mesh::new(2), ShardId(1));
    mesh.unreachable_index = Some(1);
    mesh.send_messages(0, 1, 100_000);
    mesh.run_steps(500);
    mesh.unreachable_index = None;
    mesh.endpoints[0].channels.handle_leader_change(peer, mesh.now);
    let recovery_end = mesh.now + RECOVERY_PERIOD;
    for _ in 0..40 {
        mesh.now = mesh.now + Duration::from_millis(50);
        mesh.run_step();
        let (channels, is_overload) = (&mesh.endpoints[0].channels, mesh.now >= recovery_end);
        assert_eq!(channels.list_pressures(mesh.now).any(|(_, pressure)| pressure > 0), is_overload);
        assert!(!channels.is_backlog_too_long(peer, 1), "the backlog of an outage refuses no call");
    }
}

#[test]
fn backlog_is_no_overload_while_either_end_is_recovering() {
    for recovering_index in [None, Some(0), Some(1)] {
        let (mut mesh, peer) = (Mesh::new(2), ShardId(1));
        mesh.send_messages(0, 1, 100_000);
        mesh.run_steps(5);
        if let Some(index) = recovering_index {
            mesh.endpoints[index].channels.input_state.is_recovering = true;
        }
        mesh.endpoints[0].channels.handle_leader_change(peer, mesh.now);
        for _ in 0..40 {
            mesh.now = mesh.now + Duration::from_millis(50);
            mesh.run_step();
        }
        let has_pressure = mesh.endpoints[0].channels.list_pressures(mesh.now).any(|(_, pressure)| pressure > 0);
        assert_eq!(has_pressure, recovering_index.is_none());
    }
}

#[test]
fn acknowledgment_of_a_packet_applies_before_its_messages() {
    let (mut mesh, peer) = (Mesh::new(2), ShardId(1));
    mesh.send_messages(0, 1, 3);
    mesh.run_step();
    mesh.send_messages(1, 0, 2);
    let batch = mesh.endpoints[1].take_batch(mesh.now).unwrap();
    mesh.endpoints[1].commit_batch(batch);
    let packet = mesh.endpoints[1].drain_packets(mesh.now).remove(0).encoded;
    let (Endpoint { channels, credit, .. }, mut messages) = (&mut mesh.endpoints[0], Vec::new());
    for (part, expected_message_count) in [(PacketPart::Acknowledgment, 0), (PacketPart::Segment, 2)] {
        channels.handle_packet(peer, (&packet, part), credit, mesh.now, &mut messages).unwrap();
        assert_eq!((channels.get_acknowledged_sequence(peer), messages.len()), (3, expected_message_count));
    }
}

#[test]
fn retires_only_acknowledged_records_early() {
    for (unreachable_index, expected_record_counts) in [(None, 1..100), (Some(1), 500..501)] {
        let mut mesh = Mesh { unreachable_index, ..Mesh::new(2) };
        for _ in 0..500 {
            mesh.send_messages(0, 1, 10);
            mesh.run_step();
        }
        let sender = &mesh.endpoints[0];
        let record_count =
            sender.state.values.keys().filter(|key| key.table == kenvat_protocol::tables::CHANNEL_LOG).count();
        assert!(expected_record_counts.contains(&record_count), "record_count {record_count}");
        assert_eq!(sender.get_status().metrics["outbox_spilled_bytes"], 0);
    }
}

#[test]
fn verification_finds_a_reused_number_also_after_a_failover() {
    let mut mesh = Mesh::new(3);
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(200);
    mesh.endpoints[0] = Endpoint::new(0);
    mesh.unreachable_index = Some(1);
    for peer in [1, 2] {
        mesh.endpoints[0].channels.start_verification(ShardId(peer));
        mesh.send_messages(0, peer as usize, 1);
    }
    mesh.run_steps(10);
    assert_eq!(mesh.endpoints[2].counts.received[&0], 1, "a peer that agrees needs no timeout");
    mesh.endpoints[0].restart_leader(mesh.now);
    mesh.unreachable_index = None;
    mesh.run_steps(1000);
    assert_eq!(mesh.endpoints[0].get_status().stopped_channels, [ShardId(1)]);
    assert_eq!(mesh.endpoints[0].get_status().metrics["outbox_messages"], 1);
}

#[test]
fn unavailable_peer_of_an_unverified_channel_is_not_live() {
    let (mut mesh, peer) = (Mesh { unreachable_index: Some(1), ..Mesh::new(2) }, ShardId(1));
    mesh.endpoints[0].channels.start_verification(peer);
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(1500);
    assert!(!mesh.endpoints[0].channels.is_live(peer, mesh.now));
    mesh.unreachable_index = None;
    mesh.run_steps(1500);
    assert!(mesh.endpoints[0].channels.is_live(peer, mesh.now));
}

#[test]
fn peer_of_a_stopped_channel_is_not_live() {
    let (mut mesh, peer) = (Mesh::new(2), ShardId(1));
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(200);
    mesh.endpoints[0] = Endpoint::new(0);
    mesh.send_messages(1, 0, 1);
    mesh.run_steps(1500);
    assert_eq!(mesh.endpoints[0].get_status().stopped_channels, [peer]);
    mesh.send_messages(0, 1, 1);
    mesh.run_steps(1500);
    assert!(!mesh.endpoints[0].channels.is_live(peer, mesh.now));
}

#[test]
fn verification_stops_only_the_channels_that_disagree_even_if_their_numbers_are_reused() {
    for (from, to, new_count) in [(1, 2, 5), (1, 2, 0), (2, 1, 0)] {
        let mut mesh = Mesh::new(4);
        mesh.send_messages(from, to, 5);
        mesh.run_steps(200);
        mesh.endpoints[1] = Endpoint::new(1);
        [2, 3].into_iter().for_each(|peer| mesh.endpoints[1].channels.start_verification(ShardId(peer)));

        mesh.unreachable_index = Some(2);
        mesh.send_messages(1, 2, new_count);
        mesh.send_messages(1, 3, 2);
        mesh.run_steps(1000);
        mesh.endpoints[1].restart_leader(mesh.now);
        mesh.unreachable_index = None;
        mesh.run_steps(1000);
        assert_eq!(mesh.endpoints[1].get_status().stopped_channels, [ShardId(2)], "{from} to {to}, {new_count} new");
        assert_eq!(mesh.endpoints[1].get_status().metrics["outbox_messages"], new_count);
        assert_eq!(mesh.endpoints[3].counts.received[&1], 2);
    }
}

/// Repairs the stored channels of endpoints 1 and 2 as a forced salvage does. Returns by how much that has changed the number
/// that endpoint 2 has accepted from endpoint 1.
fn salvage_mesh(mesh: &mut Mesh) -> i64 {
    let mut read_position = |index: usize| {
        let positions = read_channel_positions(ShardId(index as u32), &mut mesh.endpoints[index].state).unwrap();
        positions.get(2 - index).copied().unwrap_or_default()
    };
    let positions = [1, 2].map(&mut read_position);
    let sequences = [0, 1].map(|side| positions[1 - side].clamp_accepted_sequence(positions[side].accepted_sequence));
    for (index, sequence) in [1, 2].into_iter().zip(sequences) {
        let (endpoint, mut batch) = (&mut mesh.endpoints[index], WriteBatch::default());
        let accepted_sequences = [(ShardId(3 - index as u32), sequence)];
        write_channel_repair(ShardId(index as u32), accepted_sequences, &mut endpoint.state, &mut batch).unwrap();
        endpoint.state.apply_batch(&batch.into_bytes()).unwrap();
        endpoint.restart_leader(mesh.now);
    }
    sequences[1] as i64 - positions[1].accepted_sequence as i64
}

/// The step counts leave the messages in the log, and in chunks.
const SALVAGE_DELAYS: [usize; 2] = [100, 4000];

fn assert_both_directions_deliver(mesh: &mut Mesh) {
    mesh.send_messages(1, 2, 3);
    mesh.send_messages(2, 1, 3);
    mesh.run_until_quiescent();
    mesh.assert_drained();
}

#[test]
fn salvage_changes_no_channel_that_agrees() {
    for step_count in SALVAGE_DELAYS {
        let mut mesh = Mesh::new(3);
        mesh.send_messages(1, 2, 5);
        mesh.run_steps(200);
        // Endpoint 2 receives these, and its acknowledgments are lost.
        mesh.unreachable_index = Some(1);
        mesh.send_messages(1, 2, 4);
        mesh.send_messages(2, 1, 4);
        mesh.run_steps(step_count);
        assert_eq!(salvage_mesh(&mut mesh), 0);
        mesh.unreachable_index = None;
        assert_both_directions_deliver(&mut mesh);
    }
}

#[test]
fn salvage_counts_the_forgotten_messages_and_delivers_those_that_have_reused_their_numbers() {
    for (step_count, new_count) in SALVAGE_DELAYS.into_iter().flat_map(|count| [0, 3, 5, 8].map(|new| (count, new))) {
        let mut mesh = Mesh::new(3);
        mesh.send_messages(1, 2, 5);
        mesh.run_steps(200);
        mesh.endpoints[1] = Endpoint { counts: mesh.endpoints[1].counts.clone(), ..Endpoint::new(1) };
        mesh.endpoints[1].channels.start_verification(ShardId(2));
        mesh.send_messages(1, 2, new_count);
        mesh.run_steps(step_count);
        assert_eq!(salvage_mesh(&mut mesh), -5);
        assert_both_directions_deliver(&mut mesh);
    }
}

#[test]
fn salvage_counts_the_lost_messages_and_delivers_the_later_ones() {
    for step_count in SALVAGE_DELAYS {
        let mut mesh = Mesh::new(3);
        mesh.send_messages(1, 2, 5);
        mesh.run_until_quiescent();
        mesh.endpoints[2] = Endpoint { counts: mesh.endpoints[2].counts.clone(), ..Endpoint::new(2) };
        mesh.send_messages(1, 2, 2);
        mesh.run_steps(step_count);
        assert_eq!(salvage_mesh(&mut mesh), 5);
        assert_both_directions_deliver(&mut mesh);
    }
}
