//! A node's resident memory stays within the bound of `docs/internals/vats.md`.

use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_local_cluster::LocalClusterOptions;

use super::attacks::{Attack, Attacker};
use super::{assert_bounded_during, create_cluster_options, list_attack_groups};
use crate::fixture::Fixture;

const VAT_MEMORY_MIB: u64 = 256;
/// Less than the documented sum for one worker that leads two shards, since no attack fills every part.
const MAX_RESIDENT_BYTES: u64 = 3 << 30;

fn read_resident_bytes(fixture: &Fixture, node_index: usize) -> Result<u64> {
    let process_id = fixture.cluster.get_process_id(node_index).context("the node has ended")?;
    let page_counts = std::fs::read_to_string(format!("/proc/{process_id}/statm"))?;
    Ok(page_counts.split(' ').nth(1).context("statm has no resident size")?.parse::<u64>()? * 4096)
}

async fn assert_bounded_memory(attacks: &[Attack], duration: Duration) -> Result<()> {
    let node_configuration = format!("vat_memory_mib = {VAT_MEMORY_MIB}");
    let fixture =
        Fixture::start_with_options(LocalClusterOptions { node_configuration, ..create_cluster_options() }).await?;
    let attacker = Attacker::create(&fixture).await?;
    let measure_node = |node_index| read_resident_bytes(&fixture, node_index);
    assert_bounded_during(&fixture, attacker.run_attacks(attacks), duration, measure_node, MAX_RESIDENT_BYTES).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs about 10 GiB of memory"]
async fn no_attack_exceeds_the_memory_bound() -> Result<()> {
    for attacks in list_attack_groups() {
        print!("{attacks:?}: ");
        assert_bounded_memory(attacks, Duration::from_secs(20)).await?;
    }
    Ok(())
}
