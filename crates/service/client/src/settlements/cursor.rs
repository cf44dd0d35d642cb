//! A position in the feeds of all shards, as text that needs no escaping.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use kenvat_protocol::settlement_feed::FeedPosition;
use serde::{Serialize, Serializer};

const PREFIX: &str = "kvc1";
/// Reveals a truncated copy.
const SUFFIX: &str = "_end";

/// It has the form `kvc1_<shard>.<number>.<tag>_…_end`. A shard that it omits is read from its first settlement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SettlementCursor {
    pub(super) positions: BTreeMap<u32, FeedPosition>,
}

impl SettlementCursor {
    pub(super) fn set_position(&mut self, shard: u32, position: FeedPosition) {
        if position.number > FeedPosition::FIRST.number {
            self.positions.insert(shard, position);
        } else {
            self.positions.remove(&shard);
        }
    }
}

impl fmt::Display for SettlementCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(PREFIX)?;
        for (shard, FeedPosition { number, feed_tag }) in &self.positions {
            write!(formatter, "_{shard}.{number}.{feed_tag}")?;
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
        let parse_position = |text: &str| {
            let mut fields = text.splitn(3, '.');
            let shard = fields.next()?.parse().ok().filter(|&shard| shard > 0)?;
            Some((shard, FeedPosition { number: fields.next()?.parse().ok()?, feed_tag: fields.next()?.parse().ok()? }))
        };
        let parse_cursor = || {
            let mut parts = text.trim().strip_suffix(SUFFIX)?.split('_');
            parts.next().filter(|&part| part == PREFIX)?;
            Some(Self { positions: parts.map(parse_position).collect::<Option<_>>()? })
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
        let text = cursor.to_string();
        assert_eq!(format!(" {text}\r\n").parse(), Ok(cursor));
        assert_eq!((0..text.len()).find(|&length| text[..length].parse::<SettlementCursor>().is_ok()), None);
    }
}
