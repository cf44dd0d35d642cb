//! Follows one record through the routers of a grid with three rows.

use kenvat_protocol::ConnectionId;
use kenvat_protocol::cluster::{NodeDescriptor, Placement};
use kenvat_protocol::codec::Reader;

use super::*;
use crate::FrameSink;
use crate::frame::Record;

const NODE_COUNT: u32 = 9;

impl FrameSink for Option<(WorkerId, Vec<u8>)> {
    fn send_peer_frame(&mut self, to: WorkerId, frame: &[u8]) {
        if frame.len() > FrameHeader::BYTES {
            *self = Some((to, frame[FrameHeader::BYTES..].to_vec()));
        }
    }
    fn send_client_frame(&mut self, _: ConnectionId, _: &[u8]) {}
    fn close_client(&mut self, _: ConnectionId) {}
}

fn get_worker(node: u32) -> WorkerId {
    WorkerId::new(NodeId(node), 0)
}

fn create_router(own_node: u32, down_links: &[[u32; 2]]) -> PeerRouter {
    create_zoned_router(own_node, down_links, &[""; NODE_COUNT as usize])
}

/// `zones` has the zone of each node.
fn create_zoned_router(own_node: u32, down_links: &[[u32; 2]], zones: &[&str]) -> PeerRouter {
    let describe_node = |node: u32| {
        NodeRecord::new(
            NodeId(node),
            NodeDescriptor {
                address: node.to_string(),
                machine: node.to_string(),
                zone: zones[node as usize - 1].to_owned(),
                worker_count: 1,
            },
        )
    };
    let mut router =
        PeerRouter::new(get_worker(own_node), RoutingOptions { max_direct_workers: 4, ..Default::default() });
    let nodes = (1..=zones.len() as u32).map(describe_node).collect();
    router.set_map(ClusterMap { nodes, placements: vec![Placement::default()], ..ClusterMap::default() });
    for link in down_links.iter().filter(|link| link.contains(&own_node)) {
        for now in [Timestamp::ZERO, Timestamp::ZERO + Duration::from_secs(1)] {
            router.links.handle_failure(get_worker(link[0] + link[1] - own_node), now);
        }
    }
    router
}

/// Returns the nodes that a record visits, from `source` to `destination` or to the node that drops it.
fn trace_record(source: u32, destination: u32, down_links: &[[u32; 2]]) -> Vec<u32> {
    trace_through_routers(source, destination, |node| create_router(node, down_links))
}

fn trace_through_routers(source: u32, destination: u32, create_router: impl Fn(u32) -> PeerRouter) -> Vec<u32> {
    let mut path = vec![source];
    let mut router = create_router(source);
    router.send_value(get_worker(destination), Content::Worker, &"body");
    loop {
        let (sender, mut sent_frame) = (router.own_id, None);
        router.links.drain_frames(0, Timestamp::ZERO + Duration::from_secs(1), &mut sent_frame);
        let Some((receiver, records)) = sent_frame else { return path };
        path.push(receiver.node().0);
        router = create_router(receiver.node().0);
        match frame::read_record(&mut Reader::new(&records)).unwrap() {
            Record::Routed { destination, record } if destination != receiver => {
                router.relay_record(sender, destination, record);
            }
            _ => return path,
        }
    }
}

#[test]
fn takes_the_row_first_and_otherwise_the_column() {
    assert_eq!(trace_record(1, 9, &[]), [1, 3, 9]);
    assert_eq!(trace_record(1, 9, &[[1, 3]]), [1, 7, 9]);
}

#[test]
fn takes_the_direct_link_if_the_relays_cannot_deliver() {
    assert_eq!(trace_record(1, 9, &[[1, 3], [1, 7]]), [1, 9]);
    assert_eq!(trace_record(1, 9, &[[3, 9]]), [1, 3, 1, 9]);
}

#[test]
fn avoids_any_single_link_that_is_down() {
    let pairs = (1..=NODE_COUNT).flat_map(|first| (1..=NODE_COUNT).map(move |second| [first, second]));
    let pairs: Vec<_> = pairs.filter(|[first, second]| first != second).collect();
    for &down_link in &pairs {
        for &[source, destination] in &pairs {
            let path = trace_record(source, destination, &[down_link]);
            let is_delivered = path.last() == Some(&destination) && path.windows(2).all(|link| link != down_link);
            assert!(is_delivered, "path {path:?} to {destination}, down_link {down_link:?}");
        }
    }
}

#[test]
fn addresses_another_replica_when_the_known_leader_is_removed() {
    let mut router = create_router(9, &[]);
    let mut map = router.map().clone();
    map.placements[0].replicas = [1, 2, 3].map(get_worker).into();
    map.nodes[0].state = NodeState::Removed;
    router.set_map(map);
    router.record_leader(LeaderHint { shard: ShardId::CONTROL, leader: get_worker(1), term: 2 });
    assert_eq!(router.get_presumed_leader(ShardId::CONTROL), Some(get_worker(2)));
}

#[test]
fn only_every_fourth_successive_query_returns_from_a_relay_whose_link_is_down() {
    let mut router = create_router(1, &[]);
    let mut map = router.map().clone();
    map.placements[0].replicas = vec![get_worker(9)];
    router.set_map(map);
    let is_returned = |time_ms: u64| {
        let (now, mut relay, mut sent_frame) = (Timestamp(time_ms * 1_000), create_router(3, &[[3, 9]]), None);
        router.query_leader(ShardId::CONTROL, now);
        router.links.drain_frames(0, now, &mut sent_frame);
        let (_, records) = sent_frame.take().unwrap();
        let Ok(Record::Routed { destination, record }) = frame::read_record(&mut Reader::new(&records)) else {
            panic!("the frame has no routed record");
        };
        relay.relay_record(get_worker(1), destination, record);
        relay.links.drain_frames(0, now, &mut sent_frame);
        sent_frame.is_some()
    };
    let results = [2_000, 2_500, 3_100, 5_000, 5_500, 6_000, 6_500].map(is_returned);
    assert_eq!(results, [false, false, false, false, false, false, true]);
}

#[test]
fn forgets_a_failed_link_outside_the_grid_unless_records_need_it() {
    let mut router = create_router(1, &[[1, 3], [1, 5], [1, 7], [1, 9]]);
    for now in (10..200).map(|index| Timestamp(index * 100_000)) {
        router.send_value(get_worker(9), Content::Worker, &"body");
        router.links.handle_timeouts(now);
        router.links.drain_frames(0, now, &mut None);
    }
    assert_eq!([3, 5, 7, 9].map(|node| router.links.is_down(get_worker(node))), [true, false, true, true]);
}

/// Returns the router of one of 36 nodes in three zones of two rows. Its grid links to nodes 25 to 36 are down if `is_cut_off`.
fn create_router_beside_lost_zone(own_node: u32, is_cut_off: bool) -> PeerRouter {
    let zones = ["a", "b", "c"].map(|zone| [zone; 12]).concat();
    let down_links = [25, 31].map(|first_node| [own_node, first_node + (own_node - 1) % 6]);
    create_zoned_router(own_node, if is_cut_off { &down_links } else { &[] }, &zones)
}

#[test]
fn dials_no_worker_of_a_zone_whose_grid_links_have_all_failed() {
    for (source, destination) in (1..=24).flat_map(|source| (25..=36).map(move |destination| (source, destination))) {
        let path = trace_through_routers(source, destination, |node| create_router_beside_lost_zone(node, node <= 24));
        assert!(!path.contains(&destination), "path {path:?}");
    }
}

#[test]
fn reaches_a_zone_through_a_third_one_if_only_the_own_is_cut_off_from_it() {
    for (source, destination) in (1..=12).flat_map(|source| (25..=36).map(move |destination| (source, destination))) {
        let path = trace_through_routers(source, destination, |node| create_router_beside_lost_zone(node, node <= 12));
        assert!(matches!(path[..], [.., 13..=24, last] if last == destination), "path {path:?} to {destination}");
    }
}

#[test]
fn failed_dial_does_not_revive_a_forgotten_link() {
    let mut router = create_router(1, &[[1, 5]]);
    for now in (10..400).map(|index| Timestamp(index * 100_000)) {
        if now.0.is_multiple_of(500_000) {
            router.links.handle_closure(get_worker(5), now);
        }
        router.links.handle_timeouts(now);
        router.links.drain_frames(0, now, &mut None);
        assert!(now.0 < 20_000_000 || !router.links.is_failed(get_worker(5)), "at {now:?}");
    }
}
