//! Archives one shard: it turns the committed log into segments, uploads them in order, and adds a base when one is due.
//!
//! It keeps nothing on disk. The store's listing says where to continue, and a full queue only stops the reads of the log. If
//! the log is truncated meanwhile, the archive has a gap and continues from a new base.

mod copy;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::mem::take;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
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

/// Each shard reads at its own phase of this, so that the uploads of one cut do not reach a disk or a network together.
const READ_INTERVAL: Duration = Duration::from_millis(400);
const PREFETCH_DELAY: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An upload's timeout is this plus a second for each MiB. It doubles with each failure, in case the link is that slow.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TIMEOUT_FACTOR: u32 = 64;
const LIST_TIMEOUT: Duration = Duration::from_secs(120);
/// After this, a new leader reads its log without knowing how much of it the store has.
const SLOW_LISTING_DURATION: Duration = Duration::from_secs(1);
/// The followers copy a queue that has not been empty for this many [`READ_INTERVAL`]s. Under load their logs last 10 s.
const MAX_WAITING_READ_COUNT: u32 = 5;
/// A shard whose log starts more cuts ago is archived from a snapshot, which takes fewer requests.
const MAX_ADDED_CUT_COUNT: usize = 60;
/// An unfinished segment is compacted whenever it has grown by this much.
const MAX_UNCOMPACTED_BYTES: usize = 32 << 20;

const PART_BYTES: usize = 8 << 20;
const BASE_BYTES_PER_S: f64 = (32 << 20) as f64;
const MAX_BASE_DELAY_S: u64 = 60;
/// A base is due once the log after the last one is this many times as large. That bounds a restore's work, and adds an eighth to the uploads.
const LOG_TO_BASE_RATIO: u64 = 8;
const MIN_LOG_BYTES: u64 = 64 << 20;
/// What a segment counts besides its size, since a restore needs a request for each.
const SEGMENT_OVERHEAD_BYTES: u64 = 64 << 10;
/// How often the listing is checked for deleted objects, which a new base then makes unnecessary.
const LISTING_INTERVAL_S: u64 = 600;
/// After the start of a leadership or of an error. The delay then doubles, up to [`LISTING_INTERVAL_S`].
const FIRST_RETENTION_DELAY_S: u64 = 4;

/// The consecutive segments that this uploader continues.
#[derive(Default)]
struct Chain {
    /// The end of the last one in the store.
    end: Option<CutStamp>,
    /// The newest base that they complete.
    base: Option<Base>,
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
    /// The last errors of the log, of the bases and of the retention.
    errors: RefCell<[Option<String>; 3]>,
    snapshot: Cell<Option<SnapshotId>>,
    /// After the end of its role, it only empties its queue. The next leadership has another uploader, which does not wait for that.
    pub is_unassigned: Cell<bool>,
}

#[derive(Clone, Copy)]
enum Activity {
    Log,
    Base,
    Retention,
}

impl<'a, S: ArchiveSource> ShardUploader<'a, S> {
    pub fn new(context: &'a UploadContext<'a, S>, shard: ShardId, role: UploaderRole) -> Self {
        let (queued_count, chain, progress, errors, snapshot, is_unassigned) = Default::default();
        Self { context, shard, role, queued_count, chain, progress, errors, snapshot, is_unassigned }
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
        self.chain.replace(Chain { end: None, base: plan.map(|plan| plan.base), log_bytes });
        self.progress.borrow_mut().restorable_time_us =
            catalog.find_last_usable_segment().map(|segment| segment.end.unix_time_us);

        early_segments.retain(|(segment, ..)| last_segment.is_some_and(|last| segment.end.cut > last.end.cut));
        if early_segments.first().zip(last_segment).is_some_and(|((first, ..), last)| first.start != last.end) {
            self.record_gap();
        }
        let start = match early_segments.last() {
            Some(&(segment, ..)) => LogStart::AfterQueued(segment),
            None => last_segment.map_or(LogStart::Next, LogStart::AfterStored),
        };
        self.errors.take();
        self.report_result(Activity::Log, &Ok(())).await;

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
            context.run_with_timeout(UPLOAD_TIMEOUT * 2, context.store.put_archive_object(&name, contents)).await?;
        }
        let catalog = self.load_catalog(&archive).await?;
        Ok((archive, catalog))
    }

    /// Lists the newest base and the segments after it.
    async fn load_catalog(&self, archive: &Archive<'_>) -> Result<ShardCatalog> {
        let load = async {
            let bases = Vec::from_iter(archive.list_bases(self.shard).await?.pop());
            let segments = match bases.first() {
                Some(base) => archive.list_segments(self.shard, base.stamp.cut..=u64::MAX).await?,
                None => Vec::new(),
            };
            Ok(ShardCatalog::new(bases, segments))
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
        let (mut open_segment, mut waiting_read_count) = (None, 0);
        // The golden ratio spreads consecutive shards evenly.
        source.sleep(READ_INTERVAL.mul_f64((f64::from(shard.0) * 0.618).fract())).await;
        loop {
            let (first_index, batches, has_more) = match source
                .call_logs(move |logs| logs.read_committed_batches(shard, role, next_index))
                .await
            {
                LogRead::Batches { first_index, batches, has_more } => (first_index, batches, has_more),
                LogRead::Truncated { oldest_index } if matches!((start, &open_segment), (LogStart::Oldest, None)) => {
                    next_index = Some(oldest_index);
                    continue;
                }
                LogRead::Truncated { .. }
                    if matches!(start, LogStart::AfterStored(_)) && continued_segment.take().is_some() =>
                {
                    next_index = self.record_gap();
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
                    next_index = self.record_gap();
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
                if waiting_read_count > MAX_WAITING_READ_COUNT {
                    source.call_logs(move |logs| logs.request_copies(shard)).await;
                }
            }
            if !has_more || is_waiting {
                source.sleep(if has_more { PREFETCH_DELAY } else { READ_INTERVAL }).await;
            }
        }
    }

    /// Gives up the stored chain. Returns the index from which to read the next.
    fn record_gap(&self) -> Option<u64> {
        tracing::warn!(shard = %self.shard, "the log no longer continues the archive, which has a gap until the next base");
        self.chain.take();
        self.progress.borrow_mut().gap_count += 1;
        None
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
        let (codec, name, limits) = (codec.clone(), segment.get_name(self.shard), self.context.limits);
        let encode = move || compact_batches(&batches, is_portable_key).map(|batch| codec.encode_object(&name, &batch));
        let mut contents = self.context.store.run_computation(encode).await?;
        contents.shrink_to_fit();
        let counted_bytes = (contents.len() + size_of::<QueuedSegment<'_>>()).min(limits.max_queued_bytes as usize);
        let room = if self.role == UploaderRole::Leader { &limits.queued_bytes } else { &limits.copied_bytes };
        let permit = room.acquire_many(counted_bytes as u32).await?;
        Ok((Segment { size_bytes: contents.len() as u64, ..segment }, contents.into(), permit))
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
        let (name, mut timeout_factor) = (segment.get_name(self.shard), 1);
        loop {
            let timeout = (UPLOAD_TIMEOUT + Duration::from_secs(segment.size_bytes >> 20)) * timeout_factor;
            let upload = self.context.store.put_archive_object(&name, contents.clone());
            let result = self.context.run_with_timeout(timeout, upload).await;
            if result.is_ok() {
                break;
            }
            self.report_result(Activity::Log, &result).await;
            timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * timeout_factor);
            self.context.source.sleep(RETRY_DELAY).await;
        }
    }

    /// Waits for the first uploaded segment, so that the snapshot is within the chain.
    fn is_base_due(&self) -> bool {
        let (Chain { end, base, log_bytes }, assignment) = (&*self.chain.borrow(), self.context.assignment.borrow());
        end.filter(|_| !self.is_unassigned.get()).is_some_and(|end| {
            base.is_none_or(|base| {
                *log_bytes > MIN_LOG_BYTES.max(LOG_TO_BASE_RATIO * base.size_bytes)
                    || end.cut.saturating_sub(base.stamp.cut) > assignment.settings.retention_s
            })
        })
    }

    async fn write_due_bases(&self, archive: &Archive<'_>, codec: &ObjectCodec) -> Infallible {
        let (mut wait_s, mut delay_s) = (0, 1);
        loop {
            self.context.source.sleep(Duration::from_secs(delay_s)).await;
            wait_s += delay_s;
            if self.is_base_due() {
                self.progress.borrow_mut().is_writing_base = true;
                let result = self.write_base(codec).await;
                self.close_snapshot().await;
                self.progress.borrow_mut().is_writing_base = false;
                self.report_result(Activity::Base, &result).await;
                // Each failed attempt may leave parts, until the retention deletes them.
                delay_s = if result.is_ok() { 1 } else { MAX_BASE_DELAY_S.min(2 * delay_s) };
            } else if wait_s >= LISTING_INTERVAL_S {
                wait_s = 0;
                self.check_stored_chain(archive).await;
            }
        }
    }

    /// Makes a base due if the store has lost an object of the chain.
    async fn check_stored_chain(&self, archive: &Archive<'_>) {
        let end = self.chain.borrow().end;
        if let Some((end, catalog)) = end.zip(self.load_catalog(archive).await.ok())
            && catalog.find_last_usable_segment().is_none_or(|segment| segment.end < end)
        {
            self.record_gap();
        }
    }

    async fn write_base(&self, codec: &ObjectCodec) -> Result<()> {
        let (&UploadContext { source, limits, ref store, ref assignment }, shard) = (self.context, self.shard);
        let permit = limits.bases.acquire().await?;
        let (snapshot, stamp) = source.call_logs(move |logs| logs.open_base(shard)).await?;
        self.snapshot.set(Some(snapshot));
        let earlier_log_bytes = self.chain.borrow().log_bytes;
        let admin_token_generation = assignment.borrow().admin_token_generation;
        let mut base = Base { stamp, id: rand::random(), part_count: 0, size_bytes: 0, admin_token_generation };
        let mut operations = self.read_part(snapshot).await?;
        while !operations.is_empty() {
            let (codec, name) = (codec.clone(), base.get_part_name(shard, base.part_count));
            let upload = async {
                let owned_name = name.clone();
                let contents = store.run_computation(move || codec.encode_object(&owned_name, &operations)).await;
                let size_bytes = contents.len() as u64;
                store.write_large_object(&name, contents).await.map(|()| size_bytes)
            };
            let (size_bytes, next_operations) = join(upload, self.read_part(snapshot)).await;
            let size_bytes = size_bytes?;
            (base.part_count, base.size_bytes) = (base.part_count + 1, base.size_bytes + size_bytes);
            self.progress.borrow_mut().uploaded_bytes += size_bytes;
            operations = next_operations?;
        }
        ensure!(base.part_count > 0, "the snapshot of shard {shard} is empty");
        self.close_snapshot().await;
        drop(permit);
        // A listed base is thus always usable, and the next leader finds the log's end after it.
        while self.chain.borrow().end.is_none_or(|end| end.cut <= stamp.cut) {
            source.sleep(READ_INTERVAL / 4).await;
        }
        let name = base.get_name(shard);
        let upload = store.put_archive_object(&name, codec.encode_object(&name, &[]).into());
        self.context.run_with_timeout(UPLOAD_TIMEOUT * 4, upload).await?;
        let chain = &mut *self.chain.borrow_mut();
        (chain.base, chain.log_bytes) = (Some(base), chain.log_bytes.saturating_sub(earlier_log_bytes));
        Ok(())
    }

    /// Returns no operations after the last part.
    async fn read_part(&self, snapshot: SnapshotId) -> Result<Vec<u8>> {
        let (source, mut operations) = (self.context.source, Vec::new());
        while operations.len() < PART_BYTES
            && let Some(chunk) = source.call_logs(move |logs| logs.read_base(snapshot)).await?
        {
            operations.extend_from_slice(&chunk);
            source.sleep(Duration::from_secs_f64(chunk.len() as f64 / BASE_BYTES_PER_S)).await;
        }
        Ok(operations)
    }

    async fn close_snapshot(&self) {
        if let Some(snapshot) = self.snapshot.get() {
            self.context.source.call_logs(move |logs| logs.close_base(snapshot)).await;
            self.snapshot.set(None);
        }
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
                progress.restorable_time_us = Some(end.unix_time_us);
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
