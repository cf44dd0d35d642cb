//! Decides when the files of discarded replicas are no longer needed.

use std::time::Duration;

use kenvat_protocol::cluster::NodeState;

use super::Worker;

/// A worker that lost its log starts with an older map, which may lack some of its replicas. This is the time for which
/// it must stay ready, and so in contact with peers whose frames announce any newer map.
const RELEASE_DELAY: Duration = Duration::from_secs(5);

impl Worker {
    pub(super) fn release_rebuilt_files(&mut self) {
        // A failing disk never has its replicas for the whole delay.
        if self.storage.has_kept_files()
            && self.storage.is_disk_failing()
            && self.replicator.has_sources_for_all_replicas()
        {
            self.storage.release_kept_files();
        }
        if !self.storage.has_kept_files() || !self.has_rebuilt_replicas() && !self.needs_space_for_copies() {
            self.rebuilt_since = None;
        } else if self.clock.now - *self.rebuilt_since.get_or_insert(self.clock.now) >= RELEASE_DELAY {
            self.storage.release_kept_files();
        }
    }

    /// Returns whether the kept files may leave no room for replicas that two other disks hold.
    fn needs_space_for_copies(&self) -> bool {
        (self.storage.was_disk_full_recently()
            || self.disk_reports.get_spare_bytes(self.id) == Some(0)
            || !self.replicator.list_refused_shards().is_empty())
            && self.replicator.has_sources_for_all_replicas()
    }

    fn has_rebuilt_replicas(&self) -> bool {
        let map = self.cluster_map();
        let is_active = map.get_node(self.id.node()).is_some_and(|node| node.state == NodeState::Active);
        // Without a replica, readiness does not prove any contact with a peer.
        let is_unplaced = is_active && map.placements.iter().all(|shard| !shard.replicas.contains(&self.id));
        self.has_caught_up() && !(is_unplaced && self.storage.has_unreadable_log())
    }
}
