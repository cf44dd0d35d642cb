//! Repeats calls that overload has refused.

use std::time::Duration;

use crate::{ClientError, Status};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Repeats `call` with backoff for as long as it is rejected with [`Status::Overloaded`]. Drop the future to give up.
pub async fn retry_while_overloaded<T, F: Future<Output = Result<T, ClientError>>>(
    mut call: impl FnMut() -> F,
) -> Result<T, ClientError> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        match call().await {
            Err(ClientError::Rejected { status: Status::Overloaded, .. }) => tokio::time::sleep(delay).await,
            result => return result,
        }
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}
