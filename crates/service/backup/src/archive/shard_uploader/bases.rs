//! Writes a shard's bases: the first of a chain, one that shortens a restore, and one that replaces a damaged chain.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join;
use kenvat_protocol::replica_storage::SnapshotId;

use super::chain_check::CheckedObjects;
use super::{Activity, Chain, LIST_TIMEOUT, LISTING_INTERVAL_S, READ_INTERVAL, ShardUploader, UPLOAD_TIMEOUT};
use crate::archive::layout::Base;
use crate::archive::objects::ObjectCodec;
use crate::archive::uploader::UploadContext;
use crate::archive::{Archive, ArchiveSource};
use crate::store::WriteMode;

const PART_BYTES: usize = 8 << 20;
pub(super) const BASE_BYTES_PER_S: f64 = (32 << 20) as f64;
const MAX_BASE_DELAY_S: u64 = 60;
/// A base is due once the log after the last one is this many times as large. That bounds a restore's work, and adds an eighth to the uploads.
const LOG_TO_BASE_RATIO: u64 = 8;
const MIN_LOG_BYTES: u64 = 64 << 20;
/// The base then starts again, and other shards get their turn.
const MAX_PART_ATTEMPT_COUNT: usize = 8;

impl<S: ArchiveSource> ShardUploader<'_, S> {
    /// Waits for the first uploaded segment, so that the snapshot is within the chain.
    pub(super) fn is_base_due(&self) -> bool {
        let (Chain { end, base, log_bytes, .. }, assignment) =
            (&*self.chain.borrow(), self.context.assignment.borrow());
        end.filter(|_| !self.is_unassigned.get()).is_some_and(|end| {
            base.is_none_or(|base| {
                *log_bytes > MIN_LOG_BYTES.max(LOG_TO_BASE_RATIO * base.size_bytes)
                    || end.unix_time_us.abs_diff(base.stamp.unix_time_us) / 1_000_000 > assignment.settings.retention_s
            })
        })
    }

    pub(super) async fn write_due_bases(&self, archive: &Archive<'_>, codec: &ObjectCodec) -> Infallible {
        // It checks an earlier leader's chain at once.
        let mut wait_s = if self.chain.borrow().base.is_some() { LISTING_INTERVAL_S } else { 0 };
        let (mut delay_s, mut checked_objects) = (1, CheckedObjects::default());
        loop {
            self.context.source.sleep(Duration::from_secs(delay_s)).await;
            wait_s += delay_s;
            if self.is_base_due() {
                self.progress.borrow_mut().is_writing_base = true;
                let result = self.write_base(archive, codec).await;
                self.close_snapshot().await;
                self.progress.borrow_mut().is_writing_base = false;
                if result.is_ok() {
                    self.errors.borrow_mut()[Activity::Check as usize] = None;
                }
                self.report_result(Activity::Base, &result).await;
                // Each failed attempt may leave parts, until the retention deletes them.
                delay_s = if result.is_ok() { 1 } else { MAX_BASE_DELAY_S.min(2 * delay_s) };
            } else if wait_s >= LISTING_INTERVAL_S {
                wait_s = 0;
                self.check_stored_chain(archive, codec, &mut checked_objects).await;
            }
        }
    }

    async fn write_base(&self, archive: &Archive<'_>, codec: &ObjectCodec) -> Result<()> {
        let (&UploadContext { source, limits, ref store, ref assignment, .. }, shard) = (self.context, self.shard);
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
                self.upload_part(&name, contents.into()).await.map(|()| size_bytes)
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
        if let Some(defect) =
            self.context.run_with_timeout(LIST_TIMEOUT, archive.find_base_defect(shard, &base)).await?
        {
            bail!(defect);
        }
        let name = base.get_name(shard);
        let upload = store.put_archive_object(&name, codec.encode_object(&name, &[]).into(), WriteMode::Replace);
        self.context.run_with_timeout(UPLOAD_TIMEOUT * 4, upload).await?;
        let chain = &mut *self.chain.borrow_mut();
        if chain.base.replace(base).is_none() {
            chain.first_cut = stamp.cut;
        }
        chain.log_bytes = chain.log_bytes.saturating_sub(earlier_log_bytes);
        Ok(())
    }

    async fn upload_part(&self, name: &str, contents: Bytes) -> Result<()> {
        let upload_object =
            || self.upload_object(name, &contents, (WriteMode::Paced, Activity::Base), &self.part_timeout_factor);
        for _ in 1..MAX_PART_ATTEMPT_COUNT {
            if upload_object().await.is_ok() {
                self.errors.borrow_mut()[Activity::Base as usize] = None;
                return Ok(());
            }
        }
        upload_object().await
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

    pub(super) async fn close_snapshot(&self) {
        if let Some(snapshot) = self.snapshot.get() {
            self.context.source.call_logs(move |logs| logs.close_base(snapshot)).await;
            self.snapshot.set(None);
        }
    }
}
