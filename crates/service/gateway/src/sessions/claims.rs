//! The takeover of a session.

use axum::{Extension, Json};
use kenvat_protocol::session::{ClaimAnswer, ClaimMode, Grant};
use serde::Deserialize;
use serde_json::{Value, json};

use super::SessionRequest;
use crate::body::{RequestBody, parse_body};
use crate::error::{ApiError, ApiResult};

/// The body is read before the shard has verified the key.
const MAX_BODY_BYTES: usize = 1 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `expected_epoch`")]
struct ClaimBody {
    expected_epoch: u64,
    oldest_sequence: Option<u64>,
}

/// The caller repeats a refused claim itself. If this node did, a delayed request could supersede the caller's successor.
pub async fn claim_session(request: SessionRequest, Extension(body): Extension<RequestBody>) -> ApiResult<Json<Value>> {
    let bytes = body.read_bytes().await?;
    if bytes.len() > MAX_BODY_BYTES {
        return Err(ApiError::new_limit_exceeded(format!("body size {} exceeds {MAX_BODY_BYTES}", bytes.len())));
    }
    let ClaimBody { expected_epoch, oldest_sequence } = parse_body(&bytes)?;
    let mode = ClaimMode::Skip { oldest_sequence: oldest_sequence.unwrap_or(u64::MAX) };
    Ok(Json(match request.state.cluster.get_client()?.relay_claim(&request.saved, expected_epoch, mode).await? {
        ClaimAnswer::Refused { epoch } => json!({ "is_granted": false, "epoch": epoch }),
        ClaimAnswer::Granted(Grant { epoch, admitted_sequence, replyless_runs, .. }) => {
            let runs = Vec::from_iter(replyless_runs.iter().map(|run| [run.start(), run.end()]));
            json!({ "is_granted": true, "epoch": epoch, "admitted_sequence": admitted_sequence, "replyless": runs })
        }
    }))
}
