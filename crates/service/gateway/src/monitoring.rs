//! Liveness, readiness and Prometheus metrics. They concern this node alone and hold no user data, so they need no token.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use kenvat_protocol::eras::ERA_TERM_COUNT;
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::status::{LatencyHistogram, Metric, ReplicaRole, WorkerStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::error::{ApiError, ApiResult};
use crate::{GatewayState, SharedState};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PLAIN_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const WORKER_TIMEOUT: Duration = Duration::from_secs(2);
/// Scrapes within this time share one answer, so that no rate of scrapes can load the workers.
const MAX_SCRAPE_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Monitor {
    response_counts: parking_lot::Mutex<BTreeMap<StatusCode, u64>>,
    last_scrape: tokio::sync::Mutex<Option<(Instant, Bytes)>>,
}

impl Monitor {
    pub fn count_response(&self, status: StatusCode) {
        *self.response_counts.lock().entry(status).or_default() += 1;
    }
}

type Labels = Vec<(&'static str, String)>;

/// One scrape, with its samples grouped by name as the format requires.
#[derive(Debug, Default)]
struct Samples {
    families: BTreeMap<String, Vec<(Labels, u64)>>,
    commit_latencies: Vec<(Labels, LatencyHistogram)>,
}

pub async fn check_liveness() -> &'static str {
    "alive\n"
}

#[derive(serde::Deserialize)]
pub struct ReadinessQuery {
    /// Keeps a load balancer from using the nodes of a cluster that a restore has replaced.
    cluster: Option<String>,
}

pub async fn check_readiness(
    State(state): State<SharedState>,
    Query(query): Query<ReadinessQuery>,
) -> (StatusCode, &'static str) {
    if query.cluster.is_some_and(|id| !id.eq_ignore_ascii_case(state.node.cluster_id())) {
        (StatusCode::SERVICE_UNAVAILABLE, "another cluster\n")
    } else if state.node.can_serve_clients() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

pub async fn get_metrics(State(state): State<SharedState>, headers: HeaderMap) -> ApiResult<impl IntoResponse> {
    // A task of its own stores the result even if the scraper disconnects.
    let text = tokio::spawn(get_recent_scrape(state)).await.map_err(ApiError::new_unavailable)?;
    let prefers_plain_text =
        headers.get(header::ACCEPT).is_some_and(|types| types.as_bytes().starts_with(b"text/plain"));
    let text = text.map_err(ApiError::new_unavailable)?;
    let (content_type, text) =
        if prefers_plain_text { (PLAIN_CONTENT_TYPE, convert_to_plain_text(&text)) } else { (CONTENT_TYPE, text) };
    Ok(([(header::CONTENT_TYPE, content_type)], text))
}

/// Prometheus's older format names a counter with its suffix also in the descriptors, and has no end marker.
fn convert_to_plain_text(open_metrics: &[u8]) -> Bytes {
    let text = String::from_utf8_lossy(open_metrics);
    let counters = text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let counters = BTreeSet::from_iter(counters);
    let convert_line = |line: &str| match Vec::from_iter(line.splitn(4, ' '))[..] {
        ["#", keyword, name, rest] if counters.contains(name) => format!("# {keyword} {name}_total {rest}\n"),
        _ => format!("{line}\n"),
    };
    String::from_iter(text.trim_end_matches("# EOF\n").lines().map(convert_line)).into()
}

async fn get_recent_scrape(state: SharedState) -> anyhow::Result<Bytes> {
    let mut last_scrape = state.monitor.last_scrape.lock().await;
    if let Some((_, text)) = last_scrape.as_ref().filter(|(time, _)| time.elapsed() < MAX_SCRAPE_AGE) {
        return Ok(text.clone());
    }
    let node = state.node.clone();
    let statuses = tokio::task::spawn_blocking(move || node.get_worker_statuses(WORKER_TIMEOUT)).await?;
    let mut samples = Samples::default();
    samples.add_node(&state, statuses.len());
    statuses.into_iter().for_each(|status| samples.add_worker(status));
    Ok(last_scrape.insert((Instant::now(), samples.encode_text()?.into())).1.clone())
}

impl Samples {
    fn encode_text(self) -> Result<String, fmt::Error> {
        let (mut registry, mut text) = (Registry::with_prefix("kenvat"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut text, &registry).map(|()| text)
    }

    fn add_sample(&mut self, name: impl Into<String>, labels: &[(&'static str, String)], value: u64) {
        self.families.entry(name.into()).or_default().push((labels.to_vec(), value));
    }

    fn add_node(&mut self, state: &GatewayState, responsive_worker_count: usize) {
        let node_label = ("node", state.node.id().to_string());
        for (name, value) in [
            ("ready", state.node.can_serve_clients().into()),
            ("unresponsive_workers", state.node.worker_count() - responsive_worker_count),
            ("http_connections", state.connections.total_size()),
            ("http_requests_in_progress", state.requests.total_size()),
            ("http_body_bytes", state.body_bytes.total_size()),
            ("http_cached_sessions", state.cluster.session_count()),
            ("http_cluster_clients", state.cluster.is_connected().into()),
        ] {
            self.add_sample(name, std::slice::from_ref(&node_label), value as u64);
        }
        self.add_sample("version", &[node_label.clone(), ("version", env!("CARGO_PKG_VERSION").into())], 1);
        for (name, pool) in
            [("connections", &state.connections), ("requests", &state.requests), ("bodies", &state.body_bytes)]
        {
            self.add_sample(
                "http_evictions_total",
                &[node_label.clone(), ("pool", name.into())],
                pool.eviction_count(),
            );
        }
        for (status, &count) in state.monitor.response_counts.lock().iter() {
            self.add_sample("http_responses_total", &[node_label.clone(), ("code", status.as_str().into())], count);
        }
    }

    fn add_worker(&mut self, status: WorkerStatus) {
        let labels = vec![("node", status.worker.node().to_string()), ("worker", status.worker.index().to_string())];
        let create_shard_labels = |shard: u32| [&labels[..], &[("shard", shard.to_string())]].concat();
        let alarms = status.alarms.iter().chain(status.shards.iter().flat_map(|shard| &shard.alarms));
        let mut alarm_counts = BTreeMap::new();
        let exclusion = status.leader_exclusion.filter(|exclusion| !exclusion.is_requested());
        for kind in alarms.map(|alarm| alarm.kind).chain(exclusion.map(|_| ProblemKind::ExcludedLeader)) {
            *alarm_counts.entry(kind).or_default() += 1;
        }
        self.add_sample("alarms", &labels, alarm_counts.values().sum());
        let create_kind_labels = |kind: ProblemKind| [&labels[..], &[("kind", kind.to_string())]].concat();
        for (kind, count) in alarm_counts {
            self.add_sample("alarms_by_kind", &create_kind_labels(kind), count);
        }
        for kind in [ProblemKind::DiskFilling, ProblemKind::WorkingSetExceedsMemory] {
            let is_present = status.warnings.iter().any(|warning| warning.kind == kind);
            self.add_sample("warning", &create_kind_labels(kind), is_present.into());
        }
        if !self.families.contains_key("is_in_zone") {
            for (zone, is_own) in status.zones {
                self.add_sample("is_in_zone", &[labels[0].clone(), ("zone", zone)], is_own.into());
            }
        }
        for (name, &value) in status.metrics.iter() {
            // Every worker reports the figures of the process, which a sum must count once.
            if !name.starts_with("process_") {
                self.add_sample(name, &labels, value);
            } else if !self.families.contains_key(name) {
                self.add_sample(name, &labels[..1], value);
            }
        }
        for replica in status.replicas {
            let labels = create_shard_labels(replica.shard.0);
            let is_catching_up = matches!(replica.role, ReplicaRole::Rejoining | ReplicaRole::Learner);
            self.add_sample("replica_is_leader", &labels, (replica.role == ReplicaRole::Leader).into());
            self.add_sample("replica_has_leader", &labels, replica.leader.is_some().into());
            self.add_sample("replica_is_catching_up", &labels, is_catching_up.into());
            self.add_sample("replica_lagging_followers", &labels, replica.lagging_followers.len() as u64);
            // With the era, the term would exceed the precision of a sample.
            self.add_sample("replica_term", &labels, replica.term % ERA_TERM_COUNT);
            self.add_sample("replica_applied_index", &labels, replica.applied_index);
        }
        for shard in status.shards {
            let labels = create_shard_labels(shard.shard.0);
            shard.metrics.iter().for_each(|(name, &value)| self.add_sample(format!("shard_{name}"), &labels, value));
        }
        self.commit_latencies.push((labels, status.commit_latency));
    }
}

impl Collector for Samples {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (name, samples) in &self.families {
            let metric = Metric::from_name(name.strip_prefix("shard_").unwrap_or(name));
            let counter_name = name.strip_suffix("_total");
            let (name, metric_type) =
                counter_name.map_or((&**name, MetricType::Gauge), |name| (name, MetricType::Counter));
            let help = metric.map_or_else(|| name.replace('_', " "), |metric| metric.description().to_owned());
            let mut family = encoder.encode_descriptor(name, &help, None, metric_type)?;
            for (labels, value) in samples {
                match counter_name {
                    Some(_) => family.encode_family(labels)?.encode_counter::<NoLabelSet, _, u64>(value, None)?,
                    None => family.encode_family(labels)?.encode_gauge(&i64::try_from(*value).unwrap_or(i64::MAX))?,
                }
            }
        }
        let help = "time from the proposal of a batch to its commit";
        let mut family = encoder.encode_descriptor("commit_latency_seconds", help, None, MetricType::Histogram)?;
        for (labels, LatencyHistogram { bucket_counts, sum_us }) in &self.commit_latencies {
            let bounds = list_latency_bounds_us().map(|bound_us| bound_us as f64 / 1e6).chain([f64::INFINITY]);
            let buckets: Vec<(f64, u64)> = bounds.zip(*bucket_counts).collect();
            let (sum, count) = (*sum_us as f64 / 1e6, bucket_counts.iter().sum());
            family.encode_family(labels)?.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}

/// Returns the upper bounds of all buckets but the last.
pub fn list_latency_bounds_us() -> impl Iterator<Item = u64> {
    (0..LatencyHistogram::default().bucket_counts.len() - 1).map(LatencyHistogram::get_bucket_bound_us)
}
