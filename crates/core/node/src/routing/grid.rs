//! The two-dimensional grid over which a large cluster routes messages.
//!
//! A worker has links to its row and its column, and reaches any other worker through either of two corners.

use kenvat_protocol::cluster::get_grid_width;
use kenvat_protocol::{HashMap, HashSet, WorkerId};

/// One worker's view of the grid. A small cluster is a single row.
#[derive(Default)]
pub(crate) struct Grid {
    row: Vec<WorkerId>,
    column: Vec<WorkerId>,
    /// The preferred and the alternative relay for each worker that is not a neighbor.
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

    /// Routes the records for each other node through one of its workers, which passes them on in memory. That is one
    /// of the replication `partners` if possible, because frames go to them anyway. See `journal/node-relays.md`.
    pub fn add_node_relays(&mut self, own_id: WorkerId, partners: &HashSet<WorkerId>) {
        let get_rank = |worker: &&WorkerId| (!partners.contains(worker), worker.index().abs_diff(own_id.index()));
        for workers in self.row.chunk_by(|left, right| left.node() == right.node()) {
            let relay = *workers.iter().min_by_key(get_rank).expect("a chunk is not empty");
            let relayed = workers.iter().filter(|worker| worker.node() != own_id.node() && !partners.contains(worker));
            self.relays.extend(relayed.map(|&worker| (worker, [relay, worker])));
        }
    }

    pub fn has_several_rows(&self) -> bool {
        !self.column.is_empty()
    }

    pub fn column(&self) -> &[WorkerId] {
        &self.column
    }

    pub fn neighbors(&self) -> impl Iterator<Item = WorkerId> + Clone {
        self.row.iter().chain(&self.column).copied()
    }

    /// Returns the neighbors to which a broadcast by neighbor `origin` is passed on.
    pub fn get_crossing_neighbors(&self, origin: WorkerId) -> &[WorkerId] {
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
                assert!(grid.neighbors().count() <= 2 * worker_count.isqrt() as usize);
                for destination in (0..worker_count).filter(|&index| index != source).map(WorkerId) {
                    for hop in grid.get_next_hops(destination) {
                        assert!(grid.neighbors().any(|neighbor| neighbor == hop));
                        assert_eq!(grids[hop.0 as usize].get_next_hops(destination), [destination; 2]);
                    }
                }
            }
        }
    }

    #[test]
    fn sends_to_one_worker_of_each_other_node_or_to_its_partners() {
        let get_worker = |node, index| WorkerId::new(kenvat_protocol::NodeId(node), index);
        let workers: Vec<_> = (1..=3).flat_map(|node| (0..3).map(move |index| get_worker(node, index))).collect();
        let mut grid = Grid::new(get_worker(1, 1), &workers, workers.len());
        grid.add_node_relays(get_worker(1, 1), &[get_worker(3, 0), get_worker(3, 2)].into_iter().collect());
        for (&destination, expected_index) in workers.iter().zip([0, 1, 2, 1, 1, 1, 0, 0, 2]) {
            let expected_hop = WorkerId::new(destination.node(), expected_index);
            assert_eq!(grid.get_next_hops(destination), [expected_hop, destination]);
        }
    }

    #[test]
    fn broadcasts_to_every_worker() {
        for worker_count in [3, 5, 7, 16, 17, 200] {
            let grids = build_grids(worker_count);
            for (origin, grid) in (0..).map(WorkerId).zip(&grids) {
                let mut reached: BTreeSet<_> = grid.neighbors().collect();
                for neighbor in grid.neighbors() {
                    reached.extend(grids[neighbor.0 as usize].get_crossing_neighbors(origin));
                }
                assert_eq!(reached.len() as u32, worker_count - 1);
            }
        }
    }
}
