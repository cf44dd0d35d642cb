//! References, the arguments of a call, and its reply.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::session::{ClientHandle, Command, Event, EventKind, ReceivedReference};
use kenvat_protocol::{Status, VatId};
use serde_json::Value;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::Session;
use crate::{ClientError, json};

/// An encoded CBOR array of arguments, and the references that its tags index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arguments {
    pub payload: Bytes,
    pub handles: SmallVec<[ClientHandle; 2]>,
}

impl Default for Arguments {
    /// Returns the empty argument list.
    fn default() -> Self {
        Self { payload: Bytes::from_static(&[0x80]), handles: SmallVec::new() }
    }
}

/// An object that one session may call. It occupies a slot of the session until [`Self::release`].
#[derive(Clone, Debug)]
pub struct Reference {
    session: Session,
    received: ReceivedReference,
}

impl Reference {
    pub(super) fn new(session: Session, received: ReceivedReference) -> Self {
        Self { session, received }
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn slot(&self) -> u64 {
        self.received.slot
    }

    /// Returns the vat that the reference points into, as attested by the kernel.
    pub fn vat(&self) -> VatId {
        self.received.vat
    }

    /// Sends the call at once, behind the session's earlier calls and without waiting for their replies.
    pub fn call(&self, method: &str, arguments: Arguments) -> PendingReply {
        self.submit_call(method, arguments, false)
    }

    /// As [`Self::call`], for a call that frees resources, such as a cancel. It is never shed, and has twice the limits of
    /// its account's queues. So do the calls that a contract makes in the turn that handles it.
    pub fn call_urgent(&self, method: &str, arguments: Arguments) -> PendingReply {
        self.submit_call(method, arguments, true)
    }

    pub(crate) fn submit_call(&self, method: &str, arguments: Arguments, is_urgent: bool) -> PendingReply {
        let (target_slot, method, Arguments { payload, handles }) = (self.slot(), method.to_owned(), arguments);
        self.session.submit_command(Command::Call { target_slot, method, payload, handles, is_urgent })
    }

    /// As [`Self::call`], with a JSON array of arguments in the mapping of [`crate::json`].
    pub fn call_json(&self, method: &str, arguments: &Value) -> PendingReply {
        match json::encode_json(arguments) {
            Ok(arguments) => self.call(method, arguments),
            Err(error) => {
                let error = ClientError::Rejected { status: Status::InvalidArgument, message: error.to_string() };
                PendingReply::new(self.session.clone(), Err(error))
            }
        }
    }

    /// Returns a reference that permits only `methods`, until `expiry_us` (Unix time). `None` adds no limit.
    pub fn attenuate(
        &self,
        methods: Option<Vec<String>>,
        expiry_us: Option<u64>,
    ) -> impl Future<Output = Result<Self, ClientError>> + Send + use<> {
        let pending_reply = self.session.submit_command(Command::Attenuate { slot: self.slot(), methods, expiry_us });
        async move { pending_reply.await?.get_reference(0) }
    }

    /// Frees the slot, also for the clones of this reference.
    pub fn release(self) -> Result<(), ClientError> {
        self.session.drop_slots(vec![self.slot()])
    }
}

/// The result of a successful call.
#[derive(Clone, Debug)]
pub struct Reply {
    pub session: Session,
    /// One CBOR value.
    pub payload: Bytes,
    pub references: SmallVec<[ReceivedReference; 1]>,
}

impl Reply {
    /// Converts an event of `session`. An error reply gives its error.
    pub fn from_event(session: Session, event: Event) -> Result<Self, ClientError> {
        match event.kind {
            EventKind::Reply { status, .. } if status != Status::Ok as u32 => {
                Err(ClientError::from_status(status, &event.payload))
            }
            _ => Ok(Self { session, payload: event.payload, references: event.references }),
        }
    }

    /// Returns entry `index` of the reply's reference table.
    pub fn get_reference(&self, index: usize) -> Result<Reference, ClientError> {
        let received = self.references.get(index).ok_or_else(|| {
            ClientError::from_unexpected_reply(format!(
                "reference {index} is missing: it has {}",
                self.references.len()
            ))
        })?;
        Ok(self.session.bind_reference(*received))
    }

    /// Returns the references in the order of their first appearance in the result's JSON, and then those that it omits.
    pub fn order_references(&self) -> Vec<Reference> {
        let mut references = self.references.to_vec();
        if references.len() > 1
            && let Ok(text) = json::decode_json_text(&self.payload, &self.references)
        {
            // A quotation mark in a string is escaped, and a map with this key is written as `$map`.
            let parse_slot = |text: &str| text.split(',').next()?.parse::<u64>().ok();
            let slots = Vec::from_iter(text.get().split(r#"{"$ref":"#).skip(1).filter_map(parse_slot));
            let first_indexes =
                BTreeMap::from_iter(slots.into_iter().enumerate().rev().map(|(index, slot)| (slot, index)));
            references.sort_by_key(|received| first_indexes.get(&received.slot).copied().unwrap_or(usize::MAX));
        }
        references.into_iter().map(|received| self.session.bind_reference(received)).collect()
    }

    pub fn to_json(&self) -> Result<Value, ClientError> {
        json::decode_json(&self.payload, &self.references).map_err(ClientError::from_unexpected_reply)
    }
}

/// The future reply to a call that has been sent. Dropping it discards the reply, but does not cancel the call.
#[derive(Debug)]
#[must_use = "the call has been sent, and its error is lost unless this is awaited"]
pub struct PendingReply {
    session: Session,
    receiver: Result<oneshot::Receiver<Result<Event, ClientError>>, Box<ClientError>>,
}

impl PendingReply {
    pub(crate) fn new(
        session: Session,
        receiver: Result<oneshot::Receiver<Result<Event, ClientError>>, ClientError>,
    ) -> Self {
        Self { session, receiver: receiver.map_err(Box::new) }
    }

    /// Gives [`ClientError::OutcomeUnknown`] after `timeout`.
    pub async fn with_timeout(self, timeout: Duration) -> Result<Reply, ClientError> {
        let create_error = |_| ClientError::OutcomeUnknown { reason: format!("no reply within {timeout:?}") };
        tokio::time::timeout(timeout, self).await.map_err(create_error)?
    }
}

impl Future for PendingReply {
    type Output = Result<Reply, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let receiver = self.receiver.as_mut().map_err(|error| ClientError::clone(error))?;
        let result = ready!(Pin::new(receiver).poll(context));
        let event =
            result.map_err(|_| ClientError::from_unexpected_reply("a Drop or Fence command has no reply"))??;
        Poll::Ready(Reply::from_event(self.session.clone(), event))
    }
}
