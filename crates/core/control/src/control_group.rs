//! Gives the control group five replicas while the cluster has room for them, and otherwise three.

use std::collections::BTreeSet;

use kenvat_protocol::{NodeId, ShardId, WorkerId};

use crate::balancing::Balancer;
use crate::{CONTROL_REPLICA_COUNT, REPLICA_COUNT, placement};

impl Balancer<'_> {
    /// Call it before the replicas on `evacuated_nodes` are moved.
    pub fn resize_control_group(&mut self, evacuated_nodes: &BTreeSet<NodeId>) {
        let (Some(placement), Some(condition)) = (self.map.placements.first(), self.conditions.first()) else { return };
        let (workers, topology) = (&self.occupancy.workers, &self.occupancy.topology);
        let is_kept = |worker: &WorkerId| !evacuated_nodes.contains(&worker.node());
        let kept_replicas = placement.replicas.iter().copied().filter(is_kept);
        let mut spare_workers =
            Vec::from_iter(workers.keys().copied().filter(|&id| self.has_room(id, ShardId::CONTROL)));
        spare_workers.sort_by_cached_key(|&id| (self.is_hot(id), workers[&id].shards.len(), id));
        let candidates = kept_replicas.chain(spare_workers);
        let five_replicas = placement::select_replicas(topology, candidates.clone(), CONTROL_REPLICA_COUNT);

        // A silent node may be about to change its address or zone, and a replica that is still catching up is no substitute.
        let is_steady = condition.is_settled && placement.replicas.iter().all(|id| workers.contains_key(id));
        let needs_repair =
            !placement.replicas.iter().all(is_kept) || is_steady && self.find_colocated_follower(placement).is_some();
        let replicas = match (placement.replicas.len(), five_replicas) {
            (REPLICA_COUNT, Some(replicas)) if is_steady && replicas.starts_with(&placement.replicas) => replicas,
            (CONTROL_REPLICA_COUNT, None) if condition.leader.is_some() && needs_repair => {
                let (responsive, silent): (Vec<_>, Vec<_>) = candidates.partition(|id| workers.contains_key(id));
                // A drained replica without a successor is better than a failed one.
                let (drained, failed): (Vec<_>, Vec<_>) = (placement.replicas.iter().copied())
                    .filter(|id| !is_kept(id))
                    .partition(|&id| self.occupancy.is_responsive(id));
                let drained = drained.into_iter().filter(|_| !failed.is_empty());
                let candidates = responsive.into_iter().chain(silent).chain(drained);
                let Some(replicas) = placement::select_replicas(topology, candidates, REPLICA_COUNT) else { return };
                replicas
            }
            _ => return,
        };
        tracing::info!(?replicas, "resizing the control group");
        let placement = &mut self.map.placements[0];
        placement.outgoing = placement.members().filter(|member| !replicas.contains(member)).collect();
        placement.replicas = replicas;
        placement.version += 1;
        self.conditions[0].unsettle();
    }
}
