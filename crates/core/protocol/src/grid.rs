//! The rows of the routing grid, on which workers and clients must agree.

use crate::WorkerId;

/// Divides `workers`, each with its zone, into rows of about the square root of their number. A worker's column is its index
/// in its row.
///
/// No row spans two zones, so the relay between two workers is in the zone of one of them, and the outage of a third zone
/// breaks no route. Zones are ignored if there are more than columns, because their rows would be too short.
pub fn build_grid_rows<'a>(workers: impl IntoIterator<Item = (WorkerId, &'a str)>) -> Vec<Vec<WorkerId>> {
    let mut workers = Vec::from_iter(workers);
    let width = workers.len().saturating_sub(1).isqrt() + 1;
    workers.sort_unstable_by_key(|&(worker, zone)| (zone, worker));
    if workers.chunk_by(|left, right| left.1 == right.1).count() > width {
        workers.iter_mut().for_each(|(_, zone)| *zone = "");
        workers.sort_unstable();
    }
    let zones = workers.chunk_by(|left, right| left.1 == right.1);
    // The fewest columns with which no zone needs a further row, so that the zones' last rows are nearly full.
    let width = zones.clone().map(|zone| zone.len().div_ceil(zone.len().div_ceil(width))).max().unwrap_or(1);
    zones.flat_map(|zone| zone.chunks(width)).map(|row| row.iter().map(|&(worker, _)| worker).collect()).collect()
}

/// Returns a worker in `column` to use in place of a slow or missing one. It is in one of `rows`, and `is_usable` accepts it.
/// Different values of `selector` spread over all such workers.
pub fn choose_substitute(
    rows: &[Vec<WorkerId>],
    column: usize,
    selector: usize,
    is_usable: impl Fn(WorkerId) -> bool,
) -> Option<WorkerId> {
    let mut candidates = rows.iter().filter_map(|row| row.get(column).copied()).filter(|&worker| is_usable(worker));
    candidates.nth(selector.checked_rem(candidates.clone().count())?)
}
