//! Decides between two histories of the cluster map. Either the control group's disks were rolled back and the other nodes have
//! the current map, or a directory has returned from before a rollback of all. The side with most of the nodes wins.
//! See `journal/forks.md`.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::map_lineage::MapPosition;

/// What the control leader does about workers whose maps contradict its own.
#[derive(Debug, PartialEq, Eq)]
pub enum ForkResolution {
    /// Once its next map has committed, it tells each of these workers to replace the map at that position.
    Correct(Vec<(WorkerId, MapPosition)>),
    /// It fetches this worker's map, and offers that to [`crate::Controller::adopt_majority_map`].
    FetchMap(WorkerId),
}

/// The position of each worker's map, as it has last reported it.
#[derive(Default)]
pub(crate) struct MapReports {
    positions: BTreeMap<WorkerId, MapPosition>,
    /// The workers whose last report has a contradicting position, and has not been acted on.
    forked_workers: BTreeSet<WorkerId>,
}

impl MapReports {
    pub fn handle_report(&mut self, worker: WorkerId, position: MapPosition, map: &ClusterMap) {
        self.positions.insert(worker, position);
        if map.lineage.agrees_with(position) {
            self.forked_workers.remove(&worker);
        } else {
            self.forked_workers.insert(worker);
        }
    }

    /// A node counts for `map` only once it has a version of the current leadership, which no other history has.
    pub fn take_resolution(&mut self, map: &ClusterMap, leadership_id: u32) -> Option<ForkResolution> {
        let workers = std::mem::take(&mut self.forked_workers);
        let newest_worker = *workers.iter().max_by_key(|worker| self.positions[worker].version)?;
        Some(if self.has_majority(map, |position| position.leadership_id == leadership_id) {
            ForkResolution::Correct(workers.into_iter().map(|worker| (worker, self.positions[&worker])).collect())
        } else {
            ForkResolution::FetchMap(newest_worker)
        })
    }

    /// Returns whether most nodes have a version of `other_map` that contradicts `map`.
    pub fn prefers_other_map(&self, map: &ClusterMap, other_map: &ClusterMap) -> bool {
        self.has_majority(map, |position| !map.lineage.agrees_with(position) && other_map.includes(position))
    }

    fn has_majority(&self, map: &ClusterMap, is_counted: impl Fn(MapPosition) -> bool) -> bool {
        let has_position = |worker| self.positions.get(&worker).is_some_and(|&position| is_counted(position));
        2 * map.members().filter(|node| node.workers().any(has_position)).count() > map.members().count()
    }
}
