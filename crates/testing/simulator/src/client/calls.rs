//! Sessions, calls and operator requests as futures.

use std::time::Duration;

use futures::channel::oneshot;
use kenvat_client::ClientError;
use kenvat_interface::{Decode, Encode, Encoder, Handle, decode_payload, encode_payload};
use kenvat_protocol::operator::{OperatorRequest, OperatorResult};
use kenvat_protocol::session::{ClientHandle, Command, Event, EventKind, ROOT_SLOT, SessionKey};
use kenvat_protocol::{Status, Token, VatId};
use rand::Rng;

use crate::Violation;
use crate::simulation::Simulation;

const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
#[error("{operation}: {error}")]
pub struct CallError {
    operation: &'static str,
    error: ClientError,
}

impl CallError {
    pub fn status(&self) -> Option<Status> {
        self.error.status()
    }

    /// Returns whether the call had no effect, for a reason that the workload itself can cause.
    pub fn is_temporary_refusal(&self) -> bool {
        matches!(self.status(), Some(Status::Overloaded | Status::VatSuspended))
    }
}

impl From<CallError> for Violation {
    fn from(error: CallError) -> Self {
        Self::from_unexpected(error)
    }
}

#[derive(Clone, Copy)]
pub struct Session<'a> {
    simulation: &'a Simulation,
    id: VatId,
}

/// A reference in a session's c-list.
#[derive(Clone, Copy)]
pub struct Object<'a> {
    pub session: Session<'a>,
    pub slot: u64,
    /// The vat that the reference points into.
    pub vat: VatId,
}

impl Simulation {
    /// Returns the token's target.
    pub async fn open_session(&self, token: &Token) -> Result<Object<'_>, CallError> {
        let (sender, receiver) = oneshot::channel();
        {
            let (client, key) = (&mut *self.client.borrow_mut(), SessionKey(self.random().random()));
            let request_id = client.endpoint.sessions_mut().open_session(token, key, self.now());
            client.pending_opens.insert(request_id, sender);
        }
        let result = receiver.await.expect("the client outlives its tasks");
        let (id, vat) = result.map_err(|error| CallError { operation: "open_session", error })?;
        Ok(Object { session: Session { simulation: self, id }, slot: ROOT_SLOT, vat })
    }

    pub async fn send_operator_request(&self, secret: [u8; 32], request: OperatorRequest) -> OperatorResult {
        let (sender, receiver) = oneshot::channel();
        let request_id = self.client.borrow_mut().endpoint.send_operator_request(secret, request, self.now());
        self.client.borrow_mut().pending_operator_requests.insert(request_id, sender);
        scopeguard::defer!(self.client.borrow_mut().endpoint.cancel_operator_request(request_id));
        receiver.await.expect("the client outlives its tasks")
    }
}

impl<'a> Session<'a> {
    pub fn shard(&self) -> kenvat_protocol::ShardId {
        self.id.shard()
    }

    /// Returns the object for a handle from one of this session's replies.
    pub fn get_object(self, handle: Handle) -> Object<'a> {
        Object { session: self, slot: handle.value, vat: VatId(handle.kind) }
    }

    /// Submits `command` before it returns. Only a command that has a reply may be awaited.
    fn submit_command<T: for<'b> Decode<'b>>(
        self,
        operation: &'static str,
        command: Command,
    ) -> impl Future<Output = Result<T, CallError>> + use<T> {
        tracing::trace!(session = %self.id, operation, "submitting");
        let (sender, receiver) = oneshot::channel();
        let (client, now) = (&mut *self.simulation.client.borrow_mut(), self.simulation.now());
        let submission = client.endpoint.sessions_mut().submit_command(self.id, command, Some(sender), now);
        async move {
            let describe = |error| CallError { operation, error };
            submission.map_err(describe)?;
            let event = receiver.await.expect("the run stops when a call is left unanswered");
            tracing::trace!(operation, ?event);
            decode_reply(&event).map_err(describe)
        }
    }
}

fn decode_reply<T: for<'b> Decode<'b>>(event: &Event) -> Result<T, ClientError> {
    if let EventKind::Reply { status: status @ 1.., .. } = event.kind {
        return Err(ClientError::from_status(status, &event.payload));
    }
    // The decoder does not interpret `kind`, so it carries the vat to `Session::get_object`.
    let handles = event.references.iter().map(|reference| Handle { kind: reference.vat.0, value: reference.slot });
    let mut handles: Vec<_> = handles.collect();
    decode_payload(&event.payload, &mut handles)
        .map_err(|error| ClientError::UnexpectedReply { reason: error.to_string() })
}

impl Object<'_> {
    /// Sends the call before it returns. `arguments` is a tuple.
    pub fn call<T: for<'b> Decode<'b>>(
        self,
        method: &'static str,
        arguments: &dyn Encode,
    ) -> impl Future<Output = Result<T, CallError>> + use<T> {
        let (payload, handles) = encode_payload(arguments);
        let handles = handles.iter().map(|handle| ClientHandle::Slot(handle.value)).collect();
        let command = Command::Call {
            target_slot: self.slot,
            method: method.into(),
            payload: payload.into(),
            handles,
            is_urgent: false,
        };
        self.session.submit_command(method, command)
    }

    /// Repeats a call that is refused as overloaded, while that is permitted. The phase's timeout bounds it.
    pub async fn call_until_admitted<T: for<'b> Decode<'b>>(
        self,
        method: &'static str,
        arguments: &dyn Encode,
    ) -> Result<T, CallError> {
        loop {
            match self.call(method, arguments).await {
                Err(error)
                    if error.status() == Some(Status::Overloaded)
                        && self.session.simulation.is_overload_permitted.get() =>
                {
                    self.session.simulation.sleep(OVERLOAD_RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Calls a method that returns a reference.
    pub async fn fetch_object(self, method: &'static str, arguments: &dyn Encode) -> Result<Self, CallError> {
        Ok(self.session.get_object(self.call_until_admitted(method, arguments).await?))
    }

    pub async fn restrict_methods(self, methods: &[&str]) -> Result<Self, CallError> {
        let methods = Some(methods.iter().map(|&method| method.into()).collect());
        let command = Command::Attenuate { slot: self.slot, methods, expiry_us: None };
        Ok(self.session.get_object(self.session.submit_command("attenuate", command).await?))
    }

    pub fn drop_reference(self) {
        drop(self.session.submit_command::<()>("drop", Command::Drop { slots: vec![self.slot] }));
    }
}

impl Encode for Object<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_handle(Handle { kind: Handle::SLOT, value: self.slot });
    }
}
