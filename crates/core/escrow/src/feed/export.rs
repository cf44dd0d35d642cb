//! The pages of stored records that `kenvat settlements` and the clients' iterators read.

use std::ops::ControlFlow;

use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, FeedQuery, FeedStart, MAX_PAGE_BYTES};
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_shard_state::read_id_epoch;

use super::{RECORD_OVERHEAD_BYTES, SettlementFeed, get_record_key};

impl SettlementFeed {
    pub fn read_records(&self, query: FeedQuery, state: &mut dyn StateReader) -> Result<FeedPage, StateError> {
        let (first_undone_number, number) = match query.start {
            FeedStart::At(position) => {
                let first_undone_number = self.find_first_undone_number(position, read_id_epoch(state)?);
                (first_undone_number, first_undone_number.unwrap_or(position.number))
            }
            FeedStart::Recent(count) => (None, self.find_recent_number(count).max(self.summary.first_number)),
        };
        let start = FeedPosition { number: number.max(self.summary.first_number), feed_tag: self.summary.feed_tag };
        let (mut records, mut next_number) = (Vec::new(), start.number);
        let mut remaining_bytes = u64::from(query.max_bytes.min(MAX_PAGE_BYTES));
        state.scan_range(get_record_key(start.number)..=get_record_key(u64::MAX), &mut |key, record| {
            records.push(record.to_vec().into());
            next_number = key.parts[0] + 1;
            remaining_bytes = remaining_bytes.saturating_sub(RECORD_OVERHEAD_BYTES + record.len() as u64);
            if remaining_bytes > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        let (expired_count, end_number) = (self.count_deleted(number), self.committed_number.max(next_number));
        Ok(FeedPage { first_undone_number, expired_count, start, records, next_number, end_number })
    }

    /// Returns the number from which the settlements before `position` belong to another history: one that a restore has
    /// discarded, or that of another cluster.
    fn find_first_undone_number(&self, FeedPosition { number, feed_tag }: FeedPosition, id_epoch: u32) -> Option<u64> {
        let summary = &self.summary;
        if number > 1 && feed_tag != summary.feed_tag {
            return Some(1);
        }
        let gap = summary.gaps.iter().find(|gap| gap.start < number && number <= gap.end);
        // Once this history has skipped numbers, a position beyond its end is from a restore that has skipped more.
        let last_gap = summary.gaps.last().filter(|_| number > summary.next_number && summary.id_epoch == id_epoch);
        gap.or(last_gap).map(|gap| gap.start).or((number > summary.next_number).then_some(summary.next_number))
    }

    /// Returns the number that precedes the end of the committed settlements by `count` of them.
    fn find_recent_number(&self, mut count: u64) -> u64 {
        let mut end_number = self.committed_number;
        for gap in self.summary.gaps.iter().rev().filter(|gap| gap.end < self.committed_number) {
            let Some(remaining_count) = count.checked_sub(end_number - gap.end) else { break };
            (count, end_number) = (remaining_count, gap.start);
        }
        end_number.saturating_sub(count)
    }
}
