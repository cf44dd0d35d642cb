//! The result of a run. `docs/benchmark.md` defines each field.

use std::collections::BTreeMap;
use std::fmt;

use indicatif::{HumanBytes, HumanCount};
use kenvat_protocol::status::{Metric, Metrics};
use serde::Serialize;

use super::observer::Usage;
use super::recorder::Interval;
use super::stalls::Stall;
use super::{Measurements, Outcome};
use crate::faults::InjectedFault;
use crate::load::SECOND_US;

const REPLICA_COUNT: f64 = 3.0;

/// What the supervising thread saw during the measured part of the load.
pub struct Observations {
    pub duration_us: u64,
    pub usage: Usage,
    pub cpu_s: f64,
    pub generator_cpu_s: f64,
    /// `None` in a run without faults.
    pub longest_stall: Option<Stall>,
    pub faults: Vec<InjectedFault>,
}

#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    pub settled_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unaffected_p99_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub settled_per_s: f64,
    pub settled_count: u64,
    pub refunded_count: u64,
    pub rejected_count: u64,
    pub unfinished_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub settled_per_cpu_s: f64,
    pub hottest_vat_turns_per_s: f64,
    pub log_bytes_per_swap: f64,
    pub max_node_rss_bytes: u64,
    pub violation_count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_stall_ms: Option<f64>,
    pub max_stall_shard: Option<u32>,
    /// From the start of the warm-up.
    pub max_stall_start_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unaffected_p99_ms: Option<f64>,
    pub duration_s: f64,
    pub setup_s: f64,
    pub node_cpu_s: f64,
    pub generator_cpu_s: f64,
    pub total_node_rss_bytes: u64,
    pub violations: Vec<String>,
    #[serde(flatten)]
    pub counts: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub figures: BTreeMap<String, f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disturbed_p99_ms_by_second: Vec<f64>,
    pub node_counters: Metrics,
    pub node_gauges: Metrics,
    pub faults: Vec<InjectedFault>,
    pub timeline: Vec<TimelineEntry>,
}

/// Returns the quotient with one decimal, or zero if `divisor` is zero.
pub fn compute_ratio(dividend: f64, divisor: f64) -> f64 {
    if divisor > 0.0 { (dividend / divisor * 10.0).round() / 10.0 } else { 0.0 }
}

impl Report {
    pub(crate) fn new(mut measurements: Measurements, observations: Observations, setup_s: f64) -> Self {
        let Observations { duration_us, usage, cpu_s, generator_cpu_s, longest_stall, faults } = observations;
        let (duration_s, second_count) = (duration_us as f64 / 1e6, duration_us.div_ceil(SECOND_US) as usize);
        for (name, latencies) in std::mem::take(&mut measurements.distributions) {
            for (suffix, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
                measurements.set_figure(&format!("{name}_{suffix}_ms"), latencies.get_quantile_ms(quantile));
            }
        }
        let timeline = &mut measurements.timeline;
        timeline.resize_with(timeline.len().max(second_count), Interval::default);
        let settled_count = timeline[..second_count].iter().map(|interval| interval.settled_count).sum::<u64>() as f64;
        let mut total = Interval::default();
        timeline.iter().for_each(|interval| total.merge_from(interval));
        let summarize_interval = |interval: &Interval| TimelineEntry {
            settled_count: interval.settled_count,
            p50_ms: interval.latencies.get_quantile_ms(0.5),
            p99_ms: interval.latencies.get_quantile_ms(0.99),
            unaffected_p99_ms: longest_stall.map(|_| interval.unaffected_latencies.get_quantile_ms(0.99)),
        };
        let log_bytes = usage.counters.get_value(Metric::LogBytesTotal) as f64;
        if let Some(lag_us) = usage.max_archive_lag_us {
            let archived_bytes = usage.counters.get_value(Metric::ArchiveUploadedBytesTotal) as f64;
            measurements.figures.insert("max_archive_lag_s".to_owned(), (lag_us / 10_000) as f64 / 100.0);
            measurements
                .figures
                .insert("archived_bytes_per_swap".to_owned(), compute_ratio(archived_bytes, settled_count));
        }
        let hottest_turn_count = usage.vat_turn_counts.into_values().max().unwrap_or_default();
        Self {
            timeline: timeline.iter().map(summarize_interval).collect(),
            settled_per_s: compute_ratio(settled_count, duration_s),
            settled_count: measurements.get_count(Outcome::Settled),
            refunded_count: measurements.get_count(Outcome::Refunded),
            rejected_count: measurements.get_count(Outcome::Rejected),
            unfinished_count: measurements.get_count(Outcome::Unfinished),
            p50_ms: total.latencies.get_quantile_ms(0.5),
            p99_ms: total.latencies.get_quantile_ms(0.99),
            p999_ms: total.latencies.get_quantile_ms(0.999),
            settled_per_cpu_s: compute_ratio(settled_count, cpu_s),
            hottest_vat_turns_per_s: compute_ratio(hottest_turn_count as f64, duration_s),
            log_bytes_per_swap: compute_ratio(log_bytes / REPLICA_COUNT, settled_count),
            max_node_rss_bytes: usage.max_resident_bytes.values().copied().max().unwrap_or_default(),
            violation_count: measurements.violation_count,
            max_stall_ms: longest_stall.map(|stall| stall.duration_us as f64 / 1e3),
            max_stall_shard: longest_stall.map(|stall| stall.shard.0),
            max_stall_start_s: longest_stall.map(|stall| stall.silence_start_us as f64 / 1e6),
            unaffected_p99_ms: summarize_interval(&total).unaffected_p99_ms,
            duration_s,
            setup_s,
            node_cpu_s: cpu_s,
            generator_cpu_s,
            total_node_rss_bytes: usage.max_resident_bytes.values().sum(),
            violations: measurements.violations,
            counts: measurements.counts,
            figures: measurements.figures,
            disturbed_p99_ms_by_second: measurements.disturbed_p99_ms_by_second,
            node_counters: usage.counters,
            node_gauges: usage.gauges,
            faults,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |name: &str, value: fmt::Arguments<'_>| writeln!(formatter, "{name:<40} {value}");
        let counts = [self.settled_count, self.refunded_count, self.rejected_count, self.unfinished_count];
        if counts != [0; 4] {
            let [settled, refunded, rejected, unfinished] = counts.map(HumanCount);
            write_row("outcomes", format_args!("{settled} settled, {refunded} refunded"))?;
            write_row("failures", format_args!("{rejected} rejected, {unfinished} unfinished"))?;
            write_row("settled per second", format_args!("{:.0}", self.settled_per_s))?;
            write_row("settled per CPU-second of the nodes", format_args!("{:.0}", self.settled_per_cpu_s))?;
            let Self { p50_ms, p99_ms, p999_ms, .. } = self;
            write_row("latency p50 / p99 / p99.9", format_args!("{p50_ms:.1} / {p99_ms:.1} / {p999_ms:.1} ms"))?;
            write_row("log bytes per swap and replica", format_args!("{:.0}", self.log_bytes_per_swap))?;
        }
        write_row("turns per second of the hottest vat", format_args!("{:.0}", self.hottest_vat_turns_per_s))?;
        write_row("memory of the largest node", format_args!("{}", HumanBytes(self.max_node_rss_bytes)))?;
        if let Some((stall_ms, p99_ms)) = self.max_stall_ms.zip(self.unaffected_p99_ms) {
            let (shard, start_s) = self.max_stall_shard.zip(self.max_stall_start_s).unwrap_or_default();
            write_row("longest stall of a shard", format_args!("{stall_ms:.0} ms, shard {shard} at {start_s:.1} s"))?;
            write_row("latency p99 of the unaffected", format_args!("{p99_ms:.1} ms"))?;
        }
        for (name, &count) in &self.counts {
            write_row(&name.replace('_', " "), format_args!("{}", HumanCount(count)))?;
        }
        for (name, figure) in &self.figures {
            write_row(&name.replace('_', " "), format_args!("{figure:.1}"))?;
        }
        if !self.disturbed_p99_ms_by_second.is_empty() {
            write_row(
                "p99 ms by second, from the disturbance",
                format_args!("{:.0?}", self.disturbed_p99_ms_by_second),
            )?;
        }
        write_row("violations", format_args!("{}", self.violation_count))?;
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}
