//! Reads every shard's feed, one page ahead, and merges the pages by time.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, FeedQuery, FeedStart, MAX_PAGE_BYTES};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::cursor::ShardStart;
use super::fetcher::{ATTEMPT_TIMEOUTS_S, FetchResult, PageFetcher, ShardMonitor};
use super::page::{FetchedEntry, PageDecoder};
use super::start::{fetch_cluster_time_us, find_position};
use super::{
    FeedGap, Settlement, SettlementBatch, SettlementCursor, SettlementError, SettlementOptions, SettlementStart,
};
use crate::{ClientError, Operator};

/// The delay before the next read of a shard that has been read to its end, and the least period of batches that are not full.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// Each read of an idle shard costs it one empty commit.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The first pages of all shards together. A shard's page grows whenever it has not reached the end.
const INITIAL_TOTAL_BYTES: u32 = 256 << 10;
/// What all shards' pages may grow to, and what may be requested at once. It is half of a node's limit for a client's frame.
const MAX_TOTAL_BYTES: u32 = 8 << 20;
const MIN_PAGE_BYTES: u32 = 1 << 10;
/// A batch with room for `n` settlements also ends at `n` times this stored size, which is that of two ordinary swaps.
const STORED_BYTES_PER_SETTLEMENT: usize = 128;

struct ShardFeed {
    /// The start and the size of the next read, or of the one in progress.
    start: ShardStart,
    max_bytes: u32,
    has_answered: bool,
    accepts_gap: bool,
    /// Without `follow`, the end of the feed at the first answer.
    end_number: Option<u64>,
    /// The next entry, and the rest of its page.
    current: Option<(FetchedEntry, PageDecoder)>,
    next_page: Option<FeedPage>,
    /// Whether the read in progress is known to return older settlements than the other shards may have.
    is_behind: bool,
    failure_count: usize,
}

/// An iterator over batches of settlements. It needs the administrator token, and no session.
pub struct SettlementReader {
    fetcher: PageFetcher,
    open_time: Instant,
    start_cursor: SettlementCursor,
    /// Whether the reader has chosen the time of its [`ShardStart::Recent`], and did not get it from a cursor.
    has_chosen_time: bool,
    follow: bool,
    accept_gaps: bool,
    /// Indexed by shard id minus 1.
    feeds: Vec<ShardFeed>,
    reads: JoinSet<(u32, FetchResult)>,
    requestable_bytes: Arc<Semaphore>,
    /// The time of each shard's next entry.
    next_entries: BinaryHeap<Reverse<(u64, u32)>>,
    /// The shards without a next entry that are behind. The merge waits for them.
    awaited_shards: BTreeSet<u32>,
    unavailable_shards: BTreeSet<u32>,
    batch: SettlementBatch,
    batch_bytes: usize,
    /// Whether the next batch differs from the last one even without a settlement.
    has_news: bool,
    /// When a batch that is not full may be returned.
    next_batch_time: Instant,
    /// It is returned once the settlements before it have been.
    error: Option<SettlementError>,
}

impl SettlementReader {
    pub async fn open(operator: Operator, options: SettlementOptions) -> Result<Self, SettlementError> {
        Self::open_with_monitor(operator, options, Arc::default()).await
    }

    /// As [`Self::open`], for one of many short-lived readers. Each should end with [`Self::probe_silent_shards`].
    pub async fn open_with_monitor(
        operator: Operator,
        options: SettlementOptions,
        monitor: Arc<ShardMonitor>,
    ) -> Result<Self, SettlementError> {
        let SettlementOptions { start, follow, accept_gaps } = options;
        let map = operator.get_cluster_map().await?.1;
        let (mut shard_count, has_chosen_time) = (map.shard_count(), matches!(start, SettlementStart::Recent(_)));
        let mut cursor = match start {
            SettlementStart::After(cursor) => cursor,
            SettlementStart::Oldest => SettlementCursor::from_start(ShardStart::Oldest, shard_count),
            SettlementStart::Recent(count) => {
                let time_us = fetch_cluster_time_us(&operator, &map).await?;
                SettlementCursor::from_start(ShardStart::Recent { time_us, count }, shard_count)
            }
        };
        if cursor.shards.keys().next_back().is_some_and(|&shard| shard > shard_count) {
            shard_count = operator.get_current_map().await?.shard_count();
        }
        let unknown_shards = cursor.shards.split_off(&(shard_count + 1)).into_keys();
        let gaps = Vec::from_iter(unknown_shards.map(|shard| FeedGap::Undone { shard, first_number: 1 }));
        if let Some(&gap) = gaps.first().filter(|_| !accept_gaps) {
            return Err(SettlementError::Gap(gap));
        }
        let mut reader = Self {
            fetcher: PageFetcher { operator: Arc::new(operator), monitor },
            open_time: Instant::now(),
            start_cursor: cursor.clone(),
            has_chosen_time,
            follow,
            accept_gaps,
            feeds: Vec::new(),
            reads: JoinSet::new(),
            requestable_bytes: Arc::new(Semaphore::new(MAX_TOTAL_BYTES as usize)),
            next_entries: BinaryHeap::new(),
            awaited_shards: BTreeSet::new(),
            unavailable_shards: BTreeSet::new(),
            batch: SettlementBatch { gaps, cursor, ..SettlementBatch::default() },
            batch_bytes: 0,
            has_news: true,
            next_batch_time: Instant::now(),
            error: None,
        };
        reader.add_shards(shard_count);
        Ok(reader)
    }

    /// Returns up to `max_count` settlements, or `None` at the end, which a reader that follows never reaches. A batch is empty
    /// only if it is the first, or reports something else. Dropping the future loses nothing.
    pub async fn read_batch(&mut self, max_count: usize) -> Result<Option<SettlementBatch>, SettlementError> {
        let max_count = max_count.max(1);
        loop {
            while let Some(result) = self.reads.try_join_next() {
                self.handle_read(result.expect("a read does not panic"));
            }
            let is_full = self.merge_entries(max_count);
            let has_news = self.has_news || !self.batch.settlements.is_empty();
            if let Some(error) = &self.error {
                let has_content = !self.batch.settlements.is_empty() || !self.batch.gaps.is_empty();
                return if has_content { Ok(Some(self.take_batch())) } else { Err(error.clone()) };
            }
            if is_full || self.reads.is_empty() {
                return Ok(has_news.then(|| self.take_batch()));
            }
            let result = if has_news && self.awaited_shards.is_empty() {
                match timeout_at(self.next_batch_time, self.reads.join_next()).await {
                    Ok(result) => result,
                    Err(_) => return Ok(Some(self.take_batch())),
                }
            } else {
                self.reads.join_next().await
            };
            self.handle_read(result.expect("a read is in progress").expect("a read does not panic"));
        }
    }

    pub fn shard_count(&self) -> usize {
        self.feeds.len()
    }

    /// Returns the cursor from which another reader gets the same settlements as this one. A reader that starts without a cursor
    /// should save it before it acts on its first batch.
    pub fn get_start_cursor(&self) -> &SettlementCursor {
        &self.start_cursor
    }

    /// Lets the monitor find out in the background whether the shards that have not answered are slow or unavailable.
    pub fn probe_silent_shards(&self) {
        let is_late = self.open_time.elapsed() >= Duration::from_secs(ATTEMPT_TIMEOUTS_S[0]);
        for (feed, shard) in self.feeds.iter().zip(1..) {
            if feed.failure_count > 0 || (is_late && !feed.has_answered) {
                self.fetcher.start_probe(shard);
            }
        }
    }

    fn take_batch(&mut self) -> SettlementBatch {
        (self.batch_bytes, self.has_news, self.next_batch_time) = (0, false, Instant::now() + BUSY_POLL_INTERVAL);
        let is_read = self.next_entries.is_empty() && self.awaited_shards.is_empty() && self.error.is_none();
        SettlementBatch {
            gaps: std::mem::take(&mut self.batch.gaps),
            settlements: std::mem::take(&mut self.batch.settlements),
            cursor: self.batch.cursor.clone(),
            unavailable_shards: Vec::from_iter(self.unavailable_shards.iter().copied()),
            is_caught_up: is_read && self.unavailable_shards.is_empty(),
        }
    }

    /// Moves entries into the batch, and returns whether that is full.
    fn merge_entries(&mut self, max_count: usize) -> bool {
        let max_bytes = max_count.saturating_mul(STORED_BYTES_PER_SETTLEMENT);
        while self.batch.settlements.len() < max_count && self.batch_bytes < max_bytes {
            let can_merge = self.awaited_shards.is_empty() && self.error.is_none();
            let Some(Reverse((_, shard))) = can_merge.then(|| self.next_entries.pop()).flatten() else { return false };
            let (fetched, page) = self.feeds[shard as usize - 1].current.take().expect("the shard has an entry");
            self.batch.cursor.pass_settlement(shard, fetched.entry.number, fetched.next_position);
            self.batch.settlements.push(Settlement { shard, entry: fetched.entry });
            self.batch_bytes += fetched.stored_bytes;
            self.advance_feed(shard, Some(page));
        }
        true
    }

    /// Finds the next entry of `shard`, in `page` or else in the following one.
    fn advance_feed(&mut self, shard: u32, mut page: Option<PageDecoder>) {
        while let Some(mut decoder) = page.take().or_else(|| self.start_next_page(shard)) {
            let feed = &mut self.feeds[shard as usize - 1];
            match decoder.read_entry() {
                Ok(Some(fetched)) if fetched.entry.number < feed.end_number.unwrap_or(u64::MAX) => {
                    self.next_entries.push(Reverse((fetched.entry.time_us, shard)));
                    feed.current = Some((fetched, decoder));
                    return;
                }
                Ok(_) => {}
                Err(error) => return self.error = Some(ClientError::from_unexpected_reply(error).into()),
            }
        }
        if self.feeds[shard as usize - 1].is_behind {
            self.awaited_shards.insert(shard);
        }
    }

    /// Reports the gaps before the shard's fetched page, and requests the page after it.
    fn start_next_page(&mut self, shard: u32) -> Option<PageDecoder> {
        let max_page_bytes = (MAX_TOTAL_BYTES / self.feeds.len() as u32).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        let feed = &mut self.feeds[shard as usize - 1];
        let page = feed.next_page.take()?;
        // The reader has followed another restore, so its history differs from an earlier number on than the shard can know.
        let fork_number =
            page.first_undone_number.and_then(|number| self.batch.cursor.find_skipped_start(shard, number));
        let undone =
            fork_number.or(page.first_undone_number).map(|first_number| FeedGap::Undone { shard, first_number });
        let has_expired = page.expired_count > 0 && fork_number.is_none();
        let expired = has_expired.then_some(FeedGap::Expired { shard, count: page.expired_count });
        for gap in undone.into_iter().chain(expired) {
            if !feed.accepts_gap {
                self.error = Some(SettlementError::Gap(gap));
                return None;
            }
            self.batch.gaps.push(gap);
            self.has_news = true;
        }
        if let Some(number) = fork_number {
            let position = FeedPosition { number, ..page.start };
            self.batch.cursor.set_position(shard, position);
            (feed.start, feed.is_behind) = (ShardStart::At(position), true);
            self.start_read(shard, Duration::ZERO);
            return None;
        }
        self.batch.cursor.set_position(shard, page.start);
        if !matches!(feed.start, ShardStart::At(_)) {
            self.start_cursor.set_position(shard, page.start);
        }
        if !self.follow {
            feed.end_number.get_or_insert(page.end_number);
        }
        feed.accepts_gap = self.accept_gaps;
        feed.is_behind = page.next_number < page.end_number.min(feed.end_number.unwrap_or(u64::MAX));
        feed.start = ShardStart::At(FeedPosition { number: page.next_number, ..page.start });
        if feed.is_behind {
            feed.max_bytes = max_page_bytes.min(4 * feed.max_bytes);
            self.start_read(shard, Duration::ZERO);
        } else if self.follow {
            self.start_read(shard, if page.records.is_empty() { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL });
        }
        Some(PageDecoder::new(page))
    }

    fn handle_read(&mut self, (shard, result): (u32, FetchResult)) {
        let feed = &mut self.feeds[shard as usize - 1];
        self.awaited_shards.remove(&shard);
        match result {
            Ok((page, shard_count)) => {
                (feed.next_page, feed.failure_count, feed.has_answered) = (Some(page), 0, true);
                self.has_news |= self.unavailable_shards.remove(&shard);
                if feed.current.is_none() {
                    self.advance_feed(shard, None);
                }
                self.add_shards(shard_count);
            }
            Err(ClientError::Unavailable { .. })
                if self.follow || feed.failure_count + 1 < ATTEMPT_TIMEOUTS_S.len() =>
            {
                (feed.is_behind, feed.failure_count) = (false, feed.failure_count + 1);
                self.has_news |= self.unavailable_shards.insert(shard);
                self.start_read(shard, Duration::ZERO);
            }
            Err(error) => self.error = Some(error.into()),
        }
    }

    fn add_shards(&mut self, shard_count: u32) {
        for shard in self.feeds.len() as u32 + 1..=shard_count {
            let start = self.batch.cursor.get_start(shard);
            let is_unavailable = self.fetcher.is_probing(shard);
            self.feeds.push(ShardFeed {
                start,
                max_bytes: MIN_PAGE_BYTES.max(INITIAL_TOTAL_BYTES / shard_count),
                has_answered: false,
                accepts_gap: self.accept_gaps || start == ShardStart::Oldest,
                end_number: None,
                current: None,
                next_page: None,
                is_behind: !is_unavailable,
                failure_count: is_unavailable.into(),
            });
            if is_unavailable { &mut self.unavailable_shards } else { &mut self.awaited_shards }.insert(shard);
            self.start_read(shard, Duration::ZERO);
        }
    }

    fn start_read(&mut self, shard: u32, delay: Duration) {
        let ShardFeed { start, max_bytes, failure_count, .. } = self.feeds[shard as usize - 1];
        // No batch precedes the answer to a first attempt, so the end of the feed at that answer needs no search.
        let is_starting = self.has_chosen_time && failure_count == 0;
        let (fetcher, requestable_bytes) = (self.fetcher.clone(), self.requestable_bytes.clone());
        let read_page = async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let _permit = requestable_bytes.acquire_many(max_bytes).await;
            let fetch_page =
                |start, max_bytes| fetcher.fetch_page(shard, FeedQuery { start, max_bytes }, failure_count);
            let start = match start {
                ShardStart::At(position) => FeedStart::At(position),
                ShardStart::Oldest => FeedStart::At(FeedPosition::FIRST),
                ShardStart::Recent { count, .. } if is_starting => FeedStart::Recent(count),
                ShardStart::Recent { time_us, count } => {
                    let fetch_small_page = |start| fetch_page(start, MIN_PAGE_BYTES).map_ok(|(page, _)| page);
                    FeedStart::At(find_position(time_us, count, fetch_small_page).await?)
                }
            };
            fetch_page(start, max_bytes).await
        };
        self.reads.spawn(async move { (shard, read_page.await) });
    }
}
