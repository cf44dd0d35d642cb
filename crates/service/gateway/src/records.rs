//! The operator's records: the feed of settlements, the log of events, and usage.

use std::str::FromStr;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use kenvat_client::events::EventCursor;
use kenvat_client::settlements::{SettlementError, SettlementOptions, SettlementReader, SettlementStart};
use kenvat_client::usage::{UsageOptions, UsagePeriod};
use kenvat_protocol::{Role, VatId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::SharedState;
use crate::administration::Administrator;
use crate::body::{RequestBody, build_json_response};
use crate::error::{ApiError, ApiResult};
use crate::extract::Checked;
use crate::requester::Requester;

const DEFAULT_SETTLEMENT_COUNT: usize = 1_000;
const MAX_SETTLEMENT_COUNT: usize = 10_000;
const MAX_WAIT_MS: u64 = 60_000;
/// How long a request without settlements waits for unavailable shards, so that its repeats have a limited rate.
const OUTAGE_WAIT: Duration = Duration::from_secs(1);
/// The JSON of an ordinary swap.
const SETTLEMENT_BYTES: usize = 512;
/// That of an event, or of a row of usage.
const ROW_BYTES: usize = 256;
/// Fits the cursor of the largest cluster.
const MAX_QUERY_BYTES: usize = 1 << 20;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "an object with `cursor`")]
struct SettlementQuery {
    cursor: Option<String>,
    recent_count: Option<u64>,
    max_count: Option<usize>,
    wait_ms: u64,
    accept_gaps: bool,
}

impl From<SettlementError> for ApiError {
    fn from(error: SettlementError) -> Self {
        match error {
            SettlementError::Gap(gap) => Self::new_refusal(
                StatusCode::GONE,
                "FeedGap",
                format!("{gap}; to continue after that, set accept_gaps"),
            ),
            SettlementError::Client(error) => error.into(),
        }
    }
}

/// The query is in the body, because the cursor of a large cluster exceeds the limits of proxies for a URL.
pub async fn read_settlements(
    State(state): State<SharedState>,
    Administrator(operator): Administrator,
    Extension(requester): Extension<Requester>,
    Extension(body): Extension<RequestBody>,
) -> ApiResult<Response> {
    let SettlementQuery { cursor, recent_count, max_count, wait_ms, accept_gaps } =
        body.read_options(MAX_QUERY_BYTES).await?;
    let max_count = max_count.unwrap_or(DEFAULT_SETTLEMENT_COUNT);
    if !(1..=MAX_SETTLEMENT_COUNT).contains(&max_count) {
        return Err(ApiError::new_invalid_request(format!(
            "max_count {max_count} is not from 1 to {MAX_SETTLEMENT_COUNT}"
        )));
    } else if wait_ms > MAX_WAIT_MS {
        return Err(ApiError::new_invalid_request(format!("wait_ms {wait_ms} exceeds the limit of {MAX_WAIT_MS}")));
    }
    let start = match (cursor, recent_count) {
        (Some(cursor), _) => SettlementStart::After(cursor.parse().map_err(ApiError::new_invalid_request)?),
        (None, Some(count)) => SettlementStart::Recent(count),
        (None, None) => SettlementStart::Oldest,
    };
    let (start_time, wait) = (Instant::now(), Duration::from_millis(wait_ms));
    let options = SettlementOptions { start, follow: true, accept_gaps };
    let reader = SettlementReader::open_with_monitor(operator, options, state.shard_monitor.clone()).await?;
    let mut reader = scopeguard::guard(reader, |reader| reader.probe_silent_shards());
    let mut batch = reader.read_batch(max_count).await?.unwrap_or_default();
    while batch.settlements.is_empty() && batch.gaps.is_empty() {
        let wait = match batch.unavailable_shards.len() {
            0 => wait,
            count if count < reader.shard_count() => wait.max(OUTAGE_WAIT),
            _ => OUTAGE_WAIT,
        };
        let Ok(next_batch) = timeout_at(start_time + wait, reader.read_batch(max_count)).await else { break };
        batch = next_batch?.unwrap_or_default();
    }
    if batch.unavailable_shards.len() == reader.shard_count() {
        return Err(ApiError::new_unavailable("no shard has answered this node"));
    }
    drop(reader);
    let size_bytes = batch.settlements.len() * SETTLEMENT_BYTES;
    let build_response = move || build_json_response(StatusCode::OK, &batch);
    state.conversions.run_conversion(requester.holder.party(), size_bytes, build_response).await
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EventQuery {
    since_us: u64,
    cursor: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UsageQuery {
    account: Option<u64>,
    by_vat: bool,
    since_us: u64,
    until_us: Option<u64>,
    period: UsagePeriod,
    cursor: Option<String>,
}

#[derive(Serialize)]
struct Page<T> {
    entries: Vec<T>,
    next: Option<String>,
}

fn parse_cursor<T: FromStr<Err = &'static str>>(text: Option<String>) -> ApiResult<Option<T>> {
    text.map(|text| text.parse()).transpose().map_err(ApiError::new_invalid_request)
}

async fn build_page_response<T: Serialize + Send + 'static>(
    state: &SharedState,
    requester: &Requester,
    (entries, next): (Vec<T>, Option<impl ToString>),
) -> ApiResult<Response> {
    let (size_bytes, page) = (entries.len() * ROW_BYTES, Page { entries, next: next.map(|cursor| cursor.to_string()) });
    state
        .conversions
        .run_conversion(requester.holder.party(), size_bytes, move || build_json_response(StatusCode::OK, &page))
        .await
}

pub async fn list_events(
    State(state): State<SharedState>,
    Administrator(operator): Administrator,
    Extension(requester): Extension<Requester>,
    Checked(Query(EventQuery { since_us, cursor })): Checked<Query<EventQuery>>,
) -> ApiResult<Response> {
    let cursor = parse_cursor(cursor)?.unwrap_or(EventCursor::from_time(since_us));
    build_page_response(&state, &requester, operator.read_events(cursor).await?).await
}

pub async fn read_usage(
    State(state): State<SharedState>,
    Administrator(operator): Administrator,
    Extension(requester): Extension<Requester>,
    Checked(Query(query)): Checked<Query<UsageQuery>>,
) -> ApiResult<Response> {
    let UsageQuery { account, by_vat, since_us, until_us, period, cursor } = query;
    if let Some(until_us) = until_us.filter(|&until_us| until_us <= since_us) {
        return Err(ApiError::new_invalid_request(format!("until_us {until_us} is not after since_us {since_us}")));
    } else if let Some(id) = account.filter(|&id| VatId(id).role() != Some(Role::Account)) {
        return Err(ApiError::new_invalid_request(format!("{id} is not an account id")));
    }
    let options = UsageOptions { account, by_vat, since_us, until_us, period };
    build_page_response(&state, &requester, operator.read_usage(&options, parse_cursor(cursor)?).await?).await
}
