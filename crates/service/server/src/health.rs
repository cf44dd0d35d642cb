//! Explains a cluster's condition from its map and the statuses of the workers that answered.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use kenvat_backup::archive::ArchiveHealth;
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeRecord, NodeState, Placement};
use kenvat_protocol::eras::ERA_VERSION_COUNT;
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::problem::{Alarm, ProblemKind, format_ids};
use kenvat_protocol::status::{Metric, ReplicaRole, ReplicaStatus, WorkerStatus};
use kenvat_protocol::topology::{MIN_ZONE_COUNT, Topology};
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use serde::Serialize;

use crate::{version_health, zone_health};

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Healthy,
    /// Serving, but with less redundancy than it should have, or with an alarm.
    Degraded,
    Unavailable,
}

#[derive(Debug, Serialize)]
pub struct ClusterHealth {
    /// The condition of the worst problem.
    pub condition: Condition,
    /// Without the [era](kenvat_protocol::eras), with which a JSON number would lose precision.
    pub map_version: u64,
    /// The active one.
    pub format_version: FormatVersion,
    /// The shards, including the control group, that have a replica that is not healthy.
    pub under_replicated_shard_count: usize,
    /// If it is empty, all zones lead.
    pub leader_zones: Vec<String>,
    pub nodes: Vec<NodeHealth>,
    /// Starts with the control group.
    pub shards: Vec<ShardHealth>,
    /// Worst first.
    pub problems: Vec<Problem>,
    /// What will become a problem unless the operator adds capacity.
    pub warnings: Vec<Problem>,
    /// Only while an archive is running.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveHealth>,
}

#[derive(Debug, Serialize)]
pub struct NodeHealth {
    pub node: NodeId,
    pub address: String,
    pub machine: String,
    pub zone: Option<String>,
    pub state: NodeState,
    pub leader_exclusion: Option<LeaderExclusion>,
    pub is_cordoned: bool,
    /// In microseconds since the Unix epoch.
    pub maintenance_end_us: Option<u64>,
    pub is_reachable: bool,
    /// The release of its executable, if a worker has answered.
    pub version: Option<String>,
    pub newest_format_version: Option<FormatVersion>,
    pub leader_count: usize,
    pub replica_count: usize,
    pub vat_count: u64,
    pub resident_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct ShardHealth {
    pub shard: ShardId,
    pub condition: Condition,
    pub leader: Option<WorkerId>,
    pub replicas: Vec<WorkerId>,
    /// The reachable voters that follow `leader` and have caught up, itself included.
    pub healthy_replica_count: usize,
    /// The zone that holds so many of `replicas` that its outage would stop the shard.
    pub critical_zone: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    /// `Healthy` for a reminder that needs no haste.
    pub condition: Condition,
    pub summary: String,
    pub cause: String,
    pub remedy: String,
}

/// Why a shard is not healthy. Shards with equal causes are reported together.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ShardCause {
    /// The replicas on the first nodes and those on the second hold different histories.
    Forked([BTreeSet<NodeId>; 2]),
    /// A restarted replica may not vote until these unreachable nodes have answered.
    RejoinBlocked(BTreeSet<NodeId>),
    /// The same, but a voter has an empty disk, for which the operator cannot vouch.
    EmptyDiskBlocked(BTreeSet<NodeId>),
    /// The replicas on these nodes may have made a quorum, and have lost their data.
    DisksLost(BTreeSet<NodeId>),
    /// The same, but the other voters are a quorum, as in a group of five.
    MinorityOfDisksLost(BTreeSet<NodeId>),
    /// With the number of replicas.
    QuorumLost(BTreeSet<NodeId>, usize),
    /// The group has only two voters, and one is on these unreachable nodes.
    RequiredVoterUnreachable(BTreeSet<NodeId>),
    /// These nodes are unreachable, but the remaining replica is one of only two voters, and so has every committed turn.
    OneVoterLeft(BTreeSet<NodeId>),
    /// Every reachable replica is rejoining, and has the reports that it can get.
    RejoinUnfinished,
    NoLeader,
    /// The leader runs no kernel.
    NotServing,
    ReplicasUnreachable(BTreeSet<NodeId>),
    /// No machine has taken the replicas of these nodes, which were declared lost.
    ReplicasRemoved(BTreeSet<NodeId>),
    CatchingUp,
    /// A change of address has put the replicas of these nodes on one machine.
    SharedMachine(BTreeSet<NodeId>),
}

impl Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl ClusterHealth {
    /// A worker with no entry in `statuses` counts as unreachable.
    pub fn diagnose(settings: &ClusterSettings, map: &ClusterMap, statuses: &[WorkerStatus]) -> Self {
        let workers: BTreeMap<WorkerId, &WorkerStatus> =
            statuses.iter().map(|status| (status.worker, status)).collect();
        let nodes: Vec<NodeHealth> = map.members().map(|record| summarize_node(record, map, &workers)).collect();
        let topology = Topology::new(map);
        let mut shards = Vec::new();
        let mut shards_by_cause: BTreeMap<(Condition, ShardCause), Vec<ShardId>> = BTreeMap::new();
        for (shard, placement) in map.shards() {
            let (health, cause) = diagnose_shard(shard, placement, map, &topology, &workers);
            if let Some(cause) = cause {
                shards_by_cause.entry((health.condition, cause)).or_default().push(shard);
            }
            shards.push(health);
        }

        let mut problems = Vec::from_iter((!map.is_formed()).then(|| explain_formation(settings, &nodes)));
        let has_control_group = shards.first().is_some_and(|shard| shard.condition != Condition::Unavailable);
        let unreachable_zones = zone_health::list_unreachable_zones(&nodes);
        let is_in_unreachable_zone =
            |node: &NodeHealth| node.zone.as_deref().is_some_and(|zone| unreachable_zones.contains_key(zone));
        problems
            .extend(unreachable_zones.iter().filter(|_| map.is_formed()).map(zone_health::explain_unreachable_zone));
        problems.extend(
            nodes
                .iter()
                .filter(|node| map.is_formed() && !node.is_reachable && !is_in_unreachable_zone(node))
                .map(|node| explain_unreachable_node(node, &nodes, has_control_group)),
        );
        problems.extend(
            shards_by_cause.iter().map(|((condition, cause), shards)| explain_shards(*condition, cause, shards)),
        );
        problems.extend(zone_health::explain_critical_zones(&shards, &topology));
        problems.extend(zone_health::explain_missing_zones(&nodes, &topology));
        problems.extend(explain_leader_exclusions(&nodes));
        problems.extend(explain_alarms(statuses));
        problems.extend(explain_join_token_rotation(statuses));
        problems.extend(version_health::explain_upgrade(map.formats, &nodes));
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.condition));
        let condition = problems.first().map_or(Condition::Healthy, |problem| problem.condition);
        let under_replicated_shard_count =
            shards.iter().filter(|shard| shard.healthy_replica_count < shard.replicas.len()).count();
        let map_version = map.version % ERA_VERSION_COUNT;
        let is_archiving = map.archive.as_ref().is_some_and(|settings| settings.is_running);
        let archive = is_archiving.then(|| ArchiveHealth::from_statuses(map, statuses));
        Self {
            condition,
            map_version,
            format_version: map.formats.active,
            under_replicated_shard_count,
            leader_zones: map.leader_zones.clone(),
            nodes,
            shards,
            problems,
            warnings: explain_warnings(statuses),
            archive,
        }
    }
}

fn summarize_node(record: &NodeRecord, map: &ClusterMap, workers: &BTreeMap<WorkerId, &WorkerStatus>) -> NodeHealth {
    let statuses: Vec<_> = record.workers().filter_map(|worker| workers.get(&worker)).collect();
    let led_shards = statuses.iter().flat_map(|status| &status.shards);
    NodeHealth {
        node: record.id,
        address: record.descriptor.address.clone(),
        machine: record.descriptor.get_machine().to_owned(),
        zone: Some(record.descriptor.zone.clone()).filter(|zone| !zone.is_empty()),
        state: record.state,
        leader_exclusion: statuses
            .iter()
            .filter_map(|status| status.leader_exclusion)
            .filter(|exclusion| !exclusion.is_requested())
            .max()
            .or_else(|| map.get_leader_exclusion(record.id)),
        is_cordoned: record.is_cordoned,
        maintenance_end_us: record.maintenance_end_us,
        is_reachable: statuses.len() == usize::from(record.descriptor.worker_count),
        version: statuses.first().map(|status| status.version.clone()),
        newest_format_version: statuses.first().map(|status| status.format_versions.newest),
        leader_count: led_shards.clone().count(),
        replica_count: statuses.iter().map(|status| status.replicas.len()).sum(),
        vat_count: led_shards.filter_map(|shard| shard.metrics.find_value(Metric::Vats)).sum(),
        resident_bytes: statuses
            .iter()
            .find_map(|status| status.metrics.find_value(Metric::ProcessResidentBytes))
            .unwrap_or(0),
    }
}

fn diagnose_shard(
    shard: ShardId,
    placement: &Placement,
    map: &ClusterMap,
    topology: &Topology,
    workers: &BTreeMap<WorkerId, &WorkerStatus>,
) -> (ShardHealth, Option<ShardCause>) {
    let find_replica = |worker| workers.get(&worker)?.replicas.iter().find(|replica| replica.shard == shard);
    let replicas: BTreeMap<WorkerId, &ReplicaStatus> =
        placement.members().filter_map(|worker| Some((worker, find_replica(worker)?))).collect();
    let is_following = |worker: &WorkerId, leader: WorkerId| {
        replicas.get(worker).is_some_and(|replica| {
            replica.leader == Some(leader) && matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower)
        })
    };
    // A deposed leader may not know it yet, so only one that a majority of its voters follows counts.
    let leadership = replicas.iter().find_map(|(&worker, replica)| {
        let follower_count = replica.voters.iter().filter(|voter| is_following(voter, worker)).count();
        (replica.role == ReplicaRole::Leader && 2 * follower_count > replica.voters.len()).then_some((worker, replica))
    });
    let leader = leadership.map(|(leader, _)| leader);
    let healthy_replicas = leadership.map_or_else(Vec::new, |(leader, replica)| {
        replica.list_current_voters().filter(|voter| is_following(voter, leader)).collect()
    });
    let healthy_replica_count = healthy_replicas.len();

    let is_unreachable = |worker: &WorkerId| !workers.contains_key(worker);
    let is_removed = |node: &NodeId| map.get_node(*node).is_some_and(|record| record.state == NodeState::Removed);
    let (removed_nodes, unreachable_nodes): (BTreeSet<_>, BTreeSet<_>) =
        placement.members().filter(is_unreachable).map(WorkerId::node).partition(is_removed);
    let awaited_peers = replicas.values().flat_map(|replica| replica.awaited_peers.iter().copied());
    let awaited_nodes: BTreeSet<_> = awaited_peers.filter(is_unreachable).map(WorkerId::node).collect();
    let empty_nodes: BTreeSet<_> =
        replicas.values().flat_map(|replica| &replica.empty_replicas).map(|id| id.node()).collect();
    // A demoted replica may not have received its demotion, so the longest log has the newest known membership.
    let newest_replica = replicas.values().max_by_key(|replica| replica.last_index);
    let required_voters =
        newest_replica.filter(|replica| replica.voters.len() == 2).map_or(&[][..], |replica| &replica.voters);
    let required_nodes = required_voters.iter().copied().filter(is_unreachable).map(WorkerId::node);
    let required_nodes: BTreeSet<_> = required_nodes.filter(|node| unreachable_nodes.contains(node)).collect();
    let has_kernel = |leader| workers[&leader].shards.iter().any(|status| status.shard == shard);
    let is_serving = leader.is_some_and(|leader| shard == ShardId::CONTROL || has_kernel(leader));
    // A log that was rolled back to before a move names a worker that has since erased its replica.
    let has_no_replica = |peer: &WorkerId| {
        !is_unreachable(peer) && find_replica(*peer).is_none() && placement.members().all(|member| member != *peer)
    };
    let is_rejoining = |replica: &&ReplicaStatus| {
        replica.role == ReplicaRole::Rejoining && replica.awaited_peers.iter().all(has_no_replica)
    };
    let is_intact = |voter: &&WorkerId| !is_unreachable(voter) && !empty_nodes.contains(&voter.node());
    let has_intact_quorum = newest_replica
        .is_some_and(|replica| 2 * replica.voters.iter().filter(is_intact).count() > replica.voters.len());
    // The control group refuses a declaration that would leave it one replica.
    let has_surviving_voter = shard != ShardId::CONTROL && required_voters.iter().any(|voter| is_intact(&voter));
    let is_empty_replica = |worker| replicas.get(worker).is_some_and(|replica| replica.last_index == 0);
    let can_resume = replicas.values().any(|replica| replica.last_index > 0 && !replica.awaited_peers.is_empty())
        && newest_replica.is_some_and(|replica| !replica.voters.iter().any(is_empty_replica));
    let fork = find_fork(shard, workers);
    let cause = match leader {
        _ if fork.is_some() => fork.map(ShardCause::Forked),
        Some(_) if !is_serving => Some(ShardCause::NotServing),
        None if !empty_nodes.is_empty() && has_intact_quorum => Some(ShardCause::MinorityOfDisksLost(empty_nodes)),
        None if !empty_nodes.is_empty() => Some(ShardCause::DisksLost(empty_nodes)),
        Some(_)
            if placement.is_initialized
                && placement.replicas.iter().all(|worker| healthy_replicas.contains(&worker)) =>
        {
            let nodes = BTreeSet::from_iter(map.list_colocated_replicas(placement).into_iter().map(WorkerId::node));
            (!nodes.is_empty()).then_some(ShardCause::SharedMachine(nodes))
        }
        None if !unreachable_nodes.is_empty()
            && unreachable_nodes.len() + removed_nodes.len() > placement.replicas.len() / 2 =>
        {
            Some(if has_surviving_voter {
                ShardCause::OneVoterLeft(unreachable_nodes)
            } else {
                ShardCause::QuorumLost(unreachable_nodes, placement.replicas.len())
            })
        }
        _ if !awaited_nodes.is_empty() && can_resume => Some(ShardCause::RejoinBlocked(awaited_nodes)),
        _ if !awaited_nodes.is_empty() => Some(ShardCause::EmptyDiskBlocked(awaited_nodes)),
        None if placement.is_initialized && replicas.len() > 1 && replicas.values().all(is_rejoining) => {
            Some(ShardCause::RejoinUnfinished)
        }
        _ if unreachable_nodes.is_empty() && placement.replicas.iter().any(|id| removed_nodes.contains(&id.node())) => {
            Some(ShardCause::ReplicasRemoved(removed_nodes))
        }
        None if !required_nodes.is_empty() => Some(ShardCause::RequiredVoterUnreachable(required_nodes)),
        None => Some(ShardCause::NoLeader),
        Some(_) if unreachable_nodes.is_empty() => Some(ShardCause::CatchingUp),
        Some(_) => Some(ShardCause::ReplicasUnreachable(unreachable_nodes)),
    };
    let condition = match (is_serving, &cause) {
        (false, _) => Condition::Unavailable,
        (_, Some(_)) => Condition::Degraded,
        (_, None) => Condition::Healthy,
    };
    let critical_replica = topology.list_replicas_in_critical_zone(&placement.replicas).pop();
    let critical_zone =
        critical_replica.and_then(|id| map.get_node(id.node())).map(|node| node.descriptor.zone.clone());
    let replicas = placement.replicas.clone();
    (ShardHealth { shard, condition, leader, replicas, healthy_replica_count, critical_zone }, cause)
}

/// A replica that was moved away, and has returned from an old disk, may be on one side.
fn find_fork(shard: ShardId, workers: &BTreeMap<WorkerId, &WorkerStatus>) -> Option<[BTreeSet<NodeId>; 2]> {
    let replicas = workers.values().flat_map(|status| status.replicas.iter().map(|replica| (status.worker, replica)));
    let forked_replicas = replicas.filter(|(_, replica)| replica.shard == shard && !replica.forked_peers.is_empty());
    let (_, replica) = forked_replicas.clone().max_by_key(|(_, replica)| replica.forked_peers.len())?;
    let allies = forked_replicas.clone().filter(|(_, ally)| ally.forked_peers == replica.forked_peers);
    let opponents = forked_replicas.filter(|(opponent, _)| replica.forked_peers.contains(opponent));
    let own_side =
        opponents.flat_map(|(_, opponent)| opponent.forked_peers.iter().copied()).chain(allies.map(|(ally, _)| ally));
    let mut sides: [BTreeSet<NodeId>; 2] =
        [own_side.map(|id| id.node()).collect(), replica.forked_peers.iter().map(|id| id.node()).collect()];
    sides.sort();
    Some(sides)
}

fn explain_shards(condition: Condition, cause: &ShardCause, shards: &[ShardId]) -> Problem {
    let kind =
        if matches!(cause, ShardCause::Forked(_)) { ProblemKind::ForkedShard } else { ProblemKind::UnhealthyShard };
    let (cause, remedy) = match cause {
        ShardCause::Forked([first_nodes, second_nodes]) => (
            format!(
                "nodes {} hold another history than nodes {}, as after a rollback of several disks; either side may have \
                 confirmed turns that the other lacks",
                format_ids(first_nodes),
                format_ids(second_nodes)
            ),
            "copy the data directories of both sides; to give up the side of a single node, start that node with an empty \
             data directory; otherwise stop all nodes and run `kenvat backup salvage`"
                .to_owned(),
        ),
        ShardCause::RejoinBlocked(nodes) => (
            format!("a restarted replica cannot rule out that only node {} has the newest turns", format_ids(nodes)),
            format!(
                "{}; if it will return later, and no running node's disk was rolled back, run \
                 `kenvat cluster resume-without {} --yes --join-token-file FILE`",
                format_awaited_node_remedy(nodes),
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
            ),
        ),
        ShardCause::EmptyDiskBlocked(nodes) => (
            format!("an empty replica cannot rule out that only node {} has the newest turns", format_ids(nodes)),
            format_awaited_node_remedy(nodes),
        ),
        ShardCause::OneVoterLeft(nodes) => (
            format!("nodes {} are unreachable, and the remaining replica is one of only two voters", format_ids(nodes)),
            format!(
                "start those nodes; if their disks are gone for good, add nodes to replace them, and run \
                 `kenvat cluster declare-lost {} --yes --join-token-file FILE`",
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
            ),
        ),
        ShardCause::RequiredVoterUnreachable(nodes) => (
            format!("the unreachable node {} is one of only two voters, and a commit needs both", format_ids(nodes)),
            format_awaited_node_remedy(nodes),
        ),
        ShardCause::MinorityOfDisksLost(nodes) => (
            format!("nodes {} have lost their data, and a rejoin tolerates only one empty disk", format_ids(nodes)),
            format!(
                "start those nodes with their intact data directories, which may not be mounted; if the disks are gone for \
                 good, and this is the only shard that waits, stop those nodes, run `kenvat cluster declare-lost {} --yes \
                 --join-token-file FILE`, and start them with empty directories",
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
            ),
        ),
        ShardCause::DisksLost(nodes) => (
            format!("nodes {} have lost their data, and only their disks may have the newest turns", format_ids(nodes)),
            "start those nodes with their intact data directories, which may not be mounted; if the disks are gone for \
             good, restore a backup, or stop all nodes and run `kenvat backup salvage`"
                .to_owned(),
        ),
        ShardCause::QuorumLost(nodes, replica_count) => (
            format!("a commit needs {} of {replica_count} replicas, and nodes {} are unreachable", replica_count / 2 + 1, format_ids(nodes)),
            "start those nodes with `kenvat node`, or repair the network; if two of a shard's disks are gone for good, restore a \
             backup, or stop all nodes and run `kenvat backup salvage`"
                .to_owned(),
        ),
        ShardCause::RejoinUnfinished => (
            "no replica has finished its rejoin, and none waits for another replica".to_owned(),
            "run `kenvat status --wait`; if it persists and disks were rolled back, start the shard's nodes with their \
             newest data directories, or stop all nodes and run `kenvat backup salvage`"
                .to_owned(),
        ),
        ShardCause::NoLeader => (
            "the replicas have not elected a leader".to_owned(),
            "run `kenvat status --wait`; if it persists, check that the nodes can reach each other's addresses"
                .to_owned(),
        ),
        ShardCause::NotServing => (
            "the leader has not started the shard".to_owned(),
            "resolve the other problems, or run `kenvat status --wait`".to_owned(),
        ),
        ShardCause::ReplicasUnreachable(nodes) => (
            format!("a replica is on the unreachable node {}", format_ids(nodes)),
            "start that node; otherwise the cluster rebuilds the replica, given a spare machine with room".to_owned(),
        ),
        ShardCause::ReplicasRemoved(nodes) => (
            format!("a replica was on node {}, which is removed", format_ids(nodes)),
            "run `kenvat status --wait`; if no machine is spare, start a node with an empty data directory".to_owned(),
        ),
        ShardCause::CatchingUp => ("a replica is catching up".to_owned(), "run `kenvat status --wait`".to_owned()),
        ShardCause::SharedMachine(nodes) => (
            format!("the replicas on nodes {} share a machine, whose loss could lose turns", format_ids(nodes)),
            "start any stopped node, and run `kenvat status --wait`; if no machine is spare, add one, or restart one of \
             those nodes on another host or with its true --machine"
                .to_owned(),
        ),
    };
    Problem { kind, condition, summary: format!("Shards {condition}: {}", format_shards(shards)), cause, remedy }
}

pub(crate) fn format_shards(shards: &[ShardId]) -> String {
    format_ids(shards.iter().map(|&id| if id == ShardId::CONTROL { "0 (control)".to_owned() } else { id.to_string() }))
}

/// A node outside the leader zones is no problem, since it is meant to stay there.
fn explain_leader_exclusions(nodes: &[NodeHealth]) -> impl Iterator<Item = Problem> {
    let mut nodes_by_exclusion = BTreeMap::<LeaderExclusion, Vec<NodeId>>::new();
    for node in nodes {
        if let Some(exclusion) =
            node.leader_exclusion.filter(|&exclusion| exclusion != LeaderExclusion::OutsideLeaderZones)
        {
            nodes_by_exclusion.entry(exclusion).or_default().push(node.node);
        }
    }
    nodes_by_exclusion.into_iter().map(|(exclusion, nodes)| {
        // The node keeps its replicas, and an exclusion that nobody has requested ends by itself.
        let kind = if exclusion.is_requested() { ProblemKind::RequestedExclusion } else { ProblemKind::ExcludedLeader };
        let condition = Condition::Healthy;
        let summary = format!("Node {} leads no shard that another node can lead", format_ids(nodes));
        Problem { kind, condition, summary, cause: exclusion.to_string(), remedy: exclusion.get_remedy().to_owned() }
    })
}

fn format_awaited_node_remedy(nodes: &BTreeSet<NodeId>) -> String {
    let commands =
        nodes.iter().map(|node| format!("`kenvat cluster declare-lost {node} --yes --join-token-file FILE`"));
    format!("start that node; if its disk is gone for good, run {}", format_ids(commands))
}

fn explain_formation(settings: &ClusterSettings, nodes: &[NodeHealth]) -> Problem {
    let machine_count = nodes.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len();
    let command = if settings.restore.is_some() { "kenvat restore" } else { "kenvat cluster form" };
    Problem {
        kind: ProblemKind::NotFormed,
        condition: Condition::Unavailable,
        summary: "The cluster has no shards yet".to_owned(),
        cause: format!(
            "{} of {} nodes have joined, on {machine_count} of at least 3 machines",
            nodes.len(),
            settings.initial_node_count
        ),
        remedy: format!(
            "for a new cluster, start all nodes and run `{command}`; if it was formed before, only start its other nodes"
        ),
    }
}

fn explain_unreachable_node(
    NodeHealth { node, address, .. }: &NodeHealth,
    nodes: &[NodeHealth],
    has_control_group: bool,
) -> Problem {
    let other_nodes = nodes.iter().filter(|other| other.node != *node && other.state == NodeState::Active);
    let count_zones = |nodes: &mut dyn Iterator<Item = &NodeHealth>| {
        BTreeSet::from_iter(nodes.map(|node| &node.zone)).len().min(MIN_ZONE_COUNT)
    };
    let keeps_zones =
        count_zones(&mut other_nodes.clone()) == MIN_ZONE_COUNT || count_zones(&mut nodes.iter()) < MIN_ZONE_COUNT;
    let can_drain = keeps_zones
        && BTreeSet::from_iter(other_nodes.map(|other| &other.machine)).len() >= kenvat_control::REPLICA_COUNT;
    let precondition = if can_drain { "" } else { "first add a node to replace it, and then " };
    let control_note = if has_control_group { "" } else { ", which wait until shard 0 (control) is available" };
    Problem {
        kind: ProblemKind::UnreachableNode,
        condition: Condition::Degraded,
        summary: format!("Node {node} is unreachable"),
        cause: format!("{address} gave no status in time"),
        remedy: format!(
            "if its process still runs, resume it, repair its network, or kill it; if it has ended, start it with \
             `kenvat node`; to retire it, {precondition}run `kenvat cluster drain {node}` and `kenvat cluster remove {node}`\
             {control_note}"
        ),
    }
}

/// Several workers may report one problem, each with its own figures in the cause. The first is kept. One worker's
/// alarms with equal summaries are distinct problems.
fn explain_alarms(statuses: &[WorkerStatus]) -> Vec<Problem> {
    let (mut reporters, mut problems) = (BTreeMap::new(), Vec::new());
    for status in statuses {
        for alarm in status.alarms.iter().chain(status.shards.iter().flat_map(|shard| &shard.alarms)) {
            // `explain_shards` reports these with their causes.
            if matches!(alarm.kind, ProblemKind::UnhealthyShard | ProblemKind::ForkedShard) {
                continue;
            }
            if *reporters.entry(&alarm.summary).or_insert(status.worker) == status.worker {
                let Alarm { kind, summary, cause, remedy } = alarm.clone();
                problems.push(Problem { kind, condition: Condition::Degraded, summary, cause, remedy });
            }
        }
    }
    problems.sort_by_key(|problem| problem.kind);
    problems
}

/// The workers of a node repeat its warnings.
fn explain_warnings(statuses: &[WorkerStatus]) -> Vec<Problem> {
    let mut summaries = BTreeSet::new();
    let warnings = statuses.iter().flat_map(|status| &status.warnings);
    let warnings = warnings.filter(|warning| summaries.insert(&warning.summary)).cloned();
    let mut problems = Vec::from_iter(warnings.map(|Alarm { kind, summary, cause, remedy }| Problem {
        kind,
        condition: Condition::Healthy,
        summary,
        cause,
        remedy,
    }));
    problems.sort_by_key(|problem| problem.kind);
    problems
}

fn explain_join_token_rotation(statuses: &[WorkerStatus]) -> Option<Problem> {
    let rotating_statuses = statuses.iter().filter(|status| status.is_rotating_join_token);
    let nodes: BTreeSet<NodeId> = rotating_statuses.map(|status| status.worker.node()).collect();
    (!nodes.is_empty()).then(|| Problem {
        kind: ProblemKind::JoinTokenRotation,
        condition: Condition::Healthy,
        summary: format!("{} nodes run with a transitional join token: {}", nodes.len(), format_ids(&nodes)),
        cause: "they still accept the previous join token".to_owned(),
        remedy:
            "once every node has run with it and every client has the new ca.pem, restart each with the new join-token"
                .to_owned(),
    })
}
