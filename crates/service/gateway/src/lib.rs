//! The HTTP side of a node: the JSON API, the metrics and the web console. `docs/http-api.md` is its manual.
//!
//! The gateway is an ordinary client of the cluster. It has no authority and no durable state of its own, so any node
//! can serve any request, and a request that is repeated through another node still runs once.

mod administration;
mod assets;
mod backups;
mod body;
mod call_times;
mod cluster;
mod conversion;
#[cfg(test)]
mod cost_tests;
mod error;
mod extract;
mod leadership;
mod listener;
mod monitoring;
mod pool;
mod records;
mod requester;
mod routes;
mod sessions;

use std::sync::Arc;

use anyhow::Result;
use kenvat_client::settlements::ShardMonitor;
use kenvat_server::{HttpConfig, NodeHandle};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::runtime::{Builder, Runtime};

use crate::backups::Backups;
use crate::body::MAX_TOTAL_BODY_BYTES;
use crate::call_times::PauseDetector;
use crate::cluster::ClusterAccess;
use crate::conversion::{ConversionQueue, MAX_INLINE_BYTES};
use crate::listener::Listener;
use crate::monitoring::Monitor;
use crate::pool::Pool;

/// A running gateway. Dropping it closes its connections.
pub struct Gateway {
    _runtime: Runtime,
}

/// What all requests share.
struct GatewayState {
    node: NodeHandle,
    cluster: Arc<ClusterAccess>,
    monitor: Monitor,
    connections: Arc<Pool>,
    requests: Arc<Pool>,
    body_bytes: Arc<Pool>,
    conversions: ConversionQueue,
    backups: Backups,
    shard_monitor: Arc<ShardMonitor>,
    pause_detector: Arc<Mutex<PauseDetector>>,
}

type SharedState = Arc<GatewayState>;

impl GatewayState {
    fn new(node: NodeHandle, max_connections: usize, conversions: ConversionQueue, backups: Backups) -> SharedState {
        Arc::new(Self {
            cluster: Arc::new(ClusterAccess::new(&node)),
            node,
            monitor: Monitor::default(),
            connections: Pool::new(max_connections),
            requests: Pool::new(max_connections),
            body_bytes: Pool::new(MAX_TOTAL_BODY_BYTES),
            conversions,
            backups,
            shard_monitor: Arc::default(),
            pause_detector: Arc::new(Mutex::new(PauseDetector::new())),
        })
    }
}

impl Gateway {
    /// Starts serving on threads of its own.
    pub fn start(config: &HttpConfig, node: NodeHandle) -> Result<Self> {
        let thread_count = config.threads.map_or(node.kernel_thread_count().div_ceil(3), |count| count.get().into());
        let runtime =
            Builder::new_multi_thread().worker_threads(thread_count).thread_name("http").enable_all().build()?;
        let listener = runtime.block_on(async { Listener::bind(config, &node) })?;
        // The replicas' files and the node's own connections need the other descriptors.
        let descriptor_share = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).div_ceil(8);
        let max_connections = descriptor_share.min(config.max_connections.get().into()) as usize;
        let conversions = ConversionQueue::new(thread_count, MAX_INLINE_BYTES);
        let backups = Backups::new(config.backup_location.clone());
        let state = GatewayState::new(node, max_connections, conversions, backups);
        runtime.spawn(PauseDetector::run_ticks(state.pause_detector.clone()));
        runtime.spawn(listener.accept_connections(state));
        Ok(Self { _runtime: runtime })
    }
}
