//! `--archive`: the local cluster archives itself during the load.

use anyhow::{Result, bail};
use kenvat_backup::BackupStore;
use kenvat_backup::archive::{ArchiveHealth, ArchiveOptions, start_archive};
use kenvat_client::Operator;

use crate::deployment::poll_until;
use crate::run::{Run, connect_client};

/// Waits for the first bases, so that the load runs on a restorable cluster.
pub async fn start_archive_if_requested(run: &Run) -> Result<()> {
    let Some(location) = &run.options.archive else { return Ok(()) };
    let operator = Operator { client: connect_client(&run.profile).await?, token: run.admin_token };
    start_archive(&operator, &BackupStore::create(location)?, ArchiveOptions::default()).await?;
    poll_until("the archive's first bases", async || {
        let (_, map, statuses) = operator.get_cluster_status().await?;
        let health = ArchiveHealth::from_statuses(&map, &statuses);
        if let Some((shard, error)) = health.errors.first_key_value() {
            bail!("the leader of shard {shard} cannot archive it: {error}");
        }
        Ok(health.restorable_time_us.map(drop))
    })
    .await
}
