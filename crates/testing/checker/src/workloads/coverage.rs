//! Polls the nodes' counters, so that a report shows which paths the run has reached. No check depends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_client::Operator;
use kenvat_client::protocol::status::Metrics;

use super::Context;
use crate::history::Entry;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const METRIC_NAMES: [&str; 10] = [
    "adopted_vat_bytes_total",
    "adopted_vats_total",
    "waiting_bytes",
    "long_turns_total",
    "replication_membership_changes_total",
    "replication_repairs_total",
    "storage_installs_total",
    "storage_recycled_tables_total",
    "vat_evictions_total",
    "vat_loads_total",
];

/// The totals are lower bounds: a counter restarts with its process or leadership, and its last increments are missed.
pub async fn record_node_metrics(context: &Context) {
    let (mut totals, mut last_values) = (Metrics::new(), BTreeMap::new());
    while context.wait_for_next_round().await {
        let operator = Operator { client: context.client.clone(), token: context.operator.get_newest_token() };
        for status in operator.get_cluster_status().await.into_iter().flat_map(|(_, _, statuses)| statuses) {
            let shard_metrics = status.shards.iter().map(|shard| {
                let replica = status.replicas.iter().find(|replica| replica.shard == shard.shard);
                (Some((shard.shard, replica.map(|replica| replica.term))), &shard.metrics)
            });
            for (leadership, metrics) in shard_metrics.chain([(None, &status.metrics)]) {
                for name in METRIC_NAMES {
                    let value = metrics.get(name).copied().unwrap_or(0);
                    let last_value = last_values.insert((status.worker, status.incarnation, leadership, name), value);
                    totals.add_by_name(name, value.saturating_sub(last_value.unwrap_or(0)));
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    context.recorder.write_entry(Entry::NodeMetrics(totals));
}
