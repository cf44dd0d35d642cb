//! One account with default quotas tries to exhaust the nodes, while another account's swaps continue.
//!
//! `scripts/test --full` runs the large tests. `KENVAT_ATTACKS_PER_RUN=1` runs each attack by itself.

mod attacks;
mod compiler_process;
mod disk;
mod long_turns;
mod memory;

use std::time::{Duration, Instant};

use anyhow::Result;
use kenvat_local_cluster::LocalClusterOptions;

use self::attacks::{ALL_ATTACKS, Attack};
use crate::fixture::{BINARY, Fixture, TEST_TIMEOUT};
use crate::swaps::Market;

const NODE_COUNT: usize = 3;
/// The sequential swaps that must start and be paid after an attack has had its whole duration, while it continues.
const LATE_SWAP_COUNT: u64 = 3;

fn create_cluster_options() -> LocalClusterOptions {
    let (workers_per_node, shards_per_worker) = (Some(1), Some(2));
    let defaults = LocalClusterOptions::new(BINARY, NODE_COUNT);
    LocalClusterOptions { workers_per_node, shards_per_worker, timeout: TEST_TIMEOUT, ..defaults }
}

/// Returns groups of four attacks, or of `KENVAT_ATTACKS_PER_RUN`, and then all together.
fn list_attack_groups() -> impl Iterator<Item = &'static [Attack]> {
    let group_size = std::env::var("KENVAT_ATTACKS_PER_RUN").map_or(4, |text| text.parse().expect("it is a count"));
    ALL_ATTACKS.chunks(group_size).chain([&ALL_ATTACKS[..]])
}

/// Runs `attack` for at least `duration`, beside swaps that must all be paid. Fails as soon as `measure_node` exceeds
/// `limit_bytes` for a node.
async fn assert_bounded_during(
    fixture: &Fixture,
    attack: impl Future<Output = Result<()>>,
    duration: Duration,
    measure_node: impl Fn(usize) -> Result<u64>,
    limit_bytes: u64,
) -> Result<()> {
    let (market, mut swap_count, mut peak_bytes) = (Market::create(fixture).await?, 0, 0);
    let run_swaps = async {
        let (start, mut late_count) = (Instant::now(), 0);
        while late_count < LATE_SWAP_COUNT {
            late_count += u64::from(start.elapsed() >= duration);
            market.assert_swap_is_paid().await?;
            swap_count += 1;
        }
        Ok(())
    };
    let check_nodes = async {
        loop {
            for node_index in 0..NODE_COUNT {
                peak_bytes = measure_node(node_index)?.max(peak_bytes);
                anyhow::ensure!(peak_bytes <= limit_bytes, "node {node_index} uses {} MiB", peak_bytes >> 20);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result: Result<()> = tokio::select! {
        result = attack => result,
        result = run_swaps => result,
        result = check_nodes => result,
    };
    println!("peak {} of {} MiB, {swap_count} swaps", peak_bytes >> 20, limit_bytes >> 20);
    result.and(fixture.cluster.check_processes())?;
    market.assert_conserved().await
}
