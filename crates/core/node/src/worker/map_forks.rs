//! Keeps the cluster map of an abandoned history from spreading. A worker adopts a peer's map only if it continues its own, and
//! any other only from the control group, which sides with most of the nodes. See `journal/forks.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::cluster::{ClusterMap, Placement};
use kenvat_protocol::eras::ERA_VERSION_COUNT;
use kenvat_protocol::map_lineage::MapPosition;
use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::replica_storage::{ReplicaStorage, WriteSequence};
use kenvat_protocol::{ShardId, Timestamp, WorkerId};

use super::Worker;

/// A refused map is not fetched again for this long, so that its holder does not keep a worker from fetching other maps.
const REFUSAL_BACKOFF: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct MapForks {
    /// The version that was last refused from each peer, and when.
    refusals: BTreeMap<WorkerId, (u64, Timestamp)>,
    refused_correction: Option<RefusedCorrection>,
}

struct RefusedCorrection {
    /// That of the own map. The refusal ends with it.
    position: MapPosition,
    reason: String,
    /// The replicas, in the control group's map, of the shards that lack a move which the own map shows as complete.
    rolled_back_replicas: Vec<(ShardId, WorkerId)>,
}

impl MapForks {
    pub fn was_refused(&self, peer: WorkerId, version: u64, now: Timestamp) -> bool {
        self.refusals.get(&peer).is_some_and(|&(refused, time)| refused == version && now < time + REFUSAL_BACKOFF)
    }
}

/// Returns whether `map` is a later version of the history of `known_map`.
pub(super) fn continues_map(map: &ClusterMap, known_map: &ClusterMap) -> bool {
    map.version > known_map.version && map.includes(known_map.position()) && !revives_token(map, known_map)
}

/// The maps of releases before 0.4.0 have no lineage. Within one history, only a new era has ever lowered the generation.
fn revives_token(map: &ClusterMap, known_map: &ClusterMap) -> bool {
    let get_token_order = |map: &ClusterMap| (map.version / ERA_VERSION_COUNT, map.admin_token.generation);
    get_token_order(map) < get_token_order(known_map)
}

/// Returns whether the group of `shard` in the history of `map` has never completed the move that `known_map` shows.
fn lacks_move(shard: ShardId, map: &ClusterMap, known_map: &ClusterMap) -> bool {
    let (Some(placement), Some(known)) = (map.get_placement(shard), known_map.get_placement(shard)) else {
        return false;
    };
    let is_same_target = (placement.version, &placement.replicas) == (known.version, &known.replicas);
    let has_other_target = placement.version == known.version && known.reached_version == known.version;
    let is_behind = placement.reached_version < known.reached_version;
    !is_same_target && (is_behind || has_other_target || is_move_abandoned(map, known_map, known))
}

/// Returns whether the last completed move of `known`, a placement of `known_map`, was decided after the history of `map` branched off.
fn is_move_abandoned(map: &ClusterMap, known_map: &ClusterMap, known: &Placement) -> bool {
    let position = known_map.lineage.get_position(known.reached_version);
    position.leadership_id != 0 && !map.lineage.agrees_with(position)
}

impl Worker {
    pub(super) fn handle_peer_map(&mut self, peer: WorkerId, map: ClusterMap) {
        if continues_map(&map, self.cluster_map()) {
            self.replace_map(map);
        } else if !self.cluster_map().includes(map.position()) {
            let (version, now) = (map.version, self.clock.now);
            if self.map_forks.refusals.insert(peer, (version, now)).is_none_or(|(refused, _)| refused != version) {
                tracing::error!(worker = %self.id, %peer, version, "ignoring a cluster map that contradicts this worker's");
            }
            self.control_leader.iter_mut().for_each(|leader| leader.adopt_majority_map(&map, now));
        }
    }

    pub(super) fn handle_map_correction(&mut self, replaced: MapPosition, map: ClusterMap) {
        if self.cluster_map().position() == replaced && map.version > replaced.version {
            self.install_confirmed_map(map);
        }
    }

    /// Adopts a `map` that the control group has just committed, unless the current one has something that must not be lost.
    pub(super) fn install_confirmed_map(&mut self, map: ClusterMap) -> Option<WriteSequence> {
        if continues_map(&map, self.cluster_map()) {
            return self.replace_map(map);
        }
        let dropped_shards = (map.shard_count() + 1..=self.cluster_map().shard_count()).map(ShardId);
        // The drained node of a move has erased its replicas, so its map may be the only evidence of the later turns.
        let is_rolled_back = |&(shard, _): &(ShardId, &Placement)| {
            shard != ShardId::CONTROL && lacks_move(shard, &map, self.cluster_map())
        };
        let rolled_back_replicas: Vec<_> = (map.shards().filter(is_rolled_back))
            .flat_map(|(shard, placement)| placement.members().map(move |member| (shard, member)))
            .collect();
        // Only this map could tell a salvage of such a shard.
        let reason = match dropped_shards.clone().find(|&shard| self.storage.get_replica(shard).last.index > 0) {
            Some(shard) => format!("it has turns of shard {shard}, which the control group does not know"),
            None if revives_token(&map, self.cluster_map()) => "it has a newer administrator token".to_owned(),
            None if map.members().any(|node| self.is_removed(node.id)) => "it has removed a member".to_owned(),
            None if !rolled_back_replicas.is_empty() => {
                format!("it shows a move of shard {} that the control group does not know", rolled_back_replicas[0].0)
            }
            None => {
                tracing::warn!(worker = %self.id, version = map.version, "replacing a cluster map that the control group contradicts");
                dropped_shards.for_each(|shard| self.replicator.remove_replica(shard, &mut self.storage));
                return self.replace_map(map);
            }
        };
        let position = self.cluster_map().position();
        self.map_forks.refused_correction = Some(RefusedCorrection { position, reason, rolled_back_replicas });
        None
    }

    /// Must be called at every tick. Those replicas continue when this worker's directory is erased, as after any fork.
    pub(super) fn stop_rolled_back_replicas(&mut self) {
        let map = self.router.map();
        self.map_forks.refused_correction.take_if(|refusal| refusal.position != map.position());
        for &(shard, peer) in self.map_forks.refused_correction.iter().flat_map(|refusal| &refusal.rolled_back_replicas)
        {
            if peer != self.id {
                self.replicator.report_fork(shard, peer, &self.storage);
            }
        }
    }

    pub(super) fn explain_map_fork(&self) -> Option<Alarm> {
        let (node, forks) = (self.id.node(), &self.map_forks);
        let remedy = "copy the data directories; to give up the history of a single node, start it with an empty data \
                      directory; otherwise stop all nodes and run `kenvat backup salvage`";
        let position = self.cluster_map().position();
        let cause = match forks.refused_correction.as_ref().filter(|refusal| refusal.position == position) {
            Some(RefusedCorrection { reason, .. }) => format!("several disks were rolled back, and {reason}"),
            None => {
                let is_current = |&(version, time): &(u64, Timestamp)| {
                    version > position.version && self.clock.now < time + 2 * REFUSAL_BACKOFF
                };
                let (peer, _) = forks.refusals.iter().find(|(_, refusal)| is_current(refusal))?;
                format!(
                    "several disks were rolled back, and the control group has not chosen between it and node {}",
                    peer.node()
                )
            }
        };
        let summary = format!("Node {node} has a cluster map that contradicts another node's");
        Some(Alarm::new(ProblemKind::ForkedMap, summary, cause, remedy))
    }
}
