//! Each node has a small file system of its own. Mounting one needs root, or a user namespace.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::Operator;
use kenvat_local_cluster::LocalClusterOptions;
use tempfile::TempDir;

use super::attacks::{Attack, Attacker};
use super::{NODE_COUNT, assert_bounded_during, create_cluster_options, list_attack_groups};
use crate::fixture::{Fixture, RunCommand, wait_until};
use crate::swaps::Market;

const DISK_BYTES: u64 = 2 << 30;
/// An idle worker's log takes up to 160 MiB: `min_log_bytes`, its first and last segments, and four spare ones. The other
/// 32 MiB are for tables.
const MAX_IDLE_BYTES: u64 = 192 << 20;

/// Mounts a tmpfs at each node's data directory.
struct SmallDisks(TempDir);

impl SmallDisks {
    fn mount(size_bytes: u64) -> Result<Self> {
        let disks = Self(TempDir::with_prefix("kenvat-small-disks-")?);
        for path in (0..NODE_COUNT).map(|node_index| disks.get_path(node_index)) {
            fs::create_dir(&path)?;
            let options = format!("size={size_bytes},mode=700");
            Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(path).capture_output(true)?;
        }
        Ok(disks)
    }

    fn get_path(&self, node_index: usize) -> PathBuf {
        self.0.path().join(format!("node-{node_index}"))
    }

    async fn start_cluster(&self) -> Result<Fixture> {
        let (directory, node_configuration) = (Some(self.0.path().into()), "vat_memory_mib = 256".into());
        Fixture::start_with_options(LocalClusterOptions { directory, node_configuration, ..create_cluster_options() })
            .await
    }

    fn read_used_bytes(&self, node_index: usize) -> Result<u64> {
        let statistics = rustix::fs::statvfs(self.get_path(node_index))?;
        Ok((statistics.f_blocks - statistics.f_bavail) * statistics.f_frsize)
    }

    /// Takes all free space, as another program might, and returns the file that holds it.
    fn fill_disk(&self, node_index: usize) -> Result<PathBuf> {
        let path = self.get_path(node_index).join("filler");
        let error = std::io::copy(&mut std::io::repeat(1), &mut File::create(&path)?).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        Ok(path)
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").args((0..NODE_COUNT).map(|index| self.get_path(index))).status();
    }
}

async fn assert_disks_keep_space(attacks: &[Attack], duration: Duration) -> Result<()> {
    let disks = SmallDisks::mount(DISK_BYTES)?;
    let fixture = disks.start_cluster().await?;
    let attacker = Attacker::create(&fixture).await?;
    let measure_node = |node_index| disks.read_used_bytes(node_index);
    assert_bounded_during(&fixture, attacker.run_attacks(attacks), duration, measure_node, DISK_BYTES - (16 << 20))
        .await
}

/// Detects a leak of used or granted space that is too small to raise an alarm.
async fn assert_no_space_is_leaked(disks: &SmallDisks, fixture: &Fixture) -> Result<()> {
    for node_index in 0..NODE_COUNT {
        wait_until(async || Ok(disks.read_used_bytes(node_index)? <= MAX_IDLE_BYTES))
            .await
            .with_context(|| format!("idle node {node_index} uses more than {MAX_IDLE_BYTES} bytes"))?;
    }
    let token = fixture.cluster.admin_profile().token.context("the administrator's profile has no token")?;
    let (_, _, statuses) = Operator { client: fixture.client.clone(), token }.get_cluster_status().await?;
    assert_eq!(statuses.len(), NODE_COUNT);
    let shards = statuses.iter().flat_map(|status| &status.shards);
    assert_eq!(shards.filter_map(|shard| shard.metrics.get("granted_disk_bytes")).max(), Some(&0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs about 10 GiB of memory"]
async fn no_attack_fills_a_small_disk() -> Result<()> {
    for attacks in list_attack_groups() {
        print!("{attacks:?}: ");
        assert_disks_keep_space(attacks, Duration::from_secs(30)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs about 10 GiB of memory"]
async fn nodes_lose_nothing_on_full_disks_and_continue_once_space_is_freed() -> Result<()> {
    for full_disk_count in [1, NODE_COUNT] {
        let disks = SmallDisks::mount(DISK_BYTES)?;
        let fixture = disks.start_cluster().await?;
        let market = Market::create(&fixture).await?;
        let fill_and_free_disks = async {
            let paths = (0..full_disk_count).map(|index| disks.fill_disk(index)).collect::<Result<Vec<_>>>()?;
            fixture.wait_for_status_text("disk is full").await?;
            // The log's prepared segments last a little longer.
            tokio::time::sleep(Duration::from_secs(20)).await;
            fixture.cluster.check_processes()?;
            Ok(paths.iter().try_for_each(fs::remove_file)?)
        };
        market.run_swaps_during(&fixture, fill_and_free_disks).await?;
        fixture.wait_until_healthy()?;
        market.assert_swap_is_paid().await?;
        market.assert_balances_match_receipts().await?;
        market.assert_conserved().await?;
        assert_no_space_is_leaked(&disks, &fixture).await?;
    }
    Ok(())
}
