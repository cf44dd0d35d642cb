//! Requests the pages of single shards, with timeouts that follow their latencies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::settlement_feed::{FeedPage, FeedQuery, FeedStart};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::operator::get_retry_delay;
use crate::{ClientError, Operator};

/// The timeouts of a shard's consecutive attempts. It delays the other shards only during the first. After the last, a reader
/// that does not follow fails.
pub(super) const ATTEMPT_TIMEOUTS_S: [u64; 6] = [1, 2, 4, 8, 8, 8];
/// An attempt may take this multiple of its shard's last latency, up to the last of [`ATTEMPT_TIMEOUTS_S`].
const LATENCY_FACTOR: u32 = 4;
/// A probe makes the attempts from this index of [`ATTEMPT_TIMEOUTS_S`] on.
const FIRST_PROBE_ATTEMPT: usize = 3;

/// A shard's page, and the number of shards that its leader knows of.
pub(super) type FetchResult = Result<(FeedPage, u32), ClientError>;

/// Which shards of one cluster are slow or unavailable. Short-lived readers that share it wait long enough for a slow shard,
/// and do not wait for an unavailable one.
#[derive(Default)]
pub struct ShardMonitor {
    latencies: Mutex<BTreeMap<u32, Duration>>,
    /// The shards that have left a reader without an answer, until their probes end.
    probed_shards: Mutex<BTreeSet<u32>>,
}

#[derive(Clone)]
pub(super) struct PageFetcher {
    pub operator: Arc<Operator>,
    pub monitor: Arc<ShardMonitor>,
}

fn get_attempt_timeout(failure_count: usize) -> Duration {
    Duration::from_secs(ATTEMPT_TIMEOUTS_S[failure_count.min(ATTEMPT_TIMEOUTS_S.len() - 1)])
}

impl PageFetcher {
    pub async fn fetch_page(&self, shard: u32, query: FeedQuery, failure_count: usize) -> FetchResult {
        let latency = self.monitor.latencies.lock().get(&shard).copied().unwrap_or_default();
        let min_timeout = (LATENCY_FACTOR * latency).min(get_attempt_timeout(usize::MAX));
        let timeout = get_attempt_timeout(failure_count).max(min_timeout);
        let (query, retry_delay) = (ShardQuery::Settlements(query), get_retry_delay(timeout).max(min_timeout / 2));
        let start_time = Instant::now();
        let answer = self.operator.query_shard_with_retry_delay(ShardId(shard), query, timeout, retry_delay).await?;
        self.monitor.latencies.lock().insert(shard, start_time.elapsed());
        match answer {
            (ShardAnswer::Settlements(page), shard_count) => Ok((page, shard_count)),
            _ => Err(ClientError::from_unexpected_reply("the response is not a page of settlements")),
        }
    }

    pub fn is_probing(&self, shard: u32) -> bool {
        self.monitor.probed_shards.lock().contains(&shard)
    }

    /// Measures the latency of `shard` in the background, unless that is in progress.
    pub fn start_probe(&self, shard: u32) {
        if !self.monitor.probed_shards.lock().insert(shard) {
            return;
        }
        let fetcher = self.clone();
        tokio::spawn(async move {
            let query = FeedQuery { start: FeedStart::Recent(0), max_bytes: 1 };
            for failure_count in FIRST_PROBE_ATTEMPT..ATTEMPT_TIMEOUTS_S.len() {
                let result = fetcher.fetch_page(shard, query, failure_count).await;
                if !matches!(result, Err(ClientError::Unavailable { .. })) {
                    break;
                }
            }
            fetcher.monitor.probed_shards.lock().remove(&shard);
        });
    }
}
