//! Whether a worker has caught up, and whether a load balancer should send it clients.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_protocol::ShardId;
use kenvat_protocol::status::{ReplicaRole, ReplicaStatus};

use super::{ISOLATION_TIMEOUT, Worker};

/// Longer than an election, and shorter than the time for which a node stays ready after its last positive sample.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(1);

impl Worker {
    /// Returns whether all of this worker's replicas have caught up, and its disk completes their writes.
    pub fn is_ready(&self) -> bool {
        self.has_caught_up() && !self.replicator.has_overdue_write()
    }

    /// Like [`Self::is_ready`], but ignores the shards that wait for other nodes, unless all of this worker's do. Its clients
    /// can use every other shard, and no other node would serve them better.
    pub fn can_serve_clients(&self) -> bool {
        let waiting_shards = self.replicator.list_waiting_shards(MIN_WAIT_DURATION, self.clock.now);
        self.has_caught_up_except(&waiting_shards) && !self.replicator.has_overdue_write()
    }

    pub(super) fn has_caught_up(&self) -> bool {
        self.has_caught_up_except(&BTreeSet::new())
    }

    /// Returns whether the cluster is formed, and each replica of another shard than `ignored_shards` is a voter that has caught
    /// up with its leader. A worker without any replica must be in contact with another node.
    fn has_caught_up_except(&self, ignored_shards: &BTreeSet<ShardId>) -> bool {
        let mut replicas = self.replicator.get_status();
        // An outgoing replica may already have been dropped by its group. Until it has rejoined, it may be a missing voter.
        replicas.retain(|replica| {
            let placement = self.cluster_map().get_placement(replica.shard);
            !ignored_shards.contains(&replica.shard)
                && (replica.role == ReplicaRole::Rejoining
                    || placement.is_some_and(|placement| placement.replicas.contains(&self.id)))
        });
        self.cluster_map().is_formed()
            && !self.fenced_nodes.contains(&self.id.node())
            && !self.leads_uninitialized_shard()
            && (!replicas.is_empty() || ignored_shards.is_empty() && self.has_peer_answer_within(ISOLATION_TIMEOUT))
            && replicas.iter().all(|replica| {
                let is_voter = matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower);
                !replica.is_behind && (is_voter || self.is_spare_learner(replica))
            })
    }

    /// Returns whether the failure domain of this worker has another voter. While a further domain is down, the leader does not
    /// promote `replica`, because this one would hold a quorum.
    fn is_spare_learner(&self, replica: &ReplicaStatus) -> bool {
        let get_domain = |worker| self.replicator.topology().get_failure_domain(worker);
        replica.role == ReplicaRole::Learner
            && replica.voters.iter().any(|&voter| get_domain(voter) == get_domain(self.id))
    }
}
