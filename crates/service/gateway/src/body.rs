//! Charges the bodies in transit to their party: a request's bytes as they arrive, and a response's until they are sent.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use kenvat_client::json::parse_json;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::error::{ApiError, ApiResult};
use crate::pool::PoolHolding;

/// Holds the largest module in base64.
const MAX_REQUEST_BYTES: usize = 16 << 20;
pub const MAX_TOTAL_BODY_BYTES: usize = 256 << 20;
/// What an unsent response takes besides its body: its headers and the state of its stream.
const RESPONSE_OVERHEAD_BYTES: usize = 1 << 10;
/// How long a body may make no progress.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Bytes that release their holding with their last reference.
struct ChargedBytes<T> {
    bytes: T,
    _holding: PoolHolding,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for ChargedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

/// A request's body, for its handler. Once all clones are dropped, the rest of the body is discarded.
#[derive(Clone)]
pub struct RequestBody(Arc<Mutex<Option<oneshot::Receiver<ApiResult<Bytes>>>>>);

impl RequestBody {
    /// Also returns the future that reads `body` to its end, also if no handler needs it. Unread bytes would stay in
    /// their connection's buffers, and dropping them resets the stream, after which many clients lose the response.
    pub fn new(mut body: Body, holding: PoolHolding) -> (Self, impl Future<Output = ()>) {
        let (mut sender, receiver) = oneshot::channel();
        let read_body = async move {
            let result = tokio::select! {
                biased;
                () = sender.closed() => None,
                result = collect_body(&mut body, holding, READ_TIMEOUT) => Some(result),
            };
            _ = result.map(|result| sender.send(result));
            while let Some(Ok(_)) = body.frame().await {}
        };
        (Self(Arc::new(Mutex::new(Some(receiver)))), read_body)
    }

    pub async fn read_bytes(self) -> ApiResult<Bytes> {
        let receiver = self.0.lock().take().ok_or_else(|| ApiError::new_unavailable("the body has been read"))?;
        receiver.await.map_err(ApiError::new_unavailable)?
    }

    /// Parses a JSON object of at most `max_bytes`, for which an empty body or null has all defaults.
    pub async fn read_options<T: DeserializeOwned + Default>(self, max_bytes: usize) -> ApiResult<T> {
        let bytes = self.read_bytes().await?;
        if bytes.len() > max_bytes {
            return Err(ApiError::new_limit_exceeded(format!("body size {} exceeds {max_bytes}", bytes.len())));
        }
        if bytes.trim_ascii().is_empty() { Ok(T::default()) } else { parse_body(&bytes).map(Option::unwrap_or_default) }
    }
}

async fn collect_body(body: &mut Body, holding: PoolHolding, max_pause: Duration) -> ApiResult<Bytes> {
    let mut bytes = Vec::new();
    loop {
        if (body.size_hint().lower() as usize).saturating_add(bytes.len()) > MAX_REQUEST_BYTES {
            return Err(ApiError::new_limit_exceeded(format!("the body exceeds {MAX_REQUEST_BYTES} bytes")));
        }
        let create_error = |_| ApiError::new_unavailable(format!("no part of the body arrived for {max_pause:?}"));
        let Some(frame) = timeout(max_pause, body.frame()).await.map_err(create_error)? else {
            return Ok(Bytes::from_owner(ChargedBytes { bytes, _holding: holding }));
        };
        let frame = frame.map_err(|error| ApiError::new_unavailable(format!("cannot read the body: {error}")))?;
        let previous_capacity = bytes.capacity();
        bytes.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
        if bytes.capacity() > previous_capacity {
            holding.resize(bytes.capacity());
        }
    }
}

pub fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> ApiResult<T> {
    parse_json(body).map_err(|error| ApiError::new_invalid_request(format!("invalid JSON body: {error}")))
}

pub fn build_json_response(status: StatusCode, content: &impl Serialize) -> ApiResult<Response> {
    Ok(wrap_json_text(status, serde_json::to_vec(content).map_err(ApiError::new_unavailable)?))
}

pub fn wrap_json_text(status: StatusCode, mut text: Vec<u8>) -> Response {
    text.shrink_to_fit();
    (status, [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], text).into_response()
}

/// Keeps `holding` at the size of `response` until its last byte has been sent.
pub async fn charge_response(response: Response, holding: PoolHolding) -> Response {
    let (parts, body) = response.into_parts();
    // Every handler's body is one buffer, which this does not copy.
    let bytes = body.collect().await.map(|chunks| chunks.to_bytes()).unwrap_or_default();
    holding.resize(RESPONSE_OVERHEAD_BYTES + bytes.len());
    Response::from_parts(parts, Bytes::from_owner(ChargedBytes { bytes, _holding: holding }).into())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::{FutureExt, StreamExt, stream};
    use kenvat_protocol::client::Party;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::pool::{Holder, Pool};

    fn create_holding(pool: &Arc<Pool>) -> PoolHolding {
        pool.add_holding(&Holder::new(Party::ANONYMOUS), 0, &CancellationToken::new())
    }

    #[tokio::test]
    async fn request_is_charged_for_what_has_arrived_while_a_handler_needs_it() {
        let pool = Pool::new(MAX_TOTAL_BODY_BYTES);
        let chunks = stream::iter([Ok::<_, std::io::Error>(vec![0; 1000])]).chain(stream::pending());
        let (request_body, read_body) = RequestBody::new(Body::from_stream(chunks), create_holding(&pool));
        let mut read_body = pin!(read_body);
        assert_eq!((read_body.as_mut().now_or_never(), pool.total_size()), (None, 1000));
        drop(request_body);
        assert_eq!((read_body.now_or_never(), pool.total_size()), (None, 0));
    }

    #[tokio::test]
    async fn only_a_pause_of_the_body_times_out() {
        const MAX_PAUSE: Duration = Duration::from_millis(100);
        let delay_chunk = |byte| tokio::time::sleep(MAX_PAUSE / 10).map(move |()| Ok::<_, std::io::Error>(vec![byte]));
        let mut bodies = [
            Body::from_stream(stream::iter(0..30).then(delay_chunk)),
            Body::from_stream(stream::pending().then(delay_chunk)),
        ];
        for (body, expected_length) in bodies.iter_mut().zip([Some(30), None]) {
            let result = collect_body(body, create_holding(&Pool::new(MAX_TOTAL_BODY_BYTES)), MAX_PAUSE).await;
            assert_eq!(result.ok().map(|bytes| bytes.len()), expected_length);
        }
    }

    #[tokio::test]
    async fn response_is_charged_until_its_bytes_are_dropped() {
        let pool = Pool::new(MAX_TOTAL_BODY_BYTES);
        let response = charge_response("text".into_response(), create_holding(&pool)).await;
        let unsent_bytes = response.into_body().frame().await;
        assert_eq!(pool.total_size(), RESPONSE_OVERHEAD_BYTES + 4);
        drop(unsent_bytes);
        assert_eq!(pool.total_size(), 0);
    }
}
