//! `kenvat cluster finalize-upgrade`. `docs/internals/formats.md` explains its steps.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use kenvat_client::{ClientError, Operator};
use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeRecord};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::status::WorkerStatus;
use kenvat_protocol::versions::{ClusterVersions, VersionRange};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The second round shows that each node's current process has met no peer that still accepted an earlier version.
const CONFIRMATION_ROUND_COUNT: usize = 2;

struct Members {
    map: ClusterMap,
    statuses: Vec<WorkerStatus>,
}

impl Members {
    async fn query_workers(operator: &Operator) -> Result<Self, ClientError> {
        let map = operator.get_current_map().await?;
        let workers = Vec::from_iter(map.members().flat_map(NodeRecord::workers));
        Ok(Self { statuses: operator.get_worker_statuses(workers.into_iter()).await, map })
    }

    /// Returns the nodes with a worker that is silent or fails `is_accepted`.
    fn list_failing_nodes(&self, is_accepted: impl Fn(VersionRange) -> bool) -> BTreeSet<NodeId> {
        let accepted = self.statuses.iter().filter(|status| is_accepted(status.format_versions));
        let accepted = BTreeSet::from_iter(accepted.map(|status| status.worker));
        let workers = self.map.members().flat_map(NodeRecord::workers);
        workers.filter(|worker| !accepted.contains(worker)).map(|worker| worker.node()).collect()
    }
}

pub async fn finalize_upgrade(connection: &ConnectionArguments, output: Output) -> Result<()> {
    let operator = connection.connect_operator()?;
    let members = Members::query_workers(&operator).await?;
    ensure!(members.map.is_formed(), "the cluster is not formed; run `kenvat cluster form` first");
    let ClusterVersions { required, active } = members.map.formats;
    let version = members.statuses.iter().map(|status| status.format_versions.newest).fold(required, Ord::max);
    let silent_nodes = format_ids(members.list_failing_nodes(|_| true));
    ensure!(
        silent_nodes.is_empty(),
        "nodes {silent_nodes} are unreachable; start them, or remove them from the cluster"
    );
    let earlier_nodes = format_ids(members.list_failing_nodes(|versions| versions.contains(version)));
    ensure!(
        earlier_nodes.is_empty(),
        "nodes {earlier_nodes} do not support format version {version}; update them first"
    );
    let result = json!({ "format_version": version, "previous_format_version": active });
    if version == active {
        return output.print_result(&result, format!("The cluster already has format version {version}."));
    }

    let raise_versions = |active| {
        let request = ControlRequest::RaiseFormatVersions(ClusterVersions { required: version, active });
        operator.send_request(OperatorRequest::Control(request))
    };
    let progress = output.start_progress("Raising the data directories", None);
    let activate_version = async {
        raise_versions(active).await?;
        let mut round_count = 0;
        while round_count < CONFIRMATION_ROUND_COUNT {
            tokio::time::sleep(POLL_INTERVAL).await;
            let members = Members::query_workers(&operator).await?;
            let awaited_nodes = format_ids(members.list_failing_nodes(|versions| versions.oldest >= version));
            round_count = if awaited_nodes.is_empty() { round_count + 1 } else { 0 };
            if round_count == 0 {
                output.report_waiting_reason(
                    &progress,
                    format!("nodes {awaited_nodes} have not raised their data directories"),
                );
            }
        }
        Ok(raise_versions(version).await?)
    };
    connection.limit_duration(activate_version, "the update may be half finalized; repeat the command").await?;
    drop(progress);
    output.print_result(&result, format!("The cluster has format version {version}. No node can go back."))
}
