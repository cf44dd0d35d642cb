//! The two-dimensional grid over which a large cluster routes messages.
//!
//! A worker has links to its row and its column, and reaches any other worker through either of two corners.

use kenvat_protocol::cluster::get_grid_width;
use kenvat_protocol::{HashMap, WorkerId};

/// One worker's view of the grid. A small cluster is a single row.
#[derive(Default)]
pub(crate) struct Grid {
    row: Vec<WorkerId>,
    column: Vec<WorkerId>,
    /// The preferred and the alternative relay for each worker that is not a neighbour.
    relays: HashMap<WorkerId, [WorkerId; 2]>,
}

impl Grid {
    pub fn new(own_id: WorkerId, workers: &[WorkerId], max_direct_workers: usize) -> Self {
        let mut grid = Self::default();
        let Some(own_index) = workers.iter().position(|&worker| worker == own_id) else { return grid };
        let width = if workers.len() <= max_direct_workers { workers.len() } else { get_grid_width(workers.len()) };
        let (own_row, own_column) = (own_index / width, own_index % width);
        for (index, &worker) in workers.iter().enumerate().filter(|&(index, _)| index != own_index) {
            let (row, column) = (index / width, index % width);
            if row == own_row {
                grid.row.push(worker);
            } else if column == own_column {
                grid.column.push(worker);
            } else {
                let (in_row, in_column) =
                    (workers.get(own_row * width + column), workers.get(row * width + own_column));
                let relays = [in_row.or(in_column), in_column.or(in_row)];
                grid.relays.insert(worker, relays.map(|relay| *relay.expect("only the last row is incomplete")));
            }
        }
        grid
    }

    pub fn has_relays(&self) -> bool {
        !self.relays.is_empty()
    }

    pub fn neighbours(&self) -> impl Iterator<Item = WorkerId> + Clone {
        self.row.iter().chain(&self.column).copied()
    }

    /// Returns the neighbours to which a broadcast by neighbour `origin` is passed on.
    pub fn get_crossing_neighbours(&self, origin: WorkerId) -> &[WorkerId] {
        if self.column.contains(&origin) { &self.row } else { &self.column }
    }

    /// Returns the preferred and the alternative first hop towards `destination`.
    pub fn get_next_hops(&self, destination: WorkerId) -> [WorkerId; 2] {
        self.relays.get(&destination).copied().unwrap_or([destination; 2])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn build_grids(worker_count: u32) -> Vec<Grid> {
        let workers: Vec<_> = (0..worker_count).map(WorkerId).collect();
        workers.iter().map(|&worker| Grid::new(worker, &workers, 4)).collect()
    }

    #[test]
    fn reaches_every_worker_in_two_hops_over_few_links() {
        for worker_count in [3, 5, 7, 16, 17, 200] {
            let grids = build_grids(worker_count);
            for (source, grid) in (0..).zip(&grids) {
                assert!(grid.neighbours().count() <= 2 * worker_count.isqrt() as usize);
                for destination in (0..worker_count).filter(|&index| index != source).map(WorkerId) {
                    for hop in grid.get_next_hops(destination) {
                        assert!(grid.neighbours().any(|neighbour| neighbour == hop));
                        assert_eq!(grids[hop.0 as usize].get_next_hops(destination), [destination; 2]);
                    }
                }
            }
        }
    }

    #[test]
    fn broadcasts_to_every_worker() {
        for worker_count in [3, 5, 7, 16, 17, 200] {
            let grids = build_grids(worker_count);
            for (origin, grid) in (0..).map(WorkerId).zip(&grids) {
                let mut reached: BTreeSet<_> = grid.neighbours().collect();
                for neighbour in grid.neighbours() {
                    reached.extend(grids[neighbour.0 as usize].get_crossing_neighbours(origin));
                }
                assert_eq!(reached.len() as u32, worker_count - 1);
            }
        }
    }
}
