//! The results of calls.

use core::future::poll_fn;
use core::pin::Pin;
use core::task::{Context, Poll};

use kenvat_abi::{Handle, InputKind};

use crate::input::Input;
use crate::log::decode_message;
use crate::waiter::{MAX_ID_COUNT, Waiter};
use crate::{Decode, DecodeOwned, Decoder, Encode, Error, Request, Result, Status, ensure};

/// A reply that has not been decoded yet.
pub struct Response<'a> {
    status_code: u32,
    decoder: Decoder<'a>,
}

impl<'a> Response<'a> {
    #[inline(always)]
    pub(crate) fn new(input: Input<'a>) -> Self {
        let is_cleanup = input.header.kind == InputKind::Cleanup as u32;
        // This vat's turn has failed. `TurnFailed` would wrongly say that the callee's turn was undone.
        let status_code = if is_cleanup { Status::Application as u32 } else { input.header.status };
        Self { status_code, decoder: Decoder::new(input.payload, input.handles) }
    }

    /// Returns the error of a failed call.
    #[inline(always)]
    pub fn check_status(&self) -> Result {
        if self.status_code == Status::Ok as u32 { Ok(()) } else { Err(self.create_error()) }
    }

    #[cold]
    fn create_error(&self) -> Error {
        let status = Status::from_code(self.status_code).unwrap_or(Status::Application);
        Error::new(status, decode_message(self.decoder.remaining_bytes()))
    }

    #[inline]
    pub fn decode<T: Decode<'a>>(mut self) -> Result<T> {
        self.check_status()?;
        let context = "the call succeeded, but its result is unexpected";
        self.decoder.read_last().map_err(|error| error.add_context(context).with_status(Status::Application))
    }
}

/// The future result of a call that was sent. Dropping it discards the result, but does not cancel the call.
#[must_use = "use `.send()` for a call whose result is not needed"]
pub struct Promise<T>(Result<Waiter<T>>);

impl<T: DecodeOwned> Promise<T> {
    pub(crate) fn start(request: Request<'_, impl Encode, T>) -> Result<Self> {
        let waiter = Waiter::new(1);
        request.submit(waiter.get_kernel_id(0), Handle::NONE)?;
        Ok(Self(Ok(waiter)))
    }

    pub(crate) fn from_error(error: Error) -> Self {
        Self(Err(error))
    }
}

impl<T> Future for Promise<T> {
    type Output = Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        match &self.0 {
            Ok(waiter) => waiter.poll_result(context).map(|(_, result)| result),
            Err(error) => Poll::Ready(Err(error.clone())),
        }
    }
}

/// Concurrent calls whose results are read in the order of their arrival. It uses no memory per outstanding call.
pub struct CallSet<T> {
    waiter: Waiter<T>,
    sent_count: u32,
    received_count: u32,
}

impl<T: DecodeOwned> Default for CallSet<T> {
    fn default() -> Self {
        Self { waiter: Waiter::new(MAX_ID_COUNT), sent_count: 0, received_count: 0 }
    }
}

impl<T> CallSet<T> {
    /// Sends `request` and returns its index, which counts the calls that were sent before it.
    pub fn start_call(&mut self, request: Request<'_, impl Encode, T>) -> Result<usize> {
        let index = self.sent_count;
        ensure!(u64::from(index) < MAX_ID_COUNT, LimitExceeded, "a call set is limited to {MAX_ID_COUNT} calls");
        request.submit(self.waiter.get_kernel_id(index), Handle::NONE)?;
        self.sent_count += 1;
        Ok(index as usize)
    }

    /// Waits for the next result and returns it with the index of its call, or `None` if no call is outstanding.
    pub async fn receive_result(&mut self) -> Option<(usize, Result<T>)> {
        if self.received_count == self.sent_count {
            return None;
        }
        let (index, result) = poll_fn(|context| self.waiter.poll_result(context)).await;
        self.received_count += 1;
        Some((index as usize, result))
    }
}
