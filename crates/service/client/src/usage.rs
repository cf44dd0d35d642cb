//! What accounts and contracts have used in a period, summed over all shards.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::usage::{HOUR_US, UsageAnswer, UsageCounters, UsageKey, UsageQuery};
use serde::{Deserialize, Serialize};

use crate::events::parse_cursor_parts;
use crate::json::JsonInteger;
use crate::{ClientError, Operator};

/// The rows that one page requests from all shards together.
const REQUESTED_ROW_COUNT: u32 = 32_768;
const MIN_SHARD_ROW_COUNT: u32 = 64;
const CONCURRENT_SHARD_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UsagePeriod {
    Hour,
    /// In UTC.
    Day,
    /// One row for the whole interval.
    #[default]
    Total,
}

/// Selects the hours that start in an interval of Unix time. Both ends are rounded down, so adjacent intervals share no hour.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsageOptions {
    pub account: Option<u64>,
    pub by_vat: bool,
    pub since_us: u64,
    pub until_us: Option<u64>,
    pub period: UsagePeriod,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct UsageRow {
    pub account: JsonInteger,
    /// With `by_vat`, a contract, or [`kenvat_protocol::usage::NO_VAT`] or [`kenvat_protocol::usage::OTHER_VATS`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vat: Option<JsonInteger>,
    pub start_us: JsonInteger,
    pub turn_count: JsonInteger,
    pub fuel_used: JsonInteger,
    pub written_bytes: JsonInteger,
    pub cost_ns: JsonInteger,
    /// Of heaps and ledger records. With `by_vat`, the row of `NO_VAT` has all of them.
    pub stored_byte_hours: JsonInteger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UsageCursor(UsageKey);

impl fmt::Display for UsageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.0.account, self.0.vat, self.0.hour)
    }
}

impl FromStr for UsageCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_cursor_parts(text).map(|[account, vat, hour]| Self(UsageKey { account, vat, hour }))
    }
}

struct ShardPage {
    rows: Vec<(UsageKey, UsageCounters)>,
    stored_byte_hours: Vec<(UsageKey, u64)>,
    next: Option<UsageKey>,
    /// In the cluster map of the shard's leader.
    shard_count: u32,
}

impl Operator {
    /// Returns one page of rows, ordered by account, vat and time, and the cursor of the next. A page can be empty. The pages include all
    /// work that was confirmed before the first was requested, so it fails while a shard is unavailable.
    pub async fn read_usage(
        &self,
        options: &UsageOptions,
        cursor: Option<UsageCursor>,
    ) -> Result<(Vec<UsageRow>, Option<UsageCursor>), ClientError> {
        let mut shard_count = self.get_cluster_map().await?.1.shard_count();
        let query = UsageQuery {
            account: options.account,
            is_by_vat: options.by_vat,
            first_hour: options.since_us / HOUR_US,
            end_hour: options.until_us.unwrap_or(u64::MAX) / HOUR_US,
            period_hours: match options.period {
                UsagePeriod::Hour => 1,
                UsagePeriod::Day => 24,
                UsagePeriod::Total => u64::MAX,
            },
            start: cursor.map_or_else(UsageKey::default, |cursor| cursor.0),
            max_row_count: MIN_SHARD_ROW_COUNT.max(REQUESTED_ROW_COUNT / shard_count.max(1)),
            awaited_serial: cursor.map(|_| 0),
        };
        let (mut sums, mut next, mut read_count) = (BTreeMap::<UsageKey, (UsageCounters, u64)>::new(), None, 0);
        while read_count < shard_count {
            let shards = std::mem::replace(&mut read_count, shard_count) + 1..=shard_count;
            let pages = stream::iter(shards).map(|shard| self.read_shard_usage(ShardId(shard), query));
            let mut pages = pages.buffer_unordered(CONCURRENT_SHARD_COUNT);
            while let Some(page) = pages.try_next().await? {
                (next, shard_count) = (next.into_iter().chain(page.next).min(), shard_count.max(page.shard_count));
                let is_complete = |key: UsageKey| next.is_none_or(|next| key < next);
                for (key, counters) in page.rows.into_iter().take_while(|&(key, _)| is_complete(key)) {
                    sums.entry(key).or_default().0 += counters;
                }
                for (key, byte_hours) in page.stored_byte_hours.into_iter().take_while(|&(key, _)| is_complete(key)) {
                    sums.entry(key).or_default().1 += byte_hours;
                }
            }
        }
        let rows = sums.into_iter().take_while(|&(key, _)| next.is_none_or(|next| key < next)).map(
            |(key, (counters, byte_hours))| UsageRow {
                account: JsonInteger(key.account),
                vat: options.by_vat.then_some(JsonInteger(key.vat)),
                start_us: JsonInteger(key.hour * HOUR_US),
                turn_count: JsonInteger(counters.turn_count),
                fuel_used: JsonInteger(counters.fuel_used),
                written_bytes: JsonInteger(counters.written_bytes),
                cost_ns: JsonInteger(counters.cost_ns),
                stored_byte_hours: JsonInteger(byte_hours),
            },
        );
        Ok((rows.collect(), next.map(UsageCursor)))
    }

    async fn read_shard_usage(&self, shard: ShardId, mut query: UsageQuery) -> Result<ShardPage, ClientError> {
        loop {
            match self.query_shard(shard, ShardQuery::Usage(query), self.client.request_timeout()).await? {
                (ShardAnswer::Usage(UsageAnswer::Page { rows, stored_byte_hours, next }), shard_count) => {
                    return Ok(ShardPage { rows, stored_byte_hours, next, shard_count });
                }
                (ShardAnswer::Usage(UsageAnswer::Pending { awaited_serial }), _) => {
                    query.awaited_serial = Some(awaited_serial)
                }
                _ => return Err(ClientError::from_unexpected_reply("the response is not a page of usage")),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
