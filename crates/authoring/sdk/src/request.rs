//! Outgoing calls.

use core::future::IntoFuture;
use core::marker::PhantomData;

use kenvat_abi::{Handle, SEND_FORWARDED, SEND_URGENT, Syscall};

use crate::call_id::{encode_explicit_id, encode_relay_id};
use crate::syscall::{check_result, get_address, invoke_syscall};
use crate::{DecodeOwned, Encode, Encoder, Promise, Reference, Reply, Result};

/// A call with arguments `A` and result `T` that has not been sent yet.
///
/// Await it, or use one of its methods. An error from those methods means that nothing was sent.
#[must_use = "a request is sent by `.await`, `.send()`, `.start()` or `.forward(reply)`"]
pub struct Request<'a, A, T> {
    target: &'a Reference,
    method: &'a str,
    arguments: A,
    flags: u64,
    result_type: PhantomData<fn() -> T>,
}

/// The arguments of [`Syscall::Send`] other than the payload.
pub(crate) struct Envelope<'a> {
    pub target: &'a Reference,
    pub method: &'a str,
    pub call_id: u64,
    pub reply: Handle,
    pub flags: u64,
}

impl Envelope<'_> {
    #[inline(always)]
    pub fn send_payload(self, payload: &[u8], handles: &[Handle]) -> Result {
        let arguments = [
            self.target.0.kind,
            self.target.0.value,
            get_address(self.method.as_bytes()),
            self.method.len() as u64,
            get_address(payload),
            payload.len() as u64,
            get_address(handles),
            handles.len() as u64,
            self.call_id,
            self.reply.kind,
            self.reply.value,
            self.flags,
        ];
        check_result(invoke_syscall(Syscall::Send, &arguments), self.method).map(drop)
    }
}

impl<'a, A: Encode, T> Request<'a, A, T> {
    #[inline(always)]
    pub(crate) fn new(target: &'a Reference, method: &'a str, arguments: A) -> Self {
        Self { target, method, arguments, flags: 0, result_type: PhantomData }
    }

    #[inline(always)]
    pub(crate) fn submit(self, call_id: u64, reply: Handle) -> Result {
        Encoder::run_on_stack(|encoder| {
            self.arguments.encode(encoder);
            let envelope = Envelope { target: self.target, method: self.method, call_id, reply, flags: self.flags };
            envelope.send_payload(encoder.bytes(), encoder.handles())
        })
    }

    /// Gives a call that frees resources, such as a cancel, twice the limits of its account's queues. It keeps its order.
    #[inline(always)]
    pub fn mark_urgent(mut self) -> Self {
        self.flags |= SEND_URGENT;
        self
    }

    /// Sends the call and requests no reply.
    #[inline(always)]
    pub fn send(self) -> Result {
        self.submit(0, Handle::NONE)
    }

    /// Sends the call together with `reply`, so that the target answers this vat's caller directly.
    ///
    /// The sender of a one-way call cannot repeat it, so overload does not refuse the first call that its turn forwards.
    #[inline(always)]
    pub fn forward(mut self, reply: &mut Reply<T>) -> Result {
        self.flags |= SEND_FORWARDED;
        self.submit(0, reply.handle)?;
        reply.handle = Handle::NONE;
        Ok(())
    }

    /// Sends the call, whose result goes to [`crate::Contract::handle_relayed_reply`] together with `reply`.
    ///
    /// Unlike `.await` it leaves nothing in the heap, because the slot of `reply` serves as the call id. It is not for
    /// ledgers and escrows, whose rights to reply have no slot.
    #[inline(always)]
    pub fn relay(mut self, reply: &mut Reply<T>) -> Result {
        self.flags |= SEND_FORWARDED;
        self.submit(encode_relay_id(reply.handle), Handle::NONE)?;
        reply.handle = Handle::NONE;
        Ok(())
    }

    /// Sends the call, whose result goes to [`crate::Contract::handle_reply`]. `call_id` must be below 2^62.
    #[inline(always)]
    pub fn send_with_id(self, call_id: u64) -> Result {
        self.submit(encode_explicit_id(call_id), Handle::NONE)
    }
}

impl<A: Encode, T: DecodeOwned> Request<'_, A, T> {
    /// Sends the call now, and returns a future of its result.
    pub fn start(self) -> Result<Promise<T>> {
        Promise::start(self)
    }
}

impl<A: Encode, T: DecodeOwned> IntoFuture for Request<'_, A, T> {
    type Output = Result<T>;
    type IntoFuture = Promise<T>;

    fn into_future(self) -> Promise<T> {
        self.start().unwrap_or_else(Promise::from_error)
    }
}
