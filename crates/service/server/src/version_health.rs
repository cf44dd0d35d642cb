//! The progress of an update, for [`crate::health`].

use kenvat_protocol::problem::{ProblemKind, format_ids};
use kenvat_protocol::versions::ClusterVersions;

use crate::health::{Condition, NodeHealth, Problem};

pub(crate) fn explain_upgrade(
    ClusterVersions { required, active }: ClusterVersions,
    nodes: &[NodeHealth],
) -> Option<Problem> {
    let newest = nodes.iter().filter_map(|node| node.newest_format_version).fold(required, Ord::max);
    let earlier_nodes = nodes.iter().filter(|node| node.newest_format_version.is_some_and(|version| version < newest));
    let earlier_nodes = format_ids(earlier_nodes.map(|node| node.node));
    let (cause, remedy) = if required > active {
        ("its finalization has begun, so no node can go back".to_owned(), "start all nodes, and run")
    } else if earlier_nodes.is_empty() {
        (
            format!("the reachable nodes support version {newest}, and can still go back"),
            "if the release works well, run",
        )
    } else {
        (format!("nodes {earlier_nodes} do not support version {newest}"), "update them one at a time, and then run")
    };
    (newest > active).then(|| Problem {
        kind: ProblemKind::UnfinalizedUpgrade,
        condition: Condition::Healthy,
        summary: format!("The update from format version {active} to {newest} is not finalized"),
        cause,
        remedy: format!("{remedy} `kenvat cluster finalize-upgrade`"),
    })
}
