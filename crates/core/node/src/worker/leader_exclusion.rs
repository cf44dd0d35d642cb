//! Why this worker should lead no shard. The control leader reads it from the reports, and reorders the placements.

use kenvat_protocol::leadership::LeaderExclusion;

use super::Worker;

impl Worker {
    pub(super) fn get_leader_exclusion(&self) -> Option<LeaderExclusion> {
        self.liveness.diagnosis.or_else(|| self.cluster_map().get_leader_exclusion(self.id.node()))
    }
}
