//! Starts and stops a cluster's archive, and combines what its leaders report.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_ok;
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::ArchiveSettings;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::problem::format_duration;
use kenvat_protocol::status::{Metric, WorkerStatus};
use serde::Serialize;

use super::{Archive, format_time_us};
use crate::transport::{REQUEST_TIMEOUT, get_current_map, send_with_timeout};
use crate::{BackupStore, Transport};

const DEFAULT_INTERVAL_S: u32 = 1;
const DEFAULT_RETENTION_S: u64 = 86_400;

/// `None` keeps the value of an archive that continues, and is the default for a new one.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveOptions {
    /// Random. An archive that continues keeps its id.
    pub new_id: u64,
    pub interval_s: Option<u32>,
    pub retention_s: Option<u64>,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self { new_id: rand::random(), interval_s: None, retention_s: None }
    }
}

/// Makes the nodes archive the cluster to `store`, which is empty or holds the cluster's current archive.
pub async fn start_archive(
    transport: &impl Transport,
    store: &BackupStore,
    options: ArchiveOptions,
) -> Result<ArchiveSettings> {
    let (location, current) = (store.resolve_location()?, get_archive_settings(transport).await?);
    let archive = Archive::find_or_repair(store, current.as_ref().map_or(options.new_id, |current| current.id)).await?;
    let continued = current.as_ref().filter(|current| archive.as_ref().map(Archive::id) == Some(current.id));
    if let Some(current) = current.as_ref().filter(|current| current.is_running && continued.is_none()) {
        bail!("the cluster is archived to {}; run `kenvat archive stop` first", current.location);
    }
    let settings = ArchiveSettings {
        id: continued.map_or(options.new_id, |continued| continued.id),
        version: current.as_ref().map_or(0, |current| current.version + 1),
        interval_s: options
            .interval_s
            .or(continued.map(|continued| continued.interval_s))
            .unwrap_or(DEFAULT_INTERVAL_S),
        retention_s: options
            .retention_s
            .or(continued.map(|continued| continued.retention_s))
            .unwrap_or(DEFAULT_RETENTION_S),
        location,
        is_running: true,
    };
    settings.check_limits().map_err(anyhow::Error::msg)?;
    if let Some(continued) = continued {
        let archive = Archive::open(store, settings.id).await?;
        if !continued.is_running {
            archive.record_stop(get_cluster_time_us(transport).await?).await?;
        }
    } else {
        ensure!(archive.is_none(), "{} holds another archive; choose another location, or delete it", store.location());
        store.check_unused().await?;
        Archive::create(store, settings.id).await?;
    }
    set_archive_settings(transport, settings).await
}

/// Keeps the stored objects. Repeating it changes nothing.
pub async fn stop_archive(transport: &impl Transport) -> Result<ArchiveSettings> {
    let current = get_archive_settings(transport).await?.context("the cluster has no archive")?;
    set_archive_settings(transport, ArchiveSettings { version: current.version + 1, is_running: false, ..current })
        .await
}

async fn get_archive_settings(transport: &impl Transport) -> Result<Option<ArchiveSettings>> {
    match transport.send_request(OperatorRequest::Control(ControlRequest::GetCurrentMap)).await? {
        OperatorResponse::ClusterMap { map, .. } if map.is_formed() => Ok(map.archive),
        OperatorResponse::ClusterMap { .. } => bail!("the cluster is not formed"),
        _ => bail!("the response is not a cluster map"),
    }
}

async fn get_cluster_time_us(transport: &impl Transport) -> Result<u64> {
    let map = get_current_map(transport).await?;
    let workers = map.get_placement(ShardId::CONTROL).context("the cluster is not formed")?.members();
    let requests = workers.map(|worker| {
        Box::pin(async move {
            match send_with_timeout(transport, OperatorRequest::GetWorkerStatus { worker }, REQUEST_TIMEOUT).await? {
                OperatorResponse::WorkerStatus(status) => Ok(status.cluster_time_us),
                _ => bail!("worker {worker} sent another kind of response"),
            }
        })
    });
    Ok(select_ok(requests).await.context("no worker of the control group reports the cluster's time")?.0)
}

async fn set_archive_settings(transport: &impl Transport, settings: ArchiveSettings) -> Result<ArchiveSettings> {
    transport.send_request(OperatorRequest::Control(ControlRequest::SetArchive(settings.clone()))).await?;
    Ok(settings)
}

/// What the shards' leaders report about a running archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ArchiveHealth {
    /// Every shard is archived up to this time.
    pub restorable_time_us: Option<u64>,
    pub cluster_time_us: u64,
    /// Those without a reachable leader that knows of the archive.
    pub silent_shards: Vec<ShardId>,
    pub shards_writing_bases: Vec<ShardId>,
    /// The last error of each shard that has one.
    pub errors: BTreeMap<ShardId, String>,
}

impl ArchiveHealth {
    pub fn get_lag(&self) -> Option<Duration> {
        self.restorable_time_us.map(|time_us| Duration::from_micros(self.cluster_time_us.saturating_sub(time_us)))
    }

    pub fn describe_restorable_time(&self) -> String {
        match self.restorable_time_us.map(format_time_us).zip(self.get_lag().map(format_duration)) {
            Some((time, lag)) => format!("The archive's newest restorable time is {time}, {lag} ago."),
            None => {
                "The archive's newest restorable time is unknown, since the shards report no common one.".to_owned()
            }
        }
    }

    pub fn from_statuses(map: &ClusterMap, statuses: &[WorkerStatus]) -> Self {
        let shards = statuses.iter().flat_map(|status| &status.shards);
        let get_cuts = |metric| shards.clone().filter_map(move |status| status.metrics.find_value(metric));
        // One shard's base may follow the end of another's log.
        let cuts = get_cuts(Metric::ArchiveFirstCut).max().zip(get_cuts(Metric::ArchiveEndCut).min());
        let has_common_cut = cuts.is_none_or(|(first_cut, end_cut)| first_cut < end_cut);
        let reports = shards.filter_map(|status| Some((status.shard, status.archive.as_ref()?)));
        let archive_id = map.archive.as_ref().map(|settings| settings.id);
        let reports = BTreeMap::from_iter(reports.filter(|(_, report)| Some(report.archive_id) == archive_id));
        let shards = (1..=map.shard_count()).map(ShardId);
        let earliest_end_us = shards.clone().map(|shard| reports.get(&shard)?.restorable_time_us).min().flatten();
        Self {
            restorable_time_us: earliest_end_us.filter(|_| has_common_cut),
            cluster_time_us: statuses.iter().map(|status| status.cluster_time_us).max().unwrap_or(0),
            silent_shards: shards.filter(|shard| !reports.contains_key(shard)).collect(),
            shards_writing_bases: reports
                .iter()
                .filter(|(_, report)| report.is_writing_base)
                .map(|(&shard, _)| shard)
                .collect(),
            errors: reports.iter().filter_map(|(&shard, report)| Some((shard, report.error.clone()?))).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::status::{ArchiveStatus, ShardStatus};

    use super::*;

    #[test]
    fn names_no_time_until_every_log_reaches_the_latest_base() {
        let settings = ArchiveSettings {
            id: 1,
            version: 0,
            location: String::new(),
            interval_s: 1,
            retention_s: 9,
            is_running: true,
        };
        let map = ClusterMap { placements: vec![Default::default(); 3], archive: Some(settings), ..Default::default() };
        let create_status = |(shard, (first_cut, end_cut))| ShardStatus {
            shard: ShardId(shard),
            metrics: [(Metric::ArchiveFirstCut, first_cut), (Metric::ArchiveEndCut, end_cut)].into_iter().collect(),
            archive: Some(ArchiveStatus {
                archive_id: 1,
                restorable_time_us: Some(end_cut * 1_000_000),
                is_writing_base: false,
                error: None,
            }),
            ..ShardStatus::default()
        };
        for (cuts, expected_time_us) in [([(9, 10), (10, 11)], None), ([(9, 11), (10, 12)], Some(11_000_000))] {
            let status = WorkerStatus { shards: (1..).zip(cuts).map(create_status).collect(), ..Default::default() };
            assert_eq!(ArchiveHealth::from_statuses(&map, &[status]).restorable_time_us, expected_time_us);
        }
    }
}
