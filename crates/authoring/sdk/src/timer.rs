//! Durable timers. Times are microseconds since the Unix epoch.

use core::future::{IntoFuture, poll_fn};
use core::pin::pin;
use core::task::{Context, Poll};
use core::time::Duration;

use kenvat_abi::Syscall;

use crate::call_id::encode_explicit_id;
use crate::syscall::{check_result, invoke_syscall};
use crate::waiter::Waiter;
use crate::{Decode, Decoder, Result, Status, get_time_us};

/// Calls [`crate::Contract::handle_timer`] at `deadline_us`, with no heap use. `timer_id` must be below 2^62.
///
/// Timers fire in the order of their deadlines, in which one that has already passed counts as now.
#[inline]
pub fn set_timer(timer_id: u64, deadline_us: u64) -> Result {
    set_kernel_timer(encode_explicit_id(timer_id), deadline_us)
}

/// Cancels the timer that [`set_timer`] set with the same arguments, if it has not fired.
#[inline]
pub fn cancel_timer(timer_id: u64, deadline_us: u64) {
    invoke_syscall(Syscall::CancelTimer, &[encode_explicit_id(timer_id), deadline_us]);
}

#[inline]
pub(crate) fn set_kernel_timer(kernel_id: u64, deadline_us: u64) -> Result {
    check_result(invoke_syscall(Syscall::SetTimer, &[kernel_id, deadline_us]), "set_timer").map(drop)
}

/// The empty payload of a timer.
struct Expiry;

impl Decode<'_> for Expiry {
    fn decode(_decoder: &mut Decoder<'_>) -> Result<Self> {
        Ok(Self)
    }
}

struct Timer {
    waiter: Waiter<Expiry>,
    deadline_us: u64,
}

impl Timer {
    fn new(deadline_us: u64) -> Result<Self> {
        let timer = Self { waiter: Waiter::new(1), deadline_us };
        set_kernel_timer(timer.waiter.get_kernel_id(0), deadline_us)?;
        Ok(timer)
    }

    fn poll_expiry(&self, context: &Context<'_>) -> Poll<Result> {
        self.waiter.poll_result(context).map(|(_, result)| result.map(drop))
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        invoke_syscall(Syscall::CancelTimer, &[self.waiter.get_kernel_id(0), self.deadline_us]);
    }
}

/// Waits until `deadline_us`. It fails at once if the account has reached its quota of timers.
pub async fn sleep_until(deadline_us: u64) -> Result {
    let timer = Timer::new(deadline_us)?;
    poll_fn(|context| timer.poll_expiry(context)).await
}

/// Waits for `duration`. See [`sleep_until`].
pub async fn sleep(duration: Duration) -> Result {
    let duration_us = duration.as_secs().saturating_mul(1_000_000).saturating_add(duration.subsec_micros().into());
    sleep_until(get_time_us().saturating_add(duration_us)).await
}

/// Returns the output of `future`, or `None` after `timeout`. A call that times out may still take effect.
///
/// The timer is set only if `future` is pending. If it is refused, the error is `Application`, because `future` may have sent a call.
pub async fn with_timeout<F: IntoFuture>(timeout: Duration, future: F) -> Result<Option<F::Output>> {
    let (mut future, mut timer) = (pin!(future.into_future()), pin!(sleep(timeout)));
    poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Ok(Some(output))),
        Poll::Pending => {
            timer.as_mut().poll(context).map_ok(|()| None).map_err(|error| error.with_status(Status::Application))
        }
    })
    .await
}
