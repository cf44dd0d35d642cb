//! The options that all benchmarks share.

use std::ops::Range;
use std::path::PathBuf;

use clap::builder::RangedU64ValueParser;
use kenvat_client::Profile;

use crate::load::SECOND_US;

/// The cluster to measure.
pub enum Target {
    /// A temporary cluster of processes of the `kenvat` executable `binary`.
    Local { binary: PathBuf, node_count: usize },
    /// A running cluster. The profile holds the administrator token.
    Remote(Profile),
}

/// Returns a parser for a count from 1 through `max_count`.
pub(crate) fn parse_count(max_count: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=max_count)
}

#[derive(Clone, Debug, clap::Parser)]
#[command(next_help_heading = "Run")]
pub struct RunOptions {
    /// Start a temporary cluster of this many processes, and stop it afterwards
    #[arg(long, global = true, value_name = "N", value_parser = parse_count(1_000))]
    pub local_nodes: Option<usize>,
    /// Divide the local nodes evenly among this many zones
    #[arg(long, global = true, value_name = "N", value_parser = parse_count(1_000))]
    pub local_zones: Option<usize>,
    /// Workers of each local node [default: by its share of this machine's cores]
    #[arg(long, global = true, value_name = "N")]
    pub workers_per_node: Option<u8>,
    /// Shards that each worker of a local cluster leads
    #[arg(long, global = true, value_name = "N")]
    pub shards_per_worker: Option<u32>,
    /// TOML configuration of the local nodes
    #[arg(long, global = true, value_name = "FILE")]
    pub node_config: Option<PathBuf>,
    /// Add this delay to every sync of the local nodes, from the end of the set-up
    #[arg(long, global = true, value_name = "MS")]
    pub sync_delay_ms: Option<u32>,
    /// JSON list of faults to inject into the local cluster
    #[arg(long, global = true, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Inject up to this many random faults, each once the cluster has recovered from the last
    #[arg(long, global = true, value_name = "N", conflicts_with = "faults")]
    pub random_faults: Option<usize>,
    /// Measure stalls and unaffected latency for faults that something else injects
    #[arg(long, global = true, conflicts_with_all = ["faults", "random_faults"])]
    pub external_faults: bool,
    /// Start the load and its warm-up at this time, or after the set-up if that ends later
    #[arg(long, global = true, value_name = "UNIX_SECONDS")]
    pub start_time: Option<u64>,
    /// Archive the local cluster to this directory or s3://BUCKET/PREFIX, from the end of the set-up
    #[arg(long, global = true, value_name = "LOCATION")]
    pub archive: Option<String>,
    /// Write every result and every purse to this JSON Lines file
    #[arg(long, global = true, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Selects the generated data and the random faults
    #[arg(long, global = true, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// How long to wait for replies after the last call
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 90)]
    pub drain_timeout_s: u32,
    /// Load threads of this process [default: one for each core, or for each 8 cores beside a local cluster]
    #[arg(long, global = true, value_name = "N", value_parser = parse_count(256))]
    pub threads: Option<usize>,
    /// Keep the set-up under this name, and reuse it if it exists
    #[arg(long, global = true, value_name = "NAME")]
    pub deployment: Option<String>,
    /// How many processes share the workload. They need the same options, but for --process-index
    #[arg(long, global = true, value_name = "N", default_value_t = 1, value_parser = parse_count(1_000))]
    pub process_count: usize,
    /// This process's number, from 0
    #[arg(long, global = true, value_name = "N", default_value_t = 0)]
    pub process_index: usize,
    /// The name by which the processes of one run find each other. Each run needs a new one
    #[arg(long, global = true, value_name = "NAME")]
    pub run_name: Option<String>,
}

impl RunOptions {
    pub(crate) fn has_faults(&self) -> bool {
        self.faults.is_some() || self.random_faults.is_some() || self.external_faults
    }
}

/// How much load a generated workload offers.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Operations per second, open-loop, of all processes together [default: saturate the cluster]
    #[arg(long, value_name = "N", value_parser = parse_count(100_000_000))]
    pub rate: Option<usize>,
    /// Length of the measured load
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = parse_count(86_400))]
    pub duration_s: usize,
    /// Length of the load before the measurement starts
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub warmup_s: u16,
    /// Operations in flight. With --rate, those beyond it are skipped [default without --rate: 768 per worker, up to 65,536]
    #[arg(long, value_name = "N", value_parser = parse_count(10_000_000))]
    pub in_flight: Option<usize>,
    /// Replaces --rate for the middle third of the measured load
    #[arg(long, value_name = "N", requires = "rate", value_parser = parse_count(100_000_000))]
    pub burst_rate: Option<usize>,
}

impl LoadOptions {
    /// Returns the middle third of the measured load.
    pub fn get_disturbed_seconds(&self) -> Range<usize> {
        self.duration_s / 3..2 * self.duration_s / 3
    }

    /// Returns [`Self::get_disturbed_seconds`] on the run's clock.
    pub fn get_disturbed_period_us(&self) -> Range<u64> {
        let convert_second = |second: usize| (u64::from(self.warmup_s) + second as u64) * SECOND_US;
        let seconds = self.get_disturbed_seconds();
        convert_second(seconds.start)..convert_second(seconds.end)
    }
}
