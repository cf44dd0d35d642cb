//! The two-dimensional grid over which a large cluster routes messages.
//!
//! A worker has links to its row and its column, and reaches any other worker through either of two corners. Every worker of the
//! destination's column has a link to it, so one of them substitutes for a corner that is slow or missing.

use kenvat_protocol::grid::choose_substitute;
use kenvat_protocol::{HashMap, HashSet, WorkerId};

/// One worker's view of the grid. A small cluster is a single row.
#[derive(Default)]
pub(crate) struct Grid {
    row: Vec<WorkerId>,
    column: Vec<WorkerId>,
    /// The workers of other rows that relay in place of those of `row`.
    substitutes: Vec<WorkerId>,
    /// The preferred and the alternative relay for each worker that is not a neighbor.
    relays: HashMap<WorkerId, [WorkerId; 2]>,
}

impl Grid {
    /// `can_relay` accepts the workers that are in the own zone and not slow.
    pub fn new(own_id: WorkerId, rows: &[Vec<WorkerId>], can_relay: impl Fn(WorkerId) -> bool) -> Self {
        let mut grid = Self::default();
        let find_own_column = |row: &[WorkerId]| row.iter().position(|&worker| worker == own_id);
        let Some((own_row, own_column)) = rows.iter().find_map(|row| Some((row, find_own_column(row)?))) else {
            return grid;
        };
        grid.row.extend(own_row.iter().filter(|&&worker| worker != own_id));
        let row_relays = Vec::from_iter((0..rows.iter().map(Vec::len).max().unwrap_or(0)).map(|column| {
            let corner = own_row.get(column).copied();
            if column == own_column || corner.is_some_and(&can_relay) {
                return corner;
            }
            let substitute = choose_substitute(rows, column, own_column, &can_relay);
            grid.substitutes.extend(substitute);
            substitute.or(corner)
        }));
        for row in rows.iter().filter(|row| row[0] != own_row[0]) {
            let in_column = row.get(own_column);
            grid.column.extend(in_column);
            for (column, &worker) in row.iter().enumerate().filter(|&(column, _)| column != own_column) {
                let in_row = row_relays[column].as_ref();
                let relays = [in_row.or(in_column), in_column.or(in_row)];
                grid.relays.insert(worker, relays.map(|relay| *relay.expect("the longer row has both columns")));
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

    pub fn column(&self) -> &[WorkerId] {
        &self.column
    }

    pub fn neighbors(&self) -> impl Iterator<Item = WorkerId> + Clone {
        self.row.iter().chain(&self.column).chain(&self.substitutes).copied()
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

    use kenvat_protocol::grid::build_grid_rows;

    use super::*;

    const SIZES: [(u32, u32); 10] =
        [(3, 1), (5, 1), (7, 1), (16, 1), (17, 1), (200, 1), (7, 3), (17, 3), (41, 4), (200, 3)];

    fn get_zone(worker: WorkerId, zone_count: u32) -> &'static str {
        ["a", "b", "c", "d"][(worker.0 % zone_count) as usize]
    }

    fn build_grids(worker_count: u32, zone_count: u32) -> Vec<Grid> {
        build_grids_with_slow_workers(worker_count, zone_count, &[])
    }

    fn build_grids_with_slow_workers(worker_count: u32, zone_count: u32, slow_workers: &[u32]) -> Vec<Grid> {
        let workers: Vec<_> = (0..worker_count).map(WorkerId).collect();
        let rows = build_grid_rows(workers.iter().map(|&worker| (worker, get_zone(worker, zone_count))));
        let is_in_zone = |worker, own_id| get_zone(worker, zone_count) == get_zone(own_id, zone_count);
        let can_relay = |worker: WorkerId, own_id| is_in_zone(worker, own_id) && !slow_workers.contains(&worker.0);
        workers.iter().map(|&own_id| Grid::new(own_id, &rows, |worker| can_relay(worker, own_id))).collect()
    }

    #[test]
    fn reaches_every_worker_in_two_hops_over_few_links() {
        for (worker_count, zone_count) in SIZES {
            let grids = build_grids(worker_count, zone_count);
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
    fn relays_are_in_the_zone_of_the_source_or_the_destination() {
        for worker_count in [9, 41, 200, 1000] {
            for (source, grid) in (0..).map(WorkerId).zip(build_grids(worker_count, 3)) {
                assert!(grid.neighbors().count() <= 2 * worker_count.isqrt() as usize);
                for destination in (0..worker_count).map(WorkerId) {
                    let zones = [source, destination].map(|worker| get_zone(worker, 3));
                    assert!(grid.get_next_hops(destination).iter().all(|&hop| zones.contains(&get_zone(hop, 3))));
                }
            }
        }
    }

    #[test]
    fn substitutes_in_the_own_zone_share_the_work_of_slow_and_missing_relays() {
        let slow_workers = Vec::from_iter((0..200).step_by(10));
        let grids = build_grids_with_slow_workers(200, 3, &slow_workers);
        let mut sender_counts = HashMap::<WorkerId, usize>::default();
        for (source, grid) in (0..).map(WorkerId).zip(&grids) {
            for destination in (0..200).map(WorkerId).filter(|&id| grid.neighbors().all(|neighbor| neighbor != id)) {
                let [hop, _] = grid.get_next_hops(destination);
                if hop != source {
                    assert!(!slow_workers.contains(&hop.0) && get_zone(hop, 3) == get_zone(source, 3));
                    assert!(grids[hop.0 as usize].column.contains(&destination));
                }
            }
            grid.substitutes.iter().for_each(|&worker| *sender_counts.entry(worker).or_default() += 1);
        }
        assert!(sender_counts.values().all(|&count| count <= 14), "sender_counts {sender_counts:?}");
    }

    #[test]
    fn sends_to_one_worker_of_each_other_node_or_to_its_partners() {
        let get_worker = |node, index| WorkerId::new(kenvat_protocol::NodeId(node), index);
        let workers: Vec<_> = (1..=3).flat_map(|node| (0..3).map(move |index| get_worker(node, index))).collect();
        let mut grid = Grid::new(get_worker(1, 1), std::slice::from_ref(&workers), |_| true);
        grid.add_node_relays(get_worker(1, 1), &[get_worker(3, 0), get_worker(3, 2)].into_iter().collect());
        for (&destination, expected_index) in workers.iter().zip([0, 1, 2, 1, 1, 1, 0, 0, 2]) {
            let expected_hop = WorkerId::new(destination.node(), expected_index);
            assert_eq!(grid.get_next_hops(destination), [expected_hop, destination]);
        }
    }

    #[test]
    fn broadcasts_to_every_worker() {
        for (worker_count, zone_count) in SIZES {
            let grids = build_grids(worker_count, zone_count);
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
