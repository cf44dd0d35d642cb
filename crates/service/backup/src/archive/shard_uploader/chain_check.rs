//! Checks that the store still has the chain that a leader continues. A new base replaces one that has lost or damaged an object.

use std::time::Duration;

use anyhow::{Result, anyhow};

use super::bases::BASE_BYTES_PER_S;
use super::{Activity, LIST_TIMEOUT, ShardUploader, UPLOAD_TIMEOUT};
use crate::archive::catalog::{ShardCatalog, ShardPlan};
use crate::archive::layout::Base;
use crate::archive::objects::ObjectCodec;
use crate::archive::{Archive, ArchiveSource};

/// One check stops reading after this much, and the next continues there.
const MAX_CHECKED_BYTES: u64 = 64 << 20;
/// An object of this size is read only with the permit of a base, which bounds the memory and the rate of a node's checks.
const LARGE_OBJECT_BYTES: u64 = 1 << 20;

/// How many objects of the chain of `base` this leader has read back. It reads each once.
#[derive(Default)]
pub(super) struct CheckedObjects {
    base: Option<Base>,
    count: usize,
}

impl<S: ArchiveSource> ShardUploader<'_, S> {
    /// An outage of the store only postpones it.
    pub(super) async fn check_stored_chain(
        &self,
        archive: &Archive<'_>,
        codec: &ObjectCodec,
        checked: &mut CheckedObjects,
    ) {
        if let Ok(Some(defect)) = self.find_chain_defect(archive, codec, checked).await {
            self.chain.borrow_mut().base = None;
            self.progress.borrow_mut().restorable_time_us = None;
            self.progress.borrow_mut().gap_count += 1;
            self.report_defect(defect).await;
        }
    }

    /// The error lasts until the next base is stored.
    pub(super) async fn report_defect(&self, defect: String) {
        self.report_result(Activity::Check, &Err(anyhow!("{defect}, so the shard needs a new base"))).await;
    }

    pub(super) fn describe_interruption(&self, archive: &Archive<'_>, catalog: &ShardCatalog) -> Option<String> {
        catalog.list_interruptions(archive, self.shard).next().map(|(_, description)| description)
    }

    async fn find_chain_defect(
        &self,
        archive: &Archive<'_>,
        codec: &ObjectCodec,
        checked: &mut CheckedObjects,
    ) -> Result<Option<String>> {
        if self.chain.borrow().base.is_none() {
            return Ok(None);
        }
        let (end, shard) = (self.chain.borrow().end, self.shard);
        let catalog = self.load_catalog(archive).await?;
        let last_segment = catalog.find_last_usable_segment().filter(|segment| Some(segment.end) >= end);
        let Some(ShardPlan { base, segments }) = last_segment.and_then(|segment| catalog.find_plan(segment.start.cut))
        else {
            let describe_loss = || format!("{} has lost objects of shard {shard}", archive.store.location());
            return Ok(Some(self.describe_interruption(archive, &catalog).unwrap_or_else(describe_loss)));
        };
        if checked.base != Some(base) {
            *checked = CheckedObjects { base: Some(base), count: 0 };
        }
        let parts =
            (0..base.part_count).map(|index| (base.get_part_name(shard, index), base.size_bytes / base.part_count));
        let segments = segments.iter().map(|segment| (segment.get_name(shard), segment.size_bytes));
        let mut checked_bytes = 0;
        for (name, size_bytes) in
            [(base.get_name(shard), 0)].into_iter().chain(parts).chain(segments).skip(checked.count)
        {
            if checked_bytes >= MAX_CHECKED_BYTES || self.is_base_due() {
                break;
            }
            if let Some(defect) = self.find_object_defect(codec, name.clone(), size_bytes).await? {
                // A new base matters more than the note.
                if let Err(error) =
                    self.context.run_with_timeout(UPLOAD_TIMEOUT, archive.note_damage(shard, &name)).await
                {
                    tracing::warn!(name, error = format!("{error:#}"), "cannot note a damaged object in the archive");
                }
                return Ok(Some(defect));
            }
            (checked.count, checked_bytes) = (checked.count + 1, checked_bytes + size_bytes);
        }
        Ok(None)
    }

    async fn find_object_defect(&self, codec: &ObjectCodec, name: String, size_bytes: u64) -> Result<Option<String>> {
        let (context, codec, path) = (self.context, codec.clone(), self.context.store.describe_object(&name));
        let _permit;
        if size_bytes >= LARGE_OBJECT_BYTES {
            _permit = context.limits.bases.acquire().await?;
            context.source.sleep(Duration::from_secs_f64(size_bytes as f64 / BASE_BYTES_PER_S)).await;
        }
        let check_object = async {
            let Some(contents) = context.store.read_object(&name).await? else {
                return context.store.check_archive_is_mounted().await.map(|()| Some(format!("{path} is missing")));
            };
            let error = context.store.run_computation(move || codec.check_object(&name, &contents).err()).await;
            Ok(error.map(|error| format!("{path} is damaged: {error}")))
        };
        context.run_with_timeout(LIST_TIMEOUT, check_object).await
    }
}
