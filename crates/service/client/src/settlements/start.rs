//! Finds the end that a shard's feed had when a reader started, if the shard answers only later.

use std::time::{Duration, SystemTime};

use futures_util::future::select_ok;
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, FeedStart};
use tokio::time::sleep;

use super::page::PageDecoder;
use crate::{ClientError, Operator};

/// The delay before one more node is asked for the time.
const NODE_QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// Each step of the search may go back this many times further than the previous one.
const STEP_FACTOR: u64 = 16;

/// Returns the median of the nodes' clocks, or this machine's time if the node that answers has no peer.
pub(super) async fn fetch_cluster_time_us(operator: &Operator, map: &ClusterMap) -> Result<u64, ClientError> {
    let workers = map.list_started_members().filter_map(|node| node.workers().next());
    let queries = Vec::from_iter(workers.zip(0..).map(|(worker, index)| {
        Box::pin(async move {
            sleep(NODE_QUERY_INTERVAL * index).await;
            operator.client.get_worker_status(&operator.token, worker).await
        })
    }));
    let time_us = if queries.is_empty() { 0 } else { select_ok(queries).await?.0.cluster_time_us };
    let get_local_time_us = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64);
    Ok(if time_us > 0 { time_us } else { get_local_time_us() })
}

/// Returns the position that precedes the first settlement from `time_us` on by `count` settlements. If no earlier settlement is
/// retained, later ones may have expired too, so it returns the first position, from which a reader gets that gap.
pub(super) async fn find_position<F: Future<Output = Result<FeedPage, ClientError>>>(
    time_us: u64,
    mut count: u64,
    fetch_page: impl Fn(FeedStart) -> F,
) -> Result<FeedPosition, ClientError> {
    let end = fetch_page(FeedStart::Recent(0)).await?.start;
    let fetch_from = |number| fetch_page(FeedStart::At(FeedPosition { number, ..end }));
    let read_entry = |decoder: &mut PageDecoder| {
        decoder
            .read_entry()
            .map(|fetched| fetched.map(|fetched| fetched.entry))
            .map_err(ClientError::from_unexpected_reply)
    };
    // The settlements before `low` precede `time_us` or have expired, and those from `high` on do not precede it.
    let (mut low, mut high, mut step, mut next_number) = (1, end.number, 1, None);
    while low < high {
        step = STEP_FACTOR.saturating_mul(step);
        let number = high.saturating_sub(step).max(low + (high - low) / 2);
        let page = fetch_from(number).await?;
        let mut page_number = page.start.number;
        if page_number > number {
            low = page_number;
        }
        let mut decoder = PageDecoder::new(page);
        let first_number = page_number;
        let has_later_entry = loop {
            match read_entry(&mut decoder)? {
                Some(entry) if entry.time_us < time_us => page_number = entry.number + 1,
                entry => break entry.is_some(),
            }
        };
        if page_number > first_number {
            (low, next_number) = (page_number, Some(page_number));
        }
        if has_later_entry || page_number == first_number {
            high = page_number;
        }
    }
    let Some(mut number) = next_number else { return Ok(FeedPosition::FIRST) };
    while count > 0 {
        let page = fetch_from(number.saturating_sub(count).max(1)).await?;
        // A restore has skipped the numbers from `skipped_number` to that of the page's first entry.
        let Some(skipped_number) = page.first_undone_number else { return Ok(page.start) };
        let entry_number = read_entry(&mut PageDecoder::new(page))?.map_or(number, |entry| entry.number);
        if skipped_number >= number {
            break;
        }
        (count, number) = (count.saturating_sub(number.saturating_sub(entry_number)), skipped_number);
    }
    Ok(FeedPosition { number, ..end })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;

    use futures_util::FutureExt;
    use kenvat_protocol::codec::write_varint;

    use super::*;

    const FEED_TAG: u16 = 9;
    const SKIPPED_NUMBERS: Range<u64> = 301..1 << 50;

    /// The time of each settlement is its number. A page has three records with one settlement each.
    fn read_page(retained_numbers: &[u64], start: FeedStart) -> FeedPage {
        let end_number = retained_numbers[retained_numbers.len() - 1] + 1;
        let number = if let FeedStart::At(position) = start { position.number } else { end_number };
        let first_undone_number = SKIPPED_NUMBERS.contains(&(number - 1)).then_some(SKIPPED_NUMBERS.start);
        let number = first_undone_number.unwrap_or(number).max(retained_numbers[0]);
        let numbers = retained_numbers.iter().filter(|&&retained_number| retained_number >= number).take(3);
        let records = numbers.map(|&number| {
            let mut record = Vec::new();
            [number, number, 0, 0, 0, 0].into_iter().for_each(|field| write_varint(&mut record, field));
            record.into()
        });
        let start = FeedPosition { number, feed_tag: FEED_TAG };
        FeedPage {
            first_undone_number,
            expired_count: 0,
            start,
            records: records.collect(),
            next_number: 0,
            end_number,
        }
    }

    #[test]
    fn position_is_found_across_a_restore_and_expired_settlements() {
        let restored_numbers = SKIPPED_NUMBERS.end..SKIPPED_NUMBERS.end + 300;
        for first_number in [1, 200] {
            let numbers = Vec::from_iter((first_number..SKIPPED_NUMBERS.start).chain(restored_numbers.clone()));
            for (earlier_count, time_us) in numbers.iter().copied().chain([u64::MAX]).enumerate() {
                for count in [0, 1, 7, 1000] {
                    let query_count = Cell::new(0);
                    let fetch_page = |start| {
                        query_count.set(query_count.get() + 1);
                        std::future::ready(Ok(read_page(&numbers, start)))
                    };
                    let position = find_position(time_us, count, fetch_page).now_or_never().unwrap().unwrap();
                    let expected_number = match earlier_count.saturating_sub(count as usize) {
                        _ if earlier_count == 0 => 1,
                        0 => first_number,
                        skipped_count => numbers[skipped_count - 1] + 1,
                    };
                    assert_eq!(position.number, expected_number, "time_us {time_us}, count {count}");
                    assert!(query_count.get() <= 20, "{query_count:?} queries for time_us {time_us}");
                }
            }
        }
    }
}
