//! Bounds the memory of the request and response bodies that are in transit.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::Serialize;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::{ApiError, ApiResult};

/// Holds the largest module in base64.
const MAX_REQUEST_BYTES: usize = 16 << 20;
const BUDGET_BYTES: usize = 256 << 20;
/// Smaller bodies are bounded by the request limit alone, so that large transfers cannot starve ordinary calls.
const MAX_EXEMPT_BYTES: usize = 32 << 10;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

/// A request's body, shared between its handler and the code that discards what the handler has not read.
#[derive(Clone)]
pub struct RequestBody(Arc<Mutex<Body>>);

impl RequestBody {
    pub fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new(body)))
    }

    /// Must precede the response. Dropping an unread body resets its stream, and many clients then lose the response.
    pub async fn discard_remainder(&self) {
        let mut body = self.0.lock().await;
        _ = timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
    }
}

pub struct BodyBudget(Arc<Semaphore>);

/// Returns its share of the budget when the last byte has been parsed or sent.
struct ChargedBytes {
    bytes: Bytes,
    _permit: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl BodyBudget {
    pub async fn read_request(&self, RequestBody(body): &RequestBody) -> ApiResult<Bytes> {
        let body = &mut *body.lock().await;
        let create_size_error = || ApiError::new_limit_exceeded(format!("the body exceeds {MAX_REQUEST_BYTES} bytes"));
        let size_bytes = body.size_hint().upper().map_or(MAX_REQUEST_BYTES, |size| size as usize);
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(create_size_error());
        }
        let permit = self.reserve_bytes(size_bytes)?;
        match timeout(READ_TIMEOUT, Limited::new(body, size_bytes).collect()).await {
            Ok(Ok(chunks)) => Ok(Bytes::from_owner(ChargedBytes { bytes: chunks.to_bytes(), _permit: permit })),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(create_size_error()),
            Ok(Err(error)) => Err(ApiError::new_unavailable(format!("cannot read the body: {error}"))),
            Err(_) => Err(ApiError::new_unavailable(format!("the body did not arrive within {READ_TIMEOUT:?}"))),
        }
    }

    pub fn build_response(&self, status: StatusCode, content: &impl Serialize) -> ApiResult<Response> {
        let bytes = Bytes::from(serde_json::to_vec(content).map_err(ApiError::new_unavailable)?);
        let body = Bytes::from_owner(ChargedBytes { _permit: self.reserve_bytes(bytes.len())?, bytes });
        Ok((status, [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response())
    }

    fn reserve_bytes(&self, size_bytes: usize) -> ApiResult<Option<OwnedSemaphorePermit>> {
        let reserve = || self.0.clone().try_acquire_many_owned(size_bytes.try_into().unwrap_or(u32::MAX));
        (size_bytes > MAX_EXEMPT_BYTES).then(reserve).transpose().map_err(|_| {
            ApiError::new_unavailable(format!("the bodies in transit on this node exceed {BUDGET_BYTES} bytes"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsent_responses_hold_the_budget_but_do_not_block_small_ones() {
        let budget = BodyBudget(Arc::new(Semaphore::new(2 * MAX_EXEMPT_BYTES)));
        let large_text = "x".repeat(MAX_EXEMPT_BYTES);
        let unsent_response = budget.build_response(StatusCode::OK, &large_text).unwrap();
        assert!(budget.build_response(StatusCode::OK, &large_text).is_err());
        assert!(budget.build_response(StatusCode::OK, &"small").is_ok());
        drop(unsent_response);
        assert!(budget.build_response(StatusCode::OK, &large_text).is_ok());
    }
}
