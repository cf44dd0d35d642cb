//! A node's settings, as read from a TOML file. `docs/operations.md` and `docs/internals/node.md` list them.

use std::fs;
use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use kenvat_node::{MAX_KERNEL_THREAD_COUNT, WorkerOptions};
use serde::Deserialize;

use crate::Address;
use crate::memory_limit::MemoryLimit;
use crate::process::{count_cores, read_monotonic_time, read_thread_cpu_time, start_thread_timer};
use kenvat_kernel::WorkClocks;

/// The most kernel threads that one worker's own thread keeps busy with swaps. See `journal/kernel-threads.md`.
const DEFAULT_THREADS_PER_WORKER: usize = 4;
/// Divided among the workers. The memory that a node gains under a burst of writes follows the size of its memtables.
/// See `journal/recovery-latency.md`.
const NODE_MEMTABLE_BYTES: usize = 128 << 20;
/// The lowest share of one kernel thread, because smaller memtables write more and smaller tables.
const MIN_THREAD_MEMTABLE_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    #[serde(alias = "ERROR", alias = "Error")]
    Error,
    #[serde(alias = "WARN", alias = "Warn")]
    Warn,
    #[serde(alias = "INFO", alias = "Info")]
    Info,
    #[serde(alias = "DEBUG", alias = "Debug")]
    Debug,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[serde(alias = "TEXT", alias = "Text")]
    Text,
    #[serde(alias = "JSON", alias = "Json")]
    Json,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub data_directory: Option<PathBuf>,
    pub join_token_file: Option<PathBuf>,
    /// Nodes through which to join. They are used only while the data directory has no identity.
    pub seeds: Vec<Address>,
    /// Where peers and clients reach this node. `None` infers it from `seeds`.
    pub address: Option<Address>,
    pub listen_address: Option<SocketAddr>,
    /// The failure domain. `None` uses the host of `address`.
    pub machine: Option<String>,
    /// The availability zone. `None` keeps the stored one.
    pub zone: Option<String>,
    /// `None` derives the worker count from `cores`. It is fixed when the node first joins.
    pub workers: Option<NonZeroU8>,
    /// The threads on which each worker runs turns. `None` divides the node's `cores` among its workers.
    pub threads_per_worker: Option<NonZeroU8>,
    /// This node's share of a machine that runs several. `None` means all available cores.
    pub cores: Option<NonZeroUsize>,
    /// The shortest average iteration of a loaded worker. Zero turns pacing off.
    pub loop_period_us: u16,
    /// Replaces `loop_period_us` on a grid, for a worker whose frames do not wait for bursts yet. A period of 1,000 µs saves a
    /// sixth of that worker's CPU time, but adds a quarter to its latency. Set it where nodes share cores. See `journal/grid-rounds.md`.
    pub grid_loop_period_us: u16,
    /// Per kernel thread, and shared by those of a worker. Beyond it, the least recently used vats are evicted to disk. `None` divides half of the node's
    /// memory among its workers, and leaves the rest to storage, buffers and the page cache.
    pub vat_memory_mib: Option<NonZeroU32>,
    /// How long bytes to a peer may stay unacknowledged before the link is replaced.
    pub link_timeout_ms: NonZeroU32,
    /// Per kernel thread, and shared by those of a worker.
    pub max_client_connections: NonZeroUsize,
    /// How long a shutdown may wait for other nodes to take over leadership.
    pub shutdown_timeout_ms: u32,
    pub log_level: LogLevel,
    pub log_format: LogFormat,
    pub http: HttpConfig,
    pub worker: WorkerOptions,
}

/// The listener for the HTTP API, the metrics and the console.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// `None` uses the node's listen address with its port raised by [`kenvat_protocol::client::HTTP_PORT_OFFSET`].
    pub listen_address: Option<SocketAddr>,
    /// A PEM file with a certificate chain and its private key. `None` uses the node's own certificate.
    pub certificate_file: Option<PathBuf>,
    /// `None` uses one thread for every three kernel threads.
    pub threads: Option<NonZeroU8>,
    /// Limits connections and, separately, requests in progress.
    pub max_connections: NonZeroU32,
    /// The directory or `s3://BUCKET/PREFIX` under which `PUT /v1/backups/{name}` writes. Set it to make backups without the
    /// `kenvat` command. It has no default, because a node knows no location that outlasts it. See `journal/audit-of-tests-and-switches.md`.
    pub backup_location: Option<String>,
}

impl Default for HttpConfig {
    fn default() -> Self {
        let max_connections = const { NonZeroU32::new(8192).unwrap() };
        Self { listen_address: None, certificate_file: None, threads: None, max_connections, backup_location: None }
    }
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            data_directory: None,
            join_token_file: None,
            seeds: Vec::new(),
            address: None,
            listen_address: None,
            machine: None,
            zone: None,
            workers: None,
            threads_per_worker: None,
            cores: None,
            loop_period_us: 600,
            grid_loop_period_us: 0,
            vat_memory_mib: None,
            link_timeout_ms: const { NonZeroU32::new(3000).unwrap() },
            max_client_connections: const { NonZeroUsize::new(10_000).unwrap() },
            shutdown_timeout_ms: 10_000,
            log_level: LogLevel::Info,
            log_format: LogFormat::Text,
            http: HttpConfig::default(),
            worker: WorkerOptions::default(),
        }
    }
}

impl NodeConfig {
    /// Relative paths in the file are relative to its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config = Self::parse(&text).with_context(|| format!("invalid configuration {}", path.display()))?;
        let paths = [&mut config.data_directory, &mut config.join_token_file, &mut config.http.certificate_file];
        for configured_path in paths.into_iter().flatten() {
            *configured_path = path.with_file_name(&configured_path);
        }
        if let Some(location) = config.http.backup_location.as_mut().filter(|location| !location.contains("://")) {
            *location = path.with_file_name(&location).display().to_string();
        }
        Ok(config)
    }

    fn parse(text: &str) -> Result<Self> {
        serde_path_to_error::deserialize(toml::Deserializer::parse(text)?).map_err(|error| {
            let offset = error.inner().span().map_or(0, |span| span.start);
            let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
            anyhow!("line {line_number}, key {}: {}", error.path(), error.inner().message())
        })
    }

    pub(crate) fn get_data_directory(&self) -> Result<&Path> {
        self.data_directory.as_deref().context("a data directory is required; set --data-directory")
    }

    pub(crate) fn build_worker_options(&self, worker_count: u8) -> Result<WorkerOptions> {
        let mut options = self.worker.clone();
        let thread_count = usize::from(self.get_threads_per_worker(worker_count));
        options.kernel_thread_count = thread_count;
        options.read_time = Some(read_monotonic_time);
        options.kernel.work_clocks =
            Some(WorkClocks { read_time: read_monotonic_time, read_cpu_time: read_thread_cpu_time });
        options.kernel.vats.read_cpu_time = Some(read_thread_cpu_time);
        options.kernel.vats.start_thread_timer = Some(start_thread_timer);
        options.kernel.vats.memory_budget_bytes = match self.vat_memory_mib {
            Some(vat_memory_mib) => (vat_memory_mib.get() as usize * thread_count) << 20,
            None => {
                let node_core_count = self.get_core_count().min(count_cores());
                let limit = MemoryLimit::read();
                let limit = limit.context("cannot read the size of the machine's memory; set vat_memory_mib")?;
                limit.get_share_bytes(node_core_count) / 2 / usize::from(worker_count)
            }
        };
        options.kernel.vats.standby_budget_bytes = options.kernel.vats.memory_budget_bytes / 3;
        options.kernel.purse_cache_bytes = options.kernel.vats.memory_budget_bytes / 4;
        let index_bytes = options.kernel.vats.memory_budget_bytes as u64 / 4;
        options.storage.max_index_bytes = options.storage.max_index_bytes.max(index_bytes);
        let memtable_share_bytes = NODE_MEMTABLE_BYTES / usize::from(worker_count) / thread_count;
        let storage = &mut options.storage;
        storage.total_memtable_bytes =
            storage.total_memtable_bytes.min(memtable_share_bytes.max(MIN_THREAD_MEMTABLE_BYTES));
        options.scale_limits_to_threads();
        Ok(options)
    }

    pub(crate) fn get_core_count(&self) -> usize {
        self.cores.map_or_else(count_cores, NonZeroUsize::get)
    }

    /// Leaves a quarter of the cores, at least one, to the workers' own threads, the disks, compilation and the network.
    fn count_turn_cores(&self) -> usize {
        let core_count = self.get_core_count();
        (core_count - (core_count / 4).max(1)).max(1)
    }

    pub(crate) fn get_worker_count(&self) -> u8 {
        let thread_count = self.threads_per_worker.map_or(DEFAULT_THREADS_PER_WORKER, |count| count.get().into());
        let default_count = u8::try_from(self.count_turn_cores().div_ceil(thread_count)).unwrap_or(u8::MAX);
        self.workers.map_or(default_count, NonZeroU8::get)
    }

    /// `worker_count` is the node's stored one.
    pub(crate) fn get_threads_per_worker(&self, worker_count: u8) -> u8 {
        let default_count = self.count_turn_cores().div_ceil(worker_count.into()).min(DEFAULT_THREADS_PER_WORKER);
        self.threads_per_worker.map_or(default_count, |count| count.get().into()).min(MAX_KERNEL_THREAD_COUNT) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_key_and_line() {
        for (text, expected_prefix) in [
            ("machine = 'a'\n\nworkers = 0", "line 3, key workers: invalid value"),
            ("# comment\nwokers = 2", "line 2, key wokers: unknown field"),
            ("loop_period_us = '1ms'", "line 1, key loop_period_us: invalid type"),
            ("\nseeds = ['a', 'b:x']", "line 2, key seeds[1]: address \"b:x\" needs a port"),
            ("workers = 1\nworkers = 2", "TOML parse error at line 2"),
        ] {
            let message = NodeConfig::parse(text).unwrap_err().to_string();
            assert!(message.starts_with(expected_prefix), "{message}");
        }
    }

    #[test]
    fn reads_a_file_saved_on_windows() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        fs::write(&path, "\u{feff}workers = 2\r\n\r\ndata_directory = 'data'\r\njoin_token_file = '/t'\r\n").unwrap();
        let config = NodeConfig::load(&path).unwrap();
        assert_eq!(config.get_worker_count(), 2);
        assert_eq!(config.data_directory, Some(directory.path().join("data")));
        assert_eq!(config.join_token_file, Some("/t".into()));
    }

    #[test]
    fn workers_share_the_memtable_budget_of_the_node() {
        for (core_count, worker_count, expected_mib) in [(2, 1, 64), (3, 2, 64), (4, 3, 42), (5, 1, 128), (32, 24, 32)]
        {
            let config = NodeConfig { cores: NonZeroUsize::new(core_count), ..NodeConfig::default() };
            let options = config.build_worker_options(worker_count).unwrap();
            assert_eq!(options.storage.total_memtable_bytes >> 20, expected_mib);
        }
    }

    #[test]
    fn kernel_threads_leave_cores_for_other_threads() {
        let expected_counts = [(1, 1, 1), (2, 1, 1), (3, 1, 2), (5, 1, 4), (8, 2, 3), (32, 6, 4), (2000, 255, 4)];
        for (core_count, expected_worker_count, expected_thread_count) in expected_counts {
            let config = NodeConfig { cores: NonZeroUsize::new(core_count), ..NodeConfig::default() };
            assert_eq!(config.get_worker_count(), expected_worker_count);
            assert_eq!(config.get_threads_per_worker(expected_worker_count), expected_thread_count);
        }
    }

    #[test]
    fn workers_of_an_older_directory_get_one_thread_each() {
        for (core_count, stored_worker_count) in [(2, 1), (5, 4), (8, 6), (32, 24), (4, 24)] {
            let config = NodeConfig { cores: NonZeroUsize::new(core_count), ..NodeConfig::default() };
            assert_eq!(config.get_threads_per_worker(stored_worker_count), 1);
        }
    }
}
