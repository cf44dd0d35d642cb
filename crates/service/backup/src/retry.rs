//! Requests to an S3-compatible store, which may be slow or briefly unavailable.
//!
//! The client's sockets have a TCP user timeout and keepalive, which end a connection that makes no progress for 30 s.
//! The timeout here only bounds the wait for a store that has received a request and never answers.

use std::time::Duration;

use object_store::Error;
use object_store::path::Path;

pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_S: u64 = 4 << 10;
/// Each attempt includes the client's own retries, which last for a few seconds.
const RETRY_DELAYS_S: [u64; 5] = [1, 2, 4, 8, 16];

/// Repeats `send_request` after each error that an outage can cause.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T, Error>>>(
    path: &Path,
    send_request: impl Fn() -> F,
) -> Result<T, Error> {
    let mut retry_delays_s = RETRY_DELAYS_S.into_iter();
    loop {
        match (send_request().await, retry_delays_s.next()) {
            (Err(error @ Error::Generic { .. }), Some(delay_s)) if !is_not_implemented(&error) => {
                tracing::warn!(%error, %path, delay_s, "repeating a request to the object store");
                tokio::time::sleep(Duration::from_secs(delay_s)).await;
            }
            (result, _) => return result,
        }
    }
}

/// Repeats `put_object`, which sends `size_bytes`, like [`retry_request`], and also if it gets no response.
pub(crate) async fn upload_object<F: Future<Output = Result<(), Error>>>(
    path: &Path,
    size_bytes: usize,
    put_object: impl Fn() -> F,
) -> Result<(), Error> {
    let timeout = RESPONSE_TIMEOUT + Duration::from_secs(size_bytes as u64 / MIN_BYTES_PER_S);
    let create_outage_error = |source| Error::Generic { store: "S3", source };
    retry_request(path, || async {
        match tokio::time::timeout(timeout, put_object()).await {
            Err(_) => Err(create_outage_error(format!("no response within {timeout:?}").into())),
            // Status 409 only says that a write of the object is in progress, which can be an earlier attempt of this one.
            Ok(Err(Error::AlreadyExists { source, .. })) if source.to_string().contains("409 Conflict") => {
                Err(create_outage_error(source))
            }
            Ok(result) => result,
        }
    })
    .await
}

/// Returns whether the store lacks a feature of the request. `object_store` exposes the status only in its message.
pub(crate) fn is_not_implemented(error: &Error) -> bool {
    matches!(error, Error::NotImplemented { .. }) || error.to_string().contains("501 Not Implemented")
}
