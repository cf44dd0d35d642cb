//! A position in the feeds of all shards, as text that needs no escaping.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use kenvat_protocol::settlement_feed::FeedPosition;
use serde::{Serialize, Serializer};

const PREFIX: &str = "kvc1";
/// Reveals a truncated copy.
const SUFFIX: &str = "_end";
/// The position of a shard that has not answered yet. No settlement has its number.
const UNRESOLVED_POSITION: FeedPosition = FeedPosition { number: 0, feed_tag: 0 };

/// It has the form `kvc1_<shard>.<number>.<tag>_…_end`, with `.<start>-<end>` after the tag for each range of numbers that a restore
/// has skipped. A shard that it omits is read from its first settlement. One that has not answered since the reader's start has
/// `<shard>.0.0`, with `.<time_us>-<count>` for [`ShardStart::Recent`]. Release 0.4.0 reads those from the first settlement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SettlementCursor {
    pub(super) shards: BTreeMap<u32, ShardCursor>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ShardCursor {
    start: ShardStart,
    /// The numbers before `start` that the reader's history lacks. Another restore can have settlements there.
    skipped_ranges: Vec<Range<u64>>,
}

/// Where a shard's feed continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ShardStart {
    At(FeedPosition),
    /// At the oldest retained settlement.
    Oldest,
    /// `count` settlements before the end that the feed had at the cluster's `time_us`.
    Recent {
        time_us: u64,
        count: u64,
    },
}

impl SettlementCursor {
    pub(super) fn from_start(start: ShardStart, shard_count: u32) -> Self {
        Self {
            shards: (1..=shard_count).map(|shard| (shard, ShardCursor { start, skipped_ranges: Vec::new() })).collect(),
        }
    }

    pub(super) fn get_start(&self, shard: u32) -> ShardStart {
        self.shards.get(&shard).map_or(ShardStart::At(FeedPosition::FIRST), |cursor| cursor.start)
    }

    fn get_shard_mut(&mut self, shard: u32) -> &mut ShardCursor {
        self.shards
            .entry(shard)
            .or_insert(ShardCursor { start: ShardStart::At(FeedPosition::FIRST), skipped_ranges: Vec::new() })
    }

    pub(super) fn set_position(&mut self, shard: u32, position: FeedPosition) {
        if position.number > FeedPosition::FIRST.number {
            let cursor = self.get_shard_mut(shard);
            cursor.start = ShardStart::At(position);
            cursor.skipped_ranges.retain(|range| range.end < position.number);
        } else {
            self.shards.remove(&shard);
        }
    }

    /// Moves past the settlement `number`, which follows the position in the shard's feed.
    pub(super) fn pass_settlement(&mut self, shard: u32, number: u64, next_position: FeedPosition) {
        let cursor = self.get_shard_mut(shard);
        if let ShardStart::At(position) = std::mem::replace(&mut cursor.start, ShardStart::At(next_position))
            && position.number < number
        {
            cursor.skipped_ranges.push(position.number..number);
        }
    }

    /// Returns the start of the skipped range that has the number before `number`.
    pub(super) fn find_skipped_start(&self, shard: u32, number: u64) -> Option<u64> {
        let mut ranges = self.shards.get(&shard)?.skipped_ranges.iter();
        ranges.find(|range| range.start < number && number <= range.end).map(|range| range.start)
    }
}

impl fmt::Display for SettlementCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(PREFIX)?;
        for (shard, ShardCursor { start, skipped_ranges }) in &self.shards {
            let FeedPosition { number, feed_tag } =
                if let ShardStart::At(position) = *start { position } else { UNRESOLVED_POSITION };
            write!(formatter, "_{shard}.{number}.{feed_tag}")?;
            if let ShardStart::Recent { time_us, count } = start {
                write!(formatter, ".{time_us}-{count}")?;
            }
            skipped_ranges.iter().try_for_each(|Range { start, end }| write!(formatter, ".{start}-{end}"))?;
        }
        formatter.write_str(SUFFIX)
    }
}

impl Serialize for SettlementCursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl FromStr for SettlementCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_range = |text: &str| {
            let (start, end) = text.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        let parse_shard = |text: &str| {
            let mut fields = text.split('.');
            let shard = fields.next()?.parse().ok().filter(|&shard| shard > 0)?;
            let position =
                FeedPosition { number: fields.next()?.parse().ok()?, feed_tag: fields.next()?.parse().ok()? };
            let mut skipped_ranges: Vec<Range<u64>> = fields.map(parse_range).collect::<Option<_>>()?;
            let start = match (position == UNRESOLVED_POSITION).then(|| skipped_ranges.pop()) {
                None => ShardStart::At(position),
                Some(None) => ShardStart::Oldest,
                Some(Some(Range { start: time_us, end: count })) => ShardStart::Recent { time_us, count },
            };
            Some((shard, ShardCursor { start, skipped_ranges }))
        };
        let parse_cursor = || {
            let mut parts = text.trim().strip_suffix(SUFFIX)?.split('_');
            parts.next().filter(|&part| part == PREFIX)?;
            Some(Self { shards: parts.map(parse_shard).collect::<Option<_>>()? })
        };
        parse_cursor()
            .ok_or("the cursor is malformed; expected the text from `kvc1` to `end` that a reader has returned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_keeps_every_position_and_no_prefix_of_it_is_a_cursor() {
        let mut cursor = SettlementCursor::default();
        assert_eq!(cursor.to_string().parse(), Ok(cursor.clone()));
        cursor.set_position(12, FeedPosition { number: u64::MAX, feed_tag: 7 });
        cursor.set_position(3, FeedPosition { number: 25, feed_tag: 65_535 });
        cursor.pass_settlement(3, 9_000, FeedPosition { number: 9_001, feed_tag: 65_535 });
        let text = cursor.to_string();
        assert_eq!(format!(" {text}\r\n").parse(), Ok(cursor));
        assert_eq!((0..text.len()).find(|&length| text[..length].parse::<SettlementCursor>().is_ok()), None);
    }

    #[test]
    fn text_keeps_the_start_of_a_shard_that_has_not_answered() {
        for start in [ShardStart::Oldest, ShardStart::Recent { time_us: 1 << 50, count: 0 }] {
            let mut cursor = SettlementCursor::from_start(start, 3);
            cursor.set_position(1, FeedPosition::FIRST);
            cursor.set_position(2, FeedPosition { number: 5, feed_tag: 7 });
            assert_eq!(cursor.get_start(3), start);
            assert_eq!(cursor.to_string().parse(), Ok(cursor));
        }
    }
}
