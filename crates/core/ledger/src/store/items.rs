//! The items of a purse, as sorted ranges in chunks, so that a treasury of any size is one range.
//!
//! A chunk's key has a bound. The chunk holds the purse's items after the previous chunk's bound, up to and including its own. No
//! chunk is empty, and no two ranges of one chunk are adjacent. Most purses have one chunk, whose bound is `u64::MAX`.

use kenvat_interface::ItemRange;
use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_protocol::codec::{Reader, write_varint};
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::ITEM_CHUNKS;
use kenvat_shard_state::Host;

use super::Store;
use super::chunk_cache::ChunkCache;
use super::records::get_range_from;
use super::rows::Row;
use crate::ids::Owner;
use crate::ids::PurseKey;

/// Bounds what a change of one item adds to a batch.
const MAX_CHUNK_RANGE_COUNT: usize = 32;
/// What a chunk is charged, whatever its size.
pub const CHUNK_BYTES: u64 = 256;
/// The chunks that one scan for a listing reads.
const SCANNED_CHUNK_COUNT: usize = 16;
/// Chunks are not joined, so one range can span any number of them. This many have more items than a balance can list.
const MAX_READ_CHUNK_COUNT: usize = MAX_ITEM_COUNT + SCANNED_CHUNK_COUNT;

/// A purse, and its number of chunks.
type ItemPurse = (PurseKey, u64);

/// The new content of one chunk, which may be empty or too long.
pub struct ChunkChange {
    /// The items from this one through `bound` belong to the chunk, and perhaps earlier ones. None of `ranges` precedes it.
    first_item: u64,
    bound: u64,
    /// 0 if the chunk does not exist.
    old_item_count: u128,
    ranges: Vec<ItemRange>,
}

impl ChunkChange {
    /// Returns how the change alters the number of chunks.
    pub fn get_count_change(&self) -> i64 {
        self.ranges.len().div_ceil(MAX_CHUNK_RANGE_COUNT) as i64 - i64::from(self.old_item_count > 0)
    }
}

fn encode_ranges(ranges: &[ItemRange]) -> Vec<u8> {
    let mut output = Vec::with_capacity(16 + 4 * ranges.len());
    ranges.iter().fold(0, |previous_last, range| {
        write_varint(&mut output, range.first - previous_last);
        write_varint(&mut output, range.last - range.first);
        range.last
    });
    output
}

pub fn decode_ranges(value: &[u8]) -> Result<Vec<ItemRange>, StateError> {
    let (mut reader, mut ranges, mut last) = (Reader::new(value), Vec::with_capacity(value.len() / 2 + 1), 0_u64);
    let create_error = || StateError("a chunk has an item beyond 2^64".into());
    while !reader.is_empty() {
        let first = last.checked_add(reader.read_varint()?).ok_or_else(create_error)?;
        last = first.checked_add(reader.read_varint()?).ok_or_else(create_error)?;
        ranges.push(ItemRange { first, last });
    }
    Ok(ranges)
}

pub fn count_items(ranges: &[ItemRange]) -> u128 {
    ranges.iter().map(|range| range.count()).sum()
}

/// Returns the first `limit` chunks whose bound is at least `item`, each with that bound.
fn read_chunks(
    (purse, chunk_count): ItemPurse,
    item: u64,
    limit: usize,
    host: &mut dyn Host,
) -> Result<Vec<(u64, Vec<ItemRange>)>, StateError> {
    if chunk_count == 0 {
        return Ok(Vec::new());
    }
    // Unlike a scan, a read of one key skips the tables that lack it.
    if chunk_count == 1
        && let Some(value) = host.read_value(purse.get_record_key(ITEM_CHUNKS, u64::MAX))?
    {
        return Ok(vec![(u64::MAX, decode_ranges(&value)?)]);
    }
    let entries = host.scan_values(get_range_from(purse.get_record_key(ITEM_CHUNKS, item), 2), limit)?;
    entries.iter().map(|(key, value)| Ok((key.parts[2], decode_ranges(value)?))).collect()
}

/// Returns the chunk to which `item` belongs, as a change that alters nothing yet.
fn open_chunk(
    purse: ItemPurse,
    item: u64,
    cache: &mut ChunkCache,
    host: &mut dyn Host,
) -> Result<ChunkChange, StateError> {
    let (first_item, bound, ranges) = match cache.find_chunk(purse.0, item) {
        Some((first_item, bound, encoded_ranges)) => (first_item, bound, decode_ranges(encoded_ranges)?),
        None => {
            let (bound, ranges) = read_chunks(purse, item, 1, host)?.pop().unwrap_or((u64::MAX, Vec::new()));
            let is_only_chunk = purse.1 == u64::from(!ranges.is_empty());
            let first_item = if is_only_chunk { 0 } else { ranges.first().map_or(item, |range| range.first.min(item)) };
            cache.store_chunk(purse.0, (first_item, bound), &encode_ranges(&ranges));
            (first_item, bound, ranges)
        }
    };
    Ok(ChunkChange { first_item, bound, old_item_count: count_items(&ranges), ranges })
}

/// Appends `range`, which starts at or after the last of `ranges`, and joins the two if no item is between them.
fn append_range(ranges: &mut Vec<ItemRange>, range: ItemRange) {
    match ranges.last_mut() {
        Some(last) if range.first <= last.last.saturating_add(1) => last.last = last.last.max(range.last),
        _ => ranges.push(range),
    }
}

/// Returns the first `limit` ranges of the items of `purse` from `first_item` on, and the item at which to continue. They are
/// maximal, except that the last can end after [`MAX_READ_CHUNK_COUNT`] chunks.
pub fn read_ranges(
    purse: ItemPurse,
    first_item: u64,
    limit: usize,
    host: &mut dyn Host,
) -> Result<(Vec<ItemRange>, Option<u64>), StateError> {
    let (mut ranges, mut next_item, mut chunk_count) = (Vec::new(), Some(first_item), 0);
    // The last range can continue in the next chunk, so only a further one shows that it is maximal.
    while let Some(item) = next_item.filter(|_| ranges.len() <= limit && chunk_count < MAX_READ_CHUNK_COUNT) {
        chunk_count += SCANNED_CHUNK_COUNT;
        let chunks = read_chunks(purse, item, SCANNED_CHUNK_COUNT, host)?;
        next_item = chunks.get(SCANNED_CHUNK_COUNT - 1).and_then(|(bound, _)| bound.checked_add(1));
        for range in chunks.into_iter().flat_map(|(_, ranges)| ranges).filter(|range| range.last >= first_item) {
            append_range(&mut ranges, ItemRange { first: range.first.max(first_item), ..range });
        }
    }
    let next_item = ranges.get(limit).map(|range| range.first).or(next_item);
    ranges.truncate(limit);
    Ok((ranges, next_item))
}

/// Returns the changes that remove the ascending `items` from `purse`, or the first of them that it lacks.
pub fn plan_removal(
    purse: ItemPurse,
    items: &[u64],
    cache: &mut ChunkCache,
    host: &mut dyn Host,
) -> Result<Result<Vec<ChunkChange>, u64>, StateError> {
    let (mut changes, mut items) = (Vec::new(), items.iter().copied().peekable());
    while let Some(&first_item) = items.peek() {
        let mut change = open_chunk(purse, first_item, cache, host)?;
        let old_ranges = std::mem::take(&mut change.ranges);
        for ItemRange { first, last } in old_ranges {
            let mut kept_first = Some(first);
            while let Some(item) = items.next_if(|&item| item <= last) {
                let Some(first) = kept_first.filter(|&first| first <= item) else { return Ok(Err(item)) };
                if first < item {
                    change.ranges.push(ItemRange { first, last: item - 1 });
                }
                kept_first = (item < last).then(|| item + 1);
            }
            change.ranges.extend(kept_first.map(|first| ItemRange { first, last }));
        }
        if let Some(item) = items.next_if(|&item| item <= change.bound) {
            return Ok(Err(item));
        }
        changes.push(change);
    }
    Ok(Ok(changes))
}

/// Returns the changes that add the ascending `ranges` to `purse`.
pub fn plan_insertion(
    purse: ItemPurse,
    mut ranges: impl Iterator<Item = ItemRange>,
    cache: &mut ChunkCache,
    host: &mut dyn Host,
) -> Result<Vec<ChunkChange>, StateError> {
    let (mut changes, mut next_range) = (Vec::new(), ranges.next());
    while let Some(ItemRange { first, .. }) = next_range {
        let mut change = open_chunk(purse, first, cache, host)?;
        let bound = change.bound;
        let mut old_ranges = std::mem::take(&mut change.ranges).into_iter().peekable();
        while let Some(range) = next_range.filter(|range| range.first <= bound) {
            while let Some(old_range) = old_ranges.next_if(|old_range| old_range.first < range.first) {
                append_range(&mut change.ranges, old_range);
            }
            append_range(&mut change.ranges, ItemRange { last: range.last.min(bound), ..range });
            next_range = if range.last > bound { Some(ItemRange { first: bound + 1, ..range }) } else { ranges.next() };
        }
        old_ranges.for_each(|old_range| append_range(&mut change.ranges, old_range));
        changes.push(change);
    }
    Ok(changes)
}

impl Store {
    /// Applies `changes` to the chunks of `purse`, whose row is `row`, and charges its account for all chunks but the first.
    pub(super) fn write_chunks(
        &mut self,
        (purse, row): (PurseKey, &Row),
        changes: Vec<ChunkChange>,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let chunk_count = row.value.saturating_add_signed(changes.iter().map(ChunkChange::get_count_change).sum());
        for ChunkChange { mut first_item, bound, old_item_count, ranges } in changes {
            // Equal parts leave room in each for the next insertions.
            let part_length = ranges.len().div_ceil(ranges.len().div_ceil(MAX_CHUNK_RANGE_COUNT).max(1));
            let mut remaining_ranges = &ranges[..];
            while remaining_ranges.len() > part_length {
                let part = remaining_ranges.split_off(..part_length).expect("more than part_length ranges remain");
                let part_bound = part[part_length - 1].last;
                self.write_chunk(purse, (first_item, part_bound), 0, part, host);
                first_item = part_bound + 1;
            }
            self.write_chunk(purse, (first_item, bound), old_item_count, remaining_ranges, host);
        }
        let charged_difference = chunk_count.max(1) as i64 - row.value.max(1) as i64;
        Owner::from(row.account()).charge_bytes(charged_difference * CHUNK_BYTES as i64, host)?;
        self.write_row(purse.into(), &Row { value: chunk_count, ..*row }, host)
    }

    fn write_chunk(
        &mut self,
        purse: PurseKey,
        (first_item, bound): (u64, u64),
        old_item_count: u128,
        ranges: &[ItemRange],
        host: &mut dyn Host,
    ) {
        let (key, value) = (purse.get_record_key(ITEM_CHUNKS, bound), encode_ranges(ranges));
        self.chunks.store_chunk(purse, (first_item, bound), &value);
        if let Some(scan) = &mut self.totals_scan {
            scan.count_chunk_once(key, old_item_count);
        }
        if ranges.is_empty() { host.delete_value(key) } else { host.put_value(key, value.into()) }
    }
}
