//! Through which workers a client enters the routing grid of a large cluster.

use kenvat_protocol::client::NodeEndpoint;
use kenvat_protocol::grid::{build_grid_rows, choose_substitute};
use kenvat_protocol::{HashMap, WorkerId};

/// The workers that share a leader's column, and so reach it without a relay.
#[derive(Clone, Copy)]
pub(super) struct ColumnGateways {
    /// It is in the same row for all leaders, unless that row's worker is slow.
    pub preferred: WorkerId,
    /// It is in a row of another zone, if there is one, and serves during an outage of the preferred row's zone.
    pub fallback: Option<WorkerId>,
}

/// Returns the gateways for each worker of `nodes`. `row_selector` is random, which spreads clients over the rows.
pub(super) fn choose_column_gateways(nodes: &[NodeEndpoint], row_selector: u64) -> HashMap<WorkerId, ColumnGateways> {
    let list_workers =
        |node: &NodeEndpoint| (0..node.worker_count).map(|index| WorkerId::new(node.node, index)).collect::<Vec<_>>();
    let workers = nodes.iter().flat_map(|node| list_workers(node).into_iter().map(move |worker| (worker, node)));
    let worker_nodes = HashMap::from_iter(workers);
    let rows = build_grid_rows(worker_nodes.iter().map(|(&worker, node)| (worker, node.zone.as_str())));
    let width = rows.iter().map(Vec::len).max().unwrap_or(0);
    let choose_row = |excluded_zone: Option<&str>| {
        let get_node = |row: &[WorkerId]| worker_nodes[&row[0]];
        let is_candidate = |row: &&Vec<WorkerId>| row.len() == width && Some(&*get_node(row).zone) != excluded_zone;
        let mut candidates = Vec::from_iter(rows.iter().filter(is_candidate));
        // A zone that leads nothing may be distant.
        if candidates.iter().any(|row| get_node(row).is_in_leader_zone) {
            candidates.retain(|row| get_node(row).is_in_leader_zone);
        }
        Some(candidates[row_selector.checked_rem(candidates.len() as u64)? as usize])
    };
    let Some(preferred_row) = choose_row(None) else { return HashMap::default() };
    let fallback_row = choose_row(Some(&worker_nodes[&preferred_row[0]].zone));
    let choose_gateway = |row: &[WorkerId], column: usize| {
        let node = worker_nodes[&row[column]];
        let is_usable = |worker| !worker_nodes[&worker].is_slow && worker_nodes[&worker].zone == node.zone;
        let substitute =
            node.is_slow.then(|| choose_substitute(&rows, column, (row_selector >> 32) as usize, is_usable));
        substitute.flatten().unwrap_or(row[column])
    };
    let gateways = Vec::from_iter((0..width).map(|column| ColumnGateways {
        preferred: choose_gateway(preferred_row, column),
        fallback: fallback_row.map(|row| choose_gateway(row, column)),
    }));
    rows.iter().flat_map(|row| row.iter().copied().zip(gateways.iter().copied())).collect()
}
