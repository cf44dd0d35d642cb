//! Reads every shard's feed, one page ahead, and merges the pages by time.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, FeedQuery, FeedStart, MAX_PAGE_BYTES};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::page::{FetchedEntry, PageDecoder};
use super::{
    FeedGap, Settlement, SettlementBatch, SettlementCursor, SettlementError, SettlementOptions, SettlementStart,
};
use crate::{ClientError, Operator};

/// The timeouts of a shard's consecutive attempts. It delays the other shards only during the first. After the last, a reader
/// that does not follow fails.
const ATTEMPT_TIMEOUTS_S: [u64; 6] = [1, 2, 4, 8, 8, 8];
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

/// A shard's page, and the number of shards that its leader knows of.
type ReadResult = Result<(FeedPage, u32), ClientError>;

struct ShardFeed {
    /// The next read, or the one in progress.
    query: FeedQuery,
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
    operator: Arc<Operator>,
    follow: bool,
    accept_gaps: bool,
    /// Indexed by shard id minus 1.
    feeds: Vec<ShardFeed>,
    reads: JoinSet<(u32, ReadResult)>,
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
        let SettlementOptions { start, follow, accept_gaps } = options;
        let mut cursor =
            if let SettlementStart::After(cursor) = &start { cursor.clone() } else { SettlementCursor::default() };
        let mut shard_count = operator.get_cluster_map().await?.1.shard_count();
        if cursor.shards.keys().next_back().is_some_and(|&shard| shard > shard_count) {
            shard_count = operator.get_current_map().await?.shard_count();
        }
        let unknown_shards = cursor.shards.split_off(&(shard_count + 1)).into_keys();
        let gaps = Vec::from_iter(unknown_shards.map(|shard| FeedGap::Undone { shard, first_number: 1 }));
        if let Some(&gap) = gaps.first().filter(|_| !accept_gaps) {
            return Err(SettlementError::Gap(gap));
        }
        let mut reader = Self {
            operator: Arc::new(operator),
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
        reader.add_shards(shard_count, &start);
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
            (feed.query.start, feed.is_behind) = (FeedStart::At(position), true);
            self.start_read(shard, Duration::ZERO);
            return None;
        }
        self.batch.cursor.set_position(shard, page.start);
        if !self.follow {
            feed.end_number.get_or_insert(page.end_number);
        }
        feed.accepts_gap = self.accept_gaps;
        feed.is_behind = page.next_number < page.end_number.min(feed.end_number.unwrap_or(u64::MAX));
        feed.query.start = FeedStart::At(FeedPosition { number: page.next_number, ..page.start });
        if feed.is_behind {
            feed.query.max_bytes = max_page_bytes.min(4 * feed.query.max_bytes);
            self.start_read(shard, Duration::ZERO);
        } else if self.follow {
            self.start_read(shard, if page.records.is_empty() { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL });
        }
        Some(PageDecoder::new(page))
    }

    fn handle_read(&mut self, (shard, result): (u32, ReadResult)) {
        let feed = &mut self.feeds[shard as usize - 1];
        self.awaited_shards.remove(&shard);
        match result {
            Ok((page, shard_count)) => {
                (feed.next_page, feed.failure_count) = (Some(page), 0);
                self.has_news |= self.unavailable_shards.remove(&shard);
                if feed.current.is_none() {
                    self.advance_feed(shard, None);
                }
                self.add_shards(shard_count, &SettlementStart::After(SettlementCursor::default()));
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

    fn add_shards(&mut self, shard_count: u32, start: &SettlementStart) {
        for shard in self.feeds.len() as u32 + 1..=shard_count {
            let feed_start = match *start {
                SettlementStart::Recent(count) => FeedStart::Recent(count),
                _ => FeedStart::At(self.batch.cursor.get_position(shard)),
            };
            self.feeds.push(ShardFeed {
                query: FeedQuery {
                    start: feed_start,
                    max_bytes: MIN_PAGE_BYTES.max(INITIAL_TOTAL_BYTES / shard_count),
                },
                accepts_gap: self.accept_gaps || matches!(start, SettlementStart::Oldest),
                end_number: None,
                current: None,
                next_page: None,
                is_behind: true,
                failure_count: 0,
            });
            self.awaited_shards.insert(shard);
            self.start_read(shard, Duration::ZERO);
        }
    }

    fn start_read(&mut self, shard: u32, delay: Duration) {
        let ShardFeed { query, failure_count, .. } = self.feeds[shard as usize - 1];
        let timeout = Duration::from_secs(ATTEMPT_TIMEOUTS_S[failure_count.min(ATTEMPT_TIMEOUTS_S.len() - 1)]);
        let (operator, requestable_bytes) = (self.operator.clone(), self.requestable_bytes.clone());
        self.reads.spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let _permit = requestable_bytes.acquire_many(query.max_bytes).await;
            let result = operator.query_shard(ShardId(shard), ShardQuery::Settlements(query), timeout).await;
            let select_page = |(answer, shard_count)| match answer {
                ShardAnswer::Settlements(page) => Ok((page, shard_count)),
                _ => Err(ClientError::from_unexpected_reply("the response is not a page of settlements")),
            };
            (shard, result.and_then(select_page))
        });
    }
}
