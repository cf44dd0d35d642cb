//! The operator's records: the feed of settlements.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use kenvat_client::settlements::{SettlementError, SettlementOptions, SettlementReader, SettlementStart};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use crate::SharedState;
use crate::administration::Administrator;
use crate::body::{RequestBody, build_json_response};
use crate::error::{ApiError, ApiResult};
use crate::requester::Requester;

const DEFAULT_SETTLEMENT_COUNT: usize = 1_000;
const MAX_SETTLEMENT_COUNT: usize = 10_000;
const MAX_WAIT_MS: u64 = 60_000;
/// The JSON of an ordinary swap.
const SETTLEMENT_BYTES: usize = 512;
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
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let mut reader = SettlementReader::open(operator, SettlementOptions { start, follow: true, accept_gaps }).await?;
    let mut batch = reader.read_batch(max_count).await?.unwrap_or_default();
    while batch.settlements.is_empty()
        && batch.gaps.is_empty()
        && batch.unavailable_shards.len() < reader.shard_count()
        && let Ok(next_batch) = timeout_at(deadline, reader.read_batch(max_count)).await
    {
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
