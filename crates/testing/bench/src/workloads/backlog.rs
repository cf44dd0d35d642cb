//! The retransmission storm: messages accumulate for shards that have no quorum, and drain when the shards return.
//!
//! The same senders and receivers first exchange messages without a fault, which gives the normal delivery rate.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kenvat_local_cluster::LocalCluster;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{NodeId, ShardId};

use super::messages::{check_deliveries, deploy_checkers, describe_checkers, read_counts};
use crate::contracts::SequenceChecker;
use crate::deployment::retry_overloaded;
use crate::generator::{Generator, LocalVat};
use crate::measure::observer::Observer;
use crate::measure::report::compute_ratio;
use crate::measure::{Latencies, Measurements};
use crate::options::LoadOptions;
use crate::run::Workload;

const MESSAGES_PER_CALL: u64 = 50;
const UNRELATED_VAT_COUNT: u32 = 16;
const UNRELATED_CALL_GAP: Duration = Duration::from_millis(10);
const IDLE_PERIOD: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A sender gives up after this many refusals in a row, since the backlog has then reached the cluster's bound.
const MAX_REFUSAL_COUNT: u32 = 200;

#[derive(Clone, Debug, clap::Args)]
pub struct Backlog {
    /// Messages that wait for the unavailable shards
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    messages: u32,
    /// Receiving vats on those shards. As many vats on other shards send
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    vats: u32,
}

/// Two nodes whose loss leaves some shards without a quorum.
struct Outage {
    nodes: [NodeId; 2],
    unavailable_shards: Vec<ShardId>,
    available_shards: Vec<ShardId>,
}

/// Chooses the two nodes that share the most shards without sharing all.
fn plan_outage(map: &ClusterMap) -> Option<Outage> {
    let create_outage = |nodes: [NodeId; 2]| {
        let has_both = |shard: &ShardId| {
            let replicas = map.get_placement(*shard).into_iter().flat_map(|placement| &placement.replicas);
            replicas.filter(|worker| nodes.contains(&worker.node())).count() >= 2
        };
        let (unavailable_shards, available_shards) = (1..=map.shard_count()).map(ShardId).partition(has_both);
        Outage { nodes, unavailable_shards, available_shards }
    };
    let pairs = map.members().flat_map(|first| map.members().map(|second| [first.id, second.id]));
    let outages = pairs.filter(|[first, second]| first < second).map(create_outage);
    outages.filter(|outage| !outage.available_shards.is_empty()).max_by_key(|outage| outage.unavailable_shards.len())
}

struct Scenario<'a> {
    generator: &'a Generator,
    observer: Observer,
    outage: Outage,
    /// Sender `n` has receiver `n` as its shared reference `n`.
    senders: &'a [LocalVat],
    receivers: &'a [LocalVat],
    unrelated_vats: &'a [LocalVat],
    sent_counts: Vec<Cell<u64>>,
}

impl Workload for Backlog {
    fn describe_deployment(&self) -> String {
        "backlog".to_owned()
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        None
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let observer = Observer::new(generator.client.clone(), generator.run.admin_token).await?;
        let outage = plan_outage(&observer.view().map).context("backlog needs at least 4 nodes")?;
        let get_shard = |index: u32| {
            let shards = if index < self.vats { &outage.unavailable_shards } else { &outage.available_shards };
            Some(shards[index as usize % shards.len()])
        };
        let checkers = deploy_checkers(generator, 2 * self.vats + UNRELATED_VAT_COUNT, get_shard).await?;
        // Paced senders would lower the normal peak with which the drain is compared. The receivers keep their defaults.
        generator.raise_fuel_quotas(describe_checkers(2 * self.vats), self.vats..2 * self.vats).await?;
        let vat_count = self.vats as usize;
        let local_vats = generator.localize_vats(&checkers, &checkers[..vat_count]).await?;
        let (receivers, other_vats) = local_vats.split_at(vat_count);
        let (senders, unrelated_vats) = other_vats.split_at(vat_count);

        generator.wait_for_start().await;
        let sent_counts = vec![Cell::new(0); vat_count];
        let scenario = Scenario { generator, observer, outage, senders, receivers, unrelated_vats, sent_counts };
        let mut measurements = Measurements::default();
        let count_per_sender = self.messages.div_ceil(self.vats).into();
        scenario.measure_normal_delivery(count_per_sender, &mut measurements).await?;
        scenario.measure_storm(count_per_sender, &mut measurements).await?;
        generator.wait_for_end(0).await;
        Ok(measurements)
    }
}

impl Scenario<'_> {
    async fn measure_normal_delivery(&self, count_per_sender: u64, measurements: &mut Measurements) -> Result<()> {
        // The warm-up lets the nodes compile the checker.
        self.send_messages(count_per_sender / 10).await?;
        self.check_deliveries(measurements).await?;
        let wait = async {
            tokio::time::sleep(IDLE_PERIOD).await;
            Ok(())
        };
        measurements.set_figure("unrelated_p99_ms_when_idle", self.time_with_unrelated_calls(wait).await?.2);
        let deliver = async {
            let message_count = self.send_messages(count_per_sender).await?;
            self.check_deliveries(measurements).await.map(|()| message_count)
        };
        let (message_count, duration_s, p99_ms) = self.time_with_unrelated_calls(deliver).await?;
        measurements.set_figure("normal_messages_per_s", compute_ratio(message_count as f64, duration_s));
        measurements.set_figure("unrelated_p99_ms_at_normal_peak", p99_ms);
        Ok(())
    }

    async fn measure_storm(&self, count_per_sender: u64, measurements: &mut Measurements) -> Result<()> {
        let progress = &self.generator.run.progress;
        let normal_bytes = self.sample_resident_bytes(&[]).await;
        self.apply_to_outage_nodes(LocalCluster::kill_node)?;
        progress.print_line(format!("2 nodes killed: {} shards are unavailable", self.outage.unavailable_shards.len()));
        let message_count = self.send_messages(count_per_sender).await?;
        let max_growth_bytes = Cell::new(0);
        let record_growth = |sample: BTreeMap<NodeId, u64>| {
            let get_growth = |(node, bytes): (NodeId, u64)| Some(bytes.saturating_sub(*normal_bytes.get(&node)?));
            max_growth_bytes.update(|max_bytes| sample.into_iter().filter_map(get_growth).fold(max_bytes, u64::max));
        };
        record_growth(self.sample_resident_bytes(&self.outage.nodes).await);

        self.apply_to_outage_nodes(LocalCluster::restart_node)?;
        progress.print_line(format!("nodes restarted with {message_count} messages waiting"));
        let sample_memory = async {
            loop {
                record_growth(self.sample_resident_bytes(&[]).await);
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        };
        let ((), duration_s, p99_ms) = tokio::select! {
            result = self.time_with_unrelated_calls(self.check_deliveries(measurements)) => result?,
            never = sample_memory => never,
        };
        record_growth(self.sample_resident_bytes(&[]).await);
        measurements.add_count("backlog_message_count", message_count);
        measurements.add_count("max_node_rss_growth_bytes", max_growth_bytes.get());
        measurements.set_figure("drained_messages_per_s", compute_ratio(message_count as f64, duration_s));
        measurements.set_figure("unrelated_p99_ms_while_draining", p99_ms);
        Ok(())
    }

    fn apply_to_outage_nodes(&self, action: fn(&LocalCluster, usize) -> Result<()>) -> Result<()> {
        let cluster = self.generator.run.get_local_cluster()?;
        let apply_action = |&node| action(&cluster, cluster.find_node(node).context("the node is not local")?);
        self.outage.nodes.iter().try_for_each(apply_action)
    }

    async fn sample_resident_bytes(&self, stopped_nodes: &[NodeId]) -> BTreeMap<NodeId, u64> {
        self.observer.sample_workers(stopped_nodes).await;
        self.observer.take_usage().max_resident_bytes
    }

    /// Returns how many messages the cluster accepted.
    async fn send_messages(&self, count_per_sender: u64) -> Result<u64> {
        let run_sender = async |(stream, sender): (usize, &LocalVat)| {
            let (checker, receiver) = (SequenceChecker(sender.reference.clone()), &sender.shared_references[stream]);
            let (mut total_count, mut refusal_count) = (0, 0);
            while total_count < count_per_sender && refusal_count < MAX_REFUSAL_COUNT {
                let count = MESSAGES_PER_CALL.min(count_per_sender - total_count);
                let sent_count = retry_overloaded(|| checker.send_messages(receiver, stream as u64, count, 0)).await?;
                ensure!(sent_count <= count, "a checker reported {sent_count} of {count} messages as sent");
                total_count += sent_count;
                refusal_count = if sent_count == 0 { refusal_count + 1 } else { 0 };
                if sent_count < count {
                    tokio::time::sleep(OVERLOAD_RETRY_DELAY).await;
                }
            }
            self.sent_counts[stream].update(|count| count + total_count);
            Ok(total_count)
        };
        Ok(try_join_all(self.senders.iter().enumerate().map(run_sender)).await?.into_iter().sum())
    }

    async fn check_deliveries(&self, measurements: &mut Measurements) -> Result<()> {
        check_deliveries(
            self.receivers.iter().zip(self.sent_counts.iter().map(Cell::get)),
            self.generator,
            measurements,
        )
        .await
    }

    /// Returns the result of `future`, its duration in seconds, and the p99 of calls to unrelated vats meanwhile.
    async fn time_with_unrelated_calls<T>(&self, future: impl Future<Output = Result<T>>) -> Result<(T, f64, f64)> {
        let (start_time, duration) = (Instant::now(), Cell::new(None));
        let call_vat = async |vat| {
            let mut latencies = Latencies::default();
            while duration.get().is_none() {
                let call_time = Instant::now();
                read_counts(vat).await?;
                latencies.record_latency(call_time.elapsed().as_micros() as u64, 1);
                tokio::time::sleep(UNRELATED_CALL_GAP).await;
            }
            Ok(latencies)
        };
        let run_future = async { future.await.inspect(|_| duration.set(Some(start_time.elapsed()))) };
        let (result, vat_latencies) =
            tokio::try_join!(run_future, try_join_all(self.unrelated_vats.iter().map(call_vat)))?;
        let mut latencies = Latencies::default();
        vat_latencies.iter().for_each(|other| latencies.merge_from(other));
        Ok((result, duration.get().unwrap_or_default().as_secs_f64(), latencies.get_quantile_ms(0.99)))
    }
}
