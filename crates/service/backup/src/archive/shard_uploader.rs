//! Archives one shard: it turns the committed log into segments, uploads them in order, and adds a base when one is due.
//!
//! A leader keeps nothing on disk. The store's listing says where to continue, and a full queue only stops the reads of the log. If
//! the log is truncated meanwhile, the archive has a gap and continues from a new base.

mod bases;
mod chain_check;
mod copy;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::mem::take;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::{Either, join, select};
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::{ArchiveProgress, CutStamp, LogRead, UploaderRole};
use kenvat_protocol::backup::is_portable_key;
use kenvat_protocol::replica_storage::SnapshotId;
use kenvat_storage::compact_batches;
use tokio::sync::{Notify, SemaphorePermit, mpsc};

use super::Archive;
use super::catalog::ShardCatalog;
use super::layout::{Base, Segment};
use super::objects::ObjectCodec;
use super::retention::enforce_retention;
use super::uploader::{ArchiveSource, UploadContext};
use crate::store::WriteMode;

/// Each shard reads at its own phase of this, so that the uploads of one cut do not reach a disk or a network together.
const READ_INTERVAL: Duration = Duration::from_millis(400);
const PREFETCH_DELAY: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An upload's timeout is this plus a second for each MiB. It doubles with each timeout, in case the link is that slow.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TIMEOUT_FACTOR: u32 = 64;
/// In a directory, a part also waits for the pauses that leave the disk to the logs.
const FIRST_PART_TIMEOUT_FACTOR: u32 = 2;
const LIST_TIMEOUT: Duration = Duration::from_secs(120);
/// After this, a new leader reads its log without knowing how much of it the store has.
const SLOW_LISTING_DURATION: Duration = Duration::from_secs(1);
/// The followers copy a queue that has not been empty for this many [`READ_INTERVAL`]s. Under load their logs last 10 s.
const MAX_WAITING_READ_COUNT: u32 = 5;
/// A leader whose log starts after the store's asks the followers for the segments in between for this many [`READ_INTERVAL`]s.
const HOLE_READ_COUNT: u32 = 15;
/// A shard whose log starts more cuts ago is archived from a snapshot, which takes fewer requests.
const MAX_ADDED_CUT_COUNT: usize = 60;
/// An unfinished segment is compacted whenever it has grown by this much.
const MAX_UNCOMPACTED_BYTES: usize = 32 << 20;

/// What a segment counts besides its size, since a restore needs a request for each.
const SEGMENT_OVERHEAD_BYTES: u64 = 64 << 10;
/// How often the store is checked for deleted or damaged objects, which a new base then makes unnecessary.
const LISTING_INTERVAL_S: u64 = 600;
/// After the start of a leadership or of an error. The delay then doubles, up to [`LISTING_INTERVAL_S`].
const FIRST_RETENTION_DELAY_S: u64 = 4;
/// An error of the retention is reported for at most this long after its cause has ended.
const MAX_FAILED_RETENTION_DELAY_S: u64 = 60;

/// The consecutive segments that this uploader continues.
#[derive(Default)]
struct Chain {
    /// The end of the last one in the store.
    end: Option<CutStamp>,
    /// The newest base that they complete.
    base: Option<Base>,
    /// The cut of the oldest such base that this uploader knows.
    first_cut: u64,
    /// Their size since that base.
    log_bytes: u64,
}

struct OpenSegment {
    start: CutStamp,
    is_first: bool,
    batches: Vec<Bytes>,
    uncompacted_bytes: usize,
}

/// The first batch that a read of the log takes.
#[derive(Clone, Copy)]
enum LogStart {
    Oldest,
    /// The next one that commits.
    Next,
    /// If the log does not continue this segment of the store, a new chain starts.
    AfterStored(Segment),
    AfterQueued(Segment),
}

type QueuedSegment<'a> = (Segment, Bytes, SemaphorePermit<'a>);

pub(super) struct ShardUploader<'a, S> {
    context: &'a UploadContext<'a, S>,
    shard: ShardId,
    role: UploaderRole,
    /// The segments that wait for the store.
    queued_count: Cell<usize>,
    chain: RefCell<Chain>,
    progress: RefCell<ArchiveProgress>,
    /// The last error of each [`Activity`].
    errors: RefCell<[Option<String>; 4]>,
    /// It outlasts a part, since a snapshot would expire if each part had to find the speed of a slow link again.
    part_timeout_factor: Cell<u32>,
    snapshot: Cell<Option<SnapshotId>>,
    /// After the end of its role, it only empties its queue. The next leadership has another uploader, which does not wait for that.
    pub is_unassigned: Cell<bool>,
}

#[derive(Clone, Copy)]
enum Activity {
    Log,
    Base,
    Check,
    Retention,
}

impl<'a, S: ArchiveSource> ShardUploader<'a, S> {
    pub fn new(context: &'a UploadContext<'a, S>, shard: ShardId, role: UploaderRole) -> Self {
        let (queued_count, chain, progress, errors, snapshot, is_unassigned) = Default::default();
        let part_timeout_factor = FIRST_PART_TIMEOUT_FACTOR.into();
        Self {
            context,
            shard,
            role,
            queued_count,
            chain,
            progress,
            errors,
            part_timeout_factor,
            snapshot,
            is_unassigned,
        }
    }

    pub async fn run(&self) {
        match self.role {
            UploaderRole::Leader => self.upload_while_leading().await,
            UploaderRole::Follower => self.keep_copy().await,
        }
    }

    async fn upload_while_leading(&self) {
        while !self.is_unassigned.get() && self.context.assignment.borrow().led_shards.contains(&self.shard) {
            let result = self.upload_chain().await;
            self.close_snapshot().await;
            self.progress.borrow_mut().is_writing_base = false;
            let delay = if result.is_ok() { READ_INTERVAL } else { RETRY_DELAY };
            self.report_result(Activity::Log, &result).await;
            self.context.source.sleep(delay).await;
        }
        self.is_unassigned.set(true);
    }

    /// Returns after the end of the leadership or a truncation of the log, once the queue is empty.
    async fn upload_chain(&self) -> Result<()> {
        let id = self.context.assignment.borrow().settings.id;
        let codec = &ObjectCodec::for_writing(&self.context.store, id);
        let Some((archive, catalog, mut early_segments)) = self.read_log_until_listed(id, codec).await? else {
            return Ok(());
        };
        let last_segment = catalog.segments.last().copied();
        let plan = last_segment.and_then(|segment| catalog.find_plan(segment.start.cut));
        let log_bytes = plan.iter().flat_map(|plan| &plan.segments).map(get_counted_bytes).sum();
        let (base, first_cut) = (plan.map(|plan| plan.base), catalog.bases.first().map_or(0, |base| base.stamp.cut));
        self.chain.replace(Chain { end: None, base, first_cut, log_bytes });
        self.progress
            .borrow_mut()
            .set_restorable_cuts(first_cut, catalog.find_last_usable_segment().map(|last| last.end));

        early_segments.retain(|(segment, ..)| last_segment.is_some_and(|last| segment.end.cut > last.end.cut));
        if early_segments.first().zip(last_segment).is_some_and(|((first, ..), last)| first.start != last.end) {
            self.record_gap();
        }
        let start = match early_segments.last() {
            Some(&(segment, ..)) => LogStart::AfterQueued(segment),
            None => last_segment.map_or(LogStart::Next, LogStart::AfterStored),
        };
        self.errors.take();
        match self.describe_interruption(&archive, &catalog).filter(|_| base.is_none()) {
            Some(defect) => self.report_defect(defect).await,
            None => self.report_result(Activity::Log, &Ok(())).await,
        }

        let (sender, receiver) = mpsc::unbounded_channel();
        self.queued_count.set(early_segments.len());
        early_segments.into_iter().for_each(|segment| _ = sender.send(segment));
        let copy_log = pin!(join(self.read_log(codec, start, sender), self.upload_segments(receiver)));
        let maintain_archive = pin!(join(self.write_due_bases(&archive, codec), self.delete_old_objects(&archive)));
        let Either::Left(((result, ()), _)) = select(copy_log, maintain_archive).await;
        result
    }

    /// Lists the store. While that is slow or fails, it turns the whole log into segments, before a truncation takes it.
    /// Returns `None` if that read has ended without a segment.
    async fn read_log_until_listed(
        &self,
        id: u64,
        codec: &ObjectCodec,
    ) -> Result<Option<(Archive<'a>, ShardCatalog, Vec<QueuedSegment<'a>>)>> {
        let ((sender, mut receiver), has_failed) = (mpsc::unbounded_channel(), Notify::new());
        let (source, origin) = (self.context.source, self.find_origin().await?);
        let mut list_store = pin!(async {
            loop {
                match self.open_archive(id, origin).await {
                    Ok(listing) => break listing,
                    Err(error) => self.report_result(Activity::Log, &Err(error)).await,
                }
                has_failed.notify_one();
                source.sleep(RETRY_DELAY).await;
            }
        });
        let read_log = pin!(async {
            select(pin!(has_failed.notified()), pin!(source.sleep(SLOW_LISTING_DURATION))).await;
            self.read_log(codec, LogStart::Oldest, sender).await
        });
        let (archive, catalog) = match select(list_store.as_mut(), read_log).await {
            Either::Left((listing, _)) => listing,
            Either::Right((result, _)) if result.is_err() || receiver.is_empty() => return result.map(|()| None),
            Either::Right(_) => list_store.await,
        };
        Ok(Some((archive, catalog, Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok())))))
    }

    /// Returns the empty segment that precedes the first stamp of a shard that has just been added.
    async fn find_origin(&self) -> Result<Option<Segment>> {
        let (source, shard, mut next_index) = (self.context.source, self.shard, 1);
        while shard != ShardId::ROOT
            && let LogRead::Batches { batches, .. } = source
                .call_logs(move |logs| logs.read_committed_batches(shard, UploaderRole::Leader, Some(next_index)))
                .await
        {
            for batch in &batches {
                if let Some(end) = CutStamp::find_in_batch(batch)? {
                    let cut_count = batches.iter().filter_map(|batch| CutStamp::find_in_batch(batch).ok()?).count();
                    let origin = Segment {
                        start: CutStamp::default(),
                        end,
                        end_index: next_index,
                        is_first: true,
                        size_bytes: 0,
                    };
                    return Ok((cut_count <= MAX_ADDED_CUT_COUNT).then_some(origin));
                }
                // Only replication's own entries may precede it.
                if !compact_batches(std::slice::from_ref(batch), is_portable_key)?.is_empty() {
                    return Ok(None);
                }
                next_index += 1;
            }
            source.sleep(READ_INTERVAL / 16).await;
        }
        Ok(None)
    }

    /// Gives an added shard an empty base and its `origin`, so that no cut waits for its first snapshot.
    async fn open_archive(&self, id: u64, origin: Option<Segment>) -> Result<(Archive<'a>, ShardCatalog)> {
        let (context, shard) = (self.context, self.shard);
        let archive = context.run_with_timeout(UPLOAD_TIMEOUT * 2, Archive::open(&context.store, id)).await?;
        let catalog = self.load_catalog(&archive).await?;
        let Some(origin) = origin.filter(|_| catalog.bases.is_empty()) else { return Ok((archive, catalog)) };
        let base = Base { stamp: origin.start, id: 0, part_count: 0, size_bytes: 0, admin_token_generation: 0 };
        for name in [origin.get_name(shard), base.get_name(shard)] {
            let contents = archive.create_codec()?.encode_object(&name, &[]).into();
            let upload = context.store.put_archive_object(&name, contents, WriteMode::Replace);
            context.run_with_timeout(UPLOAD_TIMEOUT * 2, upload).await?;
        }
        let catalog = self.load_catalog(&archive).await?;
        Ok((archive, catalog))
    }

    /// Lists the newest base, its parts and the segments after it.
    async fn load_catalog(&self, archive: &Archive<'_>) -> Result<ShardCatalog> {
        let load = async {
            let bases = Vec::from_iter(archive.list_bases(self.shard).await?.pop());
            Ok(ShardCatalog::load(archive, self.shard, bases, (0, u64::MAX)).await?.0)
        };
        self.context.run_with_timeout(LIST_TIMEOUT, load).await
    }

    async fn read_log(
        &self,
        codec: &ObjectCodec,
        start: LogStart,
        queue: mpsc::UnboundedSender<QueuedSegment<'a>>,
    ) -> Result<()> {
        let (source, shard, role) = (self.context.source, self.shard, self.role);
        let (mut next_index, mut continued_segment) = match start {
            LogStart::Oldest => (Some(1), None),
            LogStart::Next => (None, None),
            LogStart::AfterStored(segment) | LogStart::AfterQueued(segment) => (Some(segment.end_index), Some(segment)),
        };
        let (mut open_segment, mut waiting_read_count, mut hole_read_count) = (None, 0, 0_u32);
        // The golden ratio spreads consecutive shards evenly.
        source.sleep(READ_INTERVAL.mul_f64((f64::from(shard.0) * 0.618).fract())).await;
        loop {
            let (first_index, batches, has_more) =
                match source.call_logs(move |logs| logs.read_committed_batches(shard, role, next_index)).await {
                    LogRead::Batches { first_index, batches, has_more } => (first_index, batches, has_more),
                    LogRead::Truncated { oldest_index }
                        if open_segment.is_none() && (matches!(start, LogStart::Oldest) || hole_read_count > 0) =>
                    {
                        next_index = Some(oldest_index);
                        continue;
                    }
                    LogRead::Truncated { oldest_index }
                        if matches!(start, LogStart::AfterStored(_)) && continued_segment.take().is_some() =>
                    {
                        self.record_gap();
                        // Unless the shard was rolled back, another replica's log may reach further back, and close the gap.
                        next_index = Some(oldest_index).filter(|_| next_index < Some(oldest_index));
                        hole_read_count = if next_index.is_some() { HOLE_READ_COUNT } else { 0 };
                        source.call_logs(|logs| logs.end_cut()).await;
                        continue;
                    }
                    LogRead::Truncated { .. } => return Ok(()),
                    LogRead::Unassigned => {
                        self.is_unassigned.set(true);
                        return Ok(());
                    }
                };
            let is_waiting = batches.is_empty();
            next_index = Some(first_index + batches.len() as u64);
            for (index, batch) in (first_index..).zip(batches) {
                let (stamp, predecessor) = (CutStamp::find_in_batch(&batch)?, continued_segment.take());
                // Only a rollback of the whole shard gives an archived index another batch.
                if predecessor.is_some_and(|segment| Some(segment.end) != stamp) {
                    self.record_gap();
                    next_index = None;
                    break;
                }
                if let Some(start) = stamp {
                    let is_first = predecessor.is_none() && open_segment.is_none();
                    let next_segment = OpenSegment { start, is_first, batches: Vec::new(), uncompacted_bytes: 0 };
                    if let Some(segment) = open_segment.replace(next_segment) {
                        _ = queue.send(self.close_segment(codec, segment, start, index).await?);
                        self.queued_count.update(|count| count + 1);
                    }
                }
                if let Some(segment) = &mut open_segment {
                    self.append_batch(segment, batch).await?;
                }
            }
            if !has_more && role == UploaderRole::Leader {
                waiting_read_count = if self.queued_count.get() == 0 { 0 } else { waiting_read_count + 1 };
                hole_read_count = hole_read_count.saturating_sub(1);
                if waiting_read_count > MAX_WAITING_READ_COUNT || hole_read_count > 0 {
                    source.call_logs(move |logs| logs.request_copies(shard)).await;
                }
            }
            if !has_more || is_waiting {
                source.sleep(if has_more { PREFETCH_DELAY } else { READ_INTERVAL }).await;
            }
        }
    }

    /// Gives up the stored chain.
    fn record_gap(&self) {
        tracing::warn!(shard = %self.shard, "the log no longer continues the archive, which may have a gap until the next base");
        self.chain.take();
        self.progress.borrow_mut().gap_count += 1;
    }

    async fn append_batch(&self, segment: &mut OpenSegment, batch: Bytes) -> Result<()> {
        segment.uncompacted_bytes += batch.len();
        segment.batches.push(batch);
        if segment.uncompacted_bytes > MAX_UNCOMPACTED_BYTES {
            let batches = take(&mut segment.batches);
            let compacted =
                self.context.store.run_computation(move || compact_batches(&batches, is_portable_key)).await?;
            (segment.batches, segment.uncompacted_bytes) = (vec![compacted], 0);
        }
        Ok(())
    }

    /// Waits until the node's queues have room for the segment.
    async fn close_segment(
        &self,
        codec: &ObjectCodec,
        OpenSegment { start, is_first, batches, .. }: OpenSegment,
        end: CutStamp,
        end_index: u64,
    ) -> Result<QueuedSegment<'a>> {
        let segment = Segment { start, end, end_index, is_first, size_bytes: 0 };
        let (codec, name) = (codec.clone(), segment.get_name(self.shard));
        let encode = move || compact_batches(&batches, is_portable_key).map(|batch| codec.encode_object(&name, &batch));
        let mut contents = self.context.store.run_computation(encode).await?;
        contents.shrink_to_fit();
        self.reserve_room(segment, contents.into()).await
    }

    async fn reserve_room(&self, segment: Segment, contents: Bytes) -> Result<QueuedSegment<'a>> {
        let limits = self.context.limits;
        let counted_bytes = (contents.len() + size_of::<QueuedSegment<'_>>()).min(limits.max_queued_bytes as usize);
        let room = if self.role == UploaderRole::Leader { &limits.queued_bytes } else { &limits.copied_bytes };
        let permit = room.acquire_many(counted_bytes as u32).await?;
        Ok((Segment { size_bytes: contents.len() as u64, ..segment }, contents, permit))
    }

    async fn upload_segments(&self, mut queue: mpsc::UnboundedReceiver<QueuedSegment<'a>>) {
        while let Some((segment, contents, _permit)) = queue.recv().await {
            self.upload_segment(segment, &contents).await;
            self.queued_count.update(|count| count - 1);
            self.chain.borrow_mut().end = Some(segment.end);
            self.chain.borrow_mut().log_bytes += get_counted_bytes(&segment);
            self.progress.borrow_mut().uploaded_bytes += segment.size_bytes;
            self.report_result(Activity::Log, &Ok(())).await;
        }
    }

    /// Repeats the upload until it succeeds.
    async fn upload_segment(&self, segment: Segment, contents: &Bytes) {
        let (name, timeout_factor) = (segment.get_name(self.shard), Cell::new(1));
        while self.upload_object(&name, contents, (WriteMode::Replace, Activity::Log), &timeout_factor).await.is_err() {
        }
    }

    /// Makes one attempt. After a failure, it reports the error and waits for [`RETRY_DELAY`]. A timeout doubles `timeout_factor`.
    async fn upload_object(
        &self,
        name: &str,
        contents: &Bytes,
        (mode, activity): (WriteMode, Activity),
        timeout_factor: &Cell<u32>,
    ) -> Result<()> {
        let timeout = (UPLOAD_TIMEOUT + Duration::from_secs(contents.len() as u64 >> 20)) * timeout_factor.get();
        let upload = async { anyhow::Ok(self.context.store.put_archive_object(name, contents.clone(), mode).await) };
        let result = self.context.run_with_timeout(timeout, upload).await;
        if result.is_err() {
            timeout_factor.update(|factor| MAX_TIMEOUT_FACTOR.min(2 * factor));
        }
        let result = result.flatten();
        if result.is_err() {
            self.report_result(activity, &result).await;
            self.context.source.sleep(RETRY_DELAY).await;
        }
        result
    }

    /// The leader of the root shard does this for all shards, because each needs the others' objects to be restored.
    async fn delete_old_objects(&self, archive: &Archive<'_>) -> Infallible {
        if self.shard != ShardId::ROOT {
            return std::future::pending().await;
        }
        let get_retention_s = || self.context.assignment.borrow().settings.retention_s;
        let (mut delay_s, mut has_failed) = (FIRST_RETENTION_DELAY_S, false);
        loop {
            delay_s = delay_s.min((get_retention_s() / 4).clamp(1, LISTING_INTERVAL_S));
            self.context.source.sleep(Duration::from_secs(delay_s)).await;
            let result = enforce_retention(archive, get_retention_s()).await;
            self.report_result(Activity::Retention, &result).await;
            let is_new_failure = !std::mem::replace(&mut has_failed, result.is_err()) && has_failed;
            delay_s = if is_new_failure { FIRST_RETENTION_DELAY_S } else { 2 * delay_s };
            delay_s = if has_failed { delay_s.min(MAX_FAILED_RETENTION_DELAY_S) } else { delay_s };
        }
    }

    async fn report_result(&self, activity: Activity, result: &Result<()>) {
        let (shard, error) = (self.shard, result.as_ref().err().map(|error| format!("{error:#}")));
        if let Some(error) = error.as_ref().filter(|_| self.errors.borrow()[activity as usize].is_none()) {
            tracing::warn!(%shard, error, "cannot continue the archive; retrying");
        }
        self.errors.borrow_mut()[activity as usize] = error;
        if self.is_unassigned.get() || self.role == UploaderRole::Follower {
            return;
        }
        let report = {
            let (progress, chain) = (&mut *self.progress.borrow_mut(), self.chain.borrow());
            if let Some((end, _)) = chain.end.zip(chain.base) {
                progress.set_restorable_cuts(chain.first_cut, Some(end));
            }
            let (uploaded_bytes, gap_count) = (take(&mut progress.uploaded_bytes), take(&mut progress.gap_count));
            let error = self.errors.borrow().iter().flatten().next().cloned();
            ArchiveProgress { uploaded_bytes, gap_count, error, ..*progress }
        };
        self.context.source.call_logs(move |logs| logs.report_archive_progress(shard, report)).await;
    }
}

fn get_counted_bytes(segment: &Segment) -> u64 {
    segment.size_bytes + SEGMENT_OVERHEAD_BYTES
}
