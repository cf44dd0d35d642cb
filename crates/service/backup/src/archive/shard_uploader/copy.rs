//! A follower's copy of the segments that wait for the store. The logs do not last long, so the leader's memory would otherwise have the
//! only one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join;
use kenvat_protocol::archive::MAX_INTERVAL_S;
use tokio::sync::mpsc;

use super::{Activity, LIST_TIMEOUT, LogStart, QueuedSegment, RETRY_DELAY, ShardUploader, UPLOAD_TIMEOUT};
use crate::archive::objects::ObjectCodec;
use crate::archive::{Archive, ArchiveSource};

/// How often a store that is only slow is listed, to free the segments that it has.
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(10);

impl<'a, S: ArchiveSource> ShardUploader<'a, S> {
    /// Returns once the leader no longer asks for a copy, and the store has all of it that it can use.
    pub(super) async fn keep_copy(&self) {
        let id = self.context.assignment.borrow().settings.id;
        let (codec, (sender, mut receiver)) =
            (ObjectCodec::for_writing(&self.context.store, id), mpsc::unbounded_channel());
        let read_log = async {
            self.report_result(Activity::Log, &self.read_log(&codec, LogStart::Oldest, sender).await).await;
            self.is_unassigned.set(true);
        };
        let empty_queue = async {
            let (mut segments, mut delay) = (VecDeque::new(), RETRY_DELAY);
            while !(receiver.is_closed() && receiver.is_empty() && segments.is_empty()) {
                self.context.source.sleep(delay).await;
                let is_complete = receiver.is_closed();
                segments.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
                let is_listed = !segments.is_empty() && self.fill_holes(id, &mut segments, is_complete).await.is_ok();
                delay = if is_listed { MAX_LISTING_INTERVAL.min(2 * delay) } else { RETRY_DELAY };
            }
        };
        join(read_log, empty_queue).await;
    }

    /// Removes the `segments` up to the store's last one, or with `is_complete` all. Of those, it uploads each that the store lacks and
    /// that continues a stored one. Any other is from before the archive's start or its retention.
    async fn fill_holes(&self, id: u64, segments: &mut VecDeque<QueuedSegment<'a>>, is_complete: bool) -> Result<()> {
        let first_cut = segments[0].0.start.cut.saturating_sub(2 * u64::from(MAX_INTERVAL_S));
        let archive = self.context.run_with_timeout(UPLOAD_TIMEOUT * 2, Archive::open(&self.context.store, id)).await?;
        let listing = archive.list_segments(self.shard, first_cut..=u64::MAX);
        let stored_segments = self.context.run_with_timeout(LIST_TIMEOUT, listing).await?;
        let mut stored_ends = BTreeSet::from_iter(stored_segments.iter().map(|segment| segment.end));
        let last_end = stored_ends.last().copied();
        while let Some((segment, contents, _permit)) =
            segments.pop_front_if(|(segment, ..)| is_complete || Some(segment.end) <= last_end)
        {
            if stored_ends.contains(&segment.start) && stored_ends.insert(segment.end) {
                self.upload_segment(segment, &contents).await;
            }
        }
        Ok(())
    }
}
