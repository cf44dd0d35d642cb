//! Uploads to an S3-compatible store, which may be slow or briefly unavailable.
//!
//! The client's sockets have a TCP user timeout and keepalive, which end a connection that makes no progress for 30 s.
//! The timeout here only bounds the wait for a store that has received a request and never answers.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectStore, PutMode};

pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_S: u64 = 4 << 10;
/// Each attempt includes the client's own retries, which last for a few seconds.
const RETRY_DELAYS_S: [u64; 5] = [1, 2, 4, 8, 16];

pub(crate) async fn upload_object(
    objects: &dyn ObjectStore,
    path: &Path,
    contents: Bytes,
    mode: PutMode,
) -> Result<(), Error> {
    let timeout = RESPONSE_TIMEOUT + Duration::from_secs(contents.len() as u64 / MIN_BYTES_PER_S);
    let mut retry_delays_s = RETRY_DELAYS_S.into_iter();
    loop {
        let upload = objects.put_opts(path, contents.clone().into(), mode.clone().into());
        let result = tokio::time::timeout(timeout, upload).await.unwrap_or_else(|_| {
            Err(Error::Generic { store: "S3", source: format!("no response within {timeout:?}").into() })
        });
        match (result, retry_delays_s.next()) {
            (Err(error @ Error::Generic { .. }), Some(delay_s)) if !is_not_implemented(&error) => {
                tracing::warn!(%error, %path, delay_s, "repeating an upload");
                tokio::time::sleep(Duration::from_secs(delay_s)).await;
            }
            (result, _) => return result.map(drop),
        }
    }
}

/// Returns whether the store lacks a feature of the request. `object_store` exposes the status only in its message.
pub(crate) fn is_not_implemented(error: &Error) -> bool {
    matches!(error, Error::NotImplemented { .. }) || error.to_string().contains("501 Not Implemented")
}
