//! The log of administrative actions, merged from the two groups that store it.

use std::fmt;
use std::str::FromStr;

use kenvat_protocol::ShardId;
use kenvat_protocol::events::{Actor, AdministrativeEvent, EventKey, EventPage};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse, ShardAnswer, ShardQuery};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::json::{JsonInteger, convert_bytes, decode_json};
use crate::{ClientError, Operator};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Event {
    pub time_us: JsonInteger,
    pub action: String,
    pub arguments: Map<String, Value>,
    /// It is absent if a contract has made the call, or another account with a reference that it was given.
    pub token_label: Option<String>,
    pub token_hash: Option<String>,
    /// The session or contract that has made a call, and its account.
    pub caller: Option<JsonInteger>,
    pub account: Option<JsonInteger>,
}

/// The first event of a page. The order is by time, group and serial number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventCursor {
    time_us: u64,
    shard: u64,
    serial: u64,
}

impl EventCursor {
    pub fn from_time(time_us: u64) -> Self {
        Self { time_us, ..Self::default() }
    }

    fn new(shard: ShardId, (time_us, serial): EventKey) -> Self {
        Self { time_us, shard: shard.0.into(), serial }
    }

    fn get_start(self, shard: ShardId) -> EventKey {
        match u64::from(shard.0).cmp(&self.shard) {
            std::cmp::Ordering::Less => (self.time_us.saturating_add(1), 0),
            std::cmp::Ordering::Equal => (self.time_us, self.serial),
            std::cmp::Ordering::Greater => (self.time_us, 0),
        }
    }
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.time_us, self.shard, self.serial)
    }
}

impl FromStr for EventCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_cursor_parts(text).map(|[time_us, shard, serial]| Self { time_us, shard, serial })
    }
}

pub(crate) fn parse_cursor_parts(text: &str) -> Result<[u64; 3], &'static str> {
    let parts: Option<Vec<u64>> = text.trim().splitn(3, '.').map(|part| part.parse().ok()).collect();
    parts.and_then(|parts| parts.try_into().ok()).ok_or("the cursor is not the `next` value of a page")
}

impl Event {
    fn new(time_us: u64, AdministrativeEvent { action, arguments, actor }: AdministrativeEvent) -> Self {
        let Actor { token_label, token_hash, caller } = actor;
        let convert_value = |value: &[u8]| decode_json(value, &[]).unwrap_or_else(|_| convert_bytes(value));
        Self {
            time_us: JsonInteger(time_us),
            action,
            arguments: arguments.into_iter().map(|(name, value)| (name, convert_value(&value))).collect(),
            token_label,
            token_hash: token_hash.map(|hash| hex::encode(hash.0)),
            caller: caller.map(|(vat, _)| JsonInteger(vat.0)),
            account: caller.map(|(_, account)| JsonInteger(account.0)),
        }
    }
}

impl Operator {
    /// Returns the events from `cursor` on, oldest first, and the cursor of the next page. It needs the control group and shard 1.
    pub async fn read_events(&self, cursor: EventCursor) -> Result<(Vec<Event>, Option<EventCursor>), ClientError> {
        let request = ControlRequest::ReadEvents { start: cursor.get_start(ShardId::CONTROL) };
        let query = ShardQuery::Events { start: cursor.get_start(ShardId::ROOT) };
        let answers = tokio::try_join!(
            self.send_request(OperatorRequest::Control(request)),
            self.query_shard(ShardId::ROOT, query, self.client.request_timeout())
        )?;
        let (OperatorResponse::Events(control_page), (ShardAnswer::Events(root_page), _)) = answers else {
            return Err(ClientError::from_unexpected_reply("the response is not a page of events"));
        };
        Ok(merge_pages([(ShardId::CONTROL, control_page), (ShardId::ROOT, root_page)]))
    }
}

fn merge_pages(pages: [(ShardId, EventPage); 2]) -> (Vec<Event>, Option<EventCursor>) {
    let get_end = |(shard, page): &(ShardId, EventPage)| {
        let &((time_us, serial), _) = page.events.last().filter(|_| page.has_more)?;
        Some(EventCursor::new(*shard, (time_us, serial + 1)))
    };
    let next = pages.iter().filter_map(get_end).min();
    let mut events = Vec::from_iter(pages.into_iter().flat_map(|(shard, page)| {
        page.events.into_iter().map(move |(key, event)| (EventCursor::new(shard, key), event))
    }));
    events.retain(|&(position, _)| next.is_none_or(|next| position < next));
    events.sort_by_key(|&(position, _)| position);
    (events.into_iter().map(|(position, event)| Event::new(position.time_us, event)).collect(), next)
}
