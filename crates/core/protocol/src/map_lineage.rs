//! Tells apart the cluster maps of two histories, which a rollback of the control group's disks gives the same versions.
//! See `journal/forks.md`.

use serde::{Deserialize, Serialize};

/// A version from before this many leaderships is presumed to be of the same history.
const MAX_LEADERSHIP_COUNT: usize = 1024;

/// Identifies one map among those of all histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapPosition {
    pub version: u64,
    /// The random id of the control leadership that wrote it. It is 0 for the founder, and for releases before 0.4.0.
    pub leadership_id: u32,
}

/// The first version of each leadership of the control group, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapLineage(Vec<MapPosition>);

impl MapLineage {
    /// A leadership that has written no version yet is replaced.
    pub fn add_leadership(&mut self, first: MapPosition) {
        self.0.retain(|earlier| earlier.version < first.version);
        if self.0.len() == MAX_LEADERSHIP_COUNT {
            self.0.remove(0);
        }
        self.0.push(first);
    }

    pub fn get_position(&self, version: u64) -> MapPosition {
        let leadership = self.0.iter().rfind(|first| first.version <= version);
        MapPosition { version, leadership_id: leadership.map_or(0, |first| first.leadership_id) }
    }

    /// Returns false if another leadership has written the version of `position` in this history.
    pub fn agrees_with(&self, position: MapPosition) -> bool {
        let is_forgotten = self.0.len() == MAX_LEADERSHIP_COUNT && position.version < self.0[0].version;
        is_forgotten || self.get_position(position.version) == position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position(version: u64, leadership_id: u32) -> MapPosition {
        MapPosition { version, leadership_id }
    }

    #[test]
    fn agrees_only_with_the_leadership_that_wrote_a_version() {
        let mut lineage = MapLineage::default();
        lineage.add_leadership(create_position(10, 7));
        lineage.add_leadership(create_position(20, 8));
        for (version, id, is_expected) in
            [(9, 0, true), (9, 5, false), (10, 0, false), (19, 7, true), (20, 7, false), (25, 8, true)]
        {
            assert_eq!(lineage.agrees_with(create_position(version, id)), is_expected, "version {version}, id {id}");
        }
    }

    #[test]
    fn presumes_a_forgotten_version_to_agree() {
        let mut lineage = MapLineage::default();
        (1..=2000).for_each(|id| lineage.add_leadership(create_position(id.into(), id)));
        assert!(lineage.agrees_with(create_position(976, 976)));
        assert!(!lineage.agrees_with(create_position(977, 1)));
    }
}
