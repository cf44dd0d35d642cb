//! Runs an uploader for each shard that a node leads or must copy, for as long as the cluster has an archive.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::{Either, join_all, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::{ArchiveAssignment, ArchiveProgress, ShardLogs, UploaderRole};
use tokio::sync::Semaphore;

use super::layout::Segment;
use super::shard_uploader::ShardUploader;
use super::spool::Spool;
use crate::BackupStore;

/// How soon a new leader's uploader starts.
const ASSIGNMENT_INTERVAL: Duration = Duration::from_millis(250);
/// How often a node without an archive looks for one.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const FOLLOWERS_PER_SHARD: usize = 2;

/// The owner of some shards' logs, a clock, and the way to a store. The server and the simulator implement it.
pub trait ArchiveSource {
    fn call_logs<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut dyn ShardLogs) -> T + Send + 'static,
    ) -> impl Future<Output = T>;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;

    fn open_store(&self, location: &str) -> Result<Rc<BackupStore>>;

    /// Opens a store on the owner's disk, which nothing else uses.
    fn open_spool(&self) -> Result<Rc<BackupStore>>;
}

/// What all uploaders of one node share.
pub struct UploadLimits {
    /// One permit for each byte of the segments that wait for the store.
    pub(super) queued_bytes: Semaphore,
    /// The same for the followers' copies, which must not take the leaders' room.
    pub(super) copied_bytes: Semaphore,
    pub(super) max_queued_bytes: u32,
    pub(super) bases: Semaphore,
}

impl UploadLimits {
    pub fn new(max_queued_bytes: u32, max_base_count: usize) -> Self {
        let (queued_bytes, bases) = (Semaphore::new(max_queued_bytes as usize), Semaphore::new(max_base_count));
        let copied_bytes = Semaphore::new(FOLLOWERS_PER_SHARD * max_queued_bytes as usize);
        Self { queued_bytes, copied_bytes, max_queued_bytes, bases }
    }
}

/// What the uploaders of one source share.
pub(super) struct UploadContext<'a, S> {
    pub source: &'a S,
    pub limits: &'a UploadLimits,
    pub store: Rc<BackupStore>,
    /// `None` if the disk has refused it.
    pub spool: Option<Spool>,
    pub assignment: RefCell<ArchiveAssignment>,
}

impl<S: ArchiveSource> UploadContext<'_, S> {
    pub async fn run_with_timeout<T>(&self, timeout: Duration, request: impl Future<Output = Result<T>>) -> Result<T> {
        match select(pin!(request), pin!(self.source.sleep(timeout))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(anyhow!("{} has not answered within {timeout:?}", self.store.location())),
        }
    }

    /// Uploads the copies that an earlier process has left.
    async fn upload_spooled_segments(&self, segments: BTreeMap<ShardId, Vec<Segment>>) -> Infallible {
        let upload_shard = async |(shard, segments)| {
            ShardUploader::new(self, shard, UploaderRole::Follower).upload_spooled_copy(segments).await
        };
        join_all(segments.into_iter().map(&upload_shard)).await;
        std::future::pending().await
    }

    /// Returns when the archive is stopped or replaced.
    async fn upload_shards(&self) {
        let (mut uploaders, mut reading_uploaders) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let ArchiveAssignment { led_shards, copied_shards, .. } = self.assignment.borrow().clone();
            for (role, shards) in [(UploaderRole::Leader, led_shards), (UploaderRole::Follower, copied_shards)] {
                for shard in shards {
                    reading_uploaders.entry((shard, role)).or_insert_with(|| {
                        let uploader = Rc::new(ShardUploader::new(self, shard, role));
                        let running_uploader = uploader.clone();
                        uploaders.push(async move { running_uploader.run().await });
                        uploader
                    });
                }
            }
            let mut next_assignment = pin!(async {
                self.source.sleep(ASSIGNMENT_INTERVAL).await;
                self.source.call_logs(|logs| logs.get_archive_assignment()).await
            });
            let assignment = loop {
                match select(next_assignment.as_mut(), uploaders.next()).await {
                    Either::Left((assignment, _)) => break assignment,
                    Either::Right((Some(()), _)) => {}
                    Either::Right((None, _)) => break next_assignment.await,
                }
            };
            reading_uploaders.retain(|_, uploader| !uploader.is_unassigned.get());
            let current = &mut *self.assignment.borrow_mut();
            let is_same_archive = |next: &ArchiveAssignment| {
                (next.settings.id, &next.settings.location) == (current.settings.id, &current.settings.location)
            };
            let Some(assignment) = assignment.filter(is_same_archive) else { return };
            *current = assignment;
        }
    }
}

/// Archives the shards that `source` leads. It only reads their logs, so nothing in the cluster waits for it.
pub async fn run_uploader(source: &impl ArchiveSource, limits: &UploadLimits) -> Infallible {
    loop {
        if let Some(assignment) = source.call_logs(|logs| logs.get_archive_assignment()).await {
            match source.open_store(&assignment.settings.location) {
                Ok(store) => {
                    let result = async { Spool::open(source.open_spool()?, assignment.settings.id).await }.await;
                    let result = result.inspect_err(|error| {
                        tracing::warn!(
                            error = format!("{error:#}"),
                            "segments that wait for the archive stay in memory"
                        )
                    });
                    let (spool, segments) = result.ok().unzip();
                    let context = UploadContext { source, limits, store, spool, assignment: assignment.into() };
                    let upload_spool = pin!(context.upload_spooled_segments(segments.unwrap_or_default()));
                    select(pin!(context.upload_shards()), upload_spool).await;
                }
                Err(error) => {
                    let progress = ArchiveProgress { error: Some(format!("{error:#}")), ..ArchiveProgress::default() };
                    let shards = assignment.led_shards.into_iter();
                    let report = move |logs: &mut dyn ShardLogs| {
                        shards.for_each(|shard| logs.report_archive_progress(shard, progress.clone()))
                    };
                    source.call_logs(report).await;
                }
            }
        }
        source.sleep(IDLE_INTERVAL).await;
    }
}
