//! A follower's copy of the segments that wait for the store, in memory and in its spool. The logs do not last long, so the leader's
//! memory would otherwise have the only one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join, join3};
use kenvat_protocol::archive::MAX_INTERVAL_S;
use tokio::sync::mpsc;

use super::{Activity, LIST_TIMEOUT, LogStart, QueuedSegment, RETRY_DELAY, ShardUploader, UPLOAD_TIMEOUT};
use crate::archive::layout::Segment;
use crate::archive::objects::ObjectCodec;
use crate::archive::{Archive, ArchiveSource};

/// How often a store that is only slow is listed, to free the segments that it has.
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// A segment waits for this many listings until another replica uploads its predecessor.
const MAX_HOLE_LISTING_COUNT: u32 = 60;

impl<'a, S: ArchiveSource> ShardUploader<'a, S> {
    /// Returns once the leader no longer asks for a copy, and the store has all of it that it can use.
    pub(super) async fn keep_copy(&self) {
        let (codec, (sender, mut receiver)) = (self.create_codec(), mpsc::unbounded_channel());
        let (spooled_sender, spooled_receiver) = mpsc::unbounded_channel();
        let read_log = async {
            self.report_result(Activity::Log, &self.read_log(&codec, LogStart::Oldest, sender).await).await;
            self.is_unassigned.set(true);
        };
        let write_spool = async move {
            while let Some(queued) = receiver.recv().await {
                if let Some(spool) = &self.context.spool {
                    spool.write_segment(self.shard, &queued.0, queued.1.clone()).await;
                }
                _ = spooled_sender.send(queued);
            }
        };
        join3(read_log, write_spool, self.empty_copied_queue(spooled_receiver)).await;
    }

    /// Like [`Self::keep_copy`], for the `segments` that an earlier process has left in the spool.
    pub async fn upload_spooled_copy(&self, segments: Vec<Segment>) {
        let Some(spool) = &self.context.spool else { return };
        let (codec, shard, (sender, receiver)) = (self.create_codec(), self.shard, mpsc::unbounded_channel());
        let read_segment = async |segment: Segment| {
            let (codec, contents) = (codec.clone(), spool.read_segment(shard, &segment).await?);
            let check_contents = move || codec.decode_object(&segment.get_name(shard), &contents).map(|_| contents);
            self.reserve_room(segment, self.context.store.run_computation(check_contents).await?).await
        };
        let read_spool = async move {
            for segment in segments {
                match read_segment(segment).await {
                    Ok(queued) => _ = sender.send(queued),
                    Err(error) => {
                        let (name, error) = (segment.get_name(shard), format!("{error:#}"));
                        tracing::warn!(name, error, "discarding the unreadable copy of a segment");
                        spool.delete_segment(shard, &segment).await;
                    }
                }
            }
        };
        join(read_spool, self.empty_copied_queue(receiver)).await;
    }

    fn create_codec(&self) -> ObjectCodec {
        ObjectCodec::for_writing(&self.context.store, self.context.assignment.borrow().settings.id)
    }

    async fn empty_copied_queue(&self, mut receiver: mpsc::UnboundedReceiver<QueuedSegment<'a>>) {
        let (mut segments, mut delay) = (Vec::new(), RETRY_DELAY);
        while !(receiver.is_closed() && receiver.is_empty() && segments.is_empty()) {
            self.context.source.sleep(delay).await;
            let is_complete = receiver.is_closed();
            segments.extend(std::iter::from_fn(|| receiver.try_recv().ok()).map(|queued| (queued, 0)));
            let is_listed = !segments.is_empty() && self.fill_holes(&mut segments, is_complete).await.is_ok();
            delay = if is_listed { MAX_LISTING_INTERVAL.min(2 * delay) } else { RETRY_DELAY };
        }
    }

    /// Handles the `segments` up to the store's last one, or with `is_complete` all. It uploads each that the store lacks and that
    /// continues a stored one. Any other stays, with its count of listings, unless it is from before the oldest base.
    async fn fill_holes(&self, segments: &mut Vec<(QueuedSegment<'a>, u32)>, is_complete: bool) -> Result<()> {
        let (context, id) = (self.context, self.context.assignment.borrow().settings.id);
        let first_cut = segments[0].0.0.start.cut.saturating_sub(2 * u64::from(MAX_INTERVAL_S));
        let archive = context.run_with_timeout(UPLOAD_TIMEOUT * 2, Archive::open(&context.store, id)).await?;
        let bases = context.run_with_timeout(LIST_TIMEOUT, archive.list_bases(self.shard)).await?;
        let listing = archive.list_segments(self.shard, first_cut..=u64::MAX);
        let stored_segments = context.run_with_timeout(LIST_TIMEOUT, listing).await?;
        let mut stored_ends = BTreeSet::from_iter(stored_segments.iter().map(|segment| segment.end));
        let last_end = stored_ends.last().copied();
        for (queued, listing_count) in std::mem::take(segments) {
            let (segment, contents, _) = &queued;
            let has_earlier_base = bases.first().is_some_and(|base| base.stamp.cut <= segment.start.cut);
            if !is_complete && Some(segment.end) > last_end {
                segments.push((queued, listing_count));
                continue;
            } else if stored_ends.contains(&segment.start) && stored_ends.insert(segment.end) {
                self.upload_segment(*segment, contents).await;
            } else if has_earlier_base && !stored_ends.contains(&segment.end) && listing_count < MAX_HOLE_LISTING_COUNT
            {
                segments.push((queued, listing_count + 1));
                continue;
            }
            if let Some(spool) = &context.spool {
                spool.delete_segment(self.shard, segment).await;
            }
        }
        Ok(())
    }
}
