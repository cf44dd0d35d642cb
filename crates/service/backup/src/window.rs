//! Keeps several fragments in flight, so that a copy is not bound by round trips.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use kenvat_protocol::backup::MAX_FRAGMENT_WINDOW;

use crate::Transport;

/// Below the 400 ms after which a client repeats a request, which would load a slow link further.
const MAX_RESPONSE_TIME: Duration = Duration::from_millis(300);

/// The number of requests in flight. It grows by one with each prompt response, and halves with each slow one.
pub(crate) struct RequestWindow(Cell<usize>);

impl RequestWindow {
    pub fn new() -> Self {
        Self(Cell::new(2))
    }

    pub fn size(&self) -> usize {
        self.0.get()
    }

    pub async fn observe_request<T>(&self, transport: &impl Transport, request: impl Future<Output = T>) -> T {
        match select(pin!(request), pin!(transport.sleep(MAX_RESPONSE_TIME))).await {
            Either::Left((response, _)) => {
                self.0.update(|size| MAX_FRAGMENT_WINDOW.min(size + 1));
                response
            }
            Either::Right(((), request)) => {
                self.0.update(|size| size.div_ceil(2));
                request.await
            }
        }
    }
}
