//! Measures for how long each shard answers nothing.
//!
//! A late swap does not say which of its shards stalled, so each shard gets a steady series of calls that involve no
//! other shard. A silence runs from one answer to the next, and so overstates a stall by up to the probe interval. The probes
//! have their own account, so that refusals of the load's account do not count as a stall.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use kenvat_client::Client;
use kenvat_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::contracts::Registry;
use crate::deployment::retry_overloaded;
use crate::load::{RunClock, SECOND_US};
use crate::run::Run;

const MIN_PROBE_INTERVAL_US: u64 = 10_000;
const MAX_PROBES_PER_S: u64 = 4_000;

/// Stalls are ordered by their durations.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stall {
    pub duration_us: u64,
    pub shard: ShardId,
    /// On the run's clock, which starts with the warm-up.
    pub silence_start_us: u64,
}

pub struct StallProbes {
    registries: Vec<Registry>,
    /// For each registry, the silences that may be its longest. The last one is open.
    silences: Vec<RefCell<Vec<Range<u64>>>>,
}

impl StallProbes {
    /// Opens sessions on this process's share of the shards, or on none in a run without faults.
    pub async fn open(run: &Run, client: &Client) -> Result<Self> {
        let shard_count = if run.affected_shards.is_some() { run.deployment.shard_count } else { 0 };
        let shards = (1..=shard_count).skip(run.options.process_index).step_by(run.options.process_count);
        let (shards, name_suffix) =
            (Vec::from_iter(shards.map(ShardId)), format!("-probes-{}", run.options.process_index));
        let sessions = match shards.is_empty() {
            true => Vec::new(),
            false => run.deployment.open_separate_sessions(client, &name_suffix, &shards).await?,
        };
        let registries = sessions.iter().map(|session| Registry(session.root())).collect();
        Ok(Self { registries, silences: vec![RefCell::default(); sessions.len()] })
    }

    /// Probes until the future is dropped.
    pub async fn probe_shards(&self, clock: RunClock) -> std::convert::Infallible {
        let interval_us = MIN_PROBE_INTERVAL_US.max(self.registries.len() as u64 * SECOND_US / MAX_PROBES_PER_S);
        let probe_shard = async |registry: &Registry, silences: &RefCell<Vec<Range<u64>>>| {
            loop {
                let start_us = clock.get_time_us();
                silences.borrow_mut().push(start_us..u64::MAX);
                tokio::time::sleep(Duration::from_micros(interval_us)).await;
                // An error reply is an answer too, but `Overloaded` can come from the client itself.
                _ = retry_overloaded(|| registry.get("")).await;
                let (mut silences, end_us) = (silences.borrow_mut(), clock.get_time_us());
                silences.pop();
                if silences.is_empty() || end_us - start_us > 3 * interval_us {
                    silences.push(start_us..end_us);
                }
            }
        };
        tokio::time::sleep(clock.get_delay(clock.warmup_us)).await;
        join_all(
            self.registries.iter().zip(&self.silences).map(|(registry, silences)| probe_shard(registry, silences)),
        )
        .await;
        std::future::pending().await
    }

    /// Returns the long silences of each shard. Those that are still open end at `end_us`.
    pub fn list_silences(&self, end_us: u64) -> Vec<(ShardId, Range<u64>)> {
        let shards = self.registries.iter().map(|registry| registry.0.vat().shard());
        let list_shard_silences = |(shard, silences): (ShardId, &RefCell<Vec<Range<u64>>>)| {
            silences.take().into_iter().map(move |silence| (shard, silence.start..silence.end.min(end_us)))
        };
        shards.zip(&self.silences).flat_map(list_shard_silences).collect()
    }

    pub async fn close_sessions(&self) -> Result<()> {
        try_join_all(self.registries.iter().map(|registry| registry.0.session().close())).await?;
        Ok(())
    }
}
