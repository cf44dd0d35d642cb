//! The problems of zones, for [`crate::health`].

use std::collections::BTreeMap;

use kenvat_protocol::problem::{ProblemKind, format_ids};
use kenvat_protocol::topology::{MIN_ZONE_COUNT, Topology};
use kenvat_protocol::{NodeId, ShardId};

use crate::health::{Condition, NodeHealth, Problem, ShardHealth, format_shards};

/// Returns the zones that have several nodes, none of which is reachable.
pub(crate) fn list_unreachable_zones(nodes: &[NodeHealth]) -> BTreeMap<&str, Vec<NodeId>> {
    let mut zones = BTreeMap::<&str, Vec<&NodeHealth>>::new();
    for node in nodes {
        node.zone.as_deref().into_iter().for_each(|zone| zones.entry(zone).or_default().push(node));
    }
    zones.retain(|_, nodes| nodes.len() > 1 && nodes.iter().all(|node| !node.is_reachable));
    zones.into_iter().map(|(zone, nodes)| (zone, nodes.iter().map(|node| node.node).collect())).collect()
}

pub(crate) fn explain_unreachable_zone((zone, nodes): (&&str, &Vec<NodeId>)) -> Problem {
    Problem {
        kind: ProblemKind::UnreachableZone,
        condition: Condition::Degraded,
        summary: format!("Zone {zone} is unreachable"),
        cause: format!("its nodes {} gave no status in time; their replicas are not rebuilt", format_ids(nodes)),
        remedy: format!(
            "wait for it, and restart no other node meanwhile; if it is gone for good, start new nodes in another zone, \
             and run `kenvat cluster declare-lost --zone {zone} --yes --join-token-file FILE`"
        ),
    }
}

pub(crate) fn explain_critical_zones(shards: &[ShardHealth], topology: &Topology) -> impl Iterator<Item = Problem> {
    let mut shards_by_zone = BTreeMap::<&str, Vec<ShardId>>::new();
    for shard in shards {
        shard
            .critical_zone
            .as_deref()
            .into_iter()
            .for_each(|zone| shards_by_zone.entry(zone).or_default().push(shard.shard));
    }
    // A cluster may be meant to have fewer zones, and must be able to become healthy.
    let condition = if topology.enforces_zones() { Condition::Degraded } else { Condition::Healthy };
    let remedy = match topology.zone_count() {
        _ if topology.enforces_zones() => {
            "start any stopped node, and run `kenvat status --wait`; if the other zones have no room, add nodes there"
                .to_owned()
        }
        MIN_ZONE_COUNT.. => "give every node a --zone".to_owned(),
        zone_count => format!("add nodes in further zones; a cluster needs {MIN_ZONE_COUNT}, and has {zone_count}"),
    };
    shards_by_zone.into_iter().map(move |(zone, shards)| Problem {
        kind: ProblemKind::CriticalZone,
        condition,
        summary: format!("An outage of zone {zone} would stop shards {}", format_shards(&shards)),
        cause: "it holds most of their replicas".to_owned(),
        remedy: remedy.clone(),
    })
}

pub(crate) fn explain_missing_zones(nodes: &[NodeHealth], topology: &Topology) -> Option<Problem> {
    let nodes = Vec::from_iter(nodes.iter().filter(|node| node.zone.is_none()).map(|node| node.node));
    let cause = if topology.enforces_zones() {
        "they get no replicas, because the other nodes have zones"
    } else {
        "replicas are spread over zones only once every node has one"
    };
    (topology.zone_count() > 0 && !nodes.is_empty()).then(|| Problem {
        kind: ProblemKind::NodeWithoutZone,
        condition: Condition::Healthy,
        summary: format!("Nodes without a zone: {}", format_ids(&nodes)),
        cause: cause.to_owned(),
        remedy: "restart each with --zone".to_owned(),
    })
}
